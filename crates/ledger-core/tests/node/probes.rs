//! A voter's probes, and the echoes that it accepts.

use std::net::SocketAddr;
use std::time::Duration;

use leasehold_protocol::LeaseId;
use leasehold_protocol::wire::{Echo, Probe, ProbeKey, decode_datagram};

use crate::fixture::*;
use crate::liveness::{identify_lease, run_delayed_block, run_for, start_cluster};

fn get_address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn deliver_datagram(node: &Node, port: u16, datagram: &[u8]) -> bool {
    node.get_view().liveness.lock_monitor().handle_datagram(get_address(port), datagram)
}

fn encode_echo(key: ProbeKey, lease: LeaseId, number: u64, clock_ms: Option<u64>) -> Vec<u8> {
    key.encode_datagram(&Echo { lease, number, clock_ms })
}

/// Returns each probe with its destination port.
fn take_probes(node: &mut Node, key: ProbeKey) -> Vec<(u16, Probe)> {
    let decode_probe = |(address, datagram): (SocketAddr, Vec<u8>)| {
        (address.port(), decode_datagram(&datagram, |_| Some(key)).unwrap())
    };
    node.probes.drain(..).map(decode_probe).collect()
}

#[test]
fn keeps_a_lease_during_slow_blocks_only_for_echoes_of_the_current_clock() {
    let select_clocks: [fn(u64) -> Option<u64>; 3] = [Some, |_| Some(0), |_| None];
    for (index, select_clock) in select_clocks.into_iter().enumerate() {
        let (mut node, lease) = start_cluster();
        let (key, mut number) = (identify_lease(&mut node, EXECUTOR, lease), 8);
        assert!(deliver_datagram(&node, 1, &encode_echo(key, lease, number, None)));
        let mut echo_probes = |node: &mut Node| {
            for _ in 0..4 {
                run_for(node, 1000);
                for (_, probe) in take_probes(node, key) {
                    number += 1;
                    let echo = encode_echo(key, lease, number, select_clock(probe.clock_ms));
                    assert!(deliver_datagram(node, 1, &echo));
                }
            }
        };
        let is_live = (0..10).all(|_| run_delayed_block(&mut node, lease, &mut echo_probes));
        assert_eq!(is_live, index == 0, "clock {index}");
    }
}

#[test]
fn sends_three_probes_per_echo_and_none_for_a_replayed_or_forged_one() {
    let (mut node, lease) = start_cluster();
    let key = identify_lease(&mut node, EXECUTOR, lease);
    let forged_key = identify_lease(&mut node, BOB, lease);
    let echo = encode_echo(key, lease, 8, None);
    assert!(!deliver_datagram(&node, 2, &encode_echo(key, lease, 7, None)));
    assert!(deliver_datagram(&node, 1, &echo));
    identify_lease(&mut node, EXECUTOR, lease);
    for datagram in [echo, encode_echo(forged_key, lease, 9, None), Vec::new()] {
        assert!(!deliver_datagram(&node, 2, &datagram));
    }
    run_for(&mut node, 20_000);
    let probes = take_probes(&mut node, key);
    let fields = probes.iter().map(|(port, probe)| (*port, probe.echo_number, probe.index));
    assert_eq!(fields.collect::<Vec<_>>(), [(1, 8, 1), (1, 8, 2), (1, 8, 3)]);

    // A NAT has changed the port.
    assert!(deliver_datagram(&node, 3, &encode_echo(key, lease, 9, None)));
    run_for(&mut node, 200);
    assert_eq!(take_probes(&mut node, key)[0].0, 3);
}

#[test]
fn probes_at_once_after_a_pause() {
    let (mut node, lease) = start_cluster();
    let key = identify_lease(&mut node, EXECUTOR, lease);
    assert!(deliver_datagram(&node, 1, &encode_echo(key, lease, 8, None)));
    run_for(&mut node, 200);
    node.now += Duration::from_millis(500);
    run_for(&mut node, 1);
    let [(_, first), (_, second)] = take_probes(&mut node, key)[..] else {
        panic!("expected a probe before the pause and one after it");
    };
    assert_ne!(first.pause_count, second.pause_count);
}
