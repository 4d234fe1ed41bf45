//! The entries that a node has executed, until they have committed and their results are confirmed.
//!
//! A result is confirmed by three voters' equal digests, or by the next block, whose leader had
//! them. A state hash covers all earlier results, so a confirmation also holds for earlier entries.

use std::collections::VecDeque;
use std::sync::Arc;

use leasehold_consensus::{AgreedDigest, LogIndex, LogPosition};
use leasehold_ledger_state::State;
use leasehold_protocol::{Height, StateHash};

use crate::{BlockRecord, View};

struct ExecutedEntry {
    position: LogPosition,
    block: Option<Arc<BlockRecord>>,
    is_confirmed: bool,
}

/// This node's state at `height` is not the one that three voters have.
#[derive(Debug)]
pub(crate) struct Divergence {
    pub height: Height,
    pub own_hash: StateHash,
    pub agreed_hash: StateHash,
}

/// Continues a view, which its methods take. The default follows a state that was just loaded.
#[derive(Default)]
pub(crate) struct Unpublished {
    entries: VecDeque<ExecutedEntry>,
    pub commit_index: LogIndex,
    /// A loaded state is not: an earlier release may have written it after a fork.
    pub is_view_confirmed: bool,
}

impl Unpublished {
    pub fn has_block(&self) -> bool {
        self.entries.iter().any(|entry| entry.block.is_some())
    }

    pub fn get_last_state<'a>(&'a self, view: &'a View) -> &'a State {
        self.get_state_after(view, self.entries.len())
    }

    fn get_state_after<'a>(&'a self, view: &'a View, entry_count: usize) -> &'a State {
        let block = self.entries.range(..entry_count).rev().find_map(|entry| entry.block.as_ref());
        block.map_or(&view.state, |block| block.effects.get_state())
    }

    pub fn push_entry(&mut self, position: LogPosition, block: Option<Arc<BlockRecord>>) {
        self.entries.push_back(ExecutedEntry { position, block, is_confirmed: false });
    }

    pub fn truncate_entries(&mut self, first_index: LogIndex) {
        self.entries.retain(|entry| entry.position.index < first_index);
    }

    /// Returns `None` unless `position` is that of the view or of one of these entries.
    fn count_entries_through(&self, view: &View, position: LogPosition) -> Option<usize> {
        let positions = self.entries.iter().map(|entry| entry.position);
        std::iter::once(view.position).chain(positions).position(|it| it == position)
    }

    /// Like `check_agreed`, but confirms nothing.
    pub fn check_digest(&self, view: &View, expected: AgreedDigest) -> Result<(), Divergence> {
        let entry_count = self.count_entries_through(view, expected.position);
        entry_count.map_or(Ok(()), |count| self.compare_hash(view, count, expected.digest))
    }

    /// Has no effect unless `agreed` is of the view's position or of one of these entries.
    pub fn check_agreed(&mut self, view: &View, agreed: AgreedDigest) -> Result<(), Divergence> {
        match self.count_entries_through(view, agreed.position) {
            Some(entry_count) => self.confirm_entries(view, entry_count, agreed.digest),
            None => Ok(()),
        }
    }

    /// `parent_hash` is that of the block that follows these entries.
    pub fn check_parent(&mut self, view: &View, parent_hash: StateHash) -> Result<(), Divergence> {
        self.confirm_entries(view, self.entries.len(), parent_hash)
    }

    fn compare_hash(
        &self,
        view: &View,
        entry_count: usize,
        agreed_hash: StateHash,
    ) -> Result<(), Divergence> {
        let state = self.get_state_after(view, entry_count);
        let own_hash = state.get_hash();
        if own_hash != agreed_hash {
            return Err(Divergence { height: state.get_height(), own_hash, agreed_hash });
        }
        Ok(())
    }

    fn confirm_entries(
        &mut self,
        view: &View,
        entry_count: usize,
        agreed_hash: StateHash,
    ) -> Result<(), Divergence> {
        self.compare_hash(view, entry_count, agreed_hash)?;
        self.entries.range_mut(..entry_count).for_each(|entry| entry.is_confirmed = true);
        self.is_view_confirmed = true;
        Ok(())
    }

    /// Returns the next entry for the view. An old log records no hashes, and its states would not
    /// all fit the memory. So its blocks enter the view unconfirmed, and that view serves nobody.
    pub fn pop_entry(&mut self) -> Option<(LogPosition, Option<Arc<BlockRecord>>)> {
        let is_old = |block: &BlockRecord| !block.effects.get_state().get_rules().records_history;
        let entry = self.entries.pop_front_if(|entry| {
            entry.position.index <= self.commit_index
                && (entry.is_confirmed || entry.block.as_deref().is_none_or(is_old))
        })?;
        if entry.block.is_some() {
            self.is_view_confirmed = entry.is_confirmed;
        }
        Some((entry.position, entry.block))
    }
}
