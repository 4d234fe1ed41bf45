//! The store on real files, under the state machine and under faults.

#[allow(dead_code, unused_imports, unused_macros)]
#[path = "../../ledger-state/tests/state_machine/fixture.rs"]
mod fixture;

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use fixture::*;
use leasehold_ledger_state::{
    Listing, Page, RecordStore, SharedPage, State, StoreChange, StoreId, Viewer,
    is_corrupt_snapshot, receive_transfer,
};
use leasehold_store::{DiskStore, StoreDirectory, count_directory_bytes};

type Entries = BTreeMap<Vec<u8>, Vec<u8>>;

const CACHE_BYTES: u64 = 1 << 20;
/// Makes `write_batches_in_child_process` write to that directory.
const DIRECTORY_VARIABLE: &str = "LEASEHOLD_TEST_STORE";
const FLIPS_PER_FILE: usize = 100;
const CHILD_KEY_COUNT: u64 = 6000;

/// Batch `height` changes a third of the keys, of which it deletes some.
fn list_changes(height: u64, key_count: u64) -> impl Iterator<Item = (Vec<u8>, Option<Vec<u8>>)> {
    (height % 3..key_count).step_by(3).map(move |index| {
        let value = format!("{height:040}/{index:040}").into_bytes();
        (
            format!("key/{index:06}").into_bytes(),
            (!(index + height).is_multiple_of(7)).then_some(value),
        )
    })
}

fn compute_entries(height: u64, key_count: u64) -> Entries {
    let changes =
        (height.saturating_sub(2)..=height).flat_map(|height| list_changes(height, key_count));
    changes.filter_map(|(key, value)| Some((key, value?))).collect()
}

fn create_store(directory: &Path, key_count: u64) -> io::Result<DiskStore> {
    let entries = compute_entries(0, key_count).into_iter();
    let mut pages = entries.map(|(key, value)| Ok(Page::from_entry(&key, &value).into()));
    DiskStore::create(directory, CACHE_BYTES, Height(0), &mut pages)
}

fn write_batch(
    store: &dyn RecordStore,
    height: u64,
    key_count: u64,
) -> io::Result<Arc<dyn RecordStore>> {
    let mut changes = list_changes(height, key_count)
        .map(|(key, value)| StoreChange::new(&key, value.as_deref()));
    store.write_batch(Height(height), &mut changes)
}

fn write_batches(directory: &Path, last_height: u64, key_count: u64) {
    let store: Arc<dyn RecordStore> = Arc::new(create_store(directory, key_count).unwrap());
    (1..=last_height).fold(store, |store, height| write_batch(&*store, height, key_count).unwrap());
}

/// Reads every key by a scan and by a lookup.
fn read_entries(store: &dyn RecordStore, key_count: u64) -> io::Result<Entries> {
    let list_entries = |pages: &[SharedPage]| {
        let entries =
            pages.iter().flat_map(|page| (0..page.len()).map(|index| page.get_entry(index)));
        Vec::from_iter(entries.map(|(key, value)| (key.to_vec(), value.to_vec())))
    };
    let (mut scanned, mut start) = (Vec::new(), Vec::new());
    while let pages = store.read_pages(&start, 3)?
        && let Some(last) = pages.last()
    {
        assert!(pages.len() <= 3);
        start = [last.get_last_key(), &[0]].concat();
        scanned.extend(list_entries(&pages));
    }
    let pages = (0..key_count).map(|index| store.find_page(format!("key/{index:06}").as_bytes()));
    assert!(
        list_entries(&pages.collect::<io::Result<Vec<_>>>()?) == scanned,
        "lookups differ from the scan"
    );
    Ok(Entries::from_iter(scanned))
}

/// Returns the store's height, whose entries it must have.
fn verify_store(directory: &Path, key_count: u64) -> io::Result<u64> {
    let store = DiskStore::open(directory, CACHE_BYTES)?;
    let Height(height) = store.get_height();
    assert!(
        read_entries(&store, key_count)? == compute_entries(height, key_count),
        "wrong entries at height {height}"
    );
    Ok(height)
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

fn create_directory() -> (tempfile::TempDir, PathBuf) {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("records");
    (parent, directory)
}

/// Creates or opens the store, and prints each height once it is synced, until a batch fails.
#[test]
#[ignore = "other tests run it as their child process"]
fn write_batches_in_child_process() -> io::Result<()> {
    let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE).map(PathBuf::from) else {
        return Ok(());
    };
    println!("started");
    let store = match DiskStore::open(&directory, CACHE_BYTES) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            create_store(&directory, CHILD_KEY_COUNT)?
        }
        result => result?,
    };
    let (first_height, mut store): (_, Arc<dyn RecordStore>) =
        (store.get_height().0, Arc::new(store));
    for height in first_height..first_height + 200 {
        println!("height {height}");
        store = write_batch(&*store, height + 1, CHILD_KEY_COUNT)?;
    }
    Ok(())
}

