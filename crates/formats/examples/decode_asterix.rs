//! Prints what Trackmesh reads from ASTERIX datagrams, for `tools/check_captures.py`.
//!
//! Each input line is `FORMAT HEX`, with the `format` of a configuration file. Each output line is a
//! JSON array with the records of one datagram.

use std::{error::Error, io::stdin};

use serde_json::{Value, json};
use trackmesh_formats::{
    asterix::{self, Cat021Edition, ReportedPosition, SensorRecord},
    transponder::{ReceiverStamp, Transmission},
};
use trackmesh_types::{GeoPoint, TransponderId};

fn convert_record(record: SensorRecord) -> Value {
    let report = match record {
        SensorRecord::Target(report) => report,
        SensorRecord::Status(status) => {
            let site = match status.site {
                Some(asterix::SiteStatement::Valid { position, height_m }) => {
                    Some([position.lat_deg, position.lon_deg, height_m])
                }
                _ => None,
            };
            return json!({
                "source": [status.source.sac, status.source.sic],
                "nogo": status.is_nogo,
                "site": site,
            });
        }
    };
    let (position_key, position) = match report.position {
        Some(ReportedPosition::Geodetic(point)) => {
            ("geodetic", Some([point.lat_deg, point.lon_deg]))
        }
        Some(ReportedPosition::Cartesian(offset_m)) => ("cartesian", Some(offset_m)),
        Some(ReportedPosition::Polar { range_m, azimuth_deg }) => {
            ("polar", Some([range_m, azimuth_deg]))
        }
        None => ("polar", None),
    };
    json!({
        "source": [report.source.sac, report.source.sic],
        "number": report.number,
        "time": report.time_of_day_s,
        position_key: position,
        "velocity": report.velocity_mps,
        "altitude": report.altitude.map(|altitude| altitude.value_m),
        "callsign": report.description.callsign,
        "squawk": report.description.squawk,
        "tentative": report.is_tentative,
        "last": report.is_last,
        "coasting": report.is_coasting,
    })
}

fn convert_transmission(transmission: Transmission) -> Value {
    let Transmission {
        id: TransponderId::Icao(address) | TransponderId::Mmsi(address), fix, ..
    } = transmission;
    let time = transmission.stamp.and_then(|stamp| match stamp {
        ReceiverStamp::TimeOfDay(time_s) => Some(time_s),
        _ => None,
    });
    json!({
        "address": address,
        "time": time,
        "geodetic": fix.map(|fix| GeoPoint::from(fix.position)).map(|p| [p.lat_deg, p.lon_deg]),
        "velocity": fix.and_then(|fix| fix.get_velocity_mps()),
        "altitude": fix.and_then(|fix| fix.altitude_m),
        "callsign": transmission.description.callsign,
        "squawk": transmission.description.squawk,
    })
}

fn main() -> Result<(), Box<dyn Error>> {
    for line in stdin().lines() {
        let line = line?;
        let (format, hex) = line.split_once(' ').ok_or("a line is not FORMAT HEX")?;
        let parse_byte = |index| u8::from_str_radix(&hex[2 * index..2 * index + 2], 16);
        let bytes = (0..hex.len() / 2).map(parse_byte).collect::<Result<Vec<_>, _>>()?;
        let convert_records = |list: Vec<_>| Value::from_iter(list.into_iter().map(convert_record));
        let decode_cat021 = |edition: Cat021Edition| {
            edition
                .decode_datagram(&bytes)
                .map(|list| list.into_iter().map(convert_transmission).collect())
                .map_err(|error| error.cause)
        };
        let records = match format {
            "cat048" => asterix::decode_cat048_datagram(&bytes)
                .map(convert_records)
                .map_err(|error| error.cause),
            "cat010" => asterix::decode_cat010_datagram(&bytes)
                .map(convert_records)
                .map_err(|error| error.cause),
            "cat021" => decode_cat021(Cat021Edition::CURRENT),
            "cat021-0.26" => decode_cat021(Cat021Edition::LEGACY),
            _ => return Err(format!("format {format:?} is unknown").into()),
        };
        println!("{}", records.unwrap_or_else(|error| error.to_string().into()));
    }
    Ok(())
}
