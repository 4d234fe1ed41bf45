mod slow_disk;

use std::io::Read;
use std::path::Path;

use proptest::prelude::*;

use super::*;

const CHAIN_ID: ChainId = ChainId([1; 8]);

fn open_storage(directory: &Path) -> Storage {
    let (mut storage, _) = Storage::open(directory, CHAIN_ID, 0).unwrap();
    storage.segment_bytes = 300;
    storage
}

fn create_entry(term: u64, index: u64) -> Entry {
    Entry { position: LogPosition { term, index }, data: vec![index as u8; 40].into() }
}

fn append_entries(storage: &mut Storage, term: u64, indexes: std::ops::RangeInclusive<u64>) {
    for index in indexes {
        let hard_state = HardState { term, vote: Some(3), commit_index: 0 };
        let entries = vec![create_entry(term, index)];
        storage.apply_write(LogWrite { entries, hard_state, ..Default::default() }, None).unwrap();
    }
}

fn install_snapshot(storage: &mut Storage, position: LogPosition, write: LogWrite) {
    let snapshot = storage.snapshots.write(position, |output| output.write_all(b"state")).unwrap();
    let write = LogWrite { restart_point: Some(position), hard_state: storage.hard_state, ..write };
    storage.apply_write(write, Some(snapshot)).unwrap();
}

fn list_terms(storage: &Storage) -> Vec<u64> {
    storage.get_stored_state().entries.iter().map(|entry| entry.term).collect()
}

#[test]
fn later_entries_replace_earlier_ones_across_segments() {
    let directory = tempfile::tempdir().unwrap();
    let mut storage = open_storage(directory.path());
    append_entries(&mut storage, 1, 1..=10);
    append_entries(&mut storage, 2, 3..=4);
    let expected = storage.get_stored_state();
    drop(storage);
    let storage = open_storage(directory.path());
    assert_eq!(storage.get_stored_state(), expected);
    assert_eq!(list_terms(&storage), [1, 1, 2, 2]);
    assert_eq!(storage.reader.read_entry(4).unwrap(), Some(create_entry(2, 4)));
    assert_eq!(storage.reader.read_entry(5).unwrap(), None);
}

#[test]
fn compaction_removes_files_and_keeps_the_hard_state_and_later_entries() {
    let directory = tempfile::tempdir().unwrap();
    let mut storage = open_storage(directory.path());
    append_entries(&mut storage, 1, 1..=30);
    let paths = storage.list_segment_paths().unwrap();
    let write = LogWrite { compact_through: Some(25), ..Default::default() };
    install_snapshot(&mut storage, LogPosition { term: 1, index: 25 }, write);
    assert!(paths.len() >= 10 && paths.iter().filter(|path| path.exists()).count() <= 3);
    drop(storage);
    let storage = open_storage(directory.path());
    assert_eq!(list_terms(&storage), [1; 5]);
    assert_eq!(storage.hard_state.vote, Some(3));
}

#[test]
fn fetched_snapshot_discards_the_log_even_if_a_crash_preceded_the_clear() {
    for (clear_log, index) in [(true, 5), (false, 5), (false, 20)] {
        let directory = tempfile::tempdir().unwrap();
        let mut storage = open_storage(directory.path());
        append_entries(&mut storage, 1, 1..=10);
        let write = LogWrite { clear_log, ..Default::default() };
        install_snapshot(&mut storage, LogPosition { term: 2, index }, write);
        drop(storage);
        let mut storage = open_storage(directory.path());
        assert!(list_terms(&storage).is_empty());
        append_entries(&mut storage, 2, index + 1..=index + 2);
        drop(storage);
        assert_eq!(list_terms(&open_storage(directory.path())), [2, 2]);
    }
}

#[test]
fn refuses_a_directory_that_is_in_use_or_of_another_chain_or_node() {
    let directory = tempfile::tempdir().unwrap();
    let get_error =
        |chain_id, node| Storage::open(directory.path(), chain_id, node).err().unwrap().to_string();
    let mut storage = open_storage(directory.path());
    append_entries(&mut storage, 1, 1..=3);
    assert!(get_error(CHAIN_ID, 0).contains("another process"));
    drop(storage);
    assert!(get_error(ChainId([2; 8]), 0).contains("belongs to chain 0101010101010101"));
    assert!(get_error(CHAIN_ID, 4).contains("node with index 0"));
    assert_eq!(list_terms(&open_storage(directory.path())), [1; 3]);
}

