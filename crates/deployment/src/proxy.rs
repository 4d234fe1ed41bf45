//! What a host list's `[proxy]` adds: the nodes' public addresses, profiles with one URL, and the
//! configuration of nginx.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::Result;
use leasehold_config::{InvalidKey, IpNet, PUBLIC_FILE_MODE, Profile, save_toml, write_file};
use leasehold_net::{LEDGER_DNS_NAME, NodeIdentity, Url};
use leasehold_protocol::LedgerKind;
use serde::Deserialize;

use crate::HostList;
use crate::generator::Generator;
use crate::host_list::join_address;

const NGINX_TEMPLATE: &str = include_str!("nginx.conf");
const PROFILE_FILE: &str = "proxy.toml";

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proxy {
    url: String,
    /// The networks from which the proxies connect to the nodes.
    #[serde(deserialize_with = "leasehold_net::deserialize_trusted_proxies")]
    trusted_proxies: Vec<IpNet>,
}

/// A path under the proxy's URL, and the one server that it reaches.
struct Route {
    path: String,
    address: String,
    certificate_name: String,
}

impl HostList {
    pub(crate) fn check_proxy(&self) -> Result<(), InvalidKey> {
        let Some(proxy) = &self.proxy else { return Ok(()) };
        let url = Url::parse(&proxy.url).map_err(|error| InvalidKey::new("proxy.url", error))?;
        if !url.has_tls || !url.query.is_empty() {
            return Err(InvalidKey::new("proxy.url", "expected an https URL without a query"));
        }
        if !url.path.is_empty() {
            leasehold_net::check_public_address(&url.path)
                .map_err(|error| InvalidKey::new("proxy.url", error))?;
        }
        if proxy.trusted_proxies.is_empty() {
            let message = "expected the proxies' networks, or all clients would share one limit";
            return Err(InvalidKey::new("proxy.trusted_proxies", message));
        }
        Ok(())
    }

    pub(crate) fn find_proxy_url(&self) -> Option<Url> {
        Url::parse(&self.proxy.as_ref()?.url).ok()
    }

    pub(crate) fn list_trusted_proxies(&self) -> Vec<IpNet> {
        self.proxy.iter().flat_map(|proxy| proxy.trusted_proxies.clone()).collect()
    }

    pub(crate) fn get_executor_path(&self) -> Option<String> {
        self.proxy.as_ref().map(|_| format_executor_path("{name}"))
    }

    pub(crate) fn list_public_archives(&self) -> Vec<String> {
        let to_address = |Route { path, address, .. }| match self.proxy {
            Some(_) => path,
            None => format!("https://{address}"),
        };
        self.list_archive_routes().map(to_address).collect()
    }

    pub(crate) fn list_public_relays(&self) -> Option<Vec<String>> {
        self.proxy.as_ref().map(|_| self.list_relay_routes().map(|route| route.path).collect())
    }

    fn list_archive_routes(&self) -> impl Iterator<Item = Route> {
        self.list_ledgers().filter(|node| node.kind == LedgerKind::Archive).map(|node| Route {
            path: format!("/archives/{}", node.name),
            address: join_address(node.host, self.network.http_port),
            certificate_name: NodeIdentity::Ledger(node.index).to_dns_name(),
        })
    }

    fn list_relay_routes(&self) -> impl Iterator<Item = Route> {
        self.relays.iter().map(|relay| Route {
            path: format!("/relays/{}", relay.format_name()),
            address: join_address(&relay.host, self.network.relay_port),
            certificate_name: NodeIdentity::Relay.to_dns_name(),
        })
    }

    fn list_executor_routes(&self) -> impl Iterator<Item = Route> {
        self.executors.iter().flat_map(|executor| {
            (0..executor.cores.get()).map(|index| Route {
                path: format_executor_path(&format!("{}-{}", executor.name, index + 1)),
                address: join_address(&executor.host, self.network.executor_port + index),
                certificate_name: NodeIdentity::Executor.to_dns_name(),
            })
        })
    }
}

fn format_executor_path(name: &str) -> String {
    format!("/executors/{name}")
}

