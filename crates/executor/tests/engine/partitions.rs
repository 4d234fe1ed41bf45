//! One-way and partial partitions: the executor that is at fault must lose its groups.

use std::time::Duration;

use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::cluster::Cluster;
use crate::standby::{PRIMARY, STANDBY, start_match};

/// Leaves a block and its commit within the second that a failover may take.
const MAX_DECISION_DELAY: Duration = Duration::from_millis(450);
const STEP: Duration = Duration::from_millis(5);

impl Cluster {
    /// Seals a block as soon as an executor asks for a change, so that the first request wins.
    /// `run_clients` runs at each step. Returns the group's next row and the elapsed time.
    fn await_change(
        &mut self,
        assignment: Assignment,
        mut run_clients: impl FnMut(&mut Self, Duration),
    ) -> (GroupInfo, Duration) {
        let count_requests = |cluster: &Self| {
            let commits = cluster.executors.iter().flat_map(|it| &it.sent_commits);
            commits
                .filter(|(_, it)| matches!(it.transaction.body, Body::Reconfigure { .. }))
                .count()
        };
        let (epoch, mut request_count) = (self.get_group(assignment).epoch, count_requests(self));
        for elapsed in (1..400).map(|step| STEP * step) {
            run_clients(self, elapsed);
            self.advance_time(STEP);
            if std::mem::replace(&mut request_count, count_requests(self)) < request_count {
                self.seal_block(None);
            }
            if self.get_group(assignment).epoch > epoch {
                return (self.get_group(assignment), elapsed);
            }
        }
        panic!("the group is still in epoch {epoch} after 2 s");
    }

    fn cut_from_executors(&mut self, executor: usize, [is_inbound, is_outbound]: [bool; 2]) {
        for peer in 0..self.executors.len() {
            self.blocked_links.extend(is_inbound.then_some((peer, executor)));
            self.blocked_links.extend(is_outbound.then_some((executor, peer)));
        }
    }

    /// Acts as a writer that reaches `executors`, and that has just waited for `elapsed`.
    fn run_writer(
        &mut self,
        writer: &Writer,
        group: GroupId,
        elapsed: Duration,
        executors: &[usize],
    ) {
        if executors.contains(&PRIMARY) {
            let primary = &mut self.executors[PRIMARY];
            if primary.receive_messages(writer.connection).contains(&Response::PingRequest) {
                primary.send_requests(writer.connection, &[ExecutorRequest::Ping]);
            }
        }
        let request = match elapsed.as_millis() {
            200 => ExecutorRequest::AwaitPromotion { group },
            600 | 1000 | 1400 => {
                ExecutorRequest::ReportSilence { group, report_key: self.report_key }
            }
            _ => return,
        };
        for &executor in executors {
            self.executors[executor].send_on_new_connection(request.clone());
        }
    }
}

/// Returns a cluster with an acknowledged transaction that no checkpoint has, and the executors
/// of its group, the primary first.
fn start_unsaved_match(executor_count: usize) -> (Cluster, Assignment, Writer, [usize; 2]) {
    let (mut cluster, assignment, mut writer) = start_match(executor_count);
    cluster.apply_put(PRIMARY, &mut writer, b"acknowledged");
    let open = Open { writer: None, ..create_open(assignment) };
    cluster.report_key = cluster.open_channel(PRIMARY, open).unwrap().1.standby.unwrap().report_key;
    let standby = cluster.find_executor(cluster.get_group(assignment).standby.unwrap());
    (cluster, assignment, writer, [PRIMARY, standby])
}

fn assert_survives(cluster: &mut Cluster, assignment: Assignment) {
    cluster.run_blocks(25);
    assert_eq!(cluster.executors[0].get_info(assignment).end, None);
    assert_eq!(cluster.read_value().unwrap(), b"acknowledged");
}

#[test]
fn keeps_the_group_from_an_executor_that_sends_but_does_not_receive() {
    for (executor_count, role) in [(2, 0), (2, 1), (4, 0), (4, 1)] {
        let (mut cluster, assignment, _, pair) = start_unsaved_match(executor_count);
        let (faulty, healthy) = (pair[role], pair[1 - role]);
        cluster.cut_from_executors(faulty, [true, false]);
        cluster.executors[faulty].drops_responses = true;
        let (group, delay) = cluster.await_change(assignment, |_, _| {});
        assert_eq!(cluster.find_executor(group.primary), healthy, "{executor_count}, {role}");
        assert!(delay <= MAX_DECISION_DELAY, "{delay:?}");
        assert_survives(&mut cluster, assignment);
    }
}

