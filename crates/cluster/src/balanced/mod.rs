//! The balanced policy: each head owns a Hilbert key range of about equal load.
//!
//! Top scorers about four hops apart found *zones*, and a position belongs to the zone with the
//! nearest site. Each cycle the heads of a zone send samples of their load to one of them, the
//! *coordinator*, which moves boundaries, recruits and retires, and advertises the result for a
//! named cycle. Zones move no load to each other: each coordinator apportions the heads from the same
//! list of zone loads, which the sink relays. So a disturbance of any size takes one step to correct.

mod apportionment;
mod context;
mod coordinator;
mod coverage;
mod detachment;
mod extent;
mod founding;
mod limits;
mod messages;
mod recruiting;
mod relay_client;
mod reporting;
mod routing;
mod sizing;
mod transfers;
mod view;
mod zone;

use std::{collections::BTreeSet, time::Duration};

use trackmesh_types::{BoundingBox, Cycle, Ecef, HeadStatus, Instant, NodeId};
use trackmesh_wire::messages::zones::{RelayReply, RelayedPayload};

pub(crate) use self::limits::RELAYED_RECORD_LIFETIME;
use self::{
    context::Context,
    coordinator::Coordinator,
    messages::{HeadAdvertisement, MessageBody, Phase, ZoneMessage, ZoneRecord},
    relay_client::RelayState,
    transfers::Announcements,
    view::{View, find_nearest_zone},
    zone::Zone,
};
use crate::{
    Advertisement, Disc, Network,
    beacon::is_isolated,
    codec::Payload,
    policy::{Arrival, LocalState, Policy},
    region::{RangeTable, Site},
};

/// A radar has the current tables this many cycles after the last in which it was isolated.
const REJOINING_CYCLES: u64 = 3;
/// An unfit coordinator withdraws its record if it has named no successor within this many cycles.
const HANDOVER_CYCLES: u64 = 2;
/// The hop limit of a head's route, besides the disc around its range.
const HEAD_HOP_LIMIT: u8 = 2;
/// How long a coordinator waits for the reports of a cycle.
const REPORT_TIMEOUT: Duration = Duration::from_millis(220);
/// The same, in a zone whose reports have lately taken longer.
const LATE_REPORT_TIMEOUT: Duration = Duration::from_millis(380);
/// Each report is sent again after this delay, because a zone is cut only on complete reports.
const REPEAT_DELAY: Duration = Duration::from_millis(90);
/// A new radar computes its score this long after its start, in time for its next beacon.
const FIRST_SCORE_DELAY: Duration = Duration::from_millis(230);
/// How long after its own load report a radar looks for the first table of a new zone.
const FIRST_TABLE_DELAY: Duration = Duration::from_millis(340);
/// How long after founding a zone the founder checks for a rival.
const RIVAL_CHECK_DELAY: Duration = Duration::from_millis(170);

#[derive(Default)]
pub(crate) struct BalancedPolicy {
    view: View,
    relay: RelayState,
    announcements: Announcements,
    /// The record that this node advertises, as coordinator or until its successor does.
    published: Option<ZoneRecord>,
    coordinator: Option<Coordinator>,
    disc: Option<Disc>,
    region: Vec<BoundingBox>,
    /// The positions of this radar's tracks.
    tracks: Vec<Ecef>,
    /// The sites of the zones that this radar's tracks lie in.
    track_sites: BTreeSet<Site>,
    /// Before this cycle the tables may be from before this radar's isolation, and make it no head.
    rejoined_cycle: Cycle,
    /// Since when this radar has been unfit to coordinate.
    unfit_cycle: Option<Cycle>,
    /// When to read beacons and advertisements between the two regular times of a cycle.
    poll_time: Option<Instant>,
    founding_time: Option<Instant>,
    /// When to look for a rival founder, or to take a zone over.
    recheck_time: Option<Instant>,
    revision_time: Option<Instant>,
    /// After `revision_time`, the revision waits for the list of zones until this time.
    list_deadline: Option<Instant>,
    is_awaiting_list: bool,
    /// When to post the load that radars have announced at the start of the cycle.
    transfer_post_time: Option<Instant>,
    repeat_time: Option<Instant>,
    repeated_messages: Vec<(NodeId, Vec<u8>)>,
}

