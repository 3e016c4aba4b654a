//! `GET /metrics`: the status of the node in the OpenMetrics text format of Prometheus.

use std::{io, sync::Arc, time::Duration};

use axum::{extract::State, http::header, response::IntoResponse};
use prometheus_client::{
    encoding::text::encode,
    metrics::{counter::ConstCounter, gauge::ConstGauge, info::Info},
    registry::Registry,
};
use trackmesh_types::{Duty, NodeStatus, ReplicaState, Scope};

use crate::{
    error::ApiError, hub::Hub, job::run_job, radar_metrics::add_radar_metrics, snapshot::Snapshot,
};

/// No failover leaves a longer gap between two saved pictures.
const MAX_PICTURE_AGE: Duration = Duration::from_secs(3);
const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub async fn get_metrics(State(hub): State<Arc<Hub>>) -> Result<impl IntoResponse, ApiError> {
    let mut status = hub.fetch_status().await?;
    status.replica.iter_mut().for_each(|replica| status.spool.extend_replica_status(replica));
    let mut registry = Registry::with_prefix("trackmesh");
    let labels = [
        ("id", status.id.to_string()),
        ("role", format!("{:?}", status.role).to_lowercase()),
        ("version", status.version.clone()),
    ];
    registry.register("node", "The identity of the node", Info::new(labels));
    let mut gauges = Gauges(&mut registry);
    gauges.add_count("api_clients", "Clients that wait for pictures", hub.count_subscriptions());
    gauges.add_node(&status);
    gauges.add_network(&status);
    gauges.add_replica(&status);
    if let Some(snapshot) = hub.get_newest() {
        gauges.add_picture(&snapshot);
        // A root that is cut off would report its old values beside the present ones of the others.
        if hub.history.is_some()
            && snapshot.picture.scope == Scope::Global
            && snapshot.get_age() <= MAX_PICTURE_AGE
        {
            add_radar_metrics(gauges.0, &snapshot.picture, &status.radars);
        }
    }
    if let Some(history) = hub.history.clone() {
        let summary = run_job(move || Ok(history.read_summary())).await?;
        gauges.add_value("archive_bytes", "The size of the archive", summary.byte_count as f64);
        if let Some(days_left) = summary.days_left {
            gauges.add_value("archive_days_left", "Days until the disk is full", days_left);
        }
    }
    let help = "Size of the recorded pictures of partitions";
    Gauges(&mut registry).add_value("spool_bytes", help, status.spool.byte_count as f64);
    let lost_counter = ("partial_pictures_lost".to_owned(), status.spool.lost_picture_count);
    let login_counter = ("refused_passwords".to_owned(), hub.passwords.get_failure_count());
    for (name, value) in status.counters.clone().into_iter().chain([lost_counter, login_counter]) {
        registry.register(name, "Total since the start of the process", ConstCounter::new(value));
    }
    let mut text = String::new();
    encode(&mut text, &registry).map_err(io::Error::other)?;
    Ok(([(header::CONTENT_TYPE, CONTENT_TYPE)], text))
}

struct Gauges<'a>(&'a mut Registry);

