//! Planned switches, and the replacement of a standby without a gap in the protection.

use std::time::Duration;

use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::cluster::{Cluster, STEPS_PER_BLOCK};
use crate::fixture::{CHAIN_ID, create_key};
use crate::standby::{PRIMARY, STANDBY, start_match};

/// A writer that adds 1 to a counter at every step, and follows its delegation as a client does.
struct Game {
    cluster: Cluster,
    assignment: Assignment,
    /// The open channel, and its executor.
    channel: Option<(usize, Writer)>,
    attempt: u32,
    step_count: usize,
    applied_count: u64,
    /// The steps since the last acknowledgement, and their maximum.
    pause_steps: usize,
    max_pause_steps: usize,
    was_unprotected: bool,
    has_missed_acknowledgement: bool,
}

impl Game {
    fn start(executor_count: usize) -> Self {
        let (cluster, assignment, writer) = start_match(executor_count);
        Self {
            cluster,
            assignment,
            channel: Some((PRIMARY, writer)),
            attempt: 1,
            step_count: 0,
            applied_count: 0,
            pause_steps: 0,
            max_pause_steps: 0,
            was_unprotected: false,
            has_missed_acknowledgement: false,
        }
    }

    fn get_executors(&self) -> (usize, Option<usize>) {
        let group = self.cluster.get_group(self.assignment);
        let find_executor = |lease| self.cluster.find_executor(lease);
        (find_executor(group.primary), group.standby.map(find_executor))
    }

    fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            self.step_count += 1;
            self.send_request();
            self.cluster.run_step(self.step_count);
            self.pause_steps += 1;
            self.receive_responses();
            self.max_pause_steps = self.max_pause_steps.max(self.pause_steps);
            self.was_unprotected |= self.get_executors().1.is_none();
        }
    }

    fn send_request(&mut self) {
        let primary = self.get_executors().0;
        self.channel.take_if(|channel| self.cluster.executors[channel.0].is_paused);
        match &mut self.channel {
            Some((executor, writer)) if writer.count != u64::MAX => {
                writer.count += 1;
                let operations = &encode_put(0, &writer.count.to_le_bytes());
                let request =
                    ExecutorRequest::Apply { channel: 0, number: writer.count, operations };
                self.cluster.executors[*executor].send_requests(writer.connection, &[request]);
            }
            None if !self.cluster.executors[primary].is_paused => {
                self.attempt += 1;
                let assignment = self.cluster.executors[0].get_info(self.assignment).assignment;
                let open =
                    Open { writer: Some(create_claim(1, self.attempt)), ..create_open(assignment) };
                let fixture = &mut self.cluster.executors[primary];
                let connection = fixture.engine.open_connection(fixture.now);
                fixture.send_requests(connection, &[ExecutorRequest::Open(Box::new(open))]);
                self.channel = Some((primary, Writer { connection, count: u64::MAX }));
            }
            _ => {}
        }
    }

    fn receive_responses(&mut self) {
        let Some((executor, writer)) = &mut self.channel else { return };
        for response in self.cluster.executors[*executor].receive_responses(writer.connection) {
            match response {
                Response::Applied { number, .. } => {
                    (self.applied_count, self.pause_steps) = (number, 0)
                }
                Response::Opened { opened, .. } => {
                    writer.count = opened.writer.unwrap().count;
                    self.has_missed_acknowledgement |= writer.count > self.applied_count;
                    assert!(
                        writer.count >= self.applied_count,
                        "an acknowledged transaction is lost"
                    );
                }
                Response::Closed { .. } => return self.channel = None,
                _ => {}
            }
        }
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..20 * STEPS_PER_BLOCK {
            if is_done(self) {
                return;
            }
            self.run_steps(1);
        }
        panic!("the condition is false after 20 blocks, with {:?}", self.get_executors());
    }

    fn request_move(&mut self, target: usize) {
        self.push_request(target, |group, target| LeaseEvent::GroupMoveRequested { group, target });
    }

    fn push_request(
        &mut self,
        target: usize,
        create_event: fn(GroupId, Box<LeaseInfo>) -> LeaseEvent,
    ) {
        let state = &self.cluster.executors[0].state;
        let lease = state.find_lease(self.cluster.executors[target].get_lease().unwrap()).unwrap();
        let (group, target) =
            (self.cluster.get_group(self.assignment).id, lease.info.clone().into());
        let primary = self.get_executors().0;
        self.cluster.executors[primary].added_events.push(create_event(group, target));
    }

    /// Checks that the match continues, and that it commits all that was acknowledged.
    fn assert_continues(&mut self) {
        let applied_count = self.applied_count;
        self.run_until(|game| game.applied_count > applied_count + 100);
        self.cluster.run_blocks(3);
        let value = u64::from_le_bytes(self.cluster.read_value().unwrap().try_into().unwrap());
        assert!(value >= self.applied_count, "{value} of {}", self.applied_count);
        assert_eq!(self.cluster.executors[0].get_info(self.assignment).end, None);
    }

    fn assert_undisturbed(&mut self) {
        self.assert_continues();
        assert!(self.max_pause_steps <= 6, "a pause of {} steps", self.max_pause_steps);
        assert!(!self.was_unprotected && !self.has_missed_acknowledgement);
    }
}

