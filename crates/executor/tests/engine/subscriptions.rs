//! Updates, and the flow control that keeps one channel's from delaying another's.

use std::time::Duration;

use leasehold_executor::engine::ConnectionId;
use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::fixture::*;

fn create_subscription(assignment: Assignment) -> Open {
    Open { writer: None, subscription: Some(Default::default()), ..create_open(assignment) }
}

/// Returns the sequences of the pending updates, which it reports as consumed.
fn consume_updates(fixture: &mut Fixture, connection: ConnectionId) -> Vec<u64> {
    let consume_update = |response| {
        let Response::Update { channel, update } = response else {
            panic!("expected Update, not {response:?}")
        };
        (
            update.sequence.0,
            ExecutorRequest::Consumed { channel, cost: get_update_cost(update.delta) },
        )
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
    let mut delta = Vec::new();
    let mut expected = UpdateWriter::new(&mut delta);
    expected.write_change(0, RecordChange::Put(&9u64.to_le_bytes()));
    let ranges = &[std::ops::Range { start: 0, end: 8 }];
    expected.write_change(0, RecordChange::Patch { ranges, bytes: &7u64.to_le_bytes() });
    expected.write_change(1, RecordChange::Put(&2u64.to_le_bytes()));
    expected.write_change(2, RecordChange::Delete);
    let update = UpdateEntry { sequence: Sequence(1), cause: UpdateCause::Slot(5), delta: &delta };
    let update = ExecutorResponse::Update { channel: 0, update };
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
    let deletion = &encode_operations(&[Operation::Delete { record: 0 }]);
    (0..UPDATE_COUNT).for_each(|_| _ = fixture.apply(&mut player, deletion).unwrap());
    // The delta of a deletion is one token.
    let update_cost = get_update_cost(&[0]);

    let request = ExecutorRequest::Apply { channel: 0, number: 1, operations };
    fixture.send_requests(server.connection, &[request]);
    let mut responses = fixture.receive_responses(server.connection);
    assert!(matches!(responses.pop(), Some(Response::Applied { channel: 0, .. })));
    let window_length = UPDATE_WINDOW.div_ceil(update_cost);
    assert_eq!(responses.len(), window_length as usize);
    server.count = 1;
    assert_eq!(fixture.apply(&mut server, operations), Ok(Sequence(2)));

    let cost = window_length * update_cost;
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
    (0..9)
        .for_each(|byte| _ = fixture.apply(&mut writer, &encode_put(0, &[byte; 60_000])).unwrap());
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
    (0..9)
        .for_each(|byte| _ = fixture.apply(&mut writer, &encode_put(0, &[byte; 60_000])).unwrap());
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
    for sequence in 1..=400 {
        let operations = encode_put(0, &[sequence as u8; 60_000]);
        assert_eq!(fixture.apply(&mut writer, &operations), Ok(Sequence(sequence)));
        assert_eq!(consume_updates(&mut fixture, fast), [sequence]);
        assert!(fixture.engine.get_buffered_bytes(slow.connection) <= 9 << 20);
    }
    let mut responses = fixture.receive_responses(slow.connection);
    let reason = responses.pop().as_ref().and_then(find_close_reason);
    assert_eq!(reason, Some(CloseReason::Error(Error::SlowConsumer)));
    for (expected, response) in (1..).zip(responses) {
        assert!(matches!(response, Response::Update { update, .. } if update.sequence == expected));
    }
    assert_eq!(fixture.apply(&mut slow, &encode_put(0, b"a")), Ok(Sequence(1)));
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
    (0..3)
        .for_each(|byte| _ = fixture.apply(&mut writer, &encode_put(0, &[byte; 60_000])).unwrap());
    let last = fixture.receive_responses(connection).pop();
    assert_eq!(last, Some(Response::Disconnect(Box::new(Error::SlowConsumer))));
}

/// Returns the sequences of the missed updates, which must lead from `snapshot` to that of `opened`.
fn check_continuation(snapshot: &Snapshot, opened: &Opened) -> Vec<u64> {
    let Snapshot { mut keys, mut records, .. } = snapshot.clone();
    let apply_update = |update: Result<UpdateEntry<'_>, Error>| {
        let update = update.unwrap();
        apply_update_delta(&mut keys, &mut records, (&mut Vec::new(), ()), update.delta).unwrap();
        update.sequence.0
    };
    let sequences: Vec<_> = decode_messages(&opened.missed_updates).map(apply_update).collect();
    assert!(sequences.is_empty() || records == opened.snapshot.records);
    sequences
}

