//! Records that are deleted with the outcome, and their remainders.

use crate::credits::*;
use crate::fixture::*;
use crate::keys::{Match, create_addition, delegate_prefix, list_keys};

const UNIT: &str = "a unit whose first bytes are no balance";

/// All of `NAME/` is temporary. `ann` pays 10 into `NAME/pool`, whose remainder goes to `treasury`.
fn create_request(name: &str) -> Delegate {
    let (prefix, pool) = (format!("{name}/"), format!("{name}/pool"));
    let unit = Operation::Put { record: 1, value: UNIT.as_bytes() };
    Delegate {
        name: name.to_owned(),
        keys: KeyList::new([&pool, &format!("{name}/unit")]).unwrap(),
        prefixes: KeyList::new([&prefix]).unwrap(),
        temporary: TemporaryRecords {
            prefixes: vec![prefix],
            remainders: vec![Remainder { prefix: pool.clone(), target: "treasury".to_owned() }],
        },
        operations: encode_operations(&[create_transfer(2, 0, 10), unit]),
        refunds: encode_operations(&[create_credit(0, "ann", 8)]),
        ..create_match(&pool, 0)
    }
}

fn list_records(ledger: &Ledger, prefix: &str) -> Vec<String> {
    let query = Query::ListRecords { prefix: prefix.to_owned(), after: None, limit: u32::MAX };
    let Answer::Listing { keys, .. } = ledger.answer_query(query) else { panic!() };
    keys.iter().map(str::to_owned).collect()
}

#[track_caller]
fn assert_invalid<T: std::fmt::Debug>(result: Result<T, Error>, expected: &str) {
    assert_matches!(result, Err(Error::Invalid(message)) if message.contains(expected));
}

#[test]
fn outcome_deletes_the_records_and_a_revert_does_not() {
    let mut ledger = create_ledger();
    let mut request = create_request("m");
    request.temporary.prefixes = vec!["m/pool".to_owned(), "m/unit".to_owned()];
    let first = ledger.submit_delegate(request).unwrap();
    let mut game = Match::load(&ledger, first);
    game.apply(&[("m/unit/2", Some(UNIT)), ("m/result", Some("kept"))], &[]).unwrap();
    game.commit(&mut ledger, None);
    pay_credit(&mut ledger, "m/pool", 5);
    revert_delegations(&mut ledger, first.lease);
    assert_eq!(list_records(&ledger, "m/"), ["m/pool", "m/result", "m/unit", "m/unit/2"]);

    let successor = ledger.resume_delegation(first.number).unwrap();
    game = Match::load(&ledger, successor);
    let credits = [create_credit(0, "ann", 6), create_credit(0, "m/pool/other", 1)];
    game.apply_operations(&credits, Some(b"")).unwrap();
    let ending = game.machine.get_ending().cloned();
    game.commit(&mut ledger, ending);
    assert_eq!(list_records(&ledger, "m/"), ["m/result"]);
    assert_eq!(["ann", "treasury"].map(|key| read_balance(&ledger, key)), [(96, 0), (9, 0)]);
    let watched = ledger
        .get_effects()
        .to_watch_block(&WatchFilter::Prefix("m/u".to_owned()), Viewer::Anonymous);
    assert_eq!(watched.keys, ["m/unit", "m/unit/2"]);
    assert!(watched.records.values.iter().all(|value| value.is_none()));

    // A later record with a deleted key is an ordinary one.
    ledger.submit(OWNER, create_put("m/unit", "new")).unwrap();
    let next = delegate_prefix(&mut ledger, "next", "m/unit/").unwrap();
    assert!(list_keys(&ledger, next.number).is_empty());
    ledger.skip_blocks(RESUMABLE_BLOCKS + 1);
    assert_eq!(list_records(&ledger, "m/"), ["m/result", "m/unit"]);
}

#[test]
fn rematch_takes_the_temporary_prefix_of_the_match_that_it_abandons() {
    let mut ledger = create_ledger();
    let first = ledger.submit_delegate(create_request("m")).unwrap();
    revert_delegations(&mut ledger, first.lease);
    ledger.submit_delegate(Delegate { name: "rematch".to_owned(), ..create_request("m") }).unwrap();
    let balances = ["ann", "m/pool", "treasury"].map(|key| read_balance(&ledger, key).0);
    assert_eq!(balances, [88, 10, 2]);
}

