//! Receives whole track lists in the native format over UDP.

use std::{net::SocketAddr, time::Duration};

use anyhow::Context;
use trackmesh_ingest::{
    clock::TimeBase,
    config::NativeConfig,
    native::{ListInput, ListReceiver},
};
use trackmesh_node::Input;
use trackmesh_types::{FeedFault, Instant, Now, UnixTime};

use super::{interface::Feed, port::Port};
use crate::{log_limit::LogLimit, socket::Descriptors};

/// The longest time between two polls while the feed has a fault, or is dated by arrival.
const POLL_INTERVAL: Duration = Duration::from_millis(1200);
/// If a poll is later than this, the process was paused, and the arrival times are unknown.
const MAX_POLL_DELAY: Duration = Duration::from_millis(100);

pub struct NativeFeed {
    port: Port,
    lists: ListReceiver,
    input: ListInput,
    is_dated_by_arrival: bool,
    fault: Option<FeedFault>,
    deadline: Instant,
    log_limit: LogLimit,
}

impl NativeFeed {
    pub fn bind(address: SocketAddr, config: &NativeConfig) -> anyhow::Result<Self> {
        Ok(Self {
            port: Port::open_udp(address, None).context("cannot open the feed")?,
            input: ListInput::new(config.clock),
            lists: ListReceiver::new(config.clone()),
            is_dated_by_arrival: config.clock == TimeBase::Arrival,
            fault: None,
            deadline: Instant::NEVER,
            log_limit: LogLimit::default(),
        })
    }
}

impl Feed for NativeFeed {
    fn poll_inputs(&mut self, now: Now, _: UnixTime) -> Vec<Input<'static>> {
        let is_backlog = self.is_dated_by_arrival && now.monotonic > self.deadline + MAX_POLL_DELAY;
        self.input.read_time(now);
        let mut inputs = Vec::new();
        let mut log_error = |error: &dyn std::fmt::Display| {
            if let Some(error_count) = self.log_limit.admit_message(now.monotonic) {
                tracing::warn!(%error, error_count, "dropped feed input");
            }
        };
        let incomplete_list_count = self.lists.get_incomplete_list_count();
        let result = self.port.receive(now.monotonic, is_backlog, |chunk| {
            let host = chunk.address.map(|address| address.ip());
            match self.lists.add_datagram(now.wall, host, chunk.bytes) {
                Ok(Some(list)) if !is_backlog => {
                    inputs.extend(self.input.add_list(now, list).map(Input::TrackList))
                }
                Ok(_) => {}
                Err(error) => log_error(&error),
            }
        });
        result.unwrap_or_else(|error| log_error(&error));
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
        descriptors.extend(self.port.get_descriptor());
    }

    fn set_clock_error(&mut self, error_s: f64) {
        self.input.clock.error_s = error_s;
    }
}
