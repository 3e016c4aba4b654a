//! Decides whether a feed gives usable data, and names the cause if it does not.

use std::collections::BTreeMap;

use trackmesh_types::{FeedFault, UnixTime};

use crate::senders::Liveness;

/// The causes that ignored input can have, the most informative first.
const IGNORED_CAUSES: [FeedFault; 3] =
    [FeedFault::OtherSenderOnly, FeedFault::UnsupportedData, FeedFault::UndecodableData];

#[derive(Default)]
pub struct Health {
    last_target_time: Option<UnixTime>,
    /// The last rejection of a target while no other target was being accepted.
    rejection: Option<(UnixTime, FeedFault)>,
    /// The numbers that no list has had because own position or motion was missing, each with the time
    /// until which its next update is due, and the cause.
    unlisted_numbers: BTreeMap<u16, (UnixTime, FeedFault)>,
    /// When a sender last had targets for which the feed has no further sensor.
    excess_sender_time: Option<UnixTime>,
    /// When input was last ignored, for each of `IGNORED_CAUSES`.
    ignored_times: [Option<UnixTime>; IGNORED_CAUSES.len()],
}

impl Health {
    pub fn record_target(&mut self, now: UnixTime, number: u16) {
        self.unlisted_numbers.remove(&number);
        (self.last_target_time, self.rejection) = (Some(now), None);
    }

    /// Records a target that cannot be used. It is a fault if none was used within `window_s`.
    pub fn record_rejection(&mut self, now: UnixTime, cause: FeedFault, window_s: f64) {
        if !is_recent(self.last_target_time, now, window_s) {
            self.rejection = Some((now, cause));
        }
    }

    /// Records that the lists lack `number` for the `cause`, which has also hidden the other targets.
    pub fn record_unlisted_number(&mut self, number: u16, due_time: UnixTime, cause: FeedFault) {
        self.unlisted_numbers.insert(number, (due_time, cause));
    }

    /// Returns the cause for which no target has lately been usable.
    pub fn get_rejection_cause(&self) -> Option<FeedFault> {
        self.rejection.map(|(_, cause)| cause)
    }

    /// Returns why the lists still lack a part of the scan.
    pub fn find_incomplete_scan_cause(&mut self, now: UnixTime) -> Option<FeedFault> {
        self.unlisted_numbers.retain(|_, (due_time, _)| now <= *due_time);
        self.unlisted_numbers.values().next().map(|&(_, cause)| cause)
    }

    /// Records input that holds no target of the sensor, and is no sign of its life.
    pub fn record_ignored_input(&mut self, now: UnixTime, cause: FeedFault) {
        let entries = IGNORED_CAUSES.iter().zip(&mut self.ignored_times);
        entries.filter(|entry| *entry.0 == cause).for_each(|entry| *entry.1 = Some(now));
    }

    pub fn record_excess_sender(&mut self, now: UnixTime) {
        self.excess_sender_time = Some(now);
    }

    /// Considers the input of the last `timeout_s`.
    pub fn find_fault(
        &self,
        now: UnixTime,
        liveness: Liveness,
        timeout_s: f64,
        latency_s: f64,
    ) -> Option<FeedFault> {
        if is_recent(self.excess_sender_time, now, timeout_s) {
            return Some(FeedFault::AmbiguousSender);
        }
        let rejection = self.rejection.filter(|&(time, _)| is_recent(Some(time), now, timeout_s));
        let rejection_cause = rejection.map(|(_, cause)| cause);
        match liveness {
            Liveness::Alive { start_time } => {
                // Until its latency has passed, a sensor that has just started shows an empty sea.
                let is_starting = now.seconds_since(start_time) < latency_s
                    && self.last_target_time < Some(start_time);
                rejection_cause.or(is_starting.then_some(FeedFault::NoData))
            }
            Liveness::Nogo => Some(FeedFault::TrackerNogo),
            Liveness::OtherSenderOnly => rejection_cause.or(Some(FeedFault::OtherSenderOnly)),
            Liveness::Silent => {
                let mut ignored = IGNORED_CAUSES.into_iter().zip(self.ignored_times);
                let ignored = ignored.find(|&(_, time)| is_recent(time, now, timeout_s));
                rejection_cause.or(ignored.map(|(cause, _)| cause)).or(Some(FeedFault::NoData))
            }
        }
    }
}

fn is_recent(time: Option<UnixTime>, now: UnixTime, timeout_s: f64) -> bool {
    time.is_some_and(|time| now.seconds_since(time).abs() <= timeout_s)
}
