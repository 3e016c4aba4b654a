//! A frame that the session layer has admitted.

use crate::{
    peer_key::PeerKey,
    time::{Micros, SECOND},
};

/// The sender has long given up a frame that is this late, as after a pause of this process.
pub const MAX_LATENESS: Micros = 2 * SECOND;

/// A frame from a verified session.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub peer: PeerKey,
    pub is_broadcast: bool,
    pub stamp: Micros,
    /// The earliest local time at which the frame can have been sent.
    pub sent_at: Micros,
    /// How much longer the frame took than the fastest one on its link.
    pub lateness: Micros,
}
