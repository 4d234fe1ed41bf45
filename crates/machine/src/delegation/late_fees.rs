//! Protects the records that have taken a late fee.
//!
//! A fee arrives between any two transactions, so even a sole writer cannot know such a balance.
//! Only a guard proves that the value which replaces it was computed with the fee.

use std::collections::BTreeMap;

use leasehold_protocol::{
    Error, KeyBinding, Operation, OperationFailure, RecordIndex, decode_balance, decode_operations,
};

use super::DelegationMachine;

/// What a transaction has done to one record so far.
#[derive(Default)]
struct BalanceAccess {
    delta: i128,
    is_guarded: bool,
    /// The first operation that replaces a balance other than 0.
    overwrite_index: Option<u32>,
}

impl DelegationMachine {
    #[inline]
    pub(super) fn has_deposit_targets(&self) -> bool {
        self.key_state.as_ref().is_some_and(|state| !state.deposit_targets.is_empty())
    }

    /// Also forgets the targets that have left the delegation, which bounds their number.
    pub(super) fn add_deposit_targets(&mut self, keys: Vec<String>) {
        if !keys.is_empty() {
            let targets = &mut self.key_state.get_or_insert_default().deposit_targets;
            targets.retain(|key| self.keys.find_key(key).is_some());
            targets.extend(keys);
        }
    }

    /// Refuses a transaction that could destroy a late fee. Applying it reports a malformed operation.
    #[inline(never)]
    pub(super) fn check_overwrites(&self, transaction: &[u8]) -> Result<(), Error> {
        let binding = KeyBinding::new(transaction, &self.keys, false)?;
        let find_target = |id| {
            let index = binding.resolve_id(&self.keys, id).ok()?;
            let key = binding.get_key(&self.keys, index);
            let is_target = self.key_state.as_ref()?.deposit_targets.contains(key);
            (is_target && usize::from(index) < self.records.len()).then_some(index)
        };
        let mut accesses = BTreeMap::<RecordIndex, BalanceAccess>::new();
        let operations = decode_operations(binding.operations).map_while(Result::ok);
        for (operation_index, operation) in (0..).zip(operations) {
            if let Operation::Transfer { target, target_offset: 0, amount, .. } = operation
                && let Some(index) = find_target(target)
            {
                accesses.entry(index).or_default().delta += i128::from(amount);
            }
            let Some(index) = find_target(operation.get_header().1) else { continue };
            let access = accesses.entry(index).or_default();
            match operation {
                Operation::ExpectVersion { .. } => access.is_guarded = true,
                Operation::ExpectValue { .. } => {
                    access.is_guarded |= access.overwrite_index.is_none()
                }
                Operation::Add { offset: 0, delta, .. } => access.delta += i128::from(delta),
                Operation::Transfer { offset: 0, amount, .. }
                | Operation::Credit { amount, .. } => {
                    access.delta -= i128::from(amount);
                }
                Operation::Put { .. }
                | Operation::Delete { .. }
                | Operation::Patch { offset: ..8, .. } => {
                    let balance = decode_balance(self.records.get_value(index)).unwrap_or(0);
                    if i128::from(balance) + access.delta > 0 {
                        access.overwrite_index.get_or_insert(operation_index);
                    }
                }
                _ => {}
            }
        }
        let unguarded = accesses.into_iter().filter(|(_, access)| !access.is_guarded);
        let first = unguarded.filter_map(|(index, it)| Some((it.overwrite_index?, index))).min();
        first.map_or(Ok(()), |(operation_index, index)| {
            let key = binding.get_key(&self.keys, index).to_owned();
            Err(Error::OperationFailed {
                operation_index,
                key,
                cause: OperationFailure::UnguardedOverwrite,
            })
        })
    }
}
