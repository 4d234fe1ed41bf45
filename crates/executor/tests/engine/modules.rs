//! A compiled program lives exactly as long as a match or a replica needs it.

use leasehold_protocol::*;

use crate::client::*;
use crate::cluster::Cluster;
use crate::programs::{
    PERIOD, assemble_counter, call_program, create_match, start_counter, start_match,
};

/// Starts a protected match of the counter, whose hash depends on `variant`.
fn start_protected(cluster: &mut Cluster, variant: u8) -> Assignment {
    let module = [&assemble_counter()[..], &[0, 2, 0, variant]].concat();
    let request = create_match(&format!("m{variant}"), &module, None);
    start_match(cluster, &module, Delegate { has_standby: true, ..request })
}

fn count_programs(cluster: &Cluster, executor: usize) -> usize {
    let fixture = &cluster.executors[executor];
    fixture.engine.get_status(fixture.now).program_count
}

#[test]
fn serves_200_programs_after_a_failover_without_compiling_one() {
    let mut cluster = Cluster::new(2);
    let assignments: Vec<_> =
        (0..200).map(|variant| start_protected(&mut cluster, variant)).collect();
    cluster.executors[1].holds_compilations = true;
    cluster.kill_executor(0);
    cluster.run_blocks(1);
    let fixture = &mut cluster.executors[1];
    for assignment in assignments {
        let mut writer = fixture.open_writer(fixture.get_info(assignment).assignment);
        assert_eq!(call_program(fixture, &mut writer, 0), Ok(Sequence(1)));
    }
}

#[test]
fn attaches_a_standby_once_it_has_compiled_the_programs() {
    let mut cluster = Cluster::new(2);
    cluster.executors[1].holds_compilations = true;
    let assignment = start_protected(&mut cluster, 0);
    cluster.run_blocks(10);
    assert_eq!(cluster.get_group(assignment).standby, None);
    cluster.executors[1].holds_compilations = false;
    cluster.run_blocks(2);
    assert!(cluster.get_group(assignment).standby.is_some());
}

#[test]
fn attaches_a_standby_although_a_compilation_does_not_end() {
    let mut cluster = Cluster::new(2);
    cluster.executors[1].holds_compilations = true;
    let assignment = start_protected(&mut cluster, 0);
    cluster.run_blocks(55);
    assert!(cluster.get_group(assignment).standby.is_some());
}

#[test]
fn never_attaches_a_standby_whose_host_cannot_run_the_program() {
    let mut cluster = Cluster::new(2);
    cluster.executors[1].fails_compilations = true;
    let assignment = start_protected(&mut cluster, 0);
    for _ in 0..80 {
        assert_eq!(cluster.get_group(assignment).standby, None);
        cluster.run_blocks(1);
    }
    cluster.executors[1].fails_compilations = false;
    cluster.run_blocks(45);
    assert!(cluster.get_group(assignment).standby.is_some());
}

#[test]
fn replaces_a_standby_that_cannot_run_the_program_of_a_new_member() {
    let mut cluster = Cluster::new(2);
    let assignment = start_protected(&mut cluster, 0);
    assert!(cluster.get_group(assignment).standby.is_some());
    cluster.executors[1].fails_compilations = true;
    let member = start_protected(&mut cluster, 1);
    cluster.run_blocks(6);
    assert_eq!(cluster.get_group(member).standby, None);
}

#[test]
fn moves_a_match_whose_host_cannot_run_its_program() {
    let mut cluster = Cluster::new(2);
    cluster.executors[0].fails_compilations = true;
    let assignment = start_counter(&mut cluster, "m", Some(PERIOD));
    cluster.run_blocks(8);
    let end = cluster.executors[0].get_info(assignment).end.unwrap();
    let Continuation::Successor(successor) = end.continuation else { panic!("{end:?}") };
    assert_eq!(Some(successor.lease), cluster.executors[1].get_lease());
    assert!(cluster.executors[1].get_info(successor).committed_sequence > Sequence(0));
    assert_eq!(count_programs(&cluster, 0), 0);
}

#[test]
fn still_moves_a_match_whose_host_cannot_run_its_program_after_a_withdrawn_revoke() {
    let mut cluster = Cluster::new(2);
    (cluster.executors[0].fails_compilations, cluster.executors[0].credit) = (true, 0);
    let assignment = start_counter(&mut cluster, "m", Some(PERIOD));
    cluster.submit(Body::ReportUnreachable(UnreachableReport::Lease(assignment.lease)));
    cluster.run_blocks(12);
    assert!(cluster.executors[0].state.is_revoked(assignment.number));
    let writer = cluster.executors[0].open_writer(assignment);
    for credit in [0, 0, 400, 400] {
        cluster.executors[0].credit = credit;
        cluster.executors[0].send_requests(writer.connection, &[wire::ExecutorRequest::Ping]);
        cluster.run_blocks(1);
    }
    let end = cluster.executors[0].get_info(assignment).end.unwrap();
    assert_eq!(end.reason, EndReason::Moved);
}

