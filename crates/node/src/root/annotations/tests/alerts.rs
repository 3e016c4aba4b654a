//! Each evaluation has only the saved picture, as that of a new leader has.

use AlertKind::*;

use super::*;

fn create_log(rule: AlertRule) -> Log {
    let zone =
        ZoneFields { kind: ZoneKind::Alert(rule), ..build_zone(20_000.0, ZoneFilter::default()) };
    Log::create_with_zone(Vec::new(), zone)
}

fn build_vessel(id: u64, [east_m, north_m]: [f64; 2], velocity_mps: [f64; 2]) -> Track {
    let velocity_dm_s = velocity_mps.map(|speed_mps| (speed_mps * 10.0).round() as _);
    Track { position: locate_point(east_m, north_m), velocity_dm_s, ..build_track(id, 0.0) }
}

fn add_transponder(track: Track, mmsi: u32, status: TransponderStatus) -> Track {
    let transponder = Some(Transponder::new(TransponderId::Mmsi(mmsi), status));
    Track { identity: Some(Identity { transponder, ..Default::default() }.into()), ..track }
}

/// Appends `duration_s` pictures. Returns the second of each new alarm, and its tracks.
fn list_alarms(
    log: &mut Log,
    duration_s: u32,
    list_tracks: impl Fn(f64) -> Vec<Track>,
) -> Vec<(u32, Vec<u64>)> {
    let mut alarms = Vec::new();
    for time_s in 0..duration_s {
        let old_revision = log.picture.annotations.revision;
        log.append_ends(list_tracks(time_s.into()), &[]);
        for alarm in log.picture.annotations.alarms.iter().filter(|it| it.id > old_revision) {
            let AlarmCause::Alert { zone: 1, other, .. } = alarm.cause else { panic!("{alarm:?}") };
            alarms.push((time_s, [alarm.track].into_iter().chain(other).map(|id| id.0).collect()));
        }
    }
    alarms
}

/// Each alarm of `expected` may be up to 11 s late: two tests, and the picture that saves it.
#[track_caller]
fn assert_alarms(actual: Vec<(u32, Vec<u64>)>, expected: &[(u32, &[u64])]) {
    assert_eq!(actual.len(), expected.len(), "{actual:?}");
    for ((time_s, ids), &(expected_s, expected_ids)) in actual.iter().zip(expected) {
        assert!(
            (expected_s..=expected_s + 11).contains(time_s) && ids == expected_ids,
            "{actual:?}"
        );
    }
}

#[test]
fn a_closest_approach_raises_one_alarm_unless_it_is_wide_slow_or_in_the_air() {
    let rule = AlertRule {
        distance_m: Some(100),
        duration_s: Some(60),
        ..AlertRule::new(ClosestApproach)
    };
    let alarms = list_alarms(&mut create_log(rule), 400, |time_s| {
        // Each pair passes at 200 s.
        let build_pair = |id, north_m, miss_m, speeds_mps: [f64; 2]| {
            [(0, 0.0), (1, miss_m)].map(|(index, offset_m)| {
                let speed_mps = speeds_mps[index];
                build_vessel(
                    id + index as u64,
                    [speed_mps * (time_s - 200.0), north_m + offset_m],
                    [speed_mps, 0.0],
                )
            })
        };
        [
            build_pair(1, 0.0, 90.0, [8.0, -8.0]),
            build_pair(3, 2000.0, 110.0, [8.0, -8.0]),
            build_pair(5, 4000.0, 10.0, [8.0, 7.0]),
            build_pair(7, 6000.0, 10.0, [8.0, 0.0]),
            build_pair(9, 8000.0, 10.0, [30.0, -30.0])
                .map(|it| Track { domain: Domain::Air, ..it }),
            build_pair(11, 30_000.0, 10.0, [8.0, -8.0]),
        ]
        .concat()
    });
    // They are within 100 m from 197.3 s on, and the next picture saves the alarm.
    assert_eq!(alarms, [(139, vec![1, 2])]);
}

