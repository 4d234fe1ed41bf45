//! Raft's safety properties, durability, and the spacing of blocks.

use std::collections::BTreeMap;

use bytes::Bytes;
use leasehold_consensus::{AgreedDigest, Entry, Event, LogIndex, LogPosition, MemoryDisk, Term};
use leasehold_ledger_core::{BlockRecord, View};
use leasehold_protocol::limits::{BLOCK_TIME, VOTER_COUNT};
use leasehold_protocol::{Block, Height, Time};

use super::Checker;
use crate::cluster::{LEDGER_NODES, ProcessIndex, VOTERS};

struct EntryHistory {
    data: Bytes,
    /// A bit for each voter that has synced the entry, even if it lost its disk since.
    synced_voters: u8,
}

#[derive(Default)]
pub struct LogHistory {
    entries: BTreeMap<LogPosition, EntryHistory>,
    /// For each state hash, a bit for each voter that has synced it.
    digest_voters: BTreeMap<[u8; 16], u8>,
    committed_terms: BTreeMap<LogIndex, Term>,
    delivered_terms: [BTreeMap<LogIndex, Term>; LEDGER_NODES.end],
    /// For each node, what had committed when it started, and the greatest position it has had since.
    start_positions: [LogPosition; LEDGER_NODES.end],
    greatest_positions: [LogPosition; LEDGER_NODES.end],
    leaders: BTreeMap<Term, ProcessIndex>,
    seal_times: BTreeMap<(Height, Term), Time>,
    /// The term of each committed block.
    block_terms: BTreeMap<Height, Term>,
    last_seal_time: Option<Time>,
}

fn get_block_height(data: &Bytes) -> Option<Height> {
    Block::decode(data).ok().map(|block| block.height)
}

impl Checker {
    pub fn record_leader(&mut self, process: ProcessIndex, term: Term) {
        let other = self.log.leaders.insert(term, process);
        assert_eq!(other, None, "election safety: node {process} leads term {term} too");
    }

    pub fn get_election_count(&self) -> usize {
        self.log.leaders.len()
    }

    /// Returns the winner of the latest election, and its term.
    pub fn get_latest_leader(&self) -> Option<(ProcessIndex, Term)> {
        self.log.leaders.last_key_value().map(|(&term, &process)| (process, term))
    }

    pub(super) fn get_last_seal_time(&self) -> Time {
        self.log.last_seal_time.expect("a block has been published")
    }

    pub fn get_seal_count(&self) -> usize {
        self.log.seal_times.len()
    }

    pub fn get_commit_index(&self) -> LogIndex {
        self.log.committed_terms.last_key_value().map_or(0, |(index, _)| *index)
    }

    pub fn record_seal(&mut self, now: Time, term: Term, data: &Bytes) {
        let height = get_block_height(data).expect("a proposal is a block");
        self.log.seal_times.insert((height, term), now);
    }

    pub fn record_appended(&mut self, entries: &[Entry]) {
        for Entry { position, data } in entries {
            let new_history = || EntryHistory { data: data.clone(), synced_voters: 0 };
            let history = self.log.entries.entry(*position).or_insert_with(new_history);
            assert!(history.data == data, "log matching: {position:?} has two contents");
        }
    }

    pub fn record_stored(&mut self, process: ProcessIndex, entries: &[Entry]) {
        for entry in entries.iter().filter(|_| VOTERS.contains(&process)) {
            let history = self.log.entries.get_mut(&entry.position).expect("it was appended");
            history.synced_voters |= 1 << process;
        }
    }

    pub fn record_digests(&mut self, voter: ProcessIndex, digests: &[AgreedDigest]) {
        for AgreedDigest { digest, .. } in digests {
            *self.log.digest_voters.entry(digest.0).or_default() |= 1 << voter;
        }
    }

    pub fn check_digest_synced(&self, view: &View) {
        let voters = self.log.digest_voters.get(&view.state.get_hash().0);
        let synced_count = voters.map_or(0, |voters| voters.count_ones() as usize);
        assert!(
            !view.is_recovered || synced_count > VOTER_COUNT / 2,
            "durability: height {} is published after {synced_count} voters synced its hash",
            view.get_height()
        );
    }

    pub fn record_start(&mut self, process: ProcessIndex, restart_point: LogPosition) {
        let last_commit = self.log.committed_terms.last_key_value();
        self.log.start_positions[process] =
            last_commit.map(|(&index, &term)| LogPosition { term, index }).unwrap_or_default();
        self.log.greatest_positions[process] = restart_point;
    }

    pub fn record_position(&mut self, process: ProcessIndex, position: LogPosition) {
        self.log.greatest_positions[process] = position.max(self.log.greatest_positions[process]);
    }

    pub fn check_event(&mut self, process: ProcessIndex, event: &Event) {
        match *event {
            Event::Appended(Entry { position, .. }) => {
                self.log.delivered_terms[process].insert(position.index, position.term);
                self.record_position(process, position);
            }
            Event::Recovered if VOTERS.contains(&process) => assert!(
                self.log.greatest_positions[process] >= self.log.start_positions[process],
                "recovery: voter {process} lacks entries that committed before it started"
            ),
            Event::Committed { index } => {
                let term = self.log.delivered_terms[process][&index];
                for new_index in self.get_commit_index() + 1..=index {
                    let term = self.log.delivered_terms[process][&new_index];
                    self.record_commit(LogPosition { term, index: new_index });
                }
                assert_eq!(
                    term, self.log.committed_terms[&index],
                    "agreement: node {process} commits another entry at index {index}"
                );
            }
            _ => {}
        }
    }

    fn record_commit(&mut self, position: LogPosition) {
        let history = &self.log.entries[&position];
        let synced_count = history.synced_voters.count_ones() as usize;
        assert!(
            synced_count > VOTER_COUNT / 2,
            "durability: {position:?} commits after {synced_count} voters synced it"
        );
        self.log.committed_terms.insert(position.index, position.term);
        self.log.block_terms.extend(get_block_height(&history.data).zip(Some(position.term)));
    }

    /// Whether the disk has a committed entry after `index`, and so all that committed before.
    pub fn has_commit_after(&self, disk: &MemoryDisk, index: LogIndex) -> bool {
        let is_stored = |(index, term): (&LogIndex, &Term)| {
            disk.get_entry(*index).is_some_and(|entry| entry.position.term == *term)
        };
        self.log.committed_terms.range(index + 1..).any(is_stored)
    }

    /// The leader's clock may run 1% fast.
    pub(super) fn check_seal_time(&mut self, block: &BlockRecord) {
        let term = self.log.block_terms.get(&block.height);
        let term = *term.expect("durability: a block is published before it commits");
        let seal_time = self.log.seal_times[&(block.height, term)];
        if let Some(previous) = self.log.last_seal_time.replace(seal_time) {
            let interval = seal_time - previous;
            assert!(
                interval >= BLOCK_TIME * 99 / 100,
                "budget: block {} is sealed {interval:?} after its parent",
                block.height
            );
        }
    }
}
