//! Asks the draining and the busiest executors of each region to give load to the others.
//!
//! A round adds events to feeds, and remembers only the switches that it has requested. The changes
//! and the moves that follow are charged as usual.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use leasehold_protocol::{Height, LeaseEvent, LeaseId, Separation};

use super::PendingBlock;
use super::projection::{ProjectedGroup, Projection};
use crate::groups::GroupSize;
use crate::load::{Load, MODERATE_LOAD, PERCENT};
use crate::state::RequestedSwitch;
use crate::{Lease, State};

/// The time to copy a group, to switch it, and to measure the result: 8 s.
const ROUND_BLOCKS: u64 = 20;
/// A load is excessive once it exceeds its even share by this part of that.
const TOLERANCE_DIVISOR: u64 = 7;
/// Above this load, `MIN_GAIN` replaces that tolerance, which no report could exceed.
const HIGH_LOAD: Load = 90 * PERCENT;
/// A move pauses its match for a block. Up to this load, that is only worth it for a receiver with
/// less than half of the donor's load.
const MAX_UNMOVED_LOAD: Load = 70 * PERCENT;
/// A transfer must leave the receiver this far below the donor's former load, or noise would undo it.
const MIN_GAIN: Load = 5 * PERCENT;
/// Limits the requests for groups, except those of a drain.
const MAX_ROUND_REQUESTS: usize = 64;
/// A round moves at most one delegation per this many writes of its budget.
const WRITES_PER_MOVE: u64 = 10;

impl PendingBlock {
    /// A drain is planned in the block that starts it, and all else once per `ROUND_BLOCKS`.
    pub(super) fn request_rebalancing(&mut self) {
        let (state, height) = (&self.state, self.get_height());
        let is_due = height.0.is_multiple_of(ROUND_BLOCKS);
        if !(is_due || self.has_new_drain) || !state.get_rules().rebalances_leases {
            return;
        }
        let mut regions = state.group_serving_leases();
        for lease in state.iterate_leases().filter(|lease| lease.info.is_draining) {
            regions.entry(&lease.info.region).and_modify(|leases| leases.push(lease));
        }
        let block_writes = u64::from(state.get_parameters().budget.get_block_writes());
        let max_moves = ROUND_BLOCKS * block_writes / WRITES_PER_MOVE / regions.len().max(1) as u64;
        let (mut events, mut switches) = (Vec::new(), Vec::new());
        for leases in regions.values() {
            let mut round = Round::new(state, leases);
            round.plan_drains(leases);
            if is_due {
                round.plan_transfers(max_moves);
                let serving = leases.iter().filter(|lease| !lease.info.is_draining);
                serving.for_each(|primary| round.plan_standbys(primary));
            }
            events.extend(round.events);
            switches.extend(round.switches);
        }
        events.into_iter().for_each(|(lease, event)| self.log.push_event(lease, event));
        for (id, switches) in switches {
            self.update_lease_row(id, |lease| lease.requested_switches = switches);
        }
    }
}

/// The plan for one region.
struct Round<'a> {
    state: &'a State,
    /// The groups that each lease is planned to receive.
    planned_sizes: BTreeMap<LeaseId, GroupSize>,
    height: Height,
    projection: Projection<'a>,
    /// The greatest between two serving leases, which each group then keeps.
    separation: Separation,
    events: Vec<(LeaseId, LeaseEvent)>,
    /// The new values of `Lease::requested_switches`.
    switches: BTreeMap<LeaseId, Vec<RequestedSwitch>>,
}

/// Returns half the number of `donor`'s typical delegations that `receiver` has capacity for.
fn count_spare_delegations(donor: &Lease, receiver: &Lease) -> u64 {
    let mean_bytes = donor.info.byte_count / u64::from(donor.info.delegation_count).max(1) + 1;
    let by_bytes =
        receiver.info.capacity_bytes.saturating_sub(receiver.info.byte_count) / mean_bytes;
    by_bytes.min(receiver.info.capacity.saturating_sub(receiver.info.delegation_count).into()) / 2
}

fn has_capacity(receiver: &Lease, donor: &Lease, group: &ProjectedGroup) -> bool {
    u64::from(group.member_count) <= count_spare_delegations(donor, receiver)
}

fn add_tolerance(even_load: Load) -> Load {
    (even_load + even_load / TOLERANCE_DIVISOR)
        .clamp(MODERATE_LOAD, HIGH_LOAD.max(even_load + MIN_GAIN))
}

