//! The client, and its ledger transactions.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::{MAX_TOKEN_BYTES, RECEIPT_RETENTION_BLOCKS, count_blocks};
use leasehold_protocol::{
    Access, Answer, Assignment, Body, Consistency, DelegationNumber, Effect, Height, Placement,
    PrincipalChange, ProgramChange, PublicKey, Query, Receipt, SigningKey, Token, TransactionId,
    Version, check_limit, format_token, parse_token,
};

use crate::driver::Driver;
use crate::{Error, ReadOptions, RequestOptions, Result, Transaction};
use leasehold_client_core::{Credential, Submitted};

/// A set of connections to one deployment. Clones share them, and they close with the last clone,
/// handle and stream.
///
/// One lock guards a client, so a process that needs several cores creates one per thread.
///
/// Its methods are in one file per subject. They share no state but the driver and the key.
#[derive(Clone)]
pub struct Client {
    pub(crate) driver: Arc<Driver>,
    key: Option<Arc<SigningKey>>,
    /// Decides which private records its reads and watches have.
    pub(crate) reader: Option<Credential>,
    pub(crate) request: RequestOptions,
}

impl Client {
    pub(crate) fn from_driver(
        driver: Arc<Driver>,
        key: Option<SigningKey>,
        request: RequestOptions,
    ) -> Self {
        let key = key.map(Arc::new);
        Self { driver, reader: key.clone().map(Credential::Owner), key, request }
    }

    /// Returns a client that shares these connections and signs and reads with `key`.
    pub fn with_key(&self, key: SigningKey) -> Self {
        Self::from_driver(self.driver.clone(), Some(key), self.request)
    }

    /// Returns a client that shares these connections, and reads the ledger as the holder of `token`.
    pub fn with_token(&self, token: impl AsRef<[u8]>) -> Result<Self> {
        let token = parse_token(token.as_ref())?;
        Token::decode_unverified(&token)?;
        Ok(Self { reader: Some(Credential::Token(token)), ..self.clone() })
    }

    /// Signs a token that reads what this client's key may, for the HTTP API or for
    /// [`with_token`](Self::with_token). It allows no change.
    pub async fn issue_reader_token(&self, validity: Duration) -> Result<String> {
        self.get_key()?;
        self.get_height().await?;
        self.sign_token(Access::Reader, validity)
    }

    pub(crate) fn sign_token(&self, access: Access, validity: Duration) -> Result<String> {
        let key = self.get_key()?;
        let chain_id = self.driver.update_core(|core, _| core.get_chain_id());
        let valid_until_height = self.estimate_height_after(validity);
        let token = Token { chain_id, signer: key.get_public_key(), valid_until_height, access };
        let encoding = token.sign(&key);
        check_limit("the token's size in bytes", encoding.len(), MAX_TOKEN_BYTES)?;
        Ok(format_token(&encoding))
    }

    pub(crate) fn estimate_height_after(&self, duration: Duration) -> Height {
        let height = self.driver.update_core(|core, now| core.estimate_height(now));
        height.saturating_add(count_blocks(duration))
    }

