//! The messages between nodes, and their conversion to and from the types of `wire`.

use trackmesh_fusion::{SyncRequest, TransponderReply, TransponderReport};
use trackmesh_mesh::Priority;
use trackmesh_types::{Cycle, Edit, EditResult};
pub use trackmesh_wire::messages::payload::*;
use trackmesh_wire::{
    impl_wire_form,
    messages::{
        WireMessage, edits, payload,
        positional::PositionalMessage,
        report_receipt::ReportReceipt,
        transponders::{
            decode_transponder_reply, decode_transponder_report, encode_transponder_reply,
            encode_transponder_report,
        },
        wire_form::WireForm,
    },
};

use crate::sync_messages::request::{decode_request, encode_request};
pub use crate::{head_messages::*, sync_messages::reply::SyncReply};

pub type Payload<'a> = payload::Payload<'a, Message>;

/// The messages other than reports and replication.
#[derive(Debug)]
pub enum Message {
    SyncRequest(Box<SyncRequest>),
    SyncReply(Box<SyncReply>),
    HeadSummary(HeadSummary),
    /// To a radar: its head lacks the base of a message.
    RadarReceipt(ReportReceipt),
    /// To a head: a replica or the partition root lacks the base of a message.
    ClusterReceipt(ReportReceipt),
    RedirectRadarReport(Redirection),
    DetourReceipt(DetourReceipt),
    Edit(EditMessage),
    TransponderReport(TransponderReport),
    TransponderReply(TransponderReply),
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
            // The sink can decode no report of that head until this arrives.
            Self::ClusterReceipt(receipt) if receipt.held.is_empty() => Priority::Control,
            Self::ClusterReceipt(receipt) if receipt.resend_sequence.is_some() => Priority::Tracks,
            // Each cycle without these labels costs more airtime than they do.
            Self::SyncReply(reply) if reply.is_bulk() => Priority::Control,
            Self::TransponderReport(report) if report.is_urgent() => Priority::Control,
            Self::ZoneRelayRequest(_) | Self::ZoneRelayReply(_) => Priority::Control,
            _ => Priority::Background,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        use MessageKind as Kind;
        let (kind, body) = match self {
            Self::SyncRequest(request) => (Kind::SyncRequest, encode_request(request).to_bytes()),
            Self::SyncReply(reply) => (Kind::SyncReply, reply.to_bytes()),
            Self::HeadSummary(summary) => (Kind::HeadSummary, summary.to_bytes()),
            Self::RadarReceipt(receipt) => (Kind::RadarReceipt, receipt.to_bytes()),
            Self::ClusterReceipt(receipt) => (Kind::ClusterReceipt, receipt.to_bytes()),
            Self::RedirectRadarReport(notice) => (Kind::RedirectRadarReport, notice.to_bytes()),
            Self::DetourReceipt(receipt) => (Kind::DetourReceipt, receipt.to_bytes()),
            Self::Edit(message) => return message.encode(),
            Self::TransponderReport(report) => {
                (Kind::TransponderReport, encode_transponder_report(report))
            }
            Self::TransponderReply(reply) => {
                (Kind::TransponderReply, encode_transponder_reply(reply))
            }
            Self::ZoneRelayRequest(bytes) => (Kind::ZoneRelayRequest, bytes.clone()),
            Self::ZoneRelayReply(bytes) => (Kind::ZoneRelayReply, bytes.clone()),
        };
        wrap_message(kind, &body)
    }
}

impl DecodeMessage for Message {
    fn decode(payload: &[u8]) -> Option<Self> {
        use MessageKind as Kind;
        if let Some(message) = EditMessage::decode(payload) {
            return Some(Self::Edit(message));
        }
        let (kind, body) = unwrap_message(payload)?;
        let message = match kind {
            Kind::SyncRequest => WireMessage::from_bytes(body)
                .and_then(|request| decode_request(&request))
                .map(|request| Self::SyncRequest(request.into())),
            Kind::SyncReply => WireMessage::from_bytes(body).map(Self::SyncReply),
            Kind::HeadSummary => WireMessage::from_bytes(body).map(Self::HeadSummary),
            Kind::RadarReceipt => WireMessage::from_bytes(body).map(Self::RadarReceipt),
            Kind::ClusterReceipt => WireMessage::from_bytes(body).map(Self::ClusterReceipt),
            Kind::RedirectRadarReport => {
                WireMessage::from_bytes(body).map(Self::RedirectRadarReport)
            }
            Kind::DetourReceipt => WireMessage::from_bytes(body).map(Self::DetourReceipt),
            Kind::Edit => return None,
            Kind::TransponderReport => decode_transponder_report(body).map(Self::TransponderReport),
            Kind::TransponderReply => decode_transponder_reply(body).map(Self::TransponderReply),
            Kind::ZoneRelayRequest => Ok(Self::ZoneRelayRequest(body.to_vec())),
            Kind::ZoneRelayReply => Ok(Self::ZoneRelayReply(body.to_vec())),
        };
        message.ok()
    }
}

#[derive(Debug)]
pub enum EditMessage {
    Request(EditRequest),
    Answer { request_id: u64, result: EditResult },
}

impl EditMessage {
    fn encode(&self) -> Vec<u8> {
        let authorization = match self {
            Self::Request(request) => request.authorization.as_deref(),
            Self::Answer { .. } => None,
        };
        self.to_wire().encode(&edits::EditExtension::from_authorization(authorization))
    }

    fn decode(payload: &[u8]) -> Option<Self> {
        let (message, extension) = edits::EditMessage::decode(payload).ok()?;
        let mut message = Self::from_wire(message);
        if let Self::Request(request) = &mut message {
            request.authorization = extension.decode_authorization().ok()?.map(Box::new);
        }
        Some(message)
    }
}

#[derive(Clone, Debug)]
pub struct EditRequest {
    pub request_id: u64,
    /// The newest saved cycle of the requester when it took the request. Its outcome is in a later one.
    pub saved_cycle: Option<Cycle>,
    pub author: trackmesh_types::Author,
    /// `None` for an operator, a record, and a token file that cannot be revoked.
    pub authorization: Option<Box<trackmesh_types::Authorization>>,
    pub edit: Edit,
}

impl_wire_form!(enum EditMessage => edits::EditMessage {
    Request(value), Answer { request_id, result },
});
impl_wire_form!(struct EditRequest => edits::EditRequest {
    request_id, saved_cycle, author, edit,
} without authorization);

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
