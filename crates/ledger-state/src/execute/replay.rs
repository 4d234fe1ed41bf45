//! The execution of blocks that a leader has built, at once or in parts.

use bytes::Bytes;
use leasehold_protocol::{Block, BlockVersion, Error, Receipt, SignedTransaction, StateHash};

use super::PendingBlock;
use crate::parallel::PendingMap;
use crate::{BlockEffects, State};

/// The executed first transactions of a leader's block.
pub struct BlockPrefix {
    parent_hash: StateHash,
    pending: PendingBlock,
}

impl State {
    pub fn begin_prefix(&self, version: BlockVersion) -> BlockPrefix {
        let pending = PendingBlock { checks_quotas: false, ..self.begin_versioned_block(version) };
        BlockPrefix { parent_hash: self.get_hash(), pending }
    }

    /// Executes a block that a leader built. An error means that no leader built `block`.
    pub fn apply_block(&self, block: &Block) -> Result<(State, BlockEffects), Error> {
        self.continue_block(None, block)
    }

    /// Has the result of `apply_block`, and skips the work of `prefix` if `block` begins with it.
    pub fn continue_block(
        &self,
        prefix: Option<BlockPrefix>,
        block: &Block,
    ) -> Result<(State, BlockEffects), Error> {
        let (height, current) = (block.height, self.get_height());
        if block.version < self.header.block_version {
            return Err(Error::Invalid(format!(
                "block {height} has version {}, but follows one of version {}",
                block.version as u8, self.header.block_version as u8
            )));
        }
        if height != current + 1 {
            return Err(Error::Invalid(format!("block {height} does not follow height {current}")));
        }
        let prefix = prefix.filter(|BlockPrefix { parent_hash, pending }| {
            (*parent_hash, pending.block.version) == (self.get_hash(), block.version)
                && block.transactions.starts_with(pending.get_transactions())
        });
        let mut prefix = prefix.unwrap_or_else(|| self.begin_prefix(block.version));
        prefix.apply_transactions(&block.transactions[prefix.count_transactions()..])?;
        let (state, _, effects) = prefix.pending.finish(block.sealed_unix_ms);
        Ok((state, effects))
    }
}

impl BlockPrefix {
    pub fn count_transactions(&self) -> usize {
        self.pending.get_transactions().len()
    }

    /// A transaction that fails or is a duplicate, which means that this node or the leader has
    /// diverged, is charged and has no effect. Its receipt is not stored, so its sender may submit
    /// it again. An error means that an encoding is malformed.
    pub fn apply_transactions(&mut self, encodings: &[Bytes]) -> Result<(), Error> {
        let pending = &mut self.pending;
        let (version, height) = (pending.block.version, pending.get_height());
        let byte_count = encodings.iter().map(Bytes::len).sum();
        let decoded = PendingMap::start(encodings.to_vec(), byte_count, move |encoding, _| {
            SignedTransaction::decode_logged(encoding.clone(), version)
        });
        let decoded = decoded.finish().into_iter().collect::<Result<Vec<_>, _>>()?;
        pending.state.prefetch_transactions(&decoded);
        let prepared = pending.prepare_commits(&decoded.iter().collect::<Vec<_>>());
        for (signed, prepared) in decoded.iter().zip(prepared) {
            let index = pending.get_next_index();
            let result = pending.include_transaction(signed, prepared);
            if pending.get_next_index() == index {
                let result = result.and_then(|original| original.result);
                pending.charge_transaction(signed, Receipt { height, index, result });
            }
        }
        Ok(())
    }
}
