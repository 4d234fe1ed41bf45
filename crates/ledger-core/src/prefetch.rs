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
    ticket: Option<Weak<AtomicUsize>>,
}

impl Prefetch {
    /// The queue of transactions bounds the number of these. A driver may drop any other.
    pub fn is_awaited(&self) -> bool {
        self.ticket.is_some()
    }

    /// `state` is the latest published one.
    pub fn run(self, state: &State) {
        match (&self.reads, self.ticket.as_ref().map(Weak::upgrade)) {
            (None, _) => state.prefetch_cleanup(),
            // The transaction has left its queue.
            (_, Some(None)) => {}
            (Some(reads), ticket) => {
                let read_count = state.prefetch_reads(reads);
                ticket
                    .flatten()
                    .into_iter()
                    .for_each(|total| _ = total.fetch_add(read_count, Relaxed));
            }
        }
    }
}

/// Follows the prefetches of one queued transaction, and sums their reads of the store.
#[derive(Default)]
pub(crate) struct Ticket(Arc<AtomicUsize>);

impl Ticket {
    /// Whether the driver has run or dropped them all.
    pub fn is_ready(&self) -> bool {
        Arc::weak_count(&self.0) == 0
    }

    pub fn get_read_count(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn create_prefetches(&self, reads: &ReadSet) -> Vec<Output> {
        create_prefetches(reads, Some(self))
    }
}

pub(crate) fn create_prefetches(reads: &ReadSet, ticket: Option<&Ticket>) -> Vec<Output> {
    let create_prefetch = |reads| {
        let ticket = ticket.map(|ticket| Arc::downgrade(&ticket.0));
        Output::Prefetch(Prefetch { reads: Some(reads), ticket })
    };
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
            outputs.extend(create_prefetches(&reads, None));
        }
    }
}
