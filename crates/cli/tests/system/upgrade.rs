//! A cluster under load moves from the previous release to this one, or from this to the next, one
//! node at a time: P7.
//!
//! `scripts/build-upgrade-releases` builds those releases. This process is the client.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use leasehold_client::Transaction;
use leasehold_cluster::NodeId;
use leasehold_config::LedgerConfig;
use leasehold_protocol::{Continuation, DelegationNumber, EndReason, VersionRange};
use serde_json::{Value, json};
use tokio::task::block_in_place;

use crate::support::*;

const REPLICA: NodeId = NodeId::Ledger(5);
const LAST_EXECUTOR: NodeId = NodeId::Executor(2);

struct Operator<'a> {
    system: &'a System,
    /// The link through which each node starts.
    installed_binary: &'a Path,
    old_binary: &'a Path,
    /// The greatest version that `old_binary` supports.
    old_version: u8,
    matches: [Matches; 2],
}

impl Operator<'_> {
    /// Returns standard output, or else standard error.
    fn run_upgrade_command(&self, binary: &Path, arguments: &[&str]) -> Result<String, String> {
        let mut command = Command::new(binary);
        command.env("LEASEHOLD_PROFILE", self.system.get_profile_path("admin"));
        let output = block_in_place(|| command.arg("upgrade").args(arguments).output()).unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(String::from_utf8);
        if output.status.success() { Ok(stdout.unwrap()) } else { Err(stderr.unwrap()) }
    }

    /// Returns the active version, and the greatest version of each node.
    fn read_versions(&self) -> Result<(Value, BTreeMap<String, Value>)> {
        let output = self.run_upgrade_command(self.old_binary, &["status", "--json"]);
        let status: Value = serde_json::from_str(&output.map_err(anyhow::Error::msg)?)?;
        let nodes = status["nodes"].as_array().context("the status has no nodes")?.iter();
        let nodes = nodes.map(|node| (node["name"].to_string(), node["max_version"].clone()));
        Ok((status["active_version"].clone(), nodes.collect()))
    }

    async fn wait_for_versions(&self, active_version: u8, max_version: u8) -> Result<()> {
        let nodes = self.system.list_nodes().iter();
        let nodes = nodes.map(|node| (json!(node.name).to_string(), json!(max_version)));
        let expected = (json!(active_version), nodes.collect());
        let probe = async || {
            let versions = self.read_versions()?;
            ensure!(versions == expected, "{versions:?}");
            Ok(Some(()))
        };
        wait_until("the versions of all nodes", probe).await
    }

    fn start_node(&self, node: NodeId, binary: &Path) -> Result<()> {
        fs::remove_file(self.installed_binary)?;
        std::os::unix::fs::symlink(binary, self.installed_binary)?;
        self.system.restart_node(node)
    }

    fn stop_node(&self, node: NodeId) -> Result<()> {
        self.system.drain_node(node)?;
        self.system.wait_for_exit(node, TIMEOUT)
    }

    /// Returns once the node serves, and every match has committed again.
    async fn install_binary(&self, node: NodeId, binary: &Path) -> Result<()> {
        let old_lease = self.system.find_lease(node).await.ok();
        // Every second voter crashes instead.
        match node {
            _ if !self.system.is_running(node) => {}
            NodeId::Ledger(1 | 3) => self.system.kill_node(node)?,
            _ => self.stop_node(node)?,
        }
        self.start_node(node, binary)?;
        match (node, old_lease) {
            (NodeId::Ledger(_), _) => self.system.wait_until_serving(node, TIMEOUT)?,
            (_, Some(lease)) => drop(self.system.wait_for_new_lease(node, &lease).await?),
            _ => drop(
                wait_until("a lease", async || self.system.find_lease(node).await.map(Some))
                    .await?,
            ),
        }
        self.check_clients().await
    }

    async fn check_clients(&self) -> Result<()> {
        self.system.client.write(Transaction::new().add("writes", 1)).await?;
        for matches in &self.matches {
            matches.wait_for_progress().await?;
        }
        Ok(())
    }

    async fn wait_for_refusal(&self, next_binary: &Path, names: &str) -> Result<()> {
        let expected = format!("these nodes lack version {}: {names}\n", self.old_version + 1);
        let probe = async || {
            let message = self.run_upgrade_command(next_binary, &["finalize"]).unwrap_err();
            ensure!(message.ends_with(&expected), "{message}");
            Ok(Some(()))
        };
        wait_until("a refused finalization", probe).await
    }

    /// Requires that the old release fails as the stopped `node`, and names both versions.
    fn check_old_release_fails(&self, node: NodeId) -> Result<()> {
        let arguments = &self.system.get_node(node).command[1..];
        let output =
            Command::new("timeout").arg("45").arg(self.old_binary).args(arguments).output()?;
        let log = String::from_utf8([output.stdout, output.stderr].concat())?;
        let error = log.lines().rfind(|line| line.starts_with("error: ")).context(log.clone())?;
        let versions = [
            format!("active version is {}", self.old_version + 1),
            format!(
                "program supports {}",
                VersionRange { max: self.old_version, ..VersionRange::SUPPORTED }
            ),
        ];
        ensure!(versions.iter().all(|text| error.contains(text)), "{node}: {error}");
        ensure!(output.status.code() == Some(1), "{node}: {}", output.status);
        Ok(())
    }
}

