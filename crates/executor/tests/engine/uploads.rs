//! On a slow, distant or lossy link, each delegation commits or ends, independently of the others.

use std::time::Duration;

use leasehold_protocol::limits::{MAX_RECORD_BYTES, count_blocks};
use leasehold_protocol::wire::ExecutorRequest;
use leasehold_protocol::*;

use crate::checkpoints::{create_value, get_end_reason};
use crate::client::*;
use crate::fixture::*;

/// 14.8 s.
pub const MAX_LOCKED_BLOCKS: u64 = 37;
const RECORD_COUNT: usize = 8;

pub struct Match {
    pub assignment: Assignment,
    pub writer: Writer,
}

impl Match {
    pub fn start(fixture: &mut Fixture, name: &str) -> Self {
        let assignment = fixture.delegate(name, RECORD_COUNT);
        Self { assignment, writer: fixture.open_writer(assignment) }
    }

    /// Applies `byte_count` random bytes in one transaction.
    pub fn write_bytes(&mut self, fixture: &mut Fixture, byte_count: usize) {
        let value = create_value(self.writer.count, byte_count);
        let puts = (0..).zip(value.chunks(MAX_RECORD_BYTES)).map(|(id, it)| encode_put(id, it));
        fixture.apply(&mut self.writer, &puts.collect::<Vec<_>>().concat()).unwrap();
    }

    pub fn send_ping(&self, fixture: &mut Fixture) {
        fixture.send_requests(self.writer.connection, &[ExecutorRequest::Ping]);
    }

    pub fn count_uncommitted(&self, fixture: &Fixture) -> u64 {
        self.writer.count - fixture.get_info(self.assignment).committed_sequence.0
    }
}

#[test]
fn ends_only_the_delegation_whose_packets_are_too_large_for_150_blocks() {
    for byte_count in [1500, 3000, 6000, 12_000, 60_000, 400_000] {
        let mut fixture = Fixture::new();
        let [mut small, mut large] = ["small", "large"].map(|it| Match::start(&mut fixture, it));
        fixture.link.max_request_bytes = Some(1000);
        large.write_bytes(&mut fixture, byte_count);
        let fault_height = fixture.state.get_height();
        for _ in 0..200 {
            small.write_bytes(&mut fixture, 8);
            fixture.run_blocks(1);
        }
        let revoke_height = fixture.get_info(large.assignment).revoke_height;
        assert!(revoke_height >= Some(fault_height + 150), "{byte_count} bytes: {revoke_height:?}");
        let end = get_end_reason(&fixture, large.assignment);
        assert_eq!(end, Some((EndReason::Revoked, true)), "{byte_count} bytes");
        fixture.run_blocks(10);
        assert_eq!(fixture.get_info(small.assignment).revoke_height, None, "{byte_count} bytes");
        assert_eq!(small.count_uncommitted(&fixture), 0, "{byte_count} bytes");
    }
}

#[test]
fn commits_through_a_follower_while_other_paths_drop_large_packets() {
    // Voter 2 leads.
    for intact_voters in [vec![0, 1, 3, 4], vec![1, 3, 4]] {
        for byte_count in [1500, 6000, 30_000] {
            let mut fixture = Fixture::new();
            let mut game = Match::start(&mut fixture, "m");
            fixture.link.max_request_bytes = Some(1400);
            fixture.link.intact_voters = intact_voters.clone();
            for step in 0..100 {
                game.write_bytes(&mut fixture, byte_count);
                fixture.run_blocks(1);
                let context = format!("{byte_count} bytes, {intact_voters:?}, block {step}");
                assert_eq!(fixture.get_info(game.assignment).revoke_height, None, "{context}");
                assert!(game.count_uncommitted(&fixture) < 20, "{context}");
            }
            fixture.link.max_request_bytes = None;
            fixture.run_blocks(40);
            assert_eq!(game.count_uncommitted(&fixture), 0);
            assert_eq!(fixture.find_feed_source(), Some(fixture.leader));
        }
    }
}

