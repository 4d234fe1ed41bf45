//! What the writer, the readers and the copier tell each other, and whether the archive is current.
//!
//! An archive can lack only what its catalog shows as a gap. So it is current if it has its whole
//! catalog, and has asked every peer for each gap that it still has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use leasehold_protocol::{DelegationNumber, Error, Height};

/// For this long after the peers were asked for a recording's gaps, a reader is told of its holes.
const PEER_ANSWER_LIFETIME: Duration = Duration::from_secs(10);
/// What the last blocks have committed may still be in transit from its executor.
const MAX_LAG_BLOCKS: u64 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GapChange {
    Grown,
    /// The recording lacks nothing any more.
    Filled,
}

#[derive(Default)]
pub struct Repairs {
    /// The recordings at whose gaps a reader waits.
    pub awaited: BTreeSet<DelegationNumber>,
    /// When the peers were asked for such gaps.
    asked: BTreeMap<DelegationNumber, Instant>,
    /// Counts the calls of `require_round`. A round that overlaps one proves nothing.
    pub epoch: u64,
    /// All peers have answered for all gaps once, so this archive no longer waits for one that is down.
    pub is_reconciled: bool,
    /// The first and the last height at which a recording's gaps have grown since all peers answered.
    new_gaps: BTreeMap<DelegationNumber, (Height, Height)>,
    /// The recordings with a hole in the last round.
    pub hole_count: Option<u64>,
    /// The failure of a peer in the last round.
    pub peer_error: Option<Error>,
    /// Counts the corrupt stores that this process has replaced.
    pub replacement_count: u64,
    /// A replaced store may have recordings that the present one lacks.
    pub is_salvaging: bool,
}

impl Repairs {
    /// Follows a loss of blocks or of the store, and a time without blocks.
    pub fn require_round(&mut self) {
        (self.epoch, self.is_reconciled, self.hole_count) = (self.epoch + 1, false, None);
        self.asked.clear();
    }

    /// `height` is that of the recordings, and `ledger_height` that of their node.
    pub fn is_current(&self, height: Height, ledger_height: Height) -> bool {
        let min_height = ledger_height.saturating_sub(MAX_LAG_BLOCKS);
        self.is_reconciled
            && height >= min_height
            && self.new_gaps.values().all(|&(first_height, _)| first_height > min_height)
    }

    /// `height` is `None` unless a block has made the changes. Those of a peer's catalog precede a round.
    pub fn record_gap_changes(
        &mut self,
        changes: BTreeMap<DelegationNumber, GapChange>,
        height: Option<Height>,
    ) {
        for (origin, change) in changes {
            match (change, height) {
                (GapChange::Filled, _) => drop(self.new_gaps.remove(&origin)),
                (GapChange::Grown, Some(height)) => {
                    self.new_gaps.entry(origin).or_insert((height, height)).1 = height;
                }
                (GapChange::Grown, None) => {}
            }
        }
    }

    /// Every peer has sent what it has of the gaps that `origins` had at `height`.
    pub fn record_answers(&mut self, origins: &[DelegationNumber], height: Height) {
        for origin in origins {
            if let Some((first, last)) = self.new_gaps.remove(origin)
                && last > height
            {
                self.new_gaps.insert(*origin, (first.max(height + 1), last));
            }
        }
    }

    pub fn take_awaited(&mut self, max_count: usize) -> Vec<DelegationNumber> {
        self.asked.retain(|_, time| time.elapsed() < PEER_ANSWER_LIFETIME);
        std::iter::from_fn(|| self.awaited.pop_first()).take(max_count).collect()
    }

    pub fn record_asked(&mut self, origins: &[DelegationNumber]) {
        self.asked.extend(origins.iter().map(|&origin| (origin, Instant::now())));
    }

    pub fn has_asked_peers(&self, origin: DelegationNumber) -> bool {
        self.asked.get(&origin).is_some_and(|time| time.elapsed() < PEER_ANSWER_LIFETIME)
    }
}
