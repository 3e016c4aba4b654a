//! The balanced policy: each head owns a Hilbert key range of about equal load.
//!
//! Top scorers about four hops apart found *zones*, and a position belongs to the zone with the
//! nearest site. Each cycle the heads of a zone send samples of their load to one of them, the
//! *coordinator*, which moves boundaries, recruits and retires, and advertises the result for a
//! named cycle. Zones never balance against each other: each takes as many heads as its load needs
//! at the mean head load of the network. So a disturbance of any size takes one step to correct.

mod coordinator;
mod coverage;
mod founding;
mod head;
mod messages;
mod routing;
mod sizing;
mod view;

use std::{collections::BTreeSet, time::Duration};

use trackmesh_types::{BoundingBox, Ecef, HeadStatus, Instant, NodeId};

use self::{
    coordinator::{Context, Coordinator},
    messages::{HeadAdvertisement, MessageBody, Phase, ZoneMessage, ZoneRecord},
    view::{View, Zone},
};
use crate::{
    Advertisement, Disc, Network,
    codec::Payload,
    policy::{Arrival, LocalState, Policy},
    region::{LoadTarget, RangeTable, Site, estimate_mean_load},
};

/// A table applies this many cycles after the measurement, when it and the routes have spread.
const LEAD_CYCLES: u64 = 2;
/// After its founding or a sudden change, a zone is sized and staffed freely for this long.
const SETTLING_CYCLES: u64 = 4;
/// The least hop limit of a zone record.
const BASE_HOP_LIMIT: u8 = 6;
/// No zone gives way to one that is farther away, whose tables would not arrive in time.
const MAX_SEARCH_HOPS: u8 = 12;
/// A radar with tracks in a zone keeps this many hops inside its hop limit.
const HOP_MARGIN: u8 = 2;
/// The hop limit of a head's route, besides the disc around its range.
const HEAD_HOP_LIMIT: u8 = 2;
/// How long a coordinator waits for the reports of a cycle.
const REPORT_TIMEOUT: Duration = Duration::from_millis(220);
/// Each report is sent again after this delay, because a zone is cut only on complete reports.
const REPEAT_DELAY: Duration = Duration::from_millis(90);
/// How long a radar listens after its start before it may found a zone.
const LISTENING_DURATION: Duration = Duration::from_millis(1400);
/// How long after founding a zone the founder checks for a rival.
const RIVAL_CHECK_DELAY: Duration = Duration::from_millis(170);

/// A destination and an encoded message.
type Outgoing = (NodeId, Vec<u8>);

#[derive(Default)]
pub(crate) struct BalancedPolicy {
    view: View,
    target: LoadTarget,
    /// The record that this node advertises, as coordinator or until its successor does.
    published: Option<ZoneRecord>,
    coordinator: Option<Coordinator>,
    disc: Option<Disc>,
    region: Vec<BoundingBox>,
    /// The sites of the zones that this radar's tracks lie in.
    track_sites: BTreeSet<Site>,
    start_time: Option<Instant>,
    founding_time: Option<Instant>,
    /// When to look for a rival founder, or to take a zone over.
    review_time: Option<Instant>,
    revision_time: Option<Instant>,
    /// Messages to send again, with their time.
    repeats: Option<(Instant, Vec<Outgoing>)>,
}

impl BalancedPolicy {
    /// Reads the advertisements, takes up or lays down the coordinator role, and advertises.
    fn synchronize(&mut self, local: &LocalState, network: &mut dyn Network) {
        self.view.refresh(local, network, self.published.as_ref());
        if local.position.is_none() {
            return;
        }
        let previous = self.published.clone();
        self.review_time = self.review_time.filter(|&time| local.now < time);
        self.review_published(local);
        if self.coordinator.is_none() {
            self.assume_coordination(local);
        }
        if self.published != previous {
            self.view.refresh(local, network, self.published.as_ref());
        }
        self.advertise(local, network);
    }

    fn review_published(&mut self, local: &LocalState) {
        let Some(record) = &mut self.published else { return };
        let is_best = self.view.find_zone(record.site).is_some_and(|zone| zone.record == *record);
        let is_handed_over = record.coordinator != local.id;
        let has_successor =
            is_handed_over && self.view.is_advertiser(record.coordinator, record.site);
        let is_expired =
            (is_handed_over || record.is_ending()) && local.cycle > record.effective_cycle;
        if !is_best || has_successor || is_expired {
            (self.published, self.coordinator) = (None, None);
        } else if is_handed_over {
            self.coordinator = None;
        } else if founding::is_outranked(record, &self.view) {
            record.end(local.cycle);
        }
    }

