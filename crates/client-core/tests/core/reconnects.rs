//! Nothing that a handle waits for is lost with its connection.

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{CloseReason, ExecutorRequest, ExecutorResponse, Watermark};
use leasehold_protocol::{Error, Sequence, SlotState};

use crate::fixture::Fixture;
use crate::steps::*;

fn count_checkpoint_requests(fixture: &mut Fixture) -> usize {
    let select = |request: ExecutorRequest<'_>| {
        matches!(request, ExecutorRequest::Checkpoint { .. }).then_some(())
    };
    fixture.take_executor_requests(select).len()
}

#[test]
fn repeats_a_checkpoint_request_until_its_transactions_commit() {
    let (mut fixture, handles) = open_handles(1, 1, false);
    fixture.core.request_checkpoint(handles[0]);
    assert_eq!(count_checkpoint_requests(&mut fixture), 1);
    let error = Box::new(Error::Suspended);
    fixture.send_from_executor(ExecutorResponse::Rejected { channel: 0, number: 1, error });
    fixture.advance_time(BLOCK_TIME);
    assert_eq!(count_checkpoint_requests(&mut fixture), 1);
    for expected in [1, 0] {
        fixture.disconnect_executor();
        fixture.advance_time(BLOCK_TIME);
        assert_eq!(grant_opens(&mut fixture, Sequence(1)), 1);
        assert_eq!(count_checkpoint_requests(&mut fixture), expected);
        let watermark = Watermark { sequence: Sequence(1), height: fixture.get_height(), count: 1 };
        fixture.send_from_executor(ExecutorResponse::Committed { channel: 0, watermark });
    }
}

#[test]
fn reopens_a_channel_that_a_limit_refused_after_a_reconnect() {
    let (mut fixture, _) = open_handles(1, 0, false);
    fixture.disconnect_executor();
    let channel = take_opens(&mut fixture)[0].channel;
    let error = Error::TooLarge { subject: String::new(), size: 769, limit: 768 };
    let reason = Box::new(CloseReason::Error(error));
    fixture.send_from_executor(ExecutorResponse::Closed { channel, reason });
    fixture.advance_time(2 * BLOCK_TIME);
    assert_eq!(grant_opens(&mut fixture, Sequence(0)), 1);
    assert_eq!(take_outcomes(&mut fixture), [""; 0]);
}

#[test]
fn reports_the_outcomes_of_a_holder_whose_token_ended_while_it_was_disconnected() {
    let (mut fixture, _) = open_handles(1, 2, false);
    fixture.disconnect_executor();
    let (channel, error) =
        (take_opens(&mut fixture)[0].channel, Error::Unauthorized(String::new()));
    let reason = Box::new(CloseReason::HolderRefused { error, last_sequence: Sequence(1) });
    fixture.send_from_executor(ExecutorResponse::Closed { channel, reason });
    fixture.advance_time(2 * BLOCK_TIME);
    assert_eq!(take_outcomes(&mut fixture), [""; 0]);
    let info = fixture.delegations.get_mut(&1).unwrap();
    info.committed_sequence = Sequence(1);
    info.slots = vec![SlotState { slot: 0, count: 1, epoch_starts: vec![0], rank: RANK }];
    fixture.advance_time(2 * BLOCK_TIME);
    let expected =
        ["applied 1..=1", "committed ..=1", "rejected 2: unauthorized", "closed: unauthorized"];
    assert_eq!(take_outcomes(&mut fixture), expected);
}
