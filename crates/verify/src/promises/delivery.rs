//! Pictures reach the clients in time: global ones while targets are due, else partial ones.

use trackmesh_types::{NodeId, Scope};

use super::{Case, Example, Tally, ViolationKind};
use crate::{
    history::{Client, History, Interval, Step},
    recording::ClientId,
    truth::{Connectivity, GRACE_CYCLES},
};

const MAX_WAIT_S: f64 = 3.0;

/// Returns the waits of `client` between global pictures, cut to the steps that `is_counted`
/// accepts. A step that is not counted splits a wait in two.
pub fn list_waits(
    history: &History,
    client: &Client,
    is_counted: impl Fn(Step) -> bool,
) -> Vec<Interval> {
    let mut times_s = client.list_global_deliveries().map(|delivery| delivery.time_s).peekable();
    let mut waits = Vec::new();
    let mut wait_start_s = None;
    for step in 0..=history.step_count {
        let step_s = f64::from(step);
        while let Some(end_s) = times_s.next_if(|&time_s| time_s < step_s) {
            if let Some(start_s) = &mut wait_start_s {
                waits.push(Interval { start_s: std::mem::replace(start_s, end_s), end_s });
            }
        }
        if step < history.step_count && client.is_active(step) && is_counted(step) {
            wait_start_s.get_or_insert(step_s);
        } else if let Some(start_s) = wait_start_s.take() {
            waits.push(Interval { start_s, end_s: step_s });
        }
    }
    waits
}

/// `has_due_targets` is indexed by step.
pub fn check_global_timing(history: &History, has_due_targets: &[bool], tally: &mut Tally) {
    let is_due = |step: Step| has_due_targets.get(step as usize).is_some_and(|&is_due| is_due);
    for (&id, client) in history.clients.iter().filter(|(_, client)| client.node.is_none()) {
        check_client_timing(history, id, client, is_due, tally);
    }
}

/// Checks the 3 s between global pictures and after their start, in the steps that `is_due` accepts.
pub fn check_client_timing(
    history: &History,
    id: ClientId,
    client: &Client,
    is_due: impl Fn(Step) -> bool,
    tally: &mut Tally,
) {
    let mut report = |kind, time_s: f64, problem: String| {
        tally.add_case(Case::new(kind, time_s as Step, time_s as u64), |case| {
            Example::new(history, case, format!("client {id} {problem}"))
        });
    };
    let waits = list_waits(history, client, &is_due);
    for &Interval { start_s, end_s } in &waits {
        if end_s - start_s > MAX_WAIT_S {
            let problem = format!("got no global picture from {start_s:.3} s to {end_s:.3} s");
            report(ViolationKind::PictureGap, start_s, problem);
        }
    }
    for delivery in client.list_global_deliveries().filter(|d| !history.is_time_wrong_at(d.time_s))
    {
        let (start_s, time_s) = (delivery.start_s, delivery.time_s);
        let describe = || {
            let (cycle, server, delay_s) = (delivery.cycle, delivery.server, time_s - start_s);
            format!("got cycle {cycle} from node {server} {delay_s:.3} s after its start")
        };
        let step = time_s as Step;
        if time_s - start_s > MAX_WAIT_S && is_due(step) && client.is_active(step) {
            report(ViolationKind::PictureLate, time_s, describe());
        } else if start_s - time_s > 1.0 {
            report(ViolationKind::PictureEarly, time_s, describe());
        }
    }
    tally.checked += waits.len() as u64;
}

/// Checks that a client whose nodes have been cut off for 3 cycles holds a recent partial picture.
pub fn check_partial_service(history: &History, connectivity: &Connectivity, tally: &mut Tally) {
    for (&id, client) in &history.clients {
        check_client_partial_service(history, connectivity, id, client, tally);
    }
}

pub fn check_client_partial_service(
    history: &History,
    connectivity: &Connectivity,
    id: ClientId,
    client: &Client,
    tally: &mut Tally,
) {
    let servers: Vec<NodeId> =
        client.node.map_or(history.list_roots().collect(), |node| vec![node]);
    let is_cut_off = |server, step: Step| {
        (step - GRACE_CYCLES..=step).all(|step| connectivity.is_cut_off(server, step))
    };
    // A client of the replicas must turn to a partial picture once none can have a global one.
    let is_service_due = |step: Step| {
        let is_unable = |&server: &NodeId| {
            (step - GRACE_CYCLES..=step).all(|step| {
                connectivity.is_cut_off(server, step)
                    || !history.get_timeline(server).is_ever_running(step)
            })
        };
        servers.iter().all(is_unable) && servers.iter().any(|&server| is_cut_off(server, step))
    };
    for step in (GRACE_CYCLES..history.step_count).filter(|&step| !history.is_time_wrong(step)) {
        if client.is_active(step - 1) && client.is_active(step) && is_service_due(step) {
            check_partial_picture(history, id, client, step, tally);
        }
    }
}

fn check_partial_picture(
    history: &History,
    id: ClientId,
    client: &Client,
    step: Step,
    tally: &mut Tally,
) {
    tally.checked += 1;
    let end_s = f64::from(step) + 1.0;
    let received_count = client.deliveries.partition_point(|delivery| delivery.time_s < end_s);
    let newest = client.deliveries[..received_count].last();
    let is_served = newest.is_some_and(|delivery| {
        delivery.scope != Scope::Global
            && delivery.start_s + f64::from(GRACE_CYCLES) >= f64::from(step)
    });
    if !is_served {
        tally.add_case(Case::new(ViolationKind::NoPartialPicture, step, id), |case| {
            let servers = client.node.map_or("the replicas".into(), |node| format!("node {node}"));
            let newest =
                newest.map_or("nothing".into(), |d| format!("cycle {} ({:?})", d.cycle, d.scope));
            let message =
                format!("client {id} of {servers}, cut off for 3 cycles, last got {newest}");
            Example { partition_node: client.node, ..Example::new(history, case, message) }
        });
    }
}
