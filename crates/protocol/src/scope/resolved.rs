//! Checks transactions against a scope, before they are applied.

use std::collections::BTreeMap;

use smallvec::{SmallVec, smallvec};

use super::{Action, KeySet, Scope};
use crate::{
    Error, KeyList, Operation, RecordIndex, RecordSet, check_limit, decode_operations,
    integers_overlap,
};

/// Tokens cannot grow a delegation into this last fraction of its limit. With the default limit,
/// it is one record of the maximum size.
const OWNER_RESERVE_DIVISOR: usize = 8;

/// A [`Scope`] whose keys are positions in one key list. Another list needs another resolution.
#[derive(Clone, Debug)]
pub struct ResolvedScope {
    rules: SmallVec<[(Bitmap, ResolvedAction); 1]>,
    max_bytes: usize,
}

#[derive(Clone, Debug)]
enum ResolvedAction {
    Patch { start: usize, end: usize },
    Put,
    Delete,
    Add { offset: u32, sign: i64 },
    Transfer { offset: u32, targets: Bitmap, target_offset: u32 },
}

/// One bit per record.
#[derive(Clone, Debug)]
struct Bitmap(SmallVec<[u64; 2]>);

impl Bitmap {
    fn from_key_set(set: &KeySet, keys: &KeyList) -> Self {
        let mut listed: Vec<&str> = set.keys.iter().map(String::as_str).collect();
        listed.sort_unstable();
        let mut words = smallvec![0; keys.len().div_ceil(64)];
        for (index, key) in keys.iter().enumerate() {
            let is_member = listed.binary_search(&key).is_ok()
                || set.prefixes.iter().any(|prefix| key.starts_with(prefix));
            words[index / 64] |= u64::from(is_member) << (index % 64);
        }
        Self(words)
    }

    #[inline]
    fn contains(&self, record: RecordIndex) -> bool {
        self.0.get(usize::from(record) / 64).is_some_and(|word| word >> (record % 64) & 1 == 1)
    }
}

impl Scope {
    pub fn resolve_keys(&self, keys: &KeyList) -> ResolvedScope {
        let rules = self.rules.iter().map(|rule| {
            let action = match rule.action {
                Action::Patch { start, end } => {
                    ResolvedAction::Patch { start: start as usize, end: end as usize }
                }
                Action::Put => ResolvedAction::Put,
                Action::Delete => ResolvedAction::Delete,
                Action::Increase { offset } => ResolvedAction::Add { offset, sign: 1 },
                Action::Decrease { offset } => ResolvedAction::Add { offset, sign: -1 },
                Action::Transfer { offset, ref targets, target_offset } => {
                    let targets = Bitmap::from_key_set(targets, keys);
                    ResolvedAction::Transfer { offset, targets, target_offset }
                }
            };
            (Bitmap::from_key_set(&rule.keys, keys), action)
        });
        ResolvedScope { rules: rules.collect(), max_bytes: self.max_bytes as usize }
    }
}

impl ResolvedScope {
    /// Checks that the scope allows each of `operations`, and the size that they would give to
    /// `records`. `max_value_bytes` is the delegation's limit.
    pub fn check_operations(
        &self,
        operations: &[u8],
        records: &RecordSet,
        keys: &KeyList,
        max_value_bytes: usize,
    ) -> Result<(), Error> {
        let mut lengths = PendingLengths { records, changed: BTreeMap::new() };
        for operation in decode_operations(operations) {
            let operation = operation?;
            if !operation.is_guard() && !self.allows_operation(&operation) {
                return Err(create_scope_error(&operation, keys));
            }
            lengths.record_operation(&operation);
        }
        let Some(growth) = lengths.compute_growth() else { return Ok(()) };
        let may_put = |&record: &RecordIndex| {
            (self.rules.iter())
                .any(|(set, action)| matches!(action, ResolvedAction::Put) && set.contains(record))
        };
        let own_lengths = (0..records.len() as RecordIndex).filter(may_put);
        check_limit(
            "the size in bytes of the records that the token may put, which its max_bytes limits,",
            own_lengths.filter_map(|record| lengths.get_length(record)).sum(),
            self.max_bytes,
        )?;
        check_limit(
            "the total size in bytes to which a token may grow the records",
            records.get_value_bytes() + growth,
            max_value_bytes - max_value_bytes / OWNER_RESERVE_DIVISOR,
        )
    }