#[test]
fn the_grid_finds_the_approaches_that_a_test_of_all_pairs_finds() {
    let rule =
        AlertRule { distance_m: Some(60), duration_s: Some(40), ..AlertRule::new(ClosestApproach) };
    let states = Vec::from_iter((1..=150).map(|id| {
        let [a, b, c, d] =
            [2.0, 3.0, 5.0, 7.0].map(f64::sqrt).map(|factor| (f64::from(id * id) * factor).sin());
        ([a * 2000.0, b * 2000.0], [(c * 20.0).round() + 3.0f64.copysign(c), (d * 20.0).round()])
    }));
    let tracks = Vec::from_iter((1..).zip(&states).map(|(id, &(p, v))| build_vessel(id, p, v)));
    let alarms = list_alarms(&mut create_log(rule), 15, |_| tracks.clone());
    let mut certain_count = 0;
    for (first, second) in (0..150).flat_map(|second| (0..second).map(move |first| (first, second)))
    {
        let [(p, v), (q, w)] = [states[first], states[second]];
        let measure_distance_m =
            |t: f64| (q[0] - p[0] + (w[0] - v[0]) * t).hypot(q[1] - p[1] + (w[1] - v[1]) * t);
        let min_m = (0..=4000)
            .map(|step| measure_distance_m(f64::from(step) / 100.0))
            .fold(f64::MAX, f64::min);
        let is_raised = alarms.iter().any(|it| it.1 == [first as u64 + 1, second as u64 + 1]);
        let is_closing =
            min_m < measure_distance_m(0.0) - 2.0 && (w[0] - v[0]).hypot(w[1] - v[1]) > 2.6;
        let is_certain = min_m < 58.0 && is_closing;
        assert!(if is_raised { min_m < 62.0 } else { !is_certain }, "{first}, {second}: {min_m} m");
        certain_count += usize::from(is_certain);
    }
    assert!(certain_count > 20, "{certain_count}");
}

#[test]
fn a_circling_vessel_loiters_once_and_a_passing_or_moored_one_never() {
    let alarms = list_alarms(&mut create_log(AlertRule::new(Loitering)), 4000, |time_s| {
        let (sin, cos) = (time_s / 100.0).sin_cos();
        vec![
            build_vessel(1, [300.0 * sin, 300.0 * cos], [3.0 * cos, -3.0 * sin]),
            build_vessel(2, [1.5 * time_s, 5000.0], [1.5, 0.0]),
            build_vessel(3, [30.0 * sin, 9000.0], [2.0 * cos, 0.0]),
        ]
    });
    // The alarm comes with the next 100 m of its path.
    assert!(matches!(&alarms[..], [(1800..=1850, ids)] if ids == &[1]), "{alarms:?}");
}

#[test]
fn two_vessels_that_arrive_and_lie_together_are_one_rendezvous_and_moored_neighbours_none() {
    let alarms = list_alarms(&mut create_log(AlertRule::new(Rendezvous)), 6000, |time_s| {
        let (distance_m, speed_mps) =
            (5.0 * (200.0 - time_s).max(0.0), if time_s < 200.0 { 5.0 } else { 0.0 });
        vec![
            build_vessel(1, [-distance_m, 0.0], [speed_mps, 0.0]),
            build_vessel(2, [distance_m, 20.0], [-speed_mps, 0.0]),
            build_vessel(3, [distance_m, 5000.0], [-speed_mps, 0.0]),
            build_vessel(4, [0.0, 5020.0], [0.0; 2]),
            build_vessel(5, [20.0, 5020.0], [0.0; 2]),
        ]
    });
    assert_alarms(alarms, &[(1100, &[1, 2])]);
}

#[test]
fn going_dark_and_a_false_position_raise_one_alarm_for_each_episode() {
    for (kind, status) in [
        (GoingDark, TransponderStatus::Silent),
        (FalsePosition, TransponderStatus::Disagrees),
        (FalsePosition, TransponderStatus::Unseen),
    ] {
        let rule = AlertRule { duration_s: Some(100), ..AlertRule::new(kind) };
        let alarms = list_alarms(&mut create_log(rule), 1000, |time_s| {
            // Too short; long enough; the same episode after 50 s; a new one after 200 s.
            let periods_s = [0.0..80.0, 200.0..400.0, 450.0..600.0, 800.0..1000.0];
            let is_abnormal = periods_s.iter().any(|period| period.contains(&time_s));
            let status = if is_abnormal { status } else { TransponderStatus::Confirmed };
            let moored = add_transponder(
                build_vessel(2, [900.0, 0.0], [2.0, 0.0]),
                2,
                TransponderStatus::Silent,
            );
            vec![
                add_transponder(build_track(1, 5.0 * time_s), 1, status),
                moored,
                build_track(3, 500.0),
            ]
        });
        assert_alarms(alarms, &[(300, &[1]), (900, &[1])]);
    }
}

