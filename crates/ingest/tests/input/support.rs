use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use serde_json::{Value, json};
use trackmesh_formats::transponder::TransponderFormat;
use trackmesh_ingest::{
    Channel, Chunk, SensorError, SensorOutput, TrackFeed,
    clock::TimeBase,
    config::SensorConfig,
    decoders::{Cat062Decoder, Decoder, NmeaDecoder},
    message::Message,
    transponder::{ReceiverError, TransponderInput},
};
use trackmesh_types::{
    FeedFault, GeoPoint, LocalPlane, LocalTrack, SelfReport, TrackDescription, TrackList, UnixTime,
};

/// 2027-01-16T00:00:00Z, so that tests cross midnight.
pub const MIDNIGHT: UnixTime = UnixTime(1_800_057_600_000_000);
pub const SITE: GeoPoint = GeoPoint { lat_deg: 63.0, lon_deg: -4.5 };
pub const KNOT_MPS: f64 = 1852.0 / 3600.0;
/// Own ship at `SITE`, making 10 knots to the north.
pub const FIX: &str = "GPRMC,000000,A,6300.000,N,00430.000,W,10.0,0.0,160127,,,A";
pub const TARGET: &str = "RATTM,107,1.0,90.0,T,10.0,180.0,T,,,N,,T,,,A";
pub const CONFIRMED: &[u8] = &[0];
pub const FIRST: &[u8] = &[1, 0x20];
pub const LAST: &[u8] = &[1, 0x40];
pub const COASTING: &[u8] = &[1, 1, 1, 0x80];

const ASTERIX_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 62);

/// Lets one constructor serve the tests of both formats.
struct EitherDecoder(Cat062Decoder, NmeaDecoder);

impl Decoder for EitherDecoder {
    fn decode_chunk(&mut self, now: UnixTime, chunk: Chunk<'_>, messages: &mut Vec<Message>) {
        match chunk.address == Some(ASTERIX_ADDRESS) {
            true => self.0.decode_chunk(now, chunk, messages),
            false => self.1.decode_chunk(now, chunk, messages),
        }
    }

    fn flush_input(&mut self, now: UnixTime, messages: &mut Vec<Message>) {
        self.0.flush_input(now, messages);
        self.1.flush_input(now, messages);
    }
}

/// A feed, with the output of its first sensor.
pub struct Sensor {
    pub feed: TrackFeed,
    /// As of the last output.
    pub descriptions: Vec<TrackDescription>,
}

impl Sensor {
    pub fn new(settings: Value) -> Self {
        let config = serde_json::from_value(settings).unwrap();
        let decoder = EitherDecoder(Cat062Decoder::new(&config), NmeaDecoder::new(&config));
        Self { feed: TrackFeed::new(config, Box::new(decoder)), descriptions: Vec::new() }
    }

    pub fn add_chunk(&mut self, now: UnixTime, chunk: Chunk<'_>) -> Result<(), SensorError> {
        self.feed.add_chunk(now, Channel::Tracks, chunk)
    }

    pub fn add_asterix_datagram(&mut self, now: UnixTime, bytes: &[u8]) -> Result<(), SensorError> {
        self.add_chunk(
            now,
            Chunk { address: Some(ASTERIX_ADDRESS), bytes, is_backlog: false, max_delay_s: 0.0 },
        )
    }

    pub fn add_asterix_backlog(&mut self, now: UnixTime, bytes: &[u8]) {
        self.add_chunk(
            now,
            Chunk { address: Some(ASTERIX_ADDRESS), bytes, is_backlog: true, max_delay_s: 0.0 },
        )
        .unwrap();
    }

    /// Records a pause of `duration_s` that ends at `end_s`.
    pub fn record_pause(&mut self, end_s: f64, duration_s: f64) {
        self.feed.record_pause(get_time(end_s), duration_s);
    }

    pub fn take_output(&mut self, now: UnixTime) -> SensorOutput {
        let output = self.feed.take_outputs(now).remove(0);
        self.descriptions = output.descriptions.clone();
        output
    }

    pub fn take_list(&mut self, now: UnixTime) -> Option<TrackList> {
        self.take_output(now).list
    }
}

/// Returns the number and the generation of each track.
pub fn list_generations(sensor: &mut Sensor, seconds: f64) -> Vec<(u16, u16)> {
    list_tracks(sensor, seconds).iter().map(|track| (track.number, track.generation)).collect()
}

pub fn get_time(seconds: f64) -> UnixTime {
    MIDNIGHT.add_seconds(seconds)
}

pub fn create_sensor(mut settings: Value) -> Sensor {
    settings["range_km"] = json!(20);
    settings["scan_period_s"] = json!(2);
    Sensor::new(settings)
}

pub fn create_sensor_with(
    mut settings: Value,
    create_decoder: fn(&SensorConfig) -> Box<dyn Decoder>,
) -> Sensor {
    (settings["range_km"], settings["scan_period_s"]) = (json!(20), json!(2));
    let config = serde_json::from_value(settings).unwrap();
    let decoder = create_decoder(&config);
    Sensor { feed: TrackFeed::new(config, decoder), descriptions: Vec::new() }
}

pub fn create_fixed_sensor() -> Sensor {
    create_sensor(json!({"position": [SITE.lat_deg, SITE.lon_deg]}))
}

pub fn build_line(body: &str) -> Vec<u8> {
    format!("${body}*{:02X}", body.bytes().fold(0, |sum, byte| sum ^ byte)).into_bytes()
}

pub fn add_sentences(
    sensor: &mut Sensor,
    seconds: f64,
    bodies: &[&str],
) -> Result<(), SensorError> {
    bodies.iter().try_for_each(|body| add_bytes(sensor, seconds, "127.0.0.1:1", &build_line(body)))
}

