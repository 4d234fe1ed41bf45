//! Readers and direct writers.
//!
//! Popularity ranks are dealt to the shards in turn. Every shard runs the whole Poisson process and
//! keeps the requests whose rank is its own, so together they have the scenario's rate and skew.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use leasehold_checker::{Event, Nanos, Read, RecordId, Values};
use leasehold_client::{Client, Error, NodeChoice, ReadOptions, Records, Transaction};
use leasehold_protocol::{self as protocol, KeyList, Version};
use rand::Rng;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use super::Generator;
use super::matches::{Match, MatchId, Session};
use super::sessions::ForeignRecord;
use crate::clock::SECOND;
use crate::meter::Entry;
use crate::report::Metric;
use crate::run::Run;
use crate::sampling::{Purpose, create_generator, draw_next_time, draw_rank};
use crate::scenario::Action;

/// Bounds the memory during a ledger outage. A request beyond it has an infinite latency.
const MAX_REQUESTS_IN_FLIGHT: usize = 250_000;
/// A generator that has fallen behind still reads its sockets this often.
const MAX_REQUESTS_PER_INTERVAL: usize = 512;
/// A match this close to its end counts as ending.
const ENDING_MARGIN: Nanos = 3 * SECOND;
/// The resolution at which the start times of requests in flight are kept.
const EPOCH: Nanos = SECOND / 8;
/// A prime above any pool's size, so that multiplying by it permutes the pool.
const PERMUTATION_FACTOR: u64 = 4_294_967_311;

#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestKind {
    Read,
    Write,
    AddedWrite,
}

struct PoissonProcess {
    kind: RequestKind,
    rate_per_s: f64,
    next_at: Nanos,
    end_at: Nanos,
    random: SmallRng,
}

struct ReadableMatch {
    id: MatchId,
    records: Arc<[RecordId]>,
    keys: KeyList,
    /// Present if the match has private records.
    owner: Option<Client>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteOutcome {
    Accepted,
    /// The delegation with this number had the record.
    Delegated(u64),
    Failed,
}

pub struct Traffic {
    processes: Vec<PoissonProcess>,
    /// By rank within the shard.
    readable: Vec<ReadableMatch>,
    ranks: FxHashMap<MatchId, usize>,
    /// The number of requests in flight, by the epoch of their scheduled time.
    in_flight: BTreeMap<Nanos, u32>,
    writer: Client,
    added_writer: Client,
    node_count: u16,
    next_node: u16,
    next_write_id: u64,
    permutation_offset: u64,
}

impl Traffic {
    pub fn new(run: &Run, shard: u32, client: &Client) -> Self {
        let (scenario, timeline) = (&run.plan.scenario, &run.plan.timeline);
        let mut loads = vec![
            (RequestKind::Read, scenario.readers.reads_per_s, 0..Nanos::MAX),
            (RequestKind::Write, scenario.writers.writes_per_s, 0..Nanos::MAX),
        ];
        for (action, kind) in
            [(Action::AddReads, RequestKind::Read), (Action::AddWrites, RequestKind::AddedWrite)]
        {
            loads.extend(scenario.list_events(action).map(|event| {
                let end = timeline.get_event_time(event.at_s + event.duration_s);
                (kind, event.count.into(), timeline.get_event_time(event.at_s)..end)
            }));
        }
        let processes = (0..).zip(loads).map(|(index, (kind, rate_per_s, range)): (u64, _)| {
            let mut random =
                create_generator(scenario.seed, Purpose::Traffic, index << 32 | u64::from(shard));
            let next_at = draw_next_time(&mut random, range.start, rate_per_s);
            PoissonProcess { kind, rate_per_s, next_at, end_at: range.end, random }
        });
        let signers = &run.environment.signers;
        let mut order = create_generator(scenario.seed, Purpose::RecordOrder, shard.into());
        Self {
            processes: processes.collect(),
            readable: Vec::new(),
            ranks: FxHashMap::default(),
            in_flight: BTreeMap::new(),
            writer: client.with_key(signers.writer.clone()),
            added_writer: client.with_key(signers.added_writer.clone()).without_overload_retry(),
            node_count: run.environment.profile.list_ledger_addresses().len() as u16,
            next_node: 0,
            next_write_id: u64::from(shard) << 40,
            permutation_offset: order.random::<u32>().into(),
        }
    }

