//! What the validity of tokens depends on: the height and the principals' keys.
//!
//! One linearizable query per block reads both, however many spectators there are.

use std::time::Duration;

use leasehold_client_core::{Core, Reply, RequestOptions, Result};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{Answer, Error, Height, PrincipalId, PublicKey, Query, Time};
use rustc_hash::FxHashMap;

use crate::ObserverToken;

pub(super) const QUERY_OPTIONS: RequestOptions =
    RequestOptions { timeout: Duration::from_secs(3), retries_overloaded: true };

#[derive(Default)]
pub(super) struct Rights {
    /// `None` until the chain's parameters are known.
    lease_ttl: Option<Duration>,
    pub height: Height,
    principals: FxHashMap<PublicKey, PrincipalId>,
    /// One TTL after the start of the first poll that showed `height`.
    current_until: Time,
    pending_poll: Option<RequestId>,
    /// When the last poll started, and the last one that was answered.
    poll_time: Time,
    pub answered_poll_time: Time,
}

impl Rights {
    pub fn is_current(&self, now: Time) -> bool {
        now < self.current_until
    }

    /// Whether the keys include every change that had committed at `time`.
    pub fn is_confirmed_after(&self, time: Time) -> bool {
        self.answered_poll_time > time
    }

    pub fn start_due_poll(&mut self, now: Time, core: &mut Core) {
        if self.pending_poll.is_none() && now >= self.poll_time + BLOCK_TIME {
            let query = self.lease_ttl.map_or(Query::Parameters, |_| Query::Principals(None));
            let request = core.start_query(now, query, None, Default::default(), QUERY_OPTIONS);
            (self.pending_poll, self.poll_time) = (Some(request), now);
        }
    }

    pub fn is_pending(&self, request: RequestId) -> bool {
        self.pending_poll == Some(request)
    }

    pub fn complete_poll(&mut self, reply: Result<Reply>) {
        self.pending_poll = None;
        match (reply, self.lease_ttl) {
            (Ok(Reply::Answer(_, Answer::Parameters(parameters))), _) => {
                self.lease_ttl = Some(BLOCK_TIME * parameters.lease_ttl_blocks as u32);
                self.poll_time = Time::ZERO;
            }
            (Ok(Reply::Answer(height, Answer::Principals(principals))), Some(lease_ttl)) => {
                if height > self.height {
                    (self.height, self.current_until) = (height, self.poll_time + lease_ttl);
                }
                self.answered_poll_time = self.poll_time;
                self.principals.clear();
                for info in principals {
                    self.principals.extend(info.principal.keys.iter().map(|&key| (key, info.id)));
                }
            }
            (reply, _) => tracing::debug!(error = ?reply.err(), "cannot read the principals"),
        }
    }

    pub fn check_token(&self, token: &ObserverToken, owner: PrincipalId) -> Result<(), Error> {
        let ObserverToken { signer, valid_until_height, .. } = token;
        let problem = if self.principals.get(signer) != Some(&owner) {
            format!("the token's signer {signer} is not a key of the owner")
        } else if *valid_until_height < self.height {
            format!("the token expired at height {valid_until_height}")
        } else {
            return Ok(());
        };
        Err(Error::Unauthorized(problem))
    }
}
