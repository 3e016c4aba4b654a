//! Identifies the base of a delta. Its cycle does not, since two histories can share a cycle.

use trackmesh_types::{Picture, Track};

/// Returns the CRC-32 of all that a client gets of `picture`, in postcard, which no platform changes.
pub fn compute_picture_checksum(picture: &Picture) -> u32 {
    if picture.control_state != Default::default() {
        return compute_picture_checksum(&picture.filter_tracks(|_| true));
    }
    // The serialization of a track skips `identity`.
    let identities: Vec<_> = picture.tracks.iter().map(|track| track.identity.as_deref()).collect();
    // That of the annotations skips `corrections`, which add no byte if there are none.
    let mut corrections = picture.annotations.corrections.iter();
    let bytes = postcard::to_stdvec(&(picture, identities))
        .and_then(|bytes| corrections.try_fold(bytes, |bytes, it| postcard::to_extend(it, bytes)));
    crc32fast::hash(&bytes.expect("a picture has no unsized sequence"))
}

pub fn compute_track_checksum<'a>(tracks: impl IntoIterator<Item = &'a Track>) -> u32 {
    let append_track = |bytes, track: &Track| {
        postcard::to_extend(&(track, &track.identity), bytes)
            .expect("every list has a known length")
    };
    crc32fast::hash(&tracks.into_iter().fold(Vec::new(), append_track))
}

#[cfg(test)]
mod tests {
    use trackmesh_types::Cycle;

    use super::*;
    use crate::{decode_picture, encode_picture, generate_sample_picture};

    #[test]
    fn the_checksum_survives_decoding_and_covers_identities_and_annotations() {
        let picture = generate_sample_picture(None, Cycle(100), 50, 1);
        let checksum = compute_picture_checksum(&picture);
        let edits: [fn(&mut Picture); 3] = [
            |picture| picture.tracks[7].position.lat_e5 += 1,
            |picture| picture.tracks[7].identity = Some(Default::default()),
            |picture| picture.annotations.revision += 1,
        ];
        for edit in edits {
            let mut decoded = decode_picture(&encode_picture(&picture, None), None).unwrap();
            assert_eq!(compute_picture_checksum(&decoded), checksum);
            edit(&mut decoded);
            assert_ne!(compute_picture_checksum(&decoded), checksum);
        }
    }
}
