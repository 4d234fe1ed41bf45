//! The standbys of one executor's groups, which tell the client when they take over.
//!
//! The client decides nothing about a failover. Whenever the primary is late, it asks each standby
//! once to announce a promotion, which costs one message however many handles the group has.

use std::sync::Arc;

use leasehold_protocol::wire::StandbyAddress;
use leasehold_protocol::{GroupEpoch, GroupId};

use crate::network::ConnectionId;

/// An executor has fewer groups at a time. Beyond this, the least recently announced is forgotten.
const MAX_GROUPS: usize = 16;

pub(super) struct Standby {
    pub address: Arc<StandbyAddress>,
    /// The connection on which the promotion is awaited. It may have closed.
    pub connection: Option<ConnectionId>,
}

#[derive(Default)]
pub(super) struct Standbys(Vec<Standby>);

impl Standbys {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Standby> {
        self.0.iter_mut()
    }

    /// Returns the address, which the group's handles share.
    pub fn insert_standby(&mut self, address: StandbyAddress) -> Arc<StandbyAddress> {
        let index = self.0.iter().position(|standby| standby.address.group == address.group);
        let standby = (index.map(|index| self.0.remove(index)))
            .filter(|standby| *standby.address == address)
            .unwrap_or_else(|| Standby { address: Arc::new(address), connection: None });
        if self.0.len() == MAX_GROUPS {
            self.0.remove(0);
        }
        let address = standby.address.clone();
        self.0.push(standby);
        address
    }

    /// Forgets the standby of `group` if it has become the primary of `term`.
    pub fn remove_promoted(&mut self, group: GroupId, term: GroupEpoch) {
        self.0.retain(|Standby { address, .. }| address.group != group || address.term >= term);
    }
}
