//! A handle's channel to its executor, and how fast transactions enter it.

use std::time::Duration;

use leasehold_protocol::Time;
use leasehold_protocol::wire::{ExecutorRequest, UPDATE_WINDOW};

use super::backlog::BacklogMeter;
use super::pipeline::Pipeline;
use crate::context::Context;
use crate::executors::{ChannelAddress, Condition, Executors};

/// A channel starts on its backlog with this window. Thousands of handles recover together, and
/// their whole backlogs would renew the overload that caused them.
const INITIAL_WINDOW_BYTES: usize = 512;
/// The window doubles at most this often, and only after an acknowledgement.
const WINDOW_DOUBLING_TIME: Duration = Duration::from_millis(200);

pub(super) enum Channel {
    Closed {
        reopen_at: Time,
    },
    Opening(ChannelAddress),
    Open(OpenChannel),
    /// The executor said that the delegation ended, or refused the handle permanently.
    Finished,
}

#[derive(Clone, Copy)]
enum Flow {
    Unlimited,
    /// `slot_count` is the pipeline's when the window last changed.
    Paced {
        window_bytes: usize,
        widen_at: Time,
        slot_count: u64,
    },
    /// The executor refused a transaction for now, or the connection is stalled.
    Paused {
        until: Time,
    },
}

pub(super) struct OpenChannel {
    pub address: ChannelAddress,
    flow: Flow,
    pub backlog: BacklogMeter,
    /// The rejections still to come for transactions that followed a rejected one.
    stale_rejection_count: u32,
    /// The cost of the updates that the executor has not been told of.
    update_cost: u32,
}

impl Channel {
    pub fn get_address(&self) -> Option<ChannelAddress> {
        match self {
            Self::Opening(address) | Self::Open(OpenChannel { address, .. }) => Some(*address),
            Self::Closed { .. } | Self::Finished => None,
        }
    }

    pub fn get_condition(&self, executors: &Executors) -> Option<Condition> {
        Some(executors.links[self.get_address()?.connection].get_condition())
    }

    /// Gives up the channel's address, and continues as `next`.
    pub fn replace_with(&mut self, context: &mut Context, next: Self) {
        let previous = std::mem::replace(self, next);
        if let Some(address) = previous.get_address() {
            let (network, is_open) =
                (&mut context.environment.network, matches!(previous, Self::Open(_)));
            context.executors.unbind_channel(network, address, is_open);
        }
    }
}

impl Flow {
    fn start_pacing(now: Time, window_bytes: usize, pipeline: &Pipeline) -> Self {
        let (widen_at, slot_count) = (now + WINDOW_DOUBLING_TIME, pipeline.get_slot_count());
        Self::Paced { window_bytes, widen_at, slot_count }
    }
}

impl OpenChannel {
    pub fn new(now: Time, address: ChannelAddress, pipeline: &Pipeline) -> Self {
        let flow = Flow::start_pacing(now, INITIAL_WINDOW_BYTES, pipeline);
        Self {
            address,
            flow,
            backlog: BacklogMeter::default(),
            stale_rejection_count: 0,
            update_cost: 0,
        }
    }

    pub fn send_request(&self, context: &mut Context, request: &ExecutorRequest<'_>) {
        let link = &mut context.executors.links[self.address.connection];
        link.send_request(&mut context.environment.network, request);
    }

    #[inline]
    pub fn send_transactions(&self, context: &mut Context, pipeline: &mut Pipeline) {
        let window_bytes = match self.flow {
            Flow::Unlimited => usize::MAX,
            Flow::Paced { window_bytes, .. } => window_bytes,
            Flow::Paused { .. } => return,
        };
        let ChannelAddress { connection, channel } = self.address;
        let (link, network) =
            (&mut context.executors.links[connection], &mut context.environment.network);
        while let Some((number, entry)) = pipeline.take_unsent(window_bytes) {
            let operations = entry.operations;
            let request = match entry.result {
                None => ExecutorRequest::Apply { channel, number, operations },
                Some(result) => ExecutorRequest::Finish { channel, number, operations, result },
            };
            link.send_request(network, &request);
        }
        if pipeline.take_checkpoint_request() {
            link.send_request(network, &ExecutorRequest::Checkpoint { channel });
        }
    }

    /// Rejections leave gaps in the replay's range, so `last_number` is an upper bound.
    pub fn announce_replay(&self, context: &mut Context, pipeline: &Pipeline, addition_count: u32) {
        if let Some((first, last)) = pipeline.get_replay_range() {
            let channel = self.address.channel;
            let last_number = pipeline.get_slot_count() + (last - first + 1);
            let request = ExecutorRequest::AnnounceReplay { channel, addition_count, last_number };
            self.send_request(context, &request);
        }
    }

    /// Sends no further transaction, and has the executor commit those that it has applied.
    pub fn stop_sending(&mut self, context: &mut Context) {
        self.pause_until(Time::MAX);
        self.send_request(context, &ExecutorRequest::Checkpoint { channel: self.address.channel });
    }

    pub fn pause_until(&mut self, until: Time) {
        self.flow = Flow::Paused { until };
    }

    /// Ends a pause or widens the window, if either is due. Returns whether one remains to do.
    pub fn advance_flow(&mut self, context: &mut Context, pipeline: &mut Pipeline) -> bool {
        let now = context.environment.now;
        let condition = context.executors.links[self.address.connection].get_condition();
        if condition == Condition::Suspended {
            self.backlog = BacklogMeter::default();
        }
        self.flow = match self.flow {
            // Transactions wait in the handle, where they can be paced, not in a socket's buffer.
            Flow::Unlimited | Flow::Paced { .. } if condition == Condition::Stalled => {
                Flow::Paused { until: now }
            }
            Flow::Paused { until } if now >= until && condition != Condition::Stalled => {
                Flow::start_pacing(now, INITIAL_WINDOW_BYTES, pipeline)
            }
            Flow::Paced { .. } if !pipeline.has_unsent() => Flow::Unlimited,
            Flow::Paced { window_bytes, widen_at, slot_count }
                if now >= widen_at && pipeline.get_slot_count() > slot_count =>
            {
                Flow::start_pacing(now, window_bytes.saturating_mul(2), pipeline)
            }
            flow => flow,
        };
        self.send_transactions(context, pipeline);
        !matches!(self.flow, Flow::Unlimited)
    }

    /// The executor expects a rejected slot number again, so it rejects the `count` that follow.
    pub fn expect_stale_rejections(&mut self, count: u32) {
        self.stale_rejection_count = count;
    }

    /// Returns whether a rejection is one of those, and counts it.
    pub fn consume_stale_rejection(&mut self) -> bool {
        let is_stale = self.stale_rejection_count > 0;
        self.stale_rejection_count -= u32::from(is_stale);
        is_stale
    }

    pub fn consume_update(&mut self, context: &mut Context, cost: u32) {
        self.update_cost += cost;
        if self.update_cost >= UPDATE_WINDOW / 2 {
            let (channel, cost) = (self.address.channel, std::mem::take(&mut self.update_cost));
            self.send_request(context, &ExecutorRequest::Consumed { channel, cost });
        }
    }
}
