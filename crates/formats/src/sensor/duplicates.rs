//! Finds the targets that two senders of one feed both track, such as an X-band and an S-band
//! radar. Fusion never joins two tracks of one node, so the list may hold only one of them.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_types::{
    Domain, LocalPlane, LocalTrack, METRES_PER_DEGREE, TrackNumber, UnixTime,
    continuity::{Gate, compute_distance_m, compute_speed_mps},
};

use super::{domain::MAX_SHIP_SPEED_MPS, senders::SenderId};

const GATE: Gate = Gate { margin_m: 20.0, sigma_count: 2.5 };
/// A duplicate stays one within gates that are wider by this factor, so that it does not flicker.
const HYSTERESIS: f64 = 2.0;
/// They bound the work for one track: to each side in one row of the index, and in total.
const MAX_ROW_NEIGHBOUR_COUNT: usize = 48;
const MAX_NEIGHBOUR_COUNT: usize = 6 * MAX_ROW_NEIGHBOUR_COUNT;
const MAX_SEARCH_RADIUS_M: f64 = 16_000.0;
const ROW_HEIGHT_M: f64 = 500.0;
/// Allows for the slant range of a sender without altitudes.
const SLANT_MARGIN_M: f64 = 50.0;

pub struct Candidate<'a> {
    pub sender: SenderId,
    pub track: &'a LocalTrack,
    pub is_coasting: bool,
    /// The listed track that this one duplicates. It holds the last result, and is replaced.
    pub original: &'a mut Option<TrackNumber>,
}

/// Tracks by their positions at `time`, in rows of latitude that are sorted by longitude.
struct TrackIndex<'a> {
    time: UnixTime,
    /// Longitudes count from this one, so that no row is split at the antimeridian.
    origin_lon_deg: f64,
    tracks: BTreeMap<IndexKey, (SenderId, &'a LocalTrack)>,
}

/// The row, the longitude in metres at the equator, and the number of a track.
type IndexKey = (i64, i64, TrackNumber);

impl<'a> TrackIndex<'a> {
    fn compute_key(&self, track: &LocalTrack) -> IndexKey {
        let elapsed_s = self.time.seconds_since(track.time);
        let [east_m, north_m] = track.velocity_mps.map(|speed_mps| speed_mps * elapsed_s);
        let lon_deg = (track.position.lon_deg - self.origin_lon_deg + 180.0).rem_euclid(360.0);
        let row = (track.position.lat_deg * METRES_PER_DEGREE + north_m) / ROW_HEIGHT_M;
        let column = lon_deg * METRES_PER_DEGREE + east_m / compute_longitude_scale(track);
        (row.floor() as i64, column as i64, track.number)
    }

    /// Returns the tracks in a square of at least `radius_m` around `track`, nearest rows first.
    fn list_neighbours(
        &self,
        track: &LocalTrack,
        radius_m: f64,
    ) -> impl Iterator<Item = (SenderId, &'a LocalTrack)> {
        let (own_row, column, _) = self.compute_key(track);
        // The margin covers the difference between the velocities of two tracks.
        let radius_m = radius_m.min(MAX_SEARCH_RADIUS_M) + ROW_HEIGHT_M;
        let width = (radius_m / compute_longitude_scale(track)) as i64;
        let offsets = (1..=(radius_m / ROW_HEIGHT_M).ceil() as i64).flat_map(|n| [-n, n]);
        let list_row = move |row| {
            let [west, centre, east] = [-width, 0, width].map(|offset| (row, column + offset, 0));
            (self.tracks.range(centre..east).take(MAX_ROW_NEIGHBOUR_COUNT))
                .chain(self.tracks.range(west..centre).rev().take(MAX_ROW_NEIGHBOUR_COUNT))
        };
        let rows = [0].into_iter().chain(offsets).map(move |offset| own_row + offset);
        rows.flat_map(list_row).map(|(_, &entry)| entry).take(MAX_NEIGHBOUR_COUNT)
    }
}

