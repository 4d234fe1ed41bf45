//! Renewals, the self-fence, failover between voters, and the loss of a lease.

use std::time::Duration;

use leasehold_protocol::limits::{BLOCK_TIME, RENEWAL_BLOCKS};
use leasehold_protocol::wire::*;
use leasehold_protocol::*;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::client::*;
use crate::fixture::*;

/// The most blocks in the 15 s within which a failed executor's records are writable.
const MAX_REVERT_BLOCKS: u64 = 37;

fn start_match() -> (Fixture, Assignment, Writer) {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut writer = fixture.open_writer(assignment);
    fixture.apply(&mut writer, &encode_put(0, b"kept")).unwrap();
    fixture.run_blocks(1);
    (fixture, assignment, writer)
}

/// Applies before every block, and checks that nothing applies from the revert on.
fn run_until_reverted(fixture: &mut Fixture, assignment: Assignment, writer: &mut Writer) {
    for _ in 0..MAX_REVERT_BLOCKS {
        if let Some(end) = fixture.get_info(assignment).end {
            assert!(end.is_reverted);
            return;
        }
        let result = fixture.apply(writer, &encode_put(0, b"lost"));
        assert!(matches!(result, Ok(_) | Err(Error::Suspended | Error::Ending(_))));
        fixture.run_blocks(1);
    }
    panic!("delegation {} is still active", assignment.number);
}

#[test]
fn renews_an_idle_lease_every_third_block_without_credit() {
    let (mut fixture, assignment, mut writer) = start_match();
    fixture.credit = 0;
    let first = fixture.sent_commits.len();
    fixture.run_blocks(60);
    let heights: Vec<_> = fixture.sent_commits[first..].iter().map(|sent| sent.0).collect();
    assert_eq!(heights.len(), 20);
    assert!(heights.windows(2).all(|pair| pair[1] - pair[0] == RENEWAL_BLOCKS));
    assert_eq!(fixture.apply(&mut writer, &encode_put(0, b"b")), Ok(Sequence(2)));
    // A due checkpoint neither delays a renewal nor enters it, where it would evade the shares.
    fixture.run_blocks(2 * RENEWAL_BLOCKS);
    assert_eq!(fixture.sent_commits[first..].len(), 22);
    assert_eq!(fixture.get_info(assignment).committed_sequence, 1);
    fixture.credit = 1;
    fixture.run_blocks(2);
    assert_eq!(fixture.get_info(assignment).committed_sequence, 2);
}

#[test]
fn fences_itself_before_the_revert_and_then_registers_again() {
    let (mut fixture, assignment, mut writer) = start_match();
    fixture.is_partitioned = true;
    run_until_reverted(&mut fixture, assignment, &mut writer);
    assert_eq!(fixture.apply(&mut writer, &[]), Err(Error::Suspended));
    fixture.is_partitioned = false;
    fixture.run_blocks(6);
    let reason = CloseReason::Error(Error::LeaseEnded(assignment.lease));
    assert_eq!(fixture.expect_close(&writer), reason);
    assert!(fixture.get_lease().unwrap() > assignment.lease);
    assert_eq!(fixture.read_value("m/0"), Some(b"kept".to_vec()));
}

#[test]
fn suspends_during_a_ledger_outage_and_continues_without_a_rollback() {
    let (mut fixture, assignment, mut writer) = start_match();
    fixture.apply(&mut writer, &encode_put(0, b"b")).unwrap();
    fixture.is_partitioned = true;
    fixture.advance_time(Duration::from_secs(30));
    let messages = fixture.receive_messages(writer.connection);
    assert!(matches!(messages[..], [Response::Heartbeat { is_suspended: true, .. }]));
    assert_eq!(fixture.apply(&mut writer, &[]), Err(Error::Suspended));
    fixture.is_partitioned = false;
    fixture.elect_leader(0);
    fixture.run_blocks(6);
    assert_eq!(fixture.apply(&mut writer, &[]), Ok(Sequence(3)));
    let info = fixture.get_info(assignment);
    assert_eq!((info.committed_sequence, info.end), (Sequence(2), None));
}

#[test]
fn ends_an_idle_drain_only_once_the_ledger_knows_of_it() {
    let mut fixture = Fixture::new();
    fixture.is_partitioned = true;
    fixture.advance_time(Duration::from_secs(30));
    fixture.engine.start_drain();
    fixture.advance_time(Duration::from_secs(30));
    assert!(!fixture.engine.is_drained());
    fixture.is_partitioned = false;
    fixture.elect_leader(0);
    fixture.run_blocks(6);
    assert!(fixture.engine.is_drained());
}