#[test]
fn drains_a_primary_without_a_pause_or_a_gap_in_the_protection() {
    let mut game = Game::start(3);
    let standby = game.get_executors().1.unwrap();
    game.cluster.executors[PRIMARY].engine.start_drain();
    game.run_until(|game| game.cluster.executors[PRIMARY].engine.is_drained());
    game.cluster.kill_executor(PRIMARY);
    game.assert_undisturbed();
    assert_eq!(game.get_executors(), (standby, Some(3 - standby)));
}

#[test]
fn expedites_a_drain_at_any_step_of_its_switch_without_a_rollback() {
    for step_count in 0..3 * STEPS_PER_BLOCK {
        let mut game = Game::start(3);
        game.run_steps(STEPS_PER_BLOCK);
        game.cluster.executors[PRIMARY].engine.start_drain();
        game.run_steps(step_count);
        game.cluster.executors[PRIMARY].engine.expedite_drain();
        game.cluster.run_blocks(10);
        assert!(game.cluster.executors[PRIMARY].engine.is_drained(), "step {step_count}");
        let value = u64::from_le_bytes(game.cluster.read_value().unwrap().try_into().unwrap());
        assert!(value >= game.applied_count, "step {step_count}");
        let end = crate::checkpoints::get_end_reason(&game.cluster.executors[0], game.assignment);
        assert!(
            end == Some((EndReason::Moved, false)) || end.is_none() && step_count > 0,
            "{end:?}"
        );
    }
}

#[test]
fn replaces_a_draining_standby_without_a_gap_in_the_protection() {
    let mut game = Game::start(3);
    let standby = game.get_executors().1.unwrap();
    game.cluster.executors[standby].engine.start_drain();
    game.run_until(|game| game.cluster.executors[standby].engine.is_drained());
    game.assert_undisturbed();
    assert_eq!(game.get_executors(), (PRIMARY, Some(3 - standby)));
}

#[test]
fn moves_a_group_to_any_executor_that_the_ledger_names() {
    let mut game = Game::start(3);
    for target in [1, 2, 0, 2, 1, 0] {
        let previous = game.get_executors().0;
        game.request_move(target);
        game.run_until(|game| game.get_executors() == (target, Some(previous)));
        game.run_steps(10);
    }
    game.assert_undisturbed();
}

#[test]
fn switches_without_a_gap_in_the_protection_at_a_round_trip_beyond_the_silence_timeout() {
    for round_trip_ms in [320, 500, 900, 1500] {
        let mut game = Game::start(2);
        game.cluster.stream_delay = Duration::from_millis(round_trip_ms / 2);
        game.cluster.reset_streams();
        game.run_steps(50 * STEPS_PER_BLOCK);
        game.was_unprotected = false;
        for target in [STANDBY, PRIMARY] {
            game.request_move(target);
            game.run_steps(30 * STEPS_PER_BLOCK);
            let executors = (game.get_executors(), game.was_unprotected);
            assert_eq!(executors, ((target, Some(1 - target)), false), "at {round_trip_ms} ms");
        }
    }
}

#[test]
fn drains_to_the_executor_that_the_block_with_the_drain_names() {
    let mut game = Game::start(3);
    let standby = game.get_executors().1.unwrap();
    game.cluster.executors[PRIMARY].engine.start_drain();
    game.request_move(3 - standby);
    game.run_until(|game| game.cluster.executors[PRIMARY].engine.is_drained());
    game.assert_undisturbed();
    assert_eq!(game.get_executors(), (3 - standby, Some(standby)));
}

