//! Runs the core under one lock, and delivers its outputs to futures and streams. The sockets and
//! the timer are tokio's (`native`), or those of a [`Host`].

#[cfg(feature = "native")]
mod connection;
mod host;
#[cfg(feature = "native")]
mod native;
mod sleep;
mod unread_states;
mod waiters;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::Duration;

pub use host::Host;
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{
    self as protocol, Answer, Body, Height, NodeIndex, NodeStatus, Query, Recipients, SigningKey,
    Time, WatchBlock, WatchFilter,
};
use rustc_hash::FxHashMap;
use sleep::Sleepers;
use slotmap::{SecondaryMap, SlotMap};
use tokio::sync::{mpsc, oneshot};
use waiters::{Stream, Waiters};
pub(crate) use waiters::{StreamId, Ticket};

use crate::{
    Error, HandleOptions, ReadOptions, RequestOptions, Result, Rollback, TaggedEvent,
    TransactionBuffer, TransactionNumber,
};
use leasehold_client_core::{
    CallResult, Core, CoreConfig, Credential, HandleId, Reply, SharedClaims, Submitted, Target,
};

const WATCH_QUEUE_BLOCKS: usize = 64;

pub(crate) struct Driver {
    shared: Mutex<Shared>,
    /// Input and timers hold it, before `shared`, so no request completes while a caller does.
    input_lock: Mutex<()>,
    node_count: usize,
}

/// Performs the core's actions, and supplies its clock.
enum Platform {
    /// The host polls the actions itself, and sets this time.
    Hosted(Time),
    #[cfg(feature = "native")]
    Native(native::Sockets),
}

struct Shared {
    core: Core,
    platform: Platform,
    sleepers: Sleepers,
    requests: FxHashMap<RequestId, oneshot::Sender<Result<Reply>>>,
    watches: FxHashMap<RequestId, mpsc::Sender<Result<WatchBlock>>>,
    waiters: SecondaryMap<HandleId, Waiters>,
    streams: SlotMap<StreamId, Stream>,
    /// The streams that are above their capacity. It is almost always 0, which saves a lookup.
    full_stream_count: usize,
}

/// Awaits a result that the driver sends.
pub(crate) async fn receive_result<T>(receiver: oneshot::Receiver<Result<T>>) -> Result<T> {
    receiver.await.unwrap_or_else(|_| Err(Error::Timeout("the client was dropped".to_owned())))
}

/// Keeps the state machine of `future` out of those of its callers, each of which would otherwise add
/// a copy to the browser bundle.
pub(crate) fn erase_future<'a, T>(
    future: impl Future<Output = T> + Send + Sync + 'a,
) -> std::pin::Pin<Box<dyn Future<Output = T> + Send + Sync + 'a>> {
    Box::pin(future)
}

impl Driver {
    fn new(config: CoreConfig, platform: Platform, now: Time) -> Self {
        static CLAIMS: SharedClaims = SharedClaims::new();
        let mut core = Core::new(config, now);
        core.share_claims(&CLAIMS);
        let shared = Mutex::new(Shared {
            core,
            platform,
            sleepers: Sleepers::default(),
            requests: FxHashMap::default(),
            watches: FxHashMap::default(),
            waiters: SecondaryMap::new(),
            streams: SlotMap::default(),
            full_stream_count: 0,
        });
        Self { shared, input_lock: Mutex::new(()), node_count: config.node_count }
    }

    pub fn get_node_count(&self) -> usize {
        self.node_count
    }

    pub fn read_clock(&self) -> Time {
        self.lock().read_clock()
    }

    /// Runs the timers that are due. Returns the delay until the next call.
    fn handle_timeout(&self) -> Duration {
        let _input = self.lock_input();
        self.update(|shared, now| {
            shared.core.handle_timeout(now);
            shared.sleepers.wake_due(now);
            shared.core.get_deadline() - now
        })
    }

