//! A cluster's certificate authority.
//!
//! Certificates do not expire: wall clocks may jump, and an expiry would stop every node at once.
//! Replacing the authority revokes them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use leasehold_config::{
    PRIVATE_FILE_MODE, PUBLIC_FILE_MODE, TlsFiles, write_durable_file, write_file,
};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CertificateRole {
    /// Also authenticates its holder to the peer port of ledger nodes.
    Ledger,
    Executor,
}

pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
    certificate_path: PathBuf,
}

impl CertificateAuthority {
    /// Uses `ca.key` and `ca.pem` in `directory`, and creates them if there is no `ca.key`.
    pub fn open(directory: &Path) -> Result<Self> {
        let (key_path, certificate_path) = (directory.join("ca.key"), directory.join("ca.pem"));
        if !key_path.try_exists()? {
            let key = KeyPair::generate()?;
            let certificate = describe_authority(&key).self_signed(&key)?;
            write_durable_file(&certificate_path, certificate.pem().as_bytes(), PUBLIC_FILE_MODE)?;
            write_durable_file(&key_path, key.serialize_pem().as_bytes(), PRIVATE_FILE_MODE)?;
        }
        let key = KeyPair::from_pem(&leasehold_net::read_private_file(&key_path)?)
            .with_context(|| key_path.display().to_string())?;
        Ok(Self { issuer: Issuer::new(describe_authority(&key), key), certificate_path })
    }

    /// Writes `NAME.pem` and `NAME.key` into `directory`. `host` is a host name or an IP address.
    pub fn issue_certificate(
        &self,
        role: CertificateRole,
        host: &str,
        directory: &Path,
        name: &str,
    ) -> Result<TlsFiles> {
        let mut parameters = CertificateParams::new([host.to_owned()])?;
        parameters.distinguished_name.push(DnType::CommonName, name);
        // The default is 1975, and a machine that has lost its clock starts in 1970.
        parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        if role == CertificateRole::Ledger {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        }
        let key = KeyPair::generate()?;
        let certificate = parameters.signed_by(&key, &self.issuer)?;
        let files = TlsFiles {
            ca: self.certificate_path.clone(),
            certificate: directory.join(format!("{name}.pem")),
            key: directory.join(format!("{name}.key")),
        };
        write_file(&files.key, key.serialize_pem().as_bytes(), PRIVATE_FILE_MODE)?;
        write_file(&files.certificate, certificate.pem().as_bytes(), PUBLIC_FILE_MODE)?;
        Ok(files)
    }
}

/// Depends on `key` alone, so that an authority can be reopened without parsing its certificate.
fn describe_authority(key: &KeyPair) -> CertificateParams {
    let fingerprint = blake3::hash(key.public_key_raw()).to_hex();
    let mut parameters = CertificateParams::default();
    let name = format!("Leasehold authority {}", &fingerprint[..16]);
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}
