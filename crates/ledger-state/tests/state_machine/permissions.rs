//! Principals, roles and key rotation.

use crate::fixture::*;

const NEW_KEY: PublicKey = PublicKey([9; 32]);

fn create_administer(principal: &str, changes: &[PrincipalChange]) -> Body {
    Body::Administer { principal: principal.to_owned(), changes: changes.to_vec() }
}

#[test]
fn each_transaction_needs_its_permission() {
    let (mut ledger, first) = Ledger::with_delegation();
    let transfer =
        Operation::Transfer { record: 0, offset: 0, target: 1, target_offset: 0, amount: 0 };
    let cases = [
        (NEW_KEY, create_put("c", "1")),
        (EXECUTOR, create_put("c", "1")),
        (ADMINISTRATOR, create_put("c", "1")),
        (OTHER_OWNER, create_put("other", "1")),
        (OTHER_OWNER, create_write(&["other/a", "c"], &[transfer])),
        (OTHER_OWNER, Body::Delegate(create_delegate("name", &["other/a", "otherwise"]))),
        (OTHER_OWNER, Body::Revoke(vec![first.number])),
        (OTHER_OWNER, Body::Extend(vec![(first.number, Height(1))])),
        (OTHER_OWNER, Body::Close(vec![first.number])),
        (OTHER_OWNER, Body::CloseSlots { delegation: first.number, slots: 1 }),
        (OWNER, create_register("name", 1)),
        (OWNER, ledger.create_commit(first.lease, vec![])),
        (SECOND_EXECUTOR, ledger.create_commit(first.lease, vec![])),
        (OWNER, create_administer("owner", &[PrincipalChange::Grant(Permission::Execute)])),
        (OWNER, Body::Cordon { executor: "first".to_owned(), is_cordoned: true }),
    ];
    for (signer, body) in cases {
        assert_matches!(ledger.submit_batch(signer, body), Err(Error::Unauthorized(_)));
    }
    let Ok(Effect::Resumed(results)) = ledger.submit(OTHER_OWNER, create_resume(&[first.number]))
    else {
        panic!()
    };
    assert_matches!(&results[..], [Err(Error::Unauthorized(_))]);
}

#[test]
fn lease_cannot_commit_the_delegation_of_another_lease() {
    let (mut ledger, first) = Ledger::with_delegation();
    let other_lease = ledger.register_lease("second");
    let checkpoint = ledger.create_update(first.number, "1", None);
    let result = ledger.commit_checkpoint(other_lease, checkpoint);
    assert_eq!(result, Err(Error::StaleDelegation(first.number)));
}

#[test]
fn rotated_key_keeps_the_delegations_and_reaches_every_lease() {
    let (mut ledger, first) = Ledger::with_delegation();
    let rotation = [PrincipalChange::AddKey(NEW_KEY), PrincipalChange::RemoveKey(OWNER)];
    ledger.submit(ADMINISTRATOR, create_administer("owner", &rotation)).unwrap();
    let expected = LeaseEvent::OwnerKeys { owner: OWNER_ID, keys: vec![NEW_KEY] };
    assert_eq!(ledger.get_events(first.lease), [expected]);
    assert_matches!(ledger.submit(OWNER, create_put("c", "1")), Err(Error::Unauthorized(_)));
    ledger.submit_batch(NEW_KEY, Body::Revoke(vec![first.number])).unwrap();
    assert_eq!(ledger.answer_query(Query::Principals(Some(OWNER))), Answer::Principals(vec![]));
    assert_matches!(
        ledger.answer_query(Query::Principals(Some(NEW_KEY))),
        Answer::Principals(principals) if principals[0].id == OWNER_ID
    );
}

#[test]
fn withdrawn_prefix_can_be_handed_back_but_not_kept() {
    let (mut ledger, first) = Ledger::with_delegation();
    let changes = [
        PrincipalChange::Withdraw(Permission::Write(String::new())),
        PrincipalChange::Grant(Permission::Write("a".to_owned())),
    ];
    ledger.submit(ADMINISTRATOR, create_administer("owner", &changes)).unwrap();
    let extend = Body::Extend(vec![(first.number, Height(99_999))]);
    assert_matches!(ledger.submit_batch(OWNER, extend), Err(Error::Unauthorized(_)));
    ledger.submit_batch(OWNER, Body::Revoke(vec![first.number])).unwrap();
    ledger.commit_value(first, "1", Some(Ending::Revoked));
    assert_matches!(ledger.resume_delegation(first.number), Err(Error::Unauthorized(_)));
    ledger.submit_batch(OWNER, Body::Close(vec![first.number])).unwrap();
}

#[test]
fn administer_is_atomic_and_keeps_an_administrator() {
    use PrincipalChange::{AddKey, Grant, RemoveKey, Withdraw};
    let mut ledger = Ledger::new();
    let cases = [
        (create_administer("new", &[AddKey(NEW_KEY), AddKey(OWNER)]), "belongs to principal"),
        (create_administer("mistyped", &[RemoveKey(OWNER)]), "does not exist"),
        (create_administer("owner", &[Withdraw(Permission::Execute)]), "does not exist"),
        (create_administer("administrator", &[RemoveKey(ADMINISTRATOR)]), "no administrator"),
    ];
    for (body, cause) in cases {
        let result = ledger.submit(ADMINISTRATOR, body);
        assert_matches!(result, Err(error) if error.to_string().contains(cause));
    }
    let create = create_administer("new", &[AddKey(NEW_KEY), Grant(Permission::Administer)]);
    ledger.submit(ADMINISTRATOR, create).unwrap();
    assert_eq!(ledger.state.find_principal(&NEW_KEY), Some(PrincipalId(4)));
    ledger
        .submit(NEW_KEY, create_administer("administrator", &[RemoveKey(ADMINISTRATOR)]))
        .unwrap();
}
