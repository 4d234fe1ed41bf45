//! Opening and closing channels, and the tokens that authorize them.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_protocol::limits::{MAX_LEASE_TTL_BLOCKS, MAX_RECORDS};
use leasehold_protocol::wire::{
    CloseReason, ExecutorRequest, ExecutorResponse, MAX_CHANNELS, Open, Opened, SlotClaim,
    SlotGrant, append_value,
};
use leasehold_protocol::{Access, Error, Height, Token, check_limit};

use super::connection::{Channel, MAX_OUTPUT_BYTES};
use super::delegation::{ChannelAddress, Delegation, DelegationIndex};
use super::requests::VERIFICATION_BYTES;
use super::{ConnectionId, Engine};

/// The fields and the signature, and a scope with one bit per record.
const MAX_TOKEN_BYTES: usize = 256 + MAX_RECORDS / 8;
/// Per connection. The opens of one block's resumed delegations take a fraction of it.
const MAX_DEFERRED_BYTES: usize = 2 * 1024 * 1024;
/// Per delegation. Bounds the copies of one update. Writers are bounded by their slots.
const MAX_OBSERVERS: usize = 1024;
/// What an open counts toward its connection's turn, besides the snapshot's values.
const OPEN_BYTES: usize = 512;

impl Engine {
    /// Returns the work that the open caused, in bytes.
    pub(super) fn open_channel(
        &mut self,
        id: ConnectionId,
        open: Box<Open>,
        needs_vacancy: bool,
    ) -> usize {
        let channel = open.channel;
        if channel >= MAX_CHANNELS || self.connections[id].get_channel(channel).is_some() {
            let reason = format!("channel {channel} is open already or not below {MAX_CHANNELS}");
            self.disconnect_client(id, Error::Invalid(reason));
            return 0;
        }
        let mut work_bytes = OPEN_BYTES;
        let result = match self.find_delegation(&open) {
            Ok(Some(index)) => {
                work_bytes += self.delegations[index].get_value_bytes();
                self.verify_token(id, &open.token, &mut work_bytes)
                    .and_then(|token| self.bind_channel(id, index, &open, token, needs_vacancy))
            }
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

    /// Returns `None` if the feed has yet to reach the delegation's grant.
    fn find_delegation(&self, open: &Open) -> Result<Option<DelegationIndex>, Error> {
        check_limit("the token's size in bytes", open.token.len(), MAX_TOKEN_BYTES)?;
        let assignment = &open.assignment;
        let height = self.feed.height;
        match (&self.lease, self.delegation_indexes.get(&assignment.number)) {
            (None, _) => Err(Error::Unavailable("the executor has no lease".to_owned())),
            (_, Some(&index)) => Ok(Some(index)),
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
    ) -> Result<Arc<Token>, Error> {
        let verified_token = &mut self.connections[id].verified_token;
        if let Some((_, token)) = verified_token.as_ref().filter(|(known, _)| known == encoding) {
            return Ok(token.clone());
        }
        *work_bytes += VERIFICATION_BYTES;
        let token = Arc::new(Token::verify(encoding, self.config.chain_id)?);
        *verified_token = Some((encoding.clone(), token.clone()));
        Ok(token)
    }

    /// Checks what can change while a channel is open.
    fn check_token(&self, token: &Token, delegation: &Delegation) -> Result<(), Error> {
        let owner_keys = self.owner_keys.get(&delegation.owner);
        let problem = match token.access {
            _ if !owner_keys.is_some_and(|keys| keys.contains(&token.signer)) => {
                format!("the token's signer {} is not a key of the owner", token.signer)
            }
            _ if token.valid_until_height < self.feed.height => {
                format!("the token expired at height {}", token.valid_until_height)
            }
            Access::Writer { slot, .. }
                if delegation.terms.closed_slots.unbounded_shr(slot.into()) & 1 == 1 =>
            {
                format!("the owner closed slot {slot}")
            }
            _ => return Ok(()),
        };
        Err(Error::Unauthorized(problem))
    }

    fn bind_channel(
        &mut self,
        id: ConnectionId,
        index: DelegationIndex,
        open: &Open,
        token: Arc<Token>,
        needs_vacancy: bool,
    ) -> Result<(), Error> {
        let delegation = &self.delegations[index];
        self.check_token(&token, delegation)?;
        check_access(&token.access, delegation, open.writer.as_ref())?;
        let claim = match &open.writer {
            Some(claim) => {
                if token.access != Access::Owner {
                    delegation.check_epoch_reserve(claim)?;
                }
                Some(self.take_slot(index, claim, needs_vacancy)?)
            }
            None => {
                let channel_count = delegation.channels.len() + 1;
                check_limit("the number of open channels", channel_count, MAX_OBSERVERS)?;
                None
            }
        };
        let (slot_index, writer) = claim.unzip();
        self.min_token_height = self.min_token_height.min(token.valid_until_height);
        let channels = &mut self.connections[id].channels;
        channels.resize_with(channels.len().max(open.channel as usize + 1), || None);
        channels[open.channel as usize] = Some(Channel { delegation: index, slot_index, token });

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
            let token = &self.get_channel(address).token;
            match self.check_token(token, &self.delegations[index]) {
                Ok(()) => {
                    self.min_token_height = self.min_token_height.min(token.valid_until_height)
                }
                Err(error) => self.close_channel(address, CloseReason::Error(error)),
            }
        }
    }

    /// Closes every channel whose token satisfies `is_suspect` and is no longer valid.
    pub(super) fn recheck_all_tokens(&mut self, is_suspect: impl Fn(&Token) -> bool) {
        let mut min_token_height = Height::MAX;
        let mut suspects = Vec::new();
        for (_, connection) in self.connections.iter() {
            for channel in connection.channels.iter().flatten() {
                if is_suspect(&channel.token) {
                    suspects.push(channel.delegation);
                } else {
                    min_token_height = min_token_height.min(channel.token.valid_until_height);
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

fn check_access(
    access: &Access,
    delegation: &Delegation,
    claim: Option<&SlotClaim>,
) -> Result<(), Error> {
    let problem = match (access, claim) {
        (Access::Writer { origin, .. } | Access::Observer { origin }, _)
            if *origin != delegation.assignment.origin =>
        {
            format!("the token is for delegation {origin}, not {}", delegation.assignment.origin)
        }
        (Access::Writer { slot, .. }, Some(claim)) if *slot != claim.slot => {
            format!("the token is for slot {slot}, not {}", claim.slot)
        }
        (Access::Observer { .. }, Some(_)) => "the token is for an observer".to_owned(),
        _ => return Ok(()),
    };
    Err(Error::Unauthorized(problem))
}
