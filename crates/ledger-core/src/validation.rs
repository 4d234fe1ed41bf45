//! The checks of a transaction whose cost its charge does not bound. They precede its queue.

use leasehold_protocol::{Body, Error, PrincipalId};

use crate::{Command, Requester};

/// A command that the sequencer gets only once it is valid. A node that relays it has validated it
/// too, so neither the leader nor any other node does so again.
pub struct Validation {
    pub requester: Requester,
    pub principal: PrincipalId,
    pub(crate) body: Body,
    pub(crate) command: Command,
}

impl Validation {
    /// Takes up to tens of milliseconds, so a driver calls it on a thread that has no other work.
    /// Returns the command for the sequencer, or the error with which to refuse `requester`.
    pub fn run(self) -> Result<Command, Error> {
        leasehold_ledger_state::validate_payload(&self.body).map(|()| self.command)
    }
}
