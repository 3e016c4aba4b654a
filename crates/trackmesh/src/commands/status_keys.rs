//! The alarms of `trackmesh status` about nodes that have missed a key change.

use trackmesh_types::{NodeId, NodeStatus, RadarStatus};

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

/// Names the key of each of `nodes`, if they do not all seal with the same.
pub fn compare_keys(nodes: impl Iterator<Item = (NodeId, u32)>) -> Option<String> {
    let nodes: Vec<_> = nodes.filter(|&(_, key_id)| key_id != 0).collect();
    let keys: Vec<_> = nodes.iter().map(|(id, key_id)| format!("{id} ({key_id:08x})")).collect();
    (nodes.windows(2).any(|pair| pair[0].1 != pair[1].1)).then(|| {
        format!("unfinished key change, nodes seal with different keys: {}", keys.join(", "))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_seal_with_different_keys_raise_an_alarm() {
        let find_alarm = |key_ids: [u32; 3]| compare_keys((1..).map(NodeId).zip(key_ids));
        assert_eq!(find_alarm([7, 0, 7]), None);
        assert!(find_alarm([7, 7, 5]).unwrap().ends_with("2 (00000007), 3 (00000005)"));
    }
}
