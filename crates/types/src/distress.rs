//! The distress signals that the identity of a track can state.

use serde::{Deserialize, Serialize};

use crate::{Description, Distress, Identity, NodeId, TransponderId};

/// The order of the variants is that of the picture encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DistressSignal {
    /// An AIS search and rescue transmitter.
    Sart,
    ManOverboard,
    Epirb,
    /// Squawk 7500.
    UnlawfulInterference,
    /// Squawk 7600.
    RadioFailure,
    /// Squawk 7700, or any other transmitter that states distress.
    Emergency,
}

impl DistressSignal {
    /// Returns the signal of the transmitter `id`, given that it is in distress.
    pub fn from_address(id: TransponderId) -> Self {
        match id {
            TransponderId::Mmsi(972_000_000..973_000_000) => Self::ManOverboard,
            TransponderId::Mmsi(974_000_000..975_000_000) => Self::Epirb,
            id if id.is_distress_beacon() => Self::Sart,
            _ => Self::Emergency,
        }
    }
}

/// A beacon or an aircraft in distress that has stated no position, and therefore has no track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UnlocatedBeacon {
    /// For an aircraft, its ICAO address plus `Self::ICAO_FLAG`, and the flag of squawk 7500 or 7600.
    pub mmsi: u32,
    /// A node that hears it.
    pub receiver: NodeId,
}

impl UnlocatedBeacon {
    /// The most beacons that one node reports, and that one picture lists.
    pub const MAX_COUNT: usize = 100;
    /// An MMSI has 30 bits.
    const ICAO_FLAG: u32 = 1 << 31;
    const INTERFERENCE_FLAG: u32 = 1 << 30;
    const RADIO_FAILURE_FLAG: u32 = 1 << 29;
    const ICAO_MASK: u32 = Self::RADIO_FAILURE_FLAG - 1;

    pub fn from_aircraft(icao: u32, signal: DistressSignal, receiver: NodeId) -> Self {
        let signal_flag = match signal {
            DistressSignal::UnlawfulInterference => Self::INTERFERENCE_FLAG,
            DistressSignal::RadioFailure => Self::RADIO_FAILURE_FLAG,
            _ => 0,
        };
        Self { mmsi: (icao & Self::ICAO_MASK) | Self::ICAO_FLAG | signal_flag, receiver }
    }

    pub fn get_signal(self) -> DistressSignal {
        match self.mmsi.checked_sub(Self::ICAO_FLAG) {
            Some(Self::INTERFERENCE_FLAG..) => DistressSignal::UnlawfulInterference,
            Some(Self::RADIO_FAILURE_FLAG..) => DistressSignal::RadioFailure,
            _ => DistressSignal::from_address(self.get_address()),
        }
    }

    pub fn get_address(self) -> TransponderId {
        match self.mmsi.checked_sub(Self::ICAO_FLAG) {
            Some(code) => TransponderId::Icao(code & Self::ICAO_MASK),
            None => TransponderId::Mmsi(self.mmsi),
        }
    }
}

impl TransponderId {
    /// Returns how long a statement of distress holds without a repetition. A beacon repeats its
    /// text every four minutes, and an aircraft its flag within seconds.
    pub fn get_distress_lifetime_s(self) -> f64 {
        match self {
            Self::Mmsi(_) => 300.0,
            Self::Icao(_) => 60.0,
        }
    }
}

impl Description {
    pub fn find_squawk_signal(&self) -> Option<DistressSignal> {
        match self.squawk? {
            0o7500 => Some(DistressSignal::UnlawfulInterference),
            0o7600 => Some(DistressSignal::RadioFailure),
            0o7700 => Some(DistressSignal::Emergency),
            _ => None,
        }
    }

    /// Returns whether the squawk is 7500 or 7600. Either sets the emergency flag of the transponder,
    /// which then states no `DistressSignal::Emergency` of its own.
    pub fn explains_emergency_flag(&self) -> bool {
        self.find_squawk_signal().is_some_and(|signal| signal != DistressSignal::Emergency)
    }
}

impl Identity {
    /// A beacon transmits only in distress or in a test, so it is in distress unless it states a test.
    pub fn find_distress_signal(&self) -> Option<DistressSignal> {
        let military = self.description.has_military_emergency.then_some(DistressSignal::Emergency);
        self.description.find_squawk_signal().or(military).or_else(|| {
            let transponder = self.transponder.filter(|t| t.distress != Some(Distress::Test))?;
            (transponder.id.is_distress_beacon() || transponder.distress.is_some())
                .then(|| DistressSignal::from_address(transponder.id))
        })
    }
}
