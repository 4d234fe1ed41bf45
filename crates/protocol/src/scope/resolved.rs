//! Checks transactions against a scope, before they are applied.

use std::collections::BTreeMap;

use smallvec::{SmallVec, smallvec};

use super::{Action, KeySet, ReadFilter, Scope};
use crate::limits::{MAX_RECORDS, MAX_SCOPE_RULES};
use crate::{
    Error, FIRST_NAMED_ID, KeyBinding, KeyIdentity, KeyList, KeyTable, Operation, RecordId,
    RecordIndex, RecordSet, check_limit, decode_operations, integers_overlap, sort_items,
};

/// Tokens cannot grow a delegation into this last fraction of its limits. With the default limit,
/// it is one record of the maximum size.
const OWNER_RESERVE_DIVISOR: usize = 8;

/// What a record under an owned prefix counts toward `Scope::max_bytes`, besides its key and value.
/// It keeps one token from taking most of the delegation's records.
const CREATED_RECORD_BYTES: usize = 64;

/// The work of comparing a key's text with one prefix or one list of keys, in nanoseconds.
const COMPARISON_WORK: usize = 16;
/// The same for testing one rule against an operation.
const RULE_WORK: usize = 2;

/// A [`Scope`] that is prepared for the original keys of one name.
#[derive(Clone, Debug)]
pub struct ResolvedScope {
    rules: SmallVec<[(Members, ResolvedAction); 1]>,
    max_bytes: usize,
    read_filter: Option<Box<ReadFilter>>,
}

#[derive(Clone, Debug)]
enum ResolvedAction {
    Patch { start: usize, end: usize },
    Put,
    Delete,
    Release,
    Add { offset: u32, sign: i64 },
    AddAnywhere,
    Transfer { offset: u32, targets: Members, target_offset: u32 },
}

impl ResolvedAction {
    #[inline]
    fn get_targets(&self) -> Option<&Members> {
        match self {
            Self::Transfer { targets, .. } => Some(targets),
            _ => None,
        }
    }
}

/// The rules that have one key: bit `index` stands for the rule with that index.
#[derive(Clone, Copy, Default)]
struct RuleMatch {
    as_key: u64,
    as_target: u64,
}
const _: () = assert!(MAX_SCOPE_RULES <= u64::BITS as usize);

/// A [`KeySet`] that answers for an original key without comparing text.
#[derive(Clone, Debug)]
pub(super) struct Members {
    /// One bit per ID.
    original: SmallVec<[u64; 2]>,
    /// Its keys ascend.
    set: Box<KeySet>,
}

impl Members {
    pub(super) fn new(set: &KeySet, original_keys: &KeyList) -> Self {
        let mut members = Self {
            original: smallvec![0; original_keys.len().div_ceil(64)],
            set: set.clone().into(),
        };
        sort_items(&mut members.set.keys);
        for (id, key) in original_keys.iter().enumerate() {
            members.original[id / 64] |= u64::from(members.contains_text(key)) << (id % 64);
        }
        members
    }

    #[inline]
    pub(super) fn contains(&self, key: KeyIdentity<'_>) -> bool {
        match key {
            KeyIdentity::Original(id) => self
                .original
                .get(usize::from(id) / 64)
                .is_some_and(|word| word >> (id % 64) & 1 == 1),
            KeyIdentity::Named(key) => self.contains_text(key),
        }
    }

    fn contains_text(&self, key: &str) -> bool {
        self.lists_key(key) || self.set.prefixes.iter().any(|prefix| key.starts_with(prefix))
    }

    fn lists_key(&self, key: &str) -> bool {
        self.set.keys.binary_search_by(|listed| listed.as_str().cmp(key)).is_ok()
    }

