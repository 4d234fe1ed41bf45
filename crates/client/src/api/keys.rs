//! Adds keys to a live delegation, and releases keys from it.

use std::future::IntoFuture;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::{
    self as protocol, AddKeys, AdditionStatus, Answer, Body, Continuation, DelegationNumber,
    Effect, End, KeyList, Query,
};

use crate::{
    Committed, ConnectionState, Delegation, Error, ReadOptions, Result, State, Transaction,
};

/// The executor reads an addition from the ledger as soon as it has the block.
const FIRST_POLL_DELAY: Duration = Duration::from_millis(5);
const MAX_POLL_DELAY: Duration = Duration::from_millis(100);

const HASH_TABLE_MODULES: [&str; 2] = ["std::collections::hash::", "hashbrown::"];

const PENDING_CAUSE: &str = "no checkpoint has them yet; they can join if the delegation continues, \
    and the fees are refunded otherwise";

/// What runs on the ledger together with a lock.
#[derive(Clone, Default)]
pub(super) struct LockTerms {
    pub transaction: Transaction,
    /// Each is a wallet, a pool and an amount. They run after `transaction`.
    fees: Vec<(String, String, u64)>,
    refunds: Transaction,
}

/// The fields of a `Delegate` or an `AddKeys`.
pub(super) struct EncodedLock {
    pub keys: KeyList,
    pub unlocked_keys: KeyList,
    pub operations: Bytes,
    pub refunds: Bytes,
}

impl LockTerms {
    pub fn add_refund(&mut self, source: &str, target: &str, amount: u64) {
        self.refunds = std::mem::take(&mut self.refunds).credit(source, target, amount);
    }

    pub fn has_refunds(&self) -> bool {
        !self.refunds.is_empty()
    }

    pub fn add_fee(&mut self, wallet: &str, pool: &str, amount: u64) {
        self.fees.push((wallet.to_owned(), pool.to_owned(), amount));
        self.add_refund(pool, wallet, amount);
    }

    /// A key under one of `prefixes` that the terms name is locked, and so is appended to `keys`.
    pub fn encode(&self, keys: &KeyList, prefixes: &KeyList) -> Result<EncodedLock> {
        let mut transaction = self.transaction.clone();
        for (wallet, pool, amount) in &self.fees {
            transaction = transaction.transfer(wallet, pool, *amount);
        }
        let mut keys = keys.clone();
        if !prefixes.is_empty() {
            for terms in [&transaction, &self.refunds] {
                let (named, _) = terms.resolve_with_unlocked_keys(&keys)?;
                let is_owned = |key: &&str| prefixes.iter().any(|prefix| key.starts_with(prefix));
                keys = KeyList::new(keys.iter().chain(named.iter().filter(is_owned)))?;
            }
        }
        let (unlocked_keys, operations) = transaction.resolve_with_unlocked_keys(&keys)?;
        let operations = Bytes::copy_from_slice(operations.as_bytes());
        // The source of a refund may be a key that the delegation holds already.
        let named_keys = KeyList::new(keys.iter().chain(unlocked_keys.iter()))?;
        let (sources, refunds) = self.refunds.resolve_with_unlocked_keys(&named_keys)?;
        let unlocked_keys = KeyList::new(unlocked_keys.iter().chain(sources.iter()))?;
        let refunds = Bytes::copy_from_slice(refunds.as_bytes());
        Ok(EncodedLock { keys, unlocked_keys, operations, refunds })
    }
}

/// A hash table's order differs between processes, which would make a repetition another request.
/// Only the iterator's type name shows that source. Any other order is kept, because sorting it would
/// make a request of 0.2.0 differ from its repetition.
fn collect_added_keys<I: Iterator<Item: AsRef<str>>>(keys: I) -> Result<KeyList> {
    let mut keys = Vec::from_iter(keys);
    let type_name = std::any::type_name::<I>();
    // The TypeScript SDK's core passes only lists, and the sort would enlarge its bundle.
    if cfg!(not(target_family = "wasm"))
        && HASH_TABLE_MODULES.iter().any(|module| type_name.contains(module))
    {
        keys.sort_by(|left, right| left.as_ref().cmp(right.as_ref()));
    }
    Ok(KeyList::new(keys)?)
}

