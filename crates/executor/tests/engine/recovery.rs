//! An executor keeps the state of a reverted delegation, and commits it under the offered number.

use std::time::Duration;

use leasehold_protocol::wire::Open;
use leasehold_protocol::*;

use crate::client::*;
use crate::cluster::Cluster;
use crate::fixture::*;
use crate::programs;
use crate::standby::{PRIMARY, STANDBY, start_match};
use crate::uploads::Match;

/// Returns a delegation whose transaction `applied` the ledger has reverted in a partition.
fn revert_in_partition(
    fixture: &mut Fixture,
    recovery_timeout_ms: Option<u32>,
    finishes: bool,
) -> (Assignment, Writer) {
    let assignment =
        fixture.delegate_with(Delegate { recovery_timeout_ms, ..create_delegate("m", 1) });
    let mut writer = fixture.open_writer(assignment);
    fixture.is_partitioned = true;
    let submit = if finishes { Fixture::finish } else { Fixture::apply };
    submit(fixture, &mut writer, &encode_put(0, b"applied")).unwrap();
    while fixture.get_info(assignment).end.is_none() {
        fixture.run_blocks(1);
    }
    (assignment, writer)
}

fn get_continuation(fixture: &Fixture, assignment: Assignment) -> Continuation {
    fixture.get_info(assignment).end.unwrap().continuation
}

#[track_caller]
fn get_recovery(fixture: &Fixture, assignment: Assignment) -> DelegationInfo {
    match get_continuation(fixture, assignment) {
        Continuation::Recovered(successor) => fixture.get_info(successor),
        other => panic!("expected Recovered, not {other:?}"),
    }
}

fn count_retained(fixture: &Fixture) -> usize {
    fixture.engine.get_status(fixture.now).retained_count
}

#[test]
fn commits_its_log_with_the_slots_and_continues_the_match_after_a_partition() {
    let mut fixture = Fixture::new();
    let (assignment, _) = revert_in_partition(&mut fixture, Some(20_000), false);
    assert_eq!(fixture.read_value("m/0"), None);
    fixture.is_partitioned = false;
    fixture.run_blocks(20);
    let recovery = get_recovery(&fixture, assignment);
    assert_eq!(fixture.read_value("m/0").unwrap(), b"applied");
    assert_eq!((recovery.slots[0].count, &recovery.slots[0].epoch_starts[..]), (1, &[0][..]));
    let successor = recovery.end.unwrap().continuation.get_successor().unwrap();
    assert!(fixture.open_channel(create_open(recovery.assignment)).is_err());
    let (_, opened) =
        fixture.open_channel(Open { writer: None, ..create_open(successor) }).unwrap();
    assert_eq!((opened.snapshot.sequence, count_retained(&fixture)), (Sequence(1), 0));
}

#[test]
fn recovers_a_finish_that_it_had_acknowledged() {
    let mut fixture = Fixture::new();
    let (assignment, _) = revert_in_partition(&mut fixture, Some(20_000), true);
    fixture.is_partitioned = false;
    fixture.run_blocks(20);
    assert_eq!(get_recovery(&fixture, assignment).end.unwrap().reason, EndReason::Finished);
    assert_eq!(fixture.read_value("m/0").unwrap(), b"applied");
}

/// Returns a delegation that has started and reverted in a partition, which has just ended.
fn revert_before_load(fixture: &mut Fixture) -> Assignment {
    fixture.is_partitioned = true;
    let recovery_timeout_ms = Some(20_000);
    let assignment =
        fixture.delegate_with(Delegate { recovery_timeout_ms, ..create_delegate("m", 1) });
    fixture.run_blocks(20);
    assert_eq!(get_continuation(fixture, assignment), Continuation::Recoverable);
    // The feed of the expired lease is gone, and with it the grant.
    (fixture.is_partitioned, fixture.min_feed_height) = (false, fixture.state.get_height());
    assignment
}

