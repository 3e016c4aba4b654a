//! Detects the tracks that enter alarm zones.

use std::{cell::LazyCell, collections::BTreeMap, sync::Arc};

use trackmesh_fusion::FrameErrors;
use trackmesh_types::{
    AlarmCause, Annotations, ChartPoint, FixedPoint, Occupant, Picture, Polygon, Sighting, Table,
    Track, TrackEvent, TrackId, Zone, ZoneFilter, ZoneKind, compute_chart_scale, project_to_chart,
};

use super::alarms::raise_alarm;

/// Each has a bit in `Occupant::zone_bits`.
pub const MAX_ALARM_ZONE_COUNT: usize = u64::BITS as usize;
/// An occupant leaves a zone at the larger of these distances from it, so that the noise of a track
/// on the border raises one alarm.
const MIN_EXIT_DISTANCE_M: f64 = 100.0;
const EXIT_DISTANCE_PER_ACCURACY: f64 = 3.0;
/// If more cycles lie between two fresh positions, a straight line does not tell the path of a track.
pub const MAX_GAP_CYCLES: u64 = 5;
/// How far a target can depart from its dead reckoning in such a gap, beyond what its speed explains.
const PATH_MARGIN_M: f64 = 3000.0;

struct AlarmZone {
    id: u64,
    bit: u64,
    polygon: Polygon,
    filter: ZoneFilter,
}

impl AlarmZone {
    /// Returns whether `point` is inside, or at most `distance_m` outside.
    fn is_within_distance(&self, point: ChartPoint, distance_m: f64) -> bool {
        self.polygon.contains_point(point) || self.is_near_border(point, distance_m)
    }

    fn is_near_border(&self, point: ChartPoint, distance_m: f64) -> bool {
        self.polygon.is_near_border(point, distance_m * compute_chart_scale(point))
    }
}

/// Tests the line between the last two fresh positions of each track against the alarm zones of
/// `annotations`. The evaluation of `picture` raises the alarms, and cannot see `previous`.
pub fn record_crossings(annotations: &Annotations, previous: &Picture, picture: &mut Picture) {
    let zones = list_alarm_zones(annotations, picture);
    if zones.is_empty() {
        return;
    }
    let (cycle, frame_errors) = (picture.cycle, FrameErrors::from_picture(picture));
    let starts = list_fresh_positions(previous, picture);
    for own_starts in starts.chunk_by(|left, right| left.track == right.track) {
        let newest = own_starts[own_starts.len() - 1];
        let Some(track) = picture.find_track(newest.track) else { continue };
        if track.is_stale() {
            let start = project_to_chart(newest.value.into());
            // The target may have turned back at its last observation.
            let duration_s =
                f64::from(track.find_known_observation_age_s().unwrap_or(track.age_cycles))
                    + (MAX_GAP_CYCLES + 1) as f64;
            let reach_m = PATH_MARGIN_M
                + compute_exit_distance_m(&frame_errors, track)
                + 2.0 * track.speed_mps() * duration_s;
            if zones.iter().any(|zone| zone.is_near_border(start, reach_m)) {
                picture.control_state.fresh_positions.insert_record(newest);
            }
            continue;
        }
        let end = project_to_chart(track.position.into());
        let find_entered_zones = |start: &TrackEvent<FixedPoint>| {
            let start = project_to_chart(start.value.into());
            let entered = zones.iter().filter(|AlarmZone { polygon, .. }| {
                polygon.is_touched(start, end) && !polygon.contains_point(start)
            });
            entered.fold(0, |bits, zone| bits | zone.bit)
        };
        // The step from one of two merged tracks to the other is no movement of their target.
        let newest_starts = own_starts.iter().filter(|start| start.cycle == newest.cycle);
        let value = newest_starts.map(find_entered_zones).fold(u64::MAX, |all, bits| all & bits);
        if value != 0 {
            let crossing = TrackEvent { track: track.id, cycle, value };
            picture.control_state.zone_crossings.insert_record(crossing);
        }
    }
}

/// Returns the recent fresh positions as of `previous`, sorted by the ID in `picture` and by cycle.
fn list_fresh_positions(previous: &Picture, picture: &Picture) -> Vec<TrackEvent<FixedPoint>> {
    let fresh_tracks = previous.tracks.iter().filter(|track| !track.is_stale());
    let mut positions: Vec<_> = fresh_tracks
        .map(|track| TrackEvent { track: track.id, cycle: previous.cycle, value: track.position })
        .chain(previous.control_state.fresh_positions.iter().copied())
        .filter(|position| picture.cycle.cycles_since(position.cycle) <= MAX_GAP_CYCLES + 1)
        .map(|position| TrackEvent { track: picture.follow_merges(position.track), ..position })
        .collect();
    positions.sort_by_key(|position| (position.track, position.cycle));
    positions
}

