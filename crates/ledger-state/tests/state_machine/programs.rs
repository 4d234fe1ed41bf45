//! Deployed programs.

use bytes::Bytes;
use leasehold_ledger_state::State;

use crate::fixture::*;
use crate::snapshots::write_snapshot;

const MODULE: &[u8] = include_bytes!("../../../program/examples/race.wasm");

#[test]
fn a_program_survives_a_snapshot_and_is_only_its_owners_until_no_match_needs_it() {
    let (mut ledger, hash) = (Ledger::new(), ProgramHash::compute(MODULE));
    let lease = ledger.register_lease("executor");
    ledger.submit(OWNER, Body::DeployProgram(Bytes::from_static(MODULE))).unwrap();
    let program = Some(create_program_terms(hash));
    let number = ledger
        .submit_delegate(Delegate { program, ..create_delegate("m", &["a"]) })
        .unwrap()
        .number;

    let mut ledger =
        Ledger::from_state(State::read_snapshot(&write_snapshot(&ledger.state)[..]).unwrap());
    let parts = [(0, 5), (5, u32::MAX), (limits::MODULE_PART_BYTES as u32, u32::MAX)];
    let parts = parts.map(|(offset, length)| {
        match ledger.answer_query(Query::ModulePart { owner: OWNER_ID, hash, offset, length }) {
            Answer::ModulePart(part) => part,
            answer => panic!("expected ModulePart, not {answer:?}"),
        }
    });
    assert_eq!(parts.concat(), MODULE);
    assert_eq!(ledger.answer_query(Query::Programs(OTHER_OWNER_ID)), Answer::Programs(Vec::new()));
    assert!(matches!(
        ledger.submit(OTHER_OWNER, Body::RemoveProgram(hash)),
        Err(Error::NotFound(_))
    ));

    // The lease expires, and the resumable delegation still needs its program.
    ledger.expire_lease(lease);
    assert!(matches!(ledger.submit(OWNER, Body::RemoveProgram(hash)), Err(Error::Invalid(_))));
    let lease = ledger.register_lease("executor");
    let successor = ledger.resume_delegation(number).unwrap().number;
    assert_eq!(ledger.find_info(successor).unwrap().terms.program, program);
    ledger.expire_lease(lease);
    ledger.submit_batch(OWNER, Body::Close(vec![successor])).unwrap();
    ledger.submit(OWNER, Body::RemoveProgram(hash)).unwrap();
    assert_eq!(ledger.answer_query(Query::Programs(OWNER_ID)), Answer::Programs(Vec::new()));
}

/// Returns a match whose program has failed, and the hash of a second program.
fn fail_match() -> (Ledger, DelegationNumber, ProgramHash) {
    let (mut ledger, corrected) = (Ledger::new(), [MODULE, &[0, 1, 0]].concat());
    ledger.register_lease("executor");
    for module in [MODULE, &corrected] {
        ledger.submit(OWNER, Body::DeployProgram(Bytes::copy_from_slice(module))).unwrap();
    }
    let program = Some(create_program_terms(ProgramHash::compute(MODULE)));
    let request = Delegate { program, reassigns: true, ..create_delegate("m", &["a"]) };
    let assignment = ledger.submit_delegate(request).unwrap();
    ledger.commit_value(assignment, "kept", Some(Ending::ProgramFailed("trap".to_owned())));
    (ledger, assignment.number, ProgramHash::compute(&corrected))
}

fn commit_upgrade_result(ledger: &mut Ledger, game: Assignment, number: u32, error: Option<&str>) {
    let upgrade = Some(UpgradeResult { number, error: error.map(str::to_owned) });
    let program_status = Some(Box::new(ProgramStatus { upgrade, ..Default::default() }));
    let checkpoint = Checkpoint { program_status, ..ledger.create_update(game.number, "1", None) };
    ledger.commit_checkpoint(game.lease, checkpoint).unwrap();
}

