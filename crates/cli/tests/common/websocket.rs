//! The client's side of the binary protocol over WebSocket.

use std::io::{Read, Write};

use leasehold_net::websocket::MAX_PIECE_BYTES;
use leasehold_protocol::wire::take_frame;
use tungstenite::WebSocket;

/// Joins the pieces of the next frame, and returns its payload. Servers start each frame in a new
/// message.
pub fn read_payload(socket: &mut WebSocket<impl Read + Write>) -> anyhow::Result<Vec<u8>> {
    let mut stream = Vec::new();
    loop {
        let piece = socket.read()?.into_data();
        assert!(piece.len() <= MAX_PIECE_BYTES, "a message has {} bytes", piece.len());
        stream.extend(piece);
        if let Some(payload) = take_frame(&mut &stream[..], usize::MAX)? {
            return Ok(payload.to_vec());
        }
    }
}
