//! Decides what a channel may do, from the token that opened it.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_protocol::wire::{SlotClaim, Snapshot};
use leasehold_protocol::{
    Access, Assignment, ChainId, Error, Height, KeyList, KeyTable, PublicKey, ReadFilter,
    RecordSet, ResolvedScope, Scope, Terms, Time, Token, check_limit,
};

use super::rate_limit::{Holder, RateLimiter};

/// Per delegation, for observers' tokens. It bounds the copies of one update.
const MAX_OBSERVERS: usize = 1024;
/// The last of `MAX_OBSERVERS`, which only a token below `MIN_OBSERVERS_PER_TOKEN` can take.
const RESERVED_OBSERVERS: usize = 256;
/// Also all that the tokens of one slot get, since they could amplify their own writes.
const MIN_OBSERVERS_PER_TOKEN: usize = 4;

/// What matching one key against one rule counts toward a connection's turn.
pub(in crate::engine) const RULE_KEY_BYTES: usize = 16;

/// A token whose chain and signature are valid.
pub(in crate::engine) struct VerifiedToken {
    pub encoding: Bytes,
    pub token: Token,
}

impl VerifiedToken {
    pub fn verify_encoding(encoding: &Bytes, chain_id: ChainId) -> Result<Self, Error> {
        Ok(Self { token: Token::verify(encoding, chain_id)?, encoding: encoding.clone() })
    }

    fn get_holder(&self) -> Option<Holder> {
        match self.token.access {
            Access::Owner { .. } | Access::Reader => None,
            Access::Writer { origin, slot, ref scope } => {
                Some(Holder::Writer { origin, slot, generation: scope.slot_generation })
            }
            Access::Observer { .. } | Access::DelayedObserver { .. } => {
                let suffix = self.encoding.last_chunk().expect("a token ends with its signature");
                Some(Holder::Observer { token_id: u64::from_le_bytes(*suffix) })
            }
        }
    }
}

/// The rights of one open channel.
pub(in crate::engine) struct Authorization {
    verified: Arc<VerifiedToken>,
    /// `None` for the owner, who has no limits.
    restriction: Option<Box<Restriction>>,
}

struct Restriction {
    holder: Holder,
    /// `None` for an observer's token.
    scope: Option<ResolvedScope>,
}

/// A transaction, with the state that it would change.
pub(in crate::engine) struct Proposal<'a> {
    pub operations: &'a [u8],
    pub is_finish: bool,
    pub records: &'a RecordSet,
    pub keys: &'a KeyTable,
    pub max_value_bytes: usize,
}

impl Authorization {
    /// Checks that the token is for this delegation and `claim`. The executor is at `height`. Adds
    /// its work to `work_bytes`.
    pub fn from_token(
        verified: Arc<VerifiedToken>,
        (assignment, keys): (&Assignment, &KeyList),
        claim: Option<&SlotClaim>,
        height: Height,
        work_bytes: &mut usize,
    ) -> Result<Self, Error> {
        let Token { access, valid_until_height, .. } = &verified.token;
        let count_rules = |scope: &Scope| scope.rules.len() + usize::from(scope.readable.is_some());
        *work_bytes += access.get_scope().map_or(0, count_rules) * keys.len() * RULE_KEY_BYTES;
        let problem = match (access, claim) {
            (Access::Reader, _) => "the token is only for reading the ledger".to_owned(),
            (Access::DelayedObserver { .. }, _) => {
                "a delayed token opens nothing on an executor: join through a relay".to_owned()
            }
            (Access::Owner { lease }, _) if *lease != assignment.lease => {
                format!("the owner's token is for lease {lease}, not {}", assignment.lease)
            }
            // The owner can sign another, and the error tells it the height to count from.
            (Access::Owner { .. }, _) if *valid_until_height < height => {
                return Err(Error::Expired { valid_until_height: *valid_until_height, height });
            }
            (Access::Writer { origin, .. } | Access::Observer { origin }, _)
                if *origin != assignment.origin =>
            {
                format!("the token is for delegation {origin}, not {}", assignment.origin)
            }
            (Access::Writer { slot, .. }, Some(claim)) if *slot != claim.slot => {
                format!("the token is for slot {slot}, not {}", claim.slot)
            }
            (Access::Observer { .. }, Some(_)) => "the token is for an observer".to_owned(),
            _ => {
                let scope = access.get_scope().map(|scope| scope.resolve_keys(keys));
                let holder = verified.get_holder();
                let restriction = holder.map(|holder| Box::new(Restriction { holder, scope }));
                return Ok(Self { verified, restriction });
            }
        };
        Err(Error::Unauthorized(problem))
    }

    pub fn is_owner(&self) -> bool {
        self.restriction.is_none()
    }

    #[inline]
    pub fn get_read_filter(&self) -> Option<&ReadFilter> {
        self.restriction.as_ref()?.scope.as_ref()?.get_read_filter()
    }

    /// Returns the part of `snapshot` that the channel may read.
    pub fn filter_snapshot(&self, snapshot: Snapshot) -> Snapshot {
        self.get_read_filter().map(|filter| filter.filter_snapshot(&snapshot)).unwrap_or(snapshot)
    }

    pub fn may_request_checkpoint(&self) -> bool {
        !matches!(self.verified.token.access, Access::Observer { .. })
    }

    pub fn get_access(&self) -> &Access {
        &self.verified.token.access
    }

    pub fn is_player(&self) -> bool {
        matches!(self.get_holder(), Some(Holder::Writer { .. }))
    }

    pub fn may_see_presence(&self) -> bool {
        self.is_owner() || self.is_player()
    }

    pub fn get_signer(&self) -> &PublicKey {
        &self.verified.token.signer
    }

