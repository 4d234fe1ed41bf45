//! One delegation's applied state.

mod keys;
mod late_fees;

use leasehold_protocol::limits::{DELEGATED_RECORD_BYTES, MAX_RESULT_BYTES};
use leasehold_protocol::wire::{SlotClaim, SlotGrant, Snapshot};
use leasehold_protocol::{
    Budget, DelegationNumber, Ending, Error, Grant, KeyList, KeyPreamble, KeyTable, LogEntry,
    Origin, RecordCredit, RecordIndex, RecordSet, Sequence, SlotIndex, TransactionEntry,
    check_limit, iterate_credits,
};
use serde::{Deserialize, Serialize};

use self::keys::KeyState;
use crate::slots::Slots;
use crate::version::CompactVersion;
use crate::{Constraints, Slot, SlotPosition, Transition};

/// The records and writer slots of one delegation.
///
/// A method that changes them returns the [`LogEntry`] of that change, and releases nothing: the
/// caller decides when clients and the ledger learn of it. An equal machine that replays the
/// entries in order stays equal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelegationMachine {
    number: DelegationNumber,
    sequence: Sequence,
    /// The number of the last applied tick, or 0.
    last_tick: u64,
    keys: KeyTable,
    /// Both have one element per key. The version of an absent record has no meaning.
    records: RecordSet,
    versions: Box<[CompactVersion]>,
    slots: Slots,
    /// Once set, no transaction applies, and the next checkpoint is the last.
    ending: Option<Box<Ending>>,
    /// What the named keys and the pending releases add to the size of the values.
    key_bytes: u32,
    /// The keys' charge beyond `key_bytes`.
    overhead_bytes: u32,
    key_state: Option<Box<KeyState>>,
    /// The number and the sequence of the last upgrade of its program in this delegation.
    last_upgrade: Option<Box<(u32, Sequence)>>,
    /// Its program's view of presence, with one bit per slot.
    connected_slots: u64,
    /// A checkpoint with at least this sequence has that view.
    presence_sequence: Sequence,
}

/// The source of a transaction.
#[derive(Clone, Copy, Debug)]
pub enum Writer {
    Slot(SlotPosition),
    /// The delegation's program, which this slot has called.
    Call(SlotPosition),
    /// The timer of the delegation's program.
    Timer,
    /// The migration of a new program.
    Upgrade,
    /// The program's handler for this change of its view of presence.
    Presence {
        slot: SlotIndex,
        is_connected: bool,
    },
}

impl From<SlotPosition> for Writer {
    #[inline(always)]
    fn from(slot: SlotPosition) -> Self {
        Self::Slot(slot)
    }
}

/// A writer's transaction.
#[derive(Clone, Copy, Debug)]
pub struct Submission<'a> {
    /// Must be the slot's count plus 1, or above the timer's last tick or the last upgrade. A change
    /// of presence has no number.
    pub number: u64,
    pub operations: &'a [u8],
    /// Makes this transaction the last.
    pub result: Option<&'a [u8]>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DelegationSize {
    /// See [`DelegationMachine::get_byte_count`].
    pub byte_count: usize,
    /// What the ledger charges to a quota for the same records.
    pub charged_bytes: usize,
}

impl DelegationSize {
    #[inline]
    fn new(byte_count: usize, overhead_bytes: usize) -> Self {
        Self { byte_count, charged_bytes: byte_count + overhead_bytes }
    }

    /// Checks that a checkpoint fits a block, after a transaction has changed `old` into this size.
    /// `final_operations` are those of a transaction that finishes the delegation.
    #[inline(always)]
    pub fn check_limits(
        self,
        old: Self,
        budget: &Budget,
        final_operations: Option<&[u8]>,
    ) -> Result<(), Error> {
        if let Some(operations) = final_operations {
            check_final_size(budget, self.byte_count.max(old.byte_count), operations)?;
        }
        if self.byte_count > old.byte_count {
            let max_bytes = budget.get_max_delegation_bytes();
            check_limit("the total size of the records in bytes", self.byte_count, max_bytes)?;
        }
        Ok(())
    }
}

#[inline(never)]
fn check_final_size(budget: &Budget, value_bytes: usize, transaction: &[u8]) -> Result<(), Error> {
    let (_, operations) = KeyPreamble::split(transaction)?;
    let credit_bytes = iterate_credits(operations).map(RecordCredit::count_max_bytes).sum();
    match iterate_credits(operations).count() {
        0 => Ok(()),
        credit_count => budget.check_final_credits(value_bytes, credit_bytes, credit_count),
    }
}

