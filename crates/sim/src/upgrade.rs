//! Runs a cluster of two releases, with the option `upgrade`.
//!
//! A process of the previous release is this build with a restricted range. Until a drawn height, each
//! start takes either release. Then the nodes are upgraded in turn, while clients try to finalize.

use leasehold_ledger_core::PeerVersions;
use leasehold_protocol::{Height, NodeIndex, VersionRange};
use rand::Rng;

use crate::checker::Checker;
use crate::cluster::{EXECUTORS, ProcessIndex};
use crate::context::Context;
use crate::genesis::create_genesis_state;
use crate::world::{Program, World};

pub const NEW_RELEASE: VersionRange = VersionRange::SUPPORTED;
pub const OLD_RELEASE: VersionRange = VersionRange { max: NEW_RELEASE.min, ..NEW_RELEASE };
/// A release that returns just before a finalization stops, and is the operator's error.
const FINALIZATION_DELAY_BLOCKS: u64 = 5;

pub struct Upgrade {
    /// From this height on, the previous release starts no more.
    start_height: Height,
    /// The range with which each process last started.
    releases: [VersionRange; EXECUTORS.end],
    are_executors_first: bool,
    is_finalized: bool,
}

impl Upgrade {
    /// The chain has the newest version from its start.
    pub const FINALIZED: Self = Self {
        start_height: Height::ZERO,
        releases: [NEW_RELEASE; EXECUTORS.end],
        are_executors_first: false,
        is_finalized: true,
    };
}

impl Context {
    /// Starts the chain with the previous release's version. No process may have started yet.
    pub fn plan_upgrade(&mut self) {
        self.cluster.first_version = OLD_RELEASE.max;
        self.checker = Checker::new(create_genesis_state(&self.cluster));
        self.upgrade = Upgrade {
            start_height: Height(self.rng.random_range(1..60)),
            are_executors_first: self.rng.random(),
            is_finalized: false,
            ..Upgrade::FINALIZED
        };
    }

    /// Returns the range of a process that starts now.
    pub fn draw_release(&mut self, process: ProcessIndex) -> VersionRange {
        let is_early = self.checker.get_height() < self.upgrade.start_height;
        let is_old = is_early && self.rng.random_ratio(1, 3);
        self.upgrade.releases[process] = if is_old { OLD_RELEASE } else { NEW_RELEASE };
        self.upgrade.releases[process]
    }

    pub fn is_finalization_due(&self) -> bool {
        self.checker.get_state().get_active_version() < NEW_RELEASE.max
            && self.checker.get_height() >= self.upgrade.start_height + FINALIZATION_DELAY_BLOCKS
    }
}

impl World {
    fn is_started(&self, process: ProcessIndex) -> bool {
        !matches!(self.processes[process].program, Program::Stopped(_))
    }

    /// Returns the next process to restart with the new release.
    pub fn find_outdated_process(&self) -> Option<ProcessIndex> {
        let Upgrade { start_height, releases, are_executors_first, .. } = &self.context.upgrade;
        let is_outdated = |&process: &ProcessIndex| {
            releases[process] != NEW_RELEASE
                && self.processes[process].is_running()
                && self.processes[process].get_executor().is_none_or(|node| !node.is_draining)
        };
        let is_due = self.context.checker.get_height() >= *start_height;
        let mut outdated = (0..EXECUTORS.end).filter(is_outdated);
        if *are_executors_first { outdated.next_back() } else { outdated.next() }.filter(|_| is_due)
    }

    /// Does what the handshakes and an executor's supervisor do, and checks P7.
    pub fn advance_upgrade(&mut self) {
        if self.context.cluster.first_version == NEW_RELEASE.max {
            return;
        }
        let releases = self.context.upgrade.releases;
        let nodes = self.context.cluster.ledger_nodes.clone().filter(|&node| self.is_started(node));
        let peers = PeerVersions::from_iter(nodes.map(|node| (node as NodeIndex, releases[node])));
        for process in 0..EXECUTORS.end {
            match &mut self.processes[process].program {
                Program::Ledger(node) => node.sequencer.set_peer_versions(peers.clone()),
                Program::Executor(node) if node.engine.get_version_error().is_some() => {
                    self.context.increment_counter("release.executor_refused");
                    self.stop_process(process);
                    self.start_process(process);
                }
                _ => {}
            }
        }
        let state = self.context.checker.get_state();
        let version = state.get_active_version();
        let leases = state.iterate_leases().map(|lease| lease.info.versions);
        assert!(
            leases.chain(peers.into_values()).all(|versions| versions.contains(version)),
            "P7: a node or a live lease lacks the active version {version}"
        );
        if version == NEW_RELEASE.max && !self.context.upgrade.is_finalized {
            self.context.upgrade.is_finalized = true;
            self.context.increment_counter("release.finalized");
        }
    }
}
