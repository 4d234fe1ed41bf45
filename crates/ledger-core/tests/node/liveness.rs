//! The expiry of leases by the connected clock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_consensus::Event;
use leasehold_ledger_core::View;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{LedgerRequest, ProbeKey, decode_value, encode_value};
use leasehold_protocol::{
    Body, Delegate, DelegationNumber, Demand, Height, LeaseId, NodeIndex, PrincipalId,
    UnreachableRevoke,
};

use crate::fixture::*;

const TTL: Duration = Duration::from_secs(6);
const MAX_LOCKED_TIME: Duration = Duration::from_secs(15);
/// The leader needs this long from a publication to the next seal.
const BUILD_MS: u64 = 130;

type GossipFields = (u64, u8, Height, Vec<(LeaseId, u8)>);

fn start_peer(index: NodeIndex) -> Arc<View> {
    let mut peer = Node::start_voter(index);
    peer.deliver_event(Event::Recovered);
    peer.win_election();
    peer.get_view()
}

/// Returns the leader of five connected voters, and a lease that has just been renewed.
pub fn start_cluster() -> (Node, LeaseId) {
    let mut node = Node::start_leading();
    node.peers = (1..5).map(start_peer).collect();
    let lease = node.register_lease();
    for _ in 0..8 {
        node.send_renewal(lease);
        node.run_block();
    }
    (node, lease)
}

pub fn run_for(node: &mut Node, duration_ms: u64) {
    node.advance_to(node.now + Duration::from_millis(duration_ms));
}

/// Runs one block, whose commit follows `delay_commit`. Returns whether `lease` is still live.
pub fn run_delayed_block(
    node: &mut Node,
    lease: LeaseId,
    delay_commit: impl FnOnce(&mut Node),
) -> bool {
    node.seal_block();
    delay_commit(node);
    node.commit_log();
    !node.get_view().state.has_lease_ended(lease)
}

fn run_slow_block(node: &mut Node, lease: LeaseId, commit_ms: u64) -> bool {
    run_delayed_block(node, lease, |node| run_for(node, commit_ms))
}

pub fn identify_lease(node: &mut Node, principal: usize, lease: LeaseId) -> ProbeKey {
    let probe_key = ProbeKey::derive(&get_key(principal), CHAIN_ID, lease, 0);
    let proof = create_proof(principal);
    node.send_request(
        principal,
        LedgerRequest::IdentifyLease { lease, proof, probe_key, echo_number: 7 },
    );
    node.take_responses(principal);
    probe_key
}

fn get_clock(node: &Node) -> Duration {
    node.get_view().liveness.lock_monitor().get_clock()
}

fn set_false_suspicion(node: &Node, lease: LeaseId) {
    node.get_view().liveness.lock_monitor().inject_false_suspicion(Some(lease));
}

/// Returns the time from the last commit's transmission to the self-fence that it has set.
fn compute_fence_delay(node: &Node, lease: LeaseId) -> Duration {
    let view = node.get_view();
    let info = &view.state.find_lease(lease).unwrap().info;
    // 390 ms per block, on a clock that runs 2% slower than the leader's.
    Duration::from_millis(398 * info.expiry_height.count_since(info.renewal_height))
}

/// The executor sends a renewal just after a seal, which is the worst moment, and dies.
fn assert_expiry_in_time(commit_times_ms: &[u64]) {
    let (mut node, lease) = start_cluster();
    let mut commit_times = commit_times_ms.iter().copied().cycle();
    node.seal_block();
    let send_time = node.now;
    node.send_renewal(lease);
    run_for(&mut node, commit_times.next().unwrap());
    node.commit_log();
    assert!(run_slow_block(&mut node, lease, commit_times.next().unwrap()));
    let (fence_delay, mut seal_time) = (compute_fence_delay(&node, lease), node.now);
    while run_delayed_block(&mut node, lease, |node| {
        seal_time = node.now;
        run_for(node, commit_times.next().unwrap());
    }) {}
    let (seal_delay, delay) = (seal_time - send_time, node.now - send_time);
    assert!(seal_delay > fence_delay, "it precedes the fence: {seal_delay:?}");
    assert!(delay <= MAX_LOCKED_TIME, "{delay:?} with commits of {commit_times_ms:?} ms");
}

