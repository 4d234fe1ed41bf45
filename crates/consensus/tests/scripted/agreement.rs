//! The comparison of digests, and the repair of a divergent node.

use leasehold_consensus::{Body, LogIndex, MAX_RECORDED_DIGESTS, SnapshotMetadata};
use leasehold_protocol::NodeIndex;

use crate::fixture::{ALL, Cluster};

fn get_agreed(cluster: &mut Cluster, node: NodeIndex) -> (LogIndex, u8) {
    let agreed = cluster.get_node(node).agreed.unwrap();
    (agreed.position.index, agreed.digest.0[0])
}

#[test]
fn every_node_learns_the_digest_of_three_voters_although_first_messages_are_lost() {
    let mut cluster = Cluster::start();
    cluster.restart_node(9);
    cluster.run_for_seconds(1);
    let [leader, follower, others @ ..] = cluster.sort_voters();
    others.into_iter().for_each(|node| cluster.get_node(node).digest = [1; 16]);
    [leader, follower, 9].into_iter().for_each(|node| cluster.get_node(node).digest = [2; 16]);
    let mut seen_links = Vec::new();
    cluster.is_lost = Some(Box::new(move |(from, to, message)| {
        let is_lost = matches!(message.body, Body::Executed { .. } | Body::Agreed(_))
            && !seen_links.contains(&(*from, *to));
        seen_links.extend(is_lost.then_some((*from, *to)));
        is_lost
    }));
    let index = cluster.propose(leader, "entry");
    cluster.run_for_seconds(1);
    for node in ALL.into_iter().chain([9]) {
        assert_eq!(get_agreed(&mut cluster, node), (index, 1));
    }
}

#[test]
fn digest_is_agreed_only_when_three_voters_have_synced_it() {
    let mut cluster = Cluster::start();
    let [leader, first, second, ..] = cluster.sort_voters();
    for (stalled, is_agreed) in [(leader, true), (first, true), (second, false)] {
        cluster.get_node(stalled).is_digest_file_stalled = true;
        let index = cluster.propose(leader, "entry");
        cluster.run_for_seconds(1);
        for node in ALL {
            assert_eq!(get_agreed(&mut cluster, node).0 == index, is_agreed);
            assert!(!cluster.get_node(node).is_disputed);
        }
    }
}

#[test]
fn digest_of_an_uncommitted_entry_does_not_replace_that_of_a_committed_one() {
    let mut cluster = Cluster::start();
    let [leader, ..] = cluster.sort_voters();
    let index = cluster.propose(leader, "committed");
    ALL.into_iter().for_each(|node| cluster.get_node(node).is_disk_stalled = true);
    (0..10).for_each(|_| _ = cluster.propose(leader, "unsynced"));
    for node in ALL {
        let digests = &cluster.get_node(node).recorded_digests;
        let indexes: Vec<_> = digests.iter().map(|digest| digest.position.index).collect();
        assert_eq!(indexes, Vec::from_iter(index..index + MAX_RECORDED_DIGESTS as u64));
    }
    // The full records have room again once the next term has committed an entry.
    ALL.into_iter().for_each(|node| cluster.restart_node(node));
    let leader = cluster.wait_for_leader(&ALL);
    let index = cluster.propose(leader, "later");
    cluster.run_for_seconds(1);
    assert_eq!(get_agreed(&mut cluster, leader).0, index);
}

#[test]
fn leader_reports_a_dispute_until_three_digests_are_equal() {
    let mut cluster = Cluster::start();
    let [leader, first, second, third, absent] = cluster.sort_voters();
    cluster.stop_node(absent);
    [first, second].into_iter().for_each(|node| cluster.get_node(node).digest = [1; 16]);
    let index = cluster.propose(leader, "entry");
    cluster.run_for_seconds(4);
    assert!(cluster.get_node(leader).is_disputed);
    assert_eq!(get_agreed(&mut cluster, third), (index - 1, 0));
    cluster.restart_node(absent);
    cluster.run_for_seconds(1);
    assert!(!cluster.get_node(leader).is_disputed);
    assert!(matches!(get_agreed(&mut cluster, first), (agreed_index, 0) if agreed_index > index));
}

#[test]
fn leader_that_reaches_no_three_equal_digests_hands_over_to_a_voter_that_does() {
    let mut cluster = Cluster::start();
    let [leader, near, bridge, far, absent] = cluster.sort_voters();
    cluster.stop_node(absent);
    cluster.get_node(leader).digest = [1; 16];
    cluster.is_lost = Some(Box::new(move |&(from, to, _)| {
        [from, to].contains(&far) && ![from, to].contains(&bridge)
    }));
    let index = cluster.propose(leader, "entry");
    cluster.run_for_seconds(3);
    assert!(matches!(get_agreed(&mut cluster, near), (agreed_index, 0) if agreed_index > index));
}

