//! This node's own session: its keys, its protocol version and the stamps of its frames.

use std::collections::BTreeMap;

use trackmesh_types::{Interface, KeyRing, NodeId, SUPPORTED_PROTOCOLS};
use trackmesh_wire::messages::frame::SessionId;

use super::{
    key_mismatch::KeyMismatches,
    seal::{Header, Sealer},
};
use crate::time::{Micros, SECOND};

const DUPLICATE_ID_ALARM_TIME: Micros = 10 * SECOND;

pub struct SessionState {
    node: NodeId,
    pub id: SessionId,
    pub last_stamp: Micros,
    pub sealer: Sealer,
    pub protocol: Option<u16>,
    pub key_mismatches: KeyMismatches,
    /// When each ID was last seen in use by two nodes.
    pub duplicate_ids: BTreeMap<NodeId, Micros>,
}

impl SessionState {
    pub fn new(node: NodeId, id: SessionId, keys: KeyRing) -> Self {
        Self {
            node,
            id,
            last_stamp: 0,
            sealer: Sealer::new(keys),
            protocol: Some(SUPPORTED_PROTOCOLS.min),
            key_mismatches: KeyMismatches::default(),
            duplicate_ids: BTreeMap::new(),
        }
    }

    pub fn seal_body(
        &mut self,
        now: Micros,
        interface: Interface,
        receiver: Option<NodeId>,
        is_short: bool,
        body: &[u8],
    ) -> Vec<u8> {
        self.last_stamp = now.max(self.last_stamp + 1);
        tracing::trace!(?interface, ?receiver, byte_count = body.len(), "sealing a frame");
        let header = Header {
            interface,
            receiver,
            sender: self.node,
            session: self.id,
            stamp: self.last_stamp,
            is_short,
        };
        self.sealer.seal(&header, body)
    }

    pub fn is_duplicate_id(&self, now: Micros, id: NodeId) -> bool {
        self.duplicate_ids.get(&id).is_some_and(|&seen_at| now - seen_at < DUPLICATE_ID_ALARM_TIME)
    }
}
