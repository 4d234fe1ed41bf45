//! Finds the entries that a block will read from the record store, and loads them in advance.
//!
//! All of it is a hint: an entry that it misses is read when it is needed, with the same result.

use std::collections::BTreeSet;

use bytes::Bytes;
use leasehold_protocol::limits::{MAX_DELEGATION_BYTES, MAX_KEY_BYTES, MAX_RECORDS};
use leasehold_protocol::{
    Block, Body, Checkpoint, Delegate, DelegationInfo, DelegationNumber, Height, KeyList,
    PrincipalId, SignedTransaction, iterate_credits,
};
use serde::{Deserialize, Serialize};

use crate::State;
use crate::delegation::Delegation;
use crate::store::{BYTES_PER_READ, StoredTable, encode_tuple};
use crate::tables::archive::ARCHIVE;
use crate::tables::names::{NAMES, NameEntry, encode_name};
use crate::tables::tasks::Task;

/// `prefetch_cleanup` covers this many blocks, so each has at least one block time for its reads.
const CLEANUP_BLOCKS: u64 = 2;
/// An entry's bytes beside its value.
const MAX_HEADER_BYTES: usize = 64;
/// What a scan counts for each key that it passes, beside the value.
const SCANNED_KEY_BYTES: usize = 32;
/// The tasks in memory that can read from the store.
const READING_TASKS: [Task; 5] =
    [Task::Abandon, Task::Archive, Task::ForgetUsedNames, Task::Settle, Task::ApplyCredits];

/// Keys of the record store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadSet {
    /// Each is preceded by its length, a little-endian `u16`.
    keys: Vec<u8>,
    /// The records under these are read as well.
    prefixes: Vec<String>,
}

impl ReadSet {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.prefixes.is_empty()
    }

    pub fn has_prefixes(&self) -> bool {
        !self.prefixes.is_empty()
    }

    pub fn count_bytes(&self) -> usize {
        self.keys.len() + self.prefixes.iter().map(String::len).sum::<usize>()
    }

    pub fn append_reads(&mut self, other: &Self) {
        self.keys.extend_from_slice(&other.keys);
        self.prefixes.extend_from_slice(&other.prefixes);
    }

    /// Returns parts that have one prefix, or at most `max_count` keys.
    pub fn split_reads(&self, max_count: usize) -> Vec<Self> {
        let to_part = |prefix: &String| Self { keys: Vec::new(), prefixes: vec![prefix.clone()] };
        let mut parts = Vec::from_iter(self.prefixes.iter().map(to_part));
        for keys in Vec::from_iter(self.iterate_keys()).chunks(max_count) {
            parts.push_mut(Self::default()).add_keys(keys);
        }
        parts
    }

    fn add_keys(&mut self, keys: impl IntoIterator<Item = impl AsRef<[u8]>>) {
        for key in keys {
            let key = key.as_ref();
            if (1..=MAX_KEY_BYTES).contains(&key.len()) {
                self.keys.extend((key.len() as u16).to_le_bytes());
                self.keys.extend_from_slice(key);
            }
        }
    }

    fn iterate_keys(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.keys[..];
        std::iter::from_fn(move || {
            let (&length, tail) = rest.split_first_chunk()?;
            let key;
            (key, rest) = tail.split_at_checked(u16::from_le_bytes(length).into())?;
            Some(key)
        })
    }
}

/// Collects the reads of transactions. `add_transaction` uses only the tables in memory.
struct ReadCollector<'a> {
    state: &'a State,
    reads: ReadSet,
}

impl<'a> ReadCollector<'a> {
    fn add_transaction(&mut self, signed: &SignedTransaction) {
        let body = &signed.transaction.body;
        match body {
            Body::Write { keys, operations } => self.add_change(&[keys], operations),
            Body::Delegate(_) | Body::DelegateBatch(_) => {
                let Some(owner) = self.state.find_principal(&signed.transaction.signer) else {
                    return;
                };
                let principal = self.state.get_principal(owner);
                // Execution refuses any other request before it reads.
                let is_permitted = |request: &&Delegate| {
                    request
                        .keys
                        .iter()
                        .chain(request.prefixes.iter())
                        .all(|key| principal.may_write(key))
                };
                for request in body.get_delegates().iter().filter(is_permitted) {
                    self.add_name(owner, &request.name);
                    self.add_change(&[&request.keys, &request.unlocked_keys], &request.operations);
                    self.reads.prefixes.extend(request.prefixes.iter().map(str::to_owned));
                }
            }
            Body::AddKeys(request) => {
                self.add_change(&[&request.keys], &request.operations);
                // A transfer to a record of the delegation is a deposit, which follows remainders.
                request.unlocked_keys.iter().for_each(|key| self.add_credit(key));
                if let Some(row) = self.find_row(request.delegation) {
                    self.add_name(row.lineage.owner, &row.lineage.name);
                }
            }
            Body::Commit(commit) => {
                let changes_keys = |checkpoint: &&Checkpoint| {
                    checkpoint.ending.is_some() || checkpoint.key_changes.is_some()
                };
                for checkpoint in commit.checkpoints.iter().filter(changes_keys) {
                    self.add_change(&[], checkpoint.get_credits());
                    self.add_settlement(checkpoint.delegation);
                }
            }
            Body::Close(numbers) => numbers.iter().for_each(|&number| self.add_settlement(number)),
            Body::Revoke(delegations)
            | Body::Resume { delegations, .. }
            | Body::ReplaceProgram { delegations, .. } => {
                delegations.iter().for_each(|&number| _ = self.find_row(number));
            }
            Body::Extend(extensions) => {
                extensions.iter().for_each(|&(number, _)| _ = self.find_row(number));
            }
            Body::CloseSlots { delegation, .. } => _ = self.find_row(*delegation),
            _ => {}
        }
    }

