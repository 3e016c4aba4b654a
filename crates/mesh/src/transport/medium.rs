//! One interface of this node: its rate limit, its queue in the driver, and its round-trip time.

use smallvec::SmallVec;
use trackmesh_types::{ChannelModel, Frame, FrameKind, Interface, LinkConfig};
use trackmesh_wire::messages::frame::COMBINING_OVERHEAD_BYTES;

use super::{
    access::RandomAccess,
    driver_queue::{DriverQueue, QueuedFrame, Wait},
};
use crate::{
    peer_key::PeerKey,
    session::seal::SEAL_OVERHEAD_BYTES,
    time::{LONG_AGO, MILLISECOND, Micros, SECOND},
};

/// Packets wait in the mesh, where priorities apply, once this much airtime is queued below it.
const MAX_QUEUED_AIRTIME: Micros = 3 * MILLISECOND;
/// What slots, collisions and the overhead of frames leave of the rate of a CSMA channel.
const CSMA_EFFICIENCY: f64 = 0.14;
const MAX_USUAL_STALL: Micros = 50 * MILLISECOND;
const MAX_STALL: Micros = 400 * MILLISECOND;
/// The least queue that is expected at any radio during a burst, in full frames.
const BURST_QUEUE_FRAMES: Micros = 4;
/// The backbone delivers a hundred frames in this time, which share a few acknowledgements.
const BACKBONE_ACK_DELAY: Micros = MILLISECOND / 2;
/// On a busy radio a repeated acknowledgement waits, so that it can serve the next frame too.
const MAX_ACK_REPEAT_DELAY: Micros = 3 * MILLISECOND;
/// On a contended channel, new traffic pauses for this many times the wait of the last frame, but
/// at most for the airtime of `MAX_BACKOFF_FRAMES`.
const BACKOFF_FACTOR: Micros = 4;
const MAX_BACKOFF_FRAMES: Micros = 30;
/// Backbone echoes that exceed twice the round-trip estimate by `MIN_DELAY_STEP` replace it, after
/// `DELAY_STEP_DURATION` and `DELAY_STEP_SAMPLE_COUNT` samples.
const MIN_DELAY_STEP: Micros = 50 * MILLISECOND;
const DELAY_STEP_DURATION: Micros = SECOND / 2;
const DELAY_STEP_SAMPLE_COUNT: usize = 5;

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

/// Consecutive echoes with nearly equal round-trip times.
struct EchoSeries {
    started_at: Micros,
    first_sample: Micros,
    sample_count: usize,
}

pub struct Medium {
    pub interface: Interface,
    pub config: LinkConfig,
    /// When the frames sent so far will have left, if nothing is received meanwhile.
    rate_limited_until: Micros,
    pub queue: DriverQueue,
    /// Set on a channel with collisions.
    pub access: Option<RandomAccess>,
    /// The lower quartile of the round-trip time without airtime, over all links.
    round_trip: Option<Micros>,
    /// The latest echoes, if they are far above `round_trip`.
    slow_echoes: Option<EchoSeries>,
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
    /// Like `load`, but it follows the end of an overload at once.
    pub current_load: Micros,
    /// The `track_airtime` that has been announced for the next cycle.
    expected_load: Micros,
    /// Until then every radio is expected to have a queue, whatever its profile says.
    pub burst_until: Micros,
    /// The channel around this node is too busy for redundancy.
    pub is_saturated: bool,
}

impl Medium {
    pub fn new(now: Micros, interface: Interface, config: LinkConfig) -> Self {
        let full_airtime = compute_airtime(config, config.mtu_bytes);
        Self {
            interface,
            config,
            rate_limited_until: 0,
            queue: DriverQueue::new(now, full_airtime),
            access: (config.channel == ChannelModel::Csma)
                .then(|| RandomAccess::new(now, full_airtime)),
            round_trip: None,
            slow_echoes: None,
            mean_stall: 0,
            peak_stall: 0,
            peak_waits: [0; PROFILE_SLOT_COUNT],
            smoothed_waits: [0; PROFILE_SLOT_COUNT],
            queue_profile: QueueProfile::default(),
            clock_offset: 0,
            full_airtime,
            track_airtime: 0,
            load: 0,
            current_load: 0,
            expected_load: 0,
            burst_until: LONG_AGO,
            is_saturated: false,
        }
    }

    pub fn get_body_capacity(&self) -> usize {
        self.config.mtu_bytes.saturating_sub(SEAL_OVERHEAD_BYTES)
    }

