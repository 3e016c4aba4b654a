//! Runs radars, one head and the root merge in a closed loop, with lost messages and failovers.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use trackmesh_fusion::{
    Combiner, ErrorProfile, LabelTable, Registry, ReportingState, SensorState, SyncRequest,
};
use trackmesh_types::*;

const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);
const ORIGIN: FixedPoint = FixedPoint { lat_e5: 6_300_000, lon_e5: 400_000 };
const STALE_LIMIT_CYCLES: u64 = 30;

/// A radar that holds stationary targets, 1 km apart, under its own track numbers.
#[derive(Default)]
struct Radar {
    boot: Boot,
    labels: LabelTable,
    number_by_target: BTreeMap<u16, TrackNumber>,
    is_cut_off: bool,
    /// The reports to the head are lost, and the requests to the root merge are not.
    has_dead_head: bool,
    loses_requests: bool,
    observation_age_s: u32,
}

struct Network {
    cycle: Cycle,
    radars: Vec<Radar>,
    registry: Registry,
    loss: f64,
    reporting: Option<ReportingState>,
    /// The local tracks that the last cycle sent to the head.
    reported_count: usize,
    rng: Pcg64,
}

impl Network {
    fn new(radar_count: usize, target_count: u16) -> Self {
        let create_radar = |_| Radar {
            number_by_target: (0..target_count).map(|target| (target, target)).collect(),
            ..Radar::default()
        };
        Self {
            cycle: FIRST_CYCLE,
            radars: (0..radar_count).map(create_radar).collect(),
            registry: Registry::new(Scope::Global, None, STALE_LIMIT_CYCLES),
            loss: 0.0,
            reporting: None,
            reported_count: 0,
            rng: Pcg64::seed_from_u64(1),
        }
    }

    fn run_cycles(&mut self, cycle_count: usize) -> Picture {
        (0..cycle_count).map(|_| self.run_cycle()).reduce(|_, picture| picture).unwrap()
    }

    fn run_cycle(&mut self) -> Picture {
        self.send_reports();
        self.close_cycle()
    }

    fn send_reports(&mut self) {
        self.cycle = self.cycle + 1;
        let cycle = self.cycle;
        let mut combiner = Combiner::default();
        self.reported_count = 0;
        for (index, radar) in self.radars.iter_mut().enumerate() {
            radar.labels.update_numbers(cycle, radar.number_by_target.values().copied());
            if !radar.is_cut_off && !self.rng.random_bool(self.loss) {
                let mut report = create_report(NodeId(index as u16), radar, cycle);
                let direct = radar.labels.label_report(&mut report).direct;
                self.reported_count += report.tracks.len();
                let direct_report = Some(RadarReport { tracks: direct, ..report });
                let reports =
                    direct_report.into_iter().chain((!radar.has_dead_head).then_some(report));
                reports.for_each(|mut report| combiner.add_report(&mut report));
            }
        }
        self.registry.begin_cycle(cycle);
        combiner.flush(cycle).iter().for_each(|report| self.registry.add_report(report));
    }

    fn close_cycle(&mut self) -> Picture {
        let picture = self.registry.build_picture(self.cycle);
        self.registry.reassociate(self.cycle);
        self.exchange_labels();
        picture
    }

    fn exchange_labels(&mut self) {
        let (cycle, scope) = (self.cycle, self.registry.get_scope());
        for (index, radar) in self
            .radars
            .iter_mut()
            .enumerate()
            .filter(|(_, radar)| !radar.is_cut_off && !radar.loses_requests)
        {
            let sensor = Some(SensorState {
                alignment: None,
                reporting: self.reporting,
                position: ORIGIN,
                range_m: 100_000,
                domains: DomainSet::ALL,
                is_starting: false,
                unscanned_percent: 0,
                max_observation_age_s: radar.observation_age_s,
                track_count: radar.number_by_target.len() as u32,
                health: RadarHealth { feed_ok: true, ..RadarHealth::default() },
                has_barometric_altitude: false,
            });
            loop {
                let request = radar.labels.create_request(cycle, radar.boot, sensor, scope);
                let is_delivered = !self.rng.random_bool(self.loss);
                let update = is_delivered
                    .then(|| self.registry.handle_sync(NodeId(index as u16), &request, cycle));
                let update = update.flatten().filter(|_| !self.rng.random_bool(self.loss));
                if !update.is_some_and(|update| radar.labels.apply_update(&update)) {
                    break;
                }
            }
        }
    }