#[test]
fn expires_a_silent_lease_within_15_s_with_blocks_of_up_to_4500_ms() {
    (0..=4500 - BUILD_MS).step_by(50).for_each(|commit_ms| assert_expiry_in_time(&[commit_ms]));
}

#[test]
fn expires_a_silent_lease_within_15_s_with_uneven_blocks() {
    for slow_ms in (1000..=4500 - BUILD_MS).step_by(250) {
        for pattern in
            [&[slow_ms, 0][..], &[0, slow_ms], &[0, 0, slow_ms], &[slow_ms, 900, slow_ms]]
        {
            assert_expiry_in_time(pattern);
        }
    }
}

#[test]
fn counts_the_time_of_elections_toward_an_expiry() {
    for commit_ms in [0].into_iter().chain((500..=1500).step_by(50)) {
        let (mut node, lease) = start_cluster();
        let start_time = node.now;
        while run_slow_block(&mut node, lease, commit_ms) {
            node.deliver_event(Event::Following { leader: None });
            run_for(&mut node, 2000);
            node.win_election();
        }
        let delay = node.now - start_time;
        let max_delay = TTL + Duration::from_millis(3000 + 2 * commit_ms);
        assert!((TTL..max_delay).contains(&delay), "{delay:?} with commits of {commit_ms} ms");
    }
}

#[test]
fn new_leader_expires_a_silent_lease_after_one_ttl_of_slow_blocks() {
    for commit_ms in (500..=1500).step_by(50) {
        let (mut node, lease) = start_cluster();
        for _ in 0..8 {
            node.send_renewal(lease);
            assert!(run_slow_block(&mut node, lease, commit_ms));
            node.send_request(EXECUTOR, LedgerRequest::Demand(Demand::default()));
        }
        node.win_election();
        let start_time = node.now;
        while run_slow_block(&mut node, lease, commit_ms) {}
        let (delay, block_time) = (node.now - start_time, Duration::from_millis(commit_ms + 150));
        assert!(
            delay > TTL && delay <= TTL + BLOCK_TIME + 2 * block_time,
            "{delay:?} with commits of {commit_ms} ms"
        );
    }
}

/// Returns the number of blocks that a silent lease survives, if `delay_commit` runs in each.
fn count_blocks_to_expiry(delay_commit: impl Fn(&mut Node)) -> usize {
    let (mut node, lease) = start_cluster();
    (0..).take_while(|_| run_delayed_block(&mut node, lease, &delay_commit)).count()
}

#[test]
fn a_pause_of_all_voters_in_every_block_expires_no_lease_before_its_height() {
    for pause in [2, 60].map(Duration::from_secs) {
        let block_count = count_blocks_to_expiry(|node| node.now += pause);
        assert_eq!(block_count, count_blocks_to_expiry(|_| {}), "pauses of {pause:?}");
    }
}

#[test]
fn a_pause_of_the_leader_in_every_block_expires_no_lease_before_its_height() {
    let block_count = count_blocks_to_expiry(|node| {
        node.run_monitors(&node.peers.clone(), node.now + Duration::from_secs(2));
    });
    assert_eq!(block_count, count_blocks_to_expiry(|_| {}));
}

#[test]
fn counts_the_time_in_which_the_leader_waits_or_executes() {
    let count_with_waits = count_blocks_to_expiry(|node| run_for(node, 2000));
    let (mut node, lease) = start_cluster();
    // While the sequencer executes an open block, its timers are late and the monitors run.
    let execute_block = |_: &usize| {
        node.open_block();
        run_for(&mut node, 2000);
        run_slow_block(&mut node, lease, 0)
    };
    // An execution precedes its block's seal, and a wait follows it.
    assert_eq!((0..).take_while(execute_block).count() + 1, count_with_waits);
    assert!(count_with_waits <= 4, "the lease lasted {count_with_waits} blocks");
}

#[test]
fn keeps_a_lease_whose_executor_only_asks_for_the_status_at_any_block_time() {
    for (principal, commit_s) in [(EXECUTOR, 1), (EXECUTOR, 3), (EXECUTOR, 60), (BOB, 3)] {
        let (mut node, lease) = start_cluster();
        identify_lease(&mut node, principal, lease);
        let request_statuses = |node: &mut Node| {
            for _ in 0..commit_s {
                node.send_request(principal, LedgerRequest::Status { id: 1 });
                run_for(node, 1000);
            }
        };
        let is_live = (0..12).all(|_| run_delayed_block(&mut node, lease, request_statuses));
        assert_eq!(is_live, principal == EXECUTOR, "principal {principal}, {commit_s} s");
    }
}

