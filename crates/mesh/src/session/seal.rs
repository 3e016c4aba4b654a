//! The frame header, and AES-256-GCM over the frame body.

use aes_gcm::{AeadInOut, AesGcm, KeyInit, aead::consts::U12, aes::Aes256};
use sha2::{Digest, Sha256};
use trackmesh_types::{Interface, NetworkKey, NodeId};
use trackmesh_wire::messages::frame::SessionId;

use crate::time::Micros;

const FORMAT_VERSION: u8 = 6;
const BROADCAST_FLAG: u8 = 1;
const BACKBONE_FLAG: u8 = 2;
const SHORT_FLAG: u8 = 4;
const TAG_BYTES: usize = 12;
/// The last 12 bytes of the header are the nonce: sender, session and stamp.
const NONCE_OFFSET: usize = 4;
pub const HEADER_BYTES: usize = 16;
/// A short header has the first two bytes, the sender and the low three bytes of the stamp. The
/// receiver supplies the rest, and the tag covers the whole header all the same.
const SHORT_HEADER_BYTES: usize = 7;
const SHORT_STAMP_BITS: u32 = 24;
pub const SEAL_OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;

/// Drawn at random at each start of a node.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub interface: Interface,
    /// `None` in a broadcast.
    pub receiver: Option<NodeId>,
    pub sender: NodeId,
    pub session: SessionId,
    /// The sender's local time, strictly increasing from frame to frame. 48 bits.
    pub stamp: Micros,
    /// Only for a unicast to a node that has verified `session`.
    pub is_short: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum OpenError {
    Truncated,
    Foreign,
    /// No key has the fingerprint in the header, which names this sender.
    UnknownKey(NodeId),
    Forged(NodeId),
    /// A short header that does not fit the session which this node knows of its sender.
    UnknownSession,
}

struct Key {
    fingerprint: u32,
    cipher: AesGcm<Aes256, U12, U12>,
}

impl Key {
    fn new(key: &NetworkKey) -> Self {
        let digest = Sha256::new_with_prefix("trackmesh key ID").chain_update(key.0).finalize();
        Self {
            fingerprint: u32::from_le_bytes([digest[0], digest[1], digest[2], digest[3]]),
            cipher: AesGcm::new(&key.0.into()),
        }
    }
}

pub struct Sealer {
    primary: Key,
    others: Vec<Key>,
}

impl Sealer {
    /// All of `keys` open frames, and the first one seals.
    pub fn new(keys: impl IntoIterator<Item = NetworkKey>) -> Self {
        let mut keys = keys.into_iter().map(|key| Key::new(&key));
        Self { primary: keys.next().expect("a node has a key"), others: keys.collect() }
    }

    pub fn get_fingerprint(&self) -> u32 {
        self.primary.fingerprint
    }

    pub fn has_secondary_key(&self) -> bool {
        !self.others.is_empty()
    }

    pub fn seal(&self, header: &Header, body: &[u8]) -> Vec<u8> {
        let head = encode_header(header, self.primary.fingerprint as u8);
        let mut frame = Vec::with_capacity(body.len() + SEAL_OVERHEAD_BYTES);
        if header.is_short {
            frame.extend([0, 1, 4, 5, 10, 11, 12].map(|index| head[index]));
        } else {
            frame.extend(head);
        }
        let body_offset = frame.len();
        frame.extend(body);
        let nonce = head[NONCE_OFFSET..].try_into().expect("the header ends in 12 nonce bytes");
        let buffer = (&mut frame[body_offset..]).into();
        let tag = (self.primary.cipher.encrypt_inout_detached(nonce, &head, buffer))
            .expect("a frame is shorter than the 64 GiB that AES-GCM allows");
        frame.extend(tag);
        frame
    }

