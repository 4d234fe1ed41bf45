//! The workload's matches, and what their handles submit.

mod events;
mod messages;
mod seats;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leasehold_client_core::{
    ConnectionState, Error, HandleOptions, State, Transaction, TransactionBuffer, TransactionNumber,
};
use leasehold_client_core::{Credential, HandleId, Target};
use leasehold_ledger_state::Viewer;
use leasehold_protocol::{
    Access, Answer, Body, Continuation, Delegate, DelegationInfo, DelegationNumber, KeySet,
    Placement, Query, Rule, Scope, Time, Token, TokenOptions,
};
use rand::Rng;
use rand::seq::IteratorRandom;

pub use self::messages::PathState;
use super::keys::{draw_item_prefixes, draw_release, list_locked_accounts};
use super::payments::{Admission, draw_admission, draw_credit};
use super::programs::draw_call;
use super::scratch::{declare_scratch, draw_scratch, draw_unit_change};
use super::{Match, Request, Workload, create_delegate, draw_transfer};
use crate::checker::{MARKS_BYTES, TransferId, WriterState};
use crate::cluster::draw_element;
use crate::context::{Context, Phase};
use crate::genesis::{ACCOUNT_COUNT, CHAIN_ID, get_balance_key, get_item_key, get_key};
use crate::program::get_timer_key;

/// Leaves room for a timer's record under the smallest budget's limit on a delegation.
const MAX_PADDING_BYTES: usize = 20_000;

struct PendingTransaction {
    transfer: Option<TransferId>,
    send_time: Time,
    is_applied: bool,
}

pub struct Handle {
    target: Match,
    /// `None` for the owner.
    token: Option<Token>,
    is_owner: bool,
    is_writer: bool,
    slot: Option<u8>,
    resumes_automatically: bool,
    /// The match began after the faults stopped.
    is_last_match: bool,
    /// The fraction of its turns in which a writer submits. A group of idle writers has no entry in flight.
    activity: f64,
    has_opened: bool,
    is_detached: bool,
    is_subscribed: bool,
    /// The applied state, as the last snapshot and the updates since give it.
    state: Option<State>,
    /// The previous event was `UpdatesDropped`.
    has_announced_gap: bool,
    /// The last sequence of the delegation, from its `Ended` until the next `Started`.
    final_sequence: Option<leasehold_protocol::Sequence>,
    pending: BTreeMap<TransactionNumber, PendingTransaction>,
    committed: Vec<TransferId>,
    /// The IDs of its unanswered messages.
    messages: VecDeque<usize>,
}

impl Handle {
    pub fn get_name(&self) -> &str {
        &self.target.name
    }
}

/// A match that the ledger does not have yet.
pub struct NewMatch {
    pub target: Match,
    pub request: Delegate,
    /// It runs with the delegation.
    pub opening_transfer: Option<TransferId>,
}

fn get_padding_key(name: &str) -> String {
    format!("padding/{name}")
}

pub fn find_latest_delegation(context: &Context, target: &Match) -> Option<DelegationInfo> {
    let state = context.checker.get_state();
    let owner = crate::genesis::get_principal_id(target.owner);
    match state.answer_query(&Query::DelegationByName { owner, name: target.name.clone() }) {
        Ok(Answer::Delegations(mut found)) => found.pop().flatten(),
        _ => None,
    }
}

