//! The root state, which follows the picture in a log entry, as a delta against that of the base.

use std::{collections::BTreeMap, sync::Arc};

use rayon::prelude::*;
use trackmesh_types::{Cycle, RootState, StateRecord, StateTable};

use super::{
    alignment::{IdEdit, Provenance},
    column::{decode_residual, encode_residual, read_column, write_column},
    limits::MAX_READ_VALUE_COUNT,
    live_sources::{SourceEdits, write_live_sources},
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

type Tables = BTreeMap<u8, Arc<StateTable>>;

/// Writes the live sources, the edit of the table codes, and for each table a flag and its delta if
/// it has changed.
pub fn write_root_state(writer: &mut BitWriter, state: &RootState, base: &RootState) {
    let [tables, base_tables] = [state, base].map(|state| Vec::from_iter(&state.tables));
    let compute_delta = |&(code, table): &(&u8, &Arc<StateTable>)| {
        let base = base.tables.get(code).cloned().unwrap_or_default();
        (*table != base).then(|| TableDelta::compute(table, &base))
    };
    let (deltas, ()): (Vec<_>, _) = rayon::join(
        || tables.par_iter().map(compute_delta).collect(),
        || write_live_sources(writer, &state.live_sources, &base.live_sources),
    );
    IdEdit::compute(&base_tables, &tables, |&(&code, _)| code.into()).write(writer);
    for delta in deltas {
        writer.write_bool(delta.is_some());
        delta.inspect(|delta| delta.write(writer));
    }
}

/// On a thread of a pool it uses that pool. Any other caller has chosen to compute on its own thread.
pub fn read_root_state(
    reader: &mut BitReader,
    base: &RootState,
    cycle: Cycle,
) -> Result<RootState, DecodeError> {
    let source_edits = SourceEdits::read(reader, &base.live_sources)?;
    let mut reader = TableReader { reader, remaining_count: MAX_READ_VALUE_COUNT };
    let mut read_tables = || reader.read_tables(&base.tables);
    let (tables, live_sources) = match rayon::current_thread_index() {
        Some(_) => rayon::join(read_tables, || source_edits.apply_edits(true)),
        None => (read_tables(), source_edits.apply_edits(false)),
    };
    Ok(RootState { cycle, live_sources: live_sources?, tables: tables?, ..RootState::default() })
}

fn find_base_index(provenance: Provenance) -> Option<usize> {
    match provenance {
        Provenance::Kept(index) => Some(index),
        Provenance::Inserted(_) => None,
    }
}

/// Predicts a field by the same field of the base record, and otherwise by the last such value of its
/// column. The first of those is predicted by the maximum in the base, since most fields are times.
struct Predictor<'a> {
    base: &'a StateTable,
    /// By column. Set at the first field that the base lacks.
    last_values: Option<Vec<i64>>,
    /// By column, the index of its next residual in the concatenation of all columns.
    offsets: Vec<usize>,
}

impl<'a> Predictor<'a> {
    fn new(base: &'a StateTable, column_lengths: &[usize]) -> Self {
        let advance = |end: &mut usize, length| Some(std::mem::replace(end, *end + length));
        let offsets = column_lengths.iter().scan(0, advance).collect();
        Self { base, last_values: None, offsets }
    }

    /// Calls `get_value` for each of the `field_count` fields of the next record, with the index of
    /// the field, the index of its residual, and its prediction.
    #[inline]
    fn predict_record(
        &mut self,
        field_count: usize,
        base_fields: &[i64],
        mut get_value: impl FnMut(usize, usize, i64) -> i64,
    ) {
        let column_count = self.offsets.len();
        let offsets = &mut self.offsets[..field_count];
        for (index, (offset, &prediction)) in offsets.iter_mut().zip(base_fields).enumerate() {
            get_value(index, std::mem::replace(offset, *offset + 1), prediction);
        }
        for (index, offset) in offsets.iter_mut().enumerate().skip(base_fields.len()) {
            let last_values = self.last_values.get_or_insert_with(|| {
                let mut maxima = list_column_maxima(self.base);
                maxima.resize(column_count, 0);
                maxima
            });
            let offset = std::mem::replace(offset, *offset + 1);
            last_values[index] = get_value(index, offset, last_values[index]);
        }
    }
}

/// Returns for each field index the number of records that have it.
fn list_column_lengths(field_counts: &[usize]) -> Vec<usize> {
    let mut lengths = vec![0; field_counts.iter().copied().max().unwrap_or(0)];
    field_counts.iter().filter(|&&count| count > 0).for_each(|count| lengths[count - 1] += 1);
    (1..lengths.len()).rev().for_each(|index| lengths[index - 1] += lengths[index]);
    lengths
}

