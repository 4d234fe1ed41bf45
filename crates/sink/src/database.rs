//! Connections to PostgreSQL, from a URL as libpq reads it.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use percent_encoding::percent_decode_str;
use rand::seq::SliceRandom;
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tokio_postgres::config::{Host, LoadBalanceHosts};
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;
use tracing::warn;

use crate::tls::TlsSettings;

/// For each address, with its handshake, unless the URL has `connect_timeout`.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection whose server has sent no packet for this long is replaced.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
const DEFAULT_PORT: u16 = 5432;

#[derive(Debug, thiserror::Error)]
#[error("cannot resolve the host name {0}")]
pub struct LookupFailure(String);

/// Where the database is, and how its identity is checked.
pub struct Database {
    servers: Vec<Server>,
    /// It has no hosts, because the library would wait for the first one without a timeout.
    config: Config,
    tls: MakeRustlsConnect,
}

#[derive(Clone)]
struct Server {
    host: Host,
    address: Option<IpAddr>,
    port: u16,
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
        let (mut tls, mut addresses, mut others) = (TlsSettings::default(), vec![], vec![]);
        for parameter in query.split('&') {
            match parameter.split_once('=') {
                Some(("sslmode", value)) => tls.mode = Some(value.to_owned()),
                Some(("sslrootcert", value)) => {
                    tls.roots_path = Some(percent_decode_str(value).decode_utf8()?.into_owned());
                }
                Some(("host" | "hostaddr" | "port", _)) => addresses.push(parameter),
                _ => others.push(parameter),
            }
        }
        let (hosts, name) = base.split_once('/').unwrap_or((base, ""));
        let servers =
            list_servers(&format!("postgres://{hosts}?{}", addresses.join("&")).parse()?)?;
        let mut config: Config =
            format!("postgres://{credentials}/{name}?{}", others.join("&")).parse()?;
        if let Some(password) = password.filter(|_| config.get_password().is_none()) {
            config.password(password);
        }
        if config.get_application_name().is_none() {
            config.application_name("leasehold sink");
        }
        config.keepalives_idle(SILENCE_TIMEOUT / 3).keepalives_interval(SILENCE_TIMEOUT / 6);
        config.tcp_user_timeout(SILENCE_TIMEOUT);
        let is_local = |server: &Server| {
            is_local_host(&server.host) && server.address.is_none_or(|ip| ip.is_loopback())
        };
        let is_local = servers.iter().all(is_local);
        // As in libpq, no setting applies to a Unix socket.
        if servers
            .iter()
            .all(|server| matches!(server.host, Host::Unix(_)) && server.address.is_none())
        {
            tls.mode = Some("disable".to_owned());
        }
        let (ssl_mode, tls) = tls.with_environment(is_local).create_config(is_local)?;
        config.ssl_mode(ssl_mode);
        Ok(Self { servers, config, tls: MakeRustlsConnect::new(tls) })
    }

    /// The connection ends with the returned client.
    pub async fn connect(&self) -> Result<Client> {
        Ok(self.open_connection().await?.0)
    }

    /// Tries each address of each host. Returns the client and its connection's task.
    pub(crate) async fn open_connection(&self) -> Result<(Client, AbortHandle)> {
        let mut errors = Vec::new();
        for server in self.order_attempts(self.servers.clone()) {
            let configs = self.resolve_server(&server).await.unwrap_or_else(|error| {
                errors.push(error);
                Vec::new()
            });
            for (address, config) in self.order_attempts(configs) {
                let result = timeout(self.get_timeout(), config.connect(self.tls.clone())).await;
                let error = match result {
                    // The client's next request reports a failure.
                    Ok(Ok((client, task))) => {
                        return Ok((client, tokio::spawn(task).abort_handle()));
                    }
                    Ok(Err(error)) => anyhow!(error),
                    Err(error) => anyhow!(error),
                };
                errors.push(error.context(format!("cannot connect to PostgreSQL at {address}")));
            }
        }
        let last_error = errors.pop().context("no host has an address")?;
        errors.iter().for_each(|error| warn!("{error:#}"));
        Err(last_error)
    }

    /// Returns each address as text, with a configuration that has no other.
    async fn resolve_server(&self, server: &Server) -> Result<Vec<(String, Config)>> {
        let mut config = self.config.clone();
        config.port(server.port);
        let ips = match (&server.host, server.address) {
            (Host::Unix(path), None) => {
                config.host_path(path);
                return Ok(vec![(path.display().to_string(), config)]);
            }
            (_, Some(ip)) => vec![ip],
            (Host::Tcp(name), None) => {
                let lookup = tokio::net::lookup_host((name.as_str(), server.port));
                let result = timeout(self.get_timeout(), lookup).await;
                let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
                result.context(LookupFailure(name.clone()))?.map(|address| address.ip()).collect()
            }
        };
        if let Host::Tcp(name) = &server.host {
            config.host(name);
        }
        let create_config = |ip: IpAddr| {
            let mut config = config.clone();
            config.hostaddr(ip);
            (SocketAddr::new(ip, server.port).to_string(), config)
        };
        Ok(ips.into_iter().map(create_config).collect())
    }

    fn order_attempts<T>(&self, mut attempts: Vec<T>) -> Vec<T> {
        if self.config.get_load_balance_hosts() == LoadBalanceHosts::Random {
            attempts.shuffle(&mut rand::rng());
        }
        attempts
    }

    fn get_timeout(&self) -> Duration {
        self.config.get_connect_timeout().copied().unwrap_or(CONNECT_TIMEOUT)
    }
}