#[test]
fn revokes_nothing_when_a_link_with_a_queue_slows_to_64_kbit_per_s() {
    for (queue_ms, round_trip_ms) in
        [(1000, 0), (2000, 600), (500, 900), (500, 1100), (1000, 900), (1000, 1100)]
    {
        let mut fixture = Fixture::new();
        let mut game = Match::start(&mut fixture, "m");
        fixture.link.bytes_per_s = Some(8000.0);
        fixture.link.queue_time = Some(Duration::from_millis(queue_ms));
        game.write_bytes(&mut fixture, 30_000);
        fixture.link.delay = Duration::from_millis(round_trip_ms);
        fixture.run_blocks(100);
        let info = fixture.get_info(game.assignment);
        let result = (info.revoke_height, info.end, game.count_uncommitted(&fixture));
        assert_eq!(result, (None, None, 0), "queue {queue_ms} ms, round trip {round_trip_ms} ms");
    }
}

#[test]
fn revokes_nothing_while_its_commits_wait_in_the_queue_of_the_leader() {
    for byte_count in [8, 60_000] {
        let mut fixture = Fixture::new();
        let mut game = Match::start(&mut fixture, "m");
        fixture.holds_commits = true;
        game.write_bytes(&mut fixture, byte_count);
        let is_renewal = |signed: &SignedTransaction| match &signed.transaction.body {
            Body::Commit(commit) => commit.checkpoints.is_empty(),
            _ => false,
        };
        for _ in 0..70 {
            match std::mem::take(&mut fixture.held_commits).into_iter().rfind(is_renewal) {
                Some(renewal) => drop(fixture.include_transaction(&renewal)),
                None => fixture.run_blocks(1),
            }
        }
        assert_eq!(game.count_uncommitted(&fixture), 1);
        fixture.holds_commits = false;
        fixture.run_blocks(10);
        let info = fixture.get_info(game.assignment);
        let result = (info.revoke_height, info.end, game.count_uncommitted(&fixture));
        assert_eq!(result, (None, None, 0), "{byte_count} bytes");
    }
}

#[test]
fn revokes_nothing_after_a_partition_that_the_lease_survives() {
    let mut fixture = Fixture::new();
    let mut game = Match::start(&mut fixture, "m");
    for step in 0..40 {
        fixture.holds_commits = (2..13).contains(&step);
        game.write_bytes(&mut fixture, 8);
        fixture.run_blocks(1);
    }
    let info = fixture.get_info(game.assignment);
    assert_eq!((info.revoke_height, game.count_uncommitted(&fixture)), (None, 0));
}

#[test]
fn commits_the_largest_checkpoint_and_small_ones_beside_it_at_64_kbit_per_s() {
    let mut fixture = Fixture::new();
    let [mut small, mut large] = ["small", "large"].map(|it| Match::start(&mut fixture, it));
    (fixture.link.bytes_per_s, fixture.large_credit) = (Some(8000.0), 200);
    large.write_bytes(&mut fixture, RECORD_COUNT * MAX_RECORD_BYTES);
    for step in 0..count_blocks(Duration::from_secs(90)) {
        small.write_bytes(&mut fixture, 8);
        fixture.run_blocks(1);
        assert!(small.count_uncommitted(&fixture) < 15, "block {step}");
    }
    assert_eq!(large.count_uncommitted(&fixture), 0);
    assert_eq!(fixture.get_info(large.assignment).revoke_height, None);
}

#[test]
fn commits_at_a_long_round_trip() {
    for (round_trip_ms, byte_count) in [(400, 480_000), (900, 480_000), (1700, 8), (1700, 100_000)]
    {
        let mut fixture = Fixture::new();
        let mut game = Match::start(&mut fixture, "m");
        fixture.link.delay = Duration::from_millis(round_trip_ms);
        fixture.run_blocks(8);
        game.write_bytes(&mut fixture, byte_count);
        fixture.run_blocks(50);
        let result = (game.count_uncommitted(&fixture), fixture.get_info(game.assignment).end);
        assert_eq!(result, (0, None), "{byte_count} bytes at {round_trip_ms} ms");
    }
}

