//! AIS as ITU-R M.1371 defines it, in the VDM and VDO sentences of IEC 61162-1.

use std::{collections::BTreeMap, net::IpAddr};

use ais::{
    AisFragments, AisParser,
    messages::{
        AisMessage,
        position_report::NavigationStatus::{AisSartIsActive, AtAnchor, Moored},
        static_data_report::MessagePart,
        unarmor,
    },
};
use trackmesh_types::{Description, Distress, Domain, Fix, TransponderId, UnixTime};

use super::{
    error::TransponderError,
    position::convert_position,
    transmission::{DistressStatement, ReceiverStamp, Transmission},
};
use crate::nmea::{KNOT_MPS, Line, check_tag_blocks, convert_polar, read_sender_names, split_line};

/// The first characters of the payloads that are used: messages 1 to 3, 5, 9, 14, 18, 19, 21 and 24.
const USED_PAYLOAD_TYPES: &[u8] = b"12359>BCEH";
const MAX_MMSI: u32 = 999_999_999;
/// The craft of a parent ship have these, and state its MMSI in place of their dimensions.
const AUXILIARY_MMSIS: std::ops::Range<u32> = 980_000_000..990_000_000;
/// With this time stamp, the positioning system is inoperative and the position is an old one.
const INOPERATIVE_TIME_STAMP: u8 = 63;
/// The offsets of the ship type in the messages 5, 19 and 24.
const VOYAGE_DATA_SHIP_TYPE_BIT: usize = 232;
const EXTENDED_REPORT_SHIP_TYPE_BIT: usize = 263;
const PART_B_SHIP_TYPE_BIT: usize = 40;
/// Set in message 9 if the altitude is barometric.
const ALTITUDE_SENSOR_BIT: usize = 134;
/// The altitude of message 9 that means this much or more.
const SATURATED_ALTITUDE_M: i32 = 4094;
/// The same for the speed of a ship, and for that of an aircraft, which is in whole knots.
const SATURATED_SPEEDS_KN: [f32; 2] = [102.2, 1022.0];
/// A smaller Unix time is that of a clock that has not been set.
const MIN_UNIX_TIME_S: f64 = 1e9;
const MAX_SEQUENCE_COUNT: usize = 64;
/// After more successive wrong checksums of tag blocks, their sender computes them wrongly.
const MAX_DAMAGED_TAG_COUNT: usize = 3;
/// A damaged tag block can name any station, so the counts of more stations are cleared.
const MAX_STATION_COUNT: usize = 4096;
/// The sentences of one message follow each other at once.
const SEQUENCE_TIMEOUT_S: f64 = 2.0;
/// A ship that is slower than this often reports no course.
const MAX_STILL_SPEED_KN: f32 = 0.5;
/// The reporting intervals of Annex 1, and the speeds up to which the longest applies. A class A
/// ship under way reports at least every 10 s.
const STILL_INTERVAL_S: u8 = 180;
const CLASS_A_INTERVAL_S: u8 = 10;
const CLASS_B_INTERVAL_S: u8 = 30;
/// A distress beacon sends one burst of messages in each minute.
const BEACON_INTERVAL_S: u8 = 60;
const CLASS_A_STILL_SPEED_KN: f32 = 3.0;
const CLASS_B_STILL_SPEED_KN: f32 = 2.0;

/// A message of several sentences that has not ended.
struct Sequence {
    /// The host of the sender, and the identifier and the channel in the sentences.
    key: (Option<IpAddr>, Vec<u8>),
    /// The source port and the tag block source, which tell the receivers of one host apart.
    receiver: (Option<u16>, String),
    start_time: UnixTime,
    stamp: Option<ReceiverStamp>,
    next_number: u8,
    parser: AisParser,
}

#[derive(Default)]
pub struct AisDecoder {
    /// Oldest first.
    sequences: Vec<Sequence>,
    /// The successive lines whose tag block has had a wrong checksum.
    bad_tag_count: usize,
    /// The same for each host and tag block source, since other stations can share the input.
    station_bad_tag_counts: BTreeMap<(Option<IpAddr>, String), usize>,
    /// An intact tag block has had a time stamp, so the arrival of a line does not date it.
    has_stamps: bool,
}

