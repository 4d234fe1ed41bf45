//! The path of a call: a writer's transaction that the delegation's program handles.

use std::time::Duration;

use leasehold_machine::{Applied, Submission};
use leasehold_protocol::wire::{ChannelId, ExecutorResponse};
use leasehold_protocol::{Error, LogEntry};
use leasehold_runtime::Cause;

use super::Programs;
use super::shares::{CALL_BURST, MATCH_PERMILLE};
use crate::engine::requests::turn::{Turn, admit_submission};

/// A call that takes longer is slow, and the next ones are expected to be for `SLOW_PERIOD`.
const SLOW_CALL: Duration = Duration::from_micros(200);
const SLOW_PERIOD: Duration = Duration::from_secs(1);

impl Turn<'_> {
    /// Slow calls run from the backlog, so that other clients wait for one of them, and not for one
    /// per connection. Beside other owners, this applies to all calls of their owner.
    #[inline(never)]
    pub fn must_defer_call(&self, id: ChannelId) -> bool {
        let Programs { matches, shares, .. } = &*self.programs;
        let state = self.get_channel(id).and_then(|it| matches.get(it.delegation)?.as_ref());
        state.filter(|_| !self.is_backlog && self.refusal.is_none()).is_some_and(|state| {
            let is_owner_slow = self.now < shares.table[state.share].slow_until;
            self.now < state.slow_until || (is_owner_slow && shares.owner_count > 1)
        })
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
        admit_submission(self.channels, address, &writer, submission, &self.refusal, now)?;
        let Some(Some(state)) = programs.matches.get(index) else {
            let number = writer.delegation.assignment.number;
            return Err(Error::Invalid(format!("delegation {number} has no program to call")));
        };
        programs.shares.update_rates(now);
        state.bucket.check_burst("the calls of this match", CALL_BURST, now)?;
        programs.shares.table[state.share].bucket.check_burst(
            "the owner's programs",
            CALL_BURST,
            now,
        )?;

        let slot = writer.delegation.machine.get_slots()[usize::from(position)].get_index();
        let cause = Cause::Input { slot, input };
        let (share, start, number) = (state.share, programs.host.start_call(), submission.number);
        let result = programs.run_call((index, writer.delegation), cause, self.counters, now);
        let result = result.and_then(|()| {
            let submission = programs.get_submission(number);
            let Applied { entry, write_count } =
                writer.apply_transaction(self.transition, position, &submission, now)?;
            self.counters.applied_transactions += 1;
            self.counters.applied_updates += write_count as u64;
            self.channels.replicate_entry(writer.delegation, LogEntry::Transaction(entry));
            *work_bytes += self.channels.publish_update(writer.delegation, &entry);
            Ok(entry.sequence)
        });
        let cost = programs.charge_call(share, start, now);
        let state = programs.matches[index].as_mut().expect("it was found above");
        state.bucket.charge_time(cost, MATCH_PERMILLE, now);
        if cost > SLOW_CALL {
            state.slow_until = now + SLOW_PERIOD;
            programs.shares.table[share].slow_until = state.slow_until;
        }
        *work_bytes += cost.as_nanos() as usize;
        let sequence = result?;
        if let Some(value) = &programs.output.reply {
            self.channels
                .send_message(address, &ExecutorResponse::Replied { channel: id, number, value });
        }
        let applied = ExecutorResponse::Applied { channel: id, number, sequence, run_length: 1 };
        self.channels.send_message(address, &applied);
        Ok(())
    }
}
