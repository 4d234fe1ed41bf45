//! What the checker reports.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const MAX_EXAMPLES_PER_KIND: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// P1: an ack or an outcome is missing, repeated, or disagrees with the ledger.
    WrongOutcome,
    /// P1: a delegation ended below a checkpoint that had been observed.
    LostCommit,
    /// P1: a snapshot or the state kept by a rollback differs from the model.
    WrongSnapshot,
    /// P2: a write or a delegation took a record that was delegated.
    SecondWriter,
    /// P2: a transaction sent after its delegation had ended was acknowledged.
    AckAfterEnd,
    /// A record that was not delegated was refused as delegated.
    WrongRefusal,
    /// P3: a read is not one whole committed checkpoint.
    WrongRead,
    /// P3: a read is older than a result that preceded it.
    StaleRead,
    /// P4: the records of an unresponsive executor stayed locked for more than 15 s.
    LateRevert,
    BudgetOverrun,
    BlockSpacing,
    /// A node's final state differs from the model or from another node's.
    FinalState,
    /// P8: a consumer has missed or repeated a change, or its mirror differs from the ledger.
    WrongFeed,
    /// P9: the copy of a player, a spectator or a watcher differs from the model.
    WrongCopy,
    /// P9: a spectator with a delayed token has seen a younger state, or a rollback.
    EarlyCopy,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViolationGroup {
    pub count: u64,
    pub examples: Vec<String>,
}

/// Counts every violation, and keeps the first messages of each kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Violations(pub BTreeMap<ViolationKind, ViolationGroup>);

impl Violations {
    pub fn add(&mut self, kind: ViolationKind, message: String) {
        let group = self.0.entry(kind).or_default();
        group.count += 1;
        if group.examples.len() < MAX_EXAMPLES_PER_KIND {
            group.examples.push(message);
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (kind, other_group) in other.0 {
            let group = self.0.entry(kind).or_default();
            group.count += other_group.count;
            group.examples.extend(other_group.examples);
            group.examples.truncate(MAX_EXAMPLES_PER_KIND);
        }
    }

    pub fn count(&self) -> u64 {
        self.0.values().map(|group| group.count).sum()
    }
}

/// Why a result does not agree with the model.
#[derive(Clone, Debug)]
pub(crate) enum CheckFailure {
    /// No later event can explain the result.
    Definite(ViolationKind, String),
    /// An answer that is still in flight may explain the result.
    Mismatch(String),
    /// Acks were lost, so the history does not say which transactions the checkpoint holds.
    Undetermined,
    /// The history allows too many states to compare, until a read shows a whole checkpoint.
    TooManyStates,
}
