//! Finds tracks that are one target, and merges them.
//!
//! A radar holds each target once. So two tracks of a common radar are two targets, and two nearby
//! tracks of disjoint radars are most likely one.

use trackmesh_types::{Cycle, Estimate, Source, TrackId};

use super::{
    Registry,
    breaks::MAX_RESTART_CYCLES,
    clutter::{COVERAGE_SIGMA_COUNT, MAX_CLUTTER_CYCLES},
    index::EstimateIndex,
    resumption::{assign_resumptions, compute_arc_distance, compute_speed_chi_square},
    track::{MAX_RECENT_AGE_CYCLES, TrackData, TrackState},
};
use crate::{
    CovarianceExt, compute_distance_squared,
    estimate::{ASSOCIATION_GATE, add_scaled},
    neighbours::{find_neighbours, to_member_scale},
};

/// The gate for a coasting track, whose covariance already allows for a manoeuvre, and for one that
/// may be clutter. One target exceeds it with a probability of 10⁻⁵, and rarely for long.
const NARROW_GATE: f64 = 29.0;
/// The gate for a track of one radar at the fringe of the coverage, where errors are largest. It is
/// tested in every cycle, so noise would let a neighbour pass a wider gate.
const LONE_GATE: f64 = 18.0;
/// The gate between a track that has ended like clutter, and one that several radars confirm.
const CLUTTER_GATE: f64 = 12.0;
/// The gate for two tracks that may be clutter, where a third radar sees nothing.
const UNCONFIRMED_GATE: f64 = 6.0;
/// The gate while many tracks of a radar have not arrived. The right partner may be among them.
const INCOMPLETE_GATE: f64 = 10.0;
/// A track counts as new for this many cycles.
const NEW_TRACK_CYCLES: u64 = 4;
/// The most new tracks that are compared with the coasting ones again between two pictures.
const MAX_REACQUISITION_COUNT: usize = 2000;
/// Beyond this age the gate of a coasting track holds too many unrelated targets.
pub const MAX_REACQUISITION_AGE_CYCLES: u64 = 90;

/// A track, predicted to the cycle of the search.
struct Probe<'a> {
    id: TrackId,
    track: &'a TrackState,
    estimate: Estimate,
    age_cycles: u64,
}

impl<'a> Probe<'a> {
    /// Returns `None` for a track that cannot merge.
    fn new(id: TrackId, track: &'a TrackState, cycle: Cycle) -> Option<Self> {
        let data = track.data.as_ref().filter(|_| !track.sources.is_empty())?;
        let age_cycles = cycle.cycles_since(data.cycle);
        let create_probe = || Self { id, track, estimate: data.predict_to(cycle), age_cycles };
        (age_cycles <= MAX_REACQUISITION_AGE_CYCLES).then(create_probe)
    }

    /// Returns whether the data stopped just after the track began, and not long ago. It may be the
    /// double of an older track, because there was no time to compare the two.
    fn is_untested(&self) -> bool {
        let cycle_count = if self.track.sources_ended.is_some() { NEW_TRACK_CYCLES } else { 1 };
        self.track.data.is_some_and(|data| data.cycle <= self.track.created + cycle_count)
            && self.age_cycles <= MAX_CLUTTER_CYCLES
    }
}

#[derive(Debug)]
pub struct Pair {
    /// A coasting track comes first.
    pub ids: [TrackId; 2],
    cycle: Cycle,
    pub distance: f64,
    pub gate: f64,
    pub cost: f64,
    /// The second track is new, and may resume the first.
    pub is_resumption: bool,
}

impl Registry {
    /// Merges the tracks that were created since the last call with each other and with older ones.
    /// Resumptions are left to `resume_tracks`.
    pub(super) fn merge_new_tracks(&mut self, cycle: Cycle) {
        let (mut pairs, mut new_tracks) = (Vec::new(), EstimateIndex::default());
        for id in std::mem::take(&mut self.new_ids) {
            let find_probe = |id: TrackId| Probe::new(id, self.tracks.get(&id)?, cycle);
            let Some(probe) = find_probe(id) else { continue };
            let ids = (self.index.recent.find_nearby(&probe.estimate))
                .chain(self.index.coasting.find_nearby(&probe.estimate))
                .chain(new_tracks.find_nearby(&probe.estimate));
            let others = ids.filter_map(|other| find_probe(self.resolve_label(other)?));
            pairs.extend(others.filter_map(|other| self.gate_pair(&probe, &other, cycle)));
            new_tracks.insert(id, probe.estimate);
        }
        self.defer_resumptions(&mut pairs, cycle);
        self.merge_pairs(pairs);
        for id in new_tracks.iterate_ids() {
            if let Some(data) = self.tracks.get(&id).and_then(|track| track.data) {
                self.index.recent.insert(id, data.predict_to(cycle));
            }
        }
    }

