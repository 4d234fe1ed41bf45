//! A snapshot and the blocks after it, as an archive sends them for a backup as of a past height.
//!
//! The stream is the snapshot's size and the number of blocks, the snapshot, and each block after
//! its size. The receiver executes the blocks, so the archive needs no second state.

use std::fs::File;
use std::io::{self, Read, Write};
use std::sync::Arc;

use leasehold_ledger_state::State;
use leasehold_protocol::{Block, Height, StateHash};

use crate::files::create_corruption_error;
use crate::height_log::HeightLog;

pub struct RecoveryStream {
    pub(crate) snapshot: File,
    pub(crate) snapshot_height: Height,
    pub(crate) log: Arc<HeightLog>,
    pub(crate) height: Height,
}

fn decode_hash(encoding: Vec<u8>) -> io::Result<StateHash> {
    encoding.try_into().map(StateHash).map_err(|_| create_corruption_error("a hash is corrupt"))
}

impl RecoveryStream {
    /// Returns the hash that three voters computed for the last state.
    pub fn write_stream(mut self, mut output: impl Write) -> io::Result<StateHash> {
        let sizes = [self.snapshot.metadata()?.len(), self.height - self.snapshot_height];
        output.write_all(sizes.map(u64::to_le_bytes).as_flattened())?;
        io::copy(&mut self.snapshot, &mut output)?;
        let mut hash = None;
        for height in (self.snapshot_height + 1).iterate_through(self.height) {
            let entry = self.log.open_entry(height)?;
            let block = entry.read_part(0)?;
            output.write_all(&(block.len() as u64).to_le_bytes())?;
            output.write_all(&block)?;
            hash = Some(decode_hash(entry.read_part(1)?)?);
        }
        output.flush()?;
        if let Some(hash) = hash {
            return Ok(hash);
        }
        // A snapshot starts with the block that follows it.
        let next_block = self.log.open_entry(self.height + 1)?.read_part(0)?;
        let parent_hash =
            Block::decode(&next_block.into()).ok().and_then(|block| block.parent_hash);
        parent_hash.ok_or_else(|| create_corruption_error("a block lacks its parent's hash"))
    }
}

fn read_size(input: &mut impl Read) -> io::Result<u64> {
    let mut bytes = [0; 8];
    input.read_exact(&mut bytes).map(|()| u64::from_le_bytes(bytes))
}

/// Returns the last state. `handle_state` gets each state, and the number of remaining blocks.
pub fn read_recovery_stream(
    mut input: impl Read,
    read_snapshot: impl FnOnce(&mut dyn Read) -> io::Result<State>,
    mut handle_state: impl FnMut(&State, u64) -> io::Result<()>,
) -> io::Result<State> {
    let (snapshot_bytes, block_count) = (read_size(&mut input)?, read_size(&mut input)?);
    let mut snapshot = input.by_ref().take(snapshot_bytes);
    let mut state = read_snapshot(&mut snapshot)?;
    io::copy(&mut snapshot, &mut io::sink())?;
    for remaining_count in (0..block_count).rev() {
        let (byte_count, mut encoding) = (read_size(&mut input)?, Vec::new());
        if input.by_ref().take(byte_count).read_to_end(&mut encoding)? as u64 != byte_count {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let block = Block::decode(&encoding.into()).map_err(create_corruption_error)?;
        (state, _) = state.apply_block(&block).map_err(create_corruption_error)?;
        handle_state(&state, remaining_count)?;
    }
    Ok(state)
}
