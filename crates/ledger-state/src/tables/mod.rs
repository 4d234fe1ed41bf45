//! The maps of the state, grouped into tables.
//!
//! A table's maps are private to its module, which alone knows their encodings, and keeps their
//! indexes and charges consistent. The rules of transactions are in [`crate::execute`].
//!
//! In a map's description, a parenthesized key is a tuple of `encode_tuple`. The maps that grow
//! with the matches of a day are each a [`StoredTable`], which is on disk.

pub mod archive;
pub mod executors;
pub mod groups;
pub mod indexes;
pub mod models;
pub mod names;
pub mod outcomes;
pub mod principals;
pub mod programs;
pub mod receipts;
pub mod recoveries;
pub mod tasks;

use crate::store::{ByteMap, MapRef, MapSet, StoredMapRef, StoredTable, define_map_set};
use crate::usage::{ChargedMap, ChargedTable};
use crate::{generation, payments, prefixes, privacy, records, usage};

define_map_set! {
    struct Maps {
        pub records: records::RecordMap,
        pub prefixes: prefixes::Prefixes,
        pub private: privacy::PrivatePrefixes,
        pub payments: payments::Payments,
        pub indexes: indexes::DelegationIndexes,
        pub archive: archive::Archive,
        pub names: names::Names,
        pub outcomes: outcomes::Outcomes,
        pub receipts: receipts::Receipts,
        pub tasks: tasks::Tasks,
        pub principals: principals::PrincipalIndexes,
        pub accounts: usage::Accounts,
        pub limits: crate::limits::MemoryLimits,
        pub allowances: crate::allowances::OutstandingAllowances,
        pub executors: executors::Executors,
        pub groups: groups::Groups,
        pub models: models::Models,
        pub programs: programs::Programs,
        pub upgrades: crate::upgrade::Upgrades,
        pub restores: generation::Restores,
        pub recoveries: recoveries::Recoveries,
    }
}

pub const CHARGED_MAPS: &[&[ChargedMap]] =
    &[payments::CHARGED_MAPS, names::CHARGED_MAPS, receipts::CHARGED_MAPS, programs::CHARGED_MAPS];

pub const CHARGED_TABLES: &[ChargedTable] =
    &[archive::ARCHIVE, names::NAMES, names::USED_NAMES, outcomes::OUTCOMES];

impl Maps {
    /// Returns each map with its name.
    pub fn list_maps(&self) -> Vec<(&'static str, MapRef<'_>)> {
        let mut maps = Vec::with_capacity(size_of::<Self>() / size_of::<ByteMap>());
        self.append_maps("", &mut maps);
        let (_, tasks) = maps.iter_mut().find(|map| map.0 == "tasks").expect("no map is removed");
        *tasks = MapRef::Stored(StoredMapRef {
            maps: self.records.get_tables(),
            table: Some(StoredTable::Tasks),
            memory_part: tasks.find_memory_part(),
        });
        maps
    }

    /// Bypasses the tables, and so is only for loading a state. The records come first.
    pub fn set_raw_map(&mut self, name: &str, map: ByteMap) {
        if name == "records" {
            self.records = records::RecordMap::new(map.into(), Default::default());
        } else if StoredTable::from_name(name).is_some() {
            map.iterate_from(&[]).for_each(|(key, value)| self.insert_raw_entry(name, key, value));
        } else {
            *self.get_memory_map(name) = map;
        }
    }

    /// The same, for one entry of any map but that of the records.
    pub fn insert_raw_entry(&mut self, name: &str, key: &[u8], value: &[u8]) {
        match StoredTable::from_name(name) {
            Some(table) if table.stores_key(key) => {
                self.records.get_tables_mut().set_entry(table, key, Some(value), |_| {});
            }
            _ => self.get_memory_map(name).insert(key, value),
        }
    }

    fn get_memory_map(&mut self, name: &str) -> &mut ByteMap {
        let mut maps = Vec::new();
        self.append_maps_mut("", &mut maps);
        maps.into_iter().find(|map| map.0 == name).expect("a map has this name").1
    }
}
