//! The contract of `Combiner`, and the behaviour of the whole pipeline on arbitrary input.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_pcg::Pcg64;
use trackmesh_fusion::{
    BiasSolver, BiasStatistics, Combiner, LabelTable, Registry, get_bias_prior,
};
use trackmesh_types::*;

const CYCLE: Cycle = Cycle(100);
const LABEL: TrackKey = TrackKey::Labelled(TrackId(7));

/// Returns a report of stationary boats, each with its key and its distance east of the radar.
fn create_report(radar: u16, boats: &[(TrackKey, f64)]) -> RadarReport {
    let create_track = |&(key, east_m): &(TrackKey, f64)| ReportedTrack {
        key,
        domain: Domain::Surface,
        position_m: [east_m, 0.0],
        velocity_mps: [0.0; 2],
        altitude_m: None,
        prediction_s: 0.0,
        acceleration_mps2: 0.0,
        is_steady: false,
        is_redundant: false,
        ages: SourceAges::default(),
        range_sigma_m: 20.0,
        cross_range_sigma_m: 20.0,
        velocity_sigma_mps: 1.0,
        altitude_sigma_m: 60.0,
    };
    RadarReport {
        cycle: CYCLE,
        reporter: Reporter { radar: NodeId(radar), boot: 1, label_version: CYCLE - 1 },
        origin: FixedPoint::default(),
        bias: BiasEstimate::default(),
        tracker_lag_s: 0.0,
        has_slant_velocities: false,
        is_realigned: false,
        tracks: boats.iter().map(create_track).collect(),
    }
}

fn combine_reports(reports: &[RadarReport]) -> Vec<ClusterTrack> {
    let mut combiner = Combiner::default();
    combiner.proposes_labels = true;
    reports.iter().for_each(|report| combiner.add_report(&mut report.clone()));
    combiner.flush(CYCLE).unwrap().tracks
}

fn list_members(track: &ClusterTrack) -> Vec<(u16, Option<TrackNumber>)> {
    track.members.iter().map(|member| (member.reporter.radar.0, member.number)).collect()
}

#[test]
fn a_duplicate_report_counts_once() {
    let reports =
        [1, 2].map(|radar| create_report(radar, &[(LABEL, 1e3), (TrackKey::Unlabelled(3), 5e3)]));
    let expected = combine_reports(&reports);
    assert_eq!(expected.len(), 2);
    assert_eq!(combine_reports(&[reports.clone(), reports].concat()), expected);
}

#[test]
fn responsible_sources_follow_a_redundant_source_that_has_left_alone() {
    let flush_late_sources = |is_redundant| {
        let (mut combiner, mut early) = (Combiner::default(), create_report(1, &[(LABEL, 1030.0)]));
        early.tracks[0].is_redundant = is_redundant;
        combiner.add_report(&mut early);
        assert_eq!(list_members(&combiner.flush(CYCLE).unwrap().tracks[0]), [(1, None)]);
        (2..4).for_each(|radar| combiner.add_report(&mut create_report(radar, &[(LABEL, 1e3)])));
        combiner.flush(CYCLE).map_or(Vec::new(), |report| report.tracks)
    };
    assert_eq!(flush_late_sources(false), []);
    let [fused] = &flush_late_sources(true)[..] else { panic!("expected one row") };
    assert!(fused.members.is_empty() && (fused.estimate.position_m[0] - 1e3).abs() < 5.0);
}

#[test]
fn new_sources_with_a_doubtful_assignment_go_singly() {
    let boats = [(1, 1e3), (2, 1e3), (3, 4e3)].map(|(number, x)| (TrackKey::Unlabelled(number), x));
    let tracks = combine_reports(&[1, 2, 3].map(|radar| create_report(radar, &boats)));
    let sizes: Vec<_> = tracks.iter().map(|track| track.members.len()).collect();
    assert_eq!(sizes, [3, 1, 1, 1, 1, 1, 1]);
    assert_eq!(list_members(&tracks[0]), [1, 2, 3].map(|radar| (radar, Some(3))));
}

#[test]
fn only_sources_without_a_rival_form_a_group() {
    // Source 2 of radar 2 fits both source 2 and source 3 of radar 1.
    let positions_m: [&[f64]; 3] = [&[1000.0, 6000.0, 6060.0], &[1020.0, 6010.0], &[985.0]];
    let reports = Vec::from_iter((1..).zip(positions_m).map(|(radar, east_m)| {
        let keys = (1..).map(TrackKey::Unlabelled);
        create_report(radar, &Vec::from_iter(keys.zip(east_m.iter().copied())))
    }));
    let mut groups: Vec<_> = combine_reports(&reports).iter().map(list_members).collect();
    groups.sort();
    let group = [1, 2, 3].map(|radar| (radar, Some(1)));
    assert_eq!(groups, [&group[..], &[(1, Some(2))], &[(1, Some(3))], &[(2, Some(2))]]);
}

