//! The kinds of a channel's output, and how soon each must be written.

use leasehold_protocol::wire::{CloseReason, ExecutorResponse};
use leasehold_protocol::{Error, Time};

use crate::engine::state::delegation::Delegation;

/// A subscriber may get an input's update together with the next tick, if that is this near.
const MAX_AWAITED_TICK_NS: u64 = 100_000_000;

/// Returns the priority of an update or a message.
#[inline(always)]
pub(super) fn select_priority(delegation: &Delegation, is_from_tick: bool) -> Priority {
    let get_period_ns = || delegation.terms.program?.tick_period_ns;
    if is_from_tick {
        Priority::Tick
    } else if get_period_ns().is_some_and(|period_ns| period_ns <= MAX_AWAITED_TICK_NS) {
        // Otherwise each input would cost a write per player, as many as the ticks cost.
        Priority::BeforeTick
    } else {
        Priority::Response
    }
}

/// What the output path must know about an encoded message of a channel.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::engine) enum MessageKind {
    Answer,
    Snapshot,
    Update {
        cost: u32,
        priority: Priority,
        /// A message that a slow recipient need not get.
        is_optional: bool,
    },
    Watermark,
    Notice,
    /// With `is_departure`, the reason is only that the delegation has left this executor.
    Closed {
        is_departure: bool,
    },
}

impl MessageKind {
    /// Returns the message's share of its channel's window.
    #[inline(always)]
    pub fn get_cost(self) -> u32 {
        if let Self::Update { cost, .. } = self { cost } else { 0 }
    }

    pub fn is_optional(self) -> bool {
        matches!(self, Self::Update { is_optional: true, .. })
    }

    /// Whether a subscriber would see a gap if this message followed a dropped update.
    pub fn reveals_state(self) -> bool {
        matches!(self, Self::Update { .. } | Self::Snapshot)
    }

    #[inline(always)]
    pub fn from_message(message: &ExecutorResponse<'_>) -> Self {
        match message {
            ExecutorResponse::Snapshot { .. } => Self::Snapshot,
            ExecutorResponse::Committed { .. } => Self::Watermark,
            ExecutorResponse::Standby { .. }
            | ExecutorResponse::SwitchPlanned { .. }
            | ExecutorResponse::Presence { .. } => Self::Notice,
            ExecutorResponse::Closed { reason, .. } => Self::Closed {
                is_departure: matches!(
                    **reason,
                    CloseReason::Error(Error::StaleDelegation(_) | Error::LeaseEnded(_))
                        | CloseReason::Switched { .. }
                ),
            },
            _ => Self::Answer,
        }
    }
}

/// How soon new output must be written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::engine) enum Priority {
    /// A client waits for it.
    Response,
    Notice,
    /// A `Committed`. With many connections, it preferably accompanies a response.
    Watermark,
    /// With many connections, it accompanies the next tick, or else the next heartbeat.
    BeforeTick,
    /// With many connections, it waits until the core has time, and the next tick may join it.
    Tick,
    /// It accompanies other output, or else is a `Tick` from this time on.
    Deadline(Time),
}

impl Priority {
    /// No audience may delay the acknowledgements of writers.
    #[inline(always)]
    pub fn demote_for_observer(self, is_observer: bool) -> Self {
        if is_observer && self == Self::Response { Self::Tick } else { self }
    }
}

impl From<MessageKind> for Priority {
    #[inline(always)]
    fn from(kind: MessageKind) -> Self {
        match kind {
            MessageKind::Update { priority, .. } => priority,
            MessageKind::Answer
            | MessageKind::Snapshot
            | MessageKind::Closed { is_departure: true } => Self::Response,
            MessageKind::Notice | MessageKind::Closed { .. } => Self::Notice,
            MessageKind::Watermark => Self::Watermark,
        }
    }
}
