//! The recent updates of a delegation that has subscribers, from which one that reconnects continues.

use leasehold_machine::DelegationMachine;
use leasehold_protocol::wire::{append_value, decode_messages};
use leasehold_protocol::{
    KeyTable, LogEntry, RecordSet, SlotGeneration, SlotIndex, UpdateCause, UpdateEntry,
    UpdatePosition, UpdateWriter, apply_write_set,
};

use super::recorder::Recorder;

/// The tail has between one and two segments of this size: 4 to 8 s of 50 units that move.
const SEGMENT_BYTES: usize = 8 * 1024;

/// Consecutive encodings of [`UpdateEntry`].
struct Segment {
    start: UpdatePosition,
    encodings: Vec<u8>,
}

pub(in crate::engine) struct UpdateLog {
    previous: Segment,
    current: Segment,
    end: UpdatePosition,
    /// The segments that have started since the last update that had a subscriber.
    idle_segment_count: u8,
    /// On a primary, the state at `end`. Its machine has applied an entry before that is encoded.
    base: Option<(KeyTable, RecordSet)>,
    /// Present if the delegation is recorded. The log then stays without subscribers.
    pub recorder: Option<Box<Recorder>>,
    /// At most one for each slot. Earlier updates may have the previous player's records.
    first_subscriptions: Vec<(SlotReset, UpdatePosition)>,
}

/// What `Access::find_reset` returns.
pub(in crate::engine) type SlotReset = (SlotIndex, SlotGeneration);

fn get_position(machine: &DelegationMachine) -> UpdatePosition {
    UpdatePosition {
        delegation: machine.get_number(),
        sequence: machine.get_sequence(),
        addition_count: machine.get_keys().get_addition_count(),
    }
}

impl UpdateLog {
    pub fn new(machine: &DelegationMachine) -> Box<Self> {
        let end = get_position(machine);
        let create_segment = || Segment { start: end, encodings: Vec::new() };
        let (previous, current) = (create_segment(), create_segment());
        Box::new(Self {
            previous,
            current,
            end,
            idle_segment_count: 0,
            base: None,
            recorder: None,
            first_subscriptions: Vec::new(),
        })
    }

    /// For a primary, whose `machine` is at the log's end. A standby passes `None`.
    pub fn with_base(mut self: Box<Self>, machine: Option<&DelegationMachine>) -> Box<Self> {
        // A standby has no subscribers, and those of a promoted one have yet to arrive.
        self.idle_segment_count = 0;
        self.base =
            machine.map(|machine| (machine.get_keys().clone(), machine.get_records().clone()));
        self
    }

    /// Appends an entry that the primary has applied. Returns its update, and that one's encoding.
    pub fn append_applied<'a>(
        &mut self,
        entry: &LogEntry<'_>,
        delta: &'a mut Vec<u8>,
    ) -> Option<(UpdateEntry<'a>, &[u8])> {
        let (sequence, cause, writes) = self.describe_entry(entry)?;
        let (keys, records) = self.base.as_mut().expect("a primary's log has a base");
        delta.clear();
        UpdateWriter::encode_write_set((keys, records), writes, delta)
            .and_then(|()| {
                apply_write_set(keys, records, (&mut Vec::new(), ()), writes, |_, _, _| {})
            })
            .expect("an applied write set fits the preceding state");
        let update = UpdateEntry { sequence, cause, delta };
        Some((update, self.append_update(&update)))
    }

    /// Appends an entry that a standby is about to replay on `machine`.
    pub fn append_replayed(
        &mut self,
        machine: &DelegationMachine,
        entry: &LogEntry<'_>,
        delta: &mut Vec<u8>,
    ) -> Result<(), leasehold_protocol::Error> {
        if let Some((sequence, cause, writes)) = self.describe_entry(entry) {
            delta.clear();
            UpdateWriter::encode_write_set(
                (machine.get_keys(), machine.get_records()),
                writes,
                delta,
            )?;
            self.append_update(&UpdateEntry { sequence, cause, delta });
        }
        Ok(())
    }

    fn describe_entry<'a>(
        &self,
        entry: &LogEntry<'a>,
    ) -> Option<(leasehold_protocol::Sequence, UpdateCause, &'a [u8])> {
        match *entry {
            LogEntry::Transaction(entry) => {
                Some((entry.sequence, entry.origin.into(), entry.writes))
            }
            LogEntry::Addition(entry) => {
                Some((self.end.sequence, UpdateCause::Addition(entry.id), entry.writes))
            }
            _ => None,
        }
    }

    fn append_update(&mut self, update: &UpdateEntry<'_>) -> &[u8] {
        if self.current.encodings.len() + update.delta.len() > SEGMENT_BYTES {
            std::mem::swap(&mut self.previous, &mut self.current);
            self.current.start = self.end;
            self.current.encodings.clear();
            self.current.encodings.shrink_to(SEGMENT_BYTES);
            self.idle_segment_count = self.idle_segment_count.saturating_add(1);
        }
        self.end.advance_past(update);
        let start = self.current.encodings.len();
        append_value(&mut self.current.encodings, update);
        let encoding = &self.current.encodings[start..];
        self.recorder.iter_mut().for_each(|recorder| recorder.append_update(encoding));
        encoding
    }

    /// Follows each update. Returns whether a subscriber can still continue from the log.
    pub fn check_demand(&mut self, has_subscribers: bool) -> bool {
        if has_subscribers {
            self.idle_segment_count = 0;
        }
        self.idle_segment_count < 3 || self.recorder.is_some()
    }

    /// Lets the tokens of `reset` continue from the log's end on. Returns false if they already could.
    pub fn record_subscription(&mut self, reset: SlotReset) -> bool {
        let is_first = self.first_subscriptions.iter().all(|first| first.0 != reset);
        if is_first {
            self.first_subscriptions.retain(|((slot, _), _)| *slot != reset.0);
            self.first_subscriptions.push((reset, self.end));
        }
        is_first
    }

    pub fn list_subscribed_resets(&self) -> Vec<SlotReset> {
        self.first_subscriptions.iter().map(|first| first.0).collect()
    }

    /// Returns the updates after `position`, or none if the log does not have them all, or if
    /// `position` precedes the first subscription of a token of `reset`.
    pub fn list_updates(
        &self,
        position: UpdatePosition,
        reset: Option<SlotReset>,
    ) -> Vec<UpdateEntry<'_>> {
        let is_allowed = |reset| {
            self.first_subscriptions.iter().any(|(other, first)| {
                *other == reset
                    && (first.sequence, first.addition_count)
                        <= (position.sequence, position.addition_count)
            })
        };
        if !reset.is_none_or(is_allowed) {
            return Vec::new();
        }
        let segments = [&self.previous, &self.current].into_iter();
        let updates = segments.flat_map(|segment| decode_messages(&segment.encodings));
        let mut start = self.previous.start;
        let is_received = |update: &UpdateEntry<'_>| {
            start != position && {
                start.advance_past(update);
                true
            }
        };
        updates
            .map(|update| update.expect("the log has whole entries"))
            .skip_while(is_received)
            .collect()
    }
}
