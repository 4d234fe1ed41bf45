//! A handle's reads of the applied state. Snapshots answer them in order.

use std::collections::VecDeque;

use leasehold_protocol::Error;

use super::channel::OpenChannel;
use super::requests::PollNumber;
use crate::context::Context;

/// Reads that timed out stay pending until a channel opens.
const MAX_PENDING_READS: usize = 1 << 14;

#[derive(Clone, Copy)]
pub(super) enum Reader {
    /// `first_poll` is the first that starts after the read.
    Application { first_poll: PollNumber },
    /// The snapshot completes a call of `resume`.
    Resume { call_id: u32 },
}

#[derive(Default)]
pub(super) struct Reads {
    pending: VecDeque<Reader>,
    /// The pending reads that the current channel has not been sent.
    unsent_count: usize,
}

impl Reads {
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    #[inline]
    pub fn has_unsent(&self) -> bool {
        self.unsent_count > 0
    }

    pub fn add_read(&mut self, reader: Reader) -> Result<(), Error> {
        if self.pending.len() == MAX_PENDING_READS {
            let reason = format!("the handle has {MAX_PENDING_READS} pending reads");
            return Err(Error::Overloaded { reason, retry_after_ms: 100 });
        }
        self.pending.push_back(reader);
        self.unsent_count += 1;
        Ok(())
    }

    pub fn send_reads(&mut self, context: &mut Context, channel: &OpenChannel) {
        for _ in 0..std::mem::take(&mut self.unsent_count) {
            let link = &mut context.executors.links[channel.address.connection];
            link.send_read(&mut context.environment.network, channel.address.channel);
        }
    }

    /// A new channel knows none of the pending reads.
    pub fn repeat_all(&mut self) {
        self.unsent_count = self.pending.len();
    }

    /// Removes the reads that preceded `poll`, and returns how many were the application's. No
    /// channel is open, and no resume is pending.
    pub fn take_preceding(&mut self, poll: PollNumber) -> usize {
        self.pending.retain(|reader| matches!(reader, Reader::Application { .. }));
        let read_count = self.pending.partition_point(
            |reader| matches!(*reader, Reader::Application { first_poll } if first_poll <= poll),
        );
        self.pending.drain(..read_count);
        read_count
    }

    pub fn complete_one(&mut self) -> Option<Reader> {
        self.pending.pop_front()
    }
}