#[test]
fn divergent_voter_hands_over_and_votes_and_leads_again_only_after_a_restore() {
    let mut cluster = Cluster::start();
    let [divergent, followers @ ..] = cluster.sort_voters();
    let index = cluster.propose(divergent, "first");
    let last_index = cluster.propose(divergent, "second");
    let now = cluster.now;
    cluster.get_consensus(divergent).handle_divergence(now);
    cluster.take_step();
    let successor = cluster.find_leader(&followers).expect("a transfer takes no election timeout");

    // The next election needs its vote.
    let others: Vec<_> = followers.into_iter().filter(|node| *node != successor).collect();
    cluster.isolated = vec![successor, others[0]];
    let leader = cluster.wait_for_leader(&[divergent, others[1], others[2]]);
    assert_ne!(leader, divergent);
    assert!(!cluster.get_consensus(divergent).handle_snapshot_fetched(None));
    cluster.run_for_seconds(1);
    let [first_source, second_source] = cluster.get_node(divergent).fetch_sources[..] else {
        panic!("expected one more fetch after the failed one");
    };
    assert_ne!(first_source, second_source);

    let position = cluster.get_node(divergent).disk.get_entry(index).unwrap().position;
    let snapshot = SnapshotMetadata { position, byte_count: 0 };
    assert!(cluster.get_consensus(divergent).handle_snapshot_fetched(Some(snapshot)));
    cluster.run_for_seconds(1);
    let disk = &cluster.get_node(divergent).disk;
    assert_eq!(disk.get_restart_index(), index);
    assert_eq!(disk.get_entry(last_index).unwrap().data, "second");
    let now = cluster.now;
    assert!(cluster.get_consensus(leader).transfer_leadership(now, Some(divergent)));
    cluster.wait_for_leader(&[divergent]);
}

#[test]
fn divergent_voter_replicates_the_log_that_all_restarted_voters_wait_for() {
    let mut cluster = Cluster::start();
    let [divergent, others @ ..] = cluster.sort_voters();
    cluster.isolated = vec![divergent];
    cluster.propose(divergent, "only in one log");
    let now = cluster.now;
    cluster.get_consensus(divergent).handle_divergence(now);
    others.into_iter().for_each(|node| cluster.stop_node(node));
    cluster.run_for_seconds(2);
    cluster.isolated.clear();
    others.into_iter().for_each(|node| cluster.restart_node(node));
    cluster.run_for_seconds(6);
    assert!(cluster.find_leader(&others).is_some());
}

#[test]
fn two_leaders_in_a_dispute_do_not_hand_over_only_to_each_other() {
    let mut cluster = Cluster::start();
    let [leader, ..] = cluster.sort_voters();
    let [shared, first, second, far] = [1, 2, 3, 4].map(|offset| (leader + offset) % 5);
    cluster.get_node(leader).digest = [1; 16];
    // Only `second` reaches two other voters with its digest, and `first` precedes it by index.
    let links =
        [[leader, first], [leader, second], [first, shared], [second, shared], [second, far]];
    cluster.is_lost = Some(Box::new(move |&(from, to, _)| {
        !links.contains(&[from, to]) && !links.contains(&[to, from])
    }));
    let index = cluster.propose(leader, "entry");
    cluster.run_for_seconds(8);
    assert!(matches!(get_agreed(&mut cluster, second), (agreed_index, 0) if agreed_index > index));
}

#[test]
fn voter_that_has_rejected_a_snapshot_asks_another_voter_after_each_start() {
    let mut cluster = Cluster::default();
    cluster.retained_log_bytes = Some(0);
    ALL.into_iter().for_each(|node| cluster.restart_node(node));
    let [leader, follower, ..] = cluster.sort_voters();
    cluster.run_for_seconds(1);
    let position = cluster.get_node(leader).agreed.unwrap().position;
    cluster.get_consensus(leader).set_restart_point(SnapshotMetadata { position, byte_count: 0 });
    cluster.avoids_leader_snapshot = true;
    let mut sources = std::collections::BTreeSet::new();
    for _ in 0..4 {
        cluster.corrupt_node(follower);
        cluster.run_for_seconds(1);
        sources.insert(cluster.get_node(follower).fetch_sources[0]);
    }
    assert_eq!(sources.len(), 4);
}
