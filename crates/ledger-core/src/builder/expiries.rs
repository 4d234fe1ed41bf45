//! Decides when the expiries that the state permits go into a block.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leasehold_ledger_state::State;
use leasehold_protocol::limits::LEADER_GRACE_BLOCKS;
use leasehold_protocol::revoke_budget::BlockTimes;
use leasehold_protocol::{
    Body, Expiry, GroupAction, Height, LeaseId, LeaseInfo, RevokeHeights, SignedTransaction, Time,
    TransactionKind,
};

use super::revoke_timer::{Instant, RevokeTimer};
use crate::{Command, Liveness};

/// An election uses up a revoke's time, so a new leader gives executors this long for the final checkpoints,
/// as far as P4's 15 s allow. An automatic revoke has no such margin, and its revert is recoverable.
const FINAL_REVOKE_GRACE_TIME: Duration = Duration::from_secs(3);

/// Lives for one term of leadership.
pub(super) struct ExpiryPolicy {
    /// Includes the open block.
    block_count: u64,
    /// The last `State::count_pending_reclaims`, and the height at which it changed.
    reclaim_progress: Option<(usize, Height)>,
    liveness: Liveness,
    first_open_time: Option<Time>,
    /// That of the open block. It decides which timed expiries the block has.
    opening: Instant,
    /// For each lease, a time after the arrival of its registration and of all its commits, also
    /// of those that earlier leaders received.
    arrival_times: BTreeMap<LeaseId, Time>,
    revokes: RevokeTimer,
    /// Both executors of each group whose promotion has arrived since the last seal.
    promoting_leases: BTreeSet<LeaseId>,
}

impl ExpiryPolicy {
    pub fn new(liveness: Liveness) -> Self {
        Self {
            block_count: 0,
            reclaim_progress: None,
            first_open_time: None,
            liveness,
            opening: Instant::default(),
            arrival_times: BTreeMap::new(),
            revokes: RevokeTimer::default(),
            promoting_leases: BTreeSet::new(),
        }
    }

    fn read_clocks(&self, now: Time) -> Instant {
        Instant { time: now, clock: self.liveness.lock_monitor().get_clock() }
    }