    /// Returns the bytes that an empty frame has for packets.
    pub fn get_packet_room(&self) -> usize {
        let overhead_bytes = if self.has_collisions() { COMBINING_OVERHEAD_BYTES } else { 0 };
        self.get_body_capacity().saturating_sub(overhead_bytes)
    }

    pub fn get_airtime(&self, body_bytes: usize) -> Micros {
        compute_airtime(self.config, body_bytes + SEAL_OVERHEAD_BYTES)
    }

    /// Returns the number of bytes that the medium carries in `duration`.
    pub fn count_bytes(&self, duration: Micros) -> usize {
        (self.config.rate_bit_s * duration as f64 / 8e6) as usize
    }

    pub fn has_collisions(&self) -> bool {
        self.access.is_some()
    }

    /// Returns whether the channel has collisions, and room for the duplicates that alternative hops cause.
    pub fn is_unslotted(&self) -> bool {
        self.access.as_ref().is_some_and(|access| !access.is_slotted)
    }

    /// Returns whether other senders use the same frequency.
    pub fn is_shared(&self) -> bool {
        self.has_collisions() || self.queue.is_contended()
    }

    /// Returns the rate of a channel without collisions that carries as much as this one.
    pub fn get_usable_rate_bit_s(&self) -> f64 {
        self.config.rate_bit_s * if self.has_collisions() { CSMA_EFFICIENCY } else { 1.0 }
    }

    pub fn get_full_airtime(&self) -> Micros {
        self.full_airtime
    }

    pub fn get_round_trip(&self) -> Micros {
        self.round_trip.unwrap_or(20 * MILLISECOND)
    }

