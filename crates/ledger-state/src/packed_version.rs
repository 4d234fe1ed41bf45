//! A record's version in 8 bytes: the height of its block and the index of its transaction.

use leasehold_protocol::{Height, Version};

pub const MAX_BLOCK_TRANSACTIONS: u32 = 1 << INDEX_BITS;

/// The remaining 40 bits of a version hold 13,000 years of heights.
const INDEX_BITS: u32 = 24;

pub type PackedVersion = [u8; 8];

pub fn pack_version(height: Height, index: u32) -> PackedVersion {
    (height.0 << INDEX_BITS | u64::from(index)).to_le_bytes()
}

pub fn unpack_version(version: &PackedVersion) -> Version {
    let bits = u64::from_le_bytes(*version);
    Version::Ledger {
        height: Height(bits >> INDEX_BITS),
        index: bits as u32 % MAX_BLOCK_TRANSACTIONS,
    }
}

pub fn get_version_height(version: &PackedVersion) -> Height {
    Height(u64::from_le_bytes(*version) >> INDEX_BITS)
}