    /// Returns the most that `contains_text` makes.
    fn count_comparisons(&self) -> usize {
        (usize::BITS - self.set.keys.len().leading_zeros()) as usize + self.set.prefixes.len()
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
                Action::Release => ResolvedAction::Release,
                Action::Add => ResolvedAction::AddAnywhere,
                Action::Increase { offset } => ResolvedAction::Add { offset, sign: 1 },
                Action::Decrease { offset } => ResolvedAction::Add { offset, sign: -1 },
                Action::Transfer { offset, ref targets, target_offset } => {
                    let targets = Members::new(targets, keys);
                    ResolvedAction::Transfer { offset, targets, target_offset }
                }
            };
            (Members::new(&rule.keys, keys), action)
        });
        let read_filter = self.readable.as_ref().map(|set| ReadFilter::new(set, keys).into());
        ResolvedScope { rules: rules.collect(), max_bytes: self.max_bytes as usize, read_filter }
    }
}

impl ResolvedScope {
    #[inline]
    pub fn get_read_filter(&self) -> Option<&ReadFilter> {
        self.read_filter.as_deref()
    }

    /// Checks that the scope allows all of `transaction`, and the size that it would give to
    /// `records`. `max_bytes` is the delegation's limit. Adds an estimate of the check's time in
    /// nanoseconds to `work`, because a small transaction can take long.
    pub fn check_transaction(
        &self,
        transaction: &[u8],
        records: &RecordSet,
        table: &KeyTable,
        max_bytes: usize,
        work: &mut usize,
    ) -> Result<(), Error> {
        let binding = &KeyBinding::new(transaction, table, false)?;
        let mut pending = PendingRecords::new(records, table, binding, None);
        // What the holder can know of the same records. Only that decides about `max_bytes`.
        let mut known = (self.get_read_filter())
            .map(|filter| PendingRecords::new(records, table, binding, Some(filter)));
        *work += self.estimate_work(table, binding.count_names() + binding.get_released().len());
        // Each name is compared once, however many operations use it.
        let named: SmallVec<[_; 8]> = (FIRST_NAMED_ID..)
            .take(binding.count_names())
            .map(|id| pending.identify_id(id))
            .map(|key| (self.match_rules(key), self.is_readable(key)))
            .collect();
        let find_named = |id: RecordId| named.get(usize::from(id.checked_sub(FIRST_NAMED_ID)?));
        let match_id = |id| {
            find_named(id).map_or_else(|| self.match_rules(KeyIdentity::Original(id)), |it| it.0)
        };
        for operation in decode_operations(binding.operations) {
            let operation = operation?;
            let id = operation.get_header().1;
            *work += RULE_WORK * self.rules.len();
            let is_allowed = match operation.is_guard() {
                true => find_named(id)
                    .map_or_else(|| self.is_readable(KeyIdentity::Original(id)), |it| it.1),
                false => self.allows_operation(&operation, match_id),
            };
            if !is_allowed {
                return Err(create_scope_error(&operation, &pending));
            }
            pending.record_operation(&operation)?;
            if let Some(known) = &mut known {
                self.record_known_operation(known, &operation, work)?;
            }
        }
        for &index in binding.get_released() {
            let key = pending.identify_index(index);
            let mut actions = self.iterate_actions(self.match_rules(key));
            if !actions.any(|(_, action)| matches!(action, ResolvedAction::Release)) {
                let key = table.get_text(key);
                return Err(Error::Unauthorized(format!(
                    "the token does not allow releasing key {key:?}"
                )));
            }
        }
        let known = known.as_ref().unwrap_or(&pending);
        if !known.lengths.is_empty() {
            self.check_own_size(known, work)?;
        }
        if pending.lengths.is_empty() {
            return Ok(());
        }
        check_owner_reserve(&pending, max_bytes)
    }

