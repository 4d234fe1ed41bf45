//! An executor keeps its lease while any current voter carries its requests.

use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::*;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::client::*;
use crate::fixture::*;
use crate::uploads::Match;

fn get_expiry_height(fixture: &Fixture) -> Height {
    fixture.state.iterate_leases().next().unwrap().info.expiry_height
}

#[test]
fn registers_through_a_follower() {
    let mut fixture = Fixture::create(Budget::default(), 1);
    fixture.cut_voters = vec![fixture.leader];
    fixture.run_blocks(3);
    let lease = fixture.get_lease().unwrap();
    fixture.run_blocks(40);
    assert_eq!(fixture.get_lease(), Some(lease));
}

#[test]
fn renews_between_two_pauses_although_the_path_to_the_leader_has_failed() {
    for cut_block in 0..7 {
        let mut fixture = Fixture::new();
        let assignment = fixture.delegate("m", 1);
        fixture.is_paused = true;
        fixture.holds_feed = true;
        fixture.run_blocks(cut_block);
        // The blocks so far wait in the socket's buffer.
        let buffered_height = fixture.state.get_height();
        fixture.run_blocks(7 - cut_block);
        fixture.lagging_voter = Some((fixture.leader, buffered_height));
        fixture.stalled_voter = Some(fixture.leader);
        (fixture.is_paused, fixture.holds_feed) = (false, false);
        fixture.run_blocks(1);
        fixture.is_paused = true;
        fixture.run_blocks(7);
        fixture.is_paused = false;
        fixture.run_blocks(20);
        assert_eq!(fixture.get_info(assignment).end, None, "cut after {cut_block} blocks");
    }
}

#[test]
fn leaves_a_leader_that_supplies_blocks_but_receives_nothing() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    fixture.stalled_voter = Some(fixture.leader);
    fixture.run_blocks(40);
    assert_eq!(fixture.get_info(assignment).end, None);
    assert_ne!(fixture.find_feed_source(), Some(fixture.leader));

    // One answer does not show that the link has recovered.
    (fixture.stalled_voter, fixture.cut_voters) = (None, vec![4]);
    fixture.run_blocks(10);
    assert_ne!(fixture.find_feed_source(), Some(fixture.leader));
    fixture.run_blocks(50);
    assert_eq!(fixture.find_feed_source(), Some(fixture.leader));
}

#[test]
fn leaves_a_follower_that_falls_behind() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    fixture.cut_voters = vec![fixture.leader];
    fixture.run_blocks(10);
    let (source, height) = (fixture.find_feed_source().unwrap(), fixture.state.get_height());
    for count in 0..100 {
        // No gap between its blocks reaches the feed's timeout.
        for half in [0, 1] {
            fixture.lagging_voter = Some((source, height + (2 * count + half) / 3));
            fixture.advance_time(BLOCK_TIME / 2);
        }
        seal_block(std::slice::from_mut(&mut fixture), None);
        let lag = fixture.state.get_height() - fixture.engine.get_status(fixture.now).height;
        // A renewal can be at most 9 blocks ahead of the feed.
        assert!(lag < 9, "the feed is {lag} blocks behind");
    }
    assert_eq!(fixture.get_info(assignment).end, None);
    assert!(get_expiry_height(&fixture) > fixture.state.get_height() + 10);
}

#[test]
fn replaces_a_silent_link_as_quickly_after_outages_as_before() {
    let mut fixture = Fixture::new();
    for _ in 0..3 {
        fixture.is_partitioned = true;
        fixture.advance_time(Duration::from_secs(7));
        fixture.is_partitioned = false;
        fixture.advance_time(Duration::from_secs(2));
        fixture.run_blocks(8);
    }
    fixture.connect_attempts.clear();
    fixture.is_partitioned = true;
    fixture.advance_time(Duration::from_millis(2200));
    assert_eq!(fixture.connect_attempts, [0, 1, 3, 4]);
    // No other voter answers, so the feed's source may only be delayed, by up to 2.5 s.
    fixture.advance_time(Duration::from_millis(1200));
    assert!(fixture.connect_attempts.contains(&2), "{:?}", fixture.connect_attempts);
}

#[test]
fn lengthens_its_connection_attempts_until_it_has_measured_a_round_trip() {
    let mut fixture = Fixture::create(Budget::default(), 1);
    fixture.is_partitioned = true;
    fixture.advance_time(Duration::from_secs(8));
    // They start after 0, 1.2 and 3.6 s.
    assert_eq!(fixture.connect_attempts.len(), 3 * limits::VOTER_COUNT);
}