#[test]
fn moves_only_the_standby_if_the_ledger_asks_for_that() {
    let mut game = Game::start(3);
    let target = 3 - game.get_executors().1.unwrap();
    game.push_request(target, |group, target| LeaseEvent::StandbyMoveRequested { group, target });
    game.run_steps(5 * STEPS_PER_BLOCK);
    game.assert_undisturbed();
    assert_eq!(game.get_executors(), (PRIMARY, Some(target)));
}

#[test]
fn serves_the_clients_of_a_switched_group_before_it_loads_the_committed_states() {
    let mut game = Game::start(2);
    game.request_move(STANDBY);
    game.run_steps(STEPS_PER_BLOCK);
    game.run_until(|game| game.get_executors().0 == STANDBY);
    let new_primary = &game.cluster.executors[STANDBY];
    assert_eq!((new_primary.engine.count_delegations(), new_primary.grant_read_count), (1, 0));
    game.run_steps(1);
    assert_eq!(game.cluster.executors[STANDBY].grant_read_count, 1);
    game.assert_undisturbed();
}

#[test]
fn keeps_its_standby_when_the_replacement_fails() {
    for delay_steps in (STEPS_PER_BLOCK..STEPS_PER_BLOCK + 24).step_by(3) {
        let mut game = Game::start(3);
        let standby = game.get_executors().1.unwrap();
        // The candidate cannot be attached in the meantime.
        game.cluster.executors[PRIMARY].holds_commits = true;
        game.request_move(3 - standby);
        game.run_steps(delay_steps);
        game.cluster.kill_executor(3 - standby);
        game.run_steps(STEPS_PER_BLOCK);
        game.cluster.executors[PRIMARY].holds_commits = false;
        game.assert_continues();
        assert_eq!((game.get_executors(), game.was_unprotected), ((PRIMARY, Some(standby)), false));
        // The standby has followed the epoch that cancelled the attempt.
        game.cluster.kill_executor(PRIMARY);
        game.assert_continues();
    }
}

#[test]
fn waits_for_both_the_standby_and_its_replacement_until_the_ledger_has_decided() {
    for blocked in [1, 2] {
        let mut game = Game::start(3);
        game.request_move(3 - game.get_executors().1.unwrap());
        // The candidate has its copy, and `Attach` waits for the next block.
        game.run_steps(STEPS_PER_BLOCK + 30);
        let applied_count = game.applied_count;
        game.cluster.blocked_links.insert((PRIMARY, blocked));
        game.run_steps(20);
        assert_eq!(game.applied_count, applied_count, "executor {blocked} lacks these");
        game.cluster.blocked_links.clear();
        game.assert_continues();
    }
}

#[test]
fn survives_the_failure_of_any_executor_at_each_step_of_a_move() {
    // The copy, the replacement and the switch each begin just after a block.
    let block_offsets = [1, 2, 3, 6, 9, 12, 18, 40];
    for delay_steps in
        (1..=3).flat_map(|block| block_offsets.map(|it| block * STEPS_PER_BLOCK + it - 2))
    {
        for (victim, is_reset) in (0..3).flat_map(|victim| [(victim, true), (victim, false)]) {
            println!("executor {victim} fails after {delay_steps} steps, is_reset = {is_reset}");
            let mut game = Game::start(3);
            game.request_move(3 - game.get_executors().1.unwrap());
            game.run_steps(delay_steps);
            game.cluster.executors[victim].is_paused = true;
            if is_reset {
                game.cluster.kill_executor(victim);
            }
            game.run_steps(4 * STEPS_PER_BLOCK);
            game.assert_continues();
        }
    }
}

#[test]
fn switches_without_a_pause_when_the_feed_of_the_old_primary_is_late() {
    let mut game = Game::start(2);
    game.request_move(STANDBY);
    game.run_steps(STEPS_PER_BLOCK + 1);
    game.cluster.executors[PRIMARY].holds_feed = true;
    game.run_steps(2 * STEPS_PER_BLOCK);
    assert_eq!(game.get_executors(), (STANDBY, Some(PRIMARY)));
    game.cluster.executors[PRIMARY].holds_feed = false;
    game.assert_undisturbed();
}

