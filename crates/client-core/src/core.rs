//! The interface that drivers call.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{
    Body, ChainId, DelegationNumber, Height, NodeIndex, Placement, Query, Recipients, SigningKey,
    SlotGeneration, SlotIndex, Time, WatchFilter,
};
use slotmap::SlotMap;

use crate::batches::{Batches, Purpose};
use crate::call::CallResult;
use crate::context::Context;
use crate::delegate_queue::DelegateRequest;
use crate::environment::{Environment, TICK_INTERVAL};
use crate::executors::Executors;
use crate::handle::Handle;
use crate::ledger::{Ledger, Pool};
use crate::orphans::{Orphans, SharedClaims};
use crate::relays::Relays;
use crate::{
    Action, AddressScope, CallKind, ConnectionId, ConnectionState, Credential, Error, Event,
    HandleId, HandleOptions, ReadOptions, Reply, RequestOptions, Result, Rollback, SortedMap,
    Source, Started, Target, TransactionBuffer, TransactionNumber,
};

/// A tick that is this late shows that the process was paused or starved, or that its host delays
/// timers.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
pub struct CoreConfig {
    pub chain_id: ChainId,
    /// The voters and read replicas. It must not be 0.
    pub node_count: usize,
    /// The archives have the node indexes from `node_count` on, and get only queries for history.
    pub archive_count: usize,
    pub connections_per_executor: usize,
    /// Must differ between clients, because transaction nonces and holder IDs derive from it.
    pub seed: [u8; 32],
}

/// One client's state.
///
/// A driver calls it with commands, with the bytes of its connections, and with
/// [`handle_timeout`](Self::handle_timeout) at [`get_deadline`](Self::get_deadline). After each
/// call it drains [`poll_action`](Self::poll_action), [`drain_events`](Self::drain_events),
/// [`poll_reply`](Self::poll_reply) and [`poll_call_result`](Self::poll_call_result).
///
/// `now` never decreases. Equal seeds and inputs give equal outputs. A method that takes a
/// [`HandleId`] ignores or refuses a released handle.
pub struct Core {
    pub(crate) context: Context,
    pub(crate) handles: SlotMap<HandleId, Handle>,
    /// The handles that have timers. A healthy one has none, and costs nothing per tick.
    unsettled: SortedMap<HandleId, ()>,
    orphans: Orphans,
    replies: VecDeque<(RequestId, Result<Reply>)>,
    next_tick: Time,
}

impl Core {
    pub fn new(config: CoreConfig, now: Time) -> Self {
        let mut environment = Environment::new(config.chain_id, config.seed, now);
        let context = Context {
            ledger: Ledger::new(&mut environment, config.node_count, config.archive_count),
            environment,
            executors: Executors::new(config.connections_per_executor),
            batches: Batches::new(),
            relays: Relays::default(),
        };
        Self {
            context,
            handles: SlotMap::default(),
            unsettled: SortedMap::default(),
            orphans: Orphans::default(),
            replies: VecDeque::new(),
            next_tick: now + TICK_INTERVAL,
        }
    }

    /// Makes handles with an observer's token use these relays instead of an executor. It precedes
    /// the first handle.
    pub fn set_relays(&mut self, addresses: Vec<String>) -> Result<()> {
        addresses.iter().try_for_each(|address| crate::relays::check_address(address))?;
        self.context.relays.addresses = addresses;
        Ok(())
    }

    /// The default is `Direct`. It follows [`set_relays`](Self::set_relays), and precedes the first
    /// request. With `Proxy`, a client that has no archives or no relays asks the ledger for them.
    pub fn set_address_scope(&mut self, scope: AddressScope) {
        let Context { environment, ledger, relays, .. } = &mut self.context;
        environment.network.scope = scope;
        if scope == AddressScope::Proxy {
            ledger.use_load_balancer();
            relays.start_discovery();
        }
    }

    pub fn get_chain_id(&self) -> ChainId {
        self.context.environment.network.chain_id
    }

    /// Returns the greatest known height.
    pub fn get_height(&self) -> Height {
        self.context.ledger.nodes.get_height()
    }

    /// Returns the greatest known height, plus the blocks that were due since it was reported.
    pub fn estimate_height(&self, now: Time) -> Height {
        self.context.ledger.nodes.estimate_height(now)
    }

