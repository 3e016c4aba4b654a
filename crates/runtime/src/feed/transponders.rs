//! Receives AIS and ADS-B. Any node can have such inputs.

use std::{
    net::Ipv4Addr,
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};

use anyhow::Context;
use serde::Deserialize;
use trackmesh_formats::transponder::TransponderFormat;
use trackmesh_ingest::{Chunk, clock::TimeBase, transponder::TransponderInput};
use trackmesh_node::Input;
use trackmesh_types::{Instant, Now, UnixTime};

use super::{chunker::Framing, input_endpoint::InputEndpoint, interface::Feed, port::Port};
use crate::{log_limit::LogLimit, socket::Descriptors};

/// A poll without input opens a TCP connection again, and shows that the process was not paused.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// If a poll is later than this, the process was paused. The input that waits is then backlog.
const MAX_POLL_DELAY: Duration = Duration::from_millis(500);

static NEXT_INPUT_ID: AtomicU32 = AtomicU32::new(0);

/// One `[[transponders]]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransponderConfig {
    pub format: TransponderFormat,
    pub input: InputEndpoint,
    /// The address of the interface on which to join a multicast `input`.
    pub multicast_interface: Option<Ipv4Addr>,
    #[serde(default)]
    pub clock: TimeBase,
}

/// The decoder of one input, which can be that of a sensor.
pub(super) struct Receiver {
    input: InputEndpoint,
    input_id: u32,
    pub decoder: TransponderInput,
    has_been_polled: bool,
    log_limit: LogLimit,
}

impl Receiver {
    pub fn new(config: &TransponderConfig) -> Self {
        Self {
            input: config.input.clone(),
            input_id: NEXT_INPUT_ID.fetch_add(1, Ordering::Relaxed),
            decoder: TransponderInput::new(config.format, config.clock),
            has_been_polled: false,
            log_limit: LogLimit::default(),
        }
    }

    pub fn add_chunk(&mut self, now: Now, chunk: Chunk<'_>) {
        let time = self.decoder.clock.read_time(now);
        self.decoder.add_chunk(time, chunk).unwrap_or_else(|error| self.log_error(now, &error));
    }

    fn log_error(&mut self, now: Now, error: &dyn std::fmt::Display) {
        if let Some(error_count) = self.log_limit.admit_message(now.monotonic) {
            tracing::warn!(input = %self.input, %error, error_count, "cannot use transponder input");
        }
    }

    /// Call it after the waiting input of `port` has been read.
    pub fn take_inputs(&mut self, now: Now, port: &Port) -> Vec<Input<'static>> {
        let time = self.decoder.clock.read_time(now);
        if !port.is_interrupted(now.monotonic) {
            self.decoder.record_live_input(time);
        }
        // An empty list tells the node that it has an input.
        let is_first_poll = !std::mem::replace(&mut self.has_been_polled, true);
        let reports = self.decoder.take_reports();
        let dropped_count = self.decoder.take_dropped_count();
        let reports = (is_first_poll || !reports.is_empty())
            .then_some(Input::SelfReports { input_id: self.input_id, reports });
        let dropped = (dropped_count > 0).then_some(Input::SelfReportsDropped(dropped_count));
        let unlocated =
            self.decoder.take_unlocated_mmsis().into_iter().map(Input::UnlocatedDistress);
        reports.into_iter().chain(dropped).chain(unlocated).collect()
    }
}

struct TransponderFeed {
    port: Port,
    receiver: Receiver,
    deadline: Instant,
}

pub fn open_transponder_feed(config: &TransponderConfig) -> anyhow::Result<Box<dyn Feed>> {
    let port = Port::open(&config.input, config.multicast_interface, Framing::Lines);
    Ok(Box::new(TransponderFeed {
        port: port.with_context(|| format!("cannot open transponders.input {}", config.input))?,
        receiver: Receiver::new(config),
        deadline: Instant(0),
    }))
}

impl Feed for TransponderFeed {
    fn poll_inputs(&mut self, now: Now, _: UnixTime) -> Vec<Input<'static>> {
        let was_paused = now.monotonic > self.deadline + MAX_POLL_DELAY;
        self.deadline = now.monotonic + POLL_INTERVAL;
        let result = self
            .port
            .receive(now.monotonic, was_paused, |chunk| self.receiver.add_chunk(now, chunk));
        result.unwrap_or_else(|error| self.receiver.log_error(now, &error));
        self.receiver.take_inputs(now, &self.port)
    }

    fn list_descriptors<'a>(&'a self, descriptors: &mut Descriptors<'a>) {
        descriptors.extend(self.port.get_descriptor());
    }

    fn next_deadline(&self) -> Instant {
        self.deadline.min(self.port.next_deadline())
    }

    fn set_clock_error(&mut self, error_s: f64) {
        self.receiver.decoder.clock.error_s = error_s;
    }
}
