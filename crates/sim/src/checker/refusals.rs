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
    /// The last block after which a revoke was no longer due.
    due_until: Height,
}

impl Refusals {
    fn reset_count(&mut self, height: Height) {
        if self.consecutive_heights.len() >= REVOKE_THRESHOLD {
            self.due_until = height;
        }
        self.consecutive_heights.clear();
    }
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
        // A delegation that reverts in the block of the refusal has left its group.
        let term = term.or(refusals.term);
        if std::mem::replace(&mut refusals.term, term) != term {
            refusals.reset_count(height);
        }
        refusals.last_height = height;
        refusals.consecutive_heights.push(height);
    }

    pub(super) fn record_acceptance(&mut self, number: DelegationNumber, height: Height) {
        self.refusals.entry(number).and_modify(|refusals| refusals.reset_count(height));
    }

    pub(super) fn has_refusal_since(&self, number: DelegationNumber, height: Height) -> bool {
        self.refusals.get(&number).is_some_and(|it| it.last_height >= height)
    }

    /// Whether the last refusal was of a primary that followed the one of `term`.
    pub(super) fn has_refusal_after_term(
        &self,
        number: DelegationNumber,
        term: GroupEpoch,
    ) -> bool {
        self.refusals.get(&number).is_some_and(|refusals| refusals.term > Some(term))
    }

    /// Whether three consecutive refusals were outstanding after the block at `height`, which an
    /// executor's revoke names.
    pub(super) fn is_revoke_justified(&self, number: DelegationNumber, height: Height) -> bool {
        self.refusals.get(&number).is_some_and(|refusals| height < refusals.due_until)
            || self.find_threshold_height(number).is_some_and(|threshold| threshold <= height)
    }

    /// Returns when a revoke became due, unless a checkpoint was accepted since.
    pub(super) fn find_threshold_height(&self, number: DelegationNumber) -> Option<Height> {
        self.refusals.get(&number)?.consecutive_heights.get(REVOKE_THRESHOLD - 1).copied()
    }
}

#[test]
fn justifies_a_revoke_only_between_the_third_refusal_and_an_acceptance() {
    let (mut history, number) = (RefusalHistory::default(), DelegationNumber(1));
    (10..13).for_each(|height| history.record_refusal(number, None, Height(height)));
    let check_heights = |history: &RefusalHistory, heights: [u64; 2]| {
        heights.map(|height| history.is_revoke_justified(number, Height(height)))
    };
    assert_eq!(check_heights(&history, [11, 12]), [false, true]);
    history.record_acceptance(number, Height(20));
    assert_eq!(check_heights(&history, [19, 20]), [true, false]);
}
