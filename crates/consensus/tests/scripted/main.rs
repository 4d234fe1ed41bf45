//! Scripted cases. The simulator covers their random combinations.

mod agreement;
mod archives;
mod fixture;
mod slow_environment;
mod unreliable_network;

use std::time::Duration;

use bytes::Bytes;
use fixture::{ALL, Cluster};
use leasehold_consensus::{Body, RaftKind, Role};
use leasehold_protocol::{NodeIndex, StateHash};

#[test]
fn elects_a_leader_within_the_longest_election_timeout() {
    let mut cluster = Cluster::start();
    for _ in 0..20 {
        let [leader, followers @ ..] = cluster.sort_voters();
        let start = cluster.now;
        cluster.stop_node(leader);
        cluster.wait_for_leader(&followers);
        assert!(cluster.now - start <= Duration::from_millis(1250));
        cluster.restart_node(leader);
        cluster.run_for_seconds(1);
    }
}

#[test]
fn three_voters_elect_a_leader_although_each_first_request_is_lost() {
    let mut cluster = Cluster::start();
    let [leader, follower, others @ ..] = cluster.sort_voters();
    cluster.stop_node(leader);
    cluster.stop_node(follower);
    let mut seen_requests = Vec::new();
    cluster.is_lost = Some(Box::new(move |(from, to, message)| {
        let Body::Raft(message) = &message.body else { return false };
        let request = (*from, *to, message.kind, message.term);
        let is_first = !seen_requests.contains(&request);
        seen_requests.push(request);
        is_first && matches!(message.kind, RaftKind::PreVote | RaftKind::Vote)
    }));
    let start_time = cluster.now;
    cluster.wait_for_leader(&others);
    assert!(cluster.now - start_time <= Duration::from_millis(1250));
}

#[test]
fn wiped_follower_recovers_without_an_election() {
    let mut cluster = Cluster::start();
    let [leader, follower, ..] = cluster.sort_voters();
    let index = cluster.propose(leader, "entry");
    let term = cluster.get_node(leader).leading_term;
    cluster.wipe_node(follower);
    cluster.run_for_seconds(1);
    assert_eq!(cluster.get_role(follower), Role::Follower);
    assert_eq!(cluster.get_node(follower).disk.get_entry(index).unwrap().data, "entry");
    assert_eq!(cluster.get_node(leader).leading_term, term);
}

#[test]
fn wiped_member_of_a_quorum_elects_no_leader_that_lacks_its_entry() {
    let mut cluster = Cluster::start();
    let [a, b, c, d, e] = cluster.sort_voters();
    cluster.isolated = vec![d, e];
    let index = cluster.propose(a, "entry");
    // The leader holds the commit briefly for the two followers that cannot execute the entry.
    cluster.run_for_seconds(1);
    assert_eq!(cluster.get_consensus(a).get_status().commit_index, index);
    cluster.wipe_node(c);
    cluster.isolated = vec![a, b];
    cluster.run_for_seconds(10);
    assert_eq!(cluster.find_leader(&ALL), None);
    let status = cluster.get_consensus(c).get_status();
    assert_eq!((status.role, status.silent_voters.len()), (Role::Recovering, 2));
    cluster.isolated.clear();
    cluster.run_for_seconds(5);
    for node in ALL {
        assert_eq!(cluster.get_node(node).disk.get_entry(index).unwrap().data, "entry");
    }
}

#[test]
fn two_corrupt_voters_recover_after_a_power_loss_and_count_as_intact_again() {
    let mut cluster = Cluster::start();
    let [leader, ..] = cluster.sort_voters();
    let index = cluster.propose(leader, "entry");
    for corrupt_nodes in [[0, 1], [2, 3], [4, 0]] {
        ALL.into_iter().for_each(|node| cluster.restart_node(node));
        corrupt_nodes.into_iter().for_each(|node| cluster.corrupt_node(node));
        let leader = cluster.wait_for_leader(&ALL);
        cluster.run_for_seconds(1);
        cluster.propose(leader, "later entry");
    }
    for node in ALL {
        assert_eq!(cluster.get_node(node).disk.get_entry(index).unwrap().data, "entry");
    }
}

