//! Five voters on a virtual clock, whose disks and messages are instant by default.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use leasehold_consensus::{
    Action, AgreedDigest, Config, Consensus, Event, LogIndex, LogWrite, MemoryDisk, Message,
    ReadId, Role, Term,
};
use leasehold_protocol::{NodeIndex, StateHash, Time};

pub const ALL: [NodeIndex; 5] = [0, 1, 2, 3, 4];
pub const STEP: Duration = Duration::from_millis(5);

/// The sender, the receiver and the message.
pub type Envelope = (NodeIndex, NodeIndex, Message);
type LossFilter = Box<dyn FnMut(&Envelope) -> bool>;

#[derive(Default)]
pub struct Node {
    /// The result of every entry.
    pub digest: [u8; 16],
    pub agreed: Option<AgreedDigest>,
    pub is_disputed: bool,
    pub fetch_sources: Vec<NodeIndex>,
    pub consensus: Option<Consensus>,
    pub disk: MemoryDisk,
    pub recorded_digests: Vec<AgreedDigest>,
    pub leading_term: Option<Term>,
    pub read_indexes: BTreeMap<ReadId, LogIndex>,
    /// Its writes stay unsynced, or its application handles nothing.
    pub is_disk_stalled: bool,
    pub is_digest_file_stalled: bool,
    pub is_application_stalled: bool,
    pub sync_duration: Duration,
    /// With the time at which each is synced.
    unsynced_writes: VecDeque<(Time, LogWrite)>,
}

#[derive(Default)]
pub struct Cluster {
    pub now: Time,
    pub nodes: BTreeMap<NodeIndex, Node>,
    /// Only nodes on the same side exchange messages.
    pub isolated: Vec<NodeIndex>,
    pub is_lost: Option<LossFilter>,
    pub in_flight: VecDeque<Envelope>,
    pub message_delay: Duration,
    /// With the time at which each arrives.
    delayed: VecDeque<(Time, Envelope)>,
    pub delivered: Vec<Envelope>,
    pub retained_log_bytes: Option<u64>,
    pub max_unarchived_log_bytes: u64,
    pub avoids_leader_snapshot: bool,
    pub required_poll_answers: Option<usize>,
    /// Applies to the nodes that start afterwards.
    pub has_chain_started: bool,
    process_count: u64,
}

impl Cluster {
    pub fn start() -> Self {
        let mut cluster = Self::default();
        ALL.into_iter().for_each(|node| cluster.restart_node(node));
        cluster.wait_for_leader(&ALL);
        cluster.run_for_seconds(1);
        cluster
    }

    pub fn get_node(&mut self, node: NodeIndex) -> &mut Node {
        self.nodes.entry(node).or_default()
    }

    pub fn get_consensus(&mut self, node: NodeIndex) -> &mut Consensus {
        self.get_node(node).consensus.as_mut().unwrap()
    }

    pub fn get_role(&mut self, node: NodeIndex) -> Role {
        self.get_consensus(node).get_status().role
    }

    pub fn stop_node(&mut self, node: NodeIndex) {
        let Node { disk, recorded_digests, .. } = std::mem::take(self.get_node(node));
        self.nodes.insert(node, Node { disk, recorded_digests, ..Node::default() });
    }

    pub fn restart_node(&mut self, node: NodeIndex) {
        self.stop_node(node);
        self.process_count += 1;
        let mut config = Config::new(node, self.process_count);
        config.required_poll_answers =
            self.required_poll_answers.unwrap_or(config.required_poll_answers);
        config.retained_log_bytes = self.retained_log_bytes.unwrap_or(config.retained_log_bytes);
        config.max_unarchived_log_bytes = self.max_unarchived_log_bytes;
        config.avoids_leader_snapshot = self.avoids_leader_snapshot;
        config.has_chain_started = self.has_chain_started;
        config.recorded_digests = self.get_node(node).recorded_digests.clone();
        let stored = self.get_node(node).disk.get_stored_state();
        self.get_node(node).consensus = Some(Consensus::new(config, &stored, self.now));
    }

    pub fn wipe_node(&mut self, node: NodeIndex) {
        self.nodes.remove(&node);
        self.restart_node(node);
    }

    /// Restarts `node` as its driver does after it has found a corrupt snapshot.
    pub fn corrupt_node(&mut self, node: NodeIndex) {
        self.nodes.remove(&node);
        self.get_node(node).disk.is_corrupt = true;
        self.restart_node(node);
    }

    pub fn find_leader(&self, candidates: &[NodeIndex]) -> Option<NodeIndex> {
        candidates.iter().copied().find(|node| self.nodes[node].leading_term.is_some())
    }

