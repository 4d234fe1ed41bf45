//! A replaced program migrates its match once, between two ticks.

use leasehold_protocol::*;

use crate::client::*;
use crate::cluster::Cluster;
use crate::programs::{
    PERIOD, assemble_counter, call_program, create_match, decode_field, start_match,
};

/// Counts the migrations in the counter's balance.
const MIGRATION: &str = "(call $increment (i32.load offset=48 (local.get 0)))";

/// Deploys the counter with `fields` appended to its module.
fn deploy_variant(cluster: &mut Cluster, fields: &str) -> ProgramHash {
    let text = include_str!("../../../runtime/tests/counter.wat").trim_end();
    let module = wat::parse_str(format!("{} {fields})", &text[..text.len() - 1])).unwrap();
    cluster.submit(Body::DeployProgram(module.clone().into()));
    ProgramHash::compute(&module)
}

fn format_upgrade(body: &str) -> String {
    format!("(func (export \"leasehold_upgrade_v1\") (param i32) {body})")
}

/// Also returns the hash of a program with `MIGRATION`.
fn start_counter(has_standby: bool) -> (Cluster, Assignment, ProgramHash) {
    let (mut cluster, module) = (Cluster::new(2), assemble_counter());
    let request = Delegate { has_standby, ..create_match("m", &module, Some(PERIOD)) };
    let assignment = start_match(&mut cluster, &module, request);
    let hash = deploy_variant(&mut cluster, &format_upgrade(MIGRATION));
    cluster.run_blocks(4);
    (cluster, assignment, hash)
}

fn replace_program(cluster: &mut Cluster, assignment: Assignment, hash: ProgramHash) {
    let delegations = vec![assignment.number];
    cluster.submit(Body::ReplaceProgram { delegations, expected_hash: None, hash });
}

/// Returns the migrations in the applied state of `executor`.
fn count_applied_migrations(cluster: &mut Cluster, executor: usize, assignment: Assignment) -> u64 {
    let fixture = &mut cluster.executors[executor];
    let connection = fixture.engine.open_connection(fixture.now);
    let open = wire::Open { writer: None, ..create_open(fixture.get_info(assignment).assignment) };
    fixture.send_requests(connection, &[wire::ExecutorRequest::Open(Box::new(open))]);
    cluster.exchange_messages();
    let (_, opened) = cluster.executors[executor].await_opened(connection).unwrap();
    decode_field(opened.snapshot.records.get_value(0).unwrap(), 0)
}

#[track_caller]
fn assert_switched_once(cluster: &mut Cluster, assignment: Assignment, hash: ProgramHash) {
    cluster.run_blocks(6);
    let fixture = &cluster.executors[1];
    let info = fixture.get_info(assignment);
    assert_eq!((info.terms.get_committed_program(), info.end), (Some(hash), None));
    assert_eq!(decode_field(&fixture.read_value("m/0").unwrap(), 0), 1);
}

#[test]
fn switches_without_missing_a_tick_once_both_executors_have_compiled() {
    let (mut cluster, assignment, hash) = start_counter(true);
    cluster.executors.iter_mut().for_each(|fixture| fixture.holds_compilations = true);
    replace_program(&mut cluster, assignment, hash);
    for executor in 0..2 {
        cluster.run_blocks(5);
        assert_eq!(count_applied_migrations(&mut cluster, 0, assignment), 0);
        cluster.executors[executor].holds_compilations = false;
    }
    assert_switched_once(&mut cluster, assignment, hash);
    let fixture = &cluster.executors[0];
    assert_eq!(fixture.engine.get_status(fixture.now).counters.missed_ticks, 0);
    cluster.submit(Body::RemoveProgram(ProgramHash::compute(&assemble_counter())));
}

#[test]
fn promoted_standby_runs_a_migration_only_if_its_log_lacks_it() {
    for has_run in [true, false] {
        let (mut cluster, assignment, hash) = start_counter(true);
        cluster.executors[0].holds_commits = true;
        cluster.executors[0].holds_compilations = !has_run;
        replace_program(&mut cluster, assignment, hash);
        cluster.run_blocks(2);
        assert_eq!(count_applied_migrations(&mut cluster, 0, assignment), u64::from(has_run));
        assert!(cluster.executors[1].get_info(assignment).terms.upgrade.previous.is_some());
        cluster.executors[1].holds_compilations = true;
        cluster.kill_executor(0);
        assert_switched_once(&mut cluster, assignment, hash);
    }
}

