//! Decides the domain of a track from those of its observations, of which any one may be wrong.

use trackmesh_types::{Domain, LocalTrack, continuity::compute_speed_mps};

/// The altitude that a tracker can state for a ship.
pub const MAX_SHIP_ALTITUDE_M: f64 = 30.0;
pub const MAX_SHIP_SPEED_MPS: f64 = 40.0;
/// This many observations confirm a domain.
const CONFIRMATION_COUNT: u8 = 3;
/// This many measured heights above `MAX_SHIP_ALTITUDE_M` confirm an aircraft.
const ALTITUDE_CONFIRMATION_COUNT: u8 = 2;

pub struct DomainFilter {
    /// The air observations that have been accepted as such.
    air_count: u8,
    /// Those before the newest observation that have a height above `MAX_SHIP_ALTITUDE_M`.
    altitude_count: u8,
    /// The successive observations whose domain differs from that of the track.
    mismatch_count: u8,
}

impl DomainFilter {
    pub fn new(domain: Domain) -> Self {
        Self { air_count: (domain == Domain::Air).into(), altitude_count: 0, mismatch_count: 0 }
    }

    /// Gives `update` the domain of `previous`, unless the observations so far justify a change.
    pub fn resolve_domain(&mut self, previous: &LocalTrack, update: &mut LocalTrack) {
        let increment = u8::from(update.time > previous.time);
        if previous.altitude_m > Some(MAX_SHIP_ALTITUDE_M) {
            self.altitude_count = self.altitude_count.saturating_add(increment);
        }
        // A record without an altitude has the default domain, which is no evidence of a ship.
        if previous.domain == Domain::Air
            && (self.altitude_count >= ALTITUDE_CONFIRMATION_COUNT
                || compute_speed_mps(update) > MAX_SHIP_SPEED_MPS)
        {
            update.domain = Domain::Air;
        }
        let is_air = update.domain == Domain::Air;
        let confirms_air = is_air && !has_overstated_speed(previous, update);
        if update.domain == previous.domain {
            self.mismatch_count = 0;
            self.air_count =
                self.air_count.saturating_add(if confirms_air { increment } else { 0 });
            return;
        }
        self.mismatch_count = self.mismatch_count.saturating_add(increment);
        let is_persistent = self.mismatch_count >= CONFIRMATION_COUNT;
        let is_justified = match is_air {
            true => is_persistent || update.altitude_m > Some(MAX_SHIP_ALTITUDE_M),
            // A confirmed aircraft stays one when it descends, or when updates lack its altitude.
            false => is_persistent && self.air_count < CONFIRMATION_COUNT,
        };
        if is_justified && update.time >= previous.time {
            let mismatch_count = std::mem::take(&mut self.mismatch_count);
            self.air_count =
                self.air_count.saturating_add(if confirms_air { mismatch_count } else { 0 });
        } else {
            (update.domain, update.altitude_m) = (previous.domain, None);
        }
    }
}

/// Returns whether `update` states over `MAX_SHIP_SPEED_MPS`, and over twice the speed of its
/// displacement from `previous`.
fn has_overstated_speed(previous: &LocalTrack, update: &LocalTrack) -> bool {
    let speed_mps = compute_speed_mps(update);
    speed_mps > MAX_SHIP_SPEED_MPS
        && speed_mps * update.time.seconds_since(previous.time)
            > 2.0 * previous.position.to_ecef().distance_m(update.position.to_ecef())
}
