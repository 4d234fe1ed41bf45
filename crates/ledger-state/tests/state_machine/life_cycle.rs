//! Each way in which a delegation starts, continues and ends.

use crate::fixture::*;

fn create_reverted_delegation() -> (Ledger, Assignment) {
    let (mut ledger, first) = Ledger::with_delegation();
    ledger.register_lease("second");
    ledger.commit_value(first, "kept", None);
    ledger.expire_lease(first.lease);
    (ledger, first)
}

fn create_drain(ledger: &Ledger, assignment: Assignment) -> Body {
    Body::Commit(Commit {
        lease: assignment.lease,
        reference_height: ledger.get_height(),
        is_draining: true,
        intake_limit: 0,
        commit_lag_ms: 0,
        confirms_allowances: false,
        checkpoints: vec![ledger.create_update(assignment.number, "moved", Some(Ending::Moved))],
        utilization_percent: 0,
    })
}

#[test]
fn delegate_runs_its_operations_and_locks_all_keys_or_none() {
    let (mut ledger, first) = Ledger::with_delegation();
    assert_eq!(ledger.read_record("b"), (None, Some(first.number)));
    let locked = Err(Error::Delegated { key: "b".to_owned(), delegation: first.number });
    assert_eq!(ledger.submit(OWNER, create_put("b", "1")), locked);
    assert_eq!(ledger.submit(OWNER, Body::Delegate(create_delegate("next", &["c", "b"]))), locked);

    ledger.advance_blocks(1);
    let deposit = Operation::Add { record: 0, offset: 0, delta: 10 };
    ledger.submit(OWNER, create_write(&["wallet"], &[deposit])).unwrap();
    let create_entry = |amount| Delegate {
        operations: encode_operations(&[Operation::Transfer {
            record: 0,
            offset: 0,
            target: 1,
            target_offset: 0,
            amount,
        }]),
        ..create_delegate("next", &["wallet", "c"])
    };
    assert_matches!(ledger.submit_delegate(create_entry(11)), Err(Error::OperationFailed { .. }));
    assert_eq!(ledger.read_record("c"), (None, None));
    let second = ledger.submit_delegate(create_entry(4)).unwrap();
    assert_eq!(second.number, DelegationNumber(2));
    let expected: RecordSet =
        [6_u64, 4].map(|balance| Some(balance.to_le_bytes())).into_iter().collect();
    assert_matches!(
        &ledger.get_events(first.lease)[..],
        [LeaseEvent::OwnerKeys { owner: OWNER_ID, keys, .. }, LeaseEvent::Granted(notice)]
            if *keys == [OWNER] && notice.number == second.number
    );
    let grant = ledger.state.find_grant(second.lease, second.number).unwrap();
    assert_eq!((grant.assignment, &*grant.records), (second, &expected));

    let repeated = ledger.submit(OWNER, Body::Delegate(create_entry(4)));
    assert_eq!(repeated, Ok(Effect::Delegated { assignment: second, is_new: false }));
    assert_eq!(ledger.read_records(&["wallet", "c"]).values, expected);
    let conflict = ledger.submit_delegate(create_delegate("next", &["d"]));
    assert_matches!(conflict, Err(Error::NameConflict { delegation: DelegationNumber(2), .. }));
}

#[test]
fn finish_is_terminal_and_returns_the_records() {
    let (mut ledger, first) = Ledger::with_delegation();
    ledger.commit_value(first, "paid", create_finish("ann won"));
    assert_matches!(
        &ledger.get_events(first.lease)[..],
        [LeaseEvent::Committed { failures, .. }, LeaseEvent::Ended { .. }] if failures.is_empty()
    );
    assert_matches!(ledger.get_end(first.number), (false, EndReason::Finished, _));
    ledger.assert_record("a", "paid", None);
    assert_eq!(ledger.state.get_key_count(), 1, "the lock of the absent key is removed");
    assert_matches!(ledger.resume_delegation(first.number), Err(Error::NotResumable { .. }));
    let repeated = ledger.submit(OWNER, Body::Delegate(create_delegate("match", &["a", "b"])));
    assert_eq!(repeated, Ok(Effect::Delegated { assignment: first, is_new: false }));
    ledger.submit(OWNER, create_put("a", "1")).unwrap();
    ledger.assert_only_outcome(first.number, Outcome::Finished { result: "ann won".into() });
}

