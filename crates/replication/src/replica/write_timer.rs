//! Measures how long the writes of the log take, also while a sync has not returned.

use std::time::Duration;

use trackmesh_types::Instant;

use crate::peers::DiskSpeed;

const SLOW_WRITE_DURATION: Duration = Duration::from_millis(500);
/// A picture can be 1.2 s old at its proposal, and a node serves none that is over 2.8 s old.
const STALLED_WRITE_DURATION: Duration = Duration::from_millis(1600);
/// The limit for an unfinished write. The grace period of `Replica::has_majority` follows it, and
/// outlasts `STALLED_WRITE_DURATION`.
const STALLED_WAIT_DURATION: Duration = Duration::from_secs(1);
/// Longer than a cycle, so that a probe delays no picture on a disk that is only slow.
const SLOW_PROBE_DELAY: Duration = Duration::from_millis(1100);
const MIN_PROBE_BACKOFF: Duration = Duration::from_secs(8);
const MAX_PROBE_BACKOFF: Duration = Duration::from_secs(32);

#[derive(Default)]
pub(super) struct WriteTimer {
    /// As of the last tick or write.
    pub speed: DiskSpeed,
    last_duration: Duration,
    /// Set while a write is queued or running. The disk can also block in a job without writes.
    waiting_since: Option<Instant>,
    /// Set while a disk job has writes of the log.
    pub started_at: Option<Instant>,
    /// The last write had no entries, and ended a stall.
    has_passed_probe: bool,
    probe_backoff: Duration,
    next_probe_at: Instant,
}

impl WriteTimer {
    pub fn record_waiting_write(&mut self, now: Instant) {
        self.waiting_since.get_or_insert(now);
    }

    /// Returns whether the finished disk job had writes of the log.
    pub fn finish_job(&mut self, now: Instant, has_synced_entries: bool) -> bool {
        let Some(started_at) = self.started_at.take() else { return false };
        let was_stalled = self.last_duration > STALLED_WRITE_DURATION;
        (self.last_duration, self.waiting_since) = (now - started_at, None);
        let is_stalled = self.last_duration > STALLED_WRITE_DURATION;
        if !is_stalled {
            self.next_probe_at = now + SLOW_PROBE_DELAY;
        }
        if has_synced_entries && !is_stalled {
            self.probe_backoff = Duration::ZERO;
        } else if is_stalled && self.has_passed_probe {
            // The disk is slow only with data, and each false result of a probe costs pictures.
            self.probe_backoff =
                (self.probe_backoff * 2).clamp(MIN_PROBE_BACKOFF, MAX_PROBE_BACKOFF);
            self.next_probe_at = now + self.probe_backoff;
        }
        self.has_passed_probe = was_stalled && !is_stalled && !has_synced_entries;
        self.update_speed(now);
        true
    }

    pub fn update_speed(&mut self, now: Instant) {
        let wait_duration = self.waiting_since.map_or(Duration::ZERO, |since| now - since);
        self.speed = if self.last_duration > STALLED_WRITE_DURATION
            || wait_duration > STALLED_WAIT_DURATION
        {
            DiskSpeed::Stalled
        } else if self.last_duration.max(wait_duration) > SLOW_WRITE_DURATION {
            DiskSpeed::Slow
        } else {
            DiskSpeed::Fast
        };
    }

    /// Returns whether to measure the disk with an empty write. While nothing can be committed, no
    /// picture is proposed, so no other write would show that the disk is fast again.
    pub fn is_probe_due(&self, now: Instant) -> bool {
        self.last_duration > SLOW_WRITE_DURATION && now >= self.next_probe_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_is_slow_only_with_data_is_probed_with_backoff() {
        let (mut timer, mut now) = (WriteTimer::default(), Instant(0));
        for backoff_s in [0, 8, 16, 32, 32] {
            timer.started_at = Some(now);
            now = now + Duration::from_secs(3);
            timer.finish_job(now, true);
            let is_due = |&delay_s: &u64| timer.is_probe_due(now + Duration::from_secs(delay_s));
            assert_eq!((timer.speed, (0..60).find(is_due)), (DiskSpeed::Stalled, Some(backoff_s)));
            now = now + Duration::from_secs(backoff_s);
            timer.started_at = Some(now);
            timer.finish_job(now, false);
            assert_eq!((timer.speed, timer.is_probe_due(now)), (DiskSpeed::Fast, false));
        }
    }
}
