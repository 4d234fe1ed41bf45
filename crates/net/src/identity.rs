//! What a node's certificate proves beyond its host, which several nodes may share.

use std::io;

use leasehold_protocol::NodeIndex;
use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;

/// Under a top-level domain that never resolves, so that no public authority certifies it.
pub const IDENTITY_DOMAIN: &str = "leasehold.invalid";
/// All ledger nodes also have this name, because a load balancer verifies one name per pool.
pub const LEDGER_DNS_NAME: &str = "ledger.leasehold.invalid";

/// A certificate holds it as a second DNS name, which needs no parser beyond that of TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeIdentity {
    /// A voter or a replica.
    Ledger(NodeIndex),
    Executor,
    Relay,
}

impl NodeIdentity {
    pub fn to_dns_name(self) -> String {
        match self {
            Self::Ledger(index) => format!("index-{index}.ledger.{IDENTITY_DOMAIN}"),
            Self::Executor => format!("executor.{IDENTITY_DOMAIN}"),
            Self::Relay => format!("relay.{IDENTITY_DOMAIN}"),
        }
    }

    pub fn to_server_name(self) -> ServerName<'static> {
        self.to_dns_name().try_into().expect("the name has only letters, digits and hyphens")
    }

    /// The TLS handshake must have verified `certificate`'s signature.
    pub fn check_certificate(self, certificate: &CertificateDer<'_>) -> io::Result<()> {
        check_certificate_name(certificate, &self.to_server_name())
    }
}

pub fn check_certificate_name(
    certificate: &CertificateDer<'_>,
    name: &ServerName<'_>,
) -> io::Result<()> {
    ParsedCertificate::try_from(certificate)
        .and_then(|certificate| verify_server_name(&certificate, name))
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
