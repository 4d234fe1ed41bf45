//! A cluster's certificate authority.
//!
//! Certificates do not expire: wall clocks may jump, and an expiry would stop every node at once.
//! Replacing the authority revokes them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use leasehold_config::{
    PRIVATE_FILE_MODE, PUBLIC_FILE_MODE, TlsFiles, write_durable_file, write_file,
};
use leasehold_net::rustls::RootCertStore;
use leasehold_net::{NodeIdentity, load_roots, read_private_file};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use crate::constraints::derive_name_constraints;
use crate::require_file;

const KEY_FILE: &str = "ca.key";
pub(crate) const CERTIFICATE_FILE: &str = "ca.pem";
/// Every node is a server, and a client of other nodes.
const KEY_PURPOSES: [ExtendedKeyUsagePurpose; 2] =
    [ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];

pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
    certificate_path: PathBuf,
    /// `open` changed the names in `ca.pem`. Its older copies accept only the older names.
    pub has_new_constraints: bool,
}

impl CertificateAuthority {
    /// Creates the key of a new authority in `directory`, and opens it.
    pub fn create(directory: &Path, hosts: &[&str]) -> Result<Self> {
        let key_pem = KeyPair::generate()?.serialize_pem();
        write_durable_file(&directory.join(KEY_FILE), key_pem.as_bytes(), PRIVATE_FILE_MODE)?;
        Self::open(directory, hosts)
    }

    pub fn require_key(directory: &Path) -> Result<()> {
        require_file(&directory.join(KEY_FILE), "the certificate authority's key")
    }

    /// Uses `ca.key` in `directory`, and makes the `ca.pem` beside it valid for `hosts`.
    pub fn open(directory: &Path, hosts: &[&str]) -> Result<Self> {
        Self::require_key(directory)?;
        let (key_path, certificate_path) =
            (directory.join(KEY_FILE), directory.join(CERTIFICATE_FILE));
        let key = KeyPair::from_pem(&read_private_file(&key_path)?)
            .with_context(|| key_path.display().to_string())?;
        let parameters = describe_authority(&key, hosts);
        let certificate = parameters.self_signed(&key)?;
        // Signatures are randomized, so this compares what a verifier takes from a root.
        let mut roots = RootCertStore::empty();
        roots.add(certificate.der().clone())?;
        let is_current = load_roots(&certificate_path).map(|old| old.roots == roots.roots).ok();
        if is_current != Some(true) {
            write_durable_file(&certificate_path, certificate.pem().as_bytes(), PUBLIC_FILE_MODE)?;
        }
        let has_new_constraints = is_current == Some(false);
        Ok(Self { issuer: Issuer::new(parameters, key), certificate_path, has_new_constraints })
    }

    /// Writes `NAME.pem` and `NAME.key` into `directory`. `host` is a host name or an IP address.
    pub fn issue_certificate(
        &self,
        identity: NodeIdentity,
        host: &str,
        directory: &Path,
        name: &str,
    ) -> Result<TlsFiles> {
        let (certificate, key) = self.create_certificate(identity, host)?;
        let files = TlsFiles {
            ca: self.certificate_path.clone(),
            certificate: directory.join(format!("{name}.pem")),
            key: directory.join(format!("{name}.key")),
            public: None,
        };
        write_file(&files.key, key.as_bytes(), PRIVATE_FILE_MODE)?;
        write_file(&files.certificate, certificate.as_bytes(), PUBLIC_FILE_MODE)?;
        Ok(files)
    }

    /// Returns a certificate and its new key, in PEM.
    pub fn create_certificate(
        &self,
        identity: NodeIdentity,
        host: &str,
    ) -> Result<(String, String)> {
        let host = host.trim_end_matches('.').to_owned();
        let mut names = vec![host, identity.to_dns_name()];
        if let NodeIdentity::Ledger(_) = identity {
            names.push(leasehold_net::LEDGER_DNS_NAME.to_owned());
        }
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name.push(DnType::CommonName, identity.to_dns_name());
        // The default is 1975, and a machine that has lost its clock starts in 1970.
        parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = KEY_PURPOSES.into();
        let key = KeyPair::generate()?;
        let certificate = parameters.signed_by(&key, &self.issuer)?;
        Ok((certificate.pem(), key.serialize_pem()))
    }
}

/// The name depends on `key` alone, so every `ca.pem` of one key verifies the same certificates.
fn describe_authority(key: &KeyPair, hosts: &[&str]) -> CertificateParams {
    let fingerprint = blake3::hash(key.public_key_raw()).to_hex();
    let mut parameters = CertificateParams::default();
    let name = format!("Leasehold authority {}", &fingerprint[..16]);
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters.extended_key_usages = KEY_PURPOSES.into();
    parameters.name_constraints = Some(derive_name_constraints(hosts.iter().copied()));
    parameters
}
