//! Columns of integers, each with the code that suits its values.

use crate::{
    DecodeError,
    bits::{BitReader, BitWriter, count_significant_bits, decode_zigzag, encode_zigzag},
};

const RICE_PARAMETER_WIDTH: u32 = 6;
const DENSE_MODE: u64 = 0;

#[inline]
pub fn encode_residual(value: impl Into<i64>, prediction: i64) -> u64 {
    encode_zigzag(value.into().wrapping_sub(prediction))
}

/// Inverts `encode_residual`. Callers truncate the result, so every residual is valid.
#[inline]
pub fn decode_residual(residual: u64, prediction: i64) -> i64 {
    prediction.wrapping_add(decode_zigzag(residual))
}

/// Writes `values` without their count: all of them if most are non-zero, else only those.
pub fn write_column(writer: &mut BitWriter, values: &[u64]) {
    if values.is_empty() {
        return;
    }
    let nonzero_count = values.iter().filter(|&&value| value != 0).count();
    if nonzero_count * 5 > values.len() * 2 {
        writer.write_exp_golomb(DENSE_MODE);
        let parameter = write_rice_parameter(writer, values.iter().copied(), values.len());
        writer.write_rice_values(values, parameter);
        return;
    }
    writer.write_exp_golomb(nonzero_count as u64 + 1);
    if nonzero_count == 0 {
        return;
    }
    let decremented = values.iter().map(|value| value.saturating_sub(1));
    let parameter = write_rice_parameter(writer, decremented, nonzero_count);
    let gap_parameter = compute_gap_parameter(values.len(), nonzero_count);
    let mut next_index = 0;
    for (index, value) in values.iter().enumerate().filter(|&(_, &value)| value != 0) {
        writer.write_rice((index - next_index) as u64, gap_parameter);
        writer.write_rice(value - 1, parameter);
        next_index = index + 1;
    }
}

/// Replaces the contents of `values` with a column of `length` values.
pub fn read_column(
    reader: &mut BitReader,
    length: usize,
    values: &mut Vec<u64>,
) -> Result<(), DecodeError> {
    values.clear();
    values.resize(length, 0);
    if length == 0 {
        return Ok(());
    }
    let mode: usize = reader.read_integer("column mode")?;
    if mode == 1 {
        return Ok(());
    }
    let parameter = reader.read_bits(RICE_PARAMETER_WIDTH)? as u32;
    if mode as u64 == DENSE_MODE {
        return reader.read_rice_values(values, parameter);
    }
    let gap_parameter = compute_gap_parameter(length, mode - 1);
    let mut next_index = 0usize;
    for _ in 1..mode {
        let index = next_index.saturating_add(reader.read_rice(gap_parameter)? as usize);
        let value = values.get_mut(index).ok_or(DecodeError::InvalidField("column index"))?;
        *value = reader.read_rice(parameter)?.wrapping_add(1);
        next_index = index + 1;
    }
    Ok(())
}

/// The mean bit length is near the optimal parameter and, unlike the mean, ignores outliers.
fn write_rice_parameter(
    writer: &mut BitWriter,
    values: impl Iterator<Item = u64>,
    value_count: usize,
) -> u32 {
    let bit_count: usize = values.map(|value| count_significant_bits(value) as usize).sum();
    let parameter = (bit_count / value_count).min(63) as u32;
    writer.write_bits(parameter.into(), RICE_PARAMETER_WIDTH);
    parameter
}

fn compute_gap_parameter(length: usize, nonzero_count: usize) -> u32 {
    count_significant_bits((length / nonzero_count) as u64 / 2).min(32)
}
