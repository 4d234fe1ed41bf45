//! Times the engine alone, without sockets:
//! `measure_engine MATCHES UPDATES_PER_TRANSACTION [SUBSCRIBERS] [--guarded] [--messages] [--recorded]`.
//!
//! Each match has 50 records of 64 bytes, and patches 12 bytes of each ten times per virtual
//! second. A stub ledger grants the whole budget and includes every commit.
//! `--guarded` adds a value guard and a transfer to each transaction.
//! `--messages` sends each transaction's bytes to the match's subscribers as a message instead.
//! `--recorded` records every match, for two stub archives that store at once.

use std::sync::Arc;
use std::time::Duration;

use leasehold_executor::engine::{Engine, EngineConfig, LedgerAction};
use leasehold_protocol::wire::*;
use leasehold_protocol::*;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CHAIN_ID: ChainId = ChainId([0; 8]);
const LEASE: LeaseId = LeaseId(1);
const RECORD_COUNT: u16 = 50;
const CONNECTION_COUNT: usize = 32;
const TICK_MS: usize = 100;
const BLOCK_MS: usize = 400;
const WARMUP_MS: usize = 4000;
const MEASURED_MS: usize = 4000;

struct Harness {
    engine: Engine,
    now: Time,
    height: Height,
    feed_id: RequestId,
    events: Vec<LeaseEvent>,
    task_time: Duration,
    longest_task: Duration,
    /// Of each archive: its last acknowledgement, and the start of a frame.
    archives: [(UploadAcknowledgement, Vec<u8>); 2],
}

impl Harness {
    fn respond(&mut self, response: LedgerResponse) {
        self.engine.handle_ledger_response(0, response, self.now);
    }

    fn run_tasks(&mut self) {
        loop {
            self.upload_recordings();
            while let Some(action) = self.engine.poll_ledger_action() {
                match action {
                    LedgerAction::Connect(_) => {
                        self.engine.handle_ledger_connected(0, [0; 16], self.now)
                    }
                    LedgerAction::Send(_, request) => self.handle_request(request),
                    LedgerAction::SendTcpProbe { .. } => {}
                }
            }
            // Checkpoints wait for this queue.
            while self.engine.poll_tick_connection().is_some() {}
            if self.engine.get_deadline() > self.now {
                return;
            }
            let start = read_cpu_time();
            self.engine.run_tasks(self.now);
            self.task_time += read_cpu_time() - start;
            self.longest_task = self.longest_task.max(read_cpu_time() - start);
        }
    }

    fn upload_recordings(&mut self) {
        let start = read_cpu_time();
        self.engine.collect_recordings(self.now);
        for (index, (acknowledgement, stream)) in self.archives.iter_mut().enumerate() {
            while let Some(payload) = self.engine.take_archive_payload(index, self.now) {
                acknowledgement.received_bytes += payload.len() as u64;
                stream.extend(payload);
                let mut rest = &stream[..];
                while let Ok(Some(_)) = take_frame(&mut rest, MAX_CHUNK_BYTES) {
                    acknowledgement.stored_count += 1;
                }
                stream.drain(..stream.len() - rest.len());
                self.engine.handle_archive_acknowledgement(index, *acknowledgement, self.now);
            }
        }
        self.task_time += read_cpu_time() - start;
    }

