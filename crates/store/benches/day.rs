//! One node's state machine on the real store, through a simulated day of matches:
//! `cargo bench --workspace --bench day -- [RECORDS [MATCHES [LIFETIME_S [MATCH_RECORDS [HOURS]]]]]`.
//!
//! It runs as fast as it can, with a leader's quota checks, and without checkpoints, which never
//! reach the store. The store is in `TMPDIR`.

#[allow(dead_code, unused_imports, unused_macros)]
#[path = "../../ledger-state/tests/state_machine/fixture.rs"]
mod fixture;

use std::collections::VecDeque;
use std::fs::{self, File};
use std::hint::black_box;
use std::io::{self, BufReader, BufWriter, Cursor, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use fixture::*;
use leasehold_ledger_state::{State, StoreId, count_uncached_reads};
use leasehold_os::read_thread_clock;
use leasehold_store::StoreDirectory;
use rustix::fs::{Advice, fadvise};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HOUR_BLOCKS: u64 = 9000;
const LEASE_MATCH_COUNT: u64 = 5000;
/// As on a node.
const PREFETCH_THREAD_COUNT: usize = 32;
const MAX_SET_COUNT: usize = 400;
/// 1,400 a second.
const BLOCK_START_COUNT: u64 = 560;
const COLD_BLOCK_COUNT: u64 = 20;
/// A longer stream would have the same rate.
const MAX_STREAM_BYTES: u64 = 3 << 30;
const READ_COUNT: u64 = 200_000;
/// A prime, so its multiples visit every record once before any repeats.
const RECORD_STRIDE: u128 = 2_305_843_009_213_693_951;

fn format_key(index: u64) -> String {
    format!("item/{index:015}")
}

/// An import file that is generated as it is read, so that the disk holds only the store.
struct GeneratedImport {
    record_count: u64,
    next_index: u64,
    chunk: Cursor<Vec<u8>>,
}

impl Read for GeneratedImport {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.position() == self.chunk.get_ref().len() as u64 {
            let indexes = self.next_index..self.record_count.min(self.next_index + 10_000);
            let mut writer = import::ImportWriter::new(Vec::new())?;
            for index in indexes.clone() {
                let value = [xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()).to_le_bytes(); 8];
                writer.write_record(&format_key(index), value.as_flattened())?;
            }
            self.chunk = Cursor::new(writer.finish()?);
            // Only the first chunk keeps the file's header.
            self.chunk.set_position(if indexes.start == 0 { 0 } else { 8 });
            self.next_index = indexes.end;
        }
        self.chunk.read(buffer)
    }
}

impl Seek for GeneratedImport {
    fn seek(&mut self, _: SeekFrom) -> io::Result<u64> {
        Err(io::Error::other("a sorted import is read once"))
    }
}

/// Is full after `MAX_STREAM_BYTES`.
struct LimitedSink {
    byte_count: u64,
}

