//! The pictures of the ideal system, which associates by the true targets.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_scenario::{Observation, Sensor, TargetId, World};
use trackmesh_types::{
    Covariance, Cycle, Domain, EndReason, EndedTrack, LocalPlane, NodeId, Picture, RadarCoverage,
    Scope, Source, Track, TrackId,
};

use crate::ideal::{predict_track, to_cycle};

/// The local tracks of one target.
#[derive(Default)]
struct Reports<'a> {
    sources: Vec<Source>,
    /// Those that are not coasting.
    observations: Vec<&'a Observation>,
}

/// Builds the pictures of one scope.
pub struct Registry {
    scope: Scope,
    /// A track fuses at most this many of its sources, the most accurate first.
    fused_source_limit: usize,
    tracks: BTreeMap<TargetId, Track>,
    /// The targets whose sources are all known to have ended.
    unheld_targets: BTreeSet<TargetId>,
    radars: BTreeMap<NodeId, RadarCoverage>,
    next_track_id: TrackId,
    previous_cycle: Option<Cycle>,
}

impl Registry {
    pub fn new(scope: Scope, next_track_id: TrackId, fused_source_limit: usize) -> Self {
        let (tracks, unheld_targets, radars, previous_cycle) = Default::default();
        Self {
            scope,
            fused_source_limit,
            tracks,
            unheld_targets,
            radars,
            next_track_id,
            previous_cycle,
        }
    }

    pub fn build_picture(&mut self, world: &World, is_heard: impl Fn(NodeId) -> bool) -> Picture {
        let reports =
            self.collect_reports(world.get_sensors().iter().filter(|s| is_heard(s.get_id())));
        let mut ended = Vec::new();
        self.tracks.retain(|target, track| {
            track.age_cycles += 1;
            track.observation_age_s += 1;
            predict_track(track);
            if let Some(reports) = reports.get(target) {
                self.unheld_targets.remove(target);
                track.sources = reports.sources[..].into();
            } else if track.sources.iter().all(|source| is_heard(source.radar)) {
                self.unheld_targets.insert(*target);
            }
            let is_lost = track.age_cycles > 5 && self.unheld_targets.remove(target);
            ended.extend(is_lost.then_some(EndedTrack { id: track.id, reason: EndReason::Lost }));
            !is_lost
        });
        for (target, mut reports) in reports.into_iter().filter(|(_, r)| !r.observations.is_empty())
        {
            let id = self.tracks.get(&target).map_or(self.next_track_id, |track| track.id);
            self.next_track_id.0 += u64::from(id == self.next_track_id);
            reports.observations.sort_by(|a, b| a.sigma_m.total_cmp(&b.sigma_m));
            reports.observations.truncate(self.fused_source_limit);
            self.tracks.insert(target, fuse_reports(id, &reports, world.get_step().into()));
        }
        let mut tracks: Vec<_> = self.tracks.values().cloned().collect();
        tracks.sort_by_key(|track| track.id);
        ended.sort_by_key(|ended| ended.id);
        let cycle = to_cycle(world.get_step() as usize);
        Picture {
            previous_cycle: self.previous_cycle.replace(cycle),
            tracks,
            ended,
            radars: self.radars.values().copied().collect(),
            next_track_id: self.next_track_id,
            ..Picture::create_empty(cycle, self.scope)
        }
    }

    fn collect_reports<'a>(
        &mut self,
        sensors: impl Iterator<Item = &'a Sensor>,
    ) -> BTreeMap<TargetId, Reports<'a>> {
        self.radars.values_mut().for_each(|radar| radar.age_cycles += 1);
        let mut reports = BTreeMap::<TargetId, Reports>::new();
        for sensor in sensors {
            let (radar, position) = (sensor.get_id(), sensor.get_true_position().into());
            self.radars.insert(radar, RadarCoverage::create_watching(radar, position, 12_000));
            for observation in sensor.get_observations() {
                let entry = reports.entry(observation.target).or_default();
                entry.sources.push(Source {
                    radar,
                    boot: 1,
                    number: sensor.get_number(1, observation),
                });
                entry
                    .observations
                    .extend((!sensor.is_coasting(observation)).then_some(observation));
            }
        }
        reports
    }
}

fn invert_covariance(Covariance { xx, xy, yy }: Covariance) -> Covariance {
    let determinant = xx * yy - xy * xy;
    Covariance { xx: yy / determinant, xy: -xy / determinant, yy: xx / determinant }
}

fn multiply_vector(matrix: Covariance, [east, north]: [f64; 2]) -> [f64; 2] {
    [matrix.xx * east + matrix.xy * north, matrix.xy * east + matrix.yy * north]
}

fn compute_mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    (count > 0.0).then(|| sum / count)
}

/// Returns the mean of the observations at `time_s`. Positions have inverse covariance weights.
fn fuse_reports(id: TrackId, reports: &Reports, time_s: f64) -> Track {
    let observations = || reports.observations.iter();
    let first = reports.observations[0];
    let plane = LocalPlane::new(first.position.to_geo_point());
    let (mut information, mut weighted_m) = (Covariance::default(), [0.0; 2]);
    for observation in observations() {
        let (offset_m, age_s) = (plane.project(observation.position), time_s - observation.time_s);
        let position_m = [0, 1].map(|axis| offset_m[axis] + age_s * observation.velocity_mps[axis]);
        let weight = invert_covariance(observation.covariance);
        let term_m = multiply_vector(weight, position_m);
        weighted_m = [0, 1].map(|axis| weighted_m[axis] + term_m[axis]);
        information.xx += weight.xx;
        information.xy += weight.xy;
        information.yy += weight.yy;
    }
    let covariance = invert_covariance(information);
    let compute_velocity = |axis: usize| compute_mean(observations().map(|o| o.velocity_mps[axis]));
    Track {
        id,
        domain: if first.is_air { Domain::Air } else { Domain::Surface },
        position: plane.unproject(multiply_vector(covariance, weighted_m)).to_geo_point().into(),
        velocity_dm_s: [0, 1].map(|axis| (compute_velocity(axis).unwrap() * 10.0).round() as i16),
        velocity_remainder: [0; 2],
        altitude_m: compute_mean(observations().filter_map(|o| o.altitude_m)).map(|m| m as i32),
        accuracy_m: (covariance.xx + covariance.yy).sqrt().round() as u32,
        age_cycles: 0,
        observation_age_s: observations().map(|o| (time_s - o.time_s) as u32).min().unwrap(),
        sources: reports.sources[..].into(),
        origin: None,
        possibly: Box::default(),
        identity: None,
    }
}
