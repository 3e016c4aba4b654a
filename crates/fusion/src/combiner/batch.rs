//! The local tracks that one head has taken in for one cycle.

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use trackmesh_types::{
    BiasEstimate, ClusterTrack, Cycle, FixedPoint, LocalPlane, Member, RadarReport, ReportedTrack,
    Reporter, TrackId, TrackKey,
};

use super::proposals::find_isolated_groups;
use crate::{
    BiasStatistics,
    bias::{BiasAccumulator, are_statistics_due},
    estimate::{Measurement, PlaneTransform},
    model::{
        fuse::{Measurements, REASSOCIATION_GATE, fuse_consistent},
        motion::add_acceleration_error,
    },
    prepare::{BiasVariance, is_usable},
};

/// The weight of a tentative source in the bias statistics. It was chosen for its fit, so it tends
/// to confirm whatever bias its radar has applied.
const TENTATIVE_WEIGHT: f64 = 0.2;
/// A group with a larger chi-square has a misaligned radar, which would bias all the others.
const STATISTICS_GATE: f64 = 150.0;

type Indexes = SmallVec<[u32; 12]>;

struct Radar {
    reporter: Reporter,
    bias: BiasEstimate,
    position_m: [f64; 2],
    tracker_lag_s: f64,
}

struct Entry {
    /// The index in `Batch::radars`.
    radar: usize,
    track: ReportedTrack,
    /// In the plane of the batch, without the error of an acceleration.
    measurement: Measurement,
}

/// The entries of one label, or of one proposal.
#[derive(Default)]
struct Group {
    entries: Indexes,
    is_sent: bool,
}

pub struct Batch {
    pub origin: FixedPoint,
    plane: LocalPlane,
    radars: Vec<Radar>,
    entries: Vec<Entry>,
    /// A track can arrive twice, in different messages, if a report was redirected or resent.
    seen_keys: FxHashSet<(usize, TrackKey)>,
    groups: Vec<Group>,
    group_by_label: FxHashMap<TrackId, usize>,
    /// The entries before this index have been handled by `take_tracks`.
    first_unsent: u32,
}

impl Batch {
    pub fn new(origin: FixedPoint) -> Self {
        Self {
            origin,
            plane: LocalPlane::new(origin.into()),
            radars: Vec::new(),
            entries: Vec::new(),
            seen_keys: FxHashSet::default(),
            groups: Vec::new(),
            group_by_label: FxHashMap::default(),
            first_unsent: 0,
        }
    }

    pub fn add_report(&mut self, report: &mut RadarReport) {
        let radar_plane = LocalPlane::new(report.origin.into());
        let position_m = self.plane.project(radar_plane.unproject([0.0; 2]));
        let RadarReport { reporter, bias, tracker_lag_s, .. } = *report;
        let known = self.radars.iter().position(|radar| radar.reporter.radar == reporter.radar);
        let radar = known.unwrap_or_else(|| {
            self.radars.push(Radar { reporter, bias, position_m, tracker_lag_s });
            self.radars.len() - 1
        });
        let (transform, variance) =
            (PlaneTransform::new(&radar_plane, &self.plane), BiasVariance::new(bias.sigma));
        report.tracks.retain(|track| self.seen_keys.insert((radar, track.key)));
        for &track in report.tracks.iter().filter(|track| is_usable(track)) {
            if let Some(label) = track.key.get_label() {
                let group = *self.group_by_label.entry(label).or_insert_with(|| {
                    self.groups.push(Group::default());
                    self.groups.len() - 1
                });
                self.groups[group].entries.push(self.entries.len() as u32);
            }
            let estimate = transform.transform_estimate(&variance.widen_track(&track));
            let measurement = Measurement { estimate, radar_position_m: Some(position_m) };
            self.entries.push(Entry { radar, track, measurement });
        }
    }

    /// Returns the cluster tracks of the entries since the last call.
    pub fn take_tracks(&mut self) -> Vec<ClusterTrack> {
        let mut tracks = Vec::new();
        for index in 0..self.groups.len() {
            if self.groups[index].entries.last().is_some_and(|&last| last >= self.first_unsent) {
                self.groups[index].is_sent |= self.write_group(&self.groups[index], &mut tracks);
            }
        }
        let unsent = std::mem::replace(&mut self.first_unsent, self.entries.len() as u32);
        let is_new = |&index: &u32| self.get_entry(index).track.key.get_label().is_none();
        let new_entries: Vec<u32> = (unsent..self.first_unsent).filter(is_new).collect();
        self.write_proposals(&new_entries, &mut tracks);
        tracks
    }

