//! The settled view, and a block's changes of it.
//!
//! The view has the records of an anonymous listing. An unlocked record has its current value, and
//! a locked one that of its lineage's last *settlement*: a block in which the lineage locks or
//! unlocks its records, a key joins or leaves it, or a checkpoint takes a late fee. Held credits
//! are always current. The effect log only names the keys to compare.
//!
//! A consumer continues on any archive, so all releases that can run side by side must compute the
//! same changes. A different result needs a line in `Rules`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use leasehold_protocol::{Change, ChangeCause, Continuation, DelegationNumber, PrincipalId};

use crate::delegation::Delegation;
use crate::lineage::Lineage;
use crate::logged_changes::ChangedRecords;
use crate::packed_version::unpack_version;
use crate::records::{RecordReader, RecordView};
use crate::{BlockEffects, Listing, State, Viewer};

/// The settled view before a block. No state has it, because checkpoints have replaced the values
/// of the locked records. Only those records are requested.
pub trait SettledView {
    /// Returns the key's last change, unless that removed it.
    fn find_record(&self, key: &str) -> io::Result<Option<Change>>;

    fn list_keys(&self, prefix: &str) -> io::Result<Vec<String>>;
}

/// A lineage whose row the block has changed by more than a periodic checkpoint.
pub(crate) struct ChangedLineage<'a> {
    /// The distinct versions of its keys: before, during and after the block.
    versions: Vec<&'a Arc<Lineage>>,
    pub was_locking: bool,
    pub is_locking: bool,
    pub settles: bool,
}

impl ChangedLineage<'_> {
    pub fn iterate_prefixes(&self) -> impl Iterator<Item = &str> {
        self.versions[0].table.iterate_prefixes()
    }
}

/// Compares the keys of one block.
struct Comparison<'a, V> {
    parent: &'a State,
    state: &'a State,
    previous: &'a V,
    old_reader: RecordReader<'a>,
    reader: RecordReader<'a>,
    lineages: &'a BTreeMap<DelegationNumber, ChangedLineage<'a>>,
    /// The last write or payment of each key.
    writes: &'a BTreeMap<&'a str, (ChangeCause, PrincipalId)>,
    /// The last result of `find_end_cause`.
    end_cause: Option<(DelegationNumber, ChangeCause, bool)>,
}

impl Lineage {
    /// Changes with each join, release and committed late fee, but not with the keys under a prefix.
    fn describe_members(&self) -> (u32, usize, usize) {
        let named_keys = self.iterate_keys().filter(|key| self.table.find_prefix(key).is_none());
        (self.count_additions(), self.deposits.len(), named_keys.count())
    }
}

impl RecordView<'_> {
    fn find_lock(&self) -> Option<DelegationNumber> {
        self.holder.filter(|row| row.is_locking()).map(|row| row.assignment.origin)
    }

    fn to_change(&self, key: &str) -> Change {
        Change {
            key: key.to_owned(),
            value: self.get_value().map(Bytes::copy_from_slice),
            version: self.value.as_ref().map(|_| unpack_version(&self.version)),
            delegation: self.find_lock(),
            held_credit: self.get_held_amount(),
            cause: ChangeCause::Existing,
            principal: None,
        }
    }
}

impl State {
    /// Passes the settled view to `visit` in key order, as if every lineage settled at this height.
    pub fn visit_settled_records(
        &self,
        visit: impl FnMut(Change) -> io::Result<()>,
    ) -> io::Result<()> {
        self.visit_settled_prefix("", visit)
    }

    pub(crate) fn visit_settled_prefix(
        &self,
        prefix: &str,
        mut visit: impl FnMut(Change) -> io::Result<()>,
    ) -> io::Result<()> {
        let listing = Listing::new(prefix, None, u32::MAX).expect("the limit is not 0");
        listing.iterate_records(self).try_for_each(|(key, mut view)| {
            let key = key.as_ref();
            self.apply_marked_deletion(key, &mut view, Viewer::Anonymous);
            let is_shown = view.is_listed() && !self.is_private(key, &view);
            if is_shown { visit(view.to_change(key)) } else { Ok(()) }
        })
    }

