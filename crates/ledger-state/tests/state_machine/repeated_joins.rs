//! A repeated join succeeds only while the lock of its first run lasts.

use crate::credits::*;
use crate::fixture::*;
use crate::keys::{Match, create_addition};

#[test]
fn repeated_join_is_refused_once_another_has_taken_its_key() {
    for other_id in ["", "bob"] {
        let mut ledger = create_ledger();
        let assignment = ledger.delegate_keys("match", &["pool"]);
        let mut game = Match::load(&ledger, assignment);
        let submit_join = |ledger: &mut Ledger, id: &str| {
            let request = create_addition(assignment.number, &["seat"]);
            ledger.submit(OWNER, Body::AddKeys(AddKeys { request_id: id.to_owned(), ..request }))
        };
        let effect = submit_join(&mut ledger, "ann");
        game.load_additions(&ledger);
        game.commit(&mut ledger, None);
        let delegation = assignment.number;
        assert_eq!(effect, Ok(Effect::KeysAdded { delegation, addition_count: 1 }));
        let repeated = |addition_count| Ok(Effect::KeysAddedBefore { delegation, addition_count });
        assert_eq!(submit_join(&mut ledger, "ann"), repeated(1));

        game.apply(&[], &["seat"]).unwrap();
        game.commit(&mut ledger, None);
        submit_join(&mut ledger, other_id).unwrap();
        assert_matches!(submit_join(&mut ledger, "ann"), Err(Error::AlreadyAdded { .. }));
        game.load_additions(&ledger);
        game.commit(&mut ledger, None);
        assert_matches!(submit_join(&mut ledger, "ann"), Err(Error::AlreadyAdded { .. }));
        if !other_id.is_empty() {
            assert_eq!(submit_join(&mut ledger, other_id), repeated(2));
        }
    }
}
