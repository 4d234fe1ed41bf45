//! Asks the busiest executors of each region to give load to the others.
//!
//! A round only adds events to feeds, and keeps no state: it sees the results of the previous round
//! in the loads. The switches and the moves that follow are charged as usual.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use leasehold_protocol::{GroupInfo, LeaseEvent, LeaseId};

use super::PendingBlock;
use crate::load::{Load, MODERATE_LOAD, PERCENT};
use crate::{Lease, State};

/// The time to copy a group, to switch it, and to measure the result: 8 s.
const ROUND_BLOCKS: u64 = 20;
/// An executor gives load away once it exceeds the mean by this part of it.
const TOLERANCE_DIVISOR: u64 = 7;
/// Above this load, `MIN_GAIN` replaces that tolerance, which no report could exceed.
const HIGH_LOAD: Load = 90 * PERCENT;
/// A transfer must leave the receiver this far below the donor's former load, or noise would undo it.
const MIN_GAIN: Load = 5 * PERCENT;
const MAX_ROUND_SWITCHES: usize = 64;
/// A round moves at most one delegation per this many writes of its budget.
const WRITES_PER_MOVE: u64 = 10;

impl PendingBlock {
    pub(super) fn request_rebalancing(&mut self) {
        if !self.get_height().0.is_multiple_of(ROUND_BLOCKS) {
            return;
        }
        let regions = self.state.group_serving_leases();
        let block_writes = u64::from(self.state.get_parameters().budget.get_block_writes());
        let max_moves = ROUND_BLOCKS * block_writes / WRITES_PER_MOVE / regions.len().max(1) as u64;
        for leases in regions.values() {
            for (lease, event) in Round::new(&self.state, leases).plan_transfers(leases, max_moves)
            {
                self.log.push_event(lease, event);
            }
        }
    }
}

/// The plan for one region.
struct Round<'a> {
    state: &'a State,
    mean: Load,
    has_several_hosts: bool,
    /// The leases below the mean, by their load after the planned switches.
    receivers: BTreeMap<(Load, LeaseId), &'a Lease>,
    events: Vec<(LeaseId, LeaseEvent)>,
}

/// Returns half the number of `donor`'s typical delegations that `receiver` has capacity for.
fn count_spare_delegations(donor: &Lease, receiver: &Lease) -> u64 {
    let mean_bytes = donor.info.byte_count / u64::from(donor.info.delegation_count) + 1;
    let by_bytes =
        receiver.info.capacity_bytes.saturating_sub(receiver.info.byte_count) / mean_bytes;
    by_bytes.min(receiver.info.capacity.saturating_sub(receiver.info.delegation_count).into()) / 2
}

impl<'a> Round<'a> {
    fn new(state: &'a State, leases: &[&'a Lease]) -> Self {
        let region = state.fleet.get_region(leases[0]);
        let mean = leases.iter().map(|lease| lease.get_reported_load()).sum::<Load>()
            / leases.len() as u64;
        let loads =
            leases.iter().map(|&lease| ((region.estimate_load(lease), lease.info.id), lease));
        Self {
            state,
            mean,
            has_several_hosts: leases
                .iter()
                .any(|it| it.info.get_host() != leases[0].info.get_host()),
            receivers: loads.filter(|&((load, _), _)| load < mean).collect(),
            events: Vec::new(),
        }
    }

    fn plan_transfers(mut self, leases: &[&Lease], max_moves: u64) -> Vec<(LeaseId, LeaseEvent)> {
        let threshold = (self.mean + self.mean / TOLERANCE_DIVISOR)
            .clamp(MODERATE_LOAD, HIGH_LOAD.max(self.mean + MIN_GAIN));
        let mut donors: Vec<_> = (leases.iter())
            .map(|&lease| (lease.get_reported_load(), lease))
            .filter(|&(load, lease)| load > threshold && lease.info.delegation_count > 0)
            .collect();
        donors.sort_by_key(|&(load, _)| Reverse(load));
        let max_count = max_moves.div_ceil(donors.len().max(1) as u64);
        for (load, donor) in donors {
            let groups = self.state.maps.groups.list_primary_groups(donor.info.id);
            let member_count: u32 = groups.iter().map(|group| group.member_count).sum();
            let remaining_load = self.plan_switches(donor, load, groups);
            if remaining_load > threshold {
                let movable_count = u64::from(donor.info.delegation_count - member_count);
                self.plan_moves(donor, (load, remaining_load), movable_count.min(max_count));
            }
        }
        self.events
    }

    /// Returns the donor's load after the switches. A group's load is assumed to follow its size.
    fn plan_switches(&mut self, donor: &Lease, mut load: Load, mut groups: Vec<GroupInfo>) -> Load {
        groups.retain(|group| group.standby.is_some() && group.member_count > 0);
        let (total_load, count) = (load, u64::from(donor.info.delegation_count));
        let get_load = |group: &GroupInfo| total_load * u64::from(group.member_count) / count;
        // The donor stays as the standby, so the receiver must be on another host if any is.
        let has_several_hosts = self.has_several_hosts;
        let is_apart = |receiver: &Lease| {
            !has_several_hosts || receiver.info.get_host() != donor.info.get_host()
        };
        while load > self.mean && self.events.len() < MAX_ROUND_SWITCHES {
            let Some((&(other_load, id), &receiver)) =
                self.receivers.iter().find(|it| is_apart(it.1))
            else {
                break;
            };
            let excess = load - self.mean;
            let ideal_load = excess.min(self.mean.saturating_sub(other_load));
            let useful = groups.iter().enumerate().filter(|(_, group)| {
                other_load + get_load(group) + MIN_GAIN <= load
                    && get_load(group) < 2 * excess
                    && u64::from(group.member_count) <= count_spare_delegations(donor, receiver)
            });
            // A group whose standby is the receiver needs no copy.
            let best = useful.min_by_key(|(_, group)| {
                get_load(group).abs_diff(ideal_load)
                    + MIN_GAIN * u64::from(group.standby != Some(id))
            });
            let Some((index, _)) = best else { break };
            let group = groups.swap_remove(index);
            load -= get_load(&group);
            self.receivers.remove(&(other_load, id));
            self.receivers.insert((other_load + get_load(&group), id), receiver);
            let event = LeaseEvent::GroupMoveRequested {
                group: group.id,
                target: receiver.info.clone().into(),
            };
            self.events.push((donor.info.id, event));
        }
        load
    }

    /// The executor chooses the delegations, and placement their leases.
    fn plan_moves(&mut self, donor: &Lease, (total_load, load): (Load, Load), max_count: u64) {
        let Some((&(other_load, _), receiver)) = self.receivers.first_key_value() else { return };
        let max_count = max_count.min(count_spare_delegations(donor, receiver)) as u32;
        if max_count > 0 && other_load + MIN_GAIN <= load {
            let load_permille = (1000 * (load - self.mean) / total_load) as u32;
            self.events
                .push((donor.info.id, LeaseEvent::MovesRequested { load_permille, max_count }));
        }
    }
}
