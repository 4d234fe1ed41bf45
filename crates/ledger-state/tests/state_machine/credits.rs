//! Fees from unlocked records, credits and refunds.

use crate::fixture::*;

pub fn create_credit(record: RecordIndex, target: &str, amount: u64) -> Operation<'_> {
    Operation::Credit { record, target, amount }
}

pub fn create_transfer(
    record: RecordIndex,
    target: RecordIndex,
    amount: u64,
) -> Operation<'static> {
    Operation::Transfer { record, offset: 0, target, target_offset: 0, amount }
}

pub fn create_deposit(key: &str, delta: i64) -> Body {
    create_write(&[key], &[Operation::Add { record: 0, offset: 0, delta }])
}

/// `ann` and `bank` hold 100 each.
pub fn create_ledger() -> Ledger {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    ledger.submit_all(["ann", "bank"].map(|key| (OWNER, create_deposit(key, 100))).to_vec());
    ledger
}

/// Locks `pool`, into which `ann` pays a refundable fee.
pub fn create_match(pool: &str, fee: u64) -> Delegate {
    Delegate {
        unlocked_keys: KeyList::new(["ann"]).unwrap(),
        operations: encode_operations(&[create_transfer(1, 0, fee)]),
        refunds: encode_operations(&[create_credit(0, "ann", fee)]),
        ..create_delegate(pool, &[pool])
    }
}

pub fn pay_credit(ledger: &mut Ledger, target: &str, amount: u64) {
    ledger.submit(OWNER, create_write(&["bank"], &[create_credit(0, target, amount)])).unwrap();
}

/// Commits `balance` as the first record's value.
pub fn commit_balance(ledger: &mut Ledger, game: Assignment, balance: u64, ending: Option<Ending>) {
    let committed = ledger.find_checkpoint(game.number).unwrap();
    let mut records = RecordSet::clone(&committed.records);
    records.set_value(0, Some(&balance.to_le_bytes()));
    let states = (&*committed.records, &records);
    let checkpoint = create_checkpoint(game.number, committed.sequence, states, ending);
    ledger.commit_checkpoint(game.lease, checkpoint).unwrap();
}

/// Returns the balance and the held credit.
pub fn read_balance(ledger: &Ledger, key: &str) -> (u64, u64) {
    let Records { values, metadata } = ledger.read_records(&[key]);
    let balance = values.get_value(0).and_then(<[u8]>::first_chunk).copied().unwrap_or_default();
    (u64::from_le_bytes(balance), metadata[0].held_credit)
}

pub fn get_hold_reason(ledger: &Ledger, key: &str) -> Option<CreditHold> {
    ledger.read_records(&[key]).metadata[0].hold_reason
}

pub fn revert_delegations(ledger: &mut Ledger, lease: LeaseId) {
    ledger.expire_lease(lease);
    ledger.register_lease("second");
}

#[test]
fn fee_leaves_its_wallet_unlocked_and_is_charged_once() {
    let mut ledger = create_ledger();
    let first = ledger.submit_delegate(create_match("pool/1", 10)).unwrap();
    ledger.submit_delegate(create_match("pool/2", 20)).unwrap();
    let repeat = ledger.submit(OWNER, Body::Delegate(create_match("pool/1", 10)));
    assert_eq!(repeat, Ok(Effect::Delegated { assignment: first, is_new: false }));
    assert_eq!([read_balance(&ledger, "ann"), read_balance(&ledger, "pool/1")], [(70, 0), (10, 0)]);
    assert_eq!(ledger.read_record("ann").1, None);

    let refusal = ledger.submit_delegate(create_match("pool/3", 71));
    assert_matches!(refusal, Err(Error::OperationFailed { key, .. }) if key == "ann");
    let forbidden = Body::Delegate(create_match("other/pool", 1));
    assert_matches!(ledger.submit(OTHER_OWNER, forbidden), Err(Error::Unauthorized(_)));
    assert_matches!(ledger.submit_delegate(create_match("ann", 1)), Err(Error::Invalid(_)));
    ledger.advance_blocks(1);
    ledger.delegate_keys("lock", &["ann"]);
    let refusal = ledger.submit_delegate(create_match("pool/3", 1));
    assert_matches!(refusal, Err(Error::Delegated { key, .. }) if key == "ann");
}

