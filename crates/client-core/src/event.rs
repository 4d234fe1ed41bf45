//! What a handle reports.

use std::sync::Arc;

use bytes::Bytes;
pub use leasehold_protocol::wire::ConnectionState;
use leasehold_protocol::{
    AdditionId, Assignment, DelegationInfo, DelegationNumber, FIRST_NAMED_ID, Height, KeyList,
    KeyPreamble, Sequence, SlotIndex, UpdateCause, UpdateEntry, Version, visit_changes,
};

use crate::{Error, State};

slotmap::new_key_type! {
    /// Identifies a handle until it is released. It is never reused.
    pub struct HandleId;
}

/// Counts the transactions that one handle accepted, from 1. A replay keeps the number.
pub type TransactionNumber = u64;

/// One handle's events arrive in order. Each accepted transaction gets exactly one of `Committed`,
/// `RolledBack` and `Rejected`.
#[derive(Clone, Debug)]
pub enum Event {
    /// The handle follows this delegation: its first, or a successor. After a failover it is the
    /// same delegation on another executor.
    Started(Arc<Started>),
    /// The delegation's standby has taken over, after a failure or a planned switch, and nothing
    /// was rolled back. `Opened` follows. Neither a reconnect nor a successor causes it.
    FailedOver { previous_executor: String, executor: String },
    /// The executor granted a channel, for the first time or after a lost connection. The state
    /// precedes any replay on that channel.
    Opened(Arc<State>),
    /// The `count` transactions from `first` on were applied; a replayed one is reported again. A
    /// subscriber that can continue has their updates first, so it may follow a successor's `Opened`.
    Applied {
        first: TransactionNumber,
        count: u32,
        delegation: DelegationNumber,
        /// The sequence of the last of them. Theirs are consecutive.
        last_sequence: Sequence,
        /// False if their acknowledgements were lost and other writers' transactions may lie
        /// between them. `last_sequence` is then only an upper bound for each.
        is_sequence_exact: bool,
    },
    /// The program's reply to the call `number`, whose `Applied` follows. A reply is lost with its
    /// connection, although the call is still reported as applied.
    Replied { number: TransactionNumber, value: Bytes },
    /// The ledger has a checkpoint with every applied transaction up to `through` (0 if there is
    /// none), except those that were rolled back earlier.
    Committed { through: TransactionNumber, checkpoint: Committed },
    /// The transaction had no effect. Later ones proceed. It follows `Applied` only with
    /// [`Error::CheckpointExpired`].
    Rejected { number: TransactionNumber, error: Box<Error> },
    /// Every transaction from `first` to `last` that had no outcome yet is lost, whether it was
    /// acknowledged or not. There is none if `first > last`. The handle refuses transactions until
    /// [`Delegation::acknowledge_rollback`](crate::Delegation::acknowledge_rollback).
    RolledBack { first: TransactionNumber, last: TransactionNumber, rollback: Arc<Rollback> },
    /// The applied transactions from `first` to `last` were submitted again, to `delegation`.
    Replayed { first: TransactionNumber, last: TransactionNumber, delegation: DelegationNumber },
    /// A transaction of any writer, for a subscribed handle. See [`State::apply_update`].
    Update(Update),
    /// The subscriber has missed updates. If it had no connection, the next event is an `Opened`, a
    /// `RolledBack` or a `Snapshot` whose state includes them. If the event stream was full, a read gives the current
    /// state. Directly after `Ended`, it may have missed the last ones, which the ledger's records have.
    UpdatesDropped,
    /// Another slot has got or lost its connected holder. The events of one slot alternate, and
    /// begin with a connect. An observer's token gets none.
    Presence { slot: SlotIndex, is_connected: bool },
    /// It arrives at most once, in order with the updates. `writer` is `None` for the program, and
    /// for an owner without a slot.
    Message { writer: Option<SlotIndex>, payload: Bytes },
    /// The answer to a read of the applied state. After `Ended`, a subscriber that has missed the updates
    /// of its own transactions gets the last checkpoint without a read, before their `Applied`.
    Snapshot(Arc<State>),
    /// The connection state changed. A handle that has opened starts as `Connected`.
    Connection(ConnectionState),
    /// The name of the standby that now protects the delegation, or `None` once there is none.
    Standby(Option<String>),
    /// The delegation of the last `Started` ended. Its `end` is present, and is not `Recoverable`.
    Ended(Arc<DelegationInfo>),
    /// The last event. After a finish or a timeout of the delegation the reason is `Error::Ended`.
    Closed(Box<Error>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Started {
    pub assignment: Assignment,
    pub executor: String,
}

/// A committed checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committed {
    pub delegation: DelegationNumber,
    pub sequence: Sequence,
    pub height: Height,
}

/// What one transaction, or one addition of keys, changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    pub sequence: Sequence,
    /// The slot that submitted the transaction, or `None` if no writer did.
    pub writer: Option<SlotIndex>,
    /// The number of the tick, if a program's timer made the transaction.
    pub tick: Option<u64>,
    /// Present if the owner added keys. `sequence` is then that of the preceding transaction.
    pub addition: Option<AdditionId>,
    /// The keys that `delta` names by ID.
    pub original_keys: KeyList,
    /// The changed bytes, which [`State::apply_update`] applies.
    pub delta: Bytes,
}

