//! The limits on the input that an HTTP connection may hold in memory, and on its duration.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::{Body as _, Incoming};
use leasehold_net::{FRAME_TIMEOUT, Stream, compute_frame_extension};
use leasehold_protocol::limits::MAX_TRANSACTION_BYTES;
use leasehold_protocol::{Error, check_limit};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, Sleep, sleep, timeout};
use tokio_util::sync::PollSemaphore;

/// Holds the largest transaction in base64.
const MAX_BODY_BYTES: usize = MAX_TRANSACTION_BYTES / 2 * 3;
/// A request or WebSocket message above this size needs one of `MAX_LARGE_INPUTS` permits.
const SMALL_INPUT_BYTES: usize = 32 * 1024;
pub(super) const MAX_LARGE_INPUTS: usize = 64;
/// How long a closing connection discards the rest of a refused request.
const LINGER_TIMEOUT: Duration = Duration::from_secs(5);

/// Receives the whole body before the handler runs, within the limits on its size and duration.
pub(super) async fn receive_body(body: Incoming) -> Result<Body, Error> {
    const SUBJECT: &str = "the request body's size in bytes";
    if body.is_end_stream() {
        return Ok(Body::empty());
    }
    check_limit(SUBJECT, body.size_hint().lower() as usize, MAX_BODY_BYTES)?;
    match timeout(FRAME_TIMEOUT, Limited::new(body, MAX_BODY_BYTES).collect()).await {
        Ok(Ok(body)) => Ok(body.to_bytes().into()),
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(Error::TooLarge {
            subject: format!("a lower bound of {SUBJECT}"),
            size: MAX_BODY_BYTES as u64 + 1,
            limit: MAX_BODY_BYTES as u64,
        }),
        Ok(Err(error)) => Err(Error::Malformed(error.to_string())),
        Err(_) => Err(Error::Malformed(format!("the body is incomplete after {FRAME_TIMEOUT:?}"))),
    }
}

/// Counts the bytes of a connection's incomplete request or WebSocket message.
#[derive(Clone, Default)]
pub(super) struct InputMeter(Arc<Mutex<IncompleteInput>>);

#[derive(Default)]
struct IncompleteInput {
    byte_count: usize,
    /// These three are set once `byte_count` is above `SMALL_INPUT_BYTES`.
    deadline: Option<Pin<Box<Sleep>>>,
    waiter: Option<PollSemaphore>,
    permit: Option<OwnedSemaphorePermit>,
}

impl InputMeter {
    /// Starts counting the next input. The caller keeps the permit for as long as the input.
    pub fn finish_input(&self) -> Option<OwnedSemaphorePermit> {
        std::mem::take(&mut *self.lock_input()).permit
    }

    fn lock_input(&self) -> MutexGuard<'_, IncompleteInput> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

pub(super) struct LimitedStream {
    pub stream: Stream,
    pub meter: InputMeter,
    pub large_inputs: Arc<Semaphore>,
    /// Set once the output has been shut down.
    pub linger_deadline: Option<Pin<Box<Sleep>>>,
}

/// Starts `deadline` unless it runs already, and fails once it has passed.
fn check_deadline(
    deadline: &mut Option<Pin<Box<Sleep>>>,
    duration: Duration,
    context: &mut Context<'_>,
) -> io::Result<()> {
    match deadline.get_or_insert_with(|| Box::pin(sleep(duration))).as_mut().poll(context) {
        Poll::Ready(()) => Err(io::ErrorKind::TimedOut.into()),
        Poll::Pending => Ok(()),
    }
}

impl AsyncRead for LimitedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, meter, large_inputs, .. } = self.get_mut();
        let mut input = meter.lock_input();
        if input.byte_count > SMALL_INPUT_BYTES {
            check_deadline(&mut input.deadline, FRAME_TIMEOUT, context)?;
            if input.permit.is_none() {
                let waiter =
                    (input.waiter).get_or_insert_with(|| PollSemaphore::new(large_inputs.clone()));
                input.permit = ready!(waiter.poll_acquire(context));
            }
        }
        let previous_length = buffer.filled().len();
        ready!(Pin::new(stream).poll_read(context, buffer))?;
        let byte_count = buffer.filled().len() - previous_length;
        input.byte_count += byte_count;
        if let Some(timer) = &mut input.deadline {
            let deadline = timer.deadline() + compute_frame_extension(byte_count);
            timer.as_mut().reset(deadline.min(Instant::now() + FRAME_TIMEOUT));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for LimitedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, buffers)
    }

    /// Makes hyper queue a response without copying it, so that it keeps its permit until sent.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    /// Waits for the client's end of the input. A close with unread input resets the connection,
    /// which can destroy the response, and which a proxy takes for a failure of this node.
    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { stream, meter, linger_deadline, .. } = self.get_mut();
        if linger_deadline.is_none() {
            ready!(Pin::new(&mut *stream).poll_shutdown(context))?;
            meter.finish_input();
        }
        let mut bytes = [MaybeUninit::uninit(); SMALL_INPUT_BYTES];
        while check_deadline(linger_deadline, LINGER_TIMEOUT, context).is_ok() {
            let mut buffer = ReadBuf::uninit(&mut bytes);
            let result = ready!(Pin::new(&mut *stream).poll_read(context, &mut buffer));
            if result.is_err() || buffer.filled().is_empty() {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }
}
