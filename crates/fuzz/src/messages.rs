//! The messages between nodes that need no context, and the reports.

use std::fmt::Debug;

use trackmesh_types::{Cycle, FleetState, NodeId, UnitReport};
use trackmesh_wire::{
    ClusterMessage, DecodeError, RadarMessage, ReportDecoder, decode_label_changes,
    decode_track_numbers, list_protocol_fixtures,
    messages::{
        WireMessage, clustering,
        clustering::{Beacon, HeadAdvertisement, LoadReport, RadarHeadAdvertisement, ZoneMessage},
        crew_changes::CrewMessage,
        edits,
        edits::EditMessage,
        fleet::{Grant, ReportMessage},
        frame::{Hop, parse_body},
        heads::{ReportNotice, SummaryMessage},
        pictures::{Directory, PictureMessage, decode_changes},
        positional::PositionalMessage,
        replicas,
        replicas::Envelope,
        report_receipt::ReportReceipt,
        slow_links::decode_slow_links,
        source_log::{decode_log_page, decode_log_receipt},
        spool::SpoolMessage,
        sync::{ReplyMessage, RequestMessage},
        transponders::{decode_transponder_reply, decode_transponder_report},
        zones::{decode_relay_reply, decode_relay_request},
    },
    stream::StreamFrame,
};

use crate::steps::{join_steps, split_steps};

/// The wrapping of a recorded message is at most this long.
const MAX_PREFIX_BYTES: usize = 4;
const CREW_REQUEST: &str =
    "0a260a22080510091a050a01411004220220002a1108071002180620052808305a3a031102281001";

pub fn list_message_seeds() -> Vec<Vec<u8>> {
    let fixtures =
        ["message", "record", "replica", "cluster"].into_iter().flat_map(list_protocol_fixtures);
    let list_suffixes =
        |bytes: Vec<u8>| (0..=MAX_PREFIX_BYTES).filter_map(move |n| Some(bytes.get(n..)?.to_vec()));
    let state = FleetState { revision: 1, revoked: [NodeId(17)].into(), ..FleetState::default() };
    let seeds = fixtures.flat_map(list_suffixes).filter(|seed| !seed.is_empty());
    let seeds = seeds.chain([state.to_bytes(), hex::decode(CREW_REQUEST).unwrap()]);
    seeds.filter(|seed| decode_message(seed) > 0).collect()
}

/// Returns whether `bytes` are valid.
fn check_round_trip<T: Clone + Debug + PartialEq>(
    bytes: &[u8],
    decode: fn(&[u8]) -> Result<T, DecodeError>,
    encode: fn(T) -> Vec<u8>,
) -> bool {
    let Ok(message) = decode(bytes) else { return false };
    assert_eq!(decode(&encode(message.clone())), Ok(message));
    true
}

/// Gives `bytes` to every decoder.
pub fn decode_message(bytes: &[u8]) -> usize {
    let results = [
        check_round_trip(bytes, CrewMessage::decode, CrewMessage::encode),
        check_round_trip(bytes, SpoolMessage::decode, SpoolMessage::encode),
        check_round_trip(bytes, FleetState::from_bytes, |state| state.to_bytes()),
        check_round_trip(bytes, UnitReport::from_bytes, |report| report.to_bytes()),
        Beacon::decode(bytes).is_ok(),
        HeadAdvertisement::decode(bytes).is_ok(),
        RadarHeadAdvertisement::decode(bytes).is_ok(),
        LoadReport::decode(bytes).is_ok(),
        ZoneMessage::decode(bytes).is_ok(),
        EditMessage::decode(bytes).is_ok(),
        Envelope::decode(bytes).is_ok(),
        Grant::from_bytes(bytes).is_ok(),
        ReportMessage::from_bytes(bytes).is_ok(),
        PictureMessage::decode(bytes).is_ok(),
        Directory::decode(bytes).is_ok(),
        decode_changes(bytes).is_ok(),
        SummaryMessage::from_bytes(bytes).is_ok(),
        ReportNotice::from_bytes(bytes).is_ok(),
        ReportReceipt::from_bytes(bytes).is_ok(),
        RequestMessage::from_bytes(bytes).is_ok(),
        ReplyMessage::from_bytes(bytes).is_ok(),
        decode_label_changes(bytes).is_ok(),
        decode_track_numbers(bytes).is_ok(),
        decode_log_page(bytes, Cycle(1_800_000_000)).is_ok(),
        decode_log_receipt(bytes).is_ok(),
        decode_transponder_report(bytes).is_ok(),
        decode_transponder_reply(bytes).is_ok(),
        decode_relay_request(bytes).is_ok(),
        decode_relay_reply(bytes).is_ok(),
        decode_slow_links(bytes).is_ok(),
        parse_body(bytes, Hop { sender: NodeId(1), receiver: NodeId(2) }).is_some(),
        clustering::Beacon::decode(bytes).is_ok(),
        clustering::HeadAdvertisement::decode(bytes).is_ok(),
        clustering::ZoneMessage::decode(bytes).is_ok(),
        edits::EditMessage::decode(bytes).is_ok(),
        replicas::Envelope::decode(bytes).is_ok(),
        matches!(StreamFrame::decode(bytes), Ok(Some(_))),
    ];
    results.into_iter().filter(|&is_valid| is_valid).count()
}

pub fn list_report_seeds() -> Vec<Vec<u8>> {
    let create_seed = |kind| join_steps(list_protocol_fixtures(kind).into_iter().map(|it| (0, it)));
    ["radar_report", "cluster_report"].map(create_seed).into()
}

/// Each report can be a residual against the earlier ones.
pub fn decode_reports(input: &[u8]) -> usize {
    let mut radar_decoder = ReportDecoder::<RadarMessage>::default();
    let mut cluster_decoder = ReportDecoder::<ClusterMessage>::default();
    let is_valid = |&(_, bytes): &(u8, &[u8])| {
        radar_decoder.decode(bytes).is_ok() || cluster_decoder.decode(bytes).is_ok()
    };
    split_steps(input).filter(is_valid).count()
}