#[test]
fn applies_additions_that_are_announced_faster_than_one_per_round_trip() {
    let mut fixture = Fixture::new();
    fixture.link.delay = Duration::from_millis(900);
    let assignment = fixture.delegate("m", 1);
    for count in 1..=30 {
        let request = AddKeys {
            delegation: assignment.number,
            keys: KeyList::new([format!("added/{count}")]).unwrap(),
            unlocked_keys: KeyList::default(),
            operations: Default::default(),
            refunds: Default::default(),
            request_id: String::new(),
        };
        fixture.submit(Body::AddKeys(request)).unwrap();
    }
    let (_, opened) = fixture.open_channel(create_open(assignment)).unwrap();
    assert!(opened.snapshot.records.len() >= 28, "{} records", opened.snapshot.records.len());
}

pub fn start_matches(fixture: &mut Fixture, count: usize) -> Vec<Match> {
    (0..count).map(|index| Match::start(fixture, &format!("m{index}"))).collect()
}

#[test]
fn commits_in_small_packets_while_every_path_drops_large_ones() {
    for (match_count, byte_count) in [(20, 200), (1, 3000), (2, 60_000)] {
        let mut fixture = Fixture::new();
        let mut games = start_matches(&mut fixture, match_count);
        (fixture.link.max_request_bytes, fixture.link.carries_small_packets) = (Some(1400), true);
        for step in 0..count_blocks(Duration::from_secs(80)) {
            for game in &mut games {
                let context = format!("{match_count} matches of {byte_count} bytes, block {step}");
                assert_eq!(fixture.get_info(game.assignment).revoke_height, None, "{context}");
                assert!(game.count_uncommitted(&fixture) < 15, "{context}");
                game.write_bytes(&mut fixture, byte_count);
            }
            fixture.run_blocks(1);
        }
    }
}

/// Each election restarts the uploads. One checkpoint needs 1 or 3.5 s of the link, and all need over 8 s.
#[test]
fn commits_every_match_at_70_kbit_per_s_with_an_election_every_8_s() {
    for (match_count, byte_count) in [(12, 8000), (4, 30_000)] {
        let mut fixture = Fixture::new();
        let mut games = start_matches(&mut fixture, match_count);
        (fixture.link.bytes_per_s, fixture.large_credit) = (Some(8750.0), 100);
        games.iter_mut().for_each(|game| game.write_bytes(&mut fixture, byte_count));
        for _ in 0..7 {
            fixture.run_blocks(17);
            fixture.elect_leader((fixture.leader + 1) % 5);
            fixture.advance_time(Duration::from_millis(1200));
        }
        for game in &games {
            let info = fixture.get_info(game.assignment);
            let result = (info.revoke_height, game.count_uncommitted(&fixture));
            assert_eq!(result, (None, 0), "{match_count} matches of {byte_count} bytes");
        }
    }
}

#[test]
fn ends_nothing_after_two_lost_commits_with_a_long_wait_for_credit_between() {
    let mut fixture = Fixture::new();
    let mut game = Match::start(&mut fixture, "m");
    game.write_bytes(&mut fixture, 8);
    for loss_count in 1..=2 {
        (fixture.holds_commits, fixture.credit) = (true, 400);
        fixture.run_blocks(1);
        (fixture.holds_commits, fixture.credit) = (false, 0);
        fixture.run_blocks(2 * MAX_LOCKED_BLOCKS);
        assert_eq!(fixture.engine.get_status(fixture.now).counters.expired_commits, loss_count);
        assert_eq!(game.count_uncommitted(&fixture), 1);
    }
    fixture.credit = 400;
    fixture.run_blocks(2);
    let info = fixture.get_info(game.assignment);
    assert_eq!((info.revoke_height, info.end, game.count_uncommitted(&fixture)), (None, None, 0));
}
