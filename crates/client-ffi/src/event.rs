//! What the ABI reports.

use leasehold_client::Result;

use crate::value::{ToValue, Value};

/// The comments name the fields of the event that each kind uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(u32)]
pub enum EventKind {
    /// Call `id` succeeded with `value`.
    #[default]
    Result,
    /// Call `id` failed with the error `value`.
    Error,
    /// The executor applied the transactions of handle `id` from `first` to `last`, in `delegation`.
    /// The last has `sequence`, and theirs are consecutive. Unless `is_sequence_exact`, their
    /// acknowledgements were lost, and `sequence` is only an upper bound for each.
    Applied,
    /// Block `height` has the checkpoint of `delegation` at `sequence`. It includes every
    /// transaction of handle `id` up to `last` that has not failed.
    Committed,
    /// The transactions of handle `id` from `first` to `last` that had no outcome yet were rejected
    /// or rolled back, with the error `value`.
    Failed,
    /// Any other event of handle `id`. The field `type` of `value` names it.
    Notice,
    /// A hosted client needs connection `id`. `value` is the index of a ledger node, or the address
    /// of an executor.
    Connect,
    /// Connection `id` of a hosted client has output.
    Transmit,
    /// A hosted client no longer needs connection `id`.
    Disconnect,
}

#[derive(Debug, Default)]
#[repr(C)]
pub struct Event {
    pub kind: EventKind,
    pub is_sequence_exact: bool,
    pub id: u64,
    pub first: u64,
    pub last: u64,
    pub delegation: u64,
    pub sequence: u64,
    pub height: u64,
    /// Null if the kind has no value.
    pub value: Option<Box<Value>>,
}

impl Event {
    pub fn new(kind: EventKind, id: u64) -> Self {
        Self { kind, id, ..Self::default() }
    }

    pub fn with_value(kind: EventKind, id: u64, value: Value) -> Self {
        Self { value: Some(Box::new(value)), ..Self::new(kind, id) }
    }

    pub fn from_result(id: u64, result: Result<Value>) -> Self {
        match result {
            Ok(value) => Self::with_value(EventKind::Result, id, value),
            Err(error) => Self::with_value(EventKind::Error, id, error.to_value()),
        }
    }
}