fn read_files(directory: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let paths = fs::read_dir(directory)?.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_file()).map(|path| Ok((path.clone(), fs::read(path)?))).collect()
}

async fn upgrade_cluster(operator: &Operator<'_>, next_binary: &Path) -> Result<()> {
    let &Operator { system, old_binary, old_version, .. } = operator;
    let nodes = Vec::from_iter(system.list_ledgers().chain(system.list_executors()));
    for (binary, max_version) in [(next_binary, old_version + 1), (old_binary, old_version)] {
        for &node in &nodes {
            operator.install_binary(node, binary).await?;
        }
        operator.wait_for_versions(old_version, max_version).await?;
    }
    // This time the executors precede the ledger nodes.
    let (first_voter, last_nodes) = (NodeId::Ledger(0), [REPLICA, LAST_EXECUTOR]);
    for &node in nodes[1..].iter().rev().filter(|node| !last_nodes.contains(node)) {
        operator.install_binary(node, next_binary).await?;
    }
    operator.wait_for_refusal(next_binary, "ledger-1, replica-1, executor-3").await?;
    system.kill_node(first_voter)?;
    operator.install_binary(REPLICA, next_binary).await?;
    operator.install_binary(LAST_EXECUTOR, next_binary).await?;
    operator.wait_for_refusal(next_binary, "ledger-1 (not connected)").await?;
    operator.install_binary(first_voter, next_binary).await?;
    operator.wait_for_versions(old_version, old_version + 1).await?;

    // The leader's next block, 400 ms after the one with the finalization, is the activating one.
    let leader = system.find_leader(TIMEOUT)?;
    let follower = *nodes.iter().find(|&&node| node != leader).expect("there are five voters");
    system.create_client("admin")?.finalize_upgrade(old_version + 1).await?;
    tokio::time::sleep(Duration::from_millis(rand::random_range(300..450))).await;
    system.kill_nodes(&[leader, follower])?;
    operator.check_clients().await?;
    for node in [leader, follower] {
        operator.install_binary(node, next_binary).await?;
    }
    operator.wait_for_versions(old_version + 1, old_version + 1).await?;
    let output = operator.run_upgrade_command(next_binary, &["finalize"]);
    assert_eq!(output, Ok(format!("the active version is {}\n", old_version + 1)));
    if old_binary != BINARY {
        return Ok(());
    }
    let has_record = |node| system.read_log_tail(node, usize::MAX).contains("of the next version");
    let probe = async || Ok(system.list_executors().any(has_record).then_some(()));
    wait_until("the next version's standby record", probe).await
}

