//! Groups the local tracks of one cycle by label, and writes the cluster tracks of each group.

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use trackmesh_types::{
    ClusterTrack, Cycle, Domain, FixedPoint, LocalPlane, RadarReport, ReportedTrack, TrackId,
    TrackKey,
};

use super::{
    entries::{Entries, Indexes, recycle_buffer},
    job::Grouping,
    new_sources::{NewSources, write_new_sources},
    source_errors::SourceErrors,
};
use crate::{
    BiasStatistics,
    estimate::subtract,
    model::domain::get_model_domain,
    model::fuse::{Measurements, REASSOCIATION_GATE},
};

/// What the root has got of the confirmed sources of a group.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Content {
    #[default]
    Nothing,
    Position,
    PositionAndAltitude,
}

impl Content {
    fn find(track: &ReportedTrack) -> Self {
        track.altitude_m.map_or(Self::Position, |_| Self::PositionAndAltitude)
    }
}

/// The entries of one label, or of one proposal.
#[derive(Default)]
struct Group {
    entries: Indexes,
    sent: Content,
}

pub struct Batch {
    /// Differs from that of every other batch of its combiner.
    pub serial_number: u64,
    pub origin: FixedPoint,
    /// The groups that grow from now on have all their sources.
    pub has_deferred_sources: bool,
    has_computed_statistics: bool,
    entries: Entries,
    groups: Vec<Group>,
    group_by_label: FxHashMap<TrackId, usize>,
    /// The entries before this index have been handled by `take_tracks`.
    first_unsent: u32,
    /// The new sources before this index have been handled by `take_proposals`.
    first_unproposed: u32,
    /// The number of entries at the last calibration.
    calibrated_count: u32,
}

impl Batch {
    /// Takes over the buffers of `spare`.
    pub fn new(serial_number: u64, origin: FixedPoint, spare: Option<Self>) -> Self {
        let (entries, groups, label_count) = spare.map_or((None, Vec::new(), 0), |spare| {
            (Some(spare.entries), recycle_buffer(spare.groups), spare.group_by_label.len())
        });
        Self {
            serial_number,
            origin,
            has_deferred_sources: false,
            has_computed_statistics: false,
            entries: Entries::new(LocalPlane::new(origin.into()), entries),
            groups,
            group_by_label: FxHashMap::with_capacity_and_hasher(label_count, FxBuildHasher),
            first_unsent: 0,
            first_unproposed: 0,
            calibrated_count: 0,
        }
    }

    pub fn add_report(&mut self, report: &mut RadarReport) {
        let first_index = self.entries.count_entries();
        self.entries.add_report(report);
        for index in first_index..self.entries.count_entries() {
            let Some(label) = self.get_track(index).key.get_label() else { continue };
            let group = *self.group_by_label.entry(label).or_insert_with(|| {
                self.groups.push(Group::default());
                self.groups.len() - 1
            });
            self.groups[group].entries.push(index);
        }
    }

    /// Returns the cluster tracks of the labelled entries since the last call.
    pub fn take_tracks(&mut self, cycle: Cycle, errors: &mut SourceErrors) -> Vec<ClusterTrack> {
        self.update_calibration();
        let is_unsent = |&index: &usize| {
            let last = self.groups[index].entries.last().filter(|&&i| i >= self.first_unsent);
            last.is_some_and(|&last| self.get_track(last).key.get_label().is_some())
        };
        let unsent_groups: Vec<usize> = (0..self.groups.len()).filter(is_unsent).collect();
        let mut tracks = Vec::with_capacity(unsent_groups.len() * 3 / 2);
        for (position, &index) in unsent_groups.iter().enumerate() {
            if let Some(&next) = unsent_groups.get(position + 1) {
                self.entries.prefetch_entries(&self.groups[next].entries);
            }
            self.groups[index].sent =
                self.write_group(&self.groups[index], cycle, errors, &mut tracks);
        }
        self.first_unsent = self.entries.count_entries();
        tracks
    }

    pub fn is_label_refreshed(&self, label: TrackId) -> bool {
        self.group_by_label.get(&label).is_some_and(|&i| self.groups[i].sent != Content::Nothing)
    }

    /// Returns the cluster tracks of the new sources since the last call. Call `take_tracks` first.
    pub fn take_proposals(&mut self, cycle: Cycle, proposes_labels: bool) -> Vec<ClusterTrack> {
        let sources = self.select_new_sources(proposes_labels);
        self.first_unproposed = self.entries.count_entries();
        self.add_proposals(write_new_sources(&self.entries, &sources, cycle))
    }

    /// Takes the new sources that `take_proposals` would, if they and their labels are `min_count`.
    pub fn take_grouping(
        &mut self,
        cycle: Cycle,
        proposes_labels: bool,
        min_count: usize,
    ) -> Option<Grouping> {
        let sources = self.select_new_sources(proposes_labels);
        (sources.count_elements() >= min_count).then(|| {
            self.update_calibration();
            self.first_unproposed = self.entries.count_entries();
            Grouping {
                cycle,
                origin: self.origin,
                batch_number: self.serial_number,
                entries: self.entries.copy_measurements(),
                sources,
                rows: Vec::new(),
            }
        })
    }

