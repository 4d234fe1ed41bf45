//! Refuses the transactions that would grow the state beyond a quota.
//!
//! Near a quota, a transaction first runs on a copy of the state, and its growth is measured. So no
//! handler predicts its growth, and a new kind of transaction is covered. Only the leader checks:
//! a refused transaction is in no block.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use leasehold_protocol::{
    Body, Effect, Error, Parameters, PrincipalId, Quota, QuotaChange, SignedTransaction, Usage,
    UsageKind, iterate_credits,
};

use super::change::{Change, Prerequisites};
use super::{PendingBlock, create_overload_error};
use crate::State;
use crate::delegation::Delegation;
use crate::limits::{LimitSubject, Resource};
use crate::records::{RecordReader, RecordView, RecordWrite};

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
            Body::Commit(_) | Body::Reconfigure { .. } | Body::DeclineRecoveries { .. } => {
                return Ok(());
            }
            Body::Resume { .. } | Body::Revoke(_) | Body::RevokeLease(_) | Body::Close(_) => true,
            // It adds one entry, and the cleanup then frees many.
            Body::RetireNames { .. } => true,
            _ => false,
        };
        let ids = [Some(signer), None];
        let before = ids.map(|id| self.state.select_quota(id));
        // A reserve is beyond the limit, whatever executors have claimed.
        let get_limit = |index: usize, resource: Resource| match has_reserve {
            true => resource.get_limit(&before[index]),
            false => self.state.get_growth_limit(ids[index], resource),
        };
        let is_far = |(index, resource): (usize, Resource)| {
            let used_bytes = resource.count_bytes(&before[index].usage);
            get_limit(index, resource).saturating_sub(used_bytes) >= TRIAL_FREE_BYTES
        };
        if iterate_limits(before).all(is_far) {
            return Ok(());
        }
        let mut trial = self.create_trial();
        trial.execute_transaction(signed, Some(signer), None)?;
        let after = ids.map(|id| trial.state.select_quota(id));
        let body = &signed.transaction.body;
        // A timeout would cause the same payments, and no quota could refuse those.
        let is_hand_back = matches!(body, Body::Revoke(_) | Body::RevokeLease(_) | Body::Close(_));
        let settled = LazyCell::new(|| {
            self.measure_settled_quotas(body, signer, &trial.state).unwrap_or(before)
        });
        for (index, resource) in iterate_limits(after) {
            let (usage, new_limit) = (after[index].usage, resource.get_limit(&after[index]));
            // The transaction may itself change the limit.
            let is_same = new_limit == resource.get_limit(&before[index]);
            let limit = if is_same { get_limit(index, resource) } else { new_limit };
            let reserve = compute_reserve_bytes(limit) * u64::from(has_reserve);
            let size = resource.count_bytes(&usage);
            let exceeds = |base: &[Quota; 2]| has_grown(resource, &base[index].usage, &usage);
            if size > limit.saturating_add(reserve)
                && (has_large_receipt(&before[index].usage, &usage)
                    || (!is_hand_back && exceeds(&before) && exceeds(&settled)))
            {
                let mut subject = match ids[index].map(|id| &self.state.get_principal(id).name) {
                    Some(name) => format!("the state of principal {name:?}"),
                    None => "the chain's state".to_owned(),
                };
                subject.extend(matches!(resource, Resource::Memory).then_some(" in memory"));
                if size <= new_limit {
                    let reason = format!("executors have yet to return allowances for {subject}");
                    return Err(create_overload_error(reason));
                }
                return Err(Error::QuotaExceeded { subject, size, limit });
            }
        }
        Ok(())
    }

    /// Returns the signer's and the chain's quota once ended delegations have handed back the records
    /// that a `Write` changes. That is no growth of the write, although their rows stay charged for
    /// those records until they are archived. `result` is the state after the write.
    fn measure_settled_quotas(
        &self,
        body: &Body,
        signer: PrincipalId,
        result: &State,
    ) -> Option<[Quota; 2]> {
        let Body::Write { keys, operations } = body else { return None };
        let change = Change::new(&self.state, signer, (keys, 0), operations).ok()?;
        let (views, viewer) =
            (self.state.read_views(keys.iter()), self.state.get_principal_viewer(signer));
        // A refusal must not depend on the size of a private record.
        if keys.iter().zip(&views).any(|(key, view)| self.state.withholds_record(key, view, viewer))
        {
            return None;
        }
        let (mut prerequisites, taken_keys) = (Prerequisites::default(), change.list_taken_keys());
        change.collect_prerequisites(&self.state, &views, &mut prerequisites).ok()?;
        let mut trial = self.create_trial();
        trial.meet_prerequisites(&prerequisites, &change).ok()?;
        let credited_keys =
            iterate_credits(operations).map(|it| trial.state.resolve_credit_target(it.target));
        let changed_keys = BTreeSet::from_iter(taken_keys.iter().copied().chain(credited_keys));
        let views = trial.state.read_views(changed_keys.iter().copied());
        let writes = changed_keys.into_iter().zip(&views).filter_map(|(key, view)| {
            let (&RecordView { holder, version, payer, .. }, value) = (view, view.get_value());
            let is_handed_back =
                holder.is_some() && RecordReader::new(result).read_record(key).holder.is_none();
            is_handed_back.then_some(RecordWrite { key, value, version, payer })
        });
        let mut state = trial.state.clone();
        state.store_records(&Vec::from_iter(writes));
        Some([state.get_quota(signer), state.get_chain_quota()])
    }

    /// Whether the reserves have room for a successor of `row` that the ledger starts itself. The
    /// predecessor then stays charged for at most what it is now.
    pub(super) fn has_reserve_for(&self, row: &Delegation) -> bool {
        let quotas = [self.state.get_quota(row.lineage.owner), self.state.get_chain_quota()];
        let has_room = |(used_bytes, limit_bytes): (u64, u64)| {
            used_bytes + row.count_charged_bytes()
                <= u64::saturating_add(limit_bytes, compute_reserve_bytes(limit_bytes))
        };
        !self.state.get_rules().limits_quota_reserve
            || quotas.into_iter().flat_map(Resource::iterate_usage).all(has_room)
    }

    pub(super) fn apply_quota_change(&mut self, change: &QuotaChange) -> Result<Effect, Error> {
        let earlier = self.state.clone();
        let find_principal = |name: &String| {
            let id = earlier.find_named_principal(name);
            id.ok_or_else(|| Error::NotFound(format!("principal {name:?}")))
        };
        let limits = &mut self.state.maps.limits;
        match *change {
            QuotaChange::Chain(limit_bytes) => self.state.header.max_state_bytes = limit_bytes,
            QuotaChange::Default(limit_bytes) => {
                self.state.header.default_quota_bytes = limit_bytes
            }
            QuotaChange::Principal { ref name, limit_bytes } => {
                let id = find_principal(name)?;
                self.state.update_account(id, |account| account.quota_bytes = limit_bytes);
            }
            QuotaChange::ChainMemory(limit_bytes) => {
                earlier.check_chain_memory_limit(limit_bytes)?;
                limits.set_limit(LimitSubject::Chain, Some(limit_bytes));
            }
            QuotaChange::DefaultMemory(limit_bytes) => {
                limits.set_limit(LimitSubject::Default, Some(limit_bytes))
            }
            QuotaChange::PrincipalMemory { ref name, limit_bytes } => {
                limits.set_limit(LimitSubject::Principal(find_principal(name)?), limit_bytes);
            }
        }
        self.state.drop_lowered_claims(&earlier);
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

/// Yields each limit of `quotas`, with the index of its quota.
fn iterate_limits(quotas: [Quota; 2]) -> impl Iterator<Item = (usize, Resource)> {
    (0..quotas.len()).flat_map(move |index| {
        Resource::iterate_limited(&quotas[index]).map(move |resource| (index, resource))
    })
}

fn compute_reserve_bytes(limit_bytes: u64) -> u64 {
    (limit_bytes / RESERVE_DIVISOR).max(MIN_RESERVE_BYTES)
}

/// An outcome is not growth either: every name that was admitted gets exactly one.
fn has_grown(resource: Resource, before: &Usage, after: &Usage) -> bool {
    let count_bytes = |usage: &Usage| match resource {
        Resource::Total => {
            usage.get_total_bytes() - usage[UsageKind::Outcomes] - usage[UsageKind::Receipts]
        }
        Resource::Memory => usage[UsageKind::Delegations],
    };
    count_bytes(after) > count_bytes(before)
}

fn has_large_receipt(before: &Usage, after: &Usage) -> bool {
    after[UsageKind::Receipts] > before[UsageKind::Receipts] + ORDINARY_RECEIPT_BYTES
}
