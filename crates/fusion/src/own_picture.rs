//! The picture of a radar that gets none from a root merge.

use trackmesh_types::{
    Cycle, LocalPlane, Picture, RadarCoverage, RadarReport, Reporter, Scope, Source, SourceState,
    Track, TrackId, TrackKey,
};

use crate::LabelTable;

/// Converts a report with unlabelled keys to a partial picture of this radar alone.
///
/// The node gives each such picture a scope of its own, so it is a reset and owes no ends.
pub fn build_own_picture(report: &RadarReport, range_m: u32, labels: &LabelTable) -> Picture {
    let (Reporter { radar, boot, .. }, cycle) = (report.reporter, report.cycle);
    // The upper end of the IDs that a cycle reserves, in case this node also serves a partition.
    let get_end_id = |cycle: Cycle| TrackId::first_partial(radar, cycle + 1);
    let plane = LocalPlane::new(report.origin.into());
    let tracks = report.tracks.iter().filter_map(|track| {
        let TrackKey::Unlabelled(number) = track.key else { return None };
        let point = plane.unproject(track.position_m);
        let velocity_mps = plane.map_axes_at(point).invert().apply(track.velocity_mps);
        let (velocity_dm_s, velocity_remainder) =
            Track::quantize_velocity(velocity_mps, track.is_steady);
        Some(Track {
            id: labels.get_label(number).unwrap_or_else(|| {
                let first_cycle = labels.get_first_cycle(number).unwrap_or(cycle);
                TrackId(get_end_id(first_cycle).0 - 1 - u64::from(number))
            }),
            domain: track.domain,
            position: point.to_geo_point().into(),
            velocity_dm_s,
            velocity_remainder,
            altitude_m: track.altitude_m.map(|altitude_m| altitude_m.round() as i32),
            accuracy_m: libm::hypot(track.range_sigma_m, track.cross_range_sigma_m).ceil() as u32,
            age_cycles: track.ages.coasting_cycles,
            observation_age_s: match labels.get_state(number) {
                Some(SourceState::Undated) => Track::UNKNOWN_AGE_S,
                _ => track.prediction_s as u32,
            },
            sources: [Source { radar, boot, number }].into(),
            origin: None,
            possibly: Box::default(),
            identity: None,
        })
    });
    let mut tracks: Vec<Track> = tracks.collect();
    tracks.sort_by_key(|track| track.id);
    // While a swap of labels is under way, two local tracks can have one label.
    tracks.dedup_by_key(|track| track.id);
    let coverage = RadarCoverage::create_watching(radar, report.origin, range_m);
    Picture {
        tracks,
        radars: vec![coverage],
        next_track_id: get_end_id(cycle),
        ..Picture::create_empty(cycle, Scope::Partial { root: radar, since: cycle })
    }
}