impl BalancedPolicy {
    /// Reads the advertisements, takes up or lays down the coordinator role, and advertises.
    fn synchronize(&mut self, local: &LocalState, network: &mut dyn Network) {
        self.view.refresh(local, network, &self.relay, self.published.as_ref());
        if local.position.is_none() {
            return;
        }
        let previous = self.published.clone();
        let mut startup_polls = [FIRST_SCORE_DELAY, founding::COLD_START_DELAY].into_iter();
        self.poll_time = match startup_polls.find(|&delay| local.get_uptime() < delay) {
            Some(delay) => local.start_time.map(|start_time| start_time + delay),
            None => self.poll_time.filter(|&time| local.now < time),
        };
        self.recheck_time = self.recheck_time.filter(|&time| local.now < time);
        self.check_published(local);
        let is_unfit = founding::is_unfit(local);
        self.unfit_cycle = self.unfit_cycle.or(Some(local.cycle)).filter(|_| is_unfit);
        // A jammed coordinator gets too few reports of other heads to name a successor.
        let lacks_reports = network.is_jammed()
            && self.coordinator.is_some()
            && self.published.as_ref().is_some_and(|it| !it.table.get_heads().eq([local.id]));
        let is_overdue = self
            .unfit_cycle
            .is_some_and(|since| local.cycle >= since + HANDOVER_CYCLES || lacks_reports);
        if is_overdue || is_isolated(network) {
            // Its zone would be outdated, and would displace that of the others.
            (self.published, self.coordinator) = (None, None);
        }
        if is_unfit || is_isolated(network) {
            (self.founding_time, self.recheck_time) = (None, None);
        } else if self.coordinator.is_none() {
            self.assume_coordination(local);
            if self.coordinator.is_some() {
                relay_client::request_list(network);
            }
        }
        if self.published != previous {
            tracing::debug!(record = ?self.published, "changed the advertised zone");
            self.view.refresh(local, network, &self.relay, self.published.as_ref());
        }
        self.advertise(local, network);
        let is_used = |zone: &&Zone| {
            self.track_sites.contains(&zone.record.site) || zone.record.table.has_head(local.id)
        };
        let unheard = self.view.get_zones().filter(is_used).filter(|zone| zone.is_unheard());
        self.relay.subscribe_to_sites(local, network, unheard.map(|zone| zone.record.site));
    }

    fn check_published(&mut self, local: &LocalState) {
        let Some(record) = &mut self.published else { return };
        let is_best = self.view.find_zone(record.site).is_some_and(|zone| zone.record == *record);
        let is_handed_over = record.coordinator != local.id;
        let has_successor =
            is_handed_over && self.view.is_advertiser(record.coordinator, record.site);
        let is_expired =
            (is_handed_over || record.is_ending()) && local.cycle > record.effective_cycle;
        // An end stays advertised, because the better record may be an outdated one. Once that is
        // gone, the zone would seem silent, and one of its heads would take it over.
        if !(is_best || record.is_ending()) || has_successor || is_expired {
            (self.published, self.coordinator) = (None, None);
        } else if is_handed_over || !is_best {
            self.coordinator = None;
        } else if founding::is_outranked(record, &self.view) {
            record.end(local.cycle);
        }
    }

    /// Becomes the coordinator of a zone that names this node, has fallen silent, or is missing.
    fn assume_coordination(&mut self, local: &LocalState) {
        let has_listened = founding::has_listened(local) && local.cycle + 1 >= self.rejoined_cycle;
        let needs_zone = has_listened && founding::needs_zone(local, &self.view);
        self.founding_time = needs_zone.then(|| {
            self.founding_time
                .unwrap_or_else(|| local.now + founding::compute_founding_delay(local))
        });
        let mut zones = self.view.get_zones().filter(|zone| zone.is_live());
        let mut predecessor = None;
        let record = if let Some(zone) = zones.find(|zone| zone.record.coordinator == local.id) {
            Some(zone.record.clone())
        } else if let Some((record, time)) = founding::find_takeover(local, &self.view) {
            // An expired `founding_time` would stay the deadline until the takeover.
            (self.founding_time, self.recheck_time) = (None, (local.now < time).then_some(time));
            predecessor = Some(record.coordinator);
            (local.now >= time).then(|| ZoneRecord {
                coordinator: local.id,
                phase: Phase::TakenOver,
                ..record.clone()
            })
        } else if self.founding_time.is_some_and(|time| local.now >= time) {
            self.recheck_time = Some(local.now + RIVAL_CHECK_DELAY);
            founding::found_zone(local, &self.view)
        } else {
            None
        };
        if let Some(record) = record {
            self.coordinator = Some(Coordinator::new(&record, predecessor));
            (self.published, self.founding_time) = (Some(record), None);
        }
    }

    fn advertise(&mut self, local: &LocalState, network: &mut dyn Network) {
        self.disc = extent::compute_disc(local, &self.view, self.disc);
        let advertises = self.disc.is_some() || self.published.is_some();
        network.set_advertisement(advertises.then(|| Advertisement {
            payload: HeadAdvertisement(self.published.clone()).encode(),
            hop_limit: self.published.as_ref().map_or(HEAD_HOP_LIMIT, |record| record.hop_limit),
            disc: self.disc,
        }));
    }

