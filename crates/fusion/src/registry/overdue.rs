//! Asks a radar to bypass the heads with the tracks whose data does not arrive.
//!
//! Reports are acknowledged hop by hop, so a radar cannot tell that they expire on the way to a
//! dead head, or that its head has lost the sink. The label exchange bypasses the heads, and tells it.

use rustc_hash::FxHashMap;
use trackmesh_types::{Cycle, NodeId, TrackNumber};

use super::{store::Store, track::TrackState};
use crate::sync::SyncRequest;

/// One radar of a track is asked when this many cycles lack its data, although the radar has synced.
const FIRST_MISSED_COUNT: u64 = 2;
/// After this many, the next picture is the last in which the track is not too old. All of its
/// radars are then asked.
const LAST_MISSED_COUNT: u64 = 3;
/// Bounds the extra traffic when the cause is overload.
pub const MAX_DIRECT_TRACKS_PER_CYCLE: usize = 1000;

/// Returns whether the picture of `cycle` has awaited `track` in vain, and the next is the last that
/// may lack its data. That one awaits it too, even if no further request of its radar arrives.
pub fn is_still_overdue(track: &TrackState, cycle: Cycle) -> bool {
    track.awaited_cycle == cycle && track.data.is_some_and(|d| d.cycle + LAST_MISSED_COUNT == cycle)
}

#[derive(Debug, Default)]
pub struct OverdueTracks {
    /// How many tracks the radars were asked to report directly after `cycle`.
    cycle: Cycle,
    track_count: usize,
    /// The radars that were asked for an overdue source, each with the cycle that waits for it.
    awaited_radars: FxHashMap<NodeId, Cycle>,
}

impl OverdueTracks {
    /// Returns the bound tracks that `radar` should report directly in the cycle after `request`,
    /// or `None` if it should report none, not even an unbound one.
    pub fn request_direct_tracks(
        &mut self,
        store: &mut Store,
        radar: NodeId,
        request: &SyncRequest,
    ) -> Option<Vec<TrackNumber>> {
        let (state, cycle) = (store.radars.get(&radar)?, request.cycle);
        if request.sensor.is_some_and(|sensor| !sensor.health.feed_ok)
            || state.alignment.is_suspended()
            // Late data is then no sign of a dead head, and direct tracks would add to the load.
            || state.get_reporting().is_some_and(|reporting| reporting.level.is_overloaded())
        {
            return None;
        }
        // A source that is not current has no data to send.
        let is_current = |&&number: &&TrackNumber| state.log.is_current(number);
        let overdue: Vec<_> = (state.stale_numbers.iter().filter(is_current))
            .filter_map(|&number| {
                let handle = state.bindings.get(&number)?.track;
                let track = &store.tracks[handle];
                let data_cycle = track.data.map_or(Cycle(0), |data| data.cycle);
                let missed_count = cycle.cycles_since(data_cycle.max(state.synced_since - 1));
                let is_asked = track.awaited_cycle > cycle;
                (missed_count >= if is_asked { LAST_MISSED_COUNT } else { FIRST_MISSED_COUNT })
                    .then_some((number, handle, missed_count))
            })
            .collect();
        if self.cycle < cycle {
            (self.cycle, self.track_count) = (cycle, 0);
            self.awaited_radars.retain(|_, awaited| *awaited >= store.open_cycle);
        }
        let track_count = self.track_count + overdue.len() + state.count_unbound();
        if track_count > MAX_DIRECT_TRACKS_PER_CYCLE {
            return None;
        }
        self.track_count = track_count;
        if request.has_overdue_track && state.count_unbound() > 0 {
            self.awaited_radars.insert(radar, cycle + 1);
        }
        // A track that stays overdue, such as one that its feed no longer updates, delays no picture.
        for &(_, handle, _) in overdue.iter().filter(|entry| entry.2 <= LAST_MISSED_COUNT) {
            store.await_track(handle, cycle + 1);
        }
        Some(overdue.into_iter().map(|(number, ..)| number).collect())
    }

    /// Returns how many radars the open cycle waits for.
    pub fn count_awaited_radars(&self, store: &Store) -> usize {
        let is_awaited = |&(radar, &cycle): &(&NodeId, &Cycle)| {
            cycle == store.open_cycle
                && store.radars.get(radar).is_some_and(|r| r.heard_cycle < cycle)
        };
        self.awaited_radars.iter().filter(is_awaited).count()
    }
}