#[test]
fn continues_a_match_that_it_had_not_loaded() {
    let mut fixture = Fixture::new();
    let assignment = revert_before_load(&mut fixture);
    fixture.run_blocks(20);
    let end = get_recovery(&fixture, assignment).end.unwrap();
    let open = create_open(end.continuation.get_successor().unwrap());
    let (mut writer, _) = fixture.open_with_fence(open).unwrap();
    assert_eq!(fixture.apply(&mut writer, &encode_put(0, b"first")), Ok(Sequence(1)));
}

#[test]
fn declines_a_match_that_it_had_not_loaded_if_the_base_does_not_arrive() {
    let mut fixture = Fixture::new();
    let assignment = revert_before_load(&mut fixture);
    fixture.holds_grants = true;
    fixture.run_blocks(150);
    assert_eq!(get_continuation(&fixture, assignment), Continuation::Resumable);
    assert_eq!(fixture.engine.get_status(fixture.now).counters.lost_leases, 1);
}

#[test]
fn declines_a_match_that_it_has_served_and_whose_state_it_has_dropped() {
    let mut fixture = Fixture::new();
    let mut game = Match::start(&mut fixture, "m");
    fixture.commit_refusal = Some(Error::Invalid("injected".to_owned()));
    game.write_bytes(&mut fixture, 8);
    while fixture.get_info(game.assignment).end.is_none() {
        fixture.run_blocks(1);
    }
    fixture.commit_refusal = None;
    fixture.run_blocks(10);
    assert_eq!(get_continuation(&fixture, game.assignment), Continuation::Resumable);
}

#[test]
fn discards_a_state_for_which_no_offer_arrives() {
    let mut fixture = Fixture::new();
    let (assignment, writer) = revert_in_partition(&mut fixture, None, false);
    assert_eq!(get_continuation(&fixture, assignment), Continuation::Resumable);
    fixture.is_partitioned = false;
    fixture.run_blocks(20);
    fixture.expect_close(&writer);
    assert_eq!(count_retained(&fixture), 1);
    fixture.run_blocks(40);
    assert_eq!((count_retained(&fixture), fixture.read_value("m/0")), (0, None));
}

#[test]
fn commits_a_checkpoint_that_missed_the_deadline_of_its_own_revoke() {
    let mut fixture = Fixture::new();
    let mut game = Match::start(&mut fixture, "m");
    fixture.link.max_request_bytes = Some(1000);
    game.write_bytes(&mut fixture, 6000);
    while fixture.get_info(game.assignment).end.is_none() {
        fixture.run_blocks(1);
    }
    assert_eq!(game.count_uncommitted(&fixture), 1);
    fixture.link.max_request_bytes = None;
    fixture.run_blocks(30);
    let recovery = get_recovery(&fixture, game.assignment);
    let end = recovery.end.unwrap();
    assert_eq!((recovery.committed_sequence, end.reason), (Sequence(1), EndReason::Revoked));
}

/// Partitions both executors until the delegation reverts. The lease of `first` expires first, so
/// the other one is a holder. A primary that expires first is one too.
fn revert_pair(first: usize) -> (Cluster, Assignment) {
    let (mut cluster, assignment, mut writer) = start_match(2);
    let first_lease = cluster.executors[first].get_lease().unwrap();
    let other_lease = cluster.executors[1 - first].get_lease().unwrap();
    // The executors learn of no block from here on.
    cluster.executors.iter_mut().for_each(|executor| executor.is_partitioned = true);
    cluster.apply_put(PRIMARY, &mut writer, b"applied");
    cluster.run_blocks(1);
    renew_lease(&mut cluster, other_lease);
    while cluster.executors[0].get_info(assignment).end.is_none() {
        cluster.run_blocks(1);
    }
    assert_ne!(cluster.executors[0].get_info(assignment).assignment.lease, first_lease);
    assert_eq!(cluster.read_value(), None);
    (cluster, assignment)
}

