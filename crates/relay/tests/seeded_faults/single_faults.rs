//! One fault at a seeded time, after which the spectators must be served within a bound.

use std::time::Duration;

use leasehold_client_core::Error;
use leasehold_protocol::limits::{BLOCK_TIME, DEFAULT_LEASE_TTL_BLOCKS};
use leasehold_protocol::{AbandonCause, Continuation, LeaseId, Outcome, Time};
use rand::Rng;

use crate::backend::VALUE_BYTES;
use crate::world::*;

const SEED_COUNT: u64 = 20;
const LONG_VALIDITY_BLOCKS: u64 = 10_000;
/// The stall of the channel, two renewals of the lease, and the move to the other relay.
const MAX_PAUSE: Duration = Duration::from_millis(4500);

impl World {
    /// An active delegation with a live executor applies one transaction per step.
    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.run_step(|World { backend, .. }| {
                let now = backend.now;
                if backend.death_height.is_none() && backend.get_latest().info.end.is_none() {
                    backend.get_latest().history.push(now);
                }
            });
        }
    }

    fn add_reliable_spectator(&mut self, block_count: u64, relays: std::ops::Range<usize>) {
        self.add_spectator(block_count, 0, relays);
        self.spectators.last_mut().unwrap().break_probability = 0.0;
    }

    fn count_spectators(&self, relay: usize) -> u32 {
        self.relays[relay].hub.get_status().spectator_count
    }

    #[track_caller]
    fn assert_current_copies(&self) {
        for Spectator { checker, .. } in &self.spectators {
            let age = self.backend.now - checker.newest_time - checker.delay;
            assert!(age < Duration::from_secs(1), "a spectator's copy is {age:?} old");
        }
    }

    fn list_close_codes(&self) -> Vec<Option<&'static str>> {
        let reasons = self.spectators.iter().map(|spectator| &spectator.checker.close_reason);
        reasons.map(|reason| reason.as_ref().map(Error::get_code)).collect()
    }
}

/// Calls `check` with worlds in which relay 0 has some of four spectators.
fn run_seeds(check: impl Fn(&mut World)) {
    let mut run_count = 0;
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut world = World::new(seed);
        world.run_for(Duration::from_secs(1));
        (0..4).for_each(|_| world.add_reliable_spectator(LONG_VALIDITY_BLOCKS, 0..RELAY_COUNT));
        let duration = STEP * world.random.random_range(40..80);
        world.run_for(duration);
        if world.count_spectators(0) > 0 {
            run_count += 1;
            check(&mut world);
        }
    }
    assert!(run_count > SEED_COUNT / 2);
}

#[test]
fn spectators_leave_a_relay_that_cannot_reach_the_successor() {
    run_seeds(|world| {
        (world.backend.lease, world.relays[0].unreachable_lease) = (LeaseId(2), Some(LeaseId(2)));
        world.backend.end_delegation(world.random.random(), Continuation::Resumable);
        world.run_for(Duration::from_secs(1));
        world.backend.start_successor(false);
        world.run_for(MAX_PAUSE);
        world.assert_current_copies();
    });
}

#[test]
fn spectators_leave_a_relay_that_is_cut_from_the_executor_and_none_opens_its_old_copy() {
    for is_cut_from_ledger in [false, true] {
        run_seeds(|world| {
            world.relays[0].executor_delayed_until = Time::MAX;
            if is_cut_from_ledger {
                world.relays[0].ledger_delayed_until = Time::MAX;
            }
            let join_delay = Duration::from_millis(1500);
            world.run_for(join_delay);
            world.add_reliable_spectator(LONG_VALIDITY_BLOCKS, 0..1);
            world.run_for(MAX_PAUSE - join_delay);
            assert_eq!(world.spectators.pop().unwrap().checker.newest_time, Time::ZERO);
            world.assert_current_copies();
        });
    }
}

#[test]
fn spectators_stay_on_their_relays_while_the_executor_is_dead() {
    run_seeds(|world| {
        // Its last commit is in the next block.
        world.backend.death_height = Some(world.backend.get_height() + 1);
        world.run_for(Duration::from_secs(20));
        assert!(world.spectators.iter().all(|spectator| spectator.connection_count == 1));
    });
}

#[test]
fn spectators_learn_of_the_end_although_their_relay_is_cut_from_the_ledger() {
    run_seeds(|world| {
        world.relays[0].ledger_delayed_until = Time::MAX;
        world.backend.end_delegation(false, Continuation::Terminal(Outcome::TimedOut));
        world.run_for(Duration::from_secs(3));
        assert_eq!(world.list_close_codes(), [Some("stale_delegation"); 4]);
    });
}

#[test]
fn relay_that_is_cut_from_the_ledger_serves_no_token_beyond_one_ttl() {
    run_seeds(|world| {
        world.add_reliable_spectator(5, 0..1);
        world.run_for(Duration::from_secs(1));
        world.relays[0].ledger_delayed_until = Time::MAX;
        let last_time = world.backend.now + BLOCK_TIME * DEFAULT_LEASE_TTL_BLOCKS as u32;
        world.run_for(Duration::from_secs(10));
        let newest_time = world.spectators.pop().unwrap().checker.newest_time;
        assert!(Time::ZERO < newest_time && newest_time <= last_time);
        world.assert_current_copies();
    });
}

