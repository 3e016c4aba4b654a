//! Follows one track through a chain of encoded pictures, decoding one block of each.

use trackmesh_types::{Annotations, Cycle, EndReason, RadarCoverage, Track, TrackId};

use super::{
    block::{Block, TRACKS_PER_BLOCK, create_blank_track},
    header::Outline,
    optional::read_annotations_section,
    radars::read_radars,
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
    /// Those of the whole picture of `cycle`.
    pub annotations: Annotations,
}

impl TrackCursor {
    pub fn new(id: TrackId) -> Self {
        Self {
            id,
            cycle: None,
            position: None,
            block: Block::default(),
            annotations: Annotations::default(),
        }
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
        // The radars, and then the blocks.
        let section_count = 1 + track_edit.count_items().div_ceil(TRACKS_PER_BLOCK);
        let list_sections = (0..section_count).map(|_| sections.take_section());
        let (list_sections, version) =
            (list_sections.collect::<Result<Vec<_>, _>>()?, sections.version);
        let base_annotations = header.base_cycle.map(|_| std::mem::take(&mut self.annotations));
        self.annotations =
            read_annotations_section(sections, &base_annotations.unwrap_or_default())?;
        let kept = base.and_then(|(index, base)| Some((track_edit.map_base_index(index)?, base)));
        let find_inserted =
            || Some((track_edit.find_inserted_index(self.id.0)?, create_blank_track(self.id)));
        if let Some((index, mut track)) = kept.or_else(find_inserted) {
            let (block_index, row) = (index / TRACKS_PER_BLOCK, index % TRACKS_PER_BLOCK);
            let track_count = (track_edit.count_items() - (index - row)).min(TRACKS_PER_BLOCK);
            self.block.parse(list_sections[1 + block_index], track_count, version)?;
            (0..row).for_each(|_| self.block.skip_track());
            self.block.update_track(&mut track, header.count_elapsed_cycles())?;
            self.position = Some((index, track));
        }
        Ok(ended.iter().find(|end| end.id == self.id).map(|end| end.reason))
    }
}

/// Decodes only the radars of a picture. `base` are those of the picture before it.
pub fn read_picture_radars(
    bytes: &[u8],
    base: &[RadarCoverage],
) -> Result<Vec<RadarCoverage>, DecodeError> {
    let mut sections = Sections::new(bytes)?;
    let Outline { header, .. } =
        Outline::read(&mut BitReader::new(sections.take_section()?), sections.version)?;
    let base = if header.base_cycle.is_some() { base } else { &[] };
    let reader = &mut BitReader::new(sections.take_section()?);
    read_radars(reader, base, header.count_elapsed_cycles(), sections.version)
}
