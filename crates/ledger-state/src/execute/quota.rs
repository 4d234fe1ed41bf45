//! Refuses the transactions that would grow the state beyond a quota.
//!
//! Near a quota, a transaction first runs on a copy of the state, and its growth is measured. So no
//! handler predicts its growth, and a new kind of transaction is covered. Only the leader checks:
//! a refused transaction is in no block.

use leasehold_protocol::{
    Body, Effect, Error, Parameters, PrincipalId, Quota, QuotaChange, SignedTransaction, Usage,
    UsageKind,
};

use super::PendingBlock;

/// No transaction adds this much, so none is measured while a quota has more free bytes.
const TRIAL_FREE_BYTES: u64 = 64 << 20;
/// A receipt of this size is not growth, or a full quota would refuse deletes. The write budget
/// bounds the sum of such receipts.
const ORDINARY_RECEIPT_BYTES: u64 = 512;
/// Resumes and hand-backs may exceed a quota by this fraction of it, or by `MIN_RESERVE_BYTES`.
const RESERVE_DIVISOR: u64 = 8;
const MIN_RESERVE_BYTES: u64 = 16 << 20;

impl PendingBlock {
    pub(super) fn check_quotas(
        &self,
        signed: &SignedTransaction,
        signer: PrincipalId,
    ) -> Result<(), Error> {
        let has_reserve = match signed.transaction.body {
            // Executors keep a commit's growth within their allowances.
            Body::Commit(_) | Body::Reconfigure { .. } => return Ok(()),
            Body::Resume { .. } | Body::Revoke(_) | Body::RevokeLease(_) | Body::Close(_) => true,
            // It adds one entry, and the cleanup then frees many.
            Body::RetireNames { .. } => true,
            _ => false,
        };
        let before = [self.state.get_quota(signer), self.state.get_chain_quota()];
        if before.iter().all(|quota| quota.get_free_bytes() >= TRIAL_FREE_BYTES) {
            return Ok(());
        }
        let mut trial = self.create_trial();
        trial.execute_transaction(signed, Some(signer), None)?;
        let after = [trial.state.get_quota(signer), trial.state.get_chain_quota()];
        let name = &self.state.get_principal(signer).name;
        let subjects = [format!("the state of principal {name:?}"), "the chain's state".to_owned()];
        for ((subject, before), after) in subjects.into_iter().zip(before).zip(after) {
            let Quota { usage, limit_bytes: limit } = after;
            let reserve = (limit / RESERVE_DIVISOR).max(MIN_RESERVE_BYTES) * u64::from(has_reserve);
            let size = usage.get_total_bytes();
            if size > limit.saturating_add(reserve) && has_grown(&before.usage, &usage) {
                return Err(Error::QuotaExceeded { subject, size, limit });
            }
        }
        Ok(())
    }

    pub(super) fn apply_quota_change(&mut self, change: &QuotaChange) -> Result<Effect, Error> {
        match *change {
            QuotaChange::Chain(limit_bytes) => self.state.header.max_state_bytes = limit_bytes,
            QuotaChange::Default(limit_bytes) => {
                self.state.header.default_quota_bytes = limit_bytes
            }
            QuotaChange::Principal { ref name, limit_bytes } => {
                let id = self.state.find_named_principal(name);
                let id = id.ok_or_else(|| Error::NotFound(format!("principal {name:?}")))?;
                self.state.update_account(id, |account| account.quota_bytes = limit_bytes);
            }
        }
        Ok(Effect::Done)
    }

    /// Lets a chain that has no limits of its own, because it is older or has a large import,
    /// double the state with which it starts.
    pub(super) fn fit_default_limits(&mut self) {
        let (header, defaults) = (&mut self.state.header, Parameters::default());
        let min_bytes = 2 * header.usage.get_total_bytes();
        if header.max_state_bytes == defaults.max_state_bytes {
            header.max_state_bytes = header.max_state_bytes.max(min_bytes);
        }
        if header.default_quota_bytes == defaults.default_quota_bytes {
            header.default_quota_bytes = header.default_quota_bytes.max(min_bytes);
        }
    }
}

/// An outcome is not growth either: every name that was admitted gets exactly one.
fn has_grown(before: &Usage, after: &Usage) -> bool {
    let count_bytes = |usage: &Usage| {
        usage.get_total_bytes() - usage[UsageKind::Outcomes] - usage[UsageKind::Receipts]
    };
    count_bytes(after) > count_bytes(before)
        || after[UsageKind::Receipts] > before[UsageKind::Receipts] + ORDINARY_RECEIPT_BYTES
}
