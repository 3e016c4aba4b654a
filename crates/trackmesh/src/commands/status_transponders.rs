//! The alarms of `trackmesh status` about AIS and ADS-B that is kept out of the picture.

use std::collections::BTreeMap;

use trackmesh_types::{NodeStatus, TransponderLoss};

/// Returns the alarms of each node that any of `statuses` names.
pub fn list_transponder_alarms<'a>(statuses: impl Iterator<Item = &'a NodeStatus>) -> Vec<String> {
    let losses = statuses.flat_map(|status| &status.transponder_losses);
    let losses: BTreeMap<_, _> = losses.map(|loss| (loss.node, loss)).collect();
    let beacons = losses.values().flat_map(|loss| describe_unlocated_beacons(loss));
    beacons
        .chain(losses.values().copied().filter(|loss| loss.is_at_limit()).map(describe_loss))
        .collect()
}

fn describe_unlocated_beacons(loss: &TransponderLoss) -> impl Iterator<Item = String> {
    loss.unlocated_mmsis.iter().map(|mmsi| {
        format!(
            "node {} hears the distress beacon {mmsi:09}, which has stated no position",
            loss.node
        )
    })
}

fn describe_loss(
    &TransponderLoss { node, dropped_count, backlog_s, .. }: &TransponderLoss,
) -> String {
    format!(
        "node {node} sheds AIS or ADS-B: {dropped_count} messages were dropped at a limit, and fixes \
         wait up to {backlog_s} s for airtime"
    )
}
