//! Automatic and final revokes, and the withdrawal of the former.

use leasehold_ledger_state::{Revoke, RevokeAuthor};
use leasehold_protocol::{NumberRange, NumberSelection, RevokeWithdrawal, UnreachableRevoke};

use crate::fixture::*;
use crate::permissions::create_administer;

/// Returns the height of the revoke.
pub fn revoke_automatically(ledger: &mut Ledger, assignment: Assignment) -> Height {
    let (lease, numbers) = (assignment.lease, Some(vec![assignment.number]));
    let revoke = UnreachableRevoke { lease, owner: OWNER_ID, height: ledger.get_height(), numbers };
    ledger.submit_batch(EXECUTOR, Body::RevokeUnreachable(revoke)).unwrap();
    ledger.get_height()
}

pub fn create_withdrawal(Assignment { lease, number, .. }: Assignment, height: Height) -> Body {
    let selection = NumberSelection::List(vec![number]);
    Body::WithdrawRevokes(RevokeWithdrawal { lease, owner: OWNER_ID, height, selection })
}

#[test]
fn withdrawal_removes_the_deadline_of_only_the_revoke_that_it_names() {
    let (mut ledger, first) = Ledger::with_delegation();
    let height = revoke_automatically(&mut ledger, first);
    let author = RevokeAuthor::Executor;
    assert_eq!(ledger.state.find_revoke(first.number), Some(Revoke { height, author }));
    let withdrawal = create_withdrawal(first, height);
    for signer in [OWNER, ADMINISTRATOR, SECOND_EXECUTOR] {
        assert_matches!(ledger.submit(signer, withdrawal.clone()), Err(Error::Unauthorized(_)));
    }
    ledger.submit(EXECUTOR, withdrawal.clone()).unwrap();
    assert_eq!(ledger.get_events(first.lease), [LeaseEvent::RevokeWithdrawn(first.number)]);
    assert_eq!(ledger.get_effects().get_write_count(), 1);
    for value in 0..2 * TTL {
        ledger.commit_value(first, &value.to_string(), None);
    }
    assert!(ledger.state.is_active(first.number) && !ledger.state.is_revoked(first.number));

    revoke_automatically(&mut ledger, first);
    assert_matches!(ledger.submit(EXECUTOR, withdrawal), Err(Error::NotFound(_)));
    assert_eq!(ledger.get_effects().get_write_count(), 0);
    ledger.commit_value(first, "last", Some(Ending::Moved));
    assert_eq!(ledger.get_end(first.number), (false, EndReason::Revoked, Continuation::Resumable));
    assert_eq!(ledger.state.find_revoke(first.number), None);
}

#[test]
fn revoke_of_a_principal_makes_an_automatic_one_final_and_keeps_its_deadline() {
    let (_, first) = Ledger::with_delegation();
    let permission_change = [PrincipalChange::Withdraw(Permission::Write(String::new()))];
    for (signer, body) in [
        (OWNER, Body::Revoke(vec![first.number])),
        (OWNER, Body::RevokeLease(first.lease)),
        (ADMINISTRATOR, Body::Revoke(vec![first.number])),
        (ADMINISTRATOR, create_administer("owner", &permission_change)),
    ] {
        let (mut ledger, _) = Ledger::with_delegation();
        let (height, author) = (revoke_automatically(&mut ledger, first), RevokeAuthor::Principal);
        ledger.submit(signer, body.clone()).unwrap();
        assert_eq!(
            ledger.state.find_revoke(first.number),
            Some(Revoke { height, author }),
            "{body:?}"
        );
        assert!(ledger.get_events(first.lease).contains(&LeaseEvent::Revoked(first.number)));
        let withdrawal = create_withdrawal(first, ledger.get_height());
        assert_matches!(ledger.submit(EXECUTOR, withdrawal), Err(Error::NotFound(_)));
    }
}

#[test]
fn range_withdrawal_omits_kept_final_and_outside_delegations() {
    let (mut ledger, below) = Ledger::with_delegation();
    let lease = below.lease;
    let [first, kept, finalized, last, above] = ["c", "d", "e", "f", "g"].map(|key| {
        ledger.advance_blocks(1);
        ledger.delegate_keys(key, &[key]).number
    });
    let (owner, height) = (OWNER_ID, ledger.get_height());
    let revoke = UnreachableRevoke { lease, owner, height, numbers: None };
    ledger.submit_batch(EXECUTOR, Body::RevokeUnreachable(revoke)).unwrap();
    ledger.submit_batch(OWNER, Body::Revoke(vec![finalized])).unwrap();
    let create_range = |owner, kept| {
        let selection = NumberSelection::Range(NumberRange { first, last, kept: vec![kept] });
        Body::WithdrawRevokes(RevokeWithdrawal { lease, owner, height: height + 2, selection })
    };
    assert_matches!(ledger.submit(EXECUTOR, create_range(owner, above)), Err(Error::Invalid(_)));
    let foreign = create_range(OTHER_OWNER_ID, kept);
    assert_matches!(ledger.submit(EXECUTOR, foreign), Err(Error::NotFound(_)));
    let body = create_range(owner, kept);
    assert_eq!(ledger.create_transaction(EXECUTOR, body.clone()).get_footprint().delegations, 3);
    ledger.submit(EXECUTOR, body).unwrap();
    assert_eq!(ledger.get_events(lease), [first, last].map(LeaseEvent::RevokeWithdrawn));
}

#[test]
fn executor_reverts_its_delegation_at_once_unless_that_has_a_final_revoke() {
    for author in [None, Some(RevokeAuthor::Executor), Some(RevokeAuthor::Principal)] {
        let (mut ledger, first @ Assignment { lease, number, .. }) = Ledger::with_delegation();
        match author {
            Some(RevokeAuthor::Executor) => _ = revoke_automatically(&mut ledger, first),
            Some(RevokeAuthor::Principal) => {
                _ = ledger.submit_batch(OWNER, Body::Revoke(vec![number]))
            }
            None => {}
        }
        let create_revert =
            |owner, height| Body::RevertUnreachable { lease, owner, height, numbers: vec![number] };
        let revert = create_revert(OWNER_ID, first.start_height);
        for signer in [OWNER, SECOND_EXECUTOR] {
            assert_matches!(ledger.submit(signer, revert.clone()), Err(Error::Unauthorized(_)));
        }
        for body in [
            create_revert(OTHER_OWNER_ID, first.start_height),
            create_revert(OWNER_ID, first.start_height - 1),
        ] {
            assert_matches!(ledger.submit(EXECUTOR, body), Err(Error::Invalid(_)));
        }
        let result = ledger.submit(EXECUTOR, revert);
        if author == Some(RevokeAuthor::Principal) {
            assert!(result.is_err() && ledger.state.is_revoked(number));
        } else {
            assert_eq!(
                ledger.get_end(number),
                (true, EndReason::Revoked, Continuation::Recoverable)
            );
        }
    }
}
