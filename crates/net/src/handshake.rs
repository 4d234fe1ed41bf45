//! The client's side of the binary protocol's handshake.

use std::io;

use leasehold_protocol::ChainId;
use leasehold_protocol::limits::MAX_RESPONSE_FRAME_BYTES;
use leasehold_protocol::wire::Hello;
use tokio::io::{ReadHalf, WriteHalf};

use crate::{FrameReader, Stream, write_frame};

/// A connection to a server that has this program's wire version and the expected chain.
#[derive(Debug)]
pub struct ClientConnection {
    pub reader: FrameReader<ReadHalf<Stream>>,
    pub writer: WriteHalf<Stream>,
    /// The nonce of the server's `Hello`, which a proof of a key signs.
    pub nonce: [u8; 16],
}

impl ClientConnection {
    /// Exchanges `Hello`s. For a server of another version or chain, the error has the kind
    /// `InvalidData`, and [`crate::find_protocol_error`] returns the mismatch.
    pub async fn open(stream: Stream, chain_id: ChainId) -> io::Result<Self> {
        let (input, mut writer) = tokio::io::split(stream);
        // A client's nonce challenges nothing.
        write_frame(&mut writer, &Hello { chain_id, nonce: [0; 16] }.encode()).await?;
        let mut reader = FrameReader::new(input, MAX_RESPONSE_FRAME_BYTES);
        let payload = reader.read_frame().await?.ok_or_else(|| {
            io::Error::new(io::ErrorKind::UnexpectedEof, "the server sent no handshake")
        })?;
        let Hello { nonce, .. } = Hello::decode(&payload, chain_id)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        Ok(Self { reader, writer, nonce })
    }
}
