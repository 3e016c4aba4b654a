"""A faultless run with its recording, which the tests corrupt."""

import math
import random
import unittest
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from .checks import check_recording
from .findings import PROMISES, Findings
from .recording import End, Exchange, Picture, Recording, RequestKind, Track, pack_source
from .truth import METRES_PER_DEGREE, MOTION_COLUMNS, OBSERVATION_COLUMNS, Truth

FIRST_CYCLE = 1000
STEP_COUNT = 30
ROOTS = (1, 2, 3)
RADARS = range(4, 30)
CUT_RADAR = 29
CUT_STEP = 8
TARGET_COUNT = 12
DOMAINS = ["air", "surface"]


class Observation(NamedTuple):
    target: int
    lat: float
    lon: float = 5.0
    age_s: float = 0
    east_mps: float = 0
    north_mps: float = 0
    alt_m: float = math.nan
    sigma_m: float = 20
    velocity_sigma_mps: float = 1
    altitude_sigma_m: float = 60
    innovation_east_m: float = 0
    innovation_north_m: float = 0


class Motion(NamedTuple):
    is_air: bool
    is_clutter: bool
    lat: float
    lon: float = 5.0
    alt_m: float = math.nan
    east_mps: float = 0
    north_mps: float = 0
    max_acceleration_mps2: float = 0


def build_track(source: tuple[int, int, int], observation: Observation) -> Track:
    return Track(
        str(100 + observation.target),
        observation.lat,
        observation.lon,
        0,
        False,
        (pack_source(*source),),
        alt_m=None if math.isnan(observation.alt_m) else observation.alt_m,
        speed_mps=math.hypot(observation.east_mps, observation.north_mps),
        course_deg=math.degrees(math.atan2(observation.east_mps, observation.north_mps)),
        accuracy_m=14,
    )


def build_truth() -> Truth:
    scenario = {
        "duration_s": STEP_COUNT,
        "warmup_s": 4,
        "radio": {"range_km": 25},
        "backbone": {"enabled": True},
        "roots": [{} for _ in ROOTS],
        "radars": [{"count": len(RADARS), "domains": DOMAINS}],
        "targets": [{"start_s": 0, "ramp_s": 0}],
    }
    truth = Truth(FIRST_CYCLE, scenario, scan_periods_s=dict.fromkeys(RADARS, 1))
    for step in range(STEP_COUNT):
        state = truth.cycles[FIRST_CYCLE + step]
        state.running = {*ROOTS, *RADARS}
        state.positions = dict.fromkeys(state.running, (60.0, 5.0))
        linked = state.running - ({CUT_RADAR} if step >= CUT_STEP else set())
        state.losses = {(first, second): 0.1 for first in linked for second in linked - {first}}
    return truth


