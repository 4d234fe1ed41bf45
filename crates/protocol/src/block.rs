//! The encoding of a block, which is one Raft entry.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::varint::{DecodeError, Reader, write_bytes, write_varint};
use crate::{Error, Height, StateHash};

/// The format of a block, which also selects the rules by which it executes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BlockVersion {
    /// Only in logs of release a4b9bbc. Its transactions have version 1.
    Two = 2,
    /// Only in logs of release a5ade5c. Its transactions have version 2.
    Three = 3,
    /// Only in logs of release 310bec8. Later versions have its layout, and other rules.
    Four = 4,
    /// Only in logs of release 0.1 (cc5a119c).
    Five = 5,
    /// Release 0.2 (e22e18dc), and later ones until the upgrade is finalized.
    Six = 6,
    Seven = 7,
}

impl BlockVersion {
    pub const CURRENT: Self = Self::Seven;

    pub fn from_number(number: u8) -> Option<Self> {
        let versions = [Self::Two, Self::Three, Self::Four, Self::Five, Self::Six, Self::Seven];
        versions.into_iter().find(|&version| version as u8 == number)
    }

    pub fn get_max_transaction_version(self) -> u8 {
        // Version 7 changes only rules.
        self.min(Self::Six) as u8 - 1
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub version: BlockVersion,
    pub height: Height,
    /// The leader's wall clock at the seal, for audits and display. No rule depends on it.
    pub sealed_unix_ms: u64,
    /// The hash of the previous state, which three voters had computed before this block was built.
    /// Blocks before version 4 have none.
    pub parent_hash: Option<StateHash>,
    /// The encodings of the transactions.
    pub transactions: Vec<Bytes>,
}

impl Block {
    pub fn encode(&self) -> Bytes {
        let capacity =
            self.transactions.iter().map(|transaction| transaction.len() + 3).sum::<usize>();
        let mut output = Vec::with_capacity(capacity + 38);
        output.push(self.version as u8);
        write_varint(&mut output, self.height.0);
        write_varint(&mut output, self.sealed_unix_ms);
        if self.version >= BlockVersion::Four {
            write_bytes(&mut output, self.parent_hash.as_ref().map_or(&[], |hash| &hash.0));
        }
        self.transactions.iter().for_each(|transaction| write_bytes(&mut output, transaction));
        output.into()
    }

    /// The transactions share the memory of `encoding`.
    pub fn decode(encoding: &Bytes) -> Result<Self, Error> {
        let (&number, fields) = encoding.split_first().ok_or(DecodeError)?;
        let version = BlockVersion::from_number(number).ok_or_else(|| {
            Error::Malformed(format!(
                "the block has format version {number}, and this program reads 2 to {}",
                BlockVersion::CURRENT as u8
            ))
        })?;
        let mut reader = Reader(fields);
        let mut block = Self {
            version,
            height: Height(reader.read_varint()?),
            sealed_unix_ms: reader.read_varint()?,
            parent_hash: None,
            transactions: Vec::new(),
        };
        if version >= BlockVersion::Four
            && let hash @ [_, ..] = reader.read_bytes()?
        {
            block.parent_hash = Some(StateHash(hash.try_into().map_err(|_| DecodeError)?));
        }
        while !reader.0.is_empty() {
            block.transactions.push(encoding.slice_ref(reader.read_bytes()?));
        }
        Ok(block)
    }
}
