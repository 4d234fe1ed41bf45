//! A standby's replicas: their endings, their loss, and the executor's exit.

use std::time::Duration;

use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::cluster::Cluster;
use crate::fixture::*;
use crate::programs::{self, PERIOD, assemble_counter, create_match};
use crate::standby::{PRIMARY, STANDBY, start_match};

fn delegate_to_standby(cluster: &mut Cluster) -> Assignment {
    let placement = Placement { executor: Some("executor-2".to_owned()), ..Placement::default() };
    match cluster.submit(Body::Delegate(Delegate { placement, ..create_delegate("other", 1) })) {
        Effect::Delegated { assignment, .. } => assignment,
        effect => panic!("expected Delegated, not {effect:?}"),
    }
}

#[test]
fn reverts_only_the_members_of_a_group_that_it_inherits_without_a_replica() {
    let (mut cluster, assignment, mut writer) = start_match(3);
    let standby = cluster.find_executor(cluster.get_group(assignment).standby.unwrap());
    assert_eq!(standby, STANDBY);
    let other = delegate_to_standby(&mut cluster);
    cluster.apply_put(PRIMARY, &mut writer, b"lost");
    cluster.corrupt_replicas(STANDBY);
    cluster.kill_executor(PRIMARY);
    // The promotion precedes the standby's request to be detached.
    cluster.change_group(STANDBY, assignment, GroupAction::Promote);
    for _ in 0..37 {
        cluster.run_blocks(1);
        let info = cluster.executors[0].get_info(assignment);
        let is_inherited = info.end.is_none() && info.assignment.lease == other.lease;
        assert!(!is_inherited || info.group.unwrap().standby.is_none());
    }
    assert!(cluster.executors[0].get_info(assignment).end.unwrap().is_reverted);
    assert_eq!(cluster.executors[0].get_info(other).end, None);
    assert_eq!(cluster.executors[STANDBY].get_lease(), Some(other.lease));
}

/// Bug 573.
#[test]
fn detaches_itself_with_a_corrupt_replica_so_that_the_primary_recovers() {
    let (mut cluster, _, mut writer) = start_match(2);
    cluster.apply_put(PRIMARY, &mut writer, b"acknowledged");
    cluster.executors[PRIMARY].is_partitioned = true;
    cluster.corrupt_replicas(STANDBY);
    cluster.run_blocks(20);
    cluster.executors[PRIMARY].is_partitioned = false;
    cluster.run_blocks(20);
    assert_eq!(cluster.read_value().as_deref(), Some(&b"acknowledged"[..]));
}

#[test]
fn returns_a_group_that_switches_to_it_without_a_replica() {
    for is_primary_alive in [true, false] {
        let (mut cluster, assignment, mut writer) = start_match(2);
        let other = delegate_to_standby(&mut cluster);
        cluster.apply_put(PRIMARY, &mut writer, b"acknowledged");
        cluster.corrupt_replicas(STANDBY);
        cluster.executors[PRIMARY].is_paused = !is_primary_alive;
        cluster.change_group(STANDBY, assignment, GroupAction::Switch);
        cluster.run_blocks(37);
        let end = cluster.executors[0].get_info(assignment).end;
        assert_eq!(end.map(|end| end.is_reverted), (!is_primary_alive).then_some(true));
        assert_eq!(cluster.read_value().is_some(), is_primary_alive);
        assert_eq!(cluster.executors[0].get_info(other).end, None);
    }
}

