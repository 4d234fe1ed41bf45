//! When checkpoints are sent, how they are packed, and how delegations end.

use leasehold_executor::engine::{Engine, EngineConfig};
use leasehold_protocol::limits::{MAX_DELEGATION_BYTES, MAX_RECORDS};
use leasehold_protocol::wire::*;
use leasehold_protocol::*;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

use crate::client::*;
use crate::fixture::*;

pub fn create_value(seed: u64, length: usize) -> Vec<u8> {
    let mut value = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut value);
    value
}

fn open_matches(fixture: &mut Fixture, weights: &[u8]) -> Vec<(Assignment, Writer)> {
    let open_match = |(index, &weight)| {
        let delegate = Delegate { weight, ..create_delegate(&format!("m{index}"), 1) };
        let assignment = fixture.delegate_with(delegate);
        (assignment, fixture.open_writer(assignment))
    };
    weights.iter().enumerate().map(open_match).collect()
}

/// Rewrites every match, runs a block, and returns the writes that the executor sent for it.
fn run_tick(fixture: &mut Fixture, matches: &mut [(Assignment, Writer)], length: usize) -> u32 {
    for (_, writer) in matches {
        fixture.apply(writer, &encode_put(0, &create_value(writer.count, length))).unwrap();
    }
    let first = fixture.sent_commits.len();
    fixture.run_blocks(1);
    let budget = fixture.state.get_parameters().budget;
    let commits = &fixture.sent_commits[first..];
    commits.iter().map(|(_, commit)| budget.count_writes(commit.get_footprint())).sum()
}

pub fn get_end_reason(fixture: &Fixture, assignment: Assignment) -> Option<(EndReason, bool)> {
    fixture.get_info(assignment).end.map(|end| (end.reason, end.is_reverted))
}

#[test]
fn spreads_its_commits_over_the_execution_time_of_the_ledger() {
    let mut fixture = Fixture::new();
    let mut matches = open_matches(&mut fixture, &[1; 40]);
    (fixture.credit, fixture.execution_time_us) = (200, 100_000);
    run_tick(&mut fixture, &mut matches, 10_000);
    // Only reported demand is paced.
    fixture.credit = 0;
    run_tick(&mut fixture, &mut matches, 10_000);
    fixture.credit = 200;
    let first_index = fixture.sent_commits.len();
    run_tick(&mut fixture, &mut matches, 10_000);
    let send_times = &fixture.commit_send_times[first_index..];
    let spread_ms = (send_times[send_times.len() - 1] - send_times[0]).as_millis();
    assert!((40..=100).contains(&spread_ms), "the commits were sent at {send_times:?}");
    assert!(matches.iter().all(|it| fixture.get_info(it.0).committed_sequence == 3));
}

#[test]
fn commits_a_delegation_at_its_size_limit_and_refuses_one_more_byte() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", MAX_RECORDS);
    let mut writer = fixture.open_writer(assignment);
    let length = MAX_DELEGATION_BYTES / MAX_RECORDS;
    for record in 0..MAX_RECORDS as RecordIndex {
        fixture
            .apply(&mut writer, &encode_put(record, &create_value(record.into(), length)))
            .unwrap();
    }
    let error = fixture.apply(&mut writer, &encode_put(0, &vec![0; length + 1])).unwrap_err();
    let limit = MAX_DELEGATION_BYTES as u64;
    assert!(
        matches!(error, Error::TooLarge { size, limit: l, .. } if (size, l) == (limit + 1, limit))
    );
    fixture.finish(&mut writer, &[]).unwrap();
    fixture.run_blocks(1);
    assert_eq!(get_end_reason(&fixture, assignment), Some((EndReason::Finished, false)));
    assert_eq!(fixture.read_value("m/0"), Some(create_value(0, length)));
}

#[test]
fn asks_for_the_credit_that_a_grown_checkpoint_needs() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut writer = fixture.open_writer(assignment);
    fixture.credit = 2;
    fixture.apply(&mut writer, &encode_put(0, &create_value(0, 60_000))).unwrap();
    fixture.run_blocks(2);
    assert_eq!(fixture.get_info(assignment).committed_sequence, 0);
    assert_eq!(fixture.demand.backlogs.large.min_write_count, 15);
    fixture.credit = 15;
    fixture.run_blocks(1);
    assert_eq!(fixture.get_info(assignment).committed_sequence, 1);
}

