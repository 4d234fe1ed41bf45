//! Reports of an unreachable executor, and the executor's revokes.

use leasehold_protocol::{UnreachableReport, UnreachableRevoke};

use crate::fixture::*;

/// Returns the event of an automatic revoke in the last block.
pub fn create_revoke_event(ledger: &Ledger, number: DelegationNumber) -> LeaseEvent {
    LeaseEvent::RevokedAutomatically { number, height: ledger.get_height() }
}

#[test]
fn report_reaches_the_feed_and_never_ends_a_delegation() {
    let (mut ledger, first) = Ledger::with_delegation();
    let by_number = UnreachableReport::Delegations(vec![first.number]);
    for report in [by_number, UnreachableReport::Lease(first.lease)] {
        let body = Body::ReportUnreachable(report);
        assert_matches!(ledger.submit(OTHER_OWNER, body.clone()), Err(Error::NotFound(_)));
        ledger.submit_batch(OWNER, body).unwrap();
        assert_eq!(ledger.get_events(first.lease), [LeaseEvent::ReportedUnreachable(first.number)]);
    }
    for value in 0..2 * TTL {
        ledger.commit_value(first, &value.to_string(), None);
    }
    assert!(ledger.state.is_active(first.number) && !ledger.state.is_revoked(first.number));
}

#[test]
fn executor_revokes_only_delegations_that_it_has_seen_on_its_own_lease() {
    let (mut ledger, first) = Ledger::with_delegation();
    let (lease, height) = (first.lease, ledger.get_height());
    let later = ledger.delegate_keys("later", &["c"]);
    let revoke = |lease, numbers| {
        Body::RevokeUnreachable(UnreachableRevoke { lease, owner: OWNER_ID, height, numbers })
    };
    for signer in [OWNER, SECOND_EXECUTOR] {
        assert_matches!(ledger.submit(signer, revoke(lease, None)), Err(Error::Unauthorized(_)));
    }
    let other_lease = ledger.register_lease("second");
    let foreign = revoke(other_lease, Some(vec![first.number]));
    assert_matches!(ledger.submit(EXECUTOR, foreign), Err(Error::NotFound(_)));

    ledger.submit_batch(EXECUTOR, revoke(lease, None)).unwrap();
    assert_eq!(ledger.get_events(lease), [create_revoke_event(&ledger, first.number)]);
    assert!(!ledger.state.is_revoked(later.number));
    assert_matches!(ledger.submit(EXECUTOR, revoke(lease, None)), Err(Error::NotFound(_)));
    assert_eq!(ledger.get_effects().get_write_count(), 0);
}

#[test]
fn repeated_report_of_a_lease_adds_no_event_to_its_block() {
    let (mut ledger, first) = Ledger::with_delegation();
    let report = (OWNER, Body::ReportUnreachable(UnreachableReport::Lease(first.lease)));
    for _ in 0..2 {
        assert!(ledger.submit_all(vec![report.clone(); 3]).iter().all(Result::is_ok));
        assert_eq!(ledger.get_events(first.lease), [LeaseEvent::ReportedUnreachable(first.number)]);
    }
}

fn create_range_revoke(ledger: &Ledger, lease: LeaseId, numbers: &[DelegationNumber]) -> Body {
    let &[first, ref kept @ .., last] = numbers else { panic!("expected at least 2 numbers") };
    let (owner, height, kept) = (OWNER_ID, ledger.get_height(), kept.to_vec());
    Body::RevokeRange { lease, owner, height, first, last, kept }
}

#[test]
fn range_revoke_omits_kept_later_and_outside_delegations() {
    let (mut ledger, below) = Ledger::with_delegation();
    let [first, kept, inner, last, above] = ["c", "d", "e", "f", "g"].map(|key| {
        ledger.advance_blocks(1);
        ledger.delegate_keys(key, &[key]).number
    });
    let revoke = create_range_revoke(&ledger, below.lease, &[first, kept, last]);
    let open = create_range_revoke(&ledger, below.lease, &[above, DelegationNumber(u64::MAX)]);
    let later = ledger.delegate_keys("later", &["h"]).number;
    for signer in [OWNER, SECOND_EXECUTOR] {
        assert_matches!(ledger.submit(signer, revoke.clone()), Err(Error::Unauthorized(_)));
    }
    let other_lease = ledger.register_lease("second");
    let foreign = create_range_revoke(&ledger, other_lease, &[first, last]);
    assert_matches!(ledger.submit(EXECUTOR, foreign), Err(Error::NotFound(_)));
    for numbers in [&[last, first][..], &[first, first], &[first, inner, kept, last]] {
        let unordered = create_range_revoke(&ledger, below.lease, numbers);
        assert_matches!(ledger.submit(EXECUTOR, unordered), Err(Error::Invalid(_)));
    }

    ledger.advance_blocks(1);
    assert_eq!(ledger.create_transaction(EXECUTOR, revoke.clone()).get_footprint().delegations, 3);
    ledger.submit_batch(EXECUTOR, revoke.clone()).unwrap();
    assert_eq!(
        ledger.get_events(below.lease),
        [first, inner, last].map(|number| create_revoke_event(&ledger, number))
    );
    assert_matches!(ledger.submit(EXECUTOR, revoke), Err(Error::NotFound(_)));
    assert_eq!(ledger.get_effects().get_write_count(), 0);
    ledger.submit_batch(EXECUTOR, open).unwrap();
    assert!(ledger.state.is_revoked(above) && !ledger.state.is_revoked(later));
}