fn create_child_command(directory: &Path, shell_setup: &str) -> Command {
    let mut command = Command::new("sh");
    let script =
        format!("{shell_setup} exec \"$0\" --ignored --nocapture write_batches_in_child_process");
    command
        .arg("-c")
        .arg(script)
        .arg(std::env::current_exe().unwrap())
        .env(DIRECTORY_VARIABLE, directory);
    command
}

fn parse_height(line: &str) -> Option<u64> {
    line.strip_prefix("height ")?.parse().ok()
}

#[test]
fn each_version_keeps_its_entries_through_later_batches_and_compactions() {
    let (_parent, directory) = create_directory();
    let mut versions: Vec<Arc<dyn RecordStore>> =
        vec![Arc::new(create_store(&directory, 600).unwrap())];
    for height in 1..=20 {
        versions.push(write_batch(&*versions[height as usize - 1], height, 600).unwrap());
    }
    for (height, version) in (0..).zip(&versions) {
        assert_eq!(read_entries(&**version, 600).unwrap(), compute_entries(height, 600));
    }
    drop(versions);
    assert_eq!(verify_store(&directory, 600).unwrap(), 20);
}

#[test]
fn frees_the_files_of_dropped_versions_while_an_older_one_is_in_use() {
    let (_parent, directory) = create_directory();
    let mut store: Arc<dyn RecordStore> = Arc::new(create_store(&directory, 3000).unwrap());
    let first = store.clone();
    let sizes = Vec::from_iter((1..=60).map(|height| {
        store = write_batch(&*store, height, 3000).unwrap();
        let files = list_files(&directory.join("keyspaces"));
        files.iter().map(|path| path.metadata().unwrap().len()).sum::<u64>()
    }));
    assert!(
        sizes[40..].iter().max().unwrap() * 4 < sizes[..20].iter().max().unwrap() * 5,
        "{sizes:?}"
    );
    assert_eq!(read_entries(&*first, 3000).unwrap(), compute_entries(0, 3000));
}

/// The values are in the last level, which fjall's own compactions of small batches never reach.
#[test]
fn frees_deleted_values_that_it_finds_at_an_open() {
    const KEY_COUNT: u64 = 6400;
    let (_parent, directory) = create_directory();
    let format_key = |index: u64| format!("key/{index:06}").into_bytes();
    let create_value = |index: u64| vec![index as u8; 64_000];
    let create_page = |index| Ok(Page::from_entry(&format_key(index), &create_value(index)).into());
    let mut pages = (0..KEY_COUNT).map(create_page);
    let store = DiskStore::create(&directory, CACHE_BYTES, Height(0), &mut pages).unwrap();
    drop(store);
    let database = fjall::Database::builder(&directory).worker_threads_unchecked(0).open().unwrap();
    let keyspace = database.keyspace("records", Default::default).unwrap();
    let mut ingestion = keyspace.start_ingestion().unwrap();
    for index in (0..KEY_COUNT).filter(|index| index % 20 != 0) {
        ingestion.write_tombstone(format_key(index)).unwrap();
    }
    ingestion.finish().unwrap();
    drop((keyspace, database));

    let mut store: Arc<dyn RecordStore> =
        Arc::new(DiskStore::open(&directory, CACHE_BYTES).unwrap());
    let (start_time, mut expected) = (Instant::now(), Entries::new());
    for height in 1.. {
        if count_directory_bytes(&directory) < 100_000_000 {
            break;
        }
        assert!(start_time.elapsed() < Duration::from_secs(120), "the deleted values remain");
        // These batches are concurrent with the compaction.
        let (key, value) = (format_key(height % 300 * 20), height.to_le_bytes().to_vec());
        let mut changes = [StoreChange::new(&key, Some(&value))].into_iter();
        store = store.write_batch(Height(height), &mut changes).unwrap();
        expected.insert(key, value);
    }
    for index in (0..KEY_COUNT).step_by(20) {
        expected.entry(format_key(index)).or_insert_with(|| create_value(index));
    }
    assert!(read_entries(&*store, KEY_COUNT).unwrap() == expected);
}

