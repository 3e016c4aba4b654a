//! Finds tracks that are one target, and merges them.
//!
//! A radar holds each target once. So two tracks of a common radar are two targets, and two nearby
//! tracks of disjoint radars are most likely one.

use trackmesh_types::{Cycle, Estimate, Source, TrackId};

use super::{Registry, surplus::NeighbourGraph, track::TrackState};
use crate::{
    CovarianceExt, Grid, compute_distance_squared,
    estimate::ASSOCIATION_GATE,
    neighbours::{find_neighbours, to_member_scale},
};

/// The gate for a coasting track, whose covariance already allows for a manoeuvre.
const REACQUISITION_GATE: f64 = 30.0;
/// A track that is stale for longer than this merges only with a track that is new.
const MAX_RECENT_AGE_CYCLES: u64 = 2;
/// A track counts as new for this many cycles.
const NEW_TRACK_CYCLES: u64 = 4;
/// Beyond this age the gate of a coasting track holds too many unrelated targets.
const MAX_REACQUISITION_AGE_CYCLES: u64 = 90;
const GRID_CELL_M: f64 = 500.0;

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
        (age_cycles <= MAX_REACQUISITION_AGE_CYCLES).then(|| Self {
            id,
            track,
            estimate: data.predict_to(cycle),
            age_cycles,
        })
    }

    /// A coasting track merges only with a new one: its target may have gone, and any older track
    /// nearby was another target while both had data.
    fn is_coasting(&self) -> bool {
        self.age_cycles > MAX_RECENT_AGE_CYCLES || self.track.sources_ended.is_some()
    }

    fn compute_variance(&self) -> f64 {
        self.estimate.position_covariance.trace()
    }
}

struct Pair {
    ids: [TrackId; 2],
    cost: f64,
}

impl Registry {
    /// Merges the tracks that clients have not seen yet with each other and with older tracks.
    pub(super) fn merge_new_tracks(&mut self, cycle: Cycle) {
        self.new_ids.retain(|id| self.tracks.get(id).is_some_and(|track| !track.is_published));
        let find_probe = |&id: &TrackId| Probe::new(id, self.tracks.get(&id)?, cycle);
        let probes: Vec<Probe> = self.new_ids.iter().filter_map(find_probe).collect();
        let new_probes: Vec<&Probe> = probes.iter().collect();
        let mut pairs = find_pairs_with(&new_probes, probes.iter(), cycle);
        for probe in &probes {
            let ids = self.index.find_nearby(&probe.estimate, ASSOCIATION_GATE);
            let others = ids.iter().filter_map(find_probe);
            pairs.extend(others.filter_map(|other| gate_pair(probe, &other, cycle)));
        }
        let coasting: Vec<Probe> = self.index.coasting_ids.iter().filter_map(find_probe).collect();
        pairs.extend(find_pairs_with(&new_probes, coasting.iter(), cycle));
        self.merge_pairs(pairs);
    }

    /// Searches all tracks of the last picture.
    pub(super) fn merge_doubles(&mut self) {
        let cycle = self.open_cycle - 1;
        let probes: Vec<Probe> =
            self.tracks.iter().filter_map(|(&id, track)| Probe::new(id, track, cycle)).collect();
        let (coasting, recent): (Vec<&Probe>, Vec<&Probe>) =
            probes.iter().partition(|probe| probe.is_coasting());
        let ids: Vec<TrackId> = recent.iter().map(|probe| probe.id).collect();
        let estimates: Vec<Estimate> = (recent.iter())
            .map(|probe| to_member_scale(&probe.estimate, probe.track.sources.len()))
            .collect();
        let neighbours = find_neighbours(&estimates, ASSOCIATION_GATE);
        let mut pairs: Vec<Pair> = (neighbours.iter())
            .filter_map(|pair| gate_pair(recent[pair.indexes[0]], recent[pair.indexes[1]], cycle))
            .collect();
        let new_probes: Vec<&Probe> =
            recent.into_iter().filter(|probe| is_new(probe.track, cycle)).collect();
        pairs.extend(find_pairs_with(&new_probes, coasting.into_iter(), cycle));
        self.merge_pairs(pairs);
        self.dissolve_surplus_tracks(&NeighbourGraph::new(&ids, &estimates, &neighbours), cycle);
    }

