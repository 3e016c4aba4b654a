//! CAT048 with CAT034, CAT010 and CAT021.

use serde_json::{Value, json};
use trackmesh_formats::transponder::TransponderFormat;
use trackmesh_ingest::{
    Chunk, SensorError, clock::TimeBase, decoders::MonosensorDecoder, transponder::TransponderInput,
};
use trackmesh_types::{Distress, Domain, FeedFault, GeoPoint, SelfReport, TransponderId};

use crate::support::*;

const MODE_S: &[u8] = &[0xa0];
const PRIMARY: &[u8] = &[0x20];
const FLIGHT_LEVEL_330: [u8; 2] = 1320u16.to_be_bytes();
/// 225 m/s to the east.
const EASTWARD: [u8; 4] = [0x07, 0xc7, 0x40, 0];

pub type Items<'a> = &'a [(usize, &'a [u8])];

/// Returns a data block with one record. Of two items with one field reference number, the later
/// counts, and an empty one is absent.
pub fn build_block(category: u8, items: &[Items<'_>]) -> Vec<u8> {
    let mut items = std::collections::BTreeMap::from_iter(items.concat());
    items.retain(|_, bytes| !bytes.is_empty());
    let mut record = vec![1; (items.last_key_value().unwrap().0 - 1) / 7];
    record.push(0);
    for (number, bytes) in items {
        record[(number - 1) / 7] |= 0x80 >> ((number - 1) % 7);
        record.extend(bytes);
    }
    [&[category, 0, 3 + record.len() as u8][..], &record].concat()
}

/// Returns track 7 of SIC 1, at a slant range of 12 NM to the east and at FL 330.
pub fn build_cat048(changes: Items<'_>) -> Vec<u8> {
    let items: Items<'_> = &[
        (1, &[0, 1]),
        (3, MODE_S),
        (4, &[12, 0, 0x40, 0]),
        (5, &[0x0e, 0x00]),
        (6, &FLIGHT_LEVEL_330),
        (11, &[0xf0, 7]),
        (13, &EASTWARD),
        (14, &[0]),
    ];
    build_block(48, &[items, changes])
}

/// Returns a north marker that states `site` and a height of 400 m.
pub fn build_cat034(sic: u8, site: GeoPoint, status: u8) -> Vec<u8> {
    let [lat, lon] = [site.lat_deg, site.lon_deg]
        .map(|degrees| ((degrees / 180.0 * f64::from(1 << 23)).round() as i32).to_be_bytes());
    let position = [&400i16.to_be_bytes()[..], &lat[1..], &lon[1..]].concat();
    build_block(34, &[&[(1, &[0, sic]), (2, &[1]), (6, &[0x80, status]), (11, &position)]])
}

/// Returns track 7, 500 m east and 1 km south.
pub fn build_cat010(changes: Items<'_>) -> Vec<u8> {
    let items: Items<'_> = &[
        (1, &[0, 1]),
        (2, &[1]),
        (3, &[0x60]),
        (7, &[0x01, 0xf4, 0xfc, 0x18]),
        (9, &[0, 12, 0xff, 0xf0]),
        (10, &[0, 7]),
        (11, &[0]),
    ];
    build_block(10, &[items, changes])
}

/// Returns a report at 45° N 90° W, from 2 s before midnight.
pub fn build_cat021(changes: Items<'_>) -> Vec<u8> {
    let items: Items<'_> = &[
        (1, &[0, 1]),
        (2, &[0]),
        (6, &[0x20, 0, 0, 0xc0, 0, 0]),
        (11, &[0x47, 0x8a, 0x31]),
        (12, &(86_398u32 * 128).to_be_bytes()[1..]),
        (21, &FLIGHT_LEVEL_330),
        (26, &EASTWARD),
    ];
    build_block(21, &[items, changes])
}

pub fn create_cat048_sensor(settings: Value) -> Sensor {
    create_sensor_with(settings, |config| Box::new(MonosensorDecoder::for_cat048(config)))
}

