use super::*;

const ENTRY: NodeId = NodeId(1);
const RADAR: NodeId = NodeId(9);
const HEADS: [NodeId; 2] = [NodeId(10), NodeId(11)];

/// Drives `Detours` as the sink does. Cycle N begins at N seconds.
#[derive(Default)]
struct Driver {
    detours: Detours,
}

impl Driver {
    /// Returns the head of each detour that follows, or `None` for the root merge itself.
    fn receive(
        &mut self,
        time_ms: u64,
        origin: NodeId,
        handle: impl FnOnce(&mut Detours, Instant, Cycle),
    ) -> Vec<Option<NodeId>> {
        let (now, cycle) = (Instant(time_ms * 1000), Cycle(time_ms / 1000));
        self.detours.record_contact(now, cycle, origin, ENTRY);
        handle(&mut self.detours, now, cycle);
        let get_head = |detour| match detour {
            Detour::Head { head, .. } | Detour::Fallback { head, .. } => Some(head),
            Detour::Local(_) => None,
        };
        self.detours.take_detours(now).into_iter().map(get_head).collect()
    }

    fn receive_summary(&mut self, time_ms: u64, head: NodeId) -> Vec<Option<NodeId>> {
        self.receive(time_ms, head, |detours, _, _| detours.record_head(head))
    }

    fn receive_report(&mut self, time_ms: u64, attempt: Attempt) -> Vec<Option<NodeId>> {
        self.receive(time_ms, RADAR, |detours, now, cycle| {
            detours.add_report(now, create_id(cycle), HEADS[0], attempt, &[]);
        })
    }

    fn receive_receipt(&mut self, time_ms: u64, is_head: bool) -> Vec<Option<NodeId>> {
        self.receive(time_ms, HEADS[0], |detours, _, cycle| {
            detours.handle_receipt(create_id(cycle), HEADS[0], is_head);
        })
    }
}

fn create_id(cycle: Cycle) -> MessageId {
    MessageId { cycle, sender: RADAR, sequence: 0 }
}

fn create_driver(heads: &[NodeId]) -> Driver {
    let mut driver = Driver::default();
    for &head in heads {
        driver.receive_summary(4500, head);
    }
    driver
}

#[test]
fn a_partition_root_does_not_wait_for_a_head_that_has_not_joined_it() {
    let mut driver = create_driver(&HEADS[1..]);
    assert_eq!(driver.receive_report(5010, Attempt::Unconfirmed), []);
    let mut driver = create_driver(&HEADS[1..]);
    driver.detours.is_partition = true;
    assert_eq!(driver.receive_report(5010, Attempt::Unconfirmed), [Some(HEADS[1])]);
}

#[test]
fn a_fallback_head_that_confirms_reports_one_after_another_does_not_time_out() {
    let mut driver = Driver { detours: Detours::new_on_replica(2e6) };
    let ids = [0, 1].map(|sequence| MessageId { sequence, ..create_id(Cycle(5)) });
    driver.receive(5010, RADAR, |detours, now, _| {
        ids.into_iter().for_each(|id| detours.add_report(now, id, RADAR, Attempt::None, &[]));
    });
    driver.receive(5110, RADAR, |detours, _, _| detours.handle_receipt(ids[0], RADAR, true));
    assert_eq!(driver.receive(5250, RADAR, |_, _, _| {}), []);
    assert_eq!(driver.receive(5260, RADAR, |_, _, _| {}), [Some(RADAR)]);
    assert_eq!(driver.receive(5900, RADAR, |_, _, _| {}), []);
}

#[test]
fn the_only_head_keeps_its_reports_after_an_outage_of_one_cycle() {
    let mut driver = create_driver(&HEADS[..1]);
    driver.receive_report(5060, Attempt::Unconfirmed);
    assert_eq!(driver.receive_report(6005, Attempt::None), []);
    assert_eq!(driver.receive_summary(6030, HEADS[0]), [Some(HEADS[0])]);
    let heads = driver.receive(6050, HEADS[0], |detours, _, _| {
        detours.handle_receipt(create_id(Cycle(5)), HEADS[0], true);
    });
    assert_eq!(heads, [Some(HEADS[0])]);
}