    /// Notes the arrival of a revoke, or a sign of life of the executor that sent `command`.
    pub fn observe_command(&mut self, now: Time, state: &State, command: &Command) {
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
            Command::Commit { lease, transaction, .. }
                if let Body::Reconfigure { changes, .. } = &transaction.transaction.body =>
            {
                for change in changes.iter().filter(|change| change.action == GroupAction::Promote)
                {
                    let group = state.find_group(change.group);
                    if let Some(group) = group.filter(|group| group.standby == Some(*lease)) {
                        self.promoting_leases.extend([group.primary, *lease]);
                    }
                }
            }
            Command::Submit { transaction, .. }
                if transaction.transaction.body.get_kind() == TransactionKind::Revoke =>
            {
                self.revokes.record_revoke(self.read_clocks(now));
            }
            _ => {}
        }
    }

    /// `state` is that of the block.
    pub fn record_seal(&mut self, now: Time, state: &State) {
        let ttl = state.get_parameters().get_lease_ttl();
        self.revokes.record_seal(state.get_height(), ttl, self.read_clocks(now));
        self.promoting_leases.clear();
    }

    pub fn get_block_times(&self, state: &State) -> BlockTimes {
        self.liveness.lock_monitor().get_block_times(state.get_parameters().get_lease_ttl())
    }

    /// Returns the greatest height of a revoke that is old enough for its standby to take over.
    /// `state` is that of the last sealed block, and the revokes that have arrived since have the next
    /// height. One of an earlier term counts only if `min_block_count` blocks have followed it.
    pub fn find_late_height(&self, now: Time, state: &State, min_block_count: u64) -> Height {
        let (ttl, now) = (state.get_parameters().get_lease_ttl(), self.read_clocks(now));
        let min_age = self.get_block_times(state).get_handover_age(ttl);
        let inherited_height = (self.liveness.lock_monitor().find_published_height(min_age, ttl))
            .min(state.get_height().saturating_sub(min_block_count));
        match self.revokes.find_unsealed_age(now) {
            Some(age) if age >= min_age => state.get_height() + 1,
            _ => self.revokes.find_height(min_age, now).max(inherited_height),
        }
    }

    /// Returns the greatest height of a revoke that can no longer wait for a promotion.
    pub fn find_overdue_height(&self, now: Time, state: &State) -> Height {
        let extension = self.get_block_times(state).get_promotion_extension();
        self.revokes
            .find_height(state.get_parameters().get_lease_ttl() + extension, self.read_clocks(now))
    }

    /// `state` is the published one.
    pub fn begin_block(&mut self, now: Time, state: &State) {
        self.opening = self.read_clocks(now);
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
        expiries.retain(|it| match it.transaction.body {
            Body::Expire(Expiry::Revoked { lease, owner }) => (state
                .count_withdrawal_blocks(lease, owner))
            .is_none_or(|block_count| self.are_withdrawals_stalled(state, block_count)),
            _ => true,
        });
        expiries.extend(self.list_timed_expiries(state, grace_blocks));
        expiries.extend(self.list_timed_revokes(state));
        expiries
    }

    /// The self-fence moves only in feed order, so an executor that has not seen a revoke has
    /// passed its fence at either kind of deadline.
    fn list_timed_revokes(&self, state: &State) -> Vec<SignedTransaction> {
        let (ttl, monitor) = (state.get_parameters().get_lease_ttl(), self.liveness.lock_monitor());
        let (times, elapsed_height) = (monitor.get_block_times(ttl), monitor.get_elapsed_height());
        let find_due_height = |extension: Duration| {
            let published_height = match extension {
                Duration::ZERO => elapsed_height,
                _ => elapsed_height.min(monitor.find_published_height(ttl + extension, ttl)),
            };
            published_height.max(self.revokes.find_height(ttl + extension, self.opening))
        };
        let is_new_leader = (self.first_open_time)
            .is_none_or(|time| self.opening.time - time < FINAL_REVOKE_GRACE_TIME);
        let extension = if is_new_leader { times.get_election_extension() } else { Duration::ZERO };
        let [automatic, unprotected, protected, promoted] = [
            Duration::ZERO,
            extension,
            extension.max(times.get_standby_extension()),
            extension.max(times.get_promotion_extension()),
        ]
        .map(find_due_height);
        drop(monitor);
        state.list_timed_revokes(|lease| RevokeHeights {
            automatic,
            unprotected,
            protected: if self.promoting_leases.contains(&lease) { promoted } else { protected },
        })
    }

    /// Returns the expiry of the reservations for which slow blocks leave no further block.
    pub fn find_timed_reservations(&self, state: &State) -> Option<SignedTransaction> {
        let (ttl, monitor) = (state.get_parameters().get_lease_ttl(), self.liveness.lock_monitor());
        let height = match monitor.get_block_times(ttl).find_max_reservation_age(ttl)? {
            Duration::ZERO => state.get_height(),
            max_age => monitor.find_published_height(max_age, ttl).min(state.get_height() - 1),
        };
        state.find_timed_reservations(height)
    }

    /// Leaves out the leases that expire by their height.
    fn list_timed_expiries(&self, state: &State, grace_blocks: u64) -> Vec<SignedTransaction> {
        let (height, ttl) = (state.get_height(), state.get_parameters().get_lease_ttl());
        let monitor = self.liveness.lock_monitor();
        // Only an included commit moves the self-fence, to less than a TTL after it was sent.
        let has_fence_passed = |info: &LeaseInfo| {
            let arrival_time = self.arrival_times.get(&info.id);
            info.renewal_height <= monitor.get_elapsed_height()
                || arrival_time.is_some_and(|&time| self.opening.time - time >= ttl)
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
    fn are_withdrawals_stalled(&self, state: &State, block_count: u64) -> bool {
        self.reclaim_progress.is_some_and(|(_, height)| height + block_count <= state.get_height())
    }
}