#[test]
fn new_sources_form_proposals_in_a_crowd() {
    // Each boat is within the gates of its neighbours, and each radar holds all of them.
    let boats: Vec<_> =
        (0..15).map(|n| (TrackKey::Unlabelled(n), 1e3 + 130.0 * f64::from(n))).collect();
    let tracks = combine_reports(&[1, 2, 3, 4].map(|radar| create_report(radar, &boats)));
    let mut groups: Vec<_> = tracks.iter().map(list_members).collect();
    groups.sort();
    let expected: Vec<_> = (0..15).map(|n| [1, 2, 3, 4].map(|radar| (radar, Some(n)))).collect();
    assert_eq!(groups, expected);
}

/// Radars 1 and 2 restart the tracks of two boats 160 m apart, and both err towards the other boat.
#[test]
fn restarts_of_two_labelled_tracks_form_no_group() {
    for (other_count, proposes_labels) in [(0, false), (20, false), (0, true), (20, true)] {
        let mut boats = vec![(LABEL, 1e3), (TrackKey::Labelled(TrackId(8)), 1160.0)];
        let create_boat = |id: u64| (TrackKey::Labelled(TrackId(10 + id)), 3e3 + 500.0 * id as f64);
        boats.extend((0..other_count).map(create_boat));
        let mut combiner = Combiner::default();
        combiner.proposes_labels = proposes_labels;
        combiner.add_report(&mut create_report(3, &boats));
        combiner.add_report(&mut create_new_report(1, 1060.0, 0));
        combiner.add_report(&mut create_new_report(2, 1100.0, 0));
        let tracks = combiner.flush(CYCLE).unwrap().tracks;
        let new_rows = tracks.iter().filter(|track| track.label.is_none());
        let expected = [1, 2].map(|radar| vec![(radar, Some(9))]);
        assert_eq!(Vec::from_iter(new_rows.map(list_members)), expected, "{other_count} others");
    }
}

/// Returns a report with one new source, which its radar has held for `held_cycles`.
fn create_new_report(radar: u16, east_m: f64, held_cycles: u32) -> RadarReport {
    let mut report = create_report(radar, &[(TrackKey::Unlabelled(9), east_m)]);
    report.tracks[0].ages.held_cycles = held_cycles;
    report
}

#[test]
fn a_new_source_is_proposed_for_a_label_unless_it_is_young_or_has_two_candidates() {
    let other_label = TrackKey::Labelled(TrackId(8));
    let find_label = |(other_m, east_m, held_cycles)| {
        let labelled = create_report(1, &[(LABEL, 1e3), (other_label, other_m)]);
        let tracks = combine_reports(&[labelled, create_new_report(2, east_m, held_cycles)]);
        tracks.iter().find(|track| list_members(track) == [(2, Some(9))]).unwrap().label
    };
    let labels =
        [(2e3, 1010.0, 5), (2e3, 1990.0, 5), (2e3, 1010.0, 1), (1040.0, 1010.0, 5)].map(find_label);
    assert_eq!(labels, [LABEL.get_label(), other_label.get_label(), None, None]);
}

#[test]
fn the_root_binds_a_proposal_to_its_label_only_if_that_track_fits_and_lacks_its_radar() {
    let count_sources = |(radar, east_m)| {
        let mut registry = Registry::new(Scope::Global, None, 600);
        let mut add_rows = |cycle, tracks| {
            registry.begin_cycle(cycle);
            registry.add_report(&ClusterReport { cycle, origin: FixedPoint::default(), tracks });
            registry.build_picture(cycle)
        };
        let boats = [(TrackKey::Unlabelled(1), 1e3)];
        let first_rows = combine_reports(&[1, 2, 3].map(|radar| create_report(radar, &boats)));
        let label = add_rows(CYCLE, first_rows).tracks[0].id;
        let mut rows = combine_reports(&[create_new_report(radar, east_m, 5)]);
        rows[0].label = Some(label);
        add_rows(CYCLE + 1, rows).find_track(label).unwrap().sources.len()
    };
    assert_eq!([(4, 1010.0), (4, 3e3), (3, 1010.0)].map(count_sources), [4, 3, 3]);
}