    /// Merges the likeliest pairs first, and skips a pair that earlier merges have ruled out.
    fn merge_pairs(&mut self, mut pairs: Vec<Pair>) {
        pairs.sort_by(|a, b| a.cost.total_cmp(&b.cost));
        for pair in pairs {
            if let [Some(first), Some(second)] = pair.ids.map(|id| self.resolve_label(id))
                && first != second
                && can_be_one_target(&self.tracks[&first], &self.tracks[&second])
            {
                self.merge_tracks(first, second);
            }
        }
    }
}

fn is_new(track: &TrackState, cycle: Cycle) -> bool {
    cycle.cycles_since(track.created) <= NEW_TRACK_CYCLES
}

fn can_be_one_target(first: &TrackState, second: &TrackState) -> bool {
    let shares_radar =
        |a: &[Source], b: &[Source]| a.iter().any(|a| b.iter().any(|b| a.radar == b.radar));
    // A radar may restart a broken track, but what it held at the same time is another target.
    let resumes = |broken: &TrackState, restarted: &TrackState| {
        broken.sources_ended.is_some()
            && broken.data.is_some_and(|data| restarted.created > data.cycle)
    };
    !shares_radar(&first.sources, &second.sources)
        || resumes(first, second)
        || resumes(second, first)
}

/// Returns the pair if the two tracks pass the gate.
fn gate_pair(first: &Probe, second: &Probe, cycle: Cycle) -> Option<Pair> {
    let (older, newer) = if first.is_coasting() { (first, second) } else { (second, first) };
    let is_coasting = older.is_coasting();
    if is_coasting && (newer.is_coasting() || !is_new(newer.track, cycle)) {
        return None;
    }
    let mut chi_square = compute_distance_squared(&first.estimate, &second.estimate);
    if is_coasting {
        chi_square += compute_speed_chi_square(&older.estimate, &newer.estimate);
    }
    let is_recent = older.age_cycles <= MAX_RECENT_AGE_CYCLES;
    let gate = if is_recent { ASSOCIATION_GATE } else { REACQUISITION_GATE };
    if chi_square > gate || !can_be_one_target(first.track, second.track) {
        return None;
    }
    // The normalizing terms of the likelihood keep a vague track from winning over a precise one.
    let position_volume =
        first.estimate.position_covariance.add(second.estimate.position_covariance).determinant();
    let velocity_variance = first.estimate.velocity_variance + second.estimate.velocity_variance;
    let cost = chi_square + libm::log(position_volume * velocity_variance * velocity_variance);
    Some(Pair { ids: [first.id, second.id], cost })
}

/// A turn makes the course of a coasting track uncertain, but changes its speed little.
fn compute_speed_chi_square(coasting: &Estimate, new: &Estimate) -> f64 {
    let [old_speed, new_speed] = [coasting, new]
        .map(|estimate| libm::hypot(estimate.velocity_mps[0], estimate.velocity_mps[1]));
    let sigma_mps = 1.0 + 0.1 * old_speed;
    (new_speed - old_speed).powi(2) / (sigma_mps * sigma_mps + new.velocity_variance)
}

fn build_grid(probes: &[&Probe]) -> Grid {
    Grid::new(GRID_CELL_M, probes.iter().map(|probe| probe.estimate.position_m))
}

/// Finds the mergeable pairs of one of `indexed` and one of `others`. A pair may come twice.
fn find_pairs_with<'a>(
    indexed: &[&Probe],
    others: impl Iterator<Item = &'a Probe<'a>>,
    cycle: Cycle,
) -> Vec<Pair> {
    let grid = build_grid(indexed);
    let max_variance = indexed.iter().map(|probe| probe.compute_variance()).fold(0.0, f64::max);
    let mut pairs = Vec::new();
    for probe in others {
        let radius_m = (ASSOCIATION_GATE * (probe.compute_variance() + max_variance)).sqrt();
        grid.visit_within(probe.estimate.position_m, radius_m, |index| {
            let other = indexed[index];
            if other.id != probe.id {
                pairs.extend(gate_pair(probe, other, cycle));
            }
        });
    }
    pairs
}