    /// Returns a time at or before that of every request in flight.
    pub fn get_oldest_time(&self) -> Nanos {
        self.in_flight.first_key_value().map_or(Nanos::MAX, |(epoch, _)| epoch * EPOCH)
    }

    fn begin_request(&mut self, at: Nanos) {
        *self.in_flight.entry(at / EPOCH).or_default() += 1;
    }

    fn end_request(&mut self, at: Nanos) {
        let count = self.in_flight.entry(at / EPOCH).or_insert(1);
        *count -= 1;
        if *count == 0 {
            self.in_flight.remove(&(at / EPOCH));
        }
    }

    /// A new match gets a random rank. One under a new name keeps its rank.
    pub fn add_readable(
        &mut self,
        id: MatchId,
        session: &Session,
        owner: Option<Client>,
        random: &mut impl Rng,
    ) {
        let entry = ReadableMatch {
            id,
            records: session.records.clone(),
            keys: session.keys.clone(),
            owner,
        };
        if let Some(&rank) = self.ranks.get(&id) {
            return self.readable[rank] = entry;
        }
        let (last, rank) = (self.readable.len(), random.random_range(0..=self.readable.len()));
        self.readable.push(entry);
        self.readable.swap(rank, last);
        self.ranks.extend([rank, last].map(|rank| (self.readable[rank].id, rank)));
    }

    pub fn remove_readable(&mut self, id: MatchId) {
        let Some(rank) = self.ranks.remove(&id) else { return };
        self.readable.swap_remove(rank);
        self.ranks.extend(self.readable.get(rank).map(|moved| (moved.id, rank)));
    }
}

pub fn to_read_event(
    started_at: Nanos,
    node: u16,
    records: Vec<RecordId>,
    answer: &Records,
    is_final: bool,
) -> Event {
    let to_lock = |metadata: &protocol::RecordMetadata| {
        metadata.delegation.map(|(number, sequence)| (number.0, sequence.0))
    };
    let values = Values::new(answer.records.values.iter());
    let locks = answer.records.metadata.iter().map(to_lock).collect();
    Event::Read(Box::new(Read {
        started_at,
        node,
        height: answer.height.0,
        records,
        values,
        locks,
        is_final,
    }))
}

impl<'a> Generator<'a> {
    pub(super) fn send_due_traffic(&mut self) {
        for index in 0..self.traffic.processes.len() {
            let mut request_count = 0;
            while request_count < MAX_REQUESTS_PER_INTERVAL
                && let Some((kind, scheduled_at, rank)) = self.draw_due_request(index)
            {
                let Some(rank) = rank else { continue };
                request_count += 1;
                self.output.record_delay(&self.run.plan.timeline, scheduled_at, self.now, false);
                match kind {
                    _ if self.requests.len() >= MAX_REQUESTS_IN_FLIGHT => {
                        self.output.increment_counter("requests_dropped");
                        self.record_completion(kind, scheduled_at, false);
                    }
                    RequestKind::Read => self.send_read(scheduled_at, rank as usize),
                    _ => self.send_scheduled_write(kind, scheduled_at, rank),
                }
            }
        }
    }

    /// The last element is the rank within this shard, or `None` for another shard's request.
    fn draw_due_request(&mut self, index: usize) -> Option<(RequestKind, Nanos, Option<u64>)> {
        let (plan, process) = (&self.run.plan, &mut self.traffic.processes[index]);
        let scheduled_at =
            Some(process.next_at).filter(|&at| at <= self.now && at < process.end_at)?;
        process.next_at = draw_next_time(&mut process.random, scheduled_at, process.rate_per_s);
        let (count, skew) = match process.kind {
            RequestKind::Read => (self.traffic.readable.len(), plan.scenario.readers.skew),
            _ => (plan.get_writer_indexes(0).len(), plan.scenario.writers.skew),
        };
        let shard_count = u64::from(plan.shard_count);
        let rank = draw_rank(&mut process.random, count as u64 * shard_count, skew);
        let own_rank = rank.filter(|rank| rank % shard_count == u64::from(self.shard));
        Some((process.kind, scheduled_at, own_rank.map(|rank| rank / shard_count)))
    }

