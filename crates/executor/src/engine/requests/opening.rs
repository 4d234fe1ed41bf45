//! Handles one `Open`: finds its delegation, checks its token, and claims its slot.

use std::hash::Hash;
use std::time::Duration;

use leasehold_machine::SlotPosition;
use leasehold_protocol::limits::{MAX_LEASE_TTL_BLOCKS, MAX_TOKEN_BYTES};
use leasehold_protocol::wire::{
    CloseReason, ExecutorRequest, ExecutorResponse, FenceCondition, MAX_CHANNELS, Open, Opened,
    SlotClaim, SlotGrant, append_value,
};
use leasehold_protocol::{Error, Height, LeaseId, SlotIndex, Time, check_limit};
use rustc_hash::FxHashMap;

use crate::engine::clients::authorization::{Authorization, RULE_KEY_BYTES};
use crate::engine::clients::channel_output::Window;
use crate::engine::clients::channels::Channels;
use crate::engine::clients::connection::{Channel, ChannelAddress, ConnectionId};
use crate::engine::clients::updates::encode_missed_updates;
use crate::engine::ledger::loader::Loader;
use crate::engine::state::delegation::Delegation;
use crate::engine::state::delegations::{DelegationIndex, Delegations};

/// Per connection. The opens of one block's resumed delegations take a fraction of it.
const MAX_DEFERRED_BYTES: usize = 2 * 1024 * 1024;
/// What an open counts toward its connection's turn, besides its snapshot.
const OPEN_BYTES: usize = 512;
/// A client pings about once a second, and replaces a stalled connection only after 1.25 s.
const OBSERVER_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

pub(in crate::engine) struct Opening<'a> {
    pub connection: ConnectionId,
    pub open: Box<Open>,
    pub fence: FenceCondition,
    pub now: Time,
    pub lease: Option<LeaseId>,
    pub height: Height,
    pub loader: &'a Loader,
    pub channels: &'a mut Channels,
    pub delegations: &'a mut Delegations,
}

