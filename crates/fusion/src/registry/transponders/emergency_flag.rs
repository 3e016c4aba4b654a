//! Tells the emergency flag that squawk 7500 or 7600 has set from a distress of its own.

use trackmesh_types::Cycle;

/// A receiver that decodes no squawk holds the flag of an aircraft after that squawk has ended.
#[derive(Clone, Copy, Debug, Default)]
pub struct EmergencyFlag {
    /// The last cycle in which any receiver got the flag.
    pub flag_cycle: Cycle,
    /// The last cycle in which the aircraft had squawk 7500 or 7600.
    pub squawk_cycle: Option<Cycle>,
}

impl EmergencyFlag {
    pub fn record_flag(&mut self, cycle: Cycle) {
        self.flag_cycle = self.flag_cycle.max(cycle);
    }

    /// Returns whether no receiver has got the flag since that squawk.
    pub fn is_explained(&self) -> bool {
        Some(self.flag_cycle) <= self.squawk_cycle
    }
}
