//! What the hub and the shards tell each other. Each direction keeps its order.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::wire::{ObserverStart, RelayResponse, encode_value};
use leasehold_protocol::{Access, ChainId, DelegationNumber, Error, Height, PublicKey, Token};

/// Responses share a write up to this size. A backlog is checked between writes, so it bounds the excess.
pub(crate) const BROADCAST_TARGET_BYTES: usize = 16 * 1024;

/// Identifies one connection. `serial` is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SpectatorId {
    pub shard: usize,
    pub slot: usize,
    pub serial: u64,
}

/// The spectators that share one copy. Tokens with different delays share nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LineageKey {
    pub origin: DelegationNumber,
    pub delay: Duration,
}

impl LineageKey {
    pub fn is_delayed(&self) -> bool {
        !self.delay.is_zero()
    }
}

/// An observer's token whose chain and signature are valid.
#[derive(Debug)]
pub struct ObserverToken {
    pub encoding: Bytes,
    pub key: LineageKey,
    pub signer: PublicKey,
    pub valid_until_height: Height,
}

impl ObserverToken {
    pub fn verify(encoding: Bytes, chain_id: ChainId) -> Result<Self, Error> {
        let Token { access, signer, valid_until_height, .. } = Token::verify(&encoding, chain_id)?;
        match access {
            Access::Observer { origin } | Access::DelayedObserver { origin, .. } => {
                let key = LineageKey { origin, delay: access.get_delay() };
                Ok(Self { encoding, key, signer, valid_until_height })
            }
            _ => Err(Error::Unauthorized("a relay accepts only an observer's token".to_owned())),
        }
    }
}

/// The spectators that get the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Audience {
    pub key: LineageKey,
    pub is_subscribed: bool,
}

/// From a shard, about one spectator.
#[derive(Debug)]
pub enum Request {
    Observe {
        token: Arc<ObserverToken>,
        start: ObserverStart,
    },
    Read,
    RenewToken(Arc<ObserverToken>),
    Status,
    /// Its connection has ended, or is closing.
    Leave,
}

/// For a shard. A payload is any number of encoded [`RelayResponse`]s.
#[derive(Clone, Debug)]
pub enum Command {
    Broadcast(Audience, Bytes),
    /// A writer's message beyond its assured rate, which a slow spectator does not get.
    BroadcastOptional(Audience, Bytes),
    /// Sends both payloads, and then the audience's later broadcasts.
    Attach {
        spectator: SpectatorId,
        audience: Audience,
        payloads: [Bytes; 2],
    },
    Send(SpectatorId, Bytes),
    AnswerRead(SpectatorId, Bytes),
    AnswerRenewal(SpectatorId, Option<Error>),
    /// The payload is the connection's last.
    Close(SpectatorId, Bytes),
    /// Runs the shard's timers, so that a relay whose hub is stuck sends no heartbeat.
    Tick,
}

pub(crate) fn encode_refusal(error: Error) -> Bytes {
    encode_value(&RelayResponse::Refused(Box::new(error))).into()
}
