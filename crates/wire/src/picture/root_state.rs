//! The root state, which follows the picture in a log entry, as a delta against that of the base.

use std::sync::Arc;

use trackmesh_types::{Cycle, RootState, StateTable};

use super::{
    alignment::{IdEdit, Provenance},
    column::{decode_residual, encode_residual, read_column, write_column},
    limits::MAX_READ_VALUE_COUNT,
    live_sources::{read_live_sources, write_live_sources},
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

/// Writes the live sources, the edit of the table codes, and for each table a flag and its delta if
/// it has changed.
pub fn write_root_state(writer: &mut BitWriter, state: &RootState, base: &RootState) {
    write_live_sources(writer, &state.live_sources, &base.live_sources);
    let [tables, base_tables] = [state, base].map(|state| Vec::from_iter(&state.tables));
    IdEdit::compute(&base_tables, &tables, |&(&code, _)| code.into()).write(writer);
    for (code, table) in tables {
        let base = base.tables.get(code).cloned().unwrap_or_default();
        writer.write_bool(*table != base);
        if *table != base {
            write_table(writer, table, &base);
        }
    }
}

pub fn read_root_state(
    reader: &mut BitReader,
    base: &RootState,
    cycle: Cycle,
) -> Result<RootState, DecodeError> {
    let live_sources = read_live_sources(reader, &base.live_sources)?;
    let mut reader = TableReader { reader, remaining_count: MAX_READ_VALUE_COUNT };
    let (edit, base) = (reader.read_edit(base.tables.len())?, Vec::from_iter(&base.tables));
    let read_item = |provenance| {
        let (code, base) = match provenance {
            Provenance::Kept(index) => (*base[index].0, base[index].1.clone()),
            Provenance::Inserted(index) => (edit.inserted_ids[index] as u8, Arc::default()),
        };
        Ok((code, if reader.reader.read_bool()? { reader.read_table(&base)?.into() } else { base }))
    };
    let tables = edit.trace_items().map(read_item).collect::<Result<_, DecodeError>>()?;
    Ok(RootState { cycle, live_sources, tables, ..RootState::default() })
}

fn find_base_index(provenance: Provenance) -> Option<usize> {
    match provenance {
        Provenance::Kept(index) => Some(index),
        Provenance::Inserted(_) => None,
    }
}

/// Predicts one column: a value by the same field of the base record, and otherwise by the last such
/// value. The first of those is predicted by the maximum in the base, since most fields are times.
struct Predictor {
    index: usize,
    last_value: i64,
}

impl Predictor {
    fn new(base_maxima: &[i64], index: usize) -> Self {
        Self { index, last_value: base_maxima.get(index).copied().unwrap_or(0) }
    }

    /// Passes the prediction to `get_value`, and returns its result.
    fn predict_value(&mut self, base: &[i64], get_value: impl FnOnce(i64) -> i64) -> i64 {
        if let Some(&prediction) = base.get(self.index) {
            return get_value(prediction);
        }
        self.last_value = get_value(self.last_value);
        self.last_value
    }
}

/// Returns the maximum of each column of `base`, in which a missing field counts as 0. One pass keeps
/// the time linear in the fields, whatever the lengths of the records.
fn list_column_maxima(base: &StateTable) -> Vec<i64> {
    let (mut maxima, mut min_width) = (Vec::new(), usize::MAX);
    for record in base.iter() {
        min_width = min_width.min(record.fields.len());
        maxima.resize(maxima.len().max(record.fields.len()), i64::MIN);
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

/// Writes the edit of the keys, a column of field counts, and a column for each field index.
fn write_table(writer: &mut BitWriter, table: &StateTable, base: &StateTable) {
    let edit = IdEdit::compute(base.get_keys(), table.get_keys(), |&key| key);
    edit.write(writer);
    let (base_rows, base_count) = list_base_fields(&edit, base);
    let usual_count = table.iter().next().map_or(0, |record| record.fields.len());
    writer.write_signed(usual_count as i64 - base_count as i64);
    let mut rows: Vec<_> = table.iter().map(|record| record.fields).zip(base_rows).collect();
    let encode_count = |&(fields, base): &(&[i64], _)| {
        encode_residual(fields.len() as i64, predict_field_count(base, usual_count))
    };
    let mut residuals: Vec<u64> = rows.iter().map(encode_count).collect();
    let base_maxima = list_column_maxima(base);
    for index in 0.. {
        write_column(writer, &residuals);
        rows.retain(|(fields, _)| index < fields.len());
        if rows.is_empty() {
            break;
        }
        residuals.clear();
        let mut predictor = Predictor::new(&base_maxima, index);
        for (fields, base) in &rows {
            predictor.predict_value(base, |prediction| {
                residuals.push(encode_residual(fields[index], prediction));
                fields[index]
            });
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

    fn read_table(&mut self, base: &StateTable) -> Result<StateTable, DecodeError> {
        let edit = self.read_edit(base.get_keys().len())?;
        let (base_rows, base_count) = list_base_fields(&edit, base);
        let usual_count = self.reader.read_signed()?.wrapping_add(base_count as i64) as usize;
        let mut residuals = Vec::new();
        read_column(self.reader, base_rows.len(), &mut residuals)?;
        let (mut ranges, mut field_count) = (Vec::with_capacity(base_rows.len()), 0);
        for (&residual, base) in residuals.iter().zip(&base_rows) {
            let count = decode_residual(residual, predict_field_count(base, usual_count)) as usize;
            self.reserve_values(count)?;
            ranges.push(field_count..field_count + count);
            field_count += count;
        }
        let mut fields = vec![0; field_count];
        let mut rows: Vec<_> = ranges.iter().zip(base_rows).collect();
        let base_maxima = list_column_maxima(base);
        for index in 0.. {
            rows.retain(|(range, _)| index < range.len());
            if rows.is_empty() {
                break;
            }
            read_column(self.reader, rows.len(), &mut residuals)?;
            let mut predictor = Predictor::new(&base_maxima, index);
            for (&(range, base), &residual) in rows.iter().zip(&residuals) {
                fields[range.start + index] =
                    predictor.predict_value(base, |value| decode_residual(residual, value));
            }
        }
        let keys = edit.trace_items().map(|provenance| match provenance {
            Provenance::Kept(index) => base.get_keys()[index],
            Provenance::Inserted(index) => edit.inserted_ids[index],
        });
        Ok(keys.zip(ranges).map(|(key, range)| (key, fields[range].iter().copied())).collect())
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
            let client_bytes = &to_client_bytes(&entry).unwrap()[..];
            prop_assert_eq!(client_bytes, encode_picture(&picture, base.as_ref()));
            prop_assert!(decode_picture(client_bytes, base.as_ref()).unwrap().root_state.is_empty());
        }

        #[test]
        fn the_maxima_are_those_of_a_scan_of_each_column(state in any_state()) {
            let table = state.get_table(StateTableId::Radars);
            let maxima = list_column_maxima(table);
            for index in 0..6 {
                let expected = table.iter().map(|record| record.get(index)).max().unwrap_or(0);
                prop_assert_eq!(Predictor::new(&maxima, index).last_value, expected);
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
