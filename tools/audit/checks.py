"""Holds a recording against every promise."""

import itertools
import math
from collections import defaultdict

from .api_checks import ApiChecks
from .client_checks import ClientChecks
from .findings import PROMISES, Findings
from .holdings import HoldingIndex
from .recording import Picture, Recording
from .scene import Scene
from .topology import Topology
from .track_checks import check_tracks
from .truth import Truth

STABLE_CYCLES = 10
MAX_LOAD_RATIO = 1.5
RADARS_PER_HEAD = 25


def check_recording(recording: Recording, truth: Truth) -> Findings:
    findings, topology = Findings(), Topology(truth)
    client_checks = ClientChecks(recording, topology, findings)
    client_checks.run_checks()
    ApiChecks(recording, topology, findings, check_pictures(client_checks)).run_checks()
    check_balance(recording, topology, findings)
    return findings


def check_deliveries(recording: Recording, truth: Truth) -> Findings:
    """Leaves out the checks that need requests of the audit's own clients."""
    findings = Findings(tuple(key for key in PROMISES if key not in ("balance", "api")))
    client_checks = ClientChecks(recording, Topology(truth), findings)
    client_checks.check_agreement()
    client_checks.check_global_labels()
    for answers in client_checks.polls_by_client.values():
        client_checks.check_poll_sequence(answers)
    check_pictures(client_checks)
    return findings


def check_pictures(client_checks: ClientChecks) -> list[Picture]:
    """Judges the tracks of every scope. Returns the global pictures whose time is reliable."""
    recording, topology = client_checks.recording, client_checks.topology
    findings, truth = client_checks.findings, topology.truth
    # An archived picture takes precedence, because its `ended` does not depend on an `after`.
    answers = sorted(recording.list_answers("poll"), key=lambda answer: not answer[1].reset)
    answers += recording.list_answers("saved")
    pictures = {picture.cycle: picture for _, picture in answers if picture.partition is None}
    index, reliable_pictures = HoldingIndex(truth), []
    for is_reliable, sequence in itertools.groupby(
        sorted(pictures), client_checks.has_reliable_time
    ):
        if is_reliable:
            group = [pictures[cycle] for cycle in sequence]
            check_tracks(Scene(index, topology, findings, None), group)
            reliable_pictures += [picture for picture in group if picture.time < truth.end_cycle]

    for polls in client_checks.polls_by_client.values():
        for (node, partition), run in itertools.groupby(
            polls, lambda answer: (answer[0].node, answer[1].partition)
        ):
            if partition is not None:
                scene = Scene(index, topology, findings, node)
                check_tracks(scene, (p for e, p in run if truth.is_time_reliable(e.received_at)))
    return reliable_pictures


def is_membership_change(topology: Topology, cycle: int) -> bool:
    truth = topology.truth
    state, previous = truth.cycles[cycle], truth.cycles[cycle - 1]
    step = cycle - truth.first_cycle
    changed = (topology.connected[cycle] ^ topology.connected[cycle - 1]) - truth.roots
    return (
        state.running != previous.running
        or len(changed) > max(1, len(truth.radar_groups) / 100)
        or any(
            group["start_s"] - 1 < step <= group["start_s"] + group["ramp_s"]
            or step == math.ceil(group.get("end_s", -1))
            for group in truth.scenario["targets"]
        )
    )


def check_balance(recording: Recording, topology: Topology, findings: Findings) -> None:
    """Judges the loads that the connected radars report in `/v1/status`."""
    truth = topology.truth
    loads: dict[int, dict[int, int | None]] = defaultdict(dict)
    for exchange in recording.exchanges:
        if exchange.kind == "status":
            loads[int(exchange.sent_at)][exchange.node] = exchange.head_load
    last_change = truth.first_cycle
    for cycle in range(truth.first_cycle, truth.end_cycle):
        if is_membership_change(topology, cycle):
            last_change = cycle
        radars = topology.connected[cycle] - truth.roots
        # A status may still show the load of the cycle before.
        if cycle - 1 < last_change + STABLE_CYCLES or not radars or radars - loads[cycle].keys():
            continue
        head_loads = [load for radar in radars if (load := loads[cycle][radar]) is not None]
        holder_count = len(radars.intersection(truth.cycles[cycle].observations["radar"].tolist()))
        detail = f"step {cycle - truth.first_cycle}: {holder_count} radars, loads {head_loads}"
        has_enough = len(head_loads) >= holder_count // RADARS_PER_HEAD
        findings.check_condition("balance", "too_few_heads", has_enough, detail)
        is_even = max(head_loads, default=0) * len(head_loads) <= MAX_LOAD_RATIO * sum(head_loads)
        findings.check_condition("balance", "head_overloaded", is_even, detail)
