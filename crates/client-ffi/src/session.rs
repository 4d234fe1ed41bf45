//! One client behind the ABI: its calls in progress, its objects, and the order of its events.

use std::collections::VecDeque;
use std::mem::ManuallyDrop;
use std::task::{Context, Poll, Waker};

use futures_util::future::{AbortHandle, BoxFuture, abortable};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use leasehold_client::protocol::DelegationNumber;
use leasehold_client::{
    Client, Error, EventStream, Result, TaggedEvent, TransactionBuffer, TransactionNumber,
};
use leasehold_client_core::{CallKind, SortedMap};
use rustc_hash::FxHashMap;

use crate::arguments::Arguments;
use crate::calls::{self, Call, ItemStream, Output};
use crate::create_invalid_error;
use crate::event::{Event, EventKind};
use crate::handle::Handle;
use crate::value::{ToValue, Value};

/// The target of the calls that address no handle or stream. No call has this ID.
const CLIENT_TARGET: u64 = 0;

/// A call of `read` or `resume` whose result the application has not received.
struct StateCall {
    target: u64,
    method: &'static str,
    /// The handle's last rollback at the start of the call.
    rolled_back: DelegationNumber,
    /// That of the result.
    delegation: Option<DelegationNumber>,
}

pub struct Session {
    client: Client,
    /// Woken when a call can continue or a handle has an event.
    waker: Waker,
    last_id: u64,
    /// A cancelled call has no output.
    calls: FuturesUnordered<BoxFuture<'static, (u64, Option<Result<Output>>)>>,
    cancellers: FxHashMap<u64, AbortHandle>,
    /// A handle or a stream has the ID of the call that created it.
    handles: FxHashMap<u64, Handle>,
    streams: FxHashMap<u64, ItemStream>,
    /// The stream of each call of `next` whose result the application has not received.
    stream_calls: SortedMap<u64, u64>,
    /// For each stream, the results of cancelled calls. They precede its other items.
    unread_items: FxHashMap<u64, VecDeque<Event>>,
    state_calls: FxHashMap<u64, StateCall>,
    event_stream: EventStream,
    /// They precede `events`. Each is translated when it is due, because an update's notice has whole
    /// values, and so can be thousands of times larger.
    untranslated_events: VecDeque<TaggedEvent>,
    /// The rest of the last translated event.
    translated_events: VecDeque<Event>,
    /// The results that have to wait for the handles' earlier events.
    results: Vec<Event>,
    /// The calls for which a thread is blocked.
    reserved_calls: Vec<u64>,
    events: VecDeque<Event>,
    buffer: TransactionBuffer,
    /// A panic has left the client in an unknown state, so nothing uses it again.
    failure: Option<Error>,
}

impl Session {
    pub fn new(client: Client, waker: Waker) -> Self {
        Self {
            event_stream: client.create_event_stream(),
            client,
            waker,
            last_id: CLIENT_TARGET,
            calls: FuturesUnordered::new(),
            cancellers: FxHashMap::default(),
            handles: FxHashMap::default(),
            streams: FxHashMap::default(),
            stream_calls: SortedMap::default(),
            unread_items: FxHashMap::default(),
            state_calls: FxHashMap::default(),
            untranslated_events: VecDeque::new(),
            translated_events: VecDeque::new(),
            results: Vec::new(),
            reserved_calls: Vec::new(),
            events: VecDeque::new(),
            buffer: TransactionBuffer::new(),
            failure: None,
        }
    }

