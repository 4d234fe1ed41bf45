//! What the executor keeps per delegation.

use std::collections::BTreeMap;

use leasehold_machine::{DelegationMachine, SlotPosition};
use leasehold_protocol::prefetch::{prefetch_memory, prefetch_range};
use leasehold_protocol::wire::TimerPosition;
use leasehold_protocol::{
    Assignment, Ending, HOST_FAILURE_PREFIX, Height, KeyChanges, PrincipalId, ProgramStatus,
    ProgramTerms, RecoveryOffer, SlotGenerations, SlotIndex, Terms, Time, UpgradeResult,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::capacity::{Usage, count_credit_charge};
use super::code_key::CodeKey;
use super::committed::CommittedState;
use super::ids::{ChannelAddress, GateIndex, GateMember};
use super::prefetch::prefetch_record_pages;
use super::presence::SlotPresence;
use super::recorder::Recorder;
use super::timer::{LedgerClock, Timer};
use super::update_log::{SlotReset, UpdateLog};

/// The cost of a snapshot without records, in bytes of other work.
const SNAPSHOT_BYTES: usize = 512;
/// A record's version and position on the ledger.
const RECORD_HEADER_BYTES: usize = 16;
/// What the ledger counts for a client's change of one key, beside its text.
const KEY_CHANGE_BYTES: usize = 256;

/// The program of a delegation's terms, and during an upgrade the previous one.
pub(in crate::engine) type ProgramKeys = [Option<CodeKey>; 2];

/// What a standby keeps of a delegation. The ledger tells it the rest at a promotion.
#[derive(Serialize, Deserialize)]
pub(in crate::engine) struct MemberState<Machine = DelegationMachine> {
    pub machine: Machine,
    pub assignment: Assignment,
    pub owner: PrincipalId,
    /// The standby compiles them ahead of a promotion.
    pub programs: ProgramKeys,
    pub timer: Option<TimerPosition>,
    /// A standby that gets a copy starts an empty log.
    pub has_update_log: bool,
    /// Their tokens may continue from that log's start.
    pub subscribed_resets: Vec<SlotReset>,
    /// The clock and the slots' generations of a recorded delegation, whose standby starts a recorder
    /// with the copy.
    pub recording: Option<(u64, SlotGenerations)>,
    #[serde(skip)]
    pub update_log: Option<Box<UpdateLog>>,
}

/// The fields that every transaction uses come first, and only they are prefetched.
#[repr(C)]
pub(in crate::engine) struct Delegation {
    pub machine: DelegationMachine,
    pub changes: ChangeMeter,
    /// Stands for its load: the size of its transactions, halved at each checkpoint.
    pub recent_work: u64,
    /// `None` unless the delegation asked for a standby.
    pub gate_member: Option<GateMember>,
    /// Present while it has subscribers, and for a while after that.
    pub update_log: Option<Box<UpdateLog>>,
    /// A subset of `channels`.
    pub subscribers: Vec<ChannelAddress>,
    pub committed: CommittedState,
    pub channels: SmallVec<[ChannelAddress; 1]>,
    pub assignment: Assignment,
    pub owner: PrincipalId,
    pub terms: Terms,
    pub timer: Option<Timer>,
    /// Why its program's ticks are not applied. Each checkpoint reports it.
    pub program_error: Option<Box<str>>,
    /// Each checkpoint reports it, until the terms show that the ledger has it.
    pub failed_upgrade: Option<Box<UpgradeResult>>,
    /// Its size when it started here.
    pub granted_bytes: u32,
    /// It started from this executor's replica.
    pub is_promoted: bool,
    /// Only an automatic revoke has stopped it, so it continues if that is withdrawn.
    pub is_suspended: bool,
    /// It has a fault that the return of its writers does not mend.
    pub is_revoke_required: bool,
    /// Its last checkpoint was a final one.
    pub has_sent_final: bool,
    /// Present if it has reverted, and only waits for the checkpoint of its recovery.
    pub offer: Option<Box<RecoveryOffer>>,
    /// That of its final checkpoint, if it is moved.
    pub move_ending: Ending,
    /// When it started here.
    pub start_time: Time,
    /// The result of `count_slot_transactions` then.
    pub(super) initial_transaction_count: u64,
    pub(super) serial: u64,
    /// The last contact on a writer's channel that has since closed.
    pub former_writer_contact: Time,
    /// When a writer last released its slot.
    pub release_time: Time,
    /// The slots whose holder's open waits for its fence to commit, with the height of its last retry.
    pub waiting_slots: BTreeMap<SlotIndex, Height>,
    /// The epochs that each slot had at its last reset on this executor.
    pub reset_epoch_counts: BTreeMap<SlotIndex, usize>,
    pub presence: SlotPresence,
}

fn count_slot_transactions(machine: &DelegationMachine) -> u64 {
    machine.get_slots().iter().map(|slot| slot.get_count()).sum()
}

impl Delegation {
    pub fn new(
        machine: DelegationMachine,
        committed: CommittedState,
        (assignment, owner): (Assignment, PrincipalId),
        terms: Terms,
        timer: Option<Timer>,
    ) -> Self {
        let value_bytes = machine.get_byte_count() as u32;
        Self {
            initial_transaction_count: count_slot_transactions(&machine),
            machine,
            committed,
            changes: ChangeMeter { snapshot_bytes: value_bytes, ..ChangeMeter::default() },
            recent_work: 0,
            gate_member: None,
            update_log: None,
            subscribers: Vec::new(),
            channels: SmallVec::new(),
            assignment,
            owner,
            terms,
            timer,
            program_error: None,
            failed_upgrade: None,
            granted_bytes: value_bytes,
            is_promoted: false,
            is_suspended: false,
            is_revoke_required: false,
            has_sent_final: false,
            offer: None,
            move_ending: Ending::Moved,
            start_time: Time::ZERO,
            serial: 0,
            former_writer_contact: Time::ZERO,
            release_time: Time::ZERO,
            waiting_slots: BTreeMap::new(),
            reset_epoch_counts: BTreeMap::new(),
            presence: SlotPresence::default(),
        }
    }

    /// Whether this executor has applied a client's transaction to it.
    pub fn has_served_writer(&self) -> bool {
        count_slot_transactions(&self.machine) > self.initial_transaction_count
    }

    pub fn to_member_state(&self, now: Time) -> MemberState<&DelegationMachine> {
        MemberState {
            machine: &self.machine,
            assignment: self.assignment,
            owner: self.owner,
            programs: self.list_programs(),
            has_update_log: self.update_log.is_some(),
            subscribed_resets: (self.update_log.as_ref())
                .map_or_else(Vec::new, |log| log.list_subscribed_resets()),
            recording: (self.update_log.as_ref())
                .and_then(|log| log.recorder.as_ref())
                .map(|recorder| (recorder.read_clock_ms(now), self.terms.slot_generations.clone())),
            update_log: None,
            timer: self.timer.map(|timer| timer.to_position(now)),
        }
    }

    pub fn into_member_state(mut self, now: Time) -> MemberState {
        let MemberState { assignment, owner, programs, timer, .. } = self.to_member_state(now);
        self.machine.resume_applying();
        let (has_update_log, update_log) =
            (self.update_log.is_some(), self.update_log.map(|log| log.with_base(None)));
        MemberState {
            machine: self.machine,
            assignment,
            owner,
            programs,
            timer,
            has_update_log,
            subscribed_resets: Vec::new(),
            recording: None,
            update_log,
        }
    }

    #[inline]
    pub fn borrow_recorder(&mut self) -> Option<(&mut Recorder, &DelegationMachine)> {
        Some((self.update_log.as_mut()?.recorder.as_mut()?, &self.machine))
    }

    pub fn list_programs(&self) -> ProgramKeys {
        let Terms { program, upgrade, .. } = self.terms;
        let previous =
            program.zip(upgrade.previous).map(|(terms, hash)| ProgramTerms { hash, ..terms });
        [program, previous].map(|terms| terms.map(CodeKey::from))
    }

    pub fn to_program_status(&self, clock: LedgerClock) -> Option<Box<ProgramStatus>> {
        // A success follows from the log alone, so that no checkpoint has the migration without it.
        let success = (self.machine.get_last_upgrade())
            .filter(|&(_, sequence)| sequence > self.committed.get_sequence())
            .map(|(number, _)| UpgradeResult { number, error: None });
        let status = ProgramStatus {
            next_tick_ms: self.timer.and_then(|timer| timer.to_ledger_ms(clock)),
            error: self.program_error.as_deref().map(str::to_owned),
            upgrade: success.or_else(|| self.failed_upgrade.as_deref().cloned()),
            connected_slots: self.machine.find_uncommitted_presence(self.committed.get_sequence()),
        };
        (status != ProgramStatus::default()).then(|| Box::new(status))
    }

    /// Every block retries a waiting open, for as long as its connection exists.
    pub fn has_waiting_open(&self, slot: SlotIndex, height: Height) -> bool {
        self.waiting_slots.get(&slot).is_some_and(|&retry_height| height <= retry_height + 1)
    }

    #[inline]
    pub fn get_slot_index(&self, position: SlotPosition) -> SlotIndex {
        self.machine.get_slots()[usize::from(position)].get_index()
    }

    /// Returns the slots whose holder has fenced another one since the last committed checkpoint.
    pub fn iterate_uncommitted_fences(&self) -> impl Iterator<Item = SlotIndex> {
        self.machine.get_slots().iter().enumerate().filter_map(|(position, slot)| {
            let committed = self.committed.get_slot_progress(position);
            slot.has_uncommitted_fence(committed, &self.assignment).then(|| slot.get_index())
        })
    }

    /// Whether this executor cannot run its program, and so has dropped its timer and asked for a move.
    pub fn needs_other_host(&self) -> bool {
        self.program_error.as_ref().is_some_and(|error| error.starts_with(HOST_FAILURE_PREFIX))
    }

    pub fn require_revoke(&mut self) {
        (self.is_revoke_required, self.is_suspended) = (true, false);
    }

    pub fn get_gate(&self) -> Option<GateIndex> {
        self.gate_member.map(|membership| membership.gate)
    }

    #[inline]
    pub fn get_value_bytes(&self) -> usize {
        self.machine.get_byte_count()
    }

    /// Returns the size of what the ledger copies for the next checkpoint.
    pub fn count_copied_bytes(&self) -> usize {
        self.get_value_bytes().max(self.committed.get_value_bytes())
            + RECORD_HEADER_BYTES * self.machine.get_records().len()
    }

    /// Returns what `changes` add to that: a new table of keys, and entries in the ledger's change sets.
    pub fn count_copied_key_bytes(&self, changes: &KeyChanges) -> usize {
        let keys = self.machine.get_keys().get_keys();
        let table_bytes = keys.get_text_bytes() + size_of::<u32>() * keys.len();
        let change_bytes = KEY_CHANGE_BYTES + 2 * table_bytes / keys.len().max(1);
        table_bytes + change_bytes * (changes.removed.len() + changes.inserted.len())
    }

    #[inline]
    pub fn get_usage(&self) -> Usage {
        let credit_bytes = match self.machine.get_ending() {
            Some(Ending::FinishedWithCredits { credits, .. }) => count_credit_charge(credits),
            _ => 0,
        };
        Usage::new(self.machine.get_size(), credit_bytes, self.committed.get_charged_bytes())
    }

    /// Estimates the work of sending a snapshot, in bytes.
    pub fn count_snapshot_bytes(&self) -> usize {
        SNAPSHOT_BYTES
            + self.machine.get_keys().get_keys().get_text_bytes()
            + self.get_value_bytes()
            + size_of_val(self.machine.get_version_buffer())
    }

    #[inline(always)]
    pub fn prefetch_transaction_fields(&self) {
        let start = std::ptr::from_ref(self).cast::<u8>();
        prefetch_range(start, std::mem::offset_of!(Self, committed));
    }

    /// Starts translating the addresses that a checkpoint reads.
    pub fn prefetch_checkpoint_pages(&self) {
        prefetch_memory(self);
        prefetch_record_pages(self.machine.get_records());
        self.committed.prefetch_pages();
    }
}

/// Notices when the next checkpoint will be larger than the last one suggests, without encoding it.
#[derive(Default)]
pub(in crate::engine) struct ChangeMeter {
    /// The size of the largest write set since the last snapshot, plus 1. 0 if there was none.
    largest_write: u32,
    /// The same between the last two snapshots, which the last checkpoint's cost reflects.
    previous_largest_write: u32,
    /// The sum of the value lengths at the last snapshot.
    snapshot_bytes: u32,
}

impl ChangeMeter {
    /// Counts a transaction that left `value_bytes`. Returns the checkpoint bytes to expect at
    /// least, unless the transaction adds nothing to what earlier calls returned.
    #[inline(always)]
    pub fn record_transaction(&mut self, write_bytes: usize, value_bytes: usize) -> Option<u32> {
        let (write_size, value_bytes) = (write_bytes as u32 + 1, value_bytes as u32);
        if write_size <= self.largest_write && value_bytes <= self.snapshot_bytes {
            return None;
        }
        self.largest_write = self.largest_write.max(write_size);
        let excess = write_size.saturating_sub(self.previous_largest_write).min(value_bytes);
        Some(excess.max(value_bytes.saturating_sub(self.snapshot_bytes)))
    }

    pub fn record_snapshot(&mut self, value_bytes: usize) {
        self.previous_largest_write = std::mem::take(&mut self.largest_write);
        self.snapshot_bytes = value_bytes as u32;
    }
}