    fn handle_request(&mut self, request: LedgerRequest) {
        let (height, expiry_height) = (self.height, self.height + 15);
        match request {
            LedgerRequest::Status { id } => {
                let (name, role, state_hash) =
                    (String::new(), NodeRole::Leader, StateHash([0; 16]));
                let status = NodeStatus {
                    agreement: leasehold_protocol::Agreement::Agreed,
                    divergence_count: 0,
                    lagging_voters: Vec::new(),
                    archive: None,
                    is_stopping: false,
                    name,
                    index: 0,
                    role,
                    leader: Some(0),
                    term: 1,
                    height,
                    state_hash,
                };
                self.respond(LedgerResponse::Status { id, status });
            }
            LedgerRequest::Query { id, .. } => {
                let answer = Answer::Parameters(Parameters::default());
                self.respond(LedgerResponse::Answer { id, height, answer });
            }
            LedgerRequest::Relay { id, .. } => {
                let result = Ok(Effect::Registered { lease: LEASE, expiry_height });
                let receipt = Receipt { height: height + 1, index: 0, result };
                self.respond(LedgerResponse::Receipt { id, receipt });
            }
            LedgerRequest::FollowLease { id, .. } => self.feed_id = id,
            LedgerRequest::ReadGrants { id, ranges, .. } => {
                let read_range = |range: GrantRange| {
                    let encoding = encode_value(&create_grant(range.number.0 as usize - 1));
                    let [start, end] =
                        [range.start, range.end].map(|at| encoding.len().min(at as usize));
                    Some(encoding[start..end].to_vec().into())
                };
                let parts = ranges.into_iter().map(read_range).collect();
                self.respond(LedgerResponse::GrantParts { id, parts });
            }
            LedgerRequest::Upload { id, part, .. } => {
                let offset = part.get_end_offset();
                self.respond(LedgerResponse::Uploaded { id, offset, has_gap: false });
                let (id, failures) = (part.header.id, Vec::new());
                self.events.extend(part.is_last().then_some(LeaseEvent::Committed {
                    id,
                    expiry_height,
                    failures,
                }));
            }
            LedgerRequest::Commit { id, transaction, .. } => {
                self.respond(LedgerResponse::Received { id });
                let id = SignedTransaction::decode(transaction).expect("a valid commit").id;
                self.events.push(LeaseEvent::Committed { id, expiry_height, failures: Vec::new() });
            }
            _ => {}
        }
    }

    fn seal_block(&mut self) {
        self.height += 1;
        let block = FeedBlock {
            height: self.height,
            events: std::mem::take(&mut self.events),
            move_bytes: 0,
            copy_bytes: u64::MAX,
        };
        self.respond(LedgerResponse::FeedBlock { id: self.feed_id, block, leader: Some(0) });
        self.run_tasks();
        let credit = WriteCredit {
            height: self.height + 1,
            write_count: 800,
            large_write_count: 0,
            deadline_in_us: 390_000,
            execution_time_us: 0,
        };
        self.respond(LedgerResponse::WriteCredit(credit));
    }

    /// Client 0 is the match's writer, and the others subscribe.
    fn open_match(&mut self, index: usize, client: usize, token: &bytes::Bytes) {
        let claim = SlotClaim { slot: 0, holder_id: 1, attempt: 1, rank: None };
        let open = Open {
            channel: (index / CONNECTION_COUNT) as u32,
            assignment: create_assignment(index),
            token: token.clone(),
            writer: (client == 0).then_some(claim),
            subscription: (client > 0).then(Subscription::default),
            replays: false,
        };
        self.send_request(index, client, &ExecutorRequest::Open(Box::new(open)));
    }

    fn send_request(&mut self, index: usize, client: usize, request: &ExecutorRequest<'_>) {
        let connection = client * CONNECTION_COUNT + index % CONNECTION_COUNT;
        let payload = encode_value(request);
        self.engine.handle_client_payload(connection, &payload, Duration::ZERO, self.now);
        self.engine.take_output(connection, self.now, &mut Vec::new());
    }
}

fn create_assignment(index: usize) -> Assignment {
    let number = DelegationNumber(index as u64 + 1);
    Assignment { number, origin: number, lease: LEASE, start_height: Height(1) }
}

fn create_notice(index: usize) -> LeaseEvent {
    let grant = create_grant(index);
    LeaseEvent::Granted(GrantNotice {
        number: grant.assignment.number,
        terms: Terms {
            upgrade: Default::default(),
            end_height: Height::MAX,
            checkpoint_interval_ms: 1000,
            weight: 1,
            closed_slots: 0,
            slot_generations: Default::default(),
            has_standby: false,
            reassigns: false,
            recovery_timeout_ms: None,
            is_recorded: has_flag("--recorded"),
            program: None,
        },
        byte_count: count_grant_bytes(grant.keys.get_keys(), grant.records.get_value_bytes()),
        group: None,
        additions: Default::default(),
    })
}

