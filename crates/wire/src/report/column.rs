//! Columns of integers and of positive scale values, with parameters fitted to each column.

use super::MAX_ROW_COUNT;
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter, count_significant_bits, decode_zigzag, encode_zigzag},
};

/// A Rice code takes a bit a row. If at most one row in this many differs from the base, the column
/// lists only those rows.
const SPARSE_RATIO: usize = 5;
const MIN_SPARSE_ROW_COUNT: usize = 24;

/// The expected shape of a column, which selects its code.
#[derive(Clone, Copy)]
pub enum Distribution {
    /// Fixed width above the minimum.
    Uniform,
    /// Rice code above the minimum.
    Geometric,
    /// Rice code around the mean.
    Peaked,
}

pub fn write_column(
    writer: &mut BitWriter,
    distribution: Distribution,
    values: impl Iterator<Item = i64>,
) {
    let values: Vec<i64> = values.collect();
    let (Some(&min), Some(&max)) = (values.iter().min(), values.iter().max()) else { return };
    let base = match distribution {
        Distribution::Uniform | Distribution::Geometric => min,
        Distribution::Peaked => {
            let mean = values.iter().map(|&value| value as f64).sum::<f64>() / values.len() as f64;
            (mean.round() as i64).clamp(min, max)
        }
    };
    writer.write_signed(base);
    writer.write_bool(min == max);
    if min == max {
        return;
    }
    if !matches!(distribution, Distribution::Uniform) {
        let exceptions = || (0..).zip(&values).filter(|&(_, &value)| value != base);
        let is_sparse = values.len() >= MIN_SPARSE_ROW_COUNT
            && exceptions().count() * SPARSE_RATIO <= values.len();
        writer.write_bool(is_sparse);
        if is_sparse {
            let indices: Vec<u64> = exceptions().map(|(index, _)| index).collect();
            write_sorted(writer, indices.into_iter());
            let offsets = exceptions().map(|(_, &value)| encode_offset(distribution, value, base));
            return offsets.for_each(|offset| writer.write_exp_golomb(offset - 1));
        }
    }
    let offsets = values.iter().map(|&value| encode_offset(distribution, value, base));
    if let Distribution::Uniform = distribution {
        let width = count_significant_bits(max.wrapping_sub(min) as u64);
        writer.write_exp_golomb((width - 1).into());
        offsets.for_each(|offset| writer.write_bits(offset, width));
    } else {
        // The mean bit length, unlike the mean value, is robust against an outlier.
        let bit_count: u32 = offsets.clone().map(count_significant_bits).sum();
        let parameter = (4 * bit_count / values.len() as u32).saturating_sub(1).min(255) / 4;
        writer.write_exp_golomb(parameter.into());
        offsets.for_each(|offset| writer.write_rice(offset, parameter));
    }
}

fn encode_offset(distribution: Distribution, value: i64, base: i64) -> u64 {
    match distribution {
        Distribution::Uniform | Distribution::Geometric => value.wrapping_sub(base) as u64,
        Distribution::Peaked => encode_zigzag(value.wrapping_sub(base)),
    }
}

/// Adds the offsets of a sparse column to `values`.
fn read_exceptions(
    reader: &mut BitReader,
    distribution: Distribution,
    values: &mut [i64],
) -> Result<(), DecodeError> {
    // The limit also bounds the recursion, since the indices are a column again.
    for index in read_sorted_up_to(reader, values.len() / SPARSE_RATIO)? {
        let value = values.get_mut(index as usize).ok_or(DecodeError::InvalidField("row index"))?;
        let offset = reader.read_exp_golomb()?.wrapping_add(1);
        *value = value.wrapping_add(match distribution {
            Distribution::Peaked => decode_zigzag(offset),
            _ => offset as i64,
        });
    }
    Ok(())
}

pub fn read_column(
    reader: &mut BitReader,
    distribution: Distribution,
    row_count: usize,
) -> Result<Vec<i64>, DecodeError> {
    if row_count == 0 {
        return Ok(Vec::new());
    }
    let mut values = vec![reader.read_signed()?; row_count];
    if reader.read_bool()? {
        return Ok(values);
    }
    if !matches!(distribution, Distribution::Uniform) && reader.read_bool()? {
        read_exceptions(reader, distribution, &mut values)?;
        return Ok(values);
    }
    let parameter = reader.read_exp_golomb()?.min(63) as u32;
    for value in &mut values {
        *value = value.wrapping_add(match distribution {
            Distribution::Uniform => reader.read_bits(parameter + 1)? as i64,
            Distribution::Geometric => reader.read_rice(parameter)? as i64,
            Distribution::Peaked => decode_zigzag(reader.read_rice(parameter)?),
        });
    }
    Ok(values)
}

