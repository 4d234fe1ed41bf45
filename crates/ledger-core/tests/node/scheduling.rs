//! Shares, fairness and admission control under overload.

use std::time::Duration;

use leasehold_ledger_core::{Class, Step};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{
    AddKeys, Backlog, Body, Demand, DemandBucket, Effect, KeyList, Operation, PerSize,
};

use crate::fixture::*;

fn flood_writes(node: &mut Node, principal: usize, count: u32) {
    (0..count).for_each(|_| node.submit_body(principal, create_write("flood", b"1")));
}

pub fn report_demand(node: &mut Node, urgent_writes: u64, round_writes: u64) {
    node.send_request(EXECUTOR, LedgerRequest::Demand(create_demand(urgent_writes, round_writes)));
}

fn create_demand(urgent_writes: u64, round_writes: u64) -> Demand {
    let small = Backlog {
        urgent_milliwrites: urgent_writes * 1000,
        periodic: vec![DemandBucket { weighted_age_ms: 5000, milliwrites: round_writes * 1000 }],
        min_write_count: 1,
        ..Backlog::default()
    };
    let backlogs = PerSize { small, ..PerSize::default() };
    Demand { backlogs, round_milliwrites: round_writes * 1000, ..Demand::default() }
}

fn take_credit(node: &mut Node) -> u32 {
    let credits = node.take_responses(EXECUTOR).into_iter().map(|response| match response {
        LedgerResponse::WriteCredit(credit) => credit.write_count,
        _ => 0,
    });
    credits.sum()
}

#[test]
fn serves_another_principal_in_the_next_block_during_a_flood() {
    let mut node = Node::start_leading();
    flood_writes(&mut node, ALICE, 3 * BLOCK_WRITES);
    assert_eq!(node.take_kinds(ALICE), ["overloaded"; BLOCK_WRITES as usize]);
    flood_writes(&mut node, BOB, 10);
    assert_eq!(node.run_block().write_count, BLOCK_WRITES);
    assert_eq!(node.take_kinds(BOB), ["receipt"; 10]);
}

#[test]
fn gives_each_saturated_class_its_share_and_the_surplus_in_table_order() {
    let mut node = Node::start_leading();
    node.register_lease();
    report_demand(&mut node, 0, 1000);
    flood_writes(&mut node, BOB, BLOCK_WRITES);
    (0..BLOCK_WRITES)
        .for_each(|index| node.submit_body(ALICE, create_delegate(&index.to_string())));
    node.open_block();
    assert_eq!(take_credit(&mut node), 30);
    // The executor does not use its credit, so it goes to the queues as surplus.
    let class_writes = node.run_block().class_writes;
    assert_eq!(
        [Class::Delegate, Class::Direct].map(|class| class_writes[class as usize]),
        [85, 15]
    );
}

#[test]
fn credits_the_writes_that_failing_transactions_do_not_use() {
    let mut node = Node::start_leading();
    node.register_lease();
    report_demand(&mut node, 0, 1000);
    let guard = Operation::ExpectValue { record: 0, value: b"absent" };
    (0..2 * BLOCK_WRITES).for_each(|_| node.submit_body(ALICE, create_body("a", &[guard])));
    flood_writes(&mut node, BOB, 5);
    node.open_block();
    assert_eq!(take_credit(&mut node), BLOCK_WRITES - 5);
    assert_eq!(node.run_block().write_count, 5);
    assert_eq!(node.take_kinds(ALICE), ["operation_failed"; BLOCK_WRITES as usize / 2]);
}

#[test]
fn fills_blocks_while_commits_miss_their_seal_and_then_drains_the_queue() {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    let mut run_block = |is_late: bool| {
        report_demand(&mut node, 0, 1000);
        node.open_block();
        let credit = take_credit(&mut node);
        let send_commits =
            |node: &mut Node| (0..credit).for_each(|_| node.send_commit(lease, false));
        if !is_late {
            send_commits(&mut node);
        }
        let write_count = node.run_block().write_count;
        let backlog_writes = node.sequencer.get_queued_writes()[Class::Periodic];
        if is_late {
            send_commits(&mut node);
        }
        (write_count, backlog_writes)
    };
    let late_blocks = [true; 20].map(&mut run_block);
    assert_eq!(late_blocks[8..], [(BLOCK_WRITES, 0); 12]);
    let timely_blocks = [false; 25].map(&mut run_block);
    let is_full = |&(used, backlog): &(u32, u32)| used == BLOCK_WRITES && backlog <= BLOCK_WRITES;
    assert!(timely_blocks.iter().all(is_full), "{timely_blocks:?}");
    assert_eq!(timely_blocks[24].1, 0);
}

/// Returns the credit and the interval of the last of 20 blocks, whose commits take `time_per_write`.
fn run_slow_blocks(round_writes: u64, time_per_write: Duration) -> (u32, Duration) {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    let mut run_block = |_| {
        let start_time = node.now;
        let demand =
            Demand { height: node.get_view().get_height(), ..create_demand(0, round_writes) };
        node.send_request(EXECUTOR, LedgerRequest::Demand(demand));
        node.open_block();
        let credit = take_credit(&mut node);
        (0..credit).for_each(|_| node.send_commit(lease, false));
        while node.proposal.is_none() {
            let queued_writes = node.sequencer.get_queued_writes()[Class::Periodic];
            node.fire_timer();
            let remaining_writes = node.sequencer.get_queued_writes()[Class::Periodic];
            node.now += time_per_write * (queued_writes - remaining_writes);
        }
        node.run_block();
        (credit, node.now - start_time)
    };
    std::array::from_fn::<_, 20, _>(&mut run_block)[19]
}