#[test]
fn failed_write_names_the_file_and_loses_no_synced_entry() {
    let directory = tempfile::tempdir().unwrap();
    let mut storage = open_storage(directory.path());
    append_entries(&mut storage, 1, 1..=1);
    storage.sync_log().unwrap();
    let path = storage.get_last_segment().file.path.clone();
    let read_only_file = File::open(&path).unwrap();
    storage.segments[0].file = Arc::new(SegmentFile { path, file: read_only_file });
    let write = LogWrite { entries: vec![create_entry(1, 2)], ..Default::default() };
    assert!(storage.apply_write(write, None).unwrap_err().to_string().contains("00.log"));
    drop(storage);
    assert_eq!(list_terms(&open_storage(directory.path())), [1]);
}

#[test]
fn start_removes_the_segments_before_the_restart_point() {
    let directory = tempfile::tempdir().unwrap();
    for first_index in (1..100).step_by(10) {
        let mut storage = open_storage(directory.path());
        assert!(storage.list_segment_paths().unwrap().len() <= 3);
        assert_eq!(list_terms(&storage).len(), if first_index == 1 { 0 } else { 2 });
        append_entries(&mut storage, 1, first_index..=first_index + 9);
        let position = LogPosition { term: 1, index: first_index + 7 };
        install_snapshot(&mut storage, position, LogWrite::default());
    }
}

/// Returns the contents of the snapshot and the segments in `directory`, sorted.
fn read_data_files(directory: &Path) -> Vec<Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|item| item.unwrap().path());
    let paths = paths.filter(|path| path.is_file() && !path.ends_with("lock"));
    let paths = paths.filter(|path| !path.ends_with("sync-mark"));
    let mut contents: Vec<_> = paths.map(|path| fs::read(path).unwrap()).collect();
    contents.sort();
    contents
}

#[test]
fn corruption_keeps_every_file_in_quarantine_until_the_node_has_recovered() {
    let (snapshot, segment) = ("snapshot", "0000000000000001.log");
    for (name, offset, restart_index) in [(snapshot, 9, 0), (snapshot, 50, 0), (segment, 100, 2)] {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let mut storage = open_storage(directory);
        append_entries(&mut storage, 1, 1..=10);
        install_snapshot(&mut storage, LogPosition { term: 1, index: 2 }, LogWrite::default());
        assert!(!storage.quarantine_corrupt_snapshot().unwrap());
        drop(storage);
        let mut corrupt = fs::read(directory.join(name)).unwrap();
        corrupt[offset] ^= 1;
        fs::write(directory.join(name), &corrupt).unwrap();
        let original_files = read_data_files(directory);

        open_storage(directory).quarantine_corrupt_snapshot().unwrap();
        let mut storage = open_storage(directory);
        let stored = storage.get_stored_state();
        assert!(stored.is_corrupt && stored.entries.is_empty());
        assert_eq!(stored.restart_point.position.index, restart_index);
        let kept_files = [directory, &directory.join("quarantine")].map(read_data_files).concat();
        assert!(original_files.iter().all(|file| kept_files.contains(file)));

        storage.apply_write(LogWrite { is_recovered: true, ..Default::default() }, None).unwrap();
        drop(storage);
        assert!(!open_storage(directory).get_stored_state().is_corrupt);
        assert!(!directory.join("quarantine").exists());
        assert_eq!(fs::read(directory.join("damaged")).unwrap(), corrupt);
    }
}

#[test]
fn missing_snapshot_is_corruption_and_a_torn_segment_is_not() {
    let directory = tempfile::tempdir().unwrap();
    let mut storage = open_storage(directory.path());
    append_entries(&mut storage, 1, 1..=10);
    install_snapshot(&mut storage, LogPosition { term: 1, index: 8 }, LogWrite::default());
    let last_number = storage.get_last_segment().number;
    drop(storage);
    for number in [last_number, last_number + 1] {
        let segment = SegmentFile::open(get_segment_path(directory.path(), number)).unwrap();
        (&segment.file).write_all(b"torn").unwrap();
        let stored = open_storage(directory.path()).get_stored_state();
        assert_eq!((stored.is_corrupt, stored.entries.len()), (false, 2));
    }
    assert_eq!(fs::read(directory.path().join("cut-tail")).unwrap(), b"torn");
    fs::remove_file(directory.path().join("snapshot")).unwrap();
    assert!(open_storage(directory.path()).get_stored_state().is_corrupt);
}

