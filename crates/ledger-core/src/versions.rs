//! The versions that the ledger nodes support, which are not in the state.

use std::collections::BTreeMap;

use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{
    Body, Error, NodeIndex, NodeVersions, VersionRange, VersionReport, format_ledger_name,
};

use crate::View;

/// Has the nodes to which this one is connected.
pub type PeerVersions = BTreeMap<NodeIndex, VersionRange>;

impl View {
    pub fn create_version_report(&self) -> VersionReport {
        let mut nodes = BTreeMap::from_iter((0..VOTER_COUNT as NodeIndex).map(|node| (node, None)));
        nodes.extend(self.peer_versions.iter().map(|(&node, &versions)| (node, Some(versions))));
        nodes.insert(self.node, Some(self.versions));
        let mut report = self.state.create_version_report();
        let nodes = nodes.into_iter().map(|(node, versions)| NodeVersions {
            name: format_ledger_name(node.into()),
            versions,
        });
        report.nodes.splice(..0, nodes);
        report
    }

    /// The leader's check of a finalization. Its execution checks the leases again.
    pub(crate) fn check_finalization(&self, body: &Body) -> Result<(), Error> {
        match *body {
            Body::FinalizeUpgrade(version) if version > self.state.get_active_version() => {
                self.create_version_report().check_support(version)
            }
            _ => Ok(()),
        }
    }
}
