//! Timers, calls and failures of programs, on a virtual clock.

use std::time::Duration;

use leasehold_executor::engine::ProgramFaults;
use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::cluster::Cluster;
use crate::fixture::*;

pub const PERIOD: Duration = Duration::from_millis(100);
const INPUT_COUNT: usize = 2;

pub fn assemble_counter() -> Vec<u8> {
    wat::parse_str(include_str!("../../../runtime/tests/counter.wat")).unwrap()
}

pub fn create_match(name: &str, module: &[u8], period: Option<Duration>) -> Delegate {
    let program = Some(ProgramTerms::new(ProgramHash::compute(module), period));
    Delegate { program, ..create_delegate(name, 1) }
}

pub fn start_match(cluster: &mut Cluster, module: &[u8], request: Delegate) -> Assignment {
    cluster.submit(Body::DeployProgram(module.to_vec().into()));
    let placement = Placement { executor: Some("executor-1".to_owned()), ..Placement::default() };
    let Effect::Delegated { assignment, .. } =
        cluster.submit(Body::Delegate(Delegate { placement, ..request }))
    else {
        panic!("expected Delegated")
    };
    cluster.run_blocks(2);
    assignment
}

pub fn start_counter(cluster: &mut Cluster, name: &str, period: Option<Duration>) -> Assignment {
    let module = assemble_counter();
    start_match(cluster, &module, create_match(name, &module, period))
}

pub fn decode_field(value: &[u8], index: usize) -> u64 {
    u64::from_le_bytes(value.as_chunks().0[index])
}

pub fn call_program(
    fixture: &mut Fixture,
    writer: &mut Writer,
    input: u8,
) -> Result<Sequence, Error> {
    let (number, operations) = (writer.count + 1, &[CALL_MARKER, input]);
    fixture.send_requests(
        writer.connection,
        &[ExecutorRequest::Apply { channel: 0, number, operations }],
    );
    // A call after a slow one waits for the engine's tasks.
    fixture.advance_time(Duration::ZERO);
    match fixture.receive_responses(writer.connection).pop() {
        Some(Response::Applied { sequence, .. }) => {
            writer.count = number;
            Ok(sequence)
        }
        Some(Response::Rejected { error, .. }) => Err(*error),
        response => panic!("expected Applied or Rejected, not {response:?}"),
    }
}

fn subscribe(cluster: &mut Cluster, executor: usize, assignment: Assignment) -> (Writer, Opened) {
    let fixture = &mut cluster.executors[executor];
    let connection = fixture.engine.open_connection(fixture.now);
    let open =
        Open { writer: None, subscription: Some(Default::default()), ..create_open(assignment) };
    fixture.send_requests(connection, &[ExecutorRequest::Open(Box::new(open))]);
    cluster.exchange_messages();
    cluster.executors[executor].await_opened(connection).unwrap()
}

fn receive_ticks(fixture: &mut Fixture, subscriber: &Writer) -> Vec<u64> {
    let responses = fixture.receive_responses(subscriber.connection).into_iter();
    let ticks = responses.filter_map(|response| match response {
        Response::Update {
            update: UpdateEntry { cause: UpdateCause::Timer { tick }, .. }, ..
        } => Some(tick),
        _ => None,
    });
    ticks.collect()
}

/// Returns the next tick, and when it ran, to within 5 ms.
fn await_tick(cluster: &mut Cluster, executor: usize, subscriber: &Writer) -> (u64, Time) {
    receive_ticks(&mut cluster.executors[executor], subscriber);
    for _ in 0..40 {
        cluster.advance_time(Duration::from_millis(5));
        if let [tick] = receive_ticks(&mut cluster.executors[executor], subscriber)[..] {
            return (tick, cluster.executors[executor].now);
        }
    }
    panic!("no tick ran in two periods")
}

