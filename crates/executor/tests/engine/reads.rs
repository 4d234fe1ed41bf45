//! No read is answered while the delegation may have continued on another executor.

use std::time::Duration;

use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::fixture::*;

fn send_reads(fixture: &mut Fixture, writer: &Writer, read_count: usize) -> Vec<Response> {
    let reads: Vec<_> = (0..read_count).map(|_| ExecutorRequest::Read { channel: 0 }).collect();
    fixture.send_requests(writer.connection, &reads);
    fixture.receive_responses(writer.connection)
}

fn start_match() -> (Fixture, Assignment, Writer) {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let writer = fixture.open_writer(assignment);
    (fixture, assignment, writer)
}

#[test]
fn answers_the_reads_of_a_suspension_after_the_renewal() {
    let (mut fixture, _, writer) = start_match();
    fixture.advance_time(Duration::from_secs(7));
    assert_eq!(send_reads(&mut fixture, &writer, 2), []);
    fixture.run_blocks(6);
    let responses = fixture.receive_responses(writer.connection);
    assert!(matches!(responses[..], [Response::Snapshot { .. }, Response::Snapshot { .. }]));
}

#[test]
fn closes_a_channel_with_too_many_deferred_reads() {
    let (mut fixture, _, writer) = start_match();
    fixture.advance_time(Duration::from_secs(7));
    let responses = send_reads(&mut fixture, &writer, 300);
    let reasons: Vec<_> = responses.iter().map(find_close_reason).collect();
    assert_eq!(reasons, [Some(CloseReason::Error(Error::Suspended))]);
}

#[test]
fn answers_no_read_between_a_final_checkpoint_and_its_block() {
    for is_move in [true, false] {
        let (mut fixture, assignment, writer) = start_match();
        match is_move {
            true => fixture.engine.start_drain(),
            false => _ = fixture.submit(Body::Revoke(vec![assignment.number])).unwrap(),
        }
        fixture.holds_feed = true;
        fixture.run_blocks(1);
        assert!(fixture.get_info(assignment).end.is_some());
        assert_eq!(send_reads(&mut fixture, &writer, 1), []);
        fixture.holds_feed = false;
        fixture.run_blocks(1);
        assert!(matches!(fixture.expect_close(&writer), CloseReason::Ended(_)));
    }
}
