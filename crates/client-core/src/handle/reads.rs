//! A handle's reads of the applied state. Snapshots answer them in order.

use leasehold_protocol::Error;
use leasehold_protocol::wire::ExecutorRequest;

use super::channel::OpenChannel;
use crate::core::Context;

/// Reads that timed out stay pending until a channel opens.
const MAX_PENDING_READS: u32 = 1 << 14;

#[derive(Default)]
pub(super) struct Reads {
    pending_count: u32,
    /// The pending reads that the current channel has not been sent.
    unsent_count: u32,
}

impl Reads {
    pub fn is_empty(&self) -> bool {
        self.pending_count == 0
    }

    #[inline]
    pub fn has_unsent(&self) -> bool {
        self.unsent_count > 0
    }

    pub fn add_read(&mut self) -> Result<(), Error> {
        if self.pending_count == MAX_PENDING_READS {
            let reason = format!("the handle has {MAX_PENDING_READS} pending reads");
            return Err(Error::Overloaded { reason, retry_after_ms: 100 });
        }
        self.pending_count += 1;
        self.unsent_count += 1;
        Ok(())
    }

    pub fn send_reads(&mut self, context: &mut Context, channel: &OpenChannel) {
        let request = ExecutorRequest::Read { channel: channel.address.channel };
        for _ in 0..std::mem::take(&mut self.unsent_count) {
            channel.send_request(context, &request);
        }
    }

    /// A new channel knows none of the pending reads.
    pub fn repeat_all(&mut self) {
        self.unsent_count = self.pending_count;
    }

    /// Removes the pending reads, and returns their number.
    pub fn take_all(&mut self) -> u32 {
        std::mem::take(self).pending_count
    }

    pub fn complete_one(&mut self) {
        self.pending_count -= 1;
    }
}