#[test]
fn keeps_the_timer_on_schedule_and_skips_the_ticks_of_a_pause() {
    let mut cluster = Cluster::new(1);
    let assignment = start_counter(&mut cluster, "m", Some(PERIOD));
    let subscriber = subscribe(&mut cluster, 0, assignment).0;
    let (first, start) = await_tick(&mut cluster, 0, &subscriber);
    cluster.run_blocks(25);
    let fixture = &mut cluster.executors[0];
    assert_eq!(receive_ticks(fixture, &subscriber), Vec::from_iter(first + 1..=first + 100));

    fixture.is_paused = true;
    fixture.advance_time(Duration::from_millis(530));
    fixture.is_paused = false;
    fixture.advance_time(Duration::ZERO);
    assert_eq!(receive_ticks(fixture, &subscriber), [first + 105]);
    assert_eq!(fixture.engine.get_status(fixture.now).counters.missed_ticks, 4);
    assert_eq!(await_tick(&mut cluster, 0, &subscriber), (first + 106, start + PERIOD * 106));
}

#[test]
fn keeps_a_period_with_a_fraction_of_a_millisecond() {
    let mut cluster = Cluster::new(1);
    let assignment = start_counter(&mut cluster, "m", Some(Duration::from_secs(1) / 60));
    let subscriber = subscribe(&mut cluster, 0, assignment).0;
    receive_ticks(&mut cluster.executors[0], &subscriber);
    cluster.run_blocks(25);
    assert_eq!(receive_ticks(&mut cluster.executors[0], &subscriber).len(), 600);
}

#[test]
fn runs_every_tick_while_its_writes_wait_among_many_connections() {
    let mut cluster = Cluster::new(1);
    let assignment = start_counter(&mut cluster, "m", Some(PERIOD));
    let subscriber = subscribe(&mut cluster, 0, assignment).0;
    let (first, _) = await_tick(&mut cluster, 0, &subscriber);
    let fixture = &mut cluster.executors[0];
    fixture.advance_time(PERIOD);
    assert_eq!(fixture.engine.poll_response_connection(), Some(subscriber.connection));
    assert_eq!(receive_ticks(fixture, &subscriber), [first + 1]);

    (0..200).for_each(|_| _ = fixture.engine.open_connection(fixture.now));
    fixture.advance_time(PERIOD * 2);
    assert_eq!(fixture.engine.poll_response_connection(), None);
    let queued = Vec::from_iter(std::iter::from_fn(|| fixture.engine.poll_tick_connection()));
    assert_eq!(queued, [subscriber.connection]);
    assert_eq!(receive_ticks(fixture, &subscriber), [first + 2, first + 3]);
}

#[test]
fn runs_no_tick_beyond_the_self_fence() {
    let mut cluster = Cluster::new(1);
    let assignment = start_counter(&mut cluster, "m", Some(PERIOD));
    let subscriber = subscribe(&mut cluster, 0, assignment).0;
    let fixture = &mut cluster.executors[0];
    fixture.advance_time(fixture.engine.get_status(fixture.now).lease_margin);
    assert!(!receive_ticks(fixture, &subscriber).is_empty());
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(receive_ticks(fixture, &subscriber), [0; 0]);
}

#[test]
fn continues_the_timer_on_the_standby_without_drift() {
    let (mut cluster, module) = (Cluster::new(2), assemble_counter());
    let request = Delegate { has_standby: true, ..create_match("m", &module, Some(PERIOD)) };
    let assignment = start_match(&mut cluster, &module, request);
    let subscriber = subscribe(&mut cluster, 0, assignment).0;
    let (first, start) = await_tick(&mut cluster, 0, &subscriber);
    assert_eq!(cluster.executors[1].engine.get_status(start).program_count, 1);
    cluster.kill_executor(0);
    cluster.run_blocks(2);

    let promoted = cluster.executors[1].get_info(assignment).assignment;
    let (subscriber, opened) = subscribe(&mut cluster, 1, promoted);
    let value = opened.snapshot.records.get_value(0).unwrap();
    // Each tick was applied once, and those of the pause were skipped.
    assert_eq!(decode_field(value, 1), opened.snapshot.sequence.0);
    assert!(decode_field(value, 1) < decode_field(value, 3), "{value:?}");
    let (tick, time) = await_tick(&mut cluster, 1, &subscriber);
    assert_eq!(time, start + PERIOD * (tick - first) as u32);
}