    /// A hidden record counts toward `max_bytes` only in the transaction that puts it. So the holder
    /// may grow only those that a rule names, whose number is finite.
    fn record_known_operation(
        &self,
        known: &mut PendingRecords<'_, '_>,
        operation: &Operation<'_>,
        work: &mut usize,
    ) -> Result<(), Error> {
        let ids = match *operation {
            Operation::Put { record, .. } | Operation::Add { record, .. } => [Some(record), None],
            Operation::Transfer { record, target, .. } => [Some(record), Some(target)],
            _ => return known.record_operation(operation),
        };
        let is_put = matches!(operation, Operation::Put { .. });
        for id in ids.into_iter().flatten() {
            let index = known.binding.resolve_id(known.table, id)?;
            *work += self.estimate_work(known.table, usize::from(id >= FIRST_NAMED_ID));
            if !known.is_hidden(index) {
                if !is_put {
                    known.update_length(id, create_integer)?;
                }
            } else if is_put || known.is_created(index) {
                let key = known.binding.get_key(known.table, index);
                *work += self.estimate_work(known.table, 1);
                if !self.iterate_sets().any(|set| set.lists_key(key)) {
                    return Err(Error::Unauthorized(format!(
                        "the token may not grow key {key:?}: it is not readable, so a rule must \
                         name it, and a prefix is not enough"
                    )));
                }
            }
        }
        if is_put { known.record_operation(operation) } else { Ok(()) }
    }

    /// Yields the keys of each rule, and the targets of each transfer.
    #[inline]
    fn iterate_sets(&self) -> impl Iterator<Item = &Members> {
        self.rules.iter().flat_map(|(set, action)| [Some(set), action.get_targets()]).flatten()
    }

    /// Returns the work of comparing the text of `key_count` keys with the whole scope.
    #[inline]
    fn estimate_work(&self, table: &KeyTable, key_count: usize) -> usize {
        if key_count == 0 {
            return 0;
        }
        let sets = self.iterate_sets().chain(self.get_read_filter().map(|filter| &filter.0));
        let comparison_count: usize = sets.map(Members::count_comparisons).sum();
        key_count * (comparison_count + table.iterate_prefixes().count()) * COMPARISON_WORK
    }

    fn check_own_size(
        &self,
        pending: &PendingRecords<'_, '_>,
        work: &mut usize,
    ) -> Result<(), Error> {
        let PendingRecords { records, table, binding, .. } = pending;
        let indexes = 0..(records.len() + binding.get_new_key_count()) as RecordIndex;
        let is_own = |&index: &RecordIndex| {
            let (key, is_created) = (pending.identify_index(index), pending.is_created(index));
            self.rules.iter().any(|(set, action)| match action {
                ResolvedAction::Put => set.contains(key),
                ResolvedAction::Add { .. } | ResolvedAction::AddAnywhere => {
                    is_created && set.contains(key)
                }
                ResolvedAction::Transfer { targets, .. } => {
                    is_created && (set.contains(key) || targets.contains(key))
                }
                _ => false,
            })
        };
        // Deleting another record must not pay for the token's own.
        if pending.compute_growth(|_| true).is_none() && pending.compute_growth(is_own).is_none() {
            return Ok(());
        }
        *work += self.estimate_work(table, indexes.len());
        let own_records = indexes.filter(is_own);
        check_limit(
            "the size in bytes of the records that the token may put, which its max_bytes limits,",
            own_records.map(|index| pending.count_bytes(index, pending.get_length(index))).sum(),
            self.max_bytes,
        )
    }

    #[inline]
    fn is_readable(&self, key: KeyIdentity<'_>) -> bool {
        self.get_read_filter().is_none_or(|ReadFilter(readable)| readable.contains(key))
    }

    #[inline]
    fn match_rules(&self, key: KeyIdentity<'_>) -> RuleMatch {
        let mut matched = RuleMatch::default();
        for (index, (set, action)) in self.rules.iter().enumerate() {
            let is_target = action.get_targets().is_some_and(|targets| targets.contains(key));
            matched.as_key |= u64::from(set.contains(key)) << index;
            matched.as_target |= u64::from(is_target) << index;
        }
        matched
    }