impl Opening<'_> {
    /// Returns the work that the open caused, in bytes.
    pub fn open_channel(mut self) -> usize {
        let (id, channel) = (self.connection, self.open.channel);
        if channel >= MAX_CHANNELS || self.channels.connections[id].get_channel(channel).is_some() {
            let reason = format!("channel {channel} is open already or not below {MAX_CHANNELS}");
            self.channels.disconnect_client(self.delegations, id, Error::Invalid(reason));
            return 0;
        }
        let (mut work_bytes, index) = (OPEN_BYTES, self.find_delegation());
        let gate = index.as_ref().ok().and_then(|index| self.delegations[(*index)?].get_gate());
        let result = match index {
            Ok(Some(index)) if !self.is_snapshot_due(index) => self.defer_open().map(|()| None),
            Ok(Some(index)) => self.admit_open(index, &mut work_bytes),
            Ok(None) => self.defer_open().map(|()| None),
            Err(error) => Err(error),
        };
        let refusal = result.unwrap_or_else(|error| Some(self.refuse_open(error, &mut work_bytes)));
        if let Some(reason) = refusal.map(Box::new) {
            let closed = ExecutorResponse::Closed { channel, reason };
            self.channels.send_through_gate(
                gate,
                ChannelAddress { connection: id, channel },
                &closed,
            );
        }
        work_bytes
    }

    /// Returns a reason if the client must first confirm whom it fences.
    fn admit_open(
        &mut self,
        index: DelegationIndex,
        work_bytes: &mut usize,
    ) -> Result<Option<CloseReason>, Error> {
        let authorization = self.authorize_open(index, work_bytes)?;
        if let Some(holder_tag) = self.find_fenced_holder(index)
            && holder_tag != self.fence.holder_tag
        {
            return Ok(Some(CloseReason::SlotHeld { holder_tag }));
        }
        let (limiter, delegation) = (&mut self.channels.tokens.limiter, &self.delegations[index]);
        // An open that waits for its fence has paid for the snapshot at its first try.
        if self.open.writer.is_none_or(|claim| {
            claim.rank.is_some() || !delegation.waiting_slots.contains_key(&claim.slot)
        }) {
            authorization.admit_read(limiter, delegation.count_snapshot_bytes(), self.now)?;
            if self.open.writer.is_some_and(|claim| !delegation.presence.is_connected(claim.slot)) {
                authorization.admit_connect(limiter, self.now)?;
            }
        }
        self.bind_channel(index, authorization).map(|()| None)
    }

    /// Returns the tag of the holder that a new holder's open would fence. Ranks order the others.
    fn find_fenced_holder(&self, index: DelegationIndex) -> Option<u32> {
        let claim = self.open.writer.filter(|claim| claim.rank.is_none())?;
        let machine = &self.delegations[index].machine;
        let slot = &machine.get_slots()[usize::from(machine.find_slot(claim.slot)?)];
        slot.get_holder_tag().filter(|_| !slot.is_continued_by(&claim))
    }

    /// A holder whose token has ended needs a sequence at which the ledger decides its transactions.
    fn refuse_open(&mut self, error: Error, work_bytes: &mut usize) -> CloseReason {
        if let (Error::Unauthorized(_), Some(claim)) = (&error, self.open.writer)
            && claim.rank.is_some()
            && let Some(index) = self.delegations.find_index(self.open.assignment.number)
            && let machine = &self.delegations[index].machine
            && let Some(slot) = machine.find_slot(claim.slot)
            && machine.get_slots()[usize::from(slot)].is_held_by(claim.holder_id)
        {
            let last_sequence = machine.get_sequence();
            // Its previous channel must apply nothing more.
            *work_bytes += self.delegations[index].channels.len() * RULE_KEY_BYTES;
            self.channels.recheck_tokens(self.delegations, index, self.height);
            return CloseReason::HolderRefused { error, last_sequence };
        }
        CloseReason::Error(error)
    }

    /// Returns `None` if the delegation's grant has yet to arrive.
    fn find_delegation(&self) -> Result<Option<DelegationIndex>, Error> {
        check_limit("the token's size in bytes", self.open.token.len(), MAX_TOKEN_BYTES)?;
        let (assignment, height) = (&self.open.assignment, self.height);
        match (self.lease, self.delegations.find_index(assignment.number)) {
            (None, _) => Err(Error::Unavailable("the executor has no lease".to_owned())),
            // The delegation may have returned here after a restart. The token would then be refused
            // permanently, although the client only has to learn the new lease.
            (Some(lease), _) if lease != assignment.lease => {
                Err(Error::StaleDelegation(assignment.number))
            }
            (_, Some(index)) if self.delegations[index].offer.is_some() => {
                Err(Error::StaleDelegation(assignment.number))
            }
            (_, Some(index)) => Ok(Some(index)),
            _ if self.loader.is_loading(assignment.number) => Ok(None),
            _ if assignment.start_height <= height => {
                Err(Error::StaleDelegation(assignment.number))
            }
            _ if assignment.start_height - height <= MAX_LEASE_TTL_BLOCKS => Ok(None),
            _ => Err(Error::Unavailable(format!(
                "the executor is at height {height}, far below start_height {}",
                assignment.start_height
            ))),
        }
    }

    fn is_snapshot_due(&self, index: DelegationIndex) -> bool {
        let byte_count = self.delegations[index].count_snapshot_bytes();
        self.channels.connections.is_snapshot_due(byte_count, self.now)
    }

    fn defer_open(&mut self) -> Result<(), Error> {
        let deferred_opens = self.channels.connections.get_deferred_opens(self.connection);
        if deferred_opens.len() >= MAX_DEFERRED_BYTES {
            let reason = "too many opens wait for the executor's feed".to_owned();
            return Err(Error::Overloaded { reason, retry_after_ms: 400 });
        }
        append_value(deferred_opens, &ExecutorRequest::from_open(self.open.clone(), self.fence));
        Ok(())
    }

    fn authorize_open(
        &mut self,
        index: DelegationIndex,
        work_bytes: &mut usize,
    ) -> Result<Authorization, Error> {
        let Channels { connections, tokens, .. } = self.channels;
        let connection = &mut connections[self.connection];
        let verified = tokens.verify_token(connection, &self.open.token, work_bytes)?;
        let delegation = &self.delegations[index];
        let (keys, claim) = (delegation.machine.get_keys().get_original_keys(), self.open.writer);
        *work_bytes += delegation.count_snapshot_bytes();
        let subject = (&delegation.assignment, keys);
        let authorization =
            Authorization::from_token(verified, subject, claim.as_ref(), self.height, work_bytes)?;
        tokens.check_validity(&authorization, delegation, self.height)?;
        if self.open.replays && delegation.terms.program.is_some() {
            return Err(Error::program_replay());
        }
        match claim {
            Some(_) if authorization.is_owner() => {}
            Some(claim) => {
                let earlier_count = delegation.reset_epoch_counts.get(&claim.slot);
                delegation
                    .machine
                    .check_epoch_reserve(&claim, earlier_count.copied().unwrap_or(0))?
            }
            None => self.admit_observer(index, &authorization)?,
        }
        Ok(authorization)
    }

    /// At the limit, closes the same holder's silent observers. TCP keeps a half-open connection
    /// for many minutes, and its channels would exclude the clients that have replaced it.
    fn admit_observer(
        &mut self,
        index: DelegationIndex,
        authorization: &Authorization,
    ) -> Result<(), Error> {
        let check_count = |opening: &Self| {
            let addresses = opening.delegations[index].channels.iter();
            let channels = addresses.map(|&open| opening.channels.connections.get_channel(open));
            let observers = channels.filter(|channel| channel.slot.is_none());
            authorization.check_observer_count(observers.map(|other| &other.authorization))
        };
        if check_count(self).is_ok() {
            return Ok(());
        }
        let connections = &self.channels.connections;
        let is_replaceable = |address: &ChannelAddress| {
            let channel = connections.get_channel(*address);
            channel.slot.is_none()
                && channel.authorization.has_same_holder(authorization)
                && address.connection != self.connection
                && self.now - connections[address.connection].input_time >= OBSERVER_SILENCE_TIMEOUT
        };
        let addresses = self.delegations[index].channels.iter().copied();
        for address in addresses.filter(is_replaceable).collect::<Vec<_>>() {
            let reason =
                "the delegation has too many observers, and this one was silent".to_owned();
            let error = Error::Overloaded { reason, retry_after_ms: 1000 };
            self.channels.close_channel(self.delegations, address, CloseReason::Error(error));
        }
        let Err(refusal) = check_count(self) else { return Ok(()) };
        let is_shared = !authorization.is_owner() && !authorization.is_player();
        let excess = is_shared.then(|| self.find_excess_observer(index, authorization));
        let address = excess.flatten().ok_or(refusal)?;
        let reason = "the token has too many observers, and this host has the most".to_owned();
        let error = Error::Overloaded { reason, retry_after_ms: 1000 };
        self.channels.close_channel(self.delegations, address, CloseReason::Error(error));
        Ok(())
    }

    /// A relay shares its token with its spectators, so one of those could take all of the token's
    /// channels. Returns one of the host that has the most, or within this connection's own host, of the
    /// connection that has the most, unless that would then have fewer than this one.
    fn find_excess_observer(
        &self,
        index: DelegationIndex,
        authorization: &Authorization,
    ) -> Option<ChannelAddress> {
        let connections = &self.channels.connections;
        let own_host_id = connections[self.connection].host_id;
        let mut addresses = self.delegations[index].channels.to_vec();
        addresses.retain(|&address| {
            let channel = connections.get_channel(address);
            channel.slot.is_none() && channel.authorization.has_same_holder(authorization)
        });
        let get_host_id = |address: &ChannelAddress| connections[address.connection].host_id;
        find_excess_channel(&addresses, get_host_id, own_host_id).or_else(|| {
            addresses.retain(|address| get_host_id(address) == own_host_id);
            find_excess_channel(&addresses, |address| address.connection, self.connection)
        })
    }

    fn bind_channel(
        &mut self,
        index: DelegationIndex,
        authorization: Authorization,
    ) -> Result<(), Error> {
        let &Open { channel: id, writer: claim, subscription, .. } = &*self.open;
        if let Some(claim) = &claim
            && !self.poll_fence(index, claim)?
        {
            return self.defer_open();
        }
        let snapshot_bytes = self.delegations[index].count_snapshot_bytes();
        self.channels.connections.record_snapshot(snapshot_bytes, self.now);
        let (slot, writer) = claim.map(|claim| self.take_slot(index, &claim)).transpose()?.unzip();
        let delegation = &mut self.delegations[index];
        if let Some(claim) = claim {
            self.channels.connect_slot((index, delegation), claim.slot);
            // The next scan then notices if a deferred open has outlived its client.
            self.channels.connections[self.connection].is_silent = false;
        }
        let may_see_presence = authorization.may_see_presence();
        let address = ChannelAddress { connection: self.connection, channel: id };
        let gate = delegation.get_gate();
        let snapshot = authorization.filter_snapshot(delegation.machine.take_snapshot());
        let missed_updates = (subscription.and_then(|subscription| subscription.position))
            .map(|position| encode_missed_updates(delegation, &authorization, position));
        let channel = Channel {
            delegation: index,
            slot,
            authorization,
            window: Window::default(),
            gate,
            deferred_read_count: 0,
            last_replayed_number: 0,
            is_subscribed: subscription.is_some(),
            update_interval_ms: subscription
                .map_or(0, |subscription| subscription.update_interval_ms),
        };
        self.channels.bind_channel(delegation, address, channel);
        self.channels.connections[self.connection].record_open(self.now);
        if subscription.is_some() {
            self.channels.add_subscriber(delegation, address);
        }
        let opened = Box::new(Opened {
            snapshot,
            watermark: delegation.committed.get_watermark(slot),
            writer,
            missed_updates: missed_updates.unwrap_or_default().into(),
            slot_generations: delegation.terms.slot_generations.clone(),
            standby: gate.and_then(|gate| self.channels.gates[gate.into()].standby.clone()),
            presence: if may_see_presence { delegation.presence.state } else { Default::default() },
        });
        self.channels.send_message(address, &ExecutorResponse::Opened { channel: id, opened });
        Ok(())
    }

    /// Fences the slot's previous holder, if `claim` is the first to. Returns whether the ledger has
    /// that fence: before, a revert would let the fenced holder write on the successor.
    fn poll_fence(&mut self, index: DelegationIndex, claim: &SlotClaim) -> Result<bool, Error> {
        let Delegation { machine, assignment, .. } = &self.delegations[index];
        let slot = machine.find_slot(claim.slot).map(|it| &machine.get_slots()[usize::from(it)]);
        // A holder learns its rank only from an open that has completed.
        if claim.rank.is_some() || (slot.is_none() && assignment.number == assignment.origin) {
            return Ok(true);
        }
        if !slot.is_some_and(|slot| slot.is_continued_by(claim)) {
            // Otherwise two holders that reopen when displaced could fence each other's opens for ever.
            if !self.fence.needs_vacancy && self.has_waiting_open(index, claim.slot) {
                return Ok(false);
            }
            // The open's own attempt stays unused, so that its retry continues this epoch.
            let attempt = claim.attempt.saturating_sub(1);
            self.take_slot(index, &SlotClaim { attempt, ..*claim })?;
            self.delegations.schedule.request_fence_commit(index, self.now);
        }
        let is_reset_committed = self.poll_reset(index, claim.slot);
        let delegation = &mut self.delegations[index];
        let is_committed = is_reset_committed
            && delegation.iterate_uncommitted_fences().all(|it| it != claim.slot);
        if is_committed {
            delegation.waiting_slots.remove(&claim.slot);
        } else {
            delegation.waiting_slots.insert(claim.slot, self.height);
            // A writer that waits here does reach the executor.
            let contact_time = self.channels.connections[self.connection].contact_time;
            delegation.former_writer_contact =
                delegation.former_writer_contact.max(contact_time.unwrap_or_default());
        }
        Ok(is_committed)
    }

    /// Returns whether the ledger has the program's disconnect of a reset slot's previous player.
    /// Before, a successor's program would take the new holder for that player.
    fn poll_reset(&mut self, index: DelegationIndex, slot: SlotIndex) -> bool {
        let delegation = &mut self.delegations[index];
        if delegation.terms.slot_generations.get_generation(slot) == 0 {
            return true;
        }
        // The reset may precede this executor's start.
        let undecided = delegation.presence.state.undecided & 1 << slot;
        self.channels.disconnect_slots((index, delegation), undecided);
        let view = delegation.machine.get_connected_slots();
        let uncommitted =
            (view & delegation.presence.departed) | (!view & delegation.committed.connected_slots);
        if delegation.terms.program.is_none() || uncommitted & 1 << slot == 0 {
            return true;
        }
        self.delegations.schedule.mark_changed(index, 0, self.now);
        self.delegations.schedule.request_explicit(index, self.now);
        false
    }

    fn has_waiting_open(&self, index: DelegationIndex, slot: SlotIndex) -> bool {
        self.delegations[index].has_waiting_open(slot, self.height)
    }

    /// Claims the slot, and closes the channel that held it.
    fn take_slot(
        &mut self,
        index: DelegationIndex,
        claim: &SlotClaim,
    ) -> Result<(SlotPosition, SlotGrant), Error> {
        let is_awaited = self.has_waiting_open(index, claim.slot);
        let delegation = &mut self.delegations[index];
        let previous = delegation.machine.find_slot(claim.slot).and_then(|position| {
            let is_holder = |address: &_| {
                self.channels.connections.get_channel(*address).slot == Some(position)
            };
            let slot = &delegation.machine.get_slots()[usize::from(position)];
            let address = delegation.channels.iter().copied().find(is_holder)?;
            Some((address, !slot.is_held_by(claim.holder_id)))
        });
        let is_occupied =
            is_awaited || previous.is_some_and(|(_, is_other_holder)| is_other_holder);
        if self.fence.needs_vacancy && is_occupied {
            return Err(Error::Unavailable(format!("slot {} has another holder", claim.slot)));
        }
        let (entry, position, grant) = delegation.machine.claim_slot(claim)?;
        self.channels.replicate_entry(delegation, entry);
        if let Some((address, is_other_holder)) = previous {
            let error = if is_other_holder {
                Error::Displaced
            } else {
                Error::Unavailable("the holder opened the slot on another channel".to_owned())
            };
            self.channels.close_channel(self.delegations, address, CloseReason::Error(error));
        }
        Ok((position, grant))
    }
}

/// Returns the last address of the largest group, if that has at least two more than `own_group`.
fn find_excess_channel<G: Eq + Hash>(
    addresses: &[ChannelAddress],
    get_group: impl Fn(&ChannelAddress) -> G,
    own_group: G,
) -> Option<ChannelAddress> {
    let mut groups = FxHashMap::<G, (usize, usize)>::default();
    for (position, address) in addresses.iter().enumerate() {
        let (count, last_position) = groups.entry(get_group(address)).or_default();
        (*count, *last_position) = (*count + 1, position);
    }
    let own_count = groups.get(&own_group).map_or(0, |&(count, _)| count);
    let (count, position) = groups.into_values().max()?;
    (count >= own_count + 2).then(|| addresses[position])
}
