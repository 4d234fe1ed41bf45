//! A handle that observes through a relay. It turns the relay's responses into the events that a
//! handle on the executor reports, and sends nothing to the ledger or to an executor.

use std::sync::Arc;
use std::time::Duration;

use leasehold_protocol::wire::{ObserverStart, RelayRequest, RelayResponse, Snapshot, Watermark};
use leasehold_protocol::{
    self as protocol, Access, DelegationInfo, DelegationNumber, Height, Sequence, Time, Token,
    UpdatePosition,
};
use rand::Rng;

use super::{Handle, Phase, Startup};
use crate::backoff::{Backoff, Schedule};
use crate::context::Context;
use crate::credential::Credential;
use crate::relays::{RelaySource, Relays};
use crate::{Conflict, ConnectionId, ConnectionState, Error, Event, Records, State};

/// The delay after every relay has failed in turn.
const RETRY_SCHEDULE: Schedule =
    Schedule { initial: Duration::from_millis(100), max: Duration::from_secs(1) };
/// The delay before each probe of the home relay, while the handle uses another.
const PROBE_SCHEDULE: Schedule =
    Schedule { initial: Duration::from_secs(4), max: Duration::from_secs(20) };
/// The home relay has updates from its probe on. By this time the handle's position is among them.
const RETURN_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct RelayLink {
    pub connection: Option<ConnectionId>,
    /// The relay has answered the last `Observe` with `Opened`.
    is_open: bool,
    /// Both wrap around. The home relay is random, and the handle returns to it, which spreads the
    /// spectators also after a restart.
    index: usize,
    home_index: usize,
    /// A second connection, which shows whether the home relay serves the lineage.
    probe: Option<ConnectionId>,
    probe_backoff: Backoff,
    return_time: Option<Time>,
    /// The failed connections since the last `Opened`.
    failure_count: usize,
    backoff: Backoff,
    pub last_failure: Option<String>,
    /// That of the last `Opened`.
    opened_position: Option<UpdatePosition>,
    /// The last delegations whose end and whose rollback were reported.
    ended: Option<DelegationNumber>,
    rolled_back: Option<DelegationNumber>,
    /// The position after which an end has reported dropped updates.
    gap_position: Option<UpdatePosition>,
    pub standby: Option<String>,
    /// While the ledger has to say whether there are relays: the number of its earlier denials.
    discovery: Option<u32>,
}

impl RelayLink {
    /// Returns `None` unless `credential` is an observer's token, and the client has relays.
    pub fn for_credential(context: &mut Context, credential: &Credential) -> Option<Box<Self>> {
        let Credential::Token(encoding) = credential else { return None };
        let is_observer = |token: Token| {
            matches!(token.access, Access::Observer { .. } | Access::DelayedObserver { .. })
        };
        let Relays { source, empty_answer_count, .. } = context.relays;
        let discovery = (source == RelaySource::Unknown).then_some(empty_answer_count);
        ((discovery.is_some() || !context.relays.addresses.is_empty())
            && Token::decode_unverified(encoding).is_ok_and(is_observer))
        .then(|| {
            let index = context.environment.random.random::<u16>().into();
            Box::new(Self { index, home_index: index, discovery, ..Self::default() })
        })
    }

    fn end_probe(&mut self, context: &mut Context) {
        if let Some(probe) = self.probe.take() {
            context.relays.disconnect(&mut context.environment.network, probe);
            self.probe_backoff.start_delay(&mut context.environment, PROBE_SCHEDULE, 0);
        }
    }
}

impl Credential {
    pub(super) fn get_delay(&self) -> Duration {
        let Self::Token(encoding) = self else { return Duration::ZERO };
        Token::decode_unverified(encoding).map_or(Duration::ZERO, |token| token.access.get_delay())
    }
}

impl Phase {
    pub(super) fn get_open_relay(&self) -> Option<ConnectionId> {
        let Self::Relayed(link) = self else { return None };
        link.connection.filter(|_| link.is_open)
    }
}