#[test]
fn keeps_a_lease_whose_executor_reports_its_demand_within_each_ttl() {
    let (mut node, lease) = start_cluster();
    for index in 0..12 {
        if index % 2 == 0 {
            node.send_request(EXECUTOR, LedgerRequest::Demand(Demand::default()));
        }
        assert!(run_slow_block(&mut node, lease, 2500));
    }
}

fn partition_voters(node: &mut Node, is_link_open: fn(NodeIndex, NodeIndex) -> bool) {
    node.is_link_open = is_link_open;
    run_for(node, 60_000);
    node.is_link_open = |_, _| true;
}

const OUTAGES: [fn(&mut Node); 3] = [
    |node| node.now += Duration::from_secs(60),
    |node| partition_voters(node, |from, to| from / 2 == to / 2),
    |node| partition_voters(node, |_, to| to == 1),
];

#[test]
fn counts_no_pause_or_partition_toward_an_expiry() {
    let count_live_blocks = |delay_commit: fn(&mut Node), has_elections: bool| {
        let (mut node, lease) = start_cluster();
        let run_block = |&index: &usize| {
            let is_live = run_delayed_block(&mut node, lease, |node| {
                if index < 3 {
                    delay_commit(node)
                }
            });
            if has_elections && index < 3 {
                node.win_election();
            }
            is_live
        };
        (0..).take_while(run_block).count()
    };
    let expected_count = count_live_blocks(|_| {}, false);
    for (index, outage) in OUTAGES.into_iter().enumerate() {
        for has_elections in [false, true] {
            // The clock runs for 400 ms after the start of each partition.
            let slack_blocks = if index == 0 { 0 } else { 2 };
            let count = count_live_blocks(outage, has_elections);
            assert!(
                count + slack_blocks >= expected_count,
                "outage {index}: {count} of {expected_count} blocks"
            );
        }
    }
}

/// No voter can tell the start of a partition from a few lost messages, so the clock counts that.
#[test]
fn an_outage_in_every_block_counts_400_ms_at_most_and_expires_no_lease_with_a_contact() {
    for (index, outage) in OUTAGES.into_iter().enumerate() {
        let (mut node, lease) = start_cluster();
        for block_index in 0..40 {
            // Far less often than a healthy executor's renewals and reports of its demand.
            if block_index % 6 == 0 {
                node.send_renewal(lease);
            }
            let is_live = run_delayed_block(&mut node, lease, |node| {
                let get_max_clock = |node: &Node| {
                    let clocks =
                        node.peers.iter().map(|peer| peer.liveness.lock_monitor().get_clock());
                    clocks.fold(get_clock(node), Duration::max)
                };
                let clock = get_max_clock(node);
                outage(node);
                let counted_time = get_max_clock(node) - clock;
                assert!(counted_time <= BLOCK_TIME, "outage {index}: {counted_time:?}");
            });
            assert!(is_live, "outage {index}, block {block_index}");
        }
    }
}

#[test]
fn counts_no_voter_that_is_recovering() {
    let (mut node, _) = start_cluster();
    node.peers = vec![start_peer(1), Node::start_voter(2).get_view()];
    run_for(&mut node, 1000);
    let clock = get_clock(&node);
    run_for(&mut node, 10_000);
    assert_eq!(get_clock(&node), clock);
}

#[test]
fn gives_executors_time_to_answer_after_the_clock_has_jumped() {
    let (mut node, lease) = start_cluster();
    node.is_link_open = |from, to| from != 0 && to != 0;
    run_for(&mut node, 20_000);
    node.is_link_open = |_, _| true;
    run_for(&mut node, 200);
    assert!(get_clock(&node) > Duration::from_secs(20));
    let live_count = (0..).take_while(|_| run_slow_block(&mut node, lease, 0)).count();
    assert!((4..=6).contains(&live_count), "{live_count} blocks");
}

