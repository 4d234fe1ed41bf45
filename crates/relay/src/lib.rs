//! A relay subscribes once to each delegation that its spectators observe, and passes the events on.
//!
//! One [`Hub`] follows the delegations, checks the tokens, and encodes each event once. Each [`Shard`]
//! has some of the connections, and writes those bytes to them. They exchange [`Request`]s and
//! [`Command`]s, and do no I/O. `server` gives each a thread.

mod hub;
mod messages;
mod outbox;
mod server;
mod shard;

pub use hub::{Hub, HubConfig};
pub use messages::*;
pub use outbox::{MAX_BACKLOG_BYTES, Transport};
pub use server::run_relay;
pub use shard::Shard;