impl Workload {
    fn open_handle(
        &mut self,
        context: &mut Context,
        now: Time,
        (target, subject): (Match, Target),
        credential: Credential,
        slot: Option<u8>,
    ) {
        let is_owner = matches!(credential, Credential::Owner(_));
        let is_last_match = context.phase == Phase::Completion && matches!(subject, Target::New(_));
        let replays = is_owner && slot.is_some() && !target.has_program && context.rng.random();
        let options = HandleOptions {
            slot,
            is_subscribed: context.rng.random_ratio(1, 4),
            has_dedicated_connection: context.rng.random_ratio(1, 4),
            resumes_automatically: replays || (is_owner && context.rng.random()),
            replays,
            replay_timeout: Duration::from_secs(if context.rng.random() { 2 } else { 60 }),
            buffer_bytes: if context.rng.random_ratio(1, 4) { 600 } else { 1 << 20 },
            update_interval: Duration::from_millis(draw_element(&mut context.rng, &[0, 0, 100])),
            max_queue_delay: context.rng.random_ratio(1, 5).then_some(Duration::from_millis(300)),
            ..HandleOptions::default()
        };
        let handle = Handle {
            target,
            token: match &credential {
                Credential::Token(encoding) => Token::decode_unverified(encoding).ok(),
                _ => None,
            },
            is_owner,
            is_writer: slot.is_some(),
            slot,
            resumes_automatically: options.resumes_automatically,
            is_last_match,
            activity: draw_element(&mut context.rng, &[1.0, 1.0, 0.2, 0.02]),
            has_opened: false,
            is_detached: false,
            is_subscribed: options.is_subscribed,
            state: None,
            has_announced_gap: false,
            final_sequence: None,
            pending: BTreeMap::new(),
            committed: Vec::new(),
            messages: VecDeque::new(),
        };
        let description = format!("{} {options:?}", handle.get_name());
        let id = self.core.open_handle(now, subject, credential, options);
        context.write_trace(self.process, format_args!("{id:?} opens {description}"));
        context.checker.presence.add_handle((self.process, id), context.now);
        self.handles.insert(id, handle);
    }

    /// `can_report` says that this client runs and reaches the ledger.
    pub fn iterate_writers(
        &self,
        context: &Context,
        can_report: bool,
    ) -> impl Iterator<Item = WriterState> {
        self.handles.iter().filter(|(_, it)| it.is_writer && !it.is_detached).filter_map(
            move |(&id, handle)| {
                let assignment = self.core.get_started(id)?.assignment;
                let is_reporting = can_report
                    && handle.has_opened
                    // The ledger ignores the report of a token that has ended.
                    && handle.token.as_ref().is_none_or(|token| {
                        !matches!(context.checker.get_state().find_viewer(Some(token)), Viewer::Anonymous)
                    })
                    && self.core.get_connection_state(id) != ConnectionState::Disconnected;
                Some(WriterState {
                    client: self.process,
                    origin: assignment.origin,
                    reported_delegation: is_reporting.then_some(assignment.number),
                })
            },
        )
    }

    /// Some requests overlap a live match, and are refused.
    pub(super) fn start_match(&mut self, context: &mut Context, now: Time) {
        let count = context.rng.random_range(2..=3);
        let accounts = (0..ACCOUNT_COUNT).choose_multiple(&mut context.rng, count);
        let NewMatch { target, request, .. } = self.draw_match(context, accounts);
        self.open_owner_handle(context, now, (target, Target::New(Box::new(request))));
    }

    pub(super) fn open_owner_handle(
        &mut self,
        context: &mut Context,
        now: Time,
        target: (Match, Target),
    ) {
        self.open_handle(context, now, target, Credential::Owner(self.key.clone()), Some(0));
    }

    pub(super) fn draw_match(&self, context: &mut Context, accounts: Vec<usize>) -> NewMatch {
        let name = format!("marks/match-{}", context.matches.len());
        draw_scratch(context, self.process, &name);
        let prefixes = draw_item_prefixes(context, &accounts);
        let item_keys = accounts.iter().map(|it| get_item_key(*it)).filter(|_| prefixes.is_empty());
        let account_keys = accounts.iter().map(|it| get_balance_key(*it)).chain(item_keys);
        // The program finds the first two by their indexes.
        let own_keys = [name.clone(), get_timer_key(&name), get_padding_key(&name)];
        let keys = own_keys.into_iter().chain(account_keys).collect();
        let mut opening = Transaction::new().put(&name, [0; MARKS_BYTES]);
        let (program, timer) = self.draw_program(context).unzip();
        if let Some(timer) = timer {
            opening = opening.put(get_timer_key(&name), timer.encode());
        }
        let mut opening_transfer = None;
        if prefixes.is_empty() {
            let (id, transaction) =
                draw_transfer(context, &name, &accounts, opening).expect("the marks record is new");
            (opening_transfer, opening) = (Some(id), transaction);
        }
        let Admission { keys, unlocked_keys, operations, refunds } =
            draw_admission(context, (&name, false), keys, opening);
        let state = context.checker.get_state();
        let region = state
            .iterate_leases()
            .choose(&mut context.rng)
            .and_then(|lease| lease.info.region.clone());
        let placement = Placement {
            region: region.filter(|_| context.rng.random()),
            allows_remote_standby: context.rng.random_ratio(1, 4),
            ..Placement::default()
        };
        let delegate = Delegate {
            placement,
            duration_blocks: context.rng.random_range(20..100),
            checkpoint_interval_ms: [400, 1000, 3000][context.rng.random_range(0..3)],
            weight: context.rng.random_range(1..=8),
            has_standby: context.rng.random(),
            reassigns: context.rng.random_ratio(1, 3),
            recovery_timeout_ms: draw_element(
                &mut context.rng,
                &[None, None, Some(0), Some(2_000), Some(20_000), Some(20_000)],
            ),
            prefixes,
            unlocked_keys,
            operations,
            refunds,
            program,
            ..create_delegate(name.clone(), keys.clone())
        };
        let request = declare_scratch(context, delegate);
        let has_padding = context.rng.random_ratio(1, 6);
        let target = Match {
            owner: self.process,
            name,
            accounts,
            keys,
            has_padding,
            has_program: program.is_some(),
        };
        context.matches.push(target.clone());
        NewMatch { target, request, opening_transfer }
    }

