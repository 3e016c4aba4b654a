//! An ID stays with its transmitter while its track lasts.

use std::collections::BTreeMap;

use trackmesh_scenario::TargetId;
use trackmesh_types::{TrackId, TransponderStatus};

use super::{
    Case, Example, Tally, ViolationKind, ends,
    transponder_truth::{find_status, find_transponder_target},
};
use crate::view::MatchedPicture;

#[derive(Default)]
pub struct TransmitterIdChecker {
    /// The transmitter that each ID belongs to, from when it was confirmed or self-reported there.
    owners: BTreeMap<TrackId, TargetId>,
}

impl TransmitterIdChecker {
    /// Follows each owned ID through its merges, and checks that it still shows its transmitter.
    pub fn check_picture(&mut self, matched: &MatchedPicture, tally: &mut Tally) {
        let (scene, ends) = (matched.scene, ends::collect_ends(matched));
        let owners = std::mem::take(&mut self.owners);
        for (id, target) in owners.into_iter().filter(|_| matched.previous.is_some()) {
            let Some(track) = ends::find_survivor(&matched.picture, &ends, id) else { continue };
            // A transmitter that has left its target with a false position has two tracks.
            let spec = scene.truth.world.get_transponders().get_spec(target);
            if find_transponder_target(scene.truth, track) == Some(target) {
                self.owners.insert(track.id, target);
            } else if spec.is_some_and(|spec| !spec.is_false_at(scene.step)) && !scene.is_excused()
            {
                tally.add_case(
                    Case::new(ViolationKind::IdLeftTransmitter, scene.step, id.0),
                    |case| {
                        let message = format!(
                            "ID {id} belongs to the transponder of target {target}, but continues \
                         without it as track {}",
                            track.id
                        );
                        (Example::in_scene(scene, case, message).with_previous_track(matched, id))
                            .with_track(matched, track)
                    },
                );
            }
        }
        for track in &matched.picture.tracks {
            if (track.is_self_reported()
                || find_status(track) == Some(TransponderStatus::Confirmed))
                && let Some(target) = find_transponder_target(scene.truth, track)
            {
                self.owners.entry(track.id).or_insert(target);
            }
        }
    }
}
