//! Times the state machine at scale: `cargo bench -p leasehold-ledger-state --bench state -- [RECORDS [MATCHES]] [scattered]`.
//!
//! A block's time is the processor time of the executing thread.

#[allow(dead_code, unused_imports, unused_macros)]
#[path = "../tests/state_machine/fixture.rs"]
mod fixture;

use std::collections::VecDeque;
use std::hint::black_box;
use std::io::{BufWriter, Seek};
use std::time::{Duration, Instant};

use fixture::*;
use leasehold_ledger_state::{BlockEffects, Listing, State, Viewer};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MATCH_RECORDS: usize = 50;
const RECORD_BYTES: usize = 64;
const BLOCK_CHECKPOINTS: usize = 5000;
const COMMIT_CHECKPOINTS: usize = 200;
/// 1,400 starts and hand-backs per second.
const BLOCK_STARTS: usize = 560;

struct Bench {
    ledger: Ledger,
    merge_times: Vec<Duration>,
    /// As a node retains them for feeds and watches.
    retained: VecDeque<BlockEffects>,
    random: SmallRng,
    /// The delegations of each lease, in the order of their next checkpoint.
    queues: Vec<(LeaseId, VecDeque<DelegationNumber>)>,
    /// The indexes of all records. Each match has `MATCH_RECORDS` consecutive elements.
    record_indexes: Vec<u32>,
}

fn format_key(index: usize) -> String {
    format!("record/{index:010}")
}

fn measure_processor_time<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let start = leasehold_os::read_thread_clock();
    (run(), leasehold_os::read_thread_clock() - start)
}

fn measure_duration<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (run(), start.elapsed())
}

fn print_times(label: &str, mut times: Vec<Duration>) {
    times.sort();
    let [median, p99, max] = [50, 99, 100].map(|rank| times[(times.len() - 1) * rank / 100]);
    println!("{label}: median {median:.2?}, p99 {p99:.2?}, max {max:.2?}");
}

fn print_memory(label: &str) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap_or_default();
    println!("{label}: {}", line.split_whitespace().collect::<Vec<_>>().join(" "));
}

fn import_records(record_count: usize, random: &mut SmallRng) -> State {
    let mut file = tempfile::tempfile().unwrap();
    let mut writer = import::ImportWriter::new(BufWriter::new(&file)).unwrap();
    for index in 0..record_count {
        writer.write_record(&format_key(index), &random.random::<[u8; RECORD_BYTES]>()).unwrap();
    }
    drop(writer.finish().unwrap());
    file.rewind().unwrap();
    let import_hash = import::compute_hash(&file).ok();
    let genesis = Genesis { import_hash, ..create_genesis(Parameters::default()) };
    file.rewind().unwrap();
    let (state, time) =
        measure_duration(|| State::from_genesis(&genesis, Some(&mut file)).unwrap());
    println!("import {record_count} records: {time:.2?}");
    state
}

impl Bench {
    fn list_match_keys(&self, match_index: usize) -> Vec<String> {
        let indexes = &self.record_indexes[match_index * MATCH_RECORDS..][..MATCH_RECORDS];
        indexes.iter().map(|&index| format_key(index as usize)).collect()
    }

    fn create_start(&self, match_index: usize) -> (PublicKey, Body) {
        let keys = self.list_match_keys(match_index);
        (OWNER, Body::Delegate(create_delegate(&format!("match/{match_index}"), &keys)))
    }

    /// Returns the time that a follower takes to execute the block, and to drop the oldest one.
    fn run_block(&mut self, mut requests: Vec<(PublicKey, Body)>) -> [Duration; 2] {
        for (_, body) in &mut requests {
            if let Body::Commit(commit) = body {
                commit.intake_limit = 1 << 50;
            }
        }
        let ledger = &mut self.ledger;
        let create = |(signer, body)| ledger.create_transaction(signer, body);
        let signed: Vec<_> = requests.into_iter().map(create).collect();
        let transactions = signed.into_iter().map(|signed| signed.encoding).collect();
        let block = Block {
            parent_hash: None,
            version: BlockVersion::CURRENT,
            height: ledger.get_height() + 1,
            sealed_unix_ms: 0,
            transactions,
        };
        let ((state, effects), time) =
            measure_processor_time(|| ledger.state.apply_block(&block).unwrap());
        for included in effects.get_transactions() {
            if let Effect::Batch { failures } = included.receipt.result.as_ref().unwrap() {
                assert!(failures.is_empty(), "{failures:?}");
            }
        }
        ledger.state = state;
        self.retained.push_back(effects);
        let excess = self.retained.len().saturating_sub(FEED_RETENTION_BLOCKS as usize);
        let (_, release_time) = measure_processor_time(|| drop(self.retained.drain(..excess)));
        let oldest = self.retained[0].get_states()[0];
        self.merge_times.push(measure_processor_time(|| oldest.merge_changes().unwrap()).1);
        [time, release_time]
    }