    /// Asserts that the fresh tracks list each local track once, under the label that its radar has.
    fn assert_consistent(&self, picture: &Picture) {
        let fresh_tracks = picture.tracks.iter().filter(|track| !track.is_stale());
        let actual: BTreeSet<_> = fresh_tracks
            .flat_map(|track| track.sources.iter().map(|&source| (source, Some(track.id))))
            .collect();
        let expected = self.radars.iter().enumerate().flat_map(|(index, radar)| {
            radar.number_by_target.values().map(move |&number| {
                (
                    Source { radar: NodeId(index as u16), boot: radar.boot, number },
                    radar.labels.get_label(number),
                )
            })
        });
        assert_eq!(actual, expected.collect());
    }
}

fn create_report(id: NodeId, radar: &Radar, cycle: Cycle) -> RadarReport {
    let tracks = radar.number_by_target.iter().map(|(&target, &number)| ReportedTrack {
        key: TrackKey::Unlabelled(number),
        domain: Domain::Surface,
        position_m: [f64::from(target % 50 + 1) * 1000.0, f64::from(target / 50) * 1000.0],
        velocity_mps: [0.0; 2],
        altitude_m: None,
        prediction_s: radar.observation_age_s.into(),
        acceleration_mps2: 0.0,
        is_steady: false,
        ages: SourceAges::default(),
        range_sigma_m: 15.0,
        cross_range_sigma_m: 20.0,
        velocity_sigma_mps: 1.0,
        altitude_sigma_m: 60.0,
    });
    let reporter =
        Reporter { radar: id, boot: radar.boot, label_version: radar.labels.get_version() };
    RadarReport {
        cycle,
        reporter,
        origin: ORIGIN,
        bias: BiasEstimate::default(),
        tracker_lag_s: 0.0,
        has_slant_velocities: false,
        tracks: tracks.collect(),
    }
}

fn list_ids(picture: &Picture) -> Vec<TrackId> {
    picture.tracks.iter().map(|track| track.id).collect()
}

#[test]
fn a_table_larger_than_one_update_arrives_in_one_cycle() {
    let mut network = Network::new(2, 2500);
    let picture = network.run_cycle();
    assert_eq!(picture.tracks.len(), 2500);
    network.assert_consistent(&picture);
}

#[test]
fn ids_survive_loss_track_breaks_and_failovers() {
    let mut network = Network::new(4, 40);
    let expected_ids = list_ids(&network.run_cycles(2));
    network.loss = 0.2;
    for round in 0..300 {
        let (index, target) = (network.rng.random_range(0..4), network.rng.random_range(0..40));
        network.radars[index].number_by_target.remove(&target);
        let picture = network.run_cycle();
        network.radars[index].number_by_target.insert(target, 100 + round);
        if round % 17 == 0 {
            network.registry =
                Registry::new(Scope::Global, Some((&picture, None)), STALE_LIMIT_CYCLES);
        }
    }
    network.loss = 0.0;
    let picture = network.run_cycles(4);
    assert_eq!(list_ids(&picture), expected_ids);
    network.assert_consistent(&picture);
}

#[test]
fn a_reboot_that_reuses_track_numbers_keeps_the_ids() {
    let mut network = Network::new(1, 10);
    let expected_ids = list_ids(&network.run_cycles(8));
    network.radars[0].is_cut_off = true;
    network.run_cycles(10);
    let number_by_target = (0..10).map(|target| (target, 9 - target)).collect();
    network.radars[0] = Radar { boot: 1, number_by_target, ..Radar::default() };
    let picture = network.run_cycle();
    assert_eq!(list_ids(&picture), expected_ids);
    assert_eq!(picture.tracks[0].sources[0].number, 9);
    network.assert_consistent(&picture);
}

