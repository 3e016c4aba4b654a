//! Reads the descriptions of visits from the archive. In the index they would double its size.

use std::collections::BTreeMap;

use rayon::prelude::*;
use trackmesh_archive::SegmentKey;
use trackmesh_types::{Cycle, Track};
use trackmesh_wire::TrackCursor;

use crate::{IndexError, builder::visit_pictures, search::Draft, store::ArchiveIndex};

/// For more tracks of one segment, its whole pictures are decoded.
const MAX_CURSOR_COUNT: usize = 16;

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
        groups.into_par_iter().try_for_each(|(key_index, mut drafts)| {
            let pictures = self.reader.read_segment(&keys[key_index])?;
            let list_until = |last: Cycle| {
                pictures.iter().take_while(move |it| it.cycle <= last).map(|it| &it.bytes[..])
            };
            if drafts.len() > MAX_CURSOR_COUNT {
                drafts.sort_unstable_by_key(|draft| draft.visit.last.cycle);
                let last_cycle = drafts[drafts.len() - 1].visit.last.cycle;
                let mut drafts = drafts.into_iter().peekable();
                return Ok(visit_pictures(list_until(last_cycle), |picture| {
                    while let Some(draft) =
                        drafts.next_if(|it| it.visit.last.cycle <= picture.cycle)
                    {
                        copy_description(picture.find_track(draft.visit.track), draft);
                    }
                })?);
            }
            for draft in drafts {
                let mut cursor = TrackCursor::new(draft.visit.track);
                for bytes in list_until(draft.visit.last.cycle) {
                    cursor.advance(bytes)?;
                }
                copy_description(cursor.get_track(), draft);
            }
            Ok(())
        })
    }
}

fn copy_description(track: Option<&Track>, draft: &mut Draft) {
    let identity = track.and_then(|track| track.identity.as_ref());
    draft.visit.description = identity.map(|it| it.description.clone()).unwrap_or_default();
}
