//! A record's version in 8 bytes, because a delegation keeps one per record.

use leasehold_protocol::{DelegationNumber, Height, Sequence, Version};
use serde::{Deserialize, Serialize};

const LEDGER_FLAG: u64 = 1 << 63;
const INDEX_BITS: u32 = 24;
/// No transaction reaches this sequence, and a double holds those above it exactly.
const FIRST_ADDITION_SEQUENCE: u64 = 1 << 52;

/// Returns the version of the records that an addition with deposits changes. Their values depend on
/// uncommitted transactions, so a successor that applies it again must give them another version.
pub(crate) fn create_deposit_version(delegation: DelegationNumber, addition: u32) -> Version {
    Version::Executor {
        delegation,
        sequence: Sequence(FIRST_ADDITION_SEQUENCE + u64::from(addition)),
    }
}

/// A sequence of the record's own delegation, or `LEDGER_FLAG` with a height and an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CompactVersion(u64);

impl CompactVersion {
    #[inline]
    pub fn from_sequence(sequence: Sequence) -> Self {
        Self(sequence.0)
    }

    /// The ledger has at most 2^24 transactions per block, and 2^39 blocks take 7,000 years.
    pub fn from_grant(version: Version) -> Self {
        match version {
            Version::Ledger { height, index } => {
                Self(LEDGER_FLAG | height.0 << INDEX_BITS | u64::from(index))
            }
            Version::Executor { .. } => panic!("the ledger granted a record at version {version}"),
        }
    }

    /// An executor's `version` must be of the record's own delegation.
    pub fn from_version(version: Version) -> Self {
        match version {
            Version::Ledger { .. } => Self::from_grant(version),
            Version::Executor { sequence, .. } => Self::from_sequence(sequence),
        }
    }

    pub fn to_version(self, delegation: DelegationNumber) -> Version {
        if self.0 & LEDGER_FLAG == 0 {
            return Version::Executor { delegation, sequence: Sequence(self.0) };
        }
        let index = (self.0 % (1 << INDEX_BITS)) as u32;
        Version::Ledger { height: Height((self.0 ^ LEDGER_FLAG) >> INDEX_BITS), index }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_ledger_versions_at_the_limits() {
        for (height, index) in [(0, 0), (1, 799), ((1 << 39) - 1, (1 << 24) - 1)] {
            let version = Version::Ledger { height: Height(height), index };
            assert_eq!(
                CompactVersion::from_grant(version).to_version(DelegationNumber(1)),
                version
            );
        }
    }
}
