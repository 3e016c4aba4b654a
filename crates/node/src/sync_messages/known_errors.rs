//! Converts the known errors of a radar to and from their wire message, which is also their stored form.

use trackmesh_fusion::{Displacement, KnownErrors};
use trackmesh_types::{Cycle, FixedPoint};
use trackmesh_wire::{
    DecodeError,
    messages::{narrow_integer, sync::*},
};

pub fn encode_known_errors(errors: &KnownErrors) -> KnownErrorsMessage {
    let encode_position = |(FixedPoint { lat_e5, lon_e5 }, cycle): (FixedPoint, Cycle)| {
        DatedPositionMessage { lat_e5, lon_e5, cycle: cycle.0 }
    };
    KnownErrorsMessage {
        boot: errors.boot,
        declared: errors.declared.map(encode_alignment),
        correction: errors.correction.map(encode_alignment),
        bias: errors.bias.map(encode_alignment),
        suspected_error: errors.suspected_error.map(encode_alignment),
        origin: errors.displacement.map(|it| encode_position(it.origin)),
        stated: errors.displacement.map(|it| encode_position(it.stated)),
        range_sigma_m: errors.range_sigma_m.into(),
        common_heading_cdeg: errors.common_heading_cdeg,
        common_offset_m: errors.common_offset_m,
    }
}

pub fn decode_known_errors(message: &KnownErrorsMessage) -> Result<KnownErrors, DecodeError> {
    let decode = |field: &Option<_>| field.as_ref().map(decode_alignment).transpose();
    let decode_position = |&DatedPositionMessage { lat_e5, lon_e5, cycle }: &_| {
        (FixedPoint { lat_e5, lon_e5 }, Cycle(cycle))
    };
    let positions = message.origin.as_ref().zip(message.stated.as_ref());
    Ok(KnownErrors {
        boot: message.boot,
        declared: decode(&message.declared)?,
        correction: decode(&message.correction)?,
        bias: decode(&message.bias)?,
        suspected_error: decode(&message.suspected_error)?,
        displacement: positions.map(|(origin, stated)| Displacement {
            origin: decode_position(origin),
            stated: decode_position(stated),
        }),
        range_sigma_m: narrow_integer(message.range_sigma_m, "range sigma")?,
        common_heading_cdeg: message.common_heading_cdeg,
        common_offset_m: message.common_offset_m,
    })
}
