//! Frames: a little-endian `u32` length and a payload.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use leasehold_protocol::Error;
use leasehold_protocol::wire::{FRAME_HEADER_BYTES, decode_frame_header};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// How long a server waits for the rest of a client's frame.
pub const FRAME_TIMEOUT: Duration = Duration::from_secs(10);
/// The size of the read buffer. Larger frames get their own, which is charged to a `FrameBudget`.
const BUFFER_BYTES: usize = 32 * 1024;

/// The memory that the large incomplete frames of many connections may occupy together.
///
/// A frame is charged as its bytes arrive, so a header alone holds nothing. Frames that grow this
/// way could all wait for each other, so half of the budget is lent only for a frame's whole rest.
#[derive(Clone, Debug)]
pub struct FrameBudget {
    increments: Arc<Semaphore>,
    remainders: Arc<Semaphore>,
}

impl FrameBudget {
    /// `max_bytes` must be at least twice the size of the largest frame.
    pub fn new(max_bytes: usize) -> Self {
        let create_half = || Arc::new(Semaphore::new(max_bytes / 2));
        Self { increments: create_half(), remainders: create_half() }
    }

    pub fn count_available_bytes(&self) -> usize {
        self.increments.available_permits() + self.remainders.available_permits()
    }

    /// Returns a permit for more of a frame whose buffer is full. Cancel-safe.
    async fn acquire_bytes(&self, buffer_bytes: usize, frame_bytes: usize) -> OwnedSemaphorePermit {
        let missing_bytes = (frame_bytes - buffer_bytes) as u32;
        let increment = missing_bytes.min(buffer_bytes as u32);
        match self.increments.clone().try_acquire_many_owned(increment) {
            Ok(permit) => permit,
            Err(_) => (self.remainders.clone().acquire_many_owned(missing_bytes).await)
                .expect("the semaphore is never closed"),
        }
    }
}

/// A frame that arrives at this rate never times out. A slower drip would only hold its buffer.
pub const MIN_FRAME_BYTES_PER_S: u32 = 4096;

/// Returns the time that `byte_count` more bytes add to an incomplete frame's deadline.
pub fn compute_frame_extension(byte_count: usize) -> Duration {
    Duration::from_millis(byte_count as u64 * 1000 / u64::from(MIN_FRAME_BYTES_PER_S))
}

#[derive(Debug)]
pub struct FrameReader<R> {
    input: R,
    buffer: BytesMut,
    max_frame_bytes: usize,
    frame_timeout: Option<Duration>,
    idle_timeout: Option<Duration>,
    budget: Option<FrameBudget>,
    /// These two belong to the incomplete frame at the start of `buffer`.
    deadline: Option<Instant>,
    permits: Vec<OwnedSemaphorePermit>,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(input: R, max_frame_bytes: usize) -> Self {
        Self {
            input,
            buffer: BytesMut::new(),
            max_frame_bytes,
            frame_timeout: None,
            idle_timeout: None,
            budget: None,
            deadline: None,
            permits: Vec::new(),
        }
    }

    /// Limits the time by which a frame may fall behind `MIN_FRAME_BYTES_PER_S`. An idle connection never times out.
    pub fn set_frame_timeout(&mut self, frame_timeout: Option<Duration>) {
        self.frame_timeout = frame_timeout;
    }

    /// Limits the time for which `read_frame` waits without receiving a byte, in or between frames.
    pub fn set_idle_timeout(&mut self, idle_timeout: Duration) {
        self.idle_timeout = Some(idle_timeout);
    }

    /// A server sets a budget on anonymous connections and removes it after authentication, so
    /// that anonymous clients can neither exhaust its memory nor delay an executor's commits.
    pub fn set_budget(&mut self, budget: Option<FrameBudget>) {
        self.budget = budget;
    }

    pub fn set_max_frame_bytes(&mut self, max_frame_bytes: usize) {
        self.max_frame_bytes = max_frame_bytes;
    }

    pub fn get_mut(&mut self) -> &mut R {
        &mut self.input
    }

    /// Returns the next payload, or `None` if the peer closed the connection between frames.
    /// Cancel-safe. After an error, [`find_protocol_error`] gives the reason to send to the peer.
    pub async fn read_frame(&mut self) -> io::Result<Option<Bytes>> {
        self.read_frame_with_progress(|| {}).await
    }

