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
mod recording;
mod relay;
mod renewal;
mod stream;

use std::ops::RangeInclusive;

pub use executor::*;
pub use ledger::*;
pub use probe::*;
pub use recording::*;
pub use relay::*;
pub use renewal::*;
use serde::{Deserialize, Serialize};
pub use stream::*;

use crate::{ChainId, Error, check_limit};

/// The protocol of the SDKs only grows: a released message keeps its layout, and a new one is an
/// appended variant that is sent only on a connection whose version has it. The messages that only
/// nodes exchange grow in the same way, and follow the cluster's active version.
pub const WIRE_VERSION: u16 = 5;
/// That of the oldest SDK that this release serves.
pub const MIN_WIRE_VERSION: u16 = 5;
/// Of the messages between ledger nodes, which carry some of the client protocol's.
pub const PEER_VERSION: u16 = crate::VersionRange::SUPPORTED.max as u16;
pub const FRAME_HEADER_BYTES: usize = 4;
const MAGIC: [u8; 4] = *b"LSHD";

/// Encoded as `MAGIC`, `WIRE_VERSION` (little-endian), the fields, and `MIN_WIRE_VERSION` if it
/// differs. A reader ignores further bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub chain_id: ChainId,
    /// Random per connection. A ledger node's is the challenge for `LedgerRequest::FollowLease`.
    pub nonce: [u8; 16],
}

impl Hello {
    pub fn encode(&self) -> Vec<u8> {
        self.encode_with_versions(MIN_WIRE_VERSION..=WIRE_VERSION)
    }

    pub fn encode_with_versions(&self, versions: RangeInclusive<u16>) -> Vec<u8> {
        let (min_version, max_version) = versions.into_inner();
        let mut output = encode_value(&(MAGIC, max_version.to_le_bytes(), self));
        if min_version != max_version {
            output.extend(min_version.to_le_bytes());
        }
        output
    }

    /// Decodes the peer's first payload, and checks its protocol, versions and chain.
    pub fn decode(payload: &[u8], chain_id: ChainId) -> Result<Self, Error> {
        let (hello, _) = Self::negotiate_version(payload, MIN_WIRE_VERSION..=WIRE_VERSION)?;
        if hello.chain_id != chain_id {
            return Err(Error::ChainMismatch(format!(
                "the peer is on chain {}, not {chain_id}",
                hello.chain_id
            )));
        }
        Ok(hello)
    }

    /// Also returns the connection's version, which is the greatest that both sides have.
    pub fn negotiate_version(
        payload: &[u8],
        own_versions: RangeInclusive<u16>,
    ) -> Result<(Self, u16), Error> {
        let Ok(((MAGIC, max_version, hello), rest)) =
            postcard::take_from_bytes::<([u8; 4], [u8; 2], Self)>(payload)
        else {
            return Err(Error::Malformed(
                "the first frame is not a Leasehold handshake".to_owned(),
            ));
        };
        let min_version = u16::from_le_bytes(*rest.first_chunk().unwrap_or(&max_version));
        let max_version = u16::from_le_bytes(max_version);
        let (own_min_version, own_max_version) = own_versions.into_inner();
        let version = max_version.min(own_max_version);
        if version < min_version.max(own_min_version) {
            let format_range = |min: u16, max: u16| match min == max {
                true => min.to_string(),
                false => format!("{min} to {max}"),
            };
            return Err(Error::Invalid(format!(
                "the peer has protocol version {}, and this program has {}: upgrade the older one",
                format_range(min_version, max_version),
                format_range(own_min_version, own_max_version)
            )));
        }
        Ok((hello, version))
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

/// Decodes the value with which `input` starts, and returns it with the remaining input.
pub fn take_value<'a, T: Deserialize<'a>>(input: &'a [u8]) -> Result<(T, &'a [u8]), Error> {
    postcard::take_from_bytes(input).map_err(|error| Error::Malformed(error.to_string()))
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
