//! What blocks, receipts and errors show of private records.

use crate::credits::{create_credit, create_deposit, create_transfer, revert_delegations};
use crate::fixture::*;

const SECRET: &str = "other/hand/ace";

fn create_keys(key: &str) -> KeyList {
    KeyList::new([key]).unwrap()
}

/// The private record `SECRET` holds 777, and pays a refund. `other/bank` holds 100.
fn start_private_match() -> (Ledger, Assignment) {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    ledger.submit(OWNER, create_deposit("other/bank", 100)).unwrap();
    let request = Delegate {
        private_prefixes: create_keys("other/hand/"),
        operations: encode_operations(&[Operation::Add { record: 0, offset: 0, delta: 777 }]),
        refunds: encode_operations(&[create_credit(0, "other/bank", 0)]),
        ..create_delegate("private", &[SECRET])
    };
    let game = ledger.submit_delegate(request).unwrap();
    (ledger, game)
}

#[test]
fn hides_a_transaction_that_names_a_private_key_in_any_field() {
    let (mut ledger, _) = start_private_match();
    let public = ledger.delegate_keys("public", &["pool"]);
    let create_bodies = |key: &str| {
        let (keys, credits) = (create_keys(key), encode_operations(&[create_credit(0, key, 5)]));
        let remainders = vec![Remainder { prefix: "t/".into(), target: key.into() }];
        let temporary = TemporaryRecords { prefixes: vec!["t/".into()], remainders };
        let delegate = create_delegate("next", &["next"]);
        let delegates = [
            ("keys", Delegate { keys: keys.clone(), ..delegate.clone() }),
            ("prefixes", Delegate { prefixes: keys.clone(), ..delegate.clone() }),
            ("unlocked_keys", Delegate { unlocked_keys: keys.clone(), ..delegate.clone() }),
            ("operations", Delegate { operations: credits.clone(), ..delegate.clone() }),
            ("refunds", Delegate { refunds: credits.clone(), ..delegate.clone() }),
            ("remainders", Delegate { temporary, ..delegate }),
        ];
        let addition = AddKeys {
            delegation: public.number,
            keys: create_keys("next"),
            unlocked_keys: KeyList::default(),
            operations: Default::default(),
            refunds: Default::default(),
            request_id: String::new(),
        };
        let additions = [
            ("keys", AddKeys { keys: keys.clone(), ..addition.clone() }),
            ("unlocked_keys", AddKeys { unlocked_keys: keys, ..addition.clone() }),
            ("operations", AddKeys { operations: credits.clone(), ..addition.clone() }),
            ("refunds", AddKeys { refunds: credits.clone(), ..addition }),
        ];
        let ending = Ending::FinishedWithCredits { result: Default::default(), credits };
        let finish = ledger.create_update(public.number, "0", Some(ending));
        let mut bodies = vec![
            ("Write keys".to_owned(), create_put(key, "1")),
            ("Write credit".to_owned(), create_write(&["bank"], &[create_credit(0, key, 5)])),
            ("Commit credit".to_owned(), ledger.create_commit(public.lease, vec![finish])),
        ];
        for (field, request) in delegates {
            bodies.push((format!("Delegate {field}"), Body::Delegate(request.clone())));
            bodies.push((format!("DelegateBatch {field}"), Body::DelegateBatch(vec![request])));
        }
        bodies.extend(additions.map(|(field, it)| (format!("AddKeys {field}"), Body::AddKeys(it))));
        bodies
    };
    for (key, is_private) in [(SECRET, true), ("other/hand/absent", true), ("other/bank", false)] {
        let mut bodies = create_bodies(key);
        bodies.retain(|(_, it)| {
            ledger.get_effects().hides_transaction(it, Viewer::Anonymous) != is_private
        });
        assert_eq!(Vec::from_iter(bodies.into_iter().map(|(name, _)| name)), [""; 0], "{key}");
    }
}

/// Anyone who has a transaction's ID can query its receipt.
#[test]
fn hides_an_extension_whose_receipt_names_a_private_key() {
    let (mut ledger, game) = start_private_match();
    let changes = vec![
        PrincipalChange::Grant(Permission::Write("x/".into())),
        PrincipalChange::Withdraw(Permission::Write(String::new())),
    ];
    let withdrawal = Body::Administer { principal: "owner".into(), changes };
    let extension = Body::Extend(vec![(game.number, Height(20_000))]);
    let results = ledger.submit_all(vec![(ADMINISTRATOR, withdrawal), (OWNER, extension.clone())]);
    assert!(format!("{results:?}").contains(SECRET), "{results:?}");
    for body in [extension, create_resume(&[game.number])] {
        assert!(ledger.get_effects().hides_transaction(&body, Viewer::Anonymous));
    }
}

