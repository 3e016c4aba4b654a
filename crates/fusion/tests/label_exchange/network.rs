//! The radars, the head and the root merge of one test.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use trackmesh_fusion::{
    Combiner, LabelTable, ListedSource, Registry, ReportingState, Restarts, SensorState,
};
use trackmesh_types::*;

pub const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);
pub const ORIGIN: FixedPoint = FixedPoint { lat_e5: 6_300_000, lon_e5: 400_000 };
pub const STALE_LIMIT_CYCLES: u64 = 30;

/// A radar that holds stationary targets, 1 km apart, under its own track numbers.
#[derive(Default)]
pub struct Radar {
    pub boot: Boot,
    pub labels: LabelTable,
    pub number_by_target: BTreeMap<u16, TrackNumber>,
    pub is_cut_off: bool,
    /// The reports to the head are lost, and the requests to the root merge are not.
    pub has_dead_head: bool,
    pub loses_requests: bool,
    /// For its next request.
    pub restarts: Option<Restarts>,
    /// Its feed is silent, and its requests go on.
    pub has_no_list: bool,
    pub observation_age_s: u32,
    pub coasting_cycles: u32,
    /// Of all its sources.
    pub state: SourceState,
    pub generation: u16,
    /// The targets are aircraft, whose altitude the radar measures if `altitude_m` is set.
    pub has_air_targets: bool,
    pub altitude_m: Option<f64>,
}

pub struct Network {
    pub cycle: Cycle,
    pub radars: Vec<Radar>,
    pub registry: Registry,
    pub loss: f64,
    /// A longer request or reply is lost. An event counts 1 byte, a change 3 and an uploaded label 10.
    pub max_message_bytes: usize,
    pub reporting: Option<ReportingState>,
    /// The local tracks that the last cycle sent to the head.
    pub reported_count: usize,
    pub rng: Pcg64,
}

impl Network {
    pub fn new(radar_count: usize, target_count: u16) -> Self {
        let create_radar = |_| Radar {
            number_by_target: (0..target_count).map(|target| (target, target)).collect(),
            ..Radar::default()
        };
        Self {
            cycle: FIRST_CYCLE,
            radars: (0..radar_count).map(create_radar).collect(),
            registry: Registry::new(Scope::Global, None, STALE_LIMIT_CYCLES),
            loss: 0.0,
            max_message_bytes: usize::MAX,
            reporting: None,
            reported_count: 0,
            rng: Pcg64::seed_from_u64(1),
        }
    }

    pub fn run_cycles(&mut self, cycle_count: usize) -> Picture {
        (0..cycle_count).map(|_| self.run_cycle()).reduce(|_, picture| picture).unwrap()
    }

    pub fn run_cycle(&mut self) -> Picture {
        self.send_reports();
        self.close_cycle()
    }

    pub fn send_reports(&mut self) {
        self.cycle = self.cycle + 1;
        let cycle = self.cycle;
        let mut combiner = Combiner::default();
        self.reported_count = 0;
        for (index, radar) in self.radars.iter_mut().enumerate().filter(|(_, r)| !r.has_no_list) {
            let (state, generation) = (radar.state, radar.generation);
            let to_source = |&number| ListedSource { number, generation, state };
            radar.labels.record_list(cycle, radar.number_by_target.values().map(to_source));
            if state != SourceState::Unlocated
                && !radar.is_cut_off
                && !self.rng.random_bool(self.loss)
            {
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

    pub fn close_cycle(&mut self) -> Picture {
        let picture = self.registry.build_picture(self.cycle);
        self.registry.reassociate(self.cycle);
        self.exchange_labels();
        picture
    }

    pub fn exchange_labels(&mut self) {
        self.exchange_labels_of(self.cycle);
    }

    /// The replies disclose the IDs of the pictures up to `version`.
    pub fn exchange_labels_of(&mut self, version: Cycle) {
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
                let mut request = radar.labels.create_request(cycle, radar.boot, sensor, scope);
                request.restarts = radar.restarts.take();
                let byte_count =
                    request.log_page.count_events() + 10 * request.upload.iter().flatten().count();
                let is_delivered =
                    !self.rng.random_bool(self.loss) && byte_count <= self.max_message_bytes;
                let update = is_delivered
                    .then(|| self.registry.handle_sync(NodeId(index as u16), &request, version));
                let update = update.flatten().filter(|update| {
                    !self.rng.random_bool(self.loss)
                        && 3 * update.changes.len() <= self.max_message_bytes
                });
                if !update.is_some_and(|update| radar.labels.apply_update(&update)) {
                    break;
                }
            }
        }
    }

    /// Asserts that the fresh tracks list each local track once, under the label that its radar has.
    pub fn assert_consistent(&self, picture: &Picture) {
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

pub fn create_report(id: NodeId, radar: &Radar, cycle: Cycle) -> RadarReport {
    let tracks = radar.number_by_target.iter().map(|(&target, &number)| ReportedTrack {
        key: TrackKey::Unlabelled(number),
        domain: if radar.has_air_targets { Domain::Air } else { Domain::Surface },
        position_m: [f64::from(target % 50 + 1) * 1000.0, f64::from(target / 50) * 1000.0],
        velocity_mps: [0.0; 2],
        altitude_m: radar.altitude_m,
        prediction_s: radar.observation_age_s.into(),
        acceleration_mps2: 0.0,
        is_steady: false,
        is_redundant: false,
        ages: SourceAges { coasting_cycles: radar.coasting_cycles, ..SourceAges::default() },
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
        is_realigned: false,
        tracks: tracks.collect(),
    }
}

/// Returns the report that `radar` sends to its head, for the last list that it has recorded.
pub fn create_labelled_report(id: NodeId, radar: &mut Radar, cycle: Cycle) -> RadarReport {
    let mut report = create_report(id, radar, cycle);
    radar.labels.label_report(&mut report);
    report
}

pub fn list_ids(picture: &Picture) -> Vec<TrackId> {
    picture.tracks.iter().map(|track| track.id).collect()
}

pub fn list_radar_ages(picture: &Picture) -> Vec<u32> {
    picture.radars.iter().map(|radar| radar.age_cycles).collect()
}
