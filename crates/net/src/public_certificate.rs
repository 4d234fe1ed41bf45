//! Serves the operator's own certificate to clients, and follows its renewals.
//!
//! Nodes ask each other for a [`crate::NodeIdentity`], which only the deployment's certificate
//! names. So a public certificate that is missing, invalid or expired never affects their links.

use std::path::PathBuf;
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;
use std::{io, thread};

use rustls::pki_types::ServerName;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};

use crate::identity::check_certificate_name;
use crate::tls::load_certified_key;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// A certificate chain and its key, from an authority that browsers trust.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicTlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Debug)]
pub(crate) struct CertificateResolver {
    private: Arc<CertifiedKey>,
    /// This node's host, if that is an IP address.
    own_address: Option<ServerName<'static>>,
    /// The last pair that was valid, because a renewal replaces its two files one after the other.
    public: RwLock<Option<Arc<CertifiedKey>>>,
}

impl CertificateResolver {
    /// A thread reads `files` for as long as the resolver lives, so no handshake waits for a disk.
    pub fn start(
        private: CertifiedKey,
        files: PublicTlsFiles,
        own_host: Option<ServerName<'static>>,
    ) -> io::Result<Arc<Self>> {
        let own_address = own_host.filter(|host| matches!(host, ServerName::IpAddress(_)));
        let resolver =
            Arc::new(Self { private: private.into(), own_address, public: RwLock::default() });
        let mut logged_error = None;
        resolver.reload_files(&files, &mut logged_error);
        let weak_resolver = Arc::downgrade(&resolver);
        thread::Builder::new().name("certificates".to_owned()).spawn(move || {
            loop {
                thread::sleep(RELOAD_INTERVAL);
                let Some(resolver) = weak_resolver.upgrade() else { return };
                resolver.reload_files(&files, &mut logged_error);
            }
        })?;
        Ok(resolver)
    }

    fn reload_files(&self, files: &PublicTlsFiles, logged_error: &mut Option<String>) {
        match load_certified_key(&files.certificate, &files.key) {
            Ok(new) => {
                *logged_error = None;
                if self.get_public_certificate().is_none_or(|old| old.cert != new.cert) {
                    *self.public.write().unwrap_or_else(PoisonError::into_inner) = Some(new.into());
                    let path = files.certificate.display();
                    tracing::info!(%path, "loaded the public certificate");
                }
            }
            Err(error) => {
                if logged_error.replace(error.to_string()) != *logged_error {
                    tracing::error!(%error, "cannot load the public certificate");
                }
            }
        }
    }

    fn get_public_certificate(&self) -> Option<Arc<CertifiedKey>> {
        self.public.read().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

impl ResolvesServerCert for CertificateResolver {
    /// A client that connects to an IP address names no server, and is assumed to expect this
    /// node's. If the host is a DNS name instead, only the public certificate can have an address.
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let name = hello.server_name().and_then(|name| ServerName::try_from(name).ok());
        let name = name.or_else(|| self.own_address.clone());
        let public = self.get_public_certificate().filter(|public| {
            name.is_none_or(|name| check_certificate_name(&public.cert[0], &name).is_ok())
        });
        Some(public.unwrap_or_else(|| self.private.clone()))
    }
}
