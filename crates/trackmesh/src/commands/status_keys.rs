//! The alarms of `trackmesh status` about nodes that have missed a key change.

use trackmesh_types::{NodeStatus, RadarStatus};

/// Names the nodes that `status` hears under an unknown key, and the radars out of its reach that
/// are silent and last sealed with another key than its own.
pub fn list_key_alarms(status: &NodeStatus, is_silent: fn(&RadarStatus) -> bool) -> Vec<String> {
    let heard_alarms = status.key_mismatches.iter().map(|id| {
        format!("hears node {id} under a key that it lacks: one of them has missed a key change")
    });
    // A key ID of 0 is unknown: the radar was never heard, or the node is of version 0.1.0.
    let has_missed_change = |radar: &&RadarStatus| {
        let key_ids = [radar.health.key_id, status.key_id];
        is_silent(radar) && key_ids[0] != key_ids[1] && !key_ids.contains(&0)
    };
    let silent_alarms = (status.radars.iter().filter(has_missed_change))
        .filter(|radar| !status.key_mismatches.contains(&radar.id))
        .map(|radar| {
            format!(
                "seals with key {:08x}, but silent radar {} last used {:08x}: one of them has \
                 missed a key change",
                status.key_id, radar.id, radar.health.key_id
            )
        });
    heard_alarms.chain(silent_alarms).collect()
}
