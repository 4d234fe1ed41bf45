//! Summarizes each committed block for the dashboard and the metrics.

use std::collections::VecDeque;
use std::sync::Arc;

use leasehold_api::{BlockSummary, ClassWrites, Failover, RecentActivity, Revert};
use leasehold_ledger_core::{BlockRecord, Class};
use leasehold_protocol::{DelegationNumber, Height};

use super::server::Server;

/// One minute.
const MAX_BLOCKS: usize = 150;
/// Reverts, and separately failovers.
const MAX_INCIDENTS: usize = 100;
const MAX_LISTED_DELEGATIONS: usize = 100;

#[derive(Default)]
pub(super) struct Activity {
    blocks: VecDeque<BlockSummary>,
    reverts: VecDeque<Revert>,
    failovers: VecDeque<Failover>,
}

pub(super) async fn record_activity(server: Arc<Server>) {
    let mut height = 0;
    loop {
        server.node.wait_for_height(Height(height + 1)).await;
        // A snapshot raises the height without blocks.
        let latest_height = server.node.get_status().height;
        let blocks = server.node.get_recent_blocks();
        let new_heights = height + 1..=latest_height.0;
        for block in blocks.iter().filter(|block| new_heights.contains(&block.height.0)) {
            server.metrics.count_block(block);
            let mut activity = server.activity.lock().expect("no holder of the lock panics");
            activity.append_block(block);
        }
        height = latest_height.0;
    }
}

impl Activity {
    pub fn summarize_blocks(&self) -> RecentActivity {
        RecentActivity {
            blocks: self.blocks.clone().into(),
            reverts: self.reverts.clone().into(),
            failovers: self.failovers.clone().into(),
        }
    }

    fn append_block(&mut self, block: &BlockRecord) {
        let &BlockRecord { height, sealed_unix_ms, write_count, .. } = block;
        let classes = std::iter::zip(Class::ALL, block.class_writes)
            .map(|(class, write_count)| ClassWrites { name: class.get_name().into(), write_count });
        self.blocks.push_back(BlockSummary {
            height: height.0,
            sealed_unix_ms,
            write_count,
            classes: classes.collect(),
            transaction_count: block.transactions.len() as u32,
            bytes: block.transactions.iter().map(|transaction| transaction.footprint.bytes).sum(),
            checkpoint_count: block.effects.get_checkpoint_count(),
            commit_lag_ms: block.effects.get_commit_lag_ms(),
        });
        let reverts = block.effects.get_reverts().iter();
        self.reverts.extend(reverts.filter(|revert| revert.delegation_count > 0).map(|revert| {
            Revert {
                height: height.0,
                sealed_unix_ms,
                executor: revert.executor.clone(),
                reason: revert.reason,
                delegation_count: revert.delegation_count as u32,
                delegations: list_first_numbers(block.effects.iterate_reverted(revert)),
            }
        }));
        for (lease, numbers) in block.effects.list_promotions() {
            let lease = block.effects.get_state().find_lease(lease);
            self.failovers.push_back(Failover {
                height: height.0,
                sealed_unix_ms,
                executor: lease.map(|lease| lease.info.executor.clone()),
                delegation_count: numbers.len() as u32,
                delegations: list_first_numbers(numbers.into_iter()),
            });
        }
        self.blocks.drain(..self.blocks.len().saturating_sub(MAX_BLOCKS));
        self.reverts.drain(..self.reverts.len().saturating_sub(MAX_INCIDENTS));
        self.failovers.drain(..self.failovers.len().saturating_sub(MAX_INCIDENTS));
    }
}

fn list_first_numbers(numbers: impl Iterator<Item = DelegationNumber>) -> Vec<u64> {
    numbers.take(MAX_LISTED_DELEGATIONS).map(|number| number.0).collect()
}
