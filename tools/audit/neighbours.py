"""Finds the targets that the sensors cannot tell from a given one."""

import numpy as np

from .scene import Scene
from .truth import METRES_PER_DEGREE, compute_offsets_m, get_velocities_mps

AMBIGUOUS_SIGMAS = 5
MIN_LOOKBACK_CYCLES, MAX_LOOKBACK_CYCLES = 3, 15
MIN_VELOCITY_SIGMA_MPS = 1e-3


class NeighbourSearch:
    """Holds the states of the last cycles, sorted by cycle and then by latitude."""

    def __init__(self, scene: Scene) -> None:
        self.scene = scene
        first_cycle = max(scene.truth.first_cycle, scene.cycle - MAX_LOOKBACK_CYCLES)
        cycles = range(first_cycle, scene.cycle + 1)
        states = np.concatenate([scene.truth.cycles[cycle].targets for cycle in cycles])
        targets = np.concatenate([scene.index.motion_targets[cycle] for cycle in cycles])
        ages = scene.cycle - states["cycle"].astype(int)
        keys = 360 * ages + states["lat"]
        order = np.argsort(keys)
        self.keys, self.states, self.targets = keys[order], states[order], targets[order]
        self.rows = np.full((scene.index.target_count, MAX_LOOKBACK_CYCLES + 1), -1)
        self.rows[self.targets, ages[order]] = np.arange(len(order))

    def find_neighbours(self, target: int, age_cycles: int) -> set[int]:
        """Returns those within 5 sigma in position, velocity and altitude together."""
        limits, sigma_m = self.scene.limits, float(self.scene.compute_sigmas_m(target, age_cycles))
        own_rows = self.rows[target, : max(MIN_LOOKBACK_CYCLES, age_cycles) + 1]
        own_rows = own_rows[own_rows >= 0]
        limit_deg = AMBIGUOUS_SIGMAS * sigma_m / METRES_PER_DEGREE
        starts, ends = self.keys.searchsorted(self.keys[own_rows] + [[-limit_deg], [limit_deg]])
        rows = np.concatenate([own_rows[:0], *map(np.arange, starts, ends)])
        others, own = self.states.take(rows), self.states.take(own_rows.repeat(ends - starts))
        velocity_sigma_mps = max(limits["velocity_sigma_mps"][target], MIN_VELOCITY_SIGMA_MPS)
        altitude_sigma_m = limits["altitude_sigma_m"][target] or np.inf
        squares = (
            abs(compute_offsets_m(others, own) / sigma_m) ** 2
            + abs((get_velocities_mps(others) - get_velocities_mps(own)) / velocity_sigma_mps) ** 2
            + np.fmax(((others["alt_m"] - own["alt_m"]) / altitude_sigma_m) ** 2, 0)
        )
        is_near = (squares <= AMBIGUOUS_SIGMAS**2) & (others["is_air"] == own["is_air"])
        return set(self.targets[rows[is_near]].tolist()) - {target}
