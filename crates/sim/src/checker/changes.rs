//! P8: a mirror that is built from the changes equals an anonymous listing in every unlocked record
//! and in every held credit, and shows each lineage's records as of one whole checkpoint.
//!
//! It derives what it expects from queries alone. The state machine's tests include this file.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use leasehold_ledger_state::{BlockEffects, PrefixKeys, SettledView, State, Viewer};
use leasehold_protocol::{
    Answer, Change, ChangeCause, DelegationNumber, KeyList, Query, StateHash, Version,
};

type Value = (Vec<u8>, Version);

#[derive(Clone, Debug, PartialEq)]
struct Record {
    value: Option<Value>,
    /// An origin.
    lock: Option<DelegationNumber>,
    held_credit: u64,
}

type RecordMap = BTreeMap<String, Record>;

#[derive(Clone)]
pub struct SettledMirror {
    records: BTreeMap<String, Change>,
    state_hash: StateHash,
    /// The unrestricted listing of that state.
    listing: RecordMap,
    prefix_keys: PrefixKeys,
}

impl From<&Change> for Record {
    fn from(change: &Change) -> Self {
        let value = change.value.as_ref().map(|value| (value.to_vec(), change.version.unwrap()));
        Self { value, lock: change.delegation, held_credit: change.held_credit }
    }
}

impl SettledView for SettledMirror {
    fn find_record(&self, key: &str) -> io::Result<Option<Change>> {
        Ok(self.records.get(key).cloned())
    }

    fn list_keys(&self, prefix: &str) -> io::Result<Vec<String>> {
        let keys = self.records.range(prefix.to_owned()..).map(|(key, _)| key);
        Ok(keys.take_while(|key| key.starts_with(prefix)).cloned().collect())
    }
}

fn find_origin(state: &State, number: DelegationNumber) -> DelegationNumber {
    let answer =
        state.answer_query(&Query::Delegations { numbers: vec![number], with_keys: false });
    let Ok(Answer::Delegations(infos)) = answer else { panic!("{answer:?}") };
    infos[0].as_ref().expect("a lock has a delegation").assignment.origin
}

fn list_records(state: &State, viewer: Viewer<'_>) -> RecordMap {
    let (mut all, mut origins) = (RecordMap::new(), BTreeMap::new());
    loop {
        let after = all.keys().next_back().cloned();
        let query = Query::ListRecords { prefix: String::new(), after, limit: u32::MAX };
        let answer = state.answer_viewer(&query, viewer);
        let Ok(Answer::Listing { keys, records, has_more }) = answer else { panic!("{answer:?}") };
        for ((key, value), metadata) in keys.iter().zip(records.values.iter()).zip(records.metadata)
        {
            let lock = (metadata.delegation).map(|(number, _)| {
                *origins.entry(number).or_insert_with(|| find_origin(state, number))
            });
            let value = value.map(<[u8]>::to_vec).zip(metadata.version);
            all.insert(key.to_owned(), Record { value, lock, held_credit: metadata.held_credit });
        }
        if !has_more {
            return all;
        }
    }
}

/// Returns the number of a locking lineage's additions, and its keys outside its prefixes.
fn find_members(state: &State, origin: DelegationNumber) -> Option<(u32, BTreeSet<String>)> {
    let Ok(Answer::Delegations(infos)) = state.answer_query(&Query::DelegationByOrigin(origin))
    else {
        panic!("the query for origin {origin} has no answer");
    };
    let info = infos[0].as_ref().filter(|info| info.end.is_none() || info.is_reserved)?;
    let number = info.assignment.number;
    let answers =
        [Query::Delegations { numbers: vec![number], with_keys: true }, Query::Checkpoint(number)]
            .map(|query| state.answer_query(&query));
    let [Ok(Answer::Delegations(infos)), Ok(Answer::Checkpoint(Some(checkpoint)))] = answers else {
        panic!("{answers:?}");
    };
    let info = infos[0].as_ref()?;
    let prefixes: &KeyList = info.prefixes.as_ref()?;
    let keys = info.keys.as_ref()?.iter().filter(|key| !prefixes.has_prefix_of(key));
    Some((checkpoint.addition_count, keys.map(str::to_owned).collect()))
}

fn group_values(records: &RecordMap) -> BTreeMap<DelegationNumber, Vec<(&str, &Value)>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (key, record) in records {
        if let (Some(origin), Some(value)) = (record.lock, &record.value) {
            groups.entry(origin).or_default().push((key.as_str(), value));
        }
    }
    groups
}

