//! Translates between one handle and the ABI: keys to indexes, and events to notices.

use std::collections::VecDeque;
use std::sync::Arc;

use leasehold_client::protocol::{DelegationNumber, RecordIndex};
use leasehold_client::{
    self as client, ConnectionState, Delegation, Error, Result, Rollback, State, TransactionBuffer,
    TransactionNumber, Update,
};
use rustc_hash::FxHashMap;

use crate::event::{Event, EventKind};
use crate::operations::resolve_operations;
use crate::value::{ToValue, Value, to_items};

#[derive(Default)]
pub struct Handle {
    /// `None` until the call that opens the handle has completed.
    pub delegation: Option<Delegation>,
    /// The IDs of the original keys. The first transaction fills it.
    indexes: FxHashMap<Box<[u8]>, RecordIndex>,
    /// The state to which updates apply. `None` after updates were lost, until a read replaces it.
    state: Option<Arc<State>>,
    /// The session has to start that read.
    needs_read: bool,
    /// Updates were lost, and a state with them is expected.
    is_stale: bool,
    /// An update's values are one buffer, which other languages convert faster than a list.
    packs_updates: bool,
    /// The acknowledgements and commits whose updates were dropped. They wait for that read.
    deferred_events: VecDeque<Event>,
    /// The `delegation` of the last rollback that was translated.
    last_rolled_back: Option<DelegationNumber>,
    /// A rollback that the application has acknowledged before its notice. The states of the notices
    /// in between are older than the one that the application has.
    early_rollback: Option<Arc<Rollback>>,
}

impl Handle {
    pub fn new(packs_updates: bool) -> Self {
        Self { packs_updates, ..Self::default() }
    }

    #[inline]
    pub fn submit_transaction(
        &mut self,
        encoding: &[u8],
        result: Option<&[u8]>,
        buffer: &mut TransactionBuffer,
    ) -> Result<TransactionNumber> {
        let Self { delegation: Some(delegation), indexes, .. } = self else {
            return Err(crate::create_invalid_error("the handle has not opened yet"));
        };
        if indexes.is_empty() {
            indexes.extend(delegation.get_keys().iter().map(|key| key.as_bytes().into()).zip(0..));
        }
        resolve_operations(encoding, buffer, |key| indexes.get(key).copied())?;
        match result {
            Some(result) => delegation.submit_finish(buffer, result),
            None => delegation.submit(buffer),
        }
    }

    /// Returns the kept state, or null.
    pub fn acknowledge_rollback(&mut self) -> Value {
        let rollback = self.delegation.as_ref().and_then(Delegation::take_rollback);
        let Some(rollback) = rollback else { return Value::Null };
        let value = rollback.state.to_value();
        let reverted_delegation = rollback.delegation;
        self.early_rollback =
            (Some(reverted_delegation) > self.last_rolled_back).then_some(rollback);
        value.with_fields(map! { reverted_delegation })
    }

    /// Appends the ABI's events for `event` to `output`. `id` is the handle's.
    pub fn translate_event(&mut self, id: u64, event: client::Event, output: &mut VecDeque<Event>) {
        use client::Event::*;
        let is_outcome = matches!(event, Applied { .. } | Committed { .. });
        if is_outcome && self.is_stale {
            let mut deferred_events = std::mem::take(&mut self.deferred_events);
            self.append_events(id, event, &mut deferred_events);
            self.deferred_events = deferred_events;
            return;
        }
        match (&event, &self.delegation) {
            (&Replayed { first, .. }, _) => self.discard_replayed_acknowledgements(first),
            (Ended(_), Some(delegation)) if !self.deferred_events.is_empty() => {
                delegation.request_final_state();
            }
            _ => {}
        }
        // No state will follow, or the next one replaces that of the deferred transactions.
        if matches!(
            event,
            RolledBack { .. } | Closed(_) | Connection(ConnectionState::Disconnected)
        ) || matches!(&event, Rejected { error, .. } if error.get_code() == "rolled_back")
        {
            self.is_stale = false;
            output.append(&mut self.deferred_events);
        }
        self.append_events(id, event, output);
        if self.is_stale && self.state.is_some() {
            self.is_stale = false;
            output.append(&mut self.deferred_events);
        }
    }

    /// The successor's first state lacks the transactions from `first` on. The replay acknowledges them
    /// again, after their updates.
    fn discard_replayed_acknowledgements(&mut self, first: TransactionNumber) {
        self.deferred_events.retain_mut(|event| {
            let is_replayed = event.kind == EventKind::Applied && event.last >= first;
            if is_replayed && event.first < first {
                event.sequence -= if event.is_sequence_exact { event.last + 1 - first } else { 0 };
                event.last = first - 1;
            }
            !is_replayed || event.first < first
        });
    }