pub fn create_cat010_sensor() -> Sensor {
    let settings = json!({"position": [SITE.lat_deg, SITE.lon_deg]});
    create_sensor_with(settings, |config| Box::new(MonosensorDecoder::for_cat010(config)))
}

pub fn add_blocks(
    sensor: &mut Sensor,
    seconds: f64,
    blocks: &[Vec<u8>],
) -> Result<(), SensorError> {
    sensor.add_asterix_datagram(get_time(seconds), &blocks.concat())
}

pub fn create_located_radar() -> Sensor {
    let mut sensor = create_cat048_sensor(json!({}));
    add_blocks(&mut sensor, 0.0, &[build_cat034(1, SITE, 0)]).unwrap();
    sensor
}

#[test]
fn a_slant_range_becomes_the_ground_range_also_in_a_scan_with_a_garbled_altitude() {
    let mut sensor = create_located_radar();
    add_blocks(&mut sensor, 0.0, &[build_cat048(&[])]).unwrap();
    // pymap3d gives 22,224.7 m for 20 km from 400 m to FL 330, and 12 NM are 22,224 m.
    let [(7, [east_m, north_m])] = list_positions(&mut sensor, 0.0)[..] else { panic!() };
    assert!((19_996..=20_002).contains(&east_m) && north_m.abs() <= 2, "{east_m}, {north_m}");
    let track = list_tracks(&mut sensor, 0.0)[0];
    assert_eq!((track.domain, track.altitude_m.map(f64::round)), (Domain::Air, Some(10_058.0)));
    assert!((track.velocity_mps[0] - 225.0).abs() < 0.1 && track.velocity_mps[1].abs() < 0.1);
    assert_eq!(sensor.descriptions[0].description.squawk, Some(0o7000));
    add_blocks(&mut sensor, 0.2, &[build_cat048(&[(6, &[0x40, 0])])]).unwrap();
    assert_eq!(list_positions(&mut sensor, 0.2), [(7, [east_m, north_m])]);
}

