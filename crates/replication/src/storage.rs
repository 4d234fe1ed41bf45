//! The data directory, and the application of `LogWrite`s to it.

mod open;
mod quarantine;
mod sync;
mod sync_mark;
mod tail_copy;

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use leasehold_consensus::{
    Entry, EntryMetadata, HardState, LogIndex, LogPosition, LogWrite, SnapshotMetadata, StoredState,
};
use leasehold_protocol::{ChainId, NodeIndex};

use self::quarantine::Quarantine;
use self::sync_mark::SyncMark;
use self::tail_copy::TailCopy;
use crate::files::{
    HEADER_BYTES, PathContext, close_in_background, encode_header, lock, sync_directory,
};
use crate::segment::{Record, SEGMENT_MAGIC, SegmentFile, get_segment_path};
use crate::snapshot::{SnapshotStore, WrittenSnapshot};

const SEGMENT_BYTES: u64 = 64 << 20;

#[derive(Clone)]
struct Location {
    metadata: EntryMetadata,
    segment: Arc<SegmentFile>,
    offset: u64,
}

/// Reads written entries on any thread.
#[derive(Clone, Default)]
pub(crate) struct LogReader(Arc<Mutex<BTreeMap<LogIndex, Location>>>);

impl LogReader {
    pub(crate) fn read_entry(&self, index: LogIndex) -> io::Result<Option<Entry>> {
        let location = lock(&self.0).get(&index).cloned();
        location.map(|at| at.segment.read_entry(at.offset, at.metadata.byte_count)).transpose()
    }
}

struct Segment {
    number: u64,
    file: Arc<SegmentFile>,
    byte_count: u64,
    synced_byte_count: u64,
    last_record_offset: u64,
    /// The greatest index of its entries and `Clear` records.
    max_index: LogIndex,
}

impl Segment {
    fn new(number: u64, file: Arc<SegmentFile>) -> Self {
        let byte_count = HEADER_BYTES as u64;
        Self {
            number,
            file,
            byte_count,
            synced_byte_count: 0,
            last_record_offset: byte_count,
            max_index: 0,
        }
    }
}

/// A node's open and locked data directory.
pub struct Storage {
    directory: PathBuf,
    chain_id: ChainId,
    node: NodeIndex,
    segment_bytes: u64,
    /// Not empty once open. The last is appended to.
    segments: VecDeque<Segment>,
    /// The position of the latest `Clear` record.
    cleared_at: LogPosition,
    hard_state: HardState,
    restart_point: SnapshotMetadata,
    quarantine: Quarantine,
    /// The directory is empty although the chain has started.
    is_lost: bool,
    sync_mark: SyncMark,
    tail_copy: TailCopy,
    /// Both syncs before the last acknowledgement were slow.
    is_disk_slow: bool,
    pub(crate) reader: LogReader,
    pub(crate) snapshots: SnapshotStore,
    _lock_file: File,
}

impl Storage {
    /// Accounts for a record at the end of the last segment.
    fn index_record(&mut self, record: &Record, byte_count: u64) {
        let segment = self.segments.back_mut().expect("the record is in a segment");
        let mut locations = lock(&self.reader.0);
        match record {
            Record::HardState(hard_state) => self.hard_state = *hard_state,
            Record::Clear(position) => {
                locations.clear();
                self.cleared_at = *position;
                segment.max_index = segment.max_index.max(position.index);
            }
            Record::Entry(Entry { position: LogPosition { term, index }, data }) => {
                locations.split_off(index);
                if !locations.contains_key(&(index - 1)) {
                    locations.clear();
                }
                let metadata = EntryMetadata { term: *term, byte_count: data.len() as u32 };
                let offset = segment.byte_count;
                locations
                    .insert(*index, Location { metadata, segment: segment.file.clone(), offset });
                segment.max_index = segment.max_index.max(*index);
            }
        }
        segment.last_record_offset = segment.byte_count;
        segment.byte_count += byte_count;
    }

    /// Whether there is no entry, snapshot or quarantined file.
    pub fn is_empty(&self) -> bool {
        self.restart_point.position.index == 0
            && lock(&self.reader.0).is_empty()
            && !self.quarantine.is_active()
    }

    /// States that the chain has committed entries. An empty directory then counts as a corrupt
    /// one, so that voters that have lost their disks do not begin the chain again.
    pub fn expect_entries(&mut self) {
        self.is_lost = self.is_empty();
    }

    /// Whether data is known to be missing. Removing the quarantine by hand does not change that.
    pub fn has_lost_data(&self) -> bool {
        let is_log_discarded =
            lock(&self.reader.0).is_empty() && self.quarantine.is_recovery_pending();
        self.quarantine.is_active()
            || self.quarantine.has_permanent_loss()
            || self.is_lost
            || is_log_discarded
    }