    fn revise_zone(&mut self, local: &LocalState, network: &mut dyn Network) {
        self.is_awaiting_list = false;
        let zone = self.published.as_ref().and_then(|record| self.view.find_zone(record.site));
        let (Some(coordinator), Some(zone)) = (&mut self.coordinator, zone) else { return };
        // An earlier list lacks a zone that has just started. Under congestion, loads change
        // faster than such lists follow.
        let zone_list = match local.cycle > zone.record.start_cycle + 1 && !local.is_congested {
            true => self.relay.take_list(local.cycle),
            false => self.relay.get_list(local.cycle),
        };
        let record = coordinator.revise_record(&Context {
            local,
            view: &self.view,
            zone,
            zone_list,
            nominal_load: local.estimate_nominal_load(),
            max_head_count: RangeTable::compute_capacity(network.get_max_advertisement_bytes()),
        });
        if record != zone.record {
            tracing::debug!(?record, "revised the zone");
        }
        relay_client::post_zone(network, coordinator.build_entry(&record), &record);
        self.published = Some(record);
        self.synchronize(local, network);
    }

    /// Sends each message now, and once more: through the relay if the radio route is doubtful, or
    /// else after `REPEAT_DELAY` if `repeats` is set.
    fn send_messages(
        &mut self,
        local: &LocalState,
        network: &mut dyn Network,
        messages: Vec<(NodeId, ZoneMessage)>,
        repeats: bool,
    ) {
        for (destination, mut message) in messages {
            if destination == local.id {
                self.deliver(local.id, message);
                continue;
            }
            let bytes = message.encode_message();
            // A survey has many senders, and their links have not been measured yet.
            let zone = self.view.find_zone(message.site);
            if zone.is_some_and(|zone| zone.needs_relay() && zone.record.start_cycle <= local.cycle)
            {
                tracing::debug!(%destination, "forwarding through the relay");
                relay_client::forward_message(network, destination, message.encode());
            } else if repeats {
                self.repeat_time = Some(local.now + REPEAT_DELAY);
                // The candidates are most of a report, and other heads nominate the same radars.
                if let MessageBody::Load(report) = &mut message.body {
                    report.candidates.truncate(1);
                }
                self.repeated_messages.push((destination, message.encode_message()));
            }
            network.send(destination, bytes);
        }
    }

    fn deliver(&mut self, origin: NodeId, message: ZoneMessage) {
        let is_own_zone = self.published.as_ref().is_some_and(|record| record.site == message.site);
        if let Some(coordinator) = self.coordinator.as_mut().filter(|_| is_own_zone) {
            coordinator.handle_message(origin, message.body);
        }
    }

    fn get_owning_zones(&self, local: &LocalState) -> Vec<&Zone> {
        self.view.get_owning_zones(local, local.cycle)
    }
}

/// Addresses each message to the coordinator of its zone, unless the zone is silent.
fn address_messages(messages: Vec<reporting::Outgoing>) -> Vec<(NodeId, ZoneMessage)> {
    let messages = messages.into_iter().filter(|(zone, _)| zone.silent_since.is_none());
    messages
        .map(|(Zone { record, .. }, body)| {
            (record.coordinator, ZoneMessage { site: record.site, body })
        })
        .collect()
}

impl Policy for BalancedPolicy {
    fn handle_cycle(
        &mut self,
        local: &mut LocalState,
        network: &mut dyn Network,
        arrivals: &[Arrival],
    ) {
        self.synchronize(local, network);
        let mut messages = reporting::build_surveys(local, &self.view, &self.tracks);
        messages.extend(reporting::build_coverage_requests(local, &self.view, &self.track_sites));
        self.send_messages(local, network, address_messages(messages), false);
        let mut messages = Vec::new();
        if self.disc.is_some() || self.coordinator.is_some() {
            (messages, self.region) = reporting::build_load_reports(local, &self.view, arrivals);
        }
        if local.position.is_some() {
            messages.extend(reporting::build_resignations(local, &self.view));
        }
        let mut messages = address_messages(messages);
        messages.extend(self.announcements.build_messages(local, &self.view, &self.tracks));
        self.send_messages(local, network, messages, true);
        if local.position.is_some() && self.view.has_survey(local.cycle) {
            self.poll_time.get_or_insert(local.now + FIRST_TABLE_DELAY);
        }
        (self.list_deadline, self.is_awaiting_list) =
            (Some(local.now + LATE_REPORT_TIMEOUT), false);
        self.revision_time = self.coordinator.as_ref().map(|coordinator| {
            local.now
                + if coordinator.has_late_reports(local.cycle) {
                    LATE_REPORT_TIMEOUT
                } else {
                    REPORT_TIMEOUT
                }
        });
    }

