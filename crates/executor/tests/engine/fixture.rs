//! Five scripted voters that share one state, and an engine that is connected to them.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use leasehold_executor::engine::{Engine, EngineConfig, LedgerAction};
use leasehold_ledger_core::{Transfers, UploadStore};
use leasehold_ledger_state::{BlockEffects, State};
use leasehold_protocol::limits::{BLOCK_TIME, VOTER_COUNT};
use leasehold_protocol::wire::{
    LedgerRequest, LedgerResponse, RequestId, UploadPart, encode_value,
};
use leasehold_protocol::*;
use leasehold_runtime::CompileError;

use crate::link::Link;

pub const CHAIN_ID: ChainId = ChainId([7; 8]);
pub const CAPACITY_BYTES: u64 = 32 * 1024 * 1024;
const TRAINING_BYTES: u64 = 10_000;
pub const CREDIT_DELAY: Duration = Duration::from_millis(250);

pub fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

pub fn get_owner_key() -> SigningKey {
    create_key(1)
}

pub struct Fixture {
    pub engine: Engine,
    pub now: Time,
    pub state: State,
    pub leader: NodeIndex,
    /// The writes that the executor is granted for each block.
    pub credit: u32,
    pub large_credit: u32,
    /// No credit arrives, not even one of 0 writes.
    pub drops_credits: bool,
    pub execution_time_us: u32,
    /// The executor's messages are lost in both directions.
    pub is_partitioned: bool,
    /// Only the messages to the executor are lost.
    pub drops_responses: bool,
    /// The link to this voter is too slow for what it holds, so further requests do not arrive.
    pub stalled_voter: Option<NodeIndex>,
    /// Messages to and from these voters are lost, and the others forward to the leader.
    pub cut_voters: Vec<NodeIndex>,
    /// This follower shows the chain only up to this height.
    pub lagging_voter: Option<(NodeIndex, Height)>,
    /// A larger message to, and from, a voter is lost.
    pub max_message_bytes: [usize; 2],
    /// The voters of all connection attempts.
    pub connect_attempts: Vec<NodeIndex>,
    /// Commits are kept in `held_commits` instead of entering a block.
    pub holds_commits: bool,
    pub holds_feed: bool,
    pub link: Link,
    /// The queries for a module, in order.
    pub module_reads: Vec<Query>,
    /// No voter answers those.
    pub holds_modules: bool,
    /// No voter supplies the state of a new delegation.
    pub holds_grants: bool,
    pub grant_read_count: usize,
    pub echo_count: usize,
    /// `holds_grants` applies to the reads after this many.
    pub max_grant_read_count: usize,
    /// Alters each commit on its way to the ledger, and keeps its ID.
    pub alter_commit: Option<fn(&mut Commit)>,
    /// The voters' answer to each commit with a checkpoint.
    pub commit_refusal: Option<Error>,
    /// Transactions that are sent with `Relay` are lost.
    pub drops_relays: bool,
    /// The cost in writes of each automatic revoke and withdrawal that has arrived.
    pub revoke_costs: BTreeMap<TransactionId, u32>,
    /// No program finishes compiling.
    pub holds_compilations: bool,
    /// The host lacks the memory for any program.
    pub fails_compilations: bool,
    /// The engine gets no input and runs no task.
    pub is_paused: bool,
    /// Feeds can start only after this height or later.
    pub min_feed_height: Height,
    /// Appended to the next block of the feed.
    pub added_events: Vec<LeaseEvent>,
    pub alter_event: Option<fn(&mut LeaseEvent)>,
    pub held_commits: Vec<SignedTransaction>,
    /// Every commit that the executor sent, with the height at that time.
    pub sent_commits: Vec<(Height, SignedTransaction)>,
    pub commit_send_times: Vec<Time>,
    pub demand: Demand,
    blocks: Vec<Rc<BlockEffects>>,
    queue: Vec<(Option<RequestId>, SignedTransaction)>,
    feed: Option<(NodeIndex, RequestId, LeaseId, Height)>,
    transfers: Transfers,
    pub uploads: [UploadStore; VOTER_COUNT],
    term: u64,
    nonce: u64,
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_budget(Budget::default())
    }

    pub fn with_budget(budget: Budget) -> Self {
        let mut fixture = Self::create(budget, 1);
        fixture.run_blocks(2);
        assert!(fixture.get_lease().is_some());
        fixture
    }

    /// Creates `executor-NUMBER`, whose port is `number`, before its registration.
    pub fn create(budget: Budget, number: usize) -> Self {
        let create_principal = |name: &str, seed, permissions| Principal {
            name: name.to_owned(),
            keys: vec![create_key(seed).get_public_key()],
            permissions,
        };
        let principals = vec![
            create_principal(
                "owner",
                1,
                vec![Permission::Administer, Permission::Write("".into())],
            ),
            create_principal("executor", 2, vec![Permission::Execute]),
        ];
        let parameters =
            Parameters { budget, max_call_fuel: limits::MAX_FUEL, ..Parameters::default() };
        let genesis = Genesis { chain_id: CHAIN_ID, parameters, principals, import_hash: None };
        Self {
            engine: create_engine(number, 1),
            now: Time::ZERO + Duration::from_secs(100),
            state: State::from_genesis(&genesis, None).unwrap(),
            leader: 2,
            credit: 400,
            large_credit: 0,
            drops_credits: false,
            execution_time_us: 0,
            is_partitioned: false,
            drops_responses: false,
            stalled_voter: None,
            cut_voters: Vec::new(),
            lagging_voter: None,
            max_message_bytes: [usize::MAX; 2],
            connect_attempts: Vec::new(),
            holds_commits: false,
            holds_feed: false,
            link: Link::default(),
            module_reads: Vec::new(),
            holds_modules: false,
            holds_grants: false,
            grant_read_count: 0,
            echo_count: 0,
            max_grant_read_count: usize::MAX,
            alter_commit: None,
            commit_refusal: None,
            drops_relays: false,
            revoke_costs: BTreeMap::new(),
            holds_compilations: false,
            fails_compilations: false,
            is_paused: false,
            min_feed_height: Height(0),
            added_events: Vec::new(),
            alter_event: None,
            held_commits: Vec::new(),
            sent_commits: Vec::new(),
            commit_send_times: Vec::new(),
            demand: Demand::default(),
            blocks: Vec::new(),
            queue: Vec::new(),
            feed: None,
            transfers: Transfers::default(),
            uploads: Default::default(),
            term: 1,
            nonce: 0,
        }
    }

    pub fn restart_engine(&mut self) {
        (self.engine, self.feed) = (create_engine(1, 1000), None);
    }

    pub fn get_lease(&self) -> Option<LeaseId> {
        self.engine.get_status(self.now).lease
    }

    /// The old leader loses its queue, and goes silent without closing its connection.
    pub fn elect_leader(&mut self, leader: NodeIndex) {
        (self.leader, self.feed) = (leader, None);
        self.term += 1;
        self.queue.clear();
    }

    /// Lets time pass without blocks.
    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while !self.is_paused {
            self.engine.collect_recordings(self.now);
            self.exchange_messages();
            while !self.holds_compilations
                && let Some(job) = self.engine.poll_compilation_job()
            {
                self.engine.finish_compilation(match self.fails_compilations {
                    true => job.finish(Err(CompileError::Host("mmap failed".to_owned()))),
                    false => job.run(),
                });
            }
            let deadline = self.engine.get_deadline().min(self.link.get_deadline());
            if deadline > end {
                break;
            }
            self.now = self.now.max(deadline);
            self.engine.run_tasks(self.now);
        }
        self.now = end;
    }

    pub fn run_blocks(&mut self, block_count: u64) {
        for _ in 0..block_count {
            self.run_block(None);
        }
    }

    /// Includes a transaction of the owner in the next block.
    pub fn submit(&mut self, body: Body) -> Result<Effect, Error> {
        let transaction = self.sign_as_owner(body);
        self.include_transaction(&transaction)
    }

    pub fn sign_as_owner(&mut self, body: Body) -> SignedTransaction {
        self.sign_body(&get_owner_key(), body)
    }

    pub fn sign_body(&mut self, key: &SigningKey, body: Body) -> SignedTransaction {
        self.nonce += 1;
        let transaction = Transaction {
            chain_id: CHAIN_ID,
            signer: key.get_public_key(),
            valid_until_height: self.state.get_height() + 10,
            nonce: self.nonce,
            body,
        };
        transaction.sign(key)
    }

    pub fn include_transaction(&mut self, signed: &SignedTransaction) -> Result<Effect, Error> {
        self.run_block(Some(signed)).expect("the block had a transaction")?.result
    }

    fn run_block(&mut self, extra: Option<&SignedTransaction>) -> Option<Result<Receipt, Error>> {
        self.advance_time(CREDIT_DELAY);
        self.send_credit();
        self.advance_time(BLOCK_TIME - CREDIT_DELAY);
        seal_block(std::slice::from_mut(self), extra)
    }

    pub fn send_credit(&mut self) {
        let height = self.state.get_height() + 1;
        let credit = WriteCredit {
            height,
            write_count: self.credit,
            large_write_count: self.large_credit,
            deadline_in_us: 140_000,
            execution_time_us: self.execution_time_us,
        };
        if !self.drops_credits {
            self.respond(self.leader, LedgerResponse::WriteCredit(credit));
        }
    }

    pub fn find_feed_source(&self) -> Option<NodeIndex> {
        self.feed.map(|feed| feed.0)
    }

    /// Returns the feed's request, and the first block that `holds_feed` has kept back.
    pub fn get_next_feed_block(&self) -> (RequestId, FeedBlock) {
        let (_, id, lease, height) = self.feed.unwrap();
        (id, self.blocks[height.0 as usize].to_feed_block(lease))
    }

    fn get_height(&self, node: NodeIndex) -> Height {
        let lagging = self.lagging_voter.filter(|lagging| lagging.0 == node);
        lagging.map_or(self.state.get_height(), |lagging| lagging.1)
    }

    fn respond(&mut self, mut node: NodeIndex, response: LedgerResponse) {
        let byte_count = encode_value(&response).len();
        if byte_count > self.max_message_bytes[1] || !self.link.send_response(node, byte_count) {
            return;
        }
        if self.cut_voters.contains(&node) {
            let is_forwarded =
                matches!(response, LedgerResponse::WriteCredit(_) | LedgerResponse::Receipt { .. });
            let mut relays = (0..VOTER_COUNT as NodeIndex).filter(|_| is_forwarded);
            let Some(relay) = relays.find(|it| !self.cut_voters.contains(it)) else { return };
            node = relay;
        }
        if !self.is_partitioned && !self.drops_responses && !self.is_paused {
            self.engine.handle_ledger_response(node, response, self.now);
        }
    }

    fn is_reachable(&self, node: NodeIndex) -> bool {
        !self.is_partitioned && !self.drops_responses && !self.cut_voters.contains(&node)
    }

    fn exchange_messages(&mut self) {
        loop {
            while let Some((node, request)) = self.link.poll_request(self.now) {
                self.handle_request(node, request);
            }
            for node in std::mem::take(&mut self.link.closed_voters) {
                self.feed.take_if(|feed| feed.0 == node);
                self.engine.handle_ledger_disconnected(node);
            }
            let Some(action) = self.engine.poll_ledger_action() else { break };
            match action {
                LedgerAction::Connect(node) => {
                    self.link.reset_connection(node, self.now);
                    self.feed.take_if(|feed| feed.0 == node);
                    self.connect_attempts.push(node);
                    if self.is_reachable(node) {
                        self.engine.handle_ledger_connected(node, [node as u8; 16], self.now);
                    }
                }
                LedgerAction::SendTcpProbe { node, send_time } => {
                    if self.is_reachable(node) {
                        self.engine.handle_tcp_answer(node, send_time, self.now);
                    }
                }
                LedgerAction::Send(node, _) if self.is_partitioned => {
                    self.link.lose_request(node);
                }
                LedgerAction::Send(node, _) if self.stalled_voter == Some(node) => {}
                LedgerAction::Send(node, _) if self.cut_voters.contains(&node) => {}
                LedgerAction::Send(_, request)
                    if encode_value(&request).len() > self.max_message_bytes[0] => {}
                LedgerAction::Send(node, request) => {
                    let has_small_packets = self.engine.needs_small_packets(self.now);
                    self.link.send_request(node, request, has_small_packets, self.now)
                }
            }
        }
        self.send_feed_blocks();
    }

    fn send_feed_blocks(&mut self) {
        while !self.is_partitioned
            && !self.drops_responses
            && !self.holds_feed
            && let Some((node, id, lease, height)) = self.feed
            && !self.cut_voters.contains(&node)
            && height < self.get_height(node)
            && let Some(effects) = self.blocks.get(height.0 as usize)
        {
            self.feed = Some((node, id, lease, height + 1));
            let (mut block, leader) = (effects.to_feed_block(lease), Some(self.leader));
            block.events.append(&mut self.added_events);
            block.events.iter_mut().for_each(self.alter_event.unwrap_or(|_| {}));
            self.respond(node, LedgerResponse::FeedBlock { id, block, leader });
        }
    }

    fn handle_request(&mut self, node: NodeIndex, request: LedgerRequest) {
        let height = self.get_height(node);
        self.echo_count +=
            usize::from(matches!(request, LedgerRequest::Query { query: Query::Echo(_), .. }));
        if let LedgerRequest::Relay { transaction, .. } = &request
            && let signed = SignedTransaction::decode(transaction.clone()).unwrap()
            && let TransactionKind::Revoke | TransactionKind::WithdrawRevoke =
                signed.transaction.body.get_kind()
        {
            let cost = self.state.get_parameters().budget.count_writes(signed.get_footprint());
            self.revoke_costs.insert(signed.id, cost);
        }
        if let LedgerRequest::Query { query: query @ Query::ModulePart { .. }, .. } = &request {
            self.module_reads.push(query.clone());
            if self.holds_modules {
                return;
            }
        }
        let response = match request {
            LedgerRequest::Status { id } => {
                let status = NodeStatus {
                    agreement: leasehold_protocol::Agreement::Agreed,
                    divergence_count: 0,
                    lagging_voters: Vec::new(),
                    archive: None,
                    is_stopping: false,
                    name: node.to_string(),
                    index: node,
                    role: if node == self.leader { NodeRole::Leader } else { NodeRole::Follower },
                    leader: Some(self.leader),
                    term: self.term,
                    height,
                    state_hash: self.state.get_hash(),
                };
                LedgerResponse::Status { id, status }
            }
            LedgerRequest::Query { id, query, .. } => LedgerResponse::Answer {
                id,
                height,
                answer: self.state.answer_query(&query).unwrap(),
            },
            LedgerRequest::FollowLease { id, after_height, .. }
                if after_height < self.min_feed_height =>
            {
                LedgerResponse::Refused {
                    id,
                    error: Error::Gap { oldest: (self.min_feed_height + 1).0 },
                }
            }
            LedgerRequest::FollowLease { id, lease, after_height, proof } => {
                let digest = SignaturePurpose::Connection.compute_digest(&[node as u8; 16]);
                create_key(2).get_public_key().verify_digest(&digest, &proof).unwrap();
                self.feed = Some((node, id, lease, after_height));
                self.transfers = Transfers::default();
                // As on a voter, these precede the answer that may block the connection.
                if self.link.max_response_bytes.or(self.link.max_bulk_response_count).is_some() {
                    self.send_feed_blocks();
                }
                return;
            }
            LedgerRequest::Authenticate(_) | LedgerRequest::IdentifyLease { .. } => return,
            LedgerRequest::SetSegmentLimit { is_enabled } => {
                self.link.segment_limits.insert(node, is_enabled);
                return;
            }
            LedgerRequest::Upload { id, part, needs_copies, .. } => {
                return self.receive_part(node, id, &part, needs_copies);
            }
            LedgerRequest::ReadGrants { id, ranges, .. } => {
                let Some((_, _, lease, _)) = self.feed else { return };
                self.grant_read_count += 1;
                let parts =
                    match self.holds_grants || self.grant_read_count > self.max_grant_read_count {
                        true => Vec::new(),
                        false => self.transfers.read_grants(&self.state, lease, &ranges),
                    };
                LedgerResponse::GrantParts { id, parts }
            }
            LedgerRequest::ReadModel { id, slot, offset, .. } => {
                let part = self.feed.and_then(|it| self.state.find_model_part(it.2, slot, offset));
                LedgerResponse::Answer {
                    id,
                    height,
                    answer: Answer::ModelPart(part.unwrap_or_default()),
                }
            }
            // A follower forwards only as the feed's source, and in the tests of a faulty link.
            LedgerRequest::Commit { id, .. }
                if node != self.leader
                    && self.find_feed_source() != Some(node)
                    && self.stalled_voter.is_none()
                    && self.cut_voters.is_empty()
                    && self.link.max_request_bytes.or(self.link.max_upload_offset).is_none() =>
            {
                LedgerResponse::Received { id }
            }
            LedgerRequest::Submit { .. } if node != self.leader => return,
            LedgerRequest::Relay { .. } if self.drops_relays => return,
            LedgerRequest::Submit { id, transaction }
            | LedgerRequest::Relay { id, transaction } => {
                return self
                    .queue
                    .push((Some(id), SignedTransaction::decode(transaction).unwrap()));
            }
            LedgerRequest::Commit { id, transaction, .. } => {
                self.respond(node, LedgerResponse::Received { id });
                return self.receive_commit(
                    node,
                    id,
                    SignedTransaction::decode(transaction).unwrap(),
                );
            }
            LedgerRequest::Demand(demand) => return self.demand = demand,
            LedgerRequest::Cancel { id } => {
                return self.feed = self.feed.filter(|feed| feed.1 != id);
            }
            LedgerRequest::Watch { .. }
            | LedgerRequest::Operate { .. }
            | LedgerRequest::Versions { .. }
            | LedgerRequest::PublicAddresses => {
                panic!("an executor does not send this request")
            }
        };
        self.respond(node, response);
    }

    fn receive_part(
        &mut self,
        node: NodeIndex,
        id: RequestId,
        part: &UploadPart,
        needs_copies: bool,
    ) {
        let Some(lease) = self.get_lease() else { return };
        let store = self.uploads[usize::from(node)].clone();
        let offset = store.add_part(lease, part).unwrap();
        if let Some(bytes) =
            store.read_bytes(lease, &part.header, 0..offset).filter(|_| needs_copies)
        {
            let copy = UploadPart { header: part.header, offset: 0, bytes };
            self.uploads.iter().for_each(|store| drop(store.add_part(lease, &copy)));
        }
        let has_gap = offset < part.get_end_offset();
        self.respond(node, LedgerResponse::Uploaded { id, offset, has_gap });
        if part.is_last() && !has_gap {
            self.receive_commit(node, id, store.decode_upload(lease, &part.header).unwrap());
        }
    }

    fn receive_commit(&mut self, node: NodeIndex, id: RequestId, mut commit: SignedTransaction) {
        commit.verify_signature().unwrap();
        if let (Some(alter_commit), Body::Commit(body)) =
            (self.alter_commit, &mut commit.transaction.body)
        {
            alter_commit(body);
        }
        if let (Some(error), Body::Commit(body)) =
            (self.commit_refusal.clone(), &commit.transaction.body)
            && !body.checkpoints.is_empty()
        {
            return self.respond(node, LedgerResponse::Refused { id, error });
        }
        self.sent_commits.push((self.get_height(node), commit.clone()));
        self.commit_send_times.push(self.now);
        match self.holds_commits {
            true => self.held_commits.push(commit),
            false => self.queue.push((None, commit)),
        }
    }

    pub fn delegate(&mut self, name: &str, record_count: usize) -> Assignment {
        self.delegate_with(create_delegate(name, record_count))
    }

    pub fn delegate_with(&mut self, delegate: Delegate) -> Assignment {
        match self.submit(Body::Delegate(delegate)).unwrap() {
            Effect::Delegated { assignment, .. } => assignment,
            effect => panic!("expected Delegated, not {effect:?}"),
        }
    }

    pub fn get_info(&self, assignment: Assignment) -> DelegationInfo {
        let query = Query::Delegations { numbers: vec![assignment.number], with_keys: false };
        match self.state.answer_query(&query).unwrap() {
            Answer::Delegations(mut infos) => infos.remove(0).unwrap(),
            answer => panic!("expected Delegations, not {answer:?}"),
        }
    }

    pub fn read_value(&self, key: &str) -> Option<Vec<u8>> {
        match self.state.answer_query(&Query::Records(KeyList::new([key]).unwrap())).unwrap() {
            Answer::Records(records) => records.values.get_value(0).map(<[u8]>::to_vec),
            answer => panic!("expected Records, not {answer:?}"),
        }
    }
}