#[test]
fn credits_only_what_it_can_execute_in_time_unless_a_round_takes_several_blocks() {
    let [fast, slow, slowest] = [1000, 4500, 20_000].map(Duration::from_micros);
    assert_eq!(run_slow_blocks(100, fast), (BLOCK_WRITES, BLOCK_TIME));
    let (credit, interval) = run_slow_blocks(100, slow);
    assert!((70..80).contains(&credit) && interval == BLOCK_TIME, "{credit} in {interval:?}");
    assert_eq!(run_slow_blocks(100, slowest).0, 67);
    assert_eq!(run_slow_blocks(200, slow).0, BLOCK_WRITES);
}

#[test]
fn sends_credits_before_it_executes_late_commits() {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    (0..60).for_each(|_| node.send_commit(lease, false));
    node.open_block();
    let get_queued_writes = |node: &Node| node.sequencer.get_queued_writes()[Class::Periodic];
    assert_eq!(get_queued_writes(&node), 60);
    assert_eq!(node.sequencer.handle_timeout(node.now, 0), Some(Step::ApplyCommits));
    assert!((1..60).contains(&get_queued_writes(&node)));
    assert_eq!(node.run_block().transactions.len(), 60);
}

#[test]
fn postpones_the_seal_only_for_commits_that_are_slow_to_execute() {
    let get_step_at_seal_time = |step_duration: Duration| {
        let mut node = Node::start_leading();
        let lease = node.register_lease();
        let open_block = |node: &mut Node, commit_count: u32| {
            report_demand(node, 0, 1000);
            node.open_block();
            let seal_time = node.sequencer.get_deadline().unwrap();
            (0..commit_count).for_each(|_| node.send_commit(lease, false));
            seal_time
        };
        open_block(&mut node, 1);
        assert_eq!(node.sequencer.handle_timeout(node.now, 0), Some(Step::ApplyCommits));
        node.now += step_duration;
        node.run_block();
        let seal_time = open_block(&mut node, 50);
        node.sequencer.handle_timeout(seal_time, 0)
    };
    let steps = [1, 8].map(Duration::from_millis).map(get_step_at_seal_time);
    assert_eq!(steps, [Some(Step::Seal), Some(Step::ApplyCommits)]);
}

#[test]
fn accumulates_a_deficit_for_a_write_larger_than_its_share() {
    let mut node = Node::start_leading();
    node.register_lease();
    let mut operations = Vec::new();
    (0..3)
        .for_each(|record| Operation::Put { record, value: &[0; 65_536] }.encode(&mut operations));
    let keys = KeyList::new(["x", "y", "z"]).unwrap();
    node.submit_body(BOB, Body::Write { keys, operations: operations.into() });
    let direct_writes = [0, 1, 2, 3].map(|block| {
        for index in 0..BLOCK_WRITES {
            node.submit_body(ALICE, create_delegate(&format!("{block}/{index}")));
        }
        node.run_block().class_writes[Class::Direct as usize]
    });
    assert_eq!(direct_writes, [0, 0, 0, 49]);
}

#[test]
fn serves_urgent_checkpoints_before_new_delegations() {
    let mut node = Node::start_leading();
    node.register_lease();
    report_demand(&mut node, 500, 1000);
    (0..BLOCK_WRITES)
        .for_each(|index| node.submit_body(ALICE, create_delegate(&index.to_string())));
    node.open_block();
    assert_eq!(take_credit(&mut node), 90);
}

#[test]
fn serves_a_join_in_the_next_block_during_the_same_owners_burst_of_new_delegations() {
    let mut node = Node::start_leading();
    node.register_lease();
    node.submit_body(ALICE, create_delegate("running"));
    let result = node.run_block().effects.get_transactions()[0].receipt.result.clone();
    let Ok(Effect::Delegated { assignment, .. }) = result else { panic!("got {result:?}") };
    (0..2 * BLOCK_WRITES)
        .for_each(|index| node.submit_body(ALICE, create_delegate(&index.to_string())));
    let addition = AddKeys {
        delegation: assignment.number,
        keys: KeyList::new(["player"]).unwrap(),
        unlocked_keys: KeyList::default(),
        operations: Default::default(),
        refunds: Default::default(),
        request_id: String::new(),
    };
    node.submit_body(ALICE, Body::AddKeys(addition));
    let class_writes = node.run_block().class_writes;
    assert_eq!([Class::Join, Class::Delegate].map(|class| class_writes[class as usize]), [1, 99]);
}

#[test]
fn refuses_new_names_while_a_round_of_checkpoints_exceeds_the_limit() {
    let mut node = Node::start_leading();
    node.register_lease();
    node.submit_body(ALICE, create_delegate("old"));
    for (round_s, expected) in [(125, ["overloaded", "receipt"]), (110, ["receipt"; 2])] {
        report_demand(&mut node, 0, round_s * 250);
        node.run_block();
        node.take_responses(ALICE);
        node.submit_body(ALICE, create_delegate("new"));
        node.submit_body(ALICE, create_delegate("old"));
        node.run_block();
        assert_eq!(node.take_kinds(ALICE), expected);
    }
}