#[test]
fn end_height_only_requests_the_final_checkpoint() {
    let (mut ledger, first) = Ledger::with_delegation();
    let extend = |height| Body::Extend(vec![(first.number, height)]);
    let end_height = ledger.get_height() + 5;
    ledger.submit_batch(OWNER, extend(end_height)).unwrap();
    assert_matches!(
        &ledger.get_events(first.lease)[..],
        [LeaseEvent::TermsChanged { terms, .. }] if terms.end_height == end_height
    );
    let timed_out = ledger.create_update(first.number, "last", Some(Ending::TimedOut));
    let early = ledger.commit_checkpoint(first.lease, timed_out.clone());
    assert_matches!(early, Err(Error::Invalid(_)));
    ledger.advance_blocks(end_height - 1 - ledger.get_height());
    assert_eq!(ledger.submit_batch(OWNER, extend(Height(999))), Err(Error::Ending(first.number)));
    ledger.advance_blocks(2 * TTL);
    ledger.assert_record("a", "0", Some(first.number));
    ledger.commit_checkpoint(first.lease, timed_out).unwrap();
    assert_matches!(ledger.get_end(first.number), (false, EndReason::TimedOut, _));
    ledger.assert_record("a", "last", None);
    ledger.assert_only_outcome(first.number, Outcome::TimedOut);
}

#[test]
fn move_starts_a_successor_that_inherits_terms_and_slot_ranks() {
    let (mut ledger, first) = Ledger::with_delegation();
    let second_lease = ledger.register_lease("second");
    let rank = HolderRank { delegation: first.number, epoch: 1 };
    let slots = vec![SlotUpdate { slot: 3, count: 7, new_epochs: Some((vec![0, 2], rank)) }];
    let checkpoint = Checkpoint { slots, ..ledger.create_update(first.number, "1", None) };
    ledger.commit_checkpoint(first.lease, checkpoint).unwrap();
    ledger.submit(OWNER, Body::CloseSlots { delegation: first.number, slots: 0b10 }).unwrap();
    ledger.submit(EXECUTOR, create_drain(&ledger, first)).unwrap();

    let end = ledger.get_end(first.number);
    let (false, EndReason::Moved, Continuation::Successor(successor)) = end else { panic!() };
    assert_eq!((successor.origin, successor.lease), (first.number, second_lease));
    ledger.assert_record("a", "moved", Some(successor.number));
    let events = ledger.get_events(second_lease);
    let [LeaseEvent::OwnerKeys { .. }, LeaseEvent::Granted(notice)] = &events[..] else { panic!() };
    let grant = ledger
        .state
        .find_grant(ledger.find_info(notice.number).unwrap().assignment.lease, notice.number)
        .unwrap();
    let predecessor = ledger.find_info(first.number).unwrap();
    assert_eq!(
        predecessor.slots,
        [SlotState { slot: 3, count: 7, epoch_starts: vec![0, 2], rank }]
    );
    assert_eq!(grant.slots, [SlotState { slot: 3, count: 0, epoch_starts: vec![], rank }]);
    assert_eq!((grant.sequence, &notice.terms), (Sequence(2), &predecessor.terms));

    ledger.submit(OWNER, Body::CloseSlots { delegation: first.number, slots: 0b01 }).unwrap();
    assert_eq!(ledger.find_info(successor.number).unwrap().terms.closed_slots, 0b11);
    assert_eq!(ledger.list_outcomes(), []);
}

#[test]
fn move_without_a_usable_lease_commits_and_is_resumable() {
    let (mut ledger, first) = Ledger::with_delegation();
    ledger.submit(EXECUTOR, create_drain(&ledger, first)).unwrap();
    assert_eq!(ledger.get_end(first.number), (false, EndReason::Moved, Continuation::Resumable));
    ledger.assert_record("a", "moved", None);
    assert_matches!(ledger.resume_delegation(first.number), Err(Error::Overloaded { .. }));
    assert_eq!(ledger.get_effects().get_write_count(), 0);
    let lease = ledger.register_lease("second");
    assert_eq!(ledger.resume_delegation(first.number).unwrap().lease, lease);
}

