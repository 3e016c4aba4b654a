//! The zones and heads that one node has heard of.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use trackmesh_types::{Cycle, Ecef, NodeId};

use super::{
    limits::{ENTRY_DELAY_CYCLES, LEAD_CYCLES, MAX_SUCCESSOR_HOPS},
    messages::{HeadAdvertisement, ZoneRecord},
    relay_client::RelayState,
    zone::{Candidacy, Zone},
};
use crate::{KnownAdvertisement, Network, codec::Payload, policy::LocalState, region::Site};

/// A zone that nobody advertises for this long is forgotten. A takeover is faster.
const ZONE_TIMEOUT: Duration = Duration::from_millis(1900);
/// A zone with less than this share of the target load owns nothing while a heavier zone is
/// known. So a radar that founded a zone in isolation takes no load from others on its return.
const NEGLIGIBLE_LOAD_SHARE: f64 = 0.4;

/// No outage lets a route fade for this many cycles.
const SLOW_FADING_CYCLES: u64 = 7;

/// Among more heads, a group that fits one detached zone holds under a fifth of the load. Its loss
/// unbalances nothing, while a departure in an outage does.
const MAX_LEFT_HEAD_COUNT: u32 = 20;

#[derive(Default)]
pub(super) struct View {
    zones: BTreeMap<Site, Zone>,
    /// The other nodes that advertise as heads and are reachable, with their hop counts.
    reachable: BTreeMap<NodeId, u8>,
    /// The nodes that advertise a record, with its site.
    advertisers: BTreeSet<(NodeId, Site)>,
}

impl View {
    /// Reads the advertisements of others. `published` is the record that this node advertises.
    pub fn refresh(
        &mut self,
        local: &LocalState,
        network: &dyn Network,
        relay: &RelayState,
        published: Option<&ZoneRecord>,
    ) {
        let own = published.cloned().map(|record| Candidacy {
            origin: local.id,
            hop_count: 0,
            cost: 0.0,
            age: Duration::ZERO,
            record,
        });
        let mut candidacies: Vec<_> = own.into_iter().collect();
        self.reachable.clear();
        for known in network.get_advertisements().into_iter().filter(|known| known.is_reachable) {
            let Some(HeadAdvertisement(record)) = HeadAdvertisement::decode(known.payload) else {
                continue;
            };
            let KnownAdvertisement { origin, hop_count, cost, age, .. } = known;
            self.reachable.insert(origin, hop_count);
            candidacies.extend(record.map(|record| Candidacy {
                origin,
                hop_count,
                cost,
                age,
                record,
            }));
        }
        for (origin, record) in relay.get_records(local.now) {
            self.add_relayed_record(&mut candidacies, origin, record);
        }
        self.advertisers =
            candidacies.iter().map(|candidacy| (candidacy.origin, candidacy.record.site)).collect();
        for zone in self.zones.values_mut() {
            zone.silent_since.get_or_insert(local.now);
            if zone.exit_cycle.take_if(|exit_cycle| *exit_cycle <= local.cycle).is_some() {
                zone.entry_cycle = None;
            }
        }
        let (has_zones, is_detached) = (!self.zones.is_empty(), self.is_detached(local.cycle));
        for candidacy in self.select_candidacies(candidacies, local.cycle) {
            let site = candidacy.record.site;
            let is_new = candidacy.record.start_cycle > local.cycle
                && !is_detached
                && !candidacy.record.is_detached;
            let has_entered = is_new || !has_zones || candidacy.origin == local.id;
            let entry_cycle = (self.remove_moved_zone(&candidacy.record))
                .map_or(has_entered.then_some(local.cycle), |zone| zone.entry_cycle);
            let zone =
                self.zones.entry(site).or_insert_with(|| Zone::new(&candidacy.record, entry_cycle));
            zone.adopt(candidacy, local.cycle);
        }
        let is_expired = |since| local.now - since >= ZONE_TIMEOUT;
        self.zones.retain(|_, zone| !zone.silent_since.is_some_and(is_expired));
        if self.may_depart(local) {
            self.leave_fading_zones(local.cycle);
        }
        if self.get_entered_zones(local.cycle + LEAD_CYCLES).next().is_none() {
            // The zone for which this node was leaving the others has withdrawn.
            self.zones.values_mut().for_each(|zone| zone.exit_cycle = None);
        }
        self.schedule_entries(local.cycle);
    }

