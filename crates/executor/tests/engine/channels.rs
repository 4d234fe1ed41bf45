//! Transactions, writer slots and subscriptions.

use std::time::Duration;

use leasehold_executor::engine::MAX_QUEUE_DELAY;
use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::fixture::*;

#[test]
fn acknowledges_a_pipeline_in_one_run_and_rejects_what_follows_a_failure() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 2);
    let writer = fixture.open_writer(assignment);
    let (put, mut failing) = (encode_put(0, b"a"), encode_put(1, b"lost"));
    Operation::ExpectAbsent { record: 0 }.encode(&mut failing);
    let requests = [(1, &put), (2, &put), (3, &failing), (4, &put)]
        .map(|(number, operations)| ExecutorRequest::Apply { channel: 0, number, operations });
    fixture.send_requests(writer.connection, &requests);
    let responses = fixture.receive_responses(writer.connection);
    assert_eq!(
        responses[0],
        Response::Applied { channel: 0, number: 2, sequence: Sequence(2), run_length: 2 }
    );
    assert!(matches!(&responses[1], Response::Rejected { number: 3, error, .. }
        if matches!(**error, Error::OperationFailed { operation_index: 1, .. })));
    let error = Box::new(Error::OutOfOrder { expected: 3 });
    assert_eq!(responses[2..], [Response::Rejected { channel: 0, number: 4, error }]);

    fixture.run_blocks(1);
    let watermark =
        Watermark { sequence: Sequence(2), height: fixture.state.get_height(), count: 2 };
    let committed = Response::Committed { channel: 0, watermark };
    assert_eq!(fixture.receive_responses(writer.connection), [committed]);
    assert_eq!([fixture.read_value("m/0"), fixture.read_value("m/1")], [Some(b"a".to_vec()), None]);
}

#[test]
fn matches_a_version_only_while_the_record_has_it() {
    let mut fixture = Fixture::new();
    let operations = encode_put(0, b"a").into();
    let assignment = fixture.delegate_with(Delegate { operations, ..create_delegate("m", 1) });
    let (mut writer, opened) = fixture.open_channel(create_open(assignment)).unwrap();
    let mut apply_guarded = |version, operation: Operation<'_>| {
        let mut operations = Vec::new();
        Operation::ExpectVersion { record: 0, version }.encode(&mut operations);
        operation.encode(&mut operations);
        fixture.apply(&mut writer, &operations).is_ok()
    };
    let get_version = |sequence| Version::Executor { delegation: assignment.number, sequence };
    let put = Operation::Put { record: 0, value: b"b" };
    assert!(apply_guarded(opened.snapshot.versions[0], put));
    assert!(!apply_guarded(opened.snapshot.versions[0], put));
    assert!(apply_guarded(get_version(Sequence(1)), Operation::Delete { record: 0 }));
    for version in [opened.snapshot.versions[0], get_version(Sequence(1)), get_version(Sequence(2))]
    {
        assert!(!apply_guarded(version, put));
    }
}

#[test]
fn continues_the_epoch_of_a_returning_holder_and_fences_a_displaced_one() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let open_slot = |fixture: &mut Fixture, holder_id, attempt| {
        let writer = Some(create_claim(holder_id, attempt));
        let result = fixture.open_with_fence(Open { writer, ..create_open(assignment) });
        result.map(|(writer, opened)| (writer, opened.writer.unwrap()))
    };
    let (mut first, _) = open_slot(&mut fixture, 1, 1).unwrap();
    fixture.apply(&mut first, &encode_put(0, b"a")).unwrap();
    let (mut returned, grant) = open_slot(&mut fixture, 1, 3).unwrap();
    assert_eq!((grant.epoch, grant.count, grant.last_sequence), (0, 1, Sequence(1)));
    assert!(matches!(open_slot(&mut fixture, 1, 2), Err(Error::Invalid(_))));
    fixture.apply(&mut returned, &encode_put(0, b"b")).unwrap();

    let (mut second, grant) = open_slot(&mut fixture, 2, 1).unwrap();
    assert_eq!((grant.epoch, grant.count), (1, 2));
    assert_eq!(fixture.expect_close(&returned), CloseReason::Error(Error::Displaced));
    assert!(matches!(open_slot(&mut fixture, 1, 4), Err(Error::Displaced)));
    let operations = &encode_put(0, b"stale");
    fixture.send_requests(
        returned.connection,
        &[ExecutorRequest::Apply { channel: 0, number: 3, operations }],
    );
    assert_eq!(fixture.apply(&mut second, &encode_put(0, b"c")), Ok(Sequence(3)));
    fixture.run_blocks(1);
    let slot = &fixture.get_info(assignment).slots[0];
    assert_eq!((slot.count, slot.epoch_starts.as_slice()), (3, &[0, 2][..]));
}

#[test]
fn continues_a_released_epoch_unless_an_earlier_open_of_its_holder_can_still_arrive() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut apply_and_release = |holder_id, attempt| {
        let writer = Some(create_claim(holder_id, attempt));
        let (mut writer, opened) =
            fixture.open_with_fence(Open { writer, ..create_open(assignment) }).unwrap();
        fixture.apply(&mut writer, &encode_put(0, b"a")).unwrap();
        fixture.send_requests(writer.connection, &[ExecutorRequest::Release { channel: 0 }]);
        assert_eq!(fixture.expect_close(&writer), CloseReason::Requested);
        opened.writer.unwrap().epoch
    };
    let epochs =
        [(1, 1), (2, 1), (3, 2), (4, 1)].map(|(id, attempt)| apply_and_release(id, attempt));
    assert_eq!(epochs, [0, 0, 0, 1]);
    let writer = Some(create_claim(3, 1));
    let delayed = fixture.open_channel(Open { writer, ..create_open(assignment) });
    assert!(matches!(delayed, Err(Error::Displaced)));
    fixture.run_blocks(1);
    let slot = &fixture.get_info(assignment).slots[0];
    assert_eq!((slot.count, slot.epoch_starts.as_slice()), (4, &[0, 3][..]));
}

