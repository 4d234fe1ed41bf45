//! The work that precedes all shares: expiries, failovers, renewals, reassignments, and commits
//! that hold a credit.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_protocol::limits::RENEWAL_BLOCKS;
use leasehold_protocol::{Body, Expiry, Height, LeaseId};

use super::{Allowance, Builder, CommitKind, OpenBlock};

/// The rest of each block keeps finishes and direct writes going during a mass reassignment.
const REASSIGNMENT_PERCENT: u32 = 75;
/// This part of a block is filled only at the seal, so that failovers and renewals find room.
const SEAL_RESERVE_DIVISOR: u32 = 16;
/// Bounds how long one step can delay the seal, and the followers' start on the same commits.
const EARLY_BATCH_WRITES: u32 = 64;

impl Builder {
    /// Matches are paused until a promotion or a detachment commits, so it waits for no credit.
    pub(super) fn apply_reconfigurations(&mut self, block: &mut OpenBlock) {
        let commits = self.commits.take_commits(block.allow_free_writes(), |commit| {
            commit.kind == CommitKind::Reconfiguration
        });
        block.apply_commits(&commits);
    }

    pub(super) fn apply_reassignments(&mut self, block: &mut OpenBlock) {
        let share =
            (self.parameters.budget.get_block_writes() * REASSIGNMENT_PERCENT).div_ceil(100);
        let write_count = (share - block.reassigned_writes).min(block.get_free_writes());
        let remaining_writes = block.pending.get_remaining_writes();
        for transaction in block.pending.list_reassignments(write_count) {
            block.outcomes.push((transaction.id, block.pending.apply_transaction(&transaction)));
        }
        block.reassigned_writes += remaining_writes - block.pending.get_remaining_writes();
    }

    /// Applies the newest queued renewal of each lease, earliest expiry first. Returns the leases.
    pub(super) fn apply_renewals(&mut self, block: &mut OpenBlock) -> BTreeSet<LeaseId> {
        let state = block.pending.get_state();
        let mut renewals = BTreeMap::new();
        for commit in self.commits.iterate_commits() {
            if commit.kind == CommitKind::Renewal && !block.renewed_leases.contains(&commit.lease) {
                let expiry = state.find_lease(commit.lease).map(|lease| lease.info.expiry_height);
                renewals.insert(
                    (expiry.unwrap_or(Height(u64::MAX)), commit.lease),
                    commit.transaction.id,
                );
            }
        }
        let allowance = block.allow_free_writes();
        let ids: BTreeSet<_> =
            renewals.into_values().take(allowance.write_count as usize).collect();
        let commits =
            self.commits.take_commits(allowance, |commit| ids.contains(&commit.transaction.id));
        block.apply_commits(&commits);
        // A renewal that failed, such as one past its validity, leaves room for a later one.
        let results = &block.outcomes[block.outcomes.len() - commits.len()..];
        let leases: BTreeSet<_> = (commits.iter().zip(results))
            .filter_map(|(commit, (_, result))| result.is_ok().then_some(commit.lease))
            .collect();
        block.renewed_leases.extend(&leases);
        leases
    }

    /// Sets one write aside for each responsive lease that must renew in this block.
    pub(super) fn reserve_renewals(&mut self, block: &mut OpenBlock) -> u32 {
        let height = block.pending.get_height();
        let mut due: Vec<_> = (block.pending.get_state().iterate_leases())
            .filter(|lease| lease.info.renewal_height + RENEWAL_BLOCKS <= height)
            .map(|lease| (lease.info.expiry_height, lease.info.id))
            .collect();
        due.sort_unstable();
        let leases = due.into_iter().map(|(_, lease)| lease);
        let write_count = self.credits.grant_renewals(leases, block.get_free_writes());
        block.reserved_writes += write_count;
        write_count
    }

    /// Applies the due expiries, after any commit that could still prevent one. Overdue leases
    /// have the earliest expiry heights, so they precede the renewals of other leases.
    pub(super) fn apply_expiries(&mut self, block: &mut OpenBlock) {
        let grace_blocks = self.get_grace_blocks();
        let overdue: BTreeSet<_> = (block.pending.list_due_expiries(grace_blocks).iter())
            .filter_map(|expiry| find_expiring_lease(&expiry.transaction.body))
            .collect();
        if overdue.is_empty() {
            return;
        }
        // Renewals go before larger commits, and both leave room for the expiries.
        for kind in [CommitKind::Renewal, CommitKind::Checkpoints] {
            let mut allowance = block.allow_free_writes();
            if kind == CommitKind::Checkpoints {
                allowance.write_count = allowance.write_count.saturating_sub(overdue.len() as u32);
            }
            let commits = self.commits.take_commits(allowance, |commit| {
                commit.kind == kind && overdue.contains(&commit.lease)
            });
            block.apply_commits(&commits);
        }
        let expiries = block.pending.list_due_expiries(grace_blocks);
        for expiry in expiries.iter().take(block.get_free_writes() as usize) {
            block.outcomes.push((expiry.id, block.pending.apply_transaction(expiry)));
        }
    }

    /// Executes some of the credited commits that have arrived. Returns whether there were any.
    pub fn apply_early_commits(&mut self, block: &mut OpenBlock) -> bool {
        let kept_writes = self.parameters.budget.get_block_writes().div_ceil(SEAL_RESERVE_DIVISOR);
        let write_count = block.pending.get_remaining_writes().saturating_sub(kept_writes);
        let allowance =
            Allowance { write_count: write_count.min(EARLY_BATCH_WRITES), may_skip: true };
        block.takes_early_commits
            && self.apply_credited_commits(block, allowance, |kind| kind == CommitKind::Checkpoints)
    }

    /// Returns whether it found any.
    pub(super) fn apply_credited_commits(
        &mut self,
        block: &mut OpenBlock,
        allowance: Allowance,
        is_selected: impl Fn(CommitKind) -> bool,
    ) -> bool {
        let commits = self.commits.take_commits(allowance, |commit| {
            let spent = block.spent_credits.entry(commit.lease).or_default();
            let is_taken = is_selected(commit.kind)
                && *spent + commit.write_count <= self.credits.get_reserved_credit(commit.lease);
            *spent += if is_taken { commit.write_count } else { 0 };
            is_taken
        });
        block.apply_commits(&commits);
        !commits.is_empty()
    }
}

fn find_expiring_lease(body: &Body) -> Option<LeaseId> {
    match body {
        Body::Expire(Expiry::Lease(lease) | Expiry::Revoked { lease, .. }) => Some(*lease),
        _ => None,
    }
}
