//! Sends ticks at their scheduled times.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::fmt::Write;

use leasehold_checker::{Change, ClientShape, Event, Nanos, PLAYER_COUNT, Tick, Update};
use leasehold_client::{Error, TransactionBuffer};
use leasehold_protocol::{KeyPreamble, Operation};

use super::matches::{MatchId, Session, Writer};
use super::{Generator, PREFETCH_MATCH_COUNT};
use crate::clock::{SECOND, to_nanos};
use crate::meter::Entry;
use crate::report::Metric;

/// A generator that has fallen behind still reads its sockets this often.
const MAX_TICKS_PER_INTERVAL: usize = 1024;
/// A match without an ack for this long is interrupted, whether or not a fault was announced.
const STALL_TIMEOUT: Nanos = SECOND;
/// An odd number, which turns a tick number into the 16 pseudorandom bytes of a unit.
const UNIT_FACTOR: u128 = 0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645;

/// Records under an owned prefix. Each tick creates one, and deletes the oldest.
pub struct Units {
    pub prefix: String,
    pub live_count: u32,
}

impl Units {
    fn append_operations(
        &self,
        transaction: &mut TransactionBuffer,
        tick: u32,
        keys: &mut [String; 2],
    ) {
        for (key, unit) in keys.iter_mut().zip([tick + self.live_count, tick]) {
            key.clone_from(&self.prefix);
            write!(key, "{unit}").expect("writing to a String cannot fail");
        }
        let mut preamble = KeyPreamble::default();
        let [created, record] =
            keys.each_ref().map(|key| preamble.push_name(key).expect("the key is valid"));
        let value = u128::from(tick).wrapping_mul(UNIT_FACTOR).to_le_bytes();
        transaction.put(created, &value).push(Operation::Delete { record });
        transaction.prepend_preamble(&preamble);
    }
}

#[derive(Default)]
pub struct TickSchedule {
    first_ticks: BinaryHeap<Reverse<(Nanos, MatchId)>>,
    /// By match group. Ticks leave in time order and a group has one period, so each is sorted.
    later_ticks: Vec<VecDeque<(Nanos, MatchId)>>,
    due_ticks: Vec<(Nanos, MatchId)>,
    tick: Tick,
    transaction: TransactionBuffer,
    unit_keys: [String; 2],
}

impl TickSchedule {
    pub fn schedule_first_tick(&mut self, at: Nanos, id: MatchId) {
        self.first_ticks.push(Reverse((at, id)));
    }

    fn schedule_later_tick(&mut self, group: usize, at: Nanos, id: MatchId) {
        if group >= self.later_ticks.len() {
            self.later_ticks.resize_with(group + 1, VecDeque::new);
        }
        let queue = &mut self.later_ticks[group];
        // Only a match whose first tick was scheduled late can be out of order.
        let index = queue.iter().rposition(|&(time, _)| time <= at).map_or(0, |index| index + 1);
        queue.insert(index, (at, id));
    }

    /// Returns the time of the earliest tick, and its index in `later_ticks` if it is there.
    fn find_next_tick(&self) -> Option<(Nanos, Option<usize>)> {
        let first = self.first_ticks.peek().map(|&Reverse((at, _))| (at, None));
        let later = (self.later_ticks.iter().enumerate())
            .filter_map(|(group, queue)| Some((queue.front()?.0, Some(group))));
        later.chain(first).min()
    }

    pub fn get_next_time(&self) -> Option<Nanos> {
        self.find_next_tick().map(|(at, _)| at)
    }

    fn pop_due_tick(&mut self, now: Nanos) -> Option<(Nanos, MatchId)> {
        match self.find_next_tick().filter(|&(at, _)| at <= now)? {
            (_, Some(group)) => self.later_ticks[group].pop_front(),
            (_, None) => self.first_ticks.pop().map(|Reverse(tick)| tick),
        }
    }

    /// Counts the transactions that each writer's handle accepted, until one refuses.
    fn submit_tick(
        &mut self,
        session: &mut Session,
        counts: &mut [u16; PLAYER_COUNT],
    ) -> Result<(), Error> {
        let Self { tick, transaction, unit_keys, .. } = self;
        session.source.generate_tick(session.next_tick, tick);
        session.next_tick += 1;
        let guard = Operation::ExpectValue {
            record: session.records.len() as u16 - 1,
            value: &session.guarded_value,
        };
        let client = session.source.client;
        for (index, writer) in session.writers.iter_mut().enumerate() {
            transaction.clear();
            for update in session.source.iterate_updates(tick) {
                if !client.has_players() || update.get_player() == index {
                    append_update(transaction, update, guard);
                }
                if client == ClientShape::SingleUpdate {
                    submit_transaction(writer, transaction, &mut counts[index])?;
                }
            }
            if let Some(units) = session.units.as_ref().filter(|_| index == 0) {
                units.append_operations(transaction, session.next_tick, unit_keys);
            }
            if !transaction.as_bytes().is_empty() {
                submit_transaction(writer, transaction, &mut counts[index])?;
            }
        }
        // A recorded tick in which nothing changed is still acknowledged.
        if *counts == [0; PLAYER_COUNT] {
            submit_transaction(&mut session.writers[0], transaction, &mut counts[0])?;
        }
        Ok(())
    }
}

