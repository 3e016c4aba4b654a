//! The rules of a configuration that its types do not express.

use std::{collections::BTreeSet, ops::RangeInclusive};

use anyhow::{Context, ensure};
use trackmesh_formats::transponder::TransponderFormat;
use trackmesh_replication::MAX_MEMBER_COUNT;
use trackmesh_types::{Alignment, NodeId, Role};

use super::{Config, RadioConfig, host::is_conflicting};
use crate::feed::{FeedConfig, InputEndpoint};

const RATE_RANGE_MBIT_S: RangeInclusive<f64> = 0.001..=1e6;
const MAX_OFFSET_M: f32 = 100e3;
const MTU_RANGE_BYTES: RangeInclusive<usize> = 256..=65_000;

pub fn check_config(config: &Config) -> anyhow::Result<()> {
    check_radio(&config.radio)?;
    config.api.check_rules(config.get_role())?;
    for &id in config.replicas.iter().chain(&config.radars).chain([&config.id]) {
        let subnet = config.radio.subnet;
        let address = config.radio.get_node_address(id);
        ensure!(address.is_some(), "node ID {id} is not a host number of radio.subnet {subnet}");
    }
    ensure!(config.stale_limit_s.is_none_or(|limit| limit >= 10), "stale_limit_s is below 10");
    config.feed.as_ref().map_or(Ok(()), |feed| feed.check_rules(config.id))?;
    check_transponders(config)?;
    check_alignment(config)?;
    ensure!(
        !config.authenticate_roots || config.fleet_key_file.is_some(),
        "authenticate_roots needs fleet_key_file, on a root"
    );
    if config.get_role() == Role::Root {
        ensure!(config.unit.is_none(), "a root, which has no [feed], takes no [unit]");
        ensure!(config.unit_key_file.is_none(), "a root takes fleet_key_file, not unit_key_file");
        return check_root(config);
    }
    ensure!(config.fleet_key_file.is_none(), "a radar takes unit_key_file, not fleet_key_file");
    ensure!(
        config.replicas.is_empty()
            && config.radars.is_empty()
            && config.position.is_none()
            && config.backbone.is_none(),
        "a radar, which has [feed], takes no replicas, radars, position or [backbone]"
    );
    Ok(())
}

impl Config {
    pub(super) fn get_further_ids(&self) -> &[NodeId] {
        self.feed.as_ref().map_or(&[], FeedConfig::get_further_ids)
    }

    /// Checks that this node and `other` can be members of one network.
    pub fn check_compatibility(&self, other: &Self) -> anyhow::Result<()> {
        ensure!(self.id != other.id, "both have id {}", self.id);
        for (first, second) in [(self, other), (other, self)] {
            let is_used = |id: &&NodeId| **id == second.id || second.get_further_ids().contains(id);
            if let Some(id) = first.get_further_ids().iter().find(is_used) {
                anyhow::bail!("both have id {id}, one in feed.further_ids");
            }
        }
        ensure!(self.clustering == other.clustering, "clustering differs");
        let (radio, other_radio) = (&self.radio, &other.radio);
        ensure!(radio.subnet.trunc() == other_radio.subnet.trunc(), "radio.subnet differs");
        ensure!(radio.port == other_radio.port, "radio.port differs");
        ensure!(radio.mtu_bytes == other_radio.mtu_bytes, "radio.mtu_bytes differs");
        ensure!(radio.channel == other_radio.channel, "radio.channel differs");
        let has_same_overhead = radio.frame_overhead_us == other_radio.frame_overhead_us;
        ensure!(has_same_overhead, "radio.frame_overhead_us differs");
        let has_same_group = radio.multicast_group == other_radio.multicast_group;
        ensure!(has_same_group, "radio.multicast_group differs");
        let [replicas, other_replicas] = [self, other].map(|c| BTreeSet::from_iter(&c.replicas));
        ensure!(
            replicas.is_empty() || other_replicas.is_empty() || replicas == other_replicas,
            "replicas differs"
        );
        Ok(())
    }

    /// Describes the settings that are legal but unwise.
    pub fn list_warnings(&self) -> Vec<&'static str> {
        let warnings = [
            (self.replicas.len() == 1, "replicas has one member, so one disk holds all history"),
            (
                matches!(self.replicas.len(), 2 | 4),
                "replicas has an even number of members, which tolerates no more failures than one fewer",
            ),
            (
                self.replicas.len() > 1 && self.backbone.is_none(),
                "without [backbone], the replicas send each picture over the radio",
            ),
        ];
        warnings.into_iter().filter_map(|(applies, text)| applies.then_some(text)).collect()
    }
}