#[test]
fn an_old_state_retains_too_many_files_once_small_batches_have_replaced_a_gibibyte() {
    let (_parent, directory) = create_directory();
    let create_page = |index: u32| Ok(Page::from_entry(&index.to_be_bytes(), &[0; 60_000]).into());
    let store =
        DiskStore::create(&directory, CACHE_BYTES, Height(0), &mut (0..2000).map(create_page));
    let mut store: Arc<dyn RecordStore> = Arc::new(store.unwrap());
    let state = Ledger::new().state;
    let (first_state, mut versions) = (state.with_record_store(store.clone()), Vec::new());
    while !state.with_record_store(store.clone()).retains_too_many_files(&first_state) {
        assert!(count_directory_bytes(&directory) < 1_500_000_000);
        versions.push(store.clone());
        let mut changes = [StoreChange::new(&[0; 4], Some(b"value"))].into_iter();
        store = store.write_batch(Height(versions.len() as u64), &mut changes).unwrap();
    }
    assert!(count_directory_bytes(&directory) > 1 << 30);
}

#[test]
fn refuses_misuse_and_keeps_its_entries() {
    let (_parent, directory) = create_directory();
    let get_kind = |result: io::Result<DiskStore>| result.err().unwrap().kind();
    let mut pages =
        [Ok(Page::from_entry(b"a", b"1").into()), Err(ErrorKind::UnexpectedEof.into())].into_iter();
    assert_eq!(
        get_kind(DiskStore::create(&directory, CACHE_BYTES, Height(0), &mut pages)),
        ErrorKind::UnexpectedEof
    );
    assert_eq!(get_kind(DiskStore::open(&directory, CACHE_BYTES)), ErrorKind::NotFound);
    let first = create_store(&directory, 60).unwrap();
    assert_eq!(get_kind(create_store(&directory, 6)), ErrorKind::AlreadyExists);
    assert_eq!(get_kind(DiskStore::open(&directory, CACHE_BYTES)), ErrorKind::ResourceBusy);
    let second = write_batch(&first, 1, 60).unwrap();
    for (store, height) in [(&first as &dyn RecordStore, 2), (&*second, 0)] {
        assert_eq!(write_batch(store, height, 60).err().unwrap().kind(), ErrorKind::InvalidInput);
    }
    for key in [&[][..], &[0xff]] {
        assert!(second.find_page(key).unwrap().is_empty());
    }
    assert!(second.read_pages(&[0xff, 0], 1).unwrap().is_empty());
    drop((first, second));

    for keys in [[&b"a"[..], &[0xff]], [b"", b"a"], [b"b", b"a"]] {
        let store = DiskStore::open(&directory, CACHE_BYTES).unwrap();
        let mut changes = keys.into_iter().map(|key| StoreChange::new(key, Some(b"value")));
        let error = store.write_batch(Height(2), &mut changes).err().unwrap();
        assert_eq!(error.kind(), ErrorKind::InvalidInput, "{error}");
        assert!(write_batch(&store, 2, 60).is_err());
    }
    assert_eq!(verify_store(&directory, 60).unwrap(), 1);
}

#[test]
fn has_one_whole_height_after_a_kill_during_its_creation_a_batch_or_a_compaction() {
    let (_parent, directory) = create_directory();
    let mut synced_height = None;
    for round in 0..40 {
        let mut child =
            create_child_command(&directory, "").stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        // The first rounds kill the creation, and the others follow some batches.
        let line_count = if round < 10 { 1 } else { 3 + round % 4 };
        let is_progress = |line: &String| line == "started" || parse_height(line).is_some();
        let mut output = Vec::from_iter(lines.by_ref().filter(is_progress).take(line_count));
        assert_eq!(output.len(), line_count, "the child process stopped: {output:?}");
        thread::sleep(Duration::from_micros(round as u64 % 10 * 900));
        child.kill().unwrap();
        child.wait().unwrap();
        output.extend(lines);
        synced_height = output.iter().filter_map(|line| parse_height(line)).max().or(synced_height);
        match verify_store(&directory, CHILD_KEY_COUNT) {
            Ok(height) => {
                let min_height = synced_height.replace(height).unwrap_or(0);
                assert!(
                    (min_height..=min_height + 1).contains(&height),
                    "{height} after {min_height}"
                );
            }
            Err(error) => {
                assert!(error.kind() == ErrorKind::NotFound && synced_height.is_none(), "{error}")
            }
        }
    }
    assert!(synced_height >= Some(60), "{synced_height:?}");
}

