//! What a writer's token allows. Whatever a scope does not list is refused.
//!
//! A scope names records by key and by prefix, so it does not depend on their positions in a
//! delegation. [`ResolvedScope`] is the form that an executor checks transactions against.

mod options;
mod read_filter;
mod resolved;

use std::ops::Range;

pub use options::TokenOptions;
pub use read_filter::ReadFilter;
pub use resolved::ResolvedScope;
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_RECORD_BYTES, MAX_SCOPE_PREFIXES, MAX_SCOPE_RULES};
use crate::{Error, check_limit};

/// Guards change nothing, so every scope allows them on the records that it may read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// An operation needs one rule that allows all of it.
    pub rules: Vec<Rule>,
    /// `None` allows reading every record.
    pub readable: Option<KeySet>,
    pub may_finish: bool,
    /// Allows calls of the delegation's program, which the rules do not limit.
    pub may_call: bool,
    /// A transaction may grow records only if those that the rules allow to `Put` then have at
    /// most this many bytes in total. An unreadable record counts only if the transaction puts it.
    pub max_bytes: u32,
    pub transactions_per_s: u32,
    /// Counts the encoded operations.
    pub bytes_per_s: u32,
    /// Allows the report of an unreachable executor, which can start an automatic revoke.
    pub may_report: bool,
    /// Allows messages, which count toward the rates as transactions do.
    pub may_send: bool,
    /// The token ends when the owner resets its slot from this generation.
    pub slot_generation: crate::SlotGeneration,
}

impl Scope {
    /// Bounds the work that the scope causes an executor.
    pub fn check_limits(&self) -> Result<(), Error> {
        check_limit("the number of rules in the token", self.rules.len(), MAX_SCOPE_RULES)?;
        let sets = self.rules.iter().flat_map(Rule::iterate_key_sets).chain(&self.readable);
        let prefix_count = sets.map(|set| set.prefixes.len()).sum();
        check_limit("the number of prefixes in the token", prefix_count, MAX_SCOPE_PREFIXES)
    }
}

/// Allows one action on some records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    pub keys: KeySet,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// A patch that lies inside the bytes `start..end`.
    Patch {
        start: u32,
        end: u32,
    },
    Put,
    Delete,
    /// An `add` whose delta is not negative.
    Increase {
        offset: u32,
    },
    /// An `add` whose delta is not positive.
    Decrease {
        offset: u32,
    },
    /// A transfer from a record of the rule to one of `targets`, and not the reverse.
    Transfer {
        offset: u32,
        targets: KeySet,
        target_offset: u32,
    },
    /// Takes the record out of the delegation.
    Release,
    /// Any `add`: at any offset, and in either direction.
    Add,
}

/// The listed keys, and every key that starts with a listed prefix.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySet {
    pub keys: Vec<String>,
    pub prefixes: Vec<String>,
}

impl KeySet {
    pub fn contains(&self, key: &str) -> bool {
        self.keys.iter().any(|listed| listed == key) || self.contains_prefix(key)
    }

    /// Whether it has every key that starts with `prefix`.
    pub fn contains_prefix(&self, prefix: &str) -> bool {
        self.prefixes.iter().any(|listed| prefix.starts_with(listed))
    }

    pub fn from_prefix(prefix: impl Into<String>) -> Self {
        Self { keys: Vec::new(), prefixes: vec![prefix.into()] }
    }
}

impl From<&str> for KeySet {
    fn from(key: &str) -> Self {
        [key].into()
    }
}

impl From<String> for KeySet {
    fn from(key: String) -> Self {
        [key].into()
    }
}

impl<K: Into<String>, const N: usize> From<[K; N]> for KeySet {
    fn from(keys: [K; N]) -> Self {
        Vec::from(keys).into()
    }
}

impl<K: Into<String>> From<Vec<K>> for KeySet {
    fn from(keys: Vec<K>) -> Self {
        Self { keys: keys.into_iter().map(Into::into).collect(), prefixes: Vec::new() }
    }
}

/// The constructors are named after the operations that they allow.
impl Rule {
    pub fn patch(keys: impl Into<KeySet>) -> Self {
        Self::patch_at(keys, 0..MAX_RECORD_BYTES as u32)
    }

    pub fn patch_at(keys: impl Into<KeySet>, Range { start, end }: Range<u32>) -> Self {
        Self { keys: keys.into(), action: Action::Patch { start, end } }
    }

    pub fn put(keys: impl Into<KeySet>) -> Self {
        Self { keys: keys.into(), action: Action::Put }
    }

    pub fn delete(keys: impl Into<KeySet>) -> Self {
        Self { keys: keys.into(), action: Action::Delete }
    }

    pub fn release(keys: impl Into<KeySet>) -> Self {
        Self { keys: keys.into(), action: Action::Release }
    }

    pub fn increase(keys: impl Into<KeySet>) -> Self {
        Self::increase_at(keys, 0)
    }

    pub fn increase_at(keys: impl Into<KeySet>, offset: u32) -> Self {
        Self { keys: keys.into(), action: Action::Increase { offset } }
    }

    pub fn decrease(keys: impl Into<KeySet>) -> Self {
        Self::decrease_at(keys, 0)
    }

    pub fn decrease_at(keys: impl Into<KeySet>, offset: u32) -> Self {
        Self { keys: keys.into(), action: Action::Decrease { offset } }
    }

    pub fn transfer(sources: impl Into<KeySet>, targets: impl Into<KeySet>) -> Self {
        Self::transfer_at(sources, 0, targets, 0)
    }

    pub fn transfer_at(
        sources: impl Into<KeySet>,
        offset: u32,
        targets: impl Into<KeySet>,
        target_offset: u32,
    ) -> Self {
        let action = Action::Transfer { offset, targets: targets.into(), target_offset };
        Self { keys: sources.into(), action }
    }

    /// Returns the rule's keys, and the targets of a transfer.
    fn iterate_key_sets(&self) -> impl Iterator<Item = &KeySet> {
        let targets = match &self.action {
            Action::Transfer { targets, .. } => Some(targets),
            _ => None,
        };
        std::iter::once(&self.keys).chain(targets)
    }
}
