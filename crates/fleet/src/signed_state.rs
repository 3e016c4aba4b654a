//! A fleet state with the signature of the roots.

use std::time::Duration;

use trackmesh_types::{FleetState, NetworkKey};
use trackmesh_wire::messages::{
    WireMessage,
    fleet::{Grant, ScheduledKey, UnmergedState},
};

use crate::{FleetKey, UnitKey, credentials::compute_digest};

/// Of two states, nodes use the one with the greater rank. No field but `digest` falls within one
/// history, and no count of revisions after a restore outranks a revocation or a key change.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub revoked_count: u32,
    pub key_generation: u32,
    pub revision: u32,
    pub digest: u32,
}

/// The default, revision 0, has no signature and is never sent.
#[derive(Default)]
pub struct SignedState {
    pub state: FleetState,
    /// Also holds the fields of `state` that this build does not know.
    pub bytes: Vec<u8>,
    /// The group key of `state.key_change`. The signature covers it, so no relay can replace it.
    pub group_key: Option<NetworkKey>,
    pub rank: Rank,
    signature: Vec<u8>,
}

impl SignedState {
    /// Returns `None` if `bytes` are no encoded state.
    pub fn sign(fleet_key: &FleetKey, bytes: &[u8]) -> Option<Self> {
        let group_key = fleet_key.derive_group_key(&FleetState::from_bytes(bytes).ok()?);
        let signature = fleet_key.sign_message(&encode_statement(bytes, group_key.as_ref()));
        Self::decode(bytes, group_key, &signature)
    }

    pub fn verify(unit_key: &UnitKey, grant: &Grant) -> Option<Self> {
        let group_key = grant.keys.last()?.key[..].try_into().ok().map(NetworkKey);
        let statement = encode_statement(&grant.state, group_key.as_ref());
        (unit_key.verify_signature(&statement, &grant.signature))
            .then(|| Self::decode(&grant.state, group_key, &grant.signature))?
    }

    fn decode(bytes: &[u8], group_key: Option<NetworkKey>, signature: &[u8]) -> Option<Self> {
        let state = FleetState::from_bytes(bytes).ok()?;
        let rank = Rank {
            revoked_count: state.revoked.len() as u32,
            key_generation: state.key_change.map_or(0, |change| change.generation),
            revision: state.revision,
            digest: compute_digest(bytes),
        };
        Some(Self { state, bytes: bytes.into(), group_key, rank, signature: signature.into() })
    }

    /// Returns the longest time for which keys before `group_key` can remain in use.
    pub fn get_key_change_duration(&self) -> Duration {
        Duration::from_secs(self.state.key_change.map_or(0, |change| change.duration_s).into())
    }

    pub fn to_grant(&self, keys: Vec<ScheduledKey>) -> Grant {
        let (state, signature) = (self.bytes.clone(), self.signature.clone());
        Grant { certificate: Vec::new(), state, signature, keys, ..Default::default() }
    }

    pub fn to_unmerged_state(&self) -> UnmergedState {
        UnmergedState { state: self.bytes.clone(), signature: self.signature.clone() }
    }
}

fn encode_statement(state: &[u8], group_key: Option<&NetworkKey>) -> Vec<u8> {
    [b"trackmesh state\0", &group_key.map_or([0; 32], |key| key.0)[..], state].concat()
}
