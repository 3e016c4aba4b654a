"""Numbers the sources and targets of a run densely, and derives how long each has been held."""

from typing import NamedTuple

import numpy as np

from .recording import get_radar, pack_source
from .truth import Array, Fault, Truth

DUE_CYCLES = 4
MAX_FALSE_TRACK_COUNT = 1000
FAULT_GRACE_CYCLES = 20
COASTING_TOLERANCE_S = 0.01
"""The tables round ages, so a local track this near the limit may count either way."""


class Holdings(NamedTuple):
    """One element for each row of a cycle's `observations`."""

    sources: Array
    targets: Array
    radars: Array
    held_counts: Array
    """Successive cycles in which the radar has held the source, this one included."""
    current_counts: Array
    """Successive cycles in which it has not been coasting."""
    may_be_data: Array
    is_since_start: Array


class RadarFaults(NamedTuple):
    """Masks by node ID."""

    is_faulty: Array
    """Misaligned, or flooded with false tracks."""
    is_in_grace: Array


def pack_sources(observations: Array) -> Array:
    columns = (observations[name].astype(np.int64) for name in ("radar", "boot", "track"))
    return np.asarray(pack_source(*columns))


class HoldingIndex:
    """The last source index and the last target index stand for one that never existed."""

    def __init__(self, truth: Truth) -> None:
        self.truth = truth
        cycles = range(truth.first_cycle, truth.end_cycle)
        self.source_keys = self.target_ids = np.array([np.iinfo(np.int64).max])
        for state in (truth.cycles[cycle] for cycle in cycles):
            self.source_keys = merge_keys(self.source_keys, pack_sources(state.observations))
            self.target_ids = merge_keys(self.target_ids, state.targets["target"])
            self.target_ids = merge_keys(self.target_ids, state.observations["target"])
        self.source_count, self.target_count = len(self.source_keys), len(self.target_ids)
        self.node_count = 1 + len(truth.roots) + len(truth.radar_groups)
        self.source_radars = np.array([*map(get_radar, self.source_keys[:-1].tolist()), 0])
        self.motion_targets = {
            cycle: np.searchsorted(self.target_ids, truth.cycles[cycle].targets["target"])
            for cycle in cycles
        }
        """The target index of each row of a cycle's `targets`."""
        self.holdings = self.build_holdings(cycles)
        self.radar_faults = self.find_radar_faults(cycles)

    def find_sources(self, keys: Array) -> Array:
        indices = np.searchsorted(self.source_keys, keys)
        return np.where(self.source_keys[indices] == keys, indices, self.source_count - 1)

    def build_node_mask(self, nodes: set[int] | frozenset[int]) -> Array:
        return np.isin(np.arange(self.node_count), list(nodes))

    def build_holdings(self, cycles: range) -> dict[int, Holdings]:
        periods_s, latencies_s = (
            np.array([values.get(node, 0) for node in range(self.node_count)])
            for values in (self.truth.scan_periods_s, self.truth.latencies_s)
        )
        limits_s = np.maximum(1.5, 1.5 * periods_s + latencies_s)
        held_counts, current_counts = np.zeros((2, self.source_count), np.int32)
        alive_counts, holdings = np.zeros(self.node_count, np.int32), {}
        for cycle in cycles:
            state = self.truth.cycles[cycle]
            rows, radars = state.observations, state.observations["radar"].astype(np.int32)
            sources = self.find_sources(pack_sources(rows)).astype(np.int32)
            excess_s = rows["age_s"] - limits_s[radars]
            held_counts = extend_runs(held_counts, sources)
            current_counts = extend_runs(current_counts, sources[excess_s <= -COASTING_TOLERANCE_S])
            alive_counts = extend_runs(alive_counts, ~self.build_node_mask(state.dead))
            # The first lists of a run are empty until the latency has passed.
            is_first_boot = alive_counts > cycle - self.truth.first_cycle
            holdings[cycle] = Holdings(
                sources,
                np.searchsorted(self.target_ids, rows["target"]).astype(np.int32),
                radars,
                held_counts[sources],
                current_counts[sources],
                excess_s <= COASTING_TOLERANCE_S,
                held_counts[sources]
                >= (alive_counts - np.ceil(latencies_s) * is_first_boot)[radars],
            )
        return holdings

    def find_radar_faults(self, cycles: range) -> dict[int, RadarFaults]:
        is_clutter, was_flooded = np.zeros(self.target_count, bool), np.zeros(self.node_count, bool)
        change_cycles, faults = np.zeros(self.node_count, np.int64), {}
        previous_misalignments: set[Fault] = set()
        for cycle in cycles:
            holdings = self.holdings[cycle]
            is_clutter[self.motion_targets[cycle]] = self.truth.cycles[cycle].targets["is_clutter"]
            counts = np.bincount(holdings.radars, is_clutter[holdings.targets], self.node_count)
            misalignments = set(self.truth.list_faults("misalign", cycle))
            is_flooded = counts > MAX_FALSE_TRACK_COUNT
            change_cycles[is_flooded != was_flooded] = cycle
            for fault in misalignments ^ previous_misalignments:
                change_cycles[fault.node] = cycle
            previous_misalignments, was_flooded = misalignments, is_flooded
            is_faulty = is_flooded | self.build_node_mask({fault.node for fault in misalignments})
            faults[cycle] = RadarFaults(is_faulty, cycle - change_cycles < FAULT_GRACE_CYCLES)
        return faults

    def list_holders(self, target: int, cycle: int) -> set[int]:
        holdings = self.holdings.get(cycle)
        return set(holdings.radars[holdings.targets == target].tolist()) if holdings else set()

    def find_state(self, target: int, cycle: int) -> Array:
        """Returns the row of `target` in `cycle`, or no row."""
        rows = np.flatnonzero(self.motion_targets.get(cycle, ()) == target)
        return self.truth.cycles[cycle].targets[rows]


def merge_keys(sorted_keys: Array, keys: Array) -> Array:
    """The last of `sorted_keys` is greater than all `keys`."""
    new_keys = keys[sorted_keys[np.searchsorted(sorted_keys, keys)] != keys]
    return np.sort(np.append(sorted_keys, np.unique(new_keys)))


def extend_runs(counts: Array, selection: Array) -> Array:
    """Returns `counts` incremented at `selection`, and 0 elsewhere."""
    extended = np.zeros_like(counts)
    extended[selection] = counts[selection] + 1
    return extended