#[test]
fn overdue_tracks_make_no_second_head_beside_the_only_working_one() {
    let mut driver = Driver { detours: Detours::new_on_replica(2e6) };
    driver.detours.set_totals(NetworkTotals { radar_count: 12, track_count: 900, head_count: 1 });
    driver.receive(4500, HEADS[0], |detours, _, _| detours.record_summary(HEADS[0], 850));
    let heads = driver.receive(5010, RADAR, |detours, now, cycle| {
        detours.add_report(now, create_id(cycle), RADAR, Attempt::Unconfirmed, &[]);
    });
    assert_eq!(heads, [Some(HEADS[0])]);
    assert_eq!(driver.receive(5300, RADAR, |_, _, _| {}), []);
}

#[test]
fn a_head_that_has_resigned_is_not_the_fallback_head() {
    let mut driver = Driver { detours: Detours::new_on_replica(2e6) };
    driver.receive_summary(4500, HEADS[0]);
    driver.receive_report(5005, Attempt::None);
    let id = MessageId { sender: HEADS[0], ..create_id(Cycle(5)) };
    driver.receive(5010, HEADS[0], |detours, now, _| {
        detours.add_report(now, id, HEADS[0], Attempt::None, &[]);
    });
    let heads =
        driver.receive(5030, HEADS[0], |detours, _, _| detours.handle_receipt(id, HEADS[0], false));
    assert_eq!(heads, [Some(RADAR)]);
}

#[test]
fn a_report_is_repeated_to_its_own_head_until_confirmed_and_a_copy_is_ignored() {
    let mut driver = create_driver(&HEADS);
    assert_eq!(driver.receive_report(5010, Attempt::Unconfirmed), [Some(HEADS[0])]);
    assert_eq!(driver.receive_report(5020, Attempt::Unconfirmed), []);
    assert_eq!(driver.receive_summary(5500, HEADS[0]), [Some(HEADS[0])]);
    assert_eq!(driver.receive_receipt(5510, true), []);
    assert_eq!(driver.receive_summary(5900, HEADS[0]), []);
    assert_eq!(driver.receive_report(6010, Attempt::None), [Some(HEADS[0])]);
}

#[test]
fn after_a_cycle_without_a_receipt_only_untried_reports_go_to_a_substitute() {
    for (attempt, expected) in [(Attempt::None, HEADS[1]), (Attempt::Unconfirmed, HEADS[0])] {
        let mut driver = create_driver(&HEADS);
        driver.receive_report(5010, Attempt::Unconfirmed);
        for head in HEADS {
            driver.receive_summary(5500, head);
        }
        let mut heads = driver.receive_report(6010, attempt);
        heads.extend(driver.receive_summary(6110, HEADS[1]));
        assert_eq!(heads, [Some(expected)]);
    }
}

#[test]
fn a_report_is_combined_if_the_only_head_is_heard_but_confirms_nothing() {
    let mut driver = create_driver(&HEADS[..1]);
    driver.receive_report(5010, Attempt::Unconfirmed);
    driver.receive_summary(5500, HEADS[0]);
    assert_eq!(driver.receive_report(6010, Attempt::None), []);
    assert_eq!(driver.receive(6100, RADAR, |_, _, _| {}), [None]);
}

#[test]
fn a_failed_head_that_confirms_an_old_report_in_time_keeps_its_range() {
    let mut driver = create_driver(&HEADS);
    driver.receive_report(5010, Attempt::Unconfirmed);
    driver.receive_summary(5100, HEADS[0]);
    assert_eq!(driver.receive_report(6010, Attempt::None), []);
    assert_eq!(driver.receive_summary(6030, HEADS[0]), [Some(HEADS[0])]);
    let heads = driver.receive(6050, HEADS[0], |detours, _, _| {
        detours.handle_receipt(create_id(Cycle(5)), HEADS[0], true);
    });
    assert_eq!(heads, [Some(HEADS[0])]);
}

#[test]
fn a_replica_without_heads_combines_a_report_only_if_the_fallback_head_times_out() {
    for (is_confirmed, expected) in
        [(true, [vec![], vec![]]), (false, [vec![Some(RADAR)], vec![None]])]
    {
        let mut driver = Driver { detours: Detours::new_on_replica(2e6) };
        assert_eq!(driver.receive_report(5010, Attempt::Refused), [Some(RADAR)]);
        driver.receive(5030, RADAR, |detours, _, cycle| {
            detours.handle_receipt(create_id(cycle), RADAR, is_confirmed);
        });
        assert_eq!(
            [5160, 5310].map(|time_ms| driver.receive(time_ms, RADAR, |_, _, _| {})),
            expected
        );
    }
}

