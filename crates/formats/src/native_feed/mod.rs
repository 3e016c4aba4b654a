//! The native UDP feed: a track list as one or more datagrams. `docs/feed.md` has the layout.

mod assembler;
mod codec;
mod receiver;

pub use codec::{FeedError, encode_track_list};
pub use receiver::ListReceiver;
