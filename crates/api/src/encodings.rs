//! The encoded parts of one picture. Each is encoded at its first use, and shared by all answers.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use trackmesh_formats::json::TrackConverter;
use trackmesh_formats::text::{PICTURE_SUFFIX, TextFormat};
use trackmesh_types::{Area, Changes, Cycle, Picture, Track};
use trackmesh_wire::{
    SubsetEncoder, compute_picture_checksum, encode_picture, read_picture_header,
    stream::StreamHeader, to_client_bytes,
};

use crate::{
    backlog::{Answer, Charge, MemoryMeter, Segment, lock_mutex},
    tiles::{TRACKS_PER_TILE, Tiles},
};

/// A track, a typical list of sources, and its entries in the tiles.
const ESTIMATED_TRACK_BYTES: usize = 200;
const PRIVATE_BUFFER: u32 = 0;
const RADAR_BUFFER: u32 = 1;

static NEXT_PICTURE_ID: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    Binary,
    Json,
    GeoJson,
}

impl Format {
    fn to_text_format(self) -> Option<TextFormat> {
        match self {
            Self::Binary => None,
            Self::Json => Some(TextFormat::Json),
            Self::GeoJson => Some(TextFormat::GeoJson),
        }
    }
}

/// Everything that determines the bytes of an answer, except the picture.
pub struct View {
    pub format: Format,
    pub area: Area,
    pub changes: Changes,
    /// A picture of the same scope that the client holds. Only [`Format::Binary`] uses it.
    pub base: Option<Arc<TiledPicture>>,
}

impl View {
    fn get_base_cycle(&self) -> Option<Cycle> {
        self.base.as_ref().map(|base| base.picture.cycle)
    }
}

/// A picture without its encodings, so that it is cheap to keep as a base.
pub struct TiledPicture {
    pub picture: Arc<Picture>,
    /// Unique in this process, whereas different pictures can have the same cycle.
    id: u64,
    checksum: OnceLock<u32>,
    tiles: OnceLock<Tiles>,
    _charge: Charge,
}

impl TiledPicture {
    pub fn new(meter: &MemoryMeter, picture: Arc<Picture>) -> Arc<Self> {
        let _charge = meter.create_charge(picture.tracks.len() * ESTIMATED_TRACK_BYTES);
        let id = NEXT_PICTURE_ID.fetch_add(1, Ordering::Relaxed);
        Arc::new(Self { picture, id, checksum: OnceLock::new(), tiles: OnceLock::new(), _charge })
    }

    /// Returns the checksum of the picture that a client of `area` has decoded.
    pub fn compute_checksum(&self, area: Area) -> u32 {
        match area {
            Some(area) => compute_picture_checksum(&self.picture.crop_to(&area)),
            None => *self.checksum.get_or_init(|| compute_picture_checksum(&self.picture)),
        }
    }

    fn get_tiles(&self) -> &Tiles {
        self.tiles.get_or_init(|| Tiles::new(&self.picture.tracks))
    }

    fn select_subset(&self, area: Area) -> (&Picture, Vec<Track>) {
        let indexes = self.get_tiles().select_tracks(area).into_iter();
        (&self.picture, indexes.map(|index| self.picture.tracks[index as usize].clone()).collect())
    }
}

struct TextParts {
    radars: Bytes,
    tiles: Vec<OnceLock<TileText>>,
}

struct TileText {
    bytes: Bytes,
    /// Where each track starts, and where the last one ends.
    offsets: Vec<u32>,
}

/// The binary parts against one base.
#[derive(Default)]
struct BinaryParts {
    whole_picture: OnceLock<Bytes>,
    subset_encoder: OnceLock<SubsetEncoder>,
}

