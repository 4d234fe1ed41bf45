//! Adds keys to a live delegation, and releases keys from it.

use std::future::IntoFuture;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::{AddKeys, Body, DelegationNumber, Effect, KeyList};

use crate::{Committed, Delegation, Error, Result, State, Transaction};

/// The executor reads an addition from the ledger as soon as it has the block.
const FIRST_POLL_DELAY: Duration = Duration::from_millis(5);
const MAX_POLL_DELAY: Duration = Duration::from_millis(200);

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
        let refunds = Bytes::copy_from_slice(self.refunds.resolve_keys(&keys)?.as_bytes());
        Ok(EncodedLock { keys, unlocked_keys, operations, refunds })
    }
}

/// The request of [`Delegation::add_keys`]. Await it.
#[must_use]
pub struct AdditionBuilder {
    delegation: Delegation,
    keys: Result<KeyList>,
    terms: LockTerms,
}

impl Delegation {
    /// Locks more keys, absent ones too, in one ledger transaction. Completes with the applied
    /// state once the executor has them. They belong to every successor.
    pub fn add_keys(&self, keys: impl IntoIterator<Item = impl AsRef<str>>) -> AdditionBuilder {
        let keys = KeyList::new(keys).map_err(Error::from);
        AdditionBuilder { delegation: self.clone(), keys, terms: LockTerms::default() }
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
    /// It may also name undelegated records, which stay unlocked.
    pub fn transaction(mut self, transaction: Transaction) -> Self {
        self.terms.transaction = transaction;
        self
    }

    /// As [`HandleBuilder::refund`](crate::HandleBuilder::refund). `source` is an added key.
    pub fn refund(mut self, source: impl AsRef<str>, target: impl AsRef<str>, amount: u64) -> Self {
        self.terms.add_refund(source.as_ref(), target.as_ref(), amount);
        self
    }

    /// As [`HandleBuilder::fee`](crate::HandleBuilder::fee). `pool` is an added key.
    pub fn fee(mut self, wallet: impl AsRef<str>, pool: impl AsRef<str>, amount: u64) -> Self {
        self.terms.add_fee(wallet.as_ref(), pool.as_ref(), amount);
        self
    }

    async fn add_keys(self) -> Result<Arc<State>> {
        let EncodedLock { keys, unlocked_keys, operations, refunds } =
            self.terms.encode(&self.keys?, &KeyList::default())?;
        let delegation = self.delegation.get_number();
        let request =
            AddKeys { delegation, keys: keys.clone(), unlocked_keys, operations, refunds };
        let submitted = self.delegation.get_client().submit(Body::AddKeys(request)).await?;
        let Effect::KeysAdded { delegation, addition_count } = submitted.effect else {
            return Err(Error::unexpected_response());
        };
        let state = wait_for_addition(&self.delegation, addition_count).await;
        let state = state.map_err(|error| describe_unusable(delegation, &error.to_string()))?;
        if keys.iter().all(|key| state.key_table.find_key(key).is_none()) {
            let cause = "the executor has returned them, because they did not fit or were released";
            return Err(describe_unusable(delegation, cause));
        }
        Ok(state)
    }
}

async fn wait_for_addition(delegation: &Delegation, addition_count: u32) -> Result<Arc<State>> {
    let client = delegation.get_client();
    let (deadline, mut delay) =
        (client.driver.read_clock() + client.request.timeout, FIRST_POLL_DELAY);
    loop {
        let state = delegation.read().await?;
        if state.key_table.get_addition_count() >= addition_count {
            return Ok(state);
        }
        if client.driver.read_clock() >= deadline {
            return Err(Error::Timeout(
                "the executor has not read them from the ledger".to_owned(),
            ));
        }
        client.driver.sleep_until(client.driver.read_clock() + delay).await;
        delay = MAX_POLL_DELAY.min(delay * 2);
    }
}

/// The ledger transaction has taken effect, so no code that denies that may be used.
fn describe_unusable(delegation: DelegationNumber, cause: &str) -> Error {
    let cause =
        leasehold_protocol::Error::Unavailable(format!("the added keys are not usable: {cause}"));
    Error::Incomplete { delegation, cause }
}

impl IntoFuture for AdditionBuilder {
    type Output = Result<Arc<State>>;
    type IntoFuture = Pin<Box<dyn Future<Output = Self::Output> + Send>>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(self.add_keys())
    }
}
