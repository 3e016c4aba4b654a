use proptest::{collection::vec, option, prelude::*, test_runner::RngSeed};
use trackmesh_types::{Distress, Domain, Fix, FixedPoint, ReportedFix};

use super::*;

const CYCLE: Cycle = Cycle(1_800_000_000);
const SHIP: TransponderId = TransponderId::Mmsi(257_000_001);
const AIRCRAFT: TransponderId = TransponderId::Icao(0x4C_A123);
const REPORT_BYTES: &[u8] = &[
    8, 128, 164, 167, 218, 6, 16, 3, 29, 171, 0, 0, 0, 32, 2, 40, 5, 50, 28, 130, 78, 144, 96, 212,
    161, 0, 128, 8, 215, 38, 4, 11, 96, 222, 112, 9, 105, 140, 224, 124, 193, 113, 76, 192, 48,
    197, 3, 58, 5, 132, 142, 137, 202, 9, 66, 21, 8, 130, 137, 140, 245, 1, 18, 4, 78, 79, 82, 68,
    48, 183, 1, 58, 4, 8, 17, 16, 60, 74, 11, 8, 7, 32, 192, 31, 58, 4, 8, 4, 16, 1, 80, 1,
];
const REPLY_BYTES: &[u8] = &[
    13, 171, 0, 0, 0, 18, 5, 130, 137, 140, 245, 1, 26, 4, 199, 132, 229, 4, 34, 5, 130, 137, 140,
    245, 1, 42, 13, 130, 137, 140, 245, 1, 128, 128, 226, 196, 242, 162, 153, 3, 50, 13, 130, 137,
    140, 245, 1, 211, 248, 2, 199, 132, 229, 4, 0, 58, 3, 7, 132, 7, 66, 1, 8, 72, 1,
];

fn create_report() -> TransponderReport {
    let fix = Fix {
        domain: Domain::Surface,
        position: FixedPoint { lat_e5: 6_371_000, lon_e5: 752_000 },
        velocity_dm_s: Some([41, -7]),
        altitude_m: None,
        interval_s: 10,
        is_inoperative: false,
        is_age_unknown: false,
        is_on_ground: false,
        is_altitude_geometric: false,
        distress: Some(Distress::Test),
    };
    let label = Some(TrackId(48_211));
    let name = Description { name: "NORD".into(), length_m: Some(183), ..Default::default() };
    let squawk = Description { squawk: Some(0o7700), ..Default::default() };
    TransponderReport {
        cycle: CYCLE,
        boot: 3,
        epoch: 0xAB,
        backlog_cycles: 2,
        dropped_count: 5,
        unlocated_mmsis: Vec::new(),
        fixes: vec![ReportedFix {
            id: SHIP,
            fix,
            age_ds: 607,
            delay_s: 60,
            is_urgent: false,
            description_digest: 9,
            label,
        }],
        contacts: vec![ReportedContact {
            id: AIRCRAFT,
            age_cycles: 4,
            is_urgent: false,
            description_digest: 0,
            has_distress: None,
        }],
        flag_cycles: Vec::new(),
        descriptions: vec![(SHIP, DatedDescription::new(name, CYCLE - 30))],
        statements: vec![(7, DatedDescription::new(squawk, CYCLE + 1))],
        has_repeated_statements: false,
    }
}

fn create_reply() -> TransponderReply {
    TransponderReply {
        epoch: 0xAB,
        requested_descriptions: vec![SHIP],
        paused: vec![AIRCRAFT],
        resumed: vec![SHIP],
        superseded: vec![(SHIP, CYCLE.start_time())],
        labels: vec![(SHIP, Some(TrackId(48_211))), (AIRCRAFT, None)],
        received_statements: vec![(7, 900)],
        requested_statements: vec![8],
        refused_count: 1,
    }
}

#[test]
fn the_bytes_of_a_report_and_a_reply_are_stable() {
    let bytes =
        (encode_transponder_report(&create_report()), encode_transponder_reply(&create_reply()));
    assert_eq!(bytes, (REPORT_BYTES.to_vec(), REPLY_BYTES.to_vec()));
}

#[test]
fn a_decoder_skips_an_unknown_field() {
    let extend_bytes = |bytes: &[u8]| [bytes, &[15 << 3, 1]].concat();
    assert_eq!(decode_transponder_report(&extend_bytes(REPORT_BYTES)), Ok(create_report()));
    assert_eq!(decode_transponder_reply(&extend_bytes(REPLY_BYTES)), Ok(create_reply()));
}

prop_compose! {
    fn generate_fix()(
        (address, lat_e5, lon_e5, interval_s) in any::<(u32, i32, i32, u8)>(),
        (velocity_dm_s, altitude_m) in any::<(Option<[i16; 2]>, Option<i32>)>(),
        (age_ds, delay_s, description_digest) in any::<(u32, u32, u16)>(),
        [is_air, is_inoperative, is_age_unknown, is_on_ground, is_altitude_geometric, is_urgent] in any::<[bool; 6]>(),
        distress in option::of(prop_oneof![Just(Distress::Active), Just(Distress::Test)]),
        label in option::of((1..=u64::MAX).prop_map(TrackId)),
    ) -> ReportedFix {
        let domain = if is_air { Domain::Air } else { Domain::Surface };
        let position = FixedPoint { lat_e5, lon_e5 };
        let fix = Fix {
            domain, position, velocity_dm_s, altitude_m, interval_s, is_inoperative, is_on_ground,
            is_age_unknown, is_altitude_geometric, distress,
        };
        let id = if is_air { TransponderId::Icao(address) } else { TransponderId::Mmsi(address) };
        ReportedFix { id, fix, age_ds, delay_s, is_urgent, description_digest, label }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn any_fixes_round_trip(fixes in vec(generate_fix(), 0..50)) {
        let report = TransponderReport { fixes, unlocated_mmsis: vec![970_010_808, 972_000_001], ..create_report() };
        prop_assert_eq!(decode_transponder_report(&encode_transponder_report(&report)), Ok(report));
    }

    #[test]
    fn a_damaged_message_is_refused_or_round_trips(
        changes in vec(any::<(prop::sample::Index, u8)>(), 1..5),
    ) {
        let [report_bytes, reply_bytes] = [REPORT_BYTES, REPLY_BYTES].map(|bytes| {
            let mut damaged = bytes.to_vec();
            changes.iter().for_each(|(index, byte)| damaged[index.index(bytes.len())] = *byte);
            damaged
        });
        if let Ok(report) = decode_transponder_report(&report_bytes) {
            prop_assert_eq!(decode_transponder_report(&encode_transponder_report(&report)), Ok(report));
        }
        if let Ok(reply) = decode_transponder_reply(&reply_bytes) {
            prop_assert_eq!(decode_transponder_reply(&encode_transponder_reply(&reply)), Ok(reply));
        }
    }
}

#[test]
fn contacts_keep_their_digests_and_urgency() {
    let mut report = create_report();
    let plain = report.contacts[0];
    let urgent = ReportedContact { is_urgent: true, description_digest: u16::MAX, ..plain };
    report.contacts = vec![plain, urgent, plain];
    report.flag_cycles = vec![(AIRCRAFT, CYCLE - 40)];
    report
        .contacts
        .extend([false, true].map(|it| ReportedContact { has_distress: Some(it), ..urgent }));
    assert_eq!(decode_transponder_report(&encode_transponder_report(&report)).unwrap(), report);
}
