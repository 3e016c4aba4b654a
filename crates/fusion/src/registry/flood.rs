//! Tells a radar whether so many of its tracks are unconfirmed that they may be a flood of clutter.
//!
//! A flooded radar withholds its young tracks, except a sample. The sample stands for the others.

use trackmesh_types::Cycle;

use super::{radar::RadarState, store::Store};

/// More sources that no other radar confirms are about the load of a head.
const MAX_UNCONFIRMED_COUNT: usize = 1500;
/// The sources that the radar has reported for at most this long are the sample.
const SAMPLE_CYCLES: u64 = 8;

impl RadarState {
    pub fn count_withheld_tracks(&self) -> u32 {
        self.get_reporting().map_or(0, |state| state.withheld_count)
    }

    pub fn is_uncorroborated(&self) -> bool {
        self.unconfirmed_count > MAX_UNCONFIRMED_COUNT
    }
}

/// Call it after the association of `cycle`.
pub fn assess_samples(store: &mut Store, cycle: Cycle) {
    let flooded = store.radars.iter().filter(|(_, radar)| radar.count_withheld_tracks() > 0);
    let confirmed = flooded.filter(|&(&id, radar)| {
        let sample = radar.bindings.values().filter(|it| it.first_cycle + SAMPLE_CYCLES >= cycle);
        let shared = sample.clone().filter(|it| store.is_shared(&store.tracks[it.track], id));
        2 * shared.count() > sample.count()
    });
    let confirmed_ids = Vec::from_iter(confirmed.map(|(&id, _)| id));
    for (id, radar) in &mut store.radars {
        radar.is_sample_confirmed = confirmed_ids.contains(id);
    }
}
