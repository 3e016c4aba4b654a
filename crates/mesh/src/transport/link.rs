//! Reliable delivery over one hop: the queue, the frames in flight and the acknowledgements.

mod frame_limit;
mod probes;
mod segments;

use std::collections::{BTreeMap, VecDeque};

use smallvec::SmallVec;
use trackmesh_types::Interface;
use trackmesh_wire::messages::frame::{Ack, Cost, NO_SLOT_INDEX};

use super::{
    access::{Backoff, RandomAccess},
    driver_queue::Wait,
    link::{frame_limit::FrameLimit, probes::Probes, segments::SegmentBuffer},
    medium::{Medium, QueueProfile},
    packet::{Class, Heading, PacketId},
};
use crate::time::{LONG_AGO, MILLISECOND, Micros, NEVER, SECOND};

pub use self::segments::split_body;

/// An acknowledgement still counts this long after its frame timed out.
const LATE_ACK_TIME: Micros = 2 * SECOND;
const MAX_LOST_FLIGHTS: usize = 256;
/// Each stamp is named in this many acknowledgements, if that many are sent.
const ACK_REPORT_COUNT: u8 = 3;
const MAX_ACK_STAMPS: usize = 32;
/// On a backbone without loss, a late acknowledgement means that the replica is computing.
const LOSSLESS_BACKBONE_DELAY: Micros = 100 * MILLISECOND;
/// A link counts as lossy for this long after a frame was passed over or never acknowledged.
const LOSS_MEMORY: Micros = 20 * SECOND;
/// A smaller `excess_delay` is the decayed remainder of an earlier one, or scheduling noise.
const MIN_QUEUEING_DELAY: Micros = 5 * MILLISECOND;
const MAX_SHORT_BODY_BYTES: usize = 200;
const SHORT_LOSS_SMOOTHING: f32 = 1.0 / 32.0;
/// From this loss on, most pictures of several frames would need a second round trip.
const MIN_RANDOM_LOSS_SHARE: f32 = 0.1;
const MAX_TIMEOUT: Micros = 1500 * MILLISECOND;

/// One copy of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PacketCopy {
    pub packet: PacketId,
    pub attempt: u16,
}

/// Orders a queue: by class, then oldest packet first, then by the index of the copy.
pub type QueueKey = (Class, PacketId, u8);

#[derive(Clone, Copy)]
pub struct QueueEntry {
    pub copy: PacketCopy,
    pub heading: Heading,
    pub airtime: Micros,
}

/// A frame with packets that awaits its acknowledgement.
pub struct Flight {
    pub stamp: Micros,
    /// When the radio started to send the frame, at the earliest.
    pub departed_at: Micros,
    pub airtime: Micros,
    /// That of its longest segment, if it has several.
    pub body_bytes: usize,
    /// It carries tracks over the radio.
    pub is_urgent: bool,
    /// On a channel with collisions, how long a neighbour without a slot may wait before it answers.
    pub answer_delay: Micros,
    pub copies: SmallVec<[PacketCopy; 2]>,
}

struct ReceivedFrame {
    stamp: Micros,
    received_at: Micros,
    report_count: u8,
}

pub struct Link {
    queue: BTreeMap<QueueKey, QueueEntry>,
    queued_airtime: Micros,
    /// Background packets wait until then, for others to share their frame.
    pub hold_until: Micros,
    /// Ascending by stamp.
    flights: VecDeque<Flight>,
    flight_airtime: Micros,
    lost_flights: VecDeque<Flight>,
    /// When the newest acknowledged frame left.
    acked_departure: Micros,
    /// By how much round trips have lately exceeded the idle timeout.
    excess_delay: Micros,
    /// On the backbone, its peak in the last cycles. The queue of a slow link returns with each entry.
    peak_excess: Micros,
    /// By how much the newest round trip exceeded a typical one, and when it ended.
    last_excess: (Micros, Micros),
    pub peer_queue: QueueProfile,
    /// Rounds of timeouts since the last sign that frames arrive.
    failure_count: u8,
    lost_frame_count: u8,
    failed_at: Micros,
    last_lost_stamp: Micros,
    lossy_until: Micros,
    /// When a round trip last showed a queue.
    queued_at: Micros,
    /// The smoothed share of the short frames that have timed out.
    short_loss_share: f32,
    pub backoff: Backoff,
    /// On a channel with collisions, the last `AirtimeReport::slot_index` of the peer.
    pub peer_slot_index: Option<u8>,
    pub probes: Probes,
    pub frame_limit: FrameLimit,
    pub segments: SegmentBuffer,
    received_frames: VecDeque<ReceivedFrame>,
    pub ack_due_at: Micros,
    /// The next acknowledgement is to be repeated, because its loss would cost a long frame.
    needs_second_ack: bool,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            queue: BTreeMap::new(),
            queued_airtime: 0,
            hold_until: LONG_AGO,
            flights: VecDeque::new(),
            flight_airtime: 0,
            lost_flights: VecDeque::new(),
            acked_departure: LONG_AGO,
            excess_delay: 0,
            peak_excess: 0,
            last_excess: (0, LONG_AGO),
            peer_queue: QueueProfile::default(),
            failure_count: 0,
            lost_frame_count: 0,
            failed_at: LONG_AGO,
            last_lost_stamp: LONG_AGO,
            lossy_until: LONG_AGO,
            queued_at: LONG_AGO,
            short_loss_share: 0.0,
            backoff: Backoff::default(),
            peer_slot_index: None,
            probes: Probes::default(),
            frame_limit: FrameLimit::default(),
            segments: SegmentBuffer::default(),
            received_frames: VecDeque::new(),
            ack_due_at: NEVER,
            needs_second_ack: false,
        }
    }
}

