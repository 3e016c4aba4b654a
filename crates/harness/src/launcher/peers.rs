//! The status that the launchers of one run publish to each other. It carries no commands.
//!
//! Each launcher repeats the reports of its nodes over UDP until the next cycle's replace them.
//! Every launcher then derives the nodes of a fault from the same reports.

use std::{
    collections::BTreeMap,
    net::UdpSocket,
    time::{Duration, Instant},
};

use hmac::{Hmac, Mac};
use nix::sys::socket::{setsockopt, sockopt::ReceiveTimestampns};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use trackmesh_runtime::{clock, socket::BatchReceiver};
use trackmesh_types::{Cycle, NetworkKey, NodeId, UnixTime};

use crate::{
    child_channel::NodeReport,
    plan::{Placement, create_mac},
};

const FORMAT_VERSION: u8 = 2;
const MAX_DATAGRAM_BYTES: usize = 1400;
/// A report takes at most 29 bytes.
const REPORTS_PER_DATAGRAM: usize = 40;
const CODE_BYTES: usize = 32;
const REPEAT_INTERVAL: Duration = Duration::from_millis(190);
/// A launcher that is silent for this long has finished or has lost power.
const PEER_TIMEOUT: Duration = Duration::from_secs(3);
const KEPT_STEP_COUNT: usize = 8;
/// A larger offset between two hosts is reported. It is the default delay of the backbone.
const MAX_CLOCK_OFFSET_US: i64 = 2000;

/// A lower bound: a status cannot arrive before it was sent.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct ClockOffset {
    offset_us: i64,
    leading_host: usize,
    lagging_host: usize,
}

#[derive(Default, Serialize, Deserialize)]
struct Status {
    host_index: usize,
    send_time: UnixTime,
    /// The largest that any host has measured.
    clock_offset: ClockOffset,
    step: u32,
    is_settled: bool,
    reports: Vec<NodeReport>,
}

pub struct PeerExchange {
    socket: UdpSocket,
    receiver: BatchReceiver,
    placement: Placement,
    /// Bound to the key, the format and the run.
    mac: Hmac<Sha256>,
    own_status: Status,
    next_send_time: Instant,
    reports_by_step: BTreeMap<u32, BTreeMap<NodeId, NodeReport>>,
    /// When each host that has not settled was last heard.
    unsettled_hosts: BTreeMap<usize, Instant>,
}

impl PeerExchange {
    pub fn new(
        socket: UdpSocket,
        placement: &Placement,
        key: &NetworkKey,
        first: Cycle,
    ) -> nix::Result<Self> {
        setsockopt(&socket, ReceiveTimestampns, &true)?;
        Ok(Self {
            socket,
            receiver: BatchReceiver::new(MAX_DATAGRAM_BYTES),
            placement: placement.clone(),
            mac: create_mac(key, &format!("status {FORMAT_VERSION} {first}")),
            own_status: Status { host_index: placement.host_index, ..Status::default() },
            next_send_time: Instant::now(),
            reports_by_step: BTreeMap::new(),
            unsettled_hosts: BTreeMap::new(),
        })
    }

    /// Returns a warning if two clocks have differed by over `MAX_CLOCK_OFFSET_US`.
    pub fn describe_clock_offset(&self) -> Option<String> {
        let ClockOffset { offset_us, leading_host, lagging_host } = self.own_status.clock_offset;
        (offset_us > MAX_CLOCK_OFFSET_US).then(|| {
            format!(
                "warning: the clock of host {leading_host} is at least {} ms ahead of host \
                 {lagging_host}, so the track ages and the verdict are unreliable",
                offset_us / 1000
            )
        })
    }

    pub fn publish_reports(&mut self, step: u32, reports: Vec<NodeReport>) {
        self.store_reports(step, &reports);
        (self.own_status.step, self.own_status.reports) = (step, reports);
        self.send_status();
    }

    /// Returns the reports that all hosts published for `step`, as far as they have arrived.
    pub fn collect_reports(&self, step: u32) -> Vec<NodeReport> {
        self.reports_by_step.get(&step).into_iter().flat_map(BTreeMap::values).copied().collect()
    }

    pub fn set_settled(&mut self) {
        self.own_status.is_settled = true;
        self.send_status();
    }

    pub fn are_all_settled(&self) -> bool {
        self.unsettled_hosts.values().all(|heard_time| heard_time.elapsed() > PEER_TIMEOUT)
    }

    pub fn exchange_status(&mut self) {
        if Instant::now() >= self.next_send_time {
            self.send_status();
        }
        let mut statuses = Vec::new();
        self.receiver.receive(&self.socket, |datagram| {
            let receive_time = datagram.receive_time.unwrap_or_else(clock::read_wall_clock);
            statuses.extend(
                decode_status(&self.mac, datagram.bytes).map(|status| (status, receive_time)),
            );
        });
        for (status, receive_time) in statuses {
            let own = &mut self.own_status;
            let measured = ClockOffset {
                offset_us: status.send_time.0.saturating_sub(receive_time.0),
                leading_host: status.host_index,
                lagging_host: own.host_index,
            };
            own.clock_offset = own.clock_offset.max(status.clock_offset).max(measured);
            self.store_reports(status.step, &status.reports);
            match status.is_settled {
                true => self.unsettled_hosts.remove(&status.host_index),
                false => self.unsettled_hosts.insert(status.host_index, Instant::now()),
            };
        }
    }

