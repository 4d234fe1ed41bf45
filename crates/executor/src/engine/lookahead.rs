//! Prefetches the delegations that the next requests of a turn will change.
//!
//! With thousands of delegations, none is in the cache when its next transaction arrives. Reaching
//! a record takes two dependent misses: the delegation, then its buffers. Each is started one
//! delegation ahead of the next step, so that it overlaps with the work on earlier transactions.

use leasehold_protocol::prefetch_memory;
use leasehold_protocol::wire::{ChannelId, ExecutorRequest};

use super::delegation::DelegationIndex;
use super::{ConnectionId, Engine};

/// A stretch of consecutive transactions on one channel.
#[derive(Clone, Copy)]
struct Burst {
    delegation: DelegationIndex,
    request_bytes: usize,
}

pub(super) struct Lookahead<'a> {
    /// The requests after `next`.
    unscanned: &'a [u8],
    /// Its delegation is being prefetched, and its buffers are not yet.
    next: Option<Burst>,
    /// The next step is due when no more than this many bytes of requests remain.
    step_bytes: usize,
}

impl<'a> Lookahead<'a> {
    pub fn new(requests: &'a [u8]) -> Self {
        Self { unscanned: requests, next: None, step_bytes: usize::MAX }
    }

    /// Called before each request. It acts at the start of each burst.
    #[inline(always)]
    pub fn prefetch_ahead(&mut self, engine: &Engine, id: ConnectionId, remaining_bytes: usize) {
        while remaining_bytes <= self.step_bytes {
            self.take_step(engine, id);
        }
    }

    fn take_step(&mut self, engine: &Engine, id: ConnectionId) {
        let unscanned_bytes = self.unscanned.len();
        let after_next = self.scan_burst(engine, id);
        if let Some(delegation) = after_next.and_then(|b| engine.delegations.get(b.delegation)) {
            prefetch_memory(delegation);
        }
        match std::mem::replace(&mut self.next, after_next) {
            Some(burst) => {
                if let Some(delegation) = engine.delegations.get(burst.delegation) {
                    delegation.prefetch_buffers(burst.request_bytes);
                }
                self.step_bytes = unscanned_bytes + burst.request_bytes;
            }
            None if after_next.is_none() => self.step_bytes = 0,
            None => {}
        }
    }

    /// Returns `None` at the end, and at the first request that is not a transaction.
    fn scan_burst(&mut self, engine: &Engine, id: ConnectionId) -> Option<Burst> {
        let start_bytes = self.unscanned.len();
        let (channel, mut rest) = skip_transaction(self.unscanned)?;
        while let Some((next_channel, next_rest)) = skip_transaction(rest)
            && next_channel == channel
        {
            rest = next_rest;
        }
        let delegation = engine.connections[id].get_channel(channel)?.delegation;
        self.unscanned = rest;
        Some(Burst { delegation, request_bytes: start_bytes - rest.len() })
    }
}

#[inline(always)]
fn skip_transaction(requests: &[u8]) -> Option<(ChannelId, &[u8])> {
    match ExecutorRequest::decode_apply(requests)? {
        (ExecutorRequest::Apply { channel, .. }, rest) => Some((channel, rest)),
        _ => None,
    }
}
