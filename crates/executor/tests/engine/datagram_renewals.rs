//! The renewals that an executor sends by UDP while its connections deliver nothing.

use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{RenewalAnswer, RenewalDatagram, RenewalRequest};
use leasehold_protocol::{Body, Height, SignedTransaction, Time};

use crate::fixture::*;

/// Answers the requests at once, with `token_offset` added. Returns the renewals that are valid now.
fn answer_requests(fixture: &mut Fixture, token_offset: u64) -> Vec<(Height, SignedTransaction)> {
    let (height, mut renewals) = (fixture.state.get_height(), Vec::new());
    while let Some((_, datagram)) = fixture.engine.poll_ledger_datagram() {
        let Some(request) = RenewalRequest::from_datagram(&datagram) else { continue };
        let clock_ms = (fixture.now - Time::ZERO).as_millis() as u64;
        let answer =
            RenewalAnswer { token: request.token.wrapping_add(token_offset), height, clock_ms };
        fixture.engine.handle_ledger_datagram(&answer.to_datagram(), fixture.now);
        for encoding in request.transactions {
            let signed = SignedTransaction::decode(encoding).unwrap();
            let Body::Commit(commit) = &signed.transaction.body else {
                panic!("expected a commit")
            };
            renewals.extend(
                (commit.reference_height <= height).then_some((commit.reference_height, signed)),
            );
        }
    }
    renewals
}

/// Returns how far the renewals get beyond the feed, and the time until the last new one.
fn run_without_connections(block_time: Duration, token_offset: u64) -> (u64, Duration) {
    let mut fixture = Fixture::new();
    fixture.run_blocks(3);
    let (feed_height, start_time) = (fixture.engine.get_status(fixture.now).height, fixture.now);
    let (mut max_height, mut duration) = (Height::ZERO, Duration::ZERO);
    fixture.is_partitioned = true;
    for _ in 0..30 {
        for _ in 0..block_time.div_duration_f32(BLOCK_TIME / 4).round() as u32 {
            fixture.advance_time(BLOCK_TIME / 4);
            for (height, _) in answer_requests(&mut fixture, token_offset) {
                if height > max_height {
                    (max_height, duration) = (height, fixture.now - start_time);
                }
            }
        }
        seal_block(std::slice::from_mut(&mut fixture), None);
    }
    (max_height.count_since(feed_height), duration)
}

#[test]
fn sends_no_request_while_its_renewals_are_prompt() {
    let mut fixture = Fixture::new();
    fixture.run_blocks(20);
    assert_eq!(answer_requests(&mut fixture, 0).len(), 0);
}

/// P4.
#[test]
fn names_the_heights_of_answers_for_at_most_a_ttl_after_the_feeds_last_block() {
    for (block_ms, min_lead) in [(400, 9), (1200, 3), (4000, 1)] {
        let (lead, duration) = run_without_connections(Duration::from_millis(block_ms), 0);
        assert!((min_lead..=15).contains(&lead), "{lead} blocks of {block_ms} ms");
        assert!(duration <= 16 * BLOCK_TIME, "{duration:?} with blocks of {block_ms} ms");
    }
}

#[test]
fn ignores_an_answer_with_another_token() {
    assert_eq!(run_without_connections(BLOCK_TIME, 1).0, 0);
}

/// P2.
#[test]
fn moves_the_self_fence_only_when_the_feed_shows_the_renewal() {
    let mut fixture = Fixture::new();
    let get_margin = |fixture: &Fixture| fixture.engine.get_status(fixture.now).lease_margin;
    (fixture.holds_commits, fixture.holds_feed) = (true, true);
    let feed_height = fixture.state.get_height();
    while fixture.state.get_height() < feed_height + 17 {
        fixture.run_blocks(1);
        if let Some((_, renewal)) = answer_requests(&mut fixture, 0).pop() {
            _ = fixture.include_transaction(&renewal);
        }
    }
    assert_eq!(get_margin(&fixture), Duration::ZERO);
    fixture.holds_feed = false;
    fixture.advance_time(BLOCK_TIME / 4);
    assert!(get_margin(&fixture) > Duration::ZERO);
}
