//! The functions of every client. They may be called from any thread.

use std::cell::{Cell, RefCell};
use std::ffi::c_char;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::task::Wake;
use std::time::{Duration, Instant};

use leasehold_client::{Error, Result};

use super::boundary::{catch_panic, publish_value};
use super::fork::ProcessToken;
use super::hosted::Connections;
use super::{to_slice, to_text, unbox_value};
use crate::arguments::Arguments;
use crate::create_invalid_error;
use crate::event::Event;
use crate::session::Session;
use crate::value::{ToValue, Value};

thread_local! {
    /// What the pointers that this thread last received refer to.
    static LAST_EVENT: RefCell<Event> = RefCell::default();
    static LAST_ERROR: RefCell<Value> = const { RefCell::new(Value::Null) };
    /// Replaces `LAST_ERROR` once that is destroyed. It has no destructor itself.
    static LEAKED_ERROR: Cell<*const Value> = const { Cell::new(std::ptr::null()) };
}

/// A set of connections to one deployment, with its calls, handles and streams.
pub struct Client {
    session: Mutex<Session>,
    signal: Arc<Signal>,
    /// It follows `session`, whose handles release their slots through it when they are dropped.
    pub(super) transport: Transport,
    process: ProcessToken,
}

pub(super) enum Transport {
    Hosted(Mutex<Connections>),
    #[cfg(not(target_family = "wasm"))]
    Native(#[expect(dead_code, reason = "it runs until it is dropped")] super::native::Runtime),
}

/// Wakes the threads that wait for an event.
#[derive(Default)]
struct Signal {
    wake_count: Mutex<u64>,
    condition: Condvar,
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        *lock_mutex(&self.wake_count) += 1;
        self.condition.notify_all();
    }
}

pub(super) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

impl Client {
    /// `create` takes the options of its kind of client.
    pub(super) fn create(
        options: Option<Box<Value>>,
        create: impl FnOnce(&mut Arguments) -> Result<(leasehold_client::Client, Transport)>,
    ) -> Option<Box<Self>> {
        let create_client = || {
            let options = &mut Arguments::new(unbox_value(options))?;
            let (mut client, transport) = create(options)?;
            if let Some(seed) = options.take("key")? {
                client = client.with_key(leasehold_client::protocol::SigningKey::from_seed(seed));
            }
            if let Some(token) = options.take::<Option<String>>("token")? {
                client = client.with_token(token)?;
            }
            if let Some(timeout) = options.take("timeout_ms")? {
                client = client.with_timeout(timeout);
            }
            options.check_empty()?;
            let signal = Arc::<Signal>::default();
            let session = Mutex::new(Session::new(client, signal.clone().into()));
            Ok(Box::new(Self { session, signal, transport, process: ProcessToken::new() }))
        };
        catch_panic(create_client).flatten().map_err(set_last_error).ok()
    }

    /// Returns `None` if `run` panics, after which the session reports only that failure.
    pub(super) fn run_guarded<T>(&self, run: impl FnOnce() -> T) -> Option<T> {
        catch_panic(run).map_err(|error| lock_mutex(&self.session).fail(error)).ok()
    }

    /// A hosted client has no thread, so a child can continue it.
    fn is_inherited(&self) -> bool {
        self.get_connections().is_none() && !self.process.is_current()
    }

    /// If `update` panics, it runs again on the failed session.
    fn update_session<T>(&self, mut update: impl FnMut(&mut Session) -> T) -> T {
        let mut run = || update(&mut lock_mutex(&self.session));
        self.run_guarded(&mut run).unwrap_or_else(run)
    }

    /// Calls `poll` whenever it may succeed, for up to `timeout_ms`.
    fn wait_for_event(
        &self,
        timeout_ms: u32,
        poll: &mut dyn FnMut(&mut Session) -> Option<Event>,
    ) -> Option<Event> {
        let can_wait = timeout_ms > 0 && !cfg!(target_family = "wasm");
        let deadline = can_wait.then(|| Instant::now() + Duration::from_millis(timeout_ms.into()));
        loop {
            let seen_count = *lock_mutex(&self.signal.wake_count);
            if let Some(event) = self.update_session(&mut *poll) {
                return Some(event);
            }
            let timeout = deadline?.checked_duration_since(Instant::now())?;
            let wake_count = lock_mutex(&self.signal.wake_count);
            let is_unchanged = |count: &mut u64| *count == seen_count;
            drop(self.signal.condition.wait_timeout_while(wake_count, timeout, is_unchanged));
        }
    }
}

