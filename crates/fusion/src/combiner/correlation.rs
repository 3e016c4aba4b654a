//! Matches a radar's unlabelled tracks to the labelled ones that its neighbours have announced.
//!
//! A claim costs the channel about 2 bytes, and a source that goes to a head about 10 times as much.
//! See journal/airtime-budget.md.

use std::collections::BTreeMap;

use trackmesh_types::{LocalPlane, RadarReport, ReportedTrack, TrackId, TrackKey};

use super::{
    entries::{Entries, Indexes},
    grouping::{Item, assign_sources},
    new_sources::create_item,
};
use crate::{
    association::{associator::CONFIRMATION_MARGIN, row::Row},
    estimate::split_vector,
    model::slant::SlantPlot,
    sync::LabelClaim,
};

/// A source that has been held for fewer cycles may be clutter, or the restart of an ended track.
const MIN_HELD_CYCLES: u32 = 1;
/// An announced track can be that of a source up to this multiple of the farthest source's range.
const RANGE_FACTOR: f64 = 1.05;
/// If a smaller share of the announced tracks in its range matches, the radar is probably misaligned,
/// and the matches are chance.
const MIN_MATCHED_SHARE: f64 = 0.6;

/// Returns the labels that `announcements` give to the unlabelled tracks of `own_report`. All are of
/// one cycle, and `own_report` has every track of its radar.
pub fn correlate_tracks(
    mut own_report: RadarReport,
    announcements: Vec<RadarReport>,
) -> Vec<LabelClaim> {
    let (cycle, radar) = (own_report.cycle, own_report.reporter.radar);
    let ranges_m = own_report.tracks.iter().map(|track| split_vector(track.position_m).0);
    let range_m = ranges_m.fold(0.0, f64::max);
    let mut entries = Entries::new(LocalPlane::new(own_report.origin.into()), None);
    entries
        .reserve_entries(announcements.iter().chain([&own_report]).map(|it| it.tracks.len()).sum());
    entries.add_report(&mut own_report);
    drop(own_report);
    let own_count = entries.count_entries();
    announcements.into_iter().for_each(|mut report| entries.add_report(&mut report));

    let get_track = |index: u32| &entries.get_entry(index).track;
    let is_current = |&index: &u32| get_track(index).ages.coasting_cycles == 0;
    let (mut groups, mut new_entries) = (BTreeMap::<TrackId, Indexes>::new(), Vec::new());
    for index in (own_count..entries.count_entries()).filter(is_current) {
        let label = get_track(index).key.get_label();
        label.into_iter().for_each(|label| groups.entry(label).or_default().push(index));
    }
    for index in 0..own_count {
        match get_track(index).key.get_label() {
            Some(label) => groups.get_mut(&label).into_iter().for_each(|group| group.push(index)),
            None => new_entries.extend(Some(index).filter(is_current)),
        }
    }
    let (labels, tracks): (Vec<_>, Vec<_>) = (groups.iter())
        .map(|(&label, indexes)| (label, create_item(&entries, indexes)))
        .filter(|(_, item)| {
            split_vector(item.measurement.estimate.position_m).0 < RANGE_FACTOR * range_m
        })
        .unzip();
    let sources: Vec<_> =
        new_entries.iter().map(|&index| create_item(&entries, &[index])).collect();
    let find_number = |&index: &u32| match *get_track(index) {
        ReportedTrack { key: TrackKey::Unlabelled(number), ages, .. } => {
            (ages.held_cycles >= MIN_HELD_CYCLES).then_some(number)
        }
        _ => None,
    };
    let numbers: Vec<_> = new_entries.iter().map(find_number).collect();
    // In a crowd these take as much memory as the assignment, and the sum would be a radar's peak.
    drop((entries, groups));
    let to_claim = |row: &Row<()>| {
        let (number, label) = (numbers[row.element]?, *labels.get(row.group?)?);
        let is_valid =
            !row.is_misfit() && SlantPlot::find(&sources[row.element].measurement).is_none();
        let is_doubtful = row.lasting_margin < CONFIRMATION_MARGIN;
        is_valid.then_some(LabelClaim { number, label, is_doubtful })
    };
    let claims: Vec<_> =
        assign_sources(&sources, &tracks, cycle).rows.iter().filter_map(to_claim).collect();
    let is_vacant = |item: &&Item| {
        !item.radars.contains(&radar)
            && split_vector(item.measurement.estimate.position_m).0 < range_m
    };
    let vacancy_count = tracks.iter().filter(is_vacant).count();
    if claims.len() as f64 >= MIN_MATCHED_SHARE * vacancy_count as f64 {
        claims
    } else {
        Vec::new()
    }
}
