//! A model of the ledger, an archive and the executors, with one lineage of one record.

use std::time::Duration;

use leasehold_client_core::Peer;
use leasehold_protocol::limits::{BLOCK_TIME, RENEWAL_BLOCKS};
use leasehold_protocol::wire::*;
use leasehold_protocol::*;

pub const CHAIN_ID: ChainId = ChainId([1; 8]);
pub const ORIGIN: DelegationNumber = DelegationNumber(1);
/// A spectator that stops reading exceeds its backlog within a second.
pub const VALUE_BYTES: usize = 4096;

pub fn create_owner_key() -> SigningKey {
    SigningKey::from_seed([2; 32])
}

pub struct Delegation {
    pub info: DelegationInfo,
    /// For each sequence, the time of its transaction. That determines the value.
    pub history: Vec<Time>,
}

pub struct Backend {
    pub now: Time,
    /// By number, from `ORIGIN` on.
    pub delegations: Vec<Delegation>,
    pub is_public: bool,
    /// That of the next delegation.
    pub lease: LeaseId,
    /// When the executors died, if they did.
    pub death_height: Option<Height>,
    /// Whether a message follows each update.
    pub sends_messages: bool,
    /// The time of a message that no update accompanies.
    pub message_time: Time,
}

/// A relay's connection to a ledger node or an executor.
pub struct Link {
    pub peer: Peer,
    pub output: Vec<u8>,
    received_bytes: u64,
    /// Each with the delay of the token that preceded it.
    queries: Vec<(RequestId, Consistency, Query, Duration)>,
    delay: Duration,
    /// The open channel, its delegation, and the last sequence that it was sent.
    channel: Option<(ChannelId, DelegationNumber, Sequence)>,
}

impl Link {
    pub fn new(peer: Peer) -> Self {
        let (output, received_bytes, queries, delay, channel) = Default::default();
        Self { peer, output, received_bytes, queries, delay, channel }
    }

    fn send_encoding(&mut self, encoding: Vec<u8>) {
        append_frame(&mut self.output, |payload| payload.extend(encoding));
    }
}

impl Delegation {
    pub fn get_sequence(&self) -> Sequence {
        Sequence(self.history.len() as u64 - 1)
    }

    pub fn get_value(&self, sequence: Sequence) -> Option<Vec<u8>> {
        let time = self.history.get(sequence.0 as usize)?;
        Some(time.as_nanos().to_le_bytes().repeat(VALUE_BYTES / 8))
    }

    pub fn encode_delta(&self, sequence: Sequence) -> Vec<u8> {
        let mut delta = Vec::new();
        UpdateWriter::new(&mut delta).write_value(0, None, self.get_value(sequence).as_deref());
        delta
    }

    pub fn create_snapshot(&self, sequence: Sequence) -> Snapshot {
        let keys = KeyTable::new(KeyList::new(["secret"]).unwrap());
        let versions = vec![Version::Ledger { height: Height(0), index: 0 }];
        Snapshot {
            sequence,
            keys,
            records: [self.get_value(sequence)].into_iter().collect(),
            versions,
        }
    }
}

impl Backend {
    pub fn new(now: Time, is_public: bool) -> Self {
        let (delegations, lease, death_height, sends_messages) =
            (Vec::new(), LeaseId(1), None, false);
        let mut backend = Self {
            now,
            delegations,
            is_public,
            lease,
            death_height,
            sends_messages,
            message_time: Time::ZERO,
        };
        backend.start_delegation(vec![now]);
        backend
    }

    pub fn get_height(&self) -> Height {
        Height(self.now.as_nanos() / BLOCK_TIME.as_nanos() as u64)
    }

    pub fn find_delegation(&self, number: DelegationNumber) -> Option<&Delegation> {
        self.delegations.get((number.0 - ORIGIN.0) as usize)
    }

    pub fn get_latest(&mut self) -> &mut Delegation {
        self.delegations.last_mut().unwrap()
    }

    fn start_delegation(&mut self, history: Vec<Time>) -> Assignment {
        let (number, start_height) =
            (DelegationNumber(ORIGIN.0 + self.delegations.len() as u64), self.get_height());
        let assignment = Assignment { number, origin: ORIGIN, lease: self.lease, start_height };
        let (slot_generations, upgrade, public, slots) = Default::default();
        let (recovery_timeout_ms, program, revoke_height, end, keys, group) = Default::default();
        let (temporary, program_error, upgrade_error, standby, prefixes, region) =
            Default::default();
        #[rustfmt::skip]
        let info = DelegationInfo {
            assignment, name: String::new(), owner: PrincipalId(0), executor: "executor".to_owned(),
            terms: Terms {
                end_height: Height::MAX, checkpoint_interval_ms: 1000, weight: 1, closed_slots: 0,
                has_standby: false, reassigns: false, slot_generations, recovery_timeout_ms, program, upgrade, is_recorded: false,
            },
            committed_sequence: Sequence(history.len() as u64 - 1), committed_height: start_height,
            private_prefixes: KeyList::new(&["secret"][usize::from(self.is_public)..]).unwrap(), is_reserved: false,
            revoke_height, slots, end, keys, group, temporary, program_error, upgrade_error, standby,
            prefixes, public, region,
        };
        self.delegations.push(Delegation { info, history });
        assignment
    }

