//! The live sources of all radars in the root state, as edits of those in the base.

use std::{collections::BTreeMap, sync::Arc};

use trackmesh_types::{LiveSource, NodeId, SourceState, TrackNumber};

use super::{
    alignment::{
        Alignment, IdEdit, MAX_LIST_LENGTH, Provenance, convert_gaps_to_indexes,
        convert_indexes_to_gaps,
    },
    column::{decode_residual, encode_residual, read_column, write_column},
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

type SourceLists = BTreeMap<NodeId, Arc<[LiveSource]>>;

/// One value for each radar.
const REMOVED_COUNT: usize = 0;
const STATED_COUNT: usize = 1;
/// One value for each removed source: the gap between indexes into the base list.
const REMOVED_INDEX: usize = 2;
/// One value for each new or changed source.
const NUMBER_GAP: usize = 3;
const BIRTH: usize = 4;
const STATE: usize = 5;
/// Bounds the memory that a short input can demand.
const MAX_EDIT_COUNT: u64 = 4 * MAX_LIST_LENGTH as u64;

/// Predicts a birth by that of the same number in `base`, and otherwise by `last_birth`.
fn predict_birth(base: &[LiveSource], number: TrackNumber, last_birth: u32) -> i64 {
    trackmesh_types::find_live_source(base, number).map_or(last_birth, |old| old.birth).into()
}

fn find_newest_birth(sources: &[LiveSource]) -> u32 {
    sources.iter().map(|source| source.birth).max().unwrap_or(0)
}

pub fn write_live_sources(writer: &mut BitWriter, lists: &SourceLists, base: &SourceLists) {
    let edit =
        IdEdit::compute(&Vec::from_iter(base), &Vec::from_iter(lists), |(id, _)| id.0.into());
    edit.write(writer);
    let mut columns: [Vec<u64>; 6] = Default::default();
    for (radar, sources) in lists {
        let base = base.get(radar).map_or(&[][..], |base| base);
        let (removed_offset, stated_offset) = (columns[REMOVED_INDEX].len(), columns[STATE].len());
        if !std::ptr::eq(base, &**sources) {
            push_edit(&mut columns, sources, base);
        }
        let removed_count = columns[REMOVED_INDEX].len() - removed_offset;
        columns[REMOVED_COUNT].push(removed_count as u64);
        columns[STATED_COUNT].push((columns[STATE].len() - stated_offset) as u64);
    }
    columns.iter().for_each(|column| write_column(writer, column));
}

fn push_edit(columns: &mut [Vec<u64>; 6], sources: &[LiveSource], base: &[LiveSource]) {
    let mut edit = Alignment::default();
    edit.append_edit(base, sources, |source| source.number);
    convert_indexes_to_gaps(&mut edit.removed);
    columns[REMOVED_INDEX].append(&mut edit.removed);
    let (mut next_number, mut last_birth) = (0, find_newest_birth(base));
    let mut old_sources = base.iter().peekable();
    for source in sources {
        while old_sources.next_if(|old| old.number < source.number).is_some() {}
        if old_sources.peek() == Some(&source) {
            continue;
        }
        columns[NUMBER_GAP].push(u64::from(source.number) - next_number);
        columns[BIRTH]
            .push(encode_residual(source.birth, predict_birth(base, source.number, last_birth)));
        columns[STATE].push(source.state as u64);
        (next_number, last_birth) = (u64::from(source.number) + 1, last_birth.max(source.birth));
    }
}

pub fn read_live_sources(
    reader: &mut BitReader,
    base: &SourceLists,
) -> Result<SourceLists, DecodeError> {
    let (edit, base) = (IdEdit::read(reader)?, Vec::from_iter(base));
    if edit.base_length != base.len() {
        return Err(DecodeError::InvalidField("base radar count"));
    }
    let mut columns: [Vec<u64>; 6] = Default::default();
    for index in 0..columns.len() {
        let sum_column =
            |counts: usize| columns[counts].iter().fold(0u64, |a, &b| a.saturating_add(b));
        let length = match index {
            REMOVED_COUNT | STATED_COUNT => edit.count_items() as u64,
            REMOVED_INDEX => sum_column(REMOVED_COUNT),
            _ => sum_column(STATED_COUNT),
        };
        if length > MAX_EDIT_COUNT {
            return Err(DecodeError::InvalidField("source count"));
        }
        read_column(reader, length as usize, &mut columns[index])?;
    }
    let [removed_counts, stated_counts, removed, gaps, births, states] = &mut columns;
    let mut removed = &mut removed[..];
    let mut rows = (0..gaps.len()).map(|row| [gaps[row], births[row], states[row]]);
    let read_list = |(index, provenance)| {
        let (radar, base) = match provenance {
            Provenance::Kept(index) => (*base[index].0, base[index].1.clone()),
            Provenance::Inserted(index) => (NodeId(edit.inserted_ids[index] as u16), [].into()),
        };
        let [removed_count, stated_count] =
            [&removed_counts, &stated_counts].map(|c| c[index] as usize);
        if removed_count + stated_count == 0 {
            return Ok((radar, base));
        }
        let removed = removed.split_off_mut(..removed_count).unwrap_or_default();
        Ok((radar, apply_edit(&base, removed, rows.by_ref().take(stated_count))?))
    };
    edit.trace_items().enumerate().map(read_list).collect()
}

fn apply_edit(
    base: &[LiveSource],
    removed: &mut [u64],
    rows: impl Iterator<Item = [u64; 3]>,
) -> Result<Arc<[LiveSource]>, DecodeError> {
    convert_gaps_to_indexes(removed, base.len())?;
    let (mut sources, mut next_number, mut last_birth) =
        (Vec::new(), 0u64, find_newest_birth(base));
    for [gap, residual, code] in rows {
        let number = TrackNumber::try_from(next_number.saturating_add(gap))
            .map_err(|_| DecodeError::InvalidField("track number"))?;
        let birth = decode_residual(residual, predict_birth(base, number, last_birth)) as u32;
        sources.push(LiveSource { number, birth, state: SourceState::from_code(code as i64) });
        (next_number, last_birth) = (u64::from(number) + 1, last_birth.max(birth));
    }
    let kept = (0..).zip(base).filter(|(index, _)| removed.binary_search(index).is_err());
    sources.extend(kept.map(|(_, source)| source));
    // The sort is stable, so a stated source precedes the one that it replaces.
    sources.sort_by_key(|source| source.number);
    sources.dedup_by_key(|source| source.number);
    Ok(sources.into())
}