/// Adds a block with the queued transactions of `fixtures`, and then `extra`, to their chain.
pub fn seal_block(
    fixtures: &mut [Fixture],
    extra: Option<&SignedTransaction>,
) -> Option<Result<Receipt, Error>> {
    let mut block = fixtures[0].state.begin_block();
    let mut apply_queue = |fixture: &mut Fixture| -> Vec<_> {
        fixture.queue.drain(..).map(|(id, signed)| (id, block.apply_transaction(&signed))).collect()
    };
    let results: Vec<_> = fixtures.iter_mut().map(&mut apply_queue).collect();
    for expiry in block.list_due_expiries(0) {
        block.apply_transaction(&expiry).unwrap();
    }
    let extra_result = extra.map(|transaction| block.apply_transaction(transaction));
    let (state, _, effects) = block.finish(0);
    let effects = Rc::new(effects);
    for (fixture, results) in fixtures.iter_mut().zip(results) {
        fixture.state = state.clone();
        fixture.blocks.push(effects.clone());
        for (id, result) in results {
            match (id, result) {
                (Some(id), Ok(receipt)) => {
                    fixture.respond(fixture.leader, LedgerResponse::Receipt { id, receipt })
                }
                (Some(id), Err(error)) => {
                    fixture.respond(fixture.leader, LedgerResponse::Refused { id, error })
                }
                (None, _) => {}
            }
        }
        fixture.advance_time(Duration::ZERO);
    }
    extra_result
}

