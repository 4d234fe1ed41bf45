//! Refuses a token whose `readable` only seems to keep a public record from its holder.
//!
//! A token and the addition or creation of a key can come in either order, and from different handles. So the
//! handles of one client share what they have done to a name.

use leasehold_client_core::SortedMap;
use leasehold_protocol::{
    DelegationNumber, Height, KeyList, KeyPreamble, KeySet, KeyTable, Operation, SlotIndex,
    TokenOptions, decode_operations,
};

use crate::Result;

/// Has an entry for each origin with an open handle.
#[derive(Default)]
pub(crate) struct ReadableChecks(SortedMap<DelegationNumber, Box<ReadableCheck>>);

#[derive(Default)]
pub(super) struct ReadableCheck {
    handle_count: usize,
    /// For each slot, the last valid height and the [`TokenOptions::get_checked_readable`] of its
    /// latest token.
    readable_sets: Vec<(SlotIndex, Height, KeySet)>,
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
        (slot, valid_until_height): (SlotIndex, Height),
        options: &TokenOptions,
        (table, private_prefixes): (&KeyTable, &KeyList),
    ) -> Result<()> {
        let added_table = self.added_table.as_ref();
        let newer = added_table.filter(|it| it.get_addition_count() > table.get_addition_count());
        options.check_hidden_keys(newer.unwrap_or(table), private_prefixes)?;
        self.readable_sets.retain(|&(other, ..)| other != slot);
        self.readable_sets.extend(
            options.get_checked_readable().map(|set| (slot, valid_until_height, set.clone())),
        );
        Ok(())
    }

    /// `closed_slots` has a bit for each slot.
    pub fn remove_invalid_tokens(&mut self, height: Height, closed_slots: u64) {
        self.readable_sets.retain(|&(slot, valid_until_height, _)| {
            height <= valid_until_height && closed_slots & 1 << slot == 0
        });
    }

    pub fn check_added_keys(&self, keys: &KeyList, private_prefixes: &KeyList) -> Result<()> {
        keys.iter().try_for_each(|key| self.check_key(key, private_prefixes))
    }

    /// Checks the records that `transaction` can create under the prefixes of `table`.
    pub fn check_created_keys(
        &self,
        transaction: &[u8],
        (table, private_prefixes): (&KeyTable, &KeyList),
    ) -> Result<()> {
        if self.readable_sets.is_empty() {
            return Ok(());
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
                self.check_key(key, private_prefixes)?;
            }
        }
        Ok(())
    }

    fn check_key(&self, key: &str, private_prefixes: &KeyList) -> Result<()> {
        let mut sets = self.readable_sets.iter();
        Ok(sets.try_for_each(|(.., set)| set.check_hidden_key(key, private_prefixes))?)
    }
}
