//! Snapshot files: a header, then checksummed chunks of the application's bytes, then an empty one.
//!
//! The application keeps the bulk of its state in a store, a directory that those bytes name.

use std::fs::{self, File};
use std::io::{self, BufRead, Read, Write};
use std::path::{Path, PathBuf};

use leasehold_consensus::{LogPosition, SnapshotMetadata};
use leasehold_protocol::ChainId;

use crate::files::{
    PathContext, close_in_background, compute_checksum, describe_corruption, encode_header,
    get_array, read_header, read_if_complete, sync_directory,
};

const SNAPSHOT_MAGIC: [u8; 8] = *b"LSHD-SNP";
pub(crate) const CHUNK_BYTES: usize = 1 << 20;
/// Frequent syncs keep the dirty pages few, so that the log's own syncs do not queue behind them.
const CHUNKS_PER_SYNC: u32 = 16;
/// A chunk's length and checksum.
const CHUNK_HEADER_BYTES: usize = 8;
const PENDING_EXTENSION: &str = "pending";
/// Begins the name of each store in the data directory. The stores enter the quarantine with the snapshot.
pub const STORE_PREFIX: &str = "store-";

#[derive(Clone)]
pub(crate) struct SnapshotStore {
    directory: PathBuf,
    chain_id: ChainId,
}

impl SnapshotStore {
    /// Removes the snapshots that an earlier process never made its restart point.
    pub(crate) fn open(directory: &Path, chain_id: ChainId) -> io::Result<Self> {
        for item in fs::read_dir(directory).with_path(directory)? {
            let path = item?.path();
            if path.extension().is_some_and(|extension| extension == PENDING_EXTENSION) {
                fs::remove_file(&path).with_path(&path)?;
            }
        }
        Ok(Self { directory: directory.to_owned(), chain_id })
    }

    pub(crate) fn get_restart_path(&self) -> PathBuf {
        self.directory.join("snapshot")
    }

