//! The election of the first head of a zone, and of the successor of a silent coordinator.

use std::{cmp::Reverse, time::Duration};

use trackmesh_types::Instant;

use super::{
    limits::{BASE_HOP_LIMIT, LEAD_CYCLES},
    messages::{Phase, ZoneRecord},
    view::View,
    zone::Zone,
};
use crate::{
    policy::LocalState,
    region::{Grid, RangeTable, Site},
};

/// The least distance between two sites, in hop lengths. A founder advertises it as the half width
/// of its first grid.
const SITE_SPACING: f64 = 2.7;
/// A radar that is not the top scorer of its neighbourhood waits at least this long, which is
/// enough to hear of a zone `SITE_SPACING` away.
const RUNNER_UP_DELAY: Duration = Duration::from_millis(220);
const RANK_DELAY: Duration = Duration::from_millis(30);
/// When all radars start at once, their scores have been exchanged after this time.
pub(super) const COLD_START_DELAY: Duration = Duration::from_millis(500);
/// How long a zone is silent before its first head takes over. Later heads wait longer.
const TAKEOVER_DELAY: Duration = Duration::from_millis(500);
const TAKEOVER_RANK_DELAY: Duration = Duration::from_millis(150);
/// A radar with a score below this share of the nominal load founds no zone if the network has heads.
const MIN_FOUNDING_SHARE: f64 = 0.4;
const MAX_RANK: usize = 6;

/// Returns whether this radar has listened for long enough to know that no zone is near.
pub(super) fn has_listened(local: &LocalState) -> bool {
    let is_cold_start =
        !local.peers.is_empty() && local.peers.iter().all(|peer| !peer.beacon.is_established);
    local.beacon.is_established || (is_cold_start && local.get_uptime() >= COLD_START_DELAY)
}

/// Returns whether this radar has tracks, and either no zone or the right to one of its own.
pub(super) fn needs_zone(local: &LocalState, view: &View) -> bool {
    let position = local.position.unwrap_or_default().to_ecef();
    let leaves_room = |zone: &Zone| {
        let is_far =
            || zone.site_ecef.distance_m(position) > fit_first_grid(local).get_half_width_m();
        let is_beaten = || {
            zone.record.start_cycle == local.cycle + LEAD_CYCLES
                && zone.record.load < local.beacon.score
        };
        zone.record.phase == Phase::Founded
            && count_higher_scorers(local) == 0
            && (is_far() || is_beaten())
    };
    // The successor of an ending zone takes a cycle to widen the hop limit of its record.
    let is_present =
        |zone: &&Zone| !zone.record.is_ending() || zone.record.effective_cycle > local.cycle + 1;
    let totals = local.target.get_recent_totals(local.cycle);
    let has_heads = totals.is_some_and(|totals| totals.head_count > 0);
    let is_light =
        f64::from(local.beacon.score) < MIN_FOUNDING_SHARE * local.estimate_nominal_load();
    local.beacon.track_count > 0
        && !(has_heads && (local.beacon.is_impaired || is_light))
        && (view.get_zones().filter(is_present).all(leaves_room) || is_departing(local, view))
}

/// Returns whether this radar is losing the routes to all zones.
/// Its group then takes its load to a zone of its own while it can still be heard.
fn is_departing(local: &LocalState, view: &View) -> bool {
    view.may_depart(local)
        && view.get_zones().next().is_some()
        && view.get_zones().all(|zone| zone.is_fading())
}

/// Returns whether this radar leaves zones to a neighbour, because it would miss their reports.
pub(super) fn is_unfit(local: &LocalState) -> bool {
    local.beacon.is_impaired && local.peers.iter().any(|peer| !peer.beacon.is_impaired)
}

fn count_higher_scorers(local: &LocalState) -> usize {
    let own = (local.beacon.get_spare_score(), local.id);
    let peers = local.peers.iter().filter(|peer| peer.beacon.track_count > 0);
    peers.filter(|peer| (peer.beacon.get_spare_score(), peer.id) > own).count()
}