fn list_servers(config: &Config) -> Result<Vec<Server>> {
    let (hosts, addresses, ports) =
        (config.get_hosts(), config.get_hostaddrs(), config.get_ports());
    let host_count = hosts.len();
    ensure!(host_count > 0, "it names no host");
    ensure!([0, host_count].contains(&addresses.len()), "expected one hostaddr for each host");
    ensure!([0, 1, host_count].contains(&ports.len()), "expected one port, or one for each host");
    let create_server = |(index, host): (usize, &Host)| Server {
        host: host.clone(),
        address: addresses.get(index).copied(),
        port: ports.get(index).or(ports.first()).copied().unwrap_or(DEFAULT_PORT),
    };
    Ok(hosts.iter().enumerate().map(create_server).collect())
}

fn is_local_host(host: &Host) -> bool {
    let Host::Tcp(name) = host else { return true };
    name == "localhost" || name.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use tokio_postgres::config::SslMode;

    use super::*;

    #[test]
    fn requires_tls_by_default_unless_the_host_is_local() {
        let get_mode =
            |url| Database::from_url(url, None).map(|parsed| parsed.config.get_ssl_mode());
        for url in ["postgres://localhost/a", "postgres://[::1]/a"] {
            assert_eq!(get_mode(url).unwrap(), SslMode::Prefer, "{url}");
        }
        for url in ["postgres://db.example/a", "postgres://localhost/a?hostaddr=192.0.2.1"] {
            // A system without certificate authorities refuses the URL.
            assert_ne!(get_mode(url).ok(), Some(SslMode::Prefer), "{url}");
        }
        for url in ["postgres://db.example/a?sslmode=disable", "postgres://%2Frun/a"] {
            assert_eq!(get_mode(url).unwrap(), SslMode::Disable, "{url}");
        }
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
        let Database { config, servers, .. } = Database::from_url(url, None).unwrap();
        assert_eq!((config.get_user(), config.get_dbname()), (Some("ann@example"), Some("shop")));
        let hosts = Vec::from_iter(servers.into_iter().map(|server| server.host));
        assert_eq!(hosts, [Host::Tcp("localhost".to_owned())]);
        assert_eq!(config.get_ssl_mode(), SslMode::Require);
    }
}
