//! The binary protocol over WebSocket, for browsers.

use std::io;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use bytes::{Buf, Bytes, BytesMut};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use leasehold_net::websocket::{
    Decoded, MAX_PIECE_BYTES, MessageDecoder, append_close_frame, append_message_header,
    to_upgrade_error,
};
use leasehold_net::{FRAME_TIMEOUT, compute_frame_extension};
use leasehold_protocol::Error;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout_at};
use tungstenite::handshake::server::create_response_with_body;

use super::error::ApiResult;
use super::input::InputMeter;
use super::server::Shared;
use crate::NodeHandle;
use crate::connection::Connection;
use crate::fair_permits::{assign_client_host, get_client_host};
use crate::runtimes::spawn_movable;
use crate::transport::{Closed, Transport};

const READ_BUFFER_BYTES: usize = 8 * 1024;

pub(super) async fn open_socket(
    State(server): Shared,
    Extension(meter): Extension<InputMeter>,
    request: Request,
) -> ApiResult {
    let response = create_response_with_body(&request, Body::empty).map_err(to_upgrade_error)?;
    let permit = server.admit_stream()?;
    spawn_movable(assign_client_host(get_client_host(), async move {
        if let Ok(stream) = hyper::upgrade::on(request).await {
            serve_socket(server.node.clone(), TokioIo::new(stream), meter).await;
        }
        drop(permit);
    }));
    Ok(response)
}

async fn serve_socket(node: NodeHandle, stream: TokioIo<Upgraded>, meter: InputMeter) {
    let mut socket = Socket {
        stream,
        meter,
        decoder: MessageDecoder::default(),
        input: BytesMut::new(),
        output: Vec::new(),
        deadline: None,
        is_inside_frame: false,
    };
    if let Some(mut connection) = Connection::accept(node, &mut socket).await {
        while connection.serve_turn().await.is_continue() {}
    }
    // The client may have closed the socket first.
    socket.close_stream().await.ok();
}

struct Socket {
    stream: TokioIo<Upgraded>,
    meter: InputMeter,
    decoder: MessageDecoder,
    input: BytesMut,
    /// Control frames and a header that have not been sent.
    output: Vec<u8>,
    /// When the incomplete message times out.
    deadline: Option<Instant>,
    /// A write was cancelled or failed, so no frame can follow it.
    is_inside_frame: bool,
}

impl Socket {
    fn decode_input(&mut self) -> Result<Decoded, Error> {
        let mut rest = &self.input[..];
        let decoded = self.decoder.decode_message(&mut rest, &mut self.output)?;
        self.input.advance(self.input.len() - rest.len());
        let is_partial = self.decoder.has_partial_message() || !self.input.is_empty();
        if decoded == Decoded::Incomplete && is_partial {
            self.deadline.get_or_insert_with(|| Instant::now() + FRAME_TIMEOUT);
        } else {
            self.deadline = None;
            self.meter.finish_input();
        }
        Ok(decoded)
    }

    /// Sends the pongs first, which bounds them. Cancel-safe.
    async fn receive_input(&mut self) -> io::Result<usize> {
        while !self.output.is_empty() {
            match self.stream.write(&self.output).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                byte_count => drop(self.output.drain(..byte_count)),
            }
        }
        self.stream.flush().await?;
        self.input.reserve(READ_BUFFER_BYTES - self.input.len());
        let byte_count = self.stream.read_buf(&mut self.input).await?;
        if let Some(deadline) = &mut self.deadline {
            *deadline = (*deadline + compute_frame_extension(byte_count))
                .min(Instant::now() + FRAME_TIMEOUT);
        }
        Ok(byte_count)
    }

    /// Sends the pending control frames, and then the frame of `payload` unless that is empty.
    async fn send_output(&mut self, payload: &[u8]) -> io::Result<()> {
        if std::mem::replace(&mut self.is_inside_frame, true) {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        let mut prefix = &(payload.len() as u32).to_le_bytes()[..];
        for piece in payload.chunks(MAX_PIECE_BYTES - prefix.len()) {
            append_message_header(&mut self.output, prefix.len() + piece.len());
            self.output.extend(std::mem::take(&mut prefix));
            self.stream.write_all_buf(&mut Buf::chain(&self.output[..], piece)).await?;
            self.output.clear();
        }
        self.stream.write_all(&self.output).await?;
        self.output.clear();
        self.is_inside_frame = false;
        self.stream.flush().await
    }

    async fn close_stream(&mut self) -> io::Result<()> {
        append_close_frame(&mut self.output);
        self.send_output(&[]).await?;
        self.stream.shutdown().await
    }
}

impl Transport for &mut Socket {
    async fn read_payload(&mut self) -> Result<Option<Bytes>, Closed> {
        let mut has_read = false;
        loop {
            match self.decode_input().map_err(|error| Closed(Some(error)))? {
                Decoded::Message(payload) => return Ok(Some(payload.into())),
                Decoded::Closed => return Err(Closed(None)),
                Decoded::Incomplete if has_read && self.deadline.is_some() => return Ok(None),
                Decoded::Incomplete => has_read = true,
            }
            let result = match self.deadline {
                None => self.receive_input().await,
                Some(deadline) => {
                    timeout_at(deadline, self.receive_input()).await.map_err(|_| {
                        let message = format!("a message was not complete after {FRAME_TIMEOUT:?}");
                        Closed(Some(Error::Malformed(message)))
                    })?
                }
            };
            if !result.is_ok_and(|byte_count| byte_count > 0) {
                return Err(Closed(None));
            }
        }
    }

    async fn write_payload(&mut self, payload: Bytes) -> Result<(), Closed> {
        self.send_output(&payload).await.map_err(|_| Closed(None))
    }
}