    /// Like `read_frame`, but calls `report_progress` after each part of an incomplete frame.
    pub async fn read_frame_with_progress(
        &mut self,
        mut report_progress: impl FnMut(),
    ) -> io::Result<Option<Bytes>> {
        loop {
            if let Some(payload) = self.take_buffered_frame()? {
                return Ok(Some(payload));
            } else if !self.buffer.is_empty() {
                report_progress();
            }
            if !self.receive_bytes().await? {
                return Ok(None);
            }
        }
    }

    /// Reads once, while [`take_buffered_frame`](Self::take_buffered_frame) has no frame. Returns
    /// false if the peer closed the connection between frames. Cancel-safe.
    pub async fn receive_bytes(&mut self) -> io::Result<bool> {
        let byte_count = match self.frame_timeout.filter(|_| !self.buffer.is_empty()) {
            None => self.fill_buffer().await?,
            Some(timeout) => {
                let deadline = *self.deadline.get_or_insert_with(|| Instant::now() + timeout);
                tokio::time::timeout_at(deadline, self.fill_buffer()).await.map_err(|_| {
                    let message = format!("a frame was not complete after {timeout:?}");
                    io::Error::new(io::ErrorKind::TimedOut, Error::Malformed(message))
                })??
            }
        };
        if let (Some(deadline), Some(timeout)) = (&mut self.deadline, self.frame_timeout) {
            *deadline =
                (*deadline + compute_frame_extension(byte_count)).min(Instant::now() + timeout);
        }
        if byte_count == 0 && !self.buffer.is_empty() {
            let error = Error::Malformed("the connection ended inside a frame".to_owned());
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, error));
        }
        Ok(byte_count > 0)
    }

    /// Returns the next payload if it has been received already.
    pub fn take_buffered_frame(&mut self) -> io::Result<Option<Bytes>> {
        let frame_bytes = self.get_frame_bytes()?;
        if self.buffer.len() < frame_bytes {
            return Ok(None);
        }
        let mut frame = self.buffer.split_to(frame_bytes).freeze();
        frame.advance(FRAME_HEADER_BYTES);
        if frame_bytes > BUFFER_BYTES {
            // Otherwise an idle connection would keep the large allocation.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        self.deadline = None;
        self.permits.clear();
        Ok(Some(frame))
    }

    /// Returns the size of the first frame with its header, or of the header until that is known.
    fn get_frame_bytes(&self) -> io::Result<usize> {
        let header = self.buffer.first_chunk().copied().unwrap_or_default();
        let length = decode_frame_header(header, self.max_frame_bytes)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        Ok(FRAME_HEADER_BYTES + length)
    }

    /// Returns the size that the buffer may have for the incomplete frame. Cancel-safe.
    async fn charge_frame(&mut self, frame_bytes: usize) -> usize {
        let Some(budget) = &self.budget else { return frame_bytes.max(BUFFER_BYTES) };
        let charged_bytes: usize = self.permits.iter().map(|permit| permit.num_permits()).sum();
        let mut allowed_bytes = BUFFER_BYTES + charged_bytes;
        while self.buffer.len() >= allowed_bytes {
            let permit = budget.acquire_bytes(allowed_bytes, frame_bytes).await;
            allowed_bytes += permit.num_permits();
            self.permits.push(permit);
        }
        allowed_bytes
    }

    async fn fill_buffer(&mut self) -> io::Result<usize> {
        let frame_bytes = self.get_frame_bytes()?;
        let allowed_bytes = self.charge_frame(frame_bytes).await;
        if self.buffer.capacity() < frame_bytes.min(allowed_bytes) {
            self.buffer.reserve(allowed_bytes - self.buffer.len());
        }
        let read = self.input.read_buf(&mut self.buffer);
        let result = match self.idle_timeout {
            Some(timeout) => tokio::time::timeout(timeout, read).await?,
            None => read.await,
        };
        match result {
            // A peer that exits sends no TLS close_notify. Lengths reveal truncation without it.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(0),
            result => result,
        }
    }
}

/// Returns the peer's error, if that is what made `read_frame` fail.
pub fn find_protocol_error(error: &io::Error) -> Option<&Error> {
    error.get_ref()?.downcast_ref()
}

/// Writes one frame and flushes it. To send several at once, use `wire::append_frame`.
pub async fn write_frame(output: &mut (impl AsyncWrite + Unpin), payload: &[u8]) -> io::Result<()> {
    let header = u32::try_from(payload.len()).map_err(io::Error::other)?.to_le_bytes();
    output.write_all_buf(&mut Buf::chain(&header[..], payload)).await?;
    output.flush().await
}