    /// Yields the action of each rule in `matched.as_key`, with the rule's index.
    #[inline]
    fn iterate_actions(
        &self,
        matched: RuleMatch,
    ) -> impl Iterator<Item = (usize, &ResolvedAction)> {
        let actions = self.rules.iter().map(|(_, action)| action).enumerate();
        actions.filter(move |(index, _)| matched.as_key >> index & 1 == 1)
    }

    #[inline]
    fn allows_operation(
        &self,
        operation: &Operation<'_>,
        match_id: impl Fn(RecordId) -> RuleMatch,
    ) -> bool {
        let target_rules = match *operation {
            Operation::Transfer { target, .. } => match_id(target).as_target,
            _ => 0,
        };
        let mut actions = self.iterate_actions(match_id(operation.get_header().1));
        actions.any(|(index, action)| match (action, *operation) {
            (&ResolvedAction::Patch { start, end }, Operation::Patch { offset, bytes, .. }) => {
                start <= offset as usize && bytes.len() as u64 + u64::from(offset) <= end as u64
            }
            (ResolvedAction::Put, Operation::Put { .. })
            | (ResolvedAction::AddAnywhere, Operation::Add { .. })
            | (ResolvedAction::Delete, Operation::Delete { .. }) => true,
            (
                &ResolvedAction::Add { offset: allowed, sign },
                Operation::Add { offset, delta, .. },
            ) => offset == allowed && delta.signum() != -sign,
            (
                ResolvedAction::Transfer { offset: from, target_offset: to, .. },
                Operation::Transfer { offset, target_offset, .. },
            ) => (offset, target_offset) == (*from, *to) && target_rules >> index & 1 == 1,
            _ => false,
        })
    }

