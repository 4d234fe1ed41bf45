//! Writes the directory of a local cluster.
//!
//! The genesis file and the signing keys are written once. Everything that names a port is written
//! on every start.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use leasehold_config::{
    CONFIG_VERSION, ExecutorConfig, GenesisFile, HashedFile, LedgerConfig, ListenerLimits, Profile,
    RelayConfig, ReplicaAddress, TlsFiles, generate_signing_key, save_signing_key, save_toml,
};
use leasehold_deployment::{CertificateAuthority, require_file};
use leasehold_net::NodeIdentity;
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{ChainId, LedgerKind, NodeIndex, Permission, Principal};

use crate::ports::PortRange;
use crate::proxy::{ProxyNetwork, get_executor_host};
use crate::{ClusterOptions, Endpoint, NodeId, NodeInfo};

const HOST: &str = "127.0.0.1";
/// All connections come from loopback, and benchmarks open one for each player.
const LIMITS: ListenerLimits =
    ListenerLimits { max_connections: 65_536, max_connections_per_host: 65_536 };

#[derive(Clone, Copy)]
enum Service {
    Http,
    Client,
    Peer,
}

pub struct Layout<'a> {
    options: &'a ClusterOptions,
    ports: &'a PortRange,
    network: &'a ProxyNetwork,
    genesis: GenesisFile,
    authority: Option<CertificateAuthority>,
}

pub fn count_ports(options: &ClusterOptions) -> usize {
    3 * options.get_ledger_count() + 2 * (options.executor_count + options.relay_count)
}

/// Those of the voters' addresses for clients.
pub fn list_probe_port_indexes(options: &ClusterOptions) -> std::ops::Range<usize> {
    let first_index = Service::Client as usize * options.get_ledger_count();
    first_index..first_index + VOTER_COUNT
}

pub fn get_profile_path(directory: &Path, principal: &str) -> PathBuf {
    directory.join(format!("{principal}.toml"))
}

fn get_key_path(principal: &str) -> PathBuf {
    format!("keys/{principal}.key").into()
}

impl<'a> Layout<'a> {
    pub fn open(
        options: &'a ClusterOptions,
        ports: &'a PortRange,
        network: &'a ProxyNetwork,
    ) -> Result<Self> {
        let genesis_path = options.directory.join("genesis.toml");
        if options.directory.join("config").try_exists()? {
            require_file(&genesis_path, "the start of the chain in this directory")?;
        } else if !genesis_path.try_exists()? {
            create_genesis(options)?.save(&genesis_path)?;
        }
        fs::create_dir_all(options.directory.join("logs"))?;
        Ok(Self {
            options,
            ports,
            network,
            genesis: GenesisFile::load(&genesis_path)?,
            authority: options.use_tls.then(|| open_authority(&options.directory)).transpose()?,
        })
    }

    /// Returns the ledger nodes, the executors, then the relays.
    pub fn write_nodes(&self) -> Result<Vec<NodeInfo>> {
        let ledgers = self.options.list_ledgers().map(|node| self.write_ledger(node));
        let executors = (0..self.options.executor_count).map(|index| self.write_executor(index));
        let relays = self.options.list_relays().map(|node| self.write_relay(node));
        ledgers.chain(executors).chain(relays).collect()
    }

    pub fn write_profiles(&self) -> Result<()> {
        let ledgers = self.options.list_ledgers();
        let create_route = |node| self.create_route(Endpoint::Clients, node, Service::Client);
        let mut addresses = ledgers.clone().map(create_route).collect::<Result<Vec<_>>>()?;
        let archives = addresses.split_off(self.options.get_position(NodeId::Archive(0)));
        let relays = self.options.list_relays().map(create_route).collect::<Result<Vec<_>>>()?;
        for Principal { name, .. } in &self.genesis.principals {
            let profile = Profile {
                version: CONFIG_VERSION,
                chain_id: self.genesis.chain_id,
                key: Some(get_key_path(name)),
                ca: self.options.use_tls.then(|| "tls/ca.pem".into()),
                ca_pem: None,
                url: None,
                voters: addresses[..VOTER_COUNT].to_vec(),
                replicas: addresses[VOTER_COUNT..].to_vec(),
                archives: archives.clone(),
                relays: relays.clone(),
                http: ledgers.clone().map(|node| self.get_url(node)).collect(),
            };
            save_toml(&get_profile_path(&self.options.directory, name), &profile)?;
        }
        Ok(())
    }

