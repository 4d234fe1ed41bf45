//! Names a record of the log that has been synced, which tells corruption from a torn write.
//!
//! A power loss can store a later unsynced page without an earlier one, so a valid record after an
//! invalid one proves nothing by itself. The mark is written and synced after the log's sync.
//! An old, torn or missing mark only detects less.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use leasehold_protocol::ChainId;

use crate::files::{HEADER_BYTES, PathContext, encode_header, is_corruption, read_header};

const SYNC_MARK_NAME: &str = "sync-mark";
const SYNC_MARK_MAGIC: [u8; 8] = *b"LSHD-SYN";
/// An acknowledgement waits this long for the mark's sync, which then continues in the background.
/// Without the limit, a slow disk would halve the rate of blocks and delay every lease's expiry.
const SYNC_WAIT_TIMEOUT: Duration = Duration::from_millis(50);

pub(super) struct SyncMark {
    path: PathBuf,
    file: File,
    chain_id: ChainId,
    /// Each request is dropped when a sync that began after it has ended.
    sync_requests: mpsc::Sender<mpsc::Sender<()>>,
    /// The last sync took longer than `SYNC_WAIT_TIMEOUT`, so a wait would only add that time.
    is_slow: Arc<AtomicBool>,
}

impl SyncMark {
    pub fn open(data_directory: &Path, chain_id: ChainId) -> io::Result<Self> {
        let path = data_directory.join(SYNC_MARK_NAME);
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = file.with_path(&path)?;
        // An intact mark of another version or chain is an error, and so is never overwritten.
        match read_header(&mut &file, SYNC_MARK_MAGIC, chain_id) {
            Err(error) if is_corruption(&error) => file.set_len(0).with_path(&path)?,
            result => _ = result.with_path(&path)?,
        }
        let (sync_requests, requests) = mpsc::channel();
        let is_slow = Arc::new(AtomicBool::new(false));
        let (thread_file, thread_is_slow) = (file.try_clone()?, is_slow.clone());
        thread::Builder::new().name("sync-mark".to_owned()).spawn(move || {
            while let Ok(first) = requests.recv() {
                let _batch: Vec<_> = std::iter::once(first).chain(requests.try_iter()).collect();
                let start_time = Instant::now();
                if let Err(error) = thread_file.sync_data() {
                    tracing::warn!(%error, "cannot sync {SYNC_MARK_NAME}");
                }
                thread_is_slow.store(start_time.elapsed() > SYNC_WAIT_TIMEOUT, Ordering::Relaxed);
            }
        })?;
        Ok(Self { file, path, chain_id, sync_requests, is_slow })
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

    /// Starts a sync of the mark, and waits for it at most `SYNC_WAIT_TIMEOUT`.
    pub fn sync_with_timeout(&self) {
        let (request, completion) = mpsc::channel();
        _ = self.sync_requests.send(request);
        if !self.is_slow.load(Ordering::Relaxed) {
            _ = completion.recv_timeout(SYNC_WAIT_TIMEOUT);
        }
    }

    /// Required after the mark has moved backward, before the log grows past the earlier mark.
    pub fn sync_file(&self) -> io::Result<()> {
        self.file.sync_data().with_path(&self.path)
    }
}
