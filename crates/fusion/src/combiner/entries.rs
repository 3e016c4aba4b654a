//! The local tracks that one head has taken in for one cycle, and what they show of their radars.

use rustc_hash::FxHashSet;
use smallvec::SmallVec;
use trackmesh_types::{
    BiasEstimate, Cycle, Domain, LocalPlane, Member, RadarReport, ReportedTrack, Reporter, TrackKey,
};

use super::headings::{HeadingError, SharedTargets, add_rate_error};
use crate::{
    BiasStatistics,
    bias::{BiasAccumulator, are_statistics_due},
    estimate::{Measurement, PlaneTransform},
    model::{
        fuse::{Fusion, Measurements, fuse_consistent_with_hulls},
        hull::HullShares,
        motion::add_acceleration_error,
    },
    prepare::{BiasVariance, is_usable},
};

/// The weight of a tentative source in the estimates of its radar's errors. It was chosen for its
/// fit, so it tends to confirm whatever bias its radar has applied.
const TENTATIVE_WEIGHT: f64 = 0.2;
/// A source with a larger chi-square from the rest of its track is off by more than a compass wanders.
const CALIBRATION_GATE: f64 = 600.0;
/// A radar with a larger share of its shared tracks beyond that gate calibrates no other.
const MISALIGNED_OUTLIER_SHARE: f64 = 0.3;
/// A group with a larger one after the calibration has a misaligned radar, which would bias the others.
const STATISTICS_GATE: f64 = 150.0;
/// They bound the time of a calibration, which delays the head's report.
const MAX_CALIBRATION_ENTRY_COUNT: usize = 6000;
const HULL_SAMPLE_COUNT: usize = 200;

pub type Indexes = SmallVec<[u32; 12]>;
/// A fusion, and the positions of the measurements that it leaves out.
type GatedFusion = (Fusion, SmallVec<[usize; 4]>);

struct Radar {
    reporter: Reporter,
    bias: BiasEstimate,
    position_m: [f64; 2],
    tracker_lag_s: f64,
    /// As of the last calibration.
    is_misaligned: bool,
}

pub struct Entry {
    /// The index of its radar among those of the cycle.
    pub radar: usize,
    pub track: ReportedTrack,
    /// In the plane of the head, without the errors of the heading and of an acceleration.
    measurement: Measurement,
}

impl Entry {
    fn get_weight(&self) -> f64 {
        if matches!(self.track.key, TrackKey::Tentative(..)) { TENTATIVE_WEIGHT } else { 1.0 }
    }
}

pub struct Entries {
    plane: LocalPlane,
    radars: Vec<Radar>,
    /// By radar.
    heading_errors: Vec<HeadingError>,
    hulls: HullShares,
    entries: Vec<Entry>,
    /// A track can arrive twice, in different messages, if a report was redirected or resent.
    seen_keys: FxHashSet<(usize, TrackKey)>,
}

impl Entries {
    pub fn new(plane: LocalPlane) -> Self {
        Self {
            plane,
            radars: Vec::new(),
            heading_errors: Vec::new(),
            hulls: HullShares::default(),
            entries: Vec::new(),
            seen_keys: FxHashSet::default(),
        }
    }

    pub fn count_entries(&self) -> u32 {
        self.entries.len() as u32
    }

    pub fn get_entry(&self, index: u32) -> &Entry {
        &self.entries[index as usize]
    }

    pub fn get_hulls(&self) -> &HullShares {
        &self.hulls
    }

    /// Removes from `report` the tracks that were added before, and adds the others.
    pub fn add_report(&mut self, report: &mut RadarReport) {
        let radar_plane = LocalPlane::new(report.origin.into());
        let position_m = self.plane.project(radar_plane.unproject([0.0; 2]));
        let RadarReport { reporter, bias, tracker_lag_s, has_slant_velocities, .. } = *report;
        let mut variance = BiasVariance::new(bias.sigma);
        let heading_error = HeadingError::new(std::mem::take(&mut variance.heading_rad2));
        let known = self.radars.iter().position(|radar| radar.reporter.radar == reporter.radar);
        let radar = known.unwrap_or_else(|| {
            self.radars.push(Radar {
                reporter,
                bias,
                position_m,
                tracker_lag_s,
                is_misaligned: false,
            });
            self.heading_errors.push(heading_error);
            self.radars.len() - 1
        });
        let transform = PlaneTransform::new(&radar_plane, &self.plane);
        report.tracks.retain(|track| self.seen_keys.insert((radar, track.key)));
        for &track in report.tracks.iter().filter(|track| is_usable(track)) {
            let mut estimate = transform.transform_estimate(&variance.widen_track(&track));
            estimate.has_slant_velocity =
                has_slant_velocities && track.domain == Domain::Air && track.altitude_m.is_none();
            let measurement = Measurement { estimate, radar_position_m: Some(position_m) };
            self.entries.push(Entry { radar, track, measurement });
        }
    }

