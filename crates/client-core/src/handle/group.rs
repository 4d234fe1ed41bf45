//! The group of a handle's delegation, with which it fails over.

use std::sync::Arc;

use leasehold_protocol::wire::StandbyAddress;
use leasehold_protocol::{GroupEpoch, GroupId};

#[derive(Default)]
pub(super) struct KnownGroup {
    /// The group and the latest term that the handle knows of. Terms order the reports of the
    /// executors and of the ledger, either of which may be outdated.
    group: Option<(GroupId, GroupEpoch)>,
    standby: Option<Arc<StandbyAddress>>,
}

impl KnownGroup {
    pub fn get_standby(&self) -> Option<&str> {
        self.standby.as_ref().map(|standby| standby.executor.as_str())
    }

    pub fn get_standby_address(&self) -> Option<&StandbyAddress> {
        self.standby.as_deref()
    }

    pub fn is_member(&self, group: GroupId) -> bool {
        self.group.is_some_and(|(own, _)| own == group)
    }

    /// Returns whether `term` is the latest that is known.
    pub fn observe_term(&mut self, group: GroupId, term: GroupEpoch) -> bool {
        let is_latest = self.group.is_none_or(|(_, known)| term >= known);
        if is_latest {
            self.group = Some((group, term));
        }
        is_latest
    }

    /// Returns whether the standby's name has changed.
    pub fn set_standby(&mut self, standby: Option<Arc<StandbyAddress>>) -> bool {
        if let Some(standby) = &standby {
            self.observe_term(standby.group, standby.term);
        }
        let previous = std::mem::replace(&mut self.standby, standby);
        previous.as_ref().map(|standby| standby.executor.as_str()) != self.get_standby()
    }

    /// A successor has a group of its own.
    pub fn leave_group(&mut self) {
        self.group = None;
    }
}