impl Gauges<'_> {
    fn add_value(&mut self, name: &str, help: &str, value: impl Into<f64>) {
        self.0.register(name, help, ConstGauge::new(value.into()));
    }

    fn add_count(&mut self, name: &str, help: &str, count: usize) {
        self.add_value(name, help, count as f64);
    }

    fn add_node(&mut self, status: &NodeStatus) {
        self.add_value("cycle", "The current cycle", status.cycle.0 as f64);
        let is_global = status.scope == Some(Scope::Global);
        self.add_value("connected", "1 if the node reaches the root majority", is_global);
        let offset_s = status.clock_offset_ms / 1000.0;
        self.add_value("clock_offset_seconds", "The wall clock minus network time", offset_s);
        self.add_value("local_tracks", "Tracks of the own radar", status.local_track_count);
        self.add_count("neighbours", "Nodes in radio reach", status.neighbours.len());
        let (channel, help) = (status.channel, "The share of time that the channel nearby is busy");
        self.add_value("channel_busy_ratio", help, channel.busy_share);
        let delay_s = f64::from(channel.queue_delay_ms) / 1000.0;
        self.add_value("channel_queue_seconds", "The longest wait for the channel nearby", delay_s);
        self.add_value("head", "1 if the node is a head", status.head_load.is_some());
        let head_load = status.head_load.unwrap_or(0);
        self.add_value("head_load", "Local tracks taken in as a head last cycle", head_load);
    }

    fn add_network(&mut self, status: &NodeStatus) {
        let loads = || status.heads.iter().map(|head| f64::from(head.load));
        self.add_count("heads", "Heads that the node knows", status.heads.len());
        if loads().sum::<f64>() > 0.0 {
            let mean = loads().sum::<f64>() / status.heads.len() as f64;
            let ratio = loads().fold(0.0, f64::max) / mean;
            self.add_value("head_load_ratio", "The largest known head load over the mean", ratio);
        }
        if !status.radars.is_empty() {
            let count = status.radars.iter().filter(|radar| radar.duplicate_id).count();
            self.add_count("duplicate_radar_ids", "IDs that two running radars use", count);
            let radars = status.radars.iter();
            let count = radars.filter(|r| r.misalignment.is_some() || r.contradicted).count();
            self.add_count("misaligned_radars", "Radars that are corrected or contradicted", count);
        }
    }

    fn add_replica(&mut self, status: &NodeStatus) {
        let Some(replica) = &status.replica else { return };
        let is_leader = replica.state == ReplicaState::Leader;
        self.add_value("replica_leader", "1 if the replica leads", is_leader);
        let is_recovering = replica.state == ReplicaState::Recovering;
        self.add_value("replica_recovering", "1 if the replica has no vote yet", is_recovering);
        let is_complete = replica.history_complete;
        self.add_value("history_complete", "1 if the archive has every saved cycle", is_complete);
        let help = "1 while only the check of the archive's checksums is outstanding";
        self.add_value("history_checking", help, replica.is_only_checking);
        let has_conflict = replica.epoch.conflicts_with.is_some();
        self.add_value("epoch_conflict", "1 if another epoch saves too", has_conflict);
        let days = replica.disk_full_in_days.unwrap_or(f64::INFINITY);
        self.add_value("disk_full_days", "Days until the disk is full, given the retention", days);
        let fault_count = replica.member_faults.iter().flatten().count() + replica.slow_links.len();
        self.add_count(
            "replica_faults",
            "Faults that the replica sees in the members",
            fault_count,
        );
        if let Some(cycle) = replica.newest_saved_cycle {
            self.add_value("newest_saved_cycle", "The newest saved cycle", cycle.0 as f64);
        }
    }

    fn add_picture(&mut self, snapshot: &Snapshot) {
        let picture = &snapshot.picture;
        let age_s = snapshot.get_age().as_secs_f64();
        self.add_value("picture_age_seconds", "Time since the node got its newest picture", age_s);
        let is_global = picture.scope == Scope::Global;
        self.add_value("picture_global", "1 if the newest picture is global", is_global);
        self.add_count("picture_tracks", "Tracks in the newest picture", picture.tracks.len());
        let stale_count = picture.tracks.iter().filter(|track| track.is_stale()).count();
        self.add_count("picture_stale_tracks", "Stale tracks in the newest picture", stale_count);
        self.add_count("picture_radars", "Radars in the newest picture", picture.radars.len());
        let on_duty = picture.radars.iter().filter(|radar| radar.duty == Duty::OnDuty);
        let silent_count = on_duty.clone().filter(|radar| radar.age_cycles > 0).count();
        self.add_count(
            "picture_silent_radars",
            "Radars on duty not heard last cycle",
            silent_count,
        );
        let failed_count = on_duty.filter(|radar| !radar.feed_ok).count();
        self.add_count("picture_failed_feeds", "Radars on duty without a feed", failed_count);
    }
}