#[test]
fn moves_a_match_past_two_hosts_that_cannot_run_its_program() {
    for healthy_index in [1, 2] {
        let mut cluster = Cluster::new(3);
        for (index, executor) in cluster.executors.iter_mut().enumerate() {
            executor.fails_compilations = index != healthy_index;
        }
        let mut assignment = start_counter(&mut cluster, "m", Some(PERIOD));
        cluster.run_blocks(20);
        while let Some(End { continuation: Continuation::Successor(successor), .. }) =
            cluster.executors[0].get_info(assignment).end
        {
            assignment = successor;
        }
        assert_eq!(Some(assignment.lease), cluster.executors[healthy_index].get_lease());
        assert!(cluster.executors[0].get_info(assignment).committed_sequence > Sequence(0));
    }
}

#[test]
fn leaves_a_match_resumable_if_no_host_can_run_its_program() {
    let mut cluster = Cluster::new(1);
    cluster.executors[0].fails_compilations = true;
    let assignment = start_counter(&mut cluster, "m", None);
    cluster.run_blocks(6);
    let info = cluster.executors[0].get_info(assignment);
    let end = info.end.unwrap();
    assert_eq!((end.reason, end.continuation), (EndReason::Moved, Continuation::Resumable));
    assert_eq!(info.program_error.unwrap(), "the executor cannot run the program: mmap failed");
}

#[test]
fn keeps_a_match_through_a_brief_failure_of_its_host() {
    let mut cluster = Cluster::new(1);
    cluster.executors[0].fails_compilations = true;
    let assignment = start_counter(&mut cluster, "m", None);
    cluster.executors[0].fails_compilations = false;
    cluster.run_blocks(2);
    let mut writer = cluster.executors[0].open_writer(assignment);
    assert_eq!(call_program(&mut cluster.executors[0], &mut writer, 0), Ok(Sequence(1)));
}

#[test]
fn cancels_the_compilations_of_a_match_that_has_ended() {
    let mut cluster = Cluster::new(2);
    cluster.executors.iter_mut().for_each(|fixture| fixture.holds_compilations = true);
    let assignment = start_protected(&mut cluster, 0);
    let jobs = [0, 1].map(|index| cluster.executors[index].engine.poll_compilation_job().unwrap());
    assert!(!jobs.iter().any(|job| job.is_cancelled()));
    cluster.submit(Body::Revoke(vec![assignment.number]));
    cluster.run_blocks(2);
    assert!(jobs.iter().all(|job| job.is_cancelled()));
    assert_eq!([0, 1].map(|executor| count_programs(&cluster, executor)), [0, 0]);
}

#[test]
fn refuses_replay_on_a_match_with_a_program() {
    let mut cluster = Cluster::new(1);
    let assignment = start_counter(&mut cluster, "m", None);
    let open = wire::Open { replays: true, ..create_open(assignment) };
    assert_eq!(cluster.executors[0].open_channel(open).err(), Some(Error::program_replay()));
}

#[test]
fn leaves_a_match_resumable_once_no_host_can_run_its_program() {
    let mut cluster = Cluster::new(3);
    cluster.executors.iter_mut().for_each(|executor| executor.fails_compilations = true);
    let module = assemble_counter();
    let mut assignment = start_match(&mut cluster, &module, create_match("m", &module, None));
    cluster.run_blocks(40);
    let mut leases = vec![assignment.lease];
    while let Continuation::Successor(successor) =
        cluster.executors[0].get_info(assignment).end.expect("each has ended").continuation
    {
        assignment = successor;
        leases.push(successor.lease);
    }
    leases.sort();
    assert_eq!(leases, [1, 2, 3].map(LeaseId));
}

#[test]
fn reads_a_module_in_short_ranges_and_does_not_repeat_a_slow_read() {
    let mut cluster = Cluster::new(1);
    cluster.executors[0].holds_modules = true;
    let module = assemble_counter();
    start_match(&mut cluster, &module, create_match("m", &module, None));
    cluster.run_blocks(15);
    let reads = &cluster.executors[0].module_reads;
    assert!(matches!(reads[..], [Query::ModulePart { length: ..=2048, .. }]), "{reads:?}");
    cluster.executors[0].elect_leader(0);
    cluster.executors[0].holds_modules = false;
    cluster.run_blocks(4);
    assert_eq!(cluster.executors[0].module_reads.len(), 2);
}

#[test]
fn limits_the_time_of_calls_above_the_default_fuel_on_the_primary_and_the_standby() {
    for (fuel_limit, expected) in [(limits::DEFAULT_FUEL, false), (limits::DEFAULT_FUEL + 1, true)]
    {
        let mut cluster = Cluster::new(2);
        cluster.executors.iter_mut().for_each(|fixture| fixture.holds_compilations = true);
        let module = assemble_counter();
        let request = create_match("m", &module, None);
        let program = request.program.map(|terms| ProgramTerms { fuel_limit, ..terms });
        start_match(&mut cluster, &module, Delegate { has_standby: true, program, ..request });
        for fixture in &mut cluster.executors {
            assert_eq!(fixture.engine.poll_compilation_job().unwrap().has_time_limit(), expected);
        }
    }
}