#[test]
fn reports_a_full_disk_and_continues_from_its_last_batch() {
    // A limit on the size of files fails a write partway, as a full disk does, without root. A
    // batch has 170 KB, so the first limit fails it, and the second one a later compaction.
    for (limit_blocks, min_height) in [(200, 1), (600, 2)] {
        let (_parent, directory) = create_directory();
        write_batches(&directory, 1, CHILD_KEY_COUNT);
        let setup = format!("trap '' XFSZ; ulimit -f {limit_blocks};");
        let output = create_child_command(&directory, &setup).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            message.contains("File too large") && message.contains(directory.to_str().unwrap()),
            "{message}"
        );
        let height =
            String::from_utf8_lossy(&output.stdout).lines().filter_map(parse_height).max().unwrap();
        assert!(height >= min_height, "{height}");
        assert_eq!(verify_store(&directory, CHILD_KEY_COUNT).unwrap(), height);
        let store = DiskStore::open(&directory, CACHE_BYTES).unwrap();
        drop((write_batch(&store, height + 1, CHILD_KEY_COUNT).unwrap(), store));
        assert_eq!(verify_store(&directory, CHILD_KEY_COUNT).unwrap(), height + 1);
    }
}

#[test]
fn a_corrupt_or_missing_file_gives_an_error_and_never_another_entry_or_height() {
    const KEY_COUNT: u64 = 90;
    let (_parent, directory) = create_directory();
    write_batches(&directory, 5, KEY_COUNT);
    assert_eq!(verify_store(&directory, KEY_COUNT).unwrap(), 5);
    let files = Vec::from_iter(
        list_files(&directory).into_iter().map(|path| (fs::read(&path).unwrap(), path)),
    );
    let mut error_count = 0;
    for (contents, damaged_path) in &files {
        let flip_bit = |offset: usize| {
            let mut contents = contents.clone();
            contents[offset] ^= 1 << (offset % 8);
            (format!("a flip at {offset}"), Some(contents))
        };
        let flips = (0..contents.len()).step_by(contents.len() / FLIPS_PER_FILE + 1).map(flip_bit);
        let truncation = ("a truncation".to_owned(), Some(contents[..contents.len() / 2].to_vec()));
        for (damage, damaged_contents) in flips.chain([truncation, ("a removal".to_owned(), None)])
        {
            fs::remove_dir_all(&directory).unwrap();
            for (contents, path) in &files {
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                let contents =
                    if path == damaged_path { damaged_contents.as_ref() } else { Some(contents) };
                contents.into_iter().for_each(|contents| fs::write(path, contents).unwrap());
            }
            let context = format!("after {damage} of {}", damaged_path.display());
            match verify_store(&directory, KEY_COUNT) {
                Ok(height) => assert_eq!(height, 5, "{context}"),
                Err(error) => {
                    assert_eq!(error.kind(), ErrorKind::InvalidData, "{context}: {error}");
                    error_count += 1;
                }
            }
        }
    }
    assert!(error_count > 100, "{error_count}");
}

#[test]
fn later_batches_hide_earlier_ones_after_the_loss_of_the_empty_files() {
    let (_parent, directory) = create_directory();
    write_batches(&directory, 10, 90);
    for name in ["0.jnl", "lock"] {
        fs::remove_file(directory.join(name)).unwrap();
        let store = DiskStore::open(&directory, CACHE_BYTES).unwrap();
        let height = store.get_height().0 + 1;
        drop((write_batch(&store, height, 90).unwrap(), store));
        assert_eq!(verify_store(&directory, 90).unwrap(), height);
    }
}

