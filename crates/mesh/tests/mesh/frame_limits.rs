//! Links that drop long frames and pass short ones.

use trackmesh_mesh::{Destination, Priority};
use trackmesh_types::NodeId;

use crate::network::{Conditions, MILLISECOND, Network, SECOND};

/// Has the end of a chain of three send a full report and a short request in each of `cycle_count`
/// cycles. Returns how many reports arrived.
fn count_delivered_reports(network: &mut Network, cycle_count: usize) -> usize {
    let report = Vec::from_iter((0..network.get_mesh(2).get_max_payload_bytes()).map(|i| i as u8));
    for _ in 0..cycle_count {
        network.send(2, Destination::Sink, Priority::Tracks, report.clone());
        network.run_for(450 * MILLISECOND);
        network.send(2, Destination::Sink, Priority::Background, vec![1; 40]);
        network.run_for(550 * MILLISECOND);
    }
    network.take_deliveries(0).iter().filter(|(_, payload)| *payload == report).count()
}

#[test]
fn reports_pass_a_link_that_drops_long_frames_until_its_limit_is_lifted() {
    // The link from the origin, or that from a relay.
    for receiver in [1, 0] {
        for (max_frame_bytes, loss, detection_s) in
            [(1150, 0.1, 10), (972, 0.1, 10), (548, 0.1, 20), (300, 0.0, 30)]
        {
            let case = format!("{max_frame_bytes} bytes at station {receiver}");
            let conditions = Conditions { outage_share: 0.0, loss, ..Conditions::default() };
            let mut network = Network::new_chain(conditions, 1, 3);
            network.stations[receiver].max_frame_bytes = max_frame_bytes;
            network.run_for(3 * SECOND);
            count_delivered_reports(&mut network, detection_s);
            assert!(count_delivered_reports(&mut network, 30) >= 30, "{case}");
            let limits = network.get_mesh(receiver + 1).list_frame_limits();
            assert!(limits.iter().all(|it| it.max_bytes <= max_frame_bytes), "{limits:?}");
            assert_eq!(Vec::from_iter(limits.iter().map(|it| it.id)), [NodeId(receiver as u16)]);

            network.stations[receiver].max_frame_bytes = usize::MAX;
            assert!(count_delivered_reports(&mut network, 40) >= 40, "{case}");
            assert_eq!(network.get_mesh(receiver + 1).list_frame_limits(), [], "{case}");
        }
    }
}

#[test]
fn a_link_that_starts_to_drop_long_frames_loses_no_report() {
    for receiver in [1, 0] {
        for (max_frame_bytes, loss) in [(1150, 0.1), (972, 0.1), (548, 0.1), (300, 0.0)] {
            let conditions = Conditions { outage_share: 0.0, loss, ..Conditions::default() };
            let mut network = Network::new_chain(conditions, 1, 3);
            network.run_for(3 * SECOND);
            assert_eq!(count_delivered_reports(&mut network, 3), 3);
            network.stations[receiver].max_frame_bytes = max_frame_bytes;
            let report_count = count_delivered_reports(&mut network, 20);
            assert!(
                report_count >= 20,
                "{report_count} at {max_frame_bytes} bytes, station {receiver}"
            );
        }
    }
}

#[test]
fn a_lossy_link_with_outages_gets_no_limit() {
    for loss in [0.1, 0.3] {
        let mut network = Network::new_chain(Conditions { loss, ..Conditions::default() }, 1, 3);
        count_delivered_reports(&mut network, 600);
        assert_eq!([1, 2].map(|index| network.get_counter(index, "frames_segmented")), [0, 0]);
    }
}
