//! A certificate authority for one fleet, so that a client trusts every node with one file.

use std::{fs, path::Path};

use anyhow::{Context, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls_pki_types::{CertificateDer, pem::PemObject};
use trackmesh_api::TlsConfig;

use crate::keys::{create_private_file, read_text_file};

pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

impl CertificateAuthority {
    /// Writes a random P-256 key to a new file that only its owner can read.
    pub fn create_key_file(path: &Path) -> anyhow::Result<()> {
        create_private_file(path, &KeyPair::generate()?.serialize_pem())
    }

    pub fn read_key_file(path: &Path) -> anyhow::Result<Self> {
        let read = || Self::from_key_pem(&read_text_file(path)?);
        read().with_context(|| format!("cannot read the CA key {}", path.display()))
    }

    /// The key alone defines the authority. Its name holds the key identifier, so that a client
    /// can trust the authorities of several fleets.
    pub fn from_key_pem(key_pem: &str) -> anyhow::Result<Self> {
        let key = KeyPair::from_pem(key_pem)?;
        let mut parameters = CertificateParams::default();
        let key_id = hex::encode(&parameters.key_identifier(&key)[..4]);
        parameters.distinguished_name.push(DnType::CommonName, format!("Trackmesh CA {key_id}"));
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate_pem = parameters.self_signed(&key)?.pem();
        Ok(Self { issuer: Issuer::new(parameters, key), certificate_pem })
    }

    /// Checks that the certificate in `path` verifies the certificates that this authority issues.
    pub fn check_certificate(&self, path: &Path) -> anyhow::Result<()> {
        let parse_identity = |pem: &str| {
            let certificate = CertificateDer::from_pem_slice(pem.as_bytes())?;
            let anchor = webpki::anchor_from_trusted_cert(&certificate)?;
            anyhow::Ok((anchor.subject.to_vec(), anchor.subject_public_key_info.to_vec()))
        };
        let read = || parse_identity(&read_text_file(path)?);
        let identity = read().with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            identity == parse_identity(&self.certificate_pem)?,
            "{} has another name or key than the authority of ca.key, so it would verify no new \
             certificate. Issue those of another authority with its own tools, or name another \
             --ca-directory",
            path.display()
        );
        Ok(())
    }

    pub fn write_certificate(&self, path: &Path) -> anyhow::Result<()> {
        write_file(path, &self.certificate_pem)
    }

    /// Writes a new key and a server certificate for the host names and addresses in `names`,
    /// replacing both `files`.
    ///
    /// The certificate is valid from 1975 to 4096, so a wrong clock cannot cut a client off.
    pub fn issue_certificate(&self, names: Vec<String>, files: &TlsConfig) -> anyhow::Result<()> {
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name.push(DnType::CommonName, "Trackmesh node");
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let certificate = parameters.signed_by(&key, &self.issuer)?;
        // If an old file cannot be removed, creating the new one reports the error.
        let _ = fs::remove_file(&files.key_file);
        create_private_file(&files.key_file, &key.serialize_pem())?;
        write_file(&files.certificate_file, &certificate.pem())
    }
}

fn write_file(path: &Path, text: &str) -> anyhow::Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
