//! Several requests for new delegations in one transaction.

use leasehold_ledger_state::Viewer;
use leasehold_protocol::{Body, Budget, Delegate, Effect, KeyList};

use crate::fixture::*;

fn create_request(index: usize) -> Delegate {
    let keys: Vec<_> = (0..50).map(|record| format!("match-{index}/{record}")).collect();
    create_delegate(&format!("match-{index}"), &keys)
}

#[test]
fn charges_a_batch_for_the_sum_of_its_keys() {
    let (mut ledger, _) = Ledger::with_delegation();
    let body = Body::DelegateBatch((10..15).map(create_request).collect());
    let footprint = ledger.create_transaction(OWNER, body.clone()).get_footprint();
    assert_eq!((footprint.items, Budget::default().count_writes(footprint)), (250, 4));
    let Ok(Effect::DelegatedBatch(results)) = ledger.submit(OWNER, body) else { panic!("refused") };
    assert_eq!((results.len(), ledger.get_effects().get_write_count()), (5, 4));
    for (index, result) in (10..).zip(results) {
        let (assignment, is_new) = result.unwrap();
        let (_, lock) = ledger.read_record(&format!("match-{index}/49"));
        assert_eq!((lock, is_new), (Some(assignment.number), true));
    }
}

#[test]
fn gives_each_request_its_own_result_and_refuses_a_batch_of_failures() {
    let (mut ledger, _) = Ledger::with_delegation();
    let existing = ledger.submit_delegate(create_request(10)).unwrap();
    ledger.delegate_keys("holder", &["locked"]);
    let conflict = create_delegate("conflict", &["locked", "free"]);
    let body = Body::DelegateBatch(vec![create_request(10), conflict.clone(), create_request(11)]);
    let Ok(Effect::DelegatedBatch(results)) = ledger.submit(OWNER, body) else { panic!("refused") };
    assert_matches!(&results[..], &[Some((first, false)), None, Some((_, true))] if first == existing);
    assert_eq!(ledger.read_record("free"), (None, None));

    let expected = ledger.submit_delegate(conflict.clone()).unwrap_err();
    assert_eq!(ledger.submit(OWNER, Body::DelegateBatch(vec![conflict])), Err(expected));
    assert_eq!(ledger.get_effects().get_write_count(), 0);
}

#[test]
fn refuses_an_empty_or_long_batch_a_repeated_key_and_an_invalid_request() {
    let (mut ledger, _) = Ledger::with_delegation();
    let unlocked_keys = KeyList::new(["match-10/0"]).unwrap();
    let batches = [
        Vec::new(),
        (10..19).map(create_request).collect(),
        vec![create_request(10), Delegate { unlocked_keys, ..create_request(11) }],
        vec![create_request(10), Delegate { weight: 0, ..create_request(11) }],
    ];
    let results = batches.map(|requests| ledger.submit(OWNER, Body::DelegateBatch(requests)));
    let codes = results.map(|result| result.unwrap_err().get_code());
    assert_eq!(codes, ["invalid", "too_large", "invalid", "invalid"]);
}

#[test]
fn hides_a_batch_with_a_private_request_or_a_private_key() {
    let (mut ledger, _) = Ledger::with_delegation();
    let private_prefixes = KeyList::new(["match-11/"]).unwrap();
    let private = Delegate { private_prefixes, ..create_request(11) };
    let is_hidden = |ledger: &Ledger, request| {
        let body = Body::DelegateBatch(vec![create_request(10), request]);
        ledger.get_effects().hides_transaction(&body, Viewer::Anonymous)
    };
    assert!(is_hidden(&ledger, private.clone()));
    ledger.submit_delegate(private).unwrap();
    assert!(is_hidden(&ledger, create_delegate("other", &["match-11/0"])));
    assert!(!is_hidden(&ledger, create_request(12)));
}
