//! The requests of the procedures to the running replica.

use std::time::Duration;

use anyhow::{bail, ensure};
use trackmesh_replication::{AdminRequest, AdminResponse, Command, GroupStatus};
use trackmesh_types::{MemberFaultKind, NodeId, ReplicaState};

use crate::Station;

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);
/// Two replicas that have just started, or whose link has just returned, reach each other within this time.
pub const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(10);

pub fn request_status(
    station: &dyn Station,
    request: &AdminRequest,
) -> anyhow::Result<GroupStatus> {
    match station.send_request(request)? {
        AdminResponse::Accepted(status) => Ok(status),
        AdminResponse::Refused(reason) => bail!("replica {} refuses: {reason}", station.get_id()),
    }
}

pub fn fetch_status(station: &dyn Station) -> anyhow::Result<GroupStatus> {
    request_status(station, &AdminRequest::GetStatus)
}

/// Repeats `request` until the status satisfies `is_done`.
pub fn repeat_request(
    station: &dyn Station,
    request: &AdminRequest,
    mut is_done: impl FnMut(&GroupStatus) -> bool,
) -> anyhow::Result<GroupStatus> {
    let deadline = station.read_monotonic_clock() + COMMAND_TIMEOUT;
    loop {
        let status = request_status(station, request)?;
        if is_done(&status) {
            return Ok(status);
        }
        ensure!(
            station.read_monotonic_clock() < deadline,
            "no effect in {COMMAND_TIMEOUT:?}: {}",
            describe_wait(station, &status)
        );
        station.sleep(POLL_INTERVAL);
    }
}

pub fn describe_wait(station: &dyn Station, status: &GroupStatus) -> String {
    format!(
        "replica {} reaches replicas [{}] and waits for {}",
        station.get_id(),
        join_ids(&status.reachable),
        status.replica.waiting_for.as_deref().unwrap_or("nothing"),
    )
}

/// Repeats `command` until it has taken effect, and the status satisfies `is_final`. Call
/// `fetch_status` first: a root of another release would execute it, and give an unreadable answer.
pub fn submit_command(
    station: &dyn Station,
    command: Command,
    is_final: impl Fn(&GroupStatus) -> bool,
) -> anyhow::Result<GroupStatus> {
    let is_done = |status: &GroupStatus| status.is_command_complete && is_final(status);
    repeat_request(station, &AdminRequest::Submit(command), is_done)
}

/// Returns whether `id` is the replica of `station`, or is heard by it in any epoch.
pub fn is_heard(station: &dyn Station, status: &GroupStatus, id: NodeId) -> bool {
    id == station.get_id()
        || status.reachable.contains(&id)
        || status.replica.epoch.foreign_replicas.iter().any(|other| other.id == id)
}

/// Returns the members that help to commit an entry.
pub fn list_voters(station: &dyn Station, status: &GroupStatus) -> Vec<NodeId> {
    let replica = &status.replica;
    let faults = replica.member_faults.as_deref().unwrap_or_default();
    let is_voter = |&id: &NodeId| {
        (id != station.get_id() || replica.state != ReplicaState::Recovering)
            && faults.iter().all(|it| it.id != id || it.kind == MemberFaultKind::SlowDisk)
            && replica.epoch.foreign_replicas.iter().all(|other| other.id != id)
    };
    replica.members.iter().copied().filter(is_voter).collect()
}

/// Returns how many of the voters can leave before they lose their majority.
pub fn count_spare_voters(station: &dyn Station, status: &GroupStatus) -> usize {
    list_voters(station, status).len().saturating_sub(status.replica.members.len() / 2 + 1)
}

pub fn join_ids(ids: &[NodeId]) -> String {
    ids.iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ")
}
