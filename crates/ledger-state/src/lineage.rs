//! A delegation's owner, name and keys, which it shares with its successors until its keys change.

use std::sync::Arc;

use leasehold_protocol::{
    KeyAddition, KeyList, KeyTable, Principal, PrincipalId, TemporaryRecords,
};
use serde::{Deserialize, Serialize};

use crate::store::{Digest, compute_digest};

type Fields =
    (PrincipalId, String, KeyTable, Vec<Arc<KeyAddition>>, TemporaryRecords, KeyList, Vec<Deposit>);

/// What an addition pays to a key that its delegation held already.
#[derive(Clone, Serialize, Deserialize)]
pub struct Deposit {
    pub addition: u32,
    pub target: String,
    pub amount: u64,
}

#[derive(Deserialize)]
#[serde(from = "Fields")]
pub struct Lineage {
    pub owner: PrincipalId,
    pub name: String,
    /// The keys of the last committed checkpoint.
    pub table: KeyTable,
    /// The locked records that no checkpoint covers yet, in the order of their addition. The
    /// executor encodes its deltas without them, and a revert leaves them as they are.
    pub additions: Vec<Arc<KeyAddition>>,
    pub temporary: TemporaryRecords,
    /// See [`crate::privacy`].
    pub private_prefixes: KeyList,
    /// Those of `additions`, whose records have paid them. An ended delegation's kept state needs
    /// them after its successor or its outcome has settled the name's pending payments.
    pub deposits: Vec<Deposit>,
    /// A prefix of all keys and prefixes, which often answers a question about each of them.
    pub key_prefix: Box<str>,
    /// Covers all other fields.
    pub digest: Digest,
}

impl From<Fields> for Lineage {
    fn from(fields: Fields) -> Self {
        let digest = compute_digest(&fields);
        let (owner, name, table, additions, temporary, private_prefixes, deposits) = fields;
        let lineage = Self {
            owner,
            name,
            table,
            additions,
            temporary,
            private_prefixes,
            deposits,
            key_prefix: Box::default(),
            digest,
        };
        Self { key_prefix: find_common_prefix(lineage.iterate_claims()).into(), ..lineage }
    }
}

impl Default for Lineage {
    fn default() -> Self {
        Self::new(
            PrincipalId(0),
            String::new(),
            KeyTable::default(),
            TemporaryRecords::default(),
            KeyList::default(),
        )
    }
}

impl Serialize for Lineage {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (
            self.owner,
            &self.name,
            &self.table,
            &self.additions,
            &self.temporary,
            &self.private_prefixes,
            &self.deposits,
        )
            .serialize(serializer)
    }
}

impl Lineage {
    pub fn new(
        owner: PrincipalId,
        name: String,
        table: KeyTable,
        temporary: TemporaryRecords,
        private_prefixes: KeyList,
    ) -> Self {
        (owner, name, table, Vec::new(), temporary, private_prefixes, Vec::new()).into()
    }

    /// Keeps the deposits of the additions that `table` does not cover, and appends `new_deposits`.
    pub fn with_keys(
        &self,
        table: KeyTable,
        additions: Vec<Arc<KeyAddition>>,
        new_deposits: impl IntoIterator<Item = Deposit>,
    ) -> Arc<Self> {
        let pending = self.deposits.iter().filter(|it| it.addition > table.get_addition_count());
        let deposits = pending.cloned().chain(new_deposits).collect();
        let (temporary, private) = (self.temporary.clone(), self.private_prefixes.clone());
        Arc::new(
            (self.owner, self.name.clone(), table, additions, temporary, private, deposits).into(),
        )
    }

    /// Yields the keys of the table, and then the added ones.
    pub fn iterate_keys(&self) -> impl Iterator<Item = &str> {
        let added = self.additions.iter().flat_map(|addition| addition.keys.iter());
        self.table.get_keys().iter().chain(added)
    }

    /// Returns the key at `index` of `iterate_keys`.
    pub fn get_key(&self, mut index: usize) -> &str {
        let added = self.additions.iter().map(|addition| &addition.keys);
        for keys in std::iter::once(self.table.get_keys()).chain(added) {
            match index.checked_sub(keys.len()) {
                Some(rest) => index = rest,
                None => return keys.get_key(index as leasehold_protocol::RecordIndex),
            }
        }
        panic!("the index is {index} beyond the last key of {:?}", self.name)
    }

    pub fn count_keys(&self) -> usize {
        self.table.get_keys().len() + self.additions.iter().map(|it| it.keys.len()).sum::<usize>()
    }

    /// Counts the additions of the whole name, covered or not.
    pub fn count_additions(&self) -> u32 {
        self.table.get_addition_count() + self.additions.len() as u32
    }

    pub fn count_added_value_bytes(&self) -> u64 {
        self.additions.iter().map(|addition| addition.records.get_value_bytes() as u64).sum()
    }

    /// Returns a key or a prefix that `principal` may not write, if there is one.
    pub fn find_forbidden_key(&self, principal: &Principal) -> Option<&str> {
        if principal.may_write(&self.key_prefix) {
            return None;
        }
        self.iterate_claims().find(|key| !principal.may_write(key))
    }

    fn iterate_claims(&self) -> impl Iterator<Item = &str> {
        self.table.iterate_prefixes().chain(self.iterate_keys())
    }
}

fn find_common_prefix<'a>(keys: impl Iterator<Item = &'a str>) -> &'a str {
    let prefix = keys.reduce(|prefix, key| {
        let length = prefix.bytes().zip(key.bytes()).take_while(|(a, b)| a == b).count();
        &prefix[..prefix.floor_char_boundary(length)]
    });
    prefix.unwrap_or_default()
}