    /// Estimates the heading errors and the lengths of the hulls. Each of `groups` is one target.
    pub fn calibrate<'a>(&mut self, groups: impl Iterator<Item = &'a Indexes>) {
        self.heading_errors.iter_mut().for_each(|error| *error = error.to_prior());
        let stride = self.entries.len().div_ceil(MAX_CALIBRATION_ENTRY_COUNT).max(1);
        let mut groups = groups.filter(|group| group.len() >= 2).step_by(stride);
        let fuse_group = |entries: &Self, group: &'a Indexes| (group, entries.fuse_loosely(group));
        self.hulls = HullShares::default();
        let mut fusions: Vec<_> =
            groups.by_ref().take(HULL_SAMPLE_COUNT).map(|group| fuse_group(self, group)).collect();
        let ships = fusions.iter().filter_map(|(_, (fusion, _))| fusion.hull_likelihoods);
        self.hulls = HullShares::estimate(&ships.collect::<Vec<_>>());
        fusions.extend(groups.map(|group| fuse_group(self, group)));
        self.mark_misaligned_radars(&fusions);
        fusions.retain(|(group, _)| !self.has_misaligned_radar(group));
        let mut targets = SharedTargets::default();
        for (group, (fusion, outliers)) in &fusions {
            let kept = (0..group.len()).filter(|position| !outliers.contains(position));
            let members = kept.zip(&fusion.members).map(|(position, member)| {
                let entry = self.get_entry(group[position]);
                (entry.radar, entry.get_weight(), member, entry.measurement.estimate.position_m)
            });
            if fusion.members.len() >= 2 {
                targets.add_target(members, &self.heading_errors, fusion.mean.position_m);
            }
        }
        targets.estimate_heading_errors(&mut self.heading_errors);
    }

    /// Leaves out only the sources that are off by more than a compass wanders.
    fn fuse_loosely(&self, group: &Indexes) -> GatedFusion {
        let mut measurements = self.list_measurements(group);
        let fusion = self.fuse_consistent(&measurements, CALIBRATION_GATE);
        if fusion.1.is_empty() {
            return fusion;
        }
        measurements.iter_mut().for_each(add_rate_error);
        self.fuse_consistent(&measurements, CALIBRATION_GATE)
    }

    /// The near tracks of such a radar pass every gate, and would turn the other radars with it.
    fn mark_misaligned_radars(&mut self, fusions: &[(&Indexes, GatedFusion)]) {
        let mut counts = vec![(0, 0); self.radars.len()];
        for (group, (fusion, outliers)) in fusions {
            for (position, &index) in group.iter().enumerate() {
                let (outlier_count, count) = &mut counts[self.get_entry(index).radar];
                *outlier_count +=
                    u32::from(outliers.contains(&position) || fusion.members.len() < 2);
                *count += 1;
            }
        }
        for (radar, (outlier_count, count)) in self.radars.iter_mut().zip(counts) {
            radar.is_misaligned =
                f64::from(outlier_count) > MISALIGNED_OUTLIER_SHARE * f64::from(count);
        }
    }

    fn has_misaligned_radar(&self, group: &Indexes) -> bool {
        group.iter().any(|&index| self.radars[self.get_entry(index).radar].is_misaligned)
    }

    /// Returns the measurements of entries of one target. The acceleration that any of its radars
    /// has seen widens those of all.
    pub fn list_measurements(&self, indexes: &[u32]) -> Measurements {
        let entries = indexes.iter().map(|&index| self.get_entry(index));
        let acceleration_mps2 =
            entries.clone().map(|e| e.track.acceleration_mps2).fold(0.0, f64::max);
        let widen = |&Entry { radar, ref track, mut measurement }| {
            let Radar { position_m, tracker_lag_s, .. } = self.radars[radar];
            self.heading_errors[radar].correct_estimate(&mut measurement.estimate, position_m);
            let delay_s = track.prediction_s + tracker_lag_s;
            add_acceleration_error(&mut measurement.estimate, acceleration_mps2, delay_s);
            measurement
        };
        entries.map(widen).collect()
    }

    pub fn fuse_consistent(&self, measurements: &[Measurement], gate: f64) -> GatedFusion {
        fuse_consistent_with_hulls(measurements, gate, &self.hulls)
    }

    /// Returns the statistics of each radar's errors, if they are due in `cycle`.
    pub fn compute_statistics<'a>(
        &self,
        groups: impl Iterator<Item = &'a Indexes>,
        cycle: Cycle,
    ) -> Vec<BiasStatistics> {
        let create_accumulator = |(radar, error): (&Radar, &HeadingError)| {
            let mut applied = radar.bias;
            applied.mean.heading_deg += error.get_heading_deg();
            BiasAccumulator::new(radar.reporter.radar, applied, radar.position_m)
        };
        let mut accumulators: Vec<_> =
            self.radars.iter().zip(&self.heading_errors).map(create_accumulator).collect();
        for group in groups.filter(|group| group.len() >= 2) {
            let (fusion, outliers) =
                self.fuse_consistent(&self.list_measurements(group), STATISTICS_GATE);
            if !outliers.is_empty() {
                continue;
            }
            for (&index, member) in group.iter().zip(&fusion.members) {
                let entry @ Entry { radar, track, .. } = self.get_entry(index);
                let weight = entry.get_weight();
                accumulators[*radar].add_track(track, &member.estimate, &fusion.mean, weight);
            }
        }
        if !are_statistics_due(cycle, &accumulators) {
            return Vec::new();
        }
        accumulators.iter().filter_map(BiasAccumulator::to_statistics).collect()
    }

    pub fn to_member(&self, index: u32) -> Member {
        let Entry { radar, track, .. } = self.get_entry(index);
        let reporter = self.radars[*radar].reporter;
        Member { reporter, number: track.key.get_number(), ages: track.ages }
    }
}
