"""True motion: recorded AIS or ADS-B trajectories, and synthetic aircraft."""

import csv
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np
import pymap3d
from numpy.typing import NDArray
from scipy.interpolate import PchipInterpolator

Array = NDArray[np.float64]
Domain = Literal["air", "surface"]

COLUMN_NAMES = {
    "id": ("mmsi", "icao24", "id"),
    "time": ("time", "timestamp", "basedatetime"),
    "lat": ("lat", "latitude", "latitude_degrees"),
    "lon": ("lon", "longitude", "longitude_degrees"),
    "alt_m": ("alt_m", "geoaltitude", "baroaltitude"),
}
MAX_GAP_S = 600
MAX_SPEED_MPS = {"surface": 40, "air": 400}
GRAVITY_MPS2 = 9.81


class Fix(NamedTuple):
    time_s: float
    lat: float
    lon: float
    alt_m: float


@dataclass(frozen=True, eq=False)
class Trajectory:
    name: str
    domain: Domain
    length_m: float
    moored_heading_rad: float
    path: PchipInterpolator
    """Maps seconds since the first cycle to latitude, longitude and altitude, or NaN if absent."""


def parse_time(text: str) -> float:
    if text.replace(".", "", 1).isdigit():
        return float(text)
    time = datetime.fromisoformat(text)
    return time.replace(tzinfo=time.tzinfo or UTC).timestamp()


def read_fixes(path: Path) -> tuple[Domain, dict[str, list[Fix]]]:
    """Returns the fixes by identifier. A file with an altitude column holds aircraft."""
    fixes: dict[str, list[Fix]] = defaultdict(list)
    with path.open(encoding="utf-8-sig", newline="") as file:
        rows = csv.reader(file)
        header = [name.strip().lower() for name in next(rows, [])]
        indices = {}
        for column, names in COLUMN_NAMES.items():
            if matches := [header.index(name) for name in names if name in header]:
                indices[column] = matches[0]
            elif column != "alt_m":
                raise ValueError(f"{path}: the header has none of the columns {', '.join(names)}")
        for row in filter(any, rows):
            try:
                name, time, *position = (row[index].strip() for index in indices.values())
                if all(position):
                    lat, lon, alt_m = [*map(float, position), 0.0][:3]
                    # AIS encodes an unavailable position as 91 N 181 E.
                    if abs(lat) <= 90 and abs(lon) <= 180:
                        fixes[name].append(Fix(parse_time(time), lat, lon, alt_m))
            except (IndexError, ValueError) as error:
                raise ValueError(f"{path}:{rows.line_num}: {error}") from error
    if not fixes:
        raise ValueError(f"{path}: no row has a position")
    return "air" if "alt_m" in indices else "surface", fixes


def split_segments(fixes: list[Fix], max_speed_mps: float) -> list[list[Fix]]:
    """Drops repeated times and outliers, and splits at gaps over MAX_GAP_S."""
    fixes = sorted(fixes)
    segments = [[fixes[0]]]
    for fix in fixes[1:]:
        last = segments[-1][-1]
        interval_s = fix.time_s - last.time_s
        if interval_s > MAX_GAP_S:
            segments.append([fix])
        elif interval_s >= 1:
            distance_m = pymap3d.geodetic2aer(fix.lat, fix.lon, 0, last.lat, last.lon, 0)[2]
            if distance_m <= max_speed_mps * interval_s:
                segments[-1].append(fix)
    return [segment for segment in segments if len(segment) > 1]


def build_path(samples: Array) -> PchipInterpolator:
    """`samples` has the columns of `Fix`."""
    samples[:, 2] = np.unwrap(samples[:, 2], period=360)
    return PchipInterpolator(samples[:, 0], samples[:, 1:], extrapolate=False)


def read_trajectories(
    path: Path, offset_s: float, duration_s: int, random: np.random.Generator
) -> list[Trajectory]:
    """Returns those present in the `duration_s` that start `offset_s` after the earliest row."""
    domain, fixes_by_name = read_fixes(path)
    start_s = offset_s + min(fix.time_s for fix in itertools.chain(*fixes_by_name.values()))
    trajectories = []
    for name, fixes in sorted(fixes_by_name.items()):
        length_m = float(np.clip(random.lognormal(math.log(45), 1), 8, 400))
        heading_rad = random.uniform(0, math.tau)
        nearby = [
            fix for fix in fixes if -MAX_GAP_S < fix.time_s - start_s < duration_s + MAX_GAP_S
        ]
        for segment in split_segments(nearby, MAX_SPEED_MPS[domain]) if nearby else []:
            if segment[0].time_s < start_s + duration_s and segment[-1].time_s > start_s:
                spline = build_path(np.array(segment) - [start_s, 0, 0, 0])
                hull_m = length_m if domain == "surface" else 0
                trajectories.append(Trajectory(name, domain, hull_m, heading_rad, spline))
    if not trajectories:
        raise ValueError(f"{path}: no trajectory is present at offset_s={offset_s}")
    return trajectories


def generate_aircraft(
    name: str, centre: Array, start_s: int, end_s: int, random: np.random.Generator
) -> Trajectory:
    """Flies bank-limited turns between waypoints, each with its own speed and altitude."""
    speed_range_mps, altitude_range_m = [
        ((25, 70), (100, 600)),
        ((50, 110), (300, 3000)),
        ((120, 250), (2000, 10_000)),
    ][random.integers(3)]
    position, heading_rad = random.uniform(-20_000, 20_000, 2), random.uniform(0, math.tau)
    speed_mps, altitude_m = random.uniform(*speed_range_mps), random.uniform(*altitude_range_m)
    next_waypoint_s, samples = start_s, []
    for time_s in range(start_s, end_s + 1):
        if time_s >= next_waypoint_s:
            next_waypoint_s += int(random.integers(40, 180))
            waypoint = random.uniform(-25_000, 25_000, 2)
            commanded_speed_mps = random.uniform(*speed_range_mps)
            commanded_altitude_m = random.uniform(*altitude_range_m)
            turn_acceleration_mps2 = GRAVITY_MPS2 * math.tan(math.radians(random.uniform(10, 30)))
        error_rad = math.remainder(math.atan2(*(waypoint - position)) - heading_rad, math.tau)
        max_turn_rad = turn_acceleration_mps2 / speed_mps
        heading_rad += float(np.clip(error_rad / 4, -max_turn_rad, max_turn_rad))
        speed_mps += float(np.clip(commanded_speed_mps - speed_mps, -0.7, 0.7))
        altitude_m += float(np.clip(commanded_altitude_m - altitude_m, -speed_mps / 15, 8))
        position = position + speed_mps * np.array([math.sin(heading_rad), math.cos(heading_rad)])
        samples.append([time_s, *position, altitude_m])
    table = np.array(samples)
    table[:, 1], table[:, 2], _ = pymap3d.enu2geodetic(table[:, 1], table[:, 2], 0, *centre, 0)
    return Trajectory(name, "air", 0, 0, build_path(table))
