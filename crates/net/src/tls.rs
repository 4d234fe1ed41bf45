//! TLS 1.3 configurations from PEM files.
//!
//! One certificate authority signs all nodes. Only the certificates of ledger nodes allow client
//! authentication, so an executor's certificate does not open the peer port.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::client::WantsClientCert;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

use crate::add_context;

/// A node's identity, and the authority that it trusts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub ca: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl TlsFiles {
    /// For listeners whose clients are anonymous.
    pub fn load_server_config(&self) -> io::Result<Arc<ServerConfig>> {
        self.build_server_config(WebPkiClientVerifier::no_client_auth())
    }

    /// For the peer listener: a client must present a ledger node's certificate.
    pub fn load_peer_server_config(&self) -> io::Result<Arc<ServerConfig>> {
        let roots = load_roots(&self.ca)?.into();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, create_provider())
            .build()
            .map_err(|error| describe_file_error(&self.ca, error))?;
        self.build_server_config(verifier)
    }

    /// For connections to a peer listener.
    pub fn load_peer_client_config(&self) -> io::Result<Arc<ClientConfig>> {
        start_client_config(&self.ca)?
            .with_client_auth_cert(load_certificates(&self.certificate)?, self.load_key()?)
            .map(Arc::new)
            .map_err(|error| describe_file_error(&self.certificate, error))
    }

    fn build_server_config(
        &self,
        verifier: Arc<dyn ClientCertVerifier>,
    ) -> io::Result<Arc<ServerConfig>> {
        let mut config = ServerConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .with_client_cert_verifier(verifier)
            .with_single_cert(load_certificates(&self.certificate)?, self.load_key()?)
            .map_err(|error| describe_file_error(&self.certificate, error))?;
        // Connections are long-lived, so resumption would save nothing.
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }

    fn load_key(&self) -> io::Result<PrivateKeyDer<'static>> {
        PrivateKeyDer::from_pem_slice(read_private_file(&self.key)?.as_bytes())
            .map_err(|error| describe_file_error(&self.key, error))
    }
}

/// For anonymous connections to servers whose certificates an authority in `ca` has signed.
pub fn load_client_config(ca: &Path) -> io::Result<Arc<ClientConfig>> {
    Ok(Arc::new(start_client_config(ca)?.with_no_client_auth()))
}

/// Reads a key file. Refuses one that other users can access or that its group can write.
pub fn read_private_file(path: &Path) -> io::Result<String> {
    let read = || {
        let mut file = File::open(path)?;
        let metadata = file.metadata()?;
        let mode = metadata.permissions().mode() & 0o777;
        // Reading a directory fails with a better message.
        if mode & 0o027 != 0 && !metadata.is_dir() {
            let message = format!("mode {mode:o} exposes the key to other users; run chmod 600");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        let mut text = String::new();
        file.read_to_string(&mut text)?;
        Ok(text)
    };
    read().map_err(|error| add_context(error, path.display()))
}

/// Prefers AES-128, which is the fastest suite on processors with AES instructions.
#[expect(deprecated, reason = "ring has no post-quantum key exchange, but builds without CMake")]
fn create_provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![
        ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
        ring::cipher_suite::TLS13_AES_256_GCM_SHA384,
        ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    Arc::new(CryptoProvider { cipher_suites, ..ring::default_provider() })
}

fn start_client_config(ca: &Path) -> io::Result<ConfigBuilder<ClientConfig, WantsClientCert>> {
    Ok(ClientConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .with_root_certificates(load_roots(ca)?))
}

fn load_roots(path: &Path) -> io::Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in load_certificates(path)? {
        roots.add(certificate).map_err(|error| describe_file_error(path, error))?;
    }
    Ok(roots)
}

fn load_certificates(path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| describe_file_error(path, error))?;
    if certificates.is_empty() {
        return Err(describe_file_error(path, "the file holds no PEM certificate"));
    }
    Ok(certificates)
}

fn describe_file_error(path: &Path, error: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{}: {error}", path.display()))
}