fn create_continuation(assignment: Assignment, snapshot: &Snapshot) -> Open {
    let position = UpdatePosition {
        delegation: assignment.number,
        sequence: snapshot.sequence,
        addition_count: snapshot.keys.get_addition_count(),
    };
    let subscription = Some(Subscription { position: Some(position), update_interval_ms: 0 });
    Open { subscription, ..create_subscription(assignment) }
}

#[test]
fn continues_a_subscription_from_a_recent_position_of_the_same_delegation() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 2);
    let mut writer = fixture.open_writer(assignment);
    let (subscriber, first) = fixture.open_channel(create_subscription(assignment)).unwrap();
    fixture.send_requests(subscriber.connection, &[ExecutorRequest::Close { channel: 0 }]);
    let mut apply_puts = |fixture: &mut Fixture, bytes: std::ops::Range<u8>| {
        bytes.for_each(|byte| {
            _ = fixture.apply(&mut writer, &encode_put(0, &[byte; 1000])).unwrap()
        });
    };
    apply_puts(&mut fixture, 0..12);
    let second = fixture.open_channel(create_continuation(assignment, &first.snapshot)).unwrap().1;
    assert_eq!(check_continuation(&first.snapshot, &second), Vec::from_iter(1..=12));

    apply_puts(&mut fixture, 12..18);
    let late = fixture.open_channel(create_continuation(assignment, &first.snapshot)).unwrap().1;
    assert!(late.missed_updates.is_empty());
    let third = fixture.open_channel(create_continuation(assignment, &second.snapshot)).unwrap().1;
    assert_eq!(check_continuation(&second.snapshot, &third), Vec::from_iter(13..=18));
    let predecessor = Assignment { number: DelegationNumber(99), ..assignment };
    let open = Open { assignment, ..create_continuation(predecessor, &second.snapshot) };
    assert!(fixture.open_channel(open).unwrap().1.missed_updates.is_empty());
}

#[test]
fn withholds_the_unreadable_records_of_missed_updates() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 2);
    let mut writer = fixture.open_writer(assignment);
    let options = TokenOptions { readable: Some("m/1".into()), ..TokenOptions::default() };
    let Open { token, .. } =
        crate::tokens::create_player_open(assignment, 1, options.to_scope().unwrap());
    let open = Open { token: token.clone(), ..create_subscription(assignment) };
    let first = fixture.open_channel(open).unwrap().1;
    fixture
        .apply(&mut writer, &[encode_put(0, b"secret"), encode_put(1, b"shown")].concat())
        .unwrap();
    let open = Open { token, ..create_continuation(assignment, &first.snapshot) };
    let second = fixture.open_channel(open).unwrap().1;
    assert_eq!(check_continuation(&first.snapshot, &second), [1]);
    assert!(!second.missed_updates.windows(6).any(|bytes| bytes == b"secret"));
}

/// Returns a token with a read filter for slot 1 after its first reset.
fn sign_new_player_token(assignment: Assignment) -> bytes::Bytes {
    let options = TokenOptions { readable: Some("m/0".into()), ..TokenOptions::default() };
    let scope = Scope { slot_generation: 1, ..options.to_scope().unwrap() };
    crate::tokens::create_player_open(assignment, 1, scope).token
}