impl Handle {
    /// Returns whether the handle needs this call again on the next tick.
    pub(super) fn advance_relayed(&mut self, context: &mut Context) -> bool {
        let Phase::Relayed(link) = &mut self.phase else { return false };
        let now = context.environment.now;
        let is_away = !(link.index.abs_diff(link.home_index))
            .is_multiple_of(context.relays.addresses.len().max(1));
        let needs_tick = !link.is_open || is_away;
        let handle = self.outcomes.handle;
        if self.admission.get_close_reason().is_some() {
            self.advance_closing(context);
        } else if let Some(empty_answer_count) = link.discovery
            && context.relays.source == RelaySource::Unknown
        {
            if context.relays.empty_answer_count == empty_answer_count {
                context.ledger.request_addresses(&mut context.environment, true);
            } else {
                self.start_locating(self.outcomes.delegation, false);
                context.environment.ready.push(handle);
            }
        } else if link.connection.is_none() && link.backoff.is_due(now) {
            let Context { relays, environment, ledger, .. } = context;
            if relays.source != RelaySource::Application {
                link.discovery = None;
                ledger.request_addresses(environment, false);
            }
            let round = link.failure_count / relays.addresses.len();
            link.connection = Some(relays.connect_handle(environment, handle, (link.index, round)));
            self.send_observe(context);
        } else if link.return_time.is_some_and(|time| now >= time) {
            link.index = link.home_index;
            self.leave_relay(context);
            context.environment.ready.push(handle);
        } else if link.is_open
            && is_away
            && link.probe.is_none()
            && link.probe_backoff.is_due(now)
            && let Credential::Token(token) = &self.credential
        {
            let Context { relays, environment, .. } = context;
            let probe = relays.connect_handle(environment, handle, (link.home_index, 0));
            let min_delegation = self.outcomes.delegation;
            let start = ObserverStart { position: None, min_delegation, is_subscribed: false };
            environment.network.send(probe, &RelayRequest::Observe { token: token.clone(), start });
            link.probe = Some(probe);
        }
        needs_tick
    }

    fn send_observe(&mut self, context: &mut Context) {
        let (Phase::Relayed(link), Credential::Token(token)) = (&mut self.phase, &self.credential)
        else {
            return;
        };
        let Some(connection) = link.connection else { return };
        link.is_open = false;
        self.renewal.iter_mut().for_each(|renewal| renewal.is_in_open = true);
        let successor = DelegationNumber(link.ended.map_or(0, |number| number.0 + 1));
        let start = ObserverStart {
            min_delegation: successor.max(self.outcomes.delegation),
            position: self.outcomes.subscriber.or(link.opened_position),
            is_subscribed: self.options.is_subscribed,
        };
        context
            .environment
            .network
            .send(connection, &RelayRequest::Observe { token: token.clone(), start });
    }

    pub(super) fn leave_relay(&mut self, context: &mut Context) {
        let Phase::Relayed(link) = &mut self.phase else { return };
        (link.is_open, link.return_time) = (false, None);
        link.end_probe(context);
        if let Some(connection) = link.connection.take() {
            context.relays.disconnect(&mut context.environment.network, connection);
        }
        self.answer_renewal(context, Ok(()));
    }

    pub fn handle_relay_failure(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        reason: String,
    ) {
        match &mut self.phase {
            Phase::Relayed(link) if link.probe == Some(connection) => link.end_probe(context),
            _ => self.fail_relay(context, reason),
        }
    }

    /// Takes another relay.
    fn fail_relay(&mut self, context: &mut Context, reason: String) {
        self.leave_relay(context);
        let Phase::Relayed(link) = &mut self.phase else { return };
        link.last_failure = Some(reason);
        link.index += 1;
        // A failed relay's spectators spread over all others.
        if link.failure_count == 0 {
            let other_count = context.relays.addresses.len().max(2) - 1;
            link.index += usize::from(context.environment.random.random::<u16>()) % other_count;
        }
        link.failure_count += 1;
        if link.failure_count.is_multiple_of(context.relays.addresses.len()) {
            link.backoff.start_delay(&mut context.environment, RETRY_SCHEDULE, 0);
        }
        self.set_relayed_state(context, ConnectionState::Reconnecting);
        context.environment.ready.push(self.outcomes.handle);
    }

    pub fn handle_relay_response(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        response: RelayResponse<'_>,
    ) {
        let Phase::Relayed(link) = &mut self.phase else { return };
        // After a refusal, the relay closes the probe.
        if link.probe == Some(connection) {
            if let RelayResponse::Opened { .. } = response {
                link.return_time = Some(context.environment.now + RETURN_DELAY);
                link.end_probe(context);
            }
            return;
        }
        let (environment, outcomes) = (&mut context.environment, &mut self.outcomes);
        match response {
            // Another relay's tail may have updates of a delegation that has been rolled back.
            RelayResponse::Update(update)
                if outcomes.subscriber.map(|position| position.delegation) > link.ended =>
            {
                self.report_failover(environment);
                self.report_update(environment, &update);
            }
            RelayResponse::Committed { sequence, height } => {
                self.report_relayed_commit(context, sequence, height);
            }
            RelayResponse::Message { writer, payload } => {
                let payload = bytes::Bytes::copy_from_slice(payload);
                outcomes.emit_event(environment, Event::Message { writer, payload });
            }
            RelayResponse::Started { assignment, executor } => {
                outcomes.delegation = assignment.number;
                self.report_start(context, assignment, executor);
            }
            RelayResponse::Opened { snapshot, is_committed } => {
                self.handle_relayed_open(context, *snapshot, is_committed);
            }
            RelayResponse::Snapshot { snapshot, is_committed } if link.is_open => {
                let state = State { is_committed, ..self.accept_snapshot(*snapshot) };
                self.answer_relayed_reads(context, &Arc::new(state));
            }
            RelayResponse::Condition { state, standby } => {
                if link.standby != standby {
                    link.standby.clone_from(&standby);
                    outcomes.emit_event(environment, Event::Standby(standby));
                }
                self.set_relayed_state(context, state);
            }
            RelayResponse::Ended { info, has_dropped_updates } => {
                self.handle_relayed_end(context, *info, has_dropped_updates);
            }
            RelayResponse::RolledBack { delegation, snapshot }
                if Some(delegation) > link.rolled_back =>
            {
                link.rolled_back = Some(delegation);
                outcomes.last_ended = delegation;
                let state = State::from_snapshot(delegation, *snapshot, true);
                outcomes.report_rollback(environment, state);
            }
            RelayResponse::Interrupted => {
                self.answer_renewal(context, Ok(()));
                self.send_observe(context);
            }
            RelayResponse::TokenRenewed(error) if link.is_open => {
                self.complete_renewal(context, error.map(|error| *error));
            }
            RelayResponse::Refused(error) => self.handle_relay_refusal(context, *error),
            RelayResponse::Finished(info) => self.close(context, Error::Ended(Arc::new(*info))),
            RelayResponse::Conflict { delegation, changed_keys, height, keys, records } => {
                let records = Records { height, keys, records };
                let conflict = Conflict { delegation, changed_keys, records };
                self.close(context, Error::Conflict(Arc::new(conflict)));
            }
            RelayResponse::CheckpointExpired { delegation, sequence }
                if Some(delegation) > link.rolled_back =>
            {
                self.close(context, Error::CheckpointExpired { delegation, sequence });
            }
            _ => {}
        }
    }

