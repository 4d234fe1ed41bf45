//! A delegation that returns to an executor has the ledger's base, and one whose checkpoints are
//! refused ends.

use leasehold_protocol::limits::{BLOCK_TIME, MAX_RECORD_BYTES};
use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::checkpoints::get_end_reason;
use crate::client::*;
use crate::cluster::Cluster;
use crate::fixture::*;
use crate::standby::{PRIMARY, STANDBY};

/// 14.8 s.
const MAX_LOCKED_BLOCKS: u64 = 37;

/// Its grant takes several reads, and its checkpoint a whole slice of a plan.
fn delegate_large(cluster: &mut Cluster, name: &str) -> Assignment {
    let puts: Vec<_> = (0..7).map(|id| encode_put(id, &[7; MAX_RECORD_BYTES])).collect();
    let effect = cluster.submit(Body::Delegate(Delegate {
        operations: puts.concat().into(),
        has_standby: true,
        placement: Placement { executor: Some("executor-1".to_owned()), ..Placement::default() },
        ..create_delegate(name, puts.len())
    }));
    let Effect::Delegated { assignment, .. } = effect else { panic!("unexpected {effect:?}") };
    assignment
}

/// Checks that `PRIMARY` serves the delegation `m` again, and commits a transaction.
fn assert_commits_after_return(cluster: &mut Cluster, assignment: Assignment) {
    assert_eq!(cluster.get_group(assignment).primary, assignment.lease);
    let open = Open { writer: Some(create_claim(1, 9)), ..create_open(assignment) };
    let mut writer = cluster.open_channel(PRIMARY, open).unwrap().0;
    cluster.apply_put(PRIMARY, &mut writer, b"returned");
    cluster.run_blocks(3);
    assert!(cluster.read_value().unwrap() == b"returned");
}

#[test]
fn loads_the_current_grant_after_an_interrupted_load() {
    let mut cluster = Cluster::new(2);
    cluster.delegate("first");
    cluster.run_blocks(2);
    let primary = &mut cluster.executors[PRIMARY];
    primary.max_grant_read_count = primary.grant_read_count + 1;
    // No other grant may replace the cached one.
    cluster.submit(Body::Revoke(vec![DelegationNumber(1)]));
    let assignment = delegate_large(&mut cluster, "m");
    assert_eq!(cluster.executors[PRIMARY].engine.count_delegations(), 0);
    cluster.change_group(STANDBY, assignment, GroupAction::Promote);
    cluster.run_blocks(30);
    let (executor, mut writer, _) = cluster.reopen_writer(assignment);
    cluster.apply_put(executor, &mut writer, b"elsewhere");
    cluster.run_blocks(2);
    assert_eq!(cluster.get_group(assignment).standby, Some(assignment.lease));

    cluster.executors[PRIMARY].max_grant_read_count = usize::MAX;
    cluster.kill_executor(STANDBY);
    cluster.run_blocks(3);
    assert_commits_after_return(&mut cluster, assignment);
}

#[test]
fn discards_a_checkpoint_that_was_packed_in_an_earlier_term() {
    (1..=4).for_each(change_terms_during_plan);
}

/// The group leaves its primary and returns after `slice_count` slices of a plan.
fn change_terms_during_plan(slice_count: usize) {
    let mut cluster = Cluster::new(2);
    let assignment = delegate_large(&mut cluster, "m");
    cluster.run_blocks(3);
    let mut writer = cluster.open_channel(PRIMARY, create_open(assignment)).unwrap().0;
    cluster.apply_put(PRIMARY, &mut writer, b"packed");
    let primary = &mut cluster.executors[PRIMARY];
    primary.send_credit();
    (0..slice_count).for_each(|_| primary.engine.run_tasks(primary.now));
    primary.is_paused = true;
    cluster.executors[STANDBY].is_paused = true;
    cluster.change_group(STANDBY, assignment, GroupAction::Switch);
    cluster.change_group(PRIMARY, assignment, GroupAction::Promote);
    cluster.executors[PRIMARY].is_paused = false;
    cluster.executors[PRIMARY].advance_time(BLOCK_TIME);
    cluster.run_blocks(3);
    assert_commits_after_return(&mut cluster, assignment);
}

