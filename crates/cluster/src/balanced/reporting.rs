//! The messages that radars and heads send to coordinators.

use std::collections::BTreeSet;

use trackmesh_types::{BoundingBox, Ecef, LocalPlane};

use super::{
    coverage::{BASE_SENSOR_RANGE_KM, REQUEST_INTERVAL_CYCLES},
    extent::bound_chunks,
    limits::{BASE_HOP_LIMIT, LEAD_CYCLES},
    messages::MessageBody,
    routing::find_owner,
    view::{View, find_nearest_zone},
    zone::Zone,
};
use crate::{
    policy::{Arrival, LocalState},
    region::{LoadReport, Site, list_candidates, predict_positions},
};

/// Less than this share of the target load is not reported to a neighbouring zone.
const MIN_FOREIGN_SHARE: f64 = 0.03;
/// With this share of the target load, the report to a neighbouring zone also nominates heads.
const NOMINATING_SHARE: f64 = 0.2;
/// A radar with tracks in a zone keeps this many hops inside its hop limit.
const HOP_MARGIN: u8 = 2;

/// A message for the coordinator of a zone.
pub(super) type Outgoing<'a> = (&'a Zone, MessageBody);

/// Divides `positions` among `zones` by their indices, each in the plane of its zone.
fn group_by_zone<'a>(
    zones: &[&'a Zone],
    positions: impl Iterator<Item = (usize, Ecef)>,
) -> impl Iterator<Item = (&'a Zone, Vec<[f64; 2]>)> {
    let mut groups = vec![Vec::new(); zones.len()];
    for (index, position) in positions {
        groups[index].push(zones[index].plane.project(position));
    }
    zones.iter().copied().zip(groups)
}

/// Returns a report of this radar's own tracks at `positions`, which nominates this radar alone.
pub(super) fn sample_own_tracks(
    local: &LocalState,
    zone: &Zone,
    mut positions: Vec<[f64; 2]>,
) -> LoadReport {
    let mut candidates = list_candidates(local, &zone.plane);
    candidates.truncate(positions.len().min(1));
    // The beacon names the coordinator that this radar is leaving.
    candidates.iter_mut().for_each(|candidate| candidate.beacon.coordinator = None);
    let (grid, load) = (zone.record.table.grid, local.estimate_nominal_load());
    LoadReport::new(local.cycle, &mut positions, grid, load, candidates)
}

/// Returns samples of this radar's own `tracks` for each zone that starts in the next cycle.
///
/// So the first table of a zone already fits its load, and no head is ever sent a whole zone.
pub(super) fn build_surveys<'a>(
    local: &LocalState,
    view: &'a View,
    tracks: &[Ecef],
) -> Vec<Outgoing<'a>> {
    if !view.has_survey(local.cycle) {
        return Vec::new();
    }
    let zones = view.get_owning_zones(local, local.cycle + LEAD_CYCLES);
    let locate_track = |&position| Some((find_nearest_zone(&zones, position)?, position));
    group_by_zone(&zones, tracks.iter().filter_map(locate_track))
        .filter(|(zone, positions)| {
            zone.record.is_surveyed_in(local.cycle) && !positions.is_empty()
        })
        .map(|(zone, positions)| {
            (zone, MessageBody::Load(sample_own_tracks(local, zone, positions)))
        })
        .collect()
}

