//! Random access to a channel with collisions: when this node may send its next frame.
//!
//! Carrier sense does not keep hidden senders apart, so frames survive only while the channel is
//! idle for part of the time. Each node therefore pauses after each frame with packets, for a multiple
//! of its airtime. That follows the number of senders at once, and the load which the node and its
//! neighbours hear more slowly. On a saturated channel it also keeps to a [slot](super::slots), which
//! carries more but delays each retry. Nothing here reads the radio's queue.
//! `journal/medium-access.md` has the measurements behind the constants.

use std::collections::VecDeque;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use trackmesh_types::NodeId;
use trackmesh_wire::messages::frame::{AirtimeReport, NO_SLOT_INDEX};

use super::slots::{SLOT_COUNT, Slots};
use crate::time::{LONG_AGO, Micros};

/// `pause_factor` stays constant while the senders in reach take this share of the time.
const TARGET_LOAD: f32 = 0.6;
/// The same for those that have the slot of this node. The slot itself has a third.
const SLOT_TARGET_LOAD: f32 = 0.32;
/// A node takes its slot above the first value of `saturation`, and leaves it below the second.
const SLOT_SATURATIONS: [f32; 2] = [0.92, 0.85];
/// The share of a higher or a lower busy share that `saturation` adopts in each beacon interval.
const SATURATION_GAINS: [f32; 2] = [0.4, 0.1];
/// The length of the history of received frames, in full frames.
const RECENT_FRAMES: Micros = 22;
/// After this many intervals without traffic, no further one changes the state.
const MAX_IDLE_INTERVALS: Micros = 64;
const LOAD_GAIN: f32 = 0.4;
/// A neighbour's load is what hidden senders must yield to. It counts with this weight, which
/// decays by `NEIGHBOUR_DECAY` in each interval.
const NEIGHBOUR_WEIGHT: f32 = 0.85;
const NEIGHBOUR_DECAY: f32 = 0.7;
/// Each interval multiplies `pause_factor` by this power of the load over its target.
const PAUSE_EXPONENT: f32 = 0.6;
const MIN_LOAD_RATIO: f32 = 0.3;
const MIN_PAUSE_FACTOR: f32 = 0.3;
const MAX_PAUSE_FACTOR: f32 = 200.0;
/// Each entry of `recent_senders` adds this to the mean pause, in airtimes of the frame.
const PAUSE_PER_SENDER: f32 = 1.5;
/// Tracks for the sink pause this many times as long, and so do packets that are new to the network.
const SINK_PAUSE_RATIO: f32 = 0.5;
const NEW_PAUSE_RATIO: f32 = 2.0;
/// The mean time over which the first frames of a burst spread, in full frames for each sender.
const SPREAD_FRAMES: f32 = 1.0;
/// An acknowledgement waits on average for these full frames, for this share of `pause_factor` in
/// full frames, up to a limit, and for this share of `recent_airtime`.
const MIN_ACK_FRAMES: f32 = 2.0;
const ACK_PAUSE_SHARE: f32 = 0.25;
const MAX_ACK_FRAMES: f32 = 20.0;
const ACK_AIRTIME_SHARE: f32 = 0.9;
/// A frame and its acknowledgement together wait for the channel for this share of `recent_airtime`.
const CHANNEL_WAIT_SHARE: f32 = 0.8;
/// The mean backoff after a first timeout, in full frames. Each level doubles it.
const BACKOFF_FRAMES: f32 = 2.0;
const MAX_BACKOFF_LEVEL: u8 = 2;
/// The full frames that a link has in flight at level 0. Each level halves them.
const WINDOW_FRAMES: Micros = 32;
/// `AirtimeReport::sent_airtime` counts a full frame as this many units.
const UNITS_PER_FULL_FRAME: Micros = 8;
/// The `AirtimeReport::load` of a load of 1.
const LOAD_SCALE: f32 = 64.0;

/// What decides the pause after a frame.
#[derive(Clone, Copy, Default)]
pub struct FrameContent {
    /// Its first packet holds tracks for the sink.
    pub has_sink_tracks: bool,
    pub has_new_packets: bool,
}

