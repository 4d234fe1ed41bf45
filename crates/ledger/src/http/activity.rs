//! Summarizes each committed block for the dashboard and the metrics.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Instant, UNIX_EPOCH};

use leasehold_api::{
    BlockSummary, ClassWrites, Failover, LostExecutor, RecentActivity, Revert, Stall,
    UnprotectedPeriod,
};
use leasehold_ledger_core::{BlockRecord, Class};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{DelegationNumber, GroupId, Height, LeaseId};

use super::server::Server;
use super::unprotected::OpenPeriod;

/// One minute.
const MAX_BLOCKS: usize = 150;
/// Of each kind.
const MAX_INCIDENTS: usize = 100;
pub(super) const MAX_LISTED_DELEGATIONS: usize = 100;
const MIN_STALL_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Activity {
    blocks: VecDeque<BlockSummary>,
    reverts: VecDeque<Revert>,
    failovers: VecDeque<Failover>,
    lost_executors: VecDeque<LostExecutor>,
    /// The name of each lease of the last block that was not draining.
    executors: BTreeMap<LeaseId, String>,
    ended_periods: VecDeque<UnprotectedPeriod>,
    /// Of the groups that had no standby in the last block, however briefly.
    open_periods: BTreeMap<GroupId, OpenPeriod>,
    stalls: VecDeque<Stall>,
    stalls_start_height: u64,
}

pub(super) async fn record_activity(server: Arc<Server>) {
    let (mut height, start_time) = (0, Instant::now());
    loop {
        server.node.wait_for_height(Height(height + 1)).await;
        // A snapshot raises the height without blocks.
        let latest_height = server.node.get_status().height;
        let blocks = server.node.get_recent_blocks();
        let new_heights = height + 1..=latest_height.0;
        // Computed each time, so that it follows a correction of the wall clock.
        let start_since_epoch =
            UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(start_time.elapsed());
        for block in blocks.iter().filter(|block| new_heights.contains(&block.height.0)) {
            // Prometheus would take the reverts of a replayed block for new ones.
            if u128::from(block.sealed_unix_ms) >= start_since_epoch.as_millis() {
                server.metrics.count_block(block);
            }
            let mut activity = server.activity.lock().expect("no holder of the lock panics");
            activity.append_block(block);
        }
        height = latest_height.0;
    }
}

impl Activity {
    pub fn summarize_blocks(&self) -> RecentActivity {
        let open_periods = self.open_periods.values().filter_map(OpenPeriod::get_report);
        let periods = self.ended_periods.iter().chain(open_periods.take(MAX_INCIDENTS));
        RecentActivity {
            blocks: self.blocks.clone().into(),
            reverts: self.reverts.clone().into(),
            failovers: self.failovers.clone().into(),
            lost_executors: self.lost_executors.clone().into(),
            unprotected_periods: periods.cloned().collect(),
            stalls: self.stalls.clone().into(),
            stalls_start_height: self.stalls_start_height,
            now_unix_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        }
    }

    fn append_block(&mut self, block: &BlockRecord) {
        self.record_stall(block);
        self.record_lost_executors(block);
        self.record_protection(block);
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
        keep_latest(&mut self.blocks, MAX_BLOCKS);
        keep_latest(&mut self.reverts, MAX_INCIDENTS);
        keep_latest(&mut self.failovers, MAX_INCIDENTS);
    }

    fn record_stall(&mut self, block: &BlockRecord) {
        let height = block.height.0;
        let Some(previous) = self.blocks.back().filter(|it| it.height + 1 == height) else {
            self.stalls_start_height = height;
            return self.stalls.clear();
        };
        let due_unix_ms = previous.sealed_unix_ms + BLOCK_TIME.as_millis() as u64;
        let delay_ms = block.sealed_unix_ms.saturating_sub(due_unix_ms);
        self.stalls.extend((delay_ms > MIN_STALL_MS).then_some(Stall { height, delay_ms }));
        if let Some(dropped) = keep_latest(&mut self.stalls, MAX_INCIDENTS) {
            self.stalls_start_height = dropped.height;
        }
    }

    fn record_lost_executors(&mut self, block: &BlockRecord) {
        let (state, sealed_unix_ms) = (block.effects.get_state(), block.sealed_unix_ms);
        let ended = self.executors.extract_if(.., |&id, _| state.find_lease(id).is_none());
        self.lost_executors.extend(ended.map(|(_, executor)| LostExecutor {
            height: block.height.0,
            sealed_unix_ms,
            executor,
        }));
        keep_latest(&mut self.lost_executors, MAX_INCIDENTS);
        for info in state.iterate_leases().map(|lease| &lease.info) {
            if info.is_draining {
                self.executors.remove(&info.id);
            } else {
                self.executors.entry(info.id).or_insert_with(|| info.executor.clone());
            }
        }
    }

    fn record_protection(&mut self, block: &BlockRecord) {
        let (state, sealed_unix_ms) = (block.effects.get_state(), block.sealed_unix_ms);
        let mut previous = std::mem::take(&mut self.open_periods);
        for group in state.iterate_groups().filter(|it| it.standby.is_none() && it.member_count > 0)
        {
            let mut period = (previous.remove(&group.id))
                .unwrap_or_else(|| OpenPeriod::new(group.id.0, block.height.0, sealed_unix_ms));
            period.append_block(sealed_unix_ms, state.iterate_members(group.id).map(|it| it.0));
            self.open_periods.insert(group.id, period);
        }
        for mut period in previous.into_values() {
            period.append_block(sealed_unix_ms, std::iter::empty());
            self.ended_periods.extend(period.get_report().cloned());
        }
        keep_latest(&mut self.ended_periods, MAX_INCIDENTS);
    }
}

/// Returns the latest element that it has dropped.
fn keep_latest<T>(elements: &mut VecDeque<T>, max_count: usize) -> Option<T> {
    elements.drain(..elements.len().saturating_sub(max_count)).next_back()
}

fn list_first_numbers(numbers: impl Iterator<Item = DelegationNumber>) -> Vec<u64> {
    numbers.take(MAX_LISTED_DELEGATIONS).map(|number| number.0).collect()
}