    fn list_renewals(&self) -> Vec<(PublicKey, Body)> {
        let leases = self.queues.iter().map(|&(lease, _)| lease);
        leases.map(|lease| (EXECUTOR, self.ledger.create_commit(lease, vec![]))).collect()
    }

    fn start_matches(&mut self, match_indexes: &[usize]) {
        let times = match_indexes.chunks(750).map(|chunk| {
            let mut requests = self.list_renewals();
            requests.extend(chunk.iter().map(|&index| self.create_start(index)));
            self.run_block(requests)[0]
        });
        print_times("block of 750 delegates", times.collect());
        let copied_bytes = self.ledger.state.get_copied_bytes() / match_indexes.len() as u64;
        println!("copied per delegate: {copied_bytes} B");
        let mut numbers: Vec<_> = (1..=match_indexes.len() as u64).map(DelegationNumber).collect();
        numbers.shuffle(&mut self.random);
        for number in numbers {
            let lease = self.ledger.find_info(number).unwrap().assignment.lease;
            self.queues[lease.0 as usize - 1].1.push_back(number);
        }
    }

    fn create_hot_checkpoint(&mut self, number: DelegationNumber) -> Checkpoint {
        let CommittedState { sequence, records: base, .. } =
            self.ledger.find_checkpoint(number).unwrap();
        let mut records = RecordSet::clone(&base);
        for index in 0..MATCH_RECORDS as RecordIndex {
            self.random.fill(&mut records.get_value_mut(index).unwrap()[8..20]);
        }
        let rank = HolderRank { delegation: number, epoch: 0 };
        let new_epochs = (sequence == 0).then(|| (vec![0], rank));
        let slots = vec![SlotUpdate { slot: 0, count: (sequence + 1).0, new_epochs }];
        Checkpoint { slots, ..create_checkpoint(number, sequence, (&base, &records), None) }
    }

    fn commit_checkpoints(&mut self, label: &str, block_count: usize) {
        let mut times = (Vec::new(), Vec::new());
        for block_index in 0..block_count {
            let mut requests = Vec::new();
            let commit_count = BLOCK_CHECKPOINTS / COMMIT_CHECKPOINTS;
            for commit_index in block_index * commit_count..(block_index + 1) * commit_count {
                let queue_index = commit_index % self.queues.len();
                let (lease, queue) = &mut self.queues[queue_index];
                queue.rotate_left(COMMIT_CHECKPOINTS);
                let (lease, numbers) =
                    (*lease, Vec::from_iter(queue.range(..COMMIT_CHECKPOINTS).copied()));
                let checkpoints =
                    numbers.into_iter().map(|number| self.create_hot_checkpoint(number)).collect();
                requests.push((EXECUTOR, self.ledger.create_commit(lease, checkpoints)));
            }
            let [execution, release] = self.run_block(requests);
            times.extend([(execution, release)]);
        }
        let write_count = self.retained.back().unwrap().get_write_count();
        print_times(&format!("block of 5000 checkpoints, {write_count} writes, {label}"), times.0);
        print_times("dropping a retained block", times.1);
    }

    /// Each block starts matches, and hands back those of the previous block with changed records.
    fn replace_matches(&mut self, match_indexes: &[usize]) {
        let (mut started, mut times) = (Vec::<Assignment>::new(), Vec::new());
        for chunk in match_indexes.chunks_exact(BLOCK_STARTS).take(100) {
            let mut requests = Vec::new();
            for lease in Vec::from_iter(self.queues.iter().map(|&(lease, _)| lease)) {
                let ended = started.iter().filter(|assignment| assignment.lease == lease);
                let checkpoints = Vec::from_iter(ended.map(|assignment| Checkpoint {
                    ending: create_finish("winner"),
                    ..self.create_hot_checkpoint(assignment.number)
                }));
                requests.push((EXECUTOR, self.ledger.create_commit(lease, checkpoints)));
            }
            requests.extend(chunk.iter().map(|&index| self.create_start(index)));
            times.push(self.run_block(requests)[0]);
            let transactions = self.retained.back().unwrap().get_transactions().iter();
            started = Vec::from_iter(transactions.filter_map(|included| {
                let Ok(Effect::Delegated { assignment, .. }) = included.receipt.result else {
                    return None;
                };
                Some(assignment)
            }));
            assert_eq!(started.len(), BLOCK_STARTS);
        }
        let times = times.split_off(times.len() / 2);
        let merge_times = self.merge_times.split_off(self.merge_times.len() - times.len());
        print_times("merge of a block, on another thread in a node", merge_times);
        print_times(&format!("block of {BLOCK_STARTS} delegates and hand-backs"), times);
    }

