//! A sequencer with its sessions, a virtual clock, and a log that commits on request.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use leasehold_consensus::{AgreedDigest, Entry, Event, LogPosition};
use leasehold_ledger_core::{BlockRecord, Output, Sequencer, Session, View};
use leasehold_ledger_state::State;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::*;

pub const CHAIN_ID: ChainId = ChainId([7; 8]);
pub const BLOCK_WRITES: u32 = 100;
const NONCE: [u8; 16] = [9; 16];
/// Each principal has one key and one connection with the same index.
pub const ALICE: usize = 0;
pub const BOB: usize = 1;
pub const EXECUTOR: usize = 2;

pub fn get_key(principal: usize) -> SigningKey {
    SigningKey::from_seed([principal as u8 + 1; 32])
}

pub fn create_proof(principal: usize) -> Bytes {
    let digest = SignaturePurpose::Connection.compute_digest(&NONCE);
    Bytes::copy_from_slice(&get_key(principal).sign_digest(&digest))
}

pub fn create_write(key: &str, value: &[u8]) -> Body {
    create_body(key, &[Operation::Put { record: 0, value }])
}

pub fn create_body(key: &str, operations: &[Operation]) -> Body {
    let mut encoding = Vec::new();
    operations.iter().for_each(|operation| operation.encode(&mut encoding));
    Body::Write { keys: KeyList::new([key]).unwrap(), operations: encoding.into() }
}

pub fn create_delegate(name: &str) -> Body {
    Body::Delegate(Delegate {
        name: name.to_owned(),
        keys: KeyList::new([name]).unwrap(),
        operations: Bytes::new(),
        placement: Placement::default(),
        unlocked_keys: Default::default(),
        refunds: Default::default(),
        duration_blocks: 1000,
        checkpoint_interval_ms: 1000,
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
    })
}

pub struct Node {
    pub sequencer: Sequencer,
    pub sessions: Vec<Session>,
    pub now: Time,
    pub last_position: LogPosition,
    pub proposal: Option<Bytes>,
    pub forwarded: Vec<(NodeIndex, Bytes)>,
    pub previews: Vec<Bytes>,
    pub prefetches: Vec<leasehold_ledger_core::Prefetch>,
    /// Otherwise they wait in `prefetches`.
    pub runs_prefetches: bool,
    pub snapshots: Vec<LogPosition>,
    pub restart_points: Vec<LogPosition>,
    pub has_diverged: bool,
    /// The other voters. They execute no block, and only gossip.
    pub peers: Vec<Arc<View>>,
    /// Whether gossip passes from the first voter to the second.
    pub is_link_open: fn(NodeIndex, NodeIndex) -> bool,
    pub probes: Vec<(SocketAddr, Vec<u8>)>,
    /// The last `LivenessOutput::record` of each voter.
    pub liveness_records: BTreeMap<NodeIndex, Bytes>,
    nonce: u64,
}

impl Node {
    pub fn start_recovering() -> Self {
        Self::start_voter(0)
    }

    pub fn start_voter(index: NodeIndex) -> Self {
        let write = Permission::Write(String::new());
        let permissions =
            [vec![write.clone(), Permission::Administer], vec![write], vec![Permission::Execute]];
        let principals =
            permissions.into_iter().enumerate().map(|(index, permissions)| Principal {
                name: format!("principal-{index}"),
                keys: vec![get_key(index).get_public_key()],
                permissions,
            });
        let budget = Budget { writes_per_s: BLOCK_WRITES * 5 / 2, ..Budget::default() };
        let genesis = Genesis {
            chain_id: CHAIN_ID,
            parameters: Parameters { budget, ..Parameters::default() },
            principals: principals.collect(),
            import_hash: None,
        };
        let state = State::from_genesis(&genesis, None).unwrap();
        Self {
            sequencer: Sequencer::new("ledger-1", index, LogPosition::default(), state),
            sessions: (0..3).map(|connection| Session::new(connection, NONCE)).collect(),
            now: Time::ZERO,
            last_position: LogPosition::default(),
            proposal: None,
            forwarded: Vec::new(),
            previews: Vec::new(),
            prefetches: Vec::new(),
            runs_prefetches: false,
            snapshots: Vec::new(),
            restart_points: Vec::new(),
            has_diverged: false,
            peers: Vec::new(),
            is_link_open: |_, _| true,
            probes: Vec::new(),
            liveness_records: BTreeMap::new(),
            nonce: 0,
        }
    }

    /// Continues as a follower, on a durable store of which nothing is cached.
    pub fn restart_uncached(&self, index: NodeIndex) -> Self {
        let (position, state) = (self.last_position, self.get_view().state.to_uncached());
        let sequencer = Sequencer::new("ledger-1", index, position, state);
        let mut node = Self {
            sequencer,
            last_position: position,
            nonce: self.nonce,
            ..Self::start_voter(index)
        };
        node.deliver_event(Event::Recovered);
        node
    }

