//! The items of a CAT062 record that say who a track is.

use trackmesh_types::{Description, Distress, Identity, TransponderId};

use super::{
    layout::{AIRCRAFT_DATA, Fields, PLAN, join_fields},
    values::{SQUAWK_MASK, read_squawk},
};

// Field reference numbers of a record.
pub const MODE_3A_060: usize = 9;
pub const IDENTIFICATION_245: usize = 10;
pub const AIRCRAFT_DATA_380: usize = 11;
const PLAN_390: usize = 21;
pub const SPECIAL_PURPOSE: usize = 35;

// Subfield numbers of I062/380 and I062/390.
const AIRCRAFT_ADDRESS: usize = 1;
const AIRCRAFT_IDENTIFICATION: usize = 2;
const PLAN_CALLSIGN: usize = 2;

/// STI of I062/245: a callsign that the target has not sent as such.
const STI_NOT_DOWNLINKED: u8 = 0x40;
const STI_INVALID: u8 = 0xC0;
/// The status in the SP field of a track without a transponder.
const NO_TRANSPONDER_STATUS: u8 = 0x7f;
const CHARACTER_COUNT: usize = 8;

/// Prefers the callsign that the aircraft sends to that of its flight plan.
pub fn decode_description(fields: &Fields<'_>) -> Description {
    let get_subfield = |number, layouts, subfield| {
        Fields::take(&mut fields.get_slice(number)?, layouts).ok()?.get_slice(subfield)
    };
    let callsigns = [
        get_subfield(AIRCRAFT_DATA_380, AIRCRAFT_DATA, AIRCRAFT_IDENTIFICATION).map(decode_text),
        (fields.get_slice(IDENTIFICATION_245))
            .filter(|bytes| bytes[0] & STI_INVALID != STI_INVALID)
            .map(|bytes| decode_text(&bytes[1..])),
        get_subfield(PLAN_390, PLAN, PLAN_CALLSIGN).map(|b| String::from_utf8_lossy(b).into()),
    ];
    let mut callsigns = callsigns.iter().flatten().map(|text| Description::clean_text(text));
    Description {
        callsign: callsigns.find(|callsign| !callsign.is_empty()).unwrap_or_default(),
        squawk: fields.get_array(MODE_3A_060).and_then(read_squawk),
        ..Description::default()
    }
}

/// The characters of ICAO Annex 10 have 6 bits, and are letters, digits and the space.
pub fn decode_text(bytes: &[u8]) -> String {
    let bits = bytes.iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte));
    let decode_character = |index| match (bits >> (6 * index)) as u8 & 0x3f {
        code @ 1..=26 => char::from(code | 0x40),
        code @ b'0'..=b'9' => char::from(code),
        _ => ' ',
    };
    (0..CHARACTER_COUNT).rev().map(decode_character).collect()
}

fn encode_text(text: &str) -> Option<Vec<u8>> {
    let to_code =
        |byte: u8| if byte.is_ascii_alphanumeric() { byte.to_ascii_uppercase() } else { b' ' };
    let codes = text.bytes().chain([b' '; CHARACTER_COUNT]).take(CHARACTER_COUNT).map(to_code);
    let bits = codes.fold(0, |bits, code| bits << 6 | u64::from(code & 0x3f));
    (!text.is_empty()).then(|| bits.to_be_bytes()[2..].to_vec())
}

pub fn encode_mode_3a(identity: &Identity) -> Option<Vec<u8>> {
    identity.description.squawk.map(|code| (code & SQUAWK_MASK).to_be_bytes().to_vec())
}

/// A ship without a callsign has the start of its name.
pub fn encode_identification(identity: &Identity) -> Option<Vec<u8>> {
    let Description { callsign, name, .. } = &identity.description;
    let text = encode_text(callsign).or_else(|| encode_text(name))?;
    // A radar's callsign can be that of a flight plan.
    let is_downlinked = identity.transponder.is_some() && !callsign.is_empty();
    Some([&[if is_downlinked { 0 } else { STI_NOT_DOWNLINKED }][..], &text].concat())
}

pub fn encode_aircraft_data(identity: &Identity) -> Option<Vec<u8>> {
    let address = identity.transponder?.list_addresses().find_map(|id| match id {
        TransponderId::Icao(address) => Some(address),
        TransponderId::Mmsi(_) => None,
    })?;
    Some(join_fields(&[
        (AIRCRAFT_ADDRESS, Some(address.to_be_bytes()[1..].to_vec())),
        (AIRCRAFT_IDENTIFICATION, encode_text(&identity.description.callsign)),
    ]))
}

/// Holds what CAT062 has no item for. `docs/formats.md` specifies it.
pub fn encode_special_purpose(
    identity: Option<&Identity>,
    possibly_numbers: &[u16],
) -> Option<Vec<u8>> {
    let no_identity = Identity::default();
    let identity = identity.unwrap_or(&no_identity);
    let (transponder, Description { name, ship_type, length_m, .. }) =
        (identity.transponder, &identity.description);
    let has_military_emergency = identity.description.has_military_emergency;
    if transponder.is_none() && possibly_numbers.is_empty() && !has_military_emergency {
        return None;
    }
    let status = transponder
        .map_or(NO_TRANSPONDER_STATUS, |t| t.status as u8 | u8::from(t.is_duplicate) << 7);
    let mmsi = transponder.iter().flat_map(|t| t.list_addresses()).find_map(|id| match id {
        TransponderId::Mmsi(mmsi) => Some(mmsi),
        TransponderId::Icao(_) => None,
    });
    let mut content = [
        &[status][..],
        &mmsi.unwrap_or(0).to_be_bytes(),
        &[ship_type.unwrap_or(0)],
        &length_m.unwrap_or(0).to_be_bytes(),
        Description::clean_text(name).as_bytes(),
    ]
    .concat();
    let distress = identity.find_distress_signal().map(|_| Distress::Active);
    let distress = distress.or(transponder.and_then(|transponder| transponder.distress));
    if distress.is_some() || !possibly_numbers.is_empty() {
        content.extend([0, distress.map_or(0, |distress| distress as u8)]);
        content.extend(possibly_numbers.iter().flat_map(|number| number.to_be_bytes()));
    }
    Some([&[1 + content.len() as u8][..], &content].concat())
}