/// Returns two delegations with an uncommitted transaction. The ledger refuses the first one's checkpoints.
fn start_refused_match() -> (Fixture, [(Assignment, Writer); 2]) {
    let mut fixture = Fixture::new();
    let matches = ["refused", "healthy"].map(|name| fixture.delegate(name, 1)).map(|assignment| {
        let mut writer = fixture.open_writer(assignment);
        fixture.apply(&mut writer, &encode_put(0, b"a")).unwrap();
        (assignment, writer)
    });
    fixture.alter_commit = Some(|commit| {
        for checkpoint in commit.checkpoints.iter_mut().filter(|it| it.delegation.0 == 1) {
            checkpoint.base_sequence = Sequence(9);
        }
    });
    (fixture, matches)
}

#[test]
fn reverts_only_the_delegation_whose_checkpoints_are_refused() {
    let (mut fixture, [(refused, writer), (healthy, _)]) = start_refused_match();
    fixture.run_blocks(MAX_LOCKED_BLOCKS);
    assert_eq!(get_end_reason(&fixture, refused), Some((EndReason::Revoked, true)));
    assert!(matches!(fixture.expect_close(&writer), CloseReason::Ended(_)));
    assert_eq!(get_end_reason(&fixture, healthy), None);
    assert_eq!(fixture.read_value("healthy/0").unwrap(), b"a");
}

#[test]
fn keeps_a_delegation_that_commits_between_its_refusals() {
    let (mut fixture, [(assignment, mut writer), _]) = start_refused_match();
    for _ in 0..5 {
        fixture.run_blocks(2);
        let alter_commit = fixture.alter_commit.take();
        fixture.run_blocks(2);
        fixture.alter_commit = alter_commit;
        fixture.apply(&mut writer, &encode_put(0, b"b")).unwrap();
    }
    assert_eq!(fixture.engine.get_status(fixture.now).counters.failed_checkpoints, 10);
    assert_eq!(fixture.get_info(assignment).revoke_height, None);
}

#[test]
fn gives_up_the_lease_if_its_revokes_are_lost() {
    let (mut fixture, [(assignment, _), _]) = start_refused_match();
    fixture.drops_relays = true;
    fixture.run_blocks(80);
    assert_eq!(get_end_reason(&fixture, assignment), Some((EndReason::LeaseExpired, true)));
}

#[test]
fn revokes_after_refusals_of_whole_commits_unless_they_report_overload() {
    let overloaded = Error::Overloaded { reason: String::new(), retry_after_ms: 0 };
    for (error, is_revoke_expected) in [(Error::Invalid(String::new()), true), (overloaded, false)]
    {
        let (mut fixture, [_, (assignment, _)]) = start_refused_match();
        fixture.commit_refusal = Some(error);
        fixture.run_blocks(MAX_LOCKED_BLOCKS);
        let expected = is_revoke_expected.then_some((EndReason::Revoked, true));
        assert_eq!(get_end_reason(&fixture, assignment), expected);
    }
}

#[test]
fn names_the_base_sequence_in_every_checkpoint() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut writer = fixture.open_writer(assignment);
    for expected_sequence in 0..3 {
        fixture.apply(&mut writer, &encode_put(0, b"a")).unwrap();
        fixture.run_blocks(1);
        let base_sequence = fixture.sent_commits.iter().rev().find_map(|(_, sent)| {
            let Body::Commit(commit) = &sent.transaction.body else { return None };
            Some(commit.checkpoints.first()?.base_sequence)
        });
        assert_eq!(base_sequence, Some(Sequence(expected_sequence)));
    }
}
