//! Retention: the tasks that a block runs once they are due, within a quota.
//!
//! Work is counted in units of one task, one key or one KiB of values. A block's quota is
//! `BASE_QUOTA` plus an upper bound of all the work that its own transactions will ever cause. So
//! while any task is overdue, the outstanding work falls by at least `BASE_QUOTA` per block under
//! any load, and a block's cleanup never takes much longer than its transactions did.

use leasehold_protocol::{AbandonCause, DelegationNumber, EndReason, Height, SignedTransaction};

use super::PendingBlock;
use crate::delegation::Delegation;
use crate::records::{RecordWrite, decode_lock};
use crate::tables::archive::is_terminal;
use crate::tables::tasks::Task;

/// About 2 ms of work, and the keys of 200 matches a second. A low memory limit lowers it.
const BASE_QUOTA: usize = 4096;
const UNIT_BYTES: usize = 1024;
/// The entries that one task removes from a range.
const ENTRIES_PER_TASK: usize = 64;
/// A delegation causes at most one task of each kind other than `ForgetReceipt`.
pub(super) const DELEGATION_WORK: usize = 4;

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

impl PendingBlock {
    pub(super) fn schedule_task(&mut self, task: Task, due_height: Height, subject: &[u8]) {
        self.state.maps.tasks.schedule_task(task, due_height, subject);
    }

    pub(super) fn take_due_task(&mut self, task: Task) -> Option<Vec<u8>> {
        self.state.maps.tasks.take_due_task(task, self.state.header.height)
    }

    /// Returns `entry_count`, which the task has removed, and repeats the task if more may remain.
    fn continue_removal(&mut self, task: Task, subject: &[u8], entry_count: usize) -> usize {
        if entry_count == ENTRIES_PER_TASK {
            self.schedule_task(task, self.get_height(), subject);
        }
        entry_count
    }

    pub(super) fn run_cleanup(&mut self) {
        let mut quota = self.state.limit_page_quota(BASE_QUOTA) + self.created_work;
        for task in Task::ALL.into_iter().take_while(|task| !matches!(task, Task::Settle)) {
            if task.is_stored() {
                // One scan finds them all. None has work beyond its unit, or schedules another.
                for subject in self.state.take_stored_tasks(task, quota) {
                    quota -= 1 + self.run_task(task, &subject);
                }
            }
            while quota > 0
                && let Some(subject) = self.take_due_task(task)
            {
                let work = self.meter_payments(|block| block.run_task(task, &subject));
                quota = quota.saturating_sub(1 + work);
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
                let row = self.get_row(get_number());
                if row.is_resumable() {
                    let has_failed =
                        row.end.as_ref().is_some_and(|end| end.reason == EndReason::ProgramFailed);
                    let message = row.get_program_error().filter(|_| has_failed).map(str::to_owned);
                    let cause =
                        message.map_or(AbandonCause::NotResumed, AbandonCause::ProgramFailed);
                    self.abandon_delegation(get_number(), cause);
                }
                self.end_withholding(get_number());
                self.schedule_task(Task::Archive, self.get_height(), subject);
                // Those of its refunds and held credits.
                return self.log.writes.len() - write_count;
            }
            // Its refunds need the row.
            Task::Archive if self.state.has_due_refunds(&self.get_row(get_number())) => {
                self.schedule_task(task, self.get_height() + 1, subject);
            }
            Task::Archive => return self.archive_delegation(get_number()),
            Task::ForgetReceipt => self.state.forget_receipt(subject),
            Task::ForgetOutcome => self.state.forget_outcome(subject),
            Task::ForgetDelegation => self.state.forget_delegation(get_number()),
            Task::ForgetUsedNames => {
                let entry_count = self.state.forget_used_names(subject, ENTRIES_PER_TASK);
                return self.continue_removal(task, subject, entry_count);
            }
            Task::ForgetAdditions => {
                let entry_count = self.state.forget_additions(subject, ENTRIES_PER_TASK);
                return self.continue_removal(task, subject, entry_count);
            }
            Task::Settle | Task::ApplyCredits => unreachable!("the cleanup skips settlements"),
        }
        0
    }

    fn archive_delegation(&mut self, number: DelegationNumber) -> usize {
        let row = self.state.archive_row(number);
        if !is_terminal(row.end.as_ref()) {
            return 0;
        }
        let mut cursor = self.state.maps.records.create_cursor();
        cursor.prefetch_keys(row.iterate_records().map(|(key, ..)| key.as_bytes()));
        let payer = Some(row.lineage.owner);
        let still_held = row.iterate_records().filter_map(|(key, value, version)| {
            let (origin, _) = decode_lock(cursor.find_entry(key.as_bytes())?.get_value())?;
            let value = value.filter(|_| !row.has_deleted(key));
            (origin == row.assignment.origin).then_some(RecordWrite { key, value, version, payer })
        });
        let still_held: Vec<_> = still_held.collect();
        drop(cursor);
        self.state.store_records(&still_held);
        count_release_work(&row)
    }
}
