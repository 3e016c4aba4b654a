//! What every process of one host knows before the run starts: its paths and all addresses.

use std::{
    fs::{self, File},
    io::Write,
    net::{Ipv4Addr, SocketAddrV4, TcpListener, UdpSocket},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::Context;
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use trackmesh_client::ClientConfig;
use trackmesh_scenario::Scenario;
use trackmesh_types::{ClusteringPolicy, NetworkKey, NodeId};

const PLAN_FILE: &str = "launch.json";
const PORTS_PER_NODE: usize = 3;
pub const DEFAULT_BASE_PORT: u16 = 10_000;
/// Linux takes the source ports of connections from 32768 up, which would race with a restart.
const FIRST_EPHEMERAL_PORT: usize = 32_768;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub run_directory: PathBuf,
    pub data_directory: PathBuf,
    pub key_file: PathBuf,
    pub clustering: ClusteringPolicy,
    /// Off for a run without an end, whose logs would grow without bound.
    pub is_recorded: bool,
    /// The token of every client API of the run, or `None` if all listen on loopback.
    pub api_token: Option<String>,
    /// The token that changes marks, zones and alarms.
    #[serde(default)]
    pub api_write_token: String,
    pub placement: Placement,
    /// The memory that each root touches before the first cycle.
    pub root_heap_bytes: usize,
    /// Set in the launcher only, which passes them to each child process.
    #[serde(skip)]
    pub log_arguments: Vec<String>,
    #[serde(skip)]
    pub restart_program: Option<PathBuf>,
    /// The scenario without its targets, which spares each node from loading replay files.
    pub network: Scenario,
    /// The nodes that hear transponders.
    pub receivers: Vec<NodeId>,
}

impl Plan {
    /// Only the owner can read the file, because it holds the tokens.
    pub fn write(&self) -> anyhow::Result<()> {
        let path = self.run_directory.join(PLAN_FILE);
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        Ok(file.write_all(&serde_json::to_vec_pretty(self)?)?)
    }

    pub fn read(run_directory: &Path) -> anyhow::Result<Self> {
        let path = run_directory.join(PLAN_FILE);
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn get_replica_directory(&self, id: NodeId) -> PathBuf {
        self.data_directory.join(format!("replica-{id}"))
    }

    pub fn get_archive_directory(&self, id: NodeId) -> PathBuf {
        self.get_replica_directory(id).join("archive")
    }

    pub fn list_replicas(&self) -> impl Iterator<Item = NodeId> + use<> {
        (1..=self.network.roots.len() as u16).map(NodeId)
    }

    pub fn build_client_config(&self, servers: &[NodeId]) -> ClientConfig {
        let base_urls = servers.iter().map(|&id| self.placement.get_api_url(id)).collect();
        let (token, ca_file) = (self.api_token.clone(), self.get_ca_file());
        ClientConfig { base_urls, token, ca_file, ..ClientConfig::default() }
    }

    pub fn get_schedule_file(&self) -> PathBuf {
        self.data_directory.join("schedule.json")
    }

    /// The reservations of a shared channel.
    pub fn get_channel_file(&self) -> PathBuf {
        self.data_directory.join("channel.bin")
    }

    pub fn get_tour_file(&self) -> PathBuf {
        self.run_directory.join("tour.json")
    }

    pub fn get_log_file(&self) -> PathBuf {
        self.run_directory.join("nodes.log")
    }
}

/// Returns a message authentication code under `key` that is valid only for `purpose`.
pub fn create_mac(key: &NetworkKey, purpose: &str) -> Hmac<Sha256> {
    let mac = Hmac::<Sha256>::new_from_slice(&key.0).expect("HMAC takes a key of any length");
    mac.chain_update(format!("trackmesh harness {purpose}\0"))
}

/// The ports of one node, as offsets in its block.
#[derive(Clone, Copy)]
pub enum Port {
    /// UDP for all frames but deferrable ones, and TCP for the client API.
    Main = 0,
    Deferrable = 1,
    Feed = 2,
}

/// Deals the nodes to the hosts in turn. Roots have the lowest IDs, so they get separate hosts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    /// The address of each launcher. The ports of its nodes follow its own.
    pub hosts: Vec<SocketAddrV4>,
    pub host_index: usize,
    /// That many hosts run one root each, and nothing else. The others share all further nodes.
    #[serde(default)]
    pub root_host_count: usize,
}

