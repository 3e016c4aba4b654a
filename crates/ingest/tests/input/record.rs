//! Builds CAT062 records.

use crate::support::*;

/// A CAT062 record of a target that moves north.
#[derive(Clone, Copy, Default)]
pub struct Record {
    pub sic: u8,
    pub number: u16,
    pub position_m: [i32; 2],
    pub speed_mps: i16,
    pub squawk: Option<u16>,
    pub has_callsign: bool,
    pub age_code: Option<u8>,
    pub is_secondary_age: bool,
    pub altitude_ft: Option<i16>,
    pub pressure_altitude_ft: Option<i16>,
    /// The fourth byte of I062/080, with CST, PSR and SSR in its top bits.
    pub age_flags: Option<u8>,
}

impl Record {
    pub fn add_to(self, sensor: &mut Sensor, seconds: u32) {
        let position = self.position_m.map(|metres| (2 * metres).to_be_bytes()[1..].to_vec());
        let items = [
            (1, Some(vec![0, self.sic])),
            (4, Some((seconds * 128).to_be_bytes()[1..].to_vec())),
            (6, Some(position.concat())),
            (7, Some([0, 4 * self.speed_mps].map(i16::to_be_bytes).concat())),
            (9, self.squawk.map(|code| code.to_be_bytes().to_vec())),
            (10, self.has_callsign.then(|| vec![0, 0x04, 0x10, 0x41, 0x04, 0x10, 0x41])),
            (12, Some(self.number.to_be_bytes().to_vec())),
            (13, Some(self.age_flags.map_or(CONFIRMED.to_vec(), |flags| vec![1, 1, 1, flags]))),
            (
                14,
                self.age_code
                    .map(|code| vec![if self.is_secondary_age { 0x20 } else { 0x40 }, code]),
            ),
            (17, self.pressure_altitude_ft.map(|feet| (feet / 25).to_be_bytes().to_vec())),
            (18, self.altitude_ft.map(|feet| (feet / 25 * 4).to_be_bytes().to_vec())),
        ];
        let mut bytes = vec![62, 0, 0, 1, 1, 0];
        for (number, item) in items {
            bytes[3 + (number - 1) / 7] |= u8::from(item.is_some()) << (7 - (number - 1) % 7);
            bytes.extend(item.unwrap_or_default());
        }
        bytes[2] = bytes.len() as u8;
        sensor.add_asterix_datagram(get_time(seconds.into()), &bytes).unwrap();
    }
}
