//! Authenticates the messages between roots, which any holder of the group key could otherwise forge.

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use trackmesh_types::NodeId;
use trackmesh_wire::messages::payload::AUTHENTICATED_TAG;

const MAC_BYTES: usize = 12;

/// The default neither adds nor requires a MAC, as in a fleet without unit keys.
///
/// A replay gains nothing: consensus and edits already tolerate late duplicates.
#[derive(Clone, Default)]
pub struct RootAuthenticator {
    mac: Option<Hmac<Sha256>>,
    adds_mac: bool,
    requires_mac: bool,
}

impl RootAuthenticator {
    pub(crate) fn new(key: [u8; 32], adds_mac: bool, requires_mac: bool) -> Self {
        Self { mac: Hmac::new_from_slice(&key).ok(), adds_mac, requires_mac }
    }

    pub fn requires_mac(&self) -> bool {
        self.requires_mac
    }

    fn compute_mac(
        &self,
        sender: NodeId,
        receiver: NodeId,
        payload: &[u8],
    ) -> Option<Hmac<Sha256>> {
        let mac = self.mac.clone()?.chain_update(sender.0.to_le_bytes());
        Some(mac.chain_update(receiver.0.to_le_bytes()).chain_update(payload))
    }

    pub fn wrap_payload(&self, sender: NodeId, receiver: NodeId, payload: Vec<u8>) -> Vec<u8> {
        match self.adds_mac.then(|| self.compute_mac(sender, receiver, &payload)).flatten() {
            Some(mac) => {
                [&[AUTHENTICATED_TAG], &mac.finalize().into_bytes()[..MAC_BYTES], &payload].concat()
            }
            None => payload,
        }
    }

    /// Returns the inner payload if `bytes` are from `wrap_payload` of a root with the same IDs.
    pub fn unwrap_payload<'a>(
        &self,
        sender: NodeId,
        receiver: NodeId,
        bytes: &'a [u8],
    ) -> Option<&'a [u8]> {
        let (mac, payload) =
            bytes.strip_prefix(&[AUTHENTICATED_TAG])?.split_at_checked(MAC_BYTES)?;
        self.compute_mac(sender, receiver, payload)?.verify_truncated_left(mac).ok()?;
        Some(payload)
    }
}
