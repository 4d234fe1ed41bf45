//! The invariant of watches: for every viewer, a copy of the records before a block, updated with
//! that block's changes, equals a read after it.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_ledger_state::{BlockEffects, State};

use super::*;

type Record = (Option<Vec<u8>>, RecordMetadata);
type RecordMap = BTreeMap<String, Record>;

/// Omits a lock's sequence, which every checkpoint raises for all keys of its delegation.
fn collect_records<'a>(keys: impl Iterator<Item = &'a str>, records: &Records) -> RecordMap {
    let records = records.values.iter().zip(&records.metadata).map(|(value, metadata)| {
        let delegation = metadata.delegation.map(|(number, _)| (number, Sequence(0)));
        (value.map(<[u8]>::to_vec), RecordMetadata { delegation, ..*metadata })
    });
    keys.map(str::to_owned).zip(records).collect()
}

fn list_records(state: &State, viewer: Viewer<'_>) -> RecordMap {
    let mut all = RecordMap::new();
    loop {
        let after = all.keys().next_back().cloned();
        let query = Query::ListRecords { prefix: String::new(), after, limit: u32::MAX };
        let answer = state.answer_viewer(&query, viewer).unwrap();
        let Answer::Listing { keys, records, has_more } = answer else { panic!("{answer:?}") };
        all.extend(collect_records(keys.iter(), &records));
        if !has_more {
            return all;
        }
    }
}

fn read_records(state: &State, viewer: Viewer<'_>, keys: &BTreeSet<String>) -> RecordMap {
    let read_chunk = |keys: &[&String]| {
        let keys = KeyList::new(keys).unwrap();
        let answer = state.answer_viewer(&Query::Records(keys.clone()), viewer).unwrap();
        let Answer::Records(records) = answer else { panic!("{answer:?}") };
        collect_records(keys.iter(), &records)
    };
    Vec::from_iter(keys).chunks(MAX_RECORDS).flat_map(read_chunk).collect()
}

fn find_info(state: &State, number: DelegationNumber, with_keys: bool) -> Option<DelegationInfo> {
    let answer = state.answer_query(&Query::Delegations { numbers: vec![number], with_keys });
    let Ok(Answer::Delegations(mut infos)) = answer else { panic!("{answer:?}") };
    infos.remove(0)
}

/// Returns the active and resumable delegations, with their keys.
pub fn list_live_delegations(state: &State) -> Vec<DelegationInfo> {
    let list_owned = |owner| {
        let answer = state.answer_query(&Query::ListDelegations { owner, after: None, limit: 999 });
        let Ok(Answer::DelegationPage { delegations, .. }) = answer else { panic!("{answer:?}") };
        delegations
    };
    let infos = [OWNER_ID, OTHER_OWNER_ID].into_iter().flat_map(list_owned);
    infos.filter_map(|info| find_info(state, info.assignment.number, true)).collect()
}

fn is_listed((value, metadata): &Record) -> bool {
    value.is_some() || metadata.held_credit > 0
}

pub fn check_watches(parent: &State, effects: &BlockEffects, viewer: Viewer<'_>) {
    let states = [parent, effects.get_state()];
    let infos = states.map(list_live_delegations);
    let [old_named, named] = infos.each_ref().map(|infos| {
        BTreeSet::from_iter(infos.iter().flat_map(|info| info.keys.as_ref().unwrap().iter()))
    });
    let mut keys = BTreeSet::from_iter(old_named.union(&named).map(|&key| key.to_owned()));
    keys.extend(states.iter().flat_map(|state| list_records(state, viewer).into_keys()));
    keys.extend(effects.to_watch_block(&WatchFilter::Prefix(String::new()), viewer).keys);
    let [before, after] = states.map(|state| read_records(state, viewer, &keys));

    let check_filter = |filter: WatchFilter, is_watched: &dyn Fn(&str) -> bool| {
        let block = effects.to_watch_block(&filter, viewer);
        let changes = collect_records(block.keys.iter().map(String::as_str), &block.records);
        for key in keys.iter().filter(|key| is_watched(key) || changes.contains_key(*key)) {
            let (old, expected, change) = (&before[key], &after[key], changes.get(key));
            let copy = change.unwrap_or(old);
            // A prefix locks or hides any number of absent keys, which a copy does not have.
            let has_named_lock = |(_, metadata): &Record, named: &BTreeSet<&str>| {
                !metadata.is_private && metadata.delegation.is_some() && named.contains(&**key)
            };
            let was_shown = is_listed(old) || has_named_lock(old, &old_named);
            let is_correct = if is_listed(expected) || has_named_lock(expected, &named) {
                copy == expected
            } else if expected.1.is_private {
                was_shown == change.is_some()
                    && change.is_none_or(|it| it == expected || *it == Record::default())
            } else {
                // A key that the viewer could not read has no entry in its copy, and may be a secret.
                change.map_or(!was_shown, |it| *it == Record::default() && !old.1.is_private)
            };
            assert!(
                is_correct,
                "{filter:?} at height {}: {key} went from {old:?} to {expected:?}, and the watch has {change:?}",
                block.height
            );
        }
        block
    };
    for prefix in ["", "other/1", "other/12/0"] {
        let block =
            check_filter(WatchFilter::Prefix(prefix.into()), &|key| key.starts_with(prefix));
        assert!(block.keys.iter().all(|key| key.starts_with(prefix)));
    }
    let with_records = infos.iter().zip([&before, &after]);
    for (info, records) in
        with_records.flat_map(|(infos, it)| infos.iter().map(move |info| (info, it)))
    {
        let Assignment { number, origin, .. } = info.assignment;
        let block = check_filter(WatchFilter::Delegation(origin), &|key| {
            info.keys.as_ref().unwrap().iter().any(|held| held == key)
                || (info.prefixes.as_ref().unwrap().has_prefix_of(key) && is_listed(&records[key]))
        });
        if let Some(change) = effects.find_watch_checkpoint(origin, viewer)
            && let Some(snapshot) = effects.to_watch_snapshot(&change.info, viewer)
        {
            let mut decoder = WatchDecoder::default();
            assert_eq!(decoder.decode_part(WatchPart::Snapshot(Box::new(snapshot))), Ok(None));
            let decoded = decoder.decode_part(WatchPart::Checkpoint(change.checkpoint));
            assert_eq!(decoded, Ok(Some(block.clone())), "a delta differs from its whole block");
        }
        // A group's description changes with each of its members.
        let [old, new] = states.map(|state| {
            find_info(state, number, false).map(|info| DelegationInfo { group: None, ..info })
        });
        let is_reported = block.delegations.iter().any(|it| it.assignment.number == number);
        assert!(is_reported || old == new, "the watch omits the change from {old:?} to {new:?}");
    }
}
