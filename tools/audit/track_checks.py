"""The promises about the tracks of successive pictures of one scope."""

import math
from collections import Counter, defaultdict

from .findings import Findings
from .matching import Candidates, match_targets
from .recording import End, Picture, Source, Track
from .topology import Topology
from .truth import Target, compute_distance_m

MATCH_SIGMAS = 6
AMBIGUOUS_SIGMAS = 5
MAX_AGE_CYCLES = 3
DOUBLE_PICTURE_COUNT = 4
GHOST_CYCLES = 8
LOST_CYCLES = 5
EXPIRY_CYCLES = 600
PARTITION_SETTLING_CYCLES = 5


class TrackChecks:
    """Takes the global pictures, or the partial ones of `serving_node`, in the order of cycles."""

    def __init__(self, topology: Topology, findings: Findings, serving_node: int | None) -> None:
        self.topology, self.truth, self.findings = topology, topology.truth, findings
        self.serving_node = serving_node
        self.cycle = self.truth.first_cycle - 1
        self.first_picture_cycle: int | None = None
        self.established: dict[int, frozenset[int]] = defaultdict(frozenset)
        self.source_targets: dict[Source, int] = {}
        self.last_held_cycles: dict[Source, int] = {}
        self.holders: dict[int, dict[int, set[int]]] = defaultdict(dict)
        self.last_seen_cycles: dict[int, int] = {}
        self.sigmas_m: dict[int, float] = {}
        self.tracks: dict[str, Track] = {}
        self.track_sources: dict[str, tuple[Source, ...]] = {}
        self.ends: dict[str, End] = {}
        self.pairs: dict[int, str] = {}
        self.due_ids: dict[int, str] = {}
        self.extra_counts: dict[int, int] = {}

    def check_picture(self, picture: Picture) -> None:
        elapsed_cycles, previous_tracks = picture.cycle - self.cycle, self.tracks
        self.first_picture_cycle = self.first_picture_cycle or picture.cycle
        while self.cycle < picture.cycle:
            self.advance_truth()
        self.tracks = {track.id: track for track in picture.tracks}
        self.track_sources.update(
            (track.id, track.sources) for track in picture.tracks if track.sources
        )
        reused = [track.id for track in picture.tracks if track.id in self.ends]
        self.ends.update(picture.ended)
        self.pairs = match_targets(self.list_candidates(), self.pairs)
        if self.serving_node is not None and not self.topology.is_partition_settled(
            self.serving_node, self.cycle, PARTITION_SETTLING_CYCLES
        ):
            self.due_ids, self.extra_counts = {}, {}
            return
        if reused or len(self.tracks) < len(picture.tracks):
            self.add_violation("stable_ids", "id_reused", f"ended or repeated IDs {reused[:5]}")
        due_sources = self.list_due_sources()
        self.check_sources(due_sources)
        self.check_targets({self.source_targets[source] for source in due_sources})
        for track in picture.tracks:
            self.check_age(track, previous_tracks.get(track.id), elapsed_cycles)
            self.check_ghost(track)
        for track_id in previous_tracks.keys() - self.tracks.keys():
            if not (picture.reset and self.serving_node is not None):
                self.check_end(previous_tracks[track_id], elapsed_cycles)

    def count_checks(self, promise: str, count: int = 1) -> None:
        self.findings.checked[promise if self.serving_node is None else "partial_label"] += count

    def add_violation(self, promise: str, kind: str, detail: str) -> None:
        detail = f"step {self.cycle - self.truth.first_cycle}: {detail}"
        if self.serving_node is not None:
            promise, detail = "partial_label", f"node {self.serving_node}, {detail}"
        self.findings.add_violation(promise, kind, detail)

    def add_target_violation(self, promise: str, kind: str, target: int, detail: str) -> None:
        if self.cycle < self.truth.warm_cycle and kind != "track_too_old":
            return
        if self.is_ambiguous(target, is_shared_radar_excused=promise == "stable_ids"):
            self.findings.ambiguous[promise if self.serving_node is None else "partial_label"] += 1
        else:
            self.add_violation(promise, kind, f"target {target} {detail}")

    def advance_truth(self) -> None:
        self.cycle += 1
        cycle, state = self.cycle, self.truth.cycles[self.cycle]
        self.established[cycle] = self.topology.get_established(cycle, self.serving_node)
        holders = self.holders[cycle]
        for source, local_track in state.local_tracks.items():
            self.source_targets[source] = local_track.target
            self.last_held_cycles[source] = cycle
            holders.setdefault(local_track.target, set()).add(source[0])
        for target, radars in holders.items():
            self.sigmas_m[target] = state.targets[target].sigma_m
            if not radars.isdisjoint(state.running):
                if cycle - self.last_seen_cycles.get(target, cycle) > MAX_AGE_CYCLES + 1:
                    self.due_ids.pop(target, None)
                self.last_seen_cycles[target] = cycle

    def list_due_sources(self) -> list[Source]:
        window = [self.truth.cycles[self.cycle - age].local_tracks for age in range(4)]
        established = self.established[self.cycle]
        held = set(window[0]).intersection(*window[1:])
        return [source for source in held if source[0] in established]

    def get_targets(self, track: Track) -> set[int]:
        sources = self.track_sources.get(track.id, ())
        return {self.source_targets[source] for source in sources if source in self.source_targets}

    def compute_sigma_m(self, target_id: int, target: Target, age_cycles: int) -> float:
        speed_mps = math.hypot(*target.velocity_mps)
        turn_m = speed_mps * self.truth.get_turn_rate_rad_s(target) * age_cycles**2 / 2
        return self.sigmas_m[target_id] + min(turn_m, 2 * speed_mps * age_cycles)

    def list_candidates(self) -> Candidates:
        targets, allowed = self.truth.cycles[self.cycle].targets, []
        for track in self.tracks.values():
            for target_id in self.get_targets(track) & targets.keys():
                target = targets[target_id]
                distance_m = compute_distance_m((track.lat, track.lon), target.position)
                sigma_m = self.compute_sigma_m(target_id, target, track.age_cycles)
                if distance_m <= MATCH_SIGMAS * sigma_m:
                    allowed.append((track.age_cycles, distance_m, target_id, track.id))
        candidates: Candidates = {}
        for _, _, target_id, track_id in sorted(allowed):
            candidates.setdefault(target_id, []).append(track_id)
        return candidates

    def is_ambiguous(self, target_id: int, is_shared_radar_excused: bool) -> bool:
        """Whether another target was within 5 sigma, velocity included, in the last 3 cycles."""
        velocity_sigma_mps = max(
            group["velocity_sigma_mps"] for group in self.truth.scenario["radars"]
        )
        for cycle in range(self.cycle - MAX_AGE_CYCLES, self.cycle + 1):
            targets, holders = self.truth.cycles[cycle].targets, self.holders[cycle]
            target = targets[target_id]
            radars = holders[target_id] & self.established[self.cycle]
            for other_id in holders.keys() - {target_id}:
                other = targets[other_id]
                speed_sigmas = math.dist(target.velocity_mps, other.velocity_mps)
                speed_sigmas /= velocity_sigma_mps
                if speed_sigmas > AMBIGUOUS_SIGMAS:
                    continue
                distance_sigmas = compute_distance_m(target.position, other.position)
                distance_sigmas /= self.sigmas_m[target_id]
                if math.hypot(speed_sigmas, distance_sigmas) <= AMBIGUOUS_SIGMAS and (
                    is_shared_radar_excused or radars.isdisjoint(holders[other_id])
                ):
                    return True
        return False

    def check_sources(self, due_sources: list[Source]) -> None:
        counts = Counter(source for track in self.tracks.values() for source in track.sources)
        self.count_checks("no_silent_drop", len(due_sources))
        for source in due_sources:
            if counts[source] > 1:
                self.add_violation("no_silent_drop", "source_listed_twice", str(source))
            elif counts[source] == 0 and self.cycle >= self.truth.warm_cycle:
                self.add_violation("no_silent_drop", "source_unlisted", str(source))

    def check_targets(self, due_targets: set[int]) -> None:
        extra_ids = {
            target: track_id
            for track_id in self.tracks.keys() - self.pairs.values()
            for target in self.get_targets(self.tracks[track_id])
        }
        self.extra_counts = {
            target: self.extra_counts.get(target, 0) + 1
            for target in due_targets & extra_ids.keys()
        }
        self.count_checks("exactly_once", len(due_targets))
        for target in sorted(due_targets):
            track_id = self.pairs.get(target)
            if self.extra_counts.get(target, 0) >= DOUBLE_PICTURE_COUNT:
                detail = f"has track {track_id} and the extra track {extra_ids[target]}"
                self.add_target_violation("exactly_once", "double", target, detail)
            if track_id is None:
                self.add_target_violation("exactly_once", "missing_target", target, "is unmatched")
                continue
            if self.tracks[track_id].age_cycles > MAX_AGE_CYCLES:
                detail = f"has track {track_id} of age {self.tracks[track_id].age_cycles}"
                self.add_target_violation("exactly_once", "track_too_old", target, detail)
            self.check_identity(target, track_id)

    def check_identity(self, target: int, track_id: str) -> None:
        old_id = survivor = self.due_ids.get(target)
        self.due_ids[target] = track_id
        if survivor is None:
            return
        self.count_checks("stable_ids")
        while (end := self.ends.get(survivor)) and end.into and is_older(end.into, survivor):
            survivor = end.into
        is_allowed = end is not None and (
            end.reason == "expired"
            or (end.reason == "lost" and self.is_loss_forced(target, survivor))
        )
        if survivor != track_id and not is_allowed:
            detail = f"changed from {old_id} ({end.reason if end else 'not ended'}) to {track_id}"
            self.add_target_violation("stable_ids", "id_changed", target, detail)

    def is_loss_forced(self, target: int, track_id: str) -> bool:
        """Whether no connected radar held `target` before its track would have become a ghost."""
        sources = self.track_sources.get(track_id, ())
        start = 1 + max((self.last_held_cycles.get(source, 0) for source in sources), default=0)
        return (
            self.serving_node is None
            and all(self.has_ended_by(source, start) for source in sources)
            and all(
                self.topology.connected[cycle].isdisjoint(self.holders[cycle].get(target, ()))
                for cycle in range(start, start + GHOST_CYCLES + 1)
            )
        )

    def list_receivers(self, cycle: int) -> list[int]:
        """Returns the nodes through which data of `cycle` can have entered this picture."""
        if self.serving_node is not None:
            return [self.serving_node]
        return [
            root
            for root in self.truth.roots
            if not all(self.topology.is_cut_off(root, c) for c in range(cycle, self.cycle + 2))
        ]

    def check_age(self, track: Track, previous: Track | None, elapsed_cycles: int) -> None:
        self.count_checks("no_silent_drop")
        data_cycle = self.cycle - track.age_cycles
        holders = self.holders[data_cycle]
        radars = {radar for target in self.get_targets(track) for radar in holders.get(target, ())}
        # The tables mark a whole cycle for a fault that covers a part, hence the margins.
        could_deliver = not radars.isdisjoint(self.established[data_cycle]) or any(
            not radars.isdisjoint(self.topology.audible[cycle][node])
            for cycle in range(data_cycle - 1, self.cycle + 2)
            for node in self.list_receivers(cycle)
        )
        is_inherited = self.serving_node is not None and data_cycle < (
            self.first_picture_cycle or 0
        )
        # The source that gave the data may have ended since, and then need not be listed.
        is_coasting = previous and track.age_cycles == previous.age_cycles + elapsed_cycles
        if track.stale != (track.age_cycles > 0) or not (
            could_deliver or is_inherited or is_coasting
        ):
            detail = f"track {track.id} has stale={track.stale}, age_cycles={track.age_cycles}"
            self.add_violation("no_silent_drop", "wrong_age", f"{detail}, sources {track.sources}")

    def has_ended_by(self, source: Source, deadline_cycle: int) -> bool:
        """Whether the radar was established without `source` in a cycle up to `deadline_cycle`."""
        start = max(self.last_held_cycles.get(source, 0) + 1, self.first_picture_cycle or 0)
        return any(source[0] in self.established[past] for past in range(start, deadline_cycle + 1))

    def check_ghost(self, track: Track) -> None:
        sources = self.track_sources.get(track.id, ())
        self.count_checks("exactly_once")
        if sources and all(
            self.has_ended_by(source, self.cycle - GHOST_CYCLES) for source in sources
        ):
            self.add_violation("exactly_once", "ghost", f"track {track.id} with sources {sources}")

    def check_end(self, track: Track, elapsed_cycles: int) -> None:
        self.count_checks("no_silent_drop")
        end, age_cycles = self.ends.get(track.id), track.age_cycles + elapsed_cycles
        if end is None:
            self.add_violation("no_silent_drop", "id_left_without_end", f"track {track.id}")
            return
        if end.reason == "lost":
            is_true = age_cycles >= LOST_CYCLES and not any(
                source in self.truth.cycles[self.cycle].local_tracks for source in track.sources
            )
        elif end.reason == "expired":
            is_true = age_cycles > EXPIRY_CYCLES
        else:
            is_true = end.into in self.tracks or end.into in self.ends
        if not is_true:
            detail = f"track {track.id} of age {age_cycles} and sources {track.sources}: {end}"
            self.add_violation("no_silent_drop", "untrue_end_reason", detail)


def is_older(first_id: str, second_id: str) -> bool:
    """Global IDs count upwards, and precede the IDs `p<node>-<sequence>` of a partition."""

    def get_rank(track_id: str) -> tuple[bool, int]:
        return track_id.startswith("p"), int(track_id.rpartition("-")[2])

    return get_rank(first_id) < get_rank(second_id)
