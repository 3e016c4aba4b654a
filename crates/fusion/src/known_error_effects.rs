//! What the known errors of a radar mean for its stored copy of them, and for its own picture.

use trackmesh_types::{Alignment, Boot, GeoPoint, LocalPlane, Picture};

use crate::{
    estimate::{split_vector, subtract},
    known_errors::{Displacement, KnownErrors},
    registry::{
        alignment_state::{
            MIN_GROSS_OFFSET_M, add_alignment, is_gross_correction, negate_alignment,
        },
        frame_errors::compute_suspected_error_m,
    },
};

/// A change of an estimate by this share of the limits of a gross error is worth a write to disk.
const MIN_CHANGE_SHARE: f64 = 0.1;

impl KnownErrors {
    /// Returns whether a restart with `stored` in place of `self` would give other tracks or accuracies.
    pub fn differs_from(&self, stored: &Self) -> bool {
        let has_changed = |new: Option<Alignment>, old: Option<Alignment>| {
            let change = add_alignment(new, negate_alignment(old.unwrap_or_default()));
            is_gross_correction(change, MIN_CHANGE_SHARE)
        };
        (self.declared, self.correction, self.range_sigma_m)
            != (stored.declared, stored.correction, stored.range_sigma_m)
            || has_changed(self.bias, stored.bias)
            || has_changed(self.suspected_error, stored.suspected_error)
            || split_vector(subtract(self.compute_jump_m(), stored.compute_jump_m())).0
                > MIN_GROSS_OFFSET_M
            || self.common_heading_cdeg / 2 > stored.common_heading_cdeg
            || self.common_offset_m / 2 > stored.common_offset_m
    }

    /// Adds the errors that `boot` does not correct to the accuracies in its own `picture`.
    pub fn widen_accuracies(&self, picture: &mut Picture, boot: Boot) {
        let position = picture.radars.first().and_then(|radar| radar.position);
        let Some(position) = position.filter(|_| self.has_error()) else { return };
        let mut error = self.suspected_error.unwrap_or_default();
        if boot != self.boot {
            error = add_alignment(self.correction, add_alignment(self.bias, error));
        }
        let (plane, jump_m) = (LocalPlane::new(position.into()), self.compute_jump_m());
        for track in &mut picture.tracks {
            let offset_m = plane.project(GeoPoint::from(track.position).to_ecef());
            let error_m = compute_suspected_error_m(error, split_vector(jump_m).0, offset_m);
            track.accuracy_m = track.accuracy_m.saturating_add(error_m);
        }
    }

    /// Returns the vector from the stated position to the one without the jump, at its full length.
    fn compute_jump_m(&self) -> [f64; 2] {
        self.displacement.map_or([0.0; 2], |Displacement { origin, stated }| {
            let [origin, stated] = [origin.0, stated.0].map(GeoPoint::from);
            let direction = split_vector(LocalPlane::new(stated).project(origin.to_ecef())).1;
            direction.map(|value| value * origin.to_ecef().distance_m(stated.to_ecef()))
        })
    }
}
