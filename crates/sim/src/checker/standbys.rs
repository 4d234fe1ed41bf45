//! A delegation has one history, although two executors may serve it in turn.

use std::collections::{BTreeMap, VecDeque};

use leasehold_client_core::{Event, HandleId, State, TransactionNumber};
use leasehold_protocol::{DelegationNumber, Sequence};

use super::Checker;
use crate::cluster::ProcessIndex;

type Handle = (ProcessIndex, HandleId);

/// What the executors have revealed of one delegation.
#[derive(Default)]
struct Revealed {
    sequence: Sequence,
    transactions: BTreeMap<Sequence, (Handle, TransactionNumber)>,
    states: BTreeMap<Sequence, State>,
}

#[derive(Default)]
struct HandleHistory {
    /// The last sequence that the handle was shown.
    position: Option<(DelegationNumber, Sequence)>,
    /// For each pending read, what any client had been shown when it began.
    reads: VecDeque<(DelegationNumber, Sequence)>,
}

#[derive(Default)]
pub struct OutputHistory {
    delegations: BTreeMap<DelegationNumber, Revealed>,
    handles: BTreeMap<Handle, HandleHistory>,
}

impl Checker {
    /// Called when a handle that follows `number` has accepted a read.
    pub fn record_read(&mut self, handle: Handle, number: DelegationNumber) {
        let sequence = self.outputs.delegations.entry(number).or_default().sequence;
        self.outputs.handles.entry(handle).or_default().reads.push_back((number, sequence));
    }

    /// A restarted client reuses its handle IDs.
    pub fn forget_handles(&mut self, client: ProcessIndex) {
        self.outputs.handles.retain(|handle, _| handle.0 != client);
        self.revokes.remove_client(client);
    }

    pub fn check_output(&mut self, handle: Handle, event: &Event) {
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
                let read = matches!(event, Event::Snapshot(_)).then(|| history.reads.pop_front());
                for (earlier, min_sequence) in read.flatten().into_iter().chain(history.position) {
                    assert!(
                        earlier != number || sequence >= min_sequence,
                        "P6: delegation {number} shows sequence {sequence} after {min_sequence}"
                    );
                }
                let states = &mut self.outputs.delegations.entry(number).or_default().states;
                let known = states.entry(sequence).or_insert_with(|| State::clone(state));
                assert!(
                    known.keys != state.keys
                        || (&known.values, &known.versions) == (&state.values, &state.versions),
                    "P6: sequence {sequence} of delegation {number} has two states"
                );
                (number, sequence)
            }
            Event::Ended(info) => return self.check_final_sequence(info.assignment.number),
            _ => return,
        };
        history.position = Some((number, sequence));
        let revealed = self.outputs.delegations.entry(number).or_default();
        revealed.sequence = revealed.sequence.max(sequence);
        self.check_final_sequence(number);
    }

    /// Only a revert may lose what a client has seen.
    fn check_final_sequence(&self, number: DelegationNumber) {
        let Some(revealed) = self.outputs.delegations.get(&number) else { return };
        if !self.get_state().is_active(number)
            && let Some(info) = self.find_delegation(number)
        {
            assert!(
                info.end.is_some_and(|end| end.is_reverted)
                    || info.committed_sequence >= revealed.sequence,
                "P6: delegation {number} returns without sequence {}",
                revealed.sequence
            );
        }
    }
}