pub struct Encodings {
    pub tiled: Arc<TiledPicture>,
    meter: MemoryMeter,
    own_changes: OnceLock<Changes>,
    /// Indexed by [`TextFormat`].
    text_parts: [OnceLock<TextParts>; 2],
    /// Names each base by its ID, so that a picture does not keep all earlier ones alive.
    binary_parts: Mutex<HashMap<Option<u64>, Arc<BinaryParts>>>,
}

impl Encodings {
    pub fn new(meter: &MemoryMeter, tiled: Arc<TiledPicture>) -> Self {
        let (own_changes, text_parts, binary_parts) = Default::default();
        Self { tiled, meter: meter.clone(), own_changes, text_parts, binary_parts }
    }

    /// Adopts a log entry without the state of the roots, unless it is of another picture, or is a delta against
    /// another cycle than that of `previous`, a whole picture of the same scope and history.
    pub fn insert_encoding(&self, encoding: Bytes, previous: Option<&TiledPicture>) {
        let picture = &self.tiled.picture;
        if let Ok(header) = read_picture_header(&encoding)
            && let Ok(bytes) = to_client_bytes(&encoding)
            && (header.cycle, header.scope) == (picture.cycle, picture.scope)
        {
            let base = previous.filter(|base| Some(base.picture.cycle) == header.base_cycle);
            if base.is_some() || header.base_cycle.is_none() {
                self.get_binary_parts(base).whole_picture.get_or_init(|| bytes.into());
            }
        }
    }

    /// Returns the changes since the previous picture of the scope.
    pub fn get_own_changes(&self) -> &Changes {
        self.own_changes.get_or_init(|| Changes::from_picture(&self.tiled.picture))
    }

    /// Equals [`Self::build_answer`], but blocks the runtime for no longer than one tile takes.
    pub async fn prepare_answer(self: &Arc<Self>, view: View) -> std::io::Result<Answer> {
        if let Some(format) = view.format.to_text_format() {
            for tile_index in self.tiled.get_tiles().select_tiles(view.area) {
                if self.get_text_parts(format).tiles[tile_index].get().is_none() {
                    self.get_tile_text(format, tile_index);
                    tokio::task::yield_now().await;
                }
            }
        } else if view.area.is_none()
            && self.get_binary_parts(view.base.as_deref()).whole_picture.get().is_none()
        {
            let encodings = self.clone();
            return Ok(tokio::task::spawn_blocking(move || encodings.build_answer(view)).await?);
        }
        Ok(self.build_answer(view))
    }

    pub fn build_answer(&self, view: View) -> Answer {
        match view.format.to_text_format() {
            Some(format) => self.build_line(format, &view),
            None => self.build_frame(view),
        }
    }

    fn get_binary_parts(&self, base: Option<&TiledPicture>) -> Arc<BinaryParts> {
        lock_mutex(&self.binary_parts).entry(base.map(|base| base.id)).or_default().clone()
    }

    /// The blocks of a delta follow the IDs in an area, so only the other sections can be shared.
    fn build_frame(&self, view: View) -> Answer {
        let (picture, base_cycle) = (&self.tiled.picture, view.get_base_cycle());
        let base = view.base.as_ref().map(|base| &*base.picture);
        let parts = self.get_binary_parts(view.base.as_deref());
        let body = if let Some(area) = &view.area {
            let encoder = parts.subset_encoder.get_or_init(|| SubsetEncoder::new(picture, base));
            let base = view.base.as_ref().map(|base| base.select_subset(view.area));
            let subset = self.tiled.select_subset(view.area);
            self.meter.charge_buffer(encoder.encode_subset(area, subset, base))
        } else {
            let encode = || {
                let bytes = to_client_bytes(&encode_picture(picture, base));
                self.meter.charge_buffer(bytes.expect("the encoder writes a valid picture"))
            };
            parts.whole_picture.get_or_init(encode).clone()
        };
        let changes = Changes { cursor: Some(view.changes.get_cursor(picture)), ..view.changes };
        let header = StreamHeader::Picture { base: base_cycle, changes };
        let prefix = self.meter.charge_buffer(header.encode_prefix(body.len()));
        Answer::from_buffers(&self.meter, vec![prefix, body])
    }