/// Writes the variant of `profile` that has only the proxy's URL into its `directory`.
pub(crate) fn write_profile(hosts: &HostList, directory: &Path, profile: Profile) -> Result<()> {
    let path = directory.join(PROFILE_FILE);
    let Some(proxy) = &hosts.proxy else {
        path.try_exists()?.then(|| fs::remove_file(&path)).transpose()?;
        return Ok(());
    };
    let profile = Profile {
        url: Some(proxy.url.clone()),
        // Without it, a client trusts the authorities that browsers do.
        ca: profile.ca.filter(|_| hosts.public_ca.is_some()),
        voters: Vec::new(),
        replicas: Vec::new(),
        archives: Vec::new(),
        relays: Vec::new(),
        http: Vec::new(),
        ..profile
    };
    Ok(save_toml(&path, &profile)?)
}

pub(crate) fn write_proxy_files(generator: &Generator<'_>) -> Result<()> {
    let Some(proxy) = &generator.hosts.proxy else { return Ok(()) };
    let directory = generator.directory.join("proxy");
    let config = render_nginx_config(generator.hosts, &Url::parse(&proxy.url)?)?;
    write_file(&directory.join("leasehold.conf"), config.as_bytes(), PUBLIC_FILE_MODE)?;
    let authorities = generator.node_ca_pem.as_bytes();
    Ok(write_file(&directory.join("leasehold-ca.pem"), authorities, PUBLIC_FILE_MODE)?)
}

fn render_nginx_config(hosts: &HostList, url: &Url) -> Result<String> {
    let (mut upstreams, mut locations, base) = (String::new(), String::new(), &url.path);
    let mut add_pool = |name: &str, kinds: &[LedgerKind]| {
        writeln!(upstreams, "upstream {name} {{")?;
        for node in hosts.list_ledgers().filter(|node| kinds.contains(&node.kind)) {
            let address = join_address(node.host, hosts.network.http_port);
            writeln!(upstreams, "    server {address} fail_timeout=1s;")?;
        }
        writeln!(upstreams, "}}")
    };
    add_pool("leasehold_ledger", &[LedgerKind::Voter, LedgerKind::Replica])?;
    if !hosts.archives.is_empty() {
        add_pool("leasehold_archives", &[LedgerKind::Archive])?;
        let stream = ("/v1/changes/watch", " proxy_read_timeout 5s;");
        for (path, settings) in [("/v1/changes", ""), stream, ("/v1/records/history", "")] {
            let target = format!("https://leasehold_archives{path}");
            writeln!(locations, "    location {base}{path} {{ proxy_pass {target};{settings} }}")?;
        }
    }
    let routes = (hosts.list_archive_routes().chain(hosts.list_relay_routes()))
        .chain(hosts.list_executor_routes());
    for Route { path, address, certificate_name } in routes {
        // By default, nginx leaves a host with two addresses untried for 10 s after a failure.
        let name = format!("leasehold{}", path.replace('/', "_"));
        writeln!(upstreams, "upstream {name} {{ server {address} max_fails=0; }}")?;
        writeln!(
            locations,
            "    location = {base}{path}/v1/socket {{\n        \
             proxy_pass https://{name}/v1/socket;\n        \
             proxy_ssl_name {certificate_name};\n    }}"
        )?;
    }
    let (host, port) = url.address.rsplit_once(':').unwrap_or_default();
    // nginx does not start with an IPv6 listener on a host without IPv6.
    let listen = match hosts.network.listen.is_ipv6() || host.starts_with('[') {
        true => format!("listen {port} ssl;\n    listen [::]:{port} ssl;"),
        false => format!("listen {port} ssl;"),
    };
    let values = [
        ("@UPSTREAMS@", upstreams.trim_end()),
        ("@LOCATIONS@", locations.trim_end()),
        ("@LEDGER_NAME@", LEDGER_DNS_NAME),
        ("@HOST@", host),
        ("@LISTEN@", &listen),
        ("@BASE@", base),
    ];
    Ok(values
        .iter()
        .fold(NGINX_TEMPLATE.to_owned(), |text, (name, value)| text.replace(name, value)))
}