    /// An owner attaches, which displaces its own holder of slot 0. Others use a token.
    pub(super) fn join_match(&mut self, context: &mut Context, now: Time) {
        let recent = context.matches.iter().rev().take(16);
        let Some(target) = recent.choose(&mut context.rng).cloned() else { return };
        let Some(delegation) = find_latest_delegation(context, &target) else { return };
        let origin = delegation.assignment.origin;
        let (credential, slot) = if target.owner == self.process {
            (Credential::Owner(self.key.clone()), Some(0))
        } else {
            let slot = Some(context.rng.random_range(0..3)).filter(|slot| *slot > 0);
            let access = match slot {
                Some(slot) => {
                    let slot_generation = delegation.terms.slot_generations.get_generation(slot);
                    let may_send = context.rng.random_ratio(3, 4);
                    let scope = Scope { slot_generation, may_send, ..create_player_scope() };
                    Access::Writer { origin, slot, scope }
                }
                None => Access::Observer { origin },
            };
            let key = get_key(target.owner);
            let lifetime = if context.rng.random_ratio(1, 4) { 20 } else { u64::MAX / 2 };
            let valid_until_height = context.checker.get_height() + lifetime;
            let token = Token {
                chain_id: CHAIN_ID,
                signer: key.get_public_key(),
                valid_until_height,
                access,
            };
            (Credential::Token(token.sign(&key)), slot)
        };
        self.open_handle(context, now, (target, Target::Latest(origin)), credential, slot);
    }

