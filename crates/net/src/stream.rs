//! An established connection, with or without TLS.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustls::pki_types::CertificateDer;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::TlsStream;
use tokio_util::either::Either;
use tokio_util::sync::WaitForCancellationFutureOwned;

use crate::ConnectionPermit;
use crate::socket::SignalFreeSocket;
use crate::websocket_client::WebSocketClient;

/// TLS buffers what is written, so a writer calls `flush` when it has nothing more to send.
#[derive(Debug)]
pub struct Stream {
    transport: Transport,
    /// Only an outgoing connection has it.
    websocket: Option<Box<WebSocketClient>>,
    /// Counts an accepted connection against its listener's limits until the stream is dropped.
    permit: Option<ConnectionPermit>,
    /// Once it completes, reading fails.
    eviction: Option<Pin<Box<WaitForCancellationFutureOwned>>>,
}

pub(crate) type Transport = Either<SignalFreeSocket, Box<TlsStream<SignalFreeSocket>>>;

impl Stream {
    pub(crate) fn new(transport: Transport, permit: Option<ConnectionPermit>) -> Self {
        let eviction = permit.as_ref().map(|permit| Box::pin(permit.wait_for_eviction()));
        Self { transport, websocket: None, permit, eviction }
    }

    /// Carries the frames that are read and written from now on in WebSocket messages.
    pub(crate) async fn upgrade(mut self, authority: &str, target: &str) -> io::Result<Self> {
        let client = WebSocketClient::open(&mut self.transport, authority, target).await?;
        Ok(Self { websocket: Some(Box::new(client)), ..self })
    }

    /// Returns `None` unless the peer is a trusted proxy.
    pub fn get_proxied_connection(&self) -> Option<crate::ProxiedConnection> {
        self.permit.as_ref()?.get_proxied_connection()
    }

    /// Returns the host that an accepted connection counts against, which for IPv6 is a /64.
    pub fn find_peer_host(&self) -> Option<std::net::IpAddr> {
        self.permit.as_ref().map(ConnectionPermit::get_host)
    }

    /// Once the permit is dropped, the connection counts against no limit and is never evicted.
    pub fn take_permit(&mut self) -> Option<ConnectionPermit> {
        self.permit.take()
    }

    /// Makes closing the stream reset it, so that neither end keeps sending what is buffered.
    pub fn reset_on_close(&self) -> io::Result<()> {
        SockRef::from(&self.borrow_socket().stream).set_linger(Some(Duration::ZERO))
    }

    pub fn get_peer_address(&self) -> io::Result<std::net::SocketAddr> {
        self.borrow_socket().stream.peer_addr()
    }

    /// Makes a write fail with `TimedOut` once the peer has accepted no byte for `timeout`.
    pub fn set_write_timeout(&mut self, timeout: Duration) {
        self.borrow_socket_mut().write_timeout = Some(timeout);
    }

    /// While `is_enabled` is set, writes leave in packets of at most 576 bytes, which pass a path
    /// that silently drops larger ones. Only Linux guarantees that it does not merge them.
    pub fn set_segment_limit(&mut self, is_enabled: Arc<AtomicBool>) {
        self.borrow_socket_mut().limits_segments = Some(is_enabled);
    }

    fn borrow_socket(&self) -> &SignalFreeSocket {
        match &self.transport {
            Either::Left(socket) => socket,
            Either::Right(stream) => stream.get_ref().0,
        }
    }

    fn borrow_socket_mut(&mut self) -> &mut SignalFreeSocket {
        match &mut self.transport {
            Either::Left(socket) => socket,
            Either::Right(stream) => stream.get_mut().0,
        }
    }

    /// Returns `None` without TLS, and for an anonymous client.
    pub fn get_peer_certificate(&self) -> Option<CertificateDer<'static>> {
        let Either::Right(stream) = &self.transport else { return None };
        Some(stream.get_ref().1.peer_certificates()?.first()?.clone().into_owned())
    }
}

pub(crate) fn report_eviction() -> io::Error {
    let message = "the listener is full, and this host has the most connections";
    io::Error::new(io::ErrorKind::ConnectionAborted, message)
}

/// Disables Nagle's algorithm, and enables keepalive so that a vanished peer frees its permit.
pub fn configure_socket<'a>(socket: impl Into<SockRef<'a>>) -> io::Result<()> {
    let socket = socket.into();
    socket.set_tcp_nodelay(true)?;
    let keepalive = TcpKeepalive::new()
        .with_time(Duration::from_secs(30))
        .with_interval(Duration::from_secs(10));
    socket.set_tcp_keepalive(&keepalive)
}

/// Writes to a non-blocking socket, and returns the number of bytes written. If that is short, a
/// writable event or an error will follow. The caller's process must ignore SIGPIPE, as a Rust program does.
///
/// It makes the system call directly. libc's is a cancellation point, which costs 2%.
#[cfg(unix)]
#[inline]
pub fn write_bytes(socket: impl std::os::fd::AsFd, bytes: &[u8]) -> io::Result<usize> {
    let mut length = 0;
    while length < bytes.len() {
        match rustix::net::send(&socket, &bytes[length..], rustix::net::SendFlags::empty()) {
            Ok(written) => length += written,
            Err(error) if length > 0 || error == rustix::io::Errno::WOULDBLOCK => break,
            Err(error) => return Err(error.into()),
        }
    }
    Ok(length)
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.eviction.as_mut().is_some_and(|future| future.as_mut().poll(context).is_ready()) {
            return Poll::Ready(Err(report_eviction()));
        }
        match &mut *self {
            Self { websocket: Some(client), transport, .. } => {
                client.poll_read(transport, context, buffer)
            }
            Self { transport, .. } => Pin::new(transport).poll_read(context, buffer),
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        match &mut *self {
            Self { websocket: Some(client), transport, .. } => {
                client.poll_write(transport, context, buffer)
            }
            Self { transport, .. } => Pin::new(transport).poll_write(context, buffer),
        }
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.websocket.is_some() {
            let buffer = buffers.iter().find(|buffer| !buffer.is_empty());
            return self.poll_write(context, buffer.map_or(&[], |buffer| buffer));
        }
        match &mut self.transport {
            Either::Left(stream) => Pin::new(stream).poll_write_vectored(context, buffers),
            Either::Right(stream) => Pin::new(stream).poll_write_vectored(context, buffers),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match &mut *self {
            Self { websocket: Some(client), transport, .. } => {
                client.poll_flush(transport, context)
            }
            Self { transport, .. } => Pin::new(transport).poll_flush(context),
        }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.websocket.is_some() {
            ready!(self.as_mut().poll_flush(context))?;
        }
        Pin::new(&mut self.transport).poll_shutdown(context)
    }
}
