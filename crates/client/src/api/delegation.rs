//! The handle of a delegation and its successors.

use std::future::Future;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::{
    self as protocol, Access, DelegationNumber, KeyList, Placement, Privacy, Recipients,
    RecordIndex, Sequence, SlotIndex, TokenOptions, iterate_slots,
};
use tokio::sync::oneshot;

use crate::driver::{Driver, StreamId, receive_result};
use crate::{
    Client, Committed, ConnectionState, Error, HandleOptions, Result, Rollback, Started, State,
    Transaction, TransactionBuffer, TransactionNumber,
};
use leasehold_client_core::find_key;
use leasehold_client_core::{CallKind, Credential, HandleId, Target};

/// A timeout that ends during a download is extended in steps of this length.
const DOWNLOAD_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// One writer slot, or an observer, of a delegation. It reconnects and follows successors.
///
/// Clones share the handle. Dropping the last one releases the slot, and leaves the delegation
/// active.
#[derive(Clone)]
pub struct Delegation {
    /// `driver` and `id` repeat those of `registration`, which saves `submit` a cache miss.
    driver: Arc<Driver>,
    id: HandleId,
    registration: Arc<Registration>,
    snapshot: Arc<State>,
}

struct Registration {
    client: Client,
    id: HandleId,
    has_opened: bool,
    /// The `may_report` of the tokens that the handle issues.
    allows_player_reports: bool,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.client.driver.release_handle(self.id, self.has_opened);
    }
}

/// Ends a revoke or a resume with its future. It would otherwise act on a later successor.
struct CallGuard<'a>(&'a Delegation);

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.0.driver.cancel_abandoned_calls(self.0.id);
    }
}

/// A transaction that the executor applied. A revert can still roll it back.
pub struct Applied {
    pub number: TransactionNumber,
    pub delegation: DelegationNumber,
    /// An upper bound if the acknowledgement was lost: see [`Event::Applied`](crate::Event).
    pub sequence: Sequence,
    /// What the program replied to a call. `None` if it did not, or the connection was lost first.
    pub reply: Option<Bytes>,
    outcome: oneshot::Receiver<Result<Committed>>,
    _registration: Arc<Registration>,
}

impl Applied {
    /// Waits until the ledger has the transaction, or fails with [`Error::RolledBack`].
    pub async fn committed(self) -> Result<Committed> {
        receive_result(self.outcome).await
    }
}

impl Delegation {
    pub(crate) async fn open(
        client: Client,
        target: Target,
        credential: Credential,
        options: HandleOptions,
        allows_player_reports: bool,
        stream: Option<(StreamId, u64)>,
    ) -> Result<Self> {
        let (id, opened) = client.driver.open_handle(target, credential, options, stream);
        let driver = client.driver.clone();
        let mut registration =
            Registration { client, id, has_opened: false, allows_player_reports };
        let snapshot = receive_result(opened).await?;
        registration.has_opened = true;
        Ok(Self { driver, id, snapshot, registration: Arc::new(registration) })
    }

    /// Returns the state at the time that the handle opened.
    pub fn get_snapshot(&self) -> &State {
        &self.snapshot
    }

    /// Returns the keys with which the name was delegated. A [`State`] has the current ones.
    pub fn get_keys(&self) -> &KeyList {
        self.snapshot.key_table.get_original_keys()
    }

    /// Returns the index that a [`TransactionBuffer`] uses for `key`, which is one of
    /// [`get_keys`](Self::get_keys). It never changes.
    pub fn get_record_index(&self, key: &str) -> Result<RecordIndex> {
        find_key(self.get_keys(), key).ok_or_else(|| Error::unknown_key(key))
    }

    /// Returns the latest delegation that the handle has reported as started, and its executor.
    pub fn get_placement(&self) -> Arc<Started> {
        let started = self.get_driver().update_core(|core, _| core.get_started(self.get_id()));
        started.expect("an opened handle has started")
    }