    /// Searches all tracks of the last picture. Returns the doubles, the likeliest last.
    pub(super) fn find_doubles(&self) -> Vec<Pair> {
        let cycle = self.last_picture_cycle.unwrap_or(self.open_cycle);
        let mut recent = Vec::with_capacity(self.tracks.len());
        let mut estimates = Vec::with_capacity(self.tracks.len());
        let tracks = self.tracks.iter().filter(|(_, track)| !track.is_coasting(cycle));
        for probe in tracks.filter_map(|(&id, track)| Probe::new(id, track, cycle)) {
            recent.push((probe.id, probe.track));
            estimates.push(to_member_scale(&probe.estimate, probe.track.sources.len()));
        }
        let neighbours = find_neighbours(&estimates, ASSOCIATION_GATE);
        let mut pairs: Vec<Pair> = (neighbours.iter())
            .filter_map(|pair| {
                let [first, second] =
                    pair.indexes.map(|i| Probe::new(recent[i].0, recent[i].1, cycle));
                self.gate_pair(&first?, &second?, cycle)
            })
            .collect();
        if !self.index.coasting.is_empty() {
            let new_probes = (recent.iter().rev().filter(|(_, track)| is_new(track, cycle)))
                .filter_map(|&(id, track)| Probe::new(id, track, cycle));
            for probe in new_probes.take(MAX_REACQUISITION_COUNT) {
                let ids = self.index.coasting.find_nearby(&probe.estimate);
                let others = ids.filter_map(|id| Probe::new(id, self.tracks.get(&id)?, cycle));
                pairs.extend(others.filter_map(|other| self.gate_pair(&probe, &other, cycle)));
            }
        }
        let untested = self.index.overdue_ids.iter().rev().filter_map(|&id| {
            Probe::new(id, self.tracks.get(&id)?, cycle).filter(Probe::is_untested)
        });
        for probe in untested.take(MAX_REACQUISITION_COUNT) {
            let ids = self.index.recent.find_nearby(&probe.estimate);
            let others = ids.filter_map(|id| Probe::new(id, self.tracks.get(&id)?, cycle));
            pairs.extend(others.filter_map(|other| self.gate_pair(&probe, &other, cycle)));
        }
        assign_resumptions(&mut pairs);
        pairs.sort_by(|a, b| b.cost.total_cmp(&a.cost));
        pairs
    }

    /// Merges the likeliest pairs first, and skips a pair that earlier merges have ruled out.
    pub(super) fn merge_pairs(&mut self, mut pairs: Vec<Pair>) {
        pairs.sort_by(|a, b| a.cost.total_cmp(&b.cost));
        for pair in pairs {
            if let [Some(first), Some(second)] = pair.ids.map(|id| self.resolve_label(id))
                && first != second
                && self.is_still_gated(&pair, [first, second])
                && !self.review.is_recent_split(first, second, pair.cycle)
                && !self.is_parted_by_break(first, second, pair.distance)
                && (pair.distance < INCOMPLETE_GATE
                    || self.are_radars_complete([first, second], pair.is_resumption))
                && !self.postpone_merge(&pair, [first, second])
            {
                self.merge_tracks(first, second);
            }
        }
    }

    /// Returns the pair if the two tracks pass the gate.
    fn gate_pair(&self, first: &Probe, second: &Probe, cycle: Cycle) -> Option<Pair> {
        let is_first_coasting = first.track.is_coasting(cycle);
        let (older, newer) = if is_first_coasting { (first, second) } else { (second, first) };
        let is_coasting = older.track.is_coasting(cycle);
        if first.id == second.id
            || (is_coasting
                && (newer.track.is_coasting(cycle)
                    || !(is_new(newer.track, cycle) || older.is_untested())))
        {
            return None;
        }
        let is_resumption = is_coasting && is_new(newer.track, cycle);
        let data = self.find_last_data(older.track)?;
        // Borrowed data is that of the track which a head had chosen for the source.
        if is_coasting && !is_resumption && data.is_borrowed {
            return None;
        }
        let estimate = if is_resumption {
            data.predict_for_resumption(cycle)
        } else if older.track.may_be_ended_clutter() {
            // With a growing covariance, ended clutter would soon fit any neighbour. This keeps the
            // offset that the two tracks had in `data.cycle`.
            let age_s = cycle.cycles_since(data.cycle) as f64;
            let position_m =
                add_scaled(data.estimate.position_m, age_s, newer.estimate.velocity_mps);
            Estimate { position_m, ..data.estimate }
        } else {
            data.predict_to(cycle)
        };
        let mut chi_square = compute_distance_squared(&estimate, &newer.estimate);
        if is_resumption {
            let arc_distance = compute_arc_distance(&estimate, older.age_cycles, &newer.estimate);
            chi_square = chi_square.min(arc_distance);
        }
        if is_coasting {
            chi_square += compute_speed_chi_square(&estimate, &newer.estimate);
        }
        if chi_square > ASSOCIATION_GATE || !self.can_be_one_target(first.track, second.track) {
            return None;
        }
        let gate = self.select_gate(older, newer, cycle);
        if chi_square > gate {
            return None;
        }
        // The normalizing terms of the likelihood keep a vague track from winning over a precise one.
        let position_volume =
            estimate.position_covariance.add(newer.estimate.position_covariance).determinant();
        let velocity_variance = estimate.velocity_variance + newer.estimate.velocity_variance;
        let prior_cost = if gate <= UNCONFIRMED_GATE { NARROW_GATE - gate } else { 0.0 };
        let cost = chi_square
            + prior_cost
            + libm::log(position_volume * velocity_variance * velocity_variance);
        Some(Pair {
            ids: [older.id, newer.id],
            cycle,
            distance: chi_square,
            gate,
            cost,
            is_resumption,
        })
    }

