//! Detects and repairs a damaged journal of fjall, which takes any damage for a torn write and
//! silently drops all later batches.
//!
//! A journal is a sequence of batches, followed by zeros. Its integers are little-endian:
//!
//! | Part | Bytes |
//! |---|---|
//! | Start | 1, item count (4), sequence number (8) |
//! | Each item | 2, unused here (10), key length (2), unused (4), value length (4), key, value |
//! | End | 3, XXH3 of the items (8), `TRAILER` |

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Buf;
use leasehold_os::is_unreadable_data;
use xxhash_rust::xxh3::xxh3_64;

use crate::files::{add_path, create_corruption_error, sync_directory};

const TRAILER: &[u8] = b"FJL\x03";
const PAGE_BYTES: usize = 4096;
/// Has the sequence number of a synced batch, and its complement.
const POSITION_FILE: &str = "synced";

/// The position up to which a database must have all batches. It is not synced itself, because an
/// older one only detects less.
pub struct SyncedPosition(File);

impl SyncedPosition {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let path = directory.join(POSITION_FILE);
        File::options().write(true).create(true).truncate(false).open(path).map(Self)
    }

    /// Returns `None` if it is unknown.
    pub fn read_sequence_number(directory: &Path) -> Option<u64> {
        let mut bytes = &fs::read(directory.join(POSITION_FILE)).ok()?[..];
        let number = bytes.try_get_u64_le().ok()?;
        (bytes.try_get_u64_le().ok()? == !number).then_some(number)
    }

    pub fn write_sequence_number(&self, number: u64) -> io::Result<()> {
        self.0.write_all_at([number, !number].map(u64::to_le_bytes).as_flattened(), 0)
    }
}

/// Returns the sequence number and the length of the batch at the start of `input`, if it is intact.
fn parse_batch(input: &[u8]) -> Option<(u64, usize)> {
    let mut rest = input.strip_prefix(&[1])?;
    let (item_count, sequence_number) = (rest.try_get_u32_le().ok()?, rest.try_get_u64_le().ok()?);
    let items = rest;
    for _ in 0..item_count {
        rest = rest.strip_prefix(&[2])?.get(10..)?;
        let key_length = usize::from(rest.try_get_u16_le().ok()?);
        let [length, stored_length] = [rest.try_get_u32_le().ok()?, rest.try_get_u32_le().ok()?];
        rest = rest.get(key_length + length as usize..).filter(|_| length == stored_length)?;
    }
    let items = &items[..items.len() - rest.len()];
    rest = rest.strip_prefix(&[3])?;
    let checksum = rest.try_get_u64_le().ok()?;
    rest = rest.strip_prefix(TRAILER)?;
    (checksum == xxh3_64(items)).then_some((sequence_number, input.len() - rest.len()))
}

struct Journal {
    /// Without the zeros at its end.
    bytes: Vec<u8>,
    /// The intact ones, with their sequence numbers.
    batches: Vec<(u64, Range<usize>)>,
}

impl Journal {
    /// An unreadable page counts as damage.
    fn read(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let (mut bytes, mut length) = (vec![0; file.metadata()?.len() as usize], 0);
        for (index, page) in bytes.chunks_mut(PAGE_BYTES).enumerate() {
            match file.read_exact_at(page, (index * PAGE_BYTES) as u64) {
                Err(error) if is_unreadable_data(&error) => page.fill(0xff),
                result => result?,
            }
            if *page != [0; PAGE_BYTES][..page.len()] {
                length = index * PAGE_BYTES + page.len();
            }
        }
        bytes.truncate(bytes[..length].iter().rposition(|&byte| byte != 0).map_or(0, |at| at + 1));
        let (mut batches, mut offset) = (Vec::new(), 0);
        while offset < bytes.len() {
            let batch = parse_batch(&bytes[offset..]);
            batches.extend(batch.map(|(number, length)| (number, offset..offset + length)));
            offset += batch.map_or(1, |(_, length)| length);
        }
        Ok(Self { bytes, batches })
    }
}

/// Returns them from the oldest.
fn list_journals(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut journals = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let id = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".jnl"));
        journals.extend(id.and_then(|id| id.parse::<u64>().ok()).map(|id| (id, path)));
    }
    journals.sort_unstable();
    Ok(journals.into_iter().map(|(_, path)| path).collect())
}

/// Fails if damage precedes an intact batch that may have been synced. Changes no file.
pub fn verify_journals(directory: &Path, synced_number: Option<u64>) -> io::Result<()> {
    let mut damage = None;
    for path in list_journals(directory)? {
        let Journal { bytes, batches } =
            Journal::read(&path).map_err(|error| add_path(error, &path))?;
        let describe_damage = |offset| format!("{} is corrupt at offset {offset}", path.display());
        let mut offset = 0;
        for (number, range) in batches {
            damage = damage.or_else(|| (range.start > offset).then(|| describe_damage(offset)));
            if let Some(message) = &damage
                && synced_number.is_none_or(|synced_number| number <= synced_number)
            {
                return Err(create_corruption_error(message));
            }
            offset = range.end;
        }
        damage = damage.or_else(|| (bytes.len() > offset).then(|| describe_damage(offset)));
    }
    Ok(())
}

/// Leaves each journal only its intact batches. The database may then be inconsistent.
pub fn remove_damaged_batches(directory: &Path) -> io::Result<()> {
    for path in list_journals(directory)? {
        let Journal { bytes, batches } = Journal::read(&path)?;
        if batches.iter().map(|(_, range)| range.len()).sum::<usize>() == bytes.len() {
            continue;
        }
        let new_path = path.with_added_extension("new");
        let mut output = io::BufWriter::new(File::create(&new_path)?);
        batches.into_iter().try_for_each(|(_, range)| output.write_all(&bytes[range]))?;
        output.into_inner()?.sync_all()?;
        fs::rename(new_path, path)?;
        sync_directory(directory)?;
    }
    Ok(())
}
