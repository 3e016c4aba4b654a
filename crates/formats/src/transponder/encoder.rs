//! Writes what a receiver would, for a plotter and for the generator of a scenario.

use trackmesh_types::{Description, Distress, Fix, GeoPoint, SelfReport, TransponderId};

use super::{base_station::*, format::TransponderFormat};
use crate::nmea::{KNOT_MPS, format_sentence};

/// Keeps a sentence within the 82 characters of NMEA 0183.
const MAX_PAYLOAD_LENGTH: usize = 60;
/// The values of ITU-R M.1371 for "not available".
const NO_SPEED: i64 = 1023;
const NO_COURSE: i64 = 3600;
const NO_HEADING: i64 = 511;
const NO_TURN_RATE: i64 = -128;
const NO_TIME_STAMP: i64 = 60;
const UNITS_PER_DEGREE: f64 = 600_000.0;

/// Returns the lines of `report`: AIS messages 1 and 5 for an MMSI, or else BaseStation text.
pub fn encode_self_report(report: &SelfReport) -> (TransponderFormat, String) {
    let description = Some(&report.description).filter(|description| !description.is_empty());
    match report.id {
        TransponderId::Mmsi(mmsi) => {
            let position = report.fix.map(|fix| encode_position_report(mmsi, &fix));
            let messages =
                position.into_iter().chain(description.map(|d| encode_static_data(mmsi, d)));
            (TransponderFormat::Ais, messages.map(|bits| encode_sentences(&bits)).collect())
        }
        TransponderId::Icao(_) => (TransponderFormat::BaseStation, encode_aircraft(report)),
    }
}

/// Returns the speed in knots and the course in degrees.
fn convert_velocity(fix: &Fix) -> Option<(f64, f64)> {
    let [east, north] = fix.get_velocity_mps()?;
    Some((east.hypot(north) / KNOT_MPS, east.atan2(north).to_degrees().rem_euclid(360.0)))
}

/// Joins values, each with its width, from their most significant bits on.
fn join_bits(fields: &[(i64, u32)]) -> Vec<bool> {
    let list_bits =
        |&(value, width): &(i64, u32)| (0..width).rev().map(move |i| value >> i & 1 == 1);
    fields.iter().flat_map(list_bits).collect()
}

fn encode_position_report(mmsi: u32, fix: &Fix) -> Vec<bool> {
    let GeoPoint { lat_deg, lon_deg } = fix.position.into();
    let [lat, lon] = [lat_deg, lon_deg].map(|degrees| (degrees * UNITS_PER_DEGREE).round() as i64);
    let (speed, course) =
        convert_velocity(fix).map_or((NO_SPEED, NO_COURSE), |(knots, degrees)| {
            let [speed, course] = [knots, degrees].map(|value| (value * 10.0).round() as i64);
            (speed.min(NO_SPEED - 1), course % NO_COURSE)
        });
    let status = match fix.distress {
        None => 0,
        Some(Distress::Active) => 14,
        Some(Distress::Test) => 15,
    };
    let header = [(1, 6), (0, 2), (mmsi.into(), 30), (status, 4), (NO_TURN_RATE, 8)];
    let motion = [(speed, 10), (1, 1), (lon, 28), (lat, 27), (course, 12)];
    join_bits(&[&header[..], &motion, &[(NO_HEADING, 9), (NO_TIME_STAMP, 6), (0, 25)]].concat())
}

fn encode_static_data(mmsi: u32, description: &Description) -> Vec<bool> {
    let encode_text = |text: &str, length| -> Vec<_> {
        let characters = text.bytes().map(|byte| byte.to_ascii_uppercase()).chain([b'@'; 20]);
        characters.take(length).map(|character| (i64::from(character), 6)).collect()
    };
    let (ship_type, length_m) =
        (description.ship_type, description.length_m.unwrap_or(0).min(1022));
    let [bow_m, stern_m] = [length_m / 2, length_m.div_ceil(2)].map(i64::from);
    let fields = [
        vec![(5, 6), (0, 2), (mmsi.into(), 30), (0, 32)],
        encode_text(&description.callsign, 7),
        encode_text(&description.name, 20),
        vec![(ship_type.unwrap_or(0).into(), 8), (bow_m, 9), (stern_m, 9), (0, 44)],
        encode_text("", 20),
        vec![(0, 2)],
    ];
    join_bits(&fields.concat())
}

fn encode_sentences(bits: &[bool]) -> String {
    let encode_character = |bits: &[bool]| {
        let value = (0..6).fold(0, |value, i| value << 1 | u8::from(bits.get(i) == Some(&true)));
        char::from(value + if value < 40 { 48 } else { 56 })
    };
    let parts = bits.chunks(6 * MAX_PAYLOAD_LENGTH);
    let count = parts.len();
    let encode_sentence = |(part, number): (&[bool], usize)| {
        let payload: String = part.chunks(6).map(encode_character).collect();
        let (id, fill_count) = (if count > 1 { "1" } else { "" }, 6 * payload.len() - part.len());
        let body = format!("AIVDM,{count},{number},{id},A,{payload},{fill_count}");
        format_sentence('!', &body)
    };
    parts.zip(1..).map(encode_sentence).collect()
}

fn encode_aircraft(SelfReport { id, fix, description, .. }: &SelfReport) -> String {
    let encode_line = |kind: u8, values: Vec<(usize, String)>| {
        let mut fields = vec![String::new(); FIELD_COUNT];
        let header = [(0, "MSG".to_owned()), (1, kind.to_string()), (ADDRESS, id.to_string())];
        header.into_iter().chain(values).for_each(|(index, text)| fields[index] = text);
        fields.join(",") + "\r\n"
    };
    let velocity = fix.as_ref().and_then(convert_velocity).map(|(knots, degrees)| {
        encode_line(
            4,
            vec![(SPEED_KN, format!("{knots:.1}")), (COURSE_DEG, format!("{degrees:.1}"))],
        )
    });
    let position = fix.map(|fix| {
        let GeoPoint { lat_deg, lon_deg } = fix.position.into();
        let feet = fix.altitude_m.map(|metres| format!("{:.0}", f64::from(metres) / FOOT_M));
        let values = [(LATITUDE, lat_deg.to_string()), (LONGITUDE, lon_deg.to_string())];
        encode_line(3, values.into_iter().chain(feet.map(|feet| (ALTITUDE_FT, feet))).collect())
    });
    let callsign = Some(description.callsign.clone()).filter(|callsign| !callsign.is_empty());
    let callsign = callsign.map(|callsign| encode_line(1, vec![(CALLSIGN, callsign)]));
    let squawk =
        description.squawk.map(|code| encode_line(6, vec![(SQUAWK, format!("{code:04o}"))]));
    [velocity, position, callsign, squawk].into_iter().flatten().collect()
}
