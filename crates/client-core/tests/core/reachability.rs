//! Slow, stalled and unreachable executors.

use std::time::Duration;

use leasehold_client_core::ConnectionState::{Connected, Reconnecting};
use leasehold_client_core::{
    ConnectionId, ConnectionState, Credential, Event, HandleOptions, RequestOptions, Target,
    TransactionBuffer,
};
use leasehold_protocol::wire::{
    ExecutorRequest, ExecutorResponse, Opened, Snapshot, Watermark, append_frame, append_value,
};
use leasehold_protocol::{
    Body, Budget, ChainId, DelegationNumber, Height, KeyList, KeyTable, LeaseId, Sequence,
    UnreachableReport,
};

use crate::fixture::Fixture;
use crate::steps::*;

fn take_connection_states(fixture: &mut Fixture) -> Vec<ConnectionState> {
    let select = |(_, event)| if let Event::Connection(state) = event { Some(state) } else { None };
    fixture.core.drain_events().filter_map(select).collect()
}

fn create_report(numbers: impl IntoIterator<Item = u64>) -> Body {
    let numbers = numbers.into_iter().map(DelegationNumber).collect();
    Body::ReportUnreachable(UnreachableReport::Delegations(numbers))
}

fn open_observer(fixture: &mut Fixture, timeout: Duration) {
    let target = Target::Exact(create_delegation(fixture, 1, 1).number);
    let request = RequestOptions { timeout, ..RequestOptions::default() };
    let options = HandleOptions { slot: None, request, ..HandleOptions::default() };
    fixture.core.open_handle(fixture.now, target, Credential::Owner(fixture.key.clone()), options);
}

#[test]
fn keeps_the_connection_to_an_executor_that_reads_but_answers_late() {
    let (mut fixture, _) = open_handles(1, 5, false);
    let connection = fixture.executor;
    fixture.advance_time(Duration::from_secs(20));
    acknowledge_run(&mut fixture, 0, 5, 5);
    assert_eq!((fixture.executor, take_bodies(&mut fixture)), (connection, vec![]));
    assert_eq!(take_outcomes(&mut fixture), ["applied 1..=5"]);
}

#[test]
fn waits_on_one_connection_for_an_open_that_the_executor_defers() {
    let mut fixture = Fixture::new();
    open_observer(&mut fixture, Duration::from_secs(30));
    fixture.advance_time(Duration::from_secs(20));
    assert_eq!((take_opens(&mut fixture).len(), take_bodies(&mut fixture)), (1, vec![]));
}

#[test]
fn opens_a_delegation_whose_snapshot_takes_longer_than_every_timeout() {
    let mut fixture = Fixture::new();
    open_observer(&mut fixture, Duration::from_secs(2));
    let channel = take_opens(&mut fixture)[0].channel;
    let opened = Box::new(Opened {
        missed_updates: Default::default(),
        slot_generations: Default::default(),
        presence: Default::default(),
        standby: None,
        snapshot: Snapshot {
            keys: KeyTable::new(KeyList::new(["a"]).unwrap()),
            sequence: Sequence(0),
            records: [Some(vec![1; 60_000])].into_iter().collect(),
            versions: Vec::new(),
        },
        watermark: Watermark { sequence: Sequence(0), height: Height(0), count: 0 },
        writer: None,
    });
    // 50 s, at 1,200 bytes per second.
    let connection = fixture.executor.unwrap();
    fixture.send_slowly(connection, &ExecutorResponse::Opened { channel, opened }, 60);
    assert!(fixture.core.drain_events().any(|(_, event)| matches!(event, Event::Opened(_))));
    assert_eq!((take_opens(&mut fixture), take_bodies(&mut fixture)), (vec![], vec![]));
}

#[test]
fn replaces_a_silently_dropped_connection_and_reports_nothing() {
    let (mut fixture, _) = open_handles(1, 3, false);
    fixture.silent_connections.extend(fixture.executor);
    fixture.advance_time(Duration::from_millis(1500));
    assert_eq!(grant_opens(&mut fixture, Sequence(1)), 1);
    assert_eq!(take_slot_numbers(&mut fixture), [2, 3]);
    fixture.advance_time(Duration::from_secs(10));
    assert_eq!(take_bodies(&mut fixture), []);
    assert_eq!(take_connection_states(&mut fixture), [Reconnecting, Connected]);
}