#[test]
fn refuses_a_conditional_open_while_another_holder_is_connected() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut holder = fixture.open_writer(assignment);
    let open = Box::new(Open { writer: Some(create_claim(2, 1)), ..create_open(assignment) });
    let fence = FenceCondition { needs_vacancy: true, holder_tag: 1 };
    let (request, connection) =
        ([ExecutorRequest::from_open(open, fence)], fixture.engine.open_connection(fixture.now));
    fixture.send_requests(connection, &request);
    let reason = fixture.expect_close(&Writer { connection, count: 0 });
    assert!(matches!(reason, CloseReason::Error(Error::Unavailable(_))));
    assert_eq!(fixture.apply(&mut holder, &encode_put(0, b"a")), Ok(Sequence(1)));
    fixture.engine.close_connection(holder.connection);
    fixture.send_requests(connection, &request);
    fixture.run_blocks(1);
    assert!(matches!(fixture.receive_responses(connection)[..], [Response::Opened { .. }]));
}

#[test]
fn defers_an_open_until_the_feed_has_the_grant() {
    let mut fixture = Fixture::new();
    fixture.holds_feed = true;
    let assignment = fixture.delegate("m", 1);
    let connection = fixture.engine.open_connection(fixture.now);
    fixture.send_requests(connection, &[ExecutorRequest::Open(Box::new(create_open(assignment)))]);
    assert_eq!(fixture.receive_responses(connection), []);
    fixture.holds_feed = false;
    fixture.advance_time(Duration::ZERO);
    assert!(matches!(fixture.receive_responses(connection)[..], [Response::Opened { .. }]));
}

#[test]
fn refuses_a_transaction_that_waited_too_long_and_accepts_its_retry() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut writer = fixture.open_writer(assignment);
    let operations = &encode_put(0, b"a");
    let payload = encode_value(&ExecutorRequest::Apply { channel: 0, number: 1, operations });
    fixture.engine.handle_client_payload(
        writer.connection,
        &payload,
        MAX_QUEUE_DELAY * 2,
        fixture.now,
    );
    assert!(matches!(&fixture.receive_responses(writer.connection)[..],
        [Response::Rejected { error, .. }] if error.get_code() == "overloaded"));
    assert_eq!(fixture.apply(&mut writer, operations), Ok(Sequence(1)));
}

#[test]
fn answers_a_flood_of_reads_only_as_fast_as_the_client_reads() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut writer = fixture.open_writer(assignment);
    fixture.apply(&mut writer, &encode_put(0, &[1; 60_000])).unwrap();
    fixture.send_requests(writer.connection, &vec![ExecutorRequest::Read { channel: 0 }; 100]);
    let mut snapshot_count = 0;
    while snapshot_count < 100 {
        fixture.advance_time(Duration::ZERO);
        assert!(fixture.engine.get_buffered_bytes(writer.connection) < 1 << 20);
        let responses = fixture.receive_responses(writer.connection);
        assert!(!responses.is_empty());
        snapshot_count += responses.len();
    }
    assert!(fixture.engine.is_accepting_input(writer.connection));
}

#[test]
fn disconnects_after_a_malformed_request_and_keeps_the_earlier_ones() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let writer = fixture.open_writer(assignment);
    let operations = &encode_put(0, b"a");
    let mut payload = encode_value(&ExecutorRequest::Apply { channel: 0, number: 1, operations });
    payload.extend([0, 0, 2, 99]);
    fixture.engine.handle_client_payload(writer.connection, &payload, Duration::ZERO, fixture.now);
    assert!(matches!(&fixture.receive_responses(writer.connection)[..],
        [Response::Applied { number: 1, .. }, Response::Disconnect(error)]
        if error.get_code() == "malformed"));
    fixture.engine.close_connection(writer.connection);
    fixture.run_blocks(1);
    assert_eq!(fixture.get_info(assignment).committed_sequence, 1);
}

#[test]
fn delays_a_watermark_among_many_connections_only_for_a_bounded_time() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut writer = fixture.open_writer(assignment);
    (0..200).for_each(|_| _ = fixture.engine.open_connection(fixture.now));
    let is_queued = |fixture: &mut Fixture| {
        let queued: Vec<_> =
            std::iter::from_fn(|| fixture.engine.poll_notice_connection()).collect();
        queued.contains(&0)
    };
    fixture.apply(&mut writer, &encode_put(0, b"a")).unwrap();
    fixture.holds_feed = true;
    fixture.run_blocks(1);
    fixture.apply(&mut writer, &encode_put(0, b"b")).unwrap();
    fixture.holds_feed = false;
    fixture.advance_time(Duration::from_millis(100));
    assert!(!is_queued(&mut fixture));
    fixture.advance_time(Duration::from_millis(120));
    assert!(is_queued(&mut fixture));
    assert!(matches!(
        fixture.receive_responses(writer.connection)[..],
        [Response::Committed { .. }]
    ));
}