    pub(super) fn play_matches(&mut self, context: &mut Context, now: Time) {
        let opened = self.handles.iter().filter(|(_, handle)| handle.has_opened);
        for id in opened.map(|(id, _)| *id).collect::<Vec<_>>() {
            let Handle { is_owner, is_writer, .. } = self.handles[&id];
            let Some(started) = self.core.get_started(id) else { continue };
            let number = started.assignment.number;
            if is_owner && context.due_revokes.remove(&number) {
                self.revoke_match(context, now, id, started.assignment.origin);
            }
            self.play_seats(context, now, id);
            match context.rng.random_range(0..2000) {
                ..200 if context.phase == Phase::Completion => {
                    self.submit_transfer(context, id, true)
                }
                100..600 if context.padding_bytes.is_some() && is_writer => {
                    self.submit_transfer(context, id, false)
                }
                ..100 if context.phase == Phase::Recovery && is_writer => {
                    self.submit_transfer(context, id, false)
                }
                _ if context.phase != Phase::Faults => drop(self.core.acknowledge_rollback(id)),
                ..250 if is_writer && context.rng.random_bool(self.handles[&id].activity) => {
                    let count = context.rng.random_range(1..=3);
                    (0..count).for_each(|_| self.submit_transfer(context, id, false));
                }
                250..600 => drop(self.core.acknowledge_rollback(id)),
                600..603 if is_writer => self.submit_transfer(context, id, true),
                610..620 => self.core.request_checkpoint(id),
                1000..1040 => self.send_message(context, id),
                700..800 if self.core.request_read(id).is_ok() => {
                    context.checker.record_read((self.process, id), number);
                }
                603..605 if !self.handles[&id].is_last_match => {
                    self.core.detach_handle(now, id);
                    self.record_departure(context, id, self.handles[&id].slot);
                    let handle = self.handles.get_mut(&id).expect("the handle is open");
                    (handle.resumes_automatically, handle.is_detached) = (false, true);
                    context.write_trace(self.process, format_args!("{id:?} releases its slot"));
                    context.increment_counter("client.released");
                }
                // Applications tend to revoke while the executor does not answer.
                draw @ (630..632 | 900..910)
                    if is_owner
                        && (draw < 900
                            || self.core.get_connection_state(id)
                                != ConnectionState::Connected) =>
                {
                    self.revoke_match(context, now, id, started.assignment.origin);
                }
                640..660 if is_owner => {
                    context.checker.record_resume((self.process, id), number);
                    self.core.request_resume(now, id);
                }
                660..662 if is_owner => {
                    let end_height = context.checker.get_height() + context.rng.random_range(1..60);
                    self.submit_body(
                        context,
                        now,
                        Body::Extend(vec![(number, end_height)]),
                        Request::Control,
                    );
                }
                662..666 if is_owner => {
                    self.submit_body(context, now, Body::Close(vec![number]), Request::Control);
                }
                670..700 if is_owner => {
                    let target = self.handles[&id].target.clone();
                    self.add_account(context, now, (&target, number), 0);
                    if context.rng.random_ratio(1, 30) {
                        self.submit_transfer(context, id, true);
                    }
                }
                800..803 if is_owner && !self.handles[&id].target.has_program => {
                    self.provoke_decline(context, now, (id, number));
                }
                910..925 if is_owner => self.resume_with_other_program(context, now, number),
                925..950 if is_owner && self.handles[&id].target.has_program => {
                    self.replace_program(context, now, number);
                }
                666 if is_owner => {
                    self.record_departure(context, id, Some(2));
                    let body = Body::CloseSlots { delegation: number, slots: 0b100 };
                    self.submit_body(context, now, body, Request::Control);
                }
                _ => {}
            }
        }
    }

    /// Grows a match on its executor and on the ledger at once. Only one of the two fits its limit.
    fn provoke_decline(
        &mut self,
        context: &mut Context,
        now: Time,
        (id, number): (HandleId, DelegationNumber),
    ) {
        let byte_count = context.cluster.budget.get_max_delegation_bytes() / 2;
        if byte_count <= MAX_PADDING_BYTES {
            let target = self.handles[&id].target.clone();
            self.add_account(context, now, (&target, number), byte_count);
            let growth = Transaction::new().put(get_padding_key(&target.name), vec![0; byte_count]);
            let buffer = growth.resolve_for_executor(&target.keys).expect("the keys match");
            context.checker.submissions.record_transaction(None, &target.keys, buffer.as_bytes());
            self.submit_buffer(context, id, (None, &buffer), false);
        }
    }

    fn revoke_match(
        &mut self,
        context: &mut Context,
        now: Time,
        id: HandleId,
        origin: DelegationNumber,
    ) {
        self.handles.entry(id).and_modify(|handle| handle.resumes_automatically = false);
        context.write_trace(self.process, format_args!("{id:?} revokes"));
        context.checker.revokes.record_explicit_revoke(origin);
        self.core.request_revoke(now, id);
    }

