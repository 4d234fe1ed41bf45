//! Gives each transaction of a handle exactly one outcome, and recovers from a revert with a replay
//! or a rollback.

use std::sync::Arc;

use leasehold_protocol::wire::Watermark;
use leasehold_protocol::{
    CommittedState, DelegationNumber, KeyPreamble, Operation, Sequence, Time, UpdatePosition,
    Version, decode_operations,
};
use rustc_hash::FxHashMap;

use super::pipeline::Pipeline;
use crate::environment::Environment;
use crate::{CallResult, Committed, Error, Event, HandleId, Rollback, State};

/// The recovery that is pending after a revert.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Recovery {
    None,
    /// The lost transactions wait for a successor that is at `seen_sequence`.
    Replay {
        deadline: Time,
    },
    /// A rollback of everything uncommitted, once the ledger has sent the kept state. On a successor
    /// it follows the commit of the transactions that were replayed there.
    RollbackToCheckpoint,
}

/// The additions that may precede a replay. An addition has no sequence, and a successor applies the
/// pending ones first, so a replayed transaction could otherwise overwrite a fee that followed it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReplayBase {
    /// The kept state of this delegation decides. It is read only if a successor has additions.
    Unknown(DelegationNumber),
    Requested(DelegationNumber),
    Known {
        addition_count: u32,
    },
}

/// The fields that each transaction uses come first, and `repr(C)` keeps them adjacent.
#[repr(C)]
pub(super) struct Outcomes {
    pub pipeline: Pipeline,
    pub handle: HandleId,
    /// The delegation that the handle follows.
    pub delegation: DelegationNumber,
    /// The greatest sequence whose effects the application may have seen.
    seen_sequence: Sequence,
    /// The greatest sequence that is known to precede every unacknowledged transaction.
    preceding_sequence: Sequence,
    /// The rollback that the application has not acknowledged.
    pub rollback: Option<Arc<Rollback>>,
    /// `None` until the first channel opens.
    committed_sequence: Option<Sequence>,
    pub recovery: Recovery,
    pub replay_base: ReplayBase,
    pub last_ended: DelegationNumber,
    /// `None` until a subscribed handle has opened.
    pub subscriber: Option<UpdatePosition>,
    /// Inferred acknowledgements whose updates the subscriber lacks, and the commits that follow them.
    /// Its next transaction would otherwise be computed from a state without its previous one.
    deferred_events: Vec<Event>,
    /// The application defers such events itself, because its stream has dropped updates.
    pub is_state_requested: bool,
    /// The `delegation` of the last rollback, or 0.
    pub last_rolled_back: DelegationNumber,
}

impl Outcomes {
    pub fn new(handle: HandleId, pipeline: Pipeline) -> Self {
        Self {
            pipeline,
            handle,
            delegation: DelegationNumber(0),
            seen_sequence: Sequence::ZERO,
            preceding_sequence: Sequence::ZERO,
            rollback: None,
            committed_sequence: None,
            recovery: Recovery::None,
            replay_base: ReplayBase::Unknown(DelegationNumber(0)),
            last_ended: DelegationNumber(0),
            subscriber: None,
            deferred_events: Vec::new(),
            is_state_requested: false,
            last_rolled_back: DelegationNumber(0),
        }
    }

    #[inline]
    pub fn emit_result(&self, environment: &mut Environment, result: CallResult) {
        environment.call_results.push_back((self.handle, result));
    }

    pub fn emit_event(&self, environment: &mut Environment, event: Event) {
        environment.events.push((self.handle, event));
    }

    /// The subscriber's state is current, or no transaction that is computed from it can be applied.
    pub fn emit_deferred_events(&mut self, environment: &mut Environment) {
        self.is_state_requested = false;
        for event in std::mem::take(&mut self.deferred_events) {
            self.emit_event(environment, event);
        }
    }

    /// Returns whether outcomes wait for a state that no replay or rollback will supply.
    pub fn is_awaiting_state(&self) -> bool {
        (self.is_state_requested || !self.deferred_events.is_empty()) && !self.is_recovering()
    }

