//! The table of active delegations, with the schedule and the capacity that must agree with it.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use leasehold_machine::{
    Applied, DelegationMachine, DelegationSize, Submission, Transition, Writer, count_key_charge,
};
use leasehold_protocol::limits::{BLOCK_TIME, MAX_PROGRAM_ERROR_BYTES, count_blocks};
use leasehold_protocol::{
    AdditionEntry, AdditionGrant, Budget, DelegationNumber, Ending, Error, Grant, Height,
    KeyPreamble, LeaseId, LogEntry, PrincipalId, PromotedMember, SlotState, Terms, Time,
    check_credits, count_grant_bytes,
};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::capacity::{Capacity, Usage, count_credit_charge};
use super::committed::{CommittedState, PendingState};
use super::delegation::{Delegation, MemberState};
pub(in crate::engine) use super::ids::DelegationIndex;
use super::schedule::{Schedule, Urgency};
use super::timer::{LedgerClock, Timer};
use super::write_costs::count_milliwrites;

/// A delegation may have been idle since its last checkpoint, so no more than this, its checkpoint
/// interval or the executor's latest commit lag is assumed.
const MAX_INHERITED_AGE_BLOCKS: u64 = 10;

/// One stay of a delegation in the table. Whatever can outlast that stay refers to it by this.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::engine) struct Incarnation {
    pub index: DelegationIndex,
    serial: u64,
}

pub(in crate::engine) struct Delegations {
    table: Slab<Delegation>,
    indexes: FxHashMap<DelegationNumber, DelegationIndex>,
    last_serial: u64,
    /// The delegations that have not reached their `end_height`.
    end_heights: BTreeSet<(Height, DelegationIndex)>,
    pub schedule: Schedule,
    pub capacity: Capacity,
    pub clock: LedgerClock,
    /// Those of the keys that each owner may credit.
    pub write_prefixes: FxHashMap<PrincipalId, Vec<String>>,
    /// The results of `flush_recording`.
    pub due_recordings: Vec<DelegationNumber>,
    /// Replaced by the chain's before the first registration.
    budget: Budget,
}

/// The cost of an empty transaction, in bytes of operations.
const TRANSACTION_WORK: u64 = 256;

fn count_move_bytes(delegation: &Delegation) -> u64 {
    count_grant_bytes(delegation.machine.get_keys().get_keys(), delegation.get_value_bytes()).into()
}

/// Whether the last checkpoint of delegation `number` had only a fence of `slot`. Any other one
/// includes the epoch of the slot's holder.
fn is_fenced_alone(slot: &SlotState, number: DelegationNumber) -> bool {
    slot.rank.delegation == number && slot.rank.epoch as usize >= slot.epoch_starts.len()
}

