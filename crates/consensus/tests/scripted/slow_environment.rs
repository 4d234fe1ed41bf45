//! Slow disks and links delay the chain, but only silence ends a term.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_consensus::{Body, LogIndex, Message, Role, SnapshotMetadata};
use leasehold_protocol::NodeIndex;

use crate::fixture::{ALL, Cluster, Envelope, STEP};

/// 5 Mbit/s.
const LINK_BYTES_PER_STEP: usize = 3125;

fn count_entry_bytes(message: &Message) -> usize {
    let Body::Raft(message) = &message.body else { return 0 };
    message.entries.iter().map(|entry| entry.data.len()).sum()
}

/// One link that carries the appends to some nodes in order.
#[derive(Default)]
struct SlowLink {
    queue: Rc<RefCell<VecDeque<Envelope>>>,
    /// The part of the first message that has arrived.
    received_bytes: usize,
    total_bytes: usize,
}

impl SlowLink {
    fn install(cluster: &mut Cluster, receivers: Vec<NodeIndex>) -> Self {
        let link = Self::default();
        let queue = link.queue.clone();
        cluster.is_lost = Some(Box::new(move |envelope @ (_, to, message)| {
            let is_queued = receivers.contains(to) && message.is_append();
            queue.borrow_mut().extend(is_queued.then(|| envelope.clone()));
            is_queued
        }));
        link
    }

    fn take_step(&mut self, cluster: &mut Cluster) {
        cluster.take_step();
        self.received_bytes += LINK_BYTES_PER_STEP;
        let mut queue = self.queue.borrow_mut();
        while let Some(envelope) =
            queue.pop_front_if(|it| count_entry_bytes(&it.2) <= self.received_bytes)
        {
            self.received_bytes -= count_entry_bytes(&envelope.2);
            self.total_bytes += count_entry_bytes(&envelope.2);
            cluster.deliver_message(envelope);
        }
        let now = cluster.now;
        match queue.front() {
            // The nodes have their own connections, which share the link.
            Some(_) => queue.iter().take(8).for_each(|&(from, to, _)| {
                cluster.get_consensus(to).handle_receiving(now, from);
            }),
            None => self.received_bytes = 0,
        }
    }
}

fn wait_for_leader(cluster: &mut Cluster, candidates: &[NodeIndex], seconds: u64) -> NodeIndex {
    let deadline = cluster.now + Duration::from_secs(seconds);
    loop {
        if let Some(leader) = cluster.find_leader(candidates) {
            return leader;
        }
        assert!(cluster.now < deadline, "none of {candidates:?} leads after {seconds} s");
        cluster.take_step();
    }
}

fn get_commit_index(cluster: &mut Cluster, node: NodeIndex) -> LogIndex {
    cluster.get_consensus(node).get_status().commit_index
}

#[test]
fn one_term_suffices_for_an_election_with_slow_disks_and_long_round_trips() {
    for (sync_ms, round_trip_ms) in [(0, 400), (700, 0), (1500, 0), (1500, 400), (4000, 100)] {
        for (stopped_count, fast_disk_count) in [(1, 0), (2, 0), (1, 1), (1, 2), (2, 2)] {
            let mut cluster = Cluster::start();
            let voters = cluster.sort_voters();
            let (stopped, running) = voters.split_at(stopped_count);
            let term = cluster.get_node(voters[0]).leading_term.unwrap();
            cluster.message_delay = Duration::from_millis(round_trip_ms / 2);
            for &node in &running[fast_disk_count..] {
                cluster.get_node(node).sync_duration = Duration::from_millis(sync_ms);
            }
            stopped.iter().for_each(|&node| cluster.stop_node(node));
            // The candidate's vote, the other votes and the first entry are synced in turn.
            let seconds = 2 + 3 * (sync_ms + round_trip_ms).div_ceil(1000);
            let leader = wait_for_leader(&mut cluster, running, seconds);
            for _ in 0..3 {
                let index = cluster.propose(leader, "entry");
                cluster.run_for_seconds(2 + sync_ms / 1000);
                assert_eq!(get_commit_index(&mut cluster, leader), index);
            }
            assert_eq!(cluster.get_node(leader).leading_term, Some(term + 1));
        }
    }
}

#[test]
fn candidate_whose_disk_stalls_does_not_prevent_the_next_election() {
    for offset in 0..4 {
        let mut cluster = Cluster::start();
        let [leader, followers @ ..] = cluster.sort_voters();
        cluster.get_node(followers[offset]).is_disk_stalled = true;
        cluster.stop_node(leader);
        wait_for_leader(&mut cluster, &followers, 8);
    }
}

#[test]
fn restarted_voters_wait_for_no_election_that_needs_a_stalled_disk() {
    // Until its timeout of 5 s, the stalled disk may be a slow one.
    for (stalled_seconds, election_seconds) in [(0, 8), (6, 2)] {
        for offset in 1..4 {
            let mut cluster = Cluster::start();
            let [leader, followers @ ..] = cluster.sort_voters();
            cluster.get_node(followers[offset]).is_disk_stalled = true;
            if stalled_seconds > 0 {
                cluster.propose(leader, "entry");
            }
            cluster.run_for_seconds(stalled_seconds);
            [leader, followers[0]].into_iter().for_each(|node| cluster.restart_node(node));
            wait_for_leader(&mut cluster, &ALL, election_seconds);
        }
    }
}

