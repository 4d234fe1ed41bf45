//! A faulty path to the leader costs only time: nothing reverts, and large checkpoints commit.

use std::time::Duration;

use leasehold_sim::{LinkFault, LinkScenario, run_link_scenario};

fn check_scenario(scenario: LinkScenario, min_checkpoint_count: u64) {
    let counts: Vec<_> = (0..8).map(|seed| run_link_scenario(seed, scenario)).collect();
    assert!(counts.iter().all(|&count| count >= min_checkpoint_count), "{scenario:?}: {counts:?}");
}

/// Bug 171. One checkpoint needs 7.5 s of the link.
#[test]
fn completes_an_upload_that_outlasts_the_time_between_two_elections() {
    let fault = LinkFault::RepeatedElections { bytes_per_s: 8_000, period: Duration::from_secs(6) };
    check_scenario(LinkScenario { fault, follower_count: None, record_bytes: 60_000 }, 2);
}

/// Beside the messages of consensus, the link can carry about 16 checkpoints.
fn check_slow_follower_link(seed: u64) {
    let fault = LinkFault::SlowLeaderLink { bytes_per_s: 40_000, max_queue_bytes: None };
    let scenario = LinkScenario { fault, follower_count: Some(1), record_bytes: 60_000 };
    let count = run_link_scenario(seed, scenario);
    assert!(count > 0, "seed {seed} commits nothing");
    assert!(count >= 7, "seed {seed} commits only {count} checkpoints");
}

const BUG_380_SEED: u64 = 12;

/// Bug 277.
#[test]
fn commits_through_a_follower_whose_link_to_the_leader_slows() {
    (0..8).for_each(check_slow_follower_link);
}

/// An expected failure of bug 380, which about one seed in 15 shows.
#[test]
#[should_panic(expected = "commits only")]
fn uses_a_followers_slow_link_to_the_leader_in_every_run() {
    check_slow_follower_link(BUG_380_SEED);
}

/// Bug 286.
#[test]
fn commits_over_a_congested_link_with_a_short_queue() {
    let fault = LinkFault::SlowLeaderLink { bytes_per_s: 50_000, max_queue_bytes: Some(3_200) };
    for follower_count in [Some(4), None] {
        check_scenario(LinkScenario { fault, follower_count, record_bytes: 30_000 }, 3);
    }
}

/// Bug 289.
#[test]
fn commits_while_the_leaders_link_drops_large_packets() {
    for follower_count in [Some(4), Some(1), None] {
        let fault = LinkFault::LargePacketLoss;
        check_scenario(LinkScenario { fault, follower_count, record_bytes: 30_000 }, 10);
    }
}

/// Bug 339.
#[test]
fn resumes_uploads_on_a_path_that_closes_each_connection_after_some_bytes() {
    for (max_bytes, follower_count) in [(16_000, None), (16_000, Some(4)), (6_000, None)] {
        let fault = LinkFault::ConnectionLimit(max_bytes);
        check_scenario(LinkScenario { fault, follower_count, record_bytes: 30_000 }, 3);
    }
}

/// Bug 105. The delay begins at once, on every link of every executor.
#[test]
fn keeps_every_lease_under_delays_of_up_to_2400_ms_in_each_direction() {
    for (seed, delay_ms) in (0..).zip([1_000, 1_400, 1_800, 2_400]) {
        for (record_bytes, min_checkpoint_count) in [(10, 0), (2_000, 0), (30_000, 1)] {
            let fault = LinkFault::Delay(Duration::from_millis(delay_ms));
            let scenario = LinkScenario { fault, follower_count: None, record_bytes };
            assert!(run_link_scenario(seed, scenario) >= min_checkpoint_count, "{scenario:?}");
        }
    }
}

fn check_packet_delays(delays_ms: [u64; 4], restarts_voters: bool) {
    for delay in delays_ms.map(Duration::from_millis) {
        for (seed, record_bytes) in [(0, 30_000), (1, 30_000), (2, 2_000), (3, 10)] {
            let fault = LinkFault::PacketDelay { delay, restarts_voters };
            run_link_scenario(seed, LinkScenario { fault, follower_count: None, record_bytes });
        }
    }
}

/// Bugs 434 and 560.
#[test]
fn keeps_every_lease_while_tcp_stalls_after_a_sudden_delay() {
    check_packet_delays([1_200, 1_600, 2_000, 2_400], false);
}

/// Bug 435.
#[test]
fn keeps_the_leases_of_distant_executors_across_a_restart_of_all_voters() {
    check_packet_delays([900, 1_000, 1_100, 1_200], true);
}

/// An expected failure, by bug 561. The feed returns only after three round trips.
#[test]
#[should_panic(expected = "reverts")]
fn keeps_the_leases_of_executors_at_any_supported_delay_across_a_restart_of_all_voters() {
    check_packet_delays([1_500, 1_800, 2_100, 2_400], true);
}

/// Bug 379.
#[test]
fn keeps_every_lease_under_random_delays() {
    let fault = LinkFault::RandomDelays(Duration::from_millis(2_300));
    for seed in 0..200 {
        run_link_scenario(seed, LinkScenario { fault, follower_count: None, record_bytes: 2_000 });
    }
}
