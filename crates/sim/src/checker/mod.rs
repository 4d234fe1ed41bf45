//! Checks the promises against a global view of the run. A violation panics, and its message
//! starts with the name of the property.

mod changes;
mod commits;
mod deadline;
mod failovers;
mod fees;
mod keys;
mod leases;
mod log;
mod messages;
mod model;
mod placement;
mod presence;
mod recordings;
mod recoveries;
mod refusals;
mod reservations;
mod revoke_requests;
mod revokes;
mod rollbacks;
mod scratch;
pub mod seats;
mod snapshots;
mod standbys;
mod timers;
mod unreachable;
mod watches;

use std::sync::Arc;

pub use deadline::{LedgerSample, MAX_LOCKED_TIME};
pub use failovers::ExecutorFault;
pub use fees::{FEE_AMOUNT, Fee};
use leasehold_ledger_core::{BlockRecord, View};
use leasehold_ledger_state::{State, Viewer};
use leasehold_protocol::limits::FEED_RETENTION_BLOCKS;
use leasehold_protocol::{
    Answer, DelegationInfo, DelegationNumber, Footprint, Height, Query, Time, WatchFilter,
};
pub use messages::{Receiver, SentMessage};
pub use model::{MARKS_BYTES, Mark, Model, Transfer, TransferId};
pub use presence::PresenceSample;
pub use rollbacks::has_snapshot;
pub use scratch::{Scratch, get_scratch_prefix};
pub use unreachable::WriterState;

use crate::context::Counters;

/// Each file checks one property. They share the committed blocks, against which all judge.
pub struct Checker {
    genesis: State,
    /// Each block as the first node to publish it had it. The first has height 1.
    blocks: Vec<Arc<BlockRecord>>,
    mirror: changes::SettledMirror,
    log: log::LogHistory,
    leases: leases::LeaseHistory,
    pub recordings: recordings::RecordingHistory,
    recoveries: recoveries::RecoveryHistory,
    pub refusals: refusals::RefusalHistory,
    pub revoke_requests: revoke_requests::RevokeRequestHistory,
    pub revokes: revokes::RevokeHistory,
    pub seats: seats::Seats,
    unreachable: unreachable::UnreachableHistory,
    outputs: standbys::OutputHistory,
    pub failovers: failovers::FailoverHistory,
    pub timers: timers::TimerHistory,
    pub presence: presence::PresenceHistory,
    pub messages: messages::MessageHistory,
    pub submissions: snapshots::SubmissionHistory,
    watches: watches::WatchHistory,
    pub model: Model,
}

fn find_delegation(state: &State, number: DelegationNumber) -> Option<DelegationInfo> {
    let query = Query::Delegations { numbers: vec![number], with_keys: false };
    let Ok(Answer::Delegations(mut found)) = state.answer_query(&query) else {
        panic!("the query for delegation {number} has no answer");
    };
    found.remove(0)
}

impl Checker {
    pub fn new(genesis: State) -> Self {
        Self {
            mirror: changes::SettledMirror::new(&genesis),
            genesis,
            blocks: Vec::new(),
            log: Default::default(),
            leases: Default::default(),
            recordings: Default::default(),
            recoveries: Default::default(),
            refusals: Default::default(),
            revoke_requests: Default::default(),
            revokes: Default::default(),
            seats: Default::default(),
            unreachable: Default::default(),
            outputs: Default::default(),
            failovers: Default::default(),
            timers: Default::default(),
            presence: Default::default(),
            messages: Default::default(),
            submissions: Default::default(),
            watches: Default::default(),
            model: Model::new(),
        }
    }

    /// The greatest height that any node has published.
    pub fn get_height(&self) -> Height {
        Height(self.blocks.len() as u64)
    }

    fn get_block(&self, height: Height) -> &BlockRecord {
        assert!(height <= self.get_height(), "P1: height {height} is visible before its commit");
        &self.blocks[height.0 as usize - 1]
    }

    pub fn get_state_at(&self, height: Height) -> &State {
        if height == 0 { &self.genesis } else { self.get_block(height).effects.get_state() }
    }

