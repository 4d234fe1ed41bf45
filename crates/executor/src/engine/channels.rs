//! Opening and closing channels, and the tokens that authorize them.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_protocol::limits::{MAX_LEASE_TTL_BLOCKS, MAX_TOKEN_BYTES};
use leasehold_protocol::wire::{
    CloseReason, ExecutorRequest, ExecutorResponse, MAX_CHANNELS, Open, Opened, SlotClaim,
    SlotGrant, append_value,
};
use leasehold_protocol::{Error, Height, Time, check_limit};

use super::authorization::{Authorization, VerifiedToken};
use super::connection::{Channel, MAX_OUTPUT_BYTES};
use super::delegation::{ChannelAddress, Delegation, DelegationIndex};
use super::requests::VERIFICATION_BYTES;
use super::{ConnectionId, Engine};

/// Per connection. The opens of one block's resumed delegations take a fraction of it.
const MAX_DEFERRED_BYTES: usize = 2 * 1024 * 1024;
/// What an open counts toward its connection's turn, besides its snapshot.
const OPEN_BYTES: usize = 512;
/// The same for matching one key against one rule of a token.
const RULE_KEY_BYTES: usize = 16;

impl Engine {
    /// Returns the work that the open caused, in bytes.
    pub(super) fn open_channel(
        &mut self,
        id: ConnectionId,
        open: Box<Open>,
        needs_vacancy: bool,
        now: Time,
    ) -> usize {
        let channel = open.channel;
        if channel >= MAX_CHANNELS || self.connections[id].get_channel(channel).is_some() {
            let reason = format!("channel {channel} is open already or not below {MAX_CHANNELS}");
            self.disconnect_client(id, Error::Invalid(reason));
            return 0;
        }
        let mut work_bytes = OPEN_BYTES;
        let result = match self.find_delegation(&open) {
            Ok(Some(index)) => self
                .authorize_open(id, index, &open, now, &mut work_bytes)
                .and_then(|rights| self.bind_channel(id, index, &open, rights, needs_vacancy)),
            Ok(None) if needs_vacancy => self.defer_open(id, &ExecutorRequest::OpenIfVacant(open)),
            Ok(None) => self.defer_open(id, &ExecutorRequest::Open(open)),
            Err(error) => Err(error),
        };
        if let Err(error) = result {
            let reason = Box::new(CloseReason::Error(error));
            self.connections.send_response(id, &ExecutorResponse::Closed { channel, reason });
        }
        work_bytes
    }

    /// Returns `None` if the delegation's grant has yet to arrive.
    fn find_delegation(&self, open: &Open) -> Result<Option<DelegationIndex>, Error> {
        check_limit("the token's size in bytes", open.token.len(), MAX_TOKEN_BYTES)?;
        let assignment = &open.assignment;
        let height = self.feed.height;
        match (&self.lease, self.delegation_indexes.get(&assignment.number)) {
            (None, _) => Err(Error::Unavailable("the executor has no lease".to_owned())),
            (_, Some(&index)) => Ok(Some(index)),
            _ if self.voters.loader.is_loading(assignment.number) => Ok(None),
            (Some(lease), _)
                if lease.id != assignment.lease || assignment.start_height <= height =>
            {
                Err(Error::StaleDelegation(assignment.number))
            }
            _ if assignment.start_height - height <= MAX_LEASE_TTL_BLOCKS => Ok(None),
            _ => Err(Error::Unavailable(format!(
                "the executor is at height {height}, far below start_height {}",
                assignment.start_height
            ))),
        }
    }

    fn defer_open(&mut self, id: ConnectionId, open: &ExecutorRequest<'_>) -> Result<(), Error> {
        let deferred_opens = &mut self.connections[id].deferred_opens;
        if deferred_opens.len() >= MAX_DEFERRED_BYTES {
            let reason = "too many opens wait for the executor's feed".to_owned();
            return Err(Error::Overloaded { reason, retry_after_ms: 400 });
        } else if deferred_opens.is_empty() {
            self.deferring_connections.push_back(id);
        }
        append_value(deferred_opens, open);
        Ok(())
    }

    /// Handles the deferred opens again. Those that are still early return to the queue.
    pub(super) fn retry_deferred_opens(&mut self) {
        while let Some(id) = self.deferring_connections.pop_front() {
            if let Some(connection) = self.connections.get_mut(id) {
                let opens = std::mem::take(&mut connection.deferred_opens);
                self.append_backlog(id, &opens);
            }
        }
    }

