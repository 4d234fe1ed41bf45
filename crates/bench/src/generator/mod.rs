//! One shard's load. It is open loop: every request has a scheduled time that no answer moves.

mod audiences;
mod final_state;
mod interruptions;
mod interval;
mod matches;
mod output;
mod population;
mod programs;
mod sessions;
mod ticks;
mod traffic;
mod visitors;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::SyncSender;
use std::task::{Context, Poll};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use leasehold_checker::{Event, Nanos};
use leasehold_client::{Client, ClientOptions, EventStream, RequestOptions};
use leasehold_protocol::prefetch::prefetch_memory;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use crate::audience::WatchBoard;
use crate::clock::SECOND;
use crate::meter::Batch;
use crate::run::{PendingWork, Run};
use crate::sampling::{Purpose, create_generator};
use audiences::Audiences;
use interruptions::FaultTracker;
use interval::IntervalTimer;
use matches::{Match, MatchId, parse_tag};
use output::Output;
use population::Population;
use ticks::TickSchedule;
use traffic::Traffic;
use visitors::Visitors;

/// Outlasts a ledger outage, so that nearly every request has a definite outcome.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(180);
const WATERMARK_INTERVAL: Nanos = SECOND / 8;
/// The matches whose cache misses overlap.
const PREFETCH_MATCH_COUNT: usize = 16;
/// The final hand-back is given up when no match has ended for this long.
const HANDBACK_TIMEOUT: Nanos = 90 * SECOND;

/// What to do with the answer to a request.
type Completion<'a> = Box<dyn FnOnce(&mut Generator<'a>) + 'a>;

/// Each file owns the state of one mechanism, as one field. Their methods are on this type because
/// all of them act on `matches`, and an answer's completion may have to reach any mechanism.
struct Generator<'a> {
    run: &'a Run,
    shard: u32,
    /// Read after the answers that are being handled had arrived, and before any request is sent.
    now: Nanos,
    client: Client,
    stream: Rc<EventStream>,
    requests: FuturesUnordered<LocalBoxFuture<'a, Completion<'a>>>,
    matches: FxHashMap<MatchId, Box<Match>>,
    population: Population,
    ticks: TickSchedule,
    traffic: Traffic,
    visitors: Visitors,
    audiences: Audiences,
    faults: FaultTracker,
    output: Output,
    /// For choices whose order depends on the timing of answers.
    random: SmallRng,
    pending_work: Option<PendingWork<'a>>,
    next_watermark_at: Nanos,
    is_stopping: bool,
    last_progress_at: Nanos,
}

pub fn run_generator<'a>(
    run: &'a Run,
    shard: u32,
    sender: SyncSender<Batch>,
    watch_board: Option<Arc<WatchBoard>>,
    pending_work: PendingWork<'a>,
) -> Result<()> {
    let (timer, runtime) = IntervalTimer::start(shard, run.plan.shard_count)?;
    runtime.block_on(run_shard(run, shard, timer, sender, watch_board, pending_work))
}

async fn run_shard<'a>(
    run: &'a Run,
    shard: u32,
    timer: IntervalTimer,
    sender: SyncSender<Batch>,
    watch_board: Option<Arc<WatchBoard>>,
    pending_work: PendingWork<'a>,
) -> Result<()> {
    // Each shard is one match server, with one connection to each executor.
    let request = RequestOptions { timeout: REQUEST_TIMEOUT, ..RequestOptions::default() };
    let options = ClientOptions { connections_per_executor: 1, request };
    let client = Client::with_options(&run.environment.profile, options)?;
    programs::deploy_programs(run, &client).await?;
    let mut generator = Generator {
        run,
        shard,
        now: 0,
        stream: Rc::new(client.create_event_stream()),
        requests: FuturesUnordered::new(),
        matches: FxHashMap::default(),
        population: Population::new(run, shard),
        ticks: TickSchedule::default(),
        traffic: Traffic::new(run, shard, &client),
        visitors: Visitors::new(run, shard),
        audiences: Audiences::new(run, shard, options, watch_board)?,
        faults: FaultTracker::default(),
        output: Output::new(sender),
        random: create_generator(run.plan.scenario.seed, Purpose::Choices, shard.into()),
        client,
        pending_work: Some(pending_work),
        next_watermark_at: 0,
        is_stopping: false,
        last_progress_at: 0,
    };
    generator.create_initial_matches();
    while !run.clock.get_time_until(0).is_zero() && !run.is_over() {
        tokio::time::sleep(run.clock.get_time_until(0).min(Duration::from_millis(100))).await;
    }
    generator.generate_load(timer).await?;
    if !run.is_over() {
        generator.compare_final_state().await?;
    }
    generator.output.send_statistics(generator.now);
    generator.output.send_batch();
    Ok(())
}

