//! A delegation has one history, although two executors may serve it in turn.

use std::collections::{BTreeMap, VecDeque};

use leasehold_client_core::{Event, HandleId, State, TransactionNumber};
use leasehold_protocol::{Continuation, DelegationNumber, End, Height, Sequence};

use super::Checker;
use crate::cluster::{ProcessIndex, parse_executor_name};

type Handle = (ProcessIndex, HandleId);

/// What the executors have revealed of one delegation.
#[derive(Default)]
struct Revealed {
    sequence: Sequence,
    transactions: BTreeMap<Sequence, (Handle, TransactionNumber)>,
    states: BTreeMap<Sequence, State>,
}

/// What was known when a read began.
#[derive(Clone, Copy)]
struct PendingRead {
    /// The last sequence that any client had been shown.
    position: (DelegationNumber, Sequence),
    height: Height,
    /// The last block that the delegation's primary had processed.
    feed_height: Height,
}

#[derive(Default)]
struct HandleHistory {
    /// The last sequence that the handle was shown.
    position: Option<(DelegationNumber, Sequence)>,
    /// A snapshot is then the last checkpoint, and answers no read.
    has_ended: bool,
    reads: VecDeque<PendingRead>,
    resumes: VecDeque<PendingRead>,
}

#[derive(Default)]
pub struct OutputHistory {
    delegations: BTreeMap<DelegationNumber, Revealed>,
    handles: BTreeMap<Handle, HandleHistory>,
    feed_heights: BTreeMap<ProcessIndex, Height>,
}

impl Checker {
    /// Called when a handle that follows `number` has accepted a read.
    pub fn record_read(&mut self, handle: Handle, number: DelegationNumber) {
        let read = self.create_read(number);
        self.outputs.handles.entry(handle).or_default().reads.push_back(read);
    }

    /// The state that a resume returns must be as fresh as that of a read.
    pub fn record_resume(&mut self, handle: Handle, number: DelegationNumber) {
        let read = self.create_read(number);
        self.outputs.handles.entry(handle).or_default().resumes.push_back(read);
    }

    /// `state` is `None` for a failed resume. `sender` is the process whose message completed it.
    pub fn check_resume(
        &mut self,
        handle: Handle,
        state: Option<&State>,
        sender: Option<ProcessIndex>,
    ) {
        let read = self.outputs.handles.entry(handle).or_default().resumes.pop_front();
        let read = read.expect("a resume has one result");
        let Some(state) = state else { return };
        self.check_read_server(state.delegation, read, sender.expect("a snapshot has a sender"));
        let position = (state.delegation, state.sequence);
        assert!(
            position >= read.position,
            "P6: a resume shows {position:?} after {:?}",
            read.position
        );
        self.check_unique_state(state);
        self.raise_position(handle, position);
    }

    fn create_read(&mut self, number: DelegationNumber) -> PendingRead {
        let sequence = self.outputs.delegations.entry(number).or_default().sequence;
        let primary = self.find_delegation(number).map(|info| parse_executor_name(&info.executor));
        let feed_height = primary.and_then(|it| self.outputs.feed_heights.get(&it).copied());
        let (position, height) = ((number, sequence), self.get_height());
        PendingRead { position, height, feed_height: feed_height.unwrap_or(height) }
    }

    pub fn record_failed_read(&mut self, handle: Handle) {
        self.outputs.handles.entry(handle).or_default().reads.pop_front();
    }

    pub fn record_feed_height(&mut self, executor: ProcessIndex, height: Height) {
        self.outputs.feed_heights.insert(executor, height);
    }

    /// A restarted client reuses its handle IDs.
    pub fn forget_handles(&mut self, client: ProcessIndex) {
        self.outputs.handles.retain(|handle, _| handle.0 != client);
        self.revokes.remove_client(client);
        self.messages.remove_client(client);
    }

    /// The standby of a deposed primary has stopped acknowledging, so that primary can answer no
    /// later read. After a planned switch it is the standby, and serves until its feed shows that.
    /// A standby that an expiry promotes acknowledges until its feed shows that, and serves nobody.
    fn check_read_server(&self, number: DelegationNumber, read: PendingRead, server: ProcessIndex) {
        let has_role = |height: u64| {
            let info = super::find_delegation(self.get_state_at(Height(height)), number);
            info.filter(|info| info.end.is_none()).is_none_or(|info| {
                info.standby
                    .iter()
                    .chain([&info.executor])
                    .any(|name| parse_executor_name(name) == server)
            })
        };
        let expires_after = |height: u64| {
            super::find_delegation(self.get_state_at(Height(height)), number).is_some_and(|info| {
                parse_executor_name(&info.executor) == server
                    && self.get_state_at(Height(height + 1)).has_lease_ended(info.assignment.lease)
            })
        };
        assert!(
            (read.height.0..=self.get_height().0).any(has_role)
                || (read.feed_height.0..read.height.0).any(expires_after),
            "P6: executor {server} answers a read of delegation {number} that began after its failover"
        );
    }

