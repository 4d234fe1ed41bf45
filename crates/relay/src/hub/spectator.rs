//! What a lineage knows of one spectator.

use std::sync::Arc;

use leasehold_protocol::{DelegationNumber, Time, UpdatePosition};

use crate::ObserverToken;

pub(super) struct Spectator {
    /// `None` until its first token has been accepted.
    pub token: Option<Arc<ObserverToken>>,
    /// The token of its `Observe` or its renewal, and when that arrived.
    pub unchecked_token: Option<(Arc<ObserverToken>, Time)>,
    pub is_subscribed: bool,
    pub min_delegation: DelegationNumber,
    pub progress: Progress,
    /// Another relay may have given it the messages from before this time, which have no identity.
    pub min_message_time: Time,
    pub is_reading: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Progress {
    New,
    At(UpdatePosition),
    /// It has been told how this delegation ended.
    After(DelegationNumber),
    Attached,
}

impl Spectator {
    /// A follower of a recording learns of a successor only with its first entry, but a read that
    /// starts later names it at once. Returns whether this spectator has such a name for `live`.
    pub fn rewind_to_predecessor(&mut self, live: UpdatePosition) -> bool {
        let has_same_state = match self.progress {
            Progress::At(position) => {
                UpdatePosition { delegation: live.delegation, ..position } == live
            }
            // A probe for the return to this relay has no position.
            progress => matches!(progress, Progress::New),
        };
        let is_rewound = has_same_state && self.min_delegation > live.delegation;
        if is_rewound {
            self.min_delegation = live.delegation;
            if let Progress::At(position) = &mut self.progress {
                *position = live;
            }
        }
        is_rewound
    }
}
