//! The frames that the driver of one interface still holds, and what their waits say of the channel.

use std::collections::VecDeque;

use super::load::LoadMeter;
use crate::{
    peer_key::PeerKey,
    time::{LONG_AGO, MILLISECOND, Micros, SECOND},
};

const MAX_TRACKED_FRAMES: usize = 1024;
/// Frames that wait for two full frames and this long in one cycle, while their own radio is idle,
/// show that other senders use the same frequency.
const MIN_CONTENTION_TIME: Micros = 3 * MILLISECOND;
const CONTENTION_MEMORY: Micros = 10 * SECOND;

#[derive(Clone, Copy)]
pub struct QueuedFrame {
    pub stamp: Micros,
    pub airtime: Micros,
    /// Set if the frame awaits an acknowledgement.
    pub peer: Option<PeerKey>,
    pub is_broadcast_hello: bool,
    /// A datagram takes only airtime that is left over, so it is no load.
    pub is_datagram: bool,
}

/// A frame waited for `duration`, until `end` at least.
#[derive(Clone, Copy, Default)]
pub struct Wait {
    pub duration: Micros,
    pub end: Micros,
}

pub struct DriverQueue {
    frames: VecDeque<QueuedFrame>,
    full_airtime: Micros,
    polled_at: Micros,
    /// The airtime of the frames that arrived since `polled_at`.
    received_airtime: Micros,
    /// The part of `received_airtime` that datagrams took.
    pub datagram_airtime: Micros,
    /// The time in this cycle for which frames waited although this radio was idle.
    contention_time: Micros,
    contended_until: Micros,
    /// The decaying peak of the waits of broadcast hellos.
    hello_wait: Micros,
    pub last_wait: Wait,
    pub meter: LoadMeter,
}

impl DriverQueue {
    pub fn new(now: Micros, full_airtime: Micros) -> Self {
        Self {
            frames: VecDeque::new(),
            full_airtime,
            polled_at: now,
            received_airtime: 0,
            datagram_airtime: 0,
            contention_time: 0,
            contended_until: LONG_AGO,
            hello_wait: 0,
            last_wait: Wait::default(),
            meter: LoadMeter::new(now),
        }
    }

    pub fn push_frame(&mut self, frame: QueuedFrame) {
        self.contention_time -= frame.airtime;
        if !frame.is_datagram {
            self.meter.record_occupation(frame.stamp, frame.stamp + frame.airtime);
        }
        if self.frames.len() == MAX_TRACKED_FRAMES {
            self.frames.pop_front();
        }
        self.frames.push_back(frame);
    }

    pub fn record_reception(&mut self, airtime: Micros) {
        self.received_airtime += airtime;
    }

    /// Forgets the frames that have left, given that the driver still holds `depth` frames.
    /// Returns the one that left at `last_departure`, if it is among them.
    pub fn remove_departed_frames(
        &mut self,
        now: Micros,
        depth: usize,
        last_departure: Micros,
    ) -> Option<QueuedFrame> {
        let received_airtime = std::mem::take(&mut self.received_airtime);
        let polled_at = std::mem::replace(&mut self.polled_at, now);
        if let Some(oldest) = self.frames.front() {
            let end = if depth > 0 { now } else { last_departure };
            if !oldest.is_datagram {
                self.meter.record_occupation(oldest.stamp, end);
            }
            // A stall of this process also looks like a wait, so one long wait proves nothing.
            let max_wait = self.full_airtime * 3 / 2 + MILLISECOND;
            self.contention_time += ((end - polled_at).max(0) - received_airtime).min(max_wait);
            if self.contention_time > MIN_CONTENTION_TIME + 2 * self.full_airtime {
                if now >= self.contended_until {
                    tracing::debug!("the channel is contended");
                }
                self.contended_until = now + CONTENTION_MEMORY;
            }
        }
        let load_airtime = (received_airtime - std::mem::take(&mut self.datagram_airtime)).max(0);
        self.meter.record_occupation(now - load_airtime, now);
        self.frames.drain(..self.frames.len().saturating_sub(depth)).next_back()
    }

    /// Records that `frame` waited until `end` at least, and returns for how long.
    pub fn record_wait(&mut self, frame: QueuedFrame, end: Micros) -> Micros {
        let duration = (end - frame.stamp).max(0);
        if !frame.is_datagram {
            self.meter.record_frame_wait(duration);
        }
        self.last_wait = Wait { duration, end };
        if frame.is_broadcast_hello {
            self.hello_wait = self.hello_wait.max(duration);
        }
        duration
    }

    pub fn finish_cycle(&mut self) {
        self.contention_time = 0;
        self.hello_wait -= self.hello_wait / 4;
    }

    pub fn get_frames(&self) -> impl Iterator<Item = QueuedFrame> {
        self.frames.iter().copied()
    }

    pub fn get_queued_airtime(&self) -> Micros {
        self.frames.iter().map(|frame| frame.airtime).sum()
    }

    /// Returns whether frames have lately waited for other senders on the same frequency.
    pub fn is_contended(&self) -> bool {
        self.polled_at < self.contended_until
    }

    /// Returns whether other senders are probably waiting for the channel at `now`.
    pub fn has_rivals(&self, now: Micros) -> bool {
        let Wait { duration, end } = self.last_wait;
        self.is_contended() && duration > self.full_airtime && now < end + 8 * duration
    }

    /// Returns the last wait, less the time since.
    pub fn get_recent_wait(&self, now: Micros) -> Micros {
        (self.last_wait.duration - (now - self.last_wait.end)).max(0)
    }

    /// Returns how long a hello that is sent at `now` may wait.
    pub fn get_hello_delay(&self, now: Micros) -> Micros {
        self.hello_wait.max(self.get_recent_wait(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the verdict after `frame_count` short frames that each wait for 20 ms.
    fn detect_contention(frame_count: Micros, received_airtime: Micros) -> bool {
        let mut queue = DriverQueue::new(0, MILLISECOND);
        for stamp in (0..frame_count).map(|index| index * 100 * MILLISECOND) {
            queue.push_frame(QueuedFrame {
                stamp,
                airtime: 100,
                peer: None,
                is_broadcast_hello: false,
                is_datagram: false,
            });
            queue.record_reception(received_airtime);
            queue.remove_departed_frames(stamp + 100 * MILLISECOND, 0, stamp + 20 * MILLISECOND);
        }
        queue.is_contended()
    }

    #[test]
    fn only_repeated_waits_of_an_idle_radio_show_contention() {
        assert!(detect_contention(3, 0));
        assert!(!detect_contention(1, 0));
        assert!(!detect_contention(3, 20 * MILLISECOND));
    }
}
