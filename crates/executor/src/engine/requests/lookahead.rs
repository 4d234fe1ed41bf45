//! Prefetches the delegations that the next requests of a turn will change.
//!
//! With thousands of delegations, none is in the cache when its next transaction arrives. Reaching
//! a record takes three dependent misses: the channel, the delegation, then its buffers. The first
//! two, and the TLB misses of the third, are taken for a batch of delegations at once, so that they
//! overlap with each other. The buffers are loaded one delegation ahead, the values a line per
//! update, so that they overlap with the work on that one.

use leasehold_machine::{DelegationMachine, Transition};
use leasehold_protocol::prefetch::prefetch_memory;
use leasehold_protocol::wire::{ChannelId, ExecutorRequest};
use smallvec::SmallVec;

use crate::engine::clients::connection::Connection;
use crate::engine::programs::Programs;
use crate::engine::state::delegation::Delegation;
use crate::engine::state::delegations::{DelegationIndex, Delegations};
use crate::engine::state::prefetch::{
    MAX_CALL_PREFETCH_BYTES, PREFETCH_RATIO, prefetch_buffer, prefetch_records,
    prefetch_written_pages,
};

const MAX_PREFETCH_SLOTS: usize = 8;
/// About as many misses as a core can have outstanding.
pub(in crate::engine) const BATCH_LENGTH: usize = 16;

/// A stretch of consecutive transactions on one channel.
struct Burst {
    channel: ChannelId,
    delegation: Option<DelegationIndex>,
    /// The bytes from its start to the end of the turn's requests.
    remaining_bytes: usize,
    request_bytes: usize,
}

pub(in crate::engine) struct Lookahead<'a> {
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

    /// Called before each burst. `transition` prefetches the values of the next one.
    #[inline(always)]
    pub fn prefetch_ahead(
        &mut self,
        connection: &Connection,
        (delegations, programs): (&Delegations, &Programs),
        transition: &mut Transition,
        remaining_bytes: usize,
    ) {
        while remaining_bytes <= self.step_bytes {
            transition.prefetch_during_writes(self.take_step(connection, delegations, programs));
        }
    }

    /// Returns the values that the next burst is likely to write.
    fn take_step<'d>(
        &mut self,
        connection: &Connection,
        delegations: &'d Delegations,
        programs: &Programs,
    ) -> &'d [u8] {
        if self.batch.is_empty() {
            self.scan_batch(connection, delegations);
        }
        let burst = self.batch.pop();
        self.step_bytes = burst.as_ref().map_or(0, |burst| burst.remaining_bytes);
        let Some(Burst { delegation: Some(index), request_bytes, .. }) = burst else { return &[] };
        let Some(delegation @ Delegation { machine, terms, .. }) = delegations.get(index) else {
            return &[];
        };
        // A call reads every record, whatever its size.
        if terms.program.is_some() {
            programs.prefetch_match(index);
            prefetch_memory(delegation);
            prefetch_records(machine.get_records(), MAX_CALL_PREFETCH_BYTES);
            return &[];
        }
        prefetch_written_buffers(machine, request_bytes)
    }

    /// Each loop is short and has independent loads, which lets the core overlap their misses.
    fn scan_batch(&mut self, connection: &Connection, delegations: &Delegations) {
        while self.batch.len() < BATCH_LENGTH
            && let Some(burst) = self.scan_burst()
        {
            self.batch.push(burst);
        }
        for burst in &mut self.batch {
            burst.delegation = connection.get_channel(burst.channel).map(|open| open.delegation);
        }
        let delegations = self.batch.iter().filter_map(|burst| delegations.get(burst.delegation?));
        delegations.clone().for_each(Delegation::prefetch_transaction_fields);
        delegations.for_each(|delegation| prefetch_written_pages(&delegation.machine));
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

/// A player's connection brings one request per read, so its misses can only overlap with those
/// of other connections.
pub(in crate::engine) fn prefetch_connections<'a>(
    connections: impl Iterator<Item = &'a Connection> + Clone,
    delegations: &Delegations,
) {
    connections.clone().for_each(prefetch_memory);
    connections.clone().for_each(Connection::prefetch_buffers);
    let delegations = connections.filter_map(Connection::get_only_channel).map(|channel| {
        channel.authorization.prefetch_restriction();
        &delegations[channel.delegation]
    });
    delegations.clone().for_each(Delegation::prefetch_transaction_fields);
    for delegation in delegations {
        // The slots of several writers are in an allocation of their own.
        let slots = delegation.machine.get_slots();
        prefetch_memory(&slots[..slots.len().min(MAX_PREFETCH_SLOTS)]);
        prefetch_written_pages(&delegation.machine);
    }
}

/// Prefetches each buffer that `request_bytes` of transactions are likely to touch much of, except
/// the values, which it returns in that case.
#[inline(always)]
pub(in crate::engine) fn prefetch_written_buffers(
    machine: &DelegationMachine,
    request_bytes: usize,
) -> &[u8] {
    let (spans, values) = machine.get_records().get_buffers();
    let max_bytes = request_bytes * PREFETCH_RATIO;
    prefetch_buffer(machine.get_version_buffer(), max_bytes);
    prefetch_buffer(spans, max_bytes);
    if values.len() <= max_bytes { values } else { &[] }
}

#[inline(always)]
fn skip_transaction(requests: &[u8]) -> Option<(ChannelId, &[u8])> {
    match ExecutorRequest::decode_apply(requests)? {
        (ExecutorRequest::Apply { channel, .. }, rest) => Some((channel, rest)),
        _ => None,
    }
}
