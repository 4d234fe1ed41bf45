//! Ledger transactions and reads.

use std::time::Duration;

use leasehold_client_core::{NodeChoice, ReadOptions, RequestOptions};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::LedgerResponse;
use leasehold_protocol::{Body, DelegationNumber, Error, Query};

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
        fixture.core.start_query(fixture.now, Query::Parameters, read, options);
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
        fixture.core.start_query(fixture.now, Query::Parameters, read, RequestOptions::default());
        fixture.exchange_messages();
        fixture.advance_time(Duration::from_millis(delay_ms));
        assert!(fixture.core.poll_reply().is_some_and(|(_, reply)| reply.is_ok()));
    }
}
