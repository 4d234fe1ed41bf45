//! The maps of the state, grouped into tables.
//!
//! A table's maps are private to its module, which alone knows their encodings, and keeps their
//! indexes and charges consistent. The rules of transactions are in [`crate::execute`].
//!
//! In a map's description, a parenthesized key is a tuple of `encode_tuple`.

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

use crate::store::{ByteMap, MapRef, MapSet, define_map_set};
use crate::usage::ChargedMap;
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

pub const CHARGED_MAPS: &[&[ChargedMap]] = &[
    payments::CHARGED_MAPS,
    archive::CHARGED_MAPS,
    names::CHARGED_MAPS,
    outcomes::CHARGED_MAPS,
    receipts::CHARGED_MAPS,
    programs::CHARGED_MAPS,
];

impl Maps {
    /// Returns each map with its name.
    pub fn list_maps(&self) -> Vec<(&'static str, MapRef<'_>)> {
        let mut maps = Vec::with_capacity(size_of::<Self>() / size_of::<ByteMap>());
        self.append_maps("", &mut maps);
        maps
    }

    /// Bypasses the tables, and so is only for loading a state.
    pub fn set_raw_map(&mut self, name: &str, map: ByteMap) {
        match name {
            "records" => self.records = map.into(),
            _ => *self.get_raw_map(name) = map,
        }
    }

    /// The same, for any map but that of the records.
    pub fn get_raw_map(&mut self, name: &str) -> &mut ByteMap {
        let mut maps = Vec::new();
        self.append_maps_mut("", &mut maps);
        maps.into_iter().find(|map| map.0 == name).expect("a map has this name").1
    }
}
