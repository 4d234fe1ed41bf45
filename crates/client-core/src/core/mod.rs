//! The SDK's protocol logic, without I/O, clocks or global randomness.
//!
//! A driver calls [`Core`] with commands, with the bytes of its connections, and with
//! [`Core::handle_timeout`] at [`Core::get_deadline`]. After each call it drains
//! [`Core::poll_action`], [`Core::drain_events`], [`Core::poll_reply`] and
//! [`Core::poll_revoke_result`]. `now` never decreases. Equal seeds and inputs give equal outputs.

mod batches;
mod coalescing;
mod executors;
mod handle;
mod input;
mod ledger;
mod network;
mod owner_tokens;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use batches::{Batches, Purpose};
use executors::Executors;
use handle::Handle;
pub use handle::{Credential, Target};
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{
    Body, ChainId, CommittedState, DelegationNumber, Height, NodeIndex, Placement, Query,
    SigningKey, Time, WatchFilter,
};
use ledger::Ledger;
pub use ledger::{Reply, Submitted};
use network::Network;
pub use network::{Action, ConnectionId, Peer};
use owner_tokens::OwnerTokens;
use slotmap::SlotMap;

use crate::{
    Error, Event, HandleOptions, ReadOptions, RequestOptions, Result, Rollback, Started, State,
    TransactionBuffer, TransactionNumber,
};

/// The resolution of all timeouts. Normal progress never waits for a tick.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A tick that is this late shows that the process was paused or starved.
const STALL_THRESHOLD: Duration = Duration::from_millis(500);

slotmap::new_key_type! {
    /// Identifies a handle until it is released. It is never reused.
    pub struct HandleId;
}

#[derive(Clone, Copy, Debug)]
pub struct CoreConfig {
    pub chain_id: ChainId,
    /// The voters and read replicas. It must not be 0.
    pub node_count: usize,
    pub connections_per_executor: usize,
    /// Must differ between clients, because transaction nonces and holder IDs derive from it.
    pub seed: [u8; 32],
}

/// Everything that a handle can act on.
struct Context {
    ledger: Ledger,
    executors: Executors,
    batches: Batches,
    purposes: BTreeMap<RequestId, Purpose>,
    owner_tokens: OwnerTokens,
    /// The handles to advance before the current call returns.
    ready: Vec<HandleId>,
    events: Vec<(HandleId, Event)>,
    revoke_results: Vec<(HandleId, Result<()>)>,
}

/// One client's state. A method that takes a [`HandleId`] ignores or refuses a released handle.
pub struct Core {
    context: Context,
    handles: SlotMap<HandleId, Handle>,
    /// The handles that have timers. A healthy one has none, and costs nothing per tick.
    unsettled: BTreeSet<HandleId>,
    replies: VecDeque<(RequestId, Result<Reply>)>,
    next_tick: Time,
}

impl Core {
    pub fn new(config: CoreConfig, now: Time) -> Self {
        let network = Network::new(config.chain_id);
        let context = Context {
            ledger: Ledger::new(network, config.node_count, config.seed, now),
            executors: Executors::new(config.connections_per_executor),
            batches: Batches::new(),
            purposes: BTreeMap::new(),
            owner_tokens: OwnerTokens::default(),
            ready: Vec::new(),
            events: Vec::new(),
            revoke_results: Vec::new(),
        };
        Self {
            context,
            handles: SlotMap::default(),
            unsettled: BTreeSet::new(),
            replies: VecDeque::new(),
            next_tick: now + TICK_INTERVAL,
        }
    }

    pub fn get_chain_id(&self) -> ChainId {
        self.context.ledger.network.chain_id
    }

    /// Returns the greatest height that is known to have committed.
    pub fn get_height(&self) -> Height {
        self.context.ledger.height
    }

    pub fn get_deadline(&self) -> Time {
        self.next_tick
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if now < self.next_tick {
            return;
        }
        if now - self.next_tick >= STALL_THRESHOLD {
            self.context.executors.restart_silence_timers(now);
        }
        self.next_tick = now + TICK_INTERVAL;
        self.run_at(now, |core| {
            let Context { ledger, executors, ready, .. } = &mut core.context;
            ledger.handle_tick();
            ready.extend(&core.unsettled);
            for connection in executors.check_links(now, ready) {
                core.drop_link(connection);
            }
        });
    }

    #[inline]
    pub fn poll_action(&mut self) -> Option<Action> {
        self.context.ledger.network.actions.pop_front()
    }

    /// Replaces the contents of `buffer` with the bytes to write to `connection`.
    pub fn take_output(&mut self, connection: ConnectionId, buffer: &mut Vec<u8>) {
        self.context.ledger.network.take_output(connection, buffer);
    }

    pub fn has_output(&self, connection: ConnectionId) -> bool {
        self.context.ledger.network.has_output(connection)
    }

    /// Reports that the output of `connection` was taken at `now`. Returns how long the driver
    /// should let further output accumulate.
    pub fn record_write(&mut self, now: Time, connection: ConnectionId) -> Option<Duration> {
        self.context.executors.links.get_mut(connection)?.coalescer.record_write(now)
    }

    pub fn drain_events(&mut self) -> impl Iterator<Item = (HandleId, Event)> {
        self.context.events.drain(..)
    }

    /// Returns the result of a query, status request, submission or watch.
    pub fn poll_reply(&mut self) -> Option<(RequestId, Result<Reply>)> {
        self.replies.pop_front()
    }

    /// Returns a handle whose records are writable after [`request_revoke`](Self::request_revoke).
    pub fn poll_revoke_result(&mut self) -> Option<(HandleId, Result<()>)> {
        self.context.revoke_results.pop()
    }

