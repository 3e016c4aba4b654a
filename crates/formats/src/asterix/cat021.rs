//! CAT021 target reports of an ADS-B ground station.

use trackmesh_types::{Description, Distress, Domain, Fix, TransponderId};

use super::{
    common::AsterixError,
    decoder::{DatagramResult, decode_records},
    identity::decode_text,
    layout::{
        Fields,
        Layout::{self, Compound, Explicit, Extended, ExtendedOnce, Fixed, Repetitive, Spare},
    },
    values::*,
};
use crate::transponder::{DistressStatement, ReceiverStamp, Transmission, convert_position};

const CATEGORY: u8 = 21;
/// Ground stations that state no period send at least this often.
const DEFAULT_INTERVAL_S: u8 = 4;
/// The priority statuses of a general emergency, no communications, unlawful interference and a
/// downed aircraft.
const DISTRESS_STATUSES: [u8; 4] = [1, 4, 5, 6];
/// The flag ME of I021/200, and the surveillance status of an emergency.
const MILITARY_EMERGENCY: u8 = 0x20;
const PERMANENT_ALERT: u8 = 1;
/// The flag of I021/160 for a speed that is out of range.
const RE: Flag = (0, 0x80);
/// The value of I021/140 for a height that is out of range.
const INVALID_HEIGHT: [u8; 2] = [0x7f, 0xff];

const WEATHER: Layout = Compound(&[Fixed(2), Fixed(2), Fixed(2), Fixed(1)]);
const TRAJECTORY: Layout = Compound(&[Extended(1), Repetitive(15)]);

/// A user application profile, with the field reference numbers and the flags that are read.
pub struct Cat021Edition {
    record: &'static [Layout],
    /// In the order of preference.
    times: &'static [usize],
    /// In the order of preference, each with the exponent of its unit.
    positions: &'static [(usize, i32)],
    address_080: usize,
    geometric_height_140: usize,
    flight_level_145: usize,
    ground_vector_160: usize,
    identification_170: usize,
    mode_3a_070: usize,
    period_016: Option<usize>,
    /// I021/200, and the test of whether its value states an emergency.
    status_200: (usize, fn(u8) -> bool),
    /// The byte index of ATP in I021/040, and its values for an ICAO address.
    icao_address_types: (usize, &'static [u8]),
    /// SIM, TST and RAB.
    simulation_flags: [Flag; 2],
    ground_flag: Flag,
    /// NOGO, and the failed checks of the position.
    invalid_position_flag: Flag,
}

const DESCRIPTOR_040: usize = 2;

impl Cat021Edition {
    /// Editions 2.1 to 2.7.
    #[rustfmt::skip]
    pub const CURRENT: Self = Self {
        record: &[
            // 010, 040, 161, 015, 071, 130, 131
            Fixed(2), Extended(1), Fixed(2), Fixed(1), Fixed(3), Fixed(6), Fixed(8),
            // 072, 150, 151, 080, 073, 074, 075
            Fixed(3), Fixed(2), Fixed(2), Fixed(3), Fixed(3), Fixed(4), Fixed(3),
            // 076, 140, 090, 210, 070, 230, 145
            Fixed(4), Fixed(2), Extended(1), Fixed(1), Fixed(2), Fixed(2), Fixed(2),
            // 152, 200, 155, 157, 160, 165, 077
            Fixed(2), Fixed(1), Fixed(2), Fixed(2), Fixed(4), Fixed(2), Fixed(3),
            // 170, 020, 220, 146, 148, 110, 016
            Fixed(6), Fixed(1), WEATHER, Fixed(2), Fixed(2), TRAJECTORY, Fixed(1),
            // 008, 271, 132, 250, 260, 400, 295
            Fixed(1), ExtendedOnce, Fixed(1), Repetitive(8), Fixed(7), Fixed(1), Compound(&[Fixed(1); 23]),
            // five spares, RE, SP
            Spare, Spare, Spare, Spare, Spare, Explicit, Explicit,
        ],
        times: &[5, 12, 28],
        positions: &[(7, 30), (6, 23)],
        address_080: 11,
        geometric_height_140: 16,
        flight_level_145: 21,
        ground_vector_160: 26,
        identification_170: 29,
        mode_3a_070: 19,
        period_016: Some(35),
        status_200: (23, |status| DISTRESS_STATUSES.contains(&(status >> 2 & 7)) || status & MILITARY_EMERGENCY != 0 || status & 3 == PERMANENT_ALERT),
        icao_address_types: (0, &[0, 1]),
        simulation_flags: [(0, 0x02), (1, 0x30)],
        ground_flag: (1, 0x40),
        invalid_position_flag: (2, 0x3e),
    };

