//! The executors that handles use. Each has a [`Lease`], a [`Dialer`], [`Standbys`] and [`Link`]s.

mod coalescing;
mod dialer;
mod health;
mod lease;
mod link;
mod standbys;

use std::sync::Arc;
use std::time::Duration;

use dialer::{Dialer, ProbeStep};
pub(crate) use health::Condition;
use health::LeaseState;
pub(crate) use lease::{Lease, Reachability};
use leasehold_protocol::wire::{ChannelId, ExecutorRequest, StandbyAddress};
use leasehold_protocol::{GroupEpoch, GroupId, Height, LeaseId, LeaseInfo, Time};
pub(crate) use link::Link;
use rustc_hash::{FxHashMap, FxHashSet};
use slotmap::{Key, SecondaryMap};
use standbys::Standbys;

use crate::environment::Environment;
use crate::network::{ConnectionId, Network, Peer};
use crate::{HandleId, SortedMap};

const MAX_AVOIDED_LEASES: usize = 64;
/// A connection that is first used within this time of a stall or a failure is its replacement.
const REPLACEMENT_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(crate) struct ChannelAddress {
    pub connection: ConnectionId,
    pub channel: ChannelId,
}

struct Executor {
    lease: Lease,
    dialer: Dialer,
    standbys: Standbys,
    replaces_until: Time,
    /// An entry may name a connection that has closed.
    shared_links: Vec<Option<ConnectionId>>,
}

pub(crate) struct Executors {
    executors: SortedMap<LeaseId, Box<Executor>>,
    pub links: SecondaryMap<ConnectionId, Link>,
    shared_link_count: usize,
    /// The leases to query on the ledger.
    requested_leases: FxHashSet<LeaseId>,
}

impl Executors {
    pub fn new(shared_link_count: usize) -> Self {
        Self {
            executors: SortedMap::default(),
            links: SecondaryMap::new(),
            shared_link_count: shared_link_count.max(1),
            requested_leases: FxHashSet::default(),
        }
    }

    /// Returns the lease of a handle that has no healthy channel, and queries the ledger if its
    /// address is unknown or its executor is silent. The lease existed at `height`.
    pub fn use_lease(
        &mut self,
        now: Time,
        id: LeaseId,
        height: Height,
        handle: HandleId,
    ) -> &Lease {
        if self.get_executor(now, id).lease.observe_use(now, height, handle) {
            self.requested_leases.insert(id);
        }
        &self.executors[&id].lease
    }

    /// Returns `None` unless the link's first transactions are unanswered, and then whether no other
    /// link has been served lately either.
    pub fn check_unproven_link(&self, now: Time, connection: ConnectionId) -> Option<bool> {
        let link = self.links.get(connection).filter(|link| link.health.is_unproven())?;
        Some(self.executors.get(&link.lease)?.lease.is_silent(now))
    }

    fn get_executor(&mut self, now: Time, id: LeaseId) -> &mut Executor {
        self.executors.get_or_insert_with(id, || {
            Box::new(Executor {
                lease: Lease::new(now),
                dialer: Dialer::default(),
                standbys: Standbys::default(),
                replaces_until: Time::ZERO,
                shared_links: vec![None; self.shared_link_count],
            })
        })
    }

    pub fn insert_standby(
        &mut self,
        now: Time,
        primary: LeaseId,
        address: StandbyAddress,
    ) -> Arc<StandbyAddress> {
        self.get_executor(now, primary).standbys.insert_standby(address)
    }

    /// Asks the standbys of `primary` to announce their promotion, unless they have been asked.
    pub fn await_promotions(&mut self, environment: &mut Environment, primary: LeaseId) {
        let Some(executor) = self.executors.get_mut(&primary).filter(|it| !it.standbys.is_empty())
        else {
            return;
        };
        let (now, mut standbys) = (environment.now, std::mem::take(&mut executor.standbys));
        standbys.is_awaited = true;
        for standby in standbys.iter_mut() {
            if let Some(link) = standby.connection.and_then(|id| self.links.get_mut(id)) {
                link.use_time = now;
                continue;
            }
            let StandbyAddress {
                group, lease, ref executor, ref address, ref public_address, ..
            } = *standby.address;
            let address = environment.network.scope.choose_address(address, public_address);
            self.get_executor(now, lease).lease.set_endpoint(executor, address);
            standby.connection = self.connect_link(environment, lease, Some(0));
            if let Some(connection) = standby.connection {
                standby.is_newly_asked = true;
                let request = ExecutorRequest::AwaitPromotion { group };
                self.links[connection].send_request(&mut environment.network, &request);
            }
        }
        self.get_executor(now, primary).standbys = standbys;
    }

