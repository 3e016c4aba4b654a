//! Saved cycles are synced first, are the same for everyone, and are never lost.
//!
//! The same records show whether a picture that is labelled global is a saved one.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_types::{Cycle, NodeId};

use super::{Case, Example, Tally, ViolationKind, verdicts::Promises};
use crate::{
    history::{Delivery, History, Step},
    recording::{ClientId, PictureDigest},
};

/// `clock_tolerance_s` is how far the clocks of two hosts may differ.
pub fn check_run(history: &History, clock_tolerance_s: f64, promises: &mut Promises) {
    // The first delivery of each distinct picture of each cycle.
    let mut cycles = BTreeMap::<Cycle, BTreeMap<PictureDigest, (ClientId, &Delivery)>>::new();
    for (&id, client) in &history.clients {
        check_order(history, id, &client.deliveries, &mut promises.saved_cycles);
        for delivery in client.list_global_deliveries() {
            if delivery.client_cycle != delivery.cycle {
                let message = format!("client {id} got it as cycle {}", delivery.client_cycle);
                let tally = &mut promises.saved_cycles;
                add_case(history, tally, ViolationKind::ConflictingPictures, delivery, message);
            }
            let pictures = cycles.entry(delivery.cycle).or_default();
            let first = pictures.entry(delivery.digest).or_insert((id, delivery));
            if delivery.time_s < first.1.time_s {
                *first = (id, delivery);
            }
        }
    }
    let mut min_offset = 0.0;
    for pictures in cycles.into_values() {
        let tally = &mut promises.saved_cycles;
        if let Some(&(_, second)) = pictures.values().nth(1) {
            let origins = pictures
                .values()
                .map(|(client, d)| format!("client {client} from node {}", d.server));
            let message =
                format!("different pictures reached {}", origins.collect::<Vec<_>>().join(", "));
            add_case(history, tally, ViolationKind::ConflictingPictures, second, message);
        }
        for &(client, delivery) in pictures.values() {
            min_offset = check_offset(history, delivery, min_offset, &mut promises.saved_cycles);
            check_saving(history, client, delivery, clock_tolerance_s, promises);
        }
    }
}

/// Checks that a majority had synced the picture of `delivery`, and that every replica has it.
pub fn check_saving(
    history: &History,
    client: ClientId,
    delivery: &Delivery,
    clock_tolerance_s: f64,
    promises: &mut Promises,
) {
    check_sync(history, client, delivery, clock_tolerance_s, &mut promises.saved_cycles);
    check_read_back(history, delivery, &mut promises.saved_cycles);
    check_global_label(history, client, delivery, &mut promises.partial_label);
}

fn add_case(
    history: &History,
    tally: &mut Tally,
    kind: ViolationKind,
    delivery: &Delivery,
    message: String,
) {
    let Delivery { cycle, start_s, time_s, .. } = *delivery;
    let case = Case::new(kind, start_s.min(time_s) as Step, cycle.0);
    tally.add_case(case, |case| Example { cycle, ..Example::new(history, case, message) });
}

pub fn check_order(
    history: &History,
    client: ClientId,
    deliveries: &[Delivery],
    tally: &mut Tally,
) {
    tally.checked += deliveries.len() as u64;
    for [earlier, later] in deliveries.array_windows() {
        // A renumbered picture always gets a higher number, so its own cycle is compared too.
        let continues_scope = later.scope == earlier.scope && !later.reset;
        if later.client_cycle <= earlier.client_cycle
            || continues_scope && later.cycle <= earlier.cycle
        {
            let [earlier_text, later_text] = [earlier, later].map(|d| {
                format!(
                    "cycle {} (sequence {}, {:?}, node {}, {:.3} s)",
                    d.client_cycle, d.cycle, d.scope, d.server, d.time_s
                )
            });
            let message = format!("client {client} got {later_text} after {earlier_text}");
            add_case(history, tally, ViolationKind::CycleNotIncreasing, later, message);
        }
    }
}