impl AisDecoder {
    /// Returns whether `tags` have a wrong checksum, from a multiplexer that can compute right ones.
    fn check_tag_damage(&mut self, line: &Line, tags: &[u8]) -> bool {
        if !tags.ends_with(b"\\") {
            return false;
        }
        let station = (line.address.map(|it| it.ip()), read_sender_names(&line.bytes).source);
        if check_tag_blocks(tags, false).is_ok() {
            self.bad_tag_count = 0;
            self.station_bad_tag_counts.remove(&station);
            self.has_stamps |= read_stamp(tags, &[]).is_some();
            return false;
        }
        if self.station_bad_tag_counts.len() > MAX_STATION_COUNT {
            self.station_bad_tag_counts.clear();
        }
        let station_count = self.station_bad_tag_counts.entry(station).or_default();
        *station_count += 1;
        self.bad_tag_count += 1;
        self.bad_tag_count.max(*station_count) <= MAX_DAMAGED_TAG_COUNT
    }

    /// Returns `None` for other sentences and messages, and for all but the last of a sequence.
    pub fn decode_line(&mut self, line: &Line) -> Result<Option<Transmission>, TransponderError> {
        let (tags, body) = split_line(&line.bytes).ok_or(TransponderError::NotNmea)?;
        if !matches!(body.get(2..5), Some(b"VDM" | b"VDO")) {
            return Ok(None);
        }
        let is_damaged = self.check_tag_damage(line, tags);
        let fields: Vec<_> = body.split(|&byte| byte == b',').collect();
        let [_, [count @ b'1'..=b'9'], [number], id, channel, payload, ..] = fields[..] else {
            return Err(TransponderError::Ais("it lacks fields".to_owned()));
        };
        let key = (line.address.map(|address| address.ip()), [id, channel].concat());
        let is_first = *number == b'1';
        let is_recent =
            |s: &Sequence| line.arrival.seconds_since(s.start_time).abs() <= SEQUENCE_TIMEOUT_S;
        self.sequences.retain(is_recent);
        let receiver = (line.address.map(|a| a.port()), read_sender_names(&line.bytes).source);
        // Some senders use a new port for each datagram, or name the source only in the first sentence.
        let is_continued = |s: &Sequence| {
            s.key == key
                && s.next_number == *number
                && (receiver.1.is_empty() || receiver.1 == s.receiver.1)
        };
        let index = (self.sequences.iter().position(|s| s.key == key && s.receiver == receiver))
            .or_else(|| self.sequences.iter().rposition(is_continued))
            .filter(|_| *count > b'1');
        let sequence = index.map(|index| self.sequences.remove(index));
        let sequence = sequence.filter(|sequence| sequence.next_number == *number);
        let stamp = sequence.as_ref().and_then(|s| s.stamp);
        let stamp = stamp.or_else(|| read_stamp(if is_damaged { &[] } else { tags }, body));
        let has_lost_stamp = is_damaged && self.has_stamps && stamp.is_none();
        let mut parser = match sequence {
            Some(sequence) => sequence.parser,
            None if is_first && payload.first().is_some_and(|b| USED_PAYLOAD_TYPES.contains(b)) => {
                AisParser::new()
            }
            None => return Ok(None),
        };
        match parser.parse(&[b"!", body].concat(), true) {
            Ok(AisFragments::Complete(sentence)) => {
                let bytes = unarmor(&sentence.data, 0).unwrap_or_default();
                match sentence.message.and_then(|message| convert_message(message, &bytes, stamp)) {
                    Some(it)
                        if has_lost_stamp
                            && it.distress.is_none()
                            && !it.id.is_distress_beacon() =>
                    {
                        Err(TransponderError::Ais("its tag block has a wrong checksum".to_owned()))
                    }
                    transmission => Ok(transmission),
                }
            }
            Ok(AisFragments::Incomplete(_)) => {
                if self.sequences.len() >= MAX_SEQUENCE_COUNT {
                    self.sequences.remove(0);
                }
                let (start_time, next_number) = (line.arrival, number + 1);
                self.sequences.push(Sequence {
                    key,
                    receiver,
                    start_time,
                    stamp,
                    next_number,
                    parser,
                });
                Ok(None)
            }
            Err(error) => Err(TransponderError::Ais(error.to_string())),
        }
    }
}

/// Reads the `c:` parameter of a tag block, or else the time that AIS networks append to the checksum.
fn read_stamp(tags: &[u8], body: &[u8]) -> Option<ReceiverStamp> {
    let mut parameters = tags.split(|byte| b"\\,*".contains(byte));
    let text = parameters.find_map(|parameter| parameter.strip_prefix(b"c:")).or_else(|| {
        let suffix = body.rsplit(|&byte| byte == b'*').next()?;
        suffix.rsplit(|&byte| byte == b',').next()
    })?;
    let value: f64 = str::from_utf8(text).ok()?.parse().ok()?;
    // Receivers count seconds, milliseconds or microseconds.
    let is_time = |unit_s: &f64| (1.0..10.0).contains(&(value * unit_s / MIN_UNIX_TIME_S));
    let unit_s = [1.0, 1e-3, 1e-6].into_iter().find(is_time)?;
    let resolution_s = if text.contains(&b'.') { 0.0 } else { unit_s };
    Some(ReceiverStamp::Utc { time: UnixTime(0).add_seconds(value * unit_s), resolution_s })
}

