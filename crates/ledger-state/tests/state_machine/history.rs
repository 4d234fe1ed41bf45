//! What a client gets when the history has moved on without it: after a restore, and after its
//! outcomes or its name have left the retention.

use leasehold_ledger_state::State;

use crate::fixture::*;

pub fn restore_backup(backup: &State, generation: u32) -> Ledger {
    let mut state = backup.restore_as_chain(ChainId([generation as u8; 8]));
    state.start_generation(generation).unwrap();
    let mut ledger = Ledger::from_state(state);
    ledger.register_lease("restored");
    ledger
}

pub fn finish_request(ledger: &mut Ledger, owner: PublicKey, request: Delegate) {
    let effect = ledger.submit(owner, Body::Delegate(request));
    let Ok(Effect::Delegated { assignment, is_new: true }) = effect else { panic!("{effect:?}") };
    ledger.commit_value(assignment, "1", create_finish(""));
}

fn finish_match(ledger: &mut Ledger, owner: PublicKey, name: &str) {
    finish_request(ledger, owner, create_delegate(name, &["other/score"]));
}

pub fn create_request_with_fee(name: &str) -> Delegate {
    let operations = encode_operations(&[Operation::Add { record: 1, offset: 0, delta: 10 }]);
    Delegate { operations, ..create_delegate(name, &["other/score", "other/pool"]) }
}

fn list_names(
    ledger: &Ledger,
    owner: Option<PrincipalId>,
    after_cursor: impl Into<Option<u64>>,
) -> Result<Vec<String>, &'static str> {
    let query = Query::Outcomes { owner, after_cursor: after_cursor.into(), limit: 100 };
    match ledger.state.answer_query(&query).map_err(|error| error.get_code())? {
        Answer::Outcomes { entries, .. } => Ok(entries.into_iter().map(|it| it.name).collect()),
        answer => panic!("{answer:?}"),
    }
}

fn check_height(ledger: &Ledger, height: Height) -> Result<(), &'static str> {
    ledger.state.check_position(Counter::Height, height.0).map_err(|error| error.get_code())
}

#[test]
fn restored_chain_accepts_only_the_positions_of_its_own_history() {
    let mut original = Ledger::new();
    original.register_lease("first");
    finish_match(&mut original, OWNER, "shared");
    let backup = original.state.clone();
    finish_match(&mut original, OWNER, "lost");

    // The first two continue the same backup, and the third continues the second.
    let mut sibling = restore_backup(&backup, 1);
    finish_match(&mut sibling, OWNER, "sibling");
    let mut parent = restore_backup(&backup, 2);
    finish_match(&mut parent, OWNER, "parent");
    let parent_backup = parent.state.clone();
    finish_match(&mut parent, OWNER, "lost");
    let mut ledger = restore_backup(&parent_backup, 3);
    for name in ["a", "b", "c"] {
        finish_match(&mut ledger, OWNER, name);
    }

    for owner in [None, Some(OWNER_ID)] {
        assert_eq!(list_names(&ledger, owner, 0).unwrap(), ["shared", "parent", "a", "b", "c"]);
        assert_eq!(list_names(&ledger, owner, 1).unwrap(), ["parent", "a", "b", "c"]);
        let cursor = parent_backup.get_last_outcome_cursor();
        assert_eq!(list_names(&ledger, owner, cursor).unwrap(), ["a", "b", "c"]);
        for other in [&original, &sibling, &parent] {
            let cursor = other.state.get_last_outcome_cursor();
            assert_eq!(list_names(&ledger, owner, cursor), Err("chain_mismatch"));
            assert_eq!(check_height(&ledger, other.get_height()), Err("chain_mismatch"));
        }
        for cursor in [ledger.state.get_last_outcome_cursor() + 1, u64::MAX] {
            assert_eq!(list_names(&ledger, owner, cursor), Err("height_not_reached"));
        }
    }
    for state in [&backup, &parent_backup, &ledger.state] {
        assert_eq!(check_height(&ledger, state.get_height()), Ok(()));
    }
    assert_eq!(check_height(&ledger, ledger.get_height() + 1), Err("height_not_reached"));
    assert_matches!(parent_backup.clone().start_generation(2), Err(Error::Invalid(_)));
}

#[test]
fn restored_chain_repeats_no_version_and_no_delegation_number() {
    let write_and_delegate = |ledger: &mut Ledger, value| {
        ledger.submit(OWNER, create_put("item", value)).unwrap();
        let version = ledger.read_records(&["item"]).metadata[0].version.unwrap();
        (version, ledger.delegate_keys(value, &["score"]).number)
    };
    let mut original = Ledger::new();
    let backup = original.state.clone();
    original.register_lease("first");
    let (version, number) = write_and_delegate(&mut original, "ann");
    let mut ledger = restore_backup(&backup, 1);
    write_and_delegate(&mut ledger, "bob");

    let guard = create_write(&["item"], &[Operation::ExpectVersion { record: 0, version }]);
    assert_matches!(ledger.submit(OWNER, guard), Err(Error::OperationFailed { .. }));
    assert_eq!(ledger.find_info(number), None);
}

