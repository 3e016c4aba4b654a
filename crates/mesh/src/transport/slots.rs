//! Time slots on a saturated channel with collisions, which nodes take by their distance from the sink.
//!
//! Most hidden senders of a packet are the later relays on its own route. With three slots, nodes
//! that send together are zero or three hops apart, and a packet for the sink finds the next slot
//! at each hop. Within a slot, carrier sense and [`crate::access`] share the channel.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

use crate::time::{MILLISECOND, Micros};

pub const SLOT_COUNT: u8 = 3;
/// A slot lasts for about the delay of a hop and this many full frames, and no frame starts in the
/// last of them. All nodes must agree on the length, so it depends on no measurement.
const SLOT_FRAMES: Micros = 4;
const HOP_DELAY: Micros = 6 * MILLISECOND;
/// The first frames of the senders spread over this share of a slot.
const SPREAD_PERCENT: Micros = 80;

pub struct Slots {
    full_airtime: Micros,
    length: Micros,
    seed: u64,
    pub own_index: u8,
    /// The network time minus the local time.
    pub clock_offset: Micros,
}

impl Slots {
    pub fn new(seed: u64, full_airtime: Micros) -> Self {
        Self {
            full_airtime,
            length: HOP_DELAY + SLOT_FRAMES * full_airtime,
            seed,
            own_index: (seed % u64::from(SLOT_COUNT)) as u8,
            clock_offset: 0,
        }
    }

    pub fn set_hop_count(&mut self, hop_count: u8) {
        self.own_index = SLOT_COUNT - 1 - hop_count % SLOT_COUNT;
    }

    pub fn get_period(&self) -> Micros {
        Micros::from(SLOT_COUNT) * self.length
    }

    /// Returns the last time for a frame in the first slot with `index` that has one from `time` on.
    pub fn find_last_start(&self, index: u8, time: Micros) -> Micros {
        let phase = (Micros::from(index) + 1) * self.length - self.full_airtime;
        time + (phase - time.saturating_add(self.clock_offset)).rem_euclid(self.get_period())
    }

    /// Returns the first time from `time` on at which this node may start a frame.
    pub fn find_send_time(&self, time: Micros) -> Micros {
        let last_start = self.find_last_start(self.own_index, time);
        let length = self.length - self.full_airtime;
        // Every call for one slot must draw the same offset.
        let period_index = last_start.saturating_add(self.clock_offset) / self.get_period();
        let mut rng = Pcg64Mcg::seed_from_u64(self.seed ^ period_index as u64);
        time.max(last_start - length + rng.random_range(0..=length * SPREAD_PERCENT / 100))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_hop_towards_the_sink_has_the_next_slot_of_the_network_time() {
        for (hop_count, expected_ms) in [(5, 0..=9), (4, 10..=19), (3, 20..=29), (2, 0..=9)] {
            let mut slots = Slots::new(hop_count.into(), MILLISECOND);
            slots.set_hop_count(hop_count);
            slots.clock_offset = 1_234_567 * Micros::from(hop_count);
            for time in (0..1000).map(|index| index * 137) {
                let send_time = slots.find_send_time(time);
                let phase = (send_time + slots.clock_offset) % slots.get_period();
                assert!(expected_ms.contains(&(phase / MILLISECOND)), "{hop_count}: {phase}");
                assert!((time..time + slots.get_period()).contains(&send_time));
                assert_eq!(slots.find_send_time(send_time), send_time);
            }
        }
    }
}
