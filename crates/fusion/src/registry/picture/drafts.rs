//! The tracks of the next picture, converted on arrival while their state is in the cache.
//!
//! A `TrackState` is eight times as large as its `Track`, so the close reads only the states without
//! a draft. `TrackTable` invalidates a draft on every mutable access to its state.

use std::sync::Arc;

use trackmesh_types::{Cycle, Domain, Source, Track, TrackId};

use super::state_records::StateRecords;
use crate::{
    estimate::CovarianceExt,
    model::{
        motion::{compute_manoeuvre_error, compute_manoeuvre_probability},
        slant::SlantPlot,
    },
    prefetch::prefetch_value,
    registry::track::{GeodeticState, TrackData, TrackState},
};

/// No number of radars averages this away: the mean of their position biases, and the offset of the
/// echo of a small target.
const COMMON_ERROR_M: f64 = 5.0;
/// An altitude is shown for this much longer than a source can hold it, since reports can be lost.
pub const ALTITUDE_HOLD_CYCLES: u64 = 10;

/// The drafts of one shard of the `TrackTable`, by offset. It grows with the first draft of an offset.
#[derive(Debug, Default)]
pub struct DraftShard {
    /// The cycle of each valid draft.
    headers: Vec<Option<(Cycle, StateRecords)>>,
    tracks: Vec<Option<Track>>,
}

impl DraftShard {
    /// Returns `None` unless `offset` has a draft of `cycle`.
    pub fn find_records(&self, offset: usize, cycle: Cycle) -> Option<StateRecords> {
        Some(self.headers.get(offset)?.filter(|header| header.0 == cycle)?.1)
    }

    pub fn get_track(&self, offset: usize) -> &Track {
        self.tracks[offset].as_ref().expect("a valid header has a track")
    }

    pub fn invalidate_draft(&mut self, offset: usize) {
        self.headers.get_mut(offset).into_iter().for_each(|header| *header = None);
    }

    pub fn invalidate_all_drafts(&mut self) {
        self.headers.fill(None);
    }

    pub fn prefetch_track(&self, offset: usize) {
        self.tracks.get(offset).into_iter().for_each(prefetch_value);
    }

    /// Converts `state` for the picture of `cycle`, if `create_draft` can.
    pub fn update_draft(&mut self, offset: usize, state: &TrackState, cycle: Cycle) {
        self.invalidate_draft(offset);
        // Taking the list of the last draft saves two atomic operations on its reference count.
        let get_sources = || {
            let old_track = self.tracks.get_mut(offset).and_then(Option::take);
            let sources = old_track.map(|track| track.sources);
            sources
                .filter(|it| Arc::ptr_eq(it, &state.sources))
                .unwrap_or_else(|| state.sources.clone())
        };
        let Some(track) = create_draft(state, cycle, get_sources) else { return };
        if self.tracks.len() <= offset {
            self.headers.resize(offset + 1, None);
            self.tracks.resize(offset + 1, None);
        }
        self.headers[offset] = Some((cycle, StateRecords::new(state, cycle)));
        self.tracks[offset] = Some(track);
    }
}

/// Returns the result of `convert_track` in the global picture of `cycle`, if that picture lists
/// `track` as fresh whatever the rest of the store holds. `get_sources` returns its `sources`.
fn create_draft(
    track: &TrackState,
    cycle: Cycle,
    get_sources: impl FnOnce() -> Arc<[Source]>,
) -> Option<Track> {
    let data = track.data.as_ref().filter(|data| data.cycle == cycle)?;
    let (id, geodetic, altitude) = (track.id?, track.geodetic?, track.find_altitude());
    let is_independent = track.is_published
        && !track.has_ended
        && !track.is_superseded
        && track.origin.is_none()
        && track.hints.is_empty()
        && altitude.is_none_or(|altitude| cycle <= altitude.cycle + ALTITUDE_HOLD_CYCLES);
    let altitude_m = altitude.map(|altitude| altitude.metres);
    is_independent
        .then(|| create_track((id, track), (data, geodetic), altitude_m, get_sources(), cycle))
}