impl Delegations {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            table: Slab::new(),
            indexes: FxHashMap::default(),
            last_serial: 0,
            end_heights: BTreeSet::new(),
            schedule: Schedule::default(),
            capacity: Capacity::new(capacity_bytes),
            clock: LedgerClock::default(),
            write_prefixes: FxHashMap::default(),
            due_recordings: Vec::new(),
            budget: Budget::default(),
        }
    }

    #[inline]
    pub fn get_budget(&self) -> Budget {
        self.budget
    }

    pub fn set_budget(&mut self, budget: Budget) {
        self.budget = budget;
        self.schedule.fence_milliwrites = count_milliwrites(&budget, 0, 1);
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    #[inline]
    pub fn get(&self, index: DelegationIndex) -> Option<&Delegation> {
        self.table.get(index)
    }

    pub fn find_index(&self, number: DelegationNumber) -> Option<DelegationIndex> {
        self.indexes.get(&number).copied()
    }

    pub fn list_indexes(&self) -> Vec<DelegationIndex> {
        self.table.iter().map(|(index, _)| index).collect()
    }

    pub fn get_incarnation(&self, index: DelegationIndex) -> Incarnation {
        Incarnation { index, serial: self.table[index].serial }
    }

    /// Returns `None` if the delegation has been removed since, even if it has returned.
    #[inline]
    pub fn find_incarnation(
        &self,
        Incarnation { index, serial }: Incarnation,
    ) -> Option<DelegationIndex> {
        self.get(index).is_some_and(|delegation| delegation.serial == serial).then_some(index)
    }

    pub fn insert_grant(&mut self, grant: Grant, terms: Terms, now: Time) -> DelegationIndex {
        let (machine, identity) = (DelegationMachine::new(&grant), (grant.assignment, grant.owner));
        let period = terms.program.and_then(|program| program.get_tick_period());
        let timer = period.map(|period| Timer::from_grant(period, &grant, self.clock, now));
        let committed = CommittedState::new(grant, &machine);
        let delegation = Delegation::new(machine, committed, identity, terms, timer);
        self.insert(Delegation { start_time: now, ..delegation })
    }

    /// Serves a standby's replica, in which the block at `height` promoted `lease`. It has no
    /// checkpoints until `install_base`.
    pub fn insert_promoted(
        &mut self,
        (mut state, timer): (MemberState, Option<Timer>),
        member: &PromotedMember,
        (lease, height): (LeaseId, Height),
        now: Time,
    ) -> DelegationIndex {
        state.assignment.lease = lease;
        let is_finished = state.machine.resume_applying();
        let is_changed = state.machine.get_sequence() > member.committed_sequence;
        let (committed, terms) =
            (CommittedState::from_promotion(member, &state.machine), member.notice.terms.clone());
        // The writers need time to arrive before a report of an unreachable executor counts.
        let index = self.insert(Delegation {
            former_writer_contact: now,
            is_promoted: true,
            update_log: state.update_log.map(|log| log.with_base(Some(&state.machine))),
            start_time: now,
            ..Delegation::new(
                state.machine,
                committed,
                (state.assignment, state.owner),
                terms,
                timer,
            )
        });
        self.capacity.promoted_bytes += u64::from(self.table[index].granted_bytes);
        self.schedule.set_awaiting_base(index, true);
        if is_changed {
            // The uncommitted transactions are at most as old as the last checkpoint.
            let interval = Duration::from_millis(member.notice.terms.checkpoint_interval_ms.into());
            let max_age = interval.max(self.schedule.latest_commit_lag);
            let block_count = (height.count_since(member.committed_height))
                .min(MAX_INHERITED_AGE_BLOCKS.max(count_blocks(max_age)));
            self.schedule.mark_changed(index, 0, now - BLOCK_TIME * block_count as u32);
        }
        if is_finished {
            self.schedule.raise_urgency(index, Urgency::Final);
        }
        index
    }

    /// Completes `insert_promoted` with the committed state. Returns `index`.
    pub fn install_base(
        &mut self,
        index: DelegationIndex,
        grant: Grant,
        now: Time,
    ) -> DelegationIndex {
        let delegation = &mut self.table[index];
        // The predecessor may have released or declined keys, which are waiting to be unlocked.
        if let Some((changes, _)) = delegation.machine.compare_keys(&grant.keys, grant.sequence)
            && (!changes.released.is_empty()
                || changes.addition_count > grant.keys.get_addition_count())
        {
            self.schedule.request_unlock(index, now);
        }
        // A fence alone commits no transaction, so `insert_promoted` has underestimated their age.
        if grant.slots.iter().any(|slot| is_fenced_alone(slot, grant.assignment.number)) {
            self.schedule.request_explicit(index, now);
        }
        if grant.connected_slots != delegation.machine.get_connected_slots() {
            self.schedule.mark_changed(index, 0, now);
        }
        let usage = delegation.get_usage();
        delegation.committed.install_base(grant, &delegation.machine);
        self.capacity.update_usage(delegation.owner, usage, delegation.get_usage());
        if delegation.iterate_uncommitted_fences().next().is_some() {
            self.schedule.request_fence_commit(index, now);
        }
        self.schedule.set_awaiting_base(index, false);
        index
    }

    fn insert(&mut self, delegation: Delegation) -> DelegationIndex {
        self.last_serial += 1;
        let index = self.table.insert(Delegation { serial: self.last_serial, ..delegation });
        let delegation = &self.table[index];
        self.indexes.insert(delegation.assignment.number, index);
        self.end_heights.insert((delegation.terms.end_height, index));
        self.capacity.update_usage(delegation.owner, Usage::default(), delegation.get_usage());
        let milliwrites = count_milliwrites(&self.budget, delegation.granted_bytes, 1);
        self.schedule.insert(index, &delegation.terms, milliwrites);
        index
    }

    /// The delegation's channels must be closed.
    pub fn remove(&mut self, index: DelegationIndex) -> Delegation {
        let delegation = self.table.remove(index);
        self.indexes.remove(&delegation.assignment.number);
        self.end_heights.remove(&(delegation.terms.end_height, index));
        self.capacity.update_usage(delegation.owner, delegation.get_usage(), Usage::default());
        if delegation.is_promoted {
            self.capacity.promoted_bytes -= u64::from(delegation.granted_bytes);
        }
        self.schedule.remove(index);
        delegation
    }

    pub fn set_terms(&mut self, index: DelegationIndex, terms: Terms) {
        if let Some((recorder, _)) = self.table[index].borrow_recorder() {
            recorder.set_slot_generations(&terms.slot_generations);
        }
        let Delegation { terms: previous, machine, reset_epoch_counts, .. } =
            &mut self.table[index];
        if self.end_heights.remove(&(previous.end_height, index)) {
            self.end_heights.insert((terms.end_height, index));
        }
        for slot in machine.get_slots() {
            let get_generation =
                |terms: &Terms| terms.slot_generations.get_generation(slot.get_index());
            if get_generation(previous) != get_generation(&terms) {
                reset_epoch_counts.insert(slot.get_index(), slot.get_progress().epoch_count);
            }
        }
        self.schedule.set_terms(index, &terms);
        *previous = terms;
    }

    #[inline(always)]
    pub fn borrow_for_writing(&mut self, index: DelegationIndex) -> DelegationWriter<'_> {
        let Self { table, schedule, capacity, budget, write_prefixes, .. } = self;
        DelegationWriter {
            delegation: &mut table[index],
            index,
            schedule,
            capacity,
            budget,
            write_prefixes,
        }
    }

    /// Applies or declines the delegation's next addition. Its caller waits for the checkpoint that
    /// covers it, because a successor of an earlier one could decide otherwise.
    pub fn apply_addition<'a>(
        &mut self,
        index: DelegationIndex,
        addition: &AdditionGrant,
        buffer: &'a mut Vec<u8>,
        now: Time,
    ) -> Option<AdditionEntry<'a>> {
        let delegation = &mut self.table[index];
        let (usage, max_bytes) = (delegation.get_usage(), self.budget.get_max_delegation_bytes());
        // An addition is announced once, and a suspended delegation may still need it.
        if delegation.is_suspended {
            delegation.machine.resume_applying();
        }
        let entry = delegation.machine.apply_addition(addition, max_bytes, buffer)?;
        if delegation.is_suspended {
            delegation.machine.stop_applying(Ending::Moved);
        }
        if !entry.writes.is_empty() {
            let added = &addition.addition;
            delegation
                .committed
                .record_addition(added.records.get_value_bytes() + count_key_charge(&added.keys));
        }
        self.capacity.update_usage(delegation.owner, usage, delegation.get_usage());
        self.schedule.request_unlock(index, now);
        Some(entry)
    }

    /// Stops applying to a delegation, and schedules its final checkpoint.
    pub fn end_delegation(&mut self, index: DelegationIndex, ending: Ending, urgency: Urgency) {
        self.table[index].machine.stop_applying(ending);
        self.table[index].is_suspended = false;
        self.schedule.raise_urgency(index, urgency);
        self.schedule.set_held(index, false);
    }

    /// As `end_delegation`, for an automatic revoke.
    pub fn suspend_delegation(&mut self, index: DelegationIndex) {
        let Delegation { machine, is_suspended, is_revoke_required, .. } = &mut self.table[index];
        *is_suspended |= machine.get_ending().is_none() && !*is_revoke_required;
        machine.stop_applying(Ending::Moved);
        self.schedule.raise_urgency(index, Urgency::Revoked);
    }

    /// Undoes `suspend_delegation`. A delegation that has another ending only loses its deadline.
    pub fn continue_delegation(&mut self, index: DelegationIndex) {
        let delegation = &mut self.table[index];
        let urgency = match std::mem::take(&mut delegation.is_suspended) {
            true if delegation.needs_other_host() => Urgency::Moved,
            true => {
                delegation.machine.resume_applying();
                Urgency::Periodic
            }
            false => Urgency::Final,
        };
        self.schedule.lower_urgency(index, urgency);
    }

    /// Keeps a delegation whose move has not stopped it yet, unless its program needs another host.
    pub fn cancel_move(&mut self, index: DelegationIndex) {
        let delegation = &self.table[index];
        if delegation.machine.get_ending().is_none() && !delegation.needs_other_host() {
            self.schedule.lower_urgency(index, Urgency::Periodic);
        }
    }

    /// Whether a final checkpoint or a revoke's deadline may have let the delegation continue
    /// elsewhere, in a block that the feed has not shown yet. The self-fence covers neither.
    pub fn may_have_successor(&self, index: DelegationIndex) -> bool {
        let ending = self.table[index].machine.get_ending();
        self.schedule.is_revoked(index)
            || matches!(ending, Some(Ending::Moved | Ending::Rebalanced | Ending::ProgramFailed(_)))
    }

    /// Has the next checkpoint report `message`, also if no transaction precedes it.
    pub fn set_program_error(&mut self, index: DelegationIndex, message: &str, now: Time) {
        let message = &message[..message.floor_char_boundary(MAX_PROGRAM_ERROR_BYTES)];
        if self.table[index].program_error.replace(message.into()).as_deref() != Some(message) {
            self.schedule.mark_changed(index, 0, now);
        }
    }

    pub fn end_overdue_delegations(&mut self, height: Height) {
        while let Some(&(end_height, index)) = self.end_heights.first()
            && end_height <= height
        {
            self.end_heights.pop_first();
            self.end_delegation(index, Ending::TimedOut, Urgency::Final);
        }
    }

    /// The ledger reserves the earlier allowance until the excess over a reduced one has committed,
    /// so that excess must not wait for a checkpoint interval.
    pub fn commit_excess_growth(&mut self, now: Time) {
        let owners = BTreeSet::from_iter(self.capacity.iterate_overdrawn_owners());
        if owners.is_empty() {
            return;
        }
        for (index, delegation) in &self.table {
            if owners.contains(&delegation.owner)
                && delegation.get_usage().get_uncommitted_growth() > 0
                && Duration::from_millis(delegation.terms.checkpoint_interval_ms.into())
                    > BLOCK_TIME
            {
                self.schedule.request_explicit(index, now);
            }
        }
    }

    /// Starts moves until grants of `move_bytes` are on their way to other executors. A moving
    /// delegation keeps applying until its snapshot.
    pub fn request_moves(&mut self, move_bytes: u64, must_move: impl Fn(&Delegation) -> bool) {
        let (ending, serving): (Vec<_>, Vec<_>) = (self.table.iter())
            .filter(|(_, delegation)| must_move(delegation))
            .map(|(index, delegation)| (index, count_move_bytes(delegation)))
            .partition(|(index, _)| self.schedule.is_ending(*index));
        let mut moving_bytes: u64 = ending.iter().map(|(_, byte_count)| byte_count).sum();
        for (index, byte_count) in serving {
            if moving_bytes < move_bytes {
                moving_bytes += byte_count;
                self.schedule.raise_urgency(index, Urgency::Moved);
            }
        }
    }

    /// Moves delegations without a standby that cause up to `load_permille` of the load. One that
    /// would only take the overload with it stays, and so do all if the rest would change little.
    pub fn shed_load(&mut self, load_permille: u32, max_count: usize, mut move_bytes: u64) {
        let is_idle = |it: &Delegation| it.machine.get_sequence() == it.committed.get_sequence();
        let busy = self.table.iter().filter(|(_, delegation)| !is_idle(delegation));
        let total_work: u64 = busy.clone().map(|(_, delegation)| delegation.recent_work).sum();
        let requested_work = total_work * u64::from(load_permille) / 1000;
        let (mut chosen, mut chosen_work) = (Vec::new(), 0);
        for (index, delegation) in busy {
            if chosen_work + delegation.recent_work <= requested_work
                && delegation.get_gate().is_none()
                && !self.schedule.is_ending(index)
            {
                chosen_work += delegation.recent_work;
                chosen.push((index, count_move_bytes(delegation)));
            }
        }
        if chosen_work < requested_work / 4 {
            return;
        }
        for (index, byte_count) in chosen.into_iter().take(max_count) {
            if move_bytes > 0 {
                move_bytes = move_bytes.saturating_sub(byte_count);
                self.table[index].move_ending = Ending::Rebalanced;
                self.schedule.raise_urgency(index, Urgency::Moved);
            }
        }
    }

    /// Notes that a checkpoint of the delegation's present state, with `ending`, is being sent.
    pub fn start_checkpoint(
        &mut self,
        index: DelegationIndex,
        urgency: Urgency,
        ending: Option<&Ending>,
        now: Time,
    ) {
        let Delegation { committed, machine, .. } = &mut self.table[index];
        committed.connected_slots |= machine.get_connected_slots();
        let delegation = &mut self.table[index];
        ending.inspect(|&ending| delegation.machine.stop_applying(ending.clone()));
        delegation.is_suspended &= ending.is_none();
        delegation.has_sent_final = ending.is_some();
        delegation.changes.record_snapshot(delegation.get_value_bytes());
        delegation.recent_work /= 2;
        self.schedule.start_checkpoint(index, urgency, now);
        self.flush_recording(index);
    }

    /// Has the entries so far sent to the archives, if the delegation is recorded.
    pub fn flush_recording(&mut self, index: DelegationIndex) {
        let Delegation { terms, assignment, .. } = &self.table[index];
        self.due_recordings.extend(terms.is_recorded.then_some(assignment.number));
    }

    pub fn prefetch_committed(&self, indexes: impl Iterator<Item = DelegationIndex>) {
        let delegations = indexes.filter_map(|index| self.get(index));
        delegations.for_each(|delegation| delegation.committed.prefetch_pages());
    }

    /// Returns the log entry, if the checkpoint unlocked released keys.
    pub fn commit_checkpoint(
        &mut self,
        index: DelegationIndex,
        state: PendingState,
        height: Height,
    ) -> Option<LogEntry<'static>> {
        let delegation = &mut self.table[index];
        let usage = delegation.get_usage();
        delegation.committed.commit_state(state, height);
        let entry =
            delegation.machine.complete_releases(delegation.committed.get_watermark(None).sequence);
        self.capacity.update_usage(delegation.owner, usage, delegation.get_usage());
        self.schedule.finish_checkpoint(index, true);
        entry
    }
}

