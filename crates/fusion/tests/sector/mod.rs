//! A small sector without a radio: noisy radars, two heads that meet at x = 0, and the root merge.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use rand_pcg::Pcg64;
use trackmesh_fusion::*;
use trackmesh_types::*;

const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);
const RANGE_SIGMA_M: f64 = 15.0;
const AZIMUTH_SIGMA_DEG: f64 = 0.2;
/// The correlation of errors that are 1 s apart.
const CORRELATION: f64 = 0.82;

#[derive(Clone, Copy)]
pub struct Target {
    pub position_m: [f64; 2],
    pub velocity_mps: [f64; 2],
    pub altitude_m: Option<f64>,
}

impl Target {
    pub fn new(position_m: [f64; 2], velocity_mps: [f64; 2]) -> Self {
        Self { position_m, velocity_mps, altitude_m: None }
    }

    pub fn turn_by(&mut self, angle_deg: f64) {
        let ((sin, cos), [x, y]) = (angle_deg.to_radians().sin_cos(), self.velocity_mps);
        self.velocity_mps = [x * cos + y * sin, y * cos - x * sin];
    }

    pub fn predict_position(&self, seconds: f64) -> [f64; 2] {
        [0, 1].map(|axis| self.position_m[axis] + seconds * self.velocity_mps[axis])
    }
}

/// Changes the list of a radar into that of a real sensor.
pub type ListFilter = Box<dyn FnMut(&mut TrackList)>;

pub struct Radar {
    pub position_m: [f64; 2],
    pub true_bias: Bias,
    pub bias: BiasEstimate,
    /// The correction that the root merge has commanded.
    pub alignment: Option<Alignment>,
    pub declared_alignment: Option<Alignment>,
    alignment_cycle: Cycle,
    range_sigma_m: u16,
    /// It outlasts a reboot. `None` if it has never had an error.
    pub known_errors: Option<trackmesh_fusion::KnownErrors>,
    /// The time from each observation to the start of its cycle.
    pub lag_s: f64,
    /// The targets that the radar does not see. Each restarts under a new number.
    pub hidden_targets: BTreeSet<usize>,
    pub filter: ListFilter,
    /// Its reports and requests are lost.
    pub is_silent: bool,
    /// Otherwise it has no new list, and its requests go on.
    pub is_feed_ok: bool,
    /// Its reports are lost, and its requests are not.
    pub loses_reports: bool,
    pub azimuth_sigma_deg: f64,
    boot: Boot,
    labels: LabelTable,
    manoeuvres: ManoeuvreMonitor,
    next_number: TrackNumber,
    /// The number and the unit errors of the track of each target.
    tracks: BTreeMap<usize, (TrackNumber, [f64; 5])>,
}

impl Radar {
    /// Starts a new boot, which gives the old track numbers to other targets.
    pub fn reboot(&mut self) {
        (self.boot, self.next_number) = (self.boot + 1, 1);
        (self.labels, self.bias) = (LabelTable::default(), get_bias_prior());
        (self.manoeuvres, self.alignment) = (ManoeuvreMonitor::default(), None);
        self.tracks.clear();
    }

    fn scan(
        &mut self,
        sector: &LocalPlane,
        targets: &[Target],
        cycle: Cycle,
        rng: &mut Pcg64,
    ) -> TrackList {
        self.tracks.retain(|index, _| !self.hidden_targets.contains(index));
        let mut tracks = Vec::new();
        for (index, target) in targets.iter().enumerate() {
            if self.hidden_targets.contains(&index) {
                continue;
            }
            let mut draw_errors = || [(); 5].map(|()| rng.sample::<f64, _>(StandardNormal));
            let (number, errors) = self.tracks.entry(index).or_insert_with(|| {
                self.next_number += 1;
                (self.next_number - 1, draw_errors())
            });
            for (error, noise) in errors.iter_mut().zip(draw_errors()) {
                *error = CORRELATION * *error + (1.0 - CORRELATION * CORRELATION).sqrt() * noise;
            }
            let (number, errors) = (*number, *errors);
            tracks.push(self.observe_target(sector, target, number, errors, cycle));
        }
        let sensor_position = self.apply_bias(sector, [0.0; 2]);
        TrackList {
            time: cycle.start_time(),
            unobserved_numbers: Vec::new(),
            sensor_position,
            sensor_range_m: 50e3,
            profile: SensorProfile { latency_s: self.lag_s, ..Default::default() },
            tracks,
        }
    }