#[test]
fn refuses_a_declaration_that_would_delete_a_record_or_money() {
    let mut ledger = create_ledger();
    type ChangeRequest = fn(&mut Delegate);
    let changes: [(ChangeRequest, &str); 7] = [
        (|it| it.temporary.remainders.clear(), "remainder"),
        (|it| it.refunds = encode_operations(&[create_credit(0, "m/unit", 1)]), "\"m/unit\""),
        (|it| it.operations = encode_operations(&[create_credit(2, "m/x", 1)]), "\"m/x\""),
        (|it| it.temporary.prefixes.push("other/".to_owned()), "no owned prefix"),
        (|it| it.temporary.prefixes[0] = "m/unit".to_owned(), "no temporary prefix"),
        (|it| it.temporary.remainders[0].target = "m/unit".to_owned(), "temporary itself"),
        (|it| it.temporary.remainders.extend_from_within(..), "overlaps"),
    ];
    for (change, expected) in changes {
        let mut request = create_request("m");
        change(&mut request);
        assert_invalid(ledger.submit_delegate(request), expected);
    }
    let foreign = Delegate {
        operations: Default::default(),
        refunds: Default::default(),
        ..create_request("other/m")
    };
    let result = ledger.submit(OTHER_OWNER, Body::Delegate(foreign));
    assert_matches!(result, Err(Error::Unauthorized(message)) if message.contains("treasury"));
    ledger.advance_blocks(1);
    for (name, key) in [("a", "a/unit"), ("b", "b/old")] {
        ledger.submit(OWNER, create_put(key, "permanent")).unwrap();
        assert_invalid(ledger.submit_delegate(create_request(name)), key);
        ledger.assert_record(key, "permanent", None);
    }
}

#[test]
fn record_without_a_remainder_takes_no_payment() {
    let mut ledger = create_ledger();
    let assignment = ledger.submit_delegate(create_request("m")).unwrap();
    let mut game = Match::load(&ledger, assignment);
    assert_invalid(game.apply_operations(&[create_transfer(0, 1, 1)], None), "\"m/unit\"");
    assert_invalid(game.apply_operations(&[create_credit(0, "m/x", 1)], Some(b"")), "\"m/x\"");
    let shifted =
        Operation::Transfer { record: 1, offset: 0, target: 0, target_offset: 8, amount: 1 };
    assert_invalid(game.apply_operations(&[shifted], None), "offset 8");
    let credit = create_write(&["bank"], &[create_credit(0, "m/x", 1)]);
    assert_invalid(ledger.submit(OWNER, credit), "\"m/x\"");
    let join = AddKeys {
        unlocked_keys: KeyList::new(["bank", "m/x"]).unwrap(),
        operations: encode_operations(&[create_transfer(1, 2, 1)]),
        ..create_addition(assignment.number, &["seat"])
    };
    assert_invalid(ledger.submit(OWNER, Body::AddKeys(join)), "\"m/x\"");

    // The ledger cannot refuse another match's finish, so that credit outlasts the deletion.
    let other = ledger.submit_delegate(create_match("pool", 3)).unwrap();
    let credits = encode_operations(&[create_credit(0, "m/unit", 3)]);
    commit_balance(&mut ledger, other, 0, Some(Ending::new_finish(b"", &credits)));
    game.commit(&mut ledger, create_finish(""));
    ledger.skip_blocks(2);
    assert_eq!(list_records(&ledger, "m/"), ["m/unit"]);
    assert_eq!(
        ledger.read_records(&["m/unit"]).values.get_value(0),
        Some(&3_u64.to_le_bytes()[..])
    );
}

/// Returns the sum of all balances and held credits. It is slow.
fn count_money(ledger: &Ledger) -> u64 {
    let (mut after, mut total) = (None, 0);
    loop {
        let query = Query::ListRecords { prefix: String::new(), after, limit: u32::MAX };
        let Answer::Listing { keys, records, has_more } = ledger.answer_query(query) else {
            panic!()
        };
        let balances = records.values.iter().flatten().filter_map(|it| it.try_into().ok());
        total += balances.map(u64::from_le_bytes).sum::<u64>();
        total += records.metadata.iter().map(|record| record.held_credit).sum::<u64>();
        if !has_more {
            return total;
        }
        after = keys.iter().last().map(str::to_owned);
    }
}

