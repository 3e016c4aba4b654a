//! The messages between nodes. The first byte names the kind; the frame names the format version.

use serde::{Deserialize, Serialize};
use trackmesh_fleet::AUTHENTICATED_TAG;
use trackmesh_fusion::{SyncRequest, TransponderReply, TransponderReport};
use trackmesh_mesh::Priority;
use trackmesh_types::{Cycle, Edit, EditResult, NodeId};
use trackmesh_wire::{
    CLUSTER_MESSAGE_TAG, CLUSTER_REPORT_TAG, RADAR_REPORT_TAG,
    messages::{
        fleet::FLEET_MESSAGE_TAG, pictures::PICTURE_MESSAGE_TAG, report_receipt::ReportReceipt,
    },
};

pub use crate::{head_messages::*, sync_messages::reply::SyncReply};

const MESSAGE_TAG: u8 = 0xD0;
const SPOOL_TAG: u8 = 0xD8;
const CREW_TAG: u8 = 0xDC;
const REPLICATION_TAG: u8 = 0xE0;
const FORWARDED_TAG: u8 = 0xF0;
const RETURNED_TAG: u8 = 0xF1;
const DETOURED_TAG: u8 = 0xF2;

/// A payload, classified by its first byte.
pub enum Payload<'a> {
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
    Message(Message),
}

impl<'a> Payload<'a> {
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
            MESSAGE_TAG => postcard::from_bytes(body).ok().map(Self::Message),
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

/// The messages other than reports and replication. The index of a variant is its second byte on
/// the air, so new variants go last.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    SyncRequest(#[serde(with = "crate::sync_messages::request")] Box<SyncRequest>),
    SyncReply(#[serde(with = "crate::wire_message")] Box<SyncReply>),
    HeadSummary(#[serde(with = "crate::wire_message")] HeadSummary),
    /// To a radar: its head lacks the base of a message.
    RadarReceipt(#[serde(with = "crate::wire_message")] ReportReceipt),
    /// To a head: a replica or the partition root lacks the base of a message.
    ClusterReceipt(#[serde(with = "crate::wire_message")] ReportReceipt),
    RedirectRadarReport(#[serde(with = "crate::wire_message")] Redirection),
    DetourReceipt(#[serde(with = "crate::wire_message")] DetourReceipt),
    Edit(EditMessage),
    TransponderReport(#[serde(with = "crate::transponder_messages::report")] TransponderReport),
    TransponderReply(#[serde(with = "crate::transponder_messages::reply")] TransponderReply),
    /// To and from the `ZoneRelay` at the sink, in the encodings of `messages::zones`.
    ZoneRelayRequest(Vec<u8>),
    ZoneRelayReply(Vec<u8>),
}

impl Message {
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::DetourReceipt(_) | Self::RedirectRadarReport(..) | Self::RadarReceipt(_) => {
                Priority::Tracks
            }
            Self::ClusterReceipt(receipt) if receipt.resend_sequence.is_some() => Priority::Tracks,
            // Each cycle without these labels costs more airtime than they do.
            Self::SyncReply(reply) if reply.is_bulk() => Priority::Control,
            Self::TransponderReport(report) if report.is_urgent() => Priority::Control,
            Self::ZoneRelayRequest(_) | Self::ZoneRelayReply(_) => Priority::Control,
            _ => Priority::Background,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![MESSAGE_TAG]).expect("every field has a known length")
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum EditMessage {
    Request(EditRequest),
    Answer { request_id: u64, result: EditResult },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EditRequest {
    pub request_id: u64,
    /// The newest saved cycle of the requester when it took the request. Its outcome is in a later one.
    pub saved_cycle: Option<Cycle>,
    pub author: trackmesh_types::Author,
    pub edit: Edit,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_messages_of_protocol_1_keep_their_bytes() {
        for bytes in trackmesh_wire::list_protocol_fixtures("message") {
            let Some(Payload::Message(message)) = Payload::parse(&bytes) else {
                panic!("{bytes:?}")
            };
            assert_eq!(message.encode(), bytes, "{message:?}");
        }
    }
}
