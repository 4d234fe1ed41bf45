//! Output that never blocks or fails its caller, whatever the reader does.
//!
//! A thread of its own does the writing. While it is behind by `MAX_QUEUED_BYTES`, new messages are
//! dropped whole, and it reports their number once it can write again.

use std::io::{self, Write};
use std::os::fd::BorrowedFd;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{mem, thread};

use rustix::io::Errno;

const MAX_QUEUED_BYTES: usize = 1 << 20;
/// Another process may have made the shared descriptor non-blocking.
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// Each call of `write` is one message.
#[derive(Default)]
pub struct LossyWriter {
    queue: Mutex<Queue>,
    has_changed: Condvar,
}

#[derive(Default)]
struct Queue {
    messages: Vec<Vec<u8>>,
    /// Includes the messages that the thread has taken and not yet written.
    byte_count: usize,
    dropped_count: u64,
}

impl LossyWriter {
    /// `report_drops` gets the number of messages that were dropped, and may write another.
    pub fn start(output: BorrowedFd<'static>, report_drops: fn(u64)) -> io::Result<Arc<Self>> {
        let writer = Arc::new(Self::default());
        let shared_writer = writer.clone();
        thread::Builder::new().name("output".to_owned()).spawn(move || {
            leasehold_os::block_output_signals();
            loop {
                if let dropped_count @ 1.. = shared_writer.write_next_batch(output) {
                    report_drops(dropped_count);
                }
            }
        })?;
        Ok(writer)
    }

    pub fn queue_message(&self, message: &[u8]) {
        let mut queue = self.lock_queue();
        if queue.byte_count >= MAX_QUEUED_BYTES {
            queue.dropped_count += 1;
        } else if !message.is_empty() {
            queue.byte_count += message.len();
            queue.messages.push(message.to_vec());
            self.has_changed.notify_all();
        }
    }

    /// Returns the queued bytes and their limit.
    pub fn measure_usage(&self) -> (u64, u64) {
        (self.lock_queue().byte_count as u64, MAX_QUEUED_BYTES as u64)
    }

    /// Returns when every queued message is written, or after `timeout`.
    pub fn wait_until_written(&self, timeout: Duration) {
        let is_pending = |queue: &mut Queue| queue.byte_count > 0;
        drop(self.has_changed.wait_timeout_while(self.lock_queue(), timeout, is_pending));
    }

    /// Returns the number of messages that were dropped since the last batch.
    fn write_next_batch(&self, output: BorrowedFd<'_>) -> u64 {
        let queue =
            self.has_changed.wait_while(self.lock_queue(), |queue| queue.messages.is_empty());
        let messages = mem::take(&mut queue.unwrap_or_else(PoisonError::into_inner).messages);
        // One system call per message keeps the lines of processes that share a pipe apart.
        messages.iter().for_each(|message| write_message(output, message));
        let mut queue = self.lock_queue();
        queue.byte_count -= messages.iter().map(Vec::len).sum::<usize>();
        self.has_changed.notify_all();
        mem::take(&mut queue.dropped_count)
    }

    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Write for &LossyWriter {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        self.queue_message(message);
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Bypasses the lock of `std::io::stderr`, so that a blocked write blocks no other thread.
fn write_message(output: BorrowedFd<'_>, mut message: &[u8]) {
    while !message.is_empty() {
        match rustix::io::write(output, message) {
            Ok(byte_count @ 1..) => message = &message[byte_count..],
            Err(Errno::INTR | Errno::AGAIN) => thread::sleep(RETRY_DELAY),
            // The reader is gone, or the disk is full. There is nowhere to report that.
            Ok(0) | Err(_) => return,
        }
    }
}
