//! Translates between one handle and the ABI: keys to indexes, and events to notices.

use std::collections::VecDeque;
use std::sync::Arc;

use leasehold_client::protocol::RecordIndex;
use leasehold_client::{
    self as client, ConnectionState, Delegation, Error, Result, State, TransactionBuffer,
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
    /// An update's values are one buffer, which other languages convert faster than a list.
    packs_updates: bool,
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

    /// Appends the ABI's events for `event` to `output`. `id` is the handle's.
    pub fn translate_event(&mut self, id: u64, event: client::Event, output: &mut VecDeque<Event>) {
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
                let notice = map! { type: "rolled_back", state: rollback.state };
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
                let state = &*self.state.insert(state);
                let notice = map! { type: "opened", state };
                if !std::mem::take(&mut self.needs_read) {
                    notice
                } else {
                    output.push_back(Event::with_value(EventKind::Notice, id, notice));
                    map! { type: "state_replaced", state }
                }
            }
            client::Event::Snapshot(state) if self.state.is_none() => {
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
            client::Event::Ended(delegation) => map! { type: "ended", delegation },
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
        (self.state, self.needs_read) = (None, true);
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
