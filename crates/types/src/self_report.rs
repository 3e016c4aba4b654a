//! What a transponder says of itself, as a receiver hands it to its node.

use serde::{Deserialize, Serialize};

use crate::{Description, Distress, Domain, FixedPoint, GeoPoint, TransponderId, UnixTime};

/// By domain: what two positions of one transmitter can differ by at one instant, and by how much
/// its speed can exceed those that it reports.
const POSITION_MARGINS_M: [f64; 2] = [300.0, 1500.0];
const SPEED_MARGINS_MPS: [f64; 2] = [10.0, 100.0];
/// By domain: the speed that is assumed for a transmitter that reports none.
const UNKNOWN_SPEEDS_MPS: [f64; 2] = [15.0, 250.0];

/// One decoded AIS or ADS-B message.
#[derive(Clone, Debug, PartialEq)]
pub struct SelfReport {
    pub id: TransponderId,
    /// Of `fix`, on the wall clock of the node.
    pub time: UnixTime,
    pub fix: Option<Fix>,
    /// The fields that this message states.
    pub description: Description,
    /// Set while its input holds a declaration of distress by this address: the seconds from the last
    /// message that stated distress to `time`. Unlike `fix`, it needs no position.
    pub declaration_age_s: Option<f64>,
}

/// A self-reported position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fix {
    pub domain: Domain,
    pub position: FixedPoint,
    /// True east and north, in units of 0.1 m/s.
    pub velocity_dm_s: Option<[i16; 2]>,
    pub altitude_m: Option<i32>,
    /// The standard time until the next fix of a transmitter in this state.
    pub interval_s: u8,
    /// The positioning system has failed, so `position` is older than the message by an unknown time.
    pub is_inoperative: bool,
    /// Its time stamp is in another time zone or on a wrong clock, or else it is hours older than dated.
    pub is_age_unknown: bool,
    /// An aircraft states that it is on the ground, where no radar is expected to see it.
    pub is_on_ground: bool,
    /// `altitude_m` is from satellite navigation, and not from air pressure.
    pub is_altitude_geometric: bool,
    pub distress: Option<Distress>,
}

impl Fix {
    /// The most transmitters of one address that are told apart.
    pub const MAX_TRANSMITTER_COUNT: usize = 4;

    pub fn quantize_velocity(velocity_mps: [f64; 2]) -> [i16; 2] {
        velocity_mps.map(|component| (component * 10.0).round() as i16)
    }

    pub fn get_velocity_mps(&self) -> Option<[f64; 2]> {
        self.velocity_dm_s.map(|velocity| velocity.map(|component| f64::from(component) / 10.0))
    }

    /// Returns the age above which a fix is no data. It allows 3 s for the way to the root.
    pub fn compute_coasting_age_s(&self) -> f64 {
        1.5 * f64::from(self.interval_s) + 3.0
    }

    /// Returns the age above which the transmitter counts as silent. Receivers miss many messages.
    pub fn compute_timeout_s(&self) -> f64 {
        (6.0 * f64::from(self.interval_s)).max(30.0)
    }

    /// Returns how far from `position` the transmitter can report itself after `elapsed_s`.
    pub fn compute_reach_m(&self, elapsed_s: f64) -> f64 {
        let index = usize::from(self.domain == Domain::Air);
        let speed_mps =
            self.get_velocity_mps().map_or(UNKNOWN_SPEEDS_MPS[index], |[x, y]| libm::hypot(x, y));
        POSITION_MARGINS_M[index] + (speed_mps + SPEED_MARGINS_MPS[index]) * elapsed_s.abs()
    }

    /// Returns the distance to `other`, if one transmitter can cover it in `elapsed_s`.
    pub fn measure_reachable_distance_m(&self, other: &Self, elapsed_s: f64) -> Option<f64> {
        let [first, second] = [self, other].map(|fix| GeoPoint::from(fix.position).to_ecef());
        let reach_m = self.compute_reach_m(elapsed_s).max(other.compute_reach_m(elapsed_s));
        Some(first.distance_m(second)).filter(|&distance_m| distance_m <= reach_m)
    }
}