#[test]
fn a_new_player_continues_from_no_position_before_its_first_subscription() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut writer = fixture.open_writer(assignment);
    let mut snapshots = Vec::new();
    for value in [b"before the reset", b"after the reset.", b"after a cleanup."] {
        snapshots.push(fixture.open_channel(create_subscription(assignment)).unwrap().1.snapshot);
        fixture.apply(&mut writer, &encode_put(0, value)).unwrap();
        let reset = Body::ResetSlot { delegation: assignment.number, slot: 1, generation: 0 };
        fixture.submit(reset).unwrap();
    }
    let continue_from = |fixture: &mut Fixture, snapshot| {
        let token = sign_new_player_token(assignment);
        let open = Open { token, ..create_continuation(assignment, snapshot) };
        let (subscriber, opened) = fixture.open_channel(open).unwrap();
        fixture.send_requests(subscriber.connection, &[ExecutorRequest::Close { channel: 0 }]);
        opened
    };
    let first = continue_from(&mut fixture, &snapshots[0]);
    assert!(first.missed_updates.is_empty());
    fixture.apply(&mut writer, &encode_put(0, b"after its open")).unwrap();
    for snapshot in &snapshots {
        assert!(continue_from(&mut fixture, snapshot).missed_updates.is_empty());
    }
    let second = continue_from(&mut fixture, &first.snapshot);
    assert_eq!(check_continuation(&first.snapshot, &second), [4]);
}

#[test]
fn a_promoted_standby_knows_the_first_subscription_of_a_new_player() {
    use crate::standby::{PRIMARY, STANDBY, start_match};
    let (mut cluster, assignment, mut writer) = start_match(2);
    let old = cluster.open_channel(PRIMARY, create_subscription(assignment)).unwrap().1;
    let reset = Body::ResetSlot { delegation: assignment.number, slot: 1, generation: 0 };
    cluster.submit(reset);
    cluster.apply_put(PRIMARY, &mut writer, b"previous player");
    let token = sign_new_player_token(assignment);
    let open = Open { token: token.clone(), ..create_subscription(assignment) };
    let first = cluster.open_channel(PRIMARY, open).unwrap().1;
    cluster.apply_put(PRIMARY, &mut writer, b"new player");
    cluster.kill_executor(PRIMARY);
    cluster.exchange_messages();
    cluster.seal_block(None);
    cluster.reopen_writer(assignment);
    let assignment = Assignment { lease: cluster.get_group(assignment).primary, ..assignment };
    for (snapshot, expected) in [(&old.snapshot, &[][..]), (&first.snapshot, &[2])] {
        let open = Open { token: token.clone(), ..create_continuation(assignment, snapshot) };
        let opened = cluster.open_channel(STANDBY, open).unwrap().1;
        assert_eq!(check_continuation(snapshot, &opened), expected);
    }
}

fn list_served(mut poll: impl FnMut() -> Option<ConnectionId>) -> Vec<ConnectionId> {
    std::iter::from_fn(&mut poll).collect()
}

#[test]
fn holds_an_update_for_the_subscriptions_interval_or_until_an_acknowledgement() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut writer = fixture.open_writer(assignment);
    let subscription = Some(Subscription { position: None, update_interval_ms: 100 });
    let claim = Some(SlotClaim { slot: 1, ..create_claim(1, 1) });
    let open = Open { subscription, writer: claim, ..create_open(assignment) };
    let mut player = fixture.open_channel(open).unwrap().0;
    let run_for = |fixture: &mut Fixture, duration_ms| {
        fixture.now += Duration::from_millis(duration_ms);
        fixture.engine.run_tasks(fixture.now);
        list_served(|| fixture.engine.poll_response_connection())
    };
    fixture.apply(&mut writer, &encode_put(0, b"a")).unwrap();
    assert!(run_for(&mut fixture, 60).is_empty());
    fixture.apply(&mut writer, &encode_put(0, b"b")).unwrap();
    assert!(run_for(&mut fixture, 39).is_empty());
    assert_eq!(run_for(&mut fixture, 1), [player.connection]);
    assert_eq!(fixture.receive_responses(player.connection).len(), 2);

    fixture.apply(&mut writer, &encode_put(0, b"c")).unwrap();
    fixture.apply(&mut player, &encode_put(0, b"d")).unwrap();
    assert!(run_for(&mut fixture, 100).is_empty());
}

