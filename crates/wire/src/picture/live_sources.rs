//! The live sources of all radars in the root state, as edits of those in the base.

use std::{cell::LazyCell, collections::BTreeMap, sync::Arc};

use rayon::prelude::*;
use trackmesh_types::{LiveSource, NodeId, SourceState, TrackNumber};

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
const CHUNK_RADAR_COUNT: usize = 16;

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

/// A birth is predicted by that of the same number in `base`, and otherwise by the newest so far.
fn push_edit(columns: &mut [Vec<u64>; 6], mut sources: &[LiveSource], base: &[LiveSource]) {
    let newest_base_birth = LazyCell::new(|| find_newest_birth(base));
    let (mut next_number, mut newest_birth) = (0, 0);
    let (mut base_index, mut next_removed_index) = (0, 0);
    let mut push_removal = |column: &mut Vec<u64>, index: usize| {
        column.push((index - std::mem::replace(&mut next_removed_index, index + 1)) as u64)
    };
    loop {
        let pairs = sources.iter().zip(&base[base_index..]);
        let equal_count = pairs.take_while(|(new, old)| new == old).count();
        base_index += equal_count;
        let Some((source, rest)) = sources[equal_count..].split_first() else { break };
        sources = rest;
        while base.get(base_index).is_some_and(|old| old.number < source.number) {
            push_removal(&mut columns[REMOVED_INDEX], base_index);
            base_index += 1;
        }
        let old = base.get(base_index).filter(|old| old.number == source.number);
        base_index += usize::from(old.is_some());
        if old == Some(source) {
            continue;
        }
        let prediction = old.map_or_else(|| newest_birth.max(*newest_base_birth), |old| old.birth);
        columns[NUMBER_GAP].push(u64::from(source.number) - next_number);
        columns[BIRTH].push(encode_residual(source.birth, prediction.into()));
        columns[STATE].push(source.state as u64);
        (next_number, newest_birth) =
            (u64::from(source.number) + 1, newest_birth.max(source.birth));
    }
    (base_index..base.len()).for_each(|index| push_removal(&mut columns[REMOVED_INDEX], index));
}

/// The parsed output of `write_live_sources`.
pub struct SourceEdits<'a> {
    radar_edit: IdEdit,
    base: Vec<(&'a NodeId, &'a Arc<[LiveSource]>)>,
    columns: [Vec<u64>; 6],
}

/// The edit of one radar's list, as slices of the columns.
struct ListEdit<'a> {
    base: &'a [LiveSource],
    removed_gaps: &'a mut [u64],
    /// `NUMBER_GAP`, `BIRTH` and `STATE`.
    stated_columns: [&'a [u64]; 3],
}

impl<'a> SourceEdits<'a> {
    pub fn read(reader: &mut BitReader, base: &'a SourceLists) -> Result<Self, DecodeError> {
        let (radar_edit, base) = (IdEdit::read(reader)?, Vec::from_iter(base));
        if radar_edit.base_length != base.len() {
            return Err(DecodeError::InvalidField("base radar count"));
        }
        let mut columns: [Vec<u64>; 6] = Default::default();
        for index in 0..columns.len() {
            let sum_column =
                |counts: usize| columns[counts].iter().fold(0u64, |a, &b| a.saturating_add(b));
            let length = match index {
                REMOVED_COUNT | STATED_COUNT => radar_edit.count_items() as u64,
                REMOVED_INDEX => sum_column(REMOVED_COUNT),
                _ => sum_column(STATED_COUNT),
            };
            if length > MAX_READ_SOURCE_COUNT as u64 {
                return Err(DecodeError::InvalidField("source count"));
            }
            read_column(reader, length as usize, &mut columns[index])?;
        }
        Ok(Self { radar_edit, base, columns })
    }

    /// With `is_parallel`, it uses the threads of the current pool.
    pub fn apply_edits(mut self, is_parallel: bool) -> Result<SourceLists, DecodeError> {
        let [removed_counts, stated_counts, removed, gaps, births, states] = &mut self.columns;
        let (mut removed, mut stated) = (&mut removed[..], [&gaps[..], births, states]);
        let empty_list = Arc::default();
        let split_edit = |(index, provenance): (usize, Provenance)| {
            let (radar, base) = match provenance {
                Provenance::Kept(index) => (*self.base[index].0, self.base[index].1),
                Provenance::Inserted(index) => {
                    (NodeId(self.radar_edit.inserted_ids[index] as u16), &empty_list)
                }
            };
            let [removed_count, stated_count] =
                [&removed_counts, &stated_counts].map(|counts| counts[index] as usize);
            let removed_gaps = removed.split_off_mut(..removed_count).unwrap_or_default();
            let stated_columns = stated
                .each_mut()
                .map(|column| column.split_off(..stated_count).unwrap_or_default());
            let edit = ListEdit { base, removed_gaps, stated_columns };
            (radar, base, (removed_count + stated_count > 0).then_some(edit))
        };
        let edits = self.radar_edit.trace_items().enumerate().map(split_edit);
        let apply_edit = |(radar, base, edit): (_, &Arc<[_]>, Option<ListEdit>)| {
            Ok((radar, edit.map_or_else(|| Ok(Arc::clone(base)), ListEdit::apply_edit)?))
        };
        if !is_parallel {
            return edits.map(apply_edit).collect();
        }
        let edits = Vec::from_iter(edits).into_par_iter().with_max_len(CHUNK_RADAR_COUNT);
        edits.map(apply_edit).collect::<Vec<_>>().into_iter().collect()
    }
}

impl ListEdit<'_> {
    /// Copies the runs of unchanged sources as slices.
    fn apply_edit(self) -> Result<Arc<[LiveSource]>, DecodeError> {
        let Self { base, removed_gaps, stated_columns: [gaps, births, states] } = self;
        convert_gaps_to_indexes(removed_gaps, base.len())?;
        let mut removed_indexes = removed_gaps.iter().map(|&index| index as usize).peekable();
        let mut copy_kept = |sources: &mut Vec<LiveSource>, mut start: usize, end: usize| {
            while let Some(index) = removed_indexes.next_if(|&index| index < end) {
                // A source that is both removed and stated precedes `start`.
                sources.extend_from_slice(&base[start..index.max(start)]);
                start = start.max(index + 1);
            }
            sources.extend_from_slice(&base[start..end]);
        };
        let mut sources = Vec::with_capacity(base.len() + gaps.len());
        let (mut base_index, mut next_number) = (0, 0u64);
        let mut newest_birth = if gaps.is_empty() { 0 } else { find_newest_birth(base) };
        for ((&gap, &residual), &code) in gaps.iter().zip(births).zip(states) {
            let number = TrackNumber::try_from(next_number.saturating_add(gap))
                .map_err(|_| DecodeError::InvalidField("track number"))?;
            let end = base_index + base[base_index..].partition_point(|old| old.number < number);
            copy_kept(&mut sources, base_index, end);
            let old = base.get(end).filter(|old| old.number == number);
            base_index = end + usize::from(old.is_some());
            let prediction = old.map_or(newest_birth, |old| old.birth);
            let birth = decode_residual(residual, prediction.into()) as u32;
            sources.push(LiveSource { number, birth, state: SourceState::from_code(code as i64) });
            (next_number, newest_birth) = (u64::from(number) + 1, newest_birth.max(birth));
        }
        copy_kept(&mut sources, base_index, base.len());
        Ok(sources.into())
    }
}