fn create_grant(index: usize) -> Grant {
    let keys = (0..=RECORD_COUNT).map(|record| format!("match/{index}/{record}"));
    Grant {
        assignment: create_assignment(index),
        owner: PrincipalId(0),
        sequence: Sequence(0),
        last_tick: 0,
        next_tick_ms: None,
        connected_slots: 0,
        slots: Vec::new(),
        keys: KeyTable::new(KeyList::new(keys).expect("valid keys")),
        records: Arc::new((0..=RECORD_COUNT).map(|_| Some([0; 64])).collect()),
        versions: vec![
            Version::Ledger { height: Height(0), index: 0 };
            usize::from(RECORD_COUNT) + 1
        ],
        refund_sources: Vec::new(),
        deposit_targets: Vec::new(),
        temporary: Default::default(),
    }
}

fn start_harness(match_count: usize, subscriber_count: usize) -> Harness {
    let key = SigningKey::from_seed([1; 32]);
    let signer = key.get_public_key();
    let token = Token {
        chain_id: CHAIN_ID,
        signer,
        valid_until_height: Height::MAX,
        access: Access::Owner { lease: LEASE },
    }
    .sign(&key);
    let (name, address) = (String::new(), String::new());
    let config = EngineConfig {
        name,
        address,
        capacity: 0,
        capacity_bytes: u64::MAX,
        training_bytes: None,
        chain_id: CHAIN_ID,
        key,
        voter_count: 1,
        seed: 0,
        is_simulated: false,
        predecessor: None,
        region: None,
        zone: None,
        public_address: None,
        versions: leasehold_protocol::VersionRange::SUPPORTED,
    };
    let mut harness = Harness {
        engine: Engine::new(config),
        now: Time::ZERO,
        height: Height(0),
        feed_id: 0,
        events: vec![LeaseEvent::OwnerKeys {
            owner: PrincipalId(0),
            keys: vec![signer],
            write_prefixes: Vec::new(),
        }],
        task_time: Duration::ZERO,
        longest_task: Duration::ZERO,
        archives: Default::default(),
    };
    harness.engine.configure_archives(harness.archives.len(), usize::MAX);
    (0..harness.archives.len()).for_each(|index| harness.engine.set_archive_connected(index, true));
    harness.run_tasks();
    harness.events.extend((0..match_count).map(create_notice));
    harness.seal_block();
    for client in 0..=subscriber_count {
        (0..CONNECTION_COUNT).for_each(|_| _ = harness.engine.open_connection(Time::ZERO));
        (0..match_count).for_each(|index| harness.open_match(index, client, &token));
    }
    harness
}

fn append_tick(
    payload: &mut Vec<u8>,
    index: usize,
    tick: usize,
    batch_size: usize,
    (is_guarded, is_message): (bool, bool),
    rng: &mut SmallRng,
) {
    let records: [u16; RECORD_COUNT as usize] = std::array::from_fn(|record| record as u16);
    let batches = records.chunks(batch_size);
    let mut operations = Vec::new();
    for (number, batch) in ((tick * batches.len()) as u64 + 1..).zip(batches) {
        operations.clear();
        if is_guarded {
            append_guarded_transfer(&mut operations, rng);
        }
        for &record in batch {
            let (offset, bytes) = (index as u32 % 45, &rng.random::<u128>().to_le_bytes()[..12]);
            Operation::Patch { record, offset, bytes }.encode(&mut operations);
        }
        let channel = (index / CONNECTION_COUNT) as u32;
        let recipients = Recipients { slots: 0, has_observers: true };
        let request = match is_message {
            true => ExecutorRequest::SendMessage { channel, recipients, payload: &operations },
            false => ExecutorRequest::Apply { channel, number, operations: &operations },
        };
        append_value(payload, &request);
    }
}

/// The guard is on a record that nothing writes, and the patches leave each record's last integer alone.
fn append_guarded_transfer(operations: &mut Vec<u8>, rng: &mut SmallRng) {
    let [record, target] = [(); 2].map(|()| rng.random_range(0..RECORD_COUNT));
    Operation::ExpectValue { record: RECORD_COUNT, value: &[0; 64] }.encode(operations);
    Operation::Transfer { record, offset: 56, target, target_offset: 56, amount: 0 }
        .encode(operations);
}

