//! A certificate authority for one fleet, so that a client trusts every node with one file.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr},
    path::Path,
    time::Duration,
};

use anyhow::{Context, ensure};
use ipnet::IpNet;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints,
};
use rustls_pki_types::{CertificateDer, pem::PemObject};
use trackmesh_api::TlsConfig;

use crate::keys::{create_private_file, read_text_file};

/// Since 1970. The certificates do not expire.
const ANY_VALID_TIME: Duration = Duration::from_secs(1 << 30);

/// A domain with its subdomains, or a range of addresses.
#[derive(Clone, Debug)]
pub enum PermittedName {
    Domain(String),
    Network(IpNet),
}

/// A kind of name without a permitted subtree is unconstrained (RFC 5280, 4.2.1.10), so each kind
/// also gets one that names no host.
fn build_name_constraints(names: &[PermittedName]) -> NameConstraints {
    let unused = [
        PermittedName::Domain("invalid".into()),
        PermittedName::Network(IpAddr::from(Ipv4Addr::UNSPECIFIED).into()),
    ];
    let subtrees = names.iter().chain(&unused).map(|name| match name {
        PermittedName::Domain(domain) => GeneralSubtree::DnsName(domain.clone()),
        PermittedName::Network(network) => GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(
            network.network(),
            network.prefix_len(),
        )),
    });
    NameConstraints { permitted_subtrees: subtrees.collect(), excluded_subtrees: Vec::new() }
}

pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

impl CertificateAuthority {
    /// Writes a random P-256 key to a new file that only its owner can read.
    pub fn create_key_file(path: &Path) -> anyhow::Result<()> {
        create_private_file(path, &KeyPair::generate()?.serialize_pem())
    }

    pub fn read_key_file(path: &Path, permitted_names: &[PermittedName]) -> anyhow::Result<Self> {
        let read = || Self::from_limited_key(&read_text_file(path)?, permitted_names);
        read().with_context(|| format!("cannot read the CA key {}", path.display()))
    }

    /// Returns an authority with a new key that no file holds.
    pub fn create_ephemeral(permitted_names: &[PermittedName]) -> anyhow::Result<Self> {
        Self::from_limited_key(&KeyPair::generate()?.serialize_pem(), permitted_names)
    }

    /// The key alone defines the authority. Its name holds the key identifier, so that a client
    /// can trust the authorities of several fleets.
    pub fn from_key_pem(key_pem: &str) -> anyhow::Result<Self> {
        Self::from_limited_key(key_pem, &[])
    }

    /// With `permitted_names`, its certificate verifies only those domains and address ranges.
    fn from_limited_key(key_pem: &str, permitted_names: &[PermittedName]) -> anyhow::Result<Self> {
        let key = KeyPair::from_pem(key_pem)?;
        let mut parameters = CertificateParams::default();
        let key_id = hex::encode(&parameters.key_identifier(&key)[..4]);
        parameters.distinguished_name.push(DnType::CommonName, format!("Trackmesh CA {key_id}"));
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        parameters.name_constraints =
            (!permitted_names.is_empty()).then(|| build_name_constraints(permitted_names));
        let certificate_pem = parameters.self_signed(&key)?.pem();
        Ok(Self { issuer: Issuer::new(parameters, key), certificate_pem })
    }

    /// Takes the certificate in `path`, with its name constraints, if it is one of this authority.
    pub fn adopt_certificate(&mut self, path: &Path) -> anyhow::Result<()> {
        let parse_identity = |pem: &str| {
            let certificate = CertificateDer::from_pem_slice(pem.as_bytes())?;
            let anchor = webpki::anchor_from_trusted_cert(&certificate)?;
            anyhow::Ok((anchor.subject.to_vec(), anchor.subject_public_key_info.to_vec()))
        };
        let read = || read_text_file(path).and_then(|pem| Ok((parse_identity(&pem)?, pem)));
        let (identity, pem) = read().with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            identity == parse_identity(&self.certificate_pem)?,
            "{} has another name or key than the authority of ca.key, so it would verify no new \
             certificate. Issue those of another authority with its own tools, or name another \
             --ca-directory",
            path.display()
        );
        self.certificate_pem = pem;
        Ok(())
    }

    pub fn write_certificate(&self, path: &Path) -> anyhow::Result<()> {
        write_file(path, &self.certificate_pem)
    }

    /// Writes a new key and a server certificate for the host names and addresses in `names`,
    /// replacing both `files`.
    pub fn issue_certificate(&self, names: Vec<String>, files: &TlsConfig) -> anyhow::Result<()> {
        let (key, certificate) = self.sign_certificate(&names)?;
        // If an old file cannot be removed, creating the new one reports the error.
        let _ = fs::remove_file(&files.key_file);
        create_private_file(&files.key_file, &key.serialize_pem())?;
        write_file(&files.certificate_file, &certificate.pem())
    }

    /// The certificate is valid from 1975 to 4096, so a wrong clock cannot cut a client off.
    pub fn sign_certificate(&self, names: &[String]) -> anyhow::Result<(KeyPair, Certificate)> {
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name.push(DnType::CommonName, "Trackmesh node");
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let certificate = parameters.signed_by(&key, &self.issuer)?;
        self.verify_certificate(certificate.der())
            .with_context(|| format!("ca.crt does not permit all of {}", names.join(", ")))?;
        Ok((key, certificate))
    }

    fn verify_certificate(&self, certificate: &CertificateDer) -> anyhow::Result<()> {
        let authority = CertificateDer::from_pem_slice(self.certificate_pem.as_bytes())?;
        let anchors = [webpki::anchor_from_trusted_cert(&authority)?];
        let (time, usage) = (
            rustls_pki_types::UnixTime::since_unix_epoch(ANY_VALID_TIME),
            webpki::KeyUsage::server_auth(),
        );
        webpki::EndEntityCert::try_from(certificate)?.verify_for_usage(
            webpki::ALL_VERIFICATION_ALGS,
            &anchors,
            &[],
            time,
            usage,
            None,
            None,
        )?;
        Ok(())
    }
}

fn write_file(path: &Path, text: &str) -> anyhow::Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
