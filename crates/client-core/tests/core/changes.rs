//! The feed of changes, and the choice of an archive.

use std::time::Duration;

use leasehold_client_core::{ChangeCursor, Peer, ReadOptions, RequestOptions};
use leasehold_protocol::limits::GENERATION_HEIGHTS;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{
    Answer, ChainId, Change, ChangeBlock, ChangeCause, ChangePage, Error, Height, HistoryQuery,
    NodeIndex, Query, START_HEIGHT_CONSISTENCY,
};

use crate::fixture::Fixture;

const ARCHIVES: [NodeIndex; 2] = [5, 6];

/// Each character of a block's text is a key.
fn create_page(blocks: &[(u64, &str)], next_height: u64, next_key: Option<&str>) -> ChangePage {
    let create_change = |key: char| Change {
        key: key.into(),
        value: None,
        version: None,
        delegation: None,
        held_credit: 0,
        cause: ChangeCause::Write,
        principal: None,
    };
    let blocks = blocks.iter().map(|&(height, keys)| ChangeBlock {
        height: Height(height),
        sealed_unix_ms: 0,
        changes: keys.chars().map(create_change).collect(),
    });
    ChangePage {
        blocks: blocks.collect(),
        next_height: Height(next_height),
        next_key: next_key.map(str::to_owned),
        oldest_height: Height::ZERO,
    }
}

/// Returns the batches that the page completes, as `HEIGHT:KEYS`, with `-` for no height.
fn add_page(cursor: &mut ChangeCursor, page: ChangePage) -> String {
    cursor.add_page(page);
    let batches = std::iter::from_fn(|| cursor.take_batch()).map(|batch| {
        let height = batch.get_resume_height().map_or("-".to_owned(), |height| height.to_string());
        let keys = batch.block.changes.into_iter().map(|change| change.key);
        format!("{height}:{}", keys.collect::<String>())
    });
    batches.collect::<Vec<_>>().join(" ")
}

#[test]
fn delivers_a_block_only_once_all_of_its_pages_have_arrived() {
    let cursor = &mut ChangeCursor::new(String::new(), Some(Height(1)));
    assert_eq!(add_page(cursor, create_page(&[(2, "a"), (5, "ab")], 4, Some("b"))), "2:a 4:");
    let (prefix, after_key) = (String::new(), Some("b".to_owned()));
    let expected =
        HistoryQuery::Changes { prefix, after_height: Height(4), after_key, limit: u32::MAX };
    assert_eq!(cursor.create_query().0, expected);
    assert_eq!(add_page(cursor, create_page(&[(5, "c")], 4, Some("c"))), "");
    assert_eq!(add_page(cursor, create_page(&[], 4, Some("d"))), "");
    assert_eq!(add_page(cursor, create_page(&[(5, "e"), (6, "a")], 5, Some("a"))), "5:abce");
    assert_eq!(add_page(cursor, create_page(&[(7, "b")], 9, None)), "6:a 7:b 9:");
    assert_eq!(add_page(cursor, create_page(&[], 9, None)), "");
    assert_eq!(add_page(cursor, create_page(&[(10, "a")], 9, Some("a"))), "");
    assert_eq!(add_page(cursor, create_page(&[], 10, None)), "10:a");
}

#[test]
fn gives_a_height_only_with_the_last_of_the_existing_records() {
    let cursor = &mut ChangeCursor::new(String::new(), None);
    assert!(matches!(cursor.create_query().0, HistoryQuery::Records { height: None, .. }));
    assert_eq!(add_page(cursor, create_page(&[(7, "ab")], 7, Some("b"))), "-:ab");
    assert!(matches!(
        cursor.create_query().0,
        HistoryQuery::Records { height: Some(Height(7)), .. }
    ));
    assert_eq!(add_page(cursor, create_page(&[], 7, Some("c"))), "");
    assert_eq!(add_page(cursor, create_page(&[], 7, None)), "7:");
    assert!(matches!(
        cursor.create_query().0,
        HistoryQuery::Changes { after_height: Height(7), after_key: None, .. }
    ));
    assert_eq!(add_page(cursor, create_page(&[(8, "a")], 8, None)), "8:a");
}

/// The test answers for the archives.
fn create_fixture() -> Fixture {
    let mut fixture = Fixture::with_archives(5, ARCHIVES.len());
    fixture.silent_nodes.extend(ARCHIVES);
    fixture
}

fn request_changes(fixture: &mut Fixture) {
    let (query, consistency) = ChangeCursor::new(String::new(), Some(Height(1))).create_query();
    let (query, read) = (Query::History(query), ReadOptions { consistency, ..Default::default() });
    fixture.core.start_query(fixture.now, query, None, read, RequestOptions::default());
    fixture.exchange_messages();
}

