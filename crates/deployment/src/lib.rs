//! Turns a host list into keys, certificates, configuration, systemd units and profiles.
//!
//! Generating again keeps the chain, the signing keys and the certificate authority, and writes
//! everything else anew. A deployment therefore changes by an edit of its host list.

mod authority;
mod certificates;
mod host_list;
mod principals;
mod templates;

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
pub use authority::{RotationStep, advance_authority_rotation};
pub use certificates::{CertificateAuthority, CertificateRole};
use host_list::{ADMINISTRATOR, ExecutorHost, LedgerHost, READER, join_address};
pub use host_list::{HostList, format_ledger_name};
use leasehold_config::{
    CONFIG_VERSION, ExecutorConfig, GenesisFile, HashedFile, LedgerConfig, ListenerLimits, Profile,
    TlsFiles, save_toml, write_file,
};
use leasehold_protocol::{ChainId, Parameters};
pub use principals::{PrincipalChanges, list_principals};

const GENESIS_FILE: &str = "genesis.toml";
const SIGNING_KEY_FILE: &str = "signing.key";
/// For an executor, most connections are players.
const EXECUTOR_LIMITS: ListenerLimits =
    ListenerLimits { max_connections: 16_384, max_connections_per_host: 1024 };

pub struct Deployment {
    pub chain_id: ChainId,
    pub is_new_chain: bool,
    pub principal_changes: PrincipalChanges,
    /// Directories in `nodes` that the host list no longer names. They are left as they are.
    pub unlisted_nodes: Vec<String>,
}

pub fn has_chain(directory: &Path) -> Result<bool> {
    Ok(directory.join(GENESIS_FILE).try_exists()?)
}

pub fn generate_deployment(hosts: &HostList, directory: &Path) -> Result<Deployment> {
    let genesis_path = directory.join(GENESIS_FILE);
    let is_new_chain = !has_chain(directory)?;
    let import = hosts.import.as_deref().filter(|_| is_new_chain);
    (DirBuilder::new().recursive(true).mode(0o700).create(directory))
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let import = import.map(|path| store_file(path, directory, "import")).transpose()?;
    let (principals, mut new_principals) = principals::open_principals(hosts, directory)?;
    if is_new_chain {
        let genesis = create_genesis(hosts.parameters);
        GenesisFile { import, principals, ..genesis }.save(&genesis_path)?;
        new_principals.clear();
    }
    let genesis = GenesisFile::load(&genesis_path)?;
    ensure!(
        genesis.parameters == hosts.parameters,
        "[parameters] differs from {}, and a chain's parameters cannot change",
        genesis_path.display()
    );
    let (authority, trusted_pem) = authority::open_authorities(directory)?;
    let generator = Generator { hosts, directory, genesis, authority, trusted_pem };
    hosts.list_ledgers().try_for_each(|ledger| generator.write_ledger(&ledger))?;
    hosts.executors.iter().try_for_each(|executor| generator.write_executor(executor))?;
    generator.write_profiles()?;
    generator.write_monitoring()?;
    write_file(&directory.join("manage"), templates::MANAGE_SCRIPT.as_bytes(), 0o755)?;
    let genesis_principals = &generator.genesis.principals;
    Ok(Deployment {
        chain_id: generator.genesis.chain_id,
        is_new_chain,
        principal_changes: principals::record_principals(
            hosts,
            directory,
            genesis_principals,
            new_principals,
        )?,
        unlisted_nodes: find_unlisted_nodes(hosts, directory)?,
    })
}

/// Gives an existing deployment a new chain that starts from `backup`. The old genesis file stays
/// under its chain's ID. The deployment must then be generated and installed.
pub fn restore_genesis(directory: &Path, backup: &Path, parameters: Parameters) -> Result<()> {
    let genesis_path = directory.join(GENESIS_FILE);
    let old_chain_id = GenesisFile::load(&genesis_path)?.chain_id;
    let backup = Some(store_file(backup, directory, "backup")?);
    fs::copy(&genesis_path, directory.join(format!("genesis-{old_chain_id}.toml")))?;
    Ok(GenesisFile { backup, ..create_genesis(parameters) }.save(&genesis_path)?)
}

fn create_genesis(parameters: Parameters) -> GenesisFile {
    GenesisFile {
        version: CONFIG_VERSION,
        chain_id: ChainId(rand::random()),
        parameters,
        import: None,
        backup: None,
        principals: Vec::new(),
    }
}

/// Copies `source` into `directory` under a name that has its hash. The result's path is relative.
fn store_file(source: &Path, directory: &Path, kind: &str) -> Result<HashedFile> {
    let hash = HashedFile::compute(source)?.hash;
    let path = PathBuf::from(format!("{kind}-{}.bin", &hash.to_string()[..16]));
    // Through a temporary name, because `source` may be the destination.
    let partial_path = directory.join(path.with_extension("partial"));
    fs::copy(source, &partial_path)?;
    fs::File::open(&partial_path)?.sync_all()?;
    fs::rename(partial_path, directory.join(&path))?;
    Ok(HashedFile { path, hash })
}

