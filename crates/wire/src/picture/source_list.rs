//! The sources that the tracks of one block have gained.

use std::collections::BTreeMap;

use trackmesh_types::{NodeId, Source};

use super::column::{decode_residual, encode_residual, read_column, write_column};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter, count_significant_bits},
};

const TRACK_NUMBER_WIDTH: u32 = 16;

#[derive(Clone, Copy, Debug, Default)]
pub enum SourceCoding {
    #[default]
    Plain,
    /// For neighbouring tracks, which share few radars. It takes under half the bits there.
    Dictionary,
}

impl SourceCoding {
    pub fn write_sources(self, writer: &mut BitWriter, sources: &[Source]) {
        match self {
            Self::Plain => {
                write_boots(writer, sources.iter().map(|source| (source.radar, source.boot)));
                sources
                    .iter()
                    .for_each(|it| writer.write_bits(it.number.into(), TRACK_NUMBER_WIDTH));
            }
            Self::Dictionary if sources.is_empty() => {}
            Self::Dictionary => write_with_dictionary(writer, sources),
        }
    }

    /// Appends `count` sources, each of which takes at least one bit.
    pub fn read_sources(
        self,
        reader: &mut BitReader,
        count: usize,
        sources: &mut Vec<Source>,
    ) -> Result<(), DecodeError> {
        match self {
            Self::Plain => read_boots(reader, count)?.into_iter().try_for_each(|(radar, boot)| {
                let number = reader.read_bits(TRACK_NUMBER_WIDTH)? as u16;
                sources.push(Source { radar, boot, number });
                Ok(())
            }),
            Self::Dictionary if count == 0 => Ok(()),
            Self::Dictionary => read_with_dictionary(reader, count, sources),
        }
    }
}

fn write_boots(writer: &mut BitWriter, boots: impl Iterator<Item = (NodeId, u32)>) {
    let mut previous_boot = 0;
    let (radars, boots): (Vec<u64>, Vec<u64>) = boots
        .map(|(radar, boot)| {
            (
                u64::from(radar.0),
                encode_residual(boot, std::mem::replace(&mut previous_boot, boot.into())),
            )
        })
        .unzip();
    write_column(writer, &radars);
    write_column(writer, &boots);
}

fn read_boots(reader: &mut BitReader, count: usize) -> Result<Vec<(NodeId, u32)>, DecodeError> {
    let (mut radars, mut boots, mut boot) = (Vec::new(), Vec::new(), 0u32);
    read_column(reader, count, &mut radars)?;
    read_column(reader, count, &mut boots)?;
    let decode = |(radar, residual)| {
        boot = decode_residual(residual, boot.into()) as u32;
        (NodeId(radar as u16), boot)
    };
    Ok(radars.into_iter().zip(boots).map(decode).collect())
}

/// Lists each boot once, with the width of its track numbers. The sources of a track ascend, so each
/// one names its boot by the cyclic distance from that of the last source.
fn write_with_dictionary(writer: &mut BitWriter, sources: &[Source]) {
    let mut widths = BTreeMap::new();
    for source in sources {
        let width = widths.entry((source.radar, source.boot)).or_insert(1);
        *width = count_significant_bits(source.number.into()).max(*width);
    }
    writer.write_exp_golomb(widths.len() as u64 - 1);
    write_boots(writer, widths.keys().copied());
    widths.values().for_each(|&width| writer.write_bits((width - 1).into(), 4));
    let (entries, mut next_index) = (Vec::from_iter(widths), 0);
    let find_index = |it: &Source| entries.partition_point(|&(key, _)| key < (it.radar, it.boot));
    let indexes = Vec::from_iter(sources.iter().map(find_index));
    let gaps = indexes.iter().map(|&index| {
        ((index + entries.len() - std::mem::replace(&mut next_index, index + 1)) % entries.len())
            as u64
    });
    write_column(writer, &Vec::from_iter(gaps));
    for (source, index) in sources.iter().zip(indexes) {
        writer.write_bits(source.number.into(), entries[index].1);
    }
}

fn read_with_dictionary(
    reader: &mut BitReader,
    count: usize,
    sources: &mut Vec<Source>,
) -> Result<(), DecodeError> {
    let last_index: usize = reader.read_integer("boot count")?;
    if last_index >= count {
        return Err(DecodeError::InvalidField("boot count"));
    }
    let boots = read_boots(reader, last_index + 1)?;
    let widths: Vec<_> = boots.iter().map(|_| reader.read_bits(4)).collect::<Result<_, _>>()?;
    let (mut gaps, mut next_index) = (Vec::new(), 0usize);
    read_column(reader, count, &mut gaps)?;
    for gap in gaps {
        let index = next_index.wrapping_add(gap as usize) % boots.len();
        let ((radar, boot), number) = (boots[index], reader.read_bits(widths[index] as u32 + 1)?);
        sources.push(Source { radar, boot, number: number as u16 });
        next_index = index + 1;
    }
    Ok(())
}