    fn record_completion(&mut self, kind: RequestKind, scheduled_at: Nanos, is_success: bool) {
        let metric = match kind {
            RequestKind::Read => Metric::Read,
            RequestKind::Write => Metric::DirectWrite,
            RequestKind::AddedWrite => return,
        };
        self.output
            .push(self.now, Entry::Completed { metric, lineage: None, scheduled_at, is_success });
    }

    fn send_read(&mut self, scheduled_at: Nanos, rank: usize) {
        let target = &self.traffic.readable[rank];
        let (records, keys) =
            if self.random.random_bool(self.run.plan.scenario.readers.whole_match_fraction) {
                (target.records.to_vec(), target.keys.clone())
            } else {
                let index = self.random.random_range(0..target.records.len());
                let keys =
                    KeyList::new([target.keys.get_key(index as u16)]).expect("the key is valid");
                (vec![target.records[index]], keys)
            };
        let client = target.owner.as_ref().unwrap_or(&self.client).clone();
        self.start_read(client, records, keys, Some(scheduled_at));
    }

    /// Shows the checker a program's state, which it may be unable to compute after a lost ack.
    pub(super) fn read_whole_match(&mut self, id: MatchId) {
        let Some(game) = self.matches.get(&id) else { return };
        let Some(session) = &game.session else { return };
        let key = self.run.environment.signers.get_owner(game.group, id + u64::from(self.shard));
        let (records, keys) = (session.records.to_vec(), session.keys.clone());
        self.start_read(self.client.with_key(key.clone()), records, keys, None);
    }

    /// A read without `scheduled_at` is not timed.
    fn start_read(
        &mut self,
        client: Client,
        records: Vec<RecordId>,
        keys: KeyList,
        scheduled_at: Option<Nanos>,
    ) {
        let node = (self.traffic.next_node + 1) % self.traffic.node_count;
        self.traffic.next_node = node;
        let started_at = self.now;
        let begun_at = scheduled_at.unwrap_or(started_at);
        self.traffic.begin_request(begun_at);
        // On one machine the leader has no link to saturate, and its answers are checked too.
        let is_local = self.run.plan.scenario.cluster.machine_count == 1;
        let choice = if is_local { NodeChoice::Preferred(node) } else { NodeChoice::Any };
        let options = ReadOptions { node: choice, ..ReadOptions::default() };
        let request = async move { client.read_with_options(keys, options).await };
        self.start_request(request, move |this, result| {
            this.traffic.end_request(begun_at);
            if let Some(scheduled_at) = scheduled_at {
                this.record_completion(RequestKind::Read, scheduled_at, result.is_ok());
            }
            match result {
                // Another owner's match has taken a record of one that ended.
                Ok(answer) if answer.iter().any(|record| record.is_private) => {
                    this.output.increment_counter("withheld_reads");
                    let mut pairs = answer.iter().zip(&records);
                    if pairs.any(|(record, &id)| record.is_private && !this.run.plan.is_private(id))
                    {
                        this.output.statistics.add_failure("a read withheld a public record");
                    }
                }
                Ok(answer) => {
                    this.record_event(to_read_event(started_at, node, records, &answer, false))
                }
                Err(error) => this.output.count_error("read", &error),
            }
        });
    }