#[test]
fn keeps_the_silence_of_a_lease_across_restarts_of_the_other_voters() {
    let (mut node, lease) = start_cluster();
    let start_time = node.now;
    for index in 1..5 {
        let mut peer = Node::start_voter(index);
        peer.deliver_event(Event::Recovered);
        peer.win_election();
        assert_eq!(peer.register_lease(), lease);
        node.peers[usize::from(index) - 1] = peer.get_view();
        run_for(&mut node, 1500);
    }
    while run_slow_block(&mut node, lease, 0) {}
    assert!(node.now - start_time < TTL + Duration::from_secs(1), "{:?}", node.now - start_time);
}

/// Returns voter 0 after a restart of all five, with a chain that has the same lease, renewed at `height`.
fn restart_cluster(records: &BTreeMap<NodeIndex, Bytes>, height: Height) -> Node {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    while node.get_view().get_height() < height {
        node.send_renewal(lease);
        node.run_block();
    }
    node.peers = (1..5).map(start_peer).collect();
    for view in node.peers.iter().chain([&node.get_view()]) {
        view.liveness.lock_monitor().restore_record(node.now, &records[&view.node]);
    }
    node.win_election();
    node
}

/// Bug 311.
#[test]
fn keeps_the_silence_and_the_self_fence_of_a_lease_across_a_restart_of_all_voters() {
    let (mut node, lease) = start_cluster();
    run_for(&mut node, 4000);
    let mut node = restart_cluster(&node.liveness_records, node.get_view().get_height());
    let start_time = node.now;
    while run_slow_block(&mut node, lease, 0) {}
    let delay_ms = (node.now - start_time).as_millis();
    assert!((2000..3000).contains(&delay_ms), "{delay_ms} ms");
}

#[test]
fn writes_no_record_in_the_steady_state_and_takes_no_silence_from_an_old_one() {
    let (mut node, lease) = start_cluster();
    let old_record = node.liveness_records[&1].clone();
    let run_renewed_blocks = |node: &mut Node| {
        for _ in 0..40 {
            node.send_renewal(lease);
            node.run_block();
        }
    };
    run_renewed_blocks(&mut node);
    let mut records = std::mem::take(&mut node.liveness_records);
    run_renewed_blocks(&mut node);
    assert!(node.liveness_records.is_empty());
    records.extend([(0, old_record.clone()), (1, old_record)]);
    let mut node = restart_cluster(&records, Height(9));
    assert!((0..5).all(|_| run_slow_block(&mut node, lease, 1000)));
}

#[test]
fn applies_a_renewal_that_arrives_just_before_a_timed_expiry() {
    let (mut node, lease) = start_cluster();
    assert!(run_slow_block(&mut node, lease, 10_000));
    node.open_block();
    node.send_renewal(lease);
    assert!((0..4).all(|_| run_slow_block(&mut node, lease, 1100)));
}

#[test]
fn a_false_suspicion_expires_no_lease_before_its_self_fence() {
    for (has_election, commit_ms) in [(false, 0), (false, 1100), (true, 0), (true, 1100)] {
        let (mut node, lease) = start_cluster();
        // The previous renewal has elapsed, and the next one is only in the open block.
        assert!(run_slow_block(&mut node, lease, 10_000));
        set_false_suspicion(&node, lease);
        let send_time = node.now;
        node.send_renewal(lease);
        assert!(run_slow_block(&mut node, lease, commit_ms));
        let fence_delay = compute_fence_delay(&node, lease);
        if has_election {
            node.win_election();
        }
        while run_slow_block(&mut node, lease, commit_ms) {}
        let seal_delay = node.now - send_time - Duration::from_millis(commit_ms);
        assert!(
            seal_delay > fence_delay,
            "{seal_delay:?}, election: {has_election}, {commit_ms} ms"
        );
    }
}

