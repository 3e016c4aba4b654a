//! The times of the next broadcasts of a node.

use rand::Rng;
use trackmesh_types::NodeId;

use crate::{
    time::{LONG_AGO, MILLISECOND, Micros, NEVER, SECOND},
    transport::medium::Medium,
};

/// A new node sends this many broadcasts in quick succession, to verify its neighbours.
const STARTUP_HELLO_COUNT: u8 = 5;
pub(super) const STARTUP_INTERVAL: Micros = 50 * MILLISECOND;

pub struct HelloSchedule {
    pub beacon_at: Micros,
    /// The next broadcast outside the beacon schedule.
    pub triggered_at: Micros,
    pub advertise_at: Micros,
    pub last_broadcast_at: Micros,
    /// When the last broadcast outside the beacon schedule was sent.
    pub triggered_hello_at: Micros,
    /// The least time from the last broadcast to one outside the beacon schedule.
    pub pause: Micros,
    /// As of the last broadcast.
    pub neighbour_count: usize,
    pub sequence: u8,
    pub startup_count: u8,
    /// The neighbour whose frame the last beacon echoed. Echoes keep the clock bounds tight.
    pub last_echoed: NodeId,
    pub last_beacon_cycle: i64,
}

impl HelloSchedule {
    pub fn new(now: Micros, rng: &mut impl Rng) -> Self {
        Self {
            beacon_at: now + rng.random_range(300..500) * MILLISECOND,
            triggered_at: now + rng.random_range(0..STARTUP_INTERVAL / 2),
            advertise_at: NEVER,
            last_broadcast_at: LONG_AGO,
            triggered_hello_at: now,
            pause: 0,
            neighbour_count: 0,
            sequence: 0,
            startup_count: STARTUP_HELLO_COUNT,
            last_echoed: NodeId(0),
            last_beacon_cycle: 0,
        }
    }

    /// Returns when a node without a fresh sink next asks for one. With many neighbours one
    /// question is almost surely answered, and each costs many wake-ups.
    pub fn get_next_question_time(&self, now: Micros, peer_count: usize, radio: &Medium) -> Micros {
        let interval = 60 * MILLISECOND + 8 * MILLISECOND * peer_count as Micros;
        self.last_broadcast_at
            + interval.max(self.pause)
            + 4 * radio.queue.get_hello_delay(now).min(SECOND / 8)
    }

    pub fn get_next_deadline(&self) -> Micros {
        self.beacon_at.min(self.triggered_at).min(self.advertise_at)
    }
}
