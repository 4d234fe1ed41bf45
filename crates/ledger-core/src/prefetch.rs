//! Keeps the reads of the record store off a block's critical path.
//!
//! The leader executes a client's transaction only once its keys are in the cache, and announces
//! them to the other nodes meanwhile. Every node also loads what its next cleanup reads, and after
//! a start the locks. A lost or late prefetch costs time, and changes no result.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use leasehold_ledger_state::{ReadSet, State};
use leasehold_protocol::DelegationNumber;

use crate::preview::Preview;
use crate::{Output, View};

/// The keys that one thread reads in sequence.
pub const MAX_PREFETCH_KEYS: usize = 64;
/// Half of what a block may read for clients' transactions. 10 million locks then take 4 minutes.
const BLOCK_LOCK_COUNT: usize = 16_384;
/// Larger announcements do not wait for the leader's next step.
const ANNOUNCEMENT_BYTES: usize = 16 << 10;

/// Work that waits for the disk. The driver runs many at once, on threads that have no other work.
pub struct Prefetch {
    /// `None` for the cleanup.
    reads: Option<ReadSet>,
    /// With its slot of the `PrefetchQueue`.
    ticket: Option<(TicketHandle, Arc<()>)>,
}

impl Prefetch {
    pub(crate) fn for_ticket(reads: ReadSet, ticket: TicketHandle, slot: Arc<()>) -> Self {
        Self { reads: Some(reads), ticket: Some((ticket, slot)) }
    }

    pub(crate) fn get_reads(&self) -> Option<&ReadSet> {
        self.reads.as_ref()
    }

    /// The leader bounds the number of these. A driver may drop any other.
    pub fn is_awaited(&self) -> bool {
        self.ticket.is_some()
    }

    /// `state` is the latest published one.
    pub fn run(self, state: &State) {
        match (&self.reads, self.ticket.as_ref().map(|(ticket, _)| ticket.upgrade())) {
            (None, _) => state.prefetch_cleanup(),
            // The transaction has left its queue.
            (_, Some(None)) => {}
            (Some(reads), counts) => {
                let read_count = state.prefetch_reads(reads);
                if let Some(counts) = counts.flatten() {
                    counts.own.fetch_add(read_count, Relaxed);
                    counts.flow.fetch_add(read_count, Relaxed);
                }
            }
        }
    }
}

/// The reads of the store for one queued transaction, and for all those of its flow.
pub(crate) struct ReadCounts {
    own: AtomicUsize,
    flow: Arc<AtomicUsize>,
}

impl Drop for ReadCounts {
    fn drop(&mut self) {
        self.flow.fetch_sub(*self.own.get_mut(), Relaxed);
    }
}

/// Follows the prefetches of one queued transaction.
pub(crate) struct Ticket(Arc<ReadCounts>);
/// The ticket is not ready while one exists.
pub(crate) type TicketHandle = Weak<ReadCounts>;

impl Ticket {
    pub fn new(flow_read_count: Arc<AtomicUsize>) -> Self {
        Self(Arc::new(ReadCounts { own: AtomicUsize::new(0), flow: flow_read_count }))
    }

    pub fn create_handle(&self) -> TicketHandle {
        Arc::downgrade(&self.0)
    }

    /// Whether the driver has run or dropped them all.
    pub fn is_ready(&self) -> bool {
        Arc::weak_count(&self.0) == 0
    }

    pub fn get_read_count(&self) -> usize {
        self.0.own.load(Relaxed)
    }
}

/// Returns prefetches for which nothing waits.
pub(crate) fn create_prefetches(reads: &ReadSet) -> Vec<Output> {
    let create_prefetch = |reads| Output::Prefetch(Prefetch { reads: Some(reads), ticket: None });
    reads.split_reads(MAX_PREFETCH_KEYS).into_iter().map(create_prefetch).collect()
}

/// The reads of queued transactions that the leader has yet to send to the other nodes.
#[derive(Default)]
pub(crate) struct Announcement(ReadSet);

impl Announcement {
    pub fn add_reads(&mut self, reads: &ReadSet) {
        self.0.append_reads(reads);
    }

    pub fn is_large(&self) -> bool {
        self.0.count_bytes() >= ANNOUNCEMENT_BYTES
    }

    /// A node gets no preview while it lacks the last block, so none is sent during a proposal.
    pub fn take_output(&mut self) -> Option<Output> {
        let reads = Some(std::mem::take(&mut self.0)).filter(|reads| !reads.is_empty())?;
        Some(Output::Preview(Preview::Reads(reads).encode()))
    }
}

/// Starts the prefetches that follow from a node's state alone.
pub(crate) struct StatePrefetcher {
    /// The first delegation whose locks may be only on disk.
    next_number: Option<DelegationNumber>,
}

impl StatePrefetcher {
    /// Follows the loading of a state.
    pub fn new() -> Self {
        Self { next_number: Some(DelegationNumber(0)) }
    }

    pub fn handle_published(&mut self, view: &View, outputs: &mut VecDeque<Output>) {
        if !view.is_recovered || !view.state.has_durable_store() {
            return;
        }
        if view.state.has_cleanup_reads() {
            outputs.push_back(Output::Prefetch(Prefetch { reads: None, ticket: None }));
        }
        if let Some(number) = self.next_number {
            let reads;
            (reads, self.next_number) = view.state.list_locks(number, BLOCK_LOCK_COUNT);
            outputs.extend(create_prefetches(&reads));
        }
    }
}
