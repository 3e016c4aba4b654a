//! The beacons in distress without a position.

use std::collections::BTreeMap;

use trackmesh_types::{Cycle, NodeId, UnlocatedBeacon};

use crate::transponder::UNLOCATED_HOLD_CYCLES;

/// Only its receiver withdraws a beacon, so a cut or a new root merge does not end its alarm.
/// Each has the cycle in which it was last stated.
#[derive(Debug, Default)]
pub struct UnlocatedBeacons(BTreeMap<UnlocatedBeacon, Cycle>);

impl UnlocatedBeacons {
    pub fn restore_beacons(&mut self, beacons: &[UnlocatedBeacon], cycle: Cycle) {
        self.0.extend(beacons.iter().map(|&beacon| (beacon, cycle)));
    }

    /// Replaces the beacons of `receiver`.
    pub fn set_beacons(&mut self, receiver: NodeId, mmsis: &[u32], cycle: Cycle) {
        self.0.retain(|beacon, _| beacon.receiver != receiver);
        self.0.extend(mmsis.iter().map(|&mmsi| (UnlocatedBeacon { mmsi, receiver }, cycle)));
    }

    /// Returns each beacon of `cycle` once, in the order of the MMSIs.
    pub fn list_beacons(&mut self, cycle: Cycle) -> Vec<UnlocatedBeacon> {
        self.0.retain(|_, stated_cycle| cycle <= *stated_cycle + UNLOCATED_HOLD_CYCLES);
        let mut beacons = Vec::from_iter(self.0.keys().copied());
        beacons.dedup_by_key(|beacon| beacon.mmsi);
        beacons.truncate(UnlocatedBeacon::MAX_COUNT);
        beacons
    }
}
