//! Verifies the server's certificate as libpq's `sslmode` and `sslrootcert` ask.
//!
//! libpq also accepts what the commands of PostgreSQL's manual produce, and the rules of the web
//! refuse: version 1, a name only in the subject, and a certificate that is its own authority.

use std::env;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
};
use tokio_postgres::config::SslMode;
use x509_cert::der::oid::AssociatedOid;
use x509_cert::der::oid::db::rfc4519::COMMON_NAME;
use x509_cert::der::{Decode, Encode};
use x509_cert::ext::pkix::{BasicConstraints, NameConstraints, SubjectAltName};
use x509_cert::{Certificate, Version};

#[derive(Default)]
pub struct TlsSettings {
    pub mode: Option<String>,
    pub roots_path: Option<String>,
}

impl TlsSettings {
    /// Adds what the URL lacks. `PGSSLROOTCERT` alone requires no TLS of a local server.
    pub fn with_environment(self, is_local: bool) -> Self {
        let read_variable = |name| env::var(name).ok().filter(|value| !value.is_empty());
        let mode = self.mode.or_else(|| read_variable("PGSSLMODE"));
        let roots_path = read_variable("PGSSLROOTCERT").filter(|_| mode.is_some() || !is_local);
        Self { mode, roots_path: self.roots_path.or(roots_path) }
    }

    pub fn create_config(&self, is_local: bool) -> Result<(SslMode, ClientConfig)> {
        let default_path = env::home_dir().map(|home| home.join(".postgresql/root.crt"));
        let default_path = default_path.filter(|path| path.exists());
        let has_path = self.roots_path.is_some();
        let default_mode = if is_local && !has_path { "prefer" } else { "verify-full" };
        let mode = self.mode.as_deref().unwrap_or(default_mode);
        let (ssl_mode, verifies_name) = match mode {
            "disable" => (SslMode::Disable, false),
            "allow" | "prefer" => (SslMode::Prefer, has_path),
            "require" => (SslMode::Require, has_path),
            "verify-ca" | "verify-full" => (SslMode::Require, true),
            _ => bail!("sslmode is {mode:?}, expected disable, prefer, require or verify-full"),
        };
        let (path, uses_system) = match self.roots_path.as_deref() {
            Some("system") => (None, true),
            Some(path) => (Some(PathBuf::from(path)), false),
            // Without `sslmode`, libpq would not refuse a server because of its default file.
            None => (default_path.clone(), self.mode.is_none() || default_path.is_none()),
        };
        let verifies_chain = verifies_name || mode == "require" && path.is_some();
        let provider = leasehold_net::create_provider();
        let verifier = Verifier {
            roots: verifies_chain.then(|| Roots::load(path, uses_system)).transpose()?,
            verifies_name,
            algorithms: provider.signature_verification_algorithms,
        };
        let builder = ClientConfig::builder_with_provider(provider);
        let builder = builder.with_safe_default_protocol_versions()?.dangerous();
        let builder = builder.with_custom_certificate_verifier(Arc::new(verifier));
        Ok((ssl_mode, builder.with_no_client_auth()))
    }
}

#[derive(Debug)]
struct Roots {
    store: RootCertStore,
    /// Those of the operator's file. The system's are trusted only under the rules of the web.
    private: Vec<Certificate>,
}