    /// If the only source of `track` has ended, prefers its last sample to the data of the label,
    /// which a source that was moved away may have supplied.
    fn find_last_data(&self, track: &TrackState) -> Option<TrackData> {
        let data = track.data?;
        let sample = track.sources_ended.and_then(|_| self.review.find_sample(track.sources[0]));
        Some(sample.filter(|sample| sample.cycle + NEW_TRACK_CYCLES >= data.cycle).unwrap_or(data))
    }

    /// Returns the widest gate that is unlikely to hide a target. `older` may be coasting.
    fn select_gate(&self, older: &Probe, newer: &Probe, cycle: Cycle) -> f64 {
        let is_lone = |probe: &Probe| {
            probe.track.live_sources().len() == 1 && probe.age_cycles <= MAX_RECENT_AGE_CYCLES
        };
        // A radar of `other` has no second track of a target that is well within its range.
        let is_covered = |probe: &Probe, other: &Probe| {
            let Estimate { position_m, position_covariance, .. } = probe.estimate;
            let min_margin_m = COVERAGE_SIGMA_COUNT * position_covariance.trace().sqrt();
            let mut radars = other.track.sources.iter().map(|source| source.radar);
            radars.any(|radar| self.compute_range_margin_m(radar, position_m) > min_margin_m)
        };
        let is_restart = |probe: &Probe, other: &Probe| {
            self.breaks.contains_key(&(other.id, probe.track.sources[0].radar))
        };
        let is_expected = || {
            (is_covered(older, newer) || is_covered(newer, older))
                && (!(older.track.may_be_clutter(cycle) && newer.track.may_be_clutter(cycle))
                    || is_restart(older, newer)
                    || is_restart(newer, older))
        };
        let are_both_old =
            [older, newer].iter().all(|probe| probe.track.created + MAX_CLUTTER_CYCLES < cycle);
        let has_lone = !older.track.is_coasting(cycle) && (is_lone(older) || is_lone(newer));
        let has_ended_beside = older.track.sources_ended.is_some()
            && (!is_new(newer.track, cycle) || newer.track.created + older.age_cycles < cycle);
        let is_ended_clutter = older.track.may_be_ended_clutter();
        let is_unconfirmed = older.track.sources[0].radar != newer.track.sources[0].radar
            && newer.track.may_be_clutter(cycle)
            && self.is_unconfirmed_clutter(older.track, newer.track.sources[0].radar);
        // A saved picture holds no breaks, which would rule out most merges with clutter.
        let lacks_breaks = [(older, newer), (newer, older)].iter().any(|(probe, other)| {
            probe.track.may_be_clutter(cycle)
                && other.track.sources.len() > 2
                && cycle < probe.track.restored + MAX_RESTART_CYCLES
        });
        if is_unconfirmed {
            // Borrowed data is fused from both sources, so its distance is no evidence.
            if older.track.has_borrowed_data() || newer.track.has_borrowed_data() {
                f64::NEG_INFINITY
            } else {
                UNCONFIRMED_GATE
            }
        } else if self.has_ended_in_vacancy(older, newer) {
            NARROW_GATE
        } else if (is_ended_clutter && newer.track.sources.len() > 1) || (has_lone && lacks_breaks)
        {
            CLUTTER_GATE
        } else if has_ended_beside || (has_lone && (are_both_old || !is_expected())) {
            LONE_GATE
        } else if older.age_cycles > MAX_RECENT_AGE_CYCLES
            || older.track.may_be_clutter(cycle)
            || newer.track.may_be_clutter(cycle)
        {
            NARROW_GATE
        } else {
            ASSOCIATION_GATE
        }
    }

