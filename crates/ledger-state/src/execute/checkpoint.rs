//! Derives a delegation's next row from a checkpoint. This changes no state, so the checkpoints of
//! many commits are prepared in parallel.

use std::sync::Arc;

use leasehold_protocol::limits::{MAX_RESULT_BYTES, MAX_SLOT_EPOCHS, MAX_SLOTS};
use leasehold_protocol::{
    Body, Checkpoint, CheckpointResult, Ending, Error, Height, LeaseId, PrincipalId,
    SignedTransaction, SlotState, SlotUpdate, check_credits, check_limit, iterate_credits,
};

use super::PendingBlock;
use crate::State;
use crate::contents::Contents;
use crate::delegation::Delegation;
use crate::effects::{ChangedRecords, DelegationChange};
use crate::parallel::{PARALLEL_MIN_BYTES, map_inputs, run_concurrently};
use crate::records::{PackedVersion, pack_version};
use crate::store::{Row, SharedRow};
use crate::usage::RowCharge;

pub(super) struct PreparedCheckpoint {
    /// The preparation holds only while this is the current row, and for this version.
    base: SharedRow<Delegation>,
    version: PackedVersion,
    pub row: SharedRow<Delegation>,
    /// These are derived here so that storing the checkpoint reads neither row.
    pub previous_committed_height: Height,
    pub change: DelegationChange,
    /// The change of the values' total size in bytes.
    pub value_growth: i64,
    /// The owner, and the charges of the old and of the new row.
    pub charges: (PrincipalId, RowCharge, RowCharge),
}

impl PendingBlock {
    /// Returns one element per checkpoint of each transaction, on the assumption that all of
    /// `transactions` will be included. `None` leaves the checkpoint to `resolve_checkpoint`.
    pub(super) fn prepare_checkpoints(
        &mut self,
        transactions: &[&SignedTransaction],
    ) -> Vec<Vec<Option<PreparedCheckpoint>>> {
        let (mut inputs, mut counts, mut byte_count) = (Vec::new(), Vec::new(), 0);
        for (index, signed) in (self.get_next_index()..).zip(transactions) {
            let start = inputs.len();
            if let Body::Commit(commit) = &signed.transaction.body {
                let version = pack_version(self.get_height(), index);
                inputs.extend(commit.checkpoints.iter().map(|each| (commit.lease, each, version)));
                byte_count += signed.encoding.len();
            }
            counts.push(inputs.len() - start);
        }
        let prepare_all = |state: &State| {
            map_inputs(&inputs, byte_count, |&(lease, checkpoint, version)| {
                prepare_checkpoint(state, lease, checkpoint, version).ok()
            })
        };
        let prepared = if byte_count < PARALLEL_MIN_BYTES {
            prepare_all(&self.state)
        } else {
            // Copying the table's nodes is most of the sequential work, and needs no result.
            let (base, table) = (self.state.clone(), &mut self.state.delegations);
            let unshare_all =
                || inputs.iter().for_each(|input| table.unshare_slot(input.1.delegation.0));
            run_concurrently(|| prepare_all(&base), unshare_all).0
        };
        let mut prepared = prepared.into_iter();
        counts.into_iter().map(|count| prepared.by_ref().take(count).collect()).collect()
    }

    /// Returns `prepared` if its assumptions held, and otherwise prepares the checkpoint again.
    pub(super) fn resolve_checkpoint(
        &self,
        lease: LeaseId,
        checkpoint: &Checkpoint,
        prepared: Option<PreparedCheckpoint>,
    ) -> Result<PreparedCheckpoint, Error> {
        let version = self.get_version();
        let current = self.state.delegations.get_row(checkpoint.delegation.0);
        match prepared.zip(current) {
            Some((prepared, current))
                if Arc::ptr_eq(&prepared.base, current) && prepared.version == version =>
            {
                Ok(prepared)
            }
            _ => prepare_checkpoint(&self.state, lease, checkpoint, version),
        }
    }
}

fn prepare_checkpoint(
    state: &State,
    lease: LeaseId,
    checkpoint: &Checkpoint,
    version: PackedVersion,
) -> Result<PreparedCheckpoint, Error> {
    let base = state
        .delegations
        .get_row(checkpoint.delegation.0)
        .filter(|row| row.is_active() && row.assignment.lease == lease)
        .ok_or(Error::StaleDelegation(checkpoint.delegation))?;
    check_progress(state, base, checkpoint)?;
    let slots = update_slots(&base.slots, &checkpoint.slots)?;
    let CheckpointResult { records, changed, checksum } =
        state.decode_checkpoint(lease, checkpoint, &base.contents.to_record_set())?;
    check_limit(
        "the total size of the records in bytes",
        records.get_value_bytes(),
        state.get_parameters().budget.get_max_delegation_bytes(),
    )?;
    let contents = if changed.is_empty() {
        base.contents.clone()
    } else {
        let mut versions: Arc<[PackedVersion]> = base.contents.get_versions()[..].into();
        let new_versions = Arc::get_mut(&mut versions).expect("the copy is not shared");
        changed.iter().for_each(|&index| new_versions[usize::from(index)] = version);
        Contents::new(records, checksum, versions, |index| {
            base.contents.find_shared(index).filter(|_| changed.binary_search(&index).is_err())
        })
    };
    let row = Delegation {
        lineage: base.lineage.clone(),
        executor: base.executor.clone(),
        sequence: checkpoint.get_sequence(),
        committed_height: state.get_height(),
        slots,
        contents,
        end: None,
        ..***base
    };
    let change = DelegationChange::new(&row, ChangedRecords::Values(changed));
    Ok(PreparedCheckpoint {
        base: base.clone(),
        version,
        value_growth: row.get_value_bytes() as i64 - base.get_value_bytes() as i64,
        charges: (row.lineage.owner, (&base.row).into(), (&row).into()),
        row: row.into_shared(),
        previous_committed_height: base.committed_height,
        change,
    })
}

fn check_progress(state: &State, row: &Delegation, checkpoint: &Checkpoint) -> Result<(), Error> {
    let Checkpoint { delegation, base_sequence, transaction_count, ending, .. } = checkpoint;
    let credits = checkpoint.get_credits();
    let problem = match ending {
        _ if *base_sequence != row.sequence => {
            format!("has base sequence {base_sequence}, but the ledger has {}", row.sequence)
        }
        None if *transaction_count == 0 => "is not final and has no transaction".to_owned(),
        _ if iterate_credits(credits)
            .any(|it| usize::from(it.source) >= row.lineage.keys.len()) =>
        {
            "has a credit whose source is not one of its records".to_owned()
        }
        Some(Ending::Finished { result } | Ending::FinishedWithCredits { result, .. }) => {
            check_credits(credits, |_| true)?;
            return check_limit("the result's size in bytes", result.len(), MAX_RESULT_BYTES);
        }
        Some(Ending::TimedOut) if state.get_height() < row.terms.end_height => {
            format!("times out before end_height {}", row.terms.end_height)
        }
        Some(Ending::Revoked) if row.revoke_height.is_none() => {
            "answers a revoke that did not happen".to_owned()
        }
        _ => return Ok(()),
    };
    Err(Error::Invalid(format!("the checkpoint of delegation {delegation} {problem}")))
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
