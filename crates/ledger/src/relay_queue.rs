//! The submissions that other nodes have relayed, until the sequencer has time for them.
//!
//! They arrive among the events of consensus, and the sequencer decodes and checks each one. In
//! that order they would delay the events behind them, and with those the blocks.

use std::collections::VecDeque;

use bytes::Bytes;
use leasehold_consensus::Event;
use leasehold_ledger_core::is_relayed_submission;
use leasehold_protocol::NodeIndex;

/// A submission beyond this is dropped, and its node sends it again.
const MAX_QUEUED_BYTES: usize = 64 * 1024 * 1024;

#[derive(Default)]
pub(crate) struct RelayQueue {
    messages: VecDeque<(NodeIndex, Bytes)>,
    byte_count: usize,
}

impl RelayQueue {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Returns `event` unless it is a relayed submission.
    pub fn divert_event(&mut self, event: Event) -> Option<Event> {
        match event {
            Event::Forwarded { from, data } if is_relayed_submission(&data) => {
                if self.byte_count < MAX_QUEUED_BYTES {
                    self.byte_count += data.len();
                    self.messages.push_back((from, data));
                }
                None
            }
            event => Some(event),
        }
    }

    pub fn pop_event(&mut self) -> Option<Event> {
        let (from, data) = self.messages.pop_front()?;
        self.byte_count -= data.len();
        Some(Event::Forwarded { from, data })
    }
}
