//! A TCP socket whose writes raise no SIGPIPE, which by default ends the process that hosts an SDK.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// tokio's plain writes suppress the signal, but its vectored ones, which TLS uses, call `writev`.
#[derive(Debug)]
pub(crate) struct SignalFreeSocket(pub TcpStream);

impl AsyncRead for SignalFreeSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl AsyncWrite for SignalFreeSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, buffer)
    }

    /// Apple's systems suppress the signal for the whole socket, and Windows has none.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        /// The kernel refuses more.
        const MAX_BUFFER_COUNT: usize = 1024;
        #[cfg(all(unix, not(target_vendor = "apple")))]
        let flags = libc::MSG_NOSIGNAL;
        #[cfg(not(all(unix, not(target_vendor = "apple"))))]
        let flags = 0;
        let buffers = &buffers[..buffers.len().min(MAX_BUFFER_COUNT)];
        let send = || socket2::SockRef::from(&self.0).send_vectored_with_flags(buffers, flags);
        loop {
            std::task::ready!(self.0.poll_write_ready(context))?;
            match self.0.try_io(tokio::io::Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