#[test]
fn a_repeated_proposal_gives_no_track_the_observation_of_a_member_in_another() {
    let mut registry = Registry::new(Scope::Global, None, 600);
    let mut add_rows = |cycle, tracks| {
        registry.begin_cycle(cycle);
        registry.add_report(&ClusterReport { cycle, origin: FixedPoint::default(), tracks });
        registry.build_picture(cycle)
    };
    let create_rows = |radars: &[u16], east_m, observation_age_s| {
        let boats = [(TrackKey::Unlabelled(1), east_m)];
        let reports: Vec<_> = radars.iter().map(|&radar| create_report(radar, &boats)).collect();
        let mut rows = combine_reports(&reports);
        rows[0].estimate.observation_age_s = observation_age_s;
        rows
    };
    add_rows(
        CYCLE,
        [create_rows(&[1, 2, 3], 1e3, 3.0), create_rows(&[4, 5, 6], 5e3, 0.0)].concat(),
    );
    let picture = add_rows(CYCLE + 1, create_rows(&[1, 2, 3, 4, 5, 6], 1e3, 0.0));
    let ages = picture.tracks.iter().map(|track| (track.age_cycles, track.observation_age_s));
    assert_eq!(ages.collect::<Vec<_>>(), [(0, 4), (0, 1)]);
}

#[test]
fn new_sources_wait_for_their_rivals_while_labelled_tracks_leave() {
    let mut combiner = Combiner::default();
    let boats = [(LABEL, 1e3), (TrackKey::Unlabelled(3), 5e3)];
    combiner.add_report(&mut create_report(1, &boats));
    let [track] = &combiner.flush_labelled(CYCLE).unwrap().tracks[..] else { panic!("one track") };
    assert_eq!(track.label, LABEL.get_label());
    combiner.add_report(&mut create_report(2, &boats));
    let [track] = &combiner.flush(CYCLE).unwrap().tracks[..] else { panic!("one proposal") };
    assert_eq!((track.label, list_members(track)), (None, vec![(1, Some(3)), (2, Some(3))]));
}

#[test]
fn a_supplement_holds_only_what_the_root_lacks() {
    let mut combiner = Combiner::default();
    combiner.add_report(&mut create_report(1, &[(LABEL, 1e3)]));
    combiner.flush(CYCLE).unwrap();
    combiner.add_report(&mut create_report(2, &[(LABEL, 1e3)]));
    assert_eq!(combiner.flush(CYCLE), None);
    combiner.add_report(&mut create_report(3, &[(TrackKey::Unlabelled(9), 1010.0)]));
    let [track] = &combiner.flush(CYCLE).unwrap().tracks[..] else { panic!("expected one track") };
    assert_eq!((track.label, list_members(track)), (None, vec![(3, Some(9))]));
    assert_eq!((track.estimate.position_m[0], track.estimate.velocity_variance), (1010.0, 1.0));
}

#[test]
fn a_supplement_holds_the_altitude_that_the_first_report_lacked() {
    let mut combiner = Combiner::default();
    let row_counts = [(1, None), (2, Some(10.0)), (3, Some(10.0))].map(|(radar, altitude_m)| {
        let mut report = create_report(radar, &[(LABEL, 1e3)]);
        report.tracks[0] = ReportedTrack { domain: Domain::Air, altitude_m, ..report.tracks[0] };
        combiner.add_report(&mut report);
        combiner.flush(CYCLE).map_or(0, |report| report.tracks.len())
    });
    assert_eq!(row_counts, [1, 1, 0]);
}

#[test]
fn a_source_that_is_tentative_or_does_not_fit_keeps_its_own_estimate() {
    let tentative = TrackKey::Tentative(TrackId(7), 5);
    for (key, east_m) in [(LABEL, 2e3), (LABEL, 1140.0), (tentative, 1010.0)] {
        let reports = [(1, (LABEL, 1e3)), (2, (key, east_m)), (3, (LABEL, 1e3))];
        let tracks = combine_reports(&reports.map(|(radar, boat)| create_report(radar, &[boat])));
        let [group, single] = &tracks[..] else { panic!("expected two tracks") };
        assert_eq!(group.label, Some(TrackId(7)));
        // The expected centre of a hull is a few metres beyond its plots.
        assert!((1e3..1005.0).contains(&group.estimate.position_m[0]), "{group:?}");
        assert_eq!((single.label, single.estimate.position_m[0]), (Some(TrackId(7)), east_m));
        assert_eq!(list_members(single), [(2, key.get_number())]);
    }
}

fn draw_number(rng: &mut Pcg64, scale: f64) -> f64 {
    let extremes = [0.0, -1.0, 1e-300, 1e6, 1e300, f64::INFINITY, f64::NAN];
    if rng.random_bool(0.02) { *extremes.choose(rng).unwrap() } else { scale * rng.random::<f64>() }
}