#[test]
fn serves_a_writer_before_the_opens_and_the_updates_of_a_crowd() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut writer = fixture.open_writer(assignment);
    let crowd = [(); 200].map(|()| fixture.engine.open_connection(fixture.now));
    let open = [ExecutorRequest::Open(Box::new(create_subscription(assignment)))];
    crowd.iter().for_each(|&connection| fixture.send_requests(connection, &open));
    fixture.engine.run_tasks(fixture.now);
    assert_eq!(list_served(|| fixture.engine.poll_response_connection()), crowd[..1]);
    crowd.iter().for_each(|_| fixture.engine.run_tasks(fixture.now));
    for connection in crowd {
        assert!(matches!(fixture.receive_responses(connection)[..], [Response::Opened { .. }]));
    }
    fixture.apply(&mut writer, &encode_put(0, b"a")).unwrap();
    assert!(list_served(|| fixture.engine.poll_response_connection()).is_empty());
    assert_eq!(list_served(|| fixture.engine.poll_tick_connection()), crowd);
}

#[test]
fn continues_a_subscription_on_the_promoted_standby() {
    use crate::standby::{PRIMARY, STANDBY, start_match};
    let (mut cluster, assignment, mut writer) = start_match(2);
    let first = cluster.open_channel(PRIMARY, create_subscription(assignment)).unwrap().1;
    cluster.apply_put(PRIMARY, &mut writer, b"first");
    cluster.apply_put(PRIMARY, &mut writer, b"first, and then more");
    cluster.kill_executor(PRIMARY);
    cluster.exchange_messages();
    cluster.seal_block(None);
    let (_, mut writer, _) = cluster.reopen_writer(assignment);
    cluster.apply_put(STANDBY, &mut writer, b"third, and then more");
    let assignment = Assignment { lease: cluster.get_group(assignment).primary, ..assignment };
    let open = create_continuation(assignment, &first.snapshot);
    let second = cluster.open_channel(STANDBY, open).unwrap().1;
    assert_eq!(check_continuation(&first.snapshot, &second), [1, 2, 3]);
}

#[test]
fn continues_a_subscription_on_a_standby_that_has_replayed_more_than_its_tail() {
    use crate::standby::{PRIMARY, STANDBY, start_match};
    let (mut cluster, assignment, mut writer) = start_match(2);
    cluster.open_channel(PRIMARY, create_subscription(assignment)).unwrap();
    (0..40).for_each(|byte| cluster.apply_put(PRIMARY, &mut writer, &[byte; 1000]));
    let first = cluster.open_channel(PRIMARY, create_subscription(assignment)).unwrap().1;
    cluster.kill_executor(PRIMARY);
    cluster.exchange_messages();
    cluster.seal_block(None);
    let (_, mut writer, _) = cluster.reopen_writer(assignment);
    cluster.apply_put(STANDBY, &mut writer, b"before the subscriber is back");
    let assignment = Assignment { lease: cluster.get_group(assignment).primary, ..assignment };
    let open = create_continuation(assignment, &first.snapshot);
    let second = cluster.open_channel(STANDBY, open).unwrap().1;
    assert_eq!(check_continuation(&first.snapshot, &second), [41]);
}

#[test]
fn classifies_a_connection_by_its_best_token_and_holds_no_memory_for_a_high_channel_id() {
    use leasehold_executor::engine::ClientClass;

    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let connection = fixture.engine.open_connection(fixture.now);
    let sign = |access| sign_token(&get_owner_key(), access, Height::MAX);
    let origin = assignment.origin;
    let options = TokenOptions { readable: Some("m/0".into()), ..TokenOptions::default() };
    let observer_token = sign(Access::Observer { origin });
    for (index, (token, expected)) in [
        (Default::default(), (ClientClass::Anonymous, 0)),
        (observer_token.clone(), (ClientClass::Observer, 1)),
        (
            sign(Access::Writer { origin, slot: 1, scope: options.to_scope().unwrap() }),
            (ClientClass::Player, 2),
        ),
        (create_open(assignment).token, (ClientClass::Owner, 3)),
        (observer_token, (ClientClass::Owner, 4)),
    ]
    .into_iter()
    .enumerate()
    {
        let channel = MAX_CHANNELS - 1 - index as u32;
        let open = Open { channel, token, ..create_subscription(assignment) };
        fixture.send_requests(connection, &[ExecutorRequest::Open(Box::new(open))]);
        assert_eq!(fixture.engine.classify_connection(connection), expected);
    }
    assert!(fixture.engine.get_buffered_bytes(connection) < 64 << 10);
}