/// Reads the texts that ITU-R M.1371 prescribes for message 14, such as `SART ACTIVE` and `MOB TEST`.
fn read_safety_text(id: TransponderId, text: &str) -> Option<DistressStatement> {
    let words = text.split(|character: char| !character.is_ascii_alphabetic());
    let words: Vec<_> = words.filter(|word| !word.is_empty()).collect();
    match words[..] {
        ["SART" | "MOB" | "EPIRB", "ACTIVE", ..] if id.is_distress_beacon() => {
            Some(Distress::Active)
        }
        ["SART" | "MOB" | "EPIRB", "TEST", ..] if id.is_distress_beacon() => Some(Distress::Test),
        // The free text of a ship can mention a beacon.
        ["SART" | "MOB" | "EPIRB", "ACTIVE"] => Some(Distress::Active),
        _ => None,
    }
    .map(DistressStatement::Declared)
}

/// `bytes` is the payload of `message`.
fn convert_message(
    message: AisMessage,
    bytes: &[u8],
    stamp: Option<ReceiverStamp>,
) -> Option<Transmission> {
    let mut distress = None;
    let (mut is_position_report, mut is_inoperative) = (false, false);
    // The position reports are distinct types with the same fields.
    macro_rules! read_fix {
        ($report:expr, $interval_s:expr) => {{
            let velocity = convert_velocity($report.speed_over_ground, $report.course_over_ground);
            is_position_report = true;
            is_inoperative = $report.timestamp == INOPERATIVE_TIME_STAMP;
            create_fix($report.latitude, $report.longitude, velocity, $interval_s)
        }};
    }
    let none = Description::default();
    let (mmsi, fix, description) = match message {
        AisMessage::PositionReport(report) => {
            let is_still = matches!(report.navigation_status, Some(AtAnchor | Moored))
                && report.speed_over_ground.is_none_or(|knots| knots <= CLASS_A_STILL_SPEED_KN);
            let is_beacon = TransponderId::Mmsi(report.mmsi).is_distress_beacon();
            // Status 15 is the default of a ship, and the test mode of a beacon.
            let status = match report.navigation_status {
                Some(AisSartIsActive) => Some(Distress::Active),
                None => is_beacon.then_some(Distress::Test),
                Some(_) => is_beacon.then_some(Distress::Active),
            };
            distress = status.map(DistressStatement::Status);
            let interval_s = match status {
                Some(_) => BEACON_INTERVAL_S,
                _ if is_still => STILL_INTERVAL_S,
                _ => CLASS_A_INTERVAL_S,
            };
            (report.mmsi, read_fix!(report, interval_s), none)
        }
        AisMessage::StandardClassBPositionReport(report) => {
            (report.mmsi, read_fix!(report, get_class_b_interval_s(report.speed_over_ground)), none)
        }
        AisMessage::ExtendedClassBPositionReport(report) => {
            let fix = read_fix!(report, get_class_b_interval_s(report.speed_over_ground));
            let length_m = report.dimension_to_bow + report.dimension_to_stern;
            (
                report.mmsi,
                fix,
                describe_ship(
                    [&report.name, ""],
                    read_ship_type(bytes, EXTENDED_REPORT_SHIP_TYPE_BIT),
                    length_m,
                ),
            )
        }
        AisMessage::StandardAircraftPositionReport(report) => {
            let altitude_m = report.altitude.map(i32::from).filter(|&m| m < SATURATED_ALTITUDE_M);
            let fix = read_fix!(report, CLASS_A_INTERVAL_S);
            let is_barometric =
                bytes.get(ALTITUDE_SENSOR_BIT / 8)? & 0x80 >> (ALTITUDE_SENSOR_BIT % 8) != 0;
            let is_altitude_geometric = altitude_m.is_some() && !is_barometric;
            (
                report.mmsi,
                fix.map(|fix| Fix {
                    domain: Domain::Air,
                    altitude_m,
                    is_altitude_geometric,
                    ..fix
                }),
                none,
            )
        }
        AisMessage::SafetyRelatedBroadcastMessage(message) => {
            distress = read_safety_text(TransponderId::Mmsi(message.mmsi), &message.text);
            (message.mmsi, None, none)
        }
        AisMessage::AidToNavigationReport(report) if !report.virtual_aid => {
            is_inoperative = report.utc_second == INOPERATIVE_TIME_STAMP;
            let fix = create_fix(report.latitude, report.longitude, Some([0; 2]), STILL_INTERVAL_S);
            (report.mmsi, fix, describe_ship([&report.name, ""], None, 0))
        }
        AisMessage::StaticAndVoyageRelatedData(data) => {
            let length_m = data.dimension_to_bow + data.dimension_to_stern;
            (
                data.mmsi,
                None,
                describe_ship(
                    [&data.vessel_name, &data.callsign],
                    read_ship_type(bytes, VOYAGE_DATA_SHIP_TYPE_BIT),
                    length_m,
                ),
            )
        }
        AisMessage::StaticDataReport(data) => {
            (data.mmsi, None, describe_class_b_ship(data.mmsi, data.message_part, bytes))
        }
        _ => return None,
    };
    let id = TransponderId::Mmsi(mmsi);
    let fix = match fix {
        // Nothing else shows the casualty.
        Some(fix) if is_inoperative && id.is_distress_beacon() => {
            Some(Fix { velocity_dm_s: None, interval_s: BEACON_INTERVAL_S, is_inoperative, ..fix })
        }
        _ => fix.filter(|_| !is_inoperative),
    };
    let is_usable = (1..=MAX_MMSI).contains(&mmsi)
        && (is_position_report || fix.is_some() || distress.is_some() || !description.is_empty());
    is_usable.then_some(Transmission { id, stamp, fix, velocity_dm_s: None, description, distress })
}

