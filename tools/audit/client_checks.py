"""The promises about what a client receives: order, durability, delay, ends and labels."""

import bisect
import itertools
from collections import defaultdict

from .findings import Findings
from .recording import Exchange, Picture, Recording
from .topology import Topology

MAX_WAIT_S = 3
GLOBAL_ONLY_CLIENTS = ("rotating", "roaming", "stream")
UNREAD_FINAL_CYCLES = 3
"""The run ends before these cycles can be read back."""

Answers = list[tuple[Exchange, Picture]]


class ClientChecks:
    def __init__(self, recording: Recording, topology: Topology, findings: Findings) -> None:
        self.recording, self.topology, self.findings = recording, topology, findings
        self.truth = topology.truth
        self.polls_by_client: dict[str, Answers] = defaultdict(list)
        for exchange, picture in recording.list_answers("poll"):
            self.polls_by_client[exchange.client].append((exchange, picture))
        self.first_receipts: dict[int, float] = {}
        """When a client first had each global cycle."""
        for exchange, picture in recording.list_answers("poll", "read"):
            if picture.partition is None:
                self.first_receipts.setdefault(picture.cycle, exchange.received_at)

    def run_checks(self) -> None:
        self.check_agreement()
        self.check_read_back()
        self.check_read_order()
        self.check_cycle_offsets()
        for answers in self.polls_by_client.values():
            self.check_poll_sequence(answers)
        for root in self.truth.roots:
            self.check_delays(root)
        self.check_global_labels()
        self.check_partial_service()

    def describe_answer(self, exchange: Exchange, picture: Picture) -> str:
        first = self.truth.first_cycle
        return (
            f"{exchange.client} asked node {exchange.node} at {exchange.sent_at - first:.3f} and "
            f"got {'partial' if picture.partition else 'global'} step {picture.time - first} "
            f"at {exchange.received_at - first:.3f}"
        )

    def check_agreement(self) -> None:
        first_pictures: dict[int, Picture] = {}
        for exchange, picture in self.recording.list_answers("poll", "saved"):
            if picture.partition is None:
                is_same = first_pictures.setdefault(picture.cycle, picture).has_same_content(
                    picture
                )
                detail = self.describe_answer(exchange, picture)
                self.findings.check_condition("saved_cycles", "conflicting", is_same, detail)

    def check_read_back(self) -> None:
        saved = {
            (exchange.node, picture.cycle)
            for exchange, picture in self.recording.list_answers("saved")
            if picture.partition is None and exchange.client != "archive"
        }
        deadline_s = self.truth.end_cycle - UNREAD_FINAL_CYCLES
        received = [cycle for cycle, time_s in self.first_receipts.items() if time_s < deadline_s]
        for cycle, root in itertools.product(sorted(received), self.truth.roots):
            detail = f"replica {root} did not return step {cycle - self.truth.first_cycle}"
            is_saved = (root, cycle) in saved
            self.findings.check_condition("saved_cycles", "not_read_back", is_saved, detail)

    def check_read_order(self) -> None:
        """A plain read returns no global cycle below one that was received before it was sent."""
        answers = self.recording.list_answers("poll", "read", "saved")
        answers = [answer for answer in answers if answer[1].partition is None]
        times = [exchange.received_at for exchange, _ in answers]
        newest = [0, *itertools.accumulate((picture.cycle for _, picture in answers), max)]
        for exchange, picture in answers:
            if exchange.kind == "read":
                known = newest[bisect.bisect_left(times, exchange.sent_at)]
                detail = (
                    f"{self.describe_answer(exchange, picture)}, {known - picture.cycle} behind"
                )
                is_current = picture.cycle >= known
                self.findings.check_condition("saved_cycles", "older_read", is_current, detail)

    def check_poll_sequence(self, answers: Answers) -> None:
        check = self.findings.check_condition
        for (_, previous), (exchange, picture) in itertools.pairwise(answers):
            detail = f"{self.describe_answer(exchange, picture)}, after step "
            detail += str(previous.cycle - self.truth.first_cycle)
            check("saved_cycles", "cycle_not_increasing", picture.cycle > previous.cycle, detail)
            if picture.partition != previous.partition:
                check("no_silent_drop", "missing_reset", picture.reset, detail)
                continue
            dropped = previous.collect_ids() - picture.ended.keys()
            dropped -= picture.collect_ids()
            detail += f", reset={picture.reset}, without the ends of {sorted(dropped)[:5]}"
            check("no_silent_drop", "end_not_delivered", not dropped, detail)

    def has_reliable_time(self, cycle: int) -> bool:
        """Whether global picture `cycle` was made while a majority of the clocks was right."""
        receipts = self.first_receipts
        nearest = (
            cycle if cycle in receipts else min(receipts, key=lambda c: abs(c - cycle), default=0)
        )
        return self.truth.is_time_reliable(receipts.get(nearest, 0))

    def check_cycle_offsets(self) -> None:
        """The offset of `cycle` from `time` only grows, and only after a majority was ahead."""
        answers = self.recording.list_answers("poll", "read")
        offset = 0
        for exchange, picture in sorted(answers, key=lambda answer: answer[1].cycle):
            if picture.partition is None:
                is_valid = picture.cycle_offset == offset or (
                    picture.cycle_offset > offset
                    and any(
                        max(self.truth.list_clock_errors_ms(cycle), default=0) > 0
                        for cycle in range(self.truth.first_cycle, int(exchange.received_at) + 1)
                    )
                )
                detail = f"{self.describe_answer(exchange, picture)}: the offset was {offset}, "
                detail += f"and is {picture.cycle_offset}"
                self.findings.check_condition("api", "wrong_cycle_offset", is_valid, detail)
                offset = picture.cycle_offset

    def check_delays(self, root: int) -> None:
        """While `root` is in the majority and targets are due, its follower waits at most 3 s."""
        answers = self.polls_by_client.get(f"follower-{root}", [])
        answers = [answer for answer in answers if answer[1].partition is None]
        first, check = self.truth.first_cycle, self.findings.check_condition
        served_cycles = range(first + 3, self.truth.end_cycle)
        for is_served, group in itertools.groupby(
            served_cycles,
            lambda cycle: (
                root in self.topology.majority[cycle] and self.truth.is_time_reliable(cycle)
            ),
        ):
            if not is_served:
                continue
            cycles = list(group)
            start, end = cycles[0], cycles[-1] + 1
            inside = [answer for answer in answers if start <= answer[0].received_at < end]
            times = [start, *(exchange.received_at for exchange, _ in inside), end]
            for earlier, later in itertools.pairwise(times):
                detail = f"replica {root} from {earlier - first:.2f} to {later - first:.2f}"
                check("exactly_once", "picture_gap", later - earlier <= MAX_WAIT_S, detail)
            for exchange, picture in inside:
                is_timely = exchange.received_at - max(picture.time, start) <= MAX_WAIT_S
                detail = self.describe_answer(exchange, picture)
                check("exactly_once", "picture_late", is_timely, detail)

    def check_global_labels(self) -> None:
        """No cycle is saved before it begins, or while no majority can exchange frames."""
        for exchange, picture in self.recording.list_answers("poll", "read"):
            if (
                picture.partition is not None
                or exchange.received_at >= self.truth.end_cycle - 1
                or not self.has_reliable_time(picture.cycle)
            ):
                continue
            # The tables mark a whole cycle for a fault that covers a part, hence the margins.
            could_save = exchange.received_at >= picture.time - 1 and any(
                root in self.truth.cycles[cycle].running
                and not self.topology.is_cut_off(root, cycle)
                for cycle in range(picture.time - 1, int(exchange.received_at) + 2)
                for root in self.truth.roots
            )
            detail = self.describe_answer(exchange, picture)
            self.findings.check_condition("partial_label", "false_global", could_save, detail)

    def check_partial_service(self) -> None:
        """After 3 cycles cut off, a node gives its client a recent partial picture in the next."""
        polls: dict[tuple[str, int], list[Exchange]] = defaultdict(list)
        for exchange in self.recording.exchanges:
            if exchange.kind == "poll" and exchange.client not in GLOBAL_ONLY_CLIENTS:
                polls[exchange.client, exchange.node].append(exchange)
        for (client, node), exchanges in polls.items():
            start = int(min(exchange.sent_at for exchange in exchanges)) + 1
            end = int(max(exchange.received_at for exchange in exchanges))
            for cycle in range(start, min(end, self.truth.end_cycle)):
                if not all(self.topology.is_cut_off(node, cycle - age) for age in range(4)):
                    continue
                is_served = any(
                    picture.partition is not None
                    and (picture.time >= cycle - 3 or not self.truth.is_time_reliable(cycle))
                    and exchange.received_at < cycle + 1
                    for exchange, picture in self.polls_by_client.get(client, [])
                )
                detail = f"{client} in step {cycle - self.truth.first_cycle}"
                self.findings.check_condition("partial_label", "no_partial", is_served, detail)
