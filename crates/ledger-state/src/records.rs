//! The entries of the record map.
//!
//! An entry is either a value with its version and its payer, or a lock: the origin of a delegation
//! and the key's ID in it, if it has one. The value of a locked key is in the latest delegation with that
//! origin. A lock outlives its delegation until the key changes or cleanup copies the value back.

use std::sync::Arc;

use leasehold_protocol::{
    DelegationNumber, Height, KeyIdentity, KeyTable, PrincipalId, RecordId, RecordIndex,
    RecordMetadata, RecordSet, Records, UsageKind,
};
use smallvec::SmallVec;

use crate::State;
use crate::delegation::Delegation;
use crate::packed_version::{PackedVersion, pack_version, unpack_version};
use crate::payments::HeldAmounts;
use crate::store::{
    Entry, LayeredCursor, LayeredMap, RecordStore, SharedPage, StoredMaps, TableTotals,
    define_map_set,
};
use crate::usage::Charge;

define_map_set! {
    struct RecordMap {
        /// Key to value or lock, beside the stored tables.
        records: StoredMaps,
    }
}

/// Anyone may read the entries, but only this module changes those of the records.
impl std::ops::Deref for RecordMap {
    type Target = LayeredMap;

    fn deref(&self) -> &LayeredMap {
        &self.records.layers
    }
}

impl RecordMap {
    /// `totals` are those of the stored tables in `layers`.
    pub fn new(layers: LayeredMap, totals: TableTotals) -> Self {
        Self { records: StoredMaps { layers, totals } }
    }

    pub fn get_tables(&self) -> &StoredMaps {
        &self.records
    }

    pub fn get_tables_mut(&mut self) -> &mut StoredMaps {
        &mut self.records
    }

    pub fn seal_changes(&mut self, height: Height) {
        self.records.layers.seal_changes(height);
    }

    pub fn prepare_scan(&mut self) {
        self.records.layers.prepare_scan();
    }

    pub fn iterate_charges(&self) -> impl Iterator<Item = Charge> {
        self.records.iterate_record_pages().flat_map(|page| {
            (0..page.len()).map(move |index| {
                let (key, entry) = page.get_entry(index);
                measure_entry(key, entry)
            })
        })
    }
}

/// A value that no principal is charged for: an imported one, or one from a block of version 2.
const TAG_VALUE: u8 = 0;
const TAG_LOCK: u8 = crate::store::LOCK_TAG;
const TAG_CHARGED_VALUE: u8 = 2;
/// In a lock, the ID of a key that is found by its text. In a view, the index of a record that is
/// not in its holder's table.
const NO_POSITION: u16 = u16::MAX;
/// What a record costs beyond its key and value: its header, and its share of a page.
const RECORD_OVERHEAD_BYTES: u64 = 32;

/// What precedes the value in an entry.
type EntryHeader = SmallVec<[u8; 16]>;

/// A new value, or a deletion, of an unlocked record.
pub struct RecordWrite<'a> {
    pub key: &'a str,
    pub value: Option<&'a [u8]>,
    pub version: PackedVersion,
    pub payer: Option<PrincipalId>,
}

pub fn encode_value_header(version: PackedVersion, payer: Option<PrincipalId>) -> EntryHeader {
    let tag = if payer.is_some() { TAG_CHARGED_VALUE } else { TAG_VALUE };
    [tag].into_iter().chain(version).chain(payer.iter().flat_map(|id| id.0.to_le_bytes())).collect()
}

/// Returns `None` for a lock.
fn decode_value(entry: &[u8]) -> Option<(PackedVersion, Option<PrincipalId>, &[u8])> {
    let (&tag, rest) = entry.split_first().filter(|(tag, _)| **tag != TAG_LOCK)?;
    let (&version, mut value) = rest.split_first_chunk()?;
    let mut payer = None;
    if tag == TAG_CHARGED_VALUE {
        let (&id, rest) = value.split_first_chunk()?;
        (payer, value) = (Some(PrincipalId(u32::from_le_bytes(id))), rest);
    }
    Some((version, payer, value))
}

