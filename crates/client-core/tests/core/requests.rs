//! Ledger transactions and reads.

use std::collections::BTreeSet;
use std::time::Duration;

use leasehold_client_core::{NodeChoice, ReadOptions, RequestOptions};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::LedgerResponse;
use leasehold_protocol::{
    Answer, Body, ChainId, Consistency, DelegationNumber, Error, Query, Records, WatchFilter,
};

use crate::fixture::{Fixture, Submission};

fn start_submission(fixture: &mut Fixture, options: RequestOptions) -> Submission {
    let body = Body::Revoke(vec![DelegationNumber(1)]);
    fixture.core.start_submission(fixture.now, fixture.key.clone(), body, options);
    fixture.exchange_messages();
    fixture.submissions.pop_front().expect("the core sends the transaction without a delay")
}

fn refuse_submission(fixture: &mut Fixture, submission: &Submission, error: Error) {
    fixture.send_from_ledger(
        submission.connection,
        LedgerResponse::Refused { id: submission.id, error },
    );
}

#[test]
fn withholds_a_refusal_until_an_undecided_copy_has_expired() {
    let mut fixture = Fixture::new();
    let first = start_submission(&mut fixture, RequestOptions::default());
    fixture.send_from_ledger(
        first.connection,
        LedgerResponse::Undecided { id: first.id, leader: Some(1) },
    );
    let (valid_until_height, refusal) =
        (first.signed.transaction.valid_until_height, Error::Invalid("no".to_owned()));
    loop {
        assert!(fixture.core.poll_reply().is_none());
        fixture.advance_time(BLOCK_TIME);
        let Some(copy) = fixture.submissions.pop_front() else { continue };
        refuse_submission(&mut fixture, &copy, refusal.clone());
        if copy.signed.id != first.signed.id {
            break;
        }
    }
    assert!(
        fixture.get_height() >= valid_until_height,
        "it was signed again while the first was valid"
    );
    let (_, reply) = fixture.core.poll_reply().expect("the new signature has no unanswered copy");
    assert_eq!(reply.unwrap_err().get_code(), "invalid");
}

#[test]
fn backs_off_on_overload_unless_retries_are_off() {
    let mut fixture = Fixture::new();
    let overloaded = Error::Overloaded { reason: String::new(), retry_after_ms: 1000 };
    let first = start_submission(&mut fixture, RequestOptions::default());
    refuse_submission(&mut fixture, &first, overloaded.clone());
    fixture.advance_time(Duration::from_millis(950));
    assert_eq!(fixture.submissions.len(), 0);
    fixture.advance_time(Duration::from_millis(600));
    assert_eq!(fixture.submissions.drain(..).count(), 1);

    let options = RequestOptions { retries_overloaded: false, ..RequestOptions::default() };
    let second = start_submission(&mut fixture, options);
    refuse_submission(&mut fixture, &second, overloaded);
    assert_eq!(fixture.core.poll_reply().unwrap().1.unwrap_err().get_code(), "overloaded");
}

#[test]
fn reads_from_the_leader_only_when_no_other_node_responds() {
    let mut fixture = Fixture::new();
    let is_read_answered = |fixture: &mut Fixture, delay_ms| {
        let (read, options) = (ReadOptions::default(), RequestOptions::default());
        fixture.core.start_query(fixture.now, Query::Parameters, None, read, options);
        fixture.exchange_messages();
        fixture.advance_time(Duration::from_millis(delay_ms));
        fixture.core.poll_reply().is_some_and(|(_, reply)| reply.is_ok())
    };
    // A client that only reads learns within 10 s that node 0 leads.
    assert!((0..110).all(|_| is_read_answered(&mut fixture, 100)));
    fixture.silent_nodes = [0].into();
    assert!((0..10).all(|_| is_read_answered(&mut fixture, 0)));
    fixture.silent_nodes = [1, 2, 3, 4].into();
    assert!(is_read_answered(&mut fixture, 1200));
}

#[test]
fn moves_a_read_off_a_silent_node_and_then_skips_that_node() {
    let mut fixture = Fixture::new();
    fixture.silent_nodes.insert(2);
    let read = ReadOptions { node: NodeChoice::Preferred(2), ..ReadOptions::default() };
    for delay_ms in [250, 0] {
        fixture.core.start_query(
            fixture.now,
            Query::Parameters,
            None,
            read,
            RequestOptions::default(),
        );
        fixture.exchange_messages();
        fixture.advance_time(Duration::from_millis(delay_ms));
        assert!(fixture.core.poll_reply().is_some_and(|(_, reply)| reply.is_ok()));
    }
}

