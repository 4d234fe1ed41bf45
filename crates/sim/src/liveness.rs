//! What the cluster must achieve in each phase after the faults. Each function describes the first
//! requirement that is not met yet.

use leasehold_protocol::{GroupInfo, Time};

use crate::cluster::{CLIENTS, ProcessIndex, parse_executor_name};
use crate::context::Context;
use crate::executor_node::ExecutorNode;
use crate::world::{Program, World};

/// A tick that commits earlier after the faults may have been applied during them.
const CHECKPOINT_DELAY_BLOCKS: u64 = 8;

fn iterate_executors(world: &World) -> impl Iterator<Item = (ProcessIndex, &ExecutorNode)> {
    let executors = world.context.cluster.executors.clone();
    executors.filter_map(|index| Some((index, world.processes[index].get_executor()?)))
}

/// The owners keep their matches alive meanwhile, so no requirement is met by their ends.
pub fn describe_missing_recovery(world: &World) -> Option<String> {
    let (context, state) = (&world.context, world.context.checker.get_state());
    let describe_process = |index: ProcessIndex| match &world.processes[index].program {
        Program::Stopped(_) => Some(format!("process {index} is stopped")),
        Program::Client(_) => None,
        Program::Executor(node) if node.is_draining => {
            Some(format!("the drain of executor {index} does not end"))
        }
        Program::Executor(node) => {
            let has_lease = node.engine.get_lease_id().is_some() && !node.is_suspended;
            (!has_lease).then(|| format!("executor {index} has no confirmed lease"))
        }
        Program::Ledger(_) => (!context.serving_nodes.contains(&index))
            .then(|| format!("ledger node {index} serves no default read")),
    };
    let describe_leases = || {
        let (lease_count, executors) = (state.iterate_leases().count(), &context.cluster.executors);
        (lease_count != executors.len())
            .then(|| format!("{} executors have {lease_count} leases", executors.len()))
    };
    let describe_groups = || {
        let mut groups = state.iterate_groups().filter(|it| it.member_count > 0);
        let group = groups.find(|it| it.standby.is_none() && can_protect(world, it))?;
        Some(format!("{group:?} gets no standby"))
    };
    (context.cluster.list_processes().into_iter().find_map(describe_process))
        .or_else(describe_leases)
        .or_else(describe_groups)
        .or_else(|| describe_stopped_timer(world))
}

/// An executor with little capacity may keep refusing a tick's growth.
fn describe_stopped_timer(world: &World) -> Option<String> {
    let Context { checker, cluster, recovery_height, .. } = &world.context;
    let active = checker.list_active_delegations().iter();
    active.filter_map(|&number| checker.find_delegation(number)).find_map(|info| {
        if info.terms.upgrade.previous.is_some() {
            return Some(format!("delegation {} does not switch programs", info.assignment.number));
        }
        info.terms.program?.tick_period_ns?;
        let (record, tick_height) = checker.timers.find_timer(&info.name)?;
        let capacity_bytes =
            cluster.get_settings(parse_executor_name(&info.executor)).capacity_bytes;
        (tick_height < *recovery_height + CHECKPOINT_DELAY_BLOCKS
            && (record.growth_bytes == 0 || capacity_bytes == u64::MAX))
            .then(|| format!("delegation {} commits no tick", info.assignment.number))
    })
}

/// Whether another executor has capacity for its own delegations and for a copy of all that exist.
fn can_protect(world: &World, group: &GroupInfo) -> bool {
    let state = world.context.checker.get_state();
    let statuses = iterate_executors(world).map(|(_, node)| node.engine.get_status(Time::ZERO));
    let total_bytes: u64 = statuses.map(|status| status.value_bytes).sum();
    let region = state.find_lease(group.primary).map(|lease| &lease.info.region);
    state.iterate_leases().map(|lease| &lease.info).any(|info| {
        info.id != group.primary
            && (group.allows_remote_standby || Some(&info.region) == region)
            && info.capacity as usize > state.get_active_delegation_count()
            && info.capacity_bytes > 2 * total_bytes
    })
}

pub fn describe_unfinished_work(world: &World) -> Option<String> {
    let checker = &world.context.checker;
    let describe_process = |index: ProcessIndex| match &world.processes[index].program {
        Program::Stopped(_) => Some(format!("process {index} is stopped")),
        Program::Client(node) => node.workload.describe_unfinished_work(),
        Program::Executor(node) => {
            let status = node.engine.get_status(Time::ZERO);
            let is_empty = (status.delegation_count, status.value_bytes) == (0, 0)
                && (status.replica_count, status.replica_bytes) == (0, 0)
                && status.retained_count == 0;
            (status.lease.is_none() || !is_empty)
                .then(|| format!("executor {index} has no lease or is not empty: {status:?}"))
        }
        Program::Ledger(node) => {
            let view = node.sequencer.get_view();
            let is_current = view.is_recovered && view.get_height() == checker.get_height();
            (!is_current).then(|| format!("ledger node {index} is behind"))
        }
    };
    let active = checker.list_active_delegations().first();
    let servers = 0..world.context.cluster.executors.end;
    (CLIENTS.into_iter().find_map(describe_process))
        .or_else(|| active.map(|number| format!("delegation {number} is active")))
        .or_else(|| {
            checker.model.fees.find_open_pool().map(|key| format!("{key} keeps an unearned fee"))
        })
        .or_else(|| {
            servers.filter(|&it| world.context.cluster.contains(it)).find_map(describe_process)
        })
}

/// A drain reveals a load or a replica that has outlived its delegation.
pub fn describe_unfinished_drain(world: &World) -> Option<String> {
    let (index, _) = iterate_executors(world).find(|(_, node)| !node.engine.is_drained())?;
    Some(format!("the drain of idle executor {index} does not end"))
}