    /// Returns the time that a full frame takes over one hop between idle radios.
    pub fn get_hop_delay(&self) -> Micros {
        self.get_round_trip() / 2 + self.full_airtime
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

    /// Records the round trip of a hello. On the backbone, a steady series of long ones means a longer
    /// path, because a queue would drain while the windows are shrunk.
    pub fn record_echo(&mut self, now: Micros, sample: Micros) {
        self.record_round_trip(sample);
        if self.interface != Interface::Backbone
            || sample < self.get_round_trip() * 2 + MIN_DELAY_STEP
        {
            self.slow_echoes = None;
            return;
        }
        self.slow_echoes.take_if(|series| (sample - series.first_sample).abs() > sample / 8);
        let first = EchoSeries { started_at: now, first_sample: sample, sample_count: 0 };
        let series = self.slow_echoes.get_or_insert(first);
        series.sample_count += 1;
        if now - series.started_at > DELAY_STEP_DURATION
            && series.sample_count >= DELAY_STEP_SAMPLE_COUNT
        {
            self.round_trip = Some(sample.min(2 * SECOND));
            self.slow_echoes = None;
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
        let airtime = compute_airtime(self.config, frame.bytes.len());
        let is_datagram = frame.kind.is_datagram();
        let is_broadcast_hello =
            frame.receiver.is_none() && frame.kind != FrameKind::Ack && !is_datagram;
        self.rate_limited_until = self.rate_limited_until.max(stamp) + airtime;
        if let Some(access) = &mut self.access {
            access.record_airtime(airtime);
            if is_datagram {
                access.start_pause(stamp, airtime, Default::default());
            }
        }
        self.queue.push_frame(QueuedFrame {
            stamp,
            airtime,
            peer,
            is_broadcast_hello,
            is_datagram,
        });
    }

    /// Returns the earliest time at which the radio can start on a frame that it is given now.
    pub fn get_departure_time(&self, now: Micros) -> Micros {
        self.rate_limited_until.max(now)
    }

    pub fn record_reception(&mut self, frame_bytes: usize) {
        let airtime = compute_airtime(self.config, frame_bytes);
        self.queue.record_reception(airtime);
        if let Some(access) = &mut self.access {
            access.record_reception(airtime);
        }
    }

    /// Takes in the state of the driver's queue. Returns the frame that left at `last_departure`,
    /// unless an earlier call has.
    pub fn record_queue(
        &mut self,
        now: Micros,
        depth: usize,
        last_departure: Micros,
    ) -> Option<QueuedFrame> {
        let departed = self.queue.remove_departed_frames(now, depth, last_departure);
        let waits = [
            departed.map(|frame| (frame, last_departure - frame.airtime)),
            self.queue.get_frames().next().map(|oldest| (oldest, now)),
        ];
        for (frame, end) in waits.into_iter().flatten() {
            let (wait, slot) = (self.queue.record_wait(frame, end), self.find_slot(frame.stamp));
            if let Some(peak) = self.peak_waits.get_mut(slot) {
                *peak = wait.max(*peak);
            }
        }
        departed
    }

    /// Returns how long an acknowledgement waits for others to share its frame.
    pub fn get_ack_delay(&self, now: Micros) -> Micros {
        if let Some(access) = &self.access {
            return access.draw_ack_delay();
        }
        match self.interface {
            Interface::Backbone => BACKBONE_ACK_DELAY,
            Interface::Radio if self.queue.is_contended() => self.estimate_own_delay(now) * 4 / 5,
            Interface::Radio => 0,
        }
    }

    pub fn get_ack_repeat_delay(&self, now: Micros) -> Micros {
        if let Some(access) = &self.access {
            return access.slots.find_send_time(now + 2 * self.full_airtime) - now;
        }
        let own_delay = self.estimate_own_delay(now).min(MAX_ACK_REPEAT_DELAY);
        own_delay.max(self.get_ack_delay(now) * 5 / 4)
    }

    pub fn record_track_airtime(&mut self, airtime: Micros) {
        self.track_airtime += airtime;
    }

    /// Anticipates `airtime` of tracks in the next cycle, and over half of that in the later ones.
    pub fn expect_load(&mut self, airtime: Micros) {
        (self.expected_load, self.load) = (airtime, self.load.max(airtime * 2 / 3));
    }

    /// Returns the load by which neighbours choose their copies for this radio.
    pub fn get_advertised_load(&self) -> Micros {
        self.current_load.max(self.expected_load)
    }

    /// Updates the load and the queue profile. Call this once a cycle.
    pub fn finish_cycle(&mut self) {
        // The gain is low, because the senders that avoid a loaded radio react seconds later.
        self.load += (self.track_airtime - self.load) / 8;
        self.current_load = self.load.min(std::mem::take(&mut self.track_airtime) * 5 / 4);
        self.expected_load = 0;
        self.queue.finish_cycle();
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
            .max(self.queue.get_recent_wait(now) - MAX_QUEUED_AIRTIME)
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
    ///
    /// On a contended channel, each sender's queue delays the acknowledgements and hellos of all
    /// others. So the driver gets one frame at a time, and a frame that `is_new` to the network
    /// yields to those that have already used airtime.
    pub fn get_next_send_time(&self, now: Micros, is_new: bool) -> Micros {
        if let Some(access) = &self.access {
            return access.get_send_time(self.get_departure_time(now), is_new);
        }
        let queued_airtime = self.queue.get_queued_airtime();
        if self.queue.is_contended() {
            if queued_airtime >= self.full_airtime / 2 {
                return self.rate_limited_until.max(now + self.full_airtime.max(MILLISECOND));
            }
            let Wait { duration, end } = self.queue.last_wait;
            let backoff = (duration * BACKOFF_FACTOR).min(self.full_airtime * MAX_BACKOFF_FRAMES);
            return if is_new { now.max(end + backoff) } else { now };
        }
        let limit = MAX_QUEUED_AIRTIME.max(self.get_full_airtime() * 3 / 2);
        if self.rate_limited_until - now < limit && queued_airtime < limit * 2 {
            return now;
        }
        // Wakes when a third of the queue is left, and then sends several frames at once.
        (self.rate_limited_until - limit / 3).max(now + limit / 3)
    }
}

fn compute_airtime(config: LinkConfig, frame_bytes: usize) -> Micros {
    (config.compute_airtime_us(frame_bytes) as Micros).clamp(1, SECOND)
}

/// Borrows only the two media, so that the caller can hold a peer at the same time.
pub fn select_medium<'a>(
    radio: &'a mut Medium,
    backbone: &'a mut Option<Medium>,
    interface: Interface,
) -> &'a mut Medium {
    match (interface, backbone) {
        (Interface::Backbone, Some(backbone)) => backbone,
        _ => radio,
    }
}

/// Returns the medium of `interface`. A node without a backbone uses its radio for both.
pub fn get_medium<'a>(
    radio: &'a Medium,
    backbone: &'a Option<Medium>,
    interface: Interface,
) -> &'a Medium {
    match (interface, backbone) {
        (Interface::Backbone, Some(backbone)) => backbone,
        _ => radio,
    }
}
