//! The alarms of `trackmesh status` about AIS and ADS-B that a limit keeps out of the picture.

use std::collections::BTreeMap;

use trackmesh_types::{NodeStatus, TransponderLoss};

/// Returns one alarm for each node that any of `statuses` names.
pub fn list_transponder_alarms<'a>(statuses: impl Iterator<Item = &'a NodeStatus>) -> Vec<String> {
    let losses = statuses.flat_map(|status| &status.transponder_losses);
    let losses: BTreeMap<_, _> = losses.map(|loss| (loss.node, loss)).collect();
    losses.into_values().map(describe_loss).collect()
}

fn describe_loss(&TransponderLoss { node, dropped_count, backlog_s }: &TransponderLoss) -> String {
    format!(
        "node {node} sheds AIS or ADS-B: {dropped_count} messages were dropped at a limit, and fixes \
         wait up to {backlog_s} s for airtime"
    )
}
