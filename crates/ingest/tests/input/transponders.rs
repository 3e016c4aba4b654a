//! AIS and BaseStation input. `tools/check_transponders.py` checks it against pyais.
//!
//! The AIS sentences are real ones, from the sample that AISHub publishes, as found in the test
//! data of pyais (MIT licence).

use proptest::{prelude::*, test_runner::RngSeed};
use trackmesh_formats::transponder::{
    TransponderError,
    TransponderFormat::{self, Ais, BaseStation},
    encode_self_report,
};
use trackmesh_ingest::{clock::TimeBase, transponder::ReceiverError};
use trackmesh_types::*;

use crate::support::*;

pub const POSITION: &str = "!AIVDM,1,1,,A,15MrVH0000KH<:V:NtBLoqFP2H9:,0*2F";
pub const STATIC_DATA: [&str; 2] = [
    "!AIVDM,2,1,1,A,55?MbV02;H;s<HtKR20EHE:0@T4@Dn2222222216L961O5Gf0NSQEp6ClRp8,0*1C",
    "!AIVDM,2,2,1,A,88888888880,2*25",
];
pub const AIRCRAFT: &str = "MSG,3,1,1,4ca2d6,1,2027/01/16,00:00:00.000,2027/01/16,00:00:00.000,,\
    37000,,,51.45735,-1.02826,,,0,0,0,0";

fn decode_text(
    format: TransponderFormat,
    text: &str,
) -> (Vec<SelfReport>, Option<TransponderError>) {
    let (reports, error) = Receiver::new(format, TimeBase::Unknown).add_text(0.0, text);
    let error = error.map(|error| match error {
        ReceiverError::Format(error) => error,
        error => panic!("{error}"),
    });
    (reports, error)
}

fn build_report(id: TransponderId, fix: Option<Fix>, description: Description) -> SelfReport {
    SelfReport { id, time: MIDNIGHT, fix, description, declaration_age_s: None }
}

fn build_fix(lat_e5: i32, lon_e5: i32, velocity_dm_s: Option<[i16; 2]>) -> Fix {
    let position = FixedPoint { lat_e5, lon_e5 };
    Fix {
        domain: Domain::Surface,
        position,
        velocity_dm_s,
        altitude_m: None,
        interval_s: 10,
        is_inoperative: false,
        is_age_unknown: false,
        is_on_ground: false,
        is_altitude_geometric: false,
        distress: None,
    }
}

#[test]
fn public_sentences_give_a_position_and_a_description_also_when_interleaved() {
    let text = [STATIC_DATA[0], POSITION, "$GPHDT,10.0,T*04", STATIC_DATA[1]].join("\r\n");
    let description = Description {
        name: "EVER DIADEM".to_owned(),
        callsign: "3FOF8".to_owned(),
        squawk: None,
        ship_type: Some(70),
        has_military_emergency: false,
        length_m: Some(295),
    };
    let fix = build_fix(1_832_119, -6_462_066, Some([0, 0]));
    let expected = vec![
        build_report(TransponderId::Mmsi(366_913_120), Some(fix), Description::default()),
        build_report(TransponderId::Mmsi(351_759_000), None, description),
    ];
    assert_eq!(decode_text(Ais, &text), (expected, None));
}

#[test]
fn a_tag_block_an_empty_payload_and_a_lost_sentence_cost_no_other_message() {
    let tagged = set_tag_checksums(&format!("\\s:2573345,c:1800057600*00\\{POSITION}"));
    let text = [STATIC_DATA[1], "!AIVDM,1,1,,B,,0*25", STATIC_DATA[0], &tagged].join("\n");
    assert_eq!(decode_text(Ais, &text), decode_text(Ais, POSITION));
    let (reports, error) =
        decode_text(Ais, &format!("{}\n{POSITION}", POSITION.replace("*2F", "*00")));
    assert!(reports.len() == 1 && matches!(error, Some(TransponderError::Ais(_))));
}

