//! Requests delegations, and translates their handles' events into the history.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures_util::future::join_all;
use leasehold_checker::{Event, Grant, LineageId, RecordId, Transactions, Values};
use leasehold_client::{
    self as client, Client, Delegation, Error, KeySet, Rule, State, TokenOptions,
};
use leasehold_protocol::limits::MAX_LEASE_TTL_BLOCKS;
use leasehold_protocol::{
    self as protocol, Continuation, DelegationInfo, EndReason, Placement, ProgramHash,
};

use super::Generator;
use super::audiences::configure_connection;
use super::matches::{Match, MatchId, Session, Writer, parse_tag, to_tag};
use super::ticks::Units;
use crate::clock::to_seconds;
use crate::meter::Entry;
use crate::report::Metric;

/// Keeps `end_height` and the tokens' expiry beyond a match that faults have delayed.
const DURATION_MARGIN: Duration = Duration::from_secs(1800);

/// A record of a live match, which counts this request in its `foreign_request_count`.
pub type ForeignRecord = (MatchId, RecordId);

type Handles = (Delegation, Vec<Result<Delegation, Error>>);

/// The checker models neither units nor the records of visitors, which follow the original keys.
fn copy_original_values(state: &State) -> Values {
    Values::new(state.values.iter().take(state.key_table.get_original_keys().len()))
}

static PROGRAM_HASH: LazyLock<ProgramHash> =
    LazyLock::new(|| ProgramHash::compute(leasehold_skirmish::MODULE));

impl<'a> Generator<'a> {
    /// Starts a new lineage. With `overlap`, the request also names that record.
    pub(super) fn request_delegation(&mut self, id: MatchId, overlap: Option<ForeignRecord>) {
        let Some((group, record_count)) = self.matches.get(&id).map(|g| (g.group, g.record_count))
        else {
            return;
        };
        let Some(mut records) = self.take_records(group, record_count) else {
            self.remove_match(id);
            return overlap.into_iter().for_each(|(owner, _)| self.complete_foreign_request(owner));
        };
        // The overlap replaces a record, which keeps the request within the limit on keys.
        if let Some((_, record)) = overlap {
            self.population.return_records(records.pop().into_iter());
            records.push(record);
        }
        let plan = &self.run.plan;
        let keys = plan.create_key_list(&records).expect("the key prefix was checked at the start");
        let Some(game) = self.matches.get_mut(&id) else { return };
        let (lineage, source) =
            (game.create_lineage_id(), plan.contents.create_tick_source(group, id, &records));
        let live_count = plan.scenario.match_groups[group as usize].live_unit_count;
        let units = (live_count > 0).then(|| {
            let (key_prefix, shard, attempt) = (&plan.key_prefix, self.shard, game.attempt_count);
            let prefix = format!("{key_prefix}u/{shard}-{}-{attempt}/", id as u32);
            Box::new(Units { prefix, live_count })
        });
        game.session = Some(Session {
            lineage,
            writers: (0..source.client.get_writer_count()).map(|_| Writer::default()).collect(),
            source,
            next_tick: 0,
            guarded_value: Box::default(),
            delegation: 0,
            is_active: false,
            is_established: false,
            is_finishing: false,
            executor: Arc::default(),
            standby: None,
            lossless_revert: None,
            is_recovered: false,
            timer: Default::default(),
            kept_sequence: None,
            records: records.into(),
            keys,
            withheld_records: Vec::new(),
            early_events: Some(Vec::new()),
            units,
            departures: VecDeque::new(),
            watched: None,
        });
        if let Some(interruption) = &game.interruption {
            let entry =
                Entry::Interrupted { lineage, key: interruption.key.clone(), is_sampled: true };
            self.output.push(self.now, entry);
        }
        self.population.initial_request_count += u32::from(game.is_initial);
        let request = self.open_handles(id, lineage);
        self.start_request(request, move |this, result| this.handle_grant(id, overlap, result));
    }

