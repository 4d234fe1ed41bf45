//! Forwards the UDP datagrams of a proxied link. A blocked direction drops them.

use std::collections::hash_map::{Entry, HashMap};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use leasehold_protocol::wire::MAX_DATAGRAM_BYTES;
use tokio::net::{TcpListener, UdpSocket};

use crate::proxy::Gate;

/// Returns a TCP listener and a UDP socket with the same free port.
pub(crate) fn bind_sockets() -> io::Result<(TcpListener, UdpSocket)> {
    loop {
        let listener = leasehold_net::bind_socket((Ipv4Addr::LOCALHOST, 0).into(), false)?;
        match std::net::UdpSocket::bind(listener.local_addr()?) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            result => {
                let socket = result?;
                socket.set_nonblocking(true)?;
                return Ok((TcpListener::from_std(listener)?, UdpSocket::from_std(socket)?));
            }
        }
    }
}

/// Gives each source a port of its own toward the target, as a NAT does.
pub(crate) async fn forward_datagrams(
    socket: UdpSocket,
    target_address: SocketAddr,
    gate: Gate,
) -> io::Result<()> {
    let (socket, mut buffer) = (Arc::new(socket), [0; MAX_DATAGRAM_BYTES]);
    let mut upstreams = HashMap::new();
    loop {
        let (length, source) = socket.recv_from(&mut buffer).await?;
        if let Entry::Vacant(entry) = upstreams.entry(source) {
            let upstream = Arc::new(UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?);
            let inbound = gate.reverse_direction();
            tokio::spawn(return_datagrams(upstream.clone(), socket.clone(), source, inbound));
            entry.insert(upstream);
        }
        send_datagram(&upstreams[&source], &buffer[..length], target_address, &gate);
    }
}

async fn return_datagrams(
    upstream: Arc<UdpSocket>,
    socket: Arc<UdpSocket>,
    source: SocketAddr,
    gate: Gate,
) -> io::Result<()> {
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    loop {
        let (length, _) = upstream.recv_from(&mut buffer).await?;
        send_datagram(&socket, &buffer[..length], source, &gate);
    }
}

fn send_datagram(socket: &Arc<UdpSocket>, datagram: &[u8], address: SocketAddr, gate: &Gate) {
    let Some(time) = gate.schedule_datagram(datagram.len()) else { return };
    let (socket, datagram) = (socket.clone(), datagram.to_vec());
    tokio::spawn(async move {
        tokio::time::sleep_until(time).await;
        socket.send_to(&datagram, address).await
    });
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::proxy::{Direction, ProxyNetwork};
    use crate::{Endpoint, NodeId};

    const LINK: Direction =
        (Endpoint::Node(NodeId::Executor(0)), Endpoint::Node(NodeId::Ledger(0)));

    async fn receive_byte(socket: &UdpSocket, timeout_ms: u64) -> Option<(u8, SocketAddr)> {
        let mut buffer = [0];
        let receipt = socket.recv_from(&mut buffer);
        let result = tokio::time::timeout(Duration::from_millis(timeout_ms), receipt).await;
        result.ok().map(|result| (buffer[0], result.unwrap().1))
    }

    #[tokio::test]
    async fn drops_datagrams_only_in_a_blocked_direction() {
        let voter = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let executor = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let network = ProxyNetwork::start().unwrap();
        let proxy = network.add_proxy(LINK, voter.local_addr().unwrap()).unwrap();
        executor.send_to(&[0], proxy).await.unwrap();
        let (_, upstream) = receive_byte(&voter, 10_000).await.unwrap();
        let paths = [(&executor, proxy, &voter), (&voter, upstream, &executor)];
        for (blocked_index, direction) in [LINK, (LINK.1, LINK.0)].into_iter().enumerate() {
            let _partition = network.block_directions(vec![direction]).unwrap();
            for (index, (sender, address, receiver)) in paths.into_iter().enumerate() {
                let (byte, is_open) = (blocked_index as u8 + 1, index != blocked_index);
                sender.send_to(&[byte], address).await.unwrap();
                let received = receive_byte(receiver, if is_open { 10_000 } else { 500 }).await;
                assert_eq!(received.map(|(byte, _)| byte), is_open.then_some(byte));
            }
        }
    }
}
