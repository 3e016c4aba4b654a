//! The local clock and the network time.

pub mod clock;
pub mod local_clock;
pub mod replica_contact;
pub mod state;
pub mod timekeeper;
pub mod wall_votes;

pub use local_clock::*;
