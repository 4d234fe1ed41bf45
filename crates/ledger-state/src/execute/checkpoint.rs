//! Derives a delegation's next row from a checkpoint. This changes no state, so the checkpoints of
//! many commits are prepared in parallel.
//!
//! A preparation cannot read the state: its only inputs are a [`CommitContext`] and the base row.
//! It is used only if both are still current, so the batching of commits changes no result.

use std::sync::Arc;

use leasehold_protocol::limits::{
    MAX_PROGRAM_ERROR_BYTES, MAX_RESULT_BYTES, MAX_SLOT_EPOCHS, MAX_SLOTS,
};
use leasehold_protocol::prefetch::{prefetch_counts, prefetch_shared};
use leasehold_protocol::{
    Body, Checkpoint, CheckpointResult, Commit, DelegationNumber, Ending, Error, Height, LeaseId,
    PrincipalId, RecordIndex, RecordSet, SignedTransaction, SlotState, SlotUpdate, check_credits,
    check_limit, iterate_credits,
};

use super::PendingBlock;
use super::key_changes::{KeyedResult, LockChanges, apply_keyed_checkpoint};
use crate::State;
use crate::contents::Contents;
use crate::delegation::Delegation;
use crate::logged_changes::{ChangedRecords, DelegationChange};
use crate::packed_version::{PackedVersion, get_version_height, pack_version};
use crate::parallel::PendingMap;
use crate::store::{Row, SharedRow};
use crate::tables::models::SlotModels;
use crate::usage::RowCharge;

/// Decoding a checkpoint with a model takes about as long as this many bytes of plain ones.
const MODELED_CHECKPOINT_BYTES: usize = 4096;

/// What the checkpoints of one commit depend on, other than their rows.
#[derive(Clone, PartialEq)]
struct CommitContext {
    lease: LeaseId,
    /// That of the records that the commit changes.
    version: PackedVersion,
    max_delegation_bytes: usize,
    models: SlotModels,
    /// A new slot epoch counts as progress, so that a fence commits without a transaction.
    accepts_fences: bool,
}

impl CommitContext {
    /// `index` is that of the commit in its block.
    fn new(state: &State, lease: LeaseId, index: u32) -> Self {
        Self {
            lease,
            version: pack_version(state.get_height(), index),
            max_delegation_bytes: state.get_parameters().budget.get_max_delegation_bytes(),
            models: state.maps.models.get_slot_models(lease),
            accepts_fences: state.get_rules().accepts_fence_checkpoints,
        }
    }
}

/// Owns its data, because a worker thread can outlast the step.
struct Input {
    context_index: usize,
    checkpoint: Checkpoint,
    base: Option<SharedRow<Delegation>>,
}

pub(super) struct PreparedCommit {
    context: CommitContext,
    /// `None` for a checkpoint that failed.
    checkpoints: Vec<Option<PreparedCheckpoint>>,
}

pub(super) struct PreparedCheckpoint {
    pub base: SharedRow<Delegation>,
    /// The delegation that the checkpoint recovers. `base` is then not in the state yet.
    pub reverted_number: Option<DelegationNumber>,
    pub row: SharedRow<Delegation>,
    /// These are derived here so that storing the checkpoint reads neither row.
    pub change: DelegationChange,
    pub locks: Option<Box<LockChanges>>,
    /// The change of the values' total size in bytes.
    pub value_growth: i64,
    /// The owner, and the charges of the old and of the new row.
    pub charges: (PrincipalId, RowCharge, RowCharge),
}

