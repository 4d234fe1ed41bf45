//! What a principal learns of the private records of a resumable delegation by writing its keys.

use crate::credits::*;
use crate::fixture::*;

const ACE: &str = "other/hand/ace";
const STACK: &str = "other/hand/stack";
const ABSENT: &str = "other/hand/king";
const WALLET: &str = "other/wallet";

/// Returns a resumable match. `ACE` holds 7, and `STACK` holds 9 and pays a refund of 2.
fn revert_private_match() -> (Ledger, DelegationNumber) {
    let mut ledger = create_ledger();
    ledger.submit(OWNER, create_deposit("other/bank", 100)).unwrap();
    let add = |record, delta| Operation::Add { record, offset: 0, delta };
    let request = Delegate {
        prefixes: KeyList::new(["other/hand/"]).unwrap(),
        private_prefixes: KeyList::new(["other/hand/"]).unwrap(),
        operations: encode_operations(&[add(0, 7), add(1, 9)]),
        refunds: encode_operations(&[create_credit(1, "ann", 2)]),
        ..create_delegate("private", &[ACE, STACK, WALLET])
    };
    let first = ledger.submit_delegate(request).unwrap();
    revert_delegations(&mut ledger, first.lease);
    // The predecessor's deadline must not end the privacy.
    ledger.advance_blocks(20);
    let second = ledger.resume_delegation(first.number).unwrap();
    ledger.expire_lease(second.lease);
    (ledger, second.number)
}

/// Returns whether `ACE`, `STACK` and `ABSENT` are private for the other owner.
fn read_privacy(ledger: &Ledger) -> Vec<bool> {
    let (key, valid_until_height) = (OTHER_OWNER, Height(u64::MAX));
    let token =
        Token { chain_id: CHAIN_ID, signer: key, valid_until_height, access: Access::Reader };
    let viewer = ledger.state.find_viewer(Some(&token));
    check_watches(&ledger.parent, ledger.get_effects(), viewer);
    let query = Query::Records(KeyList::new([ACE, STACK, ABSENT]).unwrap());
    let Ok(Answer::Records(records)) = ledger.state.answer_viewer(&query, viewer) else { panic!() };
    records.metadata.iter().map(|record| record.is_private).collect()
}

#[test]
fn records_stay_private_after_an_abandonment_by_a_principal_that_may_not_read_them() {
    for cause in ["deadline", "close"] {
        let (mut ledger, number) = revert_private_match();
        let deadline = ledger.find_info(number).unwrap().end.unwrap().height + RESUMABLE_BLOCKS;
        ledger.submit(OTHER_OWNER, create_deposit(WALLET, 1)).unwrap();
        assert_matches!(ledger.get_end(number).2, Continuation::Terminal(_));
        assert_eq!(read_balance(&ledger, "ann"), (102, 0));
        assert_eq!(read_privacy(&ledger), [true; 3]);

        for key in [ACE, STACK, ABSENT] {
            let by_prefix = Delegate {
                prefixes: KeyList::new([key]).unwrap(),
                ..create_delegate("rival", &[""; 0])
            };
            for body in [
                create_deposit(key, 0),
                Body::Delegate(create_delegate("rival", &[key])),
                Body::Delegate(by_prefix),
            ] {
                assert_matches!(ledger.submit(OTHER_OWNER, body), Err(Error::Unauthorized(_)));
            }
            let credit = create_write(&["other/bank"], &[create_credit(0, key, 1)]);
            ledger.submit(OTHER_OWNER, credit).unwrap();
            assert_eq!(read_privacy(&ledger), [true; 3], "{key}");
        }
        let checkpoint = ledger.state.answer_viewer(&Query::Checkpoint(number), Viewer::Anonymous);
        assert_matches!(checkpoint, Ok(Answer::Checkpoint(Some(it))) if it.is_redacted);

        ledger.skip_blocks(deadline.count_since(ledger.get_height()) - 2);
        ledger.advance_blocks(1);
        assert_eq!(read_privacy(&ledger), [true; 3]);
        match cause {
            "close" => ledger.submit_batch(OWNER, Body::Close(vec![number])).unwrap(),
            _ => ledger.advance_blocks(1),
        }
        assert_eq!(read_privacy(&ledger), [false; 3], "{cause}");
        assert!(!ledger.state.has_private_records());
        assert_eq!([ACE, STACK, ABSENT].map(|key| read_balance(&ledger, key).0), [8, 8, 1]);
    }
}