#[test]
fn refuses_a_credit_or_a_refund_that_is_not_valid() {
    let mut ledger = create_ledger();
    ledger.submit(OWNER, create_deposit("other/bank", 5)).unwrap();
    let credit =
        |target, amount| create_write(&["other/bank"], &[create_credit(0, target, amount)]);
    assert_matches!(ledger.submit(OTHER_OWNER, credit("ann", 1)), Err(Error::Unauthorized(_)));
    assert_matches!(ledger.submit(OWNER, credit("ann", 6)), Err(Error::OperationFailed { .. }));
    assert_matches!(ledger.submit(OWNER, credit("", 1)), Err(Error::Invalid(_)));
    for (refunds, expected) in [
        (vec![create_credit(0, "ann", 1)], "unauthorized"),
        (vec![create_credit(1, "other/ann", 1)], "invalid"),
        (vec![Operation::Delete { record: 0 }], "invalid"),
        (vec![create_credit(0, "other/ann", 1); MAX_REFUNDS + 1], "too_large"),
    ] {
        let refunds = encode_operations(&refunds);
        let request = Body::Delegate(Delegate { refunds, ..create_delegate("m", &["other/pool"]) });
        assert_eq!(ledger.submit(OTHER_OWNER, request).unwrap_err().get_code(), expected);
    }
}

#[test]
fn final_credits_land_with_the_hand_back_or_when_their_target_is_free() {
    let mut ledger = create_ledger();
    let game = ledger.submit_delegate(create_match("pool", 10)).unwrap();
    let other = ledger.delegate_keys("other", &["score", "ann", "absent"]);
    let credits = [("ann", 6), ("absent", 2), ("bank", 1), ("pool", 1)];
    let credits = encode_operations(&credits.map(|(key, amount)| create_credit(0, key, amount)));
    commit_balance(&mut ledger, game, 0, Some(Ending::new_finish(b"", &credits)));
    let read_all = |ledger: &_| ["ann", "absent", "bank", "pool"].map(|k| read_balance(ledger, k));
    assert_eq!(read_all(&ledger), [(90, 6), (0, 2), (101, 0), (1, 0)]);
    let watched = ledger
        .get_effects()
        .to_watch_block(&WatchFilter::Prefix("a".to_owned()), Viewer::Anonymous);
    assert_eq!(watched.keys, ["absent", "ann"]);
    let listing = Query::ListRecords { prefix: "a".to_owned(), after: None, limit: 9 };
    assert_matches!(
        ledger.answer_query(listing),
        Answer::Listing { records, .. } if records == watched.records
    );

    // Neither a revert nor a credit to its keys keeps the other match from resuming.
    revert_delegations(&mut ledger, other.lease);
    pay_credit(&mut ledger, "ann", 1);
    let successor = ledger.resume_delegation(other.number).unwrap();
    assert_eq!(read_balance(&ledger, "ann"), (90, 7));
    ledger.commit_value(successor, "1", create_finish(""));
    assert_eq!(read_all(&ledger), [(97, 0), (2, 0), (100, 0), (1, 0)]);
    ledger.skip_blocks(RESUMABLE_BLOCKS);
    assert_eq!(read_all(&ledger), [(97, 0), (2, 0), (100, 0), (1, 0)]);
}

#[test]
fn final_credit_returns_to_its_source_if_the_owner_may_not_write_its_target() {
    let mut ledger = create_ledger();
    let request = Body::Delegate(create_delegate("match", &["other/pool"]));
    let Ok(Effect::Delegated { assignment, .. }) = ledger.submit(OTHER_OWNER, request) else {
        panic!()
    };
    let credits = encode_operations(&[create_credit(0, "ann", 5)]);
    commit_balance(&mut ledger, assignment, 0, Some(Ending::new_finish(b"", &credits)));
    assert_eq!(["ann", "other/pool"].map(|key| read_balance(&ledger, key)), [(100, 0), (5, 0)]);
}