/// Answers the only pending request, and returns the node that had it.
fn answer_request(fixture: &mut Fixture, refusal: Option<Error>) -> NodeIndex {
    let [(connection, LedgerRequest::Query { id, .. })] = fixture.take_pending_requests()[..]
    else {
        panic!("expected one query")
    };
    let Peer::Ledger(node) = fixture.peers[&connection] else { panic!("expected a ledger node") };
    let (height, answer) = (Height(2), Answer::History(create_page(&[], 2, None)));
    let response = match refusal {
        Some(error) => LedgerResponse::Refused { id, error },
        None => LedgerResponse::Answer { id, height, answer },
    };
    fixture.send_from_ledger(connection, response);
    node
}

fn take_error_code(fixture: &mut Fixture) -> Option<&'static str> {
    fixture.core.poll_reply().expect("the request has ended").1.err().map(|error| error.get_code())
}

#[test]
fn stays_with_one_archive_until_it_refuses_or_is_silent() {
    let fixture = &mut create_fixture();
    let request_page = |fixture: &mut Fixture| {
        request_changes(fixture);
        answer_request(fixture, None)
    };
    let first = request_page(fixture);
    assert_eq!(request_page(fixture), first);
    request_changes(fixture);
    assert_eq!(answer_request(fixture, Some(Error::Unavailable("it copies".to_owned()))), first);
    let second = answer_request(fixture, None);
    assert!(second != first && [first, second].iter().all(|node| ARCHIVES.contains(node)));
    // The first one answers a probe, so it is healthy again.
    fixture.silent_nodes.remove(&first);
    fixture.advance_time(Duration::from_millis(300));
    fixture.silent_nodes.insert(first);
    assert_eq!(request_page(fixture), second);
    request_changes(fixture);
    fixture.take_pending_requests();
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(answer_request(fixture, None), first);
    assert_eq!(fixture.count_ledger_connections(), ARCHIVES.len());
}

/// The first archive refuses with a gap, and then says that the history started at `start_height`.
/// The other one has the query, and has not answered.
fn refuse_with_gap(start_height: u64) -> (Fixture, NodeIndex) {
    let mut fixture = create_fixture();
    request_changes(&mut fixture);
    let node = answer_request(&mut fixture, Some(Error::Gap { oldest: 9 }));
    let index = fixture.requests.iter().position(|(_, target, request)| {
        *target == node
            && matches!(request, LedgerRequest::Query { consistency: START_HEIGHT_CONSISTENCY, .. })
    });
    let request = fixture.requests.extract_if(index.unwrap().., |_| true).next();
    let Some((connection, _, LedgerRequest::Query { id, .. })) = request else { unreachable!() };
    let page = ChangePage { oldest_height: Height(start_height), ..create_page(&[], 0, None) };
    let (height, answer) = (Height::ZERO, Answer::History(page));
    fixture.send_from_ledger(connection, LedgerResponse::Answer { id, height, answer });
    (fixture, node)
}

#[test]
fn reports_a_gap_only_after_it_has_asked_every_archive() {
    let (mut fixture, first_archive) = refuse_with_gap(0);
    assert!(fixture.core.poll_reply().is_none());
    assert_ne!(answer_request(&mut fixture, Some(Error::Gap { oldest: 9 })), first_archive);
    assert_eq!(take_error_code(&mut fixture), Some("gap"));
}

#[test]
fn reports_no_gap_while_a_silent_archive_may_retain_the_height() {
    let (mut fixture, short_archive) = refuse_with_gap(1);
    fixture.silent_nodes.remove(&short_archive);
    // The fixture would panic if that archive got the query again.
    fixture.advance_time(Duration::from_secs(29));
    assert!(fixture.core.poll_reply().is_none());
    fixture.advance_time(Duration::from_secs(2));
    assert_eq!(take_error_code(&mut fixture), Some("unavailable"));
}

#[test]
fn reports_a_gap_at_once_for_a_height_before_a_new_history_or_a_restore() {
    assert_eq!(take_error_code(&mut refuse_with_gap(2).0), Some("gap"));
    let fixture = &mut create_fixture();
    request_changes(fixture);
    answer_request(fixture, Some(Error::Gap { oldest: GENERATION_HEIGHTS }));
    assert_eq!(take_error_code(fixture), Some("gap"));
}

#[test]
fn fails_at_once_without_an_archive_of_its_chain() {
    let fixture = &mut Fixture::new();
    request_changes(fixture);
    let error = fixture.core.poll_reply().unwrap().1.unwrap_err();
    assert!(error.to_string().contains("[[archive]]"), "{error}");

    let fixture = &mut create_fixture();
    fixture.ledger_chain_id = ChainId([9; 8]);
    request_changes(fixture);
    assert_eq!(take_error_code(fixture), Some("chain_mismatch"));
}

#[test]
fn sends_no_other_read_to_an_archive() {
    let mut fixture = create_fixture();
    fixture.silent_nodes.extend(0..5);
    let (read, request) = (ReadOptions::default(), RequestOptions::default());
    fixture.core.start_query(fixture.now, Query::Parameters, None, read, request);
    fixture.advance_time(Duration::from_secs(10));
    assert!(fixture.requests.iter().all(|(_, node, _)| !ARCHIVES.contains(node)));
    assert!(fixture.requests.iter().any(|(_, node, _)| *node == 4));
}