/// The keys are `NAME/0`, `NAME/1` and so on, and a checkpoint is due in every block.
pub fn create_delegate(name: &str, record_count: usize) -> Delegate {
    Delegate {
        name: name.to_owned(),
        keys: KeyList::new((0..record_count).map(|index| format!("{name}/{index}"))).unwrap(),
        operations: Default::default(),
        placement: Placement::default(),
        unlocked_keys: Default::default(),
        refunds: Default::default(),
        duration_blocks: 10_000,
        checkpoint_interval_ms: 400,
        weight: 1,
        has_standby: false,
        reassigns: false,
        recovery_timeout_ms: None,
        is_recorded: false,
        prefixes: Default::default(),
        temporary: Default::default(),
        private_prefixes: Default::default(),
        public: Default::default(),
        program: None,
        affinity: None,
    }
}

fn create_engine(number: usize, seed: u64) -> Engine {
    Engine::new(create_config(number, seed))
}

pub fn create_config(number: usize, seed: u64) -> EngineConfig {
    EngineConfig {
        name: format!("executor-{number}"),
        address: format!("127.0.0.1:{number}"),
        capacity: 10_000,
        capacity_bytes: CAPACITY_BYTES,
        training_bytes: Some(TRAINING_BYTES),
        chain_id: CHAIN_ID,
        key: create_key(2),
        voter_count: VOTER_COUNT,
        seed,
        is_simulated: true,
        predecessor: None,
        region: None,
        zone: None,
        public_address: None,
        versions: leasehold_protocol::VersionRange::SUPPORTED,
    }
}
