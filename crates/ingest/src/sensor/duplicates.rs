//! Finds the targets that two senders of one feed both track, such as an X-band and an S-band
//! radar. Fusion never joins two tracks of one node, so the list may hold only one of them.

use std::collections::BTreeMap;

use trackmesh_types::{
    Domain, LocalPlane, LocalTrack, METRES_PER_DEGREE, TrackNumber, UnixTime,
    continuity::{Gate, compute_distance_m, compute_speed_mps},
};

use super::{domain::MAX_SHIP_SPEED_MPS, senders::SenderId};
use crate::profile::MAX_SCAN_PERIOD_S;

const GATE: Gate = Gate { margin_m: 20.0, sigma_count: 2.5 };
/// A duplicate stays one within gates that are wider by this factor, so that it does not flicker.
const HYSTERESIS: f64 = 2.0;
/// A new track within gates that are wider by this factor is not listed until its second observation.
const NEW_TRACK_GATE_SCALE: f64 = 1.5;
/// The limit of `measure_normalized_distance` for ships. With the default errors it is 355 m in
/// range, which allows for a range bias between the senders.
const MAX_NORMALIZED_DISTANCE: f64 = 3.5;
/// A standard-rate turn of 3° a second, which a target can make between two senders' observations.
const TURN_RATE_RAD_S: f64 = 0.052;
/// Two groups exchange tracks if that reduces their squared normalized distances by this much. It
/// is a chi-square of 12.5, which noise rarely gives.
const MIN_EXCHANGE_GAIN: f64 = 2.0;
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
    /// The track has had only one observation.
    pub is_new: bool,
    /// It holds the last result, and is replaced.
    pub listing: &'a mut Listing,
}

/// The state of a track in a list.
#[derive(Clone, Copy, Default)]
pub struct Listing {
    /// Since when the track has been in every list. `None` if it is not listed.
    pub start_time: Option<UnixTime>,
    /// The listed track that this one duplicates.
    pub original: Option<TrackNumber>,
    /// The track coasts, and another sender has since observed its target outside its gates.
    is_superseded: bool,
}

impl Listing {
    fn mark_listed(&mut self, now: UnixTime) {
        *self = Self { start_time: self.start_time.or(Some(now)), ..Self::default() };
    }

    fn mark_duplicate(&mut self, original: TrackNumber) {
        (self.start_time, self.original) = (None, Some(original));
    }
}

/// The tracks of one target. The first is listed.
type Group<'a> = Vec<Candidate<'a>>;

/// Tracks by their positions at `time`, in rows of latitude that are sorted by longitude.
struct TrackIndex<'a> {
    time: UnixTime,
    /// Longitudes count from this one, so that no row is split at the antimeridian.
    origin_lon_deg: f64,
    least_accurate: &'a LocalTrack,
    /// The index of the group of each track.
    tracks: BTreeMap<IndexKey, usize>,
}

/// The row, the longitude in metres at the equator, and the number of a track.
type IndexKey = (i64, i64, TrackNumber);

