//! The zones and heads that one node has heard of.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use trackmesh_types::{Cycle, Ecef, Instant, LocalPlane, NodeId};

use super::{
    LEAD_CYCLES, MAX_SEARCH_HOPS,
    messages::{HeadAdvertisement, Phase, ZoneRecord},
};
use crate::{
    KnownAdvertisement, Network,
    codec::Payload,
    policy::LocalState,
    region::{RangeTable, Site},
};

/// A zone that nobody advertises for this long is forgotten. A takeover is faster.
const ZONE_TIMEOUT: Duration = Duration::from_millis(1900);
/// A zone with less than this share of the target load owns nothing while a heavier zone is
/// known. So a radar that founded a zone in isolation takes no load from others on its return.
const NEGLIGIBLE_LOAD_SHARE: f64 = 0.4;
/// The cost of a hop that loses a fifth of its frames, and the excess that marks a weak link.
const HOP_COST: f32 = 2.1;
const WEAK_LINK_COST: f32 = 1.0;
/// When two sides of a zone meet, the lighter one keeps its table for at most this many cycles,
/// unless it has less than `MIN_SIDE_SHARE` of the load of the other.
const MAX_JOINING_CYCLES: u64 = 5;
const MIN_SIDE_SHARE: f64 = 0.25;
const MAX_SCHEDULE_LENGTH: usize = 5;

pub(super) struct Zone {
    /// The newest record. Its table may not apply yet.
    pub record: ZoneRecord,
    pub plane: LocalPlane,
    pub site_ecef: Ecef,
    pub hop_count: u8,
    /// The route to the coordinator has a link that loses most frames.
    pub is_route_weak: bool,
    /// Since when no running node has advertised the zone.
    pub silent_since: Option<Instant>,
    /// The coordinator whose table will replace that of this side, and since when it is known.
    pub rival: Option<(NodeId, Cycle)>,
    /// The first cycle in which the zone may take area from the zones that were known before it.
    entry_cycle: Cycle,
    /// Tables by effective cycle, ascending. Never empty.
    schedule: Vec<(Cycle, RangeTable)>,
}

impl Zone {
    /// Returns the table that applies in `cycle`, or the earliest known if none does yet.
    pub fn get_table(&self, cycle: Cycle) -> &RangeTable {
        let count = self.schedule.partition_point(|(effective, _)| *effective <= cycle);
        &self.schedule[count.saturating_sub(1)].1
    }

    /// Returns the table that applies now, and those that follow.
    pub fn get_tables(&self) -> impl Iterator<Item = &RangeTable> {
        self.schedule.iter().map(|(_, table)| table)
    }

    /// Returns whether the zone is advertised and not about to end.
    pub fn is_live(&self) -> bool {
        self.silent_since.is_none() && !self.record.is_ending()
    }

    /// Returns the index of this side's claim while the first of `claims`, that of a heavier side,
    /// has no table for the load of both. Sets `rival` accordingly.
    fn find_kept_claim(&mut self, claims: &[Claim], cycle: Cycle) -> Option<usize> {
        let since = self.rival.take().map_or(cycle, |(_, since)| since);
        let index = claims.iter().position(|claim| claim.origin == self.record.coordinator)?;
        let (own, rival) = (&claims[index].record, &claims[0].record);
        let is_other_side = own.phase == Phase::Measured
            && !own.is_ending()
            && f64::from(own.load) >= MIN_SIDE_SHARE * f64::from(rival.load)
            && own.table.get_heads().all(|head| !rival.table.has_head(head));
        let is_due = (since + 1..=cycle).contains(&rival.effective_cycle)
            || cycle >= since + MAX_JOINING_CYCLES;
        self.rival = (is_other_side && !is_due).then_some((rival.coordinator, since));
        self.rival.map(|_| index)
    }

    fn adopt(&mut self, claim: Claim, cycle: Cycle) {
        self.is_route_weak = claim.is_route_weak();
        let Claim { record, hop_count, .. } = claim;
        self.schedule.retain(|(effective, _)| *effective < record.effective_cycle);
        self.schedule.push((record.effective_cycle, record.table.clone()));
        while self.schedule.len() > MAX_SCHEDULE_LENGTH
            || self.schedule.get(1).is_some_and(|(effective, _)| *effective <= cycle)
        {
            self.schedule.remove(0);
        }
        (self.record, self.hop_count, self.silent_since) = (record, hop_count, None);
    }
}

/// A record, with the node that advertises it.
struct Claim {
    origin: NodeId,
    hop_count: u8,
    cost: f32,
    record: ZoneRecord,
}

impl Claim {
    fn is_route_weak(&self) -> bool {
        self.cost > HOP_COST * f32::from(self.hop_count) + WEAK_LINK_COST
    }
}

#[derive(Default)]
pub(super) struct View {
    zones: BTreeMap<Site, Zone>,
    /// The other nodes that advertise as heads and are reachable.
    reachable: BTreeSet<NodeId>,
    /// The nodes that advertise a record, with its site.
    advertisers: BTreeSet<(NodeId, Site)>,
}

