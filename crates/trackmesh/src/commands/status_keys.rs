//! The alarms of `trackmesh status` about nodes that have missed a key change.

use std::{cmp::Reverse, collections::BTreeMap};

use trackmesh_fleet::join_node_ids;
use trackmesh_types::{NodeId, NodeStatus, RadarStatus};

/// Names the nodes that `status` hears under an unknown key, and the radars out of its reach that
/// are silent and last sealed with another key than its own.
pub fn list_key_alarms(status: &NodeStatus, is_silent: fn(&RadarStatus) -> bool) -> Vec<String> {
    let state = status.fleet.as_ref().map(|fleet| &fleet.state);
    let is_member = |id: &&NodeId| state.is_none_or(|state| !state.revoked.contains(id));
    let heard_alarms = status.key_mismatches.iter().filter(is_member).map(|id| {
        format!("hears node {id} under a key that it lacks: one of them has missed a key change")
    });
    // A key ID of 0 is unknown: the radar was never heard, or the node is of version 0.1.0.
    let has_missed_change = |radar: &&RadarStatus| {
        let key_ids = [radar.health.key_id, status.key_id];
        // A radar that has missed a group key gets it when it returns.
        state.is_none_or(|state| state.key_change.is_none())
            && is_silent(radar)
            && key_ids[0] != key_ids[1]
            && !key_ids.contains(&0)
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

/// Names `nodes` by key, if they do not all seal with the same. The last entry of a node counts.
pub fn compare_keys(nodes: impl Iterator<Item = (NodeId, u32)>) -> Option<String> {
    let nodes: BTreeMap<_, _> = nodes.filter(|&(_, key_id)| key_id != 0).collect();
    let mut nodes_by_key: BTreeMap<u32, Vec<String>> = BTreeMap::new();
    for (id, key_id) in nodes {
        nodes_by_key.entry(key_id).or_default().push(format!("{id} ({key_id:08x})"));
    }
    let mut groups: Vec<_> = nodes_by_key.into_values().collect();
    groups.sort_by_key(|group| Reverse(group.len()));
    let keys: Vec<_> = groups.into_iter().filter_map(join_node_ids).collect();
    (keys.len() > 1).then(|| {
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

    #[test]
    fn the_alarm_of_a_large_fleet_is_short_and_names_the_minority() {
        let nodes = (1..=600).map(|id| (NodeId(id), if id == 300 { 5 } else { 7 }));
        assert!(compare_keys(nodes).unwrap().ends_with("and 587 more, 300 (00000005)"));
    }
}