#[test]
fn leader_whose_entries_reach_nobody_is_replaced() {
    let mut cluster = Cluster::start();
    let [leader, followers @ ..] = cluster.sort_voters();
    cluster.is_lost = Some(Box::new(move |(from, _, message)| {
        *from == leader && count_entry_bytes(message) > 1400
    }));
    cluster.propose(leader, vec![0; 4096]);
    wait_for_leader(&mut cluster, &followers, 5);
}

#[test]
fn stalled_leader_is_elected_again_if_no_other_voter_can_be() {
    let mut cluster = Cluster::start();
    let [leader, _, _, isolated @ ..] = cluster.sort_voters();
    cluster.isolated = isolated.to_vec();
    cluster.is_lost = Some(Box::new(|(_, _, message)| message.is_append()));
    let index = cluster.propose(leader, "entry");
    cluster.run_for_seconds(4);
    assert_eq!(cluster.find_leader(&ALL), None);
    cluster.is_lost = None;
    wait_for_leader(&mut cluster, &[leader], 4);
    assert!(get_commit_index(&mut cluster, leader) > index);
}

#[test]
fn leader_whose_disk_stalls_hands_over_so_that_restarted_voters_rejoin() {
    for restarted_count in [1, 2] {
        let mut cluster = Cluster::start();
        let [leader, followers @ ..] = cluster.sort_voters();
        cluster.get_node(leader).is_disk_stalled = true;
        followers[..restarted_count].iter().for_each(|&node| cluster.restart_node(node));
        cluster.run_for_seconds(12);
        assert!(cluster.find_leader(&followers).is_some());
        assert!(followers.iter().all(|&node| cluster.get_role(node) != Role::Recovering));
    }
}

#[test]
fn leader_of_slow_disks_hands_over_only_if_its_sync_takes_more_than_twice_as_long() {
    for (leader_sync_ms, keeps_term) in [(8400, true), (20_000, false)] {
        let mut cluster = Cluster::start();
        let [leader, followers @ ..] = cluster.sort_voters();
        let term = cluster.get_node(leader).leading_term;
        cluster.get_node(leader).sync_duration = Duration::from_millis(leader_sync_ms);
        for node in followers {
            cluster.get_node(node).sync_duration = Duration::from_millis(4200);
        }
        cluster.propose(leader, "entry");
        cluster.run_for_seconds(15);
        assert_eq!(
            cluster.get_node(leader).leading_term == term,
            keeps_term,
            "{leader_sync_ms} ms"
        );
    }
}

#[test]
fn voters_whose_disks_stall_are_reported_as_lagging() {
    // With three, nothing commits, so only their own timeouts show it.
    for (stalled_range, seconds) in [(0..1, 0), (1..3, 0), (1..4, 6)] {
        let mut cluster = Cluster::start();
        let voters = cluster.sort_voters();
        let (leader, stalled) = (voters[0], &voters[stalled_range]);
        let list_lagging =
            |cluster: &mut Cluster, node| cluster.get_consensus(node).get_status().lagging_voters;
        assert!(ALL.into_iter().all(|node| list_lagging(&mut cluster, node).is_empty()));
        stalled.iter().for_each(|&node| cluster.get_node(node).is_disk_stalled = true);
        (0..6).for_each(|_| _ = cluster.propose(leader, "block"));
        cluster.run_for_seconds(seconds + 1);
        for node in ALL {
            let is_stalled = stalled.contains(&node);
            assert_eq!(list_lagging(&mut cluster, node).contains(&node), is_stalled);
            if seconds == 0 {
                assert_eq!(list_lagging(&mut cluster, leader).contains(&node), is_stalled);
            }
        }
    }
}

#[test]
fn leader_keeps_its_term_while_a_large_entry_crosses_a_slow_link() {
    let mut cluster = Cluster::start();
    let [leader, followers @ ..] = cluster.sort_voters();
    let term = cluster.get_node(leader).leading_term;
    let mut link = SlowLink::install(&mut cluster, followers.to_vec());
    let index = cluster.propose(leader, vec![0; 3 << 20]);
    while get_commit_index(&mut cluster, leader) < index {
        link.take_step(&mut cluster);
        assert_eq!(cluster.get_node(leader).leading_term, term);
        assert!(link.total_bytes <= 4 * (3 << 20));
    }
}