impl TrackIndex<'_> {
    fn compute_key(&self, track: &LocalTrack) -> IndexKey {
        let elapsed_s = self.time.seconds_since(track.time);
        let [east_m, north_m] = track.velocity_mps.map(|speed_mps| speed_mps * elapsed_s);
        let lon_deg = (track.position.lon_deg - self.origin_lon_deg + 180.0).rem_euclid(360.0);
        let row = (track.position.lat_deg * METRES_PER_DEGREE + north_m) / ROW_HEIGHT_M;
        let column = lon_deg * METRES_PER_DEGREE + east_m / compute_longitude_scale(track);
        (row.floor() as i64, column as i64, track.number)
    }

    /// Returns the groups in a square around `scale` times the gate of `track`, nearest rows first.
    fn list_neighbours(&self, track: &LocalTrack, scale: f64) -> impl Iterator<Item = usize> {
        let radius_m = scale * GATE.compute_radius_m(track, self.least_accurate);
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
/// has been listed for longer.
pub fn mark_duplicates(now: UnixTime, mut candidates: Vec<Candidate<'_>>) {
    candidates.iter_mut().for_each(|c| c.listing.is_superseded &= c.is_coasting);
    // A superseded track is not at its target, so it does not replace an original that has ended.
    candidates.retain(|c| !c.listing.is_superseded || c.listing.original.is_some());
    if candidates.windows(2).all(|pair| pair[0].sender == pair[1].sender) {
        let listings = candidates.into_iter().map(|c| c.listing);
        listings.filter(|listing| !listing.is_superseded).for_each(|l| l.mark_listed(now));
        return;
    }
    sort_by_priority(&mut candidates);
    let mut groups = restore_groups(candidates);
    let track_index = merge_groups(&mut groups);
    correct_pairs(&track_index, &mut groups);
    defer_new_tracks(&track_index, &mut groups);
    for (first, duplicates) in groups.iter_mut().filter_map(|group| group.split_first_mut()) {
        first.listing.mark_listed(now);
        duplicates.iter_mut().for_each(|c| c.listing.mark_duplicate(first.track.number));
    }
}

fn sort_by_priority(candidates: &mut [Candidate<'_>]) {
    candidates.sort_by_key(|c| {
        let Listing { start_time, is_superseded, .. } = *c.listing;
        let is_surface = c.track.domain != Domain::Air;
        (c.is_coasting, is_superseded, is_surface, start_time.is_none(), start_time, c.sender)
    });
}

/// Returns the groups of the last list, in the order of `candidates`. Only an observation separates
/// a track from its group: the prediction of a coasting track is no evidence of a second target.
fn restore_groups(candidates: Vec<Candidate<'_>>) -> Vec<Group<'_>> {
    let mut groups: Vec<Group<'_>> = Vec::new();
    let mut group_indices = BTreeMap::new();
    for candidate in candidates {
        let number = candidate.listing.original.unwrap_or(candidate.track.number);
        let index = *group_indices.entry(number).or_insert(groups.len());
        if let Some(group) = groups.get_mut(index) {
            let (first, track) = (group[0].track, candidate.track);
            let is_match = find_member(group, candidate.sender).is_none()
                && is_domain_match(first, track, true)
                && measure_match_m(first, track, HYSTERESIS, TURN_RATE_RAD_S).is_some();
            if is_match || candidate.is_coasting {
                candidate.listing.is_superseded |= !is_match;
                group.push(candidate);
                continue;
            }
        }
        groups.push(vec![candidate]);
    }
    groups
}

/// Moves the tracks of each group to the nearest earlier group that matches it. Returns the index
/// of the remaining groups.
fn merge_groups<'a>(groups: &mut [Group<'a>]) -> TrackIndex<'a> {
    let first = groups[0][0].track;
    let compute_radius_m = |track| GATE.compute_radius_m(track, track);
    let least_accurate = (groups.iter().flatten().map(|c| c.track))
        .max_by(|a, b| compute_radius_m(a).total_cmp(&compute_radius_m(b)))
        .unwrap_or(first);
    let mut kept = TrackIndex {
        time: first.time,
        origin_lon_deg: first.position.lon_deg,
        least_accurate,
        tracks: BTreeMap::new(),
    };
    for index in 0..groups.len() {
        if let Some(other) = find_nearest_group(&kept, groups, index, 1.0) {
            let group = std::mem::take(&mut groups[index]);
            groups[other].extend(group);
        } else {
            kept.tracks.insert(kept.compute_key(groups[index][0].track), index);
        }
    }
    kept
}

