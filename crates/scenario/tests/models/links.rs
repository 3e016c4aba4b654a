use trackmesh_scenario::{FaultAction, LinkFaults, Network, Scenario, World};
use trackmesh_types::{Instant, Interface, NodeId};

use crate::{assert_near, compute_distance, compute_mean, format_fixed_radar, parse_scenario};

const ROOT: NodeId = NodeId(1);
const RADAR: NodeId = NodeId(2);

fn create_pair(distance_km: f64, radio_keys: &str, radar_keys: &str) -> Network {
    let radar = format_fixed_radar(distance_km, radar_keys);
    Network::new(&parse_scenario(&format!("[radio]\n{radio_keys}\n{radar}")))
}

fn compute_losses(network: &Network, time_ms: u64, faults: &LinkFaults) -> [f64; 2] {
    [(ROOT, RADAR), (RADAR, ROOT)].map(|(sender, receiver)| {
        network.compute_loss(Interface::Radio, sender, receiver, Instant(time_ms * 1000), faults)
    })
}

#[test]
fn loss_rises_linearly_from_80_percent_of_the_reach() {
    let faults = LinkFaults::default();
    for (distance_km, expected_loss) in [(1.0, 0.1), (19.99, 0.1), (22.5, 0.55), (25.01, 1.0)] {
        let network = create_pair(distance_km, "outage_share = 0", "");
        assert_near(compute_losses(&network, 0, &faults)[0], expected_loss, 1e-4);
        assert_eq!(network.is_usable(ROOT, RADAR, &faults), distance_km < 20.0);
        assert_eq!(network.can_deliver(ROOT, RADAR, &faults), distance_km < 25.0);
        assert_eq!(network.list_in_reach(ROOT).len(), usize::from(distance_km < 25.0));
    }
}

#[test]
fn unequal_reaches_give_a_one_way_link() {
    let network = create_pair(15.0, "outage_share = 0", "radio_range_km = 10");
    let [downlink, uplink] = compute_losses(&network, 0, &LinkFaults::default());
    assert_near(downlink, 0.1, 1e-9);
    assert_eq!(uplink, 1.0);
    assert!(!network.is_usable(ROOT, RADAR, &LinkFaults::default()));
}

#[test]
fn outages_take_their_share_in_whole_windows_both_ways() {
    let (mut network, faults) = (create_pair(5.0, "", ""), LinkFaults::default());
    let mut samples = Vec::new();
    for step in 0..60_000 {
        network.advance_to(step);
        for time_ms in (0..1000).step_by(250).map(|ms| u64::from(step) * 1000 + ms) {
            let [downlink, uplink] = compute_losses(&network, time_ms, &faults);
            assert_eq!(downlink, uplink);
            assert!(downlink < 1.0 || !network.is_usable(ROOT, RADAR, &faults));
            samples.push(downlink == 1.0);
        }
    }
    assert_near(compute_mean(samples.iter().map(|&is_down| f64::from(is_down))), 0.03, 0.003);
    let runs: Vec<_> = samples.chunk_by(|a, b| a == b).collect();
    assert!(runs[1..runs.len() - 1].iter().all(|run| run.len() % 8 == 0));
}

#[test]
fn jams_multiply_and_partitions_cut() {
    let network = create_pair(5.0, "outage_share = 0", "");
    let create_faults = |actions: &[FaultAction]| {
        let mut faults = LinkFaults::default();
        actions.iter().for_each(|action| faults.add(action, &[RADAR]));
        faults
    };
    let jam = FaultAction::Jam { loss: 0.2 };
    for (actions, expected_losses, is_usable) in [
        (vec![jam], [0.28, 0.1], true),
        (vec![jam, jam], [0.424, 0.1], false),
        (vec![FaultAction::Partition { one_way: false }], [1.0, 1.0], false),
        (vec![FaultAction::Partition { one_way: true }], [0.1, 1.0], false),
    ] {
        let faults = create_faults(&actions);
        assert!(compute_distance(compute_losses(&network, 0, &faults), expected_losses) < 1e-9);
        assert_eq!(network.is_usable(ROOT, RADAR, &faults), is_usable);
    }
}

#[test]
fn the_backbone_joins_only_roots() {
    let mut scenario = Scenario::load("small").unwrap();
    let compute_loss = |scenario: &Scenario, receiver| {
        let faults = LinkFaults::default();
        Network::new(scenario).compute_loss(
            Interface::Backbone,
            ROOT,
            receiver,
            Instant(0),
            &faults,
        )
    };
    assert_eq!([3, 4, 9999].map(|id| compute_loss(&scenario, NodeId(id))), [0.0, 1.0, 1.0]);
    scenario.backbone.enabled = false;
    assert_eq!(compute_loss(&scenario, NodeId(3)), 1.0);
}

#[test]
fn units_move_at_their_speed_inside_their_drifting_area() {
    let scenario = parse_scenario(
        "[[radars]]\nkind = 'drone'\ncount = 20\narea_km = [0, 0, 9, 5]\nspeed_mps = [30, 70]\n\
         drift_mps = [10, 0]\nstart_s = 50",
    );
    let (mut network, mut world) = (Network::new(&scenario), World::new(&scenario));
    let mut paths = vec![Vec::new(); 20];
    for step in 0..600 {
        network.advance_to(step);
        world.advance();
        for (sensor, path) in world.get_sensors().iter().zip(&mut paths) {
            let [x, y] = network.get_sector_position_m(sensor.get_id());
            let x = x - 10.0 * f64::from(step.saturating_sub(50));
            assert!((0.0..=9e3).contains(&x) && (0.0..=5e3).contains(&y));
            let position = network.get_position(sensor.get_id()).to_ecef();
            assert!(position.distance_m(sensor.get_true_position().to_ecef()) < 1e-3);
            path.push([x, y]);
        }
    }
    for path in &paths {
        let speeds = path.windows(2).map(|pair| compute_distance(pair[0], pair[1]));
        assert!((30.0..=70.0).contains(&speeds.fold(0.0, f64::max)));
    }
    network.advance_to(7);
    assert_eq!(network.get_sector_position_m(RADAR), paths[0][7]);
}