impl PendingBlock {
    /// Prepares each commit, on the assumption that all of `transactions` will be included.
    pub(super) fn prepare_commits<'a>(
        &self,
        transactions: &[&'a SignedTransaction],
    ) -> Vec<Option<PreparedCommit>> {
        let (mut commits, mut byte_count) = (Vec::new(), 0);
        for (index, signed) in (self.get_next_index()..).zip(transactions) {
            commits.push(match &signed.transaction.body {
                Body::Commit(Commit { lease, checkpoints, .. }) => {
                    let modeled = checkpoints.iter().filter(|each| each.model.is_some());
                    byte_count +=
                        signed.encoding.len() + modeled.count() * MODELED_CHECKPOINT_BYTES;
                    Some((CommitContext::new(&self.state, *lease, index), checkpoints))
                }
                _ => None,
            });
        }
        let contexts: Vec<_> = commits.iter().flatten().map(|(it, _)| it.clone()).collect();
        let checkpoints = (commits.iter().flatten().enumerate())
            .flat_map(|(index, (_, checkpoints))| checkpoints.iter().map(move |it| (index, it)));
        // Each clone of a row waits for its reference count, so those are all prefetched first.
        let find_base = |(index, checkpoint): (_, &'a Checkpoint)| {
            let base = self.state.delegations.get_row(checkpoint.delegation.0);
            (index, checkpoint, base.inspect(|base| prefetch_counts(base)))
        };
        let inputs = checkpoints.map(find_base).collect::<Vec<_>>().into_iter();
        let inputs = inputs.map(|(context_index, checkpoint, base)| Input {
            context_index,
            checkpoint: checkpoint.clone(),
            base: base.cloned(),
        });
        let pending = PendingMap::start(inputs.collect(), byte_count, move |input, next_inputs| {
            prefetch_bases(next_inputs);
            let Input { context_index, checkpoint, base } = input;
            prepare_checkpoint(&contexts[*context_index], base.as_ref(), checkpoint).ok()
        });
        let mut prepared = pending.finish().into_iter();
        let mut take_prepared = |(context, checkpoints): (_, &Vec<Checkpoint>)| PreparedCommit {
            context,
            checkpoints: prepared.by_ref().take(checkpoints.len()).collect(),
        };
        commits.into_iter().map(|commit| commit.map(&mut take_prepared)).collect()
    }

    /// Yields the result of each checkpoint of `commit`, from `prepared` if its inputs are current.
    pub(super) fn resolve_checkpoints(
        &self,
        commit: &Commit,
        prepared: Option<PreparedCommit>,
    ) -> impl Iterator<Item = Result<PreparedCheckpoint, Error>> {
        let context = CommitContext::new(&self.state, commit.lease, self.get_next_index());
        // The followers of version 3 tried the models from the start of the block first.
        let is_current = |prepared: &PreparedCommit| {
            prepared.context == context || !self.state.get_rules().uses_latest_models
        };
        let mut prepared = prepared.filter(is_current).into_iter().flat_map(|it| it.checkpoints);
        commit.checkpoints.iter().map(move |checkpoint| {
            let row = self.state.delegations.get_row(checkpoint.delegation.0);
            match prepared.next().flatten().zip(row) {
                Some((prepared, row)) if Arc::ptr_eq(&prepared.base, row) => Ok(prepared),
                _ if row.is_none() => self.prepare_recovery(&context, checkpoint),
                _ => prepare_checkpoint(&context, row, checkpoint),
            }
        })
    }

    fn prepare_recovery(
        &self,
        context: &CommitContext,
        checkpoint: &Checkpoint,
    ) -> Result<PreparedCheckpoint, Error> {
        let number = checkpoint.delegation;
        let (reverted_number, row) =
            self.create_offered_row(context.lease, number).ok_or(Error::StaleDelegation(number))?;
        if checkpoint.ending.is_none() {
            let message =
                format!("the checkpoint of delegation {number} recovers it, but is not final");
            return Err(Error::Invalid(message));
        }
        let prepared = prepare_checkpoint(context, Some(&row.into_shared()), checkpoint)?;
        Ok(PreparedCheckpoint { reverted_number: Some(reverted_number), ..prepared })
    }
}

/// A base was last used a block ago, so no cache has it. It is three pointers deep, and each of the
/// next three checkpoints gets one level, whose address the previous call has loaded.
fn prefetch_bases(next_inputs: &[Input]) {
    let mut bases = next_inputs.iter().map(|input| input.base.as_ref());
    if let Some(base) = bases.next().flatten() {
        base.contents.prefetch_values();
    }
    if let Some(base) = bases.next().flatten() {
        base.contents.prefetch_headers();
        prefetch_shared(&base.lineage);
        prefetch_shared(&base.slots);
    }
    if let Some(base) = bases.next().flatten() {
        prefetch_shared(base);
    }
}