    fn handle_timeout(&mut self, local: &mut LocalState, network: &mut dyn Network) {
        self.synchronize(local, network);
        if self.repeat_time.take_if(|time| local.now >= *time).is_some() {
            for (destination, bytes) in self.repeated_messages.drain(..) {
                network.send(destination, bytes);
            }
        }
        if self.revision_time.take_if(|time| local.now >= *time).is_some() {
            // A new zone must have its table in the next cycle.
            let is_new = self.published.as_ref().is_some_and(|r| local.cycle < r.start_cycle);
            self.list_deadline = self.list_deadline.filter(|&time| !is_new && local.now < time);
            match self.list_deadline.take() {
                Some(time) if self.relay.get_list(local.cycle).is_none() => {
                    (self.revision_time, self.is_awaiting_list) = (Some(time), true);
                }
                _ => self.revise_zone(local, network),
            }
        }
        // Otherwise the list of this cycle would have that load in both zones, or in neither.
        if self.transfer_post_time.take_if(|time| local.now >= *time).is_some()
            && let (Some(coordinator), Some(record)) = (&self.coordinator, &self.published)
            && coordinator.compute_unrevised_load() != 0.0
        {
            relay_client::post_zone(network, coordinator.build_entry(record), record);
        }
    }

    fn handle_message(&mut self, _: &LocalState, origin: NodeId, body: &[u8]) {
        if let Some(message) = ZoneMessage::decode(body) {
            self.deliver(origin, message);
        }
    }

    fn handle_relay_reply(
        &mut self,
        local: &LocalState,
        network: &mut dyn Network,
        reply: RelayReply,
    ) {
        match reply {
            RelayReply::List(list) => {
                self.relay.set_list(list);
                if self.is_awaiting_list && self.relay.get_list(local.cycle).is_some() {
                    self.revision_time = self.revision_time.and(Some(local.now));
                }
            }
            RelayReply::Advertisement(RelayedPayload { node, payload }) => {
                self.relay.add_advertisement(local.now, NodeId(node as u16), &payload);
                self.synchronize(local, network);
            }
            RelayReply::Forwarded(RelayedPayload { node, payload }) => {
                self.handle_message(local, NodeId(node as u16), &payload);
            }
        }
    }

    fn get_deadline(&self) -> Instant {
        let times = [
            self.repeat_time,
            self.transfer_post_time,
            self.poll_time,
            self.founding_time,
            self.recheck_time,
            self.revision_time,
        ];
        times.into_iter().flatten().min().unwrap_or(Instant::NEVER)
    }

    fn assign_heads(
        &mut self,
        local: &mut LocalState,
        network: &mut dyn Network,
        positions: &[Ecef],
    ) -> Vec<Option<NodeId>> {
        self.synchronize(local, network);
        if local.is_isolated {
            (self.view, self.rejoined_cycle) = (View::default(), local.cycle + REJOINING_CYCLES);
            return vec![None; positions.len()];
        }
        let zones = self.get_owning_zones(local);
        let (heads, sites) = routing::route_tracks(local, &self.view, &zones, positions);
        let own_index = local.position.and_then(|own| find_nearest_zone(&zones, own.to_ecef()));
        local.beacon.coordinator = own_index.map(|index| zones[index].record.coordinator);
        self.track_sites = sites;
        positions.clone_into(&mut self.tracks);
        // A survey has two rounds. After the first, zones that turn out too light withdraw.
        let surveys = reporting::build_surveys(local, &self.view, positions);
        self.track_sites.extend(surveys.iter().map(|(zone, _)| zone.record.site));
        self.send_messages(local, network, address_messages(surveys), false);
        // Over many hops, the transfers of `handle_cycle` take longer than `REPORT_TIMEOUT`.
        let transfers = self.announcements.build_messages(local, &self.view, positions);
        self.send_messages(local, network, transfers, false);
        if self.published.as_ref().is_some_and(|record| record.is_surveyed_in(local.cycle)) {
            self.revision_time = Some(local.now + REPORT_TIMEOUT);
        }
        self.transfer_post_time = self.coordinator.as_ref().map(|_| local.now + REPORT_TIMEOUT);
        heads
    }

    fn is_head(&self, local: &LocalState, cycle: Cycle) -> bool {
        let zones = self.view.get_owning_zones(local, cycle);
        cycle >= self.rejoined_cycle
            && zones.iter().any(|zone| zone.get_table(cycle).has_head(local.id))
    }

    fn reassign_heads(
        &self,
        local: &LocalState,
        _: &dyn Network,
        positions: &[Ecef],
    ) -> Vec<Option<NodeId>> {
        routing::route_tracks(local, &self.view, &self.get_owning_zones(local), positions).0
    }

    fn has_route(&self, head: NodeId) -> bool {
        self.view.is_reachable(head)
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
        if self.disc.is_some() { self.region.clone() } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests;
