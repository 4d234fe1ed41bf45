//! One lineage: the relay's handle on it, and its spectators from their admission to their end.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_client_core::{self as client, Event, Reply, Source};
use leasehold_protocol::limits::ASSURED_MESSAGE_BYTES_PER_S;
use leasehold_protocol::wire::{ObserverStart, RelayResponse, encode_value, get_update_cost};
use leasehold_protocol::{
    Answer, Continuation, DelegationInfo, Error, PrincipalId, Query, SlotIndex, Time,
    UpdatePosition,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::endings::Endings;
use super::freshness::Freshness;
use super::mirror::Mirror;
use super::outcome::{Outcome, encode_conflict};
use super::spectator::{Progress, Spectator};
use super::upstream::{Feed, Upstream};
use super::{Context, Purpose};
use crate::{
    Audience, BROADCAST_TARGET_BYTES, Command, LineageKey, ObserverToken, SpectatorId,
    encode_refusal,
};

/// A notice of a commit waits this long for an update, to share its write.
const COMMIT_DELAY: Duration = Duration::from_millis(120);
/// The copy outlasts its last spectator by this time, so that one which reconnects can continue.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A slot's assured messages may exceed their rate by this much of it, as on an executor.
const MESSAGE_BURST: Duration = Duration::from_secs(2);

/// The responses for one audience that have not been broadcast.
#[derive(Default)]
struct Output {
    payload: Vec<u8>,
    due_time: Time,
    shards: FxHashSet<usize>,
}

pub(super) struct Lineage {
    key: LineageKey,
    owner: Option<PrincipalId>,
    upstream: Option<Upstream>,
    mirror: Mirror,
    endings: Endings,
    outcome: Option<Outcome>,
    freshness: Freshness,
    spectators: FxHashMap<SpectatorId, Spectator>,
    /// The spectators that are not attached, or have an unchecked token or a read.
    waiting: FxHashSet<SpectatorId>,
    /// Indexed by `is_subscribed`.
    outputs: [Output; 2],
    /// The time at which each slot's token bucket for assured messages is full again.
    message_buckets: FxHashMap<SlotIndex, Time>,
    /// The last time at which it had a spectator, if only to refuse it.
    use_time: Time,
    /// The relay cannot serve it. Its spectators get this error, and it is removed.
    pub failure: Option<Error>,
}

impl Lineage {
    pub fn new(context: &mut Context, key: LineageKey) -> Self {
        context.start_query(key, Purpose::Owner, Query::DelegationByOrigin(key.origin), None);
        Self {
            key,
            owner: None,
            upstream: None,
            mirror: Mirror::new(),
            endings: Endings::default(),
            outcome: None,
            freshness: Freshness::new(context, Some(Source::Ledger)),
            spectators: FxHashMap::default(),
            waiting: FxHashSet::default(),
            outputs: Default::default(),
            message_buckets: FxHashMap::default(),
            use_time: context.now,
            failure: None,
        }
    }

    pub fn add_spectator(
        &mut self,
        id: SpectatorId,
        unchecked_token: (Arc<ObserverToken>, Time),
        ObserverStart { position, min_delegation, is_subscribed }: ObserverStart,
        is_from_other_relay: bool,
    ) {
        self.use_time = unchecked_token.1;
        let min_message_time = if is_from_other_relay { self.use_time } else { Time::ZERO };
        let (unchecked_token, progress) =
            (Some(unchecked_token), position.map_or(Progress::New, Progress::At));
        let spectator = Spectator {
            token: None,
            unchecked_token,
            is_subscribed,
            min_delegation,
            progress,
            min_message_time,
            is_reading: false,
        };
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
        if token.key != self.key {
            let problem = "the token has another delegation or delay than the handle's".to_owned();
            context
                .send_command(id, Command::AnswerRenewal(id, Some(Error::Unauthorized(problem))));
        } else if let Some(spectator) = self.spectators.get_mut(&id) {
            spectator.unchecked_token = Some((token, context.now));
            self.waiting.insert(id);
        }
    }

    pub fn start_read(&mut self, id: SpectatorId) {
        if let Some(spectator) = self.spectators.get_mut(&id) {
            spectator.is_reading = true;
            self.waiting.insert(id);
        }
    }

    /// Returns whether the spectator has no unanswered read.
    fn answer_read(&mut self, context: &mut Context, id: SpectatorId) -> bool {
        let has_current_copy = self.get_current_position().is_some();
        let Some(spectator) = self.spectators.get_mut(&id).filter(|spectator| spectator.is_reading)
        else {
            return true;
        };
        if has_current_copy {
            spectator.is_reading = false;
            self.flush_outputs(context, Time::MAX);
            context.send_command(id, Command::AnswerRead(id, self.mirror.encode_snapshot()));
        }
        has_current_copy
    }

    /// Returns `None` unless an open channel keeps the copy current.
    fn get_current_position(&self) -> Option<UpdatePosition> {
        self.mirror.get_live_position().filter(|_| self.freshness.source == Some(Source::Channel))
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        purpose: Purpose,
        reply: client::Result<Reply>,
    ) {
        let result = match (purpose, reply, &mut self.upstream, &mut self.outcome) {
            (
                Purpose::Recording,
                reply,
                Some(Upstream { feed: Feed::Delayed(follower), .. }),
                _,
            ) => {
                match follower.handle_reply(context.now, self.mirror.get_state(), reply) {
                    Ok(events) => {
                        for (index, event) in events.iter().enumerate() {
                            self.handle_event(context, event, events.get(index + 1));
                        }
                    }
                    Err(error) => self.failure = Some(error),
                }
                return;
            }
            (Purpose::Ending(number), reply, Some(Upstream { token, .. }), _) => {
                return self.endings.handle_reply(context, token, number, reply);
            }
            (Purpose::Resumable, reply, ..) => {
                return self.endings.handle_resumable_reply(context.now, reply);
            }
            (Purpose::Conflict, Ok(reply), Some(Upstream { token, .. }), Some(outcome)) => {
                outcome.handle_reply(context, token, reply)
            }
            (Purpose::Owner, Ok(Reply::Answer(_, Answer::Delegations(mut found))), ..) => {
                self.owner = found.pop().flatten().map(|info| info.owner);
                if self.owner.is_none() {
                    self.failure = Some(Error::NotFound(format!("delegation {}", self.key.origin)));
                }
                return;
            }
            (_, reply, ..) => reply.and(Err(client::Error::unexpected_response())),
        };
        if let Err(error) = result {
            self.fail(&error);
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: &Event, next: Option<&Event>) {
        if self.failure.is_some() {
            return;
        }
        if let Event::Closed(reason) = event {
            return self.handle_close(context, reason);
        }
        let encoding = match self.mirror.apply_event(event, next) {
            Ok(encoding) => encoding,
            Err(error) => return self.fail(&error),
        };
        if let Event::Message { writer: Some(slot), payload } = event
            && !self.assure_message(context.now, *slot, payload)
        {
            self.flush_outputs(context, Time::MAX);
            let payload = Bytes::from(encoding);
            for (output, is_subscribed) in self.outputs.iter().zip([false, true]) {
                let command = Command::BroadcastOptional(
                    Audience { key: self.key, is_subscribed },
                    payload.clone(),
                );
                output
                    .shards
                    .iter()
                    .for_each(|&shard| context.commands[shard].push(command.clone()));
            }
            return;
        }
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

    /// Returns whether the message is within its slot's `ASSURED_MESSAGE_BYTES_PER_S`.
    fn assure_message(&mut self, now: Time, slot: SlotIndex, payload: &[u8]) -> bool {
        let full_time = self.message_buckets.entry(slot).or_default();
        let is_assured = *full_time <= now + MESSAGE_BURST;
        if is_assured {
            let duration = Duration::from_secs(get_update_cost(payload).into());
            *full_time = now.max(*full_time) + duration / ASSURED_MESSAGE_BYTES_PER_S;
        }
        is_assured
    }

    fn handle_close(&mut self, context: &mut Context, reason: &client::Error) {
        let is_terminal = |info: &DelegationInfo| {
            info.end
                .as_ref()
                .is_some_and(|end| matches!(end.continuation, Continuation::Terminal(_)))
        };
        let payload = match reason {
            client::Error::Ended(info) if is_terminal(info) => {
                self.outcome.insert(Outcome::new(info.clone())).encode_finish()
            }
            // The handle has no outcome to show, so later spectators get a new one.
            client::Error::Conflict(conflict) => {
                self.fail(reason);
                encode_conflict(conflict)
            }
            // This includes the end of the handle's token, which says nothing about the other tokens.
            _ => return self.fail(reason),
        };
        // A broadcast, because a spectator that its shard has interrupted must catch up first.
        self.outputs.iter_mut().for_each(|output| output.payload.extend_from_slice(&payload));
        self.flush_outputs(context, Time::MAX);
    }

    fn fail(&mut self, cause: &client::Error) {
        let message = format!("the relay cannot follow delegation {}: {cause}", self.key.origin);
        self.failure = Some(Error::Unavailable(message));
    }

    pub fn complete_renewal(&mut self, is_refused: bool) {
        self.upstream.iter_mut().for_each(|upstream| upstream.complete_renewal(is_refused));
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

    fn offer_token(
        &mut self,
        context: &mut Context,
        owner: PrincipalId,
        token: Arc<ObserverToken>,
    ) {
        match &mut self.upstream {
            Some(upstream) => upstream.offer_token(context, owner, token),
            None => self.upstream = Some(Upstream::open(context, token)),
        }
    }

    /// Broadcasts what is due, and advances the waiting spectators.
    pub fn advance(&mut self, context: &mut Context) {
        self.flush_outputs(context, context.now);
        let upstream = self.upstream.as_ref();
        let source =
            upstream.map_or(Some(Source::Ledger), |upstream| upstream.find_source(context));
        let is_fresh = self.freshness.confirm_source(context, source);
        if let Some(owner) = self.owner {
            for id in std::mem::take(&mut self.waiting) {
                let is_settled = self.check_new_token(context, id, owner)
                    && self.catch_up(context, id)
                    && self.answer_read(context, id);
                if !is_settled && self.spectators.contains_key(&id) {
                    self.waiting.insert(id);
                }
            }
        }
        self.upstream.iter_mut().for_each(|upstream| upstream.start_due_query(context));
        // The upstream keeps trying, so the spectators can return if no other relay serves them.
        if !is_fresh && !self.spectators.is_empty() {
            let peer = match source {
                Some(Source::Ledger) => "the ledger",
                Some(_) => "the executor",
                None => "an archive",
            };
            let message =
                format!("the relay cannot reach {peer} for delegation {}", self.key.origin);
            self.close_spectators(context, Error::Unavailable(message));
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
        let current_position = self.get_current_position();
        let spectator = self.spectators.get_mut(&id).expect("its token has just been checked");
        let has_successor = self.key.is_delayed()
            && current_position.is_some_and(|live| spectator.rewind_to_predecessor(live));
        let live_position =
            current_position.filter(|live| live.delegation >= spectator.min_delegation);
        if let Progress::At(position @ UpdatePosition { delegation, .. }) = spectator.progress
            && (self.mirror.get_live_position()).is_none_or(|live| {
                live.delegation != delegation || delegation < spectator.min_delegation
            })
        {
            let mut payload = Vec::new();
            let append_updates = |payload: &mut Vec<u8>| {
                spectator.is_subscribed && self.mirror.append_missed_updates(position, payload)
            };
            if self.key.is_delayed() {
                // A recording has only the lineage's end, and the ledger's later ones must not show.
                if let Some(outcome) = &self.outcome {
                    outcome.append_end(!append_updates(&mut payload), &mut payload);
                } else if live_position.is_none_or(|live| live.delegation < delegation) {
                    return false;
                }
            } else {
                let Some(ending) = self.endings.find_ending(context, self.key, delegation) else {
                    return false;
                };
                ending.append_responses(append_updates(&mut payload), &mut payload);
                if !ending.is_found() {
                    self.close_spectator(context, id, payload.into());
                    return true;
                }
            }
            spectator.progress = Progress::After(delegation);
            context.send_command(id, Command::Send(id, payload.into()));
        }
        // A successor may have ended too, and then nothing opens until a resume.
        if let Progress::After(ended) = spectator.progress
            && live_position.is_none()
            && self.outcome.is_none()
            && !self.key.is_delayed()
            && let Some(info) = self.endings.find_resumable(context, self.key)
            && info.assignment.number > ended
        {
            let (info, has_dropped_updates) = (Box::new(info.clone()), spectator.is_subscribed);
            spectator.progress = Progress::After(info.assignment.number);
            let payload = encode_value(&RelayResponse::Ended { info, has_dropped_updates });
            context.send_command(id, Command::Send(id, payload.into()));
        }
        let Spectator { progress, is_subscribed, .. } = *spectator;
        if let Progress::Attached = progress {
            return true;
        }
        if let (Some(outcome), Some(upstream)) = (&mut self.outcome, &self.upstream) {
            let mut output = Vec::new();
            if let Progress::New = progress {
                output = outcome.encode_finish();
            } else {
                let Some(response) = outcome.find_last_response(context, &upstream.token) else {
                    return false;
                };
                outcome.append_end(true, &mut output);
                output.extend(response);
            }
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
        let upstream = self.upstream.as_mut().expect("a live copy has an upstream");
        if !upstream.poll_flush(context, spectator.min_message_time) {
            return false;
        }
        spectator.progress = Progress::Attached;
        self.flush_outputs(context, Time::MAX);
        let mut start = self.mirror.encode_start(!has_successor);
        if let Some(position) = position.filter(|_| is_subscribed) {
            self.mirror.append_missed_updates(position, &mut start);
        }
        self.outputs[usize::from(is_subscribed)].shards.insert(id.shard);
        let audience = Audience { key: self.key, is_subscribed };
        let payloads = [start.into(), self.mirror.encode_opening()];
        context.send_command(id, Command::Attach { spectator: id, audience, payloads });
        true
    }

    fn flush_outputs(&mut self, context: &mut Context, due_time: Time) {
        for (output, is_subscribed) in self.outputs.iter_mut().zip([false, true]) {
            if !output.payload.is_empty() && output.due_time <= due_time {
                let payload = Bytes::from(std::mem::take(&mut output.payload));
                let audience = Audience { key: self.key, is_subscribed };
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
        if now - self.use_time > IDLE_TIMEOUT {
            self.fail(&client::Error::Timeout("it has no spectator".to_owned()));
        }
        let used_numbers: FxHashSet<_> = (self.waiting.iter())
            .filter_map(|id| match self.spectators[id].progress {
                Progress::At(position) => Some(position.delegation),
                _ => None,
            })
            .collect();
        self.endings.remove_unused(|number| used_numbers.contains(&number));
    }

    fn close_spectators(&mut self, context: &mut Context, error: Error) {
        let payload = encode_refusal(error);
        self.waiting.clear();
        for (id, _) in self.spectators.drain() {
            context.close_spectator(id, payload.clone());
        }
    }

    /// Ends its spectators with `error`, and releases its handle.
    pub fn release(mut self, context: &mut Context, error: Error) {
        self.close_spectators(context, error);
        self.upstream.into_iter().for_each(|upstream| upstream.release(context));
        context.queries.retain(|_, (key, _)| *key != self.key);
    }
}