impl<'a> Round<'a> {
    /// Starts from the requested switches that may still happen. `leases[0]` is serving.
    fn new(state: &'a State, leases: &[&'a Lease]) -> Self {
        let projection = Projection::new(state, leases);
        let locations = projection.iterate_receivers().map(|(_, lease)| lease.info.get_location());
        let locations: Vec<_> = locations.chain([leases[0].info.get_location()]).collect();
        let separation = Separation::find_greatest(&locations);
        let (height, events, switches) = (state.get_height(), Vec::new(), BTreeMap::new());
        let planned_sizes = BTreeMap::new();
        let mut round =
            Self { state, planned_sizes, height, projection, separation, events, switches };
        for lease in leases.iter().filter(|lease| !lease.requested_switches.is_empty()) {
            round.switches.insert(lease.info.id, Vec::new());
            for &switch in &lease.requested_switches {
                let group = round.iterate_movable(lease).find(|it| it.id == switch.group);
                if let Some(group) = group
                    && height < switch.height + ROUND_BLOCKS
                    && round.projection.find_load(switch.target).is_some()
                {
                    round.record_switch(lease, group, switch);
                }
            }
        }
        round
    }

    fn iterate_movable(&self, primary: &Lease) -> impl Iterator<Item = ProjectedGroup> {
        self.projection.get_groups(primary).iter().copied().filter(|group| !group.is_moving)
    }

    /// Iterates over the possible standbys of `primary`, the least loaded first. A group's next
    /// primary is one of them too, because it is the standby until the switch.
    fn iterate_peers(&self, primary: &Lease) -> impl Iterator<Item = (Load, &'a Lease)> {
        let location = primary.info.get_location();
        let size = match location.zone {
            Some(_) => self.separation,
            None => self.separation.min(Separation::Host),
        };
        self.projection.iterate_receivers().filter(move |(_, peer)| match size {
            Separation::Process => peer.info.executor != primary.info.executor,
            _ => location.get_separation(peer.info.get_location()) >= size,
        })
    }

    /// Whether the ledger would accept a switch of `group` to `target` after the planned ones.
    fn has_room(&self, target: LeaseId, group: &ProjectedGroup) -> bool {
        let planned = self.planned_sizes.get(&target).copied().unwrap_or_default();
        !self.state.get_rules().checks_switch_capacity
            || (self.state.find_lease(target))
                .is_some_and(|it| it.has_room(planned + self.state.measure_group(group.id)))
    }

    fn record_switch(&mut self, donor: &Lease, group: ProjectedGroup, switch: RequestedSwitch) {
        let planned = self.planned_sizes.entry(switch.target).or_default();
        *planned = *planned + self.state.measure_group(group.id);
        self.projection.switch_group(donor.info.id, group, switch.target);
        self.switches.entry(donor.info.id).or_default().push(switch);
    }

    fn request_switch(&mut self, donor: &Lease, group: ProjectedGroup, receiver: &Lease) {
        let switch =
            RequestedSwitch { group: group.id, target: receiver.info.id, height: self.height };
        self.record_switch(donor, group, switch);
        let target = receiver.info.clone().into();
        self.events
            .push((donor.info.id, LeaseEvent::GroupMoveRequested { group: group.id, target }));
    }

    /// Without a request, a draining primary switches a group to its standby, which needs no copy.
    /// So only the groups that would make their standby too busy or too full get one.
    fn plan_drains(&mut self, leases: &[&'a Lease]) {
        let draining = leases.iter().filter(|lease| lease.info.is_draining);
        let mut groups: Vec<_> = draining
            .flat_map(|&donor| self.iterate_movable(donor).map(move |group| (donor, group)))
            .collect();
        groups.sort_by_key(|(_, group)| Reverse(group.load));
        let max_load = MODERATE_LOAD.max(self.projection.mean + MIN_GAIN);
        groups.retain(|&(donor, group)| !self.accept_standby(donor, group, max_load));
        for (donor, group) in groups {
            let receiver = self.iterate_peers(donor).find(|(_, it)| {
                has_capacity(it, donor, &group) && self.has_room(it.info.id, &group)
            });
            let max_load = receiver.map_or(Load::MAX, |(load, _)| load + group.load + MIN_GAIN);
            if !self.accept_standby(donor, group, max_load)
                && let Some((_, receiver)) = receiver
            {
                self.request_switch(donor, group, receiver);
            }
        }
    }

    /// Leaves a draining `donor`'s group to its standby, unless that would exceed `max_load` or its capacity.
    fn accept_standby(&mut self, donor: &Lease, group: ProjectedGroup, max_load: Load) -> bool {
        let (target, height) = (group.standby, self.height);
        let fits = self.projection.find_load(target).is_some_and(|it| it + group.load <= max_load)
            && self.has_room(target, &group);
        if fits {
            self.record_switch(donor, group, RequestedSwitch { group: group.id, target, height });
        }
        fits
    }

    fn plan_transfers(&mut self, max_moves: u64) {
        let threshold = add_tolerance(self.projection.mean);
        let donors: Vec<_> = (self.projection.iterate_receivers().rev())
            .filter(|&(load, lease)| load.min(lease.get_reported_load()) > threshold)
            .collect();
        let max_count = max_moves.div_ceil(donors.len().max(1) as u64);
        for (load, donor) in donors {
            let remaining_load = self.plan_switches(donor, load);
            if remaining_load.min(donor.get_sustained_load()) > threshold {
                self.plan_moves(donor, (load, remaining_load), max_count);
            }
        }
    }

    /// Returns the donor's load after the switches.
    fn plan_switches(&mut self, donor: &Lease, mut load: Load) -> Load {
        let mean = self.projection.mean;
        while load > mean && self.events.len() < MAX_ROUND_REQUESTS {
            let receiver = self.iterate_peers(donor).next().filter(|&(load, _)| load < mean);
            let Some((other_load, receiver)) = receiver else { break };
            let ideal_load = (load - mean).min(mean - other_load);
            let useful = self.iterate_movable(donor).filter(|group| {
                other_load + group.load + MIN_GAIN <= load
                    && group.load < 2 * (load - mean)
                    && has_capacity(receiver, donor, group)
                    && self.has_room(receiver.info.id, group)
            });
            // A group whose standby is the receiver needs no copy.
            let best = useful.min_by_key(|group| {
                group.load.abs_diff(ideal_load)
                    + MIN_GAIN * u64::from(group.standby != receiver.info.id)
            });
            let Some(group) = best else { break };
            load -= group.load;
            self.request_switch(donor, group, receiver);
        }
        load
    }

    /// The executor chooses the delegations, and placement their leases.
    fn plan_moves(&mut self, donor: &Lease, (total_load, load): (Load, Load), max_count: u64) {
        let Some((other_load, receiver)) = self.projection.iterate_receivers().next() else {
            return;
        };
        let max_count = max_count
            .min(count_spare_delegations(donor, receiver))
            .min(self.projection.count_ungrouped(donor).into()) as u32;
        let is_worth_pauses = load > MAX_UNMOVED_LOAD || load > 2 * other_load;
        if max_count > 0 && is_worth_pauses && other_load + MIN_GAIN <= load {
            let load_permille = (1000 * (load - self.projection.mean) / total_load) as u32;
            self.events
                .push((donor.info.id, LeaseEvent::MovesRequested { load_permille, max_count }));
        }
    }

    /// Replaces the standbys that the failure of `primary` would leave with an excessive load.
    fn plan_standbys(&mut self, primary: &Lease) {
        while self.events.len() < MAX_ROUND_REQUESTS
            && let Some((group, receiver)) = self.choose_standby_change(primary)
        {
            self.projection.replace_standby(primary.info.id, group, receiver.info.id);
            let target = receiver.info.clone().into();
            let event = LeaseEvent::StandbyMoveRequested { group: group.id, target };
            self.events.push((primary.info.id, event));
        }
    }

    fn choose_standby_change(&self, primary: &Lease) -> Option<(ProjectedGroup, &'a Lease)> {
        let groups = self.projection.get_groups(primary);
        let sum_inherited = |id: LeaseId| -> Load {
            groups.iter().filter(|group| group.standby == id).map(|group| group.load).sum()
        };
        // If there are further peers, one of these inherits nothing, and so is better than those.
        let peers: Vec<_> = (self.iterate_peers(primary).take(groups.len() + 1))
            .map(|(load, peer)| (load + sum_inherited(peer.info.id), peer))
            .collect();
        let &(other_load, receiver) = peers.iter().min_by_key(|(load, _)| load)?;
        let total_load: Load = groups.iter().map(|group| group.load).sum();
        let even_share = total_load.checked_div(peers.len().min(groups.len()) as u64)?;
        let threshold = add_tolerance(self.projection.mean + even_share);
        let useful = self.iterate_movable(primary).filter_map(|group| {
            let load = self.projection.find_load(group.standby)? + sum_inherited(group.standby);
            let new_load = other_load + group.load + group.get_replica_load();
            (load > threshold.max(new_load + MIN_GAIN) && has_capacity(receiver, primary, &group))
                .then_some((load, group))
        });
        let (_, group) = useful.max_by_key(|&(load, group)| (load, group.load))?;
        Some((group, receiver))
    }
}