/// A lock is charged with its delegation's row.
fn measure_entry(key: &[u8], entry: &[u8]) -> Charge {
    decode_value(entry)
        .map_or((None, 0), |(_, payer, value)| (payer, count_record_bytes(key, Some(value))))
}

pub fn count_record_bytes(key: &[u8], value: Option<&[u8]>) -> u64 {
    value.map_or(0, |value| (key.len() + value.len()) as u64 + RECORD_OVERHEAD_BYTES)
}

pub fn decode_lock(entry: &[u8]) -> Option<(DelegationNumber, RecordIndex)> {
    let (origin, index) = entry.strip_prefix(&[TAG_LOCK])?.split_first_chunk()?;
    Some((
        DelegationNumber(u64::from_le_bytes(*origin)),
        u16::from_le_bytes(index.try_into().ok()?),
    ))
}

pub fn get_key_text(entry: &Entry) -> &str {
    str::from_utf8(entry.get_key()).expect("a key is text")
}

#[derive(Clone)]
pub enum RecordValue<'a> {
    /// In a delegation's row.
    Held(&'a [u8]),
    /// The part of an entry of the record map that follows its header.
    Stored { entry: Entry, header_bytes: usize },
}

impl std::ops::Deref for RecordValue<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Held(value) => value,
            Self::Stored { entry, header_bytes } => &entry.get_value()[*header_bytes..],
        }
    }
}

#[derive(Clone, Default)]
pub struct RecordView<'a> {
    pub value: Option<RecordValue<'a>>,
    /// Has no meaning if `value` is `None`.
    pub version: PackedVersion,
    /// The delegation that holds the value. It may have ended.
    pub holder: Option<&'a Delegation>,
    /// The record's index in `holder`.
    pub index: RecordIndex,
    /// The principal that is charged for the record.
    pub payer: Option<PrincipalId>,
    /// Both are on their way to the record: see [`crate::payments`].
    pub held_credit: u128,
    pub pending_deposit: u128,
    /// The delegation that will include or return `pending_deposit`.
    pub depositor: Option<DelegationNumber>,
}

impl RecordView<'_> {
    pub fn get_value(&self) -> Option<&[u8]> {
        self.value.as_deref()
    }

    /// Saturates.
    pub fn get_held_amount(&self) -> u64 {
        (self.held_credit + self.pending_deposit).try_into().unwrap_or(u64::MAX)
    }

    pub fn is_listed(&self) -> bool {
        self.value.is_some() || self.get_held_amount() > 0
    }

    pub fn to_metadata(&self, state: &State) -> RecordMetadata {
        RecordMetadata {
            version: self.value.as_ref().map(|_| unpack_version(&self.version)),
            delegation: (self.holder.filter(|holder| holder.is_locking()))
                .map(|holder| (holder.get_number(), holder.sequence)),
            held_credit: self.get_held_amount(),
            held_credit_excess: (self.held_credit + self.pending_deposit)
                .saturating_sub(u64::MAX.into()),
            hold_reason: (self.get_held_amount() > 0).then(|| state.find_reported_reason(self)),
            is_private: false,
        }
    }
}

/// An absent record that the delegation holds.
impl<'a> From<&'a Delegation> for RecordView<'a> {
    fn from(holder: &'a Delegation) -> Self {
        let payer = Some(holder.lineage.owner);
        Self { holder: Some(holder), index: NO_POSITION, payer, ..Self::default() }
    }
}

/// Reads records. A run of one delegation's keys in their order costs a single lookup.
pub struct RecordReader<'a> {
    state: &'a State,
    cursor: LayeredCursor<'a>,
    held_amounts: HeldAmounts<'a>,
    previous: Option<(&'a Delegation, RecordIndex)>,
}

impl<'a> RecordReader<'a> {
    pub fn new(state: &'a State) -> Self {
        let (cursor, held_amounts) = (state.maps.records.create_cursor(), HeldAmounts::new(state));
        Self { state, cursor, held_amounts, previous: None }
    }

