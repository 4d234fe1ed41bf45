//! The cluster's active version, which an administrator raises once every node supports the next.

use leasehold_protocol::{
    BlockVersion, ClusterVersion, Effect, Error, NodeVersions, SignedTransaction, VersionRange,
    VersionReport,
};

use crate::State;
use crate::store::{ByteMap, define_map_set};

define_map_set! {
    struct Upgrades {
        /// The empty key to the `ClusterVersion` of the last finalization.
        finalized_version: ByteMap,
    }
}

impl State {
    /// Returns the version that the chain has recorded. It is below [`VersionRange::SUPPORTED`]
    /// before a chain's first block, and after an upgrade that has stopped the cluster.
    pub fn get_active_version(&self) -> ClusterVersion {
        let finalized_version = self.maps.upgrades.finalized_version.get_decoded(&[]);
        finalized_version.unwrap_or(0).max(self.header.block_version as u8)
    }

    /// On a genesis, this selects the version of the first block, which only tests need.
    pub fn set_active_version(&mut self, version: ClusterVersion) {
        self.maps.upgrades.finalized_version.insert_encoded(&[], &version);
    }

    /// Returns the version with which this program continues the chain, or `None` if it is outdated.
    pub fn find_next_block_version(&self) -> Option<BlockVersion> {
        let VersionRange { min, max } = VersionRange::SUPPORTED;
        let is_new_chain = self.get_height().0 == 0 && self.get_active_version() < min;
        BlockVersion::from_number(if is_new_chain {
            max
        } else {
            self.get_active_version().max(min)
        })
    }

    /// Has only the live leases, since the state does not know the ledger nodes.
    pub fn create_version_report(&self) -> VersionReport {
        let nodes = self.iterate_leases().map(|lease| NodeVersions {
            name: lease.info.executor.clone(),
            versions: Some(lease.info.versions),
        });
        VersionReport { active_version: self.get_active_version(), nodes: nodes.collect() }
    }

    pub(crate) fn finalize_upgrade(&mut self, version: ClusterVersion) -> Result<Effect, Error> {
        let active_version = self.get_active_version();
        if version == active_version {
            return Ok(Effect::Done);
        }
        if version.checked_sub(1) != Some(active_version) {
            return Err(Error::Invalid(format!(
                "version {version} does not follow the active version {active_version}"
            )));
        }
        self.create_version_report().check_support(version)?;
        self.set_active_version(version);
        Ok(Effect::Done)
    }

    pub(crate) fn check_executor_versions(&self, versions: VersionRange) -> Result<(), Error> {
        let active_version = self.get_active_version();
        if versions.contains(active_version) || !self.get_rules().checks_executor_versions {
            return Ok(());
        }
        Err(versions.create_mismatch_error(active_version))
    }

    /// Keeps a transaction that the previous release cannot decode out of the blocks that it follows.
    pub(crate) fn check_transaction_version(
        &self,
        signed: &SignedTransaction,
    ) -> Result<(), Error> {
        let (version, block_version) = (signed.encoding[0], self.header.block_version);
        if version <= block_version.get_max_transaction_version() {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "the transaction has format version {version}, which the active version {} lacks: \
             finalize the cluster's upgrade first",
            block_version as u8
        )))
    }
}
