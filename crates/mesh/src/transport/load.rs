//! Measures how busy the channel is, from the depth of the send queue and the frames that arrive.
//!
//! A radio is occupied while it sends, receives or has a frame that waits for the channel. The
//! time for which the busiest radio of a neighbourhood is occupied reaches the whole cycle when
//! that neighbourhood is saturated, whether or not its radios share a frequency.

use trackmesh_wire::messages::frame::LoadReport;

use crate::time::{LONG_AGO, MILLISECOND, Micros, SECOND, encode_age};

#[derive(Clone, Copy, Default)]
struct Interval {
    duration: Micros,
    busy_time: Micros,
    packet_wait: Micros,
    frame_wait: Micros,
}

pub struct LoadMeter {
    /// The running interval, and the one before it.
    intervals: [Interval; 2],
    started_at: Micros,
    /// Time before this is not counted again.
    counted_until: Micros,
    pub report: LoadReport,
}

impl LoadMeter {
    pub fn new(now: Micros) -> Self {
        Self {
            intervals: Default::default(),
            started_at: now,
            counted_until: LONG_AGO,
            report: LoadReport::default(),
        }
    }

    /// Records that the radio was occupied from `start` to `end`.
    pub fn record_occupation(&mut self, start: Micros, end: Micros) {
        self.intervals[0].busy_time += (end - start.max(self.counted_until)).max(0);
        self.counted_until = self.counted_until.max(end);
    }

    /// Replaces the occupations of the running interval by another measurement.
    pub fn set_busy_time(&mut self, busy_time: Micros) {
        self.intervals[0].busy_time = busy_time;
    }

    pub fn record_packet_wait(&mut self, wait: Micros) {
        self.intervals[0].packet_wait = self.intervals[0].packet_wait.max(wait);
    }

    pub fn record_frame_wait(&mut self, wait: Micros) {
        self.intervals[0].frame_wait = self.intervals[0].frame_wait.max(wait);
    }

    /// Updates `report`. Call this twice a cycle.
    pub fn finish_interval(&mut self, now: Micros) {
        self.intervals[0].duration = now - std::mem::replace(&mut self.started_at, now);
        let [new, old] = self.intervals;
        self.intervals = [Interval::default(), new];
        let duration = (new.duration + old.duration).max(SECOND - 100 * MILLISECOND);
        let delay = new.packet_wait.max(old.packet_wait) + new.frame_wait.max(old.frame_wait);
        self.report = LoadReport {
            busy_share: ((new.busy_time + old.busy_time) * 255 / duration).min(255) as u8,
            queue_delay_ms: encode_age(delay),
            ..self.report
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_occupations_count_once_and_expire_after_a_cycle() {
        let mut meter = LoadMeter::new(0);
        meter.record_occupation(0, 150 * MILLISECOND);
        meter.record_occupation(100 * MILLISECOND, 200 * MILLISECOND);
        meter.record_packet_wait(30 * MILLISECOND);
        meter.record_frame_wait(10 * MILLISECOND);
        [1, 2].into_iter().for_each(|index| meter.finish_interval(index * SECOND / 2));
        assert_eq!(
            meter.report,
            LoadReport { busy_share: 51, path_busy_share: 0, queue_delay_ms: 40 }
        );
        meter.finish_interval(3 * SECOND / 2);
        assert_eq!(meter.report, LoadReport::default());
    }
}