#[test]
fn keeps_a_committed_log_that_starts_after_the_snapshot() {
    let directory = tempfile::tempdir().unwrap();
    let (mut storage, path) = (open_storage(directory.path()), directory.path().join("snapshot"));
    append_entries(&mut storage, 1, 1..=30);
    install_snapshot(&mut storage, LogPosition { term: 1, index: 5 }, LogWrite::default());
    let old_snapshot = fs::read(&path).unwrap();
    storage.hard_state.commit_index = 28;
    let write = LogWrite { compact_through: Some(25), ..Default::default() };
    install_snapshot(&mut storage, LogPosition { term: 1, index: 25 }, write);
    drop(storage);
    fs::write(path, old_snapshot).unwrap();
    let (storage, snapshot) = Storage::open(directory.path(), CHAIN_ID, 0).unwrap();
    let stored = storage.get_stored_state();
    assert!(snapshot.is_none() && !stored.is_corrupt);
    assert_eq!(stored.restart_point.position.index + stored.entries.len() as u64, 30);
}

#[test]
fn store_stays_in_the_quarantine_of_a_corrupt_or_missing_snapshot_until_the_recovery() {
    let damages: [fn(PathBuf) -> io::Result<()>; 2] =
        [fs::remove_file, |path| fs::write(path, "corrupt")];
    for damage_snapshot in damages {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().join(name);
        let mut storage = open_storage(directory.path());
        append_entries(&mut storage, 1, 1..=10);
        let write = LogWrite { compact_through: Some(8), ..Default::default() };
        install_snapshot(&mut storage, LogPosition { term: 1, index: 8 }, write);
        drop(storage);
        fs::create_dir(get_path("store-1")).unwrap();
        fs::write(get_path("store-1/table"), "records").unwrap();
        damage_snapshot(get_path("snapshot")).unwrap();
        let mut storage = open_storage(directory.path());
        assert_eq!(fs::read(get_path("quarantine/store-1/table")).unwrap(), b"records");
        storage.apply_write(LogWrite { is_recovered: true, ..Default::default() }, None).unwrap();
        assert!(!get_path("quarantine").exists() && !get_path("store-1").exists());
    }
}

#[test]
#[cfg(target_os = "linux")]
fn unreadable_snapshot_is_moved_to_the_quarantine() {
    let directory = tempfile::tempdir().unwrap();
    append_entries(&mut open_storage(directory.path()), 1, 1..=2);
    // Address 0 is not mapped, so the first read fails with EIO.
    std::os::unix::fs::symlink("/proc/self/mem", directory.path().join("snapshot")).unwrap();
    assert!(open_storage(directory.path()).has_lost_data());
    assert!(directory.path().join("damaged").is_symlink());
}

/// Returns the only segment, with 5 synced entries and 5 unsynced ones, and its synced length.
fn write_partly_synced_log(directory: &Path) -> (PathBuf, usize) {
    let (mut storage, _) = Storage::open(directory, CHAIN_ID, 0).unwrap();
    append_entries(&mut storage, 1, 1..=5);
    storage.sync_log().unwrap();
    let synced_bytes = storage.get_last_segment().byte_count as usize;
    append_entries(&mut storage, 1, 6..=10);
    (storage.get_last_segment().file.path.clone(), synced_bytes)
}

fn flip_bit(path: &Path, offset: usize) {
    let mut contents = fs::read(path).unwrap();
    contents[offset] ^= 1;
    fs::write(path, contents).unwrap();
}

#[test]
fn invalid_record_in_the_last_segment_is_corruption_only_before_a_synced_record() {
    const HARD_STATE_BYTES: usize = 27;
    // The step is coprime to the records' sizes, so it reaches checksums, lengths and data.
    for offset in (HEADER_BYTES..1000).step_by(17) {
        let directory = tempfile::tempdir().unwrap();
        let (path, synced_bytes) = write_partly_synced_log(directory.path());
        flip_bit(&path, offset);
        let stored = open_storage(directory.path()).get_stored_state();
        assert_eq!(stored.is_corrupt, offset < synced_bytes, "offset {offset}");
        let precedes_marked_record = offset < synced_bytes - HARD_STATE_BYTES;
        assert_eq!(directory.path().join("damaged").exists(), precedes_marked_record);
        assert!(stored.is_corrupt || stored.entries.len() >= 5, "offset {offset}");
    }
}