#[test]
fn waits_for_the_entries_that_precede_a_late_marker() {
    let mut game = Game::start(2);
    game.request_move(STANDBY);
    game.run_steps(2 * STEPS_PER_BLOCK - 10);
    game.cluster.holds_streams = true;
    game.run_steps(20);
    assert_eq!(game.get_executors(), (STANDBY, Some(PRIMARY)));
    game.cluster.holds_streams = false;
    game.run_steps(4 * STEPS_PER_BLOCK);
    game.assert_continues();
    assert!(!game.was_unprotected && !game.has_missed_acknowledgement);
}

#[test]
fn keeps_its_replica_for_a_switch_that_its_feed_shows_late() {
    let mut game = Game::start(2);
    game.request_move(STANDBY);
    game.run_steps(2 * STEPS_PER_BLOCK - 1);
    game.cluster.executors[STANDBY].holds_feed = true;
    // The old primary takes the group back, and offers the other a new stream.
    game.run_steps(3 * STEPS_PER_BLOCK);
    let (group, standby) =
        (game.cluster.get_group(game.assignment), &mut game.cluster.executors[STANDBY]);
    assert_eq!((group.epoch, group.term), (GroupEpoch(3), GroupEpoch(3)));
    let mut open = OpenStream { group: group.id, number: GroupEpoch(4), proof: Default::default() };
    let digest = open.compute_digest(CHAIN_ID, standby.get_lease().unwrap());
    open.proof = create_key(2).sign_digest(&digest).to_vec().into();
    let connection = standby.engine.open_connection(standby.now);
    standby.send_requests(connection, &[ExecutorRequest::OpenStream(Box::new(open))]);
    game.run_steps(1);
    let responses = game.cluster.executors[STANDBY].receive_responses(connection);
    assert!(
        matches!(&responses[..], [Response::Disconnect(error)] if error.get_code() == "invalid"),
        "{responses:?}"
    );
    game.cluster.executors[STANDBY].holds_feed = false;
    let lease = game.cluster.executors[STANDBY].get_lease();
    game.assert_continues();
    assert_eq!(game.cluster.executors[STANDBY].get_lease(), lease);
}

#[test]
fn releases_nothing_after_a_switch_without_the_marker_until_the_detachment() {
    let mut game = Game::start(2);
    game.request_move(STANDBY);
    game.run_steps(2 * STEPS_PER_BLOCK - 2);
    game.cluster.executors[PRIMARY].is_paused = true;
    game.cluster.executors[STANDBY].holds_commits = true;
    game.run_steps(3);
    let applied_count = game.applied_count;
    game.cluster.advance_time(Duration::from_millis(400));
    game.run_steps(2 * STEPS_PER_BLOCK);
    assert_eq!(
        (game.get_executors(), game.applied_count),
        ((STANDBY, Some(PRIMARY)), applied_count)
    );
    game.cluster.executors[STANDBY].holds_commits = false;
    game.assert_continues();
    assert_eq!(game.get_executors(), (STANDBY, None));
}

/// Bug 484.
#[test]
fn drains_by_a_switch_although_either_executor_stalls_at_the_start() {
    for (drained, stalled) in [(PRIMARY, STANDBY), (STANDBY, PRIMARY)] {
        let (mut cluster, assignment, _) = start_match(3);
        cluster.executors[stalled].is_paused = true;
        cluster.advance_time(Duration::from_millis(350));
        cluster.executors[drained].engine.start_drain();
        cluster.run_blocks(1);
        cluster.executors[stalled].is_paused = false;
        cluster.run_blocks(10);
        assert_eq!(cluster.executors[0].get_info(assignment).end, None, "{drained} drains");
        assert!(cluster.executors[drained].engine.is_drained());
    }
}

#[test]
fn moves_a_match_without_a_standby_after_one_failed_attempt_to_attach_one() {
    let (mut cluster, assignment, _) = start_match(3);
    cluster.blocked_links.extend([(PRIMARY, STANDBY), (PRIMARY, 2)]);
    cluster.executors[STANDBY].is_paused = true;
    cluster.run_blocks(3);
    cluster.executors[PRIMARY].engine.start_drain();
    cluster.run_blocks(8);
    let end = cluster.executors[0].get_info(assignment).end;
    assert_eq!(end.map(|end| (end.reason, end.is_reverted)), Some((EndReason::Moved, false)));
}
