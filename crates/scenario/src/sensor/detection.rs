//! Which targets in range a radar can see, when its beam passes them, and which scans miss.

use std::f64::consts::TAU;

use trackmesh_types::{LocalPlane, SensorProfile};

use crate::{
    RadarGroup, TargetId, TargetState,
    motion::to_heading,
    random::{mix_key, to_fraction},
};

/// The interval at which `detection_share` is drawn afresh for a pair of radar and target.
const VISIBILITY_INTERVAL_S: f64 = 60.0;

/// The newest pass of the beam over one target whose result can be in the list.
#[derive(Clone, Copy)]
pub(super) struct BeamPass {
    /// The time from the pass to the current step.
    pub age_s: f64,
    /// Counts the rotations of the beam.
    index: i64,
}

pub(super) struct Detector {
    pub profile: SensorProfile,
    scan_phase_s: f64,
    detection_share: f64,
    miss_probability: f64,
    visibility_key: u64,
    miss_key: u64,
}

impl Detector {
    pub fn new(config: &RadarGroup, latency_s: f64, scan_phase_s: f64, key: u64) -> Self {
        Self {
            profile: SensorProfile {
                domains: config.domains.iter().copied().collect(),
                // A faster beam also gives one update in each cycle.
                scan_period_s: config.scan_period_s.max(1.0),
                latency_s,
                measures_altitude: config.measures_altitude,
                has_barometric_altitude: false,
                has_unit_track: false,
            },
            scan_phase_s,
            detection_share: config.detection_share,
            miss_probability: config.miss_probability,
            visibility_key: mix_key(key, 0),
            miss_key: mix_key(key, 1),
        }
    }

    pub fn is_visible(&self, target: &TargetState, step: u32) -> bool {
        let is_in_share = || {
            let pair_key = mix_key(self.visibility_key, target.id.into());
            let interval_index = f64::from(step) / VISIBILITY_INTERVAL_S + to_fraction(pair_key);
            to_fraction(mix_key(pair_key, interval_index as u64)) < self.detection_share
        };
        self.profile.domains.contains(target.domain)
            && (self.detection_share == 1.0 || is_in_share())
    }

    pub fn find_last_pass(&self, target: &TargetState, step: u32, plane: &LocalPlane) -> BeamPass {
        let SensorProfile { scan_period_s: period_s, latency_s, .. } = self.profile;
        if period_s == 1.0 {
            return BeamPass { age_s: latency_s.ceil(), index: step.into() };
        }
        let bearing = to_heading(plane.project(target.position));
        let beam_time_s =
            f64::from(step) - latency_s - self.scan_phase_s - bearing / TAU * period_s;
        BeamPass {
            age_s: latency_s + beam_time_s.rem_euclid(period_s),
            index: (beam_time_s / period_s).floor() as i64,
        }
    }

    pub fn is_missed(&self, target: TargetId, pass: BeamPass) -> bool {
        let draw_key = || mix_key(mix_key(self.miss_key, target.into()), pass.index as u64);
        self.miss_probability > 0.0 && to_fraction(draw_key()) < self.miss_probability
    }
}