#[test]
fn matches_that_end_in_every_way_leave_no_record_and_keep_all_money() {
    const ENDING_COUNT: usize = 10;
    const MATCHES_PER_ENDING: usize = 1000;
    const TOTAL: u64 = 1_000_101;
    let mut ledger = create_ledger();
    let deposits = [("ann", 999_900), ("treasury", 1)];
    ledger.submit_all(deposits.map(|(key, delta)| (OWNER, create_deposit(key, delta))).to_vec());
    let get_usage = |ledger: &Ledger| {
        let usage = ledger.state.get_quota(OWNER_ID).usage;
        (usage[UsageKind::Records], usage[UsageKind::Delegations], ledger.state.get_key_count())
    };
    let usage_before = get_usage(&ledger);
    let submit_in_blocks = |ledger: &mut Ledger, requests: Vec<(PublicKey, Body)>| {
        let mut effects = Vec::new();
        for chunk in requests.chunks(500) {
            effects.extend(ledger.submit_all(chunk.to_vec()).into_iter().map(Result::unwrap));
            assert_eq!(count_money(ledger), TOTAL);
        }
        effects
    };

    for ending in 0..ENDING_COUNT {
        let lease = ledger.healthy_leases[0];
        let names: Vec<_> =
            (0..MATCHES_PER_ENDING).map(|index| format!("m/{ending}/{index}")).collect();
        let duration_blocks = if matches!(ending, 2 | 3) { 1 } else { 10_000 };
        let delegate = |name: &String| {
            (OWNER, Body::Delegate(Delegate { duration_blocks, ..create_request(name) }))
        };
        let effects = submit_in_blocks(&mut ledger, names.iter().map(delegate).collect());
        let get_number = |effect: &Effect| match effect {
            Effect::Delegated { assignment, .. } => assignment.number,
            other => panic!("{other:?}"),
        };
        let numbers: Vec<_> = effects.iter().map(get_number).collect();
        let commit_all = |ledger: &Ledger, ending: Ending, debit: u64| {
            let create = |&number: &DelegationNumber| {
                let base = ledger.find_checkpoint(number).unwrap();
                let mut records = RecordSet::clone(&base.records);
                records.set_value(0, Some(&(10 - debit).to_le_bytes()));
                create_checkpoint(
                    number,
                    base.sequence,
                    (&base.records, &records),
                    Some(ending.clone()),
                )
            };
            vec![(EXECUTOR, ledger.create_commit(lease, numbers.iter().map(create).collect()))]
        };
        let for_each_name = |create: &dyn Fn(&String) -> Body| -> Vec<_> {
            names.iter().map(|name| (OWNER, create(name))).collect()
        };
        if matches!(ending, 3..=7) {
            revert_delegations(&mut ledger, lease);
        }
        let prize = encode_operations(&[create_credit(0, "bank", 7)]);
        let requests = match ending {
            0 => commit_all(&ledger, Ending::new_finish(b"", b""), 0),
            1 => commit_all(&ledger, Ending::new_finish(b"", &prize), 7),
            2 => commit_all(&ledger, Ending::TimedOut, 0),
            // The revert came after `end_height`; nobody resumes.
            3 | 4 => Vec::new(),
            5 => vec![(OWNER, Body::Close(numbers.clone()))],
            6 => vec![(ADMINISTRATOR, Body::Close(numbers.clone()))],
            7 => for_each_name(&|name| {
                create_write(&[&format!("{name}/x")], &[Operation::Delete { record: 0 }])
            }),
            8 => commit_all(&ledger, Ending::ProgramFailed("trap".to_owned()), 0),
            _ => {
                let join = |&number: &DelegationNumber| {
                    let pool = ledger
                        .find_checkpoint(number)
                        .unwrap()
                        .keys
                        .get_keys()
                        .get_key(0)
                        .to_owned();
                    let request = AddKeys {
                        unlocked_keys: KeyList::new(["ann", &pool]).unwrap(),
                        operations: encode_operations(&[create_transfer(1, 2, 4)]),
                        ..create_addition(number, &[format!("seat/{number}")])
                    };
                    (OWNER, Body::AddKeys(request))
                };
                let finishes = commit_all(&ledger, Ending::new_finish(b"", b""), 0);
                numbers.iter().map(join).chain(finishes).collect()
            }
        };
        submit_in_blocks(&mut ledger, requests);
        ledger.advance_blocks(1);
    }

    ledger.skip_blocks(2 * RESUMABLE_BLOCKS);
    assert_eq!(ledger.state.get_last_outcome_cursor(), (ENDING_COUNT * MATCHES_PER_ENDING) as u64);
    assert_eq!((get_usage(&ledger), count_money(&ledger)), (usage_before, TOTAL));
    // Three endings are finishes, one of which pays a prize. The others refund 8 of each fee.
    let expected = [1_000_000 - 1000 * (3 * 10 + 7 * 2), 100 + 1000 * 7, 1 + 1000 * (23 + 7 * 2)];
    assert_eq!(["ann", "bank", "treasury"].map(|key| read_balance(&ledger, key).0), expected);
}
