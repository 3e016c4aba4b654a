"""A rotating antenna on a fixed or moving platform, and the plots of its scans."""

import math
from dataclasses import dataclass
from typing import Literal, NamedTuple

import numpy as np
import pymap3d

from .trajectories import Array, Domain, Trajectory

PATROL_RADIUS_M = 1500
COMPASS_HARMONIC_COUNT = 4
MOORED_SPEED_MPS = 0.5
MEAN_SHADOW_INTERVAL_S, MEAN_SHADOW_DURATION_S = 400, 12
CLUTTER_PERSISTENCE = 0.15
"""The probability that a clutter echo returns in the next scan."""


@dataclass(frozen=True)
class Profile:
    """The data sheet of a radar type: all that its operator knows."""

    name: str
    domain: Domain
    tracker: Literal["alpha-beta", "kalman"]
    range_m: float
    scan_period_s: float
    latency_s: float
    range_sigma_m: float
    bearing_sigma_deg: float
    altitude_sigma_m: float | None
    """None for a 2D radar, which plots slant range as ground range."""
    beam_width_deg: float
    acceleration_sigma_mps2: float
    max_speed_mps: float
    platform_speed_mps: float


PROFILES = (
    Profile("ship", "surface", "alpha-beta", 11_000, 2.5, 0.4, 15, 0.35, None, 1.2, 0.2, 25, 6),
    Profile("coastal", "surface", "kalman", 18_000, 3.0, 0.8, 8, 0.12, None, 0.45, 0.15, 25, 0),
    Profile("air-3d", "air", "kalman", 30_000, 2.0, 0.3, 20, 0.25, 120, 1.5, 4, 300, 0),
    Profile("drone", "surface", "kalman", 9_000, 1.0, 0.2, 10, 0.3, None, 1.5, 0.3, 25, 22),
    Profile("air-2d", "air", "alpha-beta", 35_000, 4.0, 0.6, 30, 0.2, None, 1.4, 4, 300, 0),
)


@dataclass(frozen=True)
class Conditions:
    detection_probability: float = 0.9
    clutter_per_scan: float = 8
    compass_sigma_deg: float = 0.3
    """Of the constant bias, and on a moving platform also of the wander."""
    max_error_scale: float = 1.4
    """Each radar's true plot errors are 0.8 to this many times those of its profile."""


class Plot(NamedTuple):
    time_s: float
    position: Array
    """East and north metres from the anchor of the radar."""
    covariance: Array
    alt_m: float | None
    target: Trajectory | None
    """For scoring only; None for clutter."""


def convert_from_polar(range_m: float, bearing_rad: float) -> Array:
    return np.array([range_m * math.sin(bearing_rad), range_m * math.cos(bearing_rad)])


def rotate_covariance(bearing_rad: float, along_m: float, across_m: float) -> Array:
    sine, cosine = math.sin(bearing_rad), math.cos(bearing_rad)
    axes = np.array([[sine * along_m, cosine * across_m], [cosine * along_m, -sine * across_m]])
    return np.asarray(axes @ axes.T)


