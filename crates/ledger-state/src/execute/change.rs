//! The operations of a ledger transaction on records that no active delegation locks.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_machine::{Constraints, Transition};
use leasehold_protocol::{
    AbandonCause, ChangeCause, DelegationNumber, Error, KeyList, KeyTable, Operation, Principal,
    PrincipalId, RecordIndex, RecordSet, check_credits, decode_operations, iterate_credits,
};

use super::PendingBlock;
use crate::State;
use crate::delegation::Delegation;
use crate::logged_changes::LoggedWrite;
use crate::packed_version::unpack_version;
use crate::records::{RecordView, RecordWrite, collect_values};

/// An outcome is retained for a day, so it names no more changed keys than one write pays for.
const MAX_CONFLICT_KEYS: usize = leasehold_protocol::limits::ITEMS_PER_WRITE as usize;

/// The keys that a transaction takes from each resumable delegation.
pub(super) type Conflicts = BTreeMap<DelegationNumber, Vec<String>>;

/// Operations that the signer is permitted to run.
pub(super) struct Change<'a> {
    pub signer: PrincipalId,
    pub keys: &'a KeyList,
    /// The transaction locks this many of the first keys, and stores their values itself.
    locked_count: RecordIndex,
    operations: &'a [u8],
    /// The operations whose credits the ledger pays. They differ only for an `AddKeys`.
    pub credits: &'a [u8],
    /// The distinct records that the operations write, in ascending order.
    pub written: Vec<RecordIndex>,
}

/// The records after a change's operations.
pub(super) struct Evaluation {
    /// Both have one element per key.
    pub values: RecordSet,
    payers: Vec<Option<PrincipalId>>,
}

impl<'a> Change<'a> {
    /// The caller checks the permission for the keys that it locks.
    pub fn new(
        state: &State,
        signer: PrincipalId,
        (keys, locked_count): (&'a KeyList, usize),
        operations: &'a [u8],
    ) -> Result<Self, Error> {
        let written = list_written_records(operations, keys.len())?;
        let locked_count = locked_count as RecordIndex;
        let change = Self { signer, keys, locked_count, operations, credits: operations, written };
        let principal = state.get_principal(signer);
        let mut written_keys = change.list_unlocked_writes().iter().map(|&i| keys.get_key(i));
        check_permission(principal, written_keys.find(|key| !principal.may_write(key)))?;
        check_credits(operations, |key| principal.may_write(key))?;
        // This precedes any trial, on which an abandonment would make private records public.
        state.check_private_operations(signer, keys, operations)?;
        if state.has_private_names() {
            let locked_keys = keys.iter().take(locked_count.into());
            for (view, key) in state.read_views(locked_keys).into_iter().zip(keys.iter()) {
                for holder in state.list_private_holders(key, &view) {
                    state.check_private_claim(signer, holder, key)?;
                }
            }
        }
        Ok(change)
    }

    fn list_unlocked_writes(&self) -> &[RecordIndex] {
        &self.written[self.written.partition_point(|&index| index < self.locked_count)..]
    }

    /// Yields the records that the transaction locks or writes.
    fn iterate_taken(&self) -> impl Iterator<Item = RecordIndex> {
        (0..self.locked_count).chain(self.list_unlocked_writes().iter().copied())
    }

    pub fn list_taken_keys(&self) -> Vec<&'a str> {
        self.iterate_taken().map(|index| self.keys.get_key(index)).collect()
    }

