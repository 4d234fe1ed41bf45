//! Each side's first frame on a peer connection.
//!
//! Version 2 adds the first state hash. A node of version 1 answers any frame before it closes the
//! connection, so a newer node learns to connect again with version 1.

use std::io;

use leasehold_protocol::wire::{append_value, decode_value, encode_value};
use leasehold_protocol::{ChainId, NodeIndex, StateHash};

use crate::transport::Lane;

const PEER_MAGIC: [u8; 4] = *b"LSHP";
pub(crate) const PEER_VERSION: u16 = 2;
const OLDEST_PEER_VERSION: u16 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Hello {
    pub(crate) version: u16,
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
        let version = self.version.to_le_bytes();
        let mut frame = encode_value(&(PEER_MAGIC, version, self.chain_id, self.node, self.lane));
        if self.version > OLDEST_PEER_VERSION {
            append_value(&mut frame, &self.first_state_hash);
        }
        frame
    }

    pub(crate) fn decode(frame: &[u8]) -> io::Result<Self> {
        let (version, fields) = (frame.strip_prefix(&PEER_MAGIC))
            .and_then(<[u8]>::split_first_chunk)
            .ok_or_else(|| io::Error::other("the first frame is not a peer handshake"))?;
        let version = u16::from_le_bytes(*version);
        let fields = match version {
            OLDEST_PEER_VERSION => decode_value(fields).map(|fields| (fields, None)),
            PEER_VERSION => decode_value(fields),
            _ => {
                return Err(io::Error::other(format!(
                    "the peer has protocol version {version}, and this program has {PEER_VERSION}"
                )));
            }
        };
        let ((chain_id, node, lane), first_state_hash) = fields.map_err(io::Error::other)?;
        Ok(Self { version, chain_id, node, lane, first_state_hash })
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