    pub fn commit_checkpoint(&mut self) {
        let (height, latest) = (self.get_height(), self.get_latest());
        (latest.info.committed_sequence, latest.info.committed_height) =
            (latest.get_sequence(), height);
    }

    pub fn end_delegation(&mut self, is_reverted: bool, continuation: Continuation) {
        if !is_reverted {
            self.commit_checkpoint();
        }
        let (height, reason) = (self.get_height(), EndReason::Revoked);
        self.get_latest().info.end = Some(End { height, is_reverted, reason, continuation });
    }

    /// A recovery's successor commits the lost transactions, and ends at once.
    pub fn start_successor(&mut self, is_recovery: bool) {
        let (index, latest) = (self.delegations.len() - 1, self.get_latest());
        let sequence =
            if is_recovery { latest.get_sequence() } else { latest.info.committed_sequence };
        let history = latest.history[..=sequence.0 as usize].to_vec();
        let successor = self.start_delegation(history);
        self.delegations[index].info.end.as_mut().unwrap().continuation = match is_recovery {
            true => Continuation::Recovered(successor),
            false => Continuation::Successor(successor),
        };
        if is_recovery {
            self.end_delegation(false, Continuation::Resumable);
        }
    }

    pub fn handle_input(&self, link: &mut Link, mut input: &[u8]) {
        while let Some(payload) = take_frame(&mut input, usize::MAX).unwrap() {
            match link.peer {
                _ if link.received_bytes == 0 => link.send_encoding(payload.to_vec()),
                Peer::Ledger(index) => decode_messages(payload)
                    .for_each(|request| self.handle_ledger_request(link, index, request.unwrap())),
                _ => decode_messages(payload)
                    .for_each(|request| self.handle_executor_request(link, request.unwrap())),
            }
            link.received_bytes += (FRAME_HEADER_BYTES + payload.len()) as u64;
        }
    }

    fn handle_ledger_request(&self, link: &mut Link, index: NodeIndex, request: LedgerRequest) {
        match request {
            LedgerRequest::Query { id, consistency, query } => {
                link.queries.push((id, consistency, query, link.delay))
            }
            LedgerRequest::Authenticate(token) => {
                link.delay = Token::decode_unverified(&token)
                    .map_or(Duration::ZERO, |token| token.access.get_delay());
            }
            LedgerRequest::Status { id } => {
                #[rustfmt::skip]
                let status = NodeStatus {
                    name: String::new(), index, role: NodeRole::Leader, leader: Some(index), term: 1,
                    height: self.get_height(), state_hash: StateHash([0; 16]), agreement: Agreement::Agreed,
                    divergence_count: 0, lagging_voters: Vec::new(), archive: None, is_stopping: false,
                };
                link.send_encoding(encode_value(&LedgerResponse::Status { id, status }));
            }
            _ => {}
        }
    }

    /// The executor checks no token, so only the relay can end a spectator's rights.
    fn handle_executor_request(&self, link: &mut Link, request: ExecutorRequest<'_>) {
        let response = match request {
            ExecutorRequest::Open(open) => {
                let (channel, number) = (open.channel, open.assignment.number);
                let delegation = self.find_delegation(number).unwrap();
                let DelegationInfo { committed_sequence, committed_height, .. } = delegation.info;
                let (missed_updates, slot_generations, presence, standby, writer) =
                    Default::default();
                #[rustfmt::skip]
                let opened = Box::new(Opened {
                    snapshot: delegation.create_snapshot(delegation.get_sequence()),
                    watermark: Watermark { sequence: committed_sequence, height: committed_height, count: 0 },
                    missed_updates, slot_generations, presence, standby, writer,
                });
                if delegation.info.end.is_some() {
                    let reason = Box::new(CloseReason::Error(Error::StaleDelegation(number)));
                    ExecutorResponse::Closed { channel, reason }
                } else {
                    assert!(link.channel.is_none(), "the relay has subscribed twice");
                    link.channel = Some((channel, number, delegation.get_sequence()));
                    ExecutorResponse::Opened { channel, opened }
                }
            }
            ExecutorRequest::RenewToken { channel, .. } => {
                ExecutorResponse::TokenRenewed { channel, error: None }
            }
            ExecutorRequest::Close { channel } | ExecutorRequest::Release { channel }
                if link.channel.take_if(|open| open.0 == channel).is_some() =>
            {
                ExecutorResponse::Closed { channel, reason: Box::new(CloseReason::Requested) }
            }
            _ => return,
        };
        link.send_encoding(encode_value(&response));
    }

