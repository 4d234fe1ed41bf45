//! Which executor becomes a group's standby, and which stays one.

use std::time::Duration;

use leasehold_executor::engine::EngineConfig;
use leasehold_protocol::wire::{ExecutorRequest, FenceCondition, Open};
use leasehold_protocol::*;

use crate::client::*;
use crate::cluster::Cluster;
use crate::fixture::*;
use crate::standby::PRIMARY;

fn find_standby(cluster: &Cluster, assignment: Assignment) -> Option<usize> {
    cluster.get_group(assignment).standby.map(|lease| cluster.find_executor(lease))
}

fn delegate_to(cluster: &mut Cluster, name: &str, executor: usize) -> Assignment {
    let placement = Placement {
        executor: Some(format!("executor-{}", executor + 1)),
        allows_remote_standby: true,
        ..Placement::default()
    };
    let delegate = Delegate { has_standby: true, placement, ..create_delegate(name, 1) };
    match cluster.submit(Body::Delegate(delegate)) {
        Effect::Delegated { assignment, .. } => assignment,
        effect => panic!("expected Delegated, not {effect:?}"),
    }
}

#[test]
fn relocates_a_standby_when_another_zone_or_host_or_its_own_region_returns() {
    let configurations: [fn(usize, &mut EngineConfig); 3] = [
        |index, config| {
            config.address = format!("host-{index}:{}", index + 1);
            config.zone = Some(format!("zone-{}", index / 2));
        },
        |index, config| config.address = format!("host-{}:{}", index / 2, index + 1),
        |index, config| config.region = Some(["eu", "us", "eu"][index].to_owned()),
    ];
    for configure in configurations {
        let mut cluster = Cluster::with_configs(3, configure);
        cluster.blocked_links.insert((PRIMARY, 2));
        let assignment = delegate_to(&mut cluster, "m", PRIMARY);
        cluster.run_blocks(7);
        assert_eq!(find_standby(&cluster, assignment), Some(1));
        cluster.blocked_links.clear();
        for _ in 0..40 {
            cluster.run_blocks(1);
            assert!(find_standby(&cluster, assignment).is_some());
        }
        assert_eq!(find_standby(&cluster, assignment), Some(2));
    }
}

#[test]
fn keeps_the_replicas_that_fit_when_another_exceeds_the_capacity() {
    let mut cluster = Cluster::with_configs(3, |index, config| {
        if index == 2 {
            (config.address, config.capacity_bytes) = ("other-host:3".to_owned(), 10_000);
        }
    });
    let [small, large] = [("m", 0), ("n", 1)].map(|it| delegate_to(&mut cluster, it.0, it.1));
    cluster.run_blocks(2);
    let group = cluster.get_group(small);
    assert_eq!([small, large].map(|it| find_standby(&cluster, it)), [Some(2); 2]);
    for (executor, assignment, length) in [(0, small, 10), (1, large, 20_000)] {
        let mut writer = cluster.open_channel(executor, create_open(assignment)).unwrap().0;
        cluster.apply_put(executor, &mut writer, &vec![1; length]);
    }
    cluster.run_blocks(60);
    assert_eq!((cluster.get_group(small), find_standby(&cluster, large)), (group, Some(0)));
}

#[test]
fn attaches_a_standby_whose_connection_takes_longer_than_the_first_timeout() {
    let mut cluster = Cluster::new(2);
    cluster.connect_delay = Duration::from_millis(2500);
    let assignment = cluster.delegate("m");
    cluster.run_blocks(30);
    assert_eq!(find_standby(&cluster, assignment), Some(1));
}

#[test]
fn attaches_and_keeps_a_standby_at_a_round_trip_beyond_the_silence_timeout() {
    for round_trip_ms in [260, 320, 500, 900, 1500] {
        let mut cluster = Cluster::new(2);
        // A standby whose periods already run repeats its first acknowledgement a moment later.
        delegate_to(&mut cluster, "resident", 1);
        cluster.run_blocks(2);
        cluster.advance_time(Duration::from_millis(5));
        cluster.stream_delay = Duration::from_millis(round_trip_ms / 2);
        let assignment = cluster.delegate("m");
        cluster.run_blocks(40);
        let group = cluster.get_group(assignment);
        assert_eq!(find_standby(&cluster, assignment), Some(1), "at {round_trip_ms} ms");
        cluster.run_blocks(40);
        assert_eq!(cluster.get_group(assignment), group, "at {round_trip_ms} ms");
    }
}

/// Bug 562. TCP, TLS and `Hello` take a round trip each, and TCP can then stall for over 1 s.
#[test]
fn attaches_and_keeps_a_distant_standby_whose_handshakes_and_stalls_take_round_trips() {
    for round_trip in [900, 1200, 1900].map(Duration::from_millis) {
        let mut cluster = Cluster::new(2);
        (cluster.stream_delay, cluster.connect_delay) = (round_trip / 2, 3 * round_trip);
        let assignment = cluster.delegate("m");
        cluster.run_blocks(100);
        let group = cluster.get_group(assignment);
        assert_eq!(find_standby(&cluster, assignment), Some(1), "at {round_trip:?}");
        cluster.stream_delay += Duration::from_millis(1200);
        cluster.advance_time(Duration::from_millis(50));
        cluster.stream_delay = round_trip / 2;
        cluster.run_blocks(20);
        assert_eq!(cluster.get_group(assignment), group, "at {round_trip:?}");
    }
}

/// Returns the executor on which the delegation or its successor continues.
fn drain_primary(cluster: &mut Cluster, assignment: Assignment) -> usize {
    cluster.executors[PRIMARY].engine.start_drain();
    cluster.run_blocks(20);
    let query = Query::DelegationByOrigin(assignment.origin);
    let Ok(Answer::Delegations(infos)) = cluster.executors[0].state.answer_query(&query) else {
        panic!("expected Delegations")
    };
    let info = infos[0].as_ref().unwrap();
    assert_eq!(info.end, None);
    cluster.find_executor(info.assignment.lease)
}

