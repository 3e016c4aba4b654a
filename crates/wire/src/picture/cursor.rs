//! Follows one track through a chain of encoded pictures, decoding one block of each.

use trackmesh_types::{Cycle, EndReason, Track, TrackId};

use super::{
    block::{Block, TRACKS_PER_BLOCK, create_blank_track},
    header::Outline,
    sections::Sections,
};
use crate::{DecodeError, bits::BitReader};

#[derive(Debug)]
pub struct TrackCursor {
    id: TrackId,
    cycle: Option<Cycle>,
    /// The track and its index in the picture of `cycle`.
    position: Option<(usize, Track)>,
    block: Block,
}

impl TrackCursor {
    pub fn new(id: TrackId) -> Self {
        Self { id, cycle: None, position: None, block: Block::default() }
    }

    /// Returns the track in the last picture, if that holds it.
    pub fn get_track(&self) -> Option<&Track> {
        self.position.as_ref().map(|(_, track)| track)
    }

    /// Moves to a keyframe, or to a delta against the last picture.
    ///
    /// Returns the reason for which this picture ends the track, if it does.
    pub fn advance(&mut self, bytes: &[u8]) -> Result<Option<EndReason>, DecodeError> {
        let mut sections = Sections::new(bytes)?;
        let Outline { header, ended, track_edit, .. } =
            Outline::read(&mut BitReader::new(sections.take_section()?), sections.version)?;
        let base = self.position.take().filter(|_| header.base_cycle.is_some());
        if header.base_cycle.is_some_and(|base_cycle| Some(base_cycle) != self.cycle)
            || base.as_ref().is_some_and(|&(index, _)| index >= track_edit.base_length)
        {
            return Err(DecodeError::InvalidField("base cycle"));
        }
        self.cycle = Some(header.cycle);
        let kept = base.and_then(|(index, base)| Some((track_edit.map_base_index(index)?, base)));
        let find_inserted =
            || Some((track_edit.find_inserted_index(self.id.0)?, create_blank_track(self.id)));
        if let Some((index, mut track)) = kept.or_else(find_inserted) {
            let (block_index, row) = (index / TRACKS_PER_BLOCK, index % TRACKS_PER_BLOCK);
            // Skips the radars and the earlier blocks.
            for _ in 0..=block_index {
                sections.take_section()?;
            }
            let track_count = (track_edit.count_items() - (index - row)).min(TRACKS_PER_BLOCK);
            self.block.parse(sections.take_section()?, track_count, sections.version)?;
            (0..row).for_each(|_| self.block.skip_track());
            self.block.update_track(&mut track, header.count_elapsed_cycles())?;
            self.position = Some((index, track));
        }
        Ok(ended.iter().find(|end| end.id == self.id).map(|end| end.reason))
    }
}
