//! Encodes many subsets of the tracks of one picture, which share every other section.

use trackmesh_types::{Picture, Track};

use super::{
    encoder::encode_picture,
    sections::{Sections, Version},
};

/// The sections of a picture that do not depend on its tracks: the radars and the optional ones.
pub struct SubsetEncoder {
    radars: Vec<u8>,
    optional_sections: Vec<u8>,
}

impl SubsetEncoder {
    pub fn new(picture: &Picture, base: Option<&Picture>) -> Self {
        let remove_tracks = |picture: &Picture| picture.filter_tracks(|_| false);
        let bytes = encode_picture(&remove_tracks(picture), base.map(remove_tracks).as_ref());
        let [_, radars, optional_sections] = split_at_radars(&bytes);
        Self { radars: radars.into(), optional_sections: optional_sections.into() }
    }

    /// Equals `encode_picture` on the two pictures of [`Self::new`], each with only the tracks
    /// that are given here.
    pub fn encode_subset(
        &self,
        (picture, tracks): (&Picture, Vec<Track>),
        base: Option<(&Picture, Vec<Track>)>,
    ) -> Vec<u8> {
        let base = base.map(|(base, tracks)| copy_outline(base, tracks));
        let bytes = encode_picture(&copy_outline(picture, tracks), base.as_ref());
        let [outline, _, rest] = split_at_radars(&bytes);
        // The last byte is the count of the optional sections, of which an outline has none.
        [outline, &self.radars, &rest[..rest.len() - 1], &self.optional_sections].concat()
    }
}

fn copy_outline(picture: &Picture, tracks: Vec<Track>) -> Picture {
    Picture {
        time: picture.time,
        is_time_confirmed: picture.is_time_confirmed,
        epoch: picture.epoch,
        has_epoch_conflict: picture.has_epoch_conflict,
        previous_cycle: picture.previous_cycle,
        next_track_id: picture.next_track_id,
        ended: picture.ended.clone(),
        tracks,
        ..Picture::create_empty(picture.cycle, picture.scope)
    }
}

/// Returns the bytes of an output of `encode_picture` before, in and after the section of the radars.
fn split_at_radars(bytes: &[u8]) -> [&[u8]; 3] {
    let mut sections = Sections::new(bytes).expect("the encoder writes a known version");
    let mut take_length =
        || size_of::<u32>() + sections.take_section().expect("the encoder writes it").len();
    let (outline, rest) = bytes.split_at(size_of::<Version>() + take_length());
    let (radars, rest) = rest.split_at(take_length());
    [outline, radars, rest]
}
