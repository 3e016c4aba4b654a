//! The live sources of all radars in the root state, as edits of those in the base.

use std::{collections::BTreeMap, sync::Arc};

use rayon::prelude::*;
use trackmesh_types::{LiveSource, NodeId, SourceState, TrackNumber, merge_live_sources};

use super::{
    alignment::{IdEdit, Provenance, convert_gaps_to_indexes},
    column::{decode_residual, encode_residual, read_column, write_column},
    limits::MAX_READ_SOURCE_COUNT,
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

/// The radars of one parallel task.
const CHUNK_RADAR_COUNT: usize = 64;

/// Predicts a birth by that of the same number in `base`, and otherwise by `last_birth`.
fn predict_birth(base: &[LiveSource], number: TrackNumber, last_birth: u32) -> i64 {
    trackmesh_types::find_live_source(base, number).map_or(last_birth, |old| old.birth).into()
}

fn find_newest_birth(sources: &[LiveSource]) -> u32 {
    sources.iter().map(|source| source.birth).max().unwrap_or(0)
}

pub fn write_live_sources(writer: &mut BitWriter, lists: &SourceLists, base: &SourceLists) {
    let lists = Vec::from_iter(lists);
    IdEdit::compute(&Vec::from_iter(base), &lists, |(id, _)| id.0.into()).write(writer);
    let encode_chunk = |lists: &[(&NodeId, &Arc<[LiveSource]>)]| {
        let mut columns: [Vec<u64>; 6] = Default::default();
        for &(radar, sources) in lists {
            let base = base.get(radar).map_or(&[][..], |base| base);
            let (removed_offset, stated_offset) =
                (columns[REMOVED_INDEX].len(), columns[STATE].len());
            if !std::ptr::eq(base, &**sources) {
                push_edit(&mut columns, sources, base);
            }
            let removed_count = columns[REMOVED_INDEX].len() - removed_offset;
            columns[REMOVED_COUNT].push(removed_count as u64);
            columns[STATED_COUNT].push((columns[STATE].len() - stated_offset) as u64);
        }
        columns
    };
    let chunks: Vec<_> = lists.par_chunks(CHUNK_RADAR_COUNT).map(encode_chunk).collect();
    for index in 0..=STATE {
        write_column(
            writer,
            &Vec::from_iter(chunks.iter().map(|chunk| &chunk[index][..])).concat(),
        );
    }
}

fn push_edit(columns: &mut [Vec<u64>; 6], sources: &[LiveSource], base: &[LiveSource]) {
    let (mut next_number, mut last_birth) = (0, find_newest_birth(base));
    let (mut base_index, mut next_removed_index) = (0, 0);
    let mut push_removal = |column: &mut Vec<u64>, index: usize| {
        column.push((index - std::mem::replace(&mut next_removed_index, index + 1)) as u64)
    };
    for source in sources {
        while base.get(base_index).is_some_and(|old| old.number < source.number) {
            push_removal(&mut columns[REMOVED_INDEX], base_index);
            base_index += 1;
        }
        let old = base.get(base_index).filter(|old| old.number == source.number);
        if old.is_some() {
            base_index += 1;
        }
        if old == Some(source) {
            continue;
        }
        columns[NUMBER_GAP].push(u64::from(source.number) - next_number);
        columns[BIRTH]
            .push(encode_residual(source.birth, predict_birth(base, source.number, last_birth)));
        columns[STATE].push(source.state as u64);
        (next_number, last_birth) = (u64::from(source.number) + 1, last_birth.max(source.birth));
    }
    (base_index..base.len()).for_each(|index| push_removal(&mut columns[REMOVED_INDEX], index));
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
        if length > MAX_READ_SOURCE_COUNT as u64 {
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
    let mut removed = removed.iter().peekable();
    let is_kept = |index, _: &_| removed.next_if_eq(&&(index as u64)).is_none();
    Ok(merge_live_sources(base, &sources, is_kept).into())
}
