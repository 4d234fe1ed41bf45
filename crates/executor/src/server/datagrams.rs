//! The UDP sockets for the voters' probes. Like the connections to the voters, they have ephemeral ports.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use leasehold_protocol::wire::MAX_DATAGRAM_BYTES;
use leasehold_protocol::{NodeIndex, Time};
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};

use crate::engine::Engine;

pub(super) const DATAGRAM_TOKEN: Token = Token(usize::MAX - 2);
/// Per socket. It keeps a flood from delaying the clients and the renewals.
const READS_PER_STEP: usize = 16;

pub(super) struct Datagrams {
    /// For IPv4 and IPv6, once a voter needs it.
    sockets: [Option<UdpSocket>; 2],
    /// The remote address of the last connection to each voter. So datagrams need no name lookup,
    /// and never bypass a proxy.
    addresses: Vec<Option<SocketAddr>>,
    pub is_readable: bool,
}

impl Datagrams {
    pub fn new(voter_count: usize) -> Self {
        Self { sockets: [None, None], addresses: vec![None; voter_count], is_readable: false }
    }

    pub fn find_address(&self, node: NodeIndex) -> Option<SocketAddr> {
        self.addresses[usize::from(node)]
    }

    pub fn set_address(
        &mut self,
        node: NodeIndex,
        address: SocketAddr,
        registry: &Registry,
    ) -> io::Result<()> {
        self.addresses[usize::from(node)] = Some(address);
        if let slot @ None = &mut self.sockets[usize::from(address.is_ipv6())] {
            let host: IpAddr = match address {
                SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
                SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
            };
            let mut socket = UdpSocket::bind((host, 0).into())?;
            registry.register(&mut socket, DATAGRAM_TOKEN, Interest::READABLE)?;
            *slot = Some(socket);
        }
        Ok(())
    }

    pub fn receive_probes(&mut self, engine: &mut Engine, now: Time) {
        if !std::mem::take(&mut self.is_readable) {
            return;
        }
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        for socket in self.sockets.iter().flatten() {
            let mut receive_probe = || {
                let (length, _) = socket.recv_from(&mut buffer)?;
                engine.handle_ledger_datagram(&buffer[..length], now);
                io::Result::Ok(())
            };
            self.is_readable |= (0..READS_PER_STEP).all(|_| receive_probe().is_ok());
        }
    }

    pub fn send_echoes(&self, engine: &mut Engine) {
        while let Some((node, datagram)) = engine.poll_ledger_datagram() {
            if let Some(address) = self.addresses[usize::from(node)]
                && let Some(socket) = &self.sockets[usize::from(address.is_ipv6())]
            {
                // A failure is a loss, which the metric `probing_voters` shows if it persists.
                drop(socket.send_to(&datagram, address));
            }
        }
    }
}
