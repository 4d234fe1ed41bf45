//! TLS 1.3 configurations from PEM files.
//!
//! One certificate authority signs all nodes. Each certificate names a host and a [`NodeIdentity`].

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use rustls::client::WantsClientCert;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

use crate::public_certificate::CertificateResolver;
use crate::{NodeIdentity, PublicTlsFiles, add_context};

/// A node's identity, and the authority that it trusts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub ca: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
    /// Replaces `certificate` for the clients that ask for one of its names.
    pub public: Option<PublicTlsFiles>,
}

impl TlsFiles {
    /// Fails if other nodes would refuse this certificate for `identity`.
    pub fn check_identity(&self, identity: NodeIdentity) -> io::Result<()> {
        identity.check_certificate(&load_certificates(&self.certificate)?[0]).map_err(|_| {
            let message = format!(
                "the certificate lacks the DNS name {}, which binds it to this node's role and \
                 index: run `leasehold init`, and install this node's own files",
                identity.to_dns_name()
            );
            describe_file_error(&self.certificate, message)
        })
    }

    /// For listeners whose clients are anonymous. They reach this node at `own_address`.
    pub fn load_server_config(&self, own_address: Option<&str>) -> io::Result<Arc<ServerConfig>> {
        let private = load_certified_key(&self.certificate, &self.key)?;
        let resolver: Arc<dyn ResolvesServerCert> = match &self.public {
            Some(files) => {
                let own_host = own_address.map(crate::parse_server_name).transpose()?;
                CertificateResolver::start(private, files.clone(), own_host)?
            }
            None => Arc::new(SingleCertAndKey::from(private)),
        };
        build_server_config(WebPkiClientVerifier::no_client_auth(), resolver)
    }

    /// For a listener whose clients must present a node's certificate. The server must still
    /// check which node that is, with [`crate::Stream::get_peer_certificate`].
    pub fn load_peer_server_config(&self) -> io::Result<Arc<ServerConfig>> {
        build_server_config(self.load_client_verifier()?, self.load_own_certificate()?)
    }

    pub(crate) fn load_client_verifier(&self) -> io::Result<Arc<dyn ClientCertVerifier>> {
        WebPkiClientVerifier::builder_with_provider(load_roots(&self.ca)?.into(), create_provider())
            .build()
            .map_err(|error| describe_file_error(&self.ca, error))
    }

    /// For connections to a peer listener.
    pub fn load_peer_client_config(&self) -> io::Result<Arc<ClientConfig>> {
        let builder = start_client_config(load_roots(&self.ca)?);
        Ok(Arc::new(builder.with_client_cert_resolver(self.load_own_certificate()?)))
    }

    fn load_own_certificate(&self) -> io::Result<Arc<SingleCertAndKey>> {
        Ok(Arc::new(load_certified_key(&self.certificate, &self.key)?.into()))
    }
}

fn build_server_config(
    verifier: Arc<dyn ClientCertVerifier>,
    resolver: Arc<dyn ResolvesServerCert>,
) -> io::Result<Arc<ServerConfig>> {
    let mut config = ServerConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(resolver);
    // Connections are long-lived, so resumption would save nothing.
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

/// Fails if the key does not belong to the first certificate, which always exists.
pub fn load_certified_key(certificate_path: &Path, key_path: &Path) -> io::Result<CertifiedKey> {
    let key = PrivateKeyDer::from_pem_slice(read_private_file(key_path)?.as_bytes())
        .map_err(|error| describe_file_error(key_path, error))?;
    CertifiedKey::from_der(load_certificates(certificate_path)?, key, &create_provider())
        .map_err(|error| describe_file_error(certificate_path, error))
}

/// For anonymous connections to servers whose certificates an authority in `ca` has signed.
pub fn load_client_config(ca: &Path) -> io::Result<Arc<ClientConfig>> {
    Ok(Arc::new(start_client_config(load_roots(ca)?).with_no_client_auth()))
}

/// As [`load_client_config`], with the authorities in the text `pem`. Errors name it `source`.
pub fn parse_client_config(pem: &str, source: &str) -> io::Result<Arc<ClientConfig>> {
    let source = Path::new(source);
    let certificates = parse_certificates(&remove_byte_order_marks(pem), source)?;
    Ok(Arc::new(start_client_config(create_roots(certificates, source)?).with_no_client_auth()))
}

/// Reads a key file. Refuses one that other users can access or that its group can write.
pub fn read_private_file(path: &Path) -> io::Result<String> {
    let read = || {
        let mut file = File::open(path)?;
        let metadata = file.metadata()?;
        #[cfg(unix)]
        let mode = std::os::unix::fs::MetadataExt::mode(&metadata) & 0o777;
        // Only clients run on other systems, whose files have no mode.
        #[cfg(not(unix))]
        let mode = 0;
        // Reading a directory fails with a better message.
        if mode & 0o027 != 0 && !metadata.is_dir() {
            let message = format!("mode {mode:o} exposes the key to other users; run chmod 600");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        let mut text = String::new();
        file.read_to_string(&mut text)?;
        Ok(remove_byte_order_marks(&text))
    };
    read().map_err(|error| add_context(error, path.display()))
}

/// Text outside the PEM blocks may have any encoding.
pub fn read_pem_file(path: &Path) -> io::Result<String> {
    let bytes = std::fs::read(path).map_err(|error| add_context(error, path.display()))?;
    Ok(remove_byte_order_marks(&String::from_utf8_lossy(&bytes)))
}

/// A file that was concatenated from several has one at the start of each.
fn remove_byte_order_marks(text: &str) -> String {
    text.replace('\u{feff}', "")
}

/// Prefers AES-128, which is the fastest suite on processors with AES instructions.
#[expect(deprecated, reason = "ring has no post-quantum key exchange, but builds without CMake")]
pub fn create_provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![
        ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
        ring::cipher_suite::TLS13_AES_256_GCM_SHA384,
        ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ring::cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
        ring::cipher_suite::TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
        ring::cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
        ring::cipher_suite::TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
    ];
    Arc::new(CryptoProvider { cipher_suites, ..ring::default_provider() })
}

/// Trusts the authorities that browsers do. They are built in, because phones have no file of them.
pub(crate) fn get_public_client_config() -> Arc<ClientConfig> {
    static CONFIG: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
        let roots = RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.to_vec() };
        Arc::new(start_client_config(roots).with_no_client_auth())
    });
    CONFIG.clone()
}

/// Nodes accept only TLS 1.3. A client also accepts 1.2, which is the default of several proxies.
fn start_client_config(roots: RootCertStore) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    ClientConfig::builder_with_provider(create_provider())
        .with_safe_default_protocol_versions()
        .expect("the provider has cipher suites of both versions")
        .with_root_certificates(roots)
}

/// Reads the certificate authorities in a PEM file.
pub fn load_roots(path: &Path) -> io::Result<RootCertStore> {
    create_roots(load_certificates(path)?, path)
}

fn create_roots(certificates: Vec<CertificateDer>, path: &Path) -> io::Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates {
        roots.add(certificate).map_err(|error| describe_file_error(path, error))?;
    }
    Ok(roots)
}

/// Fails if the PEM file has none.
pub fn load_certificates(path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    parse_certificates(&read_pem_file(path)?, path)
}

fn parse_certificates(pem: &str, path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes())
        .collect::<Result<_, _>>()
        .map_err(|error| describe_file_error(path, error))?;
    if certificates.is_empty() {
        return Err(describe_file_error(path, "the file holds no PEM certificate"));
    }
    Ok(certificates)
}

fn describe_file_error(path: &Path, error: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{}: {error}", path.display()))
}