#[test]
fn asks_nothing_after_a_reset_until_the_ledger_has_answered() {
    for faulty in [PRIMARY, STANDBY] {
        let (mut cluster, assignment, ..) = start_unsaved_match(2);
        cluster.executors[faulty].drops_responses = true;
        // The healthy executor is the slower one to ask.
        cluster.executors[1 - faulty].is_paused = true;
        cluster.reset_streams();
        cluster.run_blocks(1);
        cluster.executors[1 - faulty].is_paused = false;
        assert_survives(&mut cluster, assignment);
    }
}

/// The isolated executor's delay must not run while its peer cannot ask either.
#[test]
fn keeps_the_group_from_an_isolated_executor_after_an_outage_of_the_ledger() {
    for role in [0, 1] {
        let (mut cluster, assignment, _, pair) = start_unsaved_match(4);
        cluster.cut_from_executors(pair[role], [true, true]);
        let (group, _) = cluster.await_change(assignment, |cluster, elapsed| {
            for executor in &mut cluster.executors {
                executor.drops_responses = elapsed < Duration::from_millis(700);
            }
        });
        assert_eq!(cluster.find_executor(group.primary), pair[1 - role], "role {role}");
    }
}

#[test]
fn keeps_the_group_from_an_executor_that_has_lost_all_its_peers() {
    for role in [0, 1] {
        for directions in [[true, true], [true, false], [false, true]] {
            let (mut cluster, assignment, writer, pair) = start_unsaved_match(4);
            let (faulty, id) = (pair[role], cluster.get_group(assignment).id);
            cluster.cut_from_executors(faulty, directions);
            let (group, delay) = cluster.await_change(assignment, |cluster, elapsed| {
                cluster.run_writer(&writer, id, elapsed.min(Duration::from_millis(205)), &pair);
            });
            assert_eq!(
                cluster.find_executor(group.primary),
                pair[1 - role],
                "{role} {directions:?}"
            );
            assert!(delay <= MAX_DECISION_DELAY, "{delay:?}");
            cluster.kill_executor(faulty);
            assert_survives(&mut cluster, assignment);
        }
    }
}

#[test]
fn leaves_the_group_with_the_one_of_two_executors_that_clients_reach() {
    for reached in [PRIMARY, STANDBY] {
        let (mut cluster, assignment, writer, _) = start_unsaved_match(2);
        let id = cluster.get_group(assignment).id;
        cluster.cut_from_executors(PRIMARY, [true, true]);
        let (group, delay) = cluster.await_change(assignment, |cluster, elapsed| {
            cluster.run_writer(&writer, id, elapsed, &[reached]);
        });
        assert_eq!(cluster.find_executor(group.primary), reached);
        assert!(delay <= MAX_DECISION_DELAY, "{delay:?}");
    }
}

#[test]
fn keeps_its_standby_through_a_silence_that_ends_before_the_ledger_answers() {
    let (mut cluster, assignment, mut writer, _) = start_unsaved_match(2);
    for is_silent in [true, false] {
        cluster.holds_streams = is_silent;
        cluster.advance_time(Duration::from_millis(25));
        cluster.executors.iter_mut().for_each(|executor| executor.drops_responses = is_silent);
        cluster.advance_time(Duration::from_millis(600));
    }
    cluster.run_blocks(2);
    cluster.apply_put(PRIMARY, &mut writer, b"a");
    assert_eq!(cluster.get_group(assignment).epoch, GroupEpoch(1));
}

#[test]
fn hands_a_group_to_its_standby_when_no_writer_reaches_the_primary() {
    let (mut cluster, assignment, writer, _) = start_unsaved_match(2);
    let id = cluster.get_group(assignment).id;
    let (group, delay) = cluster.await_change(assignment, |cluster, elapsed| {
        cluster.run_writer(&writer, id, elapsed, &[STANDBY]);
    });
    assert_eq!(cluster.find_executor(group.primary), STANDBY);
    assert!(delay <= MAX_DECISION_DELAY + Duration::from_millis(300), "{delay:?}");
    assert_survives(&mut cluster, assignment);
}

/// Bug 570.
#[test]
fn keeps_the_state_if_the_standby_fails_during_a_handover() {
    let (mut cluster, assignment, writer, _) = start_unsaved_match(2);
    let id = cluster.get_group(assignment).id;
    let (group, _) = cluster.await_change(assignment, |cluster, elapsed| {
        cluster.run_writer(&writer, id, elapsed, &[STANDBY]);
        // It never learns of the block that includes its request.
        cluster.executors[STANDBY].holds_feed = true;
    });
    assert_eq!(cluster.find_executor(group.primary), STANDBY);
    cluster.kill_executor(STANDBY);
    assert_survives(&mut cluster, assignment);
}

