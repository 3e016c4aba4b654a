//! What the root merge knows of one radar: its sources with their bindings, and its sensor.

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_types::{
    Boot, Cycle, Ecef, GeoPoint, LogSequence, LogTime, NodeId, RadarCoverage, RadarHealth, Scope,
    SourceState, TrackId, TrackNumber,
};

pub use super::binding_table::Binding;
use super::{
    alignment_state::AlignmentState, binding_table::BindingTable, log_prefix::LogPrefix,
    track::Handle,
};
use crate::{
    association::{group::MAX_BREAK_CYCLES, history::History},
    sensor::DetectionModel,
    sync::{ReportingState, SensorState, SyncRequest},
};

/// The radars of one parallel task.
pub const MIN_RADAR_COUNT: usize = 32;
/// A radar that was heard within this many cycles counts toward the totals.
const ACTIVE_CYCLES: u64 = 2;
/// The longest period of the label exchange, and one lost request.
const MAX_OMITTED_CYCLES: u64 = 6;
/// The labels in a reply are at most this much newer than the last request that a root merge knows.
const MAX_REPLY_CYCLES: u64 = 4;
/// A radar is not watching while the picture lacks more of its tracks than both of these.
const MAX_UNLISTED_COUNT: usize = 2;
const MAX_UNLISTED_SHARE: f64 = 0.08;
const MIN_WITHHELD_COUNT: usize = 50;
const MAX_MOVEMENT_PER_CYCLE_M: f64 = 1000.0;

/// A source whose binding is not confirmed.
#[derive(Debug, Default)]
pub struct Tentative {
    pub history: History<Handle>,
    /// As of its last association.
    pub margin: f32,
    /// Its radar is asked to send it with its own estimate.
    pub is_requested: bool,
    /// When it last competed with another source of its radar for one track, and the track of the loser.
    pub conflict: Option<(Cycle, Handle)>,
}

/// The last time that no source of a radar was older than a restart window.
#[derive(Debug, Default)]
pub struct TrackerRestart {
    /// Of the oldest live source.
    pub first_cycle: Cycle,
    /// The last cycle in which a source of the window had yet to be reported.
    pub unreported_cycle: Cycle,
    /// The end of the last window whose sources have all been reported.
    pub reported_sequence: LogSequence,
}

#[derive(Debug, Default)]
pub struct RadarState {
    pub boot: Boot,
    pub log: LogPrefix,
    pub bindings: BindingTable,
    pub tentative: FxHashMap<TrackNumber, Tentative>,
    /// The bound sources that were born after the prefix in `log`. The stated track count lacks them.
    pub uncounted_numbers: FxHashSet<TrackNumber>,
    /// The newest cycle of a request or a report of this boot.
    pub heard_cycle: Cycle,
    /// The cycle and the sequence number of the newest request that has brought `log` up to date.
    pub sync_cycle: Cycle,
    pub sync_sequence: u32,
    /// The newest request with `has_next_page`, and the labels of an upload that is still incomplete.
    pub last_page: (Cycle, Boot, u32),
    pub uploaded_labels: FxHashMap<TrackNumber, TrackId>,
    /// The radar has stated that it knows the reporting responsibility as of this cycle.
    pub assignment_cycle: Cycle,
    /// The newest cycle in which a report stood in for a request.
    pub omitted_cycle: Cycle,
    /// The last request has stated restarts whose rows have not arrived.
    pub has_pending_restarts: bool,
    /// The last cycle in which a track that it held has ended, or has waited for those restarts.
    pub ended_track_cycle: Cycle,
    pub tracker_restart: TrackerRestart,
    /// The result of `get_logged_cycle` at the end of the previous boot.
    pub previous_logged_cycle: Cycle,
    /// The first cycle of the current unbroken sequence of requests.
    pub synced_since: Cycle,
    /// The cycle in which this root merge first bound a source of `boot`.
    pub first_binding_cycle: Option<Cycle>,
    /// It is in a partition only by the saved picture, and has not been heard there.
    pub is_inherited: bool,
    /// The bindings started from a saved picture or from an upload of all labels.
    pub has_all_labels: bool,
    pub sensor: Option<SensorState>,
    /// Of `sensor`, in the plane of the registry.
    pub position_m: Option<[f64; 2]>,
    /// By domain.
    pub detection: [DetectionModel; 2],
    /// The cycle in which each source was last dropped for the age of its observation.
    pub expiry_cycles: FxHashMap<TrackNumber, Cycle>,
    /// The sources whose tracks were stale in the last picture.
    pub stale_numbers: Vec<TrackNumber>,
    /// Those of them that it observes, and whose tracks have had no data for `MAX_BREAK_CYCLES`.
    pub undelivered_count: usize,
    /// Its sources that no other radar confirms.
    pub unconfirmed_count: usize,
    /// Other radars confirm most of the sample that it reports of its withheld tracks.
    pub is_sample_confirmed: bool,
    pub duplicate_alarm_until: Cycle,
    pub alignment: AlignmentState,
}