#[test]
fn a_failed_read_makes_the_next_open_fail_only_if_it_fails_again() {
    let (_parent, path) = create_directory();
    write_batches(&path, 0, 600);
    let (directory, table_path) =
        (StoreDirectory::new(StoreId(7), path.clone()), path.join("keyspaces/1/tables/0"));
    let mut contents = fs::read(&table_path).unwrap();
    let mut flip_bit = || {
        contents[5000] ^= 1;
        fs::write(&table_path, &contents).unwrap();
    };
    flip_bit();
    assert!(read_entries(&*directory.open_store().unwrap(), 600).is_err());
    assert_eq!(directory.open_store().err().unwrap().kind(), ErrorKind::InvalidData);
    flip_bit();
    let entries = read_entries(&*directory.open_store().unwrap(), 600).unwrap();
    assert_eq!(entries, compute_entries(0, 600));
}

#[test]
fn a_state_on_disk_has_the_hashes_and_the_snapshots_of_one_in_memory() {
    let (_parent, directory) = create_directory();
    let mut memory = Ledger::new();
    memory.register_lease("first");
    let format_key = |index: u64| format!("key/{:03}", index * 37 % 200);
    memory.submit_all((0..100).map(|index| (OWNER, create_put(&format_key(index), "0"))).collect());
    let (height, mut memory) = (memory.get_height(), Ledger::from_state(memory.state));
    let store = DiskStore::create(
        &directory,
        CACHE_BYTES,
        height,
        &mut memory.state.iterate_record_pages().map(Ok),
    );
    let mut disk = Ledger::from_state(memory.state.with_record_store(Arc::new(store.unwrap())));
    let mut merged_state = disk.state.clone();
    for round in 0..4 {
        let keys = Vec::from_iter((round * 30..round * 30 + 40).map(format_key));
        for ledger in [&mut memory, &mut disk] {
            let assignment =
                ledger.submit_delegate(create_delegate(&format!("match-{round}"), &keys)).unwrap();
            ledger.commit_value(assignment, "won", create_finish("winner"));
            ledger
                .submit(OWNER, create_write(&[&keys[1]], &[Operation::Delete { record: 0 }]))
                .unwrap();
        }
        merged_state.merge_changes().unwrap();
        assert_eq!(disk.state.get_hash(), memory.state.get_hash());
        assert_eq!(disk.read_records(&keys), memory.read_records(&keys));
        // Loading recomputes the hash from the entries.
        let mut snapshot = Vec::new();
        disk.state.write_snapshot(&mut snapshot).unwrap();
        assert_eq!(
            State::read_snapshot(&snapshot[..]).unwrap().get_hash(),
            memory.state.get_hash()
        );
        merged_state = disk.state.clone();
    }
    merged_state.merge_changes().unwrap();
    drop((disk, merged_state));
    let store = DiskStore::open(&directory, CACHE_BYTES).unwrap();
    assert_eq!(store.get_height(), memory.get_height());
    let mut snapshot = Vec::new();
    memory.state.with_record_store(Arc::new(store)).write_snapshot(&mut snapshot).unwrap();
    assert_eq!(State::read_snapshot(&snapshot[..]).unwrap().get_hash(), memory.state.get_hash());
}

fn write_rows(state: &State, directory: &StoreDirectory) -> Vec<u8> {
    let mut rows = Vec::new();
    state.write_rows(directory.get_id(), &mut rows).unwrap();
    rows
}

fn read_verified_rows(rows: &[u8], directory: &StoreDirectory) -> io::Result<State> {
    let state = State::read_rows(rows, |id| {
        assert_eq!(id, directory.get_id());
        directory.open_store()
    })?;
    state.verify_records(|_| {}).map(|()| state)
}

/// Writes 100 records, half of which the previous round wrote too, and deletes one of that round.
fn write_round(state: State, round: usize) -> State {
    let mut ledger = Ledger::from_state(state);
    let put_record = |index| (OWNER, create_put(&format!("key/{index}"), &round.to_string()));
    ledger.submit_all((round * 50 + 1..round * 50 + 100).map(put_record).collect());
    let deletion =
        create_write(&[&format!("key/{}", round * 50)], &[Operation::Delete { record: 0 }]);
    ledger.submit(OWNER, deletion).unwrap();
    ledger.state
}

