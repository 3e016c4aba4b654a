use trackmesh_scenario::{
    FaultAction, FaultCandidate, LinkFaults, Network, PartitionClients, Scenario, ScheduledFault,
    Selector,
};
use trackmesh_types::NodeId;

#[test]
fn repeated_faults_are_expanded_in_order_up_to_the_duration() {
    let scenario = Scenario { duration_s: 218, ..Scenario::load("blackout").unwrap() };
    let faults = scenario.list_faults();
    let last_two = faults[8..].iter().map(|f| (f.start_s, f.end_s, f.config_index, f.repetition));
    assert!(last_two.eq([(210.0, Some(212.0), 8, 0), (215.0, Some(217.0), 8, 1)]));
}

#[test]
fn selectors_match_roles_loads_and_areas() {
    let network = Network::new(&Scenario::load("small").unwrap());
    let create_candidate = |id: u16| FaultCandidate {
        id: NodeId(id),
        is_leader: id == 2,
        head_load: id.is_multiple_of(10).then_some(100 - u32::from(id)),
        relayed_bytes: id.into(),
    };
    let running: Vec<_> = (1..=63).map(create_candidate).collect();
    let template = Scenario::load("failures").unwrap().list_faults()[0];
    let select_ids = |index, select, count, area_km| -> Vec<u16> {
        let fault = ScheduledFault { index, select, count, area_km, ..template };
        network.select_nodes(&fault, &running).iter().map(|id| id.0).collect()
    };
    let around_first_root = Some([19.99, 14.99, 20.01, 15.01]);
    assert_eq!(select_ids(0, Some(Selector::RootLeader), 2, None), [2]);
    assert_eq!(select_ids(0, Some(Selector::RootFollower), 9, None), [1, 3]);
    assert_eq!(select_ids(0, Some(Selector::BusiestHead), 2, None), [10, 20]);
    assert_eq!(select_ids(0, Some(Selector::Head), 9, None), [10, 20, 30, 40, 50, 60]);
    assert_eq!(select_ids(0, Some(Selector::BusiestRelay), 2, None), [62, 63]);
    assert_eq!(select_ids(0, Some(Selector::Root), 3, around_first_root), [1]);
    assert_eq!(select_ids(0, None, 1, Some([0.0, 0.0, 100.0, 45.0])).len(), 63);
    let [first, second] = [0, 1].map(|index| select_ids(index, Some(Selector::Radar), 5, None));
    assert!(first.len() == 5 && first[0] > 3 && first != second);
}

#[test]
fn each_partition_without_the_majority_keeps_one_client() {
    let mut network = Network::new(&Scenario::load("small").unwrap());
    let (mut clients, mut faults) = (PartitionClients::default(), LinkFaults::default());
    assert!(clients.update(&network, &faults, |_| true, |_| false).is_empty());
    assert_eq!(clients.update(&network, &faults, |_| true, |id| id.0 <= 2).len(), 1);

    let ids = network.get_nodes().iter().map(|node| node.id);
    let west: Vec<_> = ids.filter(|&id| network.get_sector_position_m(id)[0] < 30e3).collect();
    faults.add(&FaultAction::Partition { one_way: true }, &west);
    let selected = clients.update(&network, &faults, |_| true, |_| false).to_vec();
    assert!(selected.len() == 1 && west[1..].contains(&selected[0]));
    network.advance_to(1);
    assert_eq!(clients.update(&network, &faults, |_| true, |_| false), selected);
}

#[test]
fn a_radar_that_is_cut_off_alone_has_a_client_while_it_runs() {
    let network = Network::new(&Scenario::load("small").unwrap());
    for radar in [10, 63].map(NodeId) {
        let (mut clients, mut faults) = (PartitionClients::default(), LinkFaults::default());
        faults.add(&FaultAction::Partition { one_way: false }, &[radar]);
        assert_eq!(clients.update(&network, &faults, |_| true, |_| false), [radar]);
        assert!(clients.update(&network, &faults, |id| id != radar, |_| false).is_empty());
    }
}