    pub fn run_prefetches(&mut self) {
        let view = self.get_view();
        self.prefetches.drain(..).for_each(|prefetch| prefetch.run(&view.state));
    }

    pub fn start_leading() -> Self {
        let mut node = Self::start_recovering();
        node.deliver_event(Event::Recovered);
        node.win_election();
        node
    }

    pub fn get_view(&self) -> Arc<View> {
        self.sequencer.get_view().clone()
    }

    pub fn win_election(&mut self) {
        self.last_position.term += 1;
        self.append_entry(Bytes::new());
        self.commit_log();
        self.deliver_event(Event::Leading { term: self.last_position.term });
    }

    pub fn deliver_event(&mut self, event: Event) {
        self.sequencer.handle_event(self.now, event).unwrap();
        self.dispatch_outputs();
    }

    pub fn append_entry(&mut self, data: Bytes) {
        self.last_position.index += 1;
        self.deliver_event(Event::Appended(Entry { position: self.last_position, data }));
    }

    /// Advances until the credits are sent.
    pub fn open_block(&mut self) {
        (0..2).for_each(|_| self.fire_timer());
    }

    /// Advances until the block is proposed, and appends it.
    pub fn seal_block(&mut self) -> Bytes {
        while self.proposal.is_none() {
            self.fire_timer();
        }
        let data = self.proposal.take().unwrap();
        self.append_entry(data.clone());
        data
    }

    /// Reports that three voters have `digest` after the last entry.
    pub fn agree_on(&mut self, digest: StateHash) {
        self.deliver_event(Event::Agreed(AgreedDigest { position: self.last_position, digest }));
    }

    pub fn commit_log(&mut self) {
        self.agree_on(self.sequencer.get_digest().unwrap());
        self.deliver_event(Event::Committed { index: self.last_position.index });
    }

    pub fn run_block(&mut self) -> Arc<BlockRecord> {
        self.seal_block();
        self.commit_log();
        self.get_view().blocks.back().unwrap().clone()
    }

    pub fn sign_body(&mut self, principal: usize, body: Body) -> Bytes {
        self.nonce += 1;
        let key = get_key(principal);
        let transaction = Transaction {
            chain_id: CHAIN_ID,
            signer: key.get_public_key(),
            valid_until_height: self.get_view().get_height() + 100,
            nonce: self.nonce,
            body,
        };
        transaction.sign(&key).encoding
    }

    pub fn submit_body(&mut self, principal: usize, body: Body) {
        let transaction = self.sign_body(principal, body);
        self.send_request(principal, LedgerRequest::Submit { id: self.nonce, transaction });
    }

    /// Registers a lease, and follows it on the executor's connection.
    pub fn register_lease(&mut self) -> LeaseId {
        let (executor, address) = ("executor-1".to_owned(), "localhost:1".to_owned());
        self.submit_body(
            EXECUTOR,
            Body::Register(Registration {
                executor,
                address,
                capacity: 10_000,
                capacity_bytes: u64::MAX,
                predecessor: None,
                region: None,
                zone: None,
                public_address: None,
                utilization_percent: 0,
                versions: leasehold_protocol::VersionRange::SUPPORTED,
                first_lease: None,
                is_draining: false,
            }),
        );
        self.run_block();
        let lease = self.get_view().state.iterate_leases().last().unwrap().info.id;
        self.follow_lease(EXECUTOR, lease, self.get_view().get_height());
        self.take_responses(EXECUTOR);
        lease
    }

    pub fn follow_lease(&mut self, principal: usize, lease: LeaseId, after_height: Height) {
        let proof = create_proof(principal);
        self.send_request(
            principal,
            LedgerRequest::FollowLease { id: 0, lease, after_height, proof },
        );
    }

    pub fn send_renewal(&mut self, lease: LeaseId) {
        self.send_commit(lease, true);
    }

    /// The commit costs one write.
    pub fn send_commit(&mut self, lease: LeaseId, is_renewal: bool) {
        let transaction = self.sign_commit(lease);
        let request = LedgerRequest::Commit { id: self.nonce, transaction, is_renewal };
        self.send_request(EXECUTOR, request);
    }

    pub fn sign_commit(&mut self, lease: LeaseId) -> Bytes {
        self.sign_checkpoints(lease, Vec::new())
    }

    pub fn sign_checkpoints(&mut self, lease: LeaseId, checkpoints: Vec<Checkpoint>) -> Bytes {
        let reference_height = self.get_view().get_height();
        let commit = Commit {
            lease,
            reference_height,
            is_draining: false,
            intake_limit: 0,
            commit_lag_ms: 0,
            confirms_allowances: false,
            checkpoints,
            utilization_percent: 0,
        };
        self.sign_body(EXECUTOR, Body::Commit(commit))
    }