#[test]
fn probes_a_new_stall_without_the_backoff_of_an_earlier_one() {
    let (mut fixture, _) = open_handles(1, 0, false);
    fixture.is_executor_silent = true;
    fixture.advance_time(Duration::from_secs(3));
    let connect_count = fixture.connect_count;
    while fixture.connect_count == connect_count {
        fixture.advance_time(Duration::from_millis(50));
    }
    fixture.is_executor_silent = false;
    fixture.advance_time(Duration::from_millis(100));
    assert_eq!(take_connection_states(&mut fixture), [Reconnecting, Connected]);
    fixture.silent_connections.extend(fixture.executor);
    fixture.advance_time(Duration::from_millis(1500));
    assert_eq!(take_opens(&mut fixture).len(), 1);
}

#[test]
fn holds_transactions_during_a_stall_and_then_paces_them_on_the_same_connection() {
    let (mut fixture, handles) = open_handles(1, 0, false);
    let connection = fixture.executor.unwrap();
    fixture.is_executor_silent = true;
    fixture.advance_time(Duration::from_secs(2));
    for _ in 0..1000 {
        let mut transaction = TransactionBuffer::new();
        fixture.core.submit_transaction(handles[0], transaction.add(0, 1), None).unwrap();
    }
    assert!(!fixture.core.has_output(connection));
    fixture.is_executor_silent = false;
    fixture.advance_time(Duration::from_secs(1));
    let numbers = take_slot_numbers(&mut fixture);
    assert!(numbers[0] == 1 && numbers.len() < 100, "{numbers:?}");
    assert_eq!((fixture.executor, take_bodies(&mut fixture)), (Some(connection), vec![]));
}

#[test]
fn pings_only_an_executor_that_it_hears() {
    let (mut fixture, _) = open_handles(1, 0, false);
    let is_ping = |request: ExecutorRequest<'_>| (request == ExecutorRequest::Ping).then_some(());
    fixture.advance_time(Duration::from_secs(5));
    assert_eq!(fixture.take_executor_requests(is_ping).len(), 5);
    let connection = fixture.executor.unwrap();
    for _ in 0..100 {
        fixture.now += Duration::from_millis(50);
        fixture.core.handle_timeout(fixture.now);
    }
    assert!(!fixture.core.has_output(connection));
}

#[test]
fn reports_only_a_silent_executor_that_renews_while_the_client_is_running() {
    let (mut fixture, _) = open_handles(1, 0, false);
    fixture.now += Duration::from_secs(30);
    fixture.advance_time(Duration::from_secs(10));
    assert_eq!(take_bodies(&mut fixture), [], "the client was paused");

    (fixture.is_executor_silent, fixture.renewal_height) = (true, Some(fixture.get_height()));
    fixture.advance_time(Duration::from_secs(10));
    assert_eq!(take_bodies(&mut fixture), [], "the executor is dead");

    fixture.renewal_height = None;
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(take_bodies(&mut fixture), [create_report([1])]);
    fixture.advance_time(Duration::from_secs(8));
    assert_eq!(take_bodies(&mut fixture), [create_report([1])]);
}

/// Returns the time until a new handle reports an executor that has not answered, at most 20 s.
fn measure_first_report(round_trip: Duration) -> Duration {
    let mut fixture = Fixture::new();
    (fixture.is_executor_silent, fixture.answer_delay) = (true, round_trip);
    let start_time = fixture.now;
    let target = Target::Exact(create_delegation(&mut fixture, 1, 1).number);
    let credential = Credential::Owner(fixture.key.clone());
    fixture.core.open_handle(fixture.now, target, credential, HandleOptions::default());
    while take_bodies(&mut fixture).is_empty() && (fixture.now - start_time).as_secs() < 20 {
        fixture.advance_time(Duration::from_millis(100));
    }
    fixture.now - start_time
}