    fn verify_token(
        &mut self,
        id: ConnectionId,
        encoding: &Bytes,
        work_bytes: &mut usize,
    ) -> Result<Arc<VerifiedToken>, Error> {
        let last_token = &mut self.connections[id].verified_token;
        if let Some(token) = last_token.as_ref().filter(|token| token.encoding == encoding) {
            return Ok(token.clone());
        }
        *work_bytes += VERIFICATION_BYTES;
        let token = VerifiedToken::verify_encoding(encoding, self.config.chain_id)?;
        Ok(last_token.insert(Arc::new(token)).clone())
    }

    fn authorize_open(
        &mut self,
        id: ConnectionId,
        index: DelegationIndex,
        open: &Open,
        now: Time,
        work_bytes: &mut usize,
    ) -> Result<Authorization, Error> {
        let verified = self.verify_token(id, &open.token, work_bytes)?;
        let delegation = &self.delegations[index];
        let rule_count = verified.token.access.get_scope().map_or(0, |scope| scope.rules.len());
        let snapshot_bytes = delegation.count_snapshot_bytes();
        *work_bytes += snapshot_bytes + rule_count * delegation.keys.len() * RULE_KEY_BYTES;
        let (claim, height) = (open.writer.as_ref(), self.feed.height);
        let Delegation { assignment, keys, .. } = delegation;
        let authorization = Authorization::from_token(verified, assignment, keys, claim, height)?;
        self.check_token(&authorization, delegation)?;
        match claim {
            Some(_) if authorization.is_owner() => {}
            Some(claim) => delegation.check_epoch_reserve(claim)?,
            None => {
                let channels = delegation.channels.iter().map(|&address| self.get_channel(address));
                let observers = channels.filter(|channel| channel.slot_index.is_none());
                authorization.check_observer_count(observers.map(|other| &other.authorization))?;
            }
        }
        authorization.admit_read(&mut self.rate_limiter, snapshot_bytes, now)?;
        Ok(authorization)
    }

    fn check_token(&self, token: &Authorization, delegation: &Delegation) -> Result<(), Error> {
        let owner_keys = self.owner_keys.get(&delegation.owner).map_or(&[][..], Vec::as_slice);
        token.check_validity(owner_keys, &delegation.terms, self.feed.height)
    }

    fn bind_channel(
        &mut self,
        id: ConnectionId,
        index: DelegationIndex,
        open: &Open,
        authorization: Authorization,
        needs_vacancy: bool,
    ) -> Result<(), Error> {
        let claim = open.writer.as_ref().map(|claim| self.take_slot(index, claim, needs_vacancy));
        let (slot_index, writer) = claim.transpose()?.unzip();
        self.min_token_height = self.min_token_height.min(authorization.get_last_height());
        let channels = &mut self.connections[id].channels;
        channels.resize_with(channels.len().max(open.channel as usize + 1), || None);
        channels[open.channel as usize] =
            Some(Channel { delegation: index, slot_index, authorization });

        let delegation = &mut self.delegations[index];
        let address = ChannelAddress { connection: id, channel: open.channel };
        delegation.channels.push(address);
        if open.is_subscribed {
            delegation.subscribers.push(address);
        }
        let opened = Box::new(Opened {
            keys: delegation.keys.clone(),
            snapshot: delegation.take_snapshot(),
            watermark: delegation.get_watermark(slot_index),
            writer,
        });
        self.connections
            .send_response(id, &ExecutorResponse::Opened { channel: open.channel, opened });
        Ok(())
    }

    /// Claims the slot, and closes the channel that held it.
    fn take_slot(
        &mut self,
        index: DelegationIndex,
        claim: &SlotClaim,
        needs_vacancy: bool,
    ) -> Result<(u8, SlotGrant), Error> {
        let delegation = &self.delegations[index];
        let previous = delegation.find_slot(claim.slot).and_then(|slot_index| {
            let mut channels = delegation.channels.iter().copied();
            let is_holder = |address: &_| self.get_channel(*address).slot_index == Some(slot_index);
            let slot = &delegation.slots[usize::from(slot_index)];
            Some((channels.find(is_holder)?, !slot.is_held_by(claim.holder_id)))
        });
        if needs_vacancy && previous.is_some_and(|(_, is_other_holder)| is_other_holder) {
            return Err(Error::Unavailable(format!("slot {} has another holder", claim.slot)));
        }
        let (slot_index, grant) = self.delegations[index].claim_slot(claim)?;
        if let Some((address, is_other_holder)) = previous {
            let error = if is_other_holder {
                Error::Displaced
            } else {
                Error::Unavailable("the holder opened the slot on another channel".to_owned())
            };
            self.close_channel(address, CloseReason::Error(error));
        }
        Ok((slot_index, grant))
    }