/// Writes a count, the first value and the gaps. Unsorted values round-trip too, in more bits.
pub fn write_sorted(writer: &mut BitWriter, values: impl Iterator<Item = u64>) {
    let values: Vec<u64> = values.collect();
    writer.write_exp_golomb(values.len() as u64);
    if let Some(&first) = values.first() {
        writer.write_exp_golomb(first);
        let gaps = values.windows(2).map(|pair| pair[1].wrapping_sub(pair[0]) as i64);
        write_column(writer, Distribution::Geometric, gaps);
    }
}

pub fn read_sorted(reader: &mut BitReader) -> Result<Vec<u64>, DecodeError> {
    read_sorted_up_to(reader, MAX_ROW_COUNT)
}

fn read_sorted_up_to(reader: &mut BitReader, max_count: usize) -> Result<Vec<u64>, DecodeError> {
    let count: usize = reader.read_integer("row count")?;
    if count > max_count {
        return Err(DecodeError::InvalidField("row count"));
    }
    let Some(gap_count) = count.checked_sub(1) else { return Ok(Vec::new()) };
    let mut value = reader.read_exp_golomb()?;
    let gaps = read_column(reader, Distribution::Geometric, gap_count)?;
    let values = std::iter::once(0).chain(gaps).map(|gap| {
        value = value.wrapping_add(gap as u64);
        value
    });
    Ok(values.collect())
}

/// Rounds positive values to floats with `MANTISSA_BITS`. The code of 1.0 is 0.
pub struct Scale<const MANTISSA_BITS: u32>;

impl<const MANTISSA_BITS: u32> Scale<MANTISSA_BITS> {
    const SHIFT: u32 = 23 - MANTISSA_BITS;
    const BITS_OF_ONE: i64 = 1f32.to_bits() as i64;
    /// Values are limited to 2^-30..=2^30.
    const MAX_CODE: i64 = 30 << MANTISSA_BITS;

    pub fn encode(value: f64) -> i64 {
        let bits = i64::from((value as f32).abs().to_bits()) + (1 << (Self::SHIFT - 1));
        ((bits - Self::BITS_OF_ONE) >> Self::SHIFT).clamp(-Self::MAX_CODE, Self::MAX_CODE)
    }

    pub fn decode(code: i64) -> f64 {
        let code = code.clamp(-Self::MAX_CODE, Self::MAX_CODE);
        f32::from_bits(((code << Self::SHIFT) + Self::BITS_OF_ONE) as u32).into()
    }

    pub fn write_column(writer: &mut BitWriter, values: impl Iterator<Item = f64>) {
        write_column(writer, Distribution::Peaked, values.map(Self::encode));
    }

    pub fn read_column(reader: &mut BitReader, row_count: usize) -> Result<Vec<f64>, DecodeError> {
        Ok(read_column(reader, Distribution::Peaked, row_count)?
            .into_iter()
            .map(Self::decode)
            .collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn mostly_equal_columns_round_trip(
            values in prop::collection::vec(
                prop_oneof![40 => Just(0), 4 => -2..3i64, 1 => any::<i64>()], 0..300,
            ),
        ) {
            for distribution in [Distribution::Uniform, Distribution::Geometric, Distribution::Peaked] {
                let mut writer = BitWriter::default();
                write_column(&mut writer, distribution, values.iter().copied());
                let decoded = read_column(&mut BitReader::new(&writer.finish()), distribution, values.len());
                prop_assert_eq!(decoded.as_ref(), Ok(&values));
            }
        }
    }

    #[test]
    fn consecutive_indices_with_few_gaps_take_under_a_quarter_bit_each() {
        let mut writer = BitWriter::default();
        write_sorted(&mut writer, (0..1000).filter(|index| index % 50 != 7));
        assert!(writer.finish().len() * 8 < 250);
    }
}
