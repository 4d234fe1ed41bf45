//! Starts the prefetches of queued transactions in a fair order, and only shortly before their use.
//!
//! The driver has one queue for all prefetches. This keeps it short, so one principal's backlog
//! neither delays another's transaction nor evicts its entries from the cache.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use leasehold_ledger_state::ReadSet;
use leasehold_protocol::Time;

use crate::builder::FlowId;
use crate::prefetch::{MAX_PREFETCH_KEYS, Prefetch, Ticket, TicketHandle};

/// Twice the driver's threads, so that they have work between two polls.
const MAX_RUNNING_KEY_LISTS: usize = 64;
/// Half of those threads, because one scan can read 64 MiB.
const MAX_RUNNING_SCANS: usize = 16;
/// The reads that the backlogged flows together may have loaded and not used: two blocks of one
/// flow's quota, and less than a generation of the cache.
const WINDOW_READS: usize = 60_000;
/// The driver does not report the end of a prefetch.
const POLL_PERIOD: Duration = Duration::from_millis(2);

struct Part {
    reads: ReadSet,
    ticket: TicketHandle,
    /// Only a transaction's first part waits for the window, which the others could never free.
    is_first: bool,
}

#[derive(Default)]
struct Flow {
    parts: VecDeque<Part>,
    /// The sum over the flow's tickets, each of which has a reference.
    read_count: Arc<AtomicUsize>,
    is_backlogged: bool,
}

#[derive(Default)]
pub(crate) struct PrefetchQueue {
    flows: BTreeMap<FlowId, Flow>,
    /// The flows that have parts, in the order of their turns.
    backlogged_flows: VecDeque<FlowId>,
    /// Each running prefetch has a reference to one of these.
    key_list_slots: Arc<()>,
    scan_slots: Arc<()>,
    poll_time: Time,
}

impl PrefetchQueue {
    pub fn get_deadline(&self) -> Option<Time> {
        (!self.backlogged_flows.is_empty()).then_some(self.poll_time)
    }

    pub fn create_ticket(&mut self, flow: FlowId) -> Ticket {
        Ticket::new(self.flows.entry(flow).or_default().read_count.clone())
    }

    /// Returns the prefetches that start at once.
    pub fn add_reads(
        &mut self,
        now: Time,
        id: FlowId,
        ticket: &TicketHandle,
        reads: &ReadSet,
    ) -> Vec<Prefetch> {
        let parts = &mut self.flows.entry(id).or_default().parts;
        // Refused transactions are the newest, and would otherwise grow a flow that waits.
        while parts.pop_back_if(|part| part.ticket.strong_count() == 0).is_some() {}
        let reads = reads.split_reads(MAX_PREFETCH_KEYS).into_iter().enumerate();
        parts.extend(reads.map(|(index, reads)| Part {
            reads,
            ticket: ticket.clone(),
            is_first: index == 0,
        }));
        if std::mem::replace(&mut self.get_flow(id).is_backlogged, true) {
            return Vec::new();
        }
        self.backlogged_flows.push_back(id);
        let prefetches = Vec::from_iter(std::iter::from_fn(|| self.start_part(id)));
        if self.get_flow(id).parts.is_empty() {
            self.get_flow(id).is_backlogged = false;
            self.backlogged_flows.pop_back();
        } else if self.backlogged_flows.len() == 1 {
            self.poll_time = now + POLL_PERIOD;
        }
        prefetches
    }

    /// Returns the prefetches that can start now, one of each flow in turn.
    pub fn poll_prefetches(&mut self, now: Time) -> Vec<Prefetch> {
        self.poll_time = now + POLL_PERIOD;
        let (mut prefetches, mut index) = (Vec::new(), 0);
        while let Some(&id) = self.backlogged_flows.get(index) {
            let prefetch = self.start_part(id);
            let flow = self.get_flow(id);
            flow.is_backlogged = !flow.parts.is_empty();
            if prefetch.is_none() && flow.is_backlogged {
                index += 1;
                continue;
            }
            let next_turn = flow.is_backlogged.then_some(id);
            self.backlogged_flows.remove(index);
            self.backlogged_flows.extend(next_turn);
            prefetches.extend(prefetch);
        }
        prefetches
    }

    pub fn remove_idle_flows(&mut self) {
        self.flows.retain(|_, flow| flow.is_backlogged || Arc::strong_count(&flow.read_count) > 1);
    }

    fn get_flow(&mut self, id: FlowId) -> &mut Flow {
        self.flows.get_mut(&id).expect("only an idle flow is removed")
    }

    fn start_part(&mut self, id: FlowId) -> Option<Prefetch> {
        let Flow { parts, read_count, .. } = self.flows.get_mut(&id)?;
        while parts.pop_front_if(|part| part.ticket.strong_count() == 0).is_some() {}
        let part = parts.front()?;
        let (slots, max_count) = match part.reads.has_prefixes() {
            true => (&self.scan_slots, MAX_RUNNING_SCANS),
            false => (&self.key_list_slots, MAX_RUNNING_KEY_LISTS),
        };
        let window = WINDOW_READS / self.backlogged_flows.len();
        if Arc::strong_count(slots) > max_count
            || (part.is_first && read_count.load(Relaxed) > window)
        {
            return None;
        }
        let Part { reads, ticket, .. } = parts.pop_front()?;
        Some(Prefetch::for_ticket(reads, ticket, slots.clone()))
    }
}
