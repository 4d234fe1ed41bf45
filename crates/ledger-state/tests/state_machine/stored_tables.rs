//! The names, outcomes and summaries of ended matches, which are in the record store.

use leasehold_ledger_state::{State, StoreId, create_memory_store, receive_transfer};

use crate::fixture::*;
use crate::history::{create_request_with_fee, finish_request, restore_backup};

fn finish_matches(ledger: &mut Ledger, numbers: std::ops::Range<u32>) {
    for number in numbers {
        finish_request(ledger, OWNER, create_request_with_fee(&format!("match/{number}")));
    }
}

/// Passes `state` through a backup, and then through a transfer and its restart point.
fn copy_state(state: &State) -> State {
    let (mut backup, mut transfer, mut rows) = (Vec::new(), Vec::new(), Vec::new());
    state.write_snapshot(&mut backup).unwrap();
    assert_eq!(State::read_snapshot(&backup[..]).unwrap().get_hash(), state.get_hash());
    state.clone().write_transfer(&mut transfer).unwrap();
    let store = receive_transfer(&transfer[..], &mut rows, StoreId(1), &mut create_memory_store);
    let copy = State::read_rows(&rows[..], |_| store).unwrap();
    assert_eq!(copy.get_hash(), state.get_hash());
    copy
}

/// Bug 304. A restart point has every table that is in memory.
#[test]
fn ended_matches_take_no_memory() {
    let mut ledger = Ledger::new();
    let mut measure_rows_after = |numbers| {
        ledger.register_lease("first");
        finish_matches(&mut ledger, numbers);
        ledger.expire_lease(ledger.healthy_leases[0]);
        ledger.skip_blocks(2 * RECEIPT_RETENTION_BLOCKS);
        ledger.state.merge_changes().unwrap();
        let mut rows = Vec::new();
        ledger.state.write_rows(StoreId(1), &mut rows).unwrap();
        rows.len()
    };
    let (first_bytes, later_bytes) = (measure_rows_after(0..1), measure_rows_after(1..200));
    assert!(later_bytes < first_bytes + 100, "{first_bytes} and then {later_bytes} bytes");
    assert_eq!((ledger.list_outcomes().len(), ledger.state.get_key_count()), (200, 2));
}

#[test]
fn retention_keeps_its_remaining_time_across_restores_and_copies() {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    finish_matches(&mut ledger, 0..70);
    let last_end_height = ledger.get_height();
    let mut elapsed_blocks = 0;
    for generation in [1, 2] {
        ledger = restore_backup(&copy_state(&ledger.state), generation);
        finish_matches(&mut ledger, 100 * generation..100 * generation + 1);
        elapsed_blocks += ledger.get_height().0 % 1_000_000_000;
    }
    assert!(last_end_height < Height(1000) && elapsed_blocks == 6);
    ledger.state = copy_state(&ledger.state);
    ledger.skip_blocks(OUTCOME_RETENTION_BLOCKS - elapsed_blocks - 1);
    let list_names = |ledger: &Ledger| {
        Vec::from_iter(ledger.list_outcomes().into_iter().map(|entry| entry.name))
    };
    assert_eq!(list_names(&ledger), ["match/69", "match/100", "match/200"]);
    ledger.state = copy_state(&ledger.state);
    ledger.skip_blocks(1);
    assert_eq!(list_names(&ledger), ["match/100", "match/200"]);
    assert!(!ledger.state.has_name(OWNER_ID, "match/69"));
    ledger.skip_blocks(elapsed_blocks);
    assert_usage(&ledger.state);

    // The 72 used names take two runs of their task.
    ledger.submit(OWNER, Body::RetireNames { prefix: "match/".to_owned() }).unwrap();
    let entry_count: usize =
        copy_state(&ledger.state).iterate_record_pages().map(|page| page.len()).sum();
    assert_eq!(ledger.state.get_key_count(), entry_count, "a stored table is not empty");
}
