//! The change of one track's identity against its base. An unchanged identity has no record.

use std::sync::Arc;

use trackmesh_types::{Description, Identity, Transponder, TransponderId, TransponderStatus};

use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

#[derive(Debug)]
pub enum IdentityEdit {
    Remove,
    /// Keeps the description of the base.
    SetTransponder(Option<Transponder>),
    Replace(Arc<Identity>),
}

impl IdentityEdit {
    #[inline]
    pub fn compute(identity: &Option<Arc<Identity>>, base: &Option<Arc<Identity>>) -> Option<Self> {
        (identity != base).then(|| match (identity, base) {
            (None, _) => Self::Remove,
            (Some(identity), Some(base)) if identity.description == base.description => {
                Self::SetTransponder(identity.transponder)
            }
            (Some(identity), _) => Self::Replace(identity.clone()),
        })
    }

    pub fn apply_to(&self, base: &mut Option<Arc<Identity>>) {
        match self {
            Self::Remove => *base = None,
            Self::SetTransponder(transponder) => {
                Arc::make_mut(base.get_or_insert_default()).transponder = *transponder
            }
            Self::Replace(identity) => *base = Some(identity.clone()),
        }
    }

    pub fn write(&self, writer: &mut BitWriter) {
        match self {
            Self::Remove => writer.write_exp_golomb(0),
            Self::SetTransponder(transponder) => {
                writer.write_exp_golomb(1);
                write_transponder(writer, *transponder);
            }
            Self::Replace(identity) => {
                writer.write_exp_golomb(2);
                write_transponder(writer, identity.transponder);
                write_description(writer, &identity.description);
            }
        }
    }

    pub fn read(reader: &mut BitReader) -> Result<Self, DecodeError> {
        match reader.read_exp_golomb()? {
            0 => Ok(Self::Remove),
            1 => Ok(Self::SetTransponder(read_transponder(reader)?)),
            2 => {
                let transponder = read_transponder(reader)?;
                let description = read_description(reader)?;
                Ok(Self::Replace(Arc::new(Identity { transponder, description })))
            }
            _ => Err(DecodeError::InvalidField("identity edit")),
        }
    }
}

fn write_transponder(writer: &mut BitWriter, transponder: Option<Transponder>) {
    writer.write_bool(transponder.is_some());
    let Some(Transponder { id, status, is_duplicate, offset_m, has_radar_squawk }) = transponder
    else {
        return;
    };
    let (TransponderId::Mmsi(address) | TransponderId::Icao(address)) = id;
    writer.write_bool(matches!(id, TransponderId::Icao(_)));
    writer.write_bits(address.into(), u32::BITS);
    writer.write_exp_golomb(status as u64);
    writer.write_bool(is_duplicate);
    writer.write_exp_golomb(match status {
        TransponderStatus::Silent if has_radar_squawk => 1,
        _ => offset_m.into(),
    });
}

fn read_transponder(reader: &mut BitReader) -> Result<Option<Transponder>, DecodeError> {
    if !reader.read_bool()? {
        return Ok(None);
    }
    let create_id = if reader.read_bool()? { TransponderId::Icao } else { TransponderId::Mmsi };
    let id = create_id(reader.read_bits(u32::BITS)? as u32);
    let status = TransponderStatus::ALL.get(reader.read_integer::<usize>("transponder status")?);
    let status = *status.ok_or(DecodeError::InvalidField("transponder status"))?;
    let is_duplicate = reader.read_bool()?;
    let (offset_m, has_radar_squawk) = match (status, reader.read_integer("transponder offset")?) {
        (TransponderStatus::Silent, 1) => (0, true),
        (_, offset_m) => (offset_m, false),
    };
    Ok(Some(Transponder { id, status, is_duplicate, offset_m, has_radar_squawk }))
}

fn write_description(writer: &mut BitWriter, description: &Description) {
    let Description { name, callsign, squawk, ship_type, length_m } = description;
    for text in [name, callsign] {
        writer.write_exp_golomb(text.len() as u64);
        text.bytes().for_each(|byte| writer.write_bits(byte.into(), u8::BITS));
    }
    for number in [*squawk, ship_type.map(u16::from), *length_m] {
        writer.write_bool(number.is_some());
        number.into_iter().for_each(|number| writer.write_exp_golomb(number.into()));
    }
}

fn read_description(reader: &mut BitReader) -> Result<Description, DecodeError> {
    Ok(Description {
        name: read_text(reader)?,
        callsign: read_text(reader)?,
        squawk: read_optional(reader, "squawk")?,
        ship_type: read_optional(reader, "ship type")?,
        length_m: read_optional(reader, "length")?,
    })
}

fn read_text(reader: &mut BitReader) -> Result<String, DecodeError> {
    let bytes = (0..reader.read_exp_golomb()?).map(|_| Ok(reader.read_bits(u8::BITS)? as u8));
    String::from_utf8(bytes.collect::<Result<_, DecodeError>>()?)
        .map_err(|_| DecodeError::InvalidField("identity text"))
}

fn read_optional<T: TryFrom<u64>>(
    reader: &mut BitReader,
    field: &'static str,
) -> Result<Option<T>, DecodeError> {
    reader.read_bool()?.then(|| reader.read_integer(field)).transpose()
}