fn renew_lease(cluster: &mut Cluster, lease: LeaseId) {
    let fixture = &mut cluster.executors[0];
    let commit = Commit {
        lease,
        reference_height: fixture.state.get_height(),
        is_draining: false,
        intake_limit: 0,
        commit_lag_ms: 0,
        checkpoints: Vec::new(),
        utilization_percent: 0,
        confirms_allowances: false,
    };
    let signed = fixture.sign_body(&create_config(1, 0).key, Body::Commit(commit));
    cluster.seal_block(Some(&signed)).unwrap().unwrap();
}

#[test]
fn last_primary_on_the_ledger_recovers_although_it_has_only_a_replica() {
    let cases = [
        (PRIMARY, "executor-2", false),
        (PRIMARY, "executor-2", true),
        (STANDBY, "executor-1", false),
    ];
    for (first, holder_name, is_feed_lost) in cases {
        let (mut cluster, assignment) = revert_pair(first);
        let executor = &mut cluster.executors[1 - first];
        // Without the old lease's feed, the standby never learns of its promotion.
        if is_feed_lost {
            executor.min_feed_height = executor.state.get_height();
        }
        executor.is_partitioned = false;
        cluster.run_blocks(20);
        assert_eq!(get_recovery(&cluster.executors[0], assignment).executor, holder_name);
        assert_eq!(cluster.read_value().unwrap(), b"applied");
    }
}

#[test]
fn old_primary_recovers_if_its_promoted_standby_stays_away() {
    let (mut cluster, assignment) = revert_pair(PRIMARY);
    cluster.executors[PRIMARY].is_partitioned = false;
    cluster.run_blocks(20);
    assert_eq!(get_recovery(&cluster.executors[0], assignment).executor, "executor-1");
    assert_eq!(cluster.read_value().unwrap(), b"applied");
}

/// The old primary may recover until that commit, and lacks whatever the standby would apply.
#[test]
fn overdue_standby_serves_nothing_between_its_promotion_and_its_next_commit() {
    let (mut cluster, assignment, _) = start_match(2);
    let primary_lease = cluster.get_group(assignment).primary;
    cluster.executors[PRIMARY].is_partitioned = true;
    // No request for a promotion arrives, and the standby's renewals end a little later.
    cluster.executors[STANDBY].drops_relays = true;
    cluster.run_blocks(4);
    cluster.executors[STANDBY].holds_commits = true;
    while cluster.get_group(assignment).primary == primary_lease {
        cluster.run_blocks(1);
    }
    let is_suspended = |cluster: &Cluster| {
        let Fixture { engine, now, .. } = &cluster.executors[STANDBY];
        engine.get_status(*now).lease_margin.is_zero()
    };
    cluster.advance_time(Duration::from_millis(10));
    assert!(is_suspended(&cluster));
    let standby_lease = cluster.get_group(assignment).primary;
    let Some((_, renewal)) = cluster.executors[STANDBY].sent_commits.last().cloned() else {
        panic!("lease {standby_lease} has sent no renewal")
    };
    cluster.seal_block(Some(&renewal)).unwrap().unwrap();
    cluster.advance_time(Duration::from_millis(10));
    assert!(!is_suspended(&cluster));
}

#[test]
fn declines_an_offer_for_another_term() {
    let (mut cluster, assignment) = revert_pair(STANDBY);
    cluster.executors[PRIMARY].alter_event = Some(|event| {
        if let LeaseEvent::RecoveryOffered(offer) = event {
            offer.term = offer.term.map(|(group, term)| (group, GroupEpoch(term.0 + 1)));
        }
    });
    cluster.executors[PRIMARY].is_partitioned = false;
    cluster.run_blocks(20);
    assert_eq!(get_continuation(&cluster.executors[0], assignment), Continuation::Resumable);
    assert_eq!(cluster.read_value(), None);
}