/// Returns the blocks and the time from the revoke's publication to the seal of its revert, which
/// the lease outlives.
fn measure_revoke(revokers: &[usize], delay_commit: fn(&mut Node)) -> (usize, Duration) {
    let (mut node, lease) = start_cluster();
    let (number, owner) = (DelegationNumber(1), PrincipalId(ALICE as u32));
    node.submit_body(ALICE, create_delegate("match"));
    node.run_block();
    for &principal in revokers {
        let revoke =
            UnreachableRevoke { lease, owner, height: node.get_view().get_height(), numbers: None };
        let body = if principal == EXECUTOR {
            Body::RevokeUnreachable(revoke)
        } else {
            Body::Revoke(vec![number])
        };
        node.submit_body(principal, body);
        node.run_block();
    }
    assert!(node.get_view().state.is_revoked(number));
    let (start_time, mut seal_time, mut block_count) = (node.now, node.now, 0);
    while node.get_view().state.is_active(number) {
        node.send_renewal(lease);
        block_count += 1;
        assert!(run_delayed_block(&mut node, lease, |node| {
            seal_time = node.now;
            delay_commit(node);
        }));
    }
    (block_count, seal_time - start_time)
}

#[test]
fn new_leader_gives_an_owners_revoke_three_more_seconds() {
    let run_election = |node: &mut Node| {
        if node.get_view().state.find_revoke(DelegationNumber(1)).unwrap().height
            == node.get_view().get_height()
        {
            node.commit_log();
            node.deliver_event(Event::Following { leader: None });
            run_for(node, 6000);
            node.win_election();
        }
    };
    assert_eq!(measure_revoke(&[EXECUTOR], run_election).0, 2);
    let (block_count, delay) = measure_revoke(&[ALICE], run_election);
    assert!(block_count >= 9 && delay < Duration::from_secs(11), "{block_count} blocks, {delay:?}");
}

#[test]
fn ends_a_revoke_by_time_and_counts_no_outage() {
    for revokers in [&[EXECUTOR][..], &[ALICE], &[EXECUTOR, ALICE]] {
        let (_, delay) = measure_revoke(revokers, |node| run_for(node, 2000));
        // The first revoke arrived one block before each revoker's was published.
        let age = delay + BLOCK_TIME * revokers.len() as u32;
        assert!(age >= TTL && delay < TTL + Duration::from_millis(2300), "{delay:?}");
    }
    assert_eq!(measure_revoke(&[ALICE], |_| {}).0, 15);
    assert_eq!(measure_revoke(&[ALICE], |node| node.now += Duration::from_secs(60)).0, 15);
    assert_eq!(measure_revoke(&[EXECUTOR], |_| {}).0, 15);
    assert_eq!(measure_revoke(&[EXECUTOR], |node| node.now += Duration::from_secs(60)).0, 15);
}

/// Returns the times from an owner's revoke, which just misses a block, to the seal and to the
/// publication of its revert. The executor renews its lease, and never shows that it has seen the revoke.
fn measure_slow_revoke(commit_times_ms: &[u64], has_standby: bool) -> [Duration; 2] {
    let (mut node, lease) = start_cluster();
    let (number, mut commit_times) = (DelegationNumber(1), commit_times_ms.iter().copied().cycle());
    let Body::Delegate(request) = create_delegate("match") else { unreachable!() };
    node.submit_body(ALICE, Body::Delegate(Delegate { has_standby, ..request }));
    node.seal_block();
    node.submit_body(ALICE, Body::Revoke(vec![number]));
    let (request_time, mut seal_time) = (node.now, node.now);
    run_for(&mut node, commit_times.next().unwrap());
    node.commit_log();
    while node.get_view().state.is_active(number) {
        node.send_renewal(lease);
        assert!(run_delayed_block(&mut node, lease, |node| {
            seal_time = node.now;
            run_for(node, commit_times.next().unwrap());
        }));
    }
    [seal_time, node.now].map(|time| time - request_time)
}

/// Bugs 61 and 342. The self-fence of an executor that has missed the revoke ends within that TTL.
#[test]
fn ends_a_revoke_between_a_ttl_and_15_s_after_its_arrival_with_blocks_of_up_to_4500_ms() {
    for slow_ms in (500..=4500).step_by(250).map(|block_ms| block_ms - BUILD_MS) {
        let max_ms = 4500 - BUILD_MS;
        for pattern in
            [&[slow_ms][..], &[slow_ms, 0], &[0, 0, slow_ms], &[slow_ms, 1000, max_ms, max_ms]]
        {
            let [seal_delay, delay] = measure_slow_revoke(pattern, false);
            assert!(
                seal_delay >= TTL,
                "sealed after {seal_delay:?} with commits of {pattern:?} ms"
            );
            assert!(delay <= MAX_LOCKED_TIME, "{delay:?} with commits of {pattern:?} ms");
        }
    }
}

