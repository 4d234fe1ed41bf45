//! Copies bytes between one socket and the core.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, Waker, ready};

use leasehold_net::{Connector, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

use super::Driver;
use super::native::read_clock;
use leasehold_client_core::ConnectionId;

const READ_BUFFER_BYTES: usize = 64 * 1024;
/// After this many reads the task yields, so that a burst on one connection delays no other.
const READS_PER_TURN: usize = 2;

thread_local! {
    /// Shared by all connections of a thread, so that an idle one holds no buffer.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
}

/// The output that remained when the client was dropped.
pub(super) type FinalOutput = Arc<OnceLock<Vec<u8>>>;

struct Connection {
    id: ConnectionId,
    stream: Stream,
    output: Vec<u8>,
    written_bytes: usize,
    /// Output accumulates until this time.
    next_write_at: Option<Instant>,
    /// Created when output first has to wait.
    timer: Option<Pin<Box<Sleep>>>,
    final_output: FinalOutput,
}

/// Writes as much of the final output as the socket takes at once. This also runs when the runtime
/// shuts down without polling the task again.
impl Drop for Connection {
    fn drop(&mut self) {
        let Some(output) = self.final_output.get() else { return };
        self.output.extend_from_slice(output);
        let context = &mut Context::from_waker(Waker::noop());
        if self.poll_write_output(context).is_ready() {
            drop(Pin::new(&mut self.stream).poll_flush(context));
        }
    }
}

pub(super) async fn run_connection(
    driver: Weak<Driver>,
    connector: Connector,
    id: ConnectionId,
    address: String,
    final_output: FinalOutput,
) {
    let error = match connector.connect(&address).await {
        Ok(stream) => {
            let mut connection = Connection {
                id,
                stream,
                output: Vec::new(),
                written_bytes: 0,
                next_write_at: None,
                timer: None,
                final_output,
            };
            poll_fn(|context| match driver.upgrade() {
                Some(driver) => connection.poll_until_error(&driver, context),
                // The driver is being dropped, and aborts this task once `final_output` is set.
                None => Poll::Pending,
            })
            .await
        }
        Err(error) => error,
    };
    tracing::debug!(address, %error, "a connection ended");
    if let Some(driver) = driver.upgrade() {
        let _input = driver.lock_input();
        driver.update_core(|core, now| core.handle_disconnect(now, id, error.to_string()));
    }
}

impl Connection {
    fn poll_until_error(&mut self, driver: &Driver, context: &mut Context<'_>) -> Poll<io::Error> {
        // Writing comes first, so that a long input cannot delay it. Output that the input causes
        // wakes this task again.
        if let Poll::Ready(Err(error)) = self.poll_write(driver, context) {
            return Poll::Ready(error);
        }
        READ_BUFFER.with_borrow_mut(|buffer| {
            for _ in 0..READS_PER_TURN {
                let mut input = ReadBuf::new(buffer);
                if let Err(error) =
                    ready!(Pin::new(&mut self.stream).poll_read(context, &mut input))
                {
                    return Poll::Ready(error);
                }
                if input.filled().is_empty() {
                    return Poll::Ready(io::Error::other("the peer closed the connection"));
                }
                let _input = driver.lock_input();
                driver.update(|shared, now| shared.handle_input(now, self.id, input.filled()));
            }
            context.waker().wake_by_ref();
            Poll::Pending
        })
    }

    fn poll_write_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.written_bytes < self.output.len() {
            let unwritten = &self.output[self.written_bytes..];
            match ready!(Pin::new(&mut self.stream).poll_write(context, unwritten))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.written_bytes += length,
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_write(&mut self, driver: &Driver, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            ready!(self.poll_write_output(context))?;
            let mut shared = driver.lock();
            if self.next_write_at.is_some()
                && shared.core.has_output(self.id)
                && self.poll_write_time(context).is_pending()
            {
                drop(shared);
                return Pin::new(&mut self.stream).poll_flush(context);
            }
            shared.core.take_output(self.id, &mut self.output);
            self.written_bytes = 0;
            if self.output.is_empty() {
                shared.wait_for_output(self.id, context.waker());
                drop(shared);
                return Pin::new(&mut self.stream).poll_flush(context);
            }
            let interval = shared.core.record_write(read_clock(), self.id);
            self.next_write_at = interval.map(|interval| Instant::now() + interval);
        }
    }

    fn poll_write_time(&mut self, context: &mut Context<'_>) -> Poll<()> {
        // The timer rounds up to a millisecond, so a wake-up for input often precedes it.
        let Some(time) = self.next_write_at.filter(|&time| Instant::now() < time) else {
            return Poll::Ready(());
        };
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(time)));
        if timer.deadline() != time {
            timer.as_mut().reset(time);
        }
        timer.as_mut().poll(context)
    }
}
