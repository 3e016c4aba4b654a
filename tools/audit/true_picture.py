"""The promise `true_picture`: coverage, altitudes, velocities and stated accuracy."""

from collections import Counter, defaultdict

import numpy as np

from .findings import Findings
from .holdings import DUE_CYCLES, extend_runs
from .listing import Listing
from .matching import Matching
from .recording import describe_track
from .scene import Scene
from .truth import Array, compute_offsets_m, get_velocities_mps

MAX_UNLISTED_SHARE = 0.1
MIN_UNLISTED_COUNT = 3
UNWATCHED_PICTURE_COUNT = 4
MIN_SAMPLE_COUNT = 1000
MAX_ERROR_RATIO = 1.2
MAX_OUTLIER_SHARE = 0.01
MAX_INLIER_SHARE = 0.5


class CoverageChecks:
    def __init__(self, scene: Scene) -> None:
        self.scene = scene
        self.unwatched_counts = np.zeros(scene.index.node_count, int)

    def check_claimed_coverage(self, listing: Listing) -> None:
        scene, holdings, node_count = self.scene, self.scene.holdings, self.scene.index.node_count
        is_required = (holdings.held_counts >= DUE_CYCLES) | holdings.is_since_start
        is_required &= holdings.current_counts > 0
        step = scene.cycle - scene.truth.first_cycle
        # The list from the cycle before such a kill is not yet coasting, so it is usable data.
        kills = [f for f in scene.truth.list_faults("kill", scene.cycle) if f.start_s > step - 1]
        boots = scene.state.observations["boot"]
        for kill in kills:
            if kill.end_s < step + 1:
                # The next boot held nothing at the instant of the picture.
                is_own = holdings.radars == kill.node
                is_required &= ~(is_own & (boots == boots[is_own].max(initial=0)))
        is_unlisted = is_required.copy()
        is_unlisted[listing.rows[(listing.rows >= 0) & listing.is_listed]] = False
        required_counts = np.bincount(holdings.radars[is_required], minlength=node_count)
        unlisted_counts = np.bincount(holdings.radars[is_unlisted], minlength=node_count)
        is_false = unlisted_counts > MAX_UNLISTED_SHARE * required_counts
        is_false &= unlisted_counts >= MIN_UNLISTED_COUNT
        # A radar that dies in a cycle may have reported that cycle.
        is_dead = scene.index.build_node_mask(
            (scene.state.dead & scene.truth.cycles[scene.cycle - 1].dead)
            - {kill.node for kill in kills}
        )
        scene.count_checks("true_picture", scene.is_watching.sum())
        for radar in np.flatnonzero(scene.is_watching & (is_false | is_dead)):
            cause = f"{unlisted_counts[radar]} of its {required_counts[radar]} tracks are unlisted"
            detail = (
                f"radar {radar} is shown as watching, but {'is dead' if is_dead[radar] else cause}"
            )
            scene.add_violation("true_picture", "false_coverage", detail)

    def check_denied_coverage(self) -> None:
        scene = self.scene
        is_unwatched = scene.is_established & ~scene.is_watching
        is_unwatched[list(scene.truth.roots)] = False
        is_unwatched &= not scene.truth.is_excused(scene.cycle)
        self.unwatched_counts = extend_runs(self.unwatched_counts, is_unwatched)
        for radar in np.flatnonzero(self.unwatched_counts >= UNWATCHED_PICTURE_COUNT):
            scene.add_violation("true_picture", "radar_not_watching", f"radar {radar}")


def check_altitudes(scene: Scene, listing: Listing) -> None:
    holdings = scene.holdings
    measures_altitude = ~np.isnan(scene.state.observations["alt_m"]) & (holdings.current_counts > 0)
    measures_altitude &= scene.is_established[holdings.radars]
    is_required = listing.count_sources(np.append(measures_altitude, False)[listing.rows]) > 0
    is_required &= listing.is_fresh
    scene.count_checks("true_picture", is_required.sum())
    for index in np.flatnonzero(is_required & np.isnan(listing.columns["alt_m"])):
        scene.add_violation(
            "true_picture", "missing_altitude", describe_track(listing.tracks[index])
        )


def find_best_rows(scene: Scene, sigma_column: str) -> Array:
    """Returns for each target its current observation with the smallest sigma, or -1."""
    holdings, sigmas = scene.holdings, scene.state.observations[sigma_column]
    rows = np.flatnonzero(
        (holdings.current_counts > 0) & scene.is_established[holdings.radars] & ~np.isnan(sigmas)
    )
    smallest = np.full(scene.index.target_count, np.inf, np.float32)
    np.minimum.at(smallest, holdings.targets[rows], sigmas[rows])
    rows = rows[sigmas[rows] == smallest[holdings.targets[rows]]]
    best_rows = np.full(scene.index.target_count, -1)
    best_rows[holdings.targets[rows]] = rows
    return best_rows


class ErrorStatistics:
    """Accumulates the errors of the fresh tracks of settled pairs over a run."""

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.square_sums: defaultdict[str, Array] = defaultdict(lambda: np.zeros(2))
        """Of the picture and of the best radar."""

    def add_picture(self, scene: Scene, matching: Matching) -> None:
        is_sample = matching.is_settled & matching.listing.is_fresh
        tracks, targets = matching.listing.columns[is_sample], matching.targets[is_sample]
        states = scene.states[targets]
        errors_m = abs(compute_offsets_m(tracks, states))
        self.counts["position"] += len(tracks)
        self.counts["outliers"] += int((errors_m > 3 * tracks["accuracy_m"]).sum())
        self.counts["inliers"] += int((errors_m < tracks["accuracy_m"] / 5).sum())
        for name, sigma_column, get_values in (
            ("velocity", "velocity_sigma_mps", get_velocities_mps),
            ("altitude", "altitude_sigma_m", get_altitudes_m),
        ):
            rows = find_best_rows(scene, sigma_column)[targets]
            is_valid = (rows >= 0) & ~np.isnan(get_values(tracks))
            estimates = (
                get_values(tracks[is_valid]),
                get_values(scene.state.observations[rows[is_valid]]),
            )
            errors = abs(np.array(estimates) - get_values(states[is_valid]))
            self.counts[name] += int(is_valid.sum())
            self.square_sums[name] += (errors**2).sum(axis=1)

    def check_run(self, findings: Findings) -> None:
        for name, (picture_sum, radar_sum) in self.square_sums.items():
            if (count := self.counts[name]) >= MIN_SAMPLE_COUNT:
                error, radar_error = np.sqrt([picture_sum / count, radar_sum / count])
                detail = f"RMS {error:.2f}, and {radar_error:.2f} for the best radar"
                is_met = error <= MAX_ERROR_RATIO * radar_error
                findings.check_condition("true_picture", f"{name}_error", is_met, detail)
        if (count := self.counts["position"]) >= MIN_SAMPLE_COUNT:
            for kind, share, limit, description in (
                (
                    "accuracy_optimistic",
                    self.counts["outliers"] / count,
                    MAX_OUTLIER_SHARE,
                    "over 3 times",
                ),
                (
                    "accuracy_pessimistic",
                    self.counts["inliers"] / count,
                    MAX_INLIER_SHARE,
                    "under a fifth of",
                ),
            ):
                detail = f"{share:.2%} of {count} errors are {description} accuracy_m"
                findings.check_condition("true_picture", kind, share <= limit, detail)


def get_altitudes_m(records: Array) -> Array:
    return np.asarray(records["alt_m"], float)
