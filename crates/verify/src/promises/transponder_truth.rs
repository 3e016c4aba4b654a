//! Looks up the true target of the transponder of a track.

use trackmesh_scenario::TargetId;
use trackmesh_types::{Track, TransponderStatus};

use crate::truth::Truth;

/// Returns the target whose transponder `track` shows.
pub fn find_transponder_target(truth: &Truth, track: &Track) -> Option<TargetId> {
    truth.world.get_transponders().find_target(track.identity.as_ref()?.transponder?.id)
}

pub fn find_status(track: &Track) -> Option<TransponderStatus> {
    Some(track.identity.as_ref()?.transponder?.status)
}
