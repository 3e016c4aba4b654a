//! Follows each part of a merged or rebound track, and fuses parts that may not fit each other.

use std::sync::Arc;

use trackmesh_types::{Table, TrackCorrection};

use super::{actions::Editor, parts::Observation};
use crate::{
    estimate::{Measurement, split_vector, subtract},
    model::fuse::{Measurements, fuse_measurements},
    registry::{
        hints::MixingError,
        store::Store,
        track::{GeodeticState, Handle, KeptRow, MAX_LATE_CYCLES, TrackData, TrackState},
    },
};

/// Parts that have moved this much farther apart since their merge are two targets, of which the
/// merge would hide one.
const MAX_DIVERGENCE_M: f64 = 500.0;
/// Data that is farther than this from the recent data of a part is not that of its target.
pub const MAX_STEP_M: f64 = 200.0;

impl Editor<'_> {
    /// Records the newest data of each part of `merge`, whose track is that of `handle`.
    pub fn observe_parts(&mut self, merge: &TrackCorrection, handle: Handle) {
        let (store, track) = (&*self.store, &self.store.tracks[handle]);
        let Some(data) = track.data else { return };
        let observe =
            |fused: Measurement| Observation::from_data(store, TrackData { fused, ..data });
        let Some(parts) = merge.parts.as_array::<2>() else { return };
        let observations = [0, 1].map(|index| self.parts.find_observation(merge, index));
        for (index, part) in parts.iter().enumerate() {
            let is_own = |source| store.is_source_of(merge, part, source);
            let own_inputs = track.inputs.iter().filter(|input| input.source.is_some_and(is_own));
            let own: Measurements = own_inputs.map(|input| input.measurement).collect();
            let (last, other) = (observations[index], observations[1 - index]);
            let is_current = (track.get_live_sources().iter())
                .any(|&source| is_own(source) && store.find_current_radar(source).is_some());
            // A head does not state the sources of an input, and the state of a radar lags its reports.
            let continues_part = |new: &Observation| {
                let Some((last, other)) = last.zip(other) else { return is_current };
                let own_m = last.measure_distance_m(new);
                own_m + MAX_STEP_M < other.measure_distance_m(new)
                    || is_current && own_m.min(last.measure_distance_m(&other)) <= MAX_STEP_M
            };
            let fused = track.inputs.iter().filter(|input| input.source.is_none());
            let new = match own.is_empty() {
                true => (fused.filter_map(|input| observe(input.measurement)).find(continues_part))
                    .or_else(|| {
                        let own_rows = list_late_rows(track).filter(|row| is_own(row.source));
                        Observation::from_data(
                            store,
                            own_rows.max_by_key(|row| row.data.cycle)?.data,
                        )
                    }),
                false => observe(fuse_measurements(&own).fused),
            };
            if let Some(new) =
                new.filter(|new| last.is_none_or(|it| it.get_data_cycle() <= new.cycle))
            {
                self.parts.get_state_mut(merge, index).observation = Some(new);
            }
        }
    }

    /// Records the data of the track of `rebinding`. Returns `false` if that is of another target.
    pub fn observe_rebound_track(&mut self, rebinding: &TrackCorrection, handle: Handle) -> bool {
        let data = self.store.tracks[handle].data;
        let Some(new) = data.and_then(|data| Observation::from_data(self.store, data)) else {
            return true;
        };
        let last = self.parts.get_state_mut(rebinding, 0).observation.replace(new);
        last.is_none_or(|last| {
            let gap_s =
                new.cycle.cycles_since(last.cycle) as f64 + f64::from(last.row.observation_age_s);
            let speed_mps = split_vector(last.get_velocity_mps()).0;
            last.measure_distance_m(&new)
                <= MAX_DIVERGENCE_M + 3.0 * f64::from(last.row.accuracy_m) + 2.0 * speed_mps * gap_s
        })
    }

    /// Returns whether the parts of `merge`, which is one of `records`, are two targets.
    pub fn have_parts_diverged(
        &self,
        merge: &TrackCorrection,
        handle: Handle,
        records: &Table<Arc<TrackCorrection>>,
    ) -> bool {
        let [Some((first, first_margin_m)), Some((second, second_margin_m))] =
            [0, 1].map(|index| self.locate_part(merge, index, handle))
        else {
            return false;
        };
        // A part that is itself merged moves to one of its parts while the other has no data.
        let is_incomplete = |earlier: &&Arc<TrackCorrection>| {
            earlier.request.is_merge()
                && earlier.cycle < merge.cycle
                && earlier.has_track(merge.parts[0].track)
                && (0..2).any(|index| self.locate_part(earlier, index, handle).is_none())
        };
        let shift_m: f64 =
            records.iter().filter(is_incomplete).map(|earlier| f64::from(earlier.distance_m)).sum();
        let margin_m = first_margin_m + second_margin_m + shift_m;
        first.measure_distance_m(&second)
            > f64::from(merge.distance_m) + MAX_DIVERGENCE_M + margin_m
    }

    /// Returns the current radar data of a part, or else the dead reckoning of its transponder, with
    /// the distance by which a turn since the last fix can make that wrong.
    fn locate_part(
        &self,
        merge: &TrackCorrection,
        index: usize,
        handle: Handle,
    ) -> Option<(Observation, f64)> {
        let cycle = self.store.open_cycle;
        let observation = self.parts.find_observation(merge, index);
        if let Some(current) =
            observation.filter(|it| it.get_data_cycle() + MAX_LATE_CYCLES >= cycle)
        {
            return Some((current, 0.0));
        }
        merge.parts.get(index)?.address?;
        let key = self.store.tracks[handle].pin?.transmitter;
        let track =
            Some(self.transponders.predict_track(key, cycle)).filter(|it| !it.is_stale())?;
        let margin_m = 2.0 * track.speed_mps() * f64::from(track.observation_age_s);
        Some((Observation { cycle, row: (&track).into() }, margin_m))
    }
}

