//! The budget, validity, receipts, and the agreement of leaders and followers.

use crate::fixture::*;

fn create_small_ledger() -> Ledger {
    let budget = Budget { writes_per_s: 25, ..Budget::default() };
    Ledger::with_parameters(Parameters { budget, ..Parameters::default() })
}

#[test]
fn block_holds_no_more_writes_than_the_budget() {
    let mut ledger = create_small_ledger();
    let put = |length| (OWNER, create_put("a", &"x".repeat(length)));
    let results =
        ledger.submit_all(vec![put(25_000), put(24_000), put(20_000), put(16_000), put(1)]);
    assert_matches!(
        &results[..],
        [
            Err(Error::TooLarge { size: 7, limit: 6, .. }),
            Ok(_),
            Err(Error::Overloaded { .. }),
            Ok(_),
            Err(Error::Overloaded { .. })
        ]
    );
    assert_eq!(ledger.get_effects().get_write_count(), 10);
}

#[test]
fn transaction_that_fails_in_a_block_is_charged_and_has_no_effect() {
    let mut ledger = create_small_ledger();
    let puts: Vec<_> =
        (0..11).map(|_| ledger.create_transaction(OWNER, create_put("a", "1"))).collect();
    let unauthorized = ledger.create_transaction(OTHER_OWNER, create_put("a", "1"));
    let apply = |height, transactions: &[SignedTransaction]| {
        ledger.state.apply_block(&Block {
            version: BlockVersion::CURRENT,
            height,
            sealed_unix_ms: 0,
            parent_hash: None,
            transactions: transactions.iter().map(|signed| signed.encoding.clone()).collect(),
        })
    };
    assert!(apply(Height(2), &[]).err().unwrap().to_string().contains("does not follow"));

    let (state, effects) = apply(Height(1), &puts).unwrap();
    assert_matches!(&effects.get_transactions()[10].receipt.result, Err(Error::Overloaded { .. }));
    assert_eq!(state.find_receipt(&puts[10].id), None);

    let block = [unauthorized.clone(), puts[0].clone(), puts[0].clone(), puts[1].clone()];
    let (state, effects) = apply(Height(1), &block).unwrap();
    assert_matches!(&effects.get_transactions()[0].receipt.result, Err(Error::Unauthorized(_)));
    let indexes = block.map(|signed| state.find_receipt(&signed.id).map(|receipt| receipt.index));
    assert_eq!((indexes, effects.get_write_count()), ([None, Some(1), Some(1), Some(3)], 4));

    // Only the receipts of these two blocks differ, and every later hash shows it.
    let [first, second] = [&[unauthorized][..], &[]].map(|transactions| {
        apply(Height(1), transactions).unwrap().0.begin_block().finish(0).0.get_hash()
    });
    assert_ne!(first, second);
}

#[test]
fn transaction_takes_effect_once_and_only_while_it_is_valid() {
    let mut ledger = Ledger::new();
    let add = create_write(&["a"], &[Operation::Add { record: 0, offset: 0, delta: 1 }]);
    let signed = ledger.create_transaction(OWNER, add);
    let vary = |chain_id, valid_until_height| {
        Transaction { chain_id, valid_until_height, ..signed.transaction.clone() }.leave_unsigned()
    };
    let variants = [
        vary(ChainId([0; 8]), Height(1)),
        vary(CHAIN_ID, Height(0)),
        vary(CHAIN_ID, Height(2 + MAX_VALIDITY_BLOCKS)),
    ];
    assert_matches!(
        &ledger.run_block(&variants)[..],
        [Err(Error::Unauthorized(_)), Err(Error::Expired { .. }), Err(Error::Invalid(_))]
    );
    let receipt = Receipt { height: Height(2), index: 0, result: Ok(Effect::Done) };
    let repeated = [signed.clone(), signed.clone()];
    assert_eq!(ledger.run_block(&repeated), [Ok(receipt.clone()), Ok(receipt.clone())]);
    let last_height = signed.transaction.valid_until_height + RECEIPT_RETENTION_BLOCKS;
    ledger.skip_blocks(last_height - ledger.get_height());
    assert_eq!(ledger.state.find_receipt(&signed.id), Some(receipt));
    ledger.skip_blocks(1);
    assert_eq!(ledger.state.find_receipt(&signed.id), None);
    assert_matches!(&ledger.run_block(&[signed])[..], [Err(Error::Expired { .. })]);
    assert_eq!(ledger.read_records(&["a"]).values.get_value(0).unwrap(), 1_u64.to_le_bytes());
}