    fn send_scheduled_write(&mut self, kind: RequestKind, scheduled_at: Nanos, rank: u64) {
        let (plan, writers) = (&self.run.plan, &self.run.plan.scenario.writers);
        if kind == RequestKind::Write
            && self.random.random_bool(writers.delegated_fraction)
            && let Some((id, record)) = self.choose_delegated_record(writers.skew)
        {
            return self.send_write(record, Some(id), false, Duration::ZERO, |_, _| {});
        }
        let pool = plan.get_writer_pool();
        let indexes = plan.get_writer_indexes(self.shard);
        let offset =
            (rank * PERMUTATION_FACTOR + self.traffic.permutation_offset) % indexes.len() as u64;
        let record = RecordId { pool, index: indexes.start + offset as u32 };
        let is_added = kind == RequestKind::AddedWrite;
        self.send_write(record, None, is_added, Duration::ZERO, move |this, outcome| {
            this.record_completion(kind, scheduled_at, outcome == WriteOutcome::Accepted);
        });
    }

    /// `holder` is the match that has `record`, and has counted this request.
    pub(super) fn send_write(
        &mut self,
        record: RecordId,
        holder: Option<MatchId>,
        is_added: bool,
        delay: Duration,
        complete: impl FnOnce(&mut Self, WriteOutcome) + 'a,
    ) {
        let (write_id, started_at, mut value) = (self.traffic.next_write_id, self.now, Vec::new());
        self.traffic.next_write_id += 1;
        self.traffic.begin_request(started_at);
        self.run.plan.contents.fill_written_value(record, write_id, &mut value);
        let transaction = Transaction::new().put(self.run.plan.format_key(record), value);
        let client =
            if is_added { &self.traffic.added_writer } else { &self.traffic.writer }.clone();
        let request = async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            client.write(transaction).await
        };
        self.start_request(request, move |this, result| {
            this.traffic.end_request(started_at);
            let name = if is_added { "added_write" } else { "write" };
            let outcome = match result {
                Ok(Version::Ledger { height, index }) => {
                    this.output.increment_counter(&format!("{name}_accepted"));
                    this.record_event(Event::Written { record, write_id, height: height.0, index });
                    WriteOutcome::Accepted
                }
                Err(Error::Refused(protocol::Error::Delegated { delegation, .. })) => {
                    this.output.increment_counter("write_delegated");
                    this.record_event(Event::Refused { record });
                    WriteOutcome::Delegated(delegation.0)
                }
                Err(error @ Error::Refused(_)) => {
                    this.output.count_error(name, &error);
                    WriteOutcome::Failed
                }
                _ => {
                    this.output.increment_counter(&format!("{name}_outcome_unknown"));
                    this.record_event(Event::WriteUndecided { record, write_id });
                    holder.into_iter().for_each(|id| this.withhold_record(id, record));
                    WriteOutcome::Failed
                }
            };
            complete(this, outcome);
            holder.into_iter().for_each(|id| this.complete_foreign_request(id));
        });
    }

    /// Draws by `skew` among the matches that satisfy `is_eligible`.
    pub(super) fn choose_match(
        &mut self,
        skew: f64,
        is_eligible: impl Fn(&Match) -> bool,
    ) -> Option<MatchId> {
        const MAX_DRAWS: usize = 16;
        let readable = &self.traffic.readable;
        let draws =
            (0..MAX_DRAWS).map_while(|_| draw_rank(&mut self.random, readable.len() as u64, skew));
        let mut ids =
            draws.map(|rank| rank as usize).chain(0..readable.len()).map(|rank| readable[rank].id);
        ids.find(|id| self.matches.get(id).is_some_and(|game| is_eligible(game)))
    }

    /// Skips matches that are ending or interrupted. The caller sends a request for the record.
    pub(super) fn choose_delegated_record(&mut self, skew: f64) -> Option<ForeignRecord> {
        let earliest_end = self.now + ENDING_MARGIN;
        let id = self.choose_match(skew, |game| {
            let is_ending = game.ended_at.is_some() || game.end_at < earliest_end;
            !is_ending
                && game.interruption.is_none()
                && game.session.as_ref().is_some_and(Session::is_open)
        })?;
        let game = self.matches.get_mut(&id)?;
        let records = &game.session.as_ref()?.records;
        game.foreign_request_count += 1;
        Some((id, records[self.random.random_range(0..records.len())]))
    }
}