    /// Appends the answers, updates and heartbeats that are due.
    pub fn advance_link(&self, link: &mut Link) {
        let height = self.get_height();
        for (id, consistency, query, delay) in std::mem::take(&mut link.queries) {
            let answer = match (consistency, &query) {
                (Consistency::MinHeight(min_height), _) if min_height > height => None,
                (_, Query::Recording(query)) => {
                    self.read_recording(query.start, delay).map(Answer::Recording)
                }
                _ => Some(self.answer_query(query.clone())),
            };
            match answer {
                Some(answer) => {
                    link.send_encoding(encode_value(&LedgerResponse::Answer { id, height, answer }))
                }
                None => link.queries.push((id, consistency, query, delay)),
            }
        }
        if let Some((channel, number, sent_sequence)) = link.channel.take() {
            let delegation = self.find_delegation(number).unwrap();
            for sequence in (sent_sequence + 1).iterate_through(delegation.get_sequence()) {
                let delta = delegation.encode_delta(sequence);
                let update = UpdateEntry { sequence, cause: UpdateCause::Slot(0), delta: &delta };
                link.send_encoding(encode_value(&ExecutorResponse::Update { channel, update }));
                if self.sends_messages {
                    let (writer, payload) = (None, &b"goal"[..]);
                    link.send_encoding(encode_value(&ExecutorResponse::Message {
                        channel,
                        writer,
                        payload,
                    }));
                }
            }
            if self.message_time == self.now {
                let (writer, payload) = (None, &b"draw?"[..]);
                link.send_encoding(encode_value(&ExecutorResponse::Message {
                    channel,
                    writer,
                    payload,
                }));
            }
            let DelegationInfo { committed_sequence: sequence, committed_height: height, .. } =
                delegation.info;
            let watermark = Watermark { sequence, height, count: 0 };
            link.send_encoding(encode_value(&ExecutorResponse::Committed { channel, watermark }));
            match delegation.info.end.clone().map(|end| Box::new(CloseReason::Ended(end))) {
                Some(reason) => {
                    link.send_encoding(encode_value(&ExecutorResponse::Closed { channel, reason }))
                }
                None => link.channel = Some((channel, number, delegation.get_sequence())),
            }
        }
        if let (Peer::Executor { lease, .. }, received_bytes @ 1..) =
            (&link.peer, link.received_bytes)
        {
            let (lease, is_suspended, idle_ms) = (Some(*lease), false, 0);
            let heartbeat = ExecutorResponse::Heartbeat {
                lease,
                height,
                is_suspended,
                received_bytes,
                idle_ms,
            };
            link.send_encoding(encode_value(&heartbeat));
        }
    }

    #[rustfmt::skip]
    fn describe_lease(&self, id: LeaseId) -> LeaseInfo {
        let height = self.get_height();
        let renewal_height = self.death_height.unwrap_or(Height(height.0 - height.0 % RENEWAL_BLOCKS));
        LeaseInfo {
            id, executor: "executor".to_owned(), address: format!("executor-{id}:1"), capacity: 1,
            delegation_count: 1, capacity_bytes: u64::MAX, byte_count: 0, renewal_height,
            expiry_height: Height::MAX, is_draining: false, is_cordoned: false, region: None, zone: None, public_address: None,
            utilization_percent: 0, versions: leasehold_protocol::VersionRange::SUPPORTED,
        }
    }

    fn answer_query(&self, query: Query) -> Answer {
        let find_info = |number| self.find_delegation(number).map(|found| found.info.clone());
        match query {
            Query::Parameters => Answer::Parameters(Parameters::default()),
            Query::Principals(None) => {
                let keys = vec![create_owner_key().get_public_key()];
                let principal = Principal { name: String::new(), keys, permissions: Vec::new() };
                Answer::Principals(vec![PrincipalInfo { id: PrincipalId(0), principal }])
            }
            Query::Delegations { numbers, .. } => {
                Answer::Delegations(numbers.into_iter().map(find_info).collect())
            }
            Query::DelegationByOrigin(_) => {
                Answer::Delegations(vec![self.delegations.last().map(|latest| latest.info.clone())])
            }
            Query::Checkpoint(number) => {
                Answer::Checkpoint(self.find_delegation(number).map(|found| {
                    let Snapshot { sequence, keys, records, .. } =
                        found.create_snapshot(found.info.committed_sequence);
                    let (records, addition_count, allows_replay, is_redacted) =
                        (records.into(), 0, true, false);
                    CommittedState {
                        sequence,
                        keys,
                        records,
                        addition_count,
                        allows_replay,
                        is_redacted,
                    }
                }))
            }
            Query::Leases(Some(ids)) => {
                Answer::Leases(ids.into_iter().map(|id| self.describe_lease(id)).collect())
            }
            Query::Records(keys) => Answer::Records(Records {
                values: keys.iter().map(|_| Some(b"changed")).collect(),
                metadata: keys.iter().map(|_| RecordMetadata::default()).collect(),
            }),
            query => panic!("unexpected query {query:?}"),
        }
    }
}
