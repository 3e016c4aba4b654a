//! A new generation of a track number is a new source, which the root merge associates afresh.

use std::time::Duration;

use trackmesh_node::{Input, Node, NodeConfig, Output};
use trackmesh_types::*;

const CHANGE_S: u64 = 20;

/// Returns the ID of the fresh track before `CHANGE_S`, and the last picture. From then on, the only
/// target of a lone radar has `generation` and lies `jump_m` further north.
fn run_radar(generation: u16, jump_m: f64, alignment: Option<Alignment>) -> (TrackId, Picture) {
    let config = NodeConfig {
        id: NodeId(1),
        boot: 1,
        seed: [1; 32],
        keys: KeyRing { primary: NetworkKey([2; 32]), secondary: None },
        radio: LinkConfig::new(2e7, 1200),
        backbone: None,
        position: None,
        clustering: ClusteringPolicy::Balanced,
        stale_limit: Duration::from_secs(600),
        declared_radars: Vec::new(),
        alignment,
    };
    let read_clocks = |time_ms: u64| Now {
        monotonic: Instant(time_ms * 1000),
        wall: Cycle(1_800_000_000).start_time().add_seconds(time_ms as f64 / 1e3),
    };
    let (mut node, mut first_id, mut last_picture) =
        (Node::new_radar(config, read_clocks(0)), None, None);
    for time_ms in 0..1000 * (CHANGE_S + 12) {
        let (now, is_changed) = (read_clocks(time_ms), time_ms >= 1000 * CHANGE_S);
        if time_ms % 1000 == 0 {
            let north_m = 1852.0 + if is_changed { jump_m } else { 0.0 };
            let track = LocalTrack {
                number: 7,
                generation: if is_changed { generation } else { 0 },
                time: now.wall,
                domain: Domain::Surface,
                position: GeoPoint { lat_deg: north_m / METRES_PER_DEGREE, lon_deg: 0.0 },
                velocity_mps: [0.0; 2],
                altitude_m: None,
                position_covariance: Covariance { xx: 156.0, xy: 0.0, yy: 625.0 },
                velocity_sigma_mps: 1.0,
                altitude_sigma_m: 150.0,
            };
            node.handle_input(now, Input::Subscribe { area: None, after: None });
            node.handle_input(
                now,
                Input::TrackList(TrackList {
                    time: now.wall,
                    sensor_position: GeoPoint::default(),
                    sensor_range_m: 2e4,
                    profile: SensorProfile::default(),
                    tracks: vec![track],
                    unobserved_numbers: Vec::new(),
                }),
            );
        }
        node.handle_input(now, Input::Timeout);
        while node.poll_transmit(now, SendQueue::default()).is_some() {}
        while let Some(output) = node.poll_output() {
            if let Output::Picture(Publication { picture, .. }) = output {
                if !is_changed {
                    first_id = picture.tracks.first().map(|track| track.id);
                }
                last_picture = Some(picture);
            }
        }
    }
    (first_id.unwrap(), Picture::clone(&last_picture.unwrap()))
}

#[test]
fn only_a_new_generation_gives_a_distant_update_a_new_id() {
    for generation in [0, 1] {
        let (first_id, picture) = run_radar(generation, 1500.0, None);
        let [track] = &picture.tracks[..] else { panic!("expected one track: {picture:?}") };
        assert_eq!(track.id == first_id, generation == 0);
    }
}

/// A feed cannot tell such a jump after a closed connection from another target.
#[test]
fn a_new_generation_near_its_prediction_keeps_the_id() {
    for jump_m in [0.0, 100.0, 304.0, 315.0] {
        let (first_id, picture) = run_radar(1, jump_m, None);
        assert_eq!(Vec::from_iter(picture.tracks.iter().map(|t| t.id)), [first_id], "{jump_m} m");
    }
}

#[test]
fn a_declared_alignment_corrects_the_tracks() {
    let (_, picture) =
        run_radar(0, 0.0, Some(Alignment { heading_deg: 90.0, offset_m: [148.0, 0.0] }));
    let expected = GeoPoint { lat_deg: 0.0, lon_deg: -2000.0 / METRES_PER_DEGREE };
    let error_m =
        GeoPoint::from(picture.tracks[0].position).to_ecef().distance_m(expected.to_ecef());
    assert!(error_m < 30.0, "error_m={error_m}");
}