#[test]
fn a_dwell_outlasts_a_stale_period_and_a_merge_and_ends_with_its_zone() {
    let rule = AlertRule { duration_s: Some(600), ..AlertRule::new(Dwell) };
    let log = &mut create_log(rule);
    let list_tracks = |time_s: f64| {
        vec![Track { age_cycles: (100.0..400.0).contains(&time_s).into(), ..build_track(5, 0.0) }]
    };
    assert_alarms(list_alarms(log, 500, list_tracks), &[]);
    log.append_ends(vec![build_track(2, 0.0)], &[(5, EndReason::Merged { into: TrackId(2) })]);
    assert_alarms(list_alarms(log, 200, |_| vec![build_track(2, 0.0)]), &[(99, &[2])]);
    log.append_ends(vec![build_track(1, 0.0)], &[(2, EndReason::Merged { into: TrackId(1) })]);
    assert_alarms(list_alarms(log, 700, |_| vec![build_track(1, 0.0)]), &[]);
    log.put_zone(1, None, None).unwrap();
    log.append_tracks(vec![build_track(1, 0.0)]);
    assert!(log.list_open_alarms().is_empty() && log.picture.root_state.tables.is_empty());
}

#[test]
fn a_watch_list_reports_an_address_that_it_had_never_seen() {
    let rule = AlertRule { addresses: vec![TransponderId::Mmsi(7)], ..AlertRule::new(WatchList) };
    let alarms = list_alarms(&mut create_log(rule), 400, |time_s| {
        let ids = if time_s < 100.0 { 6..7 } else { 6..8 };
        ids.map(|id| {
            add_transponder(build_track(id, 0.0), id as u32, TransponderStatus::Unverified)
        })
        .collect()
    });
    assert_alarms(alarms, &[(100, &[7])]);
}

#[test]
fn a_rule_has_only_the_limits_of_its_kind() {
    let cases = [
        (AlertRule::new(WatchList), "addresses has 0 entries"),
        (AlertRule { distance_m: Some(5), ..AlertRule::new(Dwell) }, "dwell takes no distance_m"),
        (AlertRule { distance_m: Some(0), ..AlertRule::new(Loitering) }, "distance_m of loitering"),
        (AlertRule { duration_s: Some(1801), ..AlertRule::new(ClosestApproach) }, "1..=1800"),
    ];
    for (rule, expected) in cases {
        let fields = Some(ZoneFields {
            kind: ZoneKind::Alert(rule),
            ..build_zone(9.0, ZoneFilter::default())
        });
        let message = format!(
            "{:?}",
            AnnotationEdit::Zone { id: 1, fields, expected_revision: None }.validate()
        );
        assert!(message.contains(expected), "{message}");
    }
}

fn list_overloads(log: &Log) -> Vec<u64> {
    let alarms = log.picture.annotations.alarms.iter();
    let overloads = alarms.filter(|alarm| alarm.cause.get_name() == "overload");
    overloads.filter_map(|alarm| alarm.cause.get_zone()).collect()
}

#[test]
fn a_closest_approach_with_a_short_duration_raises_its_alarm_at_any_phase() {
    let rule = AlertRule { duration_s: Some(3), ..AlertRule::new(ClosestApproach) };
    let alarms = list_alarms(&mut create_log(rule), 40, |time_s| {
        let build_track = |id: u64| {
            let (index, sign) =
                (((id - 1) / 2) as f64, if id.is_multiple_of(2) { 1.0 } else { -1.0 });
            let position_m = [sign * 10.0 * (20.0 + index - time_s), 3000.0 * index + 5.0 * sign];
            build_vessel(id, position_m, [-10.0 * sign, 0.0])
        };
        (1..=10).map(build_track).collect()
    });
    let expected = (0..5).map(|index| (17 + index as u32, vec![2 * index + 1, 2 * index + 2]));
    assert_eq!(alarms, Vec::from_iter(expected));
}