#[test]
fn log_without_a_valid_sync_mark_opens_whole_and_gets_one() {
    for mark in [None, Some([7; HEADER_BYTES])] {
        let directory = tempfile::tempdir().unwrap();
        let (path, synced_bytes) = write_partly_synced_log(directory.path());
        let mark_path = directory.path().join("sync-mark");
        fs::remove_file(&mark_path).unwrap();
        mark.inspect(|contents| fs::write(&mark_path, contents).unwrap());
        assert_eq!(list_terms(&open_storage(directory.path())), [1; 10]);
        flip_bit(&path, synced_bytes);
        assert!(open_storage(directory.path()).get_stored_state().is_corrupt);
    }
}

#[test]
fn invalid_record_is_a_loss_if_the_sync_mark_is_corrupt_too() {
    let directory = tempfile::tempdir().unwrap();
    let (path, synced_bytes) = write_partly_synced_log(directory.path());
    flip_bit(&path, synced_bytes - 40);
    flip_bit(&directory.path().join("sync-mark"), 30);
    assert!(open_storage(directory.path()).has_lost_data());
}

#[test]
fn cut_moves_the_sync_mark_back_so_that_a_later_torn_write_is_not_corruption() {
    let directory = tempfile::tempdir().unwrap();
    let (path, synced_bytes) = write_partly_synced_log(directory.path());
    let file = File::options().write(true).open(&path).unwrap();
    file.set_len(synced_bytes as u64 / 2).unwrap();
    let (mut storage, _) = Storage::open(directory.path(), CHAIN_ID, 0).unwrap();
    let kept_count = list_terms(&storage).len();
    let kept_bytes = storage.get_last_segment().byte_count as usize;
    storage.quarantine.remove_files().unwrap();
    append_entries(&mut storage, 1, kept_count as u64 + 1..=10);
    drop(storage);
    flip_bit(&path, kept_bytes);
    let stored = open_storage(directory.path()).get_stored_state();
    assert_eq!((stored.is_corrupt, stored.entries.len()), (false, kept_count));
}

#[test]
fn log_that_ends_before_the_sync_mark_has_lost_data_until_the_node_has_recovered() {
    let corruptions: [fn(&Path, usize); 4] = [
        |path, synced_bytes| flip_bit(path, synced_bytes - 1),
        |path, synced_bytes| {
            let mut contents = fs::read(path).unwrap();
            contents[synced_bytes / 2..].fill(0);
            fs::write(path, contents).unwrap();
        },
        |path, synced_bytes| fs::write(path, &fs::read(path).unwrap()[..synced_bytes / 2]).unwrap(),
        |path, _| fs::remove_file(path).unwrap(),
    ];
    for (index, corrupt_log) in corruptions.into_iter().enumerate() {
        let directory = tempfile::tempdir().unwrap();
        let (path, synced_bytes) = write_partly_synced_log(directory.path());
        corrupt_log(&path, synced_bytes);
        assert!(open_storage(directory.path()).has_lost_data(), "corruption {index}");
        let mut storage = open_storage(directory.path());
        assert!(storage.has_lost_data(), "corruption {index}");
        storage.apply_write(LogWrite { is_recovered: true, ..Default::default() }, None).unwrap();
        drop(storage);
        assert!(!open_storage(directory.path()).has_lost_data(), "corruption {index}");
    }
}

/// Returns the bytes that this thread has passed to `write` and `pwrite`.
#[cfg(target_os = "linux")]
fn count_written_bytes() -> usize {
    let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
    counters.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
}

#[test]
#[cfg(target_os = "linux")]
fn start_rewrites_the_records_whose_sync_may_have_failed() {
    let directory = tempfile::tempdir().unwrap();
    let (path, synced_bytes) = write_partly_synced_log(directory.path());
    let (contents, initial_byte_count) = (fs::read(&path).unwrap(), count_written_bytes());
    open_storage(directory.path());
    let written_bytes = count_written_bytes() - initial_byte_count;
    assert!(written_bytes >= contents.len() - synced_bytes, "{written_bytes} bytes");
    assert_eq!(fs::read(&path).unwrap(), contents);
}

#[test]
fn partly_copied_log_has_lost_data_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let entries = vec![create_entry(1, 1)];
    let write = LogWrite { has_lost_data: true, entries, ..Default::default() };
    open_storage(directory.path()).apply_write(write, None).unwrap();
    let mut storage = open_storage(directory.path());
    let stored = storage.get_stored_state();
    assert_eq!((stored.is_corrupt, stored.entries.len()), (true, 1));
    storage.apply_write(LogWrite { is_recovered: true, ..Default::default() }, None).unwrap();
    drop(storage);
    assert!(!open_storage(directory.path()).has_lost_data());
}

