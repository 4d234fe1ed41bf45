//! Opens a data directory, and repairs it after a crash or corruption.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use leasehold_consensus::{HardState, LogPosition, SnapshotMetadata};
use leasehold_protocol::{ChainId, NodeIndex};

use super::{LogReader, Quarantine, SEGMENT_BYTES, Segment, Storage, SyncMark, TailCopy};
use crate::files::{
    HEADER_BYTES, PathContext, classify_read_error, is_corruption, lock, read_header,
    sync_directory,
};
use crate::segment::{Record, SEGMENT_MAGIC, SegmentFile, get_segment_path, parse_segment_number};
use crate::snapshot::{STORE_PREFIX, SnapshotReader, SnapshotStore};

/// Covers a segment's header and first record, which are synced before anything is appended.
const NEW_SEGMENT_BYTES: u64 = 2 * HEADER_BYTES as u64;
/// Receives the bytes that were last cut from the end of the log.
const CUT_TAIL_NAME: &str = "cut-tail";

impl Storage {
    /// Creates `directory` if it is missing. Returns the snapshot from which the application
    /// starts; without one it starts from genesis. If that snapshot cannot be loaded, the
    /// application calls [`Storage::quarantine_corrupt_snapshot`]. A snapshot from before the log's
    /// first entry is not returned, and [`Storage::get_restart_position`] is then that entry's.
    ///
    /// The last segment is cut at its first invalid record, as a crash can leave one there, unless
    /// a synced record follows. That and other corruption move the log to the quarantine. A log
    /// that has lost its synced end is kept, but `has_lost_data` holds.
    pub fn open(
        directory: &Path,
        chain_id: ChainId,
        node: NodeIndex,
    ) -> io::Result<(Self, Option<SnapshotReader>)> {
        Self::open_with_retention(directory, chain_id, node, false)
    }

    /// With `retains_log`, the entries before the restart point stay, for archives that lack them.
    pub fn open_with_retention(
        directory: &Path,
        chain_id: ChainId,
        node: NodeIndex,
        retains_log: bool,
    ) -> io::Result<(Self, Option<SnapshotReader>)> {
        let lock_file = lock_directory(directory).with_path(directory)?;
        let mut storage = Self {
            directory: directory.to_owned(),
            chain_id,
            node,
            segment_bytes: SEGMENT_BYTES,
            segments: VecDeque::new(),
            cleared_at: LogPosition::default(),
            hard_state: HardState::default(),
            restart_point: SnapshotMetadata::default(),
            quarantine: Quarantine::open(directory)?,
            is_lost: false,
            sync_mark: SyncMark::open(directory, chain_id)?,
            tail_copy: TailCopy::new(directory, chain_id),
            is_disk_slow: false,
            reader: LogReader::default(),
            snapshots: SnapshotStore::open(directory, chain_id)?,
            _lock_file: lock_file,
        };
        // The files of another chain or node cause an error before anything is moved.
        let snapshot = match storage.snapshots.open_restart_point() {
            Err(error) if !is_corruption(&error) => return Err(error),
            result => result,
        };
        let stored_tail = storage.tail_copy.read_tail()?;
        storage.restore_tail(&stored_tail)?;
        let is_synced_end_unknown = stored_tail.is_corrupt || storage.sync_mark.was_corrupt;
        let corrupt_segment = storage.replay_segments(is_synced_end_unknown)?;
        storage.tail_copy.remove_file()?;
        let Ok(mut snapshot) = snapshot else {
            storage.quarantine_snapshot()?;
            return Ok((storage, None));
        };
        storage.restart_point =
            snapshot.as_ref().map(SnapshotReader::get_metadata).unwrap_or_default();
        // An operator has copied it from another node. The log is intact, and may be needed.
        if snapshot.is_some()
            && corrupt_segment.is_none()
            && storage.starts_after_restart_point()
            && let Some(position) = storage.find_first_committed_position()
        {
            (storage.restart_point.position, snapshot) = (position, None);
        }
        if corrupt_segment.is_some() || storage.starts_after_restart_point() {
            let is_snapshot_missing = snapshot.is_none() && storage.starts_after_restart_point();
            let stores = if is_snapshot_missing { storage.list_store_paths()? } else { Vec::new() };
            storage.quarantine_files(
                [stores, storage.list_segment_paths()?].concat(),
                corrupt_segment,
            )?;
        } else {
            if storage.ends_before_sync_mark() {
                storage.record_lost_tail()?;
            }
            if storage.segments.is_empty() || !storage.continues_restart_point() {
                storage.clear_log()?;
            }
        }
        storage.sync_log()?;
        storage.sync_mark.sync_file()?;
        sync_directory(directory)?;
        // Consensus then starts at the restart point, so it would not count the earlier entries.
        if !retains_log {
            storage.compact_log(storage.restart_point.position.index)?;
        }
        Ok((storage, snapshot))
    }

