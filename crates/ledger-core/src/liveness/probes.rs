//! A voter's probes to the executors, and their echoes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use leasehold_protocol::limits::PROBE_INTERVAL;
use leasehold_protocol::wire::{Echo, Probe, ProbeKey, decode_datagram};
use leasehold_protocol::{LeaseId, Time};

use crate::View;

/// Per accepted echo. It bounds what an address receives that is forged on an intercepted echo.
const MAX_UNANSWERED_PROBES: u8 = 3;
const PHASE_COUNT: u32 = 10;

struct Target {
    key: ProbeKey,
    echo_number: u64,
    /// The source of the last accepted echo.
    address: Option<SocketAddr>,
    unanswered_count: u8,
    probe_at: Time,
}

#[derive(Default)]
pub(super) struct Prober {
    targets: BTreeMap<LeaseId, Target>,
    /// That of the last probes.
    pause_count: u8,
}

impl Prober {
    /// Only echoes after `echo_number` are accepted.
    pub fn add_target(&mut self, lease: LeaseId, key: ProbeKey, echo_number: u64) {
        let new =
            Target { key, echo_number, address: None, unanswered_count: 0, probe_at: Time::ZERO };
        // A known target keeps its number, or an echo in flight would be taken for a replay.
        self.targets.entry(lease).or_insert(new).key = key;
    }

    /// Returns the echo if it is authentic and new.
    pub fn accept_echo(&mut self, source: SocketAddr, datagram: &[u8]) -> Option<Echo> {
        let echo: Echo = decode_datagram(datagram, |echo: &Echo| {
            let target = self.targets.get(&echo.lease)?;
            (echo.number > target.echo_number).then_some(target.key)
        })?;
        let target = self.targets.get_mut(&echo.lease)?;
        (target.echo_number, target.address) = (echo.number, Some(source));
        target.unanswered_count = 0;
        Some(echo)
    }

    /// After a pause all probes are due, because the executors' connections may have backed off.
    pub fn take_due_probes(
        &mut self,
        now: Time,
        view: &View,
        (clock, pause_count): (Duration, u8),
    ) -> Vec<(SocketAddr, Vec<u8>)> {
        self.targets.retain(|&lease, _| !view.state.has_lease_ended(lease));
        let follows_pause = std::mem::replace(&mut self.pause_count, pause_count) != pause_count;
        let due_targets = self.targets.iter_mut().filter(|(_, target)| {
            target.unanswered_count < MAX_UNANSWERED_PROBES
                && (follows_pause || now >= target.probe_at)
        });
        let create_probe = |(lease, target): (&LeaseId, &mut Target)| {
            let address = target.address?;
            target.unanswered_count += 1;
            // A burst of echoes overflows the socket's buffer, so it must not repeat.
            let phase = if follows_pause { (lease.0 % u64::from(PHASE_COUNT)) as u32 } else { 0 };
            target.probe_at = now + PROBE_INTERVAL - PROBE_INTERVAL * phase / PHASE_COUNT;
            let probe = Probe {
                voter: view.node,
                echo_number: target.echo_number,
                index: target.unanswered_count,
                clock_ms: clock.as_millis() as u64,
                height: view.get_height(),
                pause_count,
            };
            Some((address, target.key.encode_datagram(&probe)))
        };
        due_targets.filter_map(create_probe).collect()
    }
}
