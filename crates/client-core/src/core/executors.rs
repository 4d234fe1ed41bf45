//! The executors that handles use: their leases, connections, channels and liveness.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leasehold_protocol::wire::{ChannelId, ExecutorRequest, MAX_CHANNELS};
use leasehold_protocol::{Height, LeaseId, LeaseInfo, Time};
use slotmap::{Key, SecondaryMap};

use super::coalescing::Coalescer;
use super::network::{ConnectionId, Network, Peer};
use super::{HandleId, TICK_INTERVAL};

/// Two heartbeats are missing, so the handles start to poll the ledger.
const SUSPICION_DELAY: Duration = Duration::from_millis(1250);
/// A connection without a heartbeat, or without an answer to a request, is replaced.
const CONNECTION_TIMEOUT: Duration = Duration::from_millis(2500);
const REVOKE_DELAY: Duration = Duration::from_secs(3);
/// The client must have reached the ledger throughout this much of the silence. Otherwise the
/// client itself was cut off, and its executor connection gets time to recover.
const MIN_LEDGER_CONTACT: Duration = Duration::from_millis(1200);
const MAX_LEDGER_ANSWER_AGE: Duration = Duration::from_secs(2);
/// How long placement avoids a lease that was unreachable.
const AVOIDANCE_TIME: Duration = Duration::from_secs(60);
const MAX_AVOIDED_LEASES: usize = 64;
/// Shared connections and lease entries without handles are kept this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Lease {
    /// `None` until the ledger has answered.
    pub info: Option<LeaseInfo>,
    pub is_ended: bool,
    /// The executor renews its lease but is silent to this client.
    pub is_revocable: bool,
    /// The handles that wait for `info`.
    waiting: BTreeSet<HandleId>,
    is_querying: bool,
    /// The least height of the next query.
    query_height: Height,
    shared_links: Vec<Option<ConnectionId>>,
    contact_at: Time,
    used_at: Time,
    avoided_until: Time,
    silence: Option<Silence>,
}

/// The ledger's answers about a lease since its executor became silent.
struct Silence {
    first_height: Height,
    first_answer_time: Time,
    last_answer_time: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ChannelUse {
    Free,
    Bound(HandleId),
    /// The handle left before `Opened`, until which no `Close` may be sent.
    Abandoned,
    Closing,
}

/// A connection to an executor.
pub(super) struct Link {
    lease: LeaseId,
    is_dedicated: bool,
    channels: Vec<ChannelUse>,
    free_channels: Vec<ChannelId>,
    bound_count: usize,
    created_at: Time,
    contact_at: Option<Time>,
    used_at: Time,
    /// The ticks since the oldest request after the last answer. Ticks need no clock reading.
    pub unanswered_ticks: Option<u32>,
    has_answered: bool,
    pub coalescer: Coalescer,
    /// The last heartbeat was from a suspended executor.
    is_suspended: bool,
    /// The last heartbeat was from an executor that does not hold `lease`.
    has_other_lease: bool,
    /// The link's handles must poll the ledger.
    pub is_suspect: bool,
}

impl Link {
    #[inline]
    pub fn get_handle(&self, channel: ChannelId) -> Option<HandleId> {
        match self.channels.get(channel as usize)? {
            ChannelUse::Bound(handle) => Some(*handle),
            _ => None,
        }
    }

    pub fn iter_handles(&self) -> impl Iterator<Item = HandleId> {
        (0..self.channels.len() as ChannelId).filter_map(|channel| self.get_handle(channel))
    }

    pub fn observe_input(&mut self, now: Time) {
        if !self.has_other_lease {
            self.contact_at = Some(now);
        }
    }

    #[inline]
    pub fn observe_answer(&mut self) {
        (self.unanswered_ticks, self.has_answered) = (None, true);
    }

    /// Returns when the executor last showed that it serves this client. A handshake or a heartbeat
    /// alone does not show that requests reach it.
    fn get_service_time(&self) -> Option<Time> {
        let is_answering = self.has_answered && self.get_answer_delay() < SUSPICION_DELAY;
        self.contact_at.filter(|_| is_answering || self.is_suspended)
    }

    fn get_answer_delay(&self) -> Duration {
        TICK_INTERVAL * self.unanswered_ticks.unwrap_or(0)
    }

    pub fn observe_heartbeat(&mut self, lease: Option<LeaseId>, is_suspended: bool) {
        (self.has_other_lease, self.is_suspended) = (lease != Some(self.lease), is_suspended);
    }

    /// Handles `Opened` on a channel without a handle. Returns whether to send `Close`.
    pub fn start_closing(&mut self, channel: ChannelId) -> bool {
        let entry = self.channels.get_mut(channel as usize);
        entry
            .filter(|entry| **entry == ChannelUse::Abandoned)
            .map(|entry| *entry = ChannelUse::Closing)
            .is_some()
    }