/// Bug 571.
#[test]
fn gives_its_first_connection_more_time_if_the_round_trip_is_long() {
    for (round_trip_ms, expected_s) in [(0, 3..5), (1000, 7..10)] {
        let elapsed = measure_first_report(Duration::from_millis(round_trip_ms));
        assert!(expected_s.contains(&elapsed.as_secs()), "{round_trip_ms} ms: {elapsed:?}");
    }
}

/// An expected failure. A longer wait would leave a revoke too little of the 15 s.
#[test]
#[should_panic(expected = "bug 571")]
fn gives_its_first_connection_six_round_trips_of_1500_ms() {
    let round_trip = Duration::from_millis(1500);
    assert!(measure_first_report(round_trip) >= 6 * round_trip, "bug 571");
}

#[test]
fn reports_a_silent_executor_although_every_ledger_answer_is_late() {
    let (mut fixture, _) = open_handles(1, 0, false);
    (fixture.is_executor_silent, fixture.answer_delay) = (true, Duration::from_millis(2500));
    fixture.advance_time(Duration::from_secs(12));
    assert_eq!(take_bodies(&mut fixture).first(), Some(&create_report([1])));
}

/// Bug 61.
#[test]
fn reports_a_silent_executor_without_a_write_while_no_block_shows_a_renewal() {
    let (mut fixture, _) = open_handles(1, 0, false);
    (fixture.is_executor_silent, fixture.max_height) = (true, fixture.get_height());
    fixture.advance_time(Duration::from_millis(2400));
    assert_eq!(fixture.report_times, []);
    fixture.advance_time(Duration::from_millis(1600));
    assert_eq!((fixture.report_times.len(), take_bodies(&mut fixture)), (1, vec![]));
}

#[test]
fn reports_the_stall_of_its_idle_handles_in_one_query_within_three_seconds() {
    for (delay_ms, is_one_way) in (0..1500).step_by(250).flat_map(|ms| [(ms, false), (ms, true)]) {
        let (mut fixture, _) = open_handles(2, 0, false);
        fixture.advance_time(Duration::from_millis(2000 + delay_ms));
        assert!(fixture.stall_reports.is_empty());
        (fixture.is_executor_silent, fixture.drops_requests) = (!is_one_way, is_one_way);
        fixture.advance_time(Duration::from_secs(3));
        let mut numbers = fixture.stall_reports.first().cloned().unwrap_or_default();
        numbers.sort();
        assert_eq!(numbers, [1, 2].map(DelegationNumber), "{delay_ms} {is_one_way}");
    }
}

#[test]
fn postpones_its_report_after_an_outage_of_its_own_link() {
    let (mut fixture, _) = open_handles(1, 0, false);
    fixture.is_executor_silent = true;
    fixture.advance_time(Duration::from_millis(1500));
    fixture.answer_delay = Duration::from_secs(60);
    fixture.advance_time(Duration::from_secs(3));
    fixture.answer_delay = Duration::ZERO;
    fixture.advance_time(Duration::from_millis(1900));
    assert_eq!(take_bodies(&mut fixture), []);
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(take_bodies(&mut fixture), [create_report([1])]);
}

#[test]
fn reports_an_executor_that_accepts_connections_but_receives_no_request() {
    let (mut fixture, _) = open_handles(1, 0, false);
    fixture.advance_time(Duration::from_secs(2));
    fixture.drops_requests = true;
    fixture.advance_time(Duration::from_secs(6));
    assert_eq!(take_bodies(&mut fixture), [create_report([1])]);
}

/// Returns the submissions of `handle_count` handles whose executor renews but is silent.
fn list_reports(handle_count: u64, budget: Budget) -> Vec<Body> {
    let (mut fixture, _) = open_handles(handle_count, 0, false);
    (fixture.parameters.budget, fixture.is_executor_silent) = (budget, true);
    fixture.advance_time(Duration::from_millis(3500));
    take_bodies(&mut fixture)
}

#[test]
fn reports_only_its_own_delegations_under_the_default_budget() {
    let list_numbers = |body: &Body| match body {
        Body::ReportUnreachable(UnreachableReport::Delegations(numbers)) => numbers.clone(),
        other => panic!("{other:?} is not a report by number"),
    };
    let bodies = list_reports(5000, Budget::default());
    let mut numbers: Vec<_> = bodies.iter().flat_map(list_numbers).collect();
    numbers.sort_unstable();
    assert_eq!(numbers, (1..=5000).map(DelegationNumber).collect::<Vec<_>>());
    assert_eq!(bodies.len(), 5000_usize.div_ceil(64));
}