    /// Returns which of the archives gets the next query for history, while it is healthy.
    pub fn get_archive_index(&self) -> usize {
        self.context.ledger.nodes.get_next_offset(Pool::Archives)
    }

    /// It then abandons no match that a caller of another core with these `claims` has obtained.
    pub fn share_claims(&mut self, claims: &'static SharedClaims) {
        self.orphans.shared_claims = Some((claims, self.context.environment.network.chain_id));
    }

    /// Whether a cancelled or failed call may have created a delegation that it has yet to abandon.
    /// It then needs its timer and its connections, although no call and no handle is open.
    pub fn has_background_work(&self) -> bool {
        let is_cancelled = |request: &DelegateRequest| {
            request.may_report && !self.handles.contains_key(request.member.0)
        };
        !self.orphans.is_empty() || self.context.batches.iterate_sent_delegates().any(is_cancelled)
    }

    pub fn get_deadline(&self) -> Time {
        self.next_tick
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if now < self.next_tick {
            return;
        }
        let lateness = now - std::mem::replace(&mut self.next_tick, now + TICK_INTERVAL);
        let elapsed = TICK_INTERVAL + lateness;
        self.run_at(now, |core| {
            for &id in core.unsettled.keys() {
                if core.handles[id].is_downloading(&core.context) {
                    core.handles[id].extend_timeouts(elapsed);
                }
            }
            if core.orphans.start_due_polls(&mut core.context) {
                let origins = core.handles.values().filter_map(Handle::get_opened_origin);
                origins.for_each(|origin| core.orphans.claim_lineage(origin));
            }
            let Context { environment, ledger, executors, batches, .. } = &mut core.context;
            ledger.handle_tick(environment, elapsed);
            batches.flush_delegates(environment, ledger, executors);
            environment.ready.extend(core.unsettled.keys());
            let closing = executors.handle_tick(environment, lateness >= PAUSE_THRESHOLD);
            closing.into_iter().for_each(|id| core.close_link(id));
            for id in core.context.relays.handle_tick(&core.context.environment) {
                core.fail_connection(id, "the relay is silent".to_owned());
            }
        });
    }

    #[inline]
    pub fn poll_action(&mut self) -> Option<Action> {
        self.context.environment.network.actions.pop_front()
    }

    /// Replaces the contents of `buffer` with the bytes to write to `connection`.
    pub fn take_output(&mut self, connection: ConnectionId, buffer: &mut Vec<u8>) {
        self.context.environment.network.take_output(connection, buffer);
    }

    pub fn has_output(&self, connection: ConnectionId) -> bool {
        self.context.environment.network.has_output(connection)
    }

    /// Reports that the output of `connection` was taken at `now`. Returns how long the driver
    /// should let further output accumulate.
    pub fn record_write(&mut self, now: Time, connection: ConnectionId) -> Option<Duration> {
        self.context.executors.links.get_mut(connection)?.record_write(now)
    }

    pub fn drain_events(&mut self) -> impl Iterator<Item = (HandleId, Event)> {
        self.context.environment.events.drain(..)
    }

    /// Returns the result of a query, status request, submission or watch.
    pub fn poll_reply(&mut self) -> Option<(RequestId, Result<Reply>)> {
        self.replies.pop_front()
    }

    pub fn poll_call_result(&mut self) -> Option<(HandleId, CallResult)> {
        self.context.environment.call_results.pop_front()
    }

    /// Without a `credential`, the answer lacks all private records.
    pub fn start_query(
        &mut self,
        now: Time,
        query: Query,
        credential: Option<Credential>,
        read: ReadOptions,
        options: RequestOptions,
    ) -> RequestId {
        self.context.ledger.observe_application_read(now, Pool::for_query(&query));
        self.use_ledger(now, |ledger, environment| {
            ledger.start_query(environment, query, credential, read, options)
        })
    }

    pub fn start_status(
        &mut self,
        now: Time,
        node: NodeIndex,
        options: RequestOptions,
    ) -> RequestId {
        self.context.ledger.observe_application_read(now, Pool::Ledger);
        self.use_ledger(now, |ledger, environment| ledger.start_status(environment, node, options))
    }

    pub fn start_submission(
        &mut self,
        now: Time,
        key: Arc<SigningKey>,
        body: Body,
        options: RequestOptions,
    ) -> RequestId {
        self.use_ledger(now, |ledger, environment| {
            ledger.start_submission(environment, key, body, options)
        })
    }

