//! Waits until each local replica has settled, and reads every cycle back through its API.

use std::{
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use trackmesh_client::NodeClient;
use trackmesh_runtime::clock;
use trackmesh_types::{Cycle, NodeId, NodeStatus, ReplicaState, SavedSpan, Timeline, UnixTime};
use trackmesh_verify::recording::{Entry, PictureDigest, PictureLog};

use super::{disks, processes::Supervisor};
use crate::{event_sink::EventSink, plan::Plan};

pub const SETTLE_TIMEOUT: Duration = Duration::from_secs(120);
const INTERRUPTED_SETTLE_TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_INTERVAL: Duration = Duration::from_millis(200);

/// Starts one thread for each local replica, so that the launcher can go on with its schedule.
pub fn start_read_back(
    plan: &Plan,
    events: &EventSink,
    supervisor: &Supervisor,
    is_interrupted: bool,
    last_time: UnixTime,
) -> anyhow::Result<Vec<JoinHandle<anyhow::Result<()>>>> {
    let timeout = if is_interrupted { INTERRUPTED_SETTLE_TIMEOUT } else { SETTLE_TIMEOUT };
    let start_reader = |id| {
        let (plan, events) = (plan.clone(), events.clone());
        let read = move || {
            read_replica(&plan, id, last_time, timeout, &events)
                .with_context(|| format!("replica {id}"))
        };
        Ok(thread::Builder::new().name("read-back".into()).spawn(read)?)
    };
    let replicas = plan.list_replicas();
    replicas.filter(|&id| supervisor.has_process(id)).map(start_reader).collect()
}

fn read_replica(
    plan: &Plan,
    node: NodeId,
    last_time: UnixTime,
    timeout: Duration,
    events: &EventSink,
) -> anyhow::Result<()> {
    let mut client = NodeClient::new(&plan.build_client_config(&[node]), REQUEST_TIMEOUT)?;
    let is_settled = |status: &NodeStatus, timeline: &Timeline| {
        // A later time than the present is that of clocks which are not corrected yet.
        let times = last_time.to_seconds()..=clock::read_wall_clock().to_seconds() + 1;
        status.replica.as_ref().is_some_and(|replica| replica.history_complete)
            && timeline
                .spans
                .last()
                .map(SavedSpan::get_last_time)
                .is_some_and(|t| times.contains(&t))
    };
    let deadline = Instant::now() + timeout;
    let (status, timeline) = loop {
        match client.fetch_status().and_then(|status| Ok((status, client.fetch_local_timeline()?)))
        {
            Ok((status, timeline)) if is_settled(&status, &timeline) => break (status, timeline),
            result if Instant::now() > deadline => break result?,
            _ => thread::sleep(STATUS_INTERVAL),
        }
    };
    if status.replica.as_ref().is_some_and(|replica| replica.state == ReplicaState::Leader) {
        for radar in &status.radars {
            events.append_entry(Entry::BiasEstimate {
                radar: radar.id,
                mean: radar.bias.mean,
                sigma: radar.bias.sigma,
            });
        }
    }
    let bytes = disks::count_bytes(&plan.get_archive_directory(node))?;
    events.append_entry(Entry::ArchiveSize { node, bytes });
    // The views of the clients on radars are compared with every saved cycle.
    let is_first = plan.list_replicas().find(|&id| plan.placement.is_local(id)) == Some(node);
    let mut log = (is_first && !plan.network.radar_clients.is_empty())
        .then(|| PictureLog::create(&plan.run_directory, "saved"))
        .transpose()?;
    for cycle in
        timeline.spans.iter().flat_map(|span| span.first_cycle.0..=span.last_cycle.0).map(Cycle)
    {
        // A busy replica may refuse. Only its answer is judged, so asking again excuses nothing.
        let mut picture = client.fetch_picture(cycle);
        while picture.is_err() && Instant::now() < deadline {
            thread::sleep(STATUS_INTERVAL);
            picture = client.fetch_picture(cycle);
        }
        let picture = picture.with_context(|| format!("cycle {cycle}"))?;
        let digest = picture.as_deref().map(PictureDigest::compute);
        if let Some((log, (picture, digest))) = log.as_mut().zip(picture.zip(digest)) {
            log.store(&picture, digest)?;
        }
        events.append_entry(Entry::ReadBack { node, cycle, digest });
    }
    ensure!(is_settled(&status, &timeline), "not settled after {timeout:?}: {:?}", status.replica);
    Ok(())
}
