//! Evidence from the lifetimes of one radar's sources.
//!
//! A radar holds each target once, and restarts a broken track within a few cycles. So a source
//! that overlaps in time with the source of a track is another target, however well it fits.

use std::ops::RangeInclusive;

use trackmesh_types::{Boot, Cycle, Source, TrackId};

use super::{Registry, bindings::Binding, clutter::MAX_CLUTTER_CYCLES};

/// A radar restarts a broken track within this time.
pub const MAX_RESTART_CYCLES: u64 = 3;
/// At most this many radars miss a target although they hold its neighbour.
const MAX_MISSED_RADAR_COUNT: usize = 2;

/// The end of one source of a track.
#[derive(Debug)]
pub struct Break {
    boot: Boot,
    first_cycle: Cycle,
    end_cycle: Cycle,
    /// Set if the source may have been clutter. It holds the first cycles of a restart that the
    /// source would then have kept out of the track, or displaced.
    restart_window: Option<RangeInclusive<Cycle>>,
}

impl Registry {
    /// Records that `source`, which had `binding`, ended in `end_cycle`.
    pub(super) fn record_break(&mut self, source: Source, binding: Binding, end_cycle: Cycle) {
        let may_be_clutter = self.tracks.get(&binding.id).is_some_and(|track| {
            track.sources.len() >= 2
                && binding.first_cycle.max(track.restored) + MAX_CLUTTER_CYCLES >= end_cycle
        });
        // The first cycle of a restored source is unknown.
        let last_cycle = match binding.first_cycle {
            Cycle(0) => end_cycle,
            first_cycle => (first_cycle + MAX_RESTART_CYCLES).max(binding.changed + 1),
        };
        let restart_window =
            may_be_clutter.then_some(binding.first_cycle - MAX_RESTART_CYCLES..=last_cycle);
        let ended = Break {
            boot: source.boot,
            first_cycle: binding.first_cycle,
            end_cycle,
            restart_window,
        };
        self.breaks.insert((binding.id, source.radar), ended);
    }

    /// Keeps each break until its radar has had the time to deliver a restart.
    pub(super) fn remove_expired_breaks(&mut self) {
        self.breaks.retain(|(_, radar), &mut Break { end_cycle, .. }| {
            let restart_deadline = end_cycle + MAX_RESTART_CYCLES;
            let is_silent = self.radars.get(radar).is_some_and(|r| r.sync_cycle < restart_deadline);
            let timeout_cycles = if is_silent { MAX_CLUTTER_CYCLES } else { 1 };
            self.open_cycle <= restart_deadline + timeout_cycles
        });
    }

    /// Returns whether the track `id` lacks the radar of `source` only because that radar has just
    /// ended another source, which it held at the same time as `source`.
    pub(super) fn is_awaiting_restart(&self, id: TrackId, source: Source) -> bool {
        let Some(ended) = self.breaks.get(&(id, source.radar)) else { return false };
        self.find_binding(source).is_some_and(|binding| binding.first_cycle < ended.end_cycle)
    }

    /// Counts the listed sources whose radars held both tracks of `ids` at once before they broke.
    pub(super) fn count_common_breaks(&self, ids: [TrackId; 2]) -> usize {
        let sources = ids.iter().flat_map(|id| self.tracks[id].sources.iter());
        let breaks = sources.filter_map(|source| {
            Some((
                self.breaks.get(&(ids[0], source.radar))?,
                self.breaks.get(&(ids[1], source.radar))?,
            ))
        });
        breaks.filter(|(a, b)| a.first_cycle < b.end_cycle && b.first_cycle < a.end_cycle).count()
    }

    /// Returns whether the ended source of the track `id` may have been clutter that kept `source` out.
    pub(super) fn may_be_excluded_restart(&self, id: TrackId, source: Source) -> bool {
        let window = self.breaks.get(&(id, source.radar)).and_then(|b| b.restart_window.as_ref());
        window.zip(self.find_binding(source)).is_some_and(|(w, b)| w.contains(&b.first_cycle))
    }

    /// Returns whether the track `id` has one source only because a radar has just lost it, and
    /// that radar held the track `other_id` at the same time. Far more radars would see both targets.
    pub(super) fn is_alone_beside(&self, id: TrackId, other_id: TrackId) -> bool {
        let sources = self.tracks[&other_id].live_sources();
        self.tracks[&id].sources.len() == 1 && {
            let break_count = sources.iter().filter(|&&s| self.is_awaiting_restart(id, s)).count();
            break_count > 0 && sources.len() <= break_count + MAX_MISSED_RADAR_COUNT
        }
    }

    /// Returns whether the track `id` may be clutter that began as its radar's source in the track
    /// `other_id` ended, and a restart of that source can still follow after the picture of `cycle`.
    pub(super) fn may_precede_restart(&self, id: TrackId, other_id: TrackId, cycle: Cycle) -> bool {
        let track = &self.tracks[&id];
        let &[source] = track.live_sources() else { return false };
        self.breaks.get(&(other_id, source.radar)).is_some_and(|ended| {
            track.may_be_clutter(cycle)
                && self.tracks[&other_id].sources_ended.is_none()
                && ended.boot == source.boot
                && cycle < ended.end_cycle + MAX_RESTART_CYCLES
                && self.find_binding(source).is_some_and(|b| b.first_cycle == ended.end_cycle)
        })
    }

    /// Returns whether `source` began in time to be the restart for the vacancy in the track `id`
    /// that `occupant`, a source of the same radar, has filled. A lost report adds one cycle.
    pub(super) fn may_be_displaced_restart(
        &self,
        id: TrackId,
        source: Source,
        occupant: Source,
    ) -> bool {
        let ended = self.breaks.get(&(id, source.radar)).filter(|ended| ended.boot == source.boot);
        self.find_binding(source).zip(self.find_binding(occupant)).is_some_and(|(own, other)| {
            let (own_cycle, other_cycle) = (own.first_cycle, other.first_cycle);
            match ended {
                Some(&Break { end_cycle, .. }) => {
                    own_cycle == other_cycle
                        || (end_cycle + 1..=end_cycle + MAX_RESTART_CYCLES + 1).contains(&own_cycle)
                }
                None => own_cycle.0.abs_diff(other_cycle.0) <= 1,
            }
        })
    }
}
