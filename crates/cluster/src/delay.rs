//! The propagation delay of proxied links.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

const CHUNK_BYTES: usize = 16 * 1024;
const MAX_CHUNKS_IN_FLIGHT: usize = 1024;

/// A one-way delay, which any number of directions may share.
#[derive(Debug)]
pub struct LinkDelay {
    duration: Duration,
    byte_count: AtomicU64,
}

impl LinkDelay {
    pub fn new(duration: Duration) -> Self {
        Self { duration, byte_count: AtomicU64::new(0) }
    }

    /// Counts the bytes that were sent in those directions.
    pub fn count_bytes(&self) -> u64 {
        self.byte_count.load(Ordering::Relaxed)
    }

    /// Returns the delay of a datagram.
    pub(crate) fn record_datagram(&self, byte_count: usize) -> Duration {
        self.byte_count.fetch_add(byte_count as u64, Ordering::Relaxed);
        self.duration
    }

    /// Copies `input` until it ends. Later bytes do not wait for the delay of earlier ones.
    pub(crate) async fn copy_bytes(
        &self,
        mut input: impl AsyncRead + Unpin,
        mut output: impl AsyncWrite + Unpin,
    ) {
        let (sender, mut receiver) = mpsc::channel(MAX_CHUNKS_IN_FLIGHT);
        let read_chunks = async move {
            let mut buffer = vec![0; CHUNK_BYTES];
            loop {
                let length = input.read(&mut buffer).await.unwrap_or(0);
                self.byte_count.fetch_add(length as u64, Ordering::Relaxed);
                let chunk = (Instant::now() + self.duration, buffer[..length].to_vec());
                if sender.send(chunk).await.is_err() || length == 0 {
                    return Ok(());
                }
            }
        };
        let write_chunks = async move {
            while let Some((time, chunk)) = receiver.recv().await {
                sleep_until(time).await;
                output.write_all(&chunk).await?;
            }
            io::Result::Ok(())
        };
        // An error means that the receiver has closed its connection.
        drop(tokio::try_join!(read_chunks, write_chunks));
    }
}
