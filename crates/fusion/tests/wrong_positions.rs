//! A radar with a wrong position or wild values affects only its own tracks.

#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;

use sector::{ListFilter, Sector, Target};
use trackmesh_fusion::Registry;
use trackmesh_types::{GeoPoint, NodeId, Picture, Scope, Track};

/// From 330 km to the antipode, with values beside the limits of a head's and the root's planes.
const LONGITUDE_ERRORS_DEG: [f64; 8] = [3.0, 4.5, 13.5, 27.0, 60.0, 90.0, 129.0, 179.5];

fn create_sector(radar_count: usize) -> Sector {
    let create_target = |index: u32| {
        let position_m = [index % 4, index / 4].map(|cell| 2500.0 * f64::from(cell) - 4000.0);
        Target::new(position_m, [12.0, f64::from(index) - 6.0])
    };
    Sector::new(1, radar_count, (0..12).map(create_target).collect())
}

/// Moves the radar with its tracks along the equator.
fn shift_longitudes(error_deg: f64) -> ListFilter {
    Box::new(move |list| {
        list.sensor_position.lon_deg += error_deg;
        for track in &mut list.tracks {
            track.position.lon_deg += error_deg;
            track.number += 1000;
        }
    })
}

#[track_caller]
fn assert_healthy_tracks(sector: &Sector, picture: &Picture, error_deg: f64) {
    let is_healthy = |track: &&Track| track.sources.iter().any(|s| s.radar != NodeId(0));
    let tracks: Vec<_> = picture.tracks.iter().filter(is_healthy).collect();
    assert_eq!(tracks.len(), sector.targets.len(), "error_deg={error_deg}");
    for target in &sector.targets {
        let point = sector.plane.unproject(target.position_m);
        let is_match = |track: &&Track| {
            GeoPoint::from(track.position).to_ecef().distance_m(point) < 150.0
                && (track.velocity_mps()[0] - target.velocity_mps[0]).abs() < 4.0
        };
        assert!(tracks.iter().any(is_match), "error_deg={error_deg}: {:?}", tracks[0]);
    }
}

#[test]
fn the_wrong_position_of_the_first_radar_displaces_no_track_of_the_others() {
    for (radar_count, error_deg) in
        [2, 4].into_iter().flat_map(|count| LONGITUDE_ERRORS_DEG.map(|deg| (count, deg)))
    {
        let mut sector = create_sector(radar_count);
        sector.radars[0].filter = shift_longitudes(error_deg);
        let picture = sector.run_cycles(6);
        assert_healthy_tracks(&sector, &picture, error_deg);
        let is_shifted =
            |track: &&Track| (GeoPoint::from(track.position).lon_deg - error_deg).abs() < 0.1;
        assert_eq!(picture.tracks.iter().filter(is_shifted).count(), 12, "error_deg={error_deg}");
        sector.registry = Registry::new(Scope::Global, Some(&picture), 600);
        for cycle_index in 0..16 {
            if cycle_index == 3 {
                sector.radars[0].filter = Box::new(|_| {});
            }
            let picture = sector.run_cycle();
            assert_healthy_tracks(&sector, &picture, error_deg);
        }
        assert_eq!(sector.run_cycle().tracks.len(), 12, "error_deg={error_deg}");
    }
}

#[test]
fn a_position_that_changes_in_every_cycle_displaces_no_track_of_the_others() {
    let mut sector = create_sector(2);
    sector.run_cycles(5);
    for step in 0..60 {
        let error_deg = f64::from(step * 47 % 350) - 174.5;
        sector.radars[0].filter = shift_longitudes(error_deg);
        let picture = sector.run_cycle();
        assert_healthy_tracks(&sector, &picture, error_deg);
    }
}

#[test]
fn the_velocity_of_a_distant_target_does_not_depend_on_the_origin_of_a_plane() {
    for error_deg in [4.0, 12.0, 22.0] {
        let aircraft = Target { altitude_m: Some(9e3), ..Target::new([400e3, 0.0], [250.0, 0.0]) };
        let mut sector = Sector::new(1, 2, vec![aircraft]);
        sector.radars[0].filter = shift_longitudes(-error_deg);
        sector.radars[1].filter = Box::new(|list| list.tracks[0].velocity_mps = [250.0, 0.0]);
        let picture = sector.run_cycles(5);
        let track = picture.tracks.iter().find(|t| t.sources[0].radar == NodeId(1)).unwrap();
        assert!((track.speed_mps() - 250.0).abs() < 0.15, "error_deg={error_deg}: {track:?}");
    }
}

#[test]
fn a_track_that_no_report_can_hold_is_left_out() {
    let mut sector = create_sector(1);
    sector.radars[0].filter = Box::new(|list| {
        list.tracks[0].position.lon_deg = 179.9;
        list.tracks[1].velocity_mps = [5000.0, 0.0];
    });
    let picture = sector.run_cycles(5);
    let numbers: Vec<_> = picture.tracks.iter().map(|track| track.sources[0].number).collect();
    assert!(numbers.len() == 10 && numbers.iter().all(|&number| number > 1), "{numbers:?}");
}
