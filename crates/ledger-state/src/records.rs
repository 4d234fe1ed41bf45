//! The entries of the record map.
//!
//! An entry is either a value with its version, or a lock: the origin of a delegation and the key's
//! index in it. The value of a locked key is in the latest delegation with that origin. A lock
//! outlives its delegation until the key changes or cleanup copies the value back.

use leasehold_protocol::{
    DelegationNumber, Height, RecordIndex, RecordMetadata, RecordSet, Records, Version,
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
    (height << INDEX_BITS | u64::from(index)).to_le_bytes()
}

pub fn unpack_version(version: &PackedVersion) -> Version {
    let bits = u64::from_le_bytes(*version);
    Version::Ledger { height: bits >> INDEX_BITS, index: bits as u32 % MAX_BLOCK_TRANSACTIONS }
}

/// Returns the parts of the entry for an unlocked record.
pub fn encode_value_entry<'a>(version: &'a PackedVersion, value: &'a [u8]) -> [&'a [u8]; 3] {
    [&[TAG_VALUE], version, value]
}

/// Replaces the value or the lock of `key`.
pub fn store_value(map: &mut ByteMap, key: &str, version: &PackedVersion, value: Option<&[u8]>) {
    match value {
        Some(value) => map.insert(key.as_bytes(), &encode_value_entry(version, value)),
        None => map.remove(key.as_bytes()),
    }
}

pub fn store_lock(map: &mut ByteMap, key: &str, origin: DelegationNumber, index: RecordIndex) {
    map.insert(key.as_bytes(), &[&[TAG_LOCK], &origin.0.to_le_bytes(), &index.to_le_bytes()]);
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
    let value_bytes = views.iter().filter_map(|view| view.value).map(<[u8]>::len).sum();
    let mut values = RecordSet::with_capacity(views.len(), value_bytes);
    views.iter().for_each(|view| values.push_value(view.value));
    values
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