fn get_class_b_interval_s(speed_kn: Option<f32>) -> u8 {
    let is_still = speed_kn.is_none_or(|knots| knots <= CLASS_B_STILL_SPEED_KN);
    if is_still { STILL_INTERVAL_S } else { CLASS_B_INTERVAL_S }
}

fn create_fix(
    lat_deg: Option<f32>,
    lon_deg: Option<f32>,
    velocity_dm_s: Option<[i16; 2]>,
    interval_s: u8,
) -> Option<Fix> {
    let position = convert_position(lat_deg?.into(), lon_deg?.into())?;
    Some(Fix {
        domain: Domain::Surface,
        position,
        velocity_dm_s,
        altitude_m: None,
        interval_s,
        is_inoperative: false,
        is_age_unknown: false,
        is_on_ground: false,
        is_altitude_geometric: false,
        distress: None,
    })
}

fn convert_velocity(speed_kn: Option<f32>, course_deg: Option<f32>) -> Option<[i16; 2]> {
    let speed_kn =
        speed_kn.filter(|speed| SATURATED_SPEEDS_KN.iter().all(|it| (speed - it).abs() > 0.01));
    let Some(course_deg) = course_deg.filter(|&degrees| degrees < 360.0) else {
        return (speed_kn? <= MAX_STILL_SPEED_KN).then_some([0; 2]);
    };
    Some(Fix::quantize_velocity(convert_polar(f64::from(speed_kn?) * KNOT_MPS, course_deg.into())))
}

fn describe_class_b_ship(mmsi: u32, part: MessagePart, bytes: &[u8]) -> Description {
    match part {
        MessagePart::PartA { vessel_name } => describe_ship([&vessel_name, ""], None, 0),
        MessagePart::PartB { callsign, dimension_to_bow, dimension_to_stern, .. } => {
            let is_auxiliary = AUXILIARY_MMSIS.contains(&mmsi);
            let length_m = if is_auxiliary { 0 } else { dimension_to_bow + dimension_to_stern };
            describe_ship(["", &callsign], read_ship_type(bytes, PART_B_SHIP_TYPE_BIT), length_m)
        }
        _ => Description::default(),
    }
}

/// The `ais` crate drops the codes from 100 to 255, which are for regional and future use.
fn read_ship_type(bytes: &[u8], first_bit: usize) -> Option<u8> {
    let pair = [*bytes.get(first_bit / 8)?, *bytes.get(first_bit.div_ceil(8))?];
    Some((u16::from_be_bytes(pair) >> (8 - first_bit % 8)) as u8).filter(|&code| code > 0)
}

/// `texts` are the name and the callsign. `@` ends a text, and a length of 0 is unknown.
fn describe_ship(texts: [&str; 2], ship_type: Option<u8>, length_m: u16) -> Description {
    let [name, callsign] =
        texts.map(|text| Description::clean_text(text.split('@').next().unwrap_or_default()));
    let length_m = (length_m > 0).then_some(length_m);
    Description { name, callsign, ship_type, length_m, ..Description::default() }
}
