//! Views come in order and in time, with a reset at each change of scope.

use super::view_digests::add_view_case;
use crate::{
    history::{Client, History, RadarClient, Step},
    promises::{Promises, Tally, ViolationKind, delivery, saved_cycles},
    recording::{ClientId, PictureDigest},
    truth::Connectivity,
};

/// `has_due_targets` is indexed by step.
pub fn check_service(
    history: &History,
    connectivity: &Connectivity,
    has_due_targets: &[bool],
    promises: &mut Promises,
) {
    for (&id, client) in &history.radar_clients {
        // These checks read no digest.
        let deliveries =
            client.views.iter().map(|view| view.to_delivery(PictureDigest(0))).collect();
        let (node, lifetime) = (client.radar, client.lifetime);
        let record = Client { node, lifetime, outages: Vec::new(), deliveries };
        saved_cycles::check_order(history, id, &record.deliveries, &mut promises.saved_cycles);
        let tally = &mut promises.partial_label;
        delivery::check_client_partial_service(history, connectivity, id, &record, tally);
        let is_due = |step: Step| {
            has_due_targets.get(step as usize) == Some(&true)
                && connectivity.is_served(client, step)
        };
        delivery::check_client_timing(history, id, &record, is_due, &mut promises.exactly_once);
        check_resets(history, id, client, &mut promises.no_silent_drop);
    }
}

fn check_resets(history: &History, id: ClientId, client: &RadarClient, tally: &mut Tally) {
    for [previous, view] in client.views.array_windows() {
        let is_time_wrong = history.is_time_wrong_at(previous.time_s);
        let has_scope_changed = previous.record.scope != view.record.scope;
        if (has_scope_changed || previous.needs_reset(view) && !is_time_wrong) && !view.record.reset
        {
            let problem = || format!("without a reset after {:?}", previous.record.scope);
            add_view_case(history, tally, ViolationKind::MissingReset, (id, view), problem);
        }
    }
}
