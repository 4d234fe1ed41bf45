//! Connections to PostgreSQL, with libpq's `sslmode` and `sslrootcert`.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection whose server has sent no packet for this long is replaced.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

/// Where the database is, and how its identity is checked.
pub struct Database {
    config: Config,
    tls: MakeRustlsConnect,
}

impl Database {
    /// `password` applies unless `url` has one. No error quotes either.
    pub fn from_url(url: &str, password: Option<&str>) -> Result<Self> {
        let rest = (url.strip_prefix("postgres://").or(url.strip_prefix("postgresql://")))
            .context("expected the form postgres://USER@HOST:PORT/DATABASE")?;
        // As in libpq, the credentials end before any `/`. The library would end them at any `@`.
        let end = rest.find(['@', '/']).filter(|&offset| rest[offset..].starts_with('@'));
        let (credentials, rest) = rest.split_at(end.map_or(0, |offset| offset + 1));
        let rest = rest.replace('@', "%40");
        let (base, query) = rest.split_once('?').unwrap_or((&rest, ""));
        // The library knows neither `sslrootcert` nor the modes that verify.
        let (mut mode, mut roots_path, mut others) = (None, None, Vec::new());
        for parameter in query.split('&') {
            match parameter.split_once('=') {
                Some(("sslmode", value)) => mode = Some(value),
                Some(("sslrootcert", value)) => {
                    roots_path = Some(percent_decode_str(value).decode_utf8()?);
                }
                _ => others.push(parameter),
            }
        }
        let mut config: Config =
            format!("postgres://{credentials}{base}?{}", others.join("&")).parse()?;
        ensure!(!config.get_hosts().is_empty(), "it names no host");
        if let Some(password) = password.filter(|_| config.get_password().is_none()) {
            config.password(password);
        }
        if config.get_application_name().is_none() {
            config.application_name("leasehold sink");
        }
        config.keepalives_idle(SILENCE_TIMEOUT / 3).keepalives_interval(SILENCE_TIMEOUT / 6);
        config.tcp_user_timeout(SILENCE_TIMEOUT);
        let is_local = config.get_hosts().iter().all(is_local_host)
            && config.get_hostaddrs().iter().all(IpAddr::is_loopback);
        let mode =
            mode.unwrap_or(if is_local && roots_path.is_none() { "prefer" } else { "verify-full" });
        let (ssl_mode, verifies) = match mode {
            "disable" => (SslMode::Disable, false),
            "prefer" => (SslMode::Prefer, roots_path.is_some()),
            "require" => (SslMode::Require, roots_path.is_some()),
            "verify-ca" | "verify-full" => (SslMode::Require, true),
            _ => bail!("sslmode is {mode:?}, expected disable, prefer, require or verify-full"),
        };
        config.ssl_mode(ssl_mode);
        let roots = verifies.then(|| load_roots(roots_path.as_deref())).transpose()?;
        Ok(Self { config, tls: MakeRustlsConnect::new(create_tls_config(roots)?) })
    }

    /// The connection ends with the returned client.
    pub async fn connect(&self) -> Result<Client> {
        let connect = tokio::time::timeout(CONNECT_TIMEOUT, self.config.connect(self.tls.clone()));
        let result = connect.await.context("PostgreSQL does not answer")?;
        let (client, connection) = result.context("cannot connect to PostgreSQL")?;
        // The client's next request reports a failure.
        tokio::spawn(connection);
        Ok(client)
    }
}

fn is_local_host(host: &Host) -> bool {
    let Host::Tcp(name) = host else { return true };
    name == "localhost" || name.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

fn load_roots(path: Option<&str>) -> Result<RootCertStore> {
    if let Some(path) = path.filter(|&path| path != "system") {
        return Ok(leasehold_net::load_roots(path.as_ref())?);
    }
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    ensure!(!roots.is_empty(), "this system has no certificate authorities: set sslrootcert");
    Ok(roots)
}

fn create_tls_config(roots: Option<RootCertStore>) -> Result<ClientConfig> {
    let provider = leasehold_net::create_provider();
    let builder = ClientConfig::builder_with_provider(provider.clone());
    let builder = builder.with_safe_default_protocol_versions()?;
    let builder = match roots {
        Some(roots) => builder.with_root_certificates(roots),
        None => builder.dangerous().with_custom_certificate_verifier(Arc::new(AnyServer(provider))),
    };
    Ok(builder.with_no_client_auth())
}

/// The meaning of `prefer` and `require` in libpq: the server only has to hold its certificate's key.
#[derive(Debug)]
struct AnyServer(Arc<CryptoProvider>);

impl ServerCertVerifier for AnyServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let algorithms = &self.0.signature_verification_algorithms;
        rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.signature_verification_algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requires_tls_by_default_unless_the_host_is_local() {
        let get_mode =
            |url| Database::from_url(url, None).map(|parsed| parsed.config.get_ssl_mode());
        for url in ["postgres://localhost/a", "postgres://[::1]/a", "postgres://%2Frun/a"] {
            assert_eq!(get_mode(url).unwrap(), SslMode::Prefer, "{url}");
        }
        for url in ["postgres://db.example/a", "postgres://localhost/a?hostaddr=192.0.2.1"] {
            // A system without certificate authorities refuses the URL.
            assert_ne!(get_mode(url).ok(), Some(SslMode::Prefer), "{url}");
        }
        assert_eq!(get_mode("postgres://db.example/a?sslmode=disable").unwrap(), SslMode::Disable);
    }

    #[test]
    fn keeps_the_password_and_other_parameters() {
        let url = "postgres://ann:a?b@localhost/a?sslmode=require&application_name=shop";
        let config = Database::from_url(url, Some("other")).unwrap().config;
        assert_eq!(config.get_password(), Some(&b"a?b"[..]));
        assert_eq!(config.get_application_name(), Some("shop"));
    }

    #[test]
    fn takes_no_credentials_from_the_query() {
        let url = "postgres://localhost/shop?sslmode=require&user=ann@example";
        let config = Database::from_url(url, None).unwrap().config;
        assert_eq!((config.get_user(), config.get_dbname()), (Some("ann@example"), Some("shop")));
        assert_eq!(config.get_hosts(), [Host::Tcp("localhost".to_owned())]);
        assert_eq!(config.get_ssl_mode(), SslMode::Require);
    }
}