#[test]
fn spends_each_part_of_a_credit_on_its_size_class() {
    let mut fixture = Fixture::new();
    let mut matches = open_matches(&mut fixture, &[1; 60]);
    let (large, small) = matches.split_at_mut(10);
    fixture.credit = 0;
    run_tick(&mut fixture, large, 60_000);
    let count_committed = |fixture: &Fixture, matches: &[(Assignment, Writer)]| {
        matches.iter().filter(|it| fixture.get_info(it.0).committed_sequence > 0).count()
    };
    (fixture.credit, fixture.large_credit) = (20, 15);
    assert_eq!(run_tick(&mut fixture, small, 3900), 20);
    assert_eq!([&large, &small].map(|matches| count_committed(&fixture, matches)), [1, 5]);
}

#[test]
fn fills_exactly_its_credit_and_serves_every_match_in_turn() {
    let mut fixture = Fixture::new();
    let mut matches = open_matches(&mut fixture, &[1; 300]);
    fixture.credit = 70;
    run_tick(&mut fixture, &mut matches, 3000);
    let before = fixture.engine.get_status(fixture.now).counters;
    for _ in 0..8 {
        assert_eq!(run_tick(&mut fixture, &mut matches, 3000), 70);
    }
    let after = fixture.engine.get_status(fixture.now).counters;
    assert!((after.commit_bytes - before.commit_bytes) as f64 > 0.985 * 8.0 * 70.0 * 4096.0);
    for (assignment, writer) in &matches {
        assert!(fixture.get_info(*assignment).committed_sequence + 4 > writer.count);
    }
}

#[test]
fn divides_a_strict_budget_by_weight() {
    let mut fixture =
        Fixture::with_budget(Budget { max_delegations_per_write: 1, ..Budget::default() });
    let mut matches = open_matches(&mut fixture, &[[4].as_slice(), &[1; 40]].concat());
    fixture.credit = 2;
    // A renewal that was sent before this tick can take one of its writes.
    run_tick(&mut fixture, &mut matches, 10);
    let first = fixture.sent_commits.len();
    for _ in 0..220 {
        assert_eq!(run_tick(&mut fixture, &mut matches, 10), 2);
    }
    let count_checkpoints = |number| {
        let commits = fixture.sent_commits[first..].iter().map(|sent| &sent.1.transaction.body);
        let has_number = |body: &&Body| {
            matches!(body, Body::Commit(commit)
            if commit.checkpoints.iter().any(|checkpoint| checkpoint.delegation == number))
        };
        commits.filter(has_number).count()
    };
    assert!((35..=45).contains(&count_checkpoints(matches[0].0.number)));
    assert!((9..=11).contains(&count_checkpoints(matches[7].0.number)));
}

#[test]
fn waits_for_the_interval_unless_asked_and_limits_the_rate_of_requests() {
    let mut fixture = Fixture::new();
    let delegate = Delegate { checkpoint_interval_ms: 60_000, ..create_delegate("m", 1) };
    let assignment = fixture.delegate_with(delegate);
    let mut writer = fixture.open_writer(assignment);
    fixture.apply(&mut writer, &encode_put(0, b"a")).unwrap();
    fixture.run_blocks(148);
    assert_eq!(fixture.get_info(assignment).committed_sequence, 0);
    fixture.run_blocks(2);
    assert_eq!(fixture.get_info(assignment).committed_sequence, 1);

    for _ in 0..50 {
        fixture.apply(&mut writer, &encode_put(0, b"b")).unwrap();
        fixture.send_requests(writer.connection, &[ExecutorRequest::Checkpoint { channel: 0 }]);
        fixture.run_blocks(1);
    }
    let checkpoint_count = fixture.engine.get_status(fixture.now).counters.committed_checkpoints;
    assert!((20..=26).contains(&checkpoint_count), "{checkpoint_count} checkpoints in 20 s");
    fixture.run_blocks(3);
    assert_eq!(fixture.get_info(assignment).committed_sequence, 51);
}

