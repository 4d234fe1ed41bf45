//! Decides when the expiries that the state permits go into a block.

use leasehold_ledger_state::State;
use leasehold_protocol::limits::LEADER_GRACE_BLOCKS;
use leasehold_protocol::{Body, Expiry, Height, SignedTransaction, Time};

use super::silence_timer::SilenceTimer;

/// Lives for one term of leadership.
pub(super) struct ExpiryPolicy {
    /// Includes the open block.
    block_count: u64,
    /// The last `State::count_pending_reclaims`, and the height at which it changed.
    reclaim_progress: Option<(usize, Height)>,
    pub silence_timer: SilenceTimer,
}

impl ExpiryPolicy {
    pub fn new(state: &State) -> Self {
        Self { block_count: 0, reclaim_progress: None, silence_timer: SilenceTimer::new(state) }
    }

    /// `state` is the published one.
    pub fn begin_block(&mut self, now: Time, state: &State) {
        self.silence_timer.record_sample(now, state);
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
        expiries.extend(self.iterate_timed_expiries(state, is_new_leader));
        expiries
    }

    /// Leaves out the leases that expire by their height.
    fn iterate_timed_expiries(
        &self,
        state: &State,
        is_new_leader: bool,
    ) -> impl Iterator<Item = SignedTransaction> {
        let (height, timer) = (state.get_height(), &self.silence_timer);
        let silent = state.iterate_leases().map(|lease| &lease.info).filter(move |info| {
            let grace_blocks = if is_new_leader { LEADER_GRACE_BLOCKS } else { 0 };
            height < info.expiry_height + grace_blocks
                && (timer.has_missed_reports(info)
                    || (!is_new_leader && timer.has_missed_renewal(state, info)))
        });
        silent.map(move |info| state.create_expiry(height, Expiry::Lease(info.id)))
    }

    /// A withdrawal revokes any number of delegations at once, and their final checkpoints may need
    /// any number of blocks. So their deadline counts from the last one that ended.
    fn are_withdrawals_stalled(&self, state: &State) -> bool {
        let ttl_blocks = state.get_parameters().lease_ttl_blocks;
        self.reclaim_progress.is_some_and(|(_, height)| height + ttl_blocks <= state.get_height())
    }
}
