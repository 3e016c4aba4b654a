//! Random access to a channel with collisions: when this node may send its next frame with packets.
//!
//! Carrier sense does not keep hidden senders apart, so frames survive only while the channel is
//! idle for part of each [slot](crate::slots). Each node therefore pauses after each frame, for a multiple of its
//! airtime that follows the load which it and its neighbours hear. Nothing here reads the radio's
//! queue. `journal/medium-access.md` has the measurements behind the constants.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use trackmesh_wire::messages::frame::AirtimeReport;

use super::slots::Slots;
use crate::time::{LONG_AGO, Micros};

/// The pauses stay constant while the senders in reach that have this node's slot take this share
/// of the time. The slot itself has a third.
const TARGET_LOAD: f32 = 0.32;
/// After this many intervals without traffic, no further one changes the state.
const MAX_IDLE_INTERVALS: Micros = 64;
const LOAD_GAIN: f32 = 0.4;
/// A neighbour's load is what hidden senders must yield to. It counts with this weight, which
/// decays by `NEIGHBOUR_DECAY` in each interval.
const NEIGHBOUR_WEIGHT: f32 = 0.85;
const NEIGHBOUR_DECAY: f32 = 0.7;
/// Each interval multiplies the pauses by this power of the load over its target.
const PAUSE_EXPONENT: f32 = 0.6;
const MIN_LOAD_RATIO: f32 = 0.3;
const MIN_PAUSE_FACTOR: f32 = 0.3;
const MAX_PAUSE_FACTOR: f32 = 200.0;
/// Packets that are new to the network pause this many times as long.
const NEW_PAUSE_RATIO: f32 = 2.0;
/// The mean time over which the first frames of a burst spread, in full frames for each sender.
const SPREAD_FRAMES: f32 = 1.0;
/// The mean backoff after a first timeout, in full frames. Each level doubles it.
const BACKOFF_FRAMES: f32 = 2.0;
const MAX_BACKOFF_LEVEL: u8 = 2;
/// The full frames that a link has in flight at level 0. Each level halves them.
const WINDOW_FRAMES: Micros = 32;
/// `AirtimeReport::sent_airtime` counts a full frame as this many units.
const UNITS_PER_FULL_FRAME: Micros = 8;
/// The `AirtimeReport::load` of a load of 1.
const LOAD_SCALE: f32 = 64.0;

pub struct RandomAccess {
    rng: Pcg64Mcg,
    full_airtime: Micros,
    pub slots: Slots,
    pub neighbour_count: usize,
    /// The totals of this node's frames with reports.
    frame_count: u8,
    sent_airtime: Micros,
    interval_end: Micros,
    /// The airtime that this node and its neighbours have used in the running interval, but for
    /// that of other slots.
    interval_airtime: Micros,
    /// The smoothed ratio of that airtime to the time.
    load: f32,
    /// The decaying peak of the loads that neighbours have stated.
    neighbour_load: f32,
    /// The mean pause after a frame, in airtimes of that frame.
    pause_factor: f32,
    /// The time since `take_busy_time`, weighted by the share of `TARGET_LOAD` that was reached.
    busy_time: Micros,
    /// The earliest time of the next frame with packets.
    send_at: Micros,
    /// The same for packets that are new to the network.
    admit_at: Micros,
}

impl RandomAccess {
    pub fn new(now: Micros, full_airtime: Micros) -> Self {
        Self {
            // The local clock starts at a random time.
            rng: Pcg64Mcg::seed_from_u64(now as u64),
            full_airtime,
            slots: Slots::new(now as u64, full_airtime),
            neighbour_count: 0,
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
        }
    }

    pub fn get_send_time(&self, earliest: Micros, is_new: bool) -> Micros {
        let admit_at = if is_new { self.admit_at } else { LONG_AGO };
        self.slots.find_send_time(earliest.max(self.send_at).max(admit_at))
    }

