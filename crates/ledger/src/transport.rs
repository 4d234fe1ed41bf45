//! What carries the binary protocol's payloads: frames on TCP here, and WebSocket in `http`.

use bytes::Bytes;
use leasehold_net::{FrameReader, Stream, find_protocol_error, write_frame};
use leasehold_protocol::Error;

/// The connection cannot continue. The error, if any, is the client's error and is sent to it.
pub(crate) struct Closed(pub Option<Error>);

pub(crate) trait Transport: Send {
    /// Cancel-safe.
    fn read_payload(&mut self) -> impl Future<Output = Result<Bytes, Closed>> + Send;
    fn write_payload(&mut self, payload: Bytes) -> impl Future<Output = Result<(), Closed>> + Send;
}

impl Transport for FrameReader<Stream> {
    async fn read_payload(&mut self) -> Result<Bytes, Closed> {
        match self.read_frame().await {
            Ok(payload) => payload.ok_or(Closed(None)),
            Err(error) => Err(Closed(find_protocol_error(&error).cloned())),
        }
    }

    async fn write_payload(&mut self, payload: Bytes) -> Result<(), Closed> {
        write_frame(self.get_mut(), &payload).await.map_err(|_| Closed(None))
    }
}
