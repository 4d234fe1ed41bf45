//! The path of a call: a writer's transaction that the delegation's program handles.

use leasehold_machine::{Applied, Submission, Writer};
use leasehold_protocol::wire::{ChannelId, ExecutorResponse};
use leasehold_protocol::{Error, LogEntry};
use leasehold_runtime::Cause;

use super::turn::{Turn, admit_submission};
use crate::engine::programs::TickContext;

impl Turn<'_> {
    /// Slow calls run from the backlog, so that other clients wait for one of them, and not for one
    /// per connection.
    #[inline(never)]
    pub fn must_defer_call(&self, id: ChannelId) -> bool {
        !self.is_backlog
            && self.refusal.is_none()
            && (self.get_channel(id))
                .is_some_and(|it| self.programs.is_slow(it.delegation, self.now))
    }

    /// `input` is that of `submission`. Adds a byte per nanosecond to `work_bytes`, so that a
    /// slow call ends its turn.
    #[inline(never)]
    pub fn handle_call(
        &mut self,
        id: ChannelId,
        submission: &Submission<'_>,
        input: &[u8],
        work_bytes: &mut usize,
    ) {
        if let Err(error) = self.apply_call(id, submission, input, work_bytes) {
            self.reject_submission(id, submission.number, error);
        }
    }

    fn apply_call(
        &mut self,
        id: ChannelId,
        submission: &Submission<'_>,
        input: &[u8],
        work_bytes: &mut usize,
    ) -> Result<(), Error> {
        let Some(channel) = self.get_channel(id) else { return Ok(()) };
        let position = channel
            .slot
            .ok_or_else(|| Error::Unauthorized("the channel is an observer".to_owned()))?;
        let (index, address, now) = (channel.delegation, self.get_address(id), self.now);
        let (mut writer, programs) =
            (self.delegations.borrow_for_writing(index), &mut *self.programs);
        admit_submission(
            self.channels,
            address,
            &writer,
            submission,
            &self.refusal,
            now,
            work_bytes,
        )?;
        let mut start = programs.admit_input((index, writer.delegation), now)?;
        let slot = writer.delegation.get_slot_index(position);
        if !writer.delegation.presence.is_connected(slot) {
            self.channels.connect_slot((index, writer.delegation), slot);
        }
        programs.follow_presence(self.channels, now);
        while programs.has_pending_presence(index) {
            let Self { delegations, channels, transition, counters, .. } = self;
            let context = &mut TickContext { now, delegations, channels, transition, counters };
            let result = programs.run_presence_handler(context, index);
            *work_bytes += programs.charge_input(index, start, now).as_nanos() as usize;
            result?;
            writer = self.delegations.borrow_for_writing(index);
            start = programs.admit_input((index, writer.delegation), now)?;
        }

        let (cause, number) = (Cause::Input { slot, input }, submission.number);
        let result = programs.run_call((index, writer.delegation), cause, self.counters, now);
        let result = result.and_then(|()| {
            let submission = programs.get_submission(number);
            let Applied { entry, write_count } = writer.apply_transaction(
                self.transition,
                Writer::Call(position),
                &submission,
                now,
            )?;
            self.counters.applied_transactions += 1;
            self.counters.applied_updates += write_count as u64;
            self.channels.annotate_entry(writer.delegation, Some(input), now);
            self.channels.replicate_entry(writer.delegation, LogEntry::Transaction(entry));
            *work_bytes +=
                self.channels.publish_update(writer.delegation, LogEntry::Transaction(entry), now);
            *work_bytes += programs.publish_messages(self.channels, writer.delegation, false);
            Ok(entry.sequence)
        });
        *work_bytes += programs.charge_input(index, start, now).as_nanos() as usize;
        let sequence = result?;
        if let Some(value) = programs.get_reply() {
            self.channels
                .send_message(address, &ExecutorResponse::Replied { channel: id, number, value });
        }
        let applied = ExecutorResponse::Applied { channel: id, number, sequence, run_length: 1 };
        self.channels.send_message(address, &applied);
        Ok(())
    }
}
