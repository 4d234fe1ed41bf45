//! The in-memory view of the log: every entry's term and size, and a bounded cache of contents.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use leasehold_protocol::NodeIndex;
use raft::eraftpb::{self, ConfState};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::local::{is_voter, list_voters};
use crate::message::to_raft_id;
use crate::{Entry, EntryMetadata, LogIndex, LogPosition, SnapshotMetadata, StoredState, Term};

/// The size of one append message or disk read, unless a single entry is larger.
pub(crate) const BATCH_BYTES: u64 = 4 << 20;
/// Charged per entry, so that limits in bytes also bound the number of small entries.
const ENTRY_OVERHEAD_BYTES: u64 = 1024;

pub(crate) fn get_charged_bytes(byte_count: usize) -> u64 {
    byte_count as u64 + ENTRY_OVERHEAD_BYTES
}

struct Slot {
    term: Term,
    /// The charged size of the log up to and including this entry, from an arbitrary origin.
    end_offset: u64,
}

pub(crate) struct Log {
    node: NodeIndex,
    /// The position before the first entry. It is at most `restart_point`.
    base: LogPosition,
    base_offset: u64,
    slots: VecDeque<Slot>,
    pub(crate) restart_point: SnapshotMetadata,
    cache: BTreeMap<LogIndex, Bytes>,
    cached_bytes: u64,
    /// Entries that a reader needed and the cache lacked.
    cache_misses: RefCell<BTreeSet<LogIndex>>,
}

impl Log {
    pub(crate) fn new(node: NodeIndex, stored: &StoredState, uses_retained: bool) -> Self {
        let (base, retained_entries) = match stored.retained.as_ref().filter(|_| uses_retained) {
            Some((base, entries)) => (*base, &entries[..]),
            None => (stored.restart_point.position, &[][..]),
        };
        let mut log = Self {
            node,
            base,
            base_offset: 0,
            slots: VecDeque::new(),
            restart_point: stored.restart_point,
            cache: BTreeMap::new(),
            cached_bytes: 0,
            cache_misses: RefCell::default(),
        };
        for &EntryMetadata { term, byte_count } in retained_entries.iter().chain(&stored.entries) {
            log.push_slot(term, byte_count as usize);
        }
        log
    }

    pub(crate) fn get_base_index(&self) -> LogIndex {
        self.base.index
    }

    pub(crate) fn get_last_index(&self) -> LogIndex {
        self.base.index + self.slots.len() as u64
    }

    pub(crate) fn get_last_position(&self) -> LogPosition {
        let term = self.slots.back().map_or(self.base.term, |slot| slot.term);
        LogPosition { term, index: self.get_last_index() }
    }

    fn get_slot(&self, index: LogIndex) -> Option<&Slot> {
        self.slots.get(index.checked_sub(self.base.index + 1)? as usize)
    }

    pub(crate) fn get_term(&self, index: LogIndex) -> Option<Term> {
        let base_term = (index == self.base.index).then_some(self.base.term);
        self.get_slot(index).map(|slot| slot.term).or(base_term)
    }

    /// Returns the charged size of the entries in `after + 1..=last`.
    pub(crate) fn count_bytes(&self, after: LogIndex, last: LogIndex) -> u64 {
        self.get_end_offset(last) - self.get_end_offset(after)
    }

    pub(crate) fn count_all_bytes(&self) -> u64 {
        self.count_bytes(self.base.index, self.get_last_index())
    }

    fn get_end_offset(&self, index: LogIndex) -> u64 {
        self.get_slot(index).map_or(self.base_offset, |slot| slot.end_offset)
    }

    fn push_slot(&mut self, term: Term, byte_count: usize) {
        let end_offset = self.get_end_offset(self.get_last_index()) + get_charged_bytes(byte_count);
        self.slots.push_back(Slot { term, end_offset });
    }

    /// Replaces the entry at the same index and all later ones.
    pub(crate) fn append(&mut self, entry: &Entry) {
        let LogPosition { term, index } = entry.position;
        self.slots.truncate((index - self.base.index - 1) as usize);
        for data in self.cache.split_off(&index).values() {
            self.cached_bytes -= get_charged_bytes(data.len());
        }
        self.push_slot(term, entry.data.len());
        self.insert_cached(entry.clone());
    }

    pub(crate) fn reset(&mut self, restart_point: SnapshotMetadata) {
        *self = Self::new(self.node, &StoredState { restart_point, ..Default::default() }, false);
    }