    /// Refuses rules whose integers share only some bytes of a record. Moving an amount into one
    /// of them and out of the other would multiply it.
    pub(super) fn check_integer_fields(&self) -> Result<(), Error> {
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
        // Two sets that share any key share one that is listed, or the longer of two prefixes.
        let sets = fields.iter().map(|(members, _)| &members.set);
        for key in sets.flat_map(|set| set.keys.iter().chain(&set.prefixes)) {
            let offsets = fields.iter().filter(|(set, _)| set.contains_text(key));
            let mut offsets: Vec<u32> = offsets.map(|&(_, offset)| offset).collect();
            sort_items(&mut offsets);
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

fn check_owner_reserve(pending: &PendingRecords<'_, '_>, max_bytes: usize) -> Result<(), Error> {
    let PendingRecords { records, table, binding, .. } = pending;
    let Some(growth) = pending.compute_growth(|_| true) else { return Ok(()) };
    // A key that is only named does not count, or the result would show that it is absent.
    let new_indexes = (records.len() as RecordIndex..).take(binding.get_new_key_count());
    let new_count = new_indexes.filter_map(|index| pending.get_length(index)).count();
    if new_count > 0 {
        let record_count = records.len() + new_count;
        let subject = "the number of records to which a token may grow the delegation";
        check_limit(subject, record_count, MAX_RECORDS - MAX_RECORDS / OWNER_RESERVE_DIVISOR)?;
    }
    check_limit(
        "the total size in bytes to which a token may grow the records",
        records.get_value_bytes() + table.get_named_bytes() + growth,
        max_bytes - max_bytes / OWNER_RESERVE_DIVISOR,
    )
}

fn create_integer(old_length: Option<usize>) -> Option<usize> {
    old_length.or(Some(size_of::<u64>()))
}

/// The lengths that records would have after some operations. `None` is an absent record.
struct PendingRecords<'a, 'b> {
    records: &'a RecordSet,
    table: &'a KeyTable,
    binding: &'a KeyBinding<'b>,
    /// The records that it hides start as absent.
    filter: Option<&'a ReadFilter>,
    lengths: BTreeMap<RecordIndex, Option<usize>>,
}

impl<'a, 'b> PendingRecords<'a, 'b> {
    #[inline]
    fn new(
        records: &'a RecordSet,
        table: &'a KeyTable,
        binding: &'a KeyBinding<'b>,
        filter: Option<&'a ReadFilter>,
    ) -> Self {
        Self { records, table, binding, filter, lengths: BTreeMap::new() }
    }

    fn is_hidden(&self, index: RecordIndex) -> bool {
        self.filter.is_some_and(|filter| !filter.0.contains(self.identify_index(index)))
    }

    /// An unknown ID is an original key that no rule has.
    #[inline]
    fn identify_id(&self, id: RecordId) -> KeyIdentity<'a> {
        let index = (id >= FIRST_NAMED_ID).then(|| self.binding.resolve_id(self.table, id).ok());
        index.flatten().map_or(KeyIdentity::Original(id), |index| self.identify_index(index))
    }

    fn identify_index(&self, index: RecordIndex) -> KeyIdentity<'a> {
        match usize::from(index) < self.records.len() {
            true => self.table.get_identity(index),
            false => KeyIdentity::Named(self.binding.get_key(self.table, index)),
        }
    }

    /// Whether the record is held only while it has a value.
    fn is_created(&self, index: RecordIndex) -> bool {
        matches!(self.identify_index(index), KeyIdentity::Named(key) if self.table.find_prefix(key).is_some())
    }

    fn count_bytes(&self, index: RecordIndex, length: Option<usize>) -> usize {
        let key = self.binding.get_key(self.table, index);
        let overhead = if self.is_created(index) { CREATED_RECORD_BYTES + key.len() } else { 0 };
        length.map_or(0, |length| length + overhead)
    }

    fn get_old_length(&self, index: RecordIndex) -> Option<usize> {
        (usize::from(index) < self.records.len() && !self.is_hidden(index))
            .then(|| self.records.get_value(index))?
            .map(<[u8]>::len)
    }

    fn get_length(&self, index: RecordIndex) -> Option<usize> {
        self.lengths.get(&index).copied().unwrap_or_else(|| self.get_old_length(index))
    }

    fn update_length(
        &mut self,
        id: RecordId,
        update: impl FnOnce(Option<usize>) -> Option<usize>,
    ) -> Result<(), Error> {
        let index = self.binding.resolve_id(self.table, id)?;
        let old = self.get_length(index);
        self.lengths.extend(Some((index, update(old))).filter(|&(_, new)| new != old));
        Ok(())
    }

    #[inline]
    fn record_operation(&mut self, operation: &Operation<'_>) -> Result<(), Error> {
        match *operation {
            Operation::Put { record, value } => self.update_length(record, |_| Some(value.len())),
            Operation::Delete { record } => self.update_length(record, |_| None),
            Operation::Add { record, .. } => self.update_length(record, create_integer),
            Operation::Transfer { record, target, .. } => {
                self.update_length(record, create_integer)?;
                self.update_length(target, create_integer)
            }
            _ => Ok(()),
        }
    }

    /// Returns `None` unless the counted records grow in size, or more of them are created.
    #[inline]
    fn compute_growth(&self, is_counted: impl Fn(&RecordIndex) -> bool) -> Option<usize> {
        let (mut byte_growth, mut record_growth) = (0, 0);
        for (&index, &length) in self.lengths.iter().filter(|(index, _)| is_counted(index)) {
            let old = self.get_old_length(index);
            byte_growth +=
                self.count_bytes(index, length) as isize - self.count_bytes(index, old) as isize;
            if self.is_created(index) {
                record_growth += isize::from(length.is_some()) - isize::from(old.is_some());
            }
        }
        (byte_growth > 0 || record_growth > 0).then(|| byte_growth.max(0) as usize)
    }
}

#[cold]
fn create_scope_error(operation: &Operation<'_>, pending: &PendingRecords<'_, '_>) -> Error {
    let original_count = pending.table.get_original_keys().len();
    let format_key = |record: RecordId| match pending.identify_id(record) {
        KeyIdentity::Original(id) if usize::from(id) >= original_count => {
            format!("record index {id}")
        }
        key => format!("key {:?}", pending.table.get_text(key)),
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