    /// Adapts the pauses to the intervals that have ended by `now`. Each has one slot of this node.
    pub fn advance_time(&mut self, now: Micros) {
        let interval = self.slots.get_period();
        self.interval_end = self.interval_end.max(now - MAX_IDLE_INTERVALS * interval);
        while self.interval_end <= now {
            self.interval_end += interval;
            let sample = std::mem::take(&mut self.interval_airtime) as f32 / interval as f32;
            self.load += (sample - self.load) * LOAD_GAIN;
            let ratio = self.load.max(self.neighbour_load * NEIGHBOUR_WEIGHT) / TARGET_LOAD;
            self.neighbour_load *= NEIGHBOUR_DECAY;
            let growth = libm::powf(ratio.max(MIN_LOAD_RATIO), PAUSE_EXPONENT);
            self.pause_factor =
                (self.pause_factor * growth).clamp(MIN_PAUSE_FACTOR, MAX_PAUSE_FACTOR);
            self.busy_time += (interval as f32 * ratio.clamp(0.0, 1.0)) as Micros;
        }
    }

    pub fn take_busy_time(&mut self) -> Micros {
        std::mem::take(&mut self.busy_time)
    }

    /// Records a frame that this node has sent or heard.
    pub fn record_airtime(&mut self, airtime: Micros) {
        self.interval_airtime += airtime;
    }

    /// Records the report in a neighbour's frame of `airtime`. A recent `previous` report shows
    /// the airtime of the frames that were lost between the two.
    pub fn record_report(
        &mut self,
        report: AirtimeReport,
        airtime: Micros,
        previous: Option<AirtimeReport>,
    ) {
        if report.slot_index != self.slots.own_index {
            return self.record_airtime(-airtime);
        }
        self.neighbour_load = self.neighbour_load.max(f32::from(report.load) / LOAD_SCALE);
        let unit_count =
            previous.map_or(0, |old| report.sent_airtime.wrapping_sub(old.sent_airtime));
        let sent_airtime =
            Micros::from(unit_count as i8) * self.full_airtime / UNITS_PER_FULL_FRAME;
        self.interval_airtime += (sent_airtime - airtime).max(0);
    }

    /// Returns the report for this node's next frame, which takes `airtime`.
    pub fn make_report(&mut self, airtime: Micros) -> AirtimeReport {
        self.sent_airtime += airtime;
        self.frame_count = self.frame_count.wrapping_add(1);
        AirtimeReport {
            frame_count: self.frame_count,
            sent_airtime: (self.sent_airtime * UNITS_PER_FULL_FRAME / self.full_airtime) as u8,
            slot_index: self.slots.own_index,
            load: (self.load * LOAD_SCALE) as u8,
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
    pub fn start_pause(&mut self, now: Micros, airtime: Micros, has_new_packets: bool) {
        self.send_at = now + airtime + self.draw_pause(airtime, self.pause_factor);
        if has_new_packets {
            self.admit_at =
                now + airtime + self.draw_pause(airtime, self.pause_factor * NEW_PAUSE_RATIO);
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
    fn measure_load(sender_count: usize, heard_period: u8) -> f32 {
        let mut senders: Vec<_> = (0..sender_count)
            .map(|index| (RandomAccess::new(index as Micros, MILLISECOND), None))
            .collect();
        senders.iter_mut().for_each(|(access, _)| access.slots.set_hop_count(1));
        let mut frame_count = 0;
        for now in (1000..2 * SECOND).step_by(100) {
            senders.iter_mut().for_each(|(access, _)| access.advance_time(now));
            for index in 0..sender_count {
                let (access, last_heard) = &mut senders[index];
                if access.get_send_time(now, false) > now {
                    continue;
                }
                access.start_pause(now, MILLISECOND, false);
                access.record_airtime(MILLISECOND);
                frame_count += u32::from(now >= SECOND);
                let report = access.make_report(MILLISECOND);
                if report.frame_count.is_multiple_of(heard_period) {
                    let previous = last_heard.replace(report);
                    for (_, (other, _)) in
                        senders.iter_mut().enumerate().filter(|(i, _)| *i != index)
                    {
                        other.record_airtime(MILLISECOND);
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
            let load = measure_load(sender_count, heard_period);
            assert!((0.24..max_load).contains(&load), "{sender_count}, {heard_period}: {load}");
        }
    }

    #[test]
    #[should_panic(expected = "exceeds TARGET_LOAD")]
    fn the_load_is_within_25_percent_of_its_target_at_50_percent_loss() {
        let load = measure_load(40, 2);
        assert!(load < 1.25 * TARGET_LOAD, "load={load} exceeds TARGET_LOAD by over 25%");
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