#[test]
fn restore_keeps_the_remaining_time_of_every_deadline() {
    let (mut original, first) = Ledger::with_delegation();
    let second = original.delegate_keys("second", &["c"]);
    finish_match(&mut original, OWNER, "finished");
    let get_remaining_blocks = |ledger: &Ledger| {
        ledger.find_info(first.number).unwrap().terms.end_height - ledger.get_height()
    };
    let mut ledger = restore_backup(&original.state, 1);
    assert_eq!(get_remaining_blocks(&ledger), get_remaining_blocks(&original) - 1);
    ledger.resume_delegation(first.number).unwrap();
    ledger.skip_blocks(RESUMABLE_BLOCKS - 2);
    assert_eq!(list_names(&ledger, None, 0).unwrap(), ["finished"]);
    assert_eq!(ledger.get_end(second.number).2, Continuation::Resumable);
    ledger.skip_blocks(1);
    assert_eq!(list_names(&ledger, None, 0).unwrap(), ["finished", "second"]);
}

#[test]
fn reader_gets_a_gap_exactly_if_one_of_its_outcomes_was_dropped() {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    finish_match(&mut ledger, OTHER_OWNER, "idle");
    finish_match(&mut ledger, OWNER, "a");
    finish_match(&mut ledger, OWNER, "b");
    ledger.skip_blocks(OUTCOME_RETENTION_BLOCKS);
    ledger.advance_blocks(1);
    finish_match(&mut ledger, OWNER, "c");
    finish_match(&mut ledger, OTHER_OWNER, "d");

    for (owner, last_dropped_cursor, expected) in [
        (Some(OTHER_OWNER_ID), 1, &["d"][..]),
        (Some(OWNER_ID), 3, &["c"]),
        (None, 3, &["c", "d"]),
        (Some(PrincipalId(0)), 0, &[]),
    ] {
        for cursor in 0..last_dropped_cursor {
            assert_eq!(list_names(&ledger, owner, cursor), Err("gap"), "{owner:?} {cursor}");
        }
        for cursor in (last_dropped_cursor..=3).map(Some).chain([None]) {
            assert_eq!(list_names(&ledger, owner, cursor).unwrap(), expected, "{cursor:?}");
        }
    }
}

#[test]
fn forgotten_name_never_charges_its_fee_again() {
    let count_bytes = |ledger: &Ledger| {
        let mut snapshot = Vec::new();
        ledger.state.write_snapshot(&mut snapshot).unwrap();
        snapshot.len()
    };
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    let names: Vec<_> = (0..200).map(|index| format!("season-1/{index:050}")).collect();
    for name in names.iter().map(String::as_str).chain(["season-10"]) {
        finish_request(&mut ledger, OWNER, create_request_with_fee(name));
    }
    finish_match(&mut ledger, OWNER, "without a fee");
    let late = ledger.delegate_keys("late fee", &["other/score"]);
    let last_checkpoint = ledger.create_update(late.number, "1", create_finish(""));
    let addition = AddKeys {
        request_id: String::new(),
        delegation: late.number,
        keys: KeyList::new(["late/pool"]).unwrap(),
        unlocked_keys: KeyList::default(),
        operations: encode_operations(&[Operation::Add { record: 0, offset: 0, delta: 10 }]),
        refunds: Default::default(),
    };
    ledger.submit(OWNER, Body::AddKeys(addition)).unwrap();
    ledger.commit_checkpoint(late.lease, last_checkpoint).unwrap();
    ledger.skip_blocks(OUTCOME_RETENTION_BLOCKS + 1);
    ledger.advance_blocks(1);
    let assert_refused = |ledger: &mut Ledger, name: &str, cause: &str| {
        let pool = ledger.read_record("other/pool");
        let result = ledger.submit(OWNER, Body::Delegate(create_request_with_fee(name)));
        assert_matches!(result, Err(Error::NameUsed { reason, .. }) if reason.contains(cause));
        assert_eq!(ledger.read_record("other/pool"), pool);
    };
    assert_refused(&mut ledger, &names[0], "has ended");
    assert_refused(&mut ledger, "late fee", "has ended");

    ledger.advance_blocks(1);
    let byte_count = count_bytes(&ledger);
    ledger.submit(OWNER, Body::RetireNames { prefix: "season-1/".to_owned() }).unwrap();
    assert!(count_bytes(&ledger) + names.len() * names[0].len() < byte_count);
    assert_refused(&mut ledger, &names[0], "retired");
    assert_refused(&mut ledger, "season-1/unused", "retired");
    assert_refused(&mut ledger, "season-10", "has ended");
    ledger.advance_blocks(1);
    finish_match(&mut ledger, OWNER, "without a fee");
    finish_request(&mut ledger, OWNER, create_request_with_fee("season-1"));
    finish_request(&mut ledger, OTHER_OWNER, create_request_with_fee(&names[0]));
    let all_names = Body::RetireNames { prefix: String::new() };
    assert_matches!(ledger.submit(OWNER, all_names), Err(Error::Invalid(_)));
}