#[test]
fn a_course_loiters_if_it_is_within_the_distance_of_any_point() {
    let rule = AlertRule { duration_s: Some(1500), ..AlertRule::new(Loitering) };
    let alarms = list_alarms(&mut create_log(rule), 2000, |time_s| {
        let (sin, cos) = (time_s / 100.0).sin_cos();
        // The corners of a triangle are over half of its side from any point.
        let follow_triangle = |radius_m: f64, north_m: f64| {
            let (index, share) = ((time_s / 200.0).floor(), (time_s / 200.0).fract());
            let [from, to] =
                [index, index + 1.0].map(|it| (it * std::f64::consts::TAU / 3.0).sin_cos());
            let mix = |from: f64, to: f64| radius_m * (from + share * (to - from));
            [mix(from.0, to.0), north_m + mix(from.1, to.1)]
        };
        let positions_m = [
            [950.0 * sin, 950.0 * cos],
            [1050.0 * sin, 3000.0 + 1050.0 * cos],
            [950.0 * sin, 6000.0],
            follow_triangle(950.0, 9000.0),
            follow_triangle(1120.0, 12_000.0),
        ];
        (1..).zip(positions_m).map(|(id, it)| build_vessel(id, it, [9.0, 0.0])).collect()
    });
    assert_eq!(
        BTreeSet::from_iter(alarms.iter().map(|it| it.1[0])),
        [1, 3, 4].into(),
        "{alarms:?}"
    );
    assert!(
        alarms.len() == 3 && alarms.iter().all(|it| (1500..1550).contains(&it.0)),
        "{alarms:?}"
    );
}

#[test]
fn travel_outside_the_zone_or_its_filter_counts_for_a_rendezvous() {
    let filter = ZoneFilter { max_speed_cm_s: Some(100), ..ZoneFilter::default() };
    for (half_side_m, filter) in [(100.0, ZoneFilter::default()), (20_000.0, filter)] {
        let kind =
            ZoneKind::Alert(AlertRule { duration_s: Some(60), ..AlertRule::new(Rendezvous) });
        let zone = ZoneFields { kind, ..build_zone(half_side_m, filter) };
        let alarms = list_alarms(&mut Log::create_with_zone(Vec::new(), zone), 400, |time_s| {
            let distance_m = 15.0 * (200.0 - time_s).max(0.0);
            let speed_mps = distance_m.min(15.0);
            vec![
                build_vessel(1, [-distance_m, 0.0], [speed_mps, 0.0]),
                build_vessel(2, [distance_m, 20.0], [-speed_mps, 0.0]),
                build_vessel(3, [-distance_m, 20_500.0], [speed_mps, 0.0]),
                build_vessel(4, [distance_m, 20_520.0], [-speed_mps, 0.0]),
            ]
        });
        assert_alarms(alarms, &[(260, &[1, 2])]);
    }
}

#[test]
fn a_rendezvous_outlasts_a_noisy_speed_and_not_a_departure() {
    let rule = AlertRule { duration_s: Some(60), ..AlertRule::new(Rendezvous) };
    let alarms = list_alarms(&mut create_log(rule), 300, |time_s| {
        let distance_m = 15.0 * (200.0 - time_s).max(0.0);
        // Both pairs state over 3 kn for 30 s, and only the second one moves.
        let noise_mps = if (215.0..245.0).contains(&time_s) { 2.6 } else { 0.0 };
        let (speed_mps, north_m) = (distance_m.min(15.0), 5.2 * (time_s - 215.0).clamp(0.0, 30.0));
        vec![
            build_vessel(1, [-distance_m, 0.0], [speed_mps, 0.0]),
            build_vessel(2, [distance_m, 20.0], [-speed_mps, noise_mps]),
            build_vessel(3, [-distance_m, 5000.0 + north_m], [speed_mps, 2.0 * noise_mps]),
            build_vessel(4, [distance_m, 5020.0 + north_m], [-speed_mps, 2.0 * noise_mps]),
        ]
    });
    assert_alarms(alarms, &[(260, &[1, 2])]);
}

