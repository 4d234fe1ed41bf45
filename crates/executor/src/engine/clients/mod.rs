//! Client connections, their channels and tokens, and the outputs that wait for a standby.

pub(super) mod authorization;
pub(super) mod channel_output;
mod channel_table;
pub(super) mod channels;
pub(super) mod connection;
pub(super) mod connections;
pub(super) mod gate;
pub(super) mod message_kind;
pub(super) mod message_queue;
pub(super) mod messages;
pub(super) mod presence;
pub(super) mod presence_monitor;
pub(super) mod rate_limit;
mod replays;
pub(super) mod stream_buffer;
pub(super) mod tokens;
pub(super) mod updates;
