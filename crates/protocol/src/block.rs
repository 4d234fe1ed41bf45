//! The encoding of a block, which is one Raft entry.

use bytes::Bytes;

use crate::varint::{Reader, write_bytes, write_varint};
use crate::{Error, Height};

const BLOCK_VERSION: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub height: Height,
    /// The leader's wall clock at the seal, for audits and display. No rule depends on it.
    pub sealed_unix_ms: u64,
    /// The encodings of the transactions.
    pub transactions: Vec<Bytes>,
}

impl Block {
    pub fn encode(&self) -> Bytes {
        let capacity =
            self.transactions.iter().map(|transaction| transaction.len() + 3).sum::<usize>();
        let mut output = Vec::with_capacity(capacity + 21);
        output.push(BLOCK_VERSION);
        write_varint(&mut output, self.height.0);
        write_varint(&mut output, self.sealed_unix_ms);
        self.transactions.iter().for_each(|transaction| write_bytes(&mut output, transaction));
        output.into()
    }

    /// The transactions share the memory of `encoding`.
    pub fn decode(encoding: &Bytes) -> Result<Self, Error> {
        let [BLOCK_VERSION, fields @ ..] = &encoding[..] else {
            return Err(Error::Malformed(format!(
                "the block does not have format version {BLOCK_VERSION}"
            )));
        };
        let mut reader = Reader(fields);
        let mut block = Self {
            height: Height(reader.read_varint()?),
            sealed_unix_ms: reader.read_varint()?,
            transactions: Vec::new(),
        };
        while !reader.0.is_empty() {
            block.transactions.push(encoding.slice_ref(reader.read_bytes()?));
        }
        Ok(block)
    }
}
