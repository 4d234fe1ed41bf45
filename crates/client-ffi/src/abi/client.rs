//! The functions of every client. They may be called from any thread.

use std::cell::RefCell;
use std::ffi::c_char;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::task::Wake;
use std::time::{Duration, Instant};

use leasehold_client::{Error, Result};

use super::hosted::Connections;
use super::{to_slice, to_text, unbox_value};
use crate::arguments::Arguments;
use crate::event::Event;
use crate::session::Session;
use crate::value::{ToValue, Value};

thread_local! {
    /// What the pointers that this thread last received refer to.
    static LAST_EVENT: RefCell<Event> = RefCell::default();
    static LAST_ERROR: RefCell<Value> = const { RefCell::new(Value::Null) };
}

/// A set of connections to one deployment, with its calls, handles and streams.
pub struct Client {
    session: Mutex<Session>,
    signal: Arc<Signal>,
    /// It follows `session`, whose handles release their slots through it when they are dropped.
    pub(super) transport: Transport,
}

pub(super) enum Transport {
    Hosted(Mutex<Connections>),
    #[cfg(not(target_family = "wasm"))]
    Native(#[expect(dead_code, reason = "it runs until it is dropped")] tokio::runtime::Runtime),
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
            let is_lenient = options.take_or("ignores_unknown_arguments", false)?;
            let (mut client, transport) = create(options)?;
            if let Some(seed) = options.take("key")? {
                client = client.with_key(leasehold_client::protocol::SigningKey::from_seed(seed));
            }
            if let Some(timeout) = options.take("timeout_ms")? {
                client = client.with_timeout(timeout);
            }
            options.check_empty()?;
            let signal = Arc::<Signal>::default();
            let session = Mutex::new(Session::new(client, is_lenient, signal.clone().into()));
            Ok(Box::new(Self { session, signal, transport }))
        };
        create_client().map_err(set_last_error).ok()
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
            if let Some(event) = poll(&mut lock_mutex(&self.session)) {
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
    LAST_EVENT.with(|last| {
        last.replace(event);
        last.as_ptr().cast_const()
    })
}

fn set_last_error(error: Error) {
    LAST_ERROR.set(error.to_value());
}

/// Returns the error of the last function that failed on this thread, until the next one fails.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_get_last_error() -> *const Value {
    LAST_ERROR.with(|error| error.as_ptr().cast_const())
}

/// Releases the slots of the client's handles and closes its connections. Its delegations stay
/// active. No other thread may be using it.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_free_client(client: Option<Box<Client>>) {
    drop(client);
}

/// Starts `method` on `target`, which is a handle, a stream, or 0 for the client. It takes
/// ownership of `input`, a map of the arguments or null. Returns the call's ID, which also names the
/// handle or the stream that the call creates. The result is an event.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_start_call(
    client: &Client,
    target: u64,
    method: *const c_char,
    input: Option<Box<Value>>,
) -> u64 {
    // SAFETY: the module's contract.
    let method = unsafe { to_text(method) };
    lock_mutex(&client.session).start_call(target, &method, unbox_value(input))
}

/// As `leasehold_start_call`, but waits for the result and returns it, valid as long as an event of
/// `leasehold_poll_event`. After `timeout_ms` it cancels the call, and returns the error
/// `outcome_unknown`. A method that needs no I/O also completes with a timeout of 0.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_call(
    client: &Client,
    target: u64,
    method: *const c_char,
    input: Option<Box<Value>>,
    timeout_ms: u32,
) -> *const Event {
    // SAFETY: the module's contract.
    let method = unsafe { to_text(method) };
    let mut session = lock_mutex(&client.session);
    let id = session.start_call(target, &method, unbox_value(input));
    session.reserve_result(id);
    drop(session);
    let result = client.wait_for_event(timeout_ms, &mut |session| session.poll_result(id));
    publish_event(result.unwrap_or_else(|| {
        leasehold_release(client, id);
        Event::from_result(id, Err(Error::Timeout(format!("waited {timeout_ms} ms for {method}"))))
    }))
}

/// Cancels call `id`, or frees the handle or the stream that it created. A cancelled request may
/// still take effect. A freed handle releases its slot, and leaves its delegation active.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_release(client: &Client, id: u64) {
    lock_mutex(&client.session).release(id);
}

/// Submits a transaction on `handle`. With a `result` that is not null, the transaction also
/// finishes the delegation. Returns its number, which counts from 1 on each handle, or 0 after an
/// error. One `Committed` or `Failed` event gives its outcome.
///
/// `operations` is a sequence of: a `LeaseholdOperationKind` in one byte; an offset, a value's length
/// and a key's length, each in four little-endian bytes; the value; and the key.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_submit(
    client: &Client,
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
    let number = lock_mutex(&client.session).submit_transaction(handle, operations, result);
    number.map_err(set_last_error).unwrap_or(0)
}

/// Returns the next event, or null after `timeout_ms`, which is 0 in a game's main loop. The event
/// and its value are valid until this thread receives another event.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_poll_event(client: &Client, timeout_ms: u32) -> *const Event {
    let event = client.wait_for_event(timeout_ms, &mut |session| {
        session.poll_event().or_else(|| lock_mutex(client.get_connections()?).poll_action())
    });
    event.map_or(std::ptr::null(), publish_event)
}