    /// Becomes the coordinator of a zone that names this node, has fallen silent, or is missing.
    fn assume_coordination(&mut self, local: &LocalState) {
        let listening_end = *self.start_time.get_or_insert(local.now) + LISTENING_DURATION;
        let needs_zone = local.now >= listening_end && founding::needs_zone(local, &self.view);
        self.founding_time = needs_zone.then(|| {
            self.founding_time
                .unwrap_or_else(|| local.now + founding::compute_founding_delay(local))
        });
        let mut zones = self.view.get_zones().filter(|zone| zone.is_live());
        let mut predecessor = None;
        let record = if let Some(zone) = zones.find(|zone| zone.record.coordinator == local.id) {
            Some(zone.record.clone())
        } else if let Some((record, time)) = founding::find_takeover(local, &self.view) {
            self.review_time = (local.now < time).then_some(time);
            predecessor = Some(record.coordinator);
            (local.now >= time).then(|| ZoneRecord {
                coordinator: local.id,
                phase: Phase::TakenOver,
                ..record.clone()
            })
        } else if self.founding_time.is_some_and(|time| local.now >= time) {
            self.review_time = Some(local.now + RIVAL_CHECK_DELAY);
            founding::found_zone(local)
        } else {
            None
        };
        if let Some(record) = record {
            self.coordinator = Some(Coordinator::new(&record, predecessor));
            (self.published, self.founding_time) = (Some(record), None);
        }
    }

    fn advertise(&mut self, local: &LocalState, network: &mut dyn Network) {
        self.disc = head::compute_disc(local, &self.view, self.disc);
        let advertises = self.disc.is_some() || self.published.is_some();
        network.set_advertisement(advertises.then(|| Advertisement {
            payload: HeadAdvertisement(self.published.clone()).encode(),
            hop_limit: self.published.as_ref().map_or(HEAD_HOP_LIMIT, |record| record.hop_limit),
            disc: self.disc,
        }));
    }

    fn revise_zone(&mut self, local: &LocalState, network: &mut dyn Network) {
        let zone = self.published.as_ref().and_then(|record| self.view.find_zone(record.site));
        let (Some(coordinator), Some(zone)) = (&mut self.coordinator, zone) else { return };
        self.published = Some(coordinator.revise_record(&Context {
            local,
            view: &self.view,
            zone,
            nominal_load: self.target.get_nominal_load(),
            mean_load: self.target.get_mean_load().unwrap_or_else(|| estimate_mean_load(local)),
            max_head_count: RangeTable::compute_capacity(network.get_max_advertisement_bytes()),
        }));
        self.synchronize(local, network);
    }

    /// Returns a request for each zone whose record or routes barely reach this radar.
    fn build_coverage_requests(&self, local: &LocalState) -> Vec<(NodeId, ZoneMessage)> {
        let sensor_range_km = (local.sensor_range_m / 1000.0) as u16;
        let is_turn = (local.cycle.0 + u64::from(local.id.0))
            .is_multiple_of(coverage::REQUEST_INTERVAL_CYCLES);
        let build_request = |zone: &Zone| {
            let record = &zone.record;
            let hop_limit = zone.hop_count.saturating_add(HOP_MARGIN);
            let is_member =
                self.track_sites.contains(&record.site) || record.table.has_head(local.id);
            let kept_hop_limit = if is_turn { BASE_HOP_LIMIT } else { record.hop_limit };
            let is_short = hop_limit > kept_hop_limit || sensor_range_km > record.sensor_range_km;
            let sensor_range_km = sensor_range_km.saturating_add(sensor_range_km / 8 + 1);
            let body = MessageBody::Coverage { hop_limit, sensor_range_km };
            (zone.is_live() && is_member && is_short)
                .then_some((record.coordinator, ZoneMessage { site: record.site, body }))
        };
        self.view.get_zones().filter_map(build_request).collect()
    }