    /// Verifies the restart point's checksums. If one fails, empties the data directory and
    /// returns true: the application then starts from genesis.
    pub fn quarantine_corrupt_snapshot(&mut self) -> io::Result<bool> {
        let Some(mut snapshot) = self.snapshots.open_restart_point()? else { return Ok(false) };
        match io::copy(&mut snapshot, &mut io::sink()) {
            Err(error) if is_corruption(&error) => self.quarantine_snapshot().map(|()| true),
            result => result.map(|_| false),
        }
    }

    /// Leaves the restart point and the log in place, for a node that loads a peer's state.
    pub fn keep_snapshot_for_diagnosis(&self) -> io::Result<()> {
        self.quarantine.link_corrupt_file(&self.snapshots.get_restart_path())
    }

    /// Empties the data directory, because the log is of no use without the snapshot that it continues.
    pub fn quarantine_snapshot(&mut self) -> io::Result<()> {
        let path = self.snapshots.get_restart_path();
        self.restart_point = SnapshotMetadata::default();
        let paths =
            [vec![path.clone()], self.list_store_paths()?, self.list_segment_paths()?].concat();
        self.quarantine_files(paths, Some(path))
    }

    /// `paths` includes every segment, oldest first.
    fn quarantine_files(
        &mut self,
        paths: Vec<PathBuf>,
        corrupt_path: Option<PathBuf>,
    ) -> io::Result<()> {
        self.quarantine.add_files(&paths, corrupt_path.as_deref())?;
        self.segments.clear();
        self.clear_log()
    }