pub struct RandomAccess {
    rng: Pcg64Mcg,
    full_airtime: Micros,
    /// The time of the last call of `advance_time`.
    now: Micros,
    pub slots: Slots,
    pub is_slotted: bool,
    /// The smoothed busy share of the route to the sink. It starts at 1, since all nodes may be starting.
    saturation: f32,
    pub neighbour_count: usize,
    /// The arrival time and the airtime of each frame of the last `RECENT_FRAMES`, and their sum.
    recent_frames: VecDeque<(Micros, Micros)>,
    recent_airtime: Micros,
    /// The neighbours that have sent packets in that time, and when each last did.
    recent_senders: Vec<(NodeId, Micros)>,
    /// The totals of this node's frames with reports.
    frame_count: u8,
    sent_airtime: Micros,
    interval_end: Micros,
    /// The airtime that this node and its neighbours have used in the running interval, but for
    /// that of other slots.
    interval_airtime: Micros,
    /// The smoothed ratio of that airtime to the time, over its target.
    load: f32,
    /// The decaying peak of the loads that neighbours have stated.
    neighbour_load: f32,
    /// The mean pause after a frame that the load asks for, in airtimes of that frame.
    pause_factor: f32,
    /// The time since `take_busy_time`, weighted by the square of the load over its target.
    busy_time: Micros,
    /// The earliest time of the next frame with packets.
    send_at: Micros,
    /// The same for packets that are new to the network.
    admit_at: Micros,
    /// The same for packets that join an acknowledgement. Only `pause_factor` delays those.
    join_at: Micros,
}

impl RandomAccess {
    pub fn new(now: Micros, full_airtime: Micros) -> Self {
        Self {
            // The local clock starts at a random time.
            rng: Pcg64Mcg::seed_from_u64(now as u64),
            full_airtime,
            now,
            slots: Slots::new(now as u64, full_airtime),
            is_slotted: true,
            saturation: 1.0,
            neighbour_count: 0,
            recent_frames: VecDeque::new(),
            recent_airtime: 0,
            recent_senders: Vec::new(),
            frame_count: 0,
            sent_airtime: 0,
            interval_end: now,
            interval_airtime: 0,
            load: 0.0,
            neighbour_load: 0.0,
            pause_factor: MIN_PAUSE_FACTOR,
            busy_time: 0,
            send_at: LONG_AGO,
            admit_at: LONG_AGO,
            join_at: LONG_AGO,
        }
    }

    pub fn get_send_time(&self, earliest: Micros, is_new: bool) -> Micros {
        let admit_at = if is_new { self.admit_at } else { LONG_AGO };
        let time = earliest.max(self.send_at).max(admit_at);
        if self.is_slotted { self.slots.find_send_time(time) } else { time }
    }

    /// Decides whether to keep to a slot. Call it once a beacon interval.
    pub fn record_busy_share(&mut self, path_busy_share: f32) {
        let gain = SATURATION_GAINS[usize::from(path_busy_share < self.saturation)];
        self.saturation += (path_busy_share - self.saturation) * gain;
        self.is_slotted = self.saturation > SLOT_SATURATIONS[usize::from(self.is_slotted)];
    }

    /// Returns whether a frame with acknowledgements must leave without packets.
    pub fn is_throttled(&self) -> bool {
        !self.is_slotted && self.now < self.join_at
    }

    fn get_mean_ack_delay(&self) -> Micros {
        let frame_count =
            (MIN_ACK_FRAMES + ACK_PAUSE_SHARE * self.pause_factor).min(MAX_ACK_FRAMES);
        (frame_count * self.full_airtime as f32 + ACK_AIRTIME_SHARE * self.recent_airtime as f32)
            as Micros
    }

