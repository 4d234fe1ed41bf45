//! Players who join a live match with records of their own, write them, and leave again.
//!
//! The checker does not model these records. A visitor that has left is the next one to join, so a
//! release that is reported as committed but has not unlocked its keys fails the run.

use std::collections::VecDeque;
use std::ops::Range;

use leasehold_checker::{LineageId, Nanos};
use leasehold_client::TransactionBuffer;
use leasehold_protocol::KeyPreamble;
use rand::rngs::SmallRng;

use super::Generator;
use super::matches::{MatchId, Session};
use crate::clock::{SECOND, to_nanos};
use crate::meter::Entry;
use crate::report::Metric;
use crate::run::Run;
use crate::sampling::{Purpose, create_generator, draw_next_time};

/// A visitor joins only a match that outlives its stay by this much.
const ENDING_MARGIN: Nanos = 5 * SECOND;
const RECORD_BYTES: usize = 64;

#[derive(Clone, Copy)]
struct Visit {
    visitor: u32,
    id: MatchId,
    lineage: LineageId,
}

/// A release that is not committed yet.
pub struct Departure {
    transaction_number: u64,
    visitor: u32,
    scheduled_at: Nanos,
}

pub struct Visitors {
    joins_per_s: f64,
    next_join_at: Nanos,
    random: SmallRng,
    unused: Range<u32>,
    unlocked: Vec<u32>,
    /// With the time of each departure, in ascending order.
    visits: VecDeque<(Nanos, Visit)>,
}

impl Visitors {
    pub fn new(run: &Run, shard: u32) -> Self {
        let scenario = &run.plan.scenario;
        let joins_per_s = scenario.visitors.joins_per_s / f64::from(run.plan.shard_count);
        let mut random = create_generator(scenario.seed, Purpose::Visitors, shard.into());
        Self {
            joins_per_s,
            next_join_at: draw_next_time(&mut random, 0, joins_per_s),
            random,
            unused: 0..u32::MAX,
            unlocked: Vec::new(),
            visits: VecDeque::new(),
        }
    }
}

impl Generator<'_> {
    pub(super) fn send_due_visits(&mut self) {
        while self.visitors.next_join_at <= self.now {
            let Visitors { joins_per_s, next_join_at, random, .. } = &mut self.visitors;
            let scheduled_at = *next_join_at;
            *next_join_at = draw_next_time(random, scheduled_at, *joins_per_s);
            self.send_join(scheduled_at);
        }
        while let Some((at, visit)) = self.visitors.visits.pop_front_if(|(at, _)| *at <= self.now) {
            let Some(transaction_number) = self.write_visitor(visit, true) else { continue };
            let departure =
                Departure { transaction_number, visitor: visit.visitor, scheduled_at: at };
            if let Some(session) = self.find_open_session(visit) {
                session.departures.push_back(departure);
            }
        }
    }

    fn send_join(&mut self, scheduled_at: Nanos) {
        let stay = to_nanos(self.run.plan.scenario.visitors.stay_s);
        let earliest_end = self.now + stay + ENDING_MARGIN;
        let groups = &self.run.plan.scenario.match_groups;
        let id = self.choose_match(0.0, |game| {
            // The benchmark's program would take a visitor's records for units.
            !groups[game.group as usize].client.has_program()
                && game.ended_at.is_none()
                && game.end_at >= earliest_end
                && game.session.as_ref().is_some_and(Session::is_open)
        });
        let Some((id, session)) = id.and_then(|id| Some((id, self.matches[&id].session.as_ref()?)))
        else {
            return self.output.increment_counter("joins_without_match");
        };
        let visitor = self.visitors.unlocked.pop().or_else(|| self.visitors.unused.next());
        let (Some(visitor), Some(handle)) = (visitor, session.get_owner_handle()) else { return };
        let visit = Visit { visitor, id, lineage: session.lineage };
        let request = handle.add_keys(self.list_visitor_keys(visitor)).into_future();
        self.start_request(request, move |this, result| {
            let (metric, lineage) = (Metric::Join, Some(visit.lineage));
            match &result {
                Ok(_) => {
                    this.write_visitor(visit, false);
                    this.visitors.visits.push_back((this.now + stay, visit));
                }
                // The delegation has ended meanwhile.
                Err(error)
                    if this.has_ended(visit)
                        || matches!(error.get_code(), "stale_delegation" | "join_refunded") =>
                {
                    return this.output.increment_counter("joins_interrupted");
                }
                Err(error) => this.output.count_error("join", error),
            }
            let is_success = result.is_ok();
            this.output
                .push(this.now, Entry::Completed { metric, lineage, scheduled_at, is_success });
        });
    }

    /// Submits a transaction that writes the visitor's records, and returns its number.
    fn write_visitor(&mut self, visit: Visit, is_leaving: bool) -> Option<u64> {
        let (keys, now) = (self.list_visitor_keys(visit.visitor), self.now);
        let (mut preamble, mut transaction) = (KeyPreamble::default(), TransactionBuffer::new());
        for key in &keys {
            let record = preamble.push_name(key).ok()?;
            transaction.put(record, &[0; RECORD_BYTES]).patch(record, 0, &now.to_le_bytes());
            preamble.releases.extend(is_leaving.then_some(record));
        }
        let session = self.find_open_session(visit)?;
        let handle = session.get_owner_handle()?;
        let number = handle.submit(transaction.prepend_preamble(&preamble)).ok()?;
        let event = session.note_empty_transaction(number, now);
        self.record_event(event);
        Some(number)
    }

    /// Completes the departures up to the owner's transaction `committed_number`.
    pub(super) fn complete_departures(&mut self, id: MatchId, committed_number: u64) {
        let session = self.matches.get_mut(&id).and_then(|game| game.session.as_mut());
        let Some(Session { departures, lineage, .. }) = session else { return };
        while let Some(Departure { visitor, scheduled_at, .. }) =
            departures.pop_front_if(|departure| departure.transaction_number <= committed_number)
        {
            self.visitors.unlocked.push(visitor);
            let (metric, lineage) = (Metric::Leave, Some(*lineage));
            let entry = Entry::Completed { metric, lineage, scheduled_at, is_success: true };
            self.output.push(self.now, entry);
        }
    }

    fn has_ended(&mut self, visit: Visit) -> bool {
        self.find_open_session(visit).is_none()
    }

    fn find_open_session(&mut self, visit: Visit) -> Option<&mut Session> {
        let game = self.matches.get_mut(&visit.id).filter(|game| game.ended_at.is_none())?;
        game.session
            .as_mut()
            .filter(|session| session.lineage == visit.lineage && session.is_open())
    }

    fn list_visitor_keys(&self, visitor: u32) -> Vec<String> {
        let (plan, shard) = (&self.run.plan, self.shard);
        let format_key = |index| format!("{}v/{shard}-{visitor}/{index}", plan.key_prefix);
        (0..plan.scenario.visitors.record_count).map(format_key).collect()
    }
}
