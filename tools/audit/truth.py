"""Ground truth: the tables of `trackmesh truth`, and the settings of the scenario."""

import csv
import itertools
import math
import subprocess
import tomllib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

METRES_PER_DEGREE = 111_400
MAX_SYNC_DELAY_MS = 500
CLOCK_RECOVERY_S = 10
Position = tuple[float, float]
"""Latitude and longitude in degrees."""
Array = NDArray[Any]

OBSERVATION_COLUMNS = np.dtype(
    [(name, "u4") for name in ("cycle", "radar", "boot", "track")]
    + [("target", "i8"), ("lat", "f8"), ("lon", "f8")]
    + [(name, "f4") for name in ("age_s", "east_mps", "north_mps", "alt_m")]
    + [(name, "f4") for name in ("sigma_m", "velocity_sigma_mps", "altitude_sigma_m")]
    + [(name, "f4") for name in ("innovation_east_m", "innovation_north_m")]
)
MOTION_COLUMNS = np.dtype(
    [("cycle", "u4"), ("target", "i8"), ("is_air", "?"), ("is_clutter", "?")]
    + [(name, "f8") for name in ("lat", "lon")]
    + [(name, "f4") for name in ("alt_m", "east_mps", "north_mps", "max_acceleration_mps2")]
)


class Fault(NamedTuple):
    action: str
    node: int
    start_s: float
    """From the start of the run, as is `end_s`."""
    end_s: float
    amount_ms: float = 0


@dataclass
class CycleTruth:
    running: set[int] = field(default_factory=set)
    dead: set[int] = field(default_factory=set)
    positions: dict[int, Position] = field(default_factory=dict)
    losses: dict[tuple[int, int], float] = field(default_factory=dict)
    observations: Array = field(default_factory=lambda: np.empty(0, OBSERVATION_COLUMNS))
    targets: Array = field(default_factory=lambda: np.empty(0, MOTION_COLUMNS))


@dataclass
class Truth:
    first_cycle: int
    scenario: dict[str, Any]
    """The run's scenario.toml, in which every default is filled in."""
    cycles: defaultdict[int, CycleTruth] = field(default_factory=lambda: defaultdict(CycleTruth))
    """By Unix second, which is the `time` of a picture."""
    faults: list[Fault] = field(default_factory=list)
    scan_periods_s: dict[int, float] = field(default_factory=dict)
    latencies_s: dict[int, float] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.end_cycle = self.first_cycle + int(self.scenario["duration_s"])
        self.warm_cycle = self.first_cycle + int(self.scenario["warmup_s"])
        self.roots = set(range(1, len(self.scenario["roots"]) + 1))
        groups = [group for group in self.scenario["radars"] for _ in range(group["count"])]
        self.radar_groups = dict(enumerate(groups, start=len(self.roots) + 1))

    def get_reach_m(self, node: int) -> float:
        default_km = self.scenario["radio"]["range_km"]
        return 1000 * float(self.radar_groups.get(node, {}).get("radio_range_km", default_km))

    def is_overloaded(self, cycle: int) -> bool:
        start_s, end_s = self.scenario.get("excused_s", (0, -1))
        return bool(start_s <= cycle - self.first_cycle <= end_s)

    def is_excused(self, cycle: int) -> bool:
        return cycle < self.warm_cycle or self.is_overloaded(cycle)

    def list_faults(self, action: str, cycle: int) -> list[Fault]:
        """Returns the faults that cover any part of `cycle`."""
        step = cycle - self.first_cycle
        return [f for f in self.faults if f.action == action and f.start_s - 1 < step < f.end_s]

    def list_unwritable_roots(self, cycle: int) -> set[int]:
        slow = [f for f in self.list_faults("slow_disk", cycle) if f.amount_ms > MAX_SYNC_DELAY_MS]
        return {fault.node for fault in slow + self.list_faults("disk_full", cycle)}

    def list_clock_errors_ms(self, cycle: int) -> list[float]:
        """Returns the errors of the replicas' wrong clocks if those are a majority."""
        faults = self.list_faults("clock_skew", cycle)
        errors_ms = {fault.node: fault.amount_ms for fault in faults if fault.node in self.roots}
        return list(errors_ms.values()) if 2 * len(errors_ms) > len(self.roots) else []

    def is_time_reliable(self, unix_s: float) -> bool:
        cycles = range(int(unix_s) - CLOCK_RECOVERY_S, int(unix_s) + 1)
        return not any(map(self.list_clock_errors_ms, cycles))