/// Checks that `cycle` minus `time` is at least `min_offset`, which is that of the last cycle, and
/// is 0 until a majority of the clocks has been wrong. Returns it.
fn check_offset(history: &History, delivery: &Delivery, min_offset: f64, tally: &mut Tally) -> f64 {
    let offset = history.get_start_s(delivery.cycle) - delivery.start_s;
    let mut intervals = history.wrong_time_intervals.iter();
    let may_grow = intervals.any(|interval| interval.start_s <= delivery.time_s);
    if offset < min_offset || offset > min_offset && !may_grow {
        let message = format!("cycle minus time changed from {min_offset} to {offset}");
        add_case(history, tally, ViolationKind::WrongCycleOffset, delivery, message);
    }
    offset
}

/// Returns the largest set of replicas that had synced one and the same entry by `time_s`.
fn find_synced_replicas(history: &History, cycle: Cycle, time_s: f64) -> BTreeSet<NodeId> {
    let mut replicas = BTreeMap::<u64, BTreeSet<NodeId>>::new();
    for sync in history.syncs.get(&cycle).into_iter().flatten().filter(|sync| sync.time_s <= time_s)
    {
        replicas.entry(sync.entry_digest).or_default().insert(sync.node);
    }
    replicas.into_values().max_by_key(BTreeSet::len).unwrap_or_default()
}

fn check_sync(
    history: &History,
    client: ClientId,
    delivery: &Delivery,
    clock_tolerance_s: f64,
    tally: &mut Tally,
) {
    tally.checked += 1;
    let Delivery { cycle, time_s, server, .. } = *delivery;
    if find_synced_replicas(history, cycle, time_s + clock_tolerance_s).len()
        < history.get_majority_size()
    {
        let syncs = history.syncs.get(&cycle).into_iter().flatten();
        let syncs: Vec<_> = syncs
            .map(|s| format!("node {} entry {:x} at {:.6} s", s.node, s.entry_digest, s.time_s))
            .collect();
        let message = format!(
            "client {client} got the picture from node {server} at {time_s:.6} s; syncs: [{}]",
            syncs.join(", ")
        );
        add_case(history, tally, ViolationKind::ServedBeforeSync, delivery, message);
    }
}

fn check_read_back(history: &History, delivery: &Delivery, tally: &mut Tally) {
    // A replica on a host that never came back cannot answer, but then a majority must.
    let is_available = |root: &NodeId| !history.lost_nodes.contains(root);
    let has_majority =
        history.list_roots().filter(is_available).count() >= history.get_majority_size();
    for root in history.list_roots().filter(|root| is_available(root) || !has_majority) {
        tally.checked += 1;
        let problem = match history.read_backs.get(&(delivery.cycle, root)) {
            Some(&Some(digest)) if digest == delivery.digest => continue,
            Some(Some(_)) => "returned a different picture",
            Some(None) => "does not have the cycle",
            None => "was not asked for the cycle, or did not answer",
        };
        let message = format!("after the run, replica {root} {problem}");
        add_case(history, tally, ViolationKind::NotReadBack, delivery, message);
    }
}

fn check_global_label(history: &History, client: ClientId, delivery: &Delivery, tally: &mut Tally) {
    tally.checked += 1;
    let Delivery { cycle, server, digest, .. } = *delivery;
    let saved_digests: Vec<_> =
        history.list_roots().filter_map(|root| *history.read_backs.get(&(cycle, root))?).collect();
    let problem = if find_synced_replicas(history, cycle, f64::INFINITY).len()
        < history.get_majority_size()
    {
        "no majority ever synced that cycle"
    } else if !saved_digests.is_empty() && !saved_digests.contains(&digest) {
        "the replicas saved another picture"
    } else {
        return;
    };
    let message = format!("client {client} got a global picture from node {server}, but {problem}");
    add_case(history, tally, ViolationKind::FalseGlobal, delivery, message);
}
