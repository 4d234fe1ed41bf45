//! Follows matches from an executor's fault until they can apply a transaction again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use leasehold_checker::Nanos;
use rand::Rng;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use super::matches::{LosslessRevert, Match, MatchId, MatchInterruption, Session};
use super::traffic::WriteOutcome;
use super::{Generator, WATERMARK_INTERVAL};
use crate::clock::{SECOND, to_seconds};
use crate::meter::{Entry, InterruptionKey};
use crate::report::{Interruption, Metric};
use crate::run::lock;
use crate::scenario::{Action, Target};

/// Per fault, over all shards.
const SAMPLED_MATCH_COUNT: u32 = 50;
/// Without announcements, interruptions this far apart count as different faults for sampling.
const SAMPLING_PERIOD: Nanos = 10 * SECOND;
/// Interruptions that begin within this time share an entry of the partial report.
const KEY_RESOLUTION: Nanos = SECOND / 4;
/// A refusal takes a block, so this only guards against a busy loop.
const PROBE_DELAY: Duration = Duration::from_millis(5);
/// Visiting 12,000 watched matches at once would delay the load by 30 ms.
const MAX_VISITS_PER_INTERVAL: usize = 128;

#[derive(Default)]
pub struct FaultTracker {
    /// The start of each announced fault, and whether it has ended.
    faults: Vec<(Nanos, bool)>,
    /// The index of the fault that each executor has now.
    active_faults: FxHashMap<String, usize>,
    /// When the present sampling period ends, and the matches that may still be sampled in it.
    sampling: (Nanos, u32),
    /// Interrupted matches whose ticks may not provide the ack that ends an interruption.
    watched_matches: VecDeque<MatchId>,
    /// How many of the first `watched_matches` the present scan has not visited.
    unvisited_count: usize,
}

impl FaultTracker {
    pub fn restart_scan(&mut self) {
        self.unvisited_count = self.watched_matches.len();
    }

    pub fn find_active_fault(&self, executor: &str) -> Option<usize> {
        self.active_faults.get(executor).copied()
    }

    /// Returns the session's executor, or else its standby, if that has a fault, and the fault.
    fn find_faulted_executor<'a>(&self, session: &'a Session) -> Option<(&'a Arc<str>, usize)> {
        session.iterate_executors().find_map(|name| Some((name, self.find_active_fault(name)?)))
    }
}

