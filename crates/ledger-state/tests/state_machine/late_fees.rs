//! The balances of a match on its executor, with late fees and aliased keys.

use leasehold_machine::{Submission, Transition, Writer};

use crate::credits::*;
use crate::fixture::*;
use crate::keys::Match;
use crate::refunds::create_paid_join;

/// `pool` has 50, and a late fee of 10 that the executor has yet to load.
fn start_match() -> (Ledger, Match) {
    let mut ledger = create_ledger();
    let assignment = ledger.submit_delegate(create_match("pool", 50)).unwrap();
    let game = Match::load(&ledger, assignment);
    let join = create_paid_join(&game, (&["seat", "bank", "pool"], 1), &[(1, 2, 10)]);
    ledger.submit(OWNER, join).unwrap();
    (ledger, game)
}

fn start_successor(ledger: &mut Ledger, game: &Match) -> Match {
    revert_delegations(ledger, game.assignment.lease);
    let assignment = ledger.resume_delegation(game.assignment.number).unwrap();
    let mut successor = Match::load(ledger, assignment);
    successor.load_additions(ledger);
    successor
}

fn create_version_guard(game: &Match) -> Operation<'static> {
    Operation::ExpectVersion { record: 0, version: game.machine.take_snapshot().versions[0] }
}

#[test]
fn version_of_a_late_fee_does_not_match_on_a_successor() {
    let (mut ledger, mut game) = start_match();
    game.apply_operations(&[Operation::Add { record: 0, offset: 0, delta: 300 }], None).unwrap();
    game.load_additions(&ledger);
    assert_matches!(
        start_successor(&mut ledger, &game).apply_operations(&[create_version_guard(&game)], None),
        Err(Error::OperationFailed { cause: OperationFailure::VersionMismatch, .. })
    );
}

#[test]
fn transfer_between_two_ids_of_one_record_may_not_overlap() {
    let (_, mut game) = start_match();
    game.apply(&[("pool", Some("twelve bytes"))], &[]).unwrap();
    for record in [0, FIRST_NAMED_ID] {
        let target = FIRST_NAMED_ID + 1;
        let transfer =
            Operation::Transfer { record, offset: 0, target, target_offset: 4, amount: 1 };
        assert_matches!(
            game.apply_named(&["pool", "pool"], &[transfer], None),
            Err(Error::OperationFailed { cause: OperationFailure::Overlap { .. }, .. })
        );
    }
}

#[test]
fn only_a_guarded_transaction_overwrites_a_late_fee() {
    let put = Operation::Put { record: 0, value: &50_u64.to_le_bytes() };
    let delete = Operation::Delete { record: 0 };
    let create_debit = |amount: i64| Operation::Add { record: 0, offset: 0, delta: -amount };
    for (is_committed, is_reverted) in [(false, false), (true, false), (false, true), (true, true)]
    {
        let (mut ledger, mut game) = start_match();
        game.apply_operations(&[put], None).unwrap();
        game.load_additions(&ledger);
        if is_committed {
            game.commit(&mut ledger, None);
        }
        if is_reverted {
            game = start_successor(&mut ledger, &game);
        }
        for operations in [
            &[put][..],
            &[Operation::Delete { record: FIRST_NAMED_ID }],
            &[Operation::Patch { record: 0, offset: 0, bytes: &[50] }],
            &[create_debit(50), delete],
            &[put, Operation::ExpectValue { record: 0, value: &50_u64.to_le_bytes() }],
        ] {
            assert_matches!(
                game.apply_named(&["pool"], operations, None),
                Err(Error::OperationFailed { cause: OperationFailure::UnguardedOverwrite, .. })
            );
        }
        game.apply_operations(&[create_version_guard(&game), put], None).unwrap();
        game.apply_operations(&[create_debit(50), delete], None).unwrap();
    }
}

#[test]
fn program_overwrites_a_pool_without_a_guard() {
    let (ledger, mut game) = start_match();
    game.load_additions(&ledger);
    let operations = &encode_operations(&[Operation::Put { record: 0, value: &[1; 8] }]);
    for writer in [Writer::Timer, Writer::Call(game.machine.find_slot(0).unwrap())] {
        let (submission, transition) =
            (Submission { number: 1, operations, result: None }, &mut Transition::default());
        game.machine.apply_transaction(transition, writer, &submission, |_| Ok(())).unwrap();
    }
}

#[test]
fn late_fee_for_a_released_key_is_reported_as_joining() {
    let mut ledger = create_ledger();
    let assignment = ledger.delegate_keys("match", &["board", "pool"]);
    let mut game = Match::load(&ledger, assignment);
    game.apply(&[], &["pool"]).unwrap();
    let join = create_paid_join(&game, (&["seat", "bank", "pool"], 1), &[(1, 2, 10)]);
    ledger.submit(OWNER, join).unwrap();
    game.commit(&mut ledger, None);
    let expected = Some(CreditHold::Joining { delegation: assignment.number });
    assert_eq!(get_hold_reason(&ledger, "pool"), expected);
    ledger.delegate_keys("next", &["pool"]);
    assert_eq!(get_hold_reason(&ledger, "pool"), expected);
}

#[test]
fn payment_that_a_read_could_not_report_is_refused() {
    let (mut ledger, game) = start_match();
    let put = Operation::Put { record: 0, value: &[u8::MAX; 8] };
    ledger
        .submit(OWNER, create_write(&["mint"], &[put, create_credit(0, "pool", u64::MAX - 10)]))
        .unwrap();
    let join = create_paid_join(&game, (&["second", "bank", "pool"], 1), &[(1, 2, 1)]);
    for request in [join, create_write(&["bank"], &[create_credit(0, "pool", 1)])] {
        assert_matches!(ledger.submit(OWNER, request), Err(Error::Invalid(_)));
    }
    assert_eq!(read_balance(&ledger, "pool"), (50, u64::MAX));
}
