//! A block's changes as one watch reports them.
//!
//! Invariant: a viewer's copy of the records before a block, updated with the watch block, equals
//! its read after the block. A prefix locks or hides any number of absent keys, and the state does
//! not remember the deleted ones. So a record's last report is the one that removes it from a copy.

mod checkpoints;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Included, Unbounded};
use std::sync::OnceLock;

use leasehold_protocol::{DelegationNumber, WatchBlock, WatchFilter};

pub use self::checkpoints::CheckpointChange;
use crate::change_group::ChangeGroup;
use crate::logged_changes::{ChangedRecords, DelegationChange, LoggedWrite};
use crate::records::{RecordReader, RecordView, collect_records};
use crate::{BlockEffects, State, Viewer};

/// Why a key is considered for a watch block. If there are several reasons, the first counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ChangeKind {
    /// The block changed its value, its lock or its held amount.
    Direct,
    /// The same, in a delegation with private records. It may list keys that were never public.
    Private,
    /// Its delegation changed, which can change why a credit is held, or who may read it.
    Indirect,
}

type KeyChange<'a> = (&'a str, ChangeKind);

/// A part ends after this many keys, or with the value that reaches this size.
const PART_KEY_COUNT: usize = 4096;
const PART_VALUE_BYTES: usize = 512 * 1024;

/// The keys that one filter's watch block may have, in ascending order.
pub struct WatchKeys {
    text: String,
    /// The end of each key in `text`.
    ends: Vec<(u32, ChangeKind)>,
    numbers: BTreeSet<DelegationNumber>,
}

impl WatchKeys {
    pub fn count_keys(&self) -> usize {
        self.ends.len()
    }

    pub fn count_bytes(&self) -> usize {
        self.text.len() + size_of_val(&self.ends[..])
    }

    fn get_change(&self, position: usize) -> KeyChange<'_> {
        let start = position.checked_sub(1).map_or(0, |previous| self.ends[previous].0);
        let (end, kind) = self.ends[position];
        (&self.text[start as usize..end as usize], kind)
    }
}

#[derive(Default)]
pub(crate) struct WatchIndex {
    /// The values are indexes into `EffectLog::delegation_changes`.
    by_origin: BTreeMap<DelegationNumber, Vec<usize>>,
    by_key_prefix: BTreeMap<Box<str>, ChangeGroup>,
    /// The keys that `by_key_prefix` does not find.
    single_keys: BTreeMap<Box<str>, ChangeKind>,
    /// `single_keys` by the origin of their holder before and after the block.
    held_keys: OnceLock<BTreeMap<DelegationNumber, Vec<Box<str>>>>,
}

impl DelegationChange {
    fn get_kind(&self) -> ChangeKind {
        match self.records {
            ChangedRecords::None => ChangeKind::Indirect,
            _ if self.has_private_keys => ChangeKind::Private,
            _ => ChangeKind::Direct,
        }
    }

    fn iterate_key_changes(&self) -> impl Iterator<Item = KeyChange<'_>> {
        self.iterate_keys().map(|key| (key, self.get_kind()))
    }
}

impl WatchIndex {
    fn new(effects: &BlockEffects) -> Self {
        let (log, mut index) = (&effects.log, Self::default());
        let mut direct_keys = Vec::new();
        let mut indirect_keys = Vec::new();
        let mut origins = BTreeSet::from_iter(log.settled_origins.iter().copied());
        for (position, change) in log.delegation_changes.iter().enumerate() {
            let DelegationChange { assignment, lineage, records, .. } = change;
            index.by_origin.entry(assignment.origin).or_default().push(position);
            match records {
                ChangedRecords::Keys(_) => direct_keys.extend(change.iterate_keys()),
                _ => index
                    .by_key_prefix
                    .entry(lineage.key_prefix.clone())
                    .or_default()
                    .indexes
                    .push(position),
            }
            if matches!(records, ChangedRecords::None | ChangedRecords::Locks) {
                origins.insert(assignment.origin);
                indirect_keys.extend(lineage.deposits.iter().map(|deposit| &*deposit.target));
            }
        }
        for state in effects.get_states() {
            indirect_keys.extend(origins.iter().flat_map(|&it| state.iterate_waiting_keys(it)));
        }
        direct_keys.extend(log.writes.iter().flat_map(LoggedWrite::iterate_keys));
        for (keys, kind) in
            [(indirect_keys, ChangeKind::Indirect), (direct_keys, ChangeKind::Direct)]
        {
            index.single_keys.extend(keys.into_iter().map(|key| (key.into(), kind)));
        }
        index
    }

