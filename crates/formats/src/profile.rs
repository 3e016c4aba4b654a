//! Observes the profile of a sensor whose feed does not state one.

use std::collections::VecDeque;

use trackmesh_types::{Domain, DomainSet, LocalTrack, UnixTime};

/// With `MAX_LATENCY_S`, it bounds the age of a current track to what fusion can predict over.
pub const MAX_SCAN_PERIOD_S: f64 = 12.0;
pub const MAX_LATENCY_S: f64 = 15.0;
const MIN_INTERVAL_COUNT: usize = 3;
const MAX_INTERVAL_COUNT: usize = 64;
/// An update that advances the time of a track by less repeats its last observation.
const MIN_INTERVAL_S: f64 = 0.3;
/// The latency is the largest of the current and the previous window of this length.
const LATENCY_WINDOW_S: f64 = 15.0;

#[derive(Default)]
pub struct ProfileObserver {
    domains: Option<DomainSet>,
    pub has_altitude: bool,
    intervals_s: VecDeque<f64>,
    window_start: UnixTime,
    latencies_s: [f64; 2],
}

impl ProfileObserver {
    /// `previous_time` is that of the last update of the same source.
    pub fn add_update(
        &mut self,
        now: UnixTime,
        previous_time: Option<UnixTime>,
        track: &LocalTrack,
    ) {
        let domains = self.domains.get_or_insert(DomainSet { surface: false, air: false });
        domains.surface |= track.domain == Domain::Surface;
        domains.air |= track.domain == Domain::Air;
        self.has_altitude |= track.altitude_m.is_some();
        // A repeated observation grows older with each copy, and says nothing about latency.
        let interval_s = previous_time.map(|time| track.time.seconds_since(time));
        let Some(interval_s) = interval_s.filter(|&interval_s| interval_s >= MIN_INTERVAL_S) else {
            return;
        };
        self.intervals_s.push_front(interval_s);
        self.intervals_s.truncate(MAX_INTERVAL_COUNT);
        if now.seconds_since(self.window_start).abs() > LATENCY_WINDOW_S {
            (self.window_start, self.latencies_s) = (now, [0.0, self.latencies_s[0]]);
        }
        self.latencies_s[0] = self.latencies_s[0].max(now.seconds_since(track.time));
    }

    /// Returns the domains of all tracks so far, or `None` before the first.
    pub fn get_domains(&self) -> Option<DomainSet> {
        self.domains
    }

    /// Returns the median interval, which missed scans do not lengthen.
    pub fn estimate_scan_period_s(&self) -> Option<f64> {
        let mut intervals_s = Vec::from(self.intervals_s.clone());
        intervals_s.sort_by(f64::total_cmp);
        (intervals_s.len() >= MIN_INTERVAL_COUNT)
            .then(|| intervals_s[intervals_s.len() / 2].min(MAX_SCAN_PERIOD_S))
    }

    pub fn estimate_latency_s(&self) -> f64 {
        self.latencies_s[0].max(self.latencies_s[1]).min(MAX_LATENCY_S)
    }
}
