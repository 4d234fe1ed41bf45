//! The binary protocol over WebSocket, for browsers.

use std::future::ready;

use axum::Extension;
use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use leasehold_protocol::limits::MAX_REQUEST_FRAME_BYTES;

use super::connection::InputMeter;
use super::error::ApiResult;
use super::server::Shared;
use crate::NodeHandle;

/// The default of 128 KiB per socket would dominate the memory of idle spectators.
const BUFFER_BYTES: usize = 8 * 1024;
/// The header and the mask of a client's control frame.
const CONTROL_OVERHEAD_BYTES: usize = 6;

pub(super) async fn open_socket(
    State(server): Shared,
    Extension(meter): Extension<InputMeter>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> ApiResult {
    let upgrade = upgrade?
        .max_message_size(MAX_REQUEST_FRAME_BYTES)
        .max_frame_size(MAX_REQUEST_FRAME_BYTES)
        .read_buffer_size(BUFFER_BYTES)
        .write_buffer_size(BUFFER_BYTES);
    let permit = server.admit_stream()?;
    Ok(upgrade.on_upgrade(async move |socket| {
        serve_socket(&server.node, socket, meter).await;
        drop(permit);
    }))
}

async fn serve_socket(node: &NodeHandle, socket: WebSocket, meter: InputMeter) {
    let (output, input) = socket.split();
    let input = input.take_while(|message| ready(message.is_ok())).filter_map(move |message| {
        ready(message.ok().and_then(|message| extract_payload(message, &meter)))
    });
    let mut output =
        output.with(|payload: Bytes| ready(Ok::<_, axum::Error>(Message::Binary(payload))));
    node.serve_payloads(input, &mut output).await;
    // The peer may have closed the socket first.
    output.close().await.ok();
}

fn extract_payload(message: Message, meter: &InputMeter) -> Option<Bytes> {
    match message {
        // The node answers text as it does any other malformed payload.
        Message::Binary(_) | Message::Text(_) => {
            meter.finish_input();
            Some(message.into_data())
        }
        Message::Ping(_) | Message::Pong(_) | Message::Close(_) => {
            meter.discount_bytes(message.into_data().len() + CONTROL_OVERHEAD_BYTES);
            None
        }
    }
}
