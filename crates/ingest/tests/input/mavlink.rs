//! Own position from MAVLink. The frames are from pymavlink.

use serde_json::{Value, json};
use trackmesh_formats::mavlink::MavlinkScanner;
use trackmesh_ingest::{
    Channel, Chunk,
    decoders::{MavlinkDecoder, MonosensorDecoder},
};
use trackmesh_types::FeedFault;

use crate::{monosensor::build_cat048, support::*};

/// System 1 at `SITE`, with 5 m/s to the north, 2 m/s to the west, and a heading of 90°.
const VERSION_1: &str = "fe1c00010121e803000080098d25c05a51fd0000000000000000f40138ff00002823757c";
pub const VERSION_2: &str =
    "fd1c0000000101210000e803000080098d25c05a51fd0000000000000000f40138ff000028237610";
/// The same without a heading, and with a signature.
const SIGNED: &str = "fd1c0100000201210000e803000080098d25c05a51fd0000000000000000f40138ff0000ffffdfad0001000000000021c2240ce707";
/// System 2, heading north, whose payload lacks its trailing zeros.
const TRUNCATED: &str = "fd160000000201210000e803000080098d25c05a51fd0000000000000000f401d474";
const HEARTBEAT: &str = "fd090000000201000000000000000203000403340f";
const WITHOUT_FIX: &str = "fd020000000201210000e8032e82";

pub fn decode_hex(text: &str) -> Vec<u8> {
    (0..text.len() / 2)
        .map(|index| u8::from_str_radix(&text[2 * index..][..2], 16).unwrap())
        .collect()
}

#[test]
fn each_valid_position_frame_is_read_once_wherever_the_stream_is_cut() {
    let corrupt = VERSION_2.replace("8d25", "8d26");
    let frames = [
        VERSION_1,
        HEARTBEAT,
        &VERSION_2[..30],
        VERSION_2,
        WITHOUT_FIX,
        SIGNED,
        &corrupt,
        TRUNCATED,
    ];
    let stream = decode_hex(&frames.concat());
    for chunk_bytes in 1..=stream.len() {
        let mut scanner = MavlinkScanner::default();
        let positions = stream.chunks(chunk_bytes).flat_map(|chunk| scanner.add_bytes(chunk));
        let states = positions.map(|it| {
            assert_eq!(it.navigation.position, Some(SITE));
            (it.system_id, it.navigation.velocity_mps.unwrap(), it.navigation.heading_deg)
        });
        let turned = (1, [-2.0, 5.0], Some(90.0));
        let expected = [turned, turned, (2, [-2.0, 5.0], None), (2, [0.0, 5.0], Some(0.0))];
        assert_eq!(Vec::from_iter(states), expected, "{chunk_bytes}");
    }
}

fn create_drone(settings: Value, frames: &[&str]) -> Sensor {
    let mut sensor = create_sensor(settings);
    sensor.feed.set_navigation_decoder(Box::<MavlinkDecoder>::default());
    let chunk = Chunk {
        address: None,
        bytes: &decode_hex(&frames.concat()),
        is_backlog: false,
        max_delay_s: 0.0,
    };
    sensor.feed.add_chunk(get_time(1.0), Channel::Navigation, chunk).unwrap();
    let _ = add_sentences(&mut sensor, 1.0, &["RATTM,7,1,0,R,0,0,R,,,K,,T"]);
    sensor
}

#[test]
fn a_relative_target_is_located_with_the_selected_autopilot() {
    let frames = [VERSION_2, TRUNCATED];
    assert_state(&mut create_drone(json!({}), &frames), [1000.0, 0.0], [-2.0, 5.0]);
    let settings = json!({"position_sender": "2", "heading_sender": "2"});
    assert_state(&mut create_drone(settings, &frames), [0.0, 1000.0], [0.0, 5.0]);
    let mut sensor = create_drone(json!({}), &[WITHOUT_FIX]);
    assert_eq!(find_fault(&mut sensor, 1.0), Some(FeedFault::NoOwnPosition));
}

