//! The payloads of the mesh. The first byte names the kind, and a receiver drops an unknown one.

use serde::{Deserialize, Serialize};
use trackmesh_types::NodeId;

use super::{fleet::FLEET_MESSAGE_TAG, pictures::PICTURE_MESSAGE_TAG};
use crate::{CLUSTER_MESSAGE_TAG, CLUSTER_REPORT_TAG, RADAR_REPORT_TAG};

pub const MESSAGE_TAG: u8 = 0xD0;
const SPOOL_TAG: u8 = 0xD8;
const CREW_TAG: u8 = 0xDC;
const REPLICATION_TAG: u8 = 0xE0;
/// A payload between roots that carries a MAC under the fleet key.
pub const AUTHENTICATED_TAG: u8 = 0xE8;
const FORWARDED_TAG: u8 = 0xF0;
const RETURNED_TAG: u8 = 0xF1;
const DETOURED_TAG: u8 = 0xF2;

/// What has been tried to take a radar's report to one head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Attempt {
    None,
    /// It was sent, and no acknowledgement came. It may have arrived all the same.
    Unconfirmed,
    /// It arrived, and the receiver is no head.
    Refused,
}

/// The second byte of a payload with `MESSAGE_TAG`. Except in an edit, a byte string follows,
/// which holds a protobuf message.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum MessageKind {
    SyncRequest,
    SyncReply,
    HeadSummary,
    RadarReceipt,
    ClusterReceipt,
    RedirectRadarReport,
    DetourReceipt,
    Edit,
    TransponderReport,
    TransponderReply,
    ZoneRelayRequest,
    ZoneRelayReply,
}

pub fn wrap_message(kind: MessageKind, body: &[u8]) -> Vec<u8> {
    let header = postcard::to_extend(&(kind, body.len()), vec![MESSAGE_TAG]);
    [&header.expect("a Vec can always grow"), body].concat()
}

/// Returns the kind and the body of the output of [`wrap_message`].
pub fn unwrap_message(payload: &[u8]) -> Option<(MessageKind, &[u8])> {
    postcard::from_bytes(payload.strip_prefix(&[MESSAGE_TAG])?).ok()
}

/// The receiver's type of the payloads with `MESSAGE_TAG`.
pub trait DecodeMessage: Sized {
    fn decode(payload: &[u8]) -> Option<Self>;
}

/// A payload, classified by its first byte.
pub enum Payload<'a, M> {
    RadarReport,
    ClusterReport,
    Clustering,
    Picture,
    Replication(&'a [u8]),
    Spool(&'a [u8]),
    Crew(&'a [u8]),
    Fleet,
    /// Between replicas: a payload that `origin` sent to the sink, and that `entry` received.
    Forwarded {
        entry: NodeId,
        origin: NodeId,
        payload: &'a [u8],
    },
    /// From the leader to the replica that has the reverse path to `destination`. A report keeps
    /// this wrapping as far as `destination`, which then sends a receipt.
    Returned {
        destination: NodeId,
        payload: &'a [u8],
    },
    /// To the sink: a radar's report that found no route to `head`.
    Detoured {
        head: NodeId,
        attempt: Attempt,
        payload: &'a [u8],
    },
    Message(M),
}

impl<'a, M: DecodeMessage> Payload<'a, M> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&tag, body) = bytes.split_first()?;
        match tag {
            RADAR_REPORT_TAG => Some(Self::RadarReport),
            CLUSTER_REPORT_TAG => Some(Self::ClusterReport),
            CLUSTER_MESSAGE_TAG => Some(Self::Clustering),
            PICTURE_MESSAGE_TAG => Some(Self::Picture),
            REPLICATION_TAG => Some(Self::Replication(body)),
            FLEET_MESSAGE_TAG => Some(Self::Fleet),
            CREW_TAG => Some(Self::Crew(body)),
            SPOOL_TAG => Some(Self::Spool(body)),
            FORWARDED_TAG => {
                let (entry, rest) = split_node(body)?;
                split_node(rest).map(|(origin, payload)| Self::Forwarded { entry, origin, payload })
            }
            RETURNED_TAG => split_node(body)
                .map(|(destination, payload)| Self::Returned { destination, payload }),
            DETOURED_TAG => {
                let (head, rest) = split_node(body)?;
                let (attempt, payload) = postcard::take_from_bytes(rest).ok()?;
                Some(Self::Detoured { head, attempt, payload })
            }
            MESSAGE_TAG => M::decode(bytes).map(Self::Message),
            _ => None,
        }
    }
}

