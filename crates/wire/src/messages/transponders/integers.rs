//! The integers of the transponder messages.

use trackmesh_types::TransponderId;

use crate::DecodeError;
pub(super) use crate::messages::narrow_integer;

/// Returns the address, shifted left by one bit, which is 1 for ADS-B.
pub fn encode_address(id: TransponderId) -> u64 {
    match id {
        TransponderId::Mmsi(mmsi) => u64::from(mmsi) << 1,
        TransponderId::Icao(address) => u64::from(address) << 1 | 1,
    }
}

pub fn decode_address(code: u64) -> Result<TransponderId, DecodeError> {
    let address = narrow_integer(code >> 1, "transponder address")?;
    Ok(if code & 1 == 0 { TransponderId::Mmsi(address) } else { TransponderId::Icao(address) })
}
