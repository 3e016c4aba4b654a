"""Pairs the tracks of successive pictures with targets, one to one."""

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import min_weight_full_bipartite_matching

from .listing import Listing
from .scene import Scene
from .truth import Array, compute_offsets_m, get_velocities_mps

MATCH_SIGMAS = 6
SETTLING_PICTURE_COUNT = 4
SETTLED_WEIGHT = 1e6
UNMATCHED_COST = 1e11
"""Each weight exceeds any sum of the lesser ones, and all sums are exact in a float."""
UNSEEN_CYCLES = 15
MANOEUVRE_M = 300


def select_pairs(tracks: Array, targets: Array, weights: Array) -> Array:
    """Returns the mask of the heaviest maximum matching among these distinct pairs."""
    is_selected = (np.bincount(tracks)[tracks] == 1) & (np.bincount(targets)[targets] == 1)
    contested = np.flatnonzero(~is_selected)
    if len(contested):
        rows = np.unique(tracks[contested], return_inverse=True)[1]
        columns = np.unique(targets[contested], return_inverse=True)[1]
        # Each track has a dummy target of its own, so that a full matching exists.
        dummies = np.arange(rows.max() + 1)
        costs = np.append(2 * SETTLED_WEIGHT - weights[contested], [UNMATCHED_COST] * len(dummies))
        cells = np.append(rows, dummies), np.append(columns, columns.max() + 1 + dummies)
        _, chosen = min_weight_full_bipartite_matching(csr_array((costs, cells)))
        is_selected[contested] = chosen[rows] == columns
    return np.asarray(is_selected)


class Matching:
    """The arrays are indexed by track, except for `track_indices`. -1 means none."""

    def __init__(self, scene: Scene, listing: Listing, previous: "Matching | None") -> None:
        self.scene, self.listing = scene, listing
        keys, pair_indices, votes = np.unique(
            listing.owners * scene.index.target_count + listing.targets,
            return_inverse=True,
            return_counts=True,
        )
        tracks, targets = np.divmod(keys, scene.index.target_count)
        self.count_majorities(tracks, targets, votes, previous)
        self.unrecognized = self.find_unrecognized(tracks, targets, previous)
        """The IDs and targets of stale tracks that may stand beside a new one."""
        is_allowed = self.apply_gates(tracks, targets, pair_indices)
        for track_id, target in self.unrecognized:
            is_allowed &= (tracks != listing.indices[track_id]) | (targets != target)
        tracks, targets, votes = tracks[is_allowed], targets[is_allowed], votes[is_allowed]
        was_pair = was_settled = np.zeros(len(tracks), bool)
        if previous:
            was_pair = listing.carry_values(previous.targets, -1)[tracks] == targets
            was_settled = was_pair & listing.carry_values(previous.is_settled, False)[tracks]
        selected = select_pairs(
            tracks, targets, SETTLED_WEIGHT * was_settled + 16 * votes + was_pair
        )
        is_settled = (
            was_settled
            | (votes == listing.source_counts[tracks])
            | (
                (self.majority_targets[tracks] == targets)
                & (self.majority_counts[tracks] >= SETTLING_PICTURE_COUNT)
            )
        )
        self.targets: Array = np.full(len(listing.tracks), -1)
        self.targets[tracks[selected]] = targets[selected]
        self.is_settled: Array = np.zeros(len(listing.tracks), bool)
        self.is_settled[tracks[selected]] = is_settled[selected]
        self.track_indices = np.full(scene.index.target_count, -1)
        self.track_indices[targets[selected]] = tracks[selected]

    def count_majorities(
        self, tracks: Array, targets: Array, votes: Array, previous: "Matching | None"
    ) -> None:
        """Counts the successive pictures in which most sources of a track were one target."""
        listing = self.listing
        is_majority = 2 * votes > listing.source_counts[tracks]
        self.majority_targets: Array = np.full(len(listing.tracks), -1)
        self.majority_targets[tracks[is_majority]] = targets[is_majority]
        self.majority_counts: Array = np.ones(len(listing.tracks), int)
        if previous:
            is_same = listing.carry_values(previous.majority_targets, -1) == self.majority_targets
            self.majority_counts += is_same * listing.carry_values(previous.majority_counts, 0)

    def apply_gates(self, tracks: Array, targets: Array, pair_indices: Array) -> Array:
        """A track is near its target, or near where a live source of that target plots it."""
        scene, listing = self.scene, self.listing
        columns = listing.columns[tracks]
        gates_m = MATCH_SIGMAS * scene.compute_sigmas_m(targets, columns["age_cycles"])
        is_near = abs(compute_offsets_m(columns, scene.states[targets])) <= gates_m
        elements = np.flatnonzero(~is_near[pair_indices] & (listing.rows >= 0))
        plots, pairs = scene.state.observations[listing.rows[elements]], pair_indices[elements]
        offsets_m = compute_offsets_m(columns[pairs], plots)
        offsets_m -= get_velocities_mps(plots) * plots["age_s"]
        is_near[pairs[abs(offsets_m) <= gates_m[pairs]]] = True
        return np.asarray(is_near & scene.is_present[targets])

    def find_unrecognized(
        self, tracks: Array, targets: Array, previous: "Matching | None"
    ) -> set[tuple[str, int]]:
        scene, listing = self.scene, self.listing
        ages_cycles, unrecognized = listing.columns["age_cycles"][tracks], set()
        for pair in np.flatnonzero((ages_cycles > UNSEEN_CYCLES) & scene.is_due[targets]):
            track, target, age_cycles = tracks[pair], int(targets[pair]), int(ages_cycles[pair])
            key = listing.tracks[track].id, target
            last_state = scene.index.find_state(target, scene.cycle - age_cycles)
            deviations_m = compute_offsets_m(scene.states[target], last_state)
            deviations_m -= get_velocities_mps(last_state) * age_cycles
            has_manoeuvred = (abs(deviations_m) > MANOEUVRE_M).any()
            if has_manoeuvred or (previous and key in previous.unrecognized):
                radars = listing.radars[listing.get_span(track)]
                holders = scene.index.list_holders(target, scene.cycle)
                if holders.isdisjoint(radars[scene.is_established[radars]].tolist()):
                    unrecognized.add(key)
        return unrecognized