    fn is_private(&self, key: &str, view: &RecordView<'_>) -> bool {
        self.withholds_record(key, view, Viewer::Anonymous)
    }

    fn find_latest_row(&self, origin: DelegationNumber) -> Option<&Delegation> {
        self.find_delegation(self.find_latest_number(origin))
    }
}

impl BlockEffects {
    /// Returns the changes in key order. `previous` is the settled view at the parent's height.
    pub fn compute_changes(&self, previous: &impl SettledView) -> io::Result<Vec<Change>> {
        self.compare_lineages(&self.list_changed_lineages(), previous)
    }

    pub(crate) fn compare_lineages(
        &self,
        lineages: &BTreeMap<DelegationNumber, ChangedLineage<'_>>,
        previous: &impl SettledView,
    ) -> io::Result<Vec<Change>> {
        let [parent, state] = self.get_states();
        let mut writes = BTreeMap::new();
        for write in &self.log.writes {
            writes.extend(write.iterate_keys().map(|key| (key, (write.cause, write.principal))));
        }
        let mut comparison = Comparison {
            parent,
            state,
            previous,
            old_reader: RecordReader::new(parent),
            reader: RecordReader::new(state),
            lineages,
            writes: &writes,
            end_cause: None,
        };
        let mut changes = Vec::new();
        for (&origin, lineage) in lineages {
            let mut compare_key = |key: &str| {
                comparison.compare_key(key, Some(origin)).map(|change| changes.extend(change))
            };
            let deposits = lineage.versions.iter().flat_map(|version| &version.deposits);
            deposits.map(|deposit| &*deposit.target).try_for_each(&mut compare_key)?;
            if !lineage.settles {
                continue;
            }
            (lineage.versions.iter().flat_map(|version| version.iterate_keys()))
                .try_for_each(&mut compare_key)?;
            for prefix in lineage.iterate_prefixes() {
                // An absent key can have a held credit.
                (state.iterate_held_keys(prefix).take_while(|key| key.starts_with(prefix)))
                    .try_for_each(&mut compare_key)?;
                // No state has the records that earlier checkpoints have deleted.
                if lineage.was_locking {
                    previous.list_keys(prefix)?.iter().try_for_each(|key| compare_key(key))?;
                }
            }
        }
        for key in writes.keys() {
            changes.extend(comparison.compare_key(key, None)?);
        }
        changes.sort_by(|left, right| left.key.cmp(&right.key));
        changes.dedup_by(|later, earlier| later.key == earlier.key);
        Ok(changes)
    }

    pub(crate) fn list_changed_lineages(&self) -> BTreeMap<DelegationNumber, ChangedLineage<'_>> {
        let mut logged = BTreeMap::<_, Vec<_>>::new();
        for change in &self.log.delegation_changes {
            if !matches!(change.records, ChangedRecords::Values(_)) {
                logged.entry(change.assignment.origin).or_default().push(&change.lineage);
            }
        }
        let describe_lineage = |(origin, mut versions): (_, Vec<_>)| {
            let rows = self.get_states().map(|state| state.find_latest_row(origin));
            versions.extend(rows.iter().flatten().map(|row| &row.lineage));
            let mut seen = BTreeSet::new();
            versions.retain(|version| seen.insert(Arc::as_ptr(version)));
            let [old_row, row] = rows.map(|row| row.filter(|row| row.is_locking()));
            let settles = old_row.zip(row).is_none_or(|(old_row, row)| {
                !Arc::ptr_eq(&old_row.lineage, &row.lineage)
                    && old_row.lineage.describe_members() != row.lineage.describe_members()
            });
            let (was_locking, is_locking) = (old_row.is_some(), row.is_some());
            (origin, ChangedLineage { versions, was_locking, is_locking, settles })
        };
        logged.into_iter().map(describe_lineage).collect()
    }
}