    fn add_change(&mut self, key_lists: &[&KeyList], operations: &[u8]) {
        self.reads.add_keys(key_lists.iter().flat_map(|keys| keys.iter()));
        iterate_credits(operations).for_each(|credit| self.add_credit(credit.target));
    }

    fn add_credit(&mut self, target: &str) {
        let resolved = Some(self.state.resolve_credit_target(target)).filter(|&key| key != target);
        self.reads.add_keys([target].into_iter().chain(resolved));
    }

    fn add_name(&mut self, owner: PrincipalId, name: &str) {
        let (key, tables) =
            (encode_name(owner, name), [StoredTable::Names, StoredTable::UsedNames]);
        self.reads.add_keys(tables.map(|table| table.encode_raw_key(&key)));
    }

    /// Adds what the outcome of a delegation pays to and unlocks.
    fn add_settlement(&mut self, number: DelegationNumber) {
        let (state, Some(row)) = (self.state, self.find_row(number)) else { return };
        let pending = state.list_pending_payments(row.into());
        let refunds = state.list_refunds(row.into());
        refunds.iter().for_each(|refund| self.add_credit(&refund.target));
        pending.iter().flat_map(|payments| &payments.deposits).for_each(|deposit| {
            self.add_credit(&deposit.source);
        });
        let remainders = &row.lineage.temporary.remainders;
        remainders.iter().for_each(|remainder| self.add_credit(&remainder.target));
        // The locks are in memory, except in the first minutes after a start.
        let first_key = row.lineage.iterate_keys().next();
        if first_key.is_some_and(|key| !state.maps.records.is_in_memory(key.as_bytes())) {
            self.reads.add_keys(row.lineage.iterate_keys());
        }
    }

    /// A request for an ended delegation or a known name continues with the latest of that name.
    fn add_latest_delegation(&mut self, raw_key: &[u8]) {
        let origin = match StoredTable::from_raw_key(raw_key) {
            Some(StoredTable::Archive) => {
                let info: Option<DelegationInfo> = self.state.find_stored(&ARCHIVE, &raw_key[1..]);
                info.iter().for_each(|info| self.add_name(info.owner, &info.name));
                info.map(|info| info.assignment.origin)
            }
            Some(StoredTable::Names) => {
                self.state.find_stored(&NAMES, &raw_key[1..]).map(|entry: NameEntry| entry.origin)
            }
            _ => None,
        };
        if let Some(origin) = origin {
            self.find_row(self.state.find_latest_number(origin));
        }
    }

    /// A write or a lock first abandons and settles an ended delegation that holds its key.
    fn add_conflicts<'k>(&mut self, keys: impl Iterator<Item = &'k [u8]>, prefixes: &[String]) {
        let state = self.state;
        let views = state.read_views(keys.filter_map(|key| str::from_utf8(key).ok()));
        let owners = prefixes.iter().flat_map(|prefix| state.iterate_overlapping_owners(prefix));
        let holders = views.iter().filter_map(|view| view.holder).chain(owners);
        let ended_holders = holders.filter(|row| row.is_resumable() || state.has_due_refunds(row));
        for number in BTreeSet::from_iter(ended_holders.map(Delegation::get_number)) {
            self.add_settlement(number);
        }
    }

    /// Adds the summary of the delegation if it has no row, and that of its origin.
    fn find_row(&mut self, number: DelegationNumber) -> Option<&'a Delegation> {
        let row = self.state.find_delegation(number);
        let origin = row.map_or(number, |row| row.assignment.origin);
        if self.state.find_delegation(origin).is_none() {
            self.reads.add_keys([StoredTable::Archive.encode_raw_key(&encode_tuple(&[origin.0]))]);
        }
        row
    }
}

