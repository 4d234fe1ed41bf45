//! Nothing outlives a delegation on its executor, and no shortage ends a match.

use leasehold_protocol::limits::{MAX_DELEGATION_BYTES, MAX_RECORD_BYTES};
use leasehold_protocol::*;

use crate::client::*;
use crate::cluster::Cluster;
use crate::fixture::*;
use crate::programs::{PERIOD, create_match, start_match};

/// Returns a program that appends 200 bytes to record 0 in each call.
fn assemble_appender() -> Vec<u8> {
    let text = r#"(module (memory (export "memory") 1)
        (func (export "leasehold_call_v1") (param $frame i32)
          (i32.store offset=48 (local.get $frame) (i32.const 0))
          (i32.store offset=52 (local.get $frame)
            (i32.add (i32.load offset=52 (local.get $frame)) (i32.const 200)))))"#;
    wat::parse_str(text).unwrap()
}

fn start_appender(cluster: &mut Cluster, has_standby: bool) -> Assignment {
    let module = assemble_appender();
    start_match(
        cluster,
        &module,
        Delegate { has_standby, ..create_match("m", &module, Some(PERIOD)) },
    )
}

/// Adds idle delegations of `percent` of the capacity to an executor.
fn fill_executor(cluster: &mut Cluster, executor: usize, percent: usize, has_standby: bool) {
    const RECORD_COUNT: usize = MAX_DELEGATION_BYTES / MAX_RECORD_BYTES;
    let puts = (0..RECORD_COUNT as RecordId).map(|id| encode_put(id, &[7; MAX_RECORD_BYTES]));
    let operations = bytes::Bytes::from(puts.collect::<Vec<_>>().concat());
    for index in 0..(CAPACITY_BYTES as usize * percent / 100) / MAX_DELEGATION_BYTES {
        let name = format!("executor-{}", executor + 1);
        cluster.submit(Body::Delegate(Delegate {
            operations: operations.clone(),
            has_standby,
            placement: Placement { executor: Some(name), ..Placement::default() },
            ..create_delegate(&format!("idle-{executor}-{index}"), RECORD_COUNT)
        }));
    }
}

/// Returns by how many bytes the appender's committed record grows in `block_count` blocks.
fn measure_growth(cluster: &mut Cluster, block_count: u64) -> usize {
    let get_length = |cluster: &Cluster| cluster.executors[0].read_value("m/0").unwrap().len();
    let length = get_length(cluster);
    cluster.run_blocks(block_count);
    get_length(cluster) - length
}

fn add_key(cluster: &mut Cluster, assignment: Assignment) {
    let (keys, delegation) = (KeyList::new(["late"]).unwrap(), assignment.number);
    let (unlocked_keys, operations, refunds) = Default::default();
    cluster.submit(Body::AddKeys(AddKeys {
        delegation,
        keys,
        unlocked_keys,
        operations,
        refunds,
        request_id: String::new(),
    }));
}

fn expect_drain(cluster: &mut Cluster, executor: usize) {
    cluster.executors[executor].engine.start_drain();
    cluster.run_blocks(8);
    assert!(cluster.executors[executor].engine.is_drained());
}

#[test]
fn drains_after_a_failover_during_the_load_of_an_addition() {
    let mut cluster = Cluster::new(2);
    let assignment = cluster.delegate("m");
    cluster.run_blocks(2);
    cluster.executors[0].holds_grants = true;
    add_key(&mut cluster, assignment);
    cluster.executors[0].is_paused = true;
    cluster.run_blocks(5);
    assert_ne!(cluster.get_group(assignment).primary, assignment.lease);
    (cluster.executors[0].is_paused, cluster.executors[0].holds_grants) = (false, false);
    expect_drain(&mut cluster, 0);
}

#[test]
fn drains_after_its_feed_announces_an_addition_to_a_delegation_that_has_left() {
    let mut cluster = Cluster::new(2);
    let assignment = cluster.delegate("m");
    cluster.run_blocks(2);
    cluster.executors[0].is_partitioned = true;
    add_key(&mut cluster, assignment);
    // The standby reports its promotion on the stream.
    while cluster.executors[0].engine.count_delegations() > 0 {
        cluster.run_blocks(1);
    }
    cluster.executors[0].is_partitioned = false;
    let lease = cluster.executors[0].get_lease();
    expect_drain(&mut cluster, 0);
    assert_eq!(cluster.executors[0].get_lease(), lease);
}

