//! What every mechanism of the core shares: the time, the random numbers and the output queues.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{ChainId, Height, LeaseId, Time};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::network::Network;
use crate::owner_tokens::OwnerTokens;
use crate::{CallResult, Credential, Event, HandleId, Reply, Result};

/// The resolution of all timeouts. Normal progress never waits for a tick.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// The ID of health probes and leader discovery. No other request has it.
pub(crate) const PROBE_ID: RequestId = 0;

pub(crate) struct Environment {
    /// The time of the input that is being handled.
    pub now: Time,
    pub random: StdRng,
    pub network: Network,
    owner_tokens: OwnerTokens,
    /// The results of ledger requests, the core's own included.
    pub replies: VecDeque<(RequestId, Result<Reply>)>,
    pub events: Vec<(HandleId, Event)>,
    pub call_results: VecDeque<(HandleId, CallResult)>,
    /// The handles to advance before the current call returns.
    pub ready: Vec<HandleId>,
    last_request_id: RequestId,
}

impl Environment {
    pub fn new(chain_id: ChainId, seed: [u8; 32], now: Time) -> Self {
        Self {
            now,
            random: StdRng::from_seed(seed),
            network: Network::new(chain_id),
            owner_tokens: OwnerTokens::default(),
            replies: VecDeque::new(),
            events: Vec::new(),
            call_results: VecDeque::new(),
            ready: Vec::new(),
            last_request_id: PROBE_ID,
        }
    }

    /// Returns what `credential` presents to the executor with `lease`, or else to the ledger.
    pub fn get_token(
        &mut self,
        credential: &Credential,
        lease: Option<LeaseId>,
        height: Height,
    ) -> Bytes {
        match credential {
            Credential::Owner(key) => {
                self.owner_tokens.get_token(key, self.network.chain_id, lease, height)
            }
            Credential::Token(token) => token.clone(),
        }
    }

    pub fn allocate_request_id(&mut self) -> RequestId {
        self.last_request_id += 1;
        self.last_request_id
    }

    pub fn fail_request(&mut self, id: RequestId, error: impl Into<crate::Error>) {
        self.replies.push_back((id, Err(error.into())));
    }
}
