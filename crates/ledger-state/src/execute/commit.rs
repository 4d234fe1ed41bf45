//! The `Commit` transaction: a lease's renewal and its checkpoints.

use leasehold_protocol::{
    AbandonCause, Checkpoint, Commit, Continuation, Effect, EndReason, Ending, Error, LeaseEvent,
    Outcome, TransactionId,
};

use super::PendingBlock;
use super::checkpoint::{PreparedCheckpoint, PreparedCommit};
use crate::Lease;
use crate::delegation::Membership;

impl PendingBlock {
    pub(super) fn apply_commit(
        &mut self,
        id: TransactionId,
        commit: &Commit,
        prepared: Option<PreparedCommit>,
    ) -> Result<Effect, Error> {
        let (height, lease) = (self.get_height(), commit.lease);
        if commit.reference_height >= height {
            return Err(Error::Invalid(format!(
                "reference_height {} is not below the including block's height {height}",
                commit.reference_height
            )));
        }
        let (mut accepted, mut failures) =
            (Vec::with_capacity(commit.checkpoints.len()), Vec::new());
        let is_of_later_term = |it: Membership| commit.reference_height < it.promotion_height;
        let results = self.resolve_checkpoints(commit, prepared);
        for (checkpoint, result) in commit.checkpoints.iter().zip(results) {
            match result {
                Ok(prepared) if prepared.row.membership.is_some_and(is_of_later_term) => {
                    failures.push((
                        checkpoint.delegation,
                        Error::StaleDelegation(checkpoint.delegation),
                    ));
                }
                Ok(prepared) => accepted.push((checkpoint, prepared)),
                Err(error) => failures.push((checkpoint.delegation, error)),
            }
        }
        let info = &self.state.get_live_lease(lease)?.info;
        let ttl_blocks = self.state.get_parameters().lease_ttl_blocks;
        let expiry_height = info.expiry_height.max(commit.reference_height + ttl_blocks);
        let is_draining = info.is_draining || commit.is_draining;
        // A commit that was delayed past the end of all its delegations must not use the budget.
        if let Some((_, error)) = failures.first()
            && accepted.is_empty()
            && (expiry_height, is_draining) == (info.expiry_height, info.is_draining)
            && failures.iter().all(|(_, error)| matches!(error, Error::StaleDelegation(_)))
        {
            return Err(error.clone());
        }

        self.has_new_drain |= is_draining && !info.is_draining;
        // This commit's event ends the self-fence that follows a provisional promotion.
        self.state.maps.recoveries.remove_promotions(|promoted, _| promoted == lease);
        accepted.retain(|(checkpoint, prepared)| {
            let Some(number) = prepared.reverted_number else { return true };
            let result = self.start_recovered(number, checkpoint, prepared);
            result.map_err(|error| failures.push((checkpoint.delegation, error))).is_ok()
        });
        let has_utilization = self.state.get_rules().records_utilization;
        let value_growth = accepted.iter().map(|(_, prepared)| prepared.value_growth).sum();
        self.update_lease_row(lease, |lease| {
            if has_utilization {
                lease.record_utilization(commit.utilization_percent, height);
            }
            let Lease { info, intake_limit, .. } = lease;
            *intake_limit = commit.intake_limit.max(*intake_limit);
            info.byte_count = info.byte_count.strict_add_signed(value_growth);
            (info.renewal_height, info.expiry_height) = (height, expiry_height);
            info.is_draining = is_draining;
        });
        if commit.confirms_allowances {
            let confirmed = self.log.allowance_changes.confirmations.entry(lease).or_default();
            *confirmed = commit.reference_height.max(*confirmed);
        }
        self.log.commit_lag_ms = self.log.commit_lag_ms.max(commit.commit_lag_ms);
        let event = LeaseEvent::Committed { id, expiry_height, failures: failures.clone() };
        self.log.push_event(lease, event);
        for (checkpoint, prepared) in accepted {
            self.meter_payments(|block| block.store_checkpoint(checkpoint, prepared));
        }
        Ok(if failures.is_empty() { Effect::Done } else { Effect::Batch { failures } })
    }

    fn store_checkpoint(&mut self, checkpoint: &Checkpoint, prepared: PreparedCheckpoint) {
        self.log.checkpoint_count += 1;
        self.log.delegation_changes.push(prepared.change);
        self.state.delegations.insert_row(prepared.row);
        let (owner, old_charge, new_charge) = prepared.charges;
        self.state.charge_row(owner, old_charge, new_charge);
        if let Some(locks) = prepared.locks {
            self.store_lock_changes(&self.get_row(checkpoint.delegation), *locks);
        }
        if let Some(result) = checkpoint.get_upgrade_result() {
            self.complete_upgrade(checkpoint.delegation, result);
        }
        let Some(ending) = &checkpoint.ending else { return };
        let number = checkpoint.delegation;
        let is_revoked = self.state.is_revoked(number);
        let (reason, continuation) = match ending {
            Ending::Finished { result } | Ending::FinishedWithCredits { result, .. } => {
                let outcome = Outcome::Finished { result: result.to_vec().into() };
                (EndReason::Finished, Continuation::Terminal(outcome))
            }
            Ending::TimedOut => (EndReason::TimedOut, Continuation::Terminal(Outcome::TimedOut)),
            Ending::ProgramFailed(message) if self.state.get_rules().stores_program_errors => {
                self.state.update_charged_row(number, |row| {
                    row.program_status.get_or_insert_default().error = Some(message.clone());
                });
                (EndReason::ProgramFailed, Continuation::Resumable)
            }
            Ending::ProgramFailed(message) => {
                let outcome = Outcome::Abandoned(AbandonCause::ProgramFailed(message.clone()));
                (EndReason::ProgramFailed, Continuation::Terminal(outcome))
            }
            // A move that crosses a revoke must not lock the records again.
            Ending::Moved if !is_revoked => (EndReason::Moved, self.move_delegation(number)),
            Ending::Rebalanced if !is_revoked => {
                (EndReason::Moved, self.rebalance_delegation(number))
            }
            Ending::Moved | Ending::Rebalanced | Ending::Revoked => {
                (EndReason::Revoked, Continuation::Resumable)
            }
        };
        self.end_on_live_lease(number, false, reason, continuation);
        self.pay_final_credits(&self.get_row(number), checkpoint.get_credits());
    }
}