impl<V: SettledView> Comparison<'_, V> {
    /// `source` is the lineage among whose keys `key` was found.
    fn compare_key(
        &mut self,
        key: &str,
        source: Option<DelegationNumber>,
    ) -> io::Result<Option<Change>> {
        let (mut old_view, mut view) =
            (self.old_reader.read_record(key), self.reader.read_record(key));
        self.parent.apply_marked_deletion(key, &mut old_view, Viewer::Anonymous);
        self.state.apply_marked_deletion(key, &mut view, Viewer::Anonymous);
        let (old_lock, lock) = (old_view.find_lock(), view.find_lock());
        let was_private = self.parent.is_private(key, &old_view);
        let is_private = self.state.is_private(key, &view);
        let mut change = match is_private {
            true => RecordView::default().to_change(key),
            false => view.to_change(key),
        };
        let is_settled = lock
            .is_none_or(|origin| self.lineages.get(&origin).is_some_and(|lineage| lineage.settles));
        let has_new_lock = lock != old_lock && !change.is_removal();
        let mut has_new_value = true;
        if !has_new_lock {
            let old = match old_lock {
                _ if was_private => None,
                Some(_) => self.previous.find_record(key)?,
                None => old_view.is_listed().then(|| old_view.to_change(key)),
            };
            let (old_value, old_version, old_credit) =
                old.map_or((None, None, 0), |old| (old.value, old.version, old.held_credit));
            if !is_settled {
                (change.value, change.version) = (old_value.clone(), old_version);
            }
            has_new_value = (old_value, old_version) != (change.value.clone(), change.version);
            if !has_new_value && old_credit == change.held_credit {
                return Ok(None);
            }
        }
        change.delegation = change.delegation.filter(|_| !change.is_removal());

        let write = self.writes.get(key).copied();
        let holder = view.holder.filter(|row| row.get_outcome().is_none());
        let owner = holder.map(|row| row.lineage.owner);
        let source = old_lock.or(source).and_then(|origin| self.lineages.get_key_value(&origin));
        (change.cause, change.principal) = match (write, source) {
            _ if is_private && holder.is_some() => (ChangeCause::Private, owner),
            _ if lock.is_some() && lock != old_lock => (ChangeCause::Lock, owner),
            _ if lock.is_some() && has_new_value => (ChangeCause::Checkpoint, owner),
            (Some((cause, principal)), _) => (cause, Some(principal)),
            (None, Some((&origin, lineage))) => {
                let Lineage { owner, temporary, .. } = &**lineage.versions[0];
                let (end_cause, has_outcome) = self.find_end_cause(origin);
                let is_deleted =
                    change.value.is_none() || !self.state.get_rules().hides_queued_deletions;
                let cause = match () {
                    () if is_private => ChangeCause::Private,
                    () if lock.is_some() => ChangeCause::Payment,
                    () if has_outcome && is_deleted && temporary.find_prefix(key).is_some() => {
                        ChangeCause::Cleanup
                    }
                    () if was_private && old_lock.is_none() => ChangeCause::Public,
                    () if lineage.is_locking => ChangeCause::Release,
                    () => end_cause,
                };
                (cause, Some(*owner))
            }
            (None, None) => unreachable!("key {key:?} is from a write or from a changed lineage"),
        };
        Ok(Some(change))
    }

    /// Also returns whether the lineage has an outcome.
    fn find_end_cause(&mut self, origin: DelegationNumber) -> (ChangeCause, bool) {
        let cached = self.end_cause.filter(|cached| cached.0 == origin);
        let (_, cause, has_outcome) = *self.end_cause.insert(cached.unwrap_or_else(|| {
            let info = self.state.find_info(self.state.find_latest_number(origin), false);
            let end = info.and_then(|info| info.end);
            let is_reverted = end.as_ref().is_some_and(|end| end.is_reverted);
            let cause = if is_reverted { ChangeCause::Revert } else { ChangeCause::Return };
            let is_terminal = |end: leasehold_protocol::End| {
                matches!(end.continuation, Continuation::Terminal(_))
            };
            (origin, cause, end.is_some_and(is_terminal))
        }));
        (cause, has_outcome)
    }
}
