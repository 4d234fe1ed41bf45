//! The values that cross this crate's boundary.

use bytes::Bytes;
use leasehold_protocol::{NodeIndex, StateHash, limits::VOTER_COUNT};
use serde::{Deserialize, Serialize};

use crate::Message;

pub type Term = u64;
/// A position in the Raft log. Index 0 is the genesis state. It is not a block height.
pub type LogIndex = u64;
/// Increases with each `Action::Write` of one process.
pub type WriteId = u64;
/// Never decreases between calls of `Consensus::request_read` in one process.
pub type ReadId = u64;
/// Random per start of a node.
pub type ProcessId = u64;

/// Ordered as Raft compares logs: by term, then by index. The default is the genesis state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: Term,
    pub index: LogIndex,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub position: LogPosition,
    /// Empty in the entries that consensus appends itself: barriers, and a leader's first entry.
    pub data: Bytes,
}

/// One application's result of the entries up to `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Execution {
    pub position: LogPosition,
    /// `None` if the application has diverged.
    pub digest: Option<StateHash>,
}

/// The result of the entries up to `position` on three voters. They may not have committed yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgreedDigest {
    pub position: LogPosition,
    pub digest: StateHash,
}

/// Which of its states a voter sends as a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SnapshotKind {
    /// That state or a later committed one, which need not be confirmed.
    RestartPoint,
    /// A recent state of its application, which three voters have confirmed.
    AgreedState,
}

#[derive(Clone, Debug)]
pub struct Config {
    /// A voter below `VOTER_COUNT`, otherwise a read replica.
    pub node: NodeIndex,
    pub process_id: ProcessId,
    /// The peers that must answer a restarted voter's polls when none leads. Fewer than all four
    /// is an operator's decision: it loses committed entries if this node's disk, or that of an
    /// answering peer, is old and only the silent peers hold them. Lower it to
    /// end an outage whose missing voters cannot be replaced: see `journal/restart-rules.md`.
    pub required_poll_answers: usize,
    /// Something outside the log shows that an entry has committed. Corruption alone does not.
    pub has_chain_started: bool,
    /// A snapshot offer is answered by fetching the agreed state, from the voters in turn.
    pub avoids_leader_snapshot: bool,
    /// What an earlier process stored for `Action::RecordDigests`.
    pub recorded_digests: Vec<AgreedDigest>,
    /// Synced entries beyond this size leave memory, and `Action::Load` reads them back.
    pub cache_bytes: u64,
    /// Entries before the restart point are kept for lagging peers until the log has this size.
    /// While a peer catches up, the leader adds the size of its snapshot.
    pub retained_log_bytes: u64,
    /// The entries after that of `Consensus::set_archived_index` are kept until the log has this size.
    pub max_unarchived_log_bytes: u64,
    /// The least size of the entries after the restart point that causes `Event::SnapshotDue`.
    /// The threshold grows with the snapshot, so that writing snapshots has a bounded cost.
    pub min_snapshot_interval_bytes: u64,
}