impl Placement {
    /// Finds free ports on loopback. The returned socket reserves them against other runs.
    ///
    /// Each attempt has its own loopback address, so two runs cannot choose overlapping ports.
    /// The port that reserves an address is the same for every `node_count`.
    pub fn reserve_loopback(node_count: usize) -> anyhow::Result<(Self, UdpSocket)> {
        let base_port_count = FIRST_EPHEMERAL_PORT
            .checked_sub(usize::from(DEFAULT_BASE_PORT) + count_ports(node_count, 1))
            .with_context(|| format!("{node_count} nodes need more ports than one host has"))?;
        let reserve = |attempt: u8| {
            let port_range = FIRST_EPHEMERAL_PORT - usize::from(DEFAULT_BASE_PORT);
            let offset = usize::from(attempt) * 3_500 % port_range;
            anyhow::ensure!(offset <= base_port_count, "offset {offset} leaves too few ports");
            let address = Ipv4Addr::new(127, 0, 0, 1 + attempt);
            let hosts = vec![SocketAddrV4::new(address, DEFAULT_BASE_PORT + offset as u16)];
            let placement = Self { hosts, host_index: 0, root_host_count: 0 };
            placement.reserve_ports(node_count).map(|socket| (placement, socket))
        };
        (0..200)
            .find_map(|attempt| reserve(attempt).ok())
            .context("found no free ports on loopback")
    }

    /// Checks that the ports of this host are free, and returns the socket of its launcher.
    pub fn reserve_ports(&self, node_count: usize) -> anyhow::Result<UdpSocket> {
        let port_count = count_ports(node_count, self.hosts.len() - self.root_host_count);
        for host in &self.hosts {
            let is_in_range = host.port() > 0 && usize::from(host.port()) + port_count <= 1 << 16;
            anyhow::ensure!(is_in_range, "host {host} needs {port_count} ports within 1..=65535");
        }
        let describe = |address| format!("cannot bind {address}");
        let address = self.to_bind_address(self.hosts[self.host_index]);
        let socket = trackmesh_runtime::socket::bind_socket(address.into())?;
        for id in (1..=node_count).map(|id| NodeId(id as u16)).filter(|&id| self.is_local(id)) {
            for port in [Port::Main, Port::Deferrable, Port::Feed] {
                let address = self.get_bind_address(id, port);
                UdpSocket::bind(address).with_context(|| describe(address))?;
            }
            let address = self.get_bind_address(id, Port::Main);
            TcpListener::bind(address).with_context(|| describe(address))?;
        }
        Ok(socket)
    }

    pub fn is_multi_host(&self) -> bool {
        self.hosts.len() > 1
    }

    pub fn is_local(&self, id: NodeId) -> bool {
        self.locate_node(id).0 == self.host_index
    }

    pub fn is_local_client(&self, client_index: usize) -> bool {
        self.locate_shared(client_index).0 == self.host_index
    }

    /// Returns the index of the host of node `id`, and the index of the node on that host.
    fn locate_node(&self, id: NodeId) -> (usize, usize) {
        let index = usize::from(id.0 - 1);
        index.checked_sub(self.root_host_count).map_or((index, 0), |it| self.locate_shared(it))
    }

    fn locate_shared(&self, index: usize) -> (usize, usize) {
        let shared_count = self.hosts.len() - self.root_host_count;
        (self.root_host_count + index % shared_count, index / shared_count)
    }

