//! Finds the promotions and detachments in the ledger's blocks.
//!
//! A block lists a transaction even if some of its changes had no effect, so this repeats each
//! group's compare-and-swap.

use std::collections::BTreeMap;

use leasehold_protocol::{Body, Expiry, GroupAction, GroupChange, GroupEpoch, GroupId, LeaseId};

/// The primary and the standby that a change separated. A lease is `None` if the standby was
/// attached in a block that was not audited.
pub type LeasePair = [Option<LeaseId>; 2];

struct Group {
    epoch: GroupEpoch,
    /// The primary and the standby, while one is attached.
    pair: Option<[LeaseId; 2]>,
}

#[derive(Default)]
pub struct GroupTracker(BTreeMap<GroupId, Group>);

impl GroupTracker {
    /// Returns the promotions and detachments that `body` causes, other than planned switches.
    pub fn apply_transaction(&mut self, body: &Body) -> Vec<LeasePair> {
        match body {
            Body::Reconfigure { lease, changes } => {
                changes.iter().filter_map(|change| self.apply_change(*lease, change)).collect()
            }
            Body::Expire(Expiry::Lease(lease))
            | Body::Register(leasehold_protocol::Registration {
                predecessor: Some(lease), ..
            }) => {
                let separate_pair = |group: &mut Group| {
                    let pair = group.pair.take_if(|pair| pair.contains(lease))?;
                    group.epoch.0 += 1;
                    Some(pair.map(Some))
                };
                self.0.values_mut().filter_map(separate_pair).collect()
            }
            _ => Vec::new(),
        }
    }

    fn apply_change(&mut self, signer: LeaseId, change: &GroupChange) -> Option<LeasePair> {
        let group =
            self.0.entry(change.group).or_insert(Group { epoch: GroupEpoch(0), pair: None });
        if change.epoch < group.epoch {
            return None;
        }
        let previous = match change.epoch == group.epoch {
            true => group.pair.map(|pair| pair.map(Some)),
            false => Some([Some(signer), None]),
        };
        *group = Group { epoch: GroupEpoch(change.epoch.0 + 1), pair: None };
        match change.action {
            GroupAction::Attach(standby) => {
                group.pair = Some([signer, standby]);
                None
            }
            GroupAction::Switch => {
                let old_primary =
                    previous.and_then(|pair| pair.into_iter().flatten().find(|&it| it != signer));
                group.pair = old_primary.map(|standby| [signer, standby]);
                None
            }
            GroupAction::Detach | GroupAction::Promote => previous,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PRIMARY: LeaseId = LeaseId(1);
    const STANDBY: LeaseId = LeaseId(2);

    fn create_change(lease: LeaseId, epoch: u64, action: GroupAction) -> Body {
        let change = GroupChange { group: GroupId(1), epoch: GroupEpoch(epoch), action };
        Body::Reconfigure { lease, changes: vec![change] }
    }

    #[test]
    fn counts_only_the_changes_that_separate_a_primary_from_its_standby() {
        let mut tracker = GroupTracker::default();
        let pair = vec![[Some(PRIMARY), Some(STANDBY)]];
        for (body, expected) in [
            (create_change(PRIMARY, 0, GroupAction::Detach), vec![]),
            (create_change(PRIMARY, 1, GroupAction::Attach(STANDBY)), vec![]),
            (create_change(PRIMARY, 2, GroupAction::Detach), pair.clone()),
            (create_change(STANDBY, 2, GroupAction::Promote), vec![]),
            (create_change(PRIMARY, 3, GroupAction::Attach(STANDBY)), vec![]),
            (Body::Expire(Expiry::Lease(LeaseId(3))), vec![]),
            (Body::Expire(Expiry::Lease(STANDBY)), pair),
            (create_change(PRIMARY, 4, GroupAction::Detach), vec![]),
            (create_change(STANDBY, 9, GroupAction::Promote), vec![[Some(STANDBY), None]]),
        ] {
            assert_eq!(tracker.apply_transaction(&body), expected, "{body:?}");
        }
    }
}
