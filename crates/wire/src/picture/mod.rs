//! The lossless picture encoding of the log, the client stream and radio transfers.
//!
//! A version byte precedes length-prefixed sections: the outline, the radars, one section for each
//! block of tracks, and tagged optional sections. `docs/archive-format.md` specifies them.

mod access_state;
mod alignment;
mod annotations;
mod block;
mod checksum;
mod column;
mod cursor;
mod decoder;
mod encoder;
mod header;
mod identity;
mod limits;
mod live_sources;
mod optional;
mod radars;
mod root_state;
mod roster;
#[cfg(any(test, feature = "samples"))]
mod sample;
#[cfg(any(test, feature = "samples"))]
mod sample_annotations;
mod sections;
mod source_list;
mod subset;
mod summary;
#[cfg(test)]
mod tests;
mod tile;

pub use self::{
    checksum::compute_picture_checksum,
    column::{read_column, write_column},
    cursor::{TrackCursor, read_picture_radars},
    decoder::{
        decode_log_entry, decode_picture, decode_picture_in_parallel, decode_picture_in_place,
    },
    encoder::{MIN_PARALLEL_TRACK_COUNT, encode_log_entry, encode_picture, to_client_bytes},
    header::{PictureHeader, read_picture_header},
    limits::limit_log_entry,
    subset::SubsetEncoder,
    summary::{AnnotationRecord, RecordReference, Summary},
    tile::{TileId, TileRange, decode_tile, encode_tile, index_tiles},
};
#[cfg(any(test, feature = "samples"))]
pub use self::{sample::generate_sample_picture, sample_annotations::generate_sample_annotations};
