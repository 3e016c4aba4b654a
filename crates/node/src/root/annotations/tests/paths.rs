//! The path between the fresh positions of a track is tested against the zones.

use super::*;
use crate::root::annotations::zones::MAX_GAP_CYCLES;

/// Returns the open alarms after one picture for each of `tracks`, with a zone 100 m wide.
fn list_alarms_of_path(tracks: &[Track]) -> Vec<(AlarmCause, u64)> {
    let zone = build_zone(50.0, ZoneFilter::default());
    let mut log = Log::create_with_zone(tracks[..1].into(), zone);
    tracks.iter().for_each(|track| log.append_ends(vec![track.clone()], &[]));
    log.append_tracks(Vec::new());
    log.list_open_alarms()
}

#[test]
fn a_correction_of_the_position_across_a_zone_raises_an_alarm_each_time() {
    let tracks = [-60.0, 200.0, -200.0].map(|east_m| build_track(1, east_m));
    assert_eq!(list_alarms_of_path(&tracks[..2]), [(ENTRY, 1)]);
    assert_eq!(list_alarms_of_path(&tracks), [(ENTRY, 1); 2]);
}

#[test]
fn a_velocity_that_points_away_from_a_zone_is_no_crossing() {
    let turned = Track { velocity_dm_s: [-3000, 0], ..build_track(1, -80.0) };
    assert_eq!(list_alarms_of_path(&[build_track(1, -70.0), turned]), []);
}

#[test]
fn a_crossing_while_the_track_is_stale_raises_an_alarm() {
    for stale_count in 1..=MAX_GAP_CYCLES as usize + 1 {
        let mut tracks = vec![build_track(1, -400.0)];
        tracks.extend(vec![Track { age_cycles: 1, ..build_track(1, 300.0) }; stale_count]);
        tracks.push(build_track(1, 400.0));
        let alarm_count = list_alarms_of_path(&tracks).len();
        assert_eq!(alarm_count, usize::from(stale_count <= 5), "{stale_count} stale cycles");
    }
}

#[test]
fn a_path_through_two_vertices_raises_an_alarm() {
    let locate = |lat_e5, lon_e5| FixedPoint { lat_e5, lon_e5 };
    let vertices = vec![locate(0, -50), locate(-50, 0), locate(0, 50), locate(50, 0)];
    let zone = ZoneFields { vertices, ..build_zone(1.0, ZoneFilter::default()) };
    let [before, after] = [-100, 100].map(|lon_e5| {
        vec![Track { position: locate(0, lon_e5), velocity_dm_s: [2220, 0], ..build_track(1, 0.0) }]
    });
    let mut log = Log::create_with_zone(before, zone);
    log.append_tracks(after);
    assert_eq!(log.list_open_alarms(), [(ENTRY, 1)]);
}

#[test]
fn a_merge_of_tracks_on_both_sides_of_a_zone_raises_no_alarm() {
    let tracks = vec![build_track(1, -60.0), build_track(2, 60.0)];
    let mut log = Log::create_with_zone(tracks, build_zone(50.0, ZoneFilter::default()));
    log.append_ends(vec![build_track(1, 65.0)], &[(2, EndReason::Merged { into: TrackId(1) })]);
    log.append_tracks(vec![build_track(1, 70.0)]);
    assert_eq!(log.list_open_alarms(), []);
}

#[test]
fn a_change_of_the_shape_keeps_the_occupants_near_the_border() {
    let mut zone = build_zone(1000.0, ZoneFilter::default());
    let mut log = Log::create_with_zone(vec![build_track(1, -1200.0)], zone.clone());
    log.append_tracks(vec![build_track(1, -990.0)]);
    log.append_tracks(vec![build_track(1, -1040.0)]);
    zone.vertices[1] = locate_point(2000.0, -1000.0);
    log.put_zone(1, Some(zone), None).unwrap();
    log.append_tracks(vec![build_track(1, -990.0)]);
    assert_eq!(log.list_open_alarms(), [(ENTRY, 1)]);
}

#[test]
fn a_track_inside_raises_an_alarm_when_it_first_passes_a_changed_filter() {
    let slow = build_track(1, 0.0);
    let mut log =
        Log::create_with_zone(vec![slow.clone()], build_zone(1000.0, ZoneFilter::default()));
    log.append_tracks(vec![slow.clone()]);
    let filter = ZoneFilter { min_speed_cm_s: Some(1000), ..ZoneFilter::default() };
    log.put_zone(1, Some(build_zone(1000.0, filter)), None).unwrap();
    log.append_tracks(vec![Track { velocity_dm_s: [160, 0], ..slow }]);
    assert_eq!(log.list_open_alarms(), [(ENTRY, 1)]);
}

#[test]
fn a_change_of_the_filter_keeps_the_occupants_near_the_border() {
    let zone = build_zone(1000.0, ZoneFilter::default());
    let mut log = Log::create_with_zone(vec![build_track(1, -1200.0)], zone);
    log.append_tracks(vec![build_track(1, -990.0)]);
    log.append_tracks(vec![build_track(1, -1040.0)]);
    let filter = ZoneFilter { min_speed_cm_s: Some(100), ..ZoneFilter::default() };
    log.put_zone(1, Some(build_zone(1000.0, filter)), None).unwrap();
    log.append_tracks(vec![build_track(1, -990.0)]);
    assert!(log.list_open_alarms().len() == 1, "a second entry without an exit");
}

#[test]
fn a_distress_beacon_that_is_stale_from_its_start_raises_one_entry_alarm() {
    for (mmsi, alarm_count) in [(970_010_001, 1), (257_000_001, 0)] {
        let transponder =
            Some(Transponder::new(TransponderId::Mmsi(mmsi), TransponderStatus::Unverified));
        let identity = Some(Identity { transponder, description: Description::default() }.into());
        let track = Track { age_cycles: 1, velocity_dm_s: [0; 2], identity, ..build_track(1, 0.0) };
        let mut log = Log::create_with_zone(Vec::new(), build_zone(50.0, ZoneFilter::default()));
        log.append_tracks(Vec::new());
        (0..3).for_each(|_| log.append_tracks(vec![track.clone()]));
        let distress = AlarmCause::Distress { signal: DistressSignal::Sart, is_ongoing: true };
        assert_eq!(log.list_open_alarms(), [(distress, 1), (ENTRY, 1)].repeat(alarm_count));
    }
}