fn resume_with(
    ledger: &mut Ledger,
    number: DelegationNumber,
    program_change: ProgramChange,
) -> Result<Assignment, Error> {
    let (delegations, placement) = (vec![number], Placement::default());
    match ledger.submit(OWNER, Body::Resume { delegations, placement, program_change })? {
        Effect::Resumed(mut results) => results.remove(0),
        effect => panic!("expected Resumed, not {effect:?}"),
    }
}

#[test]
fn a_failed_match_is_not_reassigned_and_is_abandoned_with_its_message() {
    let (mut ledger, number, _) = fail_match();
    ledger.advance_blocks(3);
    assert_eq!(ledger.get_end(number), (false, EndReason::ProgramFailed, Continuation::Resumable));
    assert_eq!(ledger.find_info(number).unwrap().program_error.unwrap(), "trap");
    assert_eq!(ledger.list_outcomes(), []);
    ledger.skip_blocks(limits::RESUMABLE_BLOCKS);
    ledger.assert_only_outcome(
        number,
        Outcome::Abandoned(AbandonCause::ProgramFailed("trap".to_owned())),
    );
}

#[test]
fn program_error_stays_private_once_a_private_record_is_taken() {
    // `None` deletes the record instead of delegating it again.
    for (old_prefix, new_prefix) in [
        ("hand/", Some("hand/")),
        ("hand/", Some("hand/a")),
        ("hand/a", Some("hand/")),
        ("hand/", None),
    ] {
        let mut ledger = Ledger::new();
        ledger.register_lease("executor");
        ledger.submit(OWNER, Body::DeployProgram(Bytes::copy_from_slice(MODULE))).unwrap();
        let create_request = |name, prefix| Delegate {
            program: Some(create_program_terms(ProgramHash::compute(MODULE))),
            private_prefixes: KeyList::new([prefix]).unwrap(),
            ..create_delegate(name, &["hand/ace"])
        };
        let failed = ledger.submit_delegate(create_request("failed", old_prefix)).unwrap();
        ledger.commit_value(failed, "7", Some(Ending::ProgramFailed("ace is 7".to_owned())));
        let next = new_prefix
            .map(|prefix| ledger.submit_delegate(create_request("next", prefix)).unwrap());
        if next.is_none() {
            let mut operations = Vec::new();
            Operation::Delete { record: 0 }.encode(&mut operations);
            let keys = KeyList::new(["hand/ace"]).unwrap();
            ledger.submit(OWNER, Body::Write { keys, operations: operations.into() }).unwrap();
        }
        let shows_text = |ledger: &Ledger, signer: Option<PublicKey>| {
            let (valid_until_height, access) = (Height(u64::MAX), Access::Reader);
            let token = signer.map(|signer| Token {
                chain_id: CHAIN_ID,
                signer,
                valid_until_height,
                access,
            });
            let query = Query::Delegations { numbers: vec![failed.number], with_keys: false };
            let token = token.filter(|_| ledger.state.needs_viewer(&query));
            let viewer = ledger.state.find_viewer(token.as_ref());
            format!("{:?}", ledger.state.answer_viewer(&query, viewer)).contains("ace is 7")
        };
        let list_results = |ledger: &Ledger| {
            [None, Some(OTHER_OWNER), Some(OWNER)].map(|signer| shows_text(ledger, signer))
        };
        assert_eq!(list_results(&ledger), [false, false, true]);
        ledger.advance_blocks(limits::RESUMABLE_BLOCKS + 50);
        assert_eq!(ledger.answer_query(Query::Checkpoint(failed.number)), Answer::Checkpoint(None));
        assert_eq!(list_results(&ledger), [false, false, true], "the row is archived");
        if let Some(next) = next {
            ledger.commit_value(next, "8", Some(Ending::new_finish(b"", &[])));
        }
        assert_eq!(list_results(&ledger), [false, false, true], "no private prefix remains");
    }
}