    pub fn get_number(&self) -> DelegationNumber {
        self.get_placement().assignment.number
    }

    /// Submits `transaction` at once, so calls pipeline in order without being awaited.
    ///
    /// The future has no timeout: it completes when the outcome is known. `Error::Refused` and
    /// `Error::RolledBack` both mean that the transaction has no effect.
    pub fn apply(&self, transaction: Transaction) -> impl Future<Output = Result<Applied>> + use<> {
        self.track_transaction(&transaction, None)
    }

    /// Has the delegation's program handle `input`, as one transaction of this handle's slot. It
    /// pipelines and completes as [`apply`](Self::apply) does.
    pub fn call(&self, input: &[u8]) -> impl Future<Output = Result<Applied>> + use<> {
        self.track_buffer(Ok(TransactionBuffer::new().set_call(input)), None)
    }

    /// Submits a transaction without allocating. Its outcome arrives in the event stream. All
    /// transactions that a task submits before it yields share one write per connection.
    #[inline]
    pub fn submit(&self, transaction: &TransactionBuffer) -> Result<TransactionNumber> {
        self.get_driver().submit_transaction(self.get_id(), transaction, None)
    }

    /// Applies a last transaction and hands the records back, atomically. Completes when they are
    /// writable on the ledger.
    pub fn finish(
        &self,
        transaction: Transaction,
    ) -> impl Future<Output = Result<Committed>> + use<> {
        self.finish_with_result(transaction, &[])
    }

    /// As [`finish`](Self::finish), and stores a `result` of up to 256 bytes in the outcome.
    pub fn finish_with_result(
        &self,
        transaction: Transaction,
        result: &[u8],
    ) -> impl Future<Output = Result<Committed>> + use<> {
        let applied = self.track_transaction(&transaction, Some(result));
        async move { applied.await?.committed().await }
    }

    /// As [`submit`](Self::submit), for the last transaction.
    pub fn submit_finish(
        &self,
        transaction: &TransactionBuffer,
        result: &[u8],
    ) -> Result<TransactionNumber> {
        self.get_driver().submit_transaction(self.get_id(), transaction, Some(result))
    }

    /// Sends `payload` at once to the `recipients` that are connected, as an
    /// [`Event::Message`](crate::Event::Message). A token needs `may_send`.
    ///
    /// The future completes when the executor has passed it on. A message is never queued or
    /// repeated: without a connection it is `unavailable`, and above the token's rates `overloaded`.
    pub fn send_message(
        &self,
        recipients: Recipients,
        payload: &[u8],
    ) -> impl Future<Output = Result<()>> + use<> {
        let (answer, registration) =
            (self.driver.send_message(self.id, recipients, payload), self.registration.clone());
        async move {
            let _registration = registration;
            receive_result(answer).await
        }
    }

    /// Returns the other slots whose holders are connected.
    /// [`Event::Presence`](crate::Event::Presence) reports their changes.
    pub fn list_connected_slots(&self) -> Vec<SlotIndex> {
        iterate_slots(self.driver.update_core(|core, _| core.get_connected_slots(self.id)))
            .collect()
    }

    /// Requests a checkpoint of the submitted transactions ahead of the interval.
    pub fn request_checkpoint(&self) {
        self.get_driver().update_core(|core, _| core.request_checkpoint(self.get_id()));
    }

    /// Leaves the slot to its next holder. The handle still reports the outcomes of its applied
    /// transactions, and then closes. Fails while a transaction is not yet applied or rejected.
    pub fn release_slot(&self) -> Result<()> {
        self.get_driver().update_core(|core, now| core.release_slot(now, self.get_id()))
    }

    /// As [`release_slot`](Self::release_slot), but never fails: the slot is released once the
    /// executor has answered the transactions that it was sent. The others are rejected.
    pub fn detach(&self) {
        self.get_driver().update_core(|core, now| core.detach_handle(now, self.get_id()));
    }

