//! The protocol logic of every Leasehold SDK. It has no I/O, clock or entropy of its own, so it
//! also builds for WebAssembly and runs in the simulator. [`Core`] describes how a driver calls it.
//!
//! Maps have boxed values, because maps of one layout share their code. That, [`SortedMap`] and
//! `sort_items` keep the browser bundle within its limit.

mod backoff;
mod batches;
mod call;
mod changes;
mod context;
mod core;
mod credential;
mod delegate_queue;
mod environment;
mod error;
mod event;
mod executors;
mod handle;
mod input;
mod ledger;
mod network;
mod options;
mod orphans;
mod owner_tokens;
mod recording;
mod relays;
mod reply;
mod responses;
mod sorted_map;
mod state;
mod transaction;

pub use call::{CallKind, CallResult};
pub use changes::{ChangeBatch, ChangeCursor};
pub use credential::Credential;
pub use error::*;
pub use event::*;
pub use handle::{Source, Target, get_changed_keys, list_conflict_keys};
pub use network::{Action, AddressScope, ConnectionId, Peer};
pub use options::*;
pub use orphans::SharedClaims;
pub use recording::{RecordingCursor, RecordingFrame};
pub use reply::{Reply, Submitted};
pub use sorted_map::SortedMap;
pub use state::*;
pub use transaction::*;

pub use self::core::{Core, CoreConfig};