#[test]
fn keeps_applying_across_an_election() {
    let (mut fixture, assignment, mut writer) = start_match();
    fixture.run_blocks(RENEWAL_BLOCKS - 1);
    fixture.elect_leader(0);
    for step in 0..30 {
        fixture.apply(&mut writer, &encode_put(0, &[step])).unwrap();
        if step < 7 {
            fixture.advance_time(BLOCK_TIME)
        } else {
            fixture.run_blocks(1)
        }
        // Commits go to the feed's source, which would also forward them as a follower.
        assert!(step < 7 || fixture.find_feed_source() == Some(0), "step {step}");
    }
    assert_eq!(fixture.get_info(assignment).committed_sequence, writer.count);
}

#[test]
fn applies_nothing_after_a_pause_beyond_the_lease() {
    let (mut fixture, assignment, mut writer) = start_match();
    fixture.apply(&mut writer, &encode_put(0, b"lost")).unwrap();
    fixture.holds_commits = true;
    fixture.run_blocks(1);
    (fixture.holds_commits, fixture.is_paused) = (false, true);
    let unread = fixture.delegate("n", 1);
    fixture.run_blocks(20);
    assert_eq!(fixture.apply(&mut writer, &[]), Err(Error::Suspended));
    for commit in std::mem::take(&mut fixture.held_commits) {
        assert!(fixture.include_transaction(&commit).is_err());
    }
    fixture.is_paused = false;
    fixture.run_blocks(3);
    assert!(matches!(fixture.expect_close(&writer), CloseReason::Error(Error::LeaseEnded(_))));
    for old in [assignment, unread] {
        let error = fixture.open_channel(create_open(old)).err();
        assert_eq!(error, Some(Error::StaleDelegation(old.number)));
    }
    assert_eq!(fixture.read_value("m/0"), Some(b"kept".to_vec()));
}

#[test]
fn learns_of_an_expiry_whose_feed_is_no_longer_retained() {
    let (mut fixture, assignment, writer) = start_match();
    fixture.is_partitioned = true;
    fixture.run_blocks(60);
    (fixture.is_partitioned, fixture.min_feed_height) = (false, Height(30));
    fixture.run_blocks(8);
    assert!(matches!(fixture.expect_close(&writer), CloseReason::Error(Error::LeaseEnded(_))));
    assert!(fixture.get_lease().unwrap() > assignment.lease);
}

#[test]
fn serves_a_delegation_that_was_granted_during_a_short_partition() {
    let (mut fixture, assignment, mut writer) = start_match();
    fixture.finish(&mut writer, &[]).unwrap();
    fixture.holds_feed = true;
    fixture.run_blocks(1);
    (fixture.holds_feed, fixture.is_partitioned) = (false, true);
    let keys = KeyList::new(["m/0"]).unwrap();
    let next = fixture.delegate_with(Delegate { keys, ..create_delegate("n", 1) });
    fixture.run_blocks(3);
    fixture.is_partitioned = false;
    fixture.run_blocks(4);
    assert!(matches!(fixture.expect_close(&writer), CloseReason::Ended(end) if !end.is_reverted));
    let mut next_writer = fixture.open_writer(next);
    assert_eq!(fixture.apply(&mut next_writer, &[]), Ok(Sequence(1)));
    assert_eq!(next.lease, assignment.lease);
}

#[test]
fn lets_the_previous_process_lease_expire_after_a_restart() {
    let (mut fixture, assignment, _) = start_match();
    fixture.restart_engine();
    fixture.run_blocks(2);
    let error = fixture.open_channel(create_open(assignment)).err();
    assert_eq!(error, Some(Error::StaleDelegation(assignment.number)));
    fixture.run_blocks(15);
    assert!(fixture.get_info(assignment).end.unwrap().is_reverted);
    assert!(fixture.get_lease().unwrap() > assignment.lease);
}

#[test]
fn loses_the_lease_when_only_its_uploads_are_blocked() {
    let (mut fixture, assignment, mut writer) = start_match();
    fixture.holds_commits = true;
    run_until_reverted(&mut fixture, assignment, &mut writer);
    assert!(matches!(fixture.expect_close(&writer), CloseReason::Error(Error::LeaseEnded(_))));
}

#[test]
fn stops_applying_to_a_revoked_delegation_although_it_has_not_seen_the_revoke() {
    let (mut fixture, assignment, mut writer) = start_match();
    fixture.holds_feed = true;
    fixture.submit(Body::Revoke(vec![assignment.number])).unwrap();
    run_until_reverted(&mut fixture, assignment, &mut writer);
    assert_eq!(fixture.apply(&mut writer, &[]), Err(Error::Suspended));
}

