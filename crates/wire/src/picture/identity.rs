//! The change of one track's identity against its base. An unchanged identity has no record.

use std::sync::Arc;

use trackmesh_types::{
    Description, Distress, Identity, Transponder, TransponderId, TransponderStatus,
};

use super::sections::Version;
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

    pub fn read(reader: &mut BitReader, version: Version) -> Result<Self, DecodeError> {
        match reader.read_exp_golomb()? {
            0 => Ok(Self::Remove),
            1 => Ok(Self::SetTransponder(read_transponder(reader, version)?)),
            2 => {
                let transponder = read_transponder(reader, version)?;
                let description = read_description(reader)?;
                Ok(Self::Replace(Arc::new(Identity { transponder, description })))
            }
            _ => Err(DecodeError::InvalidField("identity edit")),
        }
    }
}

fn write_transponder(writer: &mut BitWriter, transponder: Option<Transponder>) {
    writer.write_bool(transponder.is_some());
    let Some(transponder) = transponder else { return };
    write_address(writer, transponder.id);
    writer.write_exp_golomb(transponder.status as u64);
    writer.write_bool(transponder.is_duplicate);
    writer.write_exp_golomb(match transponder.status {
        TransponderStatus::Silent if transponder.has_radar_squawk => 1,
        _ => transponder.offset_m.into(),
    });
    writer.write_bool(transponder.is_on_ground);
    writer.write_bool(transponder.is_altitude_geometric);
    writer.write_exp_golomb(transponder.distress.map_or(0, |distress| distress as u64));
    writer.write_bool(transponder.other_address.is_some());
    transponder.other_address.into_iter().for_each(|id| write_address(writer, id));
}

fn read_transponder(
    reader: &mut BitReader,
    version: Version,
) -> Result<Option<Transponder>, DecodeError> {
    if !reader.read_bool()? {
        return Ok(None);
    }
    let id = read_address(reader)?;
    let status = TransponderStatus::ALL.get(reader.read_integer::<usize>("transponder status")?);
    let status = *status.ok_or(DecodeError::InvalidField("transponder status"))?;
    let mut transponder = Transponder::new(id, status);
    transponder.is_duplicate = reader.read_bool()?;
    match (status, reader.read_integer("transponder offset")?) {
        (TransponderStatus::Silent, 1) => transponder.has_radar_squawk = true,
        (_, offset_m) => transponder.offset_m = offset_m,
    }
    if version >= Version::Three {
        transponder.is_on_ground = reader.read_bool()?;
        transponder.is_altitude_geometric = reader.read_bool()?;
        transponder.distress = match reader.read_exp_golomb()? {
            0 => None,
            1 => Some(Distress::Active),
            2 => Some(Distress::Test),
            _ => return Err(DecodeError::InvalidField("distress")),
        };
        transponder.other_address =
            reader.read_bool()?.then(|| read_address(reader)).transpose()?;
    }
    Ok(Some(transponder))
}

fn write_address(writer: &mut BitWriter, id: TransponderId) {
    let (TransponderId::Mmsi(address) | TransponderId::Icao(address)) = id;
    writer.write_bool(matches!(id, TransponderId::Icao(_)));
    writer.write_bits(address.into(), u32::BITS);
}

fn read_address(reader: &mut BitReader) -> Result<TransponderId, DecodeError> {
    let create_id = if reader.read_bool()? { TransponderId::Icao } else { TransponderId::Mmsi };
    Ok(create_id(reader.read_bits(u32::BITS)? as u32))
}

fn write_description(writer: &mut BitWriter, description: &Description) {
    let Description { name, callsign, squawk, length_m, .. } = description;
    for text in [name, callsign] {
        writer.write_exp_golomb(text.len() as u64);
        text.bytes().for_each(|byte| writer.write_bits(byte.into(), u8::BITS));
    }
    for number in [*squawk, description.encode_type_code().map(u16::from), *length_m] {
        writer.write_bool(number.is_some());
        number.into_iter().for_each(|number| writer.write_exp_golomb(number.into()));
    }
}

fn read_description(reader: &mut BitReader) -> Result<Description, DecodeError> {
    Ok(Description::from((
        read_text(reader)?,
        read_text(reader)?,
        read_optional(reader, "squawk")?,
        read_optional(reader, "ship type")?,
        read_optional(reader, "length")?,
    )))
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
