//! The TLS certificate and key of the server.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::{CryptoProvider, ring},
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

use crate::StartError;

/// PEM files.
#[derive(Clone, Debug)]
pub struct TlsConfig {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

#[allow(deprecated, reason = "the post-quantum alternative, AWS-LC, is a large C library")]
pub fn create_crypto_provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

pub fn load_tls_acceptor(config: &TlsConfig) -> Result<TlsAcceptor, StartError> {
    let describe = |path: &Path, reason: String| StartError::Tls { path: path.into(), reason };
    let certificates = CertificateDer::pem_file_iter(&config.certificate_file)
        .and_then(Iterator::collect)
        .map_err(|error| describe(&config.certificate_file, error.to_string()))?;
    let key = PrivateKeyDer::from_pem_file(&config.key_file)
        .map_err(|error| describe(&config.key_file, error.to_string()))?;
    let server_config = ServerConfig::builder_with_provider(create_crypto_provider())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(certificates, key))
        .map_err(|error| describe(&config.certificate_file, error.to_string()))?;
    Ok(Arc::new(server_config).into())
}
