"""Mutants of the rules for matching, identity, coasting and ends, each beside its excuse."""

import unittest

import numpy as np

from .fixture import CUT_RADAR, CUT_STEP, FIRST_CYCLE, STEP_COUNT, RecordedRun, build_track
from .matching import SETTLED_WEIGHT, select_pairs
from .recording import pack_source
from .truth import Fault

ALL_STEPS = range(STEP_COUNT)


class SelectionTest(unittest.TestCase):
    def test_settled_pair_is_broken_only_to_match_more_targets(self) -> None:
        weights = np.array([SETTLED_WEIGHT, 16, 160])
        selected = select_pairs(np.array([0, 0, 1]), np.array([0, 1, 0]), weights)
        self.assertEqual(selected.tolist(), [False, True, True])
        selected = select_pairs(np.array([0, 1]), np.array([0, 0]), weights[[0, 2]])
        self.assertEqual(selected.tolist(), [True, False])


class TransponderTest(RecordedRun):
    def add_track(self, *identity: tuple[str, object]) -> None:
        for picture in self.pictures:
            track = picture.tracks[0]._replace(id="900", lat=59.0, sources=(), identity=identity)
            picture.tracks.append(track)

    def test_track_of_a_transponder_needs_no_source(self) -> None:
        self.add_track(("mmsi", "257000001"), ("transponder", "unseen"))
        self.assert_count("true_picture", "untrue_transponder", STEP_COUNT)
        self.truth.scenario["targets"][0]["transponder_share"] = 0.5
        self.assert_all_held()

    def test_track_of_a_transponder_becomes_stale_and_expires(self) -> None:
        self.add_track(("mmsi", "257000001"), ("transponder", "unseen"))
        tracks = self.pictures[20].tracks
        for age_s, expected_count in ((19, 0), (20, 1)):
            tracks[-1] = tracks[-1]._replace(observation_age_s=age_s)
            self.assert_count("no_silent_drop", "wrong_age", expected_count)
        for age_cycles, expected_count in ((607, 0), (608, 1)):
            tracks[-1] = tracks[-1]._replace(age_cycles=age_cycles, stale=True)
            self.assert_count("exactly_once", "ghost", expected_count)

    def test_track_without_a_transponder_needs_a_source(self) -> None:
        self.add_track(("callsign", "LA1B"))
        self.assert_count("no_silent_drop", "wrong_age", STEP_COUNT)


class IdentityTest(RecordedRun):
    def test_id_moves_while_its_source_lives(self) -> None:
        for picture in self.pictures[20:]:
            first, second = picture.tracks[:2]
            picture.tracks[:2] = first._replace(id=second.id), second._replace(id=first.id)
        self.assert_count("stable_ids", "id_moved", 2)

    def test_id_may_move_after_its_sources_ended(self) -> None:
        for step in range(20, STEP_COUNT):
            self.targets[step][50] = self.targets[step][0]._replace(lat=59.9)
            observation = self.observations[step].pop((4, 1, 0))._replace(target=50, lat=59.9)
            self.observations[step][4, 1, 50] = observation
            self.pictures[step].tracks[0] = build_track((4, 1, 50), observation)._replace(id="100")
        self.assert_all_held()

    def test_stale_id_of_a_cut_off_radar_moves(self) -> None:
        for step in range(20, STEP_COUNT):
            self.targets[step][50] = self.targets[step][0]._replace(lat=59.9)
            observation = self.observations[step][4, 1, 0]._replace(target=50, lat=59.9)
            self.observations[step][4, 1, 50] = observation
            self.pictures[step].tracks[-1] = build_track((4, 1, 50), observation)._replace(id="111")
        self.assert_count("stable_ids", "id_moved", 1)

    def mix_first_tracks(self, source_counts: tuple[int, int]) -> None:
        """Targets 0 and 1 are 110 m apart. Until step 20, each track has sources of both."""
        for step in ALL_STEPS:
            sources: list[list[int]] = [[], []]
            for target, lat in enumerate((60.0, 60.001)):
                self.targets[step][target] = self.targets[step][target]._replace(lat=lat)
                observation = self.observations[step].pop((4, 1, target))._replace(lat=lat)
                for index in range(sum(source_counts)):
                    self.observations[step][4 + index, 1, target] = observation
                    is_swapped = step >= 20 or index >= source_counts[0]
                    sources[target ^ is_swapped].append(pack_source(4 + index, 1, target))
            tracks = self.pictures[step].tracks
            # Each track is within the gate of one target only, until the tracks are unmixed.
            lats = (60.001, 60.0) if step >= 20 else (59.9995, 60.0015)
            for index in range(2):
                tracks[index] = tracks[index]._replace(lat=lats[index], sources=(*sources[index],))

    def test_unsettled_pairs_may_unmix(self) -> None:
        self.mix_first_tracks((1, 1))
        self.assert_all_held()

    def test_pairs_settle_by_a_lasting_majority(self) -> None:
        self.mix_first_tracks((2, 1))
        self.assert_count("stable_ids", "id_changed", 2)

    def test_track_may_lie_where_its_source_plots_it(self) -> None:
        self.edit_first_track(range(10, 11), lambda track: [track._replace(lat=60.01)])
        self.observations[10][4, 1, 0] = self.observations[10][4, 1, 0]._replace(lat=60.01)
        self.assert_count("exactly_once", "missing_target", 0)

    def find_target_of_cut_off_radar(self, lat: float, first_step: int) -> None:
        """Radar 5 finds the last target at `lat`, and the picture starts a new track for it."""
        for step in range(first_step, STEP_COUNT):
            self.targets[step][11] = self.targets[step][11]._replace(lat=lat)
            observation = self.observations[step][CUT_RADAR, 1, 11]._replace(lat=lat)
            self.observations[step] |= {(5, 1, 11): observation, (CUT_RADAR, 1, 11): observation}
            self.pictures[step].tracks.append(
                build_track((5, 1, 11), observation)._replace(id="900")
            )
            partial_tracks = self.partial_pictures[step - CUT_STEP].tracks
            partial_tracks[0] = partial_tracks[0]._replace(lat=lat)

    def test_target_that_manoeuvred_unseen_may_get_a_new_track(self) -> None:
        self.find_target_of_cut_off_radar(60.114, 20)
        self.assert_all_held()
        self.assertEqual(self.run_audit().unrecognized, 1)

    def test_predictable_or_recently_seen_target_must_be_recognized(self) -> None:
        self.find_target_of_cut_off_radar(60.112, 20)
        self.assert_violation("exactly_once", "duplicate_track")
        self.setUp()
        self.find_target_of_cut_off_radar(60.114, 19)
        self.assert_violation("stable_ids", "id_changed")

    def test_unrecognized_target_must_merge_when_its_radar_returns(self) -> None:
        self.find_target_of_cut_off_radar(60.114, 20)
        for step in range(23, STEP_COUNT):
            self.truth.cycles[FIRST_CYCLE + step].losses = self.truth.cycles[FIRST_CYCLE].losses
        self.assert_count("exactly_once", "duplicate_track", 1)

    def test_altitude_separates_ambiguous_targets(self) -> None:
        self.edit_first_track(range(10, 11), lambda track: [track._replace(lat=60.002)])
        self.targets[10][0] = self.targets[10][0]._replace(alt_m=1000)
        for alt_m, expected_count in ((1200, 0), (1400, 1)):
            self.targets[10][99] = self.targets[10][0]._replace(alt_m=alt_m)
            self.assert_count("exactly_once", "missing_target", expected_count)


