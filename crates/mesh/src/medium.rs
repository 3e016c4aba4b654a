//! One interface of this node: its pacing, its queue in the driver, and its round-trip time.

use std::collections::VecDeque;

use smallvec::SmallVec;
use trackmesh_types::{Frame, FrameKind, Interface, LinkConfig};

use crate::{
    load::LoadMeter,
    peer::PeerKey,
    seal::SEAL_OVERHEAD_BYTES,
    time::{LONG_AGO, MILLISECOND, Micros, SECOND},
};

/// What the layers below add to each frame.
const LINK_OVERHEAD_BYTES: usize = 40;
/// Packets wait in the mesh, where priorities apply, once this much airtime is queued below it.
const MAX_QUEUED_AIRTIME: Micros = 3 * MILLISECOND;
const MAX_USUAL_STALL: Micros = 50 * MILLISECOND;
const MAX_STALL: Micros = 400 * MILLISECOND;
/// The least queue that is expected at any radio during a burst, in full frames.
const BURST_QUEUE_FRAMES: Micros = 4;
/// Frames that wait this long in one cycle, for no traffic of their own radio, show contention.
const MIN_CONTENTION_TIME: Micros = 3 * MILLISECOND;
const CONTENTION_MEMORY: Micros = 10 * SECOND;
/// The backbone delivers a hundred frames in this time, which share a few acknowledgements.
const BACKBONE_ACK_DELAY: Micros = MILLISECOND / 2;
const ACK_REPEAT_DELAY: Micros = 3 * MILLISECOND;
const MAX_TRACKED_FRAMES: usize = 1024;

/// Short slots cover the tracks at the start of a cycle, and long ones cover the rest.
const SHORT_SLOT_COUNT: Micros = 16;
const LONG_SLOT_COUNT: Micros = 8;
const PROFILE_SLOT_COUNT: usize = (SHORT_SLOT_COUNT + LONG_SLOT_COUNT) as usize;

/// How long frames queue for a radio in each slot of a cycle. Traffic repeats from
/// cycle to cycle, so a sender can tell from it a frame that is lost from one that is waiting.
#[derive(Clone, Copy, Default)]
pub struct QueueProfile {
    /// In units of [`Medium::get_profile_unit`].
    delays: [u8; PROFILE_SLOT_COUNT],
}

impl QueueProfile {
    pub fn encode(&self) -> SmallVec<[u8; PROFILE_SLOT_COUNT]> {
        let length = self.delays.iter().rposition(|&delay| delay > 0).map_or(0, |index| index + 1);
        self.delays[..length].into()
    }

    pub fn decode(bytes: &[u8]) -> Self {
        Self { delays: std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0)) }
    }
}

/// A frame that the driver may still hold.
pub struct QueuedFrame {
    pub stamp: Micros,
    airtime: Micros,
    /// Set if the frame awaits an acknowledgement.
    pub peer: Option<PeerKey>,
    is_hello: bool,
}

pub struct Medium {
    pub interface: Interface,
    pub config: LinkConfig,
    /// When the frames sent so far will have left, if nothing is received meanwhile.
    paced_until: Micros,
    queued_frames: VecDeque<QueuedFrame>,
    /// The lower quartile of the round-trip time without airtime, over all links.
    round_trip: Option<Micros>,
    /// The mean and the decaying peak of the delays of acknowledgements that no queue explains,
    /// over all links. They come from peers whose processors are overloaded.
    mean_stall: Micros,
    peak_stall: Micros,
    /// The longest wait in the driver's queue, by the slot in which it began, in this cycle.
    peak_waits: [Micros; PROFILE_SLOT_COUNT],
    smoothed_waits: [Micros; PROFILE_SLOT_COUNT],
    pub queue_profile: QueueProfile,
    /// The network time minus the local time, which gives the phase of the cycle.
    pub clock_offset: Micros,
    full_airtime: Micros,
    /// The airtime of the tracks that this radio has sent and received in this cycle.
    track_airtime: Micros,
    /// The usual `track_airtime` of a cycle.
    pub load: Micros,
    /// Until then every radio is expected to have a queue, whatever its profile says.
    pub burst_until: Micros,
    /// The wait of the frame that left last, and when it left.
    last_departure: (Micros, Micros),
    /// The airtime of the frames that arrived since `record_queue`.
    received_airtime: Micros,
    pub meter: LoadMeter,
    /// The time in this cycle for which frames waited although this radio was idle.
    contention_time: Micros,
    /// Until then the channel counts as shared with other senders.
    contended_until: Micros,
    polled_at: Micros,
    /// The decaying peak of the time that broadcast hellos wait in the driver.
    hello_wait: Micros,
}