    pub fn lock_input(&self) -> MutexGuard<'_, ()> {
        self.input_lock.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    #[inline]
    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().expect("the core does not panic")
    }

    /// Runs `update`, and delivers the core's outputs. The clock is read under the lock, so that
    /// time never decreases.
    fn update<T>(&self, update: impl FnOnce(&mut Shared, Time) -> T) -> T {
        let mut shared = self.lock();
        let now = shared.read_clock();
        let output = update(&mut shared, now);
        shared.deliver_outputs();
        shared.perform_actions();
        output
    }

    pub fn update_core<T>(&self, update: impl FnOnce(&mut Core, Time) -> T) -> T {
        self.update(|shared, now| update(&mut shared.core, now))
    }

    fn start_request(&self, start: impl FnOnce(&mut Core, Time) -> RequestId) -> ReplyReceiver {
        let (sender, receiver) = oneshot::channel();
        self.update(|shared, now| shared.requests.insert(start(&mut shared.core, now), sender));
        receiver
    }

    async fn request(&self, start: impl FnOnce(&mut Core, Time) -> RequestId) -> Result<Reply> {
        receive_result(self.start_request(start)).await
    }

    pub fn start_query(
        &self,
        query: Query,
        credential: Option<Credential>,
        read: ReadOptions,
        options: RequestOptions,
    ) -> ReplyReceiver {
        self.start_request(|core, now| core.start_query(now, query, credential, read, options))
    }

    pub async fn query(
        &self,
        query: Query,
        credential: Option<Credential>,
        read: ReadOptions,
        options: RequestOptions,
    ) -> Result<(Height, Answer)> {
        match receive_result(self.start_query(query, credential, read, options)).await? {
            Reply::Answer(height, answer) => Ok((height, answer)),
            _ => Err(Error::unexpected_response()),
        }
    }

    pub async fn get_watch_start(&self, options: RequestOptions) -> Result<Height> {
        match self.request(|core, now| core.query_watch_start(now, options)).await? {
            Reply::Answer(height, _) => Ok(height),
            _ => Err(Error::unexpected_response()),
        }
    }

    pub async fn get_status(&self, node: NodeIndex, options: RequestOptions) -> Result<NodeStatus> {
        match self.request(|core, now| core.start_status(now, node, options)).await? {
            Reply::Status(status) => Ok(status),
            _ => Err(Error::unexpected_response()),
        }
    }

    pub async fn submit(
        &self,
        key: Arc<SigningKey>,
        body: Body,
        options: RequestOptions,
    ) -> Result<Submitted> {
        match self.request(|core, now| core.start_submission(now, key, body, options)).await? {
            Reply::Submitted(submitted) => Ok(submitted),
            _ => Err(Error::unexpected_response()),
        }
    }

    /// Ends the submission whose future `drop_future` drops, and returns the error of its timeout.
    pub fn expire_dropped_submission(&self, drop_future: impl FnOnce()) -> Option<Error> {
        let list_dropped = || {
            let requests = &self.lock().requests;
            Vec::from_iter(requests.iter().filter(|(_, it)| it.is_closed()).map(|(&id, _)| id))
        };
        let earlier_ids = rustc_hash::FxHashSet::from_iter(list_dropped());
        let earlier_handles = Vec::from_iter(self.lock().waiters.keys());
        drop_future();
        let dropped_id = list_dropped().into_iter().find(|id| !earlier_ids.contains(id));
        let (sender, mut receiver) = oneshot::channel();
        self.update(|shared, now| {
            // The submission of a `delegate` belongs to the handle that its future has released.
            if let Some(&handle) =
                earlier_handles.iter().find(|&&it| !shared.waiters.contains_key(it))
                && let Some(error) = shared.core.expire_delegate(now, handle)
            {
                drop(sender.send(Err(error)));
            } else if let Some(id) = dropped_id
                && let Some(previous) = shared.requests.get_mut(&id)
            {
                *previous = sender;
                shared.core.expire_submission(now, id);
            }
        });
        receiver.try_recv().ok()?.err()
    }

    pub fn start_watch(
        &self,
        filter: WatchFilter,
        credential: Option<Credential>,
        after_height: Height,
    ) -> WatchReceiver {
        let (sender, receiver) = mpsc::channel(WATCH_QUEUE_BLOCKS);
        self.update(|shared, now| {
            shared
                .watches
                .insert(shared.core.start_watch(now, filter, credential, after_height), sender);
        });
        receiver
    }

    pub fn create_stream(&self) -> StreamId {
        self.lock().streams.insert(Stream::default())
    }

    pub fn remove_stream(&self, id: StreamId) {
        // As in `release_handle`.
        if let Ok(mut shared) = self.shared.lock()
            && shared.streams.remove(id).is_some_and(|stream| stream.is_full)
        {
            shared.full_stream_count -= 1;
        }
    }

    /// Calls `take` with the unread events, and is pending if it returns `None`.
    pub fn poll_stream<T>(
        &self,
        id: StreamId,
        context: &mut Context<'_>,
        take: impl FnOnce(&mut VecDeque<TaggedEvent>) -> Option<T>,
    ) -> Poll<T> {
        let Shared { streams, full_stream_count, .. } = &mut *self.lock();
        streams[id].poll_events(context, full_stream_count, take)
    }

    pub fn open_handle(
        &self,
        target: Target,
        credential: Credential,
        options: HandleOptions,
        stream: Option<(StreamId, u64)>,
    ) -> (HandleId, oneshot::Receiver<Result<Arc<crate::State>>>) {
        let (sender, receiver) = oneshot::channel();
        self.update(|shared, now| {
            let id = shared.core.open_handle(now, target, credential, options);
            let mut waiters = Waiters::new(stream, sender);
            waiters.is_relayed = shared.core.is_relayed(id);
            shared.waiters.insert(id, waiters);
            (id, receiver)
        })
    }

    pub fn acknowledge_rollback(&self, id: HandleId) -> Option<Arc<Rollback>> {
        self.update(|Shared { core, waiters, streams, .. }, _| {
            let rollback = core.acknowledge_rollback(id)?;
            waiters[id].discard_outdated_states(id, &rollback, streams);
            Some(rollback)
        })
    }

    pub fn release_handle(&self, id: HandleId, is_delivered: bool) {
        // A poisoned lock must not turn one panic into an abort while handles are dropped.
        if let Ok(mut shared) = self.shared.lock() {
            if !is_delivered {
                shared.core.disown_handle(id);
            }
            shared.core.release_handle(id);
            shared.waiters.remove(id);
            shared.perform_actions();
            if !is_delivered {
                shared.retain_for_background_work();
            }
        }
    }

    pub fn disown_handle(&self, id: HandleId) {
        self.update(|shared, _| {
            shared.core.disown_handle(id);
            shared.retain_for_background_work();
        });
    }

    #[inline]
    pub fn submit_transaction(
        &self,
        id: HandleId,
        transaction: &TransactionBuffer,
        result: Option<&[u8]>,
    ) -> Result<TransactionNumber> {
        self.submit_locked(&mut self.lock(), id, transaction, result)
    }

    pub fn track_transaction(
        &self,
        id: HandleId,
        transaction: &TransactionBuffer,
        result: Option<&[u8]>,
    ) -> Result<Ticket> {
        let mut shared = self.lock();
        let number = self.submit_locked(&mut shared, id, transaction, result)?;
        Ok(shared.waiters[id].create_ticket(number))
    }

    #[inline]
    fn submit_locked(
        &self,
        shared: &mut Shared,
        id: HandleId,
        transaction: &TransactionBuffer,
        result: Option<&[u8]>,
    ) -> Result<TransactionNumber> {
        if shared.full_stream_count > 0 && shared.waiters[id].has_full_stream(&shared.streams) {
            let reason = "the handle's event stream is full of unread events".to_owned();
            return Err(protocol::Error::Overloaded { reason, retry_after_ms: 0 }.into());
        }
        let number = shared.core.submit_transaction(id, transaction, result)?;
        shared.perform_actions();
        Ok(number)
    }

    pub fn read_state(&self, id: HandleId) -> oneshot::Receiver<Result<Arc<crate::State>>> {
        let (sender, receiver) = oneshot::channel();
        self.update(|shared, _| match shared.core.request_read(id) {
            Ok(()) => shared.waiters[id].get_futures().reads.push_back(sender),
            Err(error) => drop(sender.send(Err(error))),
        });
        receiver
    }

    pub fn renew_token(&self, id: HandleId, token: bytes::Bytes) -> oneshot::Receiver<Result<()>> {
        let (sender, receiver) = oneshot::channel();
        self.update(|shared, now| match shared.core.renew_token(now, id, token) {
            Ok(()) => shared.waiters[id].get_futures().renewal = Some(sender),
            Err(error) => drop(sender.send(Err(error))),
        });
        receiver
    }

    pub fn send_message(
        &self,
        id: HandleId,
        recipients: Recipients,
        payload: &[u8],
    ) -> oneshot::Receiver<Result<()>> {
        let (sender, receiver) = oneshot::channel();
        let shared = &mut *self.lock();
        match shared.core.send_message(id, recipients, payload) {
            Ok(()) => shared.waiters[id].get_futures().messages.push_back(sender),
            Err(error) => drop(sender.send(Err(error))),
        }
        shared.perform_actions();
        receiver
    }

    pub fn revoke_handle(&self, id: HandleId) -> oneshot::Receiver<Result<bool>> {
        let (sender, receiver) = oneshot::channel();
        self.update(|shared, now| {
            shared.waiters[id].get_futures().revokes.push_back(sender);
            shared.core.request_revoke(now, id);
        });
        receiver
    }

    pub fn resume_handle(&self, id: HandleId) -> oneshot::Receiver<Result<Arc<crate::State>>> {
        let (sender, receiver) = oneshot::channel();
        self.update(|shared, now| {
            shared.waiters[id].get_futures().resumes.push_back(sender);
            shared.core.request_resume(now, id);
        });
        receiver
    }

    /// Cancels the revokes and resumes whose receivers were dropped.
    pub fn cancel_abandoned_calls(&self, id: HandleId) {
        // As in `release_handle`.
        if self.shared.is_poisoned() {
            return;
        }
        // A cancellation can complete other calls, which changes their indexes.
        let cancel_call = |shared: &mut Shared, now| {
            let (kind, index) = shared.waiters[id].remove_abandoned_call()?;
            shared.core.cancel_call(now, id, kind, index);
            Some(())
        };
        while self.update(cancel_call).is_some() {}
    }

    pub fn watch_closure(&self, id: HandleId) -> oneshot::Receiver<Result<Infallible>> {
        let (sender, receiver) = oneshot::channel();
        let Shared { core, waiters, .. } = &mut *self.lock();
        match core.get_close_reason(id) {
            Some(reason) => drop(sender.send(Err(reason.clone()))),
            None => {
                let closures = &mut waiters[id].get_futures().closures;
                closures.retain(|sender| !sender.is_closed());
                closures.push(sender);
            }
        }
        receiver
    }
}

