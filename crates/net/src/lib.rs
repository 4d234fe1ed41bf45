//! TCP, TLS and framing for Leasehold nodes and clients.
//!
//! [`Connector`], [`Listener`] and [`FrameReader`] need a tokio runtime. [`bind_socket`],
//! [`ConnectionLimiter`], [`parse_server_name`] and the TLS configurations do not, so that the
//! executor's own event loop follows the same rules.

mod codec;
mod connector;
mod forwarded;
mod frame;
mod handshake;
mod identity;
mod identity_proof;
mod limiter;
mod listener;
mod public_certificate;
mod resolver;
mod socket;
mod stream;
mod tls;
mod url;
pub mod websocket;
mod websocket_client;

pub use codec::Codec;
pub use connector::*;
pub use forwarded::deserialize_trusted_proxies;
pub use frame::*;
pub use handshake::*;
pub use identity::{IDENTITY_DOMAIN, LEDGER_DNS_NAME, NodeIdentity, check_certificate_name};
pub use identity_proof::IdentityProver;
pub use ipnet::IpNet;
pub use limiter::*;
pub use listener::*;
pub use public_certificate::PublicTlsFiles;
pub use rustls;
pub use stream::*;
pub use tls::*;
pub use url::{Url, check_public_address, is_url};
pub use websocket_client::StreamDecoder;

/// Prefixes the message of `error` with `context`, and keeps its kind.
fn add_context(error: std::io::Error, context: impl std::fmt::Display) -> std::io::Error {
    std::io::Error::new(error.kind(), format!("{context}: {error}"))
}