    fn append_events(&mut self, id: u64, event: client::Event, output: &mut VecDeque<Event>) {
        let create_failure = |first, last, error: &Error| Event {
            first,
            last,
            ..Event::with_value(EventKind::Failed, id, error.to_value())
        };
        let notice = match event {
            client::Event::Applied {
                first,
                count,
                delegation,
                last_sequence,
                is_sequence_exact,
            } => {
                return output.push_back(Event {
                    first,
                    last: first + u64::from(count) - 1,
                    delegation: delegation.0,
                    sequence: last_sequence.0,
                    is_sequence_exact,
                    ..Event::new(EventKind::Applied, id)
                });
            }
            client::Event::Committed { through, checkpoint } => {
                return output.push_back(Event {
                    last: through,
                    delegation: checkpoint.delegation.0,
                    sequence: checkpoint.sequence.0,
                    height: checkpoint.height.0,
                    ..Event::new(EventKind::Committed, id)
                });
            }
            client::Event::Rejected { number, error } => {
                return output.push_back(create_failure(number, number, &error));
            }
            client::Event::RolledBack { first, last, rollback } => {
                (self.state, self.needs_read) = (Some(Arc::new(rollback.state.clone())), false);
                let reverted_delegation = rollback.delegation;
                self.last_rolled_back = Some(reverted_delegation);
                self.early_rollback.take_if(|early| early.delegation <= reverted_delegation);
                let state = &self.early_rollback.as_ref().unwrap_or(&rollback).state;
                let notice = map! { type: "rolled_back", state, reverted_delegation };
                if first <= last {
                    output.push_back(create_failure(first, last, &Error::RolledBack(rollback)));
                }
                notice
            }
            client::Event::Started(started) => {
                map! { type: "started", assignment: started.assignment, executor: started.executor }
            }
            client::Event::FailedOver { previous_executor, executor } => {
                map! { type: "failed_over", previous_executor, executor }
            }
            client::Event::Opened(state) => {
                let state = &**self.state.insert(state);
                let state = self.early_rollback.as_ref().map_or(state, |early| &early.state);
                let notice = map! { type: "opened", state };
                if !std::mem::take(&mut self.needs_read) {
                    notice
                } else {
                    output.push_back(Event::with_value(EventKind::Notice, id, notice));
                    map! { type: "state_replaced", state }
                }
            }
            client::Event::Update(_) if self.early_rollback.is_some() && self.state.is_some() => {
                self.state = None;
                map! { type: "updates_dropped" }
            }
            client::Event::Snapshot(state)
                if self.state.is_none() && self.early_rollback.is_none() =>
            {
                map! { type: "state_replaced", state: &*self.state.insert(state) }
            }
            client::Event::Snapshot(_) => return,
            client::Event::Update(update) => match self.apply_update(&update) {
                Some(notice) => notice,
                None => return,
            },
            client::Event::Replied { number, value } => {
                map! { type: "replied", number, value: &value[..] }
            }
            client::Event::Presence { slot, is_connected } => {
                map! { type: "presence", slot, is_connected }
            }
            client::Event::Message { writer, payload } => {
                map! { type: "message", writer, payload: &payload[..] }
            }
            client::Event::UpdatesDropped => {
                self.discard_state();
                map! { type: "updates_dropped" }
            }
            client::Event::Replayed { first, last, delegation } => {
                map! { type: "replayed", first, last, delegation }
            }
            client::Event::Standby(standby) => map! { type: "standby", standby },
            client::Event::Connection(state) => {
                let state = match state {
                    ConnectionState::Connected => "connected",
                    ConnectionState::Reconnecting => "reconnecting",
                    ConnectionState::Suspended => "suspended",
                    ConnectionState::Recovering => "recovering",
                    ConnectionState::Disconnected => "disconnected",
                };
                map! { type: "connection", connection_state: state }
            }
            client::Event::Ended(delegation) => {
                let notice = map! { type: "ended", delegation };
                if !self.is_stale {
                    notice
                } else {
                    // The read that would replace the state needs an active delegation.
                    output.push_back(Event::with_value(EventKind::Notice, id, notice));
                    map! { type: "updates_dropped" }
                }
            }
            client::Event::Closed(reason) => map! { type: "closed", reason: &*reason },
        };
        output.push_back(Event::with_value(EventKind::Notice, id, notice));
    }

    /// Returns the delegation if the session has to read it.
    pub fn take_read_request(&mut self) -> Option<Delegation> {
        let delegation = self.delegation.as_ref()?;
        std::mem::take(&mut self.needs_read).then(|| delegation.clone())
    }

    fn discard_state(&mut self) {
        (self.state, self.needs_read, self.is_stale) = (None, true, true);
    }

