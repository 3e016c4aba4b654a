//! Receives AIS and ADS-B. Any node can have such inputs.

use std::{net::Ipv4Addr, time::Duration};

use anyhow::Context;
use serde::Deserialize;
use trackmesh_formats::transponder::TransponderFormat;
use trackmesh_ingest::{clock::TimeBase, transponder::TransponderInput};
use trackmesh_node::Input;
use trackmesh_types::{Instant, Now, UnixTime};

use super::{interface::Feed, port::Port};
use crate::{endpoint::Endpoint, log_limit::LogLimit, socket::Descriptors};

/// A poll without input opens a TCP connection again, and shows that the process was not paused.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// If a poll is later than this, the process was paused. The input that waits is then backlog.
const MAX_POLL_DELAY: Duration = Duration::from_millis(500);

/// One `[[transponders]]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransponderConfig {
    pub format: TransponderFormat,
    pub input: Endpoint,
    /// The address of the interface on which to join a multicast `input`.
    pub multicast_interface: Option<Ipv4Addr>,
    #[serde(default)]
    pub clock: TimeBase,
}

struct TransponderFeed {
    input: Endpoint,
    port: Port,
    decoder: TransponderInput,
    deadline: Instant,
    log_limit: LogLimit,
}

pub fn open_transponder_feed(config: &TransponderConfig) -> anyhow::Result<Box<dyn Feed>> {
    let TransponderConfig { format, input, multicast_interface, clock } = *config;
    let port = Port::open(input, multicast_interface);
    Ok(Box::new(TransponderFeed {
        input,
        port: port.with_context(|| format!("cannot open transponders.input {input}"))?,
        decoder: TransponderInput::new(format, clock),
        deadline: Instant(0),
        log_limit: LogLimit::default(),
    }))
}

impl Feed for TransponderFeed {
    fn poll_inputs(&mut self, now: Now, _: UnixTime) -> Vec<Input<'static>> {
        let was_paused = now.monotonic > self.deadline + MAX_POLL_DELAY;
        let time = self.decoder.clock.read_time(now);
        // An empty list tells the node that it has an input.
        let is_first_poll = self.deadline == Instant(0);
        self.deadline = now.monotonic + POLL_INTERVAL;
        let mut log_error = |error: &dyn std::fmt::Display| {
            if let Some(error_count) = self.log_limit.admit_message(now.monotonic) {
                let input = self.input;
                tracing::warn!(%input, %error, error_count, "cannot use transponder input");
            }
        };
        let result = self.port.receive(now.monotonic, was_paused, |chunk| {
            self.decoder.add_chunk(time, chunk).unwrap_or_else(|error| log_error(&error));
        });
        result.unwrap_or_else(|error| log_error(&error));
        if !self.port.is_interrupted(now.monotonic) {
            self.decoder.record_live_input(time);
        }
        let reports = self.decoder.take_reports();
        let dropped_count = self.decoder.take_dropped_count();
        let reports = (is_first_poll || !reports.is_empty()).then_some(Input::SelfReports(reports));
        let dropped = (dropped_count > 0).then_some(Input::SelfReportsDropped(dropped_count));
        let unlocated =
            self.decoder.take_unlocated_mmsis().into_iter().map(Input::UnlocatedDistress);
        reports.into_iter().chain(dropped).chain(unlocated).collect()
    }

    fn list_descriptors<'a>(&'a self, descriptors: &mut Descriptors<'a>) {
        descriptors.extend(self.port.get_descriptor());
    }

    fn next_deadline(&self) -> Instant {
        self.deadline
    }

    fn set_clock_error(&mut self, error_s: f64) {
        self.decoder.clock.error_s = error_s;
    }
}