    fn build_load_reports(
        &mut self,
        local: &LocalState,
        arrivals: &[Arrival],
    ) -> Vec<(NodeId, ZoneMessage)> {
        self.region.clear();
        if self.disc.is_none() {
            return Vec::new();
        }
        let target_load = self.target.get_nominal_load();
        let zones = self.view.get_owning_zones(local.cycle + LEAD_CYCLES, target_load);
        let target_load = target_load.unwrap_or_else(|| estimate_mean_load(local));
        // After a handover, late tracks of the old range would be counted by two heads.
        let owners = self.get_owning_zones(local);
        let is_owned = |position| {
            routing::find_owner(&owners, local.cycle, position)
                .is_some_and(|owner| owner.head == local.id)
        };
        let arrivals: Vec<_> = arrivals
            .iter()
            .copied()
            .filter(|arrival| !arrival.is_late || is_owned(arrival.position))
            .collect();
        let (reports, region) = head::build_reports(local, &zones, &arrivals, target_load);
        self.region = region;
        let reports = reports.into_iter().filter(|(zone, _)| zone.silent_since.is_none());
        reports
            .map(|(zone, report)| {
                let body = MessageBody::Load(report);
                (zone.record.coordinator, ZoneMessage { site: zone.record.site, body })
            })
            .collect()
    }

    fn deliver(&mut self, origin: NodeId, message: ZoneMessage) {
        let is_own_zone = self.published.as_ref().is_some_and(|record| record.site == message.site);
        if let Some(coordinator) = self.coordinator.as_mut().filter(|_| is_own_zone) {
            coordinator.handle_message(origin, message.body);
        }
    }

    fn get_owning_zones(&self, local: &LocalState) -> Vec<&Zone> {
        self.view.get_owning_zones(local.cycle, self.target.get_nominal_load())
    }
}

impl Policy for BalancedPolicy {
    fn handle_cycle(
        &mut self,
        local: &mut LocalState,
        network: &mut dyn Network,
        arrivals: &[Arrival],
    ) {
        if let Some(totals) = local.totals {
            self.target.update(totals);
        }
        self.synchronize(local, network);
        let mut messages = self.build_load_reports(local, arrivals);
        messages.extend(self.build_coverage_requests(local));
        let mut repeats = Vec::new();
        for (destination, message) in messages {
            if destination == local.id {
                self.deliver(local.id, message);
            } else {
                let bytes = message.encode_message();
                network.send(destination, bytes.clone());
                if matches!(message.body, MessageBody::Load(_)) {
                    repeats.push((destination, bytes));
                }
            }
        }
        self.repeats = (!repeats.is_empty()).then(|| (local.now + REPEAT_DELAY, repeats));
        self.revision_time = self.coordinator.is_some().then(|| local.now + REPORT_TIMEOUT);
    }

    fn handle_timeout(&mut self, local: &mut LocalState, network: &mut dyn Network) {
        self.synchronize(local, network);
        if let Some((_, repeats)) = self.repeats.take_if(|(time, _)| local.now >= *time) {
            for (destination, bytes) in repeats {
                network.send(destination, bytes);
            }
        }
        if self.revision_time.take_if(|time| local.now >= *time).is_some() {
            self.revise_zone(local, network);
        }
    }

    fn handle_message(&mut self, _: &LocalState, origin: NodeId, body: &[u8]) {
        if let Some(message) = ZoneMessage::decode(body) {
            self.deliver(origin, message);
        }
    }

    fn get_deadline(&self) -> Instant {
        let repeat_time = self.repeats.as_ref().map(|(time, _)| *time);
        let times = [repeat_time, self.founding_time, self.review_time, self.revision_time];
        times.into_iter().flatten().min().unwrap_or(Instant::NEVER)
    }

    fn assign_heads(
        &mut self,
        local: &mut LocalState,
        network: &mut dyn Network,
        positions: &[Ecef],
    ) -> Vec<Option<NodeId>> {
        self.synchronize(local, network);
        let zones = self.get_owning_zones(local);
        let (heads, sites) = routing::route_tracks(local, &self.view, &zones, positions);
        self.track_sites = sites;
        heads
    }

    fn is_head(&self, local: &LocalState) -> bool {
        let zones = self.get_owning_zones(local);
        zones.iter().any(|zone| zone.get_table(local.cycle).has_head(local.id))
    }

    fn get_head_statuses(&self, local: &LocalState) -> Vec<HeadStatus> {
        let mut statuses = Vec::new();
        for zone in self.get_owning_zones(local) {
            let table = zone.get_table(local.cycle);
            let zone_mean = zone.record.load / table.get_head_count() as u32;
            for id in table.get_heads() {
                let beacon = local.find_peer(id).map(|peer| peer.beacon);
                let beacon = beacon.or((id == local.id).then_some(local.beacon));
                let load = beacon.and_then(|beacon| beacon.head_load).unwrap_or(zone_mean);
                let region = if id == local.id { self.region.clone() } else { Vec::new() };
                statuses.push(HeadStatus { id, load, region });
            }
        }
        statuses
    }

    fn get_own_region(&self) -> Vec<BoundingBox> {
        self.region.clone()
    }
}
