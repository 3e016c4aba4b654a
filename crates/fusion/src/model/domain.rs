//! Derives the domain of a target from its sources, of which any may state `Domain::Unknown`.

use trackmesh_types::{Cycle, Domain, Estimate};

use crate::estimate::{CovarianceExt, Measurement, add_scaled, dot, split_vector, subtract};

/// No surface target is faster.
pub const MAX_SURFACE_SPEED_MPS: f64 = 40.0;
/// A track keeps its domain for this long after the last evidence, since only some of its sources
/// report in each cycle. It is not kept for good, because a wrong binding can have supplied it.
const DOMAIN_HOLD_CYCLES: u64 = 30;
/// Two sensors within this distance see a target from one direction.
const MAX_SITE_SIZE_M: f64 = 100.0;
/// A displacement proves a speed only beyond this many sigmas of its two positions.
const DISPLACEMENT_SIGMA_COUNT: f64 = 4.0;

/// Returns the domain of a target whose sources state `domains`. `Air` outranks `Surface`, since a
/// marine radar reports a low aircraft as a ship.
pub fn derive_domain(domains: impl IntoIterator<Item = Domain>) -> Domain {
    domains.into_iter().fold(Domain::Unknown, |derived, domain| match (derived, domain) {
        (Domain::Air, _) | (_, Domain::Unknown) => derived,
        _ => domain,
    })
}

/// Returns whether neither domain contradicts the other.
#[inline]
pub fn are_domains_compatible(a: Domain, b: Domain) -> bool {
    a == b || a == Domain::Unknown || b == Domain::Unknown
}

/// Returns whether a surface source and an air source can be a vessel with an aircraft above it, and
/// their sensors stand at one site, so that no parallax can tell that from one aircraft.
pub fn may_hide_vessel(a: &Measurement, b: &Measurement) -> bool {
    let velocity_mps = match [a, b].map(|measurement| measurement.estimate.domain) {
        [Domain::Surface, Domain::Air] => a.estimate.velocity_mps,
        [Domain::Air, Domain::Surface] => b.estimate.velocity_mps,
        _ => return false,
    };
    let sites_m = a.radar_position_m.zip(b.radar_position_m);
    assume_domain(Domain::Unknown, velocity_mps) == Domain::Surface
        && sites_m.is_some_and(|(a, b)| split_vector(subtract(a, b)).0 <= MAX_SITE_SIZE_M)
}

/// Returns the domain whose models apply to a target. It is never `Unknown`, and never published.
#[inline]
pub fn assume_domain(domain: Domain, velocity_mps: [f64; 2]) -> Domain {
    match domain {
        Domain::Unknown if dot(velocity_mps, velocity_mps) > MAX_SURFACE_SPEED_MPS.powi(2) => {
            Domain::Air
        }
        Domain::Unknown => Domain::Surface,
        stated => stated,
    }
}

/// `assume_domain` for an estimate, which has an altitude only if it is that of an aircraft.
#[inline]
pub fn get_model_domain(estimate: &Estimate) -> Domain {
    match estimate.domain {
        Domain::Unknown if estimate.altitude_m.is_some() => Domain::Air,
        domain => assume_domain(domain, estimate.velocity_mps),
    }
}

/// Returns the index of the models of `domain`: 1 for the air, and otherwise 0.
#[inline]
pub fn get_domain_index(domain: Domain) -> usize {
    usize::from(domain == Domain::Air)
}

/// What earlier cycles have shown of the domain of a track.
#[derive(Debug, Default)]
pub struct DomainEvidence {
    /// The last known domain, and the cycle of its evidence.
    known: Option<(Domain, Cycle)>,
    /// The first observation of an unbroken series that states over `MAX_SURFACE_SPEED_MPS`.
    fast_start: Option<Box<Observation>>,
}

#[derive(Debug)]
struct Observation {
    time_s: f64,
    position_m: [f64; 2],
    variance_m2: f64,
}

impl DomainEvidence {
    pub fn new(domain: Domain, cycle: Cycle) -> Self {
        Self { known: Some((domain, cycle)), fast_start: None }
    }

    /// Adds the fused `estimate` of `cycle`, and returns the domain of the track.
    ///
    /// A new track can state any speed, so a speed counts only once a displacement has proved it.
    pub fn add_estimate(&mut self, estimate: &Estimate, cycle: Cycle) -> Domain {
        if estimate.domain != Domain::Unknown {
            self.known = Some((estimate.domain, cycle));
        } else if assume_domain(estimate.domain, estimate.velocity_mps) == Domain::Surface {
            self.fast_start = None;
        } else if self.add_fast_estimate(estimate, cycle) {
            (self.known, self.fast_start) = (Some((Domain::Air, cycle)), None);
        }
        let known = self.known.filter(|&(_, since)| cycle <= since + DOMAIN_HOLD_CYCLES);
        known.map_or(Domain::Unknown, |(domain, _)| domain)
    }

    /// Returns whether the displacement since `fast_start` exceeds the reach of a surface target.
    fn add_fast_estimate(&mut self, estimate: &Estimate, cycle: Cycle) -> bool {
        let age_s = estimate.observation_age_s;
        let observe = || Observation {
            time_s: cycle.0 as f64 - age_s,
            position_m: add_scaled(estimate.position_m, -age_s, estimate.velocity_mps),
            variance_m2: estimate.position_covariance.trace(),
        };
        let (first, last) = (self.fast_start.get_or_insert_with(|| observe().into()), observe());
        let error_m = DISPLACEMENT_SIGMA_COUNT * (first.variance_m2 + last.variance_m2).sqrt();
        split_vector(subtract(last.position_m, first.position_m)).0
            > MAX_SURFACE_SPEED_MPS * (last.time_s - first.time_s).abs() + error_m
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::estimate::tests::create_estimate;

    #[test]
    fn air_outranks_surface_and_unknown_changes_nothing() {
        let (air, surface, unknown) = (Domain::Air, Domain::Surface, Domain::Unknown);
        let derived = [[unknown; 2], [surface, unknown], [unknown, air], [air, surface]];
        assert_eq!(derived.map(derive_domain), [unknown, surface, air, air]);
    }

    #[test]
    fn a_domain_outlasts_its_evidence_by_the_hold_time() {
        let mut evidence = DomainEvidence::new(Domain::Air, Cycle(100));
        let unknown = Estimate { domain: Domain::Unknown, ..create_estimate([0.0; 2], [9.0, 0.0]) };
        let domains = [0, 1].map(|excess| {
            evidence.add_estimate(&unknown, Cycle(100 + DOMAIN_HOLD_CYCLES + excess))
        });
        assert_eq!(domains, [Domain::Air, Domain::Unknown]);
    }
}
