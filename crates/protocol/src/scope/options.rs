//! How an application describes a writer's token. Every SDK and the command line use this.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Action, KeySet, Rule, Scope};
use crate::{Error, KeyList, OperationKind, check_key};

/// What the holder of a writer's token may do. The default allows nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenOptions {
    /// With `operations`, a short form of `rules` that allows each operation on each key.
    pub keys: Option<Vec<String>>,
    /// `Add` means any offset and both directions. `Transfer` needs a rule.
    pub operations: Option<Vec<OperationKind>>,
    pub rules: Vec<Rule>,
    /// The records that the executor shows to the holder. `None` means all, which needs
    /// `may_read_private` if any is private. It must have every record that can be public, unless `is_filter_only`.
    pub readable: Option<KeySet>,
    /// `readable` may hide public records, which the holder can still read on the ledger.
    pub is_filter_only: bool,
    /// Without `readable`, the holder reads every private record.
    pub may_read_private: bool,
    pub may_finish: bool,
    /// Allows calls of the delegation's program, whatever the program then writes.
    pub may_call: bool,
    /// Allows messages to any slot and to the observers. They count toward the rates.
    pub may_send: bool,
    /// The total size to which the holder may grow the records that it may `put`.
    pub max_bytes: u32,
    pub transactions_per_s: u32,
    /// Counts the encoded operations.
    pub bytes_per_s: u32,
    pub validity: Duration,
}

impl Default for TokenOptions {
    fn default() -> Self {
        Self {
            keys: None,
            operations: None,
            rules: Vec::new(),
            readable: None,
            is_filter_only: false,
            may_read_private: false,
            may_finish: false,
            may_call: false,
            may_send: false,
            max_bytes: 16 * 1024,
            // About twice the input rate of the fastest games, which tick at 128 Hz.
            transactions_per_s: 250,
            bytes_per_s: 256 * 1024,
            validity: Duration::from_secs(3600),
        }
    }
}

impl TokenOptions {
    pub fn from_rules(rules: impl IntoIterator<Item = Rule>) -> Self {
        Self { rules: rules.into_iter().collect(), ..Self::default() }
    }

    /// Allows calls of the delegation's program, and nothing else.
    pub fn for_calls() -> Self {
        Self { may_call: true, ..Self::default() }
    }

    /// The keys need not be in the delegation yet.
    pub fn to_scope(&self) -> Result<Scope, Error> {
        let rules = merge_rules(self.expand_operations()?.into_iter().chain(self.rules.clone()));
        let Self { may_finish, may_call, may_send, .. } = *self;
        if self.may_read_private && self.readable.is_some() {
            return Err(Error::Invalid(
                "a token either reads all private records or has `readable`: pass only one"
                    .to_owned(),
            ));
        }
        let may_read = self.readable.is_some() || self.may_read_private;
        if rules.is_empty() && !(may_read || may_finish || may_call || may_send) {
            return Err(Error::Invalid(
                "a token allows only what it lists, and this one lists nothing: pass `rules`, or \
                 `keys` with `operations`, such as the player's key with the operation patch"
                    .to_owned(),
            ));
        }
        rules.iter().try_for_each(check_rule)?;
        let Self { max_bytes, transactions_per_s, bytes_per_s, .. } = *self;
        if transactions_per_s == 0 || bytes_per_s == 0 {
            return Err(Error::Invalid(format!(
                "a token's rates must not be 0, but are {transactions_per_s} transactions and \
                 {bytes_per_s} bytes per second"
            )));
        }
        let readable = self.readable.clone();
        readable.iter().flat_map(|set| &set.keys).try_for_each(|key| check_key(key))?;
        readable.iter().try_for_each(|readable| check_put_prefixes(&rules, readable))?;
        let scope = Scope {
            rules,
            readable,
            may_finish,
            may_call,
            max_bytes,
            transactions_per_s,
            bytes_per_s,
            may_report: true,
            may_send,
            slot_generation: 0,
        };
        scope.check_limits()?;
        scope.resolve_keys(&KeyList::default()).check_integer_fields()?;
        Ok(scope)
    }

    /// Returns `readable`, unless it may hide public records.
    pub fn get_checked_readable(&self) -> Option<&KeySet> {
        self.readable.as_ref().filter(|_| !self.is_filter_only)
    }

    fn expand_operations(&self) -> Result<Vec<Rule>, Error> {
        let problem = match (&self.keys, &self.operations) {
            (None, None) => return Ok(Vec::new()),
            (Some(_), None) => {
                "a token allows only what it lists: pass `operations` with `keys`, such as patch \
                 or put"
            }
            (_, Some(kinds)) if kinds.contains(&OperationKind::Transfer) => {
                "a token must fix the direction of a transfer: remove transfer from `operations`, \
                 and add a transfer rule to `rules` that names the source and the target"
            }
            (None, Some(_)) => {
                "a token allows only what it lists: pass `keys` with `operations`, or `rules` \
                 with a prefix"
            }
            (Some(keys), Some(kinds)) => {
                let expand_kind = |kind: &OperationKind| match kind {
                    OperationKind::Patch => vec![Rule::patch(keys.clone())],
                    OperationKind::Put => vec![Rule::put(keys.clone())],
                    OperationKind::Delete => vec![Rule::delete(keys.clone())],
                    OperationKind::Add => {
                        vec![Rule { keys: keys.clone().into(), action: Action::Add }]
                    }
                    _ => Vec::new(),
                };
                return Ok(kinds.iter().flat_map(expand_kind).collect());
            }
        };
        Err(Error::Invalid(problem.to_owned()))
    }
}

/// Combines the rules that have the same action, since each rule costs time in every operation.
fn merge_rules(rules: impl Iterator<Item = Rule>) -> Vec<Rule> {
    let mut merged: Vec<Rule> = Vec::new();
    for rule in rules {
        match merged.iter_mut().find(|other| other.action == rule.action) {
            Some(other) => {
                other.keys.keys.extend(rule.keys.keys);
                other.keys.prefixes.extend(rule.keys.prefixes);
            }
            None => merged.push(rule),
        }
    }
    merged
}

/// `max_bytes` cannot count hidden records without revealing their sizes, so their number must be finite.
fn check_put_prefixes(rules: &[Rule], readable: &KeySet) -> Result<(), Error> {
    let put_rules = rules.iter().filter(|rule| rule.action == Action::Put);
    let mut prefixes = put_rules.flat_map(|rule| &rule.keys.prefixes);
    prefixes.find(|prefix| !readable.contains_prefix(prefix)).map_or(Ok(()), |prefix| {
        Err(Error::Invalid(format!(
            "the token may put under the prefix {prefix:?}, which `readable` hides: add that \
             prefix to `readable`, or name each key in the rule"
        )))
    })
}

fn check_rule(rule: &Rule) -> Result<(), Error> {
    for set in rule.iterate_key_sets() {
        if set.keys.is_empty() && set.prefixes.is_empty() {
            return Err(Error::Invalid("a token's rule lists no key and no prefix".to_owned()));
        }
        set.keys.iter().try_for_each(|key| check_key(key))?;
    }
    match rule.action {
        Action::Patch { start, end } if start >= end => {
            Err(Error::Invalid(format!("a patch rule's byte range {start}..{end} is empty")))
        }
        _ => Ok(()),
    }
}
