//! Finds tracks that are one target, and merges them.
//!
//! A radar holds each target once. So two tracks of a common radar are two targets, and two nearby
//! tracks of disjoint radars are most likely one.

use trackmesh_types::{Cycle, Estimate, Source, TrackId};

use super::{
    Registry,
    clutter::{COVERAGE_SIGMA_COUNT, MAX_CLUTTER_CYCLES},
    index::EstimateIndex,
    track::{MAX_RECENT_AGE_CYCLES, TrackData, TrackState},
};
use crate::{
    CovarianceExt, compute_distance_squared,
    estimate::ASSOCIATION_GATE,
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
    ids: [TrackId; 2],
    cycle: Cycle,
    distance: f64,
    cost: f64,
}

impl Registry {
    /// Merges the tracks that were created since the last call with each other and with older ones.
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
                && (pair.distance < INCOMPLETE_GATE || self.are_radars_complete([first, second]))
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
        let estimate =
            if is_resumption { data.predict_for_resumption(cycle) } else { data.predict_to(cycle) };
        let mut chi_square = compute_distance_squared(&estimate, &newer.estimate);
        if is_coasting {
            chi_square += compute_speed_chi_square(&estimate, &newer.estimate);
        }
        if chi_square > ASSOCIATION_GATE
            || !self.can_be_one_target(first.track, second.track)
            || chi_square > self.select_gate(older, newer, cycle)
        {
            return None;
        }
        // The normalizing terms of the likelihood keep a vague track from winning over a precise one.
        let position_volume =
            estimate.position_covariance.add(newer.estimate.position_covariance).determinant();
        let velocity_variance = estimate.velocity_variance + newer.estimate.velocity_variance;
        let cost = chi_square + libm::log(position_volume * velocity_variance * velocity_variance);
        Some(Pair { ids: [first.id, second.id], cycle, distance: chi_square, cost })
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
        let has_lone = !older.track.is_coasting(cycle) && (is_lone(older) || is_lone(newer));
        let has_ended_beside = older.track.sources_ended.is_some() && !is_new(newer.track, cycle);
        let is_ended_clutter =
            older.track.sources_ended.is_some() && older.track.may_be_clutter(cycle);
        let is_unconfirmed = older.track.sources[0].radar != newer.track.sources[0].radar
            && newer.track.may_be_clutter(cycle)
            && self.is_unconfirmed_clutter(older.track, newer.track.sources[0].radar);
        if is_unconfirmed {
            UNCONFIRMED_GATE
        } else if self.has_ended_in_vacancy(older, newer) {
            NARROW_GATE
        } else if is_ended_clutter && newer.track.sources.len() > 1 {
            CLUTTER_GATE
        } else if has_ended_beside || (has_lone && !is_expected()) {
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
        let [first, second] = [0, 1].map(|side| Probe::new(ids[side], tracks[side], pair.cycle));
        first.zip(second).is_some_and(|(a, b)| self.gate_pair(&a, &b, pair.cycle).is_some())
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

    fn are_radars_complete(&self, ids: [TrackId; 2]) -> bool {
        let mut sources = ids.iter().flat_map(|id| self.tracks[id].live_sources());
        sources.all(|source| self.is_complete(source.radar))
    }

    /// Returns whether a radar of one track held the other too until a moment ago. That proves
    /// nothing if one has far more radars: those would see both targets, so the ended source was a
    /// wrong one. If the other may be clutter, it must fit more closely.
    fn is_parted_by_break(&self, first: TrackId, second: TrackId, distance: f64) -> bool {
        let tracks = [first, second].map(|id| &self.tracks[&id]);
        let [own, other] = tracks.map(TrackState::live_sources);
        let is_outnumbered = own.len().max(other.len()) > 2 * own.len().min(other.len());
        let may_be_clutter = tracks.iter().any(|track| track.may_be_clutter(self.open_cycle));
        let gate = if may_be_clutter || own.is_empty() || other.is_empty() {
            INCOMPLETE_GATE
        } else {
            LONE_GATE
        };
        (distance > gate || !is_outnumbered)
            && (own.iter().any(|&source| self.is_awaiting_restart(second, source))
                || other.iter().any(|&source| self.is_awaiting_restart(first, source)))
    }
}

fn is_new(track: &TrackState, cycle: Cycle) -> bool {
    cycle.cycles_since(track.created) <= NEW_TRACK_CYCLES
}

/// A turn makes the course of a coasting track uncertain, but changes its speed little.
fn compute_speed_chi_square(coasting: &Estimate, new: &Estimate) -> f64 {
    let [old_speed, new_speed] = [coasting, new]
        .map(|estimate| libm::hypot(estimate.velocity_mps[0], estimate.velocity_mps[1]));
    let sigma_mps = 1.0 + 0.1 * old_speed;
    (new_speed - old_speed).powi(2) / (sigma_mps * sigma_mps + new.velocity_variance)
}
