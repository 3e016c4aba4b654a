"""Mutants on both sides of the rules for faulty radars, reused numbers and meeting partitions."""

from .checks import check_deliveries
from .fixture import CUT_RADAR, FIRST_CYCLE, STEP_COUNT, RecordedRun
from .recording import End
from .topology import Topology
from .truth import Fault


class ReadingTest(RecordedRun):
    def test_misaligned_radar_is_established_again_after_twenty_cycles(self) -> None:
        self.edit_first_track(range(25, 26), lambda track: [])
        for start_times_s, expected_count in (([5], 1), ([6], 0), ([0, 6], 0)):
            self.truth.faults = [Fault("misalign", 4, start_s, 99) for start_s in start_times_s]
            self.assert_count("exactly_once", "missing_target", expected_count)

    def test_track_is_lost_although_a_cut_off_radar_reuses_its_number(self) -> None:
        track_id = self.pictures[0].tracks[-1].id
        for picture in self.pictures[25:]:
            picture.tracks.pop()
        self.pictures[25].ended[track_id] = End("lost")
        self.assert_count("no_silent_drop", "untrue_end_reason", 1)
        for step in range(12, 20):
            del self.observations[step][CUT_RADAR, 1, self.target_count - 1]
        self.assert_count("no_silent_drop", "untrue_end_reason", 0)

    def test_only_the_first_usable_link_between_partitions_is_a_change(self) -> None:
        visitor = CUT_RADAR - 1
        for step in range(8, STEP_COUNT):
            state = self.truth.cycles[FIRST_CYCLE + step]
            state.losses = {link: 0.1 for link in state.losses if visitor not in link}
            loss = 1 if step < 10 else 0.95 if step < 17 or step == 24 else 0.1
            state.losses |= {(visitor, CUT_RADAR): loss, (CUT_RADAR, visitor): loss}
        topology = Topology(self.truth)
        settled_steps = [
            step
            for step in range(STEP_COUNT)
            if topology.is_partition_settled(CUT_RADAR, FIRST_CYCLE + step, 5)
        ]
        self.assertEqual(settled_steps, [15, 16, *range(22, STEP_COUNT)])

    def test_dead_radar_is_watching_only_within_a_second_of_its_death(self) -> None:
        for step in (20, 21):
            self.truth.cycles[FIRST_CYCLE + step].running.remove(5)
            self.truth.cycles[FIRST_CYCLE + step].dead.add(5)
        for start_s, expected_count in ((20.0, 1), (20.7, 0)):
            self.truth.faults = [Fault("kill", 5, start_s, 22)]
            self.assert_count("true_picture", "false_coverage", expected_count)

    def test_boot_after_the_instant_of_a_picture_owes_it_no_tracks(self) -> None:
        self.truth.cycles[FIRST_CYCLE + 20].running.remove(4)
        self.truth.cycles[FIRST_CYCLE + 20].dead.add(4)
        rows = self.observations[20]
        rows |= {(4, 2, number): row for (radar, _, number), row in rows.items() if radar == 4}
        self.truth.faults = [Fault("kill", 4, 20.2, 20.7)]
        self.assert_count("true_picture", "false_coverage", 0)
        del self.pictures[20].tracks[:3]
        self.assert_count("true_picture", "false_coverage", 1)

    def test_duplicate_counts_from_before_its_target_is_due(self) -> None:
        self.truth.cycles[FIRST_CYCLE + 16].running.remove(4)
        self.edit_first_track(range(17, 21), lambda track: [track, track._replace(id="900")])
        self.assert_count("exactly_once", "duplicate_track", 1)

    def test_merge_into_another_target(self) -> None:
        self.end_first_track(End("merged", "101"))
        self.assert_count("no_silent_drop", "untrue_end_reason", 1)

    def test_reset_excuses_missing_ends_only_after_unseen_pictures(self) -> None:
        self.edit_first_track(range(20, STEP_COUNT), lambda track: [])
        self.pictures[20].reset = True
        self.assert_count("no_silent_drop", "id_left_without_end", 1)
        self.fail_requests(
            [
                exchange
                for exchange in self.recording.exchanges
                if self.recording.pictures.get(exchange.body_digest or "") is self.pictures[19]
            ]
        )
        self.assert_count("no_silent_drop", "id_left_without_end", 0)

    def test_deliveries_alone_show_a_missing_target(self) -> None:
        self.run_audit()
        self.recording.exchanges = [e for e in self.recording.exchanges if e.kind == "poll"]
        findings = check_deliveries(self.recording, self.truth)
        self.assertTrue(all(map(findings.is_held, findings.promises)), findings.format_summary())
        self.edit_first_track(range(10, 11), lambda track: [])
        findings = check_deliveries(self.recording, self.truth)
        self.assertEqual(findings.violations["exactly_once", "missing_target"], 1)