#[test]
fn three_corrupt_voters_keep_the_others_from_continuing_without_their_entry() {
    let mut cluster = Cluster::start();
    let [a, b, c, d, e] = cluster.sort_voters();
    cluster.isolated = vec![d, e];
    cluster.propose(a, "entry");
    cluster.run_for_seconds(1);
    cluster.isolated.clear();
    let mut corrupt_nodes = [a, b, c];
    corrupt_nodes.sort_unstable();
    corrupt_nodes.into_iter().for_each(|node| cluster.corrupt_node(node));
    for _ in 0..2 {
        cluster.run_for_seconds(10);
        assert_eq!(cluster.find_leader(&ALL), None);
        assert_eq!(cluster.get_consensus(a).get_status().corrupt_voters, corrupt_nodes);
        ALL.into_iter().for_each(|node| cluster.restart_node(node));
    }
    // Voters that know nothing of their loss learn from the others that the chain has started.
    cluster.has_chain_started = true;
    cluster.restart_node(d);
    cluster.has_chain_started = false;
    corrupt_nodes.into_iter().for_each(|node| cluster.wipe_node(node));
    cluster.run_for_seconds(10);
    assert_eq!(cluster.find_leader(&ALL), None);
    assert_eq!(cluster.get_consensus(a).get_status().corrupt_voters, corrupt_nodes);
}

#[test]
fn wiped_voter_that_restarts_during_its_catch_up_does_not_count_as_intact() {
    let mut cluster = Cluster::start();
    let [a, b, c, ..] = cluster.sort_voters();
    // Each entry fills an append, and only the first of those arrives.
    (0..2).for_each(|_| _ = cluster.propose(a, vec![1; 3 << 20]));
    cluster.is_lost = Some(Box::new(move |(_, to, message)| {
        let Body::Raft(message) = &message.body else { return false };
        *to == c && message.index > 0 && message.entries.iter().any(|it| !it.data.is_empty())
    }));
    cluster.wipe_node(c);
    cluster.run_for_seconds(1);
    assert!(cluster.get_node(c).disk.get_entry(1).is_some());
    assert_eq!(cluster.get_role(c), Role::Recovering);
    cluster.is_lost = None;
    ALL.into_iter().for_each(|node| cluster.restart_node(node));
    [a, b].into_iter().for_each(|node| cluster.corrupt_node(node));
    cluster.run_for_seconds(10);
    assert_eq!(cluster.find_leader(&ALL), None);
    assert_eq!(cluster.get_consensus(a).get_status().corrupt_voters.len(), 3);
}

/// Returns the cluster, and a voter that took part in the first polls but has received no entry.
fn start_without_one_log() -> (Cluster, NodeIndex) {
    let (mut cluster, empty_node) = (Cluster::default(), 4);
    ALL.into_iter().for_each(|node| cluster.restart_node(node));
    while cluster.get_consensus(empty_node).get_status().term == 0 {
        cluster.take_step();
    }
    cluster.isolated = vec![empty_node];
    let leader = cluster.wait_for_leader(&ALL);
    cluster.run_for_seconds(1);
    cluster.propose(leader, "entry");
    cluster.run_for_seconds(1);
    (cluster, empty_node)
}

#[test]
fn voter_that_has_never_received_an_entry_does_not_count_as_a_lost_disk() {
    let (mut cluster, empty_node) = start_without_one_log();
    ALL.into_iter().for_each(|node| cluster.restart_node(node));
    [0, 1].into_iter().for_each(|node| cluster.wipe_node(node));
    cluster.isolated.clear();
    cluster.wait_for_leader(&ALL);
    cluster.run_for_seconds(1);
    assert_eq!(cluster.get_node(empty_node).disk.get_entry(2).unwrap().data, "entry");
}

#[test]
fn wiped_voter_that_has_stored_only_a_term_counts_as_a_lost_disk() {
    let mut cluster = Cluster::start();
    let [a, b, c, ..] = cluster.sort_voters();
    cluster.propose(a, "entry");
    cluster.is_lost = Some(Box::new(move |(_, to, message)| *to == c && message.is_append()));
    cluster.wipe_node(c);
    cluster.run_for_seconds(1);
    let stored = cluster.get_node(c).disk.get_stored_state();
    assert!(stored.hard_state.term > 0 && stored.entries.is_empty());
    cluster.is_lost = None;
    ALL.into_iter().for_each(|node| cluster.restart_node(node));
    [a, b].into_iter().for_each(|node| cluster.wipe_node(node));
    cluster.run_for_seconds(10);
    assert_eq!(cluster.find_leader(&ALL), None);
    assert_eq!(cluster.get_consensus(a).get_status().corrupt_voters.len(), 3);
}

