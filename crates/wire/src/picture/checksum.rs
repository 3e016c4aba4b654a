//! Identifies the base of a delta. Its cycle does not, since two histories can share a cycle.

use std::hint::black_box;

use postcard::{Serializer, ser_flavors::Flavor};
use serde::Serialize;
use trackmesh_types::{ControlState, Picture, Track};

const BUFFER_BYTES: usize = 4096;
const TRACKS_PER_PREFETCH: usize = 64;

/// Returns the CRC-32 of all that a client gets of `picture`, in postcard, which no platform changes.
pub fn compute_picture_checksum(picture: &Picture) -> u32 {
    let Picture {
        cycle,
        time,
        is_time_confirmed,
        scope,
        network_id,
        epoch,
        has_epoch_conflict,
        previous_cycle,
        tracks,
        ended,
        ending,
        radars,
        roster,
        unlocated_beacons,
        annotations,
        control_state: _,
        root_state: _,
        next_track_id,
    } = picture;
    let mut hasher = PostcardHasher::new();
    hasher.add_value(&(cycle, time, is_time_confirmed, scope, network_id, epoch));
    hasher.add_value(&(has_epoch_conflict, previous_cycle, tracks.len()));
    for chunk in tracks.chunks(TRACKS_PER_PREFETCH) {
        // The cache misses of these loads overlap.
        let get_numbers = |track: &Track| {
            [track.sources.first(), track.sources.last()].map(|it| it.map_or(0, |it| it.number))
        };
        black_box(chunk.iter().flat_map(get_numbers).fold(0, |bits, number| bits | number));
        chunk.iter().for_each(|track| hasher.add_value(track));
    }
    hasher.add_value(&(ended, ending, radars, roster, unlocated_beacons, annotations));
    hasher.add_value(&(ControlState::default(), next_track_id, tracks.len()));
    // The serialization of a track skips `identity`, and that of the annotations `corrections`.
    tracks.iter().for_each(|track| hasher.add_value(&track.identity));
    annotations.corrections.iter().for_each(|correction| hasher.add_value(correction));
    hasher.finish()
}

pub fn compute_track_checksum<'a>(tracks: impl IntoIterator<Item = &'a Track>) -> u32 {
    let mut hasher = PostcardHasher::new();
    tracks.into_iter().for_each(|track| hasher.add_value(&(track, &track.identity)));
    hasher.finish()
}

/// Computes the CRC-32 of a serialization without storing it.
struct PostcardHasher(Serializer<BufferedCrc>);

impl PostcardHasher {
    fn new() -> Self {
        let hasher = crc32fast::Hasher::new();
        Self(Serializer { output: BufferedCrc { hasher, buffer: [0; BUFFER_BYTES], length: 0 } })
    }

    #[inline]
    fn add_value(&mut self, value: &impl Serialize) {
        value.serialize(&mut self.0).expect("a picture has no unsized sequence");
    }

    fn finish(self) -> u32 {
        self.0.output.finalize().expect("hashing cannot fail")
    }
}

struct BufferedCrc {
    hasher: crc32fast::Hasher,
    buffer: [u8; BUFFER_BYTES],
    length: usize,
}

impl BufferedCrc {
    #[cold]
    fn flush_buffer(&mut self) {
        self.hasher.update(&self.buffer[..std::mem::take(&mut self.length)]);
    }
}

impl Flavor for BufferedCrc {
    type Output = u32;

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        if self.length >= BUFFER_BYTES {
            self.flush_buffer();
        }
        self.buffer[self.length] = byte;
        self.length += 1;
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        bytes.iter().try_for_each(|&byte| self.try_push(byte))
    }

    fn finalize(mut self) -> postcard::Result<u32> {
        self.flush_buffer();
        Ok(self.hasher.finalize())
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::Cycle;

    use super::*;
    use crate::{decode_picture, encode_picture, generate_sample_picture};

    #[test]
    fn the_checksum_is_that_of_the_whole_serialization() {
        let first = generate_sample_picture(None, Cycle(100), 500, 1);
        let picture = generate_sample_picture(Some(&first), Cycle(101), 500, 1);
        let client_picture = picture.filter_tracks(|_| true);
        let identities = Vec::from_iter(picture.tracks.iter().map(|track| &track.identity));
        let mut bytes = postcard::to_stdvec(&(client_picture, identities)).unwrap();
        for correction in picture.annotations.corrections.iter() {
            bytes = postcard::to_extend(correction, bytes).unwrap();
        }
        assert!(bytes.len() > 2 * BUFFER_BYTES);
        assert_eq!(compute_picture_checksum(&picture), crc32fast::hash(&bytes));
    }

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