    pub(crate) fn open_restart_point(&self) -> io::Result<Option<SnapshotReader>> {
        match self.open_file(&self.get_restart_path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    pub(crate) fn open_file(&self, path: &Path) -> io::Result<SnapshotReader> {
        let open = || {
            let mut file = File::open(path)?;
            let [term, index] = read_header(&mut file, SNAPSHOT_MAGIC, self.chain_id)?
                .ok_or_else(|| describe_corruption("the snapshot's header is corrupt"))?;
            let position = LogPosition { term, index };
            let metadata = SnapshotMetadata { position, byte_count: file.metadata()?.len() };
            let (path, chunk) = (path.to_owned(), io::Cursor::default());
            Ok(SnapshotReader { path, file, metadata, chunk, chunk_count: 0, has_ended: false })
        };
        open().with_path(path)
    }

    pub(crate) fn write(
        &self,
        position: LogPosition,
        write_contents: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<WrittenSnapshot> {
        let name = format!("snapshot-{:016x}.{PENDING_EXTENSION}", rand::random::<u64>());
        let metadata = SnapshotMetadata { position, byte_count: 0 };
        let mut snapshot =
            WrittenSnapshot { path: self.directory.join(name), metadata, handle_decision: None };
        let write_file = || {
            let mut file = File::create_new(&snapshot.path)?;
            file.write_all(&encode_header(
                SNAPSHOT_MAGIC,
                self.chain_id,
                [position.term, position.index],
            ))?;
            let mut writer = ChunkWriter { file, chunk: Vec::new(), chunk_count: 0 };
            write_contents(&mut writer)?;
            if !writer.chunk.is_empty() {
                writer.write_chunk()?;
            }
            writer.write_chunk()?;
            writer.file.sync_data()?;
            Ok(writer.file.metadata()?.len())
        };
        snapshot.metadata.byte_count = write_file().with_path(&snapshot.path)?;
        Ok(snapshot)
    }

    pub(crate) fn install(&self, mut snapshot: WrittenSnapshot) -> io::Result<()> {
        // After an error, either file may be the restart point.
        let handle_decision = snapshot.handle_decision.take();
        let path = self.get_restart_path();
        let replaced_file = File::open(&path).ok();
        fs::rename(&snapshot.path, &path).with_path(&snapshot.path)?;
        sync_directory(&self.directory)?;
        close_in_background(replaced_file);
        handle_decision.into_iter().for_each(|handle_decision| handle_decision(true));
        Ok(())
    }
}

/// Gets true once a snapshot is durable as the restart point, and false if it is not used. It is not
/// called if the node stops first. It must not block.
pub type DecisionHandler = Box<dyn FnOnce(bool) + Send>;

/// The store that a snapshot names.
pub struct AttachedStore {
    pub byte_count: u64,
    pub handle_decision: DecisionHandler,
}

/// A complete, synced snapshot that is not the restart point yet. Dropping it deletes the file.
pub struct WrittenSnapshot {
    pub(crate) path: PathBuf,
    pub(crate) metadata: SnapshotMetadata,
    handle_decision: Option<DecisionHandler>,
}

impl WrittenSnapshot {
    pub fn attach_store(mut self, store: AttachedStore) -> Self {
        self.metadata.byte_count += store.byte_count;
        self.handle_decision = Some(store.handle_decision);
        self
    }

    pub(crate) fn decline(mut self) {
        self.handle_decision.take().into_iter().for_each(|handle_decision| handle_decision(false));
    }
}

impl Drop for WrittenSnapshot {
    fn drop(&mut self) {
        // An installed snapshot has another name. A file that remains goes at the next start.
        if let Ok(file) = File::open(&self.path)
            && fs::remove_file(&self.path).is_ok()
        {
            close_in_background(file);
        }
    }
}

/// Covers the chunk's number, so that misplaced or zeroed blocks of the disk do not pass.
fn compute_chunk_checksum(chunk_number: u32, chunk: &[u8]) -> [u8; 4] {
    compute_checksum(&chunk_number.to_le_bytes(), chunk)
}

struct ChunkWriter {
    file: File,
    chunk: Vec<u8>,
    chunk_count: u32,
}

impl ChunkWriter {
    fn write_chunk(&mut self) -> io::Result<()> {
        let length = (self.chunk.len() as u32).to_le_bytes();
        self.file.write_all(
            [length, compute_chunk_checksum(self.chunk_count, &self.chunk)].as_flattened(),
        )?;
        self.file.write_all(&self.chunk)?;
        self.chunk.clear();
        self.chunk_count += 1;
        if self.chunk_count.is_multiple_of(CHUNKS_PER_SYNC) {
            self.file.sync_data()?;
        }
        Ok(())
    }
}

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.chunk.len() == CHUNK_BYTES {
            self.write_chunk()?;
        }
        let byte_count = bytes.len().min(CHUNK_BYTES - self.chunk.len());
        self.chunk.extend_from_slice(&bytes[..byte_count]);
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Yields the bytes that the application wrote. It yields none before their checksum is verified.
pub struct SnapshotReader {
    path: PathBuf,
    file: File,
    metadata: SnapshotMetadata,
    chunk: io::Cursor<Vec<u8>>,
    chunk_count: u32,
    has_ended: bool,
}

impl SnapshotReader {
    /// The last entry that the snapshot includes.
    pub fn get_position(&self) -> LogPosition {
        self.metadata.position
    }

    pub(crate) fn get_metadata(&self) -> SnapshotMetadata {
        self.metadata
    }

    fn read_chunk(&mut self) -> io::Result<()> {
        let mut header = [0; CHUNK_HEADER_BYTES];
        let mut chunk = std::mem::take(&mut self.chunk).into_inner();
        let has_header = read_if_complete(&mut self.file, &mut header)?;
        let length = u32::from_le_bytes(get_array(&header, 0)) as usize;
        chunk.resize(length.min(CHUNK_BYTES), 0);
        if !(has_header
            && length <= CHUNK_BYTES
            && read_if_complete(&mut self.file, &mut chunk)?
            && compute_chunk_checksum(self.chunk_count, &chunk) == header[4..])
        {
            let cause = format!("chunk {} of the snapshot is corrupt", self.chunk_count);
            return Err(describe_corruption(cause));
        }
        self.chunk = io::Cursor::new(chunk);
        self.chunk_count += 1;
        self.has_ended = length == 0;
        Ok(())
    }
}

impl BufRead for SnapshotReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.chunk.fill_buf()?.is_empty() && !self.has_ended {
            self.read_chunk().with_path(&self.path)?;
        }
        self.chunk.fill_buf()
    }

    fn consume(&mut self, byte_count: usize) {
        self.chunk.consume(byte_count);
    }
}

impl Read for SnapshotReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.chunk.read(buffer)
    }
}
