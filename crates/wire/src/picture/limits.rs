//! The limits of a log entry, for its writer and its readers.
//!
//! The writer keeps to the limits of every released reader, which can be a replica during an upgrade.
//! The reader accepts more, because released writers had no limit and their archives must open.

use trackmesh_types::{Picture, RootState, StateTable, StateTableId};

use super::alignment::MAX_LIST_LENGTH;
use crate::DecodeError;

/// Of `count_charged_values`, over all tables.
const MAX_WRITTEN_VALUE_COUNT: usize = 16 * MAX_LIST_LENGTH;
/// The live sources of all radars.
const MAX_WRITTEN_SOURCE_COUNT: usize = 4 * MAX_LIST_LENGTH;
/// The records and fields of all changed tables. It bounds the memory that a short input can demand,
/// and covers 20 zones with a trigger over 300,000 tracks, as a released writer saved them.
pub(super) const MAX_READ_VALUE_COUNT: usize = 4 * MAX_WRITTEN_VALUE_COUNT;
pub(super) const MAX_READ_SOURCE_COUNT: usize = 4 * MAX_WRITTEN_SOURCE_COUNT;

/// Their records end in a list of any length, and any prefix of a record is valid.
const LIST_TABLES: [StateTableId; 3] =
    [StateTableId::CrewChanges, StateTableId::Vacancies, StateTableId::Transmitters];
/// A new root merge can start without them.
const OPTIONAL_TABLES: [StateTableId; 4] = [
    StateTableId::ExpiredSources,
    StateTableId::RecentTracks,
    StateTableId::StaleTracks,
    StateTableId::PendingRetests,
];

/// Reduces the root state of `picture` until every replica decodes it, both as a delta against `base`
/// and as a keyframe. Returns whether anything was removed, which is state that can be recomputed, or
/// the end of the reason of a refusal.
///
/// After an error, `picture` must not be proposed.
pub fn limit_log_entry(picture: &mut Picture, base: Option<&Picture>) -> Result<bool, DecodeError> {
    let Picture { tracks, ended, ending, root_state: state, .. } = picture;
    if tracks.len().max(ended.len()).max(ending.len()) > MAX_LIST_LENGTH {
        return Err(DecodeError::InvalidField("list length"));
    }
    let empty_state = RootState::default();
    let base = base.map_or(&empty_state, |base| &base.root_state);
    let mut is_reduced = false;
    if count_live_sources(state).max(count_live_sources(base)) > MAX_WRITTEN_SOURCE_COUNT {
        // The records of the radars state which prefix of each source log the live sources hold.
        state.live_sources.clear();
        state.set_table(StateTableId::Radars, StateTable::new());
        is_reduced = true;
    }
    while count_charged_values(state, base) > MAX_WRITTEN_VALUE_COUNT {
        let reducible = LIST_TABLES.into_iter().chain(OPTIONAL_TABLES);
        let id = reducible
            .filter(|&id| !state.get_table(id).get_keys().is_empty())
            .max_by_key(|&id| count_table_values(state.get_table(id), Some(base.get_table(id))))
            .ok_or(DecodeError::InvalidField("state size"))?;
        let table = state.get_table(id);
        let width = if LIST_TABLES.contains(&id) { find_max_width(table) / 2 } else { 0 };
        let records = table.iter().filter(|_| width > 0);
        let truncated = records.map(|it| (it.key, it.fields.iter().copied().take(width))).collect();
        state.set_table(id, truncated);
        is_reduced = true;
    }
    Ok(is_reduced)
}

fn count_live_sources(state: &RootState) -> usize {
    state.live_sources.values().map(|sources| sources.len()).sum()
}

/// Returns the most that a released reader charges for `state` against its limit.
fn count_charged_values(state: &RootState, base: &RootState) -> usize {
    let count_values = |(code, table): (_, &std::sync::Arc<StateTable>)| {
        1 + count_table_values(table, base.tables.get(code).map(|base| &**base))
    };
    state.tables.iter().map(count_values).sum()
}

/// A released reader charges each record and field, and each record of `base` once for each column.
fn count_table_values(table: &StateTable, base: Option<&StateTable>) -> usize {
    let base_record_count = base.map_or(0, |base| base.get_keys().len());
    let value_count: usize = table.iter().map(|record| 1 + record.fields.len()).sum();
    value_count + base_record_count * find_max_width(table)
}

