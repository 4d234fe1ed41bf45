//! The UDP datagrams and TCP probes between voters and executors.

use std::net::{Ipv4Addr, SocketAddr};

use leasehold_executor::engine::TCP_PROBE_TIMEOUT;
use leasehold_protocol::{NodeIndex, Time};
use rand::Rng;

use crate::cluster::{EXECUTORS, ProcessIndex};
use crate::context::{Context, Input};

#[derive(Default)]
pub struct UdpFaults {
    /// The number of faults that block only the UDP traffic of each voter and executor.
    pub block_counts: [u32; EXECUTORS.end],
}

/// The port is the process index.
pub fn get_udp_address(process: ProcessIndex) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, process as u16).into()
}

impl Context {
    /// The host of a paused or stopped voter answers too. Behind a backlog or under delays, half of
    /// the probes time out.
    pub fn send_tcp_probe(&mut self, executor: ProcessIndex, voter: NodeIndex, send_time: Time) {
        let is_delayed =
            self.network.delay_fault_counts[executor] > 0 || self.has_ledger_backlog(executor);
        if !self.network.are_connected(executor, voter.into()) || (is_delayed && self.rng.random())
        {
            return;
        }
        let mut round_trip = (self.draw_latency() + self.network.ledger_delay) * 2;
        if is_delayed {
            round_trip += self.draw_duration(0..800_000);
        }
        if round_trip < TCP_PROBE_TIMEOUT {
            let answer = Input::TcpAnswer { voter, send_time };
            self.schedule_input(self.now + round_trip, executor, answer);
        }
    }

    /// A partition drops the datagram. Where other traffic suffers loss, delays or a backlog, it may
    /// be lost, reordered or duplicated.
    pub fn send_udp_datagram(&mut self, from: ProcessIndex, to: ProcessIndex, datagram: Vec<u8>) {
        let block_counts = &self.udp_faults.block_counts;
        if self.network.is_blocked(from, to) || block_counts[from] + block_counts[to] > 0 {
            return;
        }
        let executor = from.max(to);
        let is_unreliable = self.network.loss_fault_count > 0
            || self.network.delay_fault_counts[executor] > 0
            || self.has_ledger_backlog(executor);
        for _ in 0..if is_unreliable { self.rng.random_range(0..3) } else { 1 } {
            let mut time = self.now + self.draw_latency() + self.network.ledger_delay;
            if is_unreliable && self.rng.random() {
                time += self.draw_duration(0..8_000_000);
            }
            self.schedule_input(time, to, Input::UdpDatagram { from, datagram: datagram.clone() });
        }
    }
}
