//! What all simulated processes share: the event queue, randomness, the network and the checker.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use leasehold_consensus::Message;
use leasehold_ledger_core::View;
use leasehold_protocol::{
    Checkpoint, DelegationNumber, Height, LeaseId, NodeIndex, SignedTransaction, Time,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::bandwidth::LinkId;
use crate::checker::Checker;
use crate::cluster::{Cluster, EXECUTORS, LEDGER_NODES, ProcessIndex};
use crate::faults::Corruptions;
use crate::flows::Flow;
use crate::genesis::create_genesis_state;
use crate::ledger_node::NodeTask;
use crate::network::{ConnectionId, Network, Side};
use crate::probes::UdpFaults;
use crate::workload::Match;

/// How often each fault and rare path occurred.
pub type Counters = BTreeMap<&'static str, u64>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Faults,
    /// The faults have stopped. Matches continue, but none starts or finishes.
    Recovery,
    /// The clients finish their work.
    Completion,
}

pub enum Input {
    /// The process's deadline, unless it has since set an earlier one.
    Timer,
    Datagram {
        from: ProcessIndex,
        message: Box<Message>,
    },
    /// A probe, an echo, a renewal or its answer.
    UdpDatagram {
        from: ProcessIndex,
        datagram: Vec<u8>,
    },
    TcpAnswer {
        voter: NodeIndex,
        send_time: Time,
    },
    /// A payload may be ready at this end of the connection.
    Stream(ConnectionId, Side),
    ConnectTimeout(ConnectionId),
    /// Is for the network, so a paused process does not defer it.
    SegmentSent {
        link: LinkId,
        byte_count: usize,
    },
    /// Is for the network too.
    Retransmission {
        link: LinkId,
        flow: Flow,
    },
    /// A part of a large datagram has arrived.
    Receiving {
        from: ProcessIndex,
    },
    /// Asynchronous work of the ledger process with this incarnation has completed.
    Task(u64, NodeTask),
}

/// The network's files extend it, because every delivery is an event of its queue and its seed.
pub struct Context {
    /// True time. Each process reads it through a clock of its own.
    pub now: Time,
    pub rng: SmallRng,
    pub cluster: Cluster,
    pub network: Network,
    pub checker: Checker,
    pub counters: Counters,
    /// The range of one sync or snapshot write on each ledger node, in microseconds.
    pub disk_latencies: [Range<u64>; LEDGER_NODES.end],
    /// The number of faults that make each executor's compilations fail.
    pub memory_fault_counts: [u32; EXECUTORS.end],
    pub udp_faults: UdpFaults,
    pub corruptions: Corruptions,
    pub upgrade: crate::upgrade::Upgrade,
    pub phase: Phase,
    /// The height at which the faults stopped.
    pub recovery_height: Height,
    /// The ledger nodes that have answered a default read that began after the faults.
    pub serving_nodes: BTreeSet<ProcessIndex>,
    /// Every match that a client has requested, so that others can join it.
    pub matches: Vec<Match>,
    /// The last checkpoint that an executor sent for each delegation.
    pub sent_checkpoints: BTreeMap<DelegationNumber, Checkpoint>,
    /// An executor whose link has just become slow, and on which a client is to start a burst.
    pub bulk_target: Option<ProcessIndex>,
    /// While it is set, each transaction rewrites a record with this many random bytes.
    pub padding_bytes: Option<usize>,
    /// The delegations that their owners are to revoke in their next step.
    pub due_revokes: BTreeSet<DelegationNumber>,
    /// The lease in each executor's lease file.
    pub recorded_leases: BTreeMap<ProcessIndex, LeaseId>,
    is_tracing: bool,
    /// Time, a sequence number that breaks ties, and a slot of `inputs`.
    queue: BinaryHeap<Reverse<(Time, u64, usize)>>,
    inputs: Vec<Option<(ProcessIndex, Input)>>,
    free_slots: Vec<usize>,
    pub event_count: u64,
}

pub const NORMAL_DISK_LATENCY: Range<u64> = 200..8_000;

impl Context {
    pub fn new(seed: u64, is_tracing: bool, draw_cluster: fn(&mut SmallRng) -> Cluster) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let cluster = draw_cluster(&mut rng);
        Self {
            now: Time::ZERO,
            network: Network::new(&mut rng),
            upgrade: crate::upgrade::Upgrade::FINALIZED,
            rng,
            checker: Checker::new(create_genesis_state(&cluster)),
            cluster,
            counters: Counters::new(),
            disk_latencies: std::array::from_fn(|_| NORMAL_DISK_LATENCY),
            memory_fault_counts: [0; EXECUTORS.end],
            udp_faults: UdpFaults::default(),
            corruptions: Corruptions::default(),
            phase: Phase::Faults,
            recovery_height: Height::ZERO,
            serving_nodes: BTreeSet::new(),
            matches: Vec::new(),
            sent_checkpoints: BTreeMap::new(),
            bulk_target: None,
            padding_bytes: None,
            due_revokes: BTreeSet::new(),
            recorded_leases: BTreeMap::new(),
            is_tracing,
            queue: BinaryHeap::new(),
            inputs: Vec::new(),
            free_slots: Vec::new(),
            event_count: 0,
        }
    }

    pub fn schedule_input(&mut self, time: Time, process: ProcessIndex, input: Input) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.inputs.push(None);
            self.inputs.len() - 1
        });
        self.inputs[slot] = Some((process, input));
        self.event_count += 1;
        self.queue.push(Reverse((time, self.event_count, slot)));
    }

    /// Advances to the next input before `end`, or to `end` if there is none.
    pub fn pop_input(&mut self, end: Time) -> Option<(ProcessIndex, Input)> {
        let Some(&Reverse((time, _, slot))) = self.queue.peek().filter(|next| next.0.0 < end)
        else {
            self.now = end;
            return None;
        };
        self.queue.pop();
        self.now = self.now.max(time);
        self.free_slots.push(slot);
        self.inputs[slot].take()
    }

    pub fn draw_duration(&mut self, microseconds: Range<u64>) -> Duration {
        Duration::from_micros(self.rng.random_range(microseconds))
    }

    /// Returns a number that no other call returns.
    pub fn allocate_id(&mut self) -> u64 {
        self.event_count += 1;
        self.event_count
    }

    pub fn increment_counter(&mut self, name: &'static str) {
        *self.counters.entry(name).or_default() += 1;
    }

    /// Prints the transactions of the blocks that no other node has published.
    pub fn trace_new_blocks(&self, view: &View) {
        let blocks = view
            .blocks
            .iter()
            .filter(|it| self.is_tracing && it.height > self.checker.get_height());
        for block in blocks {
            for (record, included) in
                block.transactions.iter().zip(block.effects.get_transactions())
            {
                let body = SignedTransaction::decode(record.encoding.clone())
                    .map(|it| it.transaction.body);
                self.write_trace(view.node.into(), format_args!("{:?} {body:?}", included.receipt));
            }
        }
    }

    pub fn write_trace(&self, process: ProcessIndex, message: fmt::Arguments) {
        if self.is_tracing {
            let seconds = (self.now - Time::ZERO).as_secs_f64();
            let line = format!("{seconds:9.4} h{} p{process} {message}", self.checker.get_height());
            println!("{line:.600}");
        }
    }
}