#[test]
fn rows_restart_from_their_store_before_and_after_their_merge_and_from_no_other() {
    let (_parent, path) = create_directory();
    let directory = StoreDirectory::new(StoreId(7), path.clone());
    let mut state =
        Ledger::new().state.move_records(&mut |pages| directory.create_store(pages)).unwrap();
    assert!(!path.exists());
    let mut files = Vec::new();
    for round in 0..3 {
        let written = write_round(state, round);
        let (rows, hash) = (write_rows(&written, &directory), written.get_hash());
        drop(written);
        read_verified_rows(&rows, &directory).unwrap().merge_changes().unwrap();
        state = read_verified_rows(&rows, &directory).unwrap();
        assert_eq!(state.get_hash(), hash);
        state.merge_changes().unwrap();
        files.push(rows);
    }
    drop(state);
    let is_refused =
        |rows: &[u8]| is_corrupt_snapshot(&read_verified_rows(rows, &directory).err().unwrap());
    assert!(is_refused(&files[1]), "the store is ahead");
    for length in 0..files[2].len() {
        assert!(
            State::read_rows(&files[2][..length], |_| panic!("{length} bytes were read")).is_err()
        );
    }
    let store = DiskStore::open(&path, CACHE_BYTES).unwrap();
    let mut changes = [StoreChange::new(b"key/1", None)].into_iter();
    drop((store.write_batch(store.get_height(), &mut changes).unwrap(), store));
    assert!(is_refused(&files[2]), "the store lacks a record");
    fs::remove_dir_all(&path).unwrap();
    assert!(is_refused(&files[2]), "the store is missing");
}

#[test]
fn a_transfer_creates_a_store_and_its_rows_only_if_it_is_whole() {
    let state = write_round(write_round(Ledger::with_delegation().0.state, 0), 1);
    let mut transfer = Vec::new();
    state.clone().write_transfer(&mut transfer).unwrap();
    let (parent, path) = create_directory();
    let directory = StoreDirectory::new(StoreId(7), path);
    let receive_rows = |transfer: &[u8]| {
        let mut rows = Vec::new();
        let create_store = &mut |pages: &mut dyn Iterator<Item = _>| directory.create_store(pages);
        receive_transfer(transfer, &mut rows, directory.get_id(), create_store).map(|_| rows)
    };
    for offset in (0..transfer.len()).step_by(97) {
        let mut corrupt = transfer.clone();
        corrupt[offset] ^= 1;
        assert!(
            receive_rows(&corrupt).is_err() && receive_rows(&transfer[..offset]).is_err(),
            "{offset}"
        );
        assert_eq!(fs::read_dir(&parent).unwrap().count(), 0);
    }
    let received = read_verified_rows(&receive_rows(&transfer).unwrap(), &directory).unwrap();
    assert_eq!(received.get_hash(), state.get_hash());
}

/// fjall's cache refuses the filter and the index of a large batch, and does not pin them.
#[test]
fn lookup_after_a_large_batch_reads_one_block() {
    let count_read_bytes = || {
        let text = fs::read_to_string("/proc/thread-self/io").unwrap();
        text.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()
    };
    let (directory, key_count) = (tempfile::tempdir().unwrap(), 600_000);
    let store = create_store(&directory.path().join("store"), 3).unwrap();
    let store = write_batch(&store, 1, key_count).unwrap();
    let old_bytes = count_read_bytes();
    for (key, value) in list_changes(1, key_count).step_by(2000) {
        assert_eq!(store.find_page(&key).unwrap().len(), usize::from(value.is_some()));
        store.read_range(&key, &[&key[..], &[0]].concat(), 1).unwrap();
    }
    let read_bytes = count_read_bytes() - old_bytes;
    assert!(read_bytes < 100 * 4 * 4096, "100 lookups and scans have read {read_bytes} bytes");
}

/// A client chooses the bounds of a listing, and fjall's own iterator panics at these.
#[test]
fn accepts_bounds_and_lookups_that_are_longer_than_any_key() {
    let (_parent, directory) = create_directory();
    let store = write_batch(&create_store(&directory, 60).unwrap(), 1, 60).unwrap();
    let extend_key = |key: &str| [key.as_bytes(), &[b'z'; 1 << 16]].concat();
    let [start, end] = ["key/000003", "key/000004"].map(extend_key);
    assert!(store.find_page(&start).unwrap().is_empty());
    let pages = store.read_range(&start, &end, 9).unwrap().pages;
    assert_eq!((pages.len(), pages[0].len(), pages[0].get_key(0)), (1, 1, &b"key/000004"[..]));
}