#[test]
fn lagging_voter_receives_each_entry_once_over_a_slow_link() {
    const BACKLOG_BYTES: usize = 48 << 20;
    let mut cluster = Cluster::start();
    let [leader, follower, ..] = cluster.sort_voters();
    cluster.stop_node(follower);
    let data = Bytes::from(vec![0; 1 << 20]);
    (0..BACKLOG_BYTES / data.len()).for_each(|_| _ = cluster.propose(leader, data.clone()));
    let mut link = SlowLink::install(&mut cluster, vec![follower]);
    cluster.restart_node(follower);
    let duration = STEP * (BACKLOG_BYTES / LINK_BYTES_PER_STEP) as u32;
    let deadline = cluster.now + duration + Duration::from_secs(2);
    while cluster.get_role(follower) == Role::Recovering {
        link.take_step(&mut cluster);
        cluster.delivered.clear();
        assert!(cluster.now < deadline && link.queue.borrow().len() < 64);
    }
    assert_eq!(link.total_bytes, BACKLOG_BYTES);
}

#[test]
fn leader_keeps_the_entries_after_a_snapshot_that_a_voter_is_fetching() {
    let mut cluster = Cluster::default();
    cluster.retained_log_bytes = Some(0);
    ALL.into_iter().for_each(|node| cluster.restart_node(node));
    let [leader, follower, ..] = cluster.sort_voters();
    let create_restart_point = |cluster: &mut Cluster| {
        let index = cluster.propose(leader, vec![0; 1 << 20]);
        cluster.run_for_seconds(1);
        let position = cluster.get_node(leader).disk.get_entry(index).unwrap().position;
        let snapshot = SnapshotMetadata { position, byte_count: 4 << 20 };
        assert!(cluster.get_consensus(leader).set_restart_point(snapshot));
        snapshot
    };
    let snapshot = create_restart_point(&mut cluster);
    cluster.wipe_node(follower);
    (0..3).for_each(|_| _ = create_restart_point(&mut cluster));
    assert!(cluster.get_consensus(follower).handle_snapshot_fetched(Some(snapshot)));
    cluster.run_for_seconds(1);
    assert_eq!(cluster.get_node(follower).fetch_sources, [leader]);
    assert_eq!(cluster.get_role(follower), Role::Follower);

    // A voter that never finishes does not make the log grow without limit.
    cluster.wipe_node(follower);
    create_restart_point(&mut cluster);
    (0..20).for_each(|_| _ = create_restart_point(&mut cluster));
    assert!(cluster.get_consensus(leader).get_status().log_bytes <= 4 << 20);
}

#[test]
fn restarted_voter_does_not_disturb_the_election_of_the_others() {
    for (sync_ms, delay_ms) in [(0, 0), (0, 700), (0, 800), (1500, 0), (1500, 2000)] {
        let mut cluster = Cluster::start();
        let [restarted, others @ ..] = cluster.sort_voters();
        let term = cluster.get_node(restarted).leading_term.unwrap();
        for node in others {
            cluster.get_node(node).sync_duration = Duration::from_millis(sync_ms);
        }
        cluster.stop_node(restarted);
        let restart_time = cluster.now + Duration::from_millis(delay_ms);
        while cluster.now < restart_time {
            cluster.take_step();
        }
        cluster.restart_node(restarted);
        cluster.run_for_seconds(10);
        assert!(ALL.iter().all(|&node| cluster.get_consensus(node).get_status().term == term + 1));
        assert_eq!(cluster.get_role(restarted), Role::Follower);
    }
}

#[test]
fn sends_previews_to_a_follower_that_has_executed_the_last_entry_before_its_sync() {
    let mut cluster = Cluster::start();
    let [leader, slow_follower, stalled_follower, ..] = cluster.sort_voters();
    cluster.get_node(stalled_follower).is_application_stalled = true;
    for follower in [slow_follower, stalled_follower] {
        cluster.get_node(follower).sync_duration = Duration::from_secs(1);
    }
    cluster.propose(leader, "block");
    (0..4).for_each(|_| cluster.take_step());
    cluster.get_consensus(leader).send_preview(&Bytes::new());
    cluster.take_step();
    let has_preview = |follower| {
        let mut messages = cluster.delivered.iter().filter(|(_, to, _)| *to == follower);
        messages.any(|(_, _, message)| matches!(message.body, Body::Preview(_)))
    };
    assert_eq!([slow_follower, stalled_follower].map(has_preview), [true, false]);
}

/// Bug 451.
#[test]
fn elects_a_leader_that_keeps_its_term_at_round_trips_of_up_to_2_s() {
    for delay_ms in [300, 400, 500, 600, 800, 1000] {
        let mut cluster = Cluster::start();
        let [old_leader, followers @ ..] = cluster.sort_voters();
        cluster.message_delay = Duration::from_millis(delay_ms);
        cluster.stop_node(old_leader);
        cluster.run_for_seconds(15);
        let leader =
            cluster.find_leader(&followers).unwrap_or_else(|| panic!("no leader at {delay_ms} ms"));
        let term = cluster.get_node(leader).leading_term;
        let index = cluster.propose(leader, "entry");
        cluster.run_for_seconds(10);
        assert_eq!(cluster.get_node(leader).leading_term, term, "{delay_ms} ms");
        assert!(get_commit_index(&mut cluster, leader) >= index, "{delay_ms} ms");
    }
}
