//! Columns of integers and of positive scale values, with parameters fitted to each column.

use std::{hint::select_unpredictable, mem::replace};

use smallvec::SmallVec;

use super::row_count::MAX_ROW_COUNT;
use crate::{
    DecodeError,
    bits::{
        BitReader, BitWriter, count_rice_bits, count_significant_bits, decode_zigzag, encode_zigzag,
    },
};

/// A Rice code takes a bit a row. If at most one row in this many differs from the others, the column
/// lists only those rows.
const SPARSE_RATIO: usize = 5;
const MIN_SPARSE_ROW_COUNT: usize = 24;

/// Holds a column of one frame on the stack. Each new allocation would miss the caches.
type ColumnBuffer = SmallVec<[u64; 512]>;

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
    let mut buffer = ColumnBuffer::new();
    buffer.extend(values.map(i64::cast_unsigned));
    write_column_values(writer, distribution, &mut buffer);
}

/// Overwrites `buffer`, which holds the bits of signed values.
fn write_column_values(writer: &mut BitWriter, distribution: Distribution, buffer: &mut [u64]) {
    let values = buffer.iter().map(|bits| bits.cast_signed());
    let Some(first) = values.clone().next() else { return };
    let (min, max) =
        values.clone().fold((first, first), |(min, max), value| (min.min(value), max.max(value)));
    let base = match distribution {
        Distribution::Uniform | Distribution::Geometric => min,
        Distribution::Peaked if min == max => min,
        Distribution::Peaked => {
            let mean = values.clone().map(|value| value as f64).sum::<f64>() / values.len() as f64;
            (mean.round() as i64).clamp(min, max)
        }
    };
    let may_be_sparse = min != max && values.len() >= MIN_SPARSE_ROW_COUNT;
    if may_be_sparse && !matches!(distribution, Distribution::Uniform) {
        let usual = find_majority_value(values.clone());
        let exceptions = || (0..).zip(values.clone()).filter(|&(_, value)| value != usual);
        if values.clone().filter(|&value| value != usual).count() * SPARSE_RATIO <= values.len() {
            write_large(writer, encode_zigzag(usual));
            writer.write_bits(0b10, 2);
            write_sorted(writer, exceptions().map(|(index, _)| index));
            let offsets = exceptions().map(|(_, value)| encode_zigzag(usual.wrapping_sub(value)));
            return offsets.for_each(|offset| writer.write_exp_golomb(offset - 1));
        }
    }
    write_large(writer, encode_zigzag(base));
    if values.len() == 1 {
        return;
    }
    writer.write_bool(min == max);
    if min == max {
        return;
    }
    let offsets = buffer;
    offsets.iter_mut().for_each(|bits| *bits = encode_offset(distribution, *bits as i64, base));
    if let Distribution::Uniform = distribution {
        let width = count_significant_bits(max.wrapping_sub(min) as u64);
        writer.write_exp_golomb((width - 1).into());
        offsets.iter().for_each(|&offset| writer.write_bits(offset, width));
    } else {
        let parameter = fit_rice_parameter(offsets);
        writer.write_bool(false);
        writer.write_exp_golomb(parameter.into());
        writer.write_rice_values(offsets, parameter);
    }
}

/// Returns the value of over half of `values`, if there is one (Boyer and Moore).
fn find_majority_value(values: impl Iterator<Item = i64>) -> i64 {
    // Without branches, which the values of a column would not let the processor predict.
    let count_vote = |(candidate, lead): (i64, i32), value: i64| {
        let candidate = select_unpredictable(lead == 0, value, candidate);
        (candidate, lead + 2 * i32::from(value == candidate) - 1)
    };
    values.fold((0, 0), count_vote).0
}

fn fit_rice_parameter(offsets: &[u64]) -> u32 {
    // The mean bit length, unlike the mean value, is robust against an outlier.
    let bit_count: u32 = offsets.iter().copied().map(count_significant_bits).sum();
    let mean_length = (bit_count / offsets.len() as u32).min(63);
    let count_bits =
        |&parameter: &u32| offsets.iter().map(|&o| count_rice_bits(o, parameter)).sum::<u32>();
    (mean_length.saturating_sub(1)..=(mean_length + 1).min(63)).min_by_key(count_bits).unwrap_or(0)
}

