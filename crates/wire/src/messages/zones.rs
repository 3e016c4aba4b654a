//! The messages between clustering and its relay at the sink.

use prost::{Message, Oneof};

use crate::DecodeError;

/// What a coordinator states about its zone.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct ZoneEntry {
    #[prost(uint32, tag = "1")]
    pub coordinator: u32,
    /// Equal for the entries of one site.
    #[prost(uint32, tag = "2")]
    pub site_hash: u32,
    /// The predicted rows of one cycle.
    #[prost(uint32, tag = "3")]
    pub load: u32,
    /// The heads of the newest table, or 0 if the zone is ending.
    #[prost(uint32, tag = "4")]
    pub head_count: u32,
    /// The radars that could be heads.
    #[prost(uint32, tag = "5")]
    pub candidate_count: u32,
    /// How far the highest load of the last cycles exceeds `load`.
    #[prost(uint32, tag = "6")]
    pub recent_fall: u32,
}

/// The newest entry of each coordinator that reaches one sink.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct ZoneList {
    /// The cycle in which the sink has sent it, which is its version.
    #[prost(uint64, tag = "1")]
    pub cycle: u64,
    #[prost(message, repeated, tag = "2")]
    pub entries: Vec<ZoneEntry>,
}

/// The entry of a zone, with the advertisement of its coordinator.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct ZonePost {
    #[prost(message, required, tag = "1")]
    pub entry: ZoneEntry,
    #[prost(bytes = "vec", tag = "2")]
    pub advertisement: Vec<u8>,
}

/// A payload that the relay does not read, with its destination or its origin.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct RelayedPayload {
    #[prost(uint32, tag = "1")]
    pub node: u32,
    #[prost(bytes = "vec", tag = "2")]
    pub payload: Vec<u8>,
}

/// To the sink.
#[derive(Clone, PartialEq, Eq, Oneof)]
pub enum RelayRequest {
    #[prost(message, tag = "1")]
    Post(ZonePost),
    /// Asks for the advertisements of the zone with this `site_hash`, for the next cycles.
    #[prost(uint32, tag = "2")]
    Subscribe(u32),
    /// A message for the coordinator `node`.
    #[prost(message, tag = "3")]
    Forward(RelayedPayload),
    /// A new coordinator asks for the list of this cycle, before its first post.
    #[prost(message, tag = "4")]
    List(()),
}

/// From the sink.
#[derive(Clone, PartialEq, Eq, Oneof)]
pub enum RelayReply {
    #[prost(message, tag = "1")]
    List(ZoneList),
    /// The advertisement of the coordinator `node`.
    #[prost(message, tag = "2")]
    Advertisement(RelayedPayload),
    /// A message from `node`.
    #[prost(message, tag = "3")]
    Forwarded(RelayedPayload),
}

#[derive(Message)]
struct RequestMessage {
    #[prost(oneof = "RelayRequest", tags = "1, 2, 3, 4")]
    request: Option<RelayRequest>,
}

#[derive(Message)]
struct ReplyMessage {
    #[prost(oneof = "RelayReply", tags = "1, 2, 3")]
    reply: Option<RelayReply>,
}

pub fn encode_relay_request(request: RelayRequest) -> Vec<u8> {
    RequestMessage { request: Some(request) }.encode_to_vec()
}

pub fn decode_relay_request(bytes: &[u8]) -> Result<RelayRequest, DecodeError> {
    let request = RequestMessage::decode(bytes).ok().and_then(|message| message.request);
    request.ok_or(DecodeError::InvalidField("relay request"))
}

pub fn encode_relay_reply(reply: RelayReply) -> Vec<u8> {
    ReplyMessage { reply: Some(reply) }.encode_to_vec()
}

pub fn decode_relay_reply(bytes: &[u8]) -> Result<RelayReply, DecodeError> {
    let reply = ReplyMessage::decode(bytes).ok().and_then(|message| message.reply);
    reply.ok_or(DecodeError::InvalidField("relay reply"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENTRY: ZoneEntry = ZoneEntry {
        coordinator: 7,
        site_hash: 9,
        load: 300,
        head_count: 2,
        candidate_count: 5,
        recent_fall: 1,
    };
    const ENTRY_BYTES: [u8; 13] = [8, 7, 16, 9, 24, 172, 2, 32, 2, 40, 5, 48, 1];

    #[test]
    fn each_request_has_the_bytes_of_its_fixture() {
        let post = ZonePost { entry: ENTRY, advertisement: vec![3] };
        let relayed = RelayedPayload { node: 4, payload: vec![1] };
        for (request, bytes) in [
            (RelayRequest::Post(post), [&[10, 18, 10, 13], &ENTRY_BYTES[..], &[18, 1, 3]].concat()),
            (RelayRequest::List(()), vec![34, 0]),
            (RelayRequest::Subscribe(0), vec![16, 0]),
            (RelayRequest::Forward(relayed), vec![26, 5, 8, 4, 18, 1, 1]),
        ] {
            assert_eq!(encode_relay_request(request.clone()), bytes);
            assert_eq!(decode_relay_request(&bytes), Ok(request));
            assert!((0..bytes.len()).all(|length| decode_relay_request(&bytes[..length]).is_err()));
        }
    }

    #[test]
    fn each_reply_has_the_bytes_of_its_fixture() {
        let list = ZoneList { cycle: 6, entries: vec![ENTRY] };
        let relayed = RelayedPayload { node: 4, payload: vec![1] };
        for (reply, bytes) in [
            (RelayReply::List(list), [&[10, 17, 8, 6, 18, 13], &ENTRY_BYTES[..]].concat()),
            (RelayReply::Advertisement(relayed.clone()), vec![18, 5, 8, 4, 18, 1, 1]),
            (RelayReply::Forwarded(relayed), vec![26, 5, 8, 4, 18, 1, 1]),
        ] {
            assert_eq!(encode_relay_reply(reply.clone()), bytes);
            assert_eq!(decode_relay_reply(&bytes), Ok(reply));
            assert!((0..bytes.len()).all(|length| decode_relay_reply(&bytes[..length]).is_err()));
        }
    }
}
