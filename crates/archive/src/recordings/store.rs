//! The layout of the recordings in their database, and consistent reads of it.
//!
//! | Key | Value |
//! |---|---|
//! | `c`, origin, delegation, kind, last index | A `RecordingChunk`. Those with entries are disjoint. |
//! | `e`, retention height, origin | Nothing |
//! | `g`, origin, if it has a gap | Nothing |
//! | `h` | `FORMAT_VERSION` and the [`Header`] |
//! | `n`, owner, name, 0xff, origin | Nothing |
//! | `o`, owner, retention height, origin, if it has chunks | Nothing |
//! | `r`, origin | The [`Recording`] |
//! | `u`, owner | The size of its chunks |

use std::ops::{Bound, RangeInclusive};
use std::path::Path;
use std::sync::Mutex;
use std::{fs, io};

use fjall::{AbstractTree, KeyspaceCreateOptions, Readable};
use leasehold_protocol::wire::{RecordingChunk, encode_value};
use leasehold_protocol::{ChainId, DelegationNumber, EntryIndex, Height, PrincipalId, Time};
use leasehold_store::convert_read_error;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::catalog::Recording;
use super::journal::{SyncedPosition, remove_damaged_batches, verify_journals};
use super::tables::rebuild_damaged_tables;
use crate::database::{Database, Layout};
use crate::files::{
    check_format_version, create_corruption_error, decode_stored, remove_directory, sync_directory,
};

pub const FORMAT_VERSION: u8 = 1;
pub const HEADER_KEY: &[u8] = b"h";
pub const RETENTION_TABLE: u8 = b'e';
pub const GAP_TABLE: u8 = b'g';
pub const OWNER_TABLE: u8 = b'o';
pub const RECORDING_TABLE: u8 = b'r';
pub const USAGE_TABLE: u8 = b'u';
const CHUNK_TABLE: u8 = b'c';
const NAME_TABLE: u8 = b'n';
const LAYOUT: Layout = Layout {
    keyspace_name: "recordings",
    cache_bytes: 128 * 1024 * 1024,
    create_options: KeyspaceCreateOptions::default,
    collects_garbage: false,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub chain_id: ChainId,
    /// That of the last block.
    pub height: Height,
    /// The time for which some process has had the database open, on monotonic clocks.
    pub clock_ms: u64,
    /// The archive has not seen the blocks after the first height and before the second, and has yet
    /// to ask its peers what they changed.
    pub skipped_heights: Option<(Height, Height)>,
}

#[derive(Clone, Copy)]
pub enum ChunkKind {
    State,
    Entries,
}

/// The origin of a recording, and the number of one of its delegations.
pub type SegmentId = (DelegationNumber, DelegationNumber);

pub fn encode_key(table: u8, fields: &[u64]) -> Vec<u8> {
    [table].into_iter().chain(fields.iter().flat_map(|field| field.to_be_bytes())).collect()
}

pub fn encode_chunk_key(
    (origin, number): SegmentId,
    kind: ChunkKind,
    index: EntryIndex,
) -> Vec<u8> {
    let mut key = encode_key(CHUNK_TABLE, &[origin.0, number.0]);
    key.push(kind as u8);
    key.extend(index.to_be_bytes());
    key
}

/// UTF-8 has no byte 0xff.
fn encode_name_key(owner: PrincipalId, name: &str, origin: u64) -> Vec<u8> {
    [&encode_key(NAME_TABLE, &[owner.0.into()]), name.as_bytes(), &[0xff], &origin.to_be_bytes()]
        .concat()
}

/// Returns the keys without a value that lead to `recording`.
pub fn list_index_keys(origin: DelegationNumber, recording: &Recording) -> [Option<Vec<u8>>; 3] {
    let (owner, height) = (recording.owner, recording.get_retention_height().0);
    let name = recording.description.as_ref().map(|description| &description.name);
    [
        Some(encode_key(RETENTION_TABLE, &[height, origin.0])),
        name.map(|name| encode_name_key(owner, name, origin.0)),
        (recording.byte_count > 0)
            .then(|| encode_key(OWNER_TABLE, &[owner.0.into(), height, origin.0])),
    ]
}