class SourceTest(RecordedRun):
    def coast_first_source(self) -> None:
        for step in range(10, 20):
            last_update = self.observations[9][4, 1, 0]
            self.observations[step][4, 1, 0] = last_update._replace(age_s=step - 9)
            age_cycles = max(0, step - 10)
            self.pictures[step].tracks[0] = (
                self.pictures[9]
                .tracks[0]
                ._replace(age_cycles=age_cycles, stale=age_cycles > 0, observation_age_s=step - 9)
            )

    def test_coasting_source_makes_no_target_due(self) -> None:
        self.coast_first_source()
        self.assert_all_held()

    def test_coasting_source_is_no_data(self) -> None:
        self.coast_first_source()
        self.edit_first_track(range(11, 12), lambda old: [old._replace(age_cycles=0, stale=False)])
        self.assert_violation("no_silent_drop", "wrong_age")

    def test_coasting_source_must_stay_listed(self) -> None:
        self.coast_first_source()
        self.edit_first_track(range(15, 16), lambda track: [track._replace(sources=())])
        self.assert_violation("no_silent_drop", "source_unlisted")

    def test_understated_observation_age(self) -> None:
        self.coast_first_source()
        for expected_count in (0, 3):
            self.edit_first_track(
                range(15, 18),
                lambda old: [old._replace(observation_age_s=old.observation_age_s - 1)],
            )
            self.assert_count("no_silent_drop", "wrong_observation_age", expected_count)

    def list_second_source(self, radar: int, end_step: int, unlisting_step: int) -> None:
        for step in range(end_step):
            self.observations[step][radar, 1, 0] = self.observations[step][4, 1, 0]
        self.edit_first_track(
            range(unlisting_step),
            lambda track: [track._replace(sources=(*track.sources, pack_source(radar, 1, 0)))],
        )

    def test_ended_source_stays_listed(self) -> None:
        self.list_second_source(5, end_step=10, unlisting_step=15)
        self.assert_count("no_silent_drop", "ended_source_listed", 1)

    def test_end_is_excused_only_if_no_saved_picture_held_its_cycle(self) -> None:
        for end_step, last_heard_step, expected_count in ((6, 7, 1), (6, 5, 0), (4, 3, 1)):
            with self.subTest(end_step=end_step, last_heard_step=last_heard_step):
                self.setUp()
                self.list_second_source(CUT_RADAR, end_step, unlisting_step=end_step + 5)
                for step in range(end_step, end_step + 9):
                    self.pictures[step].radars[-1]["age_cycles"] = max(0, step - last_heard_step)
                for step in range(end_step, STEP_COUNT):
                    del self.observations[step][CUT_RADAR, 1, 11]
                self.assert_count("no_silent_drop", "ended_source_listed", expected_count)
                ghost_count = self.run_audit().violations["exactly_once", "ghost"]
                self.assertEqual(ghost_count > 0, expected_count > 0)

    def test_overload_excuses_old_tracks_but_no_untrue_flag(self) -> None:
        self.truth.scenario["excused_s"] = [10, 12]
        self.edit_first_track(range(12, 14), lambda old: [old._replace(age_cycles=4)])
        self.assert_count("exactly_once", "track_too_old", 1)
        self.assert_count("no_silent_drop", "wrong_age", 2)

    def test_tracks_of_a_misaligned_radar_are_extra_after_20_cycles(self) -> None:
        self.truth.faults = [Fault("misalign", 5, 5, 99)]
        for step in range(5, STEP_COUNT):
            observation = self.observations[step][4, 1, 0]._replace(lat=59.9)
            self.observations[step][5, 1, 0] = observation
            self.pictures[step].tracks.append(
                build_track((5, 1, 0), observation)._replace(id="900")
            )
        self.assert_count("exactly_once", "duplicate_track", 2)
