//! A core with a virtual clock. The ledger nodes answer from the fixture's fields, and the test
//! answers submissions and plays the executor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use leasehold_client_core::{Action, ConnectionId, Core, CoreConfig, Peer};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{
    ExecutorRequest, ExecutorResponse, Hello, LedgerRequest, LedgerResponse, PublicAddresses,
    RequestId, append_frame, append_value, decode_messages, take_frame,
};
use leasehold_protocol::{
    Answer, ChainId, CommittedState, Consistency, DelegationInfo, Error, Height, LeaseId,
    LeaseInfo, NodeIndex, NodeRole, NodeStatus, Parameters, Principal, PrincipalId, PrincipalInfo,
    Query, Receipt, Sequence, SignedTransaction, SigningKey, StateHash, Time,
};

const CHAIN_ID: ChainId = ChainId([1; 8]);
pub const STEP: Duration = Duration::from_millis(50);

pub struct Submission {
    pub connection: ConnectionId,
    pub id: RequestId,
    pub signed: SignedTransaction,
}

pub struct Fixture {
    pub core: Core,
    pub now: Time,
    /// How rarely the host runs the core's timer.
    pub timer_interval: Duration,
    timer_time: Time,
    pub key: Arc<SigningKey>,
    /// Indexed by delegation number.
    pub delegations: BTreeMap<u64, DelegationInfo>,
    /// The last renewal of every lease. `None` renews in each block.
    pub renewal_height: Option<Height>,
    pub parameters: Parameters,
    pub silent_nodes: BTreeSet<NodeIndex>,
    /// The time for which the nodes hold each query.
    pub answer_delay: Duration,
    /// The ledger answers, but publishes no later block.
    pub max_height: Height,
    /// The times of the reports that arrived as queries.
    pub report_times: Vec<Time>,
    query_times: BTreeMap<RequestId, Time>,
    /// That of every transaction.
    pub receipt: Option<Receipt>,
    /// No connection to the executor delivers anything, in either direction.
    pub is_executor_silent: bool,
    /// The same, for single connections.
    pub silent_connections: BTreeSet<ConnectionId>,
    /// The executor's heartbeats arrive, but no request reaches it.
    pub drops_requests: bool,
    /// Every new connection ends at once.
    pub resets_connections: bool,
    /// The chain that the ledger nodes name in their handshake.
    pub ledger_chain_id: ChainId,
    /// They name another one.
    pub foreign_nodes: BTreeSet<NodeIndex>,
    pub connect_count: usize,
    pub has_checkpoints: bool,
    /// That of every delegation, except for its sequence.
    pub checkpoint: CommittedState,
    /// Its holder gets redacted checkpoints.
    pub invalid_token: Option<bytes::Bytes>,
    last_token: bytes::Bytes,
    /// That of the executor's snapshots.
    pub addition_count: u32,
    /// The next answer with a checkpoint is from the preceding height, and is empty.
    pub delays_next_checkpoint: bool,
    pub query_count: usize,
    pub submissions: VecDeque<Submission>,
    /// The watches that nodes have received, each with the time.
    pub stall_reports: Vec<Vec<leasehold_protocol::DelegationNumber>>,
    pub watches: VecDeque<(Time, ConnectionId, RequestId)>,
    /// Encoded requests to the executor.
    executor_input: Vec<u8>,
    /// The connection of the latest request to the executor.
    pub executor: Option<ConnectionId>,
    /// The open connections.
    pub peers: BTreeMap<ConnectionId, Peer>,
    received_bytes: BTreeMap<ConnectionId, u64>,
    established: BTreeSet<ConnectionId>,
    pub requests: Vec<(ConnectionId, NodeIndex, LedgerRequest)>,
    /// If it has nodes, each connection to the ledger reaches the next of them, whatever its index.
    pub balanced_nodes: VecDeque<NodeIndex>,
    /// The node that each such connection has reached.
    pub reached_nodes: BTreeMap<ConnectionId, NodeIndex>,
    /// They have no leader and no blocks, and answer only a status.
    pub isolated_nodes: BTreeSet<NodeIndex>,
    /// The balancer's connections to them never open.
    pub unreachable_nodes: BTreeSet<NodeIndex>,
    pub public_addresses: PublicAddresses,
    /// That of every executor.
    pub public_address: Option<String>,
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_node_count(5)
    }

    pub fn with_node_count(node_count: usize) -> Self {
        Self::with_archives(node_count, 0)
    }

    pub fn with_archives(node_count: usize, archive_count: usize) -> Self {
        let config = CoreConfig {
            chain_id: CHAIN_ID,
            node_count,
            archive_count,
            connections_per_executor: 1,
            seed: [0; 32],
        };
        let now = Time::ZERO + 10 * BLOCK_TIME;
        Self {
            core: Core::new(config, now),
            now,
            timer_interval: STEP,
            timer_time: now,
            key: Arc::new(SigningKey::from_seed([2; 32])),
            delegations: BTreeMap::new(),
            renewal_height: None,
            parameters: Parameters::default(),
            silent_nodes: BTreeSet::new(),
            answer_delay: Duration::ZERO,
            max_height: Height::MAX,
            report_times: Vec::new(),
            query_times: BTreeMap::new(),
            receipt: None,
            is_executor_silent: false,
            silent_connections: BTreeSet::new(),
            drops_requests: false,
            resets_connections: false,
            ledger_chain_id: CHAIN_ID,
            foreign_nodes: BTreeSet::new(),
            connect_count: 0,
            has_checkpoints: true,
            checkpoint: CommittedState {
                sequence: Sequence(0),
                keys: Default::default(),
                records: Default::default(),
                addition_count: 0,
                allows_replay: true,
                is_redacted: false,
            },
            invalid_token: None,
            last_token: Default::default(),
            addition_count: 0,
            received_bytes: BTreeMap::new(),
            delays_next_checkpoint: false,
            query_count: 0,
            submissions: VecDeque::new(),
            stall_reports: Vec::new(),
            watches: VecDeque::new(),
            executor_input: Vec::new(),
            executor: None,
            peers: BTreeMap::new(),
            established: BTreeSet::new(),
            requests: Vec::new(),
            balanced_nodes: VecDeque::new(),
            reached_nodes: BTreeMap::new(),
            isolated_nodes: BTreeSet::new(),
            unreachable_nodes: BTreeSet::new(),
            public_addresses: PublicAddresses::default(),
            public_address: None,
        }
    }

    pub fn get_height(&self) -> Height {
        Height(self.now.as_nanos() / BLOCK_TIME.as_nanos() as u64).min(self.max_height)
    }

    pub fn advance_time(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.now += STEP;
            if self.now - self.timer_time >= self.timer_interval {
                self.timer_time = self.now;
                self.core.handle_timeout(self.now);
            }
            for (connection, peer) in self.peers.clone() {
                if let Peer::Executor { lease, .. } = peer {
                    self.send_heartbeat(connection, lease);
                }
            }
            self.exchange_messages();
        }
    }

    /// Delivers `message` in parts of `step_bytes`, one per step, and nothing else meanwhile.
    pub fn send_slowly(
        &mut self,
        connection: ConnectionId,
        message: &impl serde::Serialize,
        step_bytes: usize,
    ) {
        self.silent_connections.insert(connection);
        for part in encode_frame(message).chunks(step_bytes) {
            self.advance_time(STEP);
            self.core.handle_input(self.now, connection, part);
        }
        self.silent_connections.remove(&connection);
        self.exchange_messages();
    }

    pub fn count_ledger_connections(&self) -> usize {
        self.peers.values().filter(|peer| matches!(peer, Peer::Ledger(_))).count()
    }

    /// Returns the connection and the ID of the first query that no node has answered.
    pub fn find_pending_query(&self) -> Option<(ConnectionId, RequestId)> {
        self.requests.iter().find_map(|(connection, _, request)| match request {
            LedgerRequest::Query { id, .. } => Some((*connection, *id)),
            _ => None,
        })
    }

    /// Returns the requests that silent nodes have received, other than probes.
    pub fn take_pending_requests(&mut self) -> Vec<(ConnectionId, LedgerRequest)> {
        use LedgerRequest::{Query, Status};
        let requests =
            self.requests.drain(..).map(|(connection, _, request)| (connection, request));
        requests.filter(|(_, it)| !matches!(it, Query { id: 0, .. } | Status { .. })).collect()
    }

    fn is_silent(&self, connection: ConnectionId) -> bool {
        self.is_executor_silent || self.silent_connections.contains(&connection)
    }

    fn send_heartbeat(&mut self, connection: ConnectionId, lease: LeaseId) {
        let heartbeat = ExecutorResponse::Heartbeat {
            lease: Some(lease),
            height: self.get_height(),
            is_suspended: false,
            received_bytes: self.received_bytes.get(&connection).copied().unwrap_or(0),
            idle_ms: 0,
        };
        if !self.is_silent(connection) && self.established.contains(&connection) {
            self.send_message(connection, &heartbeat);
        }
    }

    pub fn send_from_executor(&mut self, response: ExecutorResponse<'_>) {
        self.send_message(self.executor.expect("the core has connected"), &response);
        self.exchange_messages();
    }

    pub fn send_from_ledger(&mut self, connection: ConnectionId, response: LedgerResponse) {
        self.send_message(connection, &response);
        self.exchange_messages();
    }

    pub fn disconnect_executor(&mut self) {
        let connection = self.executor.take().expect("the core has connected");
        self.executor_input.clear();
        self.core.handle_disconnect(self.now, connection, "reset".to_owned());
        self.exchange_messages();
    }

    /// Maps the requests that the executor has received since the last call.
    pub fn take_executor_requests<T>(
        &mut self,
        select: impl FnMut(ExecutorRequest<'_>) -> Option<T>,
    ) -> Vec<T> {
        self.exchange_messages();
        let input = std::mem::take(&mut self.executor_input);
        decode_messages(&input).map(Result::unwrap).filter_map(select).collect()
    }

    pub fn exchange_messages(&mut self) {
        loop {
            while let Some(action) = self.core.poll_action() {
                self.perform_action(action);
            }
            let height = self.get_height();
            let is_due = |(_, node, request): &mut (_, NodeIndex, LedgerRequest)| {
                let is_delayed = matches!(request, LedgerRequest::Query { id: id @ 1.., .. }
                    if self.now < *self.query_times.entry(*id).or_insert(self.now) + self.answer_delay);
                !is_delayed
                    && !self.silent_nodes.contains(node)
                    && !matches!(request, LedgerRequest::Query { consistency: Consistency::MinHeight(min), .. } if *min > height)
            };
            let due: Vec<_> = self.requests.extract_if(.., is_due).collect();
            if due.is_empty() {
                return;
            }
            due.into_iter().for_each(|(connection, node, request)| {
                self.answer_request(connection, node, request)
            });
        }
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Connect(connection, peer) => {
                self.connect_count += 1;
                if let (Peer::Ledger(_), Some(&node)) = (&peer, self.balanced_nodes.front()) {
                    self.reached_nodes.insert(connection, node);
                    self.balanced_nodes.rotate_left(1);
                }
                self.peers.insert(connection, peer);
                if self.resets_connections {
                    self.core.handle_disconnect(self.now, connection, "reset".to_owned());
                }
            }
            Action::Disconnect(connection) => {
                self.peers.remove(&connection);
                self.executor.take_if(|executor| *executor == connection);
            }
            Action::Transmit(connection) => self.receive_output(connection),
        }
    }

    fn receive_output(&mut self, connection: ConnectionId) {
        let mut output = Vec::new();
        self.core.take_output(connection, &mut output);
        let mut rest = &output[..];
        if self
            .reached_nodes
            .get(&connection)
            .is_some_and(|node| self.unreachable_nodes.contains(node))
        {
            return;
        }
        while let Some(payload) = take_frame(&mut rest, usize::MAX).unwrap() {
            match self.peers[&connection] {
                Peer::Relay(_) => {}
                Peer::Executor { .. } if self.is_silent(connection) => {}
                ref peer if self.established.insert(connection) => {
                    let mut hello = Hello::decode(payload, CHAIN_ID).unwrap();
                    if let Peer::Ledger(_) = peer {
                        hello.chain_id = self.ledger_chain_id;
                    }
                    if self
                        .reached_nodes
                        .get(&connection)
                        .is_some_and(|node| self.foreign_nodes.contains(node))
                    {
                        hello.chain_id = ChainId([9; 8]);
                    }
                    let mut frame = Vec::new();
                    append_frame(&mut frame, |output| output.extend(hello.encode()));
                    // Byte by byte, because a driver may split its input anywhere.
                    frame
                        .chunks(1)
                        .for_each(|byte| self.core.handle_input(self.now, connection, byte));
                }
                Peer::Archive(_) => {}
                Peer::Executor { .. } if self.drops_requests => {}
                Peer::Executor { .. } => {
                    self.executor = Some(connection);
                    *self.received_bytes.entry(connection).or_default() += payload.len() as u64;
                    self.executor_input.extend(payload);
                }
                Peer::Ledger(node) => {
                    let node = *self.reached_nodes.get(&connection).unwrap_or(&node);
                    self.requests.extend(
                        decode_messages(payload)
                            .map(|request| (connection, node, request.unwrap())),
                    );
                }
            }
        }
    }

    fn answer_request(
        &mut self,
        connection: ConnectionId,
        index: NodeIndex,
        request: LedgerRequest,
    ) {
        let height = self.get_height();
        let is_isolated = self.isolated_nodes.contains(&index);
        let response = match request {
            LedgerRequest::PublicAddresses => {
                LedgerResponse::PublicAddresses(self.public_addresses.clone())
            }
            LedgerRequest::Query { .. } | LedgerRequest::Watch { .. } if is_isolated => return,
            LedgerRequest::Relay { id, .. } if is_isolated => {
                LedgerResponse::Refused { id, error: Error::NotLeader { leader: None } }
            }
            LedgerRequest::Submit { id, .. } if index != 0 && !self.balanced_nodes.is_empty() => {
                LedgerResponse::Refused { id, error: Error::NotLeader { leader: Some(0) } }
            }
            LedgerRequest::Status { id } => {
                let role = if index == 0 { NodeRole::Leader } else { NodeRole::Follower };
                let (name, state_hash) = (String::new(), StateHash([0; 16]));
                let status = NodeStatus {
                    name,
                    index,
                    role,
                    leader: (!is_isolated).then_some(0),
                    term: 1,
                    height: if is_isolated { Height(1) } else { height },
                    state_hash,
                    agreement: leasehold_protocol::Agreement::Agreed,
                    divergence_count: 0,
                    lagging_voters: Vec::new(),
                    archive: None,
                    is_stopping: false,
                };
                LedgerResponse::Status { id, status }
            }
            LedgerRequest::Query { id, query: Query::Checkpoint(_), .. }
                if std::mem::take(&mut self.delays_next_checkpoint) =>
            {
                LedgerResponse::Answer { id, height: height - 1, answer: Answer::Checkpoint(None) }
            }
            LedgerRequest::Query { id, query, .. } => {
                LedgerResponse::Answer { id, height, answer: self.answer_query(query) }
            }
            LedgerRequest::Submit { id, transaction }
            | LedgerRequest::Relay { id, transaction } => {
                let signed = SignedTransaction::decode(transaction).unwrap();
                return self.submissions.push_back(Submission { connection, id, signed });
            }
            LedgerRequest::Watch { id, .. } => {
                return self.watches.push_back((self.now, connection, id));
            }
            LedgerRequest::Authenticate(token) => return self.last_token = token,
            LedgerRequest::Cancel { .. } => return,
            request => panic!("unexpected request {request:?}"),
        };
        self.send_message(connection, &response);
    }

    fn answer_query(&mut self, query: Query) -> Answer {
        self.query_count += 1;
        let create_lease = |id| LeaseInfo {
            id,
            executor: "executor".to_owned(),
            address: "executor:1".to_owned(),
            capacity: 0,
            delegation_count: 0,
            capacity_bytes: u64::MAX,
            byte_count: 0,
            renewal_height: self.renewal_height.unwrap_or(self.get_height()),
            expiry_height: Height::MAX,
            is_draining: false,
            is_cordoned: false,
            region: None,
            zone: None,
            public_address: self.public_address.clone(),
            utilization_percent: 0,
            versions: leasehold_protocol::VersionRange::SUPPORTED,
        };
        match query {
            Query::Delegations { numbers, .. } => Answer::Delegations(
                numbers.iter().map(|number| self.delegations.get(&number.0).cloned()).collect(),
            ),
            Query::UnreachableDelegation(number) => {
                self.report_times.push(self.now);
                Answer::Delegations(vec![self.delegations.get(&number.0).cloned()])
            }
            Query::StalledDelegations(numbers) => {
                self.stall_reports.push(numbers);
                Answer::Delegations(Vec::new())
            }
            Query::Leases(Some(leases)) => {
                Answer::Leases(leases.into_iter().map(create_lease).collect())
            }
            Query::DelegationByOrigin(origin) => {
                let latest =
                    self.delegations.values().rfind(|info| info.assignment.origin == origin);
                Answer::Delegations(vec![latest.cloned()])
            }
            Query::Checkpoint(number) => {
                let sequence = self.delegations[&number.0].committed_sequence;
                let mut checkpoint = CommittedState { sequence, ..self.checkpoint.clone() };
                checkpoint.is_redacted |= self.invalid_token.as_ref() == Some(&self.last_token);
                Answer::Checkpoint(self.has_checkpoints.then_some(checkpoint))
            }
            Query::DelegationByName { name, .. } => {
                let latest = self.delegations.values().rfind(|info| info.name == name);
                Answer::Delegations(vec![latest.cloned()])
            }
            Query::Principals(_) => Answer::Principals(vec![PrincipalInfo {
                id: PrincipalId(0),
                principal: Principal {
                    name: String::new(),
                    keys: Vec::new(),
                    permissions: Vec::new(),
                },
            }]),
            Query::Records(_) => Answer::Records(Default::default()),
            Query::Receipt(_) => Answer::Receipt(self.receipt.clone()),
            Query::Parameters => Answer::Parameters(self.parameters),
            query => panic!("unexpected query {query:?}"),
        }
    }

    fn send_message(&mut self, connection: ConnectionId, message: &impl serde::Serialize) {
        self.core.handle_input(self.now, connection, &encode_frame(message));
    }
}

pub fn encode_frame(message: &impl serde::Serialize) -> Vec<u8> {
    let mut frame = Vec::new();
    append_frame(&mut frame, |payload| append_value(payload, message));
    frame
}
