//! Updates, and the flow control that keeps one channel's from delaying another's.

use leasehold_executor::engine::ConnectionId;
use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::fixture::*;

fn create_subscription(assignment: Assignment) -> Open {
    Open { writer: None, is_subscribed: true, ..create_open(assignment) }
}

/// Returns the sequences of the pending updates, which it reports as consumed.
fn consume_updates(fixture: &mut Fixture, connection: ConnectionId) -> Vec<u64> {
    let consume_update = |response| {
        let Response::Update { channel, sequence, writes, .. } = response else {
            panic!("expected Update, not {response:?}")
        };
        (sequence.0, ExecutorRequest::Consumed { channel, cost: get_update_cost(writes) })
    };
    let (sequences, requests): (Vec<_>, Vec<_>) =
        fixture.receive_responses(connection).into_iter().map(consume_update).unzip();
    fixture.send_requests(connection, &requests);
    sequences
}

#[test]
fn sends_the_writer_and_the_results_of_arithmetic_but_no_guard() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 3);
    let open = Open {
        writer: Some(SlotClaim { slot: 5, ..create_claim(1, 1) }),
        ..create_open(assignment)
    };
    let mut writer = fixture.open_channel(open).unwrap().0;
    let subscriber = fixture.open_channel(create_subscription(assignment)).unwrap().0.connection;
    let operations = encode_operations(&[
        Operation::Put { record: 0, value: &9u64.to_le_bytes() },
        Operation::ExpectAbsent { record: 1 },
        Operation::Transfer { record: 0, offset: 0, target: 1, target_offset: 0, amount: 2 },
        Operation::Delete { record: 2 },
    ]);
    fixture.apply(&mut writer, &operations).unwrap();
    let writes = &encode_operations(&[
        Operation::Put { record: 0, value: &9u64.to_le_bytes() },
        Operation::Patch { record: 0, offset: 0, bytes: &7u64.to_le_bytes() },
        Operation::Put { record: 1, value: &2u64.to_le_bytes() },
        Operation::Delete { record: 2 },
    ]);
    let origin = Origin::Slot { slot: 5, number: 1 };
    let update = ExecutorResponse::Update { channel: 0, sequence: Sequence(1), origin, writes };
    assert_eq!(fixture.receive_responses(subscriber), [update]);
}

#[test]
fn lets_a_quiet_match_pass_the_updates_of_a_busy_one_on_the_same_connection() {
    const UPDATE_COUNT: u64 = 50_000;
    let mut fixture = Fixture::new();
    let (busy, quiet) = (fixture.delegate("busy", 1), fixture.delegate("quiet", 1));
    let mut server = fixture.open_writer(quiet);
    let open = Open { channel: 1, ..create_subscription(busy) };
    fixture.send_requests(server.connection, &[ExecutorRequest::Open(Box::new(open))]);
    fixture.receive_responses(server.connection);
    let mut player = fixture.open_writer(busy);
    let operations = &encode_put(0, b"position");
    (0..UPDATE_COUNT).for_each(|_| _ = fixture.apply(&mut player, operations).unwrap());

    let request = ExecutorRequest::Apply { channel: 0, number: 1, operations };
    fixture.send_requests(server.connection, &[request]);
    let mut responses = fixture.receive_responses(server.connection);
    assert!(matches!(responses.pop(), Some(Response::Applied { channel: 0, .. })));
    let window_length = UPDATE_WINDOW.div_ceil(get_update_cost(operations));
    assert_eq!(responses.len(), window_length as usize);
    server.count = 1;
    assert_eq!(fixture.apply(&mut server, operations), Ok(Sequence(2)));

    let cost = window_length * get_update_cost(operations);
    fixture.send_requests(server.connection, &[ExecutorRequest::Consumed { channel: 1, cost }]);
    let batches = std::iter::repeat_with(|| consume_updates(&mut fixture, server.connection));
    let sequences: Vec<_> = batches.take_while(|batch| !batch.is_empty()).flatten().collect();
    assert!(sequences.into_iter().eq(u64::from(window_length) + 1..=UPDATE_COUNT));
}

