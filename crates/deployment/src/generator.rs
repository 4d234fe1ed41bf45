//! Writes the files that follow from a host list, a chain and an authority.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use leasehold_config::{
    CONFIG_VERSION, DEFAULT_EXECUTOR_CAPACITY_BYTES, DEFAULT_RELAY_CONNECTIONS, ExecutorConfig,
    GenesisFile, LedgerConfig, ListenerLimits, PUBLIC_FILE_MODE, Profile, PublicTlsFiles,
    RelayConfig, ReplicaAddress, TlsFiles, save_toml, write_file,
};
use leasehold_net::NodeIdentity;
use leasehold_protocol::LedgerKind;

use crate::host_list::{ADMINISTRATOR, ExecutorHost, LedgerHost, READER, RelayHost, join_address};
use crate::templates::{self, Service, ServiceKind};
use crate::{CertificateAuthority, GENESIS_FILE, HostList, SIGNING_KEY_FILE};

pub struct Generator<'a> {
    pub hosts: &'a HostList,
    pub directory: &'a Path,
    pub genesis: &'a GenesisFile,
    pub authority: &'a CertificateAuthority,
    /// The authorities that nodes trust: the deployment's alone.
    pub node_ca_pem: &'a str,
    /// Also has the issuer of the public certificates.
    pub client_ca_pem: &'a str,
}