#[test]
fn credit_is_held_until_its_target_can_accept_it() {
    let mut ledger = create_ledger();
    let put = |key, value: &[u8]| create_write(&[key], &[Operation::Put { record: 0, value }]);
    ledger.submit(OWNER, put("text", b"abc")).unwrap();
    ledger.submit(OWNER, put("full", &(u64::MAX - 2).to_le_bytes())).unwrap();
    ["text", "full"].into_iter().for_each(|key| pay_credit(&mut ledger, key, 5));
    assert_eq!(["text", "full"].map(|key| read_balance(&ledger, key)), [(0, 5), (u64::MAX, 3)]);

    ledger.submit(OWNER, put("text", b"\x01\0\0\0\0\0\0\0suffix")).unwrap();
    ledger.assert_record("text", "\x06\0\0\0\0\0\0\0suffix", None);
    ledger.advance_blocks(1);
    let game = ledger.delegate_keys("match", &["full"]);
    commit_balance(&mut ledger, game, 10, create_finish(""));
    assert_eq!(["text", "full"].map(|key| read_balance(&ledger, key)), [(6, 0), (13, 0)]);
}

#[test]
fn refund_runs_once_on_every_ending_except_a_finish() {
    type EndMatch = fn(&mut Ledger, Assignment);
    let endings: [(EndMatch, u64); 6] = [
        (|ledger, game| commit_balance(ledger, game, 10, create_finish("")), 0),
        (|ledger, game| commit_balance(ledger, game, 25, Some(Ending::TimedOut)), 10),
        (|ledger, game| commit_balance(ledger, game, 4, Some(Ending::TimedOut)), 4),
        (|ledger, game| revert_delegations(ledger, game.lease), 10),
        (
            |ledger, game| {
                revert_delegations(ledger, game.lease);
                ledger.submit_batch(OWNER, Body::Close(vec![game.number])).unwrap();
                ledger.submit_batch(OWNER, Body::Close(vec![game.number])).unwrap();
            },
            10,
        ),
        (
            |ledger, game| {
                revert_delegations(ledger, game.lease);
                let successor = ledger.resume_delegation(game.number).unwrap();
                assert_eq!(read_balance(ledger, "ann"), (90, 0));
                commit_balance(ledger, successor, 7, Some(Ending::TimedOut));
            },
            7,
        ),
    ];
    for (index, (end_match, expected)) in endings.into_iter().enumerate() {
        let mut ledger = create_ledger();
        let request = Delegate { duration_blocks: 1, ..create_match("pool", 10) };
        let game = ledger.submit_delegate(request).unwrap();
        end_match(&mut ledger, game);
        ledger.skip_blocks(2 * RESUMABLE_BLOCKS);
        assert_eq!(read_balance(&ledger, "ann"), (90 + expected, 0), "ending {index}");
        let pool = [10, 15, 0, 0, 0, 0][index];
        assert_eq!(read_balance(&ledger, "pool"), (pool, 0), "ending {index}");
    }
}

#[test]
fn refund_precedes_the_write_that_abandons_its_match() {
    let mut ledger = create_ledger();
    let game = ledger.submit_delegate(create_match("pool", 100)).unwrap();
    revert_delegations(&mut ledger, game.lease);
    let create_rematch = |fee| Delegate { name: "rematch".to_owned(), ..create_match("pool", fee) };
    let refusal = ledger.submit_delegate(create_rematch(101));
    assert_matches!(refusal, Err(Error::OperationFailed { .. }));
    assert_eq!(ledger.get_end(game.number).2, Continuation::Resumable);

    ledger.submit_delegate(create_rematch(60)).unwrap();
    assert_eq!(["ann", "pool"].map(|key| read_balance(&ledger, key)), [(40, 0), (60, 0)]);
}

#[test]
fn guard_that_a_held_credit_breaks_holds_on_the_next_attempt() {
    let mut ledger = create_ledger();
    let game = ledger.delegate_keys("match", &["ann"]);
    pay_credit(&mut ledger, "ann", 5);
    revert_delegations(&mut ledger, game.lease);
    let spend_one = |ledger: &mut Ledger| {
        let version = ledger.read_records(&["ann"]).metadata[0].version.unwrap();
        let value = &(read_balance(ledger, "ann").0 - 1).to_le_bytes();
        let operations =
            [Operation::ExpectVersion { record: 0, version }, Operation::Put { record: 0, value }];
        ledger.submit(OWNER, create_write(&["ann"], &operations))
    };
    assert_matches!(spend_one(&mut ledger), Err(Error::OperationFailed { .. }));
    assert_eq!(read_balance(&ledger, "ann"), (105, 0));
    spend_one(&mut ledger).unwrap();
    assert_eq!(read_balance(&ledger, "ann"), (104, 0));
}

