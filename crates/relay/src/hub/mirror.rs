//! The relay's copy of one lineage, from which a late or returning spectator catches up.

use std::collections::VecDeque;

use bytes::Bytes;
use leasehold_client_core::{ConnectionState, Event, Result, State, Update};
use leasehold_protocol::wire::{RelayResponse, Snapshot, append_value, encode_value};
use leasehold_protocol::{DelegationNumber, UpdateCause, UpdateEntry, UpdatePosition};

/// About 20 s of 50 units that move.
const MAX_TAIL_BYTES: usize = 32 * 1024;

pub(super) struct Mirror {
    /// That of the last `Opened`, with all later updates.
    state: Option<State>,
    /// The delegation of `state` has not ended.
    is_live: bool,
    /// The last updates of `state`, each with the position that precedes it.
    tail: VecDeque<(UpdatePosition, Vec<u8>)>,
    tail_bytes: usize,
    /// The last responses of these kinds.
    started: Vec<u8>,
    committed: Vec<u8>,
    connection_state: ConnectionState,
    standby: Option<String>,
    /// The cached result of `encode_opening`.
    opening: Option<Bytes>,
    /// The same for `encode_snapshot`.
    snapshot: Option<Bytes>,
    /// The delegation whose last updates `state` is known to have.
    complete: Option<DelegationNumber>,
}

pub(super) fn to_snapshot(state: &State) -> Box<Snapshot> {
    let State { sequence, key_table, values, versions, .. } = state;
    let (keys, records, versions) = (key_table.clone(), values.clone(), versions.clone());
    Box::new(Snapshot { sequence: *sequence, keys, records, versions })
}

fn to_entry(update: &Update) -> UpdateEntry<'_> {
    let cause = (update.writer.map(UpdateCause::Slot))
        .or(update.tick.map(|tick| UpdateCause::Timer { tick }))
        .or(update.addition.map(UpdateCause::Addition))
        .unwrap_or(UpdateCause::Program);
    UpdateEntry { sequence: update.sequence, cause, delta: &update.delta }
}

impl Mirror {
    pub fn new() -> Self {
        Self {
            state: None,
            is_live: false,
            tail: VecDeque::new(),
            tail_bytes: 0,
            started: Vec::new(),
            committed: Vec::new(),
            connection_state: ConnectionState::Connected,
            standby: None,
            opening: None,
            snapshot: None,
            complete: None,
        }
    }

    pub fn get_state(&self) -> Option<&State> {
        self.state.as_ref()
    }

    pub fn get_live_position(&self) -> Option<UpdatePosition> {
        self.state.as_ref().filter(|_| self.is_live).map(State::get_position)
    }

    /// Applies an event of the relay's handle, and returns the responses that report it. `next` is the
    /// handle's following event, if it has one yet.
    pub fn apply_event(&mut self, event: &Event, next: Option<&Event>) -> Result<Vec<u8>> {
        if !matches!(event, Event::Message { .. }) {
            (self.opening, self.snapshot) = (None, None);
        }
        let response = match event {
            Event::Update(update) => return self.apply_update(update),
            Event::Message { writer, payload } => {
                RelayResponse::Message { writer: *writer, payload }
            }
            Event::Started(started) => {
                let (assignment, executor) = (started.assignment, started.executor.clone());
                self.started = encode_value(&RelayResponse::Started { assignment, executor });
                return Ok(self.started.clone());
            }
            Event::Committed { checkpoint, .. } => {
                let (sequence, height) = (checkpoint.sequence, checkpoint.height);
                if let Some(state) = &mut self.state {
                    state.is_committed |= state.sequence <= sequence;
                }
                self.committed = encode_value(&RelayResponse::Committed { sequence, height });
                return Ok(self.committed.clone());
            }
            Event::Opened(state) => {
                if self.get_live_position() != Some(state.get_position()) {
                    (self.tail, self.tail_bytes) = (VecDeque::new(), 0);
                }
                (self.state, self.is_live) = (Some(State::clone(state)), true);
                let (snapshot, is_committed) = (to_snapshot(state), state.is_committed);
                RelayResponse::Opened { snapshot, is_committed }
            }
            Event::Connection(state) => {
                self.connection_state = *state;
                self.describe_condition()
            }
            Event::Standby(standby) => {
                self.standby.clone_from(standby);
                self.describe_condition()
            }
            Event::Ended(info) => {
                let has_dropped_updates = matches!(next, Some(Event::UpdatesDropped));
                self.is_live = false;
                self.committed.clear();
                self.complete = (!has_dropped_updates).then_some(info.assignment.number);
                RelayResponse::Ended { info: Box::new((**info).clone()), has_dropped_updates }
            }
            Event::RolledBack { rollback, .. } => RelayResponse::RolledBack {
                delegation: rollback.delegation,
                snapshot: to_snapshot(&rollback.state),
            },
            // A spectator's handle derives `FailedOver` and `UpdatesDropped` from what it has seen.
            _ => return Ok(Vec::new()),
        };
        Ok(encode_value(&response))
    }

    fn apply_update(&mut self, update: &Update) -> Result<Vec<u8>> {
        let state = self.state.as_mut().expect("a handle reports updates only after it has opened");
        let position = state.get_position();
        state.apply_update(update)?;
        let encoding = encode_value(&RelayResponse::Update(to_entry(update)));
        self.tail_bytes += encoding.len();
        self.tail.push_back((position, encoding.clone()));
        while self.tail_bytes > MAX_TAIL_BYTES
            && let Some((_, oldest)) = self.tail.pop_front()
        {
            self.tail_bytes -= oldest.len();
        }
        Ok(encoding)
    }

    fn describe_condition(&self) -> RelayResponse<'static> {
        RelayResponse::Condition { state: self.connection_state, standby: self.standby.clone() }
    }

    /// Appends the updates after `position`, or none if the tail does not have them all. Returns
    /// whether they lead to the end of an ended delegation.
    pub fn append_missed_updates(&self, position: UpdatePosition, output: &mut Vec<u8>) -> bool {
        let start_length = output.len();
        for (_, encoding) in self.tail.iter().skip_while(|(start, _)| *start != position) {
            output.extend_from_slice(encoding);
        }
        self.complete == Some(position.delegation)
            && (output.len() > start_length
                || self.state.as_ref().map(State::get_position) == Some(position))
    }

    /// Returns what precedes the missed updates of a spectator that opens.
    pub fn encode_start(&self, names_delegation: bool) -> Vec<u8> {
        [if names_delegation { &self.started[..] } else { &[] }, &self.committed].concat()
    }

    /// Returns what follows them.
    pub fn encode_opening(&mut self) -> Bytes {
        if let (None, Some(state)) = (&self.opening, &self.state) {
            let (snapshot, is_committed) = (to_snapshot(state), state.is_committed);
            let mut output = encode_value(&RelayResponse::Opened { snapshot, is_committed });
            append_value(&mut output, &self.describe_condition());
            self.opening = Some(output.into());
        }
        self.opening.clone().unwrap_or_default()
    }

    pub fn encode_snapshot(&mut self) -> Bytes {
        let state = self.state.as_ref().expect("only a live copy is read");
        let encode = || {
            let (snapshot, is_committed) = (to_snapshot(state), state.is_committed);
            encode_value(&RelayResponse::Snapshot { snapshot, is_committed }).into()
        };
        self.snapshot.get_or_insert_with(encode).clone()
    }
}
