//! The answer to `Query::Checkpoint` is exactly the last committed checkpoint.

use leasehold_ledger_state::Viewer;

use crate::credits::*;
use crate::fixture::*;
use crate::keys::{Match, create_addition};

#[test]
fn kept_state_omits_pending_additions_and_says_whether_a_replay_may_follow_them() {
    // `text` is too short for a balance, and `unit/pool` is absent.
    for target in [None, Some("pool"), Some("text"), Some("unit/pool")] {
        let mut ledger = create_ledger();
        ledger.submit(OWNER, create_put("text", "short")).unwrap();
        let prefixes = KeyList::new(["unit/"]).unwrap();
        let request = Delegate { prefixes, ..create_delegate("match", &["pool", "text"]) };
        let assignment = ledger.submit_delegate(request).unwrap();
        let machine = Match::load(&ledger, assignment).machine;
        let mut join = create_addition(assignment.number, &["seat"]);
        if let Some(target) = target {
            join.unlocked_keys = KeyList::new(["bank", target]).unwrap();
            join.operations = encode_operations(&[create_transfer(1, 2, 20)]);
        }
        ledger.submit(OWNER, Body::AddKeys(join)).unwrap();
        revert_delegations(&mut ledger, assignment.lease);
        let kept = ledger.find_checkpoint(assignment.number).unwrap();
        assert_eq!((&kept.keys, &*kept.records), (machine.get_keys(), machine.get_records()));
        assert_eq!((kept.addition_count, kept.allows_replay), (1, target.is_none()), "{target:?}");
    }
}

#[test]
fn checkpoint_says_whether_it_withholds_private_records() {
    let mut ledger = create_ledger();
    let private_prefixes = KeyList::new(["hand"]).unwrap();
    let request = Delegate { private_prefixes, ..create_delegate("match", &["hand"]) };
    let query = Query::Checkpoint(ledger.submit_delegate(request).unwrap().number);
    for (viewer, expected) in [(Viewer::Anonymous, true), (Viewer::Unrestricted, false)] {
        let answer = ledger.state.answer_viewer(&query, viewer);
        assert_matches!(answer, Ok(Answer::Checkpoint(Some(it))) if it.is_redacted == expected);
    }
}
