//! Remainders whose target is temporary itself, or is no longer writable by their owner.

use crate::credits::*;
use crate::fixture::*;
use crate::keys::{Match, create_addition};

/// Holds the temporary record `pool`, whose remainder goes to `target`.
fn start_match(ledger: &mut Ledger, pool: &str, target: &str, fee: u64) -> Match {
    let remainders = vec![Remainder { prefix: pool.to_owned(), target: target.to_owned() }];
    let request = Delegate {
        prefixes: KeyList::new([pool]).unwrap(),
        temporary: TemporaryRecords { prefixes: vec![pool.to_owned()], remainders },
        ..create_match(pool, fee)
    };
    let assignment = ledger.submit_delegate(request).unwrap();
    ledger.advance_blocks(1);
    Match::load(ledger, assignment)
}

#[test]
fn credit_reaches_the_end_of_a_chain_of_remainders() {
    for (length, expected_at_once) in [(2, 10), (8, 10), (20, 0)] {
        let mut ledger = create_ledger();
        let keys = Vec::from_iter((0..=length).map(|index| format!("{index}/pool")));
        let games =
            Vec::from_iter(keys.windows(2).map(|it| start_match(&mut ledger, &it[0], &it[1], 0)));
        pay_credit(&mut ledger, &keys[0], 10);
        assert_eq!(read_balance(&ledger, &keys[length]), (expected_at_once, 0));
        games.into_iter().for_each(|mut game| game.commit(&mut ledger, create_finish("")));
        assert_eq!(read_balance(&ledger, &keys[length]), (10, 0), "length = {length}");
    }
}

#[test]
fn credit_into_a_cycle_of_remainders_is_kept() {
    let mut ledger = create_ledger();
    let games = [("x", "y"), ("y", "x")].map(|(pool, to)| start_match(&mut ledger, pool, to, 0));
    pay_credit(&mut ledger, "x", 10);
    games.into_iter().for_each(|mut game| game.commit(&mut ledger, create_finish("")));
    assert_eq!(["x", "y"].map(|key| read_balance(&ledger, key)), [(10, 0), (0, 0)]);
}

fn withdraw_house(ledger: &mut Ledger) {
    let grant_prefix = |prefix: &str| PrincipalChange::Grant(Permission::Write(prefix.to_owned()));
    let withdrawal = PrincipalChange::Withdraw(Permission::Write(String::new()));
    let changes = vec![grant_prefix("pool"), grant_prefix("bank"), withdrawal];
    ledger.submit(ADMINISTRATOR, Body::Administer { principal: "owner".into(), changes }).unwrap();
}

#[test]
fn refund_through_a_remainder_needs_the_permission_for_its_target_when_it_is_declared() {
    let mut ledger = create_ledger();
    let Assignment { number, lease, .. } = start_match(&mut ledger, "pool", "house", 0).assignment;
    let create_join = |key, delta| {
        Body::AddKeys(AddKeys {
            operations: encode_operations(&[Operation::Add { record: 0, offset: 0, delta }]),
            refunds: encode_operations(&[create_credit(0, "pool", delta as u64)]),
            ..create_addition(number, &[key])
        })
    };
    ledger.submit(OWNER, create_join("bank/before", 3)).unwrap();
    withdraw_house(&mut ledger);
    assert_matches!(
        ledger.submit(OWNER, create_join("bank/after", 50)),
        Err(Error::Unauthorized(_))
    );
    revert_delegations(&mut ledger, lease);
    ledger.submit_batch(OWNER, Body::Close(vec![number])).unwrap();
    assert_eq!(read_balance(&ledger, "house"), (3, 0));
}

#[test]
fn remainder_stays_in_its_source_after_the_withdrawal_of_its_target() {
    let mut ledger = create_ledger();
    let mut game = start_match(&mut ledger, "pool", "house", 10);
    withdraw_house(&mut ledger);

    let credit = [create_credit(0, "pool", 3)];
    assert_matches!(
        ledger.submit(OWNER, create_write(&["bank"], &credit)),
        Err(Error::Unauthorized(_))
    );
    game.apply_operations(&[credit[0], create_credit(0, "house", 2)], Some(b"")).unwrap();
    let ending = game.machine.get_ending().cloned();
    game.commit(&mut ledger, ending);
    assert_eq!(["pool", "house"].map(|key| read_balance(&ledger, key)), [(10, 0), (0, 0)]);
}
