//! The promises of regions, and the counts on which admission relies.

use leasehold_protocol::{DelegationInfo, LeaseEvent};

use super::Checker;
use crate::context::Counters;

impl Checker {
    pub(super) fn check_placement(&self, counters: &mut Counters) {
        let state = self.get_state();
        let get_region = |id| &state.find_lease(id).expect("a group's leases are live").info.region;
        for group in state.iterate_groups() {
            if group.standby.is_some_and(|id| get_region(id) != get_region(group.primary)) {
                assert!(group.allows_remote_standby, "regions: {group:?} spans two regions");
                *counters.entry("group.remote_standby").or_default() += 1;
            }
        }
        let active = self.list_active_delegations().iter();
        let protected: Vec<DelegationInfo> = (active.filter_map(|&it| self.find_delegation(it)))
            .filter(|info| info.terms.has_standby || info.terms.reassigns)
            .collect();
        let effects = &self.get_block(self.get_height()).effects;
        for lease in state.iterate_leases() {
            let id = lease.info.id;
            let expected = protected.iter().filter(|info| info.assignment.lease == id).count();
            assert_eq!(
                lease.protected_count as usize, expected,
                "admission: the count of lease {id}"
            );
            for event in effects.to_feed_block(id).events {
                let name = match event {
                    LeaseEvent::GroupMoveRequested { .. } => "ledger.switch_requested",
                    LeaseEvent::MovesRequested { .. } => "ledger.moves_requested",
                    LeaseEvent::StandbyMoveRequested { .. } => "ledger.standby_move_requested",
                    _ => continue,
                };
                *counters.entry(name).or_default() += 1;
            }
        }
    }
}