/// Writes an Elias delta code, which is shorter than an Exp-Golomb code from 32 on.
pub fn write_large(writer: &mut BitWriter, value: u64) {
    let width = count_significant_bits(value);
    writer.write_exp_golomb(width.into());
    writer.write_bits(value, width.saturating_sub(1));
}

pub fn read_large(reader: &mut BitReader) -> Result<u64, DecodeError> {
    match reader.read_exp_golomb()? {
        0 => Ok(0),
        width @ ..=64 => Ok(1 << (width - 1) | reader.read_bits(width as u32 - 1)?),
        _ => Err(DecodeError::InvalidField("integer width")),
    }
}

fn encode_offset(distribution: Distribution, value: i64, base: i64) -> u64 {
    match distribution {
        Distribution::Uniform | Distribution::Geometric => value.wrapping_sub(base) as u64,
        Distribution::Peaked => encode_zigzag(value.wrapping_sub(base)),
    }
}

/// Adds the offsets of a sparse column to `values`.
fn read_exceptions(reader: &mut BitReader, values: &mut [i64]) -> Result<(), DecodeError> {
    // The limit also bounds the recursion, since the indices are a column again.
    for index in read_sorted_up_to(reader, values.len() / SPARSE_RATIO)? {
        let value = values.get_mut(index as usize).ok_or(DecodeError::InvalidField("row index"))?;
        let offset = reader.read_exp_golomb()?.wrapping_add(1);
        *value = value.wrapping_sub(decode_zigzag(offset));
    }
    Ok(())
}

pub fn read_column(
    reader: &mut BitReader,
    distribution: Distribution,
    row_count: usize,
) -> Result<Vec<i64>, DecodeError> {
    let mut values = Vec::new();
    read_column_into(reader, distribution, row_count, &mut values).map(|()| values)
}

/// Like `read_column`, and replaces the content of `values`.
pub fn read_column_into(
    reader: &mut BitReader,
    distribution: Distribution,
    row_count: usize,
    values: &mut Vec<i64>,
) -> Result<(), DecodeError> {
    values.clear();
    if row_count == 0 {
        return Ok(());
    }
    values.resize(row_count, decode_zigzag(read_large(reader)?));
    if row_count == 1 || reader.read_bool()? {
        return Ok(());
    }
    if !matches!(distribution, Distribution::Uniform) && reader.read_bool()? {
        return read_exceptions(reader, values);
    }
    let parameter = reader.read_exp_golomb()?.min(63) as u32;
    for value in values {
        *value = value.wrapping_add(match distribution {
            Distribution::Uniform => reader.read_bits(parameter + 1)? as i64,
            Distribution::Geometric => reader.read_rice(parameter)? as i64,
            Distribution::Peaked => decode_zigzag(reader.read_rice(parameter)?),
        });
    }
    Ok(())
}

/// Writes a count, the first value and the gaps. Unsorted values round-trip too, in more bits.
pub fn write_sorted(writer: &mut BitWriter, values: impl Iterator<Item = u64>) {
    let (mut gaps, mut previous) = (ColumnBuffer::new(), 0);
    gaps.extend(values.map(|value| value.wrapping_sub(replace(&mut previous, value))));
    writer.write_exp_golomb(gaps.len() as u64);
    if let Some((first, gaps)) = gaps.split_first_mut() {
        write_large(writer, *first);
        write_column_values(writer, Distribution::Geometric, gaps);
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
    let mut value = read_large(reader)?;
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
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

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

    #[test]
    fn a_repeated_index_leaves_the_other_gaps_free() {
        let mut writer = BitWriter::default();
        write_sorted(&mut writer, (0..500).chain(499..1000));
        assert!(writer.finish().len() < 10);
    }
}