    pub fn send_request(&mut self, connection: usize, request: LedgerRequest) {
        let view = self.get_view();
        self.sessions[connection].handle_request(self.now, &view, request, 100);
        while let Some(command) = self.sessions[connection].poll_command() {
            self.sequencer.handle_command(self.now, command);
        }
        self.dispatch_outputs();
    }

    pub fn take_responses(&mut self, connection: usize) -> Vec<LedgerResponse> {
        let view = self.get_view();
        std::iter::from_fn(|| self.sessions[connection].poll_response(self.now, &view)).collect()
    }

    /// Returns the kind of each response, or the code of its error.
    pub fn take_kinds(&mut self, connection: usize) -> Vec<&'static str> {
        let get_kind = |response| match response {
            LedgerResponse::Refused { error: Error::NotLeader { .. }, .. } => "not_leader",
            LedgerResponse::Refused { error, .. } | LedgerResponse::Disconnect(error) => {
                error.get_code()
            }
            LedgerResponse::Receipt { .. } => "receipt",
            LedgerResponse::Undecided { .. } => "undecided",
            LedgerResponse::Answer { .. } => "answer",
            LedgerResponse::WatchPart { .. } => "watch_block",
            LedgerResponse::Status { .. } => "status",
            LedgerResponse::FeedBlock { .. } => "feed_block",
            LedgerResponse::Received { .. } | LedgerResponse::Uploaded { .. } => "received",
            LedgerResponse::GrantParts { .. } => "grant_parts",
            LedgerResponse::WriteCredit(_) => "credit",
            LedgerResponse::ReportedUnreachable(_) => "reported_unreachable",
            LedgerResponse::ReportedStalled(_) => "reported_stalled",
            LedgerResponse::PublicAddresses(_) => "public_addresses",
            LedgerResponse::BackupChunk { .. } | LedgerResponse::Operated { .. } => "operation",
            LedgerResponse::RevokesPending(_) => "revokes",
            LedgerResponse::HandoverRequested(_) => "handover",
        };
        self.take_responses(connection).into_iter().map(get_kind).collect()
    }

    /// Runs the voters' liveness monitors until `end_time`. To change `now` instead pauses them.
    pub fn advance_to(&mut self, end_time: Time) {
        let views: Vec<_> = [self.get_view()].into_iter().chain(self.peers.clone()).collect();
        self.run_monitors(&views, end_time);
    }

    /// Runs only the liveness monitors of `views` until `end_time`.
    pub fn run_monitors(&mut self, views: &[Arc<View>], end_time: Time) {
        while !self.peers.is_empty() && self.now < end_time {
            for view in views {
                let output = view.liveness.lock_monitor().handle_timeout(self.now, view);
                self.probes.extend(output.probes);
                self.liveness_records.extend(output.record.map(|record| (view.node, record)));
                for receiver in views.iter().filter(|receiver| receiver.node != view.node) {
                    if let Some(gossip) = &output.gossip
                        && (self.is_link_open)(view.node, receiver.node)
                    {
                        receiver.liveness.lock_monitor().handle_gossip(self.now, view.node, gossip);
                    }
                }
            }
            let deadlines = views.iter().map(|view| view.liveness.lock_monitor().get_deadline());
            self.now = deadlines.fold(end_time, Time::min);
        }
        self.now = self.now.max(end_time);
    }

    pub fn fire_timer(&mut self) {
        self.advance_to(self.sequencer.get_deadline().expect("the node builds a block"));
        self.sequencer.handle_timeout(self.now, self.now.as_nanos() / 1_000_000);
        self.dispatch_outputs();
    }

    pub fn dispatch_outputs(&mut self) {
        while let Some(output) = self.sequencer.poll_output() {
            match output {
                Output::Publish(_) => {}
                Output::Respond { connection, response } => {
                    self.sessions[connection as usize].handle_response(response);
                }
                Output::Forward { to, data, .. } => self.forwarded.push((to, data)),
                Output::Preview(data) => self.previews.push(data),
                Output::Prefetch(prefetch) if self.runs_prefetches => {
                    prefetch.run(&self.get_view().state)
                }
                Output::Prefetch(prefetch) => self.prefetches.push(prefetch),
                Output::Propose { data, .. } => assert!(self.proposal.replace(data).is_none()),
                Output::WriteSnapshot { position, .. } => self.snapshots.push(position),
                Output::Confirmed(..) => {}
                Output::Diverged => self.has_diverged = true,
                Output::SetRestartPoint(position) => self.restart_points.push(position),
            }
        }
    }
}