    pub fn get_state(&self) -> &State {
        self.get_state_at(self.get_height())
    }

    pub fn check_view(&mut self, now: Time, view: &View, counters: &mut Counters) {
        while self.get_height() < view.get_height() {
            let block = view.find_block(self.get_height() + 1).ok().flatten();
            let block = block.expect("some node publishes each block").clone();
            self.blocks.push(block.clone());
            self.check_budget(&block);
            self.check_seal_time(&block);
            let filter = WatchFilter::Prefix(String::new());
            self.check_watch_block(
                &filter,
                &block.effects.to_watch_block(&filter, Viewer::Anonymous),
            );
            self.mirror.check_block(&block.effects);
            let active = self.list_active_delegations().iter();
            let infos: Vec<_> = active.filter_map(|&it| self.find_delegation(it)).collect();
            let transactions = self.decode_transactions(&block, counters);
            self.revokes.record_final_revokes(&transactions);
            self.record_slot_resets(&infos, now);
            self.check_requested_reverts(&infos, &transactions, counters);
            self.check_hand_backs(&infos);
            self.check_automatic_revokes(&infos, &transactions, counters);
            self.recordings.record_standbys(&infos, now);
            self.check_failovers(self.get_last_seal_time(), &infos);
            self.timers.check_block(&block);
            infos.iter().for_each(|info| self.check_end_cause(info));
            self.check_recoveries(&infos, &transactions, counters);
            self.check_delegations(now, counters);
            self.check_placement(counters);
            self.check_programs(counters);
            self.check_program_views(counters);
            let previous_state = self.get_state_at(block.height - 1).clone();
            leases::count_timed_expiries(&previous_state, &transactions, counters);
            self.model.check_block(&previous_state, (&block, &transactions), counters);
        }
        // A live lease's executor may need any of these blocks, from any node.
        let base_height = view.get_height() - view.blocks.len() as u64;
        assert!(
            base_height <= self.get_height().saturating_sub(FEED_RETENTION_BLOCKS).0,
            "P5: node {} cannot replay a feed from height {base_height}",
            view.node
        );
        assert_eq!(
            view.state.get_hash(),
            self.get_state_at(view.get_height()).get_hash(),
            "agreement: node {} has another state at height {}",
            view.node,
            view.get_height()
        );
    }

    /// An archive would store `block`.
    pub fn check_confirmed_block(&self, block: &BlockRecord) {
        let [hash, agreed_hash] =
            [block, self.get_block(block.height)].map(|block| block.effects.get_state().get_hash());
        assert_eq!(hash, agreed_hash, "P8: block {} is confirmed with another state", block.height);
    }

    fn check_budget(&self, block: &BlockRecord) {
        let budget = self.genesis.get_parameters().budget;
        let mut write_count = 0;
        for transaction in block.iterate_charged() {
            let min_items = u32::from(transaction.0.len() > 1);
            let footprints = transaction.0.iter().map(|part| part.footprint);
            let cost = budget.count_writes(Footprint {
                bytes: transaction.encode().len() as u32,
                items: footprints.clone().map(|part| part.items.max(min_items)).sum(),
                delegations: footprints.map(|part| part.delegations).sum(),
            });
            assert_eq!(transaction.count_writes(), cost, "budget: in block {}", block.height);
            write_count += cost;
        }
        assert!(
            write_count <= budget.get_block_writes(),
            "budget: block {} has {write_count} writes",
            block.height
        );
    }

    /// `min_height` is the height when the read began, or the one that it asked for.
    pub fn check_answer(&self, query: &Query, min_height: Height, height: Height, answer: &Answer) {
        assert!(height >= min_height, "P3: a read that began at height {min_height} got {height}");
        let state = self.get_state_at(height);
        if let (Query::Records(keys), Answer::Records(records)) = (query, answer) {
            self.model.scratch.check_privacy(state, keys, records);
        }
        let expected = state.answer_viewer(query, Viewer::Anonymous);
        assert_eq!(Ok(answer), expected.as_ref(), "P3: an answer is not that of height {height}");
    }
}