    /// Returns how long the acknowledgement of a frame that arrives now waits for others.
    pub fn draw_ack_delay(&self) -> Micros {
        if self.is_slotted {
            return self.slots.find_send_time(self.now) - self.now;
        }
        let mean_delay = self.get_mean_ack_delay();
        Pcg64Mcg::seed_from_u64(self.now as u64).random_range(mean_delay / 2..=mean_delay * 3 / 2)
    }

    /// Returns how long a backup hop waits for a sign that the next hop has a packet.
    pub fn get_standby_time(&self, round_trip: Micros) -> Micros {
        round_trip * 11 / 10 + self.get_mean_ack_delay() * 3 / 5
    }

    /// Returns by how much the answer to a frame may be later than on an idle link.
    pub fn get_answer_delay(&self, round_trip: Micros, has_backup_hop: bool) -> Micros {
        let standby_time = if has_backup_hop { self.get_standby_time(round_trip) } else { 0 };
        let channel_wait = (CHANNEL_WAIT_SHARE * self.recent_airtime as f32) as Micros;
        standby_time + self.get_mean_ack_delay() + channel_wait
    }

    /// Adapts the pauses to the intervals that have ended by `now`. Each has one slot of this node.
    pub fn advance_time(&mut self, now: Micros) {
        self.now = now;
        let start = now - RECENT_FRAMES * self.full_airtime;
        while let Some((_, airtime)) = self.recent_frames.pop_front_if(|frame| frame.0 < start) {
            self.recent_airtime -= airtime;
        }
        self.recent_senders.retain(|&(_, time)| time >= start);
        let interval = self.slots.get_period();
        self.interval_end = self.interval_end.max(now - MAX_IDLE_INTERVALS * interval);
        while self.interval_end <= now {
            self.interval_end += interval;
            let sample = std::mem::take(&mut self.interval_airtime) as f32 / interval as f32;
            self.load += (sample / get_target_load(self.is_slotted) - self.load) * LOAD_GAIN;
            let ratio = self.load.max(self.neighbour_load * NEIGHBOUR_WEIGHT);
            self.neighbour_load *= NEIGHBOUR_DECAY;
            let growth = libm::powf(ratio.max(MIN_LOAD_RATIO), PAUSE_EXPONENT);
            self.pause_factor =
                (self.pause_factor * growth).clamp(MIN_PAUSE_FACTOR, MAX_PAUSE_FACTOR);
            let busy_share = ratio.clamp(0.0, 1.0);
            // At half of the target few frames collide, so far more than half of the capacity is free.
            self.busy_time += (interval as f32 * busy_share * busy_share) as Micros;
        }
    }

    pub fn take_busy_time(&mut self) -> Micros {
        std::mem::take(&mut self.busy_time)
    }

    /// Records a frame that this node has sent.
    pub fn record_airtime(&mut self, airtime: Micros) {
        self.interval_airtime += airtime;
    }

    pub fn record_reception(&mut self, airtime: Micros) {
        self.record_airtime(airtime);
        // Frames cannot overlap, so any beyond this limit have waited for the process.
        if self.recent_airtime < RECENT_FRAMES * self.full_airtime {
            self.recent_frames.push_back((self.now, airtime));
            self.recent_airtime += airtime;
        }
    }

    /// Records that a frame with packets has arrived from `sender`.
    pub fn record_sender(&mut self, sender: NodeId) {
        self.recent_senders.retain(|&(id, _)| id != sender);
        self.recent_senders.push((sender, self.now));
    }

    /// Records the report in a neighbour's frame of `airtime`. A recent `previous` report shows
    /// the airtime of the frames that were lost between the two.
    pub fn record_report(
        &mut self,
        report: AirtimeReport,
        airtime: Micros,
        previous: Option<AirtimeReport>,
    ) {
        let has_slot = report.slot_index != NO_SLOT_INDEX;
        if self.is_slotted && has_slot && report.slot_index != self.slots.own_index {
            return self.record_airtime(-airtime);
        }
        let load = f32::from(report.load) / LOAD_SCALE / get_target_load(has_slot);
        self.neighbour_load = self.neighbour_load.max(load);
        let unit_count =
            previous.map_or(0, |old| report.sent_airtime.wrapping_sub(old.sent_airtime));
        let sent_airtime =
            Micros::from(unit_count as i8) * self.full_airtime / UNITS_PER_FULL_FRAME;
        let slot_count = if self.is_slotted && !has_slot { SLOT_COUNT } else { 1 };
        self.interval_airtime += sent_airtime.max(airtime) / Micros::from(slot_count) - airtime;
    }