/// Bug 570.
#[test]
fn waits_for_a_distant_writer_to_answer_a_probe() {
    let (mut cluster, assignment, writer, _) = start_unsaved_match(2);
    let claim = SlotClaim { slot: 1, ..create_claim(1, 1) };
    let open = Open { writer: Some(claim), ..create_open(assignment) };
    let distant = cluster.open_channel(PRIMARY, open).unwrap().0;
    cluster.advance_time(Duration::from_millis(400));
    cluster.executors[PRIMARY].send_requests(distant.connection, &[ExecutorRequest::Ping]);
    cluster.run_blocks(1);
    let group = cluster.get_group(assignment);
    for elapsed in (0..280).map(|step| STEP * step) {
        cluster.run_writer(&writer, group.id, elapsed, &[STANDBY]);
        if elapsed == Duration::from_millis(1300) {
            cluster.run_writer(&distant, group.id, elapsed, &[PRIMARY]);
        }
        cluster.advance_time(STEP);
    }
    cluster.run_blocks(2);
    assert_eq!(cluster.get_group(assignment), group);
}

#[test]
fn ignores_reports_of_silence_without_the_report_key() {
    let (mut cluster, assignment, writer, _) = start_unsaved_match(2);
    let group = cluster.get_group(assignment);
    cluster.report_key ^= 1;
    for elapsed in (0..320).map(|step| STEP * step) {
        cluster.run_writer(&writer, group.id, elapsed, &[STANDBY]);
        cluster.advance_time(STEP);
    }
    cluster.run_blocks(2);
    assert_eq!(cluster.get_group(assignment), group);
}

#[test]
fn hands_no_group_to_a_standby_that_receives_nothing_from_the_ledger() {
    let (mut cluster, assignment, writer, _) = start_unsaved_match(2);
    let group = cluster.get_group(assignment);
    cluster.executors[STANDBY].drops_responses = true;
    for elapsed in (0..200).map(|step| STEP * step) {
        cluster.run_writer(&writer, group.id, elapsed, &[STANDBY]);
        cluster.advance_time(STEP);
    }
    assert_survives(&mut cluster, assignment);
}

#[test]
fn ignores_reports_of_silence_while_one_of_many_writers_answers() {
    let (mut cluster, assignment, ..) = start_unsaved_match(2);
    let open_slot = |slot| {
        let claim = SlotClaim { slot, ..create_claim(slot.into(), 1) };
        let open = Open { writer: Some(claim), ..create_open(assignment) };
        cluster.open_channel(PRIMARY, open).unwrap().0
    };
    let writers: Vec<_> = (1..20).map(open_slot).collect();
    let group = cluster.get_group(assignment);
    for elapsed in (0..320).map(|step| STEP * step) {
        cluster.run_writer(&writers[18], group.id, elapsed, &[PRIMARY, STANDBY]);
        cluster.advance_time(STEP);
    }
    cluster.run_blocks(2);
    assert_eq!(cluster.get_group(assignment), group);
}

#[test]
fn keeps_the_group_from_an_executor_whose_path_drops_large_packets() {
    for (faulty, direction) in [(PRIMARY, 0), (PRIMARY, 1), (STANDBY, 0), (STANDBY, 1)] {
        let (mut cluster, assignment, ..) = start_unsaved_match(2);
        cluster.executors[faulty].max_message_bytes[direction] = 1400;
        cluster.holds_streams = true;
        // The healthy executor is the slower one to ask.
        cluster.executors[1 - faulty].holds_commits = true;
        cluster.run_blocks(3);
        cluster.executors[1 - faulty].holds_commits = false;
        cluster.run_blocks(2);
        assert_eq!(cluster.find_executor(cluster.get_group(assignment).primary), 1 - faulty);
    }
}

/// On a slow link, an echo for each block that queued during a pause would delay the renewal.
#[test]
fn sends_no_echo_for_blocks_that_arrive_together() {
    let (mut cluster, ..) = start_unsaved_match(2);
    cluster.executors.iter_mut().for_each(|executor| executor.max_message_bytes[1] = 1400);
    cluster.holds_streams = true;
    cluster.run_blocks(2);
    let echo_count = cluster.executors[PRIMARY].echo_count;
    assert!(echo_count > 0);
    (0..7).for_each(|_| _ = cluster.seal_block(None));
    assert_eq!(cluster.executors[PRIMARY].echo_count, echo_count);
}

#[test]
fn leaves_the_group_with_its_primary_when_clients_reach_both_of_two_executors() {
    // The standby's silence begins up to two periods earlier.
    for lead_steps in 0..=10 {
        let (mut cluster, assignment, writer, pair) = start_unsaved_match(2);
        let id = cluster.get_group(assignment).id;
        cluster.blocked_links.insert((PRIMARY, STANDBY));
        cluster.executors[STANDBY].advance_time(STEP * lead_steps);
        cluster.cut_from_executors(PRIMARY, [true, true]);
        let (group, _) = cluster.await_change(assignment, |cluster, elapsed| {
            cluster.run_writer(&writer, id, elapsed, &pair);
        });
        assert_eq!(cluster.find_executor(group.primary), PRIMARY, "{lead_steps}");
    }
}
