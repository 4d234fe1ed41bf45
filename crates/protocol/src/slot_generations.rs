//! How often an owner has reset each writer slot. A writer's token is valid in one generation.

use serde::{Deserialize, Serialize};

use crate::SlotIndex;

/// The number of resets of one slot, over all delegations of a name.
pub type SlotGeneration = u32;

/// Indexed by slot, up to the last one that was reset.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotGenerations(Vec<SlotGeneration>);

impl SlotGenerations {
    pub fn get_generation(&self, slot: SlotIndex) -> SlotGeneration {
        self.0.get(usize::from(slot)).copied().unwrap_or(0)
    }

    /// A generation never decreases, so an older `generation` changes nothing.
    pub fn raise_generation(&mut self, slot: SlotIndex, generation: SlotGeneration) {
        if generation > self.get_generation(slot) {
            self.0.resize(self.0.len().max(usize::from(slot) + 1), 0);
            self.0[usize::from(slot)] = generation;
        }
    }

    pub fn iterate_generations(&self) -> impl Iterator<Item = (SlotIndex, SlotGeneration)> {
        (0..=SlotIndex::MAX).zip(self.0.iter().copied())
    }

    /// Returns one bit per slot that has been reset since `earlier`.
    pub fn find_raised_slots(&self, earlier: &Self) -> u64 {
        let raised = self
            .iterate_generations()
            .filter(|&(slot, generation)| generation > earlier.get_generation(slot));
        raised.fold(0, |slots, (slot, _)| slots | 1u64.unbounded_shl(slot.into()))
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}