impl Medium {
    pub fn new(now: Micros, interface: Interface, config: LinkConfig) -> Self {
        let mut medium = Self {
            interface,
            config,
            paced_until: 0,
            queued_frames: VecDeque::new(),
            round_trip: None,
            mean_stall: 0,
            peak_stall: 0,
            peak_waits: [0; PROFILE_SLOT_COUNT],
            smoothed_waits: [0; PROFILE_SLOT_COUNT],
            queue_profile: QueueProfile::default(),
            clock_offset: 0,
            full_airtime: 0,
            track_airtime: 0,
            load: 0,
            burst_until: LONG_AGO,
            last_departure: (0, 0),
            received_airtime: 0,
            contention_time: 0,
            contended_until: LONG_AGO,
            polled_at: now,
            hello_wait: 0,
            meter: LoadMeter::new(now),
        };
        medium.full_airtime = medium.get_airtime(medium.get_body_capacity());
        medium
    }

    pub fn get_body_capacity(&self) -> usize {
        self.config.mtu_bytes.saturating_sub(SEAL_OVERHEAD_BYTES)
    }

    pub fn get_airtime(&self, body_bytes: usize) -> Micros {
        let bit_count = 8 * (body_bytes + SEAL_OVERHEAD_BYTES + LINK_OVERHEAD_BYTES);
        ((bit_count as f64 * 1e6 / self.config.rate_bit_s) as Micros).clamp(1, SECOND)
    }

    /// Returns the number of bytes that the medium carries in `duration`.
    pub fn count_bytes(&self, duration: Micros) -> usize {
        (self.config.rate_bit_s * duration as f64 / 8e6) as usize
    }

    pub fn get_full_airtime(&self) -> Micros {
        self.full_airtime
    }

    pub fn get_round_trip(&self) -> Micros {
        self.round_trip.unwrap_or(20 * MILLISECOND)
    }