#[test]
fn raises_its_intake_limit_for_a_grant_whose_group_has_left() {
    let get_intake_limit = |cluster: &Cluster| {
        let mut commits = cluster.executors[0].sent_commits.iter().rev();
        let find_limit = |sent: &(_, SignedTransaction)| match &sent.1.transaction.body {
            Body::Commit(commit) => Some(commit.intake_limit),
            _ => None,
        };
        commits.find_map(find_limit).unwrap()
    };
    let mut cluster = Cluster::new(2);
    let lease = cluster.delegate("m").lease;
    let get_free_bytes = |cluster: &Cluster| {
        get_intake_limit(cluster)
            - cluster.executors[0].state.find_lease(lease).unwrap().granted_bytes
    };
    cluster.run_blocks(4);
    let expected_bytes = get_free_bytes(&cluster);
    cluster.executors[0].is_partitioned = true;
    assert_eq!(cluster.delegate("late").lease, lease);
    while cluster.executors[0].engine.count_delegations() > 0 {
        cluster.run_blocks(1);
    }
    cluster.executors[0].is_partitioned = false;
    cluster.run_blocks(8);
    assert_eq!(get_free_bytes(&cluster), expected_bytes);
}

#[test]
fn keeps_a_match_growing_after_a_failover_beyond_the_capacity() {
    let mut cluster = Cluster::new(2);
    fill_executor(&mut cluster, 0, 60, true);
    fill_executor(&mut cluster, 1, 60, false);
    let assignment = start_appender(&mut cluster, true);
    cluster.kill_executor(0);
    cluster.run_blocks(20);
    let survivor = &cluster.executors[1];
    assert!(survivor.engine.get_status(survivor.now).value_bytes > CAPACITY_BYTES);
    assert_eq!(survivor.get_info(assignment).end, None);
    assert_eq!(measure_growth(&mut cluster, 5), 20 * 200);
}

#[test]
fn keeps_a_match_on_a_full_executor() {
    let mut cluster = Cluster::new(1);
    fill_executor(&mut cluster, 0, 99, false);
    let filler = cluster.executors[0].delegate("filler", 8);
    let assignment = start_appender(&mut cluster, false);
    let mut writer = cluster.executors[0].open_writer(filler);
    for (record, length) in (0..8).zip([MAX_RECORD_BYTES; 7].into_iter().chain([60_000])) {
        cluster.executors[0].apply(&mut writer, &encode_put(record, &vec![7; length])).unwrap();
    }
    cluster.run_blocks(15);
    assert_eq!(measure_growth(&mut cluster, 5), 0);
    assert_eq!(cluster.executors[0].get_info(assignment).end, None);
    cluster.executors[0].finish(&mut writer, &[]).unwrap();
    cluster.run_blocks(4);
    assert_eq!(measure_growth(&mut cluster, 5), 20 * 200);
}

#[test]
fn continues_a_match_once_its_owner_is_below_the_quota_again() {
    let mut cluster = Cluster::new(1);
    let assignment = start_appender(&mut cluster, false);
    let set_quota = |cluster: &mut Cluster, byte_count| {
        cluster.submit(Body::SetQuota(QuotaChange::Default(byte_count)));
        cluster.run_blocks(3);
    };
    set_quota(&mut cluster, 1);
    assert_eq!(measure_growth(&mut cluster, 8), 0);
    set_quota(&mut cluster, 1 << 30);
    assert_eq!(cluster.executors[0].get_info(assignment).end, None);
    assert_eq!(measure_growth(&mut cluster, 5), 20 * 200);
}

#[test]
fn ends_a_match_whose_ticks_exceed_the_size_of_a_record() {
    let mut cluster = Cluster::new(1);
    let assignment = start_appender(&mut cluster, false);
    cluster.run_blocks(90);
    let end = cluster.executors[0].get_info(assignment).end.unwrap();
    assert_eq!(end.reason, EndReason::ProgramFailed);
}

#[test]
fn serves_the_successor_of_a_rebalanced_delegation_that_no_other_executor_takes() {
    let mut fixture = Fixture::new();
    let request = Delegate { checkpoint_interval_ms: 60_000, ..create_delegate("m", 1) };
    let assignment = fixture.delegate_with(request);
    let mut writer = fixture.open_writer(assignment);
    fixture.apply(&mut writer, &encode_put(0, b"kept")).unwrap();
    fixture.added_events.push(LeaseEvent::MovesRequested { load_permille: 1000, max_count: 1 });
    fixture.run_blocks(4);
    let end = fixture.get_info(assignment).end.unwrap();
    let Continuation::Successor(successor) = end.continuation else { panic!("{end:?}") };
    let (_, opened) =
        fixture.open_channel(wire::Open { writer: None, ..create_open(successor) }).unwrap();
    assert_eq!(opened.snapshot.records.get_value(0), Some(&b"kept"[..]));
}