    /// [`Event::Connection`](crate::Event::Connection) reports its changes.
    pub fn get_connection_state(&self) -> ConnectionState {
        self.get_driver().update_core(|core, _| core.get_connection_state(self.get_id()))
    }

    /// Returns the executor that is attached as the standby. While there is one, the failure of one
    /// executor rolls nothing back.
    pub fn get_standby(&self) -> Option<String> {
        self.get_driver().update_core(|core, _| core.get_standby(self.get_id()).map(str::to_owned))
    }

    /// Reads the applied state, which includes every transaction that was acknowledged before.
    pub async fn read(&self) -> Result<Arc<State>> {
        self.fetch_state("a snapshot", Driver::read_state).await
    }

    /// Repeats `request` if a rollback has outdated its result before the caller has polled that.
    /// Another task may have acknowledged the rollback, and the handle would accept lost values.
    async fn fetch_state(
        &self,
        subject: &str,
        request: fn(&Driver, HandleId) -> oneshot::Receiver<Result<Arc<State>>>,
    ) -> Result<Arc<State>> {
        loop {
            let rolled_back = self.get_last_rolled_back();
            let state = self.wait_with_timeout(subject, request(&self.driver, self.id)).await?;
            if !self.is_rolled_back_since(state.delegation, rolled_back) {
                return Ok(state);
            }
        }
    }

    /// For the C ABI, which delivers a state later than its future does.
    #[doc(hidden)]
    pub fn get_last_rolled_back(&self) -> DelegationNumber {
        self.driver.update_core(|core, _| core.get_last_rolled_back(self.id))
    }

    /// Returns whether a rollback after that of `previous` has outdated the states of `delegation`.
    #[doc(hidden)]
    pub fn is_rolled_back_since(
        &self,
        delegation: DelegationNumber,
        previous: DelegationNumber,
    ) -> bool {
        let last = self.get_last_rolled_back();
        last > previous && last >= delegation
    }

    /// Returns the rollback that makes the handle refuse transactions, and accepts them again.
    ///
    /// The refusal keeps transactions that were computed from lost state off the successor, so
    /// call this when the application replaces its state with the rollback's. Its stream then delivers
    /// no earlier state: `UpdatesDropped` replaces the unread updates, and an unread `Opened` or
    /// `RolledBack` has the kept state. Handle the events that you have already received first.
    pub fn acknowledge_rollback(&self) -> Option<Arc<Rollback>> {
        self.driver.acknowledge_rollback(self.id)
    }

    /// For the C ABI, which removes the outdated states from the stream's events itself.
    #[doc(hidden)]
    pub fn take_rollback(&self) -> Option<Arc<Rollback>> {
        self.driver.update_core(|core, _| core.acknowledge_rollback(self.id))
    }

    /// For the C ABI, whose outcomes wait for a state after dropped updates. A read needs an executor.
    #[doc(hidden)]
    pub fn request_final_state(&self) {
        self.driver.update_core(|core, now| core.request_final_state(now, self.id));
    }

    /// Resumes the delegation if it is resumable, and returns the applied state once it is open.
    /// Fails with [`Error::Conflict`] if its records changed on the ledger.
    pub async fn resume(&self) -> Result<Arc<State>> {
        self.get_client().get_key()?;
        let _guard = CallGuard(self);
        self.fetch_state("the resume", Driver::resume_handle).await
    }

    pub fn set_auto_resume(&self, is_enabled: bool) {
        self.get_driver()
            .update_core(|core, now| core.set_auto_resume(now, self.get_id(), is_enabled));
    }

    /// Chooses the executor of later successors.
    pub fn set_resume_placement(&self, placement: Placement) {
        self.get_driver()
            .update_core(|core, _| core.set_resume_placement(self.get_id(), placement));
    }

    /// Makes the delegation end `duration` from now.
    pub async fn extend(&self, duration: Duration) -> Result<()> {
        self.get_client().extend(self.get_number(), duration).await.map(drop)
    }