fn has_flag(flag: &str) -> bool {
    std::env::args().any(|argument| argument == flag)
}

fn main() {
    let flags = (has_flag("--guarded"), has_flag("--messages"));
    let arguments: Vec<usize> =
        std::env::args().skip(1).filter_map(|text| text.parse().ok()).collect();
    let [match_count @ (1..), batch_size @ (1..), ..] = arguments[..] else {
        eprintln!(
            "usage: measure_engine MATCHES UPDATES_PER_TRANSACTION [SUBSCRIBERS] [--guarded] [--messages] [--recorded]"
        );
        std::process::exit(2);
    };
    let subscriber_count = arguments.get(2).copied().unwrap_or(0);
    let mut harness = start_harness(match_count, subscriber_count);
    let mut subscriber_bytes = 0;
    let mut rng = SmallRng::seed_from_u64(1);
    let mut order: Vec<usize> = (0..match_count).collect();
    order.shuffle(&mut rng);
    let (mut payloads, mut output) = (vec![Vec::new(); CONNECTION_COUNT], Vec::new());
    let (mut apply_time, mut before) = (Duration::ZERO, Default::default());
    for elapsed_ms in 0..WARMUP_MS + MEASURED_MS {
        harness.now += Duration::from_millis(1);
        if elapsed_ms == WARMUP_MS {
            (apply_time, subscriber_bytes, harness.task_time, harness.longest_task) =
                Default::default();
            before = harness.engine.get_status(harness.now).counters;
        }
        for &index in order.iter().skip(elapsed_ms % TICK_MS).step_by(TICK_MS) {
            let payload = &mut payloads[index % CONNECTION_COUNT];
            append_tick(payload, index, elapsed_ms / TICK_MS, batch_size, flags, &mut rng);
        }
        let start = read_cpu_time();
        for (connection, payload) in payloads.iter_mut().enumerate() {
            harness.engine.handle_client_payload(connection, payload, Duration::ZERO, harness.now);
            harness.engine.take_output(connection, harness.now, &mut output);
            payload.clear();
            output.clear();
        }
        for connection in CONNECTION_COUNT..CONNECTION_COUNT * (subscriber_count + 1) {
            harness.engine.take_output(connection, harness.now, &mut output);
            subscriber_bytes += output.len();
            output.clear();
        }
        apply_time += read_cpu_time() - start;
        harness.run_tasks();
        if elapsed_ms % BLOCK_MS == BLOCK_MS - 1 {
            harness.seal_block();
            for index in 0..match_count {
                let channel = (index / CONNECTION_COUNT) as u32;
                let request = ExecutorRequest::Consumed { channel, cost: UPDATE_WINDOW };
                (1..=subscriber_count)
                    .for_each(|client| harness.send_request(index, client, &request));
            }
        }
    }
    let after = harness.engine.get_status(harness.now).counters;
    assert_eq!(after.rejected_transactions, 0);
    let update_count = match_count * usize::from(RECORD_COUNT) * MEASURED_MS / TICK_MS;
    assert!(flags.1 || after.applied_updates - before.applied_updates >= update_count as u64);
    let checkpoint_count = after.committed_checkpoints - before.committed_checkpoints;
    println!(
        "{:.2} ns per update, {:.2} us per checkpoint, longest task {:.2} ms, {:.1}% of a core, {subscriber_bytes} bytes to subscribers, {} to an archive",
        apply_time.as_nanos() as f64 / update_count as f64,
        harness.task_time.as_secs_f64() * 1e6 / checkpoint_count.max(1) as f64,
        harness.longest_task.as_secs_f64() * 1e3,
        (apply_time + harness.task_time).as_secs_f64() * 1e5 / MEASURED_MS as f64,
        harness.archives[0].0.received_bytes,
    );
}

/// CPU time lets two builds share one core, so that both see the same noise from the machine.
fn read_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
