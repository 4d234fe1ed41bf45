//! A slow timer keeps its schedule wherever its match goes, and a failed tick is reported.

use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::*;

use crate::cluster::Cluster;
use crate::programs::*;

const SLOW_PERIOD: Duration = Duration::from_secs(15);

fn start_slow_match(cluster: &mut Cluster, has_standby: bool) -> Assignment {
    let module = assemble_counter();
    let request = create_match("m", &module, Some(SLOW_PERIOD));
    start_match(cluster, &module, Delegate { has_standby, ..request })
}

fn count_ticks(cluster: &Cluster) -> u64 {
    let statuses = cluster.executors.iter().map(|it| it.engine.get_status(it.now));
    statuses.map(|status| status.counters.applied_ticks).sum()
}

/// Returns the end of the next block in which any executor applies a tick.
fn await_slow_tick(cluster: &mut Cluster) -> Time {
    let (count, deadline) = (count_ticks(cluster), cluster.executors[0].now + SLOW_PERIOD * 2);
    while count_ticks(cluster) == count {
        assert!(cluster.executors[0].now < deadline, "no tick ran in two periods");
        cluster.run_blocks(1);
    }
    cluster.executors[0].now
}

/// Checks that ticks 2 and 3 follow the first, which ran in the block that ended at `start`.
fn expect_schedule(cluster: &mut Cluster, start: Time) {
    for period_count in 1..=2 {
        let (time, expected) = (await_slow_tick(cluster), start + SLOW_PERIOD * period_count);
        assert!(time.max(expected) - time.min(expected) < BLOCK_TIME, "{:?}", time - start);
    }
    cluster.run_blocks(2);
    let value = cluster.executors[0].read_value("m/0").unwrap();
    assert_eq!([1, 3].map(|index| decode_field(&value, index)), [3, 3]);
}

#[test]
fn keeps_the_schedule_on_a_standby_that_was_attached_between_two_ticks() {
    let mut cluster = Cluster::new(3);
    let assignment = start_slow_match(&mut cluster, true);
    let start = await_slow_tick(&mut cluster);
    let standby = cluster.get_group(assignment).standby;
    cluster
        .kill_executor(cluster.executors.iter().position(|it| it.get_lease() == standby).unwrap());
    cluster.run_blocks(8);
    assert!(![None, standby].contains(&cluster.get_group(assignment).standby));
    cluster.kill_executor(0);
    expect_schedule(&mut cluster, start);
}

#[test]
fn keeps_the_schedule_on_a_standby_after_a_late_tick() {
    let mut cluster = Cluster::new(2);
    start_slow_match(&mut cluster, true);
    let start = await_slow_tick(&mut cluster);
    cluster.run_blocks(35);
    // The whole host pauses across the second tick, which then runs about 2 s late.
    cluster.executors.iter_mut().for_each(|executor| executor.is_paused = true);
    cluster.advance_time(Duration::from_secs(3));
    cluster.executors.iter_mut().for_each(|executor| executor.is_paused = false);
    await_slow_tick(&mut cluster);
    cluster.kill_executor(0);
    let elapsed = await_slow_tick(&mut cluster) - start;
    assert!(elapsed.abs_diff(SLOW_PERIOD * 2) < BLOCK_TIME, "{elapsed:?}");
}

#[test]
fn keeps_the_schedule_across_a_drain() {
    let mut cluster = Cluster::new(2);
    start_slow_match(&mut cluster, false);
    let start = await_slow_tick(&mut cluster);
    cluster.run_blocks(3);
    cluster.executors[0].engine.start_drain();
    expect_schedule(&mut cluster, start);
    assert!(cluster.executors[0].engine.is_drained());
}

#[test]
fn keeps_the_schedule_across_a_revert() {
    let mut cluster = Cluster::new(2);
    start_slow_match(&mut cluster, false);
    let start = await_slow_tick(&mut cluster);
    cluster.run_blocks(3);
    cluster.kill_executor(0);
    cluster.run_blocks(20);
    let resume = Body::Resume {
        delegations: vec![DelegationNumber(1)],
        placement: Placement::default(),
        program_change: Default::default(),
    };
    cluster.submit(resume);
    expect_schedule(&mut cluster, start);
}

#[test]
fn shows_the_error_of_ticks_in_the_delegation_until_one_is_applied() {
    // Ticks are rejected while record 0 is absent.
    let text = r#"(module (import "leasehold_v1" "reject" (func $reject (param i32 i32)))
        (memory (export "memory") 1) (data (i32.const 0) "no map")
        (func (export "leasehold_call_v1") (param $frame i32)
          (if (i32.eq (i32.load offset=52 (local.get $frame)) (i32.const -1))
            (then (call $reject (i32.const 0) (i32.const 6))))))"#;
    let (mut cluster, module) = (Cluster::new(1), wat::parse_str(text).unwrap());
    let assignment = start_match(&mut cluster, &module, create_match("m", &module, Some(PERIOD)));
    cluster.run_blocks(48);
    let fixture = &mut cluster.executors[0];
    let (info, counters) =
        (fixture.get_info(assignment), fixture.engine.get_status(fixture.now).counters);
    assert_eq!(info.program_error.unwrap(), "the program rejected the call: no map");
    assert_eq!((info.end, info.committed_sequence), (None, Sequence(0)));
    assert_eq!((counters.failed_ticks, counters.committed_checkpoints), (200, 1));

    let mut writer = fixture.open_writer(assignment);
    fixture.apply(&mut writer, &crate::client::encode_put(0, b"map")).unwrap();
    cluster.run_blocks(2);
    assert_eq!(cluster.executors[0].get_info(assignment).program_error, None);
}
