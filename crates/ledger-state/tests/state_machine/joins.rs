//! Additions that pay: into a record that the match holds, once, and only if they are applied.

use crate::credits::*;
use crate::fixture::*;
use crate::keys::{Match, create_addition};

/// `ann` has paid 10 into `pool`. The match also holds `spare`, and owns `unit/`.
fn start_match() -> (Ledger, Match) {
    let mut ledger = create_ledger();
    let request = Delegate {
        keys: KeyList::new(["pool", "spare"]).unwrap(),
        prefixes: KeyList::new(["unit/"]).unwrap(),
        operations: encode_operations(&[create_transfer(2, 0, 10)]),
        ..create_match("pool", 10)
    };
    let assignment = ledger.submit_delegate(request).unwrap();
    let game = Match::load(&ledger, assignment);
    (ledger, game)
}

/// Adds `stake`. `bank` pays a fee of 3 into it, and one of 20 into `pool`.
fn create_join(game: &Match, pool: &str) -> AddKeys {
    AddKeys {
        unlocked_keys: KeyList::new(["bank", pool]).unwrap(),
        operations: encode_operations(&[create_transfer(1, 0, 3), create_transfer(1, 2, 20)]),
        refunds: encode_operations(&[create_credit(0, "bank", 3), create_credit(2, "bank", 20)]),
        ..create_addition(game.assignment.number, &["stake"])
    }
}

fn submit_join(ledger: &mut Ledger, request: &AddKeys) -> Result<Effect, Error> {
    ledger.submit(OWNER, Body::AddKeys(request.clone()))
}

fn read_balances(ledger: &Ledger) -> [(u64, u64); 4] {
    ["ann", "bank", "pool", "stake"].map(|key| read_balance(ledger, key))
}

fn get_status(ledger: &Ledger, game: &Match, addition: u32) -> AdditionStatus {
    let query = Query::Addition { delegation: game.assignment.origin, addition };
    let Answer::Addition(status) = ledger.answer_query(query) else { panic!() };
    status
}

fn abandon_match(ledger: &mut Ledger, game: &Match) {
    revert_delegations(ledger, game.assignment.lease);
    ledger.submit_batch(OWNER, Body::Close(vec![game.assignment.number])).unwrap();
}

#[test]
fn late_fee_is_held_until_a_checkpoint_includes_it_and_survives_a_revert() {
    let (mut ledger, mut game) = start_match();
    submit_join(&mut ledger, &create_join(&game, "pool")).unwrap();
    assert_eq!(read_balances(&ledger), [(90, 0), (77, 0), (10, 20), (3, 0)]);
    let delegation = game.assignment.number;
    assert_eq!(get_hold_reason(&ledger, "pool"), Some(CreditHold::Joining { delegation }));

    revert_delegations(&mut ledger, game.assignment.lease);
    let committed = ledger.find_checkpoint(delegation).unwrap();
    assert_eq!(*committed.records, *game.machine.get_records());
    let successor = ledger.resume_delegation(delegation).unwrap();
    assert_eq!(get_status(&ledger, &game, 1), AdditionStatus::Pending);
    game = Match::load(&ledger, successor);
    game.load_additions(&ledger);
    game.commit(&mut ledger, None);
    assert_eq!(read_balances(&ledger), [(90, 0), (77, 0), (30, 0), (3, 0)]);
    assert_eq!(get_status(&ledger, &game, 1), AdditionStatus::Applied);

    abandon_match(&mut ledger, &game);
    assert_eq!(read_balances(&ledger), [(100, 0), (100, 0), (0, 0), (0, 0)]);
}

#[test]
fn kept_state_omits_a_pending_late_fee_also_after_a_successor_or_the_outcome_settles_it() {
    for is_resumed in [true, false] {
        let (mut ledger, game) = start_match();
        submit_join(&mut ledger, &create_join(&game, "pool")).unwrap();
        let delegation = game.assignment.number;
        revert_delegations(&mut ledger, game.assignment.lease);
        if is_resumed {
            let assignment = ledger.resume_delegation(delegation).unwrap();
            let mut successor = Match::load(&ledger, assignment);
            successor.load_additions(&ledger);
            successor.commit(&mut ledger, None);
            let committed = ledger.find_checkpoint(assignment.number).unwrap();
            assert_eq!(*committed.records, *successor.machine.get_records());
            assert_ne!(*committed.records, *game.machine.get_records());
        } else {
            ledger.submit_batch(OWNER, Body::Close(vec![delegation])).unwrap();
        }
        let kept = ledger.find_checkpoint(delegation).unwrap();
        assert_eq!(*kept.records, *game.machine.get_records(), "is_resumed = {is_resumed}");
        assert!(!kept.allows_replay, "is_resumed = {is_resumed}");
    }
}

#[test]
fn late_fee_creates_its_pool_under_a_prefix_and_keeps_it_from_being_released() {
    let (mut ledger, mut game) = start_match();
    submit_join(&mut ledger, &create_join(&game, "unit/pool")).unwrap();
    let listing = Query::ListRecords { prefix: "unit/".to_owned(), after: None, limit: 9 };
    assert_matches!(
        ledger.answer_query(listing),
        Answer::Listing { records, .. } if records == ledger.read_records(&["unit/pool"])
    );
    let keys = KeyList::new(["second"]).unwrap();
    submit_join(&mut ledger, &AddKeys { keys, ..create_join(&game, "spare") }).unwrap();
    game.load_additions(&ledger);
    assert_matches!(game.apply(&[], &["spare"]), Err(Error::Invalid(_)));
    game.commit(&mut ledger, create_finish(""));
    let balances = ["bank", "unit/pool", "spare"].map(|key| read_balance(&ledger, key));
    assert_eq!(balances, [(54, 0), (20, 0), (20, 0)]);
}