#[test]
fn reports_the_whole_lease_only_for_many_handles_under_a_lower_budget() {
    let strict = Budget { max_delegations_per_write: 1, ..Budget::default() };
    for budget in [strict, Budget { writes_per_s: 100, ..Budget::default() }] {
        assert_eq!(list_reports(64, budget), [create_report(1..=64)]);
        let bodies = list_reports(65, budget);
        assert!(matches!(bodies[..], [Body::ReportUnreachable(UnreachableReport::Lease(_))]));
    }
}

#[test]
fn shares_one_backoff_among_the_handles_of_an_executor_that_resets_connections() {
    let mut fixture = Fixture::new();
    for number in 1..=100 {
        let target = Target::Exact(create_delegation(&mut fixture, number, 1).number);
        let options = HandleOptions { has_dedicated_connection: true, ..HandleOptions::default() };
        let credential = Credential::Token(Default::default());
        fixture.core.open_handle(fixture.now, target, credential, options);
    }
    fixture.exchange_messages();
    (fixture.resets_connections, fixture.connect_count) = (true, 0);
    for connection in fixture.peers.clone().into_keys() {
        fixture.core.handle_disconnect(fixture.now, connection, "reset".to_owned());
    }
    fixture.advance_time(Duration::from_secs(10));
    assert!((20..80).contains(&fixture.connect_count), "{} attempts", fixture.connect_count);
}

#[test]
fn names_the_last_connection_failure_in_the_timeout_of_an_open() {
    let mut fixture = Fixture::new();
    open_observer(&mut fixture, Duration::from_secs(2));
    fixture.exchange_messages();
    fixture.resets_connections = true;
    fixture.disconnect_executor();
    fixture.advance_time(Duration::from_secs(3));
    let Some((_, Event::Closed(reason))) = fixture.core.drain_events().last() else {
        panic!("the handle did not close");
    };
    assert!(reason.to_string().ends_with("2000 ms (last failure: reset)"), "{reason}");
}

#[test]
fn holds_no_ledger_connection_while_its_handles_are_healthy() {
    let (mut fixture, _) = open_handles(20, 1, false);
    assert!(fixture.count_ledger_connections() > 0);
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.count_ledger_connections(), 0);
}

#[test]
fn closes_a_handle_without_rejecting_its_transactions_when_the_chain_is_replaced() {
    let (mut fixture, handles) = open_handles(1, 2, false);
    fixture.advance_time(Duration::from_secs(1));
    fixture.ledger_chain_id = ChainId([9; 8]);
    fixture.disconnect_executor();
    assert_eq!(take_outcomes(&mut fixture), ["closed: outcome_unknown"]);
    let message = fixture.core.get_close_reason(handles[0]).unwrap().to_string();
    assert!(message.contains("0909090909090909"), "{message}");
}

#[test]
fn pings_at_the_same_rate_whatever_the_rate_of_its_timer() {
    for interval_s in [1, 60] {
        let (mut fixture, _) = open_handles(1, 0, false);
        fixture.timer_interval = Duration::from_secs(interval_s);
        for _ in 0..130 {
            fixture.advance_time(Duration::from_secs(1));
            assert!(!fixture.take_executor_requests(|_| Some(())).is_empty());
        }
        assert_eq!(take_connection_states(&mut fixture), []);
    }
}

#[test]
fn notices_a_dropped_connection_although_its_timer_is_always_late() {
    for (interval_s, delay_s, drops_only_requests) in [(1, 3, false), (1, 4, true), (60, 60, false)]
    {
        let (mut fixture, _) = open_handles(1, 0, false);
        fixture.timer_interval = Duration::from_secs(interval_s);
        (fixture.is_executor_silent, fixture.drops_requests) = (!drops_only_requests, true);
        fixture.advance_time(Duration::from_secs(delay_s));
        assert_eq!(take_connection_states(&mut fixture), [Reconnecting], "{interval_s} s");
    }
}

