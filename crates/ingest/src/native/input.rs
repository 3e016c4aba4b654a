//! Dates the whole lists of one sensor, and follows their track numbers.

use trackmesh_types::{Now, TrackList, UnixTime};

use crate::{
    clock::{Clock, ListClock, TimeBase},
    tracks::TrackTable,
};

/// Between two lists that are further apart, one has been lost.
const MAX_LIST_INTERVAL_S: f64 = 1.5;
/// Within this time, an older list is a reordered one. After it, the sensor's clock has stepped.
const MAX_REORDERING_S: f64 = 5.0;

/// The last step before the node, in the daemon and in the simulator.
#[derive(Default)]
pub struct ListInput {
    pub clock: Clock,
    time_base: TimeBase,
    list_clock: ListClock,
    tracks: TrackTable,
    /// The steady time of the newest list.
    newest_time: Option<UnixTime>,
}

fn shift_times(list: &mut TrackList, time: UnixTime) {
    let shift_us = time.0.saturating_sub(std::mem::replace(&mut list.time, time).0);
    list.tracks.iter_mut().for_each(|track| track.time.0 = track.time.0.saturating_add(shift_us));
}

impl ListInput {
    pub fn new(time_base: TimeBase) -> Self {
        Self { time_base, ..Self::default() }
    }

    /// Returns the steady time. Call it as soon as `now` includes a suspension of the monotonic
    /// clock, so that only the lists which have waited in it are distrusted.
    pub fn read_time(&mut self, now: Now) -> UnixTime {
        let time = self.clock.read_time(now);
        self.list_clock.record_reading(&self.clock, time);
        time
    }

    /// Returns `list` with its times on the wall clock and with its generations, unless its age is
    /// unknown or a newer one has arrived.
    pub fn add_list(&mut self, now: Now, mut list: TrackList) -> Option<TrackList> {
        let arrival = self.read_time(now);
        let age_s =
            self.list_clock.measure_age_s(&self.clock, arrival, list.time, self.time_base)?;
        let time = arrival.add_seconds(-age_s);
        if self
            .newest_time
            .is_some_and(|newest| time < newest && arrival.seconds_since(newest) < MAX_REORDERING_S)
        {
            return None;
        }
        let interval_s =
            self.newest_time.replace(time).map_or(0.0, |last| time.seconds_since(last));
        shift_times(&mut list, time);
        self.tracks.apply_list(&mut list, interval_s > MAX_LIST_INTERVAL_S);
        shift_times(&mut list, self.clock.to_wall_time(time));
        Some(list)
    }
}
