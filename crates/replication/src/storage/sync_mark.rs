//! Names a record of the log that has been synced, which tells corruption from a torn write.
//!
//! A power loss can store a later unsynced page without an earlier one, so a valid record after an
//! invalid one proves nothing by itself. The mark is written and synced after the log's sync.
//! It fits one sector, so a power loss does not tear it. An old or missing mark only detects less.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use leasehold_protocol::ChainId;

use crate::files::{HEADER_BYTES, PathContext, encode_header, is_corruption, read_header};

const SYNC_MARK_NAME: &str = "sync-mark";
const SYNC_MARK_MAGIC: [u8; 8] = *b"LSHD-SYN";

pub(super) struct SyncMark {
    path: PathBuf,
    file: File,
    chain_id: ChainId,
    /// The file was invalid when it was opened.
    pub was_corrupt: bool,
}

impl SyncMark {
    pub fn open(data_directory: &Path, chain_id: ChainId) -> io::Result<Self> {
        let path = data_directory.join(SYNC_MARK_NAME);
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = file.with_path(&path)?;
        // An intact mark of another version or chain is an error, and so is never overwritten.
        let was_corrupt = match read_header(&mut &file, SYNC_MARK_MAGIC, chain_id) {
            Err(error) if is_corruption(&error) => file.set_len(0).map(|()| true),
            Ok(None) => file.metadata().map(|metadata| metadata.len() > 0),
            result => result.map(|_| false),
        };
        Ok(Self { was_corrupt: was_corrupt.with_path(&path)?, file, path, chain_id })
    }

    /// Returns the segment number and the offset of the marked record.
    pub fn read_location(&self) -> Option<[u64; 2]> {
        let mut header = [0; HEADER_BYTES];
        self.file.read_exact_at(&mut header, 0).ok()?;
        read_header(&mut &header[..], SYNC_MARK_MAGIC, self.chain_id).ok()?
    }

    /// Returns the offset of the marked record, if it is in the segment `segment_number`.
    pub fn read_offset(&self, segment_number: u64) -> Option<u64> {
        let [number, offset] = self.read_location()?;
        (number == segment_number).then_some(offset)
    }

    pub fn write_offset(&self, segment_number: u64, offset: u64) -> io::Result<()> {
        let header = encode_header(SYNC_MARK_MAGIC, self.chain_id, [segment_number, offset]);
        self.file.write_all_at(&header, 0).with_path(&self.path)
    }

    /// Also required after the mark has moved backward, before the log grows past the earlier mark.
    pub fn sync_file(&self) -> io::Result<()> {
        self.file.sync_data().with_path(&self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::Storage;

    #[test]
    fn acknowledges_no_write_unless_the_mark_is_synced() {
        let directory = tempfile::tempdir().unwrap();
        let (mut storage, _) = Storage::open(directory.path(), ChainId([1; 8]), 0).unwrap();
        // This device accepts every write, and fails every sync.
        storage.sync_mark.file = File::options().write(true).open("/dev/null").unwrap();
        storage.sync_log().unwrap();
        let error = storage.sync_log_and_mark().unwrap_err();
        assert!(error.to_string().contains(SYNC_MARK_NAME), "{error}");
    }
}
