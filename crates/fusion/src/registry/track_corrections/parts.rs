//! The last data of each part of a merge or a rebinding, which the track of both parts does not show.
//!
//! `StateTableId::CorrectionParts` has a record for each part, whose key is twice the ID of the
//! correction plus the index of the part. It has the fields of `Observation::encode`, and then the
//! entries of `PartState::held_cycles`.

use std::collections::BTreeMap;

use trackmesh_types::{
    CorrectionPart, Cycle, Domain, Ecef, FixedPoint, GeoPoint, LocalPlane, NodeId, StaleRow,
    StateRecord, StateTable, Track, TrackCorrection,
};

use crate::{
    estimate::CovarianceExt,
    registry::{
        store::Store,
        track::{GeodeticState, TrackData},
    },
};

const DOMAINS: [Domain; 3] = [Domain::Surface, Domain::Air, Domain::Unknown];
const OBSERVATION_FIELD_COUNT: usize = 11;

/// The `row` that a part would have in the picture of `cycle`.
#[derive(Clone, Copy, Debug)]
pub struct Observation {
    pub cycle: Cycle,
    pub row: StaleRow,
}

impl Observation {
    pub fn from_data(store: &Store, TrackData { cycle, fused }: TrackData) -> Option<Self> {
        let estimate = &fused.estimate;
        let GeodeticState { position, velocity_dm_s, .. } =
            GeodeticState::compute(&store.projection, estimate)?;
        let row = StaleRow {
            domain: estimate.domain,
            position,
            velocity_dm_s,
            altitude_m: estimate.altitude_m.map(|altitude_m| altitude_m.round() as i32),
            accuracy_m: estimate.position_covariance.trace().sqrt().ceil() as u32,
            age_cycles: 0,
            observation_age_s: estimate.observation_age_s.round() as u32,
        };
        Some(Self { cycle, row })
    }

    pub fn get_data_cycle(&self) -> Cycle {
        self.cycle - self.row.age_cycles.into()
    }

    pub fn build_track(&self, part: &CorrectionPart) -> Track {
        let part = CorrectionPart { stale_row: Some(self.row), ..part.clone() };
        part.build_stale_track().expect("`stale_row` is set")
    }

    pub fn get_velocity_mps(&self) -> [f64; 2] {
        self.row.velocity_dm_s.map(|component| f64::from(component) / 10.0)
    }

    /// Returns the distance from its dead reckoning to `other`, in the cycle of `other`.
    pub fn measure_distance_m(&self, other: &Self) -> f64 {
        self.predict_position(other.cycle).distance_m(GeoPoint::from(other.row.position).to_ecef())
    }

    fn predict_position(&self, cycle: Cycle) -> Ecef {
        let elapsed_s = cycle.0 as f64 - self.cycle.0 as f64;
        let offset_m = self.get_velocity_mps().map(|component| component * elapsed_s);
        LocalPlane::new(self.row.position.into()).unproject(offset_m)
    }

    fn encode(&Self { cycle, row }: &Self) -> [i64; OBSERVATION_FIELD_COUNT] {
        [
            cycle.0 as i64,
            DOMAINS.iter().position(|&domain| domain == row.domain).unwrap_or(0) as i64,
            row.position.lat_e5.into(),
            row.position.lon_e5.into(),
            row.velocity_dm_s[0].into(),
            row.velocity_dm_s[1].into(),
            row.altitude_m.is_some().into(),
            row.altitude_m.unwrap_or(0).into(),
            row.accuracy_m.into(),
            row.age_cycles.into(),
            row.observation_age_s.into(),
        ]
    }

    fn decode(record: StateRecord) -> Option<Self> {
        let [cycle, domain, lat, lon, east, north, has_altitude, altitude, accuracy, age, age_s] =
            record.to_array();
        let row = StaleRow {
            domain: *DOMAINS.get(domain as usize)?,
            position: FixedPoint { lat_e5: lat as i32, lon_e5: lon as i32 },
            velocity_dm_s: [east as i16, north as i16],
            altitude_m: (has_altitude != 0).then_some(altitude as i32),
            accuracy_m: accuracy as u32,
            age_cycles: age as u32,
            observation_age_s: age_s as u32,
        };
        (cycle != 0).then_some(Self { cycle: Cycle(cycle as u64), row })
    }
}

#[derive(Debug, Default)]
pub struct PartState {
    pub observation: Option<Observation>,
    /// By radar: the last cycle in which the listed source is known to have had its track number.
    pub held_cycles: BTreeMap<NodeId, Cycle>,
}

#[derive(Debug, Default)]
pub struct PartStates(BTreeMap<u64, PartState>);

fn to_key(correction: &TrackCorrection, index: usize) -> u64 {
    2 * correction.id + index as u64
}

impl PartStates {
    pub fn decode(table: &StateTable) -> Self {
        let decode_state = |record: StateRecord| {
            let fields = record.fields.get(OBSERVATION_FIELD_COUNT..).unwrap_or_default();
            let pairs = fields.as_chunks().0.iter();
            let held_cycles =
                pairs.map(|&[radar, cycle]| (NodeId(radar as _), Cycle(cycle as u64))).collect();
            (record.key, PartState { observation: Observation::decode(record), held_cycles })
        };
        Self(table.iter().map(decode_state).collect())
    }

    pub fn encode(&self) -> StateTable {
        let encode_state = |state: &PartState| {
            let fields = state.observation.as_ref().map(Observation::encode).unwrap_or_default();
            let pairs = state.held_cycles.iter().map(|(id, it)| [id.0.into(), it.0 as i64]);
            Vec::from_iter(fields.into_iter().chain(pairs.flatten()))
        };
        self.0.iter().map(|(&key, state)| (key, encode_state(state))).collect()
    }

    pub fn retain_corrections(&mut self, is_listed: impl Fn(u64) -> bool) {
        self.0.retain(|key, _| is_listed(key / 2));
    }

    pub fn find_state(&self, correction: &TrackCorrection, index: usize) -> Option<&PartState> {
        self.0.get(&to_key(correction, index))
    }

    pub fn get_state_mut(&mut self, correction: &TrackCorrection, index: usize) -> &mut PartState {
        self.0.entry(to_key(correction, index)).or_default()
    }

    /// A part that has had no data since `correction` has the row of that picture.
    pub fn find_observation(
        &self,
        correction: &TrackCorrection,
        index: usize,
    ) -> Option<Observation> {
        self.find_state(correction, index).and_then(|state| state.observation).or_else(|| {
            let row = correction.parts.get(index)?.stale_row?;
            Some(Observation { cycle: correction.cycle, row })
        })
    }
}
