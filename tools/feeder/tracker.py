"""A radar's own tracker: nearest-neighbour association, M-of-N initiation and coasting."""

import math
from collections import deque
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from scipy.optimize import linear_sum_assignment

from .radar import Plot, Radar
from .trajectories import Array, Trajectory

GATE_CHI_SQUARE = 18.0
CONFIRMATION_HITS, CONFIRMATION_SCANS = 4, 5
MAX_MISS_COUNT = 5
MAX_TRACK_NUMBER = 999
LABEL_PLOT_COUNT = 5
ALTITUDE_GAIN = 0.5


class Estimate(NamedTuple):
    """What the radar states about a track at `time_s`, and the target that it truly follows."""

    time_s: float
    state: Array
    """East, north, and their rates."""
    position_covariance: Array
    velocity_sigma_mps: float
    alt_m: float | None
    target: Trajectory | None


class TrackEvent(NamedTuple):
    time_s: float
    number: int
    estimate: Estimate | None
    """None ends the track."""


@dataclass(eq=False)
class Track:
    time_s: float
    state: Array
    covariance: Array
    alt_m: float | None
    plot_targets: list[Trajectory | None] = field(default_factory=list)
    scan_count: int = 1
    miss_count: int = 0
    number: int | None = None
    """Assigned at confirmation."""


def compute_alpha(tracking_index: float) -> float:
    """The steady-state position gain of a constant-velocity filter."""
    root = (4 + tracking_index - math.sqrt(8 * tracking_index + tracking_index**2)) / 4
    return 1 - root**2