#[test]
fn a_track_is_lost_after_five_stale_cycles_and_expires_if_its_radar_is_silent() {
    let mut network = Network::new(1, 2);
    let ids = list_ids(&network.run_cycles(3));
    network.radars[0].number_by_target.remove(&0);
    assert_eq!(network.run_cycles(5).tracks[0].age_cycles, 5);
    assert_eq!(network.run_cycle().ended, [EndedTrack { id: ids[0], reason: EndReason::Lost }]);
    network.radars[0].is_cut_off = true;
    assert_eq!(network.run_cycles(STALE_LIMIT_CYCLES as usize).tracks.len(), 1);
    assert_eq!(network.run_cycle().ended, [EndedTrack { id: ids[1], reason: EndReason::Expired }]);
    network.radars[0].is_cut_off = false;
    let picture = network.run_cycles(3);
    assert!(picture.tracks[0].id > ids[1]);
    network.assert_consistent(&picture);
}

#[test]
fn a_partition_keeps_global_ids_and_the_root_replaces_its_own() {
    let mut network = Network::new(2, 5);
    let saved = network.run_cycles(3);
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
    network.radars.iter_mut().for_each(|radar| _ = radar.number_by_target.insert(7, 70));
    let partial = network.run_cycles(3);
    assert_eq!(list_ids(&partial)[..5], list_ids(&saved));
    assert!(partial.tracks[5].id.is_partial());
    network.assert_consistent(&partial);

    network.registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
    let healed = network.run_cycles(2);
    assert_eq!(list_ids(&healed)[..5], list_ids(&saved));
    assert_eq!(healed.tracks[5].origin, Some(TrackOrigin::Replaces(partial.tracks[5].id)));
    network.assert_consistent(&healed);
}

#[test]
fn a_failover_does_not_delay_the_loss_of_a_track() {
    let mut network = Network::new(1, 2);
    let ids = list_ids(&network.run_cycles(3));
    network.radars[0].number_by_target.remove(&0);
    let saved = network.run_cycles(5);
    network.registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
    network.radars[0].is_cut_off = true;
    assert_eq!(network.run_cycle().ended, [EndedTrack { id: ids[0], reason: EndReason::Lost }]);
}

#[test]
fn healing_uploads_only_the_ends_and_labels_of_the_partition() {
    let mut network = Network::new(1, 50);
    let saved = network.run_cycles(3);
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
    network.run_cycles(3);
    network.radars[0].number_by_target.remove(&4);
    network.run_cycle();
    network.radars[0].number_by_target.insert(4, 400);
    network.run_cycles(15);

    let request = network.radars[0].labels.create_request(network.cycle, 0, None, Scope::Global);
    let uploaded = request.upload.iter().flatten().map(|entry| (entry.number, entry.label));
    assert_eq!(uploaded.collect::<Vec<_>>(), [(400, saved.tracks[4].id)]);
    assert!(request.ended.iter().map(|end| end.number).eq([4]));
    network.registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
    let healed = network.run_cycles(2);
    assert_eq!(list_ids(&healed), list_ids(&saved));
    network.assert_consistent(&healed);
}

#[test]
fn a_new_leader_sends_only_the_labels_of_the_last_saved_picture() {
    let mut network = Network::new(1, 50);
    let earlier = network.run_cycles(3);
    let request = network.radars[0].labels.create_request(network.cycle, 0, None, Scope::Global);
    network.radars[0].number_by_target.insert(60, 60);
    let saved = network.run_cycle();
    let mut registry =
        Registry::new(Scope::Global, Some((&saved, Some(&earlier))), STALE_LIMIT_CYCLES);
    let request = SyncRequest { cycle: saved.cycle, ..request };
    let update = registry.handle_sync(NodeId(0), &request, saved.cycle).unwrap();
    assert_eq!(update.changes, [(60, saved.tracks[50].id)]);
}

#[test]
fn a_radar_whose_head_is_dead_keeps_its_tracks_recent_and_listed() {
    let mut network = Network::new(1, 10);
    network.run_cycles(3);
    network.radars[0].has_dead_head = true;
    network.radars[0].number_by_target.insert(20, 20);
    for cycle_index in 0..12 {
        let picture = network.run_cycle();
        assert!(picture.tracks.iter().all(|track| track.age_cycles <= 2));
        assert!(cycle_index < 3 || picture.tracks.len() == 11);
    }
}