impl Update {
    pub(crate) fn from_entry(entry: &UpdateEntry<'_>, original_keys: &KeyList) -> Self {
        let (mut writer, mut tick, mut addition) = (None, None, None);
        match entry.cause {
            UpdateCause::Slot(slot) => writer = Some(slot),
            UpdateCause::Timer { tick: number } => tick = Some(number),
            UpdateCause::Addition(id) => addition = Some(id),
            UpdateCause::Program => {}
        }
        let (sequence, delta) = (entry.sequence, Bytes::copy_from_slice(entry.delta));
        Self { sequence, writer, tick, addition, original_keys: original_keys.clone(), delta }
    }

    /// Returns each key that was written, added or released once, in the order of the delegation's
    /// keys.
    pub fn list_changed_keys(&self) -> Vec<&str> {
        let (preamble, tokens) = KeyPreamble::split(&self.delta).unwrap_or_default();
        let mut written = Vec::new();
        // `State::apply_update` reports a malformed delta.
        let _ = visit_changes(tokens, &mut |id, _| {
            written.push(id);
            Ok(())
        });
        let added = (FIRST_NAMED_ID..).take(self.addition.map_or(0, |_| preamble.names.len()));
        let ids = written.into_iter().chain(added).chain(preamble.releases.iter().copied());
        let mut keys: Vec<_> = ids
            .filter_map(|id| {
                Some((id.min(FIRST_NAMED_ID), preamble.find_key(&self.original_keys, id)?))
            })
            .collect();
        leasehold_protocol::sort_items(&mut keys);
        keys.dedup();
        keys.into_iter().map(|(_, key)| key).collect()
    }

    /// Returns the version that the changed records have on `delegation`.
    pub fn get_version(&self, delegation: DelegationNumber) -> Version {
        let own = Version::Executor { delegation, sequence: self.sequence };
        self.addition.map_or(own, |id| id.version)
    }
}

#[derive(Debug)]
pub struct Rollback {
    /// The delegation that reverted.
    pub delegation: DelegationNumber,
    /// The state that the application continues from: the last committed checkpoint. It is a
    /// successor's if a replay failed there.
    pub state: State,
}

/// The ledger changed a resumable delegation's records, so it cannot continue.
#[derive(Debug)]
pub struct Conflict {
    pub delegation: DelegationNumber,
    pub changed_keys: Vec<String>,
    /// All of the delegation's records, as the ledger has them after the change.
    pub records: crate::Records,
}