fn compute_longitude_scale(track: &LocalTrack) -> f64 {
    track.position.lat_deg.to_radians().cos().max(1e-6)
}

/// Of each pair, keeps the track that is not coasting, or else the air track, or else the one that
/// is already listed.
pub fn mark_duplicates(mut candidates: Vec<Candidate<'_>>) {
    if candidates.windows(2).all(|pair| pair[0].sender == pair[1].sender) {
        candidates.into_iter().for_each(|candidate| *candidate.original = None);
        return;
    }
    candidates.sort_by_key(|c| {
        (c.is_coasting, c.track.domain != Domain::Air, c.original.is_some(), c.sender)
    });
    let first = candidates[0].track;
    let compute_radius_m = |track| GATE.compute_radius_m(track, track);
    let least_accurate = (candidates.iter().map(|c| c.track))
        .max_by(|a, b| compute_radius_m(a).total_cmp(&compute_radius_m(b)))
        .unwrap_or(first);
    let mut kept = TrackIndex {
        time: first.time,
        origin_lon_deg: first.position.lon_deg,
        tracks: BTreeMap::new(),
    };
    // A sender has at most one duplicate of each kept track, and the last one has priority.
    let mut pairs: BTreeSet<_> =
        candidates.iter().filter_map(|c| Some((c.sender, (*c.original)?))).collect();
    let last_matches: BTreeSet<_> = (candidates.iter())
        .filter_map(|c| Some((c.track.number, (*c.original)?)))
        .flat_map(|(first, second)| [(first, second), (second, first)])
        .collect();
    for Candidate { sender, track, original, .. } in candidates {
        let scale = if original.is_some() { HYSTERESIS } else { 1.0 };
        if let Some(number) = *original {
            pairs.remove(&(sender, number));
        }
        let nearest = (kept
            .list_neighbours(track, scale * GATE.compute_radius_m(track, least_accurate)))
        .filter(|(other_sender, other)| {
            *other_sender != sender
                && !pairs.contains(&(sender, other.number))
                && (other.domain == track.domain
                    || is_same_aircraft(
                        other,
                        track,
                        last_matches.contains(&(other.number, track.number)),
                    ))
        })
        .filter_map(|(_, other)| Some((measure_match_m(other, track, scale)?, other.number)))
        .min_by(|a, b| a.0.total_cmp(&b.0));
        *original = nearest.map(|(_, number)| number);
        if let Some(number) = *original {
            pairs.insert((sender, number));
        } else {
            kept.tracks.insert(kept.compute_key(track), (sender, track));
        }
    }
}

/// A sender without altitudes gives an aircraft a surface track. Returns whether a surface track and
/// an air track, in either order, can be such a pair and not a ship with an aircraft above it.
fn is_same_aircraft(first: &LocalTrack, second: &LocalTrack, was_matched: bool) -> bool {
    let speed_mps = compute_speed_mps(if first.domain == Domain::Surface { first } else { second });
    speed_mps > MAX_SHIP_SPEED_MPS
        || (was_matched && measure_normalized_distance(first, second) <= HYSTERESIS)
}

/// Returns the distance in units of an elliptical gate, which is narrower in range than `GATE`.
fn measure_normalized_distance(first: &LocalTrack, second: &LocalTrack) -> f64 {
    let offset_m = LocalPlane::new(first.position).project(second.position.to_ecef());
    let elapsed_s = second.time.seconds_since(first.time);
    let [x, y] = [0, 1].map(|i| offset_m[i] - first.velocity_mps[i] * elapsed_s);
    let (a, b) = (first.position_covariance, second.position_covariance);
    let margin = (SLANT_MARGIN_M / GATE.sigma_count).powi(2);
    let [xx, xy, yy] = [a.xx + b.xx + margin, a.xy + b.xy, a.yy + b.yy + margin];
    ((yy * x * x - 2.0 * xy * x * y + xx * y * y) / (xx * yy - xy * xy)).sqrt() / GATE.sigma_count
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
