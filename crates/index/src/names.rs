//! Reads the descriptions of visits from the archive. In the index they would double its size.

use std::collections::BTreeMap;

use rayon::prelude::*;
use trackmesh_archive::SegmentKey;
use trackmesh_types::{Picture, Track};
use trackmesh_wire::{TrackCursor, decode_picture};

use crate::{IndexError, leg::Label, search::Draft, store::ArchiveIndex};

impl ArchiveIndex {
    /// `keys` are the segments of the query, oldest first.
    pub(crate) fn add_descriptions(
        &self,
        keys: &[SegmentKey],
        drafts: &mut [Draft],
    ) -> Result<(), IndexError> {
        let mut groups = BTreeMap::<usize, Vec<&mut Draft>>::new();
        for draft in drafts.iter_mut().filter(|draft| draft.has_description) {
            let key_index =
                keys.partition_point(|key| key.span.last_cycle < draft.visit.last.cycle);
            groups.entry(key_index).or_default().push(draft);
        }
        groups.into_par_iter().try_for_each(|(key_index, drafts)| {
            let pictures = self.reader.read_segment(&keys[key_index])?;
            let keyframe =
                pictures.first().map(|it| decode_picture(&it.bytes, None)).transpose()?;
            for draft in drafts {
                let find_track = |picture| Picture::find_track(picture, draft.visit.track);
                if copy_description(keyframe.as_ref().and_then(find_track), draft) {
                    continue;
                }
                let mut cursor = TrackCursor::new(draft.visit.track);
                for encoded in &pictures {
                    cursor.advance(&encoded.bytes)?;
                    if copy_description(cursor.get_track(), draft) {
                        break;
                    }
                }
            }
            Ok(())
        })
    }
}

/// Returns whether `track` has the addresses of `draft`, and a description.
fn copy_description(track: Option<&Track>, draft: &mut Draft) -> bool {
    let is_match = |track: &&Track| {
        let label = Label::from_track(track);
        label.has_description && label.addresses == draft.visit.addresses
    };
    let identity = track.filter(is_match).and_then(|track| track.identity.as_ref());
    identity.map(|identity| draft.visit.description = identity.description.clone()).is_some()
}