impl Config {
    pub fn new(node: NodeIndex, process_id: ProcessId) -> Self {
        Self {
            node,
            process_id,
            required_poll_answers: VOTER_COUNT - 1,
            cache_bytes: 64 << 20,
            has_chain_started: false,
            avoids_leader_snapshot: false,
            recorded_digests: Vec::new(),
            retained_log_bytes: 1 << 30,
            max_unarchived_log_bytes: 0,
            min_snapshot_interval_bytes: 256 << 20,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    pub term: Term,
    pub vote: Option<NodeIndex>,
    /// A lower bound of the commit index, so that a restart does not wait for a leader to replay.
    pub commit_index: LogIndex,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotMetadata {
    /// The last entry that the snapshot includes.
    pub position: LogPosition,
    /// The size of the whole state.
    pub byte_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryMetadata {
    pub term: Term,
    pub byte_count: u32,
}

/// The position before a log's first entry, and the entries from there through its restart point.
pub type RetainedEntries = (LogPosition, Vec<EntryMetadata>);

/// What a node finds on its disk. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredState {
    pub hard_state: HardState,
    /// The application starts from this snapshot, or from genesis if its index is 0.
    pub restart_point: SnapshotMetadata,
    /// Only a node that keeps its log for archives uses them.
    pub retained: Option<RetainedEntries>,
    /// The consecutive entries that follow `restart_point`.
    pub entries: Vec<EntryMetadata>,
    /// The node discarded corrupt data or found its data missing, and no write with `is_recovered` has followed.
    pub is_corrupt: bool,
}

impl StoredState {
    /// Returns `retained` and `entries` for a log that continues `restart_point`. Unless the first
    /// of `log` follows `base`, it only supplies the position before the others.
    pub fn split_log(
        base: LogPosition,
        restart_point: LogPosition,
        log: impl Iterator<Item = (LogIndex, EntryMetadata)>,
    ) -> (Option<RetainedEntries>, Vec<EntryMetadata>) {
        let (earlier, later): (Vec<_>, Vec<_>) =
            log.partition(|&(index, _)| index <= restart_point.index);
        let drop_indexes =
            |entries: &[(_, EntryMetadata)]| entries.iter().map(|entry| entry.1).collect();
        let retained =
            earlier.split_first().map(|(&(index, first), rest)| match index == base.index + 1 {
                true => (base, drop_indexes(&earlier)),
                false => (LogPosition { term: first.term, index }, drop_indexes(rest)),
            });
        (retained, drop_indexes(&later))
    }
}

/// A change of the disk. Writes, and the fields of one, take effect in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogWrite {
    pub id: WriteId,
    /// Sets `StoredState::is_corrupt`, because a partly copied log would look like an intact one.
    pub has_lost_data: bool,
    /// The snapshot at this position, written or fetched earlier, becomes the restart point.
    pub restart_point: Option<LogPosition>,
    /// Removes every entry. The log continues after `restart_point`.
    pub clear_log: bool,
    /// Entries up to this index may be deleted.
    pub compact_through: Option<LogIndex>,
    /// With the earlier writes, the log has reached the minimum position of this process.
    pub is_recovered: bool,
    /// Consecutive. The first replaces the entry at its index and all later ones.
    pub entries: Vec<Entry>,
    pub hard_state: HardState,
}

/// Work for the driver.
#[derive(Clone, Debug)]
pub enum Action {
    /// The network may lose, delay, duplicate and reorder messages.
    Send { to: NodeIndex, message: Message },
    /// Call `handle_persisted` once this write and all earlier ones are synced.
    Write(LogWrite),
    /// Replace the recorded digests with these, and call `handle_digests_recorded` once they are
    /// synced. After a restart, the application treats each like that of an `Event::Matched`.
    RecordDigests(Vec<AgreedDigest>),
    /// Read the synced entries `first..=last`, and call `handle_loaded` with those that exist.
    Load { first: LogIndex, last: LogIndex },
    /// Copy and sync a snapshot of `from`, and call `handle_snapshot_fetched`.
    FetchSnapshot { from: NodeIndex, kind: SnapshotKind },
    /// Every read up to `id` is linearizable at any committed index from `index` on.
    ReadReady { id: ReadId, index: LogIndex },
    /// Replace the application's state with the fetched snapshot. It is ordered with `Deliver`,
    /// and discards all delivered entries.
    Restore(LogPosition),
    /// Pass the event to the application. Call `handle_delivered` after each `Event::Appended`.
    Deliver(Event),
}

/// What the application sees, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The next entry, perhaps not yet committed. A leader also receives its own proposals.
    Appended(Entry),
    /// The delivered entries up to `index` are committed.
    Committed { index: LogIndex },
    /// Its position increases, and may be that of an entry that has not been delivered. An
    /// application that has another digest there calls `Consensus::handle_divergence`.
    Matched(AgreedDigest),
    /// Like `Matched`, but three voters have also synced the digest, so the result may be published.
    Agreed(AgreedDigest),
    /// Whether this node, as a leader, has lately found three digests of an entry but no three equal.
    Disputed(bool),
    /// The delivered entries from `first_index` on, none of them committed, left this node's log.
    /// They may still commit through other nodes, and are then delivered again.
    Truncated { first_index: LogIndex },
    /// This node leads, and all entries of earlier terms were delivered and committed. It occurs
    /// at most once per term. Each proposal for `term` is appended, or `Following` comes next.
    Leading { term: Term },
    /// This node does not lead, or the known leader changed. Its delivered entries may commit.
    Following { leader: Option<NodeIndex> },
    /// The log reached the minimum position, and was delivered up to there. It occurs once per
    /// process. Before it the node answers no client.
    Recovered,
    /// The application should write a snapshot. It occurs once per restart point.
    SnapshotDue,
    /// The data of a leader's `Consensus::send_preview`.
    Preview(Bytes),
    /// The data of a peer's `Consensus::forward`.
    Forwarded { from: NodeIndex, data: Bytes },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    #[default]
    Recovering,
    Follower,
    Leader,
    Replica,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub role: Role,
    pub term: Term,
    pub leader: Option<NodeIndex>,
    pub commit_index: LogIndex,
    pub last_index: LogIndex,
    pub restart_point: SnapshotMetadata,
    pub log_bytes: u64,
    /// The voters that a recovering node waits for, because they have not answered its polls.
    pub silent_voters: Vec<NodeIndex>,
    /// The voters with corrupt data, if too few others remain for this node to recover.
    pub corrupt_voters: Vec<NodeIndex>,
    /// The voters that are not current. A follower knows that only of itself, by its own syncs.
    pub lagging_voters: Vec<NodeIndex>,
    /// The other voters and the subscribed replicas. Only a leader knows them.
    pub peers: Vec<PeerStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerStatus {
    pub node: NodeIndex,
    pub matched_index: LogIndex,
    /// The peer responds, has recovered, has not diverged, and is at most a few entries behind.
    pub is_current: bool,
}