#[test]
fn a_track_that_broke_during_an_outage_of_the_root_resumes_its_id() {
    let mut network = Network::new(1, 2);
    let saved = network.run_cycles(3);
    network.radars[0].is_cut_off = true;
    network.radars[0].number_by_target.remove(&0);
    network.run_cycle();
    network.radars[0].number_by_target.insert(0, 100);
    network.run_cycles(8);
    // The end arrives one picture before the data of the restarted track.
    network.registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
    (network.radars[0].is_cut_off, network.radars[0].has_dead_head) = (false, true);
    network.run_cycles(2);
    network.radars[0].has_dead_head = false;
    assert_eq!(list_ids(&network.run_cycles(3)), list_ids(&saved));
}

#[test]
fn a_restart_whose_end_never_arrives_leaves_no_double() {
    let mut network = Network::new(2, 2);
    let expected_ids = list_ids(&network.run_cycles(3));
    (network.radars[0].is_cut_off, network.radars[0].loses_requests) = (true, true);
    network.radars[0].number_by_target.insert(0, 100);
    network.run_cycles(3);
    network.radars[0].is_cut_off = false;
    network.run_cycle();
    network.radars[0].is_cut_off = true;
    assert_eq!(list_ids(&network.run_cycles(3)), expected_ids);
}

#[test]
fn a_restart_that_waited_for_its_end_never_appears_under_a_new_id() {
    let mut network = Network::new(1, 2);
    let expected_ids = list_ids(&network.run_cycles(3));
    (network.radars[0].is_cut_off, network.radars[0].loses_requests) = (true, true);
    network.radars[0].number_by_target.insert(0, 100);
    network.run_cycles(5);
    network.radars[0].is_cut_off = false;
    assert_eq!(list_ids(&network.run_cycle()), expected_ids);
    network.radars[0].loses_requests = false;
    for _ in 0..4 {
        assert_eq!(list_ids(&network.run_cycle()), expected_ids);
    }
}

#[test]
fn a_new_leader_merges_a_restart_that_its_predecessor_had_just_published() {
    let mut network = Network::new(1, 2);
    let expected_ids = list_ids(&network.run_cycles(3));
    (network.radars[0].is_cut_off, network.radars[0].loses_requests) = (true, true);
    network.radars[0].number_by_target.insert(0, 100);
    network.run_cycles(5);
    network.radars[0].is_cut_off = false;
    let earlier = network.run_cycles(3);
    let saved = network.run_cycle();
    assert_eq!((earlier.tracks.len(), saved.tracks.len()), (2, 3));
    network.registry =
        Registry::new(Scope::Global, Some((&saved, Some(&earlier))), STALE_LIMIT_CYCLES);
    network.radars[0].loses_requests = false;
    assert_eq!(list_ids(&network.run_cycles(3)), expected_ids);
}

#[test]
fn new_tracks_whose_first_picture_is_long_delayed_leave_no_double() {
    let mut network = Network::new(2, 1);
    network.run_cycles(3);
    // Two heads report a new target, and the root merge stalls before its next picture.
    network.cycle = network.cycle + 1;
    for (index, radar) in network.radars.iter_mut().enumerate() {
        radar.number_by_target.insert(5, 5);
        radar.labels.update_numbers(network.cycle, radar.number_by_target.values().copied());
        let mut combiner = Combiner::default();
        combiner.add_report(&mut create_report(NodeId(index as u16), radar, network.cycle));
        network.registry.add_report(&combiner.flush(network.cycle).unwrap());
    }
    network.cycle = network.cycle + 12;
    network.registry.build_picture(network.cycle);
    network.radars[0].number_by_target.remove(&5);
    assert_eq!(network.run_cycles(3).tracks.len(), 2);
}

#[test]
fn a_track_waits_three_more_cycles_while_its_radar_cannot_report_the_restart() {
    let mut network = Network::new(1, 2);
    let expected_ids = list_ids(&network.run_cycles(3));
    network.radars[0].number_by_target.remove(&0);
    network.run_cycle();
    network.radars[0].is_cut_off = true;
    network.radars[0].number_by_target.insert(0, 100);
    network.run_cycles(5);
    network.radars[0].is_cut_off = false;
    assert_eq!(list_ids(&network.run_cycles(3)), expected_ids);

    network.radars[0].number_by_target.remove(&0);
    network.run_cycle();
    network.radars[0].is_cut_off = true;
    assert_eq!(list_ids(&network.run_cycles(7)), expected_ids);
    assert_eq!(list_ids(&network.run_cycles(1)), expected_ids[1..]);
}