class Tracker:
    def __init__(self, radar: Radar) -> None:
        self.radar, self.profile = radar, radar.profile
        self.tracks: list[Track] = []
        self.free_numbers = deque(range(1, MAX_TRACK_NUMBER + 1))
        self.events: list[TrackEvent] = []

    def process_scan(self, start_s: float, plots: list[Plot]) -> None:
        """Confirmed tracks take their plots first. Each remaining plot starts a tentative track."""
        confirmed = [track for track in self.tracks if track.number is not None]
        tentative = [track for track in self.tracks if track.number is None]
        for tracks in (confirmed, tentative):
            assignment = self.assign_plots(tracks, plots, start_s)
            for index, track in enumerate(tracks):
                track.scan_count += 1
                if index in assignment:
                    self.update_track(track, plots[assignment[index]])
                else:
                    self.coast_track(track, start_s)
            plots = [plot for index, plot in enumerate(plots) if index not in assignment.values()]
        for plot in plots:
            covariance = np.eye(4) * (self.profile.max_speed_mps / 3) ** 2
            covariance[:2, :2] = plot.covariance
            state = np.append(plot.position, [0, 0])
            self.tracks.append(Track(plot.time_s, state, covariance, plot.alt_m, [plot.target]))

    def predict_track(self, track: Track, time_s: float) -> tuple[Array, Array]:
        interval_s = time_s - track.time_s
        transition = np.eye(4) + interval_s * np.eye(4, k=2)
        noise_gain = np.eye(4, 2) * interval_s**2 / 2 + np.eye(4, 2, k=-2) * interval_s
        noise = noise_gain @ noise_gain.T * self.profile.acceleration_sigma_mps2**2
        return transition @ track.state, transition @ track.covariance @ transition.T + noise

    def assign_plots(
        self, tracks: list[Track], plots: list[Plot], start_s: float
    ) -> dict[int, int]:
        """Returns the plot index for each track index."""
        if not tracks or not plots:
            return {}
        states = np.array([track.state for track in tracks])[:, None]
        intervals_s = np.subtract.outer([t.time_s for t in tracks], [p.time_s for p in plots])
        residuals = np.array([plot.position for plot in plots]) - states[..., :2]
        residuals += states[..., 2:] * intervals_s[..., None]
        beam_times_s = [self.radar.compute_beam_time_s(start_s, t.state[:2]) for t in tracks]
        predicted = np.array(
            [
                self.predict_track(*pair)[1][:2, :2]
                for pair in zip(tracks, beam_times_s, strict=True)
            ]
        )
        covariances = predicted[:, None] + np.array([plot.covariance for plot in plots])
        weighted = np.linalg.solve(covariances, residuals[..., None])[..., 0]
        distances = (residuals * weighted).sum(axis=-1)
        # An established track has a wider gate, so that it follows a turn.
        gates = GATE_CHI_SQUARE * np.array([[1 + (track.number is not None)] for track in tracks])
        rows, columns = linear_sum_assignment(np.minimum(distances - gates, 0))
        pairs = zip(rows.tolist(), columns.tolist(), strict=True)
        return {row: column for row, column in pairs if distances[row, column] < gates[row, 0]}

    def compute_alpha_beta_gain(self, track: Track, plot: Plot) -> Array:
        """Starts as a least-squares fit, and settles at the gains for the plot's mean error."""
        period_s, count = self.profile.scan_period_s, len(track.plot_targets)
        plot_sigma_m = math.sqrt(np.trace(plot.covariance) / 2)
        alpha = compute_alpha(self.profile.acceleration_sigma_mps2 * period_s**2 / plot_sigma_m)
        beta = max(alpha**2 / (2 - alpha), 6 / (count * (count + 1)))
        alpha = max(alpha, 2 * (2 * count - 1) / (count * (count + 1)))
        interval_s = max(plot.time_s - track.time_s, period_s)
        return np.eye(4, 2) * alpha + np.eye(4, 2, k=-2) * beta / interval_s

    def update_track(self, track: Track, plot: Plot) -> None:
        state, covariance = self.predict_track(track, plot.time_s)
        track.plot_targets.append(plot.target)
        if self.profile.tracker == "kalman":
            gain = covariance[:, :2] @ np.linalg.inv(covariance[:2, :2] + plot.covariance)
        else:
            gain = self.compute_alpha_beta_gain(track, plot)
        complement = np.eye(4) - gain @ np.eye(2, 4)
        track.state = state + gain @ (plot.position - state[:2])
        track.covariance = complement @ covariance @ complement.T + gain @ plot.covariance @ gain.T
        track.time_s, track.miss_count = plot.time_s, 0
        if track.alt_m is not None and plot.alt_m is not None:
            track.alt_m += ALTITUDE_GAIN * (plot.alt_m - track.alt_m)
        if (
            track.number is None
            and len(track.plot_targets) >= CONFIRMATION_HITS
            and self.free_numbers
        ):
            track.number = self.free_numbers.popleft()
        if track.number is not None:
            self.events.append(
                TrackEvent(plot.time_s, track.number, self.build_estimate(track, plot))
            )

    def build_estimate(self, track: Track, plot: Plot) -> Estimate:
        """An alpha-beta tracker has no covariance of its own, and states half that of a plot."""
        is_kalman = self.profile.tracker == "kalman"
        recent = track.plot_targets[: -LABEL_PLOT_COUNT - 1 : -1]
        return Estimate(
            plot.time_s,
            track.state,
            track.covariance[:2, :2] if is_kalman else plot.covariance / 2,
            math.sqrt(np.trace(track.covariance[2:, 2:]) / 2),
            track.alt_m,
            max(recent, key=recent.count),
        )

    def coast_track(self, track: Track, start_s: float) -> None:
        track.miss_count += 1
        if track.number is None:
            if track.scan_count - len(track.plot_targets) > CONFIRMATION_SCANS - CONFIRMATION_HITS:
                self.tracks.remove(track)
        elif track.miss_count >= MAX_MISS_COUNT:
            self.tracks.remove(track)
            self.free_numbers.append(track.number)
            end_s = self.radar.compute_beam_time_s(start_s, track.state[:2])
            self.events.append(TrackEvent(end_s, track.number, None))
