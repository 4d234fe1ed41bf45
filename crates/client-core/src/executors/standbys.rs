//! The standbys of one executor's groups, which tell the client when they take over.
//!
//! The client decides nothing about a failover. Whenever the primary is late, it asks each standby
//! once to announce a promotion, which costs one message however many handles the group has.
//! While the primary is silent it also reports that, in case only the clients have lost it.

use std::sync::Arc;
use std::time::Duration;

use leasehold_protocol::wire::{ExecutorRequest, StandbyAddress};
use leasehold_protocol::{GroupEpoch, GroupId, Time};

use crate::network::ConnectionId;

/// An executor has fewer groups at a time. Beyond this, the least recently announced is forgotten.
const MAX_GROUPS: usize = 16;
/// Between two reports of one silence. In this time the primary probes its writers.
const REPORT_INTERVAL: Duration = Duration::from_millis(400);

pub(super) struct Standby {
    pub address: Arc<StandbyAddress>,
    /// The connection on which the promotion is awaited. It may have closed.
    pub connection: Option<ConnectionId>,
    /// `AwaitPromotion` was sent since the last tick.
    pub is_newly_asked: bool,
}

#[derive(Default)]
pub(super) struct Standbys {
    standbys: Vec<Standby>,
    /// While the primary is silent: when its standbys are told so next.
    report_at: Option<Time>,
    /// A handle or a link has waited for the primary since the last tick.
    pub is_awaited: bool,
}

impl Standbys {
    pub fn is_empty(&self) -> bool {
        self.standbys.is_empty()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Standby> {
        self.standbys.iter_mut()
    }

    /// Runs on each tick. Returns the reports to send on the standbys' connections.
    pub fn handle_tick(
        &mut self,
        now: Time,
        is_silent: bool,
    ) -> Vec<(ConnectionId, ExecutorRequest<'static>)> {
        let is_silent = std::mem::take(&mut self.is_awaited) && is_silent;
        let (is_first, is_due) = (self.report_at.is_none(), self.report_at <= Some(now));
        if is_due || !is_silent {
            self.report_at = is_silent.then_some(now + REPORT_INTERVAL);
        }
        let create_report = |standby: &mut Standby| {
            let (group, is_new) =
                (standby.address.group, std::mem::take(&mut standby.is_newly_asked));
            let request = match is_first {
                _ if !is_silent || !is_due => return None,
                true if is_new => return None,
                true => ExecutorRequest::AwaitPromotion { group },
                false => {
                    ExecutorRequest::ReportSilence { group, report_key: standby.address.report_key }
                }
            };
            Some((standby.connection?, request))
        };
        self.standbys.iter_mut().filter_map(create_report).collect()
    }

    /// Returns the address, which the group's handles share.
    pub fn insert_standby(&mut self, address: StandbyAddress) -> Arc<StandbyAddress> {
        let index = self.standbys.iter().position(|standby| standby.address.group == address.group);
        let standby = (index.map(|index| self.standbys.remove(index)))
            .filter(|standby| *standby.address == address)
            .unwrap_or_else(|| Standby {
                address: Arc::new(address),
                connection: None,
                is_newly_asked: false,
            });
        if self.standbys.len() == MAX_GROUPS {
            self.standbys.remove(0);
        }
        let address = standby.address.clone();
        self.standbys.push(standby);
        address
    }

    /// Forgets the standby of `group` if it has become the primary of `term`.
    pub fn remove_promoted(&mut self, group: GroupId, term: GroupEpoch) {
        self.standbys
            .retain(|Standby { address, .. }| address.group != group || address.term >= term);
    }
}