#[test]
fn the_ends_of_a_partition_survive_a_failover_just_after_healing() {
    let mut network = Network::new(1, 2);
    let mut saved = network.run_cycles(3);
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
    network.run_cycles(3);
    network.radars[0].number_by_target.remove(&0);
    network.run_cycle();
    network.radars[0].number_by_target.insert(0, 100);
    network.run_cycles(15);
    saved.cycle = network.cycle;
    for _ in 0..2 {
        // The first leader takes the upload, and fails before it has saved the effect.
        network.registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
        network.run_cycle();
    }
    assert_eq!(list_ids(&network.run_cycles(3)), list_ids(&saved));
}

#[test]
fn late_reports_of_a_new_boot_resume_the_tracks_of_the_old_one() {
    let mut network = Network::new(2, 1);
    let expected_ids = list_ids(&network.run_cycles(3));
    network.radars[0].is_cut_off = true;
    network.run_cycles(5);
    network.radars[0] = Radar { boot: 1, number_by_target: [(0, 7)].into(), ..Radar::default() };
    // The root merge learns of the boot from a request, and then gets an older report from
    // another head.
    let request = network.radars[0].labels.create_request(network.cycle, 1, None, Scope::Global);
    network.registry.handle_sync(NodeId(0), &request, network.cycle);
    let mut combiner = Combiner::default();
    combiner.add_report(&mut create_report(NodeId(0), &network.radars[0], network.cycle - 1));
    network.registry.add_report(&combiner.flush(network.cycle - 1).unwrap());
    assert_eq!(list_ids(&network.run_cycle()), expected_ids);
}

#[test]
fn the_picture_waits_for_a_source_in_the_last_cycle_that_may_lack_it() {
    let mut network = Network::new(2, 1);
    network.run_cycles(3);
    network.radars[0].has_dead_head = true;
    network.radars[0].number_by_target.insert(20, 20);
    let missing_counts = [(); 3].map(|()| {
        network.run_cycle();
        network.registry.get_progress().missing_count
    });
    assert_eq!(missing_counts, [1, 1, 2]);
    assert_eq!(network.run_cycle().tracks.len(), 2);
}

#[test]
fn a_listed_source_of_an_earlier_boot_does_not_unbind_its_radar_in_a_failover() {
    let mut network = Network::new(2, 5);
    network.radars[0].boot = 2;
    let mut saved = network.run_cycles(5);
    let mut sources = saved.tracks[0].sources.to_vec();
    sources[0].boot = 1;
    saved.tracks[0].sources = sources.into();
    let mut registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
    let picture = registry.build_picture(saved.cycle + 1);
    let source_counts: Vec<_> = picture.tracks.iter().map(|track| track.sources.len()).collect();
    assert_eq!(source_counts, [1, 2, 2, 2, 2]);
}

#[test]
fn a_track_whose_sources_reboot_in_turn_is_never_younger_than_the_sources_that_it_lists() {
    let mut network = Network::new(2, 1);
    network.run_cycles(3);
    let mut last_cycles = [network.cycle; 2];
    network.radars[0].is_cut_off = true;
    last_cycles[1] = network.run_cycles(4).cycle;
    network.radars[1].is_cut_off = true;
    let saved = network.run_cycles(6);
    network.registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
    for index in [1, 0] {
        network.radars[index] = Radar { boot: 1, ..Radar::default() };
        for _ in 0..2 {
            let picture = network.run_cycle();
            let track = &picture.tracks[0];
            let observed = track.sources.iter().map(|s| last_cycles[usize::from(s.radar.0)]).max();
            let source_age_s = picture.cycle.cycles_since(observed.unwrap());
            assert!(u64::from(track.observation_age_s) >= source_age_s, "{track:?}");
        }
    }
}

#[test]
fn a_fresh_track_does_not_keep_the_observation_age_of_a_source_that_ended_in_its_cycle() {
    let mut network = Network::new(3, 1);
    network.radars[0].observation_age_s = 3;
    assert_eq!(network.run_cycles(5).tracks[0].observation_age_s, 0);
    network.send_reports();
    network.radars[1..].fill_with(|| Radar { boot: 1, ..Radar::default() });
    network.exchange_labels();
    let track = &network.close_cycle().tracks[0];
    assert_eq!((track.sources.len(), track.age_cycles, track.observation_age_s), (1, 0, 3));
}

