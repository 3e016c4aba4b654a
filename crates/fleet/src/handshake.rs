//! One round trip of the Noise protocol, in which a node gives a neighbour a `Grant`.
//!
//! With the pattern IX, only the holder of the requester's private key can read the response, only
//! the holder of the responder's can write it, and neither key opens a recording of it later.

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;
use snow::{
    Builder, HandshakeState,
    params::{CipherChoice, DHChoice, HashChoice},
    resolvers::{CryptoResolver, DefaultResolver},
    types::{Cipher, Dh, Hash, Random},
};
use trackmesh_types::NodeId;
use trackmesh_wire::messages::{WireMessage, fleet::Grant};

use crate::UnitKey;

const PATTERN: &str = "Noise_IX_25519_AESGCM_SHA256";
/// Two public keys and two tags.
const MAX_OVERHEAD_BYTES: usize = 96;

/// Gives the library the seeded generator of the node in place of that of the operating system.
struct SeededResolver([u8; 32]);

struct SeededRandom(ChaCha20Rng);

impl Random for SeededRandom {
    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(destination);
        Ok(())
    }
}

impl CryptoResolver for SeededResolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SeededRandom(ChaCha20Rng::from_seed(self.0))))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

fn create_builder(key: &UnitKey, seed: [u8; 32]) -> Option<Builder<'_>> {
    let builder = Builder::with_resolver(PATTERN.parse().ok()?, Box::new(SeededResolver(seed)));
    builder.prologue(b"trackmesh fleet").ok()?.local_private_key(&key.private_key).ok()
}

fn write_message(state: &mut HandshakeState, payload: &[u8]) -> Option<Vec<u8>> {
    let mut message = vec![0; payload.len() + MAX_OVERHEAD_BYTES];
    let length = state.write_message(payload, &mut message).ok()?;
    message.truncate(length);
    Some(message)
}

fn read_message(state: &mut HandshakeState, message: &[u8]) -> Option<Vec<u8>> {
    let mut payload = vec![0; message.len()];
    let length = state.read_message(message, &mut payload).ok()?;
    payload.truncate(length);
    Some(payload)
}

pub struct Initiator(Box<HandshakeState>);

impl Initiator {
    /// Also returns the request.
    pub fn start(key: &UnitKey, seed: [u8; 32]) -> Option<(Self, Vec<u8>)> {
        let mut state = create_builder(key, seed)?.build_initiator().ok()?;
        let request = write_message(&mut state, &key.certificate)?;
        Some((Self(Box::new(state)), request))
    }

    /// Returns `None` unless the holder of the unit key of `responder` has written `response`.
    pub fn read_grant(
        mut self,
        key: &UnitKey,
        responder: NodeId,
        response: &[u8],
    ) -> Option<Grant> {
        let grant = Grant::from_bytes(&read_message(&mut self.0, response)?).ok()?;
        let public_key = self.0.get_remote_static()?;
        key.verify_certificate(responder, public_key, &grant.certificate).then_some(grant)
    }
}

/// Returns `None` unless `request` holds the certificate of `requester`.
pub fn write_response(
    key: &UnitKey,
    seed: [u8; 32],
    requester: NodeId,
    request: &[u8],
    grant: Grant,
) -> Option<Vec<u8>> {
    let mut state = create_builder(key, seed)?.build_responder().ok()?;
    let certificate = read_message(&mut state, request)?;
    if !key.verify_certificate(requester, state.get_remote_static()?, &certificate) {
        return None;
    }
    write_message(&mut state, &Grant { certificate: key.certificate.into(), ..grant }.to_bytes())
}
