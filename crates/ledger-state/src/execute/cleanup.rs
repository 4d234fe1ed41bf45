//! Retention: the tasks that a block runs once they are due, within a quota.
//!
//! Work is counted in units of one task, one key or one KiB of values. A block's quota is
//! `BASE_QUOTA` plus an upper bound of all the work that its own transactions will ever cause. So
//! while any task is overdue, the outstanding work falls by at least `BASE_QUOTA` per block under
//! any load, and a block's cleanup never takes much longer than its transactions did.

use leasehold_protocol::limits::OUTCOME_RETENTION_BLOCKS;
use leasehold_protocol::{
    AbandonCause, BlockVersion, Continuation, DelegationInfo, DelegationNumber, End, Height,
    OutcomeEntry, SignedTransaction,
};

use super::PendingBlock;
use crate::State;
use crate::delegation::Delegation;
use crate::records::{RecordWrite, decode_lock};
use crate::state::encode_owner;
use crate::store::{ByteMap, encode_tuple};
use crate::usage::{ChargedMap, RowCharge};

/// About 2 ms of work, and the keys of 200 matches a second.
const BASE_QUOTA: usize = 4096;
const UNIT_BYTES: usize = 1024;
/// The entries that one task removes from a range.
const ENTRIES_PER_TASK: usize = 64;
/// A delegation causes at most one task of each kind other than `ForgetReceipt`.
pub(super) const DELEGATION_WORK: usize = 4;

/// In order of priority. The discriminant is stored.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Task {
    /// Ends the time in which a delegation can be resumed.
    Abandon,
    /// Copies an ended delegation's values back to the record map, and drops its keys and values.
    Archive,
    ForgetReceipt,
    ForgetOutcome,
    ForgetDelegation,
    /// Removes the used names that a retired prefix covers.
    ForgetUsedNames,
    /// Removes the history of an ended lineage's additions.
    ForgetAdditions,
    /// These two have their own quota: see `settlement`.
    Settle,
    ApplyCredits,
}

impl Task {
    pub(crate) const ALL: [Self; 9] = [
        Self::Abandon,
        Self::Archive,
        Self::ForgetReceipt,
        Self::ForgetOutcome,
        Self::ForgetDelegation,
        Self::ForgetUsedNames,
        Self::ForgetAdditions,
        Self::Settle,
        Self::ApplyCredits,
    ];
}

/// Covers the receipt, and the bytes by which checkpoints can have grown their delegations.
pub(super) fn count_transaction_work(signed: &SignedTransaction) -> usize {
    1 + signed.encoding.len().div_ceil(UNIT_BYTES)
}

/// Returns the work of copying the delegation's values back, rounded up.
pub(super) fn count_release_work(row: &Delegation) -> usize {
    count_record_work(row.lineage.count_keys(), row.get_value_bytes())
}

pub(super) fn count_record_work(key_count: usize, value_bytes: u64) -> usize {
    key_count + (value_bytes as usize).div_ceil(UNIT_BYTES)
}

impl State {
    pub(crate) fn postpone_tasks(&mut self, block_count: u64) {
        let mut tasks = ByteMap::default();
        for (key, _) in self.maps.tasks.iterate_from(&[]) {
            let mut key = key.to_vec();
            let [_, due_height, ..] = key.as_chunks_mut().0 else { unreachable!("a task is due") };
            *due_height = (u64::from_be_bytes(*due_height) + block_count).to_be_bytes();
            tasks.insert(&key, &[]);
        }
        self.maps.tasks = tasks;
    }
}

impl PendingBlock {
    pub(super) fn schedule_task(&mut self, task: Task, due_height: Height, subject: &[u8]) {
        let mut key = encode_tuple(&[task as u64, due_height.0]);
        key.extend_from_slice(subject);
        self.state.maps.tasks.insert(&key, &[]);
    }

    /// Removes the oldest task of this kind if it is due, and returns its subject.
    pub(super) fn take_due_task(&mut self, task: Task) -> Option<Vec<u8>> {
        let end = encode_tuple(&[task as u64, (self.get_height() + 1).0]);
        let first = self.state.maps.tasks.iterate_from(&encode_tuple(&[task as u64])).next();
        let mut key = first.filter(|&(key, _)| key < &end[..])?.0.to_vec();
        self.state.maps.tasks.remove(&key);
        Some(key.split_off(end.len()))
    }

    pub(super) fn run_cleanup(&mut self) {
        let mut quota = BASE_QUOTA + self.created_work;
        for task in Task::ALL.into_iter().take_while(|task| !matches!(task, Task::Settle)) {
            while quota > 0
                && let Some(subject) = self.take_due_task(task)
            {
                quota = quota.saturating_sub(1 + self.run_task(task, &subject));
            }
        }
    }

