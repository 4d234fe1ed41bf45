//! Unchanged values are copied neither in a snapshot nor in a quota.

use leasehold_ledger_state::State;

use crate::fixture::*;
use crate::snapshots::write_snapshot;

const CYCLE_COUNT: usize = 15;

/// Returns a ledger, and the keys of records that fill a delegation.
fn create_records(record_count: usize, record_bytes: usize) -> (Ledger, Vec<String>) {
    let mut ledger = Ledger::new();
    let keys: Vec<_> = (0..record_count).map(|index| format!("key/{index}")).collect();
    let value = "x".repeat(record_bytes);
    for chunk in keys.chunks(500) {
        ledger.submit_all(chunk.iter().map(|key| (OWNER, create_put(key, &value))).collect());
    }
    ledger.register_lease("first");
    (ledger, keys)
}

fn end_unchanged(ledger: &mut Ledger, assignment: Assignment, ending: Option<Ending>) {
    let CommittedState { sequence, records, .. } =
        ledger.find_checkpoint(assignment.number).unwrap();
    let checkpoint = create_checkpoint(assignment.number, sequence, (&records, &records), ending);
    ledger.commit_checkpoint(assignment.lease, checkpoint).unwrap();
}

/// The state continues from each snapshot, so loading must restore the sharing too.
fn assert_flat_size(ledger: &mut Ledger, mut run_cycle: impl FnMut(&mut Ledger, usize)) {
    let mut sizes = Vec::new();
    for cycle in 0..CYCLE_COUNT {
        run_cycle(ledger, cycle);
        let snapshot = write_snapshot(&ledger.state);
        ledger.state = State::read_snapshot(&snapshot[..]).unwrap();
        sizes.push([snapshot.len() as u64, ledger.state.get_chain_quota().usage.get_total_bytes()]);
    }
    let [first, last] = [sizes[0], sizes[CYCLE_COUNT - 1]];
    assert!(last[0] < 2 * first[0] && last[1] < 2 * first[1], "{sizes:?}");
}

#[test]
fn revoking_and_resuming_copies_no_unchanged_value() {
    for (record_count, record_bytes) in [(8, 65_000), (1024, 500), (1024, 128)] {
        let (mut ledger, keys) = create_records(record_count, record_bytes);
        let mut assignment = ledger.submit_delegate(create_delegate("match", &keys)).unwrap();
        assert_flat_size(&mut ledger, |ledger, _| {
            ledger.submit_batch(OWNER, Body::Revoke(vec![assignment.number])).unwrap();
            end_unchanged(ledger, assignment, Some(Ending::Revoked));
            assignment = ledger.resume_delegation(assignment.number).unwrap();
        });
    }
}

#[test]
fn changing_one_value_copies_no_other() {
    let (mut ledger, keys) = create_records(64, 8000);
    let mut assignment = ledger.submit_delegate(create_delegate("match", &keys)).unwrap();
    assert_flat_size(&mut ledger, |ledger, cycle| {
        ledger.submit_batch(OWNER, Body::Revoke(vec![assignment.number])).unwrap();
        ledger.commit_value(assignment, &cycle.to_string(), Some(Ending::Revoked));
        assignment = ledger.resume_delegation(assignment.number).unwrap();
    });
}

#[test]
fn delegating_the_records_of_an_ended_delegation_copies_no_value() {
    for ending in [create_finish(""), Some(Ending::Moved)] {
        let (mut ledger, mut keys) = create_records(8, 65_000);
        assert_flat_size(&mut ledger, |ledger, cycle| {
            keys.rotate_left(1);
            let request = create_delegate(&format!("match-{cycle}"), &keys);
            let assignment = ledger.submit_delegate(request).unwrap();
            end_unchanged(ledger, assignment, ending.clone());
        });
        ledger.skip_blocks(RESUMABLE_BLOCKS + 1);
        ledger.assert_record("key/3", &"x".repeat(65_000), None);
        assert_usage(&ledger.state);
    }
}
