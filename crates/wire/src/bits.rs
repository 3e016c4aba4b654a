//! Bit streams, least significant bit first, with fixed-width, Rice and Exp-Golomb codes.

use crate::DecodeError;

/// A Rice quotient of this size escapes to an Exp-Golomb code, which bounds the cost of an outlier.
const RICE_ESCAPE_QUOTIENT: u32 = 12;

/// Maps 0, -1, 1, -2 … to 0, 1, 2, 3 …
#[inline]
pub fn encode_zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

#[inline]
pub fn decode_zigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

/// Returns the number of bits that `value` needs, which is 0 for 0.
#[inline]
pub fn count_significant_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// Returns the length of the code that `BitWriter::write_rice` writes.
#[inline]
pub fn count_rice_bits(value: u64, parameter: u32) -> u32 {
    match value >> parameter {
        quotient if quotient < u64::from(RICE_ESCAPE_QUOTIENT) => quotient as u32 + 1 + parameter,
        quotient => RICE_ESCAPE_QUOTIENT + 2 * count_significant_bits(quotient) + parameter,
    }
}

#[inline]
fn mask_low_bits(value: u64, width: u32) -> u64 {
    value & ((1 << width) - 1)
}

/// Reads fewer than 8 bytes. It is out of line, so that the readers are small enough to inline.
#[cold]
#[inline(never)]
fn read_short_word(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

#[derive(Debug, Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    pending: u64,
    /// Below 32 between calls.
    pending_width: u32,
}

impl BitWriter {
    /// Starts a stream that follows `prefix`.
    pub fn new(prefix: Vec<u8>) -> Self {
        Self { bytes: prefix, pending: 0, pending_width: 0 }
    }

    /// Writes the low `width` bits of `value`. `width` is at most 64.
    #[inline]
    pub fn write_bits(&mut self, value: u64, width: u32) {
        if width > 32 {
            self.write_word(value, 32);
            self.write_word(value >> 32, width - 32);
        } else {
            self.write_word(value, width);
        }
    }

    #[inline]
    fn write_word(&mut self, value: u64, width: u32) {
        self.pending |= mask_low_bits(value, width) << self.pending_width;
        self.pending_width += width;
        if self.pending_width >= 32 {
            self.bytes.extend_from_slice(&(self.pending as u32).to_le_bytes());
            self.pending >>= 32;
            self.pending_width -= 32;
        }
    }

    #[inline]
    pub fn write_bool(&mut self, value: bool) {
        self.write_word(value.into(), 1);
    }

    /// Writes the bit length of `value` in unary, then its bits below the top one. 0 takes one bit.
    #[inline]
    pub fn write_exp_golomb(&mut self, value: u64) {
        let width = count_significant_bits(value);
        self.write_bits(0, width);
        self.write_bool(true);
        self.write_bits(value, width.saturating_sub(1));
    }

    #[inline]
    pub fn write_signed(&mut self, value: i64) {
        self.write_exp_golomb(encode_zigzag(value));
    }

    /// Writes `value >> parameter` in unary, then the low `parameter` bits. `parameter` is below 64.
    #[inline]
    pub fn write_rice(&mut self, value: u64, parameter: u32) {
        let quotient = value >> parameter;
        if quotient < u64::from(RICE_ESCAPE_QUOTIENT) {
            self.write_word(1 << quotient, quotient as u32 + 1);
        } else {
            self.write_word(0, RICE_ESCAPE_QUOTIENT);
            self.write_exp_golomb(quotient);
        }
        self.write_bits(value, parameter);
    }