#[test]
fn a_rendezvous_needs_a_mean_speed_below_3_kn() {
    let rule = AlertRule { duration_s: Some(120), ..AlertRule::new(Rendezvous) };
    let alarms = list_alarms(&mut create_log(rule), 600, |time_s| {
        // From 100 s, the pairs make 3.6 and 2.7 kn, and state 2.7 kn for 5 s in each 20 s.
        let stated_mps = if time_s >= 100.0 && time_s % 20.0 < 5.0 { 1.4 } else { 2.0 };
        let build_pair = |id: u64, north_m: f64, speed_mps: f64| {
            let east_m = 15.0 * time_s.min(100.0) + speed_mps * (time_s - 100.0).max(0.0);
            [0, 1].map(|index| {
                build_vessel(id + index, [east_m, north_m + 20.0 * index as f64], [stated_mps, 0.0])
            })
        };
        [build_pair(1, 0.0, 1.85), build_pair(3, 5000.0, 1.4)].concat()
    });
    assert_alarms(alarms, &[(220, &[3, 4])]);
}

#[test]
fn a_duration_omits_a_clock_step_and_includes_an_outage() {
    for (is_step, expected_s) in [(true, 85), (false, 0)] {
        let log = &mut create_log(AlertRule { duration_s: Some(100), ..AlertRule::new(Dwell) });
        assert_alarms(list_alarms(log, 15, |_| vec![build_track(1, 0.0)]), &[]);
        let cycle = log.picture.cycle + 3601;
        let mut picture = Picture {
            tracks: log.picture.tracks.clone(),
            previous_cycle: Some(if is_step { cycle - 1 } else { log.picture.cycle }),
            ..Picture::create_empty(cycle, Scope::Global)
        };
        Evaluation::new(log.picture.clone().into()).continue_annotations(&mut picture);
        log.picture = picture;
        assert_alarms(list_alarms(log, 200, |_| vec![build_track(1, 0.0)]), &[(expected_s, &[1])]);
    }
}

#[test]
fn a_zone_with_too_many_pairs_raises_one_overload_alarm_that_its_flood_does_not_displace() {
    // 150 vessels meet as many others, and 5,000 sail side by side.
    for (track_count, west_mps) in [(300, 5.0), (5000, -5.0)] {
        let rule = AlertRule { distance_m: Some(20_000), ..AlertRule::new(ClosestApproach) };
        let log = &mut create_log(rule);
        let tracks = Vec::from_iter((1..=track_count).map(|id| {
            let velocity_mps = [if id <= 150 { 5.0 } else { -west_mps }, 0.0];
            build_vessel(id, [id as f64, 0.0], velocity_mps)
        }));
        (0..8).for_each(|_| log.append_ends(tracks.clone(), &[]));
        assert_eq!(list_overloads(log), [1], "{track_count} tracks");
        let expected_count = if west_mps > 0.0 { MAX_OPEN_COUNT_PER_ZONE } else { 0 };
        assert_eq!(log.list_open_alarms().len(), expected_count + 1);
    }
}

#[test]
fn all_zones_over_300_000_tracks_fit_a_log_entry_and_each_states_its_overload() {
    let tracks = Vec::from_iter((1..=300_000).map(|id| build_track(id, (id % 1000) as f64)));
    let mut log = Log::new(tracks.clone());
    // Loitering has the longest records.
    let kind = ZoneKind::Alert(AlertRule::new(Loitering));
    let zone = ZoneFields { kind, ..build_zone(20_000.0, ZoneFilter::default()) };
    let ids =
        Vec::from_iter((1..=21).filter(|&id| log.put_zone(id, Some(zone.clone()), None).is_ok()));
    (0..5).for_each(|_| log.append_ends(tracks.clone(), &[]));
    assert_eq!((ids.len(), list_overloads(&log)), (20, ids));
    let base = log.picture.clone();
    log.append_ends(tracks, &[]);
    log.picture.root_state.cycle = log.picture.cycle;
    let tables = log.picture.root_state.tables.values();
    assert_eq!(tables.map(|table| table.get_keys().len()).sum::<usize>(), 600_000 + 20);
    assert_eq!(trackmesh_wire::limit_log_entry(&mut log.picture, Some(&base)), Ok(false));
    let entry = trackmesh_wire::encode_log_entry(&log.picture, Some(&base));
    assert!(trackmesh_wire::decode_picture(&entry, Some(&base)) == Ok(log.picture));
}