    /// Handles `Closed`, after the channel's handle has detached.
    pub fn free_channel(&mut self, channel: ChannelId) {
        if let Some(entry @ (ChannelUse::Abandoned | ChannelUse::Closing)) =
            self.channels.get_mut(channel as usize)
        {
            *entry = ChannelUse::Free;
            self.free_channels.push(channel);
        }
    }

    /// Returns whether the link is dedicated to a channel that has closed.
    fn is_finished(&self) -> bool {
        self.is_dedicated && !self.free_channels.is_empty()
    }

    fn is_full(&self) -> bool {
        self.free_channels.is_empty() && self.channels.len() == MAX_CHANNELS as usize
    }
}

pub(super) struct Executors {
    pub leases: BTreeMap<LeaseId, Lease>,
    pub links: SecondaryMap<ConnectionId, Link>,
    shared_link_count: usize,
    /// The leases to query on the ledger.
    requested_leases: BTreeSet<LeaseId>,
}

impl Executors {
    pub fn new(shared_link_count: usize) -> Self {
        Self {
            leases: BTreeMap::new(),
            links: SecondaryMap::new(),
            shared_link_count: shared_link_count.max(1),
            requested_leases: BTreeSet::new(),
        }
    }

    /// Returns the lease of a handle that has no healthy channel, and queries the ledger if its
    /// address is unknown or its executor is silent. The lease existed at `start_height`.
    pub fn use_lease(
        &mut self,
        now: Time,
        id: LeaseId,
        start_height: Height,
        handle: HandleId,
    ) -> &Lease {
        let lease =
            self.leases.entry(id).or_insert_with(|| Lease { contact_at: now, ..Lease::default() });
        lease.used_at = now;
        lease.query_height = lease.query_height.max(start_height);
        if lease.info.is_none() && !lease.is_ended {
            lease.waiting.insert(handle);
        }
        let needs_query = lease.info.is_none() || now - lease.contact_at >= SUSPICION_DELAY;
        if needs_query && !lease.is_querying && !lease.is_ended {
            lease.is_querying = true;
            self.requested_leases.insert(id);
        }
        lease
    }

    /// Returns the leases to query, grouped by the least height of the answer.
    pub fn take_requested_leases(&mut self) -> BTreeMap<Height, Vec<LeaseId>> {
        let mut groups: BTreeMap<Height, Vec<LeaseId>> = BTreeMap::new();
        for id in std::mem::take(&mut self.requested_leases) {
            groups.entry(self.leases[&id].query_height).or_default().push(id);
        }
        groups
    }

    /// Records the ledger's answer for lease `id`, or a failed query. Returns the waiting handles.
    pub fn complete_lease_query(
        &mut self,
        now: Time,
        id: LeaseId,
        answer: Option<(Height, Option<&LeaseInfo>)>,
    ) -> BTreeSet<HandleId> {
        let Some(lease) = self.leases.get_mut(&id) else { return BTreeSet::new() };
        lease.is_querying = false;
        let Some((height, info)) = answer else { return BTreeSet::new() };
        lease.query_height = height + 1;
        lease.is_ended = info.is_none();
        lease.info = info.cloned().or(lease.info.take());
        if now - lease.contact_at >= SUSPICION_DELAY {
            let first =
                Silence { first_height: height, first_answer_time: now, last_answer_time: now };
            lease.silence.get_or_insert(first).last_answer_time = now;
        }
        std::mem::take(&mut lease.waiting)
    }

    pub fn list_avoided_leases(&self, now: Time) -> impl Iterator<Item = LeaseId> {
        let avoided = self
            .leases
            .iter()
            .filter(move |(_, lease)| now < lease.avoided_until && !lease.is_ended);
        avoided.map(|(&id, _)| id).take(MAX_AVOIDED_LEASES)
    }

