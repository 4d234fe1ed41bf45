//! A faulty path to the leader costs only time: nothing reverts, and large checkpoints commit.

use leasehold_sim::{LinkFault, LinkScenario, run_link_scenario};

fn check_scenario(scenario: LinkScenario, min_checkpoint_count: u64) {
    let counts: Vec<_> = (0..8).map(|seed| run_link_scenario(seed, scenario)).collect();
    assert!(counts.iter().all(|&count| count >= min_checkpoint_count), "{scenario:?}: {counts:?}");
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
    let fault = LinkFault::LargePacketLoss;
    check_scenario(LinkScenario { fault, follower_count: None, record_bytes: 30_000 }, 3);
}
