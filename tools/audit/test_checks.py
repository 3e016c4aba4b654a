"""Each test corrupts a faultless recording in one way, and expects that kind of violation."""

from dataclasses import replace

from .checks import check_recording
from .findings import PROMISES
from .fixture import CUT_RADAR, CUT_STEP, FIRST_CYCLE, RADARS, ROOTS, STEP_COUNT, RecordedRun
from .recording import End, Exchange, Origin, Recording, TrackHistory, pack_source
from .truth import Fault


class ViolationTest(RecordedRun):
    def test_faultless_recording_holds_every_promise(self) -> None:
        self.assert_all_held()

    def test_empty_recording_holds_no_promise(self) -> None:
        findings = check_recording(Recording([], {}), self.truth)
        self.assertFalse(any(map(findings.is_held, PROMISES)))

    def test_conflicting_pictures(self) -> None:
        self.add_answer("saved", 2, 29, replace(self.pictures[9], tracks=[]))
        self.assert_violation("saved_cycles", "conflicting")

    def test_lost_cycle(self) -> None:
        self.fail_requests(self.list_exchanges("saved", 3)[9:10])
        self.assert_violation("saved_cycles", "not_read_back")

    def test_older_read(self) -> None:
        self.add_answer("read", 2, 10.4, self.pictures[9])
        self.assert_violation("saved_cycles", "older_read")

    def test_concurrent_read_may_be_older(self) -> None:
        self.add_answer("read", 2, 10.25, self.pictures[9])
        self.assert_all_held()

    def test_repeated_cycle(self) -> None:
        self.add_answer("poll", 1, 10.4, self.pictures[10])
        self.assert_violation("saved_cycles", "cycle_not_increasing")

    def test_picture_gap(self) -> None:
        self.fail_requests(self.list_exchanges("poll", 1)[10:14])
        self.assert_violation("exactly_once", "picture_gap")

    def test_late_picture(self) -> None:
        for exchange in self.list_exchanges("poll", 1):
            exchange.received_at += 3
        self.assert_violation("exactly_once", "picture_late")

    def test_displaced_track(self) -> None:
        self.edit_first_track(range(10, 11), lambda track: [track._replace(lat=60.002)])
        self.assert_violation("exactly_once", "missing_target")

    def test_old_track(self) -> None:
        self.edit_first_track(range(10, 11), lambda old: [old._replace(age_cycles=4, stale=True)])
        self.assert_violation("exactly_once", "track_too_old")

    def test_duplicate_track(self) -> None:
        self.edit_first_track(range(26, 30), lambda track: [track, track._replace(id="900")])
        self.assert_violation("exactly_once", "duplicate_track")
        self.assert_violation("no_silent_drop", "source_listed_twice")

    def test_ghost(self) -> None:
        for step in range(21, STEP_COUNT):
            del self.observations[step][4, 1, 0]
        self.assert_violation("exactly_once", "ghost")
        self.assert_violation("no_silent_drop", "wrong_age")

    def test_changed_id(self) -> None:
        self.edit_first_track(range(20, STEP_COUNT), lambda track: [track._replace(id="900")])
        self.pictures[20].ended["100"] = End("merged", "900")
        self.assert_violation("stable_ids", "id_changed")

    def test_merge_into_older_id_is_allowed(self) -> None:
        self.edit_first_track(range(20, STEP_COUNT), lambda track: [track._replace(id="7")])
        self.pictures[20].ended["100"] = End("merged", "7")
        self.assert_all_held()

    def test_new_id_is_allowed_only_if_the_ghost_rule_forced_the_end(self) -> None:
        for return_step, expected_count in ((20, 1), (21, 0)):
            self.setUp()
            for step in range(12, STEP_COUNT):
                local_tracks = self.observations[step]
                radar = CUT_RADAR if step < return_step else 5
                local_tracks[radar, 1, 0] = local_tracks.pop((4, 1, 0))
            self.edit_first_track(range(18, return_step), lambda track: [])
            self.pictures[18].ended["100"] = End("lost")
            self.edit_first_track(
                range(return_step, STEP_COUNT),
                lambda track: [track._replace(id="900", sources=(pack_source(5, 1, 0),))],
            )
            findings = self.run_audit()
            self.assertEqual(findings.violations["stable_ids", "id_changed"], expected_count)

    def test_reused_id(self) -> None:
        self.pictures[10].ended["100"] = End("lost")
        self.assert_violation("stable_ids", "id_reused")

    def test_dropped_track(self) -> None:
        self.edit_first_track(range(10, 11), lambda track: [])
        for kind in ("source_unlisted", "id_left_without_end", "end_not_delivered"):
            self.assert_violation("no_silent_drop", kind)

    def test_untrue_end_reasons(self) -> None:
        for end in (End("lost"), End("expired"), End("merged", "7")):
            with self.subTest(end=end):
                self.setUp()
                self.end_first_track(end)
                self.assert_violation("no_silent_drop", "untrue_end_reason")

    def test_wrong_stale_flag(self) -> None:
        self.edit_first_track(range(10, 11), lambda track: [track._replace(stale=True)])
        self.assert_violation("no_silent_drop", "wrong_age")

    def test_fresh_track_of_cut_off_radar(self) -> None:
        tracks = self.pictures[20].tracks
        tracks[-1] = tracks[-1]._replace(age_cycles=0, stale=False)
        self.assert_violation("no_silent_drop", "wrong_age")

    def test_fresh_track_of_radar_with_minority_replica(self) -> None:
        for step in range(CUT_STEP, STEP_COUNT):
            state = self.truth.cycles[FIRST_CYCLE + step]
            state.losses = {link: loss for link, loss in state.losses.items() if 3 not in link}
            state.losses |= {(3, CUT_RADAR): 0.1, (CUT_RADAR, 3): 0.1}
        self.test_fresh_track_of_cut_off_radar()

    def test_predicted_tracks(self) -> None:
        for picture in self.pictures:
            picture.tracks = [
                track._replace(lat=round(track.lat, 2), lon=5.0) for track in picture.tracks
            ]
        self.assert_violation("no_silent_drop", "not_fresh")

    def test_missing_reset(self) -> None:
        self.partial_pictures[10].partition = (CUT_RADAR, FIRST_CYCLE + 18)
        self.assert_violation("no_silent_drop", "missing_reset")

    def test_reset_of_a_radar_does_not_replace_an_end(self) -> None:
        self.partial_pictures[-1].tracks = []
        self.partial_pictures[-1].reset = True
        self.assert_count("no_silent_drop", "end_not_delivered", 1)

    def test_global_picture_without_majority(self) -> None:
        for step in range(20, STEP_COUNT):
            self.truth.cycles[FIRST_CYCLE + step].running -= {2, 3}
        self.assert_violation("partial_label", "false_global")

    def test_partition_without_picture(self) -> None:
        self.fail_requests(self.list_exchanges("poll", CUT_RADAR)[:6])
        self.assert_violation("partial_label", "no_partial")

    def test_partition_without_its_target(self) -> None:
        self.partial_pictures[10].tracks = []
        self.assert_violation("partial_label", "missing_target")

    def test_overloaded_head(self) -> None:
        self.list_exchanges("status", 4)[20].head_load = 201
        self.assert_violation("balance", "head_overloaded")

    def test_too_few_heads(self) -> None:
        for radar in RADARS:
            local_tracks = self.observations[20]
            local_tracks[radar, 1, 99] = local_tracks[4, 1, 0]
            self.list_exchanges("status", radar)[20].head_load = None
        self.assert_violation("balance", "too_few_heads")

    def test_ambiguous_cases_are_limited(self) -> None:
        self.targets[10][99] = self.targets[10][0]
        self.observations[10][5, 1, 99] = self.observations[10][4, 1, 0]._replace(target=99)
        self.edit_first_track(range(10, 11), lambda track: [track._replace(lat=60.002)])
        findings = self.run_audit()
        self.assertEqual(findings.ambiguous["exactly_once"], 1)
        self.assertEqual(findings.count_violations("exactly_once"), 0)
        self.assertFalse(findings.is_held("exactly_once"))

    def test_unwritable_replica_is_excused(self) -> None:
        self.fail_requests(self.list_exchanges("poll", 2)[10:16])
        for fault, expected_count in (
            (Fault("disk_full", 2, 10, 16), 0),
            (Fault("disk_full", 3, 10, 16), 1),
            (Fault("slow_disk", 2, 10, 16, 600), 0),
            (Fault("slow_disk", 2, 10, 16, 500), 1),
        ):
            with self.subTest(fault=fault):
                self.truth.faults = [fault]
                self.assert_count("exactly_once", "picture_gap", expected_count)

    def test_cycle_offset_needs_a_majority_of_clocks_ahead(self) -> None:
        for picture in self.pictures[10:]:
            picture.cycle, picture.cycle_offset = picture.cycle + 3600, 3600
        self.truth.faults = [Fault("clock_skew", 1, 8, 10, 3.6e6)]
        self.assert_count("api", "wrong_cycle_offset", 1)
        self.truth.faults.append(Fault("clock_skew", 2, 8, 10, 3.6e6))
        self.assert_all_held()

    def test_decreasing_cycle_offset(self) -> None:
        self.truth.faults = [Fault("clock_skew", root, 8, 10, 3.6e6) for root in ROOTS]
        for step, picture in enumerate(self.pictures[10:], start=10):
            picture.cycle, picture.cycle_offset = picture.cycle + 3600, 3600 - (step >= 15)
        self.assert_count("api", "wrong_cycle_offset", 1)

    def test_time_may_be_wrong_until_10_s_after_a_wrong_majority(self) -> None:
        self.truth.faults = [Fault("clock_skew", root, 8, 10, 3.6e6) for root in ROOTS]
        for step, picture in enumerate(self.pictures[8:], start=8):
            picture.cycle, picture.cycle_offset = picture.cycle + 3600, 3600 * (step >= 20)
        self.assert_all_held()
        self.pictures[20].cycle_offset = 0
        self.assert_violation("partial_label", "false_global")

    def test_area(self) -> None:
        area = replace(self.pictures[9], tracks=self.pictures[9].tracks[:2])
        self.add_answer("area", 1, 9.3, area).bbox = (4, 59, -179, 60.015)
        self.assert_all_held()
        area.tracks = area.tracks[:1]
        self.assert_violation("api", "wrong_area")
        area.tracks = self.pictures[9].tracks[:3]
        self.assert_violation("api", "wrong_area")

    def test_changes_since_after(self) -> None:
        self.add_answer("poll", 4, 9.3, replace(self.pictures[9], ended={"7": End("lost")}))
        self.assert_violation("api", "wrong_ends")
        self.pictures[7].origins["100"] = Origin("split_from", "101")
        self.add_answer("poll", 5, 9.3, self.pictures[9]).requested_cycle = FIRST_CYCLE + 5
        self.assert_violation("api", "wrong_origins")

    def test_saved_cycle_reported_as_absent(self) -> None:
        time_s, cycle = FIRST_CYCLE + 12, FIRST_CYCLE + 9
        self.recording.exchanges.append(Exchange("archive", "saved", 2, time_s, time_s, 404, cycle))
        self.assert_violation("api", "saved_cycle_absent")

    def test_history_continues_through_a_merge(self) -> None:
        self.edit_first_track(range(20, STEP_COUNT), lambda track: [track._replace(id="7")])
        end = self.pictures[20].ended["100"] = End("merged", "7")
        points = [(picture.cycle, picture.tracks[0]) for picture in self.pictures[:26]]
        self.recording.histories["h"] = TrackHistory(points, [(FIRST_CYCLE + 20, "100", end)])
        exchange = Exchange("archive", "history", 1, 0, 0, 200, FIRST_CYCLE + 25, "h")
        self.recording.exchanges.append(replace(exchange, track_id="100"))
        self.assert_all_held()
        del points[20:]
        self.assert_violation("api", "wrong_history")

    def test_partition_ids(self) -> None:
        for picture in self.partial_pictures:
            picture.tracks = [track._replace(id="p29-1") for track in picture.tracks]
        self.assert_violation("api", "id_not_inherited")
        self.pictures[27].tracks[-1] = self.pictures[27].tracks[-1]._replace(id="900")
        self.assert_violation("api", "origin_missing")

    def test_radar_list(self) -> None:
        del self.pictures[20].radars[0]
        self.assert_violation("api", "radar_unlisted")
        self.pictures[20].radars[-1]["age_cycles"] = 0
        self.assert_violation("api", "wrong_radar_age")

    def test_wrong_domains(self) -> None:
        self.pictures[20].radars[0]["domains"] = ["air"]
        self.assert_violation("api", "wrong_domains")
