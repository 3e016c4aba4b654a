//! The edit that turns a base list into a new one: removed indexes and inserted indexes.

use std::cmp::Ordering;

use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

/// The largest number of tracks or radars in a picture.
pub const MAX_LIST_LENGTH: usize = 1 << 21;

/// Both lists ascend. `removed` indexes the base list, and `inserted` indexes the new list.
#[derive(Debug, Default)]
pub struct Alignment {
    pub removed: Vec<u64>,
    pub inserted: Vec<u64>,
}

impl Alignment {
    /// Appends the edit from `base` to `list`. It is minimal if both are sorted, and always exact.
    pub fn append_edit<T, K: Ord>(&mut self, base: &[T], list: &[T], get_key: impl Fn(&T) -> K) {
        let (mut base_index, mut index) = (0, 0);
        while let (Some(base_item), Some(item)) = (base.get(base_index), list.get(index)) {
            match get_key(base_item).cmp(&get_key(item)) {
                Ordering::Less => {
                    self.removed.push(base_index as u64);
                    base_index += 1;
                }
                Ordering::Greater => {
                    self.inserted.push(index as u64);
                    index += 1;
                }
                // The addresses in this loop depend on no comparison, so its loads overlap.
                Ordering::Equal => {
                    let pairs = base[base_index..].iter().zip(&list[index..]);
                    let count = pairs.take_while(|(old, new)| get_key(old) == get_key(new)).count();
                    (base_index, index) = (base_index + count, index + count);
                }
            }
        }
        self.removed.extend(base_index as u64..base.len() as u64);
        self.inserted.extend(index as u64..list.len() as u64);
    }
}

/// Replaces ascending indexes with the number of indexes that each skips.
pub fn convert_indexes_to_gaps(indexes: &mut [u64]) {
    let mut next_index = 0;
    for index in indexes {
        (*index, next_index) = (*index - next_index, *index + 1);
    }
}

/// Inverts `convert_indexes_to_gaps`, and checks that every index is below `length`.
pub fn convert_gaps_to_indexes(gaps: &mut [u64], length: usize) -> Result<(), DecodeError> {
    let mut next_index = 0u64;
    for gap in gaps {
        *gap = next_index.saturating_add(*gap);
        next_index = gap.saturating_add(1);
    }
    if next_index > length as u64 {
        return Err(DecodeError::InvalidField("list index"));
    }
    Ok(())
}

/// Where an item of the new list comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Provenance {
    /// The index in the base list.
    Kept(usize),
    /// The index among the inserted items.
    Inserted(usize),
}

/// Returns the provenance of each of the `length` items of the new list.
pub fn trace_items(
    mut removed: &[u64],
    inserted: &[u64],
    length: usize,
) -> impl Iterator<Item = Provenance> {
    let (mut base_index, mut inserted_count) = (0, 0);
    (0..length as u64).map(move |index| {
        if inserted.get(inserted_count) == Some(&index) {
            inserted_count += 1;
            return Provenance::Inserted(inserted_count - 1);
        }
        while removed.first() == Some(&(base_index as u64)) {
            (removed, base_index) = (&removed[1..], base_index + 1);
        }
        base_index += 1;
        Provenance::Kept(base_index - 1)
    })
}

/// The edit of a list of tracks or radars, with the IDs of the inserted ones.
#[derive(Debug, Default)]
pub struct IdEdit {
    pub base_length: usize,
    alignment: Alignment,
    pub inserted_ids: Vec<u64>,
}

impl IdEdit {
    pub fn compute<T>(base: &[T], list: &[T], get_id: impl Fn(&T) -> u64) -> Self {
        let mut alignment = Alignment::default();
        alignment.append_edit(base, list, &get_id);
        let inserted = alignment.inserted.iter();
        let inserted_ids = inserted.map(|&index| get_id(&list[index as usize])).collect();
        Self { base_length: base.len(), alignment, inserted_ids }
    }