/// Returns a MAVLink 2 frame of system 1.
fn build_frame(message_id: u8, crc_extra: u8, payload: &[u8]) -> Vec<u8> {
    let body = [&[payload.len() as u8, 0, 0, 0, 1, 1, message_id, 0, 0], payload].concat();
    let checksum = body.iter().chain([&crc_extra]).fold(0xffff_u16, |crc, &byte| {
        let value = byte ^ crc as u8;
        let value = u16::from(value ^ value << 4);
        crc >> 8 ^ value << 8 ^ value << 3 ^ value >> 4
    });
    [&[0xfd], &body[..], &checksum.to_le_bytes()].concat()
}

#[test]
fn an_autopilot_states_no_position_without_a_fix_of_any_receiver() {
    let first = |fix_type| build_frame(24, 24, &[&[1; 28][..], &[fix_type, 9]].concat());
    let second = |fix_type| build_frame(124, 87, &[&[1; 32][..], &[fix_type, 9]].concat());
    let mut scanner = MavlinkScanner::default();
    for (frames, has_position) in [
        (vec![first(3)], true),
        (vec![first(1)], false),
        (vec![second(3), first(1)], true),
        (vec![second(1)], false),
        (vec![first(2)], true),
    ] {
        let bytes = [frames.concat(), decode_hex(VERSION_2)].concat();
        let navigation = scanner.add_bytes(&bytes)[0].navigation;
        assert_eq!(
            (navigation.position.is_some(), navigation.heading_deg),
            (has_position, Some(90.0))
        );
    }
}

#[test]
fn a_position_that_stays_unchanged_at_a_stated_speed_is_frozen() {
    let mut scanner = MavlinkScanner::default();
    let positions = [0u32, 2000, 8000].map(|boot_time_ms| {
        let payload = [&boot_time_ms.to_le_bytes(), &decode_hex(VERSION_2)[14..38]].concat();
        scanner.add_bytes(&build_frame(33, 104, &payload))[0].navigation.position
    });
    assert_eq!(positions, [Some(SITE), Some(SITE), None]);
}

#[test]
fn the_fix_of_one_receiver_counts_at_any_rate_of_the_other_until_it_is_silent() {
    let mut scanner = MavlinkScanner::default();
    scanner.add_bytes(&build_frame(124, 87, &[&[1; 32][..], &[3, 9]].concat()));
    let no_fix = build_frame(24, 24, &[&[1; 28][..], &[1, 0]].concat());
    let positions = [1000u32, 2000, 4000, 7000].map(|boot_time_ms| {
        let payload = [&boot_time_ms.to_le_bytes(), &decode_hex(VERSION_2)[14..22]].concat();
        let bytes = [no_fix.repeat(5), build_frame(33, 104, &payload)].concat();
        scanner.add_bytes(&bytes)[0].navigation.position
    });
    assert_eq!(positions, [Some(SITE), Some(SITE), Some(SITE), None]);
}

#[test]
fn the_altitude_of_a_drone_corrects_a_slant_range() {
    let mut sensor =
        create_sensor_with(json!({}), |it| Box::new(MonosensorDecoder::for_cat048(it)));
    sensor.feed.set_navigation_decoder(Box::<MavlinkDecoder>::default());
    let altitude_mm = 1_000_000_i32.to_le_bytes();
    let bytes = &build_frame(33, 104, &[&decode_hex(VERSION_2)[10..22], &altitude_mm].concat());
    let chunk = Chunk { address: None, bytes, is_backlog: false, max_delay_s: 0.0 };
    sensor.feed.add_chunk(MIDNIGHT, Channel::Navigation, chunk).unwrap();
    // A primary plot at 1,852 m.
    let target = build_cat048(&[(3, &[0x20]), (4, &[1, 0, 0x40, 0]), (5, &[]), (6, &[])]);
    sensor.add_asterix_datagram(MIDNIGHT, &target).unwrap();
    assert_eq!(list_positions(&mut sensor, 0.0), [(7, [1559, 0])]);
}