    fn store_reports(&mut self, step: u32, reports: &[NodeReport]) {
        let stored = self.reports_by_step.entry(step).or_default();
        stored.extend(reports.iter().map(|&report| (report.id, report)));
        if self.reports_by_step.len() > KEPT_STEP_COUNT {
            self.reports_by_step.pop_first();
        }
    }

    fn send_status(&mut self) {
        self.next_send_time = Instant::now() + REPEAT_INTERVAL;
        if !self.placement.is_multi_host() {
            return;
        }
        self.own_status.send_time = clock::read_wall_clock();
        for datagram in encode_status(&self.mac, &self.own_status) {
            for (index, host) in self.placement.hosts.iter().enumerate() {
                if index != self.placement.host_index {
                    // The host may be down.
                    let _ = self.socket.send_to(&datagram, host);
                }
            }
        }
    }
}

fn encode_status(mac: &Hmac<Sha256>, status: &Status) -> Vec<Vec<u8>> {
    let encode_part = |reports: &[NodeReport]| {
        let part = Status { reports: reports.to_vec(), ..*status };
        let payload = postcard::to_stdvec(&part).expect("a status has a postcard encoding");
        [&mac.clone().chain_update(&payload).finalize().into_bytes()[..], &payload].concat()
    };
    match status.reports.is_empty() {
        true => vec![encode_part(&[])],
        false => status.reports.chunks(REPORTS_PER_DATAGRAM).map(encode_part).collect(),
    }
}

fn decode_status(mac: &Hmac<Sha256>, datagram: &[u8]) -> Option<Status> {
    let (code, payload) = datagram.split_at_checked(CODE_BYTES)?;
    mac.clone().chain_update(payload).verify_slice(code).ok()?;
    postcard::from_bytes(payload).ok()
}

#[cfg(test)]
mod tests {
    use trackmesh_runtime::socket::bind_socket;

    use super::*;

    #[test]
    fn both_hosts_report_an_offset_between_their_clocks() {
        let sockets = [(); 2].map(|()| bind_socket(([127, 0, 0, 1], 0).into()).unwrap());
        let addresses = sockets.iter().map(|socket| socket.local_addr().unwrap().to_string());
        let hosts: Vec<_> = addresses.map(|address| address.parse().unwrap()).collect();
        let mut peers = [0, 1].map(|host_index| {
            let placement = Placement { hosts: hosts.clone(), host_index, root_host_count: 0 };
            let socket = sockets[host_index].try_clone().unwrap();
            PeerExchange::new(socket, &placement, &NetworkKey([1; 32]), Cycle(1)).unwrap()
        });
        for (step, offset_s) in [(1, 0.0), (2, 100.0)] {
            let send_time = clock::read_wall_clock().add_seconds(offset_s);
            let status = Status { host_index: 1, send_time, step, ..Status::default() };
            sockets[1].send_to(&encode_status(&peers[1].mac, &status)[0], hosts[0]).unwrap();
            for peer in &mut peers {
                while !peer.reports_by_step.contains_key(&step) {
                    peer.exchange_status();
                }
                peer.publish_reports(step, Vec::new());
                let warning = peer.describe_clock_offset();
                assert_eq!(warning.is_some(), offset_s > 0.0, "{warning:?}");
            }
        }
    }

    #[test]
    fn the_largest_status_fits_its_datagrams_and_any_change_is_refused() {
        let report = NodeReport {
            id: NodeId(u16::MAX),
            step: u32::MAX,
            is_leader: true,
            head_load: Some(u32::MAX),
            relayed_bytes: u64::MAX,
            run_queue_ms: 1.0,
        };
        let status = Status {
            host_index: 999,
            send_time: UnixTime(i64::MAX),
            clock_offset: ClockOffset { offset_us: i64::MAX, leading_host: 999, lagging_host: 998 },
            step: 7,
            is_settled: true,
            reports: vec![report; 90],
        };
        let mac = create_mac(&NetworkKey([1; 32]), "test");
        let datagrams = encode_status(&mac, &status);
        assert!(datagrams.iter().all(|datagram| datagram.len() <= MAX_DATAGRAM_BYTES));
        let parts = datagrams.iter().map(|datagram| decode_status(&mac, datagram).unwrap());
        assert_eq!(parts.flat_map(|part| part.reports).collect::<Vec<_>>(), status.reports);

        let datagram = &datagrams[2];
        assert!(decode_status(&create_mac(&NetworkKey([2; 32]), "test"), datagram).is_none());
        for index in 0..datagram.len() {
            let mut mutated = datagram.clone();
            mutated[index] ^= 1;
            assert!(decode_status(&mac, &mutated).is_none());
            assert!(decode_status(&mac, &datagram[..index]).is_none());
        }
    }
}