fn check_alignment(config: &Config) -> anyhow::Result<()> {
    let Some(Alignment { heading_deg, offset_m }) = config.get_alignment() else { return Ok(()) };
    ensure!(config.feed.is_some(), "[alignment] needs a radar, which has [feed]");
    ensure!(heading_deg.abs() <= 360.0, "alignment.heading_deg {heading_deg} is not in -360..=360");
    ensure!(
        offset_m.iter().all(|value| value.abs() <= MAX_OFFSET_M),
        "alignment.offset_m {offset_m:?} is beyond {MAX_OFFSET_M} m"
    );
    Ok(())
}

/// Two sockets on one unicast port would each get a part of the datagrams, or fail to open.
fn check_transponders(config: &Config) -> anyhow::Result<()> {
    let feed_inputs = config.feed.as_ref().map(FeedConfig::list_endpoints).unwrap_or_default();
    for (index, receiver) in config.transponders.iter().enumerate() {
        let (input, key) = (&receiver.input, format!("transponders[{index}]"));
        let is_shared = |other: &InputEndpoint| match (input, other) {
            (&InputEndpoint::Udp(own), &InputEndpoint::Udp(other)) => {
                is_conflicting(own, other) && !own.ip().is_multicast()
            }
            (InputEndpoint::Serial { path, .. }, InputEndpoint::Serial { path: other, .. }) => {
                path == other
            }
            _ => false,
        };
        ensure!(
            config.feed.as_ref().is_some_and(|feed| feed.carries_receiver(receiver))
                || !feed_inputs.iter().any(is_shared),
            "{key}.input {input} has the port of [feed]; give it its own, or repeat the NMEA input exactly for AIS"
        );
        let mut earlier = config.transponders[..index].iter().map(|other| &other.input);
        ensure!(
            !earlier.any(|other| other == input || is_shared(other)),
            "{key}.input {input} repeats an earlier input"
        );
        ensure!(
            matches!(receiver.format, TransponderFormat::Ais | TransponderFormat::BaseStation)
                || matches!(input, InputEndpoint::Udp(_)),
            "{key}.input {input} must be udp:// for CAT021"
        );
        ensure!(
            receiver.multicast_interface.is_none() || input.is_ipv4_multicast(),
            "{key}.multicast_interface needs a multicast input, and {input} is none"
        );
    }
    Ok(())
}

fn check_radio(radio: &RadioConfig) -> anyhow::Result<()> {
    check_link("radio", radio.rate_mbit_s, radio.mtu_bytes)?;
    let overhead_us = radio.frame_overhead_us;
    ensure!(overhead_us <= 1_000_000, "radio.frame_overhead_us {overhead_us} is over 1000000");
    ensure!((1..u16::MAX).contains(&radio.port), "radio.port {} is not in 1..=65534", radio.port);
    if let Some(group) = radio.multicast_group {
        ensure!(group.is_multicast(), "radio.multicast_group {group} is not in 224.0.0.0/4");
    }
    Ok(())
}

fn check_link(table: &str, rate_mbit_s: f64, mtu_bytes: usize) -> anyhow::Result<()> {
    ensure!(
        RATE_RANGE_MBIT_S.contains(&rate_mbit_s),
        "{table}.rate_mbit_s {rate_mbit_s} is not in {RATE_RANGE_MBIT_S:?}"
    );
    ensure!(
        MTU_RANGE_BYTES.contains(&mtu_bytes),
        "{table}.mtu_bytes {mtu_bytes} is not in {MTU_RANGE_BYTES:?}"
    );
    Ok(())
}

fn check_root(config: &Config) -> anyhow::Result<()> {
    let replica_count = config.replicas.len();
    ensure!(
        replica_count > 0,
        "a radar needs a [feed] table, and a root needs replicas; a node without a sensor has feed.format = \"none\""
    );
    ensure!(
        replica_count <= MAX_MEMBER_COUNT,
        "replicas has {replica_count} IDs, and the limit is {MAX_MEMBER_COUNT}"
    );
    let replicas: BTreeSet<_> = config.replicas.iter().collect();
    ensure!(replicas.len() == replica_count, "replicas repeats an ID");
    ensure!(replicas.contains(&config.id), "replicas lacks id {}", config.id);
    if let Some(id) = config.radars.iter().find(|id| replicas.contains(id)) {
        anyhow::bail!("ID {id} is in both radars and replicas");
    }
    let position = config.get_position().context("a root needs position = [lat, lon]")?;
    ensure!(position.is_valid(), "position is not a latitude and a longitude in degrees");
    let Some(backbone) = &config.backbone else { return Ok(()) };
    for id in replicas {
        ensure!(backbone.addresses.contains_key(id), "backbone.addresses lacks replica {id}");
    }
    check_link("backbone", backbone.rate_mbit_s, backbone.mtu_bytes)
}
