//! Starts, kills, pauses and resumes the node of a host.

use std::time::Duration;

use anyhow::Context;
use rand::Rng;
use trackmesh_fleet::{AgentConfig, Credentials, FleetKey};
use trackmesh_node::{Node, NodeConfig};
use trackmesh_replication::{Replica, ReplicaConfig};
use trackmesh_types::{Boot, Build, Instant, KeyRing, NetworkKey, NodeId, Role};
use trackmesh_verify::recording::Entry;

use super::{Host, HostEvent, Notification, environment::Environment, queue::EventQueue};

const NETWORK_KEY: NetworkKey = NetworkKey([0x5A; 32]);
const FLEET_KEY: FleetKey = FleetKey([0xA5; 32]);
const STALE_LIMIT: Duration = Duration::from_secs(600);
const FIRST_BOOT: Boot = 32_774_400;

impl Host {
    pub fn start_node(&mut self, now: Instant, environment: &Environment) -> anyhow::Result<()> {
        let Environment { scenario, network, options, .. } = environment;
        let id = self.spec.id;
        let is_root = self.spec.role == Role::Root;
        // As in the daemon, a boot number follows the clock.
        self.boot = (self.boot + 1).max(FIRST_BOOT + (now.0 / 1_000_000) as Boot);
        self.started_at = now;
        self.list_input = Default::default();
        let config = NodeConfig {
            id,
            boot: self.boot,
            seed: self.rng.random(),
            keys: KeyRing { primary: NETWORK_KEY, secondary: None },
            radio: scenario.radio.to_link_config(),
            backbone: scenario.backbone.to_link_config().filter(|_| is_root),
            position: is_root.then(|| network.get_position(id)),
            clustering: options.clustering,
            stale_limit: STALE_LIMIT,
            declared_radars: Vec::new(),
            alignment: None,
        };
        let select_current: fn(NodeId, f64) -> Build = |_, _| Build::get_current();
        let select_build =
            options.select_build.or(options.key_change_period_s.map(|_| select_current));
        let agent_config = select_build.map(|select_build| AgentConfig {
            id,
            seed: config.seed,
            build: select_build(id, now.0 as f64 / 1e6),
            credentials: match is_root {
                true => Credentials::Root(FLEET_KEY),
                false => Credentials::Radar(FLEET_KEY.issue_unit_key(id)),
            },
            configured_keys: config.keys.clone(),
            radio: config.radio,
            stored_state: self.stored_fleet_state.clone(),
        });
        let clocks = self.read_clocks(now);
        let mut node = match &mut self.disk {
            None => {
                let mut node = Node::new_radar(config, clocks);
                node.restore_cycle(self.stored_cycle);
                node.restore_errors(&self.stored_errors);
                node
            }
            Some(disk) => {
                let archive = (disk.open_archive(id))
                    .with_context(|| format!("replica {id} cannot open its archive"))?;
                let replica_config = ReplicaConfig {
                    id,
                    members: (1..=scenario.roots.len() as u16).map(NodeId).collect(),
                    seed: self.rng.random(),
                    link_rate_bit_s: config.backbone.unwrap_or(config.radio).rate_bit_s,
                    has_backbone: config.backbone.is_some(),
                };
                let replica = Replica::new(replica_config, Box::new(archive), clocks.monotonic);
                Node::new_root(config, replica, clocks)
            }
        };
        agent_config.into_iter().for_each(|config| node.start_fleet_agent(config));
        // This also turns on the standby merge, which restores each picture on every follower, and
        // changes no result unless computing is charged.
        if options.compute_factor > 0.0 || (is_root && scenario.stress.is_some()) {
            node.delegate_jobs();
        }
        self.node = Some(Box::new(node));
        self.wake_time = now;
        self.log_entry(now, Entry::NodeStarted { node: id, boot: self.boot });
        Ok(())
    }

    pub fn kill_node(&mut self, now: Instant, environment: &Environment, is_crash: bool) {
        let Some(node) = self.node.take() else { return };
        self.stored_cycle = node.get_stored_cycle();
        self.stored_errors = node.get_stored_errors().to_vec();
        self.backlog = None;
        self.running_jobs = EventQueue::new();
        self.wake_time = Instant::NEVER;
        if let Some(disk) = &mut self.disk {
            let has_torn_writes = environment.scenario.stress.is_some_and(|s| s.has_torn_writes);
            disk.lose_power(now, has_torn_writes.then(|| self.rng.random()));
        }
        self.log_entry(now, Entry::NodeDied { node: self.spec.id, is_crash });
        self.notifications.push((now, Notification::Disconnected));
    }

    pub fn pause_node(&mut self, now: Instant, stops_clock: bool) {
        self.suspended_at = stops_clock.then_some(now);
        self.backlog = Some(Vec::new());
        self.wake_time = Instant::NEVER;
        self.log_entry(now, Entry::NodePaused { node: self.spec.id });
    }

    pub fn resume_node(&mut self, now: Instant) {
        let Some(backlog) = self.backlog.take() else { return };
        self.started_at = self.started_at + (now - self.suspended_at.unwrap_or(now));
        backlog.into_iter().for_each(|input| self.events.push(now, HostEvent::Input(input)));
        self.wake_time = now;
        self.log_entry(now, Entry::NodeResumed { node: self.spec.id });
    }
}