fn corrupt_file(path: &Path, offset: prop::sample::Index, is_truncation: bool) {
    let mut contents = fs::read(path).unwrap();
    let offset = offset.index(contents.len());
    if is_truncation {
        contents.truncate(offset);
    } else {
        contents[offset] ^= 0x10;
    }
    fs::write(path, contents).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn corrupt_log_opens_as_a_prefix_and_accepts_appends(
        file: prop::sample::Index,
        offset: prop::sample::Index,
        is_truncation: bool,
    ) {
        let directory = tempfile::tempdir().unwrap();
        let mut storage = open_storage(directory.path());
        append_entries(&mut storage, 1, 1..=10);
        let path = file.get(&storage.list_segment_paths().unwrap()).clone();
        drop(storage);
        corrupt_file(&path, offset, is_truncation);
        let mut storage = open_storage(directory.path());
        let kept_count = list_terms(&storage).len() as u64;
        append_entries(&mut storage, 2, kept_count + 1..=12);
        drop(storage);
        let storage = open_storage(directory.path());
        for index in 1..=12 {
            let expected = create_entry(if index <= kept_count { 1 } else { 2 }, index);
            prop_assert_eq!(storage.reader.read_entry(index).unwrap(), Some(expected));
        }
    }

    #[test]
    fn corrupt_snapshot_yields_an_error(
        contents in prop::collection::vec(any::<u8>(), 0..50),
        offset: prop::sample::Index,
        is_truncation: bool,
    ) {
        let directory = tempfile::tempdir().unwrap();
        let store = SnapshotStore::open(directory.path(), CHAIN_ID).unwrap();
        let snapshot = store.write(LogPosition::default(), |output| output.write_all(&contents));
        let path = &snapshot.as_ref().unwrap().path;
        let read_contents = || {
            let mut contents = Vec::new();
            store.open_file(path)?.read_to_end(&mut contents).map(|_| contents)
        };
        prop_assert_eq!(read_contents().unwrap(), contents);
        corrupt_file(path, offset, is_truncation);
        let message = read_contents().unwrap_err().to_string();
        prop_assert!(message.contains("from its peers"), "{}", message);
    }

    #[test]
    fn arbitrary_bytes_decode_to_no_record_and_never_panic(
        bytes in prop::collection::vec(any::<u8>(), 0..200),
    ) {
        prop_assert!(Record::read_from(&mut &bytes[..], bytes.len() as u64).unwrap().is_none());
        let _ = leasehold_protocol::wire::decode_value::<leasehold_consensus::Message>(&bytes);
    }
}

/// Writes one file of each kind, and one record of each kind.
fn write_each_file(directory: &Path) -> Vec<PathBuf> {
    let mut storage = open_storage(directory);
    append_entries(&mut storage, 1, 1..=2);
    install_snapshot(&mut storage, LogPosition { term: 1, index: 1 }, LogWrite::default());
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| !path.ends_with("lock")).collect()
}

#[test]
fn data_directory_format_is_pinned() {
    let directory = tempfile::tempdir().unwrap();
    let mut format = leasehold_formats::Format::new("data-directory", crate::files::FORMAT_VERSION);
    for path in write_each_file(directory.path()) {
        format = format
            .add_sample(&path.file_name().unwrap().to_string_lossy(), fs::read(&path).unwrap());
    }
    format.assert_pinned();
}

#[test]
fn refuses_each_file_of_a_later_version_and_changes_none() {
    let directory = tempfile::tempdir().unwrap();
    let paths = write_each_file(directory.path());
    assert_eq!(paths.len(), 3);
    let read_files = || paths.iter().map(|path| fs::read(path).unwrap()).collect::<Vec<_>>();
    for (path, original) in paths.iter().zip(read_files()) {
        let mut later = original.clone();
        later[8] += 1;
        let checksum = crc32fast::hash(&later[..HEADER_BYTES - 4]);
        later[HEADER_BYTES - 4..HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
        fs::write(path, later).unwrap();
        let files = read_files();
        let error = Storage::open(directory.path(), CHAIN_ID, 0).err().expect("expected a refusal");
        assert!(error.to_string().contains("format version 2"), "{error}");
        assert_eq!(read_files(), files, "{path:?}");
        fs::write(path, original).unwrap();
    }
}