#[test]
fn refund_of_a_join_needs_a_source_in_the_match() {
    let (mut ledger, game) = start_match();
    let error = submit_join(&mut ledger, &create_join(&game, "ann")).unwrap_err();
    assert_matches!(error, Error::Invalid(message) if message.contains("\"ann\""));
    ledger.delegate_keys("other", &["foreign"]);
    let request = AddKeys { refunds: Default::default(), ..create_join(&game, "foreign") };
    assert_matches!(submit_join(&mut ledger, &request), Err(Error::Delegated { .. }));
}

#[test]
fn join_that_the_end_precedes_is_refunded() {
    for is_finished in [true, false] {
        let (mut ledger, mut game) = start_match();
        submit_join(&mut ledger, &create_join(&game, "pool")).unwrap();
        match is_finished {
            true => game.commit(&mut ledger, create_finish("")),
            false => abandon_match(&mut ledger, &game),
        }
        let pool = if is_finished { 10 } else { 0 };
        assert_eq!(read_balances(&ledger), [(100 - pool, 0), (100, 0), (pool, 0), (0, 0)]);
        assert_eq!(get_status(&ledger, &game, 1), AdditionStatus::Returned(ReturnCause::Ended));
    }
}

#[test]
fn declined_join_is_refunded_once_and_may_be_repeated() {
    let obstacles = [(Some("short"), &[][..]), (None, &["spare"])];
    for (value, released) in obstacles {
        let (mut ledger, mut game) = start_match();
        game.apply(&[("spare", value)], released).unwrap();
        let request = create_join(&game, "spare");
        submit_join(&mut ledger, &request).unwrap();
        game.load_additions(&ledger);
        game.commit(&mut ledger, None);
        assert_eq!(read_balances(&ledger), [(90, 0), (100, 0), (10, 0), (0, 0)]);
        assert_eq!(read_balance(&ledger, "spare").1, 0);
        assert_eq!(ledger.read_record("stake").1, None);
        assert_eq!(get_status(&ledger, &game, 1), AdditionStatus::Returned(ReturnCause::Declined));

        if released.is_empty() {
            game.apply(&[("spare", None)], &[]).unwrap();
            submit_join(&mut ledger, &request).unwrap();
            game.load_additions(&ledger);
            game.commit(&mut ledger, None);
            assert_eq!(read_balance(&ledger, "bank"), (77, 0));
        }
        abandon_match(&mut ledger, &game);
        assert_eq!(read_balances(&ledger), [(100, 0), (100, 0), (0, 0), (0, 0)]);
    }
}

#[test]
fn repeated_purchase_is_charged_once() {
    let (mut ledger, mut game) = start_match();
    let purchase = AddKeys {
        unlocked_keys: KeyList::new(["bank", "shop"]).unwrap(),
        operations: encode_operations(&[create_transfer(1, 2, 30)]),
        ..create_addition(game.assignment.number, &["item"])
    };
    let (delegation, addition_count) = (game.assignment.number, 1);
    let effect = submit_join(&mut ledger, &purchase);
    assert_eq!(effect, Ok(Effect::KeysAdded { delegation, addition_count }));
    let effect = Effect::KeysAddedBefore { delegation, addition_count };
    assert_eq!(submit_join(&mut ledger, &purchase), Ok(effect.clone()));
    game.load_additions(&ledger);
    game.commit(&mut ledger, None);
    assert_eq!(submit_join(&mut ledger, &purchase), Ok(effect));
    game.apply(&[], &["item"]).unwrap();
    game.commit(&mut ledger, None);
    revert_delegations(&mut ledger, game.assignment.lease);
    let successor = ledger.resume_delegation(game.assignment.number).unwrap();
    game = Match::load(&ledger, successor);
    let retry = AddKeys { delegation: successor.number, ..purchase.clone() };
    assert_matches!(submit_join(&mut ledger, &retry), Err(Error::AlreadyAdded { key, .. }) if key == "item");
    assert_eq!(read_balance(&ledger, "shop"), (30, 0));

    let second = AddKeys { request_id: "second".to_owned(), ..purchase };
    submit_join(&mut ledger, &second).unwrap();
    let changed = AddKeys { keys: KeyList::new(["other"]).unwrap(), ..second.clone() };
    assert_matches!(submit_join(&mut ledger, &changed), Err(Error::NameConflict { .. }));
    game.commit(&mut ledger, create_finish(""));
    assert_matches!(submit_join(&mut ledger, &second), Err(Error::JoinRefunded { .. }));
    assert_eq!(read_balance(&ledger, "shop"), (60, 0));

    ledger.skip_blocks(2 * RESUMABLE_BLOCKS + OUTCOME_RETENTION_BLOCKS);
    let used_name_bytes = "pool".len() as u64 + 20;
    assert_eq!(ledger.state.get_quota(OWNER_ID).usage[UsageKind::Names], used_name_bytes);
}