    /// Extends this edit by that of the next slices of both lists.
    pub fn append_part(&mut self, part: &Self) {
        let (base_offset, offset) = (self.base_length as u64, self.count_items() as u64);
        let Alignment { removed, inserted } = &part.alignment;
        self.alignment.removed.extend(removed.iter().map(|index| base_offset + index));
        self.alignment.inserted.extend(inserted.iter().map(|index| offset + index));
        self.inserted_ids.extend(&part.inserted_ids);
        self.base_length += part.base_length;
    }

    pub fn count_items(&self) -> usize {
        self.base_length - self.alignment.removed.len() + self.inserted_ids.len()
    }

    pub fn trace_items(&self) -> impl Iterator<Item = Provenance> {
        trace_items(&self.alignment.removed, &self.alignment.inserted, self.count_items())
    }

    /// Returns the index in the base list before which the first item is inserted, or its length.
    pub fn find_first_insertion(&self) -> usize {
        let advance = |index, &removed: &u64| index + usize::from(removed as usize <= index);
        let to_base_index =
            |&index: &u64| self.alignment.removed.iter().fold(index as usize, advance);
        self.alignment.inserted.first().map_or(self.base_length, to_base_index)
    }

    /// Returns the new index of the item at `base_index`, unless the edit removes it.
    pub fn map_base_index(&self, base_index: usize) -> Option<usize> {
        let removed_count = self.alignment.removed.binary_search(&(base_index as u64)).err()?;
        let advance = |index, &inserted: &u64| index + usize::from(inserted as usize <= index);
        Some(self.alignment.inserted.iter().fold(base_index - removed_count, advance))
    }

    pub fn find_inserted_index(&self, id: u64) -> Option<usize> {
        let position = self.inserted_ids.iter().position(|&inserted_id| inserted_id == id)?;
        Some(self.alignment.inserted[position] as usize)
    }

    pub fn write(&self, writer: &mut BitWriter) {
        writer.write_exp_golomb(self.base_length as u64);
        for indexes in [&self.alignment.removed, &self.alignment.inserted] {
            let mut gaps = indexes.clone();
            convert_indexes_to_gaps(&mut gaps);
            writer.write_exp_golomb(gaps.len() as u64);
            gaps.iter().for_each(|&gap| writer.write_exp_golomb(gap));
        }
        let mut next_id = 0u64;
        for &id in &self.inserted_ids {
            writer.write_exp_golomb(id.wrapping_sub(next_id));
            next_id = id.wrapping_add(1);
        }
    }

    pub fn read(reader: &mut BitReader) -> Result<Self, DecodeError> {
        let base_length = read_list_length(reader)?;
        let mut removed = read_gaps(reader)?;
        convert_gaps_to_indexes(&mut removed, base_length)?;
        let mut inserted = read_gaps(reader)?;
        let length = base_length - removed.len() + inserted.len();
        convert_gaps_to_indexes(&mut inserted, length.min(MAX_LIST_LENGTH))?;
        let mut next_id = 0u64;
        let mut inserted_ids = Vec::with_capacity(inserted.len());
        for _ in &inserted {
            let id = next_id.wrapping_add(reader.read_exp_golomb()?);
            inserted_ids.push(id);
            next_id = id.wrapping_add(1);
        }
        Ok(Self { base_length, alignment: Alignment { removed, inserted }, inserted_ids })
    }
}

pub fn read_list_length(reader: &mut BitReader) -> Result<usize, DecodeError> {
    let length = reader.read_integer("list length")?;
    if length > MAX_LIST_LENGTH {
        Err(DecodeError::InvalidField("list length"))
    } else {
        Ok(length)
    }
}

fn read_gaps(reader: &mut BitReader) -> Result<Vec<u64>, DecodeError> {
    (0..read_list_length(reader)?).map(|_| reader.read_exp_golomb()).collect()
}