    pub fn read_record(&mut self, key: &str) -> RecordView<'a> {
        let view = self.read_value(key);
        self.add_held_amounts(key.as_bytes(), view)
    }

    /// `entry` is from the record map.
    pub fn read_entry(&mut self, entry: &Entry) -> RecordView<'a> {
        let view = self.resolve_entry(entry.clone());
        self.add_held_amounts(entry.get_key(), view)
    }

    fn add_held_amounts(&mut self, key: &[u8], view: RecordView<'a>) -> RecordView<'a> {
        let (held_credit, pending_deposit) = self.held_amounts.read_amounts(key);
        let depositor = (pending_deposit > 0).then(|| self.state.find_depositor(key)).flatten();
        RecordView { held_credit, pending_deposit, depositor, ..view }
    }

    fn read_value(&mut self, key: &str) -> RecordView<'a> {
        // Only an active or resumable delegation is certain to hold all of its keys.
        if let Some((holder, index)) = self.previous
            && (holder.is_active() || holder.is_resumable())
            && let keys = holder.lineage.table.get_keys()
            && usize::from(index + 1) < keys.len()
            && keys.get_key(index + 1) == key
        {
            return self.read_held_record(holder, index + 1);
        }
        match self.cursor.find_entry(key.as_bytes()) {
            Some(entry) => self.resolve_entry(entry),
            None => self.state.find_prefix_owner(key).map(RecordView::from).unwrap_or_default(),
        }
    }

    fn resolve_entry(&mut self, entry: Entry) -> RecordView<'a> {
        let encoding = entry.get_value();
        let Some((origin, id)) = decode_lock(encoding) else {
            let (version, payer, value) =
                decode_value(encoding).expect("an entry is a lock or a value");
            let header_bytes = encoding.len() - value.len();
            let value = Some(RecordValue::Stored { entry, header_bytes });
            return RecordView { value, version, payer, ..RecordView::default() };
        };
        let holder = match self.previous {
            Some((holder, _)) if holder.assignment.origin == origin => holder,
            _ => self.state.get_latest_row(origin),
        };
        let lineage = &holder.lineage;
        if let Some(index) = lineage.table.find_index(id) {
            return self.read_held_record(holder, index);
        }
        let key = get_key_text(&entry);
        if let Some(index) = lineage.table.find_key(key) {
            return self.read_held_record(holder, index);
        }
        let mut added = holder.iterate_records().skip(lineage.table.get_keys().len());
        let (_, value, version) =
            added.find(|record| record.0 == key).expect("a lock has a record");
        RecordView { value: value.map(RecordValue::Held), version, ..holder.into() }
    }

    fn read_held_record(&mut self, holder: &'a Delegation, index: RecordIndex) -> RecordView<'a> {
        self.previous = Some((holder, index));
        let is_deleted = holder.has_deleted_temporary
            && holder.has_deleted(holder.lineage.table.get_keys().get_key(index));
        RecordView {
            value: holder.contents.get_value(index).filter(|_| !is_deleted).map(RecordValue::Held),
            version: holder.contents.get_versions()[usize::from(index)],
            index,
            ..holder.into()
        }
    }
}

impl State {
    /// Returns a state that no block produces, for tests of the repair of a divergence. It has
    /// `value` at `key`, unless that key is locked.
    pub fn to_corrupted(&self, key: &str, value: &[u8]) -> Self {
        let mut state = self.clone();
        state.header.history_digest ^= 1;
        let entry = self.maps.records.find_entry(key.as_bytes());
        if entry.is_none_or(|entry| decode_lock(entry.get_value()).is_none()) {
            let version = pack_version(self.get_height(), 0);
            state.store_records(&[RecordWrite { key, value: Some(value), version, payer: None }]);
        }
        state
    }

    /// Moves the changes of all blocks up to this state into the record store, for this state and
    /// all that descend from it. That changes no contents, so any thread may do it. A durable store
    /// must not get ahead of the restart point.
    pub fn merge_changes(&self) -> std::io::Result<()> {
        self.maps.records.merge_changes(self.get_height())
    }

    /// Yields all entries of the store and its change sets, those of the stored tables included.
    pub fn iterate_record_pages(&self) -> impl Iterator<Item = SharedPage> {
        self.maps.records.iterate_pages()
    }

