//! Client library with failover between nodes.
//!
//! ```no_run
//! use std::time::Duration;
//! use trackmesh_client::{Client, ClientConfig};
//!
//! let base_urls = vec!["http://127.0.0.1:4100".into(), "http://127.0.0.1:4101".into()];
//! let client = Client::connect(ClientConfig { base_urls, ..Default::default() })?;
//! while let Some(update) = client.receive_update(Duration::from_secs(10)) {
//!     println!("{}: {} tracks", update.picture.cycle, update.picture.tracks.len());
//! }
//! # Ok::<(), trackmesh_client::ClientError>(())
//! ```

mod client;
mod config;
mod corrections;
mod decoding;
mod driver;
mod failover;
mod http;
mod load;
mod mailbox;
mod marks;
mod query;
mod webhook;

pub use client::Client;
pub use config::ClientConfig;
pub use failover::{Failover, Route};
pub use http::{ClientError, is_unencrypted_remote};
pub use load::{LoadGenerator, LoadResult, LoadStream};
pub use mailbox::Update;
pub use marks::MarkResult;
pub use query::{NodeClient, SegmentList};
pub use reqwest::{Method, Url};
pub use trackmesh_wire::stream::Announcement;
pub use webhook::Webhook;
