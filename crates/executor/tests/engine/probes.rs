//! The echoes of the voters' probes.

use std::time::Duration;

use leasehold_protocol::wire::{Echo, Probe, ProbeKey, decode_datagram};

use crate::fixture::*;

const VOTER: u16 = 4;

fn get_probe_key(fixture: &Fixture) -> ProbeKey {
    ProbeKey::derive(&create_key(2), CHAIN_ID, fixture.engine.get_lease_id().unwrap(), VOTER)
}

fn create_probe(fixture: &Fixture, echo_number: u64) -> Probe {
    let height = fixture.state.get_height();
    Probe { voter: VOTER, echo_number, index: 1, clock_ms: 77, height, pause_count: 0 }
}

fn take_echoes(fixture: &mut Fixture) -> Vec<Echo> {
    let key = get_probe_key(fixture);
    let datagrams = std::iter::from_fn(|| fixture.engine.poll_ledger_datagram());
    let echoes = datagrams.filter(|(voter, _)| *voter == VOTER);
    echoes.map(|(_, datagram)| decode_datagram(&datagram, |_| Some(key)).unwrap()).collect()
}

/// Returns the clock of each echo.
fn deliver_probe(fixture: &mut Fixture, key: ProbeKey, probe: Probe) -> Vec<Option<u64>> {
    take_echoes(fixture);
    fixture.engine.handle_ledger_datagram(&key.encode_datagram(&probe), fixture.now);
    take_echoes(fixture).iter().map(|echo| echo.clock_ms).collect()
}

#[test]
fn asks_for_probes_until_they_arrive() {
    let mut fixture = Fixture::new();
    fixture.run_blocks(10);
    let echoes = take_echoes(&mut fixture);
    let fields: Vec<_> = echoes.iter().map(|echo| (echo.number, echo.clock_ms)).collect();
    assert_eq!(fields, [(1, None), (2, None), (3, None)]);
    assert_eq!(fixture.engine.get_status(fixture.now).probing_voter_count, 0);
    let (key, probe) = (get_probe_key(&fixture), create_probe(&fixture, 3));
    assert_eq!(deliver_probe(&mut fixture, key, probe), [Some(77)]);
    assert_eq!(fixture.engine.get_status(fixture.now).probing_voter_count, 1);
    fixture.run_blocks(15);
    assert_eq!(fixture.engine.get_status(fixture.now).probing_voter_count, 0);
}

#[test]
fn answers_no_forged_or_replayed_probe() {
    let mut fixture = Fixture::new();
    let (key, probe) = (get_probe_key(&fixture), create_probe(&fixture, 2));
    let forged_key =
        ProbeKey::derive(&get_owner_key(), CHAIN_ID, leasehold_protocol::LeaseId(1), VOTER);
    assert_eq!(deliver_probe(&mut fixture, forged_key, probe), []);
    assert_eq!(deliver_probe(&mut fixture, key, probe), [Some(77)]);
    for old in
        [probe, Probe { echo_number: 1, index: 3, ..probe }, Probe { voter: 9, index: 2, ..probe }]
    {
        assert_eq!(deliver_probe(&mut fixture, key, old), []);
    }
    assert_eq!(deliver_probe(&mut fixture, key, Probe { index: 2, ..probe }), [Some(77)]);
}

#[test]
fn withholds_the_clock_while_its_renewal_is_overdue() {
    let mut fixture = Fixture::new();
    fixture.is_partitioned = true;
    fixture.run_blocks(6);
    let (key, probe) = (get_probe_key(&fixture), create_probe(&fixture, 1));
    assert_eq!(deliver_probe(&mut fixture, key, probe), [None]);
}

#[test]
fn replaces_only_an_unanswered_connection_to_a_voter_that_was_paused() {
    for (is_partitioned, pause_count) in [(true, 1), (true, 0), (false, 1)] {
        let mut fixture = Fixture::new();
        let (key, probe) = (get_probe_key(&fixture), create_probe(&fixture, 1));
        deliver_probe(&mut fixture, key, probe);
        fixture.is_partitioned = is_partitioned;
        fixture.advance_time(Duration::from_millis(1300));
        fixture.connect_attempts.clear();
        deliver_probe(&mut fixture, key, Probe { index: 2, pause_count, ..probe });
        fixture.advance_time(Duration::ZERO);
        let is_replaced = fixture.connect_attempts == [VOTER];
        assert_eq!(
            is_replaced,
            is_partitioned && pause_count == 1,
            "{:?}",
            fixture.connect_attempts
        );
    }
}

/// Bug 205. The voters' hosts drop packets during each freeze, and no UDP probe arrives.
#[test]
fn keeps_its_lease_without_udp_while_the_voters_run_only_briefly() {
    for (freeze_ms, run_ms) in (700..5000).step_by(100).flat_map(|ms| [(ms, 150), (ms, 300)]) {
        let mut fixture = Fixture::new();
        let lease = fixture.get_lease();
        fixture.link.loses_retransmissions = true;
        for _ in 0..40 {
            fixture.is_partitioned = true;
            fixture.advance_time(Duration::from_millis(freeze_ms));
            fixture.is_partitioned = false;
            seal_block(std::slice::from_mut(&mut fixture), None);
            fixture.advance_time(Duration::from_millis(run_ms));
        }
        assert!(
            !fixture.state.has_lease_ended(lease.unwrap()),
            "freezes of {freeze_ms} ms, runs of {run_ms} ms"
        );
    }
}

#[test]
fn replaces_no_link_to_a_paused_voter_whose_host_answers_every_tcp_probe() {
    let mut fixture = Fixture::new();
    fixture.link.max_request_bytes = Some(0);
    fixture.advance_time(Duration::from_secs(10));
    fixture.connect_attempts.clear();
    // Each link's timeout has reached 9.6 s.
    fixture.advance_time(Duration::from_secs(9));
    assert!(fixture.connect_attempts.len() <= 5, "{:?}", fixture.connect_attempts);
}
