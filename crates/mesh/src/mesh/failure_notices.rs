//! Exchanges suspicions with the radio neighbours, and takes tracks off the link to a failed one.

use std::mem;

use trackmesh_types::{FrameKind, Interface, NodeId};
use trackmesh_wire::messages::{
    WireMessage,
    frame::{FailureNotice, Record, encode_into},
};

use super::Mesh;
use crate::{
    peer_key::PeerKey,
    session::arrival::Arrival,
    time::{MILLISECOND, Micros},
};

/// A node repeats its suspicion of a neighbour after this many idle timeouts at the earliest.
const NOTICE_INTERVAL_TIMEOUTS: Micros = 5;
/// Only a neighbour that is the target of routes is suspected, and for this long. A relay is avoided
/// after one timeout, and by this time the routes to a failed node have stalled.
const MAX_HUB_SILENCE: Micros = 1700 * MILLISECOND;
/// A link of a lower quality loses several frames in a row too often.
const MIN_WITNESS_QUALITY: f32 = 0.5;

impl Mesh {
    /// Returns whether `node` is a neighbour that acknowledges no frames of this node and of others.
    pub fn has_neighbour_failed(&self, node: NodeId) -> bool {
        self.borrow_view().borrow_router().has_failed(node)
    }

    /// Call it when further frames on the link to `key` have timed out.
    pub(super) fn suspect_neighbour(&mut self, key: PeerKey) {
        // A timeout is then as often a wait for the channel, and a notice adds to that.
        let is_busy =
            self.radio.is_shared() || self.radio.is_saturated || self.now < self.radio.burst_until;
        if key.interface != Interface::Radio || is_busy {
            return;
        }
        let router = self.borrow_view().borrow_router();
        let is_unheard = self.peers.get(&key).is_some_and(|peer| router.is_unheard_in_burst(peer));
        let Some(peer) = self.peers.get_mut(&key).filter(|_| is_unheard) else { return };
        let is_silent = peer.link.get_outage_start().is_some_and(|start| {
            peer.heard_at < start
                && self.now - start >= self.radio.get_peak_stall()
                && self.now - peer.hub_at.min(peer.heard_at) < MAX_HUB_SILENCE
        });
        let interval = NOTICE_INTERVAL_TIMEOUTS * self.radio.get_idle_timeout();
        if is_silent
            && peer.link.probes.has_carried_tracks(self.now)
            && peer.get_quality() >= MIN_WITNESS_QUALITY
            && self.now - peer.suspected_at >= interval
        {
            peer.suspected_at = self.now;
            tracing::debug!(node = %key.id, "suspecting a neighbour");
            let mut body = Vec::new();
            let notice = FailureNotice { suspect: key.id.0.into() };
            encode_into(&mut body, &Record::FailureNotice(&notice.to_bytes()));
            let mut transmitter = self.borrow_transmitter();
            transmitter.queue_control_frame(Interface::Radio, None, FrameKind::Control, &body);
        }
        self.check_neighbour(key.id);
    }

    pub(super) fn handle_failure_notice(&mut self, arrival: Arrival, bytes: &[u8]) {
        let Ok(notice) = FailureNotice::from_bytes(bytes) else {
            return self.counters.frames_malformed += 1;
        };
        if let Ok(node) = notice.suspect.try_into().map(NodeId)
            && let Some(peer) = self.peers.get_mut(&PeerKey::on_radio(node))
        {
            peer.witnesses.add_witness(self.now - arrival.lateness, arrival.peer.id);
            self.check_neighbour(node);
        }
    }

    fn check_neighbour(&mut self, node: NodeId) {
        let has_failed = self.has_neighbour_failed(node);
        let Some(peer) = self.peers.get_mut(&PeerKey::on_radio(node)) else { return };
        if !mem::replace(&mut peer.had_failed, has_failed) && has_failed {
            tracing::debug!(%node, "a node has failed");
            self.run_transport(|transport| transport.reroute_packets(node));
        }
    }
}
