//! Recorded runs are checked against regenerated ground truth, which therefore must not change.

use trackmesh_scenario::{Scenario, World};
use trackmesh_types::UnixTime;

/// Computed with the first released generator, for 12 radars of each scenario and 40 steps.
const EXPECTED_DIGESTS: [(&str, u64); 5] = [
    ("small", 3_075_851_482_907_047_604),
    ("biased", 18_218_827_950_194_482_030),
    ("clumped", 13_141_340_321_524_735_509),
    ("one-way", 16_896_216_548_404_067_006),
    ("travelling-crowd", 15_214_717_890_818_149_303),
];

/// Folds the bits of every local track and its sigma, in the manner of FNV-1a.
fn compute_digest(scenario: &Scenario) -> u64 {
    let stride = scenario.list_nodes().len().div_ceil(12);
    let mut world = World::with_radars(scenario, |id| usize::from(id.0) % stride == 0);
    let mut values = Vec::new();
    for _ in 0..40 {
        world.advance();
        for sensor in world.get_sensors() {
            values.extend(sensor.get_observations().iter().map(|observation| observation.sigma_m));
            for track in sensor.build_track_list(1, UnixTime(0)).tracks {
                let (point, covariance) = (track.position, track.position_covariance);
                values.extend([track.number.into(), track.time.0 as f64]);
                values.extend([point.lat_deg, point.lon_deg]);
                values.extend(track.velocity_mps.into_iter().chain(track.altitude_m));
                values.extend([covariance.xx, covariance.xy, covariance.yy]);
            }
        }
    }
    let fold = |digest: u64, value: &f64| (digest ^ value.to_bits()).wrapping_mul(0x100_0000_01B3);
    values.iter().fold(0, |digest, value| fold(digest.rotate_left(29), value))
}

#[test]
fn released_scenarios_keep_their_ground_truth() {
    let digests =
        EXPECTED_DIGESTS.map(|(name, _)| (name, compute_digest(&Scenario::load(name).unwrap())));
    assert_eq!(digests, EXPECTED_DIGESTS);
}