/// Returns what the ledger charges to a quota for the records of `keys`, besides their values.
pub fn count_key_charge(keys: &KeyList) -> usize {
    2 * keys.get_text_bytes() + DELEGATED_RECORD_BYTES * keys.len()
}

#[derive(Clone, Copy, Debug)]
pub struct Applied<'a> {
    pub entry: TransactionEntry<'a>,
    pub write_count: usize,
}

impl DelegationMachine {
    pub fn new(grant: &Grant) -> Self {
        let versions = grant.versions.iter().copied().map(CompactVersion::from_grant);
        let mut machine = Self {
            number: grant.assignment.number,
            sequence: grant.sequence,
            last_tick: grant.last_tick,
            keys: grant.keys.clone(),
            records: grant.records.to_compact(),
            versions: versions.collect(),
            slots: Slots::new(&grant.slots, grant.sequence),
            ending: None,
            key_bytes: 0,
            overhead_bytes: 0,
            key_state: None,
            last_upgrade: None,
            connected_slots: grant.connected_slots,
            presence_sequence: Sequence::ZERO,
        };
        if !grant.temporary.is_empty() {
            machine.key_state.get_or_insert_default().temporary = grant.temporary.clone();
        }
        machine.add_refund_sources(grant.refund_sources.clone());
        let get_key = |&index| grant.keys.get_keys().get_key(index).to_owned();
        machine.add_deposit_targets(grant.deposit_targets.iter().map(get_key).collect());
        machine.count_key_bytes();
        machine
    }

    #[inline]
    pub fn get_number(&self) -> DelegationNumber {
        self.number
    }

    /// Continues as the successor that a recovery has reserved. The machine must apply nothing more,
    /// because the versions of its records would be that successor's.
    pub fn set_number(&mut self, number: DelegationNumber) {
        self.number = number;
    }

    #[inline]
    pub fn get_sequence(&self) -> Sequence {
        self.sequence
    }

    #[inline]
    pub fn get_last_tick(&self) -> u64 {
        self.last_tick
    }

    /// Returns the number and the sequence of the last upgrade in this delegation.
    pub fn get_last_upgrade(&self) -> Option<(u32, Sequence)> {
        self.last_upgrade.as_deref().copied()
    }

    #[inline]
    pub fn get_connected_slots(&self) -> u64 {
        self.connected_slots
    }

    /// Returns the view of presence, if the checkpoint at `committed_sequence` may lack it.
    pub fn find_uncommitted_presence(&self, committed_sequence: Sequence) -> Option<u64> {
        (committed_sequence < self.presence_sequence).then_some(self.connected_slots)
    }

