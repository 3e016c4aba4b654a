use serde::Serialize;
use smallvec::smallvec;
use trackmesh_types::{Cycle, EpochId, FixedPoint, NodeId};

use crate::messages::frame::*;

const HOP: Hop = Hop { sender: NodeId(1), receiver: NodeId(2) };

fn encode_value(value: &impl Serialize) -> String {
    let mut bytes = Vec::new();
    encode_into(&mut bytes, value);
    hex::encode(bytes)
}

fn create_route(role: RouteRole) -> RouteRecord {
    RouteRecord { origin: NodeId(40), age_ms: 41, cost: 42, hop_count: 3, role }
}

fn create_hello(kind: HelloKind) -> Hello<'static> {
    Hello { kind, state: None, echoes: Vec::new(), links: Vec::new(), routes: Vec::new() }
}

/// Each variant, with fields that differ from each other.
fn list_records() -> Vec<Record<'static>> {
    let create_ack = || Ack { last_stamp: 1, hold_us: 2, differences: smallvec![-3] };
    let partial =
        Candidacy::Partial { is_replica: true, rank: 20, root: NodeId(21), since: Cycle(22) };
    let create_record = |candidacy| CandidacyRecord {
        candidacy,
        age_ms: 23,
        is_established: true,
        is_fresh: false,
    };
    let state = NodeState {
        time_offset: 4,
        cycle_offset_s: 5,
        is_time_confirmed: true,
        time_evidence: 6,
        position: Some(FixedPoint { lat_e5: 7, lon_e5: 8 }),
        queue_profile: smallvec![9],
        load: LoadReport { busy_share: 11, path_busy_share: 12, queue_delay_ms: 13 },
        track_load_ms: 17,
        hello_delay_ms: 18,
        path_delay_ms: 19,
        flags: NodeState::IS_SINK,
        candidacies: smallvec![create_record(partial), create_record(Candidacy::Global)],
        epochs: Some((EpochId(24), Some(RivalRecord { epoch: EpochId(25), age_ms: 26 }))),
        payload: &[27],
    };
    let roles = [
        RouteRole::Advertiser { version: 43 },
        RouteRole::Replica,
        RouteRole::GlobalGateway { load_ms: 44, arrival_ms: 45, has_backbone: true },
        RouteRole::PartialGateway {
            root: NodeId(46),
            is_replica: false,
            load_ms: 47,
            arrival_ms: 48,
        },
    ];
    let content = AdvertisementContent {
        hop_limit: 50,
        origin_position: Some([51, 52]),
        discs: vec![([53, 54], 55)],
        payload: vec![56],
    };
    vec![
        Record::Ack(create_ack()),
        Record::Hello(Hello {
            kind: HelloKind::Broadcast { sequence: 3 },
            state: Some(state),
            echoes: vec![Echo {
                node: NodeId(30),
                session: 31,
                stamp: 32,
                hold_us: 33,
                is_challenge: true,
            }],
            links: vec![LinkReport::new(NodeId(34), 0.5, 200_000).unwrap()],
            routes: roles.map(create_route).into(),
        }),
        Record::Hello(create_hello(HelloKind::Heartbeat { sequence: 4 })),
        Record::Hello(create_hello(HelloKind::Request)),
        Record::Hello(create_hello(HelloKind::Statement)),
        Record::Advertisement(AdvertisementRecord {
            route: create_route(roles[0]),
            content: Some(content),
        }),
        Record::AdvertisementRequest(NodeId(57)),
        Record::AckFor(NodeId(58), create_ack()),
        Record::Probe(&[59]),
        Record::Segment(SegmentHeader { body_id: 60, remaining_count: 61, is_first: true }, &[62]),
        Record::BackbonePeers(smallvec![NodeId(63)]),
        Record::Datagram(&[64]),
        Record::Section(NodeId(65), &[66]),
        Record::Airtime(AirtimeReport {
            frame_count: 67,
            sent_airtime: 68,
            slot_index: 69,
            load: 70,
        }),
    ]
}

#[test]
fn every_record_keeps_its_bytes() {
    let expected = [
        "0001000000020105",
        "01000301080a0106010e1001090b0c0d1112130202000114151617010001170100011801191a011b\
         011e1f40210101228217d12954be02109842650e4ca1b2d9edc0142a930bc0370c",
        "01010400000000",
        "010200000000",
        "010300000000",
        "0228292a03002b000132016668016a6c370138",
        "0339",
        "043a01000000020105",
        "05013b",
        "063c003d01013e",
        "07013f",
        "080140",
        "09410142",
        "0a43444546",
    ];
    assert_eq!(Vec::from_iter(list_records().iter().map(encode_value)), expected);
}

#[test]
fn the_payloads_of_the_mesh_keep_their_bytes() {
    use PayloadKind as Kind;
    let kinds =
        [Kind::Message, Kind::Fragment, Kind::BulkFragment, Kind::TransferStatus, Kind::TimeProbe];
    assert_eq!(encode_value(&kinds), "0001020304");
    let fragment =
        FragmentHeader { transfer: 2, index: 3, count: 4, lifetime_ms: 5, requests_status: true };
    assert_eq!(encode_value(&fragment), "0203040501");
    assert_eq!(
        encode_value(&TransferStatus { transfer: 1, first_missing: 2, received_mask: 3 }),
        "010203"
    );
    let response = TimeProbe::Response {
        request_sent_at: 2,
        wall: 3,
        confirmed_time: Some(4),
        radar_support: 5,
    };
    assert_eq!(encode_value(&[TimeProbe::Request { sent_at: 1 }, response]), "000201040601080a");
}

#[test]
fn the_records_of_a_later_build_are_skipped() {
    let records = list_records();
    for tag in [RECORD_KIND_COUNT, 127] {
        let later_record = [tag, 2, 0x08, 0xFF];
        let mut bytes = later_record.to_vec();
        for record in &records {
            encode_into(&mut bytes, record);
            bytes.extend(later_record);
        }
        let body = parse_body(&bytes, HOP).unwrap();
        assert_eq!(format!("{:?}", body.records), format!("{records:?}"));
        assert!(parse_body(&bytes[..bytes.len() - 1], HOP).is_none());
    }
}
