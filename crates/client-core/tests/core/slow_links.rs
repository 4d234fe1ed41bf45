//! On a slow link only silence times out, and a request that cannot complete gets an error.

use std::time::Duration;

use leasehold_client_core::{ConnectionId, Error, ReadOptions, Reply, RequestOptions};
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{
    self as protocol, Answer, Body, Height, Query, Records, WatchBlock, WatchFilter,
};

use crate::fixture::{Fixture, STEP, encode_frame};

const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(30);

/// Starts a read that only the test answers.
fn start_read() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.silent_nodes = (0..5).collect();
    let (read, options) = (ReadOptions::default(), RequestOptions::default());
    fixture.core.start_query(fixture.now, Query::Parameters, None, read, options);
    fixture.exchange_messages();
    fixture
}

/// Returns the frames with which the nodes answer the copies that they have received.
fn encode_answers(fixture: &mut Fixture) -> Vec<(ConnectionId, Vec<u8>)> {
    let encode_answer = |(connection, request)| {
        let LedgerRequest::Query { id, .. } = request else { panic!("{request:?}") };
        let values = (0..8).map(|_| Some(vec![1; 60_000])).collect();
        let answer = Answer::Records(Records { values, metadata: vec![] });
        (connection, encode_frame(&LedgerResponse::Answer { id, height: Height(1), answer }))
    };
    fixture.take_pending_requests().into_iter().map(encode_answer).collect()
}

#[test]
fn downloads_one_copy_of_an_answer_whose_parts_are_seconds_apart() {
    const RECORD_BYTES: usize = 16 * 1024;
    let mut fixture = start_read();
    let mut frames = std::collections::VecDeque::new();
    // The connections share a link that carries one TLS record per second.
    for _ in 0..45 {
        fixture.advance_time(SECOND);
        frames.extend(encode_answers(&mut fixture));
        frames.retain(|(connection, _)| fixture.peers.contains_key(connection));
        // A connection's second frame follows its first.
        let Some(&(connection, _)) = frames.front() else { break };
        let (mut own, others): (Vec<_>, Vec<_>) =
            frames.into_iter().partition(|it| it.0 == connection);
        let length = RECORD_BYTES.min(own[0].1.len());
        fixture.core.handle_input(
            fixture.now,
            connection,
            &Vec::from_iter(own[0].1.drain(..length)),
        );
        frames = others.into_iter().chain(own).filter(|it| !it.1.is_empty()).collect();
        if let Some((_, reply)) = fixture.core.poll_reply() {
            return assert!(reply.is_ok(), "{reply:?}");
        }
    }
    panic!("an answer of 30 records is incomplete after 45");
}

#[test]
fn fails_a_read_whose_download_is_always_interrupted() {
    let mut fixture = start_read();
    let deadline = fixture.now + 2 * TIMEOUT;
    while fixture.now < deadline {
        fixture.advance_time(STEP);
        if let Some((connection, frame)) = encode_answers(&mut fixture).pop() {
            for part in frame.chunks(1000).take(200) {
                fixture.advance_time(STEP);
                fixture.core.handle_input(fixture.now, connection, part);
            }
            fixture.core.handle_disconnect(fixture.now, connection, "reset".to_owned());
        }
    }
    assert_eq!(fixture.core.poll_reply().unwrap().1.unwrap_err().get_code(), "unavailable");
}

#[test]
fn keeps_a_transaction_whose_upload_the_leader_reports() {
    let mut fixture = Fixture::new();
    let (key, body) = (fixture.key.clone(), Body::Revoke(Vec::new()));
    let request = fixture.core.start_submission(fixture.now, key, body, RequestOptions::default());
    fixture.exchange_messages();
    let submission = fixture.submissions.pop_front().unwrap();
    fixture.silent_nodes.insert(0);
    fixture.advance_time(10 * STEP);
    for _ in 0..40 {
        fixture.send_from_ledger(submission.connection, LedgerResponse::Received { id: 0 });
        fixture.advance_time(18 * STEP);
    }
    assert!(fixture.peers.contains_key(&submission.connection) && fixture.submissions.is_empty());
    assert!(fixture.core.poll_reply().is_none());

    fixture.core.expire_submission(fixture.now, request);
    let reply = fixture.core.poll_reply().unwrap().1;
    assert!(
        matches!(reply, Err(Error::OutcomeUnknown { transaction, .. }) if transaction == submission.signed.id)
    );
}

fn start_watch() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.core.start_watch(fixture.now, WatchFilter::Prefix(String::new()), None, Height(1));
    fixture
}

#[test]
fn delivers_a_block_at_a_round_trip_above_the_first_timeout() {
    let mut fixture = start_watch();
    for _ in 0..200 {
        fixture.advance_time(STEP);
        let now = fixture.now;
        if let Some((_, connection, id)) =
            fixture.watches.pop_front_if(|it| now - it.0 >= 3 * SECOND)
        {
            let block = WatchBlock {
                height: Height(2),
                keys: vec![],
                records: Records::default(),
                delegations: vec![],
            };
            let part = leasehold_protocol::WatchPart::Records { block, is_last: true };
            let part = leasehold_protocol::wire::encode_value(&part).into();
            fixture.send_from_ledger(connection, LedgerResponse::WatchPart { id, part });
        }
    }
    assert!(matches!(fixture.core.poll_reply(), Some((_, Ok(Reply::Block(_))))));
}

#[test]
fn returns_after_a_gap_to_the_node_that_was_sending_a_large_block() {
    let mut fixture = start_watch();
    fixture.advance_time(STEP);
    let (_, first_connection, id) = fixture.watches.pop_front().unwrap();
    let send_part = |fixture: &mut Fixture, id, keys: Vec<String>, is_last| {
        let mut records = Records::default();
        for _ in &keys {
            records.values.push_value(None);
            records.metadata.push(Default::default());
        }
        let block = WatchBlock { height: Height(2), keys, records, delegations: vec![] };
        let part = leasehold_protocol::WatchPart::Records { block, is_last };
        let part = leasehold_protocol::wire::encode_value(&part).into();
        fixture.send_from_ledger(first_connection, LedgerResponse::WatchPart { id, part });
    };
    send_part(&mut fixture, id, (0..1000).map(|index| format!("{index:020}")).collect(), false);
    fixture.advance_time(4 * SECOND);
    assert!(fixture.watches.is_empty());
    let mut gap_count = 0;
    for _ in 0..100 {
        fixture.advance_time(STEP);
        while let Some((_, connection, id)) = fixture.watches.pop_front() {
            if connection == first_connection {
                send_part(&mut fixture, id, Vec::new(), true);
                assert!(matches!(fixture.core.poll_reply(), Some((_, Ok(Reply::Block(_))))));
                return assert_eq!(gap_count, 1);
            }
            gap_count += 1;
            let error = protocol::Error::Gap { oldest: 3 };
            fixture.send_from_ledger(connection, LedgerResponse::Refused { id, error });
        }
    }
    panic!("the watch did not return: {:?}", fixture.core.poll_reply());
}

#[test]
fn fails_a_watch_for_which_no_node_has_room() {
    let mut fixture = start_watch();
    for _ in 0..300 {
        fixture.advance_time(STEP);
        while let Some((_, connection, id)) = fixture.watches.pop_front() {
            let error = protocol::Error::Overloaded { reason: String::new(), retry_after_ms: 400 };
            fixture.send_from_ledger(connection, LedgerResponse::Refused { id, error });
        }
    }
    assert_eq!(fixture.core.poll_reply().unwrap().1.unwrap_err().get_code(), "overloaded");
}