fn split_node(bytes: &[u8]) -> Option<(NodeId, &[u8])> {
    bytes.split_first_chunk().map(|(id, rest)| (NodeId(u16::from_le_bytes(*id)), rest))
}

/// Returns whether `payload` is cheap to handle and must not wait behind reports.
pub fn is_urgent(payload: &[u8]) -> bool {
    matches!(
        payload.first(),
        Some(&(REPLICATION_TAG | AUTHENTICATED_TAG | CLUSTER_MESSAGE_TAG | RETURNED_TAG))
    )
}

/// The most bytes that a wrapping adds. Reports leave room for them, so that they stay one frame.
pub const FORWARDING_OVERHEAD_BYTES: usize = 5;

/// Returns whether `payload` holds tracks, and so is on the critical path.
pub fn is_report(payload: &[u8]) -> bool {
    matches!(payload.first(), Some(&(RADAR_REPORT_TAG | CLUSTER_REPORT_TAG | DETOURED_TAG)))
}

pub fn is_detoured(payload: &[u8]) -> bool {
    payload.first() == Some(&DETOURED_TAG)
}

/// Like [`is_report`], but also for a report that a replica has forwarded.
pub fn holds_report(payload: &[u8]) -> bool {
    match payload {
        [FORWARDED_TAG, _, _, _, _, inner @ ..] => is_report(inner),
        _ => is_report(payload),
    }
}

/// Returns the radar report in `payload`, if the head role of `node` is to take it in.
pub fn unwrap_radar_report(node: NodeId, payload: &[u8]) -> Option<&[u8]> {
    let [low, high] = node.0.to_le_bytes();
    let report = match payload.strip_prefix(&[RETURNED_TAG, low, high]) {
        Some([DETOURED_TAG, _, _, _, report @ ..] | report) => report,
        None => payload,
    };
    (report.first() == Some(&RADAR_REPORT_TAG)).then_some(report)
}

pub fn wrap_crew(bytes: &[u8]) -> Vec<u8> {
    [&[CREW_TAG], bytes].concat()
}

pub fn wrap_spool(bytes: &[u8]) -> Vec<u8> {
    [&[SPOOL_TAG], bytes].concat()
}

pub fn wrap_replication(bytes: &[u8]) -> Vec<u8> {
    [&[REPLICATION_TAG], bytes].concat()
}

pub fn wrap_forwarded(entry: NodeId, origin: NodeId, payload: &[u8]) -> Vec<u8> {
    [&[FORWARDED_TAG], &entry.0.to_le_bytes()[..], &origin.0.to_le_bytes()[..], payload].concat()
}

pub fn wrap_returned(destination: NodeId, payload: &[u8]) -> Vec<u8> {
    [&[RETURNED_TAG], &destination.0.to_le_bytes()[..], payload].concat()
}

pub fn wrap_detoured(head: NodeId, attempt: Attempt, payload: &[u8]) -> Vec<u8> {
    [&[DETOURED_TAG], &head.0.to_le_bytes()[..], &[attempt as u8], payload].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wrappings_keep_their_bytes() {
        let (first, second) = (NodeId(0x0102), NodeId(0x0304));
        assert_eq!(wrap_forwarded(first, second, &[9]), [0xF0, 2, 1, 4, 3, 9]);
        assert_eq!(wrap_returned(first, &[9]), [0xF1, 2, 1, 9]);
        assert_eq!(wrap_detoured(first, Attempt::Refused, &[9]), [0xF2, 2, 1, 2, 9]);
        let payloads = [wrap_spool, wrap_crew, wrap_replication].map(|wrap| wrap(&[9]));
        assert_eq!(payloads, [[0xD8, 9], [0xDC, 9], [0xE0, 9]]);
        let message = wrap_message(MessageKind::ZoneRelayReply, &[9]);
        assert_eq!(message, [0xD0, 11, 1, 9]);
        assert_eq!(unwrap_message(&message), Some((MessageKind::ZoneRelayReply, &[9][..])));
    }
}