    /// Returns the header and the plain body of a frame that reached `own_id` on `interface`.
    /// `find_session` returns the verified session of a sender, and the time on its clock.
    pub fn open(
        &self,
        own_id: NodeId,
        interface: Interface,
        frame: &[u8],
        find_session: impl FnOnce(NodeId) -> Option<(SessionId, Micros)>,
    ) -> Result<(Header, Vec<u8>), OpenError> {
        let (rest, tag) = frame.split_last_chunk::<TAG_BYTES>().ok_or(OpenError::Truncated)?;
        let (head, ciphertext) = match rest.split_first_chunk::<SHORT_HEADER_BYTES>() {
            Some((short, ciphertext)) if short[0] == FORMAT_VERSION << 4 | SHORT_FLAG => {
                (expand_header(short, own_id, find_session)?, ciphertext)
            }
            _ => (rest.split_first_chunk::<HEADER_BYTES>())
                .map(|(&head, ciphertext)| (head, ciphertext))
                .ok_or(OpenError::Truncated)?,
        };
        let header = parse_header(&head).ok_or(OpenError::Foreign)?;
        if header.interface != interface || header.receiver.is_some_and(|id| id != own_id) {
            return Err(OpenError::Foreign);
        }
        let nonce = head[NONCE_OFFSET..].try_into().expect("the header ends in 12 nonce bytes");
        let mut error = OpenError::UnknownKey(header.sender);
        // Two keys can have the same first fingerprint byte.
        let keys = std::iter::once(&self.primary).chain(&self.others);
        for key in keys.filter(|key| key.fingerprint as u8 == head[1]) {
            let mut body = ciphertext.to_vec();
            let buffer = body.as_mut_slice().into();
            match key.cipher.decrypt_inout_detached(nonce, &head, buffer, tag.into()) {
                Ok(()) => return Ok((header, body)),
                Err(_) if header.is_short => error = OpenError::UnknownSession,
                Err(_) => error = OpenError::Forged(header.sender),
            }
        }
        Err(error)
    }
}

fn encode_header(header: &Header, fingerprint: u8) -> [u8; HEADER_BYTES] {
    let mut head = [0; HEADER_BYTES];
    head[0] = (FORMAT_VERSION << 4)
        | (u8::from(header.receiver.is_none()) * BROADCAST_FLAG)
        | (u8::from(header.interface == Interface::Backbone) * BACKBONE_FLAG)
        | (u8::from(header.is_short) * SHORT_FLAG);
    head[1] = fingerprint;
    head[2..4].copy_from_slice(&header.receiver.unwrap_or_default().0.to_le_bytes());
    head[4..6].copy_from_slice(&header.sender.0.to_le_bytes());
    head[6..10].copy_from_slice(&header.session.to_le_bytes());
    head[10..].copy_from_slice(&header.stamp.to_le_bytes()[..6]);
    head
}

/// Takes the stamp that is nearest to the sender's clock, which is right within 8 s.
fn expand_header(
    short: &[u8; SHORT_HEADER_BYTES],
    own_id: NodeId,
    find_session: impl FnOnce(NodeId) -> Option<(SessionId, Micros)>,
) -> Result<[u8; HEADER_BYTES], OpenError> {
    let sender = NodeId(u16::from_le_bytes([short[2], short[3]]));
    let (session, time) = find_session(sender).ok_or(OpenError::UnknownSession)?;
    let low_bits = Micros::from(u32::from_le_bytes([short[4], short[5], short[6], 0]));
    let shift = Micros::BITS - SHORT_STAMP_BITS;
    let stamp = time + ((low_bits - time) << shift >> shift);
    let (interface, receiver) = (Interface::Radio, Some(own_id));
    let header = Header { interface, receiver, sender, session, stamp, is_short: true };
    Ok(encode_header(&header, short[1]))
}

fn parse_header(head: &[u8; HEADER_BYTES]) -> Option<Header> {
    let read_integer = |range: std::ops::Range<usize>| {
        head[range].iter().rev().fold(0u64, |value, &byte| value << 8 | u64::from(byte))
    };
    let is_backbone = head[0] & BACKBONE_FLAG != 0;
    (head[0] >> 4 == FORMAT_VERSION).then(|| Header {
        interface: if is_backbone { Interface::Backbone } else { Interface::Radio },
        receiver: (head[0] & BROADCAST_FLAG == 0).then(|| NodeId(read_integer(2..4) as u16)),
        sender: NodeId(read_integer(4..6) as u16),
        session: read_integer(6..10) as SessionId,
        stamp: read_integer(10..16) as Micros,
        is_short: head[0] & SHORT_FLAG != 0,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The expected bytes are from the AES-GCM of Python's `cryptography`.
    #[test]
    fn a_frame_of_protocol_1_keeps_its_bytes() {
        let (interface, receiver, sender) = (Interface::Radio, Some(NodeId(2)), NodeId(17));
        let header =
            Header { interface, receiver, sender, session: 5, stamp: 300, is_short: false };
        assert_eq!(
            Sealer::new([NetworkKey([1; 32])]).seal(&header, &[7]),
            [
                96, 90, 2, 0, 17, 0, 5, 0, 0, 0, 44, 1, 0, 0, 0, 0, 30, 204, 168, 128, 26, 12, 141,
                170, 246, 139, 16, 164, 143
            ]
        );
    }
}
