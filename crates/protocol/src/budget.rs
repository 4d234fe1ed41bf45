//! The ledger's write budget, and what a transaction costs.

use serde::{Deserialize, Serialize};

use crate::limits::{
    BLOCK_TIME, ITEMS_PER_WRITE, MAX_CHECKPOINT_OVERHEAD_BYTES, MAX_DELEGATION_BYTES,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Budget {
    pub writes_per_s: u32,
    pub max_write_bytes: u32,
    pub max_delegations_per_write: u32,
}

/// The three quantities for which a transaction is charged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// The whole encoding, signature included.
    pub bytes: u32,
    /// Distinct record keys and delegation numbers.
    pub items: u32,
    pub delegations: u32,
}

impl Default for Budget {
    fn default() -> Self {
        Self { writes_per_s: 2000, max_write_bytes: 4096, max_delegations_per_write: 64 }
    }
}

impl Budget {
    pub fn get_block_writes(&self) -> u32 {
        (u128::from(self.writes_per_s) * BLOCK_TIME.as_millis() / 1000) as u32
    }

    /// Returns the highest cost of one transaction. The rest of its block is left for renewals.
    pub fn get_max_transaction_writes(&self) -> u32 {
        (u64::from(self.get_block_writes()) * 3 / 5).max(1) as u32
    }

    /// Returns the limit on a delegation's values, under which its checkpoint always fits a block.
    pub fn get_max_delegation_bytes(&self) -> usize {
        let capacity = self.get_max_transaction_writes() as usize * self.max_write_bytes as usize;
        capacity.saturating_sub(MAX_CHECKPOINT_OVERHEAD_BYTES).min(MAX_DELEGATION_BYTES)
    }

    /// Returns whether lists can name fewer delegations per second than under the default budget.
    pub fn has_slow_lists(&self) -> bool {
        let compute_rate = |budget: &Self| {
            u64::from(budget.writes_per_s)
                * u64::from(budget.max_delegations_per_write.min(ITEMS_PER_WRITE))
        };
        compute_rate(self) < compute_rate(&Self::default())
    }

    /// Checks that a final checkpoint with these credits still fits a block.
    pub fn check_final_credits(
        &self,
        value_bytes: usize,
        credit_bytes: usize,
        credit_count: usize,
    ) -> Result<(), crate::Error> {
        let bytes = (value_bytes + credit_bytes + MAX_CHECKPOINT_OVERHEAD_BYTES) as u32;
        let footprint = Footprint { bytes, items: 1 + credit_count as u32, delegations: 1 };
        crate::check_limit(
            "the greatest cost in writes of the final checkpoint with its credits",
            self.count_writes(footprint) as usize,
            self.get_max_transaction_writes() as usize,
        )
    }

    pub fn count_writes(&self, footprint: Footprint) -> u32 {
        let by_bytes = footprint.bytes.div_ceil(self.max_write_bytes);
        let by_items = footprint.items.div_ceil(ITEMS_PER_WRITE);
        let by_delegations = footprint.delegations.div_ceil(self.max_delegations_per_write);
        by_bytes.max(by_items).max(by_delegations).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn charges_the_greatest_of_the_three_quotients() {
        let budget = Budget::default();
        let count = |bytes, items, delegations| {
            budget.count_writes(Footprint { bytes, items, delegations })
        };
        assert_eq!(budget.get_block_writes(), 800);
        assert_eq!(
            [count(0, 0, 0), count(4096, 64, 64), count(4097, 1, 1), count(1, 129, 0)],
            [1, 1, 2, 3]
        );
        let strict = Budget { max_delegations_per_write: 1, ..budget };
        assert_eq!(strict.count_writes(Footprint { bytes: 500, items: 7, delegations: 7 }), 7);
    }

    #[test]
    fn lowers_the_delegation_limit_only_when_a_block_is_too_small() {
        let small_writes = Budget { max_write_bytes: 1232, ..Budget::default() };
        assert_eq!(small_writes.get_max_delegation_bytes(), MAX_DELEGATION_BYTES);
        let few_writes = Budget { writes_per_s: 100, ..Budget::default() };
        assert_eq!(
            few_writes.get_max_delegation_bytes(),
            24 * 4096 - MAX_CHECKPOINT_OVERHEAD_BYTES
        );
    }
}