    /// Returns the work done beyond the task's own unit.
    fn run_task(&mut self, task: Task, subject: &[u8]) -> usize {
        let get_number = || {
            DelegationNumber(u64::from_be_bytes(subject.try_into().expect("the subject is a u64")))
        };
        match task {
            Task::Abandon => {
                let write_count = self.log.writes.len();
                if self.get_row(get_number()).is_resumable() {
                    self.abandon_delegation(get_number(), AbandonCause::NotResumed);
                }
                self.schedule_task(Task::Archive, self.get_height(), subject);
                // Those of its refunds and held credits.
                return self.log.writes.len() - write_count;
            }
            // Its refunds need the row.
            Task::Archive if self.state.has_due_refunds(&self.get_row(get_number())) => {
                self.schedule_task(task, self.get_height() + 1, subject);
            }
            Task::Archive => return self.archive_delegation(get_number()),
            Task::ForgetReceipt => self.state.remove_charged(&ChargedMap::RECEIPTS, subject),
            Task::ForgetOutcome => self.forget_outcome(subject),
            Task::ForgetDelegation => self.forget_delegation(subject),
            Task::ForgetUsedNames => {
                return self.forget_range(task, &ChargedMap::USED_NAMES, subject);
            }
            Task::ForgetAdditions => {
                return self.forget_range(task, &ChargedMap::ADDITION_HISTORY, subject);
            }
            Task::Settle | Task::ApplyCredits => unreachable!("the cleanup skips settlements"),
        }
        0
    }

    /// Removes some of the entries whose key has `key_prefix`, and returns their number.
    fn forget_range(&mut self, task: Task, map: &ChargedMap, key_prefix: &[u8]) -> usize {
        let entry_count = self.state.remove_charged_range(map, key_prefix, ENTRIES_PER_TASK);
        if entry_count == ENTRIES_PER_TASK {
            self.schedule_task(task, self.get_height(), key_prefix);
        }
        entry_count
    }

    fn archive_delegation(&mut self, number: DelegationNumber) -> usize {
        let row = self.state.delegations.remove_row(number.0).expect("a row is archived once");
        let key = encode_tuple(&[number.0]);
        self.state.charge_row(row.lineage.owner, (&row.row).into(), RowCharge::default());
        self.state.insert_charged(&ChargedMap::ARCHIVE, &key, &row.to_info(false));
        let due_height = self.get_height() + OUTCOME_RETENTION_BLOCKS;
        self.schedule_task(Task::ForgetDelegation, due_height, &key);
        if !is_terminal(row.end.as_ref()) {
            return 0;
        }
        let mut cursor = self.state.maps.records.create_cursor();
        let payer = Some(row.lineage.owner);
        let still_held = row.iterate_records().filter_map(|(key, value, version)| {
            let (origin, _) = cursor.get_value(key.as_bytes()).and_then(decode_lock)?;
            (origin == row.assignment.origin).then_some(RecordWrite { key, value, version, payer })
        });
        let still_held: Vec<_> = still_held.collect();
        self.state.store_records(&still_held);
        count_release_work(&row)
    }

    fn forget_outcome(&mut self, key: &[u8]) {
        let maps = &mut self.state.maps;
        let entry: OutcomeEntry = maps.outcomes.get_decoded(key).expect("the outcome is retained");
        maps.owner_outcomes.remove_tuple(&[entry.owner.0.into(), entry.cursor]);
        self.state.remove_charged(&ChargedMap::OUTCOMES, key);
        self.state.header.last_dropped_cursor = entry.cursor;
        if !self.state.uses_rules_of(BlockVersion::Three) {
            self.state.header.last_unattributed_cursor = entry.cursor;
        } else {
            let key = encode_owner(entry.owner);
            self.state.maps.dropped_outcomes.insert_encoded(&key, &entry.cursor);
        }
    }

    /// A name is forgotten only after its outcome has left the feed, since that task is due no
    /// later and has priority.
    fn forget_delegation(&mut self, key: &[u8]) {
        let state = &mut self.state;
        let info: DelegationInfo =
            state.maps.archive.get_decoded(key).expect("the row is archived");
        state.remove_charged(&ChargedMap::ARCHIVE, key);
        if is_terminal(info.end.as_ref()) {
            state.maps.latest_numbers.remove_tuple(&[info.assignment.origin.0]);
            self.forget_name(info.owner, &info.name);
        }
    }
}

fn is_terminal(end: Option<&End>) -> bool {
    matches!(end, Some(End { continuation: Continuation::Terminal(_), .. }))
}