    fn list_records(&mut self) {
        let times = (0..2000).map(|_| {
            let after = format_key(self.random.random_range(0..self.record_indexes.len()));
            let mut listing = Listing::new("record/", Some(&after), 1000).unwrap();
            let scan_page = || listing.scan_slice(&self.ledger.state, Viewer::Anonymous).unwrap();
            measure_duration(scan_page).1
        });
        print_times("listing of 1000 records", times.collect());
    }

    fn read_records(&mut self, label: &str, match_indexes: &[usize], key_count: usize) {
        let times = (0..100_000).map(|_| {
            let index = match_indexes[self.random.random_range(0..match_indexes.len())];
            let keys = self.list_match_keys(index);
            let query = Query::Records(KeyList::new(&keys[..key_count]).unwrap());
            measure_duration(|| drop(black_box(self.ledger.answer_query(query)))).1
        });
        print_times(&format!("read of {key_count} {label} keys"), times.collect());
    }

    fn revert_and_resume(&mut self) {
        let (lease, numbers) = self.queues.pop().unwrap();
        while self.ledger.state.list_due_expiries(0).is_empty() {
            self.run_block(self.list_renewals());
        }
        let [time, _] =
            self.run_block(vec![(PublicKey([0; 32]), Body::Expire(Expiry::Lease(lease)))]);
        println!("revert {} delegations: {time:.2?}", numbers.len());
        let numbers = Vec::from(numbers);
        let resumes = numbers.chunks(1000).map(|chunk| (OWNER, create_resume(chunk)));
        let [time, _] = self.run_block(resumes.collect());
        println!("resume them: {time:.2?}");
    }

    fn save_and_load(self) {
        let (mut file, hash) = (tempfile::tempfile().unwrap(), self.ledger.state.get_hash());
        let ((), time) = measure_duration(|| self.ledger.state.write_snapshot(&file).unwrap());
        println!("write a snapshot of {} MiB: {time:.2?}", file.stream_position().unwrap() >> 20);
        file.rewind().unwrap();
        let (state, time) = measure_duration(|| State::read_snapshot(&file).unwrap());
        assert_eq!(state.get_hash(), hash);
        println!("read the snapshot: {time:.2?}");
    }
}

fn main() {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse().ok());
    let record_count = numbers.next().unwrap_or(20_000_000);
    let match_count = numbers.next().unwrap_or(100_000);
    let mut random = SmallRng::seed_from_u64(1);
    let mut ledger = Ledger::from_state(import_records(record_count, &mut random));
    print_memory("after the import");
    let leases = (1..=match_count as u64 / 5000).map(LeaseId);
    let register = |lease| (EXECUTOR, create_register(&format!("executor-{lease}"), 100_000));
    ledger.submit_all(leases.clone().map(register).collect());
    let queues = leases.map(|lease| (lease, VecDeque::new())).collect();
    let mut match_indexes: Vec<_> = (0..record_count / MATCH_RECORDS).collect();
    match_indexes.shuffle(&mut random);
    let (delegated, plain) = match_indexes.split_at(match_count);
    let (replaced, plain) = plain.split_at(plain.len() / 2);
    let mut record_indexes = Vec::from_iter(0..record_count as u32);
    if std::env::args().any(|argument| argument == "scattered") {
        record_indexes.shuffle(&mut random);
    }
    let mut bench = Bench {
        ledger,
        merge_times: Vec::new(),
        retained: VecDeque::new(),
        random,
        queues,
        record_indexes,
    };
    bench.start_matches(delegated);
    // The heap grows until the retention window is full, and a first touch of memory is slow.
    bench.commit_checkpoints("growing heap", 60);
    bench.commit_checkpoints("steady state", 60);
    print_memory("with delegations and retained blocks");
    bench.replace_matches(replaced);
    print_memory("after the hand-backs");
    bench.list_records();
    for key_count in [1, MATCH_RECORDS] {
        bench.read_records("delegated", delegated, key_count);
        bench.read_records("plain", plain, key_count);
    }
    bench.revert_and_resume();
    bench.revert_and_resume();
    bench.save_and_load();
}
