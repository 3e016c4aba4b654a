"""The promises about what a track states: its sources, its ages and its end."""

import numpy as np

from .holdings import DUE_CYCLES
from .listing import Listing
from .recording import End, describe_track, format_source
from .scene import END_REPORT_CYCLES, Scene
from .truth import Array

GHOST_CYCLES = 8
LOST_CYCLES = 5
EXPIRY_CYCLES = 600
OBSERVATION_AGE_TOLERANCE_S = 1.001
# The generator's longest reporting interval is 10 s: stale after 18 s, plus 1 s for rounding.
MAX_FRESH_FIX_AGE_S = 19


class SourceChecks:
    """Judges one picture."""

    def __init__(self, scene: Scene, listing: Listing, previous: Listing | None) -> None:
        self.scene, self.listing, self.previous = scene, listing, previous
        self.elapsed_cycles = listing.cycle - previous.cycle if previous else 0

    def run_checks(self) -> None:
        self.scene.count_checks("no_silent_drop", len(self.listing.tracks))
        self.check_listed_sources()
        self.check_ended_sources()
        self.check_data_ages()
        self.check_observation_ages()
        self.check_self_reports()

    def add_violations(self, promise: str, kind: str, is_violation: Array) -> None:
        for index in np.flatnonzero(is_violation):
            self.scene.add_violation(promise, kind, describe_track(self.listing.tracks[index]))

    def check_listed_sources(self) -> None:
        scene, listing, holdings = self.scene, self.listing, self.scene.holdings
        is_due = scene.is_established[holdings.radars] & (holdings.held_counts >= DUE_CYCLES)
        sources = holdings.sources[is_due]
        scene.count_checks("no_silent_drop", len(sources))
        counts = np.bincount(listing.sources[listing.is_listed], minlength=scene.index.source_count)
        for kind, is_violation in (
            ("source_listed_twice", counts[sources] > 1),
            ("source_unlisted", (counts[sources] == 0) & (not scene.truth.is_excused(scene.cycle))),
        ):
            for key in scene.index.source_keys[sources[is_violation]].tolist():
                scene.add_violation("no_silent_drop", kind, format_source(key))

    def check_ended_sources(self) -> None:
        scene, listing = self.scene, self.listing
        ended_cycles = scene.cycle - scene.end_cycles[listing.sources]
        scene.count_checks("exactly_once", len(listing.tracks))
        if scene.truth.is_overloaded(scene.cycle):
            return
        is_ghost = listing.count_sources(ended_cycles >= GHOST_CYCLES) == listing.source_counts
        self.add_violations("exactly_once", "ghost", is_ghost & (listing.source_counts > 0))
        has_ended_source = listing.count_sources(ended_cycles > END_REPORT_CYCLES) > 0
        has_live_source = listing.count_sources((listing.rows >= 0) & listing.is_listed) > 0
        self.add_violations(
            "no_silent_drop", "ended_source_listed", has_ended_source & has_live_source
        )

    def has_only_aged(self) -> Array:
        """The source of such a track's newest data may have ended, and need not be listed."""
        listing = self.listing
        if self.previous is None:
            return np.zeros(len(listing.tracks), bool)
        expected = listing.carry_values(
            self.previous.columns["age_cycles"] + self.elapsed_cycles, -1
        )
        return np.asarray(listing.columns["age_cycles"] == expected)

    def check_data_ages(self) -> None:
        scene, listing = self.scene, self.listing
        ages_cycles = listing.columns["age_cycles"]
        is_true = self.has_only_aged() | listing.columns["self_reported"]
        if self.previous is not None:
            is_true |= listing.carry_values(self.previous.columns["self_reported"], False)
        if scene.serving_node is not None:
            is_true |= scene.cycle - ages_cycles < scene.first_picture_cycle
        for age_cycles in np.unique(ages_cycles[~is_true]).tolist():
            data_cycle, is_of_age = scene.cycle - age_cycles, ages_cycles == age_cycles
            if data_cycle in scene.index.holdings:
                has_data = self.find_deliverable_targets(data_cycle)
                is_true |= is_of_age & (listing.count_sources(has_data[listing.targets]) > 0)
        is_wrong = ~is_true | (listing.columns["stale"] != (ages_cycles > 0))
        self.add_violations("no_silent_drop", "wrong_age", is_wrong)

    def find_deliverable_targets(self, data_cycle: int) -> Array:
        """Returns the mask of the targets whose data of `data_cycle` can be in this picture."""
        scene, topology = self.scene, self.scene.topology
        components: set[frozenset[int]] = set()
        # The tables mark a whole cycle for a fault that covers a part, hence the margins.
        for cycle in range(data_cycle - 1, scene.cycle + 2):
            receivers = (
                [scene.serving_node]
                if scene.serving_node is not None
                else [
                    root
                    for root in scene.truth.roots
                    if not all(topology.is_cut_off(root, c) for c in range(cycle, scene.cycle + 2))
                ]
            )
            components.update(topology.audible[cycle][node] for node in receivers)
        holdings = scene.index.holdings[data_cycle]
        can_deliver = scene.index.build_node_mask(frozenset().union(*components))[holdings.radars]
        return scene.build_target_mask(holdings.targets[can_deliver & holdings.may_be_data])

    def check_observation_ages(self) -> None:
        scene, listing = self.scene, self.listing
        true_ages_s = scene.cycle - listing.observation_times_s
        is_wrong = listing.columns["observation_age_s"] < true_ages_s - OBSERVATION_AGE_TOLERANCE_S
        # A partition's first picture can list a source that ended before the scene began.
        is_wrong &= listing.count_sources(scene.last_held_cycles[listing.sources] == 0) == 0
        is_wrong &= (listing.observation_times_s > 0) & ~listing.columns["self_reported"]
        is_wrong &= ~self.continues_last_fix()
        self.add_violations("no_silent_drop", "wrong_observation_age", is_wrong)

    def continues_last_fix(self) -> Array:
        """The stale track of a silent transponder may keep its previous picture's observation."""
        listing = self.listing
        if self.previous is None:
            return np.zeros(len(listing.tracks), bool)
        min_ages_s = listing.carry_values(
            self.previous.columns["observation_age_s"] + self.elapsed_cycles, -1
        )
        is_silent = [("transponder", "silent") in track.identity for track in listing.tracks]
        has_aged = (min_ages_s >= 0) & (listing.columns["observation_age_s"] >= min_ages_s)
        return np.asarray(np.array(is_silent, bool) & listing.columns["stale"] & has_aged)

    def check_self_reports(self) -> None:
        """The other checks exempt a self-reported track, so it has limits of its own."""
        columns = self.listing.columns
        is_fresh = columns["self_reported"] & (columns["age_cycles"] == 0)
        is_old = columns["observation_age_s"] > MAX_FRESH_FIX_AGE_S
        self.add_violations("no_silent_drop", "wrong_age", is_fresh & is_old)
        is_expired = columns["age_cycles"] >= EXPIRY_CYCLES + GHOST_CYCLES
        self.add_violations("exactly_once", "ghost", columns["self_reported"] & is_expired)
        groups = self.scene.truth.scenario["targets"]
        if not any(group.get("transponder_share") for group in groups):
            is_invented = self.listing.columns["self_reported"]
            self.add_violations("true_picture", "untrue_transponder", is_invented)

    def check_ends(self, ends: dict[str, End]) -> None:
        scene, previous = self.scene, self.previous
        if previous is None:
            return
        for track_id in previous.indices.keys() - self.listing.indices.keys():
            scene.count_checks("no_silent_drop", 1)
            index, end = previous.indices[track_id], ends.get(track_id)
            track = previous.tracks[index]
            age_cycles = track.age_cycles + self.elapsed_cycles
            if end is None:
                scene.add_violation("no_silent_drop", "id_left_without_end", describe_track(track))
                continue
            if end.reason == "lost":
                sources = previous.sources[previous.get_span(index)]
                is_live = (scene.source_rows[sources] >= 0) & ~previous.is_replaced[sources]
                is_true = age_cycles >= LOST_CYCLES and not (track.sources and is_live.any())
            elif end.reason == "expired":
                is_true = age_cycles > EXPIRY_CYCLES
            else:
                is_true = end.into in self.listing.indices or end.into in ends
            if not is_true:
                detail = f"{describe_track(track)}: {end}"
                scene.add_violation("no_silent_drop", "untrue_end_reason", detail)
