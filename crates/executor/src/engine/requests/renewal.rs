//! Replaces the token of an open channel.

use bytes::Bytes;
use leasehold_protocol::Error;
use leasehold_protocol::wire::{ChannelId, ExecutorResponse};

use super::turn::Turn;
use crate::engine::clients::authorization::Authorization;

impl Turn<'_> {
    /// Returns the work in bytes. A refusal leaves the channel its present token.
    pub fn renew_token(&mut self, channel: ChannelId, token: &Bytes) -> usize {
        if self.get_channel(channel).is_none() {
            return 0;
        }
        let mut work_bytes = 0;
        let result = self.authorize_renewal(channel, token, &mut work_bytes).map(|authorization| {
            let state = self.channels.connections[self.connection].get_channel_mut(channel);
            state.expect("the channel is open").authorization = authorization;
        });
        let answer = ExecutorResponse::TokenRenewed { channel, error: result.err().map(Box::new) };
        self.channels.send_message(self.get_address(channel), &answer);
        work_bytes
    }

    fn authorize_renewal(
        &mut self,
        channel: ChannelId,
        token: &Bytes,
        work_bytes: &mut usize,
    ) -> Result<Authorization, Error> {
        let (address, channels) = (self.get_address(channel), &mut *self.channels);
        let connection = &mut channels.connections[self.connection];
        let verified = channels.tokens.verify_token(connection, token, work_bytes)?;
        let current = channels.connections.get_channel(address);
        current.authorization.get_access().check_renewal(&verified.token.access)?;
        let delegation = &self.delegations[current.delegation];
        let subject = (&delegation.assignment, delegation.machine.get_keys().get_original_keys());
        let authorization =
            Authorization::from_token(verified, subject, None, self.height, work_bytes)?;
        channels.tokens.check_validity(&authorization, delegation, self.height)?;
        // An observer's limits belong to its token, and the channel now counts for the new one.
        if current.slot.is_none() {
            let others = delegation.channels.iter().filter(|&&other| other != address);
            let others = others.map(|&other| channels.connections.get_channel(other));
            let observers = others.filter(|other| other.slot.is_none());
            authorization.check_observer_count(observers.map(|other| &other.authorization))?;
        }
        Ok(authorization)
    }
}
