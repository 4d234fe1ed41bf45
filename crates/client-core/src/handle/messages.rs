//! The messages that a handle sends and receives. Each is sent once, on the present channel.

use bytes::Bytes;
use leasehold_protocol::wire::{ExecutorRequest, get_update_cost};
use leasehold_protocol::{self as protocol, Recipients, SlotIndex, check_message_size};

use super::{Handle, Phase};
use crate::context::Context;
use crate::{CallResult, Error, Event, Result};

/// Bounds the memory that messages take in the output of a stalled connection.
const MAX_UNANSWERED_MESSAGES: u16 = 4096;

fn create_channel_error() -> protocol::Error {
    protocol::Error::Unavailable("the handle is not connected to its executor".to_owned())
}

impl Handle {
    pub fn send_message(
        &mut self,
        context: &mut Context,
        recipients: Recipients,
        payload: &[u8],
    ) -> Result<()> {
        self.check_admission()?;
        check_message_size(payload)?;
        if let Phase::Relayed(_) = self.phase {
            let reason = "the token does not allow messages".to_owned();
            return Err(protocol::Error::Unauthorized(reason).into());
        }
        let channel = self.phase.get_open_channel().ok_or_else(create_channel_error)?;
        if self.unanswered_message_count == MAX_UNANSWERED_MESSAGES {
            let reason = "the handle has too many unanswered messages".to_owned();
            return Err(protocol::Error::Overloaded { reason, retry_after_ms: 100 }.into());
        }
        let id = channel.address.channel;
        channel.send_request(
            context,
            &ExecutorRequest::SendMessage { channel: id, recipients, payload },
        );
        self.unanswered_message_count += 1;
        Ok(())
    }

    /// Reports the result of the oldest unanswered message.
    pub(super) fn complete_message(&mut self, context: &mut Context, result: Result<()>) {
        if self.unanswered_message_count > 0 {
            self.unanswered_message_count -= 1;
            self.outcomes.emit_result(&mut context.environment, CallResult::MessageSent(result));
        }
    }

    pub(super) fn fail_lost_messages(&mut self, context: &mut Context) {
        while self.unanswered_message_count > 0 && !self.phase.has_open_channel() {
            self.complete_message(context, Err(Error::Interrupted(create_channel_error())));
        }
    }

    pub(super) fn handle_message(
        &mut self,
        context: &mut Context,
        writer: Option<SlotIndex>,
        payload: &[u8],
    ) {
        let Some(channel) = self.phase.get_open_channel() else { return };
        channel.consume_update(context, get_update_cost(payload));
        // The application has not got the updates that precede it.
        if self.outcomes.get_awaited_checkpoint().is_none() {
            let event = Event::Message { writer, payload: Bytes::copy_from_slice(payload) };
            self.outcomes.emit_event(&mut context.environment, event);
        }
    }
}