fn draw_report(rng: &mut Pcg64, cycle: Cycle, radar: u16) -> RadarReport {
    let mut report =
        RadarReport { cycle: cycle - rng.random_range(0..8) / 6, ..create_report(radar, &[]) };
    report.reporter.label_version = cycle - rng.random_range(1..3);
    report.reporter.boot += rng.random_range(0..50) / 49;
    report.bias.sigma.heading_deg = draw_number(rng, 0.5) as f32;
    report.bias.mean.clock_s = draw_number(rng, 0.5) as f32;
    for _ in 0..rng.random_range(0..30) {
        let (label, number) = (TrackId(rng.random_range(1..80)), rng.random_range(0..30));
        let keys = [
            TrackKey::Labelled(label),
            TrackKey::Tentative(label, number),
            TrackKey::Unlabelled(number),
        ];
        let is_air = rng.random_bool(0.2);
        report.tracks.push(ReportedTrack {
            key: *keys.choose(rng).unwrap(),
            domain: if is_air { Domain::Air } else { Domain::Surface },
            position_m: [(); 2].map(|()| draw_number(rng, 600.0)),
            velocity_mps: [(); 2].map(|()| draw_number(rng, 5.0)),
            altitude_m: (is_air && rng.random()).then(|| draw_number(rng, 200.0)),
            prediction_s: draw_number(rng, 3.0),
            acceleration_mps2: draw_number(rng, 3.0),
            is_steady: rng.random(),
            is_redundant: rng.random(),
            ages: SourceAges {
                held_cycles: rng.random_range(0..9),
                birth: rng.random_range(0..9),
                coasting_cycles: rng.random_range(0..12) / 10,
            },
            range_sigma_m: draw_number(rng, 40.0),
            cross_range_sigma_m: draw_number(rng, 40.0),
            velocity_sigma_mps: draw_number(rng, 2.0),
            altitude_sigma_m: draw_number(rng, 80.0),
        });
    }
    report
}

#[test]
fn arbitrary_reports_never_give_a_source_to_two_tracks() {
    for seed in 0..300 {
        let mut rng = Pcg64::seed_from_u64(seed);
        let mut heads = [Combiner::default(), Combiner::default()];
        let mut registry = Registry::new(Scope::Global, None, 10);
        let mut tables: [LabelTable; 6] = Default::default();
        for cycle in (0..20).map(|offset| CYCLE + offset) {
            for index in 0..12 {
                let (mut report, head) =
                    (draw_report(&mut rng, cycle, index % 6), &mut heads[rng.random_range(0..2)]);
                let report_cycle = report.cycle;
                head.add_report(&mut report);
                if let Some(report) =
                    rng.random_bool(0.4).then(|| head.flush(report_cycle)).flatten()
                {
                    registry.add_report(&report);
                }
            }
            let picture = registry.build_picture(cycle);
            for (radar, table) in (0..).zip(&mut tables) {
                table.record_list(cycle, (0..30).filter(|_| rng.random_bool(0.9)));
                let request = table.create_request(cycle, 1, None, Scope::Global);
                registry
                    .handle_sync(NodeId(radar), &request, cycle)
                    .map(|u| table.apply_update(&u));
            }
            registry.reassociate(cycle);
            let is_live = |track: &&Track| picture.ending.iter().all(|(id, _)| *id != track.id);
            let mut sources: Vec<_> =
                picture.tracks.iter().filter(is_live).flat_map(|t| t.sources.iter()).collect();
            sources.sort();
            assert!(sources.windows(2).all(|pair| pair[0] != pair[1]), "seed {seed}");
            let has_unique_radars =
                |track: &Track| track.sources.windows(2).all(|s| s[0].radar < s[1].radar);
            assert!(picture.tracks.iter().all(has_unique_radars), "seed {seed}");
        }
    }
}

