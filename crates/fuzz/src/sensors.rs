//! Radar feeds and own position, from their bytes to the track lists.
//!
//! Above its interval, a control byte has a bit each for: a second sender, backlog, the navigation
//! input, and a preceding pause.

use serde_json::{Value, json};
use trackmesh_formats::mavlink::compute_checksum;
use trackmesh_ingest::{
    Channel, Chunk, TrackFeed,
    config::SensorConfig,
    decoders::{Cat062Decoder, Decoder, MavlinkDecoder, MonosensorDecoder, NmeaDecoder},
};
use trackmesh_types::{TrackList, UnixTime};

use crate::steps::{NEXT_SECOND, decode_interval_s, join_hex_steps, join_steps, split_steps};

/// 2027-01-16T00:00:00Z.
pub const START_TIME: UnixTime = UnixTime(1_800_057_600_000_000);
const NAVIGATION_FLAG: u8 = 0x40;
const SITE: [f64; 2] = [63.0, -4.5];

pub fn create_chunk(control: u8, bytes: &[u8]) -> Chunk<'_> {
    let address = Some(([127, 0, 0, 1 + (control >> 4 & 1)], 1).into());
    let max_delay_s = if control & 0x80 != 0 { 2.5 } else { 0.0 };
    Chunk { address, bytes, is_backlog: control & 0x20 != 0, max_delay_s }
}

fn create_feed<D: Decoder + 'static>(
    mut settings: Value,
    create_decoder: fn(&SensorConfig) -> D,
) -> TrackFeed {
    (settings["range_km"], settings["scan_period_s"]) = (json!(40), json!(2));
    let config = serde_json::from_value(settings).unwrap();
    let decoder = Box::new(create_decoder(&config));
    TrackFeed::new(config, decoder)
}

fn assert_valid_list(list: &TrackList) {
    assert!(list.tracks.is_sorted_by(|a, b| a.number < b.number), "{list:?}");
    for track in &list.tracks {
        let covariance = track.position_covariance;
        assert!(track.position.is_valid(), "{track:?}");
        assert!(track.velocity_mps.iter().all(|speed| speed.is_finite()), "{track:?}");
        assert!(covariance.xy.powi(2) <= covariance.xx * covariance.yy * 1.000_001, "{track:?}");
        assert!(track.time <= list.time.add_seconds(1.0), "{track:?} in a list of {:?}", list.time);
    }
}

/// Returns the sum of the track counts of all lists.
fn run_feed(mut feed: TrackFeed, input: &[u8]) -> usize {
    let (mut now, mut track_count) = (START_TIME, 0);
    for (control, bytes) in split_steps(input) {
        let interval_s = decode_interval_s(control);
        now = now.add_seconds(interval_s);
        if control & 0x80 != 0 {
            feed.record_pause(now, interval_s);
        }
        let is_navigation = control & NAVIGATION_FLAG != 0;
        let channel = if is_navigation { Channel::Navigation } else { Channel::Tracks };
        let _ = feed.add_chunk(now, channel, create_chunk(control, bytes));
        for list in feed.take_outputs(now).into_iter().filter_map(|output| output.list) {
            assert_valid_list(&list);
            track_count += list.tracks.len();
        }
    }
    track_count
}

pub fn list_cat062_seeds() -> Vec<Vec<u8>> {
    let create_record = |time: &str| format!("3e0017970c0001{time}0003e8fff830000cfff0000700");
    vec![join_hex_steps(&[&create_record("000080"), &create_record("000100")])]
}

pub fn feed_cat062(input: &[u8]) -> usize {
    run_feed(create_feed(json!({"position": SITE}), Cat062Decoder::new), input)
}

pub fn list_cat048_seeds() -> Vec<Vec<u8>> {
    let north_marker = "220012c510000101800001902ccccdfccccd";
    let target = "300017bd160001a00c0040000e000528f00707c7400000";
    vec![join_hex_steps(&[north_marker, target, target])]
}

pub fn feed_cat048(input: &[u8]) -> usize {
    run_feed(create_feed(json!({}), MonosensorDecoder::for_cat048), input)
}

pub fn list_cat010_seeds() -> Vec<Vec<u8>> {
    vec![join_hex_steps(&["0a0014e3700001016001f4fc18000cfff0000700"; 3])]
}

pub fn feed_cat010(input: &[u8]) -> usize {
    run_feed(create_feed(json!({"position": SITE}), MonosensorDecoder::for_cat010), input)
}

pub fn list_nmea_seeds() -> Vec<Vec<u8>> {
    let own_ship = "$GPRMC,,A,6300.000,N,00430.000,W,10.0,0.0,160127,4.0,W,A\r\n\
        $GPGGA,,6300.000,N,00430.000,W,1,08,0.9,5.0,M,46.9,M,,\r\n\
        $GNGNS,,6300.000,N,00430.000,W,AA,08,0.9,5.0,46.9,,\r\n\
        $GPGLL,6300.000,N,00430.000,W,,A,A\r\n$GPVTG,0.0,T,,M,10.0,N,,K,A\r\n\
        $HEHDT,33.0,T\r\n$HETHS,33.0,A\r\n$HCHDG,33.0,1.0,E,4.0,W\r\n$HCHDM,37.0,M\r\n\
        $RAOSD,33.0,A,0.0,W,9.0,W,90.0,1.0,N\r\n$RAHBT,1,A,0\r\n";
    let targets = [
        "UdPbC\0\\s:RA0001*5B\\$RATTM,7,1.0,60.0,R,2.0,18.0,R,,,N,,T,,000001,A\r\n",
        "$RATLL,7,6300.50,N,00429.00,W,NAME,,T,\r\n",
        "!RATTD,01,01,,07>41TL8wwP0j00,0\r\n",
    ];
    let create_seed = |target| join_steps(vec![(NEXT_SECOND, [own_ship, target].concat()); 4]);
    targets.map(create_seed).into()
}

pub fn feed_nmea(input: &[u8]) -> usize {
    run_feed(create_feed(json!({}), NmeaDecoder::new), input)
}

pub fn list_mavlink_seeds() -> Vec<Vec<u8>> {
    let frames = [
        "fe1c00010121e803000080098d25c05a51fd0000000000000000f40138ff00002823",
        "fd1c0000000101210000e803000080098d25c05a51fd0000000000000000f40138ff00002823",
    ];
    let target = b"$RATTM,7,1.0,60.0,R,2.0,18.0,R,,,N,,T\r\n".to_vec();
    let create_seed = |frame| {
        let position = (NAVIGATION_FLAG | NEXT_SECOND, hex::decode(frame).unwrap());
        join_steps([position.clone(), (0, target.clone()), position, (0, target.clone())])
    };
    frames.map(create_seed).into()
}

/// Appends the checksum to each frame, which a fuzzer does not guess.
pub fn feed_mavlink(input: &[u8]) -> usize {
    let mut feed = create_feed(json!({}), NmeaDecoder::new);
    feed.set_navigation_decoder(Box::<MavlinkDecoder>::default());
    let complete_step = |(control, bytes): (u8, &[u8])| match bytes {
        [_, body @ ..] if control & NAVIGATION_FLAG != 0 => {
            (control, [bytes, &compute_checksum(body).to_le_bytes()].concat())
        }
        _ => (control, bytes.to_vec()),
    };
    run_feed(feed, &join_steps(split_steps(input).map(complete_step)))
}
