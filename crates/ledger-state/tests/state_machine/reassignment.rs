//! Reservations, and the successors that the ledger starts itself.

use leasehold_ledger_state::State;
use leasehold_protocol::limits::MAX_LEASE_TTL_BLOCKS;

use crate::fixture::*;

fn create_request(key: &str) -> Delegate {
    Delegate { reassigns: true, ..create_delegate(key, &[key]) }
}

/// Returns a ledger whose only lease has just expired, with its delegation of the key `a`.
fn create_reservation() -> (Ledger, DelegationNumber) {
    let mut ledger = Ledger::new();
    let lease = ledger.register_lease("first");
    let number = ledger.submit_delegate(create_request("a")).unwrap().number;
    ledger.expire_lease(lease);
    assert!(ledger.find_info(number).unwrap().is_reserved);
    (ledger, number)
}

fn find_successor(ledger: &Ledger, number: DelegationNumber) -> Option<Assignment> {
    let Continuation::Successor(successor) = ledger.get_end(number).2 else { return None };
    Some(successor)
}

#[test]
fn starts_the_successors_in_the_reverting_block_for_the_cost_of_one_batch() {
    let mut ledger = Ledger::new();
    let first = ledger.register_lease("first");
    let delegate = |index: usize| (OWNER, Body::Delegate(create_request(&index.to_string())));
    ledger.submit_all((0..640).map(delegate).collect());
    let plain = ledger.delegate_keys("plain", &["plain"]).number;
    let second = ledger.register_lease("second");
    ledger.expire_lease(first);
    for number in (1..=640).map(DelegationNumber) {
        assert_eq!(find_successor(&ledger, number).unwrap().lease, second);
        assert!(!ledger.find_info(number).unwrap().is_reserved);
    }
    assert_eq!(ledger.get_end(plain).2, Continuation::Resumable);
    let last = ledger.get_effects().get_transactions().last().unwrap();
    assert_eq!((last.kind, last.charge.write_count), (TransactionKind::Reassign, 10));
}

#[test]
fn charges_the_same_for_the_matches_of_16_owners_and_of_500() {
    for owner_count in [16, 500] {
        let get_key = |index: usize| {
            let mut key = [9; 32];
            key[..2].copy_from_slice(&((index % owner_count) as u16).to_le_bytes());
            PublicKey(key)
        };
        let mut genesis = create_genesis(Parameters::default());
        genesis.principals.extend((0..owner_count).map(|index| Principal {
            name: format!("owner-{index}"),
            keys: vec![get_key(index)],
            permissions: vec![Permission::Write(String::new())],
        }));
        let mut ledger = Ledger::from_state(State::from_genesis(&genesis, None).unwrap());
        let first = ledger.register_lease("first");
        let delegate =
            |index| (get_key(index), Body::Delegate(create_request(&format!("{index}"))));
        ledger.submit_all((0..640).map(delegate).collect());
        ledger.register_lease("second");
        ledger.expire_lease(first);
        assert!(
            (1..=640).all(|number| find_successor(&ledger, DelegationNumber(number)).is_some())
        );
        let transactions = ledger.get_effects().get_transactions().iter();
        let reassignments = transactions.filter(|it| it.kind == TransactionKind::Reassign);
        assert_eq!(reassignments.map(|it| it.charge.write_count).collect::<Vec<_>>(), [10]);
    }
}

#[test]
fn locks_reserved_records_until_an_executor_takes_them() {
    let (mut ledger, number) = create_reservation();
    assert_eq!(ledger.read_record("a").1, Some(number));
    assert_matches!(ledger.submit(OWNER, create_put("a", "1")), Err(Error::Delegated { .. }));
    assert_eq!(ledger.get_effects().get_write_count(), 0);
    ledger.register_lease("second");
    assert_eq!(ledger.read_record("a").1, Some(find_successor(&ledger, number).unwrap().number));
}

#[test]
fn unlocks_the_records_no_later_than_the_longest_lease_would() {
    let (mut ledger, number) = create_reservation();
    ledger.advance_blocks(MAX_LEASE_TTL_BLOCKS - Parameters::default().lease_ttl_blocks - 1);
    assert_eq!(ledger.read_record("a").1, Some(number));
    ledger.advance_blocks(1);
    assert_eq!(ledger.read_record("a").1, None);
    ledger.register_lease("second");
    assert_eq!(ledger.get_end(number).2, Continuation::Resumable);
    ledger.resume_delegation(number).unwrap();
}

#[test]
fn yields_to_a_revoke_before_or_after_the_expiry_and_to_a_close() {
    for cancel in [Body::Revoke, Body::Close] {
        let (mut ledger, number) = create_reservation();
        ledger.submit_batch(OWNER, cancel(vec![number])).unwrap();
        ledger.register_lease("second");
        ledger.submit(OWNER, create_put("a", "1")).unwrap();
    }
    let mut ledger = Ledger::new();
    let [first, _] = ["first", "second"].map(|name| ledger.register_lease(name));
    let number = ledger.submit_delegate(create_request("a")).unwrap().number;
    ledger.submit_batch(OWNER, Body::Revoke(vec![number])).unwrap();
    ledger.expire_lease(first);
    assert_eq!(ledger.get_end(number), (true, EndReason::LeaseExpired, Continuation::Resumable));
    assert_eq!(ledger.read_record("a").1, None);
}

#[test]
fn gives_up_on_a_delegation_whose_executors_keep_dying_soon() {
    let mut ledger = Ledger::new();
    (0..8).for_each(|index| _ = ledger.register_lease(&index.to_string()));
    ledger.advance_blocks(1);
    let mut current = ledger.submit_delegate(create_request("a")).unwrap();
    for life_blocks in [0, 0, 150, 0, 0] {
        ledger.advance_blocks(life_blocks);
        ledger.expire_lease(current.lease);
        current = find_successor(&ledger, current.number).unwrap();
    }
    ledger.expire_lease(current.lease);
    assert_eq!(ledger.get_end(current.number).2, Continuation::Resumable);
    assert_eq!(ledger.read_record("a").1, None);
}
