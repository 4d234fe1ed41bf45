//! Samples what the check of presence must know of the clients, their paths and the executors.

use crate::cluster::{CLIENTS, ProcessIndex};
use crate::context::Context;
use crate::workload::PathState;
use crate::world::{Program, World};

impl World {
    pub fn check_presence(&mut self, is_ledger_healthy: bool) {
        let mut samples = Vec::new();
        for client in CLIENTS {
            if let Program::Client(node) = &self.processes[client].program {
                let get_path_state =
                    |executor| self.get_path_state(client, executor, is_ledger_healthy);
                let is_running = self.processes[client].is_running();
                samples.extend(node.workload.iterate_presence_samples(
                    &self.context,
                    is_running,
                    get_path_state,
                ));
            }
        }
        let Context { checker, counters, now, .. } = &mut self.context;
        checker.check_presence(*now, &samples, counters);
    }

    fn is_delayed(&self, process: ProcessIndex) -> bool {
        let network = &self.context.network;
        network.delay_fault_counts[process] + network.congestion_fault_counts[process] > 0
    }

    fn get_path_state(
        &self,
        client: ProcessIndex,
        executor: ProcessIndex,
        is_ledger_healthy: bool,
    ) -> PathState {
        let (context, network) = (&self.context, &self.context.network);
        let is_connected = |other| network.are_connected(other, executor);
        let is_slow = |other| self.is_delayed(other) || context.has_slow_link(other);
        // A client needs the ledger to find a successor.
        let reaches_ledger =
            context.cluster.ledger_nodes.clone().all(|node| network.are_connected(client, node));
        let is_faultless = (is_connected(client) || !CLIENTS.into_iter().any(is_connected))
            && !is_slow(client)
            && !self.is_delayed(executor)
            && reaches_ledger
            && is_ledger_healthy;
        // Its outputs may wait for any other executor, and a delegation's end for credits.
        let is_responsive = |other: ProcessIndex| {
            let process = &self.processes[other];
            is_connected(other)
                && !self.is_delayed(other)
                && (process.is_running() || process.get_executor().is_none())
        };
        let is_prompt = is_ledger_healthy
            && self.processes[executor].get_executor().is_some_and(|node| !node.is_suspended)
            && self.can_reach_ledger(executor)
            && !is_slow(executor)
            && network.credit_fault_counts[executor] == 0
            && context.cluster.executors.clone().all(is_responsive)
            && CLIENTS.into_iter().all(|other| is_connected(other) && !is_slow(other));
        PathState { is_faultless, is_prompt }
    }
}
