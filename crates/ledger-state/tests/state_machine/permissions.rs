//! Principals, roles and key rotation.

use leasehold_protocol::limits::MAX_DURATION_BLOCKS;

use crate::fixture::*;

const NEW_KEY: PublicKey = PublicKey([9; 32]);

pub fn create_administer(principal: &str, changes: &[PrincipalChange]) -> Body {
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
    let result = ledger.submit(OTHER_OWNER, create_resume(&[first.number]));
    assert_matches!(result, Err(Error::Unauthorized(_)));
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
    let expected = LeaseEvent::OwnerKeys {
        owner: OWNER_ID,
        keys: vec![NEW_KEY],
        write_prefixes: vec![String::new()],
    };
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
fn duration_has_a_maximum_that_extend_cannot_pass() {
    let (mut ledger, first) = Ledger::with_delegation();
    let create_request =
        |duration_blocks| Delegate { duration_blocks, ..create_delegate("c", &["c"]) };
    for duration_blocks in [MAX_DURATION_BLOCKS + 1, u64::MAX] {
        let result = ledger.submit_delegate(create_request(duration_blocks));
        assert_matches!(result, Err(error) if error.to_string().contains("extend it later"));
    }
    ledger.submit_delegate(create_request(MAX_DURATION_BLOCKS)).unwrap();
    let mut extend = |duration_blocks| {
        let end_height = (ledger.get_height() + 1).saturating_add(duration_blocks);
        ledger.submit_batch(OWNER, Body::Extend(vec![(first.number, end_height)]))
    };
    assert_matches!(extend(MAX_DURATION_BLOCKS + 1), Err(Error::TooLarge { .. }));
    assert_matches!(extend(u64::MAX), Err(Error::TooLarge { .. }));
    extend(MAX_DURATION_BLOCKS).unwrap();
}

#[test]
fn transfer_between_overlapping_integers_is_refused() {
    let (mut ledger, _) = Ledger::with_delegation();
    let operations = [
        Operation::Put { record: 0, value: &[1; 16] },
        Operation::Transfer { record: 0, offset: 0, target: 0, target_offset: 4, amount: 1 },
    ];
    let request =
        Delegate { operations: encode_operations(&operations), ..create_delegate("c", &["c"]) };
    for body in [create_write(&["c"], &operations), Body::Delegate(request)] {
        assert_matches!(
            ledger.submit(OWNER, body),
            Err(Error::OperationFailed { cause: OperationFailure::Overlap { .. }, .. })
        );
    }
}

/// Creates an executor's principal, whose key is `key_byte` repeated.
fn create_executor(ledger: &mut Ledger, name: &str, key_byte: u8) -> PublicKey {
    let key = PublicKey([key_byte; 32]);
    let changes = [PrincipalChange::AddKey(key), PrincipalChange::Grant(Permission::Execute)];
    ledger.submit(ADMINISTRATOR, create_administer(name, &changes)).unwrap();
    key
}

fn may_register(ledger: &mut Ledger, key: PublicKey, name: &str) -> bool {
    match ledger.submit(key, create_register(name, 1)) {
        Ok(Effect::Registered { lease, .. }) => ledger.expire_lease(lease),
        Err(Error::Unauthorized(_)) => return false,
        result => panic!("expected a lease or Unauthorized, not {result:?}"),
    }
    true
}

#[test]
fn executor_name_belongs_to_the_principal_that_it_is_derived_from() {
    let mut ledger = Ledger::new();
    let second = create_executor(&mut ledger, "host-b", 21);
    assert!(may_register(&mut ledger, second, "host-a-2"));
    let first = create_executor(&mut ledger, "host-a", 20);
    for name in ["host-a", "host-a-1", "host-a-2"] {
        assert!(!may_register(&mut ledger, second, name), "{name}");
        assert!(may_register(&mut ledger, first, name), "{name}");
    }
    let numbered = create_executor(&mut ledger, "host-a-2", 22);
    assert!(may_register(&mut ledger, first, "host-a-2"));
    assert!(may_register(&mut ledger, numbered, "host-a-2"));
    assert!(!may_register(&mut ledger, first, "host-a-2"));
}

#[test]
fn other_executor_name_belongs_to_its_first_principal_while_that_may_execute() {
    let mut ledger = Ledger::with_parameters(Parameters { max_leases: 1, ..Parameters::default() });
    let rival = create_executor(&mut ledger, "rival", 20);
    assert!(may_register(&mut ledger, EXECUTOR, "tokyo"));
    assert!(may_register(&mut ledger, SECOND_EXECUTOR, "tokyo"));
    // The table holds four names, so the rival's later ones replace its earlier ones.
    for index in 0..6 {
        assert!(may_register(&mut ledger, rival, &format!("spare{index}")));
    }
    assert!(!may_register(&mut ledger, rival, "tokyo"));
    assert!(!may_register(&mut ledger, EXECUTOR, "spare5"));
    assert!(may_register(&mut ledger, EXECUTOR, "spare0"));
    let withdrawal = create_administer("rival", &[PrincipalChange::Withdraw(Permission::Execute)]);
    ledger.submit(ADMINISTRATOR, withdrawal).unwrap();
    assert!(may_register(&mut ledger, EXECUTOR, "spare5"));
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

#[test]
fn lease_gets_one_event_for_all_changes_of_a_principal_in_a_block() {
    let (mut ledger, first) = Ledger::with_delegation();
    let added = [10, 11, 12].map(|byte| PublicKey([byte; 32]));
    let add_key = |key| {
        let changes = vec![PrincipalChange::AddKey(key)];
        (ADMINISTRATOR, Body::Administer { principal: "owner".to_owned(), changes })
    };
    ledger.submit_all(added.map(add_key).into());
    assert_matches!(
        &ledger.get_events(first.lease)[..],
        [LeaseEvent::OwnerKeys { keys, .. }] if keys[1..] == added
    );
}
