//! The settings of a client.

use std::path::PathBuf;

use trackmesh_types::BoundingBox;

#[derive(Clone, Default)]
pub struct ClientConfig {
    /// The nodes, in order of preference. Rotate the list to spread clients over the replicas.
    pub base_urls: Vec<String>,
    pub area: Option<BoundingBox>,
    pub token: Option<String>,
    /// PEM certificates that replace the roots of the system for `https` URLs.
    pub ca_file: Option<PathBuf>,
}
