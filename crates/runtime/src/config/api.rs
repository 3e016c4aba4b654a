//! The `[api]` table.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::PathBuf,
};

use anyhow::{Context, ensure};
use serde::Deserialize;
use trackmesh_api::{TlsConfig, UserKey};
use trackmesh_types::{NodeId, Role, find_token_file_role, parse_account_name};
use url::Url;

use crate::keys::read_text_file;

const MIN_USER_KEY_LENGTH: usize = 32;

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
    /// On a radar: a personal write token for each member of its crew, by name.
    pub crew_token_files: BTreeMap<String, PathBuf>,
    /// On a root: the secret behind passwords and sessions. With it, every request needs credentials.
    pub user_key_file: Option<PathBuf>,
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
            crew_token_files: BTreeMap::new(),
            user_key_file: None,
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

    pub fn read_user_key(&self) -> anyhow::Result<Option<UserKey>> {
        let Some(path) = &self.user_key_file else { return Ok(None) };
        let describe_failure = || format!("cannot read api.user_key_file {}", path.display());
        let text = read_text_file(path).with_context(describe_failure)?;
        ensure!(
            text.trim().len() >= MIN_USER_KEY_LENGTH,
            "{}: it has under {MIN_USER_KEY_LENGTH} characters; create it with `trackmesh keygen`",
            describe_failure()
        );
        Ok(Some(UserKey::new(text.trim().as_bytes())))
    }

    pub(super) fn check_rules(&self, role: Role) -> anyhow::Result<()> {
        ensure!(
            role == Role::Root || self.user_key_file.is_none(),
            "api.user_key_file is only for a root: whoever takes the radar could log in as anyone"
        );
        ensure!(
            role == Role::Radar || self.crew_token_files.is_empty(),
            "api.crew_token_files is only for a radar; on a root, use `trackmesh user add-token`"
        );
        for name in self.crew_token_files.keys() {
            let name = parse_account_name(name)
                .map_err(anyhow::Error::msg)
                .context("api.crew_token_files")?;
            ensure!(
                find_token_file_role(&name).is_none(),
                "api.crew_token_files: the name {name} is reserved"
            );
        }
        let requires_credentials = self.token_file.is_some() || self.user_key_file.is_some();
        ensure!(
            self.listen.ip().is_loopback() || requires_credentials,
            "api.listen {} is beyond loopback, which needs api.token_file",
            self.listen
        );
        ensure!(
            self.tls_proxy.is_none() || requires_credentials,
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
