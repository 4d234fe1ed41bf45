//! The entries of the record map.
//!
//! An entry is either a value with its version, or a lock: the origin of a delegation and the key's
//! index in it. The value of a locked key is in the latest delegation with that origin. A lock
//! outlives its delegation until the key changes or cleanup copies the value back.

use leasehold_protocol::{
    DelegationNumber, Height, KeyList, RecordIndex, RecordMetadata, RecordSet, Records, Version,
};

use crate::State;
use crate::delegation::Delegation;
use crate::store::{ByteMap, Cursor};

const TAG_VALUE: u8 = 0;
const TAG_LOCK: u8 = 1;
/// The remaining 40 bits of a version hold 13,000 years of heights.
const INDEX_BITS: u32 = 24;
pub const MAX_BLOCK_TRANSACTIONS: u32 = 1 << INDEX_BITS;

pub type PackedVersion = [u8; 8];

pub fn pack_version(height: Height, index: u32) -> PackedVersion {
    (height.0 << INDEX_BITS | u64::from(index)).to_le_bytes()
}

pub fn unpack_version(version: &PackedVersion) -> Version {
    let bits = u64::from_le_bytes(*version);
    Version::Ledger {
        height: Height(bits >> INDEX_BITS),
        index: bits as u32 % MAX_BLOCK_TRANSACTIONS,
    }
}

/// Returns what precedes the value in the entry of an unlocked record.
pub fn encode_value_header(version: PackedVersion) -> [u8; 9] {
    let mut header = [TAG_VALUE; 9];
    header[1..].copy_from_slice(&version);
    header
}

/// Replaces the value or the lock of each key.
pub fn store_values<'a>(
    map: &mut ByteMap,
    records: impl Iterator<Item = (&'a str, PackedVersion, Option<&'a [u8]>)>,
) {
    map.set_values(records.map(|(key, version, value)| {
        (key.as_bytes(), value.map(|value| (encode_value_header(version), value)))
    }));
}

pub fn store_locks(map: &mut ByteMap, keys: &KeyList, origin: DelegationNumber) {
    map.set_values(keys.iter().zip(0..).map(|(key, index): (_, RecordIndex)| {
        let mut lock = [TAG_LOCK; 11];
        lock[1..9].copy_from_slice(&origin.0.to_le_bytes());
        lock[9..].copy_from_slice(&index.to_le_bytes());
        (key.as_bytes(), Some((lock, &[][..])))
    }));
}

pub fn decode_lock(entry: &[u8]) -> Option<(DelegationNumber, RecordIndex)> {
    let (origin, index) = entry.strip_prefix(&[TAG_LOCK])?.split_first_chunk()?;
    Some((
        DelegationNumber(u64::from_le_bytes(*origin)),
        u16::from_le_bytes(index.try_into().ok()?),
    ))
}

#[derive(Clone, Copy, Default)]
pub struct RecordView<'a> {
    pub value: Option<&'a [u8]>,
    /// Has no meaning if `value` is `None`.
    pub version: PackedVersion,
    /// The delegation that holds the value. It may have ended.
    pub holder: Option<&'a Delegation>,
}

/// Reads records. A run of one delegation's keys in their order costs a single lookup.
pub struct RecordReader<'a> {
    state: &'a State,
    cursor: Cursor<'a>,
    previous: Option<(&'a Delegation, RecordIndex)>,
}

impl<'a> RecordReader<'a> {
    pub fn new(state: &'a State) -> Self {
        Self { state, cursor: state.maps.records.create_cursor(), previous: None }
    }

    pub fn read_record(&mut self, key: &str) -> RecordView<'a> {
        // Only an active or resumable delegation is certain to hold all of its keys.
        if let Some((holder, index)) = self.previous
            && (holder.is_active() || holder.is_resumable())
            && usize::from(index + 1) < holder.lineage.keys.len()
            && holder.lineage.keys.get_key(index + 1) == key
        {
            return self.read_held_record(holder, index + 1);
        }
        let entry = self.cursor.get_value(key.as_bytes());
        entry.map(|entry| self.resolve_entry(entry)).unwrap_or_default()
    }

    pub fn resolve_entry(&mut self, entry: &'a [u8]) -> RecordView<'a> {
        let Some((origin, index)) = decode_lock(entry) else {
            let (version, value) = entry[1..].split_first_chunk().expect("a value has a version");
            return RecordView { value: Some(value), version: *version, holder: None };
        };
        let holder = match self.previous {
            Some((holder, _)) if holder.assignment.origin == origin => holder,
            _ => self
                .state
                .find_delegation(self.state.find_latest_number(origin))
                .expect("a delegation's locks are removed with its row"),
        };
        self.read_held_record(holder, index)
    }

    fn read_held_record(&mut self, holder: &'a Delegation, index: RecordIndex) -> RecordView<'a> {
        self.previous = Some((holder, index));
        RecordView {
            value: holder.contents.records.get_value(index),
            version: holder.contents.versions[usize::from(index)],
            holder: Some(holder),
        }
    }
}

impl State {
    pub(crate) fn read_views<'k>(
        &self,
        keys: impl Iterator<Item = &'k str>,
    ) -> Vec<RecordView<'_>> {
        let mut reader = RecordReader::new(self);
        keys.map(|key| reader.read_record(key)).collect()
    }
}

pub fn collect_values(views: &[RecordView<'_>]) -> RecordSet {
    RecordSet::copy_values(views.iter().map(|view| view.value))
}

pub fn collect_records(views: &[RecordView<'_>]) -> Records {
    let metadata = views.iter().map(|view| RecordMetadata {
        version: view.value.map(|_| unpack_version(&view.version)),
        delegation: view
            .holder
            .filter(|holder| holder.is_active())
            .map(|holder| (holder.get_number(), holder.sequence)),
    });
    Records { values: collect_values(views), metadata: metadata.collect() }
}
