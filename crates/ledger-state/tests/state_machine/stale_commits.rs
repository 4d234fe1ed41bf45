//! Commits that are repeated, late or invalid.

use crate::fixture::*;

#[test]
fn repeated_final_commit_pays_once_and_changes_nothing_later() {
    let (mut ledger, first) = Ledger::with_delegation();
    let payout = ledger.create_update(first.number, "paid", create_finish("ann"));
    let commit = ledger.create_commit(first.lease, vec![payout.clone()]);
    let original = [ledger.create_transaction(EXECUTOR, commit.clone())];
    let receipt = ledger.run_block(&original).remove(0).unwrap();
    ledger.submit(OWNER, create_put("a", "direct")).unwrap();
    let second = ledger.delegate_keys("second", &["a", "b"]);

    assert_eq!(ledger.run_block(&original), [Ok(receipt.clone())]);
    assert_eq!(ledger.get_effects().get_write_count(), 0);
    assert_eq!(ledger.answer_query(Query::Receipt(original[0].id)), Answer::Receipt(Some(receipt)));
    let stale = Error::StaleDelegation(first.number);
    assert_eq!(
        ledger.submit(EXECUTOR, commit),
        Err(stale.clone()),
        "signed again, it costs nothing"
    );
    assert_eq!(ledger.commit_checkpoint(first.lease, payout), Err(stale));
    ledger.assert_record("a", "direct", Some(second.number));
    ledger.assert_only_outcome(first.number, Outcome::Finished { result: "ann".into() });
}

#[test]
fn commits_of_an_expired_lease_are_refused_whatever_became_of_the_records() {
    let mut ledger = Ledger::new();
    let lease = ledger.register_lease("paused");
    let keys = ["written", "delegated", "unchanged"];
    let numbers = keys.map(|key| ledger.delegate_keys(key, &[key]).number);
    let kept = numbers.map(|number| ledger.create_update(number, "kept", None));
    ledger.submit(EXECUTOR, ledger.create_commit(lease, kept.to_vec())).unwrap();
    let commits = numbers.map(|number| vec![ledger.create_update(number, "lost", None)]);
    let queued = commits.into_iter().chain([vec![]]).map(|checkpoints| {
        ledger.create_transaction(EXECUTOR, ledger.create_commit(lease, checkpoints))
    });
    let queued: Vec<_> = queued.collect();
    let other_lease = ledger.register_lease("healthy");
    ledger.expire_lease(lease);
    ledger.submit(OWNER, create_put("written", "direct")).unwrap();
    let later = ledger.delegate_keys("later", &["delegated"]);

    assert_eq!(ledger.state.check_transaction(&queued[0]), Err(Error::LeaseEnded(lease)));
    assert_eq!(ledger.run_block(&queued), vec![Err(Error::LeaseEnded(lease)); 4]);
    assert_eq!(ledger.get_effects().get_write_count(), 0);
    assert!(ledger.state.has_lease_ended(lease));
    let under_new_lease = ledger.create_update(numbers[2], "lost", None);
    let result = ledger.commit_checkpoint(other_lease, under_new_lease);
    assert_eq!(result, Err(Error::StaleDelegation(numbers[2])));
    ledger.assert_record("written", "direct", None);
    ledger.assert_record("delegated", "kept", Some(later.number));
    ledger.assert_record("unchanged", "kept", None);
    assert_eq!(ledger.find_checkpoint(numbers[0]).unwrap().records.get_value(0).unwrap(), b"kept");
}

#[test]
fn delayed_renewal_gains_nothing_and_a_commit_precedes_the_expiry() {
    let mut ledger = Ledger::new();
    let lease = ledger.register_lease("first");
    let expiry_height = ledger.get_height() + TTL;
    let delayed = ledger.create_commit(lease, vec![]);
    ledger.skip_blocks(TTL - 2);
    assert_eq!(ledger.state.list_due_expiries(0), []);
    ledger.submit(EXECUTOR, delayed).unwrap();
    assert_eq!(ledger.state.find_lease(lease).unwrap().info.expiry_height, expiry_height);
    assert_eq!(ledger.state.list_due_expiries(1), []);
    let mut transactions = ledger.state.list_due_expiries(0);
    assert_matches!(ledger.state.check_transaction(&transactions[0]), Err(Error::Unauthorized(_)));
    transactions
        .insert(0, ledger.create_transaction(EXECUTOR, ledger.create_commit(lease, vec![])));
    assert_matches!(&ledger.run_block(&transactions)[..], [Ok(_), Err(Error::Invalid(_))]);

    let reference_height = ledger.get_height() + 1;
    let ahead = Commit {
        lease,
        reference_height,
        is_draining: false,
        intake_limit: 0,
        commit_lag_ms: 0,
        confirms_allowances: false,
        checkpoints: vec![],
        utilization_percent: 0,
    };
    assert_matches!(ledger.submit(EXECUTOR, Body::Commit(ahead)), Err(Error::Invalid(_)));
}

