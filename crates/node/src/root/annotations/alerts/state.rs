//! The state of the alerts between two evaluations, and its tables in the root state.
//!
//! Each zone has its own table of episodes, so a picture costs no time for a zone that it does not test.

use std::{collections::BTreeMap, sync::Arc};

use trackmesh_types::{
    AlertKind, Cycle, EndReason, Picture, RootState, StateTable, StateTableId, TrackId,
};

use super::episode::{build_table, compute_max_episode_count, migrate_episodes};

#[derive(Clone)]
pub struct ZoneState {
    kind: AlertKind,
    /// Of the table of `episodes`, from `StateTableId::ZONE_EPISODE_CODES`.
    table_code: u8,
    /// The cycles that clock steps have skipped. The clock of the zone omits them.
    skipped_count: u64,
    /// The last test, and the last one that has omitted tracks, on the clock of the zone.
    pub test_cycle: Cycle,
    pub overload_cycle: Cycle,
    /// Under the track IDs as of `test_cycle`.
    pub episodes: Arc<StateTable>,
}

impl ZoneState {
    /// Converts the `cycle` of a picture to the clock of the zone.
    pub fn convert_cycle(&self, cycle: Cycle) -> Cycle {
        Cycle(cycle.0.saturating_sub(self.skipped_count))
    }
}

#[derive(Clone, Default)]
pub struct AlertState {
    /// `StateTableId::AlertZones`, by zone ID.
    pub zones: BTreeMap<u64, ZoneState>,
    /// `StateTableId::AlertMerges`: the survivor and the cycle of each merge that the episodes of a
    /// zone have not followed yet.
    merges: BTreeMap<TrackId, (TrackId, Cycle)>,
}

impl AlertState {
    /// Returns the state that `picture` has saved, with its merges, for the zones of `kinds`.
    pub fn read(picture: &Picture, kinds: &BTreeMap<u64, AlertKind>) -> Self {
        let (saved, mut state) = (&picture.root_state, Self::default());
        for record in saved.get_table(StateTableId::AlertZones).iter() {
            let [kind, table_code, skipped_count, test_cycle, overload_cycle] =
                record.to_array().map(|field| field as u64);
            let Some(&kind) = kinds.get(&record.key).filter(|&&it| it as u64 == kind) else {
                continue;
            };
            let (table_code, [test_cycle, overload_cycle]) =
                (table_code as u8, [test_cycle, overload_cycle].map(Cycle));
            let episodes = saved.tables.get(&table_code).cloned().unwrap_or_default();
            let zone =
                ZoneState { kind, table_code, skipped_count, test_cycle, overload_cycle, episodes };
            state.zones.insert(record.key, zone);
        }
        let mut released = migrate_episodes(saved.get_table(StateTableId::AlertEpisodes));
        for (&id, &kind) in kinds {
            let is_free = |code: &u8| state.zones.values().all(|zone| zone.table_code != *code);
            let free_code = { StateTableId::ZONE_EPISODE_CODES }.find(is_free);
            let Some(table_code) = free_code else { break };
            state.zones.entry(id).or_insert_with(|| {
                let mut episodes = released.remove(&[id as i64, kind as i64]).unwrap_or_default();
                episodes.truncate(compute_max_episode_count(kinds.len()));
                let (episodes, never) = (build_table(episodes).into(), Cycle(0));
                let (test_cycle, overload_cycle) = (never, never);
                ZoneState {
                    kind,
                    table_code,
                    skipped_count: 0,
                    test_cycle,
                    overload_cycle,
                    episodes,
                }
            });
        }
        for record in saved.get_table(StateTableId::AlertMerges).iter() {
            let [into, cycle] = record.to_array().map(|field| field as u64);
            state.merges.insert(TrackId(record.key), (TrackId(into), Cycle(cycle)));
        }
        for ended in &picture.ended {
            if let EndReason::Merged { into } = ended.reason {
                state.merges.insert(ended.id, (into, picture.cycle));
            }
        }
        state
    }

    /// Returns the track of `picture` that continues the track `id` of an episode.
    pub fn find_survivor(&self, picture: &Picture, id: TrackId) -> Option<TrackId> {
        let chain = std::iter::successors(Some(id), |id| Some(self.merges.get(id)?.0));
        chain.take(self.merges.len() + 1).find(|&id| picture.find_track(id).is_some())
    }

    /// Call it after the tests of a picture.
    pub fn remove_followed_merges(&mut self) {
        self.merges.retain(|_, &mut (_, cycle)| {
            self.zones.values().any(|zone| zone.test_cycle < zone.convert_cycle(cycle))
        });
    }

    /// Saves the state in a picture that follows a clock step of `skipped_count` cycles.
    pub fn write(&self, saved: &mut RootState, skipped_count: u64) {
        let zones = self.zones.iter().map(|(&id, zone)| {
            let fields = [
                zone.kind as u64,
                zone.table_code.into(),
                zone.skipped_count + skipped_count,
                zone.test_cycle.0,
                zone.overload_cycle.0,
            ];
            (id, fields.map(|field| field as i64))
        });
        saved.set_table(StateTableId::AlertZones, zones.collect());
        let merges = self.merges.iter().map(|(id, (into, cycle))| {
            (id.0, [into.0, cycle.0 + skipped_count].map(|field| field as i64))
        });
        saved.set_table(StateTableId::AlertMerges, merges.collect());
        for zone in self.zones.values().filter(|zone| !zone.episodes.get_keys().is_empty()) {
            saved.tables.insert(zone.table_code, zone.episodes.clone());
        }
    }
}