    fn write_ledger(&self, id: NodeId) -> Result<NodeInfo> {
        let index = id.get_ledger_index().with_context(|| format!("{id} is no ledger node"))?;
        let directory = &self.options.directory;
        let data_dir = directory.join(id.to_string());
        let role = LedgerKind::from_index(index).get_name_prefix();
        let node =
            NodeInfo { role, data_dir: Some(data_dir.clone()), ..self.describe_node(id, "ledger") };
        let (replicas, archives) = self.route_to_replicas(id)?;
        let config = LedgerConfig {
            version: CONFIG_VERSION,
            name: node.name.clone(),
            index: index as NodeIndex,
            data_dir,
            genesis: directory.join("genesis.toml"),
            start_marker_dir: None,
            requires_start_command: false,
            stop_timeout: None,
            zone: node.zone.clone(),
            client_listen: self.get_address(id, Service::Client),
            peer_listen: self.get_address(id, Service::Peer),
            http_listen: self.get_address(id, Service::Http),
            peers: self.route_to_ledgers(id, self.options.get_ledger_count(), Service::Peer)?,
            voters: self.route_to_ledgers(id, VOTER_COUNT, Service::Client)?,
            replicas,
            archives,
            relays: (self.options.list_relays())
                .map(|relay| self.get_address(relay, Service::Client).to_string())
                .collect(),
            public_archives: (0..self.options.archive_count)
                .map(|index| self.get_url(NodeId::Archive(index)))
                .collect(),
            public_relays: None,
            history_retention: self.options.history_retention,
            max_history_bytes: None,
            block_retention: None,
            max_block_bytes: None,
            recording_retention: None,
            max_recording_bytes_per_owner: None,
            max_unarchived_log_bytes: None,
            core_count: self.options.ledger_core_count,
            snapshot_interval_bytes: self.options.snapshot_interval_bytes,
            trusted_proxies: Vec::new(),
            tls: self.issue_certificate(id, NodeIdentity::Ledger(index as NodeIndex))?,
            limits: LIMITS,
        };
        save_toml(&node.config, &config)?;
        Ok(node)
    }

    fn write_executor(&self, index: usize) -> Result<NodeInfo> {
        let id = NodeId::Executor(index);
        let node = self.describe_node(id, "executor");
        let config = ExecutorConfig {
            version: CONFIG_VERSION,
            name: node.name.clone(),
            chain_id: self.genesis.chain_id,
            key: self.options.directory.join(get_key_path("executor")),
            listen: self.get_address(id, Service::Client),
            advertised_address: self.create_route(Endpoint::Clients, id, Service::Client)?,
            public_address: None,
            http_listen: self.get_address(id, Service::Http),
            voters: self.route_to_ledgers(id, VOTER_COUNT, Service::Client)?,
            archives: self.route_to_replicas(id)?.1,
            max_recording_bytes: None,
            region: self.options.regions.iter().cycle().nth(index).cloned(),
            zone: node.zone.clone(),
            capacity: self.options.executor_capacity,
            capacity_bytes: self.options.executor_capacity_bytes,
            checkpoint_models: self.options.checkpoint_models,
            core: self.options.executor_cores.get(index).copied(),
            lease_file: Some(self.options.directory.join(format!("leases/{id}"))),
            stop_timeout: None,
            trusted_proxies: Vec::new(),
            tls: self.issue_certificate(id, NodeIdentity::Executor)?,
            limits: LIMITS,
        };
        save_toml(&node.config, &config)?;
        Ok(node)
    }

    fn write_relay(&self, id: NodeId) -> Result<NodeInfo> {
        let node = self.describe_node(id, "relay");
        let config = RelayConfig {
            version: CONFIG_VERSION,
            name: node.name.clone(),
            chain_id: self.genesis.chain_id,
            listen: self.get_address(id, Service::Client),
            advertised_address: node.address.clone(),
            http_listen: self.get_address(id, Service::Http),
            voters: self.route_to_ledgers(id, VOTER_COUNT, Service::Client)?,
            archives: self.route_to_replicas(id)?.1,
            max_connections: self.options.relay_capacity,
            max_connections_per_host: LIMITS.max_connections_per_host,
            trusted_proxies: Vec::new(),
            tls: self.issue_certificate(id, NodeIdentity::Relay)?,
        };
        save_toml(&node.config, &config)?;
        Ok(node)
    }

    fn issue_certificate(&self, node: NodeId, identity: NodeIdentity) -> Result<Option<TlsFiles>> {
        let Some(authority) = &self.authority else { return Ok(None) };
        let directory = self.options.directory.join("tls");
        authority.issue_certificate(identity, HOST, &directory, &node.to_string()).map(Some)
    }

