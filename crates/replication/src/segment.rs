//! One file of the log: a header, then checksummed records. Files are only appended to. A later
//! entry with the same index replaces an earlier one, so every prefix is a log that once existed.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use leasehold_consensus::{Entry, HardState, LogPosition};
use leasehold_protocol::NodeIndex;

use crate::files::{
    PathContext, compute_checksum, describe_corruption, get_array, read_if_complete,
};

pub(crate) const SEGMENT_MAGIC: [u8; 8] = *b"LSHD-LOG";
/// Checksum, data length, kind, term and index. The checksum covers the rest and the data.
const RECORD_HEADER_BYTES: usize = 25;
const ENTRY_KIND: u8 = 1;
const HARD_STATE_KIND: u8 = 2;
const CLEAR_KIND: u8 = 3;

pub(crate) enum Record {
    Entry(Entry),
    HardState(HardState),
    /// Removes all entries. The log continues after this position.
    Clear(LogPosition),
}

impl Record {
    /// Returns the number of bytes written.
    pub(crate) fn write_to(&self, output: &mut impl Write) -> io::Result<u64> {
        let vote;
        let (kind, position, data) = match self {
            Self::Entry(entry) => (ENTRY_KIND, entry.position, &entry.data[..]),
            Self::Clear(position) => (CLEAR_KIND, *position, &[][..]),
            Self::HardState(state) => {
                vote = state.vote.map(NodeIndex::to_le_bytes);
                let position = LogPosition { term: state.term, index: state.commit_index };
                (HARD_STATE_KIND, position, vote.as_slice().as_flattened())
            }
        };
        let length = u32::try_from(data.len()).map_err(io::Error::other)?.to_le_bytes();
        let (term, index) = (position.term.to_le_bytes(), position.index.to_le_bytes());
        let fields = [&length[..], &[kind], &term, &index].concat();
        output.write_all(&compute_checksum(&fields, data))?;
        output.write_all(&fields)?;
        output.write_all(data)?;
        Ok(get_record_bytes(data.len()))
    }

    /// Returns the record and its size, or `None` if it is incomplete or corrupt. The input has
    /// `remaining_bytes`, which keeps a corrupt length from causing a large allocation.
    pub(crate) fn read_from(
        input: &mut impl Read,
        remaining_bytes: u64,
    ) -> io::Result<Option<(Self, u64)>> {
        let mut header = [0; RECORD_HEADER_BYTES];
        if !read_if_complete(input, &mut header)? {
            return Ok(None);
        }
        let length = u32::from_le_bytes(get_array(&header, 4)) as usize;
        if get_record_bytes(length) > remaining_bytes {
            return Ok(None);
        }
        let mut data = vec![0; length];
        if !read_if_complete(input, &mut data)?
            || compute_checksum(&header[4..], &data) != header[..4]
        {
            return Ok(None);
        }
        let [term, index] = [9, 17].map(|offset| u64::from_le_bytes(get_array(&header, offset)));
        let position = LogPosition { term, index };
        let record = match header[8] {
            ENTRY_KIND if index > 0 => Self::Entry(Entry { position, data: Bytes::from(data) }),
            CLEAR_KIND => Self::Clear(position),
            HARD_STATE_KIND => {
                let vote = data.first_chunk().copied().map(NodeIndex::from_le_bytes);
                Self::HardState(HardState { term, vote, commit_index: index })
            }
            _ => return Ok(None),
        };
        Ok(Some((record, get_record_bytes(length))))
    }
}

fn get_record_bytes(data_bytes: usize) -> u64 {
    (RECORD_HEADER_BYTES + data_bytes) as u64
}

/// Stays readable after compaction unlinks it.
pub(crate) struct SegmentFile {
    pub(crate) path: PathBuf,
    pub(crate) file: File,
}

impl SegmentFile {
    pub(crate) fn open(path: PathBuf) -> io::Result<Self> {
        let file = File::options().read(true).append(true).create(true).open(&path);
        Ok(Self { file: file.with_path(&path)?, path })
    }

    pub(crate) fn read_entry(&self, offset: u64, data_bytes: u32) -> io::Result<Entry> {
        let mut encoding = vec![0; RECORD_HEADER_BYTES + data_bytes as usize];
        self.file.read_exact_at(&mut encoding, offset).with_path(&self.path)?;
        match Record::read_from(&mut &encoding[..], encoding.len() as u64)? {
            Some((Record::Entry(entry), _)) => Ok(entry),
            _ => Err(describe_corruption(format!("the record at offset {offset} is corrupt")))
                .with_path(&self.path),
        }
    }
}

pub(crate) fn get_segment_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number:016}.log"))
}

pub(crate) fn parse_segment_number(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.strip_suffix(".log")?.parse().ok()
}
