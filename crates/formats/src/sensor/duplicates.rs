//! Finds the targets that two senders of one feed both track, such as an X-band and an S-band
//! radar. Fusion never joins two tracks of one node, so the list may hold only one of them.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_types::{
    LocalTrack, METRES_PER_DEGREE, TrackNumber,
    continuity::{Gate, compute_distance_m, compute_speed_mps},
};

use super::senders::SenderId;

const GATE: Gate = Gate { margin_m: 20.0, sigma_count: 2.5 };
/// A duplicate stays one within gates that are wider by this factor, so that it does not flicker.
const HYSTERESIS: f64 = 2.0;
/// Bounds the work for one track, to the north and to the south.
const MAX_NEIGHBOUR_COUNT: usize = 64;

pub struct Candidate<'a> {
    pub sender: SenderId,
    pub track: &'a LocalTrack,
    pub is_coasting: bool,
    /// The listed track that this one duplicates. It holds the last result, and is replaced.
    pub original: &'a mut Option<TrackNumber>,
}

/// Of each pair, keeps the track that is not coasting, or else the one that is already listed.
pub fn mark_duplicates(mut candidates: Vec<Candidate<'_>>) {
    if candidates.windows(2).all(|pair| pair[0].sender == pair[1].sender) {
        candidates.into_iter().for_each(|candidate| *candidate.original = None);
        return;
    }
    candidates.sort_by_key(|c| (c.is_coasting, c.original.is_some(), c.sender));
    // The tracks that are kept, by northing in metres and by number.
    let mut kept = BTreeMap::<_, (SenderId, &LocalTrack)>::new();
    // A sender has at most one duplicate of each kept track, and the last one has priority.
    let mut pairs: BTreeSet<_> =
        candidates.iter().filter_map(|c| Some((c.sender, (*c.original)?))).collect();
    for Candidate { sender, track, original, .. } in candidates {
        let key = ((track.position.lat_deg * METRES_PER_DEGREE) as i64, track.number);
        let scale = if original.is_some() { HYSTERESIS } else { 1.0 };
        if let Some(number) = *original {
            pairs.remove(&(sender, number));
        }
        let nearest = (kept.range(key..).take(MAX_NEIGHBOUR_COUNT))
            .chain(kept.range(..key).rev().take(MAX_NEIGHBOUR_COUNT))
            .map(|(_, &entry)| entry)
            .filter(|(other_sender, other)| {
                *other_sender != sender && !pairs.contains(&(sender, other.number))
            })
            .filter_map(|(_, other)| Some((measure_match_m(other, track, scale)?, other.number)))
            .min_by(|a, b| a.0.total_cmp(&b.0));
        *original = nearest.map(|(_, number)| number);
        if let Some(number) = *original {
            pairs.insert((sender, number));
        } else {
            kept.insert(key, (sender, track));
        }
    }
}

fn measure_match_m(first: &LocalTrack, second: &LocalTrack, scale: f64) -> Option<f64> {
    let [east_mps, north_mps] = [0, 1].map(|i| first.velocity_mps[i] - second.velocity_mps[i]);
    let sigma_mps = first.velocity_sigma_mps.hypot(second.velocity_sigma_mps);
    // Two trackers lag differently in a turn.
    let velocity_gate_mps = GATE.sigma_count * sigma_mps + 0.1 * compute_speed_mps(first);
    let altitude_gate_m = GATE.sigma_count * first.altitude_sigma_m.hypot(second.altitude_sigma_m);
    let altitudes_m = first.altitude_m.zip(second.altitude_m);
    let distance_m = compute_distance_m(first, second);
    let is_match = distance_m <= scale * GATE.compute_radius_m(first, second)
        && east_mps.hypot(north_mps) <= scale * velocity_gate_mps
        && altitudes_m.is_none_or(|(a, b)| (a - b).abs() <= scale * altitude_gate_m);
    is_match.then_some(distance_m)
}
