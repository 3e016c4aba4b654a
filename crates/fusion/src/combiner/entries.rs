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
    estimate::{Measurement, PlaneTransform, split_vector, subtract},
    model::{
        fuse::{Fusion, Measurements, fuse_consistent_with_hulls},
        hull::HullShares,
        motion::{add_acceleration_error, compute_max_acceleration_mps2},
    },
    prefetch::prefetch_value,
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
/// A wrong velocity is off by its acceleration times at least this interval, however new it is.
const MIN_UPDATE_INTERVAL_S: f64 = 1.0;
/// Two velocities of one target exceed this chi-square with a probability of 1%.
const REFUTATION_GATE: f64 = 9.2;

pub type Indexes = SmallVec<[u32; 12]>;
/// A fusion, and the positions of the measurements that it leaves out.
type GatedFusion = (Fusion, SmallVec<[usize; 4]>);

#[derive(Clone)]
struct Radar {
    reporter: Reporter,
    bias: BiasEstimate,
    position_m: [f64; 2],
    tracker_lag_s: f64,
    is_realigned: bool,
}

/// Of the shared tracks of one radar in a calibration.
#[derive(Clone, Copy, Default)]
struct OutlierCount {
    outlier_count: u32,
    track_count: u32,
}

impl OutlierCount {
    fn is_misaligned(&self) -> bool {
        f64::from(self.outlier_count) > MISALIGNED_OUTLIER_SHARE * f64::from(self.track_count)
    }
}

#[derive(Clone)]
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
    has_realigned_radar: bool,
    /// By radar.
    heading_errors: Vec<HeadingError>,
    hulls: HullShares,
    entries: Vec<Entry>,
    /// By radar. A track can arrive twice, in different messages, if a report was redirected or resent.
    seen_keys: Vec<FxHashSet<TrackKey>>,
    /// The buffers of a calibration.
    targets: SharedTargets,
}

/// Returns `buffer` without its items, and with at most twice their capacity.
pub fn recycle_buffer<T>(mut buffer: Vec<T>) -> Vec<T> {
    let length = buffer.len();
    buffer.clear();
    buffer.shrink_to(2 * length);
    buffer
}

impl Entries {
    /// Takes over the buffers of `spare`.
    pub fn new(plane: LocalPlane, spare: Option<Self>) -> Self {
        let (entries, targets) =
            spare.map(|spare| (spare.entries, spare.targets)).unwrap_or_default();
        Self {
            plane,
            radars: Vec::new(),
            has_realigned_radar: false,
            heading_errors: Vec::new(),
            hulls: HullShares::default(),
            seen_keys: Vec::new(),
            entries: recycle_buffer(entries),
            targets,
        }
    }

    /// Makes room for exactly `entry_count` further entries.
    pub fn reserve_entries(&mut self, entry_count: usize) {
        self.entries.reserve_exact(entry_count);
    }

    /// Returns a copy that can list and fuse measurements.
    pub fn copy_measurements(&self) -> Self {
        Self {
            radars: self.radars.clone(),
            heading_errors: self.heading_errors.clone(),
            hulls: self.hulls,
            entries: self.entries.clone(),
            ..Self::new(self.plane, None)
        }
    }

    /// The entries of one target lie far apart, each among those of its radar.
    pub fn prefetch_entries(&self, indexes: &[u32]) {
        indexes.iter().for_each(|&index| prefetch_value(self.get_entry(index)));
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
        let RadarReport {
            reporter, bias, tracker_lag_s, has_slant_velocities, is_realigned, ..
        } = *report;
        let mut variance = BiasVariance::new(bias.sigma);
        let heading_error = HeadingError::new(std::mem::take(&mut variance.heading_rad2));
        let known = self.radars.iter().position(|radar| radar.reporter.radar == reporter.radar);
        let radar = known.unwrap_or_else(|| {
            self.radars.push(Radar { reporter, bias, position_m, tracker_lag_s, is_realigned });
            self.has_realigned_radar |= is_realigned;
            self.heading_errors.push(heading_error);
            self.seen_keys.push(FxHashSet::default());
            self.radars.len() - 1
        });
        let transform = PlaneTransform::new(&radar_plane, &self.plane);
        let seen_keys = &mut self.seen_keys[radar];
        seen_keys.reserve(report.tracks.len());
        report.tracks.retain(|track| seen_keys.insert(track.key));
        for &track in report.tracks.iter().filter(|track| is_usable(track)) {
            let mut estimate = transform.transform_estimate(&variance.widen_track(&track));
            estimate.has_slant_velocity = has_slant_velocities
                && track.domain != Domain::Surface
                && track.altitude_m.is_none();
            let measurement = Measurement::new(estimate, Some(position_m));
            self.entries.push(Entry { radar, track, measurement });
        }
    }