    /// Returns the notice, which has the whole values of the written records, so that
    /// no language interprets a delta. Its `keys` are those of the new state, or null if they are the same.
    fn apply_update(&mut self, update: &Update) -> Option<Value> {
        let state = self.state.as_mut().filter(|state| !state.includes_update(update))?;
        let old_keys = state.keys.clone();
        if Arc::make_mut(state).apply_update(update).is_err() {
            self.discard_state();
            return None;
        }
        let has_new_keys = state.keys != old_keys;
        let is_packed = self.packs_updates;
        let changed_keys = (has_new_keys || !is_packed).then(|| update.list_changed_keys());
        let values = changed_keys.as_ref().filter(|_| !is_packed);
        Some(map! {
            type: "update",
            sequence: update.sequence,
            writer: update.writer,
            version: update.get_version(state.delegation),
            changes: is_packed.then(|| pack_written_values(state, update)).as_deref(),
            values: values.map(|keys| to_items(keys.iter().map(|key| state.get_value(key)))),
            keys: has_new_keys.then_some(&state.keys),
            changed_keys,
        })
    }
}

pub fn pack_written_values(state: &State, update: &Update) -> Vec<u8> {
    let mut changes = Vec::with_capacity(1024);
    for index in state.list_written_indexes(update) {
        let value = state.values.get_value(index);
        changes.extend_from_slice(&index.to_le_bytes());
        changes.extend_from_slice(&value.map_or(-1, |value| value.len() as i32).to_le_bytes());
        changes.extend_from_slice(value.unwrap_or_default());
    }
    changes
}

#[cfg(test)]
mod tests {
    use leasehold_client::protocol::{KeyList, Sequence};

    use super::*;

    fn create_state(sequence: u64) -> State {
        State {
            delegation: DelegationNumber(1),
            sequence: Sequence(sequence),
            is_committed: false,
            keys: KeyList::default(),
            key_table: Default::default(),
            values: Default::default(),
            versions: Vec::new(),
        }
    }

    /// Returns the type of each notice, and the kind of any other event.
    fn translate_events(handle: &mut Handle, events: Vec<client::Event>) -> Vec<String> {
        let mut output = VecDeque::new();
        events.into_iter().for_each(|event| handle.translate_event(1, event, &mut output));
        let describe_event = |event: Event| match event.value.as_deref() {
            Some(Value::Map(fields)) => {
                String::from_utf8_lossy(fields[0].1.get_bytes().unwrap()).into_owned()
            }
            _ => format!("{:?}", event.kind),
        };
        output.into_iter().map(describe_event).collect()
    }

    fn open_subscriber() -> Handle {
        let mut handle = Handle::new(false);
        translate_events(&mut handle, vec![client::Event::Opened(create_state(0).into())]);
        handle
    }

    #[test]
    fn defers_an_acknowledgement_until_the_state_has_its_dropped_update() {
        let applied = client::Event::Applied {
            first: 1,
            count: 1,
            delegation: DelegationNumber(1),
            last_sequence: Sequence(1),
            is_sequence_exact: true,
        };
        let snapshot = client::Event::Snapshot(create_state(1).into());
        let events = vec![client::Event::UpdatesDropped, applied.clone(), snapshot, applied];
        let expected = ["updates_dropped", "state_replaced", "Applied", "Applied"];
        assert_eq!(translate_events(&mut open_subscriber(), events), expected);
    }

    #[test]
    fn defers_a_replayed_acknowledgement_until_the_successor_repeats_it() {
        let create_applied = |first, count: u32, delegation| client::Event::Applied {
            first,
            count,
            delegation: DelegationNumber(delegation),
            last_sequence: Sequence(first + u64::from(count) - 1),
            is_sequence_exact: true,
        };
        let events = [
            client::Event::UpdatesDropped,
            create_applied(1, 2, 1),
            create_applied(3, 1, 1),
            client::Event::Replayed { first: 2, last: 3, delegation: DelegationNumber(2) },
            client::Event::Opened(create_state(1).into()),
            create_applied(2, 2, 2),
        ];
        let (mut handle, mut output) = (open_subscriber(), VecDeque::new());
        events.into_iter().for_each(|event| handle.translate_event(1, event, &mut output));
        let applied = output.iter().filter(|event| event.kind == EventKind::Applied);
        let ranges = applied.map(|it| (it.first, it.last, it.delegation, it.sequence));
        assert_eq!(Vec::from_iter(ranges), [(1, 1, 1, 1), (2, 3, 2, 3)]);
    }

    #[test]
    fn drops_the_updates_that_precede_an_acknowledged_rollback() {
        let rollback =
            Arc::new(Rollback { delegation: DelegationNumber(1), state: create_state(0) });
        let mut handle = Handle { early_rollback: Some(rollback.clone()), ..open_subscriber() };
        let create_update = |sequence| {
            client::Event::Update(Update {
                sequence: Sequence(sequence),
                writer: None,
                tick: None,
                addition: None,
                original_keys: KeyList::default(),
                delta: Default::default(),
            })
        };
        let rolled_back = client::Event::RolledBack { first: 1, last: 0, rollback };
        let events = vec![create_update(1), create_update(2), rolled_back, create_update(1)];
        assert_eq!(
            translate_events(&mut handle, events),
            ["updates_dropped", "rolled_back", "update"]
        );
    }
}
