//! The `[api]` table.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::PathBuf,
};

use anyhow::{Context, ensure};
use serde::Deserialize;
use trackmesh_api::TlsConfig;
use trackmesh_types::NodeId;
use url::Url;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    pub listen: SocketAddr,
    /// The base URL that clients use, if a host name, a proxy or address translation makes it
    /// differ from `listen`.
    pub url: Option<String>,
    pub token_file: Option<PathBuf>,
    /// Without it, this node refuses to change marks, zones and alarms.
    pub write_token_file: Option<PathBuf>,
    pub tls_certificate_file: Option<PathBuf>,
    pub tls_key_file: Option<PathBuf>,
    /// The address of a proxy that terminates TLS. Beyond loopback, only it may connect.
    pub tls_proxy: Option<IpAddr>,
    /// The base URLs to which the console fails over.
    pub replica_urls: Vec<String>,
    pub coastline_file: Option<PathBuf>,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 7480).into(),
            url: None,
            token_file: None,
            write_token_file: None,
            tls_certificate_file: None,
            tls_key_file: None,
            tls_proxy: None,
            replica_urls: Vec::new(),
            coastline_file: None,
        }
    }
}

impl ApiConfig {
    pub fn get_tls_files(&self) -> Option<TlsConfig> {
        let (certificate_file, key_file) =
            self.tls_certificate_file.clone().zip(self.tls_key_file.clone())?;
        Some(TlsConfig { certificate_file, key_file })
    }

    pub(super) fn check_rules(&self) -> anyhow::Result<()> {
        ensure!(
            self.listen.ip().is_loopback() || self.token_file.is_some(),
            "api.listen {} is beyond loopback, which needs api.token_file",
            self.listen
        );
        ensure!(
            self.tls_proxy.is_none() || self.token_file.is_some(),
            "api.tls_proxy needs api.token_file"
        );
        ensure!(
            self.tls_certificate_file.is_some() == self.tls_key_file.is_some(),
            "TLS needs both api.tls_certificate_file and api.tls_key_file"
        );
        self.url.iter().try_for_each(|url| check_url("api.url", url))?;
        self.replica_urls.iter().try_for_each(|url| check_url("api.replica_urls", url))
    }

    /// Beyond loopback and without a proxy, TLS is on even if the table names no files.
    pub(super) fn set_default_tls_files(&mut self, id: NodeId) {
        if !self.listen.ip().is_loopback() && self.tls_proxy.is_none() {
            self.tls_certificate_file.get_or_insert(format!("api-{id}.crt").into());
            self.tls_key_file.get_or_insert(format!("api-{id}.key").into());
        }
    }
}

fn check_url(key: &str, text: &str) -> anyhow::Result<()> {
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    let url = url.with_context(|| format!("{key} {text:?} is not https://HOST:PORT"))?;
    ensure!(
        !trackmesh_client::is_unencrypted_remote(&url),
        "{key} {text} is plain HTTP beyond loopback, which would expose the token. Change it to \
         https://, and run `trackmesh certificate FILE` for the configuration of that node"
    );
    Ok(())
}
