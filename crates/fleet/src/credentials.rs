//! The fleet key, and the unit keys that it issues.

use std::fmt;

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use hkdf::Hkdf;
use sha2::{Digest, Sha256};
use snow::{
    params::DHChoice,
    resolvers::{CryptoResolver, DefaultResolver},
};
use trackmesh_types::{FleetState, NetworkKey, NodeId};

/// The secret of the roots. The signing key, every unit key and every group key derive from it.
#[derive(Clone, PartialEq, Eq)]
pub struct FleetKey(pub [u8; 32]);

impl FleetKey {
    /// Stands in for the fleet key where nodes have only a network key. Every member can sign then.
    pub(crate) fn from_network_key(key: &NetworkKey) -> Self {
        Self(Self(key.0).derive_key("fleet key", &[]))
    }

    pub(crate) fn derive_key(&self, label: &str, context: &[u8]) -> [u8; 32] {
        let mut key = [0; 32];
        (Hkdf::<Sha256>::new(Some(b"trackmesh"), &self.0))
            .expand_multi_info(&[label.as_bytes(), &[0], context], &mut key)
            .expect("HKDF expands to 32 bytes");
        key
    }

    fn get_signing_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.derive_key("signing key", &[]))
    }

    pub(crate) fn sign_message(&self, message: &[u8]) -> [u8; 64] {
        self.get_signing_key().sign(message).to_bytes()
    }

    /// Returns the same key for each call with `id`.
    pub fn issue_unit_key(&self, id: NodeId) -> UnitKey {
        let private_key = self.derive_key("unit key", &id.0.to_le_bytes());
        let statement = encode_certificate_statement(id, &compute_public_key(&private_key));
        let authority = self.get_signing_key().verifying_key().to_bytes();
        UnitKey { id, private_key, certificate: self.sign_message(&statement), authority }
    }

    /// Two epochs can reach one generation in one cycle, so the revoked units are an input too.
    pub(crate) fn derive_group_key(&self, state: &FleetState) -> Option<NetworkKey> {
        let change = state.key_change?;
        let mut context = Vec::from(change.generation.to_le_bytes());
        context.extend(change.cycle.0.to_le_bytes());
        context.extend(state.revoked.iter().flat_map(|id| id.0.to_le_bytes()));
        Some(NetworkKey(self.derive_key("group key", &context)))
    }
}

#[derive(Clone, PartialEq, Eq)]
pub struct UnitKey {
    pub id: NodeId,
    /// X25519.
    pub private_key: [u8; 32],
    /// The signature of `authority` over `id` and the public key.
    pub certificate: [u8; 64],
    /// The Ed25519 public key of the fleet key.
    pub authority: [u8; 32],
}

impl UnitKey {
    /// Returns whether the certificate matches the other fields.
    pub fn is_valid(&self) -> bool {
        self.verify_certificate(self.id, &compute_public_key(&self.private_key), &self.certificate)
    }

    pub fn get_authority_id(&self) -> u32 {
        compute_digest(&self.authority)
    }

    pub(crate) fn verify_certificate(
        &self,
        id: NodeId,
        public_key: &[u8],
        signature: &[u8],
    ) -> bool {
        self.verify_signature(&encode_certificate_statement(id, public_key), signature)
    }

    pub(crate) fn verify_signature(&self, message: &[u8], signature: &[u8]) -> bool {
        let verify = || {
            VerifyingKey::from_bytes(&self.authority)?
                .verify_strict(message, &Signature::from_slice(signature)?)
        };
        verify().is_ok()
    }
}

/// What a node has beside its network key.
#[derive(Clone, Default, PartialEq, Eq)]
pub enum Credentials {
    /// No unit can be revoked.
    #[default]
    NetworkKeyOnly,
    Radar(UnitKey),
    /// Authenticates its messages to other roots from the first group key on.
    Root(FleetKey),
    /// Does so from its start, so all roots must have the fleet key.
    AuthenticatedRoot(FleetKey),
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Credentials(..)")
    }
}

impl Credentials {
    /// Returns the unit key of node `id`, and the key with which it can sign states.
    pub(crate) fn resolve_keys(&self, id: NodeId, key: &NetworkKey) -> (UnitKey, Option<FleetKey>) {
        let fleet_key = match self {
            Self::Radar(unit_key) => return (unit_key.clone(), None),
            Self::Root(fleet_key) | Self::AuthenticatedRoot(fleet_key) => fleet_key.clone(),
            Self::NetworkKeyOnly => FleetKey::from_network_key(key),
        };
        (fleet_key.issue_unit_key(id), Some(fleet_key))
    }
}

pub(crate) fn compute_digest(bytes: &[u8]) -> u32 {
    let digest = Sha256::digest(bytes);
    u32::from_le_bytes(std::array::from_fn(|index| digest[index]))
}

fn encode_certificate_statement(id: NodeId, public_key: &[u8]) -> Vec<u8> {
    [b"trackmesh unit\0", &id.0.to_le_bytes()[..], public_key].concat()
}

fn compute_public_key(private_key: &[u8; 32]) -> Vec<u8> {
    let mut pair = DefaultResolver.resolve_dh(&DHChoice::Curve25519).expect("X25519 is enabled");
    pair.set(private_key);
    pair.pubkey().to_vec()
}