#[test]
fn drains_past_a_standby_that_is_full() {
    let mut cluster = Cluster::with_configs(3, |index, config| {
        config.capacity = if index == 1 { 1 } else { 100 };
    });
    let assignment = delegate_to(&mut cluster, "m", PRIMARY);
    cluster.run_blocks(2);
    delegate_to(&mut cluster, "resident", 1);
    assert_eq!(find_standby(&cluster, assignment), Some(1));
    assert_eq!(drain_primary(&mut cluster, assignment), 2);
    assert_eq!(cluster.executors[0].get_info(assignment).end, None);
}

#[test]
fn drains_past_a_cordoned_standby_that_is_alone_in_the_region() {
    let mut cluster = Cluster::with_configs(3, |index, config| {
        config.region = Some(["eu", "eu", "us"][index].to_owned());
    });
    let assignment = delegate_to(&mut cluster, "m", PRIMARY);
    cluster.run_blocks(2);
    cluster.submit(Body::Cordon { executor: "executor-2".to_owned(), is_cordoned: true });
    assert_eq!(find_standby(&cluster, assignment), Some(1));
    assert_eq!(drain_primary(&mut cluster, assignment), 2);
}

/// Returns a delegation with an interval of 30 s, whose transaction of `value` is 22 s old.
fn start_uncommitted_match(value: &[u8]) -> (Cluster, Assignment) {
    let mut cluster = Cluster::new(2);
    let placement = Placement { executor: Some("executor-1".to_owned()), ..Placement::default() };
    let request = Delegate { has_standby: true, placement, ..create_delegate("m", 1) };
    let body = Body::Delegate(Delegate { checkpoint_interval_ms: 30_000, ..request });
    let Effect::Delegated { assignment, .. } = cluster.submit(body) else { panic!() };
    cluster.run_blocks(2);
    let mut writer = cluster.open_channel(PRIMARY, create_open(assignment)).unwrap().0;
    cluster.apply_put(PRIMARY, &mut writer, value);
    cluster.run_blocks(55);
    (cluster, assignment)
}

#[test]
fn continues_the_checkpoint_interval_across_a_fence_and_a_switch() {
    let value = crate::checkpoints::create_value(0, 2000);
    let (mut cluster, assignment) = start_uncommitted_match(&value);
    let open = Open { writer: Some(create_claim(2, 1)), ..create_open(assignment) };
    let fence = FenceCondition { needs_vacancy: false, holder_tag: 1 };
    let request = ExecutorRequest::from_open(open.into(), fence);
    cluster.executors[PRIMARY].send_on_new_connection(request);
    cluster.run_blocks(2);
    let info = cluster.executors[PRIMARY].get_info(assignment);
    assert_eq!((info.committed_sequence, info.slots[0].rank.epoch), (Sequence(0), 1));
    assert_eq!(drain_primary(&mut cluster, assignment), 1);
    assert_eq!(cluster.read_value(), Some(value));
}

#[test]
fn continues_the_checkpoint_interval_across_a_switch() {
    let (mut cluster, assignment) = start_uncommitted_match(b"due");
    assert_eq!(drain_primary(&mut cluster, assignment), 1);
    assert_eq!(cluster.read_value().unwrap(), b"due");
}

#[test]
fn keeps_the_age_of_inherited_transactions_under_overload() {
    const STANDBY: usize = 1;
    let mut cluster = Cluster::new(2);
    let assignments = [PRIMARY, STANDBY]
        .map(|executor| delegate_to(&mut cluster, &format!("m{executor}"), executor));
    cluster.run_blocks(2);
    let credit = cluster.executors[STANDBY].credit;
    let _writers = [PRIMARY, STANDBY].map(|executor| {
        cluster.executors[executor].credit = 0;
        let open = create_open(assignments[executor]);
        let mut writer = cluster.open_channel(executor, open).unwrap().0;
        cluster.apply_put(executor, &mut writer, b"old");
        writer
    });
    // A round of checkpoints takes 16 s, and reaches only the standby's own delegation.
    cluster.run_blocks(40);
    cluster.executors[STANDBY].credit = credit;
    cluster.run_blocks(2);
    cluster.executors[STANDBY].credit = 0;
    assert_eq!(cluster.executors[STANDBY].demand.backlogs.small.periodic, []);

    cluster.kill_executor(PRIMARY);
    cluster.run_blocks(4);
    let buckets = &cluster.executors[STANDBY].demand.backlogs.small.periodic;
    assert!(buckets[0].weighted_age_ms >= 16_000, "{buckets:?}");
}

/// An expected failure. A standby that has committed nothing does not know the length of a round.
#[test]
#[should_panic(expected = "bug 377")]
fn keeps_the_age_of_inherited_transactions_on_an_executor_without_delegations() {
    let mut cluster = Cluster::new(2);
    let assignment = delegate_to(&mut cluster, "m", PRIMARY);
    cluster.run_blocks(2);
    cluster.executors.iter_mut().for_each(|executor| executor.credit = 0);
    let mut writer = cluster.open_channel(PRIMARY, create_open(assignment)).unwrap().0;
    cluster.apply_put(PRIMARY, &mut writer, b"old");
    cluster.run_blocks(40);
    cluster.kill_executor(PRIMARY);
    cluster.run_blocks(4);
    let age_ms = cluster.executors[1].demand.backlogs.small.periodic[0].weighted_age_ms;
    assert!(age_ms >= 16_000, "bug 377: the weighted age is {age_ms} ms");
}
