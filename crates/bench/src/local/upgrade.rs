//! Moves the local cluster to another release during a run, with the steps of `manage upgrade`.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use leasehold_cluster::{Cluster, NodeId};
use leasehold_protocol::LeaseId;
use leasehold_protocol::limits::VOTER_COUNT;

use crate::clock::SECOND;
use crate::run::Run;

pub struct Upgrade {
    /// The link through which every node starts.
    pub installed_binary: PathBuf,
    next_binary: PathBuf,
}

impl Upgrade {
    pub fn create(directory: &Path, binary: &Path, next_binary: &Path) -> Result<Self> {
        let next_binary = (next_binary.canonicalize())
            .with_context(|| format!("cannot find {}", next_binary.display()))?;
        let installed_binary = std::path::absolute(directory.join("leasehold"))?;
        fs::create_dir_all(directory)?;
        symlink(binary, &installed_binary)?;
        Ok(Self { installed_binary, next_binary })
    }

    /// Fails unless the finalization is within the measured window.
    pub fn upgrade_cluster(
        &self,
        run: &Run,
        cluster: &Cluster,
        restart_node: impl Fn(NodeId) -> Result<()>,
    ) -> Result<()> {
        let window = &run.plan.timeline.window;
        run.sleep_until(window.start);
        fs::remove_file(&self.installed_binary)?;
        symlink(&self.next_binary, &self.installed_binary)?;
        let voters = cluster.list_ledgers().take(VOTER_COUNT);
        let ledgers = cluster.list_ledgers().skip(VOTER_COUNT).chain(voters);
        for node in ledgers.chain(cluster.list_executors()).chain(cluster.list_relays()) {
            let name = node.to_string();
            self.run_command(cluster, &["status", "--wait-until-safe", &name, "--timeout", "1m"])?;
            let old_leases = list_leases(cluster, node)?;
            restart_node(node)?;
            while !is_ready(cluster, node, &old_leases)
                && run.sleep_until(run.clock.read() + SECOND / 10)
            {}
            ensure!(run.clock.read() < window.end, "the window ended at the restart of {node}");
        }
        self.run_command(cluster, &["upgrade", "finalize"])?;
        ensure!(run.clock.read() < window.end, "the window ended before the finalization");
        Ok(())
    }

    fn run_command(&self, cluster: &Cluster, arguments: &[&str]) -> Result<()> {
        let mut command = Command::new(&self.next_binary);
        command.args(arguments).env("LEASEHOLD_PROFILE", cluster.get_profile_path("admin"));
        let output = command.output()?;
        let error = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{}` failed: {}", arguments.join(" "), error.trim());
        Ok(())
    }
}

fn list_leases(cluster: &Cluster, node: NodeId) -> Result<Vec<LeaseId>> {
    let NodeId::Executor(_) = node else { return Ok(Vec::new()) };
    let leases = cluster.list_leases(NodeId::Ledger(0))?.into_iter();
    Ok(leases.filter(|lease| lease.executor == node.to_string()).map(|lease| lease.id).collect())
}

fn is_ready(cluster: &Cluster, node: NodeId, old_leases: &[LeaseId]) -> bool {
    match node {
        // A lease can outlast its process, and would keep the finalization waiting.
        NodeId::Executor(_) => list_leases(cluster, node).is_ok_and(|leases| {
            !leases.is_empty() && leases.iter().all(|id| !old_leases.contains(id))
        }),
        NodeId::Relay(_) => cluster.get_relay_status(node).is_ok(),
        _ => true,
    }
}
