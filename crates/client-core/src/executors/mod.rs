//! The executors that handles use. Each has a [`Lease`], a [`Dialer`] and some [`Link`]s.

mod coalescing;
mod dialer;
mod health;
mod lease;
mod link;

use std::collections::{BTreeMap, BTreeSet};

use dialer::{Dialer, ProbeStep};
pub(crate) use health::Condition;
use health::LeaseState;
pub(crate) use lease::{Lease, Reachability};
use leasehold_protocol::wire::ChannelId;
use leasehold_protocol::{Height, LeaseId, LeaseInfo, Time};
pub(crate) use link::Link;
use slotmap::{Key, SecondaryMap};

use crate::HandleId;
use crate::environment::Environment;
use crate::network::{ConnectionId, Network, Peer};

const MAX_AVOIDED_LEASES: usize = 64;

#[derive(Clone, Copy)]
pub(crate) struct ChannelAddress {
    pub connection: ConnectionId,
    pub channel: ChannelId,
}

struct Executor {
    lease: Lease,
    dialer: Dialer,
    /// An entry may name a connection that has closed.
    shared_links: Vec<Option<ConnectionId>>,
}

pub(crate) struct Executors {
    executors: BTreeMap<LeaseId, Executor>,
    pub links: SecondaryMap<ConnectionId, Link>,
    shared_link_count: usize,
    /// The leases to query on the ledger.
    requested_leases: BTreeSet<LeaseId>,
}

impl Executors {
    pub fn new(shared_link_count: usize) -> Self {
        Self {
            executors: BTreeMap::new(),
            links: SecondaryMap::new(),
            shared_link_count: shared_link_count.max(1),
            requested_leases: BTreeSet::new(),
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
        let executor = self.executors.entry(id).or_insert_with(|| Executor {
            lease: Lease::new(now),
            dialer: Dialer::default(),
            shared_links: vec![None; self.shared_link_count],
        });
        if executor.lease.observe_use(now, height, handle) {
            self.requested_leases.insert(id);
        }
        &executor.lease
    }

    /// Returns the leases to query, grouped by the least height of the answer.
    pub fn take_requested_leases(&mut self) -> BTreeMap<Height, Vec<LeaseId>> {
        let mut groups: BTreeMap<Height, Vec<LeaseId>> = BTreeMap::new();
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
            environment.ready.extend(executor.lease.complete_query(environment.now, answer));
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
        let executor = self.executors.get_mut(&lease)?;
        let address = executor.lease.get_address()?;
        let shared = &mut executor.shared_links
            [handle.data().as_ffi() as u32 as usize % self.shared_link_count];
        let existing = shared.filter(|&id| !is_dedicated && self.links.contains_key(id));
        let connection = existing.or_else(|| executor.dialer.take_spare()).or_else(|| {
            let is_allowed = executor.dialer.start_attempt(environment);
            is_allowed.then(|| open_link(environment, &mut self.links, lease, address))
        })?;
        if !is_dedicated {
            *shared = Some(connection);
        }
        let link = &mut self.links[connection];
        link.is_dedicated = is_dedicated;
        Some(ChannelAddress { connection, channel: link.bind_channel(handle)? })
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
        now: Time,
        connection: ConnectionId,
        (lease, is_suspended): (Option<LeaseId>, bool),
        received_bytes: u64,
    ) {
        if let Some(link) = self.links.get_mut(connection)
            && link.observe_heartbeat(lease, is_suspended, received_bytes) != LeaseState::NotHeld
            && let Some(executor) = self.executors.get_mut(&link.lease)
        {
            executor.dialer.observe_heartbeat(now, connection);
        }
    }

    /// Records why `connection` ended, before its link is removed.
    pub fn observe_failure(&mut self, now: Time, connection: ConnectionId, reason: String) {
        if let Some(link) = self.links.get(connection)
            && let Some(executor) = self.executors.get_mut(&link.lease)
        {
            executor.dialer.observe_failure(now - link.start_time, reason);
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

    /// Discounts time for which this process did not run, and so could not read from its executors.
    pub fn restart_timers(&mut self, now: Time) {
        self.links.values_mut().for_each(|link| link.health.restart_timers(now));
        self.executors.values_mut().for_each(|executor| executor.lease.restart_timers());
    }

    /// Updates the links' conditions, and probes beside stalled ones. Returns the links to close.
    pub fn handle_tick(&mut self, environment: &mut Environment) -> Vec<ConnectionId> {
        let now = environment.now;
        let mut closing = Vec::new();
        let mut stalled: BTreeMap<LeaseId, Vec<ConnectionId>> = BTreeMap::new();
        for (connection, link) in &mut self.links {
            if !link.handle_tick(environment) {
                closing.push(connection);
            } else if link.is_stalled_in_use() {
                stalled.entry(link.lease).or_default().push(connection);
            }
            if let Some(executor) = self.executors.get_mut(&link.lease) {
                executor.lease.observe_link(now, link.health.get_service_time());
            }
        }
        self.executors.retain(|&id, Executor { lease, dialer, .. }| {
            let stalled = stalled.remove(&id).unwrap_or_default();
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