/// The queue.
impl Link {
    pub fn enqueue(&mut self, key: QueueKey, entry: QueueEntry) {
        self.queued_airtime += entry.airtime;
        if let Some(replaced) = self.queue.insert(key, entry) {
            self.queued_airtime -= replaced.airtime;
        }
    }

    pub fn get_first_entry(&self, first_class: Class) -> Option<(QueueKey, PacketCopy)> {
        self.get_entries(first_class).next().map(|(key, entry)| (key, entry.copy))
    }

    pub fn retain_entries(&mut self, is_kept: impl Fn(PacketId) -> bool) {
        self.queue.retain(|&(_, packet, _), _| is_kept(packet));
        self.queued_airtime = self.queue.values().map(|entry| entry.airtime).sum();
    }

    /// Returns the entries of `first_class` and of the classes after it.
    pub fn get_entries(&self, first_class: Class) -> impl Iterator<Item = (QueueKey, QueueEntry)> {
        self.queue.range((first_class, 0, 0)..).map(|(&key, entry)| (key, *entry))
    }

    pub fn remove_entry(&mut self, key: QueueKey) {
        self.queued_airtime -= self.queue.remove(&key).map_or(0, |entry| entry.airtime);
    }

    pub fn get_queued_airtime(&self) -> Micros {
        self.queued_airtime
    }

    /// Returns the airtime of what is queued or unacknowledged.
    pub fn get_pending_airtime(&self) -> Micros {
        self.queued_airtime + self.flight_airtime
    }

    /// Returns whether the packets of this link may share a broadcast of full length.
    pub fn is_combinable(&self, interface: Interface) -> bool {
        interface == Interface::Radio
            && self.frame_limit.get_max_body_bytes().is_none()
            && !self.frame_limit.has_due_probe()
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
            && self.flights.is_empty()
            && self.ack_due_at == NEVER
            && !self.probes.is_testing()
            && !self.frame_limit.has_due_probe()
    }

    /// Returns how long a frame that is sent at `time` is expected to queue for the peer's radio.
    /// It queues twice: once itself, and once as its acknowledgement.
    pub fn estimate_queue_delay(&self, time: Micros, medium: &Medium) -> Micros {
        let (excess, measured_at) = self.last_excess;
        let measured_delay = (excess - (time - measured_at).max(0) / 2).max(0) * 3 / 4;
        measured_delay.max(medium.get_queue_delay(&self.peer_queue, time))
    }

    /// The window covers an idle round trip, and shrinks while the peer's radio has a long queue.
    pub fn has_window_room(&self, now: Micros, medium: &Medium, class: Class) -> bool {
        let (full_airtime, idle_timeout) = (medium.get_full_airtime(), medium.get_idle_timeout());
        if medium.has_collisions() {
            return self.flight_airtime < self.backoff.get_window(full_airtime);
        }
        let window = idle_timeout + full_airtime;
        let queue_delay = self.estimate_queue_delay(now, medium);
        let window = window * window / (window + (queue_delay * 6 - idle_timeout).max(0));
        // Frames that seem lost may only be queued, and late acknowledgements then cancel the rest.
        let window = if self.has_repeated_losses() { 0 } else { window };
        let share = if class >= Class::Background { 2 } else { 1 };
        self.flight_airtime < (window / share).max(full_airtime * 3 / 2)
    }