/// The request of [`Delegation::add_keys`]. Await it.
#[must_use]
pub struct AdditionBuilder {
    delegation: Delegation,
    keys: Result<KeyList>,
    terms: LockTerms,
    request_id: String,
}

impl Delegation {
    /// Locks more keys, absent ones too, in one ledger transaction. Completes with the applied
    /// state once a checkpoint has committed them. They belong to every successor.
    ///
    /// If the executor never takes them, the ledger unlocks them and runs the request's refunds,
    /// and the call fails with `join_refunded`. Repeating a request that pays never pays again.
    /// The order of `keys` is part of the request, except for those that come directly from a
    /// `HashSet` or a `HashMap`, which are sorted.
    pub fn add_keys(&self, keys: impl IntoIterator<Item = impl AsRef<str>>) -> AdditionBuilder {
        let keys = collect_added_keys(keys.into_iter());
        let (terms, request_id) = Default::default();
        AdditionBuilder { delegation: self.clone(), keys, terms, request_id }
    }

    /// Applies a transaction that only [releases](Transaction::release) `keys`. Completes when
    /// they are writable on the ledger.
    pub fn release_keys<K: IntoIterator<Item: AsRef<str>>>(
        &self,
        keys: K,
    ) -> impl Future<Output = Result<Committed>> + use<K> {
        let applied = self.apply(keys.into_iter().fold(Transaction::new(), Transaction::release));
        async move { applied.await?.committed().await }
    }
}

impl AdditionBuilder {
    /// Sets the transaction that runs on the ledger atomically with the lock, such as a purchase.
    /// It may also name undelegated records, which stay unlocked, and transfer to a record that
    /// the delegation holds.
    pub fn transaction(mut self, transaction: Transaction) -> Self {
        self.terms.transaction = transaction;
        self
    }

    /// As [`HandleBuilder::refund`](crate::HandleBuilder::refund). `source` is an added key, or one
    /// that the delegation holds.
    pub fn refund(mut self, source: impl AsRef<str>, target: impl AsRef<str>, amount: u64) -> Self {
        self.terms.add_refund(source.as_ref(), target.as_ref(), amount);
        self
    }

    /// As [`HandleBuilder::fee`](crate::HandleBuilder::fee). `pool` is an added key, or one that the
    /// delegation holds.
    pub fn fee(mut self, wallet: impl AsRef<str>, pool: impl AsRef<str>, amount: u64) -> Self {
        self.terms.add_fee(wallet.as_ref(), pool.as_ref(), amount);
        self
    }

    /// Identifies the request: a delegation and its successors run it once. By default, equal
    /// requests that change a balance are one request, so a second join with the same fee needs this.
    pub fn request_id(mut self, id: impl Into<String>) -> Self {
        self.request_id = id.into();
        self
    }

    async fn add_keys(self) -> Result<Arc<State>> {
        let Self { delegation: handle, keys, terms, request_id } = self;
        let EncodedLock { keys, unlocked_keys, operations, refunds } =
            terms.encode(&keys?, &KeyList::default())?;
        // A closed handle could not read the keys. After a final end the ledger only repeats a result.
        handle.check_admission().or_else(|it| if is_final_end(&it) { Ok(()) } else { Err(it) })?;
        let (delegation, added_keys) = (handle.get_number(), keys.clone());
        let request = AddKeys { delegation, keys, unlocked_keys, operations, refunds, request_id };
        let effect = handle.get_client().submit(Body::AddKeys(request)).await?.effect;
        let is_repetition = matches!(effect, Effect::KeysAddedBefore { .. });
        let (Effect::KeysAdded { delegation, addition_count }
        | Effect::KeysAddedBefore { delegation, addition_count }) = effect
        else {
            return Err(Error::unexpected_response());
        };
        let addition = (delegation, addition_count);
        wait_for_addition(&handle, addition, &added_keys, is_repetition).await
    }
}

