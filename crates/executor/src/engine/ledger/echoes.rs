//! Answers the voters' probes, which shows them that the event loop runs while blocks are late.
//!
//! The executor sends first, so the probes also reach it behind a NAT. If they do not, its status
//! requests serve the same purpose.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::PROBE_INTERVAL;
use leasehold_protocol::wire::{Echo, LedgerRequest, Probe, ProbeKey, decode_datagram};
use leasehold_protocol::{ChainId, LeaseId, NodeIndex, SignaturePurpose, SigningKey, Time};

use super::lease::LeaseKeeper;

/// Without a probe for this long, an echo asks for more.
pub(super) const PROBE_TIMEOUT: Duration =
    PROBE_INTERVAL.saturating_add(Duration::from_millis(300));
/// A voter counts as probing for this long after a probe.
const REPORTED_PROBE_AGE: Duration = PROBE_INTERVAL.saturating_mul(5);

/// The exchange with one voter, for one lease.
struct Exchange {
    lease: LeaseId,
    key: ProbeKey,
    echo_number: u64,
    echo_at: Time,
    last_probe: Option<(Time, Probe)>,
}

#[derive(Default)]
struct Voter {
    /// That of the last connection's `Hello`.
    nonce: Option<[u8; 16]>,
    exchange: Option<Exchange>,
}

pub(in crate::engine) struct Echoes {
    key: SigningKey,
    chain_id: ChainId,
    voters: Vec<Voter>,
    datagrams: VecDeque<(NodeIndex, Vec<u8>)>,
}

impl Echoes {
    pub fn new(voter_count: usize, key: SigningKey, chain_id: ChainId) -> Self {
        let voters = (0..voter_count).map(|_| Voter::default()).collect();
        Self { key, chain_id, voters, datagrams: VecDeque::new() }
    }

    pub fn record_connection(&mut self, node: NodeIndex, nonce: [u8; 16]) {
        self.voters[usize::from(node)].nonce = Some(nonce);
    }

    pub fn record_disconnection(&mut self, node: NodeIndex) {
        self.voters[usize::from(node)].nonce = None;
    }

    /// Returns the request that the connection to `node` needs for `lease`, if there is one.
    pub fn identify_lease(
        &mut self,
        node: NodeIndex,
        lease: LeaseId,
        now: Time,
    ) -> Option<LedgerRequest> {
        let voter = &mut self.voters[usize::from(node)];
        let digest = SignaturePurpose::Connection.compute_digest(&voter.nonce?);
        let exchange = voter.exchange.get_or_insert_with(|| Exchange {
            lease,
            key: ProbeKey::derive(&self.key, self.chain_id, lease, node),
            echo_number: 0,
            echo_at: now + PROBE_TIMEOUT,
            last_probe: None,
        });
        let proof = Bytes::copy_from_slice(&self.key.sign_digest(&digest));
        let &mut Exchange { key: probe_key, echo_number, .. } = exchange;
        Some(LedgerRequest::IdentifyLease { lease, proof, probe_key, echo_number })
    }

    pub fn forget_lease(&mut self) {
        self.voters.iter_mut().for_each(|voter| voter.exchange = None);
    }

    /// Returns the probe, if the datagram is a new one, and whether its voter has been paused.
    pub fn handle_datagram(
        &mut self,
        datagram: &[u8],
        lease: &LeaseKeeper,
        now: Time,
    ) -> Option<(Probe, bool)> {
        let probe: Probe = decode_datagram(datagram, |probe: &Probe| {
            let exchange = self.voters.get(usize::from(probe.voter))?.exchange.as_ref()?;
            let is_new = exchange.last_probe.is_none_or(|(_, last)| {
                (last.echo_number, last.index) < (probe.echo_number, probe.index)
            });
            is_new.then_some(exchange.key)
        })?;
        let exchange = self.voters[usize::from(probe.voter)].exchange.as_mut()?;
        let (_, last) = exchange.last_probe.replace((now, probe)).unwrap_or((now, probe));
        // Datagrams alone must not keep a lease whose renewals do not arrive.
        let clock_ms = (!lease.is_renewal_overdue(probe.height)).then_some(probe.clock_ms);
        self.datagrams.push_back((probe.voter, exchange.create_echo(clock_ms, now)));
        Some((probe, last.pause_count != probe.pause_count))
    }

    pub fn get_deadline(&self) -> Time {
        self.iterate_exchanges().map(|exchange| exchange.echo_at).min().unwrap_or(Time::MAX)
    }

    pub fn run_timers(&mut self, now: Time) {
        for (node, voter) in (0..).zip(&mut self.voters) {
            if let Some(exchange) =
                voter.exchange.as_mut().filter(|exchange| now >= exchange.echo_at)
            {
                self.datagrams.push_back((node, exchange.create_echo(None, now)));
            }
        }
    }

    pub fn push_datagram(&mut self, node: NodeIndex, datagram: Vec<u8>) {
        self.datagrams.push_back((node, datagram));
    }

    pub fn poll_datagram(&mut self) -> Option<(NodeIndex, Vec<u8>)> {
        self.datagrams.pop_front()
    }

    pub fn count_probing_voters(&self, now: Time) -> usize {
        let probes = self.iterate_exchanges().filter_map(|exchange| exchange.last_probe);
        probes.filter(|&(time, _)| now - time < REPORTED_PROBE_AGE).count()
    }

    fn iterate_exchanges(&self) -> impl Iterator<Item = &Exchange> {
        self.voters.iter().filter_map(|voter| voter.exchange.as_ref())
    }
}

impl Exchange {
    fn create_echo(&mut self, clock_ms: Option<u64>, now: Time) -> Vec<u8> {
        self.echo_number += 1;
        self.echo_at = now + PROBE_TIMEOUT;
        self.key.encode_datagram(&Echo { lease: self.lease, number: self.echo_number, clock_ms })
    }
}
