//! Pauses of the leader's process, and the expiry of leases by time.

use std::cell::Cell;
use std::time::Duration;

use leasehold_ledger_core::MAX_TURN_INTERVAL;
use leasehold_protocol::Time;

use crate::fixture::*;

const GAP: Duration = Duration::from_secs(2);

thread_local!(static CPU_TIME: Cell<Time> = const { Cell::new(Time::ZERO) });

/// Returns the height that expires a silent lease, if `delay_commit` runs in every block.
fn find_expiry_height(delay_commit: impl Fn(&mut Node)) -> u64 {
    let mut node = Node::start_leading();
    node.sequencer.set_cpu_clock(|| CPU_TIME.get());
    node.win_election();
    let lease = node.register_lease();
    while !node.get_view().state.has_lease_ended(lease) {
        node.seal_block();
        node.sequencer.record_turn(node.now);
        delay_commit(&mut node);
        node.sequencer.record_turn(node.now);
        node.commit_log();
    }
    node.get_view().get_height().0
}

#[test]
fn repeated_pauses_of_the_leader_expire_no_lease_before_its_height() {
    assert_eq!(find_expiry_height(|node| node.now += GAP), find_expiry_height(|_| {}));
}

#[test]
fn counts_the_time_in_which_the_leader_waits_or_executes() {
    let height_with_waits = find_expiry_height(|node| {
        let end_time = node.now + GAP;
        while node.now < end_time {
            node.now += MAX_TURN_INTERVAL;
            node.sequencer.record_turn(node.now);
        }
    });
    let height_with_execution = find_expiry_height(|node| {
        node.now += GAP;
        CPU_TIME.set(CPU_TIME.get() + GAP);
    });
    assert_eq!(height_with_execution, height_with_waits);
    assert!(height_with_waits < 12, "the lease lasted until block {height_with_waits}");
}
