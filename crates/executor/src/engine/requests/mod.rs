//! The path of a client's requests.

mod calls;
pub(super) mod lookahead;
pub(super) mod opening;
pub(super) mod reads;
mod renewal;
pub(super) mod turn;
