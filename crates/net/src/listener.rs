//! Incoming connections.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::ServerConfig;
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use crate::socket::SignalFreeSocket;
use crate::{
    ConnectionLimiter, ConnectionPermit, ListenerLimits, Stream, add_context, configure_socket,
    report_eviction,
};

/// For the TLS handshake. Servers allow the same time again for the first message.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Holds every executor and client that reconnects after an election.
const BACKLOG: i32 = 4096;
/// A failed `accept` usually lacks a file descriptor, and would fail again at once.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Returns a non-blocking listening socket. Without TLS, `address` must be loopback.
pub fn bind_socket(address: SocketAddr, has_tls: bool) -> io::Result<std::net::TcpListener> {
    let bind = || {
        check_listen_address(address, has_tls)?;
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        Ok(socket.into())
    };
    bind().map_err(|error| add_context(error, format_args!("cannot listen on {address}")))
}

pub fn check_listen_address(address: SocketAddr, has_tls: bool) -> io::Result<()> {
    if has_tls || address.ip().is_loopback() {
        return Ok(());
    }
    let message = "an address that is not loopback needs a [tls] section";
    Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
}

pub struct Listener {
    socket: TcpListener,
    acceptor: Option<TlsAcceptor>,
    limiter: ConnectionLimiter,
    /// Each holds a permit, which bounds their number.
    handshakes: JoinSet<Option<(Stream, SocketAddr)>>,
}

impl Listener {
    /// Must be called inside a tokio runtime.
    pub fn bind(
        address: SocketAddr,
        tls: Option<Arc<ServerConfig>>,
        limits: ListenerLimits,
    ) -> io::Result<Self> {
        Self::bind_with_limiter(address, tls, ConnectionLimiter::new(limits))
    }

    pub fn bind_with_limiter(
        address: SocketAddr,
        tls: Option<Arc<ServerConfig>>,
        limiter: ConnectionLimiter,
    ) -> io::Result<Self> {
        Ok(Self {
            socket: TcpListener::from_std(bind_socket(address, tls.is_some())?)?,
            acceptor: tls.map(TlsAcceptor::from),
            limiter,
            handshakes: JoinSet::new(),
        })
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns the next connection that is within the limits and has completed its TLS handshake.
    /// Handshakes run concurrently, so a slow one delays no other. Cancel-safe.
    pub async fn accept(&mut self) -> (Stream, SocketAddr) {
        loop {
            let connection = tokio::select! {
                biased;
                Some(handshake) = self.handshakes.join_next() => handshake.ok().flatten(),
                accepted = self.socket.accept() => match accepted {
                    Ok((socket, address)) => self.admit_socket(socket, address),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                        None
                    }
                },
            };
            if let Some(connection) = connection {
                return connection;
            }
        }
    }

    /// Returns the connection if it needs no handshake.
    fn admit_socket(
        &mut self,
        socket: TcpStream,
        address: SocketAddr,
    ) -> Option<(Stream, SocketAddr)> {
        self.limiter.evict_connection(address.ip());
        let Some(permit) = self.limiter.acquire_permit(address.ip()) else {
            tracing::debug!(%address, "refused a connection above the listener's limits");
            return None;
        };
        configure_socket(&socket).ok()?;
        let Some(acceptor) = self.acceptor.clone() else {
            return Some((
                Stream::new(Either::Left(SignalFreeSocket::new(socket)), Some(permit)),
                address,
            ));
        };
        self.handshakes.spawn(async move {
            accept_tls(acceptor, socket, permit)
                .await
                .inspect_err(|error| tracing::debug!(%address, %error, "TLS handshake failed"))
                .map(|stream| (stream, address))
                .ok()
        });
        None
    }
}

async fn accept_tls(
    acceptor: TlsAcceptor,
    socket: TcpStream,
    permit: ConnectionPermit,
) -> io::Result<Stream> {
    let stream = tokio::select! {
        result = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(SignalFreeSocket::new(socket))) => result??,
        () = permit.wait_for_eviction() => return Err(report_eviction()),
    };
    Ok(Stream::new(Either::Right(Box::new(stream.into())), Some(permit)))
}
