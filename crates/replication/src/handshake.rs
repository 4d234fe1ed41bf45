//! Each side's first frame on a peer connection.

use std::io;

use leasehold_protocol::wire::{PEER_VERSION, decode_value, encode_value};
use leasehold_protocol::{ChainId, NodeIndex, StateHash};
use serde::{Deserialize, Serialize};

use crate::transport::Lane;

const PEER_MAGIC: [u8; 4] = *b"LSHP";

/// Encoded as `PEER_MAGIC`, `PEER_VERSION` (little-endian) and the fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub(crate) chain_id: ChainId,
    pub(crate) node: NodeIndex,
    pub(crate) lane: Lane,
    pub(crate) first_state_hash: Option<StateHash>,
}

#[derive(Debug, thiserror::Error)]
#[error("the peer's genesis gives state hash {peer_hash}, and this node's gives {own_hash}")]
pub(crate) struct GenesisMismatch {
    peer_hash: StateHash,
    own_hash: StateHash,
}

impl Hello {
    pub(crate) fn encode(&self) -> Vec<u8> {
        encode_value(&(PEER_MAGIC, PEER_VERSION.to_le_bytes(), self))
    }

    pub(crate) fn decode(frame: &[u8]) -> io::Result<Self> {
        let (version, fields) = (frame.strip_prefix(&PEER_MAGIC))
            .and_then(<[u8]>::split_first_chunk)
            .ok_or_else(|| io::Error::other("the first frame is not a peer handshake"))?;
        let version = u16::from_le_bytes(*version);
        if version != PEER_VERSION {
            return Err(io::Error::other(format!(
                "the peer has protocol version {version}, and this program has {PEER_VERSION}: \
                 stop all nodes, upgrade them, and start them again"
            )));
        }
        decode_value(fields).map_err(io::Error::other)
    }

    /// Fails if the same log would give `peer` another state than this node.
    pub(crate) fn check_peer(&self, peer: &Self) -> io::Result<()> {
        if peer.chain_id != self.chain_id {
            let message = format!("the peer is on chain {}, not {}", peer.chain_id, self.chain_id);
            return Err(io::Error::other(message));
        }
        match peer.first_state_hash.zip(self.first_state_hash) {
            Some((peer_hash, own_hash)) if peer_hash != own_hash => {
                Err(io::Error::other(GenesisMismatch { peer_hash, own_hash }))
            }
            _ => Ok(()),
        }
    }
}

#[test]
fn peer_format_is_pinned() {
    let hello =
        Hello { chain_id: ChainId([1; 8]), node: 2, lane: Lane::Bulk, first_state_hash: None };
    leasehold_formats::Format::new("peer", PEER_VERSION)
        .add_sample("hello", hello.encode())
        .add_type::<Hello>("hello")
        .add_type::<leasehold_consensus::Message>("message")
        .add_type::<Option<crate::snapshot_transfer::Cursor>>("snapshot cursor")
        .assert_pinned();
}