#[test]
fn owner_publishes_private_records_by_its_own_write_or_finish() {
    let (mut ledger, _) = revert_private_match();
    ledger.submit(OWNER, create_deposit(WALLET, 1)).unwrap();
    assert_eq!(read_privacy(&ledger), [false; 3]);

    let (mut ledger, _) = revert_private_match();
    ledger.submit(OTHER_OWNER, create_deposit(WALLET, 1)).unwrap();
    ledger.register_lease("third");
    let private_prefixes = KeyList::new([STACK]).unwrap();
    let request = Delegate { private_prefixes, ..create_delegate("again", &[STACK]) };
    let game = ledger.submit_delegate(request).unwrap();
    assert_eq!(read_privacy(&ledger), [true; 3]);
    ledger.commit_value(game, "shown", create_finish(""));
    assert_eq!(read_privacy(&ledger), [true, false, true]);
}

#[test]
fn quota_refuses_a_put_alike_for_a_present_and_an_absent_private_record() {
    for is_abandoned in [false, true] {
        let (mut ledger, _) = revert_private_match();
        if is_abandoned {
            ledger.submit(OTHER_OWNER, create_deposit(WALLET, 1)).unwrap();
        }
        let change = QuotaChange::Principal { name: "other".to_owned(), limit_bytes: Some(1) };
        ledger.submit(ADMINISTRATOR, Body::SetQuota(change)).unwrap();
        let [present, absent] =
            [ACE, "other/hand/two"].map(|key| ledger.submit(OTHER_OWNER, create_put(key, "")));
        assert_matches!(&absent, Err(Error::QuotaExceeded { .. }));
        assert_eq!(present, absent);
    }
}

#[test]
fn abandoning_credit_changes_no_total_by_the_presence_of_its_private_target() {
    let [present, absent, public] = [ACE, "other/hand/two", "other/public"].map(|key| {
        let (mut ledger, number) = revert_private_match();
        let abandonment = [create_credit(0, key, 1), Operation::Put { record: 1, value: b"" }];
        ledger.submit(OTHER_OWNER, create_write(&["other/bank", WALLET], &abandonment)).unwrap();
        let (state, owner) = (&ledger.state, ledger.find_info(number).unwrap().owner);
        [state.get_quota(OTHER_OWNER_ID), state.get_quota(owner), state.get_chain_quota()]
            .map(|quota| quota.usage)
    });
    assert_eq!(present, absent);
    assert_eq!(present[1], public[1], "the owner's usage must not show the record's size");
}

#[test]
fn usage_after_a_credit_is_alike_for_a_present_and_an_absent_private_record() {
    let abandon = create_deposit(WALLET, 1);
    for credit_index in [0, 1] {
        let [present, absent] = [ACE, "other/hand/two"].map(|key| {
            let (mut ledger, _) = revert_private_match();
            let mut bodies = vec![abandon.clone()];
            bodies.insert(credit_index, create_write(&["other/bank"], &[create_credit(0, key, 1)]));
            bodies.into_iter().for_each(|body| drop(ledger.submit(OTHER_OWNER, body).unwrap()));
            let change = QuotaChange::Principal { name: "other".to_owned(), limit_bytes: Some(1) };
            ledger.submit(ADMINISTRATOR, Body::SetQuota(change)).unwrap();
            ledger.submit(OTHER_OWNER, create_put("other/new", ""))
        });
        assert_matches!(&absent, Err(Error::QuotaExceeded { .. }));
        assert_eq!(present, absent, "credit_index {credit_index}");
    }
}

#[test]
fn credit_to_a_withheld_record_is_applied_before_the_owners_next_write() {
    for (key, balance) in [(ACE, 7), (ABSENT, 0)] {
        let (mut ledger, _) = revert_private_match();
        ledger.submit(OTHER_OWNER, create_deposit(WALLET, 1)).unwrap();
        let credit = create_write(&["other/bank"], &[create_credit(0, key, 5)]);
        ledger.submit(OTHER_OWNER, credit).unwrap();
        let debit = Operation::Add { record: 0, offset: 0, delta: -5 };
        ledger.submit(OWNER, create_write(&[key], &[debit])).unwrap();
        assert_eq!(read_balance(&ledger, key), (balance, 0));
    }
}