    pub fn observe_promotion(&mut self, group: GroupId, term: GroupEpoch) {
        self.executors
            .values_mut()
            .for_each(|executor| executor.standbys.remove_promoted(group, term));
    }

    /// Returns the leases to query, grouped by the least height of the answer, or by `None` for a
    /// linearizable one.
    pub fn take_requested_leases(&mut self) -> FxHashMap<Option<Height>, Vec<LeaseId>> {
        let mut groups: FxHashMap<_, Vec<LeaseId>> = FxHashMap::default();
        for id in std::mem::take(&mut self.requested_leases) {
            groups.entry(self.executors[&id].lease.get_query_height()).or_default().push(id);
        }
        groups
    }

    /// Records the ledger's answer for lease `id`, or a failed query.
    pub fn complete_lease_query(
        &mut self,
        environment: &mut Environment,
        id: LeaseId,
        answer: Option<(Height, Option<&LeaseInfo>)>,
    ) {
        if let Some(executor) = self.executors.get_mut(&id) {
            let handles =
                executor.lease.complete_query(environment.now, environment.network.scope, answer);
            environment.ready.extend(handles.keys());
        }
    }

    pub fn list_avoided_leases(&self, now: Time) -> impl Iterator<Item = LeaseId> {
        let avoided = self.executors.iter().filter(move |(_, entry)| entry.lease.is_avoided(now));
        avoided.map(|(&id, _)| id).take(MAX_AVOIDED_LEASES)
    }

    pub fn get_last_failure(&self, lease: LeaseId) -> Option<&str> {
        self.executors.get(&lease)?.dialer.get_last_failure()
    }

    /// Allocates a channel to `lease`, and connects if necessary. Returns `None` if its address is
    /// unknown, its backoff has not ended, or the connection has no free channel.
    pub fn bind_channel(
        &mut self,
        environment: &mut Environment,
        lease: LeaseId,
        handle: HandleId,
        is_dedicated: bool,
    ) -> Option<ChannelAddress> {
        let shared_index = self.get_shared_index(handle);
        let connection =
            self.connect_link(environment, lease, (!is_dedicated).then_some(shared_index))?;
        Some(ChannelAddress { connection, channel: self.links[connection].bind_channel(handle)? })
    }

    fn get_shared_index(&self, handle: HandleId) -> usize {
        handle.data().as_ffi() as u32 as usize % self.shared_link_count
    }

    /// Connects to a standby that is about to become the primary, as `bind_channel` will need it.
    pub fn prepare_link(
        &mut self,
        environment: &mut Environment,
        standby: &StandbyAddress,
        handle: HandleId,
        is_dedicated: bool,
    ) {
        let StandbyAddress { lease, ref executor, ref address, ref public_address, .. } = *standby;
        let address = environment.network.scope.choose_address(address, public_address);
        self.get_executor(environment.now, lease).lease.set_endpoint(executor, address);
        if is_dedicated {
            let connection = open_link(environment, &mut self.links, lease, address);
            self.get_executor(environment.now, lease).dialer.add_spare(connection);
        } else if let Some(connection) =
            self.connect_link(environment, lease, Some(self.get_shared_index(handle)))
        {
            self.links[connection].use_time = environment.now;
        }
    }

    /// Returns the shared connection with `shared_index`, or a new dedicated one for `None`.
    fn connect_link(
        &mut self,
        environment: &mut Environment,
        lease: LeaseId,
        shared_index: Option<usize>,
    ) -> Option<ConnectionId> {
        let executor = self.executors.get_mut(&lease)?;
        let address = executor.lease.get_address()?;
        let shared = shared_index.and_then(|index| executor.shared_links[index]);
        let existing = shared.filter(|&id| self.links.contains_key(id));
        let connection = existing.or_else(|| executor.dialer.take_spare()).or_else(|| {
            let is_allowed = executor.dialer.start_attempt(environment);
            is_allowed.then(|| open_link(environment, &mut self.links, lease, address))
        })?;
        let link = &mut self.links[connection];
        link.withholds_ping = executor.lease.is_unreachable();
        if existing.is_none() && environment.now < executor.replaces_until {
            link.health.require_progress();
        }
        match shared_index {
            Some(index) => executor.shared_links[index] = Some(connection),
            None => self.links[connection].is_dedicated = true,
        }
        Some(connection)
    }

    /// `needs_close` is false if the channel has not opened, or if the executor has closed it.
    pub fn unbind_channel(
        &mut self,
        network: &mut Network,
        ChannelAddress { connection, channel }: ChannelAddress,
        needs_close: bool,
    ) {
        match self.links.get_mut(connection) {
            Some(link) if link.is_dedicated => drop(self.remove_link(network, connection)),
            Some(link) => link.unbind_channel(network, channel, needs_close),
            None => {}
        }
    }

