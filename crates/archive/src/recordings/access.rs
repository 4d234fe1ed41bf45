//! What a token may read of a recording. The ledger forgets a name long before its recording
//! expires, so only the signer is looked up there.

use std::time::Duration;

use leasehold_ledger_state::State;
use leasehold_protocol::{
    Access, Answer, DelegationNumber, Error, KeySet, Permission, PrincipalId, Query,
    RecordingSubject, SlotGeneration, SlotIndex, Token, UpdateCause,
};

use super::catalog::{Description, Recording};

pub struct Rights<'a> {
    access: &'a Access,
    pub signer: PrincipalId,
    is_administrator: bool,
    pub delay: Duration,
}

impl<'a> Rights<'a> {
    /// The caller has verified the signature of `token`.
    pub fn new(token: &'a Token, state: &State) -> Result<Self, Error> {
        let Token { signer, valid_until_height, ref access, .. } = *token;
        let principal = match state.answer_query(&Query::Principals(Some(signer)))? {
            Answer::Principals(mut principals) => principals.pop(),
            _ => None,
        };
        let problem = match principal {
            _ if matches!(access, Access::Owner { .. }) => {
                "the token is for an executor".to_owned()
            }
            _ if valid_until_height < state.get_height() => {
                format!("the token expired at height {valid_until_height}")
            }
            None => format!("the token's signer {signer} is not a key of a principal"),
            Some(info) => {
                let is_administrator = info.principal.permissions.contains(&Permission::Administer);
                let delay = access.get_delay();
                return Ok(Self { access, signer: info.id, is_administrator, delay });
            }
        };
        Err(Error::Unauthorized(problem))
    }

    /// Returns the lineage of a player's or an observer's token.
    pub fn find_origin(&self) -> Option<DelegationNumber> {
        match *self.access {
            Access::Writer { origin, .. }
            | Access::Observer { origin }
            | Access::DelayedObserver { origin, .. } => Some(origin),
            Access::Owner { .. } | Access::Reader => None,
        }
    }

    pub fn check_recording(
        &self,
        subject: &RecordingSubject,
        (origin, recording): (DelegationNumber, &Recording),
        Description { name, terms, .. }: &Description,
    ) -> Result<(), Error> {
        let is_owner = self.signer == recording.owner;
        let is_allowed = match self.find_origin() {
            Some(own_origin) => own_origin == origin && is_owner,
            None => is_owner || self.is_administrator,
        };
        match subject {
            _ if !is_allowed => Err(Error::Unauthorized(format!(
                "the reader has neither a key of the owner of delegation {origin} nor a token for it"
            ))),
            RecordingSubject::Name(expected) if !expected.is_empty() && expected != name => {
                Err(Error::Unauthorized(format!("the token is for {name:?}, not {expected:?}")))
            }
            _ => self.access.check_slot(terms),
        }
    }

    pub fn get_readable(&self) -> Option<&'a KeySet> {
        self.access.get_scope()?.readable.as_ref()
    }

    pub fn is_own_slot(&self, cause: UpdateCause) -> bool {
        matches!(*self.access, Access::Writer { slot, .. } if cause == UpdateCause::Slot(slot))
    }

    pub fn find_reset(&self) -> Option<(SlotIndex, SlotGeneration)> {
        self.access.find_reset()
    }
}