#[test]
fn sends_the_waiting_updates_before_the_end_of_the_delegation() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut writer = fixture.open_writer(assignment);
    let subscriber = fixture.open_channel(create_subscription(assignment)).unwrap().0.connection;
    (0..9).for_each(|_| _ = fixture.apply(&mut writer, &encode_put(0, &[1; 60_000])).unwrap());
    fixture.finish(&mut writer, &[]).unwrap();
    fixture.run_blocks(2);
    let responses = fixture.receive_responses(subscriber);
    let [updates @ .., Response::Committed { .. }, Response::Closed { .. }] = &responses[..] else {
        panic!("expected the last Committed and Closed")
    };
    assert_eq!(updates.len(), 10);
}

#[test]
fn drops_a_waiting_snapshot_with_the_updates_before_it() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut writer = fixture.open_writer(assignment);
    let subscriber = fixture.open_channel(create_subscription(assignment)).unwrap().0.connection;
    (0..9).for_each(|_| _ = fixture.apply(&mut writer, &encode_put(0, &[1; 60_000])).unwrap());
    let requests = [ExecutorRequest::Read { channel: 0 }, ExecutorRequest::Close { channel: 0 }];
    fixture.send_requests(subscriber, &requests);
    let mut responses = fixture.receive_responses(subscriber);
    assert!(matches!(responses.pop(), Some(Response::Closed { .. })));
    assert!(
        responses.len() < 9 && responses.iter().all(|it| matches!(it, Response::Update { .. }))
    );
}

#[test]
fn closes_only_the_channel_of_a_slow_subscriber_with_a_reason_and_no_gap() {
    let mut fixture = Fixture::new();
    let (assignment, other) = (fixture.delegate("m", 1), fixture.delegate("other", 1));
    let mut writer = fixture.open_writer(assignment);
    let fast = fixture.open_channel(create_subscription(assignment)).unwrap().0.connection;
    let mut slow = fixture.open_writer(other);
    let open = Open { channel: 1, ..create_subscription(assignment) };
    fixture.send_requests(slow.connection, &[ExecutorRequest::Open(Box::new(open))]);
    fixture.receive_responses(slow.connection);
    let operations = encode_put(0, &[1; 60_000]);
    for sequence in 1..=400 {
        assert_eq!(fixture.apply(&mut writer, &operations), Ok(Sequence(sequence)));
        assert_eq!(consume_updates(&mut fixture, fast), [sequence]);
        assert!(fixture.engine.get_buffered_bytes(slow.connection) <= 9 << 20);
    }
    let mut responses = fixture.receive_responses(slow.connection);
    let reason = responses.pop().as_ref().and_then(find_close_reason);
    assert_eq!(reason, Some(CloseReason::Error(Error::SlowConsumer)));
    for (expected, response) in (1..).zip(responses) {
        assert!(matches!(response, Response::Update { sequence, .. } if sequence == expected));
    }
    assert_eq!(fixture.apply(&mut slow, &operations), Ok(Sequence(1)));
}

#[test]
fn disconnects_a_client_that_reads_none_of_many_subscriptions() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut writer = fixture.open_writer(assignment);
    let connection = fixture.engine.open_connection(fixture.now);
    for channel in 0..200 {
        let open = Open { channel, ..create_subscription(assignment) };
        fixture.send_requests(connection, &[ExecutorRequest::Open(Box::new(open))]);
    }
    (0..3).for_each(|_| _ = fixture.apply(&mut writer, &encode_put(0, &[1; 60_000])).unwrap());
    let last = fixture.receive_responses(connection).pop();
    assert_eq!(last, Some(Response::Disconnect(Box::new(Error::SlowConsumer))));
}