#[test]
fn final_checkpoint_after_a_revoke_is_resumable() {
    for ending in [Ending::Revoked, Ending::Moved] {
        let (mut ledger, first) = Ledger::with_delegation();
        ledger.register_lease("second");
        ledger.submit_batch(OWNER, Body::Revoke(vec![first.number])).unwrap();
        assert_eq!(ledger.get_events(first.lease), [LeaseEvent::Revoked(first.number)]);
        let extend = Body::Extend(vec![(first.number, Height(99_999))]);
        assert_eq!(ledger.submit_batch(OWNER, extend), Err(Error::Ending(first.number)));
        ledger.commit_value(first, "last", Some(ending));
        ledger.advance_blocks(2 * TTL);
        let end = ledger.get_end(first.number);
        assert_eq!(end, (false, EndReason::Revoked, Continuation::Resumable));
        ledger.assert_record("a", "last", None);
    }
}

#[test]
fn revoke_reverts_at_the_deadline_of_the_first_revoke() {
    let (mut ledger, first) = Ledger::with_delegation();
    let request = Body::Delegate(create_delegate("match", &["other/a"]));
    ledger.submit(OTHER_OWNER, request).unwrap();
    ledger.submit_batch(OWNER, Body::RevokeLease(first.lease)).unwrap();
    let deadline = ledger.get_height() + TTL;
    let later = ledger.delegate_keys("later", &["c"]);
    ledger.submit_batch(OWNER, Body::Revoke(vec![first.number, later.number])).unwrap();
    ledger.commit_value(first, "kept", None);
    ledger.advance_blocks(deadline - 1 - ledger.get_height());
    assert!(ledger.state.is_revoked(first.number));
    ledger.advance_blocks(1);
    assert_eq!(ledger.get_end(first.number), (true, EndReason::Revoked, Continuation::Recoverable));
    assert_matches!(
        &ledger.get_events(first.lease)[..],
        [.., LeaseEvent::Ended { .. }, LeaseEvent::RecoveryOffered(_)]
    );
    ledger.assert_record("a", "kept", None);
    assert!(ledger.state.is_revoked(later.number));
    ledger.advance_blocks(2);
    assert_eq!(ledger.read_record("c"), (None, None));
    assert_eq!(ledger.read_record("other/a"), (None, Some(DelegationNumber(2))));
    assert_eq!(ledger.state.get_active_delegation_count(), 1);
}

#[test]
fn resume_after_an_expiry_starts_from_the_last_checkpoint() {
    let (mut ledger, first) = create_reverted_delegation();
    assert_eq!(ledger.get_events(first.lease), [LeaseEvent::LeaseExpired]);
    let end = ledger.get_end(first.number);
    assert_eq!(end, (true, EndReason::LeaseExpired, Continuation::Resumable));
    ledger.assert_record("a", "kept", None);
    let version = ledger.read_records(&["a"]).metadata[0].version;
    let guard = Operation::ExpectValue { record: 0, value: b"kept" };
    let guarded = create_write(&["a", "c"], &[guard, Operation::Put { record: 1, value: b"1" }]);
    ledger.submit(OWNER, guarded).unwrap();

    let successor = ledger.resume_delegation(first.number).unwrap();
    assert_eq!(ledger.resume_delegation(first.number), Ok(successor));
    assert_matches!(ledger.resume_delegation(successor.number), Err(Error::NotResumable { .. }));
    let expected = RecordMetadata {
        version,
        delegation: Some((successor.number, Sequence(1))),
        held_credit: 0,
        held_credit_excess: 0,
        hold_reason: None,
        is_private: false,
    };
    assert_eq!(ledger.read_records(&["a"]).metadata, [expected]);
    ledger.commit_value(successor, "later", None);
    assert_eq!(
        ledger.find_checkpoint(first.number).unwrap().records.get_value(0).unwrap(),
        b"kept"
    );

    ledger.advance_blocks(RESUMABLE_BLOCKS);
    assert_eq!(ledger.find_checkpoint(first.number), None);
    ledger.assert_record("a", "later", Some(successor.number));
    ledger.commit_value(successor, "paid", create_finish(""));
    ledger.assert_only_outcome(successor.number, Outcome::Finished { result: "".into() });
}

