//! The errors that all tracks of a radar have in common, and their part of `accuracy_m`.
//!
//! They do not change the distance between two tracks, or between two positions of one track. So they
//! are added to the finished picture, and saved with it, so that association and zones can remove them.

use std::borrow::Cow;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use trackmesh_types::{
    Alignment, GeoPoint, LocalPlane, NodeId, Picture, Source, StateTableId, Track,
};

use super::{
    current_sources::CurrentSources,
    store::Store,
    suspected_duplicates::{link_suspected_duplicates, move_position_m},
    track_table::MIN_PARALLEL_COUNT,
    uncorrected_bias::CommonBias,
};
use crate::estimate::{split_vector, subtract};

/// The root mean square of a displacement that is as likely as none, over that displacement.
const SUSPECTED_SHARE: f64 = std::f64::consts::FRAC_1_SQRT_2;

struct FrameError {
    plane: LocalPlane,
    common_bias: CommonBias,
    suspected_error: Alignment,
    /// An error without a direction: an unresolved jump of its position, or a contradiction.
    distance_m: f64,
}

/// By radar, as saved in one picture.
#[derive(Default)]
pub struct FrameErrors {
    errors: FxHashMap<NodeId, FrameError>,
    current_sources: CurrentSources,
}

/// Returns how far `correction` moves a track at `offset_m` from its radar.
pub(super) fn compute_displacement_m(correction: Alignment, offset_m: [f64; 2]) -> f64 {
    split_vector(subtract(move_position_m(correction, offset_m), offset_m)).0
}

/// Returns what a suspected `error`, and one of `distance_m` in any direction, add to the accuracy of a
/// track at `offset_m` from its radar.
pub(crate) fn compute_suspected_error_m(
    error: Alignment,
    distance_m: f64,
    offset_m: [f64; 2],
) -> u32 {
    (SUSPECTED_SHARE * compute_displacement_m(error, offset_m).max(distance_m)) as u32
}

/// Saves the errors of the radars in `picture`, and adds them to the accuracy of its tracks.
///
/// The key of a record is the radar. Its fields are those of `CommonBias`, the codes of the suspected
/// error, `distance_m`, the sigma of its range bias, and a flag and the codes of the declared correction.
pub(super) fn add_frame_errors(store: &Store, picture: &mut Picture) {
    let records = store.radars.iter().filter_map(|(id, radar)| {
        let state = &radar.alignment;
        let CommonBias { heading_cdeg, offset_m } = state.common_bias;
        let [heading, east, north] = state.suspected_error.unwrap_or_default().to_codes();
        let distance_m = state.measure_jump_m().max(state.disagreement_m);
        let errors = [
            heading_cdeg,
            offset_m,
            heading,
            east,
            north,
            distance_m as i32,
            state.range_bias.sigma_m.into(),
        ];
        let declaration =
            state.declared.into_iter().flat_map(|a| [1].into_iter().chain(a.to_codes()));
        (errors != [0; 7] || state.declared.is_some())
            .then(|| (id.0.into(), errors.into_iter().chain(declaration).map(i64::from)))
    });
    picture.root_state.set_table(StateTableId::FrameErrors, records.collect());
    let errors = FrameErrors::from_picture(picture);
    if errors.errors.is_empty() {
        return;
    }
    let mut suspects = Vec::from_iter(
        errors.errors.iter().filter(|(_, it)| it.suspected_error != Alignment::default()),
    );
    suspects.sort_unstable_by_key(|&(id, _)| id);
    for (&id, error) in suspects {
        link_suspected_duplicates(
            picture,
            &errors.current_sources,
            id,
            &error.plane,
            error.suspected_error,
        );
    }
    picture.tracks.par_iter_mut().with_min_len(MIN_PARALLEL_COUNT).for_each(|track| {
        let (common_m, suspected_m) = errors.compute_errors_m(track);
        let accuracy_m = libm::hypot(track.accuracy_m.into(), common_m).round() as u32;
        track.accuracy_m = accuracy_m.saturating_add(suspected_m);
    });
}

