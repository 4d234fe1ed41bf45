//! The work that precedes all shares: expiries, failovers, renewals, reassignments, and commits
//! that hold a credit.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_protocol::limits::RENEWAL_BLOCKS;
use leasehold_protocol::{Body, Expiry, Footprint, Height, LeaseId};

use super::{Allowance, Builder, CommitKind, OpenBlock, QueuedCommit};

/// The rest of each block keeps finishes and direct writes going during a mass reassignment.
const REASSIGNMENT_PERCENT: u32 = 75;
/// This part of a block is filled only at the seal, so that failovers find room beside the renewals.
const SEAL_RESERVE_DIVISOR: u32 = 64;
/// A step takes no further commit beyond this. That bounds how long it can delay the seal, and the
/// followers' start on the same commits.
const EARLY_BATCH_WRITES: u32 = 48;
/// That of a usual commit without checkpoints.
const RENEWAL_FOOTPRINT: Footprint = Footprint { bytes: 128, items: 0, delegations: 0 };

impl Builder {
    /// Matches are paused until a promotion or a detachment commits, so it waits for no credit.
    pub(super) fn apply_reconfigurations(&mut self, block: &mut OpenBlock) {
        let commits = self.commits.take_commits(
            block.pending.get_bundler(),
            block.allow_free_writes(),
            |commit| commit.kind == CommitKind::Reconfiguration,
        );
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

    /// The reservations end with the block, so it can still reassign them.
    pub(super) fn expire_reservations(&mut self, block: &mut OpenBlock) {
        if block.get_free_writes() > 0
            && let Some(expiry) = self.expiries.find_timed_reservations(block.pending.get_state())
        {
            block.outcomes.push((expiry.id, block.pending.apply_transaction(&expiry)));
        }
    }

    /// Applies the newest queued renewal of each lease, earliest expiry first. Returns the writes used.
    pub(super) fn apply_renewals(&mut self, block: &mut OpenBlock) -> u32 {
        let state = block.pending.get_state();
        let mut renewals = BTreeMap::new();
        for commit in self.commits.iterate_commits() {
            if commit.kind == CommitKind::Renewal && !block.renewed_leases.contains(&commit.lease) {
                let expiry = state.find_lease(commit.lease).map(|lease| lease.info.expiry_height);
                renewals.insert((expiry.unwrap_or(Height(u64::MAX)), commit.lease), commit);
            }
        }
        let (mut bundler, mut ids) = (block.pending.get_bundler().clone(), BTreeSet::new());
        let (mut write_count, allowance) = (0, block.allow_free_writes());
        for commit in renewals.into_values() {
            write_count += bundler.push_part(commit.part).write_count;
            ids.extend((write_count <= allowance.write_count).then_some(commit.transaction.id));
        }
        let commits = self.commits.take_commits(block.pending.get_bundler(), allowance, |commit| {
            ids.contains(&commit.transaction.id)
        });
        let used_writes = block.apply_commits(&commits);
        // A renewal that failed, such as one past its validity, leaves room for a later one.
        let results = &block.outcomes[block.outcomes.len() - commits.len()..];
        let renewed = commits.iter().zip(results).filter(|(_, (_, result))| result.is_ok());
        block.renewed_leases.extend(renewed.map(|(commit, _)| commit.lease));
        used_writes
    }

    /// Sets aside a bundle for the responsive leases whose due renewal has not arrived yet.
    pub(super) fn reserve_renewals(&mut self, block: &mut OpenBlock) -> u32 {
        let height = block.pending.get_height();
        let due = block.pending.get_state().iterate_leases().filter(|lease| {
            lease.info.renewal_height + RENEWAL_BLOCKS <= height
                && self.credits.has_account(lease.info.id)
        });
        let bundle = due.fold(Footprint::default(), |bundle, _| bundle.add_part(RENEWAL_FOOTPRINT));
        let limit = if bundle.items == 0 { 0 } else { block.get_free_writes() };
        let write_count = self.parameters.budget.count_writes(bundle).min(limit);
        block.reserved_writes += write_count;
        block.due_renewal_writes = write_count;
        write_count
    }

    /// Applies the due expiries, after any commit that could still prevent one. Overdue leases
    /// have the earliest expiry heights, so they precede the renewals of other leases.
    pub(super) fn apply_expiries(&mut self, block: &mut OpenBlock) {
        let overdue: BTreeSet<_> =
            (self.expiries.list_due_expiries(block.pending.get_state()).iter())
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
            let commits =
                self.commits.take_commits(block.pending.get_bundler(), allowance, |commit| {
                    commit.kind == kind && overdue.contains(&commit.lease)
                });
            block.apply_commits(&commits);
        }
        let expiries = self.expiries.list_due_expiries(block.pending.get_state());
        for expiry in expiries.iter().take(block.get_free_writes() as usize) {
            block.outcomes.push((expiry.id, block.pending.apply_transaction(expiry)));
        }
    }

    /// Executes up to `max_writes` of the admitted and credited commits. Returns whether there were any.
    pub fn apply_early_commits(&mut self, block: &mut OpenBlock, max_writes: u32) -> bool {
        let kept_writes = block.due_renewal_writes
            + self.parameters.budget.get_block_writes().div_ceil(SEAL_RESERVE_DIVISOR);
        let write_count = block.pending.get_remaining_writes().saturating_sub(kept_writes);
        let allowance = Allowance { write_count: write_count.min(max_writes), may_skip: true };
        let mut batch_writes = 0;
        block.takes_early_commits
            && self.apply_credited_commits(block, allowance, |commit| {
                let is_selected =
                    commit.kind == CommitKind::Checkpoints && batch_writes < EARLY_BATCH_WRITES;
                batch_writes += if is_selected { commit.write_count } else { 0 };
                is_selected
            })
    }

    /// Returns whether it found any.
    pub(super) fn apply_credited_commits(
        &mut self,
        block: &mut OpenBlock,
        allowance: Allowance,
        mut select: impl FnMut(&QueuedCommit) -> bool,
    ) -> bool {
        let commits = self.commits.take_commits(block.pending.get_bundler(), allowance, |commit| {
            if commit.is_admitted {
                return select(commit);
            }
            let spent = block.spent_credits.entry(commit.lease).or_default();
            let credit = self.credits.get_reserved_credit(commit.lease);
            let is_taken = *spent + commit.write_count <= credit && select(commit);
            *spent += if is_taken { commit.write_count } else { 0 };
            is_taken
        });
        block.apply_commits(&commits);
        !commits.is_empty()
    }
}

fn find_expiring_lease(body: &Body) -> Option<LeaseId> {
    match body {
        Body::Expire(
            Expiry::Lease(lease)
            | Expiry::Revoked { lease, .. }
            | Expiry::TimedRevokes { lease, .. },
        ) => Some(*lease),
        _ => None,
    }
}