#[test]
fn continues_from_the_checkpoint_after_a_revert_with_the_same_numbers_from_a_public_seed() {
    let (mut cluster, module) = (Cluster::new(2), assemble_counter());
    let mut request = Delegate {
        checkpoint_interval_ms: 60_000,
        ..create_match("m", &module, Some(Duration::from_secs(1)))
    };
    request.program.as_mut().unwrap().random_seed = Some(7);
    let assignment = start_match(&mut cluster, &module, request);
    cluster.run_blocks(3);
    let fixture = &mut cluster.executors[0];
    let (writer, _) = fixture
        .open_channel(Open { subscription: Some(Default::default()), ..create_open(assignment) })
        .unwrap();
    fixture.send_requests(writer.connection, &[ExecutorRequest::Checkpoint { channel: 0 }]);
    cluster.run_blocks(12);
    let select_ticks = |responses: Vec<Response>, after: Sequence| -> Vec<_> {
        let is_later = |it: &Response| matches!(it, Response::Update { update, .. } if update.sequence > after);
        responses.into_iter().filter(is_later).collect()
    };
    let committed = cluster.executors[0].get_info(assignment).committed_sequence;
    let lost = select_ticks(cluster.executors[0].receive_responses(writer.connection), committed);
    assert!(committed.0 > 0 && lost.len() >= 3, "{committed} {lost:?}");
    cluster.kill_executor(0);
    cluster.executors[1].holds_compilations = true;
    cluster.run_blocks(35);

    let resume = Body::Resume {
        delegations: vec![assignment.number],
        placement: Placement::default(),
        program_change: Default::default(),
    };
    let Effect::Resumed(successors) = cluster.submit(resume) else { panic!("expected Resumed") };
    cluster.run_blocks(1);
    let successor = successors[0].clone().unwrap();
    let subscriber = subscribe(&mut cluster, 1, successor).0;
    cluster.executors[1].holds_compilations = false;
    cluster.run_blocks(15);
    let repeated =
        select_ticks(cluster.executors[1].receive_responses(subscriber.connection), committed);
    assert_eq!(repeated[..lost.len()], lost);
}

#[test]
fn hands_the_records_back_intact_when_ticks_keep_trapping() {
    let mut cluster = Cluster::new(1);
    let assignment = start_counter(&mut cluster, "m", Some(PERIOD));
    let fixture = &mut cluster.executors[0];
    let mut writer = fixture.open_writer(assignment);
    // Calls that trap do not end the match.
    for _ in 0..20 {
        assert!(matches!(call_program(fixture, &mut writer, b'l'), Err(Error::ProgramTrapped(_))));
        fixture.advance_time(PERIOD);
    }
    let sequence = call_program(fixture, &mut writer, b't').unwrap();
    cluster.run_blocks(6);
    let fixture = &cluster.executors[0];
    let info = fixture.get_info(assignment);
    assert_eq!(info.program_error.unwrap(), "the program trapped: broken tick");
    let end = info.end.unwrap();
    let expected = (false, EndReason::ProgramFailed, Continuation::Resumable);
    assert_eq!((end.is_reverted, end.reason, end.continuation), expected);
    let value = fixture.read_value("m/0").unwrap();
    assert_eq!(info.committed_sequence, sequence);
    assert_eq!([1, INPUT_COUNT].map(|index| decode_field(&value, index)), [sequence.0 - 1, 1]);
    assert_eq!(fixture.engine.get_status(fixture.now).counters.program_traps, 30);
    let faults = ProgramFaults { traps: 30, missed_ticks: 0, failed_ticks: 10, failed_matches: 1 };
    let hash = ProgramHash::compute(&assemble_counter());
    assert_eq!(fixture.engine.get_status(fixture.now).program_faults[0], (Some(hash), faults));
}