    fn get_text_parts(&self, format: TextFormat) -> &TextParts {
        let picture = &self.tiled.picture;
        let tile_count = picture.tracks.len().div_ceil(TRACKS_PER_TILE);
        self.text_parts[format as usize].get_or_init(|| TextParts {
            radars: self.meter.charge_buffer(format.encode_radars(picture)),
            tiles: (0..tile_count).map(|_| OnceLock::new()).collect(),
        })
    }

    fn get_tile_text(&self, format: TextFormat, tile_index: usize) -> &TileText {
        self.get_text_parts(format).tiles[tile_index].get_or_init(|| {
            let (picture, mut bytes, mut offsets) = (&self.tiled.picture, Vec::new(), vec![0]);
            let converter = TrackConverter::new(picture);
            for &(track_index, _) in self.tiled.get_tiles().get_entries(tile_index) {
                let track = &picture.tracks[track_index as usize];
                format.append_track(&mut bytes, &converter, track, track.origin);
                offsets.push(bytes.len() as u32);
            }
            // The copy has no spare capacity.
            TileText { bytes: self.meter.charge_buffer(bytes.clone()), offsets }
        })
    }

    fn build_line(&self, format: TextFormat, view: &View) -> Answer {
        let (picture, tiles) = (&self.tiled.picture, self.tiled.get_tiles());
        let parts = self.get_text_parts(format);
        let mut private_text = Vec::new();
        let mut append_private = |append: &dyn Fn(&mut Vec<u8>)| -> Segment {
            let start = private_text.len() as u32;
            append(&mut private_text);
            (PRIVATE_BUFFER, start..private_text.len() as u32)
        };
        let mut buffers = vec![Bytes::new(), parts.radars.clone()];
        let header = append_private(&|text| format.append_header(text, picture, &view.changes));
        let mut segments = vec![header, (RADAR_BUFFER, 0..parts.radars.len() as u32)];
        let first_track_segment = segments.len();
        let has_own_origins = view.changes.origins == self.get_own_changes().origins;
        // Each GeoJSON feature repeats the cycle, so a renumbered answer shares no track.
        let cycle = view.changes.get_cursor(picture).cycle;
        let renumbered = (format == TextFormat::GeoJson && cycle != picture.cycle)
            .then(|| Picture { cycle, ..picture.filter_tracks(|_| false) });
        let converter = TrackConverter::new(renumbered.as_ref().unwrap_or(picture));
        let mut buffer_indexes = vec![None; parts.tiles.len()];
        for track_index in tiles.select_tracks(view.area) {
            let track = &picture.tracks[track_index as usize];
            // A client that skipped cycles also learns the origins in those.
            let origin =
                if has_own_origins { track.origin } else { view.changes.find_origin(track.id) };
            if origin != track.origin || renumbered.is_some() {
                segments.push(append_private(&|text| {
                    format.append_track(text, &converter, track, origin)
                }));
                continue;
            }
            let (tile_index, row) = tiles.locate_track(track_index);
            let TileText { bytes, offsets } = self.get_tile_text(format, tile_index);
            let buffer_index = *buffer_indexes[tile_index].get_or_insert_with(|| {
                buffers.push(bytes.clone());
                buffers.len() as u32 - 1
            });
            segments.push((buffer_index, offsets[row]..offsets[row + 1]));
        }
        if let Some((_, range)) = segments.get_mut(first_track_segment) {
            // The comma.
            range.start += 1;
        }
        segments.push(append_private(&|text| text.extend(PICTURE_SUFFIX.iter().chain(b"\n"))));
        buffers[PRIVATE_BUFFER as usize] = self.meter.charge_buffer(private_text);
        Answer::new(&self.meter, buffers, segments)
    }
}