    fn group_by_holder(&self, states: [&State; 2]) -> BTreeMap<DelegationNumber, Vec<Box<str>>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for state in states {
            let views = state.read_views(self.single_keys.keys().map(Box::as_ref));
            for (key, view) in self.single_keys.keys().zip(views) {
                if let Some(row) = view.holder
                    && (row.get_outcome().is_none() || state.has_due_refunds(row))
                {
                    groups.entry(row.assignment.origin).or_default().push(key.clone());
                }
            }
        }
        groups
    }
}

impl State {
    /// Whether the record is more than an absent key, which an owned prefix may lock.
    fn is_tracked(&self, key: &str, view: &RecordView<'_>) -> bool {
        view.is_listed()
            || (view.holder.is_some_and(|row| row.is_locking())
                && self.maps.records.find_entry(key.as_bytes()).is_some())
    }

    /// Omits the lock's sequence, which a checkpoint raises for all keys of its delegation.
    fn describe_record(&self, view: &RecordView<'_>) -> impl PartialEq + use<> {
        let mut metadata = view.to_metadata(self);
        (metadata.delegation.take().map(|(number, _)| number), metadata)
    }
}

impl BlockEffects {
    /// The keys are in ascending order, and so are the delegations. A record that becomes private
    /// is reported as such once. It is then omitted, so that a watch does not show its changes.
    pub fn to_watch_block(&self, filter: &WatchFilter, viewer: Viewer<'_>) -> WatchBlock {
        let keys = self.list_watch_keys(filter);
        self.collect_watch_records(&keys, 0..keys.ends.len(), usize::MAX, viewer).0
    }

    /// Returns the part of the block that starts at `position` of `keys`, and that of the next part.
    pub fn to_watch_part(
        &self,
        keys: &WatchKeys,
        position: usize,
        viewer: Viewer<'_>,
    ) -> (WatchBlock, Option<usize>) {
        let positions = position..keys.ends.len().min(position + PART_KEY_COUNT);
        self.collect_watch_records(keys, positions, PART_VALUE_BYTES, viewer)
    }