    /// Returns the last height at which the channel may be open. The expiry of an owner's token
    /// only prevents new channels: a copy of the token gives no access to an open one.
    pub fn get_last_height(&self) -> Height {
        if self.is_owner() { Height::MAX } else { self.verified.token.valid_until_height }
    }

    /// Checks what can change while the channel is open.
    pub fn check_validity(
        &self,
        owner_keys: &[PublicKey],
        terms: &Terms,
        height: Height,
    ) -> Result<(), Error> {
        let problem = match self.verified.token.access {
            _ if !owner_keys.contains(self.get_signer()) => {
                format!("the token's signer {} is not a key of the owner", self.get_signer())
            }
            _ if self.get_last_height() < height => {
                format!("the token expired at height {}", self.get_last_height())
            }
            ref access => return access.check_slot(terms),
        };
        Err(Error::Unauthorized(problem))
    }

    pub fn has_same_holder(&self, other: &Self) -> bool {
        self.get_holder() == other.get_holder()
    }

    /// Checks that the delegation has room for one more channel without a slot, beside
    /// `observers`. No token can take the room of the owner or of another token.
    pub fn check_observer_count<'a>(
        &self,
        observers: impl Iterator<Item = &'a Self>,
    ) -> Result<(), Error> {
        let holder = self.get_holder();
        let is_same_kind = |other: &Option<Holder>| {
            other.as_ref().map(std::mem::discriminant)
                == holder.as_ref().map(std::mem::discriminant)
        };
        let (mut total_count, mut own_count) = (1, 1);
        for other in observers.map(Self::get_holder).filter(is_same_kind) {
            total_count += 1;
            own_count += usize::from(other == holder);
        }
        let (count, limit) = match holder {
            Some(Holder::Writer { .. }) => (own_count, MIN_OBSERVERS_PER_TOKEN),
            Some(Holder::Observer { .. }) if own_count > MIN_OBSERVERS_PER_TOKEN => {
                (total_count, MAX_OBSERVERS - RESERVED_OBSERVERS)
            }
            _ => (total_count, MAX_OBSERVERS),
        };
        check_limit("the number of observers", count, limit)
    }

    /// Applies the token's rate limit and scope. A transaction that passes may still fail. Adds
    /// its work to `work_bytes`.
    #[inline(always)]
    pub fn admit_transaction(
        &self,
        limiter: &mut RateLimiter,
        proposal: &Proposal<'_>,
        now: Time,
        work_bytes: &mut usize,
    ) -> Result<(), Error> {
        match &self.restriction {
            None => Ok(()),
            Some(restriction) => {
                self.admit_restricted(restriction, limiter, proposal, now, work_bytes)
            }
        }
    }

    #[inline(never)]
    fn admit_restricted(
        &self,
        restriction: &Restriction,
        limiter: &mut RateLimiter,
        &Proposal { operations, is_finish, records, keys, max_value_bytes }: &Proposal<'_>,
        now: Time,
        work_bytes: &mut usize,
    ) -> Result<(), Error> {
        let (Some(scope), Some(resolved)) =
            (self.verified.token.access.get_scope(), &restriction.scope)
        else {
            return Err(Error::Unauthorized("the token is for an observer".to_owned()));
        };
        limiter.admit_transaction(restriction.holder, scope, operations.len(), now)?;
        if is_finish && !scope.may_finish {
            return Err(Error::Unauthorized("the token does not allow finish".to_owned()));
        }
        if leasehold_protocol::parse_call(operations).is_some() {
            let error = || Error::Unauthorized("the token does not allow calls".to_owned());
            return scope.may_call.then_some(()).ok_or_else(error);
        }
        resolved.check_transaction(operations, records, keys, max_value_bytes, work_bytes)
    }

    /// Charges a message of `byte_count` bytes to the token's rates, as a transaction.
    pub fn admit_message(
        &self,
        limiter: &mut RateLimiter,
        (byte_count, has_slot): (usize, bool),
        now: Time,
    ) -> Result<(), Error> {
        let Some(holder) = self.get_holder() else { return Ok(()) };
        match self.verified.token.access.get_scope() {
            Some(scope) if scope.may_send && has_slot => {
                limiter.admit_transaction(holder, scope, byte_count, now)
            }
            _ => Err(Error::Unauthorized("the token does not allow messages".to_owned())),
        }
    }

    /// Follows `admit_message`. Returns whether a slow recipient need not get the message.
    pub fn is_message_optional(&self, limiter: &mut RateLimiter, cost: u32, now: Time) -> bool {
        self.get_holder().is_some_and(|holder| !limiter.assure_message(holder, cost, now))
    }

    /// Charges an open that connects a slot to the token's rate limit.
    pub fn admit_connect(&self, limiter: &mut RateLimiter, now: Time) -> Result<(), Error> {
        self.get_holder().map_or(Ok(()), |holder| limiter.admit_connect(holder, now))
    }

    /// Charges a snapshot of `byte_count` bytes to the token's rate limit.
    pub fn admit_read(
        &self,
        limiter: &mut RateLimiter,
        byte_count: usize,
        now: Time,
    ) -> Result<(), Error> {
        self.get_holder().map_or(Ok(()), |holder| limiter.admit_read(holder, byte_count, now))
    }

    /// Prefetches what `admit_transaction` reads.
    pub fn prefetch_restriction(&self) {
        if let Some(restriction) = &self.restriction {
            leasehold_protocol::prefetch::prefetch_memory(&**restriction);
            leasehold_protocol::prefetch::prefetch_memory(&self.verified.token.access);
        }
    }

    fn get_holder(&self) -> Option<Holder> {
        self.restriction.as_ref().map(|restriction| restriction.holder)
    }
}