    /// Returns a time within which an idle neighbour's acknowledgement arrives, airtime apart.
    pub fn get_idle_timeout(&self) -> Micros {
        self.get_round_trip() * 3 / 2 + MILLISECOND / 2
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

    pub fn record_stall(&mut self, stall: Micros) {
        self.mean_stall += (stall - self.mean_stall) / 16;
        self.peak_stall = self.peak_stall.max(stall);
    }

    /// Returns by how much a live peer's acknowledgement is often late.
    pub fn get_usual_stall(&self) -> Micros {
        (self.mean_stall * 2).min(MAX_USUAL_STALL)
    }

    /// Returns by how much a live peer's acknowledgement can be late.
    pub fn get_longest_stall(&self) -> Micros {
        (self.peak_stall * 3).min(MAX_STALL)
    }

    pub fn record_transmission(&mut self, stamp: Micros, frame: &Frame, peer: Option<PeerKey>) {
        let airtime = self.get_airtime(frame.bytes.len().saturating_sub(SEAL_OVERHEAD_BYTES));
        let is_hello = frame.receiver.is_none() && frame.kind != FrameKind::Ack;
        self.contention_time -= airtime;
        self.paced_until = self.paced_until.max(stamp) + airtime;
        self.meter.record_occupation(stamp, self.paced_until);
        if self.queued_frames.len() == MAX_TRACKED_FRAMES {
            self.queued_frames.pop_front();
        }
        self.queued_frames.push_back(QueuedFrame { stamp, airtime, peer, is_hello });
    }

    /// Returns the earliest time at which the radio can start on a frame that it is given now.
    pub fn get_departure_time(&self, now: Micros) -> Micros {
        self.paced_until.max(now)
    }

    pub fn record_reception(&mut self, frame_bytes: usize) {
        self.received_airtime += self.get_airtime(frame_bytes.saturating_sub(SEAL_OVERHEAD_BYTES));
    }

    /// Forgets the frames that have left, given that the driver still holds `depth` frames.
    /// Returns the one that left at `last_departure`, if it is among them.
    pub fn record_queue(
        &mut self,
        now: Micros,
        depth: usize,
        last_departure: Micros,
    ) -> Option<QueuedFrame> {
        let (last_departure, received_airtime) =
            (last_departure.min(now), std::mem::take(&mut self.received_airtime));
        let polled_at = std::mem::replace(&mut self.polled_at, now);
        if let Some(oldest) = self.queued_frames.front() {
            let end = if depth > 0 { now } else { last_departure };
            self.meter.record_occupation(oldest.stamp, end);
            self.contention_time += (end - polled_at).max(0) - received_airtime;
            if self.contention_time > MIN_CONTENTION_TIME + 2 * self.full_airtime {
                self.contended_until = now + CONTENTION_MEMORY;
            }
        }
        self.meter.record_occupation(now - received_airtime, now);
        let departed_count = self.queued_frames.len().saturating_sub(depth);
        let last = self.queued_frames.drain(..departed_count).next_back();
        if let Some(last) = &last {
            self.record_wait(last_departure - last.airtime, last.stamp, last.is_hello);
        }
        if let Some(oldest) = self.queued_frames.front() {
            self.record_wait(now, oldest.stamp, oldest.is_hello);
        }
        last
    }

    /// Records that the frame with `stamp` waited in the driver until `end` at least.
    fn record_wait(&mut self, end: Micros, stamp: Micros, is_hello: bool) {
        let (wait, slot) = ((end - stamp).max(0), self.find_slot(stamp));
        if let Some(peak) = self.peak_waits.get_mut(slot) {
            *peak = wait.max(*peak);
        }
        self.meter.record_frame_wait(wait);
        self.last_departure = (wait, end);
        if is_hello {
            self.hello_wait = self.hello_wait.max(wait);
        }
    }

    /// Returns whether frames have lately waited for other senders on the same frequency.
    pub fn is_contended(&self) -> bool {
        self.polled_at < self.contended_until
    }

    /// Returns how long an acknowledgement waits for others to share its frame.
    pub fn get_ack_delay(&self, now: Micros) -> Micros {
        match self.interface {
            Interface::Backbone => BACKBONE_ACK_DELAY,
            Interface::Radio if self.is_contended() => {
                self.estimate_own_delay(now) * (40 as i64) / 100
            }
            Interface::Radio => (0 as i64),
        }
    }

    pub fn get_ack_repeat_delay(&self, now: Micros) -> Micros {
        ACK_REPEAT_DELAY.max(self.get_ack_delay(now) * 5 / 4)
    }

    /// Returns how long a hello that is sent now may wait in the driver.
    pub fn get_hello_delay(&self, now: Micros) -> Micros {
        self.hello_wait.max(self.get_recent_wait(now))
    }

    /// Returns the wait of the last frame, less the time since.
    pub fn get_recent_wait(&self, now: Micros) -> Micros {
        let (wait, measured_at) = self.last_departure;
        (wait - (now - measured_at)).max(0)
    }

    pub fn get_queued_frames(&self) -> impl Iterator<Item = &QueuedFrame> {
        self.queued_frames.iter()
    }

    /// Returns until when frames that have arrived may still be queued for the half-duplex radio.
    pub fn get_backlog(&self) -> (Micros, Micros) {
        self.last_departure
    }

    pub fn record_track_airtime(&mut self, airtime: Micros) {
        self.track_airtime += airtime;
    }

    /// Updates the load and the queue profile. Call this once a cycle.
    pub fn finish_cycle(&mut self) {
        // The gain is low, because the senders that avoid a loaded radio react seconds later.
        self.load += (std::mem::take(&mut self.track_airtime) - self.load) / 8;
        self.contention_time = 0;
        self.hello_wait -= self.hello_wait / 4;
        self.peak_stall -= self.peak_stall / 4;
        self.mean_stall -= self.mean_stall / 4;
        let unit = self.get_profile_unit();
        let peak_waits = std::mem::take(&mut self.peak_waits);
        for ((smoothed, peak), delay) in
            self.smoothed_waits.iter_mut().zip(peak_waits).zip(&mut self.queue_profile.delays)
        {
            // Timeouts follow the start and the end of an overload at once, but not single spikes.
            let has_started = peak > *smoothed * 2 + 20 * self.full_airtime;
            let has_ended = *smoothed > peak * 4 + 4 * self.full_airtime;
            let gain_percent = if has_started || has_ended { 75 } else { 30 };
            *smoothed += (peak - *smoothed) * gain_percent / 100;
            *delay = (*smoothed / unit).min(u8::MAX.into()) as u8;
        }
    }

    /// Returns how long a frame that is sent at `time` is expected to queue for a radio.
    pub fn get_queue_delay(&self, profile: &QueueProfile, time: Micros) -> Micros {
        let slot = self.find_slot(time + self.get_round_trip() / 2);
        let delay = profile.delays.get(slot).map_or(0, |&delay| Micros::from(delay));
        let min_frame_count = if time < self.burst_until { BURST_QUEUE_FRAMES } else { 0 };
        (delay * self.get_profile_unit()).max(min_frame_count * self.full_airtime)
    }

    /// Returns how long a frame that is sent now is expected to queue for this radio.
    pub fn estimate_own_delay(&self, now: Micros) -> Micros {
        self.get_queue_delay(&self.queue_profile, now)
            .max(self.get_recent_wait(now) - MAX_QUEUED_AIRTIME)
    }

    fn get_profile_unit(&self) -> Micros {
        (self.full_airtime / 3).max(MILLISECOND)
    }

    fn find_slot(&self, time: Micros) -> usize {
        let slot_length =
            (self.full_airtime * 12).clamp(12 * MILLISECOND, SECOND / SHORT_SLOT_COUNT);
        let phase = time.saturating_add(self.clock_offset).rem_euclid(SECOND);
        let short_span = SHORT_SLOT_COUNT * slot_length;
        if phase < short_span {
            (phase / slot_length) as usize
        } else {
            (SHORT_SLOT_COUNT + (phase - short_span) * LONG_SLOT_COUNT / (SECOND - short_span))
                as usize
        }
    }

    /// Returns the earliest time at which a frame with packets may be handed to the driver.
    pub fn get_next_send_time(&self, now: Micros) -> Micros {
        let limit = MAX_QUEUED_AIRTIME.max(self.get_full_airtime() * 3 / 2);
        let queued_airtime: Micros = self.queued_frames.iter().map(|frame| frame.airtime).sum();
        let share = if self.is_contended() { (50 as i64) } else { (0 as i64) };
        if share > 0 {
            let is_free = queued_airtime < self.full_airtime * share / 100;
            return if is_free {
                now
            } else {
                self.paced_until.max(now + self.full_airtime.max(MILLISECOND))
            };
        }
        if self.paced_until - now < limit && queued_airtime < limit * 2 {
            return now;
        }
        // Wakes when a third of the queue is left, and then sends several frames at once.
        (self.paced_until - limit / 3).max(now + limit / 3)
    }
}
