//! When matches arrive and end, and which records and executor each gets.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use leasehold_checker::{Nanos, RecordId};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::Generator;
use super::matches::{Match, MatchId};
use crate::clock::{SECOND, to_nanos};
use crate::run::Run;
use crate::sampling::{
    Purpose, create_generator, draw_next_time, draw_rank, draw_residual_lifetime,
};
use crate::scenario::Action;

const READ_DURATION_AFTER_END: Nanos = 30 * SECOND;
/// The initial requests that all shards together have in flight: three blocks at the default
/// budget. More would only be refused as overload.
const INITIAL_REQUEST_WINDOW: u32 = 2400;
/// Spreads the final hand-back of all matches over this time.
const FINAL_END_DURATION: Nanos = SECOND;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    /// The next arrival of a group's Poisson process.
    Arrive(u32),
    StartAddedMatch,
    EndRandomMatch,
    End(MatchId),
    StopReading(MatchId),
    CheckWarmup,
}

pub struct Population {
    tasks: BinaryHeap<Reverse<(Nanos, Task)>>,
    /// Draws only in the order of `tasks`, so the same seed gives the same matches.
    random: SmallRng,
    next_match_id: MatchId,
    /// By group. The most recently returned are last.
    free_records: Vec<Vec<RecordId>>,
    /// Executor indexes by rank.
    executor_order: Vec<u32>,
    unrequested_matches: VecDeque<MatchId>,
    pub initial_request_count: u32,
}

impl Population {
    pub fn new(run: &Run, shard: u32) -> Self {
        let (plan, scenario) = (&run.plan, &run.plan.scenario);
        let mut random = create_generator(scenario.seed, Purpose::Arrivals, shard.into());
        let mut tasks = vec![(plan.timeline.window.start, Task::CheckWarmup)];
        for (index, group) in (0..).zip(&scenario.match_groups) {
            let rate = group.get_arrivals_per_s() / f64::from(plan.shard_count);
            tasks.push((draw_next_time(&mut random, 0, rate), Task::Arrive(index)));
        }
        for (action, task) in [
            (Action::StartMatches, Task::StartAddedMatch),
            (Action::EndMatches, Task::EndRandomMatch),
        ] {
            for event in scenario.list_events(action) {
                tasks.extend((shard..event.count).step_by(plan.shard_count as usize).map(
                    |index| {
                        let offset_s = event.duration_s * f64::from(index) / f64::from(event.count);
                        (plan.timeline.get_event_time(event.at_s + offset_s), task)
                    },
                ));
            }
        }
        let mut executor_order: Vec<_> = (0..run.environment.executors.len() as u32).collect();
        executor_order.shuffle(&mut create_generator(scenario.seed, Purpose::ExecutorOrder, 0));
        let list_pool = |pool| plan.list_pool_records(pool, shard..shard + 1).rev().collect();
        Self {
            tasks: tasks.into_iter().map(Reverse).collect(),
            random,
            next_match_id: u64::from(shard) << 32,
            free_records: (0..plan.get_writer_pool()).map(list_pool).collect(),
            executor_order,
            unrequested_matches: VecDeque::new(),
            initial_request_count: 0,
        }
    }

    fn schedule_task(&mut self, time: Nanos, task: Task) {
        self.tasks.push(Reverse((time, task)));
    }

    /// Returns `None` without a skew: the ledger's own placement is then already even.
    pub fn draw_executor(&self, random: &mut impl Rng, skew: f64) -> Option<u32> {
        let rank =
            draw_rank(random, self.executor_order.len() as u64, skew).filter(|_| skew > 0.0)?;
        Some(self.executor_order[rank as usize])
    }

    /// The next match takes them in the same order.
    pub fn return_records(&mut self, records: impl DoubleEndedIterator<Item = RecordId>) {
        records.rev().for_each(|record| self.free_records[record.pool as usize].push(record));
    }
}