/// Exchanges one sender's tracks between neighbouring groups if they fit much better that way. A
/// track pairs with a neighbour if the other sender acquires its own target later.
fn correct_pairs(track_index: &TrackIndex<'_>, groups: &mut [Group<'_>]) {
    for index in 0..groups.len() {
        let group = &groups[index];
        let best_exchange = (group.iter().filter(|c| !c.is_coasting))
            .filter(|c| find_partner(c, group).is_some())
            .flat_map(|c| {
                let cost = compute_pair_cost(c, group);
                track_index.list_neighbours(c.track, 1.0).map(move |other| (c, cost, other))
            })
            .filter(|&(.., other)| other != index)
            .filter_map(|(c, cost, other)| {
                Some((compute_exchange_gain(c, cost, group, &groups[other])?, c.sender, other))
            })
            .max_by(|a, b| a.0.total_cmp(&b.0));
        let Some((_, sender, other)) = best_exchange else { continue };
        let moved = [index, other].map(|index| {
            find_member(&groups[index], sender).map(|member| groups[index].remove(member))
        });
        for (index, candidate) in [other, index].into_iter().zip(moved) {
            groups[index].extend(candidate);
            sort_by_priority(&mut groups[index]);
        }
    }
}

/// Returns the fall in cost if `candidate`, whose pair cost in `group` is `cost`, moves to `other`,
/// and any track of its sender moves the opposite way. Returns `None` if that track coasts, a new
/// pair does not match, or the gain is too small for a change of the list.
fn compute_exchange_gain(
    candidate: &Candidate<'_>,
    cost: f64,
    group: &[Candidate<'_>],
    other: &[Candidate<'_>],
) -> Option<f64> {
    let compute_gain = |c: &Candidate<'_>, old: &[Candidate<'_>], new: &[Candidate<'_>]| {
        let is_match = find_partner(c, new).is_none_or(|partner| {
            is_domain_match(partner, c.track, false)
                && measure_match_m(partner, c.track, 1.0, TURN_RATE_RAD_S).is_some()
        });
        (is_match && !c.is_coasting).then(|| compute_pair_cost(c, old) - compute_pair_cost(c, new))
    };
    let counterpart = find_member(other, candidate.sender).map(|member| &other[member]);
    let keeps_list = counterpart.is_none() && candidate.sender != group[0].sender;
    let min_gain = if keeps_list { 0.0 } else { MIN_EXCHANGE_GAIN };
    // Of two pairs with enough gain, one costs over half of it. A coasting pair has no known cost.
    if cost <= min_gain / 2.0
        || (other.iter().any(|c| c.is_coasting) && find_partner(candidate, other).is_none())
    {
        return None;
    }
    let gain = compute_gain(candidate, group, other)?
        + counterpart.map_or(Some(0.0), |c| compute_gain(c, other, group))?;
    (gain > min_gain).then_some(gain)
}

/// Returns the squared normalized distance from `candidate` to its partner in `group`, or 0.
fn compute_pair_cost(candidate: &Candidate<'_>, group: &[Candidate<'_>]) -> f64 {
    let partner = find_partner(candidate, group);
    partner.map_or(0.0, |partner| measure_normalized_distance(partner, candidate.track).powi(2))
}

/// Returns the first track of `group` that is of another sender than `candidate` and not coasting.
fn find_partner<'a>(candidate: &Candidate<'_>, group: &[Candidate<'a>]) -> Option<&'a LocalTrack> {
    group.iter().find(|c| c.sender != candidate.sender && !c.is_coasting).map(|c| c.track)
}

/// Removes each new track that matches a group within `NEW_TRACK_GATE_SCALE`.
fn defer_new_tracks(track_index: &TrackIndex<'_>, groups: &mut [Group<'_>]) {
    for index in (0..groups.len()).rev() {
        if let [Candidate { is_new: true, is_coasting: false, listing, .. }] = &groups[index][..]
            && listing.start_time.is_none()
            && listing.original.is_none()
            && find_nearest_group(track_index, groups, index, NEW_TRACK_GATE_SCALE)
                .is_some_and(|other| !groups[other][0].is_coasting)
        {
            groups[index].clear();
        }
    }
}

