use std::fmt::Debug;

use proptest::{prelude::*, test_runner::RngSeed};

use super::*;

const BUILD: Build = Build { version: [0, 2, 1], protocols: ProtocolRange { min: 1, max: 2 } };
/// Field 100 with the value 1, as a later build may add it.
const UNKNOWN_FIELD: [u8; 3] = [160, 6, 1];

#[track_caller]
fn assert_fixture<M: WireMessage + PartialEq + Debug>(message: M, bytes: &[u8]) {
    assert_eq!(message.to_bytes(), bytes);
    assert_eq!(M::from_bytes(&[bytes, &UNKNOWN_FIELD].concat()), Ok(message));
}

#[test]
fn a_state_has_the_bytes_of_its_fixture() {
    let (key, value) = ("k".to_owned(), "5".to_owned());
    let state = FleetState {
        revision: 3,
        protocol: Some(2),
        key_change: Some(KeyChange { generation: 1, cycle: Cycle(300), duration_s: 40 }),
        revoked: [17, 200].map(NodeId).into(),
        settings: vec![Setting {
            unit: Some(NodeId(9)),
            key,
            value,
            revision: 2,
            revert_timeout_s: 60,
            cycle: Cycle(0),
        }],
        ..Default::default()
    };
    let bytes = [
        8, 3, 16, 2, 26, 7, 8, 1, 16, 172, 2, 24, 40, 34, 3, 17, 200, 1, 42, 12, 8, 9, 18, 1, 107,
        26, 1, 53, 32, 2, 40, 60,
    ];
    assert_eq!(trackmesh_types::compute_settings_digest(&state.settings), 3_918_997_997);
    assert_fixture(state, &bytes);
}

#[test]
fn frames_have_the_bytes_of_their_fixtures() {
    let create_frame = |body| FleetFrame { sender: 17, body: Some(body) };
    let announcement = Announcement {
        authority_id: 1,
        revision: 3,
        digest: 2,
        has_earlier_keys: true,
        incompatible_build: Some(BUILD.into()),
        ..Default::default()
    };
    assert_fixture(
        create_frame(FrameBody::Announcement(announcement)),
        &[
            240, 8, 17, 18, 23, 13, 1, 0, 0, 0, 16, 3, 29, 2, 0, 0, 0, 32, 1, 42, 7, 8, 129, 4, 16,
            1, 24, 2,
        ],
    );
    let request = StateRequest { exchange_id: 1, handshake: vec![7], received_mask: 5 };
    assert_fixture(
        create_frame(FrameBody::Request(request)),
        &[240, 8, 17, 26, 10, 13, 1, 0, 0, 0, 18, 1, 7, 24, 5],
    );
    let fragment =
        ResponseFragment { exchange_id: 1, index: 2, count: 3, data: vec![7], age_ms: 9 };
    assert_fixture(
        create_frame(FrameBody::Fragment(fragment)),
        &[240, 8, 17, 34, 14, 13, 1, 0, 0, 0, 16, 2, 24, 3, 34, 1, 7, 40, 9],
    );
    let keys = vec![ScheduledKey { key: vec![4], activation_delay_ms: 5, lockout_delay_ms: 6 }];
    assert_fixture(
        Grant {
            certificate: vec![1],
            state: vec![2],
            signature: vec![3],
            keys,
            may_lack_keys: true,
            ..Default::default()
        },
        &[10, 1, 1, 18, 1, 2, 26, 1, 3, 34, 7, 10, 1, 4, 16, 5, 24, 6, 40, 1],
    );
}

#[test]
fn reports_have_the_bytes_of_their_fixtures() {
    let report = UnitReport {
        id: NodeId(17),
        build: BUILD,
        revision: 3,
        authority_id: Some(1),
        settings: SettingsReport { digest: 2, outcome: SettingsOutcome::Rejected("x".into()) },
        hosted_radars: vec![NodeId(18)],
    };
    let bytes = [
        8, 17, 18, 7, 8, 129, 4, 16, 1, 24, 2, 24, 3, 37, 1, 0, 0, 0, 45, 2, 0, 0, 0, 48, 3, 58, 1,
        120, 66, 1, 18,
    ];
    assert_fixture(ReportMessage::Report(report.clone()), &[&[222, 10, 31], &bytes[..]].concat());
    assert_fixture(ReportMessage::Saved(report), &[&[222, 18, 31], &bytes[..]].concat());
    assert_fixture(
        ReportMessage::Incompatible(NodeId(17), BUILD),
        &[&[222, 26, 11], &bytes[..11]].concat(),
    );
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 4096, ..Default::default() })]

    #[test]
    fn any_bytes_are_refused_or_round_trip(bytes in prop::collection::vec(prop_oneof![0..70u8, any::<u8>()], 0..12)) {
        if let Ok(state) = FleetState::from_bytes(&bytes) {
            prop_assert_eq!(FleetState::from_bytes(&state.to_bytes()), Ok(state));
        }
        if let Ok(report) = UnitReport::from_bytes(&bytes) {
            prop_assert_eq!(UnitReport::from_bytes(&report.to_bytes()), Ok(report));
        }
    }
}