#[test]
fn successor_runs_a_rolled_back_or_new_migration_before_any_tick() {
    for is_rolled_back in [true, false] {
        let (mut cluster, assignment, hash) = start_counter(false);
        cluster.executors[0].holds_commits = true;
        if is_rolled_back {
            replace_program(&mut cluster, assignment, hash);
            cluster.run_blocks(2);
            assert_eq!(count_applied_migrations(&mut cluster, 0, assignment), 1);
        }
        cluster.kill_executor(0);
        cluster.run_blocks(35);
        cluster.executors[1].holds_compilations = true;
        let program_change =
            ProgramChange { hash: Some(hash).filter(|_| !is_rolled_back), fuel_limit: None };
        let (delegations, placement) = (vec![assignment.number], Placement::default());
        let effect = cluster.submit(Body::Resume { delegations, placement, program_change });
        let Effect::Resumed(successors) = effect else { panic!("{effect:?}") };
        cluster.run_blocks(3);
        cluster.executors[1].holds_compilations = false;
        assert_switched_once(&mut cluster, successors[0].clone().unwrap(), hash);
    }
}

#[test]
fn recovered_match_runs_a_migration_only_if_its_log_lacks_it() {
    for has_run in [true, false] {
        let (mut cluster, module) = (Cluster::new(1), assemble_counter());
        let request = create_match("m", &module, None);
        let request = Delegate { recovery_timeout_ms: Some(20_000), ..request };
        let assignment = start_match(&mut cluster, &module, request);
        let mut writer = cluster.executors[0].open_writer(assignment);
        call_program(&mut cluster.executors[0], &mut writer, b'x').unwrap();
        let hash = deploy_variant(&mut cluster, &format_upgrade(MIGRATION));
        cluster.run_blocks(4);
        if has_run {
            cluster.executors[0].holds_commits = true;
            replace_program(&mut cluster, assignment, hash);
            cluster.run_blocks(2);
            assert_eq!(count_applied_migrations(&mut cluster, 0, assignment), 1);
        }
        cluster.executors[0].is_partitioned = true;
        cluster.run_blocks(40);
        let end = cluster.executors[0].get_info(assignment).end.unwrap();
        assert_eq!(end.continuation, Continuation::Recoverable);
        if !has_run {
            replace_program(&mut cluster, assignment, hash);
        }
        assert!(cluster.executors[0].get_info(assignment).terms.upgrade.previous.is_some());
        let fixture = &mut cluster.executors[0];
        (fixture.is_partitioned, fixture.holds_commits) = (false, false);
        cluster.run_blocks(30);
        let fixture = &cluster.executors[0];
        let continuation = fixture.get_info(assignment).end.unwrap().continuation;
        let Continuation::Recovered(recovery) = continuation else { panic!("{continuation:?}") };
        let successor = fixture.get_info(recovery).end.unwrap().continuation.get_successor();
        let info = fixture.get_info(successor.unwrap());
        assert_eq!((info.terms.get_committed_program(), info.end), (Some(hash), None));
        assert_eq!(decode_field(&fixture.read_value("m/0").unwrap(), 0), 1);
    }
}

#[test]
fn keeps_the_previous_program_if_the_new_one_traps_or_does_not_start() {
    let (mut cluster, assignment, corrected) = start_counter(true);
    let trap = format!("{MIGRATION} (call $panic (i32.const 110) (i32.const 6))");
    let bad_start = "(func $start unreachable) (start $start)".to_owned();
    for (fields, expected) in [(format_upgrade(&trap), "broken"), (bad_start, "unreachable")] {
        let hash = deploy_variant(&mut cluster, &fields);
        for _ in 0..2 {
            replace_program(&mut cluster, assignment, hash);
            assert_eq!(cluster.executors[0].get_info(assignment).upgrade_error, None);
            cluster.run_blocks(5);
            let info = cluster.executors[0].get_info(assignment);
            assert!(info.upgrade_error.as_ref().unwrap().contains(expected), "{info:?}");
            assert_eq!(info.terms.program.unwrap().hash, ProgramHash::compute(&assemble_counter()));
        }
        cluster.submit(Body::RemoveProgram(hash));
    }
    let fixture = &cluster.executors[0];
    let counters = fixture.engine.get_status(fixture.now).counters;
    assert_eq!((counters.missed_ticks, counters.failed_checkpoints), (0, 0));
    replace_program(&mut cluster, assignment, corrected);
    assert_switched_once(&mut cluster, assignment, corrected);
}