    /// Equals `write_rice` on each of `values`, with one store and no branch for a short code.
    pub fn write_rice_values(&mut self, values: &[u64], parameter: u32) {
        const BATCH_LENGTH: usize = 32;
        const MAX_BATCH_PARAMETER: u32 = 32 - RICE_ESCAPE_QUOTIENT;
        let mut remaining = values;
        while !remaining.is_empty() {
            let mut buffer = [0; 4 * BATCH_LENGTH + 16];
            let (mut pending, mut width, mut length) = (self.pending, self.pending_width, 0);
            let is_short = |&&value: &&u64| {
                value >> parameter < RICE_ESCAPE_QUOTIENT.into() && parameter <= MAX_BATCH_PARAMETER
            };
            let mut count = 0;
            for &value in remaining.iter().take(BATCH_LENGTH).take_while(is_short) {
                let quotient = (value >> parameter) as u32;
                pending |= (mask_low_bits(value, parameter) << 1 | 1) << (width + quotient);
                width += quotient + 1 + parameter;
                buffer[length..length + 8].copy_from_slice(&pending.to_le_bytes());
                (length, pending) = (length + width as usize / 8, pending >> (width & !7));
                (width, count) = (width % 8, count + 1);
            }
            self.bytes.extend_from_slice(&buffer[..length]);
            (self.pending, self.pending_width) = (pending, width);
            if count < BATCH_LENGTH.min(remaining.len()) {
                self.write_rice(remaining[count], parameter);
                count += 1;
            }
            remaining = &remaining[count..];
        }
    }

    /// Pads the last byte with zeros.
    pub fn finish(mut self) -> Vec<u8> {
        let byte_count = self.pending_width.div_ceil(8) as usize;
        self.bytes.extend_from_slice(&self.pending.to_le_bytes()[..byte_count]);
        self.bytes
    }
}