#[test]
fn keeps_a_lost_commit_in_flight_until_it_has_expired() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut writer = fixture.open_writer(assignment);
    fixture.apply(&mut writer, &encode_put(0, b"a")).unwrap();
    fixture.holds_commits = true;
    fixture.run_blocks(1);
    fixture.holds_commits = false;
    let valid_until_height = fixture.held_commits[0].transaction.valid_until_height;
    fixture.apply(&mut writer, &encode_put(0, b"b")).unwrap();
    fixture.run_blocks(valid_until_height - fixture.state.get_height());
    assert_eq!(fixture.get_info(assignment).committed_sequence, 0);
    fixture.run_blocks(1);
    assert_eq!(fixture.get_info(assignment).committed_sequence, 2);
}

#[test]
fn pays_out_once_when_the_final_commit_is_repeated() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut writer = fixture.open_writer(assignment);
    let mut payout = Vec::new();
    Operation::Add { record: 0, offset: 0, delta: 10 }.encode(&mut payout);
    fixture.finish(&mut writer, &payout).unwrap();
    assert_eq!(fixture.apply(&mut writer, &payout), Err(Error::Ending(assignment.number)));
    fixture.holds_feed = true;
    fixture.run_blocks(1);
    let keys = KeyList::new(["m/0"]).unwrap();
    fixture.submit(Body::Write { keys: keys.clone(), operations: payout.into() }).unwrap();
    let next = fixture.delegate_with(Delegate { keys, ..create_delegate("n", 1) });
    let sent_count = fixture.sent_commits.len();
    fixture.elect_leader(4);
    fixture.run_blocks(2);
    assert!(fixture.sent_commits.len() > sent_count);
    fixture.holds_feed = false;
    fixture.run_blocks(1);

    assert_eq!(fixture.read_value("m/0"), Some(20u64.to_le_bytes().to_vec()));
    let responses = fixture.receive_responses(writer.connection);
    assert!(matches!(
        responses[0],
        Response::Committed { watermark: Watermark { count: 1, .. }, .. }
    ));
    let end = fixture.get_info(assignment).end.unwrap();
    assert_eq!(
        end.continuation,
        Continuation::Terminal(Outcome::Finished { result: "won".into() })
    );
    assert_eq!(find_close_reason(&responses[1]), Some(CloseReason::Ended(end)));
    assert_eq!(
        fixture.open_channel(create_open(assignment)).err(),
        Some(Error::StaleDelegation(assignment.number))
    );
    let (_, opened) = fixture.open_channel(create_open(next)).unwrap();
    assert_eq!(opened.snapshot.records.get_value(0), Some(&20u64.to_le_bytes()[..]));
}

#[test]
fn hands_back_at_the_extended_end_height() {
    let mut fixture = Fixture::new();
    let assignment =
        fixture.delegate_with(Delegate { duration_blocks: 3, ..create_delegate("m", 1) });
    let mut writer = fixture.open_writer(assignment);
    let end_height = assignment.start_height + 6;
    fixture.submit(Body::Extend(vec![(assignment.number, end_height)])).unwrap();
    fixture.run_blocks(4);
    fixture.apply(&mut writer, &encode_put(0, b"a")).unwrap();
    fixture.run_blocks(1);
    assert_eq!(fixture.apply(&mut writer, &[]), Err(Error::Ending(assignment.number)));
    fixture.run_blocks(1);
    assert_eq!(get_end_reason(&fixture, assignment), Some((EndReason::TimedOut, false)));
    assert_eq!(fixture.read_value("m/0"), Some(b"a".to_vec()));
}

#[test]
fn returns_a_revoked_delegation_ahead_of_older_checkpoints() {
    let mut fixture =
        Fixture::with_budget(Budget { max_delegations_per_write: 1, ..Budget::default() });
    let mut matches = open_matches(&mut fixture, &[1; 10]);
    fixture.credit = 1;
    run_tick(&mut fixture, &mut matches, 10);
    let (assignment, writer) = &mut matches[9];
    fixture.submit(Body::Revoke(vec![assignment.number])).unwrap();
    assert_eq!(fixture.apply(writer, &[]), Err(Error::Ending(assignment.number)));
    assert_eq!(fixture.demand.backlogs.small.revoked_milliwrites, 1000);
    fixture.run_blocks(1);
    assert_eq!(get_end_reason(&fixture, *assignment), Some((EndReason::Revoked, false)));
    assert_eq!(fixture.get_info(*assignment).committed_sequence, 1);
}