/// Only the ledger knows an addition's result. Until a checkpoint covers it, a successor can decide
/// it differently, and the name's outcome returns it.
async fn wait_for_addition(
    handle: &Delegation,
    (delegation, addition): (DelegationNumber, u32),
    keys: &KeyList,
    is_repetition: bool,
) -> Result<Arc<State>> {
    let client = handle.get_client();
    let (deadline, mut delay) =
        (client.driver.read_clock() + client.request.timeout, FIRST_POLL_DELAY);
    // The ledger transaction has taken effect, so no code that denies that may be used.
    let describe_unusable = |cause: &str| {
        let cause = protocol::Error::Unavailable(format!("the added keys are not usable: {cause}"));
        Error::Incomplete { delegation, cause }
    };
    // The last state that had the keys. They are this addition's unless the ledger returns it.
    let mut joined_state = None;
    let mut is_committed = false;
    loop {
        let is_connected = handle.get_connection_state() == ConnectionState::Connected;
        let (mut has_addition, mut read_error) = (true, None);
        if joined_state.is_none() || is_committed || !is_connected {
            match handle.read().await {
                Ok(state) if state.key_table.get_addition_count() < addition => {
                    has_addition = false
                }
                Ok(state) if keys.iter().any(|key| state.key_table.find_key(key).is_some()) => {
                    joined_state = Some(state);
                }
                Ok(_) => {}
                Err(error) => read_error = Some(error).filter(|error| !is_final_end(error)),
            }
        }
        if is_committed {
            return joined_state.ok_or_else(|| match read_error {
                Some(error) => {
                    describe_unusable(&format!("they joined and paid, but then {error}"))
                }
                // A refusal says that this call had no effect.
                None if is_repetition => {
                    let key = keys.get_key(0).to_owned();
                    protocol::Error::AlreadyAdded { delegation, key }.into()
                }
                None => {
                    describe_unusable("they joined and paid, but were then released or returned")
                }
            });
        }
        if has_addition {
            let query = Query::Addition { delegation, addition };
            match client.query(query, ReadOptions::default()).await {
                Ok((_, Answer::Addition(AdditionStatus::Returned(cause)))) => {
                    return Err(protocol::Error::JoinRefunded { delegation, cause }.into());
                }
                Ok((_, Answer::Addition(AdditionStatus::Applied))) => {
                    is_committed = true;
                    continue;
                }
                // The handle continues only after its caller has dealt with this error.
                _ if read_error.is_some() => return Err(describe_unusable(PENDING_CAUSE)),
                _ => delay = MAX_POLL_DELAY,
            }
        }
        if client.driver.read_clock() >= deadline {
            return Err(describe_unusable(PENDING_CAUSE));
        }
        client.driver.sleep_until(client.driver.read_clock() + delay).await;
        delay = MAX_POLL_DELAY.min(delay * 2);
    }
}

fn is_final_end(error: &Error) -> bool {
    match error {
        Error::Ended(info) => {
            matches!(info.end, Some(End { continuation: Continuation::Terminal(_), .. }))
        }
        error => matches!(error, Error::Conflict(_)),
    }
}

impl IntoFuture for AdditionBuilder {
    type Output = Result<Arc<State>>;
    type IntoFuture = Pin<Box<dyn Future<Output = Self::Output> + Send>>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(self.add_keys())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use super::*;

    #[test]
    fn sorts_only_the_added_keys_of_a_hash_table() {
        let keys = Vec::from_iter((10..50).map(|index| format!("item/{index}")));
        let set = HashSet::<String>::from_iter(keys.clone());
        let map = HashMap::<_, _>::from_iter(keys.iter().zip(0..));
        let lists = [
            collect_added_keys(set.iter()),
            collect_added_keys(set.iter().map(|key| key.to_lowercase())),
            collect_added_keys(map.keys()),
            collect_added_keys(set.into_iter()),
        ];
        for list in lists {
            assert_eq!(list.unwrap(), KeyList::new(&keys).unwrap());
        }
        let reversed_list = collect_added_keys(keys.iter().rev()).unwrap();
        assert_eq!(reversed_list, KeyList::new(keys.iter().rev()).unwrap());
    }
}
