//! How a `Delegate` takes its prefixes.

use leasehold_protocol::limits::MAX_RECORDS;
use leasehold_protocol::{Delegate, Error, KeyIdentity, KeyTable, check_limit};

use super::change::{Conflicts, add_conflict};
use crate::State;
use crate::records::RecordReader;

impl State {
    /// Returns the first table of `request`: its keys, and those that exist under its prefixes.
    /// Also returns the resumable delegations that its prefixes overlap.
    pub(super) fn claim_prefixes(
        &self,
        request: &Delegate,
    ) -> Result<(KeyTable, Conflicts), Error> {
        let table = KeyTable::with_prefixes(request.keys.clone(), request.prefixes.clone());
        let mut conflicts = Conflicts::new();
        if request.prefixes.is_empty() {
            return Ok((table, conflicts));
        }
        if let Some(key) = request.unlocked_keys.iter().find(|key| table.find_prefix(key).is_some())
        {
            return Err(Error::Invalid(format!("key {key:?} is under a prefix, and so is locked")));
        }
        let mut original_keys: Vec<_> = request.keys.iter().collect();
        original_keys.sort_unstable();
        let (mut existing, mut reader) = (Vec::new(), RecordReader::new(self));
        for prefix in request.prefixes.iter() {
            for owner in self.iterate_overlapping_owners(prefix) {
                add_conflict(&mut conflicts, owner, prefix)?;
                let subject = format!("the number of delegations under the prefix {prefix:?}");
                check_limit(&subject, conflicts.len(), MAX_RECORDS)?;
            }
            let subject = format!("the delegation's number of keys with the prefix {prefix:?}");
            for (key, entry) in self.maps.records.iterate_from(prefix.as_bytes()) {
                let key = str::from_utf8(key).expect("a key is text");
                if !key.starts_with(prefix) {
                    break;
                }
                if let Some(holder) = reader.read_entry(key.as_bytes(), entry).holder {
                    add_conflict(&mut conflicts, holder, key)?;
                }
                if original_keys.binary_search(&key).is_err() {
                    existing.push(KeyIdentity::Named(key));
                    check_limit(&subject, original_keys.len() + existing.len(), MAX_RECORDS)?;
                }
            }
        }
        Ok((table.change_keys(&[], &existing)?.0, conflicts))
    }
}
