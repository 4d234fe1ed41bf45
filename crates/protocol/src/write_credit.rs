//! How an executor asks for a part of a block, and what the leader grants.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::Height;

/// Checkpoints of each size wait in their own line, so that neither kind starves the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SizeClass {
    Small,
    Large,
}

impl SizeClass {
    pub const ALL: [Self; 2] = [Self::Small, Self::Large];

    /// A checkpoint is large above four writes, which is several times an ordinary match.
    pub fn classify(milliwrites: u32) -> Self {
        if milliwrites > 4000 { Self::Large } else { Self::Small }
    }
}

/// One value per size class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerSize<T> {
    pub small: T,
    pub large: T,
}

impl<T> Index<SizeClass> for PerSize<T> {
    type Output = T;

    fn index(&self, class: SizeClass) -> &T {
        match class {
            SizeClass::Small => &self.small,
            SizeClass::Large => &self.large,
        }
    }
}

impl<T> IndexMut<SizeClass> for PerSize<T> {
    fn index_mut(&mut self, class: SizeClass) -> &mut T {
        match class {
            SizeClass::Small => &mut self.small,
            SizeClass::Large => &mut self.large,
        }
    }
}

/// The checkpoints that an executor would send for the block after `height`, excluding those in
/// flight. It replaces the previous report. Costs are in thousandths of a write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// The last feed block that the executor has processed.
    pub height: Height,
    pub backlogs: PerSize<Backlog>,
    /// One checkpoint of every delegation that is changing, for admission control.
    pub round_milliwrites: u64,
    /// How long before its deadline the executor needs a credit like its last, to encode it.
    pub lead_time_ms: u16,
}

/// The due checkpoints of one size class.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// Final, explicit and moved checkpoints.
    pub urgent_milliwrites: u64,
    /// The part of `urgent_milliwrites` that is for revoked delegations.
    pub revoked_milliwrites: u64,
    /// Periodic checkpoints, by descending age.
    pub periodic: Vec<DemandBucket>,
    /// The cost of a commit with only the most overdue checkpoint. A smaller credit is useless.
    pub min_write_count: u32,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.urgent_milliwrites == 0 && self.periodic.is_empty()
    }

    /// Drops the work that is not among the first `write_count` writes.
    pub fn limit_writes(&mut self, write_count: u32) {
        let mut remaining = u64::from(write_count) * 1000;
        let periodic = self.periodic.iter_mut().map(|bucket| &mut bucket.milliwrites);
        for milliwrites in [&mut self.urgent_milliwrites].into_iter().chain(periodic) {
            *milliwrites = remaining.min(*milliwrites);
            remaining -= *milliwrites;
        }
        self.periodic.retain(|bucket| bucket.milliwrites > 0);
        self.revoked_milliwrites = self.revoked_milliwrites.min(self.urgent_milliwrites);
        self.min_write_count = self.min_write_count.min(write_count);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DemandBucket {
    /// The age of the oldest uncommitted transaction, multiplied by the delegation's weight.
    pub weighted_age_ms: u32,
    pub milliwrites: u64,
}

/// The leader's permission to send commits for one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteCredit {
    pub height: Height,
    /// Each commit counts with its cost outside a bundle. A renewal needs no credit. 0 says that
    /// the leader has the demand of revoked delegations, and no room for it.
    pub write_count: u32,
    /// The part of `write_count` that small checkpoints get only if large ones leave it.
    pub large_write_count: u32,
    /// The time from sending this message until the leader needs the commits.
    pub deadline_in_us: u32,
    /// How long the ledger needs to execute the commits of all credits. An executor spreads its
    /// commits over at least this time before the deadline.
    pub execution_time_us: u32,
}
