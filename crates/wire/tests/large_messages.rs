//! The encoder writes no message that the decoder refuses, whatever the MTU.

use trackmesh_types::*;
use trackmesh_wire::{ClusterMessage, ReportDecoder, ReportEncoder};

#[test]
fn a_report_with_many_members_decodes_at_every_message_size() {
    let cycle = Cycle(1_800_000_000);
    let build_track = |number| {
        let build_member = |radar| Member {
            reporter: Reporter { radar: NodeId(radar), boot: 1, label_version: cycle },
            number: Some(number),
            ages: SourceAges::default(),
        };
        let position_covariance = Covariance { xx: 100.0, xy: 0.0, yy: 100.0 };
        let estimate =
            Estimate { position_covariance, velocity_variance: 1.0, ..Default::default() };
        ClusterTrack { label: None, estimate, members: (0..20).map(build_member).collect() }
    };
    let (origin, tracks) = (FixedPoint::default(), (0..400).map(build_track).collect());
    let message = ClusterMessage::from(ClusterReport { cycle, origin, tracks });
    for max_bytes in [256, 1200, 8900, 65_000] {
        let mut decoder = ReportDecoder::<ClusterMessage>::default();
        let parts = ReportEncoder::new(NodeId(1)).encode(None, &message, max_bytes);
        let tracks = parts.iter().flat_map(|bytes| decoder.decode(bytes).unwrap().report.tracks);
        assert_eq!(tracks.map(|track| track.members.len()).sum::<usize>(), 8000);
    }
}
