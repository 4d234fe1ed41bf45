//! How a `Delegate` takes its prefixes.

use leasehold_protocol::limits::{ITEMS_PER_WRITE, MAX_RECORDS};
use leasehold_protocol::{Delegate, Error, KeyIdentity, KeyTable, PrincipalId, check_limit};

use super::change::{Prerequisites, add_conflict};
use super::{PendingBlock, create_overload_error};
use crate::State;
use crate::delegation::Delegation;
use crate::records::{RecordReader, get_key_text};

/// A prefix is charged as one item, so a block locks or clears only about this many keys under
/// prefixes, besides `ITEMS_PER_WRITE` for each request.
const BLOCK_PREFIX_KEYS: usize = 32 * 1024;
/// The absent keys of ended delegations that one request clears.
const MAX_UNSETTLED_KEYS: usize = 8 * 1024;

/// What is under the prefixes of a `Delegate`.
pub(super) struct PrefixClaim {
    /// Its first table: its keys, and those that exist under its prefixes.
    pub table: KeyTable,
    pub prerequisites: Prerequisites,
    /// If false, the listing stopped at `MAX_UNSETTLED_KEYS`, and `table` lacks keys.
    pub is_complete: bool,
}

impl PrefixClaim {
    pub fn count_keys(&self) -> usize {
        let Self { table, prerequisites, .. } = self;
        let listed_count = table.get_keys().len() - table.get_original_keys().len();
        listed_count + prerequisites.unsettled_keys.len() + prerequisites.conflicts.len()
    }
}

impl State {
    pub(super) fn claim_prefixes(
        &self,
        signer: PrincipalId,
        request: &Delegate,
    ) -> Result<PrefixClaim, Error> {
        let table = KeyTable::with_prefixes(request.keys.clone(), request.prefixes.clone());
        let mut prerequisites = Prerequisites::default();
        if request.prefixes.is_empty() {
            return Ok(PrefixClaim { table, prerequisites, is_complete: true });
        }
        if let Some(key) = request.unlocked_keys.iter().find(|key| table.find_prefix(key).is_some())
        {
            return Err(Error::Invalid(format!("key {key:?} is under a prefix, and so is locked")));
        }
        let Prerequisites { conflicts, unsettled_keys } = &mut prerequisites;
        let mut original_keys: Vec<_> = request.keys.iter().collect();
        original_keys.sort_unstable();
        let is_original = |key: &str| original_keys.binary_search(&key).is_ok();
        let (mut existing, mut reader) = (Vec::new(), RecordReader::new(self));
        let mut credited_count = 0;
        for prefix in request.prefixes.iter() {
            for owner in self.iterate_overlapping_owners(prefix) {
                add_conflict(conflicts, owner, prefix)?;
                self.check_private_claim(signer, owner, prefix)?;
                let subject = format!("the number of delegations under the prefix {prefix:?}");
                check_limit(&subject, conflicts.len(), MAX_RECORDS)?;
            }
            for owner in self.list_overlapping_withholders(prefix) {
                self.check_private_claim(signer, owner, prefix)?;
            }
            let subject = format!("the delegation's number of keys with the prefix {prefix:?}");
            for change in self.maps.records.iterate_prefix(prefix.as_bytes(), &[]) {
                let Some(entry) = change.to_entry() else { continue };
                let key = get_key_text(entry);
                if unsettled_keys.len() >= MAX_UNSETTLED_KEYS {
                    break;
                }
                let view = reader.read_entry(entry);
                // An error goes to the requester, so it names the prefix of a private key.
                let private_holders = self.list_private_holders(key, &view);
                if let Some(holder) = view.holder {
                    let is_refused = private_holders.iter().any(|it| it.is_locking());
                    let claim =
                        if is_refused { prefix } else { self.redact_locked_key(holder, key) };
                    add_conflict(conflicts, holder, claim)?;
                }
                for holder in &private_holders {
                    self.check_private_claim(signer, holder, prefix)?;
                }
                if is_original(key) {
                    continue;
                }
                let is_temporary =
                    |it: &Delegation| it.lineage.temporary.find_prefix(key).is_some();
                let is_live = (view.value.is_some() && !view.holder.is_some_and(is_temporary))
                    || !self.get_rules().settles_prefix_keys;
                if !is_live || self.is_unsettled(&view) {
                    unsettled_keys.push(key.to_owned());
                }
                if is_live {
                    if !private_holders.is_empty() && request.temporary.find_prefix(key).is_some() {
                        return Err(Error::Invalid(format!(
                            "a temporary prefix under {prefix:?} has a record, which is private"
                        )));
                    }
                    existing.push(entry.clone());
                    check_limit(&subject, original_keys.len() + existing.len(), MAX_RECORDS)?;
                }
            }
            // A held credit creates its record before the prefix locks it.
            let credited = self.iterate_held_keys(prefix).take_while(|key| key.starts_with(prefix));
            for key in credited.filter(|_| self.get_rules().settles_prefix_keys) {
                if unsettled_keys.len() >= MAX_UNSETTLED_KEYS {
                    break;
                }
                let view = reader.read_record(key);
                if view.value.is_none() && view.held_credit > 0 && !is_original(key) {
                    unsettled_keys.push(key.to_owned());
                    credited_count += 1;
                    let key_count = original_keys.len() + existing.len() + credited_count;
                    check_limit(&subject, key_count, MAX_RECORDS)?;
                }
            }
        }
        let existing = Vec::from_iter(existing.iter().map(get_key_text).map(KeyIdentity::Named));
        let is_complete = unsettled_keys.len() < MAX_UNSETTLED_KEYS;
        Ok(PrefixClaim { table: table.change_keys(&[], &existing)?.0, prerequisites, is_complete })
    }
}

impl PendingBlock {
    /// Returns the keys of `claim` that its request is not charged for, if the block can take them.
    pub(super) fn check_prefix_quota(&self, claim: &PrefixClaim) -> Result<usize, Error> {
        let key_count = claim.count_keys().saturating_sub(ITEMS_PER_WRITE as usize);
        if key_count > 0
            && self.prefix_key_count >= BLOCK_PREFIX_KEYS
            && self.state.get_rules().limits_prefix_keys
        {
            return Err(create_overload_error(format!(
                "the block has taken its limit of {BLOCK_PREFIX_KEYS} keys under prefixes"
            )));
        }
        Ok(key_count)
    }
}