    /// Returns a client that shares these connections and has this [`RequestOptions::timeout`].
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { request: RequestOptions { timeout, ..self.request }, ..self.clone() }
    }

    /// Returns a client that shares these connections and reports `Overloaded` instead of retrying.
    pub fn without_overload_retry(&self) -> Self {
        let request = RequestOptions { retries_overloaded: false, ..self.request };
        Self { request, ..self.clone() }
    }

    pub fn get_public_key(&self) -> Option<PublicKey> {
        self.key.as_ref().map(|key| key.get_public_key())
    }

    /// Applies `transaction` atomically on the ledger, and waits for finality. Returns the version
    /// of the records that it changed, which is a `Version::Ledger`.
    pub async fn write(&self, transaction: Transaction) -> Result<Version> {
        let (keys, operations) = transaction.to_keys_and_operations()?;
        let body = Body::Write { keys, operations: Bytes::copy_from_slice(operations) };
        let Submitted { height, index, .. } = self.submit(body).await?;
        Ok(Version::Ledger { height, index })
    }

    /// Signs and submits any ledger transaction. It takes effect at most once, however often it is
    /// retried, and dropping the future does not cancel it.
    pub async fn submit(&self, body: Body) -> Result<Submitted> {
        crate::driver::erase_future(self.driver.submit(self.get_key()?, body, self.request)).await
    }

    /// For the C ABI. No response and no timeout completes a future during `run`.
    #[doc(hidden)]
    pub fn run_without_input<T>(&self, run: impl FnOnce() -> T) -> T {
        let _input = self.driver.lock_input();
        run()
    }

    /// For the C ABI, whose calls have timeouts of their own. The future must have been polled in the
    /// same `run_without_input`, and no other thread may drop a future of this client meanwhile.
    #[doc(hidden)]
    pub fn expire_dropped_submission(&self, drop_future: impl FnOnce()) -> Option<Error> {
        self.driver.expire_dropped_submission(drop_future)
    }

    /// Waits until the transaction of an [`Error::OutcomeUnknown`] has an outcome. `None` proves
    /// that it never took effect.
    pub async fn resolve_transaction(
        &self,
        transaction: TransactionId,
        valid_until_height: Height,
    ) -> Result<Option<Receipt>> {
        let mut options = ReadOptions::default();
        loop {
            let (height, Answer::Receipt(receipt)) =
                self.query(Query::Receipt(transaction), options).await?
            else {
                return Err(Error::unexpected_response());
            };
            if receipt.is_none() && height >= valid_until_height + RECEIPT_RETENTION_BLOCKS {
                return Err(Error::OutcomeUnknown { transaction, valid_until_height });
            }
            if receipt.is_some() || height >= valid_until_height {
                return Ok(receipt.filter(|receipt| receipt.result.is_ok()));
            }
            options.consistency = Consistency::MinHeight(height + 1);
        }
    }

    /// Makes the ledger refuse, for good, every new delegation of this client's principal whose
    /// name has `prefix`. That frees the space in which it remembers those names one by one.
    pub async fn retire_names(&self, prefix: impl Into<String>) -> Result<()> {
        self.submit(Body::RetireNames { prefix: prefix.into() }).await.map(drop)
    }

    /// Makes the delegation end `duration` from now. Returns its new `end_height`.
    pub async fn extend(&self, number: DelegationNumber, duration: Duration) -> Result<Height> {
        let end_height = self.get_height().await?.saturating_add(count_blocks(duration));
        self.submit_for_one(Body::Extend(vec![(number, end_height)])).await?;
        Ok(end_height)
    }

    /// Requests the records back. They are writable after the executor's final checkpoint, or
    /// after the lease's TTL. The delegation is then resumable.
    pub async fn revoke(&self, number: DelegationNumber) -> Result<()> {
        self.submit_for_one(Body::Revoke(vec![number])).await
    }

    /// Abandons a resumable delegation.
    pub async fn close(&self, number: DelegationNumber) -> Result<()> {
        self.submit_for_one(Body::Close(vec![number])).await
    }

    /// Starts the successor of a resumable delegation, or returns the one that it has.
    pub async fn resume(
        &self,
        number: DelegationNumber,
        placement: Placement,
    ) -> Result<Assignment> {
        self.resume_with_program(number, placement, ProgramChange::default()).await
    }

    /// The same with another program or fuel. It fails if a successor without them exists.
    pub async fn resume_with_program(
        &self,
        number: DelegationNumber,
        placement: Placement,
        program_change: ProgramChange,
    ) -> Result<Assignment> {
        match self
            .submit(Body::Resume { delegations: vec![number], placement, program_change })
            .await?
            .effect
        {
            Effect::Resumed(mut results) if results.len() == 1 => Ok(results.remove(0)?),
            _ => Err(Error::unexpected_response()),
        }
    }

    /// Changes a principal's keys and permissions. Requires the administrator's permission.
    pub async fn administer(&self, principal: &str, changes: Vec<PrincipalChange>) -> Result<()> {
        self.submit_for_one(Body::Administer { principal: principal.to_owned(), changes }).await
    }

    /// Stops or allows the placement of delegations on `executor`.
    pub async fn cordon(&self, executor: &str, is_cordoned: bool) -> Result<()> {
        self.submit_for_one(Body::Cordon { executor: executor.to_owned(), is_cordoned }).await
    }

    /// Makes `version` the cluster's active version, after which its previous release cannot run.
    pub async fn finalize_upgrade(
        &self,
        version: leasehold_protocol::ClusterVersion,
    ) -> Result<()> {
        self.submit_for_one(Body::FinalizeUpgrade(version)).await
    }

    /// Submits a transaction with one subject, whose failure is that of the transaction.
    pub(crate) async fn submit_for_one(&self, body: Body) -> Result<()> {
        match self.submit(body).await?.effect {
            Effect::Batch { mut failures } => {
                failures.pop().map_or(Ok(()), |(_, error)| Err(error.into()))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn get_key(&self) -> Result<Arc<SigningKey>> {
        self.key.clone().ok_or_else(|| {
            let message = "this request must be signed, and the profile has no key".to_owned();
            leasehold_protocol::Error::Unauthorized(message).into()
        })
    }
}