#[test]
fn the_episodes_of_a_released_leader_continue() {
    let log = &mut create_log(AlertRule { duration_s: Some(100), ..AlertRule::new(Dwell) });
    let tracks = Vec::from_iter((1..=3).map(|id| build_track(id, 0.0)));
    log.picture.tracks = tracks.clone();
    let list_fields =
        |start, is_confirmed| [0, 1, Dwell as i64, start, 0, is_confirmed, 1, 2, 1, 2, start];
    let table = [(1, list_fields(500, 1)), (2, list_fields(950, 0))].into_iter().collect();
    log.picture.root_state.set_table(StateTableId::AlertEpisodes, table);
    assert_alarms(list_alarms(log, 150, |_| tracks.clone()), &[(50, &[2]), (100, &[3])]);
}

#[test]
fn an_alarm_of_a_pair_belongs_to_both_tracks() {
    let log = &mut create_log(AlertRule::new(ClosestApproach));
    let tracks =
        vec![build_vessel(1, [-90.0, 0.0], [5.0, 0.0]), build_vessel(2, [90.0, 0.0], [-5.0, 0.0])];
    assert_eq!(list_alarms(log, 10, |_| tracks.clone()).len(), 1);
    for id in [1, 2].map(TrackId) {
        assert_eq!(log.picture.annotations.select_track(id).map(|it| it.alarms.len()), Some(1));
    }
}

#[test]
fn a_filter_with_which_a_trigger_never_fires_is_refused() {
    let any = ZoneFilter::default();
    let cases = [
        (ClosestApproach, ZoneFilter { domain: Some(Domain::Air), ..any }, false),
        (ClosestApproach, ZoneFilter { max_speed_cm_s: Some(249), ..any }, false),
        (ClosestApproach, ZoneFilter { max_speed_cm_s: Some(250), ..any }, true),
        (Rendezvous, ZoneFilter { min_speed_cm_s: Some(151), ..any }, false),
        (Rendezvous, ZoneFilter { min_speed_cm_s: Some(150), ..any }, true),
        (FalsePosition, ZoneFilter { not_transmitting: true, ..any }, false),
        (Loitering, ZoneFilter { domain: Some(Domain::Air), not_transmitting: true, ..any }, true),
    ];
    for (kind, filter, is_valid) in cases {
        let kind = ZoneKind::Alert(AlertRule::new(kind));
        let fields = Some(ZoneFields { kind, ..build_zone(900.0, filter) });
        let edit = AnnotationEdit::Zone { id: 1, fields, expected_revision: None };
        assert_eq!(edit.validate().is_ok(), is_valid, "{edit:?}");
    }
}

/// The pictures show nothing that tells these ships from ones that are dark on purpose.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a false alarm")]
    fn a_ship_that_appears_in_a_zone_before_its_transponder_is_heard() {
        let filter = ZoneFilter { not_transmitting: true, ..ZoneFilter::default() };
        let mut log = Log::create_with_zone(Vec::new(), build_zone(1000.0, filter));
        log.append_tracks(Vec::new());
        log.append_tracks(vec![build_track(1, 0.0)]);
        log.append_tracks(vec![add_transponder(
            build_track(1, 0.0),
            7,
            TransponderStatus::Confirmed,
        )]);
        assert!(log.list_open_alarms().is_empty(), "a false alarm");
    }

    #[test]
    #[should_panic(expected = "a false alarm")]
    fn a_ship_whose_receivers_are_cut_off() {
        let alarms = list_alarms(&mut create_log(AlertRule::new(GoingDark)), 320, |time_s| {
            vec![add_transponder(build_track(1, 5.0 * time_s), 7, TransponderStatus::Silent)]
        });
        assert!(alarms.is_empty(), "a false alarm");
    }
}
