//! The distinct pictures of a run, each stored once as a delta.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use trackmesh_types::{Picture, Scope};
use trackmesh_wire::{decode_picture, encode_picture};

use super::{
    PictureDigest,
    framing::{self, FrameReader, make_invalid_data_error},
};

pub(super) const DIRECTORY: &str = "pictures";
/// Bounds the number of deltas that a random access decodes.
const KEYFRAME_INTERVAL: u32 = 64;
/// A scope without a picture for this many cycles starts again with a keyframe.
const BASE_LIFETIME_CYCLES: u64 = 10;

#[derive(Serialize, Deserialize)]
struct Header {
    digest: PictureDigest,
    /// The `digest` of an earlier picture in the same file.
    base_digest: Option<PictureDigest>,
}

struct Base {
    picture: Arc<Picture>,
    digest: PictureDigest,
    delta_count: u32,
}

/// Writes one file of pictures.
pub struct PictureLog {
    file: File,
    stored_digests: FxHashSet<PictureDigest>,
    bases: BTreeMap<Scope, Base>,
}

impl PictureLog {
    pub fn create(run_directory: &Path, name: &str) -> io::Result<Self> {
        let file = framing::create_file(&run_directory.join(DIRECTORY), name)?;
        Ok(Self { file, stored_digests: FxHashSet::default(), bases: BTreeMap::new() })
    }

    /// Appends `picture`, unless the file has it.
    pub fn store(&mut self, picture: &Arc<Picture>, digest: PictureDigest) -> io::Result<()> {
        if !self.stored_digests.insert(digest) {
            return Ok(());
        }
        let base = self.bases.remove(&picture.scope).filter(|base| {
            base.picture.cycle < picture.cycle && base.delta_count < KEYFRAME_INTERVAL
        });
        let base = base.as_ref();
        let header = Header { digest, base_digest: base.map(|base| base.digest) };
        let mut payload = postcard::to_stdvec(&header).map_err(io::Error::other)?;
        payload.extend(encode_picture(picture, base.map(|base| &*base.picture)));
        let mut frame = Vec::new();
        framing::append_frame(&mut frame, &payload);
        self.file.write_all(&frame)?;

        self.bases.retain(|_, base| base.picture.cycle + BASE_LIFETIME_CYCLES > picture.cycle);
        let delta_count = base.map_or(0, |base| base.delta_count + 1);
        let next_base = Base { picture: picture.clone(), digest, delta_count };
        self.bases.insert(picture.scope, next_base);
        Ok(())
    }
}

struct Location {
    file_index: usize,
    offset: u64,
    base_digest: Option<PictureDigest>,
}

/// Reads the pictures of one or more run directories. Fast if they are loaded in cycle order.
pub struct PictureStore {
    paths: Vec<PathBuf>,
    locations: FxHashMap<PictureDigest, Location>,
    /// The last picture of each recent scope, with its digest.
    cache: BTreeMap<Scope, (PictureDigest, Arc<Picture>)>,
}

impl PictureStore {
    pub fn open(run_directories: &[PathBuf]) -> io::Result<Self> {
        let mut paths = Vec::new();
        for run_directory in run_directories {
            paths.extend(framing::list_files(&run_directory.join(DIRECTORY))?);
        }
        let mut locations = FxHashMap::default();
        for (file_index, path) in paths.iter().enumerate() {
            let mut reader = FrameReader::open(path)?;
            loop {
                let offset = reader.get_offset();
                let Some(payload) = reader.read_frame()? else { break };
                let Header { digest, base_digest } = split_payload(payload)?.0;
                // A base must precede its delta, which also rules out a loop of bases.
                if base_digest.is_none_or(|digest| locations.contains_key(&digest)) {
                    let location = Location { file_index, offset, base_digest };
                    locations.entry(digest).or_insert(location);
                }
            }
        }
        Ok(Self { paths, locations, cache: BTreeMap::new() })
    }

    pub fn contains(&self, digest: PictureDigest) -> bool {
        self.locations.contains_key(&digest)
    }

    /// Returns the picture with `digest`.
    pub fn load(&mut self, digest: PictureDigest) -> io::Result<Arc<Picture>> {
        let mut chain = Vec::new();
        let mut picture = None;
        let mut next_digest = Some(digest);
        while let Some(digest) = next_digest {
            if let Some((_, cached)) = self.cache.values().find(|(key, _)| *key == digest) {
                picture = Some(cached.clone());
                break;
            }
            let Some(location) = self.locations.get(&digest) else { break };
            chain.push(location);
            next_digest = location.base_digest;
        }
        for location in chain.into_iter().rev() {
            let mut reader = FrameReader::open(&self.paths[location.file_index])?;
            reader.seek(location.offset)?;
            let (_, bytes) = split_payload(reader.read_frame()?.unwrap_or_default())?;
            let base = picture.as_deref().filter(|_| location.base_digest.is_some());
            picture = Some(Arc::new(decode_picture(bytes, base).map_err(make_invalid_data_error)?));
        }
        let picture = picture.ok_or_else(|| {
            make_invalid_data_error(format!("the recording lacks picture {:016x}", digest.0))
        })?;
        if PictureDigest::compute(&picture) != digest {
            return Err(make_invalid_data_error(format!(
                "the picture of cycle {} differs from its digest; did another version record it?",
                picture.cycle
            )));
        }
        self.cache.retain(|_, (_, cached)| cached.cycle + BASE_LIFETIME_CYCLES > picture.cycle);
        self.cache.insert(picture.scope, (digest, picture.clone()));
        Ok(picture)
    }
}

fn split_payload(payload: &[u8]) -> io::Result<(Header, &[u8])> {
    postcard::take_from_bytes(payload).map_err(make_invalid_data_error)
}
