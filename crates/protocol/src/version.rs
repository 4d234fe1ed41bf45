//! The cluster's active version, and the versions that its nodes support.
//!
//! The active version is the [`BlockVersion`] of the next block. Nodes write and send only what it
//! allows, so the releases that support it can run side by side.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{BlockVersion, Error};

/// A [`BlockVersion`] as a number, which may be that of a later release.
pub type ClusterVersion = u8;

pub const UNSUPPORTED_VERSION_CODE: &str = "unsupported_version";

/// The active versions with which a program can be a node. Both ends are inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub min: ClusterVersion,
    pub max: ClusterVersion,
}

impl VersionRange {
    /// A release supports its own version and that of its predecessor, from version 6 on.
    pub const SUPPORTED: Self = Self { min: 6, max: BlockVersion::CURRENT as u8 };

    pub fn contains(self, version: ClusterVersion) -> bool {
        (self.min..=self.max).contains(&version)
    }

    /// Fails if a later release has finalized its upgrade. An earlier `active_version` is that of
    /// a stopped cluster, which continues with `min`.
    pub fn check_not_outdated(self, active_version: ClusterVersion) -> Result<(), Error> {
        if active_version <= self.max {
            return Ok(());
        }
        Err(self.create_mismatch_error(active_version))
    }

    pub fn create_mismatch_error(self, active_version: ClusterVersion) -> Error {
        let message = format!(
            "the cluster's active version is {active_version}, and this program supports {self}: \
             install a release that supports version {active_version}"
        );
        Error::Other { code: UNSUPPORTED_VERSION_CODE.to_owned(), message }
    }
}

/// The range of the first release that announces one.
impl Default for VersionRange {
    fn default() -> Self {
        Self { min: 6, max: 6 }
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.min == self.max {
            true => write!(formatter, "version {}", self.min),
            false => write!(formatter, "versions {} to {}", self.min, self.max),
        }
    }
}

/// The voters, the connected replicas and the live leases, as one ledger node sees them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionReport {
    pub active_version: ClusterVersion,
    pub nodes: Vec<NodeVersions>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeVersions {
    pub name: String,
    /// `None` for a voter that is not connected.
    pub versions: Option<VersionRange>,
}

impl VersionReport {
    /// Returns the greatest version that any node supports.
    pub fn get_max_version(&self) -> ClusterVersion {
        let versions = self.nodes.iter().filter_map(|node| Some(node.versions?.max));
        versions.fold(self.active_version, ClusterVersion::max)
    }

    /// Fails with the names of the nodes that are not known to support `version`.
    pub fn check_support(&self, version: ClusterVersion) -> Result<(), Error> {
        const MAX_NAMES: usize = 20;
        let describe_node = |NodeVersions { name, versions }: &NodeVersions| match versions {
            Some(versions) => (!versions.contains(version)).then(|| name.clone()),
            None => Some(format!("{name} (not connected)")),
        };
        let mut names = Vec::from_iter(self.nodes.iter().filter_map(describe_node));
        if names.is_empty() {
            return Ok(());
        }
        if names.len() > MAX_NAMES {
            let omitted_count = names.drain(MAX_NAMES..).count();
            names.push(format!("and {omitted_count} more"));
        }
        Err(Error::Invalid(format!("these nodes lack version {version}: {}", names.join(", "))))
    }
}
