//! One interface of this node: its pacing, its queue in the driver, and its round-trip time.

use std::collections::VecDeque;

use trackmesh_types::LinkConfig;

use crate::{
    peer::PeerKey,
    seal::SEAL_OVERHEAD_BYTES,
    time::{MILLISECOND, Micros, SECOND},
};

/// What the layers below add to each frame.
const LINK_OVERHEAD_BYTES: usize = 40;
/// Packets wait in the mesh, where priorities apply, once this much airtime is queued below it.
const MAX_QUEUED_AIRTIME: Micros = 3 * MILLISECOND;
const MAX_TRACKED_FRAMES: usize = 1024;

/// A frame that the driver may still hold.
pub struct QueuedFrame {
    pub stamp: Micros,
    airtime: Micros,
    /// Set if the frame awaits an acknowledgement.
    pub peer: Option<PeerKey>,
}

pub struct Medium {
    config: LinkConfig,
    /// When the frames sent so far will have left, if nothing is received meanwhile.
    paced_until: Micros,
    queued_frames: VecDeque<QueuedFrame>,
    /// The lower quartile of the round-trip time without airtime, over all links.
    round_trip: Option<Micros>,
    /// The longest wait of a frame in the driver's queue since `update_queue_delay`.
    peak_wait: Micros,
    /// The usual `peak_wait` of a cycle.
    pub queue_delay: Micros,
    /// The wait of the frame that left last, and when it left.
    last_departure: (Micros, Micros),
}

impl Medium {
    pub fn new(config: LinkConfig) -> Self {
        Self {
            config,
            paced_until: 0,
            queued_frames: VecDeque::new(),
            round_trip: None,
            peak_wait: 0,
            queue_delay: 0,
            last_departure: (0, 0),
        }
    }

    pub fn get_body_capacity(&self) -> usize {
        self.config.mtu_bytes.saturating_sub(SEAL_OVERHEAD_BYTES)
    }

    pub fn get_airtime(&self, body_bytes: usize) -> Micros {
        let bit_count = 8 * (body_bytes + SEAL_OVERHEAD_BYTES + LINK_OVERHEAD_BYTES);
        ((bit_count as f64 * 1e6 / self.config.rate_bit_s) as Micros).clamp(1, SECOND)
    }

    pub fn get_full_airtime(&self) -> Micros {
        self.get_airtime(self.get_body_capacity())
    }

    pub fn get_round_trip(&self) -> Micros {
        self.round_trip.unwrap_or(20 * MILLISECOND)
    }

    /// Returns a time within which an idle neighbour's acknowledgement arrives, airtime apart.
    pub fn get_idle_timeout(&self) -> Micros {
        self.get_round_trip() * 3 / 2 + MILLISECOND
    }

    pub fn record_round_trip(&mut self, sample: Micros) {
        let sample = sample.clamp(100, 2 * SECOND);
        let estimate = self.round_trip.get_or_insert(sample);
        // Three steps up balance one step down. A long wait in a queue says nothing of the link.
        if sample < *estimate {
            *estimate -= (*estimate * 3 / 64).max((*estimate - sample) / 4);
        } else {
            *estimate += *estimate / if sample < *estimate * 2 { 64 } else { 512 } + 1;
        }
    }

    pub fn record_transmission(
        &mut self,
        stamp: Micros,
        frame_bytes: usize,
        peer: Option<PeerKey>,
    ) {
        let airtime = self.get_airtime(frame_bytes.saturating_sub(SEAL_OVERHEAD_BYTES));
        self.paced_until = self.paced_until.max(stamp) + airtime;
        if self.queued_frames.len() == MAX_TRACKED_FRAMES {
            self.queued_frames.pop_front();
        }
        self.queued_frames.push_back(QueuedFrame { stamp, airtime, peer });
    }

    /// Returns the earliest time at which the radio can start on a frame that it is given now.
    pub fn get_departure_time(&self, now: Micros) -> Micros {
        self.paced_until.max(now)
    }

    /// Forgets the frames that have left, given that the driver still holds `depth` frames.
    pub fn record_queue_depth(&mut self, now: Micros, depth: usize) {
        let departed_count = self.queued_frames.len().saturating_sub(depth);
        self.queued_frames.drain(..departed_count);
        if let Some(oldest) = self.queued_frames.front() {
            let wait = (now - oldest.stamp).max(0);
            self.peak_wait = self.peak_wait.max(wait);
            self.last_departure = (wait, now);
        }
    }

    pub fn get_queued_frames(&self) -> impl Iterator<Item = &QueuedFrame> {
        self.queued_frames.iter()
    }

    /// Returns until when frames that have arrived may still be queued for the half-duplex radio.
    pub fn get_backlog(&self) -> (Micros, Micros) {
        self.last_departure
    }

    /// Call this once a cycle.
    pub fn update_queue_delay(&mut self) {
        let peak_wait = std::mem::take(&mut self.peak_wait);
        self.queue_delay +=
            (peak_wait - self.queue_delay) / if peak_wait > self.queue_delay { 2 } else { 4 };
    }

    /// Returns the earliest time at which a frame with packets may be handed to the driver.
    pub fn get_next_send_time(&self, now: Micros) -> Micros {
        let limit = MAX_QUEUED_AIRTIME.max(self.get_full_airtime() * 3 / 2);
        let queued_airtime: Micros = self.queued_frames.iter().map(|frame| frame.airtime).sum();
        if self.paced_until - now < limit && queued_airtime < limit * 2 {
            return now;
        }
        // Wakes when a third of the queue is left, and then sends several frames at once.
        (self.paced_until - limit / 3).max(now + limit / 3)
    }
}
