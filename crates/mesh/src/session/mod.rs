//! Keys, sealing, and the proof that a frame is fresh.

pub mod admission;
pub mod arrival;
pub mod key_mismatch;
pub mod peer_session;
pub mod seal;
pub mod state;