    /// Returns the address at which the other processes reach a port of node `id`.
    pub fn get_address(&self, id: NodeId, port: Port) -> SocketAddrV4 {
        let (host_index, local_index) = self.locate_node(id);
        let host = self.hosts[host_index];
        let offset = 1 + local_index * PORTS_PER_NODE + port as usize;
        let is_host_only = matches!(port, Port::Feed) && !self.is_loopback();
        let address = if is_host_only { Ipv4Addr::LOCALHOST } else { *host.ip() };
        SocketAddrV4::new(address, host.port() + offset as u16)
    }

    pub fn get_bind_address(&self, id: NodeId, port: Port) -> SocketAddrV4 {
        let address = self.get_address(id, port);
        if matches!(port, Port::Feed) { address } else { self.to_bind_address(address) }
    }

    pub fn get_api_url(&self, id: NodeId) -> String {
        let scheme = if self.is_loopback() { "http" } else { "https" };
        format!("{scheme}://{}", self.get_address(id, Port::Main))
    }

    /// A host's own name often resolves to loopback, so across hosts it listens on all addresses.
    fn to_bind_address(&self, address: SocketAddrV4) -> SocketAddrV4 {
        let ip = if self.is_loopback() { *address.ip() } else { Ipv4Addr::UNSPECIFIED };
        SocketAddrV4::new(ip, address.port())
    }

    pub fn is_loopback(&self) -> bool {
        self.hosts.iter().all(|host| host.ip().is_loopback())
    }
}

/// Returns the number of ports that each host needs, including that of its launcher.
fn count_ports(node_count: usize, host_count: usize) -> usize {
    1 + node_count.div_ceil(host_count) * PORTS_PER_NODE
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn roots_get_separate_hosts_and_no_two_nodes_share_a_port() {
        let hosts = (1..=5).map(|index| SocketAddrV4::new([192, 0, 2, index].into(), 10_000));
        let placement = Placement { hosts: hosts.collect(), host_index: 0, root_host_count: 0 };
        let get_main_address = |id| placement.get_address(NodeId(id), Port::Main);
        let root_hosts: BTreeSet<_> = (1..=5).map(|id| *get_main_address(id).ip()).collect();
        assert_eq!(root_hosts.len(), 5);
        let addresses: BTreeSet<_> = (1..=1005)
            .flat_map(|id| {
                [Port::Main, Port::Deferrable].map(|p| placement.get_address(NodeId(id), p))
            })
            .collect();
        assert_eq!(addresses.len(), 2 * 1005);
        assert!(addresses.iter().all(|address| (10_001..10_604).contains(&address.port())));
    }

    #[test]
    fn a_root_host_has_one_root_and_no_other_node_or_client() {
        let hosts: Vec<_> =
            (1..=5).map(|index| SocketAddrV4::new([192, 0, 2, index].into(), 10_000)).collect();
        let counts = [0, 1, 2, 3, 4].map(|host_index| {
            let placement = Placement { hosts: hosts.clone(), host_index, root_host_count: 3 };
            let node_count = (1..=10).filter(|&id| placement.is_local(NodeId(id))).count();
            (node_count, (0..3).filter(|&index| placement.is_local_client(index)).count())
        });
        assert_eq!(counts, [(1, 0), (1, 0), (1, 0), (4, 2), (3, 1)]);
    }

    #[test]
    fn two_runs_at_once_get_different_addresses() {
        let (first, _first_socket) = Placement::reserve_loopback(3).unwrap();
        let (second, _second_socket) = Placement::reserve_loopback(3).unwrap();
        assert_ne!(first.hosts[0].ip(), second.hosts[0].ip());
    }

    #[test]
    fn many_runs_of_different_sizes_get_different_addresses() {
        let runs: Vec<_> =
            (1..=20).map(|size| Placement::reserve_loopback(size).unwrap()).collect();
        let addresses: BTreeSet<_> = runs.iter().map(|(run, _)| run.hosts[0].ip()).collect();
        assert_eq!(addresses.len(), runs.len());
    }
}