    fn describe_node(&self, id: NodeId, subcommand: &'static str) -> NodeInfo {
        let config = self.options.directory.join(format!("config/{id}.toml"));
        let (binary, config_argument) = (self.options.binary.display(), config.display());
        NodeInfo {
            id,
            name: id.to_string(),
            role: subcommand,
            http: self.get_url(id),
            address: self.get_address(id, Service::Client).to_string(),
            zone: self.options.get_zone(id),
            data_dir: None,
            log: self.options.directory.join(format!("logs/{id}.log")),
            command: vec![
                binary.to_string(),
                subcommand.to_owned(),
                "--config".to_owned(),
                config_argument.to_string(),
            ],
            config,
        }
    }

    fn get_address(&self, node: NodeId, service: Service) -> SocketAddr {
        let ledger_count = self.options.get_ledger_count();
        let mut address = self.ports.get_address(match node {
            NodeId::Executor(index) => 3 * ledger_count + 2 * index + service as usize,
            NodeId::Relay(index) => {
                3 * ledger_count + 2 * (self.options.executor_count + index) + service as usize
            }
            _ => service as usize * ledger_count + self.options.get_position(node),
        });
        if let (NodeId::Executor(index), Service::Client) = (node, service) {
            if self.options.can_cut_executors() {
                address.set_ip(get_executor_host(index).into());
            } else if self.options.executor_host_count > 1 {
                address.set_ip(get_executor_host(index % self.options.executor_host_count).into());
            }
        }
        address
    }

    fn get_url(&self, node: NodeId) -> String {
        let scheme = if self.options.use_tls { "https" } else { "http" };
        format!("{scheme}://{}", self.get_address(node, Service::Http))
    }

    /// Returns the read replicas and the archives.
    fn route_to_replicas(
        &self,
        source: NodeId,
    ) -> Result<(Vec<ReplicaAddress>, Vec<ReplicaAddress>)> {
        let addresses =
            self.route_to_ledgers(source, self.options.get_ledger_count(), Service::Client)?;
        let indexes = self.options.list_ledgers().filter_map(NodeId::get_ledger_index);
        let mut replicas: Vec<_> = (indexes.zip(addresses).skip(VOTER_COUNT))
            .map(|(index, address)| ReplicaAddress { index: index as NodeIndex, address })
            .collect();
        let archives = replicas.split_off(self.options.replica_count);
        Ok((replicas, archives))
    }

    fn route_to_ledgers(
        &self,
        source: NodeId,
        ledger_count: usize,
        service: Service,
    ) -> Result<Vec<String>> {
        let targets = self.options.list_ledgers().take(ledger_count);
        targets.map(|target| self.create_route(source.into(), target, service)).collect()
    }

    /// Returns the address that `source` connects to, and starts a proxy there if one is required.
    fn create_route(&self, source: Endpoint, target: NodeId, service: Service) -> Result<String> {
        let proxies = self.options.proxies;
        let has_proxy = match source {
            Endpoint::Node(NodeId::Executor(_) | NodeId::Relay(_)) => proxies.executor_to_ledger,
            Endpoint::Node(node) => proxies.ledger_to_ledger && node != target,
            Endpoint::Clients if matches!(target, NodeId::Executor(_) | NodeId::Relay(_)) => {
                proxies.client_to_executor
            }
            Endpoint::Clients => proxies.client_to_ledger,
        };
        let mut address = self.get_address(target, service);
        if has_proxy {
            address = self.network.add_proxy((source, target.into()), address)?;
        }
        Ok(address.to_string())
    }
}

fn open_authority(directory: &Path) -> Result<CertificateAuthority> {
    let directory = directory.join("tls");
    match directory.try_exists()? {
        true => CertificateAuthority::open(&directory, &[HOST]),
        false => CertificateAuthority::create(&directory, &[HOST]),
    }
}

fn create_genesis(options: &ClusterOptions) -> Result<GenesisFile> {
    let standard_principals = [
        ("admin".to_owned(), vec![Permission::Administer]),
        ("executor".to_owned(), vec![Permission::Execute]),
        ("client".to_owned(), vec![Permission::Write(String::new())]),
    ];
    let create_principal = |(name, permissions): &(String, Vec<Permission>)| {
        let key = generate_signing_key();
        save_signing_key(&options.directory.join(get_key_path(name)), &key)?;
        let keys = vec![key.get_public_key()];
        Ok(Principal { name: name.clone(), keys, permissions: permissions.clone() })
    };
    let principals = standard_principals.iter().chain(&options.principals).map(create_principal);
    options.parameters.validate()?;
    Ok(GenesisFile {
        version: CONFIG_VERSION,
        chain_id: ChainId(rand::random()),
        parameters: options.parameters,
        backup: None,
        generation: 0,
        import: options.import.as_deref().map(HashedFile::compute).transpose()?,
        principals: principals.collect::<Result<_>>()?,
    })
}
