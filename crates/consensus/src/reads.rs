//! Batched ReadIndex.
//!
//! raft-rs confirms leadership with heartbeats, whose responses also repeat appends, and is unsafe
//! when a request is duplicated. Here the leader numbers its own rounds, and they touch no
//! replication state.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leasehold_protocol::{NodeIndex, Time, limits::VOTER_COUNT};

use crate::node::QUORUM;
use crate::{Action, Body, Consensus, LogPosition, ProcessId, ReadId, Term};

/// The least time between two requests of a node, or two rounds of a leader. It bounds the message
/// rate under load, and does not delay a read on an idle node.
pub const READ_BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// Bounds `compute_batch_interval` when messages were lost.
const MAX_BATCH_INTERVAL_FACTOR: u64 = 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The oldest round is dropped beyond this. Its requests are retried.
const MAX_ROUNDS: usize = 4096;

/// Each unanswered request or round lengthens the interval, which thus grows as the square root of
/// the round trip. A congested leader gets fewer messages, and a read waits little longer.
fn compute_batch_interval(unanswered_count: u64) -> Duration {
    READ_BATCH_INTERVAL * (1 + unanswered_count).min(MAX_BATCH_INTERVAL_FACTOR) as u32
}

/// The requesting side. A request covers every read with the same or a lower ID.
#[derive(Default)]
pub(crate) struct ReadClient {
    has_unsent_reads: bool,
    sent_id: ReadId,
    sent_time: Time,
    sent_to: Option<NodeIndex>,
    answered_id: ReadId,
}

type Requests = BTreeMap<NodeIndex, (ProcessId, ReadId)>;

struct Round {
    number: u64,
    /// The commit position when the round started, which is after its requests arrived.
    committed: LogPosition,
    requests: Requests,
}

/// The leader's side, for one term.
#[derive(Default)]
pub(crate) struct ReadServer {
    term: Term,
    waiting_requests: Requests,
    rounds: VecDeque<Round>,
    last_round: u64,
    last_round_time: Option<Time>,
    confirmed_rounds: [u64; VOTER_COUNT],
}

impl Consensus {
    /// Starts a linearizable read, which `Action::ReadReady` completes. It is retried until then.
    pub fn request_read(&mut self, now: Time) -> ReadId {
        self.now = now;
        self.read_client.has_unsent_reads = true;
        let id = self.read_client.sent_id + 1;
        self.advance();
        id
    }

    fn get_request_time(&self) -> Time {
        let client = &self.read_client;
        let leader = self.get_leader();
        let is_unanswered = client.answered_id < client.sent_id;
        if leader.is_none() || !(client.has_unsent_reads || is_unanswered) {
            Time::MAX
        } else if leader != client.sent_to || (client.has_unsent_reads && self.is_leader()) {
            Time::ZERO
        } else if client.has_unsent_reads {
            client.sent_time
                + compute_batch_interval(client.sent_id.saturating_sub(client.answered_id))
        } else {
            client.sent_time + RETRY_INTERVAL
        }
    }

    fn get_round_time(&self) -> Time {
        // Before an entry of its term commits, a leader's commit index may be behind.
        let can_start = !self.read_server.waiting_requests.is_empty()
            && self.is_leader()
            && self.raft.commit_to_current_term();
        let server = &self.read_server;
        match server.last_round_time {
            _ if !can_start => Time::MAX,
            Some(time) => time + compute_batch_interval(server.rounds.len() as u64),
            None => Time::ZERO,
        }
    }

    pub(crate) fn get_read_deadline(&self) -> Time {
        self.get_request_time().min(self.get_round_time())
    }

    pub(crate) fn advance_reads(&mut self) {
        if self.read_server.term != self.raft.term {
            self.read_server = ReadServer { term: self.raft.term, ..Default::default() };
        }
        if self.now >= self.get_request_time() {
            self.send_read_request();
        }
        if self.now >= self.get_round_time() {
            self.start_read_round();
        }
    }

    fn send_read_request(&mut self) {
        let Some(leader) = self.get_leader() else { return };
        let id = self.read_client.sent_id + 1;
        self.read_client = ReadClient {
            has_unsent_reads: false,
            sent_id: id,
            sent_time: self.now,
            sent_to: Some(leader),
            answered_id: self.read_client.answered_id,
        };
        if self.is_leader() {
            self.handle_read_request(leader, self.config.process_id, id);
        } else {
            self.send(leader, Body::ReadRequest { id });
        }
    }

    pub(crate) fn handle_read_request(&mut self, from: NodeIndex, process: ProcessId, id: ReadId) {
        if self.is_leader() {
            let request = self.read_server.waiting_requests.entry(from).or_insert((process, id));
            if request.0 != process || request.1 < id {
                *request = (process, id);
            }
        }
    }

    fn start_read_round(&mut self) {
        let committed = self.get_commit_position();
        let server = &mut self.read_server;
        server.last_round += 1;
        server.last_round_time = Some(self.now);
        let number = server.last_round;
        server.confirmed_rounds[usize::from(self.config.node)] = number;
        if server.rounds.len() == MAX_ROUNDS {
            server.rounds.pop_front();
        }
        let requests = std::mem::take(&mut server.waiting_requests);
        server.rounds.push_back(Round { number, committed, requests });
        self.send_to_voters(&Body::ConfirmRequest { term: self.raft.term, round: number });
    }

    pub(crate) fn handle_confirmation(&mut self, from: NodeIndex, term: Term, round: u64) {
        let server = &mut self.read_server;
        let Some(confirmed) = server.confirmed_rounds.get_mut(usize::from(from)) else { return };
        if term != server.term {
            return;
        }
        *confirmed = round.max(*confirmed);
        let mut confirmed_rounds = server.confirmed_rounds;
        confirmed_rounds.sort_unstable();
        let quorum_round = confirmed_rounds[VOTER_COUNT - QUORUM];
        while let Some(Round { committed, requests, .. }) =
            self.read_server.rounds.pop_front_if(|round| round.number <= quorum_round)
        {
            for (node, (process_id, id)) in requests {
                if node == self.config.node {
                    self.handle_read_response(id, committed);
                } else if self.peers.get(&node).is_some_and(|peer| peer.process_id == process_id) {
                    self.send(node, Body::ReadResponse { id, committed });
                }
            }
        }
    }

    pub(crate) fn handle_read_response(&mut self, id: ReadId, committed: LogPosition) {
        // This can precede the leader's own notice, which queues behind bulk data.
        if !self.is_leader() {
            self.raft.raft_log.maybe_commit(committed.index, committed.term);
        }
        if id > self.read_client.answered_id {
            self.read_client.answered_id = id;
            self.actions.push_back(Action::ReadReady { id, index: committed.index });
        }
    }
}
