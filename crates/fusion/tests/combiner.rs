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
        tracks: boats.iter().map(create_track).collect(),
    }
}

fn combine_reports(reports: &[RadarReport]) -> Vec<ClusterTrack> {
    let mut combiner = Combiner::new();
    reports.iter().for_each(|report| combiner.add_report(report.clone()));
    combiner.flush(CYCLE).unwrap().tracks
}

fn list_claims(track: &ClusterTrack) -> Vec<(u16, TrackKey)> {
    track.claims.iter().map(|claim| (claim.reporter.radar.0, claim.key)).collect()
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
fn two_tracks_of_one_radar_at_one_point_stay_two() {
    let boats = [1, 2].map(|number| (TrackKey::Unlabelled(number), 1e3));
    let tracks = combine_reports(&[1, 2, 3].map(|radar| create_report(radar, &boats)));
    assert_eq!(tracks.iter().map(|track| track.claims.len()).collect::<Vec<_>>(), [3, 3]);
}

#[test]
fn aligned_radars_associate_a_crowd_despite_their_offsets() {
    // Of every ten boats, two are as far apart as the offsets of the first and the last radar.
    let get_east_m = |number: u16| match number % 10 {
        1 => 400.0 * f64::from(number - 1) + 60.0,
        _ => 400.0 * f64::from(number),
    };
    // The first radar lacks the eastern boat of each pair, and the last radar the western one.
    let reports = [(1, 30.0, Some(1)), (2, -10.0, None), (3, -30.0, Some(0))].map(
        |(radar, offset_m, missing_index)| {
            let boats: Vec<_> = (0..100)
                .filter(|number| Some(number % 10) != missing_index)
                .map(|number| (TrackKey::Unlabelled(number), 1e3 + get_east_m(number) + offset_m))
                .collect();
            RadarReport { bias: get_bias_prior(), ..create_report(radar, &boats) }
        },
    );
    let count_mixed = |tracks: Vec<ClusterTrack>| {
        let is_mixed = |track: &&ClusterTrack| {
            track.claims.iter().any(|claim| claim.key != track.claims[0].key)
        };
        tracks.iter().filter(is_mixed).count()
    };
    assert!(count_mixed(combine_reports(&reports)) >= 10);
    let mut combiner = Combiner::new();
    reports.into_iter().for_each(|report| combiner.add_report(report));
    combiner.align_radars(CYCLE);
    let tracks = combiner.flush(CYCLE).unwrap().tracks;
    assert_eq!((tracks.len(), count_mixed(tracks)), (100, 0));
}

#[test]
fn aligned_sources_that_lack_most_radars_of_their_crowd_go_to_the_root_alone() {
    let mut combiner = Combiner::new();
    for radar in 1..=6 {
        // The other radars have sent their tracks of the third boat to the next head.
        let boats = [(0, 1e3), (1, 1100.0), (2, 1300.0)];
        let boats = boats.map(|(number, east_m)| (TrackKey::Unlabelled(number), east_m));
        let report = create_report(radar, &boats[..if radar <= 2 { 3 } else { 2 }]);
        combiner.add_report(RadarReport { bias: get_bias_prior(), ..report });
    }
    combiner.align_radars(CYCLE);
    let tracks = combiner.flush(CYCLE).unwrap().tracks;
    assert_eq!(tracks.iter().map(|track| track.claims.len()).collect::<Vec<_>>(), [6, 6, 1, 1]);
}

#[test]
fn a_supplement_holds_only_what_the_root_lacks() {
    let mut combiner = Combiner::new();
    combiner.add_report(create_report(1, &[(LABEL, 1e3)]));
    combiner.flush(CYCLE).unwrap();
    combiner.add_report(create_report(2, &[(LABEL, 1e3)]));
    assert_eq!(combiner.flush(CYCLE), None);
    combiner.add_report(create_report(3, &[(TrackKey::Unlabelled(9), 1010.0)]));
    let [track] = &combiner.flush(CYCLE).unwrap().tracks[..] else { panic!("expected one track") };
    assert_eq!(
        (track.label, list_claims(track)),
        (Some(TrackId(7)), vec![(3, TrackKey::Unlabelled(9))])
    );
    // The estimate covers the new member only.
    assert_eq!((track.estimate.position_m[0], track.estimate.velocity_variance), (1010.0, 1.0));
}

#[test]
fn a_member_that_fits_nowhere_goes_to_the_root_alone() {
    let reports =
        [(1, 1e3), (2, 2e3), (3, 1e3)].map(|(radar, x)| create_report(radar, &[(LABEL, x)]));
    let [group, outlier] = &combine_reports(&reports)[..] else { panic!("expected two tracks") };
    assert_eq!((group.label, group.estimate.position_m[0]), (Some(TrackId(7)), 1e3));
    assert_eq!((outlier.label, list_claims(outlier)), (None, vec![(2, LABEL)]));
}

#[test]
fn a_member_that_fits_poorly_is_referred_although_its_group_has_no_neighbour() {
    let reports =
        [(1, 1e3), (2, 1140.0), (3, 1e3)].map(|(radar, x)| create_report(radar, &[(LABEL, x)]));
    let [referred, group] = &combine_reports(&reports)[..] else { panic!("expected two tracks") };
    assert_eq!((referred.label, list_claims(referred)), (None, vec![(2, LABEL)]));
    assert_eq!((group.label, group.estimate.position_m[0]), (Some(TrackId(7)), 1e3));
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
        let label = TrackKey::Labelled(TrackId(rng.random_range(1..80)));
        let is_air = rng.random_bool(0.2);
        report.tracks.push(ReportedTrack {
            key: if rng.random() { label } else { TrackKey::Unlabelled(rng.random_range(0..30)) },
            domain: if is_air { Domain::Air } else { Domain::Surface },
            position_m: [(); 2].map(|()| draw_number(rng, 600.0)),
            velocity_mps: [(); 2].map(|()| draw_number(rng, 5.0)),
            altitude_m: (is_air && rng.random()).then(|| draw_number(rng, 200.0)),
            prediction_s: draw_number(rng, 3.0),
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
        let mut heads = [Combiner::new(), Combiner::new()];
        let mut registry = Registry::new(Scope::Global, None, 10);
        let mut tables: [LabelTable; 6] = Default::default();
        for cycle in (0..20).map(|offset| CYCLE + offset) {
            for index in 0..12 {
                let (report, head) =
                    (draw_report(&mut rng, cycle, index % 6), &mut heads[rng.random_range(0..2)]);
                let report_cycle = report.cycle;
                head.add_report(report);
                if let Some(report) =
                    rng.random_bool(0.4).then(|| head.flush(report_cycle)).flatten()
                {
                    registry.add_report(&report);
                }
            }
            let picture = registry.build_picture(cycle);
            for (radar, table) in (0..).zip(&mut tables) {
                registry.prepare_next_cycle();
                table.update_numbers(cycle, (0..30).filter(|_| rng.random_bool(0.9)));
                let request = table.create_request(cycle, 1, None, Scope::Global);
                registry
                    .handle_sync(NodeId(radar), &request, cycle)
                    .map(|u| table.apply_update(&u));
                registry.add_samples(&draw_report(&mut rng, cycle, radar));
            }
            while registry.review_associations() {}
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
    let (mut combiner, mut solver) = (Combiner::new(), BiasSolver::new());
    (0..6).for_each(|radar| combiner.add_report(draw_report(&mut rng, CYCLE, radar)));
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
        for BiasEstimate { mean, sigma } in (0..6).filter_map(|id| solver.get_estimate(NodeId(id)))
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
