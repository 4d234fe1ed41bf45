//! Runs relays and the client cores of their spectators with seeded faults, and checks promise P9.

mod archive;
mod backend;
mod checker;
mod single_faults;
mod world;

use backend::Backend;
use checker::Checker;
use leasehold_client_core::Error;
use leasehold_protocol::limits::{BLOCK_TIME, DEFAULT_LEASE_TTL_BLOCKS};
use leasehold_protocol::{Continuation, Outcome, Time};
use rand::Rng;
use rand::rngs::StdRng;
use world::*;

const FAULT_STEP_COUNT: usize = 1200;
const QUIET_STEP_COUNT: usize = 600;

/// Lets the lineage tick, commit, move, revert, recover or resume.
fn advance_lineage(backend: &mut Backend, random: &mut StdRng) {
    let now = backend.now;
    match backend.get_latest().info.end.clone().map(|end| end.continuation) {
        None if random.random_bool(0.006) => {
            let is_reverted = random.random_bool(0.7);
            let is_recoverable = is_reverted && random.random_bool(0.3);
            let continuation =
                if is_recoverable { Continuation::Recoverable } else { Continuation::Resumable };
            backend.end_delegation(is_reverted, continuation);
        }
        None if random.random_bool(0.05) => backend.commit_checkpoint(),
        None => backend.get_latest().history.push(now),
        Some(continuation) if random.random_bool(0.1) => {
            backend.start_successor(continuation == Continuation::Recoverable && random.random());
        }
        Some(_) => {}
    }
}

fn inject_fault(
    now: Time,
    relays: &mut [Relay],
    spectators: &mut [Spectator],
    random: &mut StdRng,
) {
    let relay = &mut relays[random.random_range(0..RELAY_COUNT)];
    let end_time = now + STEP * random.random_range(1..60);
    match random.random_range(0..300) {
        0 => *relay = Relay::new(now, random.random()),
        1 => relay.paused_until = end_time,
        2 => relay.ledger_delayed_until = now + STEP * random.random_range(1..400),
        3..6 => relay.executor_delayed_until = end_time,
        6..12 => {
            let spectator = &mut spectators[random.random_range(0..spectators.len())];
            spectator.paused_until = now + STEP * random.random_range(1..200);
        }
        _ => {}
    }
}

fn run_seed(seed: u64, has_delays: bool) -> Vec<Checker> {
    let mut world = World::new(seed);
    for step in 0..FAULT_STEP_COUNT + QUIET_STEP_COUNT {
        if world.spectators.len() < SPECTATOR_COUNT && step % 40 == 0 {
            let is_short = world.spectators.len().is_multiple_of(3);
            let block_count = if is_short { world.random.random_range(10..100) } else { 10_000 };
            let delay_ms = [0, 2000, 0, 5000][world.spectators.len() % 4] * u32::from(has_delays);
            world.add_spectator(block_count, delay_ms, 0..RELAY_COUNT);
        }
        world.run_step(|World { backend, relays, spectators, random }| {
            if step < FAULT_STEP_COUNT {
                advance_lineage(backend, random);
                inject_fault(backend.now, relays, spectators, random);
            } else if step == FAULT_STEP_COUNT {
                if backend.get_latest().info.end.is_some() {
                    backend.start_successor(false);
                }
                backend.end_delegation(random.random(), Continuation::Terminal(Outcome::TimedOut));
            }
        });
    }
    let World { backend, spectators, .. } = world;
    for Spectator { valid_until_height, checker, .. } in &spectators {
        let last_time =
            Time::ZERO + BLOCK_TIME * (valid_until_height.0 + 1 + DEFAULT_LEASE_TTL_BLOCKS) as u32;
        assert!(checker.newest_time <= last_time, "an expired token has seen an update");
        match &checker.close_reason {
            Some(Error::Ended(_)) => {}
            Some(error)
                if error.get_code() == "unauthorized"
                    && *valid_until_height < backend.get_height() => {}
            reason => panic!("a spectator's handle has closed with {reason:?}"),
        }
    }
    spectators.into_iter().map(|spectator| spectator.checker).collect()
}

#[test]
fn spectators_get_every_update_or_are_told_what_they_missed() {
    run_seeds(false);
}

#[test]
fn delayed_spectators_beside_live_ones_see_nothing_early_and_no_rollback() {
    run_seeds(true);
}

fn run_seeds(has_delays: bool) {
    let seed_count = std::env::var("SEED_COUNT").map_or(400, |text| text.parse().unwrap());
    let mut totals = [0; 3];
    for seed in 0..seed_count {
        println!("seed {seed}");
        for &Checker { update_count, gap_count, rollback_count, .. } in &run_seed(seed, has_delays)
        {
            totals = [totals[0] + update_count, totals[1] + gap_count, totals[2] + rollback_count];
        }
    }
    let [update_count, gap_count, rollback_count] = totals;
    println!("{update_count} updates, {gap_count} gaps and {rollback_count} rollbacks");
    assert!(gap_count > 0 && rollback_count > 0 && update_count > 20 * gap_count);
}