#[test]
fn drains_without_a_rollback_and_applies_until_each_snapshot() {
    let mut fixture =
        Fixture::with_budget(Budget { max_delegations_per_write: 1, ..Budget::default() });
    let mut matches = open_matches(&mut fixture, &[1; 8]);
    fixture.credit = 2;
    fixture.engine.start_drain();
    while !matches.is_empty() {
        assert!(!fixture.engine.is_drained());
        run_tick(&mut fixture, &mut matches, 10);
        matches.retain(|(assignment, writer)| {
            let Some(end) = get_end_reason(&fixture, *assignment) else { return true };
            assert_eq!(end, (EndReason::Moved, false));
            assert_eq!(fixture.get_info(*assignment).committed_sequence, writer.count);
            false
        });
    }
    assert!(fixture.engine.is_drained());
}

#[test]
fn derives_no_commit_nonce_from_public_inputs() {
    // The registration publishes `seed`, so equal configurations must not yield equal nonces.
    let [first_nonces, second_nonces]: [Vec<u64>; 2] = [(); 2].map(|()| {
        let mut fixture = Fixture::create(Budget::default(), 1);
        fixture.engine = Engine::new(EngineConfig { is_simulated: false, ..create_config(1, 1) });
        fixture.run_blocks(20);
        fixture.sent_commits.iter().map(|(_, commit)| commit.transaction.nonce).collect()
    });
    assert!(first_nonces.len() > 2);
    assert!(first_nonces.iter().all(|nonce| !second_nonces.contains(nonce)));
    assert!(first_nonces.windows(2).all(|pair| pair[0].abs_diff(pair[1]) > 1 << 20));
}

#[test]
fn keeps_a_share_for_periodic_checkpoints_beside_explicit_ones() {
    for length in [3900, 30_000] {
        let mut fixture = Fixture::new();
        let mut matches = open_matches(&mut fixture, &[1; 61]);
        let (quiet, busy) = matches.split_first_mut().unwrap();
        fixture.credit = 10;
        fixture.apply(&mut quiet.1, &encode_put(0, &create_value(0, length))).unwrap();
        for _ in 0..12 {
            for (_, writer) in &mut *busy {
                fixture.apply(writer, &encode_put(0, &create_value(writer.count, 3900))).unwrap();
                let request = ExecutorRequest::Checkpoint { channel: 0 };
                fixture.send_requests(writer.connection, &[request]);
            }
            // As the leader does, grant a large checkpoint's writes once it is reported as urgent.
            let large = &fixture.demand.backlogs.large;
            fixture.large_credit =
                if large.urgent_milliwrites > 0 { large.min_write_count } else { 0 };
            fixture.run_blocks(1);
        }
        assert_eq!(fixture.get_info(quiet.0).committed_sequence, 1, "{length} bytes");
    }
}

#[test]
fn commits_a_growing_checkpoint_with_the_credit_that_it_asks_for() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 100);
    let mut writer = fixture.open_writer(assignment);
    let puts: Vec<_> = (0..100).map(|record| encode_put(record, &[0; 5000])).collect();
    fixture.apply(&mut writer, &puts.concat()).unwrap();
    fixture.run_blocks(2);
    fixture.credit = 0;
    for record in 0..100 {
        let value = create_value(record.into(), 5000);
        fixture.apply(&mut writer, &encode_put(record, &value)).unwrap();
        fixture.run_blocks(1);
        let PerSize { small, large } = &fixture.demand.backlogs;
        // The blocks without credit let the checkpoint outgrow its estimate.
        let is_overloaded = (10..14).contains(&record);
        fixture.credit =
            if is_overloaded { 0 } else { small.min_write_count + large.min_write_count };
        let lag = writer.count - fixture.get_info(assignment).committed_sequence.0;
        assert!(lag < 10, "{lag} transactions are uncommitted");
    }
}

