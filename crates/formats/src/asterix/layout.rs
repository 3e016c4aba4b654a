//! The lengths of the items. A record has no length field, so a decoder must know them all.
//!
//! CAT062 editions 1.16 to 1.21 have the same lengths, so the edition needs no configuration.

use Layout::{Compound, Explicit, Extended, ExtendedOnce, Fixed, Repetitive, Spare};

#[derive(Clone, Copy)]
pub enum Layout {
    Spare,
    Fixed(usize),
    /// Parts of this many bytes. The lowest bit of a part is set if another follows.
    Extended(usize),
    /// One byte, and a second if its lowest bit is set. That bit of the second can be data.
    ExtendedOnce,
    /// A count byte, then parts of this many bytes.
    Repetitive(usize),
    /// A length byte that counts itself, then the content.
    Explicit,
    /// A field specification, then the subfields that it names.
    Compound(&'static [Layout]),
}

/// The user application profile of CAT062, from field reference number 1.
#[rustfmt::skip]
pub const RECORD: &[Layout] = &[
    // 010, spare, 015, 070, 105, 100, 185
    Fixed(2), Spare, Fixed(1), Fixed(3), Fixed(8), Fixed(6), Fixed(4),
    // 210, 060, 245, 380, 040, 080, 290
    Fixed(2), Fixed(2), Fixed(7), Compound(AIRCRAFT_DATA), Fixed(2), Extended(1), Compound(AGES),
    // 200, 295, 136, 130, 135, 220, 390
    Fixed(1), Compound(&[Fixed(1); 31]), Fixed(2), Fixed(2), Fixed(2), Fixed(2), Compound(PLAN),
    // 270, 300, 110, 120, 510, 500, 340
    Extended(1), Fixed(1), Compound(MODE_5), Fixed(2), Extended(3), Compound(ACCURACIES),
    Compound(MEASUREMENT),
    // five spares, RE, SP
    Spare, Spare, Spare, Spare, Spare, Explicit, Explicit,
];

/// That of CAT065: 010, 000, 015, 030, 020, 040, 050, five spares, RE, SP.
#[rustfmt::skip]
pub const SERVICE_RECORD: &[Layout] = &[
    Fixed(2), Fixed(1), Fixed(1), Fixed(3), Fixed(1), Fixed(1), Fixed(1),
    Spare, Spare, Spare, Spare, Spare, Explicit, Explicit,
];

#[rustfmt::skip]
pub const AIRCRAFT_DATA: &[Layout] = &[
    Fixed(3), Fixed(6), Fixed(2), Fixed(2), Fixed(2), Fixed(2), Fixed(2),
    Extended(1), Repetitive(15), Fixed(2), Fixed(2), Fixed(7), Fixed(2), Fixed(2),
    Fixed(2), Fixed(2), Fixed(2), Fixed(2), Fixed(1), Fixed(8), Fixed(1),
    Fixed(6), Fixed(2), Fixed(1), Repetitive(8), Fixed(2), Fixed(2), Fixed(2),
];

#[rustfmt::skip]
pub const AGES: &[Layout] = &[
    Fixed(1), Fixed(1), Fixed(1), Fixed(1), Fixed(2), Fixed(1), Fixed(1),
    Fixed(1), Fixed(1), Fixed(1),
];

#[rustfmt::skip]
pub const PLAN: &[Layout] = &[
    Fixed(2), Fixed(7), Fixed(4), Fixed(1), Fixed(4), Fixed(1), Fixed(4),
    Fixed(4), Fixed(3), Fixed(2), Fixed(2), Repetitive(4), Fixed(6), Fixed(1),
    Fixed(7), Fixed(7), Fixed(2), Fixed(7),
];

const MODE_5: &[Layout] = &[Fixed(1), Fixed(4), Fixed(6), Fixed(2), Fixed(2), Fixed(1), Fixed(1)];

pub const ACCURACIES: &[Layout] =
    &[Fixed(4), Fixed(2), Fixed(4), Fixed(1), Fixed(1), Fixed(2), Fixed(2), Fixed(1)];

const MEASUREMENT: &[Layout] = &[Fixed(2), Fixed(4), Fixed(2), Fixed(2), Fixed(2), Fixed(1)];

const FIELDS_PER_BYTE: usize = 7;
/// That of CAT021, which has the longest profile.
const MAX_FIELD_NUMBER: usize = 49;

/// The bytes of each field of a record or a compound item, by field reference number.
pub struct Fields<'a>([Option<&'a [u8]>; MAX_FIELD_NUMBER + 1]);

impl<'a> Fields<'a> {
    /// Takes a field specification and its fields from the start of `bytes`.
    ///
    /// The error is the number of the field that is cut off or undefined, or 0.
    pub fn take(bytes: &mut &'a [u8], layouts: &[Layout]) -> Result<Self, usize> {
        let specification = take_field(bytes, Extended(1)).ok_or(0usize)?;
        let mut fields = Self([None; _]);
        for index in 0..specification.len() * FIELDS_PER_BYTE {
            if specification[index / FIELDS_PER_BYTE] & get_field_mask(index) != 0 {
                let field = layouts.get(index).and_then(|&layout| take_field(bytes, layout));
                fields.0[index + 1] = Some(field.ok_or(index + 1)?);
            }
        }
        Ok(fields)
    }

    pub fn get_slice(&self, number: usize) -> Option<&'a [u8]> {
        self.0[number]
    }

    pub fn get_array<const N: usize>(&self, number: usize) -> Option<[u8; N]> {
        self.0[number]?.try_into().ok()
    }
}

/// Returns field 1 of `record`, which has `N` bytes, however malformed the later fields are.
pub fn read_first_field<const N: usize>(mut record: &[u8]) -> Option<[u8; N]> {
    let specification = take_field(&mut record, Extended(1))?;
    record.first_chunk().copied().filter(|_| specification[0] & get_field_mask(0) != 0)
}

fn get_field_mask(index: usize) -> u8 {
    0x80 >> (index % FIELDS_PER_BYTE)
}

fn take_field<'a>(bytes: &mut &'a [u8], layout: Layout) -> Option<&'a [u8]> {
    let length = match layout {
        Spare => return None,
        Fixed(length) => length,
        Extended(part_bytes) => {
            let is_last = |part: &[u8]| part[part_bytes - 1] & 1 == 0;
            (bytes.chunks_exact(part_bytes).position(is_last)? + 1) * part_bytes
        }
        ExtendedOnce => 1 + usize::from(bytes.first()? & 1),
        Repetitive(part_bytes) => 1 + usize::from(*bytes.first()?) * part_bytes,
        Explicit => usize::from(*bytes.first().filter(|&&length| length > 0)?),
        Compound(layouts) => {
            let mut rest = *bytes;
            Fields::take(&mut rest, layouts).ok()?;
            bytes.len() - rest.len()
        }
    };
    bytes.split_off(..length)
}

/// Joins fields, given in ascending order of their numbers, behind their field specification.
pub fn join_fields(fields: &[(usize, Option<Vec<u8>>)]) -> Vec<u8> {
    let present = fields.iter().filter_map(|(number, bytes)| Some((number - 1, bytes.as_ref()?)));
    let last_index = present.clone().next_back().map_or(0, |(index, _)| index);
    let mut joined = vec![1; last_index / FIELDS_PER_BYTE];
    joined.push(0);
    for (index, bytes) in present {
        joined[index / FIELDS_PER_BYTE] |= get_field_mask(index);
        joined.extend(bytes);
    }
    joined
}