    /// Adds what the taken keys need to `prerequisites`. `views` are those of the keys in `state`.
    pub fn collect_prerequisites(
        &self,
        state: &State,
        views: &[RecordView<'_>],
        prerequisites: &mut Prerequisites,
    ) -> Result<(), Error> {
        let mut conflicts = Conflicts::new();
        for index in self.iterate_taken() {
            let (key, view) = (self.keys.get_key(index), &views[usize::from(index)]);
            if let Some(holder) = view.holder {
                let is_locked = index < self.locked_count;
                let claim = if is_locked { state.redact_locked_key(holder, key) } else { key };
                add_conflict(&mut conflicts, holder, claim)?;
            }
            if state.is_unsettled(view) {
                prerequisites.unsettled_keys.push(key.to_owned());
            }
        }
        prerequisites.conflicts.append(&mut conflicts);
        Ok(())
    }

    /// `views` are those of the keys in `state`.
    pub fn run_operations(
        &self,
        state: &State,
        views: &[RecordView<'_>],
    ) -> Result<Evaluation, Error> {
        state.check_credit_targets(self.operations)?;
        let viewer = state.get_principal_viewer(self.signer);
        let views = &*state.apply_marked_deletions(self.keys, views, viewer);
        let mut values = collect_values(views);
        let has_version = |index: RecordIndex, expected| {
            unpack_version(&views[usize::from(index)].version) == expected
        };
        let constraints = Constraints {
            keys: &KeyTable::new(self.keys.clone()),
            binding: None,
            allows_overlapping_transfers: !state.get_rules().refuses_overlapping_transfers,
            allows_credits: true,
            temporary: None,
            has_version,
            check_size: |_| Ok(()),
        };
        Transition::default().apply_operations(&mut values, self.operations, &constraints)?;
        state.check_held_amounts(self.signer, self.operations)?;
        // Only growth moves the charge, so a principal at its quota can still update records.
        // The signer's usage must not show whether a record that it may not read has grown.
        let may_hide = state.get_rules().hides_private_growth && state.has_private_names();
        let choose_payer = |((key, old), value): ((_, &RecordView<'_>), Option<&[u8]>)| {
            let has_grown = value.map(<[u8]>::len) > old.get_value().map(<[u8]>::len);
            let is_hidden = may_hide && state.withholds_record(key, old, viewer);
            if has_grown || is_hidden { Some(self.signer) } else { old.payer }
        };
        let payers = self.keys.iter().zip(views).zip(values.iter()).map(choose_payer).collect();
        Ok(Evaluation { values, payers })
    }
}

impl PendingBlock {
    /// Abandons the resumable delegations whose keys `change` takes, if `prepare` and then `admit`
    /// succeed. They make all remaining checks, and `prepare` gets the views of the keys.
    ///
    /// `change` must see the results of the payments that an abandonment causes, and of the queued
    /// ones. If it fails only because of them, they stand, or else its guards could never hold.
    pub(super) fn take_records<P, T>(
        &mut self,
        change: &Change<'_>,
        prepare: impl Fn(&State, &[RecordView<'_>]) -> Result<P, Error>,
        admit: impl Fn(&mut Self, P) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let views = self.state.read_views(change.keys.iter());
        let mut prerequisites = Prerequisites::default();
        change.collect_prerequisites(&self.state, &views, &mut prerequisites)?;
        let result = prepare(&self.state, &views).and_then(|prepared| admit(self, prepared));
        let has_payments = |&number: &_| self.state.has_pending_payments(&self.get_row(number));
        if prerequisites.unsettled_keys.is_empty()
            && !prerequisites.conflicts.keys().any(has_payments)
        {
            return result
                .inspect(|_| self.abandon_conflicts(change.signer, prerequisites.conflicts));
        }
        let settle_and_retry = |block: &mut Self| {
            block.meet_prerequisites(&prerequisites, change)?;
            let prepared = prepare(&block.state, &block.state.read_views(change.keys.iter()))?;
            admit(block, prepared)
        };
        if result.is_err() {
            settle_and_retry(&mut self.create_trial())?;
        }
        settle_and_retry(self)
    }

    /// Stores the records that stay unlocked, and pays the credits. The others must be locked by now.
    pub(super) fn store_change(&mut self, change: &Change<'_>, evaluation: &Evaluation) {
        let (keys, written) = (change.keys, change.list_unlocked_writes());
        let create_write = |&index: &RecordIndex| RecordWrite {
            key: keys.get_key(index),
            value: evaluation.values.get_value(index),
            version: self.get_version(),
            payer: evaluation.payers[usize::from(index)],
        };
        let writes: Vec<_> = written.iter().map(create_write).collect();
        if !writes.is_empty() {
            self.state.store_records(&writes);
            let (cause, principal) = (ChangeCause::Write, change.signer);
            self.log.writes.push(LoggedWrite {
                keys: keys.clone(),
                indexes: written.to_vec(),
                cause,
                principal,
            });
        }
        self.retry_credits(change.iterate_taken().map(|index| keys.get_key(index)));
        for credit in iterate_credits(change.credits) {
            self.pay_credit(change.signer, credit.target, credit.amount);
        }
    }

    pub(super) fn abandon_conflicts(&mut self, signer: PrincipalId, conflicts: Conflicts) {
        for (number, mut keys) in conflicts {
            let row = self.get_row(number);
            if self.state.get_rules().redacts_locked_keys {
                // Several keys can have the same `redact_locked_key`.
                let mut seen_keys = BTreeSet::new();
                keys.retain(|key| seen_keys.insert(key.clone()));
            }
            if self.state.get_rules().protects_resumable_private_records
                && self.state.is_restricted(&row, self.state.get_principal_viewer(signer))
            {
                self.state.maps.private.start_withholding(&row);
            }
            self.abandon_delegation(number, AbandonCause::KeysChanged(keys));
        }
    }
}

/// Records that a transaction takes `key`, which may be a prefix, from `holder`.
pub(super) fn add_conflict(
    conflicts: &mut Conflicts,
    holder: &Delegation,
    key: &str,
) -> Result<(), Error> {
    let delegation = holder.get_number();
    if holder.is_locking() {
        return Err(Error::Delegated { key: key.to_owned(), delegation });
    }
    if holder.is_resumable() {
        let keys = conflicts.entry(delegation).or_default();
        keys.extend((keys.len() < MAX_CONFLICT_KEYS).then(|| key.to_owned()));
    }
    Ok(())
}

/// Returns the keys that the operations of a `Delegate` or an `AddKeys` index.
pub(super) fn join_keys(locked: &KeyList, unlocked: &KeyList) -> Result<KeyList, Error> {
    if unlocked.is_empty() {
        return Ok(locked.clone());
    }
    let keys = KeyList::new(locked.iter().chain(unlocked.iter()))?;
    keys.check_distinct().map(|()| keys)
}

pub(super) fn check_permission(
    principal: &Principal,
    forbidden_key: Option<&str>,
) -> Result<(), Error> {
    let Some(key) = forbidden_key else { return Ok(()) };
    Err(Error::Unauthorized(format!("principal {:?} may not write key {key:?}", principal.name)))
}

/// They are needed before the operations run, so that a locked key is reported as such whatever
/// its value.
fn list_written_records(operations: &[u8], key_count: usize) -> Result<Vec<RecordIndex>, Error> {
    let mut written = Vec::new();
    for operation in decode_operations(operations) {
        match operation? {
            Operation::Transfer { record, target, .. } => written.extend([record, target]),
            operation if operation.is_guard() => {}
            operation => written.push(operation.get_header().1),
        }
    }
    written.sort_unstable();
    written.dedup();
    // Running the operations reports an index that is out of range.
    written.retain(|&index| usize::from(index) < key_count);
    Ok(written)
}

/// What must happen before a transaction can take its records.
#[derive(Clone, Default)]
pub(super) struct Prerequisites {
    pub conflicts: Conflicts,
    /// The keys that have a queued payment, or are absent and have the lock of an ended delegation.
    pub unsettled_keys: Vec<String>,
}

impl Prerequisites {
    pub fn is_empty(&self) -> bool {
        self.conflicts.is_empty() && self.unsettled_keys.is_empty()
    }
}