/// Returns a report for each zone in which the `arrivals` of this head will lie when the next
/// table applies, and boxes around them. It uses the current borders: radars announce new ones.
pub(super) fn build_load_reports<'a>(
    local: &LocalState,
    view: &'a View,
    arrivals: &[Arrival],
) -> (Vec<Outgoing<'a>>, Vec<BoundingBox>) {
    // After a handover, late tracks of the old range would be counted by two heads.
    let owners = view.get_owning_zones(local, local.cycle);
    let is_counted = |arrival: &&Arrival| {
        let find_head = || Some(find_owner(&owners, local.cycle, arrival.position)?.head);
        !arrival.is_late || find_head() == Some(local.id)
    };
    let plane = LocalPlane::new(local.position.unwrap_or_default());
    let arrivals = Vec::from_iter(arrivals.iter().filter(is_counted));
    let own_index = owners.iter().position(|zone| zone.get_table(local.cycle).has_head(local.id));
    let locate_arrival = |(predicted, arrival): (Ecef, &&Arrival)| {
        let index = find_nearest_zone(&owners, predicted)?;
        // A track from beyond the border that lies in this head's range shows that its radar does
        // not use that border.
        let ignores_border = |&own_index: &usize| {
            index != own_index
                && find_nearest_zone(&owners, arrival.position) != Some(own_index)
                && find_owner(&[owners[own_index]], local.cycle, arrival.position)
                    .is_some_and(|owner| owner.head == local.id)
        };
        Some((own_index.filter(ignores_border).unwrap_or(index), predicted))
    };
    let predicted = predict_positions(arrivals.iter().copied(), &plane, LEAD_CYCLES);
    let predicted = predicted.zip(&arrivals).filter_map(locate_arrival);
    let target_load = local.estimate_nominal_load();
    let (mut messages, mut region) = (Vec::new(), Vec::new());
    for (zone, mut positions) in group_by_zone(&owners, predicted) {
        let is_own = zone.record.coordinator == local.id
            || zone.get_tables().any(|table| table.has_head(local.id));
        let share = positions.len() as f64 / target_load;
        if local.cycle < zone.record.start_cycle || (!is_own && share < MIN_FOREIGN_SHARE) {
            continue;
        }
        let nominates = is_own || share >= NOMINATING_SHARE;
        let candidates = if nominates { list_candidates(local, &zone.plane) } else { Vec::new() };
        let grid = zone.record.table.grid;
        let report = LoadReport::new(local.cycle, &mut positions, grid, target_load, candidates);
        messages.push((zone, MessageBody::Load(report)));
        if nominates {
            region.extend(bound_chunks(&positions, &zone.plane));
        }
    }
    (messages, region)
}

/// Resigns from the zones that this node is leaving, and from all but one of those that have
/// recruited it.
pub(super) fn build_resignations<'a>(local: &LocalState, view: &'a View) -> Vec<Outgoing<'a>> {
    let [current, planned] =
        [0, LEAD_CYCLES].map(|offset| view.get_owning_zones(local, local.cycle + offset));
    let is_recruited = |zone: &Zone| zone.record.table.has_head(local.id);
    let kept_zone = (planned.iter().filter(|zone| zone.is_live() && is_recruited(zone)))
        .max_by_key(|zone| (zone.record.coordinator == local.id, zone.record.load));
    let needs_resignation = |zone: &&Zone| {
        let is_same = |other: &&Zone| other.record.site == zone.record.site;
        let is_leaving = current.iter().any(is_same)
            && (!planned.iter().any(is_same)
                || zone.find_rival(local.cycle + LEAD_CYCLES).is_some());
        zone.is_live() && (is_leaving || (is_recruited(zone) && !kept_zone.is_some_and(is_same)))
    };
    view.get_zones()
        .filter(needs_resignation)
        .map(|zone| (zone, MessageBody::Resignation))
        .collect()
}

/// Returns a request for each zone whose record or routes barely reach this radar.
pub(super) fn build_coverage_requests<'a>(
    local: &LocalState,
    view: &'a View,
    track_sites: &BTreeSet<Site>,
) -> Vec<Outgoing<'a>> {
    let sensor_range_km = (local.sensor_range_m / 1000.0) as u16;
    let is_turn = (local.cycle.0 + u64::from(local.id.0)).is_multiple_of(REQUEST_INTERVAL_CYCLES);
    let build_request = |zone: &'a Zone| {
        let record = &zone.record;
        let hop_limit = zone.hop_count.saturating_add(HOP_MARGIN);
        let is_member = track_sites.contains(&record.site) || record.table.has_head(local.id);
        let kept_hop_limit = if is_turn { BASE_HOP_LIMIT } else { record.hop_limit };
        let is_short = hop_limit > kept_hop_limit
            || sensor_range_km > record.sensor_range_km
            || (is_turn && sensor_range_km > BASE_SENSOR_RANGE_KM);
        let sensor_range_km = sensor_range_km.saturating_add(sensor_range_km / 8 + 1);
        let body = MessageBody::Coverage { hop_limit, sensor_range_km };
        (zone.is_live() && is_member && is_short).then_some((zone, body))
    };
    view.get_zones().filter_map(build_request).collect()
}
