//! The inputs through which a sensor hands its tracks to a radar node.

mod native;

use std::{net::SocketAddr, os::fd::BorrowedFd};

use serde::Deserialize;
use trackmesh_types::{Instant, Now, TrackList};

/// The `[feed]` table of a radar.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "format", rename_all = "lowercase", deny_unknown_fields)]
pub enum FeedConfig {
    /// The datagrams of `trackmesh_formats::native_feed`.
    Native { listen: SocketAddr },
}

/// A source of track lists. No method blocks.
pub trait Feed {
    /// Reads the waiting input, and returns the newest list that is complete and due.
    ///
    /// The daemon calls this when a descriptor is readable or the deadline has come.
    fn poll_list(&mut self, now: Now) -> Option<TrackList>;

    fn list_descriptors<'a>(&'a self, descriptors: &mut Vec<BorrowedFd<'a>>);

    /// A format that streams single tracks names here when it builds its next list.
    fn next_deadline(&self) -> Instant {
        Instant::NEVER
    }
}

pub fn open_feed(config: &FeedConfig) -> anyhow::Result<Box<dyn Feed>> {
    match config {
        FeedConfig::Native { listen } => Ok(Box::new(native::NativeFeed::bind(*listen)?)),
    }
}
