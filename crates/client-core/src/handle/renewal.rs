//! Replaces a handle's token. The handle keeps the previous one until an executor has accepted the
//! new one, so a bad token costs nothing.

use bytes::Bytes;
use leasehold_protocol::wire::{ExecutorRequest, RelayRequest};
use leasehold_protocol::{self as protocol, Token};

use super::Handle;
use crate::context::Context;
use crate::credential::Credential;
use crate::{CallResult, Error, Result};

/// No executor has accepted the handle's credential yet.
pub(super) struct Renewal {
    previous: Bytes,
    /// A call waits for the answer on the open channel.
    is_awaited: bool,
    /// The channel's `Open` has the new token.
    pub is_in_open: bool,
}

impl Handle {
    /// Reports one [`CallResult::TokenRenewed`], unless it fails.
    pub fn renew_token(&mut self, context: &mut Context, token: Bytes) -> Result<()> {
        self.check_admission()?;
        let Credential::Token(current) = &mut self.credential else {
            return Err(Error::invalid("an owner's handle has no token to renew"));
        };
        if self.renewal.as_ref().is_some_and(|renewal| renewal.is_awaited) {
            return Err(Error::invalid("the previous renewal has no answer yet"));
        }
        let access = Token::decode_unverified(current)?.access;
        access.check_renewal(&Token::decode_unverified(&token)?.access)?;
        let replaced = std::mem::replace(current, token);
        let previous = self.renewal.take().map_or(replaced, |renewal| renewal.previous);
        self.renewal = Some(Renewal { previous, is_awaited: true, is_in_open: false });
        match self.phase.has_open_channel() || self.phase.get_open_relay().is_some() {
            true => self.send_renewal(context),
            false => self.answer_renewal(context, Ok(())),
        }
        Ok(())
    }

    /// Follows `Opened`, since the token may have changed after the `Open` was sent.
    pub(super) fn send_renewal(&mut self, context: &mut Context) {
        self.renewal.take_if(|renewal| renewal.is_in_open);
        let (Some(renewal), Credential::Token(token)) = (&mut self.renewal, &self.credential)
        else {
            return;
        };
        if let Some(open) = self.phase.get_open_channel() {
            renewal.is_awaited = true;
            let (channel, token) = (open.address.channel, token.clone());
            open.send_request(context, &ExecutorRequest::RenewToken { channel, token });
        } else if let Some(connection) = self.phase.get_open_relay() {
            renewal.is_awaited = true;
            context.environment.network.send(connection, &RelayRequest::RenewToken(token.clone()));
        }
    }

    pub(super) fn complete_renewal(
        &mut self,
        context: &mut Context,
        error: Option<protocol::Error>,
    ) {
        let is_refused = error.is_some();
        self.answer_renewal(context, error.map_or(Ok(()), |error| Err(error.into())));
        if let Some(renewal) = self.renewal.take().filter(|_| is_refused) {
            self.credential = Credential::Token(renewal.previous);
        }
    }

    /// The executor has refused the token that opened the channel. Returns whether there is another.
    pub(super) fn switch_refused_token(&mut self) -> bool {
        let has_other_token = self.renewal.is_some();
        if let Some(renewal) = self.renewal.take_if(|renewal| renewal.is_in_open) {
            self.credential = Credential::Token(renewal.previous);
        }
        has_other_token
    }

    /// Returns a token from which the ledger has not withheld a checkpoint. During a renewal either
    /// may be the valid one.
    pub(super) fn find_fetch_token(&self) -> Option<&Bytes> {
        let Credential::Token(current) = &self.credential else { return None };
        let is_usable = |token: &&Bytes| !self.requests.redacted_tokens.contains(token);
        let previous = self.renewal.as_ref().map(|renewal| &renewal.previous);
        Some(current).filter(is_usable).or(previous.filter(is_usable))
    }

    /// Without a channel, a call succeeds: the next open uses its token.
    pub(super) fn answer_renewal(&mut self, context: &mut Context, result: Result<()>) {
        if self.renewal.as_mut().is_some_and(|renewal| std::mem::take(&mut renewal.is_awaited)) {
            self.outcomes.emit_result(&mut context.environment, CallResult::TokenRenewed(result));
        }
    }
}