impl Generator<'_> {
    pub fn write_files(&self) -> Result<()> {
        self.write_profiles()?;
        self.write_monitoring()?;
        if let Some(cluster) = &self.hosts.kubernetes {
            return self.write_kubernetes_files(cluster);
        }
        self.hosts.list_ledgers().try_for_each(|ledger| self.write_ledger(&ledger))?;
        self.hosts.executors.iter().try_for_each(|executor| self.write_executor(executor))?;
        self.hosts.relays.iter().try_for_each(|relay| self.write_relay(relay))?;
        crate::proxy::write_proxy_files(self)?;
        Ok(write_file(&self.directory.join("manage"), templates::MANAGE_SCRIPT.as_bytes(), 0o755)?)
    }

    fn write_ledger(&self, ledger: &LedgerHost<'_>) -> Result<()> {
        let (name, network) = (&ledger.name, &self.hosts.network);
        let directory = self.directory.join("nodes").join(name);
        let service = Service { name, chain_id: self.genesis.chain_id, kind: ServiceKind::Ledger };
        let config = LedgerConfig {
            version: CONFIG_VERSION,
            name: name.clone(),
            index: ledger.index,
            data_dir: service.get_state_directory(),
            genesis: GENESIS_FILE.into(),
            start_marker_dir: None,
            requires_start_command: false,
            stop_timeout: None,
            zone: ledger.zone.clone(),
            client_listen: (network.listen, network.client_port).into(),
            peer_listen: (network.listen, network.peer_port).into(),
            http_listen: (network.listen, network.http_port).into(),
            peers: self.list_voters(network.peer_port),
            voters: self.list_voters(network.client_port),
            replicas: self.list_replicas(LedgerKind::Replica),
            archives: self.list_replicas(LedgerKind::Archive),
            relays: self.list_relays(),
            public_archives: self.hosts.list_public_archives(),
            public_relays: self.hosts.list_public_relays(),
            history_retention: self.hosts.history_retention,
            max_history_bytes: self.hosts.max_history_bytes.map(Into::into),
            block_retention: self.hosts.block_retention,
            max_block_bytes: self.hosts.max_block_bytes,
            recording_retention: self.hosts.recording_retention,
            max_recording_bytes_per_owner: self.hosts.max_recording_bytes_per_owner,
            max_unarchived_log_bytes: self.hosts.max_unarchived_log_bytes,
            core_count: None,
            snapshot_interval_bytes: None,
            trusted_proxies: self.hosts.list_trusted_proxies(),
            tls: Some(self.write_tls_files(
                NodeIdentity::Ledger(ledger.index),
                ledger.host,
                &directory,
            )?),
            limits: ListenerLimits::default(),
        };
        save_toml(&directory.join("node.toml"), &config)?;
        fs::copy(self.directory.join(GENESIS_FILE), directory.join(GENESIS_FILE))?;
        self.link_first_state(&directory)?;
        // A node records here that its chain has blocks, which an empty data directory cannot tell.
        fs::create_dir_all(directory.join("started"))?;
        write_endpoints(&directory, ledger.host, network.http_port, 1)?;
        write_service(&directory, &service)
    }

    /// Makes the chain's import or backup the only one in a node's `directory`.
    fn link_first_state(&self, directory: &Path) -> Result<()> {
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let is_stored = name.starts_with("import-") || name.starts_with("backup-");
            if is_stored && name.ends_with(".bin") {
                fs::remove_file(path)?;
            }
        }
        for file in self.genesis.import.iter().chain(&self.genesis.backup) {
            let link = directory.join(file.path.file_name().context("a path has no file name")?);
            fs::hard_link(&file.path, &link).or_else(|_| fs::copy(&file.path, link).map(drop))?;
        }
        Ok(())
    }

    fn write_executor(&self, executor: &ExecutorHost) -> Result<()> {
        let ExecutorHost { name, host, region, zone, cores, capacity, capacity_bytes } = executor;
        let (directory, network) = (self.directory.join("nodes").join(name), &self.hosts.network);
        let kind = ServiceKind::Executor { core_count: *cores };
        let service = Service { name, chain_id: self.genesis.chain_id, kind };
        let config = ExecutorConfig {
            version: CONFIG_VERSION,
            name: name.clone(),
            chain_id: self.genesis.chain_id,
            key: SIGNING_KEY_FILE.into(),
            listen: (network.listen, network.executor_port).into(),
            advertised_address: join_address(host, network.executor_port),
            public_address: self.hosts.get_executor_path(),
            http_listen: (network.listen, network.executor_http_port).into(),
            voters: self.list_voters(network.client_port),
            archives: self.list_replicas(LedgerKind::Archive),
            max_recording_bytes: None,
            region: region.clone(),
            zone: zone.clone(),
            capacity: capacity.get(),
            capacity_bytes: capacity_bytes.map_or(DEFAULT_EXECUTOR_CAPACITY_BYTES, Into::into),
            checkpoint_models: true,
            core: None,
            lease_file: Some(service.get_state_directory().join("lease")),
            stop_timeout: None,
            trusted_proxies: self.hosts.list_trusted_proxies(),
            tls: Some(self.write_tls_files(NodeIdentity::Executor, host, &directory)?),
            limits: ListenerLimits::default(),
        };
        save_toml(&directory.join("node.toml"), &config)?;
        self.write_chain_file(&directory)?;
        write_endpoints(&directory, host, network.executor_http_port, cores.get())?;
        write_service(&directory, &service)
    }

    fn write_relay(&self, relay: &RelayHost) -> Result<()> {
        let (name, host, chain_id) = (&relay.format_name(), &relay.host, self.genesis.chain_id);
        let (directory, network) = (self.directory.join("nodes").join(name), &self.hosts.network);
        let config = RelayConfig {
            version: CONFIG_VERSION,
            name: name.clone(),
            chain_id,
            listen: (network.listen, network.relay_port).into(),
            advertised_address: join_address(host, network.relay_port),
            http_listen: (network.listen, network.relay_http_port).into(),
            voters: self.list_voters(network.client_port),
            archives: self.list_replicas(LedgerKind::Archive),
            max_connections: relay.max_connections.map_or(DEFAULT_RELAY_CONNECTIONS, Into::into),
            max_connections_per_host: ListenerLimits::default().max_connections_per_host,
            trusted_proxies: self.hosts.list_trusted_proxies(),
            tls: Some(self.write_tls_files(NodeIdentity::Relay, host, &directory)?),
        };
        save_toml(&directory.join("node.toml"), &config)?;
        self.write_chain_file(&directory)?;
        write_endpoints(&directory, host, network.relay_http_port, 1)?;
        write_service(&directory, &Service { name, chain_id, kind: ServiceKind::Relay })
    }

    /// Tells `manage` what a ledger node's genesis file does.
    fn write_chain_file(&self, directory: &Path) -> Result<()> {
        let GenesisFile { chain_id, generation, .. } = self.genesis;
        let chain = format!("chain_id = \"{chain_id}\"\ngeneration = {generation}\n");
        write_text(&directory.join("chain.toml"), &chain)
    }

    fn write_profiles(&self) -> Result<()> {
        let (hosts, network) = (self.hosts, &self.hosts.network);
        let applications = hosts.applications.iter().map(|application| application.name.as_str());
        for name in [ADMINISTRATOR, READER].into_iter().chain(applications) {
            let directory = self.directory.join("profiles").join(name);
            let profile = Profile {
                version: CONFIG_VERSION,
                chain_id: self.genesis.chain_id,
                key: (name != READER).then(|| SIGNING_KEY_FILE.into()),
                ca: Some(write_authorities(&directory, self.client_ca_pem)?),
                ca_pem: None,
                url: None,
                voters: self.list_voters(network.client_port),
                replicas: self.list_addresses(LedgerKind::Replica, network.client_port),
                archives: self.list_addresses(LedgerKind::Archive, network.client_port),
                relays: self.list_relays(),
                http: (hosts.list_ledgers())
                    .map(|node| format!("https://{}", join_address(node.host, network.http_port)))
                    .collect(),
            };
            save_toml(&directory.join("profile.toml"), &profile)?;
            crate::proxy::write_profile(hosts, &directory, profile)?;
        }
        Ok(())
    }

    fn write_monitoring(&self) -> Result<()> {
        let directory = self.directory.join("monitoring");
        write_authorities(&directory, self.client_ca_pem)?;
        write_text(&directory.join("alerts.yml"), templates::ALERT_RULES)?;
        let config = templates::render_prometheus_config(self.hosts);
        write_text(&directory.join("prometheus.yml"), &config)
    }

    /// Returns paths relative to `directory`.
    fn write_tls_files(
        &self,
        identity: NodeIdentity,
        host: &str,
        directory: &Path,
    ) -> Result<TlsFiles> {
        self.authority.issue_certificate(identity, host, directory, "tls")?;
        let ca = write_authorities(directory, self.node_ca_pem)?;
        let public = PublicTlsFiles { certificate: "public.pem".into(), key: "public.key".into() };
        let public = self.hosts.public_ca.is_some().then_some(public);
        Ok(TlsFiles { ca, certificate: "tls.pem".into(), key: "tls.key".into(), public })
    }

    fn list_replicas(&self, kind: LedgerKind) -> Vec<ReplicaAddress> {
        let port = self.hosts.network.client_port;
        let nodes = self.hosts.list_ledgers().filter(|node| node.kind == kind);
        nodes
            .map(|node| ReplicaAddress {
                index: node.index,
                address: join_address(node.host, port),
            })
            .collect()
    }

    fn list_relays(&self) -> Vec<String> {
        let port = self.hosts.network.relay_port;
        self.hosts.relays.iter().map(|relay| join_address(&relay.host, port)).collect()
    }

    fn list_voters(&self, port: u16) -> Vec<String> {
        self.list_addresses(LedgerKind::Voter, port)
    }

    fn list_addresses(&self, kind: LedgerKind, port: u16) -> Vec<String> {
        let nodes = self.hosts.list_ledgers().filter(|node| node.kind == kind);
        nodes.map(|node| join_address(node.host, port)).collect()
    }
}

/// Writes what `manage` needs to know about a node.
fn write_endpoints(directory: &Path, host: &str, http_port: u16, process_count: u16) -> Result<()> {
    let format_url = |index| format!("https://{}\n", join_address(host, http_port + index));
    write_text(&directory.join("urls"), &(0..process_count).map(format_url).collect::<String>())?;
    write_text(&directory.join("host"), &format!("{host}\n"))
}

fn write_service(directory: &Path, service: &Service<'_>) -> Result<()> {
    let unit_path = directory.join(format!("leasehold-{}.service", service.name));
    write_text(&unit_path, &service.render_unit())
}

/// Returns the file's path relative to `directory`.
fn write_authorities(directory: &Path, pem: &str) -> Result<PathBuf> {
    write_text(&directory.join("ca.pem"), pem)?;
    Ok("ca.pem".into())
}

pub(crate) fn write_text(path: &Path, text: &str) -> Result<()> {
    Ok(write_file(path, text.as_bytes(), PUBLIC_FILE_MODE)?)
}