    pub fn start_test(&mut self, now: Micros, has_missed_beacon: bool) {
        self.probes.start_test(now, has_missed_beacon || self.lost_frame_count > 0);
    }
}

/// Frames in flight.
impl Link {
    pub fn add_flight(&mut self, flight: Flight) {
        self.flight_airtime += flight.airtime;
        self.flights.push_back(flight);
        self.probes.record_flight();
    }

    /// Returns whether an acknowledgement could open the window, or bring a timeout forward.
    pub fn is_waiting_for_acks(&self, now: Micros, medium: &Medium) -> bool {
        let (Some(first), Some(last)) = (self.flights.front(), self.flights.back()) else {
            return false;
        };
        last.departed_at > first.departed_at + medium.get_idle_timeout() / 4
            || (self.get_first_entry(Class::Control))
                .is_some_and(|((class, ..), _)| !self.has_window_room(now, medium, class))
    }

    /// Records that the frame with `stamp` is still in the driver's queue.
    pub fn postpone_departure(&mut self, now: Micros, stamp: Micros) {
        if let Ok(index) = self.flights.binary_search_by_key(&stamp, |flight| flight.stamp) {
            let flight = &mut self.flights[index];
            flight.departed_at = flight.departed_at.max(now - flight.airtime);
        }
    }

    /// Returns the flights that `ack` names. The first is the one that its hold time refers to,
    /// if the flag is set.
    pub fn handle_ack(
        &mut self,
        now: Micros,
        medium: &mut Medium,
        ack: &Ack,
    ) -> (SmallVec<[Flight; 2]>, bool) {
        let last_stamp = now + Micros::from(ack.last_stamp.wrapping_sub(now as u32) as i32);
        let mut flights = SmallVec::<[Flight; 2]>::new();
        flights.extend(self.remove_flight(last_stamp));
        let has_sample = !flights.is_empty();
        if let Some(Flight { stamp, departed_at, airtime, .. }) = flights.first() {
            let round_trip = now - departed_at - airtime - Micros::from(ack.hold_us);
            // `departed_at` is too late if the link is faster than configured, so the estimate ignores it.
            medium.record_round_trip(round_trip + departed_at - stamp);
            let excess = (round_trip - medium.get_idle_timeout()).clamp(0, MAX_TIMEOUT);
            let queue_delay = medium.get_queue_delay(&self.peer_queue, *departed_at);
            medium.record_stall((excess - 3 * queue_delay).clamp(0, MAX_TIMEOUT));
            self.excess_delay = excess.max(self.excess_delay - self.excess_delay / 8);
            if medium.interface == Interface::Backbone {
                self.peak_excess = self.peak_excess.max(excess);
            }
            if excess >= MIN_QUEUEING_DELAY {
                self.queued_at = now;
            }
            self.last_excess =
                ((round_trip - medium.get_round_trip() * 5 / 4).clamp(0, MAX_TIMEOUT), now);
        }
        for &difference in &ack.differences {
            flights.extend(self.remove_flight(last_stamp - Micros::from(difference)));
        }
        for flight in &flights {
            self.acked_departure = self.acked_departure.max(flight.departed_at);
            (self.failure_count, self.lost_frame_count) = (0, 0);
            self.backoff.record_delivery();
            self.probes.end_test();
            self.frame_limit.record_delivery(now, flight.body_bytes);
            self.record_outcome(flight, false);
            if self.flights.front().is_some_and(|oldest| oldest.stamp < flight.stamp) {
                self.lossy_until = now + LOSS_MEMORY;
            }
        }
        (flights, has_sample)
    }

    fn record_outcome(&mut self, flight: &Flight, is_lost: bool) {
        if flight.body_bytes <= MAX_SHORT_BODY_BYTES {
            self.short_loss_share +=
                (f32::from(is_lost) - self.short_loss_share) * SHORT_LOSS_SMOOTHING;
        }
    }

    fn remove_flight(&mut self, stamp: Micros) -> Option<Flight> {
        // Most stamps are repetitions, and so precede all flights.
        if self.flights.front().is_some_and(|oldest| oldest.stamp <= stamp)
            && let Ok(index) = self.flights.binary_search_by_key(&stamp, |flight| flight.stamp)
        {
            self.flight_airtime -= self.flights[index].airtime;
            return self.flights.remove(index);
        }
        let index = self.lost_flights.binary_search_by_key(&stamp, |flight| flight.stamp).ok()?;
        self.lost_flights.remove(index)
    }

