//! The HTTP client API and the console, which every node serves.
//!
//! The driver of a node starts an [`ApiServer`], passes each [`NodeRequest`] on to the node, and
//! hands the node's pictures and read confirmations back. The server runs on its own threads, and
//! on a radar has no timer while no client is connected.

mod access;
mod accounts;
mod annotations;
mod archive;
mod archive_reads;
mod audit;
mod backlog;
mod changes;
mod config;
mod connection;
mod console;
mod credentials;
mod edits;
mod encodings;
mod error;
mod history;
mod hub;
mod job;
mod lease_state;
mod message;
mod metrics;
mod node_request;
mod outbox;
mod outbox_follower;
mod outbox_store;
mod partitions;
mod passwords;
mod pending_events;
mod position;
mod radar_metrics;
mod routes;
mod saved;
mod saved_epoch;
mod server;
mod snapshot;
mod stream;
mod tiles;
mod timeline;
mod tls;
mod user_lease;
mod users;
mod visits;

pub use archive::ArchiveHistory;
pub use config::{ApiConfig, Tour};
pub use console::get_console_requirement;
pub use credentials::{SESSION_TOKEN_PREFIX, UserKey, generate_personal_token};
pub use error::StartError;
pub use history::{History, HistorySummary, TrackHistory};
pub use node_request::{EditReply, NodeRequest, StatusReply};
pub use pending_events::PendingEvent;
pub use server::ApiServer;
pub use tls::TlsConfig;
pub use tls::create_crypto_provider;