/// Bug 371.
#[test]
fn extends_the_revoke_of_a_delegation_with_a_standby_as_far_as_15_s_allow() {
    let [seal_delay, _] = measure_slow_revoke(&[0], true);
    assert!(seal_delay >= TTL + 8 * BLOCK_TIME, "sealed after {seal_delay:?}");
    for slow_ms in (500..=4500).step_by(250).map(|block_ms| block_ms - BUILD_MS) {
        let mut one_slow_block = vec![0; 30];
        one_slow_block[slow_ms as usize / 250 + 6] = 4500 - BUILD_MS;
        for pattern in [&[slow_ms][..], &[slow_ms, 0], &[0, 0, slow_ms], &one_slow_block] {
            let [seal_delay, delay] = measure_slow_revoke(pattern, true);
            assert!(
                seal_delay >= TTL && delay <= MAX_LOCKED_TIME,
                "sealed after {seal_delay:?}, published after {delay:?} with commits of {pattern:?} ms"
            );
        }
    }
}

/// An expected failure. The extension begins while blocks are prompt.
#[test]
#[should_panic(expected = "bug 61")]
fn ends_an_extended_revoke_within_15_s_although_blocks_slow_down() {
    let [_, delay] = measure_slow_revoke(&[&[0; 22][..], &[4000; 2]].concat(), true);
    assert!(delay <= MAX_LOCKED_TIME, "bug 61: {delay:?}");
}

/// The only executor is silent, so no other takes the delegation.
#[test]
fn ends_a_reservation_within_15_s_with_blocks_of_up_to_4500_ms() {
    for commit_ms in (500..=4500).step_by(250).map(|block_ms| block_ms - BUILD_MS) {
        let (mut node, lease) = start_cluster();
        let Body::Delegate(request) = create_delegate("match") else { unreachable!() };
        node.submit_body(ALICE, Body::Delegate(Delegate { reassigns: true, ..request }));
        node.send_renewal(lease);
        let start_time = node.now;
        let is_locked = |node: &Node| {
            let view = node.get_view();
            let row = view.state.find_delegation(DelegationNumber(1));
            row.is_none_or(|row| row.is_active() || row.reserved_until.is_some())
        };
        while is_locked(&node) {
            run_slow_block(&mut node, lease, commit_ms);
        }
        let delay = node.now - start_time;
        assert!(delay <= MAX_LOCKED_TIME, "{delay:?} with commits of {commit_ms} ms");
    }
}

/// Bug 342.
#[test]
fn repeated_elections_do_not_extend_an_owners_revoke_beyond_15_s() {
    let (_, delay) = measure_revoke(&[ALICE], |node| {
        node.commit_log();
        node.deliver_event(Event::Following { leader: None });
        run_for(node, 1200);
        node.win_election();
    });
    // Two such blocks can precede the revoke's publication.
    assert!((TTL..MAX_LOCKED_TIME - Duration::from_millis(3200)).contains(&delay), "{delay:?}");
}

#[test]
fn gossips_the_contacts_of_1200_leases_within_a_second_in_small_messages() {
    let (mut node, _) = start_cluster();
    let (view, mut leases) = (node.get_view(), BTreeSet::new());
    let mut monitor = view.liveness.lock_monitor();
    let ids: Vec<_> = (1_000_000..1_001_200).map(LeaseId).collect();
    let contact_ages: Vec<_> = ids.iter().map(|&lease| (lease, 0)).collect();
    let gossip: GossipFields = (0, 0, Height::ZERO, contact_ages);
    monitor.handle_gossip(node.now, 1, &encode_value(&gossip));
    for _ in 0..10 {
        node.now += Duration::from_millis(100);
        let gossip = monitor.handle_timeout(node.now, &view).gossip.unwrap();
        assert!(gossip.len() <= 576, "{} bytes", gossip.len());
        let (.., contact_ages) = decode_value::<GossipFields>(&gossip).unwrap();
        leases.extend(contact_ages.into_iter().map(|(lease, _)| lease));
    }
    assert!(ids.iter().all(|lease| leases.contains(lease)), "{} leases", leases.len());
}