/// Returns `saved` as it was before `add_frame_errors`.
pub(super) fn remove_frame_errors(saved: &Picture) -> Cow<'_, Picture> {
    let (errors, mut picture) = (FrameErrors::from_picture(saved), Cow::Borrowed(saved));
    if !errors.errors.is_empty() {
        for track in &mut picture.to_mut().tracks {
            track.accuracy_m = errors.compute_relative_accuracy_m(track);
        }
    }
    picture
}

/// Returns the common bias, the suspected error and `distance_m` of each radar that has one.
fn list_records(picture: &Picture) -> impl Iterator<Item = (NodeId, CommonBias, Alignment, f64)> {
    picture.root_state.get_table(StateTableId::FrameErrors).iter().map(|record| {
        let [heading_cdeg, offset_m, heading, east, north, distance_m] =
            record.to_array().map(|field| field as i32);
        let (id, bias) = (NodeId(record.key as u16), CommonBias { heading_cdeg, offset_m });
        (id, bias, Alignment::from_codes([heading, east, north]), distance_m.into())
    })
}

pub(super) fn restore_frame_errors(store: &mut Store, saved: &Picture) {
    for (id, common_bias, error, distance_m) in list_records(saved) {
        let Some(radar) = store.radars.get_mut(&id) else { continue };
        (radar.alignment.common_bias, radar.alignment.disagreement_m) = (common_bias, distance_m);
        radar.alignment.suspected_error = (error != Alignment::default()).then_some(error);
        let record = saved.root_state.get_table(StateTableId::FrameErrors).find_record(id.0.into());
        radar.alignment.range_bias.sigma_m = record.map_or(0, |record| record.get(6) as u16);
        radar.alignment.declared = record
            .filter(|record| record.get(7) == 1)
            .map(|record| Alignment::from_codes([8, 9, 10].map(|index| record.get(index) as i32)));
    }
}

impl FrameErrors {
    /// The result is empty for a picture without root state.
    pub fn from_picture(picture: &Picture) -> Self {
        let errors =
            list_records(picture).filter_map(|(id, common_bias, suspected_error, distance_m)| {
                let index = picture.radars.binary_search_by_key(&id, |radar| radar.id).ok()?;
                let plane = LocalPlane::new(picture.radars[index].position?.into());
                Some((id, FrameError { plane, common_bias, suspected_error, distance_m }))
            });
        let errors = FxHashMap::from_iter(errors);
        if errors.is_empty() {
            return Self::default();
        }
        Self { errors, current_sources: CurrentSources::from_picture(picture) }
    }

    /// Returns the `accuracy_m` of `track` without these errors.
    pub fn compute_relative_accuracy_m(&self, track: &Track) -> u32 {
        let (common_m, suspected_m) = self.compute_errors_m(track);
        let accuracy_m = f64::from(track.accuracy_m.saturating_sub(suspected_m));
        (accuracy_m.powi(2) - common_m.powi(2)).max(1.0).sqrt().round() as u32
    }

    /// Returns the common and the suspected error of `track`: the smallest among the radars that supply
    /// its data. Without such a radar, any of its sources can have been the last, so the largest.
    /// The second is an integer and is added linearly, so that its removal is exact at any size.
    fn compute_errors_m(&self, track: &Track) -> (f64, u32) {
        if !track.sources.iter().any(|source| self.errors.contains_key(&source.radar)) {
            return (0.0, 0);
        }
        let position = GeoPoint::from(track.position).to_ecef();
        let compute_source_errors_m = |source: &Source| {
            let Some(error) = self.errors.get(&source.radar) else { return (0.0, 0) };
            let offset_m = error.plane.project(position);
            let common_m = error.common_bias.compute_error_m(split_vector(offset_m).0);
            (common_m, compute_suspected_error_m(error.suspected_error, error.distance_m, offset_m))
        };
        let current = track.sources.iter().filter(|&&it| self.current_sources.contains(it));
        let minima =
            current.map(compute_source_errors_m).reduce(|a, b| (a.0.min(b.0), a.1.min(b.1)));
        minima.unwrap_or_else(|| {
            let errors = track.sources.iter().map(compute_source_errors_m);
            errors.fold((0.0, 0), |a, b| (a.0.max(b.0), a.1.max(b.1)))
        })
    }
}