impl SensorState {
    /// Returns whether a radar is not watching if the picture lacks `unlisted_count` of its
    /// `track_count` tracks.
    pub fn exceeds_unlisted_limit(unlisted_count: usize, track_count: u32) -> bool {
        unlisted_count > MAX_UNLISTED_COUNT
            && unlisted_count as f64 > MAX_UNLISTED_SHARE * f64::from(track_count)
    }
}

impl RadarState {
    /// Returns whether the radar knows that its source `number` is redundant. Until then it reports
    /// that source as responsible, and its head sends no later row of the track.
    pub fn knows_redundancy(&self, number: TrackNumber) -> bool {
        (self.bindings.get(&number))
            .is_some_and(|it| it.is_redundant && it.assigned_cycle <= self.assignment_cycle)
    }

    pub fn new(boot: Boot, heard_cycle: Cycle) -> Self {
        Self { boot, heard_cycle, ..Self::default() }
    }

    /// Returns what the picture of `cycle` shows of a radar.
    pub fn restore(coverage: &RadarCoverage, cycle: Cycle) -> Self {
        let RadarCoverage { range_m, domains, feed_ok, feed_fault, has_unit_track, .. } = *coverage;
        let health = RadarHealth { feed_ok, feed_fault, has_unit_track, ..RadarHealth::default() };
        let sensor = (coverage.position).map(|position| SensorState {
            position,
            range_m,
            domains,
            track_count: 0,
            has_barometric_altitude: coverage.has_barometric_altitude,
            is_starting: false,
            unscanned_percent: 0,
            alignment: None,
            max_observation_age_s: 0,
            reporting: None,
            health,
        });
        let sync_cycle = cycle - (u64::from(coverage.age_cycles) + 1);
        // The unbound sources of a radar that was not watching are a backlog, and no new detections.
        let synced_since = if coverage.age_cycles > 0 { cycle } else { Cycle(0) };
        Self { sync_cycle, synced_since, sensor, has_all_labels: true, ..Self::new(0, sync_cycle) }
    }

    /// Returns `None` until its feed has stated a position.
    pub fn get_position(&self) -> Option<Ecef> {
        self.sensor.and_then(locate_sensor)
    }

    /// Returns the last cycle whose events have arrived, in a request or in a report that stands in for it.
    pub fn get_logged_cycle(&self) -> Cycle {
        self.sync_cycle.max(self.omitted_cycle)
    }

    pub fn is_active(&self, cycle: Cycle) -> bool {
        cycle.cycles_since(self.get_logged_cycle()) <= ACTIVE_CYCLES
    }

    /// Returns whether the list of `cycle` may be its first with tracks, and they have not arrived.
    pub fn is_first_list_awaited(&self, cycle: Cycle) -> bool {
        self.sensor.is_some_and(|sensor| match sensor.track_count {
            0 => self.sync_cycle + 1 == cycle && sensor.is_starting && sensor.health.feed_ok,
            // A radar withholds the tracks of the first list of a boot.
            _ => {
                self.sync_cycle == cycle
                    && self.bindings.is_empty()
                    && self.log.newest_time.sequence != 1
            }
        })
    }

    /// Returns whether labels of `version` are from another root merge, which may have given them to
    /// other sources. A report can cross a marginal link between two partitions.
    pub fn is_foreign(&self, version: Cycle) -> bool {
        version > self.get_logged_cycle() + MAX_REPLY_CYCLES
    }

    /// Returns how many tracks the radar holds, by its own count or by its bindings.
    pub fn count_tracks(&self) -> usize {
        self.sensor.map_or(0, |sensor| sensor.track_count as usize).max(self.bindings.len())
    }

    /// Returns how many tracks the radar sends to the heads in a cycle.
    pub fn count_reported_tracks(&self) -> usize {
        self.get_reporting().map_or(self.count_tracks(), |state| state.reported_count as usize)
    }

    pub fn get_reporting(&self) -> Option<ReportingState> {
        self.sensor?.reporting
    }

    pub fn is_saturated(&self) -> bool {
        self.get_reporting().is_some_and(|reporting| reporting.level.is_saturated())
    }

    /// Takes a report of `cycle` in place of a request, unless the last request is too old for that.
    pub fn record_omitted_request(&mut self, cycle: Cycle) {
        if self.get_reporting().is_some() && cycle <= self.sync_cycle + MAX_OMITTED_CYCLES {
            self.omitted_cycle = self.omitted_cycle.max(cycle);
        }
    }

    /// Takes a bound source that a report ends at `end` out of the stated track count,
    /// where it would count as unbound until the next request.
    pub fn discount_ended_source(&mut self, number: TrackNumber, end: LogTime) {
        let is_counted = self.log.newest_time.sequence < end.sequence
            && !self.uncounted_numbers.contains(&number);
        if let Some(sensor) = self.sensor.as_mut().filter(|_| is_counted) {
            sensor.track_count = sensor.track_count.saturating_sub(1);
        }
    }

