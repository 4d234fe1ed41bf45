//! The changes by key, and the settled view at the oldest height, in one fjall keyspace.
//!
//! An entry's key is a record's key and a descending height. The oldest view has height 0. So the
//! settled view at any retained height is each key's first entry that is not later, and the expiry
//! of a block moves its entries to height 0 without a read.
//!
//! The index is not synced with each block: the change log repeats what a crash has lost.

use std::io;
use std::ops::{Bound, RangeInclusive};
use std::path::Path;
use std::time::Instant;

use fjall::config::FilterPolicy;
use fjall::{Keyspace, KeyspaceCreateOptions, UserValue};
use leasehold_protocol::wire::encode_value;
use leasehold_protocol::{
    ChainId, Change, ChangeBlock, ChangeCause, ChangePage, DelegationNumber, Height, PrincipalId,
    Version,
};
use leasehold_store::{convert_read_error, convert_write_error};
use serde::{Deserialize, Serialize};

use crate::database::{Database, Layout};
use crate::files::{FORMAT_VERSION, check_format_version, create_corruption_error, decode_stored};
use crate::page::PageBuilder;

const LAYOUT: Layout = Layout {
    keyspace_name: "changes",
    cache_bytes: 256 * 1024 * 1024,
    // Every read is a range, which uses no filter.
    create_options: || KeyspaceCreateOptions::default().filter_policy(FilterPolicy::disabled()),
    collects_garbage: true,
};
/// Follows all other keys. Its value is `FORMAT_VERSION` and the [`Bounds`].
const BOUNDS_KEY: &[u8] = &[0xff];
/// Sorts before every encoded byte of a record's key.
const KEY_TERMINATOR: u8 = 0;
/// A seek takes about as long as passing over this many entries.
const MAX_SKIPPED_ENTRIES: usize = 32;
/// A page of the settled view ends after this many keys, even if all of them are absent.
const MAX_SCANNED_KEYS: usize = 32 * 1024;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Bounds {
    pub chain_id: ChainId,
    /// That of the view at height 0 of the index.
    pub oldest_height: Height,
    pub last_height: Height,
}

/// A change without its key.
#[derive(Serialize, Deserialize)]
pub struct StoredChange<'a> {
    sealed_unix_ms: u64,
    #[serde(serialize_with = "serialize_value")]
    value: Option<&'a [u8]>,
    version: Option<Version>,
    delegation: Option<DelegationNumber>,
    held_credit: u64,
    cause: ChangeCause,
    principal: Option<PrincipalId>,
}

pub struct KeyIndex(Database);

/// A slice would be serialized byte by byte.
fn serialize_value<S: serde::Serializer>(
    value: &Option<&[u8]>,
    output: S,
) -> Result<S::Ok, S::Error> {
    value.map(bytes::Bytes::copy_from_slice).serialize(output)
}

/// UTF-8 has no byte above 0xf4, so this keeps the order and frees `KEY_TERMINATOR`.
fn encode_prefix(prefix: &str) -> Vec<u8> {
    let mut encoding = Vec::with_capacity(prefix.len() + 9);
    encoding.extend(prefix.bytes().map(|byte| byte + 1));
    encoding
}

pub fn encode_key(key: &str, height: Height) -> Vec<u8> {
    let mut encoding = encode_prefix(key);
    encoding.push(KEY_TERMINATOR);
    encoding.extend((!height.0).to_be_bytes());
    encoding
}

/// Returns the encoded key of the record, and the height.
fn split_key(encoding: &[u8]) -> io::Result<(&[u8], Height)> {
    match encoding.split_last_chunk() {
        Some(([key @ .., KEY_TERMINATOR], &height)) => {
            Ok((key, Height(!u64::from_be_bytes(height))))
        }
        _ => Err(create_corruption_error(format!("the index has the key {encoding:02x?}"))),
    }
}

fn decode_key(encoding: &[u8]) -> io::Result<String> {
    let bytes = encoding.iter().map(|byte| byte.wrapping_sub(1));
    String::from_utf8(bytes.collect()).map_err(create_corruption_error)
}

pub fn encode_change(sealed_unix_ms: u64, change: &Change) -> Vec<u8> {
    let &Change { ref value, version, delegation, held_credit, cause, principal, .. } = change;
    let value = value.as_deref();
    encode_value(&StoredChange {
        sealed_unix_ms,
        value,
        version,
        delegation,
        held_credit,
        cause,
        principal,
    })
}

/// Also returns the time of the seal.
fn decode_change(key: String, encoding: &[u8]) -> io::Result<(u64, Change)> {
    let StoredChange { sealed_unix_ms, value, version, delegation, held_credit, cause, principal } =
        decode_stored(encoding)?;
    let value = value.map(bytes::Bytes::copy_from_slice);
    Ok((sealed_unix_ms, Change { key, value, version, delegation, held_credit, cause, principal }))
}

fn encode_bounds(bounds: Bounds) -> Vec<u8> {
    encode_value(&(FORMAT_VERSION, bounds))
}