impl SettledMirror {
    pub fn new(state: &State) -> Self {
        let mut records = BTreeMap::new();
        let insert_record = |change: Change| {
            records.insert(change.key.clone(), change);
            Ok(())
        };
        state.visit_settled_records(insert_record).unwrap();
        let listing = list_records(state, Viewer::Unrestricted);
        let mirror = Self {
            records,
            state_hash: state.get_hash(),
            listing,
            prefix_keys: PrefixKeys::default(),
        };
        let expected = list_records(state, Viewer::Anonymous);
        assert_eq!(mirror.copy_records(), expected, "P8: the first view is not a listing");
        mirror
    }

    fn copy_records(&self) -> RecordMap {
        self.records.iter().map(|(key, change)| (key.clone(), change.into())).collect()
    }

    /// Starts again from the block's parent if that is not the last state, as after a restore.
    pub fn check_block(&mut self, effects: &BlockEffects) -> Vec<Change> {
        let ([parent, state], height) = (effects.get_states(), effects.get_height());
        if self.state_hash != parent.get_hash() {
            *self = Self::new(parent);
        }
        self.state_hash = state.get_hash();
        let (before, changes) = (self.copy_records(), effects.compute_changes(self).unwrap());
        let mut prefix_keys = std::mem::take(&mut self.prefix_keys);
        let cached_changes = prefix_keys.compute_changes(effects, self).unwrap();
        assert_eq!(cached_changes, changes, "P8: the changes depend on an archive's restart");
        self.prefix_keys = prefix_keys;
        assert!(changes.is_sorted_by(|left, right| left.key < right.key), "P8: {changes:?}");
        for change in &changes {
            let old = match change.is_removal() {
                true => self.records.remove(&change.key),
                false => self.records.insert(change.key.clone(), change.clone()),
            };
            // So a removal names only a key that a listing has shown.
            let is_change =
                old.map_or(!change.is_removal(), |old| Record::from(&old) != change.into());
            assert!(is_change, "P8: at height {height}, {change:?} changes nothing");
            assert!(
                change.cause != ChangeCause::Existing && change.principal.is_some(),
                "P8: {change:?}"
            );
        }
        let (after, listed) = (self.copy_records(), list_records(state, Viewer::Anonymous));
        for key in after.keys().chain(listed.keys()) {
            let [copy, expected] = [&after, &listed].map(|records| records.get(key));
            let is_locked = |record: &Record| record.lock.is_some();
            let get_credit =
                |record: Option<&Record>| record.map_or(0, |record| record.held_credit);
            let is_correct = match copy.into_iter().chain(expected).all(is_locked) {
                true => {
                    get_credit(copy) == get_credit(expected)
                        && copy.zip(expected).is_none_or(|(left, right)| left.lock == right.lock)
                }
                false => copy == expected,
            };
            assert!(is_correct, "P8: at height {height}, {key} is {expected:?}, and not {copy:?}");
        }
        let old_listing =
            std::mem::replace(&mut self.listing, list_records(state, Viewer::Unrestricted));
        check_lineages(effects, [&before, &after, &listed], [&old_listing, &self.listing]);
        changes
    }
}

/// `before` and `after` are the mirror's records, and `listed` those of the block's state.
/// `old_records` and `records` are the unrestricted listings around the block.
fn check_lineages(
    effects: &BlockEffects,
    [before, after, listed]: [&RecordMap; 3],
    [old_records, records]: [&RecordMap; 2],
) {
    let [old_values, values, current_values] = [before, after, listed].map(group_values);
    for origin in BTreeSet::from_iter(values.keys().chain(current_values.keys()).copied()) {
        let [old_members, members] = effects.get_states().map(|state| find_members(state, origin));
        let mut old_credits = (old_records.iter())
            .filter(|(_, record)| record.lock == Some(origin) && record.held_credit > 0)
            .peekable();
        // A late fee is held until a checkpoint has it. A new credit can hide that from a listing.
        let may_have_fee = old_credits.peek().is_some();
        let has_fee = old_credits.any(|(key, old)| {
            records.get(key).is_none_or(|record| record.held_credit < old.held_credit)
        });
        let must_settle = old_members != members || has_fee;
        let [old, copy, current] =
            [&old_values, &values, &current_values].map(|groups| groups.get(&origin));
        let is_correct = match must_settle {
            true => copy == current,
            false => copy == old || (may_have_fee && copy == current),
        };
        assert!(
            is_correct && members.is_some(),
            "P8: at height {}, the mirror of lineage {origin} went from {old:?} to {copy:?}, and \
             the ledger has {current:?} (must_settle: {must_settle})",
            effects.get_height()
        );
    }
}