    /// Returns the application's stores, of which the restart point names at most one.
    pub fn list_store_paths(&self) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for item in fs::read_dir(&self.directory).with_path(&self.directory)? {
            let item = item?;
            paths.extend(
                item.file_name().to_string_lossy().starts_with(STORE_PREFIX).then(|| item.path()),
            );
        }
        Ok(paths)
    }

    fn list_segment_numbers(&self) -> io::Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for item in fs::read_dir(&self.directory).with_path(&self.directory)? {
            numbers.extend(parse_segment_number(&item?.path()));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub(super) fn list_segment_paths(&self) -> io::Result<Vec<PathBuf>> {
        let numbers = self.list_segment_numbers()?.into_iter();
        Ok(numbers.map(|number| get_segment_path(&self.directory, number)).collect())
    }

    /// Returns the first segment with a defect that no crash can cause.
    fn replay_segments(&mut self, is_synced_end_unknown: bool) -> io::Result<Option<PathBuf>> {
        let numbers = self.list_segment_numbers()?;
        for &number in &numbers {
            let path = get_segment_path(&self.directory, number);
            let is_last = numbers.last() == Some(&number);
            if self.segments.back().is_some_and(|previous| previous.number + 1 != number) {
                return Ok(Some(path));
            }
            match self
                .replay_segment(number, &path, is_last, is_synced_end_unknown)
                .with_path(&path)
            {
                Ok(true) => {}
                Err(error) if !is_corruption(&error) => return Err(error),
                Ok(false) | Err(_) => return Ok(Some(path)),
            }
        }
        Ok(None)
    }

    /// Returns false if the file is corrupt.
    fn replay_segment(
        &mut self,
        number: u64,
        path: &Path,
        is_last: bool,
        is_synced_end_unknown: bool,
    ) -> io::Result<bool> {
        if is_last {
            rewrite_tail(path, self.sync_mark.read_offset(number).unwrap_or(0))?;
        }
        let file = Arc::new(SegmentFile::open(path.to_owned())?);
        let file_bytes = file.file.metadata()?.len();
        let mut input = BufReader::new(&file.file);
        let Some([node, _]) = read_header(&mut input, SEGMENT_MAGIC, self.chain_id)? else {
            let is_torn = is_last && file_bytes <= NEW_SEGMENT_BYTES;
            return if is_torn { fs::remove_file(path).map(|()| true) } else { Ok(false) };
        };
        if node != u64::from(self.node) {
            return Err(io::Error::other(format!(
                "the log belongs to the node with index {node}, and this node has index {}",
                self.node
            )));
        }
        let mut offset = HEADER_BYTES as u64;
        self.segments.push_back(Segment::new(number, file.clone()));
        while let Some((record, byte_count)) = Record::read_from(&mut input, file_bytes - offset)? {
            self.index_record(&record, byte_count);
            offset += byte_count;
        }
        if is_last && offset < file_bytes {
            let marked_offset = self.sync_mark.read_offset(number);
            if let Some(start) = marked_offset.filter(|start| (offset..file_bytes).contains(start))
            {
                input.seek(SeekFrom::Start(start))?;
                if Record::read_from(&mut input, file_bytes - start)?.is_some() {
                    return Ok(false);
                }
            }
            if is_synced_end_unknown {
                self.record_lost_tail()?;
            }
            tracing::warn!(path = %path.display(), offset, "cutting the log at an invalid record");
            input.seek(SeekFrom::Start(offset))?;
            // A write that was torn by a full disk leaves no space for the copy.
            let copy = File::create(self.directory.join(CUT_TAIL_NAME));
            if let Err(error) = copy.and_then(|mut copy| io::copy(&mut input, &mut copy)) {
                tracing::warn!(%error, "cannot keep the bytes that are cut from the log");
            }
            file.file.set_len(offset)?;
        }
        Ok(is_last || offset == file_bytes)
    }

    fn record_lost_tail(&mut self) -> io::Result<()> {
        tracing::error!("the log has lost synced records; the node recovers from its peers");
        self.quarantine.activate()
    }

    fn ends_before_sync_mark(&self) -> bool {
        let end = self.segments.back().map_or([0, 0], |last| [last.number, last.byte_count]);
        // A segment's first record is marked before the directory has been synced.
        (self.sync_mark.read_location())
            .is_some_and(|mark @ [_, offset]| offset > HEADER_BYTES as u64 && end <= mark)
    }

    /// True if a snapshot or a segment is missing.
    fn starts_after_restart_point(&self) -> bool {
        let first_index = lock(&self.reader.0).keys().next().copied();
        let base_index = first_index.map_or(self.cleared_at.index, |first| first - 1);
        base_index > self.restart_point.position.index
    }

    fn find_first_committed_position(&self) -> Option<LogPosition> {
        let locations = lock(&self.reader.0);
        let (&index, location) = locations.first_key_value()?;
        let position = LogPosition { term: location.metadata.term, index };
        (index <= self.hard_state.commit_index).then_some(position)
    }

    /// False after a crash between storing a fetched snapshot and clearing the log, and after a cut.
    fn continues_restart_point(&self) -> bool {
        let position = self.restart_point.position;
        let locations = lock(&self.reader.0);
        match locations.get(&position.index) {
            Some(location) => location.metadata.term == position.term,
            None => {
                self.cleared_at == position
                    && locations.keys().next().is_none_or(|first| first - 1 == position.index)
            }
        }
    }
}

/// Makes the bytes from `offset` on durable. After a failed sync, Linux keeps the pages cached but
/// marks them clean, so another sync alone would succeed without storing them.
fn rewrite_tail(path: &Path, offset: u64) -> io::Result<()> {
    let mut file = File::options().read(true).write(true).open(path)?;
    let mut tail = Vec::new();
    file.seek(SeekFrom::Start(offset))?;
    file.read_to_end(&mut tail).map_err(classify_read_error)?;
    file.write_all_at(&tail, offset)?;
    file.sync_data()
}

fn lock_directory(directory: &Path) -> io::Result<File> {
    fs::create_dir_all(directory)?;
    if let Some(parent) = directory.canonicalize()?.parent() {
        sync_directory(parent)?;
    }
    let file = File::create(directory.join("lock"))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(fs::TryLockError::Error(error)) => Err(error),
        Err(fs::TryLockError::WouldBlock) => {
            Err(io::Error::other("another process is using the data directory"))
        }
    }
}