#[test]
fn changing_or_delegating_a_key_abandons_a_resumable_delegation() {
    let takeover = Body::Delegate(create_delegate("takeover", &["c", "b"]));
    for change in [create_put("b", "sold"), takeover] {
        let (mut ledger, first) = create_reverted_delegation();
        ledger.submit(OWNER, change).unwrap();
        let (changed, keys) = (ledger.read_record("b"), vec!["b".to_owned()]);
        let conflict = Error::ResumeConflict { delegation: first.number, keys: keys.clone() };
        assert_eq!(ledger.resume_delegation(first.number), Err(conflict));
        ledger.advance_blocks(RESUMABLE_BLOCKS);
        assert_eq!(ledger.read_record("b"), changed, "cleanup must not copy over a later change");
        ledger.assert_record("a", "kept", None);
        ledger
            .assert_only_outcome(first.number, Outcome::Abandoned(AbandonCause::KeysChanged(keys)));
    }
}

#[test]
fn close_abandons_only_a_resumable_delegation() {
    let (mut ledger, first) = create_reverted_delegation();
    let active = ledger.delegate_keys("active", &["c"]);
    let refusal = ledger.submit_batch(OWNER, Body::Close(vec![first.number, active.number]));
    assert_matches!(refusal, Err(Error::Invalid(message)) if message.contains("still active"));
    ledger.submit_batch(OWNER, Body::Close(vec![first.number])).unwrap();
    ledger.submit(OWNER, create_put("a", "1")).unwrap();
    assert_matches!(
        ledger.resume_delegation(first.number),
        Err(Error::NotResumable { reason, .. }) if reason.contains("closed")
    );
    ledger.assert_only_outcome(first.number, Outcome::Abandoned(AbandonCause::Closed));
}

#[test]
fn delegation_is_abandoned_after_ten_minutes_and_forgotten_after_a_day() {
    let (mut ledger, first) = create_reverted_delegation();
    ledger.advance_blocks(RESUMABLE_BLOCKS - 1);
    assert_eq!(ledger.get_end(first.number).2, Continuation::Resumable);
    ledger.advance_blocks(1);
    assert_eq!(ledger.get_effects().get_expiries().not_resumed_count, 1);
    let later = ledger.delegate_keys("later", &["c"]);
    ledger.skip_blocks(OUTCOME_RETENTION_BLOCKS - 2);
    ledger.assert_only_outcome(first.number, Outcome::Abandoned(AbandonCause::NotResumed));
    assert!(ledger.state.has_name(OWNER_ID, "match"));
    ledger.skip_blocks(1);
    assert_eq!((ledger.find_info(first.number), ledger.list_outcomes()), (None, vec![]));
    ledger.assert_record("a", "kept", None);

    ledger.commit_value(later, "1", create_finish(""));
    assert_matches!(&ledger.list_outcomes()[..], [OutcomeEntry { cursor: 2, .. }]);
    assert_eq!(ledger.delegate_keys("match", &["d"]).number, DelegationNumber(3));
    ledger.skip_blocks(OUTCOME_RETENTION_BLOCKS);
    let query =
        |after_cursor| Query::Outcomes { owner: None, after_cursor: Some(after_cursor), limit: 1 };
    assert_eq!(ledger.state.answer_query(&query(1)), Err(Error::Gap { oldest: 3 }));
    assert_eq!(ledger.answer_query(query(2)), Answer::Outcomes { entries: vec![], next_cursor: 2 });
}

#[test]
fn successor_is_found_by_an_origin_that_the_ledger_has_forgotten() {
    let (mut ledger, first) = create_reverted_delegation();
    let successor = ledger.resume_delegation(first.number).unwrap();
    ledger.skip_blocks(RESUMABLE_BLOCKS);
    ledger.skip_blocks(OUTCOME_RETENTION_BLOCKS);
    assert_eq!(ledger.find_info(first.number), None);
    assert_matches!(
        ledger.answer_query(Query::DelegationByOrigin(first.number)),
        Answer::Delegations(found) if found[0].as_ref().unwrap().assignment == successor
    );
}