impl Roots {
    fn load(path: Option<PathBuf>, uses_system: bool) -> Result<Self> {
        let (mut store, mut private) = (RootCertStore::empty(), Vec::new());
        if let Some(path) = path {
            store = leasehold_net::load_roots(&path)?;
            let certificates = leasehold_net::load_certificates(&path)?;
            private.extend(certificates.iter().filter_map(|der| parse_certificate(der).ok()));
        }
        if uses_system {
            store.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        ensure!(!store.is_empty(), "this system has no certificate authorities: set sslrootcert");
        Ok(Self { store, private })
    }
}

#[derive(Debug)]
struct Verifier {
    /// Without them, the server only has to hold its certificate's key.
    roots: Option<Roots>,
    verifies_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Verifier {
    /// Whether `leaf` is in the operator's file, or has no extensions and an issuer in that file.
    fn is_trusted_directly(&self, roots: &Roots, leaf: &Certificate, now: UnixTime) -> bool {
        let is_current = |certificate: &Certificate| {
            let validity = certificate.tbs_certificate.validity;
            let [start, end] = [validity.not_before, validity.not_after];
            (start.to_unix_duration().as_secs()..=end.to_unix_duration().as_secs())
                .contains(&now.as_secs())
        };
        let is_issuer = |root: &Certificate| {
            let is_authority = match root.tbs_certificate.get::<BasicConstraints>() {
                Ok(Some((_, constraints))) => constraints.ca,
                _ => root.tbs_certificate.issuer == root.tbs_certificate.subject,
            };
            leaf.tbs_certificate.version == Version::V1
                && leaf.tbs_certificate.issuer == root.tbs_certificate.subject
                && is_authority
                && !has_extension::<NameConstraints>(root)
                && self.has_signed(root, leaf)
        };
        let is_trusted = |root| is_current(root) && (root == leaf || is_issuer(root));
        is_current(leaf) && roots.private.iter().any(is_trusted)
    }

    fn has_signed(&self, issuer: &Certificate, leaf: &Certificate) -> bool {
        let Ok(message) = leaf.tbs_certificate.to_der() else { return false };
        let key = issuer.tbs_certificate.subject_public_key_info.subject_public_key.raw_bytes();
        let signature = leaf.signature.raw_bytes();
        let mut algorithms = self.algorithms.all.iter();
        algorithms.any(|algorithm| algorithm.verify_signature(key, &message, signature).is_ok())
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        leaf_der: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let Some(roots) = &self.roots else { return Ok(ServerCertVerified::assertion()) };
        let leaf = parse_certificate(leaf_der).ok();
        if !leaf.as_ref().is_some_and(|leaf| self.is_trusted_directly(roots, leaf, now)) {
            let (parsed, algorithms) =
                (ParsedCertificate::try_from(leaf_der)?, self.algorithms.all);
            let store = &roots.store;
            verify_server_cert_signed_by_trust_anchor(
                &parsed,
                store,
                intermediates,
                now,
                algorithms,
            )?;
        }
        if !self.verifies_name {
            return Ok(ServerCertVerified::assertion());
        }
        // The chain's verification applies name constraints only to alternative names.
        let is_unconstrained = |issuer: &Certificate| !has_extension::<NameConstraints>(issuer);
        let allows_common_name = roots.private.len() == roots.store.len()
            && roots.private.iter().all(is_unconstrained)
            && (intermediates.iter())
                .all(|der| parse_certificate(der).is_ok_and(|issuer| is_unconstrained(&issuer)));
        match leaf.filter(|leaf| allows_common_name && !has_extension::<SubjectAltName>(leaf)) {
            Some(leaf) => verify_common_name(&leaf, &name.to_str())?,
            None => verify_server_name(&ParsedCertificate::try_from(leaf_der)?, name)?,
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        rustls::crypto::verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let key = match ParsedCertificate::try_from(certificate) {
            Ok(parsed) => parsed.subject_public_key_info(),
            // That parser refuses version 1.
            Err(_) => {
                let key = parse_certificate(certificate)?.tbs_certificate.subject_public_key_info;
                key.to_der().map_err(|_| CertificateError::BadEncoding)?.into()
            }
        };
        verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

fn parse_certificate(der: &CertificateDer<'_>) -> Result<Certificate, CertificateError> {
    Certificate::from_der(der).map_err(|_| CertificateError::BadEncoding)
}

fn has_extension<T: AssociatedOid>(certificate: &Certificate) -> bool {
    let mut extensions = certificate.tbs_certificate.extensions.iter().flatten();
    extensions.any(|extension| extension.extn_id == T::OID)
}

/// A leading `*` matches one label of `host`.
fn verify_common_name(certificate: &Certificate, host: &str) -> Result<(), CertificateError> {
    let mut attributes = certificate.tbs_certificate.subject.0.iter().flat_map(|set| set.0.iter());
    let attribute = attributes.find(|attribute| attribute.oid == COMMON_NAME);
    let name = attribute.map(|attribute| attribute.value.value()).unwrap_or_default();
    let is_match = match (name.strip_prefix(b"*."), host.split_once('.')) {
        (Some(domain), Some((_, host_domain))) => {
            domain.eq_ignore_ascii_case(host_domain.as_bytes())
        }
        _ => name.eq_ignore_ascii_case(host.as_bytes()),
    };
    is_match.then_some(()).ok_or(CertificateError::NotValidForName)
}
