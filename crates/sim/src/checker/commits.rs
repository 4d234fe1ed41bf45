//! Which checkpoints of a commit the ledger may accept, and which it may refuse.

use leasehold_ledger_core::BlockRecord;
use leasehold_protocol::{
    Body, Commit, DelegationNumber, Effect, Error, Height, SignedTransaction,
};

use super::{Checker, find_delegation};
use crate::context::Counters;

/// It needs several packets, and several parts on a slow link.
const LARGE_CHECKPOINT_BYTES: usize = 10_000;

impl Checker {
    /// Returns the transactions of `block` that succeeded. A commit has only its accepted checkpoints.
    pub(super) fn decode_transactions(
        &mut self,
        block: &BlockRecord,
        counters: &mut Counters,
    ) -> Vec<(Body, Effect)> {
        let transactions = block.transactions.iter().zip(block.effects.get_transactions());
        let decoded = transactions.filter_map(|(record, included)| {
            let effect = included.receipt.result.clone().ok()?;
            let signed = SignedTransaction::decode(record.encoding.clone());
            let mut body = signed.expect("an included transaction decodes").transaction.body;
            if let Body::Commit(commit) = &mut body {
                self.check_commit(commit, &effect, counters);
            }
            Some((body, effect))
        });
        decoded.flat_map(split_delegate_batch).collect()
    }

    /// Removes the refused checkpoints.
    fn check_commit(&mut self, commit: &mut Commit, effect: &Effect, counters: &mut Counters) {
        let failures = if let Effect::Batch { failures } = effect { &failures[..] } else { &[] };
        for checkpoint in &commit.checkpoints {
            let (number, is_corrupt) =
                (checkpoint.delegation, self.refusals.is_corrupt(checkpoint));
            let has_left_lease = self.has_left_lease(number, commit);
            match failures.iter().find(|failure| failure.0 == number) {
                Some((_, Error::StaleDelegation(_))) => {}
                Some(_) if has_left_lease => {}
                Some((_, error)) => {
                    assert!(
                        is_corrupt,
                        "checkpoints: the ledger refuses one of delegation {number}: {error}"
                    );
                    let group = self.find_delegation(number).and_then(|info| info.group);
                    self.refusals.record_refusal(
                        number,
                        group.map(|group| group.term),
                        self.get_height(),
                    );
                    *counters.entry("ledger.refused_checkpoint").or_default() += 1;
                }
                None => {
                    assert!(
                        !is_corrupt,
                        "checkpoints: the ledger accepts a wrong checksum of delegation {number}"
                    );
                    assert!(
                        !has_left_lease,
                        "P6: the ledger accepts a checkpoint of delegation {number} from an earlier term"
                    );
                    self.refusals.record_acceptance(number, self.get_height());
                    *counters.entry("ledger.large_checkpoint").or_default() +=
                        u64::from(checkpoint.delta.len() >= LARGE_CHECKPOINT_BYTES);
                }
            }
        }
        commit.checkpoints.retain(|it| failures.iter().all(|(number, _)| *number != it.delegation));
        // The base of a recovery is the reverted delegation's checkpoint.
        for checkpoint in &mut commit.checkpoints {
            if let Some(number) = self.recoveries.find_reverted(checkpoint.delegation) {
                super::recoveries::count_contents(checkpoint, counters);
                checkpoint.delegation = number;
            }
        }
    }

    /// Whether another lease has served the delegation since `commit` was made.
    fn has_left_lease(&self, number: DelegationNumber, commit: &Commit) -> bool {
        (commit.reference_height.0..self.get_height().0)
            .filter_map(|height| find_delegation(self.get_state_at(Height(height)), number))
            .any(|info| info.assignment.lease != commit.lease)
    }
}

/// Returns each successful request of a batch as a transaction of its own.
fn split_delegate_batch(transaction: (Body, Effect)) -> Vec<(Body, Effect)> {
    let (Body::DelegateBatch(requests), Effect::DelegatedBatch(results)) = transaction else {
        return vec![transaction];
    };
    let transactions = requests.into_iter().zip(results).filter_map(|(request, result)| {
        let (assignment, is_new) = result?;
        Some((Body::Delegate(request), Effect::Delegated { assignment, is_new }))
    });
    transactions.collect()
}
