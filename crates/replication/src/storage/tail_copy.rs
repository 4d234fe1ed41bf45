//! A second copy of the log's unsynced end, which a slow disk syncs in parallel with the log.
//!
//! The sync mark must follow the log's sync, so it would double the time of a block. This file is
//! overwritten in place, and each sector has a checksum. A power loss stores a sector whole or not
//! at all, so a torn copy has valid sectors of earlier writes, and was never acknowledged. A
//! complete copy repairs the log, and an invalid sector is corruption.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use leasehold_os::is_unreadable_data;
use leasehold_protocol::ChainId;

use crate::files::{
    HEADER_BYTES, PathContext, compute_checksum, encode_header, get_array, read_header,
    sync_directory,
};

const TAIL_COPY_NAME: &str = "tail-copy";
const TEMPORARY_NAME: &str = "tail-copy.tmp";
const TAIL_COPY_MAGIC: [u8; 8] = *b"LSHD-END";
/// A sector has the file header, the length of the whole tail, a part of it, and a checksum.
pub(super) const SECTOR_BYTES: usize = 512;
const DATA_OFFSET: usize = HEADER_BYTES + 4;
const CHECKSUM_OFFSET: usize = SECTOR_BYTES - 4;
const DATA_BYTES: usize = CHECKSUM_OFFSET - DATA_OFFSET;
const SECTOR_COUNT: usize = 8192;
/// Holds a full block of the default budget.
pub(super) const MAX_TAIL_BYTES: u64 = (SECTOR_COUNT * DATA_BYTES) as u64;

/// A range of the log, whose preceding bytes were synced. A later one compares as greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Tail {
    pub segment_number: u64,
    pub offset: u64,
    pub byte_count: u32,
}

/// What the previous process left in the file.
#[derive(Default)]
pub(super) struct StoredTail {
    /// The latest one of which a sector is valid.
    pub tail: Tail,
    /// `None` unless the copy is complete.
    pub data: Option<Vec<u8>>,
    pub is_corrupt: bool,
}

/// The file exists only once a slow disk has needed it.
pub(super) struct TailCopy {
    directory: PathBuf,
    chain_id: ChainId,
    creation: Option<JoinHandle<Option<File>>>,
    file: Option<File>,
}

impl TailCopy {
    pub fn new(data_directory: &Path, chain_id: ChainId) -> Self {
        Self { directory: data_directory.to_owned(), chain_id, creation: None, file: None }
    }

    /// Returns whether `write_tail` may be called. Otherwise the file is created in the background.
    pub fn prepare_file(&mut self) -> bool {
        if let Some(creation) = self.creation.take_if(|creation| creation.is_finished()) {
            self.file = creation.join().expect("the creation does not panic");
        } else if self.file.is_none() && self.creation.is_none() {
            let (directory, chain_id) = (self.directory.clone(), self.chain_id);
            self.creation = Some(thread::spawn(move || {
                let result = create_file(&directory, chain_id);
                result.inspect_err(|error| tracing::warn!(%error, "cannot create a file")).ok()
            }));
        }
        self.file.is_some()
    }

    /// Overwrites the previous copy, and syncs the file.
    pub fn write_tail(&self, tail: Tail, data: &[u8]) -> io::Result<()> {
        let file = self.file.as_ref().expect("`prepare_file` has returned true");
        let sectors = data.chunks(DATA_BYTES).enumerate();
        let sectors: Vec<_> =
            sectors.map(|(index, part)| encode_sector(self.chain_id, index, tail, part)).collect();
        (file.write_all_at(&sectors.concat(), 0).and_then(|()| file.sync_data()))
            .with_path(&self.directory.join(TAIL_COPY_NAME))
    }

    pub fn read_tail(&self) -> io::Result<StoredTail> {
        let path = self.directory.join(TAIL_COPY_NAME);
        let contents = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(StoredTail::default());
            }
            Err(error) if is_unreadable_data(&error) => Vec::new(),
            result => result.with_path(&path)?,
        };
        let sectors = (contents.as_chunks().0.iter().enumerate())
            .map(|(index, sector)| decode_sector(self.chain_id, index, sector))
            .collect::<io::Result<Vec<_>>>()
            .with_path(&path)?;
        let tail = sectors.iter().flatten().map(|(tail, _)| *tail).max().unwrap_or_default();
        let sector_count = (tail.byte_count as usize).div_ceil(DATA_BYTES).max(1);
        let used_sectors: Option<Vec<_>> =
            (0..sector_count).map(|index| *sectors.get(index)?).collect();
        let is_corrupt = used_sectors.is_none();
        let data = used_sectors.filter(|used| used.iter().all(|(it, _)| *it == tail)).map(|used| {
            let bytes = used.into_iter().flat_map(|(_, part)| part);
            bytes.copied().take(tail.byte_count as usize).collect()
        });
        Ok(StoredTail { tail, data, is_corrupt })
    }

    /// Must be durable before the log's offsets are used again, after a cut or a quarantine.
    pub fn remove_file(&self) -> io::Result<()> {
        for path in [TAIL_COPY_NAME, TEMPORARY_NAME].map(|name| self.directory.join(name)) {
            match fs::remove_file(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result.with_path(&path)?,
            }
        }
        Ok(())
    }
}

/// The file gets its name only when every sector is valid.
fn create_file(directory: &Path, chain_id: ChainId) -> io::Result<File> {
    let path = directory.join(TEMPORARY_NAME);
    let sectors: Vec<_> = (0..SECTOR_COUNT)
        .map(|index| encode_sector(chain_id, index, Tail::default(), &[]))
        .collect();
    let mut file = File::create(&path).with_path(&path)?;
    (file.write_all(&sectors.concat()).and_then(|()| file.sync_data()))
        .and_then(|()| fs::rename(&path, directory.join(TAIL_COPY_NAME)))
        // A partial file would take the last space of a full disk from the log.
        .inspect_err(|_| _ = fs::remove_file(&path))
        .with_path(&path)?;
    sync_directory(directory).map(|()| file)
}

pub(super) fn encode_sector(chain_id: ChainId, index: usize, tail: Tail, part: &[u8]) -> Vec<u8> {
    let mut sector = encode_header(TAIL_COPY_MAGIC, chain_id, [tail.segment_number, tail.offset]);
    sector.extend(tail.byte_count.to_le_bytes());
    sector.extend(part);
    sector.resize(CHECKSUM_OFFSET, 0);
    sector.extend(compute_sector_checksum(index, &sector));
    sector
}

/// Returns `None` for an invalid sector.
fn decode_sector(
    chain_id: ChainId,
    index: usize,
    sector: &[u8; SECTOR_BYTES],
) -> io::Result<Option<(Tail, &[u8])>> {
    let header = read_header(&mut &sector[..], TAIL_COPY_MAGIC, chain_id)?;
    let is_valid = compute_sector_checksum(index, sector) == sector[CHECKSUM_OFFSET..];
    Ok(header.filter(|_| is_valid).map(|[segment_number, offset]| {
        let byte_count = u32::from_le_bytes(get_array(sector, HEADER_BYTES));
        (Tail { segment_number, offset, byte_count }, &sector[DATA_OFFSET..CHECKSUM_OFFSET])
    }))
}

/// Skips the header's own checksum: a CRC over a message and its CRC is independent of the message.
fn compute_sector_checksum(index: usize, sector: &[u8]) -> [u8; 4] {
    let prefix = [&(index as u64).to_le_bytes(), &sector[..HEADER_BYTES - 4]].concat();
    compute_checksum(&prefix, &sector[HEADER_BYTES..CHECKSUM_OFFSET])
}