#[test]
fn renews_with_a_renewal_that_arrives_eight_blocks_late() {
    let mut fixture = Fixture::new();
    fixture.holds_commits = true;
    fixture.run_blocks(11);
    let (expiry_height, renewal) = (get_expiry_height(&fixture), fixture.held_commits.remove(0));
    fixture.include_transaction(&renewal).unwrap();
    assert!(get_expiry_height(&fixture) > expiry_height);
}

#[test]
fn keeps_its_links_when_a_pause_delays_their_answers() {
    let mut fixture = Fixture::new();
    fixture.drops_responses = true;
    fixture.advance_time(Duration::from_secs(1));
    fixture.is_paused = true;
    fixture.advance_time(Duration::from_millis(2800));
    fixture.is_paused = false;
    fixture.connect_attempts.clear();
    fixture.advance_time(Duration::from_millis(100));
    assert_eq!(fixture.connect_attempts, [0; 0]);
}

#[test]
fn keeps_some_links_while_a_backlog_delays_all_of_them() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let (mut writer, mut value) = (fixture.open_writer(assignment), vec![0; 30_000]);
    SmallRng::seed_from_u64(1).fill_bytes(&mut value);
    fixture.apply(&mut writer, &encode_put(0, &value)).unwrap();
    fixture.send_credit();
    fixture.is_partitioned = true;
    fixture.connect_attempts.clear();
    fixture.advance_time(Duration::from_secs(4));
    let is_retained = |node: &NodeIndex| !fixture.connect_attempts.contains(node);
    assert_eq!((0..5).filter(is_retained).count(), 2);
}

#[test]
fn renews_with_its_last_height_when_a_backlog_stops_the_feed() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let (mut writer, mut value) = (fixture.open_writer(assignment), vec![0; 30_000]);
    fixture.apply(&mut writer, &encode_put(0, b"renews")).unwrap();
    fixture.run_blocks(1);
    SmallRng::seed_from_u64(1).fill_bytes(&mut value);
    fixture.apply(&mut writer, &encode_put(0, &value)).unwrap();
    fixture.stalled_voter = Some(fixture.leader);
    fixture.run_blocks(1);
    let height = fixture.state.get_height();
    fixture.drops_responses = true;
    fixture.run_blocks(4);
    assert_eq!(get_expiry_height(&fixture), height + Parameters::default().lease_ttl_blocks);
}

#[test]
fn keeps_its_links_and_its_route_at_a_long_round_trip_with_slow_blocks() {
    for (round_trip_ms, block_ms) in [(1400, 1400), (1700, 1100), (1300, 1800), (300, 2500)] {
        let mut fixture = Fixture::new();
        let mut game = Match::start(&mut fixture, "m");
        fixture.link.delay = Duration::from_millis(round_trip_ms);
        for step in 0..60 {
            let context = format!("round trip {round_trip_ms} ms, block {step} of {block_ms} ms");
            if step >= 20 {
                fixture.advance_time(Duration::from_millis(block_ms) - BLOCK_TIME);
            }
            if step == 19 {
                fixture.connect_attempts.clear();
            }
            if !fixture.engine.get_status(fixture.now).lease_margin.is_zero() {
                game.write_bytes(&mut fixture, 8);
            }
            fixture.run_blocks(1);
            assert!(step < 19 || fixture.connect_attempts.is_empty(), "{context}");
            assert!(game.count_uncommitted(&fixture) < 15, "{context}");
        }
        assert_eq!(fixture.get_info(game.assignment).end, None);
    }
}

#[test]
fn renews_beyond_its_last_height_only_if_the_backlog_delays_that_renewal() {
    for (delay_ms, added_blocks) in [(0, 0), (1600, 6), (3500, 6)] {
        let mut fixture = Fixture::new();
        let mut game = Match::start(&mut fixture, "m");
        game.write_bytes(&mut fixture, 30_000);
        fixture.stalled_voter = Some(fixture.leader);
        fixture.run_blocks(1);
        let height = fixture.state.get_height();
        (fixture.drops_responses, fixture.link.delay) = (true, Duration::from_millis(delay_ms));
        fixture.run_blocks(13);
        let expected = height + Parameters::default().lease_ttl_blocks + added_blocks;
        assert_eq!(get_expiry_height(&fixture), expected, "a delay of {delay_ms} ms");
    }
}
