//! Annotations that change in each picture, for tests of storage and transport.

use std::sync::Arc;

use trackmesh_types::{
    Alarm, AlarmCause, Annotations, Classification, CorrectionPart, CorrectionRequest,
    CorrectionState, Cycle, Domain, EndReason, FixedPoint, Mark, MarkFields, NodeId, Occupant,
    Sighting, Source, StaleRow, TrackCorrection, TrackId, TransponderId, Zone, ZoneFields,
    ZoneFilter, ZoneKind,
};

/// Successive cycles replace the records with this many keys in turn.
const KEY_COUNT: u64 = 7;

/// Returns `previous` with one record of each table replaced and one removed. The first call also
/// adds a zone that never changes.
pub fn generate_sample_annotations(previous: &Annotations, cycle: Cycle) -> Annotations {
    let mut annotations = previous.clone();
    let revision = annotations.advance_revision(cycle);
    let (key, removed_key) = (cycle.0 % KEY_COUNT, (cycle.0 + 2) % KEY_COUNT);
    let (track, time, variant) = (TrackId(key), cycle.0 as i64, cycle.0 as usize);
    let position = FixedPoint { lat_e5: -3_390_000, lon_e5: 17_999_999 };
    let sighting = Sighting { time: time - 9, position, speed_cm_s: 1234, course_deg: 359 };
    let fields = MarkFields {
        name: format!("\u{feff}Måløy <b>{cycle}</b> 🚢"),
        classification: [Classification::Unknown, Classification::Hostile][variant % 2],
        note: "two\n\"lines\"".repeat(variant % 3 * 10),
        watched: variant.is_multiple_of(3),
    };
    let reasons =
        [EndReason::Merged { into: TrackId(1 << 60) }, EndReason::Lost, EndReason::Expired];
    let end = reasons.get(variant % 4).map(|&reason| (reason, sighting));
    let mark = Mark { track, fields, edit_time: time, has_stale_alarm: end.is_none(), end };
    annotations.marks.insert_record(Arc::new(mark));
    annotations.marks.remove_record(removed_key);
    for id in [key].into_iter().chain((previous.revision == 0).then_some((1 << 53) - 1)) {
        annotations.zones.insert_record(Arc::new(build_zone(id, revision, variant)));
    }
    annotations.zones.remove_record(removed_key);
    let cause =
        [AlarmCause::Entry { zone: key }, AlarmCause::Stale, AlarmCause::Ended][variant % 3];
    let (overflow_count, acknowledgement_time) = (key as u32, (key > 3).then_some(time));
    let alarm =
        Alarm { id: key, cause, track, time, sighting, overflow_count, acknowledgement_time };
    annotations.alarms.insert_record(alarm);
    annotations.alarms.remove_record(removed_key);
    annotations.occupants.insert_record(Occupant { track, zone_bits: u64::MAX - cycle.0 });
    annotations.occupants.remove_record(removed_key);
    annotations.corrections.insert_record(Arc::new(build_correction(key, cycle, position)));
    annotations.corrections.remove_record(removed_key);
    annotations
}

fn build_zone(id: u64, revision: u64, variant: usize) -> Zone {
    let is_mask = variant.is_multiple_of(2);
    let vertices = [(0, 17_900_000), (100_000, -17_900_000), (-100_000, -17_900_000)];
    let fields = ZoneFields {
        name: format!("Zone {revision}"),
        kind: if is_mask { ZoneKind::Mask } else { ZoneKind::Alarm },
        vertices: vertices.map(|(lat_e5, lon_e5)| FixedPoint { lat_e5, lon_e5 }).into(),
        filter: ZoneFilter {
            domain: [None, Some(Domain::Air), Some(Domain::Surface)][variant % 3],
            min_speed_cm_s: (!is_mask).then_some(643),
            max_speed_cm_s: is_mask.then_some(0),
            not_transmitting: variant % 4 < 2,
        },
    };
    Zone { id, revision, fields, bit_index: (!is_mask).then_some(63) }
}

fn build_correction(id: u64, cycle: Cycle, position: FixedPoint) -> TrackCorrection {
    use {CorrectionRequest::*, CorrectionState::*};
    let (track, other, variant) = (TrackId(id), TrackId(1 << 50), cycle.0 as usize);
    let sources = vec![Source { radar: NodeId(300), boot: 70_000, number: u16::MAX }];
    let address = [TransponderId::Mmsi(2_570_001), TransponderId::Icao(0x4C_A2D6)][variant / 6 % 2];
    let requests = [
        Merge { track, other },
        Split { track, sources: sources.clone() },
        Drop { track },
        Rebind { track, address },
        Accept { track, other },
        Reject { track, other },
    ];
    let stale_row = Some(StaleRow {
        domain: Domain::Air,
        position,
        velocity_dm_s: [-300, 7],
        altitude_m: variant.is_multiple_of(2).then_some(900),
        accuracy_m: 500,
        age_cycles: 200,
        observation_age_s: u32::MAX,
    });
    let first = CorrectionPart { first_track: other, track, sources, address: None, stale_row };
    let second =
        CorrectionPart { track: other, address: Some(address), stale_row: None, ..first.clone() };
    TrackCorrection {
        id,
        request: requests[variant % 6].clone(),
        state: [Pending, Active, Undoing, Active][variant % 4],
        cycle,
        edit_time: cycle.0 as i64,
        parts: vec![first, second],
        distance_m: 390,
    }
}