/// Returns the recent rows of the sources that have no input in the data of `track`. A picture closes
/// once each track has some data, so the rows of one part can follow every picture.
fn list_late_rows(track: &TrackState) -> impl Iterator<Item = &KeptRow> {
    track.kept_rows.iter().filter(|row| {
        track.data.is_some_and(|data| row.data.cycle + MAX_LATE_CYCLES >= data.cycle)
            && track.get_live_sources().contains(&row.source)
    })
}

/// Fuses all inputs and late rows of the track of `merge`, and adds their spread to its error.
pub fn fuse_merged_track(store: &mut Store, merge: &TrackCorrection, handle: Handle) {
    let track = &store.tracks[handle];
    // Of a merge with an ended track or a transponder, only one part has radar data.
    let has_two_parts = merge.parts.iter().all(|part| {
        let mut sources = track.get_live_sources().iter();
        sources.any(|&source| store.is_source_of(merge, part, source))
    });
    let late = list_late_rows(track).filter_map(|row| Some(row.data.predict_to(track.data?.cycle)));
    let measurements: Measurements =
        track.inputs.iter().map(|input| input.measurement).chain(late).collect();
    if !has_two_parts || measurements.len() < 2 {
        return;
    }
    let positions_m = measurements.iter().map(|measurement| measurement.estimate.position_m);
    let spread_m = (positions_m.clone())
        .flat_map(|a| positions_m.clone().map(move |b| split_vector(subtract(a, b)).0))
        .fold(0.0, f64::max);
    let (cycle, track) = (store.open_cycle, &mut store.tracks[handle]);
    if let Some(data) = &mut track.data {
        let domain = data.fused.estimate.domain;
        data.fused = fuse_measurements(&measurements).fused;
        data.fused.estimate.domain = domain;
        track.geodetic = GeodeticState::compute(&store.projection, &data.fused.estimate);
        track.mixing_error = MixingError { cycle, variance_m2: (spread_m / 2.0).powi(2) as f32 };
    }
}
