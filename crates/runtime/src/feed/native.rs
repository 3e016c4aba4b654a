//! Receives whole track lists in the native format over UDP.

use std::{
    net::{SocketAddr, UdpSocket},
    os::fd::AsFd,
    time::Duration,
};

use anyhow::Context;
use trackmesh_ingest::{
    native::ListReceiver,
    sensor::{NativeConfig, TrackClock},
};
use trackmesh_node::Input;
use trackmesh_types::{FeedFault, Instant, Now, UnixTime};

use super::interface::Feed;
use crate::{
    log_limit::LogLimit,
    socket::{BatchReceiver, Datagram, Descriptors, MAX_DATAGRAM_BYTES, bind_socket},
};

/// The longest time between two polls while the feed has a fault, or is dated by arrival.
const POLL_INTERVAL: Duration = Duration::from_millis(1200);
/// If a poll is later than this, the process was paused, and the arrival times are unknown.
const MAX_POLL_DELAY: Duration = Duration::from_millis(100);

pub struct NativeFeed {
    socket: UdpSocket,
    receiver: BatchReceiver,
    lists: ListReceiver,
    is_dated_by_arrival: bool,
    fault: Option<FeedFault>,
    deadline: Instant,
    log_limit: LogLimit,
}

impl NativeFeed {
    pub fn bind(address: SocketAddr, config: &NativeConfig) -> anyhow::Result<Self> {
        Ok(Self {
            socket: bind_socket(address).context("cannot open the feed")?,
            receiver: BatchReceiver::new(MAX_DATAGRAM_BYTES),
            lists: ListReceiver::new(config.clone()),
            is_dated_by_arrival: config.clock == TrackClock::Arrival,
            fault: None,
            deadline: Instant::NEVER,
            log_limit: LogLimit::default(),
        })
    }
}

impl Feed for NativeFeed {
    fn poll_inputs(&mut self, now: Now, _: UnixTime) -> Vec<Input<'static>> {
        let is_backlog = self.is_dated_by_arrival && now.monotonic > self.deadline + MAX_POLL_DELAY;
        let mut inputs = Vec::new();
        let mut log_error = |error: &dyn std::fmt::Display| {
            if let Some(error_count) = self.log_limit.admit_message(now.monotonic) {
                tracing::warn!(%error, error_count, "dropped feed input");
            }
        };
        let incomplete_list_count = self.lists.get_incomplete_list_count();
        let add_datagram = |datagram: Datagram<'_>| {
            let host = datagram.source.map(|source| source.ip());
            match self.lists.add_datagram(now.wall, host, datagram.bytes) {
                Ok(list) => inputs.extend(list.filter(|_| !is_backlog).map(Input::TrackList)),
                Err(error) => log_error(&error),
            }
        };
        match is_backlog {
            true => self.receiver.receive_backlog(&self.socket, add_datagram),
            false => self.receiver.receive(&self.socket, add_datagram),
        }
        if self.lists.get_incomplete_list_count() > incomplete_list_count {
            log_error(&"a list lacks a part; check net.core.rmem_max");
        }
        let fault = self.lists.find_fault(now.wall);
        if std::mem::replace(&mut self.fault, fault) != fault {
            inputs.insert(0, Input::FeedFault(fault));
        }
        let needs_poll = fault.is_some() || self.is_dated_by_arrival;
        self.deadline = if needs_poll { now.monotonic + POLL_INTERVAL } else { Instant::NEVER };
        inputs
    }

    fn next_deadline(&self) -> Instant {
        self.deadline
    }

    fn list_descriptors<'a>(&'a self, descriptors: &mut Descriptors<'a>) {
        descriptors.push(self.socket.as_fd());
    }
}