impl<'a> Generator<'a> {
    /// Returns once the drain has ended and every match has handed its records back.
    async fn generate_load(&mut self, mut timer: IntervalTimer) -> Result<()> {
        let mut events = VecDeque::new();
        // Each turn serves all three sources and then yields, so that none can starve another. They
        // become ready only while the runtime polls its sockets, so each loop ends.
        let take_turn = |context: &mut Context| {
            while self.stream.poll_events(context, &mut events).is_ready()
                || self.audiences.poll_player_events(context, &mut events)
            {
                self.now = self.run.clock.read();
                while !events.is_empty() {
                    let count = events.len().min(PREFETCH_MATCH_COUNT);
                    self.prefetch_matches(events.range(..count).map(|(tag, _)| parse_tag(*tag).0));
                    events.drain(..count).for_each(|(tag, event)| self.handle_event(tag, event));
                }
            }
            while timer.poll_wait(context)?.is_ready() {
                self.now = self.run.clock.read();
                self.send_due_requests();
            }
            while let Poll::Ready(Some(completion)) = self.requests.poll_next_unpin(context) {
                self.now = self.run.clock.read();
                completion(self);
            }
            if self.is_done() { Poll::Ready(Ok(())) } else { Poll::Pending }
        };
        tokio::task::unconstrained(poll_fn(take_turn)).await
    }

    /// Starts `request`, and later passes its result to `complete`.
    fn start_request<T: 'a>(
        &mut self,
        request: impl Future<Output = T> + 'a,
        complete: impl FnOnce(&mut Self, T) + 'a,
    ) {
        let to_completion =
            |result| Box::new(move |this: &mut Self| complete(this, result)) as Completion<'a>;
        self.requests.push(request.map(to_completion).boxed_local());
    }

    fn prefetch_matches(&self, ids: impl Iterator<Item = MatchId>) {
        ids.filter_map(|id| self.matches.get(&id)).for_each(|game| prefetch_memory::<Match>(game));
    }

    fn record_event(&mut self, event: Event) {
        self.output.push(self.now, crate::meter::Entry::History(event));
    }

    fn send_due_requests(&mut self) {
        self.poll_faults();
        self.update_population();
        if !self.is_stopping {
            self.send_due_ticks();
            self.send_due_traffic();
            self.send_due_visits();
        }
        if self.now >= self.next_watermark_at {
            self.next_watermark_at = self.now + WATERMARK_INTERVAL;
            self.advance_phase();
        }
        self.continue_silent_matches();
        self.output.send_batch_if_due(self.now);
    }

    fn advance_phase(&mut self) {
        let oldest_due = self.ticks.get_next_time().filter(|_| !self.is_stopping);
        let oldest_request_at =
            self.traffic.get_oldest_time().min(oldest_due.unwrap_or(self.now)).min(self.now);
        self.update_audiences();
        self.record_event(Event::Watermark { oldest_request_at });
        self.output.send_statistics(self.now);
        self.faults.restart_scan();
        let window = &self.run.plan.timeline.window;
        if self.pending_work.is_some() && oldest_request_at >= window.end {
            let is_pending = |game: &Match| {
                game.interruption.is_some() || game.ended_at.is_some_and(|time| time < window.end)
            };
            self.pending_work.take_if(|_| !self.matches.values().any(|game| is_pending(game)));
        }
        if !self.is_stopping && self.run.is_drained(self.now) {
            (self.is_stopping, self.last_progress_at) = (true, self.now);
            if oldest_due.is_some_and(|time| time + SECOND < window.end) {
                self.output.statistics.invalidate("the generator could not send all of its ticks");
            }
            self.give_up_interruptions();
            self.end_all_matches();
        }
        if self.run.is_injecting.load(Ordering::SeqCst) {
            self.last_progress_at = self.now;
        }
    }

    fn is_done(&mut self) -> bool {
        if self.is_stopping && self.now > self.last_progress_at + HANDBACK_TIMEOUT {
            self.report_stuck_matches();
            return true;
        }
        let is_idle = self.is_stopping && self.matches.is_empty() && self.requests.is_empty();
        is_idle && !self.run.is_injecting.load(Ordering::SeqCst) || self.run.is_over()
    }
}
