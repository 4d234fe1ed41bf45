//! The path of a client's requests.

mod calls;
pub(super) mod lookahead;
mod messages;
pub(super) mod opening;
pub(super) mod reads;
mod renewal;
pub(super) mod turn;