impl Generator<'_> {
    pub(super) fn create_initial_matches(&mut self) {
        let plan = &self.run.plan;
        let mut ids = Vec::new();
        for (index, group) in (0..).zip(&plan.scenario.match_groups) {
            for _ in 0..plan.divide_count(group.count, self.shard) {
                let lifetime_s =
                    draw_residual_lifetime(&mut self.population.random, group.lifetime_s);
                ids.push(self.create_match(index, 0, lifetime_s, true));
            }
        }
        ids.shuffle(&mut self.population.random);
        self.population.unrequested_matches = ids.into();
    }

    fn create_match(
        &mut self,
        group: u32,
        at: Nanos,
        lifetime_s: f64,
        is_initial: bool,
    ) -> MatchId {
        let scenario = &self.run.plan.scenario;
        let settings = &scenario.match_groups[group as usize];
        let mut random = SmallRng::from_rng(&mut self.population.random);
        let id = self.population.next_match_id;
        self.population.next_match_id += 1;
        let drawn_count = random.random_range(settings.record_count[0]..=settings.record_count[1]);
        let record_count = (self.run.plan.contents.get_recorded_count(group, id))
            .map_or(drawn_count + settings.count_guarded_records(), u32::from);
        let game = Match {
            id,
            group,
            arrived_at: at,
            end_at: at + to_nanos(lifetime_s),
            ended_at: None,
            is_initial,
            record_count,
            executor: self.population.draw_executor(&mut random, scenario.cluster.executor_skew),
            attempt_count: 0,
            scheduled_timer_ticks: random.random(),
            session: None,
            waiting_since: None,
            has_been_acknowledged: false,
            interruption: None,
            protection_counted_until: None,
            unprotected_s: 0.0,
            foreign_request_count: 0,
        };
        self.population.schedule_task(game.end_at, Task::End(id));
        if settings.get_sends_per_s() > 0.0 {
            self.ticks.schedule_first_tick(
                at.saturating_add(to_nanos(random.random::<f64>() / settings.get_sends_per_s())),
                id,
            );
        }
        self.matches.insert(id, Box::new(game));
        id
    }

    pub(super) fn update_population(&mut self) {
        while let Some(&Reverse((at, task))) = self.population.tasks.peek()
            && at <= self.now
        {
            self.population.tasks.pop();
            self.run_task(at, task);
        }
        let window = INITIAL_REQUEST_WINDOW.div_ceil(self.run.plan.shard_count);
        while self.population.initial_request_count < window
            && let Some(id) = self.population.unrequested_matches.pop_front()
        {
            self.request_delegation(id, None);
        }
    }

    fn run_task(&mut self, at: Nanos, task: Task) {
        let plan = &self.run.plan;
        match task {
            Task::Arrive(_) | Task::StartAddedMatch | Task::EndRandomMatch if self.is_stopping => {}
            Task::Arrive(group) => {
                let total_rate = plan.scenario.match_groups[group as usize].get_arrivals_per_s();
                let rate = total_rate / f64::from(plan.shard_count);
                let next_at = draw_next_time(&mut self.population.random, at, rate);
                self.population.schedule_task(next_at, task);
                self.start_match(group, at);
            }
            Task::StartAddedMatch => self.start_match(0, at),
            Task::EndRandomMatch => {
                let is_live = |game: &Match| game.ended_at.is_none();
                match self.choose_match(0.0, is_live) {
                    Some(id) => self.end_match(id, at),
                    None => self.output.statistics.invalidate("end_matches found no live match"),
                }
            }
            Task::End(id) => self.end_match(id, at),
            Task::StopReading(id) => self.traffic.remove_readable(id),
            Task::CheckWarmup => {
                for _ in self.matches.values().filter(|game| game.is_initial) {
                    let message = "an initial delegation was not granted within warmup_s";
                    self.output.statistics.add_failure(message);
                }
            }
        }
    }

    fn start_match(&mut self, group: u32, at: Nanos) {
        let settings = &self.run.plan.scenario.match_groups[group as usize];
        let random = &mut self.population.random;
        let lifetime_s = random.random_range(settings.lifetime_s[0]..=settings.lifetime_s[1]);
        let overlaps = random.random_bool(settings.overlap_fraction);
        let id = self.create_match(group, at, lifetime_s, false);
        let overlap = overlaps.then(|| self.choose_delegated_record(0.0)).flatten();
        self.request_delegation(id, overlap);
    }

    fn end_match(&mut self, id: MatchId, at: Nanos) {
        self.count_protection(id);
        let Some(game) = self.matches.get_mut(&id).filter(|game| game.ended_at.is_none()) else {
            return;
        };
        game.ended_at = Some(at);
        self.population.schedule_task(at + READ_DURATION_AFTER_END, Task::StopReading(id));
        if game.session.is_none() {
            self.matches.remove(&id);
        }
        self.finish_if_ready(id);
    }

    pub(super) fn end_all_matches(&mut self) {
        let step = FINAL_END_DURATION / self.matches.len().max(1) as Nanos;
        let start = self.now.max(self.run.plan.timeline.window.end);
        for (index, &id) in (0..).zip(self.matches.keys()) {
            self.population.schedule_task(start + index * step, Task::End(id));
        }
    }

    /// Takes free records by the group's `key_layout`, as many of `count` as fit in one delegation.
    pub(super) fn take_records(&mut self, group: u32, count: u32) -> Option<Vec<RecordId>> {
        let plan = &self.run.plan;
        let free_records = &mut self.population.free_records[group as usize];
        if free_records.len() < count as usize {
            self.output.statistics.invalidate("a match was skipped because no records were free");
            return None;
        }
        if plan.is_scattered(group) {
            // Moves a uniform sample to the end.
            for last in (0..free_records.len()).rev().take(count as usize) {
                free_records.swap(last, self.random.random_range(0..=last));
            }
        }
        let mut remaining_bytes =
            plan.scenario.cluster.to_parameters().budget.get_max_delegation_bytes();
        let mut take_if_fits = |record: &mut RecordId| {
            let rest =
                remaining_bytes.checked_sub(plan.contents.get_record_bytes(*record) as usize);
            rest.inspect(|&rest| remaining_bytes = rest).is_some()
        };
        let records: Vec<_> =
            (0..count).map_while(|_| free_records.pop_if(&mut take_if_fits)).collect();
        if records.len() < count as usize {
            self.output.increment_counter("matches_cut_to_size_limit");
        }
        Some(records).filter(|records| !records.is_empty())
    }
}