    /// Adds the size of the store that the restart point names. The log is retained for a peer's
    /// transfer in proportion to it.
    pub fn add_store_bytes(&mut self, byte_count: u64) {
        self.restart_point.byte_count += byte_count;
    }

    pub fn get_restart_position(&self) -> LogPosition {
        self.restart_point.position
    }

    /// Yields the entries after the restart point, committed or not.
    pub fn read_entries(&self) -> impl Iterator<Item = io::Result<Entry>> {
        (self.restart_point.position.index + 1..)
            .map_while(|index| self.reader.read_entry(index).transpose())
    }

    pub(crate) fn get_stored_state(&self) -> StoredState {
        let is_corrupt = self.has_lost_data();
        let locations = lock(&self.reader.0);
        let log = locations.iter().map(|(&index, location)| (index, location.metadata));
        let (retained, entries) =
            StoredState::split_log(self.cleared_at, self.restart_point.position, log);
        StoredState {
            hard_state: self.hard_state,
            restart_point: self.restart_point,
            retained,
            entries,
            is_corrupt,
        }
    }

    /// `snapshot` is the file for `write.restart_point`. The write is durable after `sync_log`.
    /// After an error the storage must not be used again.
    pub(crate) fn apply_write(
        &mut self,
        write: LogWrite,
        snapshot: Option<WrittenSnapshot>,
    ) -> io::Result<()> {
        if write.has_lost_data && !self.quarantine.is_active() {
            self.quarantine.activate()?;
        }
        if let Some(snapshot) = snapshot {
            self.sync_log()?;
            self.restart_point = snapshot.metadata;
            self.snapshots.install(snapshot)?;
        }
        if write.clear_log {
            self.clear_log()?;
        }
        if let Some(index) = write.compact_through {
            self.compact_log(index)?;
        }
        if write.is_recovered && self.quarantine.is_recovery_pending() {
            self.sync_log()?;
            self.quarantine.remove_files()?;
        }
        if self.get_last_segment().byte_count >= self.segment_bytes {
            self.start_segment()?;
        }
        let entries = write.entries.into_iter().map(Record::Entry);
        self.append_records(entries.chain([Record::HardState(write.hard_state)]).collect())
    }

    fn get_last_segment(&self) -> &Segment {
        self.segments.back().expect("an open log has a segment")
    }

    fn append_records(&mut self, records: Vec<Record>) -> io::Result<()> {
        let segment = self.get_last_segment().file.clone();
        let mut output = BufWriter::new(&segment.file);
        let sizes: io::Result<Vec<u64>> =
            records.iter().map(|record| record.write_to(&mut output)).collect();
        let sizes = sizes.and_then(|sizes| output.flush().map(|()| sizes));
        for (record, byte_count) in records.iter().zip(sizes.with_path(&segment.path)?) {
            self.index_record(record, byte_count);
        }
        Ok(())
    }

    /// Each segment starts with the hard state, so that older ones can be removed.
    fn start_segment(&mut self) -> io::Result<()> {
        self.sync_log()?;
        let number = self.segments.back().map_or(0, |last| last.number + 1);
        let file = Arc::new(SegmentFile::open(get_segment_path(&self.directory, number))?);
        let header = encode_header(SEGMENT_MAGIC, self.chain_id, [self.node.into(), 0]);
        (&file.file).write_all(&header).with_path(&file.path)?;
        self.segments.push_back(Segment::new(number, file));
        self.append_records(vec![Record::HardState(self.hard_state)])?;
        self.sync_log()?;
        // A quarantine starts the segment numbers again.
        self.sync_mark.sync_file()?;
        sync_directory(&self.directory)
    }

    fn clear_log(&mut self) -> io::Result<()> {
        self.start_segment()?;
        self.append_records(vec![Record::Clear(self.restart_point.position)])?;
        self.sync_log()?;
        self.remove_segments(self.segments.len())
    }

    /// The entry at `index` stays, to show that the log continues the restart point.
    fn compact_log(&mut self, index: LogIndex) -> io::Result<()> {
        let count = self.segments.iter().take_while(|segment| segment.max_index < index).count();
        self.remove_segments(count)?;
        let mut locations = lock(&self.reader.0);
        *locations = locations.split_off(&index);
        Ok(())
    }

    /// Removes the oldest `count` segments, but never the last.
    fn remove_segments(&mut self, count: usize) -> io::Result<()> {
        let removed: Vec<_> = self.segments.drain(..count.min(self.segments.len() - 1)).collect();
        if removed.is_empty() {
            return Ok(());
        }
        lock(&self.reader.0).retain(|_, location| {
            !removed.iter().any(|segment| Arc::ptr_eq(&segment.file, &location.segment))
        });
        for segment in &removed {
            fs::remove_file(&segment.file.path).with_path(&segment.file.path)?;
            // A segment that reappeared after a power loss could leave a gap, which ends the log.
            sync_directory(&self.directory)?;
        }
        close_in_background(removed);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
