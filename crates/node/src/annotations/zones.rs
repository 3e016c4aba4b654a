//! Detects the tracks that enter alarm zones.

use std::{collections::BTreeMap, sync::Arc};

use trackmesh_types::{
    AlarmCause, Annotations, ChartPoint, Occupant, Picture, Polygon, Table, Track, TrackId, Zone,
    ZoneFilter, ZoneKind, compute_chart_scale, project_to_chart,
};

use super::alarms::{create_sighting, raise_alarm};

/// Each has a bit in `Occupant::zone_bits`.
pub const MAX_ALARM_ZONE_COUNT: usize = u64::BITS as usize;
/// An occupant leaves a zone at the larger of these distances from it, so that the noise of a track
/// on the border raises one alarm.
const MIN_EXIT_DISTANCE_M: f64 = 100.0;
const EXIT_DISTANCE_PER_ACCURACY: f64 = 3.0;
/// Across a longer gap between two pictures, the velocity does not tell the path of a track.
const MAX_PATH_CYCLES: u64 = 5;

struct AlarmZone {
    id: u64,
    bit: u64,
    /// The zone is new or has changed, so the tracks inside have not entered it.
    is_new: bool,
    polygon: Polygon,
    filter: ZoneFilter,
}

/// The way of a track since the previous picture, on the chart.
struct Path {
    end: ChartPoint,
    displacement: [f64; 2],
    exit_distance: f64,
}

impl Path {
    fn new(track: &Track, duration_s: f64) -> Self {
        let end = project_to_chart(track.position.into());
        let scale = compute_chart_scale(end);
        let error_m = EXIT_DISTANCE_PER_ACCURACY * f64::from(track.accuracy_m);
        let displacement = track.velocity_mps().map(|component| component * duration_s * scale);
        Self { end, displacement, exit_distance: error_m.max(MIN_EXIT_DISTANCE_M) * scale }
    }
}

impl AlarmZone {
    /// The filter applies only to an entry: a track that slows down inside has not left.
    fn is_occupied(&self, track: &Track, path: &Path, was_occupied: bool) -> bool {
        let is_touched = || self.polygon.is_touched(path.end, path.displacement);
        if track.is_stale() && !self.is_new {
            was_occupied
        } else if was_occupied {
            is_touched() || self.polygon.is_near_border(path.end, path.exit_distance)
        } else {
            is_touched() && self.filter.is_match(track)
        }
    }
}

pub fn detect_entries(annotations: &mut Annotations, picture: &Picture) {
    let zones = prepare_zones(annotations);
    if zones.is_empty() {
        annotations.occupants = Table::default();
        return;
    }
    let mut old_bits: BTreeMap<TrackId, u64> = BTreeMap::new();
    for occupant in annotations.occupants.iter() {
        *old_bits.entry(picture.follow_merges(occupant.track)).or_default() |= occupant.zone_bits;
    }
    let elapsed_cycles = picture.previous_cycle.map_or(0, |old| picture.cycle.cycles_since(old));
    let mut occupants = Vec::new();
    for track in &picture.tracks {
        let path = Path::new(track, elapsed_cycles.min(MAX_PATH_CYCLES) as f64);
        let (old_bits, mut zone_bits) = (old_bits.get(&track.id).copied().unwrap_or(0), 0);
        for zone in &zones {
            let was_occupied = !zone.is_new && old_bits & zone.bit != 0;
            if !zone.is_occupied(track, &path, was_occupied) {
                continue;
            }
            zone_bits |= zone.bit;
            if !was_occupied && !zone.is_new {
                let cause = AlarmCause::Entry { zone: zone.id };
                raise_alarm(
                    annotations,
                    picture,
                    cause,
                    track.id,
                    create_sighting(picture, track, 0),
                );
            }
        }
        occupants.extend((zone_bits != 0).then_some(Occupant { track: track.id, zone_bits }));
    }
    if *annotations.occupants != *occupants {
        annotations.occupants = Table::from_sorted(occupants).expect("tracks are sorted by ID");
    }
}

/// Returns the alarm zones, and gives each new one a free bit.
fn prepare_zones(annotations: &mut Annotations) -> Vec<AlarmZone> {
    let zones = annotations.zones.clone();
    let bit_indexes = zones.iter().filter_map(|zone| zone.bit_index);
    let mut used_bits = bit_indexes.fold(0u64, |bits, index| bits | 1 << index);
    let prepare_zone = |zone: &Arc<Zone>| {
        let bit_index = zone.bit_index.unwrap_or(used_bits.trailing_ones() as u8);
        if zone.bit_index.is_none() {
            used_bits |= 1 << bit_index;
            let zone = Zone { bit_index: Some(bit_index), ..Zone::clone(zone) };
            annotations.zones.insert_record(Arc::new(zone));
        }
        AlarmZone {
            id: zone.id,
            bit: 1 << bit_index,
            is_new: zone.bit_index.is_none(),
            polygon: Polygon::new(&zone.fields.vertices),
            filter: zone.fields.filter,
        }
    };
    zones.iter().filter(|zone| zone.fields.kind == ZoneKind::Alarm).map(prepare_zone).collect()
}