#[inline]
fn append_update(transaction: &mut TransactionBuffer, update: Update, guard: Operation) {
    let Update { record_index: record, change, bytes } = update;
    match change {
        Change::Patch { offset } => transaction.patch(record, offset, bytes),
        Change::Call => transaction.set_call(bytes),
        Change::Put => transaction.put(record, bytes),
        Change::Delete => transaction.push(Operation::Delete { record }),
        Change::Transfer { target, amount } => {
            transaction.push(guard).transfer(record, target, amount.into())
        }
    };
}

#[inline]
fn submit_transaction(
    writer: &mut Writer,
    transaction: &mut TransactionBuffer,
    count: &mut u16,
) -> Result<(), Error> {
    let handle = writer.handle.as_ref().expect("an open session has all its handles");
    writer.submitted_count = handle.submit(transaction)?;
    transaction.clear();
    *count += 1;
    Ok(())
}

impl Generator<'_> {
    pub(super) fn send_due_ticks(&mut self) {
        let (due_at, mut due_ticks) = (self.now, std::mem::take(&mut self.ticks.due_ticks));
        for _ in 0..MAX_TICKS_PER_INTERVAL / PREFETCH_MATCH_COUNT {
            let ticks = std::iter::from_fn(|| self.ticks.pop_due_tick(due_at));
            due_ticks.extend(ticks.take(PREFETCH_MATCH_COUNT));
            if due_ticks.is_empty() {
                break;
            }
            self.prefetch_matches(due_ticks.iter().map(|&(_, id)| id));
            due_ticks.drain(..).for_each(|(scheduled_at, id)| self.run_tick(id, scheduled_at));
        }
        self.ticks.due_ticks = due_ticks;
    }

    fn run_tick(&mut self, id: MatchId, scheduled_at: Nanos) {
        let Some(game) = self.matches.get(&id).filter(|game| game.ended_at.is_none()) else {
            return;
        };
        let group = game.group as usize;
        let settings = &self.run.plan.scenario.match_groups[group];
        let (period, has_program) =
            (to_nanos(1.0 / settings.get_sends_per_s()), settings.client.has_program());
        self.ticks.schedule_later_tick(group, scheduled_at.saturating_add(period), id);
        self.now = self.run.clock.read();
        self.output.record_delay(&self.run.plan.timeline, scheduled_at, self.now, !has_program);
        if has_program {
            self.schedule_timer_ticks(id, scheduled_at);
        }
        self.send_tick(id, scheduled_at);
    }

    fn send_tick(&mut self, id: MatchId, scheduled_at: Nanos) {
        let Some(game) = self.matches.get_mut(&id) else { return };
        let waiting_since = *game.waiting_since.get_or_insert(scheduled_at);
        let Some(session) = game.session.as_mut().filter(|session| session.is_open()) else {
            return;
        };
        let is_stalled = self.now - waiting_since > STALL_TIMEOUT
            && game.interruption.is_none()
            && game.has_been_acknowledged
            && session.has_unanswered_transactions();
        let (lineage, mut transaction_counts) = (session.lineage, [0; PLAYER_COUNT]);
        let number = session.next_tick;
        let result = self.ticks.submit_tick(session, &mut transaction_counts);
        if is_stalled {
            self.notice_interruption(id, true);
        }
        let is_submitted = transaction_counts != [0; PLAYER_COUNT];
        if is_submitted {
            let (tick, is_complete) = (Some(number), result.is_ok());
            let event =
                Event::Submitted { lineage, tick, scheduled_at, transaction_counts, is_complete };
            self.record_event(event);
        }
        match result {
            // The delegation has ended, and its events are on their way: the tick is missed.
            Ok(()) | Err(Error::RolledBack(_) | Error::Ended(_) | Error::Conflict(_)) => {}
            Err(error) => {
                self.output.count_error("tick", &error);
                if !is_submitted {
                    let (metric, lineage) = (Metric::Applied, Some(lineage));
                    let entry =
                        Entry::Completed { metric, lineage, scheduled_at, is_success: false };
                    self.output.push(self.now, entry);
                }
            }
        }
    }

    /// Hands an ended match back once none of its ticks is in flight, so that it rejects none.
    pub(super) fn finish_if_ready(&mut self, id: MatchId) {
        let Some(game) = self.matches.get_mut(&id).filter(|game| !game.is_sampled()) else {
            return;
        };
        let (Some(scheduled_at), Some(session)) = (game.ended_at, &mut game.session) else {
            return;
        };
        if !session.is_idle() || session.is_finishing {
            return;
        }
        let Some(handle) = session.get_owner_handle() else { return };
        match handle.submit_finish(&TransactionBuffer::new(), &[]) {
            Ok(number) => {
                session.is_finishing = true;
                let event = session.note_empty_transaction(number, scheduled_at);
                self.record_event(event);
            }
            // The handle's next event leads here again.
            Err(_) => self.output.increment_counter("finishes_postponed"),
        }
    }

    /// Its ack shows that the match can apply a tick. It counts in no figure of the ticks.
    pub(super) fn send_empty_transaction(&mut self, id: MatchId) {
        let session = self.matches.get_mut(&id).and_then(|game| game.session.as_mut());
        if let Some(session) = session
            && let Some(handle) = session.get_owner_handle()
            && let Ok(number) = handle.submit(&TransactionBuffer::new())
        {
            let event = session.note_empty_transaction(number, self.now);
            self.record_event(event);
        }
    }
}
