//! The host list from which a deployment is generated.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr};
use std::num::{NonZeroU16, NonZeroU64};
use std::path::{Path, PathBuf};
use std::time::Duration;

use leasehold_config::{
    ConfigError, DEFAULT_EXECUTOR_CAPACITY, InvalidKey, load_versioned_toml, optional_duration,
    trim_label,
};
pub use leasehold_protocol::format_ledger_name;
use leasehold_protocol::limits::{MAX_KEY_BYTES, VOTER_COUNT};
use leasehold_protocol::{LedgerKind, NodeIndex, Parameters};
use serde::Deserialize;

/// The names of the two profiles that every deployment has.
pub const ADMINISTRATOR: &str = "admin";
pub const READER: &str = "reader";
const MAX_NAME_BYTES: usize = 64;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostList {
    #[serde(rename = "version")]
    _version: u32,
    #[serde(default)]
    pub voters: Vec<Voter>,
    #[serde(default, rename = "replica")]
    pub replicas: Vec<Replica>,
    #[serde(default, rename = "archive")]
    pub archives: Vec<Replica>,
    /// These seven are copied to the configuration of every ledger node.
    #[serde(default, with = "optional_duration")]
    pub history_retention: Option<Duration>,
    pub max_history_bytes: Option<NonZeroU64>,
    #[serde(default, with = "optional_duration")]
    pub recording_retention: Option<Duration>,
    pub max_recording_bytes_per_owner: Option<NonZeroU64>,
    #[serde(default, with = "optional_duration")]
    pub block_retention: Option<Duration>,
    pub max_block_bytes: Option<u64>,
    pub max_unarchived_log_bytes: Option<u64>,
    #[serde(default, rename = "executor")]
    pub executors: Vec<ExecutorHost>,
    #[serde(default, rename = "relay")]
    pub relays: Vec<RelayHost>,
    #[serde(default, rename = "application")]
    pub applications: Vec<Application>,
    #[serde(default)]
    pub network: Network,
    pub kubernetes: Option<crate::kubernetes::Kubernetes>,
    pub proxy: Option<crate::proxy::Proxy>,
    /// The issuer of the operator's own certificates. With it, nodes serve those to clients.
    pub public_ca: Option<PathBuf>,
    /// These two apply only when the chain is created.
    #[serde(default)]
    pub parameters: Parameters,
    pub import: Option<PathBuf>,
}

#[derive(Debug, Deserialize)]
#[serde(from = "VoterEntry")]
pub struct Voter {
    pub host: String,
    pub zone: Option<String>,
}

#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "expected a host, or a table of host and zone")]
enum VoterEntry {
    Host(String),
    Table { host: String, zone: Option<String> },
}

impl From<VoterEntry> for Voter {
    fn from(entry: VoterEntry) -> Self {
        match entry {
            VoterEntry::Host(host) => Self { host, zone: None },
            VoterEntry::Table { host, zone } => Self { host, zone },
        }
    }
}

/// A read replica or an archive.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replica {
    /// Explicit, so that removing a replica does not renumber the others.
    pub number: std::num::NonZeroU8,
    pub host: String,
    pub zone: Option<String>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExecutorHost {
    pub name: String,
    pub host: String,
    pub region: Option<String>,
    pub zone: Option<String>,
    /// The host runs this many executors.
    pub cores: NonZeroU16,
    #[serde(default = "get_default_capacity")]
    pub capacity: std::num::NonZeroU32,
    pub capacity_bytes: Option<NonZeroU64>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayHost {
    /// Explicit, so that removing a relay does not rename the others.
    pub number: NonZeroU16,
    pub host: String,
    pub max_connections: Option<std::num::NonZeroUsize>,
}

impl RelayHost {
    pub fn format_name(&self) -> String {
        format!("relay-{}", self.number)
    }
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Application {
    pub name: String,
    pub prefixes: Vec<String>,
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    pub listen: IpAddr,
    pub client_port: u16,
    pub http_port: u16,
    pub peer_port: u16,
    /// These two are the first of one port per core.
    pub executor_port: u16,
    pub executor_http_port: u16,
    pub relay_port: u16,
    pub relay_http_port: u16,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            listen: Ipv4Addr::UNSPECIFIED.into(),
            client_port: 7000,
            http_port: 7100,
            peer_port: 7200,
            executor_port: 7300,
            executor_http_port: 7600,
            relay_port: 7050,
            relay_http_port: 7150,
        }
    }
}

