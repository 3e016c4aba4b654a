//! What a node sends to the relay at the sink, and what it has received from it.

use std::collections::BTreeMap;

use trackmesh_types::{Cycle, Instant, NodeId};
use trackmesh_wire::messages::zones::{
    RelayRequest, RelayedPayload, ZoneEntry, ZoneList, ZonePost, encode_relay_request,
};

use super::{
    limits::{MAX_REPORT_COUNT, RELAYED_RECORD_LIFETIME},
    messages::{HeadAdvertisement, ZoneRecord},
};
use crate::{Network, codec::Payload, policy::LocalState, region::Site};

/// A route of over a second delivers each list this many cycles after its own.
const MAX_LIST_DELAY_CYCLES: u64 = 2;

#[derive(Default)]
pub(super) struct RelayState {
    list: Option<ZoneList>,
    /// A revision has used `list`.
    is_list_used: bool,
    /// The newest relayed record of each coordinator, with the time of its arrival.
    records: BTreeMap<NodeId, (Instant, ZoneRecord)>,
    /// The cycle of the last request for each site.
    subscriptions: BTreeMap<Site, Cycle>,
}

impl RelayState {
    pub fn set_list(&mut self, list: ZoneList) {
        self.list = Some(list).filter(|list| list.entries.len() <= MAX_REPORT_COUNT);
        self.is_list_used = false;
    }

    /// An older list has outdated head counts, on which its zones would disagree.
    pub fn get_list(&self, cycle: Cycle) -> Option<&ZoneList> {
        self.list.as_ref().filter(|list| list.cycle == cycle.0)
    }

    /// Returns the list for a revision in `cycle`. Far from the sink each list misses the revision of
    /// its own cycle, and the next one uses it.
    pub fn take_list(&mut self, cycle: Cycle) -> Option<&ZoneList> {
        let is_used = std::mem::replace(&mut self.is_list_used, true);
        let max_age_cycles = if is_used { 0 } else { MAX_LIST_DELAY_CYCLES };
        self.list.as_ref().filter(|list| list.cycle.abs_diff(cycle.0) <= max_age_cycles)
    }

    pub fn add_advertisement(&mut self, now: Instant, origin: NodeId, payload: &[u8]) {
        self.records.retain(|_, (time, _)| now - *time < RELAYED_RECORD_LIFETIME);
        if let Some(HeadAdvertisement(Some(record))) = HeadAdvertisement::decode(payload)
            && self.records.len() < MAX_REPORT_COUNT
        {
            self.records.insert(origin, (now, record));
        }
    }

    /// Returns each record that is recent enough to show that its origin runs.
    pub fn get_records(&self, now: Instant) -> impl Iterator<Item = (NodeId, &ZoneRecord)> {
        let records = self.records.iter();
        let records = records.filter(move |(_, (time, _))| now - *time < RELAYED_RECORD_LIFETIME);
        records.map(|(&origin, (_, record))| (origin, record))
    }

    /// Subscribes to the records of `sites`, at most once a cycle for each.
    pub fn subscribe_to_sites(
        &mut self,
        local: &LocalState,
        network: &mut dyn Network,
        sites: impl Iterator<Item = Site>,
    ) {
        self.subscriptions.retain(|_, cycle| *cycle == local.cycle);
        for site in sites.filter(|&site| self.subscriptions.insert(site, local.cycle).is_none()) {
            tracing::debug!(?site, "subscribing to a zone");
            network
                .send_to_sink(encode_relay_request(RelayRequest::Subscribe(site.compute_hash())));
        }
    }
}

pub(super) fn post_zone(network: &mut dyn Network, entry: ZoneEntry, record: &ZoneRecord) {
    let advertisement = HeadAdvertisement(Some(record.clone())).encode();
    let post = RelayRequest::Post(ZonePost { entry, advertisement });
    network.send_to_sink(encode_relay_request(post));
}

pub(super) fn request_list(network: &mut dyn Network) {
    network.send_to_sink(encode_relay_request(RelayRequest::List(())));
}

pub(super) fn forward_message(network: &mut dyn Network, coordinator: NodeId, payload: Vec<u8>) {
    let request = RelayRequest::Forward(RelayedPayload { node: coordinator.0.into(), payload });
    network.send_to_sink(encode_relay_request(request));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_that_has_missed_its_revision_serves_only_the_next_one() {
        let mut relay = RelayState::default();
        relay.set_list(ZoneList { cycle: 10, entries: Vec::new() });
        assert_eq!([11, 12].map(|cycle| relay.take_list(Cycle(cycle)).is_some()), [true, false]);
    }
}