#[test]
fn discounts_one_pause_of_its_process() {
    let (mut fixture, _) = open_handles(1, 1, false);
    fixture.advance_time(Duration::from_millis(50));
    fixture.now += Duration::from_secs(5);
    fixture.advance_time(Duration::from_secs(2));
    assert_eq!(take_connection_states(&mut fixture), []);
}

#[test]
fn reports_an_executor_that_answers_each_open_but_no_transaction() {
    let (mut fixture, _) = open_handles(1, 3, false);
    fixture.silent_connections.extend(fixture.executor);
    let mut open_count = 0;
    for _ in 0..120 {
        fixture.advance_time(Duration::from_millis(50));
        if grant_opens(&mut fixture, Sequence(0)) > 0 {
            fixture.silent_connections.extend(fixture.executor);
            open_count += 1;
        }
    }
    assert!(open_count > 1);
    assert_eq!(take_bodies(&mut fixture), [create_report([1])]);
}

/// The executor counts a writer only after a ping, and a busy one is never idle long enough for one.
#[test]
fn sends_a_withheld_ping_after_the_lease_has_become_reachable_otherwise() {
    let (mut fixture, handles) = open_handles(1, 1, false);
    fixture.is_executor_silent = true;
    fixture.advance_time(Duration::from_secs(4));
    assert_eq!(take_bodies(&mut fixture), [create_report([1])]);
    fixture.is_executor_silent = false;
    fixture.disconnect_executor();
    while grant_opens(&mut fixture, Sequence(0)) == 0 {
        fixture.advance_time(Duration::from_millis(50));
    }
    // A late tick resets the lease's reachability, as another served connection does.
    fixture.now += Duration::from_secs(1);
    let is_ping = |request: ExecutorRequest<'_>| (request == ExecutorRequest::Ping).then_some(());
    let mut ping_count = 0;
    for number in 1..20 {
        let mut transaction = TransactionBuffer::new();
        fixture.core.submit_transaction(handles[0], transaction.add(0, 1), None).unwrap();
        fixture.exchange_messages();
        fixture.advance_time(Duration::from_millis(50));
        if number > 2 {
            acknowledge_run(&mut fixture, 0, number - 2, 1);
        }
        ping_count += fixture.take_executor_requests(is_ping).len();
    }
    assert_eq!(ping_count, 1);
}

/// An executor defers the read of a delegation that it is moving or revoking, until it has a ping.
#[test]
fn sends_a_withheld_ping_behind_a_read() {
    let (mut fixture, handles) = open_handles(1, 0, false);
    fixture.is_executor_silent = true;
    fixture.advance_time(Duration::from_secs(5));
    assert_eq!(take_bodies(&mut fixture), [create_report([1])]);
    fixture.core.request_read(handles[0]).unwrap();
    fixture.is_executor_silent = false;
    fixture.disconnect_executor();
    while grant_opens(&mut fixture, Sequence(0)) == 0 {
        fixture.advance_time(Duration::from_millis(50));
    }
    let names = fixture.take_executor_requests(|request| match request {
        ExecutorRequest::Read { .. } => Some("read"),
        ExecutorRequest::Ping => Some("ping"),
        _ => None,
    });
    assert_eq!(names, ["read", "ping"]);
}

/// The executor would take any request for a sign that this writer hears it.
#[test]
fn sends_nothing_to_an_executor_that_it_does_not_hear_and_pings_once_it_does() {
    let (mut fixture, handles) = open_handles(1, 0, false);
    let connection = fixture.executor.unwrap();
    fixture.is_executor_silent = true;
    fixture.advance_time(Duration::from_secs(2));
    fixture.core.request_read(handles[0]).unwrap();
    assert!(!fixture.core.has_output(connection));
    fixture.is_executor_silent = false;
    fixture.advance_time(Duration::from_millis(50));
    let requests = fixture.take_executor_requests(|request| Some(format!("{request:?}")));
    assert_eq!(requests, ["Read { channel: 0 }", "Ping"]);
}

