//! Framing and the handshake of the binary protocol.
//!
//! A frame is a little-endian `u32` length and a payload. Over WebSocket, each message of the client
//! is one payload, and those of the server carry its frames in pieces.
//!
//! Each side's first payload is a [`Hello`], sent without waiting for the other's. Every
//! later payload is one or more concatenated postcard messages.

mod executor;
mod ledger;
mod probe;
mod stream;

pub use executor::*;
pub use ledger::*;
pub use probe::*;
use serde::{Deserialize, Serialize};
pub use stream::*;

use crate::{ChainId, Error, check_limit};

pub const WIRE_VERSION: u16 = 5;
/// Of the messages between ledger nodes, which carry some of the client protocol's.
pub const PEER_VERSION: u16 = 6;
pub const FRAME_HEADER_BYTES: usize = 4;
const MAGIC: [u8; 4] = *b"LSHD";

/// Encoded as `MAGIC`, `WIRE_VERSION` (little-endian) and the fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub chain_id: ChainId,
    /// Random per connection. A ledger node's is the challenge for `LedgerRequest::FollowLease`.
    pub nonce: [u8; 16],
}

impl Hello {
    pub fn encode(&self) -> Vec<u8> {
        encode_value(&(MAGIC, WIRE_VERSION.to_le_bytes(), self))
    }

    /// Decodes the peer's first payload, and checks its protocol, version and chain.
    pub fn decode(payload: &[u8], chain_id: ChainId) -> Result<Self, Error> {
        let Some(([low, high], fields)) =
            payload.strip_prefix(&MAGIC).and_then(<[u8]>::split_first_chunk)
        else {
            return Err(Error::Malformed(
                "the first frame is not a Leasehold handshake".to_owned(),
            ));
        };
        let version = u16::from_le_bytes([*low, *high]);
        if version != WIRE_VERSION {
            return Err(Error::Invalid(format!(
                "the peer has protocol version {version}, and this program has {WIRE_VERSION}: \
                 clients and nodes need the same release"
            )));
        }
        let hello: Self = decode_value(fields)?;
        if hello.chain_id != chain_id {
            return Err(Error::ChainMismatch(format!(
                "the peer is on chain {}, not {chain_id}",
                hello.chain_id
            )));
        }
        Ok(hello)
    }
}

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut output = Vec::new();
    append_value(&mut output, value);
    output
}

#[inline]
pub fn append_value(output: &mut Vec<u8>, value: &impl Serialize) {
    postcard::serialize_with_flavor(value, AppendFlavor(output))
        .expect("protocol types have known lengths");
}

/// Decodes a value that fills `encoding`.
pub fn decode_value<'a, T: Deserialize<'a>>(encoding: &'a [u8]) -> Result<T, Error> {
    postcard::from_bytes_exact(encoding).map_err(|error| Error::Malformed(error.to_string()))
}

/// Decodes the messages of one payload. The iterator ends after an error.
#[inline]
pub fn decode_messages<'a, T: Deserialize<'a>>(
    mut payload: &'a [u8],
) -> impl Iterator<Item = Result<T, Error>> {
    std::iter::from_fn(move || {
        let input = Some(std::mem::take(&mut payload)).filter(|input| !input.is_empty())?;
        Some(match postcard::take_from_bytes(input) {
            Ok((message, rest)) => {
                payload = rest;
                Ok(message)
            }
            Err(error) => Err(Error::Malformed(error.to_string())),
        })
    })
}

/// Returns the length of the frame's payload.
#[inline]
pub fn decode_frame_header(
    header: [u8; FRAME_HEADER_BYTES],
    max_bytes: usize,
) -> Result<usize, Error> {
    let length = u32::from_le_bytes(header) as usize;
    match header {
        _ if length <= max_bytes => Ok(length),
        // The content types of a TLS alert and of a handshake, and a version of the record layer.
        [21 | 22, 3, 1..=3, _] => Err(Error::Invalid(
            "the peer uses TLS, and this side does not: a profile needs `ca`, and a node `[tls]`"
                .to_owned(),
        )),
        _ => check_limit("the frame's size in bytes", length, max_bytes).map(|()| length),
    }
}

/// Removes the first frame from `input` and returns its payload, once it is complete.
#[inline]
pub fn take_frame<'a>(input: &mut &'a [u8], max_bytes: usize) -> Result<Option<&'a [u8]>, Error> {
    let Some((header, rest)) = input.split_first_chunk::<FRAME_HEADER_BYTES>() else {
        return Ok(None);
    };
    let length = decode_frame_header(*header, max_bytes)?;
    let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    *input = rest;
    Ok(Some(payload))
}

/// Appends a frame whose payload is what `write_payload` appends.
pub fn append_frame(output: &mut Vec<u8>, write_payload: impl FnOnce(&mut Vec<u8>)) {
    let start = output.len();
    output.extend([0; FRAME_HEADER_BYTES]);
    write_payload(output);
    let length = (output.len() - start - FRAME_HEADER_BYTES) as u32;
    output[start..][..FRAME_HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// Makes postcard append to a vector with slice copies.
struct AppendFlavor<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for AppendFlavor<'_> {
    type Output = ();
    type PushError = std::convert::Infallible;
    type FinalizeError = std::convert::Infallible;

    #[inline]
    fn try_push(&mut self, byte: u8) -> Result<(), Self::PushError> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> Result<(), Self::PushError> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> Result<(), Self::FinalizeError> {
        Ok(())
    }
}

/// Replaces the decoder of a response that no browser requests, which keeps it out of the bundle.
#[cfg(target_family = "wasm")]
pub(crate) fn refuse_value<'de, D: serde::Deserializer<'de>, T>(_: D) -> Result<T, D::Error> {
    Err(serde::de::Error::custom("the response was not requested"))
}