def compute_offsets_m(points: Array, origins: Array) -> Array:
    """Takes records with `lat` and `lon`. Returns east + i north, within 1% at radar range."""
    east_deg = (points["lon"] - origins["lon"] + 180) % 360 - 180
    east_deg = east_deg * np.cos(np.radians((points["lat"] + origins["lat"]) / 2))
    return np.asarray(METRES_PER_DEGREE * (east_deg + 1j * (points["lat"] - origins["lat"])))


def get_velocities_mps(records: Array) -> Array:
    return np.asarray(records["east_mps"] + 1j * records["north_mps"])


def compute_distance_m(first: Position, second: Position) -> float:
    east_deg = math.remainder(first[1] - second[1], 360)
    east_deg *= math.cos(math.radians((first[0] + second[0]) / 2))
    return METRES_PER_DEGREE * math.hypot(east_deg, first[0] - second[0])


@contextmanager
def open_table(
    truth_command: list[str], table: str, header_line_count: int = 1
) -> Iterator[Iterable[str]]:
    """Yields the lines of `table` after its header."""
    command = [*truth_command, "--table", table]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        yield itertools.islice(process.stdout or [], header_line_count, None)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)


def read_rows(truth_command: list[str], table: str) -> Iterator[list[str]]:
    with open_table(truth_command, table) as lines:
        yield from csv.reader(lines)


def read_columns(truth_command: list[str], table: str, columns: np.dtype[Any]) -> dict[int, Array]:
    """Returns the rows of each cycle."""
    with open_table(truth_command, table) as lines:
        rows = np.loadtxt(lines, columns, delimiter=",", ndmin=1)
    blocks = np.split(rows, np.flatnonzero(np.diff(rows["cycle"])) + 1)
    return {int(block["cycle"][0]): block for block in blocks if len(block)}


def build_truth_command(
    binary: Path, run_directories: list[Path], faults_file: Path | None
) -> list[str]:
    options = [] if faults_file is None else ["--faults", str(faults_file)]
    return [str(binary), "truth", *map(str, run_directories), *options]


def read_truth(command: list[str], run_directory: Path) -> Truth:
    scenario = tomllib.loads((run_directory / "scenario.toml").read_text())
    node_rows = list(read_rows(command, "nodes"))
    truth = Truth(min(int(row[0]) for row in node_rows), scenario)
    for cycle, node, state, lat, lon in node_rows:
        cycle_truth = truth.cycles[int(cycle)]
        cycle_truth.positions[int(node)] = (float(lat), float(lon))
        if state == "running":
            cycle_truth.running.add(int(node))
        elif state == "dead":
            cycle_truth.dead.add(int(node))
    for cycle, sender, receiver, loss in read_rows(command, "links"):
        truth.cycles[int(cycle)].losses[int(sender), int(receiver)] = float(loss)
    for radar, period_s, latency_s in read_rows(command, "sensors"):
        truth.scan_periods_s[int(radar)] = float(period_s)
        truth.latencies_s[int(radar)] = float(latency_s)
    for action, node, *values in read_rows(command, "faults"):
        truth.faults.append(Fault(action, int(node), *map(float, values)))
    for second, rows in read_columns(command, "observations", OBSERVATION_COLUMNS).items():
        truth.cycles[second].observations = rows
    for second, rows in read_columns(command, "motion", MOTION_COLUMNS).items():
        truth.cycles[second].targets = rows
    return truth
