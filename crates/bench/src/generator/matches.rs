//! The state of one match, and of the delegation name under which it plays.

use std::collections::VecDeque;
use std::sync::Arc;

use leasehold_checker::{Event, LineageId, Nanos, RecordId, TickSource};
use leasehold_client::{Delegation, State};
use leasehold_protocol::KeyList;
use smallvec::SmallVec;

use super::programs::TimerProgress;
use super::ticks::Units;
use super::visitors::Departure;
use crate::audience::WatchedMatch;
use crate::meter::InterruptionKey;

/// The shard in the upper half, and a counter in the lower.
pub type MatchId = u64;

/// A lineage ID is a match ID, with the number of the match's earlier requests above this bit.
const ATTEMPT_SHIFT: u32 = 52;
const WRITER_BITS: u32 = 3;

pub fn to_tag(lineage: LineageId, writer: usize) -> u64 {
    lineage << WRITER_BITS | writer as u64
}

pub fn parse_tag(tag: u64) -> (MatchId, LineageId, usize) {
    let lineage = tag >> WRITER_BITS;
    (lineage & ((1 << ATTEMPT_SHIFT) - 1), lineage, (tag & ((1 << WRITER_BITS) - 1)) as usize)
}

pub struct Match {
    pub id: MatchId,
    pub group: u32,
    pub arrived_at: Nanos,
    pub end_at: Nanos,
    /// Set when its lifetime is over. No tick is scheduled afterwards.
    pub ended_at: Option<Nanos>,
    pub is_initial: bool,
    pub record_count: u32,
    pub executor: Option<u32>,
    pub attempt_count: u64,
    /// The fraction of a program's tick that is due and has not been counted as scheduled.
    pub scheduled_timer_ticks: f32,
    /// `None` until its delegation is requested.
    pub session: Option<Session>,
    /// The scheduled time of the oldest tick since the last ack.
    pub waiting_since: Option<Nanos>,
    pub has_been_acknowledged: bool,
    pub interruption: Option<MatchInterruption>,
    /// If it asked for a standby: the time up to which its protection has been counted, from its
    /// first grant until its end.
    pub protection_counted_until: Option<Nanos>,
    /// The counted time since it last had a standby.
    pub unprotected_s: f64,
    /// Requests of others that name its records. The records are reused only after their outcomes.
    pub foreign_request_count: u32,
}

impl Match {
    pub fn create_lineage_id(&mut self) -> LineageId {
        self.attempt_count += 1;
        ((self.attempt_count - 1) % (1 << (u64::BITS - WRITER_BITS - ATTEMPT_SHIFT)))
            << ATTEMPT_SHIFT
            | self.id
    }

    pub fn is_sampled(&self) -> bool {
        self.interruption.as_ref().is_some_and(|interruption| interruption.is_probing)
    }
}

pub struct MatchInterruption {
    pub key: InterruptionKey,
    /// The delegation that was interrupted.
    pub delegation: u64,
    /// The announced fault, if there is one.
    pub fault_index: Option<usize>,
    /// The match waits for a direct write to its records instead of resuming.
    pub is_probing: bool,
    /// Such a write succeeded, so the match does not count toward `resume_s`.
    pub was_probed: bool,
    /// The send time of the last such write that `delegation` refused.
    pub refused_at: Option<Nanos>,
    /// A standby serves the match, or the fault is the standby's. Only its end is awaited.
    pub is_served: bool,
    /// It changed its executor without a revert.
    pub has_moved: bool,
    /// The handle reported a standby when the interruption began.
    pub had_standby: bool,
    pub longest_pause: Nanos,
}

/// A revert that has not cost a transaction so far.
pub struct LosslessRevert {
    pub key: InterruptionKey,
    pub had_standby: bool,
}

#[derive(Default)]
pub struct Writer {
    pub handle: Option<Delegation>,
    pub submitted_count: u64,
    /// The transactions that were acknowledged, rejected or rolled back.
    pub answered_count: u64,
    /// The last transaction whose ack was lost, until it has committed, or 0.
    pub lost_ack_number: u64,
    /// The delegation on which the handle has a channel, or 0.
    pub open_delegation: u64,
    /// The sequence of the last snapshot or update.
    pub observed_sequence: u64,
    /// A subscribed player's records, if the checker compares them.
    pub copy: Option<Box<State>>,
    /// The handle's last event was `Ended`.
    pub has_just_ended: bool,
    /// Its last event was an `UpdatesDropped` that only a lost connection justifies.
    pub expects_state: bool,
    pub is_closed: bool,
}

/// The handles of one lineage. Writer 0 is the owner.
pub struct Session {
    pub lineage: LineageId,
    pub source: TickSource,
    /// A missed tick has no number, so that a recorded game continues where it stopped.
    pub next_tick: u32,
    /// The value of the last record, if the ticks have guards.
    pub guarded_value: Box<[u8]>,
    pub writers: SmallVec<[Writer; 1]>,
    /// The latest delegation, or 0.
    pub delegation: u64,
    pub is_active: bool,
    /// The handles have been returned, or the request has failed.
    pub is_established: bool,
    pub is_finishing: bool,
    pub executor: Arc<str>,
    pub standby: Option<Arc<str>>,
    pub timer: TimerProgress,
    /// The sequence at which the latest delegation that ended did so.
    pub kept_sequence: Option<u64>,
    /// The latest revert, until a writer reports a rollback or a replay.
    pub lossless_revert: Option<LosslessRevert>,
    /// The last delegation that ended was reverted and then recovered.
    pub is_recovered: bool,
    pub records: Arc<[RecordId]>,
    pub keys: KeyList,
    /// Records that are not reused: another match took them, or their value is unknown.
    pub withheld_records: Vec<RecordId>,
    /// Until the first snapshot arrives, which the checker needs before anything else.
    pub early_events: Option<Vec<Event>>,
    pub units: Option<Box<Units>>,
    pub departures: VecDeque<Departure>,
    /// Its watchers leave when this is dropped.
    pub watched: Option<Arc<WatchedMatch>>,
}

impl Session {
    /// Returns false while the match waits for a delegation or a resume.
    #[inline]
    pub fn is_open(&self) -> bool {
        let is_writer_open = |writer: &Writer| writer.open_delegation == self.delegation;
        self.is_established && self.is_active && self.writers.iter().all(is_writer_open)
    }

    #[inline]
    pub fn has_unanswered_transactions(&self) -> bool {
        self.writers.iter().any(|writer| writer.answered_count < writer.submitted_count)
    }

    /// Whether the next transaction would be sent at once, and be the only one in flight.
    pub fn is_idle(&self) -> bool {
        self.is_open() && !self.has_unanswered_transactions()
    }

    pub fn iterate_executors(&self) -> impl Iterator<Item = &Arc<str>> {
        std::iter::once(&self.executor).chain(&self.standby)
    }

    pub fn is_closed(&self) -> bool {
        self.is_established && self.writers.iter().all(|writer| writer.is_closed)
    }

    /// Returns the history's event for the owner's transaction `number`, which is not a tick.
    pub fn note_empty_transaction(&mut self, number: u64, scheduled_at: Nanos) -> Event {
        self.writers[0].submitted_count = number;
        let (lineage, transaction_counts) = (self.lineage, [1, 0, 0, 0, 0]);
        Event::Submitted {
            lineage,
            tick: None,
            scheduled_at,
            transaction_counts,
            is_complete: true,
        }
    }

    pub fn get_owner_handle(&self) -> Option<&Delegation> {
        self.writers[0].handle.as_ref()
    }
}