#[test]
fn stops_a_match_whose_module_does_not_start() {
    let text = r#"(module (memory (export "memory") 1) (func $start unreachable) (start $start)
        (func (export "leasehold_call_v1") (param i32)))"#;
    let (mut cluster, module) = (Cluster::new(1), wat::parse_str(text).unwrap());
    let assignment = start_match(&mut cluster, &module, create_match("m", &module, None));
    cluster.run_blocks(2);
    assert_eq!(
        cluster.executors[0].get_info(assignment).end.unwrap().reason,
        EndReason::ProgramFailed
    );
}

#[test]
fn keeps_the_lease_and_other_matches_while_a_large_module_compiles() {
    let mut cluster = Cluster::new(1);
    let running = start_counter(&mut cluster, "running", None);
    cluster.executors[0].holds_compilations = true;
    // A custom section makes the module exactly four parts long.
    let mut module = assemble_counter();
    let length = 4 * limits::MODULE_PART_BYTES - module.len() - 4;
    module.extend([0, length as u8 | 0x80, (length >> 7) as u8 | 0x80, (length >> 14) as u8]);
    module.resize(4 * limits::MODULE_PART_BYTES, 0);
    let waiting = start_match(&mut cluster, &module, create_match("waiting", &module, None));
    cluster.run_blocks(40);
    let fixture = &mut cluster.executors[0];
    let [mut running, mut waiting] = [running, waiting].map(|it| fixture.open_writer(it));
    assert_eq!(call_program(fixture, &mut running, 0), Ok(Sequence(1)));
    assert!(matches!(call_program(fixture, &mut waiting, 0), Err(Error::Unavailable(_))));
    fixture.holds_compilations = false;
    fixture.advance_time(PERIOD);
    assert_eq!(call_program(fixture, &mut waiting, 0), Ok(Sequence(1)));
}

#[test]
fn refuses_a_flood_of_endless_calls_without_refusing_another_match() {
    let mut cluster = Cluster::new(1);
    let assignments = ["flood", "other"].map(|name| start_counter(&mut cluster, name, None));
    let fixture = &mut cluster.executors[0];
    let [mut flood, mut other] = assignments.map(|it| fixture.open_writer(it));
    let is_overloaded =
        |_| matches!(call_program(fixture, &mut flood, b'l'), Err(Error::Overloaded { .. }));
    assert!((0..1000).any(is_overloaded));
    assert_eq!(call_program(fixture, &mut other, 0), Ok(Sequence(1)));
    fixture.advance_time(PERIOD);
    assert_eq!(call_program(fixture, &mut flood, 0), Ok(Sequence(1)));
}

#[test]
fn runs_no_program_for_a_while_after_a_long_call() {
    let (mut cluster, module) = (Cluster::new(1), assemble_counter());
    let mut request = create_match("long", &module, None);
    request.program.as_mut().unwrap().fuel_limit = limits::MAX_FUEL;
    let long = start_match(&mut cluster, &module, request);
    let other = start_counter(&mut cluster, "other", Some(Duration::from_millis(10)));
    let subscriber = subscribe(&mut cluster, 0, other).0;
    let fixture = &mut cluster.executors[0];
    let [mut long, mut other] = [long, other].map(|it| fixture.open_writer(it));
    receive_ticks(fixture, &subscriber);
    assert!(matches!(call_program(fixture, &mut long, b'l'), Err(Error::ProgramTrapped(_))));
    // The call counts as 100 ms.
    fixture.advance_time(Duration::from_millis(120));
    assert_eq!(receive_ticks(fixture, &subscriber), [0; 0]);
    assert!(matches!(call_program(fixture, &mut other, 0), Err(Error::Overloaded { .. })));
    fixture.advance_time(Duration::from_millis(10));
    assert!(call_program(fixture, &mut other, 0).is_ok());
}
