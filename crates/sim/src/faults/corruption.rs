//! Wrong checksums in one delegation's checkpoints, as after a bit flip in its executor's memory.

use std::collections::BTreeMap;
use std::ops::Range;

use leasehold_ledger_core::Command;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::LedgerResponse;
use leasehold_protocol::{
    Body, DelegationNumber, Height, LeaseEvent, LeaseId, SignedTransaction, TransactionId,
};
use rand::seq::IteratorRandom;

use super::Faults;
use crate::cluster::{ProcessIndex, parse_executor_name};
use crate::context::Context;
use crate::genesis::get_key;
use crate::world::World;

struct Target {
    executor: ProcessIndex,
    lease: LeaseId,
    number: DelegationNumber,
    /// The reference heights of the affected commits, so that all copies of a commit are equal.
    heights: Range<Height>,
}

#[derive(Default)]
pub struct Corruptions {
    targets: Vec<Target>,
    /// By the ID of the altered commit. The executor knows only the original one.
    original_ids: BTreeMap<TransactionId, TransactionId>,
}

impl Faults {
    pub(super) fn corrupt_checkpoints(&mut self, world: &mut World) -> Option<()> {
        let Context { checker, corruptions, rng, now, .. } = &mut world.context;
        let number = *checker.list_active_delegations().iter().choose(rng)?;
        let info = checker.find_delegation(number)?;
        let start_height = checker.get_height() + 1;
        let block_count = 1 + (self.end_time - *now).div_duration_f64(BLOCK_TIME) as u64;
        corruptions.targets.push(Target {
            executor: parse_executor_name(&info.executor),
            lease: info.assignment.lease,
            number,
            heights: start_height..start_height + block_count,
        });
        Some(())
    }
}

impl Context {
    /// Takes each command of a ledger node's sessions.
    pub fn corrupt_command(&mut self, command: &mut Command) {
        if let Command::Commit { transaction, .. } = command
            && !self.corruptions.targets.is_empty()
            && let Some(altered) = self.corrupt_commit(transaction.clone())
        {
            *transaction = altered;
        }
    }

    /// Returns `None` if the commit has no checkpoint of a target.
    fn corrupt_commit(&mut self, mut signed: SignedTransaction) -> Option<SignedTransaction> {
        let Body::Commit(commit) = &mut signed.transaction.body else { return None };
        let mut executor = None;
        for checkpoint in &mut commit.checkpoints {
            if let Some(target) = self.corruptions.targets.iter().find(|it| {
                (it.lease, it.number) == (commit.lease, checkpoint.delegation)
                    && it.heights.contains(&commit.reference_height)
            }) {
                checkpoint.checksum[0] ^= 1;
                self.checker.refusals.record_corruption(checkpoint);
                executor = Some(target.executor);
            }
        }
        let altered = signed.transaction.sign(&get_key(executor?));
        self.corruptions.original_ids.insert(altered.id, signed.id);
        Some(altered)
    }

    pub fn restore_commit_ids(&self, response: &mut LedgerResponse) {
        let LedgerResponse::FeedBlock { block, .. } = response else { return };
        for event in &mut block.events {
            if let LeaseEvent::Committed { id, .. } = event {
                *id = *self.corruptions.original_ids.get(id).unwrap_or(id);
            }
        }
    }
}
