//! The prefixes that active and resumable delegations own.
//!
//! No owned prefix begins another. Each is stored with a byte appended that no key contains, and
//! so sorts directly after the keys under it: one search finds the owner of a key.

use leasehold_protocol::{DelegationNumber, KeyTable};

use crate::State;
use crate::delegation::Delegation;
use crate::store::{ByteMap, define_map_set};

define_map_set! {
    struct Prefixes {
        /// `encode_prefix` to the origin of its owner.
        prefixes: ByteMap,
    }
}

/// UTF-8 never has this byte.
const TERMINATOR: u8 = 0xff;

pub(crate) fn encode_prefix(prefix: impl AsRef<[u8]>) -> Vec<u8> {
    [prefix.as_ref(), &[TERMINATOR]].concat()
}

impl State {
    pub(crate) fn find_prefix_owner(&self, key: &str) -> Option<&Delegation> {
        if self.maps.prefixes.prefixes.len() == 0 {
            return None;
        }
        let (prefix, origin) = self.iterate_prefixes_from(key).next()?;
        key.as_bytes().starts_with(prefix).then(|| self.get_latest_row(origin))
    }

    /// Yields the owners of the prefixes that begin `prefix`, or that it begins.
    pub(crate) fn iterate_overlapping_owners<'a>(
        &'a self,
        prefix: &'a str,
    ) -> impl Iterator<Item = &'a Delegation> {
        let start = prefix.as_bytes();
        self.iterate_prefixes_from(prefix)
            .take_while(move |(other, _)| other.starts_with(start) || start.starts_with(other))
            .map(|(_, origin)| self.get_latest_row(origin))
    }

    pub(crate) fn insert_prefixes(&mut self, table: &KeyTable, origin: DelegationNumber) {
        for prefix in table.iterate_prefixes() {
            self.maps.prefixes.prefixes.insert_encoded(&encode_prefix(prefix), &origin);
        }
    }

    pub(crate) fn remove_prefixes(&mut self, table: &KeyTable) {
        table
            .iterate_prefixes()
            .for_each(|it| self.maps.prefixes.prefixes.remove(&encode_prefix(it)));
    }

    fn iterate_prefixes_from(
        &self,
        start: &str,
    ) -> impl Iterator<Item = (&[u8], DelegationNumber)> {
        let entries = self.maps.prefixes.prefixes.iterate_from(start.as_bytes());
        entries.map(|(key, origin)| (&key[..key.len() - 1], ByteMap::decode_stored(origin)))
    }

    /// Panics if no lock or prefix refers to `origin`.
    pub(crate) fn get_latest_row(&self, origin: DelegationNumber) -> &Delegation {
        self.find_delegation(self.find_latest_number(origin))
            .expect("a delegation's locks and prefixes are removed before its row")
    }
}