#[test]
fn mutated_statistics_never_give_an_estimate_that_is_not_finite() {
    let mut rng = Pcg64::seed_from_u64(1);
    let (mut combiner, mut solver) = (Combiner::default(), BiasSolver::new());
    let boats: Vec<_> =
        (1..20).map(|n| (TrackKey::Labelled(TrackId(n)), 300.0 * n as f64)).collect();
    for radar in 0..6 {
        combiner.add_report(&mut RadarReport {
            bias: get_bias_prior(),
            ..create_report(radar, &boats)
        });
    }
    combiner.flush(CYCLE);
    let original = postcard::to_stdvec(&combiner.take_bias_statistics(CYCLE)).unwrap();
    let mut estimate_count = 0;
    for offset in 0..3000 {
        let share = *[0.0, 0.01, 0.1, 1.0].choose(&mut rng).unwrap();
        let mutate = |&byte: &u8| if rng.random_bool(share) { rng.random() } else { byte };
        let bytes: Vec<u8> = original.iter().map(mutate).collect();
        solver.add_statistics(
            &postcard::from_bytes::<Vec<BiasStatistics>>(&bytes).unwrap_or_default(),
        );
        solver.solve(CYCLE + offset);
        for BiasEstimate { mean, sigma, .. } in
            (0..6).filter_map(|id| solver.get_estimate(NodeId(id)))
        {
            assert!(
                mean.heading_deg.abs() <= 20.0 && mean.position_m[0].abs() <= 800.0,
                "{mean:?}"
            );
            assert!(sigma.heading_deg > 0.0 && sigma.heading_deg <= 0.5, "{sigma:?}");
            estimate_count += 1;
        }
    }
    assert!(estimate_count > 3000);
}

#[test]
fn one_impossible_speed_does_not_outweigh_radars_that_agree() {
    assert_speeds_are_rejected(&[(55.0, 3), (510.0, 3), (510.0, 2)]);
}

/// The newest observation of a possible acceleration counts as the start of a manoeuvre.
#[test]
#[should_panic(expected = "one radar sets the speed")]
fn one_possible_speed_does_not_outweigh_radars_that_agree() {
    assert_speeds_are_rejected(&[(4.5, 3)]);
}

/// Each case has the speed that one radar gives a stationary boat, and the number of radars.
fn assert_speeds_are_rejected(cases: &[(f64, u16)]) {
    for &(speed_mps, radar_count) in cases {
        let create_radar_report = |radar| {
            let mut report = create_report(radar, &[(LABEL, 1e3)]);
            let track = &mut report.tracks[0];
            track.prediction_s = if radar == 0 { 0.1 } else { 0.9 };
            if radar == 0 {
                (track.velocity_mps[1], track.acceleration_mps2) = (speed_mps, speed_mps);
            }
            report
        };
        let tracks = combine_reports(&Vec::from_iter((0..radar_count).map(create_radar_report)));
        assert!(tracks[0].estimate.velocity_mps[1] < 0.5, "one radar sets the speed: {tracks:?}");
    }
}

/// Returns the RMS error of three sources of ten, whose errors keep `correlation` from one cycle to the
/// next. With `has_deferred_sources`, the other seven follow in every third cycle.
fn measure_error_m(correlation: f64, has_deferred_sources: bool) -> f64 {
    let (mut rng, mut combiner) = (Pcg64::seed_from_u64(1), Combiner::default());
    let (mut errors_m, mut squares) = ([[0.0; 100]; 10], Vec::new());
    for cycle in (0..40).map(|index| CYCLE + index) {
        let mut reports = (0..).zip(&mut errors_m).map(|(radar, errors_m)| {
            let boats = (0..).zip(errors_m).map(|(index, error_m): (u32, &mut f64)| {
                let noise_m = rng.random_range(-30.0..30.0) * (1.0 - correlation.powi(2)).sqrt();
                *error_m = correlation * *error_m + noise_m;
                (
                    TrackKey::Labelled(TrackId(index.into())),
                    1e3 + f64::from(index) * 100.0 + *error_m,
                )
            });
            RadarReport { cycle, ..create_report(radar, &Vec::from_iter(boats)) }
        });
        reports.by_ref().take(3).for_each(|mut report| combiner.add_report(&mut report));
        for track in combiner.flush(cycle).unwrap().tracks {
            let true_east_m = 1e3 + track.label.unwrap().0 as f64 * 100.0;
            let error_m = track.estimate.position_m[0] - true_east_m;
            squares.extend((cycle >= CYCLE + 20).then_some(error_m * error_m));
        }
        let is_due = has_deferred_sources && cycle.0.is_multiple_of(3);
        reports.filter(|_| is_due).for_each(|mut report| combiner.add_deferred_report(&mut report));
        combiner.flush(cycle);
        combiner.take_bias_statistics(cycle);
    }
    (squares.iter().sum::<f64>() / squares.len() as f64).sqrt()
}

#[test]
fn deferred_sources_correct_later_cycles_as_far_as_the_errors_last() {
    let [lasting_ratio, white_ratio] = [0.9, 0.0].map(|correlation| {
        measure_error_m(correlation, true) / measure_error_m(correlation, false)
    });
    assert!(lasting_ratio < 0.8 && white_ratio < 1.01, "{lasting_ratio}, {white_ratio}");
}