    /// Returns the report for this node's next frame, which takes `airtime`.
    pub fn make_report(&mut self, airtime: Micros) -> AirtimeReport {
        self.sent_airtime += airtime;
        self.frame_count = self.frame_count.wrapping_add(1);
        AirtimeReport {
            frame_count: self.frame_count,
            sent_airtime: (self.sent_airtime * UNITS_PER_FULL_FRAME / self.full_airtime) as u8,
            slot_index: if self.is_slotted { self.slots.own_index } else { NO_SLOT_INDEX },
            load: (self.load * get_target_load(self.is_slotted) * LOAD_SCALE) as u8,
        }
    }

    /// Spreads the first frames of the neighbours, whose tracks all become ready at one instant.
    pub fn record_new_packet(&mut self, now: Micros) {
        if self.admit_at < now {
            let frame_count = (self.neighbour_count + 1) as f32 * SPREAD_FRAMES;
            self.admit_at = now + self.draw_pause(self.full_airtime, frame_count);
        }
    }

    /// Starts the pause after a frame with packets or a datagram.
    pub fn start_pause(&mut self, now: Micros, airtime: Micros, content: FrameContent) {
        let sender_factor = PAUSE_PER_SENDER * self.recent_senders.len() as f32;
        let factor = match content.has_sink_tracks {
            _ if self.is_slotted => self.pause_factor,
            true => (self.pause_factor + sender_factor) * SINK_PAUSE_RATIO,
            false => self.pause_factor + sender_factor,
        };
        let duration = airtime + self.draw_pause(airtime, factor);
        self.send_at = now + duration;
        self.join_at = now + (duration as f32 * (self.pause_factor / factor).min(1.0)) as Micros;
        if content.has_new_packets {
            self.admit_at = now + airtime + self.draw_pause(airtime, factor * NEW_PAUSE_RATIO);
        }
    }

    /// Starts the backoff of a link after a timeout. Without it, hidden senders whose frames have
    /// collided would retry together.
    pub fn start_backoff(&mut self, now: Micros, backoff: &mut Backoff) {
        if now >= backoff.end {
            backoff.end = now + self.draw_pause(self.full_airtime << backoff.level, BACKOFF_FRAMES);
            backoff.level = (backoff.level + 1).min(MAX_BACKOFF_LEVEL);
        }
    }

    fn draw_pause(&mut self, airtime: Micros, mean_factor: f32) -> Micros {
        self.rng.random_range(0..=(airtime as f32 * mean_factor * 2.0) as Micros)
    }
}

fn get_target_load(is_slotted: bool) -> f32 {
    if is_slotted { SLOT_TARGET_LOAD } else { TARGET_LOAD }
}

/// The random exponential backoff of one link.
pub struct Backoff {
    level: u8,
    /// The link sends no packet before this time.
    pub end: Micros,
}

impl Default for Backoff {
    fn default() -> Self {
        Self { level: 0, end: LONG_AGO }
    }
}

impl Backoff {
    pub fn record_delivery(&mut self) {
        self.level = self.level.saturating_sub(2);
    }