    /// `state` is the last checkpoint of a resumable delegation, which may never get a successor.
    pub fn report_final_state(&mut self, environment: &mut Environment, state: State) {
        self.report_skipped_updates(environment, &state);
        self.emit_event(environment, Event::Snapshot(Arc::new(state)));
        self.emit_deferred_events(environment);
    }

    /// Precedes each event that replaces a subscriber's state with `state`.
    pub fn report_skipped_updates(&mut self, environment: &mut Environment, state: &State) {
        let next = state.get_position();
        if self.subscriber.is_some_and(|position| {
            position.sequence < next.sequence || position.addition_count < next.addition_count
        }) {
            self.emit_event(environment, Event::UpdatesDropped);
        }
        self.subscriber = self.subscriber.map(|_| next);
    }

    pub fn is_committed(&self, sequence: Sequence) -> bool {
        Some(sequence) <= self.committed_sequence
    }

    pub fn has_seen(&self, sequence: Sequence) -> bool {
        sequence <= self.seen_sequence
    }

    /// Returns whether a transaction may have been applied, or may still commit.
    pub fn has_undecided(&self) -> bool {
        self.pipeline.get_in_flight_count() > 0 || self.pipeline.get_uncommitted_count() > 0
    }

    /// Returns whether acknowledged transactions await a replay or a rollback.
    pub fn is_recovering(&self) -> bool {
        self.recovery != Recovery::None || self.pipeline.get_replay_range().is_some()
    }

    /// Records state that the application is given, and that has no unacknowledged transaction.
    pub fn observe_sequence(&mut self, sequence: Sequence) {
        self.seen_sequence = self.seen_sequence.max(sequence);
        self.preceding_sequence = self.preceding_sequence.max(sequence);
    }

    /// Records an update of the handle's own slot, which precedes its acknowledgement.
    pub fn observe_own_update(&mut self, sequence: Sequence) {
        self.seen_sequence = self.seen_sequence.max(sequence);
    }

    /// Reports the in-flight transactions up to `slot_count`, whose acknowledgements were lost.
    /// None has a sequence above `max_sequence`.
    pub fn infer_applied(
        &mut self,
        environment: &mut Environment,
        slot_count: u64,
        max_sequence: Sequence,
    ) {
        let count = slot_count.saturating_sub(self.pipeline.get_slot_count());
        let is_exact = self.preceding_sequence + count == max_sequence;
        let event_count = environment.events.len();
        self.report_applied(environment, slot_count, max_sequence, is_exact);
        if self.subscriber.is_some_and(|position| position.sequence < max_sequence) {
            let events = environment.events.drain(event_count..);
            self.deferred_events.extend(events.map(|(_, event)| event));
        }
    }

    #[inline]
    pub fn report_applied(
        &mut self,
        environment: &mut Environment,
        slot_count: u64,
        sequence: Sequence,
        is_sequence_exact: bool,
    ) {
        let count = slot_count.saturating_sub(self.pipeline.get_slot_count());
        let mut remaining = count.min(self.pipeline.get_in_flight_count().into()) as u32;
        while remaining > 0 {
            let numbers = self.pipeline.mark_applied(remaining);
            let count = (numbers.end - numbers.start) as u32;
            remaining -= count;
            self.observe_sequence(sequence);
            let (first, delegation) = (numbers.start, self.delegation);
            let last_sequence = sequence.saturating_sub(remaining.into());
            self.emit_event(
                environment,
                Event::Applied { first, count, delegation, last_sequence, is_sequence_exact },
            );
        }
    }

    /// A call is acknowledged alone, so a reply is always for the first transaction in flight.
    pub fn report_reply(&self, environment: &mut Environment, slot_number: u64, value: &[u8]) {
        if let Some(number) = self.pipeline.get_first_unapplied()
            && slot_number == self.pipeline.get_slot_count() + 1
        {
            self.emit_event(environment, Event::Replied { number, value: value.to_vec().into() });
        }
    }

