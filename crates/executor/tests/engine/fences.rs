//! Once an open has completed, no earlier holder of its slot writes again, on any successor.

use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::checkpoints::create_value;
use crate::client::*;
use crate::fixture::*;
use crate::standby::{PRIMARY, STANDBY, start_match};

fn create_holder_open(assignment: Assignment, holder_id: u64, rank: Option<HolderRank>) -> Open {
    Open {
        writer: Some(SlotClaim { rank, ..create_claim(holder_id, 1) }),
        ..create_open(assignment)
    }
}

/// Restarts the executor, and returns the successor of the reverted delegation.
fn revert_and_resume(fixture: &mut Fixture, assignment: Assignment) -> Assignment {
    fixture.restart_engine();
    fixture.run_blocks(30);
    let (placement, program_change) = Default::default();
    match fixture.submit(Body::Resume {
        delegations: vec![assignment.number],
        placement,
        program_change,
    }) {
        Ok(Effect::Resumed(mut results)) => results.remove(0).unwrap(),
        result => panic!("expected Resumed, not {result:?}"),
    }
}

/// Returns a delegation, and the rank of holder 1, which no checkpoint has.
fn start_first_holder() -> (Fixture, Assignment, HolderRank) {
    let mut fixture = Fixture::new();
    let delegate = Delegate { checkpoint_interval_ms: 60_000, ..create_delegate("m", 1) };
    let assignment = fixture.delegate_with(delegate);
    let opened = fixture.open_channel(create_open(assignment)).unwrap().1;
    (fixture, assignment, opened.writer.unwrap().rank)
}

#[test]
fn refuses_a_fenced_holder_on_the_successor() {
    for is_fenced_on_successor in [false, true] {
        let (mut fixture, mut assignment, rank) = start_first_holder();
        if is_fenced_on_successor {
            assignment = revert_and_resume(&mut fixture, assignment);
        }
        fixture.open_with_fence(create_holder_open(assignment, 2, None)).unwrap();
        let successor = revert_and_resume(&mut fixture, assignment);
        let result = fixture.open_channel(create_holder_open(successor, 1, Some(rank)));
        assert_eq!(result.err(), Some(Error::Displaced));
    }
}

#[test]
fn keeps_the_slot_occupied_until_a_lost_fence_has_committed() {
    let (mut fixture, assignment, _) = start_first_holder();
    fixture.holds_commits = true;
    let connection = fixture.start_fencing_open(create_holder_open(assignment, 2, None));
    fixture.run_blocks(5);
    assert_eq!(fixture.receive_responses(connection), []);
    let (other, responses) = fixture.send_open(create_holder_open(assignment, 3, None), true);
    assert!(matches!(parse_opened(other, &responses), Some(Err(Error::Unavailable(_)))));
    fixture.holds_commits = false;
    fixture.run_blocks(6);
    assert_eq!(fixture.await_opened(connection).unwrap().1.writer.unwrap().epoch, 1);
    assert_eq!(fixture.engine.get_status(fixture.now).counters.failed_checkpoints, 0);
}

#[test]
fn completes_a_waiting_open_before_the_next_one_fences_it() {
    let (mut fixture, assignment, _) = start_first_holder();
    let connections = [2, 3].map(|holder_id| {
        fixture.start_fencing_open(create_holder_open(assignment, holder_id, None))
    });
    fixture.run_blocks(8);
    let [first, second] = connections.map(|connection| fixture.receive_responses(connection));
    let is_displaced = |reason: &CloseReason| *reason == CloseReason::Error(Error::Displaced);
    assert!(
        matches!(&first[..], [ExecutorResponse::Opened { .. }, .., ExecutorResponse::Closed { reason, .. }]
            if is_displaced(reason)),
        "{first:?}"
    );
    assert!(matches!(second[..], [ExecutorResponse::Opened { .. }]), "{second:?}");
}

#[test]
fn commits_a_pending_fence_after_a_failover() {
    let (mut cluster, assignment, _) = start_match(2);
    let fence = FenceCondition { needs_vacancy: false, holder_tag: 1 };
    let open = create_holder_open(assignment, 2, None).into();
    cluster.executors[PRIMARY].send_on_new_connection(ExecutorRequest::from_open(open, fence));
    cluster.exchange_messages();
    cluster.kill_executor(PRIMARY);
    cluster.run_blocks(4);
    assert_eq!(cluster.executors[STANDBY].get_info(assignment).slots[0].rank.epoch, 1);
}

