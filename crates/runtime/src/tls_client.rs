//! The TLS session of `publish` with a display server, which may demand a client certificate.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use rustls_pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject};
use socket2::Socket;

/// Bounds the input that is discarded for each batch of messages, in reads of up to 16 KiB.
const MAX_READ_COUNT: usize = 1024;

#[derive(Clone)]
pub struct TlsClient {
    config: Arc<ClientConfig>,
    server_name: ServerName<'static>,
}

fn read_certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read certificates from {}", path.display()))?;
    ensure!(!certificates.is_empty(), "{} holds no PEM certificate", path.display());
    Ok(certificates)
}

impl TlsClient {
    /// `identity` holds the PEM files of the client's certificate chain and of its key.
    pub fn new(
        server_name: &str,
        ca_file: &Path,
        identity: Option<[&PathBuf; 2]>,
    ) -> anyhow::Result<Self> {
        let mut roots = RootCertStore::empty();
        for certificate in read_certificates(ca_file)? {
            roots
                .add(certificate)
                .with_context(|| format!("cannot trust {}", ca_file.display()))?;
        }
        let builder = ClientConfig::builder_with_provider(trackmesh_api::create_crypto_provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        let config = match identity {
            None => builder.with_no_client_auth(),
            Some([certificate_file, key_file]) => {
                let key = PrivateKeyDer::from_pem_file(key_file).with_context(|| {
                    format!("cannot read an unencrypted PEM key from {}", key_file.display())
                })?;
                (builder.with_client_auth_cert(read_certificates(certificate_file)?, key))
                    .with_context(|| {
                        format!(
                            "{} is not the key of {}",
                            key_file.display(),
                            certificate_file.display()
                        )
                    })?
            }
        };
        let server_name = ServerName::try_from(server_name.to_owned())
            .with_context(|| format!("{server_name:?} is no host name or IP address"))?;
        Ok(Self { config: config.into(), server_name })
    }

    /// Blocks until the handshake is complete, or a timeout of `socket` has passed.
    pub(crate) fn open_session(&self, mut socket: &Socket) -> io::Result<ClientConnection> {
        let session = ClientConnection::new(self.config.clone(), self.server_name.clone());
        let mut session = session.map_err(io::Error::other)?;
        while session.is_handshaking() {
            session.complete_io(&mut socket)?;
        }
        Ok(session)
    }
}

/// Reads what the server has sent. Fails if it has closed the session, as it does after the
/// handshake of TLS 1.3 if it refuses the client's certificate.
pub(crate) fn discard_input(session: &mut ClientConnection, mut socket: &Socket) -> io::Result<()> {
    socket.set_nonblocking(true)?;
    for _ in 0..MAX_READ_COUNT {
        match session.read_tls(&mut socket) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            result => result?,
        };
        session.process_new_packets().map_err(io::Error::other)?;
        // The copy ends with `WouldBlock`, or the next read shows the end of the connection.
        let _ = io::copy(&mut session.reader(), &mut io::sink());
    }
    socket.set_nonblocking(false)
}