    pub fn start_query(
        &mut self,
        now: Time,
        query: Query,
        read: ReadOptions,
        options: RequestOptions,
    ) -> RequestId {
        self.run_at(now, |core| core.context.ledger.start_query(query, read, options))
    }

    pub fn start_status(
        &mut self,
        now: Time,
        node: NodeIndex,
        options: RequestOptions,
    ) -> RequestId {
        self.run_at(now, |core| core.context.ledger.start_status(node, options))
    }

    pub fn start_submission(
        &mut self,
        now: Time,
        key: Arc<SigningKey>,
        body: Body,
        options: RequestOptions,
    ) -> RequestId {
        self.run_at(now, |core| core.context.ledger.start_submission(key, body, options))
    }

    pub fn start_watch(
        &mut self,
        now: Time,
        filter: WatchFilter,
        after_height: Height,
    ) -> RequestId {
        self.run_at(now, |core| core.context.ledger.start_watch(filter, after_height))
    }

    pub fn stop_watch(&mut self, request: RequestId) {
        self.context.ledger.stop_watch(request);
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
            context.ready.push(id);
            id
        })
    }

    /// Releases the handle's slot and frees the handle. It reports nothing more.
    pub fn release_handle(&mut self, id: HandleId) {
        if let Some(mut handle) = self.handles.remove(id) {
            handle.release_channel(&mut self.context);
            self.unsettled.remove(&id);
        }
    }

    /// Releases the handle's slot. It reports the outcomes that remain, and then `Closed`.
    pub fn release_slot(&mut self, now: Time, id: HandleId) -> Result<()> {
        self.run_at(now, |core| {
            let handle = core.handles.get_mut(id).ok_or_else(|| Error::not_found("the handle"))?;
            handle.release_slot(&mut core.context)
        })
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
        handle.submit(&mut self.context, transaction, result)
    }

    /// Requests one `Snapshot` event, which `Closed` may preempt.
    pub fn request_read(&mut self, id: HandleId) -> Result<()> {
        let handle = self.handles.get_mut(id).ok_or_else(|| Error::not_found("the handle"))?;
        handle.request_read(&mut self.context)
    }

    pub fn request_checkpoint(&mut self, id: HandleId) {
        if let Some(handle) = self.handles.get_mut(id) {
            handle.request_checkpoint(&mut self.context);
        }
    }

    pub fn acknowledge_rollback(&mut self, id: HandleId) -> Option<Arc<Rollback>> {
        self.handles.get_mut(id)?.acknowledge_rollback()
    }

    /// Resumes the delegation whenever it is resumable, until a read of the handle is answered.
    pub fn request_resume(&mut self, now: Time, id: HandleId) {
        self.run_at(now, |core| core.update_handle(id, |handle, _| handle.request_resume()));
    }

    /// Revokes the delegation and any successor, until [`request_resume`](Self::request_resume).
    pub fn request_revoke(&mut self, now: Time, id: HandleId) {
        self.run_at(now, |core| core.update_handle(id, Handle::request_revoke));
    }

    pub fn set_auto_resume(&mut self, now: Time, id: HandleId, is_enabled: bool) {
        self.run_at(now, |core| {
            core.update_handle(id, |handle, _| handle.options.resumes_automatically = is_enabled);
        });
    }

    pub fn set_resume_placement(&mut self, id: HandleId, placement: Placement) {
        if let Some(handle) = self.handles.get_mut(id) {
            handle.options.resume_placement = placement;
        }
    }

    pub fn get_started(&self, id: HandleId) -> Option<Arc<Started>> {
        self.handles.get(id)?.started.clone()
    }

    pub fn get_close_reason(&self, id: HandleId) -> Option<&Error> {
        self.handles.get(id)?.get_close_reason()
    }

    pub fn is_replay_enabled(&self, id: HandleId) -> bool {
        self.handles.get(id).is_some_and(|handle| handle.options.replays)
    }

    fn update_handle(&mut self, id: HandleId, update: impl FnOnce(&mut Handle, &mut Context)) {
        if let Some(handle) = self.handles.get_mut(id) {
            update(handle, &mut self.context);
            self.context.ready.push(id);
        }
    }

    /// Runs `input`, and then everything that it made due.
    fn run_at<T>(&mut self, now: Time, input: impl FnOnce(&mut Self) -> T) -> T {
        self.context.ledger.now = now;
        let output = input(self);
        while !self.context.ready.is_empty() || !self.context.ledger.replies.is_empty() {
            while let Some((id, reply)) = self.context.ledger.replies.pop_front() {
                match self.context.purposes.remove(&id) {
                    Some(purpose) => self.handle_internal_reply(purpose, reply),
                    None => self.replies.push_back((id, reply)),
                }
            }
            while !self.context.ready.is_empty() {
                std::mem::take(&mut self.context.ready)
                    .into_iter()
                    .for_each(|id| self.advance_handle(id));
            }
            self.context.flush_batches();
        }
        output
    }

    fn advance_handle(&mut self, id: HandleId) {
        if self.handles.get_mut(id).is_some_and(|handle| handle.advance(&mut self.context)) {
            self.unsettled.insert(id);
        } else {
            self.unsettled.remove(&id);
        }
    }
}

pub fn to_committed_state(delegation: DelegationNumber, state: CommittedState) -> State {
    let CommittedState { sequence, keys, records } = state;
    let values = Arc::unwrap_or_clone(records);
    State { delegation, sequence, is_committed: true, keys, values, versions: Vec::new() }
}