fn decode_bounds(encoding: &[u8]) -> io::Result<Bounds> {
    let (&version, bounds) = encoding
        .split_first()
        .ok_or_else(|| create_corruption_error("the index lacks its heights"))?;
    check_format_version(version, FORMAT_VERSION).and_then(|()| decode_stored(bounds))
}

impl KeyIndex {
    /// `write_records` passes the settled view at `height` to its argument, in key order.
    pub fn create(
        directory: &Path,
        (chain_id, height): (ChainId, Height),
        write_records: impl FnOnce(&mut dyn FnMut(Change) -> io::Result<()>) -> io::Result<()>,
    ) -> io::Result<()> {
        let database = Database::create(directory, LAYOUT)?;
        let mut ingestion = database.keyspace.start_ingestion().map_err(convert_write_error)?;
        let mut previous_key = String::new();
        write_records(&mut |record| {
            // fjall would panic.
            if record.key <= previous_key {
                let message = format!("the key {:?} does not follow {previous_key:?}", record.key);
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
            let entry = (encode_key(&record.key, Height::ZERO), encode_change(0, &record));
            previous_key = record.key;
            ingestion.write(entry.0, entry.1).map_err(convert_write_error)
        })?;
        let bounds = Bounds { chain_id, oldest_height: height, last_height: height };
        ingestion.write(BOUNDS_KEY, encode_bounds(bounds)).map_err(convert_write_error)?;
        ingestion.finish().map_err(convert_write_error)
    }

    pub fn open(directory: &Path) -> io::Result<(Self, Bounds)> {
        let database = Database::open(directory, LAYOUT)?;
        let value = database.keyspace.get(BOUNDS_KEY).map_err(convert_read_error)?;
        let bounds = decode_bounds(value.as_deref().unwrap_or_default())?;
        if let Some([stored, first]) = database.find_values_at_journal_start(BOUNDS_KEY)? {
            // Each batch advances one of the two heights by at most 1.
            let (stored, first) = (decode_bounds(&stored)?, decode_bounds(&first)?);
            let step_count = first.last_height.count_since(stored.last_height)
                + first.oldest_height.count_since(stored.oldest_height);
            if step_count > 1 {
                let message =
                    format!("the index has lost a journal after height {}", stored.last_height);
                return Err(create_corruption_error(message));
            }
        }
        Ok((Self(database), bounds))
    }

    /// `bounds` are those after the insertion.
    pub fn insert_block(&self, block: &ChangeBlock, bounds: Bounds) -> io::Result<()> {
        let entries = block.changes.iter().map(|change| {
            (
                encode_key(&change.key, block.height),
                Some(encode_change(block.sealed_unix_ms, change)),
            )
        });
        self.write_batch(entries, bounds)
    }

    /// Applies `block`, the first one, to the oldest view.
    pub fn expire_block(&self, block: &ChangeBlock, bounds: Bounds) -> io::Result<()> {
        let entries = block.changes.iter().flat_map(|change| {
            let record = (!change.is_removal()).then(|| encode_change(0, change));
            let [old_key, key] =
                [block.height, Height::ZERO].map(|height| encode_key(&change.key, height));
            // The end of a flush or a compaction can show a reader a part of the batch.
            [(key, record), (old_key, None)]
        });
        self.write_batch(entries, bounds)
    }

    fn write_batch(
        &self,
        entries: impl Iterator<Item = (Vec<u8>, Option<Vec<u8>>)>,
        bounds: Bounds,
    ) -> io::Result<()> {
        self.0.write_batch(entries.chain([(BOUNDS_KEY.to_vec(), Some(encode_bounds(bounds)))]))
    }

    pub fn has_lost_journal(&self) -> bool {
        self.0.has_lost_journal
    }

    pub fn sync_batches(&self) -> io::Result<()> {
        self.0.sync_batches()
    }

    /// Returns the key's last change up to `height`, unless that removed it.
    pub fn find_record(&self, key: &str, height: Height) -> io::Result<Option<Change>> {
        let range = encode_key(key, height)..=encode_key(key, Height::ZERO);
        let Some(entry) = self.0.keyspace.range(range).next() else { return Ok(None) };
        let (_, change) =
            decode_change(key.to_owned(), &entry.value().map_err(convert_read_error)?)?;
        Ok(Some(change).filter(|change| !change.is_removal()))
    }

    /// Answers `HistoryQuery::Key` from the blocks up to `last_height`.
    pub fn read_key_history(
        &self,
        key: &str,
        after_height: Height,
        last_height: Height,
        limit: u32,
    ) -> io::Result<ChangePage> {
        let (mut page, mut next_height) = (PageBuilder::new(limit), after_height);
        let range = encode_key(key, last_height)..encode_key(key, after_height.min(last_height));
        for entry in self.0.keyspace.range(range).rev() {
            if page.is_full() {
                return Ok(page.finish(next_height, None));
            }
            let (stored_key, value) = entry.into_inner().map_err(convert_read_error)?;
            let (sealed_unix_ms, change) = decode_change(key.to_owned(), &value)?;
            (_, next_height) = split_key(&stored_key)?;
            page.push_change(next_height, sealed_unix_ms, change);
        }
        Ok(page.finish(last_height, None))
    }

    /// Passes each change at one of `heights` to `visit`, with its height and the time of its seal, in
    /// key order. Continues after `cursor`, which it advances. Returns false if it stops at `deadline`.
    pub fn scan_changes(
        &self,
        heights: &RangeInclusive<Height>,
        cursor: &mut Vec<u8>,
        deadline: Instant,
        mut visit: impl FnMut(Height, u64, Change),
    ) -> io::Result<bool> {
        let range = (Bound::Excluded(cursor.clone()), Bound::Excluded(BOUNDS_KEY.to_vec()));
        for entry in self.0.keyspace.range(range) {
            let (stored_key, value) = entry.into_inner().map_err(convert_read_error)?;
            let (key, height) = split_key(&stored_key)?;
            if heights.contains(&height) {
                let (sealed_unix_ms, change) = decode_change(decode_key(key)?, &value)?;
                visit(height, sealed_unix_ms, change);
            }
            if Instant::now() >= deadline {
                *cursor = stored_key.to_vec();
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Answers `HistoryQuery::Records`.
    pub fn read_view(
        &self,
        prefix: &str,
        height: Height,
        after_key: Option<&str>,
        limit: u32,
    ) -> io::Result<ChangePage> {
        let mut scan = ViewScan::new(&self.0.keyspace, prefix, height, after_key);
        let (mut page, mut last_key) = (PageBuilder::new(limit), None);
        for key_count in 0.. {
            let Some((key, value)) = scan.read_next_key()? else { break };
            let record = value.map(|value| decode_change(key.clone(), &value)).transpose()?;
            let record = record.map(|(_, change)| change).filter(|change| !change.is_removal());
            if (page.is_full() && record.is_some()) || key_count == MAX_SCANNED_KEYS {
                // `last_key` may be absent, but a listing at a retained height has shown it.
                return Ok(page.finish(height, last_key));
            }
            if let Some(record) = record {
                let record = Change { cause: ChangeCause::Existing, principal: None, ..record };
                page.push_change(height, 0, record);
            }
            last_key = Some(key);
        }
        Ok(page.finish(height, None))
    }
}

/// Visits each key under a prefix once, and seeks past long runs of its other entries.
struct ViewScan<'a> {
    keyspace: &'a Keyspace,
    height: Height,
    end: Vec<u8>,
    entries: fjall::Iter,
    /// The first entry of the next key, if it has been read.
    next_entry: Option<fjall::KvPair>,
}

impl<'a> ViewScan<'a> {
    fn new(keyspace: &'a Keyspace, prefix: &str, height: Height, after_key: Option<&str>) -> Self {
        // No encoded byte is as large, and `BOUNDS_KEY` is larger.
        let end = [encode_prefix(prefix), vec![0xfe]].concat();
        let start = match after_key.filter(|&key| key >= prefix) {
            Some(key) => Bound::Excluded(encode_key(key, Height::ZERO).min(end.clone())),
            None => Bound::Included(encode_prefix(prefix)),
        };
        let entries = keyspace.range((start, Bound::Included(end.clone())));
        Self { keyspace, height, end, entries, next_entry: None }
    }

    fn read_entry(&mut self) -> io::Result<Option<fjall::KvPair>> {
        let entry = self.entries.next().map(fjall::Guard::into_inner);
        entry.transpose().map_err(convert_read_error)
    }

    /// Returns the key, and its last entry up to the height.
    fn read_next_key(&mut self) -> io::Result<Option<(String, Option<UserValue>)>> {
        let mut entry = match self.next_entry.take() {
            Some(entry) => Some(entry),
            None => self.read_entry()?,
        };
        let Some(first_key) = entry.as_ref().map(|(key, _)| key.clone()) else { return Ok(None) };
        let (encoded_key, _) = split_key(&first_key)?;
        let (key, mut found, mut skipped_count) = (decode_key(encoded_key)?, None, 0);
        while let Some((stored_key, value)) = entry {
            let (other_key, height) = split_key(&stored_key)?;
            if other_key != encoded_key {
                self.next_entry = Some((stored_key, value));
                break;
            }
            if found.is_none() && height <= self.height {
                found = Some(value);
            } else {
                skipped_count += 1;
            }
            if skipped_count == MAX_SKIPPED_ENTRIES {
                let start = match found {
                    Some(_) => Bound::Excluded(encode_key(&key, Height::ZERO)),
                    None => Bound::Included(encode_key(&key, self.height)),
                };
                self.entries = self.keyspace.range((start, Bound::Included(self.end.clone())));
                skipped_count = 0;
            }
            entry = self.read_entry()?;
        }
        Ok(Some((key, found)))
    }
}