#[test]
fn commits_a_fence_without_the_transactions_that_wait_for_credit() {
    let (mut fixture, assignment, rank) = start_first_holder();
    let claim = SlotClaim { rank: Some(rank), ..create_claim(1, 2) };
    let open = Open { writer: Some(claim), ..create_open(assignment) };
    let mut writer = fixture.open_channel(open).unwrap().0;
    fixture.credit = 1;
    fixture.apply(&mut writer, &encode_put(0, &create_value(0, 15_000))).unwrap();
    let (mut writer, _) = fixture.open_with_fence(create_holder_open(assignment, 2, None)).unwrap();
    let info = fixture.get_info(assignment);
    assert_eq!((info.committed_sequence, info.slots[0].rank.epoch), (Sequence(0), 1));

    // The epochs follow with the transactions.
    fixture.apply(&mut writer, &encode_put(0, &create_value(1, 15_000))).unwrap();
    fixture.send_requests(writer.connection, &[ExecutorRequest::Checkpoint { channel: 0 }]);
    fixture.credit = 10;
    fixture.run_blocks(2);
    assert_eq!(fixture.get_info(assignment).slots[0].epoch_starts, [0, 1]);

    fixture.credit = 1;
    fixture.apply(&mut writer, &encode_put(0, &create_value(2, 15_000))).unwrap();
    fixture.open_with_fence(create_holder_open(assignment, 3, None)).unwrap();
    assert_eq!(fixture.engine.get_status(fixture.now).counters.failed_checkpoints, 0);
    let successor = revert_and_resume(&mut fixture, assignment);
    let second_rank = HolderRank { epoch: 1, ..rank };
    let result = fixture.open_channel(create_holder_open(successor, 2, Some(second_rank)));
    assert_eq!(result.err(), Some(Error::Displaced));
}

#[test]
fn delayed_open_fences_no_holder_that_opened_after_it_was_sent() {
    // The network delays the first attempt, or the one that names holder 1.
    for holder_tag in [0, 1] {
        let (mut fixture, assignment, _) = start_first_holder();
        let (mut writer, _) =
            fixture.open_with_fence(create_holder_open(assignment, 3, None)).unwrap();
        let fence = FenceCondition { needs_vacancy: false, holder_tag };
        let open = create_holder_open(assignment, 2, None).into();
        fixture.send_on_new_connection(ExecutorRequest::from_open(open, fence));
        fixture.run_blocks(4);
        fixture.apply(&mut writer, &encode_put(0, b"repetition")).unwrap();
    }
}

#[test]
fn commits_due_checkpoints_while_every_block_has_a_fence() {
    const SLOT_COUNT: u64 = 8;
    const MAX_LAG_BLOCKS: usize = 8;
    // Each row makes checkpoints due: by their interval, by additions, or by explicit requests.
    for (checkpoint_interval_ms, adds_keys, requests_checkpoints) in
        [(1000, false, false), (1000, true, false), (60_000, true, false), (60_000, false, true)]
    {
        let mut fixture = Fixture::new();
        let assignment =
            fixture.delegate_with(Delegate { checkpoint_interval_ms, ..create_delegate("m", 1) });
        let mut writer = fixture.open_writer(assignment);
        let create_player_open = |holder_id: u64| {
            let slot = (1 + holder_id % SLOT_COUNT).try_into().unwrap();
            let claim = SlotClaim { slot, ..create_claim(holder_id, 1) };
            Open { writer: Some(claim), ..create_open(assignment) }
        };
        for holder_id in 2..2 + SLOT_COUNT {
            fixture.open_channel(create_player_open(holder_id)).unwrap();
        }
        let mut history = Vec::new();
        for block in 0..30 {
            let context = format!("interval {checkpoint_interval_ms} ms, adds_keys {adds_keys}");
            let put = encode_put(0, &create_value(block, 2000));
            let sequence = fixture.apply(&mut writer, &put).unwrap();
            let connection = fixture.start_fencing_open(create_player_open(100 + block));
            history.push((sequence, connection));
            if requests_checkpoints {
                let request = ExecutorRequest::Checkpoint { channel: 0 };
                fixture.send_requests(writer.connection, &[request]);
            }
            if adds_keys {
                let request = AddKeys {
                    delegation: assignment.number,
                    keys: KeyList::new([format!("added/{block}")]).unwrap(),
                    unlocked_keys: KeyList::default(),
                    operations: Default::default(),
                    refunds: Default::default(),
                    request_id: String::new(),
                };
                fixture.submit(Body::AddKeys(request)).unwrap();
            } else {
                fixture.run_blocks(1);
            }
            if let Some(index) = history.len().checked_sub(MAX_LAG_BLOCKS) {
                let (sequence, connection) = history[index];
                let committed_sequence = fixture.get_info(assignment).committed_sequence;
                assert!(committed_sequence >= sequence, "{context}: block {index} is uncommitted");
                let responses = fixture.receive_responses(connection);
                let is_opened = matches!(responses[..], [ExecutorResponse::Opened { .. }, ..]);
                assert!(is_opened, "{context}: the open of block {index} is incomplete");
            }
        }
    }
}
