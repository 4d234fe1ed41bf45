//! Power losses and corruption while `tail-copy` replaces the sync of the mark.

use super::*;
use crate::storage::tail_copy::{MAX_TAIL_BYTES, SECTOR_BYTES, Tail, encode_sector};

/// The files before and after an acknowledged write of entries 3 to 12, which takes two sectors.
struct Fixture {
    old_mark: Vec<u8>,
    logs: [Vec<u8>; 2],
    copies: [Vec<u8>; 2],
}

fn sync_as_slow_disk(storage: &mut Storage) {
    while !storage.tail_copy.prepare_file() {
        std::thread::yield_now();
    }
    storage.is_disk_slow = true;
    storage.sync_log_and_mark().unwrap();
}

impl Fixture {
    fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (mut storage, _) = Storage::open(directory.path(), CHAIN_ID, 0).unwrap();
        let read_file = |name| fs::read(directory.path().join(name)).unwrap();
        let old_mark = read_file("sync-mark");
        let [(old_log, old_copy), (log, copy)] = [1..=2, 3..=12].map(|indexes| {
            append_entries(&mut storage, 1, indexes);
            sync_as_slow_disk(&mut storage);
            (read_file("0000000000000000.log"), read_file("tail-copy")[..4 * SECTOR_BYTES].to_vec())
        });
        Self { old_mark, logs: [old_log, log], copies: [old_copy, copy] }
    }

    /// Returns whether data is lost, and the number of entries. A second start must agree.
    fn open_files(&self, log: &[u8], copy: &[u8]) -> (bool, usize) {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("sync-mark"), &self.old_mark).unwrap();
        fs::write(directory.path().join("0000000000000000.log"), log).unwrap();
        fs::write(directory.path().join("tail-copy"), copy).unwrap();
        let stored = open_storage(directory.path()).get_stored_state();
        assert!(!directory.path().join("tail-copy").exists());
        assert_eq!(open_storage(directory.path()).get_stored_state(), stored);
        (stored.is_corrupt, stored.entries.len())
    }

    /// Returns the logs that a power loss during the last write, or later corruption of it, leaves.
    fn list_invalid_logs(&self) -> Vec<Vec<u8>> {
        let (start, log) = (self.logs[0].len(), &self.logs[1]);
        let zeroed = [&log[..start], &vec![0; log.len() - start]].concat();
        vec![log[..start + 30].to_vec(), zeroed, invert_bit(log, start + 30)]
    }

    /// Returns each mixture of old and new sectors, except the complete copy.
    fn list_torn_copies(&self) -> Vec<Vec<u8>> {
        let get_sector = |mask: usize, index: usize| {
            &self.copies[mask >> index & 1][index * SECTOR_BYTES..][..SECTOR_BYTES]
        };
        (0..3).map(|mask| [0, 1, 2, 3].map(|index| get_sector(mask, index)).concat()).collect()
    }
}

fn invert_bit(contents: &[u8], offset: usize) -> Vec<u8> {
    let mut contents = contents.to_vec();
    contents[offset] ^= 1;
    contents
}

#[test]
fn complete_copy_repairs_an_acknowledged_write_although_the_mark_is_old() {
    let fixture = Fixture::create();
    for log in fixture.list_invalid_logs().iter().chain(&fixture.logs) {
        assert_eq!(fixture.open_files(log, &fixture.copies[1]), (false, 12));
    }
}

#[test]
fn power_loss_that_tears_the_log_and_the_copy_loses_no_data() {
    let fixture = Fixture::create();
    for copy in fixture.list_torn_copies() {
        for log in fixture.list_invalid_logs() {
            assert_eq!(fixture.open_files(&log, &copy), (false, 2));
        }
        assert_eq!(fixture.open_files(&fixture.logs[1], &copy), (false, 12));
    }
}

#[test]
fn corruption_of_the_log_and_of_its_copy_is_a_loss() {
    let fixture = Fixture::create();
    let copy = &fixture.copies[1];
    let mut copies: Vec<_> =
        (0..2 * SECTOR_BYTES).step_by(101).map(|offset| invert_bit(copy, offset)).collect();
    copies.extend([vec![0; copy.len()], copy[..SECTOR_BYTES].to_vec(), Vec::new()]);
    for copy in copies {
        for log in fixture.list_invalid_logs() {
            assert!(fixture.open_files(&log, &copy).0);
        }
        assert_eq!(fixture.open_files(&fixture.logs[1], &copy), (false, 12));
    }
}

#[test]
fn corruption_of_the_previous_write_is_repaired_or_a_loss_at_any_stage_of_the_next_copy() {
    let fixture = Fixture::create();
    let log = invert_bit(&fixture.logs[1], fixture.logs[0].len() - 40);
    for copy in fixture.list_torn_copies().iter().chain(&fixture.copies[1..]) {
        let (has_lost_data, entry_count) = fixture.open_files(&log, copy);
        assert!(has_lost_data || entry_count == 12, "{entry_count} entries");
        assert_eq!(has_lost_data, *copy != fixture.copies[0]);
    }
}

#[test]
fn write_that_exceeds_the_copy_relies_on_the_mark() {
    let directory = tempfile::tempdir().unwrap();
    let (mut storage, _) = Storage::open(directory.path(), CHAIN_ID, 0).unwrap();
    let entry = Entry { data: vec![1; MAX_TAIL_BYTES as usize].into(), ..create_entry(1, 1) };
    storage.apply_write(LogWrite { entries: vec![entry], ..Default::default() }, None).unwrap();
    sync_as_slow_disk(&mut storage);
    assert_eq!(storage.tail_copy.read_tail().unwrap().tail, Tail::default());
    let path = storage.get_last_segment().file.path.clone();
    drop(storage);
    flip_bit(&path, 1000);
    assert!(open_storage(directory.path()).has_lost_data());
}

#[test]
fn tail_copy_format_is_pinned() {
    let tail = Tail { segment_number: 2, offset: 300, byte_count: 4 };
    let format = leasehold_formats::Format::new("tail-copy", crate::files::FORMAT_VERSION);
    format.add_sample("sector", encode_sector(CHAIN_ID, 1, tail, b"data")).assert_pinned();
}
