//! The records that the ledger deletes with their delegation's outcome.

use serde::{Deserialize, Serialize};

use crate::limits::MAX_PREFIXES;
use crate::{Error, KeyList, check_key, check_limit};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TemporaryRecords {
    /// Each is under an owned prefix, and has no record when the delegation starts.
    pub prefixes: Vec<String>,
    /// Each is under one of `prefixes`, and no two overlap.
    pub remainders: Vec<Remainder>,
}

/// Declares that the records under `prefix` hold money. The ledger credits their balances to
/// `target` when it deletes them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remainder {
    pub prefix: String,
    pub target: String,
}

impl TemporaryRecords {
    pub fn is_empty(&self) -> bool {
        self.prefixes.is_empty()
    }

    pub fn count_items(&self) -> usize {
        self.prefixes.len() + self.remainders.len()
    }

    pub fn count_text_bytes(&self) -> usize {
        let remainders = self.remainders.iter().map(|it| it.prefix.len() + it.target.len());
        self.prefixes.iter().map(String::len).chain(remainders).sum()
    }

    /// Returns the prefix that makes `key` temporary.
    pub fn find_prefix(&self, key: &str) -> Option<&str> {
        self.prefixes.iter().map(String::as_str).find(|prefix| key.starts_with(prefix))
    }

    /// Returns the position of the remainder that has `key`.
    pub fn find_remainder(&self, key: &str) -> Option<usize> {
        self.remainders.iter().position(|remainder| key.starts_with(&remainder.prefix))
    }

    /// Returns the record in which a credit to `key` ends up.
    pub fn resolve_target<'a>(&'a self, key: &'a str) -> &'a str {
        self.find_remainder(key).map_or(key, |position| &self.remainders[position].target)
    }

    /// Checks that an amount paid to the integer at `offset` of `key` outlasts the outcome.
    pub fn check_payment(&self, key: &str, offset: u32) -> Result<(), Error> {
        let Some(prefix) = self.find_prefix(key) else { return Ok(()) };
        let remedy = match self.find_remainder(key) {
            Some(_) if offset == 0 => return Ok(()),
            Some(_) => format!("its remainder is the integer at offset 0, not at offset {offset}"),
            None => "declare where its remainder goes when you delegate".to_owned(),
        };
        Err(Error::Invalid(format!(
            "key {key:?} is under the temporary prefix {prefix:?}, so a payment to it would be \
             deleted: {remedy}"
        )))
    }

    /// Checks the invariants of the fields, except that no record exists.
    pub fn check_declaration(&self, owned_prefixes: &KeyList) -> Result<(), Error> {
        check_limit("the number of temporary prefixes", self.prefixes.len(), MAX_PREFIXES)?;
        check_limit("the number of remainders", self.remainders.len(), MAX_PREFIXES)?;
        for prefix in &self.prefixes {
            check_key(prefix)?;
            if !owned_prefixes.iter().any(|owned| prefix.starts_with(owned)) {
                let message = format!("the temporary prefix {prefix:?} is under no owned prefix");
                return Err(Error::Invalid(message));
            }
        }
        for (position, Remainder { prefix, target }) in self.remainders.iter().enumerate() {
            check_key(prefix).and(check_key(target))?;
            let overlaps = |other: &Remainder| {
                prefix.starts_with(&other.prefix) || other.prefix.starts_with(prefix)
            };
            let problem = if self.find_prefix(prefix).is_none() {
                "is under no temporary prefix".to_owned()
            } else if self.find_prefix(target).is_some() {
                format!("goes to {target:?}, which is temporary itself")
            } else if self.remainders[..position].iter().any(overlaps) {
                "overlaps another remainder".to_owned()
            } else {
                continue;
            };
            return Err(Error::Invalid(format!("the remainder of {prefix:?} {problem}")));
        }
        Ok(())
    }
}
