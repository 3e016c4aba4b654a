//! The part of clustering that runs at the sink. It stores and forwards, and decides nothing.
//!
//! Coordinators that share a sink may have no radio route to each other, or to all of their radars.
//! The relay gives each the entries of all, and carries the records and messages of a zone across
//! such a gap.

use std::collections::BTreeMap;

use trackmesh_types::{Cycle, Instant, NodeId};
use trackmesh_wire::messages::zones::{
    RelayReply, RelayRequest, RelayedPayload, ZoneList, ZonePost, decode_relay_request,
    encode_relay_reply,
};

use crate::balanced::RELAYED_RECORD_LIFETIME;

/// A post or a subscription lasts for this many cycles after its own.
const LIFETIME_CYCLES: u64 = 3;
const MAX_POST_COUNT: usize = 1024;
const MAX_SUBSCRIPTION_COUNT: usize = 4096;

/// A node, and the gateway that has the reverse path to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RelayClient {
    pub node: NodeId,
    pub gateway: NodeId,
}

struct Post {
    client: RelayClient,
    cycle: Cycle,
    time: Instant,
    content: ZonePost,
}

impl Post {
    fn encode_advertisement(&self) -> Vec<u8> {
        let (node, payload) = (self.client.node.0.into(), self.content.advertisement.clone());
        encode_relay_reply(RelayReply::Advertisement(RelayedPayload { node, payload }))
    }
}

/// Each method returns the replies to send, for [`Clusterer::handle_relay_reply`](crate::Clusterer).
#[derive(Default)]
pub struct ZoneRelay {
    posts: BTreeMap<NodeId, Post>,
    /// The nodes that have posted or asked for a list, with the cycle in which they last did.
    coordinators: BTreeMap<NodeId, (RelayClient, Cycle)>,
    /// The newest list, encoded, with its cycle.
    list: Option<(Cycle, Vec<u8>)>,
    /// The cycle in which `posts` last stopped being empty.
    first_cycle: Cycle,
    /// By site hash and subscriber, with the cycle of the last request.
    subscriptions: BTreeMap<(u32, NodeId), (RelayClient, Cycle)>,
}

impl ZoneRelay {
    /// Takes the bytes of [`Network::send_to_sink`](crate::Network). Any bytes are safe.
    pub fn handle_request(
        &mut self,
        now: Instant,
        cycle: Cycle,
        client: RelayClient,
        bytes: &[u8],
    ) -> Vec<(RelayClient, Vec<u8>)> {
        match decode_relay_request(bytes) {
            Ok(RelayRequest::Post(content)) => {
                self.add_coordinator(cycle, client);
                self.add_post(Post { client, cycle, time: now, content })
            }
            Ok(RelayRequest::List(())) => {
                self.add_coordinator(cycle, client);
                let list = self.list.iter().filter(|(list_cycle, _)| *list_cycle == cycle);
                list.map(|(_, list)| (client, list.clone())).collect()
            }
            Ok(RelayRequest::Subscribe(site_hash)) => {
                self.add_subscription(now, cycle, client, site_hash)
            }
            Ok(RelayRequest::Forward(RelayedPayload { node, payload })) => {
                let destination = self.coordinators.get(&NodeId(node as u16));
                let forwarded = RelayedPayload { node: client.node.0.into(), payload };
                let reply = encode_relay_reply(RelayReply::Forwarded(forwarded));
                Vec::from_iter(destination.map(|&(client, _)| (client, reply)))
            }
            Err(_) => Vec::new(),
        }
    }

    /// Sends each coordinator the same list. Call it once a cycle, before their revisions.
    pub fn publish_list(&mut self, cycle: Cycle) -> Vec<(RelayClient, Vec<u8>)> {
        let is_recent = |other: Cycle| other.0.abs_diff(cycle.0) <= LIFETIME_CYCLES;
        self.posts.retain(|_, post| is_recent(post.cycle));
        self.coordinators.retain(|_, (_, request_cycle)| is_recent(*request_cycle));
        self.subscriptions.retain(|_, (_, request_cycle)| is_recent(*request_cycle));
        // Until every coordinator has had a whole cycle to post, the list would lack zones.
        if (self.first_cycle..=self.first_cycle + 1).contains(&cycle) {
            return Vec::new();
        }
        // After a handover or a takeover, only the successor posts for the site.
        let mut newest_cycles = BTreeMap::new();
        for post in self.posts.values().filter(|post| post.cycle < cycle) {
            let newest = newest_cycles.entry(post.content.entry.site_hash).or_insert(post.cycle);
            *newest = post.cycle.max(*newest);
        }
        let is_listed = |post: &&Post| {
            post.content.entry.head_count > 0
                && newest_cycles.get(&post.content.entry.site_hash) <= Some(&post.cycle)
        };
        let entries = self.posts.values().filter(is_listed).map(|post| post.content.entry);
        let list = ZoneList { cycle: cycle.0, entries: entries.collect() };
        let reply = encode_relay_reply(RelayReply::List(list));
        self.list = Some((cycle, reply.clone()));
        self.coordinators.values().map(|&(client, _)| (client, reply.clone())).collect()
    }

    fn add_coordinator(&mut self, cycle: Cycle, client: RelayClient) {
        if self.coordinators.len() < MAX_POST_COUNT || self.coordinators.contains_key(&client.node)
        {
            self.coordinators.insert(client.node, (client, cycle));
        }
    }

    fn add_post(&mut self, mut post: Post) -> Vec<(RelayClient, Vec<u8>)> {
        post.content.entry.coordinator = post.client.node.0.into();
        let site_hash = post.content.entry.site_hash;
        let subscriptions =
            self.subscriptions.range((site_hash, NodeId(0))..=(site_hash, NodeId(u16::MAX)));
        let replies =
            subscriptions.map(|(_, &(client, _))| (client, post.encode_advertisement())).collect();
        if self.posts.is_empty() {
            self.first_cycle = post.cycle;
        }
        if self.coordinators.contains_key(&post.client.node) {
            self.posts.insert(post.client.node, post);
        }
        replies
    }

    fn add_subscription(
        &mut self,
        now: Instant,
        cycle: Cycle,
        client: RelayClient,
        site_hash: u32,
    ) -> Vec<(RelayClient, Vec<u8>)> {
        let key = (site_hash, client.node);
        let is_renewal = self.subscriptions.contains_key(&key);
        if is_renewal || self.subscriptions.len() < MAX_SUBSCRIPTION_COUNT {
            self.subscriptions.insert(key, (client, cycle));
        }
        let is_current = |post: &&Post| {
            post.content.entry.site_hash == site_hash && now - post.time < RELAYED_RECORD_LIFETIME
        };
        let posts = self.posts.values().filter(|post| !is_renewal && is_current(post));
        posts.map(|post| (client, post.encode_advertisement())).collect()
    }
}
