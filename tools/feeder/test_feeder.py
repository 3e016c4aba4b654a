"""Tests the simulation on known trajectories, and the scorer on mutants of ideal pictures."""

import copy
import math
import struct
import tempfile
import unittest
from collections import defaultdict
from pathlib import Path

import numpy as np

from .radar import PROFILES, Conditions, Radar
from .report import LIVENESS_LIMITS, Report
from .scoring import Json, compute_distance_m, compute_local_error_m, score_pictures
from .simulation import FIRST_CYCLE, simulate_fleet, simulate_radar
from .track_lists import TrackList, encode_datagrams
from .trajectories import Trajectory, build_path, read_trajectories

DURATION_S = 60
HEADER = "Time,MMSI,LAT,LON\n"
IDEAL_CONDITIONS = Conditions(1, 0, 0, 1)


def parse_trajectories(text: str) -> list[Trajectory]:
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory) / "input.csv").write_text(text)
        return read_trajectories(path, 60, DURATION_S, np.random.default_rng(1))


def simulate_vessels(seed: int) -> list[TrackList]:
    """Four vessels sail north at 5.6 m/s, 1.4 km apart."""
    rows = (
        f"{time_s},{index},{50 + time_s / 20_000},{index / 50}\n"
        for index in range(4)
        for time_s in range(0, 300, 30)
    )
    vessels = parse_trajectories(HEADER + "".join(rows))
    return simulate_fleet(vessels, 0, 6, DURATION_S, IDEAL_CONDITIONS, np.random.default_rng(seed))


class TrajectoryTest(unittest.TestCase):
    def test_repeated_times_and_outliers_are_dropped(self) -> None:
        rows = "120,7,50.002,1\n0,7,50,1\n\n0,7,50,1\n60,7,53,1\n90,7,91,181\n"
        [trajectory] = parse_trajectories(HEADER + rows)
        self.assertAlmostEqual(trajectory.path(0)[0], 50.001)

    def test_altitude_column_marks_aircraft(self) -> None:
        rows = "2020-01-01 00:00:00,a,50,179.9,900\n2020-01-01T01:02:00+01:00,a,50,-179.9,1100\n"
        [trajectory] = parse_trajectories("time,icao24,lat,lon,geoaltitude\n" + rows)
        self.assertEqual(trajectory.domain, "air")
        np.testing.assert_allclose(trajectory.path(0), [50, 180, 1000])

    def test_errors_name_the_cause(self) -> None:
        for text, message in (
            ("Time,MMSI,LAT\n", "none of the columns lon"),
            (HEADER + "0,7,north,1\n", "input.csv:2"),
            (HEADER + "0,7,50,1\n900,7,50,1\n", "no trajectory is present"),
        ):
            with self.subTest(text=text), self.assertRaisesRegex(ValueError, message):
                parse_trajectories(text)


class SimulationTest(unittest.TestCase):
    def test_seed_determines_the_lists(self) -> None:
        self.assertEqual(simulate_vessels(1), simulate_vessels(1))
        self.assertNotEqual(simulate_vessels(1), simulate_vessels(2))

    def test_trackers_follow_their_targets_with_latency(self) -> None:
        errors = []
        for track_list in simulate_vessels(1):
            for track in track_list["tracks"]:
                truth = track["truth"]
                assert truth is not None
                errors.append(compute_local_error_m(track, truth) / truth["sigma_m"])
                self.assertLessEqual(
                    track["time_offset_us"], -1e6 * track_list["profile"]["latency_s"]
                )
        self.assertGreater(len(errors), 0.7 * 4 * 6 * DURATION_S)
        self.assertTrue(0.3 < np.median(errors) < 1.2, np.median(errors))

    def test_only_a_2d_radar_plots_slant_range(self) -> None:
        path = build_path(np.array([[-99, 50.04, 0, 6000], [99, 50.05, 0, 6000]], float))
        for profile in (profile for profile in PROFILES if profile.domain == "air"):
            radar = Radar(profile, np.array([50.0, 0]), IDEAL_CONDITIONS, np.random.default_rng(1))
            *_, track_list = simulate_radar(4, radar, [Trajectory("a", "air", 0, 0, path)], 10)
            [track] = track_list["tracks"]
            assert track["truth"] is not None
            range_m = compute_distance_m(track_list, track["truth"])
            expected_m = math.hypot(range_m, 6000 if track["alt_m"] is None else 0)
            self.assertEqual(track["alt_m"] is None, profile.name == "air-2d")
            self.assertAlmostEqual(compute_distance_m(track_list, track), expected_m, delta=100)

    def test_datagrams_have_the_documented_layout(self) -> None:
        track_list = next(item for item in simulate_vessels(1) if item["tracks"])
        track_list["tracks"] = track_list["tracks"][:1] * 31
        first, second = encode_datagrams(track_list)
        self.assertEqual((len(first), len(second)), (28 + 30 * 47, 28 + 47))
        self.assertEqual(struct.unpack_from(">HHq", second, 4), (1, 2, FIRST_CYCLE * 10**6))
        track_list["tracks"] = []
        self.assertEqual(list(map(len, encode_datagrams(track_list))), [28])


