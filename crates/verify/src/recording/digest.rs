//! Fingerprints of pictures.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};
use trackmesh_types::Picture;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const CHUNK_BYTES: usize = 16 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PictureDigest(pub u64);

impl PictureDigest {
    pub fn compute(picture: &Picture) -> Self {
        let mut hasher = ChunkHasher { chunk: Vec::with_capacity(2 * CHUNK_BYTES), hash: 0 };
        picture.hash(&mut hasher);
        Self(hasher.finish())
    }
}

/// Collects the many small fields of a picture, so that XXH3 runs on long slices.
struct ChunkHasher {
    chunk: Vec<u8>,
    hash: u64,
}

impl Hasher for ChunkHasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.chunk.extend_from_slice(bytes);
        if self.chunk.len() >= CHUNK_BYTES {
            self.hash = self.finish();
            self.chunk.clear();
        }
    }

    fn finish(&self) -> u64 {
        xxh3_64_with_seed(&self.chunk, self.hash)
    }
}
