"""Compare the SIAP metrics in a run's report.json with those that Stone Soup computes.

Stone Soup associates tracks with targets by position and velocity alone. The checker uses the
sources that each track lists, so the two share neither code nor method.
"""

import argparse
import csv
import json
import math
import subprocess
import sys
import tomllib
from collections import defaultdict
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pymap3d
from scipy.spatial import KDTree
from stonesoup.dataassociator.tracktotrack import TrackToTruth
from stonesoup.measures import Euclidean
from stonesoup.metricgenerator.manager import MultiManager
from stonesoup.metricgenerator.tracktotruthmetrics import SIAPMetrics
from stonesoup.types.association import AssociationSet
from stonesoup.types.groundtruth import GroundTruthPath, GroundTruthState
from stonesoup.types.state import State
from stonesoup.types.track import Track

# A velocity difference of 1 m/s counts as much as this position difference, in metres.
VELOCITY_WEIGHT_S = 10.0
# About the gate of the checker: 6 sigma of 50 m.
ASSOCIATION_THRESHOLD_M = 300.0
# Stone Soup cannot represent an association that lasts one instant, so each state appears twice.
STATE_OFFSETS_S = (0.0, 0.5)
STONE_SOUP_TITLES = {
    "completeness": "SIAP Completeness",
    "ambiguity": "SIAP Ambiguity",
    "spuriousness": "SIAP Spuriousness",
}


@dataclass(frozen=True)
class Point:
    """One target or track in one cycle: ECEF position, then weighted east and north velocity."""

    name: str
    vector: tuple[float, ...]
    is_held: bool


def read_points(binary: Path, run_directory: Path, table: str) -> dict[int, list[Point]]:
    """Return the rows of `trackmesh truth --table targets|pictures`, by cycle."""
    warmup_s = tomllib.loads((run_directory / "scenario.toml").read_text())["warmup_s"]
    arguments = ["truth", str(run_directory), "--table", table, "--cycles", f"{warmup_s}.."]
    output = subprocess.run([binary, *arguments], check=True, stdout=subprocess.PIPE, text=True)
    points: dict[int, list[Point]] = defaultdict(list)
    for row in csv.DictReader(output.stdout.splitlines()):
        position = pymap3d.geodetic2ecef(float(row["lat"]), float(row["lon"]), 0.0)
        velocity = (VELOCITY_WEIGHT_S * float(row[key]) for key in ("east_mps", "north_mps"))
        name = row["target" if table == "targets" else "id"]
        is_held = row.get("established_radars") != "0"
        points[int(row["cycle"])].append(Point(name, (*position, *velocity), is_held))
    return points


def build_paths(
    targets: dict[int, list[Point]], pictures: dict[int, list[Point]]
) -> tuple[dict[str, GroundTruthPath], dict[str, Track], dict[str, set[str]]]:
    """Return the held targets, the tracks, and the targets that each track comes close to.

    As in the checker, one track of each target that no established radar holds is left out. A
    second track of such a target is spurious.
    """
    truths: dict[str, GroundTruthPath] = defaultdict(GroundTruthPath)
    tracks: dict[str, Track] = defaultdict(Track)
    nearby_targets: dict[str, set[str]] = defaultdict(set)
    for cycle, picture in sorted(pictures.items()):
        times = [datetime.fromtimestamp(cycle + offset, UTC) for offset in STATE_OFFSETS_S]
        for target in filter(lambda point: point.is_held, targets[cycle]):
            truths[target.name].extend(GroundTruthState(target.vector, time) for time in times)
        tree = KDTree(np.array([target.vector for target in targets[cycle]]))
        distances, indices = tree.query(np.array([track.vector for track in picture]))
        omitted_targets = set()
        for track, distance, index in zip(picture, distances, indices, strict=True):
            nearest = targets[cycle][index]
            is_near = distance < ASSOCIATION_THRESHOLD_M
            if is_near and not nearest.is_held and nearest.name not in omitted_targets:
                omitted_targets.add(nearest.name)
                continue
            tracks[track.name].extend(State(track.vector, time) for time in times)
            if is_near and nearest.is_held:
                nearby_targets[track.name].add(nearest.name)
    return truths, tracks, nearby_targets


def compute_metrics(binary: Path, run_directory: Path) -> dict[str, float]:
    """Return Stone Soup's metrics under the keys of report.json."""
    targets = read_points(binary, run_directory, "targets")
    pictures = read_points(binary, run_directory, "pictures")
    truths, tracks, nearby_targets = build_paths(targets, pictures)
    associator = TrackToTruth(ASSOCIATION_THRESHOLD_M, consec_pairs_confirm=1, consec_misses_end=1)
    associations = set()
    for name, track in tracks.items():
        # The associator takes quadratic time, so it gets only the targets that can be nearest.
        candidates = {truths[target] for target in nearby_targets[name]}
        associations |= associator.associate_tracks({track}, candidates).associations

    generator = SIAPMetrics(Euclidean((0, 1, 2)), Euclidean((3, 4)))
    manager = MultiManager([generator])
    manager.add_data({"groundtruth_paths": set(truths.values()), "tracks": set(tracks.values())})
    manager.association_set = AssociationSet(associations)
    values = {metric.title: metric.value for metric in generator.compute_metric(manager)}
    return {key: float(values[title]) for key, title in STONE_SOUP_TITLES.items()}


def main() -> int:
    """Print both sets of metrics. Return 1 if one differs by more than the tolerance."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path, help="the output of up or simulate")
    parser.add_argument("--binary", type=Path, default=Path("target/release/trackmesh"))
    parser.add_argument("--tolerance", type=float, default=0.002, help="absolute difference")
    arguments = parser.parse_args()

    siap = json.loads((arguments.run_directory / "report.json").read_text())["siap"]
    metrics = compute_metrics(arguments.binary, arguments.run_directory)
    print(f"{'metric':<14}{'checker':>10}{'Stone Soup':>12}")
    for key, value in metrics.items():
        print(f"{key:<14}{siap[key]:>10.5f}{value:>12.5f}")
    agree = all(math.isclose(siap[k], v, abs_tol=arguments.tolerance) for k, v in metrics.items())
    print(f"{'agree' if agree else 'DIFFER'} at a tolerance of {arguments.tolerance}")
    return 0 if agree else 1


if __name__ == "__main__":
    sys.exit(main())
