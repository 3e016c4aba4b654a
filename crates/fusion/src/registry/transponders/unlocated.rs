//! The beacons in distress without a position.

use std::collections::BTreeMap;

use trackmesh_types::{Boot, Cycle, NodeId, UnlocatedBeacon};

use crate::transponder::UNLOCATED_HOLD_CYCLES;

/// Only the boot of the receiver that has stated a beacon withdraws it, so a cut, a restart or a new
/// root merge does not end its alarm. Each has the cycle of its last statement, and that boot if known.
#[derive(Debug, Default)]
pub struct UnlocatedBeacons(BTreeMap<UnlocatedBeacon, (Cycle, Option<Boot>)>);

impl UnlocatedBeacons {
    pub fn restore_beacons(&mut self, beacons: &[UnlocatedBeacon], cycle: Cycle) {
        self.0.extend(beacons.iter().map(|&beacon| (beacon, (cycle, None))));
    }

    /// Replaces the beacons that `receiver` has stated in `boot`.
    pub fn set_beacons(&mut self, receiver: NodeId, boot: Boot, mmsis: &[u32], cycle: Cycle) {
        self.0.retain(|beacon, stated| beacon.receiver != receiver || stated.1 != Some(boot));
        self.0.extend(
            mmsis.iter().map(|&mmsi| (UnlocatedBeacon { mmsi, receiver }, (cycle, Some(boot)))),
        );
    }

    /// Returns each beacon of `cycle` once, in the order of the MMSIs. It omits those whose track
    /// shows their distress, for which `is_tracked` is true.
    pub fn list_beacons(
        &mut self,
        cycle: Cycle,
        is_tracked: impl Fn(u32) -> bool,
    ) -> Vec<UnlocatedBeacon> {
        self.0.retain(|_, (stated_cycle, _)| cycle <= *stated_cycle + UNLOCATED_HOLD_CYCLES);
        let mut beacons =
            Vec::from_iter(self.0.keys().copied().filter(|beacon| !is_tracked(beacon.mmsi)));
        beacons.dedup_by_key(|beacon| beacon.mmsi);
        beacons.truncate(UnlocatedBeacon::MAX_COUNT);
        beacons
    }
}