fn prepare_checkpoint(
    context: &CommitContext,
    row: Option<&SharedRow<Delegation>>,
    checkpoint: &Checkpoint,
) -> Result<PreparedCheckpoint, Error> {
    let &CommitContext { lease, version, max_delegation_bytes, ref models, accepts_fences } =
        context;
    let height = get_version_height(&version);
    let base = row
        .filter(|row| row.is_active() && row.assignment.lease == lease)
        .ok_or(Error::StaleDelegation(checkpoint.delegation))?;
    let checkpoint = &*checkpoint.unfold_base(base.sequence);
    if accepts_fences && checkpoint.is_fence() {
        return prepare_fence(height, base, checkpoint);
    }
    check_progress(height, base, checkpoint, accepts_fences)?;
    let slots = update_slots(&base.slots, &checkpoint.slots)?;
    let decode = |records: &RecordSet| models.decode_checkpoint(lease, checkpoint, records);
    let (lineage, contents, changed, locks) = match &checkpoint.key_changes {
        Some(changes) => {
            let KeyedResult { lineage, contents, changed, locks } =
                apply_keyed_checkpoint(base, changes, version, decode)?;
            (lineage, contents, changed, Some(Box::new(locks)))
        }
        None => {
            let (contents, changed) = apply_delta(&base.contents, version, decode)?;
            (base.lineage.clone(), contents, changed, None)
        }
    };
    check_limit(
        "the total size of the records in bytes",
        contents.get_value_bytes() as usize,
        max_delegation_bytes,
    )?;
    let key_count = contents.get_versions().len();
    if iterate_credits(checkpoint.get_credits()).any(|it| usize::from(it.source) >= key_count) {
        let number = checkpoint.delegation;
        return Err(Error::Invalid(format!(
            "the checkpoint of delegation {number} has a credit whose source is not one of its records"
        )));
    }
    let row = Delegation {
        lineage,
        executor: base.executor.clone(),
        terms: base.terms.clone(),
        locality: base.locality.clone(),
        public: base.public.clone(),
        upgrade_error: base.upgrade_error.clone(),
        sequence: checkpoint.get_sequence(),
        last_tick: checkpoint.last_tick,
        program_status: checkpoint.program_status.clone(),
        connected_slots: checkpoint.get_connected_slots().unwrap_or(base.connected_slots),
        unopened_slots: remove_opened_slots(base.unopened_slots, checkpoint),
        committed_height: height,
        slots,
        contents,
        end: None,
        ..***base
    };
    let change = DelegationChange::new(&row, ChangedRecords::Values(changed));
    Ok(PreparedCheckpoint {
        base: base.clone(),
        reverted_number: None,
        value_growth: row.get_value_bytes() as i64 - base.get_value_bytes() as i64,
        charges: (row.lineage.owner, (&base.row).into(), (&row).into()),
        row: row.into_shared(),
        change,
        locks,
    })
}

/// Raises the ranks of slots, so that an open need not wait for the delegation's transactions.
fn prepare_fence(
    height: Height,
    base: &SharedRow<Delegation>,
    checkpoint: &Checkpoint,
) -> Result<PreparedCheckpoint, Error> {
    let is_valid = |SlotUpdate { slot, count, new_epochs }: &SlotUpdate| {
        let old = base.slots.iter().find(|state| state.slot == *slot);
        *count == old.map_or(0, |state| state.count)
            && new_epochs.as_ref().map(|&(_, rank)| rank) > old.map(|state| state.rank)
    };
    if checkpoint.base_sequence != base.sequence || !checkpoint.slots.iter().all(is_valid) {
        return Err(Error::Invalid(format!(
            "the fence of delegation {} must have base sequence {} and each slot's committed count, \
             and raise each slot's rank",
            checkpoint.delegation, base.sequence
        )));
    }
    let slots = update_slots(&base.slots, &checkpoint.slots)?;
    let unopened_slots = remove_opened_slots(base.unopened_slots, checkpoint);
    let row = Delegation { committed_height: height, slots, unopened_slots, ..base.row.clone() };
    Ok(PreparedCheckpoint {
        base: base.clone(),
        reverted_number: None,
        value_growth: 0,
        charges: (row.lineage.owner, (&base.row).into(), (&row).into()),
        change: DelegationChange::new(&row, ChangedRecords::Values(Vec::new())),
        row: row.into_shared(),
        locks: None,
    })
}

/// Also returns the indexes of the changed records.
fn apply_delta(
    base: &Contents,
    version: PackedVersion,
    decode: impl Fn(&RecordSet) -> Result<CheckpointResult, Error>,
) -> Result<(Contents, Vec<RecordIndex>), Error> {
    let CheckpointResult { records, changed, checksum } = decode(&base.to_record_set())?;
    if changed.is_empty() {
        return Ok((base.clone(), changed));
    }
    let mut versions: Arc<[PackedVersion]> = base.get_versions()[..].into();
    let new_versions = Arc::get_mut(&mut versions).expect("the copy is not shared");
    changed.iter().for_each(|&index| new_versions[usize::from(index)] = version);
    let find_unchanged =
        |index| base.find_shared(index).filter(|_| changed.binary_search(&index).is_err());
    Ok((Contents::new(records, checksum, versions, find_unchanged), changed))
}

