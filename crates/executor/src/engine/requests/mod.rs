//! The path of a client's requests.

pub(super) mod lookahead;
pub(super) mod opening;
pub(super) mod turn;