    /// The first watermark is the handle's starting point, and is not reported.
    pub fn report_committed(&mut self, environment: &mut Environment, watermark: Watermark) {
        let Watermark { sequence, height, count } = watermark;
        let previous = self.committed_sequence.unwrap_or(sequence);
        self.committed_sequence = Some(previous.max(sequence));
        if self.pipeline.mark_committed(count) || sequence > previous {
            let checkpoint = Committed { delegation: self.delegation, sequence, height };
            let through = self.pipeline.get_last_committed();
            let event = Event::Committed { through, checkpoint };
            match self.deferred_events.is_empty() {
                true => self.emit_event(environment, event),
                false => self.deferred_events.push(event),
            }
        }
    }

    /// Rejects the first unapplied transaction. Returns false if there is none.
    pub fn reject_first(&mut self, environment: &mut Environment, error: &Error) -> bool {
        let Some(number) = self.pipeline.remove_first_unapplied() else { return false };
        self.emit_event(environment, Event::Rejected { number, error: Box::new(error.clone()) });
        true
    }

    pub fn reject_unapplied(&mut self, environment: &mut Environment, error: &Error) {
        while self.reject_first(environment, error) {}
    }

    /// For a rollback whose state is unknown.
    pub fn reject_uncommitted(&mut self, environment: &mut Environment, error: &Error) {
        self.emit_deferred_events(environment);
        for number in self.pipeline.take_uncommitted().into_iter().flatten() {
            self.emit_event(
                environment,
                Event::Rejected { number, error: Box::new(error.clone()) },
            );
        }
    }

    /// A replay restores what the application saw only if that consists of the checkpoint at
    /// `committed_sequence` and this handle's own transactions, with no other writer's in between.
    pub fn is_replay_complete(&self, committed_sequence: Sequence) -> bool {
        let seen_sequence = match self.pipeline.get_replay_range() {
            None => self.seen_sequence.max(committed_sequence),
            Some(_) => self.seen_sequence,
        };
        seen_sequence == committed_sequence + self.pipeline.get_uncommitted_count()
    }

    /// Handles the delegation's end at `committed_sequence`, and chooses the recovery if the
    /// application may have seen state that is lost. `replay_deadline` is `None` without replay.
    pub fn end_delegation(
        &mut self,
        committed_sequence: Sequence,
        is_reverted: bool,
        replay_deadline: Option<Time>,
    ) {
        let uncommitted_count = self.pipeline.get_uncommitted_count();
        let has_loss = is_reverted || self.is_recovering() || uncommitted_count > 0;
        if has_loss && self.committed_sequence.is_some() {
            if self.pipeline.get_replay_range().is_none() {
                self.observe_sequence(committed_sequence);
                self.replay_base = ReplayBase::Unknown(self.delegation);
            }
            let is_only_writer = self.is_replay_complete(committed_sequence);
            self.recovery = match (self.recovery, replay_deadline.filter(|_| is_only_writer)) {
                (Recovery::None, Some(deadline)) => Recovery::Replay { deadline },
                (replay @ Recovery::Replay { .. }, Some(_)) => replay,
                _ => Recovery::RollbackToCheckpoint,
            };
            if let Recovery::Replay { .. } = self.recovery {
                self.pipeline.rewind_applied();
            }
        }
        (self.last_ended, self.seen_sequence) = (self.delegation, committed_sequence);
    }

    /// Starts or continues a replay on a channel that has just opened with `state`. Returns false if
    /// the handle first needs a checkpoint from the ledger: that of a rollback, or the replay's base.
    pub fn complete_recovery(&mut self, environment: &mut Environment, state: &State) -> bool {
        if matches!(self.recovery, Recovery::Replay { .. }) && state.sequence != self.seen_sequence
        {
            self.recovery = Recovery::RollbackToCheckpoint;
        }
        if self.recovery == Recovery::RollbackToCheckpoint || !self.check_replay_base(state) {
            return false;
        }
        if std::mem::replace(&mut self.recovery, Recovery::None) != Recovery::None
            && let Some((first, last)) = self.pipeline.get_replay_range()
        {
            self.translate_version_guards(state);
            let delegation = self.delegation;
            self.emit_event(environment, Event::Replayed { first, last, delegation });
        }
        (self.seen_sequence, self.preceding_sequence) = (state.sequence, state.sequence);
        true
    }

