//! Round trips, fixtures and robustness of requests and replies, as payloads of the mesh.

use proptest::{prelude::*, sample::Index, test_runner::RngSeed};
use trackmesh_fusion::*;
use trackmesh_types::*;

use crate::message::{Message, Payload, SyncReply};

const CYCLE: Cycle = Cycle(1_800_000_000);
const PARTITION: Scope = Scope::Partial { root: NodeId(9), since: Cycle(1_799_999_990) };
const ALIGNMENT: Alignment = Alignment { heading_deg: 3.5, offset_m: [-200.0, 40.0] };
const TOTALS: NetworkTotals =
    NetworkTotals { radar_count: 600, track_count: 99_000, head_count: 50 };

fn create_steady_request() -> SyncRequest {
    let health = RadarHealth {
        feed_ok: true,
        version: [0, 1, 0],
        key_id: 0xAABB_CCDD,
        next_hop: Some(NodeId(300)),
        ..RadarHealth::default()
    };
    let reporting = ReportingState {
        is_level_outdated: false,
        offered_airtime_ms: 3,
        level: LoadLevel(30),
        errors: ErrorProfile { range_sigma_m: 15, cross_range_sigma_m: 35 },
        has_altitude: true,
        reported_count: 200,
        withheld_count: 0,
    };
    let sensor = SensorState {
        position: FixedPoint { lat_e5: 6_370_000, lon_e5: 750_000 },
        range_m: 12_000,
        domains: DomainSet::ALL,
        track_count: 250,
        is_starting: false,
        unscanned_percent: 0,
        max_observation_age_s: 0,
        health,
        has_barometric_altitude: false,
        alignment: None,
        reporting: Some(reporting),
    };
    let time = LogTime { sequence: 90, cycle: CYCLE };
    SyncRequest {
        sequence: 100,
        cycle: CYCLE,
        boot: 7,
        sensor: Some(sensor),
        scope: Some(Scope::Global),
        cursor: Some(LabelCursor { changed: CYCLE - 1, number: TrackNumber::MAX }),
        assignment_cycle: CYCLE - 1,
        declared_alignment: None,
        known_errors: None,
        log_page: LogPage { base_sequence: 88, time, ..LogPage::default() },
        page_size: PageSize::default(),
        has_next_page: false,
        has_overdue_track: false,
        has_unsaved_claims: false,
        lost_cycle: None,
        upload: None,
        claims: Vec::new(),
        last_states: Vec::new(),
        restarts: None,
    }
}

/// It has the unusual value of each optional field and flag.
fn create_unusual_request() -> SyncRequest {
    let mut request = create_steady_request();
    let sensor = request.sensor.as_mut().unwrap();
    (sensor.domains, sensor.alignment) = (DomainSet { surface: false, air: true }, Some(ALIGNMENT));
    (sensor.is_starting, sensor.has_barometric_altitude) = (true, true);
    (sensor.unscanned_percent, sensor.max_observation_age_s) = (60, 5);
    sensor.health = RadarHealth {
        feed_ok: false,
        feed_fault: Some(FeedFault::SlowScan),
        version: [1, 2, 3],
        key_id: 0,
        has_secondary_key: true,
        has_unit_track: true,
        clock_offset_ms: -4,
        next_hop: None,
    };
    let reporting = sensor.reporting.as_mut().unwrap();
    (reporting.has_altitude, reporting.withheld_count) = (false, 1500);
    let track = Track {
        id: TrackId(77),
        domain: Domain::Unknown,
        position: FixedPoint { lat_e5: -5, lon_e5: 17_999_999 },
        velocity_dm_s: [-3000, 12],
        velocity_remainder: [-9, 3],
        altitude_m: Some(0),
        accuracy_m: 30,
        age_cycles: 2,
        observation_age_s: Track::UNKNOWN_AGE_S,
        sources: [Source { radar: NodeId(4), boot: 7, number: 60_000 }].into(),
        origin: None,
        possibly: Box::default(),
        identity: None,
    };
    let partial_id = TrackId::first_partial(NodeId(9), CYCLE);
    let upload = [(3, partial_id), (5, TrackId(90)), (8, TrackId(20))];
    let create_claim = |number, is_doubtful| LabelClaim { number, label: TrackId(6), is_doubtful };
    SyncRequest {
        scope: Some(PARTITION),
        cursor: Some(LabelCursor { changed: CYCLE + 2, number: 0 }),
        assignment_cycle: Cycle(0),
        declared_alignment: Some(Alignment::default()),
        known_errors: Some(create_known_errors().into()),
        page_size: PageSize(1),
        has_next_page: true,
        has_overdue_track: true,
        has_unsaved_claims: true,
        lost_cycle: None,
        upload: Some(upload.map(|(number, label)| UploadedLabel { number, label }).to_vec()),
        claims: vec![create_claim(40, false), create_claim(12, true)],
        last_states: vec![(CYCLE - 3, track)],
        ..request
    }
}

