//! Where a lineage's events come from, and the spectator's token with which the relay reads them.

use std::sync::Arc;
use std::time::Duration;

use leasehold_client_core::{Credential, HandleId, HandleOptions, RequestOptions, Source, Target};
use leasehold_protocol::{PrincipalId, Time};

use super::Context;
use super::recording::Follower;
use crate::ObserverToken;

/// A lineage that has no delegation to open keeps its spectators waiting this long.
const OPEN_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) enum Feed {
    Live(HandleId),
    Delayed(Box<Follower>),
}

pub(super) struct Upstream {
    pub feed: Feed,
    pub token: Arc<ObserverToken>,
    /// The executor has refused `token` as a renewal.
    is_token_refused: bool,
    /// No message that the executor sent before this time can still arrive.
    flush_time: Time,
    /// The start of the round trip whose answer advances `flush_time`.
    pending_flush_time: Option<Time>,
}

impl Upstream {
    pub fn open(context: &mut Context, token: Arc<ObserverToken>) -> Self {
        let origin = token.key.origin;
        let feed = if token.key.is_delayed() {
            Feed::Delayed(Box::new(Follower::new(origin)))
        } else {
            let options = HandleOptions {
                slot: None,
                is_subscribed: true,
                revokes_automatically: false,
                request: RequestOptions { timeout: OPEN_TIMEOUT, ..Default::default() },
                ..Default::default()
            };
            let (target, credential) =
                (Target::Latest(origin), Credential::Token(token.encoding.clone()));
            let handle = context.core.open_handle(context.now, target, credential, options);
            context.handles.insert(handle, token.key);
            Feed::Live(handle)
        };
        Self {
            feed,
            token,
            is_token_refused: false,
            flush_time: context.now,
            pending_flush_time: None,
        }
    }

    /// Returns whether every message from before `time` has arrived, and otherwise starts a round trip
    /// on the channel, which must be open. A renewal is the cheapest request that has an answer.
    pub fn poll_flush(&mut self, context: &mut Context, time: Time) -> bool {
        let Feed::Live(handle) = self.feed else { return true };
        if self.flush_time < time && self.pending_flush_time.is_none() {
            let result = context.core.renew_token(context.now, handle, self.token.encoding.clone());
            self.pending_flush_time = result.is_ok().then_some(context.now);
        }
        self.flush_time >= time
    }

    pub fn complete_renewal(&mut self, is_refused: bool) {
        self.is_token_refused |= is_refused;
        self.flush_time = self.pending_flush_time.take().unwrap_or(self.flush_time);
    }

    /// Takes the valid `token` if it lasts longer than the present one.
    pub fn offer_token(
        &mut self,
        context: &mut Context,
        owner: PrincipalId,
        token: Arc<ObserverToken>,
    ) {
        if token.valid_until_height > self.token.valid_until_height
            || self.is_token_refused
            || context.rights.check_token(&self.token, owner).is_err()
        {
            if let Feed::Live(handle) = self.feed {
                // It fails while a renewal is unanswered, and after the handle has closed.
                let result = context.core.renew_token(context.now, handle, token.encoding.clone());
                self.is_token_refused = result.is_err();
            }
            self.token = token;
        }
    }

    pub fn start_due_query(&mut self, context: &mut Context) {
        if let Feed::Delayed(follower) = &mut self.feed {
            follower.start_due_query(context, &self.token);
        }
    }

    /// Returns `None` if nothing can confirm the copy.
    pub fn find_source(&self, context: &Context) -> Option<Source> {
        match &self.feed {
            Feed::Live(handle) => Some(context.core.get_source(*handle)),
            Feed::Delayed(follower) => follower.find_source(context.now),
        }
    }

    pub fn release(self, context: &mut Context) {
        if let Feed::Live(handle) = self.feed {
            context.core.release_handle(handle);
            context.handles.remove(&handle);
        }
    }
}
