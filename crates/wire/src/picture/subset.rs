//! Encodes many areas of one picture, which share the sections that depend on no area.

use trackmesh_types::{Annotations, BoundingBox, Picture, Track};

use super::{
    block::TRACKS_PER_BLOCK,
    encoder::encode_picture,
    sections::{Sections, append_tagged_sections},
};

pub struct SubsetEncoder {
    /// The encoding of the picture without tracks and annotations.
    shared: Vec<u8>,
}

/// The parts of an output of `encode_picture`.
struct Parts<'a> {
    outline: &'a [u8],
    radars: &'a [u8],
    blocks: &'a [u8],
    tagged_sections: Vec<(u8, &'a [u8])>,
}

impl SubsetEncoder {
    pub fn new(picture: &Picture, base: Option<&Picture>) -> Self {
        let select_shared = |picture: &Picture| Picture {
            annotations: Annotations::default(),
            ..picture.filter_tracks(|_| false)
        };
        Self { shared: encode_picture(&select_shared(picture), base.map(select_shared).as_ref()) }
    }

    /// Equals `encode_picture` on the two pictures of [`Self::new`], each cropped to `area`. Their
    /// tracks in it are given here.
    pub fn encode_subset(
        &self,
        area: &BoundingBox,
        (picture, tracks): (&Picture, Vec<Track>),
        base: Option<(&Picture, Vec<Track>)>,
    ) -> Vec<u8> {
        let base = base.map(|(base, tracks)| copy_outline(base, area, tracks));
        let track_count = tracks.len();
        let bytes = encode_picture(&copy_outline(picture, area, tracks), base.as_ref());
        let (own, shared) = (split_parts(&bytes, track_count), split_parts(&self.shared, 0));
        let mut tagged_sections = [own.tagged_sections, shared.tagged_sections].concat();
        tagged_sections.sort_by_key(|&(tag, _)| tag);
        let mut bytes = [own.outline, shared.radars, own.blocks].concat();
        append_tagged_sections(&mut bytes, &tagged_sections);
        bytes
    }
}

fn copy_outline(picture: &Picture, area: &BoundingBox, tracks: Vec<Track>) -> Picture {
    Picture {
        time: picture.time,
        is_time_confirmed: picture.is_time_confirmed,
        epoch: picture.epoch,
        has_epoch_conflict: picture.has_epoch_conflict,
        previous_cycle: picture.previous_cycle,
        next_track_id: picture.next_track_id,
        ended: picture.ended.clone(),
        annotations: picture.annotations.crop_to(area, &tracks),
        tracks,
        ..Picture::create_empty(picture.cycle, picture.scope)
    }
}

fn split_parts(bytes: &[u8], track_count: usize) -> Parts<'_> {
    const REASON: &str = "the encoder writes every section";
    let (mut sections, mut start) = (Sections::new(bytes).expect(REASON), 0);
    let [outline, radars, blocks] = [1, 1, track_count.div_ceil(TRACKS_PER_BLOCK)].map(|count| {
        (0..count).for_each(|_| _ = sections.take_section().expect(REASON));
        let end = bytes.len() - sections.count_remaining_bytes();
        &bytes[std::mem::replace(&mut start, end)..end]
    });
    Parts {
        outline,
        radars,
        blocks,
        tagged_sections: sections.take_tagged_sections().expect(REASON),
    }
}
