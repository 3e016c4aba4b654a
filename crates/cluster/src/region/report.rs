//! What a head tells the head that cuts the ranges: where its load is, and who could take some.

use std::time::Duration;

use trackmesh_types::{Cycle, Ecef, LocalPlane, NodeId};
use trackmesh_wire::{impl_wire_form, messages::clustering as wire};

use super::Grid;
use crate::{
    beacon::Beacon,
    codec::Payload,
    policy::{Arrival, LocalState},
};

const SAMPLE_STEP_M: f64 = 4.0;
const CANDIDATE_STEP_M: f64 = 200.0;
/// A sample for each 1/48 of a target load puts a boundary within about 1% of that load.
const SAMPLES_PER_TARGET_LOAD: f64 = 48.0;
/// A light load gets fewer samples: counting noise is already larger than their steps.
const MIN_TRACKS_PER_SAMPLE: usize = 20;
const MIN_SAMPLE_COUNT: usize = 8;
const MAX_SAMPLE_COUNT: usize = 512;
const MAX_CANDIDATE_COUNT: usize = 48;
/// A neighbour that has been silent for longer may be dead, and is not nominated.
const MAX_CANDIDATE_AGE: Duration = Duration::from_millis(1100);

/// A radar that could be a head.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Candidate {
    pub id: NodeId,
    position_steps: [i16; 2],
    pub beacon: Beacon,
}

impl_wire_form!(struct Candidate => wire::Candidate { id, position_steps, beacon });

impl Candidate {
    pub fn get_position(&self) -> [f64; 2] {
        self.position_steps.map(|steps| f64::from(steps) * CANDIDATE_STEP_M)
    }
}

/// Returns this node, then its neighbours with the highest scores, positioned in `plane`.
pub(crate) fn list_candidates(local: &LocalState, plane: &LocalPlane) -> Vec<Candidate> {
    let mut peers: Vec<_> = local.peers.iter().filter(|p| p.age <= MAX_CANDIDATE_AGE).collect();
    peers.sort_by_key(|peer| (std::cmp::Reverse(peer.beacon.score), peer.id));
    let own = local.position.map(|position| (local.id, position, local.beacon));
    own.into_iter()
        .chain(peers.iter().map(|peer| (peer.id, peer.position, peer.beacon)))
        .take(MAX_CANDIDATE_COUNT)
        .map(|(id, position, beacon)| {
            let position = plane.project(position.to_ecef());
            let position_steps = position.map(|metres| (metres / CANDIDATE_STEP_M) as i16);
            Candidate { id, position_steps, beacon }
        })
        .collect()
}

/// Farther from its origin, the axes of a plane are not east and north, and it may mirror a position.
const MAX_PREDICTION_DISTANCE_M: f64 = 1000e3;

/// Returns where `arrivals` will be after `lead_cycles`. One that is far from `plane` is not moved.
pub(crate) fn predict_positions<'a>(
    arrivals: impl Iterator<Item = &'a Arrival>,
    plane: &LocalPlane,
    lead_cycles: u64,
) -> impl Iterator<Item = Ecef> {
    arrivals.map(move |arrival| {
        if plane.measure_distance_m(arrival.position) > MAX_PREDICTION_DISTANCE_M {
            return arrival.position;
        }
        let position = plane.project(arrival.position);
        let get_offset = |axis: usize| f64::from(arrival.velocity_mps[axis]) * lead_cycles as f64;
        plane.unproject([0, 1].map(|axis| position[axis] + get_offset(axis)))
    })
}

/// Positions are in the plane of the receiver's grid.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct LoadReport {
    pub cycle: Cycle,
    /// The number of local tracks that the samples stand for, in equal shares.
    pub load: u32,
    /// Each sample as an offset from the one before, in steps of `SAMPLE_STEP_M`.
    sample_offsets: Vec<[i32; 2]>,
    pub candidates: Vec<Candidate>,
}

impl_wire_form!(struct LoadReport => wire::LoadReport { cycle, load, sample_offsets, candidates });

impl Payload for LoadReport {
    fn is_valid(&self) -> bool {
        self.sample_offsets.len() <= MAX_SAMPLE_COUNT
            && self.candidates.len() <= MAX_CANDIDATE_COUNT
    }
}

impl LoadReport {
    /// Samples `positions` at even quantiles of their keys in `grid`, and leaves them in key order.
    pub fn new(
        cycle: Cycle,
        positions: &mut [[f64; 2]],
        grid: Grid,
        target_load: f64,
        candidates: Vec<Candidate>,
    ) -> Self {
        positions.sort_by_cached_key(|&position| grid.to_key(position));
        let load = positions.len();
        let sample_count = ((load as f64 / target_load * SAMPLES_PER_TARGET_LOAD) as usize)
            .min(load / MIN_TRACKS_PER_SAMPLE)
            .clamp(MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT)
            .min(load);
        let mut previous = [0i32; 2];
        let sample_offsets = (0..sample_count)
            .map(|index| {
                let position = positions[(2 * index + 1) * load / (2 * sample_count)];
                let steps = position.map(|metres| (metres / SAMPLE_STEP_M).round() as i32);
                let offset = [0, 1].map(|axis| steps[axis].wrapping_sub(previous[axis]));
                previous = steps;
                offset
            })
            .collect();
        Self { cycle, load: load as u32, sample_offsets, candidates }
    }

    /// Returns the position and the load of each sample.
    pub fn get_samples(&self) -> impl Iterator<Item = ([f64; 2], f64)> + Clone + '_ {
        let load = f64::from(self.load) / self.sample_offsets.len() as f64;
        self.sample_offsets.iter().scan([0i32; 2], move |steps, offset| {
            *steps = [0, 1].map(|axis| steps[axis].wrapping_add(offset[axis]));
            Some((steps.map(|steps| f64::from(steps) * SAMPLE_STEP_M), load))
        })
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::GeoPoint;

    use super::*;

    #[test]
    fn a_head_with_a_wrong_position_does_not_mirror_its_load() {
        let position = GeoPoint { lat_deg: 35.0, lon_deg: 129.0 }.to_ecef();
        let arrivals = [Arrival { position, velocity_mps: [5.0, 0.0], is_late: false }];
        let plane = LocalPlane::new(GeoPoint::default());
        let predicted = predict_positions(arrivals.iter(), &plane, 2).next().unwrap();
        assert!(predicted.distance_m(position) < 20.0);
    }
}
