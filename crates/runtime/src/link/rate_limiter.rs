//! Limits an interface to its configured rate, so that the queue forms where the node can see it.

use std::{collections::VecDeque, time::Duration};

use trackmesh_types::{Frame, Instant, LinkConfig, SendQueue};

/// How far the limiter may run ahead of the interface. This absorbs the lateness of wake-ups, and
/// lets one wake-up send several frames.
const BURST: Duration = Duration::from_millis(2);

pub struct RateLimiter {
    link: LinkConfig,
    capacity_frames: usize,
    queue: VecDeque<Frame>,
    /// When the interface will have sent every frame that has left `queue`.
    idle_time: Instant,
}

impl RateLimiter {
    pub fn new(link: LinkConfig, capacity_frames: usize) -> Self {
        Self { link, capacity_frames, queue: VecDeque::new(), idle_time: Instant(0) }
    }

    /// Drops `frame` if the queue is full.
    pub fn push_frame(&mut self, frame: Frame) {
        if self.queue.len() < self.capacity_frames {
            self.queue.push_back(frame);
        }
    }

    /// Returns the next frame that may be sent at `now`.
    pub fn poll_frame(&mut self, now: Instant) -> Option<Frame> {
        if self.idle_time > now + BURST {
            return None;
        }
        let frame = self.queue.pop_front()?;
        let airtime =
            Duration::from_secs_f64(self.link.compute_airtime_us(frame.bytes.len()) / 1e6);
        self.idle_time = self.idle_time.max(now) + airtime;
        Some(frame)
    }

    pub fn get_queue(&self) -> SendQueue {
        SendQueue { depth: self.queue.len(), last_departure: self.idle_time }
    }

    pub fn next_deadline(&self) -> Instant {
        if self.queue.is_empty() {
            return Instant::NEVER;
        }
        Instant(self.idle_time.0.saturating_sub(BURST.as_micros() as u64 / 2))
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{FrameKind, Interface};

    use super::*;

    #[test]
    fn a_full_queue_drains_at_the_configured_rate() {
        let mut limiter = RateLimiter::new(LinkConfig::new(8e6, 1200), 100);
        let bytes = vec![0; 1000 - LinkConfig::HEADER_BYTES];
        let frame =
            Frame { interface: Interface::Radio, receiver: None, kind: FrameKind::Data, bytes };
        (0..150).for_each(|_| limiter.push_frame(frame.clone()));
        let start = Instant(5_000_000);
        let (mut now, mut sent_count) = (start, 0);
        while limiter.get_queue().depth > 0 {
            now = now.max(limiter.next_deadline());
            sent_count += std::iter::from_fn(|| limiter.poll_frame(now)).count();
        }
        assert_eq!(sent_count, 100);
        // The last frame starts after 99 airtimes of 1 ms, less the burst.
        assert!((97..=99).contains(&(now - start).as_millis()), "{:?}", now - start);
    }
}
