"""Holds a recording against every promise."""

import itertools
import math
from collections import defaultdict

from .api_checks import ApiChecks
from .client_checks import ClientChecks
from .findings import Findings
from .recording import Picture, Recording
from .topology import Topology
from .track_checks import TrackChecks
from .truth import Truth, compute_offset_m

MIN_FRESHNESS_SAMPLES = 200
MIN_FRESHNESS_SLOPE = 0.5
STABLE_CYCLES = 10
MAX_LOAD_RATIO = 1.5
RADARS_PER_HEAD = 25


def check_recording(recording: Recording, truth: Truth) -> Findings:
    findings, topology = Findings(), Topology(truth)
    client_checks = ClientChecks(recording, topology, findings)
    client_checks.run_checks()

    # An archived picture takes precedence, because its `ended` does not depend on an `after`.
    pictures = {
        picture.cycle: picture
        for _, picture in recording.list_answers("poll") + recording.list_answers("saved")
        if picture.partition is None and picture.cycle < truth.end_cycle
    }
    global_checks = TrackChecks(topology, findings, None)
    for cycle in sorted(pictures):
        global_checks.check_picture(pictures[cycle])
    check_freshness(list(pictures.values()), truth, findings)
    ApiChecks(recording, topology, findings, pictures).run_checks()

    for answers in client_checks.polls_by_client.values():
        for partition, group in itertools.groupby(answers, lambda answer: answer[1].partition):
            if partition is not None:
                partial_checks = TrackChecks(topology, findings, answers[0][0].node)
                for _, picture in group:
                    if picture.cycle < truth.end_cycle:
                        partial_checks.check_picture(picture)
    check_balance(recording, topology, findings)
    return findings


def check_freshness(pictures: list[Picture], truth: Truth, findings: Findings) -> None:
    """Regresses the error of fresh single-source tracks on the noise drawn in their cycle.

    The slope is 1 for a track that follows its radar, and 0 for a predicted one.
    """
    product_sum, square_sum, sample_count = 0.0, 0.0, 0
    for picture in pictures:
        states = truth.cycles[picture.cycle], truth.cycles[picture.cycle - 1]
        for track in picture.tracks:
            if track.age_cycles > 0 or len(track.sources) != 1:
                continue
            source = track.sources[0]
            group = truth.radar_groups[source[0]]
            if group["scan_period_s"] > 1 or any(source not in s.local_tracks for s in states):
                continue
            target = states[0].local_tracks[source].target
            noise, old_noise = (
                compute_offset_m(s.local_tracks[source].measured, s.targets[target].position)
                for s in states
            )
            error = compute_offset_m((track.lat, track.lon), states[0].targets[target].position)
            correlation = math.exp(-1 / group["correlation_s"]) if group["correlation_s"] else 0
            for axis in range(2):
                innovation = noise[axis] - correlation * old_noise[axis]
                product_sum += error[axis] * innovation
                square_sum += innovation**2
            sample_count += 1
    if sample_count >= MIN_FRESHNESS_SAMPLES and square_sum > 0:
        slope = product_sum / square_sum
        detail = f"slope {slope:.2f} over {sample_count} samples"
        findings.check_condition("no_silent_drop", "not_fresh", slope > MIN_FRESHNESS_SLOPE, detail)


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
        holder_count = len({source[0] for source in truth.cycles[cycle].local_tracks} & radars)
        detail = f"step {cycle - truth.first_cycle}: {holder_count} radars, loads {head_loads}"
        has_enough = len(head_loads) >= holder_count // RADARS_PER_HEAD
        findings.check_condition("balance", "too_few_heads", has_enough, detail)
        is_even = max(head_loads, default=0) * len(head_loads) <= MAX_LOAD_RATIO * sum(head_loads)
        findings.check_condition("balance", "head_overloaded", is_even, detail)