fn create_known_errors() -> trackmesh_fusion::KnownErrors {
    let create_alignment = |heading_deg| Some(Alignment { heading_deg, ..ALIGNMENT });
    let create_position = |lat_e5, cycle| (FixedPoint { lat_e5, lon_e5: -5 }, cycle);
    let (origin, stated) = (create_position(7, CYCLE - 9), create_position(90_000, CYCLE));
    trackmesh_fusion::KnownErrors {
        boot: 6,
        declared: create_alignment(1.0),
        correction: create_alignment(2.0),
        bias: create_alignment(3.0),
        suspected_error: create_alignment(4.0),
        displacement: Some(trackmesh_fusion::Displacement { origin, stated }),
        range_sigma_m: 300,
        common_heading_cdeg: 20,
        common_offset_m: 30,
    }
}

#[test]
fn the_known_errors_of_a_reply_round_trip() {
    for expected in [create_known_errors(), Default::default()] {
        let reply = SyncReply::new(create_steady_update(), None).with_known_errors(&expected);
        let reply = decode_reply(&Message::SyncReply(Box::new(reply)).encode()).unwrap();
        assert_eq!(reply.unpack_known_errors(), Ok(expected));
    }
}

fn create_steady_update() -> LabelUpdate {
    LabelUpdate {
        sequence: 100,
        scope: Scope::Global,
        version: CYCLE,
        log_receipt: LogReceipt { sequence: 90, saved_sequence: 89, next_number: 0 },
        changes: Vec::new(),
        tentative_numbers: Vec::new(),
        assignment: Some(Assignment { cycle: CYCLE, ..Assignment::default() }),
        is_uncorroborated: false,
        is_sample_confirmed: false,
        page_receipt: None,
        continuation: None,
        digest: Some(0x0102_0304),
        needs_all_labels: false,
        direct_numbers: Some(Vec::new()),
        rejected_numbers: None,
        are_claims_redundant: false,
        alignment: None,
        range_sigma_m: 0,
    }
}

fn create_unusual_update() -> LabelUpdate {
    let assignment = Assignment {
        cycle: CYCLE - 4,
        is_complete: true,
        redundant_numbers: vec![2, 9, 30],
        recalled_numbers: vec![4],
        urgent_numbers: vec![5, 6],
    };
    LabelUpdate {
        scope: PARTITION,
        changes: vec![(8, TrackId(50)), (9, TrackId(40))],
        tentative_numbers: vec![8],
        assignment: Some(assignment),
        is_uncorroborated: true,
        is_sample_confirmed: true,
        page_receipt: Some(PageReceipt { last_uploaded_number: Some(0) }),
        continuation: Some(LabelCursor { changed: CYCLE - 9, number: 9 }),
        digest: Some(0),
        needs_all_labels: true,
        direct_numbers: Some(vec![700, 3]),
        rejected_numbers: Some(Vec::new()),
        are_claims_redundant: true,
        alignment: Some(ALIGNMENT),
        range_sigma_m: 300,
        ..create_steady_update()
    }
}

fn encode_request(request: SyncRequest) -> Vec<u8> {
    Message::SyncRequest(Box::new(request)).encode()
}

fn encode_reply(labels: LabelUpdate, bias: Option<BiasEstimate>) -> Vec<u8> {
    let mut reply = SyncReply::new(labels, bias);
    reply.totals = Some((TOTALS, SinkLoad { backlog_cycles: 3, ..SinkLoad::default() }));
    Message::SyncReply(Box::new(reply)).encode()
}

fn decode_request(bytes: &[u8]) -> Option<SyncRequest> {
    let Payload::Message(Message::SyncRequest(request)) = Payload::parse(bytes)? else {
        return None;
    };
    Some(*request)
}

fn decode_reply(bytes: &[u8]) -> Option<SyncReply> {
    let Payload::Message(Message::SyncReply(reply)) = Payload::parse(bytes)? else { return None };
    Some(*reply)
}