/// Returns the last two fields of a key. The first is 0 if there is only one.
fn decode_last_fields(key: &[u8]) -> (u64, u64) {
    let mut fields = key.as_rchunks().1.iter().rev().copied().map(u64::from_be_bytes);
    let last = fields.next().unwrap_or(0);
    (fields.next().unwrap_or(0), last)
}

pub fn encode_header(header: Header) -> Vec<u8> {
    encode_value(&(FORMAT_VERSION, header))
}

pub struct Store {
    /// Taken between two batches. One at another time can have a part of a batch, because the end of
    /// a flush or a compaction also advances fjall's visible sequence number.
    snapshot: Mutex<fjall::Snapshot>,
    database: Database,
    synced_position: SyncedPosition,
    /// The `clock_ms` of the header, and the time, when it was opened.
    clock: (u64, Time),
}

impl Store {
    /// Creates `directory` if it is missing.
    pub fn open(directory: &Path, chain_id: ChainId) -> io::Result<Self> {
        if !directory.try_exists()? {
            let new_directory = directory.with_added_extension("new");
            remove_directory(&new_directory)?;
            let database = Database::create(&new_directory, LAYOUT)?;
            let header =
                Header { chain_id, height: Height::ZERO, clock_ms: 0, skipped_heights: None };
            database.write_batch([(HEADER_KEY.to_vec(), Some(encode_header(header)))])?;
            database.sync_batches()?;
            drop(database);
            fs::rename(new_directory, directory)?;
            sync_directory(&directory.join(".."))?;
        }
        let synced_number = SyncedPosition::read_sequence_number(directory);
        verify_journals(directory, synced_number)?;
        let store = Self::open_unverified(directory)?;
        let Database { keyspace, has_lost_journal, .. } = &store.database;
        if *has_lost_journal || keyspace.tree.get_highest_seqno() < synced_number {
            return Err(create_corruption_error(
                "their journal is corrupt: it lacks synced batches",
            ));
        }
        Ok(store)
    }

    /// Its rows may name chunks that it lacks.
    pub fn open_corrupt(directory: &Path) -> io::Result<Self> {
        remove_damaged_batches(directory)?;
        rebuild_damaged_tables(directory)?;
        Self::open_unverified(directory)
    }

    fn open_unverified(directory: &Path) -> io::Result<Self> {
        let database = Database::open(directory, LAYOUT)?;
        let (snapshot, synced_position) =
            (Mutex::new(database.take_snapshot()), SyncedPosition::open(directory)?);
        let mut store = Self { snapshot, database, synced_position, clock: (0, Time::ZERO) };
        store.clock = (store.take_view().read_header()?.clock_ms, leasehold_os::read_clock());
        Ok(store)
    }

    /// Is atomic. Only one thread may write.
    pub fn write_batch(
        &self,
        entries: impl IntoIterator<Item = (Vec<u8>, Option<Vec<u8>>)>,
    ) -> io::Result<()> {
        self.database.write_batch(entries)?;
        *self.snapshot.lock().expect("no holder of the lock panics") =
            self.database.take_snapshot();
        Ok(())
    }

    pub fn sync_batches(&self) -> io::Result<()> {
        self.database.sync_batches()?;
        // After a flush there is none, and the previous position stays valid.
        let number = self.database.keyspace.tree.get_highest_memtable_seqno();
        number.map_or(Ok(()), |number| self.synced_position.write_sequence_number(number))
    }

    #[cfg(test)]
    pub fn write_table(&self) {
        self.database.keyspace.rotate_memtable_and_wait().unwrap();
    }

    /// It stands still between two processes, so it never overstates an age.
    pub fn read_clock_ms(&self) -> u64 {
        self.clock.0 + (leasehold_os::read_clock() - self.clock.1).as_millis() as u64
    }

    pub fn take_view(&self) -> View<'_> {
        let snapshot = self.snapshot.lock().expect("no holder of the lock panics").clone();
        View { database: &self.database, snapshot, clock_ms: self.read_clock_ms() }
    }
}

/// The database as of one batch.
pub struct View<'a> {
    database: &'a Database,
    snapshot: fjall::Snapshot,
    pub clock_ms: u64,
}