pub fn detect_entries(annotations: &mut Annotations, picture: &Picture) {
    let new_zone_bits = assign_zone_bits(annotations);
    let zones = list_alarm_zones(annotations, picture);
    if zones.is_empty() {
        annotations.occupants = Table::default();
        return;
    }
    let mut old_bits: BTreeMap<TrackId, u64> = BTreeMap::new();
    for occupant in annotations.occupants.iter() {
        *old_bits.entry(picture.follow_merges(occupant.track)).or_default() |= occupant.zone_bits;
    }
    let (state, frame_errors) = (&picture.control_state, FrameErrors::from_picture(picture));
    // The tracks inside a zone that is new or has changed have not entered it.
    let edited_zone_bits = new_zone_bits | state.changed_zone_bits;
    let mut occupants = Vec::new();
    let suppressed_ids = annotations.list_suppressed_ids();
    for track in &picture.tracks {
        let point = project_to_chart(track.position.into());
        // A new zone can have the bit of one that was deleted in this picture.
        let [old_bits, crossed_bits] = [
            old_bits.get(&track.id).copied(),
            state.zone_crossings.find_record(track.id.0).map(|crossing| crossing.value),
        ]
        .map(|bits| bits.unwrap_or(0) & !new_zone_bits);
        let (mut zone_bits, is_unit) = (0, picture.find_unit(track).is_some());
        let exit_distance_m = LazyCell::new(|| compute_exit_distance_m(&frame_errors, track));
        for zone in &zones {
            let [was_occupied, is_crossed, is_edited] =
                [old_bits, crossed_bits, edited_zone_bits].map(|bits| bits & zone.bit != 0);
            if track.is_stale() && !is_edited && !is_at_last_beacon_position(track) {
                zone_bits |= old_bits & zone.bit;
                continue;
            }
            // The filter applies only to an entry: a track that slows down inside has not left.
            let is_entering = !was_occupied
                && !suppressed_ids.contains(&track.id)
                && (is_crossed || zone.polygon.contains_point(point))
                && zone.filter.is_match(track, is_unit);
            let is_exempt = is_unit && zone.filter.not_transmitting;
            if is_entering && !is_exempt && (is_crossed || !is_edited) {
                let (cause, sighting) =
                    (AlarmCause::Entry { zone: zone.id }, Sighting::from_track(picture, track, 0));
                raise_alarm(annotations, picture, cause, track.id, sighting);
            }
            if (was_occupied || is_entering) && zone.is_within_distance(point, *exit_distance_m) {
                zone_bits |= zone.bit;
            }
        }
        occupants.extend((zone_bits != 0).then_some(Occupant { track: track.id, zone_bits }));
    }
    if *annotations.occupants != *occupants {
        annotations.occupants = Table::from_sorted(occupants).expect("tracks are sorted by ID");
    }
}

/// A distress beacon whose positioning has failed is never fresh, and is not dead reckoned.
fn is_at_last_beacon_position(track: &Track) -> bool {
    let transponder = track.identity.as_ref().and_then(|identity| identity.transponder);
    track.velocity_dm_s == [0; 2] && transponder.is_some_and(|t| t.id.is_distress_beacon())
}

fn compute_exit_distance_m(frame_errors: &FrameErrors, track: &Track) -> f64 {
    let accuracy_m = frame_errors.compute_relative_accuracy_m(track);
    (EXIT_DISTANCE_PER_ACCURACY * f64::from(accuracy_m)).max(MIN_EXIT_DISTANCE_M)
}

/// Gives each new alarm zone a free bit, and returns those bits.
fn assign_zone_bits(annotations: &mut Annotations) -> u64 {
    let zones = annotations.zones.clone();
    let bit_indexes = zones.iter().filter_map(|zone| zone.bit_index);
    let old_bits = bit_indexes.fold(0u64, |bits, index| bits | 1 << index);
    let mut new_bits = 0;
    for zone in zones.iter() {
        if zone.fields.kind == ZoneKind::Alarm && zone.bit_index.is_none() {
            let bit_index = (old_bits | new_bits).trailing_ones() as u8;
            new_bits |= 1 << bit_index;
            let zone = Zone { bit_index: Some(bit_index), ..Zone::clone(zone) };
            annotations.zones.insert_record(Arc::new(zone));
        }
    }
    new_bits
}

fn list_alarm_zones(annotations: &Annotations, picture: &Picture) -> Vec<AlarmZone> {
    let prepare_zone = |zone: &Arc<Zone>| {
        Some(AlarmZone {
            id: zone.id,
            bit: 1 << zone.bit_index?,
            polygon: Polygon::new_for_points(&zone.fields.vertices, picture.tracks.len()),
            filter: zone.fields.filter,
        })
    };
    annotations.zones.iter().filter_map(prepare_zone).collect()
}