    /// Edition 0.26.
    #[rustfmt::skip]
    pub const LEGACY: Self = Self {
        record: &[
            // 010, 040, 030, 130, 080, 140, 090
            Fixed(2), Fixed(2), Fixed(3), Fixed(8), Fixed(3), Fixed(2), Fixed(2),
            // 210, 230, 145, 150, 151, 152, 155
            Fixed(1), Fixed(2), Fixed(2), Fixed(2), Fixed(2), Fixed(2), Fixed(2),
            // 157, 160, 165, 170, 095, 032, 200
            Fixed(2), Fixed(4), Extended(1), Fixed(6), Fixed(1), Fixed(1), Fixed(1),
            // 020, 220, 146, 148, 110, 070, 131
            Fixed(1), WEATHER, Fixed(2), Fixed(2), TRAJECTORY, Fixed(2), Fixed(1),
            // five spares, RE, SP
            Spare, Spare, Spare, Spare, Spare, Explicit, Explicit,
        ],
        times: &[3],
        positions: &[(4, 25)],
        address_080: 5,
        geometric_height_140: 6,
        flight_level_145: 10,
        ground_vector_160: 16,
        identification_170: 18,
        mode_3a_070: 27,
        period_016: None,
        status_200: (21, |status| DISTRESS_STATUSES.contains(&(status & 7))),
        icao_address_types: (1, &[0, 1]),
        simulation_flags: [(0, 0x08), (0, 0x30)],
        ground_flag: (0, 0x40),
        invalid_position_flag: (0, 0),
    };

    /// Returns the reports of real aircraft with an ICAO address, and skips other categories.
    pub fn decode_datagram(&self, datagram: &[u8]) -> DatagramResult<Transmission> {
        let decode = |_, fields: &Fields<'_>| self.decode_record(fields);
        decode_records(datagram, &[(CATEGORY, self.record)], decode)
    }

    fn decode_record(&self, fields: &Fields<'_>) -> Result<Option<Transmission>, AsterixError> {
        let get_item = |number, name| {
            fields.get_slice(number).ok_or(AsterixError::MissingItem(CATEGORY, name))
        };
        let descriptor = get_item(DESCRIPTOR_040, "040")?;
        let address = read_unsigned(get_item(self.address_080, "080")?) as u32;
        let (type_index, icao_types) = self.icao_address_types;
        if address == 0
            || !icao_types.contains(&(descriptor[type_index] >> 5))
            || self.simulation_flags.iter().any(|&flag| has_flag(descriptor, flag))
        {
            return Ok(None);
        }
        let velocity_dm_s = (fields.get_slice(self.ground_vector_160))
            .filter(|bytes| !has_flag(bytes, RE))
            .map(|bytes| Fix::quantize_velocity(read_ground_vector_mps(bytes)));
        let time = self.times.iter().find_map(|&number| fields.get_slice(number));
        let callsign = fields.get_slice(self.identification_170).map(decode_text);
        let (status_number, is_emergency) = self.status_200;
        Ok(Some(Transmission {
            id: TransponderId::Icao(address),
            stamp: time.map(|bytes| ReceiverStamp::TimeOfDay(read_time_of_day_s(bytes))),
            fix: self.decode_fix(fields, descriptor).map(|fix| Fix { velocity_dm_s, ..fix }),
            velocity_dm_s,
            description: Description {
                callsign: Description::clean_text(&callsign.unwrap_or_default()),
                squawk: fields.get_array(self.mode_3a_070).and_then(read_squawk),
                ..Description::default()
            },
            distress: fields.get_array(status_number).map(|[status]| match is_emergency(status) {
                true => DistressStatement::Declared(Distress::Active),
                false => DistressStatement::Revoked,
            }),
        }))
    }

    fn decode_fix(&self, fields: &Fields<'_>, descriptor: &[u8]) -> Option<Fix> {
        let point = (self.positions.iter())
            .find_map(|&(number, exponent)| {
                Some(read_geo_point(fields.get_slice(number)?, exponent))
            })
            .filter(|_| !has_flag(descriptor, self.invalid_position_flag))?;
        let flight_level_m =
            fields.get_slice(self.flight_level_145).map(|b| read_signed(b) * FLIGHT_LEVEL_UNIT_M);
        let height_m = (fields.get_slice(self.geometric_height_140))
            .filter(|&bytes| bytes != INVALID_HEIGHT)
            .map(|bytes| read_signed(bytes) * GEOMETRIC_ALTITUDE_UNIT_M);
        let period = self.period_016.and_then(|number| fields.get_array(number));
        Some(Fix {
            domain: Domain::Air,
            position: convert_position(point.lat_deg, point.lon_deg)?,
            velocity_dm_s: None,
            // A secondary radar measures the flight level too.
            altitude_m: flight_level_m.or(height_m).map(|value_m| value_m.round() as i32),
            interval_s: period.map_or(DEFAULT_INTERVAL_S, |[half_s]| half_s.div_ceil(2).max(1)),
            is_inoperative: false,
            is_age_unknown: false,
            is_on_ground: has_flag(descriptor, self.ground_flag),
            is_altitude_geometric: flight_level_m.is_none() && height_m.is_some(),
            distress: None,
        })
    }
}