    /// Takes the records back, and waits until they are writable. The delegation is then
    /// resumable, and this handle does not resume it automatically.
    pub async fn revoke(&self) -> Result<()> {
        self.revoke_delegation().await.map(drop)
    }

    /// Returns false if the call changed nothing on the ledger.
    async fn revoke_delegation(&self) -> Result<bool> {
        self.get_client().get_key()?;
        let _guard = CallGuard(self);
        self.wait_with_timeout("the revoke", self.get_driver().revoke_handle(self.get_id())).await
    }

    /// Revokes the delegation if it is active, and abandons it.
    pub async fn close(&self) -> Result<()> {
        let mut revoke = std::pin::pin!(self.revoke_delegation());
        let mut closing = Some(Box::pin(self.close_recovery()));
        let has_revoked = std::future::poll_fn(|context| {
            closing.take_if(|closing| closing.as_mut().poll(context).is_ready());
            revoke.as_mut().poll(context)
        })
        .await?;
        drop(closing);
        let result = self.get_client().close(self.get_number()).await;
        if has_revoked { result.map_err(Error::into_interrupted) } else { result }
    }

    /// A revoke waits for the decision of a recovery, which this forces.
    async fn close_recovery(&self) -> Result<()> {
        let client = self.get_client();
        let mut height = client.get_height().await?;
        loop {
            height = super::unopened::wait_for_next_block(client, height).await?;
            let info = client.get_delegation(self.get_number()).await?;
            let continuation = info.end.map(|end| end.continuation);
            if info.revoke_height.is_some()
                && matches!(continuation, Some(leasehold_protocol::Continuation::Recoverable))
            {
                return client.close(info.assignment.number).await;
            }
        }
    }

    /// For the C ABI, just after it has dropped the future of a revoke or a resume that timed out.
    #[doc(hidden)]
    pub fn withdraw_request(&self, kind: CallKind) -> Option<Error> {
        self.driver.update_core(|core, _| core.withdraw_request(self.id, kind))
    }

    /// For the C ABI, which drops a handle whose result the application has not received.
    #[doc(hidden)]
    pub fn disown(self) {
        self.driver.disown_handle(self.id);
    }

    /// Waits for the handle's last event, and returns its reason.
    pub async fn wait_until_closed(&self) -> Error {
        let Err(reason) = receive_result(self.get_driver().watch_closure(self.get_id())).await;
        reason
    }

    /// Signs a token with which [`Client::join`] opens `slot`, on this delegation and its successors.
    /// It allows only what `options` lists.
    pub fn issue_token(&self, slot: SlotIndex, options: &TokenOptions) -> Result<String> {
        super::slots::check_slot(slot)?;
        if self.get_driver().update_core(|core, _| core.is_replay_enabled(self.get_id())) {
            return Err(Error::invalid("a handle with replay must be the only writer"));
        }
        let mut scope = options.to_scope()?;
        scope.may_report = self.registration.allows_player_reports;
        scope.slot_generation = self.get_slot_generation(slot);
        if let Some(readable) = options.get_checked_readable() {
            self.check_privacy(|privacy| privacy.check_readable(readable))?;
        } else if options.readable.is_none() && !options.may_read_private {
            self.check_privacy(|privacy| privacy.check_all_public())?;
        }
        let origin = self.get_placement().assignment.origin;
        self.get_client().sign_token(Access::Writer { origin, slot, scope }, options.validity)
    }

    /// Signs a token with which [`Client::join`] reads and subscribes to the applied state.
    /// It fails if the delegation has private records.
    pub fn issue_observer_token(&self, validity: Duration) -> Result<String> {
        self.check_privacy(|privacy| privacy.check_all_public())?;
        self.issue_private_observer_token(validity)
    }

    /// As [`issue_observer_token`](Self::issue_observer_token), and its holder reads every private record.
    pub fn issue_private_observer_token(&self, validity: Duration) -> Result<String> {
        self.get_client().sign_token(
            Access::Observer { origin: self.get_placement().assignment.origin },
            validity,
        )
    }

