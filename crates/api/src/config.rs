//! The settings of the server.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::PathBuf,
};

use serde::{Deserialize, Serialize};

use crate::{
    StartError, UserKey,
    tls::{TlsConfig, load_tls_acceptor},
};

const MIN_TOKEN_LENGTH: usize = 16;

#[derive(Clone)]
pub struct ApiConfig {
    /// The default is a free port on loopback.
    pub address: SocketAddr,
    /// The bearer token that clients must send. Required beyond loopback, unless `user_key` is set.
    pub token: Option<String>,
    /// The bearer token that changes marks, zones and alarms. It also reads.
    pub write_token: Option<String>,
    /// On a radar: the personal tokens of its crew, by name. Each does what `write_token` does.
    pub crew_tokens: BTreeMap<String, String>,
    /// On a root: enables passwords and sessions.
    pub user_key: Option<UserKey>,
    /// On a root: where events wait for the audit log.
    pub audit_directory: Option<PathBuf>,
    /// Required unless `address` is on loopback or `tls_proxy` is set.
    pub tls: Option<TlsConfig>,
    /// A proxy that terminates TLS. Connections from other addresses beyond loopback are closed.
    pub tls_proxy: Option<IpAddr>,
    /// The default of 1 suits a radar. A root replica with hundreds of clients needs about 4.
    /// Above 1, up to twice as many further threads serve areas, text and the archive.
    pub thread_count: usize,
    /// The base URLs to which the console fails over.
    pub replica_urls: Vec<String>,
    /// A GeoJSON file that the console draws as land.
    pub coastline_file: Option<PathBuf>,
    /// A [`Tour`] in JSON. It is read at each request of the console, and may be absent.
    pub tour_file: Option<PathBuf>,
    /// On a root: the recorded pictures of partitions.
    pub spool_directory: Option<PathBuf>,
    /// Gets each segment in `spool_directory` that a request has failed to read.
    pub unreadable_segments: Option<std::sync::mpsc::SyncSender<trackmesh_types::SegmentId>>,
    /// The ID of this node if it is a radar.
    pub radar: Option<trackmesh_types::NodeId>,
    /// On a radar: the file in which changes of marks wait for the root tier.
    pub outbox_file: Option<PathBuf>,
}

/// What a launcher tells the console about a running exercise.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Tour {
    /// Added to [`ApiConfig::replica_urls`].
    pub replica_urls: Vec<String>,
    /// The text that the console shows now.
    pub narration: Option<String>,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            address: (Ipv4Addr::LOCALHOST, 0).into(),
            token: None,
            write_token: None,
            crew_tokens: BTreeMap::new(),
            user_key: None,
            audit_directory: None,
            tls: None,
            tls_proxy: None,
            thread_count: 1,
            replica_urls: Vec::new(),
            coastline_file: None,
            tour_file: None,
            spool_directory: None,
            unreadable_segments: None,
            radar: None,
            outbox_file: None,
        }
    }
}

impl ApiConfig {
    pub(crate) fn requires_credentials(&self) -> bool {
        self.token.is_some() || self.user_key.is_some()
    }

    pub(crate) fn has_writer(&self) -> bool {
        self.write_token.is_some() || self.user_key.is_some() || !self.crew_tokens.is_empty()
    }

    /// Checks everything that needs no socket, including the TLS files.
    pub fn validate(&self) -> Result<(), StartError> {
        let is_well_formed = |token: &str| {
            token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|byte| byte.is_ascii_graphic())
        };
        let is_protected = self.tls.is_some() || self.tls_proxy.is_some();
        let is_loopback = self.address.ip().is_loopback();
        let tokens = self.token.iter().chain(&self.write_token).chain(self.crew_tokens.values());
        if !is_loopback && !self.requires_credentials() {
            Err(StartError::NoToken(self.address))
        } else if tokens.clone().any(|token| !is_well_formed(token)) {
            Err(StartError::WeakToken(MIN_TOKEN_LENGTH))
        } else if BTreeSet::from_iter(tokens.clone()).len() < tokens.count() {
            Err(StartError::SameTokens)
        } else if !is_loopback && !is_protected {
            Err(StartError::NoTls(self.address))
        } else {
            self.tls.as_ref().map(load_tls_acceptor).transpose().map(drop)
        }
    }
}
