//! What lost, delayed and duplicated messages may add to an election and to a commit.

use std::time::Duration;

use leasehold_consensus::{Body, RaftKind};

use crate::fixture::Cluster;

#[test]
fn old_heartbeats_of_a_dead_leader_do_not_delay_the_election() {
    for restarts_leader in [false, true] {
        let mut cluster = Cluster::start();
        let voters @ [leader, ..] = cluster.sort_voters();
        cluster.delivered.clear();
        cluster.run_for_seconds(5);
        let mut duplicates = std::mem::take(&mut cluster.delivered).into_iter();
        cluster.stop_node(leader);
        if restarts_leader {
            cluster.restart_node(leader);
        }
        let start_time = cluster.now;
        while cluster.find_leader(&voters).is_none() {
            assert!(cluster.now - start_time < Duration::from_millis(1250));
            cluster.in_flight.extend(duplicates.next());
            cluster.take_step();
        }
    }
}

#[test]
fn old_responses_do_not_pass_the_quorum_check_of_an_isolated_leader() {
    let mut cluster = Cluster::start();
    let [leader, ..] = cluster.sort_voters();
    cluster.delivered.clear();
    cluster.run_for_seconds(5);
    let mut duplicates = std::mem::take(&mut cluster.delivered).into_iter();
    cluster.isolated = vec![leader];
    let start_time = cluster.now;
    while cluster.find_leader(&[leader]).is_some() {
        assert!(cluster.now - start_time < Duration::from_millis(1450));
        cluster.deliver_message(duplicates.next().unwrap());
        cluster.take_step();
    }
}

#[test]
fn lost_append_is_repeated_without_a_heartbeat_response() {
    let mut cluster = Cluster::start();
    let [leader, follower, _, isolated @ ..] = cluster.sort_voters();
    cluster.isolated = isolated.to_vec();
    // The commit of this entry waits for the isolated voters, and that of the next does not.
    cluster.propose(leader, "first");
    cluster.run_for_seconds(1);
    let mut append_count = 0;
    cluster.is_lost = Some(Box::new(move |(_, to, message)| {
        let Body::Raft(message) = &message.body else { return false };
        let has_entries = *to == follower && !message.entries.is_empty();
        append_count += u32::from(has_entries);
        message.kind == RaftKind::HeartbeatResponse || (has_entries && append_count <= 3)
    }));
    let start_time = cluster.now;
    let index = cluster.propose(leader, "second");
    while cluster.get_consensus(leader).get_status().commit_index < index {
        assert!(cluster.now - start_time < Duration::from_millis(250));
        cluster.take_step();
    }
}
