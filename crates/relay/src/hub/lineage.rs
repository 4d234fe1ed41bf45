//! One lineage: the relay's handle on it, and its spectators from their admission to their end.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_client_core::{
    self as client, ConnectionState, Credential, Event, HandleId, HandleOptions, Reply,
    RequestOptions, Target,
};
use leasehold_protocol::wire::{ObserverStart, RelayResponse, append_value, encode_value};
use leasehold_protocol::{
    Answer, Continuation, DelegationInfo, DelegationNumber, Error, PrincipalId, PublicKeys, Query,
    Time, UpdatePosition,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Context;
use super::endings::Endings;
use super::mirror::Mirror;
use crate::{
    Audience, BROADCAST_TARGET_BYTES, Command, ObserverToken, SpectatorId, encode_refusal,
};

/// A notice of a commit waits this long for an update, to share its write.
const COMMIT_DELAY: Duration = Duration::from_millis(120);
/// The copy outlasts its last spectator by this time, so that one which reconnects can continue.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// After this time without a channel, the spectators try other relays, which may reach the executor.
const UPSTREAM_TIMEOUT: Duration = Duration::from_secs(15);

struct Spectator {
    /// `None` until its first token has been accepted.
    token: Option<Arc<ObserverToken>>,
    /// The token of its `Observe` or its renewal, and when that arrived.
    unchecked_token: Option<(Arc<ObserverToken>, Time)>,
    is_subscribed: bool,
    min_delegation: DelegationNumber,
    progress: Progress,
}

#[derive(Clone, Copy)]
enum Progress {
    New,
    At(UpdatePosition),
    /// It has been told how this delegation ended.
    After(DelegationNumber),
    Attached,
}

/// The responses for one audience that have not been broadcast.
#[derive(Default)]
struct Output {
    payload: Vec<u8>,
    due_time: Time,
    shards: FxHashSet<usize>,
}

struct Upstream {
    handle: HandleId,
    token: Arc<ObserverToken>,
    /// The executor has refused `token` as a renewal.
    is_token_refused: bool,
}

/// The last responses of a lineage that has its outcome.
struct Outcome {
    info: Option<Box<DelegationInfo>>,
    payload: Bytes,
}

pub(super) struct Lineage {
    origin: DelegationNumber,
    owner: Option<PrincipalId>,
    upstream: Option<Upstream>,
    mirror: Mirror,
    endings: Endings,
    outcome: Option<Outcome>,
    /// It is known to have no private record.
    pub is_public: bool,
    spectators: FxHashMap<SpectatorId, Spectator>,
    /// The spectators that are not attached, or have an unchecked token.
    waiting: FxHashSet<SpectatorId>,
    /// Indexed by `is_subscribed`.
    outputs: [Output; 2],
    /// The last ticks at which it had a spectator, and at which it was not reconnecting.
    use_time: Time,
    connection_time: Time,
    /// The relay cannot serve it. Its spectators get this error, and it is removed.
    pub failure: Option<Error>,
}

impl Lineage {
    pub fn new(context: &mut Context, origin: DelegationNumber) -> Self {
        context.start_query(origin, None, Query::DelegationByOrigin(origin), None);
        Self {
            origin,
            owner: None,
            upstream: None,
            mirror: Mirror::new(),
            endings: Endings::default(),
            outcome: None,
            is_public: false,
            spectators: FxHashMap::default(),
            waiting: FxHashSet::default(),
            outputs: Default::default(),
            use_time: context.now,
            connection_time: context.now,
            failure: None,
        }
    }

    pub fn add_spectator(
        &mut self,
        id: SpectatorId,
        unchecked_token: (Arc<ObserverToken>, Time),
        ObserverStart { position, min_delegation, is_subscribed }: ObserverStart,
    ) {
        let (unchecked_token, progress) =
            (Some(unchecked_token), position.map_or(Progress::New, Progress::At));
        let spectator =
            Spectator { token: None, unchecked_token, is_subscribed, min_delegation, progress };
        self.spectators.insert(id, spectator);
        self.waiting.insert(id);
    }

    pub fn remove_spectator(&mut self, id: SpectatorId) {
        self.spectators.remove(&id);
        self.waiting.remove(&id);
    }

    pub fn renew_token(
        &mut self,
        context: &mut Context,
        id: SpectatorId,
        token: Arc<ObserverToken>,
    ) {
        if token.origin != self.origin {
            let problem =
                format!("the token is for delegation {}, not {}", token.origin, self.origin);
            context
                .send_command(id, Command::AnswerRenewal(id, Some(Error::Unauthorized(problem))));
        } else if let Some(spectator) = self.spectators.get_mut(&id) {
            spectator.unchecked_token = Some((token, context.now));
            self.waiting.insert(id);
        }
    }

    pub fn answer_read(&mut self, context: &mut Context, id: SpectatorId) {
        self.flush_outputs(context, Time::MAX);
        context.send_command(id, Command::AnswerRead(id, self.mirror.encode_snapshot()));
    }

    /// `ending` names the delegation whose end was looked up. It is `None` for the owner's lookup.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        ending: Option<DelegationNumber>,
        reply: client::Result<Reply>,
    ) {
        match (ending, reply) {
            (Some(number), reply) => {
                if let Some(Upstream { token, .. }) = &self.upstream {
                    self.endings.handle_reply(context, token, number, reply);
                }
            }
            (None, Ok(Reply::Answer(_, Answer::Delegations(mut found)))) => {
                self.owner = found.pop().flatten().map(|info| info.owner);
                if self.owner.is_none() {
                    self.failure = Some(Error::NotFound(format!("delegation {}", self.origin)));
                }
            }
            (None, reply) => {
                self.fail(&reply.err().unwrap_or_else(client::Error::unexpected_response))
            }
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: &Event, next: Option<&Event>) {
        if self.failure.is_some() {
            return;
        }
        match (event, &self.upstream) {
            (Event::Closed(reason), _) => return self.handle_close(context, reason),
            (Event::Opened(_), Some(upstream)) => {
                self.is_public = context.core.get_privacy(upstream.handle).is_some_and(|privacy| {
                    privacy.private_prefixes.is_empty() && *privacy.public == PublicKeys::All
                });
            }
            _ => {}
        }
        let encoding = match self.mirror.apply_event(event, next) {
            Ok(encoding) => encoding,
            Err(error) => return self.fail(&error),
        };
        let is_commit = matches!(event, Event::Committed { .. });
        let due_time = if is_commit { context.now + COMMIT_DELAY } else { context.now };
        for output in &mut self.outputs[usize::from(matches!(event, Event::Update(_)))..] {
            output.due_time =
                if output.payload.is_empty() { due_time } else { due_time.min(output.due_time) };
            output.payload.extend_from_slice(&encoding);
        }
        if self.outputs[1].payload.len() > BROADCAST_TARGET_BYTES {
            self.flush_outputs(context, Time::MAX);
        }
    }

    fn handle_close(&mut self, context: &mut Context, reason: &client::Error) {
        let is_terminal = |info: &DelegationInfo| {
            info.end
                .as_ref()
                .is_some_and(|end| matches!(end.continuation, Continuation::Terminal(_)))
        };
        let (info, response) = match reason {
            client::Error::Ended(info) if is_terminal(info) => {
                let info = Box::new(DelegationInfo::clone(info));
                (Some(info.clone()), RelayResponse::Finished(info))
            }
            client::Error::Conflict(conflict) => {
                let client::Records { height, keys, records } = conflict.records.clone();
                let (delegation, changed_keys) =
                    (conflict.delegation, conflict.changed_keys.clone());
                (None, RelayResponse::Conflict { delegation, changed_keys, height, keys, records })
            }
            // This includes the end of the handle's token, which says nothing about the other tokens.
            _ => return self.fail(reason),
        };
        // A broadcast, because a spectator that its shard has interrupted must catch up first.
        let payload = encode_value(&response);
        self.outputs.iter_mut().for_each(|output| output.payload.extend_from_slice(&payload));
        self.flush_outputs(context, Time::MAX);
        self.outcome = Some(Outcome { info, payload: payload.into() });
    }

    fn fail(&mut self, cause: &client::Error) {
        let message = format!("the relay cannot follow delegation {}: {cause}", self.origin);
        self.failure = Some(Error::Unavailable(message));
    }

    pub fn handle_refused_renewal(&mut self) {
        self.upstream.iter_mut().for_each(|upstream| upstream.is_token_refused = true);
    }

    /// Closes the spectators whose tokens have ended.
    pub fn check_tokens(&mut self, context: &mut Context) {
        let Some(owner) = self.owner else { return };
        let (mut ended, mut longest_token) = (Vec::new(), None::<&Arc<ObserverToken>>);
        for (&id, spectator) in &self.spectators {
            let Some(token) = &spectator.token else { continue };
            if let Err(error) = context.rights.check_token(token, owner) {
                ended.push((id, error));
            } else if longest_token
                .is_none_or(|other| token.valid_until_height > other.valid_until_height)
            {
                longest_token = Some(token);
            }
        }
        if let Some(token) = longest_token.cloned() {
            self.offer_token(context, owner, token);
        }
        for (id, error) in ended {
            self.close_spectator(context, id, encode_refusal(error));
        }
    }

    /// Opens the relay's handle with the valid `token`, or renews its token if this one lasts longer.
    fn offer_token(
        &mut self,
        context: &mut Context,
        owner: PrincipalId,
        token: Arc<ObserverToken>,
    ) {
        let Some(upstream) = &mut self.upstream else {
            let options = HandleOptions {
                slot: None,
                is_subscribed: true,
                revokes_automatically: false,
                request: RequestOptions { timeout: UPSTREAM_TIMEOUT, ..Default::default() },
                ..Default::default()
            };
            let (target, credential) =
                (Target::Latest(self.origin), Credential::Token(token.encoding.clone()));
            let handle = context.core.open_handle(context.now, target, credential, options);
            context.origins.insert(handle, self.origin);
            self.upstream = Some(Upstream { handle, token, is_token_refused: false });
            return;
        };
        if token.valid_until_height > upstream.token.valid_until_height
            || upstream.is_token_refused
            || context.rights.check_token(&upstream.token, owner).is_err()
        {
            // It fails while a renewal is unanswered, and after the handle has closed.
            let result =
                context.core.renew_token(context.now, upstream.handle, token.encoding.clone());
            (upstream.token, upstream.is_token_refused) = (token, result.is_err());
        }
    }

    /// Broadcasts what is due, and advances the waiting spectators.
    pub fn advance(&mut self, context: &mut Context) {
        self.flush_outputs(context, context.now);
        let Some(owner) = self.owner else { return };
        for id in std::mem::take(&mut self.waiting) {
            let is_settled = self.check_new_token(context, id, owner) && self.catch_up(context, id);
            if !is_settled && self.spectators.contains_key(&id) {
                self.waiting.insert(id);
            }
        }
    }

    /// Returns whether the spectator has a valid token, and no unchecked one.
    fn check_new_token(
        &mut self,
        context: &mut Context,
        id: SpectatorId,
        owner: PrincipalId,
    ) -> bool {
        let Some(spectator) = self.spectators.get_mut(&id) else { return false };
        let Some((token, arrival_time)) = spectator.unchecked_token.clone() else { return true };
        let result = context.rights.check_token(&token, owner);
        // Its signer may be a key that was added after the last poll.
        if result.is_err() && !context.rights.is_confirmed_after(arrival_time) {
            return false;
        }
        spectator.unchecked_token = None;
        if spectator.token.is_some() {
            context.send_command(id, Command::AnswerRenewal(id, result.clone().err()));
        }
        match result {
            Ok(()) => {
                spectator.token = Some(token.clone());
                self.offer_token(context, owner, token);
            }
            Err(error) if spectator.token.is_none() => {
                self.close_spectator(context, id, encode_refusal(error));
                return false;
            }
            Err(_) => {}
        }
        true
    }

    /// Sends what leads from the spectator's position to the present. Returns false if it must wait.
    fn catch_up(&mut self, context: &mut Context, id: SpectatorId) -> bool {
        let spectator = self.spectators.get_mut(&id).expect("its token has just been checked");
        let live_position = self
            .mirror
            .get_live_position()
            .filter(|live| live.delegation >= spectator.min_delegation);
        if let Progress::At(position @ UpdatePosition { delegation, .. }) = spectator.progress
            && live_position.is_none_or(|live| live.delegation != delegation)
        {
            let Some(ending) = self.endings.find_ending(context, self.origin, delegation) else {
                return false;
            };
            let mut payload = Vec::new();
            let is_complete = spectator.is_subscribed
                && self.mirror.append_missed_updates(position, &mut payload);
            ending.append_responses(is_complete, &mut payload);
            if !ending.is_found() {
                self.close_spectator(context, id, payload.into());
                return true;
            }
            spectator.progress = Progress::After(delegation);
            context.send_command(id, Command::Send(id, payload.into()));
        }
        let Spectator { progress, is_subscribed, .. } = *spectator;
        if let Progress::Attached = progress {
            return true;
        }
        if let Some(Outcome { info, payload }) = &self.outcome {
            let mut output = Vec::new();
            if let (Progress::After(_), Some(info)) = (progress, info.clone()) {
                append_value(
                    &mut output,
                    &RelayResponse::Ended { info, has_dropped_updates: true },
                );
            }
            output.extend_from_slice(payload);
            self.close_spectator(context, id, output.into());
            return true;
        }
        let position = match (progress, live_position) {
            (Progress::New, Some(_)) => None,
            (Progress::After(ended), Some(live)) if ended < live.delegation => None,
            // The spectator may come from a relay that is ahead of this one.
            (Progress::At(position), Some(live))
                if position.sequence <= live.sequence
                    && position.addition_count <= live.addition_count =>
            {
                Some(position)
            }
            _ => return false,
        };
        spectator.progress = Progress::Attached;
        self.flush_outputs(context, Time::MAX);
        let mut start = self.mirror.encode_start();
        if let Some(position) = position.filter(|_| is_subscribed) {
            self.mirror.append_missed_updates(position, &mut start);
        }
        self.outputs[usize::from(is_subscribed)].shards.insert(id.shard);
        let audience = Audience { origin: self.origin, is_subscribed };
        let payloads = [start.into(), self.mirror.encode_opening()];
        context.send_command(id, Command::Attach { spectator: id, audience, payloads });
        true
    }

    fn flush_outputs(&mut self, context: &mut Context, due_time: Time) {
        for (output, is_subscribed) in self.outputs.iter_mut().zip([false, true]) {
            if !output.payload.is_empty() && output.due_time <= due_time {
                let payload = Bytes::from(std::mem::take(&mut output.payload));
                let audience = Audience { origin: self.origin, is_subscribed };
                for &shard in &output.shards {
                    context.commands[shard].push(Command::Broadcast(audience, payload.clone()));
                }
            }
        }
    }

    fn close_spectator(&mut self, context: &mut Context, id: SpectatorId, payload: Bytes) {
        self.remove_spectator(id);
        context.close_spectator(id, payload);
    }

    pub fn handle_tick(&mut self, now: Time) {
        if !self.spectators.is_empty() {
            self.use_time = now;
        }
        if self.mirror.connection_state != ConnectionState::Reconnecting
            || self.mirror.get_live_position().is_none()
        {
            self.connection_time = now;
        }
        if now - self.connection_time > UPSTREAM_TIMEOUT || now - self.use_time > IDLE_TIMEOUT {
            self.fail(&client::Error::Timeout("it has no channel to the executor".to_owned()));
        }
        let used_numbers: FxHashSet<_> = (self.waiting.iter())
            .filter_map(|id| match self.spectators[id].progress {
                Progress::At(position) => Some(position.delegation),
                _ => None,
            })
            .collect();
        self.endings.remove_unused(|number| used_numbers.contains(&number));
    }

    /// Ends its spectators with `error`, and releases its handle.
    pub fn release(self, context: &mut Context, error: Error) {
        let payload = encode_refusal(error);
        for id in self.spectators.into_keys() {
            context.close_spectator(id, payload.clone());
        }
        if let Some(Upstream { handle, .. }) = self.upstream {
            context.core.release_handle(handle);
            context.origins.remove(&handle);
        }
        context.queries.retain(|_, (origin, _)| *origin != self.origin);
    }
}