    /// Changes the view of presence without a transaction.
    pub fn set_presence(&mut self, slot: SlotIndex, is_connected: bool) -> LogEntry<'static> {
        let bit = 1u64.unbounded_shl(slot.into());
        self.connected_slots = self.connected_slots & !bit | if is_connected { bit } else { 0 };
        self.presence_sequence = self.sequence + 1;
        LogEntry::Presence { slot, is_connected }
    }

    #[inline]
    pub fn get_keys(&self) -> &KeyTable {
        &self.keys
    }

    #[inline]
    pub fn get_records(&self) -> &RecordSet {
        &self.records
    }

    /// Returns the size that the delegation's limit applies to: what a checkpoint may have to carry.
    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.records.get_value_bytes() + self.key_bytes as usize
    }

    #[inline]
    pub fn get_size(&self) -> DelegationSize {
        DelegationSize::new(self.get_byte_count(), self.overhead_bytes as usize)
    }

    /// Returns the memory that a transaction writes besides the values, for prefetching.
    #[inline]
    pub fn get_version_buffer(&self) -> &[impl Sized] {
        &self.versions
    }

    /// Returns the slots in the order of their [`SlotPosition`].
    #[inline]
    pub fn get_slots(&self) -> &[Slot] {
        self.slots.as_slice()
    }

    pub fn find_slot(&self, slot: SlotIndex) -> Option<SlotPosition> {
        self.slots.find_position(slot)
    }

    pub fn get_ending(&self) -> Option<&Ending> {
        self.ending.as_deref()
    }

    pub fn take_snapshot(&self) -> Snapshot {
        let versions = self.versions.iter().map(|version| version.to_version(self.number));
        let (keys, records) = (self.keys.clone(), self.records.clone());
        Snapshot { sequence: self.sequence, keys, records, versions: versions.collect() }
    }

    /// Checks that the writer's transaction `number` may be the next, whatever it contains.
    #[inline(always)]
    pub fn check_order(&self, writer: impl Into<Writer>, number: u64) -> Result<(), Error> {
        let expected = match writer.into() {
            Writer::Slot(slot) | Writer::Call(slot) => {
                self.get_slots()[usize::from(slot)].get_count() + 1
            }
            Writer::Timer => number.max(self.last_tick + 1),
            Writer::Presence { .. } => number,
            Writer::Upgrade => {
                number.max(self.get_last_upgrade().map_or(0, |(last, _)| u64::from(last)) + 1)
            }
        };
        if number != expected {
            Err(Error::OutOfOrder { expected })
        } else if self.ending.is_some() {
            Err(Error::Ending(self.number))
        } else {
            Ok(())
        }
    }

    /// Applies a transaction, or changes nothing. `check_size` receives the resulting
    /// [`get_size`](Self::get_size).
    #[inline(always)]
    pub fn apply_transaction<'a>(
        &mut self,
        transition: &'a mut Transition,
        writer: impl Into<Writer> + Copy,
        &Submission { number, operations, result }: &Submission<'a>,
        check_size: impl Fn(DelegationSize) -> Result<(), Error>,
    ) -> Result<Applied<'a>, Error> {
        self.check_order(writer, number)?;
        if let Some(result) = result {
            check_limit("the result's size in bytes", result.len(), MAX_RESULT_BYTES)?;
        }
        // A program has read the current values.
        if self.has_deposit_targets() && matches!(writer.into(), Writer::Slot(_)) {
            self.check_overwrites(operations)?;
        }
        // Only scalars enter and leave the branches. A struct would be copied through memory, and
        // that copy waits until all earlier stores have reached the cache.
        let (writes, credits, write_count) = if KeyPreamble::is_present(operations) {
            let submission = &Submission { number, operations, result };
            let Applied { entry, write_count } =
                self.apply_with_preamble(transition, writer.into(), submission, &check_size)?;
            (entry.writes, entry.credits, write_count)
        } else {
            let submission = &Submission { number, operations, result };
            self.apply_without_preamble(transition, writer.into(), submission, &check_size)?
        };
        let origin = match writer.into() {
            Writer::Slot(slot) | Writer::Call(slot) => {
                Origin::Slot { slot: self.get_slots()[usize::from(slot)].get_index(), number }
            }
            Writer::Timer => Origin::Timer { tick: number },
            Writer::Upgrade => Origin::Upgrade { number: number as u32 },
            Writer::Presence { slot, is_connected } => Origin::Presence { slot, is_connected },
        };
        let entry = TransactionEntry { sequence: self.sequence, origin, writes, result, credits };
        Ok(Applied { entry, write_count })
    }

    /// Returns the write set, the credits and the number of writes.
    #[inline(always)]
    fn apply_without_preamble<'a>(
        &mut self,
        transition: &'a mut Transition,
        writer: Writer,
        &Submission { number, operations, result }: &Submission<'a>,
        check_size: impl Fn(DelegationSize) -> Result<(), Error>,
    ) -> Result<(&'a [u8], &'a [u8], usize), Error> {
        let has_version = |index: RecordIndex, version| {
            self.versions[usize::from(index)].to_version(self.number) == version
        };
        let constraints = Constraints {
            keys: &self.keys,
            binding: None,
            has_version,
            check_size: |value_bytes| {
                check_size(DelegationSize::new(
                    value_bytes + self.key_bytes as usize,
                    self.overhead_bytes as usize,
                ))
            },
            allows_overlapping_transfers: false,
            allows_credits: result.is_some(),
            temporary: self.key_state.as_ref().map(|state| &state.temporary),
        };
        let changes = transition.apply_operations(&mut self.records, operations, &constraints)?;
        let sequence = self.sequence + 1;
        let (indexes, versions) = (changes.iterate_indexes(), &mut *self.versions);
        let write_count = indexes.len();
        for index in indexes {
            versions[usize::from(index)] = CompactVersion::from_sequence(sequence);
        }
        self.complete_transaction((writer, number), result, changes.credits);
        Ok((changes.write_set, changes.credits, write_count))
    }

    #[inline(always)]
    fn complete_transaction(
        &mut self,
        (writer, number): (Writer, u64),
        result: Option<&[u8]>,
        credits: &[u8],
    ) -> Origin {
        self.sequence += 1;
        if let Some(result) = result {
            self.stop_applying(Ending::new_finish(result, credits));
        }
        match writer {
            Writer::Slot(slot) | Writer::Call(slot) => {
                self.slots.count_transaction(slot, self.sequence)
            }
            Writer::Timer => {
                self.last_tick = number;
                Origin::Timer { tick: number }
            }
            Writer::Upgrade => {
                self.last_upgrade = Some(Box::new((number as u32, self.sequence)));
                Origin::Upgrade { number: number as u32 }
            }
            Writer::Presence { slot, is_connected } => {
                self.set_presence(slot, is_connected);
                self.presence_sequence = self.sequence;
                Origin::Presence { slot, is_connected }
            }
        }
    }

    /// Refuses all later transactions. It has no log entry, because the ledger's row also tells a
    /// replica of a timeout or a revocation, and a move or a program's failure concerns only this
    /// executor.
    pub fn stop_applying(&mut self, ending: Ending) {
        // A client has been told of a finish, and a timeout is terminal. Only a move yields.
        if matches!(self.get_ending(), None | Some(Ending::Moved | Ending::Rebalanced)) {
            self.ending = Some(Box::new(ending));
        }
    }

    /// Undoes `stop_applying` at a change of roles, so that both replicas have only the ending that
    /// their log implies. Returns whether a transaction finished the delegation.
    pub fn resume_applying(&mut self) -> bool {
        self.ending.take_if(|ending| {
            !matches!(**ending, Ending::Finished { .. } | Ending::FinishedWithCredits { .. })
        });
        self.ending.is_some()
    }

    /// Keeps one token's holder from using the epochs that the owner and other slots need. The
    /// slot's first `earlier_count` epochs were those of other players.
    pub fn check_epoch_reserve(
        &self,
        claim: &SlotClaim,
        earlier_count: usize,
    ) -> Result<(), Error> {
        self.slots.check_epoch_reserve(claim, earlier_count)
    }

    /// Makes the claimant the slot's holder.
    pub fn claim_slot(
        &mut self,
        claim: &SlotClaim,
    ) -> Result<(LogEntry<'static>, SlotPosition, SlotGrant), Error> {
        let (position, grant) = self.slots.claim_slot(claim, self.number, self.sequence)?;
        Ok((LogEntry::SlotClaimed(*claim), position, grant))
    }

    /// Offers the slot's epoch to its next holder.
    pub fn release_slot(&mut self, slot: SlotPosition) -> LogEntry<'static> {
        self.slots.release_slot(slot, self.number);
        LogEntry::SlotReleased(self.get_slots()[usize::from(slot)].get_index())
    }

    /// Makes the change that `entry` describes. After an error the machine must be discarded.
    #[inline]
    pub fn replay_entry(
        &mut self,
        transition: &mut Transition,
        entry: &LogEntry<'_>,
    ) -> Result<(), Error> {
        let create_error = |machine: &Self| {
            let Self { number, sequence, .. } = machine;
            Error::Invalid(format!("the entry does not follow sequence {sequence} of {number}"))
        };
        match *entry {
            LogEntry::Transaction(TransactionEntry {
                sequence,
                origin,
                writes,
                result,
                credits,
            }) => {
                let (writer, number) = match origin {
                    Origin::Slot { slot, number } => {
                        (self.find_slot(slot).map(Writer::Slot), number)
                    }
                    Origin::Timer { tick } => (Some(Writer::Timer), tick),
                    Origin::Upgrade { number } => (Some(Writer::Upgrade), number.into()),
                    Origin::Presence { slot, is_connected } => {
                        (Some(Writer::Presence { slot, is_connected }), 0)
                    }
                };
                let writer = writer.filter(|_| sequence == self.sequence + 1);
                let writer = writer.ok_or_else(|| create_error(self))?;
                self.check_order(writer, number)?;
                let version = CompactVersion::from_sequence(sequence);
                let rest = transition.replay_patch_runs(&mut self.records, &self.keys, writes);
                transition
                    .iterate_indexes()
                    .for_each(|index| self.versions[usize::from(index)] = version);
                if !rest.is_empty() {
                    self.replay_writes(rest, version)?;
                }
                self.complete_transaction((writer, number), result, credits);
            }
            LogEntry::Addition(entry) => self.replay_addition(&entry)?,
            LogEntry::KeysUnlocked(sequence) => _ = self.complete_releases(sequence),
            LogEntry::Presence { slot, is_connected } => _ = self.set_presence(slot, is_connected),
            LogEntry::SlotClaimed(claim) => _ = self.claim_slot(&claim)?,
            LogEntry::SlotReleased(slot) => {
                self.release_slot(self.find_slot(slot).ok_or_else(|| create_error(self))?);
            }
        }
        Ok(())
    }
}
