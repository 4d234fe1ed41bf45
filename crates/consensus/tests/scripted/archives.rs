//! The voters keep their logs for an archive that is behind.

use leasehold_consensus::{LogIndex, SnapshotMetadata};
use leasehold_protocol::limits::FIRST_ARCHIVE_INDEX;

use crate::fixture::{ALL, Cluster};

const ENTRY_BYTES: u64 = 1 << 20;

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::default();
    (cluster.retained_log_bytes, cluster.max_unarchived_log_bytes) = (Some(0), 6 * ENTRY_BYTES);
    ALL.into_iter().for_each(|node| cluster.restart_node(node));
    cluster
}

/// Appends an entry, and makes it every voter's restart point.
fn append_entry(cluster: &mut Cluster) -> LogIndex {
    let leader = cluster.wait_for_leader(&ALL);
    cluster.run_for_seconds(1);
    let index = cluster.propose(leader, vec![0; ENTRY_BYTES as usize]);
    cluster.run_for_seconds(1);
    let position = cluster.get_node(leader).disk.get_entry(index).unwrap().position;
    for node in ALL {
        assert!(
            cluster
                .get_consensus(node)
                .set_restart_point(SnapshotMetadata { position, byte_count: 0 })
        );
    }
    cluster.run_for_seconds(1);
    index
}

fn count_copies(cluster: &mut Cluster, index: LogIndex) -> usize {
    ALL.into_iter().filter(|&node| cluster.get_node(node).disk.get_entry(index).is_some()).count()
}

#[test]
fn an_archive_gets_the_entries_before_the_restart_points_also_after_every_voter_restarted() {
    let mut cluster = start_cluster();
    let indexes = [(); 3].map(|()| append_entry(&mut cluster));
    ALL.into_iter().for_each(|node| cluster.restart_node(node));
    append_entry(&mut cluster);
    cluster.restart_node(FIRST_ARCHIVE_INDEX);
    cluster.run_for_seconds(3);
    let archive = cluster.get_node(FIRST_ARCHIVE_INDEX);
    assert!(archive.fetch_sources.is_empty());
    assert!(indexes.into_iter().all(|index| archive.disk.get_entry(index).is_some()));
}

#[test]
fn leaders_that_lack_the_next_entry_of_an_archive_hand_over_until_one_has_it() {
    for (entry_count, fetch_count) in [(2, 0), (7, 1)] {
        let mut cluster = start_cluster();
        cluster.restart_node(FIRST_ARCHIVE_INDEX);
        let archived_index = append_entry(&mut cluster);
        cluster.stop_node(FIRST_ARCHIVE_INDEX);
        ALL.into_iter()
            .for_each(|node| cluster.get_consensus(node).set_archived_index(archived_index));
        let indexes = Vec::from_iter((0..entry_count).map(|_| append_entry(&mut cluster)));
        for node in [0, 1] {
            cluster.wipe_node(node);
            cluster.run_for_seconds(5);
            let snapshot = cluster.get_consensus(2).get_status().restart_point;
            assert!(cluster.get_consensus(node).handle_snapshot_fetched(Some(snapshot)));
            cluster.run_for_seconds(2);
        }
        let (leader, now) = (cluster.wait_for_leader(&ALL), cluster.now);
        cluster.get_consensus(leader).transfer_leadership(now, Some(0));
        cluster.run_for_seconds(2);
        assert_eq!(
            (cluster.find_leader(&ALL), cluster.get_node(0).fetch_sources.len()),
            (Some(0), 1)
        );
        cluster.restart_node(FIRST_ARCHIVE_INDEX);
        cluster.run_for_seconds(20);
        let archive = cluster.get_node(FIRST_ARCHIVE_INDEX);
        assert_eq!(archive.fetch_sources.len(), fetch_count);
        assert_eq!(archive.disk.get_entry(indexes[0]).is_some(), fetch_count == 0);
        let term = cluster.get_consensus(0).get_status().term;
        cluster.run_for_seconds(20);
        assert_eq!(cluster.get_consensus(0).get_status().term, term);
    }
}

#[test]
fn voters_drop_the_entries_that_are_archived_or_beyond_the_limit() {
    let mut cluster = start_cluster();
    let [first, second] = [(); 2].map(|()| append_entry(&mut cluster));
    ALL.into_iter().for_each(|node| cluster.get_consensus(node).set_archived_index(first));
    append_entry(&mut cluster);
    assert_eq!([first, second].map(|index| count_copies(&mut cluster, index)), [0, 5]);
    (0..5).for_each(|_| _ = append_entry(&mut cluster));
    assert_eq!(count_copies(&mut cluster, second), 0);
    assert!(cluster.get_consensus(0).get_status().log_bytes <= 6 * ENTRY_BYTES);
}

#[test]
fn an_empty_voter_fetches_a_state_unless_archives_need_the_first_entry() {
    for (max_unarchived_log_bytes, fetch_count) in [(0, 1), (6 * ENTRY_BYTES, 0)] {
        let mut cluster = Cluster::default();
        cluster.max_unarchived_log_bytes = max_unarchived_log_bytes;
        ALL.into_iter().for_each(|node| cluster.restart_node(node));
        let index = append_entry(&mut cluster);
        assert_eq!(count_copies(&mut cluster, index), 5);
        let [_, follower, ..] = cluster.sort_voters();
        cluster.wipe_node(follower);
        cluster.run_for_seconds(5);
        assert_eq!(cluster.get_node(follower).fetch_sources.len(), fetch_count);
    }
}