#[test]
fn an_ended_track_does_not_keep_the_observation_age_of_a_source_that_it_has_forgotten() {
    let mut network = Network::new(4, 1);
    network.radars[1..].iter_mut().for_each(|radar| radar.observation_age_s = 3);
    network.run_cycles(5);
    // The end of radar 1 arrives late, so the track forgets the source of radar 0.
    network.radars[1..].iter_mut().for_each(|radar| radar.loses_requests = true);
    network.radars[1].number_by_target.clear();
    network.run_cycles(6);
    network.radars.iter_mut().for_each(|radar| radar.number_by_target.clear());
    network.run_cycle();
    network.radars.iter_mut().for_each(|radar| radar.loses_requests = false);
    let track = &network.run_cycles(2).tracks[0];
    assert!(track.sources.iter().all(|source| source.radar != NodeId(0)), "{track:?}");
    assert!(track.observation_age_s >= track.age_cycles + 3, "{track:?}");
}

#[test]
fn an_end_in_the_first_report_after_a_cut_does_not_date_the_last_observation() {
    let mut network = Network::new(2, 1);
    let last_cycle = network.run_cycles(5).cycle;
    network.radars[0].is_cut_off = true;
    network.run_cycles(5);
    network.radars[1].number_by_target.clear();
    network.run_cycles(10);
    network.send_reports();
    network.registry.add_absences(&[Absence::Ended { radar: NodeId(0), number: 0 }], network.cycle);
    let track = &network.close_cycle().tracks[0];
    assert_eq!(u64::from(track.observation_age_s), network.cycle.cycles_since(last_cycle));
}

#[test]
fn a_radar_whose_reports_end_many_sources_stays_watching() {
    let mut network = Network::new(1, 10);
    network.run_cycles(5);
    network.radars[0].number_by_target.retain(|&target, _| target >= 4);
    network.send_reports();
    let ends = [0, 1, 2, 3].map(|number| Absence::Ended { radar: NodeId(0), number });
    network.registry.add_absences(&ends, network.cycle);
    assert_eq!(network.close_cycle().radars[0].age_cycles, 0);
}

#[test]
fn a_track_that_breaks_while_its_radar_joins_a_partition_root_keeps_its_id() {
    let mut network = Network::new(1, 2);
    let expected_ids = list_ids(&network.run_cycles(3));
    let (radar, cycle) = (&mut network.radars[0], network.cycle);
    let mut last_report = create_report(NodeId(0), radar, cycle);
    last_report.tracks.truncate(1);
    radar.number_by_target.remove(&0);
    radar.labels.update_numbers(cycle + 1, radar.number_by_target.values().copied());
    radar.labels.keep_last_states(&last_report);
    let scope = Scope::Partial { root: NodeId(0), since: cycle };
    network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
    network.run_cycles(2);
    network.radars[0].number_by_target.insert(0, 100);
    assert_eq!(list_ids(&network.run_cycles(3)), expected_ids);
}

/// Six radars on a saturated channel hold the same 50 targets.
fn create_busy_network() -> Network {
    let mut network = Network::new(6, 50);
    network.reporting = Some(ReportingState {
        level: LoadLevel(100),
        channel_level: LoadLevel(100),
        errors: ErrorProfile::default(),
        has_altitude: true,
        reported_count: 50,
        withheld_count: 0,
    });
    network
}

#[test]
fn on_a_busy_channel_two_radars_report_each_target_and_all_stay_listed() {
    let mut network = create_busy_network();
    network.loss = 0.3;
    network.run_cycles(12);
    network.loss = 0.0;
    network.run_cycles(12);
    let mut counts = Vec::new();
    for _ in 0..11 {
        let picture = network.run_cycle();
        network.assert_consistent(&picture);
        counts.push(network.reported_count);
    }
    assert_eq!(counts.iter().min(), Some(&100));
    assert_eq!(counts.iter().sum::<usize>(), 11 * 100 + 200, "each other source is audited once");
}