#[test]
fn an_unavailable_mmsi_is_no_report_and_an_unavailable_position_or_velocity_is_unknown() {
    for (mmsi, fix, is_usable) in [
        (1, build_fix(9_100_000, 18_100_000, None), false),
        (1, build_fix(9_500_000, 400_000, None), false),
        (1, build_fix(0, 0, None), false),
        (0, build_fix(6_300_000, 400_000, None), false),
        (1_000_000_000, build_fix(6_300_000, 400_000, None), false),
        (1, build_fix(6_300_000, 400_000, None), true),
        (1, build_fix(-3_300_000, -7_100_000, Some([-30, 40])), true),
    ] {
        let report = build_report(TransponderId::Mmsi(mmsi), Some(fix), Description::default());
        let (format, text) = encode_self_report(&report);
        let expected = SelfReport { fix: is_usable.then_some(fix), ..report };
        assert_eq!(
            decode_text(format, &text),
            (Vec::from_iter((mmsi == 1).then_some(expected)), None)
        );
    }
}

#[test]
fn an_aircraft_combines_its_messages_and_other_lines_are_skipped() {
    let lines = [
        "MSG,4,1,1,4CA2D6,1,,,,,,,400,90.0,,,64,,,,,",
        "STA,,5,179,400AE7,10103,,,,,RM",
        "MSG,3,1,1,~00A1B2,1,,,,,,1000,,,51.0,-1.0,,,0,0,0,0",
        AIRCRAFT,
        "MSG,1,1,1,4CA2D6,1,,,,,RYR1<2  ,,,,,,,,,,,",
        "MSG,6,1,1,4CA2D6,1,,,,,,,,,,,,271,0,0,0,0",
    ];
    let id = TransponderId::Icao(0x4C_A2D6);
    let fix = build_fix(5_145_735, -102_826, Some([2058, 0]));
    let fix = Fix { domain: Domain::Air, altitude_m: Some(11_278), interval_s: 1, ..fix };
    let expected = vec![
        build_report(id, None, Description::default()),
        build_report(id, Some(fix), Description::default()),
        build_report(id, None, Description { callsign: "RYR1<2".to_owned(), ..Default::default() }),
        build_report(id, None, Description { squawk: Some(0o271), ..Default::default() }),
    ];
    assert_eq!(decode_text(BaseStation, &lines.join("\r\n")), (expected, None));
}

#[test]
fn the_wrong_format_and_an_invalid_field_name_their_cause() {
    assert_eq!(decode_text(BaseStation, POSITION).1, Some(TransponderError::NotBaseStation));
    assert_eq!(decode_text(Ais, &format!("{AIRCRAFT}\n")).1, Some(TransponderError::NotNmea));
    let error = TransponderError::BaseStationField { index: 14, text: "NaN".to_owned() };
    assert_eq!(
        decode_text(BaseStation, &AIRCRAFT.replace("51.45735", "NaN")),
        (vec![], Some(error))
    );
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 20_000,
        rng_seed: RngSeed::Fixed(1371),
        ..ProptestConfig::default()
    })]

    #[test]
    fn no_message_panics_or_gives_an_invalid_position(
        bodies in prop::collection::vec("AIVDM,[0-3],[0-3],[0-1]?,A,[12359>BCEH][0-W`-w]{0,75},[0-6]", 1..4),
        edits in prop::collection::vec((0..22usize, "[0-9A-F.~é-]{0,9}|NaN|inf"), 0..4),
    ) {
        let lines = bodies.iter().map(|body| String::from_utf8(build_line(body)).unwrap());
        let mut fields: Vec<_> = AIRCRAFT.split(',').map(String::from).collect();
        edits.into_iter().for_each(|(index, text)| fields[index] = text);
        let decode = |format, text: String| Receiver::new(format, TimeBase::Unknown).add_text(0.0, &text).0;
        let mut reports = decode(Ais, lines.collect::<Vec<_>>().join("\n"));
        reports.extend(decode(BaseStation, fields.join(",")));
        for SelfReport { fix, description, .. } in reports {
            prop_assert!(fix.is_none_or(|fix| GeoPoint::from(fix.position).is_valid()));
            prop_assert_eq!(Description::clean_text(&description.name), description.name);
        }
    }
}