#[test]
fn asks_every_node_for_the_state_of_a_listing_before_it_reports_a_gap() {
    let mut fixture = Fixture::new();
    fixture.silent_nodes = [0, 1, 2, 3, 4].into();
    let consistency = Consistency::AtHeight(fixture.get_height());
    let read = ReadOptions { consistency, ..ReadOptions::default() };
    let query = Query::ListRecords { prefix: String::new(), after: None, limit: 1 };
    fixture.core.start_query(fixture.now, query, None, read, RequestOptions::default());
    fixture.exchange_messages();
    let mut connections = BTreeSet::new();
    while let Some((connection, id)) = fixture.find_pending_query() {
        assert!(fixture.core.poll_reply().is_none());
        connections.insert(connection);
        fixture.requests.clear();
        let error = Error::Gap { oldest: 0 };
        fixture.send_from_ledger(connection, LedgerResponse::Refused { id, error });
    }
    assert_eq!((connections.len(), take_error_codes(&mut fixture)), (5, vec!["gap"]));
}

fn start_query(fixture: &mut Fixture, query: Query, timeout: Duration) {
    let options = RequestOptions { timeout, ..RequestOptions::default() };
    fixture.core.start_query(fixture.now, query, None, ReadOptions::default(), options);
    fixture.exchange_messages();
}

fn start_watch(fixture: &mut Fixture, prefix: String) -> u64 {
    fixture.core.start_watch(fixture.now, WatchFilter::Prefix(prefix), None, fixture.get_height())
}

fn take_error_codes(fixture: &mut Fixture) -> Vec<&'static str> {
    let replies = std::iter::from_fn(|| fixture.core.poll_reply());
    replies.map(|(_, reply)| reply.unwrap_err().get_code()).collect()
}

#[test]
fn neither_repeats_nor_fails_a_read_whose_answer_is_arriving() {
    let mut fixture = Fixture::new();
    fixture.silent_nodes = (0..5).collect();
    start_query(&mut fixture, Query::Parameters, Duration::from_secs(1));
    let (connection, id) = fixture.find_pending_query().unwrap();
    let records =
        Records { values: [Some(vec![1; 60_000])].into_iter().collect(), metadata: vec![] };
    let answer = Answer::Records(records);
    let response = LedgerResponse::Answer { id, height: fixture.get_height(), answer };
    fixture.send_slowly(connection, &response, 200);
    assert!(fixture.core.poll_reply().unwrap().1.is_ok());
    assert_eq!(fixture.connect_count, 1);
}

#[test]
fn shares_one_backoff_among_watches_whose_connections_are_reset() {
    let mut fixture = Fixture::new();
    fixture.resets_connections = true;
    for index in 0..20 {
        start_watch(&mut fixture, index.to_string());
    }
    fixture.advance_time(Duration::from_secs(5));
    fixture.connect_count = 0;
    fixture.advance_time(Duration::from_secs(10));
    assert!((20..=42).contains(&fixture.connect_count), "{} attempts", fixture.connect_count);
}

#[test]
fn gives_watches_their_own_connections_and_closes_them_with_the_last_watch() {
    let mut fixture = Fixture::new();
    (0..5).for_each(|_| start_query(&mut fixture, Query::Parameters, BLOCK_TIME));
    let watch = start_watch(&mut fixture, String::new());
    fixture.advance_time(BLOCK_TIME);
    assert_eq!(fixture.count_ledger_connections(), 6);
    fixture.core.stop_watch(watch);
    fixture.advance_time(BLOCK_TIME);
    assert_eq!(fixture.count_ledger_connections(), 5);
    fixture.advance_time(Duration::from_secs(10));
    assert_eq!(fixture.count_ledger_connections(), 0);
}

#[test]
fn refuses_a_query_or_a_watch_that_exceeds_a_frame() {
    let mut fixture = Fixture::new();
    let prefix = "a".repeat(2_000_000);
    start_watch(&mut fixture, prefix.clone());
    start_query(&mut fixture, Query::ListRecords { prefix, after: None, limit: 1 }, BLOCK_TIME);
    assert_eq!((take_error_codes(&mut fixture), fixture.connect_count), (vec!["too_large"; 2], 0));
}

#[test]
fn fails_every_kind_of_request_when_most_voters_have_another_chain() {
    let mut fixture = Fixture::new();
    fixture.ledger_chain_id = ChainId([9; 8]);
    let starts: [fn(&mut Fixture); 3] = [
        |fixture| start_query(fixture, Query::Parameters, Duration::from_secs(30)),
        |fixture| {
            start_watch(fixture, String::new());
        },
        |fixture| {
            let (key, body) = (fixture.key.clone(), Body::Revoke(Vec::new()));
            fixture.core.start_submission(fixture.now, key, body, RequestOptions::default());
        },
    ];
    for start in starts {
        start(&mut fixture);
        fixture.advance_time(Duration::from_secs(1));
        let message = fixture.core.poll_reply().unwrap().1.unwrap_err().to_string();
        assert!(message.contains("0909090909090909"), "{message}");
    }
}
