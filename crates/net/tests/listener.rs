use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};

use leasehold_net::{Listener, ListenerLimits};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpSocket, TcpStream};

/// Connects from the loopback address that ends in `host`.
async fn connect_from(host: u8, address: SocketAddr) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((Ipv4Addr::new(127, 0, 0, host), 0).into()).unwrap();
    socket.connect(address).await.unwrap()
}

#[tokio::test]
async fn a_full_listener_admits_another_host_at_the_cost_of_the_largest() {
    let limits = ListenerLimits { max_connections: 3, ..ListenerLimits::default() };
    let mut listener = Listener::bind((Ipv4Addr::LOCALHOST, 0).into(), None, limits).unwrap();
    let address = listener.get_local_address().unwrap();
    let (mut clients, mut streams) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        clients.push(connect_from(2, address).await);
        streams.push(listener.accept().await.0);
    }
    let mut newest = streams.pop().unwrap();
    let blocked_read = tokio::spawn(async move { newest.read_u8().await });

    let mut refused = connect_from(2, address).await;
    let admitted = connect_from(3, address).await;
    let (_stream, peer_address) = listener.accept().await;
    assert_eq!(peer_address, admitted.local_addr().unwrap());
    assert_eq!(refused.read(&mut [0]).await.unwrap(), 0);
    assert_eq!(blocked_read.await.unwrap().unwrap_err().kind(), ErrorKind::ConnectionAborted);
}

#[tokio::test]
async fn refuses_to_listen_beyond_loopback_without_tls() {
    let result = Listener::bind((Ipv4Addr::UNSPECIFIED, 0).into(), None, ListenerLimits::default());
    assert_eq!(result.err().unwrap().kind(), ErrorKind::PermissionDenied);
}
