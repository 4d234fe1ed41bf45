//! Injects a scenario's faults into the local cluster, and announces them to the generators.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use leasehold_checker::Nanos;
use leasehold_cluster::{Cluster, Endpoint, NodeId, Partition};
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{LeaseInfo, parse_address_host};
use rand::Rng;
use rand::seq::SliceRandom;

use super::upgrade::Upgrade;
use crate::clock::{SECOND, to_nanos};
use crate::report::Fault;
use crate::run::{PendingWork, Run, lock};
use crate::sampling::{Purpose, create_generator};
use crate::scenario::{Action, ScenarioEvent, Target};

const LEADER_TIMEOUT: Duration = Duration::from_secs(20);
const EXIT_TIMEOUT: Duration = Duration::from_secs(120);
const RECOVERY_TIMEOUT: Nanos = 180 * SECOND;
const LEASE_POLL_INTERVAL: Nanos = SECOND / 2;

struct Injector<'a> {
    run: &'a Run,
    cluster: &'a Cluster,
    faulted_nodes: Mutex<BTreeSet<NodeId>>,
    /// Polled in the background, so that a fault is on time even while no ledger node answers.
    leases: Mutex<Vec<LeaseInfo>>,
}

/// Returns when every fault has been undone and every voter serves again.
pub fn inject_faults(
    run: &Run,
    cluster: &Cluster,
    upgrade: Option<&Upgrade>,
    pending_work: PendingWork,
) {
    let injector =
        &Injector { run, cluster, faulted_nodes: Mutex::default(), leases: Mutex::default() };
    let sequences = run.plan.scenario.list_fault_sequences();
    if sequences.iter().flatten().any(|event| event.action == Action::Restore)
        && let Err(error) = injector.copy_data_directories()
    {
        lock(&run.partial).invalidate(format!("no copy for restore was taken: {error:#}"));
    }
    thread::scope(|scope| {
        let threads: Vec<_> = (0..)
            .zip(&sequences)
            .map(|(index, events)| scope.spawn(move || injector.inject_sequence(index, events)))
            .chain(upgrade.map(|upgrade| scope.spawn(move || injector.run_upgrade(upgrade))))
            .collect();
        let mut poll_at = run.plan.timeline.window.start.saturating_sub(SECOND);
        while !threads.iter().all(|thread| thread.is_finished()) && run.sleep_until(poll_at) {
            injector.poll_leases();
            poll_at = run.clock.read() + LEASE_POLL_INTERVAL;
        }
    });
    drop(pending_work);
}

fn list_voters() -> impl Iterator<Item = NodeId> {
    (0..VOTER_COUNT).map(NodeId::Ledger)
}

fn iterate_ledgers(nodes: &[NodeId]) -> impl Iterator<Item = NodeId> {
    nodes.iter().copied().filter(|node| node.get_ledger_index().is_some())
}