#[derive(Debug)]
pub struct BitReader<'a> {
    bytes: &'a [u8],
    bit_offset: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, bit_offset: 0 }
    }

    pub fn count_remaining_bits(&self) -> usize {
        self.bytes.len() * 8 - self.bit_offset
    }

    /// Returns the next 57 bits or more, with zeros past the end of the input.
    #[inline]
    fn peek_word(&self) -> u64 {
        let tail = &self.bytes[self.bit_offset / 8..];
        let word =
            tail.first_chunk().map_or_else(|| read_short_word(tail), |&b| u64::from_le_bytes(b));
        word >> (self.bit_offset % 8)
    }

    #[inline]
    fn skip_bits(&mut self, width: u32) -> Result<(), DecodeError> {
        if width as usize > self.count_remaining_bits() {
            return Err(DecodeError::Truncated);
        }
        self.bit_offset += width as usize;
        Ok(())
    }

    /// `width` is at most 64.
    #[inline]
    pub fn read_bits(&mut self, width: u32) -> Result<u64, DecodeError> {
        if width > 56 {
            return Ok(self.read_word(32)? | self.read_word(width - 32)? << 32);
        }
        self.read_word(width)
    }

    #[inline]
    fn read_word(&mut self, width: u32) -> Result<u64, DecodeError> {
        let value = mask_low_bits(self.peek_word(), width);
        self.skip_bits(width).map(|()| value)
    }

    #[inline]
    pub fn read_bool(&mut self) -> Result<bool, DecodeError> {
        Ok(self.read_word(1)? == 1)
    }

    #[inline]
    pub fn read_exp_golomb(&mut self) -> Result<u64, DecodeError> {
        let mut width = self.peek_word().trailing_zeros().min(32);
        self.skip_bits(width)?;
        if width == 32 {
            let extra_width = self.peek_word().trailing_zeros().min(32);
            self.skip_bits(extra_width)?;
            width += extra_width;
        }
        if !self.read_bool()? {
            return Err(DecodeError::InvalidField("Exp-Golomb length"));
        }
        match width.checked_sub(1) {
            None => Ok(0),
            Some(low_width) => Ok(1 << low_width | self.read_bits(low_width)?),
        }
    }

    #[inline]
    pub fn read_signed(&mut self) -> Result<i64, DecodeError> {
        self.read_exp_golomb().map(decode_zigzag)
    }

    /// Reads an Exp-Golomb code that must fit in `T`. `field` names it in the error.
    pub fn read_integer<T: TryFrom<u64>>(&mut self, field: &'static str) -> Result<T, DecodeError> {
        T::try_from(self.read_exp_golomb()?).map_err(|_| DecodeError::InvalidField(field))
    }

    /// `parameter` is below 64.
    #[inline]
    pub fn read_rice(&mut self, parameter: u32) -> Result<u64, DecodeError> {
        let word = self.peek_word();
        let quotient = word.trailing_zeros();
        if quotient >= RICE_ESCAPE_QUOTIENT || RICE_ESCAPE_QUOTIENT + parameter > 56 {
            return self.read_long_rice(parameter);
        }
        self.skip_bits(quotient + 1 + parameter)?;
        Ok(u64::from(quotient) << parameter | mask_low_bits(word >> (quotient + 1), parameter))
    }

    #[inline(never)]
    fn read_long_rice(&mut self, parameter: u32) -> Result<u64, DecodeError> {
        let zero_count = self.peek_word().trailing_zeros();
        let quotient = if zero_count < RICE_ESCAPE_QUOTIENT {
            self.skip_bits(zero_count + 1)?;
            u64::from(zero_count)
        } else {
            self.skip_bits(RICE_ESCAPE_QUOTIENT)?;
            self.read_exp_golomb()?
        };
        Ok(quotient << parameter | self.read_bits(parameter)?)
    }

    /// Equals `read_rice` for each of `values`, and takes several short codes from one load.
    pub fn read_rice_values(
        &mut self,
        values: &mut [u64],
        parameter: u32,
    ) -> Result<(), DecodeError> {
        let batch_length = (56 / (RICE_ESCAPE_QUOTIENT + parameter)).max(1) as usize;
        for batch in values.chunks_mut(batch_length) {
            let (mut word, mut width, mut count) = (self.peek_word(), 0, 0);
            while count < batch.len() {
                let quotient = word.trailing_zeros();
                if quotient >= RICE_ESCAPE_QUOTIENT || RICE_ESCAPE_QUOTIENT + parameter > 56 {
                    break;
                }
                let low_bits = mask_low_bits(word >> (quotient + 1), parameter);
                batch[count] = u64::from(quotient) << parameter | low_bits;
                word >>= quotient + 1 + parameter;
                (width, count) = (width + quotient + 1 + parameter, count + 1);
            }
            self.skip_bits(width)?;
            for value in &mut batch[count..] {
                *value = self.read_rice(parameter)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn every_code_round_trips(fields in prop::collection::vec((any::<u64>(), 0..64u32, 0..64u32), 0..40)) {
            let mut writer = BitWriter::default();
            for &(bits, shift, parameter) in &fields {
                writer.write_bits(bits >> shift, 64 - shift);
                writer.write_exp_golomb(bits >> shift);
                writer.write_rice(bits >> shift, parameter);
                writer.write_signed(bits as i64 >> shift);
            }
            let bytes = writer.finish();
            let mut reader = BitReader::new(&bytes);
            for &(bits, shift, parameter) in &fields {
                prop_assert_eq!(reader.read_bits(64 - shift), Ok(bits >> shift));
                prop_assert_eq!(reader.read_exp_golomb(), Ok(bits >> shift));
                let bits_before = reader.count_remaining_bits();
                prop_assert_eq!(reader.read_rice(parameter), Ok(bits >> shift));
                let code_length = bits_before - reader.count_remaining_bits();
                prop_assert_eq!(code_length, count_rice_bits(bits >> shift, parameter) as usize);
                prop_assert_eq!(reader.read_signed(), Ok(bits as i64 >> shift));
            }
            prop_assert!(reader.count_remaining_bits() < 8);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn batches_of_rice_codes_equal_single_ones(
            fields in prop::collection::vec((any::<u64>(), 0..7u32), 0..100),
            parameter in 0..58u32,
            prefix_width in 0..64u32,
        ) {
            let values: Vec<u64> =
                fields.iter().map(|&(bits, extra)| mask_low_bits(bits, parameter + extra / 2 + extra / 6)).collect();
            let [mut single, mut batch] = [(); 2].map(|()| BitWriter::default());
            [&mut single, &mut batch].into_iter().for_each(|writer| writer.write_bits(!0, prefix_width));
            values.iter().for_each(|&value| single.write_rice(value, parameter));
            batch.write_rice_values(&values, parameter);
            let bytes = batch.finish();
            prop_assert_eq!(&bytes, &single.finish());
            let (mut reader, mut decoded) = (BitReader::new(&bytes), vec![0; values.len()]);
            reader.read_bits(prefix_width)?;
            reader.read_rice_values(&mut decoded, parameter)?;
            prop_assert_eq!(decoded, values);
        }
    }

    #[test]
    fn reading_past_the_end_is_an_error() {
        assert_eq!(BitReader::new(&[0xFF]).read_bits(9), Err(DecodeError::Truncated));
        assert!(BitReader::new(&[0; 16]).read_exp_golomb().is_err());
    }
}
