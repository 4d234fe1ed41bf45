//! The definitions of the report, on synthetic partial reports.

use leasehold_checker::Nanos;

use super::*;
use crate::clock::{SECOND, to_nanos};
use crate::scenario::Action;

const MILLISECOND: Nanos = SECOND / 1000;
const EXECUTOR: &str = "executor-1";

fn load_scenario(extra: &str) -> Result<Scenario, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text =
        format!("name = 't'\nseed = 1\nwarmup_s = 0\nduration_s = 100\ndrain_s = 10\n{extra}");
    std::fs::write(file.path(), text).unwrap();
    Scenario::load(file.path()).map_err(|error| error.to_string())
}

fn create_fault(action: Action, start_s: f64, duration_s: f64) -> Fault {
    let (start, end) = (to_nanos(start_s), to_nanos(start_s + duration_s));
    let executors = vec![EXECUTOR.to_owned()];
    Fault {
        action,
        executors,
        voters: Vec::new(),
        archives: Vec::new(),
        relays: Vec::new(),
        is_outage: false,
        start,
        end,
        recovered_at: end,
    }
}

fn create_outage(start_s: f64, duration_s: f64) -> Fault {
    let voters = vec![String::new(); 5];
    Fault {
        executors: Vec::new(),
        voters,
        is_outage: true,
        ..create_fault(Action::Kill, start_s, duration_s)
    }
}

/// An executor stops at 10 s, its matches revert at 16 s, and they resume at 17 s.
fn create_partial_with_revert() -> Partial {
    let mut partial = Partial::default();
    partial.get_bucket_mut(1).samples.record(Metric::Applied, MILLISECOND);
    let interruption = partial.get_interruption_mut(EXECUTOR, 10 * SECOND);
    *interruption = Interruption {
        reverted_delegations: 7,
        latest_revert_at: Some(16 * SECOND),
        earliest_reverted_ack_at: Some(8 * SECOND),
        latest_writable_at: Some(16 * SECOND),
        latest_resume_at: Some(17 * SECOND),
        lost_ticks: 3,
        ..Interruption::default()
    };
    interruption.samples.record(Metric::Applied, 7 * SECOND);
    partial
}

fn measure<const N: usize>(partial: Partial, faults: &[Fault], names: [&str; N]) -> [f64; N] {
    let report = Report::new(&load_scenario("").unwrap(), partial, faults);
    names.map(|name| report.measured[name].unwrap().0)
}

#[test]
fn excludes_an_interruption_only_if_a_fault_explains_it() {
    let names = [
        "applied_p99_ms",
        "healthy_reverts",
        "commit_lag_s",
        "writable_s",
        "resume_s",
        "lost_ticks",
    ];
    let measure = |faults: &[Fault]| measure(create_partial_with_revert(), faults, names);
    assert_eq!(measure(&[create_fault(Action::Kill, 10.0, 20.0)]), [1.0, 0.0, 2.0, 6.0, 7.0, 3.0]);
    assert_eq!(measure(&[create_fault(Action::Pause, 10.0, 2.9)]), [1.0, 7.0, 2.0, 6.0, 7.0, 3.0]);
    assert_eq!(
        measure(&[create_fault(Action::Kill, 50.0, 20.0)]),
        [7000.0, 7.0, 8.0, 0.0, 0.0, 3.0]
    );
}

#[test]
fn keeps_only_the_commit_lag_and_the_tick_fraction_around_an_outage() {
    let mut partial = Partial::default();
    for (index, value) in [(5, MILLISECOND), (59, 9 * SECOND)] {
        let bucket = partial.get_bucket_mut(index);
        (bucket.scheduled_ticks, bucket.acknowledged_ticks) = (10, if index == 5 { 10 } else { 0 });
        [Metric::Read, Metric::CommitLag].into_iter().for_each(|m| bucket.samples.record(m, value));
    }
    let names = ["read_p99_ms", "commit_lag_p99_s", "tick_fraction"];
    assert_eq!(measure(partial.clone(), &[create_outage(20.0, 10.0)], names), [1.0, 9.0, 0.5]);
    assert_eq!(measure(partial, &[create_outage(20.0, 8.0)], names), [9000.0, 9.0, 0.5]);
}

#[test]
fn counts_a_late_revert_unless_the_ledger_had_no_quorum() {
    let mut partial = create_partial_with_revert();
    partial.get_interruption_mut(EXECUTOR, 10 * SECOND).latest_refused_probe_at = Some(26 * SECOND);
    let kill = create_fault(Action::Kill, 10.0, 30.0);
    assert_eq!(measure(partial.clone(), std::slice::from_ref(&kill), ["violations"]), [1.0]);
    assert_eq!(measure(partial, &[kill, create_outage(12.0, 5.0)], ["violations"]), [0.0]);
}