#[test]
fn spends_credit_on_the_bytes_that_the_ledger_copies_for_a_small_patch() {
    const MATCH_COUNT: usize = 100;
    const VALUE_BYTES: usize = 60_000;
    let mut fixture = Fixture::new();
    fixture.submit(Body::SetQuota(QuotaChange::Chain(512 << 20))).unwrap();
    let mut matches = open_matches(&mut fixture, &[1; MATCH_COUNT]);
    run_tick(&mut fixture, &mut matches, VALUE_BYTES);
    fixture.run_blocks(10);
    // The credit is half of a block.
    let max_count = fixture.state.get_copy_quotas().checkpoint_bytes as usize / 2 / VALUE_BYTES;
    assert!(max_count < MATCH_COUNT * 2 / 3);
    let increment = encode_operations(&[Operation::Patch { record: 0, offset: 0, bytes: b"1" }]);
    for (_, writer) in &mut matches {
        fixture.apply(writer, &increment).unwrap();
    }
    let mut previous_count = 0;
    for _ in 0..4 {
        fixture.run_blocks(1);
        let count =
            matches.iter().filter(|it| fixture.get_info(it.0).committed_sequence == 2).count();
        assert!(count - previous_count <= max_count, "{count} matches committed");
        previous_count = count;
    }
    assert_eq!(previous_count, MATCH_COUNT);
}

#[test]
fn commits_an_addition_without_a_transaction() {
    let mut fixture = Fixture::new();
    let delegate = Delegate { checkpoint_interval_ms: 60_000, ..create_delegate("m", 1) };
    let delegation = fixture.delegate_with(delegate).number;
    crate::replays::add_key(&mut fixture, delegation);
    fixture.run_blocks(1);
    let answer = fixture.state.answer_query(&Query::Addition { delegation, addition: 1 });
    assert_eq!(answer, Ok(Answer::Addition(AdditionStatus::Applied)));
}

/// Each match has `key_count` keys of 200 bytes, and creates `unit_count` records at once. Returns the
/// most that commit in one block, and the bytes that the executor may have copied in it.
fn commit_key_changes(key_count: usize, unit_count: usize) -> (usize, usize) {
    let mut fixture = Fixture::new();
    fixture.submit(Body::SetQuota(QuotaChange::Chain(512 << 20))).unwrap();
    let mut matches = Vec::from_iter((0..60).map(|index| {
        let keys =
            KeyList::new((0..key_count).map(|key| format!("{index:0100}{key:0100}"))).unwrap();
        let prefixes = KeyList::new([format!("{index}/")]).unwrap();
        let assignment = fixture.delegate_with(Delegate {
            keys,
            prefixes,
            ..create_delegate(&index.to_string(), 1)
        });
        (assignment, fixture.open_writer(assignment))
    }));
    fixture.run_blocks(4);
    for (index, (_, writer)) in matches.iter_mut().enumerate() {
        let keys = Vec::from_iter((0..unit_count).map(|unit| format!("{index}/{unit}")));
        let (names, mut encoding) = (keys.iter().map(String::as_str).collect(), Vec::new());
        KeyPreamble { names, ..KeyPreamble::default() }.encode(&mut encoding);
        encoding.extend((FIRST_NAMED_ID..).take(unit_count).flat_map(|id| encode_put(id, b"x")));
        fixture.apply(writer, &encoding).unwrap();
    }
    let counts = Vec::from_iter((0..12).map(|_| {
        fixture.run_blocks(1);
        matches.iter().filter(|it| fixture.get_info(it.0).committed_sequence == 1).count()
    }));
    assert_eq!(counts.last(), Some(&matches.len()));
    let max_count = counts.windows(2).map(|pair| pair[1] - pair[0]).fold(counts[0], usize::max);
    // The credit is half of a block.
    (max_count, fixture.state.get_copy_quotas().checkpoint_bytes as usize / 2)
}

#[test]
fn spends_credit_on_the_table_of_keys_that_one_new_key_copies() {
    let (match_count, max_bytes) = commit_key_changes(1000, 1);
    assert!(match_count * 1000 * 200 <= max_bytes, "{match_count} matches committed");
}

#[test]
fn spends_credit_on_each_key_that_a_checkpoint_creates() {
    let (match_count, max_bytes) = commit_key_changes(1, 1000);
    assert!(match_count * 1000 * 256 <= max_bytes, "{match_count} matches committed");
}