impl Write for LimitedSink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = if self.byte_count < MAX_STREAM_BYTES { bytes.len() } else { 0 };
        self.byte_count += length as u64;
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn read_process_field(file_name: &str, name: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/self/{file_name}")).unwrap();
    text.split_once(name).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

fn get_memory_mib() -> u64 {
    read_process_field("status", "RssAnon:") >> 10
}

fn evict_tables(store: &Path) {
    for item in fs::read_dir(store.join("keyspaces/1/tables")).unwrap() {
        fadvise(File::open(item.unwrap().path()).unwrap(), 0, None, Advice::DontNeed).unwrap();
    }
}

/// Returns the elapsed time, and the processor time of this thread.
fn measure_times(run: impl FnOnce()) -> [Duration; 2] {
    let (start_time, start_cpu_time) = (Instant::now(), read_thread_clock());
    run();
    [start_time.elapsed(), read_thread_clock() - start_cpu_time]
}

/// The sums since the last report.
#[derive(Default)]
struct Totals {
    block_count: u32,
    start_count: u32,
    prefetch_time: Duration,
    cleanup_prefetch_time: Duration,
    block_time: Duration,
    merge_time: Duration,
    uncached_read_count: u64,
    store_bytes: u64,
    rows_bytes: u64,
}

struct Day {
    ledger: Ledger,
    store: StoreDirectory,
    record_count: u64,
    match_record_count: u64,
    /// Each block finds none of the store in the page cache.
    is_cold: bool,
    start_count: u64,
    /// The oldest ends first.
    live_matches: VecDeque<Assignment>,
    snapshot_height: Height,
    totals: Totals,
}

impl Day {
    fn format_scattered_key(&self, position: u64) -> String {
        format_key((u128::from(position) * RECORD_STRIDE % u128::from(self.record_count)) as u64)
    }

    fn create_start(&mut self) -> (PublicKey, Body) {
        let first = self.start_count * self.match_record_count;
        let positions = first..first + self.match_record_count;
        let keys = Vec::from_iter(positions.map(|position| self.format_scattered_key(position)));
        self.start_count += 1;
        let name = format!("match/{:014x}", xxhash_rust::xxh3::xxh3_64(&first.to_le_bytes()) >> 8);
        (OWNER, Body::Delegate(create_delegate(&name, &keys)))
    }

    fn run_block(&mut self, start_count: u64, end_count: u64) {
        let ended = Vec::from_iter(self.live_matches.drain(..end_count as usize));
        let mut requests = Vec::from_iter(self.ledger.state.iterate_leases().map(|lease| {
            let own = ended.iter().filter(|assignment| assignment.lease == lease.info.id);
            let finish = |own: &Assignment| {
                self.ledger.create_update(own.number, &"x".repeat(64), create_finish("winner"))
            };
            let mut body = self.ledger.create_commit(lease.info.id, own.map(finish).collect());
            if let Body::Commit(commit) = &mut body {
                commit.intake_limit = 1 << 50;
            }
            (EXECUTOR, body)
        }));
        requests.extend((0..start_count).map(|_| self.create_start()));
        let sign = |(signer, body)| self.ledger.create_transaction(signer, body);
        let transactions = Vec::from_iter(requests.into_iter().map(sign));
        if self.is_cold {
            evict_tables(self.store.get_path());
        }
        self.prefetch_block(&transactions);
        let old_read_count = count_uncached_reads();
        self.totals.block_time += measure_times(|| {
            let mut block = self.ledger.state.begin_block();
            for signed in &transactions {
                match block.apply_transaction(signed).and_then(|receipt| receipt.result) {
                    Ok(Effect::Delegated { assignment, .. }) => {
                        self.live_matches.push_back(assignment)
                    }
                    Ok(Effect::Batch { failures }) if failures.is_empty() => {}
                    Ok(Effect::Done) => {}
                    result => panic!("block {} has the result {result:?}", block.get_height()),
                }
            }
            self.ledger.state = block.finish(0).0;
        })[1];
        self.totals.uncached_read_count += count_uncached_reads() - old_read_count;
        self.totals.block_count += 1;
        self.totals.start_count += start_count as u32;
        let (set_count, set_bytes) = self.ledger.state.measure_change_sets(self.snapshot_height);
        let is_due =
            set_count >= MAX_SET_COUNT || set_bytes >= self.ledger.state.get_snapshot_set_bytes();
        // A node writes no snapshot before the last one is its restart point.
        if is_due && self.ledger.get_height() >= self.snapshot_height + FEED_RETENTION_BLOCKS {
            self.write_restart_point();
        }
    }

    fn prefetch_block(&mut self, transactions: &[SignedTransaction]) {
        let state = &self.ledger.state;
        self.totals.prefetch_time += measure_times(|| {
            let parts = state.list_reads(transactions).split_reads(64);
            // A small block does not repay the start of threads.
            let mut chunks = parts.chunks(parts.len().div_ceil(PREFETCH_THREAD_COUNT).max(4));
            let prefetch =
                |parts: &[_]| parts.iter().for_each(|part| _ = state.prefetch_reads(part));
            thread::scope(|scope| {
                let own_chunk = chunks.next();
                chunks.for_each(|parts| _ = scope.spawn(move || prefetch(parts)));
                own_chunk.map(prefetch);
            });
        })[0];
        if state.has_cleanup_reads() {
            self.totals.cleanup_prefetch_time += measure_times(|| state.prefetch_cleanup())[0];
        }
    }

    fn write_restart_point(&mut self) {
        let (state, file) = (
            &self.ledger.state,
            File::create(self.store.get_path().with_extension("rows")).unwrap(),
        );
        state.write_rows(StoreId(1), BufWriter::new(&file)).unwrap();
        self.totals.rows_bytes += file.metadata().unwrap().len();
        let old_bytes = read_process_field("io", "wchar:");
        self.totals.merge_time += measure_times(|| state.merge_changes().unwrap())[0];
        self.totals.store_bytes += read_process_field("io", "wchar:") - old_bytes;
        self.snapshot_height = state.get_height();
    }

    fn print_totals(&mut self, label: &str) {
        let (totals, usage) =
            (std::mem::take(&mut self.totals), self.ledger.state.get_chain_quota().usage);
        let to_rate = |count: u64| count as f64 / (BLOCK_TIME * totals.block_count).as_secs_f64();
        println!(
            "{label}: {:.0} starts/s, memory {} MiB, charged {} MiB of which {} in memory, store {} MiB; \
             per block: {:.2?} of execution, {:.2?} and {:.2?} of prefetching for transactions and \
             cleanup, {:.2?} of merging; {} uncached reads; writes {:.1} MB/s to the store and {:.1} MB/s of rows",
            to_rate(totals.start_count.into()),
            get_memory_mib(),
            usage.get_total_bytes() >> 20,
            usage.get_memory_bytes() >> 20,
            self.store.count_bytes() >> 20,
            totals.block_time / totals.block_count,
            totals.prefetch_time / totals.block_count,
            totals.cleanup_prefetch_time / totals.block_count,
            totals.merge_time / totals.block_count,
            totals.uncached_read_count,
            to_rate(totals.store_bytes) / 1e6,
            to_rate(totals.rows_bytes) / 1e6,
        );
    }

    fn measure_reads(&self, label: &str, positions: std::ops::Range<u64>, is_cold: bool) {
        let mut cpu_time = Duration::ZERO;
        for index in 0..READ_COUNT {
            if is_cold && index % 5000 == 0 {
                evict_tables(self.store.get_path());
            }
            let offset = xxhash_rust::xxh3::xxh3_64_with_seed(label.as_bytes(), index);
            let position = positions.start + offset % (positions.end - positions.start);
            let query =
                Query::Records(KeyList::new([self.format_scattered_key(position)]).unwrap());
            cpu_time += measure_times(|| drop(black_box(self.ledger.answer_query(query))))[1];
        }
        println!("{label}: {:.0} per core-second", READ_COUNT as f64 / cpu_time.as_secs_f64());
    }

    /// Times the loading of a restart point without its log, and the sender of a transfer and a backup.
    fn measure_restart_and_streams(mut self) {
        self.write_restart_point();
        let Self { ledger, store, .. } = self;
        let expected_hash = ledger.state.get_hash();
        drop(ledger);
        evict_tables(store.get_path());
        let start_time = Instant::now();
        let rows = BufReader::new(File::open(store.get_path().with_extension("rows")).unwrap());
        let state = State::read_rows(rows, |_| store.open_store()).unwrap();
        assert_eq!(state.get_hash(), expected_hash);
        println!("loading the restart point, cold: {:.2?}", start_time.elapsed());
        for label in ["cold", "warm"] {
            let mut output = LimitedSink { byte_count: 0 };
            let [time, _] = measure_times(|| {
                let result = state.write_snapshot(&mut output);
                assert!(result.is_ok() || output.byte_count >= MAX_STREAM_BYTES, "{result:?}");
            });
            let megabytes = output.byte_count as f64 / 1e6;
            println!("streaming a backup, {label}: {:.0} MB/s", megabytes / time.as_secs_f64());
        }
    }
}

fn main() {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<f64>().ok());
    let [record_count, match_count, lifetime_s, match_record_count, hours] =
        [20e6, 200e3, 1050.0, 50.0, 26.0].map(|default| numbers.next().unwrap_or(default));
    let [record_count, match_count, match_record_count] =
        [record_count, match_count, match_record_count].map(|number| number as u64);
    let live_record_count = match_count * match_record_count;
    assert!(live_record_count < record_count / 10 * 9, "RECORDS leaves too few records free");

    let create_import =
        || GeneratedImport { record_count, next_index: 0, chunk: Cursor::default() };
    let import_hash = import::compute_hash(create_import()).ok();
    let genesis = Genesis { import_hash, ..create_genesis(Parameters::default()) };
    let (directory, start_time) = (tempfile::tempdir().unwrap(), Instant::now());
    let store = StoreDirectory::new(StoreId(1), directory.path().join("store"));
    let (mut import, scratch) = (create_import(), Cursor::new(Vec::new()));
    let state = State::import_genesis(&genesis, Some(&mut import), scratch, |pages| {
        store.create_store(pages)
    });
    let mut ledger = Ledger::from_state(state.unwrap());
    println!("import: {:.1?}, memory {} MiB", start_time.elapsed(), get_memory_mib());

    let mut block = ledger.state.begin_block();
    for index in 0..match_count.div_ceil(LEASE_MATCH_COUNT) {
        let body = create_register(&format!("executor-{index}"), 100_000);
        block.apply_transaction(&ledger.create_transaction(EXECUTOR, body)).unwrap();
    }
    ledger.state = block.finish(0).0;
    // An old state would keep the first version of the store.
    ledger.parent = ledger.state.to_empty();
    let mut day = Day {
        ledger,
        store,
        record_count,
        match_record_count,
        is_cold: false,
        start_count: 0,
        live_matches: VecDeque::new(),
        snapshot_height: Height(0),
        totals: Totals::default(),
    };
    while day.start_count < match_count {
        day.run_block((match_count - day.start_count).min(BLOCK_START_COUNT), 0);
    }
    day.print_totals("start");
    let count_ends = |blocks| {
        (blocks as f64 * BLOCK_TIME.as_secs_f64() * match_count as f64 / lifetime_s) as u64
    };
    let block_count = (hours * HOUR_BLOCKS as f64) as u64;
    for block in 1..=block_count {
        let end_count = count_ends(block) - count_ends(block - 1);
        day.run_block(end_count, end_count);
        if block % block_count.div_ceil(4).min(HOUR_BLOCKS) == 0 || block == block_count {
            day.print_totals(&format!("hour {:.2}", block as f64 / HOUR_BLOCKS as f64));
        }
    }
    let end = day.start_count * match_record_count;
    day.measure_reads("reads of live matches", end - live_record_count..end, false);
    let free_positions = end..end + record_count - live_record_count;
    day.measure_reads("reads from the store, warm", free_positions.clone(), false);
    day.measure_reads("reads from the store, cold", free_positions, true);
    day.is_cold = true;
    let end_count = BLOCK_START_COUNT.min(match_count);
    (0..COLD_BLOCK_COUNT).for_each(|_| day.run_block(end_count, end_count));
    day.print_totals("cold");
    day.measure_restart_and_streams();
}
