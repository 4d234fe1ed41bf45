//! What a client presents as its authority.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_protocol::SigningKey;

#[derive(Clone, Debug)]
pub enum Credential {
    Owner(Arc<SigningKey>),
    Token(Bytes),
}