    fn handle_relayed_open(
        &mut self,
        context: &mut Context,
        snapshot: Snapshot,
        is_committed: bool,
    ) {
        let state = Arc::new(State { is_committed, ..self.accept_snapshot(snapshot) });
        let Phase::Relayed(link) = &mut self.phase else { return };
        let was_open = std::mem::replace(&mut link.is_open, true);
        if std::mem::take(&mut link.failure_count) > 0 {
            link.probe_backoff = Backoff::default();
            link.probe_backoff.start_delay(&mut context.environment, PROBE_SCHEDULE, 0);
        }
        (link.backoff, link.opened_position) = (Backoff::default(), Some(state.get_position()));
        // Sets the starting point of the commits, unless the relay has named one.
        self.report_relayed_commit(context, Sequence::ZERO, Height(0));
        if !was_open {
            self.send_renewal(context);
        }
        let environment = &mut context.environment;
        self.report_failover(environment);
        self.outcomes.report_skipped_updates(environment, &state);
        self.outcomes.subscriber = self.options.is_subscribed.then(|| state.get_position());
        self.outcomes.emit_event(environment, Event::Opened(state.clone()));
        self.answer_relayed_reads(context, &state);
    }

    fn handle_relayed_end(
        &mut self,
        context: &mut Context,
        info: DelegationInfo,
        has_dropped_updates: bool,
    ) {
        let Phase::Relayed(link) = &mut self.phase else { return };
        let (number, position) = (info.assignment.number, self.outcomes.subscriber);
        let is_new = Some(number) > link.ended;
        // The connection that brought the end may have broken before the state that followed it.
        let is_behind =
            position.is_some_and(|position| position.sequence < info.committed_sequence);
        let has_gap = has_dropped_updates && (is_new || is_behind) && link.gap_position != position;
        link.ended = link.ended.max(Some(number));
        if has_gap {
            link.gap_position = position;
        }
        if is_new {
            if number >= self.outcomes.delegation {
                self.outcomes.delegation = number;
                self.report_start(context, info.assignment, info.executor.clone());
                self.report_relayed_commit(context, info.committed_sequence, info.committed_height);
            }
            self.outcomes.emit_event(&mut context.environment, Event::Ended(Arc::new(info)));
        }
        if has_gap {
            self.outcomes.emit_event(&mut context.environment, Event::UpdatesDropped);
        }
    }

    fn handle_relay_refusal(&mut self, context: &mut Context, error: protocol::Error) {
        use protocol::Error::*;
        match error {
            Unavailable(_) | Overloaded { .. } => {}
            Unauthorized(_) | Malformed(_) if self.switch_refused_token() => {}
            _ => return self.close(context, error.into()),
        }
        self.fail_relay(context, error.to_string());
    }

    fn report_relayed_commit(&mut self, context: &mut Context, sequence: Sequence, height: Height) {
        context.ledger.nodes.raise_height(context.environment.now, height);
        let watermark = Watermark { sequence, height, count: 0 };
        self.outcomes.report_committed(&mut context.environment, watermark);
    }

    fn answer_relayed_reads(&mut self, context: &mut Context, state: &Arc<State>) {
        while self.reads.complete_one().is_some() {
            self.outcomes.emit_event(&mut context.environment, Event::Snapshot(state.clone()));
        }
    }

    fn set_relayed_state(&mut self, context: &mut Context, state: ConnectionState) {
        if matches!(self.startup, Startup::Complete(_)) {
            self.set_connection_state(context, state);
        }
    }
}
