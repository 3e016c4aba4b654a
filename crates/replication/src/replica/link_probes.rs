//! Tests whether a suspect backbone link carries entries again.
//!
//! If all links were degraded, every replica has stepped down once, and the last leader keeps the role.
//! Its entries cross no link between followers, so only a probe shows that those have recovered.

use std::time::Duration;

use trackmesh_types::{Instant, NodeId};

use super::{Replica, link_probe_state::LinkProbe};
use crate::{message::Body, peers::Peer};

/// A probe costs a slow link as much as an entry.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);

impl Replica {
    /// Call it while no picture is being saved.
    pub(super) fn send_link_probes(&mut self, now: Instant) {
        let Some(leader) = self.get_leader() else { return };
        if !self.transfers.delivery_timer.is_link_suspect()
            || !self.peers.get_peer(leader).is_some_and(|peer| peer.status.has_degraded_link)
            || now - self.link_probe.sent_at < PROBE_INTERVAL
        {
            return;
        }
        let picture_byte_count = self.get_newest_encoding().map_or(0, |bytes| bytes.len());
        let byte_count = self.link_probe.byte_count.max(picture_byte_count);
        self.link_probe = LinkProbe { byte_count, sent_at: now, responders: Vec::new() };
        let select_follower = |peer: &Peer| {
            let standing = peer.status.standing;
            Some(standing.get_node()).filter(|&node| standing.is_voter && node != leader)
        };
        for node in Vec::from_iter(self.peers.iterate_reachable(now).filter_map(select_follower)) {
            let body = Body::LinkProbe { sent_at: now, padding: vec![0; byte_count].into() };
            self.borrow_sender().send_body(node, body);
        }
    }

    /// Ends the suspicion once a majority has the probe as soon as it would have to have an entry.
    pub(super) fn handle_probe_reply(&mut self, now: Instant, from: NodeId, sent_at: Instant) {
        let timeout = self.compute_delivery_timeout(self.link_probe.byte_count);
        let probe = &mut self.link_probe;
        if sent_at != probe.sent_at || now - sent_at > timeout || probe.responders.contains(&from) {
            return;
        }
        probe.responders.push(from);
        if probe.responders.len() >= self.consensus.list_members().len() / 2 {
            self.transfers.delivery_timer.clear_suspicion();
        }
    }
}