    /// Returns when the oldest frame in flight counts as lost.
    pub fn get_loss_time(&self, medium: &Medium) -> Micros {
        let Some(flight) = self.flights.front() else { return NEVER };
        let idle_timeout = medium.get_idle_timeout();
        if let Some(RandomAccess { slots, .. }) = &medium.access {
            if self.peer_slot_index == Some(NO_SLOT_INDEX) {
                let queue_delay = self.estimate_queue_delay(flight.departed_at, medium) / 2;
                let delay = idle_timeout + flight.answer_delay + queue_delay;
                return flight.departed_at + flight.airtime + delay;
            }
            let arrival = flight.departed_at + flight.airtime + idle_timeout / 2;
            let ack_time = (self.peer_slot_index).map_or(arrival + slots.get_period(), |index| {
                slots.find_last_start(index, arrival)
            });
            let queue_delay = self.excess_delay.max(medium.get_usual_stall());
            return ack_time + medium.get_full_airtime() + idle_timeout / 2 + queue_delay;
        }
        // The acknowledgement can find the peer's radio in the middle of a frame.
        let idle_deadline =
            flight.departed_at + flight.airtime + idle_timeout + medium.get_full_airtime();
        // For tracks, a few needless retries cost less than waiting for the slowest round trip.
        let round_trip = if flight.is_urgent { medium.get_round_trip() } else { 0 };
        let idle_deadline = idle_deadline - round_trip / 4;
        // A frame that left later by more than the jitter has arrived, so no queue holds this one.
        if self.acked_departure > flight.departed_at + idle_timeout / 4 {
            return idle_deadline;
        }
        // The frame and its acknowledgement both queue. A long queue also varies more.
        let wait = self.estimate_queue_delay(flight.departed_at, medium);
        let wait = if medium.queue.is_contended() {
            // The acknowledgement is held back, and then waits for the channel as the frame did.
            wait.max(flight.departed_at - flight.stamp) * 14 / 5
        } else {
            wait * 3 - wait.min(round_trip)
        };
        let queue_delay = self.excess_delay.max(wait).max(medium.get_usual_stall());
        let queue_delay = queue_delay.max(self.peak_excess * 5 / 4);
        let is_lossless =
            medium.interface == Interface::Backbone && flight.stamp > self.lossy_until;
        let queue_delay = queue_delay.max(if is_lossless { LOSSLESS_BACKBONE_DELAY } else { 0 });
        // An unexpected queue is as long as some frames, so the backoff counts in airtime.
        let backoff = medium.get_full_airtime()
            * 3
            * ((1 << self.failure_count.saturating_sub(2).min(3)) - 1);
        let deadline = idle_deadline + (queue_delay + backoff).min(MAX_TIMEOUT);
        // The acknowledgement may be waiting in the queue of this node's own radio.
        let Wait { duration: backlog, end: measured_at } = medium.queue.last_wait;
        deadline.max((idle_deadline + backlog).min(measured_at + idle_timeout / 4))
    }

    /// Returns the packets of the frames that have timed out.
    pub fn take_lost_copies(&mut self, now: Micros, medium: &Medium) -> Vec<PacketCopy> {
        let mut copies = Vec::new();
        while self.get_loss_time(medium) <= now
            && let Some(flight) = self.flights.pop_front()
        {
            self.flight_airtime -= flight.airtime;
            if flight.departed_at <= self.acked_departure {
                self.lossy_until = now + LOSS_MEMORY;
            } else {
                self.lost_frame_count = self.lost_frame_count.saturating_add(1);
                self.last_lost_stamp = flight.stamp;
                if flight.stamp >= self.failed_at || self.failure_count == 0 {
                    self.failure_count = self.failure_count.saturating_add(1);
                    self.failed_at = now;
                }
            }
            self.frame_limit.record_loss(flight.body_bytes);
            self.record_outcome(&flight, true);
            copies.extend(&flight.copies);
            if self.lost_flights.len() == MAX_LOST_FLIGHTS {
                self.lost_flights.pop_front();
            }
            self.lost_flights.push_back(flight);
        }
        if self.flights.is_empty() {
            self.probes.advance_test();
            // A saturated channel delays acknowledgements. Collisions and a policed backbone hit long frames first.
            if medium.interface == Interface::Radio
                && !medium.is_saturated
                && !medium.has_collisions()
            {
                self.frame_limit.plan_probes();
            }
        }
        copies
    }

    /// Records that the peer received a frame that was sent at `sent_at`.
    pub fn record_success(&mut self, sent_at: Micros) {
        if sent_at > self.last_lost_stamp {
            (self.failure_count, self.lost_frame_count) = (0, 0);
        }
    }

    /// Returns whether more frames were lost in a row than one, which is usually chance.
    pub fn has_repeated_losses(&self) -> bool {
        self.lost_frame_count >= 2
    }

