//! Prefetches the delegations that the next requests of a turn will change.
//!
//! With thousands of delegations, none is in the cache when its next transaction arrives. Reaching
//! a record takes three dependent misses: the channel, the delegation, then its buffers. The first
//! two, and the TLB misses of the third, are taken for a batch of delegations at once, so that they
//! overlap with each other. The buffers are loaded one delegation ahead, the values a line per
//! update, so that they overlap with the work on that one.

use leasehold_protocol::wire::{ChannelId, ExecutorRequest};
use leasehold_protocol::{PrefetchCursor, prefetch_memory};
use smallvec::SmallVec;

use super::connection::Connection;
use super::delegation::{Delegation, DelegationIndex};
use super::{ConnectionId, Engine};

/// About as many misses as a core can have outstanding.
const BATCH_LENGTH: usize = 16;

/// A stretch of consecutive transactions on one channel.
struct Burst {
    channel: ChannelId,
    delegation: Option<DelegationIndex>,
    /// The bytes from its start to the end of the turn's requests.
    remaining_bytes: usize,
    request_bytes: usize,
}

pub(super) struct Lookahead<'a> {
    /// The requests after `batch`.
    unscanned: &'a [u8],
    /// The bursts whose buffers have not been prefetched, the next one last.
    batch: SmallVec<[Burst; BATCH_LENGTH]>,
    /// The next step is due when no more than this many bytes of requests remain.
    step_bytes: usize,
}

impl<'a> Lookahead<'a> {
    pub fn new(requests: &'a [u8]) -> Self {
        Self { unscanned: requests, batch: SmallVec::new(), step_bytes: usize::MAX }
    }

    /// Called before each request. It acts at the start of each burst.
    #[inline(always)]
    pub fn prefetch_ahead(
        &mut self,
        engine: &Engine,
        id: ConnectionId,
        remaining_bytes: usize,
        cursor: &mut PrefetchCursor,
    ) {
        while remaining_bytes <= self.step_bytes {
            cursor.prefetch_rest();
            *cursor = self.take_step(engine, id);
        }
    }

    /// Returns the cursor for the values of the next burst.
    fn take_step(&mut self, engine: &Engine, id: ConnectionId) -> PrefetchCursor {
        if self.batch.is_empty() {
            self.scan_batch(engine, id);
        }
        let burst = self.batch.pop();
        self.step_bytes = burst.as_ref().map_or(0, |burst| burst.remaining_bytes);
        let prefetch_buffers = |burst: Burst| {
            Some(engine.delegations.get(burst.delegation?)?.prefetch_buffers(burst.request_bytes))
        };
        burst.and_then(prefetch_buffers).unwrap_or_default()
    }

    /// Each loop is short and has independent loads, which lets the core overlap their misses.
    fn scan_batch(&mut self, engine: &Engine, id: ConnectionId) {
        while self.batch.len() < BATCH_LENGTH
            && let Some(burst) = self.scan_burst()
        {
            self.batch.push(burst);
        }
        let connection = &engine.connections[id];
        for burst in &mut self.batch {
            burst.delegation = connection.get_channel(burst.channel).map(|open| open.delegation);
        }
        let delegations =
            self.batch.iter().filter_map(|burst| engine.delegations.get(burst.delegation?));
        delegations.clone().for_each(prefetch_memory);
        delegations.for_each(Delegation::prefetch_pages);
        self.batch.reverse();
    }

    /// Returns `None` at the end, and at the first request that is not a transaction.
    fn scan_burst(&mut self) -> Option<Burst> {
        let remaining_bytes = self.unscanned.len();
        let (channel, mut rest) = skip_transaction(self.unscanned)?;
        while let Some((next_channel, next_rest)) = skip_transaction(rest)
            && next_channel == channel
        {
            rest = next_rest;
        }
        self.unscanned = rest;
        let request_bytes = remaining_bytes - rest.len();
        Some(Burst { channel, delegation: None, remaining_bytes, request_bytes })
    }
}

impl Engine {
    /// To be called before reading from each of `ids`. A player's connection brings one request
    /// per read, so its misses can only overlap with those of other connections.
    pub fn prefetch_connections(&self, ids: impl Iterator<Item = ConnectionId> + Clone) {
        let connections = ids.map(|id| &self.connections[id]);
        connections.clone().for_each(prefetch_memory);
        connections.clone().for_each(Connection::prefetch_buffers);
        let delegations = connections.filter_map(|connection| match &connection.channels[..] {
            [Some(channel)] => {
                channel.authorization.prefetch_restriction();
                Some(&self.delegations[channel.delegation])
            }
            _ => None,
        });
        delegations.clone().for_each(prefetch_memory);
        delegations.for_each(Delegation::prefetch_slots_and_pages);
    }
}

#[inline(always)]
fn skip_transaction(requests: &[u8]) -> Option<(ChannelId, &[u8])> {
    match ExecutorRequest::decode_apply(requests)? {
        (ExecutorRequest::Apply { channel, .. }, rest) => Some((channel, rest)),
        _ => None,
    }
}