#[test]
fn a_resume_replaces_the_program_and_its_fuel_or_says_why_it_cannot() {
    let (mut ledger, number, corrected) = fail_match();
    let max_fuel = Parameters::default().max_call_fuel;
    let change = ProgramChange { hash: Some(corrected), fuel_limit: Some(max_fuel) };
    for (refused, code) in [
        (ProgramChange { hash: Some(ProgramHash([0; 32])), ..change }, "not_found"),
        (ProgramChange { fuel_limit: Some(max_fuel + 1), ..change }, "too_large"),
        (ProgramChange { fuel_limit: Some(0), ..change }, "invalid"),
    ] {
        assert_eq!(resume_with(&mut ledger, number, refused).unwrap_err().get_code(), code);
    }
    let successor = resume_with(&mut ledger, number, change).unwrap();
    let info = ledger.find_info(successor.number).unwrap();
    let terms = ProgramTerms { fuel_limit: max_fuel, ..create_program_terms(corrected) };
    assert_eq!((info.terms.program, info.program_error), (Some(terms), None));

    assert_eq!(resume_with(&mut ledger, number, change), Ok(successor));
    let other = ProgramChange { fuel_limit: Some(1), ..change };
    assert!(matches!(resume_with(&mut ledger, number, other), Err(Error::NotResumable { .. })));
    let removal = Body::RemoveProgram(ProgramHash::compute(MODULE));
    assert_matches!(ledger.submit(OWNER, removal.clone()), Err(Error::Invalid(_)));
    commit_upgrade_result(&mut ledger, successor, 1, None);
    ledger.submit(OWNER, removal).unwrap();
    assert!(matches!(ledger.submit(OWNER, Body::RemoveProgram(corrected)), Err(Error::Invalid(_))));

    ledger.register_lease("other");
    let plain = ledger.delegate_keys("plain", &["b"]);
    ledger.expire_lease(plain.lease);
    assert!(matches!(resume_with(&mut ledger, plain.number, change), Err(Error::Invalid(_))));
}

#[test]
fn a_replacement_keeps_both_modules_and_the_locks_until_a_checkpoint_has_its_result() {
    let (mut ledger, number, new) = fail_match();
    let (old, game) = (ProgramHash::compute(MODULE), ledger.resume_delegation(number).unwrap());
    let replace = |ledger: &mut Ledger, signer, expected_hash, hash| {
        let body = Body::ReplaceProgram { delegations: vec![number], expected_hash, hash };
        ledger.submit_batch(signer, body).map_err(|error| error.get_code())
    };
    let report = |ledger: &mut Ledger, number, error: Option<&str>| {
        commit_upgrade_result(ledger, game, number, error);
        ledger.assert_record("a", "1", Some(game.number));
        let info = ledger.find_info(game.number).unwrap();
        (info.terms.program.unwrap().hash, info.terms.upgrade.previous, info.upgrade_error)
    };
    ledger.submit(OTHER_OWNER, Body::DeployProgram(Bytes::from_static(MODULE))).unwrap();
    assert_eq!(replace(&mut ledger, OTHER_OWNER, None, old), Err("unauthorized"));
    assert_eq!(replace(&mut ledger, OWNER, None, ProgramHash([0; 32])), Err("not_found"));
    assert_eq!(replace(&mut ledger, OWNER, Some(new), new), Err("invalid"));
    (0..2).for_each(|_| replace(&mut ledger, OWNER, Some(old), new).unwrap());
    assert_eq!(replace(&mut ledger, OWNER, None, old), Err("overloaded"));
    for hash in [old, new] {
        assert_matches!(ledger.submit(OWNER, Body::RemoveProgram(hash)), Err(Error::Invalid(_)));
    }
    assert_eq!(report(&mut ledger, 1, Some("trap")), (old, None, Some("trap".to_owned())));

    replace(&mut ledger, OWNER, Some(old), new).unwrap();
    assert_eq!(report(&mut ledger, 1, Some("trap")), (new, Some(old), None), "a repeated result");
    assert_eq!(report(&mut ledger, 2, None), (new, None, None));
    ledger.submit(OWNER, Body::RemoveProgram(old)).unwrap();
    ledger.commit_value(game, "2", create_finish(""));
    assert_eq!(replace(&mut ledger, OWNER, None, new), Err("stale_delegation"));
    ledger.submit(OWNER, Body::RemoveProgram(new)).unwrap();
}
