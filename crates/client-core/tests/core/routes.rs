//! A request leaves the ledger nodes that cannot serve it. Node 0 leads.

use std::time::Duration;

use leasehold_client_core::{Peer, RequestOptions};
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{Body, DelegationNumber, Error, Height, NodeIndex, WatchFilter};

use crate::fixture::{Fixture, STEP, Submission};

const SECOND: Duration = Duration::from_secs(1);

/// Returns the time until a watch reaches `healthy_node`, the only one of 12 that has blocks.
fn measure_watch_delay(healthy_node: NodeIndex, answers_status: bool) -> Duration {
    let mut fixture = Fixture::with_node_count(12);
    fixture.silent_nodes = (0..12).filter(|&node| node != healthy_node).collect();
    let start_time = fixture.now;
    fixture.core.start_watch(fixture.now, WatchFilter::Prefix(String::new()), None, Height(1));
    while fixture.watches.is_empty() && fixture.now - start_time < 60 * SECOND {
        fixture.advance_time(STEP);
        // A node without a quorum answers a status, but no linearizable read.
        fixture.requests.retain(|(_, node, request)| {
            *node == healthy_node
                || answers_status && matches!(request, LedgerRequest::Status { .. })
        });
        let silent_nodes = std::mem::take(&mut fixture.silent_nodes);
        fixture.exchange_messages();
        fixture.silent_nodes = silent_nodes;
    }
    fixture.now - start_time
}

#[test]
fn moves_a_watch_past_any_number_of_failed_nodes_within_the_retained_blocks() {
    for (node, answers_status) in (0..12).flat_map(|node| [(node, false), (node, true)]) {
        let delay = measure_watch_delay(node, answers_status);
        assert!(delay < 9 * SECOND, "{delay:?} to node {node}, answers_status {answers_status}");
    }
}

/// Each delegation number adds 8 bytes.
fn start_submission(fixture: &mut Fixture, number_count: usize) {
    let body = Body::Revoke(vec![DelegationNumber(1 << 55); number_count]);
    fixture.core.start_submission(
        fixture.now,
        fixture.key.clone(),
        body,
        RequestOptions::default(),
    );
    fixture.exchange_messages();
}

fn get_node(fixture: &Fixture, submission: &Submission) -> NodeIndex {
    let Peer::Ledger(node) = fixture.peers[&submission.connection] else { panic!("an executor") };
    node
}

#[test]
fn leaves_a_silent_leader_during_large_writes() {
    let mut fixture = Fixture::new();
    start_submission(&mut fixture, 1);
    let first = fixture.submissions.pop_front().unwrap();
    fixture.silent_nodes.insert(0);
    for _ in 0..14 {
        start_submission(&mut fixture, 8000);
        fixture.advance_time(SECOND / 2);
    }
    let copy = fixture.submissions.pop_front().expect("a voter relays within 7 s");
    assert!(copy.signed.id == first.signed.id && get_node(&fixture, &copy) != 0);
}

#[test]
fn keeps_the_leader_whose_upload_reports_are_one_tls_record_apart() {
    let mut fixture = Fixture::new();
    start_submission(&mut fixture, 15_000);
    let submission = fixture.submissions.pop_front().unwrap();
    fixture.silent_nodes.insert(0);
    // A record takes 4 s at the minimum rate.
    for _ in 0..7 {
        fixture.advance_time(4 * SECOND + 4 * STEP);
        fixture.send_from_ledger(submission.connection, LedgerResponse::Received { id: 0 });
    }
    assert!(fixture.peers.contains_key(&submission.connection) && fixture.submissions.is_empty());
}

#[test]
fn tries_each_voter_when_relays_have_no_leader() {
    let mut fixture = Fixture::new();
    start_submission(&mut fixture, 1);
    fixture.submissions.clear();
    fixture.silent_nodes.insert(0);
    fixture.advance_time(2 * SECOND);
    let mut relays = Vec::new();
    for index in 0..4 {
        let copy = fixture.submissions.pop_front().expect("a voter relays the transaction");
        relays.push(get_node(&fixture, &copy));
        let id = copy.id;
        let response = match index {
            0 => LedgerResponse::Refused { id, error: Error::NotLeader { leader: None } },
            1 => LedgerResponse::Undecided { id, leader: None },
            _ => LedgerResponse::Refused { id, error: Error::Unavailable(String::new()) },
        };
        fixture.send_from_ledger(copy.connection, response);
        fixture.advance_time(STEP);
    }
    relays.sort_unstable();
    assert_eq!(relays, [1, 2, 3, 4]);
}

/// A proxy that forwards only whole WebSocket frames hides an upload's progress.
#[test]
fn keeps_a_silent_leader_for_the_upload_time_of_one_transaction_up_to_15_s() {
    for (number_count, silence_s) in [(22_500, 10), (125_000, 15)] {
        let mut fixture = Fixture::new();
        start_submission(&mut fixture, number_count);
        let first = fixture.submissions.pop_front().unwrap();
        fixture.silent_nodes.insert(0);
        fixture.advance_time(silence_s * SECOND);
        assert!(fixture.peers.contains_key(&first.connection) && fixture.submissions.is_empty());
        fixture.advance_time(3 * SECOND);
        assert_ne!(get_node(&fixture, &fixture.submissions[0]), 0);
    }
}

/// One WebSocket frame can hold several transactions.
#[test]
fn keeps_a_silent_relay_for_the_upload_time_of_all_repeated_transactions() {
    let mut fixture = Fixture::new();
    (0..4).for_each(|_| start_submission(&mut fixture, 8000));
    fixture.submissions.clear();
    fixture.silent_nodes.insert(0);
    fixture.advance_time(7 * SECOND);
    let copy = fixture.submissions.pop_front().expect("a voter relays within 7 s");
    fixture.submissions.clear();
    fixture.silent_nodes.insert(get_node(&fixture, &copy));
    fixture.advance_time(11 * SECOND);
    assert!(fixture.peers.contains_key(&copy.connection) && fixture.submissions.is_empty());
}
