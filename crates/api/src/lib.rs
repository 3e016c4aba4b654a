//! The HTTP client API and the console, which every node serves.
//!
//! The driver of a node starts an [`ApiServer`], passes each [`NodeRequest`] on to the node, and
//! hands the node's pictures and read confirmations back. The server runs on its own threads, and
//! has no timer while no client is connected.

mod access;
mod annotations;
mod archive;
mod backlog;
mod changes;
mod config;
mod connection;
mod console;
mod edits;
mod encodings;
mod error;
mod history;
mod hub;
mod message;
mod metrics;
mod node_request;
mod outbox;
mod outbox_follower;
mod outbox_store;
mod partitions;
mod position;
mod routes;
mod saved;
mod saved_epoch;
mod server;
mod snapshot;
mod stream;
mod tiles;
mod timeline;
mod tls;

pub use archive::ArchiveHistory;
pub use config::{ApiConfig, Tour};
pub use console::get_console_requirement;
pub use error::StartError;
pub use history::{History, HistorySummary, TrackHistory};
pub use node_request::{EditReply, NodeRequest, StatusReply};
pub use server::ApiServer;
pub use tls::TlsConfig;
