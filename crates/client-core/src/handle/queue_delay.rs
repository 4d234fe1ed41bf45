//! Refuses the transactions that a handle could not send within its `max_queue_delay`.

use std::time::Duration;

use leasehold_protocol::{self as protocol, Time};

use super::Handle;
use crate::context::Context;
use crate::{Error, Event, TransactionNumber};

/// The submission times of the transactions that have no answer yet.
pub(super) struct QueueDelays {
    max_delay: Duration,
    /// Each time with the last transaction that has it, in ascending order.
    submissions: Vec<(Time, TransactionNumber)>,
    /// The transactions up to this one are not sent any more.
    last_stale: TransactionNumber,
}

impl QueueDelays {
    pub fn new(max_delay: Duration) -> Self {
        Self { max_delay, submissions: Vec::new(), last_stale: 0 }
    }

    pub fn record_submission(&mut self, now: Time, number: TransactionNumber) {
        match self.submissions.last_mut() {
            Some((time, last)) if *time == now => *last = number,
            _ => self.submissions.push((now, number)),
        }
    }
}

impl Handle {
    /// Precedes every transmission. A transaction in flight may have been applied, so it is refused
    /// only when the handle would have to send it again.
    #[inline]
    pub(super) fn refuse_stale_transactions(&mut self, context: &mut Context) {
        let Some(delays) = &mut self.queue_delays else { return };
        let (now, pipeline) = (context.environment.now, &mut self.outcomes.pipeline);
        let first_unapplied = pipeline.get_first_unapplied().unwrap_or(TransactionNumber::MAX);
        let count = delays.submissions.partition_point(|&(time, number)| {
            now - time > delays.max_delay || number < first_unapplied
        });
        if let Some((_, number)) = delays.submissions.drain(..count).next_back() {
            delays.last_stale = number;
        }
        if delays.last_stale < first_unapplied {
            return;
        }
        for number in pipeline.remove_unsent(delays.last_stale) {
            let delay_ms = delays.max_delay.as_millis() as u64;
            let error = Box::new(Error::Refused(protocol::Error::Unavailable(format!(
                "the handle could not send the transaction within max_queue_delay ({delay_ms} ms)"
            ))));
            self.outcomes.emit_event(&mut context.environment, Event::Rejected { number, error });
        }
    }
}