pub(crate) fn get_default_capacity() -> std::num::NonZeroU32 {
    DEFAULT_EXECUTOR_CAPACITY.try_into().expect("the default is not 0")
}

/// A voter, a replica or an archive.
pub struct LedgerHost<'a> {
    pub name: String,
    pub kind: LedgerKind,
    pub index: NodeIndex,
    /// The key of its entry, such as `replica[2]`.
    key: String,
    pub host: &'a String,
    pub zone: &'a Option<String>,
}

impl HostList {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load_versioned_toml(path, |hosts: &mut Self| {
            for file in hosts.import.iter_mut().chain(&mut hosts.public_ca) {
                *file = path.with_file_name("").join(&file);
            }
            if let Some(path) = &hosts.public_ca {
                leasehold_net::load_roots(path)
                    .map_err(|error| InvalidKey::new("public_ca", error))?;
            }
            hosts.parameters.validate().map_err(|error| InvalidKey::new("parameters", error))?;
            if hosts.recording_retention == Some(Duration::ZERO) {
                return Err(InvalidKey::new("recording_retention", "it must not be 0"));
            }
            if hosts.history_retention == Some(Duration::ZERO) {
                return Err(InvalidKey::new("history_retention", "it must not be 0"));
            }
            hosts.list_pods_as_hosts()?;
            hosts.trim_labels()?;
            hosts.check_hosts()?;
            hosts.check_names()?;
            hosts.check_proxy()?;
            hosts.check_ports()
        })
    }

    /// Returns the voters, the replicas, then the archives.
    pub fn list_ledgers(&self) -> impl Iterator<Item = LedgerHost<'_>> {
        let voters = (self.voters.iter().enumerate())
            .map(|(index, Voter { host, zone })| (format!("voters[{index}]"), index, host, zone));
        let groups = [(LedgerKind::Replica, &self.replicas), (LedgerKind::Archive, &self.archives)];
        let others = groups.into_iter().flat_map(|(kind, entries)| {
            entries.iter().enumerate().map(move |(position, Replica { number, host, zone })| {
                let index = kind.get_first_index() + usize::from(number.get()) - 1;
                (format!("{}[{position}]", kind.get_name_prefix()), index, host, zone)
            })
        });
        voters.chain(others).map(|(key, index, host, zone)| LedgerHost {
            name: format_ledger_name(index),
            kind: LedgerKind::from_index(index),
            index: index as NodeIndex,
            key,
            host,
            zone,
        })
    }

    /// Returns the zone that has most of the voters, if one has.
    pub fn find_majority_zone(&self) -> Option<&str> {
        let zones = || self.voters.iter().filter_map(|voter| voter.zone.as_deref());
        zones().find(|zone| zones().filter(|other| other == zone).count() > VOTER_COUNT / 2)
    }

    pub fn list_hosts(&self) -> Vec<&str> {
        let executors = self.executors.iter().map(|executor| executor.host.as_str());
        let relays = self.relays.iter().map(|relay| relay.host.as_str());
        self.list_ledgers()
            .map(|ledger| ledger.host.as_str())
            .chain(executors)
            .chain(relays)
            .collect()
    }

    /// Returns only the certificates of `public_ca`, because the text goes to every client.
    pub(crate) fn read_public_ca(&self) -> std::io::Result<String> {
        let Some(path) = &self.public_ca else { return Ok(String::new()) };
        let blocks =
            pem::parse_many(leasehold_net::read_pem_file(path)?).map_err(std::io::Error::other)?;
        let certificates = blocks.iter().filter(|block| block.tag() == "CERTIFICATE");
        let format = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
        Ok(certificates.map(|block| pem::encode_config(block, format)).collect())
    }

    fn trim_labels(&mut self) -> Result<(), InvalidKey> {
        for (index, executor) in self.executors.iter_mut().enumerate() {
            trim_label(&format!("executor[{index}].region"), &mut executor.region)?;
            trim_label(&format!("executor[{index}].zone"), &mut executor.zone)?;
        }
        for (index, voter) in self.voters.iter_mut().enumerate() {
            trim_label(&format!("voters[{index}].zone"), &mut voter.zone)?;
        }
        for (array, entries) in [("replica", &mut self.replicas), ("archive", &mut self.archives)] {
            for (index, entry) in entries.iter_mut().enumerate() {
                trim_label(&format!("{array}[{index}].zone"), &mut entry.zone)?;
            }
        }
        Ok(())
    }

    fn check_hosts(&self) -> Result<(), InvalidKey> {
        if self.voters.len() != VOTER_COUNT {
            let message = format!("expected {VOTER_COUNT} hosts, found {}", self.voters.len());
            return Err(InvalidKey::new("voters", message));
        }
        let ledgers = self.list_ledgers().map(|LedgerHost { kind, key, host, .. }| {
            (if kind == LedgerKind::Voter { key } else { key + ".host" }, host)
        });
        let executors = enumerate_keys(&self.executors, "executor", ".host", |entry| &entry.host);
        let relays = enumerate_keys(&self.relays, "relay", ".host", |entry| &entry.host);
        // Two nodes of one kind on a host would need the same ports.
        for group in [ledgers.collect(), executors, relays] {
            let mut earlier_hosts = HashSet::new();
            for (key, host) in group {
                if leasehold_net::parse_server_name(&join_address(host, 1)).is_err() {
                    let message = format!("{host:?} is not a host name or an IP address");
                    return Err(InvalidKey::new(key, message));
                }
                if !earlier_hosts.insert(host.to_ascii_lowercase()) {
                    return Err(InvalidKey::new(key, format!("{host:?} is listed twice")));
                }
            }
        }
        Ok(())
    }

    /// Names become file names and parts of systemd units.
    fn check_names(&self) -> Result<(), InvalidKey> {
        let mut names = HashSet::from([ADMINISTRATOR.to_owned(), READER.to_owned()]);
        for LedgerHost { name, kind, key, .. } in self.list_ledgers() {
            if !names.insert(name) {
                let message = format!("an earlier {} has this number", kind.get_name_prefix());
                return Err(InvalidKey::new(key + ".number", message));
            }
        }
        if let Some(index) = self.relays.iter().position(|relay| !names.insert(relay.format_name()))
        {
            let message = "an earlier relay has this number";
            return Err(InvalidKey::new(format!("relay[{index}].number"), message));
        }
        let is_allowed = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        let executors = enumerate_keys(&self.executors, "executor", ".name", |entry| &entry.name);
        let applications =
            enumerate_keys(&self.applications, "application", ".name", |entry| &entry.name);
        for (key, name) in executors.into_iter().chain(applications) {
            if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_allowed) {
                let message = format!("expected 1 to {MAX_NAME_BYTES} of a-z, 0-9, '-' and '_'");
                return Err(InvalidKey::new(key, message));
            }
            if !names.insert(name.clone()) {
                return Err(InvalidKey::new(key, format!("the name {name:?} is taken")));
            }
        }
        for (index, application) in self.applications.iter().enumerate() {
            if application.prefixes.iter().any(|prefix| prefix.len() > MAX_KEY_BYTES) {
                let message = format!("a prefix is longer than {MAX_KEY_BYTES} bytes");
                return Err(InvalidKey::new(format!("application[{index}].prefixes"), message));
            }
        }
        Ok(())
    }

    fn check_ports(&self) -> Result<(), InvalidKey> {
        let core_count = self.executors.iter().map(|host| host.cores.get()).max().unwrap_or(1);
        let network = &self.network;
        let ranges = [
            ("client_port", network.client_port, 1),
            ("http_port", network.http_port, 1),
            ("peer_port", network.peer_port, 1),
            ("executor_port", network.executor_port, core_count),
            ("executor_http_port", network.executor_http_port, core_count),
        ];
        let relay_ranges = [
            ("relay_port", network.relay_port, 1),
            ("relay_http_port", network.relay_http_port, 1),
        ];
        let relay_ranges = relay_ranges.into_iter().filter(|_| !self.relays.is_empty());
        let mut used_ports = HashSet::from([0]);
        for (key, first, count) in ranges.into_iter().chain(relay_ranges) {
            let last = first.checked_add(count - 1);
            if !last.is_some_and(|last| (first..=last).all(|port| used_ports.insert(port))) {
                let message = format!("the {count} ports from {first} are not valid and unused");
                return Err(InvalidKey::new(format!("network.{key}"), message));
            }
        }
        Ok(())
    }
}

/// Pairs one field of each entry with its key, such as `executor[2].host`.
fn enumerate_keys<'a, T>(
    entries: &'a [T],
    array: &str,
    field: &str,
    get_field: impl Fn(&'a T) -> &'a String,
) -> Vec<(String, &'a String)> {
    let entries = entries.iter().enumerate();
    entries.map(|(index, entry)| (format!("{array}[{index}]{field}"), get_field(entry))).collect()
}

pub fn join_address(host: &str, port: u16) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}
