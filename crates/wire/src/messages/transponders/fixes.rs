//! The fixes of a transponder report, as bit-packed columns.

use trackmesh_types::{Distress, Domain, Fix, FixedPoint, ReportedFix, TrackId};

use super::integers::{decode_address, encode_address, narrow_integer};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
    report::{
        column::{Distribution, read_column, write_column},
        row_count::read_row_count,
    },
};

const COLUMN_COUNT: usize = 12;
/// In the order of `to_row`. A decoder ignores further columns.
const DISTRIBUTIONS: [Distribution; COLUMN_COUNT] = {
    use Distribution::*;
    [
        Peaked, Geometric, Uniform, Uniform, Peaked, Peaked, Geometric, Geometric, Geometric,
        Geometric, Uniform, Geometric,
    ]
};

/// The bits of the second column.
const IS_AIR: i64 = 1;
const LACKS_VELOCITY: i64 = 1 << 1;
const HAS_ALTITUDE: i64 = 1 << 2;
const IS_ALTITUDE_GEOMETRIC: i64 = 1 << 3;
const IS_ON_GROUND: i64 = 1 << 4;
const IS_INOPERATIVE: i64 = 1 << 5;
const IS_URGENT: i64 = 1 << 6;
const IS_IN_DISTRESS: i64 = 1 << 7;
const IS_DISTRESS_TEST: i64 = 1 << 8;
const IS_AGE_UNKNOWN: i64 = 1 << 9;

/// No fixes take no bytes.
pub fn pack_fixes(fixes: &[ReportedFix]) -> Vec<u8> {
    let mut writer = BitWriter::default();
    if !fixes.is_empty() {
        let rows: Vec<_> = fixes.iter().map(to_row).collect();
        writer.write_exp_golomb(rows.len() as u64);
        for (index, distribution) in DISTRIBUTIONS.into_iter().enumerate() {
            write_column(&mut writer, distribution, rows.iter().map(|row| row[index]));
        }
    }
    writer.finish()
}

pub fn unpack_fixes(bytes: &[u8]) -> Result<Vec<ReportedFix>, DecodeError> {
    if bytes.is_empty() {
        return Ok(Vec::new());
    }
    let reader = &mut BitReader::new(bytes);
    let mut rows = vec![[0; COLUMN_COUNT]; read_row_count(reader)?];
    for (index, distribution) in DISTRIBUTIONS.into_iter().enumerate() {
        let values = read_column(reader, distribution, rows.len())?;
        rows.iter_mut().zip(values).for_each(|(row, value)| row[index] = value);
    }
    rows.into_iter().map(parse_row).collect()
}

fn to_row(reported: &ReportedFix) -> [i64; COLUMN_COUNT] {
    let fix = reported.fix;
    let flags = [
        (fix.domain == Domain::Air, IS_AIR),
        (fix.velocity_dm_s.is_none(), LACKS_VELOCITY),
        (fix.altitude_m.is_some(), HAS_ALTITUDE),
        (fix.is_altitude_geometric, IS_ALTITUDE_GEOMETRIC),
        (fix.is_on_ground, IS_ON_GROUND),
        (fix.is_inoperative, IS_INOPERATIVE),
        (fix.is_age_unknown, IS_AGE_UNKNOWN),
        (reported.is_urgent, IS_URGENT),
        (fix.distress == Some(Distress::Active), IS_IN_DISTRESS),
        (fix.distress == Some(Distress::Test), IS_DISTRESS_TEST),
    ];
    let [east_dm_s, north_dm_s] = fix.velocity_dm_s.unwrap_or_default();
    [
        encode_address(reported.id) as i64,
        flags.into_iter().map(|(is_set, bit)| if is_set { bit } else { 0 }).sum(),
        fix.position.lat_e5.into(),
        fix.position.lon_e5.into(),
        east_dm_s.into(),
        north_dm_s.into(),
        fix.altitude_m.unwrap_or(0).into(),
        fix.interval_s.into(),
        reported.age_ds.into(),
        reported.delay_s.into(),
        reported.description_digest.into(),
        reported.label.map_or(0, |label| label.0 as i64),
    ]
}

fn parse_row(row: [i64; COLUMN_COUNT]) -> Result<ReportedFix, DecodeError> {
    let [address, flags, lat, lon, east, north, altitude, interval, age, delay, digest, label] =
        row;
    let has_flag = |bit| flags & bit != 0;
    let velocity_dm_s = [narrow_integer(east, "velocity")?, narrow_integer(north, "velocity")?];
    let test = has_flag(IS_DISTRESS_TEST).then_some(Distress::Test);
    let fix = Fix {
        domain: if has_flag(IS_AIR) { Domain::Air } else { Domain::Surface },
        position: FixedPoint {
            lat_e5: narrow_integer(lat, "latitude")?,
            lon_e5: narrow_integer(lon, "longitude")?,
        },
        velocity_dm_s: Some(velocity_dm_s).filter(|_| !has_flag(LACKS_VELOCITY)),
        altitude_m: Some(narrow_integer(altitude, "altitude")?).filter(|_| has_flag(HAS_ALTITUDE)),
        interval_s: narrow_integer(interval, "reporting interval")?,
        is_inoperative: has_flag(IS_INOPERATIVE),
        is_age_unknown: has_flag(IS_AGE_UNKNOWN),
        is_on_ground: has_flag(IS_ON_GROUND),
        is_altitude_geometric: has_flag(IS_ALTITUDE_GEOMETRIC),
        distress: has_flag(IS_IN_DISTRESS).then_some(Distress::Active).or(test),
    };
    Ok(ReportedFix {
        id: decode_address(address as u64)?,
        fix,
        age_ds: narrow_integer(age, "fix age")?,
        delay_s: narrow_integer(delay, "fix delay")?,
        is_urgent: has_flag(IS_URGENT),
        description_digest: narrow_integer(digest, "description digest")?,
        label: (label != 0).then_some(TrackId(label as u64)),
    })
}