    /// Closes every handle and fails every present and future call with `error`.
    pub fn fail(&mut self, error: Error) {
        // Their destructors would run the code that has panicked.
        let handles = ManuallyDrop::new(std::mem::take(&mut self.handles));
        std::mem::forget((std::mem::take(&mut self.calls), std::mem::take(&mut self.streams)));
        for &id in handles.keys() {
            let notice = map! { type: "closed", reason: error };
            self.events.push_back(Event::with_value(EventKind::Notice, id, notice));
        }
        for (id, _) in std::mem::take(&mut self.cancellers) {
            self.complete_call(id, Err(error.clone()));
        }
        self.failure.get_or_insert(error);
        self.waker.wake_by_ref();
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    fn check_failure(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// Runs the call up to its first wait, so calls and transactions take effect in order.
    pub fn start_call(&mut self, target: u64, method: &str, input: Value) -> u64 {
        self.last_id += 1;
        self.run_call(self.last_id, target, method, input);
        self.last_id
    }

    fn run_call(&mut self, id: u64, target: u64, method: &str, input: Value) {
        match self.create_call(id, target, method, input) {
            Ok(mut call) => {
                if self.streams.contains_key(&target) {
                    self.stream_calls.insert(id, target);
                }
                if let Some(item) = self.unread_items.get_mut(&target).and_then(VecDeque::pop_front)
                {
                    return self.push_result(id, item);
                }
                // `FuturesUnordered` can return before it has polled a new future.
                if let Poll::Ready(output) = call.poll_unpin(&mut Context::from_waker(&self.waker))
                {
                    return self.complete_call(id, output);
                }
                let (call, canceller) = abortable(call);
                self.cancellers.insert(id, canceller);
                self.calls.push(Box::pin(async move { (id, call.await.ok()) }));
                self.poll_calls();
            }
            Err(error) => self.complete_call(id, Err(error)),
        }
    }

    fn create_call(&mut self, id: u64, target: u64, method: &str, input: Value) -> Result<Call> {
        self.check_failure()?;
        let arguments = &mut Arguments::new(input)?;
        let call = if target == CLIENT_TARGET {
            match calls::create_open_call(&self.client, method, arguments, &self.event_stream, id)?
            {
                Some(call) => {
                    let packs_updates = arguments.take_or("pack_updates", false)?;
                    self.handles.insert(id, Handle::new(packs_updates));
                    Some(call)
                }
                None => calls::create_client_call(self.client.clone(), method, arguments)?,
            }
        } else if let Some(stream) = self.streams.get(&target) {
            calls::create_stream_call(stream.clone(), method)
        } else {
            let handle =
                self.handles.get_mut(&target).ok_or_else(|| create_target_error(target))?;
            let delegation =
                handle.delegation.clone().ok_or_else(|| create_target_error(target))?;
            if method == "acknowledge_rollback" {
                arguments.check_empty()?;
                let output = Output::Value(handle.acknowledge_rollback());
                return Ok(Box::pin(std::future::ready(Ok(output))));
            }
            if let Some(method) = ["read", "resume"].into_iter().find(|&name| name == method) {
                let rolled_back = delegation.get_last_rolled_back();
                let call = StateCall { target, method, rolled_back, delegation: None };
                self.state_calls.insert(id, call);
            }
            calls::create_handle_call(delegation, method, arguments)?
        };
        let call = call.ok_or_else(|| {
            create_invalid_error(format!("target {target} has no method {method:?}"))
        })?;
        arguments.check_empty()?;
        Ok(call)
    }

    /// Cancels call `id`, and frees the handle or the stream that it created.
    pub fn release(&mut self, id: u64) {
        if let Some(delegation) = self.handles.remove(&id).and_then(|handle| handle.delegation)
            && self.results.iter().chain(&self.events).any(|result| result.id == id)
        {
            delegation.disown();
        }
        self.streams.remove(&id);
        self.unread_items.remove(&id);
        self.state_calls.remove(&id);
        self.requeue_item(id);
        self.results.retain(|event| event.id != id);
        self.reserved_calls.retain(|&call| call != id);
        if let Some(canceller) = self.cancellers.remove(&id) {
            canceller.abort();
            self.poll_calls();
        }
    }

    /// Returns the result of call `id` of `method` on `target`, or else cancels the call. A receipt
    /// that arrived in between would leave neither a result nor a transaction to resolve.
    pub fn poll_or_expire(
        &mut self,
        id: u64,
        target: u64,
        method: &str,
    ) -> Result<Event, Option<Error>> {
        let client = self.client.clone();
        client.run_without_input(|| {
            self.poll_result(id).ok_or_else(|| self.expire_call(id, target, method))
        })
    }

    /// Sends nothing more for the call. If it was waiting for a ledger transaction, returns that
    /// one's error.
    fn expire_call(&mut self, id: u64, target: u64, method: &str) -> Option<Error> {
        // A module cannot wait, so none of its calls times out.
        if self.has_failed() || cfg!(target_family = "wasm") {
            self.release(id);
            return None;
        }
        let error = self.client.clone().expire_dropped_submission(|| self.release(id));
        let kind = match method {
            "revoke" | "abandon" => CallKind::Revoke,
            "resume" => CallKind::Resume,
            _ => return error,
        };
        let handle = self.handles.get(&target).and_then(|handle| handle.delegation.as_ref());
        let withdrawn = handle.and_then(|delegation| delegation.withdraw_request(kind));
        // The receipt of its revoke would confirm an `abandon` that has closed nothing.
        error.or(withdrawn.filter(|_| method != "abandon"))
    }

    /// If cancelled call `id` has taken an item from a stream, each later call of that stream gets
    /// the item of the call before it, so that none is skipped or reordered.
    fn requeue_item(&mut self, id: u64) {
        let Some(stream) = self.stream_calls.remove(&id) else { return };
        let Some(mut item) = self.take_result(id) else { return };
        let later_calls =
            self.stream_calls.iter().filter(|&(&call, &target)| call > id && target == stream);
        for call in Vec::from_iter(later_calls.map(|(&call, _)| call)) {
            let next_item = self.take_result(call);
            self.push_result(call, item);
            self.cancellers.remove(&call).inspect(AbortHandle::abort);
            let Some(next_item) = next_item else { return };
            item = next_item;
        }
        if self.streams.contains_key(&stream) {
            self.unread_items.entry(stream).or_default().push_front(item);
        }
    }

    /// `id` must not be that of a handle, whose notices have it too.
    fn take_result(&mut self, id: u64) -> Option<Event> {
        match self.results.iter().position(|event| event.id == id) {
            Some(index) => Some(self.results.remove(index)),
            None => self.events.remove(self.events.iter().position(|event| event.id == id)?),
        }
    }

    fn push_result(&mut self, id: u64, mut result: Event) {
        result.id = id;
        self.results.push(result);
        self.waker.wake_by_ref();
    }

    #[inline]
    pub fn submit_transaction(
        &mut self,
        id: u64,
        encoding: &[u8],
        result: Option<&[u8]>,
    ) -> Result<TransactionNumber> {
        self.check_failure()?;
        let handle = self.handles.get_mut(&id).ok_or_else(|| create_target_error(id))?;
        handle.submit_transaction(encoding, result, &mut self.buffer)
    }

    /// Returns the next event. A result follows every event that the handles had by then, so that
    /// an application's copy of a handle is as recent as what a call on it returns.
    pub fn poll_event(&mut self) -> Option<Event> {
        loop {
            if let Some(event) = self.poll_handle_event() {
                return Some(event);
            }
            if self.events.is_empty() {
                self.poll_calls();
                if !self.has_failed() {
                    self.receive_events();
                }
                let is_public = |result: &mut Event| !self.reserved_calls.contains(&result.id);
                self.events.extend(self.results.extract_if(.., is_public));
                if let Some(event) = self.poll_handle_event() {
                    return Some(event);
                }
            }
            let event = self.events.pop_front()?;
            self.stream_calls.remove(&event.id);
            if !self.repeat_outdated_call(event.id) {
                return Some(event);
            }
        }
    }

    /// Starts call `id` again if its result is a state that a rollback has outdated since. Returns
    /// whether it has.
    fn repeat_outdated_call(&mut self, id: u64) -> bool {
        let Some(call) = self.state_calls.remove(&id) else { return false };
        let handle = self.handles.get(&call.target).and_then(|handle| handle.delegation.as_ref());
        let is_outdated = (handle.zip(call.delegation))
            .is_some_and(|(handle, number)| handle.is_rolled_back_since(number, call.rolled_back));
        if is_outdated {
            self.run_call(id, call.target, call.method, Value::Null);
        }
        is_outdated
    }

    /// Keeps the result of call `id` for [`poll_result`](Self::poll_result).
    pub fn reserve_result(&mut self, id: u64) {
        self.reserved_calls.push(id);
    }

    pub fn poll_result(&mut self, id: u64) -> Option<Event> {
        self.poll_calls();
        let index = self.results.iter().rposition(|event| event.id == id)?;
        let result = self.results.remove(index);
        if self.repeat_outdated_call(id) {
            return None;
        }
        self.reserved_calls.retain(|&call| call != id);
        self.stream_calls.remove(&id);
        Some(result)
    }

    fn poll_calls(&mut self) {
        while let Poll::Ready(Some((id, output))) =
            self.calls.poll_next_unpin(&mut Context::from_waker(&self.waker))
        {
            if let (Some(_), Some(output)) = (self.cancellers.remove(&id), output) {
                self.complete_call(id, output);
            }
        }
    }

    fn complete_call(&mut self, id: u64, output: Result<Output>) {
        let result = output.map(|output| match output {
            Output::Value(value) => value,
            Output::State(state) => {
                if let Some(call) = self.state_calls.get_mut(&id) {
                    call.delegation = Some(state.delegation);
                }
                state.to_value()
            }
            Output::Handle(delegation) => {
                self.handles.entry(id).or_default().delegation = Some(delegation);
                Value::Integer(id)
            }
            Output::Stream(stream) => {
                self.streams.insert(id, stream);
                Value::Integer(id)
            }
        });
        if result.is_err() {
            self.handles.remove(&id);
        }
        self.push_result(id, Event::from_result(id, result));
    }

    fn receive_events(&mut self) {
        // Polling until the stream is empty would never end under a steady load.
        let context = &mut Context::from_waker(&self.waker);
        if self.event_stream.poll_events(context, &mut self.untranslated_events).is_ready() {
            self.waker.wake_by_ref();
        }
    }

    fn poll_handle_event(&mut self) -> Option<Event> {
        while self.translated_events.is_empty() {
            let (id, event) = self.untranslated_events.pop_front()?;
            let Some(handle) = self.handles.get_mut(&id) else { continue };
            handle.translate_event(id, event, &mut self.translated_events);
            // The handle's next event may have a state, which saves the read.
            if self.untranslated_events.front().is_none_or(|(next_id, _)| *next_id != id)
                && let Some(delegation) = handle.take_read_request()
            {
                // The handle gets the state as an event. The read outlives its future, which would
                // keep a released handle's slot.
                delegation.read().now_or_never();
            }
        }
        self.translated_events.pop_front()
    }
}

/// Returns the fees of the handles whose results the application has not received.
#[cfg(not(target_family = "wasm"))]
impl Drop for Session {
    fn drop(&mut self) {
        for result in self.results.iter().chain(&self.events) {
            if let Some(delegation) = self.handles.remove(&result.id).and_then(|it| it.delegation) {
                delegation.disown();
            }
        }
    }
}

#[cold]
fn create_target_error(target: u64) -> Error {
    create_invalid_error(format!("{target} is not the ID of an open handle or stream"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use leasehold_client::Host;
    use leasehold_client::protocol::{ChainId, Time};
    use leasehold_client_core::CoreConfig;

    use super::*;

    fn create_session() -> Session {
        let (chain_id, seed) = (ChainId([1; 8]), [0; 32]);
        let config = CoreConfig {
            chain_id,
            node_count: 1,
            archive_count: 0,
            connections_per_executor: 1,
            seed,
        };
        let client = Host::new(config, Time::ZERO).unwrap().create_client();
        Session::new(client, Waker::noop().clone())
    }

    #[test]
    fn completes_a_call_without_io_while_other_calls_keep_waking() {
        let mut session = create_session();
        for _ in 0..4 {
            session.calls.push(Box::pin(std::future::poll_fn(|context| {
                context.waker().wake_by_ref();
                Poll::Pending
            })));
        }
        let id = session.start_call(CLIENT_TARGET, "follow_outcomes", Value::Null);
        assert_eq!(session.take_result(id).map(|event| event.kind), Some(EventKind::Result));
    }

    #[test]
    fn passes_the_item_of_a_cancelled_call_to_the_next_call() {
        const STREAM: u64 = 1000;
        let mut session = create_session();
        let items = futures_util::stream::iter((0..5).map(|item| Ok(Value::Integer(item))));
        session.streams.insert(STREAM, Arc::new(tokio::sync::Mutex::new(items.boxed())));
        let start_next = |session: &mut Session| session.start_call(STREAM, "next", Value::Null);
        let [cancelled, second] = [(); 2].map(|()| start_next(&mut session));
        session.release(cancelled);
        let [third, fourth] = [(); 2].map(|()| start_next(&mut session));
        let results = std::iter::from_fn(|| session.poll_event()).map(|it| (it.id, it.value));
        let expected = [second, third, fourth].into_iter().zip(0..);
        assert!(results.eq(expected.map(|(id, item)| (id, Some(Value::Integer(item).into())))));
    }
}