/// Leaves `possibly` empty.
#[inline]
pub fn create_track(
    (id, track): (TrackId, &TrackState),
    (data, geodetic): (&TrackData, GeodeticState),
    altitude_m: Option<f64>,
    sources: Arc<[Source]>,
    cycle: Cycle,
) -> Track {
    let measurement = data.predict_to(cycle);
    let (estimate, age_cycles) = (&measurement.estimate, cycle.cycles_since(data.cycle));
    let GeodeticState { position, velocity_dm_s, velocity_remainder } = geodetic;
    let mut variance = estimate.position_covariance.trace()
        + COMMON_ERROR_M.powi(2)
        + track.mixing_error.get_variance_m2(cycle)
        + SlantPlot::compute_slant_variance(&measurement);
    if age_cycles > 0 {
        let seconds = estimate.observation_age_s;
        variance += compute_manoeuvre_probability(seconds)
            * compute_manoeuvre_error(estimate.velocity_mps, seconds).position_covariance.trace();
    }
    variance = variance.max(track.min_variance_m2.into());
    Track {
        id,
        domain: altitude_m.map_or(estimate.domain, |_| Domain::Air),
        position,
        velocity_dm_s,
        velocity_remainder,
        altitude_m: altitude_m.map(|altitude_m| altitude_m.round() as i32),
        accuracy_m: (variance.sqrt().round() as u32).max(1),
        age_cycles: age_cycles as u32,
        observation_age_s: match track.undated_cycle == Some(data.cycle) {
            true => Track::UNKNOWN_AGE_S,
            false => (estimate.observation_age_s.round() as u32).max(age_cycles as u32),
        },
        sources,
        origin: track.origin,
        possibly: Box::default(),
        identity: None,
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::*;

    use crate::{Registry, estimate::tests::create_estimate};

    /// Adds a row of each of three targets, with its label if `labels` has one.
    fn add_rows(registry: &mut Registry, cycle: Cycle, labels: &[TrackId]) {
        let create_row = |number: u16| {
            let create_member = |radar| Member {
                reporter: Reporter { radar: NodeId(radar), boot: 1, label_version: Cycle(0) },
                number: Some(number),
                ages: SourceAges::default(),
            };
            let label = labels.get(usize::from(number)).copied();
            let members = (1..=3).filter(|_| label.is_none()).map(create_member).collect();
            let estimate = create_estimate([3000.0 * f64::from(number), 0.0], [0.0; 2]);
            ClusterTrack { label, estimate, members }
        };
        let tracks = (0..3).map(create_row).collect();
        registry.begin_cycle(cycle);
        registry.add_report(&ClusterReport { cycle, origin: FixedPoint::default(), tracks });
    }

    #[test]
    fn a_picture_has_the_changes_of_a_track_since_its_draft() {
        let (mut registry, cycle) = (Registry::new(Scope::Global, None, 600), Cycle(101));
        add_rows(&mut registry, cycle - 1, &[]);
        let ids = Vec::from_iter(registry.build_picture(cycle - 1).tracks.iter().map(|it| it.id));
        add_rows(&mut registry, cycle, &ids);
        let tracks = &registry.store.tracks;
        let has_draft = |&id| tracks.states.find_draft(tracks.resolve_label(id).unwrap(), cycle);
        assert!(ids.iter().all(|id| has_draft(id).is_some()));

        registry.store.end_source(Source { radar: NodeId(2), boot: 1, number: 1 }, cycle, cycle);
        let describe_tracks = |picture: Picture| {
            Vec::from_iter(picture.tracks.iter().map(|it| (it.sources.len(), it.age_cycles)))
        };
        assert_eq!(describe_tracks(registry.build_picture(cycle)), [(3, 0), (2, 0), (3, 0)]);
        assert_eq!(registry.get_progress().missing_count, 3);
        assert_eq!(describe_tracks(registry.build_picture(cycle + 1)), [(3, 1), (2, 1), (3, 1)]);
    }
}