    /// Removes the zone of `record` if that has moved its site. As a new zone it would have no
    /// radars, and they would turn to any other zone in reach.
    fn remove_moved_zone(&mut self, record: &ZoneRecord) -> Option<Zone> {
        let has_moved = |old: &ZoneRecord| {
            (old.coordinator, old.start_cycle) == (record.coordinator, record.start_cycle)
        };
        (record.is_detached && !self.zones.contains_key(&record.site)).then_some(())?;
        self.zones.extract_if(.., |_, zone| has_moved(&zone.record)).next().map(|(_, zone)| zone)
    }

    /// The relay only keeps a known zone current. A zone that is new to this node comes by radio.
    fn add_relayed_record(
        &self,
        candidacies: &mut Vec<Candidacy>,
        origin: NodeId,
        record: &ZoneRecord,
    ) {
        let Some(zone) = self.zones.get(&record.site) else { return };
        match candidacies.iter_mut().find(|candidacy| candidacy.origin == origin) {
            Some(heard) if heard.record.effective_cycle < record.effective_cycle => {
                heard.record = record.clone();
            }
            Some(_) => {}
            None => candidacies.push(Candidacy {
                origin,
                hop_count: zone.hop_count,
                cost: f32::INFINITY,
                age: Duration::MAX,
                record: record.clone(),
            }),
        }
    }

    /// Returns whether this radar turns to a zone of its own group if its routes fade. In a partition
    /// the mesh gives up a fading link instead.
    ///
    /// Outages and congestion look like fading, so a slow radar takes its time. It has no reason to
    /// leave a single head, or many that it still hears: the loss of its load unbalances neither.
    pub fn may_depart(&self, local: &LocalState) -> bool {
        // Once one radar of the group has founded a zone, the others need not wait as long.
        let has_refuge = self.get_zones().any(Zone::is_refuge);
        let is_left = |zone: &Zone| {
            (zone.record.is_detached || zone.route_cost.is_infinite())
                && zone.is_fading()
                && (has_refuge || zone.count_fading_cycles(local.cycle) >= SLOW_FADING_CYCLES)
        };
        let may_leave_slowly = || {
            !local.is_congested
                && !local.target.needs_single_head()
                && self.get_zones().any(is_left)
        };
        local.partition_root.is_none()
            && local.target.get_head_count() <= MAX_LEFT_HEAD_COUNT
            && (local.beacon.is_fast(local.estimate_hop_length_m()) || may_leave_slowly())
    }

    /// Turns to a detached zone with a good route, if the routes to all other zones are fading.
    fn leave_fading_zones(&mut self, cycle: Cycle) {
        let (mut refuges, mut others): (Vec<_>, Vec<_>) =
            self.zones.values_mut().partition(|zone| zone.is_refuge());
        refuges.sort_by(|a, b| b.route_cost.total_cmp(&a.route_cost));
        let nearest = refuges.pop();
        others.extend(refuges.into_iter().filter(|zone| zone.entry_cycle.is_some()));
        if let Some(refuge) = nearest.filter(|refuge| refuge.exit_cycle.is_none())
            && !others.is_empty()
            && others.iter().all(|zone| {
                // The founder is only the first of its group whose link estimates show the fading.
                let is_in_group =
                    cycle < refuge.record.start_cycle && refuge.route_cost < zone.route_cost;
                is_in_group || zone.is_route_weak || zone.is_fading() || zone.record.is_ending()
            })
        {
            let start_cycle = refuge.record.start_cycle;
            let transfer_cycle =
                if cycle < start_cycle { start_cycle } else { cycle + LEAD_CYCLES };
            refuge.entry_cycle =
                Some(refuge.entry_cycle.map_or(transfer_cycle, |entry| entry.min(transfer_cycle)));
            for zone in others {
                zone.entry_cycle.take_if(|entry_cycle| *entry_cycle > cycle);
                zone.exit_cycle = zone.exit_cycle.or(zone.entry_cycle.and(Some(transfer_cycle)));
            }
        }
    }