impl State {
    /// Whether a read can wait for a disk.
    pub fn has_durable_store(&self) -> bool {
        self.maps.records.is_durable()
    }

    /// Returns what `transactions` will probably read, or nothing if the store is in memory. It
    /// does not read the store itself.
    pub fn list_reads<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a SignedTransaction>,
    ) -> ReadSet {
        let mut collector = ReadCollector { state: self, reads: ReadSet::default() };
        if self.has_durable_store() {
            transactions.into_iter().for_each(|signed| collector.add_transaction(signed));
        }
        collector.reads
    }

    /// Returns about `max_count` locks of the delegations from `start` on, and the number with
    /// which to continue. A start leaves them all on disk.
    pub fn list_locks(
        &self,
        start: DelegationNumber,
        max_count: usize,
    ) -> (ReadSet, Option<DelegationNumber>) {
        let (mut reads, mut key_count) = (ReadSet::default(), 0);
        for row in self.delegations.iterate_rows_from(start.0) {
            if key_count >= max_count {
                return (reads, Some(row.get_number()));
            }
            key_count += 1 + row.lineage.count_keys();
            reads.add_keys(row.lineage.iterate_keys());
        }
        (reads, None)
    }

    /// Adds the keys that a claim of `prefix` loads to `reads`, and returns the bytes of the scan.
    ///
    /// A claim of more than a delegation's bytes almost always fails. Its scan still warms the
    /// file cache, but its values would only evict those of other transactions.
    fn scan_prefix(&self, prefix: &str, reads: &mut ReadSet) -> usize {
        let (mut record_count, mut value_bytes, mut key_count) = (0, 0, 0);
        for change in self.maps.records.iterate_prefix(prefix.as_bytes(), &[]) {
            key_count += change.count_scanned_keys();
            let Some(value) = change.get_value() else { continue };
            (record_count, value_bytes) = (record_count + 1, value_bytes + value.len());
            if value_bytes <= MAX_DELEGATION_BYTES + record_count * MAX_HEADER_BYTES {
                reads.add_keys([change.get_key()]);
            }
            if record_count == MAX_RECORDS {
                break;
            }
        }
        value_bytes + key_count * SCANNED_KEY_BYTES
    }

    /// Waits for the store. Returns the number of entries that it has read from there, plus one for
    /// each `BYTES_PER_READ`.
    pub fn prefetch_reads(&self, reads: &ReadSet) -> usize {
        let (records, mut claimed) = (&self.maps.records, ReadSet::default());
        let scanned_bytes: usize =
            reads.prefixes.iter().map(|prefix| self.scan_prefix(prefix, &mut claimed)).sum();
        let keys = || reads.iterate_keys().chain(claimed.iterate_keys());
        let read_count = scanned_bytes / BYTES_PER_READ + records.load_keys(keys());
        let mut collector = ReadCollector { state: self, reads: ReadSet::default() };
        reads.iterate_keys().for_each(|raw_key| collector.add_latest_delegation(raw_key));
        let has_tasks = |task| self.maps.tasks.has_due_task(task, Height(u64::MAX - 1));
        if has_tasks(Task::Abandon) || has_tasks(Task::Settle) {
            collector.add_conflicts(keys(), &reads.prefixes);
        }
        read_count + records.load_keys(collector.reads.iterate_keys())
    }

    /// Reads together the keys of `transactions` that no earlier prefetch has loaded.
    pub(super) fn prefetch_transactions<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a SignedTransaction>,
    ) {
        self.maps.records.load_keys(self.list_reads(transactions).iterate_keys());
    }

    /// Loads what a block that follows soon will probably read, and what the next cleanup will.
    pub fn prefetch_block(&self, block: &Block) {
        let decode = |encoding: &Bytes| {
            SignedTransaction::decode_logged(encoding.clone(), block.version).ok()
        };
        self.prefetch_transactions(&Vec::from_iter(block.transactions.iter().filter_map(decode)));
        if self.has_cleanup_reads() {
            self.prefetch_cleanup();
        }
    }

    /// Whether `prefetch_cleanup` may read from a disk.
    pub fn has_cleanup_reads(&self) -> bool {
        let height = self.get_height() + CLEANUP_BLOCKS;
        self.has_durable_store()
            && (self.maps.records.get_tables().has_due_task(height)
                || READING_TASKS.iter().any(|&task| self.maps.tasks.has_due_task(task, height)))
    }

    /// Loads what the queued payments and the cleanup of the next blocks read, by running them on
    /// a copy of this state. So it needs no list of what each task reads.
    pub fn prefetch_cleanup(&self) {
        let mut state = self.clone();
        for _ in 0..CLEANUP_BLOCKS {
            let Some(version) = state.find_next_block_version() else { return };
            let mut block = state.begin_versioned_block(version);
            block.run_deferred_work();
            state = block.state;
        }
    }
}