#[test]
fn a_distant_fallback_head_has_its_round_trip_to_confirm_a_report() {
    let mut driver = Driver { detours: Detours::new_on_replica(2e6) };
    driver.receive(5010, RADAR, |detours, now, cycle| {
        detours.record_round_trip(RADAR, Duration::from_millis(400));
        detours.add_report(now, create_id(cycle), RADAR, Attempt::None, &[]);
    });
    assert_eq!(driver.detours.next_deadline(), Instant(5_610_000));
}

#[test]
fn overdue_tracks_go_to_a_second_head_if_the_first_does_not_confirm_them() {
    let mut driver = create_driver(&HEADS);
    let mut heads = driver.receive(5010, RADAR, |detours, now, cycle| {
        detours.add_report(now, create_id(cycle), RADAR, Attempt::Unconfirmed, &[]);
    });
    for time_ms in [5210, 5900] {
        heads.extend(driver.receive(time_ms, RADAR, |_, _, _| {}));
    }
    heads.sort();
    assert_eq!(heads, HEADS.map(Some));
}

#[test]
fn a_refused_report_goes_to_a_substitute_or_else_is_combined() {
    for (heads, expected) in [(&HEADS[..], Some(HEADS[1])), (&HEADS[..1], None)] {
        let mut driver = create_driver(heads);
        driver.receive_report(5010, Attempt::None);
        assert_eq!(driver.receive_receipt(5030, false), [expected]);
    }
}

#[test]
fn the_picture_waits_only_for_the_reports_of_a_silent_head() {
    for (heads, expected) in [(&HEADS[..], None), (&HEADS[1..], Some(Instant(5_360_000)))] {
        let mut driver = create_driver(heads);
        driver.receive_report(5010, Attempt::None);
        assert_eq!(driver.detours.estimate_completion_time(), expected);
    }
}

#[test]
fn the_only_head_keeps_its_reports_while_it_takes_in_a_normal_load() {
    let mut driver = Driver::default();
    driver.detours.set_totals(NetworkTotals { radar_count: 12, track_count: 900, head_count: 1 });
    let receive_summary = |driver: &mut Driver, time_ms| {
        driver.receive(time_ms, HEADS[0], |detours, _, _| detours.record_summary(HEADS[0], 850))
    };
    receive_summary(&mut driver, 4500);
    driver.receive_report(5010, Attempt::None);
    receive_summary(&mut driver, 5500);
    assert_eq!(driver.receive_report(6010, Attempt::None), [Some(HEADS[0])]);
}

#[test]
fn a_radar_that_has_just_become_its_own_root_is_no_second_head() {
    let mut driver = Driver::default();
    assert_eq!(driver.receive_report(5600, Attempt::None), []);
    assert_eq!(driver.receive(5900, RADAR, |_, _, _| {}), []);
    driver.receive_report(7010, Attempt::None);
    assert_eq!(driver.receive(7300, RADAR, |_, _, _| {}), [None]);
}

#[test]
fn substitutes_are_the_heads_that_report_first() {
    let mut driver = Driver::default();
    (0..30).for_each(|index| _ = driver.receive_summary(5020 + index, NodeId(60 - index as u16)));
    for sequence in 0..20 {
        let heads = driver.receive(5060, RADAR, |detours, now, cycle| {
            let id = MessageId { sequence, ..create_id(cycle) };
            detours.add_report(now, id, RADAR, Attempt::None, &[]);
        });
        assert!(matches!(heads[..], [Some(NodeId(53..=60))]), "{heads:?}");
    }
}

#[test]
fn a_far_head_gets_no_repeat_and_keeps_its_reports_until_its_receipt_is_due() {
    let receive_far_summary = |driver: &mut Driver, time_ms| {
        driver.receive(time_ms, HEADS[0], |detours, _, _| {
            detours.record_round_trip(HEADS[0], Duration::from_secs(1));
            detours.record_head(HEADS[0]);
        })
    };
    let mut driver = create_driver(&HEADS);
    receive_far_summary(&mut driver, 4600);
    assert_eq!(driver.receive_report(5100, Attempt::None), [Some(HEADS[0])]);
    assert_eq!(receive_far_summary(&mut driver, 5600), []);
    assert_eq!(driver.receive_report(6100, Attempt::None), [Some(HEADS[0])]);
    assert_eq!(receive_far_summary(&mut driver, 6600), [Some(HEADS[0])]);
}
