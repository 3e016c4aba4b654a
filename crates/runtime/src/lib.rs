//! Sockets, timers and configuration of one node process.

pub mod keys;
