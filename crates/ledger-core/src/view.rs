//! What a node has published: the committed state that three voters have computed, and the blocks that led to it.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use leasehold_consensus::{LogPosition, SnapshotKind, Term};
use leasehold_ledger_state::{BlockEffects, State};
use leasehold_protocol::limits::{FEED_RETENTION_BLOCKS, VOTER_COUNT};
use leasehold_protocol::{
    Agreement, BUNDLE_KIND_NAME, Block, Error, Footprint, Height, NodeIndex, NodeRole, NodeStatus,
    PartCharge, TransactionId, TransactionKind, VersionRange, encode_bundle,
};

use crate::listed_states::ListedStates;
use crate::session::watch_cache::WatchCache;
use crate::upload_store::UploadStore;
use crate::watch_backlog::WatchBacklog;
use crate::{Class, Liveness, PeerVersions};

/// A block and its effects.
pub struct BlockRecord {
    pub height: Height,
    pub sealed_unix_ms: u64,
    pub write_count: u32,
    /// Indexed like `Class::ALL`.
    pub class_writes: [u32; Class::COUNT],
    /// Has each part of a bundle.
    pub transactions: Vec<TransactionRecord>,
    pub effects: BlockEffects,
}

#[derive(Clone, Debug)]
pub struct TransactionRecord {
    pub id: TransactionId,
    pub kind: TransactionKind,
    pub footprint: Footprint,
    pub charge: PartCharge,
    pub encoding: Bytes,
}

/// A transaction as the budget counts it: one signed transaction, or a bundle of several.
pub struct ChargedTransaction<'a>(pub &'a [TransactionRecord]);

impl ChargedTransaction<'_> {
    /// A bundle has only the IDs of its parts.
    pub fn get_id(&self) -> Option<TransactionId> {
        if let [single] = self.0 { Some(single.id) } else { None }
    }

    pub fn get_kind_name(&self) -> &'static str {
        if let [single] = self.0 { single.kind.get_name() } else { BUNDLE_KIND_NAME }
    }

    pub fn compute_footprint(&self) -> Footprint {
        match self.0 {
            [single] => single.footprint,
            parts => parts.iter().fold(Footprint::default(), |sum, it| sum.add_part(it.footprint)),
        }
    }

    pub fn count_writes(&self) -> u32 {
        self.0.iter().map(|part| part.charge.write_count).sum()
    }

    pub fn encode(&self) -> Bytes {
        match self.0 {
            [single] => single.encoding.clone(),
            parts => encode_bundle(parts.iter().map(|part| &part.encoding)),
        }
    }
}

impl BlockRecord {
    pub fn new(block: Block, effects: BlockEffects) -> Self {
        let mut class_writes = [0; Class::COUNT];
        let transactions = (effects.get_transactions().iter().zip(block.transactions))
            .map(|(included, encoding)| {
                let (kind, footprint) = (included.kind, included.footprint);
                let charge = included.charge;
                class_writes[Class::classify(kind, footprint) as usize] += charge.write_count;
                TransactionRecord { id: included.id, kind, footprint, charge, encoding }
            })
            .collect();
        Self {
            height: block.height,
            sealed_unix_ms: block.sealed_unix_ms,
            write_count: effects.get_write_count(),
            class_writes,
            transactions,
            effects,
        }
    }

    /// Its version must be one that records the parent's hash.
    pub fn to_block(&self) -> Block {
        let [parent, state] = self.effects.get_states();
        Block {
            version: state.get_block_version(),
            height: self.height,
            sealed_unix_ms: self.sealed_unix_ms,
            parent_hash: Some(parent.get_hash()),
            transactions: self.transactions.iter().map(|part| part.encoding.clone()).collect(),
        }
    }

    pub fn iterate_charged(&self) -> impl Iterator<Item = ChargedTransaction<'_>> {
        self.transactions.chunk_by(|_, next| next.charge.continues_bundle).map(ChargedTransaction)
    }
}

/// Immutable once published, except for `listed_states`, `watch_cache`, `watch_backlog`, `liveness` and
/// `uploads`, so any thread reads it without a lock.
#[derive(Clone)]
pub struct View {
    pub name: Arc<str>,
    pub node: NodeIndex,
    /// While this is false, the node answers only status requests.
    pub is_recovered: bool,
    pub agreement: Agreement,
    pub divergence_count: u32,
    pub leader: Option<NodeIndex>,
    pub(crate) versions: VersionRange,
    pub(crate) peer_versions: Arc<PeerVersions>,
    /// The term in which this node builds blocks.
    pub leading_term: Option<Term>,
    /// The last committed log entry that `state` includes.
    pub position: LogPosition,
    pub state: State,
    /// Consecutive, and ending at the height of `state`.
    pub blocks: VecDeque<Arc<BlockRecord>>,
    /// For each of `blocks`, the position of the entry before it and the state there.
    parents: VecDeque<Arc<(LogPosition, State)>>,
    pub(crate) listed_states: ListedStates,
    pub(crate) watch_cache: WatchCache,
    pub watch_backlog: WatchBacklog,
    pub liveness: Liveness,
    pub(crate) uploads: UploadStore,
}