#[test]
fn each_invalid_checkpoint_fails_alone() {
    let (mut ledger, valid) = Ledger::with_delegation();
    let keys: Vec<_> = (0..9).map(|index| format!("key/{index}")).collect();
    let number = ledger.submit_delegate(create_delegate("invalid", &keys)).unwrap().number;
    let base = ledger.create_update(number, "1", None);
    let absent = ledger.find_checkpoint(number).unwrap().records;
    let oversized: RecordSet =
        (0..9).map(|index| Some(vec![0; if index < 8 { MAX_RECORD_BYTES } else { 1 }])).collect();
    let rank = HolderRank { delegation: number, epoch: 0 };
    let with_slot = |slot, count, starts: Option<Vec<u64>>| Checkpoint {
        slots: vec![SlotUpdate { slot, count, new_epochs: starts.map(|starts| (starts, rank)) }],
        ..base.clone()
    };
    let long_result = Some(Ending::Finished { result: vec![0; MAX_RESULT_BYTES + 1].into() });
    let cases = [
        (Checkpoint { base_sequence: Sequence(1), ..base.clone() }, "base sequence 1"),
        (Checkpoint { transaction_count: 0, ..base.clone() }, "no transaction"),
        (Checkpoint { checksum: [0; 4], ..base.clone() }, "checksum"),
        (Checkpoint { delta: vec![255].into(), ..base.clone() }, "malformed"),
        (Checkpoint { ending: Some(Ending::Revoked), ..base.clone() }, "revoke"),
        (Checkpoint { ending: long_result, ..base.clone() }, "result's size"),
        (create_checkpoint(number, Sequence(0), (&absent, &oversized), None), "524289"),
        (with_slot(64, 1, Some(vec![0])), "slot index"),
        (with_slot(0, 1, None), "no epoch"),
        (with_slot(0, 1, Some(vec![2])), "decrease"),
        (with_slot(0, 1, Some(vec![0; MAX_SLOT_EPOCHS + 1])), "slot epochs"),
    ];
    for (invalid, cause) in cases {
        let checkpoints = vec![invalid, ledger.create_update(valid.number, cause, None)];
        ledger.submit(EXECUTOR, ledger.create_commit(valid.lease, checkpoints)).unwrap();
        let events = ledger.get_events(valid.lease);
        let [LeaseEvent::Committed { failures, .. }] = &events[..] else { panic!("{events:?}") };
        assert_matches!(&failures[..], [(failed, error)] if *failed == number && error.to_string().contains(cause));
        ledger.assert_record("a", cause, Some(valid.number));
        assert_eq!(ledger.read_record("key/0"), (None, Some(number)));
    }
}

#[test]
fn a_folded_base_fences_a_checkpoint_that_would_yield_the_same_records() {
    let (mut ledger, assignment) = Ledger::with_delegation();
    let (number, lease) = (assignment.number, assignment.lease);
    let first_epoch = (vec![0], HolderRank { delegation: number, epoch: 0 });
    let mut checkpoints = Vec::new();
    for (count, new_epochs) in [(1, Some(first_epoch)), (2, None)] {
        let slots = vec![SlotUpdate { slot: 0, count, new_epochs }];
        let mut checkpoint = Checkpoint { slots, ..ledger.create_update(number, "same", None) };
        checkpoint.fold_base();
        checkpoints = vec![checkpoint];
        ledger.submit(EXECUTOR, ledger.create_commit(lease, checkpoints.clone())).unwrap();
        assert_eq!(ledger.find_checkpoint(number).unwrap().sequence, Sequence(count));
    }
    ledger.submit(EXECUTOR, ledger.create_commit(lease, checkpoints)).unwrap();
    let events = ledger.get_events(lease);
    let [LeaseEvent::Committed { failures, .. }] = &events[..] else { panic!("{events:?}") };
    assert_matches!(&failures[..], [(_, error)] if error.to_string().contains("checksum"));
    assert_eq!(ledger.find_checkpoint(number).unwrap().sequence, Sequence(2));
}