    #[inline]
    fn allows_operation(&self, operation: &Operation<'_>) -> bool {
        let record = operation.get_header().1;
        let mut rules = self.rules.iter().filter(|(set, _)| set.contains(record));
        rules.any(|(_, action)| match (action, *operation) {
            (&ResolvedAction::Patch { start, end }, Operation::Patch { offset, bytes, .. }) => {
                start <= offset as usize && bytes.len() as u64 + u64::from(offset) <= end as u64
            }
            (ResolvedAction::Put, Operation::Put { .. })
            | (ResolvedAction::Delete, Operation::Delete { .. }) => true,
            (
                &ResolvedAction::Add { offset: allowed, sign },
                Operation::Add { offset, delta, .. },
            ) => offset == allowed && delta.signum() != -sign,
            (
                ResolvedAction::Transfer { offset: from, targets, target_offset: to },
                Operation::Transfer { offset, target, target_offset, .. },
            ) => (offset, target_offset) == (*from, *to) && targets.contains(target),
            _ => false,
        })
    }

    /// Refuses rules whose integers share only some bytes of a record. Moving an amount into one
    /// of them and out of the other would multiply it.
    pub(super) fn check_integer_fields(&self, keys: &KeyList) -> Result<(), Error> {
        let mut fields = Vec::new();
        for (set, action) in &self.rules {
            match action {
                ResolvedAction::Add { offset, .. } => fields.push((set, *offset)),
                ResolvedAction::Transfer { offset, targets, target_offset } => {
                    fields.extend([(set, *offset), (targets, *target_offset)]);
                }
                _ => {}
            }
        }
        fields.sort_by_key(|&(_, offset)| offset);
        for (record, key) in (0..).zip(keys.iter()) {
            let offsets = fields.iter().filter(|(set, _)| set.contains(record));
            let offsets: Vec<u32> = offsets.map(|&(_, offset)| offset).collect();
            if let Some(pair) = offsets.windows(2).find(|pair| integers_overlap(pair[0], pair[1])) {
                return Err(Error::Invalid(format!(
                    "the token's rules name overlapping integers of key {key:?}, at offsets {} \
                     and {}",
                    pair[0], pair[1]
                )));
            }
        }
        Ok(())
    }
}

/// The lengths that records would have after some operations. `None` is an absent record.
struct PendingLengths<'a> {
    records: &'a RecordSet,
    changed: BTreeMap<RecordIndex, Option<usize>>,
}

impl PendingLengths<'_> {
    fn get_length(&self, record: RecordIndex) -> Option<usize> {
        let get_current = || self.records.get_value(record).map(<[u8]>::len);
        self.changed.get(&record).copied().unwrap_or_else(get_current)
    }

    fn set_length(&mut self, record: RecordIndex, length: Option<usize>) {
        if self.get_length(record) != length {
            self.changed.insert(record, length);
        }
    }

    fn create_integer(&mut self, record: RecordIndex) {
        self.set_length(record, self.get_length(record).or(Some(size_of::<u64>())));
    }

    /// The records of `operation` must be in range, unless it is a guard.
    #[inline]
    fn record_operation(&mut self, operation: &Operation<'_>) {
        match *operation {
            Operation::Put { record, value } => self.set_length(record, Some(value.len())),
            Operation::Delete { record } => self.set_length(record, None),
            Operation::Add { record, .. } => self.create_integer(record),
            Operation::Transfer { record, target, .. } => {
                self.create_integer(record);
                self.create_integer(target);
            }
            _ => {}
        }
    }

    /// Returns `None` unless the total size grows.
    #[inline]
    fn compute_growth(&self) -> Option<usize> {
        let new_bytes: usize = self.changed.values().flatten().sum();
        let old_values = self.changed.keys().filter_map(|&record| self.records.get_value(record));
        new_bytes.checked_sub(old_values.map(<[u8]>::len).sum()).filter(|&growth| growth > 0)
    }
}

#[cold]
fn create_scope_error(operation: &Operation<'_>, keys: &KeyList) -> Error {
    let format_key = |record: RecordIndex| match usize::from(record) < keys.len() {
        true => format!("key {:?}", keys.get_key(record)),
        false => format!("record index {record}"),
    };
    let (kind, record) = operation.get_header();
    let key = format_key(record);
    let description = match *operation {
        Operation::Patch { offset, bytes, .. } => {
            format!("a patch of {} bytes at offset {offset} of {key}", bytes.len())
        }
        Operation::Add { offset, delta, .. } => {
            format!("adding {delta} at offset {offset} of {key}")
        }
        Operation::Transfer { offset, target, target_offset, .. } => format!(
            "a transfer from offset {offset} of {key} to offset {target_offset} of {}",
            format_key(target)
        ),
        Operation::Credit { .. } => format!("a credit from {key}, which only the owner may pay"),
        _ => format!("{kind:?} on {key}"),
    };
    Error::Unauthorized(format!("the token does not allow {description}"))
}
