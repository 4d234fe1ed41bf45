//! A TCP socket whose writes raise no SIGPIPE, which by default ends the process that hosts an SDK.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

/// How often a blocked write is attempted within its timeout.
const ATTEMPT_COUNT: u32 = 10;
/// With the IP and TCP headers, this stays below the 576 bytes that every path carries.
const SMALL_SEGMENT_BYTES: usize = 488;

/// tokio's plain writes suppress the signal, but its vectored ones, which TLS uses, call `writev`.
#[derive(Debug)]
pub(crate) struct SignalFreeSocket {
    pub stream: TcpStream,
    /// A write fails once the peer has accepted no byte for this long.
    pub write_timeout: Option<Duration>,
    /// While it is set, each send has at most `SMALL_SEGMENT_BYTES`, in a segment of its own.
    pub limits_segments: Option<Arc<AtomicBool>>,
    /// The time at which the write blocked, and the timer of its next attempt.
    stall: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl SignalFreeSocket {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, write_timeout: None, limits_segments: None, stall: None }
    }

    /// Apple's systems suppress the signal for the whole socket, and Windows has none.
    fn send_buffers(&self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        /// The kernel refuses more.
        const MAX_BUFFER_COUNT: usize = 1024;
        #[cfg(all(unix, not(target_vendor = "apple")))]
        let flags = libc::MSG_NOSIGNAL;
        #[cfg(not(all(unix, not(target_vendor = "apple"))))]
        let flags = 0;
        let socket = socket2::SockRef::from(&self.stream);
        if self.has_segment_limit() {
            // Linux then merges the bytes with no later ones, also in a retransmission.
            #[cfg(target_os = "linux")]
            let flags = flags | libc::MSG_EOR;
            let bytes = buffers.iter().flat_map(|buffer| buffer.iter().copied());
            let segment: Vec<u8> = bytes.take(SMALL_SEGMENT_BYTES).collect();
            return socket.send_with_flags(&segment, flags);
        }
        socket.send_vectored_with_flags(&buffers[..buffers.len().min(MAX_BUFFER_COUNT)], flags)
    }

    fn has_segment_limit(&self) -> bool {
        self.limits_segments.as_ref().is_some_and(|flag| flag.load(Ordering::Relaxed))
    }

    fn poll_send(
        &self,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.stream.poll_write_ready(context))?;
            match self.stream.try_io(Interest::WRITABLE, || self.send_buffers(buffers)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    /// Linux reports a socket as writable only once a third of its buffer is free, which takes a
    /// slow reader minutes. A send succeeds with any free space, and so shows the reader's progress.
    fn check_write_timeout(
        &mut self,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
        mut result: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let Some(timeout) = self.write_timeout else { return result };
        while result.is_pending() {
            match self.send_buffers(buffers) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    let (start_time, timer) = (self.stall).get_or_insert_with(|| {
                        (Instant::now(), Box::pin(sleep(timeout / ATTEMPT_COUNT)))
                    });
                    if start_time.elapsed() >= timeout {
                        return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
                    }
                    ready!(timer.as_mut().poll(context));
                    timer.set(sleep(timeout / ATTEMPT_COUNT));
                }
                sent => result = Poll::Ready(sent),
            }
        }
        self.stall = None;
        result
    }
}

impl AsyncRead for SignalFreeSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for SignalFreeSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.has_segment_limit() {
            return self.poll_write_vectored(context, &[IoSlice::new(buffer)]);
        }
        let result = Pin::new(&mut self.stream).poll_write(context, buffer);
        self.check_write_timeout(context, &[IoSlice::new(buffer)], result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = self.poll_send(context, buffers);
        self.check_write_timeout(context, buffers, result)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use tokio::io::AsyncWriteExt;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);

    #[tokio::test]
    async fn writes_one_small_segment_at_a_time_while_the_limit_is_set() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut socket, flag) = (SignalFreeSocket::new(stream), Arc::new(AtomicBool::new(true)));
        socket.limits_segments = Some(flag.clone());
        let buffers = [IoSlice::new(&[1; 100]), IoSlice::new(&[2; 1900])];
        assert_eq!(socket.write_vectored(&buffers).await.unwrap(), SMALL_SEGMENT_BYTES);
        assert_eq!(socket.write(&[3; 2000]).await.unwrap(), SMALL_SEGMENT_BYTES);
        flag.store(false, Ordering::Relaxed);
        assert_eq!(socket.write(&[4; 2000]).await.unwrap(), 2000);
    }

    #[tokio::test(start_paused = true)]
    async fn times_out_a_write_only_after_the_peer_stops_reading() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        socket2::SockRef::from(&listener).set_recv_buffer_size(4 * 1024).unwrap();
        let stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket2::SockRef::from(&stream).set_send_buffer_size(4 << 20).unwrap();
        stream.set_nonblocking(true).unwrap();
        let mut socket = SignalFreeSocket::new(TcpStream::from_std(stream).unwrap());
        socket.write_timeout = Some(TIMEOUT);
        let (mut peer, _) = listener.accept().unwrap();
        let writer = tokio::spawn(async move { socket.write_all(&vec![0; 64 << 20]).await });
        // The socket does not become writable within the timeout at this rate.
        for _ in 0..40 {
            sleep(TIMEOUT / 8).await;
            assert!(!writer.is_finished());
            peer.read_exact(&mut [0; 12 * 1024]).unwrap();
        }
        assert_eq!(writer.await.unwrap().unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
