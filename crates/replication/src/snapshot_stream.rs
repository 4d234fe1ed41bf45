//! The two ends of a state's transfer. Each runs the application on a thread that outlives a
//! connection, so an interrupted transfer continues without a copy of the stream on either disk.

use std::collections::VecDeque;
use std::io::{self, BufWriter, Read, Write};
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use bytes::{Buf, Bytes};
use leasehold_consensus::LogPosition;

use crate::files::lock;
use crate::snapshot::{CHUNK_BYTES, SnapshotStore, WrittenSnapshot};
use crate::{AgreedState, StateReceiver};

const QUEUED_CHUNKS: usize = 4;
/// Exceeds what the sockets' buffers can lose of a connection.
const RETAINED_CHUNKS: usize = 32;

/// Each chunk has at most `CHUNK_BYTES`, and only the last one is empty.
pub(crate) struct OutgoingStream {
    pub(crate) id: u64,
    pub(crate) position: LogPosition,
    /// `None` once the stream has failed or is closed.
    window: Mutex<Option<Window>>,
}

struct Window {
    later_chunks: Receiver<Bytes>,
    chunks: VecDeque<Bytes>,
    first_number: u64,
}

struct ChunkSender(SyncSender<Bytes>);

impl Write for ChunkSender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK_BYTES)];
        if !chunk.is_empty() {
            self.0.send(Bytes::copy_from_slice(chunk)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl OutgoingStream {
    /// The state's writer gets a `BrokenPipe` error once the stream is closed or dropped.
    pub(crate) fn start(AgreedState { position, write_state }: AgreedState) -> io::Result<Self> {
        let (sender, later_chunks) = sync_channel(QUEUED_CHUNKS);
        thread::Builder::new().name("state-sender".to_owned()).spawn(move || {
            let mut output = BufWriter::with_capacity(CHUNK_BYTES, ChunkSender(sender));
            if write_state(&mut output).and_then(|()| output.flush()).is_ok() {
                _ = output.get_ref().0.send(Bytes::new());
            }
        })?;
        let window = Window { later_chunks, chunks: VecDeque::new(), first_number: 0 };
        Ok(Self { id: rand::random(), position, window: Mutex::new(Some(window)) })
    }

    pub(crate) fn can_resume(&self, number: u64) -> bool {
        lock(&self.window).as_ref().is_some_and(|Window { chunks, first_number, .. }| {
            (*first_number..=first_number + chunks.len() as u64).contains(&number)
        })
    }

    /// `number` is at most one more than that of any earlier call.
    pub(crate) fn read_chunk(&self, number: u64) -> io::Result<Bytes> {
        let mut guard = lock(&self.window);
        let mut find_chunk = || {
            let window = guard.as_mut()?;
            let index = number.checked_sub(window.first_number)?;
            if let Some(chunk) = window.chunks.get(index as usize) {
                return Some(chunk.clone());
            }
            let Ok(chunk) = window.later_chunks.recv() else {
                *guard = None;
                return None;
            };
            window.chunks.push_back(chunk.clone());
            if window.chunks.len() > RETAINED_CHUNKS {
                window.chunks.pop_front();
                window.first_number += 1;
            }
            Some(chunk)
        };
        find_chunk().ok_or_else(|| io::Error::other(format!("the state has no chunk {number}")))
    }

    pub(crate) fn close(&self) {
        *lock(&self.window) = None;
    }
}

/// Dropping it fails the application's next read, which deletes what has arrived.
pub(crate) struct IncomingStream {
    chunks: SyncSender<Bytes>,
    thread: JoinHandle<io::Result<WrittenSnapshot>>,
}

struct ChunkReceiver {
    later_chunks: Receiver<Bytes>,
    chunk: Bytes,
    has_ended: bool,
}

impl Read for ChunkReceiver {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.is_empty() && !self.has_ended {
            self.chunk = self.later_chunks.recv().map_err(|_| io::ErrorKind::ConnectionAborted)?;
            self.has_ended = self.chunk.is_empty();
        }
        (&mut self.chunk).reader().read(buffer)
    }
}

impl IncomingStream {
    pub(crate) fn start(
        snapshots: SnapshotStore,
        position: LogPosition,
        receive_state: StateReceiver,
    ) -> io::Result<Self> {
        let (chunks, later_chunks) = sync_channel(QUEUED_CHUNKS);
        let mut input = ChunkReceiver { later_chunks, chunk: Bytes::new(), has_ended: false };
        let thread = thread::Builder::new().name("state-receiver".to_owned()).spawn(move || {
            let mut store = None;
            let result = snapshots.write(position, |output| {
                store = receive_state(&mut input, output)?;
                Ok(())
            });
            match (result, store) {
                (Ok(snapshot), Some(store)) => Ok(snapshot.attach_store(store)),
                (Err(error), Some(store)) => {
                    (store.handle_decision)(false);
                    Err(error)
                }
                (result, None) => result,
            }
        })?;
        Ok(Self { chunks, thread })
    }

    /// Returns whether the application expects more. Otherwise `finish` has its result.
    pub(crate) fn append_chunk(&self, chunk: Bytes) -> bool {
        let is_last = chunk.is_empty();
        self.chunks.send(chunk).is_ok() && !is_last
    }

    pub(crate) fn finish(self) -> io::Result<WrittenSnapshot> {
        self.thread.join().expect("the application does not panic")
    }
}
