//! The beacons and aircraft in distress without a position.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_types::{Boot, Cycle, DistressSignal, NodeId, TransponderId, UnlocatedBeacon};

use super::emergency_flag::EmergencyFlag;
use crate::transponder::UNLOCATED_HOLD_CYCLES;

/// An aircraft that comes into range can state its squawk this long before its first position.
const POSITION_TIMEOUT_CYCLES: u64 = 5;

/// Why a receiver holds an aircraft to be in distress.
#[derive(Clone, Copy)]
pub enum AircraftSignal {
    Squawk(DistressSignal),
    /// With the cycle in which it was last received.
    Flag(Cycle),
}

#[derive(Debug)]
struct Statement {
    /// It is listed from this cycle on.
    first_cycle: Cycle,
    last_cycle: Cycle,
    /// That which has stated a beacon, if it is known.
    boot: Option<Boot>,
    /// Set for an `AircraftSignal::Flag`.
    flag: Option<EmergencyFlag>,
}

/// Only the boot of the receiver that has stated a beacon withdraws it, so a cut, a restart or a new
/// root merge does not end its alarm. Any boot withdraws an aircraft, which repeats its distress.
#[derive(Debug, Default)]
pub struct UnlocatedBeacons(BTreeMap<UnlocatedBeacon, Statement>);

impl UnlocatedBeacons {
    pub fn restore_beacons(&mut self, beacons: &[UnlocatedBeacon], cycle: Cycle) {
        self.0.extend(beacons.iter().map(|&beacon| {
            (beacon, Statement { first_cycle: cycle, last_cycle: cycle, boot: None, flag: None })
        }));
    }

    /// Replaces the beacons that `receiver` has stated in `boot`.
    pub fn set_beacons(&mut self, receiver: NodeId, boot: Boot, mmsis: &[u32], cycle: Cycle) {
        self.0.retain(|beacon, stated| beacon.receiver != receiver || stated.boot != Some(boot));
        self.0.extend(mmsis.iter().map(|&mmsi| {
            (
                UnlocatedBeacon { mmsi, receiver },
                Statement {
                    first_cycle: Cycle(0),
                    last_cycle: cycle,
                    boot: Some(boot),
                    flag: None,
                },
            )
        }));
    }

    /// Records the `signal` that `receiver` hears from the aircraft `icao` in `cycle`. It is `None`
    /// for one that is not in distress, or has a position.
    pub fn set_aircraft(
        &mut self,
        receiver: NodeId,
        icao: u32,
        signal: Option<AircraftSignal>,
        cycle: Cycle,
    ) {
        use DistressSignal::*;
        let to_key = |signal| UnlocatedBeacon::from_aircraft(icao, signal, receiver);
        let signals = [Emergency, RadioFailure, UnlawfulInterference];
        let last = signals.into_iter().find_map(|signal| self.0.remove(&to_key(signal)));
        if let Some(signal) = signal {
            let squawk_cycle = last.as_ref().and_then(|it| it.flag?.squawk_cycle);
            let (signal, flag) = match signal {
                AircraftSignal::Squawk(signal) => (signal, None),
                AircraftSignal::Flag(flag_cycle) => {
                    (Emergency, Some(EmergencyFlag { flag_cycle, squawk_cycle }))
                }
            };
            let first_cycle = last.map_or(cycle + POSITION_TIMEOUT_CYCLES, |it| it.first_cycle);
            let statement = Statement { first_cycle, last_cycle: cycle, boot: None, flag };
            self.0.insert(to_key(signal), statement);
        }
    }

    /// Records `cycle` in the flag of each aircraft of which a receiver states squawk 7500 or 7600.
    fn explain_flags(&mut self, cycle: Cycle) {
        let squawking = self.0.keys().filter(|it| it.get_signal() != DistressSignal::Emergency);
        let addresses = BTreeSet::from_iter(squawking.map(|beacon| beacon.get_address()));
        for (beacon, stated) in &mut self.0 {
            if let Some(flag) = &mut stated.flag
                && addresses.contains(&beacon.get_address())
            {
                flag.squawk_cycle = Some(cycle);
            }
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
        self.explain_flags(cycle);
        let due = self.0.iter().filter(|(_, stated)| {
            stated.first_cycle <= cycle && !stated.flag.is_some_and(|flag| flag.is_explained())
        });
        let mut beacons = Vec::from_iter(
            due.map(|(&beacon, _)| beacon).filter(|it| !is_tracked(it.get_address())),
        );
        beacons.dedup_by_key(|beacon| beacon.mmsi);
        beacons.truncate(UnlocatedBeacon::MAX_COUNT);
        beacons
    }
}