/// Returns `sentence` with the characters from `index` of its payload replaced.
fn edit_payload(sentence: &str, index: usize, characters: &str) -> String {
    let mut body = sentence[1..sentence.len() - 3].to_owned();
    body.replace_range(13 + index..13 + index + characters.len(), characters);
    let checksum = body.bytes().fold(0, |sum, byte| sum ^ byte);
    format!("!{body}*{checksum:02X}")
}

fn decode_edited_fix(index: usize, characters: &str) -> Option<Fix> {
    let (reports, error) = decode_text(Ais, &edit_payload(POSITION, index, characters));
    assert_eq!(error, None);
    reports.first()?.fix
}

#[test]
fn a_distress_beacon_reports_once_a_minute() {
    // The MMSI ends with two zero bits, and the navigation status 14 follows.
    assert_eq!(decode_edited_fix(6, ">").unwrap().interval_s, 60);
}

#[test]
fn the_position_of_an_inoperative_positioning_system_is_no_fix() {
    // Bits 137 to 142 are the time stamp.
    assert_eq!(decode_edited_fix(22, "Gv"), None);
}

/// Returns `POSITION` as a SART sends it.
fn build_beacon_sentence() -> String {
    // Characters 1 to 6 hold the MMSI and the navigation status 14.
    let bits = (970_010_001_u64 << 4) | 14;
    let codes = [30, 24, 18, 12, 6, 0].map(|shift| ((bits >> shift) & 63) as u8);
    let text: String =
        codes.iter().map(|&c| char::from(c + if c < 40 { 48 } else { 56 })).collect();
    edit_payload(POSITION, 1, &text)
}

/// Returns the report of a SART whose position has time stamp 63, and that of a fresh `POSITION`.
fn decode_inoperative_beacon() -> [trackmesh_types::SelfReport; 2] {
    let sentence = edit_payload(&build_beacon_sentence(), 22, "Gv");
    [&*sentence, POSITION].map(|line| decode_text(Ais, line).0.pop().expect("no report"))
}

#[test]
fn a_distress_beacon_keeps_its_last_position() {
    let [beacon, ship] = decode_inoperative_beacon().map(|report| report.fix.unwrap().position);
    assert_eq!(beacon, ship);
}

#[test]
fn the_last_position_of_a_distress_beacon_is_marked_as_old() {
    let marks = decode_inoperative_beacon().map(|report| report.fix.unwrap().is_inoperative);
    assert_eq!(marks, [true, false]);
}

#[test]
fn every_ship_type_is_decoded() {
    // Each message with its length, and the offset of its ship type, in bits.
    for (message_type, length, offset) in [(5, 424, 232), (19, 312, 263), (24, 168, 40)] {
        for code in 0..=u8::MAX {
            // Bits 38 and 39 select part B of message 24.
            let mut bits = format!("{message_type:06b}00{:030b}01", 257_000_001);
            bits = format!("{bits:0<offset$}{code:08b}");
            let bits = format!("{bits:0<width$}", width = usize::next_multiple_of(length, 6));
            let codes = (0..bits.len()).step_by(6).map(|i| u8::from_str_radix(&bits[i..i + 6], 2));
            let payload: String =
                codes.flatten().map(|c| char::from(c + if c < 40 { 48 } else { 56 })).collect();
            let sentence = edit_payload(&format!("!AIVDM,1,1,,A,{payload},0*00"), 0, "");
            let actual = decode_text(Ais, &sentence).0.pop().and_then(|r| r.description.ship_type);
            assert_eq!(actual, (code > 0).then_some(code), "message {message_type}");
        }
    }
}