class RecordedRun(unittest.TestCase):
    """Radar 4 holds every target but the last, which `CUT_RADAR` holds."""

    target_count = TARGET_COUNT
    altitude_m = math.nan

    def setUp(self) -> None:
        self.truth = build_truth()
        self.observations: dict[int, dict[tuple[int, int, int], Observation]] = defaultdict(dict)
        self.targets: dict[int, dict[int, Motion]] = defaultdict(dict)
        self.noise = random.Random(1)
        self.recording = Recording([], {})
        self.pictures: list[Picture] = []
        self.partial_pictures: list[Picture] = []
        for step in range(STEP_COUNT):
            self.generate_step(step)
            self.record_step(step)

    def generate_step(self, step: int) -> None:
        for target in range(self.target_count):
            lat, is_air = 60 + target / 100, not math.isnan(self.altitude_m)
            radar = CUT_RADAR if target == self.target_count - 1 else 4
            self.targets[step][target] = Motion(is_air, False, lat, alt_m=self.altitude_m)
            east_m, north_m = self.noise.gauss(0, 10), self.noise.gauss(0, 10)
            self.observations[step][radar, 1, target] = Observation(
                target,
                lat + north_m / METRES_PER_DEGREE,
                5 + east_m / METRES_PER_DEGREE / math.cos(math.radians(lat)),
                east_mps=self.noise.gauss(0, 1),
                north_mps=self.noise.gauss(0, 1),
                alt_m=self.noise.gauss(self.altitude_m, 60),
                innovation_east_m=east_m,
                innovation_north_m=north_m,
            )

    def record_step(self, step: int) -> None:
        cycle = FIRST_CYCLE + step
        tracks = [build_track(*item) for item in self.observations[step].items()]
        radars = [
            {
                "id": radar,
                "lat": 60.0,
                "lon": 5.0,
                "domains": DOMAINS,
                "age_cycles": 0,
                "feed_ok": True,
            }
            for radar in RADARS
        ]
        if step >= CUT_STEP:
            partition = (CUT_RADAR, FIRST_CYCLE + CUT_STEP)
            partial = Picture(
                cycle, tracks[-1:], {}, partition, step == CUT_STEP, [dict(radars[-1])]
            )
            self.partial_pictures.append(partial)
            self.add_answer("poll", CUT_RADAR, step + 0.2, partial)
            tracks[-1] = tracks[-1]._replace(age_cycles=step - CUT_STEP + 1, stale=True)
        radars[-1]["age_cycles"] = max(0, step - CUT_STEP + 1)
        self.pictures.append(Picture(cycle, tracks, radars=radars))
        for root in ROOTS:
            self.add_answer("poll", root, step + 0.2, self.pictures[-1])
            self.add_answer("read", root, step + 0.5, self.pictures[-1])
            self.add_answer("saved", root, STEP_COUNT - 0.1, self.pictures[-1])
        for radar in RADARS:
            load = 100 if radar < 7 else None
            status = Exchange("status", "status", radar, cycle + 0.7, cycle + 0.8, 200)
            self.recording.exchanges.append(replace(status, head_load=load))

    def add_answer(self, kind: RequestKind, node: int, time_s: float, picture: Picture) -> Exchange:
        digest, received_at = str(len(self.recording.pictures)), FIRST_CYCLE + time_s
        client = f"follower-{node}" if kind == "poll" else kind
        self.recording.pictures[digest] = picture
        cycle = picture.cycle if kind == "saved" else picture.cycle - 1
        exchange = Exchange(client, kind, node, received_at - 0.1, received_at, 200, cycle, digest)
        self.recording.exchanges.append(exchange)
        return exchange

    def list_exchanges(self, kind: RequestKind, node: int) -> list[Exchange]:
        return [item for item in self.recording.exchanges if (item.kind, item.node) == (kind, node)]

    def fail_requests(self, exchanges: list[Exchange]) -> None:
        for exchange in exchanges:
            exchange.status, exchange.body_digest = 503, None

    def edit_first_track(self, steps: range, edit: Callable[[Track], list[Track]]) -> None:
        for step in steps:
            self.pictures[step].tracks[:1] = edit(self.pictures[step].tracks[0])

    def end_first_track(self, end: End) -> None:
        self.edit_first_track(range(20, STEP_COUNT), lambda track: [])
        self.pictures[20].ended["100"] = end

    def run_audit(self) -> Findings:
        for step in range(STEP_COUNT):
            cycle = FIRST_CYCLE + step
            state = self.truth.cycles[cycle]
            rows = [(cycle, *source, *row) for source, row in self.observations[step].items()]
            state.observations = np.array(rows, OBSERVATION_COLUMNS)
            states = [(cycle, target, *row) for target, row in self.targets[step].items()]
            state.targets = np.array(states, MOTION_COLUMNS)
        return check_recording(self.recording, self.truth)

    def assert_count(self, promise: str, kind: str, expected_count: int) -> None:
        findings = self.run_audit()
        self.assertEqual(
            findings.violations[promise, kind], expected_count, findings.format_summary()
        )

    def assert_violation(self, promise: str, kind: str) -> None:
        findings = self.run_audit()
        self.assertIn((promise, kind), findings.violations)
        self.assertFalse(findings.is_held(promise))

    def assert_all_held(self) -> None:
        findings = self.run_audit()
        self.assertTrue(all(map(findings.is_held, PROMISES)), findings.format_summary())