    /// Ends submission `request` as its timeout would. Ignores any other request.
    pub fn expire_submission(&mut self, now: Time, request: RequestId) {
        self.use_ledger(now, |ledger, environment| ledger.expire_submission(environment, request));
    }

    /// Stops sending the resumes and the request for a new delegation of released handle `id`. If the
    /// latter was submitted alone and is unanswered, returns the error that names its transaction.
    pub fn expire_delegate(&mut self, now: Time, id: HandleId) -> Option<Error> {
        self.run_at(now, |Self { context, .. }| {
            context.batches.expire_delegate(&mut context.ledger, id)
        })
    }

    pub fn start_watch(
        &mut self,
        now: Time,
        filter: WatchFilter,
        credential: Option<Credential>,
        after_height: Height,
    ) -> RequestId {
        self.use_ledger(now, |ledger, environment| {
            ledger.start_watch(environment, filter, credential, after_height)
        })
    }

    /// Starts a query whose answer has a height that precedes the writes that follow this call.
    pub fn query_watch_start(&mut self, now: Time, options: RequestOptions) -> RequestId {
        self.context.ledger.observe_application_read(now, Pool::Ledger);
        self.use_ledger(now, |ledger, environment| {
            let (query, read) = (Query::Parameters, ReadOptions::default());
            let id = ledger.start_query(environment, query, None, read, options);
            ledger.mark_watch_start(now, id);
            id
        })
    }

    pub fn stop_watch(&mut self, request: RequestId) {
        self.context.ledger.stop_watch(&mut self.context.environment, request);
    }

    /// Creates a handle. It reports `Opened`, or else `Closed` with the reason.
    pub fn open_handle(
        &mut self,
        now: Time,
        target: Target,
        credential: Credential,
        options: HandleOptions,
    ) -> HandleId {
        self.run_at(now, |Self { context, handles, .. }| {
            let id =
                handles.insert_with_key(|id| Handle::new(context, id, target, credential, options));
            context.environment.ready.push(id);
            id
        })
    }

    /// Precedes the release of a handle that no caller has received. If it has created a delegation
    /// that nobody opens, the core later returns that one's records and fees.
    pub fn disown_handle(&mut self, id: HandleId) {
        if let Some((key, number)) = self.handles.get_mut(id).and_then(Handle::disown) {
            self.orphans.add_delegation(self.context.environment.now, key, number);
        }
    }

    /// Releases the handle's slot and frees the handle. It reports nothing more.
    pub fn release_handle(&mut self, id: HandleId) {
        if let Some(mut handle) = self.handles.remove(id) {
            if let Some(origin) = handle.get_opened_origin() {
                self.orphans.claim_lineage(origin);
                if handle.is_attached_owner() {
                    self.orphans.share_claim(origin);
                }
            }
            handle.release_channel(&mut self.context);
            self.unsettled.remove(&id);
        }
    }

    /// As [`detach_handle`](Self::detach_handle), but fails while a transaction is unanswered.
    pub fn release_slot(&mut self, now: Time, id: HandleId) -> Result<()> {
        let result = self.update_handle(now, id, |handle, _| handle.release_slot());
        result.unwrap_or_else(|| Err(Error::not_found("the handle")))
    }

    /// Refuses new transactions, and releases the slot once the executor has answered those that it
    /// was sent. The handle reports the outcomes that remain, and then `Closed`.
    pub fn detach_handle(&mut self, now: Time, id: HandleId) {
        self.update_handle(now, id, |handle, _| handle.start_draining());
    }

    /// Queues a transaction, which is a finish if it has a `result`. It causes no event by itself.
    #[inline]
    pub fn submit_transaction(
        &mut self,
        id: HandleId,
        transaction: &TransactionBuffer,
        result: Option<&[u8]>,
    ) -> Result<TransactionNumber> {
        let handle = self.handles.get_mut(id).ok_or_else(|| Error::not_found("the handle"))?;
        handle.submit_transaction(&mut self.context, transaction, result)
    }