    /// Panics unless `address` is in a delegation's `channels`.
    pub(super) fn get_channel(&self, address: ChannelAddress) -> &Channel {
        self.connections[address.connection]
            .get_channel(address.channel)
            .expect("a delegation lists only open channels")
    }

    /// Does nothing if the channel is not open.
    pub(super) fn close_channel(&mut self, address: ChannelAddress, reason: CloseReason) {
        if self.unbind_channel(address) {
            let reason = Box::new(reason);
            let closed = ExecutorResponse::Closed { channel: address.channel, reason };
            self.connections.send_notice(address.connection, &closed);
        }
    }

    /// Closes the channel, and offers its slot epoch to the next holder.
    pub(super) fn release_channel(&mut self, address: ChannelAddress) {
        if let Some(&Channel { delegation, slot_index: Some(slot_index), .. }) =
            self.connections[address.connection].get_channel(address.channel)
        {
            self.delegations[delegation].release_slot(slot_index);
        }
        self.close_channel(address, CloseReason::Requested);
    }

    fn unbind_channel(&mut self, address: ChannelAddress) -> bool {
        let channels = &mut self.connections[address.connection].channels;
        let Some(channel) = channels.get_mut(address.channel as usize).and_then(Option::take)
        else {
            return false;
        };
        let delegation = &mut self.delegations[channel.delegation];
        delegation.channels.retain(|other| *other != address);
        delegation.subscribers.retain(|other| *other != address);
        true
    }

    /// Closes the delegation's channels whose tokens are no longer valid.
    pub(super) fn recheck_tokens(&mut self, index: DelegationIndex) {
        for address in self.delegations[index].channels.clone() {
            let token = &self.get_channel(address).authorization;
            match self.check_token(token, &self.delegations[index]) {
                Ok(()) => {
                    self.min_token_height = self.min_token_height.min(token.get_last_height())
                }
                Err(error) => self.close_channel(address, CloseReason::Error(error)),
            }
        }
    }

    /// Closes every channel whose token satisfies `is_suspect` and is no longer valid.
    pub(super) fn recheck_all_tokens(&mut self, is_suspect: impl Fn(&Authorization) -> bool) {
        let mut min_token_height = Height::MAX;
        let mut suspects = Vec::new();
        for (_, connection) in self.connections.iter() {
            for channel in connection.channels.iter().flatten() {
                if is_suspect(&channel.authorization) {
                    suspects.push(channel.delegation);
                } else {
                    min_token_height =
                        min_token_height.min(channel.authorization.get_last_height());
                }
            }
        }
        self.min_token_height = min_token_height;
        suspects.sort_unstable();
        suspects.dedup();
        suspects.into_iter().for_each(|index| self.recheck_tokens(index));
    }

    pub(super) fn disconnect_slow_consumers(&mut self, index: DelegationIndex) {
        while let Some(address) = (self.delegations[index].channels.iter()).find(|address| {
            self.connections[address.connection].get_output_bytes() > MAX_OUTPUT_BYTES
        }) {
            self.counters.slow_consumers += 1;
            self.disconnect_client(address.connection, Error::SlowConsumer);
        }
    }

    /// Closes the connection's channels, and ends its output with `Disconnect`.
    pub fn disconnect_client(&mut self, id: ConnectionId, error: Error) {
        if !std::mem::replace(&mut self.connections[id].is_disconnecting, true) {
            tracing::debug!(%error, "disconnecting a client");
            self.unbind_connection(id);
            self.connections.send_response(id, &ExecutorResponse::Disconnect(Box::new(error)));
        }
    }

    /// Forgets a connection. Its slots keep their epochs, so that their holders can return.
    pub fn close_connection(&mut self, id: ConnectionId) {
        self.unbind_connection(id);
        self.connections.remove(id);
    }

    fn unbind_connection(&mut self, id: ConnectionId) {
        for channel in 0..self.connections[id].channels.len() as u32 {
            self.unbind_channel(ChannelAddress { connection: id, channel });
        }
        let connection = &mut self.connections[id];
        connection.channels = Vec::new();
        connection.backlog = Bytes::new();
        connection.deferred_opens = Vec::new();
    }
}
