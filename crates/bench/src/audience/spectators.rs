//! Observers of the broadcast matches, each with its own token and connection.
//!
//! One match may have more spectators than a process has sockets. So they find it in a ledger
//! record, and their copies meet the model and the ticks' times only in the merged report.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use leasehold_checker::{Nanos, ViolationKind};
use leasehold_client::{Client, Delegation, Error, Event, EventStream, Records, State};
use leasehold_protocol::{Access, DelegationNumber, EndReason, Height, Token, format_token};
use serde::{Deserialize, Serialize};

use super::{DownloadMeter, update_copy};
use crate::clock::{SECOND, to_nanos};
use crate::report::{Partial, Receiver};
use crate::run::{Run, lock};
use crate::sampling::{Purpose, create_generator, draw_rank};

/// A tick takes a thread about 30 ms for this many, which counts toward their delivery times.
const MAX_SPECTATORS_PER_THREAD: usize = 2500;
const MAX_JOINS_IN_FLIGHT: usize = 256;
const MIN_DRAIN_DURATION: Nanos = 2 * SECOND;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Over a month.
const TOKEN_VALIDITY_BLOCKS: u64 = 10_000_000;
/// A spectator is silent after this long plus two tick periods without an update.
const MIN_SILENCE: Nanos = SECOND / 10;
/// What arrives this soon after a silence has waited for its end.
const CATCH_UP_DURATION: Nanos = SECOND / 10;
/// A snapshot that skips more sequences times only the last ones.
const MAX_SKIPPED_COUNT: u64 = 1000;

/// The value of a rank's record.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Broadcast {
    pub origin: DelegationNumber,
    /// The arguments of `Signers::get_owner`.
    pub owner: (u32, u64),
}

#[derive(Default)]
struct Spectator {
    /// Among all processes.
    number: u32,
    rank: u32,
    /// Its latest match.
    broadcast: Option<Broadcast>,
    handle: Option<Delegation>,
    copy: Option<Box<State>>,
    /// When it last got something or began to join, while it has a live match.
    waiting_since: Option<Nanos>,
    /// The start and the end of its latest silence.
    silence: Option<(Nanos, Nanos)>,
    has_joined: bool,
}

struct Spectators<'a> {
    run: &'a Run,
    client: Client,
    stream: EventStream,
    spectators: Vec<Spectator>,
    /// The indexes of those without a match.
    idle: VecDeque<usize>,
    joins: FuturesUnordered<LocalBoxFuture<'static, (usize, Result<Delegation, Error>)>>,
    /// By rank, as of `height`.
    broadcasts: Vec<Option<Broadcast>>,
    height: Height,
    delay: Nanos,
    statistics: Partial,
}

/// Returns the number and the rank of each of this process's spectators, by thread.
pub fn divide_spectators(run: &Run) -> Vec<Vec<(u32, u32)>> {
    let (scenario, settings) = (&run.plan.scenario, &run.plan.scenario.spectators);
    let mut random = create_generator(scenario.seed, Purpose::Spectators, 0);
    let ranks =
        std::iter::from_fn(|| draw_rank(&mut random, settings.match_count.into(), settings.skew));
    let is_own = |(number, _): &(u32, u32)| {
        run.environment.shards.contains(&(number % run.plan.shard_count))
    };
    let own = Vec::from_iter((0..settings.count).zip(ranks.map(|rank| rank as u32)).filter(is_own));
    let thread_count = own.len().div_ceil(MAX_SPECTATORS_PER_THREAD);
    let list_share = |index| own.iter().copied().skip(index).step_by(thread_count).collect();
    (0..thread_count).map(list_share).collect()
}