async fn check_old_release_is_refused(operator: &Operator<'_>, next_binary: &Path) -> Result<()> {
    let (system, voter) = (operator.system, NodeId::Ledger(2));
    let arguments = ["status", "--require-supported"];
    ensure!(operator.run_upgrade_command(operator.old_binary, &arguments).is_err());
    ensure!(operator.run_upgrade_command(next_binary, &arguments).is_ok());

    operator.stop_node(voter)?;
    let data_directory = LedgerConfig::load(&system.get_node(voter).config)?.data_dir;
    let files = read_files(&data_directory)?;
    operator.check_old_release_fails(voter)?;
    ensure!(read_files(&data_directory)? == files, "the old release has changed a file");
    // The version is then known from the log alone, or from the peers alone.
    fs::remove_file(data_directory.join("active-version"))?;
    operator.check_old_release_fails(voter)?;
    system.wipe_node(voter)?;
    operator.check_old_release_fails(voter)?;
    operator.install_binary(voter, next_binary).await?;

    operator.stop_node(LAST_EXECUTOR)?;
    operator.check_old_release_fails(LAST_EXECUTOR)?;
    operator.install_binary(LAST_EXECUTOR, next_binary).await
}

/// Follows the successors of `number` to the active one.
async fn check_only_moves(system: &System, mut number: DelegationNumber) -> Result<()> {
    while let Some(end) = system.client.get_delegation(number).await?.end {
        ensure!(!end.is_reverted && end.reason == EndReason::Moved, "delegation {number}: {end:?}");
        let Continuation::Successor(successor) = end.continuation else { bail!("{end:?}") };
        number = successor.number;
    }
    Ok(())
}

#[test]
#[ignore = "scripts/test-upgrades runs it with the previous release"]
fn upgrades_from_the_previous_release_under_load() {
    let previous_binary = PathBuf::from(std::env::var_os("LEASEHOLD_PREVIOUS_BINARY").unwrap());
    check_upgrade(&previous_binary, VersionRange::SUPPORTED.min, BINARY.as_ref());
}

#[test]
#[ignore = "scripts/test-upgrades runs it with the next release"]
fn upgrades_goes_back_and_finalizes_under_load() {
    let next_binary = PathBuf::from(std::env::var_os("LEASEHOLD_NEXT_BINARY").unwrap());
    check_upgrade(BINARY.as_ref(), VersionRange::SUPPORTED.max, &next_binary);
}

fn check_upgrade(old_binary: &Path, old_version: u8, next_binary: &Path) {
    let directory = tempfile::tempdir().unwrap();
    let installed_binary = &directory.path().join("leasehold");
    std::os::unix::fs::symlink(old_binary, installed_binary).unwrap();
    run_system_for(
        Duration::from_secs(300),
        |options| {
            options.binary = installed_binary.clone();
            (options.executor_count, options.replica_count) = (3, 1);
            // Each release then also starts from the other's snapshots.
            options.snapshot_interval_bytes = Some(20_000);
        },
        async |system| {
            let protected =
                MatchOptions { prefix: "protected", has_standby: true, ..Default::default() };
            let matches = [
                Matches::start(&system.client, protected).await?,
                Matches::start(&system.client, MatchOptions::default()).await?,
            ];
            let operator = Operator { system, installed_binary, old_binary, old_version, matches };
            upgrade_cluster(&operator, next_binary).await?;
            check_old_release_is_refused(&operator, next_binary).await?;
            let [protected, unprotected] = operator.matches;
            protected.stop_without_reverts().await?;
            for game in unprotected.stop().await? {
                check_only_moves(system, game.handle.get_snapshot().delegation).await?;
                ensure!(
                    game.get_progress().rollback.is_none(),
                    "{:?} was rolled back",
                    game.handle
                );
            }
            for node in system.list_ledgers() {
                let log = system.read_log_tail(node, usize::MAX);
                ensure!(!log.contains("state differs from"), "{node} has diverged");
            }
            Ok(())
        },
    );
}
