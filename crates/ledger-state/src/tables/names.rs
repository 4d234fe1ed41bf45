//! The names of delegations, and those that can never start one again.
//!
//! A name identifies a `Delegate` request across retries, and is forgotten a day after its outcome.
//! If the request wrote records, as an entry fee does, a later retry would write them again. Such a
//! name stays in `used_names` until its owner retires a prefix of it, which refuses all names
//! with that prefix in one entry.

use leasehold_protocol::{DelegationNumber, Error, PrincipalId, UsageKind};
use serde::{Deserialize, Serialize};

use super::tasks::Task;
use crate::State;
use crate::store::{ByteMap, Digest, StoredTable, Unhashed, define_map_set};
use crate::usage::{ChargedMap, ChargedTable, encode_owner, measure_owned, measure_unindexed};

define_map_set! {
    /// Every key of these and of the stored tables is an `encode_name`.
    struct Names {
        /// The set of retired name prefixes.
        retired_names: ByteMap,
        /// The prefix of each unfinished `Task::ForgetUsedNames` to the last name that it removed.
        /// Without it, each run would pass over the deletions of all earlier ones.
        removed_names: Unhashed<ByteMap>,
    }
}

/// The value is a [`NameEntry`].
pub const NAMES: ChargedTable =
    ChargedTable { kind: UsageKind::Names, table: StoredTable::Names, measure: measure_owned };
/// The set of forgotten names that must not repeat.
pub const USED_NAMES: ChargedTable = ChargedTable {
    kind: UsageKind::Names,
    table: StoredTable::UsedNames,
    measure: measure_unindexed,
};
const RETIRED_NAMES: ChargedMap = ChargedMap {
    kind: UsageKind::Names,
    select: |state| &mut state.maps.names.retired_names,
    measure: measure_owned,
};
pub const CHARGED_MAPS: &[ChargedMap] = &[RETIRED_NAMES];

#[derive(Serialize, Deserialize)]
pub struct NameEntry {
    pub origin: DelegationNumber,
    /// Recognizes a repeated request after the key list has been dropped.
    pub lineage_digest: Digest,
    /// The request wrote records. It is assumed of every request in a block of version 2.
    pub has_writes: bool,
}

pub fn encode_name(owner: PrincipalId, name: &str) -> Vec<u8> {
    [&encode_owner(owner), name.as_bytes()].concat()
}

impl State {
    pub(crate) fn find_name(&self, owner: PrincipalId, name: &str) -> Option<NameEntry> {
        self.find_stored(&NAMES, &encode_name(owner, name))
    }

    pub(crate) fn insert_name(&mut self, owner: PrincipalId, name: &str, entry: &NameEntry) {
        self.insert_stored(&NAMES, &encode_name(owner, name), entry);
    }

    /// Checks a name that has no delegation.
    pub(crate) fn check_unused_name(&self, owner: PrincipalId, name: &str) -> Result<(), Error> {
        let reason = if self.find_stored::<()>(&USED_NAMES, &encode_name(owner, name)).is_some() {
            "its delegation charged a fee or wrote other records with a lock, and has ended"
                .to_owned()
        } else if let Some(prefix) = self.find_retired_prefix(owner, name) {
            format!("its owner has retired the prefix {prefix:?}")
        } else {
            return Ok(());
        };
        Err(Error::NameUsed { name: name.to_owned(), reason })
    }

    fn find_retired_prefix<'a>(&self, owner: PrincipalId, name: &'a str) -> Option<&'a str> {
        let (key, mut cursor) =
            (encode_name(owner, name), self.maps.names.retired_names.create_cursor());
        let name_offset = key.len() - name.len();
        let length = (1..=name.len())
            .find(|length| cursor.get_value(&key[..name_offset + length]).is_some())?;
        Some(&name[..length])
    }

    /// Notes that keys were added with writes, which a server that repeats the match would repeat.
    pub(crate) fn record_name_writes(&mut self, owner: PrincipalId, name: &str) {
        if let Some(entry) = self.find_name(owner, name).filter(|entry| !entry.has_writes) {
            let entry = NameEntry { has_writes: true, ..entry };
            self.insert_stored(&NAMES, &encode_name(owner, name), &entry);
        }
    }

    /// Follows the removal of the last delegation with `name`.
    pub(crate) fn forget_name(&mut self, owner: PrincipalId, name: &str) {
        let key = encode_name(owner, name);
        let entry: Option<NameEntry> = self.find_stored(&NAMES, &key);
        self.remove_stored(&NAMES, &key);
        if entry.is_some_and(|entry| entry.has_writes)
            && self.get_rules().tracks_used_names
            && self.find_retired_prefix(owner, name).is_none()
        {
            self.insert_stored(&USED_NAMES, &key, &());
        }
    }

    pub(crate) fn retire_names(&mut self, owner: PrincipalId, prefix: &str) {
        if self.find_retired_prefix(owner, prefix).is_none() {
            let key = encode_name(owner, prefix);
            self.insert_charged(&RETIRED_NAMES, &key, &());
            self.maps.tasks.schedule_task(Task::ForgetUsedNames, self.header.height, &key);
        }
    }

    /// Removes up to `max_count` used names under the task's `subject`, and returns their number.
    pub(crate) fn forget_used_names(&mut self, subject: &[u8], max_count: usize) -> usize {
        // No name under a retired prefix becomes a used one, so none precedes `start`.
        let Unhashed(removed_names) = &mut self.maps.names.removed_names;
        let (tables, start) = (self.maps.records.get_tables(), removed_names.get_value(subject));
        let entries = tables.iterate_entries(StoredTable::UsedNames, subject, start.unwrap_or(&[]));
        let keys = Vec::from_iter(entries.take(max_count).map(|(key, _)| key));
        match keys.get(max_count - 1) {
            Some(last_key) => removed_names.insert(subject, last_key),
            None => removed_names.remove(subject),
        }
        keys.iter().for_each(|key| self.remove_stored(&USED_NAMES, key));
        keys.len()
    }
}
