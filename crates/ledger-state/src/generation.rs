//! Generations, which keep the positions of a restored chain apart from those of its original.
//!
//! The chain from which a backup was taken went on to issue heights, outcome cursors and delegation
//! numbers. A restored chain therefore continues each counter at the start of a range of its own,
//! and records where the backup ended. A position up to there is history that both chains share,
//! and one in the skipped range can only come from another chain. Record versions consist of
//! heights and delegation numbers, so no guard from the lost history matches either.

use leasehold_protocol::limits::{GENERATION_HEIGHTS, RESUMABLE_BLOCKS};
use leasehold_protocol::{Counter, End, Error, Height};

use crate::State;
use crate::store::{ByteMap, define_map_set, encode_tuple};

define_map_set! {
    struct Restores {
        /// `(generation)` to the height and the outcome cursor of its backup.
        restores: ByteMap,
    }
}

/// Applies to outcome cursors, delegation numbers, and lease and group IDs.
const GENERATION_NUMBERS: u64 = 1000 * GENERATION_HEIGHTS;
/// Keeps heights within the 39 bits of an executor's versions, and all counters below 2^53.
pub(crate) const MAX_GENERATION: u32 = 500;

impl State {
    /// Returns the greatest generation whose range any counter has reached.
    pub fn get_generation(&self) -> u32 {
        let header = &self.header;
        let last_number = header.last_outcome_cursor.max(header.last_delegation_number);
        header.height.get_generation().max((last_number / GENERATION_NUMBERS) as u32)
    }

    /// Moves the counters of this state, a backup, to the range of `generation`. Every deadline
    /// keeps its remaining number of blocks.
    pub fn start_generation(&mut self, generation: u32) -> Result<(), Error> {
        let valid_range = self.get_generation() + 1..=MAX_GENERATION;
        if !valid_range.contains(&generation) {
            let message = format!("generation is {generation}, outside {valid_range:?}");
            return Err(Error::Invalid(message));
        }
        self.extend_recorded_hash(&generation);
        let header = &mut self.header;
        let backup_end = (header.height.0, header.last_outcome_cursor);
        self.maps
            .restores
            .restores
            .insert_encoded(&encode_tuple(&[generation.into()]), &backup_end);
        let height = Height(u64::from(generation) * GENERATION_HEIGHTS);
        let block_count = height - std::mem::replace(&mut header.height, height);
        header.last_outcome_cursor = u64::from(generation) * GENERATION_NUMBERS;
        header.last_delegation_number = header.last_outcome_cursor;
        self.chain.start_height = height;
        self.maps.tasks.postpone_all(block_count);
        self.maps.records.get_tables_mut().postpone_tasks(block_count);
        let numbers: Vec<_> = self.delegations.iterate_rows().map(|row| row.get_number()).collect();
        for number in numbers {
            self.delegations.update_row(number.0, |row| {
                row.terms.end_height = row.terms.end_height.saturating_add(block_count);
            });
        }
        Ok(())
    }

    /// Moves the lease and group IDs to the range of the generation. Blocks do that, because a node
    /// repeats `start_generation` at each start, and must reproduce the hashes of earlier releases.
    pub(crate) fn skip_lost_ids(&mut self) {
        let start = u64::from(self.get_generation()) * GENERATION_NUMBERS;
        self.header.last_lease_id = self.header.last_lease_id.max(start);
        self.header.last_group_id = self.header.last_group_id.max(start);
    }

    /// Returns the heights that restores have skipped since `height`. A deadline that is derived from
    /// that height is later by as many.
    pub fn count_skipped_blocks(&self, height: Height) -> u64 {
        let restores = self.maps.restores.restores.iterate_from(&[]).map(|(key, value)| {
            let generation = u64::from_be_bytes(key.try_into().expect("the key is a u64"));
            let (backup_height, _): (u64, u64) = ByteMap::decode_stored(value);
            if height.0 <= backup_height {
                generation * GENERATION_HEIGHTS - backup_height
            } else {
                0
            }
        });
        restores.sum()
    }

    /// Returns the greatest height up to `height` that this chain shares with any that it has replaced.
    pub fn find_shared_height(&self, height: Height) -> Height {
        let next_generation = encode_tuple(&[height.0 / GENERATION_HEIGHTS + 1]);
        let restore = self.maps.restores.restores.iterate_from(&next_generation).next();
        let backup_end = restore.map(|(_, value)| ByteMap::decode_stored::<(u64, u64)>(value));
        backup_end.map_or(height, |(backup_height, _)| height.min(Height(backup_height)))
    }

    /// Returns the height at which `RESUMABLE_BLOCKS` have passed since `end`.
    pub(crate) fn compute_resume_deadline(&self, end: &End) -> Height {
        end.height + RESUMABLE_BLOCKS + self.count_skipped_blocks(end.height)
    }

    /// Fails with `ChainMismatch` if a restore skipped `position`, and with `BeyondEnd` if this
    /// state has not reached it. The latter proves something only for a state that is current.
    pub fn check_position(&self, counter: Counter, position: u64) -> Result<(), Error> {
        let (range_length, end) = match counter {
            Counter::Height => (GENERATION_HEIGHTS, self.header.height.0),
            Counter::OutcomeCursor => (GENERATION_NUMBERS, self.header.last_outcome_cursor),
        };
        if position > end {
            return Err(Error::BeyondEnd { counter, position, end });
        }
        let next_generation = encode_tuple(&[position / range_length + 1]);
        let Some((_, value)) = self.maps.restores.restores.iterate_from(&next_generation).next()
        else {
            return Ok(());
        };
        let (height, cursor): (u64, u64) = ByteMap::decode_stored(value);
        let backup_end = if counter == Counter::Height { height } else { cursor };
        if position <= backup_end {
            return Ok(());
        }
        Err(Error::ChainMismatch(format!(
            "{counter} {position} is of another chain: chain {} continues a backup that ends at \
             {counter} {backup_end}",
            self.get_chain_id()
        )))
    }
}
