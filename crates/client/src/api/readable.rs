//! Refuses a token whose `readable` only seems to keep a public record from its holder.
//!
//! A token and the addition or creation of a key can come in either order, and from different handles. So the
//! handles of one client share what they have done to a name.

use leasehold_client_core::{SortedMap, TokenConflict, TokenValidity};
use leasehold_protocol::{
    DelegationNumber, Height, KeyList, KeyPreamble, KeySet, KeyTable, Operation, TokenOptions,
    decode_operations,
};

use crate::Result;

/// Has an entry for each origin with an open handle.
#[derive(Default)]
pub(crate) struct ReadableChecks(SortedMap<DelegationNumber, Box<ReadableCheck>>);

#[derive(Default)]
pub(super) struct ReadableCheck {
    handle_count: usize,
    /// For each slot, the [`TokenOptions::get_checked_readable`] of its latest token.
    readable_sets: Vec<(TokenValidity, KeySet)>,
    /// The keys after the last addition.
    pub added_table: Option<KeyTable>,
}

impl ReadableChecks {
    pub(super) fn get_check(&mut self, origin: DelegationNumber) -> &mut ReadableCheck {
        self.0.get_or_insert_with(origin, Box::default)
    }

    pub(super) fn add_handle(&mut self, origin: DelegationNumber) {
        self.get_check(origin).handle_count += 1;
    }

    pub(super) fn remove_handle(&mut self, origin: DelegationNumber) {
        let check = self.get_check(origin);
        check.handle_count -= 1;
        if check.handle_count == 0 {
            self.0.remove(&origin);
        }
    }
}

impl ReadableCheck {
    /// `table` is that of the issuing handle's last snapshot.
    pub fn add_token(
        &mut self,
        token: TokenValidity,
        options: &TokenOptions,
        (table, private_prefixes): (&KeyTable, &KeyList),
    ) -> Result<()> {
        let added_table = self.added_table.as_ref();
        let newer = added_table.filter(|it| it.get_addition_count() > table.get_addition_count());
        options.check_hidden_keys(newer.unwrap_or(table), private_prefixes)?;
        self.readable_sets.retain(|(other, _)| other.slot != token.slot);
        self.readable_sets.extend(options.get_checked_readable().map(|set| (token, set.clone())));
        Ok(())
    }

    /// `closed_slots` has a bit for each slot.
    pub fn remove_invalid_tokens(&mut self, height: Height, closed_slots: u64) {
        self.readable_sets.retain(|(token, _)| token.is_valid(height, closed_slots));
    }

    pub fn check_added_keys(&self, keys: &KeyList, private_prefixes: &KeyList) -> Result<()> {
        for (_, set) in &self.readable_sets {
            keys.iter().try_for_each(|key| set.check_hidden_key(key, private_prefixes))?;
        }
        Ok(())
    }

    /// Returns the tokens that hide a record which `transaction` can create under the prefixes of
    /// `table`.
    pub fn list_conflicts(
        &self,
        transaction: &[u8],
        (table, private_prefixes): (&KeyTable, &KeyList),
    ) -> Result<Vec<TokenConflict>> {
        let mut conflicts = Vec::<TokenConflict>::new();
        if self.readable_sets.is_empty() {
            return Ok(conflicts);
        }
        let (preamble, operations) = KeyPreamble::split(transaction)?;
        for operation in decode_operations(operations).flatten() {
            let id = match operation {
                Operation::Put { record, .. } | Operation::Add { record, .. } => record,
                Operation::Transfer { target, .. } => target,
                _ => continue,
            };
            if let Some(key) = preamble.find_key(table.get_original_keys(), id)
                && table.find_prefix(key).is_some()
            {
                for (token, set) in &self.readable_sets {
                    if conflicts.iter().all(|(other, _)| other.slot != token.slot)
                        && let Err(error) = set.check_hidden_key(key, private_prefixes)
                    {
                        conflicts.push((*token, error));
                    }
                }
            }
        }
        Ok(conflicts)
    }
}
