//! The beacons and aircraft in distress without a position.

use std::collections::BTreeMap;

use trackmesh_types::{Boot, Cycle, DistressSignal, NodeId, TransponderId, UnlocatedBeacon};

use crate::transponder::UNLOCATED_HOLD_CYCLES;

/// An aircraft that comes into range can state its squawk this long before its first position.
const POSITION_TIMEOUT_CYCLES: u64 = 5;

#[derive(Debug)]
struct Statement {
    /// It is listed from this cycle on.
    first_cycle: Cycle,
    last_cycle: Cycle,
    /// That which has stated a beacon, if it is known.
    boot: Option<Boot>,
}

/// Only the boot of the receiver that has stated a beacon withdraws it, so a cut, a restart or a new
/// root merge does not end its alarm. Any boot withdraws an aircraft, which repeats its distress.
#[derive(Debug, Default)]
pub struct UnlocatedBeacons(BTreeMap<UnlocatedBeacon, Statement>);

impl UnlocatedBeacons {
    pub fn restore_beacons(&mut self, beacons: &[UnlocatedBeacon], cycle: Cycle) {
        self.0.extend(beacons.iter().map(|&beacon| {
            (beacon, Statement { first_cycle: cycle, last_cycle: cycle, boot: None })
        }));
    }

    /// Replaces the beacons that `receiver` has stated in `boot`.
    pub fn set_beacons(&mut self, receiver: NodeId, boot: Boot, mmsis: &[u32], cycle: Cycle) {
        self.0.retain(|beacon, stated| beacon.receiver != receiver || stated.boot != Some(boot));
        self.0.extend(mmsis.iter().map(|&mmsi| {
            (
                UnlocatedBeacon { mmsi, receiver },
                Statement { first_cycle: Cycle(0), last_cycle: cycle, boot: Some(boot) },
            )
        }));
    }

    /// Records the `signal` that `receiver` hears from the aircraft `icao` in `cycle`. It is `None`
    /// for one that is not in distress, or has a position.
    pub fn set_aircraft(
        &mut self,
        receiver: NodeId,
        icao: u32,
        signal: Option<DistressSignal>,
        cycle: Cycle,
    ) {
        use DistressSignal::*;
        let to_key = |signal| UnlocatedBeacon::from_aircraft(icao, signal, receiver);
        let signals = [Emergency, RadioFailure, UnlawfulInterference];
        let last = signals.into_iter().find_map(|signal| self.0.remove(&to_key(signal)));
        if let Some(signal) = signal {
            let first_cycle = last.map_or(cycle + POSITION_TIMEOUT_CYCLES, |it| it.first_cycle);
            self.0.insert(to_key(signal), Statement { first_cycle, last_cycle: cycle, boot: None });
        }
    }

    /// Returns each beacon of `cycle` once, in the order of the MMSIs. It omits those whose track
    /// shows their state, for which `is_tracked` is true.
    pub fn list_beacons(
        &mut self,
        cycle: Cycle,
        is_tracked: impl Fn(TransponderId) -> bool,
    ) -> Vec<UnlocatedBeacon> {
        self.0.retain(|beacon, stated| {
            // No contact withdraws an aircraft whose positions have begun.
            let is_located =
                matches!(beacon.get_address(), id @ TransponderId::Icao(_) if is_tracked(id));
            cycle <= stated.last_cycle + UNLOCATED_HOLD_CYCLES && !is_located
        });
        let due = self.0.iter().filter(|(_, stated)| stated.first_cycle <= cycle);
        let mut beacons = Vec::from_iter(
            due.map(|(&beacon, _)| beacon).filter(|it| !is_tracked(it.get_address())),
        );
        beacons.dedup_by_key(|beacon| beacon.mmsi);
        beacons.truncate(UnlocatedBeacon::MAX_COUNT);
        beacons
    }
}