pub async fn run_spectators(run: &Run, numbers_and_ranks: Vec<(u32, u32)>) -> Result<()> {
    let (plan, profile) = (&run.plan, &run.environment.profile);
    let (client, reader) = (Client::new(profile)?, Client::new(profile)?);
    let to_spectator = |(number, rank)| Spectator { number, rank, ..Spectator::default() };
    let ranks = 0..plan.scenario.spectators.match_count;
    let mut this = Spectators {
        run,
        stream: client.create_event_stream(),
        client,
        idle: (0..numbers_and_ranks.len()).collect(),
        spectators: numbers_and_ranks.into_iter().map(to_spectator).collect(),
        joins: FuturesUnordered::new(),
        broadcasts: vec![None; ranks.len()],
        height: Height(0),
        delay: to_nanos(plan.scenario.spectators.delay_s),
        statistics: Partial::default(),
    };
    let keys = Vec::from_iter(ranks.map(|rank| plan.format_broadcast_key(rank)));
    let (mut reads, mut events) = (FuturesUnordered::new(), VecDeque::new());
    let (mut download, mut is_warming_up) = (DownloadMeter::new(Receiver::Spectator), true);
    let mut timer = tokio::time::interval(POLL_INTERVAL);
    // The last measured ticks need time to arrive, and the ticks go on meanwhile.
    let mut pending_work = Some(run.add_pending_work());
    while !run.is_over() && !run.is_drained(run.clock.read()) {
        tokio::select! {
            // A handle's events are read before the result of its join.
            biased;
            _ = timer.tick() => {
                if reads.is_empty() && !this.idle.is_empty() {
                    reads.push(reader.read(&keys));
                }
                let (now, all) = (run.clock.read(), this.spectators.iter());
                let count = all.clone().filter(|spectator| spectator.copy.is_some()).count();
                let sample = (this.client.count_received_bytes(), count);
                download.record_sample(&plan.timeline, now, sample, &mut this.statistics);
                pending_work.take_if(|_| now >= plan.timeline.window.end + this.delay + MIN_DRAIN_DURATION);
                if now >= plan.timeline.window.start && std::mem::take(&mut is_warming_up) {
                    for _ in all.filter(|spectator| !spectator.has_joined) {
                        this.statistics.add_failure("a spectator did not join within warmup_s");
                    }
                }
            }
            () = this.stream.receive_events(&mut events) => {
                let now = run.clock.read();
                events.drain(..).for_each(|(tag, event)| this.handle_event(tag as usize, &event, now));
            }
            Some((index, result)) = this.joins.next() => this.handle_join(index, result),
            Some(result) = reads.next() => this.handle_broadcasts(result),
        }
    }
    let now = run.clock.read();
    for index in 0..this.spectators.len() {
        this.end_wait(index, now);
        // The ticks that it still lacks have no arrival, so they would be in no percentile.
        if let Some(state) = &this.spectators[index].copy {
            this.statistics.broadcasts.add_last_copy(state.delegation.0, state.sequence.0);
        }
    }
    lock(&run.partial).merge(this.statistics);
    Ok(())
}