    /// Returns whether recent round trips have exceeded the idle timeout.
    pub fn has_queueing_delay(&self) -> bool {
        self.excess_delay >= MIN_QUEUEING_DELAY
    }

    /// Returns whether the link loses short frames, which a policer mostly passes, and has lately
    /// shown no queue.
    pub fn has_random_loss(&self, now: Micros) -> bool {
        self.short_loss_share > MIN_RANDOM_LOSS_SHARE && now > self.queued_at + LOSS_MEMORY
    }

    pub fn get_failure_count(&self) -> u8 {
        self.failure_count
    }

    /// Returns the frames that were lost in a row, up to the number that proves an outage.
    pub fn count_lost_frames(&self) -> Cost {
        // One round of timeouts is as often a queue as an outage, and must not start detours.
        self.lost_frame_count.min(if self.failure_count < 2 { 1 } else { 6 }).into()
    }

    /// Returns whether the frames that were lost in a row are too many for a link of `quality`
    /// to have lost by chance.
    pub fn is_in_outage(&self, quality: f32) -> bool {
        let loss = 1.0 - quality.clamp(0.5, 0.8);
        self.failure_count >= 2 && libm::powf(loss, self.lost_frame_count.into()) < 0.004
    }

    /// Returns whether the link is in an outage that has lasted for several timeouts, the last of
    /// them after `time`.
    pub fn has_been_down_since(&self, time: Micros, quality: f32) -> bool {
        self.failure_count >= 3 && self.failed_at > time && self.is_in_outage(quality)
    }

    /// Call this once a beacon interval.
    pub fn decay(&mut self, now: Micros) {
        self.peak_excess -= self.peak_excess / 8;
        // A long delay halves each time, so that timeouts are short again soon after an overload.
        self.excess_delay -=
            self.excess_delay / if self.excess_delay > 30 * MILLISECOND { 2 } else { 4 };
        if self.lost_flights.front().is_some_and(|flight| now - flight.stamp > SECOND / 2) {
            self.lossy_until = now + LOSS_MEMORY;
        }
        self.lost_flights.retain(|flight| now - flight.stamp < LATE_ACK_TIME);
    }
}

/// Acknowledgements for the peer's frames.
impl Link {
    pub fn record_received_frame(
        &mut self,
        now: Micros,
        stamp: Micros,
        ack_delay: Micros,
        is_repeated: bool,
    ) {
        let is_spent = |frame: &ReceivedFrame| {
            frame.report_count > 0 && now - frame.received_at > 100 * MILLISECOND
        };
        while self.received_frames.pop_front_if(|frame| is_spent(frame)).is_some() {}
        if self.received_frames.len() == MAX_ACK_STAMPS {
            self.received_frames.pop_front();
        }
        self.received_frames.push_back(ReceivedFrame { stamp, received_at: now, report_count: 0 });
        let unreported_count =
            self.received_frames.iter().filter(|frame| frame.report_count == 0).count();
        let ack_delay = if unreported_count >= MAX_ACK_STAMPS / 3 { 0 } else { ack_delay };
        self.ack_due_at = self.ack_due_at.min(now + ack_delay);
        self.needs_second_ack = is_repeated;
    }

    /// Returns an acknowledgement with at most `max_count` stamps, if any stamp is left to report.
    pub fn make_ack(&self, now: Micros, max_count: usize) -> Option<Ack> {
        let mut frames = self.received_frames.iter().rev().take(max_count);
        let last = frames.next()?;
        Some(Ack {
            last_stamp: last.stamp as u32,
            hold_us: (now - last.received_at).clamp(0, u32::MAX.into()) as u32,
            differences: frames.map(|frame| (last.stamp - frame.stamp) as i32).collect(),
        })
    }

    /// Returns whether a frame that arrived after `time` can be named in a further acknowledgement.
    pub fn has_repeatable_ack(&self, time: Micros) -> bool {
        self.received_frames.back().is_some_and(|frame| frame.received_at > time)
    }

    pub fn record_sent_ack(&mut self, now: Micros, repeat_delay: Micros) {
        self.received_frames.retain_mut(|frame| {
            frame.report_count += 1;
            frame.report_count < ACK_REPORT_COUNT
        });
        self.ack_due_at =
            if std::mem::take(&mut self.needs_second_ack) { now + repeat_delay } else { NEVER };
    }

    pub fn clear_acks(&mut self) {
        self.received_frames.clear();
        (self.ack_due_at, self.needs_second_ack) = (NEVER, false);
    }
}
