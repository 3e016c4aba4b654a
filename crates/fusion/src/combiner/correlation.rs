//! Matches a radar's unlabelled tracks to the labelled ones that its neighbours have announced.
//!
//! A claim costs the channel about 2 bytes, and a source that goes to a head about 10 times as much.
//! See journal/airtime-budget.md.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use trackmesh_types::{
    Domain, GeoPoint, LocalPlane, RadarReport, ReportedTrack, TrackId, TrackKey, TrackNumber,
};

use super::{
    entries::{Entries, Indexes},
    grouping::{Item, assign_sources},
    new_sources::create_item,
};
use crate::{
    association::{associator::CONFIRMATION_MARGIN, row::Row},
    estimate::{dot, split_vector, subtract},
    model::slant::SlantPlot,
    sync::LabelClaim,
};

/// A source that has been held for fewer cycles may be clutter, or the restart of an ended track.
const MIN_HELD_CYCLES: u32 = 1;
/// An announced track can be that of a source up to this multiple of the farthest source's range.
const RANGE_FACTOR: f64 = 1.05;
/// The fused position of a label is within this distance of one of its rows, unless they are slant plots.
const MAX_FUSION_OFFSET_M: f64 = 2000.0;
/// If a smaller share of the announced tracks in its range matches, the radar is probably misaligned,
/// and the matches are chance.
const MIN_MATCHED_SHARE: f64 = 0.6;

/// Returns the labels that `announcements` give to the unlabelled tracks of `own_report`. All are of
/// one cycle, and `own_report` has every track of its radar.
pub fn correlate_tracks(
    mut own_report: RadarReport,
    mut announcements: Vec<RadarReport>,
) -> Vec<LabelClaim> {
    let (cycle, radar) = (own_report.cycle, own_report.reporter.radar);
    let ranges_m = own_report.tracks.iter().map(|track| split_vector(track.position_m).0);
    let range_m = ranges_m.fold(0.0, f64::max);
    if own_report.tracks.iter().all(|track| find_claimable_number(track).is_none()) {
        return Vec::new();
    }
    remove_distant_labels(&mut announcements, own_report.origin.into(), RANGE_FACTOR * range_m);
    if announcements.is_empty() {
        return Vec::new();
    }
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
    let numbers = Vec::from_iter(new_entries.iter().map(|&i| find_claimable_number(get_track(i))));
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

fn find_claimable_number(track: &ReportedTrack) -> Option<TrackNumber> {
    match track.key {
        TrackKey::Unlabelled(number) if track.ages.held_cycles >= MIN_HELD_CYCLES => Some(number),
        _ => None,
    }
}

/// Removes the labels that cannot be within `range_m` of `radar`, and the reports that this empties.
/// A radio reaches farther than a sensor, so they are as a rule most of `announcements`.
fn remove_distant_labels(announcements: &mut Vec<RadarReport>, radar: GeoPoint, range_m: f64) {
    let (radar, mut near_labels) = (radar.to_ecef(), FxHashSet::default());
    for report in announcements.iter() {
        let radar_m = LocalPlane::new(report.origin.into()).project(radar);
        let may_be_near = |track: &&ReportedTrack| {
            let offset_m = subtract(track.position_m, radar_m);
            dot(offset_m, offset_m) < (range_m + MAX_FUSION_OFFSET_M).powi(2)
                || (track.domain != Domain::Surface && track.altitude_m.is_none())
        };
        near_labels.extend(report.tracks.iter().filter(may_be_near).map(|t| t.key.get_label()));
    }
    announcements.retain_mut(|report| {
        report.tracks.retain(|track| near_labels.contains(&track.key.get_label()));
        !report.tracks.is_empty()
    });
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{BiasEstimate, Cycle, NodeId, Reporter, SourceAges};

    use super::*;

    /// Each of `rows` is a label, its domain, and its distance east of the radar at `east_m`.
    fn create_announcement(east_m: f64, rows: &[(u64, Domain, f64)]) -> RadarReport {
        let create_track = |&(label, domain, offset_m): &(u64, Domain, f64)| ReportedTrack {
            key: TrackKey::Labelled(TrackId(label)),
            domain,
            position_m: [offset_m, 0.0],
            velocity_mps: [0.0; 2],
            altitude_m: None,
            prediction_s: 0.0,
            acceleration_mps2: 0.0,
            is_steady: false,
            is_redundant: false,
            ages: SourceAges::default(),
            range_sigma_m: 15.0,
            cross_range_sigma_m: 15.0,
            velocity_sigma_mps: 1.0,
            altitude_sigma_m: 60.0,
        };
        let origin = LocalPlane::new(GeoPoint::default()).unproject([east_m, 0.0]).to_geo_point();
        RadarReport {
            cycle: Cycle(9),
            reporter: Reporter { radar: NodeId(2), boot: 1, label_version: Cycle(8) },
            origin: origin.into(),
            bias: BiasEstimate::default(),
            tracker_lag_s: 0.0,
            has_slant_velocities: false,
            is_realigned: false,
            tracks: rows.iter().map(create_track).collect(),
        }
    }

    #[test]
    fn a_label_keeps_all_its_rows_if_one_is_near_or_a_slant_plot() {
        let (ship, aircraft) = (Domain::Surface, Domain::Air);
        let mut announcements = vec![
            create_announcement(20e3, &[(1, ship, -8.5e3), (2, ship, -5e3), (3, aircraft, 0.0)]),
            create_announcement(25e3, &[(1, ship, -12e3), (2, ship, -10e3)]),
            create_announcement(-25e3, &[(4, ship, 5e3)]),
        ];
        remove_distant_labels(&mut announcements, GeoPoint::default(), 10e3);
        let list_labels = |report: &RadarReport| {
            Vec::from_iter(report.tracks.iter().filter_map(|track| Some(track.key.get_label()?.0)))
        };
        assert_eq!(Vec::from_iter(announcements.iter().map(list_labels)), [vec![1, 3], vec![1]]);
    }
}
