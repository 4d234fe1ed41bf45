//! The path of a client's message.

use leasehold_protocol::wire::{ChannelId, ExecutorResponse, get_update_cost};
use leasehold_protocol::{Error, Recipients, check_message_size};

use super::turn::{LARGE_FAN_OUT_BYTES, Turn};
use crate::engine::clients::channels::Channels;
use crate::engine::clients::messages::Message;

impl Turn<'_> {
    /// As `must_defer_call`, for a message whose copies take long.
    pub fn must_defer_message(&self, id: ChannelId, payload: &[u8]) -> bool {
        !self.is_backlog
            && self.refusal.is_none()
            && self.get_channel(id).is_some_and(|channel| {
                self.delegations[channel.delegation].channels.len() * payload.len()
                    >= LARGE_FAN_OUT_BYTES
            })
    }

    /// Returns the work in bytes.
    pub fn handle_message(
        &mut self,
        id: ChannelId,
        recipients: Recipients,
        payload: &[u8],
    ) -> usize {
        let Channels { connections, tokens, .. } = self.channels;
        let Some(channel) = connections[self.connection].get_channel(id) else { return 0 };
        let delegation = &self.delegations[channel.delegation];
        let writer = channel.slot.map(|position| delegation.get_slot_index(position));
        let result = check_message_size(payload).and_then(|()| {
            self.refusal.clone().map_or(Ok(()), Err)?;
            // Its recipients may have seen a successor's updates.
            if self.delegations.may_have_successor(channel.delegation) {
                return Err(Error::Unavailable(
                    "the delegation is leaving its executor".to_owned(),
                ));
            }
            let size = (payload.len(), writer.is_some());
            channel.authorization.admit_message(&mut tokens.limiter, size, self.now)?;
            let cost = get_update_cost(payload);
            Ok(channel.authorization.is_message_optional(&mut tokens.limiter, cost, self.now))
        });
        let work_bytes = match result {
            Ok(is_optional) => self.channels.publish_message(
                delegation,
                Message {
                    writer,
                    recipients,
                    payload,
                    optional_time: is_optional.then_some(self.now),
                },
                false,
            ),
            Err(_) => 0,
        };
        let answer =
            ExecutorResponse::MessageAnswered { channel: id, error: result.err().map(Box::new) };
        self.channels.send_message(self.get_address(id), &answer);
        work_bytes
    }
}