fn publish_event(event: Event) -> *const Event {
    publish_value(&LAST_EVENT, event)
}

fn set_last_error(error: Error) {
    let pointer = publish_value(&LAST_ERROR, error.to_value());
    if LAST_ERROR.try_with(|_| ()).is_err() {
        LEAKED_ERROR.set(pointer);
    }
}

fn check_client(client: Option<&Client>) -> Result<&Client> {
    match client {
        None => Err(create_invalid_error("client is null: its creation may have failed")),
        Some(client) if client.is_inherited() => {
            Err(create_invalid_error("client belongs to the parent of a fork: create another"))
        }
        Some(client) => Ok(client),
    }
}

/// Returns the error of the last function that failed on this thread, until the next one fails.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_get_last_error() -> *const Value {
    LAST_ERROR.try_with(|error| error.as_ptr().cast_const()).unwrap_or(LEAKED_ERROR.get())
}

/// Removes that error, and returns it for the caller to free. It is the null value if it has been taken.
#[cfg(not(target_family = "wasm"))]
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_take_last_error() -> Box<Value> {
    // SAFETY: a leaked error is never freed.
    let clone_leaked = || unsafe { LEAKED_ERROR.get().as_ref() }.cloned().unwrap_or_default();
    Box::new(LAST_ERROR.try_with(RefCell::take).unwrap_or_else(|_| clone_leaked()))
}

/// Releases the slots of the client's handles and closes its connections. Its delegations stay
/// active. No other thread may be using it. It does not wait for the network: a thread abandons the
/// matches of its cancelled `delegate` calls afterwards, which `leasehold_wait_for_freed_clients` awaits.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_free_client(client: Option<Box<Client>>) {
    match client {
        // Its destructors would wait for the parent's thread, and release the parent's slots.
        Some(client) if client.is_inherited() => std::mem::forget(client),
        client => drop(catch_panic(|| drop(client))),
    }
}

/// Starts `method` on `target`, which is a handle, a stream, or 0 for the client. It takes
/// ownership of `input`, a map of the arguments or null. Returns the call's ID, which also names the
/// handle or the stream that the call creates. The result is an event. Returns 0 if `client` is null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_start_call(
    client: Option<&Client>,
    target: u64,
    method: *const c_char,
    mut input: Option<Box<Value>>,
) -> u64 {
    // SAFETY: the module's contract.
    let method = unsafe { to_text(method) };
    let Ok(client) = check_client(client).map_err(set_last_error) else { return 0 };
    client.update_session(|session| session.start_call(target, &method, unbox_value(input.take())))
}

/// As `leasehold_start_call`, but waits for the result and returns it, valid as long as an event of
/// `leasehold_poll_event`. After `timeout_ms` it cancels the call, and returns the error
/// `outcome_unknown`, with the `transaction_id` of a ledger transaction that is unanswered. A `write`
/// that cannot take effect is refused instead. A method that needs no I/O also completes with a timeout of 0.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_call(
    client: Option<&Client>,
    target: u64,
    method: *const c_char,
    input: Option<Box<Value>>,
    timeout_ms: u32,
) -> *const Event {
    // SAFETY: the module's contract.
    publish_event(run_call(client, target, &unsafe { to_text(method) }, input, timeout_ms))
}

/// As `leasehold_call` with a timeout of 0, but the thread's last event stays valid, so a finalizer
/// may call it while that is being read. Returns a map with the `result` or the `error`, which the
/// caller frees.
#[cfg(not(target_family = "wasm"))]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_call_reentrant(
    client: Option<&Client>,
    target: u64,
    method: *const c_char,
    input: Option<Box<Value>>,
) -> Box<Value> {
    // SAFETY: the module's contract.
    let event = run_call(client, target, &unsafe { to_text(method) }, input, 0);
    let name = if event.kind == crate::event::EventKind::Error { "error\0" } else { "result\0" };
    Box::new(Value::Map(vec![(name.into(), unbox_value(event.value))]))
}

