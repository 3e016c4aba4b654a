"""The truth as one sequence of pictures must show it: who is established, and what is due."""

import numpy as np

from .findings import Findings
from .holdings import DUE_CYCLES, HoldingIndex
from .recording import Picture
from .topology import Topology
from .truth import MOTION_COLUMNS, Array

NEVER = 2**40
MAX_AGE_CYCLES = 3
END_REPORT_CYCLES = 3
HISTORY_CYCLES = 30
"""A sequence that starts during the run follows the truth from this many cycles earlier."""


class Scene:
    """The arrays are indexed by node ID, or by the source or target index of `index`."""

    def __init__(
        self, index: HoldingIndex, topology: Topology, findings: Findings, serving_node: int | None
    ) -> None:
        self.index, self.topology, self.truth = index, topology, topology.truth
        self.findings, self.serving_node = findings, serving_node
        self.cycle = self.first_picture_cycle = 0
        self.is_watching = np.zeros(index.node_count, bool)
        self.reported_cycles = np.zeros(index.node_count, np.int64)
        """The last picture that showed the radar as watching."""
        source_count, target_count = index.source_count, index.target_count
        self.source_targets = np.full(source_count, target_count - 1)
        self.source_rows = np.full(source_count, -1)
        """The row in this cycle's `observations`, or -1."""
        self.has_ended = np.ones(source_count, bool)
        self.last_held_cycles = np.zeros(source_count, np.int64)
        self.observation_times_s = np.zeros(source_count)
        self.end_cycles = np.full(source_count, NEVER)
        """From when its radar has been established without the source, and had no excuse."""
        self.states = np.zeros(target_count, MOTION_COLUMNS)
        self.last_seen_cycles, self.gap_cycles = np.zeros((2, target_count), np.int64)
        """`gap_cycles`: when a running radar last found the target after a gap of over 3 cycles."""
        self.limits = {
            name: np.zeros(target_count, np.float32)
            for name in ("sigma_m", "velocity_sigma_mps", "altitude_sigma_m", "age_s")
        }
        """The largest values among the radars that hold the target, or that last did."""

    def advance_to(self, picture: Picture) -> None:
        if not self.first_picture_cycle:
            self.first_picture_cycle = picture.time
            start = self.truth.first_cycle if self.serving_node is None else picture.time
            self.cycle = max(self.truth.first_cycle, start - HISTORY_CYCLES) - 1
        watching = {r["id"] for r in picture.radars if r["age_cycles"] == 0 and r["feed_ok"]}
        self.is_watching = self.index.build_node_mask(watching)
        while self.cycle < picture.time:
            self.cycle += 1
            self.state, self.holdings = (
                self.truth.cycles[self.cycle],
                self.index.holdings[self.cycle],
            )
            self.update_radars()
            self.update_sources()
            self.update_targets()
        self.reported_cycles[self.is_watching] = self.cycle

    def update_radars(self) -> None:
        self.radar_faults = faults = self.index.radar_faults[self.cycle]
        joined = self.topology.get_established(self.cycle, self.serving_node)
        is_quarantined = faults.is_in_grace | (faults.is_faulty & ~self.is_watching)
        self.is_established = self.index.build_node_mask(joined) & ~is_quarantined

    def update_sources(self) -> None:
        sources, radars = self.holdings.sources, self.index.source_radars
        self.source_targets[sources] = self.holdings.targets
        self.source_rows.fill(-1)
        self.source_rows[sources] = np.arange(len(sources))
        self.last_held_cycles[sources] = self.cycle
        self.observation_times_s[sources] = self.cycle - self.state.observations["age_s"].astype(
            float
        )
        self.has_ended |= ~self.index.build_node_mask(self.state.dead)[radars]
        self.has_ended[sources] = False
        is_excused = (
            ~self.index.build_node_mask(
                self.topology.list_reachable(self.cycle, self.serving_node)
            )[radars]
            & (self.end_cycles >= self.cycle - END_REPORT_CYCLES)
            & (self.end_cycles > self.reported_cycles[radars])
        )
        if self.cycle >= self.first_picture_cycle:
            is_reportable = self.has_ended & self.is_established[radars]
            self.end_cycles[is_reportable & (self.end_cycles == NEVER)] = self.cycle
        self.end_cycles[is_excused | ~self.has_ended] = NEVER

    def update_targets(self) -> None:
        holdings, present = self.holdings, self.index.motion_targets[self.cycle]
        self.states[present] = self.state.targets
        for name, limits in self.limits.items():
            values = self.state.observations[name]
            rows = holdings.may_be_data & ~np.isnan(values)
            limits[holdings.targets[rows]] = 0
            np.maximum.at(limits, holdings.targets[rows], values[rows])
        seen = holdings.targets[self.index.build_node_mask(self.state.running)[holdings.radars]]
        self.gap_cycles[seen[self.cycle - self.last_seen_cycles[seen] > MAX_AGE_CYCLES + 1]] = (
            self.cycle
        )
        self.last_seen_cycles[seen] = self.cycle
        is_established = self.is_established[holdings.radars]
        self.is_present = self.build_target_mask(present)
        self.is_due = self.is_present & self.build_target_mask(
            holdings.targets[is_established & (holdings.current_counts >= DUE_CYCLES)]
        )

    def build_target_mask(self, targets: Array) -> Array:
        mask = np.zeros(self.index.target_count, bool)
        mask[targets] = True
        return mask

    def compute_sigmas_m(self, targets: Array | int, ages_cycles: Array | int) -> Array:
        """Returns the sigma of each target for a track of that age."""
        states, unobserved_s = self.states[targets], ages_cycles + self.limits["age_s"][targets]
        turn_m = states["max_acceleration_mps2"] * unobserved_s**2 / 2
        reversal_m = 2 * np.hypot(states["east_mps"], states["north_mps"]) * unobserved_s
        return np.asarray(self.limits["sigma_m"][targets] + np.minimum(turn_m, reversal_m))

    def get_row(self, promise: str) -> str:
        """Returns the row of the summary in which a case of `promise` counts."""
        is_partial = self.serving_node is not None and promise != "true_picture"
        return "partial_label" if is_partial else promise

    def count_checks(self, promise: str, count: int | np.integer) -> None:
        self.findings.checked[self.get_row(promise)] += int(count)

    def add_violation(self, promise: str, kind: str, detail: str) -> None:
        prefix = "" if self.serving_node is None else f"node {self.serving_node}, "
        detail = f"{prefix}step {self.cycle - self.truth.first_cycle}: {detail}"
        self.findings.add_violation(self.get_row(promise), kind, detail)
