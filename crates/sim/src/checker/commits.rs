//! Which checkpoints of a commit the ledger may accept, and which it may refuse.

use leasehold_ledger_core::BlockRecord;
use leasehold_protocol::{
    Body, Commit, DelegationNumber, Effect, Error, Height, SignedTransaction,
};

use super::{Checker, find_delegation};

impl Checker {
    /// Returns the transactions of `block` that succeeded. A commit has only its accepted checkpoints.
    pub(super) fn decode_transactions(&self, block: &BlockRecord) -> Vec<(Body, Effect)> {
        let transactions = block.transactions.iter().zip(block.effects.get_transactions());
        let decoded = transactions.filter_map(|(record, included)| {
            let effect = included.receipt.result.clone().ok()?;
            let signed = SignedTransaction::decode(record.encoding.clone());
            let mut body = signed.expect("an included transaction decodes").transaction.body;
            if let Body::Commit(commit) = &mut body {
                self.check_commit(commit, &effect);
            }
            Some((body, effect))
        });
        decoded.flat_map(split_delegate_batch).collect()
    }

    /// Removes the refused checkpoints.
    fn check_commit(&self, commit: &mut Commit, effect: &Effect) {
        let failures = if let Effect::Batch { failures } = effect { &failures[..] } else { &[] };
        for (number, error) in failures {
            assert!(
                matches!(error, Error::StaleDelegation(_)) || self.has_left_lease(*number, commit),
                "checkpoints: the ledger refuses one of delegation {number}: {error}"
            );
        }
        commit.checkpoints.retain(|it| failures.iter().all(|(number, _)| *number != it.delegation));
        for number in commit.checkpoints.iter().map(|checkpoint| checkpoint.delegation) {
            assert!(
                !self.has_left_lease(number, commit),
                "P6: the ledger accepts a checkpoint of delegation {number} from an earlier term"
            );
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
