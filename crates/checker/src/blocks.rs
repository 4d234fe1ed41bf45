//! The audit of the write budget and the block spacing.

use serde::{Deserialize, Serialize};

use crate::{ViolationKind, Violations};

const BLOCK_TIME_MS: u64 = 400;
const ITEMS_PER_WRITE: u64 = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BudgetLimits {
    pub writes_per_s: u64,
    pub max_write_bytes: u64,
    pub max_delegations_per_write: u64,
}

/// What the auditor counted in a transaction's raw bytes, and what the ledger says it charged.
#[derive(Clone, Copy, Debug, Default)]
pub struct AuditedTransaction {
    pub bytes: u64,
    pub key_count: u64,
    pub delegation_count: u64,
    pub charged_writes: u64,
}

impl BudgetLimits {
    pub fn compute_cost(&self, transaction: &AuditedTransaction) -> u64 {
        let item_count = transaction.key_count + transaction.delegation_count;
        1.max(transaction.bytes.div_ceil(self.max_write_bytes))
            .max(item_count.div_ceil(ITEMS_PER_WRITE))
            .max(transaction.delegation_count.div_ceil(self.max_delegations_per_write))
    }
}

/// Receives blocks in ascending order. Heights may be skipped.
pub struct BlockAuditor {
    limits: BudgetLimits,
    /// The height and the seal time of the previous block.
    previous: Option<(u64, u64)>,
    pub violations: Violations,
}

impl BlockAuditor {
    pub fn new(limits: BudgetLimits) -> Self {
        Self { limits, previous: None, violations: Violations::default() }
    }

    /// Returns the time since the previous seal in milliseconds, if that block was audited.
    pub fn audit_block(
        &mut self,
        height: u64,
        sealed_unix_ms: u64,
        transactions: &[AuditedTransaction],
    ) -> Option<u64> {
        self.audit_budget(height, transactions);
        let (previous_height, previous_ms) = self.previous.replace((height, sealed_unix_ms))?;
        let interval_ms = sealed_unix_ms.saturating_sub(previous_ms);
        // The wall clock is slewed against the monotonic one by less than 1 ms per block.
        if interval_ms < (height - previous_height) * (BLOCK_TIME_MS - 1) {
            let message =
                format!("block {height} was sealed {interval_ms} ms after block {previous_height}");
            self.violations.add(ViolationKind::BlockSpacing, message);
        }
        (height == previous_height + 1).then_some(interval_ms)
    }

    fn audit_budget(&mut self, height: u64, transactions: &[AuditedTransaction]) {
        let mut write_count = 0;
        for (index, transaction) in transactions.iter().enumerate() {
            let cost = self.limits.compute_cost(transaction);
            write_count += cost;
            if transaction.charged_writes < cost {
                let message = format!(
                    "transaction {index} of block {height} costs {cost} writes: {transaction:?}"
                );
                self.violations.add(ViolationKind::BudgetOverrun, message);
            }
        }
        let limit = self.limits.writes_per_s * BLOCK_TIME_MS / 1000;
        if write_count > limit {
            let message = format!("block {height} holds {write_count} writes, above {limit}");
            self.violations.add(ViolationKind::BudgetOverrun, message);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: BudgetLimits =
        BudgetLimits { writes_per_s: 10, max_write_bytes: 4096, max_delegations_per_write: 2 };

    fn audit_blocks(blocks: &[(u64, &[AuditedTransaction])]) -> Vec<ViolationKind> {
        let mut auditor = BlockAuditor::new(LIMITS);
        for (height, (sealed_unix_ms, transactions)) in (1..).zip(blocks) {
            auditor.audit_block(height, *sealed_unix_ms, transactions);
        }
        auditor.violations.0.into_keys().collect()
    }

    #[test]
    fn detects_overruns_by_bytes_items_and_delegations() {
        let one = AuditedTransaction { bytes: 100, charged_writes: 1, ..Default::default() };
        assert_eq!(audit_blocks(&[(0, &[one; 4]), (400, &[one; 4])]), []);
        assert_eq!(audit_blocks(&[(0, &[one; 5])]), [ViolationKind::BudgetOverrun]);
        for undercharged in [
            AuditedTransaction { bytes: 4097, ..one },
            AuditedTransaction { key_count: 65, ..one },
            AuditedTransaction { delegation_count: 3, ..one },
        ] {
            assert_eq!(audit_blocks(&[(0, &[undercharged])]), [ViolationKind::BudgetOverrun]);
        }
    }

    #[test]
    fn detects_blocks_that_are_too_close() {
        assert_eq!(audit_blocks(&[(1000, &[]), (1390, &[])]), [ViolationKind::BlockSpacing]);
    }
}
