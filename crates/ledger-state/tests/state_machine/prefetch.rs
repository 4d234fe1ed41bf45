//! A block waits for no single read of the record store, and its results depend on no cache.

use leasehold_ledger_state::count_uncached_reads;

use crate::fixture::*;
use crate::history::{create_request_with_fee, finish_request};

#[test]
fn cleanup_after_a_day_is_prefetched() {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    ledger.checks_prefetching = true;
    for name in ["a", "b", "c"] {
        finish_request(&mut ledger, OWNER, create_request_with_fee(name));
    }
    ledger.healthy_leases.clear();
    ledger.skip_blocks(OUTCOME_RETENTION_BLOCKS - 8);
    let (state, old_count) = (ledger.state.to_uncached(), count_uncached_reads());
    (0..8).fold(state, |state, _| state.begin_block().finish(0).0);
    assert!(count_uncached_reads() >= old_count + 3 * 3, "the cleanup reads nothing");
    ledger.advance_blocks(8);
    assert_eq!(ledger.list_outcomes(), []);
}

#[test]
fn a_replay_can_load_the_keys_of_a_later_block() {
    let mut ledger = Ledger::new();
    ledger.submit_all(vec![(OWNER, create_put("key", "old"))]);
    let states = [(); 2].map(|()| ledger.state.to_uncached());
    ledger.advance_blocks(1);
    let signed = ledger.create_transaction(OWNER, create_put("key", "new"));
    let mut block = ledger.state.begin_block();
    block.apply_transaction(&signed).unwrap();
    states[1].prefetch_block(&block.finish(0).1);
    assert_eq!(states.map(|state| state.prefetch_reads(&state.list_reads([&signed]))), [1, 0]);
}