#[test]
fn version_guard_detects_a_checkpoint_and_a_recreated_record() {
    let (mut ledger, first) = Ledger::with_delegation();
    let get_version = |ledger: &Ledger| ledger.read_records(&["a"]).metadata[0].version.unwrap();
    let expect = |version| {
        let guard = Operation::ExpectVersion { record: 0, version };
        create_write(&["a"], &[guard, Operation::Delete { record: 0 }])
    };
    let before = get_version(&ledger);
    ledger.commit_value(first, "1", None);
    let after = Version::Ledger { height: ledger.get_height(), index: 0 };
    ledger.commit_value(first, "1", create_finish(""));
    assert_eq!(get_version(&ledger), after, "an unchanged record keeps its version");
    assert_matches!(ledger.submit(OWNER, expect(before)), Err(Error::OperationFailed { .. }));
    ledger.submit(OWNER, expect(after)).unwrap();
    ledger.submit(OWNER, create_put("a", "1")).unwrap();
    assert_matches!(ledger.submit(OWNER, expect(after)), Err(Error::OperationFailed { .. }));
}

#[test]
fn invalid_requests_name_their_cause() {
    let (mut ledger, first) = Ledger::with_delegation();
    let delegate = create_delegate("name", &["c"]);
    let long_name = "n".repeat(MAX_NAME_BYTES + 1);
    let long_value = "v".repeat(MAX_RECORD_BYTES + 1);
    let overdraft = Operation::Add { record: 0, offset: 0, delta: -1 };
    let required = Placement { is_required: true, ..Placement::default() };
    let cases = [
        (create_write(&[], &[]), "number of keys"),
        (create_write(&["c", "c"], &[]), "listed twice"),
        (create_write(&["c"], &[Operation::Delete { record: 1 }]), "record index 1"),
        (create_write(&["b"], &[overdraft]), "locked by delegation 1"),
        (create_put("c", &long_value), "65537"),
        (Body::Write { keys: delegate.keys.clone(), operations: vec![99].into() }, "malformed"),
        (Body::Delegate(Delegate { weight: 9, ..delegate.clone() }), "weight is 9"),
        (Body::Delegate(Delegate { duration_blocks: 0, ..delegate.clone() }), "duration_blocks"),
        (Body::Delegate(Delegate { name: long_name, ..delegate.clone() }), "delegation name"),
        (Body::Delegate(Delegate { placement: required, ..delegate }), "no executor is named"),
        (Body::Revoke(vec![first.number; 2]), "listed twice"),
        (Body::Close((0..4097).map(DelegationNumber).collect()), "4097"),
        (Body::RevokeLease(LeaseId(9)), "lease 9 does not exist"),
        (Body::Expire(Expiry::Lease(first.lease)), "block builder"),
    ];
    for (body, cause) in cases {
        assert_matches!(ledger.submit(OWNER, body), Err(error) if error.to_string().contains(cause));
    }
}

/// The inputs exceed the size from which other threads prepare the checkpoints.
#[test]
fn batch_has_the_results_of_single_transactions() {
    let (mut ledger, first) = Ledger::with_delegation();
    let second = ledger.delegate_keys("second", &["c"]);
    let [old, new] = ["1", "2"].map(|digit| digit.repeat(MAX_RECORD_BYTES));
    let updates = [first, second].map(|each| ledger.create_update(each.number, &old, None));
    let [base, records] = [&old, &new].map(|value| [Some(value), None].into_iter().collect());
    let following = create_checkpoint(first.number, Sequence(1), (&base, &records), None);
    let requests = [
        (EXECUTOR, ledger.create_commit(first.lease, vec![updates[0].clone()])),
        (OWNER, Body::Revoke(vec![second.number])),
        (EXECUTOR, ledger.create_commit(first.lease, updates.to_vec())),
        (OTHER_OWNER, create_put("a", "refused")),
        (EXECUTOR, ledger.create_commit(first.lease, vec![following])),
    ];
    let transactions = requests.map(|(signer, body)| ledger.create_transaction(signer, body));
    let mut pending = ledger.state.begin_block();
    let results = pending.apply_transactions(&transactions.each_ref());
    assert_eq!(results, ledger.run_block(&transactions));
    assert_eq!(pending.finish(0).0.get_hash(), ledger.state.get_hash());
    ledger.assert_record("a", &new, Some(first.number));
    ledger.assert_record("c", &old, Some(second.number));
    assert!(ledger.state.is_revoked(second.number));
}