/// The fixture's clock stops while the engine has a deadline in the past.
#[test]
fn recovers_the_ticks_of_a_program_and_does_not_spin_during_the_suspension() {
    let (mut cluster, module) = (Cluster::new(2), programs::assemble_counter());
    let request = programs::create_match("m", &module, Some(programs::PERIOD));
    let request = Delegate { recovery_timeout_ms: Some(20_000), ..request };
    let assignment = programs::start_match(&mut cluster, &module, request);
    cluster.run_blocks(4);
    cluster.executors[0].holds_commits = true;
    cluster.run_blocks(4);
    cluster.executors[0].is_partitioned = true;
    cluster.run_blocks(20);
    (cluster.executors[0].is_partitioned, cluster.executors[0].holds_commits) = (false, false);
    cluster.run_blocks(20);
    let fixture = &cluster.executors[1];
    let reverted_sequence = fixture.get_info(assignment).committed_sequence;
    assert!(get_recovery(fixture, assignment).committed_sequence > reverted_sequence);
}

fn run_until_drained(cluster: &mut Cluster, executor: usize) {
    for _ in 0..60 {
        if cluster.executors[executor].engine.is_drained() {
            return;
        }
        cluster.run_blocks(1);
    }
    panic!("the drain of executor {executor} did not end within 60 blocks");
}

#[test]
fn drain_registers_as_draining_and_recovers_a_delegation_or_a_replica() {
    for holder in [PRIMARY, STANDBY] {
        let (mut cluster, assignment) = revert_pair(1 - holder);
        let fixture = &mut cluster.executors[holder];
        fixture.engine.start_drain();
        // Without the old lease's feed, the standby never learns of its promotion.
        (fixture.min_feed_height, fixture.is_partitioned) = (fixture.state.get_height(), false);
        for _ in 0..20 {
            let fixture = &cluster.executors[holder];
            assert!(fixture.state.iterate_leases().all(|lease| lease.info.is_draining));
            assert!(!fixture.engine.is_drained() || cluster.read_value().is_some());
            cluster.run_blocks(1);
        }
        assert!(cluster.executors[holder].engine.is_drained());
        get_recovery(&cluster.executors[0], assignment);
        assert_eq!(cluster.read_value().unwrap(), b"applied");
    }
}

#[test]
fn drain_ends_after_the_ledger_has_included_its_decline() {
    let (mut cluster, assignment) = revert_pair(STANDBY);
    cluster.executors[PRIMARY].alter_event = Some(|event| {
        if let LeaseEvent::RecoveryOffered(offer) = event {
            offer.term = None;
        }
    });
    cluster.executors[PRIMARY].engine.start_drain();
    cluster.executors[PRIMARY].is_partitioned = false;
    run_until_drained(&mut cluster, PRIMARY);
    assert_eq!(get_continuation(&cluster.executors[0], assignment), Continuation::Resumable);
}

#[test]
fn drain_ends_if_no_offer_arrives() {
    let (mut cluster, _) = revert_pair(STANDBY);
    cluster.executors[STANDBY].engine.start_drain();
    cluster.executors[STANDBY].is_partitioned = false;
    run_until_drained(&mut cluster, STANDBY);
    assert_eq!(count_retained(&cluster.executors[STANDBY]), 0);
}

#[test]
fn drain_without_a_lease_ends_after_the_max_recovery_timeout() {
    let mut fixture = Fixture::new();
    revert_in_partition(&mut fixture, Some(20_000), false);
    fixture.engine.start_drain();
    (fixture.is_partitioned, fixture.drops_relays) = (false, true);
    while fixture.get_lease().is_some() {
        fixture.run_blocks(1);
    }
    fixture.is_partitioned = true;
    fixture.advance_time(limits::MAX_RECOVERY_TIMEOUT - 2 * limits::BLOCK_TIME);
    assert!(!fixture.engine.is_drained());
    fixture.advance_time(3 * limits::BLOCK_TIME);
    assert!(fixture.engine.is_drained());
}