    /// Returns the airtime in flight below which the link may send.
    pub fn get_window(&self, full_airtime: Micros) -> Micros {
        (full_airtime * WINDOW_FRAMES) >> self.level
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::{MILLISECOND, SECOND};

    /// Runs `sender_count` backlogged senders that hear every `heard_period`th frame of each other,
    /// and returns the load of the second second.
    fn measure_load(sender_count: usize, heard_period: u8, is_slotted: bool) -> f32 {
        let mut senders: Vec<_> = (0..sender_count)
            .map(|index| (RandomAccess::new(index as Micros, MILLISECOND), None))
            .collect();
        for (access, _) in &mut senders {
            access.slots.set_hop_count(1);
            access.is_slotted = is_slotted;
        }
        let mut frame_count = 0;
        for now in (1000..2 * SECOND).step_by(100) {
            senders.iter_mut().for_each(|(access, _)| access.advance_time(now));
            for index in 0..sender_count {
                let (access, last_heard) = &mut senders[index];
                if access.get_send_time(now, false) > now {
                    continue;
                }
                access.start_pause(now, MILLISECOND, FrameContent::default());
                access.record_airtime(MILLISECOND);
                frame_count += u32::from(now >= SECOND);
                let report = access.make_report(MILLISECOND);
                if report.frame_count.is_multiple_of(heard_period) {
                    let previous = last_heard.replace(report);
                    for (_, (other, _)) in
                        senders.iter_mut().enumerate().filter(|(i, _)| *i != index)
                    {
                        other.record_reception(MILLISECOND);
                        other.record_sender(NodeId(index as u16));
                        other.record_report(report, MILLISECOND, previous);
                    }
                }
            }
        }
        frame_count as f32 / 1000.0
    }

    #[test]
    fn backlogged_senders_keep_the_target_load_also_if_half_of_the_frames_are_lost() {
        for (sender_count, heard_period, max_load) in [(3, 1, 0.40), (40, 1, 0.40), (40, 2, 0.45)] {
            let load = measure_load(sender_count, heard_period, true);
            assert!((0.24..max_load).contains(&load), "{sender_count}, {heard_period}: {load}");
            let load = measure_load(sender_count, heard_period, false);
            assert!((0.45..0.75).contains(&load), "{sender_count}, {heard_period}: {load}");
        }
    }

    #[test]
    #[should_panic(expected = "exceeds TARGET_LOAD")]
    fn the_load_is_within_25_percent_of_its_target_at_50_percent_loss() {
        let load = measure_load(40, 2, true);
        assert!(load < 1.25 * SLOT_TARGET_LOAD, "load={load} exceeds TARGET_LOAD by over 25%");
    }

    #[test]
    fn a_node_keeps_to_its_slot_only_at_the_start_and_on_a_saturated_channel() {
        let mut access = RandomAccess::new(0, MILLISECOND);
        let results = [(0.5, 2), (0.5, 4), (0.9, 20), (1.0, 1), (0.9, 20), (0.7, 4)].map(
            |(busy_share, interval_count)| {
                (0..interval_count).for_each(|_| access.record_busy_share(busy_share));
                (0..30).map(|ms| ms * MILLISECOND).any(|now| access.get_send_time(now, false) > now)
            },
        );
        assert_eq!(results, [true, false, false, true, true, false]);
    }

    #[test]
    fn half_of_the_target_load_is_a_busy_share_of_a_quarter() {
        let mut access = RandomAccess::new(0, MILLISECOND);
        access.is_slotted = false;
        for now in (0..3000).map(|index| index * MILLISECOND) {
            access.advance_time(now);
            access.record_airtime(300);
        }
        let busy_share = access.take_busy_time() as f32 / (3 * SECOND) as f32;
        assert!((0.2..0.3).contains(&busy_share), "busy_share={busy_share}");
    }

    #[test]
    fn a_sender_that_hears_no_load_yields_to_that_of_its_neighbour() {
        let mut access = RandomAccess::new(0, MILLISECOND);
        for now in (0..300).map(|index| index * MILLISECOND) {
            access.advance_time(now);
            access.record_report(
                AirtimeReport { frame_count: 0, sent_airtime: 0, slot_index: 0, load: 60 },
                0,
                None,
            );
        }
        assert!(access.pause_factor > 20.0, "{}", access.pause_factor);
        assert!(access.take_busy_time() > 250 * MILLISECOND);
        access.advance_time(2 * SECOND);
        assert_eq!(access.pause_factor, MIN_PAUSE_FACTOR);
    }
}