#[test]
fn the_position_of_an_inoperative_aid_to_navigation_is_no_fix() {
    // Message 21 with the time stamps 61 (manual input) and 63.
    let lines = [
        "!AIVDM,1,1,,A,E>jFJ0dQ00000000000000000000:C;PB1T8000000vP00,4*11",
        "!AIVDM,1,1,,A,E>jFJ0dQ00000000000000000000:C;PB1T8000000wP00,4*10",
    ];
    assert_eq!(lines.map(|line| decode_text(Ais, line).0[0].fix.is_some()), [true, false]);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, rng_seed: RngSeed::Fixed(450), ..ProptestConfig::default() })]

    #[test]
    fn no_time_stamp_panics_or_dates_a_fix_outside_the_last_hour(
        tags in prop::collection::vec("1800057[0-9]{0,9}(\\.[0-9]{0,3})?|[0-9e.-]{0,22}|inf|NaN", 1..4),
        times in prop::collection::vec("(2027/01/1[56]|[0-9]{1,5}/[0-9]{2}/[0-9]{2}),[0-2][0-9]:[0-6][0-9]:[0-6][0-9]", 1..6),
    ) {
        let ais = tags.iter().map(|tag| set_tag_checksums(&format!("\\c:{tag}*00\\{POSITION}\n")));
        let aircraft = times.iter().map(|time| AIRCRAFT.replace("2027/01/16,00:00:00", time) + "\n");
        for (format, text) in [(Ais, String::from_iter(ais)), (BaseStation, aircraft.collect())] {
            for report in Receiver::new(format, TimeBase::Unknown).add_text(0.0, &text).0 {
                prop_assert!((0.0..=3660.0).contains(&MIDNIGHT.seconds_since(report.time)));
            }
        }
    }
}

#[test]
fn an_ais_tag_block_with_a_wrong_checksum_dates_no_fix() {
    let [plain, damaged] = ["", "\\c:1800057000*00\\"].map(|tag| {
        let mut receiver = Receiver::new(TransponderFormat::Ais, TimeBase::Utc);
        receiver.add_text(0.0, &format!("{tag}{}", build_position_report(257_000_001, 0, 63))).0
    });
    assert_eq!(plain, damaged, "the damaged time stamp counts");
}

#[test]
fn a_damaged_tag_block_of_a_delayed_feed_costs_its_fix_unless_every_checksum_is_wrong() {
    let mut receiver = Receiver::new(TransponderFormat::Ais, TimeBase::Utc);
    let checksum = b"c:1800057000".iter().fold(0, |sum, byte| sum ^ byte);
    let times = [checksum, 0, checksum, 0, 0, 0, 0].map(|checksum| {
        let line = build_position_report(257_000_001, 0, 63);
        let (reports, _) =
            receiver.add_text(0.0, &format!("\\c:1800057000*{checksum:02X}\\{line}"));
        reports.first().map(|report| MIDNIGHT.seconds_since(report.time) > 590.0)
    });
    assert_eq!(times, [Some(true), None, Some(true), None, None, None, Some(true)]);
}

#[test]
fn a_station_with_wrong_tag_checksums_keeps_its_ships_beside_one_with_right_checksums() {
    let mut receiver = Receiver::new(TransponderFormat::Ais, TimeBase::Utc);
    let report_counts = [0, 1, 2, 3, 4].map(|index| {
        let [intact, wrong] = [("A", 257_000_001), ("B", 258_000_001)].map(|(source, mmsi)| {
            format!("\\s:{source},c:1800057600*00\\{}", build_position_report(mmsi + index, 0, 63))
        });
        [set_tag_checksums(&intact), wrong].map(|line| receiver.add_text(0.0, &line).0.len())
    });
    assert_eq!(report_counts, [[1, 0], [1, 0], [1, 0], [1, 1], [1, 1]]);
}