class ScoringTest(unittest.TestCase):
    def setUp(self) -> None:
        """Each track is 11 m north of its target, and has the name of the target as its ID."""
        self.track_lists = simulate_vessels(1)
        tracks: dict[int, dict[str, Json]] = defaultdict(dict)
        for track_list in self.track_lists:
            for local in track_list["tracks"]:
                assert local["truth"] is not None and local["target"] is not None
                position = {"lat": local["truth"]["lat"] + 1e-4, "lon": local["truth"]["lon"]}
                track: Json = {
                    "id": local["target"],
                    "accuracy_m": 11,
                    "stale": False,
                    "sources": [],
                }
                track = tracks[track_list["cycle"]].setdefault(local["target"], track | position)
                track["sources"].append([track_list["radar"], 1, local["number"]])
        self.pictures: list[Json] = [
            {
                "cycle": cycle,
                "scope": "global",
                "ended": [],
                "tracks": [by_id[i] for i in sorted(by_id)],
            }
            for cycle, by_id in tracks.items()
        ]

    def score_run(self) -> Report:
        return score_pictures(self.track_lists, self.pictures)

    def test_ideal_pictures_pass(self) -> None:
        self.assertEqual(self.score_run().list_failures(), [])

    def test_run_without_pictures_fails(self) -> None:
        self.pictures = []
        self.assertLessEqual({"picture_share", "completeness"}, {*self.score_run().list_failures()})

    def test_empty_pictures_fail_the_liveness_limits(self) -> None:
        self.assertEqual(self.score_run().list_failures(LIVENESS_LIMITS), [])
        self.pictures = [picture | {"tracks": []} for picture in self.pictures]
        self.assertEqual(self.score_run().list_failures(LIVENESS_LIMITS), ["completeness"])

    def test_displaced_track_leaves_its_target_missing(self) -> None:
        self.pictures[30]["tracks"][0]["lat"] += 0.1
        self.assertEqual(self.score_run().list_failures(), ["completeness"])

    def test_duplicate_track_counts_from_its_fourth_picture(self) -> None:
        for picture in self.pictures[30:35]:
            duplicate = copy.copy(picture["tracks"][0])
            picture["tracks"].append(
                duplicate | {"id": "9", "sources": [duplicate["sources"].pop()]}
            )
        report = self.score_run()
        self.assertEqual(
            report.episodes["duplicate"]["0"].cycles, [FIRST_CYCLE + 33, FIRST_CYCLE + 34]
        )
        self.assertEqual(report.list_failures(), ["duplicate_share"])

    def test_false_merge(self) -> None:
        for picture in self.pictures[30:40]:
            picture["tracks"][0]["sources"] += picture["tracks"].pop(1)["sources"]
        self.assertIn("false_merge_share", self.score_run().list_failures())

    def test_new_id_is_a_change_unless_it_is_the_older_one_of_a_merge(self) -> None:
        for picture in self.pictures[:30]:
            picture["tracks"][0]["id"] = "9"
        self.assertEqual(self.score_run().list_failures(), ["id_changes_per_target_hour"])
        self.pictures[30]["ended"] = [{"id": "9", "reason": "merged", "into": "0"}]
        self.assertEqual(self.score_run().list_failures(), [])

    def test_swapped_ids_have_moved(self) -> None:
        for picture in self.pictures[30:]:
            picture["tracks"][0]["id"], picture["tracks"][1]["id"] = "1", "0"
        self.assertEqual(self.score_run().compute_figures()["ids_moved"], 2)

    def test_large_errors_fail_accuracy_and_honesty(self) -> None:
        for picture in self.pictures:
            for track in picture["tracks"]:
                track["lat"] += 5e-4
        expected = ["surface_accuracy_ratio", "accuracy_honesty", "outlier_share"]
        self.assertEqual(self.score_run().list_failures(), expected)