    /// A radar reports a coasting source only once, so its entry lasts while the log states that.
    pub fn prune_expired_sources(&mut self, cycle: Cycle) {
        self.expiry_cycles.retain(|number, expiry_cycle| {
            self.log.find_source(*number).is_some_and(|live| {
                live.state != SourceState::Current || cycle <= *expiry_cycle + MAX_OMITTED_CYCLES
            })
        });
    }

    pub fn count_unbound(&self) -> usize {
        self.count_tracks() - self.bindings.len()
    }

    /// Returns whether its unbound sources are too many to be those that have just begun.
    pub fn has_withheld_sources(&self) -> bool {
        let unbound_count = self.count_unbound();
        unbound_count > MIN_WITHHELD_COUNT
            && unbound_count as f64 > MAX_UNLISTED_SHARE * self.count_tracks() as f64
    }

    /// Returns whether `request` comes from another position than the last request of its cycle.
    pub fn is_other_node(&self, request: &SyncRequest) -> bool {
        let positions = self.get_position().zip(request.sensor.and_then(locate_sensor));
        request.cycle == self.sync_cycle
            && positions.is_some_and(|(a, b)| a.distance_m(b) > MAX_MOVEMENT_PER_CYCLE_M)
    }

    pub fn compute_age_cycles(&self, cycle: Cycle) -> u32 {
        cycle.cycles_since(self.get_logged_cycle() + 1) as u32
    }

    /// Returns its entry in a picture that leaves out `unpublished_count` of its bound sources.
    ///
    /// The sea of a radar whose tracks have not all arrived must not look watched, so such a radar
    /// has an age although it was heard.
    pub fn to_coverage(
        &self,
        id: NodeId,
        (scope, cycle): (Scope, Cycle),
        unpublished_count: usize,
    ) -> Option<RadarCoverage> {
        let SensorState { position, range_m, domains, health, track_count, is_starting, .. } =
            self.sensor?;
        let track_count = track_count.saturating_add(self.count_withheld_tracks());
        let counted_count = self.bindings.len() - self.uncounted_numbers.len();
        let unbound_count = (track_count as usize).saturating_sub(counted_count);
        let expired =
            self.expiry_cycles.keys().filter(|number| !self.bindings.contains_key(number));
        let unlisted_count = unbound_count.saturating_sub(expired.count()) + unpublished_count;
        // The tolerance is for new tracks. What a partition lacks of a radar that has just joined is old.
        let has_just_joined = scope != Scope::Global && cycle <= self.synced_since + 1;
        let is_incomplete = (has_just_joined && unlisted_count > 0)
            || SensorState::exceeds_unlisted_limit(unlisted_count, track_count);
        // Its requests arrive, and the reports of most of its targets do not.
        let lacks_reports = self.undelivered_count
            > MAX_UNLISTED_COUNT.max(self.bindings.len() / 2)
            && self.synced_since + MAX_BREAK_CYCLES < cycle
            && u64::from(self.sensor?.max_observation_age_s) <= MAX_BREAK_CYCLES;
        Some(RadarCoverage {
            age_cycles: self.compute_age_cycles(cycle).max(
                (is_incomplete
                    || lacks_reports
                    || is_starting
                    || self.is_inherited
                    || self.alignment.has_wrong_coverage())
                .into(),
            ),
            position: (range_m > 0).then_some(position),
            domains,
            has_barometric_altitude: self.sensor?.has_barometric_altitude,
            has_unit_track: health.has_unit_track,
            feed_ok: health.feed_ok,
            feed_fault: health.feed_fault,
            ..RadarCoverage::create_watching(id, position, range_m)
        })
    }
}

pub fn locate_sensor(sensor: SensorState) -> Option<Ecef> {
    (sensor.range_m > 0).then(|| GeoPoint::from(sensor.position).to_ecef())
}

#[cfg(test)]
mod tests {
    use trackmesh_types::FixedPoint;

    use super::*;

    #[test]
    fn a_restored_radar_that_was_not_watching_counts_as_newly_heard() {
        let watching = RadarCoverage::create_watching(NodeId(1), FixedPoint::default(), 10_000);
        let cycles = [0, 1].map(|age_cycles| {
            RadarState::restore(&RadarCoverage { age_cycles, ..watching }, Cycle(100)).synced_since
        });
        assert_eq!(cycles, [Cycle(0), Cycle(100)]);
    }

    #[test]
    fn sources_that_began_after_the_last_request_do_not_offset_unpublished_ones() {
        let (id, cycle) = (NodeId(1), Cycle(100));
        let coverage = RadarCoverage::create_watching(id, FixedPoint::default(), 10_000);
        let mut radar = RadarState::restore(&coverage, cycle);
        radar.sensor.as_mut().unwrap().track_count = 27;
        let binding = Binding::new(Handle::default(), LogTime { sequence: 1, cycle }, None, cycle);
        (0..28).for_each(|number| radar.bindings.insert(number, binding));
        let ages = [2, 3]
            .map(|count| radar.to_coverage(id, (Scope::Global, cycle), count).unwrap().age_cycles);
        assert_eq!(ages, [0, 1]);
    }
}