fn find_max_width(table: &StateTable) -> usize {
    table.iter().map(|record| record.fields.len()).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};
    use trackmesh_types::{Cycle, LiveSource, NodeId, Scope, SourceState};

    use super::*;
    use crate::{decode_picture, encode_log_entry};

    const TRACK_COUNT: u64 = 300_000;
    /// The record count, the usual field count, and the field count of one record in 100,000.
    type Shape = (u64, usize, usize);

    fn create_picture(cycle: u64, tables: &[(StateTableId, Shape)]) -> Picture {
        let mut picture = Picture::create_empty(Cycle(cycle), Scope::Global);
        picture.root_state.cycle = picture.cycle;
        for &(id, (record_count, usual_width, rare_width)) in tables {
            let create_record = |key: u64| {
                let width = if key.is_multiple_of(100_000) { rare_width } else { usual_width };
                (key + cycle, (0..width as u64).map(move |index| ((key + index) % 7) as i64))
            };
            picture.root_state.set_table(id, (0..record_count).map(create_record).collect());
        }
        picture
    }

    /// Follows `TableReader` of commit c7adeaa, column by column.
    fn is_accepted_by_release(state: &RootState, base: &RootState) -> bool {
        let mut value_count = state.tables.len();
        for (code, table) in &state.tables {
            let mut widths = Vec::from_iter(table.iter().map(|record| record.fields.len()));
            value_count += widths.len() + widths.iter().sum::<usize>();
            for index in 0.. {
                widths.retain(|&width| index < width);
                if widths.is_empty() {
                    break;
                }
                value_count += base.tables.get(code).map_or(0, |base| base.get_keys().len());
            }
        }
        value_count <= 16 << 21 && count_live_sources(state) <= 4 << 21
    }

    #[track_caller]
    fn assert_decodable(picture: &Picture, base: &Picture) {
        assert!(is_accepted_by_release(&picture.root_state, &base.root_state));
        for base in [Some(base), None] {
            let decoded = decode_picture(&encode_log_entry(picture, base), base);
            assert!(decoded.as_ref() == Ok(picture), "{:?}", decoded.err());
        }
    }

    fn any_shape() -> impl Strategy<Value = Shape> {
        (prop_oneof![1..30_000u64, Just(TRACK_COUNT)], 0..12usize, 0..20_000usize)
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: RngSeed::Fixed(1), cases: 8, max_shrink_iters: 0, ..Default::default()
        })]

        #[test]
        fn every_release_decodes_limited_tables_with_records_of_any_length(
            shapes in vec(any_shape(), LIST_TABLES.len()),
            base_shapes in vec(any_shape(), LIST_TABLES.len()),
        ) {
            // These have their largest sizes, and must stay whole.
            let required = [
                (StateTableId::FleetState, (2, 50_000, 100_000)),
                (StateTableId::UnitReports, (4000, 20, 65)),
                (StateTableId::MarkedAddresses, (1000, 1, 2)),
            ];
            let [base, original] = [(1, base_shapes), (2, shapes)].map(|(cycle, shapes)| {
                let tables = LIST_TABLES.into_iter().zip(shapes).chain(required);
                create_picture(cycle, &Vec::from_iter(tables))
            });
            let mut picture = original.clone();
            let is_reduced = limit_log_entry(&mut picture, Some(&base)).unwrap();
            let [state, original] = [&picture.root_state, &original.root_state];
            prop_assert_eq!(is_reduced, !is_accepted_by_release(original, &base.root_state));
            assert_decodable(&picture, &base);
            for (code, table) in &original.tables {
                prop_assert!(state.tables[code].get_keys() == table.get_keys());
                let mut records = table.iter().zip(state.tables[code].iter());
                prop_assert!(records.all(|(old, new)| old.fields.starts_with(new.fields)));
            }
            prop_assert!(required.iter().all(|it| state.get_table(it.0) == original.get_table(it.0)));
        }
    }

    #[test]
    fn an_entry_of_a_released_writer_with_one_long_record_decodes() {
        let [base, picture] = [(1, 11), (2, 1650)].map(|(cycle, width)| {
            create_picture(cycle, &[(StateTableId::AlertEpisodes, (25_000, 11, width))])
        });
        assert!(!is_accepted_by_release(&picture.root_state, &base.root_state));
        let decoded = decode_picture(&encode_log_entry(&picture, Some(&base)), Some(&base));
        assert!(decoded.as_ref() == Ok(&picture), "{:?}", decoded.err());
    }

    #[test]
    fn a_table_at_the_limit_is_whole_and_one_more_value_is_truncated_or_refused() {
        let base = [StateTableId::Vacancies, StateTableId::FleetState]
            .map(|id| (id, create_picture(1, &[(id, (32_766, 0, 0))])));
        for (id, base) in base {
            // 1 table, 1,023 records, and 1,024 columns of 1 field and 32,766 base records.
            let mut picture = create_picture(2, &[(id, (1023, 0, 1024))]);
            assert_eq!(count_charged_values(&picture.root_state, &base.root_state), 16 << 21);
            assert_eq!(limit_log_entry(&mut picture, Some(&base)), Ok(false));
            assert_decodable(&picture, &base);
            let mut picture = create_picture(2, &[(id, (1024, 0, 1024))]);
            let result = limit_log_entry(&mut picture, Some(&base));
            assert_eq!(result.ok(), (id == StateTableId::Vacancies).then_some(true));
        }
    }

    #[test]
    fn live_sources_beyond_the_limit_are_omitted_with_the_records_of_their_radars() {
        let create_source = |number| LiveSource { number, birth: 1, state: SourceState::Current };
        let sources: std::sync::Arc<[_]> = (0..=u16::MAX).map(create_source).collect();
        for (radar_count, is_reduced) in [(128, false), (129, true)] {
            let mut picture = create_picture(2, &[(StateTableId::Radars, (129, 14, 14))]);
            let lists = (0..radar_count).map(|id| (NodeId(id), sources.clone()));
            picture.root_state.live_sources.extend(lists);
            assert_eq!(limit_log_entry(&mut picture, None), Ok(is_reduced));
            assert_eq!(picture.root_state.is_empty(), is_reduced);
            assert!(is_accepted_by_release(&picture.root_state, &RootState::default()));
        }
    }
}
