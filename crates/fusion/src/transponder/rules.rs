//! The rules that both sides of the exchange apply.

use trackmesh_types::{Description, TransponderId};

/// A node that has an input reports at least this often, so that the root can answer it.
pub const HEARTBEAT_CYCLES: u64 = 2;

/// Returns 0 for an empty description, and for no other. It is FNV-1a over the fields, so that
/// every build computes the same.
pub fn compute_description_digest(description: &Description) -> u16 {
    if description.is_empty() {
        return 0;
    }
    let Description { name, callsign, squawk, length_m, .. } = description;
    let numbers = [*squawk, description.encode_type_code().map(u16::from), *length_m];
    let numbers = numbers.map(|number| number.map_or(0, |number| u32::from(number) + 1));
    let texts = name.bytes().chain([0]).chain(callsign.bytes()).chain([0]);
    let bytes = texts.chain(numbers.into_iter().flat_map(u32::to_le_bytes));
    let hash = bytes
        .fold(0x811c_9dc5, |hash: u32, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193));
    (hash % u32::from(u16::MAX)) as u16 + 1
}

/// Depends on the address, so that the pauses after a cold start do not all end in one cycle.
pub fn compute_pause_cycles(id: TransponderId) -> u64 {
    let (TransponderId::Mmsi(address) | TransponderId::Icao(address)) = id;
    60 + u64::from(address % 60)
}