#[test]
fn switches_a_match_without_a_timer_to_a_module_without_an_upgrade() {
    let (mut cluster, module) = (Cluster::new(1), assemble_counter());
    let assignment = start_match(&mut cluster, &module, create_match("m", &module, None));
    let hash = deploy_variant(&mut cluster, "(func)");
    replace_program(&mut cluster, assignment, hash);
    cluster.run_blocks(3);
    let info = cluster.executors[0].get_info(assignment);
    assert_eq!(
        (info.terms.get_committed_program(), info.committed_sequence),
        (Some(hash), Sequence(1))
    );
}

/// Asserts that a host's failure has ended the replacement, and that the counter still runs.
#[track_caller]
fn assert_continues_after_host_failure(cluster: &mut Cluster, assignment: Assignment) {
    let fixture = &mut cluster.executors[1];
    (fixture.holds_compilations, fixture.fails_compilations) = (false, true);
    cluster.run_blocks(400);
    let fixture = &mut cluster.executors[1];
    let info = fixture.get_info(assignment);
    assert_eq!(info.end, None);
    assert!(info.upgrade_error.unwrap().starts_with(HOST_FAILURE_PREFIX));
    assert_eq!(info.terms.program.unwrap().hash, ProgramHash::compute(&assemble_counter()));
    assert_eq!(count_applied_migrations(cluster, 1, assignment), 0);
    let tick_count = count_applied_ticks(cluster, 1);
    cluster.run_blocks(5);
    assert!(count_applied_ticks(cluster, 1) > tick_count);
}

fn count_applied_ticks(cluster: &Cluster, executor: usize) -> u64 {
    let fixture = &cluster.executors[executor];
    fixture.engine.get_status(fixture.now).counters.applied_ticks
}

#[test]
fn promoted_standby_runs_the_previous_program_until_the_new_one_has_compiled() {
    for can_compile in [true, false] {
        let (mut cluster, assignment, hash) = start_counter(true);
        cluster.executors.iter_mut().for_each(|fixture| fixture.holds_compilations = true);
        replace_program(&mut cluster, assignment, hash);
        cluster.run_blocks(2);
        cluster.kill_executor(0);
        cluster.run_blocks(35);
        assert!(count_applied_ticks(&cluster, 1) > 0);
        assert_eq!(count_applied_migrations(&mut cluster, 1, assignment), 0);
        if can_compile {
            cluster.executors[1].holds_compilations = false;
            assert_switched_once(&mut cluster, assignment, hash);
        } else {
            assert_continues_after_host_failure(&mut cluster, assignment);
        }
    }
}

#[test]
fn moved_match_runs_the_previous_program_until_the_new_one_has_compiled() {
    let (mut cluster, assignment, hash) = start_counter(false);
    // This match keeps the previous program compiled on the other executor.
    let placement = Placement { executor: Some("executor-2".to_owned()), ..Placement::default() };
    let other = Delegate { placement, ..create_match("other", &assemble_counter(), None) };
    cluster.submit(Body::Delegate(other));
    cluster.run_blocks(4);
    cluster.executors.iter_mut().for_each(|fixture| fixture.holds_compilations = true);
    replace_program(&mut cluster, assignment, hash);
    cluster.executors[0].engine.start_drain();
    cluster.run_blocks(8);
    let end = cluster.executors[1].get_info(assignment).end.unwrap();
    let Continuation::Successor(successor) = end.continuation else { panic!("{end:?}") };
    assert!(count_applied_ticks(&cluster, 1) > 0);
    assert_eq!(count_applied_migrations(&mut cluster, 1, successor), 0);
    cluster.executors[1].holds_compilations = false;
    assert_switched_once(&mut cluster, successor, hash);
}

#[test]
fn successor_keeps_the_previous_program_if_its_host_cannot_compile_the_new_one() {
    let (mut cluster, assignment, hash) = start_counter(false);
    cluster.executors[0].holds_compilations = true;
    replace_program(&mut cluster, assignment, hash);
    cluster.kill_executor(0);
    cluster.run_blocks(35);
    // This match keeps the previous program compiled on the remaining executor.
    cluster.submit(Body::Delegate(create_match("other", &assemble_counter(), None)));
    cluster.run_blocks(4);
    cluster.executors[1].holds_compilations = true;
    let (delegations, placement) = (vec![assignment.number], Placement::default());
    let program_change = ProgramChange::default();
    let effect = cluster.submit(Body::Resume { delegations, placement, program_change });
    let Effect::Resumed(successors) = effect else { panic!("{effect:?}") };
    assert_continues_after_host_failure(&mut cluster, successors[0].clone().unwrap());
}