    /// Lets running zones that have come into reach take their areas, once both sides can cut for
    /// that. Across a weak link, the load reports for that cut would be lost. A detached zone
    /// shares no border, and ends instead.
    fn schedule_entries(&mut self, cycle: Cycle) {
        let has_owner = self.get_entered_zones(cycle).next().is_some();
        let is_detached = self.is_detached(cycle);
        // An entry within `LEAD_CYCLES` has been announced, and the tables are being cut for it.
        let is_revocable =
            |zone: &&mut Zone| zone.entry_cycle.is_none_or(|entry| entry > cycle + LEAD_CYCLES);
        for zone in self.zones.values_mut().filter(is_revocable) {
            let is_separate = is_detached || zone.record.is_detached || zone.is_route_weak;
            let entry_cycle = zone.entry_cycle.unwrap_or(cycle + ENTRY_DELAY_CYCLES);
            zone.entry_cycle = (!is_separate || !has_owner).then_some(entry_cycle);
        }
    }

    /// Returns the zones that have entered by `cycle`, and are not about to end.
    fn get_entered_zones(&self, cycle: Cycle) -> impl Iterator<Item = &Zone> {
        self.get_zones().filter(move |zone| zone.has_entered(cycle) && !zone.record.is_ending())
    }

    /// Returns whether this node uses detached zones, and no others.
    fn is_detached(&self, cycle: Cycle) -> bool {
        let mut zones = self.get_entered_zones(cycle).peekable();
        zones.peek().is_some() && zones.all(|zone| zone.record.is_detached)
    }

    /// Returns the best candidacy for each site. After a partition heals, that of the heavier side.
    /// Two sides that only a weak link joins each keep their own.
    fn select_candidacies(
        &mut self,
        mut candidacies: Vec<Candidacy>,
        cycle: Cycle,
    ) -> Vec<Candidacy> {
        candidacies.sort_by_key(|candidacy| {
            let Candidacy { origin, record, .. } = candidacy;
            let is_superseded = *origin != record.coordinator
                && self.is_advertiser(record.coordinator, record.site);
            let rank = (
                !is_superseded,
                !candidacy.is_route_weak(),
                !record.is_ending(),
                record.phase,
                record.load,
                record.coordinator,
            );
            (record.site, std::cmp::Reverse(rank))
        });
        for candidacies in candidacies.chunk_by_mut(|a, b| a.record.site == b.record.site) {
            if let Some(zone) = self.zones.get_mut(&candidacies[0].record.site) {
                let index = zone.find_kept_candidacy(candidacies, cycle).unwrap_or(0);
                candidacies.swap(0, index);
            }
        }
        candidacies.dedup_by_key(|candidacy| candidacy.record.site);
        candidacies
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
        let is_significant = |zone: &&Zone| f64::from(zone.get_load(cycle)) >= min_load;
        let mut significant = zones
            .clone()
            .filter(is_significant)
            .filter(|zone| zone.hop_count <= MAX_SUCCESSOR_HOPS);
        let has_significant = significant.clone().next().is_some();
        let has_entered = significant.any(|zone| zone.has_entered(cycle));
        zones
            .filter(|zone| !has_significant || is_significant(zone))
            .filter(|zone| !has_entered || zone.has_entered(cycle))
            .collect()
    }

    pub fn has_survey(&self, cycle: Cycle) -> bool {
        self.get_zones().any(|zone| zone.record.is_surveyed_in(cycle))
    }

    pub fn is_reachable(&self, head: NodeId) -> bool {
        self.reachable.contains_key(&head)
    }

    pub fn get_hop_count(&self, head: NodeId) -> Option<u8> {
        self.reachable.get(&head).copied()
    }

    pub fn is_advertiser(&self, id: NodeId, site: Site) -> bool {
        self.advertisers.contains(&(id, site))
    }

    /// Returns whether no node other than `id` advertises a record.
    pub fn is_sole_advertiser(&self, id: NodeId) -> bool {
        self.advertisers.iter().all(|&(origin, _)| origin == id)
    }
}

/// Returns the index of the zone that owns `position`.
pub(super) fn find_nearest_zone(zones: &[&Zone], position: Ecef) -> Option<usize> {
    let distances = zones.iter().map(|zone| zone.site_ecef.distance_m(position)).enumerate();
    distances.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(index, _)| index)
}