#[test]
fn the_flags_of_a_report_decide_whether_it_starts_refreshes_or_ends_a_track() {
    // The changes, and the time of the track without and with an earlier report.
    let cases: [(Items<'_>, [Option<f64>; 2]); 7] = [
        (&[(3, PRIMARY)], [Some(1.0), Some(1.0)]),
        (&[(3, &[0])], [Some(-3.0), Some(0.0)]),
        (&[(3, &[0xb0])], [None, Some(0.0)]),
        (&[(3, &[0xa2])], [None, Some(0.0)]),
        (&[(14, &[0x80])], [None, Some(0.0)]),
        (&[(14, &[1, 0x40])], [None, Some(0.0)]),
        (&[(14, &[1, 0x80])], [None, None]),
    ];
    for (changes, expected) in cases {
        let times_s = [0, 1].map(|earlier_count| {
            let mut sensor = create_located_radar();
            (0..earlier_count)
                .for_each(|_| add_blocks(&mut sensor, 0.0, &[build_cat048(&[])]).unwrap());
            add_blocks(&mut sensor, 1.0, &[build_cat048(changes)]).unwrap();
            list_tracks(&mut sensor, 1.0).first().map(|track| track.time.seconds_since(MIDNIGHT))
        });
        assert_eq!(times_s, expected, "{changes:?}");
    }
}

#[test]
fn plots_are_a_fault_unless_their_sender_has_had_a_track_within_a_minute() {
    let (marker, plot) =
        (build_cat034(1, SITE, 0), build_cat048(&[(11, &[]), (13, &[]), (14, &[])]));
    let plots = [marker, plot];
    let mut sensor = create_cat048_sensor(json!({}));
    let error = add_blocks(&mut sensor, 0.0, &plots).unwrap_err().to_string();
    assert!(error.contains("SAC 0 SIC 1 sends plots"), "{error}");
    assert_eq!(find_fault(&mut sensor, 1.0), Some(FeedFault::PlotsWithoutTracks));
    add_blocks(&mut sensor, 2.0, &[build_cat048(&[])]).unwrap();
    add_blocks(&mut sensor, 61.0, &plots).unwrap();
    assert_eq!(find_fault(&mut sensor, 61.0), None);
    add_blocks(&mut sensor, 63.0, &plots).unwrap_err();
    assert_eq!(find_fault(&mut sensor, 63.0), Some(FeedFault::PlotsWithoutTracks));

    let mut sensor = create_cat010_sensor();
    add_blocks(&mut sensor, 0.0, &[build_cat010(&[(10, &[])])]).unwrap_err();
    assert_eq!(find_fault(&mut sensor, 1.0), Some(FeedFault::PlotsWithoutTracks));
}

#[test]
fn nogo_is_a_fault_and_a_reset_ends_the_tracks_once() {
    let mut sensor = create_cat048_sensor(json!({"position": [SITE.lat_deg, SITE.lon_deg]}));
    let mut add_scan = |seconds, status: Option<u8>| {
        let marker = status.map(|status| build_cat034(1, SITE, status)).unwrap_or_default();
        add_blocks(&mut sensor, seconds, &[marker, build_cat048(&[(13, &[0; 4])])]).unwrap();
        (list_generations(&mut sensor, seconds)[0].1, find_fault(&mut sensor, seconds))
    };
    let statuses = [None, Some(0x20), Some(0x20), Some(0), Some(0x20), Some(0x80), Some(0)];
    let states = Vec::from_iter((0..).zip(statuses).map(|(s, status)| add_scan(s.into(), status)));
    let nogo = Some(FeedFault::TrackerNogo);
    assert_eq!(
        states,
        [(0, None), (1, None), (1, None), (1, None), (2, None), (2, nogo), (2, None)]
    );
}

#[test]
fn each_radar_of_a_feed_has_its_stated_site_unless_the_position_of_the_feed_is_its_own() {
    let (near, far) = (GeoPoint { lat_deg: 63.01, ..SITE }, GeoPoint { lat_deg: 64.0, ..SITE });
    let position = [SITE.lat_deg, SITE.lon_deg];
    for (settings, expected) in [
        (json!({}), vec![63.01, 64.0]),
        (json!({"position": position}), vec![63.0, 64.0]),
        (json!({"position": position, "source": {"sac": 0, "sic": 2}}), vec![63.0]),
    ] {
        let mut sensor = create_cat048_sensor(settings);
        for (sic, site) in [(1, near), (2, far)] {
            let blocks = [build_cat034(sic, site, 0), build_cat048(&[(1, &[0, sic])])];
            add_blocks(&mut sensor, 0.0, &blocks).unwrap();
        }
        let lists =
            sensor.feed.take_outputs(MIDNIGHT).into_iter().map(|output| output.list.unwrap());
        let latitudes = lists.map(|list| [list.sensor_position, list.tracks[0].position]);
        let latitudes = latitudes.map(|points| points.map(|p| (p.lat_deg * 100.0).round() / 100.0));
        assert_eq!(Vec::from_iter(latitudes), Vec::from_iter(expected.iter().map(|&lat| [lat; 2])));
    }
    let mut sensor = create_cat048_sensor(json!({}));
    add_blocks(&mut sensor, 0.0, &[build_cat034(1, GeoPoint { lat_deg: 0.0, lon_deg: 0.0 }, 0)])
        .unwrap();
    assert_eq!(find_fault(&mut sensor, 0.0), Some(FeedFault::NoOwnPosition));
}

#[test]
fn cat010_gives_a_surface_track_and_its_status() {
    let mut sensor = create_cat010_sensor();
    add_blocks(&mut sensor, 1.0, &[build_cat010(&[])]).unwrap();
    assert_eq!(assert_state(&mut sensor, [500.0, -1000.0], [3.0, -4.0]).domain, Domain::Surface);
    add_blocks(&mut sensor, 3.0, &[build_cat010(&[(11, &[0x30])])]).unwrap();
    assert_eq!(list_tracks(&mut sensor, 3.0)[0].time, get_time(1.0));
    add_blocks(&mut sensor, 3.0, &[build_cat010(&[(11, &[0x40])])]).unwrap();
    assert_eq!(count_tracks(&mut sensor, 3.0), Some(0));
    for (status, expected) in [(0x80, Some(FeedFault::TrackerNogo)), (0x40, None)] {
        let message = build_block(10, &[&[(1, &[0, 1]), (2, &[3]), (20, &[status])]]);
        add_blocks(&mut sensor, 30.0, &[message]).unwrap();
        assert_eq!(find_fault(&mut sensor, 30.0), expected);
    }
}

pub fn decode_cat021(format: TransponderFormat, bytes: &[u8]) -> Vec<SelfReport> {
    let mut input = TransponderInput::new(format, TimeBase::Unknown);
    let _ = input.add_chunk(
        get_time(1.0),
        Chunk { address: None, bytes, is_backlog: false, max_delay_s: 0.0 },
    );
    input.take_reports()
}

#[test]
fn cat021_gives_the_dated_fixes_of_real_aircraft() {
    let decode_report =
        |changes| decode_cat021(TransponderFormat::Cat021, &build_cat021(changes)).pop();
    let SelfReport { id, time, fix, .. } = decode_report(&[]).unwrap();
    assert_eq!((id, time), (TransponderId::Icao(0x47_8a31), get_time(-2.0)));
    let fix = fix.unwrap();
    assert_eq!(GeoPoint::from(fix.position), GeoPoint { lat_deg: 45.0, lon_deg: -90.0 });
    assert_eq!(
        (fix.velocity_dm_s, fix.altitude_m, fix.distress),
        (Some([2251, 0]), Some(10_058), None)
    );
    assert!(decode_report(&[(2, &[1, 0x40])]).unwrap().fix.unwrap().is_on_ground);
    assert_eq!(
        decode_report(&[(23, &[0x04])]).unwrap().fix.unwrap().distress,
        Some(Distress::Active)
    );
    // A military emergency, a permanent alert, a temporary alert and SPI.
    let states = [0x20, 1, 2, 3].map(|status| {
        decode_cat021(TransponderFormat::Cat021, &build_cat021(&[(23, &[status])]))[0]
            .fix
            .unwrap()
            .distress
    });
    assert_eq!(states, [Some(Distress::Active), Some(Distress::Active), None, None]);
    // Minimum fuel is no distress, and a failed range check leaves no position.
    assert_eq!(decode_report(&[(23, &[0x0c])]).unwrap().fix.unwrap().distress, None);
    assert_eq!(decode_report(&[(2, &[1, 1, 0x02])]).unwrap().fix, None);
    // An anonymous address, a field monitor and a simulated target.
    let descriptors: [Items<'_>; 3] = [&[(2, &[0x60])], &[(2, &[0x02])], &[(2, &[1, 0x20])]];
    assert_eq!(descriptors.map(decode_report), [None, None, None]);
}

#[test]
fn a_military_emergency_changes_the_description_of_its_track() {
    let [normal, emergency] = [0, 0x10].map(|flags| {
        let mut sensor = create_located_radar();
        add_blocks(&mut sensor, 0.0, &[build_cat048(&[(3, &[0xa1, flags])])]).unwrap();
        sensor.take_output(get_time(0.0)).descriptions
    });
    assert_ne!(normal, emergency, "the description is unchanged");
    assert!(emergency[0].description.has_military_emergency);
    assert_eq!(emergency[0].description.squawk, normal[0].description.squawk);
}

#[test]
fn a_military_emergency_keeps_the_transmitted_squawk() {
    let mut sensor = create_located_radar();
    for (seconds, flags, expected) in [(0.0, 0x10, true), (1.0, 0, false)] {
        let block = build_cat048(&[(3, &[0xa1, flags]), (5, &[0x02, 0x9c])]);
        add_blocks(&mut sensor, seconds, &[block]).unwrap();
        let stated = sensor.take_output(get_time(seconds)).descriptions.remove(0).description;
        assert_eq!((stated.squawk, stated.has_military_emergency), (Some(0o1234), expected));
    }
}
