//! What carries the binary protocol's payloads: frames on TCP here, and WebSocket in `http`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_net::{FrameReader, Stream, find_protocol_error, write_frame};
use leasehold_protocol::Error;

/// A client that accepts no byte for this long is disconnected, which frees its responses.
pub(crate) const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// The connection cannot continue. The error, if any, is the client's error and is sent to it.
pub(crate) struct Closed(pub Option<Error>);

pub(crate) trait Transport: Send {
    /// Returns `None` if bytes have arrived that do not complete a payload. Cancel-safe.
    fn read_payload(&mut self) -> impl Future<Output = Result<Option<Bytes>, Closed>> + Send;
    /// Fails once the client has accepted no byte for `WRITE_TIMEOUT`.
    fn write_payload(&mut self, payload: Bytes) -> impl Future<Output = Result<(), Closed>> + Send;
    /// Replaces `WRITE_TIMEOUT`. A WebSocket, which no operator's command uses, keeps it.
    fn set_write_timeout(&mut self, _timeout: Duration) {}
    /// As [`Stream::set_segment_limit`]. Only executors need it, and they do not use WebSocket.
    fn set_segment_limit(&mut self, _is_enabled: bool) {}
}

impl Transport for FrameReader<Stream> {
    async fn read_payload(&mut self) -> Result<Option<Bytes>, Closed> {
        let to_closed = |error| Closed(find_protocol_error(&error).cloned());
        if let Some(payload) = self.take_buffered_frame().map_err(to_closed)? {
            return Ok(Some(payload));
        }
        match self.receive_bytes().await.map_err(to_closed)? {
            true => self.take_buffered_frame().map_err(to_closed),
            false => Err(Closed(None)),
        }
    }

    async fn write_payload(&mut self, payload: Bytes) -> Result<(), Closed> {
        write_frame(self.get_mut(), &payload).await.map_err(|_| Closed(None))
    }

    fn set_write_timeout(&mut self, timeout: Duration) {
        self.get_mut().set_write_timeout(timeout);
    }

    fn set_segment_limit(&mut self, is_enabled: bool) {
        self.get_mut().set_segment_limit(Arc::new(is_enabled.into()));
    }
}
