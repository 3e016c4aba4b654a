//! Looks up the true target and behaviour of the transponder of a track.

use trackmesh_scenario::TargetId;
use trackmesh_types::Track;

use crate::{truth::Truth, view::Scene};

/// Returns the target whose transponder `track` shows.
pub fn find_transponder_target(truth: &Truth, track: &Track) -> Option<TargetId> {
    truth.world.get_transponders().find_target(track.identity.as_ref()?.transponder?.id)
}

/// Returns whether `track` is where its transponder falsely says that it is.
pub fn has_false_position(scene: &Scene, track: &Track) -> bool {
    let target = find_transponder_target(scene.truth, track).filter(|_| track.is_self_reported());
    let spec = target.and_then(|target| scene.truth.world.get_transponders().get_spec(target));
    spec.is_some_and(|spec| spec.is_false_at(scene.step))
}
