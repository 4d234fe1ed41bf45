//! The ledger refuses exactly the corrupt checkpoints, and their delegation then commits or ends.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_protocol::{Checkpoint, DelegationNumber, GroupEpoch, Height};

/// The executor revokes a delegation after this many consecutive refusals.
const REVOKE_THRESHOLD: usize = 3;

#[derive(Default)]
struct Refusals {
    last_height: Height,
    /// That of the delegation's group at the last one. Each new primary counts from zero.
    term: Option<GroupEpoch>,
    /// The heights of those since the delegation's last accepted checkpoint.
    consecutive_heights: Vec<Height>,
    /// The last refusal after which a revoke was due.
    due_height: Option<Height>,
}

#[derive(Default)]
pub struct RefusalHistory {
    corrupt_checksums: BTreeSet<(DelegationNumber, [u8; 4])>,
    refusals: BTreeMap<DelegationNumber, Refusals>,
}

impl RefusalHistory {
    pub fn record_corruption(&mut self, checkpoint: &Checkpoint) {
        self.corrupt_checksums.insert((checkpoint.delegation, checkpoint.checksum));
    }

    pub(super) fn is_corrupt(&self, checkpoint: &Checkpoint) -> bool {
        self.corrupt_checksums.contains(&(checkpoint.delegation, checkpoint.checksum))
    }

    pub(super) fn record_refusal(
        &mut self,
        number: DelegationNumber,
        term: Option<GroupEpoch>,
        height: Height,
    ) {
        let refusals = self.refusals.entry(number).or_default();
        if std::mem::replace(&mut refusals.term, term) != term {
            refusals.consecutive_heights.clear();
        }
        refusals.last_height = height;
        refusals.consecutive_heights.push(height);
        if refusals.consecutive_heights.len() >= REVOKE_THRESHOLD {
            refusals.due_height = Some(height);
        }
    }

    pub(super) fn record_acceptance(&mut self, number: DelegationNumber) {
        self.refusals.entry(number).and_modify(|it| it.consecutive_heights.clear());
    }

    pub(super) fn has_refusal_since(&self, number: DelegationNumber, height: Height) -> bool {
        self.refusals.get(&number).is_some_and(|it| it.last_height >= height)
    }

    /// Whether refusals explain a revoke that the executor decided on at `height`. A late feed can
    /// put any number of blocks between the two.
    pub(super) fn is_revoke_justified(&self, number: DelegationNumber, height: Height) -> bool {
        self.refusals.get(&number).is_some_and(|it| it.due_height >= Some(height))
            || self.find_threshold_height(number).is_some()
    }

    /// Returns when a revoke became due, unless a checkpoint was accepted since.
    pub(super) fn find_threshold_height(&self, number: DelegationNumber) -> Option<Height> {
        self.refusals.get(&number)?.consecutive_heights.get(REVOKE_THRESHOLD - 1).copied()
    }
}
