//! Listings and watches.

use crate::fixture::*;

fn watch_keys(ledger: &Ledger, filter: &WatchFilter) -> (Vec<String>, Vec<DelegationNumber>) {
    let block = ledger.get_effects().to_watch_block(filter, Viewer::Anonymous);
    assert_eq!(block.records, ledger.read_records(&block.keys));
    (block.keys, block.delegations.iter().map(|info| info.assignment.number).collect())
}

#[test]
fn record_listing_skips_a_long_run_of_withheld_records() {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    ledger.submit_all(["a", "z"].map(|key| (OWNER, create_put(key, key))).to_vec());
    let puts: Vec<_> = (0..1024).map(|record| Operation::Put { record, value: b"" }).collect();
    let create_request = |index: u32| {
        let keys: Vec<_> = (0..1024).map(|key| format!("h/{index}/{key}")).collect();
        let request = Delegate {
            operations: encode_operations(&puts),
            private_prefixes: KeyList::new(["h/"]).unwrap(),
            ..create_delegate(&index.to_string(), &keys)
        };
        (OWNER, Body::Delegate(request))
    };
    for first in (0..128).step_by(16) {
        let results = ledger.submit_all((first..first + 16).map(create_request).collect());
        assert!(results.iter().all(Result::is_ok), "{results:?}");
        ledger.advance_blocks(1);
    }
    let list_keys = |after: &str| {
        let query =
            Query::ListRecords { prefix: String::new(), after: Some(after.into()), limit: 9 };
        let answer = ledger.state.answer_viewer(&query, Viewer::Anonymous)?;
        let Answer::Listing { keys, has_more, .. } = answer else { panic!("{answer:?}") };
        Ok((keys.iter().collect::<String>(), has_more))
    };
    assert_eq!(list_keys(""), Ok::<_, Error>(("az".to_owned(), false)));
    assert_eq!(list_keys("a"), Ok(("z".to_owned(), false)));
    assert_eq!(list_keys("h/5"), Ok(("z".to_owned(), false)));
}

#[test]
fn record_listing_pages_through_present_records_of_a_prefix() {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    let keys = ["m", "m/1", "m/2", "m/4", "m0"];
    ledger.submit_all(keys.map(|key| (OWNER, create_put(key, key))).to_vec());
    ledger.delegate_keys("match", &["m/5", "m/3", "m/2"]);
    let list = |after: Option<&str>| {
        let (prefix, after) = ("m/".to_owned(), after.map(str::to_owned));
        ledger.answer_query(Query::ListRecords { prefix, after, limit: 2 })
    };
    let expect = |keys: &[&str], has_more| Answer::Listing {
        keys: KeyList::new(keys).unwrap(),
        records: ledger.read_records(keys),
        has_more,
    };
    assert_eq!(list(None), expect(&["m/1", "m/2"], true));
    assert_eq!(list(Some("a")), list(None));
    assert_eq!(list(Some("m/1")), expect(&["m/2", "m/4"], false));
    assert_eq!(list(Some("m/4")), expect(&[], false));
}

#[test]
fn delegations_and_outcomes_are_listed_by_owner() {
    let (mut ledger, first) = Ledger::with_delegation();
    ledger.submit(OTHER_OWNER, Body::Delegate(create_delegate("match", &["other/a"]))).unwrap();
    let other = ledger.find_info(DelegationNumber(2)).unwrap().assignment;
    ledger.advance_blocks(1);
    let [third, fourth, fifth] = ["c", "d", "e"].map(|key| ledger.delegate_keys(key, &[key]));
    [third, other, fifth]
        .into_iter()
        .for_each(|each| ledger.commit_value(each, "1", create_finish("")));
    ledger.commit_value(first, "1", Some(Ending::Moved));

    let list =
        |after| ledger.answer_query(Query::ListDelegations { owner: OWNER_ID, after, limit: 1 });
    let expect = |number, has_more| Answer::DelegationPage {
        delegations: vec![ledger.find_info(number).unwrap()],
        has_more,
    };
    assert_eq!(list(None), expect(first.number, true));
    assert_eq!(list(Some(first.number)), expect(fourth.number, false));

    let list_cursors = |owner, after_cursor, limit| {
        let answer =
            ledger.answer_query(Query::Outcomes { owner, after_cursor: Some(after_cursor), limit });
        let Answer::Outcomes { entries, next_cursor } = answer else { panic!() };
        (entries.iter().map(|entry| entry.cursor).collect::<Vec<_>>(), next_cursor)
    };
    assert_eq!(list_cursors(None, 0, 2), (vec![1, 2], 2));
    assert_eq!(list_cursors(Some(OWNER_ID), 1, 1), (vec![3], 3));
    assert_eq!(list_cursors(Some(OTHER_OWNER_ID), 0, 9), (vec![2], 3));

    let successor = ledger.resume_delegation(first.number).unwrap();
    let by_name = Query::DelegationByName { owner: OWNER_ID, name: "match".to_owned() };
    let keys = KeyList::new(["a", "b"]).ok();
    let expected = DelegationInfo {
        prefixes: Some(KeyList::default()),
        temporary: Some(TemporaryRecords::default()),
        keys,
        ..ledger.find_info(successor.number).unwrap()
    };
    assert_eq!(ledger.answer_query(by_name), Answer::Delegations(vec![Some(expected)]));
}

#[test]
fn delegation_watch_follows_successors() {
    let (mut ledger, first) = Ledger::with_delegation();
    let filter = WatchFilter::Delegation(first.number);
    let all_keys = vec!["a".to_owned(), "b".to_owned()];
    assert_eq!(watch_keys(&ledger, &filter), (all_keys.clone(), vec![first.number]));
    ledger.delegate_keys("unrelated", &["c"]);
    assert_eq!(watch_keys(&ledger, &filter), (vec![], vec![]));
    ledger.register_lease("second");
    ledger.commit_value(first, "1", Some(Ending::Moved));
    let successor = ledger.find_info(DelegationNumber(3)).unwrap().assignment;
    assert_eq!(
        watch_keys(&ledger, &filter),
        (all_keys.clone(), vec![first.number, successor.number])
    );
    ledger.commit_value(successor, "2", None);
    assert_eq!(watch_keys(&ledger, &filter), (vec!["a".to_owned()], vec![successor.number]));
    ledger.commit_value(successor, "3", create_finish(""));
    assert_eq!(watch_keys(&ledger, &filter), (all_keys, vec![successor.number]));
}

#[test]
fn answer_with_too_many_keys_is_refused() {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    let keys: Vec<_> = (0..MAX_RECORDS).map(|index| index.to_string()).collect();
    let number = ledger.submit_delegate(create_delegate("match", &keys)).unwrap().number;
    let query = |count| Query::Delegations { numbers: vec![number; count], with_keys: true };
    assert!(ledger.state.answer_query(&query(256)).is_ok());
    assert_matches!(ledger.state.answer_query(&query(257)), Err(Error::TooLarge { .. }));
}
