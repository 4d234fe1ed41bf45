//! Which records of a delegation are private. That is fixed when it starts, also for the keys that
//! it gets later, so the issuer of a token knows every record that can be public.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_PREFIXES, MAX_PUBLIC_KEYS};
use crate::{Delegate, Error, KeyIdentity, KeyList, KeySet, KeyTable, check_key, check_limit};

/// The keys of a delegation that are public, unless they are under a private prefix.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PublicKeys {
    #[default]
    All,
    /// Those that its `Delegate` named, and those under its owned prefixes.
    Initial,
    Listed(Arc<KeySet>),
}

impl PublicKeys {
    pub fn from_request(request: &Delegate) -> Self {
        match &request.public {
            Some(set) if set.contains_prefix("") => Self::All,
            Some(set) => Self::Listed(set.clone()),
            None if request.private_prefixes.is_empty() => Self::All,
            None => Self::Initial,
        }
    }

    /// Each checkpoint hashes the list, and each read of a record searches it.
    pub fn check_list(set: &KeySet) -> Result<(), Error> {
        check_limit("the number of public keys", set.keys.len(), MAX_PUBLIC_KEYS)
            .map_err(|error| error.add_remedy("list a prefix instead"))?;
        check_limit("the number of public prefixes", set.prefixes.len(), MAX_PREFIXES)?;
        let prefixes = set.prefixes.iter().filter(|prefix| !prefix.is_empty());
        set.keys.iter().chain(prefixes).try_for_each(|key| check_key(key))
    }

    pub fn get_name(&self) -> &'static str {
        match self {
            Self::All => "all",
            Self::Initial => "initial",
            Self::Listed(_) => "listed",
        }
    }

    pub fn get_list(&self) -> Option<&KeySet> {
        if let Self::Listed(set) = self { Some(set) } else { None }
    }
}

#[derive(Clone, Copy)]
pub struct Privacy<'a> {
    pub private_prefixes: &'a KeyList,
    pub public: &'a PublicKeys,
    /// Only its original keys and its prefixes matter.
    pub table: &'a KeyTable,
}

impl Privacy<'_> {
    /// Whether `key` is private while the delegation holds it.
    pub fn is_private(self, key: &str) -> bool {
        self.private_prefixes.has_prefix_of(key) || !self.is_listed(key)
    }

    fn is_listed(self, key: &str) -> bool {
        match self.public {
            PublicKeys::All => true,
            PublicKeys::Initial => {
                self.table.find_prefix(key).is_some()
                    || matches!(self.table.identify_key(key), KeyIdentity::Original(_))
            }
            PublicKeys::Listed(set) => set.contains(key),
        }
    }

    /// Whether the list of public keys leaves out a key that begins with `prefix`, and that is among
    /// `held_keys` or under an owned prefix.
    pub fn has_unlisted_key<'k>(
        self,
        prefix: &str,
        mut held_keys: impl Iterator<Item = &'k str>,
    ) -> bool {
        let has_unlisted_part = |owned: &str| {
            let inner = if prefix.starts_with(owned) { prefix } else { owned };
            inner.starts_with(prefix)
                && self.public.get_list().is_some_and(|set| !set.contains_prefix(inner))
        };
        *self.public != PublicKeys::All
            && (self.table.iterate_prefixes().any(has_unlisted_part)
                || held_keys.any(|key| key.starts_with(prefix) && !self.is_listed(key)))
    }

    /// Refuses a token that reads all records, if any can be private.
    pub fn check_all_public(self) -> Result<(), Error> {
        if self.private_prefixes.is_empty() && *self.public == PublicKeys::All {
            return Ok(());
        }
        Err(Error::Invalid(
            "the token would read every private record of the delegation: give a player's token \
             `readable` and an observer's a delay, or allow it with `may_read_private`"
                .to_owned(),
        ))
    }

    /// Refuses a token's `readable` if it only seems to keep a record from the holder.
    pub fn check_readable(self, readable: &KeySet) -> Result<(), Error> {
        let is_private = |key: &str| self.private_prefixes.has_prefix_of(key);
        let is_hidden_key = |key: &&str| !readable.contains(key) && !is_private(key);
        let is_hidden_prefix =
            |prefix: &&str| !readable.contains_prefix(prefix) && !is_private(prefix);
        let (key, prefix) = match self.public {
            PublicKeys::All => (None, Some("").filter(is_hidden_prefix)),
            PublicKeys::Initial => (
                self.table.get_original_keys().iter().find(is_hidden_key),
                self.table.iterate_prefixes().find(is_hidden_prefix),
            ),
            PublicKeys::Listed(set) => (
                set.keys.iter().map(String::as_str).find(is_hidden_key),
                set.prefixes.iter().map(String::as_str).find(is_hidden_prefix),
            ),
        };
        let subject = match (key, prefix) {
            (None, None) => return Ok(()),
            (Some(key), _) => format!("{key:?}"),
            (None, Some("")) => "other keys of the delegation".to_owned(),
            (None, Some(prefix)) => format!("keys under {prefix:?}"),
        };
        Err(Error::Invalid(format!(
            "`readable` hides {subject}, which anyone can read on the ledger: extend `readable`, \
             delegate with a `public` list that `readable` contains, or make the token filter-only"
        )))
    }
}
