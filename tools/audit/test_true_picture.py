"""Mutants of the rules for coverage, errors and freshness."""

import math
from collections.abc import Callable

from .fixture import FIRST_CYCLE, STEP_COUNT, Motion, Observation, RecordedRun
from .recording import Track
from .truth import METRES_PER_DEGREE, Fault


class CoverageTest(RecordedRun):
    def test_watching_radar_without_its_tracks_in_the_warmup(self) -> None:
        del self.pictures[0].tracks[:2]
        self.assert_count("true_picture", "false_coverage", 0)
        del self.pictures[0].tracks[0]
        self.assert_count("true_picture", "false_coverage", 1)
        self.pictures[0].radars[0]["feed_ok"] = False
        self.assert_count("true_picture", "false_coverage", 0)

    def test_first_list_after_the_latency_must_be_shown(self) -> None:
        self.observations[0].clear()
        self.pictures[0].tracks = self.pictures[1].tracks = []
        self.assert_count("true_picture", "false_coverage", 0)
        self.truth.latencies_s[4] = 0.5
        self.assert_count("true_picture", "false_coverage", 1)

    def test_dead_radar_shown_as_watching(self) -> None:
        for step in (20, 21):
            self.truth.cycles[FIRST_CYCLE + step].running.remove(5)
            self.truth.cycles[FIRST_CYCLE + step].dead.add(5)
        self.assert_count("true_picture", "false_coverage", 1)

    def test_partial_picture_with_false_coverage(self) -> None:
        self.partial_pictures[0].radars = self.pictures[0].radars
        self.assert_count("true_picture", "false_coverage", 1)

    def set_radar_aside(self) -> None:
        for picture in self.pictures[26:]:
            picture.radars[1]["feed_ok"] = False

    def test_working_radar_not_shown_as_watching(self) -> None:
        self.set_radar_aside()
        self.assert_count("true_picture", "radar_not_watching", 1)

    def test_misaligned_radar_may_be_quarantined(self) -> None:
        self.set_radar_aside()
        self.truth.faults = [Fault("misalign", 5, 0, 99)]
        self.assert_all_held()

    def test_flooded_radar_may_be_quarantined(self) -> None:
        for step in range(STEP_COUNT):
            for target in range(1000, 2001):
                self.targets[step][target] = Motion(False, True, 59)
                self.observations[step][5, 1, target] = Observation(target, 59)
            self.pictures[step].radars[1]["feed_ok"] = False
        self.assert_all_held()


class ErrorTest(RecordedRun):
    target_count = 600
    altitude_m = 1000.0

    def edit_tracks(self, edit: Callable[[Track], Track]) -> None:
        for picture in self.pictures:
            picture.tracks = [edit(track) for track in picture.tracks]

    def test_faultless_recording_holds_every_promise(self) -> None:
        self.assert_all_held()

    def test_missing_altitude(self) -> None:
        self.edit_first_track(range(10, 11), lambda track: [track._replace(alt_m=None)])
        self.assert_count("true_picture", "missing_altitude", 1)

    def test_zero_altitudes(self) -> None:
        self.edit_tracks(lambda track: track._replace(alt_m=0))
        self.assert_violation("true_picture", "altitude_error")

    def test_reversed_velocities(self) -> None:
        for step in range(STEP_COUNT):
            for source, observation in self.observations[step].items():
                target = self.targets[step][observation.target]
                self.targets[step][observation.target] = target._replace(north_mps=1)
                self.observations[step][source] = observation._replace(east_mps=0, north_mps=1.5)
        self.edit_tracks(lambda track: track._replace(speed_mps=1.5, course_deg=0))
        self.assert_count("true_picture", "velocity_error", 0)
        self.edit_tracks(lambda track: track._replace(course_deg=180))
        self.assert_violation("true_picture", "velocity_error")

    def test_optimistic_accuracy(self) -> None:
        self.edit_tracks(lambda track: track._replace(accuracy_m=9))
        self.assert_violation("true_picture", "accuracy_optimistic")

    def test_pessimistic_accuracy(self) -> None:
        self.edit_tracks(lambda track: track._replace(accuracy_m=70))
        self.assert_violation("true_picture", "accuracy_pessimistic")

    def test_five_percent_of_one_picture_predicted(self) -> None:
        for index in range(0, self.target_count, 20):
            track = self.pictures[9].tracks[index]
            north_m = track.speed_mps * math.cos(math.radians(track.course_deg))
            east_m = track.speed_mps * math.sin(math.radians(track.course_deg))
            self.pictures[10].tracks[index] = track._replace(
                lat=track.lat + north_m / METRES_PER_DEGREE,
                lon=track.lon + east_m / METRES_PER_DEGREE / math.cos(math.radians(track.lat)),
            )
        self.assert_count("no_silent_drop", "predicted_tracks", 1)
