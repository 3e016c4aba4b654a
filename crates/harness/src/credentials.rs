//! The write token of a run, and the token and the certificates if its client APIs listen beyond
//! loopback. All derive from the key of the run, so the hosts exchange nothing.

use std::path::PathBuf;

use hmac::Mac;
use p256::{
    SecretKey,
    pkcs8::{EncodePrivateKey, LineEnding},
};
use trackmesh_api::TlsConfig;
use trackmesh_runtime::certificate::CertificateAuthority;
use trackmesh_types::NetworkKey;

use crate::plan::{Plan, create_mac};

impl Plan {
    /// Sets the tokens, and writes the certificates of the authority and of this host.
    pub fn create_credentials(&mut self, key: &NetworkKey) -> anyhow::Result<()> {
        let derive_secret = |purpose| create_mac(key, purpose).finalize().into_bytes();
        self.api_write_token = hex::encode(&derive_secret("api write token")[..16]);
        let (Some(ca_file), Some(files)) = (self.get_ca_file(), self.get_tls_files()) else {
            return Ok(());
        };
        self.api_token = Some(hex::encode(derive_secret("api token")));
        let ca_key = SecretKey::from_slice(&derive_secret("certificate authority"))?;
        let authority = CertificateAuthority::from_key_pem(&ca_key.to_pkcs8_pem(LineEnding::LF)?)?;
        authority.write_certificate(&ca_file)?;
        let address = self.placement.hosts[self.placement.host_index].ip();
        authority.issue_certificate(vec![address.to_string(), "127.0.0.1".into()], &files)
    }

    pub fn get_ca_file(&self) -> Option<PathBuf> {
        (!self.placement.is_loopback()).then(|| self.run_directory.join("ca.crt"))
    }

    pub fn get_tls_files(&self) -> Option<TlsConfig> {
        (!self.placement.is_loopback()).then(|| TlsConfig {
            certificate_file: self.data_directory.join("api.crt"),
            key_file: self.data_directory.join("api.key"),
        })
    }
}
