//! Keeps a delegation's records private after a principal that may not read them has abandoned it.
//!
//! Such a write must succeed, because reverted records are writable. So the records stay private for
//! as long as the delegation would have been resumable. Its locks show most of them. The entries
//! here cover the others: the absent keys under its prefixes, and the records that payments change.

use leasehold_protocol::{DelegationNumber, PrincipalId};

use super::PrivatePrefixes;
use crate::State;
use crate::delegation::Delegation;
use crate::prefixes::encode_prefix;
use crate::records::{RecordReader, RecordView};

/// An entry's first byte, which no private prefix has.
#[derive(Clone, Copy)]
enum EntryKind {
    /// `encode_prefix` of a key that a payment has unlocked, and an origin.
    Key = 0xfd,
    /// The same for a prefix that the delegation owned.
    Prefix = 0xfe,
    /// An origin, alone and with each of its other entries.
    Origin = 0xff,
}

fn encode_claim(kind: EntryKind, claim: &str) -> Vec<u8> {
    [vec![kind as u8], encode_prefix(claim)].concat()
}

fn encode_origin(origin: DelegationNumber) -> Vec<u8> {
    [&[EntryKind::Origin as u8][..], &origin.0.to_be_bytes()].concat()
}

impl PrivatePrefixes {
    pub fn is_withheld(&self, origin: DelegationNumber) -> bool {
        self.private_prefixes.get_value(&encode_origin(origin)).is_some()
    }

    /// Precedes the abandonment of `row`.
    pub fn start_withholding(&mut self, row: &Delegation) {
        let origin = row.assignment.origin;
        self.private_prefixes.insert(&encode_origin(origin), &[]);
        for prefix in row.lineage.table.iterate_prefixes() {
            self.insert_claim(EntryKind::Prefix, prefix, origin);
        }
    }

    /// Returns the keys of `withhold_key`.
    pub fn end_withholding(&mut self, origin: DelegationNumber) -> Vec<String> {
        let (start, mut keys) = (encode_origin(origin), Vec::new());
        for entry in self.remove_entries(&start).into_iter().skip(1) {
            let claim = &entry[start.len()..];
            self.private_prefixes.remove(&[claim, &origin.0.to_be_bytes()].concat());
            if claim[0] == EntryKind::Key as u8 {
                keys.push(String::from_utf8_lossy(&claim[1..claim.len() - 1]).into_owned());
            }
        }
        keys
    }

    /// Follows a payment to or from a record that `origin` withheld, or a credit that waits for it.
    pub fn withhold_key(&mut self, key: &str, origin: DelegationNumber) {
        self.insert_claim(EntryKind::Key, key, origin);
    }

    /// Undoes `withhold_key` for records that are written or locked.
    pub fn release_keys<'k>(&mut self, keys: impl Iterator<Item = &'k str>) {
        if self.iterate_entries(&[EntryKind::Key as u8]).next().is_some() {
            keys.for_each(|key| drop(self.remove_entries(&encode_claim(EntryKind::Key, key))));
        }
    }

    fn insert_claim(&mut self, kind: EntryKind, claim: &str, origin: DelegationNumber) {
        let claim = encode_claim(kind, claim);
        self.private_prefixes.insert(&[&claim[..], &origin.0.to_be_bytes()].concat(), &[]);
        self.private_prefixes.insert(&[encode_origin(origin), claim].concat(), &[]);
    }

    fn remove_entries(&mut self, start: &[u8]) -> Vec<Vec<u8>> {
        let entries = Vec::from_iter(self.iterate_entries(start).map(<[u8]>::to_vec));
        entries.iter().for_each(|entry| self.private_prefixes.remove(entry));
        entries
    }

    fn iterate_entries<'a>(&'a self, start: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        let entries = self.private_prefixes.iterate_from(start).map(|(entry, _)| entry);
        entries.take_while(move |entry| entry.starts_with(start))
    }

    fn list_origins(&self, start: &[u8]) -> Vec<DelegationNumber> {
        let decode =
            |entry: &[u8]| u64::from_be_bytes(*entry.last_chunk().expect("a claim has an origin"));
        self.iterate_entries(start).map(decode).map(DelegationNumber).collect()
    }

    /// Returns the origins with a `Prefix` entry that begins `key`.
    fn list_enclosing_origins(&self, key: &str) -> Vec<DelegationNumber> {
        if self.iterate_entries(&[EntryKind::Prefix as u8]).next().is_none() {
            return Vec::new();
        }
        let prefixes = (1..=key.len()).filter_map(|length| key.get(..length));
        prefixes.flat_map(|it| self.list_origins(&encode_claim(EntryKind::Prefix, it))).collect()
    }
}

impl State {
    /// Returns the delegations for which `key` is private. `view` is that of `key`.
    pub(crate) fn list_private_holders<'a>(
        &'a self,
        key: &str,
        view: &RecordView<'a>,
    ) -> Vec<&'a Delegation> {
        if !self.has_private_names() {
            return Vec::new();
        }
        let private = &self.maps.private;
        let is_private = |row: &&Delegation| row.get_privacy().is_private(key);
        let mut origins = match view.holder {
            Some(row) if row.get_outcome().is_none() => {
                return Vec::from_iter(Some(row).filter(is_private));
            }
            Some(row) => {
                Vec::from_iter(Some(row.assignment.origin).filter(|&it| private.is_withheld(it)))
            }
            None => private.list_origins(&encode_claim(EntryKind::Key, key)),
        };
        if view.value.is_none() {
            origins.extend(private.list_enclosing_origins(key));
        }
        origins.into_iter().map(|origin| self.get_latest_row(origin)).filter(is_private).collect()
    }

    /// Returns the origins of the abandoned delegations that withhold `key` from `principal`.
    pub(crate) fn list_withholding_origins(
        &self,
        key: &str,
        principal: PrincipalId,
    ) -> Vec<DelegationNumber> {
        if !self.has_private_names() {
            return Vec::new();
        }
        let (view, viewer) =
            (RecordReader::new(self).read_record(key), self.get_principal_viewer(principal));
        let is_withholding =
            |row: &&Delegation| row.get_outcome().is_some() && self.is_restricted(row, viewer);
        let rows = self.list_private_holders(key, &view).into_iter().filter(is_withholding);
        rows.map(|row| row.assignment.origin).collect()
    }

    /// Returns the abandoned delegations that withhold a prefix which begins `prefix`, or that it begins.
    pub(crate) fn list_overlapping_withholders(&self, prefix: &str) -> Vec<&Delegation> {
        let private = &self.maps.private;
        let mut origins = private.list_enclosing_origins(prefix);
        origins.extend(
            private.list_origins(&[&[EntryKind::Prefix as u8], prefix.as_bytes()].concat()),
        );
        origins.into_iter().map(|origin| self.get_latest_row(origin)).collect()
    }
}
