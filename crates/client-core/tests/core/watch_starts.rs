//! A watch without a height misses no write that follows its call.

use std::time::Duration;

use leasehold_client_core::{Reply, RequestOptions};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::LedgerResponse;
use leasehold_protocol::{Body, Error, Height, WatchFilter};

use crate::fixture::{Fixture, STEP};

/// Returns the watch's start, if it is known.
fn poll_start(fixture: &mut Fixture) -> Option<Height> {
    let (_, Ok(Reply::Answer(height, _))) = fixture.core.poll_reply()? else {
        panic!("expected the answer to the query");
    };
    Some(height)
}

/// Starts a watch and then a submission. The nodes answer queries after `answer_delay`.
fn start_watch_and_submission(answer_delay: Duration) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.answer_delay = answer_delay;
    fixture.core.query_watch_start(fixture.now, RequestOptions::default());
    let (key, body) = (fixture.key.clone(), Body::Close(Vec::new()));
    fixture.core.start_submission(fixture.now, key, body, RequestOptions::default());
    fixture.exchange_messages();
    fixture
}

#[test]
fn later_submission_waits_for_a_prompt_answer() {
    let mut fixture = start_watch_and_submission(2 * STEP);
    fixture.advance_time(STEP);
    assert_eq!((poll_start(&mut fixture), fixture.submissions.len()), (None, 0));
    fixture.advance_time(STEP);
    let expected = (Some(fixture.get_height()), 1);
    assert_eq!((poll_start(&mut fixture), fixture.submissions.len()), expected);
}

/// Refuses each request of a watch from `start` until the watch fails. Returns their count.
fn refuse_watch(fixture: &mut Fixture, start: Height) -> u64 {
    let mut request_count = 0;
    fixture.core.start_watch(fixture.now, WatchFilter::Prefix(String::new()), None, start);
    fixture.advance_time(STEP);
    while let Some((_, connection, id)) = fixture.watches.pop_front() {
        request_count += 1;
        let error = Error::Unauthorized("the token's rights have changed".to_owned());
        fixture.send_from_ledger(connection, LedgerResponse::Refused { id, error });
        fixture.exchange_messages();
    }
    assert!(matches!(fixture.core.poll_reply(), Some((_, Err(_)))));
    request_count
}

#[test]
fn only_a_lowered_start_is_raised_after_unauthorized() {
    let mut fixture = start_watch_and_submission(20 * STEP);
    fixture.advance_time(20 * STEP);
    let (start, answer_height) = (poll_start(&mut fixture).unwrap(), fixture.get_height());
    assert!(start < answer_height);
    assert_eq!(refuse_watch(&mut fixture, start), answer_height.0 - start.0 + 1);
    assert_eq!(refuse_watch(&mut fixture, start), 1);
}

#[test]
fn late_answer_gives_the_height_of_the_call_and_delays_no_submission() {
    let mut fixture = start_watch_and_submission(20 * STEP);
    let call_height = fixture.get_height();
    fixture.advance_time(8 * STEP);
    assert_eq!((poll_start(&mut fixture), fixture.submissions.len()), (None, 1));
    fixture.advance_time(14 * STEP);
    let height = poll_start(&mut fixture).unwrap();
    assert!((call_height - 1..=call_height).contains(&height), "{height}, {call_height}");
}

#[test]
#[should_panic(expected = "bug 402")]
fn prompt_answer_excludes_a_block_that_followed_the_call() {
    // The second call precedes a block by one step. Another client's write can be in that block.
    let [early_call, late_call] = [STEP, BLOCK_TIME - STEP].map(|call_delay| {
        let mut fixture = Fixture::new();
        let next_height = fixture.get_height() + 1;
        while fixture.get_height() < next_height {
            fixture.advance_time(STEP);
        }
        fixture.advance_time(call_delay);
        fixture.answer_delay = 3 * STEP;
        fixture.core.query_watch_start(fixture.now, RequestOptions::default());
        fixture.exchange_messages();
        fixture.advance_time(3 * STEP);
        (poll_start(&mut fixture).unwrap(), next_height)
    });
    assert_eq!(early_call.0, early_call.1);
    assert_eq!(late_call.0, late_call.1, "bug 402");
}