impl Spectators<'_> {
    fn handle_broadcasts(&mut self, result: Result<Records, Error>) {
        let Ok(answer) = result else {
            return self.statistics.add_count("broadcast_reads_failed", 1);
        };
        let parse = |value: Option<&[u8]>| serde_json::from_slice(value?).ok();
        self.broadcasts = answer.records.values.iter().map(parse).collect();
        self.height = answer.height;
        self.start_joins(self.idle.len());
    }

    /// Tries the next `candidate_count` idle spectators.
    fn start_joins(&mut self, candidate_count: usize) {
        for _ in 0..candidate_count {
            let has_room = self.joins.len() < MAX_JOINS_IN_FLIGHT;
            let Some(index) = self.idle.pop_front_if(|_| has_room) else { return };
            let spectator = &mut self.spectators[index];
            let broadcast = self.broadcasts[spectator.rank as usize];
            let Some(Broadcast { origin, owner }) =
                broadcast.filter(|_| broadcast != spectator.broadcast)
            else {
                self.idle.push_back(index);
                continue;
            };
            spectator.broadcast = broadcast;
            // A new match has nothing to show until it is as old as the delay.
            spectator.waiting_since.get_or_insert(self.run.clock.read() + self.delay);
            let access = match NonZeroU32::new(self.delay.div_ceil(SECOND / 1000) as u32) {
                Some(delay_ms) => Access::DelayedObserver { origin, delay_ms },
                None => Access::Observer { origin },
            };
            let key = self.run.environment.signers.get_owner(owner.0, owner.1);
            let token = Token {
                chain_id: self.run.environment.profile.chain_id,
                signer: key.get_public_key(),
                // Equal tokens would share their rate limits and the check of their signature.
                valid_until_height: self.height
                    + TOKEN_VALIDITY_BLOCKS
                    + u64::from(spectator.number),
                access,
            };
            let builder = self.client.join(format_token(&token.sign(key)));
            let join =
                builder.subscribe().dedicated_connection().events(&self.stream, index as u64);
            self.joins.push(join.into_future().map(move |result| (index, result)).boxed_local());
        }
    }

    fn handle_join(&mut self, index: usize, result: Result<Delegation, Error>) {
        let spectator = &mut self.spectators[index];
        match result {
            Ok(handle) if handle.wait_until_closed().now_or_never().is_some() => {
                self.leave_match(index);
            }
            Ok(handle) => (spectator.handle, spectator.has_joined) = (Some(handle), true),
            Err(Error::Ended(_)) => self.leave_match(index),
            Err(error) => {
                spectator.broadcast = None;
                self.idle.push_back(index);
                match error.get_code() {
                    "overloaded" | "unavailable" => {
                        self.statistics.add_count("spectator_retries", 1)
                    }
                    _ => {
                        self.statistics.add_failure(format!("a spectator could not join: {error}"))
                    }
                }
                return;
            }
        }
        self.start_joins(1);
    }

    fn leave_match(&mut self, index: usize) {
        let spectator = &mut self.spectators[index];
        (spectator.handle, spectator.copy, spectator.waiting_since) = (None, None, None);
        self.idle.push_back(index);
    }

    fn handle_event(&mut self, index: usize, event: &Event, now: Nanos) {
        let spectator = &mut self.spectators[index];
        match event {
            // The match has not ticked since the last update.
            Event::Ended(info)
                if info.end.as_ref().is_some_and(|end| end.reason == EndReason::Finished) =>
            {
                return spectator.waiting_since = None;
            }
            Event::RolledBack { rollback, .. } if self.delay > 0 => {
                let message =
                    format!("a spectator saw the rollback of delegation {}", rollback.delegation);
                self.statistics.violations.add(ViolationKind::EarlyCopy, message);
            }
            Event::Closed(reason) => {
                if !matches!(**reason, Error::Ended(_) | Error::Conflict(_))
                    && spectator.copy.is_some()
                {
                    self.statistics.add_failure(format!("a spectator's handle closed: {reason}"));
                }
                // Otherwise the result of the join is still to come.
                if spectator.handle.is_some() {
                    self.leave_match(index);
                }
                return;
            }
            _ => {}
        }
        let previous = spectator.copy.as_ref().map(|state| (state.delegation.0, state.sequence.0));
        let Some(copy) = update_copy(&mut spectator.copy, event, &mut self.statistics) else {
            return;
        };
        self.end_wait(index, now);
        let spectator = &mut self.spectators[index];
        spectator.waiting_since = Some(now);
        let broadcasts = &mut self.statistics.broadcasts;
        broadcasts.get_state_mut(copy.delegation, copy.sequence).add_copy(copy.digest, now);
        let Some((_, previous_sequence)) = previous else { return };
        let silence = spectator.silence.filter(|&(_, end)| now <= end + CATCH_UP_DURATION);
        // A snapshot delivers the transactions that it skips.
        let first = (previous_sequence + 1).max(copy.sequence.saturating_sub(MAX_SKIPPED_COUNT));
        for sequence in first..=copy.sequence {
            let state = broadcasts.get_state_mut(copy.delegation, sequence);
            state.add_arrival(now, silence.map(|(start, _)| start));
        }
    }

    fn end_wait(&mut self, index: usize, now: Nanos) {
        let (plan, spectator) = (&self.run.plan, &mut self.spectators[index]);
        let (Some(since), Some(broadcast)) = (spectator.waiting_since, spectator.broadcast) else {
            return;
        };
        let period =
            to_nanos(1.0 / plan.scenario.match_groups[broadcast.owner.0 as usize].ticks_per_s);
        if now.saturating_sub(since) > MIN_SILENCE + 2 * period {
            spectator.silence = Some((since, now));
        }
        if since < plan.timeline.window.end && now > plan.timeline.window.start {
            let longest = &mut self.statistics.longest_spectator_pause;
            *longest = now.saturating_sub(since).max(*longest);
        }
    }
}
