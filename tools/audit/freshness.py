"""Tests that tracks of age 0 hold new data; see journal/independent-promise-check.md."""

import numpy as np

from .findings import Findings
from .listing import Listing
from .scene import Scene
from .truth import Array, compute_offsets_m, get_velocities_mps

MIN_SAMPLE_COUNT = 200
MIN_SLOPE = 0.5
MIN_INNOVATION_M = 5
"""Of the weighted mean over the sources. Less can leave an honest track at its prediction."""
POSITION_TOLERANCE_M = 2
VELOCITY_TOLERANCE_MPS = 0.1
MAX_PREDICTED_SHARE = 0.015
MIN_PREDICTED_COUNT = 20


class FreshnessChecks:
    def __init__(self) -> None:
        self.product_sum, self.square_sum, self.sample_count = 0.0, 0.0, 0

    def check_picture(self, scene: Scene, listing: Listing, previous: Listing | None) -> None:
        observations = scene.state.observations
        innovations_m = observations["innovation_east_m"] + 1j * observations["innovation_north_m"]
        innovations_m = np.append(innovations_m * scene.is_established[scene.holdings.radars], 0)
        innovations_m = innovations_m[listing.rows]
        is_fresh = listing.is_fresh
        is_sample = (is_fresh & (listing.source_counts == 1))[listing.owners] & (innovations_m != 0)
        tracks, states = (
            listing.columns[listing.owners[is_sample]],
            scene.states[listing.targets[is_sample]],
        )
        self.product_sum += np.vdot(
            compute_offsets_m(tracks, states), innovations_m[is_sample]
        ).real
        self.square_sum += float((abs(innovations_m[is_sample]) ** 2).sum())
        self.sample_count += int(is_sample.sum())
        if previous is not None and previous.cycle == listing.cycle - 1:
            weights = np.append(observations["sigma_m"] ** -2, 0)[listing.rows]
            weighted_sums = np.zeros(len(listing.tracks), complex)
            np.add.at(weighted_sums, listing.owners, weights * innovations_m)
            weight_sums = np.bincount(listing.owners, weights, len(listing.tracks))
            has_new_noise = abs(weighted_sums) > MIN_INNOVATION_M * weight_sums
            check_predictions(scene, listing, previous, is_fresh & has_new_noise)

    def check_run(self, findings: Findings) -> None:
        """Errors of single-source tracks regress on new noise with slope 1, or 0 if predicted."""
        if self.sample_count >= MIN_SAMPLE_COUNT:
            slope = self.product_sum / self.square_sum
            detail = f"slope {slope:.2f} over {self.sample_count} samples"
            findings.check_condition("no_silent_drop", "not_fresh", slope > MIN_SLOPE, detail)


def check_predictions(scene: Scene, listing: Listing, previous: Listing, is_sample: Array) -> None:
    """Counts the tracks that equal the dead reckoning of the last picture, despite new noise."""
    is_sample = is_sample & (listing.predecessors >= 0)
    tracks, old_tracks = (
        listing.columns[is_sample],
        previous.columns[listing.predecessors[is_sample]],
    )
    velocities_mps = get_velocities_mps(old_tracks)
    is_predicted = (
        abs(compute_offsets_m(tracks, old_tracks) - velocities_mps) < POSITION_TOLERANCE_M
    )
    is_predicted &= abs(get_velocities_mps(tracks) - velocities_mps) < VELOCITY_TOLERANCE_MPS
    if (count := is_predicted.sum()) >= max(MIN_PREDICTED_COUNT, MAX_PREDICTED_SHARE * len(tracks)):
        detail = f"{count} of {len(tracks)} fresh tracks are predictions of the last picture"
        scene.add_violation("no_silent_drop", "predicted_tracks", detail)
