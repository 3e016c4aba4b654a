//! Sockets, timers and configuration of one node process. Linux only.

pub mod boot;
pub mod clock;
pub mod config;
pub mod feed;
pub mod keys;
pub mod link;
mod log_limit;
pub mod socket;
