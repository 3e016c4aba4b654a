//! Writes the rows of a head's new sources: one for each proposal, and one for each other source.

use trackmesh_types::{ClusterTrack, Cycle, TrackId};

use super::{
    entries::{Entries, Indexes},
    grouping::{Item, Proposal, propose_groups},
};
use crate::model::{fuse::REASSOCIATION_GATE, slant::SlantPlot};

/// A source that has been held for fewer cycles is proposed for no label. It may be clutter, or the
/// restart of an ended track, which only the root can judge.
const MIN_JOINING_CYCLES: u32 = 3;
/// Restarts of two known targets can fit each other, so sources are grouped only among the labelled
/// tracks. With more labels than this for each new source, the root associates them for less.
const MAX_LABELS_PER_SOURCE: usize = 4;
/// The root learns the share of long hulls only from single sources. So in a burst of this many new
/// sources, up to `MAX_SAMPLE_COUNT` proposals leave one out, if they keep `MIN_MEMBER_COUNT`.
const MIN_BURST_COUNT: usize = 64;
const MAX_SAMPLE_COUNT: usize = 16;
const MIN_MEMBER_COUNT: usize = 3;

/// The entries that one run of the associator takes.
#[derive(Default)]
pub struct NewSources {
    pub new_entries: Vec<u32>,
    /// The entries of each label. `None` if the new sources are too few to be worth that comparison.
    pub labels: Option<Vec<(TrackId, Indexes)>>,
    proposes_labels: bool,
}

impl NewSources {
    /// `labels` has the entries of each of about `label_count` labels.
    pub fn select<'a>(
        entries: &Entries,
        new_entries: Vec<u32>,
        (labels, label_count): (impl Iterator<Item = (TrackId, &'a Indexes)>, usize),
        proposes_labels: bool,
    ) -> Self {
        let is_grouped = label_count <= MAX_LABELS_PER_SOURCE * new_entries.len()
            || (proposes_labels && new_entries.iter().any(|&index| may_join(entries, index)));
        let labels = labels
            .filter(|(_, indexes)| indexes.iter().all(|&index| is_current(entries, index)))
            .map(|(label, indexes)| (label, indexes.clone()));
        Self { labels: is_grouped.then(|| labels.collect()), new_entries, proposes_labels }
    }

    /// Returns the number of sources and labels that the associator takes.
    pub fn count_elements(&self) -> usize {
        self.labels.as_ref().map_or(0, |labels| labels.len() + self.new_entries.len())
    }
}

fn may_join(entries: &Entries, index: u32) -> bool {
    entries.get_entry(index).track.ages.held_cycles >= MIN_JOINING_CYCLES
}

fn is_current(entries: &Entries, index: u32) -> bool {
    entries.get_entry(index).track.ages.coasting_cycles == 0
}

/// Returns the rows of the new sources, each with the entries that it holds.
pub fn write_new_sources(
    entries: &Entries,
    NewSources { new_entries, labels, proposes_labels }: &NewSources,
    cycle: Cycle,
) -> Vec<(ClusterTrack, Indexes)> {
    let Some(labels) = labels else {
        return new_entries.iter().map(|&index| write_single_source(entries, index)).collect();
    };
    let tracks: Vec<_> = labels.iter().map(|(_, indexes)| create_item(entries, indexes)).collect();
    let sources: Vec<_> = new_entries.iter().map(|&index| create_item(entries, &[index])).collect();
    let (mut rows, mut is_proposed) = (Vec::new(), vec![false; sources.len()]);
    let mut sample_count = if sources.len() < MIN_BURST_COUNT { 0 } else { MAX_SAMPLE_COUNT };
    for Proposal { track, sources: mut positions } in propose_groups(&sources, &tracks, cycle) {
        positions.retain(|&mut position| {
            is_current(entries, new_entries[position])
                && SlantPlot::find(&sources[position].measurement).is_none()
                && (track.is_none()
                    || (*proposes_labels && may_join(entries, new_entries[position])))
        });
        if sample_count > 0 && positions.len() > MIN_MEMBER_COUNT {
            positions.pop();
            sample_count -= 1;
        }
        let estimate = match positions[..] {
            [position] if track.is_some() => sources[position].measurement.estimate,
            [] | [_] => continue,
            _ => {
                let indexes: Indexes = positions.iter().map(|&p| new_entries[p]).collect();
                let measurements = entries.list_measurements(&indexes);
                let (fusion, outliers) = entries.fuse_consistent(&measurements, REASSOCIATION_GATE);
                if !fusion.is_combined() {
                    continue;
                }
                let offsets = (0..positions.len()).filter(|offset| !outliers.contains(offset));
                positions = offsets.map(|offset| positions[offset]).collect();
                fusion.fused.estimate
            }
        };
        positions.iter().for_each(|&position| is_proposed[position] = true);
        let indexes: Indexes = positions.iter().map(|&position| new_entries[position]).collect();
        let mut members: Vec<_> = indexes.iter().map(|&index| entries.to_member(index)).collect();
        // Sorted members take fewer bits.
        members.sort_unstable();
        rows.push((ClusterTrack { label: track.map(|i| labels[i].0), estimate, members }, indexes));
    }
    let singles = (0..sources.len()).filter(|&position| !is_proposed[position]);
    rows.extend(singles.map(|position| write_single_source(entries, new_entries[position])));
    rows
}

pub fn write_single_source(entries: &Entries, index: u32) -> (ClusterTrack, Indexes) {
    let estimate = entries.list_measurements(&[index])[0].estimate;
    let members = vec![entries.to_member(index)];
    (ClusterTrack { label: None, estimate, members }, Indexes::from_slice(&[index]))
}

/// Fuses the entries of one target.
pub fn create_item(entries: &Entries, indexes: &[u32]) -> Item {
    let radars = indexes.iter().map(|&index| entries.to_member(index).reporter.radar);
    let measurement = match &entries.list_measurements(indexes)[..] {
        [measurement] => *measurement,
        measurements => entries.fuse_consistent(measurements, REASSOCIATION_GATE).0.fused,
    };
    Item { radars: radars.collect(), measurement }
}