fn find_unlisted_nodes(hosts: &HostList, directory: &Path) -> Result<Vec<String>> {
    let executors = hosts.executors.iter().map(|executor| executor.name.clone());
    let listed: Vec<_> = hosts.list_ledgers().map(|ledger| ledger.name).chain(executors).collect();
    let mut names = Vec::new();
    for entry in fs::read_dir(directory.join("nodes"))? {
        names.push(entry?.file_name().to_string_lossy().into_owned());
    }
    names.retain(|name| !listed.contains(name));
    names.sort();
    Ok(names)
}

struct Generator<'a> {
    hosts: &'a HostList,
    directory: &'a Path,
    genesis: GenesisFile,
    authority: CertificateAuthority,
    trusted_pem: String,
}

impl Generator<'_> {
    fn write_ledger(&self, ledger: &LedgerHost<'_>) -> Result<()> {
        let (name, network) = (&ledger.name, &self.hosts.network);
        let directory = self.directory.join("nodes").join(name);
        let config = LedgerConfig {
            version: CONFIG_VERSION,
            name: name.clone(),
            index: ledger.index,
            // A restored chain gets another directory, and so destroys nothing.
            data_dir: format!("{}/{name}-{}", templates::STATE_DIRECTORY, self.genesis.chain_id)
                .into(),
            genesis: GENESIS_FILE.into(),
            client_listen: (network.listen, network.client_port).into(),
            peer_listen: (network.listen, network.peer_port).into(),
            http_listen: (network.listen, network.http_port).into(),
            peers: self.list_voters(network.peer_port),
            voters: self.list_voters(network.client_port),
            snapshot_interval_bytes: None,
            tls: Some(self.write_tls_files(CertificateRole::Ledger, ledger.host, &directory)?),
            limits: ListenerLimits::default(),
        };
        save_toml(&directory.join("node.toml"), &config)?;
        fs::copy(self.directory.join(GENESIS_FILE), directory.join(GENESIS_FILE))?;
        self.link_first_state(&directory)?;
        write_endpoints(&directory, ledger.host, network.http_port, 1)?;
        write_unit(&directory, name, "ledger")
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
        let ExecutorHost { name, host, cores, capacity } = executor;
        let (directory, network) = (self.directory.join("nodes").join(name), &self.hosts.network);
        let config = ExecutorConfig {
            version: CONFIG_VERSION,
            name: name.clone(),
            chain_id: self.genesis.chain_id,
            key: SIGNING_KEY_FILE.into(),
            listen: (network.listen, network.executor_port).into(),
            advertised_address: join_address(host, network.executor_port),
            http_listen: (network.listen, network.executor_http_port).into(),
            voters: self.list_voters(network.client_port),
            capacity: capacity.get(),
            core: None,
            tls: Some(self.write_tls_files(CertificateRole::Executor, host, &directory)?),
            limits: EXECUTOR_LIMITS,
        };
        save_toml(&directory.join("node.toml"), &config)?;
        write_endpoints(&directory, host, network.executor_http_port, cores.get())?;
        write_unit(&directory, name, &format!("executor --per-core {cores}"))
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
                ca: Some(self.write_trusted_authorities(&directory)?),
                voters: self.list_voters(network.client_port),
                replicas: (hosts.replicas.iter())
                    .map(|replica| join_address(&replica.host, network.client_port))
                    .collect(),
                http: (hosts.list_ledgers())
                    .map(|node| format!("https://{}", join_address(node.host, network.http_port)))
                    .collect(),
            };
            save_toml(&directory.join("profile.toml"), &profile)?;
        }
        Ok(())
    }

    fn write_monitoring(&self) -> Result<()> {
        let directory = self.directory.join("monitoring");
        self.write_trusted_authorities(&directory)?;
        write_text(&directory.join("alerts.yml"), templates::ALERT_RULES)?;
        let config = templates::render_prometheus_config(self.hosts);
        write_text(&directory.join("prometheus.yml"), &config)
    }

    /// Returns paths relative to `directory`.
    fn write_tls_files(
        &self,
        role: CertificateRole,
        host: &str,
        directory: &Path,
    ) -> Result<TlsFiles> {
        self.authority.issue_certificate(role, host, directory, "tls")?;
        let ca = self.write_trusted_authorities(directory)?;
        Ok(TlsFiles { ca, certificate: "tls.pem".into(), key: "tls.key".into() })
    }

    /// Returns the file's path relative to `directory`.
    fn write_trusted_authorities(&self, directory: &Path) -> Result<PathBuf> {
        write_text(&directory.join("ca.pem"), &self.trusted_pem)?;
        Ok("ca.pem".into())
    }

    fn list_voters(&self, port: u16) -> Vec<String> {
        self.hosts.voters.iter().map(|host| join_address(host, port)).collect()
    }
}

/// Writes what `manage` needs to know about a node.
fn write_endpoints(directory: &Path, host: &str, http_port: u16, process_count: u16) -> Result<()> {
    let format_url = |index| format!("https://{}\n", join_address(host, http_port + index));
    write_text(&directory.join("urls"), &(0..process_count).map(format_url).collect::<String>())?;
    write_text(&directory.join("host"), &format!("{host}\n"))
}

fn write_unit(directory: &Path, name: &str, subcommand: &str) -> Result<()> {
    let path = directory.join(format!("leasehold-{name}.service"));
    write_text(&path, &templates::render_unit(name, subcommand))
}

fn write_text(path: &Path, text: &str) -> Result<()> {
    Ok(write_file(path, text.as_bytes(), 0o644)?)
}
