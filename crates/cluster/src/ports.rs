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
/// The ports of that range to which browsers refuse to connect.
const BLOCKED_PORTS: [u16; 16] = [
    2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697, 10080,
];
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
                .filter(|&port| is_usable_range(port, port_count))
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

/// A range of thousands of ports cannot avoid the blocked ones, and is not for a browser.
fn is_usable_range(base_port: u16, port_count: u16) -> bool {
    let ports = base_port + 1..=base_port.saturating_add(port_count);
    *ports.end() < FREE_PORTS.end
        && (port_count > 1000 || !BLOCKED_PORTS.iter().any(|port| ports.contains(port)))
}

#[test]
fn chooses_no_port_that_browsers_block() {
    assert_eq!(
        [3638, 3639, 3658, 3659].map(|port| is_usable_range(port, 20)),
        [true, false, false, true]
    );
}