    /// Returns this state with its records in `store`, which has those of `iterate_record_pages`.
    pub fn with_record_store(&self, store: Arc<dyn RecordStore>) -> Self {
        let (mut state, records) = (self.clone(), &self.maps.records);
        state.maps.records.records.layers =
            LayeredMap::new(store, records.get_digest(), records.len());
        state
    }

    /// Replaces the value or the lock of each key. The keys are distinct.
    pub(crate) fn store_records(&mut self, writes: &[RecordWrite<'_>]) {
        self.maps.private.release_keys(writes.iter().map(|write| write.key));
        let is_charged = self.get_rules().charges_records;
        let get_payer = |write: &RecordWrite<'_>| write.payer.filter(|_| is_charged);
        self.replace_entries(writes.iter().map(|write| {
            let header = encode_value_header(write.version, get_payer(write));
            (write.key.as_bytes(), write.value.map(|value| (header, value)))
        }));
        let charges = writes
            .iter()
            .map(|write| (get_payer(write), count_record_bytes(write.key.as_bytes(), write.value)));
        self.add_charges(UsageKind::Records, charges, 1);
    }

    pub(crate) fn store_locks(&mut self, table: &KeyTable, origin: DelegationNumber) {
        let ids = table.iterate_identities().map(|identity| match identity {
            KeyIdentity::Original(id) => id,
            KeyIdentity::Named(_) => NO_POSITION,
        });
        self.set_locks(&table.get_keys().iter().zip(ids).collect::<Vec<_>>(), origin);
    }

    pub(crate) fn store_named_locks<'k>(
        &mut self,
        keys: impl Iterator<Item = &'k str>,
        origin: DelegationNumber,
    ) {
        self.set_locks(&keys.map(|key| (key, NO_POSITION)).collect::<Vec<_>>(), origin);
    }

    fn set_locks(&mut self, keys: &[(&str, RecordId)], origin: DelegationNumber) {
        self.maps.private.release_keys(keys.iter().map(|&(key, _)| key));
        self.replace_entries(keys.iter().map(|&(key, id)| {
            let mut lock = [TAG_LOCK; 11];
            lock[1..9].copy_from_slice(&origin.0.to_le_bytes());
            lock[9..].copy_from_slice(&id.to_le_bytes());
            (key.as_bytes(), Some((lock, &[][..])))
        }));
    }

    /// Removes the charges of the old entries.
    fn replace_entries<'k, H: AsRef<[u8]>>(
        &mut self,
        entries: impl ExactSizeIterator<Item = (&'k [u8], Option<(H, &'k [u8])>)>,
    ) {
        let mut charges = Vec::with_capacity(entries.len());
        let push_charge = |key: &[u8], entry: &[u8]| charges.push(measure_entry(key, entry));
        self.maps.records.records.layers.set_values(entries, push_charge);
        self.add_charges(UsageKind::Records, charges, -1);
    }

    pub(crate) fn read_views<'k>(
        &self,
        mut keys: impl Iterator<Item = &'k str>,
    ) -> Vec<RecordView<'_>> {
        let (mut reader, mut views) =
            (RecordReader::new(self), Vec::with_capacity(keys.size_hint().0));
        views.extend(keys.next().map(|key| reader.read_record(key)));
        // The other keys of a delegation need no lookup.
        if views.first().is_some_and(|view| view.holder.is_some_and(Delegation::is_locking)) {
            views.extend(keys.map(|key| reader.read_record(key)));
        } else {
            let keys = SmallVec::<[_; 64]>::from_iter(keys);
            reader.cursor.prefetch_keys(keys.iter().map(|key| key.as_bytes()));
            views.extend(keys.iter().map(|key| reader.read_record(key)));
        }
        views
    }
}

pub fn collect_values(views: &[RecordView<'_>]) -> RecordSet {
    RecordSet::copy_values(views.iter().map(RecordView::get_value))
}

pub fn collect_records(state: &State, views: &[RecordView<'_>]) -> Records {
    let metadata = views.iter().map(|view| view.to_metadata(state));
    Records { values: collect_values(views), metadata: metadata.collect() }
}
