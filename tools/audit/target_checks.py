"""The promises about targets: each has one track, and keeps its ID."""

import numpy as np

from .holdings import extend_runs
from .matching import Matching
from .neighbours import NeighbourSearch
from .recording import End, Source, Track, describe_track
from .scene import MAX_AGE_CYCLES, Scene
from .source_checks import GHOST_CYCLES

DUPLICATE_PICTURE_COUNT = 4


class TargetChecks:
    def __init__(self, scene: Scene, ends: dict[str, End]) -> None:
        self.scene, self.index, self.ends = scene, scene.index, ends
        self.due_tracks: dict[int, tuple[Track, int]] = {}
        """The track of each target when it was last due, and that cycle."""
        self.settled_pairs: dict[str, tuple[int, tuple[Source, ...], int]] = {}
        """By ID: the target, sources and cycle of the last picture of a settled pair."""
        self.ever_settled_pairs: set[tuple[str, int]] = set()
        self.last_sources: dict[str, tuple[Source, ...]] = {}
        self.extra_counts = np.zeros(self.index.target_count, int)

    def check_picture(self, matching: Matching, previous: Matching | None) -> None:
        self.matching, self.listing, self.previous = matching, matching.listing, previous
        self.search: NeighbourSearch | None = None
        self.last_sources.update(zip(self.listing.indices, self.listing.source_lists, strict=False))
        self.scene.findings.unrecognized += len(
            matching.unrecognized - (previous.unrecognized if previous else set())
        )
        self.scene.count_checks("exactly_once", self.scene.is_due.sum())
        self.check_duplicates()
        self.check_moved_ids()
        self.check_merges()
        due_targets = np.flatnonzero(self.scene.is_due)
        indices = matching.track_indices[due_targets]
        for target, index in zip(due_targets.tolist(), indices.tolist(), strict=True):
            if index < 0:
                self.add_case("exactly_once", "missing_target", target, "is unmatched")
                continue
            track = self.listing.tracks[index]
            if track.age_cycles > MAX_AGE_CYCLES:
                self.add_case(
                    "exactly_once", "track_too_old", target, f"has {describe_track(track)}"
                )
            self.check_identity(target, track)

    def add_case(self, promise: str, kind: str, target: int, detail: str) -> None:
        """Counts a violation, unless it is excused or ambiguous."""
        scene = self.scene
        is_excused = {
            "id_moved": False,
            "track_too_old": scene.truth.is_overloaded(scene.cycle),
        }.get(kind, scene.truth.is_excused(scene.cycle))
        if is_excused:
            return
        if self.is_ambiguous(target, is_shared_radar_excused=promise == "stable_ids"):
            scene.findings.ambiguous[scene.get_row(promise)] += 1
        else:
            scene.add_violation(promise, kind, f"target {self.index.target_ids[target]} {detail}")

    def is_ambiguous(self, target: int, is_shared_radar_excused: bool) -> bool:
        scene, track_index = self.scene, self.matching.track_indices[target]
        age_cycles = self.listing.tracks[track_index].age_cycles if track_index >= 0 else 0
        self.search = self.search or NeighbourSearch(scene)
        neighbours = self.search.find_neighbours(target, age_cycles)
        if is_shared_radar_excused or not neighbours:
            return bool(neighbours)
        radars = {
            r for r in self.index.list_holders(target, scene.cycle) if scene.is_established[r]
        }
        return any(radars.isdisjoint(self.index.list_holders(n, scene.cycle)) for n in neighbours)

    def check_duplicates(self) -> None:
        scene, listing = self.scene, self.listing
        is_extra = self.matching.targets[listing.owners] < 0
        is_extra &= ~scene.radar_faults.is_in_grace[listing.radars]
        pairs = zip(
            listing.targets[is_extra].tolist(), listing.owners[is_extra].tolist(), strict=True
        )
        extra_tracks = {
            target: listing.tracks[index]
            for target, index in pairs
            if (listing.tracks[index].id, target) not in self.matching.unrecognized
        }
        self.extra_counts = extend_runs(self.extra_counts, np.array(list(extra_tracks), int))
        is_duplicate = (self.extra_counts >= DUPLICATE_PICTURE_COUNT) & scene.is_due
        for target in np.flatnonzero(is_duplicate).tolist():
            detail = f"has the extra {describe_track(extra_tracks[target])}"
            self.add_case("exactly_once", "duplicate_track", target, detail)

    def check_moved_ids(self) -> None:
        scene, matching = self.scene, self.matching
        for track, sources, target, is_settled in zip(
            self.listing.tracks,
            self.listing.source_lists,
            matching.targets.tolist(),
            matching.is_settled.tolist(),
            strict=True,
        ):
            old_pair = self.settled_pairs.get(track.id)
            if old_pair and target not in (-1, old_pair[0]):
                old_target, old_sources, old_cycle = self.settled_pairs.pop(track.id)
                if any(self.has_survived(source, old_cycle) for source in old_sources):
                    detail = f"lost its ID to target {self.index.target_ids[target]}: "
                    self.add_case(
                        "stable_ids", "id_moved", old_target, detail + describe_track(track)
                    )
            if is_settled:
                self.settled_pairs[track.id] = target, sources, scene.cycle
                self.ever_settled_pairs.add((track.id, target))

    def check_merges(self) -> None:
        """A survivor shares a target with the merged track, or one that sensors could confuse."""
        if self.previous is None:
            return
        scene, listing, previous = self.scene, self.listing, self.previous.listing
        for track_id in previous.indices.keys() - listing.indices.keys():
            end, index = self.ends.get(track_id), previous.indices[track_id]
            if end is None or end.into is None or end.into not in listing.indices:
                continue
            span, track = previous.get_span(index), previous.tracks[index]
            targets = set(previous.targets[span].tolist())
            others = set(listing.targets[listing.get_span(listing.indices[end.into])].tolist())
            # The truth tables do not name the target of a track that only a transponder supports.
            if track.is_self_reported() and not track.sources:
                continue
            if targets & others or previous.is_replaced[previous.sources[span]].any():
                continue
            self.search = self.search or NeighbourSearch(scene)
            age_cycles = track.age_cycles + listing.cycle - previous.cycle
            if all(others.isdisjoint(self.search.find_neighbours(t, age_cycles)) for t in targets):
                detail = f"{describe_track(track)}: {end}"
                scene.add_violation("no_silent_drop", "untrue_end_reason", detail)

    def has_survived(self, source: Source, cycle: int) -> bool:
        """Whether `source` has not ended since `cycle`. A reused number is another source."""
        scene, index = self.scene, self.index.find_sources(np.array([source]))[0]
        row = scene.source_rows[index]
        is_reused = row >= 0 and scene.holdings.held_counts[row] <= scene.cycle - cycle
        return not (scene.has_ended[index] or is_reused)

    def check_identity(self, target: int, track: Track) -> None:
        scene = self.scene
        old_track, old_cycle = self.due_tracks.get(target, (track, 0))
        self.due_tracks[target] = track, scene.cycle
        if old_cycle == 0 or old_cycle < scene.gap_cycles[target]:
            return
        scene.count_checks("stable_ids", 1)
        survivor = old_track.id
        while (end := self.ends.get(survivor)) and end.into and is_older(end.into, survivor):
            survivor = end.into
        is_allowed = (
            survivor == track.id
            or (survivor, target) in self.matching.unrecognized
            or (end is None and self.is_unsettled_change(target, old_track.id, track))
            or (end is not None and end.reason == "expired")
            or (end is not None and end.reason == "lost" and self.is_loss_forced(target, survivor))
        )
        if not is_allowed:
            detail = f"changed from {old_track.id} ({end.reason if end else 'not ended'}) to "
            self.add_case("stable_ids", "id_changed", target, detail + describe_track(track))

    def is_unsettled_change(self, target: int, old_id: str, track: Track) -> bool:
        """Whether an unsettled pair changed to a track that already listed the target."""
        if self.previous is None or old_id not in self.listing.indices:
            return False
        listing = self.previous.listing
        return (
            (old_id, target) not in self.ever_settled_pairs
            and track.id in listing.indices
            and target in listing.targets[listing.get_span(listing.indices[track.id])]
        )

    def is_loss_forced(self, target: int, track_id: str) -> bool:
        """Whether no connected radar held `target` before its track would have become a ghost."""
        scene = self.scene
        sources = self.index.find_sources(np.array(self.last_sources.get(track_id, ()), np.int64))
        start = 1 + int(scene.last_held_cycles[sources].max(initial=0))
        # The root cannot tell whether a radar that reported an end stayed connected for that cycle.
        established = scene.topology.get_established(start - 1, None)
        is_reported = np.isin(self.index.source_radars[sources], list(established))
        return (
            scene.serving_node is None
            and bool((is_reported | (scene.end_cycles[sources] <= start)).all())
            and all(
                scene.topology.connected[cycle].isdisjoint(self.index.list_holders(target, cycle))
                for cycle in range(start, min(start + GHOST_CYCLES, scene.cycle) + 1)
            )
        )


def is_older(first_id: str, second_id: str) -> bool:
    """Global IDs count upwards, and precede the IDs `p<node>-<sequence>` of a partition."""

    def get_rank(track_id: str) -> tuple[bool, int]:
        return track_id.startswith("p"), int(track_id.rpartition("-")[2])

    return get_rank(first_id) < get_rank(second_id)