    /// Panics unless one of `candidates` leads within the 3 s that the lease bounds assume.
    pub fn wait_for_leader(&mut self, candidates: &[NodeIndex]) -> NodeIndex {
        let deadline = self.now + Duration::from_secs(3);
        loop {
            if let Some(leader) = self.find_leader(candidates) {
                return leader;
            }
            assert!(self.now < deadline, "none of {candidates:?} became the leader");
            self.take_step();
        }
    }

    /// Returns the voters with the leader first.
    pub fn sort_voters(&mut self) -> [NodeIndex; 5] {
        let leader = self.wait_for_leader(&ALL);
        ALL.map(|offset| (leader + offset) % 5)
    }

    /// Returns the entry's index.
    pub fn propose(&mut self, leader: NodeIndex, data: impl Into<Bytes>) -> LogIndex {
        let (now, term) = (self.now, self.get_node(leader).leading_term.unwrap());
        self.get_consensus(leader).propose(now, term, data.into());
        self.take_step();
        self.get_consensus(leader).get_status().last_index
    }

    pub fn request_read(&mut self, node: NodeIndex) -> ReadId {
        let now = self.now;
        self.get_consensus(node).request_read(now)
    }

    pub fn find_read_index(&self, node: NodeIndex, id: ReadId) -> Option<LogIndex> {
        self.nodes[&node].read_indexes.range(id..).next().map(|(_, index)| *index)
    }

    pub fn run_for_seconds(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.take_step();
        }
    }

    pub fn take_step(&mut self) {
        self.now += STEP;
        let now = self.now;
        for node in self.nodes.keys().copied().collect::<Vec<_>>() {
            self.call_node(node, |consensus| consensus.handle_timeout(now));
        }
        while let Some(envelope @ (from, to, _)) = self.pop_arrived_message() {
            if self.isolated.contains(&from) == self.isolated.contains(&to)
                && !self.is_lost.as_mut().is_some_and(|is_lost| is_lost(&envelope))
            {
                self.deliver_message(envelope);
            }
        }
    }

    fn pop_arrived_message(&mut self) -> Option<Envelope> {
        let arrival_time = self.now + self.message_delay;
        self.delayed.extend(self.in_flight.drain(..).map(|envelope| (arrival_time, envelope)));
        self.delayed.pop_front_if(|(time, _)| *time <= self.now).map(|(_, envelope)| envelope)
    }

    pub fn deliver_message(&mut self, (from, to, message): Envelope) {
        let now = self.now;
        self.delivered.push((from, to, message.clone()));
        self.call_node(to, |consensus| consensus.handle_message(now, from, message));
    }

    fn call_node(&mut self, index: NodeIndex, call: impl FnOnce(&mut Consensus)) {
        let Some(node) = self.nodes.get_mut(&index) else { return };
        let Some(consensus) = &mut node.consensus else { return };
        call(consensus);
        while let Some((_, write)) = node.unsynced_writes.pop_front_if(|it| it.0 <= self.now) {
            node.disk.apply_write(&write);
            consensus.handle_persisted(self.now, write.id);
        }
        while let Some(action) = consensus.poll_action() {
            match action {
                Action::Send { to, message } => self.in_flight.push_back((index, to, message)),
                Action::Write(write) if !node.sync_duration.is_zero() => {
                    node.unsynced_writes.push_back((self.now + node.sync_duration, write));
                }
                Action::Write(write) if !node.is_disk_stalled => {
                    node.disk.apply_write(&write);
                    consensus.handle_persisted(self.now, write.id);
                }
                Action::RecordDigests(digests) if !node.is_digest_file_stalled => {
                    node.recorded_digests = digests;
                    consensus.handle_digests_recorded(self.now);
                }
                Action::Load { first, last } => {
                    consensus.handle_loaded(self.now, first, node.disk.read_entries(first, last));
                }
                Action::ReadReady { id, index } => drop(node.read_indexes.insert(id, index)),
                Action::Deliver(Event::Appended(_)) if !node.is_application_stalled => {
                    consensus.handle_delivered(Some(StateHash(node.digest)));
                }
                Action::Deliver(Event::Leading { term }) => node.leading_term = Some(term),
                Action::Deliver(Event::Following { .. }) => node.leading_term = None,
                Action::Deliver(Event::Agreed(agreed)) => node.agreed = Some(agreed),
                Action::Deliver(Event::Disputed(is_disputed)) => node.is_disputed = is_disputed,
                Action::FetchSnapshot { from, .. } => node.fetch_sources.push(from),
                _ => {}
            }
        }
    }
}