    fn rotate_by_bias(&self, [x, y]: [f64; 2]) -> [f64; 2] {
        let (sin, cos) = f64::from(self.true_bias.heading_deg).to_radians().sin_cos();
        [x * cos + y * sin, y * cos - x * sin]
    }

    fn apply_bias(&self, sector: &LocalPlane, offset_m: [f64; 2]) -> GeoPoint {
        let rotated_m = self.rotate_by_bias(offset_m);
        let position_m = [0, 1].map(|axis| {
            self.position_m[axis] + rotated_m[axis] + f64::from(self.true_bias.position_m[axis])
        });
        sector.unproject(position_m).to_geo_point()
    }

    fn observe_target(
        &self,
        sector: &LocalPlane,
        target: &Target,
        number: TrackNumber,
        errors: [f64; 5],
        cycle: Cycle,
    ) -> LocalTrack {
        let position_m = target.predict_position(-self.lag_s);
        let [x, y] = [0, 1].map(|axis| position_m[axis] - self.position_m[axis]);
        let range_m = x.hypot(y);
        let [east, north] = [x / range_m, y / range_m];
        let cross_sigma_m = (range_m * self.azimuth_sigma_deg.to_radians()).max(10.0);
        let (along_m, across_m) = (errors[0] * RANGE_SIGMA_M, errors[1] * cross_sigma_m);
        let offset_m =
            [x + along_m * east - across_m * north, y + along_m * north + across_m * east];
        LocalTrack {
            number,
            generation: 0,
            time: cycle.start_time().add_seconds(f64::from(self.true_bias.clock_s) - self.lag_s),
            domain: if target.altitude_m.is_some() { Domain::Air } else { Domain::Surface },
            position: self.apply_bias(sector, offset_m),
            velocity_mps: self
                .rotate_by_bias([0, 1].map(|axis| target.velocity_mps[axis] + errors[2 + axis])),
            altitude_m: target.altitude_m.map(|altitude_m| altitude_m + 60.0 * errors[4]),
            position_covariance: Covariance::from_axes(
                [east, north],
                RANGE_SIGMA_M.powi(2),
                cross_sigma_m.powi(2),
            ),
            velocity_sigma_mps: 1.0,
            altitude_sigma_m: 60.0,
        }
    }
}

pub struct Sector {
    pub targets: Vec<Target>,
    pub radars: Vec<Radar>,
    pub solver: BiasSolver,
    /// The sources that the heads have passed on singly although they had a label.
    pub tentative_count: usize,
    /// The report of the east head arrives after the picture.
    pub is_east_head_late: bool,
    /// The correction that the next picture saves, or undoes if it has no request, and the last result.
    pub correction_edit: Option<(u64, Option<CorrectionRequest>)>,
    pub correction_result: Result<(), EditError>,
    /// The reports of the heads in the next cycle arrive this many cycles later.
    pub delay_cycles: u64,
    /// The single rows of this radar arrive a cycle late, after the other rows of that cycle.
    pub late_radar: Option<u16>,
    /// What each radar states in its requests.
    pub reporting: Option<ReportingState>,
    /// Each with the cycle of its arrival.
    delayed_reports: Vec<(Cycle, ClusterReport)>,
    heads: [Combiner; 2],
    pub registry: Registry,
    pub plane: LocalPlane,
    pub cycle: Cycle,
    rng: Pcg64,
    pub target_by_source: BTreeMap<Source, usize>,
}