    /// Requests one `Snapshot` event, which `Closed` may preempt. The read
    /// [fails](CallResult::ReadFailed) if the handle starts to wait for a call that resumes it.
    pub fn request_read(&mut self, id: HandleId) -> Result<()> {
        let handle = self.handles.get_mut(id).ok_or_else(|| Error::not_found("the handle"))?;
        handle.request_read(&mut self.context)
    }

    /// Unless this fails, one [`CallResult::MessageSent`] follows.
    pub fn send_message(
        &mut self,
        id: HandleId,
        recipients: Recipients,
        payload: &[u8],
    ) -> Result<()> {
        let handle = self.handles.get_mut(id).ok_or_else(|| Error::not_found("the handle"))?;
        handle.send_message(&mut self.context, recipients, payload)
    }

    pub fn request_checkpoint(&mut self, id: HandleId) {
        if let Some(handle) = self.handles.get_mut(id) {
            handle.request_checkpoint(&mut self.context);
        }
    }

    pub fn acknowledge_rollback(&mut self, id: HandleId) -> Option<Arc<Rollback>> {
        self.handles.get_mut(id)?.acknowledge_rollback()
    }

    /// Makes a handle whose delegation is resumable report that one's last checkpoint as a `Snapshot`.
    pub fn request_final_state(&mut self, now: Time, id: HandleId) {
        self.update_handle(now, id, |handle, _| handle.request_final_state());
    }

    /// Only a relay answers reads between a delegation's end and its successor's `Opened`.
    pub fn is_relayed(&self, id: HandleId) -> bool {
        self.handles.get(id).is_some_and(Handle::is_relayed)
    }

    /// Returns the `delegation` of the handle's last rollback, or 0. Each rollback raises it.
    pub fn get_last_rolled_back(&self, id: HandleId) -> DelegationNumber {
        self.handles.get(id).map_or(DelegationNumber(0), Handle::get_last_rolled_back)
    }

    /// Resumes the delegation whenever it is resumable, until it reports [`CallResult::Resumed`].
    /// It starts after the pending revokes, and fails if its successor's program does.
    pub fn request_resume(&mut self, now: Time, id: HandleId) {
        self.update_handle(now, id, Handle::request_resume);
    }

    /// Revokes the delegation and any successor, until it reports [`CallResult::Revoked`]. It cancels
    /// the pending resumes.
    pub fn request_revoke(&mut self, now: Time, id: HandleId) {
        self.update_handle(now, id, Handle::request_revoke);
    }

    /// Withdraws the pending call of `kind` at `index`, which then gets no result. A request that
    /// was started for it may still take effect, but names no later delegation.
    pub fn cancel_call(&mut self, now: Time, id: HandleId, kind: CallKind, index: usize) {
        self.update_handle(now, id, |handle, _| handle.cancel_call(kind, index));
    }

    /// Stops sending the request of the call of `kind` that was just cancelled, unless another call or
    /// an automatic resume needs it. Returns the error that names its transaction, if that is
    /// unanswered and its receipt decides the call.
    pub fn withdraw_request(&mut self, id: HandleId, kind: CallKind) -> Option<Error> {
        self.handles.get(id)?.withdraw_request(&mut self.context, kind)
    }

    /// Reports one [`CallResult::TokenRenewed`], unless it fails.
    pub fn renew_token(&mut self, now: Time, id: HandleId, token: bytes::Bytes) -> Result<()> {
        let result =
            self.update_handle(now, id, |handle, context| handle.renew_token(context, token));
        result.unwrap_or_else(|| Err(Error::not_found("the handle")))
    }

    pub fn get_slot_generation(&self, id: HandleId, slot: SlotIndex) -> SlotGeneration {
        self.handles.get(id).map_or(0, |handle| handle.slot_generations.get_generation(slot))
    }

    pub fn set_auto_resume(&mut self, now: Time, id: HandleId, is_enabled: bool) {
        self.update_handle(now, id, |handle, _| handle.options.resumes_automatically = is_enabled);
    }

    pub fn set_resume_placement(&mut self, id: HandleId, placement: Placement) {
        if let Some(handle) = self.handles.get_mut(id) {
            handle.options.resume_placement = placement;
        }
    }

    pub fn get_started(&self, id: HandleId) -> Option<Arc<Started>> {
        self.handles.get(id)?.get_started()
    }

