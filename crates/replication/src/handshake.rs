//! Each side's first frame on a peer connection.

use std::collections::BTreeSet;
use std::io;

use leasehold_protocol::wire::{PEER_VERSION, decode_messages, encode_value};
use leasehold_protocol::{ChainId, ClusterVersion, NodeIndex, StateHash, VersionRange};
use serde::{Deserialize, Serialize};

use crate::transport::Lane;

const PEER_MAGIC: [u8; 4] = *b"LSHP";
/// The first with this handshake, which every later release keeps.
const MIN_PEER_VERSION: u16 = 6;

/// Encoded as `PEER_MAGIC`, `PEER_VERSION` (little-endian) and the fields. A reader ignores further
/// bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub(crate) chain_id: ChainId,
    pub(crate) node: NodeIndex,
    pub(crate) lane: Lane,
    pub(crate) first_state_hash: Option<StateHash>,
    pub(crate) versions: VersionRange,
    pub(crate) active_version: ClusterVersion,
}

/// A node stops if a majority of the voters differs from it in one of these ways.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Mismatch {
    #[error("the peer's genesis gives state hash {peer_hash}, and this node's gives {own_hash}")]
    Genesis { peer_hash: StateHash, own_hash: StateHash },
    #[error(
        "the cluster's active version is {active_version}, the peer supports {peer_versions}, and \
         this program supports {own_versions}"
    )]
    Version {
        active_version: ClusterVersion,
        peer_versions: VersionRange,
        own_versions: VersionRange,
    },
}

impl Mismatch {
    pub(crate) fn describe_failure(&self, voters: &BTreeSet<NodeIndex>) -> String {
        match self {
            Self::Genesis { .. } => format!(
                "the voters with indexes {voters:?} have another genesis ({self}): copy the \
                 genesis file of a voter that runs, and empty data_dir if it holds blocks"
            ),
            Self::Version { active_version, .. } => format!(
                "cannot join the voters with indexes {voters:?} ({self}): install a release that \
                 supports version {active_version}"
            ),
        }
    }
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
        if version < MIN_PEER_VERSION {
            return Err(io::Error::other(format!(
                "the peer has protocol version {version}, and this program has {PEER_VERSION}: \
                 stop all nodes, upgrade them, and start them again"
            )));
        }
        let hello = decode_messages(fields).next().ok_or(io::ErrorKind::UnexpectedEof)?;
        hello.map_err(io::Error::other)
    }

    /// Fails if the same log would give `peer` another state than this node.
    pub(crate) fn check_peer(&self, peer: &Self) -> io::Result<()> {
        if peer.chain_id != self.chain_id {
            let message = format!("the peer is on chain {}, not {}", peer.chain_id, self.chain_id);
            return Err(io::Error::other(message));
        }
        match peer.first_state_hash.zip(self.first_state_hash) {
            Some((peer_hash, own_hash)) if peer_hash != own_hash => {
                Err(io::Error::other(Mismatch::Genesis { peer_hash, own_hash }))
            }
            _ => self.check_versions(peer).map_err(io::Error::other),
        }
    }

    /// Both must support the version of the next block. That exceeds the active one only if both
    /// lack the latter, which means that their cluster was stopped for its upgrade.
    fn check_versions(&self, peer: &Self) -> Result<(), Mismatch> {
        let (own_versions, peer_versions) = (self.versions, peer.versions);
        let min_version = own_versions.min.min(peer_versions.min);
        let active_version = self.active_version.max(peer.active_version).max(min_version);
        if own_versions.contains(active_version) && peer_versions.contains(active_version) {
            return Ok(());
        }
        Err(Mismatch::Version { active_version, peer_versions, own_versions })
    }
}

#[cfg(test)]
fn create_hello([min, max, active_version]: [ClusterVersion; 3]) -> Hello {
    let (chain_id, versions) = (ChainId([1; 8]), VersionRange { min, max });
    Hello { chain_id, node: 2, lane: Lane::Bulk, first_state_hash: None, versions, active_version }
}

#[test]
fn peers_connect_only_if_both_support_the_version_of_the_next_block() {
    for (first, second, is_accepted) in [
        // A rolling upgrade, also onto an empty disk.
        ([6, 6, 6], [6, 7, 6], true),
        ([6, 7, 7], [7, 8, 2], true),
        // The previous release after the finalization.
        ([6, 6, 6], [6, 7, 7], false),
        // A skipped release, or a skipped finalization.
        ([6, 6, 6], [7, 8, 6], false),
        ([6, 7, 6], [7, 8, 6], false),
        // A stopped cluster.
        ([7, 8, 5], [7, 8, 4], true),
    ] {
        let hellos = [first, second].map(create_hello);
        for (own, peer) in [(hellos[0], hellos[1]), (hellos[1], hellos[0])] {
            let peer = Hello::decode(&[peer.encode(), b"later fields".to_vec()].concat()).unwrap();
            assert_eq!(own.check_peer(&peer).is_ok(), is_accepted, "{own:?} with {peer:?}");
        }
    }
}

#[test]
fn peer_format_is_pinned() {
    let hello = create_hello([6, 7, 6]);
    leasehold_formats::Format::new("peer", PEER_VERSION)
        .add_sample("hello", hello.encode())
        .add_type::<Hello>("hello")
        .add_type::<leasehold_consensus::Message>("message")
        .add_type::<Option<crate::snapshot_transfer::Cursor>>("snapshot cursor")
        .assert_pinned_since(leasehold_protocol::VersionRange::SUPPORTED.min.into());
}
