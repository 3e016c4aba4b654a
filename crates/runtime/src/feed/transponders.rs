//! Receives AIS and ADS-B. Any node can have such inputs.

use std::{net::Ipv4Addr, time::Duration};

use anyhow::Context;
use serde::Deserialize;
use trackmesh_formats::transponder::TransponderFormat;
use trackmesh_ingest::transponder::TransponderDecoder;
use trackmesh_node::Input;
use trackmesh_types::{Instant, Now, UnixTime};

use super::{interface::Feed, port::Port};
use crate::{endpoint::Endpoint, log_limit::LogLimit, socket::Descriptors};

/// A poll without input opens a TCP connection again, and shows that the process was not paused.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// If a poll is later than this, the process was paused. The input that waits is then of unknown
/// age, and is discarded, because a position is dated by its arrival.
const MAX_POLL_DELAY: Duration = Duration::from_millis(500);

/// One `[[transponders]]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransponderConfig {
    pub format: TransponderFormat,
    pub input: Endpoint,
    /// The address of the interface on which to join a multicast `input`.
    pub multicast_interface: Option<Ipv4Addr>,
}

struct TransponderFeed {
    input: Endpoint,
    port: Port,
    decoder: TransponderDecoder,
    deadline: Instant,
    log_limit: LogLimit,
}

pub fn open_transponder_feed(config: &TransponderConfig) -> anyhow::Result<Box<dyn Feed>> {
    let TransponderConfig { format, input, multicast_interface } = *config;
    let port = Port::open(input, multicast_interface);
    Ok(Box::new(TransponderFeed {
        input,
        port: port.with_context(|| format!("cannot open transponders.input {input}"))?,
        decoder: TransponderDecoder::new(format),
        deadline: Instant(0),
        log_limit: LogLimit::default(),
    }))
}

impl Feed for TransponderFeed {
    fn poll_inputs(&mut self, now: Now, _: UnixTime) -> Vec<Input<'static>> {
        if now.monotonic > self.deadline + MAX_POLL_DELAY {
            self.port.drain_backlog(now.monotonic, |_, _| {});
        }
        // An empty list tells the node that it has an input.
        let is_first_poll = self.deadline == Instant(0);
        self.deadline = now.monotonic + POLL_INTERVAL;
        let mut log_error = |error: &dyn std::fmt::Display| {
            if let Some(error_count) = self.log_limit.admit_message(now.monotonic) {
                let input = self.input;
                tracing::warn!(%input, %error, error_count, "cannot use transponder input");
            }
        };
        let mut reports = Vec::new();
        let result = self.port.receive(now.monotonic, |sender, bytes| {
            let result = self.decoder.decode_bytes(now.wall, sender, bytes, &mut reports);
            result.unwrap_or_else(|error| log_error(&error));
        });
        result.unwrap_or_else(|error| log_error(&error));
        Vec::from_iter(
            (is_first_poll || !reports.is_empty()).then_some(Input::SelfReports(reports)),
        )
    }

    fn list_descriptors<'a>(&'a self, descriptors: &mut Descriptors<'a>) {
        descriptors.extend(self.port.get_descriptor());
    }

    fn next_deadline(&self) -> Instant {
        self.deadline
    }
}
