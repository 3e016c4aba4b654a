//! How much of a link's history still applies after its ends have moved.
//!
//! Near the edge of the reach, the loss of a link changes with its length within seconds. Elsewhere,
//! and between nodes that keep their distance, a long history gives the better estimate.

use trackmesh_types::{GeoPoint, MAX_LINK_LENGTH_M};

use crate::time::{MILLISECOND, Micros};

/// The history of the longest link is halved when its length changes by this share.
const DECORRELATION_SHARE: f64 = 0.04;
/// Hidden senders spare a link of up to the first share of the reach. From the second on, about two
/// fifths of the neighbours of its receiver are hidden.
const CAPTURED_SHARE: f64 = 0.36;
const EXPOSED_SHARE: f64 = 0.8;
/// A radar learns its position once a cycle.
const MIN_SAMPLE_INTERVAL: Micros = 800 * MILLISECOND;

#[derive(Default)]
pub struct LinkLength {
    /// The time and the length in metres.
    last_sample: Option<(Micros, f64)>,
    /// The share of the history that the last sample has made obsolete. `None` until the second sample.
    pub obsolete_share: Option<f32>,
}

impl LinkLength {
    /// Returns how far hidden senders can disturb the link, from 0 to 1. Its receiver captures a frame
    /// from a sender that is much nearer than all of them.
    pub fn compute_exposure(&self, reach_m: f64) -> f32 {
        let share = self.last_sample.map_or(0.0, |(_, length_m)| length_m / reach_m.max(1.0));
        ((share - CAPTURED_SHARE) / (EXPOSED_SHARE - CAPTURED_SHARE)).clamp(0.0, 1.0) as f32
    }

    /// Returns the new `obsolete_share`, if a sample was due. `reach_m` is the longest link that this node has heard.
    pub fn add_sample(
        &mut self,
        now: Micros,
        ends: [GeoPoint; 2],
        reach_m: &mut f64,
    ) -> Option<f32> {
        if self.last_sample.is_some_and(|(time, _)| now < time + MIN_SAMPLE_INTERVAL) {
            return None;
        }
        let length_m = ends[0].to_ecef().distance_m(ends[1].to_ecef());
        if length_m > MAX_LINK_LENGTH_M {
            return None;
        }
        // No motion halves the longest link between two samples. The other links restore the reach.
        if self.last_sample.is_some_and(|(_, last_m)| last_m > (2.0 * length_m).max(0.9 * *reach_m))
        {
            *reach_m = 0.0;
        }
        *reach_m = reach_m.max(length_m).max(1.0);
        let (_, last_m) = self.last_sample.replace((now, length_m))?;
        // The received power falls with the square of the length or faster.
        let sensitivity = (length_m / *reach_m) * (length_m / *reach_m);
        let change = sensitivity * (length_m - last_m).abs() / *reach_m;
        self.obsolete_share = Some((change / (change + DECORRELATION_SHARE)) as f32);
        self.obsolete_share
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::LocalPlane;

    use super::*;
    use crate::time::SECOND;

    fn compute_obsolete_share(lengths_m: [f64; 2]) -> f32 {
        let (mut link, origin) = (LinkLength::default(), GeoPoint::default());
        for (time, length_m) in [0, SECOND].into_iter().zip(lengths_m) {
            let peer = LocalPlane::new(origin).unproject([length_m, 0.0]).to_geo_point();
            link.add_sample(time, [origin, peer], &mut 7000.0);
        }
        link.obsolete_share.unwrap()
    }

    #[test]
    fn a_wrong_position_does_not_extend_the_reach_for_good() {
        for lengths_m in [[7e3, 100e3, 7e3], [7e3, 5e6, 5e6]] {
            let (mut link, origin, mut reach_m) = (LinkLength::default(), GeoPoint::default(), 0.0);
            for (seconds, length_m) in (0..).zip(lengths_m) {
                let peer = LocalPlane::new(origin).unproject([length_m, 0.0]).to_geo_point();
                link.add_sample(seconds * SECOND, [origin, peer], &mut reach_m);
            }
            assert!((reach_m - 7e3).abs() < 1.0, "reach_m={reach_m}");
        }
    }

    #[test]
    fn only_a_long_link_whose_length_changes_loses_its_history() {
        assert_eq!(compute_obsolete_share([6500.0, 6500.0]), 0.0);
        assert!(compute_obsolete_share([1000.0, 1250.0]) < 0.05);
        assert!(compute_obsolete_share([6250.0, 6500.0]) > 0.4);
    }
}