#[test]
fn one_voter_that_knows_of_lost_data_keeps_empty_voters_from_starting_again() {
    let mut cluster = Cluster::start();
    let [leader, ..] = cluster.sort_voters();
    cluster.propose(leader, "entry");
    ALL.into_iter().for_each(|node| cluster.wipe_node(node));
    cluster.has_chain_started = true;
    cluster.corrupt_node(leader);
    cluster.run_for_seconds(10);
    assert_eq!(cluster.find_leader(&ALL), None);
    for node in ALL {
        assert_eq!(cluster.get_consensus(node).get_status().corrupt_voters, ALL);
    }
}

#[test]
fn corruption_before_the_first_entry_does_not_keep_the_chain_from_starting() {
    let mut cluster = Cluster::start();
    ALL.into_iter().for_each(|node| cluster.wipe_node(node));
    cluster.corrupt_node(ALL[0]);
    cluster.wait_for_leader(&ALL);
}

#[test]
fn commit_waits_once_for_a_follower_that_does_not_execute() {
    let mut cluster = Cluster::start();
    let [leader, follower, ..] = cluster.sort_voters();
    let measure_commit = |cluster: &mut Cluster| {
        let index = cluster.propose(leader, "entry");
        let start_time = cluster.now;
        while cluster.get_consensus(leader).get_status().commit_index < index {
            assert!(cluster.now - start_time < Duration::from_secs(1), "no commit of {index}");
            cluster.take_step();
        }
        cluster.now - start_time
    };
    assert_eq!(measure_commit(&mut cluster), Duration::ZERO);
    cluster.get_node(follower).is_application_stalled = true;
    assert_eq!(measure_commit(&mut cluster), Duration::from_millis(160));
    assert_eq!(measure_commit(&mut cluster), Duration::ZERO);
}

#[test]
fn held_commit_is_released_when_the_follower_has_executed() {
    let mut cluster = Cluster::start();
    let [leader, follower, ..] = cluster.sort_voters();
    cluster.get_node(follower).is_application_stalled = true;
    let index = cluster.propose(leader, "entry");
    cluster.take_step();
    assert_eq!(cluster.get_consensus(leader).get_status().commit_index, index - 1);
    cluster.get_consensus(follower).handle_delivered(Some(StateHash([0; 16])));
    cluster.take_step();
    assert_eq!(cluster.get_consensus(leader).get_status().commit_index, index);
}

#[test]
fn barrier_needs_three_voters_other_than_the_restarted_one() {
    let mut cluster = Cluster::start();
    let [_, restarted, first, second, _] = cluster.sort_voters();
    cluster.get_node(first).is_disk_stalled = true;
    cluster.get_node(second).is_disk_stalled = true;
    cluster.restart_node(restarted);
    cluster.run_for_seconds(5);
    assert_eq!(cluster.get_role(restarted), Role::Recovering);
}

#[test]
fn peer_that_restarts_between_rounds_invalidates_them() {
    let mut cluster = Cluster::default();
    ALL.into_iter().for_each(|node| cluster.restart_node(node));
    // Node 0 gets each round's answer of node 4 from another process.
    cluster.isolated = vec![0];
    for round in 0..6 {
        for peer in 1..5 {
            let sender_process = if peer == 4 { 100 + round } else { u64::from(peer) };
            let body = Body::PollAnswer {
                round,
                term: 7,
                last_position: Default::default(),
                leads: false,
                is_recovered: false,
                has_chain_started: false,
            };
            let message =
                leasehold_consensus::Message { sender_process, receiver_process: Some(1), body };
            cluster.deliver_message((peer, 0, message));
        }
    }
    assert_eq!(cluster.get_consensus(0).get_status().term, 0);
    let is_last_poll = |(from, _, message): &fixture::Envelope| {
        *from == 0 && matches!(message.body, Body::Poll { round: 6, .. })
    };
    assert!(cluster.in_flight.iter().any(is_last_poll));
}

#[test]
fn three_voters_restart_only_with_a_lowered_answer_count() {
    let mut cluster = Cluster::start();
    let [leader, ..] = cluster.sort_voters();
    let index = cluster.propose(leader, "entry");
    ALL.into_iter().for_each(|node| cluster.stop_node(node));
    (0..3).for_each(|node| cluster.restart_node(node));
    cluster.run_for_seconds(20);
    assert_eq!(cluster.get_consensus(0).get_status().silent_voters, [3, 4]);
    assert_eq!(cluster.find_leader(&ALL), None);
    cluster.required_poll_answers = Some(2);
    (0..3).for_each(|node| cluster.restart_node(node));
    cluster.run_for_seconds(4);
    let leader = cluster.wait_for_leader(&ALL);
    assert!(cluster.get_consensus(leader).get_status().commit_index > index);
}