#[test]
fn counts_a_long_drain_as_a_late_revert_only_if_it_reverted_or_stalled_a_match() {
    for (revert_count, pause_s, expected) in [(0, 1, 0.0), (1, 1, 1.0), (0, 16, 1.0)] {
        let mut partial = Partial::default();
        let effects = partial.get_interruption_mut(EXECUTOR, 10 * SECOND);
        effects.latest_refused_probe_at = Some(26 * SECOND);
        effects.reverted_delegations = revert_count;
        effects.samples.record(Metric::Pause, pause_s * SECOND);
        let faults = [create_fault(Action::Drain, 10.0, 30.0)];
        assert_eq!(measure(partial, &faults, ["violations"]), [expected]);
    }
}

#[test]
fn counts_a_lock_that_outlasts_its_fault_unless_the_delegation_continued() {
    let mut partial = create_partial_with_revert();
    let faults = [create_fault(Action::Kill, 10.0, 4.0)];
    partial.get_interruption_mut(EXECUTOR, 10 * SECOND).latest_refused_probe_at = Some(32 * SECOND);
    assert_eq!(measure(partial.clone(), &faults, ["violations"]), [0.0]);
    partial.get_interruption_mut(EXECUTOR, 10 * SECOND).latest_unserved_lock_at = Some(32 * SECOND);
    assert_eq!(measure(partial, &faults, ["violations", "writable_s"]), [1.0, 22.0]);
}

#[test]
fn a_standby_change_is_needless_unless_one_of_its_executors_had_a_fault() {
    let create_change = |at_s, other: Option<&str>, is_expiry| StandbyChange {
        sealed_at: to_nanos(at_s),
        executors: [Some("executor-2".to_owned()), other.map(str::to_owned)],
        is_expiry,
    };
    for (change, expected) in [
        (create_change(10.5, Some(EXECUTOR), false), 0.0),
        (create_change(10.5, None, false), 0.0),
        (create_change(16.0, Some(EXECUTOR), true), 0.0),
        (create_change(10.5, Some("executor-3"), false), 1.0),
        (create_change(16.0, Some(EXECUTOR), false), 1.0),
        (create_change(5.0, Some(EXECUTOR), false), 1.0),
    ] {
        let audit = LedgerAudit { standby_changes: vec![change.clone()], ..Default::default() };
        let partial = Partial { ledger: Some(audit), ..Partial::default() };
        let faults = [create_fault(Action::PartitionInbound, 10.0, 2.0)];
        assert_eq!(
            measure(partial, &faults, ["needless_standby_changes"]),
            [expected],
            "{change:?}"
        );
    }
}

#[test]
fn the_planned_pause_covers_drains_and_moves_without_a_fault() {
    let mut partial = Partial::default();
    let interruption = partial.get_interruption_mut(EXECUTOR, 10 * SECOND);
    interruption.samples.record(Metric::Pause, 2 * SECOND);
    interruption.longest_move_pause = SECOND;
    let measure = |faults: &[Fault]| measure(partial.clone(), faults, ["planned_pause_s"]);
    assert_eq!(measure(&[create_fault(Action::Drain, 10.0, 5.0)]), [2.0]);
    assert_eq!(measure(&[create_fault(Action::Kill, 10.0, 5.0)]), [0.0]);
    assert_eq!(measure(&[]), [1.0]);
}

#[test]
fn a_late_generator_invalidates_only_limits_in_milliseconds() {
    let mut partial = Partial::default();
    partial.get_bucket_mut(0).samples.record(Metric::SchedulingDelay, 3 * MILLISECOND);
    let judge = |expectation: &str| {
        let report = Report::new(
            &load_scenario(&format!("[expect]\n{expectation}")).unwrap(),
            partial.clone(),
            &[],
        );
        (report.valid, report.passed)
    };
    assert_eq!(judge("max_commit_lag_s = 5"), (true, true));
    assert_eq!(judge("max_read_p99_ms = 5"), (false, false));
    assert_eq!(judge("min_updates_per_s = 1"), (true, false));
    assert_eq!(judge("max_executor_cpu_cores = 1"), (true, false));
}

#[test]
fn a_partial_report_survives_json_and_merges() {
    let json = serde_json::to_string(&create_partial_with_revert()).unwrap();
    let mut partial = create_partial_with_revert();
    partial.merge(serde_json::from_str(&json).unwrap());
    assert_eq!(measure(partial, &[], ["reverts", "lost_ticks", "commit_lag_s"]), [14.0, 6.0, 8.0]);
}

