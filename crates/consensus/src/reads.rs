//! Batched ReadIndex.
//!
//! raft-rs confirms leadership with heartbeats, whose responses also repeat appends, and is unsafe
//! when a request is duplicated. Here the leader numbers its own rounds, and they touch no
//! replication state.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leasehold_protocol::{NodeIndex, Time, limits::VOTER_COUNT};

use crate::local::{LocalNode, QUORUM};
use crate::{Action, Body, LogPosition, ProcessId, ReadId, Term};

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
struct ReadClient {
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
struct ReadServer {
    term: Term,
    waiting_requests: Requests,
    rounds: VecDeque<Round>,
    last_round: u64,
    last_round_time: Option<Time>,
    confirmed_rounds: [u64; VOTER_COUNT],
}

#[derive(Default)]
pub(crate) struct Reads {
    client: ReadClient,
    server: ReadServer,
}

impl Reads {
    /// Returns the ID of the request that will cover the new read.
    pub(crate) fn add_read(&mut self) -> ReadId {
        self.client.has_unsent_reads = true;
        self.client.sent_id + 1
    }

    fn get_request_time(&self, local: &LocalNode) -> Time {
        let client = &self.client;
        let leader = local.get_leader();
        let is_unanswered = client.answered_id < client.sent_id;
        if leader.is_none() || !(client.has_unsent_reads || is_unanswered) {
            Time::MAX
        } else if leader != client.sent_to || (client.has_unsent_reads && local.is_leader()) {
            Time::ZERO
        } else if client.has_unsent_reads {
            client.sent_time
                + compute_batch_interval(client.sent_id.saturating_sub(client.answered_id))
        } else {
            client.sent_time + RETRY_INTERVAL
        }
    }

    fn get_round_time(&self, local: &LocalNode) -> Time {
        // Before an entry of its term commits, a leader's commit index may be behind.
        let can_start = !self.server.waiting_requests.is_empty()
            && local.is_leader()
            && local.raft.commit_to_current_term();
        let server = &self.server;
        match server.last_round_time {
            _ if !can_start => Time::MAX,
            Some(time) => time + compute_batch_interval(server.rounds.len() as u64),
            None => Time::ZERO,
        }
    }

    pub(crate) fn get_read_deadline(&self, local: &LocalNode) -> Time {
        self.get_request_time(local).min(self.get_round_time(local))
    }

    pub(crate) fn advance_reads(&mut self, local: &mut LocalNode) {
        if self.server.term != local.raft.term {
            self.server = ReadServer { term: local.raft.term, ..Default::default() };
        }
        if local.now >= self.get_request_time(local) {
            self.send_read_request(local);
        }
        if local.now >= self.get_round_time(local) {
            self.start_read_round(local);
        }
    }

    fn send_read_request(&mut self, local: &mut LocalNode) {
        let Some(leader) = local.get_leader() else { return };
        let id = self.client.sent_id + 1;
        self.client = ReadClient {
            has_unsent_reads: false,
            sent_id: id,
            sent_time: local.now,
            sent_to: Some(leader),
            answered_id: self.client.answered_id,
        };
        if local.is_leader() {
            self.handle_read_request(local, leader, local.config.process_id, id);
        } else {
            local.send(leader, Body::ReadRequest { id });
        }
    }

    pub(crate) fn handle_read_request(
        &mut self,
        local: &mut LocalNode,
        from: NodeIndex,
        process: ProcessId,
        id: ReadId,
    ) {
        if local.is_leader() {
            let request = self.server.waiting_requests.entry(from).or_insert((process, id));
            if request.0 != process || request.1 < id {
                *request = (process, id);
            }
        }
    }

    fn start_read_round(&mut self, local: &mut LocalNode) {
        let committed = local.get_commit_position();
        let server = &mut self.server;
        server.last_round += 1;
        server.last_round_time = Some(local.now);
        let number = server.last_round;
        server.confirmed_rounds[usize::from(local.config.node)] = number;
        if server.rounds.len() == MAX_ROUNDS {
            server.rounds.pop_front();
        }
        let requests = std::mem::take(&mut server.waiting_requests);
        server.rounds.push_back(Round { number, committed, requests });
        local.send_to_voters(&Body::ConfirmRequest { term: local.raft.term, round: number });
    }

    pub(crate) fn handle_confirmation(
        &mut self,
        local: &mut LocalNode,
        from: NodeIndex,
        term: Term,
        round: u64,
    ) {
        let server = &mut self.server;
        let Some(confirmed) = server.confirmed_rounds.get_mut(usize::from(from)) else { return };
        if term != server.term {
            return;
        }
        *confirmed = round.max(*confirmed);
        let mut confirmed_rounds = server.confirmed_rounds;
        confirmed_rounds.sort_unstable();
        let quorum_round = confirmed_rounds[VOTER_COUNT - QUORUM];
        while let Some(Round { committed, requests, .. }) =
            self.server.rounds.pop_front_if(|round| round.number <= quorum_round)
        {
            for (node, (process_id, id)) in requests {
                if node == local.config.node {
                    self.handle_read_response(local, id, committed);
                } else if local.peer_processes.get(&node) == Some(&process_id) {
                    local.send(node, Body::ReadResponse { id, committed });
                }
            }
        }
    }

    pub(crate) fn handle_read_response(
        &mut self,
        local: &mut LocalNode,
        id: ReadId,
        committed: LogPosition,
    ) {
        // This can precede the leader's own notice, which queues behind bulk data.
        if !local.is_leader() {
            local.raft.raft_log.maybe_commit(committed.index, committed.term);
        }
        if id > self.client.answered_id {
            self.client.answered_id = id;
            local.actions.push_back(Action::ReadReady { id, index: committed.index });
        }
    }
}
