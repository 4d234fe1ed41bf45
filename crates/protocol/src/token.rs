//! Tokens, with which an owner admits writers and observers to its delegations on an executor,
//! and with which a client reads private records on the ledger.

use std::cmp::Ordering;
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_TOKEN_BYTES;
use crate::signing::split_signature;
use crate::wire::{decode_value, encode_value};
use crate::{
    ChainId, DelegationNumber, Error, Height, LeaseId, PublicKey, Scope, SignaturePurpose,
    SigningKey, SlotGeneration, SlotIndex, Terms, check_limit,
};

const TOKEN_VERSION: u8 = 5;
/// Later versions only add variants and final fields, so a live match's tokens stay valid across an upgrade.
const MIN_TOKEN_VERSION: u8 = 2;

/// Unless its scope limits that, a token allows reading all records of its delegation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub chain_id: ChainId,
    /// Must be a current key of the delegation's owner for as long as the token is in use.
    pub signer: PublicKey,
    pub valid_until_height: Height,
    pub access: Access,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// Everything, on the owner's delegations of one lease, so it is useless on other executors.
    /// The owner's SDK signs these for itself. An executor then verifies one signature per
    /// connection instead of one per delegation.
    Owner {
        lease: LeaseId,
    },
    /// One slot of the delegation `origin` and of its successors.
    Writer {
        origin: DelegationNumber,
        slot: SlotIndex,
        scope: Scope,
    },
    Observer {
        origin: DelegationNumber,
    },
    /// Reading on ledger nodes whatever the signer's principal may. No executor accepts it.
    Reader,
    /// Reading the committed part of the lineage's recording that is at least `delay_ms` old. No
    /// executor accepts it, and a ledger node treats its holder as anonymous.
    DelayedObserver {
        origin: DelegationNumber,
        delay_ms: NonZeroU32,
    },
}

impl Access {
    /// Returns zero unless the token is delayed.
    pub fn get_delay(&self) -> Duration {
        match self {
            Self::DelayedObserver { delay_ms, .. } => Duration::from_millis(delay_ms.get().into()),
            _ => Duration::ZERO,
        }
    }

    pub fn get_scope(&self) -> Option<&Scope> {
        match self {
            Self::Writer { scope, .. } => Some(scope),
            _ => None,
        }
    }

    /// Returns the reset of its slot before which a filtered token reads nothing, because its records
    /// and inputs were then another player's.
    pub fn find_reset(&self) -> Option<(SlotIndex, SlotGeneration)> {
        let Self::Writer { slot, scope, .. } = self else { return None };
        (scope.readable.is_some() && scope.slot_generation > 0)
            .then_some((*slot, scope.slot_generation))
    }

    /// Checks that the owner has neither closed nor reset a writer's slot.
    pub fn check_slot(&self, terms: &Terms) -> Result<(), Error> {
        let &Self::Writer { slot, ref scope, .. } = self else { return Ok(()) };
        let is_closed = terms.closed_slots.unbounded_shr(slot.into()) & 1 == 1;
        match scope.slot_generation.cmp(&terms.slot_generations.get_generation(slot)) {
            Ordering::Greater => Err(Error::Unavailable(format!(
                "the last reset of slot {slot} has not arrived yet"
            ))),
            Ordering::Less => Err(Error::Unauthorized(format!("the owner reset slot {slot}"))),
            _ if is_closed => Err(Error::Unauthorized(format!("the owner closed slot {slot}"))),
            Ordering::Equal => Ok(()),
        }
    }

    /// Checks that a token with `next` can replace one with `self` on an open channel. A subscriber
    /// that could read other records would need another snapshot.
    pub fn check_renewal(&self, next: &Self) -> Result<(), Error> {
        let is_same_holder = match (self, next) {
            (
                Self::Writer { origin, slot, scope },
                Self::Writer { origin: next_origin, slot: next_slot, scope: next_scope },
            ) => {
                (origin, slot, scope.slot_generation, &scope.readable)
                    == (next_origin, next_slot, next_scope.slot_generation, &next_scope.readable)
            }
            (Self::Observer { .. } | Self::DelayedObserver { .. }, _) => self == next,
            _ => false,
        };
        let message = "the new token has another delegation, slot, generation, delay or `readable` \
                       than the handle's: join with it instead";
        is_same_holder.then_some(()).ok_or_else(|| Error::Invalid(message.to_owned()))
    }
}

/// Returns the form in which applications hold and pass a signed token: lowercase hexadecimal.
pub fn format_token(encoding: &[u8]) -> String {
    hex::encode(encoding)
}

/// The inverse of [`format_token`]. It ignores surrounding whitespace, such as a file's newline.
pub fn parse_token(text: &[u8]) -> Result<Bytes, Error> {
    hex::decode(text.trim_ascii()).map(Bytes::from).map_err(|error| {
        Error::Malformed(format!("the token is not the hexadecimal text that was issued: {error}"))
    })
}

impl Token {
    /// Returns the version byte, the fields and the signature. `key` must be that of `signer`.
    pub fn sign(&self, key: &SigningKey) -> Bytes {
        let mut encoding = encode_value(&(TOKEN_VERSION, self));
        encoding.extend(key.sign_digest(&SignaturePurpose::Token.compute_digest(&encoding)));
        encoding.into()
    }

    /// Decodes a token without checking its signature.
    pub fn decode_unverified(encoding: &[u8]) -> Result<Self, Error> {
        check_limit("the token's size in bytes", encoding.len(), MAX_TOKEN_BYTES)?;
        match split_signature(encoding)?.0 {
            [TOKEN_VERSION, fields @ ..] => decode_value(fields),
            // A writer's token ends with `may_report` in version 4. Two fields follow it in version 5.
            [version @ MIN_TOKEN_VERSION..TOKEN_VERSION, fields @ ..] => {
                let defaults = &[0; 3][usize::from(*version == 4)..];
                decode_value(&[fields, defaults].concat()).or_else(|_| decode_value(fields))
            }
            _ => Err(Error::Malformed(format!(
                "the token does not have format version {MIN_TOKEN_VERSION} to {TOKEN_VERSION}; issue a \
                 new one with an SDK of this release"
            ))),
        }
    }

    /// Decodes a token, and checks its chain and signature. The caller checks the other fields.
    pub fn verify(encoding: &[u8], chain_id: ChainId) -> Result<Self, Error> {
        let token = Self::decode_unverified(encoding)?;
        if token.chain_id != chain_id {
            return Err(Error::Unauthorized(format!(
                "the token is for chain {}, not {chain_id}",
                token.chain_id
            )));
        }
        let (message, signature) = split_signature(encoding)?;
        token.signer.verify_digest(&SignaturePurpose::Token.compute_digest(message), signature)?;
        token.access.get_scope().map_or(Ok(()), Scope::check_limits)?;
        Ok(token)
    }
}