    /// Returns whether the source of `ended` was of a radar that `other` lacked all the while,
    /// although several others held it. Noise had then kept the source out of `other`.
    fn has_ended_in_vacancy(&self, ended: &Probe, other: &Probe) -> bool {
        let radar = ended.track.sources[0].radar;
        ended.track.sources_ended.is_some_and(|end_cycle| other.track.created < end_cycle)
            && ended.is_untested()
            && other.track.sources.len() > 2
            && other.track.find_live_source(radar).is_none()
            && !self.breaks.contains_key(&(other.id, radar))
    }

    /// Tests `pair` again, whose tracks have the `ids` now.
    fn is_still_gated(&self, pair: &Pair, ids: [TrackId; 2]) -> bool {
        let tracks = ids.map(|id| &self.tracks[&id]);
        if ids == pair.ids {
            return self.can_be_one_target(tracks[0], tracks[1]);
        }
        self.update_pair(pair).is_some()
    }

    /// Gates the tracks of `pair` again, after merges that may have changed their IDs and data.
    pub(super) fn update_pair(&self, pair: &Pair) -> Option<Pair> {
        let [first, second] = pair.ids.map(|label| {
            let id = self.resolve_label(label)?;
            Probe::new(id, &self.tracks[&id], pair.cycle)
        });
        self.gate_pair(&first?, &second?, pair.cycle)
    }

    /// A radar may restart a broken track, but what it held at the same time is another target.
    fn can_be_one_target(&self, first: &TrackState, second: &TrackState) -> bool {
        let resumes = |broken: &TrackState, source: Source| {
            let times = broken.data.zip(self.find_binding(source));
            broken.sources_ended.is_some()
                && (broken.sources[0].boot != source.boot
                    || times.is_some_and(|(data, binding)| binding.first_cycle > data.cycle))
        };
        first.sources.iter().all(|&own| {
            let index = second.sources.binary_search_by_key(&own.radar, |source| source.radar);
            index.ok().is_none_or(|i| resumes(first, second.sources[i]) || resumes(second, own))
        })
    }

    /// Returns whether no better partner can be among the unbound sources. For a resumption, one
    /// complete radar accounts for all targets nearby.
    fn are_radars_complete(&self, ids: [TrackId; 2], is_resumption: bool) -> bool {
        let mut sources = ids.iter().flat_map(|id| self.tracks[id].live_sources());
        let is_complete = |source: &Source| self.is_complete(source.radar);
        sources.all(is_complete)
            || (is_resumption && self.tracks[&ids[1]].live_sources().iter().any(is_complete))
    }

    /// Returns whether `pair` must wait for a restart, and then has it tested again after the claims
    /// of the next cycle. Its tracks have the `ids` now.
    fn postpone_merge(&mut self, pair: &Pair, [first, second]: [TrackId; 2]) -> bool {
        let must_wait = |&(id, other_id): &(TrackId, TrackId)| {
            self.may_precede_restart(id, other_id, pair.cycle)
                && (pair.distance > UNCONFIRMED_GATE || self.tracks[&id].has_borrowed_data())
        };
        let waiting = [(first, second), (second, first)].into_iter().find(must_wait);
        self.held_ids.extend(waiting.map(|(id, _)| id));
        waiting.is_some()
    }

    /// Returns whether a radar of one track held the other too until a moment ago. If one has far
    /// more radars, those would see both targets, so the ended source was a wrong one. If the other
    /// may be clutter, the first cycles of the two sources must also allow that.
    fn is_parted_by_break(&self, first: TrackId, second: TrackId, distance: f64) -> bool {
        let tracks = [first, second].map(|id| &self.tracks[&id]);
        let [own, other] = tracks.map(TrackState::live_sources);
        let is_outnumbered = own.len().max(other.len()) > 2 * own.len().min(other.len());
        let has_ended = own.is_empty() || other.is_empty();
        let is_excluded = |track: &TrackState, broken_id: TrackId| {
            let may_be_clutter = track.may_be_clutter(self.open_cycle);
            let gate = if has_ended || may_be_clutter { INCOMPLETE_GATE } else { LONE_GATE };
            track.live_sources().iter().any(|&source| {
                self.is_awaiting_restart(broken_id, source)
                    && (distance > gate
                        || !is_outnumbered
                        || (may_be_clutter && !self.may_be_excluded_restart(broken_id, source)))
            })
        };
        let tolerated_count = usize::from(is_outnumbered && distance <= INCOMPLETE_GATE);
        self.count_common_breaks([first, second]) > tolerated_count
            || is_excluded(tracks[0], second)
            || is_excluded(tracks[1], first)
    }
}

pub fn is_new(track: &TrackState, cycle: Cycle) -> bool {
    cycle.cycles_since(track.created) <= NEW_TRACK_CYCLES
}