impl View {
    pub(crate) fn new(name: &str, node: NodeIndex, position: LogPosition, state: State) -> Self {
        Self {
            name: name.into(),
            node,
            is_recovered: false,
            agreement: Agreement::Unconfirmed,
            divergence_count: 0,
            leader: None,
            versions: VersionRange::SUPPORTED,
            peer_versions: Arc::default(),
            leading_term: None,
            position,
            state,
            blocks: VecDeque::new(),
            parents: VecDeque::new(),
            listed_states: ListedStates::default(),
            watch_cache: WatchCache::default(),
            watch_backlog: WatchBacklog::default(),
            liveness: Liveness::new(node),
            uploads: UploadStore::default(),
        }
    }

    /// Returns the state from which a lagging or divergent peer starts again. It precedes the retained
    /// blocks, so that the peer can serve every live lease's feed, and so does not precede the restart point.
    pub fn find_transfer_state(&self, kind: SnapshotKind) -> Option<(LogPosition, State)> {
        let oldest = self.parents.front().map(|parent| (parent.0, &parent.1));
        let (position, state) = oldest.unwrap_or((self.position, &self.state));
        let is_available = match kind {
            // The confirmation may need that peer. A released state has the default position.
            SnapshotKind::RestartPoint => position.index > 0,
            SnapshotKind::AgreedState => self.is_recovered,
        };
        is_available.then(|| (position, state.clone()))
    }

    pub fn get_height(&self) -> Height {
        self.state.get_height()
    }

    /// Returns `None` for a future height, and `Error::Gap` for one that is no longer retained.
    pub fn find_block(&self, height: Height) -> Result<Option<&Arc<BlockRecord>>, Error> {
        let oldest = self.get_height() + 1 - self.blocks.len() as u64;
        let offset = height.0.checked_sub(oldest.0).ok_or(Error::Gap { oldest: oldest.0 })?;
        Ok(usize::try_from(offset).ok().and_then(|offset| self.blocks.get(offset)))
    }

    /// As `find_block`, for a watch that may have fallen behind because of a large block.
    pub fn find_watch_block(&self, height: Height) -> Result<Option<Arc<BlockRecord>>, Error> {
        match self.find_block(height) {
            Ok(block) => Ok(block.cloned()),
            Err(gap) => self.watch_backlog.find_block(height).map(Some).ok_or(gap),
        }
    }

    /// Returns the size of the keys of the large blocks that watches receive, and its limit.
    pub fn measure_watch_keys(&self) -> (u64, u64) {
        self.watch_cache.measure_keys()
    }

    /// Returns the state at `height`, which this view has reached, or `Error::Gap`.
    pub(crate) fn find_state(&self, height: Height) -> Result<State, Error> {
        if let Some(state) = self.listed_states.find_state(height) {
            return Ok(state);
        }
        let mut states = self.parents.iter().map(|parent| &parent.1).chain([&self.state]);
        let oldest = self.get_height().0 - self.parents.len() as u64;
        states.find(|state| state.get_height() == height).cloned().ok_or(Error::Gap { oldest })
    }

    pub fn get_status(&self) -> NodeStatus {
        let role = if !self.is_recovered {
            NodeRole::Recovering
        } else if self.leading_term.is_some() {
            NodeRole::Leader
        } else if usize::from(self.node) < VOTER_COUNT {
            NodeRole::Follower
        } else {
            NodeRole::Replica
        };
        NodeStatus {
            name: self.name.to_string(),
            index: self.node,
            role,
            leader: self.leader,
            term: self.position.term,
            height: self.get_height(),
            state_hash: self.state.get_hash(),
            agreement: self.agreement,
            divergence_count: self.divergence_count,
            // The session's driver adds these.
            lagging_voters: Vec::new(),
            archive: None,
            is_stopping: false,
        }
    }

    pub fn check_recovered(&self) -> Result<(), Error> {
        if self.is_recovered {
            return Ok(());
        }
        let cause = if self.agreement == Agreement::Diverged { " from a divergence" } else { "" };
        Err(Error::Unavailable(format!("node {} is recovering{cause}", self.name)))
    }

    pub fn check_leading(&self) -> Result<(), Error> {
        self.leading_term.map(drop).ok_or(Error::NotLeader { leader: self.leader })
    }

    pub(crate) fn replace_state(&mut self, position: LogPosition, state: State) {
        (self.position, self.state) = (position, state);
        self.blocks.clear();
        self.parents.clear();
        (self.listed_states, self.watch_cache, self.watch_backlog) = Default::default();
    }

    pub(crate) fn push_entry(&mut self, position: LogPosition, block: Option<Arc<BlockRecord>>) {
        let parent_position = std::mem::replace(&mut self.position, position);
        let Some(block) = block else { return };
        let parent_state = std::mem::replace(&mut self.state, block.effects.get_state().clone());
        self.parents.push_back(Arc::new((parent_position, parent_state)));
        self.blocks.push_back(block);
        let mut evicted = None;
        if self.blocks.len() as u64 > FEED_RETENTION_BLOCKS {
            self.listed_states.evict_states(&self.parents[0].1, &self.parents[1].1, &self.state);
            evicted = self.blocks.pop_front();
            self.parents.pop_front();
        }
        self.watch_cache.evict_keys(self.watch_backlog.advance_height(evicted, &self.state));
    }
}