fn fit_first_grid(local: &LocalState) -> Grid {
    let spacing_m = SITE_SPACING * local.estimate_hop_length_m();
    Grid::fit([[-spacing_m; 2], [spacing_m; 2]].into_iter())
}

/// Returns how long this radar leaves the founding to neighbours with higher scores.
pub(super) fn compute_founding_delay(local: &LocalState) -> Duration {
    match count_higher_scorers(local) {
        0 => Duration::ZERO,
        rank => RUNNER_UP_DELAY + RANK_DELAY * rank.min(4 * MAX_RANK) as u32,
    }
}

/// Returns the record of a zone at this radar, with this radar as its only head.
pub(super) fn found_zone(local: &LocalState, view: &View) -> Option<ZoneRecord> {
    // A radar that has not moved may be leaving the zone that it once founded.
    let site = Site::new(local.position?);
    let is_taken = view.find_zone(site).is_some_and(|zone| zone.is_live());
    Some(ZoneRecord {
        site: if is_taken { site.to_adjacent() } else { site },
        coordinator: local.id,
        phase: Phase::Founded,
        load: local.beacon.score,
        is_detached: is_departing(local, view),
        is_fast: false,
        start_cycle: local.cycle + LEAD_CYCLES,
        effective_cycle: local.cycle + LEAD_CYCLES,
        settled_cycle: local.cycle,
        hop_limit: BASE_HOP_LIMIT,
        sensor_range_km: (local.sensor_range_m / 1000.0 * 1.2).ceil() as u16,
        table: RangeTable::new(fit_first_grid(local), &[local.id], &[]),
    })
}

/// Returns whether the new zone of `record` must withdraw in favour of a nearby one.
///
/// A rival that must itself withdraw does not count. Otherwise a chain of rivals leaves one zone.
pub(super) fn is_outranked(record: &ZoneRecord, view: &View) -> bool {
    if record.phase != Phase::Founded || record.is_ending() {
        return false;
    }
    // A departing group founds its zone beside those that it is leaving.
    let is_relevant = |zone: &&Zone| {
        zone.is_live()
            && !(record.is_detached
                && (zone.is_fading()
                    || (zone.exit_cycle.is_some() && zone.record.phase != Phase::Founded)))
    };
    let mut zones: Vec<_> = view.get_zones().filter(is_relevant).collect();
    zones.sort_by_key(|Zone { record, .. }| {
        (Reverse(record.phase), record.start_cycle, Reverse(record.load), record.site)
    });
    let mut survivors: Vec<&Zone> = Vec::new();
    for zone in zones {
        let spacing_m = zone.record.table.grid.get_half_width_m();
        let is_rival = |other: &&Zone| other.site_ecef.distance_m(zone.site_ecef) < spacing_m;
        if zone.record.phase != Phase::Founded || !survivors.iter().any(is_rival) {
            survivors.push(zone);
        }
    }
    survivors.iter().all(|zone| zone.record.site != record.site)
}

/// Returns a zone in which this node is a head, and when this node takes it over. The zone is silent,
/// or its coordinator is no head and cannot hand it over across a weak link.
pub(super) fn find_takeover<'a>(
    local: &LocalState,
    view: &'a View,
) -> Option<(&'a ZoneRecord, Instant)> {
    view.get_zones().find_map(|zone| {
        let record = &zone.record;
        let mut successors = record.table.get_heads().filter(|&head| head != record.coordinator);
        let rank = successors.position(|head| head == local.id)?.min(MAX_RANK);
        let is_overdue = !record.table.has_head(record.coordinator)
            && local.cycle >= record.effective_cycle + LEAD_CYCLES;
        if is_overdue && zone.is_route_weak && rank == 0 {
            return Some((record, local.now));
        }
        Some((record, zone.silent_since? + TAKEOVER_DELAY + TAKEOVER_RANK_DELAY * rank as u32))
    })
}