#[test]
fn minimum_that_a_crash_removed_is_replaced() {
    let mut cluster = Cluster::start();
    let [leader, others @ ..] = cluster.sort_voters();
    cluster.get_node(leader).is_disk_stalled = true;
    cluster.isolated = vec![leader];
    cluster.propose(leader, "unsynced");
    others.into_iter().for_each(|node| cluster.stop_node(node));
    cluster.run_for_seconds(2);
    cluster.isolated.clear();
    others.into_iter().for_each(|node| cluster.restart_node(node));
    cluster.run_for_seconds(1);
    assert!(others.into_iter().all(|node| cluster.get_role(node) == Role::Recovering));
    cluster.restart_node(leader);
    cluster.wait_for_leader(&ALL);
}

#[test]
fn entry_commits_only_when_three_disks_have_synced_it() {
    let mut cluster = Cluster::start();
    let [leader, first, second, ..] = cluster.sort_voters();
    for (stalled, is_committed) in [(leader, true), (first, true), (second, false)] {
        cluster.get_node(stalled).is_disk_stalled = true;
        let index = cluster.propose(leader, "entry");
        cluster.run_for_seconds(1);
        assert_eq!(cluster.get_consensus(leader).get_status().commit_index == index, is_committed);
    }
}

#[test]
fn repeated_messages_confirm_no_read_on_a_deposed_leader() {
    let mut cluster = Cluster::start();
    let [leader, follower, ..] = cluster.sort_voters();
    cluster.delivered.clear();
    for node in [leader, follower] {
        let id = cluster.request_read(node);
        cluster.take_step();
        assert!(cluster.find_read_index(node, id).is_some());
    }
    cluster.isolated = vec![leader, follower];
    let ids = [leader, follower].map(|node| (node, cluster.request_read(node)));
    for _ in 0..3 {
        cluster.take_step();
        cluster.delivered.clone().into_iter().for_each(|old| cluster.deliver_message(old));
    }
    cluster.run_for_seconds(3);
    assert!(ids.iter().all(|(node, id)| cluster.find_read_index(*node, *id).is_none()));
    let successor = cluster.wait_for_leader(&ALL);
    let index = cluster.propose(successor, "entry");
    cluster.isolated.clear();
    cluster.run_for_seconds(1);
    assert!(ids.iter().all(|(node, id)| cluster.find_read_index(*node, *id) >= Some(index)));
}

#[test]
fn leader_steps_down_if_its_successor_does_not_take_over() {
    let mut cluster = Cluster::start();
    let [leader, target, ..] = cluster.sort_voters();
    let term = cluster.get_node(leader).leading_term;
    cluster.stop_node(target);
    let now = cluster.now;
    assert!(cluster.get_consensus(leader).transfer_leadership(now, Some(target)));
    cluster.take_step();
    let successor = cluster.wait_for_leader(&ALL);
    assert!(cluster.get_node(successor).leading_term > term);
}

#[test]
fn voter_whose_application_is_behind_does_not_campaign() {
    // Small entries all fit the delivery window, and large ones do not.
    for (entry_bytes, rotation) in [(100, 0), (100, 1), (4 << 20, 0), (4 << 20, 1)] {
        let mut cluster = Cluster::start();
        let [leader, mut followers @ ..] = cluster.sort_voters();
        followers.rotate_left(rotation);
        let [stalled @ .., current] = followers;
        for node in stalled {
            cluster.get_node(node).is_application_stalled = true;
        }
        let data = Bytes::from(vec![1; entry_bytes]);
        (0..20).for_each(|_| _ = cluster.propose(leader, data.clone()));
        cluster.stop_node(leader);
        assert_eq!(cluster.wait_for_leader(&ALL), current);
    }
}

#[test]
fn replica_follows_each_leader_and_is_forgotten_when_silent() {
    let mut cluster = Cluster::start();
    cluster.restart_node(9);
    let [old_leader, followers @ ..] = cluster.sort_voters();
    cluster.run_for_seconds(1);
    cluster.stop_node(old_leader);
    let leader = cluster.wait_for_leader(&followers);
    let index = cluster.propose(leader, "entry");
    cluster.run_for_seconds(1);
    let status = cluster.get_consensus(9).get_status();
    assert_eq!((status.role, status.commit_index), (Role::Replica, index));
    assert_eq!(cluster.get_consensus(leader).get_status().peers.len(), 5);
    cluster.stop_node(9);
    cluster.run_for_seconds(6);
    assert_eq!(cluster.get_consensus(leader).get_status().peers.len(), 4);
}