/// Returns the maximum of each column of `base`, in which a missing field counts as 0. One pass keeps
/// the time linear in the fields, whatever the lengths of the records.
fn list_column_maxima(base: &StateTable) -> Vec<i64> {
    let (mut maxima, mut min_width) = (Vec::new(), usize::MAX);
    for record in base.iter() {
        min_width = min_width.min(record.fields.len());
        if maxima.len() < record.fields.len() {
            maxima.resize(record.fields.len(), i64::MIN);
        }
        maxima.iter_mut().zip(record.fields).for_each(|(max, &field)| *max = field.max(*max));
    }
    maxima.iter_mut().skip(min_width).for_each(|max| *max = 0.max(*max));
    maxima
}

/// Returns the fields of the base record of each row, and the field count of a row without one.
fn list_base_fields<'a>(edit: &IdEdit, base: &'a StateTable) -> (Vec<&'a [i64]>, usize) {
    let get_fields = |index| base.get_record(index).fields;
    let rows = edit.trace_items().map(|item| find_base_index(item).map_or(&[][..], get_fields));
    (rows.collect(), base.iter().next().map_or(0, |record| record.fields.len()))
}

fn predict_field_count(base_fields: &[i64], usual_count: usize) -> i64 {
    (if base_fields.is_empty() { usual_count } else { base_fields.len() }) as i64
}

struct TableDelta {
    key_edit: IdEdit,
    /// The change of the field count of the first record.
    usual_count_change: i64,
    count_residuals: Vec<u64>,
    column_lengths: Vec<usize>,
    /// The concatenation of one column for each field index.
    residuals: Vec<u64>,
}

impl TableDelta {
    fn compute(table: &StateTable, base: &StateTable) -> Self {
        let key_edit = IdEdit::compute(base.get_keys(), table.get_keys(), |&key| key);
        let (base_rows, base_count) = list_base_fields(&key_edit, base);
        let field_counts = Vec::from_iter(table.iter().map(|record| record.fields.len()));
        let usual_count = field_counts.first().copied().unwrap_or(0);
        let encode_count = |(&count, base_fields): (&usize, &&[i64])| {
            encode_residual(count as i64, predict_field_count(base_fields, usual_count))
        };
        let count_residuals = field_counts.iter().zip(&base_rows).map(encode_count).collect();
        let column_lengths = list_column_lengths(&field_counts);
        let mut residuals = vec![0; column_lengths.iter().sum()];
        let mut predictor = Predictor::new(base, &column_lengths);
        for (StateRecord { fields, .. }, base_fields) in table.iter().zip(base_rows) {
            predictor.predict_record(fields.len(), base_fields, |index, offset, prediction| {
                residuals[offset] = encode_residual(fields[index], prediction);
                fields[index]
            });
        }
        let usual_count_change = usual_count as i64 - base_count as i64;
        Self { key_edit, usual_count_change, count_residuals, column_lengths, residuals }
    }

    fn write(&self, writer: &mut BitWriter) {
        self.key_edit.write(writer);
        writer.write_signed(self.usual_count_change);
        write_column(writer, &self.count_residuals);
        let mut residuals = &self.residuals[..];
        for &length in &self.column_lengths {
            write_column(writer, residuals.split_off(..length).unwrap_or_default());
        }
    }
}

struct TableReader<'a, 'b> {
    reader: &'a mut BitReader<'b>,
    remaining_count: usize,
}

impl TableReader<'_, '_> {
    fn reserve_values(&mut self, count: usize) -> Result<(), DecodeError> {
        let remaining_count = self.remaining_count.checked_sub(count);
        self.remaining_count = remaining_count.ok_or(DecodeError::InvalidField("state size"))?;
        Ok(())
    }

    fn read_edit(&mut self, base_length: usize) -> Result<IdEdit, DecodeError> {
        let edit = IdEdit::read(self.reader)?;
        if edit.base_length != base_length {
            return Err(DecodeError::InvalidField("base state length"));
        }
        self.reserve_values(edit.count_items())?;
        Ok(edit)
    }

    fn read_tables(&mut self, base: &Tables) -> Result<Tables, DecodeError> {
        let (edit, base) = (self.read_edit(base.len())?, Vec::from_iter(base));
        let read_item = |provenance| {
            let (code, base) = match provenance {
                Provenance::Kept(index) => (*base[index].0, base[index].1.clone()),
                Provenance::Inserted(index) => (edit.inserted_ids[index] as u8, Arc::default()),
            };
            Ok((code, if self.reader.read_bool()? { self.read_table(&base)?.into() } else { base }))
        };
        edit.trace_items().map(read_item).collect()
    }

