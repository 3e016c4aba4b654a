//! A published picture and its encodings, which all clients in step share.

use std::{
    io,
    ops::Deref,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use tokio::{sync::OnceCell, time::Instant};
use trackmesh_formats::{geojson, json};
use trackmesh_types::{Changes, Cycle, Picture, Publication};
use trackmesh_wire::{
    encode_picture, read_picture_header,
    stream::{Announcement, StreamFrame, StreamHeader},
};

use crate::area::Area;

const MAX_CACHED_ENCODINGS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    Binary,
    Json,
    GeoJson,
}

/// Everything that determines the bytes of an answer, except the picture.
#[derive(Clone, Debug)]
pub struct View {
    pub format: Format,
    pub area: Area,
    pub changes: Changes,
    /// A picture of the same scope that the client holds. Only [`Format::Binary`] uses it.
    pub base: Option<Arc<Picture>>,
}

impl View {
    pub fn encode(self, picture: &Picture) -> io::Result<Vec<u8>> {
        let cropped = self.area.map(|area| picture.crop_to(&area));
        let picture = cropped.as_ref().unwrap_or(picture);
        let write_text = match self.format {
            Format::Binary => return Ok(self.encode_frame(picture)),
            Format::Json => json::write_picture,
            Format::GeoJson => geojson::write_picture,
        };
        let mut bytes = Vec::new();
        write_text(&mut bytes, picture, &self.changes)?;
        bytes.push(b'\n');
        Ok(bytes)
    }

    fn encode_frame(self, picture: &Picture) -> Vec<u8> {
        let base = self.base.as_deref();
        let cropped_base = base.zip(self.area).map(|(base, area)| base.crop_to(&area));
        let body = encode_picture(picture, cropped_base.as_ref().or(base));
        self.build_frame(&body)
    }

    pub fn build_frame(self, body: &[u8]) -> Vec<u8> {
        let base = self.base.map(|base| base.cycle);
        StreamFrame { header: StreamHeader::Picture { base, changes: self.changes }, body }.encode()
    }
}

/// Names the base by its cycle, so that a snapshot does not keep all earlier pictures alive.
struct CacheEntry {
    format: Format,
    area: Area,
    changes: Changes,
    base_cycle: Option<Cycle>,
    bytes: Arc<OnceCell<Bytes>>,
}

pub struct Snapshot {
    publication: Publication,
    encoding: Option<Bytes>,
    published_at: Instant,
    cache: Mutex<Vec<CacheEntry>>,
}

impl Deref for Snapshot {
    type Target = Publication;

    fn deref(&self) -> &Publication {
        &self.publication
    }
}

impl Snapshot {
    pub fn new(publication: Publication, encoding: Option<Bytes>) -> Self {
        Self { publication, encoding, published_at: Instant::now(), cache: Mutex::default() }
    }

    pub fn get_age(&self) -> Duration {
        self.published_at.elapsed()
    }

    pub fn to_announcement(&self) -> Announcement {
        let age_ms = self.get_age().as_millis().try_into().unwrap_or(u32::MAX);
        Announcement { cycle: self.picture.cycle, scope: self.picture.scope, age_ms }
    }

    /// Returns the encoding that came with the picture, if it is the one that `view` needs.
    pub fn find_encoding(&self, view: &View) -> Option<&[u8]> {
        let encoding = self.encoding.as_deref()?;
        let header = read_picture_header(encoding).ok()?;
        let is_match = view.format == Format::Binary
            && view.area.is_none()
            && (header.cycle, header.scope) == (self.picture.cycle, self.picture.scope)
            && header.base_cycle == view.base.as_ref().map(|base| base.cycle);
        is_match.then_some(encoding)
    }

    /// Returns the cell that holds the encoding of `view`. It is shared unless the cache is full.
    pub fn find_cache_cell(&self, view: &View) -> Arc<OnceCell<Bytes>> {
        let base_cycle = view.base.as_ref().map(|base| base.cycle);
        let mut cache = crate::hub::lock_mutex(&self.cache);
        let is_match = |entry: &&CacheEntry| {
            (entry.format, entry.area, entry.base_cycle, &entry.changes)
                == (view.format, view.area, base_cycle, &view.changes)
        };
        if let Some(entry) = cache.iter().find(is_match) {
            return entry.bytes.clone();
        }
        let bytes = Arc::<OnceCell<Bytes>>::default();
        // Area queries and lagging clients must not displace the clients that are in step.
        let is_in_step = view.area.is_none()
            && base_cycle.is_some()
            && base_cycle == self.picture.previous_cycle
            && cache.len() < 2 * MAX_CACHED_ENCODINGS;
        if cache.len() < MAX_CACHED_ENCODINGS || is_in_step {
            let View { format, area, .. } = *view;
            let changes = view.changes.clone();
            cache.push(CacheEntry { format, area, changes, base_cycle, bytes: bytes.clone() });
        }
        bytes
    }
}
