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
    let parts = [0, 1].map(|index| {
        match ledger.answer_query(Query::ModulePart { owner: OWNER_ID, hash, index }) {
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