    /// Drops entries before the restart point as far as `retention` allows. Returns the last one.
    ///
    /// Only archives need the first entry. Without it a node with an empty log fetches a state,
    /// instead of loading the genesis, which can be as large, and then replaying the whole log.
    pub(crate) fn compact(&mut self, retention: Retention) -> Option<LogIndex> {
        let old_base = self.base;
        while self.base.index < self.restart_point.position.index
            && (self.count_all_bytes() > retention.retained_bytes
                || (self.base.index == 0 && retention.max_unarchived_bytes == 0))
            && (self.base.index < retention.archived_index
                || self.count_all_bytes() > retention.max_unarchived_bytes)
            && let Some(slot) = self.slots.pop_front()
        {
            self.base = LogPosition { term: slot.term, index: self.base.index + 1 };
            self.base_offset = slot.end_offset;
        }
        self.evict(0, self.base.index + 1);
        (self.base != old_base).then_some(self.base.index)
    }

    /// Ignores an entry that is no longer in the log.
    pub(crate) fn insert_cached(&mut self, entry: Entry) {
        let LogPosition { term, index } = entry.position;
        let charged_bytes = get_charged_bytes(entry.data.len());
        if self.get_slot(index).is_some_and(|slot| slot.term == term)
            && self.cache.insert(index, entry.data).is_none()
        {
            self.cached_bytes += charged_bytes;
        }
    }

    /// Evicts the oldest entries below `end_index` until the cache has at most `max_bytes`.
    pub(crate) fn evict(&mut self, max_bytes: u64, end_index: LogIndex) {
        while self.cached_bytes > max_bytes
            && let Some(oldest) = self.cache.first_entry().filter(|entry| *entry.key() < end_index)
        {
            self.cached_bytes -= get_charged_bytes(oldest.remove().len());
        }
    }

    fn get_cached(&self, index: LogIndex) -> Option<Entry> {
        let position = LogPosition { term: self.get_term(index)?, index };
        Some(Entry { position, data: self.cache.get(&index)?.clone() })
    }

    /// Returns a cached entry, or records the miss for `pop_cache_miss`.
    pub(crate) fn request_entry(&self, index: LogIndex) -> Option<Entry> {
        let entry = self.get_cached(index);
        if entry.is_none() {
            self.cache_misses.borrow_mut().insert(index);
        }
        entry
    }

    /// Returns a range to load: a missed entry, and as many uncached successors as fit a batch.
    pub(crate) fn pop_cache_miss(&mut self) -> Option<(LogIndex, LogIndex)> {
        let first = self.cache_misses.get_mut().pop_first()?;
        let last = (first + 1..=self.get_last_index())
            .take_while(|index| {
                !self.cache.contains_key(index)
                    && self.count_bytes(first - 1, *index) <= BATCH_BYTES
            })
            .last();
        Some((first, last.unwrap_or(first)))
    }
}

/// What the log keeps before its restart point: see [`crate::Config`].
#[derive(Clone, Copy)]
pub(crate) struct Retention {
    pub retained_bytes: u64,
    pub archived_index: LogIndex,
    pub max_unarchived_bytes: u64,
}

/// The voters are fixed. A replica lists itself as a learner, which never counts toward a quorum,
/// so nodes need not agree on the learners.
fn build_conf_state(node: NodeIndex) -> ConfState {
    let learners = (!is_voter(node)).then_some(to_raft_id(node));
    ConfState::from((list_voters().map(to_raft_id), learners))
}

pub(crate) fn build_snapshot(position: LogPosition, node: NodeIndex) -> eraftpb::Snapshot {
    let mut snapshot = eraftpb::Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (position.term, position.index);
    metadata.set_conf_state(build_conf_state(node));
    snapshot
}

impl raft::Storage for Log {
    /// `Consensus::new` loads the hard state itself.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(Default::default(), build_conf_state(self.node)))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        _max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if !context.can_async() {
            // raft-rs is scanning for membership changes, of which the log has none.
            return Ok(Vec::new());
        }
        let first = self.request_entry(low).ok_or(StorageError::LogTemporarilyUnavailable)?;
        let rest = (low + 1..high)
            .take_while(|index| self.count_bytes(low - 1, *index) <= BATCH_BYTES)
            .map_while(|index| self.get_cached(index));
        Ok(std::iter::once(first).chain(rest).map(Entry::into_raft).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.get_term(index).ok_or(StorageError::Unavailable)?)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_index())
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Ok(build_snapshot(self.restart_point.position, self.node))
    }
}