    pub fn list_watch_keys(&self, filter: &WatchFilter) -> WatchKeys {
        let (mut changes, numbers) = match filter {
            WatchFilter::Prefix(prefix) => (self.list_changed_keys(prefix), BTreeSet::new()),
            WatchFilter::Delegation(number) => self.list_lineage_changes(*number),
        };
        changes.sort_unstable();
        changes.dedup_by_key(|change| change.0);
        let mut text = String::with_capacity(changes.iter().map(|(key, _)| key.len()).sum());
        let append_key = |&(key, kind): &KeyChange<'_>| {
            text.push_str(key);
            (u32::try_from(text.len()).expect("a block's keys are within the state's limit"), kind)
        };
        let ends = changes.iter().map(append_key).collect();
        WatchKeys { text, ends, numbers }
    }

    fn collect_watch_records(
        &self,
        changes: &WatchKeys,
        mut positions: std::ops::Range<usize>,
        max_value_bytes: usize,
        viewer: Viewer<'_>,
    ) -> (WatchBlock, Option<usize>) {
        let [parent, state] = self.get_states();
        let [mut old_reader, mut reader] = [parent, state].map(RecordReader::new);
        let (mut keys, mut views, mut private_indexes) = (Vec::new(), Vec::new(), Vec::new());
        let mut value_bytes = 0;
        while value_bytes < max_value_bytes
            && let Some(position) = positions.next()
        {
            let (key, kind) = changes.get_change(position);
            let mut view = reader.read_record(key);
            let is_private = state.redact_view(key, &mut view, viewer);
            let mut read_old_view = || {
                Some(old_reader.read_record(key)).filter(|it| !parent.hides_record(key, it, viewer))
            };
            if kind == ChangeKind::Indirect
                && !is_private
                && read_old_view().map(|old| parent.describe_record(&old))
                    == Some(state.describe_record(&view))
            {
                continue;
            }
            if is_private || !state.is_tracked(key, &view) {
                // The name of a key that the viewer has not seen may be a secret.
                let is_known = |old| {
                    parent.is_tracked(key, &old) || (kind == ChangeKind::Direct && !is_private)
                };
                if !read_old_view().is_some_and(is_known) {
                    continue;
                }
                // A withheld key without such a holder is absent.
                let holder = view.holder.filter(|row| is_private && row.get_outcome().is_none());
                private_indexes.extend(holder.map(|_| keys.len()));
                view = RecordView { holder, ..RecordView::default() };
            }
            value_bytes += view.get_value().map_or(0, <[u8]>::len);
            keys.push(key.to_owned());
            views.push(view);
        }
        let mut records = collect_records(state, &views);
        private_indexes.into_iter().for_each(|index| records.metadata[index].is_private = true);
        let next = Some(positions.start).filter(|&position| position < changes.ends.len());
        let numbers = changes.numbers.iter().filter(|_| next.is_none());
        let mut delegations: Vec<_> =
            numbers.filter_map(|&number| state.find_info(number, false)).collect();
        delegations.iter_mut().for_each(|info| state.filter_info(info, viewer));
        (WatchBlock { height: self.get_height(), keys, records, delegations }, next)
    }

    fn list_changed_keys(&self, prefix: &str) -> Vec<KeyChange<'_>> {
        let index = self.get_watch_index();
        let from_prefix = (Included(prefix), Unbounded);
        // A delegation can have a matching key if its common prefix extends `prefix` or begins it.
        let longer = index
            .by_key_prefix
            .range::<str, _>(from_prefix)
            .map_while(|(common, group)| common.starts_with(prefix).then_some(group));
        let shorter =
            prefix.char_indices().filter_map(|(end, _)| index.by_key_prefix.get(&prefix[..end]));
        let changes = &self.log.delegation_changes;
        let delegated = (longer.flat_map(|group| group.iterate_keys(changes)))
            .chain(shorter.flat_map(|group| group.find_keys(changes, prefix)))
            .map(|(key, change)| (key, change.get_kind()));
        let single = index.single_keys.range::<str, _>(from_prefix).map(|(key, &it)| (&**key, it));
        single.take_while(|(key, _)| key.starts_with(prefix)).chain(delegated).collect()
    }

    fn list_lineage_changes(
        &self,
        first: DelegationNumber,
    ) -> (Vec<KeyChange<'_>>, BTreeSet<DelegationNumber>) {
        let (index, [parent, state]) = (self.get_watch_index(), self.get_states());
        let origin = state.find_origin(first);
        let changes = (index.by_origin.get(&origin).into_iter().flatten())
            .map(|&change| &self.log.delegation_changes[change])
            .filter(|change| change.assignment.number >= first);
        let mut keys =
            Vec::from_iter(changes.clone().flat_map(DelegationChange::iterate_key_changes));

        let held = self.get_held_keys().get(&origin).into_iter().flatten().map(Box::as_ref);
        // Queued credits can outlast the delegation's locks.
        let latest = state.find_latest_number(origin);
        let has_outcome =
            parent.find_delegation(latest).is_none_or(|it| it.get_outcome().is_some());
        let queued = parent.iterate_waiting_keys(origin).take_while(|_| has_outcome);
        keys.extend(held.chain(queued).filter_map(|key| Some((key, *index.single_keys.get(key)?))));

        let mut numbers = BTreeSet::from_iter(changes.map(|change| change.assignment.number));
        // A standby belongs to the group, so it changes without the delegation's row.
        let [old_standby, standby] = [parent, state].map(|it| it.find_info(latest, false)?.standby);
        numbers.extend((old_standby != standby).then_some(latest));
        (keys, numbers)
    }

    fn get_held_keys(&self) -> &BTreeMap<DelegationNumber, Vec<Box<str>>> {
        let index = self.get_watch_index();
        index.held_keys.get_or_init(|| index.group_by_holder(self.get_states()))
    }

    fn get_watch_index(&self) -> &WatchIndex {
        self.watch_index.get_or_init(|| WatchIndex::new(self))
    }
}
