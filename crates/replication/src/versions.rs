//! The versions that the handshakes send and receive.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU8;
use std::sync::{Arc, Mutex, Weak};

use leasehold_protocol::{NodeIndex, VersionRange};

use crate::files::lock;

pub(crate) struct Versions {
    pub(crate) active_version: AtomicU8,
    /// Each peer's latest connection owns its range.
    pub(crate) peers: Mutex<BTreeMap<NodeIndex, Weak<VersionRange>>>,
}

impl Versions {
    /// `node` counts as connected until the result is dropped.
    pub(crate) fn announce_peer(
        &self,
        node: NodeIndex,
        versions: VersionRange,
    ) -> Arc<VersionRange> {
        let announcement = Arc::new(versions);
        lock(&self.peers).insert(node, Arc::downgrade(&announcement));
        announcement
    }

    pub(crate) fn list_peers(&self) -> BTreeMap<NodeIndex, VersionRange> {
        let peers = lock(&self.peers);
        peers.iter().filter_map(|(&node, versions)| Some((node, *versions.upgrade()?))).collect()
    }
}
