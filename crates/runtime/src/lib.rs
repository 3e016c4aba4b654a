//! Sockets, timers and configuration of one node process. Linux only.

pub mod admin;
pub mod boot;
pub mod certificate;
pub mod clock;
pub mod config;
pub mod daemon;
pub mod deployment;
pub mod endpoint;
pub mod feed;
pub mod keys;
mod known_errors_file;
pub mod link;
pub mod log_limit;
pub mod memory;
mod multicast;
mod radar_state;
mod request;
mod restart;
mod roster_report;
pub mod sender;
mod settings;
pub mod socket;
mod status_log;
pub mod tls_client;
pub mod unit_keys;