pub fn add_bytes(
    sensor: &mut Sensor,
    seconds: f64,
    address: &str,
    bytes: &[u8],
) -> Result<(), SensorError> {
    sensor.add_chunk(
        get_time(seconds),
        Chunk { address: address.parse().ok(), bytes, is_backlog: false, max_delay_s: 0.0 },
    )
}

pub fn list_tracks(sensor: &mut Sensor, seconds: f64) -> Vec<LocalTrack> {
    sensor.take_list(get_time(seconds)).unwrap().tracks
}

/// Returns the number of each track, and its position east and north of `SITE` in whole metres.
pub fn list_positions(sensor: &mut Sensor, seconds: f64) -> Vec<(u16, [i64; 2])> {
    let locate = |track: LocalTrack| {
        let position_m = LocalPlane::new(SITE).project(track.position.to_ecef());
        (track.number, position_m.map(|value| value.round() as i64))
    };
    list_tracks(sensor, seconds).into_iter().map(locate).collect()
}

pub fn find_fault(sensor: &mut Sensor, seconds: f64) -> Option<FeedFault> {
    sensor.take_output(get_time(seconds)).fault
}

/// Returns a TTM of a motionless target, with a true bearing and no time.
pub fn build_target(number: u16, range_km: f64, bearing_deg: f64) -> String {
    format!("RATTM,{number},{range_km},{bearing_deg},T,0,0,T,,,K,,T")
}

/// Returns items 010, 070, 100, 185, 040 and 080 of track 7, 500 m east and 1 km south.
pub fn build_datagram(sic: u8, seconds: f64, status: &[u8]) -> Vec<u8> {
    let time = ((seconds.rem_euclid(86_400.0) * 128.0) as u32).to_be_bytes();
    let start = [62, 0, 22 + status.len() as u8, 0b1001_0111, 0b0000_1100, 0, sic];
    let state = [0, 0x03, 0xe8, 0xff, 0xf8, 0x30, 0, 12, 0xff, 0xf0, 0, 7];
    [&start[..], &time[1..], &state, status].concat()
}

pub fn add_record(sensor: &mut Sensor, seconds: f64, status: &[u8]) {
    sensor.add_asterix_datagram(get_time(seconds), &build_datagram(1, seconds, status)).unwrap();
}

pub fn count_tracks(sensor: &mut Sensor, seconds: f64) -> Option<usize> {
    sensor.take_list(get_time(seconds)).map(|list| list.tracks.len())
}

#[track_caller]
pub fn assert_state(sensor: &mut Sensor, offset_m: [f64; 2], velocity_mps: [f64; 2]) -> LocalTrack {
    let track = sensor.take_list(get_time(3.0)).unwrap().tracks[0];
    let actual_m = LocalPlane::new(SITE).project(track.position.to_ecef());
    for axis in 0..2 {
        assert!((actual_m[axis] - offset_m[axis]).abs() < 0.5, "{actual_m:?}");
        assert!((track.velocity_mps[axis] - velocity_mps[axis]).abs() < 0.01, "{track:?}");
    }
    track
}

pub struct Receiver {
    pub input: TransponderInput,
    pub is_backlog: bool,
    pub max_delay_s: f64,
}

impl Receiver {
    pub fn new(format: TransponderFormat, time_base: TimeBase) -> Self {
        Self {
            input: TransponderInput::new(format, time_base),
            is_backlog: false,
            max_delay_s: 0.0,
        }
    }

    pub fn add_text(
        &mut self,
        seconds: f64,
        text: &str,
    ) -> (Vec<SelfReport>, Option<ReceiverError>) {
        let chunk = Chunk {
            address: None,
            bytes: text.as_bytes(),
            is_backlog: self.is_backlog,
            max_delay_s: self.max_delay_s,
        };
        let error = self.input.add_chunk(get_time(seconds), chunk).err();
        (self.input.take_reports(), error)
    }
}

/// Returns the sentence of an AIS message. Each of `fields` is a value and its width in bits.
pub fn build_ais_sentence(fields: &[(i64, usize)]) -> String {
    let bits = fields
        .iter()
        .flat_map(|&(value, width)| (0..width).rev().map(move |i| (value >> i & 1) as u8));
    let to_character = |bits: &[u8]| {
        let code = (0..6).fold(0, |code, index| code << 1 | bits.get(index).unwrap_or(&0));
        char::from(code + if code < 40 { 48 } else { 56 })
    };
    let payload: String = Vec::from_iter(bits).chunks(6).map(to_character).collect();
    String::from_utf8(build_line(&format!("AIVDM,1,1,,A,{payload},0"))).unwrap().replace('$', "!")
        + "\r\n"
}

/// Returns message 1 of a target at rest, at `lat_deg` and 4° E.
pub fn build_position_report(mmsi: i64, status: i64, lat_deg: i64) -> String {
    let position = [(4 * 600_000, 28), (lat_deg * 600_000, 27)];
    build_ais_sentence(
        &[
            [(1, 6), (0, 2)],
            [(mmsi, 30), (status, 4)],
            [(0, 8), (0, 11)],
            position,
            [(0, 27), (0, 25)],
        ]
        .concat(),
    )
}

/// Returns `text` with the right checksum in each tag block that ends in `*00`.
pub fn set_tag_checksums(text: &str) -> String {
    let set_checksum = |part: &str| match part.strip_suffix("*00") {
        Some(body) => format!("{body}*{:02X}", body.bytes().fold(0, |sum, byte| sum ^ byte)),
        None => part.to_owned(),
    };
    Vec::from_iter(text.split('\\').map(set_checksum)).join("\\")
}