    pub fn observe_heartbeat(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        (lease, is_suspended): (Option<LeaseId>, bool),
        (received_bytes, idle_time): (u64, Duration),
    ) {
        let Some(link) = self.links.get_mut(connection) else { return };
        link.health.observe_idle_time(environment.now, idle_time);
        if link.observe_heartbeat(&mut environment.network, lease, is_suspended, received_bytes)
            != LeaseState::NotHeld
            && let Some(executor) = self.executors.get_mut(&link.lease)
        {
            executor.dialer.observe_heartbeat(environment.now, connection);
        }
    }

    /// Records why `connection` ended, before its link is removed.
    pub fn observe_failure(&mut self, now: Time, connection: ConnectionId, reason: String) {
        if let Some(link) = self.links.get(connection)
            && let Some(executor) = self.executors.get_mut(&link.lease)
        {
            executor.dialer.observe_failure(now - link.start_time, reason);
            executor.replaces_until = now + REPLACEMENT_TIME;
        }
    }

    /// Closes `connection`. The caller detaches the link's handles.
    pub fn remove_link(&mut self, network: &mut Network, connection: ConnectionId) -> Option<Link> {
        network.disconnect(connection);
        let link = self.links.remove(connection)?;
        if let Some(executor) = self.executors.get_mut(&link.lease) {
            executor.dialer.forget_connection(connection);
        }
        Some(link)
    }

    /// Updates the links' conditions, and probes beside stalled ones. Returns the links to close.
    /// `is_late` says that this process may not have run, and so not have read, since the last tick.
    pub fn handle_tick(
        &mut self,
        environment: &mut Environment,
        is_late: bool,
    ) -> Vec<ConnectionId> {
        if is_late {
            self.executors.values_mut().for_each(|executor| executor.lease.restart_timers());
        }
        let now = environment.now;
        // Each late lease, and whether one of its links is also silent.
        let (mut closing, mut late_leases) = (Vec::new(), FxHashMap::<LeaseId, bool>::default());
        let mut stalled: FxHashMap<LeaseId, Vec<ConnectionId>> = FxHashMap::default();
        for (connection, link) in &mut self.links {
            if !link.handle_tick(environment, is_late) {
                closing.push(connection);
            } else if link.is_stalled_in_use() {
                stalled.entry(link.lease).or_default().push(connection);
            }
            if let Some(executor) = self.executors.get_mut(&link.lease) {
                executor.lease.observe_link(now, link.health.get_service_time(now));
                link.withholds_ping = executor.lease.is_unreachable();
                let is_silent = link.is_silent_in_use(now);
                if !executor.standbys.is_empty() && (is_silent || link.is_late_in_use(now)) {
                    *late_leases.entry(link.lease).or_default() |= is_silent;
                }
            }
        }
        self.executors.retain(|&id, executor| {
            let Executor { lease, dialer, replaces_until, .. } = &mut **executor;
            let stalled = stalled.remove(&id).unwrap_or_default();
            if !stalled.is_empty() {
                *replaces_until = now + REPLACEMENT_TIME;
            }
            match (dialer.choose_step(now, !stalled.is_empty()), lease.get_address()) {
                (ProbeStep::Start, Some(address)) => {
                    let probe = open_link(environment, &mut self.links, id, address);
                    dialer.start_probe(environment, probe);
                }
                (ProbeStep::Close(probe), _) => closing.push(probe),
                (ProbeStep::Replace, _) => closing.extend(stalled),
                (ProbeStep::Start | ProbeStep::Wait, _) => {}
            }
            lease.handle_tick(now)
        });
        late_leases.keys().for_each(|&lease| self.await_promotions(environment, lease));
        for (lease, executor) in self.executors.iter_mut() {
            let Executor { dialer, standbys, .. } = &mut **executor;
            let is_silent = dialer.is_failing() || late_leases.get(lease) == Some(&true);
            for (connection, report) in standbys.handle_tick(now, is_silent) {
                if let Some(link) = self.links.get_mut(connection) {
                    link.send_request(&mut environment.network, &report);
                }
            }
        }
        closing
    }
}

fn open_link(
    environment: &mut Environment,
    links: &mut SecondaryMap<ConnectionId, Link>,
    lease: LeaseId,
    address: &str,
) -> ConnectionId {
    let connection = environment.network.connect(Peer::Executor { lease, address: address.into() });
    links.insert(connection, Link::new(environment.now, connection, lease));
    connection
}
