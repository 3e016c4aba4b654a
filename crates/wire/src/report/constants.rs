//! The values that hold for a whole message. They travel as changes since its newest base.

use super::column::{read_large, write_large};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter, decode_zigzag, encode_zigzag},
};

/// The quantized constants of a message, in the order in which each message of its kind has them.
/// They form groups of values that mostly change together, and an unchanged group takes one bit.
#[derive(Default)]
pub struct Constants {
    /// Those of this message up to `cursor`, and those of its base from there on.
    values: Vec<i64>,
    cursor: usize,
}

impl Constants {
    /// Any value that `base_values` lacks is 0.
    pub fn new(base_values: &[i64]) -> Self {
        Self { values: base_values.to_vec(), cursor: 0 }
    }

    pub fn into_values(self) -> Vec<i64> {
        self.values
    }

    pub fn write_group<const N: usize>(&mut self, writer: &mut BitWriter, group: [i64; N]) {
        let previous = std::mem::replace(self.take_group(), group);
        writer.write_bool(group != previous);
        if group != previous {
            for (value, old_value) in group.into_iter().zip(previous) {
                write_large(writer, encode_zigzag(value.wrapping_sub(old_value)));
            }
        }
    }

    pub fn read_group<const N: usize>(
        &mut self,
        reader: &mut BitReader,
    ) -> Result<[i64; N], DecodeError> {
        let group = self.take_group::<N>();
        if reader.read_bool()? {
            for value in group.iter_mut() {
                *value = value.wrapping_add(decode_zigzag(read_large(reader)?));
            }
        }
        Ok(*group)
    }

    fn take_group<const N: usize>(&mut self) -> &mut [i64; N] {
        self.cursor += N;
        self.values.resize(self.values.len().max(self.cursor), 0);
        self.values[..self.cursor].last_chunk_mut().expect("`cursor` is at least `N`")
    }
}