    /// Returns whether the additions of `state` may precede what remains to be replayed.
    fn check_replay_base(&mut self, state: &State) -> bool {
        let addition_count = state.key_table.get_addition_count();
        if addition_count == 0 || self.pipeline.get_replay_range().is_none() {
            self.replay_base = ReplayBase::Known { addition_count };
            return true;
        }
        match self.replay_base {
            base if base == ReplayBase::Known { addition_count } => return true,
            ReplayBase::Unknown(number) | ReplayBase::Requested(number) => {
                self.replay_base = ReplayBase::Requested(number);
            }
            ReplayBase::Known { .. } => self.recovery = Recovery::RollbackToCheckpoint,
        }
        false
    }

    /// Predicts [`Self::check_replay_base`] for a successor that starts from `kept`.
    pub fn can_replay_on(&self, kept: &CommittedState) -> bool {
        match self.replay_base {
            _ if kept.addition_count == 0 => true,
            ReplayBase::Known { addition_count } if self.pipeline.get_replay_range().is_some() => {
                addition_count == kept.addition_count
            }
            _ => kept.allows_replay && !kept.is_redacted,
        }
    }

    /// Returns the delegation whose checkpoint the handle needs before it can use a channel.
    pub fn get_awaited_checkpoint(&self) -> Option<DelegationNumber> {
        match (self.recovery, self.replay_base) {
            (Recovery::RollbackToCheckpoint, _) => Some(self.delegation),
            (_, ReplayBase::Requested(number)) => Some(number),
            _ => None,
        }
    }

    pub fn report_rollback(&mut self, environment: &mut Environment, state: State) {
        self.emit_deferred_events(environment);
        self.report_skipped_updates(environment, &state);
        let (first, last) = self.pipeline.roll_back();
        self.replay_base = ReplayBase::Unknown(self.delegation);
        (self.recovery, self.seen_sequence) = (Recovery::None, state.sequence);
        let rollback = Arc::new(Rollback { delegation: self.last_ended, state });
        (self.rollback, self.last_rolled_back) = (Some(rollback.clone()), self.last_ended);
        self.emit_event(environment, Event::RolledBack { first, last, rollback });
    }

    /// A successor gives its records new versions. Each guard that passed is replaced with one on
    /// the version that its record has at that point of the replay.
    fn translate_version_guards(&mut self, state: &State) {
        if !self.pipeline.has_version_guards() {
            return;
        }
        let (mut versions, mut sequence) =
            (FxHashMap::<String, Version>::default(), state.sequence);
        self.pipeline.rewrite_replayed(|transaction| {
            let (preamble, operations) = KeyPreamble::split(transaction).unwrap_or_default();
            let find_key = |id| preamble.find_key(state.key_table.get_original_keys(), id);
            let mut output = transaction[..transaction.len() - operations.len()].to_vec();
            let mut written = Vec::new();
            for mut operation in decode_operations(operations).flatten() {
                match &mut operation {
                    Operation::ExpectVersion { record, version } => {
                        let find_version =
                            |key| versions.get(key).copied().or(state.get_version(key));
                        *version = find_key(*record).and_then(find_version).unwrap_or(*version);
                    }
                    Operation::Transfer { record, target, .. } => {
                        written.extend([*record, *target])
                    }
                    other if other.is_guard() => {}
                    other => written.push(other.get_header().1),
                }
                operation.encode(&mut output);
            }
            sequence += 1;
            let version = Version::Executor { delegation: state.delegation, sequence };
            versions
                .extend(written.into_iter().filter_map(find_key).map(|key| (key.into(), version)));
            output
        });
    }
}
