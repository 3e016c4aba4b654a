//! Measures the latency and the scan period of a sensor, and notes the kinds of its tracks.

use std::collections::VecDeque;

use trackmesh_types::{Domain, DomainSet, LocalTrack, UnixTime};

/// With `MAX_LATENCY_S`, it bounds the age of a current track to what fusion can predict over.
pub const MAX_SCAN_PERIOD_S: f64 = 12.0;
pub const MAX_LATENCY_S: f64 = 15.0;
/// The longest interval between the updates of two successive scans, with their jitter.
pub const MAX_SCAN_INTERVAL_S: f64 = MAX_SCAN_PERIOD_S + 1.0;
const MIN_INTERVAL_COUNT: usize = 3;
const MAX_INTERVAL_COUNT: usize = 64;
/// An update that advances the time of a track by less repeats its last observation.
const MIN_INTERVAL_S: f64 = 0.3;
/// The latency is the largest of the current and the previous window of this length.
const LATENCY_WINDOW_S: f64 = 15.0;
/// One gap in the input lengthens an interval of every track, so a longer median interval is the scan
/// period only once it has lasted for this many scans.
const CONFIRMATION_SCAN_COUNT: usize = 3;
/// Updates that are over this share of the median interval apart belong to different scans.
const MIN_SCAN_SHARE: f64 = 0.75;
/// A silence is a gap in the input if it exceeds the usual one, and `MIN_SILENCE_S`, by this factor.
const GAP_FACTOR: f64 = 1.5;
const MIN_SILENCE_S: f64 = 1.0;

#[derive(Default)]
pub struct ProfileObserver {
    domains: Option<DomainSet>,
    pub has_altitude: bool,
    intervals_s: VecDeque<f64>,
    /// The median of `intervals_s` at the start of each of the last scans, newest first.
    scan_medians_s: VecDeque<f64>,
    scan_start: UnixTime,
    window_start: UnixTime,
    latencies_s: [f64; 2],
    /// The longest usual time between two updates of any tracks, in the windows of `latencies_s`.
    silences_s: [f64; 2],
    last_update_time: Option<UnixTime>,
    gap_end: UnixTime,
    /// The `last_update_time` before the last pause of this node.
    pause_start: Option<UnixTime>,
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
        domains.surface |= track.domain != Domain::Air;
        domains.air |= track.domain == Domain::Air;
        self.has_altitude |= track.altitude_m.is_some();
        self.detect_gap(now);
        // A repeated observation grows older with each copy, and says nothing about latency.
        let interval_s = previous_time.map(|time| track.time.seconds_since(time));
        let Some(interval_s) = interval_s.filter(|&interval_s| interval_s >= MIN_INTERVAL_S) else {
            return;
        };
        if previous_time > self.pause_start {
            self.add_interval(now, interval_s);
        }
        // An observation from within a gap may be a repetition too, of a message that was lost.
        if track.time < self.gap_end && self.gap_end <= now {
            return;
        }
        self.record_latency(now, now.seconds_since(track.time));
    }

    pub fn record_latency(&mut self, now: UnixTime, latency_s: f64) {
        if now.seconds_since(self.window_start).abs() > LATENCY_WINDOW_S {
            (self.window_start, self.latencies_s) = (now, [0.0, self.latencies_s[0]]);
            self.silences_s = [0.0, self.silences_s[0]];
        }
        self.latencies_s[0] = self.latencies_s[0].max(latency_s);
    }

    /// Records that updates were discarded unread, so that the next interval of a track is no scan.
    pub fn record_pause(&mut self) {
        self.pause_start = self.last_update_time;
    }

    fn detect_gap(&mut self, now: UnixTime) {
        let silence_s = now.seconds_since(self.last_update_time.replace(now).unwrap_or(now));
        let limit_s = match self.intervals_s.len() < MIN_INTERVAL_COUNT {
            true => GAP_FACTOR * MAX_SCAN_PERIOD_S,
            false => GAP_FACTOR * self.silences_s.into_iter().fold(MIN_SILENCE_S, f64::max),
        };
        if silence_s > limit_s {
            self.gap_end = now;
        }
        // A silence that recurs becomes usual step by step, as from a sender of batches.
        self.silences_s[0] = self.silences_s[0].max(silence_s.min(limit_s));
    }

    fn add_interval(&mut self, now: UnixTime, interval_s: f64) {
        let scan_s = self.scan_medians_s.front().map_or(0.0, |median_s| MIN_SCAN_SHARE * median_s);
        if now.seconds_since(self.scan_start).abs() >= scan_s
            && let Some(median_s) = self.compute_median_interval_s()
        {
            self.scan_start = now;
            self.scan_medians_s.push_front(median_s);
            self.scan_medians_s.truncate(CONFIRMATION_SCAN_COUNT);
        }
        self.intervals_s.push_front(interval_s);
        self.intervals_s.truncate(MAX_INTERVAL_COUNT);
    }

    /// Returns the domains of all tracks so far, or `None` before the first.
    pub fn get_domains(&self) -> Option<DomainSet> {
        self.domains
    }

    /// Returns the least median interval of the last scans, which neither misses nor a gap lengthen.
    pub fn estimate_scan_period_s(&self) -> Option<f64> {
        Some(self.scan_medians_s.iter().copied().fold(self.compute_median_interval_s()?, f64::min))
    }

    /// Returns the median of the last intervals, which a gap in the input lengthens too.
    pub fn compute_median_interval_s(&self) -> Option<f64> {
        let mut intervals_s = Vec::from(self.intervals_s.clone());
        intervals_s.sort_by(f64::total_cmp);
        (intervals_s.len() >= MIN_INTERVAL_COUNT)
            .then(|| intervals_s[intervals_s.len() / 2].min(MAX_SCAN_PERIOD_S))
    }

    pub fn estimate_latency_s(&self) -> f64 {
        self.latencies_s[0].max(self.latencies_s[1]).min(MAX_LATENCY_S)
    }
}
