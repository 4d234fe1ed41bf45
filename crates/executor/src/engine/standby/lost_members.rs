//! The members of groups in which this executor was promoted without a usable replica.
//!
//! To serve their committed state would silently drop applied transactions, and so would a standby
//! that inherited them. They are revoked instead, and the revoke's deadline reverts them.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_protocol::limits::MAX_LEASE_TTL_BLOCKS;
use leasehold_protocol::{DelegationNumber, GroupId, Height};

/// After this many blocks, only the lease's expiry is left to end a member that is not revoked.
const MAX_REVOKE_DELAY_BLOCKS: u64 = MAX_LEASE_TTL_BLOCKS;

struct LostMember {
    group: GroupId,
    /// The block from which its revoke is due, until the feed shows that.
    due_height: Option<Height>,
}

#[derive(Default)]
pub(in crate::engine) struct LostMembers {
    members: BTreeMap<DelegationNumber, LostMember>,
    /// After a switch, the old primary has the state and takes the group back. So the members of
    /// these groups are revoked only if the ledger detaches it.
    switched_groups: BTreeSet<GroupId>,
}

impl LostMembers {
    pub fn insert_member(&mut self, group: GroupId, number: DelegationNumber, height: Height) {
        self.members.insert(number, LostMember { group, due_height: Some(height) });
    }

    pub fn record_revoke(&mut self, number: DelegationNumber) {
        self.members.entry(number).and_modify(|member| member.due_height = None);
    }

    pub fn record_withdrawal(&mut self, number: DelegationNumber, height: Height) {
        self.members.entry(number).and_modify(|member| member.due_height = Some(height));
    }

    pub fn contains(&self, number: DelegationNumber) -> bool {
        self.members.contains_key(&number)
    }

    pub fn remove_member(&mut self, number: DelegationNumber) {
        self.members.remove(&number);
    }

    pub fn record_switch(&mut self, group: GroupId) {
        self.switched_groups.insert(group);
    }

    pub fn is_switched(&self, group: GroupId) -> bool {
        self.switched_groups.contains(&group)
    }

    /// Returns whether the group was waiting for its old primary.
    pub fn record_detachment(&mut self, group: GroupId, height: Height) -> bool {
        let was_switched = self.switched_groups.remove(&group);
        for member in self.members.values_mut().filter(|it| was_switched && it.group == group) {
            member.due_height = member.due_height.map(|_| height);
        }
        was_switched
    }

    pub fn remove_group(&mut self, group: GroupId) {
        self.switched_groups.remove(&group);
        self.members.retain(|_, member| member.group != group);
    }

    pub fn has_members(&self, group: GroupId) -> bool {
        self.members.values().any(|member| member.group == group)
    }

    fn iterate_due(&self) -> impl Iterator<Item = (DelegationNumber, Height)> {
        let members = self.members.iter().filter(|(_, member)| !self.is_switched(member.group));
        members.filter_map(|(&number, member)| Some((number, member.due_height?)))
    }

    pub fn list_due_revokes(&self) -> Vec<DelegationNumber> {
        self.iterate_due().map(|(number, _)| number).collect()
    }

    pub fn is_revoke_overdue(&self, height: Height) -> bool {
        self.iterate_due().any(|(_, due_height)| height > due_height + MAX_REVOKE_DELAY_BLOCKS)
    }
}
