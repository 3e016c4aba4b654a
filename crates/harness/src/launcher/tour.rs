//! The narration of faults, and the tour that `up` runs without a scenario.

use std::path::Path;

use trackmesh_scenario::{DiskState, FaultAction, Scenario, Selector};

use super::faults::FaultChange;

/// The tour draws its zones at this step.
pub const ZONES_STEP: u32 = 25;
const MAX_LISTED_NODE_COUNT: usize = 5;

pub fn build_tour() -> anyhow::Result<Scenario> {
    Ok(Scenario::parse(include_str!("../../../../scenarios/tour.toml"), Path::new("tour"))?)
}

pub fn get_step_narration(step: u32) -> Option<&'static str> {
    match step {
        0 => Some(
            "The radars power on. Each finds its neighbours and a route to shore, and they elect \
             heads among themselves.",
        ),
        10 => Some(
            "Every second, the heads merge duplicate tracks, and a majority of the root replicas \
             saves the picture before any client sees it.",
        ),
        15 => Some(
            "Most ships and aircraft have a transponder, and so a name. Triangles mark those that \
             the radars contradict, and \"Not transmitting\" shows who has none.",
        ),
        ZONES_STEP => Some(
            "An alarm zone reports entries, and a mask hides clutter on land. Click a track to name \
             or watch it, or press Z to draw a zone. Every change is saved like a picture.",
        ),
        83 => Some("The run ends soon. The checker then holds the recording against ground truth."),
        _ => None,
    }
}

/// Says what happened, in one sentence.
pub fn describe_fault(change: &FaultChange) -> String {
    let nodes = match change.nodes.as_slice() {
        [] => "no node".to_owned(),
        [id] => format!("node {id}"),
        ids if ids.len() > MAX_LISTED_NODE_COUNT => format!("{} nodes", ids.len()),
        ids => {
            format!("nodes {}", ids.iter().map(ToString::to_string).collect::<Vec<_>>().join(", "))
        }
    };
    let role = match change.fault.select.filter(|_| !change.nodes.is_empty()) {
        Some(Selector::RootLeader) => " (root leader)",
        Some(Selector::RootFollower) => " (root follower)",
        Some(Selector::Root) => " (root)",
        Some(Selector::BusiestHead) => " (busiest head)",
        Some(Selector::Head) => " (head)",
        Some(Selector::BusiestRelay) => " (busiest relay)",
        Some(Selector::Radar) | None => "",
    };
    match (change.fault.action, change.is_start) {
        (FaultAction::Kill { .. }, true) => format!("Killed {nodes}{role}."),
        (FaultAction::Kill { disk }, false) => match disk {
            DiskState::Kept => format!("Restarted {nodes}."),
            DiskState::Empty => format!("Restarted {nodes} with an empty disk."),
            DiskState::Old => format!("Restarted {nodes} with an old disk."),
        },
        (FaultAction::Pause, true) => format!("Paused {nodes}{role}."),
        (FaultAction::Pause, false) => format!("Resumed {nodes}."),
        (FaultAction::Partition { .. }, true) => format!("Cut off {nodes}{role}."),
        (FaultAction::Partition { .. }, false) => format!("Reconnected {nodes}."),
        (FaultAction::Jam { loss }, true) => format!("Jamming {nodes}{role} with loss {loss}."),
        (FaultAction::Jam { .. }, false) => format!("Stopped jamming {nodes}."),
        (FaultAction::ClockSkew { offset_ms }, true) => {
            format!("Skewed the clocks of {nodes}{role} by {offset_ms} ms.")
        }
        (FaultAction::ClockSkew { .. }, false) => format!("Corrected the clocks of {nodes}."),
        (FaultAction::DiskFull, true) => format!("Filled the disks of {nodes}{role}."),
        (FaultAction::DiskFull, false) => format!("Freed the disks of {nodes}."),
        (FaultAction::SlowDisk { delay_ms }, true) => {
            format!("Delayed each sync of {nodes}{role} by {delay_ms} ms.")
        }
        (FaultAction::SlowDisk { .. }, false) => format!("Stopped delaying the syncs of {nodes}."),
        (FaultAction::Misalign { heading_deg, offset_m }, true) => {
            format!("Misaligned {nodes}{role} by {heading_deg}° and {offset_m:?} m.")
        }
        (FaultAction::Misalign { .. }, false) => format!("Realigned {nodes}."),
    }
}

/// Says what to look for after a fault of the tour.
pub fn explain_fault(change: &FaultChange) -> Option<&'static str> {
    let is_leader = change.fault.select == Some(Selector::RootLeader);
    Some(match (change.fault.action, change.is_start) {
        (FaultAction::Kill { .. }, true) if is_leader => {
            "The other replicas elect a leader, and clients fail over. No saved cycle is lost."
        }
        (FaultAction::Kill { .. }, false) if is_leader => {
            "It catches up from the majority before it votes or answers."
        }
        (FaultAction::Kill { .. }, true) => {
            "Its radars turn to other heads at once, and its targets keep their IDs."
        }
        (FaultAction::Kill { .. }, false) => "It rejoins as an ordinary radar.",
        (FaultAction::Partition { .. }, true) => {
            "Tracks in the east go stale in the global picture. Replica 3 and the radars around \
             it serve their own picture, labelled PARTIAL."
        }
        (FaultAction::Partition { .. }, false) => {
            "The stale tracks resume under their old IDs, without duplicates."
        }
        _ => return None,
    })
}