    /// Estimates the heading errors and the lengths of the hulls. Each of `groups` is one target.
    pub fn calibrate<'a>(&mut self, groups: impl Iterator<Item = &'a Indexes>) {
        self.heading_errors.iter_mut().for_each(|error| *error = error.to_prior());
        let stride = self.entries.len().div_ceil(MAX_CALIBRATION_ENTRY_COUNT).max(1);
        let groups: Vec<_> =
            groups.filter(|group| self.is_reliable(group)).step_by(stride).collect();
        let mut targets = std::mem::take(&mut self.targets);
        targets.clear();
        self.hulls = HullShares::default();
        let (mut ships, mut counts) =
            (Vec::new(), vec![OutlierCount::default(); self.radars.len()]);
        for (index, group) in groups.iter().enumerate() {
            groups.get(index + 1).into_iter().for_each(|next| self.prefetch_entries(next));
            let fusion = self.fuse_loosely(group);
            self.add_shared_target(group, &fusion, &mut targets, &mut counts);
            ships.extend(fusion.0.hull_likelihoods.filter(|_| index < HULL_SAMPLE_COUNT));
            if index + 1 == HULL_SAMPLE_COUNT.min(groups.len()) {
                self.hulls = HullShares::estimate(&ships);
            }
        }
        // The near tracks of a misaligned radar pass every gate, and would turn the others with it.
        if counts.iter().any(OutlierCount::is_misaligned) {
            let is_aligned = |&index: &u32| !counts[self.get_entry(index).radar].is_misaligned();
            targets.retain_targets(|index| groups[index].iter().all(is_aligned));
        }
        targets.estimate_heading_errors(&mut self.heading_errors);
        self.targets = targets;
    }

    /// Returns whether `group` shows the errors of its radars. The labels from before a correction
    /// agree on its inverse, and would undo it.
    fn is_reliable(&self, group: &Indexes) -> bool {
        let is_realigned = |&index: &u32| self.radars[self.get_entry(index).radar].is_realigned;
        group.len() >= 2 && !(self.has_realigned_radar && group.iter().any(is_realigned))
    }

    /// Adds one target to `targets`, which has no samples if fewer than two members are fused.
    fn add_shared_target(
        &self,
        group: &Indexes,
        (fusion, outliers): &GatedFusion,
        targets: &mut SharedTargets,
        counts: &mut [OutlierCount],
    ) {
        let is_fused = |position: &usize| fusion.is_combined() && !outliers.contains(position);
        for (position, &index) in group.iter().enumerate() {
            let count = &mut counts[self.get_entry(index).radar];
            count.outlier_count += u32::from(!is_fused(&position));
            count.track_count += 1;
        }
        let members =
            (0..group.len()).filter(is_fused).zip(&fusion.members).map(|(position, member)| {
                let entry = self.get_entry(group[position]);
                (entry.radar, entry.get_weight(), member, entry.measurement.estimate.position_m)
            });
        targets.add_target(members, &self.heading_errors, fusion.mean.position_m);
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

    /// Returns the measurements of entries of one target. The acceleration that any of its radars
    /// has seen widens those of all, unless it is impossible or refuted: then it widens only its own.
    pub fn list_measurements(&self, indexes: &[u32]) -> Measurements {
        let entries = indexes.iter().map(|&index| self.get_entry(index));
        let limits_mps2 = entries.clone().map(|Entry { track, .. }| {
            compute_max_acceleration_mps2(track.domain, split_vector(track.velocity_mps).0)
        });
        let limit_mps2 = limits_mps2.fold(f64::INFINITY, f64::min);
        let is_shared = |entry: &Entry| {
            let own_mps2 = entry.track.acceleration_mps2;
            own_mps2 == 0.0 || (own_mps2 <= limit_mps2 && !self.is_refuted(entry, entries.clone()))
        };
        let shared = entries.clone().filter(|entry| is_shared(entry));
        let shared_mps2 = shared.map(|entry| entry.track.acceleration_mps2).fold(0.0, f64::max);
        let widen = |entry: &Entry| {
            let &Entry { radar, ref track, mut measurement } = entry;
            let Radar { position_m, tracker_lag_s, .. } = self.radars[radar];
            self.heading_errors[radar].correct_estimate(&mut measurement.estimate, position_m);
            let delay_s = track.prediction_s + tracker_lag_s;
            let (acceleration_mps2, delay_s) = match is_shared(entry) {
                true => (shared_mps2, delay_s),
                false => (track.acceleration_mps2, delay_s.max(MIN_UPDATE_INTERVAL_S)),
            };
            add_acceleration_error(&mut measurement.estimate, acceleration_mps2, delay_s);
            measurement
        };
        entries.clone().map(widen).collect()
    }

    /// Returns whether two of `entries` that are no older than `entry` show no acceleration, and
    /// another velocity.
    fn is_refuted<'a>(&self, entry: &Entry, entries: impl Iterator<Item = &'a Entry>) -> bool {
        let get_delay_s = |e: &Entry| e.track.prediction_s + self.radars[e.radar].tracker_lag_s;
        let own = &entry.measurement.estimate;
        let refutes = |other: &&Entry| {
            let estimate = &other.measurement.estimate;
            let change_mps = split_vector(subtract(own.velocity_mps, estimate.velocity_mps)).0;
            other.track.acceleration_mps2 == 0.0
                && get_delay_s(other) <= get_delay_s(entry)
                && change_mps.powi(2)
                    > REFUTATION_GATE * (own.velocity_variance + estimate.velocity_variance)
        };
        entries.filter(refutes).count() >= 2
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
        let mut groups = groups.filter(|group| self.is_reliable(group)).peekable();
        while let Some(group) = groups.next() {
            groups.peek().into_iter().for_each(|next| self.prefetch_entries(next));
            let (fusion, outliers) =
                self.fuse_consistent(&self.list_measurements(group), STATISTICS_GATE);
            if !outliers.is_empty() || !fusion.is_combined() {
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
