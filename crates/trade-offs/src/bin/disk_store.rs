//! The workload of the `ledger-state` benchmark on records in fjall.
//!
//! Only the record path is built: values, locks, and one value per delegation's checkpoint. It has
//! no receipts, permissions, state hash or speculative blocks, and does not sync, all of which
//! favors it.

use std::path::Path;
use std::time::{Duration, Instant};

use fjall::{Database, Keyspace, KeyspaceCreateOptions, Readable};
use leasehold_protocol::wire::{decode_value, encode_value};
use leasehold_protocol::{DeltaEncoder, RecordSet, apply_delta};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RECORD_COUNT: usize = 20_000_000;
const MATCH_COUNT: usize = 100_000;
const MATCH_RECORDS: usize = 50;
const CACHE_BYTES: u64 = 1 << 30;
const LOCK_BYTES: usize = 8;

/// The records of a delegation and their versions.
type Contents = (RecordSet, Vec<u64>);

struct Store {
    database: Database,
    records: Keyspace,
    checkpoints: Keyspace,
}

fn format_key(index: usize) -> String {
    format!("record/{index:010}")
}

fn list_match_keys(match_index: usize) -> Vec<String> {
    (0..MATCH_RECORDS).map(|index| format_key(match_index * MATCH_RECORDS + index)).collect()
}

fn measure(run: impl FnOnce()) -> Duration {
    let start = Instant::now();
    run();
    start.elapsed()
}

fn print_times(label: &str, mut times: Vec<Duration>) {
    times.sort();
    let [median, p99, max] = [50, 99, 100].map(|rank| times[(times.len() - 1) * rank / 100]);
    println!("{label}: median {median:.2?}, p99 {p99:.2?}, max {max:.2?}");
}

impl Store {
    fn open(path: &Path) -> Self {
        let database = Database::builder(path).cache_size(CACHE_BYTES).open().unwrap();
        let [records, checkpoints] = ["records", "checkpoints"]
            .map(|name| database.keyspace(name, KeyspaceCreateOptions::default).unwrap());
        Self { database, records, checkpoints }
    }

    fn import_records(&self, random: &mut SmallRng) {
        let mut ingestion = self.records.start_ingestion().unwrap();
        for index in 0..RECORD_COUNT {
            let mut entry = [0_u8; 72];
            random.fill(&mut entry[8..]);
            ingestion.write(format_key(index), &entry[..]).unwrap();
        }
        ingestion.finish().unwrap();
    }

    fn delegate_matches(&self, matches: &[(usize, Vec<String>)]) {
        let mut batch = self.database.batch();
        for (number, keys) in matches {
            let mut values = RecordSet::default();
            for key in keys {
                values.push_value(Some(&self.records.get(key).unwrap().unwrap()[8..]));
                batch.insert(&self.records, key, number.to_be_bytes());
            }
            let contents: Contents = (values, vec![0; MATCH_RECORDS]);
            batch.insert(&self.checkpoints, number.to_be_bytes(), encode_value(&contents));
        }
        batch.commit().unwrap();
    }

    fn commit_checkpoints(&self, height: u64, numbers: &[usize], delta: &[u8]) {
        let apply = |number: &usize| {
            let stored = self.checkpoints.get(number.to_be_bytes()).unwrap().unwrap();
            let (base, mut versions): Contents = decode_value(&stored).unwrap();
            let (records, changed) = apply_delta(&base, delta).unwrap();
            std::hint::black_box(records.compute_checksum());
            changed.iter().for_each(|&index| versions[usize::from(index)] = height << 24);
            encode_value(&(records, versions))
        };
        let mut batch = self.database.batch();
        for (number, value) in numbers.iter().zip(numbers.par_iter().map(apply).collect::<Vec<_>>())
        {
            batch.insert(&self.checkpoints, number.to_be_bytes(), value);
        }
        batch.commit().unwrap();
    }

    /// As in memory, the keys of one delegation cost one lookup of their lock.
    fn read_records(&self, keys: &[String]) -> RecordSet {
        let snapshot = self.database.snapshot();
        let get_entry = |key| snapshot.get(&self.records, key).unwrap().unwrap();
        let first = get_entry(&keys[0]);
        if first.len() == LOCK_BYTES {
            let stored = snapshot.get(&self.checkpoints, first).unwrap().unwrap();
            return decode_value::<Contents>(&stored).unwrap().0;
        }
        [first].into_iter().chain(keys[1..].iter().map(get_entry)).map(Some).collect()
    }
}

fn main() {
    rayon::ThreadPoolBuilder::new().num_threads(8).build_global().unwrap();
    let (directory, mut random) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(1));
    let store = Store::open(directory.path());
    println!("import: {:.2?}", measure(|| store.import_records(&mut random)));
    let mut match_indexes: Vec<_> = (0..RECORD_COUNT / MATCH_RECORDS).collect();
    match_indexes.shuffle(&mut random);
    let (delegated, plain) = match_indexes.split_at(MATCH_COUNT);
    let times = delegated.chunks(750).map(|chunk| {
        let matches: Vec<_> = chunk.iter().map(|&index| (index, list_match_keys(index))).collect();
        measure(|| store.delegate_matches(&matches))
    });
    print_times("block of 750 delegates", times.collect());

    let base: RecordSet = [Some([0_u8; 64]); MATCH_RECORDS].into_iter().collect();
    let times = (0..60).zip(delegated.chunks(5000).cycle()).map(|(height, numbers)| {
        let (mut records, mut delta) = (base.clone(), Vec::new());
        (0..MATCH_RECORDS as u16)
            .for_each(|i| random.fill(&mut records.get_value_mut(i).unwrap()[8..20]));
        DeltaEncoder::default().encode_delta(&base, &records, &mut delta);
        let time = measure(|| store.commit_checkpoints(height, numbers, &delta));
        std::thread::sleep(Duration::from_millis(400).saturating_sub(time));
        time
    });
    print_times("block of 5000 checkpoints, paced", times.collect());

    for key_count in [1, MATCH_RECORDS] {
        for (label, indexes) in [("delegated", delegated), ("plain", plain)] {
            let times = (0..20_000).map(|_| {
                let keys = list_match_keys(indexes[random.random_range(0..indexes.len())]);
                measure(|| assert!(store.read_records(&keys[..key_count]).len() >= key_count))
            });
            print_times(&format!("read of {key_count} {label} keys"), times.collect());
        }
    }
    for (file, field) in [("status", "VmRSS"), ("io", "write_bytes")] {
        let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap_or_default();
        println!("{}", text.lines().find(|line| line.starts_with(field)).unwrap_or_default());
    }
    println!("disk: {} MiB", store.database.disk_space().unwrap() >> 20);
    drop(store);
    let start = Instant::now();
    let _store = Store::open(directory.path());
    println!("reopen: {:.2?}", start.elapsed());
}