impl View<'_> {
    fn find_encoding(&self, key: &[u8]) -> io::Result<Option<fjall::UserValue>> {
        self.snapshot.get(&self.database.keyspace, key).map_err(convert_read_error)
    }

    pub fn contains_key(&self, key: &[u8]) -> io::Result<bool> {
        Ok(self.find_encoding(key)?.is_some())
    }

    pub fn find_value<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.find_encoding(key)?.map(|value| decode_stored(&value)).transpose()
    }

    pub fn read_header(&self) -> io::Result<Header> {
        let value = self.find_encoding(HEADER_KEY)?;
        let (&version, header) = (value.as_deref().and_then(<[u8]>::split_first))
            .ok_or_else(|| create_corruption_error("the recordings lack their header"))?;
        check_format_version(version, FORMAT_VERSION)?;
        decode_stored(header)
    }

    pub fn find_recording(&self, origin: DelegationNumber) -> io::Result<Option<Recording>> {
        self.find_value(&encode_key(RECORDING_TABLE, &[origin.0]))
    }

    /// Yields the recordings from `first_origin` on, each with its origin.
    pub fn iterate_recordings(
        &self,
        first_origin: u64,
    ) -> impl DoubleEndedIterator<Item = io::Result<(u64, Recording)>> + use<> {
        let [first, last] =
            [first_origin, u64::MAX].map(|origin| encode_key(RECORDING_TABLE, &[origin]));
        self.iterate_entries(first, last).map(|entry| {
            let (key, value) = entry?;
            Ok((decode_last_fields(&key).1, decode_stored(&value)?))
        })
    }

    /// Returns the latest lineage with this name.
    pub fn find_origin(
        &self,
        owner: PrincipalId,
        name: &str,
    ) -> io::Result<Option<DelegationNumber>> {
        let [first, last] = [0, u64::MAX].map(|origin| encode_name_key(owner, name, origin));
        let entry = self.iterate_entries(first, last).next_back().transpose()?;
        Ok(entry.map(|(key, _)| DelegationNumber(decode_last_fields(&key).1)))
    }

    fn iterate_entries(
        &self,
        first: Vec<u8>,
        last: Vec<u8>,
    ) -> impl DoubleEndedIterator<Item = io::Result<fjall::KvPair>> + use<> {
        let range = (first <= last).then_some((Bound::Included(first), Bound::Included(last)));
        let entries = range.map(|range| self.snapshot.range(&self.database.keyspace, range));
        entries.into_iter().flatten().map(|entry| entry.into_inner().map_err(convert_read_error))
    }

    /// Yields the last two fields of each key of `table` from `first` through `last`.
    pub fn iterate_index(
        &self,
        table: u8,
        first: &[u64],
        last: &[u64],
    ) -> impl DoubleEndedIterator<Item = io::Result<(u64, u64)>> + use<> {
        let entries = self.iterate_entries(encode_key(table, first), encode_key(table, last));
        entries.map(|entry| Ok(decode_last_fields(&entry?.0)))
    }

    /// Yields the chunks whose last index is in `indexes`, each with the size of its encoding.
    pub fn iterate_chunks(
        &self,
        (segment, kind): (SegmentId, ChunkKind),
        indexes: RangeInclusive<EntryIndex>,
    ) -> impl DoubleEndedIterator<Item = io::Result<(RecordingChunk, usize)>> + use<> {
        let [first, last] =
            [indexes.start(), indexes.end()].map(|&index| encode_chunk_key(segment, kind, index));
        self.iterate_entries(first, last).map(|entry| {
            let (_, value) = entry?;
            Ok((decode_stored(&value)?, value.len()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_has_no_part_of_a_later_batch() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(&directory.path().join("recordings"), ChainId([1; 8])).unwrap();
        // A batch has inserted its first item when a flush ends.
        let tree = &store.database.keyspace.tree;
        tree.insert("first", "", tree.get_highest_seqno().unwrap() + 1);
        store.write_table();
        assert!(
            store.database.take_snapshot().contains_key(&store.database.keyspace, "first").unwrap()
        );
        assert!(!store.take_view().contains_key(b"first").unwrap());
    }
}
