//! Reserves a range of loopback ports, so that many clusters can run on one machine.
//!
//! A port must stay free while its node is down. So ranges lie below the ephemeral ports, and a
//! cluster holds the UDP ports with the same numbers as locks against other clusters. Voters need
//! theirs for probes, but no range can overlap only those.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result, anyhow};

use crate::BasePort;

/// Linux's ephemeral ports start at 32768 by default, but at 16384 on some machines.
const FREE_PORTS: Range<u16> = 2_000..16_384;
const MAX_ATTEMPTS: usize = 200;

pub struct PortRange {
    base_port: u16,
    locks: Vec<Option<UdpSocket>>,
}

impl PortRange {
    pub fn reserve(base_port: BasePort, port_count: u16) -> Result<Self> {
        match base_port {
            BasePort::Exact(port) => Self::reserve_after(port, port_count),
            BasePort::Preferred(port) => Self::reserve_after(port, port_count)
                .or_else(|_| Self::reserve(BasePort::Free, port_count)),
            BasePort::Free => (0..MAX_ATTEMPTS)
                .map(|_| rand::random_range(FREE_PORTS))
                .filter(|port| port.saturating_add(port_count) < FREE_PORTS.end)
                .find_map(|port| Self::reserve_after(port, port_count).ok())
                .ok_or_else(|| anyhow!("found no {port_count} consecutive free ports")),
        }
    }

    fn reserve_after(base_port: u16, port_count: u16) -> Result<Self> {
        let last_port = base_port.checked_add(port_count).with_context(|| {
            format!("{port_count} ports after base port {base_port} exceed 65535")
        })?;
        let locks = (base_port + 1..=last_port)
            .map(|port| {
                UdpSocket::bind((Ipv4Addr::LOCALHOST, port))
                    .map(Some)
                    .with_context(|| format!("port {port} is in use"))
            })
            .collect::<Result<_>>()?;
        let range = Self { base_port, locks };
        for index in 0..usize::from(port_count) {
            leasehold_net::bind_socket(range.get_address(index), false)?;
        }
        Ok(range)
    }

    /// Frees the UDP ports at `indexes`, which must be in the interior of the range.
    pub fn release_locks(&mut self, indexes: Range<usize>) {
        self.locks[indexes].fill_with(|| None);
    }

    pub fn get_address(&self, index: usize) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.base_port + 1 + index as u16).into()
    }
}