    /// Returns the statistics of each radar's errors, if they are due in `cycle`.
    pub fn compute_statistics(&self, cycle: Cycle) -> Vec<BiasStatistics> {
        let mut accumulators: Vec<BiasAccumulator> = (self.radars.iter())
            .map(|radar| BiasAccumulator::new(radar.reporter.radar, radar.bias, radar.position_m))
            .collect();
        for group in self.groups.iter().filter(|group| group.entries.len() >= 2) {
            let (fusion, outliers) =
                fuse_consistent(&self.list_measurements(&group.entries), STATISTICS_GATE);
            if !outliers.is_empty() {
                continue;
            }
            for (&index, member) in group.entries.iter().zip(&fusion.members) {
                let Entry { radar, track, .. } = self.get_entry(index);
                let is_tentative = matches!(track.key, TrackKey::Tentative(..));
                let weight = if is_tentative { TENTATIVE_WEIGHT } else { 1.0 };
                accumulators[*radar].add_track(track, &member.estimate, &fusion.mean, weight);
            }
        }
        if !are_statistics_due(cycle, &accumulators) {
            return Vec::new();
        }
        accumulators.iter().filter_map(BiasAccumulator::to_statistics).collect()
    }

    fn get_entry(&self, index: u32) -> &Entry {
        &self.entries[index as usize]
    }

    /// Returns the measurements of entries of one target. The acceleration that any of its radars
    /// has seen widens those of all.
    fn list_measurements(&self, indexes: &[u32]) -> Measurements {
        let entries = indexes.iter().map(|&index| self.get_entry(index));
        let acceleration_mps2 =
            entries.clone().map(|e| e.track.acceleration_mps2).fold(0.0, f64::max);
        let widen = |&Entry { radar, ref track, mut measurement }| {
            let delay_s = track.prediction_s + self.radars[radar].tracker_lag_s;
            add_acceleration_error(&mut measurement.estimate, acceleration_mps2, delay_s);
            measurement
        };
        entries.map(widen).collect()
    }

    /// Writes the unsent entries of one label. Returns whether that includes confirmed ones.
    fn write_group(&self, group: &Group, tracks: &mut Vec<ClusterTrack>) -> bool {
        let measurements = self.list_measurements(&group.entries);
        let is_confirmed = |position: &usize| {
            let track = &self.get_entry(group.entries[*position]).track;
            matches!(track.key, TrackKey::Labelled(_)) && track.ages.coasting_cycles == 0
        };
        let mut fused: SmallVec<[usize; 12]> =
            (0..measurements.len()).filter(is_confirmed).collect();
        let label = self.get_entry(group.entries[0]).track.key.get_label();
        if fused.len() >= 2 {
            let confirmed: Measurements =
                fused.iter().map(|&position| measurements[position]).collect();
            let (fusion, mut outliers) = fuse_consistent(&confirmed, REASSOCIATION_GATE);
            outliers.sort_unstable();
            outliers.into_iter().rev().for_each(|outlier| _ = fused.remove(outlier));
            if fusion.members.len() < 2 {
                fused.clear();
            } else if !group.is_sent {
                tracks.push(ClusterTrack {
                    label,
                    estimate: fusion.fused.estimate,
                    members: Vec::new(),
                });
            }
        } else {
            fused.clear();
        }
        for (position, &index) in group.entries.iter().enumerate() {
            if index >= self.first_unsent && !fused.contains(&position) {
                let (estimate, members) =
                    (measurements[position].estimate, vec![self.to_member(index)]);
                tracks.push(ClusterTrack { label, estimate, members });
            }
        }
        (0..measurements.len()).any(|position| is_confirmed(&position))
    }

    fn write_proposals(&mut self, new_entries: &[u32], tracks: &mut Vec<ClusterTrack>) {
        let sources: Vec<_> = (new_entries.iter())
            .map(|&index| (self.get_entry(index).radar, self.list_measurements(&[index])[0]))
            .collect();
        let mut is_proposed = vec![false; sources.len()];
        for mut positions in find_isolated_groups(&sources) {
            positions.retain(|position| {
                self.get_entry(new_entries[*position]).track.ages.coasting_cycles == 0
            });
            let entries: Indexes =
                positions.iter().map(|&position| new_entries[position]).collect();
            if entries.len() < 2 {
                continue;
            }
            let (fusion, outliers) =
                fuse_consistent(&self.list_measurements(&entries), REASSOCIATION_GATE);
            if fusion.members.len() < 2 {
                continue;
            }
            let kept = (0..entries.len()).filter(|offset| !outliers.contains(offset));
            kept.clone().for_each(|offset| is_proposed[positions[offset]] = true);
            let mut members: Vec<_> = kept.map(|offset| self.to_member(entries[offset])).collect();
            // Sorted members take fewer bits.
            members.sort_unstable();
            tracks.push(ClusterTrack { label: None, estimate: fusion.fused.estimate, members });
            self.groups.push(Group { entries, is_sent: true });
        }
        for position in (0..sources.len()).filter(|&position| !is_proposed[position]) {
            let members = vec![self.to_member(new_entries[position])];
            tracks.push(ClusterTrack {
                label: None,
                estimate: sources[position].1.estimate,
                members,
            });
        }
    }

    fn to_member(&self, index: u32) -> Member {
        let Entry { radar, track, .. } = self.get_entry(index);
        let reporter = self.radars[*radar].reporter;
        Member { reporter, number: track.key.get_number(), ages: track.ages }
    }
}
