//! Decides when the expiries that the state permits go into a block.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_ledger_state::State;
use leasehold_protocol::limits::LEADER_GRACE_BLOCKS;
use leasehold_protocol::{
    Body, Expiry, Height, LeaseId, LeaseInfo, SignedTransaction, Time, TransactionKind,
};

use super::revoke_timer::RevokeTimer;
use crate::{Command, Liveness};

/// An election uses up a revoke's time, so a new leader gives executors this long for the final checkpoints.
/// An automatic revoke has no such margin within P4's 15 s, and its revert is recoverable.
const FINAL_REVOKE_GRACE_TIME: Duration = Duration::from_secs(3);

/// Lives for one term of leadership.
pub(super) struct ExpiryPolicy {
    /// Includes the open block.
    block_count: u64,
    /// The last `State::count_pending_reclaims`, and the height at which it changed.
    reclaim_progress: Option<(usize, Height)>,
    liveness: Liveness,
    first_open_time: Option<Time>,
    open_time: Time,
    /// For each lease, a time after the arrival of its registration and of all its commits, also
    /// of those that earlier leaders received.
    arrival_times: BTreeMap<LeaseId, Time>,
    revokes: RevokeTimer,
}

impl ExpiryPolicy {
    pub fn new(liveness: Liveness) -> Self {
        let (open_time, arrival_times) = (Time::ZERO, BTreeMap::new());
        let revokes = RevokeTimer::default();
        Self {
            block_count: 0,
            reclaim_progress: None,
            first_open_time: None,
            liveness,
            open_time,
            arrival_times,
            revokes,
        }
    }

    /// Notes the arrival of a revoke, or a sign of life of the executor that sent `command`.
    pub fn observe_command(&mut self, now: Time, command: &Command) {
        if let Command::Demand { lease, .. }
        | Command::Commit { lease, .. }
        | Command::Upload { lease, .. } = *command
        {
            self.liveness.lock_monitor().record_contact(lease);
        }
        if let Command::Commit { lease, .. } = *command {
            self.arrival_times.insert(lease, now);
        }
        match command {
            Command::Demand { lease, demand, .. } => {
                self.revokes.record_demand(*lease, demand.height)
            }
            Command::Submit { transaction, .. }
                if transaction.transaction.body.get_kind() == TransactionKind::Revoke =>
            {
                self.revokes.record_revoke(self.liveness.lock_monitor().get_clock());
            }
            _ => {}
        }
    }

    /// `state` is that of the block.
    pub fn record_seal(&mut self, state: &State) {
        self.revokes.record_seal(state, self.liveness.lock_monitor().get_clock());
    }

    /// `state` is the published one.
    pub fn begin_block(&mut self, now: Time, state: &State) {
        self.open_time = now;
        self.first_open_time.get_or_insert(now);
        self.arrival_times.retain(|&lease, _| !state.has_lease_ended(lease));
        for lease in state.iterate_leases() {
            self.arrival_times.entry(lease.info.id).or_insert(now);
        }
        self.block_count += 1;
        let count = state.count_pending_reclaims();
        if self.reclaim_progress.is_none_or(|(last_count, _)| last_count != count) {
            self.reclaim_progress = Some((count, state.get_height()));
        }
    }

    /// Returns the expiries that the open block applies now. `state` is that of the block so far.
    pub fn list_due_expiries(&self, state: &State) -> Vec<SignedTransaction> {
        let is_new_leader = self.block_count <= LEADER_GRACE_BLOCKS;
        let grace_blocks = if is_new_leader { LEADER_GRACE_BLOCKS } else { 0 };
        let mut expiries = state.list_expiries_at(state.get_height(), grace_blocks);
        if !self.are_withdrawals_stalled(state) {
            expiries.retain(|it| match it.transaction.body {
                Body::Expire(Expiry::Revoked { lease, owner }) => {
                    !state.reverts_withdrawn(lease, owner)
                }
                _ => true,
            });
        }
        expiries.extend(self.list_timed_expiries(state, grace_blocks));
        let monitor = self.liveness.lock_monitor();
        let (elapsed_height, clock) = (monitor.get_elapsed_height(), monitor.get_clock());
        drop(monitor);
        let due_height = self.revokes.find_due_height(state, clock);
        let spares_final =
            self.first_open_time.is_none_or(|time| self.open_time - time < FINAL_REVOKE_GRACE_TIME);
        // The self-fence moves only in feed order, so an executor that has not seen a revoke at the
        // elapsed height has passed its fence.
        expiries.extend(state.list_timed_revokes(spares_final, |lease| {
            elapsed_height.max(due_height.min(self.revokes.get_processed_height(lease)))
        }));
        expiries
    }

    /// Leaves out the leases that expire by their height.
    fn list_timed_expiries(&self, state: &State, grace_blocks: u64) -> Vec<SignedTransaction> {
        let (height, ttl) = (state.get_height(), state.get_parameters().get_lease_ttl());
        let monitor = self.liveness.lock_monitor();
        // Only an included commit moves the self-fence, to less than a TTL after it was sent.
        let has_fence_passed = |info: &LeaseInfo| {
            let arrival_time = self.arrival_times.get(&info.id);
            info.renewal_height <= monitor.get_elapsed_height()
                || arrival_time.is_some_and(|&time| self.open_time - time >= ttl)
        };
        let infos = state.iterate_leases().map(|lease| &lease.info);
        let due = infos.filter(|info| {
            height < info.expiry_height + grace_blocks
                && monitor.is_silent(info.id, ttl)
                && has_fence_passed(info)
        });
        due.map(|info| state.create_expiry(height, Expiry::Lease(info.id))).collect()
    }

    /// A withdrawal revokes any number of delegations at once, and their final checkpoints may need
    /// any number of blocks. So their deadline counts from the last one that ended.
    fn are_withdrawals_stalled(&self, state: &State) -> bool {
        let ttl_blocks = state.get_parameters().lease_ttl_blocks;
        self.reclaim_progress.is_some_and(|(_, height)| height + ttl_blocks <= state.get_height())
    }
}