fn run_call(
    client: Option<&Client>,
    target: u64,
    method: &str,
    mut input: Option<Box<Value>>,
    timeout_ms: u32,
) -> Event {
    let client = match check_client(client) {
        Ok(client) => client,
        Err(error) => return Event::from_result(0, Err(error)),
    };
    let id = client.update_session(|session| {
        let id = session.start_call(target, method, unbox_value(input.take()));
        session.reserve_result(id);
        id
    });
    let result = client.wait_for_event(timeout_ms, &mut |session| session.poll_result(id));
    let expire_call = |session: &mut Session| {
        // A hosted client's input needs this lock.
        let _connections = client.get_connections().map(lock_mutex);
        session.poll_or_expire(id, target, method).unwrap_or_else(|error| {
            // Any other method may have taken effect in an earlier transaction.
            let is_conclusive =
                |error: &Error| method == "write" || matches!(error, Error::OutcomeUnknown { .. });
            let timeout = Error::Timeout(format!("waited {timeout_ms} ms for {method}"));
            Event::from_result(id, Err(error.filter(is_conclusive).unwrap_or(timeout)))
        })
    };
    result.unwrap_or_else(|| client.update_session(expire_call))
}

/// Cancels call `id`, or frees the handle or the stream that it created. A cancelled request may
/// still take effect. A freed handle releases its slot, and leaves its delegation active.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_release(client: Option<&Client>, id: u64) {
    if let Ok(client) = check_client(client) {
        client.update_session(|session| session.release(id));
    }
}

/// Submits a transaction on `handle`. With a `result` that is not null, the transaction also
/// finishes the delegation. Returns its number, which counts from 1 on each handle, or 0 after an
/// error. One `Committed` or `Failed` event gives its outcome.
///
/// `operations` is a sequence of: a `LeaseholdOperationKind` in one byte; an offset, a value's length
/// and a key's length, each in four little-endian bytes; the value; and the key.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_submit(
    client: Option<&Client>,
    handle: u64,
    operations: *const u8,
    operations_length: usize,
    result: *const u8,
    result_length: usize,
) -> u64 {
    // SAFETY: the module's contract.
    let (operations, result) = unsafe {
        let result = (!result.is_null()).then(|| to_slice(result, result_length));
        (to_slice(operations, operations_length), result)
    };
    let number = check_client(client).and_then(|client| {
        client.update_session(|session| session.submit_transaction(handle, operations, result))
    });
    number.map_err(set_last_error).unwrap_or(0)
}

/// Returns the next event, or null after `timeout_ms`, which is 0 in a game's main loop. The event
/// and its value are valid until this thread receives another event.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_poll_event(client: Option<&Client>, timeout_ms: u32) -> *const Event {
    let Ok(client) = check_client(client).map_err(set_last_error) else { return std::ptr::null() };
    let event = client.wait_for_event(timeout_ms, &mut |session| {
        let connections = client.get_connections().filter(|_| !session.has_failed());
        session.poll_event().or_else(|| lock_mutex(connections?).poll_action())
    });
    event.map_or(std::ptr::null(), publish_event)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::abi::hosted::leasehold_create_hosted_client;
    use crate::event::EventKind;

    fn describe_event(event: *const Event) -> (EventKind, u64) {
        // SAFETY: the event is this thread's latest.
        let event = unsafe { event.as_ref() }.expect("there is an event");
        (event.kind, event.id)
    }

    #[test]
    fn a_panic_fails_the_calls_and_the_handles_of_its_client() {
        let seed = &[1; 32][..];
        let options = map! { chain_id: &seed[..8], node_count: 1_u32, seed, key: seed };
        let owned = leasehold_create_hosted_client(Some(options.into()), 0.0);
        let client = owned.as_deref();
        // SAFETY: the method ends with a zero.
        let start_call = |method: &std::ffi::CStr, input: Value| unsafe {
            leasehold_start_call(client, 0, method.as_ptr(), Some(input.into()))
        };
        let pending = start_call(c"attach", map! { delegation: 1_u64 });
        // This poisons the driver's lock, as a panic on the background thread does.
        let connections = client.and_then(Client::get_connections).unwrap();
        let panic =
            catch_panic(|| lock_mutex(connections).host.update_core(|_, _| panic!("defect")));
        assert!(panic.unwrap_err().to_string().contains("defect"));

        let poll_event = || describe_event(leasehold_poll_event(client, 0));
        assert_eq!(poll_event(), (EventKind::Notice, pending));
        assert_eq!(poll_event(), (EventKind::Error, pending));
        let later = start_call(c"get_height", Value::Null);
        assert_eq!(poll_event(), (EventKind::Error, later));
        assert!(leasehold_poll_event(client, 0).is_null());
        leasehold_free_client(owned);
    }
}
