"""Ground truth: the tables of `trackmesh truth`, and the settings of the scenario."""

import csv
import json
import math
import subprocess
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from .recording import Source

METRES_PER_DEGREE = 111_400
Position = tuple[float, float]
"""Latitude and longitude in degrees."""


class LocalTrack(NamedTuple):
    target: int
    measured: Position


class Target(NamedTuple):
    position: Position
    velocity_mps: tuple[float, float]
    sigma_m: float
    group: str


@dataclass
class CycleTruth:
    running: set[int] = field(default_factory=set)
    dead: set[int] = field(default_factory=set)
    positions: dict[int, Position] = field(default_factory=dict)
    losses: dict[tuple[int, int], float] = field(default_factory=dict)
    local_tracks: dict[Source, LocalTrack] = field(default_factory=dict)
    targets: dict[int, Target] = field(default_factory=dict)


@dataclass
class Truth:
    first_cycle: int
    scenario: dict[str, Any]
    """The run's scenario.toml, in which every default is filled in."""
    cycles: defaultdict[int, CycleTruth] = field(default_factory=lambda: defaultdict(CycleTruth))

    def __post_init__(self) -> None:
        self.end_cycle = self.first_cycle + int(self.scenario["duration_s"])
        self.warm_cycle = self.first_cycle + int(self.scenario["warmup_s"])
        self.roots = set(range(1, len(self.scenario["roots"]) + 1))
        groups = [group for group in self.scenario["radars"] for _ in range(group["count"])]
        self.radar_groups = dict(enumerate(groups, start=len(self.roots) + 1))

    def get_reach_m(self, node: int) -> float:
        default_km = self.scenario["radio"]["range_km"]
        return 1000 * float(self.radar_groups.get(node, {}).get("radio_range_km", default_km))

    def get_turn_rate_rad_s(self, target: Target) -> float:
        groups = self.scenario["targets"]
        if not target.group.isdigit() or int(target.group) >= len(groups):
            return 0.0
        return math.radians(groups[int(target.group)].get("turn_rate_deg_s", 3))

    def count_full_disks(self, cycle: int) -> int:
        """Returns an upper bound, because the tables do not say which roots cannot write."""
        count = 0
        for fault in self.scenario["faults"]:
            for repetition in range(fault.get("repeat", 1) * (fault["action"] == "disk_full")):
                start = self.first_cycle + fault["at_s"] + repetition * fault.get("every_s", 0)
                if start - 1 < cycle < start + fault.get("duration_s", math.inf):
                    count += fault.get("count", 1) if "select" in fault else len(self.roots)
        return count


def compute_offset_m(position: Position, origin: Position) -> tuple[float, float]:
    """Returns east and north metres, within 1% for points up to a radio's reach apart."""
    longitude_deg = (position[1] - origin[1] + 180) % 360 - 180
    scale = math.cos(math.radians((position[0] + origin[0]) / 2))
    return longitude_deg * scale * METRES_PER_DEGREE, (position[0] - origin[0]) * METRES_PER_DEGREE


def compute_distance_m(first: Position, second: Position) -> float:
    return math.hypot(*compute_offset_m(first, second))


def read_table(truth_command: list[str], table: str) -> Iterator[list[str]]:
    command = [*truth_command, "--table", table]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        rows = csv.reader(process.stdout or [])
        next(rows, None)
        yield from rows
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)


def read_truth(binary: Path, run_directories: list[Path], faults_file: Path | None) -> Truth:
    command = [str(binary), "truth", *map(str, run_directories)]
    if faults_file is not None:
        command += ["--faults", str(faults_file)]
    truth = Truth(
        json.loads((run_directories[0] / "nodes.json").read_text())["first_cycle"],
        tomllib.loads((run_directories[0] / "scenario.toml").read_text()),
    )
    for cycle, node, state, lat, lon in read_table(command, "nodes"):
        cycle_truth = truth.cycles[int(cycle)]
        cycle_truth.positions[int(node)] = (float(lat), float(lon))
        if state == "running":
            cycle_truth.running.add(int(node))
        elif state == "dead":
            cycle_truth.dead.add(int(node))
    for cycle, sender, receiver, loss in read_table(command, "links"):
        truth.cycles[int(cycle)].losses[int(sender), int(receiver)] = float(loss)
    for row in read_table(command, "tracks"):
        local_track = LocalTrack(int(row[4]), (float(row[5]), float(row[6])))
        truth.cycles[int(row[0])].local_tracks[int(row[1]), int(row[2]), int(row[3])] = local_track
    # The columns `established_radars` and `due` are the built-in checker's verdicts: not read.
    for row in read_table(command, "targets"):
        lat_deg, lon_deg, east_mps, north_mps, sigma_m = (float(text or 0) for text in row[3:8])
        target = Target((lat_deg, lon_deg), (east_mps, north_mps), sigma_m, row[2])
        truth.cycles[int(row[0])].targets[int(row[1])] = target
    return truth