    /// `sender` is the process whose message caused the event, if one did.
    pub fn check_output(&mut self, handle: Handle, event: &Event, sender: Option<ProcessIndex>) {
        let history = self.outputs.handles.entry(handle).or_default();
        match event {
            Event::Ended(_) => history.has_ended = true,
            Event::Started(_) => history.has_ended = false,
            _ => {}
        }
        let is_read = matches!(event, Event::Snapshot(_)) && !history.has_ended;
        if let (Event::Snapshot(state), Some(server), true) = (event, sender, is_read)
            && let Some(&read) = self.outputs.handles.get(&handle).and_then(|it| it.reads.front())
        {
            self.check_read_server(state.delegation, read, server);
        }
        let history = self.outputs.handles.entry(handle).or_default();
        let (number, sequence) = match event {
            &Event::Applied {
                delegation,
                last_sequence,
                is_sequence_exact: true,
                first,
                count,
            } => {
                let transactions =
                    &mut self.outputs.delegations.entry(delegation).or_default().transactions;
                for offset in 0..u64::from(count) {
                    let transaction = (handle, first + u64::from(count) - 1 - offset);
                    let known = *transactions.entry(last_sequence - offset).or_insert(transaction);
                    assert_eq!(
                        known, transaction,
                        "P6: one sequence of delegation {delegation} has two transactions"
                    );
                }
                (delegation, last_sequence)
            }
            Event::Update(update) => {
                (history.position.expect("an update follows `Opened`").0, update.sequence)
            }
            Event::Opened(state) | Event::Snapshot(state) => {
                let (number, sequence) = (state.delegation, state.sequence);
                let read = is_read.then(|| history.reads.pop_front());
                for (earlier, min_sequence) in
                    read.flatten().map(|it| it.position).into_iter().chain(history.position)
                {
                    assert!(
                        earlier != number || sequence >= min_sequence,
                        "P6: delegation {number} shows sequence {sequence} after {min_sequence}"
                    );
                }
                self.check_unique_state(state);
                (number, sequence)
            }
            Event::Ended(info) => return self.check_final_sequence(info.assignment.number),
            _ => return,
        };
        self.raise_position(handle, (number, sequence));
    }

    fn check_unique_state(&mut self, state: &State) {
        let (number, sequence) = (state.delegation, state.sequence);
        let states = &mut self.outputs.delegations.entry(number).or_default().states;
        let known = states.entry(sequence).or_insert_with(|| State::clone(state));
        assert!(
            known.keys != state.keys
                || (&known.values, &known.versions) == (&state.values, &state.versions),
            "P6: sequence {sequence} of delegation {number} has two states"
        );
    }

    /// A resume's result is checked after the later events of its frame, so it lowers no position.
    pub(super) fn raise_position(
        &mut self,
        handle: Handle,
        (number, sequence): (DelegationNumber, Sequence),
    ) {
        let history = self.outputs.handles.entry(handle).or_default();
        history.position = history.position.max(Some((number, sequence)));
        let revealed = self.outputs.delegations.entry(number).or_default();
        revealed.sequence = revealed.sequence.max(sequence);
        self.check_final_sequence(number);
    }

    pub(super) fn get_revealed_sequence(&self, number: DelegationNumber) -> Sequence {
        self.outputs.delegations.get(&number).map_or(Sequence::ZERO, |revealed| revealed.sequence)
    }

    /// Only a revert without a recovery may lose what a client has seen.
    pub(super) fn check_final_sequence(&self, number: DelegationNumber) {
        let Some(revealed) = self.outputs.delegations.get(&number) else { return };
        if !self.get_state().is_active(number)
            && let Some(info) = self.find_delegation(number)
        {
            let info = match info.end {
                Some(End { continuation: Continuation::Recovered(successor), .. }) => {
                    self.find_delegation(successor.number).expect("a successor is retained")
                }
                _ => info,
            };
            assert!(
                info.end.is_some_and(|end| end.is_reverted)
                    || info.committed_sequence >= revealed.sequence,
                "P6: delegation {number} returns without sequence {}",
                revealed.sequence
            );
        }
    }
}
