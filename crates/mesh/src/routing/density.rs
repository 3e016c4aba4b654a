//! Keeps hellos from filling the radios where hundreds of nodes hear each other.
//!
//! Each hello reaches every neighbour and would list every neighbour, so their airtime would grow
//! with the square of the density. In a crowd a node therefore keeps links to a subset only.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use trackmesh_types::NodeId;

use crate::{peer::BEACON_INTERVAL, time::Micros, transport::medium::Medium};

const MAX_LINK_COUNT: usize = 64;
const MIN_LINK_COUNT: usize = 12;
const MIN_ECHO_COUNT: usize = 4;
/// A beacon's bytes for each link: its report, and a share of the echoes and of the fixed part.
const BYTES_PER_LINK: usize = 16;
const BYTES_PER_ECHO: usize = 48;

/// What one node's hellos may take of the airtime that it shares with its neighbours.
#[derive(Clone, Copy)]
pub struct HelloBudget {
    neighbour_count: usize,
    /// The length at which the beacons of all neighbours would take half of the airtime.
    byte_count: usize,
}

impl HelloBudget {
    pub fn new(neighbour_count: usize, radio: &Medium) -> Self {
        let neighbour_count = neighbour_count.max(1);
        Self {
            neighbour_count,
            byte_count: radio.count_bytes(BEACON_INTERVAL / 2) / neighbour_count,
        }
    }

    pub fn get_link_count(self) -> usize {
        (self.byte_count / BYTES_PER_LINK).clamp(MIN_LINK_COUNT, MAX_LINK_COUNT)
    }

    pub fn is_crowded(self) -> bool {
        self.neighbour_count > self.get_link_count()
    }

    pub fn get_echo_count(self) -> usize {
        (self.byte_count / BYTES_PER_ECHO).max(MIN_ECHO_COUNT)
    }

    /// Returns whether two nodes keep a link. Both decide alike, so the subset is symmetric.
    pub fn includes_link(self, first: NodeId, second: NodeId) -> bool {
        let hash = FxBuildHasher.hash_one((first.min(second), first.max(second)));
        usize::from(hash as u16) * self.neighbour_count < self.get_link_count() << u16::BITS
    }

    /// Returns the share of the neighbours that answer one question.
    pub fn get_answer_share(self) -> f64 {
        if self.is_crowded() {
            MIN_LINK_COUNT as f64 / 2.0 / self.neighbour_count as f64
        } else {
            1.0
        }
    }

    /// Returns the pause after a broadcast at which all neighbours' broadcasts take half the airtime.
    pub fn get_pause(self, airtime: Micros) -> Micros {
        airtime * 2 * self.neighbour_count as Micros
    }
}