/// One delegation, looked up once for consecutive transactions.
pub(in crate::engine) struct DelegationWriter<'a> {
    pub delegation: &'a mut Delegation,
    index: DelegationIndex,
    schedule: &'a mut Schedule,
    capacity: &'a mut Capacity,
    pub budget: &'a Budget,
    write_prefixes: &'a FxHashMap<PrincipalId, Vec<String>>,
}

impl DelegationWriter<'_> {
    /// Applies a transaction within the size limits, and schedules its checkpoint. No client
    /// learns of it until the caller publishes the entry.
    #[inline(always)]
    pub fn apply_transaction<'a>(
        &mut self,
        transition: &'a mut Transition,
        writer: impl Into<Writer> + Copy,
        submission: &Submission<'a>,
        now: Time,
    ) -> Result<Applied<'a>, Error> {
        let credit_bytes = match submission.result {
            Some(_) => self.check_final_credits(submission.operations)?,
            None => 0,
        };
        self.delegation.recent_work += TRANSACTION_WORK + submission.operations.len() as u64;
        let Delegation { machine, committed, changes, owner, granted_bytes, .. } = self.delegation;
        let old_size = machine.get_size();
        let get_usage =
            |size, credit_bytes| Usage::new(size, credit_bytes, committed.get_charged_bytes());
        let check_size = |size: DelegationSize| {
            size.check_limits(
                old_size,
                self.budget,
                submission.result.map(|_| submission.operations),
            )?;
            if credit_bytes > 0 {
                let (old, new) = (get_usage(old_size, 0), get_usage(size, credit_bytes));
                self.capacity.check_allowances(*owner, old, new, true)?;
            }
            if size.byte_count <= old_size.byte_count
                && size.charged_bytes <= old_size.charged_bytes
            {
                return Ok(());
            }
            let (old, new) = (get_usage(old_size, 0), get_usage(size, 0));
            self.capacity.check_growth(*owner, *granted_bytes as usize, old, new)
        };
        let applied = machine.apply_transaction(transition, writer, submission, check_size)?;
        let size @ DelegationSize { byte_count: new_bytes, .. } = machine.get_size();
        if size != old_size || credit_bytes > 0 {
            self.capacity.update_usage(
                *owner,
                get_usage(old_size, 0),
                get_usage(size, credit_bytes),
            );
        }
        if let Some(min_bytes) = changes.record_transaction(applied.entry.writes.len(), new_bytes) {
            self.schedule.mark_changed(
                self.index,
                count_milliwrites(self.budget, min_bytes, 1),
                now,
            );
        }
        if machine.has_just_released() {
            self.schedule.request_unlock(self.index, now);
        }
        if applied.entry.result.is_some() {
            self.schedule.raise_urgency(self.index, Urgency::Final);
        }
        Ok(applied)
    }

    /// A credit must not fail on the ledger, so its permission is checked here.
    /// Returns the result of `count_credit_charge`.
    #[inline(never)]
    fn check_final_credits(&self, transaction: &[u8]) -> Result<usize, Error> {
        let (_, operations) = KeyPreamble::split(transaction)?;
        let delegation = &*self.delegation;
        let prefixes = self.write_prefixes.get(&delegation.owner).map_or(&[][..], Vec::as_slice);
        let may_write = |key: &str| prefixes.iter().any(|prefix| key.starts_with(prefix));
        check_credits(operations, may_write)?;
        Ok(count_credit_charge(operations))
    }
}

impl Index<DelegationIndex> for Delegations {
    type Output = Delegation;

    #[inline]
    fn index(&self, index: DelegationIndex) -> &Delegation {
        &self.table[index]
    }
}

impl IndexMut<DelegationIndex> for Delegations {
    #[inline]
    fn index_mut(&mut self, index: DelegationIndex) -> &mut Delegation {
        &mut self.table[index]
    }
}