#[test]
fn reports_corruption_for_a_table_of_any_shorter_length() {
    let (_parent, directory) = create_directory();
    write_batches(&directory, 1, 60);
    let tables = ["keyspaces/0/tables", "keyspaces/1/tables"].map(|name| directory.join(name));
    for path in tables.iter().flat_map(|directory| list_files(directory)) {
        let contents = fs::read(&path).unwrap();
        for length in (0..64).chain((64..contents.len()).step_by(97)) {
            fs::write(&path, &contents[..length]).unwrap();
            let error = verify_store(&directory, 60).unwrap_err();
            assert_eq!(error.kind(), ErrorKind::InvalidData, "{length} bytes of {path:?}: {error}");
        }
        fs::write(&path, contents).unwrap();
    }
    assert_eq!(verify_store(&directory, 60).unwrap(), 1);
}

#[test]
fn reports_corruption_if_a_compaction_cannot_read_a_table() {
    let (_parent, directory) = create_directory();
    let store = write_batch(&create_store(&directory, 60).unwrap(), 1, 60).unwrap();
    // A compaction opens its tables again. Address 0 is not mapped, so its read fails with EIO.
    let path = directory.join("keyspaces/1/tables/1");
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
    let result = (2..20).try_fold(store, |store, height| write_batch(&*store, height, 60));
    let error = result.err().unwrap();
    assert_eq!(error.kind(), ErrorKind::InvalidData, "{error}");
}

#[test]
fn reads_a_long_run_of_deletions_in_bounded_parts() {
    let (_parent, directory) = create_directory();
    let format_key = |index: usize| format!("key/{index:06}");
    let (key_count, kept_indexes) = (5000, [0, 1, 257, 513, 770, 4000]);
    let mut ledger = Ledger::new();
    let keys = Vec::from_iter((0..key_count).map(format_key));
    for keys in keys.chunks(100) {
        ledger.submit_all(keys.iter().map(|key| (OWNER, create_put(key, "value"))).collect());
    }
    let mut pages = ledger.state.iterate_record_pages().map(Ok);
    let store = DiskStore::create(&directory, CACHE_BYTES, Height(0), &mut pages).unwrap();
    let mut deletions = (0..key_count)
        .filter(|index| !kept_indexes.contains(index))
        .map(|index| StoreChange::new(keys[index].as_bytes(), None));
    let store = store.write_batch(Height(1), &mut deletions).unwrap();

    let part = store.read_range(keys[771].as_bytes(), b"z", 1).unwrap();
    assert!(part.pages.is_empty());
    assert!(part.last_deleted_key.is_some_and(|start| &start[..] < keys[1100].as_bytes()));
    let state = ledger.state.with_record_store(store);
    let query = Query::ListRecords { prefix: "key/".to_owned(), after: None, limit: 100 };
    let Ok(Answer::Listing { keys: listed_keys, .. }) = state.answer_query(&query) else {
        panic!("the listing has failed");
    };
    assert_eq!(Vec::from_iter(listed_keys.iter()), kept_indexes.map(format_key));
    assert_eq!(state.iterate_record_pages().map(|page| page.len()).sum::<usize>(), 6);
}

#[test]
fn lists_a_long_run_of_deletions_in_slices() {
    let (_parent, directory) = create_directory();
    let mut ledger = Ledger::new();
    ledger.submit_all(vec![(OWNER, create_put("key/last", "value"))]);
    let mut pages = ledger.state.iterate_record_pages().map(Ok);
    let store = DiskStore::create(&directory, CACHE_BYTES, Height(0), &mut pages).unwrap();
    let mut deletions =
        (0..100_000).map(|index| StoreChange::new(format!("key/{index:06}").as_bytes(), None));
    let state =
        ledger.state.with_record_store(store.write_batch(Height(1), &mut deletions).unwrap());
    let count_slices = || {
        let mut listing = Listing::new("key/", None, 10).unwrap();
        (1..).find_map(|slice_count| {
            match listing.scan_slice(&state, Viewer::Anonymous).unwrap()? {
                Answer::Listing { keys, .. } if keys.iter().eq(["key/last"]) => Some(slice_count),
                answer => panic!("the listing is {answer:?}"),
            }
        })
    };
    assert_eq!([count_slices(), count_slices()], [Some(7), Some(1)]);
}