    /// Its table has the keys of the last snapshot, without those that the handle has released since.
    pub fn get_privacy(&self, id: HandleId) -> Option<leasehold_protocol::Privacy<'_>> {
        self.handles.get(id)?.get_privacy()
    }

    pub fn get_close_reason(&self, id: HandleId) -> Option<&Error> {
        self.handles.get(id)?.get_close_reason()
    }

    /// Fails with the reason if the handle has closed, or is closing.
    pub fn check_admission(&self, id: HandleId) -> Result<()> {
        self.handles.get(id).map_or(Ok(()), Handle::check_admission)
    }

    pub fn is_recorded(&self, id: HandleId) -> bool {
        self.handles.get(id).is_some_and(|handle| handle.is_recorded)
    }

    pub fn is_replay_enabled(&self, id: HandleId) -> bool {
        self.handles.get(id).is_some_and(|handle| handle.options.replays)
    }

    pub fn get_standby(&self, id: HandleId) -> Option<&str> {
        self.handles.get(id)?.get_standby()
    }

    /// Returns one bit per slot whose last [`Event::Presence`] was a connect.
    pub fn get_connected_slots(&self, id: HandleId) -> u64 {
        self.handles.get(id).map_or(0, |handle| handle.connected_slots)
    }

    pub fn get_connection_state(&self, id: HandleId) -> ConnectionState {
        self.handles.get(id).map_or(ConnectionState::Disconnected, Handle::get_connection_state)
    }

    pub fn get_source(&self, id: HandleId) -> Source {
        self.handles.get(id).map_or(Source::Ledger, |handle| handle.get_source(&self.context))
    }

    /// Returns whether the handle's responses wait behind a download that makes progress. A
    /// driver's own timeouts should not expire meanwhile.
    pub fn is_downloading(&self, id: HandleId) -> bool {
        self.handles.get(id).is_some_and(|handle| handle.is_downloading(&self.context))
    }

    fn use_ledger<T>(
        &mut self,
        now: Time,
        start: impl FnOnce(&mut Ledger, &mut Environment) -> T,
    ) -> T {
        self.run_at(now, |Self { context, .. }| {
            start(&mut context.ledger, &mut context.environment)
        })
    }

    fn update_handle<T>(
        &mut self,
        now: Time,
        id: HandleId,
        update: impl FnOnce(&mut Handle, &mut Context) -> T,
    ) -> Option<T> {
        self.run_at(now, |Self { context, handles, .. }| {
            context.environment.ready.push(id);
            Some(update(handles.get_mut(id)?, context))
        })
    }

    /// Runs `input`, and then everything that it made due.
    #[inline]
    pub(crate) fn run_at<T>(&mut self, now: Time, input: impl FnOnce(&mut Self) -> T) -> T {
        self.context.environment.now = now;
        let output = input(self);
        self.run_due_work();
        output
    }

    fn run_due_work(&mut self) {
        while !self.context.environment.ready.is_empty()
            || !self.context.environment.replies.is_empty()
        {
            self.route_replies();
            while !self.context.environment.ready.is_empty() {
                for id in std::mem::take(&mut self.context.environment.ready) {
                    let handle = self.handles.get_mut(id);
                    if handle.is_some_and(|handle| handle.advance_phase(&mut self.context)) {
                        self.unsettled.insert(id, ());
                    } else {
                        self.unsettled.remove(&id);
                    }
                }
            }
            let Context { environment, ledger, executors, batches, .. } = &mut self.context;
            batches.flush_requests(environment, ledger, executors);
        }
    }

    fn route_replies(&mut self) {
        let context = &mut self.context;
        while let Some((request, reply)) = context.ledger.poll_reply(&mut context.environment) {
            let Some(purpose) = context.batches.take_purpose(request) else {
                if !self.orphans.handle_reply(context, request, &reply) {
                    self.replies.push_back((request, reply));
                }
                continue;
            };
            let Context { environment, executors, batches, .. } = context;
            if let Purpose::Delegate(_, requests) = &purpose {
                let has_caller = |id| self.handles.contains_key(id);
                self.orphans.observe_creation(environment.now, requests, &reply, has_caller);
            }
            let responses = batches.handle_reply(environment, executors, purpose, reply);
            for ((id, number), response) in responses {
                if let Some(handle) = self.handles.get_mut(id) {
                    handle.handle_ledger_response(context, number, response);
                    context.environment.ready.push(id);
                }
            }
        }
    }
}