#[test]
fn credit_to_a_withheld_record_follows_a_put_by_a_principal_that_may_not_read_it() {
    for key in [ACE, ABSENT] {
        let (mut ledger, _) = revert_private_match();
        let credit = create_write(&["other/bank"], &[create_credit(0, key, 5)]);
        ledger.submit(OTHER_OWNER, credit).unwrap();
        ledger.submit(OTHER_OWNER, create_put(key, "\0\0\0\0\0\0\0\0")).unwrap();
        assert_eq!(read_balance(&ledger, key), (5, 0));
    }
}

fn list_checkpoint_keys(ledger: &Ledger, number: DelegationNumber, viewer: Viewer<'_>) -> KeyList {
    let query = Query::Checkpoint(number);
    // A node ignores the token otherwise.
    let viewer = if ledger.state.needs_viewer(&query) { viewer } else { Viewer::Anonymous };
    match ledger.state.answer_viewer(&query, viewer) {
        Ok(Answer::Checkpoint(Some(checkpoint))) => checkpoint.keys.get_keys().clone(),
        answer => panic!("expected a checkpoint, got {answer:?}"),
    }
}

#[test]
fn abandoned_delegation_shows_no_private_record_that_its_owner_has_delegated_again() {
    for (keys, prefixes) in [(&[ACE, STACK][..], &[][..]), (&[], &["other/hand/"])] {
        let (mut ledger, number) = revert_private_match();
        ledger.register_lease("third");
        let request = Delegate {
            prefixes: KeyList::new(prefixes).unwrap(),
            private_prefixes: KeyList::new(["other/hand/"]).unwrap(),
            ..create_delegate("again", keys)
        };
        ledger.submit_delegate(request).unwrap();
        assert_eq!(read_privacy(&ledger)[..2], [true; 2]);
        for query in [
            Query::Checkpoint(number),
            Query::Checkpoint(ledger.find_info(number).unwrap().assignment.origin),
            Query::Delegations { numbers: vec![number], with_keys: true },
        ] {
            let answer = format!("{:?}", ledger.state.answer_viewer(&query, Viewer::Anonymous));
            assert!(answer.contains(WALLET), "{answer}");
            assert!(!answer.contains(ACE) && !answer.contains(STACK), "{answer}");
        }
        let cause = AbandonCause::KeysChanged(vec!["other/hand/".to_owned()]);
        assert_eq!(ledger.get_end(number).2, Continuation::Terminal(Outcome::Abandoned(cause)));
        assert_eq!(list_checkpoint_keys(&ledger, number, Viewer::Unrestricted).len(), 3);
    }
}

#[test]
fn checkpoint_shows_no_private_record_that_its_owner_deleted_before_the_publication() {
    let (mut ledger, number) = revert_private_match();
    ledger.submit(OTHER_OWNER, create_deposit(WALLET, 1)).unwrap();
    ledger.submit(OWNER, create_write(&[ACE], &[Operation::Delete { record: 0 }])).unwrap();
    ledger.submit_batch(OWNER, Body::Close(vec![number])).unwrap();
    assert!(!ledger.state.has_private_records());
    let token = Token {
        chain_id: CHAIN_ID,
        signer: OWNER,
        valid_until_height: Height(u64::MAX),
        access: Access::Reader,
    };
    let owner = ledger.state.find_viewer(Some(&token));
    for (viewer, expected) in [(Viewer::Anonymous, false), (owner, true)] {
        let keys = list_checkpoint_keys(&ledger, number, viewer);
        assert_eq!(keys.iter().any(|key| key == ACE), expected);
    }
}

#[test]
fn delayed_token_reads_only_what_an_anonymous_reader_does() {
    let (ledger, number) = revert_private_match();
    let origin = ledger.find_info(number).unwrap().assignment.origin;
    let delay_ms = std::num::NonZeroU32::MIN;
    for (access, is_private) in
        [(Access::Observer { origin }, false), (Access::DelayedObserver { origin, delay_ms }, true)]
    {
        let token =
            Token { chain_id: CHAIN_ID, signer: OWNER, valid_until_height: Height::MAX, access };
        let viewer = ledger.state.find_viewer(Some(&token));
        assert_eq!(matches!(viewer, Viewer::Anonymous), is_private);
        let query = Query::Records(KeyList::new([ACE]).unwrap());
        let Ok(Answer::Records(records)) = ledger.state.answer_viewer(&query, viewer) else {
            panic!("the answer has no records")
        };
        assert_eq!(records.metadata[0].is_private, is_private);
    }
}