    /// Returns the cluster tracks of `rows`, and keeps their groups for the statistics.
    pub fn add_proposals(&mut self, rows: Vec<(ClusterTrack, Indexes)>) -> Vec<ClusterTrack> {
        let add_group = |(track, entries): (ClusterTrack, Indexes)| {
            // A new target shows the errors of its radars.
            if track.label.is_none() && entries.len() > 1 {
                self.groups.push(Group { entries, sent: Content::Position });
            }
            track
        };
        rows.into_iter().map(add_group).collect()
    }

    fn select_new_sources(&self, proposes_labels: bool) -> NewSources {
        let is_new = |&index: &u32| self.get_track(index).key.get_label().is_none();
        let new_entries = (self.first_unproposed..self.entries.count_entries()).filter(is_new);
        let labels = self.groups.iter().filter_map(|group| {
            Some((self.get_track(group.entries[0]).key.get_label()?, &group.entries))
        });
        let labels = (labels, self.group_by_label.len());
        NewSources::select(&self.entries, new_entries.collect(), labels, proposes_labels)
    }

    /// Returns the statistics of each radar's errors, once, if they are due in `cycle`.
    pub fn compute_statistics(&mut self, cycle: Cycle) -> Vec<BiasStatistics> {
        if std::mem::replace(&mut self.has_computed_statistics, true) {
            return Vec::new();
        }
        self.calibrate();
        self.entries.compute_statistics(self.groups.iter().map(|group| &group.entries), cycle)
    }

    /// Its condition bounds the time of all calibrations of a cycle to twice that of the last one.
    fn update_calibration(&mut self) {
        if self.entries.count_entries() >= 2 * self.calibrated_count {
            self.calibrate();
        }
    }

    fn calibrate(&mut self) {
        self.calibrated_count = self.entries.count_entries();
        self.entries.calibrate(self.groups.iter().map(|group| &group.entries));
    }

    fn get_track(&self, index: u32) -> &ReportedTrack {
        &self.entries.get_entry(index).track
    }

    /// Writes the unsent entries of one label. Returns what the root then has of it.
    fn write_group(
        &self,
        group: &Group,
        cycle: Cycle,
        errors: &mut SourceErrors,
        tracks: &mut Vec<ClusterTrack>,
    ) -> Content {
        let measurements = self.entries.list_measurements(&group.entries);
        let get_track = |position: usize| self.get_track(group.entries[position]);
        let is_confirmed = |&position: &usize| {
            let track = get_track(position);
            matches!(track.key, TrackKey::Labelled(_)) && track.ages.coasting_cycles == 0
        };
        let confirmed = (0..measurements.len()).filter(is_confirmed);
        // A redundant source that has left alone must not enter a second estimate.
        let is_fusible = |&position: &usize| {
            group.sent != Content::Nothing || group.entries[position] >= self.first_unsent
        };
        let mut fused: SmallVec<[usize; 12]> = confirmed.clone().filter(is_fusible).collect();
        let label = get_track(0).key.get_label();
        if let Some(id) = label.filter(|_| fused.len() >= 2) {
            let members: Measurements = fused.iter().map(|&index| measurements[index]).collect();
            let (fusion, mut outliers) = self.entries.fuse_consistent(&members, REASSOCIATION_GATE);
            outliers.sort_unstable();
            outliers.into_iter().rev().for_each(|outlier| _ = fused.remove(outlier));
            let get_radar =
                |&position: &usize| self.entries.to_member(group.entries[position]).reporter.radar;
            if !fusion.is_combined() {
                fused.clear();
            } else if group.sent == Content::Nothing {
                let mut estimate = fusion.fused.estimate;
                let error_m =
                    errors.predict_error_m((id, cycle), fused.iter().map(get_radar), &fusion);
                estimate.position_m = subtract(estimate.position_m, error_m.unwrap_or_default());
                tracks.push(ClusterTrack { label, estimate, members: Vec::new() });
            } else {
                if self.has_deferred_sources {
                    errors.record_residuals((id, cycle), fused.iter().map(get_radar), &fusion);
                }
                fused.retain(|position| Content::find(get_track(*position)) <= group.sent);
            }
        } else {
            fused.clear();
        }
        for (position, &index) in group.entries.iter().enumerate() {
            if index >= self.first_unsent && !fused.contains(&position) {
                let (mut estimate, members) =
                    (measurements[position].estimate, vec![self.entries.to_member(index)]);
                if group.entries.len() == 1
                    && is_confirmed(&0)
                    && get_model_domain(&estimate) == Domain::Surface
                {
                    self.entries.get_hulls().add_hull_error(&mut estimate);
                }
                tracks.push(ClusterTrack { label, estimate, members });
            }
        }
        let is_used =
            |position: &usize| !get_track(*position).is_redundant || fused.contains(position);
        confirmed
            .filter(is_used)
            .map(|position| Content::find(get_track(position)))
            .fold(group.sent, Content::max)
    }
}