pub(crate) type ReplyReceiver = oneshot::Receiver<Result<Reply>>;

/// Closes when the driver stops the watch because its queue is full.
pub(crate) type WatchReceiver = mpsc::Receiver<Result<WatchBlock>>;

impl Shared {
    /// A host asks the core itself before it frees its client.
    fn retain_for_background_work(&mut self) {
        #[cfg(feature = "native")]
        if let Platform::Native(sockets) = &mut self.platform {
            sockets.retain_driver(&self.core);
        }
    }

    fn read_clock(&self) -> Time {
        match self.platform {
            Platform::Hosted(now) => now,
            #[cfg(feature = "native")]
            Platform::Native(_) => native::read_clock(),
        }
    }

    #[inline]
    fn perform_actions(&mut self) {
        #[cfg(feature = "native")]
        if let Platform::Native(sockets) = &mut self.platform {
            sockets.perform_actions(&mut self.core);
        }
    }

    fn deliver_outputs(&mut self) {
        for (id, event) in self.core.drain_events() {
            if let Some(waiters) = self.waiters.get_mut(id) {
                waiters.deliver_event(id, event, &mut self.streams, &mut self.full_stream_count);
            }
        }
        while let Some((id, result)) = self.core.poll_call_result() {
            let Some(futures) = self.waiters.get_mut(id).map(Waiters::get_futures) else {
                continue;
            };
            match result {
                CallResult::ReadFailed(error) => {
                    waiters::send_result(futures.reads.pop_front(), Err(error));
                }
                CallResult::Revoked(result) => {
                    waiters::send_result(futures.revokes.pop_front(), result)
                }
                CallResult::TokenRenewed(result) => {
                    waiters::send_result(futures.renewal.take(), result)
                }
                CallResult::MessageSent(result) => {
                    waiters::send_result(futures.messages.pop_front(), result)
                }
                CallResult::Resumed(result) => {
                    waiters::send_result(futures.resumes.pop_front(), result)
                }
            }
        }
        while let Some((id, reply)) = self.core.poll_reply() {
            match self.requests.remove(&id) {
                Some(sender) => drop(sender.send(reply)),
                None => self.deliver_block(id, reply),
            }
        }
    }

    fn deliver_block(&mut self, id: RequestId, reply: Result<Reply>) {
        let Some(sender) = self.watches.get(&id) else { return };
        let block = reply.and_then(|reply| match reply {
            Reply::Block(block) => Ok(block),
            _ => Err(Error::unexpected_response()),
        });
        let is_last = block.is_err();
        if sender.try_send(block).is_err() || is_last {
            self.watches.remove(&id);
            self.core.stop_watch(id);
        }
    }
}
