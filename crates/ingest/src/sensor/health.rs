//! Decides whether a feed gives usable data, and names the cause if it does not.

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
    /// When a sender last had targets for which the feed has no further sensor.
    excess_sender_time: Option<UnixTime>,
    /// When input was last ignored, for each of `IGNORED_CAUSES`.
    ignored_times: [Option<UnixTime>; IGNORED_CAUSES.len()],
}

impl Health {
    pub fn record_target(&mut self, now: UnixTime) {
        (self.last_target_time, self.rejection) = (Some(now), None);
    }

    /// Records a target that cannot be used. It is a fault if none was used within `window_s`.
    pub fn record_rejection(&mut self, now: UnixTime, cause: FeedFault, window_s: f64) {
        if !is_recent(self.last_target_time, now, window_s) {
            self.rejection = Some((now, cause));
        }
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
