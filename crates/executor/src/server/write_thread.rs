//! A thread that takes over socket writes while the event loop is behind.
//!
//! With a connection per player, `send` is about 60% of a request, and batching cannot make it
//! cheaper. A core that slows down for a moment would thus build a queue of many milliseconds.
//! The thread only copies bytes that the loop has already released: see `journal/program-speed.md`.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use leasehold_net::write_bytes;
use mio::Waker;
use mio::net::TcpStream;

const WRITES_PER_BATCH: usize = 16;
/// Beyond these, the loop writes by itself. So the two threads share the work, and this thread
/// delays few responses if it is slow to run.
const MAX_PENDING_BATCHES: usize = 4;
/// A longer write costs by its size, so it stays on the loop, which accounts for its memory.
pub(super) const MAX_WRITE_BYTES: usize = 4096;

pub(super) struct Write {
    /// Keeps the descriptor open, and tells whether `client_index` still has the same client.
    pub socket: Arc<TcpStream>,
    pub client_index: usize,
    /// The part of `Batch::bytes` that has not been sent.
    pub range: Range<usize>,
}

#[derive(Default)]
pub(super) struct Batch {
    pub writes: Vec<Write>,
    pub bytes: Vec<u8>,
}

pub(super) struct WriteThread {
    open_batch: Batch,
    pending_count: usize,
    batches: Sender<Batch>,
    results: Receiver<Batch>,
}

impl WriteThread {
    /// `waker` signals each result.
    pub fn start_thread(waker: Arc<Waker>) -> io::Result<Self> {
        let ((batches, batch_receiver), (result_sender, results)) = (channel::<Batch>(), channel());
        std::thread::Builder::new().name("executor-writes".to_owned()).spawn(move || {
            leasehold_os::mark_interactive();
            for mut batch in batch_receiver {
                for Write { socket, range, .. } in &mut batch.writes {
                    // The loop repeats a failed write, and handles its error.
                    range.start += write_bytes(socket, &batch.bytes[range.clone()]).unwrap_or(0);
                }
                if result_sender.send(batch).is_ok() {
                    waker.wake().expect("the event loop can be woken");
                }
            }
        })?;
        Ok(Self { open_batch: Batch::default(), pending_count: 0, batches, results })
    }

    pub fn has_capacity(&self) -> bool {
        self.pending_count < MAX_PENDING_BATCHES
    }

    /// `submit_batch` must follow before the loop waits.
    pub fn add_write(&mut self, socket: Arc<TcpStream>, client_index: usize, bytes: &[u8]) {
        let Batch { writes, bytes: buffer } = &mut self.open_batch;
        writes.push(Write {
            socket,
            client_index,
            range: buffer.len()..buffer.len() + bytes.len(),
        });
        buffer.extend_from_slice(bytes);
        if writes.len() == WRITES_PER_BATCH {
            self.submit_batch();
        }
    }

    pub fn submit_batch(&mut self) {
        if !self.open_batch.writes.is_empty() {
            self.pending_count += 1;
            let result = self.batches.send(std::mem::take(&mut self.open_batch));
            assert!(result.is_ok(), "the thread runs until its sender is dropped");
        }
    }

    pub fn poll_result(&mut self) -> Option<Batch> {
        let batch = (self.pending_count > 0).then(|| self.results.try_recv().ok())??;
        self.pending_count -= 1;
        Some(batch)
    }
}