    fn open_handles(
        &mut self,
        id: MatchId,
        lineage: LineageId,
    ) -> impl Future<Output = Result<Handles, Error>> + use<'a> {
        let placement = self.choose_placement(self.matches[&id].executor);
        let resume_placement = self.choose_placement(None);
        let (plan, game) = (&self.run.plan, &self.matches[&id]);
        let group = &plan.scenario.match_groups[game.group as usize];
        let (client, stream) = self.select_client(group);
        let owner = client.with_key(
            self.run.environment.signers.get_owner(game.group, id + u64::from(self.shard)).clone(),
        );
        let duration = Duration::from_nanos(game.end_at.saturating_sub(self.now)) + DURATION_MARGIN;
        let mut builder = owner
            .delegate(format!(
                "{}{}-{}-{}",
                plan.key_prefix, self.shard, id as u32, game.attempt_count
            ))
            .keys(game.session.iter().flat_map(|session| session.keys.iter()))
            .placement(placement)
            .resume_placement(resume_placement)
            .duration(duration)
            .checkpoint_interval(Duration::from_secs_f64(group.checkpoint_interval_s))
            .weight(group.weight)
            .auto_resume(true)
            .replay(group.replay)
            .standby(group.standby)
            .reassign(group.reassign)
            .record(plan.scenario.spectators.delay_s > 0.0)
            .events(&stream, to_tag(lineage, 0));
        if let Some(units) = game.session.as_ref().and_then(|session| session.units.as_ref()) {
            builder = builder.prefix(&units.prefix);
        }
        if let Some(timeout_s) = group.recovery_timeout_s {
            builder = builder.recovery_timeout(Duration::from_secs_f64(timeout_s));
        }
        if group.private_fraction > 0.0 {
            builder = builder.private(plan.format_private_prefix(game.group));
        }
        if group.client.has_program() {
            let period = Duration::from_secs_f64(1.0 / group.ticks_per_s);
            builder = builder.program(*PROGRAM_HASH, Some(period));
        }
        let shape = group.client;
        let builder = configure_connection(builder, group);
        let writer_count = group.client.get_writer_count();
        // A scenario chooses the players' rate, so their tokens must not limit it.
        let all = || KeySet::from_prefix("");
        let rules = match (&group.trace, group.transfers_per_tick) {
            _ if shape.has_program() => Vec::new(),
            (Some(_), _) => vec![Rule::put(all()), Rule::delete(all())],
            (None, 0) => vec![Rule::patch(all())],
            (None, _) => vec![Rule::patch(all()), Rule::transfer(all(), all())],
        };
        let options = TokenOptions {
            may_call: shape.has_program(),
            may_read_private: true,
            max_bytes: u32::MAX,
            validity: duration,
            transactions_per_s: u32::MAX,
            bytes_per_s: u32::MAX,
            ..TokenOptions::from_rules(rules)
        };
        async move {
            let handle = builder.await?;
            let join = async |client: &Client, slot: usize| {
                let builder = client.join(handle.issue_token(slot as u8, &options)?);
                configure_connection(builder, group).events(&stream, to_tag(lineage, slot)).await
            };
            let players = join_all((1..writer_count).map(|slot| join(&owner, slot))).await;
            Ok((handle, players))
        }
    }

    /// Draws by `executor_skew` unless `preferred` is given, and avoids faulted executors.
    pub(super) fn choose_placement(&mut self, preferred: Option<u32>) -> Placement {
        const MAX_DRAWS: usize = 16;
        let (names, skew) =
            (&self.run.environment.executors, self.run.plan.scenario.cluster.executor_skew);
        let draws =
            (0..MAX_DRAWS).map_while(|_| self.population.draw_executor(&mut self.random, skew));
        let mut candidates = preferred.into_iter().chain(draws).map(|index| &names[index as usize]);
        let executor =
            candidates.find(|name| self.faults.find_active_fault(name).is_none()).cloned();
        Placement { executor, ..Placement::default() }
    }

    fn handle_grant(
        &mut self,
        id: MatchId,
        overlap: Option<ForeignRecord>,
        result: Result<Handles, Error>,
    ) {
        let Some(game) = self.matches.get_mut(&id) else { return };
        self.population.initial_request_count -= u32::from(std::mem::take(&mut game.is_initial));
        let Some(session) = &mut game.session else { return };
        match result {
            Ok((owner, players)) => {
                for (writer, result) in
                    session.writers.iter_mut().zip([Ok(owner)].into_iter().chain(players))
                {
                    match result {
                        Ok(handle) => {
                            // The checker needs the stream's events unchanged.
                            handle.take_rollback();
                            writer.handle = Some(handle);
                        }
                        Err(error) => {
                            (writer.is_closed, writer.open_delegation) = (true, 0);
                            self.output
                                .statistics
                                .add_failure(format!("a player could not join: {error}"));
                        }
                    }
                }
                session.is_established = true;
                let is_active = session.is_active;
                if !game.has_been_acknowledged {
                    let (metric, scheduled_at) = (Metric::Delegate, game.arrived_at);
                    let entry =
                        Entry::Completed { metric, lineage: None, scheduled_at, is_success: true };
                    self.output.push(self.now, entry);
                }
                if let Some((owner, record)) = overlap {
                    self.output.increment_counter("overlaps_granted");
                    self.withhold_record(owner, record);
                }
                self.set_deferred_resume(id, !is_active);
                self.finish_if_ready(id);
                self.release_if_closed(id);
            }
            Err(error) => self.handle_refused_delegation(id, overlap, &error),
        }
        if let Some((owner, _)) = overlap {
            self.complete_foreign_request(owner);
        }
    }

    fn handle_refused_delegation(
        &mut self,
        id: MatchId,
        overlap: Option<ForeignRecord>,
        error: &Error,
    ) {
        let Some(game) = self.matches.get_mut(&id) else { return };
        let Some(session) = game.session.take() else { return };
        let is_live = game.ended_at.is_none();
        let overlap = overlap.map(|(_, record)| record);
        let is_refused_overlap = match error {
            Error::Refused(protocol::Error::Delegated { key, .. }) => {
                overlap.is_some_and(|record| self.run.plan.format_key(record) == *key)
            }
            // The other match's record may be larger than the one that it replaced.
            Error::Refused(protocol::Error::TooLarge { .. }) => overlap.is_some(),
            _ => false,
        };
        let is_temporary = matches!(error.get_code(), "overloaded" | "unavailable" | "expired");
        if !is_refused_overlap && (!is_temporary || session.delegation != 0) {
            // Its records are not reused, because they may be locked.
            self.output.statistics.add_failure(format!("a delegation failed: {error}"));
            if session.delegation != 0 || matches!(error, Error::OutcomeUnknown { .. }) {
                self.record_event(Event::DelegationUndecided { records: session.records.to_vec() });
            }
            return self.remove_match(id);
        }
        match overlap.filter(|_| is_refused_overlap) {
            Some(record) => {
                self.output.increment_counter("overlaps_refused");
                self.record_event(Event::Refused { record });
            }
            None => self.output.count_error("delegate", error),
        }
        self.population
            .return_records(session.records.iter().copied().filter(|&r| Some(r) != overlap));
        if is_live { self.request_delegation(id, None) } else { self.remove_match(id) }
    }

    pub(super) fn handle_event(&mut self, tag: u64, event: client::Event) {
        let (id, lineage, writer_index) = parse_tag(tag);
        let Some(game) = self.matches.get_mut(&id) else { return };
        let Some(session) = game.session.as_mut().filter(|session| session.lineage == lineage)
        else {
            return;
        };
        let copy = (self.run.plan.scenario.match_groups[game.group as usize].subscribe)
            .then(|| session.update_copy(writer_index, &event, &mut self.output.statistics));
        let writer = &mut session.writers[writer_index];
        // The SDK numbers transactions from 1, and the history from 0.
        let to_transactions = |first: u64, last: u64| Transactions {
            lineage,
            writer: writer_index as u8,
            numbers: first - 1..last,
        };
        let is_ending = game.ended_at.is_some();
        let follows_end =
            std::mem::replace(&mut writer.has_just_ended, matches!(event, client::Event::Ended(_)));
        if std::mem::take(&mut writer.expects_state)
            && !matches!(
                event,
                client::Event::Opened(_)
                    | client::Event::RolledBack { .. }
                    | client::Event::Snapshot(_)
            )
        {
            self.output.statistics.add_failure("a connected subscriber's updates were dropped");
        }
        match event {
            client::Event::Applied {
                first,
                count,
                delegation,
                last_sequence,
                is_sequence_exact,
            } => {
                let last = first + u64::from(count) - 1;
                writer.answered_count = writer.answered_count.max(last);
                if !is_sequence_exact {
                    writer.lost_ack_number = last;
                }
                let first_sequence =
                    is_sequence_exact.then(|| last_sequence + 1 - u64::from(count));
                let waiting_since = game.waiting_since.take();
                game.waiting_since = session.has_unanswered_transactions().then_some(self.now);
                if std::mem::replace(&mut game.has_been_acknowledged, true) && !self.is_stopping {
                    let pause = self.now - waiting_since.unwrap_or(self.now);
                    let longest = &mut self.output.statistics.longest_pause;
                    *longest = pause.max(*longest);
                    if let Some(interruption) = &mut game.interruption {
                        interruption.longest_pause = pause.max(interruption.longest_pause);
                    }
                }
                let is_interrupted = game.interruption.is_some();
                let (transactions, delegation) = (to_transactions(first, last), delegation.0);
                self.record_event(Event::Applied {
                    transactions,
                    delegation,
                    first_sequence: first_sequence.map(|sequence| sequence.0),
                });
                self.count_ticks_before_ack(id, last_sequence.0, count);
                if is_interrupted {
                    self.continue_match(id, delegation);
                }
            }
            client::Event::Committed { through, checkpoint } => {
                let (sequence, height) = (checkpoint.sequence, checkpoint.height);
                let transactions = to_transactions(1, through);
                let is_ack_lost = (1..=through).contains(&writer.lost_ack_number)
                    || through > writer.answered_count;
                if writer.lost_ack_number <= through {
                    writer.lost_ack_number = 0;
                }
                if is_ack_lost && session.source.client.has_program() {
                    self.read_whole_match(id);
                }
                self.record_session_event(
                    id,
                    Event::Committed { transactions, sequence: sequence.0, height: height.0 },
                );
                if writer_index == 0 {
                    self.complete_departures(id, through);
                }
            }
            client::Event::Rejected { number, error } => {
                session.departures.clear();
                writer.answered_count = writer.answered_count.max(number);
                session.is_finishing &= writer_index != 0 || number != writer.submitted_count;
                if !matches!(error.get_code(), "stale_delegation" | "resume_conflict") {
                    self.output.count_error("transaction", &error);
                }
                self.record_event(Event::Rejected {
                    transactions: to_transactions(number, number),
                });
            }
            client::Event::RolledBack { first, last, rollback } => {
                session.departures.clear();
                let was_acknowledged = first <= last.min(writer.answered_count);
                writer.answered_count = writer.answered_count.max(last);
                writer.handle.as_ref().map(Delegation::take_rollback);
                session.is_finishing &= writer_index != 0;
                let sequence = rollback.state.sequence;
                if first <= last {
                    let transactions = to_transactions(first, last);
                    self.record_event(Event::RolledBack { transactions, sequence: sequence.0 });
                }
                if was_acknowledged {
                    self.count_unrecovered_revert(id);
                }
                if writer_index == 0 {
                    self.record_snapshot(id, lineage, &rollback.state);
                }
            }
            client::Event::Replayed { first, last, .. } if first <= last => {
                let was_acknowledged = first <= writer.answered_count;
                writer.answered_count = first - 1;
                self.record_event(Event::Replayed { transactions: to_transactions(first, last) });
                if was_acknowledged {
                    self.count_unrecovered_revert(id);
                }
            }
            client::Event::Started(started) => self.handle_start(id, &started),
            client::Event::Opened(state) => {
                (writer.open_delegation, writer.observed_sequence) =
                    (state.delegation.0, state.sequence.0);
                session.timer.restart_at(state.sequence.0);
                if writer_index == 0 {
                    self.handle_snapshot(id, &state);
                }
            }
            client::Event::Update(update) => self.handle_update(id, writer_index, &update),
            // It follows the end of a delegation that the subscriber had no connection to.
            client::Event::UpdatesDropped if follows_end && self.run.plan.scenario.has_faults() => {
            }
            client::Event::UpdatesDropped => writer.expects_state = true,
            client::Event::Standby(standby) if writer_index == 0 => {
                self.set_standby(id, standby.map(Into::into));
                self.interrupt_if_faulted(id);
            }
            client::Event::Ended(info) => self.handle_end(id, &info),
            client::Event::Closed(reason) => {
                (writer.is_closed, writer.open_delegation) = (true, 0);
                if session.is_established
                    && !matches!(*reason, Error::Ended(_) | Error::Conflict(_))
                {
                    self.output.statistics.add_failure(format!("a handle closed: {reason}"));
                }
                self.release_if_closed(id);
            }
            _ => {}
        }
        if let Some(copy) = copy.flatten() {
            self.record_session_event(id, Event::Copied { lineage, copy });
        }
        if is_ending {
            self.finish_if_ready(id);
        }
    }

    fn get_session_mut(&mut self, id: MatchId) -> Option<&mut Session> {
        self.matches.get_mut(&id)?.session.as_mut()
    }

    fn record_session_event(&mut self, id: MatchId, event: Event) {
        match self.get_session_mut(id).and_then(|session| session.early_events.as_mut()) {
            Some(early_events) => early_events.push(event),
            None => self.record_event(event),
        }
    }

    fn record_snapshot(&mut self, id: MatchId, lineage: LineageId, state: &State) {
        let values = Box::new(copy_original_values(state));
        self.record_session_event(
            id,
            Event::Snapshot { lineage, sequence: state.sequence.0, values },
        );
    }

    /// Every handle reports each delegation. The first report counts.
    fn handle_start(&mut self, id: MatchId, started: &client::Started) {
        let (delegation, height) = (started.assignment.number.0, started.assignment.start_height);
        let Some(session) = self.get_session_mut(id) else { return };
        if session.is_active && session.delegation == delegation {
            // A failover, or another handle's report of the same start.
            if *session.executor != started.executor {
                self.notice_move(id);
                let session = self.get_session_mut(id).expect("the session was found above");
                session.executor = started.executor.as_str().into();
            }
            return;
        } else if session.is_active || session.delegation >= delegation {
            return;
        }
        (session.delegation, session.is_active) = (delegation, true);
        session.executor = started.executor.as_str().into();
        let (lineage, is_recovery) = (session.lineage, session.is_recovered);
        self.record_session_event(id, Event::Resumed { lineage, delegation, height: height.0 });
        self.set_standby(id, None);
        if !is_recovery {
            self.set_deferred_resume(id, false);
            self.interrupt_if_faulted(id);
        }
    }

    fn set_standby(&mut self, id: MatchId, standby: Option<Arc<str>>) {
        self.count_protection(id);
        if let Some(session) = self.get_session_mut(id) {
            session.standby = standby;
        }
    }

    /// Counts the match's time since the last call, in which `Session::standby` was constant.
    pub(super) fn count_protection(&mut self, id: MatchId) {
        let plan = &self.run.plan;
        let is_counted = |game: &&mut Box<Match>| {
            game.ended_at.is_none() && plan.scenario.match_groups[game.group as usize].standby
        };
        let Some(game) = self.matches.get_mut(&id).filter(is_counted) else { return };
        let now = self.now.clamp(plan.timeline.window.start, plan.timeline.window.end);
        let elapsed_s = to_seconds(now - game.protection_counted_until.replace(now).unwrap_or(now));
        self.output.statistics.standby_requested_s += elapsed_s;
        if game.session.as_ref().is_some_and(|session| session.standby.is_some()) {
            self.output.statistics.standby_attached_s += elapsed_s;
            game.unprotected_s = 0.0;
        } else {
            game.unprotected_s += elapsed_s;
            let longest_s = &mut self.output.statistics.longest_unprotected_s;
            *longest_s = longest_s.max(game.unprotected_s);
        }
    }

    fn handle_snapshot(&mut self, id: MatchId, state: &State) {
        let Some(game) = self.matches.get_mut(&id) else { return };
        let Some(session) = &mut game.session else { return };
        let lineage = session.lineage;
        let Some(early_events) = session.early_events.take() else {
            if session.kept_sequence.take() == Some(state.sequence.0) {
                self.record_snapshot(id, lineage, state);
            }
            return;
        };
        let mut early_events = early_events.into_iter();
        let Some(Event::Resumed { delegation, height, .. }) = early_events.next() else {
            return self.output.statistics.add_failure("a handle opened before it started");
        };
        if game.ended_at.is_none() {
            let group = &self.run.plan.scenario.match_groups[game.group as usize];
            let owner = (group.private_fraction > 0.0).then(|| {
                self.client.with_key(
                    self.run
                        .environment
                        .signers
                        .get_owner(game.group, id + u64::from(self.shard))
                        .clone(),
                )
            });
            self.traffic.add_readable(id, session, owner, &mut self.random);
            let owner = (game.group, id + u64::from(self.shard));
            self.audiences.offer_to_watchers(session, owner, &mut self.random);
        }
        let (records, values) = (session.records.to_vec(), copy_original_values(state));
        if self.run.plan.scenario.match_groups[game.group as usize].transfers_per_tick > 0 {
            session.guarded_value = values.get(records.len() - 1).unwrap_or_default().into();
        }
        let grant = Grant {
            lineage,
            group: game.group,
            match_id: id,
            records,
            delegation,
            height,
            values,
            sequence: state.sequence.0,
        };
        self.record_event(Event::Delegated(Box::new(grant)));
        early_events.for_each(|event| self.record_event(event));
        self.output.increment_counter("lineages_granted");
    }

    fn handle_end(&mut self, id: MatchId, info: &DelegationInfo) {
        let (delegation, sequence) = (info.assignment.number.0, info.committed_sequence);
        let session =
            self.get_session_mut(id).filter(|s| s.is_active && s.delegation == delegation);
        let (Some(session), Some(end)) = (session, &info.end) else { return };
        let lineage = session.lineage;
        session.lossless_revert = None;
        let is_recovered = matches!(end.continuation, Continuation::Recovered(_));
        // A recovery's successor ends as moved, but its interruption belongs to the revert.
        let is_recovery = std::mem::replace(&mut session.is_recovered, is_recovered);
        if end.reason != EndReason::Finished && !is_recovery {
            self.handle_unplanned_end(id, end.is_reverted, is_recovered);
        }
        if let Some(session) = self.get_session_mut(id) {
            (session.is_active, session.kept_sequence) = (false, Some(sequence.0));
        }
        // `info.is_reserved` would miss a reservation that lapsed before this notice.
        let scenario = &self.run.plan.scenario;
        let reassigns = (self.matches.get(&id))
            .is_some_and(|game| scenario.match_groups[game.group as usize].reassign);
        let reserved_block_count = if reassigns && end.reason == EndReason::LeaseExpired {
            MAX_LEASE_TTL_BLOCKS - scenario.cluster.lease_ttl_blocks
        } else {
            0
        };
        let (height, sequence) = (end.height.0, sequence.0);
        self.record_session_event(
            id,
            Event::Ended {
                lineage,
                delegation,
                height,
                sequence,
                reserved_block_count,
                is_recovered,
            },
        );
    }

    pub(super) fn withhold_record(&mut self, id: MatchId, record: RecordId) {
        if let Some(session) = self.get_session_mut(id) {
            session.withheld_records.push(record);
        }
    }

    pub(super) fn complete_foreign_request(&mut self, id: MatchId) {
        if let Some(game) = self.matches.get_mut(&id) {
            game.foreign_request_count -= 1;
        }
        self.release_if_closed(id);
    }

    /// Frees the records of a lineage that has ended. A live match continues under a new name.
    fn release_if_closed(&mut self, id: MatchId) {
        let Some(game) = self.matches.get_mut(&id).filter(|g| g.foreign_request_count == 0) else {
            return;
        };
        let Some(session) = game.session.take_if(|session| session.is_closed()) else { return };
        let (lineage, ended_at, was_interrupted) =
            (session.lineage, game.ended_at, game.interruption.is_some());
        if let Some(interruption) = &mut game.interruption {
            interruption.is_probing = false;
        }
        let is_reusable = |record: &RecordId| !session.withheld_records.contains(record);
        self.population.return_records(session.records.iter().copied().filter(is_reusable));
        self.output.increment_counter("lineages_closed");
        self.record_event(Event::Closed { lineage });
        self.last_progress_at = self.now;
        match ended_at {
            Some(scheduled_at) => {
                let (metric, lineage) = (Metric::Handback, Some(lineage));
                self.output.push(
                    self.now,
                    Entry::Completed { metric, lineage, scheduled_at, is_success: true },
                );
                self.remove_match(id);
            }
            None => self.request_delegation(id, None),
        }
        if was_interrupted {
            self.output.push(self.now, Entry::Continued { lineage });
        }
    }

    fn remove_match(&mut self, id: MatchId) {
        self.count_protection(id);
        if self.matches.remove(&id).is_some_and(|game| game.ended_at.is_none()) {
            self.traffic.remove_readable(id);
        }
    }

    pub(super) fn report_stuck_matches(&mut self) {
        for game in self.matches.values() {
            let Some(session) = &game.session else { continue };
            self.output.statistics.add_failure(format!(
                "delegation {} on {:?} was not handed back (active: {}, open: {}, finishing: {})",
                session.delegation,
                session.executor,
                session.is_active,
                session.is_open(),
                session.is_finishing
            ));
            if session.early_events.is_some() {
                let event = Event::DelegationUndecided { records: session.records.to_vec() };
                self.output.push(self.now, Entry::History(event));
            }
            let (lineage, scheduled_at) =
                (Some(session.lineage), game.ended_at.unwrap_or(self.now));
            let entry = Entry::Completed {
                metric: Metric::Handback,
                lineage,
                scheduled_at,
                is_success: false,
            };
            self.output.push(self.now, entry);
        }
        if !self.requests.is_empty() {
            self.output.statistics.add_failure("requests were unanswered at the end of the run");
        }
    }
}