    /// Allocates a channel to `lease`, and connects if necessary. Returns `None` if its address is
    /// unknown or the connection has no free channel.
    pub fn bind_channel(
        &mut self,
        now: Time,
        network: &mut Network,
        lease_id: LeaseId,
        handle: HandleId,
        is_dedicated: bool,
    ) -> Option<(ConnectionId, ChannelId)> {
        let lease = self.leases.get_mut(&lease_id).filter(|lease| !lease.is_ended)?;
        let address = &lease.info.as_ref()?.address;
        lease.shared_links.resize(self.shared_link_count, None);
        let shared = &mut lease.shared_links
            [handle.data().as_ffi() as u32 as usize % self.shared_link_count];
        let existing =
            shared.filter(|&connection| !is_dedicated && self.links.contains_key(connection));
        let connection = existing.unwrap_or_else(|| {
            let connection =
                network.connect(Peer::Executor { lease: lease_id, address: address.clone() });
            let link = Link {
                lease: lease_id,
                is_dedicated,
                channels: Vec::new(),
                free_channels: Vec::new(),
                bound_count: 0,
                created_at: now,
                contact_at: None,
                used_at: now,
                unanswered_ticks: None,
                has_answered: false,
                coalescer: Coalescer::default(),
                is_suspended: false,
                has_other_lease: false,
                is_suspect: false,
            };
            self.links.insert(connection, link);
            connection
        });
        if !is_dedicated {
            *shared = Some(connection);
        }
        let link = self.links.get_mut(connection).filter(|link| !link.is_full())?;
        let channel = link.free_channels.pop().unwrap_or_else(|| {
            link.channels.push(ChannelUse::Free);
            link.channels.len() as ChannelId - 1
        });
        link.channels[channel as usize] = ChannelUse::Bound(handle);
        link.bound_count += 1;
        link.unanswered_ticks.get_or_insert(0);
        Some((connection, channel))
    }

    /// `needs_close` is false if the channel has not opened, or if the executor has closed it.
    pub fn unbind_channel(
        &mut self,
        network: &mut Network,
        (connection, channel): (ConnectionId, ChannelId),
        needs_close: bool,
    ) {
        let Some(link) = self.links.get_mut(connection) else { return };
        if link.is_dedicated {
            self.links.remove(connection);
            return network.disconnect(connection);
        }
        link.bound_count -= 1;
        link.channels[channel as usize] = ChannelUse::Abandoned;
        if needs_close && link.start_closing(channel) {
            network.send(connection, &ExecutorRequest::Close { channel });
        }
    }

    /// Ends an open channel with `Release`. A dedicated connection stays until `Closed` arrives.
    pub fn release_channel(
        &mut self,
        network: &mut Network,
        (connection, channel): (ConnectionId, ChannelId),
    ) {
        let Some(link) = self.links.get_mut(connection) else { return };
        link.bound_count -= 1;
        link.channels[channel as usize] = ChannelUse::Closing;
        network.send(connection, &ExecutorRequest::Release { channel });
    }

    /// Discounts time for which this process did not run, and so could not read from its executors.
    pub fn restart_silence_timers(&mut self, now: Time) {
        self.links.values_mut().for_each(|link| link.created_at = now);
        self.leases.values_mut().for_each(|lease| lease.silence = None);
    }

    /// Appends to `ready` the handles whose link became suspect. Returns the links to close.
    pub fn check_links(&mut self, now: Time, ready: &mut Vec<HandleId>) -> Vec<ConnectionId> {
        let mut failed = Vec::new();
        for (connection, link) in &mut self.links {
            if link.bound_count > 0 {
                link.used_at = now;
            }
            if let Some(lease) = self.leases.get_mut(&link.lease) {
                lease.contact_at =
                    lease.contact_at.max(link.get_service_time().unwrap_or_default());
                lease.used_at = now;
            }
            link.unanswered_ticks = link.unanswered_ticks.map(|ticks| ticks + 1);
            let silence = now - link.created_at.max(link.contact_at.unwrap_or_default());
            let delay = silence.max(link.get_answer_delay());
            let is_suspect = link.is_suspended || link.has_other_lease || delay >= SUSPICION_DELAY;
            if is_suspect && !link.is_suspect {
                ready.extend(link.iter_handles());
            }
            link.is_suspect = is_suspect;
            if delay >= CONNECTION_TIMEOUT
                || now - link.used_at >= IDLE_TIMEOUT
                || link.is_finished()
            {
                failed.push(connection);
            }
        }
        self.leases.retain(|_, lease| {
            lease.check_silence(now);
            lease.is_querying || now < (lease.used_at + IDLE_TIMEOUT).max(lease.avoided_until)
        });
        failed
    }
}

impl Lease {
    fn check_silence(&mut self, now: Time) {
        let has_contact = now - self.contact_at < SUSPICION_DELAY;
        self.silence.take_if(|silence| {
            has_contact || now - silence.last_answer_time > MAX_LEDGER_ANSWER_AGE
        });
        let renewal_height = self.info.as_ref().map_or(Height::ZERO, |info| info.renewal_height);
        self.is_revocable = !self.is_ended
            && now - self.contact_at >= REVOKE_DELAY
            && self.silence.as_ref().is_some_and(|silence| {
                renewal_height > silence.first_height
                    && silence.last_answer_time - silence.first_answer_time >= MIN_LEDGER_CONTACT
            });
        if self.is_revocable {
            self.avoided_until = now + AVOIDANCE_TIME;
        } else if has_contact {
            self.avoided_until = Time::ZERO;
        }
    }
}