#[test]
fn a_steady_request_and_reply_have_the_bytes_of_their_fixtures() {
    let to_hex = |bytes: Vec<u8>| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    let actual =
        [encode_request(create_steady_request()), encode_reply(create_steady_update(), None)];
    let request = "d0003f08641080a4a7da061807222708a0cb890610e0c65b18e05d20fa013080023dddccbbaa48ac02\
        520b081e100f182320c80138033a02080240024a04085a1002";
    let reply = "d0012208641080a4a7da062204085a100142004d040302015a0b08d80410b8850618322003";
    assert_eq!(actual.map(to_hex), [request, reply]);
}

#[test]
fn every_field_of_a_request_round_trips() {
    let steady = create_steady_request;
    let first = SyncRequest { sensor: None, scope: None, cursor: None, ..steady() };
    let empty_upload = SyncRequest { upload: Some(Vec::new()), ..steady() };
    for expected in [steady(), create_unusual_request(), first, empty_upload] {
        assert_eq!(decode_request(&encode_request(expected.clone())), Some(expected));
    }
}

#[test]
fn every_field_of_a_reply_round_trips() {
    let page_receipt = Some(PageReceipt { last_uploaded_number: None });
    let page = LabelUpdate {
        assignment: None,
        page_receipt,
        digest: None,
        direct_numbers: None,
        rejected_numbers: Some(vec![1, 7]),
        ..create_steady_update()
    };
    for expected in [create_steady_update(), create_unusual_update(), page] {
        let reply = decode_reply(&encode_reply(expected.clone(), None)).unwrap();
        assert_eq!((reply.unpack_labels(), reply.unpack_bias()), (Ok(expected), None));
        assert_eq!(
            reply.totals,
            Some((TOTALS, SinkLoad { backlog_cycles: 3, ..SinkLoad::default() }))
        );
    }
}

#[test]
fn a_tile_credit_and_an_outdated_level_round_trip() {
    let tile_credit = Some(TileCredit {
        cycle: Cycle(1_800_000_003),
        position: 700,
        step: 350,
        postpones_claims: true,
    });
    let mut reply = SyncReply::new(create_steady_update(), None);
    let expected = Some((TOTALS, SinkLoad { tile_credit, ..SinkLoad::default() }));
    reply.totals = expected;
    let bytes = Message::SyncReply(Box::new(reply)).encode();
    assert_eq!(decode_reply(&bytes).unwrap().totals, expected);
    let mut request = create_steady_request();
    request.sensor.as_mut().unwrap().reporting.as_mut().unwrap().is_level_outdated = true;
    assert_eq!(decode_request(&encode_request(request.clone())), Some(request));
}

#[test]
fn a_bias_takes_under_20_bytes_and_is_rounded_only_once() {
    let mean = Bias { heading_deg: -0.21234, position_m: [12.1, -7.4], clock_s: 0.0304 };
    let bias = BiasEstimate { mean, log_error_scale: [0.3, -0.1], ..get_bias_prior() };
    let transmit =
        |bias| decode_reply(&encode_reply(create_steady_update(), Some(bias)))?.unpack_bias();
    let decoded = transmit(bias).unwrap();
    assert!((decoded.mean.heading_deg - mean.heading_deg).abs() <= 0.0005);
    assert_eq!(decoded.mean.position_m, [12.0, -7.5]);
    assert!((decoded.sigma.heading_deg / bias.sigma.heading_deg - 1.0).abs() < 0.07);
    assert_eq!(transmit(decoded), Some(decoded));
    let [with_bias, without] =
        [Some(bias), None].map(|it| encode_reply(create_steady_update(), it));
    assert!(with_bias.len() - without.len() < 20);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 3000, ..Default::default() })]

    #[test]
    fn a_mutated_message_is_refused_or_has_finite_corrections(
        mutations in prop::collection::vec(any::<(Index, u8)>(), 1..4),
    ) {
        let mutate = |mut bytes: Vec<u8>| {
            mutations.iter().for_each(|&(index, byte)| *index.get_mut(&mut bytes) = byte);
            bytes
        };
        let request = decode_request(&mutate(encode_request(create_unusual_request())));
        let reply = decode_reply(&mutate(encode_reply(create_unusual_update(), Some(get_bias_prior()))));
        let bias = reply.as_ref().and_then(SyncReply::unpack_bias);
        prop_assert!(bias.is_none_or(|bias| bias.mean.clock_s.is_finite() && bias.sigma.clock_s > 0.0));
        let alignments = [
            request.and_then(|request| request.sensor?.alignment),
            reply.and_then(|reply| reply.unpack_labels().ok()?.alignment),
        ];
        prop_assert!(alignments.iter().flatten().all(|it| it.heading_deg.is_finite()));
    }
}