/// Returns the nearest group that matches `groups[index]` within `scale` times the gates.
fn find_nearest_group(
    track_index: &TrackIndex<'_>,
    groups: &[Group<'_>],
    index: usize,
    scale: f64,
) -> Option<usize> {
    let track = groups[index][0].track;
    (track_index.list_neighbours(track, scale))
        .filter(|&other| !groups[other].is_empty() && can_merge(&groups[other], &groups[index]))
        .filter_map(|other| Some((measure_merge_m(&groups[other], &groups[index], scale)?, other)))
        .min_by(|a, b| a.0.total_cmp(&b.0))
        .map(|(_, other)| other)
}

/// Returns the index in `group` of the track of `sender` that is not superseded.
fn find_member(group: &[Candidate<'_>], sender: SenderId) -> Option<usize> {
    group.iter().position(|c| c.sender == sender && !c.listing.is_superseded)
}

/// Returns whether the senders, the domains and the listings of two groups allow one target.
fn can_merge(kept: &[Candidate<'_>], group: &[Candidate<'_>]) -> bool {
    let (first, second) = (&kept[0], &group[0]);
    // A prediction is no evidence that two listed targets are one.
    let is_known_distinct =
        (first.is_coasting || second.is_coasting) && is_listed(kept) && is_listed(group);
    !is_known_distinct
        && group.iter().all(|c| c.listing.is_superseded || find_member(kept, c.sender).is_none())
        && is_domain_match(first.track, second.track, false)
}

fn is_listed(group: &[Candidate<'_>]) -> bool {
    group.iter().any(|c| c.listing.start_time.is_some())
}

/// Returns the distance between two groups that match within `scale` times the gates. If both are
/// listed or one coasts, a difference in course counts as a crossing and not as a turn.
fn measure_merge_m(kept: &[Candidate<'_>], group: &[Candidate<'_>], scale: f64) -> Option<f64> {
    let (first, second) = (&kept[0], &group[0]);
    let may_cross =
        first.is_coasting || second.is_coasting || (is_listed(kept) && is_listed(group));
    measure_match_m(first.track, second.track, scale, if may_cross { 0.0 } else { TURN_RATE_RAD_S })
}

fn is_domain_match(first: &LocalTrack, second: &LocalTrack, was_matched: bool) -> bool {
    first.domain == second.domain || is_same_aircraft(first, second, was_matched)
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

fn measure_match_m(
    first: &LocalTrack,
    second: &LocalTrack,
    scale: f64,
    turn_rate_rad_s: f64,
) -> Option<f64> {
    let [east_mps, north_mps] = [0, 1].map(|i| first.velocity_mps[i] - second.velocity_mps[i]);
    let sigma_mps = first.velocity_sigma_mps.hypot(second.velocity_sigma_mps);
    let interval_s = second.time.seconds_since(first.time).abs().min(MAX_SCAN_PERIOD_S);
    // Two trackers also lag differently in a turn.
    let lag_share = 0.1_f64;
    let [speed_gate_mps, velocity_gate_mps] =
        [lag_share, lag_share.max(turn_rate_rad_s * interval_s)]
            .map(|share| GATE.sigma_count * sigma_mps + share * compute_speed_mps(first));
    let altitude_gate_m = GATE.sigma_count * first.altitude_sigma_m.hypot(second.altitude_sigma_m);
    let altitudes_m = first.altitude_m.zip(second.altitude_m);
    let distance_m = compute_distance_m(first, second);
    // The ranges of an aircraft also differ by its slant range, and by the senders' latencies.
    let is_aircraft = |track: &LocalTrack| {
        track.domain == Domain::Air || compute_speed_mps(track) > MAX_SHIP_SPEED_MPS
    };
    let is_match = distance_m <= scale * GATE.compute_radius_m(first, second)
        && east_mps.hypot(north_mps) <= scale * velocity_gate_mps
        && (compute_speed_mps(first) - compute_speed_mps(second)).abs() <= scale * speed_gate_mps
        && altitudes_m.is_none_or(|(a, b)| (a - b).abs() <= scale * altitude_gate_m)
        && ([first, second].into_iter().any(is_aircraft)
            || measure_normalized_distance(first, second) <= scale * MAX_NORMALIZED_DISTANCE);
    is_match.then_some(distance_m)
}
