//! Head loads.

use trackmesh_scenario::World;
use trackmesh_types::NodeId;
use trackmesh_verify::{
    ViolationKind::*,
    recording::{Entry, FaultAction},
};

use crate::ideal::*;

fn edit_head_loads(run: &mut Run, step: usize, factors: [f64; 3]) {
    for (_, entry) in &mut run.events {
        if let Entry::HeadDeclared { node, cycle, load }
        | Entry::ReportDelivered { node, cycle, track_count: load } = entry
            && *cycle == to_cycle(step)
        {
            *load = (f64::from(*load) * factors[HEADS.binary_search(node).unwrap()]) as u32;
        }
    }
}

#[test]
fn an_overloaded_head_is_caught_after_ten_stable_cycles() {
    let overload = [("balance", HeadOverloaded)];
    for (step, factor, expected) in [(9, 1.6, &[][..]), (10, 1.4, &[]), (10, 1.6, &overload)] {
        let mut run = Run::new(BUSY_SECTOR);
        edit_head_loads(&mut run, step, [factor, 1.0, 2.0 - factor]);
        assert_violations(&run.verify(), expected);
    }
}

#[test]
fn loads_must_agree_with_the_generator_and_the_picture() {
    for factor in [0.01, 1.2] {
        let mut run = Run::new(BUSY_SECTOR);
        edit_head_loads(&mut run, 20, [factor; 3]);
        assert_violations(&run.verify(), &[("balance", LoadsUnaccounted)]);
    }
}

#[test]
fn the_sum_of_loads_is_limited_before_membership_has_settled() {
    let mut run = Run::new(BUSY_SECTOR);
    edit_head_loads(&mut run, 5, [1.2; 3]);
    assert_violations(&run.verify(), &[("balance", LoadsUnaccounted)]);
}

#[test]
fn a_cycle_without_heads_is_caught() {
    let mut run = Run::new(BUSY_SECTOR);
    run.events
        .retain(|(_, e)| !matches!(e, Entry::HeadDeclared { cycle, .. } if *cycle == to_cycle(20)));
    assert_violations(&run.verify(), &[("balance", TooFewHeads), ("balance", HeadlessTracks)]);
}

#[test]
fn a_constant_head_load_neither_hides_an_overload_nor_passes() {
    let overstated = ("balance", LoadOverstated);
    for (factor, expected) in
        [(1.0, &[overstated][..]), (1.6, &[("balance", HeadOverloaded), overstated])]
    {
        let mut run = Run::new(BUSY_SECTOR);
        edit_head_loads(&mut run, 20, [factor, 1.0, 2.0 - factor]);
        for (_, entry) in &mut run.events {
            if let Entry::HeadDeclared { load, .. } = entry {
                *load = 1000;
            }
        }
        assert_violations(&run.verify(), expected);
    }
}

#[test]
fn a_recording_without_deliveries_has_the_loads_that_the_heads_logged() {
    let mut run = Run::new(BUSY_SECTOR);
    edit_head_loads(&mut run, 20, [1.6, 1.0, 0.4]);
    run.events.retain(|(_, entry)| !matches!(entry, Entry::ReportDelivered { .. }));
    for (_, entry) in &mut run.events {
        if let Entry::HeadDeclared { node, cycle, load } = *entry {
            *entry = Entry::HeadLoad { node, cycle, load };
        }
    }
    assert_violations(&run.verify(), &[("balance", HeadOverloaded)]);
}

#[test]
fn a_split_of_a_partition_allows_no_second_copy() {
    let partition = Partition { nodes: (14..34).map(NodeId).collect(), steps: 20..70 };
    let partitioned_run = Run::with_partition(BUSY_SECTOR, &partition);
    for (one_way, step, heads, is_violation) in [
        (true, 41, &[16][..], false),
        (true, 41, &[14, 16], true),
        (true, 41, &[14, 16, 17], true),
        (true, 50, &[14, 16], true),
        (false, 41, &[14, 16], true),
    ] {
        let mut run = partitioned_run.clone();
        run.add_fault(FaultAction::Partition { one_way }, &partition.nodes[..2], 40..70);
        let mut world = World::new(&run.scenario);
        (0..=step).for_each(|_| world.advance());
        let sensors = partition.nodes[2..].iter().filter_map(|&radar| world.get_sensor(radar));
        let load = sensors.map(|sensor| sensor.get_observations().len() as u32).sum();
        for (node, cycle) in heads.iter().map(|&head| (NodeId(head), to_cycle(step))) {
            run.events.extend([
                (step as f64 + 0.1, Entry::ReportDelivered { node, cycle, track_count: load }),
                (step as f64 + 1.5, Entry::HeadDeclared { node, cycle, load }),
            ]);
        }
        let kinds = run.verify().promises.balance.kinds;
        assert_eq!(kinds.contains_key(&LoadsUnaccounted), is_violation, "{step} {heads:?}");
    }
}