impl Sector {
    /// Places the radars on a circle of 6 km around the origin.
    pub fn new(seed: u64, radar_count: usize, targets: Vec<Target>) -> Self {
        let create_radar = |index: usize| {
            let (sin, cos) = (std::f64::consts::TAU * index as f64 / radar_count as f64).sin_cos();
            Radar {
                position_m: [6000.0 * sin, 6000.0 * cos],
                true_bias: Bias::default(),
                bias: get_bias_prior(),
                alignment: None,
                declared_alignment: None,
                alignment_cycle: Cycle(0),
                range_sigma_m: 0,
                known_errors: None,
                lag_s: 0.0,
                hidden_targets: BTreeSet::new(),
                is_silent: false,
                is_feed_ok: true,
                loses_reports: false,
                azimuth_sigma_deg: AZIMUTH_SIGMA_DEG,
                filter: Box::new(|_| {}),
                boot: 1,
                labels: LabelTable::default(),
                manoeuvres: ManoeuvreMonitor::default(),
                next_number: 0,
                tracks: BTreeMap::new(),
            }
        };
        Self {
            targets,
            radars: (0..radar_count).map(create_radar).collect(),
            solver: BiasSolver::new(),
            tentative_count: 0,
            is_east_head_late: false,
            correction_edit: None,
            correction_result: Ok(()),
            delay_cycles: 0,
            late_radar: None,
            reporting: None,
            delayed_reports: Vec::new(),
            heads: Default::default(),
            registry: Registry::new(Scope::Global, None, 600),
            // On the equator the axes of the plane point east and north everywhere nearby.
            plane: LocalPlane::new(GeoPoint::default()),
            cycle: FIRST_CYCLE,
            rng: Pcg64::seed_from_u64(seed),
            target_by_source: BTreeMap::new(),
        }
    }

    /// Returns the last picture.
    pub fn run_cycles(&mut self, cycle_count: usize) -> Picture {
        (0..cycle_count).map(|_| self.run_cycle()).reduce(|_, picture| picture).unwrap()
    }

    pub fn run_cycle(&mut self) -> Picture {
        self.cycle = self.cycle + 1;
        let cycle = self.cycle;
        for target in &mut self.targets {
            target.position_m = target.predict_position(1.0);
        }
        let lists: Vec<_> = (0..self.radars.len()).map(|index| self.send_reports(index)).collect();
        self.registry.begin_cycle(cycle);
        let late_report = self.is_east_head_late.then(|| self.heads[1].flush(cycle)).flatten();
        for head in &mut self.heads {
            while let Some(mut report) = head.flush(cycle) {
                let is_late = |row: &mut ClusterTrack| matches!(row.members[..], [it] if Some(it.reporter.radar.0) == self.late_radar);
                let tracks = Vec::from_iter(report.tracks.extract_if(.., is_late));
                let late_rows = (!tracks.is_empty()).then_some(ClusterReport { tracks, ..report });
                self.delayed_reports.push((cycle + self.delay_cycles, report));
                self.delayed_reports.extend(late_rows.map(|report| (cycle + 1, report)));
            }
            self.solver.add_statistics(&head.take_bias_statistics(cycle));
        }
        // The newest reports come first.
        self.delayed_reports.sort_by_key(|(_, report)| std::cmp::Reverse(report.cycle));
        for (_, report) in self.delayed_reports.extract_if(.., |it| it.0 <= cycle) {
            self.registry.add_report(&report);
            self.registry.associate_early();
        }
        let mut picture = self.registry.build_picture(cycle);
        if let Some((id, request)) = self.correction_edit.take() {
            self.correction_result = match request {
                Some(request) => add_correction(&mut picture, id, &request),
                None => undo_correction(&mut picture, id),
            };
            self.registry.set_track_corrections(picture.annotations.corrections.clone());
        }
        late_report.iter().for_each(|report| self.registry.add_report(report));
        self.registry.reassociate(cycle);
        self.registry.correct_radars(&mut self.solver, cycle);
        self.solver.solve(cycle);
        for (index, radar) in self.radars.iter_mut().enumerate().filter(|(_, r)| !r.is_silent) {
            let id = NodeId(index as u16);
            let sensor = Some(SensorState {
                alignment: radar.alignment,
                reporting: self.reporting,
                position: lists[index].sensor_position.into(),
                range_m: lists[index].sensor_range_m as u32,
                domains: lists[index].profile.domains,
                is_starting: false,
                unscanned_percent: 0,
                max_observation_age_s: (lists[index].tracks.iter())
                    .map(|track| cycle.start_time().seconds_since(track.time).ceil() as u32)
                    .fold(0, u32::max),
                track_count: lists[index].tracks.len() as u32,
                health: RadarHealth { feed_ok: radar.is_feed_ok, ..RadarHealth::default() },
                has_barometric_altitude: lists[index].profile.has_barometric_altitude,
            });
            let mut request =
                radar.labels.create_request(cycle, radar.boot, sensor, self.registry.get_scope());
            request.declared_alignment = radar.declared_alignment;
            request.add_known_errors(radar.known_errors, self.registry.get_scope());
            let update = self.registry.handle_sync(id, &request, cycle).unwrap();
            let bias = self.registry.select_bias_estimate(&mut self.solver, id, &request);
            let errors = self.registry.get_known_errors(&self.solver, id);
            radar.known_errors =
                (errors.has_error() || radar.known_errors.is_some()).then_some(errors);
            radar.labels.apply_update(&update);
            if let Some(alignment) = update.alignment.filter(|_| radar.declared_alignment.is_none())
            {
                radar.alignment = (alignment != Alignment::default()).then_some(alignment);
                (radar.bias, radar.alignment_cycle) = (reset_alignment_bias(radar.bias), cycle);
            }
            radar.range_sigma_m = update.range_sigma_m;
            let is_removal = update.alignment == Some(Alignment::default());
            radar.bias =
                self.solver.get_estimate(id).or(bias).filter(|_| !is_removal).unwrap_or(radar.bias);
        }
        picture
    }