    fn read_table(&mut self, base: &StateTable) -> Result<StateTable, DecodeError> {
        let edit = self.read_edit(base.get_keys().len())?;
        let (base_rows, base_count) = list_base_fields(&edit, base);
        let usual_count = self.reader.read_signed()?.wrapping_add(base_count as i64) as usize;
        let mut column = Vec::new();
        read_column(self.reader, base_rows.len(), &mut column)?;
        let mut field_counts = Vec::with_capacity(base_rows.len());
        for (&residual, base) in column.iter().zip(&base_rows) {
            let count = decode_residual(residual, predict_field_count(base, usual_count)) as usize;
            self.reserve_values(count)?;
            // Each column takes at least one bit.
            if count > self.reader.count_remaining_bits() {
                return Err(DecodeError::Truncated);
            }
            field_counts.push(count);
        }
        let column_lengths = list_column_lengths(&field_counts);
        let mut residuals = Vec::with_capacity(column_lengths.iter().sum());
        for &length in &column_lengths {
            read_column(self.reader, length, &mut column)?;
            residuals.extend_from_slice(&column);
        }
        let (mut fields, mut end_offsets) =
            (Vec::with_capacity(residuals.len()), Vec::with_capacity(base_rows.len()));
        let mut predictor = Predictor::new(base, &column_lengths);
        for (count, base_fields) in field_counts.into_iter().zip(base_rows) {
            predictor.predict_record(count, base_fields, |_, offset, prediction| {
                let value = decode_residual(residuals[offset], prediction);
                fields.push(value);
                value
            });
            end_offsets.push(fields.len());
        }
        let keys = edit.trace_items().map(|provenance| match provenance {
            Provenance::Kept(index) => base.get_keys()[index],
            Provenance::Inserted(index) => edit.inserted_ids[index],
        });
        Ok(StateTable::from_columns(keys.collect(), end_offsets, fields))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::*, prelude::*, test_runner::RngSeed};
    use trackmesh_types::{LiveSource, NodeId, Picture, Scope, SourceState, StateTableId};

    use super::*;
    use crate::{decode_picture, encode_log_entry, encode_picture, to_client_bytes};

    const CYCLE: Cycle = Cycle(1_800_000_000);

    prop_compose! {
        fn any_state()(
            radars in btree_map(0..4u16, btree_map(0..9u16, (any::<u32>(), 0..4i64), 0..9), 0..4),
            records in vec(
                (prop_oneof![0..6u64, any::<u64>()], vec(prop_oneof![0..3i64, any::<i64>()], 0..5)),
                0..8,
            ),
        ) -> RootState {
            let mut state = RootState { cycle: CYCLE, ..RootState::default() };
            for (radar, sources) in radars {
                let sources = sources.into_iter().map(|(number, (birth, code))| {
                    LiveSource { number, birth, state: SourceState::from_code(code) }
                });
                state.live_sources.insert(NodeId(radar), sources.collect());
            }
            state.set_table(StateTableId::Radars, records.into_iter().collect());
            if state.is_empty() { RootState::default() } else { state }
        }
    }

    fn create_picture(root_state: RootState) -> Picture {
        Picture { root_state, ..Picture::create_empty(CYCLE, Scope::Global) }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_log_entry_round_trips_and_its_prefix_is_the_picture_of_a_client(
            state in any_state(),
            base in prop::option::of(any_state()),
        ) {
            let (picture, base) = (create_picture(state), base.map(create_picture));
            let entry = encode_log_entry(&picture, base.as_ref());
            prop_assert_eq!(decode_picture(&entry, base.as_ref()), Ok(picture.clone()));
            let decoded_in_pool = rayon::scope(|_| decode_picture(&entry, base.as_ref()));
            prop_assert_eq!(decoded_in_pool, Ok(picture.clone()));
            let client_bytes = &to_client_bytes(&entry).unwrap()[..];
            prop_assert_eq!(client_bytes, encode_picture(&picture, base.as_ref()));
            prop_assert!(decode_picture(client_bytes, base.as_ref()).unwrap().root_state.is_empty());
        }

        #[test]
        fn the_maxima_are_those_of_a_scan_of_each_column(state in any_state()) {
            let table = state.get_table(StateTableId::Radars);
            let mut predictions = Vec::new();
            Predictor::new(table, &[1; 6]).predict_record(6, &[], |_, _, prediction| {
                predictions.push(prediction);
                prediction
            });
            for (index, prediction) in predictions.into_iter().enumerate() {
                let expected = table.iter().map(|record| record.get(index)).max().unwrap_or(0);
                prop_assert_eq!(prediction, expected);
            }
        }

        #[test]
        fn a_corrupt_state_causes_no_panic(
            state in any_state(),
            base in any_state(),
            edits in vec(any::<(prop::sample::Index, u8)>(), 1..4),
        ) {
            let mut writer = BitWriter::default();
            write_root_state(&mut writer, &state, &base);
            let mut bytes = writer.finish();
            edits.into_iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = byte);
            _ = read_root_state(&mut BitReader::new(&bytes), &base, CYCLE);
        }
    }

    #[test]
    fn the_bytes_of_a_state_are_stable() {
        let source = LiveSource { number: 7, birth: 300, state: SourceState::Coasting };
        let mut state = RootState { cycle: CYCLE, ..RootState::default() };
        state.live_sources.insert(NodeId(17), [source].into());
        state.set_table(StateTableId::Radars, [(17, [2, -1])].into_iter().collect());
        let mut writer = BitWriter::default();
        write_root_state(&mut writer, &state, &RootState::default());
        assert_eq!(
            writer.finish(),
            [27, 12, 7, 31, 190, 18, 203, 193, 219, 27, 12, 196, 67, 14, 6]
        );
    }
}
