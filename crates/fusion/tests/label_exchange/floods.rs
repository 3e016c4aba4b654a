//! What the root merge tells a radar that withholds tracks as clutter.

use trackmesh_fusion::{ErrorProfile, ReportingState};
use trackmesh_types::*;

use crate::network::Network;

/// Each of `radar_count` radars reports the same sample of 20 targets, and withholds 3,000.
fn is_sample_confirmed(radar_count: usize) -> bool {
    let mut network = Network::new(radar_count, 20);
    network.reporting = Some(ReportingState {
        is_level_outdated: false,
        offered_airtime_ms: 0,
        level: LoadLevel::default(),
        errors: ErrorProfile::default(),
        has_altitude: true,
        reported_count: 20,
        withheld_count: 3000,
    });
    network.run_cycles(5);
    let Network { cycle, radars, registry, .. } = &mut network;
    assert_eq!(registry.list_radar_statuses(*cycle)[0].clutter_count, 3000);
    let request = radars[0].labels.create_request(*cycle, 0, None, Scope::Global);
    registry.handle_sync(NodeId(0), &request, *cycle).unwrap().is_sample_confirmed
}

#[test]
fn a_flooded_radar_learns_whether_another_radar_confirms_its_sample() {
    assert_eq!([1, 2].map(is_sample_confirmed), [false, true]);
}