#[test]
fn renews_through_another_voter_while_bulk_data_blocks_the_link_to_the_leader() {
    let (mut fixture, _, mut writer) = start_match();
    // An idle link may have closed long before it is needed.
    for node in (0..5).filter(|&node| node != fixture.leader) {
        fixture.engine.handle_ledger_disconnected(node);
    }
    fixture.apply(&mut writer, &encode_put(0, b"renews")).unwrap();
    fixture.run_blocks(1);
    let get_expiry_height =
        |fixture: &Fixture| fixture.state.iterate_leases().next().unwrap().info.expiry_height;
    let expiry_height = get_expiry_height(&fixture);
    fixture.stalled_voter = Some(fixture.leader);
    let mut value = vec![0; 30_000];
    SmallRng::seed_from_u64(1).fill_bytes(&mut value);
    fixture.apply(&mut writer, &encode_put(0, &value)).unwrap();
    // The executor replaces the connection only after these blocks.
    fixture.run_blocks(RENEWAL_BLOCKS + 1);
    assert_eq!(fixture.read_value("m/0").unwrap(), b"renews");
    assert!(get_expiry_height(&fixture) > expiry_height);
}

#[test]
fn keeps_the_lease_while_its_feed_is_behind_by_more_than_the_ttl() {
    let (mut fixture, assignment, mut writer) = start_match();
    fixture.holds_feed = true;
    fixture.run_blocks(20);
    // Only the feed moves the self-fence.
    assert_eq!(fixture.apply(&mut writer, &[]), Err(Error::Suspended));
    fixture.holds_feed = false;
    fixture.run_blocks(3);
    assert_eq!(fixture.get_info(assignment).end, None);
    assert_eq!(fixture.apply(&mut writer, &[]), Ok(Sequence(2)));
}

#[test]
fn loses_the_lease_when_only_its_feed_has_stopped() {
    let (mut fixture, assignment, mut writer) = start_match();
    fixture.holds_feed = true;
    run_until_reverted(&mut fixture, assignment, &mut writer);
}

/// A link can stay slow for longer than P4 allows, so the revoke must not wait for it.
#[test]
fn revokes_an_unreachable_delegation_while_other_checkpoints_are_late() {
    let (mut fixture, silent, _) = start_match();
    let active = fixture.delegate("n", 1);
    fixture.run_blocks(limits::count_blocks(WRITER_SILENCE_TIMEOUT));
    let mut writer = fixture.open_writer(active);
    fixture.apply(&mut writer, &encode_put(0, b"late")).unwrap();
    fixture.holds_commits = true;
    fixture.run_blocks(2);
    let report = UnreachableReport::Delegations(vec![silent.number]);
    fixture.submit(Body::ReportUnreachable(report)).unwrap();
    fixture.run_blocks(3);
    assert!(fixture.get_info(silent).revoke_height.is_some());
    assert_eq!(fixture.get_info(active).revoke_height, None);
}

#[test]
fn revokes_an_unreachable_delegation_whose_final_checkpoint_is_late() {
    let (mut fixture, assignment, mut writer) = start_match();
    fixture.credit = 0;
    fixture.finish(&mut writer, &[]).unwrap();
    fixture.run_blocks(limits::count_blocks(WRITER_SILENCE_TIMEOUT));
    assert!(fixture.get_info(assignment).end.is_none());
    let report = UnreachableReport::Delegations(vec![assignment.number]);
    fixture.submit(Body::ReportUnreachable(report)).unwrap();
    fixture.run_blocks(3);
    assert!(fixture.get_info(assignment).revoke_height.is_some());

    fixture.credit = 100;
    fixture.run_blocks(3);
    let end = fixture.get_info(assignment).end.unwrap();
    assert_eq!((end.reason, end.is_reverted), (EndReason::Finished, false));
}

/// The leader times a revoke from its arrival, which can precede a commit of the same block.
#[test]
fn moves_the_self_fence_only_after_the_other_events_of_the_block() {
    let (mut fixture, _, mut writer) = start_match();
    fixture.apply(&mut writer, &encode_put(0, b"late")).unwrap();
    fixture.holds_feed = true;
    fixture.run_blocks(1);
    let (id, mut block) = fixture.get_next_feed_block();
    let height = block.height;
    assert!(block.events.iter().any(|event| matches!(event, LeaseEvent::Committed { .. })));
    // They take several slices.
    block.events.extend(vec![LeaseEvent::Revoked(DelegationNumber(99)); 1000]);
    let Fixture { mut engine, leader, now, .. } = fixture;
    let margin = engine.get_status(now).lease_margin;
    engine.handle_ledger_response(
        leader,
        LedgerResponse::FeedBlock { id, block, leader: Some(leader) },
        now,
    );
    while engine.get_status(now).height < height {
        assert_eq!(engine.get_status(now).lease_margin, margin);
        engine.run_tasks(now);
    }
    assert!(engine.get_status(now).lease_margin > margin);
}