#[test]
fn refusal_of_a_prefix_names_no_private_key_under_it() {
    let (mut ledger, game) = start_private_match();
    let request =
        Delegate { prefixes: create_keys("other/h"), ..create_delegate("rival", &[""; 0]) };
    let expected = Error::Delegated { key: "other/h".into(), delegation: game.number };
    assert_eq!(ledger.submit(OTHER_OWNER, Body::Delegate(request.clone())), Err(expected));

    ledger.expire_lease(game.lease);
    let temporary = TemporaryRecords { prefixes: vec!["other/h".into()], remainders: Vec::new() };
    let body = Body::Delegate(Delegate { temporary, ..request });
    let result = ledger.submit(OTHER_OWNER, body.clone());
    assert_matches!(result, Err(Error::Unauthorized(text)) if !text.contains(SECRET));
    let result = ledger.submit(OWNER, body);
    assert_matches!(result, Err(Error::Invalid(text)) if text.contains("private") && !text.contains(SECRET));
}

/// The ledger tries such a request on a copy in which it has abandoned the delegation.
#[test]
fn refused_request_does_not_read_the_private_record_of_a_resumable_delegation() {
    let (mut ledger, game) = start_private_match();
    ledger.expire_lease(game.lease);
    let operations = [create_transfer(0, 1, u64::MAX)];
    let delegate = Delegate {
        prefixes: create_keys("other/next/"),
        operations: encode_operations(&operations),
        ..create_delegate("rival", &[SECRET, "other/bank"])
    };
    for body in [create_write(&[SECRET, "other/bank"], &operations), Body::Delegate(delegate)] {
        assert_matches!(ledger.submit(OTHER_OWNER, body), Err(Error::Unauthorized(_)));
    }
    assert_eq!(ledger.get_end(game.number).2, Continuation::Resumable);
}

#[test]
fn lock_of_a_resumable_private_record_is_refused_whether_or_not_it_exists() {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    let request = Delegate {
        prefixes: create_keys("other/hand/"),
        private_prefixes: create_keys("other/hand/"),
        ..create_delegate("private", &[SECRET])
    };
    let game = ledger.submit_delegate(request.clone()).unwrap();
    ledger.commit_value(game, "held", None);
    revert_delegations(&mut ledger, game.lease);
    for key in [SECRET, "other/hand/king"] {
        let by_prefix = Delegate {
            prefixes: create_keys(key),
            temporary: TemporaryRecords { prefixes: vec![key.into()], remainders: Vec::new() },
            ..create_delegate("rival", &[""; 0])
        };
        for rival in [by_prefix, create_delegate("rival", &[key])] {
            assert_matches!(
                ledger.submit(OTHER_OWNER, Body::Delegate(rival)),
                Err(Error::Unauthorized(_))
            );
        }
    }
    ledger.submit_delegate(Delegate { name: "again".into(), ..request }).unwrap();
}

#[test]
fn unlisted_records_are_private_until_the_outcome_as_those_under_a_private_prefix_are() {
    const KEYS: [&str; 4] = ["other/table", "other/hand", "other/added", "other/unit/1"];
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    KEYS.iter().for_each(|key| _ = ledger.submit(OWNER, create_deposit(key, 7)).unwrap());
    let request = Delegate {
        prefixes: create_keys("other/unit/"),
        public: Some(KeySet::from(KEYS[0]).into()),
        ..create_delegate("match", &KEYS[..2])
    };
    let game = ledger.submit_delegate(request.clone()).unwrap();
    let addition = crate::keys::create_addition(game.number, &[KEYS[2]]);
    ledger.submit(OWNER, Body::AddKeys(addition)).unwrap();
    assert!(ledger.get_effects().hides_transaction(&Body::Delegate(request), Viewer::Anonymous));
    let list_private = |ledger: &Ledger| {
        let query = Query::Records(KeyList::new(KEYS).unwrap());
        let answer = ledger.state.answer_viewer(&query, Viewer::Anonymous);
        let Ok(Answer::Records(records)) = answer else { panic!("{answer:?}") };
        Vec::from_iter(records.metadata.iter().map(|record| record.is_private))
    };
    assert_eq!(list_private(&ledger), [false, true, true, true]);

    revert_delegations(&mut ledger, game.lease);
    ledger.register_lease("second");
    let prefix_request =
        Delegate { prefixes: create_keys("other/unit/2"), ..create_delegate("b", &["other/b"]) };
    for request in [create_delegate("a", &[KEYS[2]]), prefix_request] {
        let result = ledger.submit(OTHER_OWNER, Body::Delegate(request));
        assert_matches!(result, Err(Error::Unauthorized(_)));
    }
    let successor = ledger.resume_delegation(game.number).unwrap();
    assert_eq!(list_private(&ledger), [false, true, true, true]);
    revert_delegations(&mut ledger, successor.lease);
    ledger.submit(OTHER_OWNER, create_put(KEYS[0], "taken")).unwrap();
    assert_eq!(list_private(&ledger), [false, true, true, true], "an abandonment withholds them");
    ledger.submit(OWNER, Body::Close(vec![successor.number])).unwrap();
    assert_eq!(list_private(&ledger), [false; 4]);
    assert!(!ledger.state.has_private_records());
}