    fn submit_transfer(&mut self, context: &mut Context, id: HandleId, is_finish: bool) {
        let Match { name, accounts, keys, has_padding, has_program, .. } =
            &self.handles[&id].target;
        let started = self.core.get_started(id).map(|started| started.assignment.number);
        let locked = started.map(|number| list_locked_accounts(context, number));
        let accounts = locked.as_ref().filter(|locked| locked.len() > 1).unwrap_or(accounts);
        if *has_program
            && !is_finish
            && context.rng.random()
            && let Some((transfer, buffer)) = draw_call(context, name, accounts)
        {
            return self.submit_buffer(context, id, (Some(transfer), &buffer), false);
        }
        let base = draw_unit_change(context, name, Transaction::new());
        let mut base = draw_release(context, accounts, base);
        let has_link_fault = context.has_slow_executor()
            || !context.network.packet_filter.paths.is_empty()
            || !context.network.connection_limits.is_empty();
        let padding_bytes = context.padding_bytes.or_else(|| {
            ((*has_padding || has_link_fault) && context.rng.random_ratio(1, 8))
                .then(|| context.rng.random_range(0..MAX_PADDING_BYTES))
        });
        if let Some(byte_count) = padding_bytes {
            let mut padding = vec![0; byte_count];
            context.rng.fill(&mut padding[..]);
            base = base.put(get_padding_key(name), padding);
        } else if accounts[0].is_multiple_of(2) {
            // Predictable text, for which executors learn checkpoint models.
            let time_ms = context.now.as_nanos() / 1_000_000;
            base = base.put(get_padding_key(name), format!("{time_ms} ms; ").repeat(20));
        }
        // A finish that always passes lets a match end whatever its balances are.
        let has_transfer = !is_finish || context.rng.random();
        // A player's credit is refused.
        let draw = if is_finish && context.rng.random() { draw_credit } else { draw_transfer };
        let drawn = has_transfer.then(|| draw(context, name, accounts, base));
        let (transfer, transaction) = drawn.flatten().unzip();
        let buffer =
            transaction.unwrap_or_default().resolve_for_executor(keys).expect("the keys match");
        context.checker.submissions.record_transaction(transfer, keys, buffer.as_bytes());
        self.submit_buffer(context, id, (transfer, &buffer), is_finish);
    }

    fn submit_buffer(
        &mut self,
        context: &mut Context,
        id: HandleId,
        (transfer, buffer): (Option<TransferId>, &TransactionBuffer),
        is_finish: bool,
    ) {
        let handle = self.handles.get_mut(&id).expect("the handle is open");
        match self.core.submit_transaction(id, buffer, is_finish.then_some(b"result")) {
            Ok(number) => {
                let trace = format_args!("{id:?} submits {number} {transfer:?} finish={is_finish}");
                context.write_trace(self.process, trace);
                let pending =
                    PendingTransaction { transfer, send_time: context.now, is_applied: false };
                handle.pending.insert(number, pending);
            }
            Err(error) => {
                if matches!(error, Error::BufferFull { .. }) {
                    context.increment_counter("client.buffer_full");
                }
                transfer.into_iter().for_each(|id| context.checker.model.check_outcome(id, false));
            }
        }
    }

    /// Closes this owner's resumable matches that nothing will resume, and plays a last match.
    pub(super) fn finish_work(&mut self, context: &mut Context, now: Time) {
        if !self.has_finished_last_match && !self.handles.values().any(|it| it.is_last_match) {
            self.start_match(context, now);
        }
        if !context.rng.random_ratio(1, 20) {
            return;
        }
        let will_resume = |info: &DelegationInfo| {
            !info.has_program_failed()
                && self
                    .handles
                    .values()
                    .any(|it| it.resumes_automatically && it.get_name() == info.name)
        };
        let budget = context.checker.get_state().get_parameters().budget;
        let numbers: Vec<_> = (context.matches.iter())
            .filter(|target| target.owner == self.process)
            .filter_map(|target| find_latest_delegation(context, target))
            .filter(|it| !will_resume(it))
            .filter(|it| {
                it.end.as_ref().is_some_and(|end| end.continuation == Continuation::Resumable)
            })
            .map(|delegation| delegation.assignment.number)
            // Under the strict budget each one costs a write.
            .take(budget.get_max_transaction_writes() as usize)
            .collect();
        if !numbers.is_empty() {
            self.submit_body(context, now, Body::Close(numbers), Request::Control);
        }
    }
}

/// Allows what `submit_transfer` sends.
fn create_player_scope() -> Scope {
    let all = || KeySet::from_prefix("");
    let marks = (0..MARKS_BYTES as u32).step_by(8).map(|offset| Rule::increase_at(all(), offset));
    let rules = marks.chain([Rule::put(all()), Rule::delete(all()), Rule::transfer(all(), all())]);
    let options = TokenOptions {
        may_finish: true,
        may_call: true,
        max_bytes: u32::MAX,
        ..TokenOptions::from_rules(rules)
    };
    options.to_scope().expect("the rules are valid")
}