#[test]
fn redundant_sources_take_over_from_radars_that_fail() {
    for survivor in 0..6 {
        let mut network = create_busy_network();
        network.run_cycles(12);
        (0..6).for_each(|index| network.radars[index].is_cut_off = index != survivor);
        let pictures: Vec<_> = (0..6).map(|_| network.run_cycle()).collect();
        let get_age = |picture: &Picture| picture.tracks.iter().map(|track| track.age_cycles).max();
        assert!(pictures.iter().all(|picture| get_age(picture) <= Some(2)));
        assert_eq!((pictures[5].tracks.len(), get_age(&pictures[5])), (50, Some(0)));
    }
}

#[test]
fn a_report_stands_in_for_a_request_for_a_few_cycles_only() {
    let mut network = create_busy_network();
    network.run_cycles(5);
    network.radars[0].loses_requests = true;
    let run_cycle = |_| {
        network.registry.add_absences(&[Absence::Request(NodeId(0))], network.cycle + 1);
        network.run_cycle().radars[0].age_cycles
    };
    assert_eq!([0; 9].map(run_cycle), [0, 0, 0, 0, 0, 0, 0, 1, 2]);
}

/// Returns five radars that the root merge has heard, of which only the first reaches its head.
fn create_partial_network(target_count: u16) -> Network {
    let mut network = Network::new(5, target_count);
    network.radars.iter_mut().for_each(|radar| radar.has_dead_head = true);
    network.run_cycle();
    network.radars[0].has_dead_head = false;
    network
}

#[test]
fn in_a_backlog_a_new_track_waits_for_its_other_sources() {
    let mut network = create_partial_network(400);
    assert_eq!(network.run_cycle().tracks, []);
    (1..3).for_each(|index| network.radars[index].has_dead_head = false);
    network.radars.truncate(3);
    let picture = network.run_cycle();
    assert_eq!(picture.tracks.len(), 400);
    assert!(picture.tracks.iter().all(|track| track.sources.len() == 3));
}

#[test]
fn a_new_track_waits_for_three_cycles_at_most_and_only_in_a_backlog() {
    let mut network = create_partial_network(400);
    assert_eq!([0; 4].map(|_| network.run_cycle().tracks.len()), [0, 0, 0, 400]);
    assert_eq!(create_partial_network(40).run_cycle().tracks.len(), 40);
}

#[test]
fn a_reply_before_the_reassociation_names_the_tentative_sources() {
    let mut network = create_partial_network(10);
    network.registry.keep_sources_tentative();
    network.send_reports();
    network.registry.build_picture(network.cycle);
    network.exchange_labels();
    let radar = &mut network.radars[0];
    let mut report = create_report(NodeId(0), radar, network.cycle + 1);
    radar.labels.label_report(&mut report);
    let is_tentative = |track: &&ReportedTrack| matches!(track.key, TrackKey::Tentative(..));
    assert_eq!(report.tracks.iter().filter(is_tentative).count(), 10);
}

#[test]
fn a_radar_may_not_omit_the_request_after_a_lost_one_or_an_unsaved_end() {
    let mut network = Network::new(1, 10);
    network.run_cycles(3);
    assert!(network.radars[0].labels.is_synchronized(Scope::Global));
    network.radars[0].number_by_target.remove(&0);
    let run_cycle = |_| {
        network.run_cycle();
        network.radars[0].labels.has_unsaved_ends()
    };
    assert_eq!([0; 2].map(run_cycle), [true, false]);
    network.loss = 1.0;
    network.run_cycle();
    assert!(!network.radars[0].labels.is_synchronized(Scope::Global));
}

#[test]
fn the_sources_of_a_track_that_other_radars_lack_are_requested_first() {
    let mut network = Network::new(5, 10);
    network.registry.keep_sources_tentative();
    network.registry.set_radio_rate(500.0);
    network.radars[3].number_by_target.insert(20, 20);
    network.run_cycles(4);
    let mut requested = Vec::new();
    for (index, radar) in network.radars.iter_mut().enumerate() {
        let mut report = create_report(NodeId(index as u16), radar, network.cycle + 1);
        radar.labels.label_report(&mut report);
        requested.extend(report.tracks.iter().filter_map(|t| Some((index, t.key.get_number()?))));
    }
    assert_eq!(requested, [(3, 20)]);
}
