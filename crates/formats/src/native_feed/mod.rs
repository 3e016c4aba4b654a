//! The native UDP feed: a track list as one or more datagrams. `docs/feed.md` has the layout.

mod assembler;
mod codec;

pub use assembler::ListAssembler;
pub use codec::{FeedError, ListHeader, Part, decode_datagram, encode_track_list};