#[test]
fn guard_that_a_held_credit_breaks_does_not_keep_a_prefix_from_being_delegated() {
    let mut ledger = create_ledger();
    let game = ledger.delegate_keys("match", &["ann"]);
    pay_credit(&mut ledger, "ann", 5);
    revert_delegations(&mut ledger, game.lease);
    let delegate_zone = |ledger: &mut Ledger| {
        let version = ledger.read_records(&["ann"]).metadata[0].version.unwrap();
        let operations = encode_operations(&[Operation::ExpectVersion { record: 0, version }]);
        let prefixes = KeyList::new(["zone/"]).unwrap();
        ledger.submit_delegate(Delegate {
            operations,
            prefixes,
            ..create_delegate("zone", &["ann"])
        })
    };
    assert_matches!(delegate_zone(&mut ledger), Err(Error::OperationFailed { .. }));
    delegate_zone(&mut ledger).unwrap();
    assert_eq!(read_balance(&ledger, "ann"), (105, 0));
}

#[test]
fn read_says_why_a_credit_is_held() {
    let mut ledger = create_ledger();
    let put = |key, value: &[u8]| create_write(&[key], &[Operation::Put { record: 0, value }]);
    ledger.submit(OWNER, put("text", b"abc")).unwrap();
    ledger.submit(OWNER, put("full", &u64::MAX.to_le_bytes())).unwrap();
    let game = ledger.delegate_keys("match", &["ann"]);
    ["text", "full", "ann"].into_iter().for_each(|key| pay_credit(&mut ledger, key, 5));
    let (delegation, until) = (game.number, game.start_height + 10_000);
    assert_eq!(
        ["bank", "text", "full", "ann"].map(|key| get_hold_reason(&ledger, key)),
        [
            None,
            Some(CreditHold::TooShort),
            Some(CreditHold::Overflow),
            Some(CreditHold::Locked { delegation, until })
        ]
    );

    ledger.expire_lease(game.lease);
    ledger.skip_blocks(RESUMABLE_BLOCKS - 1);
    let until = ledger.get_height() + 1;
    assert_eq!(get_hold_reason(&ledger, "ann"), Some(CreditHold::Resumable { delegation, until }));
    ledger.skip_blocks(1);
    assert_eq!((read_balance(&ledger, "ann"), get_hold_reason(&ledger, "ann")), ((105, 0), None));
}

#[test]
fn repeated_name_with_any_other_term_is_a_conflict() {
    let mut ledger = create_ledger();
    let request = create_match("pool", 10);
    let assignment = ledger.submit_delegate(request.clone()).unwrap();
    let changes: [fn(&mut Delegate); 8] = [
        |it| it.operations = create_match("pool", 11).operations,
        |it| it.refunds.clear(),
        |it| it.duration_blocks += 1,
        |it| it.checkpoint_interval_ms += 1,
        |it| it.weight += 1,
        |it| it.has_standby = true,
        |it| it.reassigns = true,
        |it| (it.placement.executor, it.placement.is_required) = (Some("first".to_owned()), true),
    ];
    for change in changes {
        let mut changed = request.clone();
        change(&mut changed);
        assert_matches!(ledger.submit_delegate(changed), Err(Error::NameConflict { .. }));
    }
    let mut retry = request;
    (retry.placement.executor, retry.placement.avoid) =
        (Some("other".to_owned()), vec![assignment.lease]);
    let effect = ledger.submit(OWNER, Body::Delegate(retry));
    assert_eq!(effect, Ok(Effect::Delegated { assignment, is_new: false }));
}

#[test]
fn read_reports_final_credits_beyond_64_bits() {
    let mut ledger = create_ledger();
    ledger.delegate_keys("match", &["pool"]);
    for source in ["a", "b", "c"] {
        let game = ledger.delegate_keys(source, &[source]);
        let credits = encode_operations(&[create_credit(0, "pool", u64::MAX)]);
        commit_balance(&mut ledger, game, 0, Some(Ending::new_finish(b"", &credits)));
    }
    let record = ledger.read_records(&["pool"]).metadata[0];
    assert_eq!(
        (record.held_credit, record.held_credit_excess),
        (u64::MAX, 2 * u128::from(u64::MAX))
    );
}