#[test]
fn burst_costs_a_spectator_that_reads_no_update_and_no_message() {
    const BURST_LENGTH: usize = 1_000_000 / VALUE_BYTES;
    run_seeds(|world| {
        let count_events = |world: &World| -> Vec<_> {
            let checkers = world.spectators.iter().map(|spectator| &spectator.checker);
            checkers.map(|checker| (checker.message_count, checker.gap_count)).collect()
        };
        world.backend.sends_messages = true;
        world.run_step(|World { backend, .. }| {
            let now = backend.now;
            backend.get_latest().history.extend([now; BURST_LENGTH]);
        });
        world.backend.sends_messages = false;
        world.run_for(Duration::from_secs(3));
        assert_eq!(count_events(world), [(BURST_LENGTH, 0); 4]);
        world.assert_current_copies();
    });
}

#[test]
fn close_reason_depends_on_what_the_spectator_saw_and_not_on_what_its_relay_saw() {
    run_seeds(|world| {
        world.backend.end_delegation(false, Continuation::Resumable);
        world.run_for(Duration::from_secs(1));
        let cause = AbandonCause::KeysChanged(vec!["secret".to_owned()]);
        world.backend.get_latest().info.end.as_mut().unwrap().continuation =
            Continuation::Terminal(Outcome::Abandoned(cause));
        for index in world.random.random_range(0..=RELAY_COUNT)..RELAY_COUNT {
            world.relays[index] = Relay::new(world.backend.now, world.random.random());
        }
        world.run_for(Duration::from_secs(2));
        world.add_reliable_spectator(LONG_VALIDITY_BLOCKS, 0..1);
        world.run_for(Duration::from_secs(4));
        let mut expected = [Some("resume_conflict"); 5];
        expected[4] = Some("stale_delegation");
        assert_eq!(world.list_close_codes(), expected);
    });
}

#[test]
fn spectators_return_to_a_restarted_relay_without_a_gap() {
    run_seeds(|world| {
        let count_gaps = |world: &World| -> usize {
            world.spectators.iter().map(|spectator| spectator.checker.gap_count).sum()
        };
        let expected_count = world.count_spectators(0);
        world.relays[0] = Relay::new(world.backend.now, world.random.random());
        world.relays[0].paused_until = world.backend.now + Duration::from_secs(12);
        world.run_for(Duration::from_secs(12));
        world.assert_current_copies();
        let gap_count = count_gaps(world);
        world.run_for(Duration::from_secs(40));
        assert_eq!((world.count_spectators(0), count_gaps(world)), (expected_count, gap_count));
        world.assert_current_copies();
    });
}

#[test]
fn delayed_spectators_leave_a_relay_that_is_cut_from_the_archive() {
    run_seeds(|world| {
        let run_with_commits = |world: &mut World, duration: Duration| {
            for _ in 0..duration.as_millis() / STEP.as_millis() {
                world.run_for(STEP);
                world.backend.commit_checkpoint();
            }
        };
        (0..2).for_each(|_| world.add_spectator(LONG_VALIDITY_BLOCKS, 3000, 0..RELAY_COUNT));
        world.spectators.iter_mut().for_each(|spectator| spectator.break_probability = 0.0);
        run_with_commits(world, Duration::from_secs(3));
        world.assert_current_copies();
        world.relays[0].archive_delayed_until = Time::MAX;
        run_with_commits(world, MAX_PAUSE);
        world.assert_current_copies();
    });
}

#[test]
fn spectator_gets_no_message_again_from_a_relay_that_is_behind() {
    run_seeds(|world| {
        let run_idle =
            |world: &mut World, step_count| (0..step_count).for_each(|_| world.run_step(|_| {}));
        world.add_reliable_spectator(LONG_VALIDITY_BLOCKS, 1..2);
        run_idle(world, 40);
        world.relays[1].executor_delayed_until = world.backend.now + Duration::from_millis(900);
        world.run_step(|World { backend, .. }| backend.message_time = backend.now);
        run_idle(world, 5);
        world.relays[0] = Relay::new(world.backend.now, world.random.random());
        world.relays[0].paused_until = Time::MAX;
        run_idle(world, 60);
        let counts = world.spectators.iter().map(|spectator| spectator.checker.message_count);
        assert_eq!(Vec::from_iter(counts), [1; 5]);
        world.run_for(Duration::from_secs(1));
        world.assert_current_copies();
    });
}

#[test]
fn returning_spectator_learns_that_the_successor_has_ended() {
    run_seeds(|world| {
        let restart_time = world.backend.now + Duration::from_secs(3);
        for relay in &mut world.relays {
            *relay = Relay::new(world.backend.now, world.random.random());
            relay.paused_until = restart_time;
        }
        world.backend.end_delegation(false, Continuation::Resumable);
        world.backend.start_successor(false);
        world.run_for(Duration::from_secs(1));
        world.backend.end_delegation(world.random.random(), Continuation::Resumable);
        world.run_for(Duration::from_secs(8));
        let successor = world.backend.get_latest().info.assignment.number;
        for Spectator { checker, .. } in &world.spectators {
            assert_eq!((checker.ended, checker.gap_count), (Some(successor), 1));
        }
        world.backend.start_successor(false);
        world.run_for(MAX_PAUSE);
        world.assert_current_copies();
    });
}