#[test]
fn cleanup_keeps_up_with_full_blocks_of_delegations() {
    let mut ledger = Ledger::new();
    let lease = ledger.register_lease("first");
    let absent: RecordSet = [None::<&[u8]>; 64].into_iter().collect();
    let mut previous: Vec<DelegationNumber> = Vec::new();
    for round in 0..8 {
        let finish =
            |&number| create_checkpoint(number, Sequence(0), (&absent, &absent), create_finish(""));
        let commit = ledger.create_commit(lease, previous.iter().map(finish).collect());
        let delegates = (0..780).map(|index| {
            let keys: Vec<_> = (0..64).map(|key| format!("{round}/{index}/{key}")).collect();
            (OWNER, Body::Delegate(create_delegate(&keys[0], &keys)))
        });
        let results =
            ledger.submit_all([(EXECUTOR, commit)].into_iter().chain(delegates).collect());
        assert!(results.iter().all(Result::is_ok));
        previous = (1..=780).map(|index| DelegationNumber(round * 780 + index)).collect();
        assert_eq!(ledger.state.get_key_count(), 780 * 64, "only active delegations have locks");
    }
    ledger.expire_lease(lease);
    ledger.skip_blocks(RESUMABLE_BLOCKS);
    assert!(ledger.state.get_key_count() > 700 * 64, "an empty block runs only its base quota");
    ledger.skip_blocks(13);
    assert_eq!(ledger.state.get_key_count(), 0);
}

#[test]
fn registration_expires_only_a_live_predecessor_of_the_same_principal() {
    let mut ledger = Ledger::with_parameters(Parameters { max_leases: 3, ..Parameters::default() });
    let lease = ledger.register_lease("first");
    let number = ledger.delegate_keys("match", &["a"]).number;
    let changes = vec![PrincipalChange::Grant(Permission::Execute)];
    ledger.submit(ADMINISTRATOR, Body::Administer { principal: "other".into(), changes }).unwrap();
    let register = |executor: &str, dead_lease| {
        let mut body = create_register(executor, 10);
        if let Body::Register(Registration { predecessor, .. }) = &mut body {
            *predecessor = Some(dead_lease);
        }
        body
    };
    ledger.submit(OTHER_OWNER, register("second", lease)).unwrap();
    // The name is another principal's, and a refused transaction changes nothing.
    assert_matches!(
        ledger.submit(EXECUTOR, register("second", lease)),
        Err(Error::Unauthorized(_))
    );
    ledger.submit(EXECUTOR, register("third", LeaseId(99))).unwrap();
    assert!(ledger.state.is_active(number));

    // The ledger is full, and the key has been rotated since.
    ledger.submit(SECOND_EXECUTOR, register("first", lease)).unwrap();
    assert!(ledger.state.has_lease_ended(lease));
    assert_eq!(ledger.get_end(number), (true, EndReason::LeaseExpired, Continuation::Resumable));
    assert_matches!(
        ledger.submit(EXECUTOR, register("first", lease)),
        Err(Error::Overloaded { .. })
    );
}

#[test]
fn request_for_one_delegation_has_a_receipt_only_if_it_takes_effect() {
    let (mut ledger, Assignment { number, .. }) = Ledger::with_delegation();
    let unknown = DelegationNumber(9);
    let bodies = [
        Body::Extend(vec![(unknown, Height(100))]),
        Body::Revoke(vec![unknown]),
        Body::Close(vec![number]),
        create_resume(&[number]),
    ];
    for body in bodies {
        let signed = ledger.create_transaction(OWNER, body);
        assert_matches!(ledger.run_block(std::slice::from_ref(&signed)).remove(0), Err(_));
        assert_eq!(ledger.answer_query(Query::Receipt(signed.id)), Answer::Receipt(None));
    }
}

#[test]
fn extension_follows_moves_but_no_revert() {
    let (mut ledger, first) = Ledger::with_delegation();
    ledger.register_lease("second");
    let mut latest = first;
    for _ in 0..2 {
        ledger.commit_value(latest, "moved", Some(Ending::Moved));
        let Continuation::Successor(successor) = ledger.get_end(latest.number).2 else { panic!() };
        latest = successor;
    }
    let extension = Body::Extend(vec![(first.number, Height(77_000))]);
    ledger.submit_batch(OWNER, extension.clone()).unwrap();
    assert_eq!(ledger.find_info(latest.number).unwrap().terms.end_height, Height(77_000));

    ledger.expire_lease(latest.lease);
    ledger.resume_delegation(latest.number).unwrap();
    assert_eq!(ledger.submit_batch(OWNER, extension), Err(Error::StaleDelegation(latest.number)));
}