impl View {
    /// Reads the advertisements of others. `published` is the record that this node advertises.
    pub fn refresh(
        &mut self,
        local: &LocalState,
        network: &dyn Network,
        published: Option<&ZoneRecord>,
    ) {
        let own = published.cloned().map(|record| Claim {
            origin: local.id,
            hop_count: 0,
            cost: 0.0,
            record,
        });
        let mut claims: Vec<_> = own.into_iter().collect();
        self.reachable.clear();
        for known in network.get_advertisements().into_iter().filter(|known| known.is_reachable) {
            let Some(HeadAdvertisement(record)) = HeadAdvertisement::decode(known.payload) else {
                continue;
            };
            let KnownAdvertisement { origin, hop_count, cost, .. } = known;
            self.reachable.insert(origin);
            claims.extend(record.map(|record| Claim { origin, hop_count, cost, record }));
        }
        self.advertisers = claims.iter().map(|claim| (claim.origin, claim.record.site)).collect();
        for zone in self.zones.values_mut() {
            zone.silent_since.get_or_insert(local.now);
        }
        let has_zones = !self.zones.is_empty();
        for claim in self.select_claims(claims, local.cycle) {
            let site = claim.record.site;
            // A running zone that comes into reach waits until both sides have cut for it.
            let is_running = claim.record.start_cycle <= local.cycle && claim.origin != local.id;
            let delay = if is_running && has_zones { LEAD_CYCLES + 1 } else { 0 };
            let zone = self.zones.entry(site).or_insert_with(|| Zone {
                record: claim.record.clone(),
                plane: site.to_plane(),
                site_ecef: site.to_geo_point().to_ecef(),
                hop_count: 0,
                is_route_weak: false,
                silent_since: None,
                rival: None,
                entry_cycle: local.cycle + delay,
                schedule: Vec::new(),
            });
            zone.adopt(claim, local.cycle);
        }
        let is_expired = |since| local.now - since >= ZONE_TIMEOUT;
        self.zones.retain(|_, zone| !zone.silent_since.is_some_and(is_expired));
    }

    /// Returns the best claim for each site. After a partition heals, that of the heavier side.
    /// Two sides that only a weak link joins each keep their own.
    fn select_claims(&mut self, mut claims: Vec<Claim>, cycle: Cycle) -> Vec<Claim> {
        claims.sort_by_key(|claim| {
            let Claim { origin, record, .. } = claim;
            let is_superseded = *origin != record.coordinator
                && self.is_advertiser(record.coordinator, record.site);
            let rank = (
                !is_superseded,
                !record.is_ending(),
                !claim.is_route_weak(),
                record.phase,
                record.load,
                record.coordinator,
            );
            (record.site, std::cmp::Reverse(rank))
        });
        for claims in claims.chunk_by_mut(|a, b| a.record.site == b.record.site) {
            if let Some(zone) = self.zones.get_mut(&claims[0].record.site) {
                let index = zone.find_kept_claim(claims, cycle).unwrap_or(0);
                claims.swap(0, index);
            }
        }
        claims.dedup_by_key(|claim| claim.record.site);
        claims
    }

    pub fn get_zones(&self) -> impl Iterator<Item = &Zone> + Clone {
        self.zones.values()
    }

    pub fn find_zone(&self, site: Site) -> Option<&Zone> {
        self.zones.get(&site)
    }

    /// Returns the live zones other than that at `site`.
    pub fn get_other_zones(&self, site: Site) -> impl Iterator<Item = &Zone> + Clone {
        self.get_zones().filter(move |zone| zone.record.site != site && zone.is_live())
    }

    /// Returns the zones that divide the plane among them in `cycle`.
    pub fn get_owning_zones(&self, local: &LocalState, cycle: Cycle) -> Vec<&Zone> {
        let min_load = NEGLIGIBLE_LOAD_SHARE * local.target.get_nominal_load().unwrap_or(0.0);
        let zones = self.get_zones().filter(|zone| {
            zone.record.start_cycle <= cycle && zone.get_table(cycle).get_head_count() > 0
        });
        let is_significant = |zone: &&Zone| f64::from(zone.record.load) >= min_load;
        let mut significant =
            zones.clone().filter(is_significant).filter(|zone| zone.hop_count <= MAX_SEARCH_HOPS);
        let has_significant = significant.clone().next().is_some();
        let has_entered = significant.any(|zone| zone.entry_cycle <= cycle);
        zones
            .filter(|zone| !has_significant || is_significant(zone))
            .filter(|zone| !has_entered || zone.entry_cycle <= cycle)
            .collect()
    }

    /// Returns whether a zone will take area or give it up after `cycle`.
    pub fn has_border_change(&self, cycle: Cycle) -> bool {
        self.get_zones().any(|zone| {
            let record = &zone.record;
            (record.is_ending() && record.effective_cycle > cycle)
                || zone.entry_cycle.max(record.start_cycle) > cycle
        })
    }

    pub fn has_survey(&self, cycle: Cycle) -> bool {
        self.get_zones().any(|zone| zone.record.is_surveyed_in(cycle))
    }

    pub fn is_reachable(&self, head: NodeId) -> bool {
        self.reachable.contains(&head)
    }

    pub fn is_advertiser(&self, id: NodeId, site: Site) -> bool {
        self.advertisers.contains(&(id, site))
    }
}

/// Returns the index of the zone that owns `position`.
pub(super) fn find_nearest_zone(zones: &[&Zone], position: Ecef) -> Option<usize> {
    let distances = zones.iter().map(|zone| zone.site_ecef.distance_m(position)).enumerate();
    distances.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(index, _)| index)
}