fn check_progress(
    height: Height,
    row: &Delegation,
    checkpoint: &Checkpoint,
    accepts_fences: bool,
) -> Result<(), Error> {
    let Checkpoint { delegation, base_sequence, transaction_count, ending, .. } = checkpoint;
    let credits = checkpoint.get_credits();
    let covers_addition = (checkpoint.key_changes.as_ref())
        .is_some_and(|changes| changes.addition_count > row.lineage.table.get_addition_count());
    let adds_epoch = |update: &SlotUpdate| {
        update.new_epochs.as_ref().is_some_and(|(starts, _)| !starts.is_empty())
    };
    let has_fence = accepts_fences && checkpoint.slots.iter().any(adds_epoch);
    let upgrade = checkpoint.get_upgrade_result();
    let errors =
        [checkpoint.get_program_error(), upgrade.and_then(|result| result.error.as_deref())];
    let error_bytes = errors.into_iter().flatten().map(str::len).max();
    check_limit(
        "the program error's size in bytes",
        error_bytes.unwrap_or(0),
        MAX_PROGRAM_ERROR_BYTES,
    )?;
    let problem = match ending {
        _ if *base_sequence != row.sequence => {
            format!("has base sequence {base_sequence}, but the ledger has {}", row.sequence)
        }
        _ if checkpoint.last_tick < row.last_tick => {
            format!("has tick {}, but the ledger has {}", checkpoint.last_tick, row.last_tick)
        }
        None if *transaction_count == 0
            && !covers_addition
            && !has_fence
            && checkpoint.get_connected_slots().is_none()
            && error_bytes.is_none() =>
        {
            "is not final and has no transaction".to_owned()
        }
        Some(Ending::Finished { result } | Ending::FinishedWithCredits { result, .. }) => {
            check_credits(credits, |_| true)?;
            return check_limit("the result's size in bytes", result.len(), MAX_RESULT_BYTES);
        }
        Some(Ending::ProgramFailed(message)) => {
            return check_limit("the failure's size in bytes", message.len(), MAX_RESULT_BYTES);
        }
        Some(Ending::TimedOut) if height < row.terms.end_height => {
            format!("times out before end_height {}", row.terms.end_height)
        }
        Some(Ending::Revoked) if row.revoke_height.is_none() => {
            "answers a revoke that did not happen".to_owned()
        }
        _ => return Ok(()),
    };
    Err(Error::Invalid(format!("the checkpoint of delegation {delegation} {problem}")))
}

/// Returns the bits of `slots` for which `checkpoint` starts no epoch.
fn remove_opened_slots(slots: u64, checkpoint: &Checkpoint) -> u64 {
    // The next holder of a released slot starts no epoch, so a transaction counts too.
    let opened = checkpoint.slots.iter();
    opened.fold(slots, |slots, update| slots & !1u64.unbounded_shl(update.slot.into()))
}

fn update_slots(old: &[SlotState], updates: &[SlotUpdate]) -> Result<Arc<[SlotState]>, Error> {
    if !updates.is_sorted_by(|left, right| left.slot < right.slot) {
        return Err(Error::Invalid("a checkpoint's slots are not in ascending order".to_owned()));
    }
    let mut slots = old.to_vec();
    for &SlotUpdate { slot, count, ref new_epochs } in updates {
        check_limit("the slot index", slot.into(), MAX_SLOTS - 1)?;
        let index = match (slots.binary_search_by_key(&slot, |state| state.slot), new_epochs) {
            (Ok(index), _) => index,
            (Err(index), &Some((_, rank))) => {
                slots.insert(index, SlotState { slot, count: 0, epoch_starts: Vec::new(), rank });
                index
            }
            (Err(_), None) => return Err(Error::Invalid(format!("slot {slot} has no epoch"))),
        };
        let state = &mut slots[index];
        let starts = new_epochs.as_ref().map_or(&[][..], |(starts, _)| starts);
        if ![state.count].iter().chain(starts).chain([&count]).is_sorted() {
            return Err(Error::Invalid(format!("the counts of slot {slot} decrease")));
        }
        state.count = count;
        state.epoch_starts.extend(starts);
        state.rank = new_epochs.as_ref().map_or(state.rank, |&(_, rank)| rank);
    }
    let epoch_count = slots.iter().map(|state| state.epoch_starts.len()).sum();
    check_limit("the number of slot epochs", epoch_count, MAX_SLOT_EPOCHS)?;
    Ok(slots.into())
}
