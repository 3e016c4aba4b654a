//! Runs the node logic on virtual time.

pub mod entries;
