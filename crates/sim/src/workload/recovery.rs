//! What a client does after the faults, while the cluster must recover.

use leasehold_client_core::{NodeChoice, ReadOptions};
use leasehold_protocol::{Body, Query, Time};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Request, Workload};
use crate::context::Context;
use crate::genesis::get_principal_id;

/// A match is extended to twice this many blocks once fewer remain.
const MIN_REMAINING_BLOCKS: u64 = 12;

impl Workload {
    pub(super) fn await_recovery(&mut self, context: &mut Context, now: Time) {
        match context.rng.random_range(0..20) {
            0 => self.extend_matches(context, now),
            1..5 => self.probe_ledger_node(context, now),
            _ => {}
        }
    }

    fn extend_matches(&mut self, context: &mut Context, now: Time) {
        let (checker, owner) = (&context.checker, get_principal_id(self.process));
        let min_end_height = checker.get_height() + MIN_REMAINING_BLOCKS;
        let extensions: Vec<_> = (checker.list_active_delegations().iter())
            .filter_map(|&number| checker.find_delegation(number))
            .filter(|info| info.owner == owner && info.terms.end_height < min_end_height)
            .map(|info| (info.assignment.number, min_end_height + MIN_REMAINING_BLOCKS))
            // Under the strict budget each one costs a write.
            .take(context.cluster.budget.get_max_transaction_writes() as usize)
            .collect();
        if !extensions.is_empty() {
            self.submit_body(context, now, Body::Extend(extensions), Request::Control);
        }
    }

    fn probe_ledger_node(&mut self, context: &mut Context, now: Time) {
        if context.cluster.uses_balancer(self.process) {
            return;
        }
        let nodes = context.cluster.ledger_nodes.clone();
        let nodes = nodes.filter(|node| !context.serving_nodes.contains(node));
        let Some(node) = nodes.choose(&mut context.rng) else { return };
        let read = ReadOptions { node: NodeChoice::Only(node as u16), ..ReadOptions::default() };
        let options = Self::draw_request_options(context);
        let id = self.core.start_query(now, Query::Parameters, None, read, options);
        self.requests.insert(id, Request::Probe { node, min_height: context.checker.get_height() });
    }
}