    fn send_reports(&mut self, index: usize) -> TrackList {
        let (radar, cycle) = (&mut self.radars[index], self.cycle);
        let mut list = radar.scan(&self.plane, &self.targets, cycle, &mut self.rng);
        (radar.filter)(&mut list);
        if radar.is_silent || !radar.is_feed_ok {
            return list;
        }
        radar.labels.record_list(cycle, list.tracks.iter().map(|track| track.number));
        radar.labels.record_profile(&list.profile);
        let (id, boot) = (NodeId(index as u16), radar.boot);
        for (&target, &(number, _)) in &radar.tracks {
            self.target_by_source.insert(Source { radar: id, boot, number }, target);
        }
        let reporter = Reporter { radar: id, boot, label_version: radar.labels.get_version() };
        radar.manoeuvres.observe_list(&list, radar.bias.log_error_scale[1]);
        let alignment = radar.declared_alignment.or(radar.alignment);
        alignment.into_iter().for_each(|alignment| correct_alignment(&mut list, alignment));
        widen_ranges(&mut list, radar.range_sigma_m);
        let mut report =
            prepare_report(&list, list.time, cycle, reporter, &radar.bias, &radar.manoeuvres);
        report.is_realigned = cycle <= radar.alignment_cycle + REALIGNMENT_CYCLES;
        let direct_tracks = radar.labels.label_report(&mut report).direct;
        report.tracks.extend(direct_tracks);
        let is_tentative = |track: &&ReportedTrack| matches!(track.key, TrackKey::Tentative(..));
        self.tentative_count += report.tracks.iter().filter(is_tentative).count();
        if radar.loses_reports {
            return list;
        }
        let (west, east) = (report.tracks.iter())
            .partition(|track| track.position_m[0] + radar.position_m[0] < 0.0);
        for (head, tracks) in self.heads.iter_mut().zip([west, east]) {
            head.add_report(&mut RadarReport { tracks, ..report.clone() });
        }
        list
    }

    /// Returns the target of each source of `track`.
    pub fn list_targets(&self, track: &Track) -> Vec<usize> {
        track.sources.iter().map(|source| self.target_by_source[source]).collect()
    }

    /// Returns the ID of each target, after asserting that its only track lists no other target.
    #[track_caller]
    pub fn get_pure_ids(&self, picture: &Picture) -> Vec<TrackId> {
        let mut ids = BTreeMap::new();
        for track in &picture.tracks {
            let targets = self.list_targets(track);
            assert!(
                targets.iter().all(|&t| t == targets[0]),
                "track {} mixes {targets:?}",
                track.id
            );
            assert_eq!(
                ids.insert(targets[0], track.id),
                None,
                "target {} has a duplicate track",
                targets[0]
            );
        }
        assert_eq!(ids.len(), self.targets.len(), "a target is missing");
        ids.into_values().collect()
    }

    /// Returns the distance from `track` to the target of its first source.
    pub fn compute_error_m(&self, track: &Track) -> f64 {
        let target = self.targets[self.target_by_source[&track.sources[0]]];
        GeoPoint::from(track.position).to_ecef().distance_m(self.plane.unproject(target.position_m))
    }
}