#[test]
fn an_error_in_a_scenario_names_its_key() {
    for (extra, expected) in [
        ("[readers]\nreads_per_sec = 1", "reads_per_sec"),
        ("[expect]\nmax_lag = 1", "line 7, key `expect.max_lag`"),
        ("[[match_group]]\nrecord_count = [5, 4]", "match_group[0].record_count"),
        ("[[event]]\nat_s = 1\naction = 'kill'", "needs a target"),
        ("[[event]]\nat_s = 1\naction = 'wipe'\ntarget = 'ledger_all'", "at most 2"),
    ] {
        let message = load_scenario(extra).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_random_schedule_is_seeded_and_uses_every_action_and_target() {
    let scenario = load_scenario("[random_faults]\ngap_s = [1, 2]\nduration_s = [0, 2]").unwrap();
    let sequences = scenario.list_fault_sequences();
    assert_eq!(sequences, scenario.list_fault_sequences());
    let count_kinds = |events: &Vec<crate::scenario::ScenarioEvent>| {
        assert!(events.is_sorted_by(|a, b| a.at_s + a.duration_s < b.at_s));
        let kinds = events.iter().map(|event| format!("{:?} {:?}", event.action, event.target));
        kinds.collect::<std::collections::BTreeSet<_>>().len()
    };
    assert_eq!(sequences.iter().map(count_kinds).collect::<Vec<_>>(), [25, 14]);
}

/// One tick is scheduled at 10 s. The shard of its spectators is merged from JSON.
fn report_broadcast(receive: impl FnOnce(&mut Broadcasts), faults: &[Fault]) -> Report {
    report_delayed_broadcast(0.0, receive, faults)
}

fn report_delayed_broadcast(
    delay_s: f64,
    receive: impl FnOnce(&mut Broadcasts),
    faults: &[Fault],
) -> Report {
    let (mut owner, mut spectators) = (Partial::default(), Partial::default());
    let state = owner.broadcasts.get_state_mut(1, 5);
    (state.expected_digest, state.scheduled_at) = (Some(7), Some(10 * SECOND));
    receive(&mut spectators.broadcasts);
    owner.merge(serde_json::from_str(&serde_json::to_string(&spectators).unwrap()).unwrap());
    let scenario = load_scenario("match_group = [{ count = 1 }]\nspectators = { count = 2 }");
    let mut scenario = scenario.unwrap();
    scenario.spectators.delay_s = delay_s;
    Report::new(&scenario, owner, faults)
}

#[test]
fn reports_a_copy_that_is_younger_than_the_delay() {
    for (at, expected) in
        [(13 * SECOND - 1, [1.0, 0.0]), (13 * SECOND + 20 * MILLISECOND, [0.0, 20.0])]
    {
        let receive = |broadcasts: &mut Broadcasts| {
            let state = broadcasts.get_state_mut(1, 5);
            state.add_copy(7, at);
            state.add_arrival(at, None);
        };
        let report = report_delayed_broadcast(3.0, receive, &[]);
        let names = ["violations", "spectator_delivery_p99_ms"];
        assert_eq!(names.map(|name| report.measured[name].unwrap().0), expected);
    }
}

#[test]
fn compares_the_copies_of_spectators_with_the_states_of_another_shard() {
    for (digest, expected_count) in [(7, 0.0), (8, 1.0)] {
        let report =
            report_broadcast(|all| all.get_state_mut(1, 5).add_copy(digest, 10 * SECOND), &[]);
        assert_eq!(
            (report.measured["violations"].unwrap().0, report.valid),
            (expected_count, true)
        );
    }
    assert!(!report_broadcast(|all| all.get_state_mut(1, 6).add_copy(7, 10 * SECOND), &[]).valid);
}

#[test]
fn excludes_a_late_delivery_only_if_its_silence_began_with_a_fault() {
    let receive = |broadcasts: &mut Broadcasts| {
        let state = broadcasts.get_state_mut(1, 5);
        state.add_arrival(10 * SECOND + 20 * MILLISECOND, None);
        state.add_arrival(12 * SECOND, Some(10 * SECOND));
    };
    let get_delivery = |report: Report| report.measured["spectator_delivery_p99_ms"].unwrap().0;
    for (start_s, expected_ms) in [(10.0, 20.0), (11.5, 2000.0), (3.0, 2000.0)] {
        let faults = [create_fault(Action::Kill, start_s, 5.0)];
        assert_eq!(get_delivery(report_broadcast(receive, &faults)), expected_ms);
    }
    let stall = |broadcasts: &mut Broadcasts| broadcasts.add_last_copy(1, 4);
    assert_eq!(get_delivery(report_broadcast(stall, &[])), f64::INFINITY);
}

#[test]
fn refuses_an_audience_that_cannot_be_run() {
    for (extra, key) in [
        ("match_group = [{ count = 1, subscribe = true }]", "subscribe"),
        ("match_group = [{ count = 1, update_interval_ms = 100 }]", "update_interval_ms"),
        ("match_group = [{ count = 1 }]\nspectators = { count = 1, delay_s = 5 }", "delay_s"),
        (
            "match_group = [{ count = 1 }]\nspectators = { count = 1, match_count = 2 }",
            "match_count",
        ),
        ("watchers = { count = 1 }", "watchers.count"),
        ("event = [{ at_s = 1, action = 'kill', target = 'relay_busiest' }]", "relay_count"),
    ] {
        let error = load_scenario(extra).unwrap_err();
        assert!(error.contains(key), "{error}");
    }
}