impl Generator<'_> {
    pub(super) fn poll_faults(&mut self) {
        let first_new_index = self.faults.faults.len();
        let Ok(faults) = self.run.faults.try_lock() else { return };
        for (index, fault) in faults.iter().enumerate() {
            if index >= first_new_index {
                self.faults.faults.push((fault.start, false));
                self.faults
                    .active_faults
                    .extend(fault.executors.iter().map(|name| (name.clone(), index)));
            }
            if fault.end <= self.now && !std::mem::replace(&mut self.faults.faults[index].1, true) {
                self.faults.active_faults.retain(|_, active_index| *active_index != index);
            }
        }
        drop(faults);
        for index in first_new_index..self.faults.faults.len() {
            if !lock(&self.run.faults)[index].executors.is_empty() {
                self.handle_fault(index);
            }
        }
    }

    fn handle_fault(&mut self, index: usize) {
        let is_affected = |game: &Match| {
            let session = game.session.as_ref().filter(|session| session.is_active);
            let mut executors = session.into_iter().flat_map(Session::iterate_executors);
            executors.any(|name| self.faults.find_active_fault(name) == Some(index))
        };
        let mut ids: Vec<_> =
            self.matches.values().filter(|game| is_affected(game)).map(|game| game.id).collect();
        ids.shuffle(&mut self.random);
        let mut quota = self.run.plan.divide_count(SAMPLED_MATCH_COUNT, self.shard);
        for id in ids {
            // A match that is still waiting for an earlier executor stays with that fault.
            let game = &self.matches[&id];
            let delegation = game.session.as_ref().map(|session| session.delegation);
            if game
                .interruption
                .as_ref()
                .is_some_and(|i| Some(i.delegation) == delegation && !i.is_probing)
            {
                self.close_interruption(id);
            }
            let is_sampled =
                self.begin_interruption(id, self.faults.faults[index].0, Some(index), quota > 0);
            quota -= u32::from(is_sampled);
        }
    }

    /// Covers a delegation that starts on an executor during its fault.
    pub(super) fn interrupt_if_faulted(&mut self, id: MatchId) {
        let session = self.matches.get(&id).and_then(|game| game.session.as_ref());
        if let Some((_, index)) =
            session.and_then(|session| self.faults.find_faulted_executor(session))
        {
            self.begin_interruption(id, self.faults.faults[index].0, Some(index), false);
        }
    }

    /// Begins an interruption that no announced fault has covered.
    pub(super) fn notice_interruption(&mut self, id: MatchId, may_sample: bool) {
        let Some(game) = self.matches.get(&id) else { return };
        let began_at =
            game.waiting_since.filter(|_| game.has_been_acknowledged).unwrap_or(self.now);
        if !self.run.environment.announces_faults && self.now >= self.faults.sampling.0 {
            let mut targets = self.run.plan.scenario.events.iter().filter_map(|event| event.target);
            let count = if targets.any(Target::has_executors) { SAMPLED_MATCH_COUNT } else { 0 };
            self.faults.sampling =
                (self.now + SAMPLING_PERIOD, self.run.plan.divide_count(count, self.shard));
        }
        let began_at = began_at - began_at % KEY_RESOLUTION;
        let may_sample = may_sample && self.faults.sampling.1 > 0;
        let is_sampled = self.begin_interruption(id, began_at, None, may_sample);
        self.faults.sampling.1 -= u32::from(is_sampled);
    }

    /// The match is leaving `Session::executor` without a revert.
    pub(super) fn notice_move(&mut self, id: MatchId) {
        self.notice_interruption(id, false);
        if let Some(interruption) = self.matches.get_mut(&id).and_then(|g| g.interruption.as_mut())
        {
            interruption.has_moved = true;
        }
    }

    /// Does nothing if the match is interrupted already. Returns true if it was sampled.
    fn begin_interruption(
        &mut self,
        id: MatchId,
        began_at: Nanos,
        fault_index: Option<usize>,
        may_sample: bool,
    ) -> bool {
        let resume_placement = self.choose_placement(None);
        let Some(game) = self.matches.get_mut(&id).filter(|game| game.interruption.is_none())
        else {
            return false;
        };
        let Some(session) = &game.session else { return false };
        let group = &self.run.plan.scenario.match_groups[game.group as usize];
        let is_faulted = |name: &&Arc<str>| {
            fault_index.is_some() && self.faults.find_active_fault(name) == fault_index
        };
        let executor = session.iterate_executors().find(is_faulted).unwrap_or(&session.executor);
        // The records of a match that another executor takes over never become writable, and a
        // probe's write would close a recovery.
        let is_recoverable = group.recovery_timeout_s.is_some_and(|timeout_s| timeout_s > 0.0);
        let may_sample = may_sample && !group.standby && !group.reassign && !is_recoverable;
        let is_sampled =
            may_sample && !self.is_stopping && session.is_open() && game.ended_at.is_none();
        if let Some(handle) = session.get_owner_handle() {
            handle.set_resume_placement(resume_placement);
            if is_sampled {
                handle.set_auto_resume(false);
            }
        }
        let key = InterruptionKey { executor: executor.clone(), began_at };
        let is_served = *executor != session.executor;
        self.output.statistics.get_interruption_mut(&key.executor, began_at).match_count += 1;
        let entry = Entry::Interrupted { lineage: session.lineage, key: key.clone(), is_sampled };
        self.output.push(self.now, entry);
        let delegation = session.delegation;
        game.interruption = Some(MatchInterruption {
            key,
            delegation,
            fault_index,
            is_probing: is_sampled,
            was_probed: false,
            refused_at: None,
            is_served,
            has_moved: false,
            had_standby: session.standby.is_some(),
            longest_pause: 0,
        });
        if is_sampled || group.get_sends_per_s() * to_seconds(WATERMARK_INTERVAL) < 1.0 {
            self.faults.watched_matches.push_back(id);
        }
        if is_sampled {
            self.send_probe(id);
        }
        is_sampled
    }

    /// An executor that is cut from the ledger acknowledges until its lease is about to expire, so
    /// without an announcement the revert is the first sign of the fault. A shard that samples
    /// therefore enables each resume only after it has seen the revert.
    fn defers_resumes(&self) -> bool {
        let (plan, environment) = (&self.run.plan, &self.run.environment);
        let mut targets = plan.scenario.list_events(Action::Partition).filter_map(|e| e.target);
        !environment.announces_faults
            && plan.divide_count(SAMPLED_MATCH_COUNT, self.shard) > 0
            && targets.any(Target::has_executors)
    }

    /// Does nothing unless this shard defers resumes.
    pub(super) fn set_deferred_resume(&self, id: MatchId, is_enabled: bool) {
        let game = self.matches.get(&id).filter(|game| self.defers_resumes() && !game.is_sampled());
        if let Some(handle) = game.and_then(|game| game.session.as_ref()?.get_owner_handle()) {
            handle.set_auto_resume(is_enabled);
        }
    }

    /// The latest delegation was reverted, revoked or moved. Its session is still active.
    pub(super) fn handle_unplanned_end(
        &mut self,
        id: MatchId,
        is_reverted: bool,
        is_recovered: bool,
    ) {
        match is_reverted {
            true => self.notice_interruption(id, self.defers_resumes() && !is_recovered),
            false => self.notice_move(id),
        }
        self.set_deferred_resume(id, true);
        let Some(game) = self.matches.get_mut(&id).filter(|_| is_reverted) else { return };
        let (Some(session), Some(interruption)) = (&mut game.session, &game.interruption) else {
            return;
        };
        // A successor's revert belongs to its own executor, not to the fault that preceded it.
        let is_same = interruption.delegation == session.delegation
            && interruption.key.executor == session.executor;
        let began_at =
            if is_same { interruption.key.began_at } else { self.now - self.now % KEY_RESOLUTION };
        let totals = self.output.statistics.get_interruption_mut(&session.executor, began_at);
        totals.reverted_delegations += 1;
        totals.recovered_reverts += u64::from(is_recovered);
        totals.latest_revert_at = Some(self.now);
        session.lossless_revert = Some(LosslessRevert {
            key: InterruptionKey { executor: session.executor.clone(), began_at },
            had_standby: interruption.had_standby && interruption.delegation == session.delegation,
        });
    }

    /// A writer's acknowledged transactions were rolled back or replayed. Each revert counts once.
    pub(super) fn count_unrecovered_revert(&mut self, id: MatchId) {
        let session = self.matches.get_mut(&id).and_then(|game| game.session.as_mut());
        if let Some(LosslessRevert { key, had_standby }) =
            session.and_then(|session| session.lossless_revert.take())
        {
            let totals = self.output.statistics.get_interruption_mut(&key.executor, key.began_at);
            totals.unrecovered_reverts += 1;
            totals.protected_reverts += u64::from(had_standby);
        }
    }

    /// Handles an ack. One from the faulted executor itself counts only once the fault has ended,
    /// and a delegation that continues stays interrupted until then, also on its standby.
    pub(super) fn continue_match(&mut self, id: MatchId, delegation: u64) {
        let Some(game) = self.matches.get_mut(&id) else { return };
        let (Some(interruption), Some(session)) = (&mut game.interruption, &game.session) else {
            return;
        };
        let is_over = delegation != interruption.delegation
            || interruption.fault_index.is_none_or(|index| self.faults.faults[index].1);
        if (is_over || session.executor != interruption.key.executor)
            && !std::mem::replace(&mut interruption.is_served, true)
            && !interruption.was_probed
            && !self.is_stopping
        {
            let latest_resume_at = Some(self.now);
            self.add_to_interruption(
                id,
                &Interruption { latest_resume_at, ..Interruption::default() },
            );
        }
        if is_over {
            self.close_interruption(id);
            self.interrupt_if_faulted(id);
        }
    }

    /// Ends an interruption when the match can apply again, however far away its next tick is.
    pub(super) fn continue_silent_matches(&mut self) {
        let visit_count = self.faults.unvisited_count.min(MAX_VISITS_PER_INTERVAL);
        self.faults.unvisited_count -= visit_count;
        for id in Vec::from_iter(self.faults.watched_matches.drain(..visit_count)) {
            let Some(game) = self.matches.get(&id).filter(|game| game.interruption.is_some())
            else {
                continue;
            };
            match game.session.as_ref().filter(|session| session.is_idle()) {
                Some(session) if game.ended_at.is_some() => {
                    self.continue_match(id, session.delegation);
                    self.finish_if_ready(id);
                }
                Some(_) => self.send_empty_transaction(id),
                None => {}
            }
            self.faults.watched_matches.push_back(id);
        }
    }

    fn close_interruption(&mut self, id: MatchId) {
        self.stop_probing(id);
        let Some(game) = self.matches.get_mut(&id) else { return };
        if let Some(MatchInterruption { key, has_moved, longest_pause, .. }) =
            game.interruption.take()
        {
            let totals = self.output.statistics.get_interruption_mut(&key.executor, key.began_at);
            totals.samples.record(Metric::Pause, longest_pause);
            if has_moved {
                totals.longest_move_pause = totals.longest_move_pause.max(longest_pause);
            }
        }
        if let Some(session) = &game.session {
            self.output.push(self.now, Entry::Continued { lineage: session.lineage });
        }
    }

    fn stop_probing(&mut self, id: MatchId) {
        let Some(game) = self.matches.get_mut(&id) else { return };
        if game.interruption.as_mut().is_some_and(|i| std::mem::take(&mut i.is_probing))
            && let Some(handle) =
                game.session.as_ref().and_then(|session| session.get_owner_handle())
        {
            handle.set_auto_resume(true);
        }
    }

    fn add_to_interruption(&mut self, id: MatchId, addition: &Interruption) {
        if let Some(interruption) =
            self.matches.get(&id).and_then(|game| game.interruption.as_ref())
        {
            let InterruptionKey { executor, began_at } = &interruption.key;
            self.output.statistics.get_interruption_mut(executor, *began_at).merge(addition);
        }
    }

    /// At the end of the drain, a match that is still waiting has an infinite recovery time.
    pub(super) fn give_up_interruptions(&mut self) {
        let interrupted = self.matches.values().filter(|game| game.interruption.is_some());
        for id in interrupted.map(|game| game.id).collect::<Vec<_>>() {
            let game = &self.matches[&id];
            let Some(interruption) = &game.interruption else { continue };
            let was_probed = interruption.was_probed;
            let idle_since =
                if interruption.is_served { self.now } else { interruption.key.began_at };
            let waiting_since = game.waiting_since.unwrap_or(idle_since);
            let is_waiting = self.now - waiting_since > SECOND && game.ended_at.is_none();
            let never = (is_waiting && !was_probed).then_some(Nanos::MAX);
            let mut addition = match game.is_sampled() {
                true => Interruption {
                    latest_writable_at: never,
                    latest_unserved_lock_at: never.and(interruption.refused_at),
                    ..Interruption::default()
                },
                false => Interruption { latest_resume_at: never, ..Interruption::default() },
            };
            if is_waiting && game.waiting_since.is_some() {
                self.output.statistics.longest_pause = Nanos::MAX;
                addition.samples.record(Metric::Pause, Nanos::MAX);
                addition.longest_move_pause = if interruption.has_moved { Nanos::MAX } else { 0 };
            }
            self.add_to_interruption(id, &addition);
            if !was_probed {
                self.stop_probing(id);
            }
        }
    }

    /// Writes to a record of a sampled match until the ledger accepts it.
    fn send_probe(&mut self, id: MatchId) {
        let Some(game) = self.matches.get_mut(&id).filter(|game| game.is_sampled()) else { return };
        let Some(session) = &game.session else { return };
        let record = session.records[self.random.random_range(0..session.records.len())];
        game.foreign_request_count += 1;
        let sent_at = self.now;
        self.send_write(record, Some(id), false, PROBE_DELAY, move |this, outcome| {
            let mut addition = Interruption::default();
            let interruption =
                this.matches.get_mut(&id).and_then(|game| game.interruption.as_mut());
            match (outcome, interruption) {
                (WriteOutcome::Accepted, Some(interruption)) => {
                    interruption.was_probed = true;
                    addition.latest_unserved_lock_at = interruption.refused_at;
                    (addition.confirmed_probes, addition.latest_writable_at) = (1, Some(this.now));
                }
                (WriteOutcome::Delegated(number), Some(interruption))
                    if number == interruption.delegation =>
                {
                    interruption.refused_at = Some(sent_at);
                    addition.latest_refused_probe_at = Some(sent_at);
                    this.send_probe(id);
                }
                _ => this.send_probe(id),
            }
            this.add_to_interruption(id, &addition);
        });
    }
}