class Radar:
    """Works in the tangent plane at `anchor`, a latitude and longitude."""

    def __init__(
        self, profile: Profile, anchor: Array, conditions: Conditions, random: np.random.Generator
    ) -> None:
        self.profile, self.anchor = profile, anchor
        self.conditions, self.random = conditions, random
        self.error_scale = random.uniform(0.8, conditions.max_error_scale)
        self.shadow_ends_s: dict[str, float] = {}
        self.clutter_echoes: list[Array] = []
        self.patrol_phase_rad = random.uniform(0, math.tau)
        compass_sigma_rad = math.radians(conditions.compass_sigma_deg)
        self.bias_rad = random.normal(0, compass_sigma_rad)
        self.wander_sigma_rad = compass_sigma_rad if profile.platform_speed_mps else 0.0
        self.wander_rates_rad_s = math.tau / random.uniform(40, 600, COMPASS_HARMONIC_COUNT)
        self.wander_phases_rad = random.uniform(0, math.tau, COMPASS_HARMONIC_COUNT)

    def compute_position(self, time_s: float) -> Array:
        angle = self.patrol_phase_rad + time_s * self.profile.platform_speed_mps / PATROL_RADIUS_M
        return convert_from_polar(PATROL_RADIUS_M, angle)

    def convert_to_geodetic(self, positions: Array) -> Array:
        lat, lon, _ = pymap3d.enu2geodetic(positions[:, 0], positions[:, 1], 0, *self.anchor, 0)
        return np.column_stack([lat, lon])

    def compute_compass_error_rad(self, time_s: float) -> float:
        harmonics = np.sin(self.wander_rates_rad_s * time_s + self.wander_phases_rad).sum()
        amplitude_rad = self.wander_sigma_rad * math.sqrt(2 / COMPASS_HARMONIC_COUNT)
        return float(self.bias_rad + amplitude_rad * harmonics)

    def compute_true_sigma_m(self, range_m: float, length_m: float) -> float:
        """The error of one plot on its worse axis, with compass and hull but no slant range."""
        noise_rad = self.error_scale * math.radians(self.profile.bearing_sigma_deg)
        across_m = range_m * math.hypot(noise_rad, self.bias_rad, self.wander_sigma_rad)
        return math.hypot(
            max(across_m, self.error_scale * self.profile.range_sigma_m), length_m / 4
        )

    def compute_beam_time_s(self, scan_start_s: float, position: Array) -> float:
        bearing_rad = math.atan2(*(position - self.compute_position(scan_start_s))) % math.tau
        return scan_start_s + self.profile.scan_period_s * bearing_rad / math.tau

    def scan_targets(self, start_s: float, targets: list[Trajectory]) -> list[Plot]:
        """Returns the plots of the revolution that starts at north at `start_s`."""
        end_s = start_s + self.profile.scan_period_s
        samples = np.array([target.path([start_s, end_s]) for target in targets]).reshape(-1, 2, 3)
        east, north, _ = pymap3d.geodetic2enu(samples[..., 0], samples[..., 1], 0, *self.anchor, 0)
        positions = np.stack([east, north], axis=-1)
        ranges_m = np.linalg.norm(positions - self.compute_position(start_s), axis=-1).max(axis=1)
        plots = []
        for index in sorted(
            np.flatnonzero(ranges_m <= self.profile.range_m), key=lambda i: -targets[i].length_m
        ):
            if self.draw_shadow(targets[index], start_s):
                continue
            fading = 0.25 * (ranges_m[index] / self.profile.range_m) ** 4
            if self.random.random() < self.conditions.detection_probability * (1 - fading):
                time_s = self.compute_beam_time_s(start_s, positions[index, 0])
                velocity = (positions[index, 1] - positions[index, 0]) / (end_s - start_s)
                centre = positions[index, 0] + velocity * (time_s - start_s)
                echo = self.draw_hull_point(targets[index], centre, velocity, time_s)
                alt_m = float(np.interp(time_s, [start_s, end_s], samples[index, :, 2]))
                plots.append(self.measure_echo(time_s, echo, alt_m, targets[index]))
        return self.drop_unresolved(plots, start_s) + self.draw_clutter(start_s)

    def draw_shadow(self, target: Trajectory, start_s: float) -> bool:
        """Returns whether land or another hull hides `target`, which lasts for several scans."""
        if self.random.random() < self.profile.scan_period_s / MEAN_SHADOW_INTERVAL_S:
            duration_s = self.random.exponential(MEAN_SHADOW_DURATION_S)
            self.shadow_ends_s[target.name] = start_s + duration_s
        return start_s < self.shadow_ends_s.get(target.name, -math.inf)

    def draw_hull_point(
        self, target: Trajectory, centre: Array, velocity: Array, time_s: float
    ) -> Array:
        """The echo lies halfway to the hull's nearest point, and glints along the hull."""
        is_moored = math.hypot(*velocity) < MOORED_SPEED_MPS
        heading_rad = target.moored_heading_rad if is_moored else math.atan2(*velocity)
        axis, half_m = convert_from_polar(1, heading_rad), target.length_m / 2
        nearest_m = min(
            max(float((self.compute_position(time_s) - centre) @ axis), -half_m), half_m
        )
        return centre + convert_from_polar(
            self.random.normal(nearest_m / 2, half_m / 10), heading_rad
        )

    def measure_echo(
        self, time_s: float, echo: Array, alt_m: float, target: Trajectory | None
    ) -> Plot:
        profile, origin = self.profile, self.compute_position(time_s)
        bearing_sigma_rad = math.radians(profile.bearing_sigma_deg)
        # One plot in 30 is an outlier, as from multipath or a split echo.
        noise = self.random.normal(
            0, self.error_scale * (1 + 2 * (self.random.random() < 1 / 30)), 3
        )
        range_m = math.hypot(*(echo - origin), alt_m if profile.altitude_sigma_m is None else 0)
        range_m += noise[0] * profile.range_sigma_m
        bearing_rad = math.atan2(*(echo - origin)) + self.compute_compass_error_rad(time_s)
        bearing_rad += noise[1] * bearing_sigma_rad
        across_m = max(range_m * bearing_sigma_rad, profile.range_sigma_m / 2)
        return Plot(
            time_s,
            origin + convert_from_polar(range_m, bearing_rad),
            rotate_covariance(bearing_rad, profile.range_sigma_m, across_m),
            profile.altitude_sigma_m and alt_m + noise[2] * profile.altitude_sigma_m,
            target,
        )

    def drop_unresolved(self, plots: list[Plot], start_s: float) -> list[Plot]:
        """Of the plots in one resolution cell, keeps the first, which has the longest hull."""
        cells: list[tuple[float, float]] = []
        origin, resolved = self.compute_position(start_s), []
        for plot in plots:
            east_m, north_m = plot.position - origin
            range_m, bearing_deg = (
                math.hypot(east_m, north_m),
                math.degrees(math.atan2(east_m, north_m)),
            )
            if not any(
                abs(range_m - other_m) < 5 * self.profile.range_sigma_m
                and abs(math.remainder(bearing_deg - other_deg, 360)) < self.profile.beam_width_deg
                for other_m, other_deg in cells
            ):
                resolved.append(plot)
            cells.append((range_m, bearing_deg))
        return resolved

    def draw_clutter(self, start_s: float) -> list[Plot]:
        """Clutter is uniform in range and bearing, and therefore densest near the radar."""
        echoes = [
            echo for echo in self.clutter_echoes if self.random.random() < CLUTTER_PERSISTENCE
        ]
        for _ in range(self.random.poisson(self.conditions.clutter_per_scan)):
            range_m = self.random.uniform(0.02, 1) * self.profile.range_m
            offset = convert_from_polar(range_m, self.random.uniform(0, math.tau))
            echoes.append(self.compute_position(start_s) + offset)
        self.clutter_echoes = echoes
        return [
            self.measure_echo(self.compute_beam_time_s(start_s, echo), echo, 0, None)
            for echo in echoes
        ]