#[test]
fn completes_a_drain_only_when_no_group_names_it_as_the_standby() {
    let (mut cluster, _, writer) = start_match(2);
    let finish = ExecutorRequest::Finish { channel: 0, number: 1, operations: &[], result: b"" };
    cluster.executors[PRIMARY].send_requests(writer.connection, &[finish]);
    cluster.run_blocks(3);
    assert_eq!(cluster.executors[PRIMARY].engine.count_delegations(), 0);
    let lease = cluster.executors[STANDBY].get_lease();
    let is_named = |cluster: &Cluster| {
        cluster.executors[0].state.iterate_groups().any(|group| group.standby == lease)
    };
    // The primary cannot detach the standby meanwhile.
    cluster.executors[PRIMARY].holds_commits = true;
    cluster.executors[STANDBY].engine.start_drain();
    cluster.run_blocks(3);
    assert!(is_named(&cluster) && !cluster.executors[STANDBY].engine.is_drained());
    cluster.executors[PRIMARY].holds_commits = false;
    cluster.run_blocks(3);
    assert!(!is_named(&cluster) && cluster.executors[STANDBY].engine.is_drained());
}

#[test]
fn continues_a_drain_through_an_outage_until_its_promotion_in_an_empty_group_is_decided() {
    let (mut cluster, first, writer) = start_match(2);
    let group = cluster.get_group(first).id;
    let finish = ExecutorRequest::Finish { channel: 0, number: 1, operations: &[], result: b"" };
    cluster.executors[PRIMARY].send_requests(writer.connection, &[finish]);
    cluster.run_blocks(3);
    // The primary cannot detach the standby meanwhile.
    cluster.executors[PRIMARY].holds_commits = true;
    cluster.executors[STANDBY].engine.start_drain();
    cluster.run_blocks(2);

    // The outage suspends the standby's lease, and its `Promote` waits for a block.
    (cluster.holds_streams, cluster.executors[STANDBY].holds_commits) = (true, true);
    cluster.advance_time(Duration::from_secs(7));
    assert!(!cluster.executors[STANDBY].engine.is_drained());
    let second = cluster.delegate("second");
    assert_eq!(cluster.get_group(second).id, group);
    assert!(!cluster.executors[STANDBY].engine.is_drained());

    cluster.executors[STANDBY].holds_commits = false;
    let promote = cluster.executors[STANDBY].held_commits.remove(0);
    cluster.seal_block(Some(&promote)).unwrap().unwrap().result.unwrap();
    let lease = cluster.executors[0].get_info(second).assignment.lease;
    assert_eq!(cluster.find_executor(lease), STANDBY);
    (cluster.holds_streams, cluster.executors[PRIMARY].holds_commits) = (false, false);
    cluster.run_blocks(10);
    assert!(cluster.executors[STANDBY].engine.is_drained());
    let end = cluster.executors[0].get_info(second).end.unwrap();
    assert_eq!((end.reason, end.is_reverted), (EndReason::Moved, false));
}

#[test]
fn keeps_its_replica_after_a_switch_that_follows_the_failure_of_a_program() {
    let (mut cluster, module) = (Cluster::new(2), assemble_counter());
    let request = Delegate { has_standby: true, ..create_match("m", &module, Some(PERIOD)) };
    let assignment = programs::start_match(&mut cluster, &module, request);
    let (mut writer, _) = cluster.open_channel(PRIMARY, create_open(assignment)).unwrap();
    // All later ticks trap, and the final checkpoint gets no credit.
    cluster.executors[PRIMARY].credit = 0;
    cluster.apply_put(PRIMARY, &mut writer, &[1; 48]);
    cluster.run_blocks(4);
    let group = cluster.get_group(assignment).id;
    let lease = cluster.executors[STANDBY].get_lease().unwrap();
    let target = cluster.executors[0].state.find_lease(lease).unwrap().info.clone().into();
    cluster.executors[PRIMARY].added_events.push(LeaseEvent::GroupMoveRequested { group, target });
    cluster.run_blocks(2);

    let (executor, mut writer, _) = cluster.reopen_writer(assignment);
    assert_eq!(executor, STANDBY);
    cluster.apply_put(STANDBY, &mut writer, &[0; 48]);
    cluster.kill_executor(STANDBY);
    cluster.run_blocks(25);
    assert_eq!(cluster.executors[0].get_info(assignment).end, None);
}