#[test]
fn reports_an_executor_that_receives_no_request_although_its_large_frames_arrive_in_parts() {
    let (mut fixture, _) = open_handles(1, 0, false);
    fixture.advance_time(Duration::from_secs(2));
    let connection = fixture.executor.unwrap();
    let watermark = Watermark { sequence: Sequence(0), height: Height(0), count: 0 };
    let mut frame = Vec::new();
    append_frame(&mut frame, |output| {
        while output.len() < 2000 {
            append_value(output, &ExecutorResponse::Committed { channel: 0, watermark });
        }
    });
    fixture.drops_requests = true;
    for _ in 0..120 {
        frame
            .chunks(1460)
            .for_each(|part| fixture.core.handle_input(fixture.now, connection, part));
        fixture.advance_time(Duration::from_millis(50));
    }
    assert_eq!(take_bodies(&mut fixture), [create_report([1])]);
}

/// Delivers a heartbeat in a frame that takes 0.5 s. Returns the resulting connection states.
fn download_heartbeat(
    fixture: &mut Fixture,
    connection: ConnectionId,
    idle_ms: u32,
) -> Vec<ConnectionState> {
    let (lease, height) = (Some(LeaseId(1)), fixture.get_height());
    let heartbeat = ExecutorResponse::Heartbeat {
        lease,
        height,
        is_suspended: false,
        received_bytes: 0,
        idle_ms,
    };
    let watermark = Watermark { sequence: Sequence(0), height: Height(0), count: 0 };
    let mut frame = Vec::new();
    append_frame(&mut frame, |output| {
        append_value(output, &heartbeat);
        (0..400).for_each(|_| {
            append_value(output, &ExecutorResponse::Committed { channel: 0, watermark })
        });
    });
    for part in frame.chunks(frame.len().div_ceil(10)) {
        fixture.core.handle_input(fixture.now, connection, part);
        fixture.advance_time(Duration::from_millis(50));
    }
    take_connection_states(fixture)
}

#[test]
fn reports_an_executor_that_receives_no_request_during_a_slow_download() {
    let (mut fixture, _) = open_handles(1, 0, false);
    let connection = fixture.executor.unwrap();
    fixture.is_executor_silent = true;
    let idle_times = (0..6500).step_by(500).map(|idle_ms| (idle_ms, idle_ms >= 2000));
    let stall_times = idle_times.filter(|&(idle_ms, is_reported)| {
        !download_heartbeat(&mut fixture, connection, idle_ms * u32::from(is_reported)).is_empty()
    });
    assert!(matches!(Vec::from_iter(stall_times)[..], [(2500..=3000, _)]));
    assert_eq!(take_bodies(&mut fixture), [create_report([1])]);
}

/// The heartbeats from the time of the pause arrive after the client has pinged again.
#[test]
fn takes_no_idle_time_for_a_loss_that_its_own_pause_explains() {
    let (mut fixture, _) = open_handles(1, 0, false);
    let connection = fixture.executor.unwrap();
    fixture.is_executor_silent = true;
    fixture.now += Duration::from_secs(5);
    for idle_ms in (2000..=6000).step_by(500).chain([0; 4]) {
        assert_eq!(download_heartbeat(&mut fixture, connection, idle_ms), [], "{idle_ms} ms");
    }
}

/// The connection of a detached handle stays open for 10 s, and keeps receiving heartbeats.
#[test]
fn reports_an_executor_that_receives_no_request_although_an_unused_connection_hears_it() {
    let (mut fixture, handles) = open_handles(1, 0, false);
    fixture.advance_time(Duration::from_secs(2));
    fixture.core.detach_handle(fixture.now, handles[0]);
    fixture.advance_time(Duration::from_millis(200));
    let target = Target::Exact(create_delegation(&mut fixture, 2, 1).number);
    let options = HandleOptions { has_dedicated_connection: true, ..HandleOptions::default() };
    fixture.core.open_handle(fixture.now, target, Credential::Owner(fixture.key.clone()), options);
    assert_eq!(grant_opens(&mut fixture, Sequence(0)), 1);
    fixture.advance_time(Duration::from_millis(200));
    fixture.drops_requests = true;
    fixture.advance_time(Duration::from_secs(6));
    assert_eq!(take_bodies(&mut fixture), [create_report([2])]);
}
