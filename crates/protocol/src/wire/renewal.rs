//! The UDP datagrams that renew a lease without a connection: a tag, followed by a message.
//!
//! They have no MAC, because a voter that has restarted has no key. A renewal is signed, and the
//! ledger checks its `reference_height`, so a forged answer can only make it ineffective.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{append_value, decode_value};
use crate::Height;

/// From an executor to a voter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenewalRequest {
    /// Random, so that only a receiver of the request can answer it.
    pub token: u64,
    /// Commits without checkpoints, by descending `reference_height`. The voter submits the first
    /// whose block it has published.
    pub transactions: Vec<Bytes>,
}

/// From a voter to the request's source address. It is shorter than any request that is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenewalAnswer {
    pub token: u64,
    pub height: Height,
    /// The voters' connected clock.
    pub clock_ms: u64,
}

pub trait RenewalDatagram: Serialize + DeserializeOwned {
    /// No probe or echo starts with an integer that has a redundant zero. A new format needs a new tag.
    const TAG: [u8; 2];

    fn to_datagram(&self) -> Vec<u8> {
        let mut datagram = Self::TAG.to_vec();
        append_value(&mut datagram, self);
        datagram
    }

    fn from_datagram(datagram: &[u8]) -> Option<Self> {
        decode_value(datagram.strip_prefix(&Self::TAG)?).ok()
    }
}

impl RenewalDatagram for RenewalRequest {
    const TAG: [u8; 2] = [0x80, 0];
}

impl RenewalDatagram for RenewalAnswer {
    const TAG: [u8; 2] = [0x81, 0];
}