    /// As [`issue_observer_token`](Self::issue_observer_token), but its holder sees only committed
    /// states that are at least `delay` old, through a relay. Any delay but zero needs `record`.
    pub fn issue_delayed_token(&self, delay: Duration, validity: Duration) -> Result<String> {
        let delay_ms =
            u32::try_from(delay.saturating_add(Duration::from_nanos(999_999)).as_millis());
        let delay_ms = delay_ms.map_err(|_| Error::invalid("the delay exceeds 49 days"))?;
        let Some(delay_ms) = std::num::NonZeroU32::new(delay_ms) else {
            return self.issue_observer_token(validity);
        };
        if !self.get_driver().update_core(|core, _| core.is_recorded(self.get_id())) {
            return Err(Error::invalid("a delayed token needs a delegation with `record`"));
        }
        let origin = self.get_placement().assignment.origin;
        self.get_client().sign_token(Access::DelayedObserver { origin, delay_ms }, validity)
    }

    fn check_privacy(
        &self,
        check: impl FnOnce(Privacy<'_>) -> Result<(), protocol::Error>,
    ) -> Result<()> {
        Ok(self.driver.update_core(|core, _| {
            check(core.get_privacy(self.id).expect("the handle has opened"))
        })?)
    }

    fn track_transaction(
        &self,
        transaction: &Transaction,
        result: Option<&[u8]>,
    ) -> impl Future<Output = Result<Applied>> + use<> {
        self.track_buffer(
            transaction.resolve_for_executor(self.get_keys()).as_ref().map_err(Error::clone),
            result,
        )
    }

    fn track_buffer(
        &self,
        buffer: Result<&TransactionBuffer>,
        result: Option<&[u8]>,
    ) -> impl Future<Output = Result<Applied>> + use<> {
        let ticket = buffer
            .and_then(|buffer| self.get_driver().track_transaction(self.get_id(), buffer, result));
        let registration = self.registration.clone();
        async move {
            let ticket = ticket?;
            let (delegation, sequence, reply) = receive_result(ticket.applied).await?;
            let (number, outcome) = (ticket.number, ticket.outcome);
            Ok(Applied {
                number,
                delegation,
                sequence,
                reply,
                outcome,
                _registration: registration,
            })
        }
    }

    pub(super) async fn wait_with_timeout<T>(
        &self,
        subject: &str,
        receiver: oneshot::Receiver<Result<T>>,
    ) -> Result<T> {
        let timeout = self.get_client().request.timeout;
        let (mut result, mut delay) = (pin!(receive_result(receiver)), timeout);
        loop {
            let deadline = self.driver.read_clock() + delay;
            if let Some(result) = self.driver.run_until(deadline, &mut result).await {
                return result;
            }
            if !self.driver.update_core(|core, _| core.is_downloading(self.id)) {
                let (timeout_ms, number) = (timeout.as_millis() as u64, self.get_number());
                let message =
                    format!("waited {timeout_ms} ms for {subject} of delegation {number}");
                return Err(Error::Timeout(message));
            }
            delay = DOWNLOAD_CHECK_INTERVAL;
        }
    }

    pub(super) fn check_admission(&self) -> Result<()> {
        self.driver.update_core(|core, _| core.check_admission(self.id))
    }

    pub(super) fn get_client(&self) -> &Client {
        &self.registration.client
    }

    pub(super) fn get_driver(&self) -> &Driver {
        &self.driver
    }

    pub(super) fn get_id(&self) -> HandleId {
        self.id
    }
}

impl std::fmt::Debug for Delegation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Delegation").field(&self.get_placement()).finish()
    }
}

impl std::fmt::Debug for Applied {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Applied")
            .field("number", &self.number)
            .field("delegation", &self.delegation)
            .field("sequence", &self.sequence)
            .finish()
    }
}