impl Injector<'_> {
    fn copy_data_directories(&self) -> Result<()> {
        self.run.sleep_until(self.run.plan.timeline.window.start / 2);
        let mut nodes = list_voters().chain(self.cluster.list_archives());
        nodes.try_for_each(|node| self.cluster.copy_data_dir(node))
    }

    fn poll_leases(&self) {
        let mut healthy = list_voters().filter(|node| !lock(&self.faulted_nodes).contains(node));
        if let Some(leases) = healthy.find_map(|node| self.cluster.list_leases(node).ok()) {
            *lock(&self.leases) = leases;
        }
    }

    /// A fault waits for the recovery from the previous one, which keeps it in the fault model.
    fn inject_sequence(&self, index: u64, events: &[ScenarioEvent]) {
        let mut random =
            create_generator(self.run.plan.scenario.seed, Purpose::FaultTargets, index);
        let timeline = &self.run.plan.timeline;
        for (position, event) in events.iter().enumerate() {
            let is_too_late = position > 0 && self.run.clock.read() > timeline.window.end;
            if is_too_late || !self.run.sleep_until(timeline.get_event_time(event.at_s)) {
                return;
            }
            if let Err(error) = self.inject_fault(event, &mut random) {
                let ScenarioEvent { at_s, action, .. } = event;
                let reason =
                    format!("the {action:?} event at {at_s:.1} s did not take effect: {error:#}");
                lock(&self.run.partial).invalidate(reason);
            }
        }
    }

    fn run_upgrade(&self, upgrade: &Upgrade) {
        let restart_node = |node| self.apply_fault(Action::Drain, None, vec![node], 0.0);
        if let Err(error) = upgrade.upgrade_cluster(self.run, self.cluster, restart_node) {
            lock(&self.run.partial).invalidate(format!("the upgrade is incomplete: {error:#}"));
        }
    }

    fn inject_fault(&self, event: &ScenarioEvent, random: &mut impl Rng) -> Result<()> {
        let target = event.target.context("it has no target")?;
        let nodes = self.claim_nodes(target, event.count as usize, random)?;
        self.apply_fault(event.action, Some(target), nodes, event.duration_s)
    }

    /// Returns once the nodes have recovered.
    fn apply_fault(
        &self,
        action: Action,
        target: Option<Target>,
        nodes: Vec<NodeId>,
        duration_s: f64,
    ) -> Result<()> {
        let list_names = |kind: Vec<NodeId>| -> Vec<_> {
            nodes.iter().filter(|node| kind.contains(node)).map(NodeId::to_string).collect()
        };
        let voters = list_names(list_voters().collect());
        let executors = list_names(self.cluster.list_executors().collect());
        let archives = list_names(self.cluster.list_archives().collect());
        let relays = list_names(self.cluster.list_relays().collect());
        let (is_outage, start) = (target == Some(Target::LedgerAll), self.run.clock.read());
        let index = {
            let mut faults = lock(&self.run.faults);
            let (end, recovered_at) = (Nanos::MAX, Nanos::MAX);
            faults.push(Fault {
                action,
                executors,
                voters,
                archives,
                relays,
                is_outage,
                start,
                end,
                recovered_at,
            });
            faults.len() - 1
        };
        let partitions = self.begin_fault(action, target, &nodes).and_then(|partitions| {
            self.run.sleep_until(start + to_nanos(duration_s));
            let mut draining =
                nodes.iter().filter(|_| action == Action::Drain && !self.run.is_over());
            draining.try_for_each(|&node| self.cluster.wait_for_exit(node, EXIT_TIMEOUT))?;
            Ok(partitions)
        });
        // Announced first, or a new match on a restarted executor would count as interrupted.
        lock(&self.run.faults)[index].end = self.run.clock.read();
        let result = partitions.map(drop).and_then(|()| self.end_fault(action, &nodes));
        lock(&self.faulted_nodes).retain(|node| !nodes.contains(node));
        iterate_ledgers(&nodes).for_each(|node| self.wait_for_recovery(node));
        lock(&self.run.faults)[index].recovered_at = self.run.clock.read();
        result
    }

    /// Resolves `target` among the nodes without a fault, and marks them as faulted.
    fn claim_nodes(
        &self,
        target: Target,
        count: usize,
        random: &mut impl Rng,
    ) -> Result<Vec<NodeId>> {
        let mut candidates: Vec<_> = match target {
            Target::LedgerAll => list_voters().collect(),
            Target::LedgerLeader => vec![self.find_leader()?],
            Target::LedgerFollower => {
                let leader = self.find_leader().ok();
                let mut followers: Vec<_> =
                    list_voters().filter(|&node| Some(node) != leader).collect();
                followers.shuffle(random);
                followers
            }
            Target::ExecutorHost => {
                let mut executors = self.rank_executors(Target::ExecutorBusiest, random);
                let get_host =
                    |node: &NodeId| parse_address_host(&self.cluster.get_node(*node).address);
                let host = executors.first().map(get_host);
                executors.retain(|node| Some(get_host(node)) == host);
                executors
            }
            Target::ExecutorAll => self.cluster.list_executors().collect(),
            Target::ArchiveRandom => {
                let mut archives: Vec<_> = self.cluster.list_archives().collect();
                archives.shuffle(random);
                archives
            }
            Target::RelayBusiest => {
                let is_healthy = |node: &NodeId| !lock(&self.faulted_nodes).contains(node);
                let mut relays: Vec<_> = self.cluster.list_relays().filter(is_healthy).collect();
                relays.sort_by_cached_key(|&node| {
                    Reverse(self.cluster.get_relay_status(node).ok().map(|s| s.spectator_count))
                });
                relays
            }
            Target::Zone => {
                let (leader, nodes) = (self.find_leader()?, self.cluster.list_nodes().iter());
                let zone = &self.cluster.get_node(leader).zone;
                nodes.filter(|node| node.zone == *zone).map(|node| node.id).collect()
            }
            _ => self.rank_executors(target, random),
        };
        let mut faulted_nodes = lock(&self.faulted_nodes);
        candidates.retain(|node| !faulted_nodes.contains(node));
        if !target.is_whole_set() {
            ensure!(candidates.len() >= count, "only {} nodes match {target:?}", candidates.len());
            candidates.truncate(count);
        }
        faulted_nodes.extend(&candidates);
        Ok(candidates)
    }

    /// A leader that was just cut off still calls itself the leader, so this waits for another.
    fn find_leader(&self) -> Result<NodeId> {
        let deadline = self.run.clock.read() + LEADER_TIMEOUT.as_nanos() as Nanos;
        loop {
            let leader = self.cluster.find_leader(LEADER_TIMEOUT)?;
            if !lock(&self.faulted_nodes).contains(&leader) {
                return Ok(leader);
            }
            let now = self.run.clock.read();
            ensure!(
                now < deadline && self.run.sleep_until(now + SECOND / 10),
                "{leader} has a fault"
            );
        }
    }

    /// Executors without a lease come last.
    fn rank_executors(&self, target: Target, random: &mut impl Rng) -> Vec<NodeId> {
        let mut leases = lock(&self.leases).clone();
        leases.sort_by(|a, b| a.executor.cmp(&b.executor).then(b.id.cmp(&a.id)));
        leases.dedup_by(|older, newer| older.executor == newer.executor);
        match target {
            Target::ExecutorBusiest => leases.sort_by_key(|lease| Reverse(lease.delegation_count)),
            Target::ExecutorOldest => leases.sort_by_key(|lease| lease.id),
            _ => leases.shuffle(random),
        }
        let leased = leases.iter().filter_map(|lease| self.cluster.find_node(&lease.executor));
        let mut seen = BTreeSet::new();
        leased.chain(self.cluster.list_executors()).filter(|&node| seen.insert(node)).collect()
    }

    /// An executor or a relay has no disk, so `wipe` and `restore` only kill it.
    fn begin_fault(
        &self,
        action: Action,
        target: Option<Target>,
        nodes: &[NodeId],
    ) -> Result<Vec<Partition>> {
        let (cluster, mut nodes_iter) = (self.cluster, nodes.iter().copied());
        let mut voters = iterate_ledgers(nodes);
        // The links inside a zone stay up.
        let sides = nodes.chunks(if target == Some(Target::Zone) { nodes.len().max(1) } else { 1 });
        match action {
            Action::Kill => cluster.kill_nodes(nodes)?,
            Action::Wipe => {
                cluster.kill_nodes(nodes)?;
                voters.try_for_each(|node| cluster.wipe_node(node))?;
            }
            Action::Restore => {
                cluster.kill_nodes(nodes)?;
                voters.try_for_each(|node| cluster.restore_data_dir(node))?;
            }
            Action::Pause => nodes_iter.try_for_each(|node| cluster.pause_node(node))?,
            Action::Drain => nodes_iter.try_for_each(|node| cluster.drain_node(node))?,
            _ => return sides.map(|side| self.cut_links(action, side)).collect(),
        }
        Ok(Vec::new())
    }

    /// Cuts links between `side` and the endpoints outside it.
    fn cut_links(&self, action: Action, side: &[NodeId]) -> Result<Partition> {
        let cluster = self.cluster;
        let side: Vec<_> = side.iter().copied().map(Endpoint::from).collect();
        let mut others = match action {
            Action::Partition => cluster.list_ledgers().map(Endpoint::from).collect(),
            Action::PartitionClients => vec![Endpoint::Clients],
            _ if action.cuts_all_links() => cluster.list_endpoints(),
            _ => bail!("{action:?} is not a fault"),
        };
        others.retain(|endpoint| !side.contains(endpoint));
        match action {
            Action::PartitionInbound => cluster.partition_one_way(&others, &side),
            Action::PartitionOutbound => cluster.partition_one_way(&side, &others),
            _ => cluster.partition(&side, &others),
        }
    }

    fn end_fault(&self, action: Action, nodes: &[NodeId]) -> Result<()> {
        nodes.iter().try_for_each(|&node| match action {
            Action::Partition | Action::PartitionClients => Ok(()),
            _ if action.cuts_all_links() => Ok(()),
            Action::Pause => self.cluster.resume_node(node),
            _ if self.run.is_over() => Ok(()),
            _ => self.cluster.restart_node(node),
        })
    }

    fn wait_for_recovery(&self, node: NodeId) {
        let deadline = self.run.clock.read() + RECOVERY_TIMEOUT;
        let has_recovered = || {
            self.cluster.wait_until_serving(node, Duration::from_secs(1)).is_ok()
                && self.cluster.check_history(node).is_ok()
        };
        while !has_recovered() && self.run.sleep_until(self.run.clock.read() + SECOND / 20) {
            if self.run.clock.read() > deadline {
                return lock(&self.run.partial)
                    .add_failure(format!("{node} did not recover from its fault"));
            }
        }
    }
}
